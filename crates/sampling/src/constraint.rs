//! Computes the token masks of constrained requests while the forward pass runs.
//!
//! One shared thread computes the masks that are quick, so a step wakes one thread and occupies one core. Each request
//! also has a thread of its own, so that an expensive grammar delays no other request (journal/constrained-decoding.md).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::time::{Duration, Instant};

use crate::token_set::TokenSet;

/// After a slower mask, the next one of that request is computed on its own thread.
const MAX_QUICK_DURATION: Duration = Duration::from_millis(2);
/// A mask that the shared thread has not delivered after this time is computed on its own thread.
const SHARED_THREAD_TIMEOUT: Duration = Duration::from_millis(25);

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

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct PendingMask {
    result: Mutex<Option<MaskResult>>,
    completed: Condvar,
    constraint: Constraint,
    request_time: Instant,
}

impl PendingMask {
    pub fn wait_for_result(&self, deadline: Option<Instant>) -> MaskResult {
        if let Some(result) = &*lock_mutex(&self.result) {
            return result.clone();
        }
        // The shared thread may be busy with an expensive mask of another request.
        if deadline.is_none() || self.request_time.elapsed() > SHARED_THREAD_TIMEOUT {
            self.constraint.wake_own_thread();
        }
        let (result, is_pending) = (lock_mutex(&self.result), |result: &mut Option<_>| result.is_none());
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

/// Delivers `result`, so a job that panics or has no thread reports `Failed`.
impl Drop for MaskJob {
    fn drop(&mut self) {
        if let Some(mask) = self.mask.upgrade() {
            *lock_mutex(&mask.result) = Some(std::mem::replace(&mut self.result, Ok(None)));
            mask.completed.notify_all();
        }
    }
}

struct MaskQueue {
    jobs: Mutex<VecDeque<MaskJob>>,
    /// The thread that holds this lock runs the jobs, in order.
    constraint: Mutex<Box<dyn TokenConstraint>>,
    /// The last mask took at most `MAX_QUICK_DURATION`, or there was none.
    is_quick: AtomicBool,
}

impl MaskQueue {
    /// Returns false if there was no job.
    fn run_next_job(&self, constraint: &mut dyn TokenConstraint) -> bool {
        let Some(mut job) = lock_mutex(&self.jobs).pop_front() else { return false };
        if job.mask.strong_count() > 0 {
            let start = Instant::now();
            job.result = constraint.compute_mask(&job.generated);
            self.is_quick.store(start.elapsed() <= MAX_QUICK_DURATION, Ordering::Relaxed);
        }
        true
    }
}

/// Receives the constraint of each job. If this thread is missing, the requests' own threads compute all masks.
static SHARED_THREAD: LazyLock<mpsc::Sender<Constraint>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Constraint>();
    let _ = std::thread::Builder::new().name("quick-masks".into()).spawn(move || {
        for handle in receiver {
            match handle.queue.constraint.try_lock() {
                Ok(mut constraint) if handle.queue.is_quick.load(Ordering::Relaxed) => {
                    handle.queue.run_next_job(&mut **constraint);
                }
                _ => handle.wake_own_thread(),
            }
        }
    });
    sender
});

/// A handle to a `TokenConstraint` and its thread. The thread ends when all clones and their masks are dropped.
#[derive(Clone)]
pub struct Constraint {
    queue: Arc<MaskQueue>,
    own_thread: mpsc::Sender<()>,
}

impl Constraint {
    /// The threads inherit the caller's CPU affinity, so a pinned compute thread must not call this.
    pub fn start(constraint: Box<dyn TokenConstraint>) -> Self {
        LazyLock::force(&SHARED_THREAD);
        let queue =
            Arc::new(MaskQueue { jobs: Mutex::default(), constraint: Mutex::new(constraint), is_quick: true.into() });
        let ((own_thread, wakeups), own_queue) = (mpsc::channel(), Arc::clone(&queue));
        let _ = std::thread::Builder::new().name("token-masks".into()).spawn(move || {
            for () in wakeups {
                let Ok(mut constraint) = own_queue.constraint.lock() else {
                    // A mask panicked on the shared thread, so the constraint's state is invalid.
                    lock_mutex(&own_queue.jobs).clear();
                    continue;
                };
                while own_queue.run_next_job(&mut **constraint) {}
            }
        });
        Self { queue, own_thread }
    }

    /// Without that thread, every mask fails, and with it only this request.
    fn wake_own_thread(&self) {
        if self.own_thread.send(()).is_err() {
            lock_mutex(&self.queue.jobs).clear();
        }
    }

    pub(crate) fn request_mask(&self, generated: Vec<u32>) -> Arc<PendingMask> {
        let mask = Arc::new(PendingMask {
            result: Mutex::default(),
            completed: Condvar::new(),
            constraint: self.clone(),
            request_time: Instant::now(),
        });
        let job = MaskJob { generated, mask: Arc::downgrade(&mask), result: Err(MaskError::Failed) };
        lock_mutex(&self.queue.jobs).push_back(job);
        if SHARED_THREAD.send(self.clone()).is_err() {
            self.wake_own_thread();
        }
        mask
    }
}
