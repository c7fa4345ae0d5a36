//! Keeps a long call without `stream` from timing out in its client, which would send it again.

use std::io;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use caldera_requests::RequestId;
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::time::timeout;

use crate::codec::render_anthropic_error;
use crate::delivery::stream::UNBUFFERED_HEADER;
use crate::error::{ApiError, create_id_headers};
use crate::parse::Endpoint;

/// Returns the response of `result`, if that is ready within `header_delay`. Otherwise it returns status 200 then, with
/// a body that has a space every `keep_alive_interval` before the JSON.
///
/// An error after that time is written as the body, which is then aborted, so that no client takes it for a result.
pub async fn respond_with_result(
    endpoint: Endpoint,
    id: RequestId,
    header_delay: Duration,
    keep_alive_interval: Duration,
    result: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
) -> Result<Response, ApiError> {
    let mut result = Box::pin(result);
    if let Ok(response) = timeout(header_delay, &mut result).await {
        return response;
    }
    let pieces = stream::unfold(Some(result), move |result| async move {
        let mut result = result?;
        Some(match timeout(keep_alive_interval, &mut result).await {
            Err(_) => (Body::from(" "), Some(result)),
            Ok(Ok(response)) => (response.into_body(), None),
            Ok(Err(error)) => (create_aborted_body(endpoint, &error), None),
        })
    });
    let headers = [(CONTENT_TYPE.as_str(), "application/json"), UNBUFFERED_HEADER];
    Ok((headers, create_id_headers(id), Body::from_stream(pieces.flat_map(Body::into_data_stream))).into_response())
}

fn create_aborted_body(endpoint: Endpoint, error: &ApiError) -> Body {
    let body =
        if endpoint == Endpoint::Messages { render_anthropic_error(error) } else { json!({"error": error.to_json()}) };
    let (json, code) = (Bytes::from(body.to_string()), error.code);
    let abort = async move {
        // The connection writes its buffer only while the body is pending.
        tokio::task::yield_now().await;
        Err(io::Error::other(code))
    };
    Body::from_stream(stream::iter([Ok(json)]).chain(stream::once(abort)))
}
