//! Threads that parse and tokenize, so that neither delays the task that sends tokens.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use caldera_requests::Owner;
use caldera_system::lower_thread_priority;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};

use crate::error::ApiError;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Normal,
    /// Compute threads yield while they wait, so even the lowest priority does not starve a worker.
    Low,
}

/// A fixed number of threads with a FIFO queue. The budget for buffered request bodies bounds the queue.
pub struct WorkerPool {
    threads: ThreadPool,
}

impl WorkerPool {
    /// The threads exit when the pool is dropped.
    pub fn new(thread_name: &'static str, thread_count: usize, priority: Priority) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |_| thread_name.to_owned())
            .start_handler(move |_| {
                if priority == Priority::Low {
                    lower_thread_priority();
                }
            })
            // After a panic the job's sender is dropped, and `run` reports that.
            .panic_handler(drop);
        Ok(Self { threads: builder.build().map_err(io::Error::other)? })
    }

    /// If the returned future is dropped while `job` is queued, `job` does not run.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = oneshot::channel();
        self.threads.spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        });
        receiver.await.map_err(|_| ApiError::internal("the worker thread for this request failed"))?
    }
}

/// A pool in which each owner has at most one job at a time, so that owners take turns however many jobs they queue.
pub struct FairWorkerPool {
    workers: WorkerPool,
    owner_queues: Mutex<BTreeMap<[u8; 32], Weak<Mutex<()>>>>,
}

/// Excludes the other jobs of one owner from a `FairWorkerPool`.
pub struct OwnerGuard {
    _guard: OwnedMutexGuard<()>,
}

impl FairWorkerPool {
    pub fn new(workers: WorkerPool) -> Self {
        Self { workers, owner_queues: Mutex::default() }
    }

    /// Waits for the earlier jobs of `owner`. The caller must hold nothing that other owners wait for, such as a `WorkPermit`.
    pub async fn lock_owner(&self, owner: Owner) -> OwnerGuard {
        let mut owner_queues = self.owner_queues.lock().await;
        owner_queues.retain(|_, lock| lock.strong_count() > 0);
        let queue = owner_queues.get(&owner.0).and_then(Weak::upgrade).unwrap_or_default();
        owner_queues.insert(owner.0, Arc::downgrade(&queue));
        drop(owner_queues);
        OwnerGuard { _guard: queue.lock_owned().await }
    }

    pub async fn run_job<T: Send + 'static>(
        &self,
        guard: OwnerGuard,
        job: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        // The job holds the guard, since it continues after its client has left.
        let guarded_job = move || {
            let _guard = guard;
            job()
        };
        self.workers.run(guarded_job).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn pool_survives_a_panic() {
        let pool = WorkerPool::new("test", 1, Priority::Normal).unwrap();
        assert_eq!(pool.run::<()>(|| panic!("injected")).await.unwrap_err().code, "internal_error");
        assert_eq!(pool.run(|| Ok(7)).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn the_abandoned_jobs_of_one_owner_leave_a_thread_for_others() {
        let pool = FairWorkerPool::new(WorkerPool::new("test", 2, Priority::Normal).unwrap());
        let mut senders = Vec::new();
        for _ in 0..3 {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            senders.push(sender);
            let job = async { pool.run_job(pool.lock_owner(Owner([0; 32])).await, move || Ok(receiver.recv())).await };
            assert!(timeout(Duration::from_millis(50), job).await.is_err());
        }
        let job = async { pool.run_job(pool.lock_owner(Owner([1; 32])).await, || Ok(7)).await };
        assert_eq!(timeout(Duration::from_secs(30), job).await.unwrap().unwrap(), 7);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn low_priority_applies_only_to_the_workers() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let niceness = get_niceness();
        let pool = WorkerPool::new("test", 1, Priority::Low).unwrap();
        assert_eq!(pool.run(move || Ok(get_niceness())).await.unwrap(), 19);
        assert_eq!(get_niceness(), niceness);
    }
}
