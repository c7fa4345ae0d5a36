//! Anthropic's Messages API.

use axum::http::StatusCode;
use base64::prelude::{BASE64_STANDARD, Engine};
use caldera_text::DecodingVersion;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::blocks::{Block, BlockEvent, BlockKind, BlockProtocol, merge_objects};
use super::encode_json;
use crate::delivery::output::{OutputSummary, StopCause};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;

/// Precedes the encoded text in the signature of a thinking block that omits it.
const SIGNATURE_PREFIX: &str = "caldera.";

pub struct MessagesFormat;

/// Has the members of every error of this server, with Anthropic's value in `type`.
pub fn render_anthropic_error(error: &ApiError) -> Value {
    let mut members = error.to_json();
    members["type"] = match error.status {
        StatusCode::NOT_FOUND => "not_found_error".into(),
        StatusCode::PAYLOAD_TOO_LARGE => "request_too_large".into(),
        StatusCode::SERVICE_UNAVAILABLE => "overloaded_error".into(),
        status if status.is_server_error() => "api_error".into(),
        _ => members["type"].take(),
    };
    if error.parameter.as_deref() == Some("thread") {
        // The SDK's tool runner then sends the whole conversation without `thread`.
        members["details"] = json!({"error_code": "thread_unsupported_request"});
    }
    json!({"type": "error", "error": members})
}

/// Anthropic's `input_tokens` excludes the cached ones.
fn render_usage(request: &RequestView, cached_token_count: u32, output_token_count: u32) -> Value {
    json!({
        "input_tokens": request.prompt_token_count.saturating_sub(cached_token_count),
        "cache_creation_input_tokens": 0,
        "cache_read_input_tokens": cached_token_count,
        "output_tokens": output_token_count,
    })
}

fn render_new_message(request: &RequestView) -> Value {
    json!({
        "id": request.id.to_string(),
        "type": "message",
        "role": "assistant",
        "model": request.presentation.model_name,
        "system_fingerprint": request.presentation.system_fingerprint,
        "stop_reason": null,
        "stop_sequence": null,
        "usage": render_usage(request, 0, 0),
    })
}

/// Returns `stop_reason` and `stop_sequence`.
fn describe_stop(summary: &OutputSummary) -> (Option<&'static str>, Option<&str>) {
    match &summary.stop_cause {
        None => (None, None),
        Some(StopCause::EndOfTurn) => (Some("end_turn"), None),
        Some(StopCause::StopString(text)) => (Some("stop_sequence"), Some(text)),
        Some(StopCause::ToolCalls) => (Some("tool_use"), None),
        Some(StopCause::Length) if summary.is_context_exhausted() => (Some("model_context_window_exceeded"), None),
        Some(StopCause::Length) => (Some("max_tokens"), None),
    }
}

/// Clients return a thinking block as such only if it has a signature. It is never verified.
fn create_signature(request: &RequestView, block: &Block) -> Option<String> {
    let has_signature = block.kind == BlockKind::Reasoning && request.output_options.version >= DecodingVersion::V3;
    has_signature.then(|| match is_omitted(request, block) {
        true => format!("{SIGNATURE_PREFIX}{}", BASE64_STANDARD.encode(&block.text)),
        false => "caldera".into(),
    })
}

/// Returns the omitted text of a thinking block, or `None` for any other signature.
pub fn decode_signature(signature: &str) -> Option<String> {
    String::from_utf8(BASE64_STANDARD.decode(signature.strip_prefix(SIGNATURE_PREFIX)?).ok()?).ok()
}

fn is_omitted(request: &RequestView, block: &Block) -> bool {
    block.kind == BlockKind::Reasoning && request.presentation.omits_reasoning
}

/// The `input` of a tool call is empty.
fn render_block(request: &RequestView, block: &Block, signature: &str) -> Value {
    match &block.kind {
        BlockKind::Reasoning => {
            let text = if is_omitted(request, block) { "" } else { &block.text };
            json!({"type": "thinking", "thinking": text, "signature": signature})
        }
        BlockKind::Text => json!({"type": "text", "text": block.text}),
        BlockKind::ToolCall { id, name } => json!({"type": "tool_use", "id": id, "name": name, "input": {}}),
    }
}

impl BlockProtocol for MessagesFormat {
    const HAS_SEQUENCE_NUMBERS: bool = false;

    fn render_start(request: &RequestView) -> Vec<Value> {
        vec![
            json!({"type": "message_start", "message": merge_objects(render_new_message(request), json!({"content": []}))}),
        ]
    }

