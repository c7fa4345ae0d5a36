//! One rank's weights. All matrices are packed into one arena, in the order in which the forward pass reads them.

mod arena;
mod assemble;
mod balance;
mod cache;
mod confirmation;
mod input_forms;
mod integrity;
mod region;
mod standby;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};

use caldera_checkpoint::{Checkpoint, run_in_parallel};
use caldera_kernels::{ActivationForms, Kernels, Matrix, WeightType, compute_checksum, dequantize_row};
use caldera_system::HugeBuffer;

use crate::error::ModelError;
use crate::mixers::MixerWeights;
use crate::partition::RankShare;
use arena::Arena;
pub(crate) use assemble::WeightSink;
pub use assemble::list_share_areas;
use assemble::{ArenaPlan, AssembledModel, SplitModel, assemble_weights};
use cache::{CacheWriter, ShardCache};
pub use input_forms::InputForms;
use integrity::CheckedVector;
pub use integrity::WeightLocation;
pub use standby::StandbyWeights;

/// A norm or a bias. Only `WeightSink::store_vector` creates one, so that each has a checksum.
pub type Vector = Arc<[f32]>;

pub struct LoadOptions<'a> {
    /// Holds the model's hash and this rank's packed weights. Each rank needs its own directory.
    pub cache_directory: Option<PathBuf>,
    pub thread_count: usize,
    /// Receives the loaded and the total byte count, one call at a time. A corrupt cache restarts the count at 0.
    pub progress: &'a (dyn Fn(u64, u64) + Sync),
}

/// The embedding matrix in its GGUF encoding. Every rank stores all of it, which saves one all-reduce in each step.
pub struct Embedding {
    /// The embedding is its first region.
    arena: Arena,
    weight_type: WeightType,
}

impl Embedding {
    /// Decodes the embedding of `token_id`, without the embedding multiplier. `output` has `hidden_size` elements.
    pub fn read_row(&self, token_id: u32, output: &mut [f32]) {
        let row = self.get_row_bytes(token_id);
        dequantize_row(self.weight_type, row, output);
        self.arena.mismatch_flag.record_check(compute_checksum(row) == self.get_row_checksum(token_id));
    }

    pub(crate) fn get_row_bytes(&self, token_id: u32) -> &[u8] {
        let ((layout, bytes), row_index) = (self.arena.get_region(0), self.get_row_index(token_id));
        &bytes[layout.locate_units(row_index..row_index + 1)]
    }

    pub(crate) fn get_row_checksum(&self, token_id: u32) -> u32 {
        let (layout, bytes) = self.arena.get_region(0);
        layout.read_checksum(bytes, self.get_row_index(token_id))
    }

    /// A `ModelPart` other than the embedding has one row for all tokens.
    fn get_row_index(&self, token_id: u32) -> usize {
        if self.arena.get_region(0).0.unit_count == 1 { 0 } else { token_id as usize }
    }
}

/// Rows in their GGUF encoding, of which a step reads only a few.
pub(crate) struct RowTable {
    arena: Arena,
    region_index: usize,
}

impl RowTable {
    /// Returns a row and the checksum of the bytes as they are. Sets the mismatch flag of the weights if they are damaged.
    pub fn read_bytes(&self, kernels: Kernels, row_index: usize) -> (&[u8], u32) {
        let (layout, bytes) = self.arena.get_region(self.region_index);
        let row = &bytes[layout.locate_units(row_index..row_index + 1)];
        let checksum = kernels.compute_checksum(row);
        self.arena.mismatch_flag.record_check(checksum == layout.read_checksum(bytes, row_index));
        (row, checksum)
    }
}

/// The rank's channels of one MLP.
pub struct Mlp<M = Matrix> {
    pub gate: M,
    pub up: M,
    pub down: M,
    pub slice_width: usize,
}

pub struct Router<M = Matrix> {
    pub matrix: M,
    pub selection_bias: Option<Vector>,
    pub image_selection_bias: Option<Vector>,
}

/// See `PredictionTensors`.
pub struct PredictionWeights<M = Matrix> {
    pub embedding_norm: Vector,
    pub hidden_norm: Vector,
    pub projection: M,
}

/// See `StreamTensors`.
pub struct StreamProjection<M = Matrix> {
    pub matrix: M,
    pub scales: Vector,
    pub biases: Vector,
}

pub struct LayerWeights<M = Matrix> {
    pub attention_norm: Vector,
    pub mixer: MixerWeights<M>,
    /// Added once after the reduction, so every rank stores it. Includes the residual multiplier.
    pub output_bias: Option<Vector>,
    pub ffn_norm: Vector,
    /// The dense MLP or the shared expert. `None` if the layer has neither or the rank owns no slice of it.
    pub dense: Option<Mlp<M>>,
    pub router: Option<Router<M>>,
    /// Empty if the layer is dense or the rank owns no slice of the experts.
    pub experts: Vec<Mlp<M>>,
    /// Of the attention stage and of the MLP stage.
    pub streams: Option<[StreamProjection<M>; 2]>,
}

