//! Finds out which revision of one model a node uses, and offers it to the peers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use caldera_checkpoint::{Checkpoint, Manifest, RowSource};

use crate::context::NodeContext;
use crate::lock_mutex;
use crate::maintenance::spawn_maintenance;
use crate::manifests::ModelOptions;
use crate::model_slices::ModelSlices;
use crate::pin::Pin;
use crate::protocol::{Offer, Query};
use crate::revision::{Candidate, Digest, Revision, select_revisions};
use crate::share::Share;
use crate::store::SliceStore;

pub enum Discovery {
    /// Its tensors read this node's slices.
    Found(Arc<Checkpoint>),
    Absent {
        problem: String,
        /// At least half of the nodes lack the model, and the reachable ones that precede this one have failed to download it.
        may_download: bool,
    },
}

#[derive(Default)]
struct ProviderState {
    is_preparing: bool,
    has_failed_download: bool,
    /// The model's own files, once they are verified.
    source: Option<Arc<Checkpoint>>,
    /// A source cuts and stores no slices before a node without the files needs them.
    is_requested: bool,
    /// Of `ModelOptions::load_pin`, and after `pin_model` of the open model.
    pinned_version: Option<String>,
}

pub struct ModelProvider {
    pub(crate) options: ModelOptions,
    pub(crate) context: Arc<NodeContext>,
    pub(crate) slices: OnceLock<Arc<ModelSlices>>,
    pub(crate) handle_replacement: Arc<dyn Fn() + Send + Sync>,
    shares: Mutex<Vec<Share>>,
    state: Mutex<ProviderState>,
    /// Whether `pin_model` has succeeded. It is locked during the write.
    has_saved_pin: Mutex<bool>,
}

impl ModelProvider {
    pub(crate) fn new(
        options: ModelOptions,
        share: Share,
        context: Arc<NodeContext>,
        handle_replacement: Arc<dyn Fn() + Send + Sync>,
    ) -> Self {
        let state = Mutex::new(ProviderState {
            is_preparing: true,
            is_requested: !options.list_manifest_paths().is_empty(),
            pinned_version: options.load_pin().map(|pin| pin.version),
            ..Default::default()
        });
        let (slices, shares, has_saved_pin) = (OnceLock::new(), Mutex::new(vec![share]), Mutex::new(false));
        Self { options, context, slices, handle_replacement, shares, state, has_saved_pin }
    }

    /// Makes this node a source. `checkpoint` reads the model's own files, and has passed `ModelOptions::verify_files`
    /// and the check of `model_sha256`.
    pub fn offer_files(self: &Arc<Self>, checkpoint: Arc<Checkpoint>) {
        // A full disk must not prevent a start with the model's files.
        if let Err(error) = self.options.save_source_name() {
            tracing::warn!("{error:#}");
        }
        self.update_state(|state| state.source = Some(checkpoint));
    }

    /// Saves the version of the open model, with which this node serves.
    pub(crate) fn pin_model(&self) -> Result<()> {
        let mut has_saved_pin = lock_mutex(&self.has_saved_pin);
        if *has_saved_pin {
            return Ok(());
        }
        let source = lock_mutex(&self.state).source.clone();
        let checkpoint = source.or_else(|| Some(Arc::clone(&self.slices.get()?.checkpoint)));
        let manifest = checkpoint.context("the model is not open")?.create_manifest(None)?;
        let pin = Pin::new(self.options.settings.name.clone(), &manifest);
        lock_mutex(&self.state).pinned_version = Some(pin.version.clone());
        self.options.save_pin(&pin).map(|()| *has_saved_pin = true)
    }

    /// Tells the peers to wait while `download` runs, and afterwards whether it has failed.
    pub fn run_download<T>(&self, download: impl FnOnce() -> Result<T>) -> Result<T> {
        lock_mutex(&self.state).is_preparing = true;
        download().inspect_err(|_| {
            let mut state = lock_mutex(&self.state);
            (state.is_preparing, state.has_failed_download) = (false, true);
        })
    }

    fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut ProviderState)) {
        let mut state = lock_mutex(&self.state);
        let was_active = state.is_requested && state.source.is_some();
        update(&mut state);
        if !was_active && state.is_requested && state.source.is_some() {
            spawn_maintenance(Arc::clone(self), state.source.clone());
        }
    }

    pub(crate) fn get_offer(self: &Arc<Self>, is_from_source: bool) -> Offer {
        self.update_state(|state| state.is_requested |= !is_from_source);
        let peers = &self.context.peers;
        let (is_serving, has_joined_group) = (peers.is_serving_clients(), peers.has_joined_group());
        let configured_name = self.options.configured_names.get(&peers.get_own_name()).cloned();
        match (self.slices.get(), lock_mutex(&self.state)) {
            (Some(slices), state) => {
                let (revision, is_source) = (slices.revision.clone(), slices.is_source());
                let is_pinned = state.pinned_version.as_ref() == Some(&revision.version);
                Offer::Ready { revision, is_source, is_pinned, is_serving, has_joined_group, configured_name }
            }
            (None, state) if state.source.is_some() && !state.is_requested => Offer::Unrequested,
            (None, state) if state.is_preparing || state.source.is_some() => Offer::Preparing,
            (None, state) => Offer::Absent { has_failed_download: state.has_failed_download },
        }
    }

    /// Returns whether this node is a source whose files are still at their path.
    pub(crate) fn has_files(&self) -> bool {
        let source = lock_mutex(&self.state).source.clone();
        source.is_some_and(|checkpoint| checkpoint.are_files_at_path())
    }

    /// Deletes the slices of a source, until a node without the files asks for an offer.
    pub(crate) fn delete_source_slices(&self, slices: &ModelSlices) -> Result<()> {
        self.options.delete_manifests(None)?;
        slices.stores.iter().for_each(SliceStore::delete_unused_files);
        slices.set_shares(&[])?;
        slices.delete_unused_slices()?;
        lock_mutex(&self.state).is_requested = false;
        Ok(())
    }

    /// Saves the manifest of the model's own files.
    pub(crate) fn open_source(&self, checkpoint: &Arc<Checkpoint>) -> Result<Arc<ModelSlices>> {
        let manifest = checkpoint.create_manifest(Some(&self.options.cache_directory))?;
        let revision = Revision::new(&manifest, self.options.settings.clone());
        self.options.save_manifest(&revision, &manifest, &self.options.list_saved_revisions())?;
        self.open_slices(revision, Arc::clone(checkpoint), true)
    }

    fn open_slices(
        &self,
        revision: Revision,
        checkpoint: Arc<Checkpoint>,
        is_source: bool,
    ) -> Result<Arc<ModelSlices>> {
        let slices = match self.slices.get() {
            Some(slices) => Arc::clone(slices),
            None => {
                Arc::new(ModelSlices::open(&self.options, Arc::clone(&self.context), revision, checkpoint, is_source)?)
            }
        };
        let shares = lock_mutex(&self.shares);
        slices.set_shares(&shares)?;
        Ok(Arc::clone(self.slices.get_or_init(|| slices)))
    }

    pub(crate) fn update_shares(&self, update: impl Fn(&mut Vec<Share>)) -> Result<()> {
        let mut shares = lock_mutex(&self.shares);
        let mut new_shares = shares.clone();
        update(&mut new_shares);
        let slices = self.slices.get().filter(|slices| !slices.is_source() || lock_mutex(&self.state).is_requested);
        slices.map_or(Ok(()), |slices| slices.set_shares(&new_shares)).map(|()| *shares = new_shares)
    }

    /// Returns the offers of the reachable peers.
    pub(crate) fn query_offers(&self, is_from_source: bool) -> BTreeMap<String, Offer> {
        let query = Query::Offer { is_from_source };
        self.context.query_peers(&self.context.list_peer_names(), self.options.is_draft, &query)
    }

    /// For a node without the model's files: opens the best of the revisions that it and its reachable peers have.
    pub fn discover_model(self: &Arc<Self>) -> Discovery {
        let offers = self.query_offers(false);
        let absence = match self.open_best_revision(&offers) {
            Ok(Some(slices)) => {
                spawn_maintenance(Arc::clone(self), None);
                let source: Arc<dyn RowSource> = slices.clone();
                return Discovery::Found(Arc::new(slices.checkpoint.with_row_source(&source)));
            }
            Ok(None) => {
                Discovery::Absent { problem: self.describe_absence(&offers), may_download: self.may_download(&offers) }
            }
            Err(error) => Discovery::Absent { problem: format!("{error:#}"), may_download: false },
        };
        lock_mutex(&self.state).is_preparing = false;
        absence
    }

    fn open_best_revision(&self, offers: &BTreeMap<String, Offer>) -> Result<Option<Arc<ModelSlices>>> {
        let Some((revision, checkpoint)) = self.save_best_revision(offers, None)? else { return Ok(None) };
        self.open_slices(revision, Arc::new(checkpoint), false).map(Some)
    }

    /// Saves the manifest of the revision that a node without the files must use, and returns its model. Returns `None`
    /// if there is none, or if it has `current_digest`.
    pub(crate) fn save_best_revision(
        &self,
        offers: &BTreeMap<String, Offer>,
        current_digest: Option<Digest>,
    ) -> Result<Option<(Revision, Checkpoint)>> {
        let (options, saved) = (&self.options, self.options.list_saved_revisions());
        let pinned_version = lock_mutex(&self.state).pinned_version.clone();
        let mut candidates = select_revisions(options, pinned_version.as_deref(), &saved, offers);
        if candidates.len() > 1 {
            let describe_candidate = |Candidate { holder, revision, .. }: &Candidate| {
                format!("{} ({})", holder.unwrap_or("this node"), revision.version)
            };
            bail!(
                "{} have different versions of {}; {}",
                Vec::from_iter(candidates.iter().map(describe_candidate)).join(" and "),
                options.settings.name.display(),
                if options.is_draft { "give the right one a new name" } else { "set model_version to the right one" }
            );
        }
        let candidate = candidates.pop().filter(|candidate| Some(candidate.revision.digest) != current_digest);
        let Some(Candidate { revision, holder, sequence_number, .. }) = candidate else { return Ok(None) };
        let manifest = match holder.filter(|_| sequence_number.is_none()) {
            Some(name) => {
                let reply = self.context.query_peer::<Manifest>(name, options.is_draft, Query::Manifest);
                let manifest = reply.with_context(|| format!("cannot get the model's manifest from {name}"))?;
                ensure!(manifest.compute_digest() == revision.digest, "{name} has sent the manifest of another model");
                manifest
            }
            None => options.load_manifest(&revision.digest).context("cannot read the model's saved manifest")?,
        };
        let checkpoint = Checkpoint::open_manifest(&manifest, options.open_options)?;
        options.save_manifest(&revision, &manifest, &saved)?;
        Ok(Some((revision, checkpoint)))
    }

    fn may_download(&self, offers: &BTreeMap<String, Offer>) -> bool {
        let (names, own_name) = (self.context.peers.list_names(), self.context.peers.get_own_name());
        let cannot_download =
            |name| matches!(offers.get(name), None | Some(Offer::Absent { has_failed_download: true }));
        2 * (offers.len() + 1) >= names.len()
            && !offers.values().any(|offer| matches!(offer, Offer::Preparing))
            && names.iter().take_while(|&name| *name != own_name).all(cannot_download)
    }

    /// `revision` has the configured name, and is that of node `holder`.
    pub(crate) fn describe_other_version(&self, holder: &str, revision: &Revision) -> String {
        let remedy = match self.options.is_draft {
            true => "give it a new name".to_owned(),
            false => format!("set model_version = \"{}\" for all nodes", revision.version),
        };
        format!(
            "{holder} has another version of {} than this node; correct or delete its files, or to serve them, {remedy}",
            self.options.settings.name.display()
        )
    }

    fn describe_absence(&self, offers: &BTreeMap<String, Offer>) -> String {
        let (settings, saved) = (&self.options.settings, self.options.list_saved_revisions());
        if let Some((name, _)) = offers.iter().find(|(_, offer)| matches!(offer, Offer::Preparing)) {
            return format!("waiting for {name} to prepare {}", settings.name.display());
        }
        let pinned_version = lock_mutex(&self.state).pinned_version.clone().filter(|_| self.options.version.is_none());
        let is_other_version = |(_, revision): &(&str, &Revision)| {
            revision.settings.name == settings.name
                && pinned_version.as_ref().is_some_and(|own| *own != revision.version)
        };
        if let Some((holder, revision)) = list_revisions(offers).find(is_other_version) {
            return self.describe_other_version(holder, revision);
        }
        let other = saved.last().map(|saved| ("this node", &saved.revision)).or(list_revisions(offers).next());
        let detail = other.map_or_else(String::new, |(holder, revision)| match revision.find_conflict(&self.options) {
            Some(setting) => format!(", and the slices on {holder} are for another value of {setting}"),
            None => format!(", and the slices on {holder} are of {}", revision.settings.name.display()),
        });
        format!(
            "no reachable node has {}{detail}; copy the model to one node, or correct the cluster file",
            settings.name.display()
        )
    }
}

pub(crate) fn list_revisions(offers: &BTreeMap<String, Offer>) -> impl Iterator<Item = (&str, &Revision)> {
    offers.iter().filter_map(|(name, offer)| match offer {
        Offer::Ready { revision, .. } => Some((name.as_str(), revision)),
        _ => None,
    })
}
