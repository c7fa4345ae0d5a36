//! The GGUF header encoder.

use super::header::{ARRAY_TYPE_ID, Header, MAGIC, get_alignment};
use super::metadata::MetadataValue;
use super::types::get_type_id;
use crate::error::Result;

/// Assigns every tensor of `header` its offset in the file. Returns the encoded header and the size of the file.
pub fn encode_header(header: &mut Header) -> Result<(Vec<u8>, u64)> {
    let alignment = get_alignment(&header.metadata)?;
    let mut output = MAGIC.to_vec();
    output.extend(3u32.to_le_bytes());
    output.extend((header.tensors.len() as u64).to_le_bytes());
    output.extend((header.metadata.iter().len() as u64).to_le_bytes());
    for (key, value) in header.metadata.iter() {
        append_string(key, &mut output);
        output.extend(get_value_type_id(value).to_le_bytes());
        append_value(value, &mut output);
    }
    let mut data_byte_count = 0;
    for tensor in &mut header.tensors {
        tensor.offset = data_byte_count;
        data_byte_count += tensor.get_byte_count()?.next_multiple_of(alignment);
        append_string(&tensor.name, &mut output);
        output.extend((tensor.shape.len() as u32).to_le_bytes());
        output.extend(tensor.shape.iter().rev().flat_map(|&size| (size as u64).to_le_bytes()));
        output.extend(get_type_id(tensor.stored_type).to_le_bytes());
        output.extend(tensor.offset.to_le_bytes());
    }
    output.resize(output.len().next_multiple_of(alignment as usize), 0);
    let data_offset = output.len() as u64;
    header.tensors.iter_mut().for_each(|tensor| tensor.offset += data_offset);
    Ok((output, data_offset + data_byte_count))
}

fn append_string(text: &str, output: &mut Vec<u8>) {
    output.extend((text.len() as u64).to_le_bytes());
    output.extend(text.as_bytes());
}

fn get_value_type_id(value: &MetadataValue) -> u32 {
    match value {
        MetadataValue::U8(_) => 0,
        MetadataValue::I8(_) => 1,
        MetadataValue::U16(_) => 2,
        MetadataValue::I16(_) => 3,
        MetadataValue::U32(_) => 4,
        MetadataValue::I32(_) => 5,
        MetadataValue::F32(_) => 6,
        MetadataValue::Bool(_) => 7,
        MetadataValue::String(_) => 8,
        MetadataValue::Array(_) => ARRAY_TYPE_ID,
        MetadataValue::U64(_) => 10,
        MetadataValue::I64(_) => 11,
        MetadataValue::F64(_) => 12,
    }
}

fn append_value(value: &MetadataValue, output: &mut Vec<u8>) {
    match value {
        MetadataValue::U8(value) => output.extend(value.to_le_bytes()),
        MetadataValue::I8(value) => output.extend(value.to_le_bytes()),
        MetadataValue::U16(value) => output.extend(value.to_le_bytes()),
        MetadataValue::I16(value) => output.extend(value.to_le_bytes()),
        MetadataValue::U32(value) => output.extend(value.to_le_bytes()),
        MetadataValue::I32(value) => output.extend(value.to_le_bytes()),
        MetadataValue::F32(value) => output.extend(value.to_le_bytes()),
        MetadataValue::U64(value) => output.extend(value.to_le_bytes()),
        MetadataValue::I64(value) => output.extend(value.to_le_bytes()),
        MetadataValue::F64(value) => output.extend(value.to_le_bytes()),
        MetadataValue::Bool(value) => output.push(u8::from(*value)),
        MetadataValue::String(text) => append_string(text, output),
        MetadataValue::Array(elements) => {
            output.extend(elements.first().map_or(0, get_value_type_id).to_le_bytes());
            output.extend((elements.len() as u64).to_le_bytes());
            elements.iter().for_each(|element| append_value(element, output));
        }
    }
}
