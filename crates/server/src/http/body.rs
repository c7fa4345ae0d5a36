//! Receives request bodies within the limits on size, memory and time.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use http_body_util::BodyExt;
use tokio::time::timeout;

use crate::error::ApiError;
use crate::http::headers::{expects_continue, is_body_encoded};
use crate::limits::{BODY_TIMEOUT, MAX_BODY_BYTE_COUNT, MAX_SMALL_BODY_BYTE_COUNT};
use crate::memory::{BufferCharge, estimate_value_bytes};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// The body, and its parsed form.
const TEXT_COPY_COUNT: usize = 2;
/// Covers `MAX_VALUE_COUNT` values, and with the size of the body, a `prompt` of token IDs.
const MAX_VALUE_BYTE_COUNT: usize = 24 << 20;
/// With the containers that they name, this many keys take about 64 KiB. Token IDs are parsed without a value for each.
const MAX_EXEMPT_STRING_COUNT: usize = 128;

/// Holds its share of the node's budget until it is dropped.
pub struct BufferedBody {
    bytes: Vec<u8>,
    charge: BufferCharge,
}

impl BufferedBody {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_small(&self) -> bool {
        self.bytes.len() <= MAX_SMALL_BODY_BYTE_COUNT
    }

    /// Returns the memory of the parsed body.
    pub fn estimate_parsed_bytes(&self) -> usize {
        self.bytes.len() + estimate_value_bytes(&self.bytes).min(MAX_VALUE_BYTE_COUNT)
    }

    async fn fill(&mut self, body: &mut Body) -> Result<(), ApiError> {
        while let Some(frame) = body.frame().await {
            let frame =
                frame.map_err(|_| ApiError::invalid_body("incomplete_body", "the body is incomplete".into()))?;
            let data = frame.into_data().unwrap_or_default();
            let byte_count = self.bytes.len() + data.len();
            check_byte_count(byte_count as u64)?;
            self.charge.grow_to(byte_count).map_err(|error| error.into_body_error())?;
            self.bytes.extend_from_slice(&data);
        }
        // A small body with few strings is exempt, so that large ones cannot lock it out. The connection limit bounds it.
        if !self.is_small() || memchr::memchr_iter(b'"', &self.bytes).count() > 2 * MAX_EXEMPT_STRING_COUNT {
            self.charge
                .grow_to(self.bytes.len() + self.estimate_parsed_bytes())
                .map_err(|error| error.into_body_error())?;
        }
        Ok(())
    }
}

/// `charge` grows to cover the body and its parsed form.
pub async fn read_body(mut request: Request, mut charge: BufferCharge) -> Result<BufferedBody, ApiError> {
    // A body with a known length is refused before its upload, so that concurrent uploads do not all fail halfway.
    let byte_count = request.body().size_hint().lower().min(MAX_BODY_BYTE_COUNT as u64) as usize;
    let charge_body = |()| charge.grow_to(TEXT_COPY_COUNT * byte_count).map_err(|error| error.into_body_error());
    if let Err(error) = check_headers(&request).and_then(charge_body) {
        discard_request(request);
        return Err(error);
    }
    let mut buffered = BufferedBody { bytes: Vec::with_capacity(byte_count), charge };
    let error = match timeout(BODY_TIMEOUT, buffered.fill(request.body_mut())).await {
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
