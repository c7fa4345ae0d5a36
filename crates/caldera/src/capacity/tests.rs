use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_collective::{LinkModel, TopologyKind};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::Numerics;
use caldera_model::cost::{KERNEL_EFFICIENCY, MachineRates, RoutingModel};

use super::*;

/// One of 8 ranks on a shared machine with 32 cores.
fn create_hardware() -> Hardware {
    Hardware {
        memory_byte_count: 16 << 30,
        rates: MachineRates { memory_gb_per_s: 25.0, int8_gmac_per_s: 500.0 },
        disk_gb_per_s: 1.0,
        link: LinkModel::default(),
    }
}

/// A step reads one byte per nanosecond, which takes far longer than its arithmetic.
fn create_memory_bound_hardware() -> Hardware {
    let rates = MachineRates { memory_gb_per_s: 1.0 / KERNEL_EFFICIENCY, ..create_hardware().rates };
    Hardware { rates, ..create_hardware() }
}

fn create_checkpoint(shape_name: &str) -> Checkpoint {
    Checkpoint::from_shape(&GeneratedShape::from_name(shape_name).unwrap()).unwrap()
}

#[derive(Clone, Copy)]
struct Case {
    rank_count: usize,
    topology: TopologyKind,
    hardware: Hardware,
    target: Target,
}

impl Case {
    fn new(session_count: usize, context_length: usize) -> Self {
        let target = Target { session_count, context_length, tokens_per_s: 25.0, routing_skew: 0.0, drafting: None };
        Self { rank_count: 8, topology: TopologyKind::Mesh, hardware: create_hardware(), target }
    }

    fn predict(self, checkpoint: &Checkpoint) -> Prediction {
        let topology = self.topology.build_topology(self.rank_count).unwrap();
        Planner::new(checkpoint, Numerics::default(), &topology, self.hardware, self.target).unwrap().predict().unwrap()
    }
}

fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() <= tolerance, "{actual} is not within {tolerance} of {expected}");
}

#[test]
fn a_described_shape_gives_the_prediction_of_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.gguf");
    generate_model(&path, &GeneratedShape::from_name("tiny-moe").unwrap(), 0).unwrap();
    let checkpoints = [Checkpoint::open(&path, OpenOptions::default()).unwrap(), create_checkpoint("tiny-moe")];
    let [from_file, from_shape] =
        checkpoints.map(|checkpoint| serde_json::to_value(Case::new(4, 1000).predict(&checkpoint)).unwrap());
    assert_eq!(from_file, from_shape);
}

#[test]
fn each_hop_of_each_all_reduce_costs_the_link_latency() {
    let checkpoint = create_checkpoint("narrow-96");
    for (topology, hop_count) in [(TopologyKind::Mesh, 1.0), (TopologyKind::Cliques, 2.0), (TopologyKind::Cube, 3.0)] {
        let [near_ms, far_ms] = [50.0, 100.0].map(|latency_us| {
            let hardware = Hardware { link: LinkModel { latency_us, ..LinkModel::default() }, ..create_hardware() };
            Case { topology, hardware, ..Case::new(1, 64) }.predict(&checkpoint).decode.step_ms
        });
        assert_near(far_ms - near_ms, hop_count * 192.0 * 0.05, 0.03);
    }
    assert_eq!(Case { rank_count: 1, ..Case::new(1, 64) }.predict(&checkpoint).decode.step.wait_ms, 0.0);
}

#[test]
fn a_step_reads_only_the_selected_experts() {
    let checkpoint = create_checkpoint("wide-moe");
    let hardware = create_memory_bound_hardware();
    let expert_ms = 4.0 * 3.0 * 4096.0 * 192.0 * 18.0 / 32.0 / 1e6;
    let router_ms = 4.0 * 128.0 * 4096.0 * 4.0 / 1e6;
    // 16 rows that each select 8 of 128 experts touch 82.4 of them on average.
    for (session_count, expert_count) in [(1, 8.0), (16, 82.4), (256, 128.0)] {
        let step = Case { hardware, ..Case::new(session_count, 64) }.predict(&checkpoint).decode.step;
        assert_near(step.mlp_ms, expert_count * expert_ms + router_ms, 0.1);
    }
}

#[test]
fn both_replicas_store_each_session_and_one_reads_it() {
    let hardware = create_memory_bound_hardware();
    let prediction = Case { hardware, ..Case::new(16, 64_000) }.predict(&create_checkpoint("narrow-96"));
    let kv_byte_count = 16 * 64_000 * 96 * 85;
    assert!(prediction.memory.iter().all(|rank| rank.kv_byte_count == kv_byte_count));
    assert_near(prediction.decode.step.attention_ms, kv_byte_count as f64 / 2.0 / 1e6, 0.01);
}

