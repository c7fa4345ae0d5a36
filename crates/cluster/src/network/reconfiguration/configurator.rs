//! A process's saved configuration and its staged change. They outlive each `Membership`.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use anyhow::{Result, bail, ensure};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::address_check::{check_api_address_is_unused, check_new_addresses};
use super::messages::{AdoptedRecord, Compatibility, Preparation};
use super::served_epoch::ServedEpochFile;
use crate::certificates::CertificateUse;
use crate::config::ClusterConfig;
use crate::configuration::{
    AppliedCertificates, CertificateFiles, ConfigurationRecord, PendingChange, SavedConfiguration, StagedCertificates,
    check_bundle_is_writable, check_no_earlier_authority, check_online_change, list_differences,
};
use crate::installation::check_data_directory;
use crate::network::tls::Credentials;
use crate::resources::check_directory_unlocked;

/// Checks the part of a configuration that this crate does not interpret, for one rank.
type ConfigValidator = fn(&ClusterConfig, usize) -> Result<()>;

pub struct Configurator {
    /// The cluster file with which the process started.
    pub(super) file: ClusterConfig,
    /// This node's index in `file`.
    rank: usize,
    name: String,
    validate_config: ConfigValidator,
    pub(super) saved: watch::Sender<SavedConfiguration>,
    pub(super) served_epoch_file: ServedEpochFile,
    /// Held during each write.
    write_lock: Mutex<()>,
    staged: watch::Sender<Option<Arc<StagedChange>>>,
    /// Why the node must stop: an adopted record conflicts with the edits with which it has started.
    edit_conflict: OnceLock<String>,
    /// The latest version for which `check_successor_addresses` has logged an error.
    refused_version: AtomicU64,
}

/// A change for which the node prepares, and that has no effect yet.
pub struct StagedChange {
    pub(super) record: ConfigurationRecord,
    /// The connection of `caldera apply` has ended.
    pub(super) is_orphaned: AtomicBool,
    /// With the hash of its cluster authority. `None` if the change fences this node.
    config: Option<(ClusterConfig, u64)>,
    identity: OnceLock<Result<Vec<(String, String)>, String>>,
    /// If the change needs one.
    new_rank: OnceLock<PreparedRank>,
    reduced_capacities: OnceLock<Vec<(usize, usize)>>,
}

#[derive(Clone, Copy)]
pub(super) struct PreparedRank {
    pub has_standby_copies: bool,
    pub kv_page_count: usize,
}

impl StagedChange {
    /// Returns `None` if there is nothing to prepare.
    pub fn get_config(&self) -> Option<&ClusterConfig> {
        self.config.as_ref().map(|(config, _)| config)
    }

    /// Takes the node's identity in the new configuration once it is loaded, or why the node refuses the change.
    pub fn finish_preparation(&self, identity: Result<Vec<(String, String)>>) {
        self.identity.get_or_init(|| identity.map_err(|error| format!("{error:#}")));
    }

    /// Must precede `finish_preparation` if the node has loaded a new rank.
    pub fn report_new_rank(&self, has_standby_copies: bool, kv_page_count: usize) {
        self.new_rank.get_or_init(|| PreparedRank { has_standby_copies, kv_page_count });
    }

    /// Takes the new rank and the predicted KV capacity in tokens of each node that the change adds or leaves with less.
    /// Must precede `finish_preparation`.
    pub fn report_reduced_capacities(&self, capacities: Vec<(usize, usize)>) {
        self.reduced_capacities.get_or_init(|| capacities);
    }

    pub(super) fn get_preparation(&self) -> Result<Preparation> {
        let Some((config, authority_hash)) = &self.config else { return Ok(Preparation::Leaving) };
        let Some(identity) = self.identity.get().cloned() else { return Ok(Preparation::Loading) };
        Ok(Preparation::Ready(Compatibility {
            membership_entries: config.list_membership_entries(),
            authority_hash: *authority_hash,
            identity: identity.map_err(anyhow::Error::msg)?,
        }))
    }
}

/// Returns the digest of the certificates that the node `rank` loads with `config`.
pub(super) fn compute_certificate_digest(config: &ClusterConfig, rank: usize) -> String {
    let get_directory = |certificate_use| config.get_directory_for_use(rank, certificate_use);
    CertificateFiles::read_files(&config.nodes[rank].name, &CertificateUse::ALL, get_directory).compute_digest()
}

