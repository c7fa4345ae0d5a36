//! The messages that bypass the data links and the compute threads.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ControlMessage {
    /// `ping_ns` is the leader's time.
    Ping {
        ping_ns: u64,
    },
    Pong {
        ping_ns: u64,
    },
    Abandon {
        step_id: u64,
    },
    Status(ExcludedStatus),
}

/// What an excluded node has told the leader last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExcludedStatus {
    /// The node has applied the plans up to this one.
    pub step_id: u64,
    /// For how long its probes have found its threads undisturbed.
    pub undisturbed_ns: u64,
}
