//! Delivers the choices of a call as server-sent events.
//!
//! The connection pulls events only while its socket accepts data, so a client that stops reading buffers nothing more.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::{Display, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use caldera_engine::QueuePosition;
use caldera_requests::RequestId;
use futures_util::future::OptionFuture;
use futures_util::stream::{self, BoxStream, SelectAll};
use futures_util::{FutureExt, StreamExt};
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep};

use crate::NodeMode;
use crate::codec::{Codec, ResumePoint, SseEvent, create_codec, encode_trailer};
use crate::delivery::output::OutputSummary;
use crate::delivery::resume::EventId;
use crate::delivery::source::{OutputEvent, OutputSource};
use crate::error::create_id_headers;
use crate::http::routes::ServerState;
use crate::memory::BufferCharge;
use crate::parse::Endpoint;

/// The event ID after which an `EventSource` has nothing left to receive.
pub const FINAL_EVENT_ID: &str = "end";
/// Stops nginx from buffering a response.
pub const UNBUFFERED_HEADER: (&str, &str) = ("x-accel-buffering", "no");

#[derive(Clone, Copy, Default)]
pub struct StreamOptions {
    pub resume_point: ResumePoint,
    /// Only for a browser's `EventSource`. Together with comments, event IDs break the OpenAI SDK for Python.
    pub has_event_ids: bool,
}

impl StreamOptions {
    /// Returns the options of a submission with `headers`.
    pub fn from_headers(headers: &HeaderMap, resubmits_failed_streams: bool) -> Self {
        // The stream helpers of OpenAI's Node.js SDK count the log-probabilities of a choice's first chunk twice.
        // Those of its Python SDK do so for every choice but the first.
        let min_opening_choice_index = match headers.get("x-stainless-lang") {
            _ if !headers.contains_key("x-stainless-helper-method") => None,
            Some(language) if language == "js" => Some(0),
            Some(language) if language == "python" => Some(1),
            _ => None,
        };
        let resume_point = ResumePoint { min_opening_choice_index, resubmits_failed_streams, ..ResumePoint::default() };
        Self { resume_point, ..Self::default() }
    }
}

/// What one event of one choice adds to the stream.
enum StreamPiece {
    Comment(String),
    Heartbeat(SseEvent),
    Frames { frames: Vec<SseEvent>, token_index: Option<u32> },
    Finished { frames: Vec<SseEvent>, summary: OutputSummary },
    Failed { frames: Vec<SseEvent>, is_retryable: bool, choice_index: u32 },
}

/// Ticks at a fixed rate, so that a token costs no timer operation.
struct HeartbeatTimer {
    interval: Interval,
    has_frames_since_tick: bool,
}

impl HeartbeatTimer {
    fn new(period: Duration) -> Self {
        let mut interval = interval_at(Instant::now() + period, period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { interval, has_frames_since_tick: false }
    }

    /// Waits for the end of a period without frames. Cancel-safe.
    async fn wait_for_silence(&mut self) {
        loop {
            self.interval.tick().await;
            if !std::mem::take(&mut self.has_frames_since_tick) {
                return;
            }
        }
    }
}

/// Skips the tokens that yield no frame.
async fn encode_next_piece(
    source: &mut OutputSource,
    codec: &mut dyn Codec,
    timer: &mut HeartbeatTimer,
    choice_ids: &[RequestId],
) -> Option<StreamPiece> {
    loop {
        let event = tokio::select! {
            biased;
            event = source.receive_event() => event?,
            () = timer.wait_for_silence() => match codec.encode_heartbeat() {
                Some(frame) => return Some(StreamPiece::Heartbeat(frame)),
                None => continue,
            },
        };
        return Some(match event {
            OutputEvent::Token(token) => match codec.encode_token(&token) {
                frames if frames.is_empty() => continue,
                frames => {
                    timer.has_frames_since_tick = true;
                    StreamPiece::Frames { frames, token_index: Some(token.index) }
                }
            },
            OutputEvent::Queued(QueuePosition { position, estimated_wait_ms }) => StreamPiece::Comment(format!(
                "queued {}",
                json!({"position": position, "estimated_wait_s": estimated_wait_ms.div_ceil(1000)})
            )),
            OutputEvent::Progress { cached_token_count, processed_token_count } => {
                let progress = json!({
                    "processed_tokens": processed_token_count,
                    "cached_tokens": cached_token_count,
                    "prompt_tokens": source.request.prompt_token_count,
                });
                StreamPiece::Comment(format!("progress {progress}"))
            }
            OutputEvent::Finished(summary) => StreamPiece::Finished { frames: codec.encode_end(&summary), summary },
            OutputEvent::Failed(error) => StreamPiece::Failed {
                choice_index: source.request.presentation.choice.map_or(0, |choice| choice.index),
                is_retryable: error.is_retryable(),
                frames: codec.encode_error(error.with_choice_ids(choice_ids)),
            },
        });
    }
}

fn encode_choice(
    source: OutputSource,
    resume_point: ResumePoint,
    choice_ids: Arc<[RequestId]>,
    timer: HeartbeatTimer,
) -> BoxStream<'static, StreamPiece> {
    let mut codec = create_codec(Arc::clone(&source.request), resume_point);
    let start = Some(codec.encode_start()).filter(|frames| !frames.is_empty());
    let rest =
        stream::unfold((source, codec, timer, choice_ids), async |(mut source, mut codec, mut timer, choice_ids)| {
            Some((
                encode_next_piece(&mut source, &mut *codec, &mut timer, &choice_ids).await?,
                (source, codec, timer, choice_ids),
            ))
        });
    stream::iter(start.map(|frames| StreamPiece::Frames { frames, token_index: None })).chain(rest).boxed()
}

