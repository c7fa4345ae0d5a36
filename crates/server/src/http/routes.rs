//! The router, the state that its handlers share, and the handlers of the status.

use std::io;
use std::sync::{Arc, Mutex, Once, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderName, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use caldera_grammar::limit_compiler_memory;
use caldera_requests::{Admission, CallMemoryLimits, MAX_HOLD_DURATION, RequestError, RequestId, RequestSnapshot};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::access::guard::guard_request;
use crate::access::{AccessPolicy, Caller};
use crate::delivery::output::Output;
use crate::delivery::resume::{RESPONSE_ROUTE, STREAM_ROUTE};
use crate::error::{ApiError, REQUEST_ID_HEADER, create_id_headers};
use crate::http::body::discard_request;
use crate::http::pages;
use crate::memory::{BufferCharge, CallMemory, MemoryAccount};
use crate::monitoring::metrics::{self, HttpMetrics};
use crate::parse::Endpoint;
use crate::records::listing::{delete_requests, list_requests};
use crate::records::saved::{cancel_request, delete_request, get_request, get_response, resume_request};
use crate::records::usage::list_usage;
use crate::submission::submit::create_request;
use crate::submission::tokenize::{count_input_tokens, describe_tokenizer, detokenize_tokens, tokenize_prompt};
use crate::submission::workers::{FairWorkerPool, OwnerGuard, Priority, WorkerPool};
use crate::{GroupView, KeyRing, NodeMode, ServerOptions, Services};

const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(5);
pub const HEALTH_PATH: &str = "/health";
/// With two, one very large prompt does not hold up every other document.
const LOW_PRIORITY_THREAD_COUNT: usize = 2;
/// A longer output is rendered at low priority.
const MAX_SMALL_TOKEN_COUNT: usize = 2048;

/// What a call uses from its start to its end. A new configuration creates a new one.
pub struct ServerState {
    resources: Arc<ServerResources>,
    services: Arc<OnceLock<Services>>,
    pub keep_alive_interval: Duration,
    pub max_header_delay: Duration,
    pub access: AccessPolicy,
    pub max_output_token_count: u32,
    served_model_name: Option<String>,
    /// See `apply_buffer_limits`. Each configuration has its own plan.
    memory_update: Once,
}

impl std::ops::Deref for ServerState {
    type Target = ServerResources;

    fn deref(&self) -> &ServerResources {
        &self.resources
    }
}

/// What all configurations of one process share.
pub struct ServerResources {
    pub group: Arc<dyn GroupView>,
    pub metrics: HttpMetrics,
    /// Has the largest limits until the node has planned its memory.
    memory: Mutex<Arc<CallMemory>>,
    small_job_workers: WorkerPool,
    large_job_workers: WorkerPool,
    /// For calls that compile a grammar, which can take seconds.
    pub grammar_workers: FairWorkerPool,
    pub start_unix_s: u64,
}

pub type SharedState = State<Arc<ServerState>>;

impl ServerState {
    pub fn new(
        options: &ServerOptions,
        keys: Arc<KeyRing>,
        group: Arc<dyn GroupView>,
        services: Arc<OnceLock<Services>>,
    ) -> io::Result<Self> {
        let resources = ServerResources {
            group,
            metrics: HttpMetrics::default(),
            small_job_workers: WorkerPool::new("api-small-jobs", 1, Priority::Normal)?,
            large_job_workers: WorkerPool::new("api-large-jobs", LOW_PRIORITY_THREAD_COUNT, Priority::Low)?,
            grammar_workers: FairWorkerPool::new(WorkerPool::new(
                "api-grammars",
                LOW_PRIORITY_THREAD_COUNT,
                Priority::Low,
            )?),
            memory: Mutex::new(Arc::new(CallMemory::new(CallMemoryLimits::new(usize::MAX)))),
            start_unix_s: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()),
        };
        Ok(Self::with_resources(Arc::new(resources), options, AccessPolicy::new(options, keys)?, services))
    }

    pub fn create_successor(&self, options: &ServerOptions, services: Services) -> Self {
        Self::with_resources(
            Arc::clone(&self.resources),
            options,
            self.access.create_successor(options),
            Arc::new(services.into()),
        )
    }

    fn with_resources(
        resources: Arc<ServerResources>,
        options: &ServerOptions,
        access: AccessPolicy,
        services: Arc<OnceLock<Services>>,
    ) -> Self {
        Self {
            resources,
            services,
            keep_alive_interval: options.keep_alive_interval,
            max_header_delay: options.max_header_delay,
            access,
            max_output_token_count: options.max_output_token_count,
            served_model_name: options.model_name.clone(),
            memory_update: Once::new(),
        }
    }

    /// Sets the limits on the memory of calls to those of the node's current plan.
    pub fn apply_buffer_limits(&self) {
        if !self.memory_update.is_completed()
            && let Some(limits) = self.group.get_request_memory().map(CallMemoryLimits::new)
        {
            self.memory_update.call_once(|| {
                let mut memory = self.memory.lock().unwrap_or_else(PoisonError::into_inner);
                if memory.limits != limits {
                    *memory = Arc::new(memory.create_successor(limits));
                }
                limit_compiler_memory(limits.compiler_byte_count);
            });
        }
        if let Some(Services { text, context_length, .. }) = self.services.get() {
            text.limit_text_size(self.get_memory().compute_text_limit(*context_length));
        }
    }

    pub fn get_memory(&self) -> Arc<CallMemory> {
        Arc::clone(&self.memory.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn get_services(&self) -> Result<&Services, ApiError> {
        Ok(self.services.get().ok_or(RequestError::Unavailable)?)
    }

    pub fn get_model_name(&self) -> Result<&str, ApiError> {
        Ok(self.served_model_name.as_ref().unwrap_or(&self.get_services()?.model_name))
    }

    /// Runs `job` on a worker thread. One that is not small runs at low priority.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_small: bool,
        job: impl FnOnce(&Services) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (workers, services) =
            (if is_small { &self.small_job_workers } else { &self.large_job_workers }, Arc::clone(&self.services));
        workers.run(move || job(services.get().ok_or(RequestError::Unavailable)?)).await
    }

    /// Like `run_job`, for a job that compiles a grammar. `guard` is from `grammar_workers`.
    pub async fn run_grammar_job<T: Send + 'static>(
        &self,
        guard: OwnerGuard,
        job: impl FnOnce(&Services) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let services = Arc::clone(&self.services);
        self.grammar_workers.run_job(guard, move || job(services.get().ok_or(RequestError::Unavailable)?)).await
    }

    /// Runs `render` on a worker thread, and responds with its result.
    pub async fn render_output(
        &self,
        account: MemoryAccount,
        id: RequestId,
        token_count: usize,
        render: impl FnOnce(&Services) -> Result<Box<RawValue>, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        match self.render_json(account, token_count <= MAX_SMALL_TOKEN_COUNT, render).await {
            Ok(response) => Ok((create_id_headers(id), response).into_response()),
            Err(error) => Err(error.with_position(id, -1)),
        }
    }

    /// Like `run_job`, for a response whose size depends on saved requests.
    pub async fn render_json(
        &self,
        account: MemoryAccount,
        is_small: bool,
        render: impl FnOnce(&Services) -> Result<Box<RawValue>, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let buffers = Arc::clone(&self.get_memory().buffers);
        // The worker charges the result before it renders the next one.
        let render_bytes = move |services: &Services| {
            let json: Box<str> = render(services)?.into();
            let charge = buffers.charge_bytes(&account, json.len()).map_err(|error| error.into_result_error())?;
            Ok(BufferCharge::attach_to_bytes(charge.into(), json.into_boxed_bytes().into()))
        };
        let bytes = self.run_job(is_small, render_bytes).await?;
        let (length_header, body) = ([(CONTENT_LENGTH, bytes.len())], Body::from(bytes));
        Ok(([(CONTENT_TYPE, "application/json")], length_header, body).into_response())
    }

    pub async fn render_snapshot(
        &self,
        account: MemoryAccount,
        snapshot: RequestSnapshot,
        render: fn(&Output) -> Box<RawValue>,
    ) -> Result<Response, ApiError> {
        let (id, token_count) = (snapshot.info.id, snapshot.tokens.len());
        self.render_output(account, id, token_count, move |services| {
            Ok(render(&Output::from_snapshot(&services.text, snapshot)?))
        })
        .await
    }

    pub fn get_admission(&self) -> Admission {
        if self.group.is_draining() { Admission::Draining } else { Admission::Open }
    }

    /// `is_retry` says that the call may only join a saved request, which a drain allows.
    pub fn check_readiness(&self, is_retry: bool) -> Result<(), RequestError> {
        if self.group.is_draining() && !is_retry {
            return Err(RequestError::Draining);
        }
        // The guard has admitted the call before this mode began, and the request service waits for a route.
        let is_in_transition = || {
            matches!(self.group.get_node_mode(), NodeMode::ChangingEpoch | NodeMode::Forwarding | NodeMode::Departing)
        };
        // An epoch can end or start between two of these reads.
        if (self.group.is_serving() || is_in_transition() || self.group.is_serving()) && !self.access.keys.is_stale() {
            Ok(())
        } else {
            Err(RequestError::Unavailable)
        }
    }

    fn describe_model(&self) -> Result<Value, ApiError> {
        let (max_length, model_name) = (self.get_usable_context_length()?, self.get_model_name()?);
        let image_modality = self.get_services()?.text.get_image_config().map(|_| "image");
        Ok(json!({
            "id": model_name, "object": "model", "created": self.start_unix_s, "owned_by": "caldera", "max_model_len": max_length,
            "input_modalities": Vec::from_iter(["text"].into_iter().chain(image_modality)),
        }))
    }
}

