//! Has the ranks encode the images of the prompts that chunks compute next. Each rank takes one whole tile at a time, in steps
//! that spend the time credit of chunks. The leader keeps the rows until a chunk has computed them, and any that a fault loses
//! are encoded again with the same bits. See journal/image-scheduling.md.

use std::collections::BTreeMap;
use std::ops::Range;

use caldera_model::ImageRows;
use caldera_system::{NodeId, NodeSet};
use caldera_vision::{Attachment, Tile, TileDigest};

use super::sequence::Sequence;
use super::time_share::TimeShare;
use super::workload::Workload;
use crate::api::CacheScope;
use crate::protocol::{EncoderPlan, MAX_CHUNK_ROW_COUNT, TileRows};

/// Ranks that would otherwise idle encode this far ahead of a prompt's computed tokens, which bounds the leader's memory.
const LOOKAHEAD_ROW_COUNT: usize = 2 * MAX_CHUNK_ROW_COUNT;
/// The duration of a step while no request has a slot. A new request waits for its end.
const IDLE_STEP_NS: f64 = 100e6;
/// Beside decode, a step waits for this much credit, so that it has several tasks for each thread.
const MIN_STEP_NS: f64 = 20e6;

/// The encoded attachments of a sequence that still have rows to compute, by their index.
pub type EncodedTiles = BTreeMap<usize, TileRows>;

/// Equal tiles, such as the blank ones of a page, are encoded once. The time that this saves must not cross cache scopes.
type TileKey = (CacheScope, TileDigest);

impl Sequence {
    /// Returns the number of pending tokens through the last image row. Only chunks may compute them.
    pub fn count_pending_image_rows(&self) -> usize {
        self.generation
            .attachments
            .last()
            .map_or(0, |last| last.get_positions().end.saturating_sub(self.computed_count))
    }

    /// Returns the indexes of the attachments in the next `row_count` rows.
    fn find_next_attachments(&self, row_count: usize) -> Range<usize> {
        Attachment::find_overlapping(&self.generation.attachments, self.computed_count..self.computed_count + row_count)
    }

    fn list_missing_tiles(&self, row_count: usize) -> impl Iterator<Item = (usize, TileKey, &Tile)> {
        let indexes = self.find_next_attachments(row_count).filter(|index| !self.encoded_tiles.contains_key(index));
        indexes.map(|index| {
            let tile = &self.generation.attachments[index].tile;
            (index, (self.generation.cache_scope, tile.digest), tile)
        })
    }

    /// Returns whether its next chunk could include a tile that is not encoded.
    pub fn needs_encoding(&self) -> bool {
        self.list_missing_tiles(MAX_CHUNK_ROW_COUNT).next().is_some()
    }

    /// Returns the images of the next `row_count` rows. Panics if one is not encoded.
    pub fn list_image_rows(&self, row_count: usize) -> Vec<ImageRows> {
        let create_rows = |index: usize| ImageRows {
            first_position: self.generation.attachments[index].get_positions().start,
            values: self.encoded_tiles[&index].clone(),
        };
        self.find_next_attachments(row_count).map(create_rows).collect()
    }

    /// Frees the rows that have KV, and all those of a sequence that waits.
    pub fn release_encoded_tiles(&mut self) {
        if !self.encoded_tiles.is_empty() {
            let indexes = if self.is_running() { self.find_next_attachments(LOOKAHEAD_ROW_COUNT) } else { 0..0 };
            self.encoded_tiles.retain(|index, _| indexes.contains(index));
        }
    }
}

#[derive(Default)]
pub struct ImagePlanner {
    /// The unfinished tile of each rank that has one.
    jobs: BTreeMap<NodeId, (TileKey, Tile)>,
}

impl ImagePlanner {
    /// Forgets the jobs that no sequence needs or whose rank is no participant. If there are any, returns a plan that makes
    /// the ranks discard their pixels. It is for a step that encodes nothing, and the other jobs stay.
    pub fn release_jobs(&mut self, workload: &Workload, participants: NodeSet) -> Option<EncoderPlan> {
        let is_needed = |key: &TileKey| {
            let sequences = workload.sequences.iter().filter(|sequence| sequence.is_running());
            sequences.flat_map(|sequence| sequence.list_missing_tiles(LOOKAHEAD_ROW_COUNT)).any(|tile| tile.1 == *key)
        };
        let job_count = self.jobs.len();
        self.jobs.retain(|&node, (key, _)| participants.contains(node) && is_needed(key));
        (self.jobs.len() < job_count).then(|| self.create_plan(0))
    }

    fn create_plan(&self, max_duration_ns: u64) -> EncoderPlan {
        EncoderPlan {
            tiles: self.jobs.iter().map(|(&node, (_, tile))| (node, tile.clone())).collect(),
            max_duration_ns,
        }
    }

    /// Returns a step for the prompts at `indexes`, which are in the order of service, if it is their turn.
    pub fn plan_step(
        &mut self,
        workload: &Workload,
        indexes: &[usize],
        participants: NodeSet,
        time_share: &mut TimeShare,
    ) -> Option<EncoderPlan> {
        let duration_ns = if workload.has_batch() {
            let max_pause_ns =
                time_share.get_last_decode().map_or(IDLE_STEP_NS, |decode| decode.get_planned_pause_ns());
            let credit_ns = time_share.limit_chunk_credit(max_pause_ns);
            Some(credit_ns).filter(|_| time_share.can_pause_batch() && credit_ns >= MIN_STEP_NS.min(max_pause_ns))?
        } else {
            time_share.clear_chunk_credit();
            IDLE_STEP_NS
        };
        for (_, key, tile) in
            indexes.iter().flat_map(|&index| workload.sequences[index].list_missing_tiles(LOOKAHEAD_ROW_COUNT))
        {
            let Some(node) = participants.iter().find(|node| !self.jobs.contains_key(node)) else { break };
            if self.jobs.values().all(|(other_key, _)| *other_key != key) {
                self.jobs.insert(node, (key, tile.clone()));
            }
        }
        Some(self.create_plan(duration_ns as u64))
    }

    /// Gives the rows of each finished tile to every running sequence that lacks them.
    pub fn complete_step(&mut self, workload: &mut Workload, finished_tiles: Vec<(NodeId, TileRows)>) {
        for (node, rows) in finished_tiles {
            let Some((key, _)) = self.jobs.remove(&node) else { continue };
            workload.statistics.encoded_tile_total += 1;
            for sequence in workload.sequences.iter_mut().filter(|sequence| sequence.is_running()) {
                let missing_tiles = sequence.list_missing_tiles(LOOKAHEAD_ROW_COUNT).filter(|tile| tile.1 == key);
                let entries = Vec::from_iter(missing_tiles.map(|(index, ..)| (index, rows.clone())));
                sequence.encoded_tiles.extend(entries);
            }
        }
    }
}
