//! Computes the token masks of constrained requests while the forward pass runs.
//!
//! One shared thread computes the masks that are quick, so a step wakes one thread and occupies one core. A request with
//! slow masks gets a thread of its own, so that it delays no other request (journal/constrained-decoding.md).
//! If the system refuses a thread, masks are late, and none fails.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::time::{Duration, Instant};

use crate::token_set::TokenMask;

/// After a slower mask, the next one of that request is computed on its own thread.
const MAX_QUICK_DURATION: Duration = Duration::from_millis(2);
/// A mask that the shared thread has not delivered after this time is computed on its own thread.
const SHARED_THREAD_TIMEOUT: Duration = Duration::from_millis(25);
/// A request's own thread exits after this time without a job.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The stack on which `TokenConstraint::compute_mask` runs. Only its used pages take memory.
pub const MASK_STACK_SIZE: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaskError {
    /// The deadline passed. The computation continues.
    NotReady,
    /// No token is allowed, the model has continued a value invalidly, or the computation exceeded its limit on work.
    Failed,
}

/// `None` allows every token.
type MaskResult = Result<Option<TokenMask>, MaskError>;

/// Decides which tokens may follow an output.
pub trait TokenConstraint: Send {
    /// The mask must depend only on `generated`. That may end with drafts, which a later call replaces.
    /// Returns `None` to allow every token, and never an empty set.
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError>;

    /// May free the state of earlier masks, which the next mask then rebuilds.
    fn release_state(&mut self) {}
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
        loop {
            // The shared thread may be busy with an expensive mask of another request.
            if deadline.is_none() || self.request_time.elapsed() > SHARED_THREAD_TIMEOUT {
                self.constraint.wake_own_thread();
            }
            let timeout = deadline.map_or(IDLE_TIMEOUT, |deadline| deadline.saturating_duration_since(Instant::now()));
            let wait = self.completed.wait_timeout_while(lock_mutex(&self.result), timeout, |result| result.is_none());
            match wait.unwrap_or_else(PoisonError::into_inner).0.clone() {
                Some(result) => return result,
                None if deadline.is_some() => return Err(MaskError::NotReady),
                None => {}
            }
        }
    }
}

struct MaskJob {
    generated: Vec<u32>,
    /// The job is skipped if nothing waits for it any more.
    mask: Weak<PendingMask>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnThread {
    Absent,
    Waiting,
    /// It has been requested or woken, and will look for jobs.
    Woken,
    /// It will exit unless it is woken first.
    Released,
}

struct MaskQueue {
    jobs: Mutex<VecDeque<MaskJob>>,
    /// The thread that holds this lock runs the jobs, in order. `None` after a panic, which leaves an invalid state.
    constraint: Mutex<Option<Box<dyn TokenConstraint>>>,
    /// The last mask took at most `MAX_QUICK_DURATION`, or there was none.
    is_quick: AtomicBool,
    own_thread: Mutex<OwnThread>,
    wakeup: Condvar,
}

impl MaskQueue {
    /// Returns false if there was no job.
    fn run_next_job(&self, constraint: &mut Option<Box<dyn TokenConstraint>>) -> bool {
        let Some(job) = lock_mutex(&self.jobs).pop_front() else { return false };
        if let Some(mask) = job.mask.upgrade() {
            let start = Instant::now();
            let result = catch_unwind(AssertUnwindSafe(|| Some(constraint.as_mut()?.compute_mask(&job.generated))));
            constraint.take_if(|_| result.is_err());
            self.is_quick.store(start.elapsed() <= MAX_QUICK_DURATION, Ordering::Relaxed);
            *lock_mutex(&mask.result) = Some(result.ok().flatten().unwrap_or(Err(MaskError::Failed)));
            mask.completed.notify_all();
        }
        true
    }

    /// Acts as the request's own thread until it has not been woken for `idle_timeout`.
    fn run_until_idle(&self, idle_timeout: Duration) {
        loop {
            let is_waiting = |state: &mut OwnThread| *state == OwnThread::Waiting;
            let wait = self.wakeup.wait_timeout_while(lock_mutex(&self.own_thread), idle_timeout, is_waiting);
            let mut state = wait.unwrap_or_else(PoisonError::into_inner).0;
            if *state != OwnThread::Woken {
                *state = OwnThread::Absent;
                return;
            }
            *state = OwnThread::Waiting;
            drop(state);
            let mut constraint = lock_mutex(&self.constraint);
            while self.run_next_job(&mut constraint) {}
        }
    }
}

fn spawn_mask_thread(name: &str, body: impl FnOnce() + Send + 'static) -> bool {
    std::thread::Builder::new().name(name.into()).stack_size(MASK_STACK_SIZE).spawn(body).is_ok()
}

/// A thread that serves all requests of the process.
struct SharedThread {
    name: &'static str,
    handle_constraint: fn(Constraint),
    sender: Mutex<Option<mpsc::Sender<Constraint>>>,
}

impl SharedThread {
    /// Starts the thread if it does not exist. Returns `None` if the system refuses that.
    fn get_sender(&'static self) -> Option<mpsc::Sender<Constraint>> {
        let mut sender = lock_mutex(&self.sender);
        if sender.is_none() {
            let (new_sender, receiver) = mpsc::channel();
            let has_started = spawn_mask_thread(self.name, || receiver.into_iter().for_each(self.handle_constraint));
            *sender = has_started.then_some(new_sender);
        }
        sender.clone()
    }

