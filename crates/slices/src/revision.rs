//! The revisions of a model, and the choice among those that a node has saved and that its peers offer.
//!
//! Only the operator changes the model: by another setting, or by new files on a running source. No time orders revisions.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::manifests::ModelOptions;
use crate::protocol::Offer;

/// `Manifest::compute_digest`.
pub type Digest = [u8; 32];

/// `Checkpoint::hash_modification_times`.
pub type SourceStamp = [[u8; 16]; 2];

/// The settings that select a model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSettings {
    /// The model as the cluster file names it for all nodes. As a path, it equals itself with a trailing slash.
    pub name: PathBuf,
    pub quantize: Option<String>,
    /// A source verifies these hashes before it offers the model.
    pub sha256: Option<BTreeMap<String, String>>,
}

/// One content of the model's files, as a source offered it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub digest: Digest,
    /// Those of the source.
    pub settings: ModelSettings,
    /// The revisions whose files the operator has replaced on the source, the earliest first.
    pub predecessors: Vec<Digest>,
    /// Whether a node without the files has taken it from a peer.
    pub is_accepted: bool,
}

/// A revision that this node has opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRevision {
    pub revision: Revision,
    /// `ModelSettings::name` in this node's cluster file at that time. Release 0.7.0 did not save it.
    pub local_name: Option<PathBuf>,
    /// Present if this node read this revision from its own files, and still does or has only had unusable ones since.
    pub source_stamp: Option<SourceStamp>,
    /// The revision that this node opened last has the greatest.
    pub sequence_number: u64,
}

/// All that a node knows about one digest.
pub struct Candidate<'a> {
    pub revision: Revision,
    /// A peer that offers it.
    pub holder: Option<&'a str>,
    /// Present if this node has saved it.
    pub sequence_number: Option<u64>,
    has_source: bool,
    is_serving: bool,
}

impl Revision {
    /// Returns the revision of a source's files. `is_replacement` says whether they succeed the node's last revision.
    pub fn from_files(digest: Digest, is_replacement: bool, settings: ModelSettings, saved: &[SavedRevision]) -> Self {
        let known = saved.iter().map(|saved| &saved.revision).find(|revision| revision.digest == digest);
        let replaced = saved.last().filter(|last| is_replacement && last.revision.digest != digest);
        let predecessors = match replaced {
            Some(SavedRevision { revision, .. }) => [&revision.predecessors[..], &[revision.digest]].concat(),
            None => known.map_or_else(Vec::new, |revision| revision.predecessors.clone()),
        };
        Self { digest, settings, predecessors, is_accepted: known.is_some_and(|revision| revision.is_accepted) }
    }

    /// Returns the name of the setting that forbids a node with `settings` to use this revision.
    pub fn find_conflict(&self, settings: &ModelSettings) -> Option<&'static str> {
        let has_other_hashes = settings.sha256.is_some() && settings.sha256 != self.settings.sha256;
        (settings.quantize != self.settings.quantize)
            .then_some("quantize")
            .or(has_other_hashes.then_some("model_sha256"))
    }

    /// After a return to earlier files, each is a predecessor of the other, and the later one has more predecessors.
    pub fn is_successor_of(&self, other: &Self) -> bool {
        self.digest != other.digest
            && self.predecessors.contains(&other.digest)
            && (!other.predecessors.contains(&self.digest) || self.predecessors.len() > other.predecessors.len())
    }
}

impl SavedRevision {
    pub fn has_name(&self, settings: &ModelSettings) -> bool {
        self.revision.settings.name == settings.name || self.local_name.as_ref() == Some(&settings.name)
    }

    pub fn is_configured(&self, settings: &ModelSettings) -> bool {
        self.has_name(settings) && self.revision.find_conflict(settings).is_none()
    }
}

impl Candidate<'_> {
    /// New files replace nothing that a source still has, and an absent peer may be such a source.
    fn replaces(&self, other: &Self, has_all_offers: bool) -> bool {
        self.revision.is_successor_of(&other.revision)
            && (self.revision.is_accepted || (self.has_source && has_all_offers))
            && !other.has_source
    }
}

