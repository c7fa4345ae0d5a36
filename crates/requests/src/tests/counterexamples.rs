//! For each rule of journal/run-counts.md, the shortest history that breaks a promise without it. `history` also checks
//! every reply on the way.

use super::final_counts::convert_to_format;
use super::history::{Action, CANCELLED, System, get_request_id};
use super::scenarios::COMPLETED;
use crate::api::{RequestError, RequestStatus};
use crate::record::{Phase, State};

pub(super) const A: usize = 0;
pub(super) const B: usize = 1;
pub(super) const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

pub(super) const TOKEN_COUNT: u32 = 4;
pub(super) const COMPLETE: Action = Action::Stream(TOKEN_COUNT);
const INTERRUPT: Action = Action::Stream(0);
const MODEL_CHANGED: RequestStatus = RequestStatus::Failed(RequestError::ModelChanged);

pub(super) fn create_running_request() -> System {
    System::create(3, TOKEN_COUNT).run_epoch(&[A, B, C], Action::Submit)
}

fn create_interrupted_request() -> System {
    create_running_request().run_epoch(&[A, B, C], INTERRUPT)
}

fn is_interrupted(state: &State) -> bool {
    matches!(state.phase, Phase::Interrupted { .. })
}

fn is_completed(state: &State) -> bool {
    matches!(state.phase, Phase::Completed(_))
}

fn is_failed(state: &State) -> bool {
    matches!(state.phase, Phase::Failed(_))
}

impl System {
    /// Only the first member syncs the first write of the epoch that has the request.
    pub(super) fn sync_first_write(&self, members: &[usize], action: Action) -> Self {
        let counter = members.iter().map(|&node| self.disks[node].metadata.epoch_counter).max().unwrap();
        self.sync_on_first_member(members, action, |state| state.version.epoch_counter > counter)
    }

    /// Only the first member syncs the next write that raises the run count.
    fn sync_run_count(&self, members: &[usize], action: Action) -> Self {
        let run_count = members.iter().filter_map(|&node| self.get_state(node)).map(State::get_run_count).max();
        self.sync_on_first_member(members, action, |state| state.get_run_count() > run_count.unwrap_or(0))
    }

    /// Asserts that a group of `members`, and then the full group, answer a read with `expected`.
    #[track_caller]
    pub(super) fn assert_answer(mut self, members: &[usize], expected: Result<(RequestStatus, u32), RequestError>) {
        assert_eq!(self.read_request(members), expected);
        assert_eq!(self.read_request(&Vec::from_iter(0..self.disks.len())), expected);
        self.check_full_merge();
    }
}

