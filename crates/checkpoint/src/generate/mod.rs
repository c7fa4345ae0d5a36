//! Seeded random-weight GGUF models. Equal arguments give identical bytes for any thread count.

pub(crate) mod deepseek_v41;
mod glm5_next;
mod name;
mod shape;
mod source;
mod tensors;
#[cfg(test)]
mod tests;
mod tokenizer;
mod values;

use std::fs::Permissions;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::Mutex;

pub use deepseek_v41::GeneratedNgrams;
pub use name::{GeneratedModel, is_generated_model};
pub use shape::{GeneratedAttention, GeneratedShape, WeightTypeMix};
use source::GeneratedSource;
pub use values::list_router_gains;

use crate::error::{CheckpointError, Result};
use crate::file::ByteSource;
use crate::gguf::Header;
use crate::parallel::{get_core_count, run_in_parallel};

const WRITE_BYTE_COUNT: usize = 1 << 20;

/// Returns the header of a model of `shape`, without a tokenizer.
pub(crate) fn build_header(shape: &GeneratedShape) -> Header {
    let tensors = tensors::list_tensors(shape).into_iter().map(|(entry, _)| entry).collect();
    Header { metadata: shape.build_metadata(), tensors }
}

/// Writes the model to a temporary file and renames it to `path`, so `path` never holds a partial model.
pub fn generate_model(path: impl AsRef<Path>, shape: &GeneratedShape, seed: u64) -> Result<()> {
    let path = path.as_ref();
    let convert_error = CheckpointError::from_io(path);
    let source = GeneratedSource::new(shape, seed)?;
    let file_byte_count = source.get_byte_count();

    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let temporary_file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o644))
        .tempfile_in(directory)
        .map_err(&convert_error)?;
    let file = temporary_file.as_file();
    file.set_len(file_byte_count).map_err(&convert_error)?;

    let offsets = (0..file_byte_count).step_by(WRITE_BYTE_COUNT);
    // File systems serialize the writes to one file, and waiting threads would spin in the kernel.
    let file = Mutex::new(file);
    run_in_parallel(get_core_count(), offsets, |bytes: &mut Vec<u8>, offset| {
        source.read_range(offset, WRITE_BYTE_COUNT.min((file_byte_count - offset) as usize), bytes)?;
        file.lock().expect("a write does not panic").write_all_at(bytes, offset).map_err(&convert_error)
    })?;
    temporary_file.persist(path).map_err(|error| convert_error(error.error))?;
    Ok(())
}
