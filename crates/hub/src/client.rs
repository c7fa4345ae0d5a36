//! The Hub's HTTP API, and resumable downloads.

use std::error::Error;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use indicatif::ProgressBar;
use reqwest::blocking::{Client, Response};
use reqwest::{StatusCode, header};
use serde::Deserialize;
use sha1::Sha1;
use sha2::{Digest, Sha256};

use crate::{HubError, HubOptions, Result, convert_io_error};

/// The number of consecutive attempts without a new byte after which a download fails.
const MAX_FAILURE_COUNT: u32 = 5;
/// A request fails once it has waited this long for the end of a rate limit.
const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
const ACCESS_HINT: &str = "for a private or gated repository, request access on its page and set HF_TOKEN";

#[derive(Clone, Deserialize)]
pub(crate) struct RemoteFile {
    pub path: String,
    #[serde(default)]
    pub size: u64,
    oid: String,
    lfs: Option<LargeFile>,
}

#[derive(Clone, Deserialize)]
struct LargeFile {
    /// The SHA-256 digest of the content.
    oid: String,
}

impl RemoteFile {
    /// The hub masks the digests of a gated repository for a client that has no access.
    pub fn get_blob_name(&self) -> Result<&str> {
        let name = self.lfs.as_ref().map_or(&self.oid, |file| &file.oid);
        let describe_failure =
            || HubError::Refused(format!("the hub gives no digest for {}; {ACCESS_HINT}", self.path));
        is_hexadecimal(name).then_some(name.as_str()).ok_or_else(describe_failure)
    }
}

