//! Metrics and the log line of each call.

pub(crate) mod metrics;
pub(crate) mod trace;
