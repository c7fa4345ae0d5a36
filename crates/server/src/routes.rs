//! The router, its guard and its handlers.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, MatchedPath, Path, Query, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use caldera_requests::{Admission, Owner, RequestError, RequestId, RequestSnapshot, RequestStatus, RequestStream};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::access::{AccessPolicy, Caller, get_identifier};
use crate::body::{discard_request, read_body};
use crate::error::{ApiError, REQUEST_ID_HEADER, format_request_id};
use crate::limits::MAX_BUFFERED_BYTE_COUNT;
use crate::listing::{delete_requests, list_requests};
use crate::metrics::{self, HttpMetrics};
use crate::next_turn::prefill_after_reply;
use crate::parse::Endpoint;
use crate::prepare::{PreparedRequest, Submission, prepare_request};
use crate::render::render_snapshot;
use crate::stream::{EventSource, respond_with_completion, respond_with_events};
use crate::workers::{Priority, WorkerPool};
use crate::{GroupView, KeyRing, ServerOptions, Services, pages};

const HEALTH_PATH: &str = "/health";
/// With two, one very large prompt does not hold up every other document.
const LOW_PRIORITY_THREAD_COUNT: usize = 2;
/// A longer output is rendered at low priority.
const MAX_SMALL_TOKEN_COUNT: usize = 2048;

pub struct ServerState {
    pub group: Arc<dyn GroupView>,
    services: Arc<OnceLock<Services>>,
    pub metrics: HttpMetrics,
    pub keep_alive_interval: Duration,
    pub access: AccessPolicy,
    body_budget: Arc<Semaphore>,
    small_job_workers: WorkerPool,
    large_job_workers: WorkerPool,
    start_unix_s: u64,
    max_output_token_count: u32,
}

pub type SharedState = State<Arc<ServerState>>;

impl ServerState {
    /// Returns the nodes that a deletion has not reached. They erase their copies before they serve again.
    pub fn list_absent_nodes(&self) -> Vec<String> {
        Vec::from_iter(self.group.get_status().get_excluded_name().map(str::to_owned))
    }

    pub fn new(
        options: &ServerOptions,
        keys: Arc<KeyRing>,
        group: Arc<dyn GroupView>,
        services: Arc<OnceLock<Services>>,
    ) -> io::Result<Self> {
        Ok(Self {
            group,
            services,
            metrics: HttpMetrics::default(),
            keep_alive_interval: options.keep_alive_interval,
            access: AccessPolicy::new(options, keys)?,
            body_budget: Arc::new(Semaphore::new(MAX_BUFFERED_BYTE_COUNT)),
            small_job_workers: WorkerPool::new("api-small-jobs", 1, Priority::Normal)?,
            large_job_workers: WorkerPool::new("api-large-jobs", LOW_PRIORITY_THREAD_COUNT, Priority::Low)?,
            max_output_token_count: options.max_output_token_count,
            start_unix_s: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()),
        })
    }

    pub fn get_services(&self) -> Result<&Services, ApiError> {
        Ok(self.services.get().ok_or(RequestError::Unavailable)?)
    }

    pub fn get_workers(&self, is_small_job: bool) -> &WorkerPool {
        if is_small_job { &self.small_job_workers } else { &self.large_job_workers }
    }

    /// Runs `render` on a worker thread, and responds with its result.
    pub async fn render_output(
        &self,
        id: RequestId,
        token_count: usize,
        render: impl FnOnce() -> Result<Value, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let respond = move || Ok(([(REQUEST_ID_HEADER, format_request_id(id))], Json(render()?)).into_response());
        self.get_workers(token_count <= MAX_SMALL_TOKEN_COUNT).run(respond).await
    }

    async fn respond_with_snapshot(&self, snapshot: RequestSnapshot) -> Result<Response, ApiError> {
        let text_model = Arc::clone(&self.get_services()?.text);
        self.render_output(snapshot.info.id, snapshot.tokens.len(), move || render_snapshot(&text_model, &snapshot))
            .await
    }

    fn get_admission(&self) -> Admission {
        if self.group.is_draining() { Admission::Draining } else { Admission::Open }
    }

    /// `is_retry` says that the call may only join a saved request, which a drain allows.
    fn check_readiness(&self, is_retry: bool) -> Result<(), RequestError> {
        if self.group.is_draining() && !is_retry {
            return Err(RequestError::Draining);
        }
        if self.group.is_serving() && !self.access.keys.is_stale() { Ok(()) } else { Err(RequestError::Unavailable) }
    }

    fn describe_model(&self) -> Result<Value, ApiError> {
        let Services { model_name, context_length, .. } = self.get_services()?;
        let max_length = self.group.get_status().find_kv_token_capacity().unwrap_or(usize::MAX).min(*context_length);
        Ok(
            json!({"id": model_name, "object": "model", "created": self.start_unix_s, "owned_by": "caldera", "max_model_len": max_length}),
        )
    }
}

