//! Turns a request body into the request that the group saves. It runs on a worker thread.

use std::time::SystemTime;

use caldera_engine::{Refusal, SchedulingPolicy, ServiceClass};
use caldera_requests::{Idempotency, NewRequest, Owner, RequestError, RequestMetadata};
use caldera_text::{ChatInput, ChatPrompt, OutputOptions, TextError, TextModel};

use crate::error::ApiError;
use crate::next_turn::Conversation;
use crate::overflow::refuse_certain_overflow;
use crate::parse::{Endpoint, Prompt, parse_request};
use crate::render::Presentation;
use crate::{KeyLimits, Services};

pub struct Submission {
    pub endpoint: Endpoint,
    pub owner: Owner,
    pub key_name: String,
    pub idempotency_key: Option<String>,
    pub limits: KeyLimits,
    pub max_output_token_count: u32,
}

pub struct PreparedRequest {
    pub request: NewRequest,
    pub is_streamed: bool,
    /// `Some` for an interactive chat.
    pub conversation: Option<Conversation>,
}

pub fn prepare_request(services: &Services, submission: Submission, body: &[u8]) -> Result<PreparedRequest, ApiError> {
    let Submission { endpoint, owner, key_name, idempotency_key, limits, max_output_token_count } = submission;
    let mut parsed = parse_request(endpoint, body, services.text.get_sampling_defaults())?;
    let vocabulary_size = services.vocabulary_size;
    if parsed.sampling.logit_bias.iter().any(|&(token_id, _)| token_id as usize >= vocabulary_size) {
        return Err(ApiError::invalid_parameter("logit_bias", &format!("keyed by token IDs below {vocabulary_size}")));
    }
    if !parsed.has_seed {
        parsed.sampling.seed = rand::random();
    }
    refuse_certain_overflow(&services.text, &parsed.prompt, services.context_length)
        .map_err(|error| error.with_parameter(endpoint.get_prompt_parameter()))?;
    let class = if parsed.is_batch || limits.is_batch { ServiceClass::Batch } else { ServiceClass::Interactive };
    let has_next_turn = class == ServiceClass::Interactive && matches!(parsed.prompt, Prompt::Chat { .. });
    let chat_prompt = has_next_turn.then(|| parsed.prompt.clone());
    let (prompt, mut output_options) = encode_prompt(&services.text, parsed.prompt)?;
    output_options.stop_strings = parsed.stop_strings;
    // The leader checks this too, but a prompt of millions of tokens should not be sent to it.
    if prompt.len() >= services.context_length {
        let refusal = Refusal::ContextLengthExceeded {
            prompt_token_count: prompt.len(),
            context_length: services.context_length,
        };
        return Err(ApiError::from(RequestError::Refused(refusal)).with_parameter(endpoint.get_prompt_parameter()));
    }
    let presentation = Presentation {
        endpoint,
        created_unix_s: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()),
        model_name: services.model_name.clone(),
        includes_usage: parsed.includes_usage,
    };
    let hash_body = || *blake3::Hasher::new().update(&[endpoint as u8]).update(body).finalize().as_bytes();
    let request = NewRequest {
        owner,
        idempotency: idempotency_key.map(|key| Idempotency::new(owner, key.as_bytes(), &hash_body())),
        prompt,
        sampling: parsed.sampling,
        max_token_count: Some(parsed.max_token_count.unwrap_or(u32::MAX).min(max_output_token_count)),
        policy: SchedulingPolicy {
            class,
            max_running_count: limits.max_running_count,
            max_waiting_count: limits.max_waiting_count,
        },
        stop_token_ids: if parsed.ignores_eos { Vec::new() } else { services.text.get_stop_token_ids().to_vec() },
        output_options_json: serde_json::to_string(&output_options).expect("the options are valid JSON"),
        is_background: parsed.is_background,
        cache_partition: parsed.cache_partition,
        presentation: serde_json::to_vec(&presentation).expect("the presentation is valid JSON"),
        metadata: RequestMetadata { key_name, created_unix_s: presentation.created_unix_s, labels: parsed.labels },
        constraint_json: None,
        max_retention_s: None,
    };
    let conversation =
        chat_prompt.map(|prompt| Conversation { owner, prompt, prompt_token_ids: request.prompt.clone() });
    Ok(PreparedRequest { request, is_streamed: parsed.is_streamed, conversation })
}

/// Returns the token IDs, and how to decode the reply apart from its stop strings.
pub fn encode_prompt(text_model: &TextModel, prompt: Prompt) -> Result<(Vec<u32>, OutputOptions), TextError> {
    Ok(match prompt {
        Prompt::TokenIds(token_ids) => (token_ids, OutputOptions::default()),
        Prompt::Text { text, adds_special_tokens } => {
            (text_model.encode_prompt(&text, adds_special_tokens)?, OutputOptions::default())
        }
        Prompt::Chat { messages, tools, template_variables, adds_special_tokens, thinking_off_parameter } => {
            let input = ChatInput {
                messages: &messages,
                tools: &tools,
                template_arguments: Some(&template_variables),
                adds_special_tokens,
                continues_final_message: false,
            };
            let ChatPrompt { token_ids, output_options } = text_model.encode_chat(&input)?;
            let starts_in_reasoning = output_options.chat.as_ref().is_some_and(|chat| chat.starts_in_reasoning);
            if let Some(parameter) = thinking_off_parameter.filter(|_| starts_in_reasoning) {
                let problem = "cannot turn reasoning off, because the model's chat template always starts it";
                return Err(TextError::InvalidParameter { parameter: parameter.into(), problem });
            }
            (token_ids, output_options)
        }
    })
}
