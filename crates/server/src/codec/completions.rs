//! OpenAI's completions and chat completions. Each token has one chunk.

use std::sync::Arc;

use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::logprobs::Logprobs;
use super::{Codec, ResumePoint, SseEvent, encode_json};
use crate::delivery::output::{Output, OutputSummary, OutputToken, StopCause};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;
use crate::monitoring::trace::Timings;
use crate::parse::Endpoint;

/// A completion, or one chunk of it.
#[derive(Serialize)]
struct Completion<'a> {
    id: String,
    object: &'static str,
    created: u64,
    model: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    system_fingerprint: Option<&'a str>,
    choices: Vec<Choice<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    usage: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    timings: Option<Timings>,
}

#[derive(Default, Serialize)]
struct Choice<'a> {
    index: u32,
    /// Only in a call with several choices.
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_index: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_id: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delta: Option<Message>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Message>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_ids: Option<Vec<u32>>,
    logprobs: Option<Logprobs<'a>>,
    finish_reason: Option<&'static str>,
}

#[derive(Serialize)]
struct Message {
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<&'static str>,
    content: Option<String>,
    /// OpenAI's schema requires it in a whole message. It is always `null`.
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<()>,
    #[serde(skip_serializing_if = "String::is_empty")]
    reasoning_content: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<Value>,
}

fn is_chat(request: &RequestView) -> bool {
    request.presentation.endpoint == Endpoint::ChatCompletions
}

impl<'a> Completion<'a> {
    fn new(request: &'a RequestView, is_chunk: bool, choices: Vec<Choice<'a>>) -> Self {
        let presentation = &request.presentation;
        Self {
            id: presentation.choice.and_then(|choice| choice.first_id).unwrap_or(request.id).to_string(),
            object: match (is_chat(request), is_chunk) {
                (false, _) => "text_completion",
                (true, false) => "chat.completion",
                (true, true) => "chat.completion.chunk",
            },
            created: presentation.created_unix_s,
            model: &presentation.model_name,
            system_fingerprint: presentation.system_fingerprint.as_deref(),
            choices,
            usage: None,
            timings: None,
        }
    }
}

impl<'a> Choice<'a> {
    /// Has the text of `tokens`, for a chat in `delta`.
    fn new(request: &'a RequestView, tokens: &'a [OutputToken]) -> Self {
        let (position, message) = (request.presentation.choice, Message::new(request, tokens));
        let (text, delta) = if is_chat(request) { (None, Some(message)) } else { (message.content, None) };
        Self {
            index: position.map_or(0, |position| position.index),
            request_id: position.map(|_| request.id.to_string()),
            text,
            delta,
            logprobs: Logprobs::new(request, tokens),
            ..Self::default()
        }
    }
}

impl Message {
    fn new(request: &RequestView, tokens: &[OutputToken]) -> Self {
        let calls = tokens.iter().flat_map(|token| &token.delta.tool_calls).map(|call| {
            let function = json!({"name": call.name, "arguments": call.arguments});
            json!({"index": call.index, "id": request.derive_call_id(call.index), "type": "function", "function": function})
        });
        Self {
            role: tokens.first().filter(|token| token.index == 0).map(|_| "assistant"),
            content: Some(tokens.iter().map(|token| token.delta.text.as_str()).collect()),
            refusal: None,
            reasoning_content: tokens.iter().map(|token| token.delta.reasoning.as_str()).collect(),
            tool_calls: calls.collect(),
        }
    }

    fn into_whole_message(self) -> Self {
        let content = self.content.filter(|text| self.tool_calls.is_empty() || !text.is_empty());
        Self { role: Some("assistant"), content, refusal: Some(()), ..self }
    }
}

/// Returns the reply as the chat message that a client would send back.
pub fn render_reply_message(request: &RequestView, tokens: &[OutputToken]) -> Value {
    json!(Message { refusal: None, ..Message::new(request, tokens).into_whole_message() })
}

