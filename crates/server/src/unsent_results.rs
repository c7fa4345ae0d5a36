//! Bounds the memory of rendered results that their clients have not read yet.
//!
//! A result that exceeds the budget replaces those whose clients have stopped reading. Their connections are aborted, and
//! their requests stay saved.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures_util::stream;
use tokio::time::{Instant, sleep};

/// A connection buffers about one chunk. A result of at most this size is exempt, since the connection limit bounds it.
const CHUNK_BYTE_COUNT: usize = 64 << 10;
/// A result is discarded only if its connection has taken no chunk for this long.
const MIN_STALL_DURATION: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct UnsentResult {
    /// `None` once it is discarded.
    bytes: Option<Box<[u8]>>,
    sent_byte_count: usize,
    last_read_at: Instant,
}

impl UnsentResult {
    fn get_byte_count(&self) -> usize {
        self.bytes.as_ref().map_or(0, |bytes| bytes.len())
    }

    /// A chunk is a copy, since a slice would keep the whole result allocated.
    fn read_chunk(&mut self) -> Option<io::Result<Bytes>> {
        let Some(bytes) = &self.bytes else {
            return Some(Err(io::Error::other("the result was discarded, because its client stopped reading")));
        };
        let chunk = Bytes::copy_from_slice(bytes[self.sent_byte_count..].chunks(CHUNK_BYTE_COUNT).next()?);
        (self.sent_byte_count, self.last_read_at) = (self.sent_byte_count + chunk.len(), Instant::now());
        Some(Ok(chunk))
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct UnsentResults {
    results: Mutex<Vec<Weak<Mutex<UnsentResult>>>>,
    max_byte_count: usize,
}

impl UnsentResults {
    pub fn new(max_byte_count: usize) -> Self {
        Self { results: Mutex::default(), max_byte_count }
    }

    /// Waits while results that are still being read fill the budget.
    pub async fn create_body(&self, bytes: Box<[u8]>) -> Body {
        if bytes.len() <= CHUNK_BYTE_COUNT {
            return Bytes::from(bytes).into();
        }
        let result = UnsentResult { bytes: Some(bytes), sent_byte_count: 0, last_read_at: Instant::now() };
        let result = Arc::new(Mutex::new(result));
        while !self.try_insert_result(&result) {
            sleep(POLL_INTERVAL).await;
        }
        Body::from_stream(stream::iter(std::iter::from_fn(move || lock_mutex(&result).read_chunk())))
    }

    fn try_insert_result(&self, new_result: &Arc<Mutex<UnsentResult>>) -> bool {
        let mut results = lock_mutex(&self.results);
        results.retain(|result| result.strong_count() > 0);
        let mut held_results = Vec::from_iter(results.iter().filter_map(Weak::upgrade));
        held_results.sort_by_cached_key(|result| lock_mutex(result).last_read_at);
        let mut held_byte_count: usize = held_results.iter().map(|result| lock_mutex(result).get_byte_count()).sum();
        let max_held_byte_count = self.max_byte_count.saturating_sub(lock_mutex(new_result).get_byte_count());
        for mut result in held_results.iter().map(|result| lock_mutex(result)) {
            if held_byte_count > max_held_byte_count && result.last_read_at.elapsed() >= MIN_STALL_DURATION {
                held_byte_count -= result.get_byte_count();
                result.bytes = None;
            }
        }
        let has_room = held_byte_count <= max_held_byte_count;
        if has_room {
            lock_mutex(new_result).last_read_at = Instant::now();
            results.push(Arc::downgrade(new_result));
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn result_above_the_budget_replaces_only_the_longest_unread_one() {
        const RESULT_BYTE_COUNT: usize = 3 * CHUNK_BYTE_COUNT + 1;
        let (results, started_at, mut bodies) = (UnsentResults::new(2 * RESULT_BYTE_COUNT), Instant::now(), Vec::new());
        for byte in 0..3 {
            bodies.push(results.create_body(vec![byte; RESULT_BYTE_COUNT].into()).await);
        }
        assert!(started_at.elapsed() >= MIN_STALL_DURATION);
        for (byte, body) in (0..).zip(bodies) {
            let expected = (byte > 0).then(|| Bytes::from(vec![byte; RESULT_BYTE_COUNT]));
            assert!(to_bytes(body, usize::MAX).await.ok() == expected, "result {byte}");
        }
    }
}
