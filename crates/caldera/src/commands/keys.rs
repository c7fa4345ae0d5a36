//! `caldera keys`: edits one node's key list, which the node then sends to its peers.

use std::io::Write;

use anyhow::{Result, bail};
use caldera_server::{KeyFile, KeyList};
use clap::{Args, Subcommand};

use super::status::ClusterArguments;
use crate::table::format_table;

#[derive(Args)]
pub struct KeysArguments {
    #[command(subcommand)]
    command: KeysCommand,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// This machine's node [default: the first node whose data directory exists here]
    #[arg(long, global = true)]
    name: Option<String>,
}

#[derive(Subcommand)]
enum KeysCommand {
    /// Create a key and print it. It cannot be shown again
    Create {
        /// Keys of one owner share their requests and their prefix cache
        owner: String,
        /// Trust this key's holder, a gateway, to name its user in this header
        #[arg(long, value_name = "HEADER")]
        identity_header: Option<String>,
    },
    /// List all keys, without their secrets
    List,
    /// Revoke one key, or all keys of an owner, permanently
    Revoke { id_or_owner: String },
}

pub fn run(arguments: KeysArguments) -> Result<()> {
    let config = arguments.cluster.load_config()?;
    let rank = match &arguments.name {
        Some(name) => Some(config.get_rank(name)?),
        None => (0..config.nodes.len()).find(|&rank| config.get_data_directory(rank).is_dir()),
    };
    // A list in a directory that no node uses would have no effect, and a revocation there would mislead.
    let Some(rank) = rank.filter(|&rank| config.get_data_directory(rank).is_dir()) else {
        bail!("the node's data directory does not exist on this machine; run this on a node that has been started");
    };
    let file = KeyFile::new(&config.get_data_directory(rank));
    let scope = format!("on {} now, and on each other node once the two are connected", config.nodes[rank].name);
    match arguments.command {
        KeysCommand::Create { owner, identity_header } => {
            let key = file.update(|keys| keys.create_key(&owner, identity_header.as_deref()))?;
            writeln!(std::io::stdout(), "{key}")?;
            eprintln!("The key is valid {scope}. Every request now needs a key.");
        }
        KeysCommand::List => write!(std::io::stdout(), "{}", format_keys(&file.read()?)?)?,
        KeysCommand::Revoke { id_or_owner } => {
            let revoked_count = file.update(|keys| keys.revoke_keys(&id_or_owner))?;
            eprintln!("Revoked {revoked_count} key(s) {scope}.");
        }
    }
    Ok(())
}

fn format_keys(keys: &KeyList) -> Result<String> {
    let mut records: Vec<_> = keys.list_records().collect();
    records.sort_by_key(|(_, record)| (&record.name, record.created_unix_s));
    let mut rows = Vec::new();
    for (id, record) in records {
        let state = if record.is_revoked { "revoked" } else { "active" };
        let created = jiff::Timestamp::from_second(record.created_unix_s.try_into()?)?.to_string();
        let header = record.identity_header.as_deref().unwrap_or("-");
        rows.push([id, &record.name, state, &created, header].map(str::to_owned));
    }
    Ok(format_table(["ID", "OWNER", "STATE", "CREATED", "IDENTITY HEADER"], rows.into_iter()))
}
