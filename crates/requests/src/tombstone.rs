//! What remains of a request after its deletion or expiry: its state, and a header without client text or labels.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::api::{FIRST_CHOICE_LABEL, Owner, RequestError, RequestId, RequestMetadata, RequestStatus};
use crate::listing::{ListedMetadata, RequestListing};
use crate::record::{Body, State, Version};
use crate::usage::{SECONDS_PER_DAY, UsageAccount};

/// The part of a body that usage totals, listing cursors and deletions need. A join takes the maximum.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RequestHeader {
    pub account: UsageAccount,
    pub key_generation: u32,
    /// `Body::order`.
    pub order: Version,
    pub first_choice_id: Option<RequestId>,
    /// From `NewRequest::count_usage_prompt_tokens`.
    pub prompt_token_count: u32,
    pub forced_token_count: u32,
    /// Replaces a `State::released_count` that is unknown. Otherwise 0, so that all copies are equal.
    pub output_token_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Erasure {
    Deletion,
    Expiry,
    /// An expiry by a node outside a group, or by a group that may lack writes. Either may have missed a longer retention.
    LocalExpiry,
}

impl State {
    /// Keeps the version and the phase, so the tombstone joins like the state that it replaces.
    pub fn convert_to_tombstone(&mut self, erasure: Erasure, Body { request, order, .. }: &Body, token_count: u32) {
        self.is_deleted |= erasure == Erasure::Deletion;
        self.is_expired |= erasure == Erasure::Expiry;
        self.is_locally_expired = erasure == Erasure::LocalExpiry;
        let output_count = self.erased_token_count.max(self.limit_token_count(token_count));
        self.erased_token_count = if self.is_locally_expired { output_count } else { 0 };
        self.header = Some(Arc::new(RequestHeader {
            account: UsageAccount::from_request(request),
            key_generation: request.metadata.key_generation,
            order: *order,
            first_choice_id: request.metadata.get_first_choice_id(),
            prompt_token_count: request.count_usage_prompt_tokens(),
            forced_token_count: request.sampling.forced_token_ids.len() as u32,
            output_token_count: if self.released_count.is_none() { token_count } else { 0 },
        }));
    }

    /// Returns what a `RequestFilter` can still match, or `None` without a header.
    pub fn create_tombstone_listing(&self, id: RequestId) -> Option<RequestListing> {
        let header = self.header.as_ref()?;
        let metadata = RequestMetadata {
            key_name: header.account.key_name.clone(),
            key_generation: header.key_generation,
            created_unix_s: u64::from(header.account.day) * SECONDS_PER_DAY,
            labels: header.first_choice_id.iter().map(|id| (FIRST_CHOICE_LABEL.into(), id.to_string())).collect(),
            ..RequestMetadata::default()
        };
        Some(RequestListing {
            id,
            owner: Owner(header.account.owner_hash),
            metadata: ListedMetadata::new(&metadata, self),
            order: (header.order.epoch_counter, header.order.sequence),
            status: RequestStatus::Failed(RequestError::Deleted),
            prompt_token_count: header.prompt_token_count,
            forced_token_count: header.forced_token_count,
            token_count: 0,
        })
    }
}
