//! Compaction replaces a conversation with its user's messages and a summary that the model writes.
//!
//! The summary is the output of an ordinary saved request. A compaction item contains it, and refers to no request, so
//! a conversation continues after that request has expired (journal/api-codecs.md).

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use caldera_text::VERBATIM_MEMBER;
use serde_json::{Value, json};

use crate::Services;
use crate::delivery::output::{Output, StopCause};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;

/// The role of the message that stands for a compaction item, until `expand_summaries` replaces it.
const SUMMARY_ROLE: &str = "compaction";
const ITEM_PREFIX: &str = "caldera1.";
const CHECKSUM_BYTE_COUNT: usize = 8;

const SUMMARY_INSTRUCTION: &str = "Write a summary of this conversation. It will replace the conversation, so it must \
    contain all that is needed to continue: the task, the requirements, the decisions, the results of tools, the work \
    that is done and the work that remains. Keep names, numbers and agreed wording exactly. Reply with the summary only.";
const NO_CALL_INSTRUCTION: &str = " Do not call a tool.";
/// Precedes the summary in later prompts.
const SUMMARY_QUESTION: &str = "Summarize our conversation so far.";
const CONTINUATION_TEXT: &str = "Continue from where the summary ends.";

fn compute_checksum(text: &[u8]) -> [u8; CHECKSUM_BYTE_COUNT] {
    *blake3::hash(text).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the `encrypted_content` of a compaction item. It is encoded, and not encrypted.
pub fn encode_summary(summary: &str) -> String {
    let bytes = [&compute_checksum(summary.as_bytes()), summary.as_bytes()].concat();
    format!("{ITEM_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

/// Returns the message that stands for a compaction item, or `None` if `content` is not from `encode_summary`.
pub fn decode_summary(content: &str) -> Option<Value> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(content.trim().strip_prefix(ITEM_PREFIX)?).ok()?;
    let (checksum, text) = bytes.split_first_chunk()?;
    str::from_utf8(text).ok().filter(|_| *checksum == compute_checksum(text)).map(create_summary_message)
}

pub fn create_summary_message(summary: &str) -> Value {
    json!({"role": SUMMARY_ROLE, "content": summary})
}

/// Returns whether a finished reply with the content `text` may replace the conversation. A malformed call is content too.
pub fn is_summary(request: &RequestView, text: &str, has_call: bool) -> bool {
    let format = request.output_options.chat.as_ref().and_then(|chat| chat.tool_call_format);
    let starts_line = |marker: &&str| text.lines().any(|line| line.trim_start().starts_with(marker));
    !(has_call
        || text.trim().is_empty()
        || format.is_some_and(|format| format.get_start_markers().iter().any(starts_line)))
}

/// Returns the summary that a compaction wrote. A partial one would lose a part of the conversation, so it is an error.
pub fn extract_summary(Output { tokens, summary }: &Output) -> Result<String, ApiError> {
    let text: String = tokens.iter().map(|token| token.delta.text.as_str()).collect();
    let has_call = tokens.iter().any(|token| !token.delta.tool_calls.is_empty());
    let cause = match summary.stop_cause {
        Some(StopCause::Length) => "the summary reached the token limit; compact earlier, or raise `max_output_tokens`",
        None => "the compaction did not run to its end",
        Some(_) if !is_summary(&summary.request, &text, has_call) => {
            "the model wrote no summary, or a tool call; try again"
        }
        Some(_) => return Ok(text),
    };
    Err(ApiError::invalid_body("compaction_incomplete", cause.into()).with_position(summary.request.id, -1))
}

/// Returns the texts of a message's content.
pub fn list_texts(message: &Value) -> impl Iterator<Item = &str> {
    let content = &message["content"];
    let parts = content.as_array().into_iter().flatten().map(|part| &part["text"]);
    std::iter::once(content).chain(parts).filter_map(Value::as_str)
}

/// Adds `content` to a final user message, or else as a new one. Some templates require the roles to alternate.
fn append_user_content(messages: &mut Vec<Value>, content: Value) {
    let convert_to_parts = |content| match content {
        Value::Array(parts) => parts,
        text => vec![json!({"type": "text", "text": text})],
    };
    let Some(message) = messages.last_mut().filter(|message| message["role"] == "user") else {
        return messages.push(json!({"role": "user", "content": content}));
    };
    let mut parts = convert_to_parts(message["content"].take());
    // Parts are joined with a line feed, so the empty one yields a blank line.
    parts.extend(["".into(), content].into_iter().flat_map(convert_to_parts));
    message["content"] = parts.into();
}

/// Moves the `name` of `message` before its text. Joined messages and the items of a compaction have no names.
pub fn move_name_into_content(mut message: Value) -> Value {
    if let Some(Value::String(name)) = message.get_mut("name").map(Value::take).filter(|name| name != "") {
        message["content"] = format!("{name}: {}", Vec::from_iter(list_texts(&message)).join("\n")).into();
    }
    message
}

pub fn request_summary(messages: &mut Vec<Value>, has_tools: bool) {
    append_user_content(
        messages,
        [SUMMARY_INSTRUCTION, if has_tools { NO_CALL_INSTRUCTION } else { "" }].concat().into(),
    );
}

/// Makes each summary the reply to one user message, which joins the user messages directly before it.
pub fn expand_summaries(messages: &mut Vec<Value>) {
    let mut sources = std::mem::take(messages).into_iter().peekable();
    while let Some(mut message) = sources.next() {
        if message["role"] != SUMMARY_ROLE {
            messages.push(message);
            continue;
        }
        let user_count = messages.iter().rev().take_while(|message| message["role"] == "user").count();
        for user_message in messages.split_off(messages.len() - user_count) {
            append_user_content(messages, move_name_into_content(user_message)["content"].take());
        }
        append_user_content(messages, SUMMARY_QUESTION.into());
        message["role"] = "assistant".into();
        message[VERBATIM_MEMBER] = true.into();
        messages.push(message);
        if sources.peek().is_none_or(|next| next["role"] != "user") {
            append_user_content(messages, CONTINUATION_TEXT.into());
        }
    }
}

pub fn is_retainable(message: &Value) -> bool {
    ["system", "developer", "user"].iter().any(|role| message["role"] == *role)
}

/// Removes the earliest user messages, so that the others have at most `token_limit` tokens.
pub fn limit_retained_messages(
    services: &Services,
    messages: Vec<Value>,
    token_limit: usize,
) -> Result<Vec<Value>, ApiError> {
    let (mut token_count, mut retained_messages) = (0, Vec::new());
    for message in messages.into_iter().rev() {
        if message["role"] == "user" {
            let count_tokens = |text| services.text.encode_prompt(text, false).map(|token_ids| token_ids.len());
            token_count += list_texts(&message).map(count_tokens).sum::<Result<usize, _>>()?;
            if token_count > token_limit {
                continue;
            }
        }
        retained_messages.push(message);
    }
    retained_messages.reverse();
    Ok(retained_messages)
}
