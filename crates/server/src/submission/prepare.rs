//! Turns a parsed call into the requests that the group saves. It runs on a worker thread.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use caldera_engine::{Attachment, Refusal, SchedulingPolicy, ServiceClass};
use caldera_grammar::{DefinedConstraint, GrammarCompiler, GrammarError};
use caldera_requests::{FIRST_CHOICE_LABEL, Idempotency, NewRequest, Owner, RequestError, RequestId, RequestMetadata};
use caldera_text::{ChatInput, ChatPrompt, OutputOptions, RequestStops, TextError, TextModel};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::delivery::presentation::{ChoicePosition, Presentation, PromptEcho};
use crate::error::{ApiError, TOO_MANY_CHOICES_CODE};
use crate::limits::MAX_SAVED_BYTE_COUNT;
use crate::memory::estimate_stream_bytes;
use crate::parse::{
    Chat, CompletionRequest, Endpoint, Prompt, check_image_totals, estimate_image_bytes, join_user_messages,
    omit_images,
};
use crate::submission::choices::derive_choice_key;
use crate::submission::compaction::{
    expand_summaries, is_retainable, limit_retained_messages, move_name_into_content, request_summary,
};
use crate::submission::images::DecodedImages;
use crate::submission::next_turn::PendingConversation;
use crate::submission::overflow::refuse_certain_overflow;
use crate::submission::schema_note::append_schema_note;
use crate::submission::tokenize::join_token_texts;
use crate::{KeyLimits, Services};

/// Since the Unix epoch. The usage omits day 0, which stands for no creation time, and on which a reset clock starts.
const MIN_CREATION_TIME: Duration = Duration::from_secs(86_400);

/// How long a request with `store: false` can be resumed after it stops running, unless its key allows a longer cache hint.
pub const UNSTORED_RETENTION_S: u32 = 900;

/// Returns (`RequestMetadata::min_retention_s`, `NewRequest::max_retention_s`). Clients send cache hints by default, so only
/// the administrator's limit lets `hint_s` keep text longer.
fn compute_retention(hint_s: u32, limits: KeyLimits, is_stored: bool) -> (u32, Option<u32>) {
    let min_retention_s = hint_s.min(limits.max_cache_retention_s);
    (min_retention_s, (!is_stored).then_some(UNSTORED_RETENTION_S.max(min_retention_s)))
}

pub struct Submission {
    pub endpoint: Endpoint,
    pub owner: Owner,
    pub key_name: String,
    pub key_generation: u32,
    pub idempotency: Option<Idempotency>,
    pub limits: KeyLimits,
    pub cache_scope: Option<String>,
    pub max_output_token_count: u32,
    /// Bounds the user messages that a compaction retains.
    pub retained_token_limit: usize,
    pub model_name: String,
    /// The messages of `previous_response_id`.
    pub history: Vec<Value>,
}

pub struct PreparedCall {
    pub choices: Vec<(RequestId, NewRequest)>,
    /// `Some` for an interactive chat.
    pub conversation: Option<PendingConversation>,
    /// The memory that the streams of all choices keep.
    pub stream_byte_count: usize,
}

#[derive(Clone)]
struct PreparedChoice {
    request: NewRequest,
    presentation: Presentation,
}

impl PreparedChoice {
    /// `first_id` is the ID of choice 0. A later choice gets a random one.
    fn into_request(self, first_id: RequestId) -> (RequestId, NewRequest) {
        let (Self { mut request, mut presentation }, mut id) = (self, first_id);
        if let Some(position) = presentation.choice.as_mut().filter(|position| position.index > 0) {
            (id, position.first_id) = (RequestId(rand::random()), Some(first_id));
            request.metadata.labels.insert(FIRST_CHOICE_LABEL.into(), first_id.to_string());
            request.metadata.call_idempotency.clone_from(&request.idempotency);
            request.metadata.repeats_prompt = position.repeats_prompt;
            request.idempotency =
                request.idempotency.map(|_| derive_choice_key(request.owner, first_id, position.index as usize));
        }
        request.presentation = serde_json::to_vec(&presentation).expect("the presentation is valid JSON");
        (id, request)
    }
}

/// Takes `PreparedCall::choices`, and returns the same call with new IDs.
pub fn assign_new_ids(choices: Vec<(RequestId, Arc<NewRequest>)>) -> Vec<(RequestId, Arc<NewRequest>)> {
    let (first_id, idempotency) = (RequestId(rand::random()), choices[0].1.idempotency.clone());
    let assign_id = |(_, request)| {
        let request = NewRequest { idempotency: idempotency.clone(), ..Arc::unwrap_or_clone(request) };
        let presentation = serde_json::from_slice(&request.presentation).expect("`into_request` has serialized it");
        let (id, request) = PreparedChoice { request, presentation }.into_request(first_id);
        (id, Arc::new(request))
    };
    choices.into_iter().map(assign_id).collect()
}

