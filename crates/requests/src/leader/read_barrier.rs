//! Holds each call until every member has acknowledged a message that was sent after the call arrived.
//!
//! A later epoch needs one of these members, so none had begun when the call arrived. Without this, the leader of an
//! ended epoch could answer 404 for a request that the others have confirmed since.

use super::{Leader, RankCall};
use crate::message::{Message, ProtocolError};

/// Once the replies since the last barrier have this size, further reads wait for the next one. Its message follows those
/// replies on each connection, so a burst of reads delays no heartbeat and fills no send queue.
const MAX_REPLY_BYTE_COUNT: usize = 4 << 20;

/// One message is outstanding at a time, so a burst of calls needs two round trips in all.
#[derive(Default)]
pub(super) struct ReadBarrier {
    /// The calls that arrived before the outstanding message was sent.
    covered_calls: Vec<RankCall>,
    later_calls: Vec<RankCall>,
    awaited_count: usize,
    pub reply_byte_count: usize,
}

impl ReadBarrier {
    pub fn is_reply_limit_reached(&self) -> bool {
        self.reply_byte_count >= MAX_REPLY_BYTE_COUNT
    }

    #[cfg(test)]
    pub fn get_call_count(&self) -> usize {
        self.covered_calls.len() + self.later_calls.len()
    }
}

impl Leader {
    pub(super) fn hold_call(&mut self, call: RankCall) {
        self.barrier.later_calls.push(call);
        self.send_barrier();
    }

    pub fn handle_barrier_reply(&mut self) -> Result<(), ProtocolError> {
        self.barrier.awaited_count = self.barrier.awaited_count.checked_sub(1).ok_or(ProtocolError)?;
        if self.barrier.awaited_count == 0 {
            self.barrier.reply_byte_count = 0;
            std::mem::take(&mut self.barrier.covered_calls).into_iter().for_each(|call| self.start_call(call));
            self.send_barrier();
        }
        Ok(())
    }

    fn send_barrier(&mut self) {
        if self.barrier.awaited_count == 0 && !self.barrier.later_calls.is_empty() {
            self.barrier.covered_calls = std::mem::take(&mut self.barrier.later_calls);
            self.barrier.awaited_count = self.node_names.len();
            self.broadcast_message(&Message::Barrier);
        }
    }
}
