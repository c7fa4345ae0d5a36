//! The rows of a batch.

use std::ops::Range;
use std::sync::Arc;

use caldera_kernels::StatePages;
use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

/// Which ranks compute the attention of a segment. The choice never changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttentionSplit {
    /// Each rank computes the query heads that it owns.
    #[default]
    Heads,
    /// In each `ReplicaSet`, these ranks split the query heads evenly. They are all of the set, or else full replicas:
    /// all but up to `max_absent_count`, those of a subgroup, or exactly one. The other ranks only store the new KV.
    Nodes(NodeSet),
}

impl AttentionSplit {
    /// Returns those of `nodes` that read the segment's KV.
    pub fn select_nodes(self, nodes: NodeSet) -> NodeSet {
        match self {
            Self::Heads => nodes,
            Self::Nodes(selected_nodes) => selected_nodes & nodes,
        }
    }
}

/// The output of an image encoder, which replaces the embeddings of consecutive positions.
#[derive(Clone, Serialize, Deserialize)]
pub struct ImageRows {
    pub first_position: usize,
    /// One row of the hidden size for each position.
    pub values: Arc<[f32]>,
}

/// Consecutive positions of one sequence.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub token_ids: &'a [u32],
    /// Their rows outside the segment are ignored.
    pub image_rows: &'a [ImageRows],
    pub first_position: usize,
    /// Covers every position up to the end of the segment.
    pub pages: &'a [u32],
    /// The pages of recurrent state. `None` stands for `StatePages::for_only_sequence`.
    pub state_pages: Option<StatePages>,
    pub attention_split: AttentionSplit,
    /// This many rows at the end of the segment get a final hidden state and logits.
    pub output_row_count: usize,
}

impl Segment<'_> {
    pub(crate) fn get_state_pages(&self) -> StatePages {
        let positions = self.first_position..self.first_position + self.token_ids.len();
        self.state_pages.unwrap_or_else(|| StatePages::for_only_sequence(positions))
    }
}

/// A copy of the segments that cover some rows of a batch. It outlives the step that planned them.
#[derive(Default)]
pub(super) struct SegmentList {
    pub token_ids: Vec<u32>,
    /// The rows that get a final hidden state, in ascending order.
    pub output_rows: Vec<usize>,
    pages: Vec<u32>,
    image_rows: Vec<ImageRows>,
    entries: Vec<SegmentEntry>,
}

struct SegmentEntry {
    rows: Range<usize>,
    pages: Range<usize>,
    state_pages: StatePages,
    image_rows: Range<usize>,
    first_position: usize,
    attention_split: AttentionSplit,
    output_row_count: usize,
}

impl SegmentList {
    /// Replaces the list with the parts of `segments` that lie in `rows` of their batch.
    pub fn copy_rows(&mut self, segments: &[Segment], rows: Range<usize>) {
        self.token_ids.clear();
        self.output_rows.clear();
        self.pages.clear();
        self.image_rows.clear();
        self.entries.clear();
        let mut first_row = 0;
        for segment in segments {
            let row_count = segment.token_ids.len();
            let [start, end] = [rows.start, rows.end].map(|row| row.saturating_sub(first_row).min(row_count));
            first_row += row_count;
            if start == end {
                continue;
            }
            let output_row_count = end.saturating_sub(start.max(row_count - segment.output_row_count));
            self.token_ids.extend_from_slice(&segment.token_ids[start..end]);
            self.pages.extend_from_slice(segment.pages);
            self.image_rows.extend_from_slice(segment.image_rows);
            let (end_row, end_page) = (self.token_ids.len(), self.pages.len());
            self.output_rows.extend(end_row - output_row_count..end_row);
            self.entries.push(SegmentEntry {
                rows: end_row - (end - start)..end_row,
                pages: end_page - segment.pages.len()..end_page,
                image_rows: self.image_rows.len() - segment.image_rows.len()..self.image_rows.len(),
                state_pages: segment
                    .get_state_pages()
                    .skip_positions(segment.first_position..segment.first_position + start),
                first_position: segment.first_position + start,
                attention_split: segment.attention_split,
                output_row_count,
            });
        }
    }

    /// Returns the values that replace the embedding of `row`, if it is an image row.
    pub fn find_image_row(&self, row: usize, hidden_size: usize) -> Option<&[f32]> {
        let entry = &self.entries[self.entries.partition_point(|entry| entry.rows.end <= row)];
        let position = entry.first_position + row - entry.rows.start;
        self.image_rows[entry.image_rows.clone()]
            .iter()
            .find_map(|image| image.values.chunks_exact(hidden_size).nth(position.checked_sub(image.first_position)?))
    }

    pub fn list_segments(&self) -> Vec<Segment<'_>> {
        let create_segment = |entry: &SegmentEntry| Segment {
            token_ids: &self.token_ids[entry.rows.clone()],
            image_rows: &self.image_rows[entry.image_rows.clone()],
            first_position: entry.first_position,
            pages: &self.pages[entry.pages.clone()],
            state_pages: Some(entry.state_pages),
            attention_split: entry.attention_split,
            output_row_count: entry.output_row_count,
        };
        self.entries.iter().map(create_segment).collect()
    }
}
