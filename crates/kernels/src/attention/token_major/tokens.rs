//! The tokens of one span, with accesses that have no bounds checks.

use std::ops::Range;

use caldera_system::prefetch_into_l1;

use super::super::PAGE_TOKEN_COUNT;
use super::format::{PageLayout, SCALE_PAIR_BYTE_COUNT, sum_scales};
use crate::checksum::{CHECKSUM_BYTE_COUNT, LineSum, read_word};
use crate::simd::{Simd, VECTOR_BYTE_COUNT};

pub(super) const SPAN_LENGTH: usize = PAGE_TOKEN_COUNT;
/// The queries of a block and the tokens of a span are padded to a multiple of this.
pub(super) const TILE_SIZE: usize = 4;

pub(super) struct Span<'a> {
    cache: &'a [u8],
    record_byte_count: usize,
    /// The offsets of each token's scales, record and checksum. All of them are within `cache`.
    scale_offsets: [usize; SPAN_LENGTH],
    record_offsets: [usize; SPAN_LENGTH],
    checksum_offsets: [usize; SPAN_LENGTH],
    /// Both ends are multiples of `TILE_SIZE`.
    tokens: Range<usize>,
    /// The tokens from this index on repeat the one before it.
    padding_start: usize,
    /// Whether the tokens are all those of one page, in order.
    is_whole_page: bool,
}

impl<'a> Span<'a> {
    /// Returns a span without tokens.
    #[inline(always)]
    pub(super) fn new(cache: &'a [u8], layout: &PageLayout) -> Self {
        let (record_byte_count, offsets) = (layout.get_record_byte_count(), [0; SPAN_LENGTH]);
        assert!(record_byte_count.max(SCALE_PAIR_BYTE_COUNT) <= cache.len());
        Self {
            cache,
            record_byte_count,
            scale_offsets: offsets,
            record_offsets: offsets,
            checksum_offsets: offsets,
            tokens: 0..0,
            padding_start: 0,
            is_whole_page: false,
        }
    }

    /// Selects `tokens`, whose parts are at the offsets `locate_token(token)`. Tokens that pad the end of
    /// the range repeat its last one.
    #[inline(always)]
    pub(super) fn set_tokens(&mut self, tokens: Range<usize>, locate_token: impl Fn(usize) -> [usize; 3]) {
        self.tokens = tokens.start / TILE_SIZE * TILE_SIZE..tokens.end.next_multiple_of(TILE_SIZE);
        (self.padding_start, self.is_whole_page) = (tokens.end, false);
        for token in self.tokens.clone() {
            let [scales, record, checksum] = locate_token(token.min(tokens.end - 1));
            assert!(
                scales <= self.cache.len() - SCALE_PAIR_BYTE_COUNT
                    && record <= self.cache.len() - self.record_byte_count
            );
            (self.scale_offsets[token], self.record_offsets[token]) = (scales, record);
            self.checksum_offsets[token] = checksum;
        }
    }

    /// Selects all tokens of a page, whose first token's parts are at these offsets.
    #[inline(always)]
    pub(super) fn set_page(&mut self, [scales, records, checksums]: [usize; 3]) {
        assert!(self.cache[scales..].len() >= SPAN_LENGTH * SCALE_PAIR_BYTE_COUNT);
        assert!(self.cache[records..].len() >= SPAN_LENGTH * self.record_byte_count);
        (self.tokens, self.padding_start, self.is_whole_page) = (0..SPAN_LENGTH, SPAN_LENGTH, true);
        for token in 0..SPAN_LENGTH {
            self.scale_offsets[token] = scales + token * SCALE_PAIR_BYTE_COUNT;
            self.record_offsets[token] = records + token * self.record_byte_count;
            self.checksum_offsets[token] = checksums + token * CHECKSUM_BYTE_COUNT;
        }
    }

    #[inline(always)]
    pub(super) fn clear_tokens(&mut self) {
        (self.tokens, self.padding_start) = (0..0, 0);
    }

    #[inline(always)]
    pub(super) fn get_tokens(&self) -> Range<usize> {
        self.tokens.start..self.tokens.end.min(SPAN_LENGTH)
    }

    #[inline(always)]
    pub(super) fn get_record_byte_count(&self) -> usize {
        self.record_byte_count
    }

