//! Sends a request's tokens to its readers, each within its own flow control window.
//!
//! A reader's node extends the window as it consumes tokens. No call therefore copies more than one window, whatever the
//! length of the output, and a reader that stops holds at most one window on its node.

use super::entry::Entry;
use super::read_barrier::MAX_SMALL_REPLY_BYTE_COUNT;
use super::{Leader, Pending, RankCall};
use crate::api::{Admission, RequestError, RequestId, RequestSnapshot, RequestStatus};
use crate::message::{Call, CallId, Event, Message, Operation, SessionIndex, TokenWindow, split_call_id};
use crate::record::Phase;
use crate::replication::Replicator;

pub(super) struct Subscriber {
    pub rank: usize,
    pub call_id: CallId,
    /// `first_index` is the next token to send.
    window: TokenWindow,
    /// The token count of a snapshot, or `None` for a stream, which continues to the end of the request.
    snapshot_token_count: Option<u32>,
    /// False after `Operation::DetachClient`.
    pub has_client: bool,
}

impl Subscriber {
    pub fn is_stream(&self) -> bool {
        self.snapshot_token_count.is_none()
    }
}

impl Leader {
    /// Answers a call that has taken effect. Its reply takes turns with those of reads.
    pub(super) fn queue_snapshot(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let owner = self.entries[&id].body.request.owner;
        let call = Call { call_id, request_id: id, owner, operation: Operation::Get, admission: Admission::Open };
        if self.admit_read(id, RankCall { rank, call }).is_some() {
            self.send_snapshot(id, rank, call_id);
        }
    }

    /// Omits the text and the tokens if they are large, and the reply would wait behind other reads.
    pub(super) fn confirm_cancellation(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let (text_byte_count, token_byte_count) =
            (self.entries[&id].count_text_bytes(), self.entries[&id].count_token_bytes());
        if text_byte_count + token_byte_count <= MAX_SMALL_REPLY_BYTE_COUNT {
            self.queue_snapshot(id, rank, call_id);
        } else if self.barrier.admit_cancellation(text_byte_count, token_byte_count) {
            self.send_snapshot(id, rank, call_id);
        } else {
            self.send_empty_snapshot(id, rank, call_id);
        }
    }

    /// Replies with a snapshot without text and tokens.
    pub(super) fn send_empty_snapshot(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let snapshot = RequestSnapshot { token_count: 0, ..self.entries[&id].create_snapshot(&self.settings, true) };
        self.replicator.send_message(rank, Message::Reply { call_id, reply: Ok(Some(snapshot)) });
    }

    /// Replies with the confirmed state. The tokens up to now follow as events.
    pub(super) fn send_snapshot(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let snapshot_token_count = Some(self.entries[&id].get_visible_count() as u32);
        let window = TokenWindow { first_index: 0, end_index: self.settings.window_token_count };
        self.add_subscriber(id, Subscriber { rank, call_id, window, snapshot_token_count, has_client: true }, false);
    }

    /// Replies with the confirmed state. The tokens and the final state follow as events.
    /// `reattached_window` is that of a stream of an earlier epoch, and `None` starts at index 0.
    pub(super) fn open_stream(
        &mut self,
        id: RequestId,
        rank: usize,
        call_id: CallId,
        reattached_window: Option<TokenWindow>,
    ) {
        let window =
            reattached_window.unwrap_or(TokenWindow { first_index: 0, end_index: self.settings.window_token_count });
        self.add_subscriber(
            id,
            Subscriber { rank, call_id, window, snapshot_token_count: None, has_client: true },
            reattached_window.is_some(),
        );
    }

    fn add_subscriber(&mut self, id: RequestId, mut subscriber: Subscriber, omits_text: bool) {
        let entry = self.entries.get_mut(&id).expect("the caller has the entry");
        let snapshot = entry.create_snapshot(&self.settings, omits_text);
        self.barrier.reply_byte_count += snapshot.info.presentation.len() + snapshot.info.output_options_json.len();
        let reply = Message::Reply { call_id: subscriber.call_id, reply: Ok(Some(snapshot)) };
        self.replicator.send_message(subscriber.rank, reply);
        let progress = entry.last_progress.clone().filter(|_| subscriber.is_stream() && entry.state.is_running());
        progress.into_iter().for_each(|event| self.replicator.send_event(subscriber.rank, subscriber.call_id, event));
        if entry.send_window(&mut subscriber, &mut self.replicator) {
            entry.subscribers.push(subscriber);
        }
    }

