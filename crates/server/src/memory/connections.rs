//! Divides the node's connections among the calls of owners and keys, with the shares of `BufferBudget`.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;

use super::{BufferBudget, BufferCharge, MAX_EXEMPT_BYTE_COUNT, MemoryAccount};
use crate::access::Caller;
use crate::error::ApiError;
use crate::http::body::discard_request;
use crate::http::listener::compute_connection_limit;
use crate::http::routes::SharedState;

/// What stands for one call in the budget, which exempts anything smaller.
const CALL_BYTE_COUNT: usize = MAX_EXEMPT_BYTE_COUNT + 1;
/// One in this many connections is reserved for cancellations and deletions.
const RESERVE_DIVISOR: usize = 16;

#[derive(Clone)]
pub struct ConnectionShares {
    calls: Arc<BufferBudget>,
    /// For the cancellations and deletions that do not fit in `calls`, since they end the calls that fill it.
    reserve: Arc<BufferBudget>,
}

impl ConnectionShares {
    pub fn new(planned_count: usize) -> Self {
        let shares = Self { calls: BufferBudget::new(0), reserve: BufferBudget::new(0) };
        shares.set_limit(planned_count);
        shares
    }

    pub fn set_limit(&self, planned_count: usize) {
        let connection_count = planned_count.min(compute_connection_limit());
        let reserved_count = connection_count / RESERVE_DIVISOR;
        self.calls.set_limit((connection_count - reserved_count) * CALL_BYTE_COUNT);
        self.reserve.set_limit(reserved_count * CALL_BYTE_COUNT);
    }

    fn charge_call(&self, account: &MemoryAccount, request: &Request) -> Option<BufferCharge> {
        let may_use_reserve = request.method() == Method::DELETE || request.uri().path().ends_with("/cancel");
        let mut budgets = [&self.calls].into_iter().chain(may_use_reserve.then_some(&self.reserve));
        budgets.find_map(|budget| budget.charge_bytes(account, CALL_BYTE_COUNT).ok())
    }
}

/// Runs a call within its owner's share. A streamed body keeps its unit until its end.
pub async fn share_connections(State(state): SharedState, request: Request, next: Next) -> Response {
    // A public page has no caller.
    let Some(caller) = request.extensions().get::<Caller>() else { return next.run(request).await };
    let account = MemoryAccount::from_headers(caller, request.headers());
    let Some(charge) = state.get_memory().connections.charge_call(&account, &request) else {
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
