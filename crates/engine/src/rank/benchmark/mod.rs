//! Runs steps of given shapes without a scheduler: on a whole group, or on one rank against recorded peers.

mod layer;
mod recording;
mod shape;
mod step;
#[cfg(test)]
mod tests;

use caldera_collective::{CollectiveError, LinkError};

pub use self::layer::{LayerBenchmark, LayerSample};
pub use self::recording::LayerBenchmarkOptions;
pub use self::shape::StepShape;
pub use self::step::{StepBenchmark, StepSeries};
use crate::error::{EpochError, LoadError};

#[derive(Debug, thiserror::Error)]
pub enum BenchmarkError {
    #[error(transparent)]
    Epoch(#[from] EpochError),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error(transparent)]
    Collective(#[from] CollectiveError),
    #[error("cannot connect or record the loopback links: {0}")]
    Link(#[from] LinkError),
    #[error("it needs {actual} {resource}, but the limit is {limit}")]
    LimitExceeded { resource: &'static str, actual: usize, limit: usize },
    #[error("a row had a non-finite value")]
    NonFiniteValue,
    #[error("the replayed step differs from the recorded one in its {0}")]
    ReplayMismatch(&'static str),
}
