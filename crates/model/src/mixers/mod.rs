//! The first stage of a layer, in which a row reads the earlier tokens of its sequence.
//!
//! Each kind has one module, with its weights, their split among ranks, the descriptions of its state and its work,
//! and its `TokenMixer`. Only `kinds` lists them.
//!
//! # Adding a layer kind
//!
//! The forward pass carries a rank's state as an opaque `LayerStates`, whose contents only the mixers and the engine's `kv_store` access. A new kind
//! with paged state touches these files under `crates/*/src`, besides its kernels:
//!
//! | Crate | Files | Change |
//! |---|---|---|
//! | `checkpoint` | `architecture.rs`, `attention.rs`, `part.rs`, `lib.rs` | Its model family, its hyperparameters, and which layers have it |
//! | `checkpoint` | `mixer_tensors.rs`, `binding/{mod,mixers}.rs` | Its tensors and their shapes |
//! | `checkpoint` | `gguf/{attention,config}.rs`, `transformers/{attention,names}.rs` | Its configuration keys and tensor names in each format |
//! | `checkpoint` | `generate/{shape,tensors}.rs` | A generated model, which the tests run |
//! | `model` | `mixers/KIND.rs` | Its weights, their split, its `LayerState`, `HeadReplication`, `MixerWork` and `TokenMixer` |
//! | `model` | `mixers/{kinds,mod}.rs` | One arm in each `match`, and the module declaration |
//!
//! All layers share one split of the heads, so a kind with its own head count also changes `partition.rs` in `model`.
//!
//! A recurrent kind keeps a snapshot and a log in the state pages of its segment, as `delta` does. The engine allocates,
//! caches and transfers those without knowing their contents.

mod compressed;
mod delta;
mod grouped;
mod head_groups;
mod indexer;
mod kinds;
mod latent;
mod qkv;
mod sparse;
mod states;
mod windowed;

use caldera_collective::CollectiveError;
use caldera_kernels::{Projection, ReducedProjection, TokenSelections};

pub(crate) use self::compressed::SharedEntries;
pub(crate) use self::head_groups::HeadSplit;
pub use self::kinds::{MixerWeights, list_layer_states, predict_mixer_row_byte_count};
pub(crate) use self::kinds::{
    describe_mixer_work, describe_replication, has_exchange, list_input_matrices, predict_selection_byte_count,
};
pub use self::states::{LayerState, LayerStates, get_kv_shape, get_state_shape};
use crate::layers::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{ModelShard, Segment};

/// The plan and the buffers of one micro-batch for all layers of one kind.
///
/// A layer calls `project_input`, `mix_tokens` and `project_output` in order. If `get_exchange_sums` has a result after
/// `mix_tokens`, the caller sums it over all ranks and calls `finish_exchange`. No method waits for another rank.
pub trait TokenMixer: Send + Sync {
    /// Plans the following layers for `segments`. With `is_output_only`, the other rows only update the state, and the
    /// stage's output has only the output rows.
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool);

    /// Computes everything that depends only on the row itself, such as its queries, keys and values.
    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput);

    /// Adds the rows to the state of their sequences, and reads that state unless it needs an exchange first.
    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates);

    /// Returns this rank's terms of the sums that `finish_exchange` reads.
    fn get_exchange_sums(&mut self) -> Option<&mut [i64]> {
        None
    }

    /// The only error is `CollectiveError::ChecksumMismatch`.
    fn finish_exchange(
        &mut self,
        _context: &LayerContext,
        _layer_index: usize,
        _states: &LayerStates,
    ) -> Result<(), CollectiveError> {
        Ok(())
    }

    /// `multipliers` has one entry for each row of `output`.
    fn project_output(&mut self, context: &LayerContext, layer_index: usize, multipliers: &[f32], output: StageOutput);

    /// Exchanges `stored` with what a layer leaves for later layers besides the residual, if the kind has any such state.
    fn swap_selections(&mut self, _shard: &ModelShard, _stored: &mut Option<TokenSelections>) {}

    /// Like `swap_selections`, for the entries of compressed attention.
    fn swap_entries(&mut self, _stored: &mut SharedEntries) {}

    /// Returns the jobs of the layer's first and last matrix kernels for `rows`. It serves only the prefetcher.
    fn list_prefetch_jobs<'a>(&'a self, shard: &'a ModelShard, layer_index: usize, rows: &'a [u32])
    -> PrefetchJobs<'a>;

    /// Visits the state that `thread` reads in the layer, until `visit` returns false. It serves only the prefetcher, and
    /// visits nothing if the kind assigns its jobs to threads only when they run.
    fn visit_state_bytes(
        &self,
        _states: &LayerStates,
        _layer_index: usize,
        _thread: PoolThread,
        _visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
    }
}

