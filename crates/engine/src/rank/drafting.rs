//! Runs this node's draft model on the sequences whose tokens it has just sampled.

use caldera_sampling::SampledToken;

use super::Rank;
use crate::draft::{DraftProposal, DraftTimes, list_draft_jobs};
use crate::plan::StepPlan;

impl Rank {
    /// `own_tokens` are those of the rows that this rank sampled, and `sampling_ranks` has the rank of each output row.
    /// Returns a proposal for each of the plan's draft requests to this node.
    pub(super) fn propose_drafts(
        &mut self,
        plan: &StepPlan,
        sampling_ranks: &[usize],
        own_tokens: &[Option<SampledToken>],
    ) -> (Vec<Option<DraftProposal>>, DraftTimes) {
        let Some(draft_model) = &mut self.draft_model else { return Default::default() };
        let mut token_ids = own_tokens.iter().map(|token| Some(token.as_ref()?.token_id));
        let get_token_id = |&rank: &usize| (rank == self.options.rank).then(|| token_ids.next()?).flatten();
        let token_ids: Vec<_> = sampling_ranks.iter().map(get_token_id).collect();
        let (states, state_size): (Vec<_>, _) =
            (self.batch.list_hidden_states().collect(), draft_model.get_state_size());
        let get_state = |row: usize| self.shard.normalize_hidden_state(states[row]).take(state_size);
        let jobs = list_draft_jobs(&plan.segments, self.options.rank, &token_ids, get_state);
        let result = draft_model.propose_drafts(&self.pool, &jobs, &|| self.monitor.record_progress());
        self.timer.record_part(|times| &mut times.draft_ns);
        result
    }
}
