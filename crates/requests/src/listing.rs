//! Selection of saved requests by ID, owner or label.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::api::{Owner, RequestBackend, RequestError, RequestId, RequestMetadata, RequestStatus};
use crate::record::{Body, Phase, State, encode_value};
use crate::usage::{UnixDay, UsageFilter};

const HASH_PREFIX: &str = "blake3:";

/// Returns a label value that a filter for `value` matches, and that does not hold its text.
pub fn hash_label_value(value: &str) -> String {
    format!("{HASH_PREFIX}{}", blake3::hash(value.as_bytes()))
}

/// Of the requests in one reply of the leader.
const MAX_PAGE_SIZE: usize = 1024;

/// A reply also ends once its labels have this size.
const MAX_PAGE_LABEL_BYTE_COUNT: usize = 1 << 20;

/// Concurrent calls share their disk syncs.
const CONCURRENT_CALL_COUNT: usize = 16;

/// `RequestMetadata` in a form that is copied without an allocation for each label.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListedMetadata {
    pub key_name: String,
    pub created_unix_s: u64,
    /// For `decode_labels`. Empty if the labels are withheld.
    pub labels: Bytes,
    first_choice_id: Option<RequestId>,
    /// `None` in store format 3 or earlier.
    key_generation: Option<u32>,
}

impl ListedMetadata {
    pub(crate) fn new(metadata: &RequestMetadata, state: &State) -> Self {
        let (key_name, key_generation) = match &state.resuming_key {
            Some(key) => (key.name.clone(), Some(key.generation)),
            None => (metadata.key_name.clone(), state.released_count.and(Some(metadata.key_generation))),
        };
        Self {
            key_name,
            created_unix_s: metadata.created_unix_s,
            labels: encode_value(&metadata.labels).into(),
            first_choice_id: metadata.get_first_choice_id(),
            key_generation,
        }
    }

    /// Returns (name, value) of each label, ordered by name.
    pub fn decode_labels(&self) -> Vec<(&str, &str)> {
        postcard::from_bytes_exact(&self.labels).unwrap_or_default()
    }

    /// Returns whether store format 1 or 2 saved the request, without a key name or a creation time, and it has no
    /// `ResumingKey`.
    pub fn is_key_unknown(&self) -> bool {
        self.created_unix_s == 0 && self.key_name.is_empty()
    }
}

/// What a listing says about one request. It has no prompt and no output.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestListing {
    pub id: RequestId,
    pub owner: Owner,
    pub metadata: ListedMetadata,
    /// Increases with the time of admission.
    pub order: (u64, u64),
    /// `Failed(Deleted)` if store format 4 began its erasure.
    pub status: RequestStatus,
    pub prompt_token_count: u32,
    /// The tokens of a scored prompt, which both other counts include.
    pub forced_token_count: u32,
    pub token_count: u32,
}

impl RequestListing {
    pub(crate) fn new(id: RequestId, body: &Body, state: &State, token_count: u32) -> Self {
        Self {
            id,
            owner: body.request.owner,
            metadata: ListedMetadata::new(&body.request.metadata, state),
            order: (body.order.epoch_counter, body.order.sequence),
            status: state.get_status(),
            prompt_token_count: body.request.count_prompt_tokens(),
            forced_token_count: body.request.sampling.forced_token_ids.len() as u32,
            token_count,
        }
    }
}

impl State {
    pub(crate) fn get_status(&self) -> RequestStatus {
        match self.phase.clone() {
            _ if self.is_tombstone() => RequestStatus::Failed(RequestError::Deleted),
            Phase::Running(_) | Phase::Interrupted { .. } if self.is_cancelling => RequestStatus::Cancelling,
            Phase::Running(_) => RequestStatus::Running,
            Phase::Interrupted { last_delivered_index } => RequestStatus::Interrupted { last_delivered_index },
            Phase::Completed(reason) => RequestStatus::Completed(reason),
            Phase::Failed(error) => RequestStatus::Failed(error),
            Phase::Deleted | Phase::Marker(_) | Phase::Object(_) => RequestStatus::Failed(RequestError::Deleted),
        }
    }
}

/// The generation of an owner's keys that began when all its earlier keys were revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GenerationLimit {
    /// An exclusive upper bound on `RequestMetadata::key_generation`.
    pub generation: u32,
    /// The creation of its first key. It is the exclusive upper bound for a request that has no saved generation.
    pub started_unix_s: u64,
}

