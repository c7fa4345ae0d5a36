//! Endless arrivals, while `min_tokens_per_s` is out of reach. A request overtakes another if it arrives later and ends earlier.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks::Disks;
use super::simulation::*;
use crate::api::ServiceClass::{Batch, Interactive};
use crate::api::{Generation, SchedulingPolicy, ServiceClass};
use crate::block_manager::SEQUENCE_STATE_PAGE_COUNT;
use crate::protocol::GenerationId;
use crate::scheduler::SchedulerOptions;

/// It submits its next request when the previous one has ended.
#[derive(Clone, Debug)]
struct Client {
    owner: u8,
    policy: SchedulingPolicy,
    /// The first tokens of each prompt, which may be cached.
    document_length: usize,
    prompt_lengths: Range<usize>,
    output_lengths: Range<u32>,
}

impl Client {
    fn new(owner: u8, class: ServiceClass, prompt_lengths: Range<usize>, output_lengths: Range<u32>) -> Self {
        let policy = SchedulingPolicy { class, ..SchedulingPolicy::default() };
        Self { owner, policy, document_length: 0, prompt_lengths, output_lengths }
    }

    fn limit_running_count(self, max_running_count: Option<u32>) -> Self {
        Self { policy: SchedulingPolicy { max_running_count, ..self.policy }, ..self }
    }

    fn submit_request(&self, simulation: &mut Simulation, generator: &mut ChaCha8Rng) -> GenerationId {
        let id = simulation.records.len() as GenerationId;
        let mut prompt = create_prompt(u64::MAX - u64::from(self.owner), self.document_length);
        prompt.extend(create_prompt(id, generator.random_range(self.prompt_lengths.clone())));
        let generation =
            create_generation(id, self.owner, &prompt, generator.random_range(self.output_lengths.clone()));
        simulation.submit_generation(Generation { policy: self.policy, ..generation });
        id
    }
}

fn create_simulation(page_count: usize, peak_session_count: usize) -> Simulation {
    let options = SchedulerOptions { peak_session_count, min_tokens_per_s: 1e5, ..disable_speculation() };
    Simulation::new(page_count, options)
}

/// Runs until `request_count` requests have ended. Returns for each client the most requests that overtook one of its
/// own. A request of another client counts as `get_weight(overtaken, overtaking)`.
fn count_overtaking_requests(
    mut simulation: Simulation,
    clients: &[Client],
    request_count: usize,
    get_weight: impl Fn(&Client, &Client) -> f64,
) -> Vec<f64> {
    let mut generator = ChaCha8Rng::seed_from_u64(0);
    let mut ids: Vec<_> = clients.iter().map(|client| client.submit_request(&mut simulation, &mut generator)).collect();
    let (mut counts, mut max_counts) = (vec![0.0; clients.len()], vec![0.0_f64; clients.len()]);
    while simulation.records.len() < clients.len() + request_count {
        assert!(simulation.run_step(), "the scheduler is idle while requests wait: {clients:?}");
        assert!(simulation.now_ns < 1000 * SECOND_NS * request_count as u64, "no request ends: {clients:?}");
        for (index, client) in clients.iter().enumerate() {
            let ended_id = ids[index];
            let record = &simulation.records[&ended_id];
            if !record.has_ended() {
                continue;
            }
            assert!(record.is_finished, "request {ended_id} failed with {:?}", record.failure);
            for other_index in (0..clients.len()).filter(|&other| ids[other] < ended_id) {
                counts[other_index] += get_weight(&clients[other_index], client);
                max_counts[other_index] = max_counts[other_index].max(counts[other_index]);
            }
            (ids[index], counts[index]) = (client.submit_request(&mut simulation, &mut generator), 0.0);
        }
    }
    max_counts
}

/// Returns two clients for each of the owners 1 to 4.
fn list_other_clients(prompt_lengths: Range<usize>, output_lengths: Range<u32>) -> Vec<Client> {
    (2..10).map(|index| Client::new(index / 2, Interactive, prompt_lengths.clone(), output_lengths.clone())).collect()
}

