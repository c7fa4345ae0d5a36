//! Derives what a step adds to each draft context of a node from the tokens that the node sampled.

use caldera_system::NodeId;

use crate::protocol::{DraftRequest, PlannedSegment};

/// What the step did with one sequence.
pub struct DraftJob<'a> {
    pub request: &'a DraftRequest,
    /// The last `prompt_row_count` tokens of the prompt, and then the tokens that the sequence gains.
    pub token_ids: Vec<u32>,
    /// For an MTP layer, the normalized hidden state from which each of them was sampled.
    pub hidden_states: Vec<f32>,
    pub is_lookup_continued: bool,
}

/// `token_ids` has the token of each output row that `node` sampled. `get_state` returns an output row's hidden state.
pub fn list_draft_jobs<'a, State: IntoIterator<Item = f32>>(
    segments: &'a [PlannedSegment],
    node: NodeId,
    token_ids: &[Option<u32>],
    get_state: impl Fn(usize) -> State,
) -> Vec<DraftJob<'a>> {
    let (mut jobs, mut rows) = (Vec::new(), 0..0);
    for segment in segments {
        rows = rows.end..rows.end + segment.sampling.len();
        let Some(request) = segment.draft_request.as_ref().filter(|request| request.node == node) else { continue };
        let mut token_ids: Vec<_> =
            token_ids[rows.start + request.prompt_row_count..rows.end].iter().map_while(|&token_id| token_id).collect();
        let (prompt_token_ids, drafts) =
            segment.token_ids[segment.token_ids.len() + 1 - rows.len()..].split_at(request.prompt_row_count);
        let accepted_count = token_ids.iter().zip(drafts).take_while(|(token_id, draft)| token_id == draft).count();
        token_ids.truncate(accepted_count + 1);
        let is_lookup_continued = request.lookup_token_id.is_some_and(|id| token_ids.get(drafts.len()) == Some(&id));
        let token_ids = [prompt_token_ids, &token_ids].concat();
        let hidden_states = rows.clone().take(token_ids.len()).flat_map(&get_state).collect();
        jobs.push(DraftJob { request, token_ids, hidden_states, is_lookup_continued });
    }
    jobs
}
