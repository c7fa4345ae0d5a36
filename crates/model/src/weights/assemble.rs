//! The tensor-parallel split: which rows and columns of each tensor a rank stores.
//!
//! The split is traversed twice, first to plan the arena and then to create views of the filled arena.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use caldera_checkpoint::{Checkpoint, CheckpointError, LayerTensors, MlpTensors, ModelConfig, Tensor};
use caldera_kernels::{ActivationForms, BLOCK_WIDTH, Matrix};
use caldera_system::HugeBuffer;

use super::region::{Encoding, Region};
use super::{Embedding, HeadGroup, LayerWeights, Mlp, Router};
use crate::partition::{RankShare, get_slice_width};

trait WeightSink {
    type Matrix;
    type Error;

    fn add_matrix(&mut self, region: Region) -> Self::Matrix;
    fn add_vector(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, Self::Error>;

    fn add_whole_vector(&mut self, tensor: &Tensor) -> Result<Vec<f32>, Self::Error> {
        self.add_vector(tensor, 0..tensor.column_count)
    }

    /// Adds a column-parallel share: some outputs, with all their inputs.
    fn add_outputs(&mut self, tensor: &Tensor, outputs: Range<usize>) -> Self::Matrix {
        self.add_matrix(Region::new(tensor.select_rows(outputs), Encoding::Packed))
    }

    /// Adds a row-parallel share: all outputs, with some of their inputs.
    fn add_inputs(&mut self, tensor: &Tensor, inputs: Range<usize>, encoding: Encoding) -> Self::Matrix {
        self.add_matrix(Region { tensor: tensor.clone(), columns: inputs, encoding })
    }
}

fn split_mlp<S: WeightSink>(sink: &mut S, tensors: &MlpTensors, share: &RankShare) -> Option<Mlp<S::Matrix>> {
    let ffn_size = tensors.gate.row_count;
    let channels = share.get_ffn_channels(ffn_size);
    (!channels.is_empty()).then(|| Mlp {
        gate: sink.add_outputs(&tensors.gate, channels.clone()),
        up: sink.add_outputs(&tensors.up, channels.clone()),
        down: sink.add_inputs(&tensors.down, channels, Encoding::Packed),
        slice_width: get_slice_width(ffn_size),
    })
}

fn split_layer<S: WeightSink>(
    sink: &mut S,
    tensors: &LayerTensors,
    config: &ModelConfig,
    share: &RankShare,
) -> Result<LayerWeights<S::Matrix>, S::Error> {
    let head_size = config.head_size;
    let get_channels =
        |heads: &Range<usize>, first_head| (first_head + heads.start) * head_size..(first_head + heads.end) * head_size;
    let get_group_channels = |heads| get_channels(heads, share.stored_heads.start);
    let kv_channels = get_channels(&share.kv_heads, 0);
    let output_encoding =
        if head_size.is_multiple_of(BLOCK_WIDTH) { Encoding::Packed } else { Encoding::PaddedHeads { head_size } };

    let [query, key, value] = &tensors.qkv;
    let queries: Vec<_> =
        share.head_groups.iter().map(|heads| sink.add_outputs(query, get_group_channels(heads))).collect();
    let key_value =
        (!kv_channels.is_empty()).then(|| [key, value].map(|tensor| sink.add_outputs(tensor, kv_channels.clone())));
    let head_groups = std::iter::zip(&share.head_groups, queries)
        .map(|(heads, query)| {
            let output = sink.add_inputs(&tensors.output, get_group_channels(heads), output_encoding);
            HeadGroup { heads: heads.clone(), query, output }
        })
        .collect();

    let mut qkv_bias: Option<Vec<f32>> = None;
    let bias_channels = [get_channels(&share.stored_heads, 0), kv_channels.clone(), kv_channels];
    for (tensor, channels) in tensors.qkv_bias.iter().flatten().zip(bias_channels) {
        qkv_bias.get_or_insert_default().extend(sink.add_vector(tensor, channels)?);
    }
    let mut add_optional_vector =
        |tensor: Option<&Tensor>| tensor.map(|tensor| sink.add_whole_vector(tensor)).transpose();
    let query_norm = add_optional_vector(tensors.query_key_norm.as_ref().map(|[query, _]| query))?;
    let key_norm = add_optional_vector(tensors.query_key_norm.as_ref().map(|[_, key]| key))?;
    let selection_bias = add_optional_vector(tensors.selection_bias.as_ref())?;
    let mut output_bias = add_optional_vector(tensors.output_bias.as_ref())?;
    output_bias.iter_mut().flatten().for_each(|value| *value *= config.residual_multiplier);

    Ok(LayerWeights {
        attention_norm: sink.add_whole_vector(&tensors.attention_norm)?,
        head_groups,
        key_value,
        qkv_bias,
        query_norm,
        key_norm,
        output_bias,
        ffn_norm: sink.add_whole_vector(&tensors.ffn_norm)?,
        router: tensors
            .router
            .as_ref()
            .map(|router| Router { matrix: sink.add_outputs(router, 0..router.row_count), selection_bias }),
        dense: tensors.dense.as_ref().and_then(|mlp| split_mlp(sink, mlp, share)),
        experts: tensors.experts.iter().filter_map(|mlp| split_mlp(sink, mlp, share)).collect(),
    })
}

/// The layers, the output norm and the output matrix.
type SplitModel<M> = (Vec<LayerWeights<M>>, Vec<f32>, M);

fn split_model<S: WeightSink>(
    sink: &mut S,
    checkpoint: &Checkpoint,
    share: &RankShare,
) -> Result<SplitModel<S::Matrix>, S::Error> {
    let tensors = checkpoint.get_tensors();
    let layers = tensors.layers.iter().map(|layer| split_layer(sink, layer, checkpoint.get_config(), share));
    Ok((
        layers.collect::<Result<_, _>>()?,
        sink.add_whole_vector(&tensors.output_norm)?,
        sink.add_outputs(&tensors.output, share.vocabulary.clone()),
    ))
}

/// The embedding is the first region of the arena.
fn get_embedding_region(checkpoint: &Checkpoint) -> Region {
    Region::new(checkpoint.get_tensors().embedding.clone(), Encoding::Rows)
}

/// The consecutive regions of the arena.
pub(super) struct ArenaPlan {
    pub regions: Vec<Region>,
    pub arena_byte_count: usize,
    vector_byte_count: usize,
}

impl ArenaPlan {
    pub fn new(checkpoint: &Checkpoint, share: &RankShare) -> Self {
        let mut plan = Self { regions: Vec::new(), arena_byte_count: 0, vector_byte_count: 0 };
        plan.add_matrix(get_embedding_region(checkpoint));
        let Ok(_) = split_model(&mut plan, checkpoint, share);
        plan
    }