#[test]
fn requests_that_outgrow_their_reservations_do_not_starve_a_large_prompt() {
    let large_client = Client::new(0, Interactive, 4900..4901, 1..2);
    let clients = [vec![large_client], list_other_clients(300..301, 500..700)].concat();
    let mut simulation = create_simulation(104, 16);
    simulation.row_ns *= 4;
    let counts = count_overtaking_requests(simulation, &clients, 100, |_, _| 1.0);
    assert!(counts[0] <= 30.0, "{counts:?}");
}

#[test]
fn long_prompts_leave_memory_for_a_blocked_follow_up_that_has_no_slot() {
    let follow_up_client = Client { document_length: 4900, ..Client::new(0, Interactive, 10..11, 1..2) };
    let clients = [vec![follow_up_client], list_other_clients(400..401, 100..200)].concat();
    let mut simulation = create_simulation(104, 2);
    simulation.disks = Some(Disks::new(0));
    simulation.restart_epoch(&[], 0);
    let counts = count_overtaking_requests(simulation, &clients, 150, |_, _| 1.0);
    assert!(counts[0] <= 30.0, "{counts:?}");
}

#[test]
fn a_short_request_gets_a_slot_before_later_long_prompts_of_its_owner() {
    let mut clients = vec![Client::new(0, Interactive, 400..401, 200..300); 7];
    clients[0] = Client::new(0, Interactive, 2..3, 1..2);
    let counts = count_overtaking_requests(create_simulation(4000, 2), &clients, 100, |_, _| 1.0);
    assert!(counts[0] <= 1.0, "{counts:?}");
}

#[test]
fn random_endless_loads_do_not_starve_a_request_that_waits_for_state_pages() {
    for seed in 0..4 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let clients = create_random_clients(&mut generator, 20);
        let options = SchedulerOptions {
            peak_session_count: generator.random_range(1..5),
            min_tokens_per_s: 1e5,
            ..disable_speculation()
        };
        let state_page_count = SEQUENCE_STATE_PAGE_COUNT * generator.random_range(1..5);
        let simulation = Simulation::with_state_pages(400, state_page_count, options);
        assert_bounded_overtaking(simulation, &clients, seed);
    }
}

#[test]
fn owners_take_turns_in_the_only_batch_slot() {
    let mut clients = vec![Client::new(0, Batch, 2..3, 200..201)];
    clients.extend(vec![Client::new(1, Batch, 330..331, 3000..3001); 2]);
    clients.extend(vec![Client::new(2, Interactive, 10..11, 1000..2000); 2]);
    let counts =
        count_overtaking_requests(create_simulation(4000, 16), &clients, 40, |_, client| (client.owner == 1).into());
    assert!(counts[0] <= 1.0, "{counts:?}");
}

#[test]
fn neither_class_of_an_owner_keeps_max_running_count_from_the_other() {
    for (class, other_class) in [(Interactive, Batch), (Batch, Interactive)] {
        let mut clients = vec![Client::new(0, other_class, 10..11, 40..60).limit_running_count(Some(1)); 4];
        clients[0] = Client::new(0, class, 2..3, 1..2).limit_running_count(Some(1));
        clients.extend((2..10).map(|index| Client::new(index / 2, class, 10..11, 40..60)));
        let counts = count_overtaking_requests(create_simulation(4000, 2), &clients, 600, |_, client| {
            (client.owner == 0).into()
        });
        assert!(counts[0] <= 8.0, "{class:?}: {counts:?}");
    }
}

fn create_random_clients(generator: &mut ChaCha8Rng, page_count: usize) -> Vec<Client> {
    let large_length = 48 * page_count;
    let prompt_lengths = [2..20, 250..320, 330..600, 330..600, large_length..large_length + 500];
    let output_lengths = [40..80, 40..80, 40..80, 260..400];
    let mut clients = Vec::new();
    for owner in 0..generator.random_range(2..6) {
        let max_running_count = *[None, None, Some(1), Some(2)].choose(generator).unwrap();
        for _ in 0..generator.random_range(1..4) {
            let client = Client::new(
                owner,
                *[Interactive, Interactive, Batch].choose(generator).unwrap(),
                prompt_lengths.choose(generator).unwrap().clone(),
                output_lengths.choose(generator).unwrap().clone(),
            );
            clients.extend(vec![client.limit_running_count(max_running_count); generator.random_range(1..3)]);
        }
    }
    clients
}

