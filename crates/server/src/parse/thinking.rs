//! The parameters by which clients of different servers turn reasoning on or off, and limit it.

use serde_json::{Map, Value};

use super::fields::Fields;
use super::sampling::parse_token_limit;
use super::{Chat, Endpoint};
use crate::error::ApiError;

/// The template variables that switch reasoning: Qwen's and GLM's, then DeepSeek's, Kimi's and Granite's.
const SWITCH_VARIABLES: [&str; 2] = ["enable_thinking", "thinking"];

/// Returns a chat that has only the template variables of `body`. `turn_effort` overrides its `output_config.effort`.
pub fn create_chat_with_variables(body: &Fields, turn_effort: Option<String>) -> Result<Chat, ApiError> {
    let mut template_variables = body.get_structured("chat_template_kwargs", "an object")?.unwrap_or_default();
    let output_effort = turn_effort.or(parse_output_effort(body)?);
    let thinking_off_parameter = apply_thinking_parameters(body, output_effort, &mut template_variables)?;
    Ok(Chat { template_variables, thinking_off_parameter, ..Chat::default() })
}

/// Takes the body or one of its messages.
pub fn parse_output_effort(object: &Fields) -> Result<Option<String>, ApiError> {
    object.get_object("output_config")?.map_or(Ok(None), |config| config.get_keyword("effort"))
}

/// Unlike a parameter, this is not refused if the template always starts reasoning.
pub fn disable_reasoning_by_default(variables: &mut Map<String, Value>) {
    for name in SWITCH_VARIABLES {
        variables.entry(name).or_insert(false.into());
    }
}

/// Returns whether `thinking.display` omits the reasoning.
pub fn parse_display(endpoint: Endpoint, body: &Fields) -> Result<bool, ApiError> {
    let Ok(Some(thinking)) = body.get_object("thinking") else { return Ok(false) };
    match thinking.get_keyword("display")?.as_deref() {
        Some("omitted") if endpoint == Endpoint::Messages => Ok(true),
        Some("omitted") => {
            Err(ApiError::unsupported_parameter("thinking.display", "send `omitted` only to /v1/messages"))
        }
        // The other values select a kind of summary, and a reply has its whole reasoning instead.
        _ => Ok(false),
    }
}

/// Accepts the names of vLLM, SGLang, llama.cpp, Anthropic and OpenRouter.
pub fn parse_reasoning_budget(body: &Fields) -> Result<Option<u32>, ApiError> {
    let mut budgets = Vec::new();
    for name in ["thinking_token_budget", "thinking_budget", "reasoning_budget"] {
        budgets.push((name, parse_token_limit(body, name, 0)?));
    }
    for (path, object_name, name) in
        [("thinking.budget_tokens", "thinking", "budget_tokens"), ("reasoning.max_tokens", "reasoning", "max_tokens")]
    {
        if let Ok(Some(object)) = body.get_object(object_name) {
            budgets.push((path, parse_token_limit(&object, name, 0)?));
        }
    }
    Ok(select_common_value(budgets)?.map(|(_, budget)| budget))
}

