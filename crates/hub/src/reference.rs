//! Which files of a repository make up a model.

use std::path::{Path, PathBuf};

use crate::client::RemoteFile;
use crate::{HubError, Result};

const SINGLE_WEIGHT_NAME: &str = "model.safetensors";
const INDEX_NAME: &str = "model.safetensors.index.json";
const REQUIRED_NAMES: [&str; 2] = ["config.json", "tokenizer.json"];
const OPTIONAL_NAMES: [&str; 9] = [
    "tokenizer_config.json",
    "generation_config.json",
    "special_tokens_map.json",
    "chat_template.jinja",
    "chat_template.json",
    "added_tokens.json",
    "additional_chat_templates/default.jinja",
    "additional_chat_templates/tool_use.jinja",
    INDEX_NAME,
];

pub(crate) struct ModelReference {
    pub repository: String,
    gguf_path: Option<String>,
}

/// Returns whether `path` stays inside a directory and needs no escaping in a URL.
fn is_plain_path(path: &str) -> bool {
    path.split('/').all(|component| {
        !matches!(component, "" | "." | "..")
            && component.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.+=".contains(&byte))
    })
}

/// Expands `NAME-00002-of-00003.gguf` to the names of all three parts.
fn list_gguf_parts(path: &str) -> Vec<String> {
    let list_parts = || {
        let (prefix, count_text) = path.strip_suffix(".gguf")?.rsplit_once("-of-")?;
        let (stem, part_count) =
            (prefix.rsplit_once('-')?.0, count_text.parse::<u16>().ok().filter(|&count| count > 0)?);
        Some((1..=part_count).map(|number| format!("{stem}-{number:05}-of-{count_text}.gguf")).collect())
    };
    list_parts().unwrap_or_else(|| vec![path.to_owned()])
}

impl ModelReference {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let (repository, gguf_path) = text.split_once(':').map_or((text, None), |(name, path)| (name, Some(path)));
        let is_valid = repository.split('/').count() == 2
            && is_plain_path(repository)
            && gguf_path.is_none_or(|path| is_plain_path(path) && path.ends_with(".gguf"));
        if !is_valid {
            return Err(HubError::Refused(format!("hf:{text} is neither hf:OWNER/NAME nor hf:OWNER/NAME:FILE.gguf")));
        }
        Ok(Self { repository: repository.to_owned(), gguf_path: gguf_path.map(str::to_owned) })
    }

    pub fn get_model_path(&self, snapshot: &Path) -> PathBuf {
        self.gguf_path.as_ref().map_or_else(|| snapshot.to_owned(), |path| snapshot.join(path))
    }

    pub fn is_complete(&self, snapshot: &Path) -> bool {
        let is_present = |name: &str| snapshot.join(name).exists();
        if let Some(path) = &self.gguf_path {
            return list_gguf_parts(path).iter().all(|name| is_present(name));
        }
        let has_all_shards = || {
            let index: serde_json::Value =
                serde_json::from_slice(&std::fs::read(snapshot.join(INDEX_NAME)).ok()?).ok()?;
            Some(index["weight_map"].as_object()?.values().all(|name| name.as_str().is_some_and(is_present)))
        };
        REQUIRED_NAMES.into_iter().all(is_present) && (is_present(SINGLE_WEIGHT_NAME) || has_all_shards() == Some(true))
    }

    /// Returns the files to download. Weights come last, so that a snapshot with all its weights is complete.
    pub fn select_files(&self, files: Vec<RemoteFile>) -> Result<Vec<RemoteFile>> {
        let find_file = |name: &str| files.iter().find(|file| file.path == name);
        let names = match &self.gguf_path {
            Some(path) => list_gguf_parts(path),
            None => {
                let is_shard = |name: &&str| {
                    name.starts_with("model-")
                        && name.ends_with(".safetensors")
                        && is_plain_path(name)
                        && !name.contains('/')
                };
                let mut weight_names: Vec<_> = files.iter().map(|file| file.path.as_str()).filter(is_shard).collect();
                if weight_names.is_empty() || find_file(SINGLE_WEIGHT_NAME).is_some() {
                    weight_names = vec![SINGLE_WEIGHT_NAME];
                }
                let optional_names = OPTIONAL_NAMES.into_iter().filter(|name| find_file(name).is_some());
                REQUIRED_NAMES.into_iter().chain(optional_names).chain(weight_names).map(str::to_owned).collect()
            }
        };
        names
            .iter()
            .map(|name| find_file(name).cloned().ok_or_else(|| self.describe_missing_file(name, &files)))
            .collect()
    }

    fn describe_missing_file(&self, name: &str, files: &[RemoteFile]) -> HubError {
        let is_first_part = |path: &&str| path.ends_with(".gguf") && list_gguf_parts(path)[0] == *path;
        let gguf_paths: Vec<_> = files.iter().map(|file| file.path.as_str()).filter(is_first_part).collect();
        let mut message = format!("repository {} has no file {name}", self.repository);
        if !gguf_paths.is_empty() {
            message += &format!("; use hf:{}:FILE with one of: {}", self.repository, gguf_paths.join(", "));
        }
        HubError::Refused(message)
    }
}
