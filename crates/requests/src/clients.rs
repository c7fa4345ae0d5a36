//! The calls and streams of this node's clients, as a state machine without I/O. It outlives epochs.
//!
//! A reader pulls events. One that stops reading delays no other, and its buffer never exceeds one flow control window.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, Waker};
use std::time::Duration;

use crate::api::{Admission, Owner, RequestError, RequestId, RequestSnapshot, RequestStatus, StreamEvent, Token};
use crate::listing::ListingPage;
use crate::message::{Call, CallId, Event, Message, Operation, Reply, TokenWindow};
use crate::object::{ObjectError, ObjectReply};
use crate::record::Version;
use crate::usage::Usage;

/// A new epoch sends this many of a stream's latest tokens again, so that a divergence is detected. It covers the tokens
/// that a crash can lose.
const COMPARED_TOKEN_COUNT: u32 = 256;
/// Applies while the others serve without this node, and no relay through a member works.
const EXCLUDED_STREAM_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Subscription {
    /// Waits for the next epoch, or has ended.
    None,
    Requested,
    Active,
}

struct Stream {
    starting_after: Option<u32>,
    /// Of every received token, for comparison with those that a later epoch generates again.
    token_ids: Vec<u32>,
    unread_tokens: VecDeque<Token>,
    /// The number of tokens returned to the reader.
    read_count: u32,
    unread_progress: Option<StreamEvent>,
    /// `Finished`, or the error. It follows the unread tokens.
    end: Option<Result<StreamEvent, RequestError>>,
    may_have_lost_tokens: bool,
    /// The total time for which groups have served without this node since the stream's last new token.
    excluded_duration: Duration,
}

impl Stream {
    fn get_last_delivered_index(&self) -> i64 {
        (i64::from(self.read_count) - 1).max(self.starting_after.map_or(-1, i64::from))
    }

    fn push_token(&mut self, index: u32, token: Token) {
        if self.end.is_some() {
            return;
        }
        if index as usize == self.token_ids.len() {
            self.token_ids.push(token.id);
            self.unread_tokens.push_back(token);
            self.unread_progress = None;
            self.excluded_duration = Duration::ZERO;
        } else if self.token_ids.get(index as usize) != Some(&token.id) {
            self.end = Some(Err(RequestError::Diverged { index }));
        }
    }

    fn apply_status(&mut self, status: RequestStatus, cached_token_count: u32) {
        let token_count = self.token_ids.len() as u32;
        let end = match status {
            RequestStatus::Running | RequestStatus::Cancelling => return,
            RequestStatus::Completed(reason) => Ok(StreamEvent::Finished { reason, token_count, cached_token_count }),
            RequestStatus::Failed(error) => Err(error),
            // The leader resumes a request before it opens a stream, and interrupts it only without one.
            RequestStatus::Interrupted { .. } => Err(RequestError::Unavailable),
        };
        self.end.get_or_insert(end);
    }
}

struct ClientCall {
    request_id: RequestId,
    owner: Owner,
    /// The first reply has not arrived, or not all of its tokens.
    is_awaiting_reply: bool,
    unread_reply: Option<Reply>,
    /// A reply whose tokens are arriving.
    partial_snapshot: Option<RequestSnapshot>,
    unread_page: Option<ListingPage>,
    unread_usage: Option<Vec<Usage>>,
    unread_order: Option<Version>,
    unread_object_result: Option<Result<ObjectReply, ObjectError>>,
    unread_absent_names: Option<Vec<String>>,
    stream: Option<Stream>,
    subscription: Subscription,
    /// The latest `TokenWindow::end_index` that the leader was given.
    window_end_index: u32,
    /// The reader is gone, and the leader is told so when it has registered the stream.
    is_closed: bool,
    /// The client is gone, and the node reads on. The leader of each epoch is told so.
    is_detached: bool,
    waker: Option<Waker>,
}

impl ClientCall {
    fn create_call(&self, call_id: CallId, operation: Operation) -> Call {
        Call { call_id, request_id: self.request_id, owner: self.owner, operation, admission: Admission::Open }
    }