type DefinitionCell = OnceCell<Result<DefinedConstraint, GrammarError>>;

/// What the engine and the decoder need of one prompt.
pub struct EncodedPrompt {
    pub token_ids: Vec<u32>,
    /// Empty if `token_ids` fill the context.
    pub attachments: Vec<Attachment>,
    pub output_options: OutputOptions,
    /// The tokens at which the engine ends the reply.
    pub stop_token_ids: Vec<u32>,
    pub constraint_json: Option<String>,
}

impl Chat {
    fn get_loaded_tools(&self) -> &[Value] {
        &self.tools[..self.tools.len().saturating_sub(self.unloaded_tool_count)]
    }
}

impl CompletionRequest {
    pub fn get_tools(&self) -> &[Value] {
        if let [Prompt::Chat(chat)] = &self.prompts[..] { chat.get_loaded_tools() } else { &[] }
    }

    /// Completes the conversation of a Responses call. Returns its messages without the instructions, if they are stored.
    pub fn prepend_history(&mut self, history: Vec<Value>) -> Option<Box<RawValue>> {
        let (parameters, [Prompt::Chat(chat)]) = (self.responses_parameters.as_ref()?, &mut self.prompts[..]) else {
            return None;
        };
        chat.messages.splice(..0, history);
        let stored_history = self.is_stored.then(|| to_raw_value(&chat.messages).expect("messages are valid JSON"));
        expand_summaries(&mut chat.messages);
        parameters.add_instructions(&mut chat.messages);
        stored_history
    }

    /// Completes the conversation of a compaction, and asks for its summary. Returns the messages that it may retain.
    fn prepare_compaction(&mut self, history: Vec<Value>) -> Vec<Value> {
        let mut retainable_messages = Vec::new();
        if let [Prompt::Chat(chat)] = &self.prompts[..] {
            retainable_messages.extend(
                history
                    .iter()
                    .chain(&chat.messages)
                    .filter(|message| is_retainable(message))
                    .cloned()
                    .map(|mut message| {
                        omit_images(std::slice::from_mut(&mut message), |_| true);
                        message
                    })
                    .map(move_name_into_content),
            );
        }
        self.prepend_history(history);
        if let [Prompt::Chat(chat)] = &mut self.prompts[..] {
            request_summary(&mut chat.messages, !chat.tools.is_empty());
        }
        retainable_messages
    }

    /// Encodes one of `prompts`, and compiles the rules for its reply. All prompts share one `definition`.
    pub fn encode_prompt(
        &self,
        endpoint: Endpoint,
        prompt: &Prompt,
        text_model: &TextModel,
        grammars: &GrammarCompiler,
        definition: &DefinitionCell,
        context_length: usize,
    ) -> Result<EncodedPrompt, ApiError> {
        let (ChatPrompt { token_ids, mut output_options, .. }, attachments) =
            encode_with_images(text_model, prompt, context_length)?;
        let tools = match prompt {
            Prompt::Chat(chat) if chat.continues_final_message && self.rules.json_schema.is_some() => {
                let hint = "a schema applies to a whole reply, so omit it when a final message is continued";
                return Err(ApiError::unsupported_parameter(endpoint.get_schema_parameter(), hint));
            }
            Prompt::Chat(chat) => chat.get_loaded_tools(),
            _ => &[],
        };
        let choice_count = self.prompts.len() * self.choices_per_prompt as usize;
        let define = || grammars.define_constraint(&self.rules, tools, output_options.chat.as_ref(), choice_count);
        let DefinedConstraint { definition_json: constraint_json, chat, .. } = definition
            .get_or_init(define)
            .clone()
            .map_err(|error| {
            let (code, parameter) = match error {
                GrammarError::Schema(_) => ("unsupported_schema", endpoint.get_schema_parameter()),
                GrammarError::ToolSchema(_) => ("unsupported_schema", "tools"),
                GrammarError::UnknownTool => ("invalid_parameter", "tool_choice"),
                GrammarError::MemoryLimit { .. } => {
                    return ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "call_too_large", error.to_string());
                }
                GrammarError::CompilerUnavailable(_) => {
                    return ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "compiler_unavailable", error.to_string());
                }
            };
            ApiError::invalid_body(code, error.to_string()).with_parameter(parameter)
        })?;
        output_options.chat = chat;
        output_options.stop_strings = self.stop_strings.clone();
        let mut additional_ids = BTreeSet::from_iter(self.stop_token_ids.iter().copied());
        let mut stop_token_ids = Vec::new();
        if !self.ignores_eos {
            let RequestStops { token_ids, strings } = text_model.get_request_stops();
            additional_ids.extend(token_ids);
            output_options.stop_strings.extend_from_slice(strings);
            stop_token_ids.extend(text_model.get_stop_token_ids());
        }
        additional_ids.retain(|token_id| !stop_token_ids.contains(token_id));
        stop_token_ids.extend(&additional_ids);
        output_options.additional_stop_token_ids.extend(additional_ids);
        Ok(EncodedPrompt { token_ids, attachments, output_options, stop_token_ids, constraint_json })
    }
}