    fn render_block_event(request: &RequestView, block: &Block, event: BlockEvent) -> Vec<Value> {
        let create_delta_event =
            |delta: Value| json!({"type": "content_block_delta", "index": block.index, "delta": delta});
        let ends_block = matches!(event, BlockEvent::Stop | BlockEvent::Cut);
        let signature_event = (ends_block.then(|| create_signature(request, block)).flatten())
            .map(|signature| create_delta_event(json!({"type": "signature_delta", "signature": signature})));
        let last_event = match event {
            BlockEvent::Start => {
                let content_block = render_block(request, block, "");
                json!({"type": "content_block_start", "index": block.index, "content_block": content_block})
            }
            BlockEvent::Delta(_) if is_omitted(request, block) => return Vec::new(),
            BlockEvent::Delta(text) => {
                let delta = match block.kind {
                    BlockKind::Reasoning => json!({"type": "thinking_delta", "thinking": text}),
                    BlockKind::Text => json!({"type": "text_delta", "text": text}),
                    BlockKind::ToolCall { .. } => json!({"type": "input_json_delta", "partial_json": text}),
                };
                create_delta_event(delta)
            }
            BlockEvent::Stop | BlockEvent::Cut => json!({"type": "content_block_stop", "index": block.index}),
        };
        signature_event.into_iter().chain([last_event]).collect()
    }

    fn render_heartbeat(_: &RequestView, _: &[Block]) -> Value {
        json!({"type": "ping"})
    }

    fn render_end(_: &[Block], summary: &OutputSummary) -> Vec<Value> {
        let (stop_reason, stop_sequence) = describe_stop(summary);
        let usage = render_usage(&summary.request, summary.cached_token_count, summary.output_token_count);
        vec![
            json!({"type": "message_delta", "delta": {"stop_reason": stop_reason, "stop_sequence": stop_sequence}, "usage": usage}),
            json!({"type": "message_stop"}),
        ]
    }

    fn render_error(error: &ApiError) -> Value {
        render_anthropic_error(error)
    }

    /// Claude Code resubmits the call unless a block has ended before the error. After a tool call it starts the next turn
    /// despite any error event, and only the stop reason `refusal` prevents that.
    fn render_agent_error(blocks: &[Block], error: &ApiError) -> Vec<Value> {
        let is_call = |block: &Block| matches!(block.kind, BlockKind::ToolCall { .. });
        let create_stop_event = |index: usize| json!({"type": "content_block_stop", "index": index});
        let mut events = match blocks.last() {
            None => {
                let content_block = json!({"type": "text", "text": ""});
                vec![
                    json!({"type": "content_block_start", "index": 0, "content_block": content_block}),
                    create_stop_event(0),
                ]
            }
            Some(block) if is_call(block) => Vec::new(),
            Some(block) => vec![create_stop_event(block.index)],
        };
        if blocks.iter().any(is_call) {
            let details = json!({"type": "refusal", "category": null, "explanation": error.message});
            let delta = json!({"stop_reason": "refusal", "stop_sequence": null, "stop_details": details});
            events.push(json!({"type": "message_delta", "delta": delta, "usage": {"output_tokens": 0}}));
            events.push(json!({"type": "message_stop"}));
        } else {
            events.push(Self::render_error(error));
        }
        events
    }

    fn render_result(blocks: &[Block], summary: &OutputSummary, extra_members: Value) -> Box<RawValue> {
        /// A `Value` would round the numbers in the arguments of a tool call.
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Content<'a> {
            ToolUse { r#type: &'static str, id: &'a str, name: &'a str, input: &'a RawValue },
            Other(Value),
        }
        #[derive(Serialize)]
        struct Message<'a> {
            #[serde(flatten)]
            members: Value,
            content: Vec<Content<'a>>,
        }
        let request = &summary.request;
        let content = blocks.iter().map(|block| match (&block.kind, serde_json::from_str(&block.text)) {
            (BlockKind::ToolCall { id, name }, Ok(input)) => Content::ToolUse { r#type: "tool_use", id, name, input },
            _ => Content::Other(render_block(request, block, &create_signature(request, block).unwrap_or_default())),
        });
        let (mut members, (stop_reason, stop_sequence)) =
            (render_new_message(&summary.request), describe_stop(summary));
        members["stop_reason"] = stop_reason.into();
        members["stop_sequence"] = stop_sequence.into();
        members["usage"] = render_usage(&summary.request, summary.cached_token_count, summary.output_token_count);
        encode_json(&Message { members: merge_objects(members, extra_members), content: content.collect() })
    }
}
