//! An opened model: its configuration, tensor locations and content hash.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use caldera_kernels::WeightType;

use crate::binding::BoundModel;
use crate::config::ModelConfig;
use crate::error::{Result, ensure, refusal};
use crate::file::{Digest, SourceFile, WeightContent};
use crate::generate::{GeneratedShape, build_header, is_generated_model};
use crate::gguf::{self, Metadata};
use crate::image_encoder::EncoderModel;
use crate::manifest::Manifest;
use crate::parallel::{get_core_count, run_in_parallel};
use crate::part::ModelPart;
use crate::roles::ModelTensors;
use crate::row_source::RowSource;
use crate::tensor::Tensor;
use crate::text_files::TextFiles;
use crate::transformers;
use crate::zero_tail::verify_file_tails;

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    /// Quantizes float matrices to Q8_0 or Q4_0 as they are read. Matrices that are already quantized stay unchanged.
    pub quantize: Option<WeightType>,
}

#[derive(Clone)]
pub enum TokenizerSource {
    Gguf(Arc<Metadata>),
    /// `tokenizer.json` and its companion files.
    Directory(Arc<TextFiles>),
}

/// What a format's reader produces.
#[derive(Clone)]
pub(crate) struct ModelFiles {
    pub name: String,
    pub config: ModelConfig,
    pub tensors: ModelTensors,
    pub prediction_model: Option<BoundModel>,
    pub image_encoder: Option<EncoderModel>,
    /// Every file that determines the logits, in a fixed order.
    pub files: Vec<Arc<SourceFile>>,
    pub tokenizer: TokenizerSource,
    /// Whether release 0.4.0 computed other logits from the same files. Requests that it saved must not continue.
    pub is_reinterpreted: bool,
}

impl ModelFiles {
    fn list_tensors_mut(&mut self) -> impl Iterator<Item = &mut Tensor> {
        let prediction_tensors = self.prediction_model.iter_mut().map(|model| &mut model.tensors);
        let tensors =
            [&mut self.tensors].into_iter().chain(prediction_tensors).flat_map(ModelTensors::list_tensors_mut);
        tensors.chain(self.image_encoder.iter_mut().flat_map(EncoderModel::list_tensors_mut))
    }

    /// A tensor with several roles, such as a tied embedding, gets one index.
    fn assign_tensor_indexes(&mut self) {
        let mut indexes = HashMap::new();
        for tensor in self.list_tensors_mut() {
            let (key, next_index) = ((tensor.name.clone(), tensor.get_file_offset()), indexes.len());
            (tensor.index, tensor.first_row) = (*indexes.entry(key).or_insert(next_index), 0);
        }
    }

    /// Returns whether release 0.5.0 computed other logits from the same files.
    fn differs_from_release_0_5(&self) -> bool {
        // It loaded the embedding in jobs of this many rows, and padded each job to 64 bytes.
        let embedding = &self.tensors.embedding;
        let job_row_count = (256usize << 10).div_ceil(embedding.get_stored_row_byte_count()).next_multiple_of(32);
        let has_padded_job = !(job_row_count * embedding.get_row_byte_count()).is_multiple_of(64);
        has_padded_job && embedding.row_count > job_row_count
            || self.config.get_latent_norm_epsilon() != crate::attention::LatentConfig::NORM_EPSILON
            || matches!(&self.tokenizer, TokenizerSource::Gguf(metadata) if gguf::has_corrected_schedule(metadata, &self.config))
    }
}

pub struct Checkpoint {
    path: PathBuf,
    options: OpenOptions,
    model: ModelFiles,
    /// The content hash, and the digest of each file.
    content_hash: Mutex<Option<(Digest, Vec<Digest>)>>,
    hashed_byte_count: AtomicU64,
}

impl Checkpoint {
    /// Opens a GGUF file, any part of a split GGUF file, a safetensors directory or a generated model. Reads only the
    /// headers, the tokenizer and the last rows of each file.
    pub fn open(path: impl AsRef<Path>, options: OpenOptions) -> Result<Self> {
        let checkpoint = Self::open_files(path.as_ref(), options, WeightContent::Weights)?;
        verify_file_tails(&checkpoint)?;
        checkpoint.verify_indexers_differ()?;
        Ok(checkpoint)
    }

    /// Some converters copy an indexer into the layers that share its selection. Running those copies would be wrong.
    fn verify_indexers_differ(&self) -> Result<()> {
        let mut previous_weights = Vec::new();
        for indexer in self.model.tensors.layers.iter().filter_map(|layer| layer.mixer.get_indexer()) {
            let weights = indexer.head_weights.select_rows(0..1).read_values()?;
            ensure!(
                weights != previous_weights,
                "{}: tensor {:?} is a copy of the previous indexer's, so its layer must share that indexer; list the layers \
                 that have their own in attention.indexer.types (GGUF) or indexer_types (config.json)",
                self.path.display(),
                indexer.head_weights.name
            );
            previous_weights = weights;
        }
        Ok(())
    }

