//! `caldera init`: writes the cluster file and one bundle of certificates for each machine.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use caldera_checkpoint::GeneratedModel;
use caldera_cluster::resources::check_directory_unlocked;
use caldera_cluster::{
    Authority, CLUSTER_FILE_NAME, CableConfig, CableEnd, CertificateUse, ClusterConfig, InstallationHistory,
    NodeConfig, Settings, StoreNodes, create_private_directory, format_id_name, normalize_name, replace_file,
};
use caldera_collective::TopologyKind;
use caldera_kernels::KvType;
use caldera_model::{Numerics, recommend_kv_type};
use caldera_server::ServerOptions;
use clap::{ArgGroup, Args};
use rustls_pki_types::ServerName;

use crate::model_source::open_headers;
use crate::table::format_table;
use crate::text_file::read_text_file;

pub const AUTHORITY_DIRECTORY_NAME: &str = "authority";
const API_NAMES_FILE_NAME: &str = "api-names.txt";
/// Where the unit expects the bundle.
const BUNDLE_DIRECTORY: &str = "/etc/caldera";
const SERVICE_FILE_NAME: &str = "caldera@.service";
const SERVICE_FILE: &str = include_str!("../../../../packaging/caldera@.service");
/// Each cable gets a subnet of its own with this prefix length: a network address, two ends and a broadcast address.
const CABLE_PREFIX_LENGTH: u32 = 30;

#[derive(Args)]
#[command(group = ArgGroup::new("new_nodes").args(["nodes", "add"]))]
pub struct InitArguments {
    /// The directory for the cluster file, the certificate authorities and the bundles. Keep it private
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// A machine and its address on the office network. Repeat it for each machine; the first that runs is the leader
    #[arg(long = "node", value_name = "NAME=IP", value_parser = parse_assignment::<IpAddr>, requires = "model")]
    nodes: Vec<(String, IpAddr)>,
    /// Divide the machines, in their order, into this many equal groups. The store then also uses --cluster-port + 1
    #[arg(long, value_name = "N", default_value = "1", requires = "nodes")]
    groups: std::num::NonZeroUsize,
    /// The path of the model on at least one of the machines, or hf:REPO
    #[arg(long, value_name = "PATH", requires = "nodes")]
    model: Option<PathBuf>,
    /// Likewise, a small model with the same tokenizer, which proposes tokens
    #[arg(long, value_name = "PATH", requires = "nodes")]
    draft_model: Option<PathBuf>,
    /// The format of the KV cache [default: all8 if this machine has the model, and that is a 4-bit model of a measured family]
    #[arg(long, value_name = "TYPE", requires = "nodes")]
    kv_type: Option<KvType>,
    /// Which pairs of machines get a cable
    #[arg(long, value_name = "mesh|cliques|cube|ring", default_value = "mesh", requires = "nodes")]
    topology: TopologyKind,
    /// The start of the range from which each cable gets a /30 subnet
    #[arg(long, value_name = "IP", default_value = "10.90.0.0", requires = "new_nodes")]
    cable_network: Ipv4Addr,
    /// A cable with given addresses, in place of --topology. Repeat it for each cable
    #[arg(long = "cable", value_name = "NAME=IP,NAME=IP", value_parser = parse_cable, requires = "new_nodes")]
    #[arg(conflicts_with_all = ["topology", "cable_network"])]
    cables: Vec<[(String, IpAddr); 2]>,
    /// The machines have no cables of their own: send tensors to the --node addresses
    #[arg(long, requires = "nodes", conflicts_with_all = ["cables", "cable_network"])]
    shared_network: bool,
    /// The port for control connections and cables
    #[arg(long, value_name = "PORT", default_value_t = 7400, requires = "nodes")]
    cluster_port: u16,
    /// The port for HTTPS
    #[arg(long, value_name = "PORT", default_value_t = 8443, requires = "nodes")]
    api_port: u16,
    /// The data directory on the machines. Each node uses a subdirectory with its name
    #[arg(long, value_name = "DIR", default_value = "/var/lib/caldera", requires = "nodes")]
    data_dir: PathBuf,
    /// How many machines may be down while the others serve [default: 0]
    #[arg(long, value_name = "0|1|2")]
    max_missing_nodes: Option<usize>,
    /// A further DNS name or IP address for every API certificate, such as that of a load balancer. Later runs keep
    /// the names, unless they give others
    #[arg(long = "api-name", value_name = "HOST", value_parser = parse_host_name)]
    api_names: Vec<String>,
    /// Add a machine to the cluster file. Without --cable, it gets a cable to every other machine of its group
    #[arg(long, value_name = "NAME=IP", value_parser = parse_assignment::<IpAddr>)]
    add: Vec<(String, IpAddr)>,
    /// The group of the added machines, which may be a new one [default: that of the last machine]
    #[arg(long, value_name = "NAME", requires = "add")]
    group: Option<String>,
    /// Give a machine's name to a new machine. Once that is applied, the nodes refuse the old one
    #[arg(long, value_name = "NAME", conflicts_with = "nodes")]
    replace: Vec<String>,
    /// Remove a machine and its cables from the cluster file
    #[arg(long, value_name = "NAME", conflicts_with = "nodes")]
    remove: Vec<String>,
    /// Replace the keys of both certificate authorities. Nodes then refuse a lost machine, and so do clients that have
    /// the new api-ca.crt
    #[arg(long, conflicts_with = "nodes")]
    rotate: bool,
    /// With several groups, write the bundles even if they keep too few of the store's nodes to prove that it has every
    /// request. The store then waits for `caldera failover --accept-stale-stores`
    #[arg(long, conflicts_with = "nodes")]
    accept_stale_stores: bool,
}