    /// Returns the call that moves the window, once half of it is consumed.
    fn extend_window(&mut self, call_id: CallId, consumed_count: u32, window_token_count: u32) -> Option<Call> {
        let end_index = consumed_count + window_token_count;
        if self.subscription != Subscription::Active || end_index < self.window_end_index + window_token_count / 2 {
            return None;
        }
        self.window_end_index = end_index;
        Some(self.create_call(call_id, Operation::ExtendWindow { end_index }))
    }

    fn finish_complete_snapshot(&mut self) {
        let is_complete = |snapshot: &mut RequestSnapshot| snapshot.tokens.len() == snapshot.token_count as usize;
        if let Some(snapshot) = self.partial_snapshot.take_if(is_complete) {
            self.subscription = Subscription::None;
            self.set_reply(Ok(Some(snapshot)));
        }
    }

    /// Only the first reply of a call is kept, and not that of a later epoch's `Reattach`.
    fn set_reply(&mut self, reply: Reply) {
        if std::mem::take(&mut self.is_awaiting_reply) {
            self.unread_reply = Some(reply);
        }
    }

    fn fail_call(&mut self, error: RequestError) {
        if std::mem::take(&mut self.is_awaiting_reply) {
            (self.stream, self.partial_snapshot) = (None, None);
            self.unread_reply = Some(Err(error));
        } else if let Some(stream) = &mut self.stream {
            stream.end.get_or_insert(Err(error));
        }
        self.subscription = Subscription::None;
    }
}

pub(crate) struct Clients {
    clients: BTreeMap<CallId, ClientCall>,
    last_call_id: CallId,
    grace_period: Duration,
    window_token_count: u32,
    /// `None` while this node serves.
    outage_started_at: Option<Duration>,
    /// Since when a separate store has served without any group.
    groups_absent_since: Option<Duration>,
    /// The sum of the outages that have ended.
    past_outage_duration: Duration,
    is_shut_down: bool,
    /// To the leader.
    pub outbox: Vec<Call>,
    /// The caller wakes these after it has released its lock.
    pub due_wakers: Vec<Waker>,
}

impl Clients {
    pub fn new(grace_period: Duration, window_token_count: u32) -> Self {
        Self {
            clients: BTreeMap::new(),
            last_call_id: 0,
            grace_period,
            window_token_count,
            outage_started_at: Some(Duration::ZERO),
            groups_absent_since: None,
            past_outage_duration: Duration::ZERO,
            is_shut_down: false,
            outbox: Vec::new(),
            due_wakers: Vec::new(),
        }
    }

    pub fn set_grace_period(&mut self, grace_period: Duration) {
        self.grace_period = grace_period;
    }

    pub fn is_serving(&self) -> bool {
        self.outage_started_at.is_none() && !self.is_shut_down
    }

    pub fn get_stream_count(&self) -> usize {
        self.clients.values().filter(|client| client.stream.is_some()).count()
    }

    pub fn get_outage_duration(&self, now: Duration) -> Duration {
        self.past_outage_duration
            + now.saturating_sub(self.outage_started_at.or(self.groups_absent_since).unwrap_or(now))
    }

    /// Makes the time without a computing group count as an outage, although calls reach the store.
    pub fn set_groups_absent(&mut self, are_absent: bool, now: Duration) {
        if self.outage_started_at.is_none() {
            self.past_outage_duration = self.get_outage_duration(now);
        }
        self.groups_absent_since = are_absent.then_some(now);
    }

    /// Returns when open streams end, unless an epoch starts first.
    pub fn get_grace_deadline(&self) -> Option<Duration> {
        self.outage_started_at.map(|started_at| started_at.saturating_add(self.grace_period))
    }

