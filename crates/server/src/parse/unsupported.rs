//! Parameters of other servers that would change the result. Each is accepted only with a value that has no effect.

use serde_json::Value;

use super::Endpoint;
use super::fields::Fields;
use crate::error::ApiError;

/// (name, the JSON values that have no effect).
pub const UNSUPPORTED_PARAMETERS: &[(&str, &[&str])] = &[
    // OpenAI
    ("best_of", &["1"]),
    ("suffix", &["\"\""]),
    ("functions", &["[]"]),
    ("function_call", &["\"none\"", "\"auto\""]),
    ("modalities", &[r#"["text"]"#]),
    ("audio", &[]),
    ("web_search_options", &[]),
    ("verbosity", &["\"medium\""]),
    ("conversation", &[]),
    // Anthropic
    ("mcp_servers", &["[]"]),
    ("container", &[]),
    // vLLM and SGLang
    ("length_penalty", &["1"]),
    ("use_beam_search", &["false"]),
    ("stop_token_ids", &["[]"]),
    ("allowed_token_ids", &[]),
    ("bad_words", &["[]"]),
    ("include_stop_str_in_output", &["false"]),
    ("skip_special_tokens", &["true"]),
    ("truncate_prompt_tokens", &[]),
    ("prompt_logprobs", &[]),
    ("chat_template", &[]),
    ("documents", &["[]"]),
    ("guided_json", &[]),
    ("guided_regex", &[]),
    ("guided_choice", &[]),
    ("guided_grammar", &[]),
    ("structured_outputs", &[]),
    ("regex", &[]),
    ("ebnf", &[]),
    ("structural_tag", &[]),
    ("stop_regex", &["[]"]),
    ("no_stop_trim", &["false"]),
    ("min_new_tokens", &["0"]),
    ("sampling_params", &["{}"]),
    ("logits_processors", &["[]"]),
    ("custom_logit_processor", &[]),
    ("lora_path", &[]),
    ("prompt_embeds", &[]),
    ("input_ids", &[]),
    ("return_tokens_as_token_ids", &["false"]),
    ("vllm_xargs", &["{}"]),
    ("include_reasoning", &["true"]),
    ("separate_reasoning", &["true"]),
    ("chat_template_args", &["{}"]),
    // Transformers
    ("do_sample", &["true"]),
    ("num_beams", &["1"]),
    ("num_return_sequences", &["1"]),
    ("no_repeat_ngram_size", &["0"]),
    // An argument of the OpenAI SDKs whose members belong at the top level
    ("extra_body", &["{}"]),
    // llama.cpp and Ollama
    ("typical_p", &["1"]),
    ("tfs_z", &["1"]),
    ("top_a", &["0"]),
    ("mirostat", &["0"]),
    ("dry_multiplier", &["0"]),
    ("xtc_probability", &["0"]),
    ("dynatemp_range", &["0"]),
    ("n_predict", &["-1"]),
    ("max_new_tokens", &[]),
    ("grammar", &["\"\""]),
    ("json_schema", &[]),
    ("lora", &["[]"]),
    ("top_n_sigma", &["-1", "0"]),
    ("n_probs", &["0"]),
    ("n_cmpl", &["1"]),
    ("reasoning_format", &["\"auto\"", "\"deepseek\"", "\"parsed\""]),
    ("num_predict", &["-1"]),
    ("format", &["\"\""]),
    ("options", &["{}"]),
];

/// (name, the JSON values that have no effect, the endpoints that support it).
const ENDPOINT_PARAMETERS: &[(&str, &[&str], &[Endpoint])] = {
    use Endpoint::*;
    &[
        ("n", &["1"], &[Completions, ChatCompletions]),
        ("response_format", &[r#"{"type":"text"}"#], &[Completions, ChatCompletions]),
        ("logprobs", &["false"], &[Completions, ChatCompletions]),
        ("top_logprobs", &["0"], &[Completions, ChatCompletions]),
        ("max_completion_tokens", &[], &[Completions, ChatCompletions]),
        ("max_tokens", &[], &[Completions, ChatCompletions, Messages]),
        ("stop", &["[]"], &[Completions, ChatCompletions, Responses]),
        ("echo", &["false"], &[Completions]),
        ("add_generation_prompt", &["true"], &[ChatCompletions]),
        ("continue_final_message", &["false"], &[ChatCompletions]),
        ("max_output_tokens", &[], &[Responses, Compaction]),
        ("instructions", &["\"\""], &[Responses, Compaction]),
        ("previous_response_id", &[], &[Responses, Compaction]),
        ("prompt", &["\"\""], &[Completions]),
        ("messages", &["[]"], &[ChatCompletions, Messages]),
        ("input", &["[]", "\"\""], &[Responses, Compaction]),
        ("tools", &["[]"], &[ChatCompletions, Responses, Compaction, Messages]),
        ("system", &["\"\""], &[Messages]),
        ("stop_sequences", &["[]"], &[Messages]),
    ]
};

pub fn refuse_unsupported_parameters(endpoint: Endpoint, body: &Fields) -> Result<(), ApiError> {
    let foreign_parameters = ENDPOINT_PARAMETERS.iter().filter(|(.., endpoints)| !endpoints.contains(&endpoint));
    let foreign_parameters = foreign_parameters.map(|&(name, neutral_values, _)| (name, neutral_values));
    for (name, neutral_values) in UNSUPPORTED_PARAMETERS.iter().copied().chain(foreign_parameters) {
        let Some(value) = body.get_structured::<Value>(name, "omitted")? else { continue };
        let is_equal = |neutral: Value| neutral == value || neutral.as_f64().is_some_and(|n| Some(n) == value.as_f64());
        if !neutral_values.iter().filter_map(|neutral| neutral.parse().ok()).any(is_equal) {
            let hint = neutral_values.first().map_or("omit it".into(), |neutral| format!("omit it or send {neutral}"));
            return Err(ApiError::unsupported_parameter(name, &hint));
        }
    }
    Ok(())
}
