//! One codec for each API. A codec turns the neutral output of a request into that API's events and result.

mod anthropic;
mod blocks;
mod completions;
mod logprobs;
mod responses;

use std::sync::Arc;

use caldera_requests::RequestStatus;
use serde::Serialize;
use serde_json::Value;
use serde_json::value::RawValue;

use self::anthropic::MessagesFormat;
pub use self::anthropic::{decode_signature, render_anthropic_error};
use self::blocks::{BlockCodec, render_block_result};
use self::completions::CompletionCodec;
pub use self::completions::render_reply_message;
use self::responses::ResponsesFormat;
use crate::delivery::output::{Output, OutputSummary, OutputToken};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;
use crate::parse::Endpoint;

/// One server-sent event.
pub struct SseEvent {
    pub name: Option<String>,
    /// Has no line break.
    pub data: String,
}

impl SseEvent {
    fn from_data(data: &impl Serialize) -> Self {
        Self { name: None, data: serde_json::to_string(data).expect("an event is valid JSON") }
    }
}

/// What the client already has.
#[derive(Clone, Copy, Default)]
pub struct ResumePoint {
    pub token_index: Option<u32>,
    /// As in `EventId`. A codec encodes these events, and the stream's writer omits them.
    pub later_event_count: u32,
    /// From this choice index on, a chat with log-probabilities starts with an empty chunk.
    pub min_opening_choice_index: Option<u32>,
    /// The client is Claude Code or Codex CLI, which resubmit a call after an ordinary error event.
    pub resubmits_failed_streams: bool,
    /// The Responses API numbers its events.
    pub sequence_number: Option<u64>,
    /// The event of `sequence_number` is beyond the saved tokens, so `token_index` is only a lower bound.
    pub is_beyond_saved_tokens: bool,
}

/// Returns the resume point of a client that has the events of `output` up to `sequence_number`.
pub fn locate_event(output: &Output, sequence_number: u64) -> Result<ResumePoint, ApiError> {
    match output.summary.request.presentation.endpoint {
        Endpoint::Responses | Endpoint::Compaction => {
            Ok(BlockCodec::<ResponsesFormat>::locate_event(output, sequence_number))
        }
        _ => Err(ApiError::unsupported_parameter(
            "starting_after",
            "only the Responses API numbers its events, so resume this request at /v1/requests/{id}/stream",
        )),
    }
}

/// Encodes the stream of one request. It gets every token from index 0, and omits the frames before its `ResumePoint`.
pub trait Codec: Send {
    fn encode_start(&mut self) -> Vec<SseEvent>;
    /// A token that yields no frame is delivered with a later one.
    fn encode_token(&mut self, token: &OutputToken) -> Vec<SseEvent>;
    fn encode_end(&mut self, summary: &OutputSummary) -> Vec<SseEvent>;
    /// Returns an event that adds no output, if the API has one. Comments do not reset the idle timeouts of some clients.
    fn encode_heartbeat(&self) -> Option<SseEvent> {
        None
    }
    /// The frames name the request and its last delivered index.
    fn encode_error(&mut self, error: ApiError) -> Vec<SseEvent>;
}

pub fn create_codec(request: Arc<RequestView>, resume_point: ResumePoint) -> Box<dyn Codec> {
    match request.presentation.endpoint {
        Endpoint::Completions | Endpoint::ChatCompletions => Box::new(CompletionCodec::new(request, resume_point)),
        Endpoint::Responses | Endpoint::Compaction => {
            Box::new(BlockCodec::<ResponsesFormat>::new(request, resume_point))
        }
        Endpoint::Messages => Box::new(BlockCodec::<MessagesFormat>::new(request, resume_point)),
    }
}

/// Returns the frames that follow the end of all choices.
pub fn encode_trailer(summaries: &[OutputSummary]) -> Vec<SseEvent> {
    let done = SseEvent { name: None, data: "[DONE]".into() };
    match summaries[0].request.presentation.endpoint {
        Endpoint::Completions | Endpoint::ChatCompletions => {
            completions::encode_usage(summaries).into_iter().chain([done]).collect()
        }
        Endpoint::Responses | Endpoint::Compaction => vec![done],
        Endpoint::Messages => Vec::new(),
    }
}

/// Returns the body of a call without `stream`. `outputs` has one element for each choice, and may be incomplete.
pub fn render_result(outputs: &[Output]) -> Box<RawValue> {
    match outputs[0].summary.request.presentation.endpoint {
        Endpoint::Completions | Endpoint::ChatCompletions => completions::render_completion(outputs),
        Endpoint::Responses | Endpoint::Compaction => render_block_result::<ResponsesFormat>(&outputs[0]),
        Endpoint::Messages => render_block_result::<MessagesFormat>(&outputs[0]),
    }
}

/// Returns the body of `GET /v1/requests/{id}`.
pub fn render_request(output: &Output) -> Box<RawValue> {
    #[derive(Serialize)]
    struct Request {
        id: String,
        object: &'static str,
        status: &'static str,
        last_token_index: i64,
        #[serde(skip_serializing_if = "Option::is_none")]
        last_delivered_index: Option<i64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<Value>,
        result: Box<RawValue>,
    }
    let OutputSummary { request, status, .. } = &output.summary;
    encode_json(&Request {
        id: request.id.to_string(),
        object: "request",
        status: status.get_name(),
        last_token_index: output.tokens.len() as i64 - 1,
        last_delivered_index: match status {
            RequestStatus::Interrupted { last_delivered_index } => Some(*last_delivered_index),
            _ => None,
        },
        error: match status {
            RequestStatus::Failed(error) => {
                Some(ApiError::from_failure(error.clone(), output.summary.may_have_lost_tokens).to_json())
            }
            _ => None,
        },
        result: render_result(std::slice::from_ref(output)),
    })
}

pub fn encode_json(value: &impl Serialize) -> Box<RawValue> {
    serde_json::value::to_raw_value(value).expect("a result is valid JSON")
}
