//! Four nodes that hold two KV heads twice each, and the records of what their clients receive.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use caldera_checkpoint::{Checkpoint, GeneratedShape, ModelConfig, OpenOptions, generate_model};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::ReplicaSet;
use caldera_model::cost::ModelWork;
use caldera_sampling::{RowSampling, SampledToken};
use caldera_system::{NodeId, NodeSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks::Disks;
use super::images::Encoders;
use super::node::Node;
use crate::api::*;
use crate::block_manager::{GroupMemory, LOOKAHEAD_PAGE_COUNT, merge_reports, merge_tails};
use crate::monitor::SchedulerStatistics;
use crate::protocol::{
    CHUNK_ROWS_PER_STEP_ROW, ExcludedStatus, GenerationId, NodeLoad, PageKind, PlannedSegment, RequestTag,
    SegmentOutcome, StepOutcome, StepPlan, TransferOutcome,
};
use crate::scheduler::{CostModels, GroupPlacement, GroupShape, Scheduler, SchedulerOptions};
use crate::state::StateLayout;

pub const RANK_COUNT: usize = 4;
pub const FAILING_TOKEN_ID: u32 = 999;
/// Its row has a non-finite value only if it is sampled.
pub const FAILING_OUTPUT_TOKEN_ID: u32 = 998;
/// All tokens of a request with this seed are tentative, in runs of 20.
pub const TENTATIVE_SEED: u64 = u64::MAX;
pub const SECOND_NS: u64 = 1_000_000_000;
const LAYER_COUNT: usize = 96;
const STAGE_COUNT: usize = 2 * LAYER_COUNT + 1;
/// Larger groups skip the checks of every page after every step.
const MAX_CHECKED_PAGE_COUNT: usize = 100;

static MODEL: LazyLock<(ModelConfig, ModelWork)> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let shape = GeneratedShape { layer_count: LAYER_COUNT, ..GeneratedShape::from_name("tiny").unwrap() };
    generate_model(&file, &shape, 0).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    (checkpoint.get_config().clone(), ModelWork::new(&checkpoint, Default::default()))
});

/// Repeats earlier text most of the time, so that some drafts are accepted and some are not.
fn compute_next_token(context: &[u32]) -> u32 {
    let hash = context.iter().fold(0u32, |hash, &token_id| hash.wrapping_mul(31).wrapping_add(token_id)) >> 3;
    if hash.is_multiple_of(9) { hash % 50 } else { context[context.len().saturating_sub(13)] }
}

pub fn compute_expected_tokens(prompt: &[u32], count: usize) -> Vec<u32> {
    let mut context = prompt.to_vec();
    (0..count).for_each(|_| context.push(compute_next_token(&context)));
    context.split_off(prompt.len())
}

pub fn create_prompt(seed: u64, length: usize) -> Vec<u32> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    (0..length).map(|_| generator.random_range(0..900)).collect()
}

fn create_tag(id: GenerationId) -> RequestTag {
    u128::from(id).to_le_bytes()
}

pub fn create_generation(id: GenerationId, owner: u8, prompt: &[u32], max_token_count: u32) -> Generation {
    let (request_tag, max_token_count) = (create_tag(id), Some(max_token_count));
    Generation { id, request_tag, owner: [owner; 32], prompt: prompt.into(), max_token_count, ..Generation::default() }
}

pub fn disable_speculation() -> SchedulerOptions {
    SchedulerOptions { is_speculation_enabled: false, ..Default::default() }
}

#[derive(Default)]
pub struct Record {
    pub generation: Generation,
    pub submit_ns: u64,
    pub token_ids: Vec<u32>,
    pub token_times_ns: Vec<u64>,
    pub cached_token_count: u32,
    pub restored_token_count: u32,
    /// Of each `Progress` event.
    pub processed_token_counts: Vec<u32>,
    pub failure: Option<Refusal>,
    pub is_finished: bool,
    pub is_cancelled: bool,
    pub is_deleted: bool,
    pub permit_request_count: usize,
    /// Each with the time of its report.
    pub queue_positions: Vec<(u64, QueuePosition)>,
}

impl Record {
    pub fn get_max_gap_ns(&self) -> u64 {
        self.token_times_ns.windows(2).map(|times| times[1] - times[0]).max().unwrap()
    }

