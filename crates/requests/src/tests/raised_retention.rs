//! Expiries by nodes that have missed a raised retention. `history` also checks every reply on the way.

use super::counterexamples::{A, B, C, COMPLETE, TOKEN_COUNT, create_running_request};
use super::engine::create_request;
use super::group::Group;
use super::history::{Action, System, list_raised_markers};
use super::scenarios::COMPLETED;
use super::service::{RunningEpoch, create_directories, open_services, write_updates};
use super::{create_id, create_record, create_tombstone};
use crate::api::{NewRequest, RequestBackend, RequestError, RequestStatus};
use crate::listing::RequestFilter;
use crate::record::Phase;
use crate::tombstone::Erasure;

const RETAINED: Result<(RequestStatus, u32), RequestError> = Ok((COMPLETED, TOKEN_COUNT));
const EXPIRED: Result<(RequestStatus, u32), RequestError> = Err(RequestError::NotFound);

fn create_completed_request() -> System {
    create_running_request().run_epoch(&[A, B, C], COMPLETE)
}

#[test]
fn raise_outranks_an_earlier_or_later_local_expiry() {
    let raise = |system: System| system.run_epoch(&[A, B], Action::RaiseRetention);
    for system in
        [raise(create_completed_request()).expire_locally(C), raise(create_completed_request().expire_locally(C))]
    {
        assert!(system.disks[C].bodies.is_empty());
        system.assert_answer(&[C, B], RETAINED);
    }
}

#[test]
fn raise_outranks_the_local_expiry_of_a_member() {
    create_completed_request()
        .expire_locally(B)
        .run_epoch(&[A, B], Action::RaiseRetention)
        .assert_answer(&[B, C], RETAINED);
}

#[test]
fn raise_outranks_the_local_expiry_of_a_later_unconfirmed_write() {
    let mut system = create_completed_request().run_epoch(&[A, B], Action::RaiseRetention);
    let stale_system =
        (0..3).fold(create_completed_request(), |system, _| system.sync_first_write(&[C, B], Action::Read));
    system.disks[C] = stale_system.disks[C].clone();
    assert!(system.get_state(C).unwrap().version > system.get_state(B).unwrap().version);
    system.expire_locally(C).assert_answer(&[B, C], RETAINED);
}

#[test]
fn raise_outranks_the_expiry_of_a_group_on_restored_disks() {
    let backup = create_completed_request();
    let system = backup.run_epoch(&[A, B], Action::RaiseRetention).restore_disks(&backup, A);
    let mut system = system.run_epoch(&[B, C], Action::Expire);
    assert!(system.disks[B].bodies.is_empty());
    assert_eq!(system.read_request(&[B, C]), Err(RequestError::Unavailable));
    system.run_epoch(&[B, C], Action::Delete).assert_answer(&[A, B], EXPIRED);
    system.assert_answer(&[A, B], RETAINED);
}

#[test]
fn second_raise_outranks_the_expiry_of_a_node_that_saw_only_the_lowering() {
    let system = create_completed_request().run_epoch(&[A, B, C], Action::RaiseRetention);
    let system = system.run_epoch(&[A, B, C], Action::LowerRetention).run_epoch(&[A, B], Action::RaiseRetention);
    let system = system.expire_locally(C);
    assert!(system.disks[C].bodies.is_empty());
    system.assert_answer(&[B, C], RETAINED);
}

#[test]
fn raise_restores_no_request_that_a_group_has_lacked() {
    let system = create_completed_request();
    for system in [system.run_epoch(&[A, B], Action::Expire), system.expire_locally(A).expire_locally(B)] {
        let system = system.run_epoch(&[A, B], Action::RaiseRetention).copy_records(A, C, false);
        assert_eq!(system.disks[C].bodies.len(), 1);
        system.assert_answer(&[C, B], EXPIRED);
    }
}

#[test]
fn interrupted_raise_restores_no_request_after_a_404() {
    let states = create_completed_request().list_epoch_states(&[A, B], Action::RaiseRetention);
    let system = states.into_iter().find(|system| !list_raised_markers(&system.disks[A]).is_empty()).unwrap();
    assert!(list_raised_markers(&system.disks[B]).is_empty());
    system.expire_locally(C).assert_answer(&[B, C], EXPIRED);
}

