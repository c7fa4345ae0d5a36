//! Sixteen sessions with a draft model, at the measured step times of `full-width`. See journal/served-step.md.

use std::collections::BTreeMap;

use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_model::cost::ModelWork;
use caldera_sampling::SampledToken;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::simulation::{RANK_COUNT, Record, SECOND_NS, Simulation, create_generation, create_prompt};
use crate::api::{GenerationEvent, SchedulerCommand};
use crate::cost_model::CostModel;
use crate::protocol::{DraftProposal, DraftTimes, GenerationId, PlannedSegment, SegmentOutcome, StepOutcome, StepPlan};
use crate::scheduler::{BatchPlanner, DraftPlanner, Scheduler, SchedulerOptions};

const DOCUMENT_LENGTHS: [usize; 16] = [
    62_000, 9500, 18_000, 4100, 41_000, 30_500, 26_000, 22_000, 17_500, 15_000, 13_000, 11_000, 7700, 6400, 3000, 1500,
];
const DRAFT_AGREEMENT: f64 = 0.68;
const DRAFT_PASS_NS: u64 = 700_000;

/// The parts of a step, in ms.
#[derive(Clone, Copy)]
struct StepCosts {
    fixed_ms: f64,
    /// For each unit of ln(1 + rows / 12).
    expert_read_ms: f64,
    row_ms: f64,
    /// For each context token of a sequence, and of a row.
    kv_token_ms: f64,
    score_ms: f64,
}

const AVX512_COSTS: StepCosts =
    StepCosts { fixed_ms: 18.0, expert_read_ms: 20.0, row_ms: 0.7, kv_token_ms: 1e-5, score_ms: 3.4e-5 };
const AVX2_COSTS: StepCosts =
    StepCosts { fixed_ms: 26.0, expert_read_ms: 52.0, row_ms: 1.5, kv_token_ms: 2e-5, score_ms: 5.7e-5 };

impl StepCosts {
    fn compute_step_ms(&self, segments: &[PlannedSegment]) -> f64 {
        let row_count = segments.iter().map(|segment| segment.token_ids.len()).sum::<usize>() as f64;
        let compute_attention_ms = |segment: &PlannedSegment| {
            segment.first_position as f64 * (self.kv_token_ms + self.score_ms * segment.token_ids.len() as f64)
        };
        self.fixed_ms
            + self.expert_read_ms * libm::log1p(row_count / 12.0)
            + self.row_ms * row_count
            + segments.iter().map(compute_attention_ms).sum::<f64>()
    }
}

/// The model's tokens never repeat, so prompt lookup has no drafts.
fn compute_next_token(token_id: u32) -> u32 {
    token_id.max(1000) + 1
}

struct Turn {
    new_token_count: usize,
    max_token_count: u32,
}

struct Session {
    context: Vec<u32>,
    /// The next one is last.
    turns: Vec<Turn>,
    /// `None` while a turn runs.
    next_start_ns: Option<u64>,
    request_id: GenerationId,
}

struct PeakSimulation {
    scheduler: Scheduler<'static>,
    costs: StepCosts,
    generator: ChaCha8Rng,
    now_ns: u64,
    records: BTreeMap<GenerationId, Record>,
    /// For each draft context.
    appended_counts: BTreeMap<GenerationId, usize>,
    /// Multiplies all step times.
    slowdown: f64,
}

