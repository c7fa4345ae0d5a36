//! Divides a rank's KV memory between the two kinds of pages.

use caldera_checkpoint::ModelConfig;
use caldera_kernels::KvType;
use caldera_model::{RankShare, get_kv_shape, get_state_shape};

use crate::block_manager::SEQUENCE_STATE_PAGE_COUNT;
use crate::error::LoadError;

/// With recurrent state, this many bytes of state pages accompany each byte of KV pages. GLM-5.3-Flash on one of eight
/// ranks with standby copies then has a state page for each 35 KV pages, which is about its durable snapshots.
const STATE_BYTE_RATIO: f64 = 1.5;

/// The pages of one rank. A rank without heads counts its pages as if it had one, which is no limit for the group.
#[derive(Clone, Copy)]
pub struct PageSizes {
    kv_byte_count: usize,
    /// 0 without recurrent state.
    state_byte_count: usize,
}

impl PageSizes {
    pub fn new(config: &ModelConfig, kv_type: KvType, share: &RankShare) -> Self {
        let state_shape = get_state_shape(config, share.stored_heads.len().max(1));
        Self {
            kv_byte_count: get_kv_shape(config, kv_type, share.kv_heads.len().max(1)).get_page_byte_count(),
            state_byte_count: state_shape.map_or(0, |shape| shape.get_page_byte_count()),
        }
    }

    /// Returns the state memory that accompanies each KV page of a large memory.
    pub fn get_state_share(self) -> usize {
        if self.state_byte_count == 0 { 0 } else { (STATE_BYTE_RATIO * self.kv_byte_count as f64) as usize }
    }

    /// Returns the least memory that has `page_count` KV pages.
    pub fn predict_byte_count(self, page_count: usize) -> usize {
        let min_state_byte_count = SEQUENCE_STATE_PAGE_COUNT * self.state_byte_count;
        page_count * self.kv_byte_count + min_state_byte_count.max(page_count * self.get_state_share())
    }

    /// Returns the number of pages of each `PageKind` in `byte_count` bytes.
    pub fn count_pages(self, byte_count: usize) -> Result<[usize; 2], LoadError> {
        let max_count = byte_count.saturating_sub(self.predict_byte_count(0)) / self.kv_byte_count;
        match max_count.min(byte_count / (self.kv_byte_count + self.get_state_share())) {
            0 => Err(LoadError::KvMemoryTooSmall { byte_count, page_byte_count: self.predict_byte_count(1) }),
            count => {
                Ok([count, (byte_count - count * self.kv_byte_count).checked_div(self.state_byte_count).unwrap_or(0)])
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_fit_their_memory_and_include_the_state_of_one_sequence() {
        for (kv_byte_count, state_byte_count) in [(760, 39_700), (14, 8), (100, 0)] {
            let sizes = PageSizes { kv_byte_count, state_byte_count };
            assert!(sizes.count_pages(sizes.predict_byte_count(1) - 1).is_err());
            for page_count in [1, 2, 174, 175, 5000] {
                let byte_count = sizes.predict_byte_count(page_count);
                let [kv_count, state_count] = sizes.count_pages(byte_count).unwrap();
                assert_eq!(kv_count, page_count);
                assert!(kv_count * kv_byte_count + state_count * state_byte_count <= byte_count);
                assert_eq!(state_count >= SEQUENCE_STATE_PAGE_COUNT, state_byte_count > 0);
            }
        }
    }
}
