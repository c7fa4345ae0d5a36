//! The safetensors header: a 64-bit length, then a JSON object with one member per tensor.
//!
//! The `safetensors` crate reads a header only from a mapping of the whole file, which a rank avoids.

use caldera_kernels::WeightType;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::read_json;
use crate::error::{Result, ensure, refusal};
use crate::file::SourceFile;
use crate::tensor::{RawType, TensorEntry, validate_disjoint};

#[derive(Deserialize)]
struct Member {
    dtype: String,
    shape: Vec<usize>,
    data_offsets: [u64; 2],
}

pub(super) fn read_entries(file: &SourceFile) -> Result<Vec<TensorEntry>> {
    let mut length_bytes = Vec::new();
    file.read_range(0, 8, &mut length_bytes)?;
    let header_byte_count = u64::from_le_bytes(length_bytes.try_into().expect("read_range returned 8 bytes"));
    let members: Map<String, Value> = read_json(file, 8, header_byte_count)?;
    members
        .into_iter()
        .filter(|(name, _)| name != "__metadata__")
        .map(|(name, member)| convert_member(name, member, 8 + header_byte_count, file.declared_byte_count))
        .collect::<Result<Vec<_>>>()
        .and_then(|entries| validate_disjoint(&entries).map(|()| entries))
        .map_err(|error| error.add_path(&file.path))
}

fn convert_member(name: String, member: Value, data_offset: u64, file_byte_count: u64) -> Result<TensorEntry> {
    let Member { dtype, shape, data_offsets: [start, end] } =
        serde_json::from_value(member).map_err(|error| refusal!("tensor {name:?}: {error}"))?;
    let (weight_type, raw_type) = match dtype.as_str() {
        "F32" => (WeightType::F32, None),
        "F16" => (WeightType::F16, None),
        "BF16" => (WeightType::BF16, None),
        "F8_E4M3" => (WeightType::F32, Some(RawType::Fp8)),
        "U8" => (WeightType::F32, Some(RawType::U8)),
        "I8" => (WeightType::F32, Some(RawType::I8)),
        "F8_E8M0" => (WeightType::F32, Some(RawType::Exponent)),
        "I32" => (WeightType::F32, Some(RawType::I32)),
        "I64" => (WeightType::F32, Some(RawType::I64)),
        _ => return Err(refusal!("tensor {name:?} has unsupported type {dtype} (supported: F32, F16, BF16, F8_E4M3)")),
    };
    let offset = data_offset.saturating_add(start);
    let entry = TensorEntry { name, stored_type: weight_type, raw_type, shape, offset };
    ensure!(
        end.checked_sub(start) == Some(entry.get_byte_count()?),
        "tensor {:?} has data offsets {start}..{end}, which disagree with its shape {:?}",
        entry.name,
        entry.shape
    );
    entry.validate_extent(file_byte_count)?;
    Ok(entry)
}
