//! Applies the access policy to every path, and finishes every response.

use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{CACHE_CONTROL, CONNECTION, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use caldera_cluster::ClusterStatus;
use caldera_requests::{MAX_HOLD_DURATION, RequestError};

use super::{AccessPolicy, Caller, extract_key};
use crate::NodeMode;
use crate::codec::render_anthropic_error;
use crate::delivery::resume::ResumeCall;
use crate::error::ApiError;
use crate::http::body::discard_request;
use crate::http::pages::is_public_page;
use crate::http::routes::{HEALTH_PATH, ServerState, SharedState};
use crate::parse::Endpoint;

/// These answer without a group, and hold no client data. A monitoring key may use only them.
const STATUS_ROUTES: [&str; 10] = [
    HEALTH_PATH,
    "/metrics",
    CLUSTER_ROUTE,
    "/v1/models",
    "/v1/models/{*name}",
    "/peers.json",
    "/owner.json",
    "/same-owner.json",
    "/openapi.json",
    UNKNOWN_ROUTE,
];
const CLUSTER_ROUTE: &str = "/v1/cluster";
const UNKNOWN_ROUTE: &str = "other";
const UNCONFIRMED_KEYS_MESSAGE: &str = "this node is in no serving group, and too few peers confirm its API keys; retry \
    later or on another node. `caldera status` names the cause";
const UNREACHABLE_STORE_MESSAGE: &str = "this node reaches no majority of the store's nodes, so it cannot confirm its API \
    keys; retry later or on another node. `caldera status` names the cause";
const DEPARTURE_MESSAGE: &str = "this node is drained or stopping; retry, or resume a saved request, on another node";
/// The official SDKs prefer this header to `Retry-After`. Another node can take the call at once.
const DEPARTURE_RETRY_HEADER: (&str, &str) = ("retry-after-ms", "100");
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(5);

fn create_unconfirmed_keys_error(access: &AccessPolicy) -> ApiError {
    let message = if access.keys.has_separate_store() { UNREACHABLE_STORE_MESSAGE } else { UNCONFIRMED_KEYS_MESSAGE };
    ApiError { message: message.into(), ..RequestError::Unavailable.into() }
}

/// Returns `None` for a route that needs no key, if the request has no valid one.
async fn authorize_route(access: &AccessPolicy, route: &str, headers: &HeaderMap) -> Result<Option<Caller>, ApiError> {
    access.check_host_and_origin(headers)?;
    let is_status_route = STATUS_ROUTES.contains(&route);
    if is_status_route && route != HEALTH_PATH && !access.is_key_required() {
        access.keys.wait_for_peer_lists().await;
    }
    // After a start on an empty or old disk, an unknown key may be valid, a known one revoked, and a key required.
    let are_keys_stale = access.keys.is_stale();
    let caller = access.authenticate(headers);
    if route == HEALTH_PATH || is_public_page(route) {
        // A health check never waits. A key only adds the cause to its 503, unless it may have been revoked.
        return Ok(caller.ok().filter(|caller| match caller.0 {
            None => access.keys.is_on_store_node() || route != HEALTH_PATH,
            Some(_) => !access.keys.is_isolated(),
        }));
    }
    let needs_no_key = matches!(caller, Ok(Caller(None)));
    let may_lack_first_key =
        needs_no_key && (!access.keys.is_on_store_node() || access.keys.has_separate_store() && !is_status_route);
    if !may_lack_first_key && (needs_no_key || extract_key(headers).is_none()) {
        return if are_keys_stale && !is_status_route {
            Err(RequestError::Unavailable.into())
        } else {
            caller.map(Some)
        };
    }
    if are_keys_stale || !access.keys.wait_for_current_keys().await {
        return Err(create_unconfirmed_keys_error(access));
    }
    // The key list may have changed during the wait.
    match access.authenticate(headers) {
        Ok(caller) if caller.get_limits().is_monitoring_only && !is_status_route => Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "monitoring_key",
            "this API key may only read the status and the metrics",
        )),
        caller => caller.map(Some),
    }
}

