//! Connects this node's clients, and the nodes that relay through it, with the leader.
//!
//! The router has its own lock, under which nothing blocks and no waker runs. Calls leave through a queue, so no client
//! waits for the lock of the `RequestNode`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::task::Waker;
use std::time::Duration;

use caldera_system::panic_guard::PanicGuard;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::api::RequestError;
use crate::clients::Clients;
use crate::epoch::MAX_HOLD_DURATION;
use crate::group_session::ClusterMembers;
use crate::message::{Call, CallId, Message, Operation, SessionIndex, add_session_index, split_call_id};

const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(5);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A closed data link can end a node's epoch before the announcement with the cause arrives.
const END_CAUSE_DELAY: Duration = Duration::from_millis(20);

/// The path to the leader of one epoch.
#[derive(Clone)]
pub struct Route {
    /// The path leads through a member. Otherwise this node is a member.
    pub is_relayed: bool,
    pub may_lack_writes: bool,
    /// New calls are refused while it returns false.
    pub lease: Arc<dyn Fn() -> bool + Send + Sync>,
    pub ended: CancellationToken,
    /// If present, the route never serves, and `Message::Serve` cancels this token instead.
    pub merged: Option<CancellationToken>,
}

pub type RouteId = u64;

struct OpenRoute {
    id: RouteId,
    route: Route,
    leader_sender: UnboundedSender<Message>,
    /// The length of that queue.
    queued_count: Arc<AtomicUsize>,
    /// To each node that relays through this one.
    session_senders: BTreeMap<SessionIndex, UnboundedSender<Message>>,
    last_session_index: SessionIndex,
}

struct RouterState {
    clients: Clients,
    open_route: Option<OpenRoute>,
    last_route_id: RouteId,
    /// When a route was last closed.
    closed_at: Duration,
    /// How often this node has joined or left an epoch as a member, or has relayed to another one than before.
    epoch_change_count: u64,
    relayed_epoch_counter: u64,
    /// Of the latest route.
    may_lack_writes: bool,
    /// The latest `Message::Groups` of the latest route.
    groups: ClusterMembers,
}

impl RouterState {
    fn close_route_if(&mut self, now: Duration, predicate: impl FnOnce(&mut OpenRoute) -> bool) {
        if let Some(closed) = self.open_route.take_if(predicate) {
            self.epoch_change_count += u64::from(!closed.route.is_relayed);
            self.closed_at = now;
            self.clients.stop_serving(now);
        }
    }
}

pub struct CallRouter {
    state: Mutex<RouterState>,
    started_at: Instant,
    /// See `RequestService::set_planned_change_probe`.
    pub planned_change_probe: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl CallRouter {
    pub fn new(clients: Clients) -> Self {
        let state = RouterState {
            clients,
            open_route: None,
            last_route_id: 0,
            closed_at: Duration::ZERO,
            epoch_change_count: 0,
            relayed_epoch_counter: 0,
            may_lack_writes: false,
            groups: ClusterMembers::default(),
        };
        Self { state: Mutex::new(state), started_at: Instant::now(), planned_change_probe: OnceLock::new() }
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut RouterState, Duration) -> T) -> T {
        let (result, wakers) = {
            let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
            // Dropped before the lock, so that no other thread sees a partial update.
            let _guard = PanicGuard::new();
            let result = update(state, self.started_at.elapsed());
            for call in state.clients.outbox.drain(..) {
                state.open_route.as_ref().inspect(|route| route.send_to_leader(Message::Call(call)));
            }
            (result, std::mem::take(&mut state.clients.due_wakers))
        };
        wakers.into_iter().for_each(Waker::wake);
        result
    }

    /// `update` also takes the current time.
    pub fn update_clients<T>(&self, update: impl FnOnce(&mut Clients, Duration) -> T) -> T {
        self.update_state(|state, now| update(&mut state.clients, now))
    }

    /// Also returns the `epoch_change_count` at the start. Two calls with different counts cannot both complete in one epoch.
    pub fn start_call(
        &self,
        start: impl FnOnce(&mut Clients) -> Result<CallId, RequestError>,
    ) -> Result<(CallId, u64), RequestError> {
        self.update_state(|state, _| Ok((start(&mut state.clients)?, state.epoch_change_count)))
    }

