//! Reads the position after which a call resumes a stream, and adds it to a refusal of that call.

use std::fmt;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use caldera_requests::RequestId;

use crate::access::get_identifier;
use crate::codec::ResumePoint;
use crate::delivery::stream::FINAL_EVENT_ID;
use crate::error::ApiError;
use crate::parse::check_included_data;

pub const STREAM_ROUTE: &str = "/v1/requests/{id}/stream";
pub const RESPONSE_ROUTE: &str = "/v1/responses/{id}";

pub type Parameters = Query<Vec<(String, String)>>;

/// Reads -1 as "before the first".
fn parse_position<T: std::str::FromStr>(name: &str, text: &str) -> Result<Option<T>, ApiError> {
    match text.trim() {
        "-1" => Ok(None),
        text => text.parse().map(Some).map_err(|_| ApiError::invalid_parameter(name, "an integer of at least -1")),
    }
}

/// The position of an event in the stream of one request. Its text is `INDEX`, or `INDEX:COUNT` if `later_event_count` is not 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId {
    /// Of the last token whose events are complete.
    pub token_index: Option<u32>,
    /// The events since those of that token, without heartbeats and errors.
    pub later_event_count: u32,
}

impl EventId {
    fn parse_parameter(name: &str, text: &str) -> Result<Self, ApiError> {
        let (index, count) = text.trim().split_once(':').unwrap_or((text, "0"));
        let create_error = |_| ApiError::invalid_parameter(name, "a token index or an event ID");
        Ok(Self { token_index: parse_position(name, index)?, later_event_count: count.parse().map_err(create_error)? })
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let index = self.token_index.map_or(-1, i64::from);
        match self.later_event_count {
            0 => write!(formatter, "{index}"),
            count => write!(formatter, "{index}:{count}"),
        }
    }
}

/// Parses a call of `STREAM_ROUTE`. Returns `None` if the client has the final event.
pub fn parse_index_resume(query: &[(String, String)], headers: &HeaderMap) -> Result<Option<ResumePoint>, ApiError> {
    // Ignoring a misspelled parameter would deliver indexes twice.
    let mut last_id = match query {
        [] => EventId::default(),
        [(name, text)] if name == "starting_after" => EventId::parse_parameter(name, text)?,
        _ => return Err(ApiError::invalid_parameter("starting_after", "the only query parameter")),
    };
    match get_identifier(headers, "Last-Event-ID")?.as_deref() {
        Some(FINAL_EVENT_ID) => return Ok(None),
        Some(text) => last_id = last_id.max(EventId::parse_parameter("Last-Event-ID", text)?),
        None => {}
    }
    let EventId { token_index, later_event_count } = last_id;
    Ok(Some(ResumePoint { token_index, later_event_count, ..ResumePoint::default() }))
}

/// Parses a read of `RESPONSE_ROUTE`. Returns `None` without `stream=true`.
pub fn parse_response_resume(query: &[(String, String)]) -> Result<Option<ResumePoint>, ApiError> {
    let (mut is_streamed, mut resume_point) = (false, ResumePoint::default());
    for (name, value) in query {
        match name.as_str() {
            "stream" => is_streamed = value.eq_ignore_ascii_case("true"),
            "starting_after" => resume_point.sequence_number = parse_position(name, value)?,
            _ if name.starts_with("include") => check_included_data(value)?,
            _ => return Err(ApiError::invalid_parameter("query", "made of `stream` and `starting_after`")),
        }
    }
    Ok(is_streamed.then_some(resume_point))
}

/// The request and position that the client states. Repeating them reveals nothing about saved requests.
pub struct ResumeCall {
    id: RequestId,
    resume_point: ResumePoint,
}

impl ResumeCall {
    /// Returns `None` unless the call is a well-formed resume.
    pub async fn from_parts(route: &str, parts: &mut Parts) -> Option<Self> {
        let parse_query = || Parameters::try_from_uri(&parts.uri).ok();
        let resume_point = match route {
            STREAM_ROUTE => parse_index_resume(&parse_query()?, &parts.headers).ok()??,
            RESPONSE_ROUTE => parse_response_resume(&parse_query()?).ok()??,
            _ => return None,
        };
        let id = Path::<String>::from_request_parts(parts, &()).await.ok()?.parse().ok()?;
        Some(Self { id, resume_point })
    }

    /// Returns `error` with the client's position, unless it has one, or rejects the call's key, ID or parameters.
    pub fn add_position(&self, error: &ApiError) -> Option<ApiError> {
        let concerns_request =
            error.is_retryable() || error.status.is_server_error() || error.status == StatusCode::CONFLICT;
        (concerns_request && error.position.is_none()).then(|| match self.resume_point.sequence_number {
            Some(sequence_number) => error.clone().with_sequence_number(self.id, sequence_number),
            None => error.clone().with_position(self.id, self.resume_point.token_index.map_or(-1, i64::from)),
        })
    }
}
