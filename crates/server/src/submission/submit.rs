//! Handles the calls that create a request, for every API.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use caldera_requests::{Idempotency, Owner, RequestError, RequestSnapshot, RequestStatus, RequestStream};
use caldera_text::VERBATIM_MEMBER;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Services;
use crate::access::{Caller, get_identifier};
use crate::codec::{render_reply_message, render_request, render_result};
use crate::delivery::collection::collect_result;
use crate::delivery::late_result::{respond_with_result, select_header_delay};
use crate::delivery::output::Output;
use crate::delivery::source::OutputSource;
use crate::delivery::stream::{StreamOptions, respond_with_events};
use crate::error::ApiError;
use crate::http::body::read_body;
use crate::http::headers::prefers_async_response;
use crate::http::routes::{ServerState, SharedState};
use crate::limits::MAX_SAVED_BYTE_COUNT;
use crate::memory::{
    MemoryAccount, TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE, WorkPermit, add_tile_bytes, estimate_rendering_bytes,
    estimate_value_bytes, read_image_byte_count, sum_stream_bytes,
};
use crate::monitoring::trace::CallStart;
use crate::parse::{
    CompletionRequest, Delivery, Endpoint, estimate_image_bytes, omit_images, parse_model_request, supersede_images,
};
use crate::submission::choices::{join_choices, submit_choices};
use crate::submission::compaction::{create_summary_message, extract_summary};
use crate::submission::next_turn::prefill_after_reply;
use crate::submission::prepare::{PreparedCall, Submission, prepare_call};

pub async fn create_request(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    endpoint: Endpoint,
    request: Request,
) -> Result<Response, ApiError> {
    let mut omission_headers = HeaderMap::new();
    let mut response = submit_and_respond(state, caller, endpoint, request, &mut omission_headers)
        .await
        .map_err(ApiError::prevent_resubmission)?;
    response.headers_mut().extend(omission_headers);
    Ok(response)
}

