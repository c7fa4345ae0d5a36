//! Objects in a group, under the faults of the requests' tests.

use std::time::Duration;

use super::absences::form_without;
use super::create_id;
use super::engine::OWNER;
use super::group::{CallHandle, Group};
use super::service::{RunningEpoch, create_directories, open_services};
use crate::message::Operation;
use crate::object::tests::{FILES, check_backend_contract, create_object, list_indexes};
use crate::object::*;
use crate::store::memory::Disk;
use crate::{RequestBackend, RequestError, RequestId};

type ObjectResult = Result<ObjectReply, ObjectError>;

fn start_call(group: &mut Group, call: ObjectCall) -> CallHandle {
    group.start_call(0, create_id(0), OWNER, Operation::Object(call), None).unwrap()
}

fn take_result(group: &mut Group, call: CallHandle) -> Option<ObjectResult> {
    group.machines[0].clients.take_object_result(call.call_id)
}

fn execute_call(group: &mut Group, call: ObjectCall) -> ObjectResult {
    let call = start_call(group, call);
    group.deliver_all();
    take_result(group, call).unwrap()
}

fn create_read(min_counters: ObjectCounters) -> ObjectCall {
    ObjectCall::Get { filter: FILES, id: create_object(1, "").id, min_counters }
}

fn create_deletion() -> ObjectCall {
    ObjectCall::Delete { filter: FILES, id: create_object(1, "").id }
}

/// Returns the counters of object 1, or `None` if it is unknown.
fn read_counters(group: &mut Group) -> Option<ObjectCounters> {
    match execute_call(group, create_read([0; 4])) {
        Ok(ObjectReply::Object(object)) if object.body.content == "text" => Some(object.counters),
        Err(ObjectError::NotFound) => None,
        _ => panic!("expected the object or NotFound"),
    }
}

fn count_bodies(group: &Group) -> Vec<usize> {
    (0..group.machines.len()).map(|rank| group.get_disk(rank).object_bodies.len()).collect()
}

fn start_group_with_object(retention_s: Option<u32>) -> Group {
    let (mut group, mut object) = (Group::start(3), create_object(1, "text"));
    object.body.retention_s = retention_s;
    assert!(execute_call(&mut group, ObjectCall::Create(vec![object])).is_ok());
    group
}

/// Each node stalls in turn, all crash after each number of deliveries, and each node is then absent in turn.
#[test]
fn creation_that_a_crash_interrupts_has_one_outcome_and_is_kept_once_acknowledged() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (stalled_rank, absent_rank) in (0..4).flat_map(|stalled_rank| (0..3).map(move |rank| (stalled_rank, rank))) {
        for delivery_count in 0.. {
            let case = format!("node {stalled_rank} stalled, {delivery_count} deliveries, node {absent_rank} absent");
            let mut group = Group::start(3);
            let call = start_call(&mut group, ObjectCall::Create(vec![create_object(1, "text")]));
            // The stall starts with the first write, after the check of the disks.
            let has_ended = (0..delivery_count).any(|_| {
                let has_write = count_bodies(&group).contains(&1);
                !group.deliver_next_except(if has_write { stalled_rank } else { usize::MAX })
            });
            let is_acknowledged = take_result(&mut group, call).is_some_and(|result| result.is_ok());
            let had_body = count_bodies(&group).contains(&1);
            (0..3).for_each(|rank| group.restart_node(rank, None));
            form_without(&mut group, absent_rank);
            let is_saved = read_counters(&mut group).is_some();
            group.readmit_node();
            group.form_epoch();
            assert!(is_saved || !is_acknowledged, "{case}");
            assert_eq!(read_counters(&mut group).is_some(), is_saved, "{case}");
            assert_eq!(count_bodies(&group), [usize::from(is_saved); 3], "{case}");
            outcomes.insert((had_body, is_saved, is_acknowledged));
            if has_ended {
                break;
            }
        }
    }
    assert_eq!(outcomes, [(false, false, false), (true, false, false), (true, true, false), (true, true, true)].into());
}

