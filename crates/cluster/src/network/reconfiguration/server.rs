//! The acceptor's end of a connection with `Purpose::Configuration`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::get_monotonic_ns;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::client::ANSWER_TIMEOUT;
use super::configurator::{Configurator, StagedChange, compute_certificate_digest};
use super::messages::{Compatibility, ConfigurationRequest, ConfigurationState, RecordReply};
use crate::config::ClusterConfig;
use crate::formation::Stage;
use crate::network::membership::Membership;
use crate::network::tls::ServerStream;
use crate::network::wire::{Hello, Purpose, Welcome, read_message, write_message};

/// Abandons the change when its connection ends.
struct StagedGuard(Arc<Configurator>, Arc<StagedChange>);

impl Drop for StagedGuard {
    fn drop(&mut self) {
        self.1.is_orphaned.store(true, Ordering::SeqCst);
        self.0.abandon_orphaned_change();
    }
}

async fn write_answer(stream: &mut ServerStream, answer: Result<impl Serialize>) -> Result<()> {
    write_message(stream, &answer.map_err(|error| format!("{error:#}"))).await
}

fn create_record_reply(configurator: &Configurator, known_version: u64) -> RecordReply {
    let adopted = configurator.get_adopted_record();
    let version = adopted.record.version;
    RecordReply { version, record: (version > known_version).then_some(adopted) }
}

/// Returns with an error when the connection closes or stays silent.
pub async fn answer_configuration_requests(membership: &Arc<Membership>, mut stream: ServerStream) -> Result<()> {
    let (configurator, stream) = (membership.get_configurator()?, &mut stream);
    let mut guard: Option<StagedGuard> = None;
    let mut probe_listeners = Vec::new();
    loop {
        let staged = guard.as_ref().map(|guard| Arc::clone(&guard.1)).context("no change is staged");
        match timeout(3 * ANSWER_TIMEOUT, read_message(stream)).await?? {
            ConfigurationRequest::GetState => write_answer(stream, membership.get_configuration_state().await).await?,
            ConfigurationRequest::Stage { record, certificates } => {
                let (membership, configurator) = (Arc::clone(membership), Arc::clone(&configurator));
                let stage_change = move || {
                    let change = configurator.stage_change(&membership.config, record, certificates)?;
                    anyhow::Ok(StagedGuard(configurator, change))
                };
                let result = spawn_blocking(stage_change).await?;
                write_answer(stream, result.map(|new_guard| guard = Some(new_guard))).await?
            }
            ConfigurationRequest::SetProbeListeners { text } => {
                probe_listeners.clear();
                let result = text.map_or(Ok(Vec::new()), |text| membership.bind_probe_listeners(&text));
                write_answer(stream, result.map(|listeners| probe_listeners = listeners)).await?
            }
            ConfigurationRequest::ProbeChannels { text, peers } => {
                let probe = async { membership.probe_channels(ClusterConfig::parse(&text)?, peers).await };
                write_answer(stream, probe.await).await?
            }
            ConfigurationRequest::GetPreparation => {
                write_answer(stream, staged.and_then(|change| change.get_preparation())).await?
            }
            ConfigurationRequest::Commit { epoch_counter, kv_token_capacity } => {
                let reply = membership.commit_change(epoch_counter, &staged?.record, kv_token_capacity).await;
                write_answer(stream, reply).await?
            }
            ConfigurationRequest::SetPending { epoch_id, record } => {
                write_answer(stream, membership.set_pending_change(epoch_id, record).await).await?
            }
            ConfigurationRequest::GetPending => write_answer(stream, membership.get_pending_record()).await?,
            ConfigurationRequest::Adopt(record) => {
                write_answer(stream, configurator.adopt_record(record).await).await?
            }
            ConfigurationRequest::GetRecord { known_version } => {
                write_answer(stream, Ok(create_record_reply(&configurator, known_version))).await?
            }
        }
    }
}

/// A machine that is not in the configuration may only read the record, from which it learns that it is fenced.
pub async fn answer_fenced_node(membership: &Membership, mut stream: ServerStream, hello: &Hello) -> Result<()> {
    let (name, peer_name) = (&membership.credentials.name, &hello.name);
    let refusal = format!("the configuration of {name} does not have the machine with this certificate of {peer_name}");
    if hello.purpose != Purpose::Configuration {
        return write_message(&mut stream, &Welcome::Err(refusal)).await;
    }
    write_message(&mut stream, &Welcome::Ok(membership.incarnation)).await?;
    let answer = match timeout(ANSWER_TIMEOUT, read_message(&mut stream)).await?? {
        ConfigurationRequest::GetRecord { known_version } => {
            Ok(create_record_reply(&*membership.get_configurator()?, known_version))
        }
        _ => Err(anyhow!(refusal)),
    };
    write_answer(&mut stream, answer).await
}

impl Membership {
    async fn get_configuration_state(&self) -> Result<ConfigurationState> {
        let configurator = self.get_configurator()?;
        let (record, file_text) = (configurator.saved.borrow().record.clone(), configurator.file.format_text()?);
        let saved_epoch_counter = configurator.served_epoch_file.get_counter();
        let new_rank = configurator.get_prepared_rank();
        let reduced_kv_token_capacities = configurator.list_reduced_capacities();
        let resolve_config = move || {
            configurator.resolve_config().map(|(config, rank)| (compute_certificate_digest(&config, rank), config))
        };
        let (next_digest, config) = spawn_blocking(resolve_config).await??;
        let certificate_digests = [self.reconfiguration.certificate_digest.clone(), next_digest];
        let problem = self.get_status().problem;
        let mut state = self.lock_state();
        let (report, formation) = (self.get_own_report(&mut state).clone(), &state.formation);
        let kv_page_count = report.statistics.as_ref().map_or(0, |statistics| statistics.kv_page_count);
        // A repeated command must wait for the change of an interrupted one.
        let leader = formation
            .get_leader()
            .filter(|_| formation.is_serving(get_monotonic_ns()) && !formation.is_committing_change());
        Ok(ConfigurationState {
            record,
            running_version: self.config.applied_version,
            running_text: config.format_text()?,
            file_text,
            certificate_digests,
            compatibility: Compatibility {
                membership_entries: self.membership_entries.clone(),
                authority_hash: self.credentials.authority_hash,
                identity: report.identity,
            },
            is_loaded: formation.get_own_announcement().stage != Stage::Loading,
            has_standby_copies: new_rank.map_or(!report.covered_absences.is_empty(), |rank| rank.has_standby_copies),
            kv_token_capacity: PAGE_TOKEN_COUNT * new_rank.map_or(kv_page_count, |rank| rank.kv_page_count),
            reduced_kv_token_capacities,
            needs_slices: report.slices.is_some_and(|slices| !slices.is_source && slices.problem.is_some()),
            group: leader.map(|leader| (leader, formation.get_members())),
            epoch_counter: formation.get_own_announcement().last_epoch_counter,
            may_lack_writes: formation.may_lack_writes(),
            saved_epoch_counter,
            problem,
        })
    }
}
