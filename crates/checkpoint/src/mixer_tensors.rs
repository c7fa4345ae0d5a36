//! The tensors of each kind of token mixer, which is the part of a layer that reads other tokens.

use crate::compressed::{CompressedTensors, list_compressed_tensors};
use crate::delta::DeltaTensors;
use crate::tensor::Tensor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixerKind {
    Grouped,
    Windowed,
    Latent,
    Sparse,
    Compressed,
    Delta,
}

#[derive(Clone, Debug)]
pub enum MixerTensors {
    Grouped(Box<GroupedTensors>),
    Windowed(Box<WindowedTensors>),
    Latent(Box<LatentTensors>),
    Sparse(Box<SparseTensors>),
    Compressed(Box<CompressedTensors>),
    Delta(Box<DeltaTensors>),
}

#[derive(Clone, Debug)]
pub struct GroupedTensors {
    pub qkv: [Tensor; 3],
    pub qkv_bias: Option<[Tensor; 3]>,
    pub query_key_norm: Option<[Tensor; 2]>,
}

#[derive(Clone, Debug)]
pub struct WindowedTensors {
    pub qkv: [Tensor; 3],
    /// For each query head, a score that takes part in the softmax without a value.
    pub sinks: Option<Tensor>,
}

#[derive(Clone, Debug)]
pub struct LatentTensors {
    /// The matrix and the norm of its output.
    pub query_down: Option<[Tensor; 2]>,
    /// Reads the output of `query_down`, if there is one.
    pub query: Tensor,
    /// Gives the latent vector, followed by the rotated channels of the key.
    pub kv_down: Tensor,
    pub latent_norm: Tensor,
    /// For each query head: from the query's unrotated channels to the latent space, and from there to the value.
    pub head_projections: Vec<[Tensor; 2]>,
}

#[derive(Clone, Debug)]
pub struct SparseTensors {
    pub latent: LatentTensors,
    /// `None` if the layer uses the selection of the previous layer.
    pub indexer: Option<IndexerTensors>,
}

#[derive(Clone, Debug)]
pub struct IndexerTensors {
    /// Reads what `LatentTensors::query` reads.
    pub query: Tensor,
    pub key: Tensor,
    pub key_norm: Tensor,
    pub key_bias: Tensor,
    pub head_weights: Tensor,
    /// `None` unless `IndexerConfig::pool_size` exceeds 1.
    pub pool: Option<PoolTensors>,
}

/// See `caldera_kernels::PoolGates`.
#[derive(Clone, Debug)]
pub struct PoolTensors {
    pub gates: Tensor,
    pub biases: Tensor,
}

impl PoolTensors {
    pub(crate) const GATE_NAME: &str = "self_attn.indexer.index_kpool_compress_gate";
    pub(crate) const BIAS_NAME: &str = "self_attn.indexer.index_kpool_compress_ape";
}

/// How the ranks divide the work of a mixer's matrix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MatrixRole {
    /// By query head.
    QueryHeads,
    /// By KV head. Latent attention has one, so every rank computes the whole matrix.
    KvHeads,
    /// By the rows of the batch.
    IndexQuery,
}

/// Lists the matrices of `$mixer` with their roles, by shared or by mutable reference.
macro_rules! list_matrices {
    ($mixer:expr, $($mutability:ident)?) => {{
        use MatrixRole::{IndexQuery, KvHeads, QueryHeads};
        type Matrices<'a> = Vec<(MatrixRole, &'a $($mutability)? Tensor)>;
        fn list_qkv([query, key, value]: & $($mutability)? [Tensor; 3]) -> Matrices<'_> {
            vec![(QueryHeads, query), (KvHeads, key), (KvHeads, value)]
        }
        fn list_latent(tensors: & $($mutability)? LatentTensors) -> Matrices<'_> {
            let LatentTensors { query_down, query, kv_down, head_projections, .. } = tensors;
            let mut matrices = vec![(QueryHeads, query)];
            matrices.extend(query_down.into_iter().map(|[matrix, _]| (KvHeads, matrix)).chain([(KvHeads, kv_down)]));
            matrices.extend(head_projections.into_iter().flatten().map(|matrix| (QueryHeads, matrix)));
            matrices
        }
        match $mixer {
            MixerTensors::Grouped(tensors) => list_qkv(& $($mutability)? tensors.qkv),
            MixerTensors::Windowed(tensors) => list_qkv(& $($mutability)? tensors.qkv),
            MixerTensors::Latent(tensors) => list_latent(tensors),
            MixerTensors::Compressed(tensors) => {
                let tensors = list_compressed_tensors!(& $($mutability)? **tensors).into_iter();
                tensors.filter_map(|(role, tensor)| Some((role?, tensor))).collect()
            }
            MixerTensors::Sparse(tensors) => {
                let mut matrices = list_latent(& $($mutability)? tensors.latent);
                if let Some(IndexerTensors { query, key, pool, .. }) = & $($mutability)? tensors.indexer {
                    matrices.extend([(IndexQuery, query), (KvHeads, key)]);
                    matrices.extend(pool.into_iter().map(|PoolTensors { gates, .. }| (KvHeads, gates)));
                }
                matrices
            }
            MixerTensors::Delta(tensors) => {
                let DeltaTensors { qkv, low_rank_inputs, low_rank_outputs, .. } = & $($mutability)? **tensors;
                let head_matrices = qkv.into_iter().chain(low_rank_outputs).map(|matrix| (QueryHeads, matrix));
                head_matrices.chain(low_rank_inputs.into_iter().map(|matrix| (KvHeads, matrix))).collect()
            }
        }
    }};
}

impl MixerTensors {
    /// Omits the indexer's head weights, which like a router are small and decide a selection, and the delta rule's
    /// equally small `update`.
    pub fn list_matrices(&self) -> Vec<(MatrixRole, &Tensor)> {
        list_matrices!(self,)
    }

    pub(crate) fn list_matrices_mut(&mut self) -> Vec<(MatrixRole, &mut Tensor)> {
        list_matrices!(self, mut)
    }

    pub(crate) fn list_head_norms(&self) -> &[Tensor] {
        let Self::Grouped(tensors) = self else { return &[] };
        tensors.query_key_norm.as_slice().as_flattened()
    }

    pub(crate) fn get_ngram_table(&self) -> Option<&Tensor> {
        if let Self::Compressed(tensors) = self { Some(&tensors.ngrams.as_ref()?.table) } else { None }
    }

    pub fn get_indexer(&self) -> Option<&IndexerTensors> {
        if let Self::Sparse(tensors) = self { tensors.indexer.as_ref() } else { None }
    }
}
