//! Validates the body of a request for any of the APIs, and converts it to one neutral form.
//!
//! Conversations become OpenAI's chat messages, which the text crate validates.

mod anthropic;
mod cache;
mod content;
mod delivery;
mod fields;
mod images;
mod labels;
mod messages;
mod omitted_tools;
mod openai;
mod responses;
mod responses_tools;
mod sampling;
#[cfg(test)]
mod tests;
mod text_files;
mod thinking;
mod tool_results;
mod verdicts;

use std::collections::BTreeMap;

use axum::http::HeaderMap;
use caldera_grammar::{OutputRules, ToolChoice};
use caldera_sampling::SamplingParameters;
use caldera_text::{SamplingDefaults, TextModel};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

pub use self::cache::{CacheParameters, parse_duration_s};
pub use self::content::OMITTED_ATTACHMENTS_HEADER;
pub use self::delivery::Delivery;
pub use self::fields::Fields;
use self::fields::{list_rounded_integers, replace_unpaired_surrogates};
use self::images::resolve_images;
pub use self::images::{
    check_image_totals, describe_image_error, estimate_image_bytes, list_inline_images, omit_images, open_image,
    supersede_images,
};
pub use self::messages::join_user_messages;
pub use self::omitted_tools::{OMITTED_TOOLS_HEADER, OmittedTools};
pub use self::responses::{ResponsesParameters, check_included_data};
use crate::error::ApiError;
use crate::submission::schema_note::SchemaNote;

/// The names are saved with requests, and the positions enter the hashes of idempotency keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    Completions,
    ChatCompletions,
    Responses,
    Messages,
    Compaction,
}

impl Endpoint {
    pub const ALL: [Self; 5] =
        [Self::Completions, Self::ChatCompletions, Self::Responses, Self::Messages, Self::Compaction];

    pub fn get_path(self) -> &'static str {
        match self {
            Self::Completions => "/v1/completions",
            Self::ChatCompletions => "/v1/chat/completions",
            Self::Responses => "/v1/responses",
            Self::Messages => "/v1/messages",
            Self::Compaction => "/v1/responses/compact",
        }
    }

    pub fn get_prompt_parameter(self) -> &'static str {
        match self {
            Self::Completions => "prompt",
            Self::ChatCompletions | Self::Messages => "messages",
            Self::Responses | Self::Compaction => "input",
        }
    }

    pub fn get_schema_parameter(self) -> &'static str {
        match self {
            Self::Completions | Self::ChatCompletions => "response_format",
            Self::Responses | Self::Compaction => "text.format",
            Self::Messages => "output_config.format",
        }
    }
}

#[derive(Clone, PartialEq)]
pub enum Prompt {
    Text { text: String, adds_special_tokens: bool },
    TokenIds(Vec<u32>),
    Chat(Chat),
}

#[derive(Clone, Default, PartialEq)]
pub struct Chat {
    pub messages: Vec<Value>,
    pub tools: Vec<Value>,
    /// As in `ChatInput`.
    pub inline_tool_count: usize,
    /// This many of the last `tools` are in no part of the prompt. They only give the types of a call's arguments.
    pub unloaded_tool_count: usize,
    /// No call is requested. The tools stay in the prompt, so that its cached prefix stays valid, unless the template has none.
    pub has_optional_tools: bool,
    /// As in `ChatInput`.
    pub always_parses_calls: bool,
    pub template_variables: Map<String, Value>,
    pub adds_special_tokens: Option<bool>,
    /// The parameter that turns reasoning off, if one does.
    pub thinking_off_parameter: Option<&'static str>,
    pub continues_final_message: bool,
    /// It is in the prompt of this turn only, and never in a saved conversation.
    pub schema_note: Option<SchemaNote>,
}

#[derive(PartialEq)]
pub struct CompletionRequest {
    /// Only a plain completion has more than one.
    pub prompts: Vec<Prompt>,
    pub choices_per_prompt: u32,
    /// Its seed is 0 if `has_seed` is false.
    pub sampling: SamplingParameters,
    pub has_seed: bool,
    /// 0 only for an echo with log-probabilities.
    pub max_token_count: Option<u32>,
    pub stop_strings: Vec<String>,
    pub stop_token_ids: Vec<u32>,
    pub rules: OutputRules,
    pub echoes_prompt: bool,
    pub ignores_eos: bool,
    pub is_background: bool,
    pub is_batch: bool,
    pub is_streamed: bool,
    /// `false` shortens the retention.
    pub is_stored: bool,
    pub includes_usage: bool,
    /// As in `ResumePoint`.
    pub resubmits_failed_streams: bool,
    /// Thinking blocks have their text only in their signature.
    pub omits_reasoning: bool,
    pub labels: BTreeMap<String, String>,
    pub cache: CacheParameters,
    pub omitted_tools: OmittedTools,
    pub responses_parameters: Option<ResponsesParameters>,
}

impl CompletionRequest {
    /// Returns the messages of a conversation, or none.
    pub fn get_messages(&self) -> &[Value] {
        if let [Prompt::Chat(chat)] = &self.prompts[..] { &chat.messages } else { &[] }
    }

    /// Follows the parsing of the prompts and of `tool_choice`.
    fn set_output_format(&mut self, (json_schema, description): openai::OutputFormat) {
        self.rules.json_schema = json_schema;
        if let [Prompt::Chat(chat)] = &mut self.prompts[..] {
            chat.schema_note = SchemaNote::from_rules(&self.rules, !chat.tools.is_empty(), description);
        }
    }

