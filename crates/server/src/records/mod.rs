//! The calls that read, list, cancel and delete saved requests, and report their usage.

pub(crate) mod identities;
pub(crate) mod listing;
pub(crate) mod saved;
pub(crate) mod usage;
