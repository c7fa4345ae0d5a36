//! Keeps the unfinished requests within the memory and the disk space of every member.
//!
//! Any member may lead the next epoch, and must then hold them all. The estimates are fitted to the measurements in
//! journal/request-memory.md.

use caldera_engine::Attachment;

use super::entry::Entry;
use super::{Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId, Token};
use crate::epoch::GroupResources;
use crate::memory_limits::CallMemoryLimits;
use crate::message::{Operation, ProtocolError};
use crate::object::ObjectCall;
use crate::record::Version;
use crate::store::accounts::{DiskAccount, count_content_bytes};
use crate::store::{StoreCommand, StoreReply};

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
/// The same for an API key and the disk space that the other keys leave.
const KEY_SHARE_PERCENT: usize = 90;

/// Returns `count_content_bytes` for all choices of a submission, the size of new objects, or 0 for another call.
pub(super) fn count_submission_bytes(call: &RankCall) -> u64 {
    if let Operation::Object(ObjectCall::Create(objects)) = &call.call.operation {
        return objects.iter().map(|object| object.body.content.len() as u64).sum();
    }
    let Operation::Submit(request, later_choices) = &call.call.operation else { return 0 };
    let requests = [request].into_iter().chain(later_choices.iter().map(|(_, request)| request));
    requests.map(|request| count_content_bytes(request, &[])).sum()
}

fn list_accounts(call: &RankCall) -> Vec<DiskAccount> {
    let Operation::Submit(request, _) = &call.call.operation else { return Vec::new() };
    DiskAccount::list_accounts(request).into()
}

/// The saved bytes of a `DiskAccount`.
#[derive(Clone, Copy, Default)]
pub(super) struct AccountSize {
    byte_count: u64,
    /// It includes the requests of this epoch up to this sequence of `Body::order`.
    last_sequence: u64,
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
    pub(super) fn count_saved_bytes(&self) -> u64 {
        count_content_bytes(&self.body.request, &self.tokens)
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
            Pending::CheckSpace(call) | Pending::CountAccountBytes { call, .. } => Some(call),
            _ => None,
        });
        let calls = checked_calls.chain(self.key_calls.values().flatten()).chain(&self.group_waits.submissions);
        let entries = self.entries.values().filter(|entry| entry.state.is_provisional);
        let entry_byte_counts = entries.map(|entry| count_content_bytes(&entry.body.request, &[]));
        calls.map(count_submission_bytes).chain(entry_byte_counts).sum()
    }

    pub fn set_resources(&mut self, resources: GroupResources) {
        let was_exhausted = std::mem::replace(&mut self.resources, resources).is_disk_exhausted;
        if was_exhausted != resources.is_disk_exhausted && self.serving_since.is_some() {
            self.update_generations();
        }
    }

    /// Starts a call that has passed its check of the disks, after it has read the sizes of its accounts if the space is
    /// scarce. No call overtakes one that waits for those.
    pub(super) fn count_account_bytes(&mut self, call: RankCall) {
        let is_count = |pending: &Pending| matches!(pending, Pending::CountAccountBytes { .. });
        if self.disk_space.scarce_byte_count.is_none() && !self.replicator.list_purposes().any(is_count) {
            self.account_sizes.clear();
            return self.start_call(call);
        }
        let command = StoreCommand::CountAccountBytes(list_accounts(&call));
        self.replicator.query_store(Pending::CountAccountBytes { call, last_sequence: self.last_sequence }, command);
    }

    pub(super) fn set_account_sizes(&mut self, call: &RankCall, last_sequence: u64, byte_counts: Vec<u64>) {
        let sizes = byte_counts.into_iter().map(|byte_count| AccountSize { byte_count, last_sequence });
        self.account_sizes.extend(list_accounts(call).into_iter().zip(sizes));
    }

    /// Checks that the new requests `ids` keep their owner and their key within their shares of the disk space.
    pub(super) fn check_disk_share(&self, ids: &[RequestId]) -> Result<(), RequestError> {
        let Some(usable_byte_count) = self.disk_space.scarce_byte_count else { return Ok(()) };
        let accounts = DiskAccount::list_accounts(&self.entries[&ids[0]].body.request);
        for (account, share_percent) in accounts.into_iter().zip([OWNER_SHARE_PERCENT, KEY_SHARE_PERCENT]) {
            let AccountSize { byte_count, last_sequence } =
                self.account_sizes.get(&account).copied().unwrap_or_default();
            let is_new = |entry: &&Entry| {
                entry.body.order > Version { epoch_counter: self.epoch.counter, sequence: last_sequence }
                    && DiskAccount::list_accounts(&entry.body.request).contains(&account)
            };
            let new_byte_count: u64 = self.entries.values().filter(is_new).map(Entry::count_saved_bytes).sum();
            if byte_count + new_byte_count > (byte_count + usable_byte_count) / 100 * share_percent as u64 {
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
