//! `GET /v1/requests` and `DELETE /v1/requests`, which select the caller's own requests by label.

use axum::Json;
use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use axum::response::Response;
use caldera_requests::{
    ActionResult, LabelSelection, Owner, RequestAction, RequestFilter, RequestId, RequestListing,
    apply_action_to_all_matches, apply_action_to_running_requests, list_request_page,
};
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::access::Caller;
use crate::codec::encode_json;
use crate::error::ApiError;
use crate::http::routes::{ServerState, SharedState};
use crate::limits::{MAX_LABEL_BYTE_COUNT, MAX_SMALL_BODY_BYTE_COUNT};
use crate::memory::{MemoryAccount, WorkBudget, WorkPermit};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
/// One message of the leader's listings, in transit and decoded.
const SCAN_BYTE_COUNT: usize = 3 << 20;
/// A listing, its JSON, and that of the page.
const LABEL_COPY_COUNT: usize = 3;

type AdmissionOrder = (u64, u64);

/// The query of a call.
pub struct Selection {
    /// Selects the caller's requests that have each `metadata[NAME]=VALUE`.
    filter: RequestFilter,
    owner: Owner,
    account: MemoryAccount,
    other_parameters: Vec<(String, String)>,
}

impl<S: Send + Sync> FromRequestParts<S> for Selection {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Query::<Vec<(String, String)>>(parameters) =
            Query::try_from_uri(&parts.uri).map_err(|_| ApiError::invalid_parameter("query", "URL-encoded"))?;
        let owner = Caller::from_parts(parts)?.get_owner(&parts.headers)?;
        let (mut filter, mut other_parameters) =
            (RequestFilter { owner: Some(owner), ..RequestFilter::default() }, Vec::new());
        for (name, value) in parameters {
            match name.strip_prefix("metadata[").and_then(|rest| rest.strip_suffix(']')) {
                Some(label_name) if filter.labels.contains_key(label_name) => {
                    return Err(ApiError::invalid_parameter("metadata", "given at most once for each name"));
                }
                Some(label_name) => drop(filter.labels.insert(label_name.to_owned(), value)),
                None => other_parameters.push((name, value)),
            }
        }
        let account = MemoryAccount::new(Caller::from_parts(parts)?, owner);
        Ok(Self { filter, owner, account, other_parameters })
    }
}

/// No permit is held while the leader is stalled.
async fn acquire_scan_permit(
    state: &ServerState,
    budget: &WorkBudget,
    owner: Owner,
    byte_count: usize,
) -> Result<WorkPermit, ApiError> {
    state.get_services()?.backend.wait_for_store().await?;
    Ok(budget.acquire_bytes(owner, byte_count).await)
}

pub async fn list_requests(State(state): SharedState, selection: Selection) -> Result<Response, ApiError> {
    let create_cursor_error =
        || ApiError::invalid_parameter("after", "the `next_after` or `last_id` of the previous page");
    let (mut page_size, mut after) = (DEFAULT_PAGE_SIZE, None);
    for (name, value) in selection.other_parameters {
        match name.as_str() {
            "limit" => {
                page_size =
                    (value.trim().parse().ok().filter(|size| (1..=MAX_PAGE_SIZE).contains(size))).ok_or_else(|| {
                        ApiError::invalid_parameter("limit", &format!("an integer from 1 to {MAX_PAGE_SIZE}"))
                    })?;
            }
            "after" => after = Some(value),
            _ => return Err(ApiError::invalid_parameter("query", "made of `metadata[NAME]`, `limit` and `after`")),
        }
    }
    let backend = &*state.get_services()?.backend;
    let byte_count = SCAN_BYTE_COUNT + LABEL_COPY_COUNT * MAX_LABEL_BYTE_COUNT * page_size;
    let _permit = acquire_scan_permit(&state, &state.get_memory().work, selection.owner, byte_count).await?;
    let after = match after {
        Some(cursor) => {
            let (order, id) = parse_cursor(&cursor).ok_or_else(create_cursor_error)?;
            let order = match order {
                Some(order) => order,
                None => backend.find_order(selection.owner, id).await?.ok_or_else(create_cursor_error)?,
            };
            Some((order, id))
        }
        None => None,
    };
    let (page, has_more) = list_request_page(backend, selection.owner, selection.filter, after, page_size).await?;
    let is_small = page.iter().map(|listing| listing.metadata.labels.len()).sum::<usize>() <= MAX_SMALL_BODY_BYTE_COUNT;
    state.render_json(selection.account, is_small, move |_| Ok(render_page(&page, has_more))).await
}

