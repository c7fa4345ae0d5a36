//! Tokens for each owner and day. See journal/usage.md.
//!
//! A total is the sum over the saved requests and their tombstones. Each has one row, so no crash, retry or merge counts
//! a token twice. A constant marker adds the requests that store format 4 or earlier has erased.

use std::ops::RangeInclusive;

use jiff::Span;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, Owner};
use crate::record::State;

pub(crate) const SECONDS_PER_DAY: u64 = 86_400;

/// Days since 1970-01-01, in UTC.
pub type UnixDay = u32;

const FIRST_DATE: Date = Date::constant(1970, 1, 1);

/// Returns `None` unless `text` is a date from 1970 on, as YYYY-MM-DD.
pub fn parse_day(text: &str) -> Option<UnixDay> {
    (Date::strptime("%F", text.trim()).ok()? - FIRST_DATE).get_days().try_into().ok()
}

pub fn format_day(day: UnixDay) -> String {
    Span::new().try_days(day).map_or(Date::MAX, |span| FIRST_DATE.saturating_add(span)).to_string()
}

/// A request counts on the day on which it was created.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsageAccount {
    pub day: UnixDay,
    /// Empty for requests without a key.
    pub key_name: String,
    pub owner_hash: [u8; 32],
}

impl UsageAccount {
    /// The day is 0 for a request of store format 1 or 2, which has no creation time.
    pub(crate) fn from_request(request: &NewRequest) -> Self {
        let (day, key_name) = (request.metadata.created_unix_s / SECONDS_PER_DAY, request.metadata.key_name.clone());
        Self { day: day as UnixDay, key_name, owner_hash: request.owner.0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounts {
    pub request_count: u64,
    pub prompt_token_count: u64,
    /// The part of the prompts that the prefix cache supplied.
    pub cached_token_count: u64,
    pub output_token_count: u64,
}

impl UsageCounts {
    /// The first `forced_token_count` of a request's `token_count` tokens are the rest of a scored prompt.
    /// `prompt_token_count` includes them, and is 0 if an earlier choice counts the prompt.
    pub(crate) fn from_request(
        prompt_token_count: u32,
        forced_token_count: u32,
        state: &State,
        token_count: u32,
    ) -> Self {
        let counts_prompt = prompt_token_count > 0;
        Self {
            request_count: 1,
            prompt_token_count: prompt_token_count.into(),
            cached_token_count: state.cached_token_count.filter(|_| counts_prompt).unwrap_or(0).into(),
            output_token_count: token_count.saturating_sub(forced_token_count).into(),
        }
    }

    /// Applies `operator` to each pair of counts.
    pub(crate) fn combine_with(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        Self {
            request_count: operator(self.request_count, other.request_count),
            prompt_token_count: operator(self.prompt_token_count, other.prompt_token_count),
            cached_token_count: operator(self.cached_token_count, other.cached_token_count),
            output_token_count: operator(self.output_token_count, other.output_token_count),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub account: UsageAccount,
    pub counts: UsageCounts,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct UsageFilter {
    pub owner: Option<Owner>,
    pub days: RangeInclusive<UnixDay>,
}