/// Sets the template's switches and `reasoning_effort`, except those that `variables` has. Returns the parameter that
/// turns reasoning off, if one does.
///
/// `chat_template_kwargs` takes precedence over the top-level switches, which take precedence over an effort.
fn apply_thinking_parameters(
    body: &Fields,
    output_effort: Option<String>,
    variables: &mut Map<String, Value>,
) -> Result<Option<&'static str>, ApiError> {
    let mut switches = vec![("enable_thinking", body.get("enable_thinking", "true or false")?)];
    let mut efforts = vec![("reasoning_effort", body.get_keyword("reasoning_effort")?)];
    switches.push(("thinking", parse_thinking(body)?));
    // Ollama's parameter is a switch or an effort.
    match body.get("think", "") {
        Ok(is_enabled) => switches.push(("think", is_enabled)),
        Err(_) => efforts.push(("think", body.get_keyword("think")?)),
    }
    // `check_context_edits` allows only edits that keep all reasoning.
    let management = body.get_object("context_management").unwrap_or_default();
    let edits = management.map_or(Ok(Vec::new()), |management| management.get_objects("edits", "an array of edits"))?;
    let mut keeps_reasoning = (!edits.is_empty()).then_some(true);
    if let Some(reasoning) = body.get_object("reasoning")? {
        keeps_reasoning = match reasoning.get_keyword("context")?.as_deref() {
            None | Some("auto") => keeps_reasoning,
            Some("all_turns") => Some(true),
            Some("current_turn") => Some(false),
            Some(_) => return Err(reasoning.create_error("context", "`auto`, `all_turns` or `current_turn`")),
        };
        if reasoning.get_flag("exclude")? {
            return Err(ApiError::unsupported_parameter("reasoning.exclude", "omit it or send false"));
        }
        switches.push(("reasoning.enabled", reasoning.get("enabled", "true or false")?));
        efforts.push(("reasoning.effort", reasoning.get_keyword("effort")?));
    }
    let (switch, effort) = (select_common_value(switches)?, select_common_value(efforts)?);
    let switch = (SWITCH_VARIABLES.iter().find_map(|&name| variables.get(name)?.as_bool()))
        .map(|is_enabled| ("chat_template_kwargs", is_enabled))
        .or(switch)
        .or(effort.as_ref().map(|(parameter, effort)| (*parameter, effort != "none")));
    // Anthropic's effort concerns the whole reply, and does not switch reasoning on.
    let efforts = effort.map(|(parameter, effort)| (parameter, Some(effort))).into_iter();
    let effort = select_common_value(efforts.chain([("output_config.effort", output_effort)]).collect())?;
    // Z.ai's parameter has the name of GLM's template variable.
    let thinking = body.get_object("thinking").unwrap_or_default();
    let clears_thinking = thinking.map_or(Ok(None), |thinking| thinking.get("clear_thinking", "true or false"))?;
    let clears_thinking = clears_thinking.or(keeps_reasoning.map(|is_kept| !is_kept));

    let other_values = (effort.map(|(_, effort)| ("reasoning_effort", Value::from(effort))).into_iter())
        .chain(clears_thinking.map(|is_cleared| ("clear_thinking", Value::Bool(is_cleared))))
        .chain(keeps_reasoning.map(|is_kept| ("preserve_thinking", Value::Bool(is_kept))));
    let switch_values =
        switch.into_iter().flat_map(|(_, is_enabled)| SWITCH_VARIABLES.map(|name| (name, is_enabled.into())));
    for (name, value) in switch_values.chain(other_values) {
        if variables.get(name).is_none_or(Value::is_null) {
            variables.insert(name.into(), value);
        }
    }
    Ok(switch.filter(|(_, is_enabled)| !is_enabled).map(|(parameter, _)| parameter))
}

/// Accepts a boolean, or the object of Anthropic, DeepSeek, Moonshot and Z.ai.
fn parse_thinking(body: &Fields) -> Result<Option<bool>, ApiError> {
    if let Ok(is_enabled) = body.get("thinking", "") {
        return Ok(is_enabled);
    }
    let Some(thinking) = body.get_object("thinking")? else { return Ok(None) };
    match thinking.get_keyword("type")?.as_deref() {
        Some("disabled") => Ok(Some(false)),
        Some("enabled" | "adaptive" | "between_tools") => Ok(Some(true)),
        _ => Err(thinking.create_error("type", "`enabled` or `disabled`")),
    }
}

/// Takes (parameter, value) for synonyms. Returns the first that is set, or an error if another contradicts it.
fn select_common_value<T: PartialEq>(
    synonyms: Vec<(&'static str, Option<T>)>,
) -> Result<Option<(&'static str, T)>, ApiError> {
    let mut values = synonyms.into_iter().filter_map(|(parameter, value)| Some((parameter, value?)));
    let Some((first_parameter, first_value)) = values.next() else { return Ok(None) };
    match values.find(|(_, value)| *value != first_value) {
        Some((parameter, _)) => {
            Err(ApiError::invalid_parameter(parameter, &format!("consistent with `{first_parameter}`")))
        }
        None => Ok(Some((first_parameter, first_value))),
    }
}