/// Sets `omission_headers` once the body is parsed.
async fn submit_and_respond(
    state: Arc<ServerState>,
    caller: Caller,
    endpoint: Endpoint,
    request: Request,
    omission_headers: &mut HeaderMap,
) -> Result<Response, ApiError> {
    let (start, headers) = (CallStart::new(request.headers()), request.headers().clone());
    let (memory, account) = (state.get_memory(), MemoryAccount::from_headers(&caller, &headers));
    let body = read_body(request, memory.buffers.create_empty_charge(&account)).await?;
    let (owner, idempotency_key) = (caller.get_owner(&headers)?, get_identifier(&headers, "Idempotency-Key")?);
    state.check_readiness(idempotency_key.is_some())?;
    let is_small = body.is_small();
    // The job returns the body, so that it counts against the node's budget until the prompt is tokenized.
    let (parsed, delivery, idempotency, body) = state
        .run_job(is_small, move |services| {
            let hash_body =
                || *blake3::Hasher::new().update(&[endpoint as u8]).update(body.get_bytes()).finalize().as_bytes();
            let idempotency = idempotency_key.map(|key| Idempotency::new(owner, key.as_bytes(), &hash_body()));
            let parsed = parse_model_request(endpoint, body.get_bytes(), &services.text);
            let delivery = match &parsed {
                Ok(request) => Delivery::from_request(request),
                Err(error) => Delivery::parse_body(endpoint, body.get_bytes()).map_err(|_| error.clone())?,
            };
            Ok((parsed, delivery, idempotency, body))
        })
        .await?;
    *omission_headers = parsed.as_ref().map(CompletionRequest::create_omission_headers).unwrap_or_default();
    let Delivery { is_streamed, is_background, choice_count, resubmits_failed_streams } = delivery;
    let is_accepted = !is_streamed && prefers_async_response(&headers);
    // The Responses API answers a background request at once, with a response in progress.
    let responds_early = is_accepted || !is_streamed && endpoint == Endpoint::Responses && is_background;
    let is_background = is_background || responds_early;
    if responds_early && choice_count > 1 {
        return Err(ApiError::unsupported_parameter("Prefer", "`respond-async` allows only one prompt and one choice"));
    }
    let preparation = async {
        let mut parsed = parsed?;
        let body_byte_count = body.get_bytes().len();
        // Each choice has a copy of the prompt, and another in transit.
        let copied_byte_count = (2 * size_of::<u32>() * body_byte_count * choice_count).min(2 * MAX_SAVED_BYTE_COUNT);
        let image_byte_count = estimate_image_bytes(parsed.get_messages());
        let work_byte_count =
            TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE * body_byte_count + copied_byte_count + add_tile_bytes(image_byte_count);
        let grammar_guard = match parsed.rules.needs_compilation(parsed.get_tools()) {
            true => Some(state.grammar_workers.lock_owner(owner).await),
            false => None,
        };
        let History { messages: history, labels, parsed_byte_count, permit } =
            load_history(&state, owner, &parsed, work_byte_count).await?;
        memory.check_image_bytes(image_byte_count.max(estimate_image_bytes(&history)))?;
        // The request saves the text of the previous response, so a deletion by that one's labels must find it.
        if let Some(parameters) = &mut parsed.responses_parameters
            && parsed.labels.is_empty()
        {
            parameters.settings.insert("metadata".into(), json!(labels));
            parsed.labels = labels;
        }
        let parsed_byte_count = parsed_byte_count + body.estimate_parsed_bytes();
        let is_small = is_small && image_byte_count == 0 && history.is_empty() && parsed.get_tools().is_empty();
        let submission = Submission {
            endpoint,
            owner,
            key_name: caller.get_key_name(),
            key_generation: caller.get_key_generation(),
            idempotency: idempotency.clone(),
            limits: caller.get_limits(),
            cache_scope: caller.select_cache_scope(&parsed.labels),
            max_output_token_count: state.max_output_token_count,
            retained_token_limit: if endpoint == Endpoint::Compaction {
                state.get_usable_context_length()? / 2
            } else {
                0
            },
            model_name: state.get_model_name()?.to_owned(),
            history,
        };
        let prepare = move |services: &_| {
            let _body = body;
            let call = prepare_call(services, submission, CompletionRequest { is_background, ..parsed })?;
            Ok((call, parsed_byte_count, permit))
        };
        match grammar_guard {
            Some(guard) => state.run_grammar_job(guard, prepare).await,
            None => state.run_job(is_small, prepare).await,
        }
    };
    // `charge` is `None` for a call without `stream`, since the leader's admission covers a new request.
    let (mut streams, conversation, charge, permit) = match (preparation.await, idempotency) {
        (Ok((PreparedCall { choices, conversation, stream_byte_count }, parsed_byte_count, permit)), _) => {
            let charge = is_streamed.then(|| memory.buffers.charge_bytes(&account, stream_byte_count).map(Arc::new));
            let charge = charge.transpose().map_err(|error| error.into_body_error())?;
            (submit_choices(&state, choices).await?, conversation.zip(Some(parsed_byte_count)), charge, Some(permit))
        }
        (Err(error), None) => return Err(error),
        // An earlier attempt may have been saved while the parser, template, limits or previous response still allowed it.
        (Err(error), Some(idempotency)) => {
            (join_choices(&state, owner, idempotency, choice_count).await?.ok_or(error)?, None, None, None)
        }
    };
    let (first_id, is_new) = (streams[0].info.id, streams[0].is_new);
    let mut keeps_reader = responds_early;
    let charge = match charge {
        Some(charge) => charge,
        None if is_new => memory.buffers.create_empty_charge(&account).into(),
        // Such a call keeps its reader only for the log line, which must leave memory for the response.
        None if responds_early => match memory.buffers.charge_optional_bytes(&account, sum_stream_bytes(&streams)) {
            Some(charge) => charge.into(),
            None => {
                keeps_reader = false;
                memory.buffers.create_empty_charge(&account).into()
            }
        },
        None => memory.charge_streams(&account, &streams).map_err(|error| error.with_position(first_id, -1))?,
    };
    if !is_new {
        caller.attribute_resumed_request(&*state.get_services()?.backend, owner, first_id).await;
    }
    let new_info = (is_new && responds_early).then(|| streams[0].info.clone());
    if let Some((conversation, parsed_byte_count)) = conversation.filter(|_| !responds_early) {
        let stream = prefill_after_reply(&state, &account, conversation, parsed_byte_count, streams.remove(0));
        streams.insert(0, stream);
    }
    let create_source = |stream: RequestStream| {
        // A request that outlives its call keeps a reader, which writes its log line.
        let continues_in_background = keeps_reader || is_background && stream.is_new;
        let mut source = OutputSource::new(&state, &caller, start.clone(), stream, Arc::clone(&charge))?;
        source.continues_in_background = continues_in_background;
        Ok(source)
    };
    let sources = streams.into_iter().map(create_source).collect::<Result<Vec<_>, ApiError>>()?;
    // Only `sources` may hold it, since the result needs its own charge.
    drop(charge);
    if is_streamed {
        return Ok(respond_with_events(
            state,
            sources,
            StreamOptions::from_headers(&headers, resubmits_failed_streams),
        ));
    }
    if !responds_early {
        drop(permit);
        let (header_delay, keep_alive_interval) = (
            select_header_delay(&headers, state.max_header_delay).saturating_sub(start.get_elapsed_time()),
            state.keep_alive_interval,
        );
        let result = collect_result(state, account, owner, sources);
        return respond_with_result(endpoint, first_id, header_delay, keep_alive_interval, result).await;
    }
    let snapshot = match new_info {
        Some(info) => RequestSnapshot {
            info,
            status: RequestStatus::Running,
            token_count: 0,
            tokens: Vec::new(),
            cached_token_count: 0,
            may_have_lost_tokens: false,
            may_have_later_choices: false,
        },
        None => state.get_services()?.backend.run_in_background(owner, first_id).await?,
    };
    match is_accepted {
        true => {
            Ok((StatusCode::ACCEPTED, state.render_snapshot(account, snapshot, render_request).await?).into_response())
        }
        false => state.render_snapshot(account, snapshot, |output| render_result(std::slice::from_ref(output))).await,
    }
}

