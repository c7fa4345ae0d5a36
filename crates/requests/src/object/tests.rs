//! The join of states, and the contract of `ObjectBackend`, which every implementation must pass.

use std::time::Duration;

use caldera_engine::FinishReason;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::state::{ObjectHeader, ObjectStage, ObjectState};
use super::*;
use crate::record::{Phase, State, Version};

const OWNERS: [Owner; 2] = [Owner([1; 32]), Owner([2; 32])];
pub(crate) const FILES: ObjectFilter = ObjectFilter { kind: ObjectKind::File, owner: None, key: None };

fn create_random_state(random: &mut ChaCha8Rng) -> State {
    let order = Version { epoch_counter: random.random_range(0..2), sequence: random.random_range(0..2) };
    if random.random_ratio(1, 5) {
        let phases = [Phase::Running(Default::default()), Phase::Interrupted { last_delivered_index: 0 }];
        return State::new(order, phases.choose(random).unwrap().clone());
    }
    let kind = *[ObjectKind::File, ObjectKind::Hold].choose(random).unwrap();
    let stages = [
        ObjectStage::Provisional,
        ObjectStage::Rejected,
        ObjectStage::Confirmed,
        ObjectStage::Expired,
        ObjectStage::Deleted,
    ];
    State::from(ObjectState {
        header: ObjectHeader { kind, owner_hash: OWNERS[random.random_range(0..2)].0, order, epoch_id: 1 },
        stage: *stages.choose(random).unwrap(),
        counters: std::array::from_fn(|_| random.random_range(0..3)),
    })
}

#[test]
fn join_of_records_is_a_semilattice_that_keeps_deletions_and_counters() {
    for seed in 0..5000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let [first, second, third] = std::array::from_fn(|_| create_random_state(&mut random));
        let joined = first.join_with(&second);
        assert_eq!(first.join_with(&first), first, "seed {seed}");
        assert_eq!(joined, second.join_with(&first), "seed {seed}");
        assert_eq!(joined.join_with(&third), first.join_with(&second.join_with(&third)), "seed {seed}");
        if let (Some(first), Some(joined)) = (first.get_object(), joined.get_object()) {
            assert!(first.stage != ObjectStage::Deleted || joined.stage == ObjectStage::Deleted, "seed {seed}");
            assert!(first.counters.iter().zip(joined.counters).all(|(&own, joined)| own <= joined), "seed {seed}");
        }
    }
}

#[test]
fn request_is_not_replaced_by_an_object_with_its_id() {
    let request = State::new(Version::default(), Phase::Completed(FinishReason::Stop));
    let mut states = (0..).map(|seed| create_random_state(&mut ChaCha8Rng::seed_from_u64(seed)));
    assert_eq!(states.find(|state| state.get_object().is_some()).unwrap().join_with(&request), request);
}

pub(crate) fn create_object(index: u8, content: impl Into<Bytes>) -> NewObject {
    let body = ObjectBody { key: Some([index % 3; 32]), retention_s: None, content: content.into() };
    NewObject {
        id: ObjectId([index.reverse_bits(); 16]),
        kind: ObjectKind::File,
        owner: OWNERS[usize::from(index % 2)],
        body,
    }
}

/// Returns the `index` of `create_object` for each object of all pages.
pub(crate) async fn list_indexes(backend: &dyn ObjectBackend, filter: ObjectFilter, page_size: usize) -> Vec<u8> {
    let (mut indexes, mut after) = (Vec::new(), None);
    loop {
        let page = backend.list_objects(filter, after, page_size).await.unwrap();
        assert!(page.objects.len() <= page_size);
        assert!(page.objects.iter().map(|object| object.body.content.len()).sum::<usize>() < 2 * MAX_OBJECT_BYTE_COUNT);
        indexes.extend(page.objects.iter().map(|object| object.id.0[0].reverse_bits()));
        after = page.continues_after;
        if after.is_none() {
            return indexes;
        }
    }
}