pub fn create_router(state: Arc<ServerState>) -> Router {
    let create_counter =
        |endpoint| post(move |state, caller, request| count_input_tokens(state, caller, endpoint, request));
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
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(
            [
                REQUEST_ID_HEADER,
                "request-id",
                "x-should-retry",
                crate::parse::OMITTED_TOOLS_HEADER,
                crate::parse::OMITTED_ATTACHMENTS_HEADER,
            ]
            .map(HeaderName::from_static)
            .into_iter()
            .chain([RETRY_AFTER])
            .collect::<Vec<_>>(),
        );
    let add_endpoint = |router: Router<_>, endpoint: Endpoint| {
        router.route(
            endpoint.get_path(),
            post(move |state, caller, request| create_request(state, caller, endpoint, request)),
        )
    };
    (Endpoint::ALL
        .into_iter()
        .fold(pages::create_page_routes(&state.access.peers, &state.access.group_id), add_endpoint))
    .route(RESPONSE_ROUTE, get(get_response).delete(delete_request))
    .route("/v1/responses/{id}/cancel", post(cancel_request))
    .route("/v1/responses/input_tokens", create_counter(Endpoint::Responses))
    .route("/v1/messages/count_tokens", create_counter(Endpoint::Messages))
    .route("/tokenize", post(tokenize_prompt))
    .route("/detokenize", post(detokenize_tokens))
    .route("/tokenizer_info", get(describe_tokenizer))
    .route("/v1/usage", get(list_usage))
    .route("/v1/requests", get(list_requests).delete(delete_requests))
    .route("/v1/requests/{id}", get(get_request).delete(delete_request))
    .route(STREAM_ROUTE, get(resume_request))
    .route("/v1/requests/{id}/cancel", post(cancel_request))
    // The later routes report the node's state, and answer at once.
    .route_layer(axum::middleware::from_fn_with_state(Arc::clone(&state), crate::memory::share_connections))
    .route(
        "/v1/models",
        get(async |state: SharedState| {
            state.describe_model().map(|model| Json(json!({"object": "list", "data": [model]})))
        }),
    )
    .route("/v1/models/{*name}", get(async |state: SharedState| state.describe_model().map(Json)))
    .route("/v1/cluster", get(get_cluster_status))
    .route("/metrics", get(get_metrics))
    .route(HEALTH_PATH, get(get_health))
    .fallback(create_refusal(not_found))
    .method_not_allowed_fallback(create_refusal(wrong_method))
    .layer(middleware::from_fn_with_state(Arc::clone(&state), guard_request))
    .layer(cors)
    .with_state(state)
}

