//! Renders tokens as OpenAI chunks and completions.
//!
//! The chunk of token `i` is a function of the saved request and tokens `0..=i`, so every node renders the same one.

use std::sync::Arc;

use caldera_engine::{FinishReason, TokenLogprobs};
use caldera_requests::{RequestId, RequestInfo, RequestSnapshot, RequestStatus, Token};
use caldera_text::{OutputDecoder, OutputDelta, OutputOptions, TextModel, ToolCall};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::error::ApiError;
use crate::parse::Endpoint;

/// OpenAI's value for a token that is practically impossible. JSON has no infinity.
const MIN_LOGPROB: f32 = -9999.0;

/// Saved with the request.
#[derive(Serialize, Deserialize)]
pub struct Presentation {
    pub endpoint: Endpoint,
    pub created_unix_s: u64,
    pub model_name: String,
    pub includes_usage: bool,
}

pub struct Renderer {
    pub id: RequestId,
    pub prompt_token_count: u32,
    pub presentation: Presentation,
    text_model: Arc<TextModel>,
    decoder: OutputDecoder,
    character_count: usize,
}

/// What one token adds to the output.
pub struct TokenOutput {
    text: String,
    reasoning: String,
    tool_calls: Vec<Value>,
    text_offset: usize,
}

impl Renderer {
    pub fn new(text_model: &Arc<TextModel>, info: &RequestInfo) -> Result<Self, ApiError> {
        let create_error = |_| ApiError::internal("the request was saved by an incompatible version");
        let options: OutputOptions = serde_json::from_str(&info.output_options_json).map_err(create_error)?;
        Ok(Self {
            id: info.id,
            prompt_token_count: info.prompt_token_count,
            presentation: serde_json::from_slice(&info.presentation).map_err(create_error)?,
            decoder: OutputDecoder::new(text_model, &options),
            text_model: Arc::clone(text_model),
            character_count: 0,
        })
    }

    fn is_chat(&self) -> bool {
        self.presentation.endpoint == Endpoint::ChatCompletions
    }

    /// Must be called for every token from index 0, in order.
    pub fn decode_token(&mut self, token: &Token) -> TokenOutput {
        let OutputDelta { text, reasoning, tool_calls, .. } = self.decoder.push(token.id, token.finish.is_some());
        let tool_calls = tool_calls.iter().map(|call| self.render_tool_call(call)).collect();
        let text_offset = self.character_count;
        self.character_count += text.chars().count();
        TokenOutput { text, reasoning, tool_calls, text_offset }
    }

    fn render_tool_call(&self, ToolCall { index, name, arguments }: &ToolCall) -> Value {
        let hash = blake3::Hasher::new().update(&self.id.0).update(&index.to_le_bytes()).finalize();
        let id = format!("call_{}", &hash.to_hex()[..24]);
        json!({"index": index, "id": id, "type": "function", "function": {"name": name, "arguments": arguments}})
    }

    /// Returns the members that all chunks of the request share, or those of its completion.
    pub fn render_head(&self, is_chunk: bool) -> Value {
        let object = match (self.is_chat(), is_chunk) {
            (false, _) => "text_completion",
            (true, false) => "chat.completion",
            (true, true) => "chat.completion.chunk",
        };
        let Presentation { created_unix_s, model_name, .. } = &self.presentation;
        json!({"id": self.id.to_string(), "object": object, "created": created_unix_s, "model": model_name})
    }

    /// Returns the one element of `choices` in the chunk of a token.
    pub fn render_token_choice(&mut self, index: u32, token: &Token) -> impl Serialize + use<> {
        let output = self.decode_token(token);
        let logprobs = self.render_logprobs([(token, output.text_offset)].into_iter());
        let mut choice = Choice { token_index: Some(index), token_id: Some(token.id), logprobs, ..Choice::default() };
        if self.is_chat() {
            let TokenOutput { text, reasoning, tool_calls, .. } = output;
            let role = (index == 0).then_some("assistant");
            choice.delta = Some(Message { role, content: Some(text), reasoning_content: reasoning, tool_calls });
        } else {
            choice.text = Some(output.text);
        }
        choice
    }

    /// Returns the one element of `choices` in the chunk after the last token.
    pub fn render_final_choice(&self, reason: FinishReason) -> impl Serialize + use<> {
        let mut choice = Choice { finish_reason: Some(self.get_finish_name(reason)), ..Choice::default() };
        if self.is_chat() {
            choice.delta = Some(Message { content: Some(String::new()), ..Message::default() });
        } else {
            choice.text = Some(String::new());
        }
        choice
    }