    pub fn get_total_byte_count(&self) -> usize {
        self.arena_byte_count + self.vector_byte_count
    }

    pub fn get_activation_forms(&self) -> ActivationForms {
        let forms = self.regions[1..].iter().map(|region| region.get_layout().weight_type.get_activation_forms());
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

    fn add_vector(&mut self, _: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, Infallible> {
        self.vector_byte_count += elements.len() * size_of::<f32>();
        Ok(Vec::new())
    }
}

struct ArenaViews<'a> {
    arena: &'a Arc<HugeBuffer>,
    next_offset: usize,
}

impl WeightSink for ArenaViews<'_> {
    type Matrix = Matrix;
    type Error = CheckpointError;

    fn add_matrix(&mut self, region: Region) -> Matrix {
        let offset = self.next_offset;
        self.next_offset += region.get_byte_count();
        Matrix::new(region.get_layout(), self.arena.clone(), offset)
    }

    fn add_vector(&mut self, tensor: &Tensor, elements: Range<usize>) -> Result<Vec<f32>, CheckpointError> {
        Ok(tensor.read_values()?[elements].to_vec())
    }
}

/// Returns the embedding, the layers, the output norm and the output matrix of a filled `arena`.
pub(super) fn assemble_weights(
    checkpoint: &Checkpoint,
    share: &RankShare,
    arena: &Arc<HugeBuffer>,
) -> Result<(Embedding, Vec<LayerWeights>, Vec<f32>, Matrix), CheckpointError> {
    let region = get_embedding_region(checkpoint);
    let embedding =
        Embedding { arena: arena.clone(), bytes: 0..region.get_byte_count(), weight_type: region.tensor.weight_type };
    let (layers, output_norm, output) =
        split_model(&mut ArenaViews { arena, next_offset: embedding.bytes.end }, checkpoint, share)?;
    Ok((embedding, layers, output_norm, output))
}
