//! The path from a saved request's tokens to a client: decoding, streams, whole results and resumption.

pub(crate) mod collection;
pub(crate) mod late_result;
pub(crate) mod output;
pub(crate) mod presentation;
pub(crate) mod resume;
pub(crate) mod source;
pub(crate) mod stream;
