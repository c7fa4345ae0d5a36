//! Handles the calls that tokenize text or count its tokens, and save nothing.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::response::Response;
use axum::{Extension, Json};
use caldera_requests::Owner;
use caldera_text::TextModel;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::Services;
use crate::access::Caller;
use crate::codec::encode_json;
use crate::error::ApiError;
use crate::http::body::read_body;
use crate::http::routes::{ServerState, SharedState};
use crate::memory::{MemoryAccount, TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE};
use crate::parse::{Endpoint, Fields, check_image_totals, extract_prompt, parse_model_request};
use crate::submission::prepare::encode_prompt;
use crate::submission::submit::{History, load_history};

impl ServerState {
    /// Returns the model's context length, or the KV capacity if that is less.
    pub fn get_usable_context_length(&self) -> Result<usize, ApiError> {
        Ok(self
            .group
            .get_status()
            .find_kv_token_capacity()
            .unwrap_or(usize::MAX)
            .min(self.get_services()?.context_length))
    }
}

/// Runs `handle_body` on a worker thread, and responds with its result.
async fn run_with_body(
    state: &Arc<ServerState>,
    caller: &Caller,
    request: Request,
    handle_body: impl FnOnce(&Services, &[u8]) -> Result<Box<RawValue>, ApiError> + Send + 'static,
) -> Result<Response, ApiError> {
    let (memory, account) = (state.get_memory(), MemoryAccount::from_headers(caller, request.headers()));
    let body = read_body(request, memory.buffers.create_empty_charge(&account)).await?;
    let byte_count = TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE * body.get_bytes().len();
    let permit = memory.work.acquire_bytes(Owner(account.owner_hash), byte_count).await;
    let is_small = body.is_small();
    let render = move |services: &Services| {
        let _permit = permit;
        handle_body(services, body.get_bytes())
    };
    state.render_json(account, is_small, render).await
}

/// Takes the body of a completion or a chat completion, as in vLLM.
pub async fn tokenize_prompt(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let max_model_len = state.get_usable_context_length()?;
    let tokenize = move |services: &Services, body: &[u8]| {
        let (tokens, _) = encode_prompt(&services.text, &extract_prompt(body, &services.text)?)?;
        Ok(encode_json(&Tokens { count: tokens.len(), max_model_len, tokens }))
    };
    run_with_body(&state, &caller, request, tokenize).await
}

#[derive(serde::Serialize)]
struct Tokens {
    count: usize,
    max_model_len: usize,
    tokens: Vec<u32>,
}

pub async fn detokenize_tokens(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let detokenize = |Services { text, context_length, .. }: &Services, body: &[u8]| {
        let (body, token_count) = (Fields::parse_body(body)?, text.get_token_count());
        let expected = format!("an array of at most {context_length} token IDs below {token_count}");
        let is_valid =
            |ids: &Vec<u32>| ids.len() <= *context_length && ids.iter().all(|&id| (id as usize) < token_count);
        let token_ids =
            body.get("tokens", &expected)?.filter(is_valid).ok_or_else(|| body.create_error("tokens", &expected))?;
        Ok(encode_json(&json!({"prompt": join_token_texts(text, &token_ids)})))
    };
    run_with_body(&state, &caller, request, detokenize).await
}

/// A control token is written as its spelling.
pub fn join_token_texts(text_model: &TextModel, token_ids: &[u32]) -> String {
    let bytes: Vec<u8> = token_ids.iter().flat_map(|&token_id| text_model.get_token_bytes(token_id)).copied().collect();
    String::from_utf8_lossy(&bytes).into_owned()
}

/// lm-evaluation-harness reads this before it uses `/tokenize`.
pub async fn describe_tokenizer(State(state): SharedState) -> Result<Json<Value>, ApiError> {
    let text_model = &state.get_services()?.text;
    Ok(Json(
        json!({"bos_token": text_model.get_token_spelling("bos_token"), "eos_token": text_model.get_token_spelling("eos_token")}),
    ))
}

/// Takes the body of a call to `endpoint`.
pub async fn count_input_tokens(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    endpoint: Endpoint,
    request: Request,
) -> Result<Json<Value>, ApiError> {
    let owner = caller.get_owner(request.headers());
    let account = MemoryAccount::from_headers(&caller, request.headers());
    let body = read_body(request, state.get_memory().buffers.create_empty_charge(&account)).await?;
    let (is_small, byte_count) = (body.is_small(), TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE * body.get_bytes().len());
    // The job returns the body, whose charge covers its parsed form.
    let parse = move |services: &Services| Ok((parse_model_request(endpoint, body.get_bytes(), &services.text)?, body));
    let (mut parsed, body) = state.run_job(is_small, parse).await?;
    let History { messages, permit, .. } = load_history(&state, owner?, &parsed, byte_count).await?;
    let count_tokens = move |services: &Services| {
        let _charges = (body, permit);
        parsed.prepend_history(messages);
        check_image_totals(parsed.get_messages())?;
        Ok(encode_prompt(&services.text, &parsed.prompts[0])?.0.len())
    };
    let mut result = json!({"input_tokens": state.run_job(false, count_tokens).await?});
    if endpoint == Endpoint::Responses {
        result["object"] = "response.input_tokens".into();
    }
    Ok(Json(result))
}