/// Interactive requests are meant to overtake batch ones, by the ratio of their weights.
fn get_class_weight(overtaken: &Client, overtaking: &Client) -> f64 {
    (overtaken.policy.class.get_weight() / overtaking.policy.class.get_weight()).min(1.0)
}

fn assert_bounded_overtaking(simulation: Simulation, clients: &[Client], seed: u64) {
    let counts = count_overtaking_requests(simulation, clients, 1000, get_class_weight);
    for (count, client) in counts.into_iter().zip(clients) {
        // A request also waits for the earlier ones of its owner.
        let own_client_count = clients.iter().filter(|other| other.owner == client.owner).count();
        assert!(count <= 120.0 * own_client_count as f64, "seed {seed}: {count} requests overtook one of {client:?}");
    }
}

#[test]
fn random_endless_loads_overtake_each_request_a_bounded_number_of_times() {
    // With seed 41, a prompt preempts the holders of all slots and still does not fit.
    for seed in (0..16).chain([41]) {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let page_count = generator.random_range(101..130);
        let clients = create_random_clients(&mut generator, page_count);
        let simulation = create_simulation(page_count, generator.random_range(1..5));
        assert_bounded_overtaking(simulation, &clients, seed);
    }
}

/// Owner 0 has a batch request that decodes 5,000 tokens, and one whose prompt needs all 96 pages. Asserts that 20
/// interactive requests of `interactive_owner` end before the former does, and that the latter ends too.
fn assert_interactive_requests_overtake_blocked_batch_request(interactive_owner: u8, max_running_count: Option<u32>) {
    let (mut simulation, mut generator) = (create_simulation(96, 16), ChaCha8Rng::seed_from_u64(0));
    let [running_id, blocked_id] =
        [(8..9, 5000..5001), (6100..6101, 20..21)].map(|(prompt_lengths, output_lengths)| {
            let client = Client::new(0, Batch, prompt_lengths, output_lengths).limit_running_count(max_running_count);
            let id = client.submit_request(&mut simulation, &mut generator);
            simulation.run_steps(100);
            id
        });
    let client = Client::new(interactive_owner, Interactive, 8..9, 5..6).limit_running_count(max_running_count);
    for _ in 0..20 {
        let id = client.submit_request(&mut simulation, &mut generator);
        simulation.run_steps(10);
        assert!(simulation.records[&id].is_finished, "interactive request {id} has not ended after 10 steps");
    }
    assert!(!simulation.records[&running_id].has_ended() && simulation.records[&blocked_id].token_ids.is_empty());
    simulation.run_until_idle();
    assert!(simulation.records[&blocked_id].is_finished);
}

#[test]
fn a_blocked_batch_request_leaves_free_pages_to_interactive_ones_while_another_runs() {
    assert_interactive_requests_overtake_blocked_batch_request(1, None);
}

#[test]
fn a_batch_request_that_waits_for_batch_memory_leaves_max_running_count_to_interactive_ones() {
    assert_interactive_requests_overtake_blocked_batch_request(0, Some(2));
}

#[test]
fn overlapping_batch_requests_and_interactive_load_do_not_starve_a_large_batch_prompt() {
    let mut clients = vec![Client::new(0, Batch, 5500..5501, 1..2)];
    clients.extend(vec![Client::new(5, Batch, 10..11, 40..80); 3]);
    clients.extend(list_other_clients(250..300, 40..80));
    let counts = count_overtaking_requests(create_simulation(104, 16), &clients, 2000, get_class_weight);
    assert!(counts[0] <= 30.0, "{counts:?}");
}
