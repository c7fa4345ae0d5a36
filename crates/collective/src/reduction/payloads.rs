//! The arithmetic of one reduction. Only packed sums pass between threads: the kernel packs each stripe, and a task adds
//! the received operands to one packed stripe. A part is a packed sum, followed by its checksum if the shape has one.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use arrayvec::ArrayVec;
use caldera_system::{MAX_RANK_COUNT, prefetch_bytes, split_evenly};
use crossbeam_utils::CachePadded;

use super::packed_sum::{PackedSum, PackedSumHeader};
use super::packing::{BLOCK_VALUE_COUNT, MAX_BLOCK_BYTE_COUNT, PackedReader, Packer};
use super::{SumConsumer, SumShape, SumTarget, Tile};
use crate::bytes::{SLACK_BYTE_COUNT, read_array, reserve_bytes};
use crate::error::LinkError;
use crate::pipeline::{Inboxes, PartEnds, Payloads, Published, Task, TaskResult};
use crate::schedule::{PartialId, RankPlan, Sum};

/// Sums pass through a stack buffer of this many blocks.
const BUFFER_BLOCK_COUNT: usize = 32;
pub(super) const CHECKSUM_BYTE_COUNT: usize = size_of::<i64>();
/// While a link's thread copies one piece from another core, it prefetches this much of a later one.
const PREFETCHED_PIECE_BYTE_COUNT: usize = 2 << 10;
/// The inputs and the output of a larger tile would not stay in the L2 cache.
const MAX_PREFETCHED_BLOCK_COUNT: usize = 1024;
const PREFETCHED_PIECE_COUNT: usize = 8;

/// The packed sums of one stripe: one part for each bucket in stage 0, and one for each sum of the round in a later stage.
/// A part that has any panels consists of its checksum, the widths and the blocks.
#[derive(Default)]
#[repr(C)]
struct PackedStripe {
    bytes: Vec<u8>,
    part_ends: PartEnds,
}

#[derive(Default)]
pub(crate) struct Piece {
    stripe: Published<PackedStripe>,
    /// The last generation in which a thread began to write `stripe`.
    claimed_generation: AtomicU64,
}

pub(crate) struct SumPayloads<'a> {
    pub(crate) plan: &'a RankPlan,
    pub(crate) shape: &'a SumShape,
    pub(crate) range_count: usize,
    pub(crate) stripe_count: usize,
    pub(crate) packer: Packer,
    /// Indexed by `stage * stripe_count + stripe_index`.
    pub(crate) pieces: &'a [Piece],
    pub(crate) generation: u64,
    pub(crate) target: SumTarget<'a>,
}

pub(super) type Readers<'a> = ArrayVec<PackedReader<'a>, MAX_RANK_COUNT>;

pub(super) fn read_checksum(bytes: &[u8], offset: usize) -> i64 {
    i64::from_le_bytes(read_array(bytes, offset))
}

/// Splits `tile` into tiles of at most `BUFFER_BLOCK_COUNT` blocks, in the order of its blocks.
fn split_tile(Tile { rows, panels }: Tile) -> impl Iterator<Item = Tile> {
    let split_range = |range: Range<usize>, length: usize| {
        range.clone().step_by(length).map(move |start| start..range.end.min(start + length))
    };
    split_range(panels, (BUFFER_BLOCK_COUNT / rows.len().max(1)).max(1)).flat_map(move |panels| {
        split_range(rows.clone(), BUFFER_BLOCK_COUNT).map(move |rows| Tile { rows, panels: panels.clone() })
    })
}

impl<'a> SumPayloads<'a> {
    /// Returns the blocks of `bucket` in `range`.
    pub(super) fn get_bucket_tile(&self, range: usize, bucket: usize) -> Tile {
        let (panel_count, bucket_count) = (self.shape.get_panel_count(), self.plan.bucket_count);
        if let Some(&[start, end]) = self.shape.row_bounds.get(bucket..bucket + 2) {
            if self.shape.is_row_major {
                let row_block_count = self.shape.get_row_block_count();
                return Tile { rows: 0..1, panels: start * row_block_count..end * row_block_count };
            }
            return Tile { rows: start..end, panels: split_evenly(panel_count, self.range_count, range) };
        }
        let panels = split_evenly(panel_count, self.range_count * bucket_count, range * bucket_count + bucket);
        Tile { rows: 0..self.shape.get_panel_height(), panels }
    }