    /// Every started call must be passed to `close_call`.
    pub fn start_call(
        &mut self,
        request_id: RequestId,
        owner: Owner,
        operation: Operation,
        starting_after: Option<u32>,
        admission: Admission,
    ) -> Result<CallId, RequestError> {
        if !self.is_serving() {
            return Err(RequestError::Unavailable);
        }
        let stream =
            matches!(operation, Operation::Submit(..) | Operation::Join(_) | Operation::Open).then(|| Stream {
                starting_after,
                token_ids: Vec::new(),
                unread_tokens: VecDeque::new(),
                read_count: 0,
                unread_progress: None,
                end: None,
                may_have_lost_tokens: false,
                excluded_duration: Duration::ZERO,
            });
        let has_tokens =
            stream.is_some() || matches!(operation, Operation::Get | Operation::RunInBackground | Operation::Cancel);
        let client = ClientCall {
            request_id,
            owner,
            is_awaiting_reply: true,
            unread_reply: None,
            partial_snapshot: None,
            unread_page: None,
            unread_usage: None,
            unread_order: None,
            unread_object_result: None,
            unread_absent_names: None,
            window_end_index: self.window_token_count,
            subscription: if has_tokens { Subscription::Requested } else { Subscription::None },
            stream,
            is_closed: false,
            is_detached: false,
            waker: None,
        };
        self.last_call_id += 1;
        self.outbox.push(Call { admission, ..client.create_call(self.last_call_id, operation) });
        self.clients.insert(self.last_call_id, client);
        Ok(self.last_call_id)
    }

    /// The snapshot of a stream has no tokens, since they are events.
    pub fn poll_reply(&mut self, call_id: CallId, waker: &Waker) -> Poll<Reply> {
        let client = self.clients.get_mut(&call_id).expect("the call is not closed");
        client.waker = Some(waker.clone());
        client.unread_reply.take().map_or(Poll::Pending, Poll::Ready)
    }

    /// The call may still reach the leader, as after a timeout.
    pub fn refuse_unanswered_call(&mut self, call_id: CallId) {
        if let Some(client) = self.clients.get_mut(&call_id).filter(|client| client.is_awaiting_reply) {
            client.set_reply(Err(RequestError::Unavailable));
            self.due_wakers.extend(client.waker.take());
        }
    }

    /// Returns the result of a `ListUsage` call that has its reply.
    pub fn take_usage(&mut self, call_id: CallId) -> Option<Vec<Usage>> {
        self.clients.get_mut(&call_id)?.unread_usage.take()
    }

    /// Returns the result of a `FindOrder` call that has its reply.
    pub fn take_order(&mut self, call_id: CallId) -> Option<Version> {
        self.clients.get_mut(&call_id)?.unread_order.take()
    }

    /// Returns the result of an `Object` call that has its reply.
    pub fn take_object_result(&mut self, call_id: CallId) -> Option<Result<ObjectReply, ObjectError>> {
        self.clients.get_mut(&call_id)?.unread_object_result.take()
    }

    /// Returns the result of a deletion that has its reply.
    pub fn take_absent_names(&mut self, call_id: CallId) -> Option<Vec<String>> {
        self.clients.get_mut(&call_id)?.unread_absent_names.take()
    }

    /// Returns the result of a `List` call that has its reply.
    pub fn take_page(&mut self, call_id: CallId) -> Option<ListingPage> {
        self.clients.get_mut(&call_id)?.unread_page.take()
    }

    /// Must be called again at `get_grace_deadline`. It may add a call to `outbox`.
    pub fn poll_event(&mut self, call_id: CallId, now: Duration, waker: &Waker) -> Poll<StreamEvent> {
        let is_grace_elapsed = self.get_grace_deadline().is_some_and(|deadline| now >= deadline);
        let client = self.clients.get_mut(&call_id).expect("the call is not closed");
        let stream = client.stream.as_mut().expect("the call opened a stream");
        if let Some(token) = stream.unread_tokens.pop_front() {
            let index = stream.read_count;
            stream.read_count += 1;
            let is_prefix = Some(index) <= stream.starting_after;
            self.outbox.extend(client.extend_window(call_id, index + 1, self.window_token_count));
            return Poll::Ready(if is_prefix {
                StreamEvent::Prefix { index, token }
            } else {
                StreamEvent::Token { index, token }
            });
        }
        if is_grace_elapsed {
            stream.end.get_or_insert(Err(RequestError::Unavailable));
        }
        let (last_delivered_index, may_have_lost_tokens) =
            (stream.get_last_delivered_index(), stream.may_have_lost_tokens);
        let end = stream.end.clone().map(|end| {
            end.unwrap_or_else(|error| StreamEvent::Error { error, last_delivered_index, may_have_lost_tokens })
        });
        end.or_else(|| stream.unread_progress.take()).map_or_else(
            || {
                client.waker = Some(waker.clone());
                Poll::Pending
            },
            Poll::Ready,
        )
    }

