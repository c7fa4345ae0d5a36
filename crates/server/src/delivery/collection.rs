//! Collects and renders the result of a call without `stream`, within the node's memory for calls.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::response::Response;
use caldera_requests::{Owner, RequestSnapshot};
use futures_util::future::try_join_all;
use tokio_util::sync::CancellationToken;

use crate::Services;
use crate::codec::render_result;
use crate::delivery::output::{Output, OutputSummary, OutputToken};
use crate::delivery::source::{OutputEvent, OutputSource};
use crate::error::ApiError;
use crate::http::routes::ServerState;
use crate::memory::{
    BufferCharge, MAX_EXEMPT_BYTE_COUNT, MemoryAccount, RENDERED_TOKEN_BYTE_COUNT, estimate_rendering_bytes,
};
use crate::parse::Endpoint;
use crate::submission::compaction::extract_summary;
use crate::submission::prepare::UNSTORED_RETENTION_S;

/// An element of a vector that is half full, and the allocations of its text. It excludes the alternatives.
const COLLECTED_TOKEN_BYTE_COUNT: usize = 2 * size_of::<OutputToken>() + 64;
/// A smaller charge would be exempt.
const CHARGE_BYTE_COUNT: usize = 2 * MAX_EXEMPT_BYTE_COUNT;
const RESTORE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

struct CollectedChoice {
    /// `None` if they did not fit the owner's share, so the saved request must be read again.
    tokens: Option<(Vec<OutputToken>, Vec<BufferCharge>)>,
    token_count: usize,
    alternative_count: usize,
    summary: OutputSummary,
}

fn count_collected_bytes(token_count: usize, alternative_count: usize) -> usize {
    COLLECTED_TOKEN_BYTE_COUNT * token_count + size_of::<(u32, f32)>() * alternative_count
}

async fn decode_tokens(state: &ServerState, snapshot: RequestSnapshot) -> Result<Vec<OutputToken>, ApiError> {
    state.run_job(false, |services: &Services| Ok(Output::from_snapshot(&services.text, snapshot)?.tokens)).await
}

/// What the choices of one call share.
struct CallProgress {
    running_count: AtomicUsize,
    all_finished: CancellationToken,
    /// Covers the tokens that `restore_tokens` has read, and has their size.
    restored_charge: Mutex<(BufferCharge, usize)>,
}

impl CallProgress {
    fn charge_bytes(&self, byte_count: usize) -> bool {
        let (charge, total) = &mut *self.restored_charge.lock().unwrap_or_else(PoisonError::into_inner);
        charge.grow_to(*total + byte_count).map(|()| *total += byte_count).is_ok()
    }

    /// Returns when `choice` has its tokens, or when all choices have finished.
    async fn finish_choice(&self, state: &ServerState, owner: Owner, choice: &mut CollectedChoice) {
        if self.running_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.all_finished.cancel();
        } else if choice.tokens.is_none() {
            self.all_finished.run_until_cancelled(self.restore_tokens(state, owner, choice)).await;
        }
    }

    /// Reads the dropped tokens of a finished choice after a quarter of the least time for which its request is kept.
    async fn restore_tokens(&self, state: &ServerState, owner: Owner, choice: &mut CollectedChoice) {
        let retention = state.get_services().map_or(Duration::ZERO, |services| services.backend.get_retention());
        tokio::time::sleep(retention.min(Duration::from_secs(UNSTORED_RETENTION_S.into())) / 4).await;
        let mut is_charged = false;
        while choice.tokens.is_none() {
            is_charged =
                is_charged || self.charge_bytes(count_collected_bytes(choice.token_count, choice.alternative_count));
            let id = choice.summary.request.id;
            // `collect_result` reports an error that outlasts the other choices.
            if is_charged
                && let Ok((snapshot, _permit)) = state.load_snapshot(owner, id, estimate_rendering_bytes).await
                && let Ok(tokens) = decode_tokens(state, snapshot).await
            {
                choice.tokens = Some((tokens, Vec::new()));
            } else {
                tokio::time::sleep(RESTORE_RETRY_INTERVAL).await;
            }
        }
    }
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
                let byte_count = count_collected_bytes(token_count, alternative_count);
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
    let progress = CallProgress {
        running_count: sources.len().into(),
        all_finished: CancellationToken::new(),
        restored_charge: Mutex::new((state.get_memory().buffers.create_empty_charge(&account), 0)),
    };
    let choices = try_join_all(sources.into_iter().map(|source| async {
        let mut choice = collect_choice(&state, &account, source).await?;
        progress.finish_choice(&state, owner, &mut choice).await;
        Ok::<_, ApiError>(choice)
    }))
    .await;
    let choices = choices.map_err(|error| error.with_choice_ids(&choice_ids))?;
    let token_count: usize = choices.iter().map(|choice| choice.token_count).sum();
    let alternative_count: usize = choices.iter().map(|choice| choice.alternative_count).sum();
    let byte_count = RENDERED_TOKEN_BYTE_COUNT * (token_count + alternative_count);
    let permit = state.get_memory().work.acquire_bytes(owner, byte_count).await;
    drop(progress);
    let mut outputs = Vec::new();
    for CollectedChoice { tokens, summary, .. } in choices {
        let id = summary.request.id;
        let reload_tokens =
            async { decode_tokens(&state, state.get_services()?.backend.get_request(owner, id).await?).await };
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
