//! `caldera requests`: lists, cancels and deletes the saved requests of any owner.

use anyhow::{Context, Result, anyhow, bail, ensure};
use caldera_requests::{RequestAction, RequestFilter, RequestId, RequestListing};
use clap::{Args, Subcommand};

use super::status::ClusterArguments;
use crate::table::format_table;

#[derive(Subcommand)]
pub enum RequestsCommand {
    /// List the selected requests, or all of them, the newest first
    List(Selection),
    /// Stop the selected requests permanently. Their output stays readable
    Cancel(Selection),
    /// Erase the selected requests on every node
    Delete(Selection),
}

/// A request is selected if it meets every condition.
#[derive(Args)]
pub struct Selection {
    /// Request IDs, of which any may match
    #[arg(value_name = "ID", value_parser = parse_id)]
    ids: Vec<RequestId>,
    /// The name of an API key, or NAME/USER for one user of a gateway
    #[arg(long, value_parser = parse_owner)]
    owner: Option<String>,
    /// A member of the request's `metadata`. May be repeated
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Select the requests of all owners
    #[arg(long, conflicts_with_all = ["ids", "owner", "labels"])]
    all: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_id(text: &str) -> Result<RequestId> {
    text.parse().map_err(|_| anyhow!("a request ID is `req-` and 32 hexadecimal digits"))
}

/// Key names are saved in lower case, and a gateway's users as they were sent.
pub(super) fn parse_owner(text: &str) -> Result<String> {
    let text = text.trim();
    ensure!(!text.is_empty(), "the owner is empty");
    let (key_name, user) = text.split_at(text.find('/').unwrap_or(text.len()));
    Ok(key_name.to_ascii_lowercase() + user)
}

fn parse_label(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("write a label as NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

pub async fn run(command: RequestsCommand) -> Result<()> {
    let (action, Selection { ids, owner, labels, all, cluster }) = match command {
        RequestsCommand::List(selection) => (RequestAction::List, selection),
        RequestsCommand::Cancel(selection) => (RequestAction::Cancel, selection),
        RequestsCommand::Delete(selection) => (RequestAction::Delete, selection),
    };
    let has_condition = !ids.is_empty() || owner.is_some() || !labels.is_empty();
    ensure!(has_condition || all || action == RequestAction::List, "select requests by ID, --owner, --label or --all");
    let label_count = labels.len();
    let filter = RequestFilter {
        ids,
        identities: Vec::from_iter(owner),
        labels: labels.into_iter().collect(),
        ..RequestFilter::default()
    };
    ensure!(filter.labels.len() == label_count, "two --label options have the same name");
    let client = cluster.create_client()?;
    let listings = client.apply_request_action(action, &filter).await?;
    match action {
        RequestAction::List => print!("{}", format_listings(&listings)),
        RequestAction::Cancel => println!("Cancelled {} request(s).", listings.len()),
        // A mistyped label must not look like an erased matter.
        RequestAction::Delete if listings.is_empty() && has_condition => {
            bail!("no saved request matches; labels and a gateway's users are case-sensitive")
        }
        RequestAction::Delete => {
            println!("Deleted {} request(s) on every node of the group.", listings.len());
            if let Some(name) = client.get_any_status().await?.get_excluded_name() {
                println!("{name} is absent, and keeps its copies until it rejoins.");
            }
        }
    }
    Ok(())
}

fn format_listings(listings: &[RequestListing]) -> String {
    let create_row = |listing: &RequestListing| {
        let RequestListing { id, metadata, status, prompt_token_count, forced_token_count, token_count, .. } = listing;
        let created = jiff::Timestamp::from_second(metadata.created_unix_s as i64).ok();
        [
            id.to_string(),
            if metadata.key_name.is_empty() { "-".to_owned() } else { metadata.key_name.clone() },
            status.get_name().to_owned(),
            created.filter(|_| metadata.created_unix_s > 0).map_or("-".to_owned(), |time| time.to_string()),
            prompt_token_count.to_string(),
            token_count.saturating_sub(*forced_token_count).to_string(),
        ]
    };
    format_table(
        ["ID", "OWNER", "STATUS", "CREATED", "PROMPT TOKENS", "OUTPUT TOKENS"],
        listings.iter().map(create_row),
    )
}