    fn send_constraint(&'static self, constraint: &Constraint) -> bool {
        self.get_sender().is_some_and(|sender| sender.send(constraint.clone()).is_ok())
    }
}

/// Receives the constraint of each job.
static QUICK_MASKS: SharedThread =
    SharedThread { name: "quick-masks", handle_constraint: Constraint::run_quick_job, sender: Mutex::new(None) };
/// When `QUICK_MASKS` started its current job.
static QUICK_JOB_START: Mutex<Option<Instant>> = Mutex::new(None);
/// Starts the requests' own threads, which would otherwise inherit the CPU affinity of a compute thread.
static THREAD_SPAWNER: SharedThread =
    SharedThread { name: "mask-spawner", handle_constraint: Constraint::spawn_own_thread, sender: Mutex::new(None) };

/// A handle to a `TokenConstraint` and its pending masks.
#[derive(Clone)]
pub struct Constraint {
    queue: Arc<MaskQueue>,
}

impl Constraint {
    /// The threads inherit the caller's CPU affinity, so a pinned compute thread must not call this.
    pub fn start(constraint: Box<dyn TokenConstraint>) -> Self {
        QUICK_MASKS.get_sender();
        THREAD_SPAWNER.get_sender();
        let queue = MaskQueue {
            jobs: Mutex::default(),
            constraint: Mutex::new(Some(constraint)),
            is_quick: true.into(),
            own_thread: Mutex::new(OwnThread::Absent),
            wakeup: Condvar::new(),
        };
        Self { queue: Arc::new(queue) }
    }

    /// Calls `TokenConstraint::release_state`, and ends the request's own thread. Blocks while a mask is computed.
    pub fn release_state(&self) {
        lock_mutex(&self.queue.constraint).iter_mut().for_each(|constraint| constraint.release_state());
        let mut state = lock_mutex(&self.queue.own_thread);
        if *state != OwnThread::Absent {
            *state = OwnThread::Released;
            self.queue.wakeup.notify_one();
        }
    }

    fn run_quick_job(self) {
        match self.queue.constraint.try_lock() {
            Ok(mut constraint) if self.queue.is_quick.load(Ordering::Relaxed) => {
                *lock_mutex(&QUICK_JOB_START) = Some(Instant::now());
                self.queue.run_next_job(&mut constraint);
                *lock_mutex(&QUICK_JOB_START) = None;
            }
            _ => self.wake_own_thread(),
        }
    }

    fn spawn_own_thread(self) {
        let queue = Arc::clone(&self.queue);
        if !spawn_mask_thread("token-masks", move || queue.run_until_idle(IDLE_TIMEOUT)) {
            self.queue.run_until_idle(Duration::ZERO);
        }
    }

    /// Without `THREAD_SPAWNER`, the jobs stay queued, and the next wait for a mask calls this again.
    fn wake_own_thread(&self) {
        let mut state = lock_mutex(&self.queue.own_thread);
        if *state != OwnThread::Absent || THREAD_SPAWNER.send_constraint(self) {
            *state = OwnThread::Woken;
            self.queue.wakeup.notify_one();
        }
    }

    pub(crate) fn request_mask(&self, generated: Vec<u32>) -> Arc<PendingMask> {
        let mask = Arc::new(PendingMask {
            result: Mutex::default(),
            completed: Condvar::new(),
            constraint: self.clone(),
            request_time: Instant::now(),
        });
        lock_mutex(&self.queue.jobs).push_back(MaskJob { generated, mask: Arc::downgrade(&mask) });
        let is_blocked = lock_mutex(&QUICK_JOB_START).is_some_and(|start| start.elapsed() > SHARED_THREAD_TIMEOUT);
        if is_blocked || !QUICK_MASKS.send_constraint(self) {
            self.wake_own_thread();
        }
        mask
    }
}
