//! GGUF tensor type IDs.

use caldera_kernels::WeightType;

use crate::error::{Result, refusal};

/// Indexed by type ID. Retired IDs have empty names.
#[rustfmt::skip]
const TYPE_NAMES: [&str; 42] = [
    "F32", "F16", "Q4_0", "Q4_1", "", "", "Q5_0", "Q5_1", "Q8_0", "Q8_1", "Q2_K", "Q3_K", "Q4_K", "Q5_K", "Q6_K", "Q8_K",
    "IQ2_XXS", "IQ2_XS", "IQ3_XXS", "IQ1_S", "IQ4_NL", "IQ3_S", "IQ2_S", "IQ4_XS", "I8", "I16", "I32", "I64", "F64",
    "IQ1_M", "BF16", "", "", "", "TQ1_0", "TQ2_0", "", "", "", "MXFP4", "NVFP4", "Q1_0",
];

pub(crate) fn get_type_id(weight_type: WeightType) -> u32 {
    TYPE_NAMES.iter().position(|&name| name == weight_type.get_name()).expect("every weight type is a GGUF type") as u32
}

pub(super) fn find_stored_type(type_id: u32, tensor_name: &str) -> Result<WeightType> {
    let type_name = TYPE_NAMES.get(type_id as usize).copied().filter(|name| !name.is_empty());
    WeightType::ALL.into_iter().find(|weight_type| Some(weight_type.get_name()) == type_name).ok_or_else(|| {
        let type_name = type_name.map_or(format!("ID {type_id}"), str::to_owned);
        let supported = WeightType::ALL.map(WeightType::get_name).join(", ");
        refusal!("tensor {tensor_name:?} has unsupported type {type_name} (supported: {supported})")
    })
}
