//! The work of a model and the rates of a machine. The choice of a layout, the scheduler and `caldera plan` all predict
//! durations from them. See journal/cost-model.md.
//!
//! All ranks must choose the same layout, so this module uses only basic IEEE 754 operations and the pinned `libm`.

mod layer_work;
mod rates;
mod routing;

pub use self::layer_work::{ExpertWork, LayerWork, MlpWork, ModelWork, ProjectionShare};
pub(crate) use self::layer_work::{MixerWork, count_token_bytes};
pub use self::rates::{ACTIVATION_VALUE_NS, KERNEL_EFFICIENCY, LOGIT_NS, MachineRates, Work};
pub use self::routing::RoutingModel;
