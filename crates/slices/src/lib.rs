//! Lets a group run a model whose files are on one node, or on none any more.
//!
//! The model alone fixes how its tensors are cut into numbered slices. A node without the files fetches the manifest and
//! its slices from any peers that have them, and a node with the files is a *source*. See journal/model-slices.md.

mod callbacks;
mod context;
mod fetch;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod grid;
mod maintenance;
mod manifests;
mod model_slices;
mod pin;
mod protocol;
mod provider;
mod revision;
mod scan;
mod service;
mod share;
mod store;
#[cfg(test)]
mod tests;

pub use context::{Connection, Peers, ProblemReporter, SliceStatus};
pub use manifests::ModelOptions;
pub use provider::{Discovery, ModelProvider};
pub use revision::ModelSettings;
pub use service::SliceService;
pub use share::Share;

fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
