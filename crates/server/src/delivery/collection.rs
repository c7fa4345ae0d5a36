//! Collects and renders the result of a call without `stream`, within the node's memory for calls.

use std::sync::Arc;

use axum::response::Response;
use caldera_requests::Owner;
use futures_util::future::try_join_all;

use crate::Services;
use crate::codec::render_result;
use crate::delivery::output::{Output, OutputSummary, OutputToken};
use crate::delivery::source::{OutputEvent, OutputSource};
use crate::error::ApiError;
use crate::http::routes::ServerState;
use crate::memory::{BufferCharge, MAX_EXEMPT_BYTE_COUNT, MemoryAccount, RENDERED_TOKEN_BYTE_COUNT};
use crate::parse::Endpoint;
use crate::submission::compaction::extract_summary;

/// An element of a vector that is half full, and the allocations of its text. It excludes the alternatives.
const COLLECTED_TOKEN_BYTE_COUNT: usize = 2 * size_of::<OutputToken>() + 64;
/// A smaller charge would be exempt.
const CHARGE_BYTE_COUNT: usize = 2 * MAX_EXEMPT_BYTE_COUNT;

struct CollectedChoice {
    /// `None` if they did not fit the owner's share, so the saved request must be read again.
    tokens: Option<(Vec<OutputToken>, Vec<BufferCharge>)>,
    token_count: usize,
    alternative_count: usize,
    summary: OutputSummary,
}

/// Waits for the end of the request.
async fn collect_choice(
    state: &ServerState,
    account: &MemoryAccount,
    mut source: OutputSource,
) -> Result<CollectedChoice, ApiError> {
    let (mut tokens, mut token_count, mut alternative_count) = (Some((Vec::new(), Vec::new())), 0, 0);
    loop {
        match source.receive_event().await.expect("the last event ends this loop") {
            OutputEvent::Token(output) => {
                token_count += 1;
                alternative_count += output.token.logprobs.as_ref().map_or(0, |value| value.top_logprobs.len());
                let byte_count = COLLECTED_TOKEN_BYTE_COUNT * token_count + size_of::<(u32, f32)>() * alternative_count;
                tokens = tokens.and_then(|(mut tokens, mut charges)| {
                    if byte_count > MAX_EXEMPT_BYTE_COUNT + CHARGE_BYTE_COUNT * charges.len() {
                        charges.push(state.get_memory().buffers.charge_optional_bytes(account, CHARGE_BYTE_COUNT)?);
                    }
                    tokens.push(output);
                    Some((tokens, charges))
                });
            }
            OutputEvent::Queued(_) | OutputEvent::Progress { .. } => {}
            OutputEvent::Finished(summary) => {
                return Ok(CollectedChoice { tokens, token_count, alternative_count, summary });
            }
            OutputEvent::Failed(error) => return Err(error.with_position(source.request.id, -1)),
        }
    }
}

/// `sources` has one element for each choice. The caller must hold no `WorkPermit`.
pub async fn collect_result(
    state: Arc<ServerState>,
    account: MemoryAccount,
    owner: Owner,
    sources: Vec<OutputSource>,
) -> Result<Response, ApiError> {
    let choice_ids = Vec::from_iter(sources.iter().map(|source| source.request.id));
    let choices = try_join_all(sources.into_iter().map(|source| collect_choice(&state, &account, source))).await;
    let choices = choices.map_err(|error| error.with_choice_ids(&choice_ids))?;
    let token_count: usize = choices.iter().map(|choice| choice.token_count).sum();
    let alternative_count: usize = choices.iter().map(|choice| choice.alternative_count).sum();
    let byte_count = RENDERED_TOKEN_BYTE_COUNT * (token_count + alternative_count);
    let permit = state.get_memory().work.acquire_bytes(owner, byte_count).await;
    let mut outputs = Vec::new();
    for CollectedChoice { tokens, summary, .. } in choices {
        let id = summary.request.id;
        let reload_tokens = async {
            let snapshot = state.get_services()?.backend.get_request(owner, id).await?;
            state
                .run_job(false, |services: &Services| Ok(Output::from_snapshot(&services.text, snapshot)?.tokens))
                .await
        };
        // `permit` covers the tokens from here on.
        let tokens = match tokens {
            Some((tokens, _)) => tokens,
            None => reload_tokens.await.map_err(|error| error.with_position(id, -1).with_choice_ids(&choice_ids))?,
        };
        outputs.push(Output { tokens, summary });
    }
    if outputs[0].summary.request.presentation.endpoint == Endpoint::Compaction {
        extract_summary(&outputs[0])?;
    }
    let render = move |_: &Services| {
        let _permit = permit;
        Ok(render_result(&outputs))
    };
    state.render_output(account, choice_ids[0], token_count, render).await
}