fn is_hexadecimal(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn convert_transfer_error(url: &str, error: &(dyn Error + 'static)) -> HubError {
    let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
    HubError::Transfer { url: url.to_owned(), message: root_cause.to_string() }
}

/// Reads `Retry-After: SECONDS`, or `t=SECONDS` in the `RateLimit` header.
fn get_retry_delay(response: &Response) -> Option<Duration> {
    let get_header = |name: &str| response.headers().get(name)?.to_str().ok();
    let find_reset = || get_header("ratelimit")?.split(';').find_map(|field| field.trim().strip_prefix("t="));
    get_header("retry-after").or_else(find_reset)?.trim().parse().ok().map(Duration::from_secs)
}

pub(crate) struct HubClient<'a> {
    client: Client,
    endpoint: &'a str,
    repository: &'a str,
    token: Option<&'a str>,
}

impl<'a> HubClient<'a> {
    pub fn new(repository: &'a str, options: &'a HubOptions) -> Result<Self> {
        let endpoint = options.endpoint.trim_end_matches('/');
        let builder =
            Client::builder().user_agent(concat!("caldera/", env!("CARGO_PKG_VERSION"))).timeout(options.timeout);
        let client = builder.build().map_err(|error| convert_transfer_error(endpoint, &error))?;
        Ok(Self { client, endpoint, repository, token: options.token.as_deref() })
    }

    /// Waits out a rate limit. The client removes the token when a redirect leaves the endpoint's host.
    fn send_request(&self, url: &str, range: Option<String>) -> Result<Response> {
        let mut waited = Duration::ZERO;
        loop {
            let mut request = self.client.get(url);
            if let Some(token) = self.token {
                request = request.bearer_auth(token);
            }
            if let Some(range) = &range {
                request = request.header(header::RANGE, format!("bytes={range}"));
            }
            let response = request.send().map_err(|error| convert_transfer_error(url, &error))?;
            match response.status() {
                status if status.is_success() => return Ok(response),
                status if status.is_server_error() => {
                    return Err(HubError::Transfer { url: url.to_owned(), message: format!("HTTP {status}") });
                }
                StatusCode::TOO_MANY_REQUESTS => {}
                status => {
                    return Err(HubError::Refused(format!(
                        "cannot download {url}: HTTP {status}; check the name, and {ACCESS_HINT}"
                    )));
                }
            }
            let delay = get_retry_delay(&response).unwrap_or(waited.min(MAX_BACKOFF)).max(Duration::from_secs(1));
            waited = waited.saturating_add(delay);
            if waited > RATE_LIMIT_TIMEOUT {
                return Err(HubError::RateLimited { url: url.to_owned() });
            }
            eprintln!("The hub limits the request rate (HTTP 429); retrying in {} s", delay.as_secs());
            std::thread::sleep(delay);
        }
    }

    fn get_file_url(&self, commit: &str, remote: &RemoteFile) -> String {
        format!("{}/{}/resolve/{commit}/{}", self.endpoint, self.repository, remote.path)
    }

    /// `range` is not empty, and lies inside the file.
    pub fn read_range(&self, commit: &str, remote: &RemoteFile, range: Range<u64>) -> Result<Vec<u8>> {
        let url = self.get_file_url(commit, remote);
        let read_bytes = || {
            let mut response = self.send_request(&url, Some(format!("{}-{}", range.start, range.end - 1)))?;
            // A server that ignores the range sends the whole file.
            let skipped_count = if response.status() == StatusCode::PARTIAL_CONTENT { 0 } else { range.start };
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let outcome = io::copy(&mut response.by_ref().take(skipped_count), &mut io::sink());
            outcome
                .and_then(|_| response.read_exact(&mut bytes))
                .map_err(|error| convert_transfer_error(&url, &error))?;
            Ok(bytes)
        };
        for failure_count in 1..MAX_FAILURE_COUNT {
            match read_bytes() {
                Err(HubError::Transfer { .. }) => wait_before_retry(failure_count),
                outcome => return outcome,
            }
        }
        read_bytes()
    }

    pub fn get_commit(&self) -> Result<String> {
        #[derive(Deserialize)]
        struct Revision {
            sha: String,
        }

        let url = format!("{}/api/models/{}/revision/main", self.endpoint, self.repository);
        let Revision { sha } =
            self.send_request(&url, None)?.json().map_err(|error| convert_transfer_error(&url, &error))?;
        if is_hexadecimal(&sha) {
            Ok(sha)
        } else {
            Err(HubError::Refused(format!("{url} gave the invalid commit {sha:?}")))
        }
    }

    pub fn list_files(&self, commit: &str) -> Result<Vec<RemoteFile>> {
        let mut files: Vec<RemoteFile> = Vec::new();
        let tree_url = format!("{}/api/models/{}/tree/{commit}", self.endpoint, self.repository);
        let mut next_query = Some("recursive=true".to_owned());
        while let Some(query) = next_query {
            let url = format!("{tree_url}?{query}");
            let response = self.send_request(&url, None)?;
            // Only the query of the next page's link is used, so the token goes to no other host.
            next_query = response.headers().get(header::LINK).and_then(|link| {
                let next_link = link.to_str().ok()?.split(',').find(|link| link.contains("rel=\"next\""))?;
                Some(next_link.split_once('?')?.1.split_once('>')?.0.to_owned())
            });
            files.extend(response.json::<Vec<_>>().map_err(|error| convert_transfer_error(&url, &error))?);
        }
        Ok(files)
    }

    /// Continues the partial file of an earlier attempt or process, verifies it, and renames it to `blob_path`.
    pub fn download_file(
        &self,
        commit: &str,
        remote: &RemoteFile,
        blob_path: &Path,
        progress: &ProgressBar,
    ) -> Result<()> {
        let url = self.get_file_url(commit, remote);
        let partial_path = blob_path.with_extension("incomplete");
        let convert_error = convert_io_error(&partial_path);
        let file = File::options().create(true).append(true).open(&partial_path).map_err(&convert_error)?;
        let get_byte_count = || file.metadata().map(|status| status.len()).map_err(&convert_error);
        let (start_position, mut failure_count, mut longest_byte_count) = (progress.position(), 0, 0);
        while let byte_count = get_byte_count()?
            && byte_count < remote.size
        {
            let outcome =
                self.send_request(&url, (byte_count > 0).then(|| format!("{byte_count}-"))).and_then(|response| {
                    // A server that ignores the range sends the whole file.
                    let first_byte = if response.status() == StatusCode::PARTIAL_CONTENT { byte_count } else { 0 };
                    file.set_len(first_byte).map_err(&convert_error)?;
                    progress.set_position(start_position + first_byte);
                    append_body(&url, progress.wrap_read(response), remote.size - first_byte, &file, &partial_path)
                });
            let Err(error) = outcome else { break };
            failure_count = if get_byte_count()? > longest_byte_count { 1 } else { failure_count + 1 };
            longest_byte_count = longest_byte_count.max(get_byte_count()?);
            if failure_count == MAX_FAILURE_COUNT || !matches!(error, HubError::Transfer { .. }) {
                return Err(error);
            }
            wait_before_retry(failure_count);
        }
        if !verify_content(&partial_path, remote).map_err(&convert_error)? {
            fs::remove_file(&partial_path).map_err(&convert_error)?;
            return Err(HubError::Refused(format!(
                "the download of {url} has a wrong size, SHA-256 digest or Git object ID, and was deleted"
            )));
        }
        file.sync_all().and_then(|()| fs::rename(&partial_path, blob_path)).map_err(&convert_error)
    }
}

fn wait_before_retry(failure_count: u32) {
    std::thread::sleep(Duration::from_millis(100 << failure_count));
}

fn append_body(
    url: &str,
    mut body: impl Read,
    mut remaining_byte_count: u64,
    mut file: &File,
    path: &Path,
) -> Result<()> {
    let mut buffer = vec![0; 1 << 20];
    while remaining_byte_count > 0 {
        let byte_count = body.read(&mut buffer).map_err(|error| convert_transfer_error(url, &error))?;
        if byte_count == 0 {
            return Err(HubError::Transfer { url: url.to_owned(), message: "the response ended early".to_owned() });
        }
        file.write_all(&buffer[..byte_count]).map_err(convert_io_error(path))?;
        remaining_byte_count = remaining_byte_count.saturating_sub(byte_count as u64);
    }
    Ok(())
}

fn verify_content(path: &Path, remote: &RemoteFile) -> io::Result<bool> {
    let digest = match remote.lfs {
        Some(_) => compute_digest(path, Sha256::new())?,
        None => compute_digest(path, Sha1::new_with_prefix(format!("blob {}\0", remote.size)))?,
    };
    Ok(fs::metadata(path)?.len() == remote.size && remote.get_blob_name().is_ok_and(|name| name == digest))
}

fn compute_digest(path: &Path, mut hasher: impl Digest + Write) -> io::Result<String> {
    io::copy(&mut io::BufReader::with_capacity(1 << 20, File::open(path)?), &mut hasher)?;
    Ok(hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect())
}
