//! Validates the body of a completion request. It needs no model. The text crate validates each message.

mod fields;
mod labels;
mod messages;
#[cfg(test)]
mod tests;
mod thinking;
mod unsupported;

use std::collections::BTreeMap;

use caldera_sampling::{MAX_TOP_LOGPROB_COUNT, SamplingParameters};
use caldera_text::SamplingDefaults;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use self::fields::Fields;
use crate::error::ApiError;
use crate::limits::{MAX_LOGIT_BIAS_COUNT, MAX_STOP_STRING_BYTE_COUNT, MAX_STOP_STRING_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    Completions,
    ChatCompletions,
}

impl Endpoint {
    pub fn get_prompt_parameter(self) -> &'static str {
        match self {
            Self::Completions => "prompt",
            Self::ChatCompletions => "messages",
        }
    }
}

#[derive(Clone, PartialEq)]
pub enum Prompt {
    Text {
        text: String,
        adds_special_tokens: bool,
    },
    TokenIds(Vec<u32>),
    Chat {
        messages: Vec<Value>,
        tools: Vec<Value>,
        template_variables: Map<String, Value>,
        adds_special_tokens: Option<bool>,
        /// The parameter that turns reasoning off, if one does.
        thinking_off_parameter: Option<&'static str>,
    },
}

#[derive(PartialEq)]
pub struct CompletionRequest {
    pub prompt: Prompt,
    /// Its seed is 0 if `has_seed` is false.
    pub sampling: SamplingParameters,
    pub has_seed: bool,
    pub max_token_count: Option<u32>,
    pub stop_strings: Vec<String>,
    pub ignores_eos: bool,
    pub is_background: bool,
    pub is_batch: bool,
    pub is_streamed: bool,
    pub includes_usage: bool,
    pub labels: BTreeMap<String, String>,
    /// A hash of the parameters that divide an owner's prefix cache, if the request has any.
    pub cache_partition: Option<[u8; 32]>,
}

/// `defaults` has the values of omitted sampling parameters.
pub fn parse_request(
    endpoint: Endpoint,
    body: &[u8],
    defaults: &SamplingDefaults,
) -> Result<CompletionRequest, ApiError> {
    let body = Fields::parse_body(body)?;
    unsupported::refuse_unsupported_parameters(&body)?;
    // Other servers read -1 as "no limit" and as "a random seed".
    let get_token_count = |name| match body.get_integer(name, -1..=-1) {
        Ok(_) => Ok(None),
        Err(_) => body.get_integer(name, 1..=u32::MAX.into()),
    };
    let get_number = |name, range, default: Option<f64>, api_default| {
        body.get_number(name, range).map(|number| number.or(default.map(|number| number as f32)).unwrap_or(api_default))
    };
    let max_token_count = get_token_count("max_completion_tokens")?.or(get_token_count("max_tokens")?);
    let seed = body.get_integer("seed", i64::MIN.into()..=u64::MAX.into())?.filter(|&seed| seed != -1);
    let stream_options = body.get_object("stream_options")?;
    // A group has one model, and every name selects it.
    body.get_string("model")?;
    Ok(CompletionRequest {
        sampling: SamplingParameters {
            temperature: get_number("temperature", 0.0..=2.0, defaults.temperature, 1.0)?,
            top_p: get_number("top_p", 0.0..=1.0, defaults.top_p, 1.0)?,
            // Other servers disable it with -1.
            top_k: body
                .get_integer("top_k", -1..=u32::MAX.into())?
                .or(defaults.top_k.map(i128::from))
                .map_or(0, |count| count.max(0) as u32),
            min_p: get_number("min_p", 0.0..=1.0, defaults.min_p, 0.0)?,
            // Any other negative seed keeps its two's complement bits.
            seed: seed.unwrap_or(0) as u64,
            presence_penalty: get_number("presence_penalty", -2.0..=2.0, defaults.presence_penalty, 0.0)?,
            frequency_penalty: get_number("frequency_penalty", -2.0..=2.0, defaults.frequency_penalty, 0.0)?,
            logit_bias: parse_logit_bias(&body)?,
            top_logprob_count: parse_top_logprob_count(endpoint, &body)?,
            ..SamplingParameters::default()
        },
        has_seed: seed.is_some(),
        max_token_count: max_token_count.map(|count| count as u32),
        stop_strings: parse_stop_strings(&body)?,
        ignores_eos: body.get_flag("ignore_eos")?,
        is_background: body.get_flag("background")?,
        is_batch: selects_batch_class(&body)?,
        is_streamed: body.get_flag("stream")?,
        includes_usage: stream_options.map_or(Ok(false), |options| options.get_flag("include_usage"))?,
        labels: labels::parse_labels(&body)?,
        cache_partition: hash_cache_partition(&body)?,
        prompt: match endpoint {
            Endpoint::Completions => parse_prompt(&body)?,
            Endpoint::ChatCompletions => parse_chat(&body)?,
        },
    })
}

/// OpenAI's slow tier is `flex`, and in vLLM a greater `priority` is served later. No value raises a request's class.
fn selects_batch_class(body: &Fields) -> Result<bool, ApiError> {
    let priority = body.get_integer("priority", i64::MIN.into()..=i64::MAX.into())?;
    Ok(matches!(body.get_keyword("service_tier")?.as_deref(), Some("flex" | "batch")) || priority > Some(0))
}

