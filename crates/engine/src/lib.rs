//! The scheduler, the prefix cache and the step loop of a rank.

mod api;
mod monitor;

pub use api::*;
pub use caldera_sampling::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
pub use monitor::{RankMonitor, RankStatistics, SchedulerStatistics, SessionStatistics, StepTimes};
