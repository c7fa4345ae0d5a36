//! Decides whether a request may be served, and who owns it.

pub mod guard;
mod key_file;
pub mod key_ring;
#[cfg(test)]
mod key_tests;
pub mod keys;
pub mod node_origins;
pub mod revocation;
pub mod scopes;

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::http::header::{HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use caldera_requests::{ANONYMOUS_OWNER, Owner, RequestBackend, RequestId, ResumingKey};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, Header, HeaderMapExt, Host, Origin};

use self::key_ring::KeyRing;
use self::keys::{KeyLimits, KeyList, KeyRecord, hash_key};
use self::node_origins::NodeOrigin;
use crate::ServerOptions;
use crate::error::ApiError;
use crate::limits::MAX_IDENTIFIER_BYTE_COUNT;
use crate::submission::workers::{Priority, WorkerPool};

/// While the disk is slower than this, requests use the keys in memory.
const RELOAD_TIMEOUT: Duration = Duration::from_millis(100);
/// The expiry of a key follows the wall clock, which can jump, so one timer for the whole time would not do.
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_MESSAGE: &str = "the API key has expired; ask for a new one";

pub struct AccessPolicy {
    is_loopback: bool,
    /// Names of reverse proxies in front of a loopback listener.
    allowed_hosts: Vec<String>,
    pub peers: Vec<NodeOrigin>,
    pub group_id: String,
    pub keys: Arc<KeyRing>,
    key_file_reader: Arc<WorkerPool>,
}

/// Who sent a request: a key, or anyone on loopback.
#[derive(Clone)]
pub struct Caller(Option<CallerKey>);

#[derive(Clone)]
struct CallerKey {
    hash: String,
    record: KeyRecord,
    /// The list that authenticated the key.
    keys: Arc<KeyList>,
}

impl AccessPolicy {
    pub fn new(options: &ServerOptions, keys: Arc<KeyRing>) -> io::Result<Self> {
        Ok(Self::with_reader(options, keys, Arc::new(WorkerPool::new("api-keys", 1, Priority::Normal)?)))
    }

    pub fn create_successor(&self, options: &ServerOptions) -> Self {
        Self::with_reader(options, Arc::clone(&self.keys), Arc::clone(&self.key_file_reader))
    }

    fn with_reader(options: &ServerOptions, keys: Arc<KeyRing>, key_file_reader: Arc<WorkerPool>) -> Self {
        Self {
            is_loopback: options.address.ip().is_loopback(),
            allowed_hosts: options.allowed_hosts.clone(),
            peers: options.peers.clone(),
            group_id: options.group_id.clone(),
            keys,
            key_file_reader,
        }
    }

    /// Makes a change to this node's key file take effect, without blocking the runtime.
    pub async fn reload_keys(&self) {
        let keys = Arc::clone(&self.keys);
        let reload = self.key_file_reader.run(move || {
            keys.reload_file();
            Ok(())
        });
        let _ = tokio::time::timeout(RELOAD_TIMEOUT, reload).await;
    }

    /// Returns a future that yields an error when the key of `caller` is revoked or expires. Without a key it never completes.
    pub fn watch_revocation(&self, caller: &Caller) -> impl Future<Output = ApiError> + use<> {
        let (mut keys, key_hash) = (self.keys.subscribe_keys(), caller.0.as_ref().map(|key| key.hash.clone()));
        let limits = caller.get_limits();
        async move {
            let is_revoked =
                |keys: &Arc<KeyList>| key_hash.as_ref().is_some_and(|hash| keys.get_unrevoked_record(hash).is_none());
            let expiry = async {
                let mut timer = tokio::time::interval(EXPIRY_POLL_INTERVAL);
                // Each poll reads the clock, so that a handler, whose error names its request, precedes `guard_request`.
                let poll_expiry = |context: &mut Context| {
                    while timer.poll_tick(context).is_ready() {}
                    if limits.has_expired() { Poll::Ready(()) } else { Poll::Pending }
                };
                std::future::poll_fn(poll_expiry).await;
            };
            let message = tokio::select! {
                true = async { keys.wait_for(is_revoked).await.is_ok() } => "the API key was revoked",
                () = expiry, if limits.expires_unix_s.is_some() => EXPIRY_MESSAGE,
                else => std::future::pending().await,
            };
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        }
    }