impl GenerationLimit {
    fn includes_request(&self, metadata: &ListedMetadata) -> bool {
        match metadata.key_generation {
            Some(generation) => generation < self.generation,
            None => metadata.created_unix_s < self.started_unix_s,
        }
    }
}

/// Which listings of a result have their labels.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LabelSelection {
    #[default]
    All,
    None,
}

/// A request matches if it meets every condition. The default matches all requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RequestFilter {
    /// Any of these, or any request if it is empty. The ID of choice 0 also selects the later choices of its call.
    pub ids: Vec<RequestId>,
    pub owner: Option<Owner>,
    /// Any of these identities, or any if it is empty. The name of a gateway's key includes all users of the gateway.
    pub identities: Vec<String>,
    /// If set, each request with an unknown key whose owner is none of these belongs to a gateway.
    /// See `attribute_gateway_requests`.
    pub non_gateway_owners: Option<Vec<Owner>>,
    /// `identities` includes each gateway that has ever had a key.
    pub has_every_gateway: bool,
    /// By key name. Other names have no limit.
    pub key_generation_limits: BTreeMap<String, GenerationLimit>,
    pub labels: BTreeMap<String, String>,
    /// Only queued and generating requests. The leader lists these without reading its store.
    pub is_running_only: bool,
    /// `execute_action` sets this. Every member first erases its damaged files, which may hold further matches.
    pub is_for_deletion: bool,
    pub label_selection: LabelSelection,
    /// Limits each reply of the leader, for a caller that needs only the first matches.
    pub page_size: Option<usize>,
}

impl RequestFilter {
    fn matches_identity(&self, RequestListing { owner, metadata, .. }: &RequestListing) -> bool {
        let is_match =
            |identity: &String| *identity == metadata.key_name || Owner::from_identity(identity.as_bytes()) == *owner;
        self.identities.is_empty() || self.identities.iter().any(is_match)
    }

    /// Removes the results of `matches_listing` that have an unknown key and may belong to another gateway.
    /// The usage totals name the key of each owner that has sent a request since version 0.5.0.
    pub(crate) async fn attribute_gateway_requests(
        &self,
        backend: &dyn RequestBackend,
        listings: &mut Vec<RequestListing>,
    ) -> Result<(), RequestError> {
        if self.non_gateway_owners.is_none() {
            return Ok(());
        }
        let mut key_names = BTreeMap::new();
        for listing in listings.iter_mut().filter(|listing| listing.metadata.is_key_unknown()) {
            if let Entry::Vacant(entry) = key_names.entry(listing.owner.0) {
                let filter = UsageFilter { owner: Some(listing.owner), days: 0..=UnixDay::MAX };
                entry.insert(backend.list_usage(filter).await?.pop().map(|usage| usage.account.key_name));
            }
            listing.metadata.key_name = key_names[&listing.owner.0].clone().unwrap_or_default();
        }
        listings.retain(|listing| self.has_every_gateway || self.matches_identity(listing));
        Ok(())
    }

    /// `matches_listing`, without the requests that may belong to another gateway.
    pub(crate) fn matches_tombstone(&self, listing: &RequestListing) -> bool {
        self.matches_listing(listing) && (self.has_every_gateway || self.matches_identity(listing))
    }

    pub(crate) fn matches_listing(&self, listing: &RequestListing) -> bool {
        let has_labels = |labels: Vec<(&str, &str)>| {
            self.labels.iter().all(|(name, value)| {
                let saved = labels.binary_search_by_key(&name.as_str(), |label| label.0).map(|index| labels[index].1);
                saved.is_ok_and(|saved| {
                    saved == value || saved.starts_with(HASH_PREFIX) && saved == hash_label_value(value)
                })
            })
        };
        self.matches_without_labels(listing) && (self.labels.is_empty() || has_labels(listing.metadata.decode_labels()))
    }

    pub(crate) fn get_page_size(&self) -> usize {
        self.page_size.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE)
    }

    fn matches_without_labels(&self, listing: &RequestListing) -> bool {
        let RequestListing { id, owner, metadata, .. } = listing;
        let is_gateway_user = |owners: &Vec<Owner>| metadata.is_key_unknown() && !owners.contains(owner);
        (self.ids.is_empty() || self.ids.iter().any(|&other| other == *id || Some(other) == metadata.first_choice_id))
            && self.owner.is_none_or(|other| other == *owner)
            && (self.matches_identity(listing) || self.non_gateway_owners.as_ref().is_some_and(is_gateway_user))
            && self.key_generation_limits.get(&metadata.key_name).is_none_or(|limit| limit.includes_request(metadata))
    }
}

