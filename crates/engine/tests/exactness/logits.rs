//! The forward pass over real collectives gives the golden logits, however the work is divided.

use std::cell::RefCell;
use std::time::Duration;

use caldera_checkpoint::{Architecture, ModelConfig};
use caldera_collective::{Communicator, LinkEmulation, TopologyKind, connect_local_group};
use caldera_engine::{Numerics, Precision, compute_fingerprint};
use caldera_kernels::{Kernels, KvType, PAGE_TOKEN_COUNT, StatePages, StatePair};
use caldera_model::{
    Assignment, AttentionSplit, BackgroundWork, BatchLayout, BatchState, Executor, LayerStates, LoadOptions,
    ModelShard, Partition, RankWeights, ReplicaSet, Segment, StandbyWeights, StepTimer, count_stages,
};
use caldera_system::{MAX_RANK_COUNT, NodeSet, PoolOptions, ThreadPool, WaitPolicy};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{MODEL_NAMES, TestModel, create_token_ids};

/// BLAKE3 of the little-endian logits, for `Precision::ALL` and `MODEL_NAMES`. A change requires a new numerics version.
const GOLDEN_HASHES: [[&str; MODEL_NAMES.len()]; 2] = [
    [
        "acf83b96226488fe96b3ab5c6ac9334cb5ea0eea987aa1cea097a1f8c4879f97",
        "8318601d92b8057673e07695d1ccb18ca601b0aaf699a2bdf133afc0d4ffe20c",
        "677a44bfcf26d50f9f930f7271900569706272973a1e86b09f1b6ad099cb8724",
        "b2a96759ab75df95b9bf1da5cf4ebe49a6c79fc3d6aa10de4272246df60c22ee",
        "40f32db839f2b0972cf36db42096d829d12e37f5e8072da2b3d7b147246cd484",
    ],
    [
        "94a9c655e33ff286df234ddc1df84b68ab1a11d99d21922d5c82dda08575783e",
        "80e14406cc0d0a091816b9c521125a4b10a1f87ce529d4cf4009085f7d0cd613",
        "580dd559af695b30e2badaef69d4e240a433e1a0eb68b22b86d6047e8bdf0c92",
        "99e4a0d95b84bbd956e37fa60fb534e2c1bd80b8886909cf524cc326491337dc",
        "7b5b33190ec5d427947b73d2006dd8cbf88403c7264c2ea570f27b1312cf47c4",
    ],
];
/// The hashes of `tiny-sparse` as `Architecture::Deepseek32`, whose latent norms have another epsilon, for `Precision::ALL`.
const DEEPSEEK32_GOLDEN_HASHES: [&str; 2] = [
    "6d69f0008f91f4ce284ca10fc1c742984fe719e510e8fe1c51e15af70aeab9cc",
    "9221a6de7fa86a258f7834578c0c87e609961926bc0ecae941b756dc418f1d2a",
];
/// The hashes of `tiny-moe` with `KvType::All8`, for `Precision::ALL`.
const ALL8_GOLDEN_HASHES: [&str; 2] = [
    "5f6568150a52e744993c007558e46300a17c87ce0ece3c30d66ea11825ca59ca",
    "6e32a0b97355d234af3f581235af4bdee5389dd9b10ed8012822aeca7cb080b2",
];
/// The hashes of `tiny-delta`, for `Precision::ALL`.
const DELTA_GOLDEN_HASHES: [&str; 2] = [
    "fafc12a788b4536f899306e244a6d6546f8f1d6b121532d9a2394f2c2d76000b",
    "08342c2ab1b6876274eb6b8108d514f5e9cdeb7cc25fd02ab5c900d36881ff99",
];
/// Sequence 0 exceeds a chunk of 512 tokens and two attention spans.
const SEQUENCE_LENGTHS: [usize; 3] = [523, 270, 9];
/// Sequences 0 and 1 have this many leading pages in common, which is one attention span.
const COMMON_PAGE_COUNT: usize = 4;
const PAGES_PER_SEQUENCE: usize = SEQUENCE_LENGTHS[0].div_ceil(PAGE_TOKEN_COUNT);
/// Logits are compared at this many final positions of each sequence.
const OUTPUT_ROW_COUNT: usize = 5;