    /// Refuses what a page of another site could make a browser send: directly (`Origin`), or by DNS rebinding (`Host`).
    pub fn check_host_and_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        // RFC 9112, section 3.2. A proxy and this server could each read another line.
        if headers.get_all(HOST).iter().nth(1).is_some() {
            return Err(ApiError::invalid_parameter("Host", "given only once"));
        }
        let host = headers.typed_get::<Host>();
        let is_own_name = |name| is_loopback_name(name) || self.is_allowed(name);
        if self.is_loopback && !host.as_ref().map(Host::hostname).is_some_and(is_own_name) {
            let message = "the Host header is not a loopback name; add a reverse proxy's name to `allowed_hosts`";
            return Err(ApiError::new(StatusCode::FORBIDDEN, "foreign_host", message));
        }
        let is_same_origin = |origin| {
            host.as_ref().zip(parse_origin(origin)).is_some_and(|(host, origin)| {
                host.hostname().eq_ignore_ascii_case(origin.hostname()) && host.port() == origin.port()
            })
        };
        if headers.get_all(ORIGIN).iter().all(|origin| is_same_origin(origin) || self.is_group_origin(origin)) {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::FORBIDDEN, "foreign_origin", "the Origin header names another site"))
    }

    /// Returns whether `origin` is that of a page from another node, or from one of `allowed_hosts`.
    pub fn is_group_origin(&self, origin: &HeaderValue) -> bool {
        origin.to_str().is_ok_and(|origin| self.peers.iter().any(|peer| peer.matches_origin(origin)))
            || parse_origin(origin).is_some_and(|origin| self.is_allowed(origin.hostname()))
    }

    fn is_allowed(&self, host_name: &str) -> bool {
        self.allowed_hosts.iter().any(|name| name.eq_ignore_ascii_case(host_name))
    }

    /// A key is required off loopback, behind a reverse proxy, and as soon as one has been created.
    fn is_key_required(&self) -> bool {
        !self.is_loopback || !self.allowed_hosts.is_empty() || self.keys.has_group_had_keys()
    }

    pub fn authenticate(&self, headers: &HeaderMap) -> Result<Caller, ApiError> {
        if !self.is_key_required() {
            return Ok(Caller(None));
        }
        let keys = self.keys.get_keys();
        let find_key = |hash: String| {
            Some(CallerKey { record: keys.get_unrevoked_record(&hash)?.clone(), hash, keys: Arc::clone(&keys) })
        };
        let message = match extract_key(headers).and_then(|key| find_key(hash_key(&key))) {
            Some(key) if key.record.limits.has_expired() => EXPIRY_MESSAGE,
            Some(key) => return Ok(Caller(Some(key))),
            None => "send `Authorization: Bearer KEY` with an active key from `caldera keys create`",
        };
        Err(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message))
    }
}

impl Caller {
    /// Returns the caller that `guard_request` has authenticated.
    pub fn from_parts(parts: &Parts) -> Result<&Self, ApiError> {
        parts.extensions.get().ok_or_else(|| ApiError::internal("the caller is unknown"))
    }

    /// Returns an empty name if no key is required.
    pub fn get_key_name(&self) -> String {
        self.0.as_ref().map(|key| key.record.name.clone()).unwrap_or_default()
    }

    /// Returns whether `other_key`, which may be revoked, has the name of the caller's key.
    pub fn has_same_key_name(&self, other_key: &str) -> bool {
        self.0.as_ref().is_some_and(|key| key.keys.find_key_name(other_key) == Some(&key.record.name))
    }

    /// Returns the owner's latest generation, since a key that was created on a stale list may have an earlier one.
    pub fn get_key_generation(&self) -> u32 {
        self.0.as_ref().and_then(|key| key.keys.find_latest_generation(&key.record.name)).unwrap_or(0)
    }

    /// Attributes a request of version 0.4.0 to the gateway that has resumed it, so that only the revocation of that
    /// gateway stops it. After an error, the stream is still valid, and the request may be interrupted once more.
    pub async fn attribute_resumed_request(&self, backend: &dyn RequestBackend, owner: Owner, id: RequestId) {
        if self.0.as_ref().is_some_and(|key| key.record.identity_header.is_some()) {
            let key = ResumingKey { name: self.get_key_name(), generation: self.get_key_generation() };
            let _ = backend.save_resuming_key(owner, id, key).await;
        }
    }

