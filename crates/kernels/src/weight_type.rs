//! The GGUF weight formats and their decoding.

use half::{bf16, f16};

use crate::activations::{ActivationForms, BLOCK_WIDTH};

/// The number of blocks of 32 weights in a K-quant super-block.
pub(crate) const SUPER_BLOCK_LENGTH: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum WeightType {
    Q4_0,
    Q8_0,
    Q4K,
    Q5K,
    Q6K,
    F16,
    BF16,
    F32,
}

impl WeightType {
    /// In the order of the discriminants.
    pub const ALL: [Self; 8] =
        [Self::Q4_0, Self::Q8_0, Self::Q4K, Self::Q5K, Self::Q6K, Self::F16, Self::BF16, Self::F32];

    /// Returns the name that GGUF uses.
    pub const fn get_name(self) -> &'static str {
        ["Q4_0", "Q8_0", "Q4_K", "Q5_K", "Q6_K", "F16", "BF16", "F32"][self as usize]
    }

    /// Returns the number of weights in one GGUF block.
    pub const fn get_block_width(self) -> usize {
        match self {
            Self::Q4_0 | Self::Q8_0 => BLOCK_WIDTH,
            Self::Q4K | Self::Q5K | Self::Q6K => BLOCK_WIDTH * SUPER_BLOCK_LENGTH,
            Self::F16 | Self::BF16 | Self::F32 => 1,
        }
    }

    /// Returns the size of one GGUF block.
    pub const fn get_block_byte_count(self) -> usize {
        match self {
            Self::Q4_0 => 18,
            Self::Q8_0 => 34,
            Self::Q4K => 144,
            Self::Q5K => 176,
            Self::Q6K => 210,
            Self::F16 | Self::BF16 => 2,
            Self::F32 => 4,
        }
    }

    /// Returns the size of the GGUF blocks that hold the first `weight_count` weights of a row.
    pub const fn get_row_byte_count(self, weight_count: usize) -> usize {
        weight_count.div_ceil(self.get_block_width()) * self.get_block_byte_count()
    }

    pub const fn is_quantized(self) -> bool {
        self.get_block_width() > 1
    }

    /// Returns the form of the input rows that a matrix of this type reads.
    pub const fn get_activation_forms(self) -> ActivationForms {
        ActivationForms { float: !self.is_quantized(), quantized: self.is_quantized(), remainder: false }
    }

    /// Returns the value of `DecodedBlock::quants` that represents zero, before a minimum is subtracted.
    const fn get_quant_bias(self) -> i32 {
        match self {
            Self::Q4_0 => 8,
            Self::Q8_0 => 128,
            Self::Q6K => 32,
            _ => 0,
        }
    }
}

impl std::fmt::Display for WeightType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// 32 consecutive weights of a quantized type.
pub(crate) struct DecodedBlock {
    pub(crate) quants: [u8; BLOCK_WIDTH],
    /// The f16 scale of the GGUF block and, for Q4_K and Q5_K, the f16 scale of its minima.
    pub(crate) scales: [[u8; 2]; 2],
    /// Q4_K and Q5_K: the 6-bit scale and minimum. Q6_K: the `i8` scales of the two halves.
    pub(crate) sub_scales: [u8; 2],
}

/// Decodes weights `32 * block_index..32 * (block_index + 1)` of a GGUF row of a quantized type.
#[inline(always)]
pub(crate) fn decode_block(weight_type: WeightType, row: &[u8], block_index: usize) -> DecodedBlock {
    let blocks_per_gguf_block = weight_type.get_block_width() / BLOCK_WIDTH;
    let byte_count = weight_type.get_block_byte_count();
    let bytes = &row[block_index / blocks_per_gguf_block * byte_count..][..byte_count];
    let sub_index = block_index % blocks_per_gguf_block;
    let mut block =
        DecodedBlock { quants: [0; BLOCK_WIDTH], scales: [[bytes[0], bytes[1]], [0; 2]], sub_scales: [0; 2] };
    // Copies `mask` bits at `shift` of the 32 bytes at `offset` to bit `target_shift` of the quants.
    let mut insert_bits = |offset: usize, shift: usize, mask: u8, target_shift: usize| {
        for (quant, byte) in block.quants.iter_mut().zip(&bytes[offset..offset + BLOCK_WIDTH]) {
            *quant |= (byte >> shift & mask) << target_shift;
        }
    };
    match weight_type {
        WeightType::Q4_0 => {
            for (index, byte) in bytes[2..18].iter().enumerate() {
                (block.quants[index], block.quants[index + 16]) = (byte & 15, byte >> 4);
            }
        }
        WeightType::Q8_0 => block.quants = std::array::from_fn(|index| bytes[2 + index] ^ 0x80),
        WeightType::Q4K | WeightType::Q5K => {
            insert_bits(byte_count - 128 + sub_index / 2 * 32, sub_index % 2 * 4, 15, 0);
            if weight_type == WeightType::Q5K {
                insert_bits(16, sub_index, 1, 4);
            }
            block.scales[1] = [bytes[2], bytes[3]];
            let [scale, minimum, low_bits] = [4, 8, 12].map(|offset| bytes[offset + sub_index % 4]);
            block.sub_scales = match sub_index {
                ..4 => [scale & 63, minimum & 63],
                _ => [low_bits & 15 | scale >> 6 << 4, low_bits >> 4 | minimum >> 6 << 4],
            };
        }
        WeightType::Q6K => {
            let (half_index, quarter_index) = (sub_index / 4, sub_index % 4);
            insert_bits(half_index * 64 + quarter_index % 2 * 32, quarter_index / 2 * 4, 15, 0);
            insert_bits(128 + half_index * 32, quarter_index * 2, 3, 4);
            block.scales[0] = [bytes[208], bytes[209]];
            block.sub_scales = [bytes[192 + 2 * sub_index], bytes[193 + 2 * sub_index]];
        }
        WeightType::F16 | WeightType::BF16 | WeightType::F32 => unreachable!("{weight_type} is not quantized"),
    }
    block
}

