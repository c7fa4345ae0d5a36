//! GGUF tensor type IDs.

use caldera_kernels::WeightType;

use crate::error::{Result, refusal};
use crate::tensor::StoredType;

const SUPPORTED_TYPES: [StoredType; 9] = [
    StoredType::Native(WeightType::F32),
    StoredType::Native(WeightType::F16),
    StoredType::Native(WeightType::BF16),
    StoredType::Native(WeightType::Q4_0),
    StoredType::Q5_0,
    StoredType::Native(WeightType::Q8_0),
    StoredType::Native(WeightType::Q4K),
    StoredType::Native(WeightType::Q5K),
    StoredType::Native(WeightType::Q6K),
];

/// Indexed by type ID. Retired IDs have empty names.
#[rustfmt::skip]
const TYPE_NAMES: [&str; 42] = [
    "F32", "F16", "Q4_0", "Q4_1", "", "", "Q5_0", "Q5_1", "Q8_0", "Q8_1", "Q2_K", "Q3_K", "Q4_K", "Q5_K", "Q6_K", "Q8_K",
    "IQ2_XXS", "IQ2_XS", "IQ3_XXS", "IQ1_S", "IQ4_NL", "IQ3_S", "IQ2_S", "IQ4_XS", "I8", "I16", "I32", "I64", "F64",
    "IQ1_M", "BF16", "", "", "", "TQ1_0", "TQ2_0", "", "", "", "MXFP4", "NVFP4", "Q1_0",
];

pub(crate) fn get_type_id(weight_type: WeightType) -> u32 {
    match weight_type {
        WeightType::F32 => 0,
        WeightType::F16 => 1,
        WeightType::Q4_0 => 2,
        WeightType::Q8_0 => 8,
        WeightType::Q4K => 12,
        WeightType::Q5K => 13,
        WeightType::Q6K => 14,
        WeightType::BF16 => 30,
    }
}

pub(super) fn get_stored_type_id(stored_type: StoredType) -> u32 {
    match stored_type {
        StoredType::Native(weight_type) => get_type_id(weight_type),
        StoredType::Q5_0 => 6,
    }
}

pub(super) fn find_stored_type(type_id: u32, tensor_name: &str) -> Result<StoredType> {
    SUPPORTED_TYPES.into_iter().find(|&stored_type| get_stored_type_id(stored_type) == type_id).ok_or_else(|| {
        let type_name = TYPE_NAMES.get(type_id as usize).filter(|name| !name.is_empty());
        let type_name = type_name.map_or(format!("ID {type_id}"), |name| name.to_string());
        let supported = SUPPORTED_TYPES.map(|stored_type| TYPE_NAMES[get_stored_type_id(stored_type) as usize]);
        refusal!("tensor {tensor_name:?} has unsupported type {type_name} (supported: {})", supported.join(", "))
    })
}
