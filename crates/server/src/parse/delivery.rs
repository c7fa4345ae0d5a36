//! The parameters that a retry needs to join a saved call, even if this version refuses the rest of its body.

use super::cache::is_claude_code_user_id;
use super::fields::Fields;
use super::openai::{parse_choices_per_prompt, parse_prompts};
use super::{CompletionRequest, Endpoint};
use crate::error::ApiError;

pub struct Delivery {
    pub is_streamed: bool,
    pub is_background: bool,
    pub choice_count: usize,
    /// As in `ResumePoint`.
    pub resubmits_failed_streams: bool,
}

impl Delivery {
    pub fn from_request(request: &CompletionRequest) -> Self {
        let choice_count = request.prompts.len() * request.choices_per_prompt as usize;
        Self {
            is_streamed: request.is_streamed,
            is_background: request.is_background,
            choice_count,
            resubmits_failed_streams: request.resubmits_failed_streams,
        }
    }

    pub fn parse_body(endpoint: Endpoint, body: &[u8]) -> Result<Self, ApiError> {
        let body = Fields::parse_body(body)?;
        let count_choices =
            |prompt_count| parse_choices_per_prompt(&body, prompt_count).map(|count| prompt_count * count as usize);
        let choice_count = match endpoint {
            Endpoint::Completions => count_choices(parse_prompts(&body)?.len())?,
            Endpoint::ChatCompletions => count_choices(1)?,
            _ => 1,
        };
        Ok(Self {
            is_streamed: body.get_flag("stream")?,
            is_background: body.get_flag("background")?,
            choice_count,
            resubmits_failed_streams: is_agent_call(endpoint, &body),
        })
    }
}

/// Recognizes Claude Code and Codex CLI by the body, because gateways replace the headers.
pub fn is_agent_call(endpoint: Endpoint, body: &Fields) -> bool {
    let get_user_id = || body.get_object("metadata").ok()??.get_string("user_id").ok()?;
    match endpoint {
        Endpoint::Messages => get_user_id().is_some_and(|id| is_claude_code_user_id(&id)),
        Endpoint::Responses | Endpoint::Compaction => matches!(body.get_raw("client_metadata"), Ok(Some(_))),
        Endpoint::Completions | Endpoint::ChatCompletions => false,
    }
}