#[test]
fn the_longest_context_holds_the_rate_and_one_more_page_does_not() {
    let checkpoint = create_checkpoint("narrow-96");
    let capacity = Case::new(16, 64).predict(&checkpoint).capacity;
    assert!(capacity.is_sorted_by(|fewer, more| fewer.max_context_length >= more.max_context_length));
    assert_eq!(capacity[15].limit, Limit::StepTime);
    let get_step_ms = |context_length| Case::new(16, context_length).predict(&checkpoint).decode.step_ms;
    assert!(get_step_ms(capacity[15].max_context_length) <= 40.0);
    assert!(get_step_ms(capacity[15].max_context_length + PAGE_TOKEN_COUNT) > 40.0);
}

#[test]
fn kv_memory_and_the_model_also_limit_the_context() {
    let hardware = Hardware { memory_byte_count: 116 << 20, ..create_hardware() };
    let prediction = Case { hardware, ..Case::new(16, 64) }.predict(&create_checkpoint("tiny"));
    let (alone, batched) = (&prediction.capacity[0], &prediction.capacity[15]);
    assert_eq!((alone.limit, alone.max_context_length), (Limit::ModelContext, 65_536));
    let page_count = prediction.memory[0].kv_capacity_byte_count as usize / (2 * 85 * PAGE_TOKEN_COUNT);
    assert_eq!((batched.limit, batched.max_context_length), (Limit::KvMemory, page_count / 16 * PAGE_TOKEN_COUNT));
}

#[test]
fn a_rank_without_a_replica_reads_every_context_from_disk() {
    let checkpoint = create_checkpoint("narrow-96");
    let replicated = Case::new(16, 16_000).predict(&checkpoint).recovery;
    assert!(replicated.has_kv_replicas && 10.0 * replicated.all_ranks_s < replicated.recompute_s);
    assert_near(replicated.all_ranks_s - replicated.one_rank_s, 16.0 * 16_000.0 * 96.0 * 85.0 / 1e9, 1e-6);
    let unreplicated = Case { rank_count: 4, ..Case::new(16, 16_000) }.predict(&checkpoint).recovery;
    assert!(!unreplicated.has_kv_replicas && unreplicated.one_rank_s == unreplicated.all_ranks_s);
    assert!(replicated.kv_repair_s > replicated.all_ranks_s - replicated.one_rank_s && unreplicated.kv_repair_s == 0.0);
}

#[test]
fn a_cache_hit_shortens_the_first_token_time_and_other_sessions_lengthen_it() {
    let times = Case::new(16, 4096).predict(&create_checkpoint("narrow-96")).first_token;
    assert!(10.0 * times.cached_idle_s < times.uncached_idle_s);
    assert!(times.cached_idle_s < times.cached_busy_s && times.uncached_idle_s < times.uncached_busy_s);
}

#[test]
fn routing_skew_gives_the_expert_counts_of_full_width() {
    let checkpoint = create_checkpoint("full-width");
    let experts = checkpoint.get_config().experts.as_ref().unwrap();
    for (routing_skew, row_count, expert_count) in [(0.0, 16, 106.0), (0.3, 1, 8.0), (0.3, 16, 87.0), (0.3, 64, 176.0)]
    {
        assert_near(RoutingModel::new(experts, routing_skew).count_selected_experts(row_count), expert_count, 0.02);
    }
}

#[test]
fn drafts_are_fewer_with_more_sessions_or_a_slower_drafter() {
    let checkpoint = create_checkpoint("full-width");
    let hardware = Hardware { link: LinkModel { latency_us: 1200.0, ..LinkModel::default() }, ..create_hardware() };
    let predict_decode = |session_count, weight_byte_count| {
        let mut case = Case { hardware, ..Case::new(session_count, 18_000) };
        case.target.drafting = Some(Drafting { acceptance: 0.7, weight_byte_count });
        case.predict(&checkpoint).decode
    };
    let (alone, plain) = (predict_decode(1, 0), Case { hardware, ..Case::new(1, 18_000) }.predict(&checkpoint).decode);
    assert!(alone.get_tokens_per_s() > 1.2 * plain.get_tokens_per_s() && plain.draft_count == 0);
    assert_near(alone.tokens_per_step, (1.0 - libm::pow(0.7, 1.0 + alone.draft_count as f64)) / 0.3, 1e-9);
    // With more sessions than 16, a step reads most experts anyway, and further rows become cheap again.
    assert_eq!([1, 2, 4, 16, 32].map(|session_count| predict_decode(session_count, 0).draft_count), [3, 2, 1, 1, 2]);
    assert_eq!(predict_decode(1, 1 << 30).draft_count, 0);
}

#[test]
fn group_count_is_the_least_that_holds_the_rate() {
    let checkpoint = create_checkpoint("narrow-96");
    let predict_load = |session_count, tokens_per_s| {
        let case = Case::new(session_count, 1024);
        Case { target: Target { tokens_per_s, ..case.target }, ..case }.predict(&checkpoint)
    };
    let [rate_of_5, rate_of_6] = [5, 6].map(|count| predict_load(count, 1.0).decode.get_tokens_per_s());
    let group_counts = [5, 6, 10, 11, 64].map(|count| predict_load(count, rate_of_5.midpoint(rate_of_6)).group_count);
    assert_eq!(group_counts, [1, 2, 2, 3, 13].map(Some));
    assert_eq!(predict_load(4, 1e9).group_count, None);
}
