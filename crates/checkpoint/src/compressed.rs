//! The compressed attention of DeepSeek V4.1: a sliding window, and a selection of entries that several layers share.
//!
//! An *entry* is both key and value of all heads. The unit of the split among ranks is a *group* of heads, which has its
//! own part of the output projection. So `ModelConfig::head_count` counts groups, `head_size` the query channels of a
//! group, and `value_size` its outputs.

use std::ops::Range;

use caldera_kernels::{MAX_TOKEN_MAJOR_SIZE, Rope};

use crate::attention::MAX_TOP_K;
use crate::config::validate_dimension;
use crate::error::{Result, ensure};
use crate::mixer_tensors::{MatrixRole, MixerTensors};
use crate::ngrams::{NgramConfig, NgramTensors};
use crate::roles::LayerTensors;
use crate::tensor::Tensor;

#[derive(Clone, Debug, PartialEq)]
pub struct CompressedConfig {
    pub group_head_count: usize,
    pub entry_size: usize,
    pub query_rank: usize,
    /// Includes the query's own token.
    pub window_length: usize,
    /// Of the layers that read shared entries. The others use `ModelConfig::rope`.
    pub rope: Rope,
    pub index_head_count: usize,
    pub index_head_size: usize,
    pub top_k: usize,
    pub candidate_block_count: usize,
    pub candidate_block_size: usize,
    pub layers: Vec<CompressedLayer>,
    pub ngrams: Option<NgramConfig>,
    /// Rows with this token have their own routing bias, and no n-grams.
    pub image_token_id: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompressedLayer {
    /// The tokens for each shared entry, or 0 if the layer has only its window.
    pub ratio: usize,
    /// `None` if the layer reads those of the latest layer that has any.
    pub entries: Option<EntryOrigin>,
    /// `None` if the layer uses the latest selection.
    pub indexer: Option<IndexerScope>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryOrigin {
    Computed,
    /// The layer is a `ModelPart`, and stores again what an earlier part has computed.
    EarlierPart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexerScope {
    AllEntries,
    /// It also selects the blocks of entries that are the candidates of all later indexers.
    CandidateSource,
    Candidates,
}

#[derive(Clone, Debug)]
pub struct CompressedTensors {
    /// This field and `window` have a matrix and the norm of its output.
    pub query_down: [Tensor; 2],
    pub query: Tensor,
    pub window: [Tensor; 2],
    pub sinks: Tensor,
    /// The rows of each group, from its heads to its inputs of `LayerTensors::output`.
    pub group_output: Tensor,
    /// The norms of a shared entry and of its index key, if the layer stores those.
    pub entry_norms: Option<[Tensor; 2]>,
    pub compressor: Option<CompressorTensors>,
    /// The queries, which read the output of `query_down`, and the weights of their heads.
    pub indexer: Option<[Tensor; 2]>,
    pub ngrams: Option<NgramTensors>,
}

#[derive(Clone, Debug)]
pub struct CompressorTensors {
    pub values: Tensor,
    /// `None` with a ratio of 1.
    pub gates: Option<Tensor>,
    /// From a normalized entry to its index key.
    pub index_key: Tensor,
}

impl CompressedTensors {
    /// Returns each tensor, with its role if it is a matrix that `MixerTensors::list_matrices` includes.
    pub(crate) fn list_tensors<T>(
        [query_down, query_norm, query, window, window_norm, sinks, group_output]: [T; 7],
        (entry_norms, compressor, indexer, ngrams): OptionalTensors<T>,
    ) -> Vec<(Option<MatrixRole>, T)> {
        use MatrixRole::{IndexQuery, KvHeads, QueryHeads};
        let mut tensors = vec![(Some(KvHeads), query_down), (Some(QueryHeads), query), (Some(KvHeads), window)];
        tensors.push((Some(QueryHeads), group_output));
        let vectors = [query_norm, window_norm, sinks].into_iter().chain(entry_norms.into_iter().flatten());
        tensors.extend(vectors.map(|vector| (None, vector)));
        tensors.extend(compressor.into_iter().flatten().flatten().map(|matrix| (Some(KvHeads), matrix)));
        tensors.extend([Some(IndexQuery), None].into_iter().zip(indexer.into_iter().flatten()));
        // Like an indexer's queries, the projection is computed by one rank for each row.
        tensors.extend([Some(IndexQuery), None, None, None].into_iter().zip(ngrams.into_iter().flatten()));
        tensors
    }
}

type OptionalTensors<T> = (Option<[T; 2]>, Option<[Option<T>; 3]>, Option<[T; 2]>, Option<[T; 4]>);

/// Calls `CompressedTensors::list_tensors` for a shared or a mutable reference.
macro_rules! list_compressed_tensors {
    ($tensors:expr) => {{
        use $crate::compressed::{CompressedTensors, CompressorTensors};
        let CompressedTensors {
            query_down: [query_down, query_norm],
            query,
            window: [window, window_norm],
            sinks,
            group_output,
            entry_norms,
            compressor,
            indexer,
            ngrams,
        } = $tensors;
        let optional_tensors = (
            entry_norms.into_iter().next().map(|[entry, key]| [entry, key]),
            compressor.into_iter().next().map(|CompressorTensors { values, gates, index_key }| {
                [Some(values), gates.into_iter().next(), Some(index_key)]
            }),
            indexer.into_iter().next().map(|[query, weights]| [query, weights]),
            ngrams.into_iter().next().map(
                |$crate::ngrams::NgramTensors { projection, table, gate: [query, key], .. }| {
                    [projection, table, query, key]
                },
            ),
        );
        CompressedTensors::list_tensors(
            [query_down, query_norm, query, window, window_norm, sinks, group_output],
            optional_tensors,
        )
    }};
}
pub(crate) use list_compressed_tensors;

impl CompressedConfig {
    /// Returns the index of the layer whose shared entries layer `layer_index` reads, if it reads any.
    pub fn find_entry_source(&self, layer_index: usize) -> Option<usize> {
        let source_index = self.layers[..=layer_index].iter().rposition(|layer| layer.entries.is_some());
        source_index.filter(|_| self.layers[layer_index].ratio > 0)
    }

    /// Keeps only `layers`, of which there is at most one. `tensors` are those of all layers, and `part` those of that one.
    pub(crate) fn select_part(&mut self, layers: Range<usize>, tensors: &[LayerTensors], part: &mut [LayerTensors]) {
        let source_index = layers.clone().find_map(|layer_index| self.find_entry_source(layer_index));
        self.layers = self.layers[layers.clone()].to_vec();
        if let (Some(source_index), [LayerTensors { mixer: MixerTensors::Compressed(target), .. }]) =
            (source_index, part)
            && let MixerTensors::Compressed(source) = &tensors[source_index].mixer
        {
            self.layers[0].entries.get_or_insert(EntryOrigin::EarlierPart);
            target.entry_norms.clone_from(&source.entry_norms);
        }
        if let Some(ngrams) = &mut self.ngrams {
            ngrams.tables.retain(|table| layers.contains(&table.layer_index));
            ngrams.tables.iter_mut().for_each(|table| table.layer_index = 0);
        }
        self.ngrams.take_if(|ngrams| ngrams.tables.is_empty());
    }

    /// The messages have the names of `config.json`, the only source of this configuration.
    pub(crate) fn validate(&self) -> Result<()> {
        let rope_size = 2 * self.rope.frequencies.len();
        for (name, size) in [("head_dim", self.entry_size), ("index_head_dim", self.index_head_size)] {
            validate_dimension(name, size, 32)?;
            ensure!(
                (rope_size..=MAX_TOKEN_MAJOR_SIZE).contains(&size),
                "{name} {size} is outside {rope_size}..={MAX_TOKEN_MAJOR_SIZE}"
            );
        }
        for (name, size, limit) in [
            ("index_n_heads", self.index_head_count, MAX_TOKEN_MAJOR_SIZE),
            ("index_topk", self.top_k, MAX_TOP_K),
            ("sliding_window", self.window_length, MAX_TOP_K),
            ("candidate_topk_blocks", self.candidate_block_count, MAX_TOP_K),
            ("candidate_block_size", self.candidate_block_size, MAX_TOP_K),
        ] {
            ensure!((1..=limit).contains(&size), "{name} {size} is outside 1..={limit}");
        }
        validate_dimension("q_lora_rank", self.query_rank, 1)?;
        for (index, &CompressedLayer { ratio, entries, indexer }) in self.layers.iter().enumerate() {
            ensure!(
                matches!(ratio, 0 | 1 | 2 | 4),
                "compress_ratios has {ratio} for layer {index}, expected 0, 1, 2 or 4"
            );
            ensure!(
                ratio > 0 || entries.is_none() && indexer.is_none(),
                "layer {index} is in kv_source_layer_ids or index_source_layer_ids, but has 0 in compress_ratios"
            );
            ensure!(
                ratio == 0 || self.find_entry_source(index).is_some_and(|source| self.layers[source].ratio == ratio),
                "compress_ratios has {ratio} for layer {index}, but not for the latest layer in kv_source_layer_ids"
            );
            ensure!(
                entries.is_none() || indexer.is_some_and(|scope| scope != IndexerScope::Candidates),
                "layer {index} of kv_source_layer_ids must be in index_source_layer_ids, and at most candidate_source_layer_id"
            );
            ensure!(
                indexer != Some(IndexerScope::Candidates)
                    || (self.candidate_block_count - 1) * self.candidate_block_size >= self.top_k - 1,
                "candidate_topk_blocks {} can hold fewer entries than index_topk {}",
                self.candidate_block_count,
                self.top_k
            );
        }
        Ok(())
    }
}
