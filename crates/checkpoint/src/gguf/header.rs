//! The GGUF header parser. Its memory use is bounded by the bytes that it has read.

use std::io::{ErrorKind, Read};

use super::metadata::{Metadata, MetadataValue};
use super::types::find_stored_type;
use crate::error::{Result, ensure, refusal};
use crate::tensor::{TensorEntry, validate_disjoint};

pub(super) const MAGIC: [u8; 4] = *b"GGUF";
pub(super) const ARRAY_TYPE_ID: u32 = 9;

/// The header of a model with 262,144 tokens and their merges has about 15 MiB and 1,300,000 array elements.
const MAX_HEADER_BYTE_COUNT: u64 = 64 << 20;
const MAX_TOTAL_ELEMENT_COUNT: u64 = 1 << 22;
const MAX_ENTRY_COUNT: u64 = 1 << 17;
const MAX_NAME_BYTE_COUNT: u64 = 1024;
const DEFAULT_ALIGNMENT: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Header {
    pub metadata: Metadata,
    pub tensors: Vec<TensorEntry>,
}

/// Parses the header of a file of `file_byte_count` bytes, and checks that every tensor's data lies inside the file.
pub fn parse_header(reader: impl Read, file_byte_count: u64) -> Result<Header> {
    parse_part_header(reader, file_byte_count, &Metadata::default()).map(|(header, _)| header)
}

/// Parses the header of a part of a split file. Also returns whether the alignment in `first_metadata`, the metadata of
/// the first part, has moved the tensors.
pub(super) fn parse_part_header(
    reader: impl Read,
    file_byte_count: u64,
    first_metadata: &Metadata,
) -> Result<(Header, bool)> {
    let mut parser = Parser { reader, position: 0, file_byte_count, element_count: 0 };
    ensure!(parser.read_array()? == MAGIC, "not a GGUF file (a safetensors model is opened by its directory)");
    let version = parser.read_u32()?;
    ensure!(matches!(version, 2 | 3), "unsupported GGUF version {version} (supported: 2 and 3, little-endian)");
    let (tensor_count, key_count) = (parser.read_u64()?, parser.read_u64()?);
    ensure!(tensor_count <= MAX_ENTRY_COUNT, "tensor count {tensor_count} exceeds {MAX_ENTRY_COUNT}");
    ensure!(key_count <= MAX_ENTRY_COUNT, "metadata key count {key_count} exceeds {MAX_ENTRY_COUNT}");

    let mut metadata = Metadata::default();
    for _ in 0..key_count {
        let key = parser.read_string(MAX_NAME_BYTE_COUNT)?;
        let type_id = parser.read_u32()?;
        let value = parser.read_value(type_id).map_err(|error| refusal!("metadata key {key:?}: {error}"))?;
        ensure!(metadata.insert(&key, value).is_none(), "metadata key {key:?} occurs twice");
    }
    let mut tensors = (0..tensor_count).map(|_| parser.read_tensor_entry()).collect::<Result<Vec<_>>>()?;

    let own_alignment = get_alignment(&metadata)?;
    let data_byte_count = tensors.iter().try_fold(0, |end, tensor| {
        tensor.get_byte_count().map(|byte_count| tensor.offset.saturating_add(byte_count).max(end))
    })?;
    let matches_file_size = |alignment| {
        let padded_byte_count = data_byte_count.checked_next_multiple_of(alignment);
        file_byte_count.checked_sub(parser.position.next_multiple_of(alignment)) == padded_byte_count
    };
    // Later parts have no alignment key. The `gguf` package pads them like the first part, and `llama-gguf-split` to
    // the default, so only the file's size tells which applies.
    let is_inherited = metadata.get("general.alignment").is_none() && !matches_file_size(DEFAULT_ALIGNMENT);
    let alignment = if is_inherited { get_alignment(first_metadata)? } else { own_alignment };
    let data_offset = parser.position.next_multiple_of(alignment);
    for tensor in &mut tensors {
        ensure!(
            tensor.offset.is_multiple_of(alignment),
            "tensor {:?} has offset {}, not a multiple of alignment {alignment}",
            tensor.name,
            tensor.offset
        );
        tensor.offset = tensor.offset.saturating_add(data_offset);
        tensor.validate_extent(file_byte_count)?;
    }
    validate_disjoint(&tensors)?;
    let is_moved = !tensors.is_empty() && data_offset != parser.position.next_multiple_of(own_alignment);
    Ok((Header { metadata, tensors }, is_moved))
}

