//! Every head, channel and token has exactly one primary, for every rank count.

use std::ops::{Range, RangeInclusive};

use caldera_checkpoint::{Checkpoint, GeneratedShape, ModelConfig, OpenOptions, generate_model};
use caldera_model::{Assignment, AttentionSplit, MAX_RANK_COUNT, Partition, RankShare, get_slice_width};
use caldera_system::NodeSet;

fn create_config(head_count: usize, kv_head_count: usize, vocabulary_size: usize) -> ModelConfig {
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &GeneratedShape::from_name("tiny").unwrap(), 1).unwrap();
    let config = Checkpoint::open(&file, OpenOptions::default()).unwrap().get_config().clone();
    ModelConfig { head_count, kv_head_count, vocabulary_size, ..config }
}

#[track_caller]
fn assert_covered_once(count: usize, ranges: impl Iterator<Item = Range<usize>>) {
    assert!(ranges.flatten().eq(0..count));
}

#[test]
fn shares_cover_the_model_once() {
    for (head_count, kv_head_count, vocabulary_size) in
        [(32, 4, 1003), (12, 4, 16), (9, 3, 49_155), (64, 4, 513), (7, 1, 100), (5, 5, 100)]
    {
        let (config, group_size) =
            (create_config(head_count, kv_head_count, vocabulary_size), head_count / kv_head_count);
        for rank_count in 1..=MAX_RANK_COUNT.min(vocabulary_size) {
            let partition = Partition::new(&config, rank_count).unwrap();
            let shares: Vec<&RankShare> = (0..rank_count).map(|rank| partition.get_share(rank)).collect();
            assert_covered_once(head_count, shares.iter().map(|share| share.owned_heads.clone()));
            assert_covered_once(vocabulary_size, shares.iter().map(|share| share.vocabulary.clone()));
            for ffn_size in [32, 512, 1536, 11_008, 18_944] {
                assert_covered_once(ffn_size, shares.iter().map(|share| share.get_ffn_channels(ffn_size)));
                assert!(
                    shares
                        .iter()
                        .all(|share| share.get_ffn_channels(ffn_size).start.is_multiple_of(get_slice_width(ffn_size)))
                );
            }
            for share in shares {
                assert!(!share.vocabulary.is_empty() && share.owned_heads.len() <= head_count.div_ceil(rank_count));
                assert_covered_once(share.stored_heads.len(), share.head_groups.iter().cloned());
                assert!(share.owned_heads.clone().all(|head| share.stored_heads.contains(&head)));
                for kv_head in 0..kv_head_count {
                    let is_used = share.stored_heads.clone().any(|head| head / group_size == kv_head);
                    assert_eq!(share.kv_heads.contains(&kv_head), is_used);
                    assert_eq!(partition.get_kv_holders(kv_head).contains(share.rank), is_used);
                }
            }
        }
    }
}

#[test]
fn standby_copies_cover_any_absent_rank_once() {
    assert_absences_are_covered(1, 2..=MAX_RANK_COUNT, |count| (0..count).map(NodeSet::from_node).collect());
}

#[test]
fn standby_copies_cover_any_two_absent_ranks_once() {
    let list_pairs =
        |count| (0..count).flat_map(|high| (0..=high).map(move |low| NodeSet::from_iter([low, high]))).collect();
    assert_absences_are_covered(2, 5..=17, list_pairs);
}