/// `backend` must have no object.
pub(crate) async fn check_backend_contract(backend: &dyn ObjectBackend) {
    let create_numbered =
        |index: u8| create_object(index, vec![index; [10, MAX_OBJECT_BYTE_COUNT][usize::from(index > 5)]]);
    backend.create_objects((0..4).map(create_numbered).collect()).await.unwrap();
    backend.create_objects((4..9).map(create_numbered).collect()).await.unwrap();
    backend.create_objects(vec![NewObject { kind: ObjectKind::Hold, ..create_numbered(9) }]).await.unwrap();
    for (objects, expected_error) in [
        (vec![create_numbered(10), create_numbered(0)], ObjectError::DuplicateId),
        (vec![create_numbered(10), create_numbered(10)], ObjectError::DuplicateId),
        ((10..27).map(|index| create_object(index, "")).collect(), ObjectError::TooMany { object_count: 17 }),
        (vec![create_object(10, vec![0; (1 << 20) + 1])], ObjectError::TooLarge { byte_count: (1 << 20) + 1 }),
    ] {
        assert_eq!(backend.create_objects(objects).await, Err(expected_error));
    }
    let [own_files, other_files] = OWNERS.map(|owner| ObjectFilter { owner: Some(owner), ..FILES });
    for page_size in [1, 2, 100] {
        assert_eq!(list_indexes(backend, FILES, page_size).await, [8, 7, 6, 5, 4, 3, 2, 1, 0]);
        assert_eq!(list_indexes(backend, own_files, page_size).await, [8, 6, 4, 2, 0]);
        assert_eq!(list_indexes(backend, ObjectFilter { key: Some([1; 32]), ..FILES }, page_size).await, [7, 4, 1]);
        assert_eq!(list_indexes(backend, ObjectFilter { key: Some([1; 32]), ..other_files }, page_size).await, [7, 1]);
    }

    let NewObject { id, body, .. } = create_numbered(6);
    assert_eq!(backend.raise_counters(own_files, id, [1, 5, 0, 0]).await, Ok([1, 5, 0, 0]));
    assert_eq!(backend.raise_counters(own_files, id, [2, 3, 0, 0]).await, Ok([2, 5, 0, 0]));
    let assert_unknown = async |filter| {
        assert_eq!(backend.get_object(filter, id).await.err(), Some(ObjectError::NotFound));
        assert_eq!(backend.raise_counters(filter, id, [9; 4]).await, Err(ObjectError::NotFound));
        assert_eq!(backend.delete_object(filter, id).await, Err(ObjectError::NotFound));
    };
    assert_unknown(other_files).await;
    assert_unknown(ObjectFilter { kind: ObjectKind::Hold, ..FILES }).await;
    let object = backend.get_object(own_files, id).await.unwrap();
    assert!(object.body == body && object.counters == [2, 5, 0, 0] && object.owner == OWNERS[0]);

    assert_eq!(backend.delete_object(own_files, id).await, Ok(Vec::new()));
    assert_unknown(own_files).await;
    assert_eq!(backend.create_objects(vec![create_numbered(6)]).await, Err(ObjectError::DuplicateId));
    assert_eq!(list_indexes(backend, own_files, 100).await, [8, 4, 2, 0]);
}

#[tokio::test]
async fn objects_in_memory_keep_the_contract() {
    check_backend_contract(&MemoryObjects::default()).await;
}

#[tokio::test(start_paused = true)]
async fn object_in_memory_expires_after_its_retention() {
    let (backend, mut object) = (MemoryObjects::default(), create_object(1, "text"));
    object.body.retention_s = Some(60);
    backend.create_objects(vec![create_object(0, "text"), object]).await.unwrap();
    for (elapsed_s, expected_indexes) in [(59, &[1, 0][..]), (1, &[0])] {
        tokio::time::advance(Duration::from_secs(elapsed_s)).await;
        assert_eq!(list_indexes(&backend, FILES, 10).await, expected_indexes);
    }
}
