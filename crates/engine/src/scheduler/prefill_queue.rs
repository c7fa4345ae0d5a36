//! Orders the long prompts by weighted fair queueing.
//!
//! If all accounts shared the prefill time by weight, their prompts would finish in some order. Chunks take them in
//! that order, so none finishes more than a chunk later than under such sharing, and most finish much earlier.

use std::collections::BTreeMap;

use super::sequence::{Priority, Sequence};
use crate::api::Account;

/// Service is counted in prompt tokens, divided by the weight of the prompt.
#[derive(Default)]
pub struct PrefillQueue {
    /// The service that each account would have under such sharing.
    virtual_service: f64,
    /// Of the accounts that have a long prompt.
    services: BTreeMap<Account, f64>,
    /// The sum of their weights. An account has the greatest one of its prompts.
    total_weight: f64,
}

/// A prompt passes a new one that has more than its tokens divided by this weight.
fn get_weight(sequence: &Sequence) -> f64 {
    match sequence.get_priority() {
        Priority::Interrupted => 32.0,
        Priority::FollowUp => 4.0,
        Priority::New => sequence.generation.policy.class.get_weight(),
    }
}

fn get_remaining_service(sequence: &Sequence) -> f64 {
    sequence.get_pending_count() as f64 / get_weight(sequence)
}

impl PrefillQueue {
    /// Adds the accounts that have gained a long prompt, and removes those that have none left.
    pub fn update_accounts(&mut self, sequences: &mut [Sequence]) {
        let (mut services, mut weights) = (BTreeMap::new(), BTreeMap::new());
        for sequence in sequences {
            if sequence.is_long_prompt() && !sequence.is_prefill_only {
                let account = sequence.generation.get_account();
                let service = self.get_service(&account);
                services.insert(account, service);
                let weight = weights.entry(account).or_insert(0.0);
                *weight = get_weight(sequence).max(*weight);
                sequence.initial_service.get_or_insert(service);
            } else {
                sequence.initial_service = None;
            }
        }
        (self.services, self.total_weight) = (services, weights.values().sum());
    }

    fn get_service(&self, account: &Account) -> f64 {
        self.services.get(account).copied().unwrap_or(self.virtual_service)
    }

    /// Returns the indexes of the long prompts that satisfy `is_eligible`, in the order of service.
    ///
    /// Within an account, a short prompt passes a long one only until the account has received the long one's service.
    pub fn list_prompts(&self, sequences: &[Sequence], is_eligible: impl Fn(&Sequence) -> bool) -> Vec<usize> {
        let is_selected = |&index: &usize| sequences[index].is_long_prompt() && is_eligible(&sequences[index]);
        let mut indexes: Vec<_> = (0..sequences.len()).filter(is_selected).collect();
        let get_account_key = |&index: &usize| {
            let sequence = &sequences[index];
            sequence.initial_service.unwrap_or(self.virtual_service) + get_remaining_service(sequence)
        };
        indexes.sort_by(|left, right| get_account_key(left).total_cmp(&get_account_key(right)));
        let mut finish_services = BTreeMap::new();
        let add_finish_service = |index: usize| {
            let account = sequences[index].generation.get_account();
            let service = finish_services.entry(account).or_insert_with(|| self.get_service(&account));
            *service += get_remaining_service(&sequences[index]);
            (*service, index)
        };
        let mut keys: Vec<_> = indexes.into_iter().map(add_finish_service).collect();
        keys.sort_by(|left, right| left.0.total_cmp(&right.0));
        keys.into_iter().map(|(_, index)| index).collect()
    }

    /// Records that `row_count` rows of `sequence` were computed, which its pending count already reflects.
    pub fn record_service(&mut self, sequence: &Sequence, row_count: usize) {
        if let Some(service) = self.services.get_mut(&sequence.generation.get_account()) {
            self.virtual_service += row_count as f64 / self.total_weight;
            *service += row_count as f64 / get_weight(sequence);
            // An account that was held back by memory or by its limit gets one prompt ahead of the others, and no more.
            *service = service.max(self.virtual_service - get_remaining_service(sequence));
        }
    }
}
