//! The groups of one span, with accesses that have no bounds checks.

use caldera_system::prefetch_into_l1;

use super::format::GroupLayout;
use super::{Line, SPAN_GROUP_COUNT};
use crate::checksum::LineSum;
use crate::simd::Simd;

#[derive(Clone, Copy, Default)]
pub(super) struct Group<'a>(&'a [Line]);

impl<'a> Group<'a> {
    /// # Safety
    /// The lines must be within the group.
    #[inline(always)]
    pub(super) unsafe fn get_lines<const COUNT: usize>(self, first_line: usize) -> &'a [Line; COUNT] {
        // SAFETY: the caller guarantees the range, and an array has the layout of its elements.
        unsafe { &*self.0.get_unchecked(first_line..first_line + COUNT).as_ptr().cast() }
    }

    /// # Safety
    /// The lines must be within the group.
    #[inline(always)]
    pub(super) unsafe fn add_lines<S: Simd, const COUNT: usize>(self, simd: S, first_line: usize, sum: &mut LineSum) {
        // SAFETY: the caller guarantees the range.
        sum.add_lines(simd, bytemuck::cast_slice(unsafe { self.get_lines::<COUNT>(first_line) }));
    }

    /// # Safety
    /// The lines must be within the group.
    #[inline(always)]
    pub(super) unsafe fn prefetch_lines(self, first_line: usize, line_count: usize) {
        // SAFETY: the caller guarantees the range.
        prefetch_into_l1(bytemuck::cast_slice(unsafe { self.0.get_unchecked(first_line..first_line + line_count) }));
    }
}

/// Indexes past the span's last group refer to its first group, so that loops can run over whole pages.
#[derive(Clone, Copy)]
pub(super) struct SpanGroups<'a> {
    layout: &'a GroupLayout,
    /// Each has `layout.byte_count` bytes.
    groups: [&'a [Line]; SPAN_GROUP_COUNT],
    group_count: usize,
}

impl<'a> SpanGroups<'a> {
    /// `pages` has at least one element. Each has two groups, except that the last may have one.
    #[inline(always)]
    pub(super) fn new(layout: &'a GroupLayout, pages: impl Iterator<Item = &'a [u8]>) -> Self {
        let (mut groups, mut group_count) = ([&[][..]; SPAN_GROUP_COUNT], 0);
        for (pair, page) in groups.as_chunks_mut().0.iter_mut().zip(pages) {
            *pair = [&page[..layout.byte_count], &page[page.len() - layout.byte_count..]].map(bytemuck::cast_slice);
            group_count += 1 + usize::from(page.len() > layout.byte_count);
        }
        assert!(group_count > 0);
        let first_group = groups[0];
        groups[group_count..].fill(first_group);
        Self { layout, groups, group_count }
    }

    #[inline(always)]
    pub(super) fn get_layout(&self) -> &'a GroupLayout {
        self.layout
    }

    #[inline(always)]
    pub(super) fn get_group(&self, index: usize) -> Group<'a> {
        Group(self.groups[index])
    }

    #[inline(always)]
    pub(super) fn add_all_lines<S: Simd>(&self, simd: S, sum: &mut LineSum) {
        for group in &self.groups[..self.group_count] {
            sum.add_lines(simd, bytemuck::cast_slice(group));
        }
    }

    /// Prefetches the scales and keys of the groups for which `previous`, a shorter span, has no loop iteration.
    #[inline(always)]
    pub(super) fn prefetch_keys_beyond(&self, previous: &Self) {
        for group in &self.groups[previous.group_count.min(self.group_count)..self.group_count] {
            prefetch_into_l1(&bytemuck::cast_slice(group)[..self.layout.get_value_offset(0)]);
        }
    }
}
