//! Opens a node's model and draft model: from their files if it has them, and otherwise from slices.

use std::fs::DirEntry;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use caldera_checkpoint::{Checkpoint, OpenOptions, is_generated_model};
use caldera_cluster::{ClusterConfig, NodeConfig, Settings};
use caldera_hub::{Content, HubOptions, delete_partial_files, fetch_model, has_unreferenced_copy};
use caldera_kernels::WeightType;
use caldera_slices::{Discovery, ModelOptions, ModelProvider, ModelSettings, Share, SliceService};
use caldera_text::{TextModel, TextOptions};

use crate::draft_plan::{DRAFT_OPEN_OPTIONS, describe_draft_failure};
use crate::plan::{NodePlan, select_pairing};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const DOWNLOAD_RETRY_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct NodeModels {
    pub model: Arc<Checkpoint>,
    /// `None` unless the node has the setting `draft_model`, and speculates.
    pub draft: Option<Arc<Checkpoint>>,
}

/// A model of the cluster file, as one node sees it.
struct ModelEntry {
    /// A path, or a name that starts with `hf:` or `generated:`.
    location: PathBuf,
    options: ModelOptions,
}

/// The model, and then the draft model if there is one.
pub struct ModelEntries {
    entries: Vec<ModelEntry>,
    has_peers: bool,
}

/// Until the node has a `plan`, the share has no mirror copies.
pub fn create_share(config: &ClusterConfig, rank: usize, plan: Option<&NodePlan>) -> Share {
    let mirroring = plan.and_then(|plan| plan.rank_options.mirroring);
    Share {
        rank,
        work_shares: config.list_work_shares(),
        max_missing_count: config.get_max_missing_count(),
        pairing: select_pairing(config),
        has_mirror_copies: mirroring.is_some_and(|mirroring| mirroring.nodes.contains(rank)),
    }
}

impl NodeModels {
    /// Offers each model that this node has opened from its files to the peers.
    pub(crate) fn offer_files(&self, service: &SliceService) {
        for (checkpoint, provider) in [&self.model].into_iter().chain(&self.draft).zip(service.get_providers()) {
            if checkpoint.has_files() {
                provider.offer_files(Arc::clone(checkpoint));
            }
        }
    }
}

impl ModelEntries {
    pub fn new(config: &ClusterConfig, rank: usize) -> Result<Self> {
        let settings = config.get_settings(rank);
        let create_entry =
            |location: PathBuf, shared_name: &Option<PathBuf>, open_options: OpenOptions, is_draft: bool| {
                let normalize_hash = |(name, hash): (String, String)| (name, hash.trim().to_ascii_lowercase());
                let hashes = settings.model_sha256.clone().filter(|_| !is_draft);
                let version = settings.model_version.as_ref().filter(|_| !is_draft);
                let version = version.map(|version| version.trim().to_ascii_lowercase());
                let settings = ModelSettings {
                    name: shared_name.as_ref().unwrap_or(&location).clone(),
                    quantize: open_options.quantize.map(|weight_type| weight_type.to_string()),
                    sha256: hashes.map(|hashes| hashes.into_iter().map(normalize_hash).collect()),
                };
                let (data_directory, cache_directory) =
                    (config.get_data_directory(rank), config.get_cache_directory(rank));
                let get_name =
                    |settings: &Settings| if is_draft { settings.draft_model.clone() } else { settings.model.clone() };
                let local_path = get_name(&config.nodes[rank].settings).unwrap_or_else(|| settings.name.clone());
                let get_entry = |node: &NodeConfig| {
                    Some((node.name.clone(), get_name(&config.settings).or_else(|| get_name(&node.settings))?))
                };
                let configured_names = config.nodes.iter().filter_map(get_entry).collect();
                ModelEntry {
                    location,
                    options: ModelOptions {
                        settings,
                        version,
                        local_path,
                        configured_names,
                        open_options,
                        is_draft,
                        data_directory,
                        cache_directory,
                    },
                }
            };
        let options = OpenOptions { quantize: settings.quantize.as_deref().map(parse_quantized_type).transpose()? };
        let model =
            create_entry(settings.model.clone().context("no model is set")?, &config.settings.model, options, false);
        let draft = settings.draft_model.clone().filter(|_| settings.speculation != Some(false));
        let draft =
            draft.map(|location| create_entry(location, &config.settings.draft_model, DRAFT_OPEN_OPTIONS, true));
        Ok(Self { entries: [model].into_iter().chain(draft).collect(), has_peers: config.nodes.len() > 1 })
    }

    pub(crate) fn list_options(&self) -> Vec<ModelOptions> {
        self.entries.iter().map(|entry| entry.options.clone()).collect()
    }

