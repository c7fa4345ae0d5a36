//! OpenAI's Responses API. Each block is one output item.

use caldera_requests::{RequestError, RequestStatus};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::blocks::{Block, BlockEvent, BlockKind, BlockProtocol, merge_objects};
use super::encode_json;
use crate::delivery::output::{OutputSummary, StopCause};
use crate::delivery::presentation::{CUSTOM_INPUT_PARAMETER, RequestView, ToolAlias};
use crate::error::ApiError;
use crate::submission::compaction::{encode_summary, is_summary, list_texts};

pub struct ResponsesFormat;

/// Returns a response that has no output yet.
fn render_new_response(request: &RequestView) -> Value {
    let presentation = &request.presentation;
    let response = json!({
        "id": request.id.to_string(),
        "object": if presentation.retained_messages.is_some() { "response.compaction" } else { "response" },
        "created_at": presentation.created_unix_s,
        "completed_at": null,
        "status": "in_progress",
        "incomplete_details": null,
        "error": null,
        "model": presentation.model_name,
        "system_fingerprint": presentation.system_fingerprint,
        "output": [],
        "usage": null,
    });
    merge_objects(response, presentation.response_settings.clone().into())
}

fn find_alias<'a>(request: &'a RequestView, block: &Block) -> Option<&'a ToolAlias> {
    let BlockKind::ToolCall { name, .. } = &block.kind else { return None };
    request.presentation.tool_aliases.get(name)
}

/// Returns the input of a call to a custom tool. Arguments that lack it are passed on whole, for the tool to reject.
fn extract_custom_input(request: &RequestView, block: &Block) -> Option<String> {
    find_alias(request, block).filter(|alias| alias.is_custom)?;
    let arguments: Value = block.text.parse().unwrap_or_default();
    Some(arguments[CUSTOM_INPUT_PARAMETER].as_str().unwrap_or(&block.text).to_owned())
}

fn derive_item_id(request: &RequestView, block: &Block) -> String {
    let prefix = match block.kind {
        BlockKind::Reasoning => "rs",
        BlockKind::Text => "msg",
        BlockKind::ToolCall { .. } => "fc",
    };
    request.derive_id(prefix, block.index as u32)
}

fn render_part(block: &Block) -> Value {
    match block.kind {
        BlockKind::Reasoning => json!({"type": "reasoning_text", "text": block.text}),
        _ => json!({"type": "output_text", "text": block.text, "annotations": [], "logprobs": []}),
    }
}

fn render_item(request: &RequestView, block: &Block, status: &str) -> Value {
    let (id, content) =
        (derive_item_id(request, block), Vec::from_iter((!block.text.is_empty()).then(|| render_part(block))));
    match &block.kind {
        BlockKind::Reasoning => json!({"type": "reasoning", "id": id, "summary": [], "content": content}),
        BlockKind::Text => {
            json!({"type": "message", "id": id, "status": status, "role": "assistant", "content": content})
        }
        BlockKind::ToolCall { id: call_id, name } => {
            let (alias, input) = (find_alias(request, block), extract_custom_input(request, block));
            let (item_type, text_member) =
                if input.is_some() { ("custom_tool_call", "input") } else { ("function_call", "arguments") };
            let (name, text) = (alias.map_or(name, |alias| &alias.name), input.as_ref().unwrap_or(&block.text));
            let mut item = json!({"type": item_type, "id": id, "status": status, "call_id": call_id, "name": name, text_member: text});
            if let Some(namespace) = alias.and_then(|alias| alias.namespace.as_deref()) {
                item["namespace"] = namespace.into();
            }
            item
        }
    }
}

impl BlockProtocol for ResponsesFormat {
    const HAS_SEQUENCE_NUMBERS: bool = true;

    fn render_start(request: &RequestView) -> Vec<Value> {
        ["response.created", "response.in_progress"]
            .map(|name| json!({"type": name, "response": render_new_response(request)}))
            .into()
    }

    fn render_block_event(request: &RequestView, block: &Block, event: BlockEvent) -> Vec<Value> {
        let custom_input = extract_custom_input(request, block);
        let (prefix, text_member) = match block.kind {
            BlockKind::Reasoning => ("reasoning_text", "text"),
            BlockKind::Text => ("output_text", "text"),
            BlockKind::ToolCall { .. } if custom_input.is_some() => ("custom_tool_call_input", "input"),
            BlockKind::ToolCall { .. } => ("function_call_arguments", "arguments"),
        };
        let create_item_event = |action: &str, status| json!({"type": format!("response.output_item.{action}"), "output_index": block.index, "item": render_item(request, block, status)});
        let create_event = |name: String, member: &str, value: Value| {
            let mut event = json!({"type": name, "item_id": derive_item_id(request, block), "output_index": block.index, member: value});
            match &block.kind {
                BlockKind::ToolCall { name, .. } => {
                    event["name"] = find_alias(request, block).map_or(name, |alias| &alias.name).as_str().into()
                }
                _ => event["content_index"] = 0.into(),
            }
            if block.kind == BlockKind::Text && member != "part" {
                event["logprobs"] = json!([]);
            }
            event
        };
        let create_part_event = |action: &str| {
            let has_parts = !matches!(block.kind, BlockKind::ToolCall { .. });
            has_parts.then(|| create_event(format!("response.content_part.{action}"), "part", render_part(block)))
        };
        let events = match event {
            BlockEvent::Start => vec![Some(create_item_event("added", "in_progress")), create_part_event("added")],
            BlockEvent::Delta(text) => {
                vec![Some(create_event(
                    format!("response.{prefix}.delta"),
                    "delta",
                    custom_input.as_deref().unwrap_or(text).into(),
                ))]
            }
            BlockEvent::Stop | BlockEvent::Cut => vec![
                Some(create_event(
                    format!("response.{prefix}.done"),
                    text_member,
                    custom_input.as_deref().unwrap_or(&block.text).into(),
                )),
                create_part_event("done"),
                Some(create_item_event(
                    "done",
                    if matches!(event, BlockEvent::Cut) { "incomplete" } else { "completed" },
                )),
            ],
        };
        events.into_iter().flatten().collect()
    }