    /// Returns `None` for a relayed route while another route is open. A local one replaces any other.
    pub fn open_route(&self, route: Route) -> Option<RouteGuard<'_>> {
        let ((leader_sender, leader_messages), queued_count) = (unbounded_channel(), Arc::default());
        let id = self.update_state(|state, now| {
            state.close_route_if(now, |open| !route.is_relayed || open.route.ended.is_cancelled());
            state.open_route.is_none().then(|| {
                let (id, session_senders) = (state.last_route_id + 1, BTreeMap::new());
                (state.last_route_id, state.may_lack_writes) = (id, route.may_lack_writes);
                state.groups =
                    ClusterMembers { kv_token_capacity: state.groups.kv_token_capacity, ..ClusterMembers::default() };
                state.epoch_change_count += u64::from(!route.is_relayed);
                state.open_route = Some(OpenRoute {
                    id,
                    route,
                    leader_sender,
                    queued_count: Arc::clone(&queued_count),
                    session_senders,
                    last_session_index: 0,
                });
                id
            })
        })?;
        Some(RouteGuard { router: self, id, leader_messages, queued_count })
    }

    /// Must precede the first call on a relayed route.
    pub fn record_relayed_epoch(&self, counter: u64) {
        self.update_state(|state, _| {
            state.epoch_change_count +=
                u64::from(std::mem::replace(&mut state.relayed_epoch_counter, counter) != counter);
        });
    }

    pub fn close_route(&self, id: RouteId) {
        self.update_state(|state, now| state.close_route_if(now, |open| open.id == id));
    }

    pub fn close_ended_route(&self) {
        self.update_state(|state, now| state.close_route_if(now, |open| open.route.ended.is_cancelled()));
    }

    /// Returns the route on which a new call can start.
    pub fn get_usable_route(&self) -> Option<Route> {
        let get_route = |state: &mut RouterState, _| {
            state.open_route.as_ref().filter(|_| state.clients.is_serving()).map(|open| open.route.clone())
        };
        self.update_state(get_route).filter(|route| (route.lease)())
    }

    pub fn get_cluster_members(&self) -> ClusterMembers {
        self.update_state(|state, _| state.groups.clone())
    }

    pub fn may_lack_writes(&self) -> bool {
        self.update_state(|state, _| state.may_lack_writes)
    }

    fn has_recent_planned_change(&self) -> bool {
        self.planned_change_probe.get().is_some_and(|probe| probe())
    }

    /// Returns at once, except during a planned change of the epoch.
    pub async fn wait_for_route(&self) -> Result<(), RequestError> {
        let start = Instant::now();
        while self.get_usable_route().is_none() {
            if !self.has_recent_planned_change() || start.elapsed() >= MAX_HOLD_DURATION {
                return Err(RequestError::Unavailable);
            }
            sleep(HOLD_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Refuses the call if the lease ends while calls are still queued, as when the thread that forwards them hangs.
    pub async fn refuse_call_if_queue_stalls(self: Arc<Self>, call_id: CallId) {
        let has_queued_calls = |state: &mut RouterState, _| {
            state.open_route.as_ref().is_some_and(|open| open.queued_count.load(Ordering::Relaxed) > 0)
        };
        loop {
            sleep(LEASE_POLL_INTERVAL).await;
            if !self.update_state(has_queued_calls) {
                return;
            }
            if self.get_usable_route().is_none() {
                return self.update_clients(|clients, _| clients.refuse_unanswered_call(call_id));
            }
        }
    }

    /// Returns whether a call that has just got `RequestError::Unavailable` was in flight at a planned end of the epoch.
    pub async fn has_planned_change_failed_call(&self) -> bool {
        let has_just_closed = self.update_state(|state, now| now < state.closed_at + END_CAUSE_DELAY);
        if has_just_closed && self.planned_change_probe.get().is_some_and(|probe| !probe()) {
            sleep(END_CAUSE_DELAY).await;
        }
        self.has_recent_planned_change()
    }

    /// Takes a message of the leader for which `Message::is_for_clients` holds.
    pub fn deliver_message(&self, route_id: RouteId, message: Message) {
        self.update_state(|state, now| {
            let route = state.open_route.as_ref().filter(|open| open.id == route_id);
            if let (Message::Serve, Some(merged)) = (&message, route.and_then(|open| open.route.merged.as_ref())) {
                return merged.cancel();
            }
            match route.and_then(|route| route.forward_to_sessions(message)) {
                Some(Message::Groups(mut members)) => {
                    if members.has_unknown_capacity {
                        members.kv_token_capacity = members.kv_token_capacity.max(state.groups.kv_token_capacity);
                    }
                    state.clients.set_groups_absent(members.groups.is_empty(), now);
                    state.groups = members;
                }
                Some(own_message) => state.clients.handle_message(own_message, now),
                None => {}
            }
        });
    }

    /// Returns `None` unless this node serves as a member.
    pub fn open_session(&self) -> Option<SessionGuard<'_>> {
        let (sender, client_messages) = unbounded_channel();
        let (route_id, index, may_lack_writes) = self.update_state(|state, _| {
            let open = state.open_route.as_mut().filter(|open| !open.route.is_relayed && state.clients.is_serving())?;
            open.last_session_index += 1;
            open.session_senders.insert(open.last_session_index, sender);
            if !state.groups.store_node_names.is_empty() {
                open.send_to_session(open.last_session_index, Message::Groups(state.groups.clone()));
            }
            Some((open.id, open.last_session_index, open.route.may_lack_writes))
        })?;
        Some(SessionGuard { router: self, route_id, index, may_lack_writes, client_messages })
    }
}

impl OpenRoute {
    fn send_to_leader(&self, message: Message) {
        self.queued_count.fetch_add(1, Ordering::Relaxed);
        // The receiver outlives the route.
        let _ = self.leader_sender.send(message);
    }

    fn send_to_session(&self, index: SessionIndex, message: Message) {
        match self.session_senders.get(&index) {
            Some(sender) => drop(sender.send(message)),
            // A call that was in flight when its session closed has added a subscriber.
            None if matches!(message, Message::Reply { .. }) => self.send_to_leader(Message::SessionClosed(index)),
            None => {}
        }
    }

    /// Returns the part of `message` that is for this node's own clients.
    fn forward_to_sessions(&self, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Reply { call_id, .. }
            | Message::Listing { call_id, .. }
            | Message::Usage { call_id, .. }
            | Message::Order { call_id, .. }
            | Message::Object { call_id, .. }
            | Message::AbsentNodes { call_id, .. } => {
                if let (index @ 1.., session_call_id) = split_call_id(*call_id) {
                    *call_id = session_call_id;
                    self.send_to_session(index, message);
                    return None;
                }
            }
            Message::Events(events) => {
                let mut session_events: BTreeMap<SessionIndex, Vec<(CallId, _)>> = BTreeMap::new();
                for (call_id, event) in events.extract_if(.., |(call_id, _)| split_call_id(*call_id).0 != 0) {
                    let (index, session_call_id) = split_call_id(call_id);
                    session_events.entry(index).or_default().push((session_call_id, event));
                }
                session_events
                    .into_iter()
                    .for_each(|(index, events)| self.send_to_session(index, Message::Events(events)));
            }
            Message::Deleted(_) | Message::Groups(_) => {
                self.session_senders.keys().for_each(|&index| self.send_to_session(index, message.clone()));
            }
            _ => {}
        }
        Some(message)
    }
}

