//! Resolves `hf:OWNER/NAME[:FILE]` to a local path, and downloads what is missing.
//!
//! The cache has the layout of `huggingface_hub`, so both programs share downloads. This crate makes the product's only
//! outbound connections, and makes none for a local path or a complete cached copy.

mod client;
mod reference;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

use crate::client::HubClient;
use crate::reference::ModelReference;

#[derive(Debug, thiserror::Error)]
pub enum HubError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// A failure that a retry can overcome.
    #[error("cannot download {url}: {message}")]
    Transfer { url: String, message: String },
    #[error("{0}")]
    Refused(String),
}

type Result<T> = std::result::Result<T, HubError>;

fn convert_io_error(path: &Path) -> impl Fn(io::Error) -> HubError {
    move |cause| HubError::Io { path: path.to_owned(), cause }
}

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
        let get_variable =
            |name| std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
        let get_path = |name| get_variable(name).map(PathBuf::from);
        let user_cache = get_path("XDG_CACHE_HOME").or_else(|| Some(get_path("HOME")?.join(".cache")));
        let home = get_path("HF_HOME").or_else(|| Some(user_cache?.join("huggingface")));
        let read_token_file = || Some(fs::read_to_string(home.as_ref()?.join("token")).ok()?.trim().to_owned());
        let cache_directory = get_path("HF_HUB_CACHE").or_else(|| Some(home.as_ref()?.join("hub")));
        Ok(Self {
            endpoint: get_variable("HF_ENDPOINT").unwrap_or_else(|| "https://huggingface.co".to_owned()),
            token: get_variable("HF_TOKEN").or_else(read_token_file),
            cache_directory: cache_directory
                .ok_or_else(|| HubError::Refused("set HF_HOME or HOME to choose a download directory".to_owned()))?,
            is_offline: get_variable("HF_HUB_OFFLINE")
                .is_some_and(|value| ["1", "on", "yes", "true"].contains(&&*value.to_lowercase())),
            timeout: Duration::from_secs(
                get_variable("HF_HUB_DOWNLOAD_TIMEOUT").and_then(|value| value.parse().ok()).unwrap_or(60),
            ),
        })
    }
}

/// Returns `model` unchanged unless it starts with `hf:`. Blocks during a download, and draws progress on stderr.
pub fn resolve_model(model: &str) -> Result<PathBuf> {
    match model.strip_prefix("hf:") {
        Some(reference) => fetch_model(reference, &HubOptions::from_environment()?),
        None => Ok(PathBuf::from(model)),
    }
}

/// Returns the directory of the safetensors model `OWNER/NAME`, or the GGUF file `OWNER/NAME:FILE`.
pub fn fetch_model(reference: &str, options: &HubOptions) -> Result<PathBuf> {
    let reference = ModelReference::parse(reference)?;
    let directory = options.cache_directory.join(format!("models--{}", reference.repository.replace('/', "--")));
    if let Some(path) = find_cached_model(&reference, &directory) {
        return Ok(path);
    }
    if options.is_offline {
        return Err(HubError::Refused(format!(
            "HF_HUB_OFFLINE is set, and {} has no complete copy",
            directory.display()
        )));
    }
    // The blocking HTTP client must not run on a thread of an asynchronous runtime.
    std::thread::scope(|scope| scope.spawn(|| download_model(&reference, &directory, options)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn find_cached_model(reference: &ModelReference, directory: &Path) -> Option<PathBuf> {
    let commit = fs::read_to_string(directory.join("refs/main")).ok()?;
    let snapshot = directory.join("snapshots").join(commit.trim());
    reference.is_complete(&snapshot).then(|| reference.get_model_path(&snapshot))
}

fn download_model(reference: &ModelReference, directory: &Path, options: &HubOptions) -> Result<PathBuf> {
    let client = HubClient::new(&reference.repository, options)?;
    let commit = client.get_commit()?;
    let files = reference.select_files(client.list_files(&commit)?)?;

    for name in ["blobs", "refs"] {
        fs::create_dir_all(directory.join(name)).map_err(convert_io_error(directory))?;
    }
    // Serializes the nodes that share a cache. Each later one finds the blobs present.
    let lock_path = directory.join("caldera.lock");
    let _lock =
        File::create(&lock_path).and_then(|file| file.lock().map(|()| file)).map_err(convert_io_error(&lock_path))?;

    let byte_count = files.iter().map(|file| file.size).sum();
    eprintln!("Downloading {} ({}) to {}", reference.repository, HumanBytes(byte_count), directory.display());
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}");
    let progress = ProgressBar::new(byte_count).with_style(style.expect("the template is valid"));
    let snapshot = directory.join("snapshots").join(&commit);
    for file in &files {
        let (blob_path, link_path) = (directory.join("blobs").join(file.get_blob_name()), snapshot.join(&file.path));
        let end_position = progress.position() + file.size;
        progress.set_message(file.path.clone());
        if !link_path.exists() {
            if !blob_path.exists() {
                client.download_file(&commit, file, &blob_path, &progress)?;
            }
            let target = "../".repeat(1 + file.path.split('/').count()) + "blobs/" + file.get_blob_name();
            create_link(&target, &link_path).map_err(convert_io_error(&link_path))?;
        }
        progress.set_position(end_position);
    }
    progress.finish_and_clear();
    let reference_path = directory.join("refs/main");
    fs::write(&reference_path, &commit).map_err(convert_io_error(&reference_path))?;
    Ok(reference.get_model_path(&snapshot))
}

fn create_link(target: &str, link_path: &Path) -> io::Result<()> {
    link_path.parent().map_or(Ok(()), fs::create_dir_all)?;
    if link_path.is_symlink() {
        fs::remove_file(link_path)?;
    }
    std::os::unix::fs::symlink(target, link_path)
}
