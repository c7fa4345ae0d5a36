//! The capacity model behind `caldera plan`. `docs/capacity.md` explains it, and lists its measured errors.

mod hardware;
mod prediction;
mod step;
#[cfg(test)]
mod tests;

pub use hardware::{Hardware, MachineRates, measure_link_costs};
pub use prediction::{Limit, Planner, Prediction, Target};
