//! The revisions of a model, and the choice among those that a node has saved and that its peers offer.
//!
//! No time, and no relation between two revisions, orders them. See `crate::pin`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use caldera_checkpoint::Manifest;
use serde::{Deserialize, Serialize};

use crate::manifests::ModelOptions;
use crate::protocol::Offer;

/// `Manifest::compute_digest`.
pub type Digest = [u8; 32];

/// The settings that select a model. Manifest files have this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSettings {
    /// The model as the cluster file names it for all nodes. As a path, it equals itself with a trailing slash.
    pub name: PathBuf,
    pub quantize: Option<String>,
    /// A source verifies these hashes before it offers the model.
    pub sha256: Option<BTreeMap<String, String>>,
}

/// One version of the model's files with one quantization, as a source offered it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub digest: Digest,
    /// `Manifest::compute_version`.
    pub version: String,
    /// Those of the source.
    pub settings: ModelSettings,
}

/// A revision that this node has opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedRevision {
    pub revision: Revision,
    /// `ModelSettings::name` in this node's cluster file at that time. Release 0.7.0 did not save it.
    pub local_name: Option<PathBuf>,
    /// An earlier release took it from a peer, or release 0.7.0 saved it.
    pub is_accepted: bool,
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
    is_pinned_by_peer: bool,
    is_serving: bool,
}

impl Revision {
    pub fn new(manifest: &Manifest, settings: ModelSettings) -> Self {
        Self { digest: manifest.compute_digest(), version: manifest.compute_version(), settings }
    }

    /// Returns the name of the setting that forbids a node with `options` to use this revision.
    pub fn find_conflict(&self, ModelOptions { settings, version, .. }: &ModelOptions) -> Option<&'static str> {
        let conflicts = [
            ("quantize", settings.quantize != self.settings.quantize),
            ("model_sha256", settings.sha256.is_some() && settings.sha256 != self.settings.sha256),
            ("model_version", version.as_ref().is_some_and(|version| *version != self.version)),
        ];
        conflicts.into_iter().find_map(|(name, is_conflict)| is_conflict.then_some(name))
    }
}

impl SavedRevision {
    pub fn has_name(&self, settings: &ModelSettings) -> bool {
        self.revision.settings.name == settings.name || self.local_name.as_ref() == Some(&settings.name)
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
    let is_configured =
        |saved: &&SavedRevision| saved.has_name(settings) && saved.revision.find_conflict(options).is_none();
    let configured = Vec::from_iter(saved.iter().filter(is_configured));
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
        is_pinned_by_peer: false,
        is_serving: false,
    };
    for SavedRevision { revision, sequence_number, .. } in &configured {
        candidates.insert(revision.digest, create_candidate(revision, Some(*sequence_number)));
    }
    for (name, offer) in offers {
        let Offer::Ready { revision, is_source, is_pinned, is_serving, .. } = offer else { continue };
        let has_alias = accepts_aliases && is_alias(&revision.settings.name, options, saved, offers);
        if revision.find_conflict(options).is_some() || !(has_alias || has_configured_name(revision)) {
            continue;
        }
        let candidate = candidates.entry(revision.digest).or_insert_with(|| create_candidate(revision, None));
        candidate.holder = Some(name.as_str());
        candidate.has_source |= is_source;
        candidate.is_pinned_by_peer |= is_pinned;
        candidate.is_serving |= is_serving;
    }
    candidates.into_values().collect()
}

/// Returns the best revisions for a node without the files. There are several only if nothing decides between them.
/// `pinned_version` is that of `ModelOptions::load_pin`.
pub fn select_revisions<'a>(
    options: &ModelOptions,
    pinned_version: Option<&str>,
    saved: &[SavedRevision],
    offers: &'a BTreeMap<String, Offer>,
) -> Vec<Candidate<'a>> {
    let is_pinned = |candidate: &Candidate| Some(candidate.revision.version.as_str()) == pinned_version;
    let mut candidates = list_candidates(options, saved, offers);
    // A group serves another version only after the operator has named it, which this node has missed. That does not hold
    // for a draft model, since members may have different ones.
    candidates.retain(|candidate| {
        let is_named = options.version.is_some() || candidate.is_serving && !options.is_draft;
        pinned_version.is_none() || is_pinned(candidate) || is_named
    });
    let get_priority = |candidate: &Candidate| {
        let Candidate { revision, sequence_number, has_source, is_pinned_by_peer, is_serving, .. } = candidate;
        // An empty node may have taken the previous model, under another name, during a change of `model`.
        let has_exact_name = revision.settings.name == options.settings.name;
        // The revisions that serve together are equivalent, or are of a draft model, so any of them will do.
        let serving_digest = is_serving.then_some(revision.digest);
        let confirmation = (*is_serving, is_pinned(candidate), *is_pinned_by_peer);
        (confirmation, *has_source, has_exact_name, *sequence_number, serving_digest)
    };
    let max_priority = candidates.iter().map(get_priority).max();
    candidates.retain(|candidate| Some(get_priority(candidate)) == max_priority);
    candidates
}
