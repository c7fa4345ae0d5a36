//! One rank's part of a model: which slices it owns, and their weights.

pub mod cost;
mod error;
mod forward;
mod layers;
mod local_group;
mod mixers;
mod numerics;
mod partition;
mod placement;
mod shard;
mod subgroups;
mod weights;

pub use error::ModelError;
pub use forward::*;
pub use local_group::InProcessGroup;
pub use mixers::{
    LayerState, LayerStates, MixerWeights, get_kv_shape, get_state_shape, list_layer_states,
    predict_mixer_row_byte_count,
};
pub use numerics::{Numerics, Precision, PrecisionError, recommend_kv_type};
pub use partition::{MAX_RANK_COUNT, Partition, RankShare, ReplicaSet, get_slice_width};
pub use placement::{Assignment, MAX_ABSENT_COUNT, StandbyPortion};
pub use shard::ModelShard;
pub use subgroups::{MirrorPairing, Mirroring};
pub use weights::{
    Embedding, LayerWeights, LoadOptions, Mlp, PredictionWeights, RankWeights, Router, StandbyWeights,
    StreamProjection, Vector, WeightLocation, list_share_areas,
};
