//! Whether the members of an epoch may change the configuration.

use anyhow::{Result, ensure};
use caldera_system::NodeSet;

use crate::config::ClusterConfig;
use crate::formation::{Obstacle, PlannedGroup};
use crate::settings::Settings;

/// Returns the ranks in `new` of those of `nodes`, which are ranks in `old`, that are neither removed nor replaced.
pub fn list_kept_nodes(old: &ClusterConfig, new: &ClusterConfig, nodes: NodeSet) -> NodeSet {
    nodes.iter().filter_map(|node| new.find_node(&(&old.nodes[node]).into())).collect()
}

/// Fails if a group of `new` could lack a write that `members` of `old` have. They must have merged their stores.
pub fn check_stores(old: &ClusterConfig, new: &ClusterConfig, members: NodeSet) -> Result<()> {
    let (quorum, current_nodes) = (new.create_group_rules().store_quorum, list_kept_nodes(old, new, members));
    let stale_nodes = list_kept_nodes(old, new, NodeSet::from_count(old.nodes.len()) - members) & quorum.nodes;
    let current_count = (current_nodes & quorum.nodes).len();
    ensure!(current_count > 0, "no member of the group remains, so its saved requests would be lost; keep one");
    ensure!(
        stale_nodes.is_empty()
            || stale_nodes.len() <= quorum.get_max_absent_count() && current_count >= quorum.get_witness_count(),
        "the group serves without {}, so only {} would have the latest requests; wait for the absent nodes, or remove \
         them too",
        new.join_names(stale_nodes),
        new.join_names(current_nodes)
    );
    Ok(())
}

/// Returns the ranks in `new` that have the names of `nodes`, which are ranks in `old`. They may be replacements.
pub fn list_nodes_by_name(old: &ClusterConfig, new: &ClusterConfig, nodes: NodeSet) -> NodeSet {
    nodes.iter().filter_map(|node| new.get_rank(&old.nodes[node].name).ok()).collect()
}

/// Fails unless `ready_nodes` form a group of `new` by themselves. `current_nodes` are those with merged stores. They keep
/// the operator's permission to serve without `waived_nodes`.
pub fn check_availability(
    new: &ClusterConfig,
    ready_nodes: NodeSet,
    current_nodes: NodeSet,
    waived_nodes: NodeSet,
) -> Result<()> {
    let rules = new.create_group_rules();
    let absent_nodes = rules.get_all_nodes() - ready_nodes;
    let group = PlannedGroup {
        members: ready_nodes,
        current_nodes,
        covering_nodes: ready_nodes
            .iter()
            .filter(|&node| new.get_settings(node).standby_copies != Some(false))
            .collect(),
        has_waiver: absent_nodes == waived_nodes && ready_nodes == current_nodes,
    };
    let cause = match rules.check_planned_group(&group) {
        Ok(()) => return Ok(()),
        Err(Obstacle::NoCablePath) => "no path of cables joins the others".to_owned(),
        Err(Obstacle::NotCovering(node)) => format!("{} has no standby copies", new.nodes[node].name),
        Err(Obstacle::StaleStores | Obstacle::NotCaughtUp) => {
            format!("only {} has the saved requests", new.join_names(current_nodes))
        }
        Err(Obstacle::NoMajority) => "the others are no majority".to_owned(),
        Err(_) => format!("max_missing_nodes is {}", rules.store_quorum.max_missing_count),
    };
    let names = new.join_names(absent_nodes);
    anyhow::bail!("the group would stop without {names}, because {cause}; start {names} first")
}

/// Fails if the node with `old_rank` can change to `new` only by a restart.
pub fn check_online_change(old: &ClusterConfig, new: &ClusterConfig, old_rank: usize) -> Result<()> {
    let Some(new_rank) = new.find_node(&(&old.nodes[old_rank]).into()) else { return Ok(()) };
    let [old, new] = [(old, old_rank), (new, new_rank)]
        .map(|(config, rank)| config.nodes[rank].settings.merge_defaults(&config.settings));
    let has_draft_model = |settings: &Settings| settings.draft_model.is_some() && settings.speculation != Some(false);
    let drain = "run `caldera drain`, because running requests cannot continue, then ";
    let checks = [
        ("model", old.model == new.model, drain),
        ("model_version", old.model_version == new.model_version, drain),
        ("quantize", old.quantize == new.quantize, drain),
        ("precision", old.precision == new.precision, drain),
        ("kv_type", old.kv_type == new.kv_type, drain),
        ("model_sha256", old.model_sha256 == new.model_sha256, ""),
        ("chat_template", old.chat_template == new.chat_template, ""),
        ("draft_model", !has_draft_model(&new) || has_draft_model(&old) && old.draft_model == new.draft_model, ""),
    ];
    for (name, is_unchanged, first_step) in checks {
        ensure!(
            is_unchanged,
            "{name} cannot change while a node runs; {first_step}edit each node's cluster file and restart it"
        );
    }
    Ok(())
}
