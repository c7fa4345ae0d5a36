//! Compares and merges cluster files. Nodes and cables are matched by name, not by index.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use toml::{Table, Value};

use crate::config::{CableConfig, ClusterConfig};
use crate::settings::Settings;

/// The keys of the arrays whose elements have names.
const ARRAY_KEYS: [&str; 2] = ["node", "cable"];

fn get_cable_name(CableConfig { a, b }: &CableConfig) -> String {
    format!("{} to {}", (&a.node).min(&b.node), (&a.node).max(&b.node))
}

/// In the order of `ARRAY_KEYS`.
fn list_names(config: &ClusterConfig) -> [Vec<String>; 2] {
    [config.nodes.iter().map(|node| node.name.clone()).collect(), config.cables.iter().map(get_cable_name).collect()]
}

/// Returns `config` with a table in place of each of `ARRAY_KEYS`.
fn create_tree(config: &ClusterConfig) -> Result<Value> {
    let mut tree = Table::try_from(config)?;
    for (key, names) in ARRAY_KEYS.into_iter().zip(list_names(config)) {
        let elements: Vec<Value> = tree.remove(key).map(Value::try_into).transpose()?.unwrap_or_default();
        tree.insert(key.to_owned(), Value::Table(names.into_iter().zip(elements).collect()));
    }
    Ok(tree.into())
}

/// Returns the keys of all `values`, or `None` if one is neither absent nor a table.
fn list_keys<'a>(values: &[Option<&'a Value>]) -> Option<BTreeSet<&'a String>> {
    let tables: Vec<_> = values.iter().flatten().map(|value| value.as_table()).collect::<Option<_>>()?;
    Some(tables.into_iter().flat_map(Table::keys).collect())
}

/// Returns one line for each difference, such as `settings.peak_sessions: 16 -> 24`.
pub fn list_differences(old: &ClusterConfig, new: &ClusterConfig) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    compare_values(&[], [Some(&create_tree(old)?), Some(&create_tree(new)?)], &mut lines);
    let ([old_names, _], [new_names, _]) = (list_names(old), list_names(new));
    let is_kept = |name: &&String| old_names.contains(name) && new_names.contains(name);
    if old_names.iter().filter(is_kept).ne(new_names.iter().filter(is_kept)) {
        lines.push(format!("order of the nodes: {}", new_names.join(", ")));
    }
    Ok(lines)
}

/// Returns the keys of the settings in which `file` has the value of one of `superseded`, and of neither of `current`.
pub(super) fn list_reverted_settings(
    file: &ClusterConfig,
    current: [&ClusterConfig; 2],
    superseded: &[ClusterConfig],
) -> Result<Vec<String>> {
    let trees: Vec<_> = [file].into_iter().chain(current).chain(superseded).map(create_tree).collect::<Result<_>>()?;
    let node_paths = file.nodes.iter().map(|node| vec!["node", node.name.as_str(), "settings"]);
    let mut keys = Vec::new();
    for path in [vec!["settings"], vec!["api"]].into_iter().chain(node_paths) {
        let (name, parent_path) = path.split_last().expect("no path is empty");
        // A configuration without the node says nothing about its settings.
        let parents = trees.iter().map(|tree| parent_path.iter().try_fold(tree, |value, key| value.get(key)));
        let tables = Vec::from_iter(parents.map(|parent| parent.map(|parent| parent.get(name))));
        let [Some(own), Some(running), Some(applied), older @ ..] = tables.as_slice() else { continue };
        for key in list_keys(&[*own, *running, *applied]).unwrap_or_default() {
            let [value, running, applied] = [own, running, applied].map(|table| table.and_then(|table| table.get(key)));
            let mut older_values = older.iter().flatten().map(|table| table.and_then(|table| table.get(key)));
            if value != running && value != applied && older_values.any(|older| older == value) {
                keys.push(key.clone());
            }
        }
    }
    Ok(keys)
}

fn compare_values(path: &[&str], values: [Option<&Value>; 2], lines: &mut Vec<String>) {
    match (path, values, list_keys(&values)) {
        (_, [old, new], _) if old == new => {}
        ([kind, name], [None, _], _) if ARRAY_KEYS.contains(kind) => lines.push(format!("add {kind} {name}")),
        ([kind, name], [_, None], _) if ARRAY_KEYS.contains(kind) => lines.push(format!("remove {kind} {name}")),
        (["node", name, "id"], ..) => lines.push(format!("replace node {name}")),
        (_, _, Some(keys)) => keys.into_iter().for_each(|key| {
            compare_values(&[path, &[key]].concat(), values.map(|value| value?.get(key)), lines);
        }),
        _ => {
            let [old, new] = values.map(|value| value.map_or("default".to_owned(), Value::to_string));
            lines.push(format!("{}: {old} -> {new}", path.join(".")));
        }
    }
}

