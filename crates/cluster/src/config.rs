//! The cluster file: nodes, cables and settings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use caldera_checkpoint::is_generated_model;
use serde::{Deserialize, Serialize};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::certificates::CertificateUse;
use crate::config_positions::FileSection;
use crate::configuration::NodeIdentity;
use crate::formation::GroupRules;
use crate::settings::{REMOVED_SETTINGS, Settings};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
pub const MAX_NODE_COUNT: usize = caldera_system::MAX_RANK_COUNT;
/// In a smaller group, all nodes but one are no majority.
pub const MIN_FAILOVER_NODE_COUNT: usize = 3;
const MAX_NAME_LENGTH: usize = 63;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    #[serde(default)]
    pub settings: Settings,
    /// Options of the HTTP server, which this crate does not interpret.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub api: toml::Table,
    /// A node's index is its ID, which users see as its rank.
    #[serde(default, rename = "node")]
    pub nodes: Vec<NodeConfig>,
    #[serde(default, rename = "cable", skip_serializing_if = "Vec::is_empty")]
    pub cables: Vec<CableConfig>,
    /// The base of relative paths: the directory of the cluster file.
    #[serde(skip)]
    pub directory: PathBuf,
    /// Empty if the cluster file is `CLUSTER_FILE_NAME`, which `load` finds by its directory.
    #[serde(skip)]
    pub custom_file_name: PathBuf,
    /// The settings in the file that this version ignores.
    #[serde(skip)]
    pub removed_settings: Vec<&'static str>,
    /// See `ConfigurationRecord::version`.
    #[serde(skip)]
    pub applied_version: u64,
    /// By rank and use, the certificates from `caldera apply` that supersede those in `certificate_directory`.
    #[serde(skip)]
    pub applied_certificate_directories: BTreeMap<(usize, CertificateUse), PathBuf>,
    /// The file with several groups, if this is the result of its `select_group` or `select_store`.
    #[serde(skip)]
    pub whole_cluster: Option<Arc<ClusterConfig>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    /// The nodes of one group compute each of its tokens together.
    pub group: Option<String>,
    /// Distinguishes this machine from earlier ones with its name. Its cluster certificate must have the ID.
    pub id: Option<u32>,
    /// The listen address for other nodes and for the operator's commands.
    pub control: SocketAddr,
    /// The address that others dial to reach `control`, if a proxy or NAT is in between.
    pub control_dial: Option<SocketAddr>,
    /// With several groups, the listen address of this node's store. Without it, the node holds none.
    pub store: Option<SocketAddr>,
    /// Like `control_dial`, for `store`.
    pub store_dial: Option<SocketAddr>,
    /// The listen address for HTTP. With port 0, the operating system chooses a port at each start.
    pub api: SocketAddr,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
}

/// The end with the higher rank dials the other end, from its own IP address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CableConfig {
    pub a: CableEnd,
    pub b: CableEnd,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CableEnd {
    pub node: String,
    pub address: SocketAddr,
    /// The address that the other end dials to reach `address`, if a proxy is in between.
    pub dial: Option<SocketAddr>,
}

/// Returns false for the name of a generated model, or of one on the hub.
pub fn is_model_path(model: &Path) -> bool {
    !is_generated_model(model) && !model.to_string_lossy().starts_with("hf:")
}

fn is_default(settings: &Settings) -> bool {
    *settings == Settings::default()
}