impl Configurator {
    /// Fails if the node must not start with `file`. Completes the installation of an adopted change.
    pub fn open(file: ClusterConfig, name: &str, validate_config: ConfigValidator) -> Result<Arc<Self>> {
        let rank = file.get_rank(name)?;
        let (name, data_directory) = (file.nodes[rank].name.clone(), file.get_data_directory(rank));
        let mut saved = SavedConfiguration::load_copies(&file, rank)?;
        let config = saved.complete_config(saved.select_config(&file)?, &file, rank)?;
        saved.check_file(&file, rank)?;
        saved.check_authority(&config, config.get_rank(&name)?)?;
        if saved.record.version > 0 {
            if saved.applied_text.is_none() {
                saved.upgraded_version = saved.record.version;
            }
            saved.is_file_current = saved.is_file_in_effect(&file);
            (saved.applied_text, saved.file_text) = (Some(config.format_text()?), Some(file.format_text()?));
            check_data_directory(&file, rank)?;
            check_directory_unlocked(&data_directory)?;
            // A full disk must not prevent a start.
            saved.save_and_install(&file, rank).unwrap_or_else(|error| tracing::warn!("{error:#}"));
            if !saved.is_file_current {
                let (version, differences) = (saved.record.version, list_differences(&file, &config)?.join("; "));
                tracing::warn!("the applied configuration {version} supersedes the cluster file: {differences}");
            }
        }
        // Several groups exchange no records.
        let saved = if file.has_several_groups() { SavedConfiguration::default() } else { saved };
        let (saved, staged) = (watch::Sender::new(saved), watch::Sender::default());
        let (served_epoch_file, write_lock) = (ServedEpochFile::open(&data_directory), Mutex::default());
        let (edit_conflict, refused_version) = Default::default();
        Ok(Arc::new(Self {
            file,
            rank,
            name,
            validate_config,
            saved,
            served_epoch_file,
            write_lock,
            staged,
            edit_conflict,
            refused_version,
        }))
    }

    /// Saves that this node has served in the epoch `counter`. It blocks.
    pub(super) fn save_served_epoch(&self, counter: u64) -> Result<()> {
        let saved = self.saved.borrow().clone();
        self.served_epoch_file.save_epoch(counter, self.get_running_config(&saved)?.format_text()?)
    }

    /// Returns the latest adopted configuration, and this node's rank in it. Fails if the node must stop. It blocks.
    pub fn resolve_config(&self) -> Result<(ClusterConfig, usize)> {
        // An adoption moves the certificates.
        let _lock = self.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(conflict) = self.edit_conflict.get() {
            bail!("{conflict}");
        }
        let saved = self.saved.borrow().clone();
        self.resolve_saved(&saved)
    }

    fn get_running_config(&self, saved: &SavedConfiguration) -> Result<ClusterConfig> {
        if saved.record.version == 0 { Ok(self.file.clone()) } else { saved.parse_applied_config() }
    }

    fn resolve_saved(&self, saved: &SavedConfiguration) -> Result<(ClusterConfig, usize)> {
        let config = saved.complete_config(self.get_running_config(saved)?, &self.file, self.rank)?;
        config.get_rank(&self.name).map(|rank| (config, rank))
    }

    /// Returns the state after the adoption of `record` from a node that runs `peer`.
    fn derive_successor(&self, record: ConfigurationRecord, peer: &ClusterConfig) -> Result<SavedConfiguration> {
        let saved = self.saved.borrow().clone();
        let config = record.derive_config(&self.get_running_config(&saved)?, &self.name, peer)?;
        saved.create_successor(record, &config, &self.load_installed_file())
    }

    fn load_installed_file(&self) -> ClusterConfig {
        ClusterConfig::load(&self.file.get_path()).unwrap_or_else(|_| self.file.clone())
    }

    /// A node that could not listen after an adoption could not learn of the change that gives it a usable address.
    fn check_successor_addresses(&self, saved: &SavedConfiguration, successor: &SavedConfiguration) -> Result<()> {
        let (running, config) = (self.get_running_config(saved)?, successor.parse_applied_config()?);
        let ranks = (running.get_rank(&self.name)?, config.get_rank(&self.name)?);
        let list_addresses =
            |config: &ClusterConfig, rank| (config.list_listen_addresses(rank), config.nodes[rank].api);
        // The check binds each address, which could collide with a switch to the previous change.
        if list_addresses(&running, ranks.0) == list_addresses(&config, ranks.1) {
            return Ok(());
        }
        let version = successor.record.version;
        check_new_addresses((&running, ranks.0), (&config, ranks.1)).inspect_err(|error| {
            if self.refused_version.swap(version, Ordering::Relaxed) != version {
                tracing::error!("this node cannot adopt configuration {version}, and waits for another: {error:#}");
            }
        })
    }

