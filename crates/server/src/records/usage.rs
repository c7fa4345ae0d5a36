//! `GET /v1/usage`: the caller's own tokens for each day.

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use caldera_requests::{UnixDay, Usage, UsageFilter, format_day, parse_day};
use serde_json::{Value, json};

use crate::access::Caller;
use crate::error::ApiError;
use crate::http::routes::SharedState;

pub async fn list_usage(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    Query(parameters): Query<Vec<(String, String)>>,
) -> Result<Json<Value>, ApiError> {
    let (mut first_day, mut last_day) = (UnixDay::MIN, UnixDay::MAX);
    for (name, value) in parameters {
        let day = match name.as_str() {
            "from" => &mut first_day,
            "to" => &mut last_day,
            _ => return Err(ApiError::invalid_parameter("query", "made of `from` and `to`")),
        };
        *day = parse_day(&value).ok_or_else(|| ApiError::invalid_parameter(&name, "a date such as 2027-01-31"))?;
    }
    let filter = UsageFilter { owner: Some(caller.get_owner(&headers)?), days: first_day..=last_day };
    let format_usage = |Usage { account, counts }| {
        json!({
            "object": "usage",
            "date": format_day(account.day),
            "requests": counts.request_count,
            "prompt_tokens": counts.prompt_token_count,
            "cached_tokens": counts.cached_token_count,
            "completion_tokens": counts.output_token_count,
        })
    };
    let totals = state.get_services()?.backend.list_usage(filter).await?;
    Ok(Json(json!({"object": "list", "data": Vec::from_iter(totals.into_iter().map(format_usage))})))
}