/// Returns `applied` with each value in which `own` and `peer` agree. The operator has edited those on every node since
/// `applied` was committed, whereas the other values of `own` are older. The result may be invalid.
pub(super) fn keep_shared_edits(
    applied: &ClusterConfig,
    own: &ClusterConfig,
    peer: &ClusterConfig,
) -> Result<ClusterConfig> {
    let trees = [create_tree(applied)?, create_tree(own)?, create_tree(peer)?];
    let mut tree = merge_values(&[], trees.each_ref().map(Some)).context("the merged cluster file is empty")?;
    for (index, key) in ARRAY_KEYS.into_iter().enumerate() {
        let [applied, own, peer] = [applied, own, peer].map(|config| list_names(config)[index].clone());
        let names = if own == peer { own } else { [applied, own].concat() };
        let mut elements: Table = tree[key].clone().try_into()?;
        tree[key] = Value::Array(names.iter().filter_map(|name| elements.remove(name)).collect());
    }
    let mut merged: ClusterConfig = tree.try_into()?;
    let [names, _] = list_names(&merged);
    merged.cables.retain(|cable| names.contains(&cable.a.node) && names.contains(&cable.b.node));
    Ok(merged)
}

fn merge_values(path: &[&str], values @ [applied, own, peer]: [Option<&Value>; 3]) -> Option<Value> {
    let is_element = matches!(path, [kind, _] if ARRAY_KEYS.contains(kind));
    match list_keys(&values) {
        _ if own == peer => own.cloned(),
        Some(keys) if !is_element || values.iter().all(Option::is_some) => {
            let merge_entry = |key: &String| {
                Some((key.clone(), merge_values(&[path, &[key]].concat(), values.map(|value| value?.get(key)))?))
            };
            let table: Table = keys.into_iter().filter_map(merge_entry).collect();
            (applied.is_some() || !table.is_empty()).then(|| table.into())
        }
        _ => applied.cloned(),
    }
}

/// Like `keep_model_settings`, but returns `config` unchanged if it gives the node `name` the same model as `file` does.
pub(super) fn keep_own_model(config: ClusterConfig, file: &ClusterConfig, name: &str) -> ClusterConfig {
    let has_other_model =
        file.get_rank(name).is_ok_and(|rank| super::check_online_change(file, &config, rank).is_err());
    if has_other_model { keep_model_settings(config, file) } else { config }
}

/// Returns `config` with the settings of `file` that determine the model. `caldera apply` cannot change them.
pub(super) fn keep_model_settings(mut config: ClusterConfig, file: &ClusterConfig) -> ClusterConfig {
    let copy_settings = |target: &mut Settings, source: &Settings| {
        let Settings { model, model_sha256, model_version, quantize, precision, kv_type, chat_template, .. } =
            source.clone();
        *target = Settings {
            model,
            model_sha256,
            model_version,
            quantize,
            precision,
            kv_type,
            chat_template,
            ..target.clone()
        };
    };
    let default_model = file.settings.model.clone().or(config.settings.model.take());
    copy_settings(&mut config.settings, &file.settings);
    for target in &mut config.nodes {
        match file.find_node(&(&*target).into()) {
            Some(rank) => copy_settings(&mut target.settings, &file.nodes[rank].settings),
            None if file.settings.model.is_none() => {
                target.settings.model = target.settings.model.take().or(default_model.clone());
            }
            None => {}
        }
    }
    config
}

/// Returns `config` with the directories and the `control_dial` addresses of `file`. They may differ between the cluster
/// files of a group, so `caldera apply` does not change them. Nor does it remove the `dial` address of a cable.
pub fn keep_local_settings(mut config: ClusterConfig, file: &ClusterConfig) -> ClusterConfig {
    let copy_directories = |target: &mut Settings, source: &Settings| {
        target.data_directory.clone_from(&source.data_directory);
        target.cache_directory.clone_from(&source.cache_directory);
        target.certificate_directory.clone_from(&source.certificate_directory);
    };
    copy_directories(&mut config.settings, &file.settings);
    for source in &file.nodes {
        if let Some(target) = config.find_node(&source.into()).map(|rank| &mut config.nodes[rank]) {
            copy_directories(&mut target.settings, &source.settings);
            if target.control == source.control {
                target.control_dial = source.control_dial;
            }
        }
    }
    for cable in &mut config.cables {
        let name = get_cable_name(cable);
        let sources = file.cables.iter().filter(|source| get_cable_name(source) == name);
        for source in sources.flat_map(|source| [&source.a, &source.b]) {
            for target in [&mut cable.a, &mut cable.b] {
                if (&target.node, target.address) == (&source.node, source.address) {
                    target.dial = target.dial.or(source.dial);
                }
            }
        }
    }
    config
}