#[derive(Clone, Debug)]
struct Scenario {
    precision: Precision,
    rank_count: usize,
    topology: TopologyKind,
    /// Rank `r` uses entry `r % len`.
    kernel_names: Vec<&'static str>,
    thread_count: usize,
    /// Whether the threads spin, and so prefetch and adopt tasks, and are stalled at random.
    has_stalls: bool,
    chunk_row_count: usize,
    /// Whether a step takes a chunk of every sequence, or of one.
    is_batched: bool,
    /// Whether sequence 1 reads the common pages of sequence 0 instead of computing them.
    is_prefix_cached: bool,
    /// Shuffles the segments of each step, and delays each rank's partial sums by a random time.
    shuffle_seed: Option<u64>,
    /// The ranks that may compute a segment's attention. Segments take these in turn.
    attention_nodes: Vec<NodeSet>,
    /// Its `standby_nodes` have standby copies.
    assignment: Assignment,
    /// Whether the absent rank is a member that the communicators exclude.
    is_excluded: bool,
    layout: BatchLayout,
    /// Whether each layer is a separate call, between which another batch runs.
    is_layer_wise: bool,
}

impl Scenario {
    fn get_wait_policy(&self) -> WaitPolicy {
        if self.has_stalls { WaitPolicy::Spin } else { WaitPolicy::Park }
    }
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            precision: Precision::Standard,
            rank_count: 1,
            topology: TopologyKind::Mesh,
            kernel_names: vec![Kernels::detect().get_name()],
            thread_count: 1,
            has_stalls: false,
            chunk_row_count: 100,
            is_batched: true,
            is_prefix_cached: false,
            shuffle_seed: None,
            attention_nodes: vec![select_nodes(1, 0)],
            assignment: Assignment::default(),
            is_excluded: false,
            layout: BatchLayout::default(),
            is_layer_wise: false,
        }
    }
}

/// Returns every `stride`-th node from `first_node` on.
fn select_nodes(stride: usize, first_node: usize) -> NodeSet {
    (first_node..MAX_RANK_COUNT).step_by(stride).collect()
}

fn assign_to_standby_nodes(absent_node: Option<usize>, expert_costs: Option<[u16; MAX_RANK_COUNT]>) -> Assignment {
    Assignment {
        absent_nodes: NodeSet::from_iter(absent_node),
        standby_nodes: select_nodes(1, 0),
        expert_costs,
        subgroups: None,
    }
}

struct Sequence {
    token_ids: Vec<u32>,
    pages: Vec<u32>,
    cached_token_count: usize,
}

/// The segments of one step, each with the index of its sequence.
type Step<'a> = Vec<(usize, Segment<'a>)>;

fn create_sequences(is_prefix_cached: bool) -> [Sequence; 3] {
    let mut sequences: [_; 3] = std::array::from_fn(|index| Sequence {
        token_ids: create_token_ids(index as u64, SEQUENCE_LENGTHS[index]),
        pages: (0..PAGES_PER_SEQUENCE).rev().map(|offset| (offset * SEQUENCE_LENGTHS.len() + index) as u32).collect(),
        cached_token_count: 0,
    });
    let ([first, second, _], common_length) = (&mut sequences, COMMON_PAGE_COUNT * PAGE_TOKEN_COUNT);
    second.token_ids[..common_length].copy_from_slice(&first.token_ids[..common_length]);
    if is_prefix_cached {
        second.pages[..COMMON_PAGE_COUNT].copy_from_slice(&first.pages[..COMMON_PAGE_COUNT]);
        second.cached_token_count = common_length;
    }
    sequences
}

/// Each page of positions has its own pair. With a cached prefix, sequence 1 starts from a snapshot of sequence 0.
fn get_state_pair(Sequence { pages, .. }: &Sequence, position: usize) -> StatePair {
    let page_index = position / PAGE_TOKEN_COUNT;
    StatePair { snapshot: 2 * pages[page_index.max(1) - 1], log: 2 * pages[page_index] + 1 }
}