fn render_page(page: &[RequestListing], has_more: bool) -> Box<RawValue> {
    #[derive(Serialize)]
    struct Page {
        object: &'static str,
        /// Encoded one by one, since a `Value` takes many times the memory of its labels.
        data: Vec<Box<RawValue>>,
        last_id: Option<String>,
        next_after: Option<String>,
        has_more: bool,
    }
    let last_id = page.last().map(|listing| listing.id.to_string());
    let next_after = (page.last().filter(|_| has_more))
        .map(|RequestListing { id, order: (epoch_counter, sequence), .. }| format!("{id}.{epoch_counter}.{sequence}"));
    let data = page.iter().map(|listing| encode_json(&render_listing(listing))).collect();
    encode_json(&Page { object: "list", data, last_id, next_after, has_more })
}

/// `cursor` is an ID, optionally with its order.
fn parse_cursor(cursor: &str) -> Option<(Option<AdmissionOrder>, RequestId)> {
    let mut parts = cursor.trim().splitn(3, '.');
    let id: RequestId = parts.next()?.parse().ok()?;
    let order = match parts.next() {
        Some(epoch_counter) => Some((epoch_counter.parse().ok()?, parts.next()?.parse().ok()?)),
        None => None,
    };
    Some((order, id))
}

fn render_listing(listing: &RequestListing) -> Value {
    json!({
        "id": listing.id.to_string(),
        "object": "request",
        "status": listing.status.get_name(),
        "created": (listing.metadata.created_unix_s > 0).then_some(listing.metadata.created_unix_s),
        "metadata": Value::from_iter(listing.metadata.decode_labels()),
        "prompt_tokens": listing.prompt_token_count,
        "last_token_index": i64::from(listing.token_count) - 1,
    })
}

pub async fn delete_requests(State(state): SharedState, selection: Selection) -> Result<Json<Value>, ApiError> {
    let Selection { filter, owner, other_parameters, .. } = selection;
    // Otherwise a misspelled or omitted label would erase all of the caller's requests.
    if filter.labels.is_empty() || !other_parameters.is_empty() {
        return Err(ApiError::invalid_parameter("query", "made of one or more `metadata[NAME]=VALUE`"));
    }
    let filter = RequestFilter { label_selection: LabelSelection::None, ..filter };
    let (backend, memory) = (&*state.get_services()?.backend, state.get_memory());
    let running_listings = {
        let _permit = memory.running_deletions.acquire_bytes(owner, SCAN_BYTE_COUNT).await;
        apply_action_to_running_requests(backend, RequestAction::Delete, filter.clone()).await?
    };
    let _permit = acquire_scan_permit(&state, &memory.deletions, owner, SCAN_BYTE_COUNT).await?;
    let mut result = apply_action_to_all_matches(backend, RequestAction::Delete, filter).await?;
    result.add_earlier_listings(running_listings);
    let ActionResult { listings, absent_node_names } = result;
    let render = |listing: &RequestListing| json!({"id": listing.id.to_string(), "object": "request", "deleted": true});
    Ok(Json(
        json!({"object": "list", "data": listings.iter().map(render).collect::<Value>(), "absent_nodes": absent_node_names}),
    ))
}
