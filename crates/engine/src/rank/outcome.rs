//! Turns the ranks' reports into the outcome of a step, on the leader.

use std::collections::BTreeSet;

use caldera_sampling::MaskError;
use caldera_system::{NodeId, NodeSet};

use crate::context::EpochGroup;
use crate::error::EpochError;
use crate::protocol::{NodeLoad, SegmentOutcome, StepOutcome, StepPlan, StepReport, decode_message};

/// Returns the ranks whose checksum is not that of more than half of all.
fn find_diverged_ranks(checksums: &[(NodeId, u64)]) -> NodeSet {
    let count_ranks = |checksum: u64| checksums.iter().filter(|&&(_, other)| other == checksum).count();
    checksums
        .iter()
        .filter(|&&(_, checksum)| 2 * count_ranks(checksum) <= checksums.len())
        .map(|&(rank, _)| rank)
        .collect()
}

/// No token leaves unless every participant reports the same hidden state as the others that compute its rows.
/// `messages` has the report of each rank. `sampling_ranks` and `mask_errors` have an entry for each output row.
pub fn merge_step_reports(
    group: &EpochGroup,
    plan: &StepPlan,
    messages: &[Vec<u8>],
    sampling_ranks: &[usize],
    mask_errors: &[Option<MaskError>],
) -> Result<StepOutcome, EpochError> {
    let rank_count = group.get_rank_count();
    let (mut tokens_by_rank, mut proposals_by_rank) =
        (vec![Vec::new().into_iter(); rank_count], vec![Vec::new().into_iter(); rank_count]);
    let mut outcome = StepOutcome { loads: vec![NodeLoad::default(); rank_count], ..StepOutcome::default() };
    let (mut failed_rows, mut checksums) = (BTreeSet::new(), Vec::new());
    for rank in group.get_participants(plan) {
        let report: StepReport = decode_message(&messages[rank], rank)?;
        if report.step_id != plan.step_id {
            return Err(EpochError::InvalidMessage { rank });
        }
        checksums.push((rank, report.hidden_state_checksum));
        outcome.disk_reports.push((rank, report.disk));
        outcome.loads[rank] = report.load;
        failed_rows.extend(report.failed_rows);
        tokens_by_rank[rank] = report.tokens.into_iter();
        proposals_by_rank[rank] = report.draft_proposals.into_iter();
        outcome.draft_times.push(report.draft_times);
    }
    let find_ranks = |nodes: NodeSet| {
        find_diverged_ranks(&Vec::from_iter(checksums.iter().copied().filter(|&(rank, _)| nodes.contains(rank))))
    };
    let ranks = match plan.assignment.subgroups.map(|pairing| pairing.list_subgroups(rank_count)) {
        Some([first, second]) => find_ranks(first) | find_ranks(second),
        None => find_ranks(group.members),
    };
    if !ranks.is_empty() {
        return Err(EpochError::Diverged { ranks });
    }
    let mut row_failures = (0..).map(|row| failed_rows.contains(&row));
    let mut sampling_ranks = sampling_ranks.iter().copied();
    let mut mask_errors = mask_errors.iter();
    for segment in &plan.segments {
        let output_row_count = segment.sampling.len();
        let failure_count = row_failures
            .by_ref()
            .take(segment.token_ids.len() - output_row_count)
            .filter(|&has_failed| has_failed)
            .count();
        let mut tokens = Vec::new();
        for (has_failed, rank) in row_failures.by_ref().take(output_row_count).zip(&mut sampling_ranks) {
            let token = tokens_by_rank[rank].next().ok_or(EpochError::InvalidMessage { rank })?;
            tokens.push(token.filter(|_| !has_failed));
        }
        let errors = mask_errors.by_ref().take(output_row_count).enumerate();
        let mask_errors: Vec<(usize, MaskError)> =
            errors.filter_map(|(index, error)| Some((index, (*error)?))).collect();
        let mask_error = mask_errors.first().copied();
        let draft_proposal =
            segment.draft_request.as_ref().and_then(|request| proposals_by_rank[request.node].next()?);
        outcome.segments.push(SegmentOutcome { has_failed: failure_count > 0, tokens, mask_error, draft_proposal });
    }
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    #[test]
    fn ranks_outside_the_majority_have_diverged() {
        let cases: [(&[u64], &[usize]); 5] = [
            (&[7], &[]),
            (&[7, 7], &[]),
            (&[1, 7, 7], &[0]),
            (&[7, 1, 7, 2, 7], &[1, 3]),
            (&[1, 1, 7, 7], &[0, 1, 2, 3]),
        ];
        for (checksums, expected_ranks) in cases {
            let ranks = super::find_diverged_ranks(&Vec::from_iter(checksums.iter().copied().enumerate()));
            assert_eq!(Vec::from_iter(ranks), expected_ranks, "{checksums:?}");
        }
    }
}
