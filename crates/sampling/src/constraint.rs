//! Computes the token masks of a constrained request on a thread of its own, while the forward pass runs.
//!
//! A thread per request keeps an expensive grammar from delaying the masks of the others.

use std::sync::{Arc, Condvar, Mutex, PoisonError, Weak, mpsc};
use std::time::Instant;

use crate::token_set::TokenSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaskError {
    /// The deadline passed. The computation continues.
    NotReady,
    /// No token is allowed, or the computation exceeded its limit on work.
    Failed,
}

/// `None` allows every token.
type MaskResult = Result<Option<TokenSet>, MaskError>;

/// Decides which tokens may follow an output.
pub trait TokenConstraint: Send {
    /// The mask must depend only on `generated`. That may end with drafts, which a later call replaces.
    /// Returns `None` to allow every token, and never an empty set.
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenSet>, MaskError>;
}

#[derive(Default)]
pub(crate) struct PendingMask {
    result: Mutex<Option<MaskResult>>,
    completed: Condvar,
}

impl PendingMask {
    pub fn wait_for_result(&self, deadline: Option<Instant>) -> MaskResult {
        let (result, is_pending) =
            (self.result.lock().unwrap_or_else(PoisonError::into_inner), |result: &mut Option<_>| result.is_none());
        let result = match deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())) {
            Some(timeout) => {
                self.completed.wait_timeout_while(result, timeout, is_pending).unwrap_or_else(PoisonError::into_inner).0
            }
            None => self.completed.wait_while(result, is_pending).unwrap_or_else(PoisonError::into_inner),
        };
        result.clone().unwrap_or(Err(MaskError::NotReady))
    }
}

struct MaskJob {
    generated: Vec<u32>,
    /// The job is skipped if nothing waits for it any more.
    mask: Weak<PendingMask>,
    result: MaskResult,
}

/// Delivers `result`, so a job that a missing thread never runs reports `Failed`.
impl Drop for MaskJob {
    fn drop(&mut self) {
        if let Some(mask) = self.mask.upgrade() {
            *mask.result.lock().unwrap_or_else(PoisonError::into_inner) =
                Some(std::mem::replace(&mut self.result, Ok(None)));
            mask.completed.notify_all();
        }
    }
}

/// A handle to the thread of a `TokenConstraint`. The thread ends when all clones are dropped.
#[derive(Clone)]
pub struct Constraint {
    jobs: mpsc::Sender<MaskJob>,
}

impl Constraint {
    /// The thread inherits the caller's CPU affinity, so a pinned compute thread must not call this.
    pub fn start(mut constraint: Box<dyn TokenConstraint>) -> Self {
        let (jobs, receiver) = mpsc::channel::<MaskJob>();
        // Without the thread, every mask fails, and with it only this request.
        let _ = std::thread::Builder::new().name("token-masks".into()).spawn(move || {
            for mut job in receiver.into_iter().filter(|job| job.mask.strong_count() > 0) {
                job.result = constraint.compute_mask(&job.generated);
            }
        });
        Self { jobs }
    }

    pub(crate) fn request_mask(&self, generated: Vec<u32>) -> Arc<PendingMask> {
        let mask = Arc::default();
        let _ = self.jobs.send(MaskJob { generated, mask: Arc::downgrade(&mask), result: Err(MaskError::Failed) });
        mask
    }
}
