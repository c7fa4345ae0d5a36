//! Groups that lose their sessions and return.

use std::collections::BTreeSet;

use caldera_engine::{Refusal, SchedulingPolicy};

use super::{Cluster, ComputeGroup, GROUP_COUNT, start_group_with_capacity};
use crate::api::{NewRequest, RequestError, RequestStatus};
use crate::message::Operation;
use crate::options::RequestOptions;
use crate::tests::create_id;
use crate::tests::engine::{OWNER, create_request};

const SMALL_CAPACITY: usize = 40;
/// It fits only in the last group.
const LONG_PROMPT_LENGTH: usize = 50;
const LARGE_INDEX: usize = GROUP_COUNT - 1;

fn create_limited_request(tag: u32, prompt_length: usize) -> NewRequest {
    let policy = SchedulingPolicy { max_running_count: 8.try_into().ok(), ..SchedulingPolicy::default() };
    NewRequest { prompt: vec![tag; prompt_length], is_background: true, policy, ..create_request(tag, 5000) }
}

impl Cluster {
    fn start_with_unequal_groups() -> Self {
        let mut cluster = Self::start();
        for (index, group) in cluster.groups[..LARGE_INDEX].iter_mut().enumerate() {
            (group.worker, group.engine) = start_group_with_capacity(index, BTreeSet::new(), SMALL_CAPACITY);
        }
        cluster.connect_groups(&[0, 1, 2]);
        cluster
    }

    fn run_steps(&mut self, step_count: usize) {
        (0..step_count).for_each(|_| self.run_step());
    }

    /// Each group becomes ready before the next one connects.
    fn connect_groups(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.connect_group(index);
            self.run_steps(4);
        }
    }

    fn lose_group(&mut self, index: usize) {
        let session_id = self.groups[index].connections.last().unwrap().id;
        self.restart_group(index);
        self.update_leader(|leader| leader.close_group_session(session_id));
    }

    fn restart_store_leader(&mut self) {
        self.store.restart_node(0, None);
        self.start_store_epoch();
    }

    fn submit_background_request(&mut self, tag: u32, prompt_length: usize) -> Result<(), RequestError> {
        let request = NewRequest { prompt: vec![tag; prompt_length], is_background: true, ..create_request(tag, 5000) };
        let call = self.store.start_submission(1, request).unwrap();
        self.run_steps(4);
        self.store.poll_reply(call).unwrap().map(drop)
    }

    fn list_tags_by_group(&self) -> Vec<BTreeSet<u32>> {
        let generations = self.groups.iter().map(|group| &group.engine.generations);
        generations.map(|list| list.iter().map(|(generation, _)| generation.prompt[0]).collect()).collect()
    }

    fn cancel_first_request(&mut self) {
        self.store.start_call(1, create_id(1), OWNER, Operation::Cancel, None).unwrap();
        self.run_steps(4);
    }

    fn get_first_status(&mut self) -> RequestStatus {
        self.store.get_snapshot(create_id(1)).unwrap().status
    }
}

#[test]
fn requests_stay_in_a_group_that_returns_and_spread_over_the_others_if_it_does_not() {
    let mut cluster = Cluster::start_serving();
    (0..6).for_each(|tag| cluster.submit_background_request(tag, 1).unwrap());
    let original_tags = cluster.list_tags_by_group();
    assert!(original_tags.iter().all(|tags| tags.len() == 2));
    cluster.start_store_epoch();
    cluster.connect_groups(&[2, 0, 1]);
    assert_eq!(cluster.list_tags_by_group(), original_tags);

    cluster.lose_group(1);
    cluster.run_steps(4);
    cluster.connect_groups(&[1]);
    assert_eq!(cluster.list_tags_by_group(), original_tags);

    cluster.lose_group(1);
    cluster.run_steps(40);
    assert_eq!(Vec::from_iter(cluster.list_tags_by_group().iter().map(BTreeSet::len)), [3, 0, 3]);

    // An idle group that connects first gets none of them.
    let spread_tags = cluster.list_tags_by_group();
    cluster.start_store_epoch();
    cluster.connect_groups(&[1, 0, 2]);
    assert_eq!(cluster.list_tags_by_group(), spread_tags);
}

