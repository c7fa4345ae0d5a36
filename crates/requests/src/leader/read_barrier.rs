//! Holds each call until every member has acknowledged a message that was sent after the call arrived.
//!
//! A later epoch needs one of these members, so none had begun when the call arrived. Without this, the leader of an
//! ended epoch could answer 404 for a request that the others have confirmed since.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Leader, RankCall};
use crate::api::{REPLY_TIMEOUT, RequestError, RequestId};
use crate::message::{CallId, ProtocolError};

/// Once the replies since the last barrier have this size, further reads wait for the next one. Its message follows those
/// replies on each connection, so a burst of reads delays no heartbeat and fills no send queue.
const MAX_REPLY_BYTE_COUNT: usize = 4 << 20;

/// Replies of at most this size have a limit of their own, so they do not wait for large ones.
pub(super) const MAX_SMALL_REPLY_BYTE_COUNT: usize = 16 << 10;
/// An owner's turn ends with the reply that reaches this size.
const TURN_BYTE_COUNT: usize = 1 << 20;

/// A call that has passed a barrier, and waits for room for its reply.
struct WaitingRead {
    call: RankCall,
    id: RequestId,
    reply_byte_count: usize,
    /// By this time, the caller's `REPLY_TIMEOUT` has elapsed.
    deadline: Duration,
}

/// One message is outstanding at a time, so a burst of calls needs two round trips in all.
#[derive(Default)]
pub(super) struct ReadBarrier {
    /// The calls that arrived before the outstanding message was sent.
    covered_calls: Vec<RankCall>,
    later_calls: Vec<RankCall>,
    pub reply_byte_count: usize,
    /// Of the small replies that were sent beyond the limit of `reply_byte_count`, and of cancellations with a small text.
    small_reply_byte_count: usize,
    /// One queue for each owner, none of them empty. They take turns.
    waiting_reads: VecDeque<VecDeque<WaitingRead>>,
    /// The request of each read whose turn has come, by its call's key. It keeps that turn while the request loads.
    admitted_reads: BTreeMap<(usize, CallId), RequestId>,
}

impl ReadBarrier {
    /// Returns whether a reply of any size may be sent now.
    fn has_room(&self) -> bool {
        self.reply_byte_count < MAX_REPLY_BYTE_COUNT && self.waiting_reads.is_empty()
    }

    /// Returns whether a cancellation's reply may have its content. Unlike those of a read, its tokens count, since no slot of
    /// the caller bounds them.
    pub fn admit_cancellation(&mut self, text_byte_count: usize, token_byte_count: usize) -> bool {
        if text_byte_count <= MAX_SMALL_REPLY_BYTE_COUNT {
            let has_room = self.small_reply_byte_count < MAX_REPLY_BYTE_COUNT;
            self.small_reply_byte_count += if has_room { text_byte_count + token_byte_count } else { 0 };
            return has_room;
        }
        let has_room = self.has_room();
        self.reply_byte_count += if has_room { token_byte_count } else { 0 };
        has_room
    }

    /// Returns the next reads, whose replies reach `MAX_REPLY_BYTE_COUNT` only with the last.
    fn admit_waiting_reads(&mut self) -> Vec<(RequestId, RankCall)> {
        let (mut calls, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_REPLY_BYTE_COUNT
            && let Some(mut queue) = self.waiting_reads.pop_front()
        {
            let turn_end = MAX_REPLY_BYTE_COUNT.min(byte_count + TURN_BYTE_COUNT);
            while byte_count < turn_end
                && let Some(WaitingRead { call, id, reply_byte_count, .. }) = queue.pop_front()
            {
                byte_count += reply_byte_count;
                self.admitted_reads.insert(call.get_key(), id);
                calls.push((id, call));
            }
            self.waiting_reads.extend((!queue.is_empty()).then_some(queue));
        }
        calls
    }

    #[cfg(test)]
    pub fn get_call_count(&self) -> usize {
        self.covered_calls.len() + self.later_calls.len() + self.waiting_reads.iter().map(VecDeque::len).sum::<usize>()
    }
}

impl Leader {
    pub(super) fn hold_call(&mut self, call: RankCall) {
        self.barrier.later_calls.push(call);
        self.send_barrier();
    }

    /// Returns `call` if its reply, a snapshot of the entry of `id`, may be sent now. Otherwise it starts again in its turn.
    pub(super) fn admit_read(&mut self, id: RequestId, call: RankCall) -> Option<RankCall> {
        let barrier = &mut self.barrier;
        if barrier.admitted_reads.remove(&call.get_key()).is_some() || barrier.has_room() {
            return Some(call);
        }
        let (owner, reply_byte_count) = (call.call.owner, self.entries[&id].count_text_bytes());
        if reply_byte_count <= MAX_SMALL_REPLY_BYTE_COUNT && barrier.small_reply_byte_count < MAX_REPLY_BYTE_COUNT {
            barrier.small_reply_byte_count += reply_byte_count;
            return Some(call);
        }
        let read = WaitingRead { call, id, reply_byte_count, deadline: self.now + REPLY_TIMEOUT };
        match barrier.waiting_reads.iter_mut().find(|queue| queue[0].call.call.owner == owner) {
            Some(queue) => queue.push_back(read),
            None => barrier.waiting_reads.push_back([read].into()),
        }
        self.send_barrier();
        None
    }

    /// Under overload, replies that no caller awaits would otherwise take every turn. A call that may have resumed its
    /// request stays, since only the close of its stream interrupts that again.
    fn refuse_expired_reads(&mut self) {
        let mut queues = std::mem::take(&mut self.barrier.waiting_reads);
        queues.retain_mut(|queue| {
            queue.retain(|read| {
                let is_running = || self.entries.get(&read.id).is_some_and(|entry| entry.state.is_running());
                let is_kept = self.now < read.deadline || is_running();
                if !is_kept {
                    self.send_reply(&read.call, Err(RequestError::Unavailable));
                }
                is_kept
            });
            !queue.is_empty()
        });
        self.barrier.waiting_reads = queues;
    }

    pub fn handle_barrier_reply(&mut self) -> Result<(), ProtocolError> {
        if self.replicator.handle_barrier_reply()? {
            (self.barrier.reply_byte_count, self.barrier.small_reply_byte_count) = (0, 0);
            // A read that has ended with an error is still in the map.
            self.barrier.admitted_reads.retain(|_, id| self.loading_calls.contains_key(id));
            let covered_calls = std::mem::take(&mut self.barrier.covered_calls);
            if self.barrier.admitted_reads.is_empty() {
                self.refuse_expired_reads();
                self.barrier.admit_waiting_reads().into_iter().for_each(|(id, call)| self.route_call_to(id, call));
            }
            covered_calls.into_iter().for_each(|call| self.start_call(call));
            self.send_barrier();
        }
        Ok(())
    }

    /// Call it after each load too, for which the waiting reads may have waited.
    pub(super) fn send_barrier(&mut self) {
        let is_loading = self.barrier.admitted_reads.values().any(|id| self.loading_calls.contains_key(id));
        let has_calls = !self.barrier.later_calls.is_empty() || !self.barrier.waiting_reads.is_empty() && !is_loading;
        if !self.replicator.has_pending_barrier() && has_calls {
            self.barrier.covered_calls = std::mem::take(&mut self.barrier.later_calls);
            self.replicator.start_barrier();
        }
    }
}
