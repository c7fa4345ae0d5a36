//! Encoders for the GGUF weight types that have no search step.

use caldera_kernels::WeightType;
use half::{bf16, f16};

/// Appends the GGUF encoding of `values`. Q4_0 and Q8_0 give the same bytes as the `gguf` Python package.
///
/// # Panics
/// If `weight_type` is quantized, and neither Q4_0 nor Q8_0.
pub(crate) fn quantize_row(weight_type: WeightType, values: &[f32], output: &mut Vec<u8>) {
    let blocks = values.as_chunks::<32>().0;
    match weight_type {
        WeightType::F32 => output.extend(values.iter().flat_map(|value| value.to_le_bytes())),
        WeightType::F16 => output.extend(values.iter().flat_map(|&value| f16::from_f32(value).to_le_bytes())),
        WeightType::BF16 => output.extend(values.iter().flat_map(|&value| bf16::from_f32(value).to_le_bytes())),
        WeightType::Q8_0 => {
            for block in blocks {
                let inverse_scale = append_scale(find_extreme_value(block).abs() / 127.0, output);
                output.extend(block.map(|value| round_half_away(value * inverse_scale) as u8));
            }
        }
        WeightType::Q4_0 => {
            for block in blocks {
                let inverse_scale = append_scale(find_extreme_value(block) / -8.0, output);
                let levels = block.map(|value| ((value * inverse_scale + 8.5) as u8).min(15));
                output.extend((0..16).map(|index| levels[index] | levels[index + 16] << 4));
            }
        }
        _ => panic!("{weight_type:?} has no encoder"),
    }
}

/// Returns the first value of largest magnitude. A NaN counts as the largest, so it propagates to the block's scale.
fn find_extreme_value(block: &[f32; 32]) -> f32 {
    let get_magnitude_bits = |value: &f32| value.abs().to_bits();
    let largest = block.iter().map(get_magnitude_bits).fold(0, u32::max);
    block.iter().copied().find(|value| get_magnitude_bits(value) == largest).unwrap_or_default()
}

/// Appends `scale` as f16, and returns its reciprocal (0 for 0).
fn append_scale(scale: f32, output: &mut Vec<u8>) -> f32 {
    output.extend(f16::from_f32(scale).to_le_bytes());
    if scale == 0.0 { 0.0 } else { 1.0 / scale }
}

/// Equals `value.round() as i8`, which is a library call on baseline x86-64.
fn round_half_away(value: f32) -> i8 {
    (value + 0.5f32.next_down().copysign(value)) as i8
}
