//! A group whose nodes are child processes of this one.

mod arguments;
mod core_assignment;
mod placement;
mod supervisor;
mod temporary;
mod thread_migration;

pub use arguments::GroupArguments;
pub use placement::{choose_placement, list_exclusive_cores};
pub use supervisor::{LocalGroup, SupervisorOptions};
