//! A fork-join pool for parallel regions of a few microseconds.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use crossbeam_utils::CachePadded;

use crate::affinity::pin_current_thread;
use crate::barrier::Barrier;
use crate::sync::atomic::{AtomicU64, AtomicUsize, Ordering, fence};
use crate::sync::{UnsafeCell, thread};
use crate::wait::{Backoff, WaitPolicy};

pub const MAX_THREAD_COUNT: usize = 256;
/// Polls for the next task before a worker parks: a few milliseconds, which spans the gap between two steps.
const SPIN_POLL_COUNT: u32 = 200_000;
const PARK_POLL_COUNT: u32 = 4;
const GENERATION_STRIDE: u64 = 2 * MAX_THREAD_COUNT as u64;

#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// Includes the driver thread, which calls `ThreadPool::run`.
    pub thread_count: usize,
    pub wait_policy: WaitPolicy,
    /// Thread `i` is pinned to `cores[i]`. Threads without an entry are not pinned.
    pub cores: Vec<usize>,
}

impl PoolOptions {
    /// Returns options for `thread_count` unpinned threads that never busy-wait.
    pub fn with_parked_threads(thread_count: usize) -> Self {
        Self { thread_count, wait_policy: WaitPolicy::Park, cores: Vec::new() }
    }
}

type Task<'a> = &'a (dyn Fn(usize) + Sync);

/// What the driver publishes to the workers, in one cache line.
#[derive(Default)]
struct Dispatch {
    /// The generation times `GENERATION_STRIDE`, plus the number of threads that run its task.
    generation: AtomicU64,
    /// `None` terminates the workers.
    task: UnsafeCell<Option<Task<'static>>>,
}

// SAFETY: only the driver writes `task`, and only while every active worker has completed the current generation. A
// worker reads it only after it observes a later generation in which it is active.
unsafe impl Sync for Dispatch {}

struct SharedState {
    dispatch: CachePadded<Dispatch>,
    parked_count: CachePadded<AtomicUsize>,
    /// The last generation that each worker completed.
    completed_generations: Vec<CachePadded<AtomicU64>>,
    barrier: Barrier,
}

/// Runs one closure on all of its threads. The calling thread, the driver, is thread 0.
///
/// A panic in a task aborts the process, because other threads may still borrow from the driver's stack.
pub struct ThreadPool {
    state: Arc<SharedState>,
    workers: Vec<thread::JoinHandle<()>>,
    options: PoolOptions,
    /// Also makes the pool `!Sync`, so only the driver can call `run`.
    generation: Cell<u64>,
    active_thread_count: Cell<usize>,
    /// Detects a task on the driver that calls `run` again, for example through a thread-local pool.
    is_running: Cell<bool>,
}

impl ThreadPool {
    /// Panics if `options.thread_count` is not in `1..=MAX_THREAD_COUNT`.
    pub fn new(options: &PoolOptions) -> Self {
        assert!((1..=MAX_THREAD_COUNT).contains(&options.thread_count), "invalid thread_count in {options:?}");
        let state = Arc::new(SharedState {
            dispatch: CachePadded::default(),
            parked_count: CachePadded::default(),
            completed_generations: (1..options.thread_count).map(|_| CachePadded::default()).collect(),
            barrier: Barrier::new(options.thread_count, options.wait_policy),
        });
        let spawn_worker = |thread_index: usize| {
            let (state, policy) = (Arc::clone(&state), options.wait_policy);
            let core = options.cores.get(thread_index).copied();
            let run = move || {
                pin_current_thread(core);
                run_worker(&state, thread_index, policy);
            };
            let builder = thread::Builder::new().name(format!("compute-{thread_index}"));
            builder.spawn(run).expect("cannot spawn a compute thread")
        };
        let workers = (1..options.thread_count).map(spawn_worker).collect();
        let pool = Self {
            state,
            workers,
            options: options.clone(),
            generation: Cell::new(0),
            active_thread_count: Cell::new(options.thread_count),
            is_running: Cell::new(false),
        };
        // Waits until every worker has pinned itself.
        pool.run(|_| {});
        pool
    }

    /// Pins the calling thread to the core of thread 0. Threads that it spawns afterwards inherit that affinity.
    pub fn pin_driver_thread(&self) {
        pin_current_thread(self.options.cores.first().copied());
    }

    /// Returns the number of active threads.
    #[inline]
    pub fn get_thread_count(&self) -> usize {
        self.active_thread_count.get()
    }

    /// Calls `work` while the pool consists of at most its first `thread_count` threads. The others park, which leaves
    /// their cores to other programs. Nothing that depends on the thread count may be kept across either change.
    pub fn limit_threads<T>(&self, thread_count: usize, work: impl FnOnce() -> T) -> T {
        let previous_count = self.get_thread_count();
        self.set_active_thread_count(thread_count.clamp(1, previous_count));
        let result = work();
        self.set_active_thread_count(previous_count);
        result
    }

    fn set_active_thread_count(&self, thread_count: usize) {
        assert!(!self.is_running.get(), "a task changed the thread count of its own pool");
        if self.active_thread_count.replace(thread_count) != thread_count {
            self.state.barrier.reset_thread_count(thread_count);
        }
    }

    #[inline]
    pub fn get_wait_policy(&self) -> WaitPolicy {
        self.options.wait_policy
    }

