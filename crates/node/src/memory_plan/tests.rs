use caldera_checkpoint::GeneratedShape;

use super::*;

#[test]
fn plan_has_the_buffers_of_latent_attention_and_the_queues_of_the_disk() {
    let plan_buffer_mib = |shape_name, has_kv_disk| {
        let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name(shape_name).unwrap()).unwrap();
        let demand = MemoryDemand { has_kv_disk, standby_copies: Some(false), ..create_demand(&checkpoint) };
        let plan = demand.plan_memory().unwrap();
        (plan.latent_byte_count + plan.queue_byte_count) >> 20
    };
    assert_eq!((plan_buffer_mib("full-width", false), plan_buffer_mib("full-width", true)), (0, 200));
    assert!((150..250).contains(&plan_buffer_mib("kimi-k2", false)));
    assert!(plan_buffer_mib("glm-5", false) > plan_buffer_mib("kimi-k2", false) + 80);
}

#[test]
fn default_kv_memory_leaves_room_for_the_measured_peak() {
    assert_room_for_the_measured_peak(None, Some(false));
}

#[test]
fn default_standby_copies_leave_room_for_the_measured_peak() {
    assert_room_for_the_measured_peak(None, None);
}

#[test]
fn configured_kv_memory_leaves_room_for_the_measured_peak() {
    assert_room_for_the_measured_peak(Some(ByteSize::mib(900)), Some(false));
}

fn assert_room_for_the_measured_peak(kv_memory: Option<ByteSize>, standby_copies: Option<bool>) {
    // Each of 2 ranks peaked this far above its weights and KV (journal/bugs/memory-exceeds-limit.md). The first point
    // is extrapolated.
    const PEAK_MIB_BY_ROW_COUNT: [(usize, usize); 4] = [(0, 140), (256, 354), (512, 571), (1024, 802)];
    let shape = GeneratedShape { layer_count: 2, ..GeneratedShape::from_name("wide-moe").unwrap() };
    let checkpoint = Checkpoint::from_shape(&shape).unwrap();
    for available_mib in (2700..6000).step_by(100) {
        let demand = MemoryDemand {
            work_shares: &[1; 2],
            other_byte_count: crate::NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
            available_memory: ByteSize::mib(available_mib),
            kv_memory,
            standby_copies,
            ..create_demand(&checkpoint)
        };
        let plan = match demand.plan_memory() {
            Err(error) if kv_memory.is_some() && error.to_string().contains("of weights and buffers") => continue,
            result => result.unwrap(),
        };
        // Without standby copies, the default KV memory leaves room for the largest steps.
        let is_unconstrained = kv_memory.is_none() && standby_copies == Some(false);
        let row_count = if is_unconstrained { MAX_STEP_ROW_COUNT } else { plan.max_step_row_count };
        let index = PEAK_MIB_BY_ROW_COUNT.partition_point(|point| point.0 < row_count);
        let (low, high) = (PEAK_MIB_BY_ROW_COUNT[index - 1], PEAK_MIB_BY_ROW_COUNT[index]);
        let peak_mib = low.1 + (high.1 - low.1) * (row_count - low.0) / (high.0 - low.0);
        let byte_count = plan.weight_byte_count + plan.standby_byte_count + plan.kv_byte_count + (peak_mib << 20);
        assert!(byte_count as u64 <= demand.available_memory.0, "the peak exceeds {available_mib} MiB: {plan:?}");
    }
}

#[test]
fn peak_reserve_keeps_the_standby_copies_and_the_longest_request() {
    for shape_name in ["tiny", "narrow-96"] {
        let shape = GeneratedShape { vocabulary_size: 32_768, ..GeneratedShape::from_name(shape_name).unwrap() };
        let checkpoint = Checkpoint::from_shape(&shape).unwrap();
        let demand = MemoryDemand { work_shares: &[1; 2], ..create_demand(&checkpoint) };
        let MemoryPlan { weight_byte_count, standby_byte_count, .. } = demand.plan_memory().unwrap();
        let fixed_memory = ByteSize((weight_byte_count + standby_byte_count) as u64);
        for free_mib in (10..2000).step_by(50) {
            let available_memory = fixed_memory + ByteSize::mib(free_mib);
            let plan = MemoryDemand { available_memory, ..demand }.plan_memory().unwrap();
            assert!(plan.has_standby_copies, "{shape_name} with {free_mib} MiB: {plan:?}");
            let kv_byte_count = plan_kv_memory(fixed_memory, None, available_memory).unwrap().0 as usize;
            let max_length = checkpoint.get_config().context_length.min(kv_byte_count / plan.kv_token_byte_count);
            assert!(
                plan.kv_byte_count >= max_length * plan.kv_token_byte_count,
                "{shape_name} with {free_mib} MiB: {plan:?}"
            );
        }
    }
}

