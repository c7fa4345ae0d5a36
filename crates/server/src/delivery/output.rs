//! The output of a request in a form that belongs to no protocol.
//!
//! The output of token `i` is a function of the saved request and tokens `0..=i`, so every node renders the same one.

mod call_spreader;
mod echo;

use std::sync::Arc;

use caldera_engine::FinishReason;
use caldera_requests::{RequestSnapshot, RequestStatus, Token};
use caldera_text::{DecodingVersion, OutputDecoder, OutputDelta, OutputOptions, TextModel};

pub use self::call_spreader::CallSpreader;
use self::echo::EchoCursor;
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;
use crate::monitoring::trace::Timings;
use crate::parse::Endpoint;

pub struct OutputToken {
    pub index: u32,
    pub token: Token,
    pub delta: OutputDelta,
    /// The number of characters before this token's own text.
    pub text_offset: usize,
}

#[derive(Clone)]
pub enum StopCause {
    EndOfTurn,
    StopString(String),
    ToolCalls,
    Length,
}

impl StopCause {
    /// Returns OpenAI's `finish_reason`.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::EndOfTurn | Self::StopString(_) => "stop",
            Self::ToolCalls => "tool_calls",
            Self::Length => "length",
        }
    }
}

#[derive(Clone)]
pub struct OutputSummary {
    pub request: Arc<RequestView>,
    pub status: RequestStatus,
    /// `Some` for a completed request.
    pub stop_cause: Option<StopCause>,
    /// It includes reasoning, and excludes an echoed prompt.
    pub output_token_count: u32,
    pub reasoning_token_count: u32,
    pub cached_token_count: u32,
    /// `Some` for the call that created the request.
    pub timings: Option<Timings>,
    /// As in `RequestSnapshot`.
    pub may_have_lost_tokens: bool,
}

impl OutputSummary {
    /// Returns whether the context, and not the request's token limit, has caused a `StopCause::Length`.
    pub fn is_context_exhausted(&self) -> bool {
        Some(self.output_token_count) < self.request.presentation.max_token_count
    }
}

/// All tokens of a request up to some time.
pub struct Output {
    pub tokens: Vec<OutputToken>,
    pub summary: OutputSummary,
}

impl Output {
    pub fn from_snapshot(text_model: &Arc<TextModel>, snapshot: RequestSnapshot) -> Result<Self, ApiError> {
        let mut decoder = TokenDecoder::new(RequestView::new(text_model, &snapshot.info)?);
        let (mut spreader, mut status) = (CallSpreader::default(), snapshot.status);
        for (index, token) in (0..).zip(snapshot.tokens) {
            decoder.decode_into_spreader(token, &mut spreader);
            // The backend has recorded the last token that the stream had read, including those whose events it held.
            if status == (RequestStatus::Interrupted { last_delivered_index: index }) {
                status = RequestStatus::Interrupted { last_delivered_index: index - spreader.get_held_count() as i64 };
            }
        }
        spreader.release_tokens();
        let tokens = std::iter::from_fn(|| spreader.pop_token()).collect();
        let summary = decoder.create_summary(status, snapshot.cached_token_count);
        Ok(Self { tokens, summary: OutputSummary { may_have_lost_tokens: snapshot.may_have_lost_tokens, ..summary } })
    }
}

pub struct TokenDecoder {
    pub request: Arc<RequestView>,
    decoder: OutputDecoder,
    /// Decodes an echoed prompt whose text is not saved. Stop strings have no effect in it.
    echo_decoder: OutputDecoder,
    echo_cursor: EchoCursor,
    token_count: u32,
    reasoning_token_count: u32,
    character_count: usize,
}

