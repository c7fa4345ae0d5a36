//! The GGUF weight formats and their decoding.

use half::{bf16, f16};

use crate::activations::{ActivationForms, BLOCK_WIDTH};

/// The number of blocks of 32 weights in a K-quant super-block.
pub(crate) const SUPER_BLOCK_LENGTH: usize = 8;

/// The weights that the 16 codes of IQ4_NL and IQ4_XS stand for.
const IQ4_LEVELS: [i8; 16] = [-127, -104, -83, -65, -49, -35, -22, -10, 1, 13, 25, 38, 53, 69, 89, 113];
/// Twice the values of the 4-bit floats of MXFP4.
const FP4_LEVELS: [i8; 16] = [0, 1, 2, 3, 4, 6, 8, 12, 0, -1, -2, -3, -4, -6, -8, -12];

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
    Q4_1,
    Q5_0,
    Q5_1,
    Q3K,
    IQ4NL,
    IQ4XS,
    MXFP4,
}

/// The GGUF block of a weight type.
struct BlockFormat {
    name: &'static str,
    width: usize,
    byte_count: usize,
    /// The byte offsets of the f16 scale and, if there is one, of the f16 minimum or scale of the minima.
    scale_offsets: &'static [usize],
}

impl WeightType {
    /// In the order of the discriminants.
    #[rustfmt::skip]
    pub const ALL: [Self; 15] = [
        Self::Q4_0, Self::Q8_0, Self::Q4K, Self::Q5K, Self::Q6K, Self::F16, Self::BF16, Self::F32,
        Self::Q4_1, Self::Q5_0, Self::Q5_1, Self::Q3K, Self::IQ4NL, Self::IQ4XS, Self::MXFP4,
    ];

    const fn get_block_format(self) -> BlockFormat {
        let (name, width, byte_count, scale_offsets): (_, _, _, &[usize]) = match self {
            Self::Q4_0 => ("Q4_0", 32, 18, &[0]),
            Self::Q4_1 => ("Q4_1", 32, 20, &[0, 2]),
            Self::Q5_0 => ("Q5_0", 32, 22, &[0]),
            Self::Q5_1 => ("Q5_1", 32, 24, &[0, 2]),
            Self::Q8_0 => ("Q8_0", 32, 34, &[0]),
            Self::Q3K => ("Q3_K", 256, 110, &[108]),
            Self::Q4K => ("Q4_K", 256, 144, &[0, 2]),
            Self::Q5K => ("Q5_K", 256, 176, &[0, 2]),
            Self::Q6K => ("Q6_K", 256, 210, &[208]),
            Self::IQ4NL => ("IQ4_NL", 32, 18, &[0]),
            Self::IQ4XS => ("IQ4_XS", 256, 136, &[0]),
            Self::MXFP4 => ("MXFP4", 32, 17, &[]),
            Self::F16 => ("F16", 1, 2, &[]),
            Self::BF16 => ("BF16", 1, 2, &[]),
            Self::F32 => ("F32", 1, 4, &[]),
        };
        BlockFormat { name, width, byte_count, scale_offsets }
    }

    /// Returns the name that GGUF uses.
    pub const fn get_name(self) -> &'static str {
        self.get_block_format().name
    }

    /// Returns the number of weights in one GGUF block.
    pub const fn get_block_width(self) -> usize {
        self.get_block_format().width
    }

    /// Returns the size of one GGUF block.
    pub const fn get_block_byte_count(self) -> usize {
        self.get_block_format().byte_count
    }

    /// Returns the byte offsets of the f16 scales in a GGUF block. An MXFP4 block starts with an 8-bit exponent instead.
    pub const fn get_scale_offsets(self) -> &'static [usize] {
        self.get_block_format().scale_offsets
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

    /// Returns the unsigned integer that represents zero, before a minimum is subtracted.
    pub(crate) const fn get_quant_bias(self) -> i32 {
        match self {
            Self::Q3K => 4,
            Self::Q4_0 => 8,
            Self::Q5_0 | Self::MXFP4 => 16,
            Self::Q6K => 32,
            Self::Q8_0 | Self::IQ4NL | Self::IQ4XS => 128,
            _ => 0,
        }
    }

    /// For a type whose quants are codes, returns the integer of each code, including the bias.
    pub(crate) const fn get_codebook(self) -> Option<[u8; 16]> {
        let levels = match self {
            Self::IQ4NL | Self::IQ4XS => IQ4_LEVELS,
            Self::MXFP4 => FP4_LEVELS,
            _ => return None,
        };
        let (mut codebook, mut code) = ([0; 16], 0);
        while code < 16 {
            codebook[code] = (levels[code] as i32 + self.get_quant_bias()) as u8;
            code += 1;
        }
        Some(codebook)
    }
}

