//! Register tiles: the product of panels and a few input rows, specialized for the weight type and the row count.

use std::ops::Range;

use super::block::{Block, Float, Format, Quantized, Tile};
use super::prefetch::PanelPrefetcher;
use super::verify::PanelVerifier;
use crate::activations::Activations;
use crate::matrix::{Line, PANEL_WIDTH, Panels};
use crate::simd::{LANE_COUNT, Simd};
use crate::weight_type::{SUPER_BLOCK_LENGTH, WeightType};

pub(super) const MAX_TILE_HEIGHT: usize = 8;

/// The outputs of one panel for one row.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(super) struct PanelRow(pub(super) [f32; PANEL_WIDTH]);

impl PanelRow {
    #[inline(always)]
    pub(super) fn load<S: Simd>(&self, simd: S) -> [S::F32; 2] {
        [simd.load_f32(&self.0), simd.load_f32(&self.0[LANE_COUNT..])]
    }

    /// Adds the product with the remainder form of the same input row.
    #[inline(always)]
    pub(super) fn add_remainder(&mut self, remainders: &Self) {
        self.0.iter_mut().zip(remainders.0).for_each(|(sum, remainder)| *sum += remainder);
    }
}

/// Returns the greatest row count whose accumulators fit in registers. Quantized types need two sets of them.
const fn get_max_tile_height<S: Simd>(weight_type: WeightType) -> usize {
    match (S::REGISTER_COUNT, weight_type.is_quantized()) {
        (32.., true) => 6,
        (32.., false) => MAX_TILE_HEIGHT,
        (8.., true) if !S::HAS_BYTE_DOT => 4,
        (8.., _) => 2,
        _ => 1,
    }
}

/// Returns whether the float sums of a tile of `height` rows do not fit in registers beside its dot products. They then need
/// a fixed address, because the compiler would store a spilled copy twice for each block.
pub(super) const fn has_sums_in_memory<S: Simd>(weight_type: WeightType, height: usize) -> bool {
    !S::HAS_BYTE_DOT && weight_type.is_quantized() && height > 1
}

/// Splits `0..row_count` into tiles of the heights that `run_tile` supports.
#[inline(always)]
pub(super) fn split_into_tiles(row_count: usize, max_height: usize) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let remaining_count = row_count - start;
        let height = match remaining_count {
            // Two equal tiles instead of a full one and a very short one.
            7..=10 if max_height == 6 => remaining_count.div_ceil(2),
            5 if max_height == 6 => 5,
            5 | 7 => remaining_count.div_ceil(2).min(max_height),
            _ => remaining_count.min(max_height),
        };
        start += height;
        (height > 0).then(|| start - height..start)
    })
}

#[inline(always)]
pub(super) fn get_tile_height<S: Simd>(panels: Panels<'_>) -> usize {
    get_max_tile_height::<S>(panels.weight_type)
}

/// An operation on one tile.
pub(super) trait TileKernel {
    /// Must be `#[inline(always)]`.
    fn run<S: Simd, F: Format, const R: usize>(&mut self, simd: S);
}

/// Calls the specialization of `kernel` for `weight_type` and `height` rows.
#[inline(always)]
pub(super) fn run_tile<S: Simd>(simd: S, weight_type: WeightType, height: usize, kernel: &mut impl TileKernel) {
    use WeightType::*;
    match weight_type {
        Q4_0 => run_format::<S, Quantized<{ Q4_0 as usize }>>(simd, height, kernel),
        Q8_0 => run_format::<S, Quantized<{ Q8_0 as usize }>>(simd, height, kernel),
        Q4K => run_format::<S, Quantized<{ Q4K as usize }>>(simd, height, kernel),
        Q5K => run_format::<S, Quantized<{ Q5K as usize }>>(simd, height, kernel),
        Q6K => run_format::<S, Quantized<{ Q6K as usize }>>(simd, height, kernel),
        Q4_1 => run_format::<S, Quantized<{ Q4_1 as usize }>>(simd, height, kernel),
        Q5_0 => run_format::<S, Quantized<{ Q5_0 as usize }>>(simd, height, kernel),
        Q5_1 => run_format::<S, Quantized<{ Q5_1 as usize }>>(simd, height, kernel),
        Q3K => run_format::<S, Quantized<{ Q3K as usize }>>(simd, height, kernel),
        IQ4NL => run_format::<S, Quantized<{ IQ4NL as usize }>>(simd, height, kernel),
        IQ4XS => run_format::<S, Quantized<{ IQ4XS as usize }>>(simd, height, kernel),
        MXFP4 => run_format::<S, Quantized<{ MXFP4 as usize }>>(simd, height, kernel),
        F16 => run_format::<S, Float<{ F16 as usize }>>(simd, height, kernel),
        BF16 => run_format::<S, Float<{ BF16 as usize }>>(simd, height, kernel),
        F32 => run_format::<S, Float<{ F32 as usize }>>(simd, height, kernel),
    }
}

#[inline(always)]
fn run_format<S: Simd, F: Format>(simd: S, height: usize, kernel: &mut impl TileKernel) {
    macro_rules! run_heights {
        ($($height:literal),*) => {$(
            // The constant condition prevents the instantiation of tiles that are never used.
            if const { $height <= get_max_tile_height::<S>(F::TYPE) && ($height != 5 || F::TYPE.is_quantized()) } {
                if height == $height {
                    return simd.vectorize(#[inline(always)] || kernel.run::<S, F, $height>(simd));
                }
            }
        )*};
    }
    run_heights!(1, 2, 3, 4, 5, 6, 8);
    unreachable!("no tile has {height} rows");
}

/// The input blocks of the rows of a tile. All slices have the same length.
pub(super) struct TileInputs<'a, F: Format, const R: usize>([&'a [F::Input]; R]);