async fn get_cluster_status(State(state): SharedState) -> impl IntoResponse {
    Json(match state.group.get_store_client() {
        Some(client) => client.gather_status().await,
        None => state.group.get_status(),
    })
}

fn check_health(state: &ServerState) -> Result<(), RequestError> {
    state.check_readiness(false)?;
    // A proxy should prefer the members to a node that forwards.
    let is_forwarding = state.group.get_node_mode() == NodeMode::Forwarding;
    let has_no_group = state.group.get_store_client().is_some_and(|client| client.get_members().groups.is_empty());
    if is_forwarding || has_no_group { Err(RequestError::Unavailable) } else { Ok(()) }
}

/// Names what is missing only to a caller who may read `/v1/cluster`.
async fn get_health(State(state): SharedState, caller: Option<Extension<Caller>>) -> Result<Json<Value>, ApiError> {
    let is_authenticated = caller.is_some();
    let (store_client, start) = (state.group.get_store_client(), Instant::now());
    // Calls wait while the store's next epoch gets its first group, so this one does too.
    let readiness = loop {
        let readiness = check_health(&state);
        let is_held = store_client.as_ref().is_some_and(|client| client.has_recent_planned_end());
        if readiness != Err(RequestError::Unavailable) || !is_held || start.elapsed() >= MAX_HOLD_DURATION {
            break readiness;
        }
        tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
    };
    readiness.map_err(ApiError::from).map_err(|error| match caller.and_then(|_| state.group.get_status().problem) {
        Some(message) => ApiError { message, ..error },
        None => error,
    })?;
    // Not part of `check_readiness`, since a retry with an idempotency key needs no disk space.
    if let Some(node_name) = state.group.find_full_node() {
        let node_name = if is_authenticated { node_name } else { "(hidden without a key)".to_owned() };
        return Err(RequestError::DiskFull { node_name }.into());
    }
    Ok(Json(json!({"status": "ok"})))
}

async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    ([(CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode_metrics(&state))
}