/// Converts whole GGUF blocks to `f32`. Panics if `bytes` does not hold exactly `output.len()` weights.
pub fn dequantize_row(weight_type: WeightType, bytes: &[u8], output: &mut [f32]) {
    assert!(
        output.len().is_multiple_of(weight_type.get_block_width())
            && bytes.len() == weight_type.get_row_byte_count(output.len()),
        "{} bytes of {weight_type} do not hold {} weights",
        bytes.len(),
        output.len()
    );
    match weight_type {
        WeightType::F16 => convert_values(bytes, output, |value| f16::from_le_bytes(value).to_f32()),
        WeightType::BF16 => convert_values(bytes, output, |value| bf16::from_le_bytes(value).to_f32()),
        WeightType::F32 => convert_values(bytes, output, f32::from_le_bytes),
        _ => {
            for (block_index, target) in output.as_chunks_mut().0.iter_mut().enumerate() {
                *target = dequantize_block(weight_type, &decode_block(weight_type, bytes, block_index));
            }
        }
    }
}

fn convert_values<const SIZE: usize>(bytes: &[u8], output: &mut [f32], convert: impl Fn([u8; SIZE]) -> f32) {
    for (target, value) in output.iter_mut().zip(bytes.as_chunks().0) {
        *target = convert(*value);
    }
}

fn dequantize_block(weight_type: WeightType, block: &DecodedBlock) -> [f32; BLOCK_WIDTH] {
    let [scale, minimum_scale] = block.scales.map(|bytes| f16::from_le_bytes(bytes).to_f32());
    let sub_scales = block.sub_scales.map(|byte| f32::from(byte as i8));
    let (half_scales, minimum) = match weight_type {
        WeightType::Q4K | WeightType::Q5K => ([scale * sub_scales[0]; 2], minimum_scale * sub_scales[1]),
        WeightType::Q6K => (sub_scales.map(|sub_scale| scale * sub_scale), 0.0),
        _ => ([scale; 2], 0.0),
    };
    let bias = weight_type.get_quant_bias();
    std::array::from_fn(|index| half_scales[index / 16] * (i32::from(block.quants[index]) - bias) as f32 - minimum)
}

/// Returns whether every weight in the whole GGUF blocks `bytes` is finite. Reads only the scales of quantized types.
pub fn is_finite_row(weight_type: WeightType, bytes: &[u8]) -> bool {
    // The folds have no early exit, so that they are vectorized.
    let check_halves = |exponent_mask: u16| {
        let is_finite = |half: &[u8; 2]| u16::from_le_bytes(*half) & exponent_mask != exponent_mask;
        bytes.as_chunks().0.iter().fold(true, |all, half| all & is_finite(half))
    };
    let scale_offsets: &[usize] = match weight_type {
        WeightType::F16 => return check_halves(0x7c00),
        WeightType::BF16 => return check_halves(0x7f80),
        WeightType::F32 => {
            return bytes.as_chunks().0.iter().fold(true, |all, word| all & f32::from_le_bytes(*word).is_finite());
        }
        WeightType::Q4_0 | WeightType::Q8_0 => &[0],
        WeightType::Q4K | WeightType::Q5K => &[0, 2],
        WeightType::Q6K => &[208],
    };
    let mut blocks = bytes.chunks_exact(weight_type.get_block_byte_count());
    blocks.all(|block| scale_offsets.iter().all(|offset| block[offset + 1] & 0x7c != 0x7c))
}
