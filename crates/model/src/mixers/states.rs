//! What the layers keep of their sequences between steps, and the memory that holds it.

use std::io;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{
    DeltaShape, KvCache, KvLayer, KvShape, KvType, StateCache, StatePages, StateShape, TokenMajorShape,
};

use super::kinds::{list_layer_states, list_shared_kv_layers};
use crate::ModelShard;

/// The layout of what one layer keeps of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayerState {
    /// An entry for each token and KV head, in pages of this layout. Every prefix of the entries is a valid state.
    Paged(KvLayer),
    /// A snapshot at a page boundary and a log of the later tokens, for each query head. Each takes a state page.
    Recurrent(DeltaShape),
}

/// It keeps the index of a recurrent layer in the KV cache, and has no bytes.
const EMPTY_KV_LAYER: KvLayer = KvLayer::TokenMajor(TokenMajorShape {
    head_count: 0,
    key_size: 0,
    value_size: 0,
    is_value_in_key: false,
    index_key_size: 0,
    index_pool_size: 1,
});

/// Returns the shape of a cache that holds the paged state of `kv_head_count` of the model's KV heads.
pub fn get_kv_shape(config: &ModelConfig, kv_type: KvType, kv_head_count: usize) -> KvShape {
    let get_layer = |state| if let LayerState::Paged(layer) = state { layer } else { EMPTY_KV_LAYER };
    let layers = list_layer_states(config).into_iter().map(get_layer).chain(list_shared_kv_layers(config));
    KvShape { kv_type, kv_head_count, layers: layers.collect() }
}

/// Returns the shape of a cache that holds the recurrent state of `head_count` query heads, if the model has any.
pub fn get_state_shape(config: &ModelConfig, head_count: usize) -> Option<StateShape> {
    let states = list_layer_states(config).into_iter();
    let layers = Vec::from_iter(
        states.filter_map(|state| if let LayerState::Recurrent(layer) = state { Some(layer) } else { None }),
    );
    layers.first().map(|&layer| StateShape { layer, layer_count: layers.len(), head_count })
}

/// One rank's state of all layers and sequences. The forward pass treats it as opaque: only the mixers and the engine's
/// `kv_store` access its contents.
pub struct LayerStates {
    kv_cache: KvCache,
    /// It shares the mismatch flag of `kv_cache`.
    state_cache: Option<StateCache>,
}

impl LayerStates {
    /// The result has the state pages of one sequence, whose segments name none.
    pub fn new(shard: &ModelShard, page_count: usize) -> io::Result<Self> {
        Self::with_state_pages(shard, page_count, StatePages::ONLY_SEQUENCE_PAGE_COUNT)
    }

    /// `state_page_count` is ignored if the model has no recurrent state.
    pub fn with_state_pages(shard: &ModelShard, page_count: usize, state_page_count: usize) -> io::Result<Self> {
        let kv_cache = KvCache::new(shard.get_kv_shape(), page_count)?;
        let create_cache = |shape| StateCache::new(shape, state_page_count, kv_cache.get_mismatch_flag().clone());
        let state_cache =
            get_state_shape(&shard.config, shard.share.stored_heads.len()).map(create_cache).transpose()?;
        Ok(Self { kv_cache, state_cache })
    }

    pub fn get_state_cache(&self) -> Option<&StateCache> {
        self.state_cache.as_ref()
    }

    /// Panics if the model has no recurrent state.
    pub fn get_state_cache_mut(&mut self) -> &mut StateCache {
        self.state_cache.as_mut().expect("the model has recurrent state")
    }

    pub fn get_kv_cache(&self) -> &KvCache {
        &self.kv_cache
    }

    pub fn get_kv_cache_mut(&mut self) -> &mut KvCache {
        &mut self.kv_cache
    }

    pub fn get_page_count(&self) -> usize {
        self.kv_cache.get_page_count()
    }

    /// Returns whether state that was read did not match its checksum.
    pub fn has_mismatch(&self) -> bool {
        self.kv_cache.get_mismatch_flag().has_mismatch()
    }

    /// Commits all memory, so that no step waits for a page fault.
    pub fn commit_memory(&self) {
        let committer = self.kv_cache.get_committer();
        for arena in 0..committer.get_arena_count() {
            // After an error, the pages are committed on first access.
            let _ = committer.commit_pages(arena, 0..self.get_page_count());
        }
    }

    pub fn copy_page(&mut self, source: u32, target: u32) {
        self.kv_cache.copy_page(source, target);
    }

    /// See `KvCache::poison_page`.
    pub fn poison_page(&mut self, page: u32) {
        self.kv_cache.poison_page(page);
    }

    /// Returns the allocations that contain all bytes of `TokenMixer::visit_state_bytes`.
    pub(crate) fn list_buffers(&self) -> [&[u8]; 1] {
        [self.kv_cache.get_bytes()]
    }
}
