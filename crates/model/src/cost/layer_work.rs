//! What one row reads and multiplies in each layer, on all ranks together.

use caldera_checkpoint::{Checkpoint, MatrixRole, MixerKind, MlpTensors, ModelConfig, Tensor};
use caldera_kernels::{ActivationForms, BLOCK_WIDTH, KvLayer, KvType, PAGE_TOKEN_COUNT};

use super::rates::Work;
use super::routing::RoutingModel;
use crate::Numerics;
use crate::mixers::describe_mixer_work;

/// The rates of float matrices and of attention's 16-bit products, relative to the int8 rate.
const FLOAT_RATE_RATIO: f64 = 0.4;
const ATTENTION_RATE_RATIO: f64 = 0.75;
/// The softmax of one score costs as much as this many more channels of the head.
const SOFTMAX_CHANNEL_COUNT: f64 = 22.0;
/// The popularity of the experts is unknown before the first step, so a layout assumes that of full-width.
const ASSUMED_ROUTING_SKEW: f32 = 0.3;

/// Returns the work of multiplying the whole of `tensor` by one row.
fn get_tensor_work(tensor: &Tensor, numerics: Numerics) -> Work {
    let rate_ratio = match numerics.precision.extend_forms(tensor.weight_type.get_activation_forms()) {
        ActivationForms { float: true, .. } => FLOAT_RATE_RATIO,
        ActivationForms { remainder: true, .. } => 0.5,
        _ => 1.0,
    };
    Work {
        byte_count: (tensor.row_count * tensor.get_row_byte_count()) as f64,
        mac_count: (tensor.row_count * tensor.column_count) as f64 / rate_ratio,
    }
}

impl Work {
    pub(crate) fn from_float_operations(operation_count: usize) -> Self {
        Self { byte_count: 0.0, mac_count: operation_count as f64 / FLOAT_RATE_RATIO }
    }
}

#[derive(Clone, Copy)]
pub struct MlpWork {
    pub matrices: Work,
    pub channel_count: usize,
}

impl MlpWork {
    fn new(MlpTensors { gate, up, down }: &MlpTensors, numerics: Numerics) -> Self {
        let matrices = [gate, up, down].into_iter().map(|tensor| get_tensor_work(tensor, numerics)).sum();
        Self { matrices, channel_count: gate.row_count }
    }
}

#[derive(Clone, Copy)]
pub struct ExpertWork {
    pub router: Work,
    /// One of the `active_count` that a row selects.
    pub expert: MlpWork,
    pub active_count: usize,
}

/// The fractions of a mixer's matrices that one rank works on.
#[derive(Clone, Copy)]
pub struct ProjectionShare {
    /// Of the query heads. It reads more than it computes if it alternates with its replicas.
    pub read_heads: f64,
    pub computed_heads: f64,
    pub kv_heads: f64,
    /// Of the rows for which an indexer selects tokens.
    pub indexed_rows: f64,
}

/// Returns the bytes that one KV head of `layer` stores for a token.
pub fn count_token_bytes(layer: KvLayer, kv_type: KvType) -> f64 {
    (layer.get_page_byte_count(kv_type) / PAGE_TOKEN_COUNT) as f64
}

/// The fields of `LayerWork` that the module of a layer's kind provides.
pub struct MixerWork {
    pub can_read_replica_heads: bool,
    pub extra_call_count: f64,
    pub attention: Work,
    pub attended_token_limit: Option<usize>,
    pub indexing: Work,
}

impl MixerWork {
    /// Returns the work of softmax attention to one token, with `token_byte_count` bytes for each KV head and
    /// `head_product_count` multiply-adds for each query head.
    pub fn get_attention_work(config: &ModelConfig, token_byte_count: f64, head_product_count: usize) -> Work {
        let product_count = head_product_count.next_multiple_of(2 * BLOCK_WIDTH) as f64 + 2.0 * SOFTMAX_CHANNEL_COUNT;
        Work {
            byte_count: config.kv_head_count as f64 * token_byte_count,
            mac_count: config.head_count as f64 * product_count / ATTENTION_RATE_RATIO,
        }
    }
}