    fn get_finish_name(&self, reason: FinishReason) -> &'static str {
        match reason {
            FinishReason::Length => "length",
            FinishReason::Stop if self.decoder.get_tool_call_count() > 0 => "tool_calls",
            FinishReason::Stop => "stop",
        }
    }

    pub fn render_usage(&self, token_count: u32, cached_token_count: u32) -> Value {
        json!({
            "prompt_tokens": self.prompt_token_count,
            "completion_tokens": token_count,
            "total_tokens": self.prompt_token_count + token_count,
            "prompt_tokens_details": {"cached_tokens": cached_token_count},
        })
    }

    /// `reason` is `None` for an output that is incomplete.
    pub fn render_completion(
        mut self,
        tokens: &[Token],
        reason: Option<FinishReason>,
        cached_token_count: u32,
    ) -> Value {
        let outputs: Vec<TokenOutput> = tokens.iter().map(|token| self.decode_token(token)).collect();
        let text: String = outputs.iter().map(|output| output.text.as_str()).collect();
        let mut choice = Choice {
            logprobs: self.render_logprobs(tokens.iter().zip(outputs.iter().map(|output| output.text_offset))),
            finish_reason: reason.map(|reason| self.get_finish_name(reason)),
            token_ids: Some(tokens.iter().map(|token| token.id).collect()),
            ..Choice::default()
        };
        if self.is_chat() {
            choice.message = Some(Message {
                role: Some("assistant"),
                content: (self.decoder.get_tool_call_count() == 0 || !text.is_empty()).then_some(text),
                reasoning_content: outputs.iter().map(|output| output.reasoning.as_str()).collect(),
                tool_calls: outputs.into_iter().flat_map(|output| output.tool_calls).collect(),
            });
        } else {
            choice.text = Some(text);
        }
        let mut completion = self.render_head(false);
        completion["choices"] = json!([choice]);
        completion["usage"] = self.render_usage(tokens.len() as u32, cached_token_count);
        completion
    }

    /// Takes (token, character offset of its text). Returns `None` if the request did not ask for log-probabilities.
    fn render_logprobs<'a>(&self, tokens: impl Iterator<Item = (&'a Token, usize)>) -> Option<Value> {
        let entries: Vec<(u32, &TokenLogprobs, usize)> =
            tokens.map(|(token, offset)| Some((token.id, token.logprobs.as_ref()?, offset))).collect::<Option<_>>()?;
        if entries.is_empty() {
            return None;
        }
        let get_bytes = |token_id| self.text_model.get_token_bytes(token_id);
        if self.is_chat() {
            let render = |token_id, logprob: f32| {
                let bytes = get_bytes(token_id);
                json!({"token": spell_token(bytes), "logprob": logprob.max(MIN_LOGPROB), "bytes": bytes})
            };
            let content = entries.iter().map(|&(token_id, logprobs, _)| {
                let mut entry = render(token_id, logprobs.logprob);
                entry["top_logprobs"] =
                    logprobs.top_logprobs.iter().map(|&(id, logprob)| render(id, logprob)).collect();
                entry
            });
            return Some(json!({"content": content.collect::<Value>()}));
        }
        let render_top = |logprobs: &TokenLogprobs| -> Map<String, Value> {
            logprobs
                .top_logprobs
                .iter()
                .map(|&(id, logprob)| (spell_token(get_bytes(id)), logprob.max(MIN_LOGPROB).into()))
                .collect()
        };
        Some(json!({
            "tokens": entries.iter().map(|entry| spell_token(get_bytes(entry.0))).collect::<Value>(),
            "token_logprobs": entries.iter().map(|entry| entry.1.logprob.max(MIN_LOGPROB)).collect::<Value>(),
            "top_logprobs": entries.iter().map(|entry| render_top(entry.1)).collect::<Value>(),
            "text_offset": entries.iter().map(|entry| entry.2).collect::<Value>(),
        }))
    }
}

/// Spells a part of a character as OpenAI does: `bytes:\xe2\x89`.
fn spell_token(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| format!("bytes:{}", bytes.escape_ascii()), String::from)
}

/// Returns the body of `GET /v1/requests/{id}`.
pub fn render_snapshot(text_model: &Arc<TextModel>, snapshot: &RequestSnapshot) -> Result<Value, ApiError> {
    let last_token_index = snapshot.tokens.len() as i64 - 1;
    let mut body = json!({"id": snapshot.info.id.to_string(), "object": "request", "status": snapshot.status.get_name(), "last_token_index": last_token_index});
    let mut finish_reason = None;
    match &snapshot.status {
        RequestStatus::Running | RequestStatus::Cancelling => {}
        RequestStatus::Interrupted { last_delivered_index } => {
            body["last_delivered_index"] = (*last_delivered_index).into()
        }
        RequestStatus::Completed(reason) => finish_reason = Some(*reason),
        RequestStatus::Failed(error) => body["error"] = ApiError::from(error.clone()).to_json(),
    }
    let renderer = Renderer::new(text_model, &snapshot.info)?;
    body["result"] = renderer.render_completion(&snapshot.tokens, finish_reason, snapshot.cached_token_count);
    Ok(body)
}

#[derive(Default, Serialize)]
struct Choice {
    /// Always 0.
    index: u8,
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
    logprobs: Option<Value>,
    finish_reason: Option<&'static str>,
}

#[derive(Default, Serialize)]
struct Message {
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<&'static str>,
    content: Option<String>,
    #[serde(skip_serializing_if = "String::is_empty")]
    reasoning_content: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<Value>,
}
