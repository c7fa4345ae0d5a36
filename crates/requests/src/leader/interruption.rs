//! Interrupts a request whose last stream has closed.
//!
//! During a drain, the request first stays running for `DRAIN_RESUME_TIMEOUT`. That state is on every disk, so the drain
//! also waits for it in a later epoch, where it runs to its end like every request after a fault.

use std::time::Duration;

use caldera_engine::ServiceClass;

use super::Leader;
use super::entry::Entry;
use super::subscription::Subscriber;
use crate::api::RequestId;
use crate::record::Phase;

/// How long a drain waits for the resume of a stream that closes during it. It exceeds the retry delays of the SDKs.
const DRAIN_RESUME_TIMEOUT: Duration = Duration::from_secs(5);

impl Leader {
    pub(super) fn handle_closed_stream(&mut self, id: RequestId, last_delivered_index: i64) {
        self.delayed_interruptions.remove(&id);
        if !self.is_interruptible(id) {
            return;
        }
        if self.is_draining {
            self.delayed_interruptions.insert(id, (self.now + DRAIN_RESUME_TIMEOUT, last_delivered_index));
        } else {
            self.write_phase(id, Phase::Interrupted { last_delivered_index });
        }
    }

    pub(super) fn apply_delayed_interruptions(&mut self) {
        for (id, (deadline, last_delivered_index)) in std::mem::take(&mut self.delayed_interruptions) {
            if !self.is_interruptible(id) {
                continue;
            }
            // A resume may be among the deferred calls.
            if self.now < deadline || !self.entries[&id].deferred_calls.is_empty() {
                self.delayed_interruptions.insert(id, (deadline, last_delivered_index));
            } else {
                self.write_phase(id, Phase::Interrupted { last_delivered_index });
            }
        }
    }

    /// Returns whether a client waits for `entry`, or may be about to reattach or resume its stream.
    pub(super) fn is_attended(&self, entry: &Entry) -> bool {
        let is_epoch_new = self.serving_since.is_none_or(|since| self.now < since + DRAIN_RESUME_TIMEOUT);
        let has_reader = !entry.state.is_running()
            || entry.state.is_cancelling
            || entry.subscribers.iter().any(|subscriber| subscriber.is_stream() && subscriber.has_client)
            || !entry.deferred_calls.is_empty()
            || self.delayed_interruptions.contains_key(&entry.id);
        entry.body.request.policy.class != ServiceClass::Batch && (has_reader || is_epoch_new)
    }

    fn is_interruptible(&self, id: RequestId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_running_without_stream() && !entry.is_background())
    }
}

impl Entry {
    pub(super) fn is_running_without_stream(&self) -> bool {
        self.state.is_running() && !self.state.is_cancelling && !self.subscribers.iter().any(Subscriber::is_stream)
    }
}