impl ClusterConfig {
    /// Reads a cluster file, or `cluster.toml` in a directory.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { path.join(CLUSTER_FILE_NAME) } else { path.to_owned() };
        let text = std::fs::read_to_string(&path)
            .with_context(|| format!("cannot read the cluster file {}", path.display()))?;
        let mut config = Self::parse(&text).with_context(|| path.display().to_string())?;
        config.directory = std::path::absolute(&path)?.parent().map(Path::to_owned).unwrap_or_default();
        config.custom_file_name = path.file_name().filter(|&name| name != CLUSTER_FILE_NAME).unwrap_or_default().into();
        Ok(config)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let describe_error = |offset: Option<usize>, message: &str| match offset {
            Some(offset) => {
                let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
                anyhow!("line {line_number}: {message}")
            }
            None => anyhow!("{message}"),
        };
        let describe_syntax_error = |error: toml::de::Error| {
            let hint = match error.message().contains("socket address") {
                true => "; write an IP address and a port, such as \"192.168.1.11:7400\"",
                false => "",
            };
            describe_error(error.span().map(|span| span.start), &format!("{}{hint}", error.message()))
        };
        let mut root = DeTable::parse(text).map_err(describe_syntax_error)?;
        let removed_settings = strip_removed_settings(root.get_mut());
        let mut config = Self::deserialize(toml::de::Deserializer::from(root)).map_err(describe_syntax_error)?;
        config.removed_settings = removed_settings;
        let cable_names = config.cables.iter_mut().flat_map(|cable| [&mut cable.a.node, &mut cable.b.node]);
        for name in
            config.nodes.iter_mut().flat_map(|node| node.group.iter_mut().chain([&mut node.name])).chain(cable_names)
        {
            *name = normalize_name(name);
        }
        let root = DeTable::parse(text).map_err(describe_syntax_error)?;
        let describe_section_error = |(section, message): (FileSection, String)| {
            describe_error(section.find_error_offset(root.get_ref(), &message), &message)
        };
        config.find_error().map_err(describe_section_error)?;
        Ok(config)
    }

    /// Checks a configuration that was built or changed in code.
    pub fn validate(&self) -> Result<()> {
        self.find_error().map_err(|(_, message)| anyhow!(message))
    }

    /// Validates the configuration and writes it to `cluster.toml` in `directory`. Returns the path.
    pub fn save(&self, directory: &Path) -> Result<PathBuf> {
        self.validate()?;
        let path = directory.join(CLUSTER_FILE_NAME);
        crate::durable_file::replace_file(&path, &self.format_text()?, 0o644)?;
        Ok(path)
    }

    /// Returns the cluster file in one form, whatever its comments and layout were.
    pub fn format_text(&self) -> Result<String> {
        let without_cables = Self { cables: Vec::new(), ..self.clone() };
        let mut text = toml::to_string(&without_cables)?;
        for cable in &self.cables {
            let (a, b) = (toml::Value::try_from(&cable.a)?, toml::Value::try_from(&cable.b)?);
            text += &format!("\n[[cable]]\na = {a}\nb = {b}\n");
        }
        Ok(text)
    }

    /// Returns an argument for `load`.
    pub fn get_path(&self) -> PathBuf {
        self.directory.join(&self.custom_file_name)
    }

    /// Returns the path of the cluster file itself.
    pub fn find_file_path(&self) -> PathBuf {
        let has_default_name = self.custom_file_name.as_os_str().is_empty();
        if has_default_name { self.directory.join(CLUSTER_FILE_NAME) } else { self.get_path() }
    }

    pub fn find_node(&self, identity: &NodeIdentity) -> Option<usize> {
        self.nodes.iter().position(|node| node.name == identity.name && node.id == identity.id)
    }

    pub fn get_rank(&self, name: &str) -> Result<usize> {
        let name = normalize_name(name);
        self.nodes.iter().position(|node| node.name == name).ok_or_else(|| {
            anyhow!(
                "the cluster file has no node named \"{name}\"; use one of {}",
                self.join_names(0..self.nodes.len())
            )
        })
    }

    /// Returns the settings of one node, with absolute paths and with the default directories filled in.
    pub fn get_settings(&self, rank: usize) -> Settings {
        let mut settings = self.nodes[rank].settings.merge_defaults(&self.settings);
        settings.data_directory = Some(self.get_data_directory(rank));
        settings.cache_directory = Some(self.get_cache_directory(rank));
        settings.certificate_directory = Some(self.get_certificate_directory(rank));
        let resolve_model = |path: PathBuf| if is_model_path(&path) { self.directory.join(path) } else { path };
        settings.model = settings.model.map(resolve_model);
        settings.draft_model = settings.draft_model.map(resolve_model);
        settings.chat_template = settings.chat_template.map(|path| self.directory.join(path));
        settings
    }

    pub fn get_max_missing_count(&self) -> usize {
        self.settings.max_missing_nodes.unwrap_or(0)
    }

    pub fn create_group_rules(&self) -> GroupRules {
        let mut rules = GroupRules::new(self.nodes.len(), &self.list_cable_ranks(), self.get_max_missing_count());
        rules.holds_stores = self.whole_cluster.is_none() || self.is_store();
        rules
    }

    pub fn list_work_shares(&self) -> Vec<usize> {
        (0..self.nodes.len()).map(|rank| self.get_settings(rank).work_share.unwrap_or(1)).collect()
    }

    pub fn get_data_directory(&self, rank: usize) -> PathBuf {
        let configured = self.find_path(rank, |settings| &settings.data_directory);
        configured.unwrap_or_else(|| self.directory.join(&self.nodes[rank].name))
    }

    pub fn get_cache_directory(&self, rank: usize) -> PathBuf {
        let configured = self.find_path(rank, |settings| &settings.cache_directory);
        let configured = configured.map(|directory| directory.join(&self.nodes[rank].name));
        configured.unwrap_or_else(|| self.get_data_directory(rank).join("cache"))
    }

    /// Returns the directory of the cluster certificate that is in effect.
    pub fn get_certificate_directory(&self, rank: usize) -> PathBuf {
        self.get_directory_for_use(rank, CertificateUse::Cluster)
    }

    pub fn get_directory_for_use(&self, rank: usize, certificate_use: CertificateUse) -> PathBuf {
        let applied = self.applied_certificate_directories.get(&(rank, certificate_use)).cloned();
        applied.unwrap_or_else(|| self.get_installed_certificate_directory(rank))
    }

    /// Returns whether this machine has the cluster key of the node `rank`.
    pub fn has_node_key(&self, rank: usize) -> bool {
        CertificateUse::Cluster.get_paths(&self.get_certificate_directory(rank), &self.nodes[rank].name).key.exists()
    }

    pub fn get_installed_certificate_directory(&self, rank: usize) -> PathBuf {
        let configured = self.find_path(rank, |settings| &settings.certificate_directory);
        configured.unwrap_or_else(|| self.directory.join("certificates"))
    }

    fn find_path(&self, rank: usize, select: fn(&Settings) -> &Option<PathBuf>) -> Option<PathBuf> {
        let path = select(&self.nodes[rank].settings).as_ref().or(select(&self.settings).as_ref())?;
        Some(self.directory.join(path))
    }

    /// Returns the ranks at the ends `a` and `b` of each cable.
    pub fn list_cable_ranks(&self) -> Vec<(usize, usize)> {
        let get_ranks =
            |cable: &CableConfig| Some((self.get_rank(&cable.a.node).ok()?, self.get_rank(&cable.b.node).ok()?));
        self.cables.iter().filter_map(get_ranks).collect()
    }

    /// Returns the ends of the cable between two ranks: first that of `rank`, then that of `peer_rank`.
    pub fn find_cable(&self, rank: usize, peer_rank: usize) -> Option<(&CableEnd, &CableEnd)> {
        let mut ends = self.cables.iter().flat_map(|cable| [(&cable.a, &cable.b), (&cable.b, &cable.a)]);
        ends.find(|(own, peer)| own.node == self.nodes[rank].name && peer.node == self.nodes[peer_rank].name)
    }

    /// Returns the ranks that have a cable to `rank`, in ascending order.
    pub fn list_neighbors(&self, rank: usize) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&peer_rank| self.find_cable(rank, peer_rank).is_some()).collect()
    }

    /// Returns the distinct control and cable addresses of `rank`.
    pub fn list_listen_addresses(&self, rank: usize) -> Vec<SocketAddr> {
        let node = &self.nodes[rank];
        let ends = self.cables.iter().flat_map(|cable| [&cable.a, &cable.b]).filter(|end| end.node == node.name);
        let mut addresses: Vec<_> = ends.map(|end| end.address).chain([node.control]).collect();
        addresses.sort();
        addresses.dedup();
        addresses
    }

    /// Returns the entries on which all nodes must agree. Other settings and dial addresses may differ between nodes.
    pub fn list_membership_entries(&self) -> Vec<String> {
        let describe_node = |(rank, node): (usize, &NodeConfig)| {
            let work_share = self.get_settings(rank).work_share.filter(|&work_share| work_share != 1);
            let suffix = work_share.map_or(String::new(), |work_share| format!(" with work_share {work_share}"));
            let id = node.id.map_or(String::new(), |id| format!(" (ID {id})"));
            format!("rank {rank} = {}{id} at {}{suffix}", node.name, node.control)
        };
        let describe_cable = |cable: &CableConfig| {
            let mut ends = [&cable.a, &cable.b].map(|end| format!("{} at {}", end.node, end.address));
            ends.sort();
            format!("cable {}", ends.join(" to "))
        };
        let mut cables: Vec<_> = self.cables.iter().map(describe_cable).collect();
        cables.sort();
        let max_missing_entry = format!("max_missing_nodes = {}", self.get_max_missing_count());
        self.nodes.iter().enumerate().map(describe_node).chain(cables).chain([max_missing_entry]).collect()
    }

    pub fn join_names(&self, ranks: impl IntoIterator<Item = usize>) -> String {
        ranks.into_iter().map(|rank| self.nodes[rank].name.as_str()).collect::<Vec<_>>().join(", ")
    }

    fn find_error(&self) -> Result<(), (FileSection, String)> {
        let node_count = self.nodes.len();
        if !self.has_several_groups() && !(1..=MAX_NODE_COUNT).contains(&node_count) {
            let message = format!("there are {node_count} [[node]] tables; list from 1 to {MAX_NODE_COUNT} nodes");
            return Err((FileSection::File, message));
        }
        self.settings.validate_ranges().map_err(|message| (FileSection::Settings, message))?;
        let max_missing_count = self.get_max_missing_count();
        if node_count <= 2 * max_missing_count {
            let message = format!(
                "max_missing_nodes = {max_missing_count} needs at least {} nodes; set it to {}",
                2 * max_missing_count + 1,
                (node_count - 1) / 2
            );
            return Err((FileSection::Settings, message));
        }
        for rank in 0..node_count {
            self.validate_node(rank).map_err(|message| (FileSection::Node(rank), message))?;
        }
        for index in 0..self.cables.len() {
            self.validate_cable(index).map_err(|message| (FileSection::Cable(index), message))?;
        }
        if self.has_several_groups() {
            return self.validate_groups().map_err(|error| (FileSection::File, error.to_string()));
        }
        let rules = self.create_group_rules();
        let reachable_nodes = rules.find_reachable_nodes(rules.get_all_nodes());
        let isolated_nodes = rules.get_all_nodes() - reachable_nodes;
        let Some(rank) = isolated_nodes.first() else { return Ok(()) };
        let (isolated, connected) = (self.join_names(isolated_nodes), self.join_names(reachable_nodes));
        let message =
            format!("no path of cables joins ({isolated}) to ({connected}); add a [[cable]] between the two sets");
        Err((FileSection::Node(rank), message))
    }

    fn validate_node(&self, rank: usize) -> Result<(), String> {
        let NodeConfig { name, control, control_dial, api, settings, .. } = &self.nodes[rank];
        for (kind, name) in [("node", &**name), ("group", self.nodes[rank].get_group_name())] {
            let is_label = name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-');
            if !is_label || !(1..=MAX_NAME_LENGTH).contains(&name.len()) || name.starts_with('-') || name.ends_with('-')
            {
                return Err(format!(
                    "the {kind} name {name:?} is invalid; use 1 to {MAX_NAME_LENGTH} letters, digits and inner hyphens"
                ));
            }
        }
        if self.nodes[..rank].iter().any(|other| other.name == *name) {
            return Err(format!("two nodes are named \"{name}\"; rename one of them"));
        }
        if settings.model.is_none() && self.settings.model.is_none() {
            return Err(format!("node {name} has no model; add model = \"PATH\" to [settings]"));
        }
        if api == control {
            return Err(format!("the api address of {name} is {api}; give it a port of its own"));
        }
        if settings.max_missing_nodes.is_some() {
            return Err("max_missing_nodes must be equal on all nodes; move it to [settings]".to_owned());
        }
        if settings.subgroups.is_some() {
            return Err("subgroups must be equal on all nodes; move it to [settings]".to_owned());
        }
        settings.validate_ranges()?;
        self.validate_link_emulation(rank)?;
        let NodeConfig { store, store_dial, .. } = self.nodes[rank];
        store.map(|store| self.validate_address(rank, store, store_dial)).transpose()?;
        self.validate_address(rank, *control, *control_dial)
    }

    /// An emulated link compares the sender's monotonic clock with the receiver's, so both must be on one machine.
    fn validate_link_emulation(&self, rank: usize) -> Result<(), String> {
        let settings = self.nodes[rank].settings.merge_defaults(&self.settings);
        let is_emulated =
            settings.link_gbps.is_some() || settings.link_latency_us > Some(0.0) || settings.link_jitter_us > Some(0.0);
        let ends = self.cables.iter().flat_map(|cable| [&cable.a, &cable.b]);
        let mut addresses = ends.map(|end| end.dial.unwrap_or(end.address));
        match addresses.find(|address| is_emulated && !address.ip().is_loopback()) {
            Some(address) => Err(format!(
                "link_latency_us and link_gbps emulate cables within one machine, as does link_jitter_us, but {address} is \
                 not a loopback address; remove these settings"
            )),
            None => Ok(()),
        }
    }

    fn validate_cable(&self, index: usize) -> Result<(), String> {
        let CableConfig { a, b } = &self.cables[index];
        for end in [a, b] {
            let rank = self.get_rank(&end.node).map_err(|error| error.to_string())?;
            if end.address == self.nodes[rank].api {
                return Err(format!("{} is the api address of {}; use another port", end.address, end.node));
            }
            self.validate_address(rank, end.address, end.dial)?;
        }
        let has_node = |cable: &CableConfig, name: &str| cable.a.node == name || cable.b.node == name;
        if a.node == b.node {
            Err(format!("both ends of the cable are on {}; change the node of one end", a.node))
        } else if self.cables[..index].iter().any(|other| has_node(other, &a.node) && has_node(other, &b.node)) {
            Err(format!("{} and {} already have a cable; remove one of the two", a.node, b.node))
        } else if a.address.is_ipv4() != b.address.is_ipv4() {
            Err(format!("{} and {} mix IPv4 and IPv6; use one family on a cable", a.address, b.address))
        } else {
            Ok(())
        }
    }

    fn validate_address(&self, rank: usize, address: SocketAddr, dial: Option<SocketAddr>) -> Result<(), String> {
        let name = &self.nodes[rank].name;
        let dial = dial.unwrap_or(address);
        if address.port() == 0 || dial.port() == 0 || dial.ip().is_unspecified() {
            return Err(format!(
                "other nodes cannot dial {name} at {dial}; write its own IP address and a nonzero port"
            ));
        }
        let is_owner = |other_rank: &usize| self.list_listen_addresses(*other_rank).contains(&address);
        match (0..rank).find(is_owner).filter(|_| !address.ip().is_unspecified()) {
            Some(owner) => Err(format!("{name} and {} both use {address}; change one of them", self.nodes[owner].name)),
            None => Ok(()),
        }
    }
}

/// Removes `REMOVED_SETTINGS` from `[settings]` and each `[node.settings]`, and returns those that were present.
fn strip_removed_settings(root: &mut DeTable) -> Vec<&'static str> {
    fn strip_setting(parent: &mut DeTable, name: &str) -> bool {
        match parent.get_mut("settings").map(Spanned::get_mut) {
            Some(DeValue::Table(settings)) => settings.remove(name).is_some(),
            _ => false,
        }
    }
    let was_present = |name: &&str| {
        let mut was_present = strip_setting(root, name);
        if let Some(DeValue::Array(nodes)) = root.get_mut("node").map(Spanned::get_mut) {
            for node in nodes.iter_mut() {
                if let DeValue::Table(node) = node.get_mut() {
                    was_present |= strip_setting(node, name);
                }
            }
        }
        was_present
    };
    REMOVED_SETTINGS.iter().copied().filter(was_present).collect()
}

/// Node names are DNS labels in certificates, so their letter case has no meaning.
pub fn normalize_name(name: &str) -> String {
    name.trim().to_ascii_lowercase()
}
