//! What a batch reports besides its logits is the same in every layout, also after an interrupted pass.

use std::cell::Cell;

use caldera_collective::{LinkEmulation, Topology, connect_local_group};
use caldera_engine::Numerics;
use caldera_kernels::Kernels;
use caldera_model::{
    AttentionSplit, BatchLayout, BatchState, Executor, LayerStates, LoadOptions, ModelShard, Partition, RankWeights,
    Segment, StepTimer, count_stages,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use crate::model::{TestModel, create_token_ids};

const RANK_COUNT: usize = 3;
const SEGMENT_ROW_COUNT: usize = 7;
pub const SCATTERED_ROWS: BatchLayout =
    BatchLayout { split_row: None, has_scattered_rows: true, has_joint_experts: false, has_row_major_sums: false };
/// With it, the executor chooses the segments of each micro-batch, and so changes their order.
const BALANCED: BatchLayout =
    BatchLayout { split_row: Some(0), has_scattered_rows: false, has_joint_experts: true, has_row_major_sums: false };
const LAYOUTS: [BatchLayout; 5] = [
    SCATTERED_ROWS,
    BALANCED,
    BatchLayout { split_row: Some(10), has_scattered_rows: false, has_joint_experts: true, has_row_major_sums: false },
    BatchLayout { split_row: Some(14), has_scattered_rows: true, has_joint_experts: true, has_row_major_sums: false },
    BatchLayout { has_row_major_sums: true, ..SCATTERED_ROWS },
];

pub struct TestRank {
    pub shard: ModelShard,
    pub batch: BatchState,
}

/// The bits of the hidden states of the output rows that have not failed, the failed rows, and the bits of one logit of
/// each sequence that has not failed.
type BatchResult = (Vec<u32>, Vec<bool>, Vec<u32>);

pub fn load_ranks(models: [&TestModel; RANK_COUNT]) -> [TestRank; RANK_COUNT] {
    std::array::from_fn(|rank| {
        let (checkpoint, config) = (&models[rank].checkpoint, models[rank].checkpoint.get_config().clone());
        let share = Partition::new(&config, RANK_COUNT).unwrap().get_share(rank).clone();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let weights = RankWeights::load(checkpoint, &share, options).unwrap();
        let shard = ModelShard::new(checkpoint, share, weights, Kernels::detect(), Numerics::default()).unwrap();
        TestRank { shard, batch: BatchState::default() }
    })
}

/// Runs three sequences with two output rows each. Rank 0 aborts before its collective `abort_index`.
fn run_batch(ranks: &mut [TestRank], token_ids: &[u32], layout: BatchLayout, abort_index: Option<usize>) {
    let create_segment = |(token_ids, pages)| Segment {
        image_rows: &[],
        state_pages: None,
        token_ids,
        first_position: 0,
        pages,
        attention_split: AttentionSplit::Heads,
        output_row_count: 2,
    };
    let segments: &Vec<_> = &token_ids.chunks(SEGMENT_ROW_COUNT).zip([0, 1, 2].chunks(1)).map(create_segment).collect();
    let mut communicators =
        connect_local_group(&Topology::mesh(RANK_COUNT).unwrap(), LinkEmulation::default(), WaitPolicy::Park);
    std::thread::scope(|scope| {
        for (TestRank { shard, batch }, communicator) in ranks.iter_mut().zip(&mut communicators) {
            scope.spawn(move || {
                let (monitor, collective_count) = (communicator.get_monitor(), Cell::new(0));
                let on_progress = &|| {
                    if shard.share.rank == 0
                        && Some(collective_count.replace(collective_count.get() + 1)) == abort_index
                    {
                        monitor.abort();
                    }
                };
                let (pool, timer) = (ThreadPool::new(&PoolOptions::with_parked_threads(2)), &mut StepTimer::default());
                let states = &mut LayerStates::new(shard, segments.len()).unwrap();
                let executor = Executor::with_single_rank(shard, &pool, states, timer);
                let mut executor = Executor { communicator: Some(communicator), on_progress, ..executor };
                match layout {
                    BALANCED => executor.begin_balanced_batch(batch, segments, layout),
                    _ => executor.begin_batch(batch, segments, layout),
                }
                let result = executor.run_batches(&mut [(batch, 0..count_stages(shard.config.layer_count))]);
                assert_eq!(result.is_err(), abort_index.is_some());
                if result.is_ok() {
                    executor.compute_logits(batch);
                }
            });
        }
    });
}

fn compute_result(ranks: &mut [TestRank], token_ids: &[u32], layout: BatchLayout) -> BatchResult {
    run_batch(ranks, token_ids, layout, None);
    let has_failed = |row| ranks.iter().any(|rank| rank.batch.list_row_failures().nth(row).unwrap());
    let failures: Vec<_> = (0..token_ids.len()).map(has_failed).collect();
    let list_bits = |rank: &TestRank| -> Vec<_> {
        let output_failures = failures.chunks(SEGMENT_ROW_COUNT).flat_map(|rows| &rows[SEGMENT_ROW_COUNT - 2..]);
        let rows = rank.batch.list_hidden_states().zip(output_failures).filter(|(_, has_failed)| !**has_failed);
        rows.flat_map(|(row, _)| row).map(|value| value.to_bits()).collect()
    };
    for rank in &ranks[1..] {
        assert!(list_bits(rank) == list_bits(&ranks[0]) && rank.batch.get_checksum() == ranks[0].batch.get_checksum());
    }
    let output_failures = failures.chunks(SEGMENT_ROW_COUNT).map(|rows| rows[SEGMENT_ROW_COUNT - 1]);
    let last_logits = ranks[0].batch.list_logits().skip(1).step_by(2).zip(output_failures);
    let logit_bits =
        last_logits.filter(|&(_, has_failed)| !has_failed).map(|(logits, _)| logits[0].to_bits()).collect();
    (list_bits(&ranks[0]), failures, logit_bits)
}

/// The model has F32 matrices, so scattered rows are sent as floats. The embedding of token 0 overflows.
#[test]
fn hidden_states_and_failed_rows_do_not_depend_on_the_layout() {
    let model = TestModel::generate_overflowing("tiny-moe", "token_embd.weight");
    let (mut ranks, mut token_ids) = (load_ranks([&model; RANK_COUNT]), create_token_ids(1, 3 * SEGMENT_ROW_COUNT));
    token_ids[SEGMENT_ROW_COUNT + 3] = 0;
    let expected = compute_result(&mut ranks, &token_ids, BatchLayout::default());
    assert_eq!(expected.0.len(), 4 * model.checkpoint.get_config().hidden_size);
    assert!(expected.1.iter().enumerate().all(|(row, &has_failed)| has_failed == (10..14).contains(&row)));
    for layout in LAYOUTS {
        assert!(compute_result(&mut ranks, &token_ids, layout) == expected, "{layout:?}");
    }
}

#[test]
fn an_interrupted_pass_leaves_nothing_in_the_next_batch() {
    let model = TestModel::generate("tiny-moe");
    let (mut ranks, token_ids) = (load_ranks([&model; RANK_COUNT]), create_token_ids(1, 3 * SEGMENT_ROW_COUNT));
    let expected = compute_result(&mut ranks, &token_ids, BatchLayout::default());
    for (layout, collective_count) in LAYOUTS.into_iter().zip([5, 5, 5, 10, 5]) {
        for abort_index in 0..collective_count {
            run_batch(&mut ranks, &create_token_ids(2, token_ids.len()), layout, Some(abort_index));
            assert!(ranks.iter().all(|rank| rank.batch.get_next_stage_index().is_none()));
            assert!(compute_result(&mut ranks, &token_ids, layout) == expected, "{layout:?} after {abort_index}");
        }
    }
}

/// One bit differs on rank 2, which does not own the row of the changed embedding.
#[test]
fn checksums_detect_different_replicated_weights_in_every_layout() {
    let (model, token_ids) = (TestModel::generate("tiny-moe"), create_token_ids(1, 3 * SEGMENT_ROW_COUNT));
    let cases = [
        ("token_embd.weight", token_ids[0] as usize),
        ("blk.0.attn_norm.weight", 3),
        ("blk.1.ffn_norm.weight", 3),
        ("blk.0.ffn_gate_inp.weight", 3),
    ];
    for (tensor_name, row) in cases {
        let changed_model = TestModel::generate_edited("tiny-moe", tensor_name, |rows| rows[row][2] ^= 1);
        let mut ranks = load_ranks([&model, &model, &changed_model]);
        for layout in LAYOUTS.into_iter().chain([BatchLayout::default()]) {
            run_batch(&mut ranks, &token_ids, layout, None);
            let checksums = ranks.each_ref().map(|rank| rank.batch.get_checksum());
            assert!(checksums[0] == checksums[1] && checksums[0] != checksums[2], "{tensor_name}, {layout:?}");
        }
    }
}