impl PeakSimulation {
    /// All documents are cached.
    fn new(costs: StepCosts, seed: u64) -> Self {
        let mut scheduler = Simulation::new(6000, SchedulerOptions::default()).scheduler;
        scheduler.workload.limits.vocabulary_size = 131_072;
        let checkpoint = Checkpoint::open("generated:full-width", OpenOptions::default()).unwrap();
        let step_costs = CostModel::new(checkpoint.get_config(), &ModelWork::new(&checkpoint, Default::default()), 28);
        scheduler.batch_planner = BatchPlanner::new(Box::leak(Box::new(step_costs)));
        scheduler.draft_planner = DraftPlanner::new(vec![DOCUMENT_LENGTHS.len(); RANK_COUNT], false);
        let (generator, (records, appended_counts)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
        let mut simulation = Self { scheduler, costs, generator, now_ns: 0, records, appended_counts, slowdown: 1.0 };
        for (seed, length) in (0..).zip(DOCUMENT_LENGTHS) {
            simulation.submit_request(&create_prompt(seed, length), 1, 0);
        }
        while simulation.run_step() {}
        simulation
    }

    fn submit_request(&mut self, prompt: &[u32], max_token_count: u32, submit_ns: u64) -> GenerationId {
        let id = self.records.len() as GenerationId;
        self.records.insert(id, Record { submit_ns, ..Record::default() });
        self.scheduler.handle_command(SchedulerCommand::Start(create_generation(id, 0, prompt, max_token_count)));
        id
    }

    fn compute_outcome(&mut self, segment: &PlannedSegment) -> SegmentOutcome {
        let inputs = &segment.token_ids[segment.token_ids.len() - segment.sampling.len()..];
        let samples: Vec<_> = inputs.iter().copied().map(compute_next_token).collect();
        let draft_proposal = segment.draft_request.as_ref().map(|request| {
            let accepted_count = inputs[1..].iter().zip(&samples).take_while(|(draft, sample)| draft == sample).count();
            let appended_count = self.appended_counts.entry(request.id).or_default();
            *appended_count = if request.context.is_some() { 0 } else { *appended_count } + accepted_count + 1;
            let (mut token_id, mut probability, mut drafts) = (samples[accepted_count], 1.0, Vec::new());
            while drafts.len() < request.max_draft_count
                && (drafts.is_empty() || probability >= request.min_probability)
            {
                token_id = if self.generator.random_bool(DRAFT_AGREEMENT) { compute_next_token(token_id) } else { 0 };
                drafts.push((token_id, 1.0));
                probability *= request.acceptance_rates.get_rate(1.0);
            }
            DraftProposal { appended_count: *appended_count, drafts }
        });
        let tokens = samples.into_iter().map(|token_id| Some(SampledToken { token_id, ..Default::default() }));
        SegmentOutcome { tokens: tokens.collect(), draft_proposal, ..Default::default() }
    }

    fn execute_plan(&mut self, plan: &StepPlan) {
        let segments: Vec<_> = plan.segments.iter().map(|segment| self.compute_outcome(segment)).collect();
        let proposals = segments.iter().flat_map(|segment| &segment.draft_proposal);
        let pass_count = proposals.map(|proposal| proposal.drafts.len()).max().unwrap_or(0);
        let times = DraftTimes { pass_count, pass_ns: pass_count as u64 * DRAFT_PASS_NS, ..Default::default() };
        // Chunks only compute the documents, before any measurement.
        let step_ms = if plan.chunk_stages.is_some() { 1.0 } else { self.costs.compute_step_ms(&plan.segments) };
        let start_ns = self.now_ns;
        self.now_ns += (1e6 * step_ms * self.slowdown * self.generator.random_range(0.92..1.08)) as u64 + times.pass_ns;
        let outcome = StepOutcome {
            segments,
            loads: vec![Default::default(); RANK_COUNT],
            draft_times: vec![times],
            ..Default::default()
        };
        self.scheduler.complete_step(outcome, start_ns, self.now_ns);
    }

    /// Returns false if the scheduler is idle.
    fn run_step(&mut self) -> bool {
        let plan = self.scheduler.plan_step(self.now_ns);
        plan.iter().for_each(|plan| self.execute_plan(plan));
        for event in self.scheduler.take_events() {
            assert!(!matches!(event, GenerationEvent::Failed { .. }));
            if let GenerationEvent::Token { id, token_id, finish, .. } = event {
                let record = self.records.get_mut(&id).unwrap();
                record.token_ids.push(token_id);
                record.token_times_ns.push(self.now_ns);
                record.is_finished = finish.is_some();
            }
        }
        plan.is_some()
    }

    fn create_session(&mut self, index: usize) -> Session {
        let first_token_count = self.generator.random_range(300..500);
        let turns = vec![
            Turn { new_token_count: self.generator.random_range(45..115), max_token_count: 800 - first_token_count },
            Turn { new_token_count: self.generator.random_range(25..70), max_token_count: first_token_count },
        ];
        let next_start_ns = Some(self.now_ns + self.generator.random_range(0..2 * SECOND_NS));
        Session { context: create_prompt(index as u64, DOCUMENT_LENGTHS[index]), turns, next_start_ns, request_id: 0 }
    }

    /// Runs two turns of each session, and returns the records in the order of submission.
    fn run_sessions(&mut self) -> Vec<Record> {
        let first_id = self.records.len() as GenerationId;
        let mut sessions: Vec<_> = (0..DOCUMENT_LENGTHS.len()).map(|index| self.create_session(index)).collect();
        while !sessions.is_empty() {
            for session in &mut sessions {
                let Some(start_ns) = session.next_start_ns.take_if(|start_ns| *start_ns <= self.now_ns) else {
                    continue;
                };
                let turn = session.turns.pop().unwrap();
                session.context.extend(create_prompt(self.generator.random(), turn.new_token_count - 1));
                session.context.push(1000 * (self.records.len() as u32 + 2));
                session.request_id = self.submit_request(&session.context, turn.max_token_count, start_ns);
            }
            if !self.run_step() {
                self.now_ns += 1_000_000;
            }
            sessions.retain_mut(|session| {
                let record = &self.records[&session.request_id];
                if session.next_start_ns.is_some() || !record.is_finished {
                    return true;
                }
                session.context.extend(&record.token_ids);
                session.next_start_ns = Some(self.now_ns + 300_000_000);
                !session.turns.is_empty()
            });
        }
        self.records.range_mut(first_id..).map(|(_, record)| std::mem::take(record)).collect()
    }
}

/// Returns the mean of `measure` over four seeds.
fn compute_mean(costs: StepCosts, measure: impl Fn(PeakSimulation) -> f64) -> f64 {
    (0..4).map(|seed| measure(PeakSimulation::new(costs, seed))).sum::<f64>() / 4.0
}

fn get_slowest_rate(records: &[Record]) -> f64 {
    let get_rate = |Record { token_times_ns: times, .. }: &Record| {
        1e9 * (times.len() - 1) as f64 / (times[times.len() - 1] - times[0]) as f64
    };
    records.iter().map(get_rate).fold(f64::INFINITY, f64::min)
}

fn get_latest_first_token_s(records: &[Record]) -> f64 {
    records.iter().map(Record::get_first_token_ns).max().unwrap() as f64 / 1e9
}

#[test]
fn late_short_prompts_get_the_time_of_drafts() {
    // The 16 first turns arrive within 2 s, and their rows alone take longer than that.
    let [first_turn_s, second_turn_s] = [0..16, 16..32].map(|range| {
        compute_mean(AVX2_COSTS, |mut simulation| get_latest_first_token_s(&simulation.run_sessions()[range.clone()]))
    });
    assert!(first_turn_s < 4.6 && second_turn_s < 2.3, "{first_turn_s} s and {second_turn_s} s");
}

#[test]
fn drafts_keep_their_gain_beside_prompts_that_are_not_late() {
    // Without drafts the slowest request gets 15.6 tokens/s.
    let rate = compute_mean(AVX512_COSTS, |mut simulation| {
        let records = simulation.run_sessions();
        assert!(get_latest_first_token_s(&records) < 1.5);
        assert!(records.iter().all(|record| record.get_max_gap_ns() < 250_000_000));
        get_slowest_rate(&records)
    });
    assert!(rate > 16.7, "{rate} tokens/s");
}

#[test]
fn draft_selection_follows_machines_that_become_faster() {
    let [new_rate, changed_rate] = [0, 1].map(|earlier_run_count| {
        compute_mean(AVX2_COSTS, |mut simulation| {
            (0..earlier_run_count).for_each(|_| _ = simulation.run_sessions());
            simulation.slowdown = 0.7;
            get_slowest_rate(&simulation.run_sessions())
        })
    });
    assert!(changed_rate > 0.92 * new_rate, "{changed_rate} against {new_rate} tokens/s in a new process");
}

/// The gap limit leaves prompts at most half of a slow step.
#[test]
#[should_panic(expected = "a first token is late")]
fn known_issue_burst_of_short_prompts_starts_within_1500_ms_beside_slow_steps() {
    let first_token_s = get_latest_first_token_s(&PeakSimulation::new(AVX2_COSTS, 0).run_sessions());
    assert!(first_token_s < 1.5, "a first token is late: {first_token_s} s");
}
