//! Bounds request bodies, open streams and unread results, for the node, for each API key and for each owner.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::Bytes;
use axum::http::StatusCode;

use super::MemoryAccount;
use crate::error::ApiError;
use crate::limits::MAX_OWNER_BUFFER_BYTE_COUNT;

/// A charge of at most this size is exempt, so that large calls cannot lock small ones out. The connection limit bounds it.
pub const MAX_EXEMPT_BYTE_COUNT: usize = 64 << 10;

#[derive(Debug)]
pub struct BudgetExceeded;

impl BudgetExceeded {
    /// For a call that has saved nothing.
    pub fn into_body_error(self) -> ApiError {
        let message = "this node has no memory left for the large calls of this owner; retry when others have ended";
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too_many_bodies", message)
    }

    pub fn into_result_error(self) -> ApiError {
        let message = "this node has no memory left for the unread results of this owner; retry when others are read";
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_results", message)
    }
}

#[derive(Default)]
struct BufferTotals {
    node_byte_count: usize,
    key_byte_counts: HashMap<String, usize>,
    owner_byte_counts: HashMap<MemoryAccount, usize>,
    /// One charge is outside these totals.
    has_oversized_charge: bool,
}

fn replace_count<K: Clone + Eq + Hash>(counts: &mut HashMap<K, usize>, key: &K, old_count: usize, new_count: usize) {
    match counts.get(key).unwrap_or(&0) + new_count - old_count {
        0 => counts.remove(key),
        count => counts.insert(key.clone(), count),
    };
}

/// An owner gets three quarters of what the other owners leave, and a key seven eighths of what the other keys leave.
/// One charge at a time may exceed its share, so that every call within the limits of the API can succeed.
pub struct BufferBudget {
    max_byte_count: AtomicUsize,
    totals: Mutex<BufferTotals>,
}

impl BufferBudget {
    pub fn new(max_byte_count: usize) -> Arc<Self> {
        Arc::new(Self { max_byte_count: max_byte_count.into(), totals: Mutex::default() })
    }

    /// The existing charges stay, also above `max_byte_count`.
    pub fn set_limit(&self, max_byte_count: usize) {
        self.max_byte_count.store(max_byte_count, Ordering::Relaxed);
    }

    fn count_remaining_bytes(&self, other_byte_count: usize) -> usize {
        self.max_byte_count.load(Ordering::Relaxed).saturating_sub(other_byte_count)
    }

    fn lock_totals(&self) -> MutexGuard<'_, BufferTotals> {
        self.totals.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn compute_owner_share(&self, other_byte_count: usize) -> usize {
        (self.count_remaining_bytes(other_byte_count) / 4 * 3).min(MAX_OWNER_BUFFER_BYTE_COUNT)
    }

    pub fn create_empty_charge(self: &Arc<Self>, account: &MemoryAccount) -> BufferCharge {
        BufferCharge { budget: Arc::clone(self), account: account.clone(), byte_count: 0, is_oversized: false }
    }

    pub fn charge_bytes(
        self: &Arc<Self>,
        account: &MemoryAccount,
        byte_count: usize,
    ) -> Result<BufferCharge, BudgetExceeded> {
        let mut charge = self.create_empty_charge(account);
        charge.grow_to(byte_count).map(|()| charge)
    }

    /// For memory that a call can do without. It leaves half of the owner's share, and of the node's budget, to other charges.
    pub fn charge_optional_bytes(self: &Arc<Self>, account: &MemoryAccount, byte_count: usize) -> Option<BufferCharge> {
        let mut charge = self.create_empty_charge(account);
        if byte_count > MAX_EXEMPT_BYTE_COUNT {
            let mut totals = self.lock_totals();
            let fits_node = totals.node_byte_count + byte_count <= self.count_remaining_bytes(0) / 2;
            if !fits_node || !charge.fits_share(&totals, byte_count, 2) {
                return None;
            }
            charge.set_byte_count(&mut totals, byte_count);
        }
        Some(charge)
    }
}