const OWNER_PREFIX_BYTE_COUNT: usize = 8;

/// Orders requests by a prefix of their owner, then the newest first, and then by ID. The store's index saves it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ListingPosition(#[serde(with = "serde_bytes")] pub [u8; 40]);

impl ListingPosition {
    pub const FIRST: Self = Self([0; _]);

    pub fn new(owner: &Owner, (epoch_counter, sequence): (u64, u64), id: RequestId) -> Self {
        let fields =
            [Self::get_owner_prefix(owner), &(!epoch_counter).to_be_bytes(), &(!sequence).to_be_bytes(), &id.0];
        Self(fields.concat().try_into().expect("the fields have 40 bytes"))
    }

    pub fn from_body(id: RequestId, body: &Body) -> Self {
        Self::new(&body.request.owner, (body.order.epoch_counter, body.order.sequence), id)
    }

    /// Objects are listed across owners.
    pub fn from_object(order: (u64, u64), id: RequestId) -> Self {
        Self::new(&Owner([0; 32]), order, id)
    }

    pub fn from_listing(listing: &RequestListing) -> Self {
        Self::new(&listing.owner, listing.order, listing.id)
    }

    pub fn get_owner_prefix(owner: &Owner) -> &[u8] {
        &owner.0[..OWNER_PREFIX_BYTE_COUNT]
    }

    pub fn get_id(&self) -> RequestId {
        RequestId(*self.0.last_chunk().expect("40 bytes hold 16"))
    }

    /// The last position has no next one, and stays.
    pub fn get_next(mut self) -> Self {
        if let Some(index) = self.0.iter().rposition(|&byte| byte != u8::MAX) {
            self.0[index] += 1;
            self.0[index + 1..].fill(0);
        }
        self
    }

