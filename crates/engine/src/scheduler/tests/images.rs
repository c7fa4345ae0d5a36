//! Prompts with images. A simulated image row is a token ID that depends on the tile, so every later token does too.

use std::collections::BTreeMap;

use caldera_model::ImageRows;
use caldera_system::{NodeId, NodeSet};
use caldera_vision::{Attachment, Tile};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks::Disks;
use super::simulation::*;
use crate::api::Generation;
use crate::protocol::{GenerationId, StepPlan, TileRows};
use crate::scheduler::SchedulerOptions;

const PLACEHOLDER_ID: u32 = 901;
const TILE_NS: u64 = 300_000_000;
/// Less than a page, less than identifies a tile by its keys, and more than a page.
const TILE_ROW_COUNTS: [u32; 3] = [40, 3, 150];

/// The encoders of all nodes.
#[derive(Default)]
pub struct Encoders {
    /// The nodes' memory then differs from the keys that the page hashes cover.
    pub is_used: bool,
    /// (tile number, elapsed time) of each unfinished tile.
    jobs: BTreeMap<NodeId, (u8, u64)>,
    /// Of each segment of the chunk.
    chunk_rows: Vec<Vec<ImageRows>>,
}

fn list_tile_rows(number: u8) -> impl Iterator<Item = u32> {
    (0..TILE_ROW_COUNTS[usize::from(number) % 3]).map(move |row| (u32::from(number) * 37 + row) % 900)
}

impl Encoders {
    /// Replaces the placeholders of `plan` with their rows, and discards the jobs that it drops.
    pub fn embed_images(&mut self, plan: &mut StepPlan) {
        if let Some(encoder) = &plan.encoder {
            self.is_used = true;
            self.jobs
                .retain(|&node, (number, _)| encoder.find_tile(node).is_some_and(|tile| tile.digest[0] == *number));
        }
        let Some(stages) = &plan.chunk_stages else { return };
        if stages.start == 0 {
            self.chunk_rows = plan.segments.iter().map(|segment| segment.image_rows.clone()).collect();
        } else {
            assert!(plan.segments.iter().all(|segment| segment.image_rows.is_empty()), "the rows are sent again");
        }
        for (segment, images) in plan.segments.iter_mut().zip(&self.chunk_rows) {
            for (position, &value) in images.iter().flat_map(|image| (image.first_position..).zip(&*image.values)) {
                let token_id =
                    position.checked_sub(segment.first_position).and_then(|row| segment.token_ids.get_mut(row));
                token_id.into_iter().for_each(|token_id| *token_id = value as u32);
            }
        }
    }

    /// Returns the tiles that `plan` finishes, and advances `now_ns`.
    pub fn execute_plan(&mut self, plan: &StepPlan, now_ns: &mut u64) -> Vec<(NodeId, TileRows)> {
        let Some(encoder) = plan.encoder.as_ref().filter(|encoder| encoder.max_duration_ns > 0) else {
            return Vec::new();
        };
        let (mut step_ns, participants) = (0, plan.assignment.get_participants(RANK_COUNT));
        for (node, tile) in &encoder.tiles {
            assert!(plan.segments.is_empty() && participants.contains(*node));
            let (_, elapsed_ns) = self.jobs.entry(*node).or_insert((tile.digest[0], 0));
            let duration_ns = encoder.max_duration_ns.min(TILE_NS - *elapsed_ns);
            (*elapsed_ns, step_ns) = (*elapsed_ns + duration_ns, step_ns.max(duration_ns));
        }
        *now_ns += step_ns;
        let finished_jobs = self.jobs.extract_if(.., |_, (_, elapsed_ns)| *elapsed_ns == TILE_NS);
        finished_jobs.map(|(node, (number, _))| (node, list_tile_rows(number).map(|id| id as f32).collect())).collect()
    }
}

/// Each tile follows `separator_length` tokens of text. Returns the generation and its prompt with the tiles' rows.
fn create_image_generation(
    id: GenerationId,
    separator_length: usize,
    tile_numbers: &[u8],
    question: &[u32],
) -> (Generation, Vec<u32>) {
    let (mut prompt, mut rows, mut attachments) = (Vec::new(), Vec::new(), Vec::new());
    for &number in tile_numbers {
        [&mut prompt, &mut rows].into_iter().for_each(|tokens| tokens.extend(create_prompt(0, separator_length)));
        rows.extend(list_tile_rows(number));
        let (first_position, token_count) = (prompt.len() as u32, (rows.len() - prompt.len()) as u32);
        attachments.push(Attachment {
            first_position,
            token_count,
            tile: Tile { digest: [number; 32], ..Tile::default() },
        });
        prompt.resize(rows.len(), PLACEHOLDER_ID);
    }
    let generation = create_generation(id, 0, &[&prompt, question].concat(), 20);
    (Generation { attachments: attachments.into(), ..generation }, [&rows, question].concat())
}

