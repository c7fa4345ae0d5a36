//! The parameters that select tokens and end the output. All APIs use OpenAI's and vLLM's names for them.

use std::collections::BTreeMap;

use caldera_sampling::SamplingParameters;
use caldera_text::SamplingDefaults;

use super::fields::Fields;
use crate::error::ApiError;
use crate::limits::{MAX_LOGIT_BIAS_COUNT, MAX_STOP_STRING_BYTE_COUNT, MAX_STOP_STRING_COUNT, MAX_STOP_TOKEN_COUNT};

/// Returns the parameters, without log-probabilities, and whether the request has a seed.
pub fn parse_sampling(body: &Fields, defaults: &SamplingDefaults) -> Result<(SamplingParameters, bool), ApiError> {
    let get_number = |name, range, default: Option<f64>, api_default| {
        body.get_number(name, range).map(|number| number.or(default.map(|number| number as f32)).unwrap_or(api_default))
    };
    // Other servers read -1 as "a random seed".
    let seed = body.get_integer("seed", i64::MIN.into()..=u64::MAX.into())?.filter(|&seed| seed != -1);
    // The second name is llama.cpp's and Ollama's.
    let penalty_name = if body.get_raw("repeat_penalty")?.is_some() { "repeat_penalty" } else { "repetition_penalty" };
    let parameters = SamplingParameters {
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
        repetition_penalty: get_number(penalty_name, 0.1..=10.0, defaults.repetition_penalty, 1.0)?,
        logit_bias: parse_logit_bias(body)?,
        min_token_count: body.get_integer("min_tokens", 0..=u32::MAX.into())?.unwrap_or(0) as u32,
        top_logprob_count: None,
        forced_token_ids: Vec::new(),
    };
    Ok((parameters, seed.is_some()))
}

/// Other servers read -1 as "no limit".
pub fn parse_token_limit(body: &Fields, name: &str, min_count: u32) -> Result<Option<u32>, ApiError> {
    match body.get_integer(name, -1..=-1) {
        Ok(_) => Ok(None),
        Err(_) => Ok(body.get_integer(name, min_count.into()..=u32::MAX.into())?.map(|count| count as u32)),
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

pub fn parse_stop_token_ids(body: &Fields) -> Result<Vec<u32>, ApiError> {
    let expected = format!("an array of at most {MAX_STOP_TOKEN_COUNT} token IDs");
    let token_ids: Vec<u32> = body.get_structured("stop_token_ids", &expected)?.unwrap_or_default();
    if token_ids.len() > MAX_STOP_TOKEN_COUNT {
        return Err(body.create_error("stop_token_ids", &expected));
    }
    Ok(token_ids)
}

pub fn parse_stop_strings(body: &Fields, name: &str) -> Result<Vec<String>, ApiError> {
    let expected = format!(
        "a string or an array of at most {MAX_STOP_STRING_COUNT} strings, each of at most {MAX_STOP_STRING_BYTE_COUNT} bytes"
    );
    let mut strings: Vec<String> = match body.get_string(name) {
        Ok(string) => string.into_iter().collect(),
        Err(_) => body.get_structured(name, &expected)?.unwrap_or_default(),
    };
    // Forms send an empty string for a blank field.
    strings.retain(|string| !string.is_empty());
    if strings.len() > MAX_STOP_STRING_COUNT || strings.iter().any(|string| string.len() > MAX_STOP_STRING_BYTE_COUNT) {
        return Err(body.create_error(name, &expected));
    }
    Ok(strings)
}
