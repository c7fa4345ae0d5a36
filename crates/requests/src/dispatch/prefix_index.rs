//! An estimate of the prompts that one group has cached. An error costs time, and changes no token.

use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use caldera_engine::Attachment;

use crate::api::{NewRequest, RequestId};

const BLOCK_TOKEN_COUNT: usize = 64;
/// Bounds the memory if many requests share one document.
const MAX_REQUEST_COUNT: usize = 1024;

/// Returns one hash for each whole block of the prompt. It covers the cache scope, the images and all earlier blocks.
pub(crate) fn hash_prompt_blocks(request: &NewRequest) -> Vec<u64> {
    let mut hasher = DefaultHasher::new();
    request.get_cache_scope().hash(&mut hasher);
    let hash_block = |(start, block): (usize, &[u32; BLOCK_TOKEN_COUNT])| {
        block.hash(&mut hasher);
        let indexes = Attachment::find_overlapping(&request.attachments, start..start + BLOCK_TOKEN_COUNT);
        request.attachments[indexes].iter().for_each(|attachment| attachment.get_identity().hash(&mut hasher));
        hasher.finish()
    };
    (0..).step_by(BLOCK_TOKEN_COUNT).zip(request.prompt.as_chunks().0).map(hash_block).collect()
}

#[derive(Default)]
pub(crate) struct PrefixIndex {
    /// In the order of assignment.
    requests: VecDeque<(RequestId, Vec<u64>)>,
    reference_counts: HashMap<u64, usize>,
}

impl PrefixIndex {
    pub fn count_cached_tokens(&self, block_hashes: &[u64]) -> usize {
        BLOCK_TOKEN_COUNT * block_hashes.partition_point(|hash| self.reference_counts.contains_key(hash))
    }

    /// Returns the arguments of `insert_request` that rebuild this index.
    pub fn list_requests(&self) -> Vec<(RequestId, Vec<u64>)> {
        self.requests.clone().into()
    }

    pub fn insert_request(&mut self, id: RequestId, block_hashes: Vec<u64>, kv_token_capacity: usize) {
        self.remove_request(id);
        block_hashes.iter().for_each(|&hash| *self.reference_counts.entry(hash).or_default() += 1);
        self.requests.extend((!block_hashes.is_empty()).then_some((id, block_hashes)));
        while self.requests.len() > MAX_REQUEST_COUNT
            || BLOCK_TOKEN_COUNT * self.reference_counts.len() > kv_token_capacity
        {
            self.remove_request(self.requests[0].0);
        }
    }

    pub fn remove_request(&mut self, id: RequestId) {
        let index = self.requests.iter().position(|(other, _)| *other == id);
        for hash in index.and_then(|index| self.requests.remove(index)).into_iter().flat_map(|(_, hashes)| hashes) {
            if let Some(count @ 2..) = self.reference_counts.remove(&hash) {
                self.reference_counts.insert(hash, count - 1);
            }
        }
    }
}
