//! Runs the scheduler against a simulated rank whose KV is the token IDs themselves, on a virtual clock.

use std::collections::HashMap;

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_sampling::SampledToken;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::api::{GenerationId, RequestTag};

const INVALID_TOKEN_ID: u32 = u32::MAX;
const FAILING_TOKEN_ID: u32 = 999;

/// Repeats earlier text most of the time, so that some drafts are accepted and some are not.
fn compute_next_token(context: &[u32]) -> u32 {
    let hash = context.iter().fold(0u32, |hash, &token_id| hash.wrapping_mul(31).wrapping_add(token_id)) >> 3;
    if hash.is_multiple_of(9) { hash % 50 } else { context[context.len().saturating_sub(13)] }
}

fn compute_expected_tokens(prompt: &[u32], count: usize) -> Vec<u32> {
    let mut context = prompt.to_vec();
    (0..count).for_each(|_| context.push(compute_next_token(&context)));
    context.split_off(prompt.len())
}

fn create_prompt(seed: u64, length: usize) -> Vec<u32> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    (0..length).map(|_| generator.random_range(0..900)).collect()
}

fn create_tag(id: GenerationId) -> RequestTag {
    u128::from(id).to_le_bytes()
}

#[derive(Default)]
struct Record {
    token_ids: Vec<u32>,
    token_times_ns: Vec<u64>,
    cached_token_count: u32,
    failure: Option<Refusal>,
    is_finished: bool,
    permit_request_count: usize,
}

impl Record {
    fn get_max_gap_ns(&self) -> u64 {
        self.token_times_ns.windows(2).map(|times| times[1] - times[0]).max().unwrap()
    }
}

struct Simulation<'a> {
    scheduler: Scheduler<'a>,
    pages: Vec<[u32; PAGE_TOKEN_COUNT]>,
    now_ns: u64,
    fixed_step_ns: u64,
    records: HashMap<GenerationId, Record>,
}

fn create_cost_model() -> CostModel {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.gguf");
    generate_model(&path, &GeneratedShape { layer_count: 96, ..GeneratedShape::from_name("tiny").unwrap() }, 0)
        .unwrap();
    CostModel::new(Checkpoint::open(&path, OpenOptions::default()).unwrap().get_config(), 32)
}

impl<'a> Simulation<'a> {
    fn new(cost_model: &'a mut CostModel, page_count: usize, options: SchedulerOptions) -> Self {
        let kv_token_capacity = page_count * PAGE_TOKEN_COUNT;
        let limits = GroupLimits { context_length: 65_536, vocabulary_size: 1000, kv_token_capacity, queue_limit: 128 };
        let replica_balancers = vec![ReplicaBalancer::new(0..2, &[1, 1], 0)];
        let group =
            GroupShape { limits, rank_count: 8, page_count, unused_start: 0, replica_balancers, max_transfer_count: 8 };
        let scheduler = Scheduler::new(options, group, &[], cost_model, SchedulerStatistics::default());
        let pages = vec![[INVALID_TOKEN_ID; PAGE_TOKEN_COUNT]; page_count];
        Self { scheduler, pages, now_ns: 0, fixed_step_ns: 14_000_000, records: HashMap::new() }
    }

    fn start(&mut self, id: GenerationId, scope: u8, prompt: &[u32], max_token_count: Option<u32>) {
        let generation = self.register_generation(id, scope, prompt, max_token_count);
        self.scheduler.handle_command(SchedulerCommand::Start(generation));
    }

    fn register_generation(
        &mut self,
        id: GenerationId,
        scope: u8,
        prompt: &[u32],
        max_token_count: Option<u32>,
    ) -> Generation {
        self.records.insert(id, Record::default());
        Generation {
            id,
            request_tag: create_tag(id),
            cache_scope: [scope; 32],
            prompt: prompt.into(),
            generated: Vec::new(),
            sampling: Default::default(),
            max_token_count,
            stop_token_ids: Vec::new(),
        }
    }

