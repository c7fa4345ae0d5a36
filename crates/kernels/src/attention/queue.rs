//! Work stealing over the job list of one call.
//!
//! Each thread takes jobs from the front of its own range. A thread without jobs moves the back half of the most
//! expensive range to its own queue, where it can be stolen again.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::{Backoff, WaitPolicy};
use crossbeam_utils::CachePadded;

const INDEX_BIT_COUNT: u32 = 28;
const INDEX_MASK: u64 = (1 << INDEX_BIT_COUNT) - 1;
/// The minimum estimated cost, in ns, of a stolen job range. Below it, cache misses and the extra merge cost more.
const MIN_STOLEN_COST: f64 = 4000.0;

/// The low 8 bits of the index of the call that wrote a queue, and its remaining jobs.
#[derive(Clone)]
struct QueueState {
    call_tag: u8,
    jobs: Range<usize>,
}

impl QueueState {
    #[inline(always)]
    fn decode_word(word: u64) -> Self {
        let jobs = (word & INDEX_MASK) as usize..(word >> INDEX_BIT_COUNT & INDEX_MASK) as usize;
        Self { call_tag: (word >> (2 * INDEX_BIT_COUNT)) as u8, jobs }
    }

    #[inline(always)]
    fn encode_word(&self) -> u64 {
        (u64::from(self.call_tag) << INDEX_BIT_COUNT | self.jobs.end as u64) << INDEX_BIT_COUNT | self.jobs.start as u64
    }
}

#[derive(Default)]
pub(super) struct JobQueues {
    words: Vec<CachePadded<AtomicU64>>,
}

impl JobQueues {
    /// Prepares for calls with the indexes 1, 2, ..., in each of which all `thread_count` threads call `publish_jobs`.
    pub(super) fn reset_queues(&mut self, thread_count: usize, job_count: usize) {
        assert!(job_count as u64 <= INDEX_MASK, "job_count {job_count} exceeds {INDEX_MASK}");
        self.words.clear();
        self.words.resize_with(thread_count, CachePadded::default);
    }

    /// Fills the queue of `thread_index`, and makes its earlier writes visible to `wait_for_all_threads`.
    #[inline(always)]
    pub(super) fn publish_jobs(&self, thread_index: usize, call_index: u64, jobs: Range<usize>) {
        self.words[thread_index]
            .store(QueueState { call_tag: call_index as u8, jobs }.encode_word(), Ordering::Release);
    }

    /// Returns when every thread has called `publish_jobs` in the call `call_index`.
    pub(super) fn wait_for_all_threads(&self, call_index: u64, policy: WaitPolicy) {
        let mut backoff = Backoff::new(policy);
        for word in &self.words {
            while QueueState::decode_word(word.load(Ordering::Acquire)).call_tag != call_index as u8 {
                backoff.wait();
            }
        }
    }

    /// Removes the first job of `thread_index`, and returns the range that started with it.
    #[inline(always)]
    pub(super) fn pop_job(&self, thread_index: usize) -> Option<Range<usize>> {
        let advance_start = |word| (!QueueState::decode_word(word).jobs.is_empty()).then_some(word + 1);
        let word = self.words[thread_index].fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance_start).ok()?;
        Some(QueueState::decode_word(word).jobs)
    }

    /// Refills the empty queue of `thread_index`, and returns false if no range is worth stealing. `cumulative_costs[i]` is
    /// the cost of the jobs before job `i`. The caller must have called `wait_for_all_threads`.
    pub(super) fn steal_jobs(&self, thread_index: usize, cumulative_costs: &[f64]) -> bool {
        let get_cost = |jobs: &Range<usize>| cumulative_costs[jobs.end] - cumulative_costs[jobs.start];
        loop {
            let queues = self.words.iter().map(|word| (word, QueueState::decode_word(word.load(Ordering::Relaxed))));
            let (word, QueueState { call_tag, jobs }) = queues
                .max_by(|(_, left), (_, right)| get_cost(&left.jobs).total_cmp(&get_cost(&right.jobs)))
                .expect("thread_count is positive");
            // The victim is also running a job, so the thief takes the job that contains the midpoint.
            let midpoint = cumulative_costs[jobs.start] + get_cost(&jobs) / 2.0;
            let kept_count = cumulative_costs[jobs.clone()].partition_point(|&cost| cost <= midpoint).saturating_sub(1);
            let (kept, stolen) = (jobs.start..jobs.start + kept_count, jobs.start + kept_count..jobs.end);
            if get_cost(&stolen) < MIN_STOLEN_COST {
                return false;
            }
            // The word alone describes the unclaimed jobs, so a word that changed and changed back is still valid.
            let [old, new] = [jobs, kept].map(|jobs| QueueState { call_tag, jobs }.encode_word());
            if word.compare_exchange(old, new, Ordering::Relaxed, Ordering::Relaxed).is_ok() {
                self.publish_jobs(thread_index, call_tag.into(), stolen);
                return true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_cumulative_costs(job_count: usize, job_cost: f64) -> Vec<f64> {
        (0..=job_count).map(|index| index as f64 * job_cost).collect()
    }

    #[test]
    fn thief_takes_the_back_half_of_the_most_expensive_queue() {
        let mut queues = JobQueues::default();
        queues.reset_queues(3, 14);
        for (thread_index, jobs) in [0..4, 4..14, 14..14].into_iter().enumerate() {
            queues.publish_jobs(thread_index, 1, jobs);
        }
        assert!(!queues.steal_jobs(2, &list_cumulative_costs(14, MIN_STOLEN_COST / 6.0)));
        assert!(queues.steal_jobs(2, &list_cumulative_costs(14, MIN_STOLEN_COST)));
        assert_eq!([0, 1, 2].map(|thread_index| queues.pop_job(thread_index)), [Some(0..4), Some(4..9), Some(9..14)]);
    }

    #[test]
    fn concurrent_threads_run_each_job_once() {
        const JOB_COUNT: usize = 20_000;
        let costs = list_cumulative_costs(JOB_COUNT, MIN_STOLEN_COST);
        let mut queues = JobQueues::default();
        queues.reset_queues(4, JOB_COUNT);
        for call_index in 1..=20 {
            let run_thread = |thread_index: usize| {
                queues.publish_jobs(thread_index, call_index, 0..if thread_index == 0 { JOB_COUNT } else { 0 });
                queues.wait_for_all_threads(call_index, WaitPolicy::Park);
                let mut job_indexes = Vec::new();
                loop {
                    job_indexes.extend(std::iter::from_fn(|| queues.pop_job(thread_index)).map(|jobs| jobs.start));
                    if !queues.steal_jobs(thread_index, &costs) {
                        return job_indexes;
                    }
                }
            };
            let mut job_indexes = std::thread::scope(|scope| {
                [0, 1, 2, 3].map(|index| scope.spawn(move || run_thread(index))).map(|thread| thread.join().unwrap())
            })
            .concat();
            job_indexes.sort_unstable();
            assert!(job_indexes.into_iter().eq(0..JOB_COUNT));
        }
    }
}