    fn get_range(&self, stripe_index: usize) -> usize {
        ((stripe_index + 1) * self.range_count - 1) / self.stripe_count
    }

    /// Returns the stripes that contain `panels`.
    pub(super) fn find_stripes(&self, panels: &Range<usize>) -> Range<usize> {
        let find_stripe = |panel: usize| ((panel + 1) * self.stripe_count - 1) / self.shape.get_panel_count();
        if panels.is_empty() { 0..0 } else { find_stripe(panels.start)..find_stripe(panels.end - 1) + 1 }
    }

    /// Returns the part of `tile` in a stripe, or `None` if they share no panel.
    fn select_stripe(&self, Tile { rows, panels }: &Tile, stripe_index: usize) -> Option<Tile> {
        let stripe = split_evenly(self.shape.get_panel_count(), self.stripe_count, stripe_index);
        let panels = panels.start.max(stripe.start)..panels.end.min(stripe.end);
        (!panels.is_empty()).then(|| Tile { rows: rows.clone(), panels })
    }

    pub(super) fn find_stripe_part(
        &self,
        stage: usize,
        stripe_index: usize,
        part_index: usize,
    ) -> Option<(&'a [u8], usize)> {
        let stripe = self.pieces[stage * self.stripe_count + stripe_index].stripe.get_value(self.generation)?;
        Some(stripe.part_ends.select_part(&stripe.bytes, part_index))
    }

    /// Returns the stage and the index of the parts of stripes that form a sum of `round`, and that sum.
    fn locate_sum(&self, round: usize, sum_index: usize) -> (usize, usize, PartialId) {
        let sum = &self.plan.rounds[round].sums[sum_index];
        if sum.is_computed() { (round, sum_index, sum.partial) } else { (0, sum.partial.bucket, sum.partial) }
    }

    fn get_header(&self, range: usize, partial: PartialId) -> PackedSumHeader {
        let tile = self.get_bucket_tile(range, partial.bucket);
        let first_block = tile.panels.start * self.shape.get_panel_height() + tile.rows.start * tile.panels.len();
        let blocks = first_block..first_block + tile.get_block_count();
        PackedSumHeader { value_count: self.shape.get_value_count(), blocks, coverage: partial.coverage }
    }

    fn get_checksum_byte_count(&self) -> usize {
        usize::from(self.shape.has_checksum) * CHECKSUM_BYTE_COUNT
    }

    /// Publishes one part for each of `tiles`. `pack_part(part_index, tile, widths, output)` returns the size that it wrote
    /// to `output`, and the checksum. Panics if the stripe is already published in `stage`.
    fn publish_stripe(
        &self,
        (stage, stripe_index): (usize, usize),
        tiles: impl Iterator<Item = Option<Tile>>,
        mut pack_part: impl FnMut(usize, Tile, &mut [u8], &mut [u8]) -> (usize, i64),
    ) {
        let piece = &self.pieces[stage * self.stripe_count..][..self.stripe_count][stripe_index];
        let claimed_generation = piece.claimed_generation.swap(self.generation, Ordering::Relaxed);
        assert_ne!(claimed_generation, self.generation, "stripe {stripe_index} is written twice");
        let tiles: ArrayVec<_, MAX_RANK_COUNT> = tiles.collect();
        let get_max_byte_count =
            |tile: &Tile| CHECKSUM_BYTE_COUNT + tile.get_block_count() * (1 + MAX_BLOCK_BYTE_COUNT);
        let max_byte_count = tiles.iter().flatten().map(get_max_byte_count).sum::<usize>() + SLACK_BYTE_COUNT;
        let write_parts = |stripe: &mut PackedStripe| {
            reserve_bytes(&mut stripe.bytes, max_byte_count, 0);
            // Other threads poll the cache line of `stripe`, so it is written only at the end.
            let (bytes, mut part_ends, mut end) = (&mut stripe.bytes[..], PartEnds::default(), 0);
            for (part_index, tile) in tiles.into_iter().enumerate() {
                if let Some(tile) = tile {
                    let (prefix, output) = bytes[end..].split_at_mut(CHECKSUM_BYTE_COUNT + tile.get_block_count());
                    let (checksum_bytes, widths) = prefix.split_at_mut(CHECKSUM_BYTE_COUNT);
                    let (byte_count, checksum) = pack_part(part_index, tile, widths, output);
                    checksum_bytes.copy_from_slice(&checksum.to_le_bytes());
                    end += prefix.len() + byte_count;
                }
                part_ends.0[part_index] = end as u32;
            }
            stripe.part_ends = part_ends;
            Ok::<_, Infallible>(true)
        };
        // SAFETY: the claim above admits one call in this generation, and the pieces are borrowed anew for each generation.
        let Ok(_) = unsafe { piece.stripe.try_publish(self.generation, write_parts) };
    }

