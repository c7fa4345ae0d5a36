//! The routed experts of two micro-batches, such that one read of an expert serves the rows of both.
//!
//! The first micro-batch is routed while the second one's reduction is still on the wire. Until that arrives, the first
//! runs the experts that the second is least likely to select. Its remaining experts then serve both, and the experts of
//! the second alone run while the first one's reduction is on the wire. See journal/micro-batches.md.

use std::ops::Range;

use caldera_kernels::Activations;
use caldera_system::AlignedBuffer;
use crossbeam_utils::CachePadded;

use super::{ExpertPair, Experts, LayerContext, StageInput, StageOutput};
use crate::ModelShard;

/// The first micro-batch checks for the second after each such fraction of its pairs.
const EARLY_RUN_COUNT: usize = 10;
/// The selection counts of a layer are halved when one reaches this, so that they follow the traffic.
const MAX_SELECTION_COUNT: u32 = 1 << 12;

pub struct JointExperts {
    experts: Experts,
    /// For each micro-batch, its rows in the buffers below, and whether they are those of the current layer.
    rows: [Range<usize>; 2],
    is_routed: [bool; 2],
    pub(crate) input: Activations,
    /// The pairs of both micro-batches that have still to be computed, and those of the current run.
    pending_pairs: Vec<ExpertPair>,
    run_pairs: Vec<ExpertPair>,
    /// Zero except between `project_down` and `take_sums`.
    pub(crate) sums: AlignedBuffer<i64>,
    overflow_counts: Vec<i64>,
    /// The checksum of the contributions to `sums`, less that of the sums that `take_sums` has moved.
    checksum: Option<i64>,
    /// For each thread, its last result of `Kernels::move_sums`.
    moved_checksums: Vec<CachePadded<[i64; 2]>>,
    has_sums: [bool; 2],
    /// By layer and expert. They only order the work, so they may differ between ranks.
    selection_counts: Vec<Vec<u32>>,
    /// For each expert, whether the current run computes it.
    is_in_run: Vec<bool>,
}