/// The fit for `create_large_checkpoint` is a resident size of 162 MiB.
const MEASUREMENTS: [ProcessMemory; 2] = [
    ProcessMemory { peak: ByteSize::mib(340), resident: ByteSize::mib(120) },
    ProcessMemory { peak: ByteSize::mib(400), resident: ByteSize::mib(200) },
];

fn create_large_checkpoint(layer_count: usize) -> Checkpoint {
    let shape = GeneratedShape::from_name("narrow-96").unwrap();
    Checkpoint::from_shape(&GeneratedShape { vocabulary_size: 151_936, layer_count, context_length: 1024, ..shape })
        .unwrap()
}

#[test]
fn default_standby_copies_stay_exactly_if_the_measured_plan_fits() {
    let checkpoint = create_large_checkpoint(256);
    let demand = MemoryDemand {
        work_shares: &[1; 2],
        kv_memory: Some(ByteSize::mib(16)),
        other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
        ..create_demand(&checkpoint)
    };
    let MemoryPlan { weight_byte_count, standby_byte_count, .. } = demand.plan_memory().unwrap();
    for measurement in MEASUREMENTS {
        let lower_bound =
            ByteSize((weight_byte_count + standby_byte_count) as u64) + measurement.resident + ByteSize::mib(16);
        let plan_memory = |available_memory, standby_copies| {
            MemoryDemand { available_memory, standby_copies, ..demand }.plan_measured_memory(measurement)
        };
        let mut choices = Vec::new();
        for offset_mib in (0..400).step_by(10) {
            let memory_limit = lower_bound + ByteSize::mib(offset_mib) - ByteSize::mib(1);
            let plan = plan_memory(memory_limit, None).unwrap();
            assert_eq!(plan.get_excess_byte_count(), 0, "{plan:?}");
            let has_room = plan_memory(memory_limit, Some(true)).is_ok_and(|plan| plan.get_excess_byte_count() == 0);
            assert_eq!(plan.has_standby_copies, has_room, "{plan:?}");
            choices.push(has_room);
        }
        choices.dedup();
        assert_eq!(choices, [false, true]);
    }
}

#[test]
fn negligible_standby_copies_stay_if_no_plan_is_predicted_to_fit() {
    let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("tiny").unwrap()).unwrap();
    let demand = MemoryDemand {
        work_shares: &[1; 2],
        kv_memory: Some(ByteSize::mib(16)),
        other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
        available_memory: ByteSize::mib(265),
        ..create_demand(&checkpoint)
    };
    let measurement = ProcessMemory { peak: ByteSize::mib(200), resident: ByteSize::mib(200) };
    let plan = demand.plan_measured_memory(measurement).unwrap();
    assert!(plan.has_standby_copies && plan.get_excess_byte_count() > 0, "{plan:?}");
}

#[test]
fn default_kv_memory_and_disk_queues_shrink_until_the_smallest_steps_fit() {
    let checkpoint = create_large_checkpoint(2);
    for available_mib in (300..900).step_by(5) {
        let demand = MemoryDemand {
            work_shares: &[1; 2],
            has_kv_disk: true,
            other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
            available_memory: ByteSize::mib(available_mib),
            standby_copies: Some(false),
            ..create_demand(&checkpoint)
        };
        let plan = demand.plan_memory().unwrap();
        let kv_token_count = plan.kv_byte_count / plan.kv_token_byte_count;
        assert!(kv_token_count >= 1024, "{plan:?}");
        assert!(plan.get_excess_byte_count() == 0 || (kv_token_count, plan.queue_byte_count) == (1024, 0), "{plan:?}");
    }
}