pub fn prepare_call(
    services: &Services,
    submission: Submission,
    mut parsed: CompletionRequest,
) -> Result<PreparedCall, ApiError> {
    let Submission {
        endpoint,
        owner,
        key_name,
        key_generation,
        idempotency,
        limits,
        cache_scope,
        max_output_token_count,
        retained_token_limit,
        model_name,
        history,
    } = submission;
    let (min_retention_s, max_retention_s) = compute_retention(parsed.cache.retention_s, limits, parsed.is_stored);
    let vocabulary_size = services.vocabulary_size;
    if parsed.sampling.logit_bias.iter().any(|&(token_id, _)| token_id as usize >= vocabulary_size) {
        return Err(ApiError::invalid_parameter("logit_bias", &format!("keyed by token IDs below {vocabulary_size}")));
    }
    if parsed.stop_token_ids.iter().any(|&token_id| token_id as usize >= vocabulary_size) {
        let expected = format!("an array of token IDs below {vocabulary_size}");
        return Err(ApiError::invalid_parameter("stop_token_ids", &expected));
    }
    if parsed.labels.contains_key(FIRST_CHOICE_LABEL) {
        let expected = format!("an object without the reserved member `{FIRST_CHOICE_LABEL}`");
        return Err(ApiError::invalid_parameter("metadata", &expected));
    }
    let (history, mut retainable_messages) = match endpoint {
        Endpoint::Compaction => (None, Some(parsed.prepare_compaction(history))),
        _ => (parsed.prepend_history(history), None),
    };
    let (response_settings, tool_aliases) = parsed
        .responses_parameters
        .take()
        .map(|parameters| (parameters.settings, parameters.tool_aliases))
        .unwrap_or_default();
    let presentation = Presentation {
        endpoint,
        created_unix_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(MIN_CREATION_TIME).as_secs(),
        model_name,
        includes_usage: parsed.includes_usage,
        system_fingerprint: Some(services.system_fingerprint.clone()),
        choice: None,
        echo: None,
        image_byte_count: Some(estimate_image_bytes(parsed.get_messages()))
            .filter(|&count| count > 0 && history.is_some()),
        history,
        retained_messages: None,
        max_token_count: Some(parsed.max_token_count.unwrap_or(u32::MAX).min(max_output_token_count)),
        omits_reasoning: parsed.omits_reasoning,
        prevents_resubmission: true,
        has_opening_chunk: true,
        response_settings,
        tool_aliases,
    };
    let class = if parsed.is_batch || limits.is_batch { ServiceClass::Batch } else { ServiceClass::Interactive };
    let choice_count = parsed.prompts.len() * parsed.choices_per_prompt as usize;
    if let Some(max_count) =
        limits.max_waiting_count.map(|count| count as usize + 1).filter(|&count| choice_count > count)
    {
        let message =
            format!("the call has {choice_count} choices, and `--max-waiting` of this API key allows {max_count}");
        return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, TOO_MANY_CHOICES_CODE, message).with_parameter("n"));
    }
    let (first_id, mut choices, mut saved_byte_count) = (RequestId(rand::random()), Vec::new(), 0);
    let definition = OnceCell::new();
    for prompt in &parsed.prompts {
        let EncodedPrompt { token_ids, attachments, output_options, stop_token_ids, constraint_json } =
            encode_within_context(services, endpoint, &parsed, prompt, &definition)?;
        let request = NewRequest {
            owner,
            idempotency: idempotency.clone(),
            prompt: token_ids,
            attachments,
            sampling: parsed.sampling.clone(),
            max_token_count: presentation.max_token_count,
            policy: SchedulingPolicy {
                class,
                max_running_count: limits.max_running_count,
                max_waiting_count: limits.max_waiting_count,
            },
            stop_token_ids,
            output_options_json: serde_json::to_string(&output_options).expect("the options are valid JSON"),
            is_background: parsed.is_background,
            cache_partition: parsed.cache.compute_partition(cache_scope.as_deref()),
            presentation: Vec::new(),
            metadata: RequestMetadata {
                key_name: key_name.clone(),
                key_generation,
                created_unix_s: presentation.created_unix_s,
                labels: parsed.labels.clone(),
                choice_count: if choice_count > 1 { choice_count as u32 } else { 0 },
                has_shared_cache: cache_scope.is_some(),
                min_retention_s,
                ..RequestMetadata::default()
            },
            constraint_json,
            max_retention_s,
        };
        let mut choice = PreparedChoice { request, presentation: presentation.clone() };
        choice.presentation.retained_messages = retainable_messages
            .take()
            .map(|messages| limit_retained_messages(services, messages, retained_token_limit))
            .transpose()?;
        if parsed.echoes_prompt {
            choice.echo_prompt(&services.text, prompt);
        }
        for (sample_index, mut choice) in std::iter::repeat_n(choice, parsed.choices_per_prompt as usize).enumerate() {
            let seed =
                if parsed.has_seed { parsed.sampling.seed.wrapping_add(sample_index as u64) } else { rand::random() };
            let position =
                ChoicePosition { index: choices.len() as u32, first_id: None, repeats_prompt: sample_index > 0 };
            (choice.request.sampling.seed, choice.presentation.choice) = (seed, (choice_count > 1).then_some(position));
            let (id, request) = choice.into_request(first_id);
            saved_byte_count += count_saved_bytes(&request);
            if saved_byte_count > MAX_SAVED_BYTE_COUNT {
                let message = format!(
                    "the prompts, grammars and stored conversation of this call exceed {MAX_SAVED_BYTE_COUNT} bytes; \
                     ask for fewer choices, or compact the conversation"
                );
                return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "call_too_large", message));
            }
            choices.push((id, request));
        }
    }
    let has_next_turn = |prompt: &Prompt| {
        class == ServiceClass::Interactive
            && choice_count == 1
            && choices[0].1.attachments.is_empty()
            && endpoint != Endpoint::Compaction
            && matches!(prompt, Prompt::Chat(chat) if !chat.continues_final_message)
    };
    let create_conversation =
        |prompt| PendingConversation { owner, prompt, prompt_token_ids: choices[0].1.prompt.clone() };
    let conversation = parsed.prompts.pop().filter(has_next_turn).map(create_conversation);
    let estimate_stream =
        |(_, request): &(_, NewRequest)| estimate_stream_bytes(&request.presentation, &request.output_options_json);
    Ok(PreparedCall { stream_byte_count: choices.iter().map(estimate_stream).sum(), choices, conversation })
}

