//! The interface between the leader's request coordinator and its scheduler. Both live for one epoch.

mod generation;
mod handle;
mod waiting_set;

pub use self::generation::*;
pub use self::handle::*;
pub use self::waiting_set::WaitingSet;