    /// See `StripeWriter::pack_stripe`.
    pub(super) fn pack_stripe(
        &self,
        stripe_index: usize,
        mut checksum: i64,
        pack_tile: impl Fn(Packer, &Tile, &mut [u8], &mut [u8]) -> usize,
    ) {
        let range = self.get_range(stripe_index);
        let get_tile = |bucket| self.select_stripe(&self.get_bucket_tile(range, bucket), stripe_index);
        self.publish_stripe((0, stripe_index), (0..self.plan.bucket_count).map(get_tile), |_, tile, widths, output| {
            (pack_tile(self.packer, &tile, widths, output), std::mem::take(&mut checksum))
        });
    }

    /// Returns readers of all operands of `sum` in `tile`, which is its part of a stripe, and the total of their checksums.
    /// That of a received operand counts in the first tile of its bucket. Panics if an operand is missing.
    fn create_readers<'r>(
        &'r self,
        inboxes: Inboxes<'r>,
        sum: &Sum,
        stripe_index: usize,
        tile: &Tile,
    ) -> (Readers<'r>, i64) {
        let range = self.get_range(stripe_index);
        let bucket_tile = self.get_bucket_tile(range, sum.partial.bucket);
        let skipped_panel_count = tile.panels.start - bucket_tile.panels.start;
        let (bytes, _) = self.find_stripe_part(0, stripe_index, sum.partial.bucket).expect("the stripe is packed");
        let (widths, blocks) = bytes[CHECKSUM_BYTE_COUNT..].split_at(tile.get_block_count());
        let operands = sum.operands.iter().map(|&operand| {
            let (padded_bytes, byte_count) = inboxes.find_part(range, operand).expect("the operand has arrived");
            (PackedSum { padded_bytes, block_count: bucket_tile.get_block_count() }, byte_count)
        });
        // The cache misses on the widths of all operands overlap.
        operands.clone().for_each(|(operand, _)| operand.prefetch_widths());
        let (mut readers, mut checksum) = (Readers::from_iter([PackedReader::new(widths, blocks, 0)]), 0_i64);
        for (operand, byte_count) in operands {
            readers.push(operand.create_reader(skipped_panel_count * tile.rows.len()));
            if self.shape.has_checksum && skipped_panel_count == 0 {
                checksum = checksum.wrapping_add(read_checksum(operand.padded_bytes, byte_count - CHECKSUM_BYTE_COUNT));
            }
        }
        (readers, checksum.wrapping_add(read_checksum(bytes, 0)))
    }

    /// Returns the part of a stripe in which this rank has already packed `sum` for a frame, if there is one.
    fn find_packed_part(&self, sum: &Sum, stripe_index: usize) -> Option<&'a [u8]> {
        self.plan.rounds.iter().enumerate().find_map(|(stage, round)| {
            let part_index = round.sums.iter().position(|other| other.partial == sum.partial && other.is_computed())?;
            Some(self.find_stripe_part(stage, stripe_index, part_index)?.0)
        })
    }

    /// Like `create_readers`, for one of `RankPlan::final_sums`. A sum that is already packed is not computed again.
    fn create_result_readers<'r>(
        &'r self,
        inboxes: Inboxes<'r>,
        sum: &Sum,
        stripe_index: usize,
        tile: &Tile,
    ) -> (Readers<'r>, i64) {
        if sum.is_computed()
            && let Some(bytes) = self.find_packed_part(sum, stripe_index)
        {
            let (widths, blocks) = bytes[CHECKSUM_BYTE_COUNT..].split_at(tile.get_block_count());
            return (Readers::from_iter([PackedReader::new(widths, blocks, 0)]), read_checksum(bytes, 0));
        }
        let (mut readers, mut checksum) = self.create_readers(inboxes, sum, stripe_index, tile);
        if !sum.includes_values {
            let (bytes, _) = self.find_stripe_part(0, stripe_index, sum.partial.bucket).expect("the stripe is packed");
            checksum = checksum.wrapping_sub(read_checksum(bytes, 0));
            readers.swap_remove(0);
        }
        (readers, checksum)
    }

    /// Prefetches `tile` of the operands of `sum` that have arrived since the last call, while `task` waits for the others.
    fn prefetch_operands(&self, inboxes: Inboxes, task: &mut Task, sum: &Sum, tile: &Tile) {
        let range = self.get_range(task.index);
        for (index, &operand) in sum.operands.iter().enumerate() {
            if task.seen_inputs >> index & 1 == 0
                && let Some((padded_bytes, _)) = inboxes.find_part(range, operand)
            {
                task.seen_inputs |= 1 << index;
                let bucket_tile = self.get_bucket_tile(range, sum.partial.bucket);
                PackedSum { padded_bytes, block_count: bucket_tile.get_block_count() }
                    .create_reader((tile.panels.start - bucket_tile.panels.start) * tile.rows.len())
                    .prefetch_blocks(tile.get_block_count().min(MAX_PREFETCHED_BLOCK_COUNT));
            }
        }
    }

    /// Passes the sums of `readers` to `visit`, for consecutive parts of `tile`.
    fn visit_sums(&self, tile: Tile, readers: &mut Readers, mut visit: impl FnMut(&Tile, &[i64])) {
        let mut buffer = CachePadded::new([0; BUFFER_BLOCK_COUNT * BLOCK_VALUE_COUNT]);
        for tile in split_tile(tile) {
            let sums = &mut buffer[..tile.get_block_count() * BLOCK_VALUE_COUNT];
            self.packer.sum_values(sums, false, readers);
            visit(&tile, sums);
        }
    }
}

