//! A fork-join pool for parallel regions of a few microseconds.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use crossbeam_utils::CachePadded;

use crate::adoption::{AdoptableTasks, run_with_adoption};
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
    /// Whether a thread may claim the index of another.
    can_adopt: UnsafeCell<bool>,
}

// SAFETY: only the driver writes the cells, and only while every index of the current generation is completed. A worker
// reads them only between its claim of an index and the completion of that index.
unsafe impl Sync for Dispatch {}

struct SharedState {
    dispatch: CachePadded<Dispatch>,
    parked_count: CachePadded<AtomicUsize>,
    /// For each worker's index, the last generation in which a thread claimed it, and the last in which it was completed.
    claimed_generations: Vec<CachePadded<AtomicU64>>,
    completed_generations: Vec<CachePadded<AtomicU64>>,
    barrier: Barrier,
}

/// One generation, as the threads that take part in it see it.
struct ForkJoin<'a> {
    state: &'a SharedState,
    generation: u64,
}

impl AdoptableTasks for ForkJoin<'_> {
    /// It fails once the generation has ended, since all of its indexes were claimed by then.
    fn claim_task(&self, index: usize) -> bool {
        (index as u64) < self.generation % GENERATION_STRIDE
            && self.state.claimed_generations[index - 1].fetch_max(self.generation, Ordering::Relaxed) < self.generation
    }

    fn run_task(&self, index: usize) {
        // SAFETY: the driver wrote `task` before `generation`, and does not write it again before the store below.
        let task = self.state.dispatch.task.with(|slot| unsafe { *slot });
        run_or_abort(task.expect("the last generation has no adoption"), index);
        self.state.completed_generations[index - 1].store(self.generation, Ordering::Release);
    }
}

/// Runs one closure for the index of each of its threads. The calling thread, the driver, has index 0.
///
/// With `WaitPolicy::Spin`, a waiting thread adopts the next index if that one's thread has not started, so a stalled
/// thread delays only the call in which its stall begins. See `switch_tasks` for what that requires of a task's waits.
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
    can_adopt: Cell<bool>,
}

impl ThreadPool {
    /// Panics if `options.thread_count` is not in `1..=MAX_THREAD_COUNT`.
    pub fn new(options: &PoolOptions) -> Self {
        assert!((1..=MAX_THREAD_COUNT).contains(&options.thread_count), "invalid thread_count in {options:?}");
        let state = Arc::new(SharedState {
            dispatch: CachePadded::default(),
            parked_count: CachePadded::default(),
            claimed_generations: (1..options.thread_count).map(|_| CachePadded::default()).collect(),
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
            can_adopt: Cell::new(options.wait_policy == WaitPolicy::Spin),
        };
        // Waits until every worker has pinned itself.
        pool.disable_adoption(|| pool.run(|_| {}));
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

    /// Calls `work` while each index runs on its own thread, for tasks that concern the threads themselves.
    pub fn disable_adoption<T>(&self, work: impl FnOnce() -> T) -> T {
        let could_adopt = self.can_adopt.replace(false);
        let result = work();
        self.can_adopt.set(could_adopt);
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

    /// Calls `task(thread_index)` once for every thread, and returns when all calls have returned.
    ///
    /// A task must not call `run` on its own pool. If the pool has workers, that call panics.
    #[inline]
    pub fn run(&self, task: impl Fn(usize) + Sync) {
        if self.workers.is_empty() { task(0) } else { self.run_parallel(&task) }
    }

    /// Calls `task(i, item i)` for each item. Panics if there are more items than threads.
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
        run_with_adoption(&ForkJoin { state: &self.state, generation }, self.can_adopt.get().then_some(1), || {
            run_or_abort(task, 0);
            let mut backoff = Backoff::new(self.options.wait_policy);
            for completed_generation in &self.state.completed_generations[..self.get_thread_count() - 1] {
                while completed_generation.load(Ordering::Acquire) != generation {
                    backoff.wait();
                }
            }
        });
        self.is_running.set(false);
    }

    fn publish_task(&self, task: Option<Task<'static>>) -> u64 {
        let (previous_generation, thread_count) = (self.generation.get(), self.get_thread_count());
        let generation = (previous_generation / GENERATION_STRIDE + 1) * GENERATION_STRIDE + thread_count as u64;
        self.generation.set(generation);
        // SAFETY: the pool is `!Sync`, `is_running` excludes re-entry, and the previous `run_parallel` waited for all
        // indexes, so no worker reads the cells.
        self.state.dispatch.task.with_mut(|slot| unsafe { *slot = task });
        // SAFETY: as above.
        self.state.dispatch.can_adopt.with_mut(|slot| unsafe { *slot = self.can_adopt.get() && task.is_some() });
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
    let poll_for_successor = |generation| {
        let mut backoff = Backoff::new(policy);
        while read_generation() == generation && backoff.get_wait_count() < poll_limit {
            backoff.wait();
        }
    };
    loop {
        if read_generation() == generation {
            state.parked_count.fetch_add(1, Ordering::Relaxed);
            fence(Ordering::SeqCst);
            while read_generation() == generation {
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
        let fork_join = ForkJoin { state, generation };
        if !fork_join.claim_task(thread_index) {
            poll_for_successor(generation);
            continue;
        }
        let Dispatch { task, can_adopt, .. } = &*state.dispatch;
        // SAFETY: the driver wrote both before `generation`, and does not write them again before the index is completed.
        let (has_task, can_adopt) = unsafe { (task.with(|slot| (*slot).is_some()), can_adopt.with(|slot| *slot)) };
        if !has_task {
            return;
        }
        run_with_adoption(&fork_join, can_adopt.then_some(thread_index + 1), || {
            fork_join.run_task(thread_index);
            poll_for_successor(generation);
        });
    }
}
