//! `caldera store`: works on the data directory of a stopped node.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use caldera_cluster::resources::lock_directory;
use caldera_cluster::{check_data_directory, remove_authority_ids};
use caldera_requests::{OfflineStore, RequestOptions, is_unmerged_legacy_store};
use caldera_server::KeyFile;
use clap::Subcommand;

use super::requests::format_listings;
use super::status::ClusterArguments;

#[derive(Subcommand)]
pub enum StoreCommand {
    /// List the requests in a data directory that the group refuses, and with --yes, let its node join with them
    ///
    /// The directory's API keys are never imported. Without --yes, it exits with 1.
    Import {
        /// The data directory of a stopped node
        directory: PathBuf,
        /// Confirm the listed requests
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

pub fn run(StoreCommand::Import { directory, yes, cluster }: StoreCommand) -> Result<()> {
    let config = cluster.load_config()?;
    let retention =
        config.settings.request_retention_s.map_or(RequestOptions::default().retention, Duration::from_secs);
    ensure!(directory.join("requests.sqlite3").try_exists()?, "{} has no request store", directory.display());
    let is_refused_by_node = |rank| {
        config.get_data_directory(rank).canonicalize().ok() == directory.canonicalize().ok()
            && check_data_directory(&config, rank).is_err()
    };
    let key_file = KeyFile::new(&directory);
    key_file.flag_legacy_list()?;
    // The import would only disable its API keys.
    ensure!(
        is_unmerged_legacy_store(&directory) || (0..config.nodes.len()).any(is_refused_by_node),
        "{} needs no import: it is not from before version 0.6.0, and no node of the cluster file refuses it",
        directory.display()
    );
    let _lock = lock_directory(&directory)?;
    let mut store = OfflineStore::open(&directory, retention)?;
    let listings = store.list_requests()?;
    print!("{}", format_listings(&listings));
    ensure!(
        yes,
        "nothing was imported. Of these {} request(s), those that the group has had and deleted stay deleted. Any other \
         is added, and continues if it is running, even if a deletion by label or owner should have covered it. To \
         confirm that, repeat this command with --yes",
        listings.len()
    );
    // The directory stays refused until its keys are gone.
    key_file.disable_files()?;
    remove_authority_ids(&directory)?;
    store.permit_merge()?;
    println!(
        "Start the node, and the group merges these {} request(s). The node gets the group's API keys.",
        listings.len()
    );
    Ok(())
}