/// The work of one row in one layer.
#[derive(Clone, Copy)]
pub struct LayerWork {
    /// The mixer's matrices of each `MatrixRole`.
    head_matrices: Work,
    kv_matrices: Work,
    index_matrices: Work,
    /// Whether a rank may also read the matrices of the query heads of its replicas.
    pub can_read_replica_heads: bool,
    /// The mixer's kernel calls beyond those of grouped attention.
    pub extra_call_count: f64,
    /// For each of at most `attended_token_limit` tokens of the context. That limit may be infinite.
    pub attention: Work,
    pub attended_token_limit: f64,
    /// For each token of a context that exceeds the limit.
    pub indexing: Work,
    /// The dense MLP or the shared expert.
    pub dense: Option<MlpWork>,
    pub experts: Option<ExpertWork>,
}

impl LayerWork {
    fn new(checkpoint: &Checkpoint, layer_index: usize, kind: MixerKind, numerics: Numerics) -> Self {
        let (config, layer) = (checkpoint.get_config(), &checkpoint.get_tensors().layers[layer_index]);
        let sum_matrices = |role: MatrixRole| {
            let matrices = layer.mixer.list_matrices().into_iter().chain([(MatrixRole::QueryHeads, &layer.output)]);
            let matrices = matrices.filter(|matrix| matrix.0 == role);
            matrices.map(|(_, tensor)| get_tensor_work(tensor, numerics)).sum::<Work>()
        };
        // Like an indexer's queries, these are whole on each rank, which computes its own rows.
        let stream_matrices = layer.streams.iter().flatten().map(|stage| get_tensor_work(&stage.matrix, numerics));
        let mixer = describe_mixer_work(kind, config, layer_index, numerics.kv_type);
        let experts = layer.router.as_ref().zip(layer.experts.first()).zip(config.experts.as_ref());
        Self {
            head_matrices: sum_matrices(MatrixRole::QueryHeads),
            kv_matrices: sum_matrices(MatrixRole::KvHeads),
            index_matrices: sum_matrices(MatrixRole::IndexQuery) + stream_matrices.sum(),
            can_read_replica_heads: mixer.can_read_replica_heads,
            extra_call_count: mixer.extra_call_count,
            attention: mixer.attention,
            attended_token_limit: mixer.attended_token_limit.map_or(f64::INFINITY, |limit| limit as f64),
            indexing: mixer.indexing,
            dense: layer.dense.as_ref().map(|dense| MlpWork::new(dense, numerics)),
            experts: experts.map(|((router, expert), experts)| ExpertWork {
                router: get_tensor_work(router, numerics),
                expert: MlpWork::new(expert, numerics),
                active_count: experts.active_count,
            }),
        }
    }

    /// Returns the work of the mixer's matrices on one rank, if `row_count` rows update the state and `query_row_count`
    /// of them read it.
    pub fn get_projection_work(&self, share: ProjectionShare, row_count: usize, query_row_count: usize) -> Work {
        self.head_matrices.scale(share.read_heads, share.computed_heads * query_row_count as f64)
            + self.kv_matrices.scale(share.kv_heads, share.kv_heads * row_count as f64)
            + self.index_matrices.scale(1.0, share.indexed_rows * query_row_count as f64)
    }
}

/// The work of one row in a whole model. It depends only on the checkpoint's headers, so it is equal on all ranks.
pub struct ModelWork {
    pub layers: Vec<LayerWork>,
    pub output_head: Work,
    /// With `ASSUMED_ROUTING_SKEW`. `None` for a dense model.
    pub routing: Option<RoutingModel>,
}

impl ModelWork {
    pub fn new(checkpoint: &Checkpoint, numerics: Numerics) -> Self {
        let config = checkpoint.get_config();
        let kinds = config.list_mixer_kinds().enumerate();
        Self {
            layers: kinds.map(|(index, kind)| LayerWork::new(checkpoint, index, kind, numerics)).collect(),
            output_head: get_tensor_work(&checkpoint.get_tensors().output, numerics),
            routing: config.experts.as_ref().map(|experts| RoutingModel::new(experts, ASSUMED_ROUTING_SKEW)),
        }
    }
}
