//! Decides from the cluster file which nodes are mirrors, so that all nodes agree.

use anyhow::{Context, Result};
use caldera_checkpoint::ModelConfig;
use caldera_cluster::{ClusterConfig, SubgroupCount};
use caldera_collective::Topology;
use caldera_model::{MirrorPairing, Partition};

/// Returns the pairing that the settings and the cables allow, whatever the model.
pub(crate) fn select_pairing(config: &ClusterConfig) -> Option<MirrorPairing> {
    if config.settings.subgroups == Some(SubgroupCount::One) {
        return None;
    }
    MirrorPairing::select_for_topology(&Topology::from_links(config.nodes.len(), &config.list_cable_ranks()).ok()?)
}

/// Like `select_pairing`, if `model` allows subgroups too. Fails if the settings require them and they are impossible.
pub(super) fn plan_pairing(config: &ClusterConfig, model: &ModelConfig) -> Result<Option<MirrorPairing>> {
    let support = Partition::check_subgroups(model, config.nodes.len(), config.get_max_missing_count());
    let pairing = support.map_err(anyhow::Error::from).and_then(|()| {
        select_pairing(config).context("the cables connect neither each half of the nodes nor every second node")
    });
    match config.settings.subgroups {
        Some(SubgroupCount::Two) => pairing.map(Some).context("subgroups = 2 is impossible; set it to \"auto\" or 1"),
        _ => Ok(pairing.ok()),
    }
}