#[test]
fn requests_stay_with_their_kv_when_the_epochs_of_the_groups_and_the_store_end_together() {
    let mut cluster = Cluster::start_serving();
    (0..6).for_each(|tag| cluster.submit_background_request(tag, 1).unwrap());
    let original_tags = cluster.list_tags_by_group();
    (0..GROUP_COUNT).for_each(|index| cluster.restart_group(index));
    cluster.start_store_epoch();
    cluster.connect_groups(&[2, 0, 1]);
    assert_eq!(cluster.list_tags_by_group(), original_tags);
}

#[test]
fn call_of_an_owner_with_limits_waits_for_the_group_of_its_other_requests() {
    for does_group_return in [true, false] {
        let mut cluster = Cluster::start_serving();
        cluster.store.start_submission(1, create_limited_request(0, 1)).unwrap();
        cluster.run_steps(4);
        let index = cluster.list_tags_by_group().iter().position(|tags| !tags.is_empty()).unwrap();
        let admitted_call = cluster.store.start_submission(1, create_limited_request(1, 1)).unwrap();
        cluster.store.deliver_all();
        cluster.lose_group(index);
        let later_call = cluster.store.start_submission(1, create_limited_request(2, 1)).unwrap();
        cluster.run_steps(4);
        if does_group_return {
            cluster.connect_group(index);
        }
        cluster.run_steps(40);
        [admitted_call, later_call]
            .into_iter()
            .for_each(|call| assert!(cluster.store.poll_reply(call).unwrap().is_ok()));
        let new_index = cluster.list_tags_by_group().iter().position(|tags| tags.len() == 3).unwrap();
        assert_eq!(new_index == index, does_group_return);
    }
}

#[test]
fn requests_of_an_owner_with_limits_follow_one_that_needs_a_larger_group() {
    let mut cluster = Cluster::start_with_unequal_groups();
    for (tag, prompt_length, expected_counts) in [(0, 1, [1, 0, 0]), (1, LONG_PROMPT_LENGTH, [0, 0, 2])] {
        cluster.store.start_submission(1, create_limited_request(tag, prompt_length)).unwrap();
        cluster.run_steps(4);
        assert_eq!(Vec::from_iter(cluster.list_tags_by_group().iter().map(BTreeSet::len)), expected_counts);
    }
}

#[test]
fn group_that_keeps_failing_does_not_prolong_the_wait_for_another() {
    let mut cluster = Cluster::start_serving();
    (0..3).for_each(|tag| cluster.submit_background_request(tag, 1).unwrap());
    let lost_tags = cluster.list_tags_by_group().swap_remove(1);
    cluster.lose_group(1);
    // Each round takes 200 ms.
    for _ in 0..8 {
        cluster.lose_group(0);
        cluster.connect_groups(&[0]);
        cluster.run_steps(4);
    }
    assert!(cluster.list_tags_by_group().iter().any(|tags| tags.is_superset(&lost_tags)) && lost_tags.len() == 1);
}

#[test]
fn repeated_prompt_finds_its_group_after_an_epoch_of_the_store_or_of_the_groups() {
    for is_store_epoch in [true, false] {
        let mut cluster = Cluster::start_serving();
        let submit_prompt = |cluster: &mut Cluster, tag| {
            let request = NewRequest { prompt: vec![tag; 128], ..create_request(tag, 2) };
            cluster.store.start_submission(1, request).unwrap();
            cluster.run_steps(4);
        };
        (0..3).for_each(|tag| submit_prompt(&mut cluster, tag));
        let original_tags = cluster.list_tags_by_group();
        // A running request would enter the index again with its next assignment.
        cluster.run_steps(140);
        assert_eq!(cluster.update_leader(|leader| leader.get_running_count()), Some(0));
        match is_store_epoch {
            true => cluster.start_store_epoch(),
            false => (0..GROUP_COUNT).for_each(|index| cluster.lose_group(index)),
        }
        cluster.connect_groups(&[0, 1, 2]);
        [2, 0, 1].into_iter().for_each(|tag| submit_prompt(&mut cluster, tag));
        assert_eq!(cluster.list_tags_by_group(), original_tags);
    }
}

