//! Receives request bodies within the limits on size, memory and time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::ApiError;
use crate::http::headers::{expects_continue, is_body_encoded};
use crate::limits::{BODY_TIMEOUT, MAX_BODY_BYTE_COUNT, MAX_SMALL_BODY_BYTE_COUNT};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

/// Holds its share of the node's budget until it is dropped.
#[derive(Default)]
pub struct BufferedBody {
    bytes: Vec<u8>,
    permit: Option<OwnedSemaphorePermit>,
}

impl BufferedBody {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_small(&self) -> bool {
        self.bytes.len() <= MAX_SMALL_BODY_BYTE_COUNT
    }

    async fn fill(&mut self, body: &mut Body, budget: &Arc<Semaphore>) -> Result<(), ApiError> {
        while let Some(frame) = body.frame().await {
            let frame =
                frame.map_err(|_| ApiError::invalid_body("incomplete_body", "the body is incomplete".into()))?;
            self.bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            check_byte_count(self.bytes.len() as u64)?;
            // Small bodies are exempt, so that large ones cannot lock them out. The connection limit bounds them.
            if !self.is_small() {
                self.reserve_bytes(budget)?;
            }
        }
        Ok(())
    }

    fn reserve_bytes(&mut self, budget: &Arc<Semaphore>) -> Result<(), ApiError> {
        let missing_count = self.bytes.len() - self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let permit = Arc::clone(budget).try_acquire_many_owned(missing_count as u32).map_err(|_| {
            ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "too_many_bodies",
                "this node is reading too many large requests",
            )
        })?;
        match &mut self.permit {
            Some(held_permit) => held_permit.merge(permit),
            None => self.permit = Some(permit),
        }
        Ok(())
    }
}

/// `budget` has one permit for each byte.
pub async fn read_body(mut request: Request, budget: &Arc<Semaphore>) -> Result<BufferedBody, ApiError> {
    if let Err(error) = check_headers(&request) {
        discard_request(request);
        return Err(error);
    }
    let mut buffered = BufferedBody::default();
    let error = match timeout(BODY_TIMEOUT, buffered.fill(request.body_mut(), budget)).await {
        Ok(Ok(())) => return Ok(buffered),
        Ok(Err(error)) => error,
        Err(_) => {
            let message = format!("the body did not arrive within {} s", BODY_TIMEOUT.as_secs());
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "body_timeout", message)
        }
    };
    discard_body(request.into_body());
    Err(error)
}

fn check_headers(request: &Request) -> Result<(), ApiError> {
    if is_body_encoded(request.headers()) {
        return Err(ApiError::unsupported_parameter("Content-Encoding", "send the body uncompressed"));
    }
    check_byte_count(request.body().size_hint().lower())
}

fn check_byte_count(byte_count: u64) -> Result<(), ApiError> {
    if byte_count > MAX_BODY_BYTE_COUNT as u64 {
        let message = format!("the body is larger than the limit of {MAX_BODY_BYTE_COUNT} bytes");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(())
}

/// For a request that is refused before its body is read. A client that sent `Expect` has not started its body.
pub fn discard_request(request: Request) {
    if !expects_continue(request.headers()) {
        discard_body(request.into_body());
    }
}

/// Closing a socket with unread data resets the connection, and a client that is still sending would lose the refusal.
fn discard_body(mut body: Body) {
    tokio::spawn(timeout(DISCARD_TIMEOUT, async move { while let Some(Ok(_)) = body.frame().await {} }));
}