pub struct History {
    pub messages: Vec<Value>,
    /// Of the previous response.
    pub labels: BTreeMap<String, String>,
    /// The memory of `messages`.
    pub parsed_byte_count: usize,
    /// For tokenizing the whole call.
    pub permit: WorkPermit,
}

/// Returns the conversation of `previous_response_id` with its reply, or no messages. It first waits for the memory to
/// tokenize those, plus `work_byte_count`.
pub async fn load_history(
    state: &Arc<ServerState>,
    owner: Owner,
    request: &CompletionRequest,
    work_byte_count: usize,
) -> Result<History, ApiError> {
    let Some(id) = request.responses_parameters.as_ref().and_then(|parameters| parameters.previous_id) else {
        let permit = state.get_memory().work.acquire_bytes(owner, work_byte_count).await;
        return Ok(History { messages: Vec::new(), labels: BTreeMap::new(), parsed_byte_count: 0, permit });
    };
    let create_error =
        |code, message: &str| ApiError::invalid_body(code, message.into()).with_parameter("previous_response_id");
    let not_found = create_error("previous_response_not_found", "no stored response has this ID; it may have expired");
    let estimate_bytes = |snapshot: &RequestSnapshot| {
        let tokenizer_byte_count = TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE * snapshot.info.presentation.len();
        let image_byte_count = add_tile_bytes(read_image_byte_count(&snapshot.info.presentation));
        work_byte_count + tokenizer_byte_count + image_byte_count + estimate_rendering_bytes(snapshot)
    };
    let (snapshot, permit) = match state.load_snapshot(owner, id, estimate_bytes).await {
        Err(error) if error.code == RequestError::NotFound.get_code() => return Err(not_found),
        result => result?,
    };
    let parsed_byte_count = snapshot.info.presentation.len() + estimate_value_bytes(&snapshot.info.presentation);
    if snapshot.status.is_generating() {
        return Err(create_error("invalid_parameter", "the previous response is still in progress"));
    }
    let read_history = move |services: &Services| {
        let output = Output::from_snapshot(&services.text, snapshot)?;
        let Output { tokens, summary } = &output;
        let metadata = summary.request.presentation.response_settings.get("metadata");
        let labels = metadata.and_then(|metadata| BTreeMap::deserialize(metadata).ok()).unwrap_or_default();
        if let Some(messages) = &summary.request.presentation.retained_messages {
            return Ok(([&messages[..], &[create_summary_message(&extract_summary(&output)?)]].concat(), labels));
        }
        let history =
            summary.request.presentation.history.as_ref().and_then(|json| serde_json::from_str(json.get()).ok());
        let mut messages: Vec<Value> = history.ok_or(not_found)?;
        supersede_images(&mut messages);
        omit_images(&mut messages, |_| services.text.get_image_config().is_none());
        let mut reply = render_reply_message(&summary.request, tokens);
        reply[VERBATIM_MEMBER] = true.into();
        messages.push(reply);
        Ok((messages, labels))
    };
    let (messages, labels) = state.run_job(false, read_history).await?;
    Ok(History { messages, labels, parsed_byte_count, permit })
}
