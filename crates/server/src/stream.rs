//! Delivers the events of an acknowledged request: as server-sent events, or as one completion.
//!
//! The connection pulls events only while its socket accepts data, so a client that stops reading buffers nothing more.
//! Dropping the response drops the backend's stream, which tells the backend that the client is gone.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use caldera_engine::QueuePosition;
use caldera_requests::{RequestError, RequestInfo, RequestStream, StreamEvent};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, Sleep, sleep};

use crate::access::Caller;
use crate::error::{ApiError, REQUEST_ID_HEADER, format_request_id};
use crate::render::Renderer;
use crate::routes::ServerState;

/// The backend's events, with metrics and a guaranteed last event.
pub struct EventSource {
    state: Arc<ServerState>,
    info: RequestInfo,
    events: BoxStream<'static, StreamEvent>,
    revocation: BoxFuture<'static, ApiError>,
    last_index: i64,
    /// The time of the latest token, or of the acknowledgement. `None` unless this stream created the request, since
    /// other streams replay tokens.
    last_token_time: Option<Instant>,
}

impl EventSource {
    pub fn new(state: Arc<ServerState>, caller: &Caller, stream: RequestStream, starting_after: Option<u32>) -> Self {
        state.metrics.open_streams.inc();
        Self {
            revocation: Box::pin(state.access.watch_revocation(caller)),
            state,
            info: stream.info,
            events: stream.events,
            last_index: starting_after.map_or(-1, i64::from),
            last_token_time: stream.is_new.then(Instant::now),
        }
    }

    /// Returns an error in place of `StreamEvent::Error`. Cancel-safe.
    async fn receive_event(&mut self) -> Result<StreamEvent, ApiError> {
        // The replay of a long request is always ready, and must not keep other streams from running.
        tokio::task::coop::consume_budget().await;
        let event = tokio::select! {
            biased;
            error = &mut self.revocation => Err(error),
            event = self.events.next() => match event {
                Some(StreamEvent::Error { error, .. }) => Err(error.into()),
                Some(event) => Ok(event),
                None => Err(RequestError::Unavailable.into()),
            },
        };
        let metrics = &self.state.metrics;
        match &event {
            Ok(StreamEvent::Token { index, .. }) => {
                if let Some(time) = &mut self.last_token_time {
                    let histogram = if *index == 0 { &metrics.first_token_seconds } else { &metrics.token_gap_seconds };
                    histogram.observe(std::mem::replace(time, Instant::now()).elapsed().as_secs_f64());
                }
                self.last_index = (*index).into();
            }
            Err(error) => metrics.count_stream_error(error.code),
            _ => {}
        }
        event
    }
}

impl Drop for EventSource {
    fn drop(&mut self) {
        self.state.metrics.open_streams.dec();
    }
}

struct EventEncoder {
    source: EventSource,
    renderer: Renderer,
    /// The text of a chunk up to its first choice.
    chunk_prefix: String,
    /// Reset only when it fires, so that a token costs no timer operation.
    keep_alive_timer: Pin<Box<Sleep>>,
    last_write_time: Instant,
    has_ended: bool,
}

impl EventEncoder {
    /// Returns the next bytes to send. `has_ended` is set if they are the last.
    async fn encode_next(&mut self) -> String {
        let interval = self.source.state.keep_alive_interval;
        loop {
            let text = tokio::select! {
                biased;
                event = self.source.receive_event() => self.encode_event(event),
                () = &mut self.keep_alive_timer => {
                    let is_due = self.last_write_time.elapsed() >= interval;
                    self.keep_alive_timer.as_mut().reset(if is_due { Instant::now() } else { self.last_write_time } + interval);
                    is_due.then(|| self.encode_keep_alive())
                }
            };
            if let Some(text) = text {
                self.last_write_time = Instant::now();
                return text;
            }
        }
    }

    fn encode_keep_alive(&self) -> String {
        if self.source.state.group.is_serving() { ": keep-alive\n\n" } else { ": waiting for the group\n\n" }.into()
    }

