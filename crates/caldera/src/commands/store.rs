//! `caldera store`: works on the data directory of a stopped node.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use caldera_cluster::resources::lock_directory;
use caldera_cluster::{
    ClusterConfig, check_data_directory, create_private_directory, remove_authority_ids, replace_file,
};
use caldera_engine::{KvDisk, KvDiskOptions};
use caldera_requests::{
    MERGED_EPOCH_FILE_NAME, OfflineStore, RequestOptions, has_request_store, is_unmerged_legacy_store,
};
use caldera_server::KeyFile;
use clap::Subcommand;

use super::requests::format_listings;
use super::status::ClusterArguments;

/// The prefixes of the names that stay in an imported directory, beside those in `KEPT_NAMES`. The API keys are disabled.
const KEPT_PREFIXES: [&str; 3] = ["requests.", "api-keys.", EXCLUDED_DIRECTORY_PREFIX];
/// The last two make a node refuse the directory, so they stay until the import is complete. The KV pages are erased.
const KEPT_NAMES: [&str; 6] =
    ["lock", "lost+found", "kv-pages", MERGED_EPOCH_FILE_NAME, "authority-id", "unmerged-legacy-store"];
const EXCLUDED_DIRECTORY_PREFIX: &str = "not-imported-";

#[derive(Subcommand)]
pub enum StoreCommand {
    /// List the requests in a data directory that the group refuses, and with --yes, let its node join with them
    ///
    /// The directory's deletions erase other imported copies, and never the group's own requests. Nothing else is
    /// imported: no expiry, API key, setting, certificate or slice. Without --yes, it leaves the store unchanged, and
    /// exits with 1.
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
    directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))?;
    ensure!(has_request_store(&directory), "{} has no request store", directory.display());
    check_store_address(&cluster.load_whole_config()?, &directory)?;
    let is_refused_by_node =
        |rank| is_data_directory(&config, rank, &directory) && check_data_directory(&config, rank).is_err();
    let key_file = KeyFile::new(&directory);
    key_file.flag_legacy_list()?;
    // The import would only disable its API keys.
    ensure!(
        is_unmerged_legacy_store(&directory) || (0..config.nodes.len()).any(is_refused_by_node),
        "{} needs no import: it is not from before version 0.6.0, and no node of the cluster file refuses it",
        directory.display()
    );
    let _lock = lock_directory(&directory)?;
    let read_requests = if yes { OfflineStore::extract_requests } else { OfflineStore::review_requests };
    let listings = read_requests(&directory, retention)?;
    print!("{}", format_listings(&listings));
    ensure!(
        yes,
        "nothing was imported. Of these {} request(s), those that the group has had and deleted stay deleted. Any other \
         is added, and continues if it is running, even if a deletion by label or owner should have covered it. A \
         deletion in any imported directory also erases the copies from other imports. To confirm that, repeat this command with --yes",
        listings.len()
    );
    // The directory stays refused until it has nothing but its requests.
    key_file.disable_files()?;
    erase_kv_pages(&directory)?;
    if let Some(path) = move_excluded_files(&directory, &config)? {
        println!("The directory's other files are now in {}, which no node reads.", path.display());
    }
    // The store has merged with no epoch of this group.
    replace_file(&directory.join(MERGED_EPOCH_FILE_NAME), "0", 0o600)?;
    remove_authority_ids(&directory)?;
    OfflineStore::permit_merge(&directory)?;
    println!(
        "Start the node, and the group merges these {} request(s). The node gets the group's API keys.",
        listings.len()
    );
    Ok(())
}

fn is_data_directory(config: &ClusterConfig, rank: usize, directory: &Path) -> bool {
    config.get_data_directory(rank).canonicalize().ok() == directory.canonicalize().ok()
}

/// Fails if `directory` belongs to a node without a store. Other machines may use the same path.
fn check_store_address(whole_config: &ClusterConfig, directory: &Path) -> Result<()> {
    let is_owner = |&rank: &usize| whole_config.has_node_key(rank) && is_data_directory(whole_config, rank, directory);
    let owners = Vec::from_iter((0..whole_config.nodes.len()).filter(is_owner).map(|rank| &whole_config.nodes[rank]));
    if let Some(owner) = owners.first().filter(|_| whole_config.has_several_groups()) {
        ensure!(
            owners.iter().any(|node| node.store.is_some()),
            "{} has no store address, so no group would merge {}; move or add one for it in the cluster file, run \
             `caldera init`, install the new bundles, and import before this node starts. Do not replace the data directory of a \
             store node, which may have the only copy of the requests",
            owner.name,
            directory.display()
        );
    }
    Ok(())
}

/// They derive from client text, and no deletion would reach them in another directory.
fn erase_kv_pages(directory: &Path) -> Result<()> {
    let options = KvDiskOptions {
        data_directory: directory.to_owned(),
        capacity_byte_count: 0,
        fingerprint: [0; 32],
        min_free_byte_count: 0,
        queue_byte_count: 0,
    };
    KvDisk::open(options).map(drop).with_context(|| format!("cannot erase the KV pages in {}", directory.display()))
}

/// Returns the paths that the operator has put into `config`, with symbolic links resolved.
fn list_configured_paths(config: &ClusterConfig) -> Vec<PathBuf> {
    let list_node_paths = |rank: usize| {
        let settings = config.get_settings(rank);
        let certificate_directory = Some(config.get_installed_certificate_directory(rank));
        [settings.model, settings.draft_model, settings.chat_template, settings.data_directory, certificate_directory]
    };
    let paths = (0..config.nodes.len()).flat_map(list_node_paths).flatten();
    let file_paths = [config.get_path(), config.directory.join(caldera_cluster::CLUSTER_FILE_NAME)];
    paths.chain(file_paths).filter_map(|path| path.canonicalize().ok()).collect()
}

/// Moves every entry that is not known to be harmless into a new subdirectory, and returns that. Nothing is deleted,
/// because slices may be the only copy of a model.
fn move_excluded_files(directory: &Path, config: &ClusterConfig) -> Result<Option<PathBuf>> {
    let (directory, configured_paths) = (directory.canonicalize()?, list_configured_paths(config));
    let target = directory.join(format!("{EXCLUDED_DIRECTORY_PREFIX}{:016x}", rand::random::<u64>()));
    for entry in directory.read_dir()?.collect::<Result<Vec<_>, _>>()? {
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        let is_kept = KEPT_NAMES.contains(&name.as_str())
            || KEPT_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            || configured_paths.iter().any(|configured_path| configured_path.starts_with(&path));
        if !is_kept {
            create_private_directory(&target)?;
            std::fs::rename(&path, target.join(entry.file_name()))
                .with_context(|| format!("cannot move {} to {}", path.display(), target.display()))?;
        }
    }
    if !target.exists() {
        return Ok(None);
    }
    [&target, &directory].into_iter().try_for_each(|path| File::open(path)?.sync_all())?;
    Ok(Some(target))
}
