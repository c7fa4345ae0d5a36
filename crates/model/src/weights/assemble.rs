//! The tensor-parallel split: which rows and columns of each tensor a rank stores.
//!
//! The split is traversed twice, first to plan the arena and then to create views of the filled arena.

use std::convert::Infallible;
use std::ops::Range;

use caldera_checkpoint::{
    Checkpoint, CheckpointError, LayerTensors, MlpTensors, ModelConfig, StreamTensors, Tensor, TensorArea,
};
use caldera_kernels::{ActivationForms, BLOCK_WIDTH, Matrix};

use super::arena::Arena;
use super::balance::list_balance_areas;
use super::confirmation::read_until_confirmed;
use super::integrity::CheckedVector;
use super::region::{Encoding, Region};
use super::standby::plan_standby_arena;
use super::{LayerWeights, Mlp, PredictionWeights, Router, RowTable, StreamProjection, Vector};
use crate::mixers::{HeadSplit, MixerWeights};
use crate::partition::{RankShare, get_slice_width};

pub(crate) trait WeightSink {
    type Matrix;
    type Error;

    fn add_matrix(&mut self, region: Region) -> Self::Matrix;
    /// Returns `None` in a plan.
    fn add_table(&mut self, tensor: Tensor) -> Option<RowTable>;
    fn read_values(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, Self::Error>;
    /// `values` derive from those of `read_values`.
    fn store_vector(&mut self, values: Vec<f32>) -> Vector;

    /// Adds a region that every rank stores and reads.
    fn add_replicated_region(&mut self, region: Region) -> Self::Matrix {
        self.add_matrix(region)
    }

    fn add_vector(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vector, Self::Error> {
        self.read_values(tensor, elements).map(|values| self.store_vector(values))
    }

    fn add_whole_vector(&mut self, tensor: &Tensor) -> Result<Vector, Self::Error> {
        self.add_vector(tensor, 0..tensor.column_count)
    }

    /// Adds a column-parallel share: some outputs, with all their inputs.
    fn add_outputs(&mut self, tensor: &Tensor, outputs: Range<usize>) -> Self::Matrix {
        self.add_matrix(Region::new(tensor.select_rows(outputs), choose_encoding(tensor.column_count)))
    }

    fn add_whole_matrix(&mut self, tensor: &Tensor) -> Self::Matrix {
        self.add_outputs(tensor, 0..tensor.row_count)
    }

    /// Adds a row-parallel share: all outputs, with some of their inputs, which are heads of `head_size` values.
    fn add_inputs(&mut self, tensor: &Tensor, inputs: Range<usize>, head_size: usize) -> Self::Matrix {
        self.add_matrix(Region { tensor: tensor.clone(), columns: inputs, encoding: choose_encoding(head_size) })
    }
}

/// Returns the encoding of a matrix whose inputs are heads of `head_size` values.
fn choose_encoding(head_size: usize) -> Encoding {
    if head_size.is_multiple_of(BLOCK_WIDTH) { Encoding::Packed } else { Encoding::PaddedHeads { head_size } }
}

fn split_mlp<S: WeightSink>(sink: &mut S, tensors: &MlpTensors, share: &RankShare) -> Option<Mlp<S::Matrix>> {
    add_mlp_channels(sink, tensors, share.get_ffn_channels(tensors.gate.row_count))
}

pub(super) fn add_mlp_channels<S: WeightSink>(
    sink: &mut S,
    tensors: &MlpTensors,
    channels: Range<usize>,
) -> Option<Mlp<S::Matrix>> {
    (!channels.is_empty()).then(|| Mlp {
        gate: sink.add_outputs(&tensors.gate, channels.clone()),
        up: sink.add_outputs(&tensors.up, channels.clone()),
        down: sink.add_inputs(&tensors.down, channels, BLOCK_WIDTH),
        slice_width: get_slice_width(tensors.gate.row_count),
    })
}

fn add_stream_projection<S: WeightSink>(
    sink: &mut S,
    StreamTensors { matrix, scales, biases }: &StreamTensors,
) -> Result<StreamProjection<S::Matrix>, S::Error> {
    // This encoding gives F32, whatever the file has.
    let encoding = Encoding::PaddedHeads { head_size: matrix.column_count };
    Ok(StreamProjection {
        matrix: sink.add_replicated_region(Region::new(matrix.clone(), encoding)),
        scales: sink.add_whole_vector(scales)?,
        biases: sink.add_whole_vector(biases)?,
    })
}

fn split_layer<S: WeightSink>(
    sink: &mut S,
    tensors: &LayerTensors,
    config: &ModelConfig,
    share: &RankShare,
) -> Result<LayerWeights<S::Matrix>, S::Error> {
    let mixer =
        MixerWeights::split_tensors(sink, &tensors.mixer, &HeadSplit { config, share, output: &tensors.output })?;
    let selection_bias = tensors.selection_bias.as_ref().map(|tensor| sink.add_whole_vector(tensor)).transpose()?;
    let image_selection_bias =
        tensors.image_selection_bias.as_ref().map(|tensor| sink.add_whole_vector(tensor)).transpose()?;
    let output_bias =
        tensors.output_bias.as_ref().map(|tensor| sink.read_values(tensor, 0..tensor.column_count)).transpose()?;
    let output_bias = output_bias
        .map(|values| sink.store_vector(values.iter().map(|value| value * config.residual_multiplier).collect()));
    let streams = match &tensors.streams {
        Some([attention, mlp]) => Some([add_stream_projection(sink, attention)?, add_stream_projection(sink, mlp)?]),
        None => None,
    };

    Ok(LayerWeights {
        streams,
        attention_norm: sink.add_whole_vector(&tensors.attention_norm)?,
        mixer,
        output_bias,
        ffn_norm: sink.add_whole_vector(&tensors.ffn_norm)?,
        router: tensors.router.as_ref().map(|router| Router {
            matrix: sink.add_replicated_region(Region::new(router.clone(), choose_encoding(router.column_count))),
            selection_bias,
            image_selection_bias,
        }),
        dense: tensors.dense.as_ref().and_then(|mlp| split_mlp(sink, mlp, share)),
        experts: tensors.experts.iter().filter_map(|mlp| split_mlp(sink, mlp, share)).collect(),
    })
}

pub(super) struct SplitModel<M> {
    pub prediction: Option<PredictionWeights<M>>,
    pub layers: Vec<LayerWeights<M>>,
    pub output_norm: Vector,
    pub output: M,
}

fn split_model<S: WeightSink>(
    sink: &mut S,
    checkpoint: &Checkpoint,
    share: &RankShare,
) -> Result<SplitModel<S::Matrix>, S::Error> {
    let tensors = checkpoint.get_tensors();
    let prediction = match &tensors.prediction {
        Some(prediction) => Some(PredictionWeights {
            embedding_norm: sink.add_whole_vector(&prediction.embedding_norm)?,
            hidden_norm: sink.add_whole_vector(&prediction.hidden_norm)?,
            projection: sink.add_whole_matrix(&prediction.projection),
        }),
        None => None,
    };
    let layers = tensors.layers.iter().map(|layer| split_layer(sink, layer, checkpoint.get_config(), share));
    Ok(SplitModel {
        prediction,
        layers: layers.collect::<Result<_, _>>()?,
        output_norm: sink.add_whole_vector(&tensors.output_norm)?,
        output: sink.add_outputs(&tensors.output, share.vocabulary.clone()),
    })
}

/// The consecutive regions of the arena.
#[derive(Default)]
pub(super) struct ArenaPlan {
    pub regions: Vec<Region>,
    /// Indexes into `regions`.
    pub replicated_regions: Vec<usize>,
    pub arena_byte_count: usize,
    vector_byte_count: usize,
    vector_areas: Vec<TensorArea>,
}

/// Returns all that loading or repairing the weights and the standby copies of `share` reads.
pub fn list_share_areas(checkpoint: &Checkpoint, share: &RankShare) -> Vec<TensorArea> {
    let list_areas = |plan: ArenaPlan| {
        plan.regions.into_iter().map(|region| region.tensor.locate_area(region.columns)).chain(plan.vector_areas)
    };
    [ArenaPlan::new, plan_standby_arena]
        .into_iter()
        .flat_map(|create_plan| list_areas(create_plan(checkpoint, share)))
        .chain(list_balance_areas(checkpoint, share))
        .collect()
}

impl ArenaPlan {
    pub fn new(checkpoint: &Checkpoint, share: &RankShare) -> Self {
        let mut plan = Self::default();
        plan.add_replicated_region(Region::new(checkpoint.get_tensors().embedding.clone(), Encoding::Rows));
        let Ok(_) = split_model(&mut plan, checkpoint, share);
        plan
    }

    pub fn get_total_byte_count(&self) -> usize {
        self.arena_byte_count + self.vector_byte_count
    }

    /// Includes the forms that the matrices of `standby` read.
    pub fn get_activation_forms(&self, standby: &Self) -> ActivationForms {
        let forms = self
            .regions
            .iter()
            .chain(&standby.regions)
            .filter(|region| region.encoding != Encoding::Rows)
            .map(|region| region.get_layout().weight_type.get_activation_forms());
        forms.reduce(|left, right| left | right).expect("every rank has an output matrix")
    }
}

impl WeightSink for ArenaPlan {
    type Matrix = ();
    type Error = Infallible;

    fn add_matrix(&mut self, region: Region) {
        self.arena_byte_count += region.get_byte_count();
        self.regions.push(region);
    }

    fn add_table(&mut self, tensor: Tensor) -> Option<RowTable> {
        self.add_matrix(Region::new(tensor, Encoding::Rows));
        None
    }

    fn add_replicated_region(&mut self, region: Region) {
        self.replicated_regions.push(self.regions.len());
        self.add_matrix(region);
    }

    fn read_values(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, Infallible> {
        self.vector_areas.push(tensor.locate_area(0..tensor.column_count));
        self.vector_byte_count += elements.len() * size_of::<f32>();
        Ok(Vec::new())
    }

    fn store_vector(&mut self, _: Vec<f32>) -> Vector {
        Vector::default()
    }
}

pub(super) struct ArenaViews<'a> {
    arena: &'a Arena,
    next_region_index: usize,
    vectors: Vec<CheckedVector>,
}

impl<'a> ArenaViews<'a> {
    pub fn new(arena: &'a Arena, first_region_index: usize) -> Self {
        Self { arena, next_region_index: first_region_index, vectors: Vec::new() }
    }
}

impl WeightSink for ArenaViews<'_> {
    type Matrix = Matrix;
    type Error = CheckpointError;

    fn add_matrix(&mut self, region: Region) -> Matrix {
        self.next_region_index += 1;
        self.arena.create_matrix(self.next_region_index - 1, &region)
    }

    fn add_table(&mut self, _: Tensor) -> Option<RowTable> {
        self.next_region_index += 1;
        Some(RowTable { arena: self.arena.clone(), region_index: self.next_region_index - 1 })
    }

    fn read_values(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, CheckpointError> {
        Ok(tensor.read_values()?[elements].to_vec())
    }

    fn store_vector(&mut self, values: Vec<f32>) -> Vector {
        let vector = CheckedVector::new(values);
        let values = vector.values.clone();
        self.vectors.push(vector);
        values
    }
}

/// The copy of a smaller router would leave most of its huge page empty.
const MIN_NARROWED_ROUTER_BYTE_COUNT: usize = 2 << 20;

pub(super) struct AssembledModel {
    pub model: SplitModel<Matrix>,
    pub vectors: Vec<CheckedVector>,
    pub replicated_checksum: u64,
}

fn compute_replicated_checksum(model: &SplitModel<Matrix>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for LayerWeights { attention_norm, output_bias, ffn_norm, router, streams, .. } in &model.layers {
        let selection_bias =
            router.iter().flat_map(|router| router.selection_bias.iter().chain(&router.image_selection_bias));
        let streams = streams.iter().flatten();
        let stream_vectors = streams.clone().flat_map(|stream| [&stream.scales, &stream.biases]);
        for vector in
            [attention_norm, ffn_norm].into_iter().chain(output_bias).chain(selection_bias).chain(stream_vectors)
        {
            hasher.update(bytemuck::cast_slice(vector));
        }
        for matrix in router.iter().map(|router| &router.matrix).chain(streams.map(|stream| &stream.matrix)) {
            let layout = matrix.get_layout().get_unit_layout();
            hasher.update(&matrix.get_bytes()[layout.locate_checksums(0..layout.unit_count)]);
        }
    }
    hasher.update(bytemuck::cast_slice(&model.output_norm));
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

/// Returns the weights that follow the embedding in a filled `arena`.
pub(super) fn assemble_weights(
    checkpoint: &Checkpoint,
    share: &RankShare,
    arena: &Arena,
) -> Result<AssembledModel, CheckpointError> {
    let (mut model, vectors) = read_until_confirmed(|| {
        let mut views = ArenaViews::new(arena, 1);
        let model = split_model(&mut views, checkpoint, share)?;
        let checksums = CheckedVector::list_checksums(&views.vectors);
        Ok(((model, views.vectors), checksums))
    })?;
    let replicated_checksum = compute_replicated_checksum(&model);
    // Every rank reads the whole router. GGUF files store it as F32, but most models were trained in BF16.
    for Router { matrix, .. } in model.layers.iter_mut().filter_map(|layer| layer.router.as_mut()) {
        if matrix.get_bytes().len() >= MIN_NARROWED_ROUTER_BYTE_COUNT
            && let Some(narrowed) = matrix.narrow_to_bf16()
        {
            *matrix = narrowed;
        }
    }
    Ok(AssembledModel { model, vectors, replicated_checksum })
}
