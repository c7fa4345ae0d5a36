//! The IDs of all runs of a request, which tell the history of restored disks from that of a newer disk.

/// `[first run count, last run count, ID]`. The runs of one epoch share an ID, so a request has about one range for each
/// epoch in which it ran.
pub(crate) type RunRange = [u32; 3];

/// Makes `ranges` the union of both lists, in ascending order. No two ranges of one ID then overlap or are adjacent.
pub(crate) fn add_run_ranges(ranges: &mut Vec<RunRange>, new_ranges: &[RunRange]) {
    ranges.extend(new_ranges);
    ranges.sort_unstable_by_key(|&[first_count, _, id]| (id, first_count));
    ranges.dedup_by(|&mut [first_count, last_count, id], [_, previous_last_count, previous_id]| {
        let is_continuation = id == *previous_id && first_count <= previous_last_count.saturating_add(1);
        if is_continuation {
            *previous_last_count = last_count.max(*previous_last_count);
        }
        is_continuation
    });
    ranges.sort_unstable();
}

/// Returns whether `other_ranges` has a run for whose count `own_ranges` has only other IDs.
pub(crate) fn has_foreign_run(own_ranges: &[RunRange], other_ranges: &[RunRange]) -> bool {
    let is_known = |[first_count, last_count, id]: RunRange| {
        own_ranges.iter().any(|own| own[2] == id && own[0] <= first_count && last_count <= own[1])
    };
    other_ranges.iter().filter(|&&range| !is_known(range)).any(|&[first_count, last_count, id]| {
        let overlaps = own_ranges.iter().map(|own| [first_count.max(own[0]), last_count.min(own[1]), id]);
        overlaps.filter(|overlap| overlap[0] <= overlap[1]).any(|overlap| !is_known(overlap))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn union_merges_only_the_contiguous_ranges_of_one_id() {
        let mut ranges = vec![[2, 4, 7], [5, 5, 3], [8, 9, 7]];
        add_run_ranges(&mut ranges, &[[3, 3, 7], [5, 6, 7], [5, 5, 3]]);
        assert_eq!(ranges, [[2, 6, 7], [5, 5, 3], [8, 9, 7]]);
    }

    #[test]
    fn run_is_foreign_only_if_its_count_has_other_ids_and_not_its_own() {
        let own_ranges = [[2, 4, 7], [4, 6, 3]];
        let cases = [([2, 4, 7], false), ([4, 9, 3], false), ([7, 7, 9], false), ([2, 5, 7], true), ([3, 3, 9], true)];
        for (range, is_foreign) in cases {
            assert_eq!(has_foreign_run(&own_ranges, &[range]), is_foreign, "{range:?}");
        }
    }
}