    pub fn get_first_token_ns(&self) -> u64 {
        self.token_times_ns[0] - self.submit_ns
    }

    pub fn has_ended(&self) -> bool {
        self.is_finished || self.is_cancelled || self.failure.is_some()
    }
}

pub struct Simulation {
    pub scheduler: Scheduler<'static>,
    pub nodes: Vec<Node>,
    /// The next epoch begins to use them.
    pub disks: Option<Disks>,
    pub encoders: Encoders,
    /// Those of the next epoch. The others keep their memory.
    pub members: NodeSet,
    pub now_ns: u64,
    /// A step takes this time, and `row_ns` for each row, and time in proportion to its contexts.
    pub fixed_step_ns: u64,
    pub row_ns: u64,
    /// A chunk takes this much longer, for the experts that a decode step does not read.
    pub fixed_chunk_ns: u64,
    /// The time for copying a page. With `None`, transfers take no time, and every fourth step has an optional one.
    pub page_transfer_ns: Option<u64>,
    pub has_uncommitted_pages: bool,
    /// This node adds `fixed_step_ns` to each step that it takes part in.
    pub stalling_node: Option<NodeId>,
    /// With `Some`, the participants report their work, and a step without a member takes this much longer.
    pub exclusion_cost_ns: Option<u64>,
    /// This node reports no status while it is excluded.
    pub silent_node: Option<NodeId>,
    pub records: BTreeMap<GenerationId, Record>,
    /// The segments and the next stage of the nodes' chunk.
    chunk: Option<(Vec<PlannedSegment>, usize)>,
}

fn list_kv_holders() -> [NodeSet; 2] {
    [NodeSet::from_iter([0, 1]), NodeSet::from_iter([2, 3])]
}

fn form_epoch(
    nodes: &mut [Node],
    disks: Option<&mut Disks>,
    members: NodeSet,
    options: SchedulerOptions,
    totals: SchedulerStatistics,
    now_ns: u64,
) -> Scheduler<'static> {
    let page_count =
        members.iter().map(|node| nodes[node].table.get_page_count(PageKind::Kv)).min().unwrap() - LOOKAHEAD_PAGE_COUNT;
    let state_page_count = nodes[0].table.get_page_count(PageKind::State);
    let reports: Vec<_> = members.iter().map(|node| nodes[node].table.list_sealed_pages(now_ns)).collect();
    let mut state = StateLayout::from_replicas(&list_kv_holders(), members);
    if state_page_count > 0 {
        state.add_state_groups();
    }
    let recovered_pages =
        merge_reports(members.iter().zip(reports.iter().map(Vec::as_slice)), &state, [page_count, state_page_count]);
    let tails: Vec<_> = members.iter().map(|node| nodes[node].table.list_tails()).collect();
    let recovered_tails =
        merge_tails(members.iter().zip(tails.iter().map(Vec::as_slice)), &recovered_pages, &state, page_count);
    members.iter().for_each(|node| nodes[node].table.restore_pages(&recovered_pages, now_ns));
    let unused_start = members.iter().map(|node| nodes[node].table.find_unused_start(PageKind::Kv)).max().unwrap();
    let replica_sets =
        Vec::from(list_kv_holders().map(|nodes| ReplicaSet { nodes, full_nodes: nodes, max_absent_count: 1 }));
    let inventories = disks.map_or_else(Vec::new, |disks| disks.take_inventories(members));
    let kv_token_capacity = page_count * PAGE_TOKEN_COUNT;
    let group = GroupShape {
        draft_context_counts: Vec::new(),
        has_prediction_layer: false,
        limits: GroupLimits { context_length: 65_536, vocabulary_size: 1000, kv_token_capacity, queue_limit: 128 },
        layer_count: LAYER_COUNT,
        max_step_row_count: options.max_step_row_count,
        link_latency_ns: 0.0,
        has_attention_tasks: true,
        memory: GroupMemory {
            page_count,
            state_page_count,
            unused_start,
            max_transfer_count: 8,
            recovered_pages,
            recovered_tails,
            page_transfer_ns: 3e6,
            inventories,
            members,
            state,
        },
        placement: GroupPlacement {
            choices: Default::default(),
            members,
            removable_nodes: members,
            work_shares: vec![1; RANK_COUNT],
            replica_sets,
            standby_nodes: members,
            min_kv_token_count: 0,
        },
    };
    let cost_models = Box::leak(Box::new(CostModels::new(&MODEL.0, &MODEL.1, 32)));
    Scheduler::new(options, group, cost_models, WaitingSet::default(), totals, now_ns)
}

