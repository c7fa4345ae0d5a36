//! `caldera usage`: tokens for each owner and day.

use anyhow::{Context, Result};
use caldera_requests::{ANONYMOUS_OWNER, Owner, UnixDay, Usage, UsageAccount, UsageFilter, format_day, parse_day};
use clap::Args;
use serde_json::json;

use super::requests::parse_owner;
use super::status::ClusterArguments;
use crate::table::format_table;

#[derive(Args)]
pub struct UsageArguments {
    /// The name of an API key, or NAME/USER for one user of a gateway
    #[arg(long, value_parser = parse_owner)]
    owner: Option<String>,
    /// The first day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    from: Option<UnixDay>,
    /// The last day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    to: Option<UnixDay>,
    /// Print one JSON object for each line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub(super) fn parse_date(text: &str) -> Result<UnixDay> {
    parse_day(text).context("write a date from 1970 on as YYYY-MM-DD")
}

/// A gateway's users are saved only as hashes, so one is named only if it is `selected_name`.
fn get_owner_name(UsageAccount { key_name, owner_hash, .. }: &UsageAccount, selected_name: Option<&str>) -> String {
    let names = [key_name, ANONYMOUS_OWNER].into_iter().chain(selected_name);
    let name = names.into_iter().find(|name| Owner::from_identity(name.as_bytes()).0 == *owner_hash);
    let short_hash = u32::from_be_bytes(*owner_hash.first_chunk().expect("32 bytes hold 4"));
    name.map_or_else(|| format!("{key_name}/#{short_hash:08x}"), str::to_owned)
}

pub async fn run(UsageArguments { owner, from, to, json, cluster }: UsageArguments) -> Result<()> {
    let filter = UsageFilter { owner: None, days: from.unwrap_or(UnixDay::MIN)..=to.unwrap_or(UnixDay::MAX) };
    let totals = cluster.create_client()?.list_usage(&filter).await?;
    let rows = totals.into_iter().filter_map(|Usage { account, counts }| {
        let name = get_owner_name(&account, owner.as_deref());
        let is_selected = owner.as_ref().is_none_or(|owner| [&name, &account.key_name].contains(&owner));
        let counts =
            [counts.request_count, counts.prompt_token_count, counts.cached_token_count, counts.output_token_count];
        is_selected.then(|| (format_day(account.day), name, counts))
    });
    if json {
        for (date, owner, [requests, prompt_tokens, cached_tokens, completion_tokens]) in rows {
            let line = json!({
                "date": date, "owner": owner, "requests": requests, "prompt_tokens": prompt_tokens,
                "cached_tokens": cached_tokens, "completion_tokens": completion_tokens,
            });
            println!("{line}");
        }
    } else {
        let format_row = |(date, owner, counts): (_, _, [u64; 4])| {
            let [requests, prompt_tokens, cached_tokens, output_tokens] = counts.map(|count| count.to_string());
            [date, owner, requests, prompt_tokens, cached_tokens, output_tokens]
        };
        let titles = ["DATE", "OWNER", "REQUESTS", "PROMPT TOKENS", "CACHED TOKENS", "OUTPUT TOKENS"];
        print!("{}", format_table(titles, rows.map(format_row)));
    }
    Ok(())
}
