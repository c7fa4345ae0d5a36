//! What all kinds of attention share: which query heads this rank computes for which rows, and the row-parallel output
//! projection.

use std::ops::Range;

use caldera_checkpoint::{ModelConfig, Tensor};
use caldera_kernels::{
    Activations, BLOCK_WIDTH, HeadLayout, HeadSource, Matrix, Projection, ReducedProjection, TokenSequence,
};
use caldera_system::ThreadPool;

use crate::layers::{ALL_PANELS, LayerContext, StageOutput};
use crate::weights::WeightSink;
use crate::{ModelShard, RankShare, Segment};

/// Splits the tensors of one layer by head.
pub struct HeadSplit<'a> {
    pub config: &'a ModelConfig,
    pub share: &'a RankShare,
    /// `LayerTensors::output`.
    pub output: &'a Tensor,
}

pub fn get_head_channels(heads: &Range<usize>, head_size: usize) -> Range<usize> {
    heads.start * head_size..heads.end * head_size
}

impl HeadSplit<'_> {
    fn list_group_channels(&self, head_size: usize) -> impl Iterator<Item = Range<usize>> {
        let first_head = self.share.stored_heads.start;
        let groups = self.share.head_groups.iter();
        groups.map(move |heads| get_head_channels(&(first_head + heads.start..first_head + heads.end), head_size))
    }

    /// Adds the rows of `query` for each of `RankShare::head_groups`.
    pub fn add_queries<S: WeightSink>(&self, sink: &mut S, query: &Tensor) -> Vec<S::Matrix> {
        self.add_head_rows(sink, query, self.config.head_size)
    }

    /// Like `add_queries`, for heads of `head_size` rows.
    pub fn add_head_rows<S: WeightSink>(&self, sink: &mut S, tensor: &Tensor, head_size: usize) -> Vec<S::Matrix> {
        self.list_group_channels(head_size).map(|channels| sink.add_outputs(tensor, channels)).collect()
    }

    /// Adds the columns of `output` for each of `RankShare::head_groups`. Each head's inputs are zero-padded to a multiple
    /// of 32.
    pub fn add_output_projections<S: WeightSink>(&self, sink: &mut S) -> Vec<S::Matrix> {
        self.add_head_columns(sink, self.config.value_size)
    }

    /// Like `add_output_projections`, for heads of `value_size` columns.
    pub fn add_head_columns<S: WeightSink>(&self, sink: &mut S, value_size: usize) -> Vec<S::Matrix> {
        self.list_group_channels(value_size)
            .map(|channels| sink.add_inputs(self.output, channels, value_size))
            .collect()
    }
}

/// The rows for which this rank computes one head group.
#[derive(Default)]
pub struct HeadGroupRows {
    /// The index of each row in the stage's input and in its output.
    pub rows: Vec<u32>,
    output_rows: Vec<u32>,
    multipliers: Vec<f32>,
}

pub struct HeadGroups {
    /// One for each of `RankShare::head_groups`.
    pub groups: Vec<HeadGroupRows>,
    /// The result of attention. Each stored head has `slice_width` columns.
    pub attended: Activations,
    slice_width: usize,
}

/// Activation blocks never cross a head, so each head is padded to whole blocks.
pub fn get_padded_size(head_size: usize) -> usize {
    head_size.next_multiple_of(BLOCK_WIDTH)
}

