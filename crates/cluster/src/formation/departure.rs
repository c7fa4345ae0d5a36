//! The planned departure of a member, after which the others serve without it.

use caldera_requests::MAX_HOLD_DURATION;
use serde::{Deserialize, Serialize};

use super::{EndCause, Formation};

/// A node can see a closed data link before the announcement with its cause, above all when it wakes from a pause.
const UNKNOWN_CAUSE_TIMEOUT_NS: u64 = 100_000_000;

/// Why a node intends to leave its group. It stays a member until it withdraws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Departure {
    /// `caldera drain --node`.
    Drain,
    /// SIGTERM.
    Stop,
}

impl Formation {
    pub fn handle_departure(&mut self, departure: Option<Departure>, now_ns: u64) {
        self.own.departure = departure;
        self.update_and_announce(now_ns, |_| false);
    }

    /// While `is_withdrawn` is set, this node is in no epoch.
    pub fn handle_withdrawal(&mut self, is_withdrawn: bool, now_ns: u64) {
        self.own.is_withdrawn = is_withdrawn;
        if is_withdrawn {
            let reason = self.create_end_reason(EndCause::Handover, now_ns);
            self.leave_epoch(reason, now_ns);
        }
        self.update_and_announce(now_ns, |_| false);
    }

    /// Returns whether this node's last epoch ended as planned within `MAX_HOLD_DURATION`, or may just have done so.
    /// The return from a pause counts as planned too.
    pub fn has_recent_planned_end(&self, now_ns: u64) -> bool {
        let age_ns = now_ns.saturating_sub(self.last_end_ns);
        self.is_returning_from_pause(now_ns)
            || self.own.last_end.as_ref().is_some_and(|end| match end.cause {
                EndCause::LinkFailed(_) | EndCause::PeerLeft { .. } => age_ns < UNKNOWN_CAUSE_TIMEOUT_NS,
                _ => end.cause.is_planned() && u128::from(age_ns) < MAX_HOLD_DURATION.as_nanos(),
            })
    }
}
