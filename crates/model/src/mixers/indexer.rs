//! Every rank needs every row's selection of tokens, but only one rank computes it. A sum to which the others contribute
//! zeros distributes it.

use std::cmp::Reverse;

use caldera_collective::CollectiveError;
use caldera_kernels::{TokenSelections, TokenSequence, compute_checksum};
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

/// Two positions share one value of the all-reduce. No context is longer than 2^24 tokens.
const POSITION_BIT_COUNT: u32 = 24;
/// Up to this many consecutive rows of a sequence go to one rank, which reads their keys from memory once.
const MAX_RUN_ROW_COUNT: usize = 16;
/// Runs are shortened until each rank gets about this many.
const RUNS_PER_RANK: usize = 4;

pub struct Indexer {
    pub selections: TokenSelections,
    /// The rows that need a selection, and those of them that this rank selects for. Both ascend.
    sparse_rows: Vec<u32>,
    pub own_rows: Vec<u32>,
    /// For each row, the queries of all heads.
    pub queries: Vec<f32>,
    /// Empty unless the ranks have yet to exchange their selections. The last is the total of the rows' checksums.
    sums: Vec<i64>,
    row_sum_count: usize,
}

impl Indexer {
    pub fn new(selections: TokenSelections, query_value_count: usize) -> Self {
        Self {
            sparse_rows: Vec::new(),
            own_rows: Vec::new(),
            queries: vec![0.0; query_value_count],
            sums: Vec::new(),
            row_sum_count: selections.get_top_k().div_ceil(2),
            selections,
        }
    }

    /// Returns this rank's terms of the exchange, while one is due.
    pub fn get_sums(&mut self) -> Option<&mut [i64]> {
        Some(&mut self.sums[..]).filter(|sums| !sums.is_empty())
    }

    /// Gives each run of rows, the most expensive first, to the rank with the least work. All ranks get the same result.
    /// `readers` has, for each sequence, the ranks that may read its KV.
    pub fn assign_rows(
        &mut self,
        sequences: &[TokenSequence],
        readers: impl Iterator<Item = NodeSet> + Clone,
        own_rank: NodeId,
    ) {
        let list_rows = |sequence: &TokenSequence| -> Vec<(u32, usize)> {
            let rows = sequence.query_rows.clone().map(|row| (row as u32, sequence.get_position(row)));
            rows.filter(|&(_, position)| self.selections.is_sparse(position)).collect()
        };
        let sequence_rows: Vec<_> = sequences.iter().map(list_rows).collect();
        self.sparse_rows = sequence_rows.iter().flatten().map(|&(row, _)| row).collect();
        let rank_count = readers.clone().map(NodeSet::len).max().unwrap_or(1);
        let run_length = (self.sparse_rows.len() / (RUNS_PER_RANK * rank_count)).clamp(1, MAX_RUN_ROW_COUNT);
        let count_scores = |run: &[(u32, usize)]| run.iter().map(|&(_, position)| position + 1).sum::<usize>();
        let mut runs = Vec::new();
        for (rows, readers) in sequence_rows.iter().zip(readers) {
            runs.extend(rows.chunks(run_length).map(|run| (run, readers)));
        }
        runs.sort_by_cached_key(|(run, _)| Reverse(count_scores(run)));
        let mut score_counts = [0; MAX_RANK_COUNT];
        self.own_rows.clear();
        self.sums.clear();
        for (run, readers) in runs {
            // Of equal ranks the last wins, because the leader also runs the scheduler.
            let rank =
                readers.iter().min_by_key(|&rank| (score_counts[rank], Reverse(rank))).expect("a rank has the KV");
            score_counts[rank] += count_scores(run);
            self.own_rows.extend(run.iter().filter(|_| rank == own_rank).map(|&(row, _)| row));
        }
        self.own_rows.sort_unstable();
    }

    fn sum_checksums(&self, rows: &[u32]) -> i64 {
        let selections = rows.iter().map(|&row| self.selections.get_row(row as usize));
        selections.map(|positions| i64::from(compute_checksum(bytemuck::cast_slice(positions)))).sum()
    }

    /// Fills `sums` with this rank's selections, and with zeros for the other sparse rows.
    pub fn encode_selections(&mut self) {
        self.sums.clear();
        self.sums.resize(self.sparse_rows.len() * self.row_sum_count, 0);
        let rows = self.sparse_rows.iter().zip(self.sums.chunks_exact_mut(self.row_sum_count));
        for (&row, sums) in rows.filter(|(row, _)| self.own_rows.binary_search(row).is_ok()) {
            for (sum, pair) in sums.iter_mut().zip(self.selections.get_row(row as usize).chunks(2)) {
                *sum = i64::from(pair[0]) | i64::from(pair[pair.len() - 1]) << POSITION_BIT_COUNT;
            }
        }
        if !self.sums.is_empty() {
            self.sums.push(self.sum_checksums(&self.own_rows));
        }
    }

    /// Takes the selections of all sparse rows from the reduced `sums`.
    pub fn decode_selections(&mut self) -> Result<(), CollectiveError> {
        let expected_total = self.sums.pop();
        for (&row, sums) in self.sparse_rows.iter().zip(self.sums.chunks_exact(self.row_sum_count)) {
            for (pair, sum) in self.selections.get_row_mut(row as usize).chunks_mut(2).zip(sums) {
                pair[pair.len() - 1] = (sum >> POSITION_BIT_COUNT) as u32;
                pair[0] = (sum & ((1 << POSITION_BIT_COUNT) - 1)) as u32;
            }
        }
        self.sums.clear();
        let is_intact = expected_total == Some(self.sum_checksums(&self.sparse_rows));
        is_intact.then_some(()).ok_or(CollectiveError::ChecksumMismatch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexer of one of two ranks, which has encoded the selection of `own_row`.
    fn create_indexer(own_row: u32) -> Indexer {
        let mut indexer = Indexer {
            selections: TokenSelections::new(4),
            sparse_rows: vec![0, 1],
            own_rows: vec![own_row],
            queries: Vec::new(),
            sums: Vec::new(),
            row_sum_count: 2,
        };
        indexer.selections.get_row_mut(own_row as usize).copy_from_slice(&[own_row, 5, 70, 9000]);
        indexer.encode_selections();
        indexer
    }

    #[test]
    fn each_bit_of_the_exchanged_selections_is_checked() {
        let exchange_selections = |index: usize, flipped_bits: i64| {
            let mut indexer = create_indexer(0);
            indexer.sums.iter_mut().zip(create_indexer(1).sums).for_each(|(sum, term)| *sum += term);
            indexer.sums[index] ^= flipped_bits;
            indexer.decode_selections().map(|()| [0, 1].map(|row| indexer.selections.get_row(row).to_vec()))
        };
        let intact = Ok([vec![0, 5, 70, 9000], vec![1, 5, 70, 9000]]);
        assert_eq!(exchange_selections(0, 0), intact);
        for (index, bit) in (0..5).flat_map(|index| (0..i64::BITS).map(move |bit| (index, bit))) {
            let is_unused = index < 4 && bit >= POSITION_BIT_COUNT + u32::BITS;
            let expected = if is_unused { &intact } else { &Err(CollectiveError::ChecksumMismatch) };
            assert_eq!(&exchange_selections(index, 1 << bit), expected, "sum {index}, bit {bit}");
        }
    }
}
