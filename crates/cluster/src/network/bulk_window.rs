//! Limits the bulk bytes in flight on a control channel, because a heartbeat waits behind all of them, in whichever
//! socket or switch they are queued.

use std::collections::VecDeque;

use super::wire::FRAGMENT_BYTE_COUNT;
use crate::formation::HEARTBEAT_INTERVAL_NS;

const MIN_WINDOW_BYTE_COUNT: u64 = 64 << 10;
const MAX_WINDOW_BYTE_COUNT: u64 = 1 << 20;

/// The window is what the peer has acknowledged in the last heartbeat interval, so it drains in about that time.
#[derive(Default)]
pub struct BulkWindow {
    sent_byte_count: u64,
    requested_byte_count: u64,
    acknowledged_byte_count: u64,
    /// (time, `acknowledged_byte_count` before it) of each recent acknowledgement.
    recent_acknowledgements: VecDeque<(u64, u64)>,
}

impl BulkWindow {
    /// Takes the peer's latest acknowledgement, and returns whether another frame may be sent.
    pub fn check_capacity(&mut self, acknowledged_byte_count: u64, now_ns: u64) -> bool {
        if acknowledged_byte_count > self.acknowledged_byte_count {
            self.recent_acknowledgements.push_back((now_ns, self.acknowledged_byte_count));
            self.acknowledged_byte_count = acknowledged_byte_count;
        }
        let is_old = |&mut (time_ns, _): &mut (u64, u64)| now_ns - time_ns > HEARTBEAT_INTERVAL_NS;
        while self.recent_acknowledgements.pop_front_if(is_old).is_some() {}
        let recent_byte_count =
            self.recent_acknowledgements.front().map_or(0, |(_, byte_count)| self.acknowledged_byte_count - byte_count);
        let window_byte_count = recent_byte_count.clamp(MIN_WINDOW_BYTE_COUNT, MAX_WINDOW_BYTE_COUNT);
        self.sent_byte_count < self.acknowledged_byte_count + window_byte_count
    }

    /// Returns the count for which to request an acknowledgement after this frame, if one is due.
    pub fn record_frame(&mut self, byte_count: usize) -> Option<u64> {
        self.sent_byte_count += byte_count as u64;
        (self.sent_byte_count - self.requested_byte_count >= FRAGMENT_BYTE_COUNT as u64).then(|| {
            self.requested_byte_count = self.sent_byte_count;
            self.sent_byte_count
        })
    }
}