#[test]
fn read_shows_no_change_before_every_member_has_synced_it() {
    for change in [create_read([1, 0, 0, 0]), create_deletion()] {
        let mut group = start_group_with_object(None);
        let calls =
            [change, create_read([0; 4]), ObjectCall::List { filter: FILES, after: None, page_size: 9 }].map(|call| {
                let call = start_call(&mut group, call);
                group.deliver_all_except(2);
                call
            });
        assert!(calls.iter().all(|&call| take_result(&mut group, call).is_none()));
        group.deliver_all();
        assert!(calls.iter().all(|&call| take_result(&mut group, call).is_some()));
    }
}

#[test]
fn old_and_empty_disks_get_the_counters_and_the_deletion() {
    let mut group = start_group_with_object(None);
    let old_disk = group.get_disk(0).clone();
    let replace_disks = |group: &mut Group| {
        group.restart_node(0, Some(old_disk.clone()));
        group.restart_node(1, Some(Disk::default()));
        group.form_epoch();
    };
    assert!(execute_call(&mut group, create_read([0, 7, 0, 0])).is_ok());
    replace_disks(&mut group);
    assert_eq!((read_counters(&mut group), count_bodies(&group)), (Some([0, 7, 0, 0]), vec![1; 3]));
    form_without(&mut group, 0);
    assert!(
        matches!(execute_call(&mut group, create_deletion()), Ok(ObjectReply::AbsentNodes(names)) if names == ["node-0"])
    );
    group.readmit_node();
    replace_disks(&mut group);
    assert_eq!((read_counters(&mut group), count_bodies(&group)), (None, vec![0; 3]));
}

#[test]
fn object_expires_after_its_own_retention_and_only_in_an_epoch_that_lacks_no_write() {
    let count_bodies_after = |group: &mut Group, duration_s| {
        group.advance_clock(Duration::from_secs(duration_s));
        group.run_steps(20);
        count_bodies(group)
    };
    assert_eq!(count_bodies_after(&mut start_group_with_object(None), 1 << 30), [1; 3]);
    let mut group = start_group_with_object(Some(3600));
    assert_eq!(count_bodies_after(&mut group, 3000), [1; 3]);
    // Neither a counter nor a copy to an empty disk restarts the retention.
    assert!(execute_call(&mut group, create_read([1, 0, 0, 0])).is_ok());
    for rank in 0..3 {
        group.restart_node(rank, Some(Disk::default()));
        group.form_epoch();
    }
    assert_eq!(count_bodies_after(&mut group, 500), [1; 3]);
    group.may_lack_writes = true;
    group.form_epoch();
    assert_eq!(count_bodies_after(&mut group, 200), [1; 3]);
    group.may_lack_writes = false;
    group.form_epoch();
    assert_eq!(count_bodies_after(&mut group, 1), [0; 3]);
}

#[test]
fn full_disk_refuses_new_objects_and_accepts_deletions() {
    let mut group = start_group_with_object(None);
    group.machines[2].store.database.is_nearly_full = true;
    let result = execute_call(&mut group, ObjectCall::Create(vec![create_object(2, "text")]));
    assert_eq!(result.err(), Some(ObjectError::DiskFull { node_name: "node-2".into() }));
    assert!(execute_call(&mut group, create_deletion()).is_ok());
    assert_eq!(count_bodies(&group), [0; 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn service_keeps_the_contract_and_its_objects_survive_on_one_disk() {
    let mut directories = create_directories(2);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    check_backend_contract(&services[1]).await;
    let NewObject { id, owner, .. } = create_object(2, "");
    assert_eq!(services[1].get_request(owner, RequestId(id.0)).await.err(), Some(RequestError::NotFound));
    assert_eq!(services[1].delete_request(owner, RequestId(id.0)).await, Err(RequestError::NotFound));
    // The contract has deleted object 6, and kept object 7.
    for directory in &directories {
        let paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let contents = Vec::from_iter(paths.map(|path| std::fs::read(path).unwrap()));
        let has_run = |byte| contents.iter().any(|bytes| bytes.chunks(64).any(|chunk| chunk == [byte; 64]));
        assert_eq!([6, 7].map(has_run), [false, true]);
    }
    epoch.end_epoch().await;
    drop(services);
    directories[0] = tempfile::tempdir().unwrap();
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    assert_eq!(list_indexes(&services[0], FILES, 100).await, [8, 7, 5, 4, 3, 2, 1, 0]);
    epoch.end_epoch().await;
}
