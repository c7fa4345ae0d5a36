//! Turns each method of `RequestBackend` into calls to the leader.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::FutureExt;
use futures_util::future::maybe_done;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::RequestService;
use super::open_call::OpenCall;
use crate::api::*;
use crate::listing::{RequestFilter, RequestListing};
use crate::message::Operation;
use crate::store::{ReadRange, StoreCommand, StoreReply};
use crate::usage::{Usage, UsageFilter};

/// A call waits this long for a disk that is slow, but makes enough progress to stay in the epoch.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const LISTING_TIMEOUT: Duration = Duration::from_secs(240);
/// A call can meet both the epoch in which a paused leader hands over, and the one in which it returns.
const MAX_REPETITION_COUNT: usize = 2;

impl RequestService {
    /// Repeats the call if a planned change of the epoch fails it, and a repetition has the same result.
    async fn call_leader(
        &self,
        id: RequestId,
        owner: Owner,
        operation: Operation,
        starting_after: Option<u32>,
        admission: Admission,
    ) -> Result<(OpenCall, Option<RequestSnapshot>), RequestError> {
        // The first listing of an epoch reads the whole store, and so does a deletion by owner.
        let reads_store = matches!(operation, Operation::List { .. } | Operation::DeleteTombstones(_));
        let reply_timeout = if reads_store { LISTING_TIMEOUT } else { REPLY_TIMEOUT };
        let router = &self.shared.router;
        let is_repeatable = !matches!(operation, Operation::Submit(..) | Operation::Delete);
        let mut remaining_count = if is_repeatable { MAX_REPETITION_COUNT } else { 0 };
        loop {
            router.wait_for_route().await?;
            let operation = operation.clone();
            let call_id = router
                .update_clients(|clients, _| clients.start_call(id, owner, operation, starting_after, admission))?;
            let call = OpenCall::new(Arc::clone(router), call_id);
            let mut stall_monitor = JoinSet::new();
            stall_monitor.spawn(Arc::clone(router).refuse_call_if_queue_stalls(call_id));
            match timeout(reply_timeout, call.wait_for_reply()).await.map_err(|_| RequestError::Unavailable)? {
                Err(RequestError::Unavailable)
                    if remaining_count > 0 && router.has_planned_change_failed_call().await =>
                {
                    remaining_count -= 1;
                }
                reply => return Ok((call, reply?)),
            }
        }
    }

    async fn call_for_snapshot(
        &self,
        id: RequestId,
        owner: Owner,
        operation: Operation,
    ) -> Result<RequestSnapshot, RequestError> {
        self.call_leader(id, owner, operation, None, Admission::Open).await?.1.ok_or(RequestError::Unavailable)
    }

    async fn call_for_stream(
        &self,
        id: RequestId,
        owner: Owner,
        operation: Operation,
        starting_after: Option<u32>,
        admission: Admission,
    ) -> Result<RequestStream, RequestError> {
        let (call, snapshot) = self.call_leader(id, owner, operation, starting_after, admission).await?;
        let info = snapshot.ok_or(RequestError::Unavailable)?.info;
        Ok(RequestStream { info, is_new: false, events: Box::pin(call) })
    }
}

#[async_trait]
impl RequestBackend for RequestService {
    async fn submit_call(
        &self,
        mut id: RequestId,
        request: NewRequest,
        later_choices: Vec<(RequestId, NewRequest)>,
        admission: Admission,
    ) -> Result<RequestStream, RequestError> {
        // Later choices name `id`, so they cannot be repeated under another.
        let attempt_count = if later_choices.is_empty() { 1 + MAX_REPETITION_COUNT } else { 1 };
        let later_choices = later_choices.into_iter().map(|(id, request)| (id, Arc::new(request))).collect();
        let (owner, operation) = (request.owner, Operation::Submit(Arc::new(request), later_choices));
        for _ in 0..attempt_count {
            self.shared.router.wait_for_route().await?;
            let stream = match self.call_for_stream(id, owner, operation.clone(), None, admission).await {
                // The ended epoch may have saved the request, which would otherwise run without a reader.
                Err(RequestError::Unavailable) if self.shared.router.has_planned_change_failed_call().await => {
                    match self.open_stream(owner, id, None, Admission::Granted).await {
                        Err(RequestError::NotFound) => None,
                        result => Some(result.map_err(|_| RequestError::Unavailable)?),
                    }
                }
                result => Some(result?),
            };
            if let Some(stream) = stream {
                return Ok(RequestStream { is_new: stream.info.id == id, ..stream });
            }
            // An absent node may hold an unconfirmed record with this ID, so the call continues as a client's retry would.
            id = RequestId(rand::random());
        }
        Err(RequestError::Unavailable)
    }