/// Holds its bytes until it is dropped.
pub struct BufferCharge {
    budget: Arc<BufferBudget>,
    account: MemoryAccount,
    /// What the totals have of this charge.
    byte_count: usize,
    is_oversized: bool,
}

impl BufferCharge {
    /// Returns whether this charge with `byte_count` keeps its owner and key within their shares divided by `divisor`.
    fn fits_share(&self, totals: &BufferTotals, byte_count: usize, divisor: usize) -> bool {
        let owner_count = *totals.owner_byte_counts.get(&self.account).unwrap_or(&0);
        let key_count = *totals.key_byte_counts.get(&self.account.key_name).unwrap_or(&0);
        let owner_share = self.budget.compute_owner_share(totals.node_byte_count - owner_count);
        let key_share = self.budget.count_remaining_bytes(totals.node_byte_count - key_count) / 8 * 7;
        let added_count = byte_count - self.byte_count;
        owner_count + added_count <= owner_share / divisor && key_count + added_count <= key_share / divisor
    }

    fn set_byte_count(&mut self, totals: &mut BufferTotals, byte_count: usize) {
        let old_count = std::mem::replace(&mut self.byte_count, byte_count);
        totals.node_byte_count = totals.node_byte_count + byte_count - old_count;
        replace_count(&mut totals.key_byte_counts, &self.account.key_name, old_count, byte_count);
        replace_count(&mut totals.owner_byte_counts, &self.account, old_count, byte_count);
    }