    pub fn get_previous(self) -> Self {
        let invert = |position: Self| Self(position.0.map(|byte| !byte));
        invert(invert(self).get_next())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ListingPage {
    /// In the order of their positions.
    pub listings: Vec<RequestListing>,
    /// The `after` of the next page, or `None` for the last page.
    pub continues_after: Option<ListingPosition>,
}

impl ListingPage {
    /// Takes the matches of `filter` up to `continues_after`, in order. The page ends earlier if they exceed its limits.
    pub fn from_matches(
        filter: &RequestFilter,
        listings: impl Iterator<Item = RequestListing>,
        continues_after: Option<ListingPosition>,
    ) -> Self {
        let (mut page, mut label_byte_count) = (Self { listings: Vec::new(), continues_after }, 0);
        for mut listing in listings {
            if page.listings.len() == filter.get_page_size() || label_byte_count >= MAX_PAGE_LABEL_BYTE_COUNT {
                page.continues_after = page.listings.last().map(ListingPosition::from_listing);
                break;
            }
            if filter.label_selection == LabelSelection::None {
                listing.metadata.labels = Bytes::new();
            }
            label_byte_count += listing.metadata.labels.len();
            page.listings.push(listing);
        }
        page
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestAction {
    List,
    /// Applies only to requests that are running or interrupted.
    Cancel,
    Delete,
}

impl RequestAction {
    pub fn applies_to_status(self, status: &RequestStatus) -> bool {
        match self {
            Self::List => *status != RequestStatus::Failed(RequestError::Deleted),
            Self::Cancel => matches!(status, RequestStatus::Running | RequestStatus::Interrupted { .. }),
            Self::Delete => true,
        }
    }
}

pub struct ActionResult {
    /// The matching requests as they were before, the newest first.
    pub listings: Vec<RequestListing>,
    /// The nodes that a deletion has not reached. Empty for other actions.
    pub absent_node_names: Vec<String>,
}

impl ActionResult {
    /// Adds the listings of a previous pass, which replace later ones of the same request.
    pub fn add_earlier_listings(&mut self, listings: Vec<RequestListing>) {
        self.listings.splice(..0, listings);
        self.listings.sort_by_key(|listing| (Reverse(listing.order), listing.id));
        self.listings.dedup_by_key(|listing| listing.id);
    }
}

/// Applies `action` to the queued and generating requests that match `filter`, without waiting for the listing of
/// the others, which reads each of them.
pub async fn apply_action_to_running_requests(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<Vec<RequestListing>, RequestError> {
    let filter = RequestFilter { is_running_only: true, is_for_deletion: action == RequestAction::Delete, ..filter };
    apply_to_listed_requests(backend, action, filter).await
}

/// Returns the listings of `execute_action`.
pub async fn apply_action(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<Vec<RequestListing>, RequestError> {
    Ok(execute_action(backend, action, filter).await?.listings)
}

/// Applies `action` to the requests that match `filter`. After an error, some of them may have been changed.
pub async fn execute_action(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<ActionResult, RequestError> {
    let filter = RequestFilter { is_for_deletion: action == RequestAction::Delete, ..filter };
    let running_listings = match action {
        RequestAction::List => Vec::new(),
        _ => apply_action_to_running_requests(backend, action, filter.clone()).await?,
    };
    let listings = apply_to_listed_requests(backend, action, filter.clone()).await?;
    let absent_node_names = match action {
        RequestAction::Delete => backend.delete_expired_requests(filter).await?,
        _ => Vec::new(),
    };
    let mut result = ActionResult { listings, absent_node_names };
    result.add_earlier_listings(running_listings);
    Ok(result)
}

/// Returns the `page_size` newest requests of `owner` that match `filter` and follow the (order, ID) `after`, and whether
/// more follow. Requests from unrelated disks can have equal orders, and are then listed by ID.
pub async fn list_request_page(
    backend: &dyn RequestBackend,
    owner: Owner,
    filter: RequestFilter,
    after: Option<((u64, u64), RequestId)>,
    page_size: usize,
) -> Result<(Vec<RequestListing>, bool), RequestError> {
    let (filter, mut page) =
        (RequestFilter { owner: Some(owner), page_size: Some(page_size + 1), ..filter }, Vec::new());
    let mut add_listing = |listing: RequestListing| {
        page.extend(RequestAction::List.applies_to_status(&listing.status).then_some(listing));
        if page.len() > page_size { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    backend.visit_listings(Arc::new(filter), after.map(|(order, id)| (owner, order, id)), &mut add_listing).await?;
    let has_more = page.len() > page_size;
    page.truncate(page_size);
    Ok((page, has_more))
}

/// `execute_action`, which afterwards fails with `Unavailable` if an absent node may hold further matching requests.
pub async fn apply_action_to_all_matches(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<ActionResult, RequestError> {
    let (ids, could_lack_writes) = (filter.ids.clone(), backend.may_lack_writes());
    let result = execute_action(backend, action, filter).await?;
    let has_all_ids = !ids.is_empty() && ids.iter().all(|&id| result.listings.iter().any(|listing| listing.id == id));
    let is_complete = has_all_ids || !(could_lack_writes || backend.may_lack_writes());
    if is_complete || action == RequestAction::List { Ok(result) } else { Err(RequestError::Unavailable) }
}

async fn apply_to_listed_requests(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<Vec<RequestListing>, RequestError> {
    let mut listings = backend.list_requests(filter).await?;
    listings.retain(|listing| action.applies_to_status(&listing.status));
    let targets: Vec<_> = listings.iter().map(|listing| (listing.owner, listing.id)).collect();
    let apply_to_target = |(owner, id)| async move {
        let result = match action {
            RequestAction::List => Ok(()),
            RequestAction::Cancel => backend.cancel_request(owner, id).await.map(drop),
            RequestAction::Delete => backend.delete_request(owner, id).await.map(drop),
        };
        match result {
            // The request was erased meanwhile, or it is cancelled and only its output cannot be read.
            Err(RequestError::NotFound | RequestError::ModelChanged) => Ok(()),
            result => result,
        }
    };
    stream::iter(targets).map(Ok).try_for_each_concurrent(CONCURRENT_CALL_COUNT, apply_to_target).await?;
    Ok(listings)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Version;

    #[test]
    fn request_without_a_saved_generation_belongs_to_the_key_that_existed_at_its_creation() {
        let limit = GenerationLimit { generation: 1, started_unix_s: 100 };
        for (released_count, created_unix_s, is_expected) in
            [(None, 99, true), (None, 100, false), (Some(0), 101, true)]
        {
            let state = State { released_count, ..State::new(Version::default(), Phase::Running(Default::default())) };
            let metadata = ListedMetadata::new(&RequestMetadata { created_unix_s, ..Default::default() }, &state);
            assert_eq!(limit.includes_request(&metadata), is_expected, "{released_count:?}, {created_unix_s}");
        }
    }
}
