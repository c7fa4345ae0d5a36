//! Divides the node's connections among the calls of owners and keys, with the shares of `BufferBudget`.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;

use super::{BufferBudget, MAX_EXEMPT_BYTE_COUNT, MemoryAccount};
use crate::access::Caller;
use crate::error::ApiError;
use crate::http::body::discard_request;
use crate::http::listener::compute_connection_limit;
use crate::http::routes::SharedState;

/// What stands for one call in the budget, which exempts anything smaller.
const CALL_BYTE_COUNT: usize = MAX_EXEMPT_BYTE_COUNT + 1;

#[derive(Clone)]
pub struct ConnectionShares(Arc<BufferBudget>);

impl ConnectionShares {
    pub fn new(planned_count: usize) -> Self {
        let shares = Self(BufferBudget::new(0));
        shares.set_limit(planned_count);
        shares
    }

    pub fn set_limit(&self, planned_count: usize) {
        self.0.set_limit(planned_count.min(compute_connection_limit()) * CALL_BYTE_COUNT);
    }
}

/// Runs a call within its owner's share. A streamed body keeps its unit until its end.
pub async fn share_connections(State(state): SharedState, request: Request, next: Next) -> Response {
    // A public page has no caller.
    let Some(caller) = request.extensions().get::<Caller>() else { return next.run(request).await };
    let account = MemoryAccount::from_headers(caller, request.headers());
    let Ok(charge) = state.get_memory().connections.0.charge_bytes(&account, CALL_BYTE_COUNT) else {
        discard_request(request);
        let message =
            "the open calls of this owner fill its share of this node's connections; retry when some have ended";
        return ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too_many_connections", message).into_response();
    };
    let response = next.run(request).await;
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let keep_charge = move |frame| {
        let _ = &charge;
        frame
    };
    response.map(|body| Body::new(body.map_frame(keep_charge)))
}
