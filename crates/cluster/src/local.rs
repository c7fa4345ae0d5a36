//! Writes the cluster file and the certificates of a group whose nodes all run on this machine.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use caldera_checkpoint::is_generated_model;
use caldera_requests::{OfflineStore, import_store, is_unmerged_legacy_store};
use caldera_system::WaitPolicy;

use crate::certificates::{Authority, CertificateUse};
use crate::config::{CLUSTER_FILE_NAME, CableConfig, CableEnd, ClusterConfig, MAX_NODE_COUNT, NodeConfig};
use crate::configuration::SavedConfiguration;
use crate::create_private_directory;
use crate::groups::choose_store_ranks;
use crate::installation::{describe_legacy_directory, has_saved_data, remove_authority_ids, remove_saved_data};
use crate::port::PortReservation;
use crate::resources::{
    check_directory_unlocked, get_available_memory, get_core_count, get_default_kv_disk, get_default_thread_count,
    lock_directory,
};
use crate::settings::Settings;

const MAX_LOCAL_NODE_COUNT: usize = 256;

#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// Gets `cluster.toml`, `certificates` and one data directory `node-i` for each rank.
    pub directory: PathBuf,
    pub group_count: usize,
    /// Of each group.
    pub rank_count: usize,
    /// Node `i` serves HTTP on `first_api_port + i`. With 0, the operating system chooses each port.
    pub first_api_port: u16,
    /// Pairs of ranks in each group, as from `Topology::get_links`.
    pub cables: Vec<(usize, usize)>,
    /// Absent `threads`, `wait` and `memory_limit` become each rank's share of this machine.
    pub settings: Settings,
    /// The `[api]` table.
    pub api: toml::Table,
}

pub struct LocalCluster {
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    /// While it is open, `write_local_cluster` refuses the same directory.
    pub lock: File,
    /// The ports that the operating system chose. They stay free while their nodes restart.
    pub ports: Vec<PortReservation>,
}

/// Returns `None` if the cluster file is missing or has no content, as after a crash during its write.
fn load_previous_config(directory: &Path) -> Result<Option<ClusterConfig>> {
    let path = directory.join(CLUSTER_FILE_NAME);
    if !path.exists() || std::fs::read(&path).is_ok_and(|bytes| bytes.iter().all(|&byte| byte == 0)) {
        return Ok(None);
    }
    let advice =
        "`caldera up` would replace a cluster file that it cannot read; remove it, or choose another --data-dir";
    ClusterConfig::load(&path).map(Some).context(advice)
}

/// Makes the refusal of `network::upgrade` before a node starts or an import copies anything.
fn check_legacy_directories(directory: &Path, names: &[String], retention: Duration) -> Result<()> {
    let existing_names = names.iter().filter(|name| directory.join(name).is_dir());
    let (legacy_names, other_names): (Vec<_>, Vec<_>) =
        existing_names.partition(|name| is_unmerged_legacy_store(&directory.join(name)));
    let Some(legacy_name) = legacy_names.first() else { return Ok(()) };
    for name in other_names {
        let store = OfflineStore::open(&directory.join(name), retention)
            .with_context(|| format!("cannot open the store of {name}"))?;
        ensure!(
            !store.is_upgrade_complete(),
            describe_legacy_directory(legacy_name, &directory.join(legacy_name), directory)
        );
    }
    Ok(())
}