fn run_random_traffic(seed: u64) {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let (page_count, max_prefill_row_count) = (generator.random_range(16..48), [8, 100, 1024][seed as usize % 3]);
    let mut simulation = Simulation::new(page_count, SchedulerOptions { max_prefill_row_count, ..Default::default() });
    simulation.disks = seed.is_multiple_of(2).then(|| Disks::new(seed));
    simulation.restart_epoch(&[], page_count);
    let mut expected_tokens = Vec::new();
    for id in 0..40 {
        // Numbers that differ by 3 have equal placeholders.
        let numbers =
            Vec::from_iter((0..generator.random_range(0..4)).map(|index| index + 3 * generator.random_range(0..2)));
        let question = create_prompt(generator.random_range(0..2), generator.random_range(1..90));
        let (generation, rows) =
            create_image_generation(id, [1, 23, 63][generator.random_range(0..3)], &numbers, &question);
        expected_tokens.push(compute_expected_tokens(&rows, 20));
        simulation.submit_generation(generation);
        simulation.run_steps(generator.random_range(0..40));
        match generator.random_range(0..10) {
            0 => simulation.cancel_request(id),
            1 => simulation.delete_request(id.saturating_sub(1)),
            2 | 3 => simulation.restart_epoch(&[generator.random_range(0..RANK_COUNT)], page_count),
            4 | 5 => _ = simulation.abandon_step(generator.random_range(1..RANK_COUNT), NodeSet::EMPTY),
            6 => simulation.disks.iter_mut().for_each(Disks::remove_random_files),
            _ => simulation.silent_node = None,
        }
    }
    simulation.run_until_idle();
    for ((id, record), expected) in simulation.records.iter().zip(expected_tokens) {
        assert!(record.is_finished || record.is_cancelled, "seed {seed}, request {id}");
        assert_eq!(record.token_ids, expected[..record.token_ids.len()], "seed {seed}, request {id}");
    }
    assert!(simulation.scheduler.workload.sequences.is_empty());
}

#[test]
fn random_traffic_and_faults_give_every_prompt_its_own_images() {
    (0..30).for_each(run_random_traffic);
}

#[test]
fn follow_up_and_equal_tiles_are_not_encoded_again() {
    let mut simulation = Simulation::new(100, disable_speculation());
    let run_request = |simulation: &mut Simulation, ids: &[GenerationId], tile_numbers: &[u8], question: &[u32]| {
        ids.iter()
            .for_each(|&id| simulation.submit_generation(create_image_generation(id, 5, tile_numbers, question).0));
        simulation.run_until_idle();
        (simulation.scheduler.get_statistics().encoded_tile_total, simulation.records[&ids[0]].cached_token_count)
    };
    assert_eq!(run_request(&mut simulation, &[0, 1], &[0, 3, 0], &[7]), (2, 0));
    assert_eq!(run_request(&mut simulation, &[2], &[0, 3, 0], &[8, 9]), (2, 135));
    assert_eq!(run_request(&mut simulation, &[3], &[0, 3, 6], &[8, 9]), (3, 95));
}

#[test]
fn ranks_share_the_tiles_and_streams_continue_meanwhile() {
    let tile_numbers = Vec::from_iter((0..12).map(|index| 3 * index));
    let mut simulation = Simulation::new(1000, disable_speculation());
    simulation.submit_generation(create_image_generation(0, 2, &tile_numbers, &[7]).0);
    assert!(simulation.run_until_first_token(0) < 4 * TILE_NS);

    simulation.submit_request(1, 1, &create_prompt(1, 10), 2000);
    simulation.run_for(SECOND_NS);
    simulation.submit_generation(create_image_generation(2, 3, &tile_numbers, &[7]).0);
    assert!(simulation.run_until_first_token(2) < 10 * TILE_NS);
    assert!(!simulation.records[&1].is_finished && simulation.records[&1].get_max_gap_ns() <= 200_000_000);
}

#[test]
fn encoding_counts_as_service_so_a_longer_text_of_another_owner_passes() {
    let tile_numbers = Vec::from_iter((0..80).map(|index| 3 * index + 1));
    let mut simulation = Simulation::new(1000, disable_speculation());
    simulation.submit_generation(create_image_generation(0, 2, &tile_numbers, &[7]).0);
    simulation.submit_request(1, 1, &create_prompt(1, 500), 1);
    simulation.run_until_idle();
    let [image_ns, text_ns] = [0, 1].map(|id| simulation.records[&id].get_first_token_ns());
    assert!(3 * text_ns < image_ns, "the text took {text_ns} ns, and the images {image_ns} ns");
}

#[test]
fn ranks_discard_the_pixels_of_a_deleted_request() {
    let mut simulation = Simulation::new(100, disable_speculation());
    simulation.submit_generation(create_image_generation(0, 2, &[0, 3], &[7]).0);
    simulation.run_steps(1);
    assert_eq!(simulation.encoders.jobs.len(), 2);
    simulation.delete_request(0);
    simulation.run_until_idle();
    assert!(simulation.encoders.jobs.is_empty());
}
