//! Seeded random traffic and faults on real ranks with little KV memory. Every delivered token and its
//! log-probabilities must equal the reference's: log-probabilities show damaged KV long before tokens do.
//!
//! A seed fixes the actions. Thread timing decides between which steps they take effect.
//! `CALDERA_DIFFERENTIAL_SEEDS=0..300` selects other seeds than the default.

use std::ops::Range;
use std::time::Duration;

use caldera_checkpoint::{GeneratedAttention, GeneratedShape};
use caldera_collective::{Topology, TopologyKind};
use caldera_engine::{Generation, GenerationEvent, RankMonitor, SchedulerStatistics};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{NodeId, NodeSet};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::constraints::{add_constraint, follow_cycle};
use crate::control::STRICT_STALL_LIMITS;
use crate::group::{Client, Group, list_page_files};
use crate::lookahead::add_tentative_runs;
use crate::model::{MODEL_NAMES, TestModel, Token, create_generation, create_token_ids};
use crate::slow_disk::SlowDisk;
use crate::subgroups::enable_subgroups;

const DEFAULT_SEEDS: Range<u64> = 0..10;
const EPOCH_COUNT: usize = 20;
/// Long documents on a deep model cost more, so they run for one seed in this many, and for fewer epochs.
const LONG_DOCUMENT_SEED_INTERVAL: usize = 5;
const LONG_DOCUMENT_EPOCH_COUNT: usize = 8;
const MAX_OUTPUT_TOKEN_COUNT: u32 = 40;
const MAX_ACTIVE_COUNT: usize = 6;
/// A request with a bias toward this token repeats it, so that prompt lookup proposes drafts.
const REPEATED_TOKEN_ID: u32 = 700;

struct Request {
    generation: Generation,
    /// Everything that was delivered, in any epoch.
    tokens: Vec<Token>,
    /// The index of the next event. It is below `tokens.len()` while a resumed request repeats tokens.
    next_index: usize,
    is_active: bool,
    is_deleted: bool,
    /// The request is cancelled when it leaves the queue, which is often before its first prefill row.
    should_cancel_at_admission: bool,
}

impl Request {
    fn list_token_ids(&self) -> Vec<u32> {
        self.generation.prompt.iter().copied().chain(self.tokens.iter().map(|&(token_id, _)| token_id)).collect()
    }
}

struct Traffic {
    rng: ChaCha8Rng,
    max_prompt_length: usize,
    documents: Vec<Vec<u32>>,
    /// Indexed by generation ID.
    requests: Vec<Request>,
}

impl Traffic {
    fn new(seed: u64, page_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let lengths = [PAGE_TOKEN_COUNT, PAGE_TOKEN_COUNT + 9, rng.random_range(1..150)];
        let documents = lengths.map(|length| create_token_ids(rng.random(), length)).into();
        let max_prompt_length = page_count * PAGE_TOKEN_COUNT - MAX_OUTPUT_TOKEN_COUNT as usize - 1;
        Self { rng, max_prompt_length, documents, requests: Vec::new() }
    }

    fn create_prompt(&mut self) -> Vec<u32> {
        let rng = &mut self.rng;
        let document = self.documents.choose(rng).unwrap();
        let (prefix, max_suffix_length) = match rng.random_range(0..10) {
            0..3 => (document.clone(), 12),
            // Diverges inside a page.
            3..7 => (document[..rng.random_range(1..=document.len())].to_vec(), 100),
            // A follow-up turn.
            7..9 => (self.requests.choose(rng).map_or_else(Vec::new, Request::list_token_ids), 20),
            // Evicts or preempts much of the rest.
            _ => (Vec::new(), self.max_prompt_length),
        };
        let mut prompt = [prefix, create_token_ids(rng.random(), rng.random_range(1..=max_suffix_length))].concat();
        prompt.truncate(self.max_prompt_length);
        prompt
    }