fn parse_assignment<T: std::str::FromStr>(text: &str) -> Result<(String, T), String> {
    let parts = text.split_once('=').and_then(|(name, value)| Some((normalize_name(name), value.trim().parse().ok()?)));
    parts.ok_or_else(|| "expected NAME=IP, such as ws1=192.168.1.11".to_owned())
}

fn parse_host_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim();
    match ServerName::try_from(name.strip_prefix("*.").unwrap_or(name)) {
        Ok(_) => Ok(name.to_owned()),
        Err(_) => Err("expected an IP address or an ASCII DNS name, without a scheme or port"),
    }
}

fn parse_cable(text: &str) -> Result<[(String, IpAddr); 2], String> {
    let (a, b) = text.split_once(',').ok_or("expected two ends, such as ws1=10.0.0.1,ws2=10.0.0.2")?;
    Ok([parse_assignment(a)?, parse_assignment(b)?])
}

pub fn run(arguments: InitArguments) -> Result<()> {
    let InitArguments { output, add, replace, remove, rotate, api_names, .. } = &arguments;
    let config_path = output.join(CLUSTER_FILE_NAME);
    if !arguments.nodes.is_empty() {
        ensure!(
            !config_path.exists(),
            "{} exists; edit it and run `caldera init` without --node, or choose another --output",
            config_path.display()
        );
        let config = create_config(&arguments)?;
        config.validate()?;
        create_private_directory(output)?;
        config.save(output)?;
    }
    ensure!(
        config_path.exists(),
        "{} does not exist; give --model and one --node for each machine",
        config_path.display()
    );
    let mut config = ClusterConfig::load(&config_path)?;
    ServerOptions::from_config(&config, 0).with_context(|| config_path.display().to_string())?;
    check_nodes_stopped(&config)?;
    let had_several_groups = config.has_several_groups();
    let max_missing_nodes = arguments.max_missing_nodes.or(config.settings.max_missing_nodes);
    let is_edited =
        add.len() + replace.len() + remove.len() > 0 || max_missing_nodes != config.settings.max_missing_nodes;
    if is_edited {
        config.settings.max_missing_nodes = max_missing_nodes;
        for name in remove {
            let node = config.nodes.remove(config.get_rank(name)?);
            config.cables.retain(|cable| cable.a.node != node.name && cable.b.node != node.name);
        }
        for name in replace {
            let rank = config.get_rank(name)?;
            config.nodes[rank].id = Some(rand::random());
        }
        let group_count = config.list_group_names().len();
        add.iter().try_for_each(|node| add_node(&mut config, node, &arguments))?;
        for [a, b] in arguments.cables.iter().filter(|_| !add.is_empty()) {
            config.cables.push(CableConfig { a: create_cable_end(&config, a)?, b: create_cable_end(&config, b)? });
        }
        if config.has_several_groups() && !had_several_groups {
            config.assign_store_addresses();
        } else if config.list_group_names().len() > group_count {
            config.spread_store_addresses();
        }
        config.validate()?;
    }
    if !arguments.accept_stale_stores {
        check_store_change(output, &config)?;
    }
    if is_edited {
        config.save(output)?;
    }
    let authority_directory = output.join(AUTHORITY_DIRECTORY_NAME);
    let record_bundles = || InstallationHistory::record_bundles(&config, &authority_directory, &output.join("bundles"));
    record_bundles()?;
    write_bundles(&config, output, &authority_directory, &list_api_names(output, api_names)?, *rotate)?;
    let history = record_bundles()?;
    config
        .nodes
        .iter()
        .try_for_each(|node| history.save_file(&get_bundle_certificate_directory(output, &node.name)))?;

    println!("{}", format_cabling_list(&config));
    println!("Copy {}/NAME/ to {BUNDLE_DIRECTORY}/ on each machine.", output.join("bundles").display());
    if config.has_several_groups() {
        let names = Vec::from_iter(config.select_store().nodes.into_iter().map(|node| node.name));
        println!("The store is on {}. Put the model on one machine of each group.", names.join(", "));
    }
    if arguments.nodes.is_empty() && (had_several_groups || config.has_several_groups()) {
        println!("If nodes run, restart them with their new bundles, as docs/groups.md describes.");
    } else if arguments.nodes.is_empty() {
        println!(
            "If the group runs, do that only on new machines, start them, and run `caldera apply {}`.",
            config_path.display()
        );
    }
    println!("Give {} to clients.", CertificateUse::Api.get_authority_path(&authority_directory).display());
    println!("Keep {} private: its keys can admit a machine to the group.", authority_directory.display());
    Ok(())
}