    /// The subscription may have ended while the call was in transit.
    pub(super) fn extend_window(&mut self, id: RequestId, rank: usize, call_id: CallId, end_index: u32) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(mut subscriber) = entry.remove_subscriber(rank, call_id) else { return };
        subscriber.window.end_index = end_index;
        if entry.send_window(&mut subscriber, &mut self.replicator) {
            entry.subscribers.push(subscriber);
        }
        self.drop_unused_entry(id);
    }

    pub(super) fn detach_client(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let subscribers = self.entries.get_mut(&id).into_iter().flat_map(|entry| &mut entry.subscribers);
        subscribers
            .filter(|other| (other.rank, other.call_id) == (rank, call_id))
            .for_each(|other| other.has_client = false);
    }

    /// A closed relay session is a fault, so its requests keep running.
    pub fn remove_session_subscribers(&mut self, rank: usize, index: SessionIndex) {
        let is_in_session =
            |subscriber: &Subscriber| (subscriber.rank, split_call_id(subscriber.call_id).0) == (rank, index);
        let entries = self.entries.iter().filter(|(_, entry)| entry.subscribers.iter().any(is_in_session));
        for id in Vec::from_iter(entries.map(|(&id, _)| id)) {
            self.get_entry(id).subscribers.retain(|subscriber| !is_in_session(subscriber));
            self.drop_unused_entry(id);
        }
    }

    /// Ends each stream that has all tokens of a running request. An outage is a fault, so that request keeps running.
    pub(super) fn end_waiting_streams(&mut self) {
        for entry in self.entries.values_mut().filter(|entry| entry.state.is_running()) {
            let token_count = entry.get_visible_count() as u32;
            let is_waiting =
                |subscriber: &mut Subscriber| subscriber.is_stream() && subscriber.window.first_index >= token_count;
            for Subscriber { rank, call_id, .. } in entry.subscribers.extract_if(.., is_waiting) {
                let status = RequestStatus::Failed(RequestError::Unavailable);
                let event = Event::Ended { status, cached_token_count: 0, may_have_lost_tokens: false };
                self.replicator.send_event(rank, call_id, event);
            }
        }
    }

    /// Sends the released tokens that fit in each window, and the final state after the last of them.
    pub(super) fn update_subscribers(&mut self, id: RequestId) {
        let entry = self.entries.get_mut(&id).expect("the caller has the entry");
        let mut subscribers = std::mem::take(&mut entry.subscribers);
        subscribers.retain_mut(|subscriber| entry.send_window(subscriber, &mut self.replicator));
        entry.subscribers = subscribers;
    }

    /// Sends a `Progress` or `Queued` event to the open streams, and keeps it for those that open later.
    pub(super) fn publish_progress(&mut self, id: RequestId, event: &Event) {
        self.get_entry(id).last_progress = Some(event.clone());
        for subscriber in self.entries[&id].subscribers.iter().filter(|subscriber| subscriber.is_stream()) {
            self.replicator.send_event(subscriber.rank, subscriber.call_id, event.clone());
        }
    }
}

impl Entry {
    pub(super) fn remove_subscriber(&mut self, rank: usize, call_id: CallId) -> Option<Subscriber> {
        let index = self.subscribers.iter().position(|other| (other.rank, other.call_id) == (rank, call_id))?;
        Some(self.subscribers.swap_remove(index))
    }

    /// Returns whether the subscription continues. `Message::Deleted` ends those of a deleted request.
    fn send_window(&self, subscriber: &mut Subscriber, replicator: &mut Replicator<Pending>) -> bool {
        if self.state.is_erased() {
            return true;
        }
        let Subscriber { rank, call_id, window, snapshot_token_count, .. } = subscriber;
        let available_count = snapshot_token_count.unwrap_or(self.get_visible_count() as u32);
        for index in window.first_index..window.end_index.min(available_count) {
            replicator.send_event(*rank, *call_id, Event::Token { index, token: self.tokens[index as usize].clone() });
            window.first_index = index + 1;
        }
        let is_complete = window.first_index >= available_count;
        if snapshot_token_count.is_some() {
            return !is_complete;
        }
        let has_ended = is_complete && !self.state.is_running() && self.unconfirmed_write_count == 0;
        if has_ended {
            let cached_token_count = self.state.cached_token_count.unwrap_or(0);
            let status = match (&self.state.phase, self.shortage_refusal.clone()) {
                (Phase::Interrupted { .. }, Some(refusal)) => RequestStatus::Failed(RequestError::Refused(refusal)),
                _ => self.get_status(),
            };
            let may_have_lost_tokens = self.may_have_lost_tokens();
            replicator.send_event(*rank, *call_id, Event::Ended { status, cached_token_count, may_have_lost_tokens });
        }
        !has_ended
    }
}
