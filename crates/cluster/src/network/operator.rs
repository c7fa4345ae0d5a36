//! The operator's requests to running nodes. They use a node's certificate on the control address, not an API key.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use caldera_requests::{ActionResult, RequestAction, RequestFilter, Usage, UsageFilter};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::api_keys::ConfirmedDigest;
pub use super::compatibility::{describe_file_mismatch, describe_identity_mismatch};
use super::drain::{DrainCommand, DrainReply};
use super::handlers::{Command, RequestPurpose};
use super::maintenance::NodeDrainState;
use super::membership::Membership;
use super::saved_requests::send_query;
use super::tls::{Credentials, DialRoute, HANDSHAKE_TIMEOUT, unwrap_client_tls};
use super::wire::{NodeReport, Purpose, read_message};
use crate::config::ClusterConfig;
use crate::formation::{ChannelId, Waiver};
use crate::resources::{get_available_disk, get_available_memory, get_core_count};
use crate::status::{ClusterStatus, GroupState};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// For each cable of the node.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const PROBE_PHASE_DURATION: Duration = Duration::from_millis(50);
const MAX_PING_COUNT: usize = 200;
const PROBE_BLOCK_BYTE_COUNT: usize = 256 << 10;
/// In a probe, each read that ends with this byte is answered with one byte. Filler bytes are zero.
const PING_BYTE: u8 = 1;
/// Each read that ends with this byte is sent back whole.
pub(super) const ECHO_BYTE: u8 = 2;

/// What a running node finds on its own machine and cables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    pub report: NodeReport,
    pub membership_entries: Vec<String>,
    pub core_count: usize,
    pub available_memory_byte_count: u64,
    pub available_disk_byte_count: Result<u64, String>,
    /// Of the API certificate in effect.
    pub api_certificate_expiry_unix_s: Option<i64>,
    /// (peer rank, result) for each cable that this node dials, which are those to lower ranks.
    pub probes: Vec<(usize, Result<CableMeasurement, ProbeFailure>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeFailure {
    pub message: String,
    /// The small packets of the TCP handshake arrived, and later ones did not.
    pub has_stalled: bool,
}

/// Measured on a TCP connection of its own, without encryption or emulation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CableMeasurement {
    /// The median, between two threads that block.
    pub round_trip_us: f64,
    pub bandwidth_gbps: f64,
}

pub struct OperatorClient {
    config: ClusterConfig,
    rank: usize,
    credentials: Credentials,
}

impl OperatorClient {
    /// Uses the certificate of the first node whose key is on this machine.
    pub fn new(config: ClusterConfig) -> Result<Self> {
        let rank = (0..config.nodes.len()).find(|&rank| config.has_node_key(rank)).with_context(|| {
            let directory = config.get_certificate_directory(0);
            format!(
                "{} has no readable node key; run this on a node, as a user who can read its bundle",
                directory.display()
            )
        })?;
        let credentials = Credentials::load(&config.get_certificate_directory(rank), &config.nodes[rank].name)?;
        Ok(Self { config, rank, credentials })
    }

    pub(super) fn with_credentials(config: ClusterConfig, credentials: Credentials) -> Self {
        Self { rank: config.get_rank(&credentials.name).unwrap_or(0), config, credentials }
    }

    pub fn select_group(&self, name: &str) -> Result<Self> {
        Ok(Self::with_credentials(self.config.select_group(name)?, self.credentials.clone()))
    }