/// Counts the members of `request` that no small limit bounds.
fn count_saved_bytes(request: &NewRequest) -> usize {
    size_of_val(&request.prompt[..])
        + size_of_val(&request.sampling.forced_token_ids[..])
        + Attachment::count_bytes(&request.attachments)
        + request.output_options_json.len()
        + request.presentation.len()
        + request.constraint_json.as_ref().map_or(0, String::len)
}

fn encode_within_context(
    services: &Services,
    endpoint: Endpoint,
    parsed: &CompletionRequest,
    prompt: &Prompt,
    definition: &DefinitionCell,
) -> Result<EncodedPrompt, ApiError> {
    let Services { text, grammars, context_length, .. } = services;
    let name_prompt = |error: ApiError| error.with_parameter(endpoint.get_prompt_parameter());
    refuse_certain_overflow(text, prompt, *context_length).map_err(name_prompt)?;
    let encoded = parsed.encode_prompt(endpoint, prompt, text, grammars, definition, *context_length)?;
    // The leader checks this too, but a prompt of millions of tokens should not be sent to it.
    if encoded.token_ids.len() >= *context_length {
        let refusal = Refusal::ContextLengthExceeded {
            prompt_token_count: encoded.token_ids.len(),
            context_length: *context_length,
        };
        return Err(name_prompt(RequestError::Refused(refusal).into()));
    }
    Ok(encoded)
}