fn plan_steps<'a>(
    partition: &Partition,
    scenario: &Scenario,
    sequences: &'a [Sequence; 3],
    has_state: bool,
) -> Vec<Step<'a>> {
    let mut positions = sequences.each_ref().map(|sequence| sequence.cached_token_count);
    let mut rng = scenario.shuffle_seed.map(ChaCha8Rng::seed_from_u64);
    let (replica_sets, participants) =
        (partition.list_replica_sets(), scenario.assignment.get_participants(scenario.rank_count));
    let mut attention_splits = scenario.attention_nodes.iter().cycle().map(|&nodes| {
        // The pairs of a recurrent model are smaller than the sets for which some scenarios select nodes.
        let select_nodes = |set: &ReplicaSet| {
            set.select_widest_split(if (set.nodes & nodes).is_empty() { participants } else { nodes & participants })
        };
        AttentionSplit::Nodes(replica_sets.iter().flat_map(select_nodes).collect())
    });
    let plan_step = || {
        let is_ready = |&index: &usize| {
            positions[index] < SEQUENCE_LENGTHS[index] && positions[0] >= sequences[index].cached_token_count
        };
        let mut indexes: Vec<_> = (0..sequences.len()).filter(is_ready).collect();
        rng.iter_mut().for_each(|rng| indexes.shuffle(rng));
        indexes.truncate(if scenario.is_batched { sequences.len() } else { 1 });
        let plan_segment = |index: usize| {
            let (Sequence { token_ids, pages, .. }, first_position) = (&sequences[index], positions[index]);
            // Only the last boundary of a segment gets a snapshot.
            let shared_length = sequences[1].cached_token_count;
            let max_end_position = if has_state && first_position < shared_length { shared_length } else { usize::MAX };
            let end_position = token_ids.len().min(first_position + scenario.chunk_row_count).min(max_end_position);
            let [source, target] =
                [first_position, end_position].map(|position| get_state_pair(&sequences[index], position));
            positions[index] = end_position;
            let segment = Segment {
                image_rows: &[],
                state_pages: Some(StatePages { source, target }),
                token_ids: &token_ids[first_position..end_position],
                first_position,
                pages: &pages[..end_position.div_ceil(PAGE_TOKEN_COUNT)],
                attention_split: attention_splits.next().unwrap(),
                output_row_count: end_position.saturating_sub(first_position.max(token_ids.len() - OUTPUT_ROW_COUNT)),
            };
            (index, segment)
        };
        Some(indexes.into_iter().map(plan_segment).collect::<Step>()).filter(|step| !step.is_empty())
    };
    std::iter::from_fn(plan_step).collect()
}

/// Returns the rank's share of each output row, ordered by sequence and position.
fn run_rank(shard: &ModelShard, scenario: &Scenario, steps: &[Step], communicator: &mut Communicator) -> Vec<Vec<f32>> {
    let (thread_count, page_count) = (scenario.thread_count, SEQUENCE_LENGTHS.len() * PAGES_PER_SEQUENCE);
    let pool =
        ThreadPool::new(&PoolOptions { thread_count, wait_policy: scenario.get_wait_policy(), cores: Vec::new() });
    caldera_system::inject_thread_stalls(&pool, if scenario.has_stalls { 0.2 } else { 0.0 }).unwrap();
    let mut states = LayerStates::with_state_pages(shard, page_count + 1, 2 * page_count + 1).unwrap();
    (0..page_count as u32).for_each(|page| states.poison_page(page));
    // Randomizes the order in which the ranks' partial sums arrive.
    let rng =
        RefCell::new(scenario.shuffle_seed.map(|seed| ChaCha8Rng::seed_from_u64(seed << 8 | shard.share.rank as u64)));
    let on_progress = &|| {
        rng.borrow_mut()
            .iter_mut()
            .for_each(|rng| std::thread::sleep(Duration::from_micros(rng.random_range(0..3000))));
    };
    let (states, timer) = (&mut states, &mut StepTimer::default());
    let (communicator, assignment) = (Some(communicator), scenario.assignment);
    let mut executor =
        Executor { shard, pool: &pool, states, timer, communicator, assignment, on_progress, background: None };
    let (mut batch, mut other_batch, stage_count) =
        (BatchState::default(), BatchState::default(), count_stages(shard.config.layer_count));
    let mut task_rng = ChaCha8Rng::seed_from_u64(shard.share.rank as u64);
    let other_segment = Segment {
        image_rows: &[],
        state_pages: Some(StatePages {
            source: StatePair { snapshot: 0, log: 2 * page_count as u32 },
            ..Default::default()
        }),
        token_ids: &[3, 4],
        first_position: 0,
        pages: &[page_count as u32],
        attention_split: AttentionSplit::Nodes(assignment.get_participants(scenario.rank_count)),
        output_row_count: 1,
    };
    let mut rows_by_sequence = SEQUENCE_LENGTHS.map(|_| Vec::new());
    for step in steps {
        let segments: Vec<_> = step.iter().map(|&(_, segment)| segment).collect();
        executor.begin_batch(&mut batch, &segments, scenario.layout);
        if scenario.is_layer_wise {
            for stage_index in 0..stage_count {
                executor.begin_batch(&mut other_batch, &[other_segment], BatchLayout::default());
                let batches = &mut [(&mut other_batch, 0..stage_count), (&mut batch, stage_index..stage_index + 1)];
                executor.run_batches(batches).unwrap();
                // Each rank computes another part of the next stage in the background: none, some or all.
                for _ in 0..3 {
                    let task_ns = [None, Some(1), Some(1), Some(200_000)][task_rng.random_range(0..4)];
                    let (batch, timer) = (&mut batch, &mut StepTimer::default());
                    let mut executor = Executor {
                        background: task_ns.map(|task_ns| BackgroundWork { batch, task_ns, timer }),
                        states: executor.states,
                        timer: executor.timer,
                        communicator: executor.communicator.as_deref_mut(),
                        ..executor
                    };
                    executor.run_step(&mut other_batch, &[other_segment]).unwrap();
                }
            }
        } else {
            executor.run_batches(&mut [(&mut batch, 0..stage_count)]).unwrap();
        }
        executor.compute_logits(&mut batch);
        assert!(!batch.list_row_failures().any(|has_failed| has_failed));
        let mut rows = batch.list_logits().map(<[f32]>::to_vec);
        for (index, segment) in step {
            rows_by_sequence[*index].extend(rows.by_ref().take(segment.output_row_count));
        }
    }
    rows_by_sequence.concat()
}