    async fn join_request(
        &self,
        owner: Owner,
        idempotency: Idempotency,
        admission: Admission,
    ) -> Result<RequestStream, RequestError> {
        self.call_for_stream(RequestId([0; 16]), owner, Operation::Join(idempotency), None, admission).await
    }

    async fn open_stream(
        &self,
        owner: Owner,
        id: RequestId,
        starting_after: Option<u32>,
        admission: Admission,
    ) -> Result<RequestStream, RequestError> {
        self.call_for_stream(id, owner, Operation::Open, starting_after, admission).await
    }

    async fn get_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError> {
        self.call_for_snapshot(id, owner, Operation::Get).await
    }

    async fn cancel_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError> {
        self.call_for_snapshot(id, owner, Operation::Cancel).await
    }

    fn may_lack_writes(&self) -> bool {
        self.shared.router.may_lack_writes()
    }

    fn get_outage_duration(&self) -> Duration {
        self.shared.router.update_clients(|clients, now| clients.get_outage_duration(now))
    }

    async fn list_usage(&self, filter: UsageFilter) -> Result<Vec<Usage>, RequestError> {
        let operation = Operation::ListUsage(filter);
        let (call, _) = self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await?;
        call.take_usage().ok_or(RequestError::Unavailable)
    }

    async fn list_requests(&self, filter: RequestFilter) -> Result<Vec<RequestListing>, RequestError> {
        let (filter, mut after, mut listings) = (Arc::new(filter), None, Vec::new());
        loop {
            let operation = Operation::List { filter: Arc::clone(&filter), after };
            let (call, _) =
                self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await?;
            let page = call.take_page().ok_or(RequestError::Unavailable)?;
            listings.extend(page.listings);
            after = page.continues_after;
            if after.is_none() {
                filter.attribute_gateway_requests(self, &mut listings).await?;
                listings.sort_by_key(|listing| std::cmp::Reverse(listing.order));
                return Ok(listings);
            }
        }
    }

    async fn find_order(&self, owner: Owner, id: RequestId) -> Result<Option<(u64, u64)>, RequestError> {
        let (call, _) = self.call_leader(id, owner, Operation::FindOrder, None, Admission::Open).await?;
        Ok(call.take_order().map(|order| (order.epoch_counter, order.sequence)))
    }

    async fn run_in_background(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError> {
        self.call_for_snapshot(id, owner, Operation::RunInBackground).await
    }

    async fn save_resuming_key(&self, owner: Owner, id: RequestId, key: ResumingKey) -> Result<(), RequestError> {
        self.call_leader(id, owner, Operation::SaveResumingKey(key), None, Admission::Open).await.map(drop)
    }

    async fn delete_expired_requests(&self, filter: RequestFilter) -> Result<(), RequestError> {
        let operation = Operation::DeleteTombstones(Arc::new(filter));
        self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await.map(drop)
    }

    async fn prefill_tokens(&self, owner: Owner, id: RequestId, token_ids: Vec<u32>) -> Result<(), RequestError> {
        self.call_leader(id, owner, Operation::Prefill(token_ids), None, Admission::Open).await.map(drop)
    }

    async fn interrupt_request(&self, owner: Owner, id: RequestId) -> Result<(), RequestError> {
        self.call_leader(id, owner, Operation::Interrupt, None, Admission::Open).await.map(drop)
    }

    async fn delete_request(&self, owner: Owner, id: RequestId) -> Result<(), RequestError> {
        // This read is queued before the deletion, but only a repeated deletion waits for it.
        let command = StoreCommand::Read(vec![ReadRange { id, includes_body: true, first_index: u32::MAX }]);
        let mut earlier_read = std::pin::pin!(maybe_done(self.execute_store_command(command)));
        earlier_read.as_mut().now_or_never();
        for attempt_index in 0..=MAX_REPETITION_COUNT {
            match self.call_leader(id, owner, Operation::Delete, None, Admission::Open).await {
                Err(RequestError::Unavailable) if self.shared.router.has_planned_change_failed_call().await => {}
                // The request was unknown, or the failed attempt has deleted it.
                Err(RequestError::NotFound) if attempt_index > 0 => {
                    let _ = timeout(REPLY_TIMEOUT, earlier_read.as_mut()).await;
                    let Some(Ok(StoreReply::Records(records))) = earlier_read.as_mut().take_output() else { break };
                    let body = records.first().and_then(|record| record.body.as_ref());
                    return body.filter(|body| body.request.owner == owner).map(drop).ok_or(RequestError::Unavailable);
                }
                result => return result.map(drop),
            }
        }
        Err(RequestError::Unavailable)
    }
}