    /// Like `open`, for weight files that may end after their headers. The result describes the model, but cannot run it.
    pub fn open_headers(path: impl AsRef<Path>, options: OpenOptions) -> Result<Self> {
        Self::open_files(path.as_ref(), options, WeightContent::Headers)
    }

    /// Fails if `config.json` in `directory` describes an unsupported model. Needs no other file.
    pub fn validate_config(directory: &Path) -> Result<()> {
        transformers::validate_config(directory)
    }

    fn open_files(path: &Path, options: OpenOptions, content: WeightContent) -> Result<Self> {
        let is_directory = match content {
            WeightContent::Excerpts(manifest) => !manifest.text_files.is_empty(),
            _ => path.is_dir(),
        };
        let mut model =
            if is_directory { transformers::open_model(path, content)? } else { gguf::open_model(path, content)? };
        if let Some(weight_type) = options.quantize {
            model.tensors.set_quantization(weight_type)?;
            model.prediction_model.iter_mut().try_for_each(|model| model.tensors.set_quantization(weight_type))?;
        }
        model.assign_tensor_indexes();
        model.files.iter().for_each(|file| file.end_header_reads());
        Ok(Self::new(path, options, model))
    }

    /// Hashes the model as [`Self::get_content_hash`] does.
    pub fn create_manifest(&self, cache_directory: Option<&Path>) -> Result<Manifest> {
        let (content_hash, digests) = self.get_digests(cache_directory)?;
        let mut manifest = Manifest::new(self.model.name.clone(), content_hash);
        self.model.files.iter().zip(digests).try_for_each(|(file, digest)| manifest.add_file(file, digest))?;
        if let TokenizerSource::Directory(text_files) = &self.model.tokenizer {
            manifest.text_files.clone_from(&text_files.contents);
        }
        Ok(manifest)
    }

    /// Opens a model without its files. Reads of tensors need [`Self::with_row_source`].
    pub fn open_manifest(manifest: &Manifest, options: OpenOptions) -> Result<Self> {
        // The path only selects an entry of the manifest, and appears in error messages.
        let directory = Path::new("manifest");
        let gguf_file = manifest.files.first().filter(|_| manifest.text_files.is_empty());
        let path = gguf_file.map_or_else(|| directory.to_owned(), |file| directory.join(&file.name));
        let mut checkpoint = Self::open_files(&path, options, WeightContent::Excerpts(manifest))?;
        checkpoint.model.name.clone_from(&manifest.name);
        ensure!(
            checkpoint.get_content_hash(None)? == manifest.content_hash,
            "the manifest of {} is from a version of Caldera that converts its weights differently",
            manifest.name
        );
        Ok(checkpoint)
    }

    /// Returns the same model, whose tensors read their rows from `source`.
    pub fn with_row_source(&self, source: &Arc<dyn RowSource>) -> Self {
        let mut model = self.model.clone();
        model.list_tensors_mut().for_each(|tensor| tensor.row_source = Some(Arc::clone(source)));
        Self::new(&self.path, self.options, model)
    }

    /// Returns false if the model was opened from its manifest.
    pub fn has_files(&self) -> bool {
        self.model.files.iter().all(|file| !file.source.is_excerpt())
    }

    /// Returns false if a file was deleted, unmounted, replaced or modified, so that a restart would not open this model.
    pub fn are_files_at_path(&self) -> bool {
        self.has_files()
            && self.model.files.iter().all(|file| file.source.is_at_path())
            && self.verify_unchanged().is_ok()
    }

    /// Returns each tensor once, those of the multi-token-prediction layer and the image encoder included.
    pub fn list_tensors(&self) -> Vec<Tensor> {
        let mut tensors = Vec::new();
        for tensor in self.model.clone().list_tensors_mut() {
            if tensor.index == tensors.len() {
                tensors.push(tensor.clone());
            }
        }
        tensors
    }

    fn new(path: &Path, options: OpenOptions, model: ModelFiles) -> Self {
        Self { path: path.to_owned(), options, model, content_hash: Mutex::new(None), hashed_byte_count: 0.into() }
    }

    /// Returns the configuration and tensor sizes of a model of `shape`. It has no weights, so every read fails.
    pub fn from_shape(shape: &GeneratedShape) -> Result<Self> {
        let path = Path::new("/dev/null");
        let model = gguf::bind_header(build_header(shape), SourceFile::open(path, WeightContent::Headers)?)?;
        Ok(Self::new(path, OpenOptions::default(), model))
    }

    /// Returns the first multi-token-prediction layer as a model of one layer, if the files contain one. Its input is
    /// described by `ModelTensors::prediction`.
    pub fn get_prediction_model(&self) -> Option<Self> {
        let BoundModel { config, tensors } = self.model.prediction_model.as_ref()?;
        let model = BoundModel { config: config.clone(), tensors: tensors.clone() };
        Some(self.derive_checkpoint("multi-token prediction", model))
    }

    pub fn get_image_encoder(&self) -> Option<&EncoderModel> {
        self.model.image_encoder.as_ref()
    }

    /// Returns `part` as a model of at most one layer. Its embedding and output matrices have only the row of token 0,
    /// unless they are the part.
    pub fn select_part(&self, part: ModelPart) -> Self {
        self.derive_checkpoint(&format!("{part:?}"), part.select_model(&self.model.config, &self.model.tensors))
    }

