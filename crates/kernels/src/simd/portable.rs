//! The backend in plain Rust. It defines the result of every operation.

use std::array::from_fn;

use half::f16;

use super::{LANE_COUNT, Simd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Portable;

/// Defines methods of two operands of type `$vector` from their result for one lane.
macro_rules! define_binary {
    ($vector:ty: $($name:ident($left:ident, $right:ident) => $lane:expr;)*) => {$(
        #[inline]
        fn $name(self, left: $vector, right: $vector) -> $vector {
            from_fn(|index| {
                let ($left, $right) = (left[index], right[index]);
                $lane
            })
        }
    )*};
}

// SAFETY: the vectors are arrays of 16 4-byte numbers.
unsafe impl Simd for Portable {
    type F32 = [f32; LANE_COUNT];
    type I32 = [i32; LANE_COUNT];

    const REGISTER_COUNT: usize = 4;
    const DOT_OFFSET: i32 = 128;

    #[inline(never)]
    fn vectorize<T>(self, kernel: impl FnOnce() -> T) -> T {
        kernel()
    }

    #[inline]
    fn splat_f32(self, value: f32) -> Self::F32 {
        [value; LANE_COUNT]
    }

    #[inline]
    fn splat_i32(self, value: i32) -> Self::I32 {
        [value; LANE_COUNT]
    }

    define_binary! { Self::F32:
        add_f32(left, right) => left + right;
        sub_f32(left, right) => left - right;
        mul_f32(left, right) => left * right;
        div_f32(left, right) => left / right;
        max_f32(left, right) => if left > right { left } else { right };
        min_f32(left, right) => if left < right { left } else { right };
    }

    define_binary! { Self::I32:
        add_i32(left, right) => left.wrapping_add(right);
        sub_i32(left, right) => left.wrapping_sub(right);
        max_i32(left, right) => left.max(right);
        and_i32(left, right) => left & right;
        or_i32(left, right) => left | right;
        xor_i32(left, right) => left ^ right;
    }

    #[inline]
    fn fma_f32(self, left: Self::F32, right: Self::F32, addend: Self::F32) -> Self::F32 {
        from_fn(|index| left[index].mul_add(right[index], addend[index]))
    }

    #[inline]
    fn select_less_f32(self, left: Self::F32, right: Self::F32, if_less: Self::F32, otherwise: Self::F32) -> Self::F32 {
        from_fn(|index| if left[index] < right[index] { if_less[index] } else { otherwise[index] })
    }

    #[inline]
    fn shift_left_i32(self, vector: Self::I32, bit_count: u32) -> Self::I32 {
        vector.map(|lane| lane << bit_count)
    }

    #[inline]
    fn shift_right_u32(self, vector: Self::I32, bit_count: u32) -> Self::I32 {
        vector.map(|lane| (lane as u32 >> bit_count) as i32)
    }

    #[inline]
    fn look_up_bytes(self, table: [u8; 16], indexes: Self::I32) -> Self::I32 {
        indexes.map(|lane| i32::from_le_bytes(lane.to_le_bytes().map(|index| table[usize::from(index & 15)])))
    }

    #[inline]
    fn zip_i16(self, first: Self::I32, second: Self::I32) -> [Self::I32; 2] {
        let halves: [[i16; 2 * LANE_COUNT]; 2] = bytemuck::cast([first, second]);
        from_fn(|part| from_fn(|lane| bytemuck::cast(halves.map(|halves| halves[lane / 4 * 8 + part * 4 + lane % 4]))))
    }

    #[inline]
    fn widen_i8_to_i16(self, bytes: &[u8; 2 * LANE_COUNT]) -> Self::I32 {
        bytemuck::cast(bytes.map(|byte| i16::from(byte as i8)))
    }

    #[inline]
    fn convert_to_f32(self, vector: Self::I32) -> Self::F32 {
        vector.map(|lane| lane as f32)
    }

    #[inline]
    fn round_to_i32(self, vector: Self::F32) -> Self::I32 {
        vector.map(|lane| lane.round_ties_even() as i32)
    }

    #[inline]
    fn widen_f16(self, bits: &[u16; LANE_COUNT]) -> Self::F32 {
        bits.map(|lane| f16::from_bits(lane).to_f32())
    }

    #[inline]
    fn widen_i8(self, values: &[i8; LANE_COUNT]) -> Self::I32 {
        values.map(i32::from)
    }

    #[inline]
    fn widen_i16(self, values: &[i16; LANE_COUNT]) -> Self::I32 {
        values.map(i32::from)
    }

    #[inline]
    fn narrow_to_i8(self, vector: Self::I32) -> [i8; LANE_COUNT] {
        vector.map(|lane| lane as i8)
    }

    #[inline]
    fn narrow_to_i16(self, vector: Self::I32) -> [i16; LANE_COUNT] {
        vector.map(|lane| lane as i16)
    }

    #[inline]
    fn interleave_to_i16(self, left: Self::I32, right: Self::I32) -> Self::I32 {
        let halves = [left, right].map(|vector| bytemuck::cast::<_, [[i16; 4]; 4]>(self.narrow_to_i16(vector)));
        bytemuck::cast::<[[[i16; 4]; 2]; 4], _>(from_fn(|index| [halves[0][index], halves[1][index]]))
    }

    #[inline]
    fn dot_offset_i8(self, mut sums: Self::I32, biased: Self::I32, signed: Self::I32) -> Self::I32 {
        for shift in [0, 8, 16, 24] {
            for index in 0..LANE_COUNT {
                let product =
                    i32::from((biased[index] >> shift) as u8).wrapping_mul(((signed[index] >> shift) as i8).into());
                sums[index] = sums[index].wrapping_add(product);
            }
        }
        sums
    }

    #[inline]
    fn dot_i16(self, sums: Self::I32, left: Self::I32, right: Self::I32) -> Self::I32 {
        from_fn(|index| {
            let low_product = i32::from(left[index] as i16) * i32::from(right[index] as i16);
            sums[index].wrapping_add(low_product).wrapping_add((left[index] >> 16) * (right[index] >> 16))
        })
    }
}