pub fn create_router(state: Arc<ServerState>) -> Router {
    let create_handler =
        |endpoint| post(move |state, caller, request| create_completion(state, caller, endpoint, request));
    let not_found =
        ApiError::new(StatusCode::NOT_FOUND, "unknown_path", "there is no such endpoint; see /openapi.json");
    let wrong_method =
        ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", "this endpoint needs another HTTP method");
    let create_refusal = |error: ApiError| {
        async move |request: Request| {
            discard_request(request);
            error
        }
    };
    let cors_state = Arc::clone(&state);
    // Credentials are not allowed, so a page needs the key itself to call another node.
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| cors_state.access.is_group_origin(origin)))
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, HeaderName::from_static("idempotency-key")])
        .expose_headers([HeaderName::from_static(REQUEST_ID_HEADER)]);
    pages::create_page_routes(&state.access.peers)
        .route("/v1/completions", create_handler(Endpoint::Completions))
        .route("/v1/chat/completions", create_handler(Endpoint::ChatCompletions))
        .route("/v1/requests", get(list_requests).delete(delete_requests))
        .route("/v1/requests/{id}", get(get_request).delete(delete_request))
        .route("/v1/requests/{id}/stream", get(resume_request))
        .route("/v1/requests/{id}/cancel", post(cancel_request))
        .route(
            "/v1/models",
            get(async |state: SharedState| {
                state.describe_model().map(|model| Json(json!({"object": "list", "data": [model]})))
            }),
        )
        .route("/v1/models/{*name}", get(async |state: SharedState| state.describe_model().map(Json)))
        .route("/v1/cluster", get(async |state: SharedState| Json(state.group.get_status())))
        .route("/metrics", get(get_metrics))
        .route(HEALTH_PATH, get(get_health))
        .fallback(create_refusal(not_found))
        .method_not_allowed_fallback(create_refusal(wrong_method))
        .layer(middleware::from_fn_with_state(Arc::clone(&state), guard_request))
        .layer(cors)
        .with_state(state)
}

/// Applies the access policy to every path, and counts the response.
async fn guard_request(State(state): SharedState, mut request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    state.access.reload_keys().await;
    let headers = request.headers();
    // After a start on an empty or old disk, an unknown key may be valid and a known one revoked. No group is serving
    // this node then, so only the routes that answer during an outage use the keys that it has.
    let are_keys_stale = state.access.keys.is_stale();
    let needs_group = route.starts_with("/v1/requests") || route.ends_with("/completions");
    let caller = state.access.check_host_and_origin(headers).and_then(|()| match state.access.authenticate(headers) {
        Err(_) if route == HEALTH_PATH => Ok(None),
        _ if are_keys_stale && needs_group => Err(RequestError::Unavailable.into()),
        Err(_) if are_keys_stale && headers.contains_key(AUTHORIZATION) => Err(RequestError::Unavailable.into()),
        caller => caller.map(Some),
    });
    let mut response = match caller {
        Ok(None) => next.run(request).await,
        Ok(Some(caller)) => {
            let revocation = state.access.watch_revocation(&caller);
            request.extensions_mut().insert(caller);
            // A handler that has a request ID names it in its own error.
            tokio::select! {
                biased;
                response = next.run(request) => response,
                error = revocation => error.into_response(),
            }
        }
        Err(error) => {
            discard_request(request);
            error.into_response()
        }
    };
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    state.metrics.count_response(route, response.status().as_u16());
    tracing::debug!(route, status = response.status().as_u16(), "sent response headers");
    response
}

async fn create_completion(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    endpoint: Endpoint,
    request: Request,
) -> Result<Response, ApiError> {
    let headers = request.headers().clone();
    let body = read_body(request, &state.body_budget).await?;
    let submission = Submission {
        endpoint,
        owner: caller.get_owner(&headers)?,
        key_name: caller.get_key_name(),
        idempotency_key: get_identifier(&headers, "Idempotency-Key")?,
        limits: caller.get_limits(),
        max_output_token_count: state.max_output_token_count,
    };
    state.check_readiness(submission.idempotency_key.is_some())?;
    let worker_state = Arc::clone(&state);
    let workers = state.get_workers(body.is_small());
    let PreparedRequest { mut request, is_streamed, conversation } =
        workers.run(move || prepare_request(worker_state.get_services()?, submission, body.get_bytes())).await?;
    let responds_early = !is_streamed && prefers_async_response(&headers);
    request.is_background |= responds_early;
    let owner = request.owner;
    let mut stream = state.get_services()?.backend.submit(request, state.get_admission()).await?;
    if responds_early {
        return accept_background_request(&state, owner, stream).await;
    }
    if let Some(conversation) = conversation {
        stream = prefill_after_reply(&state, conversation, stream);
    }
    let source = EventSource::new(state, &caller, stream, None);
    if is_streamed { respond_with_events(source) } else { respond_with_completion(source).await }
}