#[test]
fn refusal_names_settings_that_fit() {
    let checkpoint = create_large_checkpoint(96);
    let other_byte_count = NodePlan::predict_buffer_byte_count(checkpoint.get_config());
    for (measurement, has_kv_disk) in MEASUREMENTS.into_iter().flat_map(|memory| [(memory, false), (memory, true)]) {
        let plan_memory = |available_memory, kv_memory| {
            let demand = create_demand(&checkpoint);
            MemoryDemand { available_memory, kv_memory: Some(kv_memory), other_byte_count, has_kv_disk, ..demand }
                .plan_measured_memory(measurement)
        };
        let kv_memory = ByteSize::mib(500);
        let plain = MemoryDemand { standby_copies: Some(false), ..create_demand(&checkpoint) }.plan_memory().unwrap();
        let memory_limit = ByteSize(plain.weight_byte_count as u64 - 1) + measurement.resident + kv_memory;
        let message = plan_memory(memory_limit, kv_memory).unwrap_err().to_string();
        let parse_size = |prefix| message.split_once(prefix).unwrap().1.split(' ').next().unwrap().parse().unwrap();
        for (memory_limit, kv_memory) in [(parse_size("at least "), kv_memory), (memory_limit, parse_size("at most "))]
        {
            let plan = plan_memory(memory_limit, kv_memory).unwrap();
            assert_eq!(
                (plan.max_step_row_count, plan.get_excess_byte_count()),
                (MIN_STEP_ROW_COUNT, 0),
                "{message}: {plan:?}"
            );
        }
    }
}

fn create_demand(checkpoint: &Checkpoint) -> MemoryDemand<'_> {
    MemoryDemand {
        pairing: None,
        needs_mirror_copies: false,
        checkpoint,
        work_shares: &[1; 8],
        rank: 0,
        kv_type: KvType::default(),
        other_byte_count: 0,
        has_draft_tokenizer: false,
        has_kv_disk: false,
        kv_memory: None,
        available_memory: ByteSize::gb(512),
        sharing_node_count: 1,
        peak_token_count: 0,
        standby_copies: None,
        max_missing_count: 0,
    }
}

#[test]
fn standby_copies_need_memory_beside_the_kv_of_the_peak() {
    let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("full-width").unwrap()).unwrap();
    let plan_memory = |available_gb, kv_memory, sharing_node_count, standby_copies| {
        let demand = MemoryDemand {
            pairing: None,
            needs_mirror_copies: false,
            checkpoint: &checkpoint,
            work_shares: &[1; 8],
            rank: 3,
            kv_type: KvType::default(),
            other_byte_count: 0,
            has_draft_tokenizer: false,
            has_kv_disk: false,
            kv_memory,
            available_memory: ByteSize::gb(available_gb),
            sharing_node_count,
            peak_token_count: 16 << 16,
            standby_copies,
            max_missing_count: 0,
        };
        demand.plan_memory().unwrap()
    };
    let plan = plan_memory(12, None, 1, None);
    assert!(plan.standby_byte_count.abs_diff(plan.weight_byte_count) < plan.weight_byte_count / 10, "{plan:?}");
    assert!(plan.weight_byte_count + plan.standby_byte_count + plan.kv_byte_count < 12_000_000_000);
    let kv_memory = Some(ByteSize::mb(100));
    for (arguments, expected) in [
        ((12, None, 1, Some(false)), false),
        ((7, None, 1, None), false),
        ((7, None, 1, Some(true)), true),
        ((5, None, 1, Some(true)), false),
        ((7, kv_memory, 1, None), true),
        ((40, kv_memory, 8, None), false),
    ] {
        let plan = plan_memory(arguments.0, arguments.1, arguments.2, arguments.3);
        assert_eq!((plan.has_standby_copies, plan.standby_byte_count > 0), (expected, expected), "{arguments:?}");
    }
}

#[test]
fn mirror_copies_are_the_first_to_give_way_to_kv_memory() {
    let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("full-width").unwrap()).unwrap();
    let describe_plan = |(memory_gb, needs_mirror_copies)| {
        let demand = MemoryDemand {
            work_shares: &[1; 8],
            pairing: Some(MirrorPairing::Adjacent),
            needs_mirror_copies,
            available_memory: ByteSize::gb(memory_gb),
            peak_token_count: 3_000_000,
            ..create_demand(&checkpoint)
        };
        let plan = demand.plan_memory().unwrap();
        (plan.has_standby_copies, plan.has_mirror_copies())
    };
    let plans = [(32, false), (12, false), (12, true), (5, false)].map(describe_plan);
    assert_eq!(plans, [(true, true), (true, false), (true, true), (false, false)]);
}