/// Replaces the cluster file and the certificates in `options.directory`, and keeps the data directories. The first node
/// with a store gets the saved requests of the nodes that no longer have one. `import_keys` is called with the source and target
/// data directory of each such import. The cluster file is replaced last, so a crash repeats the imports.
pub fn write_local_cluster(
    options: LocalClusterOptions,
    import_keys: impl Fn(&Path, &Path) -> Result<()>,
) -> Result<LocalCluster> {
    let LocalClusterOptions { directory, group_count, rank_count, first_api_port, cables, mut settings, api } = options;
    ensure!((1..=MAX_NODE_COUNT).contains(&rank_count), "the rank count is {rank_count}; use 1 to {MAX_NODE_COUNT}");
    let (group_size, rank_count) = (rank_count, group_count * rank_count);
    ensure!(
        (1..=MAX_LOCAL_NODE_COUNT).contains(&rank_count),
        "the groups have {rank_count} nodes; use 1 to {MAX_LOCAL_NODE_COUNT}"
    );
    ensure!(
        first_api_port.checked_add(rank_count as u16 - 1).is_some(),
        "{rank_count} consecutive ports from port {first_api_port} are not all in the range 1 to 65535"
    );
    let directory = std::path::absolute(directory)?;
    let lock = lock_directory(&directory)?;
    let names: Vec<_> = (0..MAX_LOCAL_NODE_COUNT).map(|rank| format!("node-{rank}")).collect();
    names.iter().try_for_each(|name| check_directory_unlocked(&directory.join(name)))?;
    let mut previous_rank_count = MAX_LOCAL_NODE_COUNT;
    if let Some(previous) = load_previous_config(&directory)? {
        // `caldera apply` may have removed a node with a lower index.
        let last_index = names.iter().rposition(|name| previous.get_rank(name).is_ok());
        previous_rank_count = last_index.map_or(0, |index| index + 1);
        (0..previous.nodes.len()).try_for_each(|rank| check_directory_unlocked(&previous.get_data_directory(rank)))?;
        ensure!(
            previous.nodes.iter().all(|node| names.contains(&node.name) && node.control.ip().is_loopback()),
            "the cluster file in {} was not written by `caldera up`, which would replace it; choose another --data-dir",
            directory.display()
        );
    }
    let retention = settings.get_request_retention();
    check_legacy_directories(&directory, &names[..previous_rank_count.max(rank_count)], retention)?;
    let store_ranks = match group_count {
        1 => Vec::from_iter(0..rank_count),
        _ => choose_store_ranks(&Vec::from_iter((0..rank_count).map(|rank| rank / group_size))),
    };
    let target_name = &names[store_ranks[0]];
    let target = directory.join(target_name);
    // A remaining node may have been absent when a removed one confirmed a request or a deletion.
    for rank in (0..previous_rank_count.max(rank_count)).filter(|rank| !store_ranks.contains(rank)) {
        let source = directory.join(&names[rank]);
        if has_saved_data(&source) || rank >= rank_count && source.is_dir() {
            create_private_directory(&target)?;
            import_keys(&source, &target)?;
            import_store(&source, &target, retention)
                .with_context(|| format!("cannot copy the saved requests of {} to {target_name}", source.display()))?;
            if rank < rank_count {
                remove_saved_data(&source)?;
            }
        }
    }
    let mut ports = Vec::new();
    let mut reserve_port = || {
        let reservation = PortReservation::new(0).context("cannot reserve a TCP port")?;
        let port = reservation.port;
        ports.push(reservation);
        anyhow::Ok(port)
    };

    let mut nodes = Vec::new();
    let authority = Authority::generate(CertificateUse::Cluster)?;
    for (rank, name) in names.into_iter().enumerate().take(rank_count) {
        authority.issue_certificate(&directory.join("certificates"), &name, &[])?;
        // Each start has a new authority and a new cluster file.
        SavedConfiguration::remove_copies(&directory.join(&name), &directory.join("certificates"), &name)?;
        remove_authority_ids(&directory.join(&name))?;
        let api_port = if first_api_port == 0 { reserve_port()? } else { first_api_port + rank as u16 };
        let [control, api] = [reserve_port()?, api_port].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let group = (group_count > 1).then(|| format!("group-{}", rank / group_size));
        let store_port = (group_count > 1 && store_ranks.contains(&rank)).then(&mut reserve_port).transpose()?;
        let store = store_port.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        nodes.push(NodeConfig {
            name,
            id: None,
            group,
            store,
            store_dial: None,
            control,
            control_dial: None,
            api,
            settings: Settings::default(),
        });
    }
    let get_end = |rank: usize| CableEnd { node: nodes[rank].name.clone(), address: nodes[rank].control, dial: None };
    let pairs = crate::repeat_cables(&cables, group_size, rank_count).into_iter();
    let cables = pairs.map(|(a, b)| CableConfig { a: get_end(a), b: get_end(b) }).collect();

    let core_count = get_core_count();
    let thread_count = *settings.threads.get_or_insert(get_default_thread_count(core_count, rank_count));
    let has_enough_cores = thread_count.saturating_mul(rank_count) <= core_count;
    settings.wait.get_or_insert(if has_enough_cores { WaitPolicy::Spin } else { WaitPolicy::Park });
    settings.kv_disk.get_or_insert(ByteSize(get_default_kv_disk(&directory)? / rank_count as u64));
    if settings.kv_memory.is_none() {
        settings.memory_limit.get_or_insert(ByteSize(get_available_memory() / rank_count as u64));
    }
    let models = [&mut settings.model, &mut settings.draft_model].into_iter().flatten();
    let other_paths = [&mut settings.chat_template, &mut settings.cache_directory].into_iter().flatten();
    for path in models.filter(|model| !is_generated_model(model)).chain(other_paths) {
        *path = std::path::absolute(&path)?;
    }
    let config_path = ClusterConfig { settings, api, nodes, cables, ..ClusterConfig::default() }.save(&directory)?;
    Ok(LocalCluster { config: ClusterConfig::load(&config_path)?, config_path, lock, ports })
}