pub(super) fn get_alignment(metadata: &Metadata) -> Result<u64> {
    let alignment = metadata.get_count("general.alignment")?.map_or(DEFAULT_ALIGNMENT, |count| count as u64);
    ensure!(alignment.is_power_of_two(), "general.alignment {alignment} is not a power of two");
    Ok(alignment)
}

struct Parser<R> {
    reader: R,
    position: u64,
    file_byte_count: u64,
    element_count: u64,
}

impl<R: Read> Parser<R> {
    fn advance_position(&mut self, byte_count: u64) -> Result<()> {
        self.position = self.position.saturating_add(byte_count);
        ensure!(
            self.position <= self.file_byte_count,
            "the file is truncated: its header continues past its {} bytes",
            self.file_byte_count
        );
        ensure!(self.position <= MAX_HEADER_BYTE_COUNT, "the header exceeds {MAX_HEADER_BYTE_COUNT} bytes");
        Ok(())
    }

    fn fill_buffer(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.reader.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => refusal!("the file is truncated inside its header"),
            _ => refusal!("cannot read the header: {error}"),
        })
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.advance_position(N as u64)?;
        let mut bytes = [0; N];
        self.fill_buffer(&mut bytes)?;
        Ok(bytes)
    }

    fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    fn read_u64(&mut self) -> Result<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    fn read_string(&mut self, max_byte_count: u64) -> Result<String> {
        let byte_count = self.read_u64()?;
        ensure!(byte_count <= max_byte_count, "string length {byte_count} exceeds {max_byte_count}");
        self.advance_position(byte_count)?;
        let mut bytes = vec![0; byte_count as usize];
        self.fill_buffer(&mut bytes)?;
        String::from_utf8(bytes).map_err(|_| refusal!("the string before byte {} is not UTF-8", self.position))
    }

    fn read_value(&mut self, type_id: u32) -> Result<MetadataValue> {
        Ok(match type_id {
            0 => u8::from_le_bytes(self.read_array()?).into(),
            1 => i8::from_le_bytes(self.read_array()?).into(),
            2 => u16::from_le_bytes(self.read_array()?).into(),
            3 => i16::from_le_bytes(self.read_array()?).into(),
            4 => self.read_u32()?.into(),
            5 => i32::from_le_bytes(self.read_array()?).into(),
            6 => f32::from_le_bytes(self.read_array()?).into(),
            7 => (self.read_array()? != [0]).into(),
            8 => self.read_string(MAX_HEADER_BYTE_COUNT)?.into(),
            ARRAY_TYPE_ID => {
                let (element_type_id, length) = (self.read_u32()?, self.read_u64()?);
                ensure!(element_type_id != ARRAY_TYPE_ID, "nested arrays are not supported");
                self.element_count = self.element_count.saturating_add(length);
                ensure!(
                    self.element_count <= MAX_TOTAL_ELEMENT_COUNT,
                    "the header has more than {MAX_TOTAL_ELEMENT_COUNT} array elements"
                );
                MetadataValue::Array((0..length).map(|_| self.read_value(element_type_id)).collect::<Result<_>>()?)
            }
            10 => self.read_u64()?.into(),
            11 => i64::from_le_bytes(self.read_array()?).into(),
            12 => f64::from_le_bytes(self.read_array()?).into(),
            _ => return Err(refusal!("unknown value type {type_id}")),
        })
    }

    /// The returned offset is relative to the data section.
    fn read_tensor_entry(&mut self) -> Result<TensorEntry> {
        let name = self.read_string(MAX_NAME_BYTE_COUNT)?;
        let dimension_count = self.read_u32()?;
        ensure!(
            (1..=4).contains(&dimension_count),
            "tensor {name:?} has {dimension_count} dimensions, expected 1 to 4"
        );
        let mut shape = (0..dimension_count).map(|_| Ok(self.read_u64()? as usize)).collect::<Result<Vec<_>>>()?;
        shape.reverse();
        let stored_type = find_stored_type(self.read_u32()?, &name)?;
        Ok(TensorEntry { name, stored_type, raw_type: None, shape, offset: self.read_u64()? })
    }
}