/// Fails if the nodes would refuse to change from the bundles in `output` to `config`. The changes of a single group are
/// left to `caldera apply`, which knows the current stores.
fn check_store_change(output: &Path, config: &ClusterConfig) -> Result<()> {
    let bundles = std::fs::read_dir(output.join("bundles")).into_iter().flatten().flatten();
    let previous = bundles.filter_map(|bundle| ClusterConfig::load(&bundle.path()).ok()).next();
    let Some(previous) = previous.filter(|previous| previous.has_several_groups() || config.has_several_groups())
    else {
        return Ok(());
    };
    let (old, new) = (previous.select_store(), config.select_store());
    if let Some(change) = StoreNodes::from_config(&old).find_change(&new) {
        let [old_names, new_names] = [&old, &new].map(|store| store.join_names(0..store.nodes.len()));
        ensure!(
            change.kept_nodes.len() >= change.witness_count,
            "the store is on {old_names}, and would be on {new_names}, so it could lose acknowledged requests and API keys. \
             Each change must keep {} of its nodes: first give `store` addresses to nodes that remain, and restart, as \
             \"Changing the store's nodes\" in docs/groups.md describes. If that is impossible, or no node has run yet, add \
             --accept-stale-stores",
            change.witness_count
        );
    }
    Ok(())
}

pub fn get_bundle_certificate_directory(output: &Path, node_name: &str) -> PathBuf {
    output.join(format!("bundles/{node_name}/certificates"))
}

/// Appends a node with the ports of the last one, so that no rank changes.
fn add_node(config: &mut ClusterConfig, (name, ip): &(String, IpAddr), arguments: &InitArguments) -> Result<()> {
    ensure!(config.get_rank(name).is_err(), "the cluster file already has {name}; use --replace, or another name");
    let peers = config.nodes.clone();
    let last = peers.last().context("no machine would remain")?;
    let data_directory = last.settings.data_directory.as_ref().map(|path| match path.ends_with(&last.name) {
        true => path.with_file_name(name),
        false => path.clone(),
    });
    config.nodes.push(NodeConfig {
        name: name.clone(),
        id: Some(rand::random()),
        control: SocketAddr::new(*ip, last.control.port()),
        control_dial: None,
        group: arguments.group.as_deref().map(normalize_name).or(last.group.clone()),
        store: None,
        store_dial: None,
        api: if last.api.ip().is_unspecified() { last.api } else { SocketAddr::new(*ip, last.api.port()) },
        settings: Settings { data_directory, ..Settings::default() },
    });
    let is_network_shared = uses_only_control_addresses(config);
    let get_subnet = |ip: Ipv4Addr| ip.to_bits() >> (32 - CABLE_PREFIX_LENGTH);
    let addresses = (0..config.nodes.len()).flat_map(|rank| config.list_listen_addresses(rank));
    let used_subnets: BTreeSet<_> = addresses
        .filter_map(|address| if let IpAddr::V4(ip) = address.ip() { Some(get_subnet(ip)) } else { None })
        .collect();
    let mut free_subnets =
        (get_subnet(arguments.cable_network)..1 << CABLE_PREFIX_LENGTH).filter(|subnet| !used_subnets.contains(subnet));
    let group_name = config.nodes[peers.len()].get_group_name().to_owned();
    for peer in peers.iter().filter(|peer| arguments.cables.is_empty() && peer.get_group_name() == group_name) {
        let subnet = free_subnets.next().context("--cable-network has too few free subnets")?;
        let [peer_ip, own_ip] = match is_network_shared {
            true => [peer.control.ip(), *ip],
            false => [1, 2].map(|offset| Ipv4Addr::from_bits((subnet << (32 - CABLE_PREFIX_LENGTH)) + offset).into()),
        };
        let a = create_cable_end(config, &(peer.name.clone(), peer_ip))?;
        config.cables.push(CableConfig { a, b: create_cable_end(config, &(name.clone(), own_ip))? });
    }
    Ok(())
}