impl PreparedChoice {
    /// For log-probabilities, the prompt after its first token becomes forced output, which no cache may skip.
    fn echo_prompt(&mut self, text_model: &TextModel, prompt: &Prompt) {
        let request = &mut self.request;
        let text = Some(match prompt {
            Prompt::Text { text, .. } => text.clone(),
            _ => join_token_texts(text_model, &request.prompt),
        });
        if request.sampling.top_logprob_count.is_some() && !request.prompt.is_empty() {
            request.sampling.forced_token_ids = request.prompt.split_off(1);
        }
        let mut leading_token_ids = request.prompt.clone();
        // A request ends with a token. If it only scores a prompt of one token, that token is its output.
        if request.sampling.forced_token_ids.is_empty() && request.max_token_count == Some(0) {
            request.sampling.forced_token_ids = std::mem::take(&mut leading_token_ids);
            request.metadata.has_forced_prompt_copy = true;
        }
        let forced_token_count = request.sampling.forced_token_ids.len() as u32;
        request.max_token_count = request.max_token_count.map(|count| count.saturating_add(forced_token_count));
        self.presentation.echo = Some(PromptEcho { leading_token_ids, forced_token_count, text });
    }
}

/// Decodes no image of a prompt that fills `context_length`, which the caller refuses.
fn encode_with_images(
    text_model: &TextModel,
    prompt: &Prompt,
    context_length: usize,
) -> Result<(ChatPrompt, Vec<Attachment>), ApiError> {
    let (mut prompt, mut decoded_images) = (Cow::Borrowed(prompt), DecodedImages::default());
    loop {
        let messages = if let Prompt::Chat(chat) = &*prompt { &chat.messages[..] } else { &[] };
        check_image_totals(messages)?;
        let rendered = render_prompt(text_model, &prompt)?;
        let images = if rendered.token_ids.len() < context_length { &rendered.images[..] } else { &[] };
        let damaged_ids = decoded_images.decode_images(messages, images)?;
        if damaged_ids.is_empty() {
            let attachments = decoded_images.list_attachments(images);
            return Ok((rendered, attachments));
        }
        if let Prompt::Chat(chat) = prompt.to_mut() {
            omit_images(&mut chat.messages, |file_id| damaged_ids.contains(file_id));
        }
    }
}

/// Returns the token IDs, and how to decode the reply apart from its stop strings.
pub fn encode_prompt(text_model: &TextModel, prompt: &Prompt) -> Result<(Vec<u32>, OutputOptions), TextError> {
    render_prompt(text_model, prompt).map(|rendered| (rendered.token_ids, rendered.output_options))
}

fn render_prompt(text_model: &TextModel, prompt: &Prompt) -> Result<ChatPrompt, TextError> {
    let wrap_tokens =
        |token_ids| ChatPrompt { token_ids, images: Vec::new(), output_options: OutputOptions::default() };
    Ok(match prompt {
        Prompt::TokenIds(token_ids) => wrap_tokens(token_ids.clone()),
        Prompt::Text { text, adds_special_tokens } => {
            wrap_tokens(text_model.encode_prompt(text, *adds_special_tokens)?)
        }
        Prompt::Chat(chat) => {
            let noted_messages = append_schema_note(chat);
            let input = ChatInput {
                messages: noted_messages.as_ref().unwrap_or(&chat.messages),
                tools: &chat.tools,
                inline_tool_count: chat.inline_tool_count,
                template_arguments: Some(&chat.template_variables),
                adds_special_tokens: chat.adds_special_tokens,
                continues_final_message: chat.continues_final_message,
                always_parses_calls: chat.always_parses_calls,
            };
            let rendered = match text_model.encode_chat(&input) {
                Err(error) if chat.has_optional_tools && error.get_parameter() == "tools" => {
                    text_model.encode_chat(&ChatInput { tools: &[], ..input })
                }
                // Some templates demand alternating roles, which a refused or failed turn breaks for the rest of the history.
                Err(error @ TextError::TemplateFailed(_)) => {
                    let messages = join_user_messages(input.messages);
                    text_model.encode_chat(&ChatInput { messages: &messages, ..input }).map_err(|_| error)
                }
                result => result,
            }?;
            let starts_in_reasoning =
                rendered.output_options.chat.as_ref().is_some_and(|chat| chat.starts_in_reasoning);
            if let Some(parameter) = chat.thinking_off_parameter.filter(|_| starts_in_reasoning) {
                let problem = "cannot turn reasoning off, because the model's chat template always starts it";
                return Err(TextError::InvalidParameter { parameter: parameter.into(), problem });
            }
            rendered
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_hint_lengthens_an_unstored_request_only_up_to_the_limit_of_its_key() {
        for (max_cache_retention_s, expected) in [(0, 900), (60, 900), (3600, 3600), (u32::MAX, 86_400)] {
            let limits = KeyLimits { max_cache_retention_s, ..KeyLimits::default() };
            assert_eq!(compute_retention(86_400, limits, false).1, Some(expected));
            assert_eq!(compute_retention(0, limits, false).1, Some(900));
        }
    }
}
