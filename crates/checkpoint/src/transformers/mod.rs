//! Model directories in the Transformers layout: `config.json` and safetensors files.

mod attention;
mod config;
pub(crate) mod deepseek_v41;
mod encoders;
mod glm5_next;
mod mimo;
mod names;
mod precedence;
mod quantization;
mod safetensors;
mod shards;

use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;

pub(crate) use self::config::read_config;
use self::quantization::read_quantization;
use self::shards::{Shard, open_shards};
use crate::binding::bind_tensors;
use crate::checkpoint::{ModelFiles, TokenizerSource};
use crate::error::{CheckpointError, Result, ensure, refusal};
use crate::file::{SourceFile, WeightContent};
use crate::fp8_layout::is_activation_scale;
use crate::ngrams::read_token_classes;
use crate::separate_scales::Quantization;
use crate::tensor::TensorTable;
use crate::text_files::TextFiles;

/// The limit that the safetensors format sets for its header. It also applies to the other JSON documents.
const MAX_JSON_BYTE_COUNT: u64 = 100_000_000;
/// Bounds the memory of a parsed document. A header has about 8 values per tensor, and an index has 1.
const MAX_JSON_VALUE_COUNT: usize = 1 << 20;

pub(crate) fn validate_config(directory: &Path) -> Result<()> {
    let file = SourceFile::open(&directory.join("config.json"), WeightContent::Weights)?;
    let json = read_json(&file, 0, file.source.get_byte_count())?;
    read_quantization(&json)
        .and_then(|_| config::read_config(&json))
        .map(|_| ())
        .map_err(|error| error.add_path(&file.path))
}

pub(crate) fn open_model(directory: &Path, content: WeightContent) -> Result<ModelFiles> {
    let config_file = SourceFile::open(&directory.join("config.json"), content)?;
    let json = read_json(&config_file, 0, config_file.source.get_byte_count())?;
    let add_path = |error: CheckpointError| error.add_path(&config_file.path);
    let (mut config, mut schema, is_reinterpreted) = config::read_config(&json).map_err(add_path)?;
    let weight_file_name = config::get_weight_file_name(&json).map_err(add_path)?;

    let mut table = TensorTable::default();
    table.quantization = read_quantization(&json).map_err(add_path)?;
    let mut files = vec![config_file];
    for Shard { file, mut entries } in open_shards(directory, weight_file_name.as_deref(), content)? {
        entries.retain(|entry| {
            !(matches!(table.quantization, Quantization::Fp8 { .. }) && is_activation_scale(&entry.name))
        });
        entries.into_iter().try_for_each(|entry| table.insert(entry, &file))?;
        files.push(file);
    }
    let text_files = match content {
        WeightContent::Excerpts(manifest) => {
            TextFiles { directory: directory.to_owned(), contents: manifest.text_files.clone() }
        }
        _ => TextFiles::read_files(directory, encoders::list_processor_files(&json))?,
    };
    ensure!(
        files.iter().all(|file| file.source.is_at_path()),
        "{}: the model's files were replaced while they were being opened",
        directory.display()
    );
    let image_encoder =
        encoders::bind_encoder(&json, &config, &text_files, &mut table).map_err(|error| error.add_path(directory))?;
    let vocabulary_size = config.vocabulary_size;
    if let Some(ngrams) = config.get_ngrams_mut().filter(|_| !matches!(content, WeightContent::Headers)) {
        ngrams.token_classes = read_token_classes(&text_files, ngrams, vocabulary_size)?;
    }
    names::detect_expert_names(&table, &mut schema.names);
    let (tensors, prediction_model) =
        bind_tensors(table, &config, &schema).map_err(|error| error.add_path(directory))?;
    Ok(ModelFiles {
        name: get_directory_name(directory),
        config,
        tensors,
        prediction_model,
        image_encoder,
        files,
        tokenizer: TokenizerSource::Directory(Arc::new(text_files)),
        is_reinterpreted,
    })
}

fn read_json<T: DeserializeOwned>(file: &SourceFile, offset: u64, byte_count: u64) -> Result<T> {
    let path = file.path.display();
    ensure!(byte_count <= MAX_JSON_BYTE_COUNT, "{path}: JSON of {byte_count} bytes exceeds {MAX_JSON_BYTE_COUNT}");
    ensure!(offset + byte_count <= file.source.get_byte_count(), "{path}: the file is truncated inside its header");
    let mut bytes = Vec::new();
    file.read_range(offset, byte_count as usize, &mut bytes)?;
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let value_count = bytes.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{')).count();
    ensure!(value_count <= MAX_JSON_VALUE_COUNT, "{path}: the JSON has more than {MAX_JSON_VALUE_COUNT} values");
    serde_json::from_slice(bytes).map_err(|error| refusal!("{path}: {error}"))
}

/// A snapshot in the Hugging Face cache, `models--OWNER--NAME/snapshots/COMMIT`, is named `NAME`.
fn get_directory_name(directory: &Path) -> String {
    let directory = directory.canonicalize().unwrap_or_else(|_| directory.to_owned());
    let components: Vec<_> = directory.iter().map(|component| component.to_string_lossy()).collect();
    match components.as_slice() {
        [.., repository, snapshots, _] if snapshots == "snapshots" && repository.starts_with("models--") => {
            repository.rsplit("--").next().unwrap_or_default().to_owned()
        }
        _ => components.last().map(|name| name.to_string()).unwrap_or_default(),
    }
}
