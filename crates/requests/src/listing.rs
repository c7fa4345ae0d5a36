//! Selection of saved requests by ID, owner or label.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::api::{Owner, RequestBackend, RequestError, RequestId, RequestMetadata, RequestStatus};

/// Concurrent calls share their disk syncs.
const CONCURRENT_CALL_COUNT: usize = 16;

/// What a listing says about one request. It has no prompt and no output.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestListing {
    pub id: RequestId,
    pub owner: Owner,
    pub metadata: RequestMetadata,
    /// Increases with the time of admission.
    pub order: (u64, u64),
    pub status: RequestStatus,
    pub prompt_token_count: u32,
    pub token_count: u32,
}

/// A request matches if it meets every condition. The default matches all requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RequestFilter {
    /// Any of these, or any request if it is empty. The ID of choice 0 also selects the later choices of its call.
    pub ids: Vec<RequestId>,
    pub owner: Option<Owner>,
    /// Any of these identities, or any if it is empty. The name of a gateway's key includes all users of the gateway.
    pub identities: Vec<String>,
    pub labels: BTreeMap<String, String>,
}

impl RequestFilter {
    pub(crate) fn matches_listing(&self, listing: &RequestListing) -> bool {
        let RequestMetadata { key_name, labels, .. } = &listing.metadata;
        // A request of format 1 or 2 has no key name.
        let matches_identity =
            |identity: &String| identity == key_name || Owner::from_identity(identity.as_bytes()) == listing.owner;
        let is_later_choice = || listing.metadata.get_first_choice_id().is_some_and(|id| self.ids.contains(&id));
        (self.ids.is_empty() || self.ids.contains(&listing.id) || is_later_choice())
            && self.owner.is_none_or(|owner| owner == listing.owner)
            && self.labels.iter().all(|(name, value)| labels.get(name) == Some(value))
            && (self.identities.is_empty() || self.identities.iter().any(matches_identity))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListingPage {
    pub listings: Vec<RequestListing>,
    /// The `after` of the next page, or `None` for the last page.
    pub continues_after: Option<RequestId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestAction {
    List,
    /// Applies only to requests that are running or interrupted.
    Cancel,
    Delete,
}

/// Applies `action` to the requests that match `filter`, and returns them as they were before, the newest first.
/// After an error, some of them may have been changed.
pub async fn apply_action(
    backend: &dyn RequestBackend,
    action: RequestAction,
    filter: RequestFilter,
) -> Result<Vec<RequestListing>, RequestError> {
    let mut listings = backend.list_requests(filter).await?;
    if action == RequestAction::Cancel {
        listings.retain(|listing| matches!(listing.status, RequestStatus::Running | RequestStatus::Interrupted { .. }));
    }
    let targets: Vec<_> = listings.iter().map(|listing| (listing.owner, listing.id)).collect();
    let apply_to_target = |(owner, id)| async move {
        let result = match action {
            RequestAction::List => Ok(()),
            RequestAction::Cancel => backend.cancel_request(owner, id).await.map(drop),
            RequestAction::Delete => backend.delete_request(owner, id).await,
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
