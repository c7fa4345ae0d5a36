//! Errors in the shape that OpenAI clients expect. No message holds client data.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use caldera_engine::Refusal;
use caldera_requests::{RequestError, RequestId};
use caldera_text::TextError;
use serde_json::{Value, json};

/// The official SDKs retry twice by default, and a group re-forms within about 3 s.
const UNAVAILABLE_RETRY_AFTER_S: u32 = 2;
const CAPACITY_RETRY_AFTER_S: u32 = 1;
/// The only error with status 429 that no retry can avoid.
pub const TOO_MANY_CHOICES_CODE: &str = "too_many_choices";
/// A retry with the same `Idempotency-Key` gets this error again, and saves nothing.
pub const CHOICE_NOT_FOUND_CODE: &str = "choice_not_found";
/// The `type` of a 4xx error without a more specific one.
const INVALID_REQUEST_TYPE: &str = "invalid_request_error";
pub const REQUEST_ID_HEADER: &str = "x-request-id";

/// The last output that a client has, and after which it resumes.
#[derive(Clone, Copy, Debug)]
pub enum DeliveredPosition {
    TokenIndex(i64),
    /// Of a Responses event whose token index is unknown, because no group serves or a crash has lost the token.
    SequenceNumber(u64),
}

#[derive(Clone, Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub code: &'static str,
    pub message: String,
    pub parameter: Option<String>,
    /// For an acknowledged request: its ID and its last delivered output.
    pub position: Option<(RequestId, DeliveredPosition)>,
    /// For an acknowledged call with several choices: the ID of each, by index.
    pub choice_ids: Option<Box<[RequestId]>>,
    /// As in `RequestSnapshot`.
    pub may_have_lost_tokens: bool,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Into<String>) -> Self {
        Self {
            status,
            code,
            message: message.into(),
            parameter: None,
            position: None,
            choice_ids: None,
            may_have_lost_tokens: false,
        }
    }

    /// Returns the error with which a saved request has ended.
    pub fn from_failure(error: RequestError, may_have_lost_tokens: bool) -> Self {
        let mut error = Self { may_have_lost_tokens, ..error.into() };
        if may_have_lost_tokens {
            error.message += "; after a crash, the saved output may lack its last delivered tokens";
        }
        error
    }

    pub fn invalid_body(code: &'static str, message: String) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn invalid_parameter(name: &str, expected: &str) -> Self {
        Self::invalid_body("invalid_parameter", format!("`{name}` must be {expected}")).with_parameter(name)
    }

    pub fn unsupported_parameter(name: &str, hint: &str) -> Self {
        let message = format!("this value of `{name}` is not supported; {hint}");
        Self::invalid_body("unsupported_parameter", message).with_parameter(name)
    }

    pub fn internal(message: &str) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal_error", message)
    }

    pub fn with_parameter(self, name: &str) -> Self {
        Self { parameter: Some(name.into()), ..self }
    }

    /// The message repeats both values, because gateways forward only the message.
    pub fn with_position(self, id: RequestId, last_delivered_index: i64) -> Self {
        let message = format!("{} (request {id}, last delivered index {last_delivered_index})", self.message);
        Self { position: Some((id, DeliveredPosition::TokenIndex(last_delivered_index))), message, ..self }
    }

    /// `with_position` for an event whose token index is unknown. A lower bound would make a resume repeat tokens.
    pub fn with_sequence_number(self, id: RequestId, sequence_number: u64) -> Self {
        let advice = if self.is_retryable() { ", so repeat this call" } else { "" };
        let message = format!(
            "{} (request {id}, last sequence number {sequence_number}; the token index of that event is unknown{advice})",
            self.message
        );
        Self { position: Some((id, DeliveredPosition::SequenceNumber(sequence_number))), message, ..self }
    }

    /// `ids` has one element for each choice of the call.
    pub fn with_choice_ids(self, ids: &[RequestId]) -> Self {
        Self { choice_ids: (ids.len() > 1).then(|| ids.into()), ..self }
    }

    fn get_retry_after_s(&self) -> Option<u32> {
        match self.status {
            _ if self.code == TOO_MANY_CHOICES_CODE => None,
            StatusCode::SERVICE_UNAVAILABLE => Some(UNAVAILABLE_RETRY_AFTER_S),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT => Some(CAPACITY_RETRY_AFTER_S),
            _ => None,
        }
    }

    pub fn is_retryable(&self) -> bool {
        self.get_retry_after_s().is_some()
    }

    /// Returns the error as a submission or a stream reports it: with status 410 instead of 404, 409 or 500, if it concerns
    /// a saved request. LiteLLM ignores `x-should-retry`, repeats a call after 409 or 500, and refuses all calls after 404.
    pub fn prevent_resubmission(self) -> Self {
        let is_misread =
            matches!(self.status, StatusCode::NOT_FOUND | StatusCode::CONFLICT | StatusCode::INTERNAL_SERVER_ERROR);
        let is_final = is_misread && self.position.is_some() && self.code != CHOICE_NOT_FOUND_CODE;
        if is_final { Self { status: StatusCode::GONE, ..self } } else { self }
    }

    /// Starts the message with `INVALID_REQUEST_TYPE`, if that is the error's type. LiteLLM reads only the message of a chat's
    /// error event, and repeats the call unless it finds that string.
    pub fn with_type_in_message(self) -> Self {
        match self.get_type() {
            INVALID_REQUEST_TYPE => Self { message: format!("{INVALID_REQUEST_TYPE}: {}", self.message), ..self },
            _ => self,
        }
    }

    fn get_type(&self) -> &'static str {
        match self.status {
            StatusCode::UNAUTHORIZED => "authentication_error",
            StatusCode::FORBIDDEN => "permission_error",
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_server_error() => "server_error",
            _ => INVALID_REQUEST_TYPE,
        }
    }

    /// Returns the value of the `error` member.
    pub fn to_json(&self) -> Value {
        let mut error = json!({
            "message": self.message,
            "type": self.get_type(),
            "code": self.code,
            "param": self.parameter,
            "retryable": self.is_retryable(),
        });
        if let Some((id, position)) = self.position {
            error["request_id"] = id.to_string().into();
            match position {
                DeliveredPosition::TokenIndex(index) => error["last_delivered_index"] = index.into(),
                DeliveredPosition::SequenceNumber(number) => error["last_sequence_number"] = number.into(),
            }
        }
        if self.may_have_lost_tokens {
            error["may_have_lost_tokens"] = true.into();
        }
        if let Some(ids) = &self.choice_ids {
            error["choice_request_ids"] = ids.iter().map(RequestId::to_string).collect();
        }
        error
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        use RequestError::*;
        let (status, parameter) = match &error {
            Unavailable | Draining | DiskFull { .. } => (StatusCode::SERVICE_UNAVAILABLE, None),
            NotFound | Deleted => (StatusCode::NOT_FOUND, None),
            DeletedKey => (StatusCode::GONE, Some("Idempotency-Key")),
            Refused(Refusal::QueueFull { .. }) | MemoryFull | DiskShareExceeded => {
                (StatusCode::TOO_MANY_REQUESTS, None)
            }
            Refused(Refusal::NonFiniteValue) | CrashedGroup { .. } | Diverged { .. } => {
                (StatusCode::INTERNAL_SERVER_ERROR, None)
            }
            Refused(Refusal::AlreadyFinished) => (StatusCode::BAD_REQUEST, Some("max_tokens")),
            Refused(Refusal::ConstraintFailed) => (StatusCode::BAD_REQUEST, None),
            Refused(_) => (StatusCode::BAD_REQUEST, Some("prompt")),
            IdempotencyConflict => (StatusCode::CONFLICT, Some("Idempotency-Key")),
            Cancelled | ModelChanged => (StatusCode::CONFLICT, None),
        };
        // Clients recognize an overflow by these words, and shorten their history.
        let message = match error {
            Refused(Refusal::ContextLengthExceeded { prompt_token_count, context_length }) => format!(
                "prompt is too long: {prompt_token_count} tokens > {} maximum; the maximum context length of {context_length} includes the output",
                context_length - 1
            ),
            Refused(Refusal::KvCapacityExceeded { .. }) => format!("prompt is too long: {error}"),
            _ => error.to_string(),
        };
        Self { parameter: parameter.map(String::from), ..Self::new(status, error.get_code(), message) }
    }
}