impl TokenDecoder {
    pub fn new(request: Arc<RequestView>) -> Self {
        // `DecodingVersion::V1` had no echo.
        let echo_options = OutputOptions {
            version: request.output_options.version,
            stop_token_ids: request.output_options.stop_token_ids.clone(),
            ..OutputOptions::default()
        };
        Self {
            decoder: OutputDecoder::new(&request.text_model, &request.output_options),
            echo_decoder: OutputDecoder::new(&request.text_model, &echo_options),
            echo_cursor: EchoCursor::default(),
            request,
            token_count: 0,
            reasoning_token_count: 0,
            character_count: 0,
        }
    }

    /// Must be called for every token from index 0, in order.
    pub fn decode_token(&mut self, token: Token) -> OutputToken {
        let index = self.token_count;
        self.token_count += 1;
        let request = Arc::clone(&self.request);
        let echo = request.presentation.echo.as_ref().filter(|_| index == 0);
        let leading_token_ids = echo.iter().flat_map(|echo| &echo.leading_token_ids);
        let leading_text: String = leading_token_ids.map(|&token_id| self.echo_token(token_id, false)).collect();
        let (is_echo, is_last) = (index < request.get_forced_token_count(), token.finish.is_some());
        let earlier_character_count = self.decoder.get_character_count();
        let mut delta = match is_echo {
            true => OutputDelta { text: self.echo_token(token.id, is_last), ..OutputDelta::default() },
            false => self.decoder.push(token.id, is_last),
        };
        let text_offset = self.character_count + leading_text.chars().count();
        self.character_count = match !is_echo && request.output_options.version >= DecodingVersion::V3 {
            true => text_offset + self.decoder.get_character_count() - earlier_character_count,
            false => text_offset + delta.text.chars().count(),
        };
        delta.text.insert_str(0, &leading_text);
        if !delta.reasoning.is_empty() {
            self.reasoning_token_count = self.token_count;
        }
        OutputToken { index, token, delta, text_offset }
    }

    /// Like `decode_token`, for a stream. Only chats of `DecodingVersion::V3` or later have their calls moved.
    pub fn decode_into_spreader(&mut self, token: Token, spreader: &mut CallSpreader) {
        let output = self.decode_token(token);
        let RequestView { presentation, output_options, text_model, .. } = &*self.request;
        let may_move_calls = self.decoder.is_inside_call()
            && presentation.endpoint == Endpoint::ChatCompletions
            && output_options.version >= DecodingVersion::V3;
        let call_bytes = may_move_calls.then(|| text_model.get_token_bytes(output.token.id));
        spreader.push_token(output, call_bytes);
    }

    /// Returns the text of the next token of an echoed prompt. `is_last` says that the token ends the request.
    fn echo_token(&mut self, token_id: u32, is_last: bool) -> String {
        let RequestView { presentation, text_model, prompt_token_count, .. } = &*self.request;
        match presentation.echo.as_ref().and_then(|echo| echo.text.as_deref()) {
            Some(prompt) => self
                .echo_cursor
                .take_text(prompt, text_model.get_token_bytes(token_id), *prompt_token_count as usize)
                .into(),
            None => self.echo_decoder.push(token_id, is_last).text,
        }
    }

    pub fn create_summary(&self, status: RequestStatus, cached_token_count: u32) -> OutputSummary {
        let stop_cause = match status {
            RequestStatus::Completed(FinishReason::Length) => Some(StopCause::Length),
            RequestStatus::Completed(_) if self.decoder.get_tool_call_count() > 0 => Some(StopCause::ToolCalls),
            RequestStatus::Completed(_) => Some(
                self.decoder
                    .get_matched_stop_string()
                    .map_or(StopCause::EndOfTurn, |text| StopCause::StopString(text.into())),
            ),
            _ => None,
        };
        OutputSummary {
            request: Arc::clone(&self.request),
            status,
            stop_cause,
            output_token_count: self.token_count.saturating_sub(self.request.get_forced_token_count()),
            reasoning_token_count: self.reasoning_token_count,
            cached_token_count,
            timings: None,
            may_have_lost_tokens: false,
        }
    }
}