#[test]
fn request_completes_in_the_only_group_that_does_not_fail_under_it() {
    for (faulty_count, ends_store_epoch) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut cluster = Cluster::start_serving();
        cluster
            .store
            .start_submission(1, NewRequest { is_background: true, prompt: vec![1; 3000], ..create_request(1, 5) })
            .unwrap();
        let (mut faulty_indexes, mut crash_count) = (BTreeSet::new(), 0);
        while cluster.update_leader(|leader| leader.get_running_count()) != Some(0) || crash_count == 0 {
            cluster.run_step();
            let has_started =
                |group: &ComputeGroup| group.engine.generations.iter().any(|(_, step_count)| *step_count > 0);
            let Some(index) = cluster.groups.iter().position(has_started) else { continue };
            faulty_indexes.extend((faulty_indexes.len() < faulty_count).then_some(index));
            if faulty_indexes.contains(&index) {
                crash_count += 1;
                assert!(crash_count < 100);
                cluster.store.deliver_all();
                cluster.lose_group(index);
                cluster.store.deliver_all();
                if ends_store_epoch {
                    cluster.start_store_epoch();
                    cluster.store.deliver_all();
                }
                (0..GROUP_COUNT)
                    .filter(|&other| ends_store_epoch || other == index)
                    .for_each(|index| cluster.connect_group(index));
            }
        }
        let status = cluster.get_first_status();
        assert!(matches!(status, RequestStatus::Completed(_)), "{status:?} with {faulty_count}, {ends_store_epoch}");
        assert!(faulty_count > 1 || crash_count <= 2, "{crash_count} crashes");
    }
}

#[test]
fn prompt_is_too_long_only_if_it_fits_in_no_absent_group() {
    let mut cluster = Cluster::start_with_unequal_groups();
    cluster.lose_group(LARGE_INDEX);
    assert_eq!(cluster.submit_background_request(1, LONG_PROMPT_LENGTH), Err(RequestError::Unavailable));

    let mut cluster = Cluster::start_with_unequal_groups();
    (cluster.groups[LARGE_INDEX].worker, cluster.groups[LARGE_INDEX].engine) =
        start_group_with_capacity(LARGE_INDEX, BTreeSet::new(), SMALL_CAPACITY);
    cluster.connect_groups(&[LARGE_INDEX]);
    cluster.lose_group(0);
    let result = cluster.submit_background_request(1, LONG_PROMPT_LENGTH);
    assert!(matches!(result, Err(RequestError::Refused(Refusal::KvCapacityExceeded { .. }))), "{result:?}");
}

#[test]
fn request_waits_for_a_larger_group_whose_session_is_not_ready() {
    let mut cluster = Cluster::start_with_unequal_groups();
    cluster.submit_background_request(1, LONG_PROMPT_LENGTH).unwrap();
    cluster.start_store_epoch();
    cluster.connect_groups(&[0]);
    // The stores get no message, so the barrier of this session stays unconfirmed.
    cluster.connect_group(LARGE_INDEX);
    cluster.deliver_command(LARGE_INDEX);
    cluster.deliver_reports(LARGE_INDEX);
    cluster.admitted_ids.clear();
    cluster.store.advance_clock(std::time::Duration::from_secs(1));
    while cluster.deliver_command(0).is_some() {}
    assert_eq!(cluster.admitted_ids.len(), 1, "the small group has the request");
    cluster.run_engine_step(0);
    cluster.deliver_reports(0);
    cluster.run_steps(10);
    assert_eq!(cluster.get_first_status(), RequestStatus::Running);
    assert_eq!(cluster.list_tags_by_group()[LARGE_INDEX].len(), 1);
}