fn create_cable_end(config: &ClusterConfig, (name, ip): &(String, IpAddr)) -> Result<CableEnd> {
    let port = config.nodes[config.get_rank(name)?].control.port();
    Ok(CableEnd { node: name.clone(), address: SocketAddr::new(*ip, port), dial: None })
}

fn uses_only_control_addresses(config: &ClusterConfig) -> bool {
    let is_shared = |end: &CableEnd| config.nodes.iter().any(|node| node.control.ip() == end.address.ip());
    config.cables.iter().all(|cable| is_shared(&cable.a) && is_shared(&cable.b))
}

/// Returns an error if a node runs with its data in the output directory, as those of `caldera up` do. A node that was
/// installed from a copy of its bundle uses no file in that directory.
fn check_nodes_stopped(config: &ClusterConfig) -> Result<()> {
    let data_directories = (0..config.nodes.len()).map(|rank| config.get_data_directory(rank));
    let inner_directories = data_directories.filter(|directory| directory.starts_with(&config.directory));
    inner_directories.chain([config.directory.clone()]).try_for_each(|directory| check_directory_unlocked(&directory))
}

/// Returns `given_names`, or the stored names if none is given.
fn list_api_names(output: &Path, given_names: &[String]) -> Result<Vec<String>> {
    let path = output.join(API_NAMES_FILE_NAME);
    if !given_names.is_empty() || !path.exists() {
        return Ok(given_names.to_vec());
    }
    Ok(read_text_file(&path)?.split_whitespace().map(str::to_owned).collect())
}

/// The model need not be on this machine, and nothing is downloaded. The nodes report a model that they cannot read.
fn choose_kv_type(InitArguments { model, kv_type, .. }: &InitArguments) -> Result<Option<KvType>> {
    let is_local = |source: &&str| !source.starts_with("hf:") || caldera_hub::is_cached(source).unwrap_or(false);
    let source = model.as_deref().and_then(Path::to_str).filter(is_local);
    let Some(checkpoint) = source.and_then(|source| open_headers(source, None).ok()) else { return Ok(*kv_type) };
    Numerics::resolve(&checkpoint, None, *kv_type)?;
    let recommended_type = recommend_kv_type(&checkpoint).filter(|_| kv_type.is_none());
    if let Some(kv_type) = recommended_type {
        println!(
            "The cluster file has kv_type = \"{kv_type}\". `caldera kv-quality` measures its loss on your own text.\n"
        );
    }
    Ok(kv_type.or(recommended_type))
}

fn create_config(arguments: &InitArguments) -> Result<ClusterConfig> {
    let InitArguments { nodes, cluster_port, api_port, data_dir, model, draft_model, .. } = arguments;
    model.iter().chain(draft_model).try_for_each(|model| GeneratedModel::parse_name(model).map(drop))?;
    let model_paths = model.iter().chain(draft_model).filter(|model| caldera_cluster::is_model_path(model));
    if let Some(path) = model_paths.chain([data_dir]).find(|path| path.is_relative()) {
        bail!("{} is a path on the machines, so it must be absolute", path.display());
    }
    let create_node = |(name, ip): &(String, IpAddr)| NodeConfig {
        name: name.clone(),
        id: None,
        control: SocketAddr::new(*ip, *cluster_port),
        control_dial: None,
        group: None,
        store: None,
        store_dial: None,
        api: SocketAddr::new(*ip, *api_port),
        settings: Settings { data_directory: Some(data_dir.join(name)), ..Settings::default() },
    };
    let create_end =
        |(node, ip): (String, IpAddr)| CableEnd { node, address: SocketAddr::new(ip, *cluster_port), dial: None };
    let create_cable = |[a, b]: [(String, IpAddr); 2]| CableConfig { a: create_end(a), b: create_end(b) };
    let group_count = arguments.groups.get();
    ensure!(nodes.len().is_multiple_of(group_count), "{} nodes do not form {group_count} equal groups", nodes.len());
    let mut config = ClusterConfig {
        settings: Settings {
            model: model.clone(),
            draft_model: draft_model.clone(),
            kv_type: choose_kv_type(arguments)?.map(String::from),
            max_missing_nodes: arguments.max_missing_nodes,
            ..Settings::default()
        },
        nodes: nodes.iter().map(create_node).collect(),
        cables: list_cable_ends(arguments)?.into_iter().map(create_cable).collect(),
        ..ClusterConfig::default()
    };
    if group_count > 1 {
        for (rank, node) in config.nodes.iter_mut().enumerate() {
            node.group = Some(format!("group-{}", rank * group_count / nodes.len()));
        }
        config.assign_store_addresses();
    }
    Ok(config)
}

