//! Enumerates the short fault sequences of one request on three nodes, and checks the promises of `history` after each.
//!
//! A fault is a power loss after any sync of an epoch, a restore of two disks to any earlier state of an epoch, a local
//! expiry, or a partial copy between two stores. An epoch may also raise or lower the retention.

use std::collections::{BTreeSet, HashSet};
use std::sync::Mutex;

use super::history::{Action, System, get_request_id, get_summary, list_raised_markers};
use crate::marker::Marker;
use crate::options::RequestOptions;
use crate::record::{Phase, State, Version, encode_value};
use crate::store::memory::Disk;

const MAX_TOKEN_COUNT: u32 = 2;
const PAIRS: [[usize; 2]; 3] = [[0, 1], [1, 2], [2, 0]];
const ALL_NODES: [usize; 3] = [0, 1, 2];
const THREAD_COUNT: usize = 4;
const CLIENT_ACTIONS: &[Action] =
    &[Action::Stream(1), Action::Stream(MAX_TOKEN_COUNT), Action::Cancel, Action::Delete, Action::ChangeModel];
const RETENTION_ACTIONS: &[Action] = &[Action::RaiseRetention, Action::LowerRetention];

/// Equal for two systems that differ only in the order of their nodes, their crash histories, the gaps between their
/// versions, the values of their run IDs, and the markers that cannot reject the request.
fn compute_fingerprint(system: &System) -> blake3::Hash {
    let states = ALL_NODES.iter().filter_map(|&node| system.get_state(node));
    let versions: BTreeSet<_> = states.clone().map(|state| state.version).collect();
    let run_ids = states.clone().flat_map(|state| state.run_ids.iter().map(|run| run[2]).chain([state.next_run_id]));
    let run_ids: BTreeSet<_> = run_ids.chain([0]).collect();
    let get_run_index = |id: u32| run_ids.range(..id).count() as u32;
    let get_served_counter = |disk: &Disk| {
        let states = disk.rows.values().map(|row| &row.summary.state);
        let markers = states.filter(|state| matches!(state.phase, Phase::Marker(Marker::Retention { .. })));
        markers.map(|state| state.version.epoch_counter).max()
    };
    let pending_counters: BTreeSet<_> =
        states.clone().filter_map(|state| Some(state.pending_expiry?.epoch_counter)).collect();
    let count_earlier_expiries = |counter: u64| pending_counters.range(..counter).count() as u64;
    let body = system.disks.iter().find_map(|disk| disk.bodies.get(&get_request_id()));
    let epoch_id =
        body.filter(|_| states.clone().any(|state| state.is_provisional)).map_or(u64::MAX, |body| body.epoch_id);
    let mut nodes = ALL_NODES.map(|node| {
        let disk = &system.disks[node];
        let record = get_summary(disk).map(|summary| {
            let version =
                Version { epoch_counter: 0, sequence: versions.range(..summary.state.version).count() as u64 };
            let phase = match &summary.state.phase {
                Phase::Running(_) => Phase::Running(Default::default()),
                phase => phase.clone(),
            };
            let mut state = State { version, phase, cached_token_count: None, ..summary.state.clone() };
            state
                .run_ids
                .iter_mut()
                .map(|run| &mut run[2])
                .chain([&mut state.next_run_id])
                .for_each(|id| *id = get_run_index(*id));
            state
                .pending_expiry
                .iter_mut()
                .for_each(|pending| pending.epoch_counter = count_earlier_expiries(pending.epoch_counter));
            (state, summary.token_count)
        });
        let age_ms = disk.rows.get(&get_request_id()).and_then(|row| Some(disk.metadata.clock_ms - row.ended_at_ms?));
        let is_due = age_ms >= Some(RequestOptions::default().get_retention_ms() as i64);
        let has_later_marker = (disk.rows.values())
            .any(|row| matches!(row.summary.state.phase, Phase::Marker(Marker::Epoch { id, .. }) if id > epoch_id));
        // The next version of restored disks may precede one that they lack.
        let later_count = versions.iter().filter(|version| version.epoch_counter > disk.metadata.epoch_counter).count();
        let raised_markers = list_raised_markers(disk);
        let has_own_marker = raised_markers.contains(&format!("node-{node}").as_str());
        let retention = (
            system.are_raised[node],
            raised_markers.len(),
            has_own_marker,
            get_served_counter(disk).map(count_earlier_expiries),
        );
        encode_value(&(record, is_due, has_later_marker, retention, system.are_restored[node].then_some(later_count)))
    });
    nodes.sort();
    blake3::hash(&encode_value(&(nodes, &system.history)))
}