    /// Returns the records of tokens `TILE_SIZE * tile_index..`.
    #[inline(always)]
    pub(super) fn get_records(&self, tile_index: usize) -> [&'a [u8]; TILE_SIZE] {
        let mut records = [&self.cache[..0]; TILE_SIZE];
        for (record, &offset) in records.iter_mut().zip(&self.record_offsets.as_chunks::<TILE_SIZE>().0[tile_index]) {
            // SAFETY: every offset was checked when it was set.
            *record = unsafe { self.cache.get_unchecked(offset..offset + self.record_byte_count) };
        }
        records
    }

    /// Writes the key scale and the value scale of each token.
    #[inline(always)]
    pub(super) fn load_scales(&self, [key_scales, value_scales]: &mut [[f32; SPAN_LENGTH]; 2]) {
        let mut store_pair = |token: usize, bytes: &[u8; SCALE_PAIR_BYTE_COUNT]| {
            [key_scales[token], value_scales[token]] =
                bytemuck::cast::<_, [[u8; 4]; 2]>(*bytes).map(f32::from_le_bytes);
        };
        if self.is_whole_page {
            let pairs = &self.cache[self.scale_offsets[0]..].as_chunks().0[..SPAN_LENGTH];
            return (0..SPAN_LENGTH).for_each(|token| store_pair(token, &pairs[token]));
        }
        self.get_tokens()
            .for_each(|token| store_pair(token, &self.cache[self.scale_offsets[token]..].as_chunks().0[0]));
    }

    /// Returns whether the scales and records of the tokens match their checksums. Each token counts once, since an
    /// even multiple of a word has lost its top bit.
    #[inline(always)]
    pub(super) fn is_intact<S: Simd>(&self, simd: S) -> bool {
        let (mut record_sum, mut expected) = (LineSum::default(), 0_u32);
        let is_contiguous = self.is_whole_page && self.record_byte_count.is_multiple_of(VECTOR_BYTE_COUNT);
        let run_length = if is_contiguous { SPAN_LENGTH } else { 1 };
        for token in (self.tokens.start..self.padding_start).step_by(run_length) {
            record_sum
                .add_bytes(simd, &self.cache[self.record_offsets[token]..][..run_length * self.record_byte_count]);
            let scales = &self.cache[self.scale_offsets[token]..].as_chunks::<SCALE_PAIR_BYTE_COUNT>().0[..run_length];
            let checksums =
                &self.cache[self.checksum_offsets[token]..].as_chunks::<CHECKSUM_BYTE_COUNT>().0[..run_length];
            for (scales, checksum) in scales.iter().zip(checksums) {
                expected = expected.wrapping_add(read_word(checksum)).wrapping_sub(sum_scales(scales));
            }
        }
        record_sum.get_checksum() == expected
    }

    /// Returns cursors over the first and the second half of the tokens.
    #[inline(always)]
    pub(super) fn split_prefetch(&self) -> [SpanPrefetcher<'_>; 2] {
        let Range { start, end } = self.get_tokens();
        [start..start.midpoint(end), start.midpoint(end)..end].map(|tokens| SpanPrefetcher {
            span: self,
            tokens,
            step_count: 1,
            token_count: 0,
            credit: 0,
        })
    }
}

/// Requests tokens of the next span at an even rate.
pub(super) struct SpanPrefetcher<'a> {
    span: &'a Span<'a>,
    /// Those that are not requested yet.
    tokens: Range<usize>,
    /// Each step adds `token_count` to `credit`, and each token takes `step_count`.
    step_count: usize,
    token_count: usize,
    credit: usize,
}

impl SpanPrefetcher<'_> {
    /// Spreads the remaining tokens over the next `step_count` calls of `advance`.
    #[inline(always)]
    pub(super) fn set_step_count(&mut self, step_count: usize) {
        (self.step_count, self.token_count, self.credit) = (step_count.max(1), self.tokens.len(), 0);
    }

    #[inline(always)]
    pub(super) fn advance(&mut self) {
        let Span { cache, record_byte_count, scale_offsets, record_offsets, checksum_offsets, .. } = self.span;
        self.credit += self.token_count;
        while self.credit >= self.step_count
            && let Some(token) = self.tokens.next()
        {
            self.credit -= self.step_count;
            prefetch_into_l1(&cache[scale_offsets[token]..][..SCALE_PAIR_BYTE_COUNT]);
            prefetch_into_l1(&cache[checksum_offsets[token]..][..CHECKSUM_BYTE_COUNT]);
            // A record may start in the middle of a line.
            let record = record_offsets[token];
            prefetch_into_l1(&cache[record / VECTOR_BYTE_COUNT * VECTOR_BYTE_COUNT..record + record_byte_count]);
        }
    }
}
