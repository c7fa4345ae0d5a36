//! After a chat reply, has the group prefill the conversation as the next turn will render it.
//!
//! That rendering often differs from the prompt and the generated tokens: a template may omit reasoning, and text may
//! tokenize differently than it was sampled. The next request is never changed. It only finds more in the cache.

use std::sync::Arc;

use caldera_requests::{Owner, RequestInfo, RequestStream, StreamEvent, Token};
use caldera_text::TextModel;
use futures_util::StreamExt;
use serde_json::{Value, json};

use crate::Services;
use crate::codec::render_reply_message;
use crate::delivery::output::TokenDecoder;
use crate::delivery::presentation::RequestView;
use crate::http::routes::ServerState;
use crate::memory::{BufferCharge, MemoryAccount, TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE};
use crate::parse::Prompt;
use crate::submission::prepare::encode_prompt;

/// Fewer uncached tokens add nothing noticeable to those of the next message.
const MIN_UNCACHED_TOKEN_COUNT: usize = 16;

/// A chat request, until its reply is complete.
pub struct PendingConversation {
    pub owner: Owner,
    pub prompt: Prompt,
    pub prompt_token_ids: Vec<u32>,
}

/// Returns `stream` with the same events. Its end starts the prefill, if the budget has room for `conversation` until then.
/// `parsed_byte_count` is the memory of its messages and tools.
pub fn prefill_after_reply(
    state: &Arc<ServerState>,
    account: &MemoryAccount,
    conversation: PendingConversation,
    parsed_byte_count: usize,
    stream: RequestStream,
) -> RequestStream {
    let byte_count = parsed_byte_count
        + size_of_val(&conversation.prompt_token_ids[..])
        + stream.info.presentation.len()
        + stream.info.output_options_json.len();
    let Some(charge) = state.get_memory().buffers.charge_optional_bytes(account, byte_count) else { return stream };
    let (mut job, mut tokens) = (Some((Arc::clone(state), conversation, stream.info.clone(), charge)), Vec::new());
    let events = stream.events.inspect(move |event| match event {
        StreamEvent::Token { token, .. } => tokens.push(Token { id: token.id, logprobs: None, finish: token.finish }),
        StreamEvent::Finished { .. } => {
            if let Some((state, conversation, info, charge)) = job.take() {
                tokio::spawn(request_prefill(state, conversation, info, std::mem::take(&mut tokens), charge));
            }
        }
        _ => {}
    });
    RequestStream { events: Box::pin(events), ..stream }
}

/// A failure only costs the next turn some time, so it is ignored.
async fn request_prefill(
    state: Arc<ServerState>,
    conversation: PendingConversation,
    info: RequestInfo,
    tokens: Vec<Token>,
    _charge: BufferCharge,
) {
    let Ok(services) = state.get_services() else { return };
    let (owner, id) = (conversation.owner, info.id);
    let byte_count = TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE * size_of_val(&conversation.prompt_token_ids[..]);
    let _permit = state.get_memory().work.acquire_bytes(owner, byte_count).await;
    let encode = move |services: &Services| Ok(encode_next_turn(&services.text, conversation, &info, &tokens));
    if let Ok(Some(token_ids)) = state.run_job(false, encode).await {
        let _ = services.backend.prefill_tokens(owner, id, token_ids).await;
    }
}

/// Returns the tokens with which any next turn starts, or `None` if the cache has nearly all of them.
fn encode_next_turn(
    text_model: &Arc<TextModel>,
    conversation: PendingConversation,
    info: &RequestInfo,
    tokens: &[Token],
) -> Option<Vec<u32>> {
    let mut decoder = TokenDecoder::new(RequestView::new(text_model, info).ok()?);
    let output_tokens: Vec<_> = tokens.iter().map(|token| decoder.decode_token(token.clone())).collect();
    let mut reply = render_reply_message(&decoder.request, &output_tokens);
    // Most clients do not send the reasoning back, and most templates omit it.
    reply.as_object_mut()?.remove("reasoning_content");
    let encode_with_text = |text: &str| {
        let mut prompt = conversation.prompt.clone();
        let Prompt::Chat(chat) = &mut prompt else { return None };
        chat.schema_note = None;
        chat.messages.extend([reply.clone(), create_next_message(&reply, text)]);
        encode_prompt(text_model, &prompt).ok().map(|(token_ids, _)| token_ids)
    };
    let mut token_ids = encode_with_text("A")?;
    token_ids.truncate(count_common_tokens(&token_ids, encode_with_text("1")?));
    let computed_ids = conversation.prompt_token_ids.iter().copied().chain(tokens.iter().map(|token| token.id));
    (token_ids.len() - count_common_tokens(&token_ids, computed_ids) >= MIN_UNCACHED_TOKEN_COUNT).then_some(token_ids)
}

fn create_next_message(reply: &Value, text: &str) -> Value {
    match reply["tool_calls"][0].get("id") {
        Some(call_id) => json!({"role": "tool", "tool_call_id": call_id, "content": text}),
        None => json!({"role": "user", "content": text}),
    }
}

fn count_common_tokens(token_ids: &[u32], other_ids: impl IntoIterator<Item = u32>) -> usize {
    token_ids.iter().zip(other_ids).take_while(|&(&token_id, other_id)| token_id == other_id).count()
}
