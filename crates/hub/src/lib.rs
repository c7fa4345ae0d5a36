//! Resolves `hf:OWNER/NAME[:FILE|:TYPE]` to a local path, and downloads what is missing.
//!
//! The cache has the layout of `huggingface_hub`, so both programs share downloads. This crate makes the product's only
//! outbound connections, and makes none for a local path or a complete cached copy.

mod client;
mod download;
mod header;
mod reference;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::download::{RepositoryCache, download_model};
use crate::reference::ModelReference;

#[derive(Debug, thiserror::Error)]
pub enum HubError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// A failure that a retry can overcome.
    #[error("cannot download {url}: {message}")]
    Transfer { url: String, message: String },
    #[error("cannot download {url}: HTTP 429, too many requests; a token in HF_TOKEN has higher limits")]
    RateLimited { url: String },
    #[error("{0}")]
    Refused(String),
}

type Result<T> = std::result::Result<T, HubError>;

fn convert_io_error(path: &Path) -> impl Fn(io::Error) -> HubError {
    move |cause| HubError::Io { path: path.to_owned(), cause }
}

#[derive(Clone)]
pub struct HubOptions {
    pub endpoint: String,
    pub token: Option<String>,
    pub cache_directory: PathBuf,
    pub is_offline: bool,
    /// Limits the wait for a response and for each read of its body.
    pub timeout: Duration,
}

impl HubOptions {
    /// Reads the variables that `huggingface_hub` documents.
    pub fn from_environment() -> Result<Self> {
        let user_cache = get_path("XDG_CACHE_HOME").or_else(|| Some(get_path("HOME")?.join(".cache")));
        let home = user_cache.map(|path| path.join("huggingface")).or(get_path("HF_HOME")).or(get_cache_path());
        home.map(|home| Self::with_default_directory(&home))
            .ok_or_else(|| HubError::Refused("set HF_HOME or HOME to choose a download directory".to_owned()))
    }

    /// Like `from_environment`, with `default_home` as the default of `HF_HOME`.
    pub fn with_default_directory(default_home: &Path) -> Self {
        let home = get_path("HF_HOME").unwrap_or_else(|| default_home.to_owned());
        let token_path = get_path("HF_TOKEN_PATH").unwrap_or_else(|| home.join("token"));
        let read_token_file = || Some(fs::read_to_string(token_path).ok()?.trim().to_owned());
        let token = get_variable("HF_TOKEN").or(get_variable("HUGGING_FACE_HUB_TOKEN")).or_else(read_token_file);
        Self {
            endpoint: get_variable("HF_ENDPOINT").unwrap_or_else(|| "https://huggingface.co".to_owned()),
            token: token.filter(|token| !token.is_empty() && !is_true(get_variable("HF_HUB_DISABLE_IMPLICIT_TOKEN"))),
            cache_directory: get_cache_path().unwrap_or_else(|| home.join("hub")),
            is_offline: is_true(get_variable("HF_HUB_OFFLINE").or(get_variable("TRANSFORMERS_OFFLINE"))),
            timeout: Duration::from_secs(
                get_variable("HF_HUB_DOWNLOAD_TIMEOUT")
                    .and_then(|value| value.parse().ok())
                    .filter(|&timeout_s| timeout_s > 0)
                    .unwrap_or(60),
            ),
        }
    }
}

fn get_cache_path() -> Option<PathBuf> {
    get_path("HF_HUB_CACHE").or(get_path("HUGGINGFACE_HUB_CACHE"))
}

fn is_true(value: Option<String>) -> bool {
    value.is_some_and(|value| ["1", "on", "yes", "true"].contains(&&*value.to_lowercase()))
}

fn get_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

/// Expands `~` and variables, as `huggingface_hub` does. No shell does that in a systemd unit or a Dockerfile.
fn get_path(name: &str) -> Option<PathBuf> {
    let get_home = || std::env::home_dir()?.into_os_string().into_string().ok();
    Some(shellexpand::full_with_context_no_errors(&get_variable(name)?, get_home, get_variable).as_ref().into())
}

/// How much of a model to download. Each includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The configuration and the tokenizer. A GGUF file has those in its header.
    Tokenizer,
    /// For `Checkpoint::open_headers`.
    Headers,
    Weights,
}

/// Returns `model` unchanged unless it starts with `hf:`. Blocks during a download, and draws progress on stderr.
pub fn resolve_model(model: &str, content: Content) -> Result<PathBuf> {
    match model.strip_prefix("hf:") {
        Some(reference) => fetch_model(reference, content, &HubOptions::from_environment()?),
        None => Ok(PathBuf::from(model)),
    }
}

/// Returns whether the cache has the weights of `model`, which starts with `hf:`.
pub fn is_cached(model: &str) -> Result<bool> {
    let reference = ModelReference::parse(model.trim_start_matches("hf:"))?;
    let cache = RepositoryCache::new(&HubOptions::from_environment()?.cache_directory, &reference.repository);
    Ok(cache.find_model(&reference, Content::Weights).is_some())
}

/// Returns whether the cache has the weights of some revision of `reference`, and no `refs/main`.
pub fn has_unreferenced_copy(reference: &str, options: &HubOptions) -> bool {
    ModelReference::parse(reference).is_ok_and(|reference| {
        RepositoryCache::new(&options.cache_directory, &reference.repository).has_unreferenced_copy(&reference)
    })
}

/// Deletes what interrupted downloads from the repository of `reference` have left, unless a download is running.
pub fn delete_partial_files(reference: &str, options: &HubOptions) -> Result<()> {
    RepositoryCache::new(&options.cache_directory, &ModelReference::parse(reference)?.repository).delete_partial_files()
}

/// Returns the directory of the safetensors model `OWNER/NAME`, or the GGUF file `OWNER/NAME:FILE` or
/// `OWNER/NAME:TYPE`.
pub fn fetch_model(reference: &str, content: Content, options: &HubOptions) -> Result<PathBuf> {
    let reference = ModelReference::parse(reference)?;
    let cache = RepositoryCache::new(&options.cache_directory, &reference.repository);
    let cached_model = cache.find_model(&reference, content);
    match cached_model {
        Some((path, has_companion_files)) if has_companion_files || options.is_offline => return Ok(path),
        None if options.is_offline => {
            let directory = cache.directory.display();
            return Err(HubError::Refused(format!("HF_HUB_OFFLINE is set, and {directory} has no complete copy")));
        }
        _ => {}
    }
    // The blocking HTTP client must not run on a thread of an asynchronous runtime.
    let download = || download_model(&reference, content, &cache, options, cached_model.map(|(path, _)| path));
    std::thread::scope(|scope| scope.spawn(download).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