impl HeadGroups {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        Self::with_value_size(shard, row_capacity, shard.config.value_size)
    }

    pub fn with_value_size(shard: &ModelShard, row_capacity: usize, value_size: usize) -> Self {
        let slice_width = get_padded_size(value_size);
        let width = shard.share.stored_heads.len() * slice_width;
        Self {
            slice_width,
            groups: shard.share.head_groups.iter().map(|_| HeadGroupRows::default()).collect(),
            attended: Activations::new(row_capacity, width, shard.get_activation_forms()),
        }
    }

    /// Assigns the rows of `segments` to the groups, and returns what this rank computes for each segment.
    pub fn plan_rows(&mut self, shard: &ModelShard, segments: &[Segment], is_output_only: bool) -> Vec<TokenSequence> {
        for group in &mut self.groups {
            group.rows.clear();
            group.output_rows.clear();
        }
        let (mut sequences, mut first_row, mut first_output_row) = (Vec::with_capacity(segments.len()), 0, 0);
        for segment in segments {
            let rows = first_row..first_row + segment.token_ids.len();
            let query_rows = if is_output_only { rows.end - segment.output_row_count..rows.end } else { rows.clone() };
            let query_heads =
                if query_rows.is_empty() { 0..0 } else { shard.share.get_query_heads(segment.attention_split) };
            for (group, heads) in self.groups.iter_mut().zip(&shard.share.head_groups) {
                if query_heads.contains(&heads.start) {
                    group.rows.extend(query_rows.clone().map(|row| row as u32));
                    group.output_rows.extend((0..query_rows.len()).map(|row| (first_output_row + row) as u32));
                }
            }
            (first_row, first_output_row) = (rows.end, first_output_row + query_rows.len());
            let (pages, first_position) = (segment.pages.to_vec(), segment.first_position);
            sequences.push(TokenSequence { pages, first_position, rows, query_rows, query_heads });
        }
        sequences
    }

    /// The queries of the stored heads fill the first columns of the output.
    pub fn list_query_jobs<'a>(&'a self, shard: &ModelShard, queries: &'a [Matrix]) -> Vec<Projection<'a>> {
        self.list_head_jobs(shard, queries, shard.config.head_size, 0)
    }

    /// The stored heads, each with `head_size` outputs of the matrix of its group, start at `first_column` of the output.
    pub fn list_head_jobs<'a>(
        &'a self,
        shard: &ModelShard,
        matrices: &'a [Matrix],
        head_size: usize,
        first_column: usize,
    ) -> Vec<Projection<'a>> {
        let groups = self.groups.iter().zip(&shard.share.head_groups).zip(matrices);
        groups
            .map(|((group, heads), matrix)| Projection {
                matrix,
                rows: &group.rows,
                output_column: first_column + heads.start * head_size,
            })
            .collect()
    }

    pub fn list_output_jobs<'a>(&'a self, shard: &ModelShard, matrices: &'a [Matrix]) -> Vec<ReducedProjection<'a>> {
        let slice_width = self.slice_width;
        let groups = self.groups.iter().zip(&shard.share.head_groups).zip(matrices);
        groups
            .map(|((HeadGroupRows { rows, output_rows, multipliers }, heads), matrix)| ReducedProjection {
                matrix,
                slice_width,
                input_rows: rows,
                input_column: heads.start * slice_width,
                output_rows,
                multipliers,
            })
            .collect()
    }

    /// Fills `attended` from the stored heads of `source`.
    pub fn write_values(&mut self, shard: &ModelShard, pool: &ThreadPool, source: HeadSource) {
        for (group, heads) in self.groups.iter().zip(&shard.share.head_groups) {
            shard.kernels.write_heads(
                pool,
                source,
                (&group.rows, heads.clone()),
                HeadLayout::Columns,
                &mut self.attended,
            );
        }
    }

    pub fn project_output(
        &mut self,
        context: &LayerContext,
        matrices: &[Matrix],
        multipliers: &[f32],
        output: StageOutput,
    ) {
        for group in &mut self.groups {
            group.multipliers.clear();
            group.multipliers.extend(group.output_rows.iter().map(|&row| multipliers[row as usize]));
        }
        let jobs = self.list_output_jobs(context.shard, matrices);
        output.add_products(context, &self.attended, (jobs.len(), |index| jobs[index]), ALL_PANELS);
    }
}

/// Returns the position of each row of `sequences`.
pub fn list_positions(sequences: &[TokenSequence]) -> impl Iterator<Item = usize> {
    sequences.iter().flat_map(|sequence| sequence.first_position..sequence.first_position + sequence.rows.len())
}