    fn submit_request(&mut self, client: &Client, prompt: Vec<u32>, should_cancel_at_admission: bool) {
        let max_token_count = *[1, 1, 2, 8, MAX_OUTPUT_TOKEN_COUNT].choose(&mut self.rng).unwrap();
        self.submit_generation(client, prompt, max_token_count, should_cancel_at_admission);
    }

    fn submit_generation(
        &mut self,
        client: &Client,
        mut prompt: Vec<u32>,
        max_token_count: u32,
        should_cancel_at_admission: bool,
    ) {
        let mut generation = create_generation(self.requests.len() as u64, 0, max_token_count);
        if self.rng.random_bool(0.25) {
            generation.sampling.temperature *= 20.0;
            generation.sampling.logit_bias = vec![(REPEATED_TOKEN_ID, 2000.0), (2 * REPEATED_TOKEN_ID, 1935.0)];
            prompt.extend([REPEATED_TOKEN_ID; 4]);
            prompt.truncate(self.max_prompt_length);
        }
        if self.rng.random_bool(0.2) {
            (generation.sampling.presence_penalty, generation.sampling.frequency_penalty) = (1.0, 2.0);
        }
        if self.rng.random_bool(0.15) {
            generation.sampling.repetition_penalty = 1.3;
            generation = add_constraint(generation, follow_cycle);
        } else if generation.id.is_multiple_of(3) {
            generation = add_tentative_runs(generation, 1 + self.requests.len() % 5, Duration::ZERO);
        }
        if self.rng.random_bool(0.1) {
            generation.sampling.forced_token_ids = create_token_ids(self.rng.random(), 6);
        }
        generation.cache_scope = [u8::from(self.rng.random_bool(0.1)); 32];
        generation.owner = [self.rng.random_range(0..3); 32];
        if self.rng.random_bool(0.15) {
            generation.policy.class = caldera_engine::ServiceClass::Batch;
        }
        if self.rng.random_bool(0.15) {
            // A spare prefill of a document, which later requests read.
            let (id, prompt) = (!generation.id, self.documents.choose(&mut self.rng).unwrap().as_slice().into());
            let Generation { request_tag, owner, .. } = generation;
            client.scheduler.prefill_prompt(Generation { id, request_tag, owner, prompt, ..Generation::default() });
        }
        generation.prompt = prompt.into();
        client.scheduler.submit(generation.clone()).unwrap();
        let (tokens, next_index, is_active, is_deleted) = (Vec::new(), 0, true, false);
        self.requests.push(Request {
            generation,
            tokens,
            next_index,
            is_active,
            is_deleted,
            should_cancel_at_admission,
        });
    }

    fn cancel_request(&mut self, client: &Client, index: usize) {
        client.scheduler.cancel(index as u64);
        self.requests[index].is_active = false;
    }

    /// An expiry is the deletion of the oldest request.
    fn delete_request(&mut self, client: &Client, index: usize) {
        self.cancel_request(client, index);
        self.requests[index].is_deleted = true;
        client.scheduler.purge_requests(vec![self.requests[index].generation.request_tag]);
    }

    fn list_indexes(&self, is_selected: impl Fn(&Request) -> bool) -> Vec<usize> {
        (0..self.requests.len()).filter(|&index| is_selected(&self.requests[index])).collect()
    }

    /// Restores requests from a random earlier index, as after the loss of unsaved tokens.
    fn resume_requests(&mut self, client: &Client, indexes: &[usize]) {
        for &index in indexes {
            let request = &mut self.requests[index];
            request.next_index = self.rng.random_range(0..=request.tokens.len());
            let generated = request.tokens[..request.next_index].iter().map(|&(token_id, _)| token_id).collect();
            client.scheduler.restore(Generation { generated, ..request.generation.clone() });
        }
    }

