//! Keeps the unfinished requests within the memory and the disk space of every member.
//!
//! Any member may lead the next epoch, and must then hold them all. The estimates are fitted to the measurements in
//! journal/request-memory.md.

use super::Leader;
use super::entry::Entry;
use crate::api::{RequestError, RequestId, Token};
use crate::epoch::GroupResources;
use crate::memory_limits::CallMemoryLimits;

/// The entry, the sequence, the stream and its connection.
const FIXED_BYTE_COUNT: usize = 96 << 10;
/// The body, the generation, the sequence, and a copy in transit.
const PROMPT_COPY_COUNT: usize = 4;
/// Of the saved text: the body, a snapshot, the decoder's parsed form, and a copy in transit.
const TEXT_COPY_COUNT: usize = 4;
/// A parser and its validators, which exist from a request's first token.
const PARSER_BYTE_COUNT: usize = 256 << 10;
const PARSER_BYTE_COUNT_PER_DEFINITION_BYTE: usize = 64;
/// An owner gets at most this fraction of what the others leave, so that one owner never locks out the next.
const OWNER_SHARE_PERCENT: usize = 75;

impl Entry {
    fn estimate_byte_count(&self) -> usize {
        let request = &self.body.request;
        let estimate_parser = |json: &String| PARSER_BYTE_COUNT + PARSER_BYTE_COUNT_PER_DEFINITION_BYTE * json.len();
        // A reply's log-probabilities can be far larger than its prompt, and no later check can refuse them.
        let max_token_count = request.max_token_count.map_or(self.tokens.len(), |count| count as usize);
        FIXED_BYTE_COUNT
            + size_of::<(u32, f32)>() * usize::from(request.sampling.top_logprob_count.unwrap_or(0)) * max_token_count
            + PROMPT_COPY_COUNT * size_of::<u32>() * (request.prompt.len() + request.sampling.forced_token_ids.len())
            + TEXT_COPY_COUNT * (request.presentation.len() + request.output_options_json.len())
            + size_of::<Token>() * self.tokens.capacity()
            + request.constraint_json.as_ref().map_or(0, estimate_parser)
    }
}

impl Leader {
    pub fn set_resources(&mut self, resources: GroupResources) {
        let was_exhausted = std::mem::replace(&mut self.resources, resources).is_disk_exhausted;
        if was_exhausted != resources.is_disk_exhausted && self.serving_since.is_some() {
            self.update_generations();
        }
    }

    /// Checks that the requests `ids` of one owner fit beside the running ones. A lone request always does, since it
    /// would otherwise be refused at every retry.
    pub(super) fn check_request_memory(&self, ids: &[RequestId]) -> Result<(), RequestError> {
        let Some(planned_byte_count) = self.resources.request_byte_count else { return Ok(()) };
        let budget_byte_count = CallMemoryLimits::new(planned_byte_count).request_byte_count;
        let owner = self.entries[&ids[0]].body.request.owner;
        let (mut own_byte_count, mut other_byte_count, mut request_count) = (0, 0, 0);
        for entry in self.entries.values().filter(|entry| entry.state.is_running() || ids.contains(&entry.id)) {
            let total = if entry.body.request.owner == owner { &mut own_byte_count } else { &mut other_byte_count };
            *total += entry.estimate_byte_count();
            request_count += 1;
        }
        let max_byte_count = budget_byte_count.saturating_sub(other_byte_count) / 100 * OWNER_SHARE_PERCENT;
        if own_byte_count <= max_byte_count || request_count == 1 { Ok(()) } else { Err(RequestError::MemoryFull) }
    }
}
