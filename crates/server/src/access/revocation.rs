//! Cancels the unfinished requests that an owner had when its last key was revoked. An expiry cancels nothing.
//!
//! A node may first see that revocation together with a new key, so requests are selected by `KeyRecord::generation`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use caldera_requests::{GenerationLimit, RequestAction, RequestBackend, RequestError, RequestFilter, apply_action};
use tokio::time::sleep;

use super::key_ring::KeyRing;
use super::keys::KeyList;
use crate::http::routes::ServerState;

/// How soon a change to this node's key file takes effect without a request, and a failed cancellation is repeated.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A later pass finds a request that was authenticated just before the revocation, and saved after the first pass.
const PASS_COUNT: usize = 3;

/// Reloads the key file until the returned sender is dropped.
///
/// A thread wakes once for each poll. A task would also wake the runtime's workers, for its timers and for the result.
pub fn start_key_file_poller(keys: Arc<KeyRing>) -> io::Result<mpsc::Sender<Infallible>> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().name("api-key-poller".to_owned()).spawn(move || {
        while receiver.recv_timeout(POLL_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            keys.reload_file();
        }
    })?;
    Ok(sender)
}

/// Every node with a store does this, also when it starts, so no failure can leave such a request running.
pub async fn enforce_revocations(state: Arc<ServerState>) {
    let (mut generation_limits, mut remaining_pass_count) = (BTreeMap::new(), 0);
    let keys = &state.access.keys;
    if !keys.is_on_store_node() {
        return;
    }
    let mut key_changes = keys.subscribe_keys();
    key_changes.mark_changed();
    loop {
        match remaining_pass_count == 0 || generation_limits.is_empty() {
            true => key_changes.changed().await.expect("the key ring owns the sender"),
            false => sleep(POLL_INTERVAL).await,
        }
        state.access.reload_keys().await;
        let limits = keys.get_keys().compute_generation_limits();
        if limits != generation_limits {
            (generation_limits, remaining_pass_count) = (limits, PASS_COUNT);
        }
        // A stale list may lack an owner's new key, and so may that of a node that relays.
        if remaining_pass_count == 0
            || generation_limits.is_empty()
            || keys.is_stale()
            || !state.group.is_store_member()
        {
            continue;
        }
        let Ok(services) = state.get_services() else { continue };
        let cancellation = stop_requests(&*services.backend, keys.get_keys(), &generation_limits);
        if let Some(Ok(())) = run_while_revoked(keys, &generation_limits, cancellation).await {
            remaining_pass_count -= 1;
        }
    }
}

async fn stop_requests(
    backend: &dyn RequestBackend,
    keys: Arc<KeyList>,
    generation_limits: &BTreeMap<String, GenerationLimit>,
) -> Result<(), RequestError> {
    let mut filter = keys.create_identity_filter(generation_limits.keys().cloned().collect());
    filter.key_generation_limits = generation_limits.clone();
    let may_skip_requests = filter.non_gateway_owners.is_some() && !filter.has_every_gateway;
    let request_count = apply_action(backend, RequestAction::Cancel, filter).await?.len();
    if request_count > 0 {
        tracing::info!(request_count, "cancelled the requests of owners whose keys are all revoked");
    }
    if may_skip_requests { interrupt_unattributed_requests(backend, &keys).await } else { Ok(()) }
}

/// A request of version 0.4.0 may belong to a revoked gateway or to an active one. Only an active one can resume it.
async fn interrupt_unattributed_requests(backend: &dyn RequestBackend, keys: &KeyList) -> Result<(), RequestError> {
    let filter = RequestFilter { is_running_only: true, ..keys.create_identity_filter(keys.list_gateway_names()) };
    for listing in backend.list_requests(filter).await? {
        if listing.metadata.is_key_unknown() {
            tracing::info!(request_id = %listing.id, "interrupting a request that may belong to a revoked gateway");
            backend.interrupt_request(listing.owner, listing.id).await?;
        }
    }
    Ok(())
}

/// Drops `action` as soon as a new key lowers one of `generation_limits`. A listing can take seconds, and includes the
/// requests that arrive meanwhile.
pub(super) async fn run_while_revoked<T>(
    keys: &KeyRing,
    generation_limits: &BTreeMap<String, GenerationLimit>,
    action: impl Future<Output = T>,
) -> Option<T> {
    let mut receiver = keys.subscribe_keys();
    let new_key = receiver.wait_for(|keys| {
        let current_limits = keys.compute_generation_limits();
        generation_limits.iter().any(|(name, limit)| current_limits.get(name) < Some(limit))
    });
    tokio::select! {
        biased;
        _ = new_key => None,
        result = action => Some(result),
    }
}