/// Holds `pieces` until the previous choice has sent its first chunk or ended, and sets `previous_start` for the next one.
/// The chat stream helper of OpenAI's Python SDK fails unless the choices first appear in the order of their indexes.
fn delay_choice_start(
    pieces: BoxStream<'static, StreamPiece>,
    previous_start: &mut Option<oneshot::Receiver<Infallible>>,
) -> BoxStream<'static, StreamPiece> {
    let (sender, receiver) = oneshot::channel();
    let mut sender = Some(sender);
    let pieces = pieces.inspect(move |piece| drop(sender.take_if(|_| !matches!(piece, StreamPiece::Comment(_)))));
    OptionFuture::from(previous_start.replace(receiver)).map(|_| pieces).flatten_stream().boxed()
}

struct EventWriter {
    state: Arc<ServerState>,
    /// Empty after the last event.
    choices: SelectAll<BoxStream<'static, StreamPiece>>,
    choice_count: usize,
    /// Of the choices that have finished.
    summaries: Vec<OutputSummary>,
    /// By choice index. Clients stop reading at the first error, so these are sent when every choice has ended.
    error_frames: BTreeMap<u32, Vec<SseEvent>>,
    has_event_ids: bool,
    /// The client has the events up to this one. Only a stream of one choice is resumed or has event IDs.
    resumed_event_id: EventId,
    last_event_id: EventId,
    /// Reset only when it fires, so that a token costs no timer operation.
    keep_alive_timer: Pin<Box<Sleep>>,
    last_write_time: Instant,
}

impl EventWriter {
    /// Returns the next bytes to send, or `None` after the last.
    async fn write_next(&mut self) -> Option<String> {
        let interval = self.state.keep_alive_interval;
        let piece = loop {
            tokio::select! {
                biased;
                piece = self.choices.next() => match piece? {
                    StreamPiece::Failed { frames, choice_index, .. } if self.count_unfinished_choices() > 1 => {
                        self.error_frames.insert(choice_index, frames);
                    }
                    piece => break piece,
                },
                () = &mut self.keep_alive_timer => {
                    let is_due = self.last_write_time.elapsed() >= interval;
                    self.keep_alive_timer.as_mut().reset(if is_due { Instant::now() } else { self.last_write_time } + interval);
                    if is_due {
                        let is_relayed = matches!(self.state.group.get_node_mode(), NodeMode::Forwarding | NodeMode::Relaying | NodeMode::Departing);
                        let has_group = match self.state.group.get_store_client() {
                            Some(client) => client.can_continue_streams(),
                            None => is_relayed || self.state.group.is_serving(),
                        };
                        break StreamPiece::Comment(if has_group { "keep-alive" } else { "waiting for the group" }.into());
                    }
                }
            }
        };
        self.last_write_time = Instant::now();
        Some(self.write_piece(piece))
    }

    fn count_unfinished_choices(&self) -> usize {
        self.choice_count - self.summaries.len() - self.error_frames.len()
    }