impl JointExperts {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let ModelShard { config, weights, numerics, .. } = shard;
        let expert_count = config.experts.as_ref().map_or(0, |experts| experts.expert_count);
        let forms = numerics.precision.extend_forms(weights.input_forms.mlp);
        Self {
            experts: Experts::new(shard, row_capacity),
            rows: [0..0, 0..0],
            is_routed: [false; 2],
            input: Activations::new(row_capacity, config.hidden_size, forms),
            pending_pairs: Vec::new(),
            run_pairs: Vec::new(),
            sums: AlignedBuffer::new(row_capacity * config.hidden_size),
            overflow_counts: vec![0; row_capacity],
            checksum: None,
            moved_checksums: Vec::new(),
            has_sums: [false; 2],
            selection_counts: vec![vec![0; expert_count]; config.layer_count],
            is_in_run: vec![false; expert_count],
        }
    }

    pub fn get_row_capacity(&self) -> usize {
        self.input.get_row_capacity()
    }

    /// The first micro-batch has at most `split_row` rows. Discards the state of an unfinished pass.
    pub fn begin_batch(&mut self, split_row: usize) {
        if std::mem::take(&mut self.has_sums).contains(&true) {
            self.sums.fill(0);
            self.overflow_counts.fill(0);
            self.checksum = None;
        }
        (self.rows, self.is_routed) = ([0..0, split_row..split_row], [false; 2]);
        self.pending_pairs.clear();
    }

    /// Takes the rows of micro-batch `index`, and the result of `Experts::list_pairs` for them.
    pub fn add_rows(&mut self, context: &LayerContext, index: usize, input: &StageInput, pairs: &[ExpertPair]) {
        let (first_row, row_count) = (self.rows[index].start, input.rows.len());
        (self.rows[index], self.is_routed[index]) = (first_row..first_row + row_count, true);
        context.shard.kernels.copy_rows(context.pool, &input.activations, 0..row_count, &mut self.input, first_row);
        self.pending_pairs.extend(pairs.iter().map(|&pair| ExpertPair { row: first_row as u32 + pair.row, ..pair }));
        context.record_part(|times| &mut times.mlp_ns);
    }

    /// Returns the buffer to which `add_rows` has copied the input of micro-batch `index`, and its first row there.
    pub fn get_input(&self, index: usize) -> (&Activations, usize) {
        (&self.input, self.rows[index].start)
    }

    /// Starts a run of experts that micro-batch `index` needs, for all routed rows. Returns whether it needs another.
    pub fn begin_run(&mut self, context: &LayerContext, layer_index: usize, index: usize) -> bool {
        let is_own = |pair: &&ExpertPair| self.rows[index].contains(&(pair.row as usize));
        let mut needed_experts: Vec<_> =
            self.pending_pairs.iter().filter(is_own).map(ExpertPair::get_expert_index).collect();
        let counts = &mut self.selection_counts[layer_index];
        if index == 0 && !self.is_routed[1] {
            let active_count = context.shard.config.experts.as_ref().map_or(1, |experts| experts.active_count);
            needed_experts.sort_unstable_by_key(|&expert_index| (counts[expert_index], expert_index));
            needed_experts.truncate((self.rows[0].len() * active_count).div_ceil(EARLY_RUN_COUNT));
        }
        self.is_in_run.fill(false);
        needed_experts.iter().for_each(|&expert_index| self.is_in_run[expert_index] = true);
        self.run_pairs.clear();
        self.run_pairs.extend(self.pending_pairs.extract_if(.., |pair| self.is_in_run[pair.get_expert_index()]));
        self.run_pairs.iter().for_each(|pair| counts[pair.get_expert_index()] += 1);
        if counts.iter().any(|&count| count >= MAX_SELECTION_COUNT) {
            counts.iter_mut().for_each(|count| *count /= 2);
        }
        self.experts.group_pairs(&self.run_pairs);
        self.pending_pairs.iter().any(|pair| is_own(&pair))
    }

    pub fn count_run_experts(&self) -> usize {
        self.is_in_run.iter().filter(|&&is_in_run| is_in_run).count()
    }

    /// Computes the channels of part `part_index` of `part_count`, which together cover the run.
    pub fn project_gated(&mut self, context: &LayerContext, layer_index: usize, part_index: usize, part_count: usize) {
        self.experts.project_gated(context, layer_index, &self.input, part_index, part_count);
    }

    /// Completes the run.
    pub fn project_down(&mut self, context: &LayerContext, layer_index: usize) {
        self.has_sums = self.is_routed;
        let output = StageOutput {
            first_row: 0,
            sums: &mut self.sums,
            overflow_counts: &mut self.overflow_counts,
            checksum: &mut self.checksum,
            runner: None,
        };
        self.experts.project_down(context, layer_index, output);
    }

    /// Moves the sums of micro-batch `index`, whose last run is complete, to `output`.
    pub fn take_sums(&mut self, context: &LayerContext, index: usize, mut output: StageOutput) {
        let (rows, hidden_size) = (self.rows[index].clone(), self.input.get_width());
        let sums = &mut self.sums[rows.start * hidden_size..rows.end * hidden_size];
        let part_length = sums.len().div_ceil(context.pool.get_thread_count()).next_multiple_of(32);
        self.moved_checksums.clear();
        self.moved_checksums.resize(context.pool.get_thread_count(), CachePadded::default());
        let parts = sums.chunks_mut(part_length).zip(output.sums.chunks_mut(part_length));
        let kernels = context.shard.kernels;
        context.pool.run_with(
            parts.zip(&mut self.moved_checksums).enumerate(),
            |_, (part_index, (part, checksums))| {
                let offset = part_index * part_length;
                **checksums = kernels.move_sums(part.0, part.1, [rows.start * hidden_size + offset, offset]);
            },
        );
        for (total, count) in output.overflow_counts.iter_mut().zip(&mut self.overflow_counts[rows]) {
            *total += std::mem::take(count);
        }
        (self.is_routed[index], self.has_sums[index]) = (false, false);
        let [source_checksum, target_checksum] =
            [0, 1].map(|side| self.moved_checksums.iter().fold(0, |total, terms| terms[side].wrapping_add(total)));
        self.checksum = Some(self.checksum.unwrap_or(0).wrapping_sub(source_checksum));
        output.add_checksum(target_checksum);
        // One kernel serves both micro-batches, so only their total is known. The last one also gets what remains of it,
        // and so detects an error in the sums of either.
        if !self.has_sums.contains(&true) {
            output.add_checksum(self.checksum.replace(0).unwrap_or(0));
        }
    }
}
