//! Gives the API keys to a node without a store. Such a node takes no part in their confirmation, so it authenticates a
//! call only after a query that it has sent since the call arrived. One query serves all calls that wait for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{RECONNECT_INTERVAL, StoreAdmission, StoreClient};
use crate::network::membership::Membership;
use crate::network::wire::{ChannelMessage, Purpose, read_message, write_message};

/// Without calls, so that a revocation also ends open streams.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for one unanswered query and a new connection.
const CALL_TIMEOUT: Duration = Duration::from_millis(1400);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type KeyMerger = Arc<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Default)]
pub(super) struct KeyRounds {
    demand: Notify,
    /// When the latest query whose answer is in effect was sent.
    queried_at: watch::Sender<Option<Instant>>,
    /// From the latest answer.
    pub admission: watch::Sender<StoreAdmission>,
}

/// A query is the digest that the node knows. The answer is the current digest with a `StoreAdmission`, and then the
/// list if the digests differ.
pub(in crate::network) async fn answer_key_queries(
    membership: &Membership,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<()> {
    loop {
        let known_digest: Option<u64> = timeout(IDLE_TIMEOUT, read_message(&mut stream)).await??;
        // Before an agreement, this node may have received a peer's list without having merged it.
        let has_agreed = membership.received_api_keys.borrow().has_agreed;
        ensure!(has_agreed && membership.wait_for_current_api_keys().await, "this node may lack confirmed API keys");
        let (digest, frames) = {
            let mut state = membership.lock_state();
            let Some(digest) = membership.get_own_report(&mut state).api_key_digest else {
                bail!("the API keys are not loaded")
            };
            (digest, if known_digest == Some(digest) { Vec::new() } else { state.api_key_frames.concat() })
        };
        write_message(&mut stream, &(digest, StoreAdmission::from_membership(membership))).await?;
        stream.write_all(&frames).await?;
        stream.flush().await?;
    }
}

impl StoreClient {
    /// `merge_keys` puts a list into effect, and may block.
    pub async fn follow_api_keys(&self, merge_keys: KeyMerger) -> Infallible {
        loop {
            let Err(error) = self.query_api_keys(&merge_keys).await;
            tracing::debug!("a query of the API keys failed: {error:#}");
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    async fn query_api_keys(&self, merge_keys: &KeyMerger) -> Result<Infallible> {
        let (_, mut stream) = self.wait_for_store_connection(Purpose::QueryApiKeys, None, RECONNECT_INTERVAL).await;
        let mut known_digest = None;
        loop {
            let queried_at = Instant::now();
            write_message(&mut stream, &known_digest).await?;
            let (digest, admission): (u64, _) = timeout(ANSWER_TIMEOUT, read_message(&mut stream)).await??;
            self.key_rounds.admission.send_replace(admission);
            if known_digest.replace(digest) != Some(digest) {
                let (mut list, mut is_whole, merge_keys) = (Vec::new(), false, Arc::clone(merge_keys));
                while !is_whole {
                    let ChannelMessage::ApiKeys { bytes, is_last } =
                        timeout(ANSWER_TIMEOUT, read_message(&mut stream)).await??
                    else {
                        bail!("the store node sent another message than ApiKeys");
                    };
                    list.extend_from_slice(&bytes);
                    is_whole = is_last;
                }
                spawn_blocking(move || merge_keys(&list)).await?;
            }
            self.key_rounds.queried_at.send_replace(Some(queried_at));
            let _ = timeout(QUERY_INTERVAL, self.key_rounds.demand.notified()).await;
        }
    }

    /// Like `Membership::wait_for_current_api_keys`.
    pub async fn wait_for_current_api_keys(&self) -> bool {
        let (start, mut rounds) = (Some(Instant::now()), self.key_rounds.queried_at.subscribe());
        self.key_rounds.demand.notify_one();
        !self.may_miss_api_keys()
            && timeout(CALL_TIMEOUT, rounds.wait_for(|&queried_at| queried_at >= start)).await.is_ok()
    }

    pub fn may_miss_api_keys(&self) -> bool {
        self.get_key_expiry().is_none_or(|expiry| Instant::now() >= expiry)
    }

    fn get_key_expiry(&self) -> Option<Instant> {
        self.key_rounds.queried_at.borrow().map(|queried_at| queried_at + CALL_TIMEOUT + QUERY_INTERVAL)
    }

    /// Returns when `may_miss_api_keys` is false.
    pub(super) async fn wait_for_key_answer(&self) {
        let mut rounds = self.key_rounds.queried_at.subscribe();
        while self.may_miss_api_keys() {
            let _ = rounds.changed().await;
        }
    }

    /// Returns when `may_miss_api_keys` is true.
    pub(super) async fn wait_for_key_expiry(&self) -> Elapsed {
        loop {
            let expiry = self.get_key_expiry().unwrap_or_else(Instant::now);
            let Err(elapsed) = timeout_at(expiry, std::future::pending::<Infallible>()).await;
            if self.may_miss_api_keys() {
                return elapsed;
            }
        }
    }
}
