//! The kinds of attention, and what each stores and reads.

use caldera_kernels::{BLOCK_WIDTH, INDEX_POOL_SIZES, MAX_TOKEN_MAJOR_SIZE, Rope, RopeLayout};

use crate::architecture::Architecture;
use crate::compressed::CompressedConfig;
use crate::config::{ModelConfig, validate_dimension, validate_factor};
use crate::delta::DeltaConfig;
use crate::error::{Result, ensure};
use crate::mixer_tensors::MixerKind;
use crate::ngrams::NgramConfig;
use crate::rope::RopeParameters;

/// The ranks exchange selections, which must fit in one collective for the largest step.
pub(crate) const MAX_TOP_K: usize = 8192;

#[derive(Clone, Debug, PartialEq)]
pub enum AttentionKind {
    /// Groups of query heads share a key head and a value head.
    Grouped {
        layers_without_rope: Vec<usize>,
    },
    /// Like `Grouped`, but some layers attend only to the latest tokens, and values may be smaller than keys.
    Windowed(WindowConfig),
    /// All heads read one latent vector for each token, which each head projects to its key and its value.
    Latent(LatentConfig),
    Compressed(CompressedConfig),
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowConfig {
    /// For each layer.
    pub is_windowed: Vec<bool>,
    /// Includes the query's own token.
    pub window_length: usize,
    /// This count and the next are multiples of `ModelConfig::kv_head_count`.
    pub full_kv_head_count: usize,
    pub window_kv_head_count: usize,
    /// Of the windowed layers.
    pub rope: Rope,
    pub value_scale: f32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LatentConfig {
    /// The size of the vector from which all queries are projected. `None` if that is the hidden state itself.
    pub query_rank: Option<usize>,
    pub latent_size: usize,
    /// The last channels of a query and a key. Only they are rotated, and all heads share those of the key.
    pub rope_size: usize,
    pub indexer: Option<IndexerConfig>,
    /// The layers that have the delta rule instead.
    pub delta: Option<DeltaConfig>,
}

/// Sparse attention: a small attention without values selects the tokens that a row attends to.
#[derive(Clone, Debug, PartialEq)]
pub struct IndexerConfig {
    pub head_count: usize,
    pub head_size: usize,
    /// In tokens.
    pub top_k: usize,
    /// The aligned tokens that share an index key. A row also attends to its incomplete pool.
    pub pool_size: usize,
    pub rope_layout: RopeLayout,
    /// For each layer. A sparse layer without an indexer uses the selection of the previous layer.
    pub has_indexer: Vec<bool>,
}

/// What a format's reader derives from the hyperparameters of attention.
pub(crate) struct AttentionParameters {
    pub kind: AttentionKind,
    pub kv_head_count: usize,
    pub head_size: usize,
    pub value_size: usize,
    pub rope: RopeParameters,
    pub scale: f64,
}

impl IndexerConfig {
    pub fn count_selected_pools(&self) -> usize {
        self.top_k / self.pool_size
    }
}

impl LatentConfig {
    /// The epsilon of the indexer's norm, and of the latent norms of DeepSeek and Kimi, whatever their files declare.
    pub const NORM_EPSILON: f32 = 1e-6;

    /// Returns the indexer's configuration if layer `layer_index` has one.
    pub fn get_layer_indexer(&self, layer_index: usize) -> Option<&IndexerConfig> {
        self.indexer.as_ref().filter(|indexer| indexer.has_indexer[layer_index])
    }
}

impl ModelConfig {
    /// Returns the kind of each layer's token mixer.
    pub fn list_mixer_kinds(&self) -> impl Iterator<Item = MixerKind> {
        let kind = match &self.attention {
            AttentionKind::Grouped { .. } => MixerKind::Grouped,
            AttentionKind::Windowed(_) => MixerKind::Windowed,
            AttentionKind::Latent(LatentConfig { indexer: None, .. }) => MixerKind::Latent,
            AttentionKind::Latent(_) => MixerKind::Sparse,
            AttentionKind::Compressed(_) => MixerKind::Compressed,
        };
        (0..self.layer_count).map(move |index| self.get_layer_delta(index).map_or(kind, |_| MixerKind::Delta))
    }

    pub fn get_latent(&self) -> Option<&LatentConfig> {
        if let AttentionKind::Latent(latent) = &self.attention { Some(latent) } else { None }
    }

    pub fn get_compressed(&self) -> Option<&CompressedConfig> {
        if let AttentionKind::Compressed(config) = &self.attention { Some(config) } else { None }
    }

    pub fn get_ngrams(&self) -> Option<&NgramConfig> {
        self.get_compressed()?.ngrams.as_ref()
    }

    pub(crate) fn get_ngrams_mut(&mut self) -> Option<&mut NgramConfig> {
        if let AttentionKind::Compressed(config) = &mut self.attention { config.ngrams.as_mut() } else { None }
    }

    /// Returns `CompressedConfig::image_token_id`.
    pub fn get_image_token_id(&self) -> Option<u32> {
        self.get_compressed()?.image_token_id
    }

    /// Returns the epsilon of the norms of the query's and the key's latent vectors (journal/bugs/latent-norm-epsilon.md).
    pub fn get_latent_norm_epsilon(&self) -> f32 {
        let is_glm = matches!(self.architecture, Architecture::GlmDsa | Architecture::Glm5Next);
        if is_glm { self.norm_epsilon } else { LatentConfig::NORM_EPSILON }
    }

    /// Returns the number of key heads of layer `layer_index`, a multiple of `kv_head_count`.
    pub fn get_layer_kv_head_count(&self, layer_index: usize) -> usize {
        match &self.attention {
            AttentionKind::Windowed(window) if window.is_windowed[layer_index] => window.window_kv_head_count,
            AttentionKind::Windowed(window) => window.full_kv_head_count,
            _ => self.kv_head_count,
        }
    }

    /// Returns the most tokens that a query of layer `layer_index` attends to, or `None` if it attends to all.
    pub fn get_attended_token_limit(&self, layer_index: usize) -> Option<usize> {
        match &self.attention {
            AttentionKind::Grouped { .. } => None,
            AttentionKind::Compressed(config) => {
                Some(config.window_length + config.top_k * config.layers[layer_index].ratio.min(1))
            }
            AttentionKind::Windowed(window) => window.is_windowed[layer_index].then_some(window.window_length),
            AttentionKind::Latent(latent) => latent.indexer.as_ref().map(|indexer| indexer.top_k),
        }
    }

    pub(crate) fn validate_attention(&self) -> Result<()> {
        let validate_size = |name: &str, size: usize| {
            ensure!((1..=MAX_TOKEN_MAJOR_SIZE).contains(&size), "{name} {size} is outside 1..={MAX_TOKEN_MAJOR_SIZE}");
            Ok(())
        };
        let validate_layer_count = |name: &str, count: usize| {
            ensure!(count == self.layer_count, "{name} are given for {count} layers, expected {}", self.layer_count);
            Ok(())
        };
        validate_size("value size", self.value_size)?;
        match &self.attention {
            AttentionKind::Grouped { .. } => Ok(()),
            AttentionKind::Compressed(config) => config.validate(),
            AttentionKind::Windowed(window) => {
                validate_layer_count("the attention types", window.is_windowed.len())?;
                validate_dimension("sliding window", window.window_length, 1)?;
                for count in [window.full_kv_head_count, window.window_kv_head_count] {
                    ensure!(
                        count > 0 && self.head_count.is_multiple_of(count) && count.is_multiple_of(self.kv_head_count),
                        "KV head count {count} does not divide head count {}, or is not a multiple of {}",
                        self.head_count,
                        self.kv_head_count
                    );
                }
                validate_factor("attention value scale", window.value_scale.into())
            }
            AttentionKind::Latent(latent) => {
                validate_size("KV latent size", latent.latent_size)?;
                latent.query_rank.map_or(Ok(()), |rank| validate_dimension("query rank", rank, 1))?;
                ensure!(latent.rope_size < self.head_size, "RoPE covers all {} channels of a head", self.head_size);
                let Some(indexer) = &latent.indexer else { return Ok(()) };
                validate_layer_count("the indexer types", indexer.has_indexer.len())?;
                validate_size("indexer head count", indexer.head_count)?;
                validate_size("indexer head size", indexer.head_size)?;
                ensure!(
                    (1..=MAX_TOP_K).contains(&indexer.top_k),
                    "indexer top-k {} is outside 1..={MAX_TOP_K}",
                    indexer.top_k
                );
                latent.delta.iter().try_for_each(DeltaConfig::validate)?;
                ensure!(
                    indexer.has_indexer[0] || latent.delta.is_some(),
                    "layer 0 has no indexer, and no earlier layer to share one with"
                );
                let IndexerConfig { pool_size, top_k, head_size, .. } = *indexer;
                ensure!(
                    pool_size == 1 || INDEX_POOL_SIZES.contains(&pool_size),
                    "index_kpool = {pool_size} is not supported (supported: {INDEX_POOL_SIZES:?})"
                );
                ensure!(
                    pool_size == 1 || top_k.is_multiple_of(pool_size) && head_size.is_multiple_of(BLOCK_WIDTH),
                    "index_kpool = {pool_size} needs an index_topk that it divides and an index_head_dim that is a multiple \
                     of {BLOCK_WIDTH}, not {top_k} and {head_size}"
                );
                ensure!(
                    indexer.head_size >= latent.rope_size,
                    "indexer head size {} is less than the {} channels of RoPE",
                    indexer.head_size,
                    latent.rope_size
                );
                Ok(())
            }
        }
    }
}

/// Returns whether a layer has an indexer, if the first `offset` layers have one, and then each `interval`-th.
pub(crate) fn is_indexing_layer(layer_index: usize, offset: usize, interval: usize) -> bool {
    (layer_index + 1).saturating_sub(offset).is_multiple_of(interval.max(1))
}