/// Returns whether `name` is another path of the model of `options`, and not the value that the operator has replaced.
fn is_alias(name: &Path, options: &ModelOptions, saved: &[SavedRevision], offers: &BTreeMap<String, Offer>) -> bool {
    let mut is_first_start = true;
    for offer in offers.values() {
        let Offer::Ready { revision, is_source, has_joined_group, configured_name, .. } = offer else { continue };
        let has_same_setting = options.configured_names.values().any(|own| Some(own) == configured_name.as_ref());
        if has_same_setting && revision.settings.name == name {
            return true;
        }
        is_first_start &= *is_source && !has_joined_group;
    }
    // There is no previous model at the first start, and a draft model changes no token.
    is_first_start || options.is_draft || saved.iter().any(|saved| saved.revision.settings.name == name)
}

/// Returns the revisions that a node with `options` may use, one for each digest.
fn list_candidates<'a>(
    options: &ModelOptions,
    saved: &[SavedRevision],
    offers: &'a BTreeMap<String, Offer>,
) -> Vec<Candidate<'a>> {
    let settings = &options.settings;
    let configured = Vec::from_iter(saved.iter().filter(|saved| saved.is_configured(settings)));
    let has_configured_name = |revision: &Revision| {
        let name = &revision.settings.name;
        *name == settings.name || configured.iter().any(|saved| saved.revision.settings.name == *name)
    };
    // A source's cluster file may have another path. But once a node has had a model, another name means another model.
    let accepts_aliases = configured.is_empty()
        && !options.has_changed_name()
        && saved.iter().all(|saved| saved.local_name.is_none())
        && offers.values().all(|offer| match offer {
            Offer::Ready { revision, .. } => !has_configured_name(revision),
            offer => !matches!(offer, Offer::Preparing),
        });
    let mut candidates = BTreeMap::new();
    let create_candidate = |revision: &Revision, sequence_number| Candidate {
        revision: revision.clone(),
        holder: None,
        sequence_number,
        has_source: false,
        is_serving: false,
    };
    for SavedRevision { revision, sequence_number, .. } in &configured {
        candidates.insert(revision.digest, create_candidate(revision, Some(*sequence_number)));
    }
    for (name, offer) in offers {
        let Offer::Ready { revision, is_source, is_serving, .. } = offer else { continue };
        let has_alias = accepts_aliases && is_alias(&revision.settings.name, options, saved, offers);
        if revision.find_conflict(settings).is_some() || !(has_alias || has_configured_name(revision)) {
            continue;
        }
        let candidate = candidates.entry(revision.digest).or_insert_with(|| create_candidate(revision, None));
        if revision.predecessors.len() > candidate.revision.predecessors.len() {
            candidate.revision.predecessors.clone_from(&revision.predecessors);
        }
        candidate.revision.is_accepted |= revision.is_accepted;
        candidate.holder = Some(name.as_str());
        candidate.has_source |= is_source;
        candidate.is_serving |= is_serving;
    }
    candidates.into_values().collect()
}

/// Returns the best revisions for a node without the files. There are several only if nothing decides between them.
pub fn select_revisions<'a>(
    options: &ModelOptions,
    saved: &[SavedRevision],
    offers: &'a BTreeMap<String, Offer>,
    has_all_offers: bool,
) -> Vec<Candidate<'a>> {
    let candidates = list_candidates(options, saved, offers);
    let priorities = Vec::from_iter(candidates.iter().map(|candidate| {
        let is_current = !candidates.iter().any(|other| other.replaces(candidate, has_all_offers));
        // The revisions that serve together are equivalent, or are of a draft model, so any of them will do.
        let serving_digest = candidate.is_serving.then_some(candidate.revision.digest);
        // An empty node may have taken the previous model during a change of `model`. Such a revision has another name,
        // and loses to one with the configured name once a node has accepted that, or no peer has the previous one.
        let has_exact_name = candidate.revision.settings.name == options.settings.name;
        let is_abandoned = !has_exact_name && has_all_offers && candidate.holder.is_none();
        let is_accepted = candidate.revision.is_accepted && !is_abandoned;
        (is_current, candidate.is_serving, is_accepted, has_exact_name, candidate.sequence_number, serving_digest)
    }));
    let max_priority = priorities.iter().max();
    let entries = candidates.into_iter().zip(&priorities);
    entries.filter_map(|(candidate, priority)| (Some(priority) == max_priority).then_some(candidate)).collect()
}