fn render_usage<'a>(summaries: impl ExactSizeIterator<Item = &'a OutputSummary>) -> Value {
    let (mut prompt_count, mut cached_count, mut output_count, mut reasoning_count) = (0, 0, 0, 0);
    // A resume has only one choice, which may be a later one.
    let is_alone = summaries.len() == 1;
    for summary in summaries {
        if is_alone || summary.request.presentation.choice.is_none_or(|choice| !choice.repeats_prompt) {
            prompt_count += summary.request.prompt_token_count;
            cached_count += summary.cached_token_count;
        }
        output_count += summary.output_token_count;
        reasoning_count += summary.reasoning_token_count;
    }
    let mut usage = json!({
        "prompt_tokens": prompt_count,
        "completion_tokens": output_count,
        "total_tokens": prompt_count + output_count,
        "prompt_tokens_details": {"cached_tokens": cached_count},
    });
    if reasoning_count > 0 {
        usage["completion_tokens_details"] = json!({"reasoning_tokens": reasoning_count});
    }
    usage
}

pub fn encode_usage(summaries: &[OutputSummary]) -> Option<SseEvent> {
    let request = &summaries[0].request;
    let create_chunk =
        || Completion { usage: Some(render_usage(summaries.iter())), ..Completion::new(request, true, Vec::new()) };
    request.presentation.includes_usage.then(|| SseEvent::from_data(&create_chunk()))
}

pub fn render_completion(outputs: &[Output]) -> Box<RawValue> {
    let choices = outputs.iter().map(|Output { tokens, summary }| {
        let mut choice = Choice::new(&summary.request, tokens);
        choice.message = choice.delta.take().map(Message::into_whole_message);
        choice.token_ids = Some(tokens.iter().map(|output| output.token.id).collect());
        choice.finish_reason = summary.stop_cause.as_ref().map(StopCause::get_name);
        choice
    });
    encode_json(&Completion {
        usage: Some(render_usage(outputs.iter().map(|output| &output.summary))),
        timings: outputs.iter().filter_map(|output| output.summary.timings).max_by_key(Timings::compute_total_ms),
        ..Completion::new(&outputs[0].summary.request, false, choices.collect())
    })
}

pub struct CompletionCodec {
    request: Arc<RequestView>,
    last_delivered_index: Option<u32>,
    needs_opening_chunk: bool,
}

impl CompletionCodec {
    pub fn new(request: Arc<RequestView>, resume_point: ResumePoint) -> Self {
        let choice_index = request.presentation.choice.map_or(0, |choice| choice.index);
        let needs_opening_chunk = request.presentation.has_opening_chunk
            || resume_point.min_opening_choice_index.is_some_and(|index| choice_index >= index);
        Self { request, last_delivered_index: resume_point.token_index, needs_opening_chunk }
    }
}

impl Codec for CompletionCodec {
    fn encode_start(&mut self) -> Vec<SseEvent> {
        Vec::new()
    }

    fn encode_token(&mut self, token: &OutputToken) -> Vec<SseEvent> {
        let token_index = Some(token.index);
        if token_index <= self.last_delivered_index {
            return Vec::new();
        }
        self.last_delivered_index = token_index;
        let mut choice = Choice {
            token_index,
            token_id: Some(token.token.id),
            ..Choice::new(&self.request, std::slice::from_ref(token))
        };
        let has_role = choice.delta.as_ref().is_some_and(|delta| delta.role.is_some());
        let mut opening = (self.needs_opening_chunk && has_role && choice.logprobs.is_some())
            .then(|| Choice::new(&self.request, &[]));
        // LiteLLM drops an empty chunk without the role, and the Python helper concatenates a role that comes twice.
        if self.request.presentation.has_opening_chunk
            && let Some(opening_delta) = opening.as_mut().and_then(|opening| opening.delta.as_mut())
        {
            opening_delta.role = choice.delta.as_mut().and_then(|delta| delta.role.take());
        }
        let encode_chunk = |choice| SseEvent::from_data(&Completion::new(&self.request, true, vec![choice]));
        opening.into_iter().chain([choice]).map(encode_chunk).collect()
    }

    fn encode_end(&mut self, summary: &OutputSummary) -> Vec<SseEvent> {
        let choice = Choice {
            finish_reason: summary.stop_cause.as_ref().map(StopCause::get_name),
            ..Choice::new(&self.request, &[])
        };
        vec![SseEvent::from_data(&Completion {
            timings: summary.timings,
            ..Completion::new(&self.request, true, vec![choice])
        })]
    }

    fn encode_error(&mut self, error: ApiError) -> Vec<SseEvent> {
        let error = error.with_position(self.request.id, self.last_delivered_index.map_or(-1, i64::from));
        let error = match self.request.presentation.prevents_resubmission {
            true => error.prevent_resubmission().with_type_in_message(),
            false => error,
        };
        vec![SseEvent::from_data(&json!({"error": error.to_json()}))]
    }
}
