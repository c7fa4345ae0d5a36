//! A copy of one span with 16-bit fields, which saves each of many tiles from unpacking it again.

use super::format::{GroupLayout, KvType, SCALE_LINE_COUNT, unpack_vector};
use super::groups::SpanGroups;
use super::{Line, grow_lines};
use crate::simd::{Simd, VECTOR_BYTE_COUNT};

/// Fewer tiles save less than the copy costs.
const MIN_TILE_COUNT: usize = 8;

/// With 32 registers, a tile is large enough that unpacking costs no more than loading the copy.
pub(super) const fn supports_unpacking<S: Simd>() -> bool {
    S::REGISTER_COUNT < 32
}

#[inline(always)]
pub(super) fn should_unpack<S: Simd>(kv_type: KvType, tile_count: usize) -> bool {
    supports_unpacking::<S>() && kv_type != KvType::K16V16 && tile_count >= MIN_TILE_COUNT
}

pub(super) struct UnpackedSpan {
    layout: GroupLayout,
    lines: Vec<Line>,
}

impl UnpackedSpan {
    pub(super) fn new(head_size: usize) -> Self {
        Self { layout: GroupLayout::new(KvType::K16V16, head_size), lines: Vec::new() }
    }

    /// Returns `groups`, which have 8-bit values, in the layout of `k16v16`. The integers keep their storage biases.
    #[inline(always)]
    pub(super) fn unpack_groups<S: Simd>(&mut self, simd: S, groups: &SpanGroups) -> SpanGroups<'_> {
        let (layout, sources) = (groups.get_layout(), groups.list_groups());
        let line_count = self.layout.byte_count / VECTOR_BYTE_COUNT;
        grow_lines(&mut self.lines, sources.len() * line_count);
        let lines = &mut self.lines[..sources.len() * line_count];
        for (source, target) in sources.iter().zip(lines.chunks_exact_mut(line_count)) {
            let (scales, quads) = target.split_at_mut(SCALE_LINE_COUNT);
            scales.copy_from_slice(&source[..SCALE_LINE_COUNT]);
            let (keys, values) = source.split_at(layout.get_value_offset(0) / VECTOR_BYTE_COUNT);
            let (key_targets, value_targets) = quads.split_at_mut(quads.len() / 2);
            match layout.kv_type.get_key_bits() {
                12 => unpack_quads::<S, 3>(simd, &keys[SCALE_LINE_COUNT..], key_targets),
                _ => unpack_quads::<S, 2>(simd, &keys[SCALE_LINE_COUNT..], key_targets),
            }
            unpack_quads::<S, 2>(simd, values, value_targets);
        }
        SpanGroups::new(&self.layout, bytemuck::cast_slice(lines).chunks(self.layout.get_page_byte_count()))
    }
}

#[inline(always)]
fn unpack_quads<S: Simd, const LINE_COUNT: usize>(simd: S, quads: &[Line], targets: &mut [Line]) {
    for (quad, targets) in quads.as_chunks::<LINE_COUNT>().0.iter().zip(targets.as_chunks_mut::<4>().0) {
        for (index, target) in targets.iter_mut().enumerate() {
            target.0 = simd.to_array_f32(simd.cast_bits_to_f32(unpack_vector(simd, quad, index)));
        }
    }
}