    /// Returns false if the scheduler is idle.
    fn run_step(&mut self) -> bool {
        let start_ns = self.now_ns;
        let plan = self.scheduler.plan_step(start_ns);
        if let Some(plan) = &plan {
            let outcome = StepOutcome { segments: self.execute_plan(plan), attention_durations_ns: vec![1; 8] };
            self.scheduler.complete_step(outcome, start_ns, self.now_ns);
        }
        for event in self.scheduler.take_events() {
            match event {
                GenerationEvent::Progress { id, cached_token_count, .. } => {
                    self.records.get_mut(&id).unwrap().cached_token_count = cached_token_count;
                }
                GenerationEvent::Token { id, index, token_id, finish, .. } => {
                    let record = self.records.get_mut(&id).unwrap();
                    assert!(index as usize == record.token_ids.len() && !record.is_finished);
                    record.token_ids.push(token_id);
                    record.token_times_ns.push(self.now_ns);
                    record.is_finished = finish.is_some();
                }
                GenerationEvent::Failed { id, cause } => self.records.get_mut(&id).unwrap().failure = Some(cause),
                GenerationEvent::PermitRequest { id } => self.records.get_mut(&id).unwrap().permit_request_count += 1,
                GenerationEvent::CacheRecovered { .. } => {}
            }
        }
        plan.is_some()
    }

    fn execute_plan(&mut self, plan: &StepPlan) -> Vec<SegmentOutcome> {
        for &operation in &plan.page_operations {
            match operation {
                PageOperation::Copy { source, target } => self.pages[target as usize] = self.pages[source as usize],
                PageOperation::Erase { page, first_token, .. } => {
                    self.pages[page as usize][first_token..].fill(INVALID_TOKEN_ID)
                }
                PageOperation::Seal { .. } => {}
            }
        }
        self.now_ns += self.fixed_step_ns;
        for segment in &plan.segments {
            for (position, &token_id) in (segment.first_position..).zip(&segment.token_ids) {
                self.pages[segment.pages[position / PAGE_TOKEN_COUNT] as usize][position % PAGE_TOKEN_COUNT] = token_id;
                self.now_ns += 300_000 + 20 * position as u64;
            }
            self.now_ns += 50 * segment.first_position as u64;
        }
        let compute_outcome = |segment: &crate::plan::PlannedSegment| {
            let context: Vec<u32> = segment.pages.iter().flat_map(|&page| self.pages[page as usize]).collect();
            let length = segment.first_position + segment.token_ids.len();
            let sampled_count = segment.sampling.len();
            let sample =
                |end: usize| Some(SampledToken { token_id: compute_next_token(&context[..=end]), logprobs: None });
            let has_failed = segment.token_ids.contains(&FAILING_TOKEN_ID);
            SegmentOutcome { has_failed, tokens: (length - sampled_count..length).map(sample).collect() }
        };
        plan.segments.iter().map(compute_outcome).collect()
    }

    fn purge_request(&mut self, id: GenerationId, scope: u8, token_ids: Vec<u32>) {
        self.scheduler.handle_command(SchedulerCommand::PurgePrefix { cache_scope: [scope; 32], token_ids });
        self.scheduler.handle_command(SchedulerCommand::PurgeRequests(vec![create_tag(id)]));
    }

    fn run_until_idle(&mut self) {
        while self.run_step() {}
    }
}

fn disable_speculation() -> SchedulerOptions {
    SchedulerOptions { is_speculation_enabled: false, ..Default::default() }
}