/// `safety_identifier` is OpenAI's successor of `user`. An empty string equals an omitted parameter.
fn hash_cache_partition(body: &Fields) -> Result<Option<[u8; 32]>, ApiError> {
    let mut values = Vec::new();
    for name in ["cache_salt", "user", "safety_identifier"] {
        // Some clients send a number or an object as `user`.
        let value = body.get_structured::<Value>(name, "a string without unpaired surrogates")?;
        values.extend(value.filter(|value| value != "").map(|value| (name, value)));
    }
    let encoded = serde_json::to_vec(&values).expect("the values are valid JSON");
    Ok((!values.is_empty()).then(|| blake3::derive_key("caldera cache partition", &encoded)))
}

/// Reads only what determines the prompt, from a body for either endpoint.
pub fn extract_prompt(body: &[u8]) -> Result<Prompt, ApiError> {
    let body = Fields::parse_body(body)?;
    if body.get_raw("prompt")?.is_some() { parse_prompt(&body) } else { parse_chat(&body) }
}

fn parse_prompt(body: &Fields) -> Result<Prompt, ApiError> {
    let json = body.get_raw("prompt")?.map_or("", |prompt| prompt.get());
    let adds_special_tokens = body.get("add_special_tokens", "true or false")?.unwrap_or(true);
    let create_text = |text| Prompt::Text { text, adds_special_tokens };
    // Client libraries wrap a single prompt in a batch of one.
    serde_json::from_str(json)
        .map(create_text)
        .or_else(|_| serde_json::from_str(json).map(Prompt::TokenIds))
        .or_else(|_| serde_json::from_str(json).map(|[text]: [String; 1]| create_text(text)))
        .or_else(|_| serde_json::from_str(json).map(|[token_ids]: [Vec<u32>; 1]| Prompt::TokenIds(token_ids)))
        .map_err(|_| body.create_error("prompt", "one string without unpaired surrogates, or one array of token IDs"))
}

fn parse_chat(body: &Fields) -> Result<Prompt, ApiError> {
    let mut template_variables: Map<String, Value> =
        body.get_structured("chat_template_kwargs", "an object")?.unwrap_or_default();
    let thinking_off_parameter = thinking::apply_thinking_parameters(body, &mut template_variables)?;
    let messages = body.get_structured("messages", "an array of messages without unpaired surrogates")?;
    let mut messages: Vec<Value> = messages.unwrap_or_default();
    messages.iter_mut().enumerate().try_for_each(|(index, message)| messages::normalize_message(index, message))?;
    let adds_special_tokens = body.get("add_special_tokens", "true or false")?;
    Ok(Prompt::Chat {
        messages,
        tools: parse_tools(body)?,
        template_variables,
        adds_special_tokens,
        thinking_off_parameter,
    })
}

/// Returns the tools that the model may call, which is none for `tool_choice: "none"`.
fn parse_tools(body: &Fields) -> Result<Vec<Value>, ApiError> {
    let tools: Vec<Value> = body.get_structured("tools", "an array of tools")?.unwrap_or_default();
    match body.get_keyword("tool_choice").as_ref().map(Option::as_deref) {
        Ok(Some("none")) => return Ok(Vec::new()),
        Ok(Some("auto") | None) => {}
        _ => return Err(ApiError::unsupported_parameter("tool_choice", "use `auto` or `none`")),
    }
    if !tools.is_empty() && body.get::<bool>("parallel_tool_calls", "true or false")? == Some(false) {
        return Err(ApiError::unsupported_parameter("parallel_tool_calls", "omit it or send true"));
    }
    Ok(tools)
}

fn parse_top_logprob_count(endpoint: Endpoint, body: &Fields) -> Result<Option<u8>, ApiError> {
    let get_count = |name| Ok(body.get_integer(name, 0..=MAX_TOP_LOGPROB_COUNT.into())?.map(|count| count as u8));
    if endpoint == Endpoint::Completions {
        return if matches!(body.get("logprobs", ""), Ok(Some(false))) { Ok(None) } else { get_count("logprobs") };
    }
    match (body.get_flag("logprobs")?, get_count("top_logprobs")?) {
        (true, count) => Ok(Some(count.unwrap_or(0))),
        (false, None | Some(0)) => Ok(None),
        (false, Some(_)) => Err(body.create_error("logprobs", "true when `top_logprobs` is given")),
    }
}

/// The result is sorted by token ID, so the order of the members has no effect.
fn parse_logit_bias(body: &Fields) -> Result<Vec<(u32, f32)>, ApiError> {
    let expected = format!("an object that maps at most {MAX_LOGIT_BIAS_COUNT} token IDs to numbers from -100 to 100");
    // llama.cpp's clients send an empty array.
    if body.get::<[u32; 0]>("logit_bias", "").is_ok() {
        return Ok(Vec::new());
    }
    let biases: BTreeMap<u32, f32> = body.get_structured("logit_bias", &expected)?.unwrap_or_default();
    if biases.len() > MAX_LOGIT_BIAS_COUNT || biases.values().any(|bias| bias.abs() > 100.0) {
        return Err(body.create_error("logit_bias", &expected));
    }
    Ok(biases.into_iter().collect())
}

fn parse_stop_strings(body: &Fields) -> Result<Vec<String>, ApiError> {
    let expected = format!(
        "a string or an array of at most {MAX_STOP_STRING_COUNT} strings, each of at most {MAX_STOP_STRING_BYTE_COUNT} bytes"
    );
    let mut strings: Vec<String> = match body.get_string("stop") {
        Ok(string) => string.into_iter().collect(),
        Err(_) => body.get_structured("stop", &expected)?.unwrap_or_default(),
    };
    // Forms send an empty string for a blank field.
    strings.retain(|string| !string.is_empty());
    if strings.len() > MAX_STOP_STRING_COUNT || strings.iter().any(|string| string.len() > MAX_STOP_STRING_BYTE_COUNT) {
        return Err(body.create_error("stop", &expected));
    }
    Ok(strings)
}
