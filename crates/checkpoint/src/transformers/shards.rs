//! The weight files of a directory, and which of them has the valid copy of a tensor.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;

use super::{read_json, safetensors};
use crate::error::{Result, ensure, refusal};
use crate::file::{SourceFile, WeightContent};
use crate::tensor::TensorEntry;

pub(super) struct Shard {
    pub file: Arc<SourceFile>,
    pub entries: Vec<TensorEntry>,
}

#[derive(Deserialize)]
struct Index {
    /// The name of each tensor's file.
    weight_map: BTreeMap<String, String>,
}

fn is_inside_directory(name: &str) -> bool {
    Path::new(name).components().all(|component| matches!(component, Component::Normal(_) | Component::CurDir))
}

/// Returns the weight files, each without the tensors that a later one has too. Their order enters the model's hash and its
/// manifest, which has no index.
pub(super) fn open_shards(directory: &Path, explicit_name: Option<&str>, content: WeightContent) -> Result<Vec<Shard>> {
    let (paths, weight_map) = match content {
        WeightContent::Excerpts(manifest) => {
            (manifest.files.iter().skip(1).map(|file| directory.join(&file.name)).collect(), BTreeMap::new())
        }
        _ => list_weight_files(directory, explicit_name)?,
    };
    let open_shard = |path: &PathBuf| {
        let file = SourceFile::open(path, content)?;
        Ok(Shard { entries: safetensors::read_entries(&file)?, file })
    };
    let mut shards = paths.iter().map(open_shard).collect::<Result<Vec<_>>>()?;
    let is_assigned = |name: &String, file: &SourceFile| {
        weight_map.get(name).is_some_and(|file_name| directory.join(file_name) == file.path)
    };
    let mut owners = HashMap::new();
    for Shard { file, entries } in &shards {
        let names = entries.iter().map(|entry| &entry.name).filter(|name| is_assigned(name, file));
        owners.extend(names.map(|name| (name.clone(), Arc::clone(file))));
    }
    let find_stale_copy = |Shard { file, entries }: &Shard| {
        let has_other_owner = |(_, owner): &(_, &Arc<SourceFile>)| !Arc::ptr_eq(owner, file);
        entries.iter().find_map(|entry| owners.get_key_value(&entry.name).filter(has_other_owner))
    };
    // A base shard precedes its overlays, whatever their names are.
    shards.sort_by_cached_key(|shard| find_stale_copy(shard).is_none());
    let mut later_names = HashSet::new();
    for shard in shards.iter_mut().rev() {
        shard.entries.retain(|entry| later_names.insert(entry.name.clone()));
        if let Some((name, owner)) = find_stale_copy(shard) {
            let (owner, path) = (owner.path.display(), shard.file.path.display());
            return Err(refusal!(
                "the index assigns tensor {name:?} to {owner}, but Transformers reads it from {path}"
            ));
        }
    }
    Ok(shards)
}

/// Returns the paths in the order in which Transformers reads them, and the `weight_map` of any index.
fn list_weight_files(
    directory: &Path,
    explicit_name: Option<&str>,
) -> Result<(Vec<PathBuf>, BTreeMap<String, String>)> {
    let (single_name, index_name) = ("model.safetensors", "model.safetensors.index.json");
    let is_sharded = !directory.join(single_name).exists() && directory.join(index_name).exists();
    let name = explicit_name.unwrap_or(if is_sharded { index_name } else { single_name });
    ensure!(
        is_inside_directory(name),
        "transformers_weights = {name:?} is outside the model directory {}",
        directory.display()
    );
    let index_path = directory.join(name);
    if !name.ends_with(".safetensors.index.json") {
        return Ok((vec![index_path], BTreeMap::new()));
    }
    let index_file = SourceFile::open(&index_path, WeightContent::Weights)?;
    let Index { weight_map } = read_json(&index_file, 0, index_file.source.get_byte_count())?;
    let (names, mut file_names) = (BTreeSet::from_iter(weight_map.values()), HashSet::new());
    for name in &names {
        ensure!(is_inside_directory(name), "{}: shard {name:?} is outside the model directory", index_path.display());
        // A manifest and `model_sha256` identify a file by its last component.
        ensure!(
            file_names.insert(Path::new(name).file_name()),
            "{}: two shards have the file name of {name:?}",
            index_path.display()
        );
    }
    Ok((names.iter().map(|name| directory.join(name)).collect(), weight_map))
}
