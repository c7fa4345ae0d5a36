//! The capacity model behind `caldera plan`. `docs/operations.md` explains it, and lists its measured errors.

mod hardware;
mod layouts;
mod prediction;
mod step;
#[cfg(test)]
mod tests;

pub use hardware::{Hardware, ZEN5_CORE_GMAC_PER_S, get_zen5_link_costs, measure_link_costs, measure_machine_rates};
pub use layouts::{Layout, MAX_PLANNED_RANK_COUNT, rank_layouts};
pub use prediction::{Drafting, Limit, Planner, Prediction, Target};
