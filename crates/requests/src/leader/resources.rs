//! Keeps the unfinished requests within the memory and the disk space of every member.
//!
//! Any member may lead the next epoch, and must then hold them all. The estimates are fitted to the measurements in
//! journal/request-memory.md.

use caldera_engine::Attachment;

use super::entry::Entry;
use super::runs::RunStage;
use super::{Leader, Pending, RankCall};
use crate::api::{NewRequest, RequestError, RequestId, Token};
use crate::epoch::GroupResources;
use crate::memory_limits::CallMemoryLimits;
use crate::message::{Operation, ProtocolError};
use crate::store::StoreReply;

/// The entry, the sequence, the stream and its connection.
const FIXED_BYTE_COUNT: usize = 96 << 10;
/// The body, the generation, the sequence, and a copy in transit.
const PROMPT_COPY_COUNT: usize = 4;
/// Of the saved text: the body, a snapshot, the decoder's parsed form, and a copy in transit.
const TEXT_COPY_COUNT: usize = 4;
/// A parser and its validators, which exist from a request's first token.
const PARSER_BYTE_COUNT: usize = 256 << 10;
const PARSER_BYTE_COUNT_PER_DEFINITION_BYTE: usize = 64;
/// The row, the lookup entries and the fixed members of a saved request.
const RECORD_BYTE_COUNT: usize = 1 << 10;
/// An owner gets at most this fraction of what the others leave, so that one owner never locks out the next.
const OWNER_SHARE_PERCENT: usize = 75;
/// The same for an API key and the disk space that the other keys leave.
const KEY_SHARE_PERCENT: usize = 90;

/// Returns about the size of the record of `request` with `token_count` tokens.
pub(super) fn count_record_bytes(request: &NewRequest, token_count: usize) -> usize {
    let logprob_count = request.sampling.top_logprob_count.map_or(0, |count| usize::from(count) + 1);
    let label_byte_count: usize = request.metadata.labels.iter().map(|(name, value)| name.len() + value.len()).sum();
    RECORD_BYTE_COUNT
        + size_of::<u32>() * (request.prompt.len() + request.sampling.forced_token_ids.len() + token_count)
        + size_of::<(u32, f32)>() * logprob_count * token_count
        + Attachment::count_bytes(&request.attachments)
        + request.presentation.len()
        + request.output_options_json.len()
        + request.constraint_json.as_ref().map_or(0, String::len)
        + label_byte_count
}

/// Returns `count_record_bytes` for all choices of a submission, or 0 for another call.
pub(super) fn count_submission_bytes(call: &RankCall) -> u64 {
    let Operation::Submit(request, later_choices) = &call.call.operation else { return 0 };
    let requests = [request].into_iter().chain(later_choices.iter().map(|(_, request)| request));
    requests.map(|request| count_record_bytes(request, 0) as u64).sum()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiskAccount {
    Owner([u8; 32]),
    /// Includes all users of a gateway.
    Key(String),
}

impl DiskAccount {
    pub fn list_accounts(request: &NewRequest) -> [Self; 2] {
        [Self::Owner(request.owner.0), Self::Key(request.metadata.key_name.clone())]
    }
}

/// The worst of all members' disks.
#[derive(Clone, Copy, Default)]
pub(super) struct DiskSpace {
    /// A node whose disk is nearly full.
    pub full_rank: Option<usize>,
    /// As in `StoreReply::Space`.
    pub scarce_byte_count: Option<u64>,
}

impl DiskSpace {
    /// Takes each member's rank and its reply to `StoreCommand::CheckSpace`.
    pub fn from_replies(replies: Vec<(usize, StoreReply)>) -> Result<Self, ProtocolError> {
        replies.into_iter().try_fold(Self::default(), |space, (rank, reply)| {
            let StoreReply::Space { is_nearly_full, scarce_byte_count } = reply else { return Err(ProtocolError) };
            Ok(Self {
                full_rank: space.full_rank.or(is_nearly_full.then_some(rank)),
                scarce_byte_count: space.scarce_byte_count.into_iter().chain(scarce_byte_count).min(),
            })
        })
    }
}

impl Entry {
    /// Returns about the size of the saved record.
    pub(super) fn count_saved_bytes(&self) -> usize {
        count_record_bytes(&self.body.request, self.tokens.len())
    }

    fn estimate_byte_count(&self) -> usize {
        let request = &self.body.request;
        let estimate_parser = |json: &String| PARSER_BYTE_COUNT + PARSER_BYTE_COUNT_PER_DEFINITION_BYTE * json.len();
        // A reply's log-probabilities can be far larger than its prompt, and no later check can refuse them.
        let max_token_count = request.max_token_count.map_or(self.tokens.len(), |count| count as usize);
        FIXED_BYTE_COUNT
            + size_of::<(u32, f32)>() * usize::from(request.sampling.top_logprob_count.unwrap_or(0)) * max_token_count
            + PROMPT_COPY_COUNT * size_of::<u32>() * (request.prompt.len() + request.sampling.forced_token_ids.len())
            + TEXT_COPY_COUNT * (request.presentation.len() + request.output_options_json.len())
            + TEXT_COPY_COUNT * Attachment::count_bytes(&request.attachments)
            + size_of::<Token>() * self.tokens.capacity()
            + request.constraint_json.as_ref().map_or(0, estimate_parser)
    }
}

impl Leader {
    /// Returns the size of the submissions between their check of the disk space and the confirmation of their first write.
    pub(super) fn count_unsaved_bytes(&self) -> u64 {
        let checked_calls = self.replicator.list_purposes().filter_map(|pending| match pending {
            Pending::CheckSpace(submission) => Some(submission),
            _ => None,
        });
        let calls = checked_calls.chain(self.key_calls.values().flatten()).chain(&self.group_waits.submissions);
        let entries = self.entries.values().filter(|entry| entry.state.is_provisional);
        let entry_byte_counts = entries.map(|entry| count_record_bytes(&entry.body.request, 0) as u64);
        calls.map(count_submission_bytes).chain(entry_byte_counts).sum()
    }

    pub fn set_resources(&mut self, resources: GroupResources) {
        let was_exhausted = std::mem::replace(&mut self.resources, resources).is_disk_exhausted;
        if was_exhausted != resources.is_disk_exhausted && self.serving_since.is_some() {
            self.update_generations();
        }
    }

    /// Checks that the new requests `ids` keep their owner and their key within their shares of the disk space.
    /// The first check that finds the space scarce starts to read the directory, and counts only what has been read.
    pub(super) fn check_disk_share(&mut self, ids: &[RequestId]) -> Result<(), RequestError> {
        let Some(usable_byte_count) = self.disk_space.scarce_byte_count else { return Ok(()) };
        let accounts = DiskAccount::list_accounts(&self.entries[&ids[0]].body.request);
        for (account, share_percent) in accounts.into_iter().zip([OWNER_SHARE_PERCENT, KEY_SHARE_PERCENT]) {
            let saved_byte_count = self.count_account_bytes(&account);
            let is_new = |entry: &&Entry| {
                entry.run_stage != RunStage::Confirmed
                    && DiskAccount::list_accounts(&entry.body.request).contains(&account)
            };
            let new_byte_count: usize = self.entries.values().filter(is_new).map(Entry::count_saved_bytes).sum();
            if saved_byte_count + new_byte_count > (saved_byte_count + usable_byte_count as usize) / 100 * share_percent
            {
                return Err(RequestError::DiskShareExceeded);
            }
        }
        Ok(())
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
