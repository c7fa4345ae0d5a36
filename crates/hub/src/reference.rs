//! Which files of a repository make up a model.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::client::RemoteFile;
use crate::{Content, HubError, Result};

const SINGLE_WEIGHT_NAME: &str = "model.safetensors";
const INDEX_NAME: &str = "model.safetensors.index.json";
const INDEX_SUFFIX: &str = ".safetensors.index.json";
/// Most repositories have these, and a model without them behaves differently.
pub(crate) const COMPANION_NAMES: [&str; 3] =
    ["tokenizer_config.json", "generation_config.json", "chat_template.jinja"];
const OTHER_OPTIONAL_NAMES: [&str; 7] = [
    "preprocessor_config.json",
    "processor_config.json",
    "special_tokens_map.json",
    "chat_template.json",
    "added_tokens.json",
    "additional_chat_templates/default.jinja",
    "additional_chat_templates/tool_use.jinja",
];

#[derive(Clone)]
pub(crate) struct ModelReference {
    pub repository: String,
    /// A path, or until `resolve_type` a type such as `Q4_K_M`.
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

fn is_type_name(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
}

fn is_first_gguf_part(path: &&str) -> bool {
    path.ends_with(".gguf") && list_gguf_parts(path)[0] == *path
}

/// Returns whether `type_name` is a whole word of `path`, in any letter case. `Q4_K` is no word of `a-Q4_K_M.gguf`.
fn has_type_name(path: &str, type_name: &str) -> bool {
    let path = path.to_ascii_lowercase();
    path.match_indices(&type_name.to_ascii_lowercase()).any(|(start, name)| {
        (start == 0 || path[..start].ends_with(['-', '.', '_', '/']))
            && path[start + name.len()..].starts_with(['-', '.', '/'])
    })
}

/// Returns the paths of the files in `directory` and below it, relative to it.
fn list_local_files(directory: &Path) -> Vec<String> {
    let list_entry = |entry: std::fs::DirEntry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        match entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            true => list_local_files(&entry.path()).iter().map(|path| format!("{name}/{path}")).collect(),
            false => vec![name],
        }
    };
    directory.read_dir().into_iter().flatten().flatten().flat_map(list_entry).collect()
}

fn read_json(path: &Path) -> Option<Value> {
    let text = std::fs::read_to_string(path).ok()?;
    serde_json::from_str(text.trim_start_matches('\u{feff}')).ok()
}

fn list_required_names(has_file: impl Fn(&str) -> bool) -> [&'static str; 2] {
    let tokenizer_names = ["tokenizer.json", "tiktoken.model"];
    ["config.json", tokenizer_names.into_iter().find(|name| has_file(name)).unwrap_or(tokenizer_names[0])]
}

/// Returns the name of the weight file or index that Transformers opens.
fn find_entry_name(snapshot: &Path, has_file: impl Fn(&str) -> bool) -> String {
    let config = read_json(&snapshot.join("config.json")).unwrap_or_default();
    let default_name =
        if !has_file(SINGLE_WEIGHT_NAME) && has_file(INDEX_NAME) { INDEX_NAME } else { SINGLE_WEIGHT_NAME };
    config["transformers_weights"].as_str().unwrap_or(default_name).to_owned()
}

/// Returns `None` if an index is unreadable, or if a name would leave the snapshot.
fn list_shards(snapshot: &Path, entry_name: &str) -> Option<Vec<String>> {
    let names = match entry_name.ends_with(INDEX_SUFFIX) {
        true => {
            let index = read_json(&snapshot.join(entry_name))?;
            index["weight_map"]
                .as_object()?
                .values()
                .map(|name| name.as_str().map(str::to_owned))
                .collect::<Option<_>>()?
        }
        false => BTreeSet::from([entry_name.to_owned()]),
    };
    names.iter().all(|name| is_plain_path(name)).then(|| names.into_iter().collect())
}

