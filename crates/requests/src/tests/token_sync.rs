//! A token reaches its client only after it is synced.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::engine::{OWNER, compute_reference, create_request};
use super::group::{Group, STEP_DURATION};
use super::scenarios::{read_stream, restart_all_nodes};
use crate::api::StreamEvent;
use crate::message::Operation;
use crate::store::memory::{Disk, MemoryDatabase};
use crate::store::token_log::{TokenRun, replay_runs};
use crate::store::worker::ReplyAddress;
use crate::store::{Store, StoreCommand};

#[derive(Default)]
pub struct SimulatedTokenLog {
    /// What survives a power loss.
    pub synced_runs: Vec<TokenRun>,
    queued_runs: Vec<TokenRun>,
    last_address: Option<ReplyAddress>,
}

impl SimulatedTokenLog {
    pub fn queue_runs(&mut self, runs: &[TokenRun], address: Option<ReplyAddress>) {
        self.queued_runs.extend_from_slice(runs);
        self.last_address = address;
    }

    /// Returns the address of the confirmation, if one is due.
    pub fn sync_runs(&mut self) -> Option<ReplyAddress> {
        self.synced_runs.append(&mut self.queued_runs);
        self.last_address.take()
    }

    /// Does what the worker does with its log for `command`.
    pub fn apply_command(&mut self, command: &StoreCommand, store: &mut Store<MemoryDatabase>) {
        for runs in [&mut self.synced_runs, &mut self.queued_runs] {
            match command {
                StoreCommand::BeginEpoch { .. } => replay_runs(std::mem::take(runs), store).unwrap(),
                StoreCommand::Write(updates) => {
                    runs.retain(|run| !updates.iter().any(|update| run.is_superseded_by(update)))
                }
                _ => {}
            }
        }
    }
}

fn generate_step(group: &mut Group) {
    group.run_engine_step();
    group.deliver_engine_events();
}

#[test]
fn power_loss_and_model_change_keep_delivered_tokens() {
    assert_model_change_keeps_delivered_tokens(|seed| (1 + seed % 3, None));
}

#[test]
fn lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes() {
    assert_model_change_keeps_delivered_tokens(|seed| (3, Some(seed % 3)));
}

#[test]
fn lost_disk_and_model_change_keep_the_delivered_tokens_of_two_nodes() {
    assert_model_change_keeps_delivered_tokens(|seed| (2, Some(seed % 2)));
}

/// Another model cannot generate a lost token again. Each disk, log and link has its own random speed.
/// `select_case` takes a seed, and returns the number of nodes and the rank that loses its disk in the power loss.
fn assert_model_change_keeps_delivered_tokens(select_case: impl Fn(usize) -> (usize, Option<usize>)) {
    let mut total_count = 0;
    for seed in 0..300 {
        let (mut random, (rank_count, lost_rank)) = (ChaCha8Rng::seed_from_u64(seed), select_case(seed as usize));
        let mut group = Group::start(rank_count);
        group.keeps_token_logs = true;
        let request = create_request(1, random.random_range(1..700));
        let (id, call) = group.submit_request(random.random_range(0..rank_count), request).unwrap();
        let probabilities = [(); 3].map(|()| [(); 5].map(|()| [0.005, 0.1, 1.0, 1.0][random.random_range(0..4)]));
        let mut delivered_tokens = Vec::new();
        'steps: for _ in 0..random.random_range(1..700) {
            generate_step(&mut group);
            group.advance_clock(STEP_DURATION);
            if random.random_ratio(1, 1000) {
                group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
            }
            for (rank, probabilities) in probabilities.iter().enumerate().take(rank_count) {
                let [receives, logs, commits, replies, sends] = probabilities.map(|value| random.random_bool(value));
                while receives && group.deliver_message(0, rank)
                    || logs && group.sync_token_log(rank)
                    || commits && random.random() && group.commit_store_jobs(rank, 1)
                    || replies && group.deliver_store_reply(rank)
                    || sends && group.deliver_message(rank, 0)
                {}
            }
            while let Some(event) = group.poll_event(call) {
                match event {
                    StreamEvent::Token { token, .. } => delivered_tokens.push(token),
                    StreamEvent::Finished { .. } | StreamEvent::Error { .. } => break 'steps,
                    _ => {}
                }
            }
        }
        group.fingerprint.engine = [1; 32];
        lost_rank.into_iter().for_each(|rank| group.restart_node(rank, Some(Disk::default())));
        restart_all_nodes(&mut group);
        let tokens = group.get_snapshot(id).unwrap().tokens;
        assert!(
            tokens.starts_with(&delivered_tokens),
            "seed {seed}: a delivered token is lost; {} of {} tokens",
            tokens.len(),
            delivered_tokens.len()
        );
        total_count += delivered_tokens.len();
    }
    assert!(total_count > 10_000, "only {total_count} tokens were delivered");
}

#[test]
fn one_stalled_disk_delays_no_token_below_the_release_limit() {
    for stalled_rank in 0..3 {
        let mut group = Group::start(3);
        let (_, call) = group.submit_request(2, create_request(1, 1000)).unwrap();
        for step_index in 0..250 {
            generate_step(&mut group);
            group.deliver_all_except(stalled_rank);
            assert_eq!(read_stream(&mut group, call).0.len(), 1, "rank {stalled_rank}, step {step_index}");
            group.advance_clock(STEP_DURATION);
        }
    }
}

#[test]
fn generation_continues_while_no_log_is_synced_and_no_read_shows_its_tokens() {
    let (mut group, request) = (Group::start(1), create_request(1, 1000));
    let (id, call) = group.submit_request(0, request.clone()).unwrap();
    (0..20).for_each(|_| generate_step(&mut group));
    assert!(read_stream(&mut group, call).0.is_empty());
    let read_call = group.start_call(0, id, OWNER, Operation::Get, None).unwrap();
    assert_eq!(group.poll_reply(read_call).unwrap().unwrap().unwrap().token_count, 0);
    group.deliver_all();
    assert!(read_stream(&mut group, call).0 == compute_reference(&request)[..20]);
}

#[test]
fn steps_of_one_slow_sync_leave_at_the_intervals_of_their_generation() {
    let mut group = Group::start(1);
    let (_, call) = group.submit_request(0, create_request(1, 1000)).unwrap();
    let mut times_ms = Vec::new();
    for time_ms in 1..4000 {
        if time_ms % 40 == 0 {
            generate_step(&mut group);
        }
        if time_ms % 200 == 0 {
            group.deliver_all();
        }
        times_ms.extend(read_stream(&mut group, call).0.iter().map(|_| time_ms));
        group.advance_clock(Duration::from_millis(1));
    }
    let gaps_ms = Vec::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
    assert!(gaps_ms.len() > 90 && gaps_ms.iter().all(|gap_ms| (34..=61).contains(gap_ms)), "{gaps_ms:?}");
}