/// Evaluates `$body` with the constant `$index` set to the discriminant of `$weight_type`.
macro_rules! with_constant_type {
    ($weight_type:expr, |$index:ident| $body:expr) => {
        with_constant_type!(@match $weight_type, $index, $body,
            Q4_0 Q8_0 Q4K Q5K Q6K F16 BF16 F32 Q4_1 Q5_0 Q5_1 Q3K IQ4NL IQ4XS MXFP4)
    };
    (@match $weight_type:expr, $index:ident, $body:expr, $($name:ident)*) => {
        match $weight_type {
            $(WeightType::$name => {
                const $index: usize = WeightType::$name as usize;
                $body
            })*
        }
    };
}
pub(crate) use with_constant_type;

impl std::fmt::Display for WeightType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// 32 consecutive weights of a quantized type.
pub(crate) struct DecodedBlock {
    pub(crate) quants: [u8; BLOCK_WIDTH],
    /// The f16 scale of the GGUF block and, if the type has minima, the f16 value or scale that is subtracted.
    pub(crate) scales: [[u8; 2]; 2],
    /// Q4_K and Q5_K: the 6-bit scale and minimum. Q3_K and Q6_K: the `i8` scales of the two halves.
    /// IQ4_XS: the `i8` scale. MXFP4: the exponent field of the scale as an `f32`.
    pub(crate) sub_scales: [u8; 2],
}

/// Decodes weights `32 * block_index..32 * (block_index + 1)` of a GGUF row of a quantized type.
#[inline(always)]
pub(crate) fn decode_block(weight_type: WeightType, row: &[u8], block_index: usize) -> DecodedBlock {
    let blocks_per_gguf_block = weight_type.get_block_width() / BLOCK_WIDTH;
    let byte_count = weight_type.get_block_byte_count();
    let bytes = &row[block_index / blocks_per_gguf_block * byte_count..][..byte_count];
    let sub_index = block_index % blocks_per_gguf_block;
    let mut block = DecodedBlock { quants: [0; BLOCK_WIDTH], scales: [[0; 2]; 2], sub_scales: [0; 2] };
    for (scale, &offset) in block.scales.iter_mut().zip(weight_type.get_scale_offsets()) {
        *scale = [bytes[offset], bytes[offset + 1]];
    }
    // Copies `mask` bits at `shift` of the 32 bytes at `offset` to bit `target_shift` of the quants.
    let mut insert_bits = |offset: usize, shift: usize, mask: u8, target_shift: usize| {
        for (quant, byte) in block.quants.iter_mut().zip(&bytes[offset..offset + BLOCK_WIDTH]) {
            *quant |= (byte >> shift & mask) << target_shift;
        }
    };
    match weight_type {
        WeightType::Q4_0 | WeightType::IQ4NL => block.quants = split_nibbles(&bytes[2..]),
        WeightType::Q4_1 | WeightType::Q5_0 | WeightType::Q5_1 => {
            block.quants = split_nibbles(&bytes[byte_count - 16..]);
            if weight_type != WeightType::Q4_1 {
                let high_bits = &bytes[byte_count - 20..][..4];
                for (index, quant) in block.quants.iter_mut().enumerate() {
                    *quant |= (high_bits[index / 8] >> (index % 8) & 1) << 4;
                }
            }
            // These types add their minimum.
            block.scales[1][1] ^= 0x80;
        }
        WeightType::MXFP4 => {
            block.quants = split_nibbles(&bytes[1..]);
            // The levels are doubled, so the scale is halved. A subnormal scale becomes zero.
            block.sub_scales[0] = bytes[0].saturating_sub(1);
        }
        WeightType::IQ4XS => {
            block.quants = split_nibbles(&bytes[8 + 16 * sub_index..]);
            let low_bits = bytes[4 + sub_index / 2] >> (sub_index % 2 * 4) & 15;
            let high_bits = bytes[2 + sub_index / 4] >> (sub_index % 4 * 2) & 3;
            block.sub_scales[0] = (low_bits | high_bits << 4).wrapping_sub(32);
        }
        WeightType::Q3K => {
            insert_bits(32 + sub_index / 4 * 32, sub_index % 4 * 2, 3, 0);
            insert_bits(0, sub_index, 1, 2);
            block.sub_scales = [2 * sub_index, 2 * sub_index + 1].map(|index| {
                let low_bits = bytes[96 + index % 8] >> (index / 8 * 4) & 15;
                let high_bits = bytes[104 + index % 4] >> (index / 4 * 2) & 3;
                (low_bits | high_bits << 4).wrapping_sub(32)
            });
        }
        WeightType::Q8_0 => block.quants = std::array::from_fn(|index| bytes[2 + index] ^ 0x80),
        WeightType::Q4K | WeightType::Q5K => {
            insert_bits(byte_count - 128 + sub_index / 2 * 32, sub_index % 2 * 4, 15, 0);
            if weight_type == WeightType::Q5K {
                insert_bits(16, sub_index, 1, 4);
            }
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
            block.sub_scales = [bytes[192 + 2 * sub_index], bytes[193 + 2 * sub_index]];
        }
        WeightType::F16 | WeightType::BF16 | WeightType::F32 => unreachable!("{weight_type} is not quantized"),
    }
    block
}