    #[inline]
    pub fn get_barrier(&self) -> &Barrier {
        &self.state.barrier
    }

    /// Calls `task(thread_index)` on every thread, and returns when all calls have returned.
    ///
    /// A task must not call `run` on its own pool. If the pool has workers, that call panics.
    #[inline]
    pub fn run(&self, task: impl Fn(usize) + Sync) {
        if self.workers.is_empty() { task(0) } else { self.run_parallel(&task) }
    }

    /// Calls `task(i, item i)` on thread `i`. Panics if there are more items than threads.
    pub fn run_with<T: Send>(&self, items: impl IntoIterator<Item = T>, task: impl Fn(usize, T) + Sync) {
        match self.get_thread_count() {
            ..=4 => self.run_with_slots::<T, 4>(items, task),
            5..=32 => self.run_with_slots::<T, 32>(items, task),
            _ => self.run_with_slots::<T, MAX_THREAD_COUNT>(items, task),
        }
    }

    fn run_with_slots<T: Send, const SLOT_COUNT: usize>(
        &self,
        items: impl IntoIterator<Item = T>,
        task: impl Fn(usize, T) + Sync,
    ) {
        let mut items = items.into_iter().fuse();
        let slots: [CachePadded<Mutex<Option<T>>>; SLOT_COUNT] = std::array::from_fn(|index| {
            CachePadded::new(Mutex::new(if index < self.get_thread_count() { items.next() } else { None }))
        });
        assert!(items.next().is_none(), "more items than the {} threads", self.get_thread_count());
        self.run(|thread_index| {
            let item = slots[thread_index].lock().expect("each slot is locked once").take();
            if let Some(item) = item {
                task(thread_index, item);
            }
        });
    }

    fn run_parallel(&self, task: Task<'_>) {
        assert!(!self.is_running.replace(true), "a task called ThreadPool::run on its own pool");
        // SAFETY: this function does not return or unwind before every worker has finished with `task`.
        let generation = self.publish_task(Some(unsafe { std::mem::transmute::<Task<'_>, Task<'static>>(task) }));
        run_or_abort(task, 0);
        let mut backoff = Backoff::new(self.options.wait_policy);
        for completed_generation in &self.state.completed_generations[..self.get_thread_count() - 1] {
            while completed_generation.load(Ordering::Acquire) != generation {
                backoff.wait();
            }
        }
        self.is_running.set(false);
    }

    fn publish_task(&self, task: Option<Task<'static>>) -> u64 {
        let (previous_generation, thread_count) = (self.generation.get(), self.get_thread_count());
        let generation = (previous_generation / GENERATION_STRIDE + 1) * GENERATION_STRIDE + thread_count as u64;
        self.generation.set(generation);
        // SAFETY: the pool is `!Sync`, `is_running` excludes re-entry, and the previous `run_parallel` waited for its
        // workers, so none reads `task`.
        self.state.dispatch.task.with_mut(|slot| unsafe { *slot = task });
        self.state.dispatch.generation.store(generation, Ordering::Release);
        // With the fence in `run_worker`: either the worker sees the generation or we see it as parked.
        fence(Ordering::SeqCst);
        let has_count_changed = previous_generation != 0 && generation != previous_generation + GENERATION_STRIDE;
        if has_count_changed || self.state.parked_count.load(Ordering::Relaxed) > 0 {
            let worker_count = if has_count_changed { self.workers.len() } else { thread_count - 1 };
            self.workers[..worker_count].iter().for_each(|worker| worker.thread().unpark());
        }
        generation
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.active_thread_count.set(self.options.thread_count);
        self.publish_task(None);
        for worker in self.workers.drain(..) {
            worker.join().expect("a worker aborts instead of unwinding");
        }
    }
}

fn run_or_abort(task: Task<'_>, thread_index: usize) {
    if catch_unwind(AssertUnwindSafe(|| task(thread_index))).is_err() {
        std::process::abort();
    }
}

fn run_worker(state: &SharedState, thread_index: usize, policy: WaitPolicy) {
    let poll_limit = if policy == WaitPolicy::Spin { SPIN_POLL_COUNT } else { PARK_POLL_COUNT };
    let (read_generation, mut generation) = (|| state.dispatch.generation.load(Ordering::Acquire), 0);
    loop {
        let is_published = || read_generation() != generation;
        let mut backoff = Backoff::new(policy);
        while !is_published() {
            if backoff.get_wait_count() < poll_limit {
                backoff.wait();
                continue;
            }
            state.parked_count.fetch_add(1, Ordering::Relaxed);
            fence(Ordering::SeqCst);
            while !is_published() {
                thread::park();
            }
            state.parked_count.fetch_sub(1, Ordering::Relaxed);
        }
        generation = read_generation();
        // An inactive worker does not count as parked, so only a change of the thread count wakes it.
        while thread_index as u64 >= generation % GENERATION_STRIDE {
            thread::park();
            generation = read_generation();
        }
        // SAFETY: the driver wrote `task` before `generation`, and does not write it again before the store below.
        let Some(task) = state.dispatch.task.with(|slot| unsafe { *slot }) else { return };
        run_or_abort(task, thread_index);
        state.completed_generations[thread_index - 1].store(generation, Ordering::Release);
    }
}