    fn write_piece(&mut self, piece: StreamPiece) -> String {
        let mut text = String::new();
        let mut is_final = true;
        match piece {
            StreamPiece::Comment(comment) => return format!(": {comment}\n\n"),
            StreamPiece::Heartbeat(frame) => write_frame(&mut text, &frame, None),
            StreamPiece::Frames { frames, token_index } => self.write_output(&mut text, &frames, token_index),
            StreamPiece::Finished { mut frames, summary } => {
                self.summaries.push(summary);
                if self.summaries.len() == self.choice_count {
                    frames.extend(encode_trailer(&self.summaries));
                }
                let (last_frame, frames) = frames.split_last().expect("each API has a last event");
                self.write_output(&mut text, frames, None);
                write_frame(&mut text, last_frame, self.has_event_ids.then_some(&FINAL_EVENT_ID));
            }
            StreamPiece::Failed { frames, is_retryable, choice_index } => {
                self.error_frames.insert(choice_index, frames);
                is_final = !is_retryable;
            }
        }
        if self.count_unfinished_choices() == 0 {
            for frame in std::mem::take(&mut self.error_frames).values().flatten() {
                write_frame(&mut text, frame, (self.has_event_ids && is_final).then_some(&FINAL_EVENT_ID));
            }
        }
        text
    }

    /// Gives each of `frames` its own ID, and writes those that the client lacks. The last one completes `token_index`.
    fn write_output(&mut self, text: &mut String, frames: &[SseEvent], token_index: Option<u32>) {
        for (frame_index, frame) in frames.iter().enumerate() {
            let completes_token = token_index.is_some() && frame_index + 1 == frames.len();
            match completes_token {
                true => self.last_event_id = EventId { token_index, later_event_count: 0 },
                false => self.last_event_id.later_event_count += 1,
            }
            if completes_token || self.last_event_id > self.resumed_event_id {
                write_frame(text, frame, self.has_event_ids.then_some(&self.last_event_id));
            }
        }
    }
}

fn write_frame(text: &mut String, SseEvent { name, data }: &SseEvent, event_id: Option<&dyn Display>) {
    let fields = [("id", event_id), ("event", name.as_ref().map(|name| name as _)), ("data", Some(data))];
    for (field, value) in fields.into_iter().filter_map(|(field, value)| Some((field, value?))) {
        writeln!(text, "{field}: {value}").expect("writing to a string cannot fail");
    }
    text.push('\n');
}

/// `sources` has one element for each choice.
pub fn respond_with_events(state: Arc<ServerState>, sources: Vec<OutputSource>, options: StreamOptions) -> Response {
    let id_headers = create_id_headers(sources[0].request.id);
    let charge = Arc::clone(&sources[0].charge);
    let choice_ids: Arc<[_]> = sources.iter().map(|source| source.request.id).collect();
    let (is_chat, mut previous_start) = (sources[0].request.presentation.endpoint == Endpoint::ChatCompletions, None);
    let encode_source = |source| {
        let timer = HeartbeatTimer::new(state.keep_alive_interval);
        let pieces = encode_choice(source, options.resume_point, Arc::clone(&choice_ids), timer);
        if is_chat && choice_ids.len() > 1 { delay_choice_start(pieces, &mut previous_start) } else { pieces }
    };
    let (choice_count, choices) = (sources.len(), sources.into_iter().map(encode_source).collect());
    let ResumePoint { token_index, later_event_count, .. } = options.resume_point;
    let writer = EventWriter {
        keep_alive_timer: Box::pin(sleep(state.keep_alive_interval)),
        state,
        choice_count,
        choices,
        error_frames: BTreeMap::new(),
        summaries: Vec::new(),
        has_event_ids: options.has_event_ids,
        resumed_event_id: EventId { token_index, later_event_count },
        last_event_id: EventId { token_index, later_event_count: 0 },
        last_write_time: Instant::now(),
    };
    let body = stream::unfold((Box::new(writer), charge), async |(mut writer, charge)| {
        let text = writer.write_next().await?;
        Some((Ok::<_, Infallible>(BufferCharge::attach_to_bytes(Arc::clone(&charge), text.into())), (writer, charge)))
    });
    let headers = [(CONTENT_TYPE.as_str(), "text/event-stream"), UNBUFFERED_HEADER];
    (headers, id_headers, Body::from_stream(body)).into_response()
}