/// Rule 1.
#[test]
fn later_run_inherits_no_age_from_an_interruption_with_a_higher_version() {
    let backup = create_running_request();
    let mut system = backup.sync_on_first_member(&[A, B], INTERRUPT, is_interrupted).restore_disks(&backup, A);
    // Epochs without a running request raise the counter and no run count.
    system = (0..4).fold(system, |system, _| system.run_epoch(&[A], Action::Read));
    system = system.run_epoch(&[B, C], Action::Read).run_epoch(&[B, C], Action::Read);
    system.copy_records(B, A, true).expire_locally(A).assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Rule 2.
#[test]
fn unconfirmed_deletion_counts_the_tokens_that_the_others_deliver() {
    let system = create_running_request().sync_on_first_member(&[A, B], Action::Delete, |state| state.is_deleted);
    assert_eq!(system.run_epoch(&[B, C], COMPLETE).check_full_merge().output_token_count, u64::from(TOKEN_COUNT));
}

/// Rule 2, for the cancellation.
#[test]
fn rerun_on_restored_disks_does_not_undo_a_cancellation() {
    let backup = create_interrupted_request();
    let mut system = backup.run_epoch(&[A, B], Action::Cancel).restore_disks(&backup, A).run_epoch(&[B, C], INTERRUPT);
    // The cancellation was a run too, since it generated the lost tokens again.
    system = system.run_epoch(&[B, C], INTERRUPT);
    let (status, _) = system.read_request(&[A, B]).unwrap();
    assert!([CANCELLED, RequestStatus::Cancelling].contains(&status), "{status:?}");
}

/// Rules 3 and 8. With another model, no token can be generated again.
#[test]
fn rerun_on_restored_disks_discards_neither_a_completion_nor_its_tokens() {
    for action in [Action::Read, INTERRUPT, Action::Cancel, Action::ChangeModel] {
        let backup = create_running_request();
        let system = backup.run_epoch(&[A, B], COMPLETE).restore_disks(&backup, A);
        let system = system.run_epoch(&[B, C], Action::Read).run_epoch(&[B, C], action);
        system.run_epoch(&[B, A], Action::ChangeModel).assert_answer(&[A, B], Ok((COMPLETED, TOKEN_COUNT)));
    }
}

/// Rule 3.
#[test]
fn merge_keeps_the_tokens_of_a_copy_that_precedes_a_replaced_tombstone() {
    let backup = create_interrupted_request();
    let mut system = backup.run_epoch(&[A, B], Action::Stream(3)).restore_disks(&backup, A);
    system = (0..2).fold(system, |system, _| system.run_epoch(&[C], INTERRUPT));
    system = system.copy_records(A, B, true).expire_locally(B);
    assert_eq!(system.read_request(&[A, B, C]).unwrap().1, 3);
    assert_eq!(system.read_request(&[B, C]).unwrap().1, 3);
}

/// Rule 4.
#[test]
fn unconfirmed_resume_revives_no_expired_request() {
    let system = create_interrupted_request().sync_on_first_member(&[A, B], COMPLETE, State::is_running);
    system.run_epoch(&[B, C], Action::Expire).assert_answer(&[B, C], Err(RequestError::NotFound));
}

/// Rule 4.
#[test]
fn expiry_of_an_unconfirmed_interruption_erases_no_request_that_the_others_continue() {
    let system = create_running_request().sync_on_first_member(&[A, B], INTERRUPT, is_interrupted);
    let system = system.run_epoch(&[B, C], Action::Read).expire_locally(A);
    assert!(system.disks[A].bodies.is_empty());
    system.run_epoch(&[B, C], COMPLETE).assert_answer(&[A, B], Ok((COMPLETED, TOKEN_COUNT)));
}

/// Rules 4 and 13.
#[test]
fn unconfirmed_formation_revises_no_failure_that_a_client_has_read() {
    let system = create_running_request().sync_on_first_member(&[A, B], Action::ChangeModel, is_failed);
    system.sync_first_write(&[B, C], Action::Read).assert_answer(&[A, C], Ok((MODEL_CHANGED, 0)));
}

/// Rule 5.
#[test]
fn unconfirmed_second_write_of_a_resume_revises_no_failure_at_formation() {
    let system = create_interrupted_request().sync_run_count(&[A, B], COMPLETE);
    system.run_epoch(&[B, C], Action::ChangeModel).assert_answer(&[B, C], Ok((MODEL_CHANGED, 0)));
}

/// Rule 5.
#[test]
fn expiry_of_an_unconfirmed_failure_at_formation_erases_no_later_run() {
    let system = create_running_request().sync_on_first_member(&[A, B], Action::ChangeModel, is_failed);
    system.run_epoch(&[B, C], Action::Read).expire_locally(A).assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Rule 6, and trace 1.
#[test]
fn unconfirmed_second_write_of_a_formation_revives_no_request_after_a_404() {
    let system = create_running_request().sync_on_first_member(&[A, B], INTERRUPT, is_interrupted);
    system.sync_run_count(&[B, C], Action::Read).expire_locally(A).assert_answer(&[A, C], Err(RequestError::NotFound));
}

/// Trace 1, with tombstones that join a count of started runs.
#[test]
fn copy_between_the_two_writes_of_a_formation_erases_no_acknowledged_run() {
    let system = create_running_request().sync_on_first_member(&[A, B], INTERRUPT, is_interrupted).expire_locally(A);
    let copied_disk = system.sync_first_write(&[B, C], Action::Read).copy_records(B, A, true).disks.remove(A);
    let mut system = system.run_epoch(&[B, C], Action::Read);
    system.disks[A] = copied_disk;
    system.assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Trace 2.
#[test]
fn unconfirmed_resume_gives_an_expiry_no_priority_over_the_next_run() {
    let system = create_interrupted_request().sync_on_first_member(&[A, B], COMPLETE, State::is_running);
    let system = system.run_epoch(&[B, C], Action::Read).copy_records(B, A, true).expire_locally(A);
    assert!(system.disks[A].bodies.is_empty());
    system.run_epoch(&[B, C], COMPLETE).assert_answer(&[A, B], Ok((COMPLETED, TOKEN_COUNT)));
}

/// Rule 7, and trace 3.
#[test]
fn interrupted_formation_rejects_no_submission_whose_second_write_an_absent_node_has() {
    let system = System::create(3, TOKEN_COUNT).sync_run_count(&[A, B, C], Action::Submit);
    system.sync_first_write(&[B, C], Action::Read).assert_answer(&[B, C], Ok((RequestStatus::Running, 0)));
}

/// Rule 7.
#[test]
fn copied_marker_rejects_no_submission_that_a_formation_has_accepted() {
    let system = System::create(3, TOKEN_COUNT).sync_first_write(&[A, B, C], Action::Submit);
    let system = system.sync_run_count(&[A, B], Action::Read).copy_records(A, B, false);
    system.assert_answer(&[B, C], Ok((RequestStatus::Running, 0)));
}

/// Rule 7.
#[test]
fn partial_merge_among_five_nodes_rejects_no_submission_whose_second_write_an_absent_node_has() {
    let system = System::create(5, TOKEN_COUNT).sync_run_count(&[A, B, C, D, E], Action::Submit);
    let system = system.sync_first_write(&[B, C, D], Action::Read).copy_records(B, C, false);
    system.assert_answer(&[C, D, E], Ok((RequestStatus::Running, 0)));
}

/// Rule 8.
#[test]
fn unconfirmed_completion_revises_no_failure() {
    let system = create_running_request().sync_on_first_member(&[A, B], COMPLETE, is_completed);
    assert_eq!(system.run_epoch(&[B, C], Action::ChangeModel).read_request(&[A, B]).unwrap().0, MODEL_CHANGED);
}

/// Rule 8.
#[test]
fn expired_completion_does_not_complete_a_rerun_that_lacks_its_tokens() {
    for (action, is_resumable) in [(Action::Read, true), (Action::Stream(1), true), (Action::ChangeModel, false)] {
        let backup = create_running_request();
        let system = backup.run_epoch(&[A, B], COMPLETE).expire_locally(A).restore_disks(&backup, A);
        let mut system = system.run_epoch(&[B, C], Action::Read).run_epoch(&[B, C], action);
        assert_ne!(system.read_request(&[A, B]).unwrap().0, COMPLETED);
        let expected = if is_resumable { (COMPLETED, TOKEN_COUNT) } else { (MODEL_CHANGED, 0) };
        system.run_epoch(&[A, B], COMPLETE).assert_answer(&[A, B], Ok(expected));
    }
}

/// Rule 9.
#[test]
fn unconfirmed_formation_releases_no_token_that_a_cancellation_excludes() {
    const RELEASE_LIMIT: u32 = 256;
    let mut system = System::create(3, 400).run_epoch(&[A, B, C], Action::Submit);
    system.save_unreleased_tokens(A, 300);
    let system =
        system.sync_on_first_member(&[B, C], Action::Cancel, is_failed).sync_first_write(&[A, C], Action::Read);
    system.assert_answer(&[B, C], Ok((CANCELLED, RELEASE_LIMIT)));
}

/// Rule 10.
#[test]
fn run_on_restored_disks_revives_an_expired_request_only_without_a_deletion() {
    for (action, expected) in
        [(Action::Read, Ok((RequestStatus::Running, 0))), (Action::Delete, Err(RequestError::NotFound))]
    {
        let backup = create_running_request();
        let system = backup.run_epoch(&[A, B], INTERRUPT).run_epoch(&[A, B], Action::Expire).run_epoch(&[A, B], action);
        let system = system.restore_disks(&backup, A).run_epoch(&[B, C], Action::Read).run_epoch(&[B, C], Action::Read);
        system.assert_answer(&[A, B], expected);
    }
}

/// Rule 11.
#[test]
fn store_of_format_4_expires_nothing_before_its_first_merge() {
    let system = create_running_request().sync_on_first_member(&[A, B], INTERRUPT, is_interrupted);
    let mut system = system.run_epoch(&[B, C], Action::Read);
    system.disks.iter_mut().for_each(|disk| convert_to_format(disk, 4));
    system.expire_locally(A).assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Rule 12.
#[test]
fn restored_disks_answer_503_for_an_expired_request_whose_later_run_the_absent_node_has() {
    let backup = create_interrupted_request();
    let mut system =
        backup.sync_run_count(&[A, B], COMPLETE).restore_disks(&backup, A).run_epoch(&[B, C], Action::Expire);
    assert!(system.disks[B].bodies.is_empty());
    assert_eq!(system.read_request(&[B, C]), Err(RequestError::Unavailable));
    system.assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// Rule 14. The last disk to return has the run of the restored ones, which the later expiry covers.
#[test]
fn expiry_after_any_number_of_resumes_on_restored_disks_erases_no_run_of_the_newer_disk() {
    let backup = create_interrupted_request();
    let mut system = backup.sync_run_count(&[A, B], COMPLETE).restore_disks(&backup, A);
    for _ in 0..4 {
        system = system.run_epoch(&[B, C], INTERRUPT);
        let mut expired_system = system.run_epoch(&[B, C], Action::Expire).run_epoch(&[B, C, A], Action::Read);
        assert_eq!(expired_system.read_request(&[A, B]), Ok((RequestStatus::Running, 0)));
        let mut system = system.run_epoch(&[A, B], COMPLETE).run_epoch(&[A, B], Action::Expire);
        assert_eq!(system.read_request(&[A, B, C]), Err(RequestError::NotFound));
    }
}

/// Rule 15. The run on the restored disks generates no token, some, or all.
#[test]
fn expiry_after_a_run_on_restored_disks_erases_no_request_with_a_raised_retention() {
    let backup = create_interrupted_request();
    let system = backup.run_epoch(&[A, B], Action::RaiseRetention).restore_disks(&backup, A);
    for action in [Action::Read, INTERRUPT, Action::Stream(2), COMPLETE] {
        let system = system.run_epoch(&[B, C], action).run_epoch(&[B, C], Action::Expire);
        assert!(system.disks[B].bodies.is_empty());
        let copied_systems = [(A, B), (B, A)].map(|(source, target)| system.clone().copy_records(source, target, true));
        for mut system in copied_systems.into_iter().chain([system]) {
            let answer = system.read_request(&[A, B, C]);
            assert!(matches!(answer, Ok((RequestStatus::Interrupted { .. }, 0))), "{action:?}: {answer:?}");
            system.run_epoch(&[A, B], COMPLETE).assert_answer(&[B, C], Ok((COMPLETED, TOKEN_COUNT)));
        }
    }
}

/// Rule 15.
#[test]
fn expiry_after_a_run_on_restored_disks_keeps_the_final_state_of_a_request_with_a_raised_retention() {
    for (newer_action, restored_action, expected) in
        [(COMPLETE, COMPLETE, (COMPLETED, TOKEN_COUNT)), (Action::Read, Action::Cancel, (CANCELLED, TOKEN_COUNT))]
    {
        let backup = create_interrupted_request();
        let system = backup.run_epoch(&[A, B], newer_action).run_epoch(&[A, B], Action::RaiseRetention);
        let system = system.restore_disks(&backup, A).run_epoch(&[B, C], Action::Stream(2));
        let system = system.run_epoch(&[B, C], restored_action).run_epoch(&[B, C], Action::Expire);
        system.run_epoch(&[A, B, C], Action::Cancel).assert_answer(&[A, B, C], Ok(expected));
    }
}

/// Rule 15.
#[test]
fn expiry_after_a_run_on_restored_disks_holds_without_a_raised_retention() {
    let backup = create_interrupted_request();
    let system = backup.clone().restore_disks(&backup, A).run_epoch(&[B, C], COMPLETE);
    let system = system.run_epoch(&[B, C], Action::Expire);
    for system in [system.clone().copy_records(B, A, true), system] {
        system.assert_answer(&[A, B, C], Err(RequestError::NotFound));
    }
}

/// Rule 15. Every group may lack writes, as after a restart without one node.
#[test]
fn copy_of_an_earlier_run_restores_no_local_expiry_that_is_due_by_every_known_retention() {
    let backup = create_interrupted_request();
    for action in [INTERRUPT, Action::Cancel, COMPLETE] {
        let system = backup.clone().restore_disks(&backup, A).run_epoch(&[B, C], Action::Stream(2));
        let mut system = system.run_epoch(&[B, C], action).run_epoch(&[B, C], Action::Expire);
        system.are_restored[A] = true;
        for system in [system.clone().copy_records(B, A, true), system] {
            for members in [[A, B], [B, A]] {
                let mut system = system.clone();
                assert_eq!(system.read_request(&members), Err(RequestError::Unavailable), "{action:?} on {members:?}");
                assert!(system.disks.iter().all(|disk| disk.bodies.is_empty()));
            }
        }
    }
}

/// Every group may lack writes. The second one passes the expiry on to A, which must apply it to the copy of D.
#[test]
fn copy_of_the_same_run_restores_no_local_expiry_that_is_due() {
    let system = System::create(4, TOKEN_COUNT).run_epoch(&[A, B, C, D], Action::Submit);
    let mut system = system.run_epoch(&[A, B, C, D], COMPLETE);
    system.are_restored.fill(true);
    system = system.run_epoch(&[B, C], Action::Expire);
    for members in [[A, B], [D, A]] {
        assert_eq!(system.read_request(&members), Err(RequestError::Unavailable), "{members:?}");
        assert!(members.iter().all(|&node| system.disks[node].bodies.is_empty()));
    }
}

/// Only A has synced the write that precedes a read.
#[test]
fn later_unconfirmed_write_of_the_same_run_restores_no_local_expiry_that_is_due() {
    let mut system = create_running_request().run_epoch(&[A, B, C], COMPLETE).sync_first_write(&[A, B], Action::Read);
    system.are_restored.fill(true);
    let system = system.run_epoch(&[B, C], Action::Expire);
    for members in [[A, B], [B, A]] {
        let mut system = system.clone();
        assert_eq!(system.read_request(&members), Err(RequestError::Unavailable), "{members:?}");
        assert!(system.disks.iter().all(|disk| disk.bodies.is_empty()));
        system.are_restored.fill(false);
        system.assert_answer(&[A, B, C], Err(RequestError::NotFound));
    }
}

/// Only A has synced the first write of a resume. See journal/bugs/unacknowledged-resume-restores-expiry.md.
#[test]
#[should_panic(expected = "the expired request gets Ok((Running, 0))")]
fn known_issue_unconfirmed_resume_restores_no_local_expiry_that_is_due() {
    let mut system = create_interrupted_request().sync_on_first_member(&[A, B], COMPLETE, State::is_running);
    system.are_restored.fill(true);
    let mut system = system.run_epoch(&[B, C], Action::Expire);
    assert!(system.disks[B].bodies.is_empty());
    let answer = system.read_request(&[B, A]);
    assert!(answer == Err(RequestError::Unavailable), "the expired request gets {answer:?}");
}

/// The backup of B has only the first write of a resume, and that of C precedes it. A has both writes.
#[test]
fn local_expiry_beside_the_first_write_of_a_resume_erases_no_run_of_the_newer_disk() {
    let backup = create_interrupted_request();
    let later_backup = backup.sync_on_first_member(&[A, B], COMPLETE, State::is_running);
    let mut system = backup.sync_run_count(&[A, B], COMPLETE).restore_disks(&later_backup, A);
    system.disks[C] = backup.disks[C].clone();
    let system = system.expire_locally(C).run_epoch(&[B, C], Action::Read);
    system.assert_answer(&[A, B], Ok((RequestStatus::Running, 0)));
}

/// B has the first write of a formation, and its request has never stopped. The last group may lack writes.
#[test]
fn local_expiry_of_an_unconfirmed_interruption_erases_no_running_copy_with_a_later_write() {
    let system = create_running_request().sync_on_first_member(&[A, B], INTERRUPT, is_interrupted);
    let mut system = system.sync_first_write(&[B, C], Action::Read).expire_locally(A);
    assert!(system.disks[A].bodies.is_empty());
    system.are_restored.fill(true);
    assert_eq!(system.read_request(&[A, B]), Ok((RequestStatus::Running, 0)));
}

/// Rule 14. The tombstone's age belongs to the run of the restored disks.
#[test]
fn run_of_the_newer_disk_inherits_no_age_from_an_expiry_on_restored_disks() {
    let backup = create_interrupted_request();
    let system = backup.run_epoch(&[A, B], COMPLETE).restore_disks(&backup, A);
    let system = system.run_epoch(&[B, C], INTERRUPT).run_epoch(&[B, C], INTERRUPT).run_epoch(&[B, C], Action::Expire);
    for system in [system.clone().copy_records(B, A, true), system] {
        let system = system.run_epoch(&[A, B, C], Action::Read);
        for disk in &system.disks {
            assert!(disk.metadata.clock_ms - disk.rows[&get_request_id()].ended_at_ms.unwrap() < 60_000);
        }
        system.assert_answer(&[A, B], Ok((COMPLETED, TOKEN_COUNT)));
    }
}

/// Rule 15. No disk has saved the raise before the expiry.
#[test]
fn later_raise_restores_no_local_expiry_from_a_copy_of_an_earlier_run() {
    let backup = create_interrupted_request();
    let system = backup.clone().restore_disks(&backup, A).run_epoch(&[B, C], COMPLETE);
    let system = system.run_epoch(&[B, C], Action::Expire);
    for system in [system.clone().copy_records(B, A, true), system] {
        system.run_epoch(&[A, B, C], Action::RaiseRetention).assert_answer(&[A, B, C], Err(RequestError::NotFound));
    }
}

/// Rule 15. The restored disks form a second group, and the group that the newer disk joins may lack writes too.
#[test]
fn copy_with_a_raised_retention_restores_a_local_expiry_in_a_group_that_may_lack_writes() {
    let backup = create_interrupted_request();
    let system = backup.run_epoch(&[A, B], Action::RaiseRetention).restore_disks(&backup, A);
    let mut system =
        system.run_epoch(&[B, C], COMPLETE).run_epoch(&[B, C], Action::Expire).run_epoch(&[B, C], Action::Read);
    system.are_restored[A] = true;
    assert!(matches!(system.read_request(&[B, A]), Ok((RequestStatus::Interrupted { .. }, 0))));
}

/// Rule 14.
#[test]
fn expiry_after_20_resumes_erases_the_earlier_run_of_an_absent_disk_only_without_a_restore() {
    let backup = create_interrupted_request();
    let system = backup.sync_run_count(&[A, B], COMPLETE);
    let restored_system = system.clone().restore_disks(&backup, A);
    for (system, expected) in
        [(restored_system, Ok((RequestStatus::Running, 0))), (system, Err(RequestError::NotFound))]
    {
        let system = (0..20).fold(system, |system, _| system.run_epoch(&[B, C], INTERRUPT));
        system.run_epoch(&[B, C], Action::Expire).assert_answer(&[B, C, A], expected);
    }
}
