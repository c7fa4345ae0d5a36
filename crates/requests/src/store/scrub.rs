//! Paces the verification of all pages of an open store, which finds damage in pages that no call reads.

use std::time::{Duration, Instant};

use super::StoreResult;
use super::sqlite::SqliteDatabase;

/// Between the end of one pass and the start of the next.
pub(super) const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Limits a pass to 32 MiB/s.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(8);

/// On a slow disk, the next step waits for this multiple of the last one's duration.
const INTERVAL_PER_DURATION: u32 = 10;

pub(super) struct Scrub {
    /// 0 between two passes.
    pub page_index: usize,
    due_at: Instant,
}

impl Scrub {
    pub fn new(delay: Duration) -> Self {
        Self { page_index: 0, due_at: Instant::now() + delay }
    }

    /// Returns the time until `verify_next_pages` is due.
    pub fn get_delay(&self) -> Duration {
        self.due_at.saturating_duration_since(Instant::now())
    }

    pub fn verify_next_pages(&mut self, database: &SqliteDatabase) -> StoreResult<()> {
        let started_at = Instant::now();
        *self = match database.scrub_pages(self.page_index)? {
            Some(page_index) => {
                Self { page_index, ..Self::new(MIN_STEP_INTERVAL.max(INTERVAL_PER_DURATION * started_at.elapsed())) }
            }
            None => Self::new(SCRUB_INTERVAL),
        };
        Ok(())
    }
}
