//! Packing in plain Rust. The other kernel sets reuse its rare paths.

use super::{BLOCK_VALUE_COUNT, Block, BlockGrid, MAX_NARROW_WIDTH, PackedReader};
use crate::bytes::read_array;

/// Returns the width for `transition_bits`, the bitwise OR of `value ^ (value << 1)` over a block. The highest set bit
/// of that expression is the position of the lowest sign bit.
#[inline(always)]
fn select_width(transition_bits: i64) -> usize {
    match 64 - transition_bits.leading_zeros() as usize {
        width @ ..=MAX_NARROW_WIDTH => width,
        17..=32 => 32,
        _ => 64,
    }
}

#[inline(always)]
fn pack_wide_block(block: &Block, width: usize, bytes: &mut [u8]) {
    let bytes = &mut bytes[..4 * width];
    if width == 32 {
        bytes.as_chunks_mut().0.iter_mut().zip(block).for_each(|(field, &value)| *field = (value as i32).to_le_bytes());
    } else {
        bytes.as_chunks_mut().0.iter_mut().zip(block).for_each(|(field, value)| *field = value.to_le_bytes());
    }
}

#[inline(always)]
pub(super) fn add_wide_block(block: &mut Block, width: usize, bytes: &[u8]) {
    // The copies cannot alias `block`, so the loops are vectorized.
    if width == 32 {
        let bytes = read_array::<128>(bytes, 0);
        let fields = block.iter_mut().zip(bytes.as_chunks().0);
        fields.for_each(|(value, &field)| *value = value.wrapping_add(i32::from_le_bytes(field).into()));
    } else {
        let bytes = read_array::<256>(bytes, 0);
        let fields = block.iter_mut().zip(bytes.as_chunks().0);
        fields.for_each(|(value, &field)| *value = value.wrapping_add(i64::from_le_bytes(field)));
    }
}

/// Calls `$function::<WIDTH>` for a width from 1 to 16, so that all shifts and offsets are constants. Width 0 has no bytes.
macro_rules! dispatch_width {
    ($width:expr, $function:ident $arguments:tt) => {
        dispatch_width!($width, $function $arguments, 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16)
    };
    ($width:expr, $function:ident $arguments:tt, $($constant:literal)*) => {
        match $width {
            $($constant => $function::<$constant> $arguments,)*
            _ => {}
        }
    };
}

#[inline(always)]
fn pack_narrow_block<const WIDTH: usize>(block: &Block, output: &mut [u8]) {
    let output = &mut output[..3 * WIDTH + 16];
    let join_fields =
        |values: &[i64]| values.iter().rfold(0, |word, &value| word << WIDTH | value as u64 & ((1 << WIDTH) - 1));
    // Eight fields fill exactly `WIDTH` bytes.
    for (group, values) in block.as_chunks::<8>().0.iter().enumerate() {
        let word = u128::from(join_fields(&values[..4])) | u128::from(join_fields(&values[4..])) << (4 * WIDTH);
        output[group * WIDTH..][..16].copy_from_slice(&word.to_le_bytes());
    }
}

#[inline(always)]
fn add_narrow_block<const WIDTH: usize>(sums: &mut [i32; BLOCK_VALUE_COUNT], bytes: &[u8]) {
    let bytes = &bytes[..4 * WIDTH + 4];
    for (group, sums) in sums.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        for (index, sum) in sums.iter_mut().enumerate() {
            let word = i32::from_le_bytes(read_array(bytes, group * WIDTH + index * WIDTH / 8));
            *sum += word << (32 - WIDTH - index * WIDTH % 8) >> (32 - WIDTH);
        }
    }
}

/// Packs narrow blocks with `pack_narrow_block(block, width, bytes)`. See `select_width` for the transition bits.
#[inline(always)]
pub(super) fn pack_blocks_with<T: Copy + Into<i64>>(
    BlockGrid { blocks, row_stride, row_count, panel_count }: BlockGrid<T>,
    widths: &mut [u8],
    output: &mut [u8],
    find_transition_bits: impl Fn(&Block<T>) -> i64,
    pack_narrow_block: impl Fn(&Block<T>, usize, &mut [u8]),
) -> usize {
    let mut offset = 0;
    for panel in 0..panel_count {
        for (row, stored_width) in widths[panel * row_count..][..row_count].iter_mut().enumerate() {
            let block = &blocks[row * row_stride + panel];
            let width = select_width(find_transition_bits(block));
            if width <= MAX_NARROW_WIDTH {
                pack_narrow_block(block, width, &mut output[offset..]);
            } else {
                pack_wide_block(&block.map(T::into), width, &mut output[offset..]);
            }
            *stored_width = width as u8;
            offset += 4 * width;
        }
    }
    offset
}

pub(super) fn pack_blocks<T: Copy + Into<i64>>(grid: BlockGrid<T>, widths: &mut [u8], output: &mut [u8]) -> usize {
    let find_transition_bits = |block: &Block<T>| {
        block.iter().map(|&value| value.into()).fold(0, |bits, value: i64| bits | (value ^ (value << 1)))
    };
    let pack_block = |block: &Block<T>, width: usize, bytes: &mut [u8]| {
        let block = &block.map(T::into);
        dispatch_width!(width, pack_narrow_block(block, bytes))
    };
    pack_blocks_with(grid, widths, output, find_transition_bits, pack_block)
}

/// Sums narrow blocks in 32-bit lanes with `add_narrow_block(sums, width, bytes)`, and widens once per block.
#[inline(always)]
pub(super) fn add_blocks_with<Sums: Copy>(
    blocks: &mut [Block],
    is_added: bool,
    sources: &mut [PackedReader<'_>],
    zero: Sums,
    add_narrow_block: impl Fn(&mut Sums, usize, &[u8]),
    extract_sums: impl Fn(Sums) -> [i32; BLOCK_VALUE_COUNT],
) {
    for block in blocks {
        let (mut sums, mut is_added) = (zero, is_added);
        for source in &mut *sources {
            match source.take_block() {
                (width @ ..=MAX_NARROW_WIDTH, bytes) => add_narrow_block(&mut sums, width, bytes),
                (width, bytes) => {
                    if !std::mem::replace(&mut is_added, true) {
                        block.fill(0);
                    }
                    add_wide_block(block, width, bytes);
                }
            }
        }
        let sums = block.iter_mut().zip(extract_sums(sums));
        if is_added {
            sums.for_each(|(value, sum)| *value = value.wrapping_add(sum.into()));
        } else {
            sums.for_each(|(value, sum)| *value = sum.into());
        }
    }
}

pub(super) fn add_blocks(blocks: &mut [Block], is_added: bool, sources: &mut [PackedReader<'_>]) {
    let add_block = |sums: &mut [i32; BLOCK_VALUE_COUNT], width: usize, bytes: &[u8]| {
        dispatch_width!(width, add_narrow_block(sums, bytes))
    };
    add_blocks_with(blocks, is_added, sources, [0; BLOCK_VALUE_COUNT], add_block, |sums| sums);
}