/// Closes its route when it is dropped.
pub struct RouteGuard<'a> {
    router: &'a CallRouter,
    pub id: RouteId,
    leader_messages: UnboundedReceiver<Message>,
    queued_count: Arc<AtomicUsize>,
}

impl RouteGuard<'_> {
    /// Returns the next message for the leader, or `None` once the route is closed.
    pub async fn receive_message(&mut self) -> Option<Message> {
        self.leader_messages.recv().await.inspect(|_| _ = self.queued_count.fetch_sub(1, Ordering::Relaxed))
    }
}

impl Drop for RouteGuard<'_> {
    fn drop(&mut self) {
        self.router.close_route(self.id);
    }
}

/// The member's end of a relay. Dropping it removes the session's subscribers, and interrupts no request.
pub struct SessionGuard<'a> {
    router: &'a CallRouter,
    route_id: RouteId,
    index: SessionIndex,
    pub may_lack_writes: bool,
    /// It ends with the member's epoch.
    pub client_messages: UnboundedReceiver<Message>,
}

impl SessionGuard<'_> {
    fn use_route(&self, action: impl FnOnce(&mut OpenRoute)) {
        self.router
            .update_state(|state, _| state.open_route.as_mut().filter(|open| open.id == self.route_id).map(action));
    }

    /// A new call needs this member's lease, as one of its own clients does.
    pub fn forward_call(&self, call: Call) {
        let is_continuation = matches!(
            call.operation,
            Operation::Reattach(_) | Operation::ExtendWindow { .. } | Operation::DetachClient | Operation::Close { .. }
        );
        if is_continuation || self.router.get_usable_route().is_some() {
            let call = Call { call_id: add_session_index(self.index, call.call_id), ..call };
            self.use_route(|route| route.send_to_leader(Message::Call(call)));
        } else {
            let refusal = Message::Reply { call_id: call.call_id, reply: Err(RequestError::Unavailable) };
            self.use_route(|open| {
                // The end of the session fails the call instead, so that the caller repeats it in the next epoch.
                if !open.route.ended.is_cancelled() {
                    open.send_to_session(self.index, refusal);
                }
            });
        }
    }
}

impl Drop for SessionGuard<'_> {
    fn drop(&mut self) {
        self.use_route(|route| {
            route.session_senders.remove(&self.index);
            route.send_to_leader(Message::SessionClosed(self.index));
        });
    }
}