    /// After an error, the charge is unchanged.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), BudgetExceeded> {
        if self.is_oversized || byte_count <= self.byte_count.max(MAX_EXEMPT_BYTE_COUNT) {
            return Ok(());
        }
        let budget = Arc::clone(&self.budget);
        let mut totals = budget.lock_totals();
        if self.fits_share(&totals, byte_count, 1) {
            self.set_byte_count(&mut totals, byte_count);
            return Ok(());
        }
        // A smaller charge fits as soon as other calls have ended.
        if totals.has_oversized_charge || byte_count <= budget.compute_owner_share(0) / 2 {
            return Err(BudgetExceeded);
        }
        self.set_byte_count(&mut totals, 0);
        (self.is_oversized, totals.has_oversized_charge) = (true, true);
        Ok(())
    }

    /// The result keeps `charge` until the connection has sent its last byte, or is closed.
    pub fn attach_to_bytes(charge: Arc<Self>, bytes: Vec<u8>) -> Bytes {
        struct ChargedBytes {
            bytes: Vec<u8>,
            _charge: Arc<BufferCharge>,
        }
        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        match bytes.len() {
            ..=MAX_EXEMPT_BYTE_COUNT => bytes.into(),
            _ => Bytes::from_owner(ChargedBytes { bytes, _charge: charge }),
        }
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        if self.is_oversized || self.byte_count > 0 {
            let budget = Arc::clone(&self.budget);
            let mut totals = budget.lock_totals();
            self.set_byte_count(&mut totals, 0);
            totals.has_oversized_charge &= !self.is_oversized;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn create_account(key_name: &str, owner: u8) -> MemoryAccount {
        MemoryAccount { key_name: key_name.into(), owner_hash: [owner; 32] }
    }

    #[test]
    fn charges_are_bounded_for_the_node_and_for_each_key_and_owner() {
        let budget = BufferBudget::new(64 * MIB);
        let fill_share = |(key_name, owner)| {
            Vec::from_iter((0..99).flat_map(|_| budget.charge_bytes(&create_account(key_name, owner), MIB)))
        };
        let charges = [("portal", 0), ("portal", 1), ("portal", 2), ("alice", 3), ("bob", 4)].map(fill_share);
        assert_eq!(charges.each_ref().map(Vec::len), [48, 8, 0, 6, 1]);
        assert!(budget.charge_bytes(&create_account("portal", 0), MAX_EXEMPT_BYTE_COUNT).is_ok());
        drop(charges);
        assert!(budget.lock_totals().owner_byte_counts.is_empty());
        assert_eq!(fill_share(("portal", 2)).len(), 48);
    }

    #[test]
    fn one_oversized_charge_is_admitted_and_leaves_the_budget_to_others() {
        let (budget, accounts) = (BufferBudget::new(4 * MIB), [create_account("alice", 0), create_account("bob", 1)]);
        let charge = budget.charge_bytes(&accounts[0], 5 * MIB).unwrap();
        assert!(accounts.iter().all(|account| budget.charge_bytes(account, 5 * MIB).is_err()));
        assert!(budget.charge_bytes(&accounts[1], 3 * MIB).is_ok());
        let bytes = BufferCharge::attach_to_bytes(charge.into(), vec![0; MIB]);
        assert!(budget.charge_bytes(&accounts[1], 5 * MIB).is_err());
        drop(bytes);
        assert!(budget.charge_bytes(&accounts[1], 5 * MIB).is_ok());
    }

    #[tokio::test]
    async fn unread_results_keep_their_bytes_and_further_ones_get_a_retryable_error() {
        const LARGE_BYTE_COUNT: usize = MAX_EXEMPT_BYTE_COUNT + 1;
        let budget = BufferBudget::new(16 * LARGE_BYTE_COUNT);
        let create_body = |key_name: &str, owner, byte_count| {
            let charge = budget.charge_bytes(&create_account(key_name, owner), byte_count);
            let charge = charge.map_err(BudgetExceeded::into_result_error)?;
            Ok::<_, ApiError>(axum::body::Body::from(BufferCharge::attach_to_bytes(
                charge.into(),
                vec![owner; byte_count],
            )))
        };
        let fill_share =
            |(key_name, owner)| Vec::from_iter((0..20).flat_map(|_| create_body(key_name, owner, LARGE_BYTE_COUNT)));
        let bodies = [("portal", 0), ("portal", 1), ("portal", 2), ("alice", 3)].map(fill_share);
        assert_eq!(bodies.each_ref().map(Vec::len), [12, 2, 0, 1]);
        assert!(create_body("portal", 0, LARGE_BYTE_COUNT).is_err_and(|error| error.is_retryable()));
        assert!(BudgetExceeded.into_body_error().is_retryable());
        assert!(create_body("portal", 0, MAX_EXEMPT_BYTE_COUNT).is_ok());
        for (owner, bodies) in (0..).zip(bodies) {
            for body in bodies {
                assert!(axum::body::to_bytes(body, usize::MAX).await.unwrap() == vec![owner; LARGE_BYTE_COUNT]);
            }
        }
        assert!(create_body("portal", 0, LARGE_BYTE_COUNT).is_ok());
        assert!(create_body("portal", 0, 20 * LARGE_BYTE_COUNT).is_ok());
    }

    #[test]
    fn optional_charges_leave_half_of_the_share() {
        let (budget, account) = (BufferBudget::new(8 * MIB), create_account("alice", 0));
        let charges = Vec::from_iter((0..9).flat_map(|_| budget.charge_optional_bytes(&account, MIB)));
        assert_eq!(charges.len(), 3);
        assert!(budget.charge_bytes(&account, 3 * MIB).is_ok());
    }

    #[test]
    fn optional_charges_of_many_owners_leave_half_of_the_budget() {
        let budget = BufferBudget::new(8 * MIB);
        let accounts = Vec::from_iter((0..16).map(|index| create_account(&format!("key-{index}"), index)));
        let charge_account = |account| budget.charge_optional_bytes(account, MIB / 8);
        let charges = Vec::from_iter(accounts.iter().cycle().take(64).flat_map(charge_account));
        assert_eq!(charges.len(), 32);
        assert!(budget.charge_bytes(&create_account("alice", 0), 2 * MIB).is_ok());
    }
}