impl From<TextError> for ApiError {
    fn from(error: TextError) -> Self {
        let code = match error {
            TextError::TemplateUnavailable(_) | TextError::TemplateFailed(_) | TextError::AmbiguousSwitch { .. } => {
                "chat_template_error"
            }
            TextError::TextTooLarge { .. } => {
                return Self::new(StatusCode::PAYLOAD_TOO_LARGE, "call_too_large", error.to_string());
            }
            _ => "invalid_parameter",
        };
        Self::invalid_body(code, error.to_string()).with_parameter(error.get_parameter())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({"error": self.to_json()}))).into_response();
        let headers = response.headers_mut();
        match self.get_retry_after_s() {
            Some(delay_s) => headers.insert(RETRY_AFTER, delay_s.into()),
            // Without this header the official SDKs retry 409 and 500.
            None => headers.insert("x-should-retry", HeaderValue::from_static("false")),
        };
        if self.status == StatusCode::UNAUTHORIZED {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some((id, _)) = self.position {
            headers.extend(create_id_headers(self.choice_ids.as_ref().map_or(id, |ids| ids[0])));
        }
        // An API with another shape of errors renders it again.
        response.extensions_mut().insert(self);
        response
    }
}

/// The second name is the one that Anthropic's SDKs read.
pub fn create_id_headers(id: RequestId) -> [(HeaderName, HeaderValue); 2] {
    let value = HeaderValue::try_from(id.to_string()).expect("a request ID is ASCII");
    [REQUEST_ID_HEADER, "request-id"].map(|name| (HeaderName::from_static(name), value.clone()))
}
