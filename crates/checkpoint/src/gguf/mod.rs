//! The GGUF format, versions 2 and 3, little-endian.

mod config;
mod header;
mod metadata;
mod split;
mod types;
mod writer;

use std::path::Path;

pub(crate) use config::get_tensor_names;
pub use header::{Header, parse_header};
pub use metadata::{Metadata, MetadataValue};
pub(crate) use types::get_type_id;
pub use writer::encode_header;

use crate::binding::bind_tensors;
use crate::checkpoint::ModelFiles;
use crate::error::Result;
pub use crate::tensor::{StoredType, TensorEntry};

pub(crate) fn open_model(path: &Path) -> Result<ModelFiles> {
    let split::Parts { stem, metadata, mut table, files } = split::open_parts(path)?;
    let bind_model = move || {
        let (config, schema) = config::read_config(&metadata, &mut table)?;
        let tensors = bind_tensors(table, &config, &schema)?;
        let name = metadata.get_string("general.name")?.map_or(stem, str::to_owned);
        Ok(ModelFiles { name, config, tensors, files, metadata: Some(metadata) })
    };
    bind_model().map_err(|error: crate::CheckpointError| error.add_path(path))
}
