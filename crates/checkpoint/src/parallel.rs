//! Dynamic work distribution for loading, hashing and generating, where jobs block on I/O.

use std::sync::Mutex;
use std::thread;

/// Calls `run_job` for every job on `thread_count` threads, each with its own `State`. Stops at the first error.
pub fn run_in_parallel<Job, State: Default, Error: Send>(
    thread_count: usize,
    jobs: impl Iterator<Item = Job> + Send,
    run_job: impl Fn(&mut State, Job) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    let queue = Mutex::new(Ok(jobs));
    let lock_queue = || queue.lock().expect("the job iterator panicked");
    let take_job = || lock_queue().as_mut().ok()?.next();
    let run_jobs = || {
        let mut state = State::default();
        while let Some(job) = take_job() {
            if let Err(error) = run_job(&mut state, job) {
                *lock_queue() = Err(error);
            }
        }
    };
    thread::scope(|scope| {
        for _ in 1..thread_count {
            scope.spawn(run_jobs);
        }
        run_jobs();
    });
    queue.into_inner().expect("the job iterator panicked").map(|_| ())
}

pub(crate) fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}