fn list_cable_ends(arguments: &InitArguments) -> Result<Vec<[(String, IpAddr); 2]>> {
    let InitArguments { nodes, cables, topology, cable_network, shared_network, .. } = arguments;
    if !cables.is_empty() {
        return Ok(cables.clone());
    }
    let subnet_size = 1 << (32 - CABLE_PREFIX_LENGTH);
    let group_size = nodes.len() / arguments.groups;
    let pairs =
        caldera_cluster::repeat_cables(&topology.build_topology(group_size)?.get_links(), group_size, nodes.len());
    let first_address = cable_network.to_bits();
    ensure!(
        first_address.is_multiple_of(subnet_size)
            && first_address.checked_add(subnet_size * pairs.len() as u32).is_some(),
        "--cable-network {cable_network} does not start a range of /{CABLE_PREFIX_LENGTH} subnets; use an address such as 10.90.0.0"
    );
    let get_end = |rank: usize, offset: u32| match shared_network {
        true => nodes[rank].clone(),
        false => (nodes[rank].0.clone(), Ipv4Addr::from_bits(first_address + offset).into()),
    };
    Ok(pairs
        .into_iter()
        .zip(0..)
        .map(|((a, b), index)| [get_end(a, index * subnet_size + 1), get_end(b, index * subnet_size + 2)])
        .collect())
}

fn write_bundles(
    config: &ClusterConfig,
    output: &Path,
    authority_directory: &Path,
    api_names: &[String],
    is_rotation: bool,
) -> Result<()> {
    let mut api_authority = Authority::load_or_create(CertificateUse::Api, authority_directory)?;
    let added_names = api_authority.list_added_names(api_names)?;
    // A client that connects to an IP address sends no server name by which a node could select a certificate.
    if let Some(ip) = added_names.iter().find(|name| name.parse::<IpAddr>().is_ok()) {
        bail!(
            "clients with the current api-ca.crt would refuse every node whose certificate has the address {ip}; use a DNS \
             name, or delete {}/api-ca.* and give every client the new api-ca.crt",
            authority_directory.display()
        );
    }
    let cluster_authority = match is_rotation {
        true => Authority::rotate_cluster_authority(authority_directory)?,
        false => Authority::load_or_create(CertificateUse::Cluster, authority_directory)?,
    };
    replace_file(&output.join(API_NAMES_FILE_NAME), &api_names.join("\n"), 0o644)?;
    let list_host_names = |NodeConfig { name, api, control, .. }: &NodeConfig| -> Vec<String> {
        let api_ip = if api.ip().is_unspecified() { control.ip() } else { api.ip() };
        [name.clone(), api_ip.to_string()].into_iter().chain(api_names.iter().cloned()).collect()
    };
    let all_host_names = Vec::from_iter(BTreeSet::from_iter(config.nodes.iter().flat_map(list_host_names)));
    // The name of an added machine may later become an `--api-name`.
    let all_added_names = api_authority.list_added_names(&all_host_names)?;
    if api_authority.constrain_names(authority_directory, &all_host_names, &all_added_names)?
        && !all_added_names.is_empty()
    {
        println!("The host names that api-ca.crt permits have changed. Clients need the new file for added names.\n");
    }
    if is_rotation && api_authority.is_external()? {
        println!("The API authority is this site's own, and stays. Revoke a lost machine's API certificate there.\n");
    } else if is_rotation {
        api_authority.replace_key(authority_directory, &all_host_names, &all_added_names)?;
        println!(
            "Clients trust a lost machine until they have the new api-ca.crt. They keep working meanwhile, except that those \
             with Go or GnuTLS need it at once if their file is from a version before 0.6.0.\n"
        );
    }
    let bundles_directory = output.join("bundles");
    if bundles_directory.exists() {
        remove_bundles(&bundles_directory)
            .with_context(|| format!("cannot replace {}", bundles_directory.display()))?;
    }
    for (rank, node) in config.nodes.iter().enumerate() {
        let (name, bundle) = (&node.name, bundles_directory.join(&node.name));
        cluster_authority.issue_certificate(
            &bundle.join("certificates"),
            name,
            node.id.map(format_id_name).as_slice(),
        )?;
        let [source, target] = [authority_directory, &bundle.join("certificates")]
            .map(|directory| CertificateUse::Cluster.get_paths(directory, name).get_previous_authorities_path());
        if source.exists() {
            replace_file(&target, &read_text_file(&source)?, 0o644)?;
        }
        let host_names: Vec<_> = list_host_names(node).into_iter().filter(|name| !added_names.contains(name)).collect();
        api_authority.issue_certificate(&bundle.join("certificates"), name, &host_names)?;
        // As after a change of its address, the node's own names may be added ones.
        let has_added_name = host_names.iter().any(|name| all_added_names.contains(name));
        let original_names =
            Vec::from_iter(host_names.into_iter().filter(|name| has_added_name && !all_added_names.contains(name)));
        api_authority.issue_added_certificates(&bundle.join("certificates"), name, &original_names, &added_names)?;
        std::fs::copy(output.join(CLUSTER_FILE_NAME), bundle.join(CLUSTER_FILE_NAME))
            .and_then(|_| std::fs::write(bundle.join(SERVICE_FILE_NAME), format_service_file(config, rank)))
            .with_context(|| format!("cannot write the bundle {}", bundle.display()))?;
    }
    Ok(())
}

