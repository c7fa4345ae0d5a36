//! A request and what its client received. A records file has one of these per line.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::text_file::read_text_file;

#[derive(Default, Serialize, Deserialize)]
pub struct RequestRecord {
    #[serde(default)]
    pub session_index: i64,
    #[serde(default)]
    pub turn_index: i64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<u32>,
    pub body: Value,
    /// Seconds on the monotonic clock, like `token_times`.
    #[serde(default)]
    pub sent_at: f64,
    #[serde(default)]
    pub token_times: Vec<f64>,
    pub token_ids: Vec<u32>,
    pub text: Option<String>,
    #[serde(default)]
    pub refusal_count: usize,
    pub error: Option<String>,
}

pub fn read_records(path: &Path) -> Result<Vec<RequestRecord>> {
    let parse_line = |(line_number, line): (usize, &str)| {
        // The parser's own message could quote client text.
        let record = serde_json::from_str(line).map_err(|error| {
            let position = format!("{}:{line_number}:{}", path.display(), error.column());
            anyhow!("{position}: expected a JSON object with a request in body and an array of integers in token_ids")
        })?;
        // A record may have keys of the client's own, but a misspelled `text` would skip its comparison.
        let keys: BTreeMap<String, IgnoredAny> = serde_json::from_str(line).unwrap_or_default();
        let is_misspelled = |key: &&String| *key != "text" && strsim::osa_distance(&key.to_lowercase(), "text") <= 1;
        match keys.keys().find(is_misspelled) {
            Some(key) => Err(anyhow!("{}:{line_number}: unknown key `{key}`; write `text`", path.display())),
            None => Ok(record),
        }
    };
    (1..).zip(read_text_file(path)?.lines()).filter(|(_, line)| !line.trim().is_empty()).map(parse_line).collect()
}

pub fn write_records(path: &Path, records: &[RequestRecord]) -> Result<()> {
    let lines = records.iter().map(|record| Ok(serde_json::to_string(record)? + "\n")).collect::<Result<String>>()?;
    std::fs::write(path, lines).with_context(|| format!("cannot write {}", path.display()))
}
