//! The cost model's choices agree with the measurements in journal/micro-batches.md.

use caldera_checkpoint::{Checkpoint, GeneratedShape, ModelConfig};
use caldera_collective::{AllReduceEstimator, LinkModel, Topology};
use caldera_model::cost::ModelWork;
use caldera_model::{BatchLayout, LayoutEstimate};

fn describe_model(preset_name: &str) -> (ModelConfig, ModelWork) {
    let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name(preset_name).unwrap()).unwrap();
    (checkpoint.get_config().clone(), ModelWork::new(&checkpoint, Default::default()))
}

/// Returns the split row, and whether the layout has scattered rows and joint experts.
fn choose_layout(
    (config, work): &(ModelConfig, ModelWork),
    rank_count: usize,
    model: LinkModel,
    segment_lengths: &[usize],
) -> (Option<usize>, bool, bool) {
    let estimator = AllReduceEstimator::new(&Topology::mesh(rank_count).unwrap(), model);
    let BatchLayout { split_row, has_scattered_rows, has_joint_experts, .. } =
        LayoutEstimate::choose_fastest(config, work, &estimator, segment_lengths).layout;
    (split_row, has_scattered_rows, has_joint_experts)
}

#[test]
fn slow_links_are_hidden_and_large_batches_have_scattered_rows() {
    let (config, model) = (
        describe_model("full-width"),
        LinkModel { latency_us: 1200.0, gbps: 3.333, thread_count: 3, ..LinkModel::default() },
    );
    assert_eq!(choose_layout(&config, 8, model, &[4]), (None, false, false));
    assert_eq!(choose_layout(&config, 8, model, &[1; 16]), (Some(8), false, true));
    assert_eq!(choose_layout(&config, 8, model, &[1; 4]), (Some(2), false, true));
    assert_eq!(choose_layout(&config, 8, model, &[2; 16]), (Some(16), false, true));
    assert_eq!(choose_layout(&config, 8, model, &[5; 15]), (Some(35), true, true));
    assert_eq!(choose_layout(&config, 8, model, &[2048]), (Some(1024), true, false));
    assert_eq!(choose_layout(&config, 1, model, &[2048]), (None, false, false));
}

#[test]
fn decode_on_fast_links_has_one_micro_batch() {
    for (preset_name, rank_count, thread_count) in [("narrow-96", 8, 3), ("rank-pair", 2, 14)] {
        let model = LinkModel { thread_count, ..LinkModel::default() };
        assert_eq!(
            choose_layout(&describe_model(preset_name), rank_count, model, &[1; 16]),
            (None, false, false),
            "{preset_name}"
        );
    }
}

#[test]
fn prefill_of_a_rank_with_many_threads_on_fast_links_has_one_micro_batch() {
    let model = LinkModel { latency_us: 50.0, gbps: 80.0, thread_count: 28, ..LinkModel::default() };
    assert_eq!(choose_layout(&describe_model("full-width"), 8, model, &[1024]), (None, true, false));
}

#[test]
fn a_rank_with_many_threads_scatters_16_rows_but_not_1() {
    let (config, model) = (describe_model("full-width"), LinkModel { thread_count: 28, ..LinkModel::default() });
    assert_eq!(choose_layout(&config, 8, model, &[1; 16]), (None, true, false));
    assert_eq!(choose_layout(&config, 8, model, &[1]), (None, false, false));
}

#[test]
fn a_chunk_that_exceeds_one_reduction_is_split_even_on_one_rank() {
    let mut config = describe_model("narrow-96");
    config.0.hidden_size = 16_384;
    assert_eq!(choose_layout(&config, 1, LinkModel::default(), &[2048]).0, Some(1024));
}
