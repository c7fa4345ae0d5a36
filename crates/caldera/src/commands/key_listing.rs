//! The output of `caldera keys list`.

use anyhow::Result;
use caldera_server::{KeyList, KeyRecord};
use serde_json::{Value, json};

use crate::table::{format_json_lines, format_values};

/// (title, JSON member) of each column.
const COLUMNS: [(&str, &str); 11] = [
    ("ID", "id"),
    ("OWNER", "owner"),
    ("STATE", "state"),
    ("CREATED", "created"),
    ("IDENTITY HEADER", "identity_header"),
    ("CLASS", "class"),
    ("MAX RUNNING", "max_running"),
    ("MAX WAITING", "max_waiting"),
    ("EXPIRES", "expires"),
    ("MAX CACHE RETENTION (S)", "max_cache_retention_s"),
    ("CACHE SCOPES", "cache_scopes"),
];

pub fn format_keys(keys: &KeyList, is_json: bool) -> Result<String> {
    let mut records: Vec<_> = keys.list_records().collect();
    records.sort_by_key(|(_, record)| (&record.name, record.created_unix_s));
    let rows: Vec<_> = records.into_iter().map(|(id, record)| list_values(id, record)).collect::<Result<_>>()?;
    Ok(if is_json { format_json_lines(&COLUMNS, rows.into_iter()) } else { format_values(&COLUMNS, rows.into_iter()) })
}

fn list_values(id: &str, record: &KeyRecord) -> Result<[Value; COLUMNS.len()]> {
    let format_time = |unix_s: u64| anyhow::Ok(jiff::Timestamp::from_second(unix_s.try_into()?)?.to_string());
    let limits = record.limits;
    let state = match (record.is_revoked, limits.has_expired()) {
        (true, _) => "revoked",
        (false, true) => "expired",
        (false, false) => "active",
    };
    let class = match (limits.is_monitoring_only, limits.is_batch) {
        (true, _) => "monitoring",
        (false, true) => "batch",
        (false, false) => "interactive",
    };
    Ok([
        json!(id),
        json!(record.name),
        json!(state),
        json!(format_time(record.created_unix_s)?),
        json!(record.identity_header),
        json!(class),
        json!(limits.max_running_count),
        json!(limits.max_waiting_count),
        json!(limits.expires_unix_s.map(format_time).transpose()?),
        json!(Some(limits.max_cache_retention_s).filter(|&retention_s| retention_s > 0)),
        record.cache_scopes.list_scopes().collect(),
    ])
}