#[test]
fn copy_without_the_whole_output_restores_no_request() {
    let states = create_running_request().list_epoch_states(&[A, B, C], COMPLETE);
    let is_completed = |system: &System| matches!(system.get_state(B).unwrap().phase, Phase::Completed(_));
    let system = states.into_iter().find(is_completed).unwrap().expire_locally(A).expire_locally(B);
    assert!(system.get_state(C).unwrap().is_running());
    let system = system.run_epoch(&[A, C], Action::RaiseRetention);
    assert!(system.disks.iter().all(|disk| disk.bodies.is_empty()));
    system.assert_answer(&[B, C], EXPIRED);
}

#[test]
fn expiry_of_a_run_on_restored_disks_erases_no_run_of_the_newer_disk() {
    let backup = create_running_request();
    let system = backup.run_epoch(&[A, B], Action::RaiseRetention).restore_disks(&backup, A);
    let system = system.run_epoch(&[B, C], COMPLETE).run_epoch(&[B, C], Action::Expire);
    system.assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Each state of an epoch is a power loss, and the others then raise the retention.
#[test]
fn return_of_a_node_with_a_partial_expiry_changes_no_answer_after_a_raise() {
    let system = create_completed_request();
    let histories = [
        system.list_epoch_states(&[A, B], Action::Expire),
        system.list_epoch_states(&[A, B, C], Action::Expire),
        system.clone().expire_locally(A).list_epoch_states(&[A, B], Action::Read),
        system.expire_locally(A).expire_locally(B).list_epoch_states(&[A, B], Action::RaiseRetention),
    ];
    for states in histories {
        let mut retained_count = 0;
        for state in states {
            let mut system = state.run_epoch(&[B, C], Action::RaiseRetention);
            let answer = system.read_request(&[B, C]);
            retained_count += usize::from(answer == RETAINED && system.disks[A].bodies.is_empty());
            system.clone().copy_records(B, A, false).copy_records(B, A, true).assert_answer(&[A, C], answer.clone());
            system.assert_answer(&[A, B], answer);
        }
        assert!(retained_count > 0, "no group has served a request that only the absent node has erased");
    }
}

#[test]
fn node_that_was_powered_off_restores_no_request_without_a_raise() {
    for max_retention_s in [None, Some(900)] {
        let mut group = Group::start(2);
        group.submit_request(0, NewRequest { max_retention_s, ..create_request(1, 2) }).unwrap();
        group.run_steps(10);
        group.exclude_node(1);
        let retention = max_retention_s.map(|retention_s| std::time::Duration::from_secs(retention_s.into()));
        group.advance_clock(retention.unwrap_or(group.options.retention));
        group.deliver_all();
        group.readmit_node();
        group.start_epoch();
        while group.deliver_next_except(usize::MAX) {
            assert!(group.get_disk(0).bodies.is_empty(), "max_retention_s {max_retention_s:?}");
        }
        assert!(group.get_disk(1).bodies.is_empty());
    }
}

/// The larger count takes an image and several batches of confirmations.
#[tokio::test]
async fn merge_on_sqlite_restores_the_requests_that_a_member_has_and_confirms_the_other_expiries() {
    for request_count in [20, 6000] {
        let phase = Phase::Interrupted { last_delivered_index: 0 };
        let records = Vec::from_iter(
            (0..request_count).map(|index| create_record(create_id(index), create_request(1, 2), phase.clone(), 1)),
        );
        let directories = create_directories(3);
        write_updates(&directories[0], records.clone());
        let tombstones = records.iter().map(|record| create_tombstone(record, Erasure::LocalExpiry));
        write_updates(&directories[0], tombstones.collect());
        write_updates(&directories[1], records[..records.len() / 2].to_vec());
        write_updates(&directories[2], records.clone());
        for member_count in [2, 3] {
            let services = open_services(&directories[..member_count]);
            let epoch = RunningEpoch::start(&services).await;
            let listings = services[0].list_requests(RequestFilter::default()).await.unwrap();
            epoch.end_epoch().await;
            assert_eq!(listings.len(), records.len() / 2, "member_count {member_count}");
            assert!(listings.iter().all(|listing| listing.token_count == 1));
        }
    }
}
