//! Follows one call of a client: its timings, its metrics and its log line. None of them holds client text.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use caldera_requests::{RequestError, RequestId, StreamEvent};
use serde::Serialize;

use crate::access::get_identifier;
use crate::delivery::presentation::RequestView;
use crate::error::REQUEST_ID_HEADER;
use crate::http::routes::ServerState;

/// As the client's node sees them. The parts add up to the time of the call.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Timings {
    /// Receiving, tokenizing and saving the request.
    pub submit_ms: u64,
    pub queue_ms: u64,
    pub prefill_ms: u64,
    pub decode_ms: u64,
    /// The time without a group, which the other parts exclude.
    pub outage_ms: u64,
}

impl Timings {
    pub fn compute_total_ms(&self) -> u64 {
        self.submit_ms + self.queue_ms + self.prefill_ms + self.decode_ms + self.outage_ms
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TracePhase {
    Queue,
    Prefill,
    Decode,
}

/// What is known about a call before its request is saved.
#[derive(Clone)]
pub struct CallStart {
    time: Instant,
    /// The client's `X-Request-Id`.
    client_request_id: Option<String>,
}

impl CallStart {
    pub fn new(headers: &HeaderMap) -> Self {
        Self { time: Instant::now(), client_request_id: get_identifier(headers, REQUEST_ID_HEADER).ok().flatten() }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.time.elapsed()
    }
}

/// Writes the log line when it is dropped.
pub struct CallTrace {
    state: Arc<ServerState>,
    start: CallStart,
    id: RequestId,
    /// Other calls replay tokens, so only this one enters the histograms.
    is_new: bool,
    phase: TracePhase,
    /// When `phase` was last accounted, and `RequestBackend::get_outage_duration` then.
    accounted_at: (Instant, Duration),
    timings: Timings,
    last_token_time: Instant,
    prompt_token_count: u32,
    forced_token_count: u32,
    output_token_count: u32,
    cached_token_count: u32,
    /// A finish reason or an error code.
    pub outcome: &'static str,
}

impl CallTrace {
    pub fn new(state: Arc<ServerState>, start: CallStart, request: &RequestView, is_new: bool) -> Self {
        state.metrics.open_streams.inc();
        Self {
            accounted_at: (Instant::now(), get_outage_duration(&state)),
            timings: Timings { submit_ms: count_milliseconds(start.time.elapsed()), ..Timings::default() },
            state,
            start,
            id: request.id,
            is_new,
            phase: TracePhase::Queue,
            last_token_time: Instant::now(),
            prompt_token_count: request.prompt_token_count,
            forced_token_count: request.get_forced_token_count(),
            output_token_count: 0,
            cached_token_count: 0,
            outcome: "client_closed",
        }
    }

    pub fn record_event(&mut self, event: &StreamEvent) {
        match *event {
            StreamEvent::Progress { cached_token_count, .. } => {
                self.cached_token_count = cached_token_count;
                if self.phase == TracePhase::Queue {
                    self.start_phase(TracePhase::Prefill);
                }
            }
            StreamEvent::Prefix { index, .. } | StreamEvent::Token { index, .. }
                if index >= self.forced_token_count =>
            {
                self.record_token(index - self.forced_token_count);
            }
            StreamEvent::Finished { cached_token_count, .. } => self.cached_token_count = cached_token_count,
            _ => {}
        }
    }

    fn record_token(&mut self, output_index: u32) {
        self.output_token_count = output_index + 1;
        if output_index == 0 {
            // A token replaces an unread progress event only after a short prefill.
            self.start_phase(TracePhase::Decode);
        }
        if self.is_new {
            let metrics = &self.state.metrics;
            let histogram = if output_index == 0 { &metrics.first_token_seconds } else { &metrics.token_gap_seconds };
            histogram.observe(std::mem::replace(&mut self.last_token_time, Instant::now()).elapsed().as_secs_f64());
        }
    }

    fn start_phase(&mut self, phase: TracePhase) {
        let now = (Instant::now(), get_outage_duration(&self.state));
        let (previous_time, previous_outage) = std::mem::replace(&mut self.accounted_at, now);
        let outage = now.1.saturating_sub(previous_outage);
        self.timings.outage_ms += count_milliseconds(outage);
        *match std::mem::replace(&mut self.phase, phase) {
            TracePhase::Queue => &mut self.timings.queue_ms,
            TracePhase::Prefill => &mut self.timings.prefill_ms,
            TracePhase::Decode => &mut self.timings.decode_ms,
        } += count_milliseconds((now.0 - previous_time).saturating_sub(outage));
    }

    /// Returns the times up to now, or `None` for a call that replays a request.
    pub fn compute_timings(&mut self) -> Option<Timings> {
        self.start_phase(self.phase);
        self.is_new.then_some(self.timings)
    }
}

impl Drop for CallTrace {
    fn drop(&mut self) {
        self.start_phase(self.phase);
        let (metrics, Timings { submit_ms, queue_ms, prefill_ms, decode_ms, outage_ms }) =
            (&self.state.metrics, self.timings);
        metrics.open_streams.dec();
        if self.is_new {
            metrics.count_ended_request(self.outcome);
            metrics.request_seconds.observe(self.start.time.elapsed().as_secs_f64());
            metrics.queue_seconds.observe(queue_ms as f64 / 1e3);
            metrics.prompt_tokens.observe(self.prompt_token_count.into());
            metrics.output_tokens.observe(self.output_token_count.into());
        }
        tracing::info!(
            request_id = %self.id,
            client_request_id = self.start.client_request_id,
            outcome = self.outcome,
            prompt_tokens = self.prompt_token_count,
            cached_tokens = self.cached_token_count,
            output_tokens = self.output_token_count,
            submit_ms,
            queue_ms,
            prefill_ms,
            decode_ms,
            outage_ms,
            "{}",
            match (self.is_new, self.outcome == RequestError::Unavailable.get_code()) {
                (true, false) => "a request ended",
                (true, true) => "a call ended, and its request may continue",
                (false, _) => "a resume or a retry ended",
            }
        );
    }
}

fn get_outage_duration(state: &ServerState) -> Duration {
    state.get_services().map_or(Duration::ZERO, |services| services.backend.get_outage_duration())
}

fn count_milliseconds(duration: Duration) -> u64 {
    (duration.as_secs_f64() * 1e3).round() as u64
}