fn compute_group_logits(
    model: &TestModel,
    (architecture, kv_type): (Architecture, Option<KvType>),
    scenario: &Scenario,
) -> Vec<f32> {
    let (config, sequences) = (model.checkpoint.get_config(), create_sequences(scenario.is_prefix_cached));
    let (rank_count, assignment) = (scenario.rank_count, scenario.assignment);
    let partition = Partition::with_max_absent_count(
        config,
        &vec![1; rank_count],
        assignment.standby_nodes,
        assignment.absent_nodes.len(),
    )
    .unwrap();
    let (steps, members) = (
        plan_steps(&partition, scenario, &sequences, config.get_delta().is_some()),
        assignment.get_participants(rank_count),
    );
    let linked_ranks = if scenario.is_excluded { NodeSet::from_count(rank_count) } else { members };
    let topology = scenario.topology.build_topology(rank_count).unwrap().select_members(linked_ranks).unwrap();
    let (mut communicators, _excluded): (Vec<_>, Vec<_>) =
        connect_local_group(&topology, LinkEmulation::default(), scenario.get_wait_policy())
            .into_iter()
            .partition(|communicator| members.contains(communicator.get_rank()));
    for communicator in &mut communicators {
        communicator.set_excluded_rank(assignment.absent_nodes.first().filter(|_| scenario.is_excluded)).unwrap();
    }
    let load_and_run = |rank: usize, mut communicator| {
        let share = partition.get_share(rank).clone();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let weights = RankWeights::load(&model.checkpoint, &share, options).unwrap();
        if share.has_standby_copies {
            weights.standby.get_or_init(|| StandbyWeights::load(&model.checkpoint, &share, 1, &|_| {}).unwrap());
        }
        let kernels = Kernels::from_name(scenario.kernel_names[rank % scenario.kernel_names.len()]).unwrap();
        let numerics = Numerics::resolve(&model.checkpoint, Some(scenario.precision), kv_type).unwrap();
        let shard = ModelShard::new(&model.checkpoint, share, weights, kernels, numerics).unwrap();
        let shard = ModelShard { config: ModelConfig { architecture, ..config.clone() }, ..shard };
        // The communicator is returned, so its sockets stay open until every rank has finished.
        (run_rank(&shard, scenario, &steps, &mut communicator), communicator)
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let spawn_rank = |(rank, communicator)| scope.spawn(move || load_and_run(rank, communicator));
        let threads: Vec<_> = members.iter().zip(communicators).map(spawn_rank).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let mut logits = vec![f32::NAN; SEQUENCE_LENGTHS.len() * OUTPUT_ROW_COUNT * config.vocabulary_size];
    for (rank, (rows, _)) in members.iter().zip(results) {
        for (row, share) in logits.chunks_mut(config.vocabulary_size).zip(rows) {
            let token_ids = partition.get_share(rank).list_vocabulary(&assignment).into_iter().flatten();
            token_ids.zip(share).for_each(|(token_id, logit)| row[token_id] = logit);
        }
    }
    logits
}

fn compute_hash(logits: &[f32]) -> String {
    assert!(logits.iter().all(|logit| logit.is_finite()));
    blake3::hash(bytemuck::cast_slice(logits)).to_string()
}

/// These take longer than all other models together, which is too long under emulation.
const SLOW_MODEL_NAMES: [&str; 2] = ["tiny-compressed", "tiny-delta"];

fn assert_golden_logits(scenarios: impl IntoIterator<Item = Scenario>) {
    assert_golden_logits_of_models(scenarios, |_| true);
}

fn assert_golden_logits_of_models(scenarios: impl IntoIterator<Item = Scenario>, is_selected: impl Fn(&str) -> bool) {
    let plain_cases = MODEL_NAMES.into_iter().enumerate();
    let plain_cases = plain_cases.map(|(index, name)| (name, None, None, GOLDEN_HASHES.map(|hashes| hashes[index])));
    let other_cases = [
        ("tiny-sparse", Some(Architecture::Deepseek32), None, DEEPSEEK32_GOLDEN_HASHES),
        ("tiny-delta", None, None, DELTA_GOLDEN_HASHES),
        ("tiny-moe", None, Some(KvType::All8), ALL8_GOLDEN_HASHES),
    ];
    let scenarios = Vec::from_iter(scenarios);
    for (name, architecture, kv_type, hashes) in plain_cases.chain(other_cases).filter(|case| is_selected(case.0)) {
        let model = TestModel::generate(name);
        let architecture = architecture.unwrap_or(model.checkpoint.get_config().architecture);
        for scenario in &scenarios {
            let hash = compute_hash(&compute_group_logits(&model, (architecture, kv_type), scenario));
            assert_eq!(
                hash, hashes[scenario.precision as usize],
                "{name}, {architecture:?}, {kv_type:?}, {scenario:?}"
            );
        }
    }
}

fn list_kernel_names() -> Vec<&'static str> {
    Kernels::list_available().into_iter().map(Kernels::get_name).collect()
}

