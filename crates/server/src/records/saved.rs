//! Handles the calls that name a saved request, under `/v1/requests` and `/v1/responses`.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use caldera_requests::{
    Owner, RequestAction, RequestError, RequestFilter, RequestId, RequestSnapshot, apply_action, execute_action,
};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::Services;
use crate::access::Caller;
use crate::codec::{ResumePoint, create_codec, locate_event, render_request, render_result};
use crate::delivery::output::Output;
use crate::delivery::resume::{Parameters, parse_index_resume, parse_response_resume};
use crate::delivery::source::{OutputEvent, OutputSource};
use crate::delivery::stream::{StreamOptions, respond_with_events};
use crate::error::ApiError;
use crate::http::headers::accepts_event_stream;
use crate::http::routes::{ServerState, SharedState};
use crate::memory::{MemoryAccount, estimate_rendering_bytes};
use crate::monitoring::trace::CallStart;

/// The request that a path names.
pub struct RequestPath {
    caller: Caller,
    owner: Owner,
    id: RequestId,
    /// The path is under `/v1/responses`, whose calls return the bare result.
    is_response: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for RequestPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let caller = Caller::from_parts(parts)?.clone();
        let owner = caller.get_owner(&parts.headers)?;
        let id: Result<Path<String>, PathRejection> = Path::from_request_parts(parts, state).await;
        let is_response = parts.uri.path().starts_with("/v1/responses/");
        Ok(Self { caller, owner, id: id.map_err(|_| RequestError::NotFound)?.parse()?, is_response })
    }
}

impl RequestPath {
    async fn render_snapshot(&self, state: &Arc<ServerState>, snapshot: RequestSnapshot) -> Result<Response, ApiError> {
        let render_response = |output: &Output| render_result(std::slice::from_ref(output));
        let render: fn(&Output) -> Box<RawValue> = if self.is_response { render_response } else { render_request };
        state.render_snapshot(MemoryAccount::new(&self.caller, self.owner), snapshot, render).await
    }

    async fn open_stream(
        self,
        state: Arc<ServerState>,
        headers: &HeaderMap,
        options: StreamOptions,
    ) -> Result<Response, ApiError> {
        let source = self.open_source(&state, headers, options.resume_point.token_index).await?;
        Ok(respond_with_events(state, vec![source], options))
    }

    async fn open_source(
        &self,
        state: &Arc<ServerState>,
        headers: &HeaderMap,
        token_index: Option<u32>,
    ) -> Result<OutputSource, ApiError> {
        let (start, backend) = (CallStart::new(headers), &state.get_services()?.backend);
        let stream = backend.open_stream(self.owner, self.id, token_index, state.get_admission()).await?;
        let account = MemoryAccount::new(&self.caller, self.owner);
        let charge = state.get_memory().charge_streams(&account, std::slice::from_ref(&stream))?;
        self.caller.attribute_resumed_request(&**backend, self.owner, self.id).await;
        OutputSource::new(state, &self.caller, start, stream, charge)
    }

    async fn find_resume_point(&self, state: &ServerState, sequence_number: u64) -> Result<ResumePoint, ApiError> {
        let (snapshot, _permit) = state.load_snapshot(self.owner, self.id, estimate_rendering_bytes).await?;
        let job =
            move |services: &Services| locate_event(&Output::from_snapshot(&services.text, snapshot)?, sequence_number);
        state.run_job(false, job).await
    }

    /// Follows the request until it has the event of `sequence_number`, whose token a crash has lost, or has finished.
    async fn wait_for_event(
        &self,
        state: &Arc<ServerState>,
        headers: &HeaderMap,
        sequence_number: u64,
    ) -> Result<OutputSource, ApiError> {
        let mut source = self.open_source(state, headers, None).await?;
        let previous_event = ResumePoint { sequence_number: sequence_number.checked_sub(1), ..ResumePoint::default() };
        let mut codec = create_codec(Arc::clone(&source.request), previous_event);
        codec.encode_start();
        loop {
            match source.receive_event().await {
                Some(OutputEvent::Token(token)) if codec.encode_token(&token).is_empty() => {}
                Some(OutputEvent::Queued(_) | OutputEvent::Progress { .. }) => {}
                Some(OutputEvent::Failed(error)) => return Err(error),
                _ => return Ok(source),
            }
        }
    }