pub struct RankWeights {
    pub embedding: Embedding,
    pub prediction: Option<PredictionWeights>,
    pub layers: Vec<LayerWeights>,
    pub output_norm: Vector,
    /// The rows of the rank's vocabulary share.
    pub output: Matrix,
    /// Set by another thread, while the rank serves.
    pub standby: Arc<OnceLock<StandbyWeights>>,
    pub input_forms: InputForms,
    /// Of the norms, biases and routers that every rank stores, as they were loaded.
    pub(crate) replicated_checksum: u64,
    /// Of the queries and of the keys, indexed `[layer][local KV head][channel]`. Only `KvType::All8` has them.
    balance_factors: Option<[Vector; 2]>,
    load_thread_count: usize,
    vectors: Vec<CheckedVector>,
    /// Counts the bytes of both arenas.
    scrub_offset: usize,
    activation_forms: ActivationForms,
    byte_count: usize,
    is_from_cache: bool,
    cache_writer: Option<CacheWriter>,
}

impl RankWeights {
    /// Returns the memory that holds all matrices.
    pub fn get_arena(&self) -> &[u8] {
        self.embedding.arena.get_bytes()
    }

    /// Panics if they are not loaded. A step that needs them must fail, since no checksum would show a missing slice.
    pub(crate) fn get_standby(&self) -> &StandbyWeights {
        self.standby.get().expect("the step's assignment needs standby copies that are not loaded")
    }

    /// Returns what [`Self::get_byte_count`] will return after loading, without reading any weight.
    pub fn predict_byte_count(checkpoint: &Checkpoint, share: &RankShare) -> usize {
        ArenaPlan::new(checkpoint, share).get_total_byte_count()
    }

    /// Reads the packed weights from the cache if it is valid. Otherwise reads and packs the rank's slices of the model
    /// files, and writes the cache in the background.
    pub fn load(checkpoint: &Checkpoint, share: &RankShare, options: LoadOptions) -> Result<Self, ModelError> {
        let plan = ArenaPlan::new(checkpoint, share);
        let byte_count = plan.arena_byte_count;
        let mut arena = HugeBuffer::new(byte_count).map_err(|cause| ModelError::Allocation { byte_count, cause })?;
        let cache = options
            .cache_directory
            .as_deref()
            .map(|directory| ShardCache::new(directory, checkpoint, &plan))
            .transpose()?;
        let start_progress = || {
            (options.progress)(0, byte_count as u64);
            let loaded_byte_count = Mutex::new(0);
            move |increment: usize| {
                let mut loaded_byte_count = loaded_byte_count.lock().expect("the progress callback panicked");
                *loaded_byte_count += increment as u64;
                (options.progress)(*loaded_byte_count, byte_count as u64);
            }
        };
        let is_from_cache =
            cache.as_ref().is_some_and(|cache| cache.read_arena(&mut arena, options.thread_count, &start_progress()));
        if !is_from_cache {
            region::fill_arena(&plan.regions, &mut arena, options.thread_count, &start_progress())?;
        }
        let arena = Arena::new(arena, &plan.regions);
        let weights = Self::from_arena(checkpoint, share, &plan, arena.clone(), options.thread_count)?;
        let cache_writer = cache.filter(|_| !is_from_cache).map(|cache| cache.start_writer(arena));
        Ok(Self { is_from_cache, cache_writer, ..weights })
    }

    /// Returns the result of another `load` with the same `checkpoint` and `share`, without reading any matrix from it.
    pub fn copy_arena(
        &self,
        checkpoint: &Checkpoint,
        share: &RankShare,
        thread_count: usize,
    ) -> Result<Self, ModelError> {
        const JOB_BYTE_COUNT: usize = 8 << 20;
        let plan = ArenaPlan::new(checkpoint, share);
        let byte_count = plan.arena_byte_count;
        let mut arena = HugeBuffer::new(byte_count).map_err(|cause| ModelError::Allocation { byte_count, cause })?;
        let jobs = arena.chunks_mut(JOB_BYTE_COUNT).zip(self.get_arena().chunks(JOB_BYTE_COUNT));
        run_in_parallel(thread_count, jobs, |(): &mut (), (target, source)| {
            target.copy_from_slice(source);
            Ok::<_, ModelError>(())
        })?;
        Self::from_arena(checkpoint, share, &plan, Arena::new(arena, &plan.regions), thread_count)
    }

    fn from_arena(
        checkpoint: &Checkpoint,
        share: &RankShare,
        plan: &ArenaPlan,
        arena: Arena,
        load_thread_count: usize,
    ) -> Result<Self, ModelError> {
        let AssembledModel {
            model: SplitModel { prediction, layers, output_norm, output },
            vectors,
            replicated_checksum,
        } = assemble_weights(checkpoint, share, &arena)?;
        checkpoint.verify_unchanged()?;
        Ok(Self {
            embedding: Embedding { arena, weight_type: plan.regions[0].tensor.weight_type },
            prediction,
            layers,
            output_norm,
            output,
            standby: Arc::default(),
            activation_forms: plan.get_activation_forms(&standby::plan_standby_arena(checkpoint, share)),
            input_forms: InputForms::new(checkpoint),
            byte_count: plan.get_total_byte_count(),
            replicated_checksum,
            balance_factors: None,
            load_thread_count,
            vectors,
            scrub_offset: 0,
            is_from_cache: false,
            cache_writer: None,
        })
    }

    /// Returns the union of the input forms that the matrices read.
    pub fn get_activation_forms(&self) -> ActivationForms {
        self.activation_forms
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_from_cache(&self) -> bool {
        self.is_from_cache
    }

    /// Blocks until the background write of the cache has ended. Dropping the weights cancels it instead.
    pub fn wait_for_cache_write(&mut self) {
        if let Some(writer) = &mut self.cache_writer {
            writer.join_thread();
        }
    }
}