async fn accept_background_request(
    state: &ServerState,
    owner: Owner,
    stream: RequestStream,
) -> Result<Response, ApiError> {
    let RequestStream { info, is_new, events } = stream;
    let snapshot = if is_new {
        RequestSnapshot {
            info,
            status: RequestStatus::Running,
            token_count: 0,
            tokens: Vec::new(),
            cached_token_count: 0,
        }
    } else {
        // The earlier call may not have been a background one, whose request stops when its last stream is closed.
        tokio::spawn(events.count());
        state.get_services()?.backend.get_request(owner, info.id).await?
    };
    Ok((StatusCode::ACCEPTED, state.respond_with_snapshot(snapshot).await?).into_response())
}

/// By RFC 7240, `Prefer` is a list that may span several headers, and each preference may have parameters.
fn prefers_async_response(headers: &HeaderMap) -> bool {
    let lists = headers.get_all("prefer").iter().filter_map(|list| list.to_str().ok());
    let mut names = lists.flat_map(|list| list.split(',')).filter_map(|preference| preference.split(';').next());
    names.any(|name| name.trim().eq_ignore_ascii_case("respond-async"))
}

/// The request that a path under `/v1/requests` names.
struct Target {
    owner: Owner,
    id: RequestId,
}

impl<S: Send + Sync> FromRequestParts<S> for Target {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let caller = parts.extensions.get::<Caller>().ok_or_else(|| ApiError::internal("the caller is unknown"))?;
        let owner = caller.get_owner(&parts.headers)?;
        let id: Result<Path<String>, PathRejection> = Path::from_request_parts(parts, state).await;
        Ok(Self { owner, id: id.map_err(|_| RequestError::NotFound)?.parse()? })
    }
}

async fn resume_request(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Target { owner, id }: Target,
    Query(query): Query<Vec<(String, String)>>,
) -> Result<Response, ApiError> {
    let create_error =
        || ApiError::invalid_parameter("starting_after", "the only query parameter, and an integer of at least -1");
    // Ignoring a misspelled parameter would deliver indexes twice.
    let starting_after = match &query[..] {
        [] => None,
        [(name, index)] if name == "starting_after" => match index.trim() {
            "-1" => None,
            index => Some(index.parse().map_err(|_| create_error())?),
        },
        _ => return Err(create_error()),
    };
    let stream = state.get_services()?.backend.open_stream(owner, id, starting_after, state.get_admission()).await?;
    respond_with_events(EventSource::new(state, &caller, stream, starting_after))
}

async fn get_request(State(state): SharedState, Target { owner, id }: Target) -> Result<Response, ApiError> {
    state.respond_with_snapshot(state.get_services()?.backend.get_request(owner, id).await?).await
}

async fn cancel_request(State(state): SharedState, Target { owner, id }: Target) -> Result<Response, ApiError> {
    state.respond_with_snapshot(state.get_services()?.backend.cancel_request(owner, id).await?).await
}

async fn delete_request(State(state): SharedState, Target { owner, id }: Target) -> Result<Json<Value>, ApiError> {
    state.get_services()?.backend.delete_request(owner, id).await?;
    Ok(Json(
        json!({"id": id.to_string(), "object": "request", "deleted": true, "absent_nodes": state.list_absent_nodes()}),
    ))
}

/// Names what is missing only to a caller who may read `/v1/cluster`.
async fn get_health(State(state): SharedState, caller: Option<Extension<Caller>>) -> Result<Json<Value>, ApiError> {
    let is_authenticated = caller.is_some();
    state.check_readiness(false).map_err(ApiError::from).map_err(|error| {
        match caller.and_then(|_| state.group.get_status().problem) {
            Some(message) => ApiError { message, ..error },
            None => error,
        }
    })?;
    // Not part of `check_readiness`, since a retry with an idempotency key needs no disk space.
    if let Some(node_name) = state.group.find_full_node() {
        let node_name = if is_authenticated { node_name } else { "(hidden without a key)".to_owned() };
        return Err(RequestError::DiskFull { node_name }.into());
    }
    Ok(Json(json!({"status": "ok"})))
}

async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    (
        [(CONTENT_TYPE, metrics::CONTENT_TYPE)],
        state.metrics.encode_with_status(&state.group.get_status(), state.group.find_full_node().is_some()),
    )
}
