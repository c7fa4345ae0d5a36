//! The GGUF format, versions 2 and 3, little-endian.

mod attention;
mod config;
mod header;
mod metadata;
mod split;
mod types;
mod writer;

use std::path::Path;
use std::sync::Arc;

pub(crate) use attention::has_corrected_schedule;
pub(crate) use config::{CONFIG_JSON_KEY, get_tensor_names};
pub use header::{Header, parse_header};
pub use metadata::{Metadata, MetadataValue};
pub(crate) use types::get_type_id;
pub use writer::encode_header;

use crate::binding::bind_tensors;
use crate::checkpoint::{ModelFiles, TokenizerSource};
use crate::error::Result;
use crate::file::{SourceFile, WeightContent};
pub use crate::tensor::TensorEntry;

pub(crate) fn open_model(path: &Path, content: WeightContent) -> Result<ModelFiles> {
    bind_model(split::open_parts(path, content)?).map_err(|error| error.add_path(path))
}

/// Binds the tensors of `header` to `file`, without checking that the file contains them.
pub(crate) fn bind_header(header: Header, file: Arc<SourceFile>) -> Result<ModelFiles> {
    let mut parts = split::Parts::default();
    parts.add_part(file, header)?;
    bind_model(parts)
}

fn bind_model(split::Parts { stem, metadata, mut table, files, is_realigned }: split::Parts) -> Result<ModelFiles> {
    let (config, schema) = config::read_config(&metadata, &mut table)?;
    let (tensors, prediction_model) = bind_tensors(table, &config, &schema)?;
    let name = metadata.get_string("general.name")?.map_or(stem, str::to_owned);
    Ok(ModelFiles {
        name,
        config,
        tensors,
        prediction_model,
        image_encoder: None,
        files,
        tokenizer: TokenizerSource::Gguf(Arc::new(metadata)),
        is_reinterpreted: is_realigned,
    })
}
