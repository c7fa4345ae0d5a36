//! `caldera requests`: lists, cancels and deletes the saved requests of any owner.

use anyhow::{Context, Result, anyhow, bail, ensure};
use caldera_cluster::network::operator::OperatorClient;
use caldera_requests::{ActionResult, RequestAction, RequestFilter, RequestId, RequestListing, UnixDay};
use caldera_server::{KeyFile, KeyList};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use super::status::ClusterArguments;
use super::usage::parse_date;
use crate::table::{format_json_lines, format_values};

/// (title, JSON member) of each column.
const COLUMNS: [(&str, &str); 6] = [
    ("ID", "id"),
    ("OWNER", "owner"),
    ("STATUS", "status"),
    ("CREATED", "created"),
    ("PROMPT TOKENS", "prompt_tokens"),
    ("OUTPUT TOKENS", "completion_tokens"),
];

#[derive(Subcommand)]
pub enum RequestsCommand {
    /// List the selected requests, or all of them, the newest first
    List {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        options: ListOptions,
    },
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

#[derive(Args, Default)]
pub struct ListOptions {
    /// The first day of creation, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    from: Option<UnixDay>,
    /// The last day of creation, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    to: Option<UnixDay>,
    /// Print one JSON object for each line
    #[arg(long)]
    json: bool,
}

impl ListOptions {
    fn format_output(&self, mut listings: Vec<RequestListing>) -> String {
        let days = u64::from(self.from.unwrap_or(UnixDay::MIN))..=self.to.unwrap_or(UnixDay::MAX).into();
        listings.retain(|listing| days.contains(&(listing.metadata.created_unix_s / 86_400)));
        if self.json {
            format_json_lines(&COLUMNS, listings.iter().map(list_values))
        } else {
            format_listings(&listings)
        }
    }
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
    let (action, options, Selection { ids, owner, labels, all, cluster }) = match command {
        RequestsCommand::List { selection, options } => (RequestAction::List, options, selection),
        RequestsCommand::Cancel(selection) => (RequestAction::Cancel, ListOptions::default(), selection),
        RequestsCommand::Delete(selection) => (RequestAction::Delete, ListOptions::default(), selection),
    };
    ensure!(options.from.zip(options.to).is_none_or(|(from, to)| from <= to), "--from is after --to");
    let has_condition = !ids.is_empty() || owner.is_some() || !labels.is_empty();
    ensure!(has_condition || all || action == RequestAction::List, "select requests by ID, --owner, --label or --all");
    let label_count = labels.len();
    let client = cluster.create_client()?;
    let key_name = owner.clone().filter(|owner| !owner.contains('/'));
    let keys = if key_name.is_some() { read_confirmed_keys(&client).await? } else { None };
    let identity_filter = keys.clone().unwrap_or_default().create_identity_filter(Vec::from_iter(owner));
    let filter = RequestFilter { ids, labels: labels.into_iter().collect(), ..identity_filter };
    ensure!(filter.labels.len() == label_count, "two --label options have the same name");
    let ActionResult { listings, absent_node_names } = client.apply_request_action(action, &filter).await?;
    if let Some(key_name) = key_name.filter(|_| action != RequestAction::List) {
        let unattributed_ids = list_unattributed_ids(&client, action, &filter, &key_name, keys).await?;
        ensure!(
            unattributed_ids.is_empty(),
            "the command applied to {} request(s) of {key_name}, but not to these, which version 0.4.0 saved without \
             their key's name and which may belong to {key_name} if it is a gateway; select them by ID or with \
             --owner NAME/USER: {}",
            listings.len(),
            unattributed_ids.join(" ")
        );
    }
    match action {
        RequestAction::List => print!("{}", options.format_output(listings)),
        RequestAction::Cancel => println!("Cancelled {} request(s).", listings.len()),
        // A mistyped label must not look like an erased matter.
        RequestAction::Delete if listings.is_empty() && has_condition => {
            bail!("no saved request matches; labels and a gateway's users are case-sensitive")
        }
        RequestAction::Delete => {
            println!("Deleted {} request(s) on every node of the group.", listings.len());
            for name in absent_node_names {
                println!("{name} is absent, and keeps its copies until it rejoins.");
            }
        }
    }
    Ok(())
}

/// Returns the key list of the group, if a data directory on this machine has it.
async fn read_confirmed_keys(client: &OperatorClient) -> Result<Option<KeyList>> {
    let config = client.get_config();
    let rank = config.get_rank(&client.get_any_status().await?.reporting_node)?;
    let digest = client.get_confirmed_api_key_digest(rank).await?.map(|confirmed| confirmed.digest);
    let mut lists = (0..config.nodes.len()).flat_map(|rank| KeyFile::new(&config.get_data_directory(rank)).read());
    Ok(lists.find(|keys| Some(keys.compute_digest()) == digest))
}

/// Returns the requests that `action` with `filter` has skipped, although they may belong to a user of `key_name`.
async fn list_unattributed_ids(
    client: &OperatorClient,
    action: RequestAction,
    filter: &RequestFilter,
    key_name: &String,
    keys: Option<KeyList>,
) -> Result<Vec<String>> {
    let gateway_filter = match keys {
        Some(keys) if !keys.list_gateway_names().contains(key_name) => return Ok(Vec::new()),
        Some(keys) => keys.create_identity_filter(keys.list_gateway_names()),
        None => RequestFilter::default(),
    };
    let filter = RequestFilter { ids: filter.ids.clone(), labels: filter.labels.clone(), ..gateway_filter };
    let mut listings = client.apply_request_action(RequestAction::List, &filter).await?.listings;
    listings.retain(|listing| listing.metadata.is_key_unknown() && action.applies_to_status(&listing.status));
    Ok(listings.iter().map(|listing| listing.id.to_string()).collect())
}

pub(super) fn format_listings(listings: &[RequestListing]) -> String {
    format_values(&COLUMNS, listings.iter().map(list_values))
}

fn list_values(listing: &RequestListing) -> [Value; COLUMNS.len()] {
    let RequestListing { id, metadata, status, prompt_token_count, forced_token_count, token_count, .. } = listing;
    let created = jiff::Timestamp::from_second(metadata.created_unix_s as i64).ok();
    [
        json!(id.to_string()),
        json!(Some(&metadata.key_name).filter(|name| !name.is_empty())),
        json!(status.get_name()),
        json!(created.filter(|_| metadata.created_unix_s > 0).map(|time| time.to_string())),
        json!(prompt_token_count),
        json!(token_count.saturating_sub(*forced_token_count)),
    ]
}