/// Returns the low nibbles of the first 16 bytes, followed by their high nibbles.
#[inline(always)]
fn split_nibbles(bytes: &[u8]) -> [u8; BLOCK_WIDTH] {
    let mut quants = [0; BLOCK_WIDTH];
    for (index, byte) in bytes[..16].iter().enumerate() {
        (quants[index], quants[index + 16]) = (byte & 15, byte >> 4);
    }
    quants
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
        WeightType::Q3K | WeightType::Q6K => (sub_scales.map(|sub_scale| scale * sub_scale), 0.0),
        WeightType::Q4_1 | WeightType::Q5_1 => ([scale; 2], minimum_scale),
        WeightType::IQ4XS => ([scale * sub_scales[0]; 2], 0.0),
        WeightType::MXFP4 => ([f32::from_bits(u32::from(block.sub_scales[0]) << 23); 2], 0.0),
        _ => ([scale; 2], 0.0),
    };
    let integers = weight_type
        .get_codebook()
        .map_or(block.quants, |codebook| block.quants.map(|code| codebook[usize::from(code)]));
    let bias = weight_type.get_quant_bias();
    std::array::from_fn(|index| half_scales[index / 16] * (i32::from(integers[index]) - bias) as f32 - minimum)
}

/// Returns whether every weight in the whole GGUF blocks `bytes` is finite. Reads only the scales of quantized types.
pub fn is_finite_row(weight_type: WeightType, bytes: &[u8]) -> bool {
    // The folds have no early exit, so that they are vectorized.
    let check_halves = |exponent_mask: u16| {
        let is_finite = |half: &[u8; 2]| u16::from_le_bytes(*half) & exponent_mask != exponent_mask;
        bytes.as_chunks().0.iter().fold(true, |all, half| all & is_finite(half))
    };
    let (mut blocks, scale_offsets) =
        (bytes.chunks_exact(weight_type.get_block_byte_count()), weight_type.get_scale_offsets());
    match weight_type {
        WeightType::F16 => check_halves(0x7c00),
        WeightType::BF16 => check_halves(0x7f80),
        WeightType::F32 => {
            bytes.as_chunks().0.iter().fold(true, |all, word| all & f32::from_le_bytes(*word).is_finite())
        }
        // 255 is NaN, and the greatest level overflows from 253 on.
        WeightType::MXFP4 => blocks.all(|block| block[0] < 253),
        _ => blocks.all(|block| scale_offsets.iter().all(|offset| block[offset + 1] & 0x7c != 0x7c)),
    }
}
