//! Writes seeded random-weight GGUF models. Equal arguments give an identical file for any thread count.

mod shape;
mod tensors;
mod tokenizer;
mod values;

use std::fs::Permissions;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::Mutex;

pub use shape::{GeneratedAttention, GeneratedShape, WeightTypeMix};
use values::JOB_ROW_COUNT;
pub use values::list_router_gains;

use crate::error::{CheckpointError, Result};
use crate::gguf::{Header, encode_header};
use crate::parallel::{get_core_count, run_in_parallel};

/// Returns the header of a model of `shape`, without a tokenizer.
pub(crate) fn build_header(shape: &GeneratedShape) -> Header {
    let tensors = tensors::list_tensors(shape).into_iter().map(|(entry, _)| entry).collect();
    Header { metadata: shape.build_metadata(), tensors }
}

/// Writes the model to a temporary file and renames it to `path`, so `path` never holds a partial model.
pub fn generate_model(path: impl AsRef<Path>, shape: &GeneratedShape, seed: u64) -> Result<()> {
    let path = path.as_ref();
    let convert_error = CheckpointError::from_io(path);
    shape.validate_distributions()?;
    let mut metadata = shape.build_metadata();
    tokenizer::add_tokenizer(&mut metadata, shape.vocabulary_size)?;
    let (entries, recipes): (_, Vec<_>) = tensors::list_tensors(shape).into_iter().unzip();
    let mut header = Header { metadata, tensors: entries };
    let (header_bytes, file_byte_count) = encode_header(&mut header)?;

    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let temporary_file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o644))
        .tempfile_in(directory)
        .map_err(&convert_error)?;
    let file = temporary_file.as_file();
    file.set_len(file_byte_count).and_then(|()| file.write_all_at(&header_bytes, 0)).map_err(&convert_error)?;

    let jobs = header.tensors.iter().zip(&recipes).flat_map(|(entry, recipe)| {
        let row_count: usize = entry.shape.iter().rev().skip(1).product();
        (0..row_count)
            .step_by(JOB_ROW_COUNT)
            .map(move |start| (entry, recipe, start..row_count.min(start + JOB_ROW_COUNT)))
    });
    // File systems serialize the writes to one file, and waiting threads would spin in the kernel.
    let file = Mutex::new(file);
    run_in_parallel(get_core_count(), jobs.zip(0..), |bytes: &mut Vec<u8>, ((entry, recipe, rows), job_index)| {
        let column_count = entry.shape[entry.shape.len() - 1];
        let offset = entry.offset + entry.stored_type.get_row_byte_count(rows.start * column_count) as u64;
        bytes.clear();
        recipe.append_rows(rows, column_count, seed, job_index, bytes);
        file.lock().expect("a write does not panic").write_all_at(bytes, offset)
    })
    .map_err(&convert_error)?;
    temporary_file.persist(path).map_err(|error| convert_error(error.error))?;
    Ok(())
}