/// The store is unreachable, so the key list may be stale. A caller whom that list admits still learns which nodes are absent.
async fn name_absent_nodes(state: &ServerState, headers: &HeaderMap, error: ApiError) -> ApiError {
    let client = state.group.get_store_client().filter(|_| state.access.authenticate(headers).is_ok());
    let Some(client) = client else { return error };
    let ClusterStatus { nodes, missing_ranks, .. } = client.gather_status().await;
    let names = Vec::from_iter(missing_ranks.iter().filter_map(|&rank| Some(nodes.get(rank)?.name.as_str())));
    if names.is_empty() {
        return error;
    }
    let message = format!("this node reaches no majority of the store's nodes; absent: {}", names.join(", "));
    ApiError { message, ..error }
}

/// `authorize_route`, after which it applies the `NodeMode`.
async fn admit_call(state: &ServerState, route: &str, headers: &HeaderMap) -> Result<Option<Caller>, ApiError> {
    let needs_group = route == HEALTH_PATH || !STATUS_ROUTES.contains(&route) && !is_public_page(route);
    let hold_call = async {
        while needs_group && state.group.get_node_mode() == NodeMode::ChangingEpoch {
            tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(MAX_HOLD_DURATION, hold_call).await;
    let caller = match authorize_route(&state.access, route, headers).await {
        Err(error) if route == CLUSTER_ROUTE && error.message == UNREACHABLE_STORE_MESSAGE => {
            return Err(name_absent_nodes(state, headers, error).await);
        }
        result => result?,
    };
    match state.group.get_node_mode() {
        NodeMode::Departing if needs_group => {
            Err(ApiError { message: DEPARTURE_MESSAGE.into(), ..RequestError::Unavailable.into() })
        }
        NodeMode::Relaying if needs_group && (route != HEALTH_PATH || state.group.get_store_client().is_some()) => {
            Err(RequestError::Unavailable.into())
        }
        _ => Ok(caller),
    }
}

pub async fn guard_request(State(state): SharedState, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or(UNKNOWN_ROUTE, MatchedPath::as_str);
    let (mut parts, body) = request.into_parts();
    let resume_call = ResumeCall::from_parts(route, &mut parts).await;
    let mut request = Request::from_parts(parts, body);
    state.apply_buffer_limits();
    state.access.reload_keys().await;
    let were_keys_stale = state.access.keys.is_stale();
    let mut response = match admit_call(&state, route, request.headers()).await {
        Ok(None) => next.run(request).await,
        Ok(Some(caller @ Caller(None))) if were_keys_stale && STATUS_ROUTES.contains(&route) => {
            request.extensions_mut().insert(caller);
            let response = next.run(request).await;
            // The handler may have read the first heartbeat of a peer with keys.
            if state.access.is_key_required() {
                create_unconfirmed_keys_error(&state.access).into_response()
            } else {
                response
            }
        }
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
    if let Some(error) = resume_call.and_then(|call| call.add_position(response.extensions().get()?)) {
        response = error.into_response();
    }
    if let Some(error) =
        response.extensions_mut().remove::<ApiError>().filter(|_| route.starts_with(Endpoint::Messages.get_path()))
    {
        *response.body_mut() = render_anthropic_error(&error).to_string().into();
        response.headers_mut().remove(axum::http::header::CONTENT_LENGTH);
    }
    if response.status() == StatusCode::SERVICE_UNAVAILABLE && state.group.get_node_mode() == NodeMode::Departing {
        // A retry on a new connection can reach another node.
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        response.headers_mut().insert(DEPARTURE_RETRY_HEADER.0, HeaderValue::from_static(DEPARTURE_RETRY_HEADER.1));
    }
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    state.metrics.count_response(route, response.status().as_u16());
    tracing::debug!(route, status = response.status().as_u16(), "sent response headers");
    response
}