impl ModelReference {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let (repository, gguf_path) = text.split_once(':').map_or((text, None), |(name, path)| (name, Some(path)));
        let is_valid = repository.split('/').count() == 2
            && is_plain_path(repository)
            && gguf_path.is_none_or(|path| is_plain_path(path) && path.ends_with(".gguf") || is_type_name(path));
        if !is_valid {
            return Err(HubError::Refused(format!(
                "hf:{text} is neither hf:OWNER/NAME nor hf:OWNER/NAME:FILE.gguf or :TYPE"
            )));
        }
        Ok(Self { repository: repository.to_owned(), gguf_path: gguf_path.map(str::to_owned) })
    }

    /// Returns this reference with the one of `paths` that its type selects, if it has a type instead of a file.
    pub fn resolve_type<'a>(&self, paths: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let Some(type_name) = self.gguf_path.as_ref().filter(|path| is_type_name(path)) else {
            return Ok(self.clone());
        };
        // A projector has the weights of an image encoder, and no language model.
        let is_model = |path: &&str| is_plain_path(path) && is_first_gguf_part(path) && !path.contains("mmproj");
        let model_paths = Vec::from_iter(paths.into_iter().filter(is_model));
        let matches = Vec::from_iter(model_paths.iter().copied().filter(|path| has_type_name(path, type_name)));
        let (quantity, choices) = match matches[..] {
            [path] => return Ok(Self { gguf_path: Some(path.to_owned()), ..self.clone() }),
            [] => ("no GGUF file", model_paths),
            _ => ("several GGUF files", matches),
        };
        let hint = self.describe_choices(&choices);
        Err(HubError::Refused(format!("repository {} has {quantity} of the type {type_name}{hint}", self.repository)))
    }

    /// Returns this reference with any type resolved, if `snapshot` has its required files.
    pub fn find_in_snapshot(&self, snapshot: &Path, content: Content) -> Option<Self> {
        let reference = self.resolve_type(list_local_files(snapshot).iter().map(String::as_str)).ok()?;
        reference.has_required_files(snapshot, content).then_some(reference)
    }

    pub fn get_model_path(&self, snapshot: &Path) -> PathBuf {
        self.gguf_path.as_ref().map_or_else(|| snapshot.to_owned(), |path| snapshot.join(path))
    }

    pub fn has_required_files(&self, snapshot: &Path, content: Content) -> bool {
        let is_present = |name: &str| snapshot.join(name).exists();
        if let Some(path) = &self.gguf_path {
            return list_gguf_parts(path).iter().all(|name| is_present(name));
        }
        let has_weight_files = || {
            let entry_name = find_entry_name(snapshot, is_present);
            list_shards(snapshot, &entry_name).is_some_and(|names| names.iter().all(|name| is_present(name)))
        };
        list_required_names(is_present).into_iter().all(is_present)
            && (content == Content::Tokenizer || has_weight_files())
    }

    /// Another program that shares the cache may have fetched only the files that it needs.
    pub fn has_companion_files(&self, snapshot: &Path, absence_directory: &Path) -> bool {
        let is_known = |name: &str| snapshot.join(name).exists() || absence_directory.join(name).exists();
        let has_inline_template =
            || read_json(&snapshot.join(COMPANION_NAMES[0])).is_some_and(|json| !json["chat_template"].is_null());
        let [tokenizer_config, generation_config, template] = COMPANION_NAMES.map(is_known);
        self.gguf_path.is_some() || (tokenizer_config && generation_config && (template || has_inline_template()))
    }

    /// Returns the files to download before the weights. The required ones come last, so that a snapshot with those has
    /// the others too.
    pub fn select_small_files(&self, files: &[RemoteFile]) -> Result<Vec<RemoteFile>> {
        if let Some(path) = &self.gguf_path {
            return self.find_files(list_gguf_parts(path), files).map(|_| Vec::new());
        }
        let is_index = |name: &&str| name.ends_with(INDEX_SUFFIX) && is_plain_path(name) && !name.contains('/');
        let is_selected =
            |name: &&str| COMPANION_NAMES.contains(name) || OTHER_OPTIONAL_NAMES.contains(name) || is_index(name);
        let optional_names = files.iter().map(|file| file.path.as_str()).filter(is_selected);
        let required_names = list_required_names(|name| files.iter().any(|file| file.path == name));
        self.find_files(optional_names.chain(required_names).map(str::to_owned).collect(), files)
    }

    /// `snapshot` has the small files.
    pub fn select_weight_files(&self, files: &[RemoteFile], snapshot: &Path) -> Result<Vec<RemoteFile>> {
        if let Some(path) = &self.gguf_path {
            return self.find_files(list_gguf_parts(path), files);
        }
        let entry_name = find_entry_name(snapshot, |name| files.iter().any(|file| file.path == name));
        let names = list_shards(snapshot, &entry_name).ok_or_else(|| {
            HubError::Refused(format!(
                "{entry_name} of repository {} is missing or names no valid weight files",
                self.repository
            ))
        })?;
        self.find_files(names, files)
    }

    fn find_files(&self, names: Vec<String>, files: &[RemoteFile]) -> Result<Vec<RemoteFile>> {
        let find_file = |name: &String| {
            files.iter().find(|file| file.path == *name).cloned().ok_or_else(|| self.describe_missing_file(name, files))
        };
        names.iter().map(find_file).collect()
    }

    fn describe_missing_file(&self, name: &str, files: &[RemoteFile]) -> HubError {
        let gguf_paths = Vec::from_iter(files.iter().map(|file| file.path.as_str()).filter(is_first_gguf_part));
        HubError::Refused(format!(
            "repository {} has no file {name}{}",
            self.repository,
            self.describe_choices(&gguf_paths)
        ))
    }

    fn describe_choices(&self, gguf_paths: &[&str]) -> String {
        match gguf_paths {
            [] => String::new(),
            _ => format!("; use hf:{}:FILE with one of: {}", self.repository, gguf_paths.join(", ")),
        }
    }
}