#[test]
fn random_traffic_gets_the_right_tokens_and_returns_all_pages() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 48, SchedulerOptions::default());
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let (mut prompts, mut cancelled_ids) = (Vec::new(), Vec::new());
    for id in 0..1000 {
        let mut prompt = create_prompt(generator.random_range(0..4), generator.random_range(1..500));
        prompt.extend(create_prompt(100 + id, generator.random_range(0..70)));
        prompt.extend((id % 50 == 0).then_some(FAILING_TOKEN_ID));
        let max_token_count = (id % 40 != 1).then(|| generator.random_range(1..150));
        simulation.start(id, generator.random_range(0..2), &prompt, max_token_count);
        prompts.push(prompt);
        (0..generator.random_range(0..40)).for_each(|_| _ = simulation.run_step());
        let target_id = id.saturating_sub(generator.random_range(0..6));
        if generator.random_bool(0.2) {
            simulation.scheduler.handle_command(SchedulerCommand::Cancel(target_id));
            cancelled_ids.push(target_id);
        } else if generator.random_bool(0.1) {
            simulation.purge_request(target_id, 0, prompts[target_id as usize].clone());
        }
    }
    simulation.run_until_idle();
    for (id, prompt) in (0..).zip(&prompts) {
        let record = &simulation.records[&id];
        assert_eq!(record.token_ids, compute_expected_tokens(prompt, record.token_ids.len()), "request {id}");
        let has_expected_end = match record.failure {
            Some(Refusal::NonFiniteValue) => id % 50 == 0,
            Some(Refusal::KvCapacityExceeded { .. }) => id % 40 == 1,
            _ => record.is_finished && id % 50 != 0,
        };
        assert!(has_expected_end || cancelled_ids.contains(&id), "request {id}");
    }
    let statistics = simulation.scheduler.get_statistics();
    assert_eq!((statistics.reserved_page_count, statistics.queued_count), (0, 0));
    assert_eq!(simulation.scheduler.take_dequeued_count(), 1000);
    assert!(statistics.preemption_total > 0 && statistics.cached_token_total > 0);
    assert!((1..statistics.drafted_token_total).contains(&statistics.accepted_draft_token_total));
}

#[test]
fn a_request_waits_until_its_kv_fits() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 4096 / PAGE_TOKEN_COUNT, disable_speculation());
    (0..3).for_each(|id| simulation.start(id, 0, &create_prompt(id, 1500), Some(500)));
    simulation.run_until_idle();
    let get_times = |id| &simulation.records[&id].token_times_ns;
    assert!((0..3).all(|id| get_times(id).len() == 500));
    assert!(get_times(1)[0] < get_times(0)[499] && get_times(2)[0] > get_times(0)[499].min(get_times(1)[499]));
}

#[test]
fn the_cache_serves_up_to_the_first_differing_token_of_one_scope_until_it_is_purged() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 100, disable_speculation());
    let prompt = create_prompt(0, 1000);
    let edited_prompt = [&prompt[..777], &[901, 902]].concat();
    let mut run_request = |id, scope, prompt: &[u32], is_purged: bool| {
        simulation.start(id, scope, prompt, Some(3));
        simulation.run_until_idle();
        let token_ids = [prompt, &simulation.records[&id].token_ids].concat();
        if is_purged {
            simulation.purge_request(id, scope, token_ids);
        }
        simulation.records[&id].cached_token_count
    };
    assert_eq!(run_request(0, 0, &prompt, false), 0);
    assert_eq!(run_request(1, 0, &edited_prompt, false), 777);
    assert_eq!(run_request(2, 1, &prompt, false), 0);
    assert_eq!(run_request(3, 0, &prompt, true), 999);
    assert_eq!(run_request(4, 0, &prompt, false), 0);
}

#[test]
fn concurrent_requests_prefill_a_shared_document_once() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 1000, disable_speculation());
    (0..3).for_each(|id| simulation.start(id, 0, &create_prompt(0, 10_000), Some(1)));
    simulation.run_until_idle();
    assert!(simulation.scheduler.get_statistics().prefill_token_total < 10_200);
}

#[test]
fn a_long_prompt_delays_neither_decoding_requests_nor_a_short_prompt() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 2000, disable_speculation());
    (0..14).for_each(|id| simulation.start(id, 0, &create_prompt(id, 100), Some(4000)));
    (0..50).for_each(|_| _ = simulation.run_step());
    simulation.start(20, 0, &create_prompt(20, 40_000), Some(2));
    (0..100).for_each(|_| _ = simulation.run_step());
    let submit_ns = simulation.now_ns;
    simulation.start(21, 0, &create_prompt(21, 50), Some(2));
    simulation.run_until_idle();
    assert!(simulation.records[&21].token_times_ns[0] - submit_ns < 200_000_000);
    assert!(simulation.records[&20].token_times_ns[0] < simulation.records[&0].token_times_ns[3999]);
    for times in (0..14).map(|id| &simulation.records[&id].token_times_ns) {
        assert!(times.windows(26).all(|window| window[25] - window[0] <= 1_000_000_000));
    }
    assert!((0..14).all(|id| simulation.records[&id].get_max_gap_ns() < 80_000_000));
}