#[test]
fn the_reference_gives_the_golden_logits() {
    let hash_logits = |name| {
        let model = TestModel::generate(name);
        let compute_logits = |Sequence { token_ids, .. }| {
            model.reference.compute_logits(&token_ids, token_ids.len() - OUTPUT_ROW_COUNT, 1).unwrap()
        };
        compute_hash(&create_sequences(false).map(compute_logits).concat())
    };
    assert_eq!(MODEL_NAMES.map(hash_logits), GOLDEN_HASHES[Precision::Standard as usize]);
    assert_eq!(hash_logits("tiny-delta"), DELTA_GOLDEN_HASHES[Precision::Standard as usize]);
}

/// Saved requests hold this hash, and continue only if it is unchanged.
#[test]
fn standard_precision_keeps_the_fingerprint_of_the_first_release() {
    let released = *blake3::hash(&[&[7; 32][..], b"\x01\0\0\0k12v8"].concat()).as_bytes();
    let is_released =
        |precision| compute_fingerprint(&[7; 32], Numerics { precision, ..Numerics::default() }) == released;
    assert_eq!(Precision::ALL.map(is_released), [true, false]);
}

#[test]
fn logits_do_not_depend_on_the_rank_count() {
    assert_golden_logits([1, 2, 3, 5, 7, 8, 16].map(|rank_count| Scenario { rank_count, ..Scenario::default() }));
}

#[test]
fn logits_do_not_depend_on_the_kernel_set() {
    let create_scenario = |name| Scenario { rank_count: 2, kernel_names: vec![name], ..Scenario::default() };
    assert_golden_logits(list_kernel_names().into_iter().map(create_scenario));
}

#[test]
fn logits_do_not_depend_on_the_thread_count() {
    let create_scenario = |(rank_count, thread_count)| Scenario { rank_count, thread_count, ..Scenario::default() };
    assert_golden_logits([(1, 2), (1, 7), (3, 3), (8, 4)].map(create_scenario));
}

/// With scattered rows, the forward pass also asserts that it has prefetched the router for the rows that it routes.
#[cfg(target_os = "linux")]
#[test]
fn logits_do_not_depend_on_the_thread_that_runs_a_task() {
    assert_golden_logits([(1, 4, false), (2, 3, true)].map(|(rank_count, thread_count, has_scattered_rows)| {
        Scenario {
            rank_count,
            thread_count,
            has_stalls: true,
            layout: BatchLayout { has_scattered_rows, ..BatchLayout::default() },
            ..Scenario::default()
        }
    }));
}

