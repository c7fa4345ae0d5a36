//! The gated delta rule: each head keeps a square state instead of keys and values. `docs/numerics.md` specifies the
//! arithmetic, and journal/recurrent-state.md the design.
//!
//! The state at a position is an immutable snapshot at the last page boundary, plus a log of the inputs since that
//! boundary. A call replays the log, and then runs its own rows through the same recurrence. It writes only the log slots
//! of those rows and a new snapshot, so a repeated or discarded call leaves the earlier state valid.

mod cache;
mod entry;
#[allow(unsafe_code)]
mod execute;
#[allow(unsafe_code)]
mod scan;

use std::ops::Range;

pub use cache::{DeltaShape, StateCache, StateShape};
pub use execute::DeltaBatch;
use serde::{Deserialize, Serialize};

use super::PAGE_TOKEN_COUNT;

/// The state of a sequence within one page of positions, as pages of a `StateCache`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePair {
    /// The state before the page's first position. It is not read before position 64.
    pub snapshot: u32,
    pub log: u32,
}

/// The state pages of consecutive rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePages {
    /// Holds the state at the first row. Its log gets the rows up to the next boundary.
    pub source: StatePair,
    /// If the rows reach a page boundary, it gets the state after the last row. It may equal `source`.
    pub target: StatePair,
}

impl StatePages {
    /// The state pages that `for_only_sequence` uses.
    pub const ONLY_SEQUENCE_PAGE_COUNT: usize = 4;

    /// Returns the pages of `positions` in a cache that holds one sequence. The two pairs alternate, so the sequence can
    /// return to the previous page of positions, if it has left that with rows that reached only one boundary.
    pub fn for_only_sequence(positions: Range<usize>) -> Self {
        let [source, target] = [positions.start, positions.end].map(|position| {
            let snapshot = (position / PAGE_TOKEN_COUNT % 2 * 2) as u32;
            StatePair { snapshot, log: snapshot + 1 }
        });
        Self { source, target }
    }

    /// Returns the pages of the rows that remain after `positions`, the leading rows, have run.
    pub fn skip_positions(self, positions: Range<usize>) -> Self {
        if find_last_boundary(positions).is_some() { Self { source: self.target, ..self } } else { self }
    }
}

/// Returns the last page boundary that rows at `positions` reach.
pub fn find_last_boundary(positions: Range<usize>) -> Option<usize> {
    Some(positions.end / PAGE_TOKEN_COUNT * PAGE_TOKEN_COUNT).filter(|&boundary| boundary > positions.start)
}

/// The new rows of one sequence. Head indexes are those of the cache.
#[derive(Clone, Debug)]
pub struct DeltaSequence {
    pub pages: StatePages,
    pub first_position: usize,
    pub rows: Range<usize>,
    /// The last of `rows`, and the heads, that get an output. The others only update the state.
    pub query_rows: Range<usize>,
    pub query_heads: Range<usize>,
}

impl DeltaSequence {
    fn get_positions(&self) -> Range<usize> {
        self.first_position..self.first_position + self.rows.len()
    }

    /// `position` is one of `get_positions`.
    #[inline(always)]
    fn get_row(&self, position: usize) -> usize {
        self.rows.start + position - self.first_position
    }
}

/// The projections of the rows. Each slice starts at head 0 of row 0, and has its heads one after the other.
#[derive(Clone, Copy)]
pub struct DeltaInput<'a> {
    /// The query, the key and the value before their convolution, and the input of the decay.
    pub vectors: [&'a [f32]; entry::VECTOR_COUNT],
    /// One value for each head: the logit of the update's strength.
    pub update_logits: &'a [f32],
    /// The logits of the output gate. Only those of the query rows and heads are read.
    pub gate_logits: &'a [f32],
    pub row_stride: usize,
}

/// The parameters of one layer, for the heads of the cache.
#[derive(Clone, Copy)]
pub struct DeltaParameters<'a> {
    /// The convolutions of the query, the key and the value, indexed `[head][tap][channel]`. The last tap is the row's own.
    pub taps: [&'a [f32]; 3],
    /// One for each head.
    pub decay_rates: &'a [f32],
    /// Indexed `[head][channel]`.
    pub decay_biases: &'a [f32],
    /// The lower bound of the logarithm of a decay.
    pub min_log_decay: f32,
    /// All heads share the output norm.
    pub norm_weights: &'a [f32],
    pub norm_epsilon: f32,
}