    fn receive_event(&mut self, client: &mut Client) {
        match client.receive_event().expect("only the test ends an epoch") {
            GenerationEvent::Token { id, index, token_id, logprobs, finish } => {
                let request = &mut self.requests[id as usize];
                assert_eq!(index as usize, request.next_index, "request {id}");
                match request.tokens.get(request.next_index) {
                    Some(token) => assert_eq!(*token, (token_id, logprobs), "request {id} revised index {index}"),
                    None => request.tokens.push((token_id, logprobs)),
                }
                request.next_index += 1;
                request.is_active &= finish.is_none();
            }
            GenerationEvent::Progress { id, .. } if self.requests[id as usize].should_cancel_at_admission => {
                self.cancel_request(client, id as usize);
            }
            GenerationEvent::Failed { id, cause } => panic!("request {id} failed: {cause}"),
            _ => {}
        }
    }

    fn run_random_action(&mut self, client: &mut Client) {
        let active_indexes = self.list_indexes(|request| request.is_active);
        let saved_indexes = self.list_indexes(|request| !request.is_deleted);
        match self.rng.random_range(0..40) {
            0..8 if active_indexes.len() < MAX_ACTIVE_COUNT => {
                let (prompt, should_cancel) = (self.create_prompt(), self.rng.random_bool(0.3));
                self.submit_request(client, prompt, should_cancel);
            }
            8 => active_indexes.choose(&mut self.rng).into_iter().for_each(|&index| self.cancel_request(client, index)),
            9..11 => {
                saved_indexes.choose(&mut self.rng).into_iter().for_each(|&index| self.delete_request(client, index))
            }
            11 => saved_indexes.first().into_iter().for_each(|&index| self.delete_request(client, index)),
            12..16 => client.network.pause_node(self.rng.random_range(1..4)),
            16..18 => client.network.resume_node(),
            _ if !active_indexes.is_empty() => self.receive_event(client),
            _ => {}
        }
    }

    fn has_active_request(&self) -> bool {
        self.requests.iter().any(|request| request.is_active)
    }

    fn finish_requests(&mut self, client: &mut Client) {
        while self.has_active_request() {
            self.receive_event(client);
        }
    }

    /// Reads what is cached of each document.
    fn ask_about_documents(&mut self, client: &mut Client) {
        self.documents.shuffle(&mut self.rng);
        for document in self.documents.clone() {
            self.submit_request(client, [document, vec![1, 2]].concat(), false);
        }
    }

    /// Prefills a new document in chunks while a request decodes, and reads it. Few other prompts are long enough for chunks.
    fn prefill_beside_stream(&mut self, client: &mut Client) {
        self.finish_requests(client);
        self.submit_generation(client, vec![1, 2], MAX_OUTPUT_TOKEN_COUNT, false);
        let Generation { id, request_tag, owner, .. } = self.requests[self.requests.len() - 1].generation;
        let document = create_token_ids(self.rng.random(), self.rng.random_range(20..100));
        let (id, prompt) = (!id - u64::from(u32::MAX), document.as_slice().into());
        client.scheduler.prefill_prompt(Generation { id, request_tag, owner, prompt, ..Generation::default() });
        (0..self.rng.random_range(0..20)).for_each(|_| self.run_random_action(client));
        self.finish_requests(client);
        self.submit_request(client, [document, vec![1, 2]].concat(), false);
    }

    /// Fills the cache with the documents, cancels prompts that diverge inside a document's page before their first
    /// row, and deletes a request. Independent actions rarely reach this state.
    fn delete_after_starved_prefill(&mut self, client: &mut Client) {
        self.ask_about_documents(client);
        self.finish_requests(client);
        for index in 0..4 {
            let document = self.documents.choose(&mut self.rng).unwrap();
            let mut prompt = document[..self.rng.random_range(1..=document.len().min(PAGE_TOKEN_COUNT / 2))].to_vec();
            prompt.extend(create_token_ids(self.rng.random(), 20 + 4 * index));
            self.submit_request(client, prompt, index > 0);
        }
        while self.requests.iter().any(|request| request.is_active && request.should_cancel_at_admission) {
            self.receive_event(client);
        }
        self.delete_request(client, 0);
        self.finish_requests(client);
    }

