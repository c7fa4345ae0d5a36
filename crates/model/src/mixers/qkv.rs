//! What grouped and windowed attention share: the column-parallel Q, K and V projections, their replicas and their work.

use caldera_checkpoint::{ModelConfig, Tensor};
use caldera_kernels::{KvLayer, KvType, Matrix, Projection};
use caldera_system::AlignedBuffer;

use super::PrefetchJobs;
use super::head_groups::{HeadGroups, HeadSplit, get_head_channels};
use crate::ModelShard;
use crate::cost::{MixerWork, Work, count_token_bytes};
use crate::layers::{LayerContext, StageInput};
use crate::partition::HeadReplication;
use crate::weights::WeightSink;

pub struct QkvMatrices<M = Matrix> {
    /// This field and `outputs` have a matrix for each of `RankShare::head_groups`.
    pub queries: Vec<M>,
    /// `None` if the rank stores no head.
    pub key_value: Option<[M; 2]>,
    pub outputs: Vec<M>,
}

pub fn split_qkv<S: WeightSink>(
    sink: &mut S,
    [query, key, value]: &[Tensor; 3],
    split: &HeadSplit,
) -> QkvMatrices<S::Matrix> {
    let kv_heads = &split.share.kv_heads;
    let get_channels = |tensor: &Tensor| get_head_channels(kv_heads, tensor.row_count / split.config.kv_head_count);
    QkvMatrices {
        queries: split.add_queries(sink, query),
        key_value: (!kv_heads.is_empty())
            .then(|| [key, value].map(|tensor| sink.add_outputs(tensor, get_channels(tensor)))),
        outputs: split.add_output_projections(sink),
    }
}

pub fn describe_replication(config: &ModelConfig, rank_count: usize) -> HeadReplication {
    let has_full_replicas = rank_count > config.kv_head_count && rank_count.is_multiple_of(config.kv_head_count);
    // Other ranks form pairs, since each further replica would store another KV head.
    let set_size = if has_full_replicas { rank_count / config.kv_head_count } else { rank_count.min(2) };
    HeadReplication { set_size, has_full_replicas, has_all_kv_heads: false }
}

/// Returns the work of a layer that attends to all tokens.
pub fn describe_work(config: &ModelConfig, kv_layer: KvLayer, kv_type: KvType) -> MixerWork {
    MixerWork {
        attention: MixerWork::get_attention_work(
            config,
            count_token_bytes(kv_layer, kv_type),
            config.head_size + config.value_size,
        ),
        attended_token_limit: None,
        indexing: Work::default(),
        extra_call_count: 0.0,
        can_read_replica_heads: true,
    }
}

/// Rows of this rank's query heads, key heads and value heads.
pub struct QkvBuffer {
    pub values: AlignedBuffer<f32>,
    pub row_width: usize,
    /// The columns at which the keys and the values start.
    pub kv_columns: [usize; 2],
}

impl QkvBuffer {
    pub fn new(ModelShard { config, share, .. }: &ModelShard, row_capacity: usize) -> Self {
        let counts = (0..config.layer_count).map(|layer_index| config.get_layer_kv_head_count(layer_index));
        let kv_head_count = counts.max().unwrap_or(0) / config.kv_head_count * share.kv_heads.len();
        let key_column = share.stored_heads.len() * config.head_size;
        let value_column = key_column + kv_head_count * config.head_size;
        let row_width = value_column + kv_head_count * config.value_size;
        Self { values: AlignedBuffer::new(row_capacity * row_width), row_width, kv_columns: [key_column, value_column] }
    }

    /// `rows` are all rows.
    fn list_jobs<'a>(
        &self,
        groups: &'a HeadGroups,
        shard: &ModelShard,
        matrices: &'a QkvMatrices,
        rows: &'a [u32],
    ) -> Vec<Projection<'a>> {
        let mut jobs = groups.list_query_jobs(shard, &matrices.queries);
        let matrices = matrices.key_value.iter().flatten().zip(self.kv_columns);
        jobs.extend(matrices.map(|(matrix, output_column)| Projection { matrix, rows, output_column }));
        jobs
    }

    pub fn list_prefetch_jobs<'a>(
        &self,
        groups: &'a HeadGroups,
        shard: &ModelShard,
        matrices: &'a QkvMatrices,
        rows: &'a [u32],
    ) -> PrefetchJobs<'a> {
        (self.list_jobs(groups, shard, matrices, rows), groups.list_output_jobs(shard, &matrices.outputs))
    }

    pub fn project_input(
        &mut self,
        context: &LayerContext,
        groups: &HeadGroups,
        matrices: &QkvMatrices,
        input: &StageInput,
    ) {
        let jobs = self.list_jobs(groups, context.shard, matrices, &input.rows);
        context.project(&input.activations, &jobs, &mut self.values, self.row_width);
    }
}

/// Returns, for each stored query head, the local index of its key head in a layer with `kv_head_count` of those.
pub fn list_key_heads(ModelShard { config, share, .. }: &ModelShard, kv_head_count: usize) -> Vec<usize> {
    let first_head = share.kv_heads.start * (kv_head_count / config.kv_head_count);
    share.stored_heads.clone().map(|head| head / (config.head_count / kv_head_count) - first_head).collect()
}
