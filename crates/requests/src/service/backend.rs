//! Turns each method of `RequestBackend` into calls to the leader.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::FutureExt;
use futures_util::future::maybe_done;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::RequestService;
use super::open_call::OpenCall;
use crate::api::*;
use crate::leader::CANCEL_REPLY_TIMEOUT;
use crate::listing::{ListingPosition, RequestFilter, RequestListing};
use crate::message::Operation;
use crate::object::ObjectCall;
use crate::store::{StoreCommand, StoreReply};
use crate::usage::{Usage, UsageFilter};

/// A deletion by owner reads every tombstone.
const TOMBSTONE_SCAN_TIMEOUT: Duration = Duration::from_secs(240);
const CANCEL_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl RequestService {
    /// While this node leads, it saves no request for which `is_revoked` holds. So a revocation finds every request of its
    /// key in one listing, however long a call took from its authentication to the leader.
    pub fn set_revocation_probe(&self, is_revoked: impl Fn(&RequestMetadata) -> bool + Send + Sync + 'static) {
        self.shared.update_node(|node| node.set_revocation_probe(Arc::new(is_revoked)));
    }

    /// If this node leads the epoch `epoch_counter`, submissions that can exceed `max_length` tokens wait for the next
    /// epoch, so the caller must end this one. If a running request can exceed it, nothing changes, and the error has that length.
    pub fn limit_request_length(&self, epoch_counter: u64, max_length: usize) -> Result<(), usize> {
        self.shared.update_node(|node| {
            node.get_leader_mut().map_or(Ok(()), |leader| leader.limit_request_length(epoch_counter, max_length))
        })
    }

    /// Repeats the call if a planned change of the epoch fails it, and a repetition has the same result.
    /// Such a submission is looked up instead. It gets `NotFound` only if a later epoch does not have the request.
    pub(super) async fn call_leader(
        &self,
        id: RequestId,
        owner: Owner,
        mut operation: Operation,
        starting_after: Option<u32>,
        mut admission: Admission,
    ) -> Result<(OpenCall, Option<RequestSnapshot>), RequestError> {
        let reply_timeout =
            if matches!(operation, Operation::DeleteTombstones(_)) { TOMBSTONE_SCAN_TIMEOUT } else { REPLY_TIMEOUT };
        let router = &self.shared.router;
        let is_repeatable = !matches!(
            operation,
            Operation::Delete | Operation::Object(ObjectCall::Create(_) | ObjectCall::Delete { .. })
        );
        let mut remaining_count = if is_repeatable { MAX_REPETITION_COUNT } else { 0 };
        let mut submission_change_count = None;
        loop {
            router.wait_for_route().await?;
            let (call_id, change_count) = router
                .start_call(|clients| clients.start_call(id, owner, operation.clone(), starting_after, admission))?;
            let call = OpenCall::new(Arc::clone(router), call_id);
            let mut stall_monitor = JoinSet::new();
            stall_monitor.spawn(Arc::clone(router).refuse_call_if_queue_stalls(call_id));
            match timeout(reply_timeout, call.wait_for_reply()).await.map_err(|_| RequestError::Unavailable)? {
                Err(RequestError::Unavailable)
                    if remaining_count > 0 && router.has_planned_change_failed_call().await =>
                {
                    if matches!(operation, Operation::Submit(..)) {
                        // The ended epoch may have saved the request, which would otherwise run without a reader.
                        (operation, admission) = (Operation::Open, Admission::Granted);
                        submission_change_count = Some(change_count);
                    } else {
                        remaining_count -= 1;
                    }
                }
                Err(error) if submission_change_count.is_some() => {
                    // Within one epoch, the lookup can overtake the submission.
                    let is_absent = error == RequestError::NotFound && submission_change_count != Some(change_count);
                    return Err(if is_absent { error } else { RequestError::Unavailable });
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
        Ok(RequestStream { info, is_new: false, detach_client: call.create_detach_callback(), events: Box::pin(call) })
    }
}

#[async_trait]
impl RequestBackend for RequestService {
    async fn submit_call(
        &self,
        id: RequestId,
        request: Arc<NewRequest>,
        later_choices: SharedChoices,
        admission: Admission,
    ) -> Result<RequestStream, RequestError> {
        let (owner, operation) = (request.owner, Operation::Submit(request, later_choices));
        let stream = match self.call_for_stream(id, owner, operation, None, admission).await {
            // A tombstone has an order. Its request was saved and then deleted, so it must not be submitted again.
            Err(RequestError::NotFound) if self.find_order(owner, id).await != Ok(None) => {
                return Err(RequestError::Unavailable);
            }
            result => result?,
        };
        Ok(RequestStream { is_new: stream.info.id == id, ..stream })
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

    async fn may_have_later_choices(&self, owner: Owner, id: RequestId) -> Result<bool, RequestError> {
        Ok(self.call_for_snapshot(id, owner, Operation::CheckLaterChoices).await?.may_have_later_choices)
    }

    async fn cancel_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError> {
        // Each leader that gets a repetition of the call starts its own timeout.
        let read_pending_cancellation = async {
            sleep(CANCEL_REPLY_TIMEOUT).await;
            loop {
                sleep(CANCEL_POLL_INTERVAL).await;
                if let Ok(snapshot @ RequestSnapshot { status: RequestStatus::Cancelling, .. }) =
                    self.get_request(owner, id).await
                {
                    return snapshot;
                }
            }
        };
        tokio::select! {
            result = self.call_for_snapshot(id, owner, Operation::Cancel) => result,
            snapshot = read_pending_cancellation => Ok(snapshot),
        }
    }

    fn may_lack_writes(&self) -> bool {
        self.shared.router.may_lack_writes()
    }

    fn get_outage_duration(&self) -> Duration {
        self.shared.router.update_clients(|clients, now| clients.get_outage_duration(now))
    }

    fn get_retention(&self) -> Duration {
        self.shared.lock_node().node.get_settings().options.retention
    }

    async fn list_usage(&self, filter: UsageFilter) -> Result<Vec<Usage>, RequestError> {
        let operation = Operation::ListUsage(filter);
        let (call, _) = self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await?;
        call.take_usage().ok_or(RequestError::Unavailable)
    }

    async fn list_requests(&self, filter: RequestFilter) -> Result<Vec<RequestListing>, RequestError> {
        let (filter, mut listings) = (Arc::new(filter), Vec::new());
        let mut add_listing = |listing| {
            listings.push(listing);
            ControlFlow::Continue(())
        };
        self.visit_listings(Arc::clone(&filter), None, &mut add_listing).await?;
        filter.attribute_gateway_requests(self, &mut listings).await?;
        listings.sort_by_key(|listing| (std::cmp::Reverse(listing.order), listing.id));
        Ok(listings)
    }

    async fn visit_listings(
        &self,
        filter: Arc<RequestFilter>,
        after: Option<(Owner, (u64, u64), RequestId)>,
        visit: &mut (dyn FnMut(RequestListing) -> ControlFlow<()> + Send),
    ) -> Result<(), RequestError> {
        let mut after = after.map(|(owner, order, id)| ListingPosition::new(&owner, order, id));
        loop {
            let operation = Operation::List { filter: Arc::clone(&filter), after };
            let (call, _) =
                self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await?;
            let page = call.take_page().ok_or(RequestError::Unavailable)?;
            after = page.continues_after;
            if page.listings.into_iter().try_for_each(&mut *visit).is_break() || after.is_none() {
                return Ok(());
            }
        }
    }

    async fn wait_for_store(&self) -> Result<(), RequestError> {
        // No position follows this one, so the page is empty.
        let operation = Operation::List { filter: Arc::default(), after: Some(ListingPosition([u8::MAX; _])) };
        self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await.map(drop)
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

    async fn delete_expired_requests(&self, filter: RequestFilter) -> Result<Vec<String>, RequestError> {
        let operation = Operation::DeleteTombstones(Arc::new(filter));
        let (call, _) = self.call_leader(RequestId([0; 16]), Owner([0; 32]), operation, None, Admission::Open).await?;
        call.take_absent_names().ok_or(RequestError::Unavailable)
    }

    async fn prefill_tokens(&self, owner: Owner, id: RequestId, token_ids: Vec<u32>) -> Result<(), RequestError> {
        self.call_leader(id, owner, Operation::Prefill(token_ids), None, Admission::Open).await.map(drop)
    }

    async fn interrupt_request(&self, owner: Owner, id: RequestId) -> Result<(), RequestError> {
        self.call_leader(id, owner, Operation::Interrupt, None, Admission::Open).await.map(drop)
    }

    async fn delete_request(&self, owner: Owner, id: RequestId) -> Result<Vec<String>, RequestError> {
        // The reply of an attempt that has taken effect may be lost.
        let confirm_again = || {
            self.delete_expired_requests(RequestFilter {
                ids: vec![id],
                owner: Some(owner),
                ..RequestFilter::default()
            })
        };
        // This read is queued before the deletion, but only a repeated deletion waits for it.
        let command = StoreCommand::FindOrigin(id);
        let mut earlier_read = std::pin::pin!(maybe_done(self.execute_store_command(command)));
        earlier_read.as_mut().now_or_never();
        let mut has_existed = false;
        for attempt_index in 0..=MAX_REPETITION_COUNT {
            self.shared.router.wait_for_route().await?;
            // The store of a node that relays may lack the request.
            has_existed = has_existed || !self.is_serving() && self.may_have_later_choices(owner, id).await.is_ok();
            match self.call_leader(id, owner, Operation::Delete, None, Admission::Open).await {
                Err(RequestError::Unavailable) if self.shared.router.has_planned_change_failed_call().await => {}
                Err(RequestError::NotFound) if attempt_index > 0 && has_existed => return confirm_again().await,
                // The request was unknown, or the failed attempt has deleted it.
                Err(RequestError::NotFound) if attempt_index > 0 => {
                    let _ = timeout(REPLY_TIMEOUT, earlier_read.as_mut()).await;
                    let Some(Ok(StoreReply::Origin(origin))) = earlier_read.as_mut().take_output() else { break };
                    origin
                        .filter(|origin| origin.has_body && origin.owner == owner)
                        .ok_or(RequestError::Unavailable)?;
                    return confirm_again().await;
                }
                result => return result?.0.take_absent_names().ok_or(RequestError::Unavailable),
            }
        }
        Err(RequestError::Unavailable)
    }
}