    pub fn get_limits(&self) -> KeyLimits {
        self.0.as_ref().map(|key| key.record.limits).unwrap_or_default()
    }

    /// Returns the cache scope of a request with `labels`, if the key has one for it.
    pub fn select_cache_scope(&self, labels: &BTreeMap<String, String>) -> Option<String> {
        self.0.as_ref()?.record.cache_scopes.select_scope(labels)
    }

    /// Returns the key's name, and for a gateway also the user, as an owner. No key name contains a slash.
    pub fn get_owner(&self, headers: &HeaderMap) -> Result<Owner, ApiError> {
        let Some(CallerKey { record, .. }) = &self.0 else {
            return Ok(Owner::from_identity(ANONYMOUS_OWNER.as_bytes()));
        };
        let Some(header) = &record.identity_header else { return Ok(Owner::from_identity(record.name.as_bytes())) };
        // Without the header, all users of a misconfigured gateway would share one cache.
        let identity = get_identifier(headers, header)?.ok_or_else(|| {
            ApiError::invalid_parameter(header, "a header that names the user, because this key belongs to a gateway")
        })?;
        Ok(Owner::from_identity(format!("{}/{identity}", record.name).as_bytes()))
    }
}

/// Returns the value of a header that identifies something. An empty value equals an absent header.
pub fn get_identifier(headers: &HeaderMap, name: &str) -> Result<Option<String>, ApiError> {
    let mut values = headers.get_all(name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    match str::from_utf8(value.as_bytes()) {
        Ok(text) if text.len() <= MAX_IDENTIFIER_BYTE_COUNT && values.next().is_none() => {
            Ok((!text.is_empty()).then(|| text.into()))
        }
        _ => Err(ApiError::invalid_parameter(
            name,
            &format!("one header of at most {MAX_IDENTIFIER_BYTE_COUNT} bytes of UTF-8"),
        )),
    }
}

fn parse_origin(origin: &HeaderValue) -> Option<Origin> {
    Origin::decode(&mut std::iter::once(origin)).ok().filter(|origin| !origin.is_null())
}

fn is_loopback_name(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

/// Anthropic's SDKs send `x-api-key`. With the Basic scheme, the key is the password.
fn extract_key(headers: &HeaderMap) -> Option<String> {
    (headers.typed_get::<Authorization<Bearer>>().map(|bearer| bearer.token().into()))
        .or_else(|| Some(headers.typed_get::<Authorization<Basic>>()?.password().trim().into()))
        .or_else(|| Some(headers.get("x-api-key")?.to_str().ok()?.into()))
}

#[cfg(test)]
mod tests {
    use super::keys::KeyFile;
    use super::*;

    #[test]
    fn off_loopback_any_host_passes_and_a_key_is_always_required() {
        let directory = tempfile::tempdir().unwrap();
        let keys = Arc::new(KeyRing::open(KeyFile::new(directory.path())).unwrap());
        let policy =
            AccessPolicy::new(&ServerOptions::new(([192, 0, 2, 1], 8080).into(), directory.path().into()), keys)
                .unwrap();
        let mut headers = HeaderMap::from_iter([(HOST, "node-0.example:8080".parse().unwrap())]);
        assert!(policy.check_host_and_origin(&headers).is_ok());
        assert_eq!(policy.authenticate(&headers).err().unwrap().status, StatusCode::UNAUTHORIZED);
        headers.insert(ORIGIN, "https://site.example".parse().unwrap());
        assert_eq!(policy.check_host_and_origin(&headers).unwrap_err().code, "foreign_origin");
        headers.insert(ORIGIN, "https://NODE-0.example:8080".parse().unwrap());
        assert!(policy.check_host_and_origin(&headers).is_ok());
        headers.append(ORIGIN, "null".parse().unwrap());
        assert_eq!(policy.check_host_and_origin(&headers).unwrap_err().code, "foreign_origin");
        headers.append(HOST, "site.example".parse().unwrap());
        assert_eq!(policy.check_host_and_origin(&headers).unwrap_err().status, StatusCode::BAD_REQUEST);
    }
}
