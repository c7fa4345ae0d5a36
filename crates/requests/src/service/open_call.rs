//! One call of a local client, as a future for its reply and a stream of its events.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::Stream;
use tokio::time::{Sleep, sleep};

use super::router::CallRouter;
use crate::api::StreamEvent;
use crate::listing::ListingPage;
use crate::message::{CallId, Reply};
use crate::object::{ObjectError, ObjectReply};
use crate::record::Version;
use crate::usage::Usage;

/// Closes the call when it is dropped.
pub struct OpenCall {
    router: Arc<CallRouter>,
    call_id: CallId,
    /// Set during an outage.
    grace_timer: Option<Pin<Box<Sleep>>>,
    is_ended: bool,
}

impl OpenCall {
    pub fn new(router: Arc<CallRouter>, call_id: CallId) -> Self {
        Self { router, call_id, grace_timer: None, is_ended: false }
    }

    pub async fn wait_for_reply(&self) -> Reply {
        poll_fn(|context| self.router.update_clients(|clients, _| clients.poll_reply(self.call_id, context.waker())))
            .await
    }

    /// Returns `RequestStream::detach_client`.
    pub fn create_detach_callback(&self) -> Box<dyn FnOnce() + Send + Sync> {
        let (router, call_id) = (Arc::clone(&self.router), self.call_id);
        Box::new(move || router.update_clients(|clients, _| clients.detach_client(call_id)))
    }

    pub fn take_usage(&self) -> Option<Vec<Usage>> {
        self.router.update_clients(|clients, _| clients.take_usage(self.call_id))
    }

    pub fn take_order(&self) -> Option<Version> {
        self.router.update_clients(|clients, _| clients.take_order(self.call_id))
    }

    pub fn take_absent_names(&self) -> Option<Vec<String>> {
        self.router.update_clients(|clients, _| clients.take_absent_names(self.call_id))
    }

    pub fn take_object_result(&self) -> Option<Result<ObjectReply, ObjectError>> {
        self.router.update_clients(|clients, _| clients.take_object_result(self.call_id))
    }

    pub fn take_page(&self) -> Option<ListingPage> {
        self.router.update_clients(|clients, _| clients.take_page(self.call_id))
    }
}

impl Stream for OpenCall {
    type Item = StreamEvent;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<StreamEvent>> {
        if self.is_ended {
            return Poll::Ready(None);
        }
        let (poll, remaining_grace) = self.router.update_clients(|clients, now| {
            let poll = clients.poll_event(self.call_id, now, context.waker());
            (poll, clients.get_grace_deadline().map(|deadline| deadline.saturating_sub(now)))
        });
        self.is_ended = matches!(poll, Poll::Ready(StreamEvent::Finished { .. } | StreamEvent::Error { .. }));
        self.grace_timer = remaining_grace.map(|duration| Box::pin(sleep(duration)));
        if self.grace_timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready()) {
            context.waker().wake_by_ref();
        }
        poll.map(Some)
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.router.update_clients(|clients, _| clients.close_call(self.call_id));
    }
}
