//! The events of an acknowledged request, decoded and traced, with a guaranteed last event.
//!
//! Dropping a source drops the backend's stream, which tells the backend that the client is gone.

use std::sync::Arc;

use caldera_engine::{QueuePosition, Refusal};
use caldera_requests::{RequestError, RequestStatus, RequestStream, StreamEvent};
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt};

use crate::access::Caller;
use crate::delivery::output::{CallSpreader, OutputSummary, OutputToken, StopCause, TokenDecoder};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;
use crate::http::routes::ServerState;
use crate::memory::BufferCharge;
use crate::monitoring::trace::{CallStart, CallTrace};

/// The replay of a long request is always ready, so it lets other tasks run after this many tokens.
const TOKENS_PER_YIELD: u32 = 32;

pub enum OutputEvent {
    /// Every token from index 0, also for a resume.
    Token(OutputToken),
    Queued(QueuePosition),
    Progress {
        cached_token_count: u32,
        processed_token_count: u32,
    },
    Finished(OutputSummary),
    Failed(ApiError),
}

/// Returns whether a request whose stream ends with `error` can get no further token. Some errors that are not retryable
/// leave it resumable, such as a shortage of KV memory.
fn is_permanent_failure(error: &RequestError) -> bool {
    use RequestError::*;
    match error {
        Refused(refusal) => !matches!(refusal, Refusal::KvCapacityExceeded { .. } | Refusal::QueueFull { .. }),
        Cancelled | Deleted | ModelChanged | CrashedGroup { .. } => true,
        Unavailable
        | Draining
        | MemoryFull
        | DiskShareExceeded
        | DiskFull { .. }
        | NotFound
        | IdempotencyConflict
        | DeletedKey
        | Diverged { .. } => false,
    }
}

struct Reader {
    state: Arc<ServerState>,
    events: BoxStream<'static, StreamEvent>,
    revocation: BoxFuture<'static, ApiError>,
    decoder: TokenDecoder,
    spreader: CallSpreader,
    /// The backend's error, which follows the tokens that `spreader` has released.
    final_error: Option<ApiError>,
    trace: CallTrace,
    unyielded_count: u32,
}

impl Reader {
    /// Cancel-safe.
    async fn receive_event(&mut self) -> OutputEvent {
        loop {
            if let Some(token) = self.spreader.pop_token() {
                return OutputEvent::Token(token);
            }
            if let Some(error) = self.final_error.take() {
                return self.record_failure(error);
            }
            if let Some(event) = self.read_backend_event().await {
                return event;
            }
        }
    }

    /// Returns `None` if the event went to `spreader` or `final_error`. Cancel-safe.
    async fn read_backend_event(&mut self) -> Option<OutputEvent> {
        if self.unyielded_count == TOKENS_PER_YIELD {
            self.unyielded_count = 0;
            tokio::task::yield_now().await;
        }
        let event = tokio::select! {
            biased;
            error = &mut self.revocation => return Some(self.record_failure(error)),
            event = self.events.next() => event,
        };
        let Some(event) = event else { return Some(self.record_failure(RequestError::Unavailable.into())) };
        self.trace.record_event(&event);
        Some(match event {
            StreamEvent::Prefix { token, .. } | StreamEvent::Token { token, .. } => {
                self.unyielded_count += 1;
                self.decoder.decode_into_spreader(token, &mut self.spreader);
                return None;
            }
            StreamEvent::Queued(position) => OutputEvent::Queued(position),
            StreamEvent::Progress { cached_token_count, processed_token_count } => {
                OutputEvent::Progress { cached_token_count, processed_token_count }
            }
            StreamEvent::Finished { reason, cached_token_count, .. } => {
                let summary = self.decoder.create_summary(RequestStatus::Completed(reason), cached_token_count);
                self.trace.outcome = summary.stop_cause.as_ref().map_or("stop", StopCause::get_name);
                OutputEvent::Finished(OutputSummary { timings: self.trace.compute_timings(), ..summary })
            }
            StreamEvent::Error { error, may_have_lost_tokens, .. } => {
                // The lost tokens may have put calls into held events that another stream has sent.
                if is_permanent_failure(&error) && !may_have_lost_tokens {
                    self.spreader.release_tokens();
                }
                self.final_error = Some(ApiError::from_failure(error, may_have_lost_tokens));
                return None;
            }
        })
    }

    fn record_failure(&mut self, error: ApiError) -> OutputEvent {
        self.state.metrics.count_stream_error(error.code);
        self.trace.outcome = error.code;
        OutputEvent::Failed(error)
    }
}

pub struct OutputSource {
    pub request: Arc<RequestView>,
    /// `None` after the last event.
    reader: Option<Box<Reader>>,
    /// After a drop, a task reads the remaining events. The request then keeps running, and gets its log line when it ends.
    pub continues_in_background: bool,
    /// `RequestStream::detach_client`, until the drop.
    detach_client: Option<Box<dyn FnOnce() + Send + Sync>>,
    /// Covers `request`, and the events that repeat its settings. All choices of a call share it.
    pub charge: Arc<BufferCharge>,
}

impl OutputSource {
    pub fn new(
        state: &Arc<ServerState>,
        caller: &Caller,
        start: CallStart,
        stream: RequestStream,
        charge: Arc<BufferCharge>,
    ) -> Result<Self, ApiError> {
        let mut request = RequestView::new(&state.get_services()?.text, &stream.info)?;
        // Only `previous_response_id` reads the conversation, so no open stream keeps a copy.
        Arc::get_mut(&mut request).expect("the view was just created").presentation.history = None;
        let reader = Reader {
            state: Arc::clone(state),
            events: stream.events,
            revocation: state.access.watch_revocation(caller).boxed(),
            decoder: TokenDecoder::new(Arc::clone(&request)),
            spreader: CallSpreader::default(),
            final_error: None,
            trace: CallTrace::new(Arc::clone(state), start, &request, stream.is_new),
            unyielded_count: 0,
        };
        let (reader, detach_client) = (Some(Box::new(reader)), Some(stream.detach_client));
        Ok(Self { request, reader, continues_in_background: false, detach_client, charge })
    }

    /// Returns `None` after `Finished` or `Failed`. Cancel-safe.
    pub async fn receive_event(&mut self) -> Option<OutputEvent> {
        let event = self.reader.as_mut()?.receive_event().await;
        if matches!(event, OutputEvent::Finished(_) | OutputEvent::Failed(_)) {
            self.reader = None;
        }
        Some(event)
    }
}

impl Drop for OutputSource {
    fn drop(&mut self) {
        let reader = self.reader.take().filter(|_| self.continues_in_background);
        if let (Some(reader), Ok(runtime)) = (reader, tokio::runtime::Handle::try_current()) {
            if let Some(detach_client) = self.detach_client.take() {
                detach_client();
            }
            let (request, charge) = (Arc::clone(&self.request), Arc::clone(&self.charge));
            let mut source =
                Self { request, reader: Some(reader), continues_in_background: false, detach_client: None, charge };
            runtime.spawn(async move { while source.receive_event().await.is_some() {} });
        }
    }
}