#[test]
fn a_burst_queues_so_that_running_requests_keep_their_rate() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 4000, disable_speculation());
    (0..100).for_each(|id| simulation.start(id, 0, &create_prompt(id, 200), Some(600)));
    let mut max_running_count = 0;
    while simulation.run_step() {
        max_running_count = max_running_count.max(simulation.scheduler.running.len());
    }
    assert!((17..100).contains(&max_running_count), "{max_running_count}");
    for times in simulation.records.values().map(|record| &record.token_times_ns) {
        assert!(times[599] - times[0] <= 599 * 40_000_000);
    }
}

#[test]
fn a_group_bound_by_latency_starts_short_prompts_within_a_few_steps() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 1000, disable_speculation());
    simulation.fixed_step_ns = 500_000_000;
    simulation.start(0, 0, &create_prompt(0, 8), Some(100));
    (0..10).for_each(|_| _ = simulation.run_step());
    (1..16).for_each(|id| simulation.start(id, 0, &create_prompt(id, 64), Some(50)));
    (0..6).for_each(|_| _ = simulation.run_step());
    assert!(simulation.records.values().all(|record| !record.token_ids.is_empty()));
}

#[test]
fn a_permit_is_requested_once_and_only_when_the_request_can_start() {
    let mut cost_model = create_cost_model();
    let mut simulation = Simulation::new(&mut cost_model, 10, disable_speculation());
    simulation.start(0, 0, &create_prompt(0, 500), Some(50));
    let generation = simulation.register_generation(1, 0, &create_prompt(1, 500), Some(5));
    simulation.scheduler.handle_command(SchedulerCommand::StartWithPermit(generation));
    while !simulation.records[&0].is_finished {
        assert_eq!(simulation.records[&1].permit_request_count, 0);
        simulation.run_step();
    }
    (0..3).for_each(|_| simulation.run_until_idle());
    assert_eq!((simulation.records[&1].permit_request_count, simulation.scheduler.running[0].computed_count), (1, 0));
    simulation.scheduler.handle_command(SchedulerCommand::PermitStart(1));
    simulation.run_until_idle();
    assert!(simulation.records[&1].is_finished);
}

/// The deleted request's pages are duplicated, copied in part, reused by others, and left over from an earlier epoch.
#[test]
fn a_purge_leaves_no_slot_with_a_token_of_the_deleted_request() {
    const SECRET_TOKEN_ID: u32 = 950;
    let mut cost_model = create_cost_model();
    for seed in 0..200 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = Simulation::new(&mut cost_model, 24, disable_speculation());
        simulation.pages[..20].fill([SECRET_TOKEN_ID; PAGE_TOKEN_COUNT]);
        simulation.scheduler.pool = PagePool::new(24, 20, &[]);
        let shared_prefix = create_prompt(seed, generator.random_range(1..200));
        let secret = [&shared_prefix[..], &vec![SECRET_TOKEN_ID; generator.random_range(1..300)]].concat();
        (0..2).for_each(|id| simulation.start(id, 0, &secret, Some(20)));
        simulation.run_until_idle();
        let mut prompts = Vec::new();
        for id in 2..generator.random_range(3..9) {
            prompts.push([&shared_prefix[..], &create_prompt(1000 + id, generator.random_range(1..150))].concat());
            simulation.start(id, generator.random_range(0..2), &prompts[prompts.len() - 1], Some(30));
            (0..generator.random_range(0..40)).for_each(|_| _ = simulation.run_step());
        }
        let token_ids = [&secret[..], &simulation.records[&0].token_ids].concat();
        simulation.purge_request(0, 0, token_ids);
        while !simulation.scheduler.erasure_queue.is_empty() {
            simulation.run_step();
        }
        assert!(!simulation.pages.as_flattened().contains(&SECRET_TOKEN_ID), "seed {seed}");
        simulation.run_until_idle();
        for (id, prompt) in (2..).zip(&prompts) {
            assert_eq!(simulation.records[&id].token_ids, compute_expected_tokens(prompt, 30), "seed {seed}");
        }
    }
}