    /// Resumes after an event that is beyond the saved tokens. The headers wait until its token index is known.
    async fn resume_after_lost_event(
        self,
        state: Arc<ServerState>,
        headers: &HeaderMap,
        sequence_number: u64,
    ) -> Result<Response, ApiError> {
        let regeneration = self.wait_for_event(&state, headers, sequence_number);
        // The source keeps the request running until the client's own stream is open.
        let _source = timeout(state.max_header_delay, regeneration).await.map_err(|_| RequestError::Unavailable)??;
        let resume_point = self.find_resume_point(&state, sequence_number).await?;
        if resume_point.is_beyond_saved_tokens {
            return Err(RequestError::Unavailable.into());
        }
        self.open_stream(state, headers, StreamOptions { resume_point, has_event_ids: false }).await
    }

    /// Returns the filter for all choices of the call that this ID names, unless `result` denies that it has a later one.
    /// Later choices can outlive choice 0, and must be found also when that cannot be read.
    fn create_call_filter(&self, result: Result<bool, RequestError>) -> Result<Option<RequestFilter>, RequestError> {
        let may_have_later_choices = match result {
            Err(RequestError::ModelChanged | RequestError::NotFound) => true,
            result => result?,
        };
        let filter = RequestFilter { ids: vec![self.id], owner: Some(self.owner), ..RequestFilter::default() };
        Ok(may_have_later_choices.then_some(filter))
    }
}

pub async fn resume_request(
    State(state): SharedState,
    target: RequestPath,
    headers: HeaderMap,
    Query(query): Parameters,
) -> Result<Response, ApiError> {
    let Some(resume_point) = parse_index_resume(&query, &headers)? else {
        // An `EventSource` reconnects to the same URL, until it gets this status.
        return Ok(StatusCode::NO_CONTENT.into_response());
    };
    let has_event_ids = accepts_event_stream(&headers);
    target.open_stream(state, &headers, StreamOptions { resume_point, has_event_ids }).await
}

/// With `stream=true`, it resumes after the event whose `sequence_number` is `starting_after`.
pub async fn get_response(
    state: SharedState,
    target: RequestPath,
    headers: HeaderMap,
    Query(query): Parameters,
) -> Result<Response, ApiError> {
    let Some(resume_point) = parse_response_resume(&query)? else { return get_request(state, target).await };
    let mut options = StreamOptions { resume_point, has_event_ids: false };
    // An error event names the client's last index, also if the stream fails before its replay has reached that.
    if let Some(sequence_number) = options.resume_point.sequence_number {
        options.resume_point = target.find_resume_point(&state, sequence_number).await?;
        if options.resume_point.is_beyond_saved_tokens {
            let id = target.id;
            let result = target.resume_after_lost_event(state.0, &headers, sequence_number).await;
            return result.map_err(|error| error.with_sequence_number(id, sequence_number));
        }
    }
    target.open_stream(state.0, &headers, options).await
}

pub async fn get_request(State(state): SharedState, target: RequestPath) -> Result<Response, ApiError> {
    let (snapshot, _permit) = state.load_snapshot(target.owner, target.id, estimate_rendering_bytes).await?;
    target.render_snapshot(&state, snapshot).await
}

pub async fn cancel_request(State(state): SharedState, target: RequestPath) -> Result<Response, ApiError> {
    let backend = &*state.get_services()?.backend;
    let mut result = backend.cancel_request(target.owner, target.id).await;
    let may_have_later_choices = result.as_ref().map(|snapshot| snapshot.may_have_later_choices);
    if let Some(filter) = target.create_call_filter(may_have_later_choices.map_err(Clone::clone))? {
        apply_action(backend, RequestAction::Cancel, filter.clone()).await?;
        // Without choice 0, the response describes the first choice that is still saved.
        if matches!(result, Err(RequestError::NotFound))
            && let Some(listing) = backend.list_requests(filter).await?.pop()
        {
            result = backend.get_request(target.owner, listing.id).await;
        }
    }
    let mut snapshot = result?;
    if snapshot.info.presentation.is_empty() {
        snapshot = state.read_cancelled_request(target.owner, snapshot.info.id).await?;
    }
    let (snapshot, _permit) = state.admit_snapshot(target.owner, snapshot, estimate_rendering_bytes).await?;
    target.render_snapshot(&state, snapshot).await
}

pub async fn delete_request(State(state): SharedState, target: RequestPath) -> Result<Json<Value>, ApiError> {
    let backend = &*state.get_services()?.backend;
    let filter = target.create_call_filter(backend.may_have_later_choices(target.owner, target.id).await)?;
    let absent_node_names = if let Some(filter) = filter {
        let result = execute_action(backend, RequestAction::Delete, filter).await?;
        result.listings.first().ok_or(RequestError::NotFound)?;
        result.absent_node_names
    } else {
        backend.delete_request(target.owner, target.id).await?
    };
    let object = if target.is_response { "response" } else { "request" };
    Ok(Json(json!({"id": target.id.to_string(), "object": object, "deleted": true, "absent_nodes": absent_node_names})))
}