#[test]
fn cancellation_ends_when_the_larger_group_returns() {
    let mut cluster = Cluster::start_with_unequal_groups();
    cluster.submit_background_request(1, LONG_PROMPT_LENGTH).unwrap();
    cluster.restart_store_leader();
    cluster.connect_groups(&[0, 1]);
    cluster.cancel_first_request();
    cluster.run_steps(40);
    cluster.store.advance_clock(RequestOptions::default().grace_period);
    cluster.run_steps(20);
    assert_eq!(cluster.get_first_status(), RequestStatus::Cancelling);
    cluster.connect_groups(&[LARGE_INDEX]);
    cluster.run_steps(400);
    assert_eq!(cluster.get_first_status(), RequestStatus::Failed(RequestError::Cancelled));
}

#[test]
fn formation_without_a_session_saves_no_release_limit_beyond_the_kv_capacity() {
    let mut cluster = Cluster::start();
    for (index, group) in cluster.groups.iter_mut().enumerate() {
        (group.worker, group.engine) = start_group_with_capacity(index, BTreeSet::new(), SMALL_CAPACITY);
    }
    cluster.connect_groups(&[0, 1, 2]);
    cluster.submit_background_request(1, 1).unwrap();
    for _ in 0..2 {
        cluster.restart_store_leader();
        cluster.store.deliver_all();
    }
    cluster.connect_groups(&[0, 1, 2]);
    cluster.cancel_first_request();
    cluster.run_steps(2 * SMALL_CAPACITY);
    assert_eq!(cluster.get_first_status(), RequestStatus::Failed(RequestError::Cancelled));
}

#[test]
fn submission_waits_briefly_for_the_only_group() {
    for (does_group_return, expected_result) in [(true, Ok(())), (false, Err(RequestError::Unavailable))] {
        let mut cluster = Cluster::start_serving();
        let admitted_call = cluster.store.start_submission(1, create_request(1, 2)).unwrap();
        cluster.store.deliver_all();
        (0..GROUP_COUNT).for_each(|index| cluster.lose_group(index));
        let later_call = cluster.store.start_submission(1, create_request(2, 2)).unwrap();
        cluster.run_steps(4);
        if does_group_return {
            cluster.connect_group(0);
        }
        // 1 s in all.
        cluster.run_steps(36);
        for call in [admitted_call, later_call] {
            assert_eq!(cluster.store.poll_reply(call).unwrap().map(drop), expected_result);
        }
        cluster.connect_group(0);
        cluster.run_steps(40);
        assert!(
            matches!(cluster.get_first_status(), RequestStatus::Completed(_)),
            "the fault has interrupted a request"
        );
    }
}

#[test]
fn first_trial_of_a_suspect_avoids_a_drained_group() {
    let mut cluster = Cluster::start_serving();
    let session_id = cluster.groups[0].connections[0].id;
    let report = crate::group_session::GroupReport::Draining(true);
    cluster.update_leader(|leader| leader.handle_group_report(session_id, report).unwrap());
    let request = NewRequest { is_background: true, prompt: vec![1; 3000], ..create_request(1, 5) };
    cluster.store.start_submission(1, request).unwrap();
    let mut crash_count = 0;
    while crash_count == 0 || !matches!(cluster.get_first_status(), RequestStatus::Completed(_)) {
        cluster.run_step();
        let has_started = |group: &ComputeGroup| group.engine.generations.iter().any(|(_, step_count)| *step_count > 0);
        let Some(index) = cluster.groups.iter().position(has_started) else { continue };
        assert_ne!(index, 0, "the drained group computes after {crash_count} crashes");
        if crash_count < 3 {
            crash_count += 1;
            cluster.store.deliver_all();
            cluster.lose_group(index);
            cluster.store.deliver_all();
            cluster.connect_group(index);
        }
    }
}
