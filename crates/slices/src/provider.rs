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
    has_unusable_files: bool,
}

pub struct ModelProvider {
    pub(crate) options: ModelOptions,
    pub(crate) context: Arc<NodeContext>,
    pub(crate) slices: OnceLock<Arc<ModelSlices>>,
    pub(crate) handle_replacement: Arc<dyn Fn() + Send + Sync>,
    shares: Mutex<Vec<Share>>,
    state: Mutex<ProviderState>,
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
            ..Default::default()
        });
        Self { options, context, slices: OnceLock::new(), handle_replacement, shares: Mutex::new(vec![share]), state }
    }

    /// Makes this node a source. `checkpoint` reads the model's own files, and has passed the check of `model_sha256`.
    pub fn offer_files(self: &Arc<Self>, checkpoint: Arc<Checkpoint>) {
        // A full disk must not prevent a start with the model's files.
        if let Err(error) = self.options.save_source_name() {
            tracing::warn!("{error:#}");
        }
        self.update_state(|state| state.source = Some(checkpoint));
    }

    /// Lets the next start detect a lost text file. Call it once the model is hashed and its tokenizer has loaded.
    pub fn record_files(&self, checkpoint: &Checkpoint) {
        // A full disk must not prevent a start with the model's files.
        if let Err(error) = self.options.save_source_files(checkpoint) {
            tracing::warn!("{error:#}");
        }
    }

    /// Records whether the model's path has files that this node cannot use. A source then remains one for its next start.
    pub fn set_unusable_files(&self, has_unusable_files: bool) {
        lock_mutex(&self.state).has_unusable_files = has_unusable_files;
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
        let (is_serving, has_joined_group) = (peers.is_serving(), peers.has_joined_group());
        let configured_name = self.options.configured_names.get(&peers.get_own_name()).cloned();
        match (self.slices.get(), lock_mutex(&self.state)) {
            (Some(slices), _) => {
                let (revision, is_source) = (slices.revision.clone(), slices.is_source());
                Offer::Ready { revision, is_source, is_serving, has_joined_group, configured_name }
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
        let (saved, stamp) = (self.options.list_saved_revisions(), checkpoint.hash_modification_times());
        // Other bytes with equal modification times are damage.
        let is_replacement = saved.last().and_then(|last| last.source_stamp).is_some_and(|last| last != stamp);
        let revision =
            Revision::from_files(manifest.compute_digest(), is_replacement, self.options.settings.clone(), &saved);
        self.options.save_manifest(&revision, Some(stamp), &manifest, &saved)?;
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
        let offer_count = offers.values().filter(|offer| !matches!(offer, Offer::Preparing)).count();
        // A draft model changes no token, and must not cause a second restart while peers restart for a new model.
        let has_all_offers = options.is_draft || offer_count == self.context.list_peer_names().len();
        let mut candidates = select_revisions(options, &saved, offers, has_all_offers);
        if candidates.len() > 1 {
            let holders = Vec::from_iter(candidates.iter().map(|candidate| candidate.holder.unwrap_or("this node")));
            bail!(
                "{} have different versions of {}; stop the nodes with a wrong one, and delete their model files and slices",
                holders.join(" and "),
                options.settings.name.display()
            );
        }
        let candidate = candidates.pop().filter(|candidate| Some(candidate.revision.digest) != current_digest);
        let Some(Candidate { mut revision, holder, sequence_number, .. }) = candidate else { return Ok(None) };
        let manifest = match holder.filter(|_| sequence_number.is_none()) {
            Some(name) => {
                let reply = self.context.query_peer::<Manifest>(name, options.is_draft, Query::Manifest);
                let manifest = reply.with_context(|| format!("cannot get the model's manifest from {name}"))?;
                ensure!(manifest.compute_digest() == revision.digest, "{name} has sent the manifest of another model");
                manifest
            }
            None => options.load_manifest(&revision.digest).context("cannot read the model's saved manifest")?,
        };
        revision.is_accepted |= holder.is_some();
        let checkpoint = Checkpoint::open_manifest(&manifest, options.open_options)?;
        let has_unusable_files = lock_mutex(&self.state).has_unusable_files;
        // The files are not those of another revision, so a later write to them must not count as its replacement.
        let last = saved.last().filter(|last| has_unusable_files && last.revision.digest == revision.digest);
        let stamp = last.and_then(|last| last.source_stamp);
        options.save_manifest(&revision, stamp, &manifest, &saved)?;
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

    fn describe_absence(&self, offers: &BTreeMap<String, Offer>) -> String {
        let (settings, saved) = (&self.options.settings, self.options.list_saved_revisions());
        if let Some((name, _)) = offers.iter().find(|(_, offer)| matches!(offer, Offer::Preparing)) {
            return format!("waiting for {name} to prepare {}", settings.name.display());
        }
        let other = saved.last().map(|saved| ("this node", &saved.revision)).or(list_revisions(offers).next());
        let detail = other.map_or_else(String::new, |(holder, revision)| match revision.find_conflict(settings) {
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
