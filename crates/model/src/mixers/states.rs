//! What the layers keep of their sequences between steps, and the memory that holds it.

use std::io;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{KvCache, KvLayer, KvShape, KvType};

use super::list_layer_states;
use crate::ModelShard;

/// The layout of what one layer keeps of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayerState {
    /// An entry for each token and KV head, in pages of this layout. Every prefix of the entries is a valid state.
    Paged(KvLayer),
}

/// Returns the shape of a cache that holds the paged state of `kv_head_count` of the model's KV heads.
pub fn get_kv_shape(config: &ModelConfig, kv_type: KvType, kv_head_count: usize) -> KvShape {
    let layers = list_layer_states(config).into_iter().map(|LayerState::Paged(layer)| layer).collect();
    KvShape { kv_type, kv_head_count, layers }
}

/// One rank's state of all layers and sequences. The forward pass treats it as opaque: only the mixers and the engine's
/// `kv_store` access its contents.
pub struct LayerStates {
    kv_cache: KvCache,
}

impl LayerStates {
    pub fn new(shard: &ModelShard, page_count: usize) -> io::Result<Self> {
        Ok(Self { kv_cache: KvCache::new(shard.get_kv_shape(), page_count)? })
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