#[test]
fn logits_do_not_depend_on_the_layer_ranges() {
    assert_golden_logits([(1, None), (3, Some(20))].map(|(rank_count, split_row)| Scenario {
        rank_count,
        layout: BatchLayout { split_row, has_scattered_rows: true, has_joint_experts: true, has_row_major_sums: false },
        is_layer_wise: true,
        ..Scenario::default()
    }));
}

#[test]
fn logits_do_not_depend_on_the_chunk_size_or_the_batch() {
    assert_golden_logits([1, 7, 512].into_iter().flat_map(|chunk_row_count| {
        [false, true].map(|is_batched| Scenario { rank_count: 2, chunk_row_count, is_batched, ..Scenario::default() })
    }));
}

#[test]
fn logits_do_not_depend_on_a_cached_prefix() {
    let scenario = Scenario { rank_count: 3, is_prefix_cached: true, ..Scenario::default() };
    assert_golden_logits([1, 100].map(|chunk_row_count| Scenario { chunk_row_count, ..scenario.clone() }));
}

#[test]
fn logits_do_not_depend_on_the_arrival_order() {
    assert_golden_logits([1, 2, 3].map(|seed| Scenario {
        rank_count: 8,
        shuffle_seed: Some(seed),
        ..Scenario::default()
    }));
}

#[test]
fn logits_do_not_depend_on_the_attention_split() {
    let (all_nodes, even_nodes, odd_nodes) = (select_nodes(1, 0), select_nodes(2, 0), select_nodes(2, 1));
    let cases = [
        (8, vec![odd_nodes]),
        (8, vec![even_nodes, all_nodes, odd_nodes, all_nodes.without(2)]),
        (16, (0..4).map(|first_node| select_nodes(4, first_node)).chain([all_nodes.without(5)]).collect()),
    ];
    assert_golden_logits(cases.map(|(rank_count, attention_nodes)| Scenario {
        rank_count,
        attention_nodes,
        assignment: assign_to_standby_nodes(None, None),
        ..Scenario::default()
    }));
}

/// On 4 ranks a KV head of the grouped models has one holder, and on 7 ranks some have parts of two.
#[test]
fn logits_do_not_depend_on_an_absent_rank() {
    assert_golden_logits([(2, 1), (3, 1), (4, 0), (7, 5), (8, 0), (8, 7), (16, 9)].map(|(rank_count, absent_rank)| {
        Scenario { rank_count, assignment: assign_to_standby_nodes(Some(absent_rank), None), ..Scenario::default() }
    }));
}

#[test]
fn logits_do_not_depend_on_two_absent_ranks() {
    let expert_costs = Some(std::array::from_fn(|node| [900, 100, 250][node % 3]));
    let cases = [(5, [0, 4], None), (7, [1, 2], expert_costs), (8, [2, 3], None), (8, [0, 5], expert_costs)];
    assert_golden_logits(cases.map(|(rank_count, absent_ranks, expert_costs)| Scenario {
        rank_count,
        assignment: Assignment {
            subgroups: None,
            absent_nodes: NodeSet::from_iter(absent_ranks),
            ..assign_to_standby_nodes(None, expert_costs)
        },
        layout: BatchLayout {
            split_row: Some(70),
            has_scattered_rows: true,
            has_joint_experts: true,
            has_row_major_sums: true,
        },
        ..Scenario::default()
    }));
}

#[test]
fn scattered_rows_skip_an_absent_or_excluded_rank() {
    assert_golden_logits([(0, true), (3, true), (3, false)].map(|(absent_rank, is_excluded)| Scenario {
        rank_count: 8,
        topology: TopologyKind::Cliques,
        assignment: assign_to_standby_nodes(Some(absent_rank), None),
        is_excluded,
        layout: BatchLayout {
            split_row: Some(70),
            has_scattered_rows: true,
            has_joint_experts: true,
            has_row_major_sums: false,
        },
        ..Scenario::default()
    }));
}

#[test]
fn logits_do_not_depend_on_the_expert_costs() {
    let expert_costs = Some(std::array::from_fn(|node| [900, 100, 250][node % 3]));
    assert_golden_logits([(2, None), (8, None), (8, Some(4))].map(|(rank_count, absent_rank)| Scenario {
        rank_count,
        assignment: assign_to_standby_nodes(absent_rank, expert_costs),
        ..Scenario::default()
    }));
}