    fn derive_checkpoint(&self, name_suffix: &str, BoundModel { config, tensors }: BoundModel) -> Self {
        let model = ModelFiles {
            name: format!("{} ({name_suffix})", self.model.name),
            config,
            tensors,
            prediction_model: None,
            image_encoder: None,
            files: self.model.files.clone(),
            tokenizer: self.model.tokenizer.clone(),
            is_reinterpreted: self.model.is_reinterpreted,
        };
        Self::new(&self.path, self.options, model)
    }

    pub fn get_config(&self) -> &ModelConfig {
        &self.model.config
    }

    /// Returns whether the weights are computed instead of read, so that caching them on disk gains little.
    pub fn is_generated(&self) -> bool {
        is_generated_model(&self.path)
    }

    pub fn get_name(&self) -> &str {
        &self.model.name
    }

    pub fn get_tensors(&self) -> &ModelTensors {
        &self.model.tensors
    }

    pub fn get_tokenizer_source(&self) -> &TokenizerSource {
        &self.model.tokenizer
    }

    /// Returns the total size of the model's files.
    pub fn get_file_byte_count(&self) -> u64 {
        self.model.files.iter().map(|file| file.source.get_byte_count()).sum()
    }

    /// Returns a hash of the quantization option and of every byte of the weight and configuration files.
    ///
    /// A file is read again only if `cache_directory` has no entry for its file system, size, inode, mtime and ctime,
    /// or if it is in a read-only image.
    pub fn get_content_hash(&self, cache_directory: Option<&Path>) -> Result<[u8; 32]> {
        Ok(self.get_digests(cache_directory)?.0)
    }

    fn get_digests(&self, cache_directory: Option<&Path>) -> Result<(Digest, Vec<Digest>)> {
        let mut content_hash = self.content_hash.lock().expect("hashing panicked on another thread");
        if let Some(digests) = &*content_hash {
            return Ok(digests.clone());
        }
        let mut hasher = blake3::Hasher::new_derive_key("caldera model content v1");
        hasher.update(&self.options.quantize.map_or(u32::MAX, gguf::get_type_id).to_le_bytes());
        self.hashed_byte_count.store(0, Ordering::Relaxed);
        let digests =
            self.model.files.iter().map(|file| file.source.get_digest(cache_directory, &self.hashed_byte_count));
        let digests = digests.collect::<Result<Vec<_>>>()?;
        hasher.update(digests.as_flattened());
        if self.model.is_reinterpreted {
            hasher.update(b"interpretation 2");
        }
        if self.model.differs_from_release_0_5() {
            hasher.update(b"interpretation 3");
        }
        // The classes depend on the tokenizer, and on the version of Unicode.
        if let Some(ngrams) = self.model.config.get_ngrams() {
            hasher.update(&Vec::from_iter(ngrams.token_classes.iter().flat_map(|class| class.to_le_bytes())));
        }
        Ok(content_hash.insert((hasher.finalize().into(), digests)).clone())
    }

    /// Compares the model's files with `expected_hashes`, which maps file names to SHA-256 values in hexadecimal. It
    /// must list every weight file, and may list `config.json`. Results are cached as in [`Self::get_content_hash`].
    pub fn verify_sha256(
        &self,
        expected_hashes: &BTreeMap<String, String>,
        cache_directory: Option<&Path>,
    ) -> Result<()> {
        let names: Vec<_> = self.model.files.iter().map(|file| file.get_name()).collect();
        if let Some(name) = expected_hashes.keys().find(|name| !names.contains(name)) {
            return Err(refusal!("{name:?} is not a file of the model {}", self.path.display()));
        }
        if let Some(name) = names.iter().find(|&name| name != "config.json" && !expected_hashes.contains_key(name)) {
            return Err(refusal!("the model's file {name:?} has no expected hash"));
        }
        let jobs = self.model.files.iter().filter_map(|file| Some((file, expected_hashes.get(&file.get_name())?)));
        run_in_parallel(get_core_count().min(names.len()), jobs, |(): &mut (), (file, expected)| {
            let actual = blake3::Hash::from_bytes(file.source.get_sha256(cache_directory)?).to_hex();
            let is_equal = actual.eq_ignore_ascii_case(expected.trim());
            ensure!(is_equal, "{}: the SHA-256 is {actual}, expected {expected}", file.path.display());
            Ok(())
        })
    }

    /// Returns the share of the files' bytes that [`Self::get_content_hash`] has covered, from 0 to 1. Never blocks.
    pub fn get_hash_progress(&self) -> f64 {
        self.hashed_byte_count.load(Ordering::Relaxed) as f64 / self.get_file_byte_count().max(1) as f64
    }

    /// Fails if a file was written after [`Self::open`], in which case weights and content hash may disagree.
    pub fn verify_unchanged(&self) -> Result<()> {
        self.model.files.iter().try_for_each(|file| file.source.verify_unchanged())
    }
}

impl std::fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Checkpoint").field("path", &self.path).finish_non_exhaustive()
    }
}