    /// Returns the response headers that report input which the prompt lacks.
    pub fn create_omission_headers(&self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        if let Some(value) = self.omitted_tools.create_header_value() {
            headers.insert(OMITTED_TOOLS_HEADER, value);
        }
        if let [Prompt::Chat(chat)] = &self.prompts[..]
            && let attachment_count @ 1.. = content::count_omitted_attachments(&chat.messages)
        {
            headers.insert(OMITTED_ATTACHMENTS_HEADER, attachment_count.into());
        }
        headers
    }
}

/// Parses a body for a model without an image encoder. `defaults` has the values of omitted sampling parameters.
pub fn parse_request(
    endpoint: Endpoint,
    body: &[u8],
    defaults: &SamplingDefaults,
) -> Result<CompletionRequest, ApiError> {
    parse_body(endpoint, body, defaults, None)
}

/// Like `parse_request`, with the defaults of `text_model`, and with images if it reads them.
pub fn parse_model_request(
    endpoint: Endpoint,
    body: &[u8],
    text_model: &TextModel,
) -> Result<CompletionRequest, ApiError> {
    parse_body(endpoint, body, text_model.get_sampling_defaults(), Some(text_model))
}

fn parse_body(
    endpoint: Endpoint,
    body: &[u8],
    defaults: &SamplingDefaults,
    text_model: Option<&TextModel>,
) -> Result<CompletionRequest, ApiError> {
    // A client that cuts a tool's output inside an emoji would otherwise be refused in every later turn.
    let json = if endpoint == Endpoint::Completions { body.into() } else { replace_unpaired_surrogates(body) };
    let body = Fields::parse_body(&json)?;
    verdicts::check_parameters(endpoint, &body)?;
    // A group has one model, and every name selects it.
    body.get_string("model")?;
    let (sampling, has_seed) = sampling::parse_sampling(&body, defaults)?;
    let mut request = CompletionRequest {
        prompts: Vec::new(),
        choices_per_prompt: 1,
        sampling,
        has_seed,
        max_token_count: None,
        stop_strings: sampling::parse_stop_strings(
            &body,
            if endpoint == Endpoint::Messages { "stop_sequences" } else { "stop" },
        )?,
        stop_token_ids: sampling::parse_stop_token_ids(&body)?,
        rules: OutputRules { reasoning_budget: thinking::parse_reasoning_budget(&body)?, ..OutputRules::default() },
        echoes_prompt: false,
        ignores_eos: body.get_flag("ignore_eos")?,
        is_background: body.get_flag("background")?,
        is_batch: selects_batch_class(&body)?,
        is_streamed: body.get_flag("stream")?,
        is_stored: body.get("store", "true or false")?.unwrap_or(true),
        includes_usage: body
            .get_object("stream_options")?
            .map_or(Ok(false), |options| options.get_flag("include_usage"))?,
        resubmits_failed_streams: delivery::is_agent_call(endpoint, &body),
        omits_reasoning: thinking::parse_display(endpoint, &body)?,
        labels: labels::parse_labels(&body, endpoint)?,
        cache: CacheParameters::parse_body(endpoint, &body, &json)?,
        omitted_tools: OmittedTools::default(),
        responses_parameters: None,
    };
    match endpoint {
        Endpoint::Completions => openai::parse_completion(&body, &mut request),
        Endpoint::ChatCompletions => openai::parse_chat_completion(&body, &mut request),
        Endpoint::Responses => responses::parse_response_request(&body, &mut request),
        Endpoint::Compaction => responses::parse_compaction_request(&body, &mut request),
        Endpoint::Messages => anthropic::parse_message_request(&body, &mut request),
    }?;
    if let [Prompt::Chat(chat)] = &mut request.prompts[..] {
        resolve_images(&mut chat.messages, text_model)?;
    }
    anthropic::check_context_edits(&body)?;
    verdicts::check_nested_members(endpoint, &body)?;
    if let [Prompt::Chat(chat)] = &mut request.prompts[..] {
        chat.has_optional_tools = request.rules.tool_choice == ToolChoice::None || endpoint == Endpoint::Compaction;
        chat.always_parses_calls = endpoint == Endpoint::Compaction;
    }
    if request.rules.needs_compilation(request.get_tools()) {
        request.rules.rounded_integers = list_rounded_integers(&json);
    }
    Ok(request)
}

/// OpenAI's slow tier is `flex`, and in vLLM a greater `priority` is served later. No value raises a request's class.
fn selects_batch_class(body: &Fields) -> Result<bool, ApiError> {
    let priority = body.get_integer("priority", i64::MIN.into()..=i64::MAX.into())?;
    Ok(matches!(body.get_keyword("service_tier")?.as_deref(), Some("flex" | "batch")) || priority > Some(0))
}

/// Reads only what determines the prompt, from the body of a completion or a chat completion.
pub fn extract_prompt(body: &[u8], text_model: &TextModel) -> Result<Prompt, ApiError> {
    let body = Fields::parse_body(body)?;
    if body.get_raw("prompt")?.is_none() {
        let (json_schema, description) = openai::parse_response_format(&body)?;
        let mut rules = OutputRules { json_schema, ..OutputRules::default() };
        openai::parse_tool_rules(&body, false, &mut rules)?;
        let has_optional_tools = rules.tool_choice == ToolChoice::None;
        let mut chat = Chat { has_optional_tools, ..openai::parse_chat(&body, &mut OmittedTools::default())? };
        chat.schema_note = SchemaNote::from_rules(&rules, !chat.tools.is_empty(), description);
        resolve_images(&mut chat.messages, Some(text_model))?;
        check_image_totals(&chat.messages)?;
        verdicts::check_nested_members(Endpoint::ChatCompletions, &body)?;
        return Ok(Prompt::Chat(chat));
    }
    let [prompt] = openai::parse_prompts(&body)?.try_into().map_err(|_| body.create_error("prompt", "one prompt"))?;
    Ok(prompt)
}
