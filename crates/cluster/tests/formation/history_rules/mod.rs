//! Checks the planned rules for histories, expiry and membership in journal/one-history.md. The model shares no code with
//! the product, which does not follow all of them yet.

mod model;
mod rules;

use stateright::{Checker, HasDiscoveries, Model};

use self::model::{HistoryModel, Operation, SAFETY_PROPERTY, Violation};
use self::rules::{Clause, Rules};

const EXPIRY_OPERATIONS: [Operation; 3] = [Operation::Resume, Operation::BeginExpiry, Operation::Expire];

/// Returns a model with all operations. A group of up to two lacks no node, and a larger one a minority.
fn create_model(name_count: usize, spare_names: &[u8], max_epoch_count: u8, max_fault_count: u8) -> HistoryModel {
    let indexes = 0..name_count + spare_names.len();
    let operations = [Operation::Merge, Operation::Mark, Operation::Delete, Operation::Hold].into_iter();
    let operations = operations.chain(EXPIRY_OPERATIONS).chain(indexes.clone().map(Operation::Import));
    HistoryModel {
        rules: Rules { name_count, max_absent_count: (name_count - 1) / 2, removed_clause: None },
        spare_names: spare_names.to_vec(),
        has_several_groups: false,
        operations: operations
            .chain(indexes.flat_map(|index| [Operation::BeginAdmission(index), Operation::Admit(index)]))
            .collect(),
        has_image_restore: false,
        max_epoch_count,
        max_fault_count,
    }
}

/// Omits the operations on the request.
fn create_machine_model(
    name_count: usize,
    spare_names: &[u8],
    max_epoch_count: u8,
    max_fault_count: u8,
) -> HistoryModel {
    let mut model = create_model(name_count, spare_names, max_epoch_count, max_fault_count);
    model.operations.retain(|operation| {
        matches!(operation, Operation::Merge | Operation::Mark | Operation::BeginAdmission(_) | Operation::Admit(_))
    });
    model
}

/// Returns the first violation, and prints its shortest trace.
fn find_violation(model: HistoryModel) -> Option<Violation> {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let Some(path) = checker.discovery(SAFETY_PROPERTY) else {
        checker.assert_properties();
        return None;
    };
    let violation = path.last_state().violation;
    println!("{violation:?} after {:?}", path.into_actions());
    violation
}

/// Checks that `model` keeps every promise, and that it breaks the stated one without each of the clauses.
fn check_clauses(model: HistoryModel, expected_violations: &[(Clause, Violation)]) {
    assert_eq!(find_violation(model.clone()), None);
    for &(clause, expected) in expected_violations {
        let rules = Rules { removed_clause: Some(clause), ..model.rules };
        assert_eq!(find_violation(HistoryModel { rules, ..model.clone() }), Some(expected), "without {clause:?}");
    }
}

#[test]
fn restored_and_emptied_disks_lose_no_write_without_the_command() {
    let expected_violations = [
        (Clause::HistoriesStayApart, Violation::MergedHistories),
        (Clause::MarkersAreChecked, Violation::LostWrite),
        (Clause::EveryMarkerCounts, Violation::LostWrite),
        (Clause::MarkersHaveEpochIds, Violation::LostWrite),
    ];
    check_clauses(create_machine_model(3, &[], 3, 2), &expected_violations);
}

#[test]
fn reduced_groups_keep_resumes_holds_and_deletions() {
    let expected_violations = [
        (Clause::ExpiryHasTwoWrites, Violation::ErasedResumedRequest),
        (Clause::HoldsNeedFullEpoch, Violation::ErasedHeldRequest),
    ];
    check_clauses(create_model(3, &[], 3, 1), &expected_violations);
}

#[test]
fn interrupted_expiries_erase_no_resumed_request() {
    let model = HistoryModel { operations: EXPIRY_OPERATIONS.to_vec(), ..create_model(3, &[], 5, 0) };
    check_clauses(model, &[(Clause::ExpiryRepeatsFirstWrite, Violation::ErasedResumedRequest)]);
}

#[test]
fn undetectable_restore_causes_no_expiry() {
    let model = HistoryModel { has_image_restore: true, ..create_model(3, &[], 3, 1) };
    check_clauses(model, &[(Clause::ExpiryNeedsAllWrites, Violation::ErasedResumedRequest)]);
}

#[test]
fn holds_outlast_returning_disks_and_imports() {
    let expected_violations = [
        (Clause::UnconfirmedStoresAreEmpty, Violation::ErasedHeldRequest),
        (Clause::ImportSkipsExpiries, Violation::ErasedResumedRequest),
        (Clause::ImportRestoresHeldRequests, Violation::ErasedHeldRequest),
    ];
    check_clauses(create_model(2, &[], 3, 2), &expected_violations);
}

#[test]
fn replaced_machines_form_no_second_group() {
    check_clauses(create_machine_model(3, &[1, 2], 3, 1), &[(Clause::MachinesAreAdmitted, Violation::LostWrite)]);
}

#[test]
fn interrupted_admissions_form_no_second_group() {
    let mut model = create_machine_model(3, &[1, 2], 4, 0);
    model.operations.retain(|operation| matches!(operation, Operation::BeginAdmission(_) | Operation::Admit(_)));
    check_clauses(model, &[(Clause::AdmissionHasTwoWrites, Violation::LostWrite)]);
}

#[test]
fn machines_of_another_group_start_no_empty_store() {
    let model = HistoryModel { has_several_groups: true, ..create_model(1, &[0], 3, 2) };
    check_clauses(model, &[(Clause::StorelessNodesMarkBundles, Violation::UnrequestedHistory)]);
}

/// With `CALDERA_ALL_ACTIONS`, it takes about 15 minutes and 4 GB.
#[test]
fn rules_hold_together() {
    check_clauses(HistoryModel { has_several_groups: true, ..create_model(3, &[2], 3, 1) }, &[]);
    if std::env::var_os("CALDERA_ALL_ACTIONS").is_none() {
        return;
    }
    let models = [
        create_machine_model(3, &[1, 2], 6, 0),
        create_machine_model(3, &[1, 2], 4, 1),
        create_machine_model(3, &[0, 1, 2], 3, 1),
        create_machine_model(3, &[2], 3, 2),
        create_machine_model(5, &[4], 3, 1),
        create_machine_model(3, &[], 4, 3),
        create_model(3, &[], 5, 0),
        create_model(3, &[], 4, 1),
        create_model(3, &[], 3, 2),
        create_model(2, &[], 4, 3),
        HistoryModel { has_image_restore: true, ..create_model(3, &[], 4, 1) },
        HistoryModel { has_several_groups: true, ..create_model(3, &[2], 3, 2) },
    ];
    models.into_iter().for_each(|model| check_clauses(model, &[]));
}
