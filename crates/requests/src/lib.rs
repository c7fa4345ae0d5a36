//! The replicated request store, the leader's request coordinator and the token streams.

mod api;
mod epoch;

pub use api::*;
pub use epoch::*;
