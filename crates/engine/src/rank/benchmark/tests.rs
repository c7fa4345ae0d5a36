use caldera_checkpoint::{Architecture, Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_collective::{CollectiveError, LinkEmulation, LinkModel, TopologyKind};
use caldera_kernels::Kernels;
use caldera_model::Numerics;
use caldera_system::PoolOptions;

use super::recording::RecordedStep;
use super::{BenchmarkError, LayerBenchmark, LayerBenchmarkOptions, LayerSample, StepShape};
use crate::protocol::StepPlan;

fn open_model(name: &str) -> Checkpoint {
    Checkpoint::open(format!("generated:{name}"), OpenOptions::default()).unwrap()
}

fn create_options(kind: TopologyKind, rank_count: usize) -> LayerBenchmarkOptions {
    LayerBenchmarkOptions {
        rank: (rank_count - 1) / 2,
        topology: kind.build_topology(rank_count).unwrap(),
        emulation: LinkEmulation { latency_us: 50.0, jitter_us: 0.0, gbps: Some(1.0) },
        link_model: LinkModel { gbps: 1.0, thread_count: 2, ..LinkModel::default() },
        has_two_micro_batches: None,
        has_scattered_rows: None,
        pool: PoolOptions::with_parked_threads(2),
        thread_stall_share: 0.0,
        kernels: Kernels::detect(),
        numerics: Numerics::default(),
        has_standby_copies: true,
        available_byte_count: 1 << 30,
        max_prefill_row_count: 400,
        decode_recording_count: 2,
    }
}

fn list_shapes() -> [StepShape; 2] {
    [
        StepShape::Prefill { context_length: 70, token_count: 410 },
        StepShape::Decode { context_lengths: vec![300, 90, 63], row_count: 2 },
    ]
}

/// Returns 5 samples of each shape, so that the fifth runs on pages that the first has written.
fn replay_shapes(checkpoint: &Checkpoint, options: &LayerBenchmarkOptions) -> Vec<LayerSample> {
    let mut benchmark = LayerBenchmark::record_shapes(checkpoint, options, &list_shapes()).unwrap();
    list_shapes().iter().flat_map(|shape| benchmark.replay_shape(shape, 5).unwrap()).collect()
}

#[test]
fn every_attention_kind_replays_on_every_topology_with_the_logits_of_one_rank() {
    let list_hashes = |samples: &[LayerSample]| Vec::from_iter(samples.iter().map(|sample| sample.logits_hash));
    let directory = tempfile::tempdir().unwrap();
    let (latent_path, mut latent_shape) =
        (directory.path().join("latent.gguf"), GeneratedShape::from_name("tiny-sparse").unwrap());
    latent_shape.architecture = Architecture::Deepseek2;
    generate_model(&latent_path, &latent_shape, 1).unwrap();
    let latent_model = Checkpoint::open(latent_path, OpenOptions::default()).unwrap();
    for checkpoint in
        ["tiny", "tiny-moe,layers=1", "tiny-mtp", "tiny-sparse", "tiny-windowed", "tiny-compressed", "tiny-delta"]
            .map(open_model)
            .iter()
            .chain([&latent_model])
    {
        let expected_hashes = list_hashes(&replay_shapes(checkpoint, &create_options(TopologyKind::Mesh, 1)));
        assert_ne!(expected_hashes[5], expected_hashes[6], "two decode steps have the same tokens");
        for (kind, rank_count) in [(TopologyKind::Mesh, 8), (TopologyKind::Cliques, 8), (TopologyKind::Ring, 5)] {
            for (has_two_micro_batches, has_scattered_rows) in [(false, false), (true, kind != TopologyKind::Ring)] {
                let options = LayerBenchmarkOptions {
                    has_two_micro_batches: Some(has_two_micro_batches),
                    has_scattered_rows: Some(has_scattered_rows),
                    ..create_options(kind, rank_count)
                };
                let samples = replay_shapes(checkpoint, &options);
                assert_eq!(list_hashes(&samples), expected_hashes, "{} with {options:?}", checkpoint.get_name());
                for LayerSample { layout, .. } in samples {
                    assert_eq!(
                        (layout.split_row.is_some(), layout.has_scattered_rows),
                        (has_two_micro_batches, has_scattered_rows)
                    );
                }
            }
        }
    }
}

#[test]
fn parts_are_positive_and_add_up_to_the_layer() {
    for name in ["tiny-moe,layers=1", "tiny-moe,layers=2", "tiny-moe,layers=3"] {
        for LayerSample { times, .. } in replay_shapes(&open_model(name), &create_options(TopologyKind::Mesh, 2)) {
            let parts = [
                times.experts_ns,
                times.attention_ns,
                times.projections_ns,
                times.collectives_ns,
                times.router_ns,
                times.norms_ns,
                times.planning_ns,
            ];
            assert!(!parts.contains(&0) && times.expert_byte_count > 0, "{name}: {times:?}");
            assert_eq!(parts.iter().sum::<u64>(), times.duration_ns, "{name}: {times:?}");
        }
    }
}

#[test]
fn model_that_exceeds_the_memory_is_refused_before_it_is_loaded() {
    let result = LayerBenchmark::record_shapes(
        &open_model("full-width,layers=1"),
        &create_options(TopologyKind::Mesh, 8),
        &list_shapes(),
    );
    assert!(matches!(result, Err(BenchmarkError::LimitExceeded { actual: 6000..8000, limit: 1024, .. })));
}

/// Returns the error of a decode step whose recording `corrupt_step` has changed.
fn replay_corrupted_step(corrupt_step: impl Fn(&mut RecordedStep, RecordedStep)) -> BenchmarkError {
    let ([_, shape], options) = (list_shapes(), create_options(TopologyKind::Mesh, 4));
    let benchmark = LayerBenchmark::with_recorder(
        &open_model("tiny-moe"),
        &options,
        std::slice::from_ref(&shape),
        |group, plan| {
            if !plan.is_decoding() {
                return group.record_step(plan);
            }
            let mut other_plan =
                StepPlan { assignment: plan.assignment, segments: plan.segments.clone(), ..StepPlan::default() };
            other_plan.segments[0].token_ids[0] ^= 1;
            let (other_step, mut step) = (group.record_step(&other_plan)?, group.record_step(plan)?);
            corrupt_step(&mut step, other_step);
            Ok(step)
        },
    );
    benchmark.unwrap().replay_shape(&shape, 1).unwrap_err()
}

#[test]
fn corrupted_recording_is_an_error() {
    let error = replay_corrupted_step(|step, other_step| step.output.checksum = other_step.output.checksum);
    assert!(matches!(error, BenchmarkError::ReplayMismatch("checksum")), "{error}");
    let error = replay_corrupted_step(|step, other_step| step.output.logits_hash = other_step.output.logits_hash);
    assert!(matches!(error, BenchmarkError::ReplayMismatch("logits")), "{error}");
    // These frames are well-formed, and their sums have valid checksums.
    let error = replay_corrupted_step(|step, other_step| step.links = other_step.links);
    assert!(matches!(error, BenchmarkError::ReplayMismatch("checksum")), "{error}");
    let error = replay_corrupted_step(|step, _| {
        let payload = &mut step.links[1].received_frames[0].1;
        let middle_index = payload.len() / 2;
        payload[middle_index] ^= 0x10;
    });
    assert!(matches!(error, BenchmarkError::Collective(CollectiveError::ChecksumMismatch)), "{error}");
}