impl Simulation {
    pub fn new(page_count: usize, options: SchedulerOptions) -> Self {
        Self::with_state_pages(page_count, 0, options)
    }

    /// Unless `state_page_count` is 0, the model has recurrent state.
    pub fn with_state_pages(page_count: usize, state_page_count: usize, options: SchedulerOptions) -> Self {
        let mut nodes: Vec<_> = (0..RANK_COUNT).map(|node| Node::new(node, page_count, state_page_count)).collect();
        let members = NodeSet::from_count(RANK_COUNT);
        let scheduler = form_epoch(&mut nodes, None, members, options, SchedulerStatistics::default(), 0);
        let (fixed_step_ns, row_ns) = (14_000_000, 300_000);
        Self {
            scheduler,
            nodes,
            disks: None,
            encoders: Encoders::default(),
            members,
            now_ns: 0,
            fixed_step_ns,
            row_ns,
            fixed_chunk_ns: 0,
            page_transfer_ns: None,
            has_uncommitted_pages: false,
            stalling_node: None,
            exclusion_cost_ns: None,
            silent_node: None,
            records: BTreeMap::new(),
            chunk: None,
        }
    }

    /// Starts a new epoch, in which each of `replaced_nodes` has an empty memory of `page_count` pages.
    pub fn restart_epoch(&mut self, replaced_nodes: &[NodeId], page_count: usize) {
        let state_page_count = self.nodes[0].memory.1.len();
        replaced_nodes.iter().for_each(|&node| self.nodes[node] = Node::new(node, page_count, state_page_count));
        let (options, totals) = (self.scheduler.workload.options.clone(), self.scheduler.get_statistics());
        self.scheduler = form_epoch(&mut self.nodes, self.disks.as_mut(), self.members, options, totals, self.now_ns);
        for record in self.records.values().filter(|record| !record.has_ended()) {
            let generation = Generation { generated: record.token_ids.clone(), ..record.generation.clone() };
            self.scheduler.handle_command(SchedulerCommand::Start(generation));
        }
        let deleted_records = self.records.values().filter(|record| record.is_deleted);
        let request_tags = deleted_records.map(|record| record.generation.request_tag).collect();
        self.scheduler.handle_command(SchedulerCommand::PurgeRequests(request_tags));
    }

    fn plan_step(&mut self) -> Option<StepPlan> {
        let mut plan = self.scheduler.plan_step(self.now_ns)?;
        self.encoders.embed_images(&mut plan);
        Some(plan)
    }

    /// A rank begins its segments only after its transfers, so one that awaits a transfer does nothing.
    fn fill_first_layer(&mut self, node: NodeId, plan: &StepPlan) {
        let awaits_transfer = plan.transfers.iter().any(|transfer| transfer.missing_nodes.contains(node));
        if plan.assignment.get_participants(RANK_COUNT).contains(node) && !awaits_transfer {
            self.nodes[node].table.begin_segments(&plan.segments);
            plan.segments.iter().for_each(|segment| self.nodes[node].write_segment(segment, 0));
        }
    }

    /// Plans a step of which only `nodes` receive the plan, and fill the first layer. The epoch must end next.
    pub fn interrupt_step(&mut self, nodes: NodeSet) {
        let Some(plan) = self.plan_step() else { return };
        for node in nodes & self.members {
            self.apply_operations(node, &plan);
            self.fill_first_layer(node, &plan);
            self.nodes[node].assert_hashes_match(self.now_ns);
        }
    }

    /// Plans a step, and abandons it if `silent_node` may be excluded. Only `nodes` have then filled the first layer, and
    /// no transfer has happened. Returns whether the step was abandoned.
    pub fn abandon_step(&mut self, silent_node: NodeId, nodes: NodeSet) -> bool {
        let Some(plan) = self.plan_step() else { return false };
        if !self.scheduler.list_abandonment_nodes().contains(silent_node) {
            self.complete_plan(&plan);
            return false;
        }
        self.members.iter().for_each(|node| self.apply_operations(node, &plan));
        self.disks.iter_mut().for_each(|disks| disks.apply_operations(&plan));
        for node in nodes & self.members {
            self.fill_first_layer(node, &plan);
        }
        self.scheduler.abandon_step(silent_node, self.now_ns);
        self.silent_node = Some(silent_node);
        true
    }