pub type PrefetchJobs<'a> = (Vec<Projection<'a>>, Vec<ReducedProjection<'a>>);

/// The mixers of one micro-batch: one for each kind that the model has.
pub struct LayerMixers {
    mixers: Vec<Box<dyn TokenMixer>>,
    /// For each layer, an index into `mixers`.
    mixer_indexes: Vec<usize>,
}

impl LayerMixers {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let mut distinct_kinds = Vec::new();
        let find_index = |kind| {
            distinct_kinds.iter().position(|&other| other == kind).unwrap_or_else(|| {
                distinct_kinds.push(kind);
                distinct_kinds.len() - 1
            })
        };
        let mixer_indexes = shard.config.list_mixer_kinds().map(find_index).collect();
        let mixers = distinct_kinds.into_iter().map(|kind| kinds::create_mixer(kind, shard, row_capacity)).collect();
        Self { mixers, mixer_indexes }
    }

    /// See `TokenMixer::plan_rows`.
    pub fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        self.mixers.iter_mut().for_each(|mixer| mixer.plan_rows(context, segments, is_output_only));
        context.record_part(|times| &mut times.attention_ns);
    }

    /// Calls `TokenMixer::swap_selections` and `TokenMixer::swap_entries`.
    pub fn swap_selections(
        &mut self,
        shard: &ModelShard,
        stored: &mut Option<TokenSelections>,
        entries: &mut SharedEntries,
    ) {
        for mixer in &mut self.mixers {
            mixer.swap_selections(shard, stored);
            mixer.swap_entries(entries);
        }
    }

    pub fn get_mixer(&self, layer_index: usize) -> &dyn TokenMixer {
        &*self.mixers[self.mixer_indexes[layer_index]]
    }

    /// Panics unless `TokenMixer::get_exchange_sums` has a result.
    pub fn get_exchange_sums(&mut self, layer_index: usize) -> &mut [i64] {
        self.mixers[self.mixer_indexes[layer_index]].get_exchange_sums().expect("mix_tokens requested an exchange")
    }

    pub fn select_layer<'a, 'b>(&'a mut self, context: &'a LayerContext<'b>, layer_index: usize) -> MixerStage<'a, 'b> {
        MixerStage { mixer: &mut *self.mixers[self.mixer_indexes[layer_index]], context, layer_index }
    }
}

/// Calls the `TokenMixer` methods of the same names for one layer, and records their times.
pub struct MixerStage<'a, 'b> {
    mixer: &'a mut dyn TokenMixer,
    context: &'a LayerContext<'b>,
    layer_index: usize,
}

impl MixerStage<'_, '_> {
    pub fn project_input(&mut self, input: &StageInput) {
        self.mixer.project_input(self.context, self.layer_index, input);
        self.context.record_part(|times| &mut times.projection_ns);
    }

    /// Returns `TokenMixer::get_exchange_sums`.
    #[must_use]
    pub fn mix_tokens(&mut self, states: &mut LayerStates) -> Option<&mut [i64]> {
        self.mixer.mix_tokens(self.context, self.layer_index, states);
        self.context.record_part(|times| &mut times.attention_ns);
        self.mixer.get_exchange_sums()
    }

    pub fn finish_exchange(&mut self, states: &LayerStates) -> Result<(), CollectiveError> {
        self.mixer.finish_exchange(self.context, self.layer_index, states)?;
        self.context.record_part(|times| &mut times.attention_ns);
        Ok(())
    }

    pub fn project_output(&mut self, multipliers: &[f32], output: StageOutput) {
        self.mixer.project_output(self.context, self.layer_index, multipliers, output);
        self.context.record_part(|times| &mut times.projection_ns);
    }
}