    /// Some SDKs replace their snapshot by this response, so it has the output so far.
    fn render_heartbeat(request: &RequestView, blocks: &[Block]) -> Value {
        let mut response = render_new_response(request);
        response["output"] = render_items(request, blocks, "in_progress");
        json!({"type": "response.in_progress", "response": response, "heartbeat": true})
    }

    fn render_end(blocks: &[Block], summary: &OutputSummary) -> Vec<Value> {
        let response = render_response(blocks, summary);
        let name = if response["status"] == "completed" { "response.completed" } else { "response.incomplete" };
        vec![json!({"type": name, "response": response})]
    }

    /// OpenAI's schema has the members at the top level, and that of Open Responses has them in `error`.
    fn render_error(error: &ApiError) -> Value {
        json!({"type": "error", "code": error.code, "message": error.message, "param": error.parameter, "error": error.to_json()})
    }

    /// Codex CLI reads only the nested code, and resubmits the call unless it knows that code as a final one.
    fn render_agent_error(_: &[Block], error: &ApiError) -> Vec<Value> {
        let mut event = Self::render_error(error);
        event["error"]["code"] = "invalid_prompt".into();
        vec![event]
    }

    fn render_result(blocks: &[Block], summary: &OutputSummary, extra_members: Value) -> Box<RawValue> {
        encode_json(&merge_objects(render_response(blocks, summary), extra_members))
    }
}

/// Returns the conversation that replaces the input of a compaction, or `None` if there is no summary.
fn render_compacted_items(request: &RequestView, blocks: &[Block]) -> Option<Value> {
    let messages = request.presentation.retained_messages.as_ref()?;
    let text: String = blocks.iter().filter(|block| block.kind == BlockKind::Text).map(|block| &*block.text).collect();
    let render_message = |(index, message): (u32, &Value)| {
        let content = Value::from_iter(list_texts(message).map(|text| json!({"type": "input_text", "text": text})));
        // The blocks have the lower indexes.
        let id = request.derive_id("msg", u32::MAX - index);
        json!({"type": "message", "id": id, "status": "completed", "role": message["role"], "content": content})
    };
    let item =
        json!({"type": "compaction", "id": request.derive_id("cmp", 0), "encrypted_content": encode_summary(&text)});
    let has_call = blocks.iter().any(|block| matches!(block.kind, BlockKind::ToolCall { .. }));
    is_summary(request, &text, has_call).then(|| (0..).zip(messages).map(render_message).chain([item]).collect())
}

/// `status` is that of the response.
fn render_items(request: &RequestView, blocks: &[Block], status: &str) -> Value {
    let render_block = |block: &Block| {
        let is_closed = block.index + 1 < blocks.len() || matches!(block.kind, BlockKind::ToolCall { .. });
        let item_status = match status {
            _ if is_closed => "completed",
            "completed" | "in_progress" => status,
            _ => "incomplete",
        };
        render_item(request, block, item_status)
    };
    blocks.iter().map(render_block).collect()
}

fn render_response(blocks: &[Block], summary: &OutputSummary) -> Value {
    let OutputSummary { request, output_token_count, .. } = summary;
    let mut response = render_new_response(request);
    let compacted_items = render_compacted_items(request, blocks);
    let (status, incomplete_reason) = match (&summary.status, &summary.stop_cause) {
        (RequestStatus::Running | RequestStatus::Cancelling, _) => ("in_progress", None),
        (RequestStatus::Interrupted { .. }, _) => ("incomplete", Some("interrupted")),
        (RequestStatus::Completed(_), Some(StopCause::Length)) => ("incomplete", Some("max_output_tokens")),
        (RequestStatus::Completed(_), _)
            if request.presentation.retained_messages.is_some() && compacted_items.is_none() =>
        {
            ("incomplete", Some("empty_summary"))
        }
        (RequestStatus::Completed(_), _) => ("completed", None),
        (RequestStatus::Failed(RequestError::Cancelled), _) => ("cancelled", None),
        (RequestStatus::Failed(error), _) => {
            response["error"] = ApiError::from_failure(error.clone(), summary.may_have_lost_tokens).to_json();
            ("failed", None)
        }
    };
    response["status"] = status.into();
    response["incomplete_details"] = incomplete_reason.map(|reason| json!({"reason": reason})).into();
    response["output"] =
        compacted_items.filter(|_| status == "completed").unwrap_or_else(|| render_items(request, blocks, status));
    response["usage"] = json!({
        "input_tokens": request.prompt_token_count,
        "input_tokens_details": {"cached_tokens": summary.cached_token_count, "cache_write_tokens": 0},
        "output_tokens": output_token_count,
        "output_tokens_details": {"reasoning_tokens": summary.reasoning_token_count},
        "total_tokens": request.prompt_token_count + output_token_count,
    });
    response
}
