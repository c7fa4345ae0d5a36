//! Bounds the memory of rendered results that their clients have not read yet.
//!
//! Each API key has its own budget, so its clients affect no other key. One user of a gateway gets only a part of it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use caldera_requests::Owner;

use crate::error::ApiError;

/// A result of at most this size is exempt, since the connection limit bounds it.
const MAX_EXEMPT_BYTE_COUNT: usize = 64 << 10;

#[derive(Clone, PartialEq)]
pub struct ResultAccount {
    pub key_name: String,
    pub owner: Owner,
}

struct UnsentResult {
    account: ResultAccount,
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
    /// For each key. Each owner may use three quarters of it.
    max_byte_count: AtomicUsize,
}

impl UnsentResults {
    pub fn new(max_byte_count: usize) -> Self {
        Self { results: Mutex::default(), max_byte_count: max_byte_count.into() }
    }

    pub fn lower_limit(&self, max_byte_count: usize) {
        self.max_byte_count.fetch_min(max_byte_count, Ordering::Relaxed);
    }

    /// A result that is alone in a budget may exceed it, so that every result can be read.
    pub fn create_body(&self, account: ResultAccount, bytes: Box<[u8]>) -> Result<Body, ApiError> {
        if bytes.len() <= MAX_EXEMPT_BYTE_COUNT {
            return Ok(Bytes::from(bytes).into());
        }
        let mut results = self.results.lock().unwrap_or_else(PoisonError::into_inner);
        results.retain(|result| result.strong_count() > 0);
        let held_results = Vec::from_iter(results.iter().filter_map(Weak::upgrade));
        let exceeds_budget = |is_counted: &dyn Fn(&ResultAccount) -> bool, max_byte_count: usize| {
            let counted_results = held_results.iter().filter(|result| is_counted(&result.account));
            let held_byte_count: usize = counted_results.map(|result| result.bytes.len()).sum();
            held_byte_count > 0 && held_byte_count + bytes.len() > max_byte_count
        };
        let max_byte_count = self.max_byte_count.load(Ordering::Relaxed);
        if exceeds_budget(&|other| other.key_name == account.key_name, max_byte_count)
            || exceeds_budget(&|other| *other == account, max_byte_count / 4 * 3)
        {
            let message = "this node buffers too many unread results of this API key; retry when they are read";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_results", message));
        }
        let result = Arc::new(UnsentResult { account, bytes });
        results.push(Arc::downgrade(&result));
        Ok(Bytes::from_owner(ResultBuffer(result)).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unread_results_are_bounded_for_each_key_and_owner() {
        const LARGE_BYTE_COUNT: usize = MAX_EXEMPT_BYTE_COUNT + 1;
        let results = UnsentResults::new(4 * LARGE_BYTE_COUNT);
        let create_body = |key_name: &str, owner, byte_count| {
            let account = ResultAccount { key_name: key_name.into(), owner: Owner([owner; 32]) };
            results.create_body(account, vec![owner; byte_count].into())
        };
        let fill_budget =
            |(key_name, owner)| Vec::from_iter((0..9).flat_map(|_| create_body(key_name, owner, LARGE_BYTE_COUNT)));
        let bodies = [("portal", 0), ("portal", 1), ("portal", 2), ("alice", 3)].map(fill_budget);
        assert_eq!(bodies.each_ref().map(Vec::len), [3, 1, 0, 3]);
        assert!(create_body("portal", 0, LARGE_BYTE_COUNT).is_err_and(|error| error.is_retryable()));
        assert!(create_body("portal", 0, MAX_EXEMPT_BYTE_COUNT).is_ok());
        for (owner, bodies) in (0..).zip(bodies) {
            for body in bodies {
                assert!(axum::body::to_bytes(body, usize::MAX).await.unwrap() == vec![owner; LARGE_BYTE_COUNT]);
            }
        }
        assert!(create_body("portal", 0, 5 * LARGE_BYTE_COUNT).is_ok());
    }
}
