//! Opens a GGUF file together with the other parts of its split.

use std::path::Path;
use std::sync::Arc;

use super::header::{Header, parse_part_header};
use super::metadata::Metadata;
use crate::error::{Result, ensure, refusal};
use crate::file::{SourceFile, WeightContent};
use crate::tensor::TensorTable;

#[derive(Default)]
pub(super) struct Parts {
    /// The file name without part number and extension.
    pub stem: String,
    /// From the first part.
    pub metadata: Metadata,
    pub table: TensorTable,
    pub files: Vec<Arc<SourceFile>>,
    /// Whether the first part's alignment has moved the tensors of a later part.
    pub is_realigned: bool,
}

fn open_part(
    path: &Path,
    content: WeightContent,
    first_metadata: &Metadata,
) -> Result<(Arc<SourceFile>, Header, bool)> {
    let file = SourceFile::open(path, content)?;
    let (header, is_realigned) = parse_part_header(file.create_reader(), file.declared_byte_count, first_metadata)
        .map_err(|error| error.add_path(path))?;
    Ok((file, header, is_realigned))
}

pub(super) fn open_parts(path: &Path, content: WeightContent) -> Result<Parts> {
    let (file, header, _) = open_part(path, content, &Metadata::default())?;
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let part_count = header.metadata.get_count("split.count").map_err(|error| error.add_path(path))?.unwrap_or(1);
    if part_count <= 1 {
        let mut parts = Parts { stem: stem.into_owned(), ..Parts::default() };
        parts.add_part(file, header)?;
        return Ok(parts);
    }

    let suffix = format!("-of-{part_count:05}");
    let Some((stem, _)) = stem.strip_suffix(&suffix).and_then(|rest| rest.rsplit_once('-')) else {
        let message = refusal!("split.count is {part_count}, but the file is not named NAME-NNNNN{suffix}.gguf");
        return Err(message.add_path(path));
    };
    let mut parts = Parts { stem: stem.to_owned(), ..Parts::default() };
    let mut tensor_counts = Vec::new();
    for part_index in 0..part_count {
        let part_path = path.with_file_name(format!("{stem}-{:05}{suffix}.gguf", part_index + 1));
        let (file, header, is_realigned) = open_part(&part_path, content, &parts.metadata)?;
        parts.is_realigned |= is_realigned;
        validate_part(&header.metadata, part_index, &parts.metadata).map_err(|error| error.add_path(&part_path))?;
        tensor_counts.push(format!("{} has {}", part_path.display(), header.tensors.len()));
        parts.add_part(file, header)?;
    }
    let tensor_count = parts.table.list_names().count();
    let expected_count = parts.metadata.get_count("split.tensors.count")?.unwrap_or(tensor_count);
    ensure!(
        tensor_count == expected_count,
        "the parts hold {tensor_count} tensors, but split.tensors.count is {expected_count}: {}",
        tensor_counts.join(", ")
    );
    Ok(parts)
}

fn validate_part(metadata: &Metadata, part_index: usize, first_metadata: &Metadata) -> Result<()> {
    ensure!(
        metadata.get_count("split.no")? == Some(part_index),
        "split.no is not {part_index}, as the file name implies"
    );
    for (key, value) in metadata.iter().filter(|&(key, _)| key != "split.no") {
        ensure!(
            first_metadata.get(key).is_none_or(|first_value| first_value == value),
            "{key} differs from that of the first part, so this part belongs to another model or quantization"
        );
    }
    Ok(())
}

impl Parts {
    pub(super) fn add_part(&mut self, file: Arc<SourceFile>, header: Header) -> Result<()> {
        if self.files.is_empty() {
            self.metadata = header.metadata;
        }
        header.tensors.into_iter().try_for_each(|entry| self.table.insert(entry, &file))?;
        self.files.push(file);
        Ok(())
    }
}