    /// Calls `SavedConfiguration::keep_hand_edits` on `successor`, and returns why the node must stop.
    fn find_edit_conflict(
        &self,
        saved: &SavedConfiguration,
        successor: &mut SavedConfiguration,
    ) -> Result<Option<String>> {
        let (running, installed) = (self.get_running_config(saved)?, self.load_installed_file());
        let served_text = self.served_epoch_file.get_config_text();
        if !successor.keep_hand_edits(saved, served_text.as_deref(), &running, &installed)? {
            return Ok(None);
        }
        let result = installed.get_rank(&self.name).and_then(|rank| successor.check_file(&installed, rank));
        Ok(result.err().map(|error| format!("{error:#}")))
    }

    fn resolve_change(&self, record: ConfigurationRecord) -> Result<(ClusterConfig, usize)> {
        let applied = record.parse_config()?;
        self.resolve_saved(&self.derive_successor(record, &applied)?)
    }

    /// Returns the adopted record, as a peer needs it.
    pub(super) fn get_adopted_record(&self) -> AdoptedRecord {
        let saved = self.saved.borrow();
        AdoptedRecord { record: saved.record.clone(), running_text: saved.applied_text.clone() }
    }

    /// Returns the latest adopted version.
    pub fn get_version(&self) -> u64 {
        self.saved.borrow().record.version
    }

    pub fn subscribe_staged_changes(&self) -> watch::Receiver<Option<Arc<StagedChange>>> {
        self.staged.subscribe()
    }

    /// Returns once this node has adopted a version above `running_version`.
    pub async fn wait_for_adoption(&self, running_version: u64) {
        let _ = self.saved.subscribe().wait_for(|saved| saved.record.version > running_version).await;
    }

    /// Checks the change from `running` to `record`, and passes it to the subscribers. It blocks.
    pub(super) fn stage_change(
        &self,
        running: &ClusterConfig,
        record: ConfigurationRecord,
        files: Option<CertificateFiles>,
    ) -> Result<Arc<StagedChange>> {
        let _lock = self.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
        let (saved, running_rank) = (self.saved.borrow().clone(), running.get_rank(&self.name)?);
        let is_next = record.is_successor_of(saved.record.version) && saved.record.version == running.applied_version;
        ensure!(is_next && self.staged.borrow().is_none(), "another `caldera apply` is in progress");
        let mut staged_config = None;
        let applied = record.parse_config()?;
        check_online_change(running, &applied, running_rank)?;
        if applied.find_node(&(&running.nodes[running_rank]).into()).is_none() {
            check_bundle_is_writable(running, running_rank, &applied)?;
        } else {
            let certificates =
                files.map(|files| AppliedCertificates::save_files(&files, running, running_rank)).transpose()?;
            let staged_certificates =
                certificates.map(|certificates| StagedCertificates { record: record.clone(), certificates });
            self.save_file(SavedConfiguration { staged_certificates, ..saved })?;
            let (config, rank) = self.resolve_change(record.clone())?;
            let authority_hash = Credentials::from_config(&config, rank)?.authority_hash;
            check_data_directory(&config, rank)?;
            check_no_earlier_authority((running, running_rank), (&config, rank))?;
            check_bundle_is_writable(running, running_rank, &config)?;
            check_api_address_is_unused(running.nodes[running_rank].api, &config, rank)?;
            check_new_addresses((running, running_rank), (&config, rank))?;
            (self.validate_config)(&config, rank)?;
            staged_config = Some((config, authority_hash));
        }
        let change = Arc::new(StagedChange {
            record,
            is_orphaned: AtomicBool::new(false),
            config: staged_config,
            identity: OnceLock::new(),
            new_rank: OnceLock::new(),
            reduced_capacities: OnceLock::new(),
        });
        self.staged.send_replace(Some(Arc::clone(&change)));
        Ok(change)
    }

