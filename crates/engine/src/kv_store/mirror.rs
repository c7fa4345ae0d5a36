//! In a step with subgroups, only one of two mirrors computes the KV of a row. They swap those rows at the end of the forward
//! pass, before either reports. So a completed step leaves the same KV as one without subgroups.

use caldera_kernels::{PAGE_TOKEN_COUNT, TokenCopy, TokenRun};
use caldera_model::{LayerStates, ModelShard};
use caldera_system::{NodeId, ThreadPool};

use crate::protocol::{PlannedSegment, StepPlan};

/// The rows that one rank sends to its mirror in one step, and those that it receives.
pub struct MirroredRows {
    pub mirror: NodeId,
    sent: TokenCopy,
    received: TokenCopy,
}

fn list_token_runs(segment: &PlannedSegment) -> impl Iterator<Item = TokenRun> {
    let (start, end) = (segment.first_position, segment.first_position + segment.token_ids.len());
    (start / PAGE_TOKEN_COUNT..end.div_ceil(PAGE_TOKEN_COUNT)).map(move |index| {
        let get_token = |position: usize| position.saturating_sub(index * PAGE_TOKEN_COUNT).min(PAGE_TOKEN_COUNT);
        TokenRun { page: segment.pages[index], tokens: get_token(start)..get_token(end) }
    })
}

impl MirroredRows {
    /// Returns `None` unless `plan` has subgroups.
    pub fn from_plan(ModelShard { share, .. }: &ModelShard, states: &LayerStates, plan: &StepPlan) -> Option<Self> {
        let mirror = plan.assignment.subgroups?.get_mirror(share.rank, share.rank_count);
        let [sent, received] = [share.rank, mirror].map(|node| {
            let segments = plan.segments.iter().filter(|segment| plan.is_computed_by(segment, node));
            TokenCopy::new(states.get_kv_cache(), &Vec::from_iter(segments.flat_map(list_token_runs)))
        });
        Some(Self { mirror, sent, received })
    }

    pub fn get_received_byte_count(&self) -> usize {
        self.received.get_byte_count()
    }

    /// Appends the rows that this rank has computed to `message`. Damaged ones set the mismatch flag of `states`.
    pub fn export_rows(&self, shard: &ModelShard, pool: &ThreadPool, states: &LayerStates, message: &mut Vec<u8>) {
        self.sent.export_tokens(shard.kernels, pool, states.get_kv_cache(), message);
    }

    /// `message` is that of the mirror's `export_rows`.
    pub fn import_rows(&self, shard: &ModelShard, pool: &ThreadPool, states: &mut LayerStates, message: &[u8]) {
        self.received.import_tokens(shard.kernels, pool, states.get_kv_cache_mut(), message);
    }
}