    /// Only a close inside an epoch reaches the leader, so a failure never interrupts a request.
    pub fn close_call(&mut self, call_id: CallId) {
        let Some(client) = self.clients.get_mut(&call_id) else { return };
        match client.subscription {
            Subscription::Requested => return client.is_closed = true,
            Subscription::Active => {
                let last_delivered_index = client.stream.as_ref().map_or(-1, Stream::get_last_delivered_index);
                self.outbox.push(client.create_call(call_id, Operation::Close { last_delivered_index }));
            }
            Subscription::None => {}
        }
        self.clients.remove(&call_id);
    }

    pub fn detach_client(&mut self, call_id: CallId) {
        let Some(client) = self.clients.get_mut(&call_id) else { return };
        client.is_detached = true;
        if client.subscription == Subscription::Active {
            self.outbox.push(client.create_call(call_id, Operation::DetachClient));
        }
    }

    pub fn start_serving(&mut self, now: Duration) {
        self.past_outage_duration = self.get_outage_duration(now);
        (self.outage_started_at, self.groups_absent_since) = (None, self.groups_absent_since.map(|_| now));
        for (&call_id, client) in &mut self.clients {
            if let Some(stream) = client.stream.as_ref().filter(|stream| stream.end.is_none()) {
                let first_index = (stream.token_ids.len() as u32).saturating_sub(COMPARED_TOKEN_COUNT);
                let window = TokenWindow { first_index, end_index: stream.read_count + self.window_token_count };
                (client.subscription, client.window_end_index) = (Subscription::Requested, window.end_index);
                self.outbox.push(client.create_call(call_id, Operation::Reattach(window)));
            }
        }
    }

    /// Fails the calls that have no reply. Open streams wait for the next epoch.
    pub fn stop_serving(&mut self, now: Duration) {
        self.set_groups_absent(false, now);
        self.outage_started_at.get_or_insert(now);
        self.outbox.clear();
        self.clients.retain(|_, client| !client.is_closed);
        for client in self.clients.values_mut() {
            if client.is_awaiting_reply {
                client.fail_call(RequestError::Unavailable);
            }
            client.subscription = Subscription::None;
            self.due_wakers.extend(client.waker.take());
        }
    }

    pub fn record_exclusion(&mut self, duration: Duration) {
        if self.is_serving() {
            return;
        }
        for client in self.clients.values_mut() {
            let Some(stream) = &mut client.stream else { continue };
            stream.excluded_duration += duration;
            if stream.excluded_duration >= EXCLUDED_STREAM_TIMEOUT {
                client.fail_call(RequestError::Unavailable);
                self.due_wakers.extend(client.waker.take());
            }
        }
    }

    /// Ends every call and stream without telling the leader, so their requests keep running.
    pub fn shut_down(&mut self) {
        self.is_shut_down = true;
        self.clients.retain(|_, client| !client.is_closed);
        for client in self.clients.values_mut() {
            client.fail_call(RequestError::Unavailable);
            self.due_wakers.extend(client.waker.take());
        }
    }