    /// Starts a stream while a document has a chunk in progress, if it needs one.
    fn interrupt_document(&mut self, client: &mut Client, leader: &RankMonitor, document_index: usize) {
        let count_steps = || {
            let statistics = leader.get_statistics().scheduler.unwrap_or_default();
            statistics.chunk_pause_total + statistics.generated_token_total
        };
        let step_count = count_steps();
        self.submit_generation(client, [&self.documents[document_index][..], &[1, 2]].concat(), 1, false);
        while count_steps() == step_count {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.submit_generation(client, vec![1, 2], MAX_OUTPUT_TOKEN_COUNT, false);
    }

    /// Pauses `node` once the last request has two tokens, until a step is abandoned or the requests have ended.
    fn exclude_node(&mut self, client: &mut Client, leader: &RankMonitor, node: NodeId) {
        while self.requests.last().is_some_and(|request| request.tokens.len() < 2) {
            self.receive_event(client);
        }
        let get_statistics = || leader.get_statistics().scheduler.unwrap_or_default();
        let abandoned_count = get_statistics().abandoned_step_total;
        while get_statistics().abandoned_step_total == abandoned_count && !get_statistics().sessions.is_empty() {
            client.network.pause_node(node);
            std::thread::sleep(Duration::from_millis(1));
        }
        client.network.resume_node();
    }

    fn assert_equals_reference(&self, model: &TestModel) {
        for Request { generation, tokens, .. } in self.requests.iter().filter(|request| !request.tokens.is_empty()) {
            let delivered_part = Generation { max_token_count: Some(tokens.len() as u32), ..generation.clone() };
            assert!(*tokens == model.compute_expected_tokens(&delivered_part), "request {} differs", generation.id);
        }
    }
}

#[derive(Clone, Copy)]
struct GroupKind {
    max_missing_count: usize,
    has_subgroups: bool,
}

fn load_group(model: &TestModel, rng: &mut ChaCha8Rng, page_count: usize, kind: GroupKind) -> Group {
    let GroupKind { max_missing_count, has_subgroups } = kind;
    let (rank_counts, topologies): (&[_], &[_]) = match max_missing_count {
        _ if has_subgroups => (&[4, 4, 8], &[TopologyKind::Mesh, TopologyKind::Cliques]),
        1 => (&[1, 1, 2, 2, 3, 4, 7, 8], &[TopologyKind::Mesh, TopologyKind::Ring]),
        _ => (&[5, 6, 7, 8, 8], &[TopologyKind::Mesh]),
    };
    let rank_count = *rank_counts.choose(rng).unwrap();
    let topology = topologies.choose(rng).unwrap().build_topology(rank_count).unwrap();
    // With few rows per step, prompts wait for prefill while they hold pages.
    let max_prefill_row_count = *[4, 4, 16, 1024].choose(rng).unwrap();
    // On a group that misses its rate floor, chunks pause between layers, and owners take slots from each other.
    let is_slow = rng.random_bool(0.4);
    // The smaller disk holds about as much as the memory, so it evicts too.
    let disk_byte_count = *[0, 100 << 10, 1 << 30, 1 << 30].choose(rng).unwrap();
    Group::load_edited(model, topology.clone(), page_count, |group| {
        (group.disk_byte_count, group.max_missing_count) = (disk_byte_count, max_missing_count);
        let standby_probabilities: &[_] = if max_missing_count == 1 { &[0.0, 0.7, 1.0, 1.0] } else { &[1.0] };
        let standby_probability = *standby_probabilities.choose(rng).unwrap();
        group.standby_nodes = (0..rank_count).filter(|_| rng.random_bool(standby_probability)).collect();
        group.scheduler_options.max_prefill_row_count = max_prefill_row_count;
        group.scheduler_options.stall_limits = rng.random_bool(0.5).then_some(STRICT_STALL_LIMITS);
        group.draft_model = rng.random_bool(0.5).then(|| model.create_draft_model(rng.random_range(1..3)));
        group.scheduler_options.should_force_prefill_tasks = rng.random_bool(0.7);
        if has_subgroups {
            enable_subgroups(group, &topology);
        }
        if is_slow {
            (group.scheduler_options.min_tokens_per_s, group.scheduler_options.peak_session_count) = (1e6, 3);
        }
    })
}

/// Flips a bit in some page files of one disk.
fn damage_disk(group: &Group, rng: &mut ChaCha8Rng) {
    // The files differ between runs, so they must not affect `rng`.
    let mut file_rng = ChaCha8Rng::seed_from_u64(rng.random());
    let paths = list_page_files(&group.list_directories()[file_rng.random_range(0..group.get_rank_count())]);
    for path in paths.into_iter().filter(|_| file_rng.random_bool(0.3)) {
        // The rank may be writing or removing the file.
        if let Ok(mut bytes) = std::fs::read(&path)
            && let Some(byte) = bytes.get_mut(200)
        {
            *byte ^= 1;
            drop(std::fs::write(path, bytes));
        }
    }
}

/// Returns the statistics of every epoch, each with the number of pages that were read from disk.
fn run_seed(model: &TestModel, seed: u64, kind: GroupKind) -> Vec<(SchedulerStatistics, u64)> {
    let max_missing_count = kind.max_missing_count;
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let page_count = rng.random_range(4..8);
    let (mut group, mut traffic) = (load_group(model, &mut rng, page_count, kind), Traffic::new(seed, page_count));
    let mut statistics = Vec::new();
    for epoch_index in 0..EPOCH_COUNT {
        let interrupted_indexes = traffic.list_indexes(|request| request.is_active);
        let absent_rank = rng.random_range(0..group.get_rank_count());
        let is_covered = group.standby_nodes.with(absent_rank).len() == group.get_rank_count().max(2);
        group.absent_ranks = NodeSet::from_iter((is_covered && rng.random_bool(0.4)).then_some(absent_rank));
        if max_missing_count > 1 && rng.random_bool(0.7) {
            group.absent_ranks = (0..max_missing_count).map(|_| rng.random_range(0..group.get_rank_count())).collect();
        }
        // The epoch ends in the middle of a step, which is what a pause does.
        group.run_epoch(|client| {
            if rng.random_bool(0.7) {
                traffic.ask_about_documents(client);
            }
            traffic.resume_requests(client, &interrupted_indexes);
            (0..rng.random_range(0..100)).for_each(|_| traffic.run_random_action(client));
            if rng.random_bool(0.4) {
                traffic.delete_after_starved_prefill(client);
            }
            if rng.random_bool(0.25) {
                traffic.prefill_beside_stream(client);
            }
            if epoch_index == EPOCH_COUNT - 1 {
                traffic.finish_requests(client);
            }
        });
        group.assert_no_memory_error();
        statistics.push((group.get_statistics(), group.sum_disk_statistics(|disk| disk.read_page_total)));
        if rng.random_bool(0.2) {
            damage_disk(&group, &mut rng);
        }
        let rank_count = group.get_rank_count();
        match rng.random_range(0..10) {
            0 => {
                let previous = std::mem::replace(&mut group, load_group(model, &mut rng, page_count, kind));
                if rng.random_bool(0.7) {
                    group.inherit_disks(model, previous);
                }
            }
            4 => (0..rank_count).filter(|_| rng.random_bool(0.7)).for_each(|rank| group.restart_rank(model, rank)),
            1..4 => {
                (0..rng.random_range(1..3)).for_each(|_| group.replace_rank(model, rng.random_range(0..rank_count)))
            }
            _ => {}
        }
    }
    traffic.assert_equals_reference(model);
    statistics
}

/// Two documents evict each other from memory, and return from disks that are slow and have lost files. Chunks take
/// several steps, so streams and exclusions replace them, and a step transfers one page. Returns the leader's totals.
fn run_long_document_seed(model: &TestModel, seed: u64) -> SchedulerStatistics {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let (page_count, rank_count) = (34, 3);
    let mut group = Group::load_edited(model, Topology::mesh(rank_count).unwrap(), page_count, |group| {
        (group.disk_byte_count, group.link_gbps) = (1 << 30, Some(0.3));
        group.standby_nodes = NodeSet::from_count(rank_count);
    });
    let mut traffic = Traffic::new(seed, page_count);
    traffic.documents = [(); 2].map(|()| create_token_ids(rng.random(), rng.random_range(1300..1400))).into();
    let (leader, directories) = (group.get_leader_monitor(), group.list_directories());
    for epoch_index in 0..LONG_DOCUMENT_EPOCH_COUNT {
        group.run_epoch(|client| {
            traffic.interrupt_document(client, &leader, epoch_index % 2);
            let slow_directories = directories.iter().filter(|_| rng.random_bool(0.5));
            let slow_disks = Vec::from_iter(slow_directories.map(|directory| SlowDisk::block_reads(directory)));
            traffic.exclude_node(client, &leader, rng.random_range(1..rank_count));
            // These prompts get the next chunks, so the document waits between two of its own.
            for _ in 0..rng.random_range(1..4) {
                traffic.submit_generation(client, create_token_ids(rng.random(), 330), 1, false);
            }
            for _ in 0..rng.random_range(10..50) {
                if traffic.has_active_request() {
                    traffic.receive_event(client);
                }
            }
            drop(slow_disks);
            traffic.finish_requests(client);
        });
        group.assert_no_memory_error();
        // The files differ between runs, so they must not affect `rng`.
        let mut file_rng = ChaCha8Rng::seed_from_u64(rng.random());
        for path in directories.iter().flat_map(|directory| list_page_files(directory)) {
            if file_rng.random_bool(0.27) {
                // The rank may have removed the file.
                drop(std::fs::remove_file(path));
            }
        }
    }
    assert!(group.sum_disk_statistics(|disk| disk.read_page_total) > 0);
    traffic.assert_equals_reference(model);
    group.get_statistics()
}

/// A seed selects one of these by its index, so a new model gets a test of its own.
const SEEDED_MODEL_NAMES: [&str; 5] = ["tiny", "tiny-moe", "tiny-sparse", "tiny-windowed", "tiny-mtp"];

fn read_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CALDERA_DIFFERENTIAL_SEEDS") else { return DEFAULT_SEEDS };
    let (start, end) = text.split_once("..").expect("CALDERA_DIFFERENTIAL_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_traffic_and_faults_give_the_reference_output() {
    let models = SEEDED_MODEL_NAMES.map(TestModel::generate);
    let mut statistics = Vec::new();
    for seed in read_seeds() {
        println!("seed {seed}");
        statistics.extend(run_seed(
            &models[seed as usize % models.len()],
            seed,
            GroupKind { max_missing_count: 1, has_subgroups: false },
        ));
    }
    let has_occurred =
        |get_total: fn(&SchedulerStatistics) -> u64| statistics.iter().any(|(epoch, _)| get_total(epoch) > 0);
    assert!(statistics.iter().any(|&(_, read_page_count)| read_page_count > 0));
    assert!(has_occurred(|statistics| statistics.cached_token_total));
    assert!(has_occurred(|statistics| statistics.copied_page_total));
    assert!(has_occurred(|statistics| statistics.exclusion_total));
    println!("{} epochs had slices", statistics.iter().filter(|(epoch, _)| epoch.background_ns_total > 0).count());
    assert!(has_occurred(|statistics| statistics.background_ns_total));
    assert!(has_occurred(|statistics| statistics.accepted_draft_token_total));
}

#[test]
fn random_traffic_without_two_ranks_gives_the_reference_output() {
    let models = SEEDED_MODEL_NAMES.map(TestModel::generate);
    let seeds = read_seeds().step_by(3).inspect(|seed| println!("seed {seed}"));
    let statistics = Vec::from_iter(
        seeds
            .zip(models.iter().cycle())
            .flat_map(|(seed, model)| run_seed(model, seed, GroupKind { max_missing_count: 2, has_subgroups: false })),
    );
    assert!(statistics.iter().any(|(epoch, _)| epoch.copied_page_total > 0));
}

#[test]
fn random_traffic_and_faults_with_compressed_attention_give_the_reference_output() {
    let model = TestModel::generate("tiny-compressed");
    let seeds = read_seeds().step_by(4).inspect(|seed| println!("seed {seed}"));
    let run_model =
        |(seed, max_missing_count)| run_seed(&model, seed, GroupKind { max_missing_count, has_subgroups: false });
    let statistics = Vec::from_iter(seeds.zip([1, 1, 2].into_iter().cycle()).flat_map(run_model));
    assert!(statistics.iter().any(|(epoch, _)| epoch.cached_token_total > 0));
}

#[test]
fn random_traffic_and_faults_with_subgroups_give_the_reference_output() {
    let models: Vec<_> = MODEL_NAMES.into_iter().chain(["tiny-mtp"]).map(TestModel::generate).collect();
    let kind = GroupKind { max_missing_count: 1, has_subgroups: true };
    let seeds = read_seeds().step_by(2).inspect(|seed| println!("seed {seed}"));
    let statistics =
        Vec::from_iter(seeds.zip(models.iter().cycle()).flat_map(|(seed, model)| run_seed(model, seed, kind)));
    assert!(statistics.iter().any(|(epoch, _)| epoch.subgroup_step_total > 0 && epoch.exclusion_total > 0));
}

#[test]
fn random_traffic_and_faults_with_recurrent_state_give_the_reference_output() {
    // The KV of these heads is large beside their state, so the memory holds the state of a few sequences.
    let tiny = GeneratedShape::from_name("tiny-delta").unwrap();
    let attention = GeneratedAttention { latent_size: 1024, ..tiny.attention };
    let shape = GeneratedShape { layer_count: 2, head_count: 6, has_prediction_layer: true, attention, ..tiny };
    let models = [TestModel::from_shape(&shape), TestModel::generate("tiny-delta")];
    let seeds = read_seeds().step_by(2).inspect(|seed| println!("seed {seed}"));
    let run_model = |(seed, model)| {
        run_seed(model, seed, GroupKind { max_missing_count: if seed % 10 == 4 { 2 } else { 1 }, has_subgroups: false })
    };
    let statistics =
        Vec::from_iter(seeds.zip([0, 0, 0, 1].map(|index| &models[index]).into_iter().cycle()).flat_map(run_model));
    assert!(statistics.iter().any(|&(_, read_page_count)| read_page_count > 0));
    assert!(statistics.iter().any(|(epoch, _)| epoch.cached_token_total > 0 && epoch.copied_page_total > 0));
    assert!(statistics.iter().any(|(epoch, _)| epoch.accepted_draft_token_total > 0));
}

#[test]
fn long_documents_with_slow_transfers_and_disks_give_the_reference_output() {
    let tiny = GeneratedShape::from_name("tiny").unwrap();
    let model = TestModel::from_shape(&GeneratedShape { layer_count: 32, head_count: 4, kv_head_count: 1, ..tiny });
    let seeds = read_seeds().step_by(LONG_DOCUMENT_SEED_INTERVAL).inspect(|seed| println!("seed {seed}"));
    let statistics = Vec::from_iter(seeds.map(|seed| run_long_document_seed(&model, seed)));
    assert!(statistics.iter().any(|totals| totals.chunk_pause_total > 0 && totals.copied_page_total > 0));
}