/// Removes only what `write_bundles` wrote: a node that runs from its bundle may keep its saved requests there.
fn remove_bundles(bundles_directory: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(bundles_directory)? {
        let bundle = entry?.path();
        if bundle.join("certificates").is_dir() {
            std::fs::remove_dir_all(bundle.join("certificates"))?;
        }
        let files = [CLUSTER_FILE_NAME, SERVICE_FILE_NAME].map(|name| bundle.join(name));
        files.iter().filter(|path| path.exists()).try_for_each(std::fs::remove_file)?;
        // This fails, as intended, if the bundle has other files.
        let _ = std::fs::remove_dir(bundle);
    }
    Ok(())
}

/// The unit mounts the file system read-only, so it must list each directory that the node writes.
fn format_service_file(config: &ClusterConfig, rank: usize) -> String {
    let installed_config = ClusterConfig { directory: BUNDLE_DIRECTORY.into(), ..config.clone() };
    let cache_directory = config.nodes[rank].settings.merge_defaults(&config.settings).cache_directory;
    let cache_directory = cache_directory.map(|directory| installed_config.directory.join(directory));
    let certificate_directory = Some(installed_config.get_installed_certificate_directory(rank))
        .filter(|directory| !directory.starts_with(BUNDLE_DIRECTORY));
    let directories =
        [installed_config.get_data_directory(rank)].into_iter().chain(cache_directory).chain(certificate_directory);
    let lines: String = directories
        .map(|directory| format!("ReadWritePaths=\"-{}\"\n", directory.to_string_lossy().replace('%', "%%")))
        .collect();
    SERVICE_FILE.replace("ProtectSystem=strict\n", &format!("ProtectSystem=strict\n{lines}"))
}

fn format_cabling_list(config: &ClusterConfig) -> String {
    if uses_only_control_addresses(config) {
        return "There are no cables to plug: all traffic uses the control addresses.\n".to_owned();
    }
    let create_row = |(index, CableConfig { a, b }): (usize, &CableConfig)| {
        [
            (index + 1).to_string(),
            a.node.clone(),
            a.address.ip().to_string(),
            b.node.clone(),
            b.address.ip().to_string(),
        ]
    };
    let port_count = (0..config.nodes.len()).map(|rank| config.list_neighbors(rank).len()).max().unwrap_or(0);
    let table = format_table(
        ["CABLE", "MACHINE", "ADDRESS", "MACHINE", "ADDRESS"],
        config.cables.iter().enumerate().map(create_row),
    );
    format!(
        "{table}\nEach machine needs up to {port_count} ports. Give each port its address; generated ones are /{CABLE_PREFIX_LENGTH}.\n"
    )
}