/// Returns the systems after one more fault.
fn list_successors(system: &System, actions: &[Action]) -> Vec<System> {
    let actions = if system.history.is_submitted { actions } else { &[Action::Submit] };
    let mut successors = Vec::new();
    for members @ [first, second] in PAIRS {
        for &action in actions.iter().filter(|&&action| action != Action::LowerRetention || system.are_raised[first]) {
            let states = system.list_epoch_states(&members, action);
            let last_state = states.last().unwrap();
            let backups = [system].into_iter().chain(&states).filter(|_| !system.history.has_restore);
            successors.extend(backups.map(|backup| last_state.clone().restore_disks(backup, first)));
            successors.extend(states);
        }
        successors.push(system.clone().expire_locally(first));
        for (source, target) in [(first, second), (second, first)] {
            successors.extend([true, false].map(|is_request| system.clone().copy_records(source, target, is_request)));
        }
    }
    successors
}

/// Each pair answers a read, which no later group may contradict.
fn check_continuations(system: &System) {
    system.check_full_merge();
    for members in PAIRS.iter().filter(|_| !system.history.has_restore) {
        system.run_epoch(members, Action::Read).check_full_merge();
    }
}

/// Returns the number of distinct systems. With `CALDERA_ALL_ACTIONS`, it combines both lists of actions.
fn explore_faults(initial_system: System, selected_actions: &[Action]) -> usize {
    let all_actions = std::env::var_os("CALDERA_ALL_ACTIONS").map(|_| [CLIENT_ACTIONS, RETENTION_ACTIONS].concat());
    let actions = [&[Action::Read, Action::Expire], all_actions.as_deref().unwrap_or(selected_actions)].concat();
    let fault_count = std::env::var("CALDERA_FAULT_COUNT").map_or(3, |text| text.parse().unwrap());
    let (mut systems, fingerprints) = (vec![initial_system], Mutex::new(HashSet::new()));
    for remaining_count in (0..fault_count).rev() {
        let expand_systems = |systems: &[System]| {
            let successors = systems.iter().flat_map(|system| list_successors(system, &actions));
            let is_new = |system: &System| {
                let fingerprint = compute_fingerprint(system);
                fingerprints.lock().unwrap().insert(fingerprint)
            };
            Vec::from_iter(successors.filter(is_new).inspect(check_continuations).filter(|_| remaining_count > 0))
        };
        // One thread selects the representatives that are expanded further, so every run explores the same sequences.
        let chunks =
            systems.chunks(if remaining_count > 0 { systems.len() } else { systems.len().div_ceil(THREAD_COUNT) });
        systems = std::thread::scope(|scope| {
            let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| expand_systems(chunk))));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
    }
    let system_count = fingerprints.into_inner().unwrap().len();
    println!("{system_count} systems after up to {fault_count} faults");
    system_count
}

#[test]
fn no_three_faults_break_a_promise_of_a_submission() {
    assert!(explore_faults(System::create(3, MAX_TOKEN_COUNT), CLIENT_ACTIONS) > 100);
}

#[test]
fn no_three_faults_break_a_promise_of_a_running_request() {
    assert!(
        explore_faults(System::create(3, MAX_TOKEN_COUNT).run_epoch(&ALL_NODES, Action::Submit), CLIENT_ACTIONS) > 100
    );
}

#[test]
fn no_three_faults_break_a_promise_of_an_interrupted_request() {
    let system = System::create(3, MAX_TOKEN_COUNT).run_epoch(&ALL_NODES, Action::Submit);
    assert!(explore_faults(system.run_epoch(&ALL_NODES, Action::Stream(0)), CLIENT_ACTIONS) > 100);
}

#[test]
fn no_three_faults_break_a_promise_of_a_changed_retention() {
    let system = System::create(3, MAX_TOKEN_COUNT).run_epoch(&ALL_NODES, Action::Submit);
    assert!(explore_faults(system.run_epoch(&ALL_NODES, Action::Stream(1)), RETENTION_ACTIONS) > 100);
}
