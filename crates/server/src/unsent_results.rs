//! Bounds the memory of rendered results that their clients have not read yet.
//!
//! Above the budget, each owner can still have one large result, so no owner's clients delay or displace another's.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use caldera_requests::Owner;

use crate::error::ApiError;

/// A result of at most this size is exempt, since the connection limit bounds it.
const MAX_EXEMPT_BYTE_COUNT: usize = 64 << 10;

struct UnsentResult {
    owner: Owner,
    bytes: Box<[u8]>,
}

/// The connection drops it when it has sent the last byte, or is closed.
struct ResultBuffer(Arc<UnsentResult>);

impl AsRef<[u8]> for ResultBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

pub struct UnsentResults {
    results: Mutex<Vec<Weak<UnsentResult>>>,
    max_byte_count: usize,
}

impl UnsentResults {
    pub fn new(max_byte_count: usize) -> Self {
        Self { results: Mutex::default(), max_byte_count }
    }

    pub fn create_body(&self, owner: Owner, bytes: Box<[u8]>) -> Result<Body, ApiError> {
        if bytes.len() <= MAX_EXEMPT_BYTE_COUNT {
            return Ok(Bytes::from(bytes).into());
        }
        let mut results = self.results.lock().unwrap_or_else(PoisonError::into_inner);
        results.retain(|result| result.strong_count() > 0);
        let held_results = Vec::from_iter(results.iter().filter_map(Weak::upgrade));
        let byte_count = held_results.iter().map(|result| result.bytes.len()).sum::<usize>() + bytes.len();
        if byte_count > self.max_byte_count && held_results.iter().any(|result| result.owner == owner) {
            let message = "this node buffers too many unread results; finish reading your others, and then retry";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_results", message));
        }
        let result = Arc::new(UnsentResult { owner, bytes });
        results.push(Arc::downgrade(&result));
        Ok(Bytes::from_owner(ResultBuffer(result)).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_budget_refuses_only_large_results_of_an_owner_with_an_unread_one() {
        const LARGE_BYTE_COUNT: usize = MAX_EXEMPT_BYTE_COUNT + 1;
        let results = UnsentResults::new(2 * LARGE_BYTE_COUNT);
        let create_body = |owner, byte_count| results.create_body(Owner([owner; 32]), vec![0; byte_count].into());
        let bodies = [(); 2].map(|()| create_body(0, LARGE_BYTE_COUNT).unwrap());
        assert!(create_body(0, LARGE_BYTE_COUNT).is_err_and(|error| error.is_retryable()));
        assert!(create_body(0, MAX_EXEMPT_BYTE_COUNT).is_ok() && create_body(1, LARGE_BYTE_COUNT).is_ok());
        drop(bodies);
        assert!(create_body(0, 3 * LARGE_BYTE_COUNT).is_ok());
    }
}