    /// Returns `None` unless a new rank is prepared.
    pub(super) fn get_prepared_rank(&self) -> Option<PreparedRank> {
        self.staged.borrow().as_ref()?.new_rank.get().copied()
    }

    pub(super) fn list_reduced_capacities(&self) -> Vec<(usize, usize)> {
        self.staged.borrow().as_ref().and_then(|change| change.reduced_capacities.get().cloned()).unwrap_or_default()
    }

    pub(super) fn is_staged(&self, record: &ConfigurationRecord) -> bool {
        self.staged.borrow().as_ref().is_some_and(|change| change.record == *record)
    }

    /// Ends the preparation for an orphaned change, unless that is pending.
    pub(super) fn abandon_orphaned_change(&self) {
        let pending_record = self.saved.borrow().pending_change.clone().map(|change| change.record);
        let is_abandoned = |change: &mut Arc<StagedChange>| {
            change.is_orphaned.load(Ordering::SeqCst) && pending_record.as_ref() != Some(&change.record)
        };
        self.staged.send_if_modified(|staged| staged.take_if(is_abandoned).is_some());
    }

    /// Returns the credentials with which the peers that have adopted the staged change accept this node. It blocks.
    pub(super) fn load_staged_credentials(&self) -> Option<Credentials> {
        let change = self.saved.borrow().staged_certificates.clone()?;
        let (config, rank) = self.resolve_change(change.record).ok()?;
        Credentials::from_config(&config, rank).ok()
    }

    /// Makes the staged certificates take effect with `record`, whose sender has accepted them.
    pub(super) async fn confirm_staged_certificates(self: &Arc<Self>, record: ConfigurationRecord) -> Result<()> {
        self.update_file(move |configurator, mut saved| {
            saved.staged_certificates.iter_mut().for_each(|staged| staged.record = record.clone());
            configurator.save_file(saved)
        })
        .await
    }

    /// Replaces the pending change, unless that is from a later epoch than `epoch_counter`.
    pub(super) async fn save_pending_change(
        self: &Arc<Self>,
        epoch_counter: u64,
        record: Option<ConfigurationRecord>,
    ) -> Result<()> {
        self.update_file(move |configurator, mut saved| {
            let is_next = record.as_ref().is_none_or(|record| record.is_successor_of(saved.record.version));
            let is_latest = saved.pending_change.as_ref().is_none_or(|change| change.epoch_counter <= epoch_counter);
            ensure!(is_next && is_latest, "the change has been superseded");
            saved.pending_change = record.map(|record| PendingChange { epoch_counter, record });
            configurator.save_file(saved)
        })
        .await
    }

    /// Has no effect unless the record is newer than the saved one.
    pub(super) async fn adopt_record(
        self: &Arc<Self>,
        AdoptedRecord { record, running_text }: AdoptedRecord,
    ) -> Result<()> {
        self.update_file(move |configurator, saved| {
            if record.version > saved.record.version {
                let peer = running_text.map_or_else(|| record.parse_config(), |text| ClusterConfig::parse(&text))?;
                let mut successor = configurator.derive_successor(record, &peer)?;
                let conflict = match configurator.is_staged(&successor.record) {
                    true => None,
                    false => {
                        configurator.check_successor_addresses(&saved, &successor)?;
                        configurator.find_edit_conflict(&saved, &mut successor)?
                    }
                };
                // No peer learns of the change from this node before its bundle has it.
                successor.save_and_install(&configurator.file, configurator.rank)?;
                conflict.map(|conflict| configurator.edit_conflict.set(conflict));
                configurator.saved.send_replace(successor);
                configurator.staged.send_replace(None);
            }
            Ok(())
        })
        .await
    }

    /// Publishes `saved` once it is synced. The caller holds `write_lock`.
    fn save_file(&self, mut saved: SavedConfiguration) -> Result<()> {
        if *self.saved.borrow() != saved {
            saved.save_copies(&self.file, self.rank)?;
            self.saved.send_replace(saved);
        }
        Ok(())
    }

    /// Calls `update` with `write_lock` and the saved state.
    async fn update_file(
        self: &Arc<Self>,
        update: impl FnOnce(&Self, SavedConfiguration) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let configurator = Arc::clone(self);
        spawn_blocking(move || {
            let _lock = configurator.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
            let saved = configurator.saved.borrow().clone();
            update(&configurator, saved)?;
            configurator.abandon_orphaned_change();
            Ok(())
        })
        .await?
    }
}
