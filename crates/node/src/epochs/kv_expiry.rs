//! Erases the KV of expired and deleted requests while this node is in no group, and so gets no purge from a leader.

use std::convert::Infallible;
use std::time::Duration;

use caldera_engine::{Rank, RequestTag};
use caldera_requests::RequestId;
use tokio::time::{Instant, sleep, timeout};

use super::EpochRunner;
use crate::rank_thread::RankThread;

/// A failover takes less, so the first check does not delay it.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Unsealed pages name no request. After a shorter outage, the next group continues from them.
const MAX_UNSEALED_PAGE_AGE: Duration = Duration::from_secs(60);

impl EpochRunner {
    /// Returns the output of `event`. `rank_thread` is `None` for the epochs of the store of several groups.
    pub(super) async fn wait_outside_epoch<T>(
        &self,
        rank_thread: Option<&RankThread>,
        event: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            output = self.copy_store_until(event) => output,
            Some(never) = async { Some(self.erase_expired_pages(rank_thread?).await) } => match never {},
        }
    }

    async fn erase_expired_pages(&self, rank_thread: &RankThread) -> Infallible {
        let retention = self.plan.settings.get_request_retention();
        let (started_at, mut has_unsealed_pages) = (Instant::now(), true);
        let mut answered_at = started_at;
        loop {
            sleep(CHECK_INTERVAL).await;
            if started_at.elapsed() >= MAX_UNSEALED_PAGE_AGE.min(retention) && std::mem::take(&mut has_unsealed_pages) {
                drop(rank_thread.call_rank(Rank::erase_unsealed_pages));
            }
            // Any request may have expired by then, and KV can be recomputed.
            if self.check_pages(rank_thread, answered_at.checked_add(retention)).await {
                answered_at = Instant::now();
            }
        }
    }

    /// Call it after an epoch that this node did not join. Such epochs can follow each other within `CHECK_INTERVAL`.
    pub(super) async fn erase_pages_if_due(&self, rank_thread: &RankThread, purged_at: &mut Instant) {
        if purged_at.elapsed() >= CHECK_INTERVAL {
            self.check_pages(rank_thread, None).await;
            *purged_at = Instant::now();
        }
    }

    /// Erases the pages of erased requests, and returns whether a store has answered. From `deadline` on, it erases all
    /// pages if none does.
    async fn check_pages(&self, rank_thread: &RankThread, deadline: Option<Instant>) -> bool {
        let request_tags = rank_thread.call_rank(Rank::list_request_tags).await.unwrap_or_default();
        let answer = timeout(QUERY_TIMEOUT, self.list_erased_tags(&request_tags)).await.ok().and_then(Result::ok);
        let (has_answer, is_overdue) = (answer.is_some(), deadline.is_some_and(|deadline| Instant::now() >= deadline));
        if let Some(erased_tags) = answer.or(is_overdue.then_some(request_tags)).filter(|tags| !tags.is_empty()) {
            drop(rank_thread.call_rank(move |rank| rank.erase_requests(&erased_tags)));
        }
        has_answer
    }

    async fn list_erased_tags(&self, request_tags: &[RequestTag]) -> anyhow::Result<Vec<RequestTag>> {
        let ids = Vec::from_iter(request_tags.iter().copied().map(RequestId));
        let erased_ids = match &self.store_client {
            _ if ids.is_empty() => ids,
            Some(client) if client.store_membership.is_none() => client.list_erased_ids(&ids).await?,
            _ => self.requests.list_erased_ids(ids).await?,
        };
        Ok(erased_ids.into_iter().map(|id| id.0).collect())
    }
}