    fn encode_event(&mut self, event: Result<StreamEvent, ApiError>) -> Option<String> {
        self.has_ended = matches!(event, Ok(StreamEvent::Finished { .. }) | Err(_));
        let event = match event {
            Ok(event) => event,
            Err(error) => {
                let error = error.with_position(self.renderer.id, self.source.last_index);
                return Some(format!("data: {}\n\n", json!({"error": error.to_json()})));
            }
        };
        Some(match event {
            StreamEvent::Prefix { token, .. } => {
                self.renderer.decode_token(&token);
                return None;
            }
            StreamEvent::Token { index, token } => {
                let choice = self.renderer.render_token_choice(index, &token);
                self.encode_chunk(choice)
            }
            StreamEvent::Progress { cached_token_count, processed_token_count } => {
                let progress = json!({
                    "processed_tokens": processed_token_count,
                    "cached_tokens": cached_token_count,
                    "prompt_tokens": self.renderer.prompt_token_count,
                });
                format!(": progress {progress}\n\n")
            }
            StreamEvent::Queued(QueuePosition { position, estimated_wait_ms }) => {
                format!(
                    ": queued {}\n\n",
                    json!({"position": position, "estimated_wait_s": estimated_wait_ms.div_ceil(1000)})
                )
            }
            StreamEvent::Finished { reason, token_count, cached_token_count } => {
                let mut text = self.encode_chunk(self.renderer.render_final_choice(reason));
                if self.renderer.presentation.includes_usage {
                    let usage = self.renderer.render_usage(token_count, cached_token_count);
                    text += &format!("{}],\"usage\":{usage}}}\n\n", self.chunk_prefix);
                }
                text + "data: [DONE]\n\n"
            }
            StreamEvent::Error { .. } => return None,
        })
    }

    fn encode_chunk(&self, choice: impl Serialize) -> String {
        let choice = serde_json::to_string(&choice).expect("a choice is valid JSON");
        [&self.chunk_prefix, &choice, "]}\n\n"].concat()
    }
}

pub fn respond_with_events(source: EventSource) -> Result<Response, ApiError> {
    let (id, renderer) = (source.info.id, Renderer::new(&source.state.get_services()?.text, &source.info)?);
    let mut head = renderer.render_head(true).to_string();
    head.pop();
    let encoder = EventEncoder {
        keep_alive_timer: Box::pin(sleep(source.state.keep_alive_interval)),
        source,
        renderer,
        chunk_prefix: format!("data: {head},\"choices\":["),
        last_write_time: Instant::now(),
        has_ended: false,
    };
    let body = stream::unfold(Box::new(encoder), async |mut encoder| {
        if encoder.has_ended { None } else { Some((Ok::<_, Infallible>(encoder.encode_next().await), encoder)) }
    });
    // The second header stops nginx from buffering the response.
    let headers = [(CONTENT_TYPE.as_str(), "text/event-stream"), ("x-accel-buffering", "no")];
    Ok((headers, [(REQUEST_ID_HEADER, format_request_id(id))], Body::from_stream(body)).into_response())
}

/// Waits for the end of the request.
pub async fn respond_with_completion(mut source: EventSource) -> Result<Response, ApiError> {
    let (state, info) = (Arc::clone(&source.state), source.info.clone());
    let mut tokens = Vec::new();
    let (reason, cached_token_count) = loop {
        match source.receive_event().await.map_err(|error| error.with_position(info.id, -1))? {
            StreamEvent::Prefix { token, .. } | StreamEvent::Token { token, .. } => tokens.push(token),
            StreamEvent::Progress { .. } | StreamEvent::Queued(_) | StreamEvent::Error { .. } => {}
            StreamEvent::Finished { reason, cached_token_count, .. } => break (reason, cached_token_count),
        }
    };
    let renderer = Renderer::new(&state.get_services()?.text, &info)?;
    let token_count = tokens.len();
    let render = move || -> Result<Value, ApiError> {
        Ok(renderer.render_completion(&tokens, Some(reason), cached_token_count))
    };
    state.render_output(info.id, token_count, render).await
}
