//! Finds a certificate that the running nodes accept, and a node that serves.

use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use caldera_cluster::configuration::CertificateFiles;
use caldera_cluster::network::{ConfigurationSession, ConfigurationState, Credentials};
use caldera_cluster::{CertificateUse, ClusterConfig, InstallationHistory, NodeConfig};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::commands::init::{AUTHORITY_DIRECTORY_NAME, get_bundle_certificate_directory};

/// For each source. A certificate fails if its node is new or replaced, and each failure can take a second.
const MAX_CANDIDATE_COUNT: usize = 3;

pub struct Connector {
    candidates: Vec<Credentials>,
    nodes: Vec<NodeConfig>,
}

/// Returns whether `file` is in the `--output` of `caldera init`.
pub fn has_bundles(file: &ClusterConfig) -> bool {
    file.directory.join("bundles").is_dir()
}

/// Returns the certificates in the bundle of `node` beside `file`, if there are bundles.
pub fn read_bundle(file: &ClusterConfig, node: &NodeConfig) -> Result<Option<CertificateFiles>> {
    if !has_bundles(file) {
        return Ok(None);
    }
    let directory = get_bundle_certificate_directory(&file.directory, &node.name);
    let get_addresses = |node: &NodeConfig| [node.control.ip(), node.api.ip()];
    let is_current = ClusterConfig::load(&directory.with_file_name("")).is_ok_and(|bundle| {
        bundle.find_node(&node.into()).is_some_and(|rank| get_addresses(&bundle.nodes[rank]) == get_addresses(node))
    });
    ensure!(
        is_current,
        "the bundle of {} is missing, or is for another address or ID; run `caldera init --output {}` first",
        node.name,
        file.directory.display()
    );
    Ok(Some(CertificateFiles::read_files(&node.name, &CertificateUse::ALL, |_| directory.clone())))
}

pub async fn open_session(
    credentials: &Credentials,
    node: &NodeConfig,
) -> Result<(ConfigurationSession, ConfigurationState)> {
    let mut session = ConfigurationSession::connect(credentials, node).await?;
    let state = session.get_state().await?;
    Ok((session, state))
}

impl Connector {
    /// `local_configs` are those whose nodes may have their keys on this machine.
    pub fn new(file: &ClusterConfig, local_configs: &[ClusterConfig]) -> Result<Self> {
        let load_credentials = |directory: &Path, node: &NodeConfig| {
            // A bundle keeps this list after its rotation is complete, so no private key may be sent on its evidence.
            let list_directory =
                if has_bundles(file) { &file.directory.join(AUTHORITY_DIRECTORY_NAME) } else { directory };
            let path = CertificateUse::Cluster.get_paths(list_directory, &node.name).get_previous_authorities_path();
            Credentials::with_further_authorities(directory, &node.name, path.exists().then_some(&path)).ok()
        };
        let mut candidates = Vec::new();
        for config in local_configs {
            let load_rank = |rank| load_credentials(&config.get_certificate_directory(rank), &config.nodes[rank]);
            candidates.extend((0..config.nodes.len()).filter_map(load_rank).take(MAX_CANDIDATE_COUNT));
        }
        let load_bundle =
            |node: &NodeConfig| load_credentials(&get_bundle_certificate_directory(&file.directory, &node.name), node);
        candidates.extend(file.nodes.iter().filter_map(load_bundle).take(MAX_CANDIDATE_COUNT));
        ensure!(
            !candidates.is_empty(),
            "no node key is readable; run this on the cluster file in the --output of `caldera init`, or on a node as a user \
             who can read its bundle"
        );
        let mut nodes = file.nodes.clone();
        let local_nodes = local_configs.iter().flat_map(|config| &config.nodes);
        nodes.extend(local_nodes.filter(|node| !file.nodes.contains(node)).cloned());
        nodes.extend(InstallationHistory::list_earlier_nodes(file)?);
        Ok(Self { candidates, nodes })
    }

    /// Returns the state of a node that serves, and the credentials that it accepted.
    pub async fn find_serving_node(&self) -> Result<(&Credentials, ConfigurationState)> {
        let (mut problem, mut first_error) = (None, None);
        for credentials in &self.candidates {
            let mut sessions: FuturesUnordered<_> =
                self.nodes.iter().map(|node| open_session(credentials, node)).collect();
            while let Some(result) = sessions.next().await {
                match result {
                    Ok((_, state)) if state.group.is_some() && state.running_version == state.record.version => {
                        return Ok((credentials, state));
                    }
                    Ok((_, state)) => problem = problem.or(state.problem),
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
        }
        if let Some(problem) = problem {
            bail!("no group serves: {problem}");
        }
        Err(first_error
            .map_or_else(|| anyhow!("the group is changing its epoch"), |error| error.context("no node answers")))
    }
}