    fn open_models(
        &self,
        mut open_model: impl FnMut(usize, &ModelEntry) -> Result<Option<Arc<Checkpoint>>>,
    ) -> Result<Option<NodeModels>> {
        let checkpoints = self.entries.iter().enumerate().map(|(index, entry)| open_model(index, entry));
        let checkpoints = checkpoints.collect::<Result<Option<Vec<_>>>>()?;
        Ok(checkpoints
            .map(|checkpoints| NodeModels { model: Arc::clone(&checkpoints[0]), draft: checkpoints.get(1).cloned() }))
    }

    /// Returns `None` if a model must come from the peers or from the hub.
    pub fn open_files(&self) -> Result<Option<NodeModels>> {
        self.open_models(|_, entry| entry.open_local_files(self.has_peers))
    }

    /// Like `open_files`, but it hashes nothing, so `have_expected_versions` must follow.
    pub(crate) fn open_unverified_files(&self) -> Result<Option<NodeModels>> {
        self.open_models(|_, entry| entry.find_files(self.has_peers).map(|path| entry.open_files(&path)).transpose())
    }

    pub(crate) fn have_expected_versions(&self, NodeModels { model, draft }: &NodeModels) -> bool {
        let mut pairs = self.entries.iter().zip([model].into_iter().chain(draft));
        pairs.all(|(entry, checkpoint)| entry.options.verify_files(checkpoint).is_ok())
    }

    /// Like `open_files`, but a model may also come from its saved manifest, without weights.
    pub fn describe_models(&self) -> Result<Option<NodeModels>> {
        self.open_models(|_, entry| {
            Ok(entry.open_local_files(self.has_peers)?.or_else(|| entry.options.describe_saved_model().map(Arc::new)))
        })
    }

    /// Downloads the chat template and the sampling defaults of each cached `hf:` model that lacks them.
    pub(crate) fn complete_cached_models(&self) -> Result<()> {
        self.entries.iter().try_for_each(ModelEntry::complete_cached_model)
    }

    /// Blocks until each model is on this node or a peer offers it. The slices of the result may still be missing.
    pub(crate) fn wait_for_models(&self, service: &SliceService) -> Result<NodeModels> {
        let open_model = |index: usize, entry: &ModelEntry| {
            entry.wait_for_model(service, &service.get_providers()[index], self.has_peers).map(Some)
        };
        self.open_models(open_model).map(|models| models.expect("each model is open"))
    }
}

impl ModelEntry {
    fn get_hub_reference(&self) -> Option<&str> {
        self.location.to_str()?.strip_prefix("hf:")
    }

    /// The service's user may have no home directory, so downloads go to the node's cache directory by default.
    fn get_hub_options(&self) -> HubOptions {
        HubOptions::with_default_directory(&self.options.cache_directory.join("huggingface"))
    }

    fn list_hub_caches(&self) -> impl Iterator<Item = HubOptions> {
        HubOptions::from_environment().into_iter().chain([self.get_hub_options()])
    }

    /// Returns the first cache that has the weights of `reference`, and their path. It makes no connection.
    fn find_hub_cache(&self, reference: &str) -> Option<(HubOptions, PathBuf)> {
        self.list_hub_caches().find_map(|options| {
            let path = fetch_model(reference, Content::Weights, &HubOptions { is_offline: true, ..options.clone() });
            Some((options, path.ok()?))
        })
    }

    /// Another program that shares the cache may have fetched only the files that it needs.
    fn complete_cached_model(&self) -> Result<()> {
        let Some(reference) = self.get_hub_reference() else { return Ok(()) };
        let Some((options, path)) = self.find_hub_cache(reference) else { return Ok(()) };
        let result = fetch_model(reference, Content::Weights, &options).map(drop);
        result.with_context(|| format!("{} lacks files of hf:{reference}", path.display()))
    }

    /// Returns the path of the model's files, and whether nothing is there.
    fn find_local_path(&self) -> Option<(PathBuf, bool)> {
        let path = match self.get_hub_reference() {
            Some(reference) => self.find_hub_cache(reference)?.1,
            None => self.location.clone(),
        };
        // Downloads and clones leave hidden files, such as `.gitattributes`.
        let is_hidden = |entry: DirEntry| entry.file_name().as_encoded_bytes().starts_with(b".");
        let is_empty_directory = path.read_dir().is_ok_and(|entries| entries.flatten().all(is_hidden));
        let is_absent = !is_generated_model(&path) && (is_empty_directory || matches!(path.try_exists(), Ok(false)));
        Some((path, is_absent))
    }

    /// Returns `None` if the model must come from the peers or from the hub.
    fn find_files(&self, has_peers: bool) -> Option<PathBuf> {
        self.find_local_path().filter(|&(_, is_absent)| !(is_absent && has_peers)).map(|(path, _)| path)
    }