impl Payloads for SumPayloads<'_> {
    fn get_task_count(&self, stage: usize) -> usize {
        let is_in_place = matches!(self.target, SumTarget::Values(_)) && stage == self.plan.rounds.len();
        if is_in_place { self.count_in_place_tasks() } else { self.stripe_count }
    }

    fn prefetch_output(&self, stripe_index: usize) {
        let SumTarget::Consumer(consumer) = self.target else { return };
        let get_tile = |sum: &Sum| self.get_bucket_tile(self.get_range(stripe_index), sum.partial.bucket);
        let tiles = self.plan.final_sums.iter().filter_map(|sum| self.select_stripe(&get_tile(sum), stripe_index));
        tiles
            .filter(|tile| tile.get_block_count() <= MAX_PREFETCHED_BLOCK_COUNT)
            .for_each(|tile| (consumer.prefetch_tile)(&tile));
    }

    /// The term of a task of the last stage is its part of the reduced checksum, less the total of the consumed sums.
    unsafe fn try_run_task(&self, inboxes: Inboxes, task: &mut Task) -> TaskResult {
        let Task { stage, index: stripe_index, .. } = *task;
        let consumer = match self.target {
            _ if stage < self.plan.rounds.len() => None,
            SumTarget::Consumer(consumer) => Some(consumer),
            // SAFETY: the caller's guarantee, and only the packing of stripes reads the values.
            SumTarget::Values(values) => return Ok(unsafe { self.try_add_inputs(inboxes, task, values) }),
        };
        if self.find_stripe_part(0, stripe_index, 0).is_none() {
            return Ok(None);
        }
        let (range, round) = (self.get_range(stripe_index), self.plan.rounds.get(stage));
        let sums = round.map_or(&self.plan.final_sums, |round| &round.sums);
        let get_tile = |sum: &Sum| {
            let tile = (round.is_none() || sum.is_computed()).then(|| self.get_bucket_tile(range, sum.partial.bucket));
            self.select_stripe(&tile?, stripe_index)
        };
        let has_operands = |sum: &Sum| sum.operands.iter().all(|&operand| inboxes.find_part(range, operand).is_some());
        if let Some((sum, tile)) =
            sums.iter().filter(|sum| !has_operands(sum)).find_map(|sum| Some((sum, get_tile(sum)?)))
        {
            self.prefetch_operands(inboxes, task, sum, &tile);
            return Ok(None);
        }
        let Some(SumConsumer { consume_sums, .. }) = consumer else {
            self.publish_stripe((stage, stripe_index), sums.iter().map(get_tile), |index, tile, mut widths, output| {
                let (mut readers, checksum) = self.create_readers(inboxes, &sums[index], stripe_index, &tile);
                let mut byte_count = 0;
                self.visit_sums(tile, &mut readers, |tile, sums| {
                    let widths = widths.split_off_mut(..tile.get_block_count()).expect("each block has a width");
                    byte_count += self.packer.pack_values(sums, widths, &mut output[byte_count..]);
                });
                (byte_count, checksum)
            });
            return Ok(Some(0));
        };
        let mut total = 0_i64;
        for (sum, tile) in sums.iter().filter_map(|sum| Some((sum, get_tile(sum)?))) {
            let (mut readers, checksum) = self.create_result_readers(inboxes, sum, stripe_index, &tile);
            self.visit_sums(tile, &mut readers, |tile, sums| total = total.wrapping_sub(consume_sums(tile, sums)));
            total = total.wrapping_add(checksum);
        }
        Ok(Some(total))
    }

    fn is_part_ready(&self, round: usize, range: usize, sum_index: usize) -> bool {
        let (stage, _, partial) = self.locate_sum(round, sum_index);
        let stripes = self.find_stripes(&self.get_bucket_tile(range, partial.bucket).panels);
        // The last stripe usually finishes last.
        stripes.rev().all(|stripe_index| self.find_stripe_part(stage, stripe_index, 0).is_some())
    }

    fn get_max_byte_count(&self, range: usize, partial: PartialId) -> usize {
        self.get_header(range, partial).get_max_byte_count() + self.get_checksum_byte_count()
    }

    fn write_part(&self, round: usize, range: usize, sum_index: usize, output: &mut [u8]) -> usize {
        let (stage, part_index, partial) = self.locate_sum(round, sum_index);
        let (bucket_tile, mut checksum) = (self.get_bucket_tile(range, partial.bucket), 0_i64);
        let stripes = self.find_stripes(&bucket_tile.panels);
        let get_bytes = |stripe_index| {
            let (bytes, byte_count) =
                self.find_stripe_part(stage, stripe_index, part_index).expect("the part is ready");
            &bytes[..byte_count]
        };
        let prefetch_piece = |bytes: &[u8]| prefetch_bytes(&bytes[..bytes.len().min(PREFETCHED_PIECE_BYTE_COUNT)]);
        let mut later_pieces = stripes.clone().map(get_bytes);
        later_pieces.by_ref().take(PREFETCHED_PIECE_COUNT).for_each(prefetch_piece);
        let sum_byte_count = self.get_header(range, partial).write_sum(output, |mut widths, output| {
            stripes.fold(0, |offset, stripe_index| {
                later_pieces.next().into_iter().for_each(prefetch_piece);
                let Some(tile) = self.select_stripe(&bucket_tile, stripe_index) else { return offset };
                let (bytes, block_count) = (get_bytes(stripe_index), tile.get_block_count());
                let (piece_widths, blocks) = bytes[CHECKSUM_BYTE_COUNT..].split_at(block_count);
                checksum = checksum.wrapping_add(read_checksum(bytes, 0));
                widths
                    .split_off_mut(..block_count)
                    .expect("the stripes partition the bucket")
                    .copy_from_slice(piece_widths);
                output[offset..][..blocks.len()].copy_from_slice(blocks);
                offset + blocks.len()
            })
        });
        let checksum_bytes = &checksum.to_le_bytes()[..self.get_checksum_byte_count()];
        output[sum_byte_count..][..checksum_bytes.len()].copy_from_slice(checksum_bytes);
        sum_byte_count + checksum_bytes.len()
    }

    fn validate_part(&self, range: usize, partial: PartialId, bytes: &[u8]) -> Result<usize, LinkError> {
        let sum_bytes = &bytes[..bytes.len().saturating_sub(self.get_checksum_byte_count())];
        Ok(self.get_header(range, partial).validate_sum(sum_bytes)? + self.get_checksum_byte_count())
    }
}