impl<'a, F: Format, const R: usize> TileInputs<'a, F, R> {
    /// Selects `block_count` blocks from block `first_block` on, of the first `R` of `rows`.
    #[inline(always)]
    pub(super) fn new(activations: &'a Activations, rows: &[u32], first_block: usize, block_count: usize) -> Self {
        let mut inputs: [&[F::Input]; R] = [&[]; R];
        for (input, &row) in inputs.iter_mut().zip(&rows[..R]) {
            let start = row as usize * activations.get_row_stride() + first_block;
            *input = &F::get_inputs(activations)[start..][..block_count];
        }
        Self(inputs)
    }

    /// Adds the product of these rows and blocks `blocks` of `panel`, which is one of `panels`, to `sums`.
    ///
    /// # Safety
    /// `panels` must be of type `F::TYPE`, `panel` must be a whole panel, and `blocks` must be within it and the rows.
    #[inline(always)]
    pub(super) unsafe fn accumulate_blocks<S: Simd>(
        &self,
        simd: S,
        panels: Panels<'_>,
        panel: &[Line],
        blocks: impl IntoIterator<Item = usize>,
        sums: &mut Tile<S::F32, R>,
        (prefetcher, mut verifier): (&mut PanelPrefetcher, Option<&mut PanelVerifier<'_>>),
    ) {
        let (block_line_count, header_line_count) = (F::TYPE.get_block_line_count(), F::TYPE.get_header_line_count());
        for block_index in blocks {
            prefetcher.advance::<R>();
            // After `accumulate_block`, this branch makes the high tiles of AVX-512 up to 70% slower.
            if let Some(verifier) = &mut verifier {
                verifier.advance(simd, block_line_count);
            }
            let header_start = (usize::from(panels.phase) + block_index) / SUPER_BLOCK_LENGTH * header_line_count;
            let (scale_line, first_line) = F::TYPE.locate_block(block_index);
            let block_start = panels.header_line_count as usize + first_line;
            // SAFETY: the caller guarantees that the block exists in the rows and in the panel, which has a header for
            // each of its blocks at any phase.
            let (block, inputs) = unsafe {
                let mut inputs = [self.0[0].get_unchecked(block_index); R];
                for (input, row) in inputs.iter_mut().zip(self.0) {
                    *input = row.get_unchecked(block_index);
                }
                let scale_halves = bytemuck::cast_ref::<_, [_; 2]>(
                    panel.get_unchecked(panels.header_line_count as usize + scale_line),
                );
                let block = Block {
                    header: panel.get_unchecked(header_start..header_start + header_line_count),
                    paired_scales: &scale_halves[block_index % 2],
                    lines: panel.get_unchecked(block_start..block_start + block_line_count),
                };
                (block, inputs)
            };
            F::accumulate_block(simd, block, inputs, sums);
        }
    }
}

/// The product of `blocks` of one panel and one tile of `rows`.
pub(super) struct PanelProduct<'a, 'v> {
    pub(super) panel: Panels<'a>,
    pub(super) blocks: Range<usize>,
    pub(super) activations: &'a Activations,
    pub(super) rows: &'a [u32],
    /// The block of `activations` that block 0 of the panel reads.
    pub(super) first_input_block: usize,
    pub(super) prefetcher: &'a mut PanelPrefetcher,
    /// `Some` for the last tile that reads these blocks.
    pub(super) verifier: Option<&'a mut PanelVerifier<'v>>,
    /// Whether `outputs` has the product of the preceding blocks, which this one continues.
    pub(super) is_continued: bool,
    /// One for each row.
    pub(super) outputs: &'a mut [PanelRow],
}

impl PanelProduct<'_, '_> {
    #[inline(always)]
    pub(super) fn compute<S: Simd>(mut self, simd: S) {
        run_tile(simd, self.panel.weight_type, self.rows.len(), &mut self);
    }
}

impl TileKernel for PanelProduct<'_, '_> {
    #[inline(always)]
    fn run<S: Simd, F: Format, const R: usize>(&mut self, simd: S) {
        let inputs = TileInputs::<F, R>::new(self.activations, self.rows, self.first_input_block, self.blocks.end);
        let mut prefetcher = *self.prefetcher;
        let lines = &self.panel.lines[..self.panel.panel_line_count as usize];
        assert!(self.panel.weight_type == F::TYPE && self.blocks.end <= self.panel.block_count as usize);
        let (outputs, mut sums) = (&mut self.outputs[..R], [[simd.splat_f32(0.0); 2]; R]);
        let (blocks, cursors) = (self.blocks.clone(), (&mut prefetcher, self.verifier.as_deref_mut()));
        if const { has_sums_in_memory::<S>(F::TYPE, R) } {
            if !self.is_continued {
                outputs.fill(PanelRow::default());
            }
            // SAFETY: a `PanelRow` has the bytes and at least the alignment of two vectors, and `outputs` has `R` of them.
            // The lines above check the conditions of the call.
            unsafe {
                inputs.accumulate_blocks(simd, self.panel, lines, blocks, &mut *outputs.as_mut_ptr().cast(), cursors)
            };
            *self.prefetcher = prefetcher;
            return;
        }
        if self.is_continued {
            for (sums, output) in sums.iter_mut().zip(&*outputs) {
                *sums = output.load(simd);
            }
        }
        // SAFETY: the lines above check every condition.
        unsafe { inputs.accumulate_blocks(simd, self.panel, lines, blocks, &mut sums, cursors) };
        *self.prefetcher = prefetcher;
        for (output, [low, high]) in outputs.iter_mut().zip(sums) {
            simd.store_f32(low, &mut output.0);
            simd.store_f32(high, &mut output.0[LANE_COUNT..]);
        }
    }
}