/// Row 100 is the end of a segment. Rows 1 and 37 are inside one, and rows 21 and 206 are among output rows.
#[test]
fn logits_do_not_depend_on_the_micro_batches() {
    let create_scenario = |row| Scenario {
        rank_count: 3,
        layout: BatchLayout { split_row: Some(row), ..BatchLayout::default() },
        ..Scenario::default()
    };
    assert_golden_logits([1, 21, 37, 100, 206].map(create_scenario));
}

/// Steps of 1 row per sequence have fewer rows than ranks.
#[test]
fn logits_do_not_depend_on_the_scattered_rows() {
    use TopologyKind::{Cliques, Mesh, Ring};
    let cases =
        [(2, Mesh, 3, 100, None), (8, Cliques, 1, 23, Some(30)), (5, Ring, 2, 512, Some(521)), (4, Mesh, 1, 1, None)];
    assert_golden_logits(cases.map(|(rank_count, topology, thread_count, chunk_row_count, split_row)| Scenario {
        rank_count,
        topology,
        thread_count,
        chunk_row_count,
        layout: BatchLayout {
            split_row,
            has_scattered_rows: true,
            has_joint_experts: false,
            has_row_major_sums: false,
        },
        ..Scenario::default()
    }));
}

#[test]
fn logits_do_not_depend_on_row_major_sums() {
    use TopologyKind::{Cliques, Mesh, Ring};
    let cases = [(2, Mesh, 3, 512, None, false), (8, Cliques, 2, 23, Some(30), true), (5, Ring, 2, 100, None, true)];
    assert_golden_logits(cases.map(
        |(rank_count, topology, thread_count, chunk_row_count, split_row, is_scattered)| {
            let layout = BatchLayout {
                split_row,
                has_scattered_rows: is_scattered,
                has_joint_experts: true,
                has_row_major_sums: true,
            };
            Scenario { rank_count, topology, thread_count, chunk_row_count, layout, ..Scenario::default() }
        },
    ));
}

/// The delays vary how many experts the first micro-batch runs before the second is routed.
#[test]
fn logits_do_not_depend_on_joint_experts() {
    assert_golden_logits([(1, 7, None), (3, 21, Some(5)), (4, 100, Some(6))].map(|(rank_count, row, shuffle_seed)| {
        Scenario {
            rank_count,
            shuffle_seed,
            thread_count: 2,
            layout: BatchLayout {
                split_row: Some(row),
                has_scattered_rows: false,
                has_joint_experts: true,
                has_row_major_sums: false,
            },
            ..Scenario::default()
        }
    }));
}

#[test]
fn high_precision_logits_do_not_depend_on_the_rank_count() {
    let scenario = Scenario { precision: Precision::High, ..Scenario::default() };
    assert_golden_logits([1, 3, 7].map(|rank_count| Scenario { rank_count, ..scenario.clone() }));
}

fn list_mixed_scenarios() -> [Scenario; 2] {
    Precision::ALL.map(|precision| Scenario {
        has_stalls: false,
        is_excluded: false,
        precision,
        rank_count: 8,
        topology: TopologyKind::Cliques,
        kernel_names: list_kernel_names(),
        thread_count: 2,
        chunk_row_count: 23,
        is_batched: true,
        is_prefix_cached: true,
        shuffle_seed: Some(4),
        attention_nodes: vec![select_nodes(2, 0), select_nodes(1, 0), select_nodes(2, 1)],
        assignment: assign_to_standby_nodes(None, Some(std::array::from_fn(|node| 100 + 50 * node as u16))),
        layout: BatchLayout {
            split_row: Some(11),
            has_scattered_rows: true,
            has_joint_experts: true,
            has_row_major_sums: false,
        },
        is_layer_wise: true,
    })
}

#[test]
fn mixed_kernel_sets_give_the_golden_logits_with_every_other_variation() {
    assert_golden_logits_of_models(list_mixed_scenarios(), |name| !SLOW_MODEL_NAMES.contains(&name));
}

#[test]
fn mixed_kernel_sets_give_the_golden_logits_of_the_slow_models() {
    assert_golden_logits_of_models(list_mixed_scenarios(), |name| SLOW_MODEL_NAMES.contains(&name));
}
