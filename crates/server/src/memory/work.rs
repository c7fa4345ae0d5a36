//! Bounds the memory of the calls that are being tokenized, saved, listed or rendered. The others wait in order.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use caldera_requests::Owner;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

/// Covers the tokenization of a small body, which then never waits for large ones.
const MAX_EXEMPT_BYTE_COUNT: usize = 2 << 20;

/// A call must hold no permit while it waits for another.
#[derive(Default)]
pub struct WorkPermit {
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

/// An owner holds or queues at most half of the budget, or one larger call. A call above the whole budget runs alone.
pub struct WorkBudget {
    max_byte_count: u32,
    node_bytes: Arc<Semaphore>,
    owner_bytes: Mutex<HashMap<[u8; 32], Weak<Semaphore>>>,
}

impl WorkBudget {
    pub fn new(max_byte_count: usize) -> Self {
        let max_byte_count = u32::try_from(max_byte_count).unwrap_or(u32::MAX);
        Self {
            max_byte_count,
            node_bytes: Semaphore::new(max_byte_count as usize).into(),
            owner_bytes: Mutex::default(),
        }
    }

    /// Returns (semaphore, permit count) for the owner and for the node, or `None` if `byte_count` is exempt.
    fn list_demands(&self, owner: Owner, byte_count: usize) -> Option<[(Arc<Semaphore>, u32); 2]> {
        if byte_count <= MAX_EXEMPT_BYTE_COUNT {
            return None;
        }
        let (node_count, owner_share) = (byte_count.min(self.max_byte_count as usize) as u32, self.max_byte_count / 2);
        let mut owner_bytes = self.owner_bytes.lock().unwrap_or_else(PoisonError::into_inner);
        owner_bytes.retain(|_, semaphore| semaphore.strong_count() > 0);
        let semaphore = owner_bytes.get(&owner.0).and_then(Weak::upgrade);
        let semaphore = semaphore.unwrap_or_else(|| Semaphore::new(owner_share as usize).into());
        owner_bytes.insert(owner.0, Arc::downgrade(&semaphore));
        Some([(semaphore, node_count.min(owner_share)), (Arc::clone(&self.node_bytes), node_count)])
    }

    pub async fn acquire_bytes(&self, owner: Owner, byte_count: usize) -> WorkPermit {
        let Some([owner_demand, node_demand]) = self.list_demands(owner, byte_count) else {
            return WorkPermit::default();
        };
        let acquire_permit = async |(semaphore, count): (Arc<Semaphore>, u32)| {
            semaphore.acquire_many_owned(count).await.expect("the semaphore is never closed")
        };
        WorkPermit { _permits: Some([acquire_permit(owner_demand).await, acquire_permit(node_demand).await]) }
    }

    fn try_acquire_bytes(&self, owner: Owner, byte_count: usize) -> Option<WorkPermit> {
        let Some(demands) = self.list_demands(owner, byte_count) else { return Some(WorkPermit::default()) };
        let [owner_permit, node_permit] =
            demands.map(|(semaphore, count)| semaphore.try_acquire_many_owned(count).ok());
        Some(WorkPermit { _permits: Some([owner_permit?, node_permit?]) })
    }

    /// Returns `value` with a permit for its estimate. If that must wait, it drops `value` and awaits `reload` afterwards.
    pub async fn admit_value<T>(
        &self,
        owner: Owner,
        value: T,
        estimate_bytes: impl FnOnce(&T) -> usize,
        reload: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<(T, WorkPermit), ApiError> {
        let byte_count = estimate_bytes(&value);
        if let Some(permit) = self.try_acquire_bytes(owner, byte_count) {
            return Ok((value, permit));
        }
        drop(value);
        let permit = self.acquire_bytes(owner, byte_count).await;
        Ok((reload.await?, permit))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[tokio::test]
    async fn queued_calls_of_one_owner_leave_half_of_the_budget_to_others() {
        let (budget, owners) = (WorkBudget::new(16 * MIB), [0, 1, 2].map(|byte| Owner([byte; 32])));
        let mut calls = [0; 9].map(|_| Box::pin(budget.acquire_bytes(owners[0], 4 * MIB)));
        let permits = Vec::from_iter(calls.iter_mut().flat_map(|call| call.now_or_never()));
        assert_eq!(permits.len(), 2);
        let _permit = budget.acquire_bytes(owners[1], 8 * MIB).now_or_never().unwrap();
        assert!(budget.acquire_bytes(owners[2], 4 * MIB).now_or_never().is_none());
        assert!(budget.acquire_bytes(owners[2], MAX_EXEMPT_BYTE_COUNT).now_or_never().is_some());
    }

    #[tokio::test]
    async fn value_is_dropped_while_its_call_waits() {
        let (budget, value) = (WorkBudget::new(16 * MIB), Arc::new("first"));
        let permit = budget.acquire_bytes(Owner([0; 32]), usize::MAX).await;
        let reload = async { Ok(Arc::new("second")) };
        let mut call = Box::pin(budget.admit_value(Owner([1; 32]), Arc::clone(&value), |_| 4 * MIB, reload));
        assert!((&mut call).now_or_never().is_none());
        assert_eq!(Arc::strong_count(&value), 1);
        drop(permit);
        assert_eq!(*call.await.unwrap().0, "second");
    }
}
