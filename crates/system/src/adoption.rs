//! Lets a waiting thread run the tasks of threads that have not started them. See journal/stalled-threads.md.
//!
//! Tasks of one fork-join may wait for each other, so an adopted one is a coroutine, and every wait switches among the
//! tasks of its thread.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::clock::get_monotonic_ns;
use crate::wait::{Backoff, WaitPolicy};

/// A running thread starts its task within a microsecond. A shorter delay would read its claim in most fork-joins, and so
/// cost it a cache miss in the next one.
const ADOPTION_DELAY_NS: u64 = 15_000;
const WAITS_PER_CLOCK_READ: u32 = 16;
/// That of a worker thread.
const STACK_BYTE_COUNT: usize = 2 << 20;

thread_local! {
    static ADOPTER: Cell<Option<NonNull<Adopter<'static>>>> = const { Cell::new(None) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// The tasks that a thread may adopt in one fork-join.
pub(crate) trait AdoptableTasks {
    /// Returns whether the task at `index` exists, and no other thread has claimed it.
    fn claim_task(&self, index: usize) -> bool;

    /// `claim_task` must have returned true for `index`. It does not unwind.
    fn run_task(&self, index: usize);
}

struct Adopter<'a> {
    tasks: &'a dyn AdoptableTasks,
    /// `None` once a claim has failed. The thread that has that task then adopts the following ones.
    next_index: Cell<Option<usize>>,
    wait_count: Cell<u32>,
    first_wait_ns: Cell<Option<u64>>,
    /// The unfinished adopted tasks.
    coroutines: RefCell<Vec<Coroutine<(), (), (), DefaultStack>>>,
    /// `Some` while a coroutine runs.
    yielder: Cell<Option<NonNull<Yielder<(), ()>>>>,
}

impl Adopter<'static> {
    fn is_adoption_due(&self) -> bool {
        self.wait_count.set(self.wait_count.get().wrapping_add(1));
        self.wait_count.get().is_multiple_of(WAITS_PER_CLOCK_READ) && {
            let now_ns = get_monotonic_ns();
            self.first_wait_ns.set(self.first_wait_ns.get().or(Some(now_ns)));
            self.first_wait_ns.get().is_some_and(|time_ns| now_ns >= time_ns + ADOPTION_DELAY_NS)
        }
    }

    #[cold]
    fn adopt_task(&self, index: usize) {
        let is_claimed = self.tasks.claim_task(index);
        self.next_index.set(is_claimed.then_some(index + 1));
        if is_claimed {
            let allocate_stack =
                || DefaultStack::new(STACK_BYTE_COUNT).expect("cannot map the stack of an adopted task");
            let (stack, adopter) =
                (SPARE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_else(allocate_stack), NonNull::from(self));
            self.coroutines.borrow_mut().push(Coroutine::with_stack(stack, move |yielder, ()| {
                // SAFETY: `run_with_adoption` keeps the adopter until its coroutines have returned.
                let adopter = unsafe { adopter.as_ref() };
                adopter.yielder.set(Some(NonNull::from(yielder)));
                adopter.tasks.run_task(index);
                adopter.yielder.set(None);
            }));
        }
    }

    /// Runs each adopted task until it waits or returns.
    fn resume_coroutines(&self) {
        let mut coroutines = self.coroutines.borrow_mut();
        for coroutine in coroutines.extract_if(.., |coroutine| coroutine.resume(()) == CoroutineResult::Return(())) {
            SPARE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        }
    }
}

/// Calls `work`, whose waits adopt the unclaimed `tasks` from `first_index` on, and returns when the adopted ones
/// have returned too. `work` must not unwind.
#[inline]
pub(crate) fn run_with_adoption(tasks: &dyn AdoptableTasks, first_index: Option<usize>, work: impl FnOnce()) {
    let adopter = Adopter {
        tasks,
        next_index: Cell::new(first_index),
        wait_count: Cell::new(0),
        first_wait_ns: Cell::new(None),
        coroutines: RefCell::default(),
        yielder: Cell::new(None),
    };
    // A task may drive another pool.
    let outer_adopter = ADOPTER.replace(Some(NonNull::from(&adopter).cast()));
    work();
    let mut backoff = Backoff::new(WaitPolicy::Spin);
    while !adopter.coroutines.borrow().is_empty() {
        backoff.wait();
    }
    ADOPTER.set(outer_adopter);
}

/// Lets the calling thread's other tasks run, and returns whether it has any. If so, the caller must not block, since it
/// may be waiting for one of them. Every loop in which a task of a `ThreadPool` waits must call this or `Backoff::wait`, and
/// must not hold a blocking lock or a borrow of a thread-local value meanwhile.
#[inline]
pub fn switch_tasks() -> bool {
    // SAFETY: `run_with_adoption` resets the pointer before its adopter ends, and only this thread uses it.
    let Some(adopter) = ADOPTER.get().map(|adopter| unsafe { adopter.as_ref() }) else { return false };
    if let Some(yielder) = adopter.yielder.take() {
        // SAFETY: the field is set only while the coroutine of that yielder runs.
        unsafe { yielder.as_ref() }.suspend(());
        adopter.yielder.set(Some(yielder));
        return true;
    }
    if let Some(index) = adopter.next_index.get().filter(|_| adopter.is_adoption_due()) {
        adopter.adopt_task(index);
    }
    let has_coroutines = !adopter.coroutines.borrow().is_empty();
    if has_coroutines {
        adopter.resume_coroutines();
    }
    has_coroutines
}
