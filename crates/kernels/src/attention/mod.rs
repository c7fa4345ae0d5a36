//! Causal attention over a paged, quantized KV cache. `docs/numerics.md` specifies the arithmetic.
//!
//! The context of a query is cut into spans aligned to absolute position. Each span gives a partial result from
//! scratch, and the partial results are merged in position order. The result therefore does not depend on which
//! thread computes which span, nor on the other queries of the call.

#[allow(unsafe_code)]
mod byte_span;
#[allow(unsafe_code)]
mod cache;
mod delta;
#[allow(unsafe_code)]
mod execute;
mod format;
#[allow(unsafe_code)]
mod gather;
#[allow(unsafe_code)]
mod groups;
mod head;
mod partial;
mod plan;
mod queue;
mod reduce;
mod rope;
#[allow(unsafe_code)]
mod rows;
mod schedule;
mod softmax;
#[allow(unsafe_code)]
mod span;
mod token_copy;
mod token_major;
mod winograd;
mod words;
#[allow(unsafe_code)]
mod worker;

pub use cache::{KvCache, KvCommitter, KvImportError, KvLayer, KvShape};
pub use delta::{
    DeltaBatch, DeltaInput, DeltaParameters, DeltaSequence, DeltaShape, StateCache, StatePages, StatePair, StateShape,
    find_last_boundary,
};
pub use execute::AttentionInput;
pub use format::{KvType, KvTypeError};
pub use plan::{AttentionPlan, AttentionSequence, AttentionShape};
pub use rope::{Rope, RopeLayout};
pub use token_copy::{TokenCopy, TokenRun};
pub use token_major::{
    AttendedTokens, CandidateBlocks, CandidateUse, HeadLayout, HeadSource, INDEX_POOL_SIZES, IndexQueries,
    MAX_TOKEN_MAJOR_SIZE, Norm, PoolGates, RopeTable, TokenBatch, TokenInput, TokenMajorShape, TokenQueries,
    TokenSelections, TokenSequence,
};

use crate::simd::Line;

/// The unit of KV allocation and prefix sharing.
pub const PAGE_TOKEN_COUNT: usize = 64;
pub const MAX_HEAD_SIZE: usize = 256;

/// The tokens of one partial result. Part of the numerics specification.
const SPAN_TOKEN_COUNT: usize = 256;
const SPAN_PAGE_COUNT: usize = SPAN_TOKEN_COUNT / PAGE_TOKEN_COUNT;
/// The tokens whose scales, keys and values are stored together.
const GROUP_TOKEN_COUNT: usize = 32;
const SPAN_GROUP_COUNT: usize = SPAN_TOKEN_COUNT / GROUP_TOKEN_COUNT;
/// The most queries that share the loads of one span.
const MAX_TILE_SIZE: usize = 8;

/// Extends `lines` to at least `line_count` elements.
#[inline(always)]
fn grow_lines(lines: &mut Vec<Line>, line_count: usize) {
    if lines.len() < line_count {
        lines.resize(line_count, Line::default());
    }
}