fn assert_absences_are_covered(
    max_absent_count: usize,
    rank_counts: RangeInclusive<usize>,
    list_absences: fn(usize) -> Vec<NodeSet>,
) {
    for (head_count, kv_head_count, vocabulary_size) in
        [(32, 4, 1003), (128, 8, 16), (9, 3, 49_155), (7, 1, 100), (5, 5, 100)]
    {
        let config = create_config(head_count, kv_head_count, vocabulary_size);
        let rank_counts = rank_counts.clone().filter(|&count| count <= vocabulary_size);
        for (rank_count, absent_nodes) in
            rank_counts.flat_map(|count| list_absences(count).into_iter().map(move |nodes| (count, nodes)))
        {
            let (members, work_shares) = (NodeSet::from_count(rank_count) - absent_nodes, [4, 3, 3].repeat(11));
            let partition =
                Partition::with_max_absent_count(&config, &work_shares[..rank_count], members, max_absent_count)
                    .unwrap();
            let assert_covered = |count: usize, list_ranges: &dyn Fn(&RankShare) -> Vec<Range<usize>>| {
                let mut ranges: Vec<_> =
                    members.iter().flat_map(|rank| list_ranges(partition.get_share(rank))).collect();
                ranges.sort_by_key(|range| range.start);
                assert_covered_once(count, ranges.into_iter());
            };
            assert_covered(head_count, &|share| {
                let heads = share.get_query_heads(AttentionSplit::Nodes(members));
                let groups = share.head_groups.iter().filter(|group| heads.contains(&group.start));
                groups
                    .map(|group| share.stored_heads.start + group.start..share.stored_heads.start + group.end)
                    .collect()
            });
            let assignment = Assignment { absent_nodes, ..Assignment::default() };
            assert_covered(vocabulary_size, &|share| share.list_vocabulary(&assignment));
            assert_covered(1536, &|share| {
                let portions = share.list_standby_portions(&assignment);
                portions
                    .map(|portion| share.get_standby_channels(portion, 1536))
                    .chain([share.get_ffn_channels(1536)])
                    .collect()
            });
            assert!((0..kv_head_count).all(|kv_head| !(partition.get_kv_holders(kv_head) & members).is_empty()));
        }
    }
}

#[test]
fn mlp_slices_follow_the_work_shares() {
    let partition =
        Partition::with_work_shares(&create_config(32, 4, 1003), &[4, 3, 4, 3, 4, 3, 8, 3], NodeSet::EMPTY).unwrap();
    let channels: Vec<_> = (0..8).map(|rank| partition.get_share(rank).get_ffn_channels(2048)).collect();
    assert_covered_once(2048, channels.iter().cloned());
    assert_eq!(channels.iter().map(Range::len).collect::<Vec<_>>(), [256, 192, 256, 192, 256, 192, 512, 192]);

    // Rounding the cumulative shares down would give every rank 6 of the 48 slices.
    let partition =
        Partition::with_work_shares(&create_config(32, 4, 1003), &[4, 3].repeat(4), NodeSet::EMPTY).unwrap();
    let slice_counts: Vec<_> = (0..8).map(|rank| partition.get_share(rank).get_ffn_channels(1536).len() / 32).collect();
    assert_eq!(slice_counts, [7, 5].repeat(4));
}

#[test]
fn replicas_store_the_whole_query_group() {
    let config = create_config(32, 4, 1003);
    let replica_counts =
        [1, 4, 7, 8, 12, 16].map(|rank_count| Partition::new(&config, rank_count).unwrap().get_replica_count());
    assert_eq!(replica_counts, [None, None, None, Some(2), Some(3), Some(4)]);
    let share = Partition::new(&config, 8).unwrap().get_share(3).clone();
    assert_eq!(
        (share.owned_heads, share.stored_heads, share.kv_heads, share.replicas),
        (12..16, 8..16, 1..2, (2..4).collect())
    );
    assert_eq!(share.head_groups, [0..4, 4..8]);
}

#[test]
fn slice_widths_of_published_models_are_fixed() {
    assert_eq!([512, 1536, 2560, 11_008, 12_288, 28_672].map(get_slice_width), [32, 32, 32, 128, 256, 512]);
}

#[test]
fn impossible_rank_count_names_the_usable_ones() {
    let describe_error = |vocabulary_size, rank_count| {
        Partition::new(&create_config(8, 4, vocabulary_size), rank_count).unwrap_err().to_string()
    };
    assert!(describe_error(1003, 0).ends_with("(usable rank counts: 1 to 32)"));
    assert!(describe_error(1003, 33).ends_with("(usable rank counts: 1 to 32)"));
    assert!(describe_error(6, 8).ends_with("its vocabulary size is 6 (usable rank counts: 1 to 6)"));
}