    pub fn register_generation(&mut self, generation: &Generation) {
        let record = Record { generation: generation.clone(), submit_ns: self.now_ns, ..Record::default() };
        self.records.insert(generation.id, record);
    }

    pub fn submit_generation(&mut self, generation: Generation) {
        self.register_generation(&generation);
        self.scheduler.handle_command(SchedulerCommand::Start(generation));
    }

    pub fn submit_request(&mut self, id: GenerationId, owner: u8, prompt: &[u32], max_token_count: u32) {
        self.submit_generation(create_generation(id, owner, prompt, max_token_count));
    }

    /// Runs a request to its end, and returns its cached token count.
    pub fn run_request(&mut self, id: GenerationId, owner: u8, prompt: &[u32]) -> u32 {
        self.submit_request(id, owner, prompt, 3);
        self.run_until_idle();
        self.records[&id].cached_token_count
    }

    /// Starts a spare prefill on behalf of the request `id`.
    pub fn prefill_prompt(&mut self, id: GenerationId, prompt: &[u32]) {
        let generation = Generation { id: !id, prompt: prompt.into(), ..self.records[&id].generation.clone() };
        self.scheduler.handle_command(SchedulerCommand::Prefill(generation));
    }

    pub fn cancel_request(&mut self, id: GenerationId) {
        self.records.get_mut(&id).unwrap().is_cancelled = true;
        self.scheduler.handle_command(SchedulerCommand::Cancel(id));
    }

    pub fn delete_request(&mut self, id: GenerationId) {
        self.cancel_request(id);
        self.records.get_mut(&id).unwrap().is_deleted = true;
        self.scheduler.handle_command(SchedulerCommand::PurgeRequests(vec![create_tag(id)]));
    }

    /// Returns false if the scheduler is idle.
    pub fn run_step(&mut self) -> bool {
        let plan = self.plan_step();
        plan.iter().for_each(|plan| self.complete_plan(plan));
        self.record_events();
        plan.is_some()
    }

    fn record_events(&mut self) {
        self.scheduler.take_events().into_iter().for_each(|event| self.record_event(event));
    }

    fn complete_plan(&mut self, plan: &StepPlan) {
        let start_ns = self.now_ns;
        let outcome = self.execute_plan(plan);
        self.scheduler.workload.blocks.commit_transfers(outcome.transfers);
        if self.is_checked() {
            self.assert_tables_match();
        }
        let (participants, mut loads) =
            (plan.assignment.get_participants(RANK_COUNT), vec![NodeLoad::default(); RANK_COUNT]);
        if let Some(cost_ns) = self.exclusion_cost_ns.filter(|_| !plan.segments.is_empty()) {
            participants.iter().for_each(|node| loads[node].busy_ns = self.fixed_step_ns / participants.len() as u64);
            self.now_ns += cost_ns * (self.members - participants).len() as u64;
        }
        if let Some(node) = self.stalling_node.filter(|&node| participants.contains(node) && !plan.segments.is_empty())
        {
            (loads[node].run_delay_ns, self.now_ns) = (self.fixed_step_ns, self.now_ns + self.fixed_step_ns);
        }
        self.scheduler.complete_step(StepOutcome { loads, ..outcome }, start_ns, self.now_ns);
        for node in self.members - participants - NodeSet::from_iter(self.silent_node) {
            let undisturbed_ns = if self.stalling_node == Some(node) { 0 } else { u64::MAX };
            self.scheduler.record_excluded_status(
                node,
                ExcludedStatus { step_id: plan.step_id, undisturbed_ns },
                self.now_ns,
            );
        }
        self.record_events();
    }

    pub fn run_steps(&mut self, step_count: usize) {
        (0..step_count).for_each(|_| _ = self.run_step());
    }

    pub fn run_until_idle(&mut self) {
        while self.run_step() {}
    }