    /// Returns `None` if the model must come from slices or from the hub.
    fn open_local_files(&self, has_peers: bool) -> Result<Option<Arc<Checkpoint>>> {
        let Some(path) = self.find_files(has_peers) else { return Ok(None) };
        match self.open_files(&path).and_then(|checkpoint| self.options.verify_files(&checkpoint).map(|()| checkpoint))
        {
            Err(error) if self.options.describe_saved_model().is_some() => {
                if matches!(self.find_local_path(), Some((_, false))) {
                    let name = self.options.settings.name.display();
                    tracing::error!("{error:#}; this node uses its slices of {name} instead");
                }
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn open_files(&self, path: &Path) -> Result<Arc<Checkpoint>> {
        let checkpoint = Checkpoint::open(path, self.options.open_options).map(Arc::new);
        match self.options.is_draft {
            true => checkpoint.with_context(|| describe_draft_failure(path)),
            false => Ok(checkpoint?),
        }
    }

    /// Checks that the model and its tokenizer are supported before it downloads any weight.
    fn download_files(&self, reference: &str) -> Result<()> {
        let options = self.get_hub_options();
        let path = fetch_model(reference, Content::Headers, &options)?;
        TextModel::load(&Checkpoint::open_headers(path, OpenOptions::default())?, TextOptions::default())?;
        Ok(fetch_model(reference, Content::Weights, &options).map(drop)?)
    }

    /// Fetches the latest revision of an `hf:` model whose `refs/main` the operator has deleted. Without that, a node would
    /// use its slices, and never name the new version.
    fn update_unreferenced_copy(&self) -> Result<()> {
        let has_old_copy =
            |reference: &&str| self.list_hub_caches().any(|options| has_unreferenced_copy(reference, &options));
        let Some(reference) = self.get_hub_reference().filter(has_old_copy) else { return Ok(()) };
        let result = fetch_model(reference, Content::Weights, &self.get_hub_options());
        result.map(drop).with_context(|| format!("cannot download the latest revision of hf:{reference}"))
    }

    /// Frees the space for the slices. Only the node's default cache is cleared, because other programs may share another.
    fn delete_partial_download(&self) {
        let options = self.get_hub_options();
        let is_private = options.cache_directory.starts_with(&self.options.cache_directory);
        if let Some(reference) = self.get_hub_reference().filter(|_| is_private)
            && let Err(error) = delete_partial_files(reference, &options)
        {
            tracing::warn!("cannot delete the partial download of hf:{reference}: {error}");
        }
    }

    fn wait_for_model(
        &self,
        service: &SliceService,
        provider: &Arc<ModelProvider>,
        has_peers: bool,
    ) -> Result<Arc<Checkpoint>> {
        let (mut reporter, start) = (service.create_reporter(), Instant::now());
        let mut download_failure: Option<(String, Instant)> = None;
        if self.options.describe_saved_model().is_some() {
            self.update_unreferenced_copy().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        loop {
            self.complete_cached_model()?;
            if let Some(checkpoint) = self.open_local_files(has_peers)? {
                reporter.set_problem(None);
                // The other model may be on a node that waits for this one.
                if let Some(hashes) = &self.options.settings.sha256 {
                    checkpoint.verify_sha256(hashes, Some(&self.options.cache_directory)).context("model_sha256")?;
                }
                provider.offer_files(Arc::clone(&checkpoint));
                return Ok(checkpoint);
            }
            let (problem, may_download) = match provider.discover_model() {
                Discovery::Found(checkpoint) => {
                    self.delete_partial_download();
                    return Ok(checkpoint);
                }
                Discovery::Absent { problem, may_download } => (problem, may_download),
            };
            let is_due = download_failure.as_ref().is_none_or(|(_, time)| time.elapsed() >= DOWNLOAD_RETRY_INTERVAL);
            if let Some(reference) = self.get_hub_reference().filter(|_| may_download && is_due) {
                reporter.report_problem(format!("downloading hf:{reference}"));
                let error = provider.run_download(|| self.download_files(reference)).err();
                download_failure =
                    error.map(|error| (format!("cannot download hf:{reference}: {error:#}"), Instant::now()));
            } else {
                reporter.report_problem(
                    download_failure.clone().filter(|_| may_download).map_or(problem, |(cause, _)| cause),
                );
            }
            reporter.sleep_unless_stopped((start.elapsed() / 100).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))?;
        }
    }
}

fn parse_quantized_type(name: &str) -> Result<WeightType> {
    match name.trim().to_ascii_lowercase().as_str() {
        "q4_0" => Ok(WeightType::Q4_0),
        "q8_0" => Ok(WeightType::Q8_0),
        _ => bail!("quantize is {name:?}; use q4_0 or q8_0"),
    }
}