    pub fn handle_message(&mut self, message: Message, now: Duration) {
        match message {
            Message::Serve => self.start_serving(now),
            Message::Reply { call_id, reply } => self.handle_reply(call_id, reply),
            Message::Usage { call_id, totals } => {
                self.handle_result(call_id, |client| client.unread_usage = Some(totals))
            }
            Message::Listing { call_id, page } => self.handle_result(call_id, |client| client.unread_page = Some(page)),
            Message::Order { call_id, order } => self.handle_result(call_id, |client| client.unread_order = order),
            Message::Object { call_id, result } => {
                self.handle_result(call_id, |client| client.unread_object_result = Some(result))
            }
            Message::AbsentNodes { call_id, names } => {
                self.handle_result(call_id, |client| client.unread_absent_names = Some(names))
            }
            Message::Events(events) => {
                events.into_iter().for_each(|(call_id, event)| self.handle_event(call_id, event))
            }
            Message::Deleted(id) => self.erase_request(id),
            _ => unreachable!("`Message::is_for_clients` holds for `message`"),
        }
    }

    fn handle_reply(&mut self, call_id: CallId, reply: Reply) {
        let Some(client) = self.clients.get_mut(&call_id).filter(|_| !self.is_shut_down) else { return };
        match reply {
            Err(error) => client.fail_call(error),
            Ok(None) => client.set_reply(Ok(None)),
            Ok(Some(snapshot)) => {
                // An idempotency key may have selected an earlier request.
                (client.request_id, client.subscription) = (snapshot.info.id, Subscription::Active);
                if let Some(read_count) = client.stream.as_ref().map(|stream| stream.read_count) {
                    // The reader may have consumed its buffer while a `Reattach` was in transit.
                    self.outbox.extend(client.extend_window(call_id, read_count, self.window_token_count));
                    client.set_reply(Ok(Some(snapshot)));
                } else {
                    client.partial_snapshot = Some(snapshot);
                    client.finish_complete_snapshot();
                }
            }
        }
        self.due_wakers.extend(client.waker.take());
        if client.is_closed {
            self.close_call(call_id);
        } else if client.is_detached {
            self.detach_client(call_id);
        }
    }

    /// Takes the answer to a call that has no snapshot. `store_result` keeps it for the reader.
    fn handle_result(&mut self, call_id: CallId, store_result: impl FnOnce(&mut ClientCall)) {
        if let Some(client) = self.clients.get_mut(&call_id) {
            store_result(client);
            client.set_reply(Ok(None));
            self.due_wakers.extend(client.waker.take());
        }
    }

    fn handle_event(&mut self, call_id: CallId, event: Event) {
        let Some(client) = self.clients.get_mut(&call_id) else { return };
        let Some(stream) = &mut client.stream else {
            if let (Some(snapshot), Event::Token { index, token }) = (&mut client.partial_snapshot, event) {
                snapshot.tokens.push(token);
                client.finish_complete_snapshot();
                self.due_wakers.extend(client.waker.take_if(|_| !client.is_awaiting_reply));
                self.outbox.extend(client.extend_window(call_id, index + 1, self.window_token_count));
            }
            return;
        };
        match event {
            Event::Token { index, token } => stream.push_token(index, token),
            Event::Progress { cached_token_count, processed_token_count } => {
                stream.unread_progress = Some(StreamEvent::Progress { cached_token_count, processed_token_count });
            }
            Event::Queued(position) => stream.unread_progress = Some(StreamEvent::Queued(position)),
            Event::Ended { status, cached_token_count, may_have_lost_tokens } => {
                stream.may_have_lost_tokens = may_have_lost_tokens;
                stream.apply_status(status, cached_token_count);
                client.subscription = Subscription::None;
            }
        }
        self.due_wakers.extend(client.waker.take());
    }

    /// Ends the open streams and partial snapshots of a deleted request, and drops their copies of its tokens.
    pub fn erase_request(&mut self, id: RequestId) {
        for client in self.clients.values_mut().filter(|client| client.request_id == id) {
            if client.partial_snapshot.is_some() {
                client.fail_call(RequestError::NotFound);
            } else if let Some(stream) = client.stream.as_mut().filter(|_| !client.is_awaiting_reply) {
                (stream.token_ids, stream.unread_tokens) = Default::default();
                stream.end = Some(Err(RequestError::Deleted));
                self.due_wakers.extend(client.waker.take());
            }
        }
    }
}