    pub fn run_for(&mut self, duration_ns: u64) {
        let end_ns = self.now_ns + duration_ns;
        while self.now_ns < end_ns && self.run_step() {}
        self.now_ns = self.now_ns.max(end_ns);
    }

    pub fn run_until_first_token(&mut self, id: GenerationId) -> u64 {
        while self.records[&id].token_ids.is_empty() {
            assert!(self.run_step(), "request {id} never starts");
        }
        self.records[&id].get_first_token_ns()
    }

    fn record_event(&mut self, event: GenerationEvent) {
        match event {
            GenerationEvent::Progress { id, cached_token_count, restored_token_count, processed_token_count } => {
                let record = self.records.get_mut(&id).unwrap();
                record.processed_token_counts.push(processed_token_count);
                (record.cached_token_count, record.restored_token_count) = (cached_token_count, restored_token_count);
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
            GenerationEvent::Queued { id, position } => {
                self.records.get_mut(&id).unwrap().queue_positions.push((self.now_ns, position))
            }
            GenerationEvent::CacheRecovered { .. } => {}
        }
    }

    fn is_checked(&self) -> bool {
        self.scheduler.workload.blocks.get_page_count() <= MAX_CHECKED_PAGE_COUNT
    }

    /// Asserts that every hash matches its page, and that every node's table equals the block manager's.
    fn assert_tables_match(&self) {
        let sealed_pages = self.scheduler.workload.blocks.list_sealed_pages();
        for node_id in self.members {
            let node = &self.nodes[node_id];
            if !self.encoders.is_used {
                node.assert_hashes_match(self.now_ns);
            }
            let reported_pages = node.table.list_sealed_pages(self.now_ns).into_iter();
            let actual = reported_pages.map(|page| (page.page, page.identity.hash, page.is_present, page.request_tags));
            let expected = sealed_pages.iter().map(|(page, hash, missing_nodes, request_tags)| {
                (*page, *hash, !missing_nodes.contains(node_id), request_tags.clone())
            });
            assert_eq!(actual.collect::<Vec<_>>(), expected.collect::<Vec<_>>(), "the table of node {node_id}");
        }
    }

    fn apply_operations(&mut self, node: NodeId, plan: &StepPlan) {
        let Node { table, memory } = &mut self.nodes[node];
        plan.page_operations.iter().for_each(|&operation| table.apply_operation(operation, memory, self.now_ns));
    }

    fn measure_transfers(&self, plan: &StepPlan) -> TransferOutcome {
        let (transfers, optional) = (&plan.transfers, &plan.optional_transfers);
        let untimed_count = usize::from(plan.step_id.is_multiple_of(4));
        let count_pages =
            |page_ns| (optional.max_duration_ns.div_ceil(page_ns) as usize).saturating_sub(transfers.len());
        let optional_count = self.page_transfer_ns.map_or(untimed_count, count_pages).min(optional.transfers.len());
        let duration_ns = (transfers.len() + optional_count) as u64 * self.page_transfer_ns.unwrap_or(0);
        TransferOutcome { optional_count, has_uncommitted_pages: self.has_uncommitted_pages, duration_ns }
    }

    fn execute_plan(&mut self, plan: &StepPlan) -> StepOutcome {
        self.members.iter().for_each(|node| self.apply_operations(node, plan));
        let participants = plan.assignment.get_participants(RANK_COUNT);
        let transfers = self.measure_transfers(plan);
        self.now_ns += transfers.duration_ns;
        for transfer in plan.transfers.iter().chain(&plan.optional_transfers.transfers[..transfers.optional_count]) {
            for holders in list_kv_holders().map(|holders| holders & participants) {
                let source = (holders - transfer.missing_nodes).first().unwrap();
                let content = self.nodes[source].memory[transfer.page];
                for target in holders & transfer.missing_nodes {
                    self.nodes[target].table.begin_write(transfer.page);
                    self.nodes[target].memory[transfer.page] = content;
                    self.nodes[target].table.record_transfer(transfer.page);
                }
            }
        }
        let disk_reports = self.disks.as_mut().map_or_else(Vec::new, |disks| disks.execute_plan(&mut self.nodes, plan));
        let stages = plan.chunk_stages.clone().unwrap_or(0..STAGE_COUNT);
        if plan.chunk_stages.is_some() {
            let previous = self.chunk.take().filter(|_| stages.start > 0);
            let get_rows = |segment: &PlannedSegment| (segment.token_ids.clone(), segment.pages.clone());
            let continues = |(other, next_stage): (Vec<_>, _)| {
                next_stage == stages.start && other.iter().map(get_rows).eq(plan.segments.iter().map(get_rows))
            };
            assert!(stages.start == 0 || previous.is_some_and(continues));
            self.chunk = Some((plan.segments.clone(), stages.end));
        }
        let row_count: usize = plan.segments.iter().map(|segment| segment.token_ids.len()).sum();
        let row_factor = if plan.chunk_stages.is_some() { CHUNK_ROWS_PER_STEP_ROW } else { 1 };
        assert!(
            row_count <= row_factor * self.scheduler.workload.options.max_step_row_count,
            "a step has {row_count} rows"
        );
        let sampled_row_count: usize = plan.segments.iter().map(|segment| segment.sampling.len()).sum();
        assert!(
            sampled_row_count <= self.scheduler.workload.get_sampled_row_limit(),
            "a step samples {sampled_row_count} rows"
        );
        let mut step_ns = if plan.segments.is_empty() { 0 } else { self.fixed_step_ns };
        step_ns += if plan.chunk_stages.is_some() { self.fixed_chunk_ns } else { 0 };
        for PlannedSegment { token_ids, first_position, .. } in &plan.segments {
            let (row_count, context_length) = (token_ids.len() as u64, *first_position as u64);
            step_ns += row_count * (self.row_ns + 20 * (context_length + row_count / 2)) + 50 * context_length;
        }
        self.now_ns += 100_000 + step_ns * stages.len() as u64 / STAGE_COUNT as u64;
        for node in participants {
            let node = &mut self.nodes[node];
            node.table.begin_segments(&plan.segments);
            for (layer, _) in [1, STAGE_COUNT - 2].iter().enumerate().filter(|(_, index)| stages.contains(index)) {
                plan.segments.iter().for_each(|segment| node.write_segment(segment, layer));
            }
        }
        let compute_outcome = |segment| self.compute_outcome(segment, participants, stages.end == STAGE_COUNT);
        StepOutcome {
            segments: plan.segments.iter().map(compute_outcome).collect(),
            finished_tiles: self.encoders.execute_plan(plan, &mut self.now_ns),
            disk_reports,
            transfers,
            ..Default::default()
        }
    }

    fn compute_outcome(&self, segment: &PlannedSegment, participants: NodeSet, is_complete: bool) -> SegmentOutcome {
        let unsampled_token_ids = &segment.token_ids[..segment.token_ids.len() - segment.sampling.len()];
        let has_failed = is_complete && unsampled_token_ids.contains(&FAILING_TOKEN_ID);
        if segment.sampling.is_empty() {
            return SegmentOutcome { has_failed, ..SegmentOutcome::default() };
        }
        let readers = segment.attention_split.select_nodes(NodeSet::from_count(RANK_COUNT));
        assert!(
            readers.is_subset(participants) && list_kv_holders().iter().all(|&holders| !(holders & readers).is_empty())
        );
        let context = self.nodes[readers.first().unwrap()].read_context(segment, 0);
        for node in readers.iter().map(|node| &self.nodes[node]).filter(|_| self.is_checked()) {
            assert!((0..2).all(|layer| node.read_context(segment, layer) == context), "the nodes' KV differs");
            node.assert_state_matches(segment, &context);
        }
        let sample = |(end, row): (usize, &RowSampling)| {
            let (token_id, is_tentative) =
                (compute_next_token(&context[..=end]), row.parameters.seed == TENTATIVE_SEED);
            let is_unresolved = is_tentative && !row.token_index.is_multiple_of(20);
            (![FAILING_TOKEN_ID, FAILING_OUTPUT_TOKEN_ID].contains(&context[end])).then(|| SampledToken {
                token_id,
                logprobs: None,
                tentative: is_tentative.then_some((token_id, None)),
                is_unresolved,
                ..SampledToken::default()
            })
        };
        SegmentOutcome {
            draft_proposal: None,
            mask_error: None,
            has_failed,
            tokens: (context.len() - segment.sampling.len()..).zip(&segment.sampling).map(sample).collect(),
        }
    }
}
