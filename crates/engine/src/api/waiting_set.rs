//! Counts the requests that have not started, and decides which new ones to refuse.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::generation::{Account, Generation, Refusal, ServiceClass};
use crate::protocol::GenerationId;

#[derive(Default)]
struct Counts {
    accounts: HashMap<GenerationId, Account>,
    counts_by_account: HashMap<Account, usize>,
}

/// Shared by the coordinator and the scheduler, so that a refusal needs no step.
#[derive(Clone, Default)]
pub struct WaitingSet(Arc<Mutex<Counts>>);

impl WaitingSet {
    fn lock_counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Checks that `choice_count` generations with the account and policy of `generation` can all wait.
    ///
    /// A full queue still accepts an account that has less than an equal share of `queue_limit`, or nothing. So the queue
    /// grows with the logarithm of the number of accounts, and then by one request for each. An empty queue accepts any
    /// `choice_count`, since a call above `queue_limit` would otherwise be refused at every retry. A key's
    /// `max_waiting_count` above `queue_limit` extends the queue for that key's requests.
    pub(crate) fn check_room(
        &self,
        generation: &Generation,
        choice_count: usize,
        queue_limit: usize,
    ) -> Result<(), Refusal> {
        let counts = self.lock_counts();
        let get_count = |class| counts.counts_by_account.get(&(generation.owner, class)).copied().unwrap_or(0);
        let own_count = get_count(generation.policy.class);
        if let Some(queue_limit) = generation.policy.max_waiting_count.map(|limit| limit as usize) {
            // With no request ahead of it, choice 0 is not counted as waiting.
            let starting_count = usize::from(counts.accounts.is_empty() && choice_count > 1);
            let owner_count: usize = ServiceClass::ALL.map(get_count).iter().sum();
            if owner_count + choice_count - starting_count > queue_limit {
                return Err(Refusal::QueueFull { queue_limit });
            }
        }
        let granted_count = generation.policy.max_waiting_count.map_or(0, |limit| limit as usize);
        let queue_limit = if granted_count > queue_limit { queue_limit + granted_count } else { queue_limit };
        let share = queue_limit.checked_div(counts.counts_by_account.len()).unwrap_or(usize::MAX);
        if counts.accounts.len() + choice_count <= queue_limit || own_count + choice_count <= share.max(1) {
            Ok(())
        } else {
            Err(Refusal::QueueFull { queue_limit })
        }
    }

    pub fn insert_generation(&self, generation: &Generation) {
        let mut counts = self.lock_counts();
        if counts.accounts.insert(generation.id, generation.get_account()).is_none() {
            *counts.counts_by_account.entry(generation.get_account()).or_default() += 1;
        }
    }

    /// An unknown `id` is ignored.
    pub fn remove_generation(&self, id: GenerationId) {
        let mut counts = self.lock_counts();
        let Some(account) = counts.accounts.remove(&id) else { return };
        let count = counts.counts_by_account.get_mut(&account).expect("every waiting generation is counted");
        *count -= 1;
        if *count == 0 {
            counts.counts_by_account.remove(&account);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::SchedulingPolicy;

    /// Returns how many of 200 requests are accepted.
    fn fill_queue(waiting_set: &WaitingSet, owner: u8, policy: SchedulingPolicy) -> usize {
        let submit_request = |&index: &u64| {
            let id = 1000 * u64::from(owner) + 200 * policy.class as u64 + index;
            let generation = Generation { id, owner: [owner; 32], policy, ..Generation::default() };
            waiting_set.check_room(&generation, 1, 128).map(|()| waiting_set.insert_generation(&generation)).is_ok()
        };
        (0..200).filter(submit_request).count()
    }

    #[test]
    fn all_choices_must_fit_within_the_limits_of_the_key() {
        let policy = SchedulingPolicy { max_waiting_count: Some(4), ..SchedulingPolicy::default() };
        let (waiting_set, generation) = (WaitingSet::default(), Generation { policy, ..Generation::default() });
        let find_max_count = || (1..=64).rfind(|&count| waiting_set.check_room(&generation, count, 128).is_ok());
        assert_eq!(find_max_count(), Some(5));
        waiting_set.insert_generation(&generation);
        assert_eq!(find_max_count(), Some(3));
    }

    #[test]
    fn a_key_limit_counts_the_requests_of_both_classes() {
        let (waiting_set, interactive) = (WaitingSet::default(), SchedulingPolicy::default());
        let interactive = SchedulingPolicy { max_waiting_count: Some(3), ..interactive };
        let batch = SchedulingPolicy { class: ServiceClass::Batch, ..interactive };
        assert_eq!([interactive, batch].map(|policy| fill_queue(&waiting_set, 0, policy)), [3, 0]);
        waiting_set.remove_generation(0);
        assert_eq!(fill_queue(&waiting_set, 0, batch), 1);
    }

    #[test]
    fn a_key_limit_above_the_queue_limit_extends_the_queue_only_for_that_key() {
        let (waiting_set, interactive) = (WaitingSet::default(), SchedulingPolicy::default());
        let nightly = SchedulingPolicy { class: ServiceClass::Batch, max_waiting_count: Some(190), ..interactive };
        assert_eq!(fill_queue(&waiting_set, 0, SchedulingPolicy { max_waiting_count: Some(20), ..interactive }), 20);
        assert_eq!(fill_queue(&waiting_set, 1, nightly), 190);
        assert_eq!(fill_queue(&waiting_set, 2, interactive), 42);
    }

    #[test]
    fn a_full_queue_has_room_for_accounts_below_an_equal_share() {
        let (waiting_set, interactive) = (WaitingSet::default(), SchedulingPolicy::default());
        assert_eq!(fill_queue(&waiting_set, 0, SchedulingPolicy { class: ServiceClass::Batch, ..interactive }), 128);
        assert_eq!([0, 1].map(|owner| fill_queue(&waiting_set, owner, interactive)), [64, 42]);
        assert_eq!(fill_queue(&waiting_set, 2, SchedulingPolicy { max_waiting_count: Some(5), ..interactive }), 5);
        assert!((3..=255).all(|owner| fill_queue(&waiting_set, owner, interactive) >= 1));
        (0..256_000).for_each(|id| waiting_set.remove_generation(id));
        assert_eq!(fill_queue(&waiting_set, 0, interactive), 128);
    }
}
