//! A group whose nodes are child processes of this one.

mod arguments;
mod core_assignment;
mod supervisor;
mod temporary;
mod thread_migration;

pub use arguments::{ComputeArguments, GroupArguments};
pub use supervisor::{LocalGroup, SupervisorOptions};