    pub fn select_store(&self) -> Self {
        Self::with_credentials(self.config.select_store(), self.credentials.clone())
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Returns the rank whose certificate this client uses, or 0 if that node is not among those selected.
    pub fn get_rank(&self) -> usize {
        self.rank
    }

    pub async fn get_status(&self, rank: usize) -> Result<ClusterStatus> {
        self.send_request(rank, Purpose::Command(Command::GetStatus), STATUS_TIMEOUT).await
    }

    pub(super) async fn is_group_stopping(&self, rank: usize) -> Result<bool> {
        self.send_request(rank, Purpose::Command(Command::QueryStop), STATUS_TIMEOUT).await
    }

    /// Returns the status from this machine's node, or else from the first other node that answers.
    pub async fn get_any_status(&self) -> Result<ClusterStatus> {
        let own_error = match self.get_status(self.rank).await {
            Ok(status) => return Ok(status),
            Err(error) => error,
        };
        let requests = (0..self.config.nodes.len()).map(|rank| Box::pin(self.get_status(rank)));
        let first_answer = futures_util::future::select_ok(requests).await;
        first_answer.map(|(status, _)| status).map_err(|_| anyhow!("no node answers: {own_error:#}"))
    }

    pub async fn set_draining(&self, rank: usize, command: DrainCommand) -> Result<DrainReply> {
        self.send_request(rank, Purpose::Command(Command::SetDraining(command)), STATUS_TIMEOUT).await
    }

    pub async fn set_node_draining(&self, rank: usize, is_draining: bool) -> Result<NodeDrainState> {
        self.send_request(rank, Purpose::Command(Command::DrainNode { is_draining }), STATUS_TIMEOUT).await
    }

    /// Returns the digest of the API keys that all members of the group of `rank` have saved.
    pub async fn get_confirmed_api_key_digest(&self, rank: usize) -> Result<Option<ConfirmedDigest>> {
        self.send_request(rank, Purpose::Command(Command::GetConfirmedApiKeys), STATUS_TIMEOUT).await
    }

    pub async fn grant_waiver(&self, rank: usize, waiver: Waiver) -> Result<()> {
        let answer: Result<(), String> =
            self.send_request(rank, Purpose::Command(Command::GrantWaiver(waiver)), STATUS_TIMEOUT).await?;
        answer.map_err(anyhow::Error::msg)
    }

    /// Saturates each cable that the node dials for about 50 ms, one after the other.
    pub async fn diagnose_node(&self, rank: usize) -> Result<Diagnosis> {
        let cable_count = self.config.list_neighbors(rank).len() as u32;
        self.send_request(rank, Purpose::Command(Command::Diagnose), STATUS_TIMEOUT + PROBE_TIMEOUT * cable_count).await
    }

    /// Returns the affected requests, without their labels. It needs a serving group.
    pub async fn apply_request_action(&self, action: RequestAction, filter: &RequestFilter) -> Result<ActionResult> {
        let rank = self.find_serving_rank().await?;
        let mut stream = self.connect_to_node(rank, Purpose::Requests(RequestPurpose::SavedRequests)).await?;
        let listings = send_query(&mut stream, &(action, filter)).await?;
        Ok(ActionResult { listings, absent_node_names: read_message(&mut stream).await? })
    }

    /// It needs a serving group.
    pub async fn list_usage(&self, filter: &UsageFilter) -> Result<Vec<Usage>> {
        let rank = self.find_serving_rank().await?;
        send_query(&mut self.connect_to_node(rank, Purpose::Requests(RequestPurpose::Usage)).await?, filter).await
    }

    /// Prefers this machine's node. If no node serves, it returns one that answers, whose refusal names the cause.
    async fn find_serving_rank(&self) -> Result<usize> {
        let first_status = self.get_any_status().await?;
        let first_rank = self.config.get_rank(&first_status.reporting_node)?;
        if first_status.state != GroupState::Forming {
            return Ok(first_rank);
        }
        let check_rank = async |rank| {
            self.get_status(rank)
                .await
                .ok()
                .filter(|status| status.state != GroupState::Forming)
                .map(|_| rank)
                .ok_or(())
        };
        let checks = (0..self.config.nodes.len()).map(|rank| Box::pin(check_rank(rank)));
        Ok(futures_util::future::select_ok(checks).await.map_or(first_rank, |(rank, _)| rank))
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        rank: usize,
        purpose: Purpose,
        answer_timeout: Duration,
    ) -> Result<T> {
        let answer = timeout(answer_timeout, read_message(&mut self.connect_to_node(rank, purpose).await?)).await;
        answer.with_context(|| format!("{} did not answer within {answer_timeout:?}", self.config.nodes[rank].name))?
    }

    async fn connect_to_node(&self, rank: usize, purpose: Purpose) -> Result<impl AsyncRead + AsyncWrite + Unpin> {
        let (route, hello) =
            (DialRoute::for_control(&self.config.nodes[rank]), self.credentials.create_operator_hello(purpose));
        Ok(self.credentials.connect(route, &hello).await?.0)
    }
}

pub(super) async fn diagnose_node(membership: &Membership) -> Diagnosis {
    let mut probes = Vec::new();
    for peer_rank in
        membership.config.list_neighbors(membership.rank).into_iter().filter(|&rank| rank < membership.rank)
    {
        let start = Instant::now();
        let result = timeout(PROBE_TIMEOUT, probe_cable(membership, peer_rank)).await;
        // A refusal and a failed TCP handshake both take less time.
        let has_stalled = start.elapsed() >= HANDSHAKE_TIMEOUT;
        probes.push((
            peer_rank,
            result
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
                .map_err(|error| ProbeFailure { message: format!("{error:#}"), has_stalled }),
        ));
    }
    let data_directory = membership.config.get_data_directory(membership.rank);
    let disk_result = spawn_blocking(move || get_available_disk(&data_directory)).await;
    let report = membership.lock_state().reports[membership.rank].clone().unwrap_or_default();
    Diagnosis {
        report,
        membership_entries: membership.membership_entries.clone(),
        core_count: get_core_count(),
        available_memory_byte_count: get_available_memory(),
        available_disk_byte_count: disk_result
            .unwrap_or_else(|error| Err(error.into()))
            .map_err(|error| format!("{error:#}")),
        api_certificate_expiry_unix_s: membership.reconfiguration.api_certificate_expiry_unix_s,
        probes,
    }
}

pub(super) async fn connect_probe(membership: &Membership, peer_rank: usize) -> Result<std::net::TcpStream> {
    let (route, hello) =
        (membership.get_route(ChannelId::for_cable(peer_rank)), membership.create_hello(Purpose::Probe));
    Ok(unwrap_client_tls(membership.credentials.connect(route, &hello).await?.0).await?.stream)
}

async fn probe_cable(membership: &Membership, peer_rank: usize) -> Result<CableMeasurement> {
    let stream = connect_probe(membership, peer_rank).await?;
    spawn_blocking(move || measure_stream(make_blocking(stream)?)).await?
}

fn measure_stream(mut stream: std::net::TcpStream) -> Result<CableMeasurement> {
    let ping_peer =
        |stream: &mut std::net::TcpStream| stream.write_all(&[PING_BYTE]).and_then(|()| stream.read_exact(&mut [0]));
    let (phase_start, mut round_trips) = (Instant::now(), Vec::new());
    while round_trips.len() < 3 || (round_trips.len() < MAX_PING_COUNT && phase_start.elapsed() < PROBE_PHASE_DURATION)
    {
        let ping_start = Instant::now();
        ping_peer(&mut stream)?;
        round_trips.push(ping_start.elapsed());
    }
    round_trips.sort();
    let (block, phase_start, mut byte_count) = (vec![0; PROBE_BLOCK_BYTE_COUNT], Instant::now(), 0);
    while byte_count == 0 || phase_start.elapsed() < PROBE_PHASE_DURATION {
        stream.write_all(&block)?;
        byte_count += block.len();
    }
    ping_peer(&mut stream)?;
    Ok(CableMeasurement {
        round_trip_us: round_trips[round_trips.len() / 2].as_secs_f64() * 1e6,
        bandwidth_gbps: byte_count as f64 * 8.0 / phase_start.elapsed().as_nanos() as f64,
    })
}

pub(super) async fn answer_probe(stream: std::net::TcpStream) -> Result<()> {
    spawn_blocking(move || {
        let (mut stream, mut block) = (make_blocking(stream)?, vec![0; PROBE_BLOCK_BYTE_COUNT]);
        while let Some(last_index) = stream.read(&mut block)?.checked_sub(1) {
            match block[last_index] {
                PING_BYTE => stream.write_all(&[PING_BYTE])?,
                ECHO_BYTE => stream.write_all(&block[..=last_index])?,
                _ => {}
            }
        }
        Ok(())
    })
    .await?
}

fn make_blocking(stream: std::net::TcpStream) -> Result<std::net::TcpStream> {
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    stream.set_write_timeout(Some(PROBE_TIMEOUT))?;
    Ok(stream)
}
