//! The saved index, against the records that imply it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::*;
use crate::api::{FIRST_CHOICE_LABEL, Owner};
use crate::listing::{RequestFilter, RequestListing, hash_label_value};
use crate::store::index::keys::{KeyKind, Term};
use crate::store::sqlite::SqliteDatabase;

const IDENTITIES: [&str; 4] = ["alice", "bob", "gateway", "user of the gateway"];
const RECORD_COUNT: u32 = 300;

pub(super) fn open_store(directory: &Path) -> Store<SqliteDatabase> {
    let files = get_files(directory);
    Store::open_verified(SqliteDatabase::open(&files.create_database_file().unwrap(), files, Arc::default()).unwrap())
        .unwrap()
}

pub(super) fn list_entries(store: &mut Store<SqliteDatabase>) -> Vec<(Vec<u8>, Vec<u8>)> {
    store.database.list_index_entries(&[vec![], vec![u8::MAX]], usize::MAX).unwrap()
}

fn create_random_labels(random: &mut ChaCha8Rng, max_count: usize) -> BTreeMap<String, String> {
    let create_label =
        |_| (format!("name {}", random.random_range(0..3)), format!("value {}", random.random_range(0..2)));
    (0..max_count).map(create_label).collect()
}

/// The record is completed, and has 4 tokens.
pub(super) fn create_random_record(index: u32) -> Update {
    let (mut random, mut request) = (ChaCha8Rng::seed_from_u64(index.into()), create_request(index, 4));
    let identity_index = random.random_range(0..4);
    request.owner = Owner::from_identity(IDENTITIES[identity_index].as_bytes());
    request.max_retention_s = random.random_ratio(1, 4).then(|| random.random_range(0..100));
    let metadata = &mut request.metadata;
    if random.random_ratio(9, 10) {
        metadata.key_name = IDENTITIES[identity_index.min(2)].into();
        metadata.created_unix_s = 86_400 * random.random_range(1..4);
    }
    metadata.min_retention_s = [0, 0, 30, 70][random.random_range(0..4)];
    metadata.labels = create_random_labels(&mut random, index as usize % 4);
    match index % 10 {
        0 => metadata.labels.extend((0..20).map(|index| (index.to_string(), String::new()))),
        1 => metadata.labels.values_mut().for_each(|value| *value = hash_label_value(value)),
        _ => {}
    }
    if index.is_multiple_of(4) {
        metadata.labels.insert(FIRST_CHOICE_LABEL.into(), create_id(index % 7).to_string().to_uppercase());
    }
    let mut record = create_record(create_id(index), request, COMPLETED, 4);
    // Some requests have equal orders.
    Arc::get_mut(record.body.as_mut().unwrap()).unwrap().order.sequence =
        random.random_range(0..30) << random.random_range(0..59);
    record.state.increment_version(1);
    record
}

/// Starts, completes, erases and revives records in random order. Returns the saved ones.
fn write_random_updates(store: &mut Store<SqliteDatabase>, random: &mut ChaCha8Rng) -> Vec<Update> {
    for _ in 0..3 * RECORD_COUNT {
        let mut record = create_random_record(random.random_range(0..RECORD_COUNT));
        record.state.run_count = random.random_range(1..3);
        record.age_ms = random.random_range(0..100_000);
        let update = match random.random_range(0..12) {
            0 => create_tombstone(&record, Erasure::Deletion),
            1 => create_tombstone(&record, Erasure::Expiry),
            2 => create_tombstone(&record, Erasure::LocalExpiry),
            3..6 => {
                let state = State::new(Default::default(), Phase::Running(CrashHistory::default()));
                Update { state, tokens: record.tokens[..random.random_range(0..4)].to_vec(), ..record }
            }
            _ => record,
        };
        store.execute_command(&StoreCommand::Write(vec![update])).unwrap();
        if random.random_ratio(1, 4) {
            store.commit_commands().and_then(|()| store.database.finish_erasure()).unwrap();
        }
    }
    store.commit_commands().and_then(|()| store.database.finish_erasure()).unwrap();
    let ranges = (0..RECORD_COUNT).map(|index| ReadRange { id: create_id(index), includes_body: true, first_index: 0 });
    let mut records = store.read_ranges(&Vec::from_iter(ranges)).unwrap();
    records.retain(|record| record.body.is_some());
    records
}

#[test]
fn index_after_any_writes_equals_one_that_is_built_from_the_records() {
    for seed in 0..3 {
        let directory = tempdir().unwrap();
        let mut store = open_store(directory.path());
        write_random_updates(&mut store, &mut ChaCha8Rng::seed_from_u64(seed));
        let (entries, index) = (list_entries(&mut store), encode_value(&store.index));
        drop(store);
        let mut store = open_store(directory.path());
        assert!(encode_value(&store.index) == index, "seed {seed}: the rows imply another index in memory");
        store.build_index().unwrap();
        assert!(list_entries(&mut store) == entries, "seed {seed}: the records imply other entries");
        store.is_dirty = true;
        store.commit_commands().unwrap();
        let store = Store::open_indexed(store.database).unwrap();
        assert!(encode_value(&store.index) == index, "seed {seed}: the entries imply another index in memory");
    }
}

#[test]
fn buffered_entries_equal_an_ordered_map_across_commits_and_restarts() {
    let (directory, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
    let (mut store, mut entries) = (open_store(directory.path()), BTreeMap::new());
    let create_key = |index: u16| KeyKind::Term.create_key(&[&index.to_be_bytes()]);
    let mut log_sizes = BTreeSet::new();
    for round in 0..300 {
        for _ in 0..random.random_range(0..60) {
            let (key, value) = (create_key(random.random_range(0..3000)), vec![round as u8; round % 3]);
            // In some periods, most changes are removals.
            let value = random.random_ratio([9, 2][round / 60 % 2], 10).then_some(value);
            store.database.write_index_entry(&key, value.as_deref()).unwrap();
            assert_eq!(store.database.read_index_entry(&key).unwrap(), value);
            let _ = if let Some(value) = value { entries.insert(key, value) } else { entries.remove(&key) };
        }
        store.is_dirty = true;
        store.commit_commands().and_then(|()| store.database.finish_erasure()).unwrap();
        if round % 70 == 69 {
            drop(store);
            let connection = sqlite::open_connection(&get_files(directory.path()).get_database_path()).unwrap();
            log_sizes.insert(
                connection.query_row("SELECT count(*) FROM index_log", [], |row| row.get::<_, u32>(0)).unwrap(),
            );
            drop(connection);
            store = open_store(directory.path());
        }
        for max_count in [1, 2, 9, usize::MAX] {
            let first_index = random.random_range(0..3000);
            let bounds = [first_index, first_index + random.random_range(0..300)].map(create_key);
            let expected = entries.range(bounds[0].clone()..=bounds[1].clone()).take(max_count);
            let expected = Vec::from_iter(expected.map(|(key, value)| (key.clone(), value.clone())));
            assert!(store.database.list_index_entries(&bounds, max_count).unwrap() == expected, "round {round}");
        }
    }
    assert!(log_sizes.last().is_some_and(|size| (1..60).contains(size)), "the logs had {log_sizes:?} rows");
}

#[test]
fn deletion_erases_the_hash_of_a_label_that_only_the_log_has() {
    let directory = tempdir().unwrap();
    let (mut worker, mut request) = (open_worker(directory.path()), create_request(0, 3));
    request.metadata.labels.insert("matter".into(), "0".into());
    let record = create_record(create_id(1), request, COMPLETED, 3);
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    for (update, is_expected) in [(record.clone(), true), (create_tombstone(&record, Erasure::Deletion), false)] {
        execute_command(&mut worker, StoreCommand::Write(vec![update]));
        assert_eq!(has_label_term(directory.path(), "0"), is_expected);
    }
}

#[test]
fn pages_of_any_filter_have_exactly_its_matches_in_order() {
    let (directory, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
    let mut store = open_store(directory.path());
    let create_listing = |record: Update| RequestListing::new(record.id, &record.body.unwrap(), &record.state, 0);
    let mut listings = Vec::from_iter(write_random_updates(&mut store, &mut random).into_iter().map(create_listing));
    listings.sort_by_key(|listing| (listing.owner.0, Reverse(listing.order), listing.id));
    let mut matched_filter_count = 0;
    for case_index in 0..400 {
        let [identity_count, id_count, label_count] =
            [(); 3].map(|()| random.random_range(0..5usize).saturating_sub(2));
        let owner = Owner::from_identity(IDENTITIES[random.random_range(0..4)].as_bytes());
        let filter = RequestFilter {
            owner: random.random::<bool>().then_some(owner),
            identities: (0..identity_count).map(|_| IDENTITIES[random.random_range(0..3)].into()).collect(),
            non_gateway_owners: random.random::<bool>().then(|| vec![owner]),
            ids: (0..id_count).map(|_| create_id(random.random_range(0..12))).collect(),
            labels: create_random_labels(&mut random, label_count),
            page_size: Some([1, 7, 1000][case_index % 3]),
            ..RequestFilter::default()
        };
        let (mut ids, mut after) = (Vec::new(), None);
        loop {
            let page = store.list_requests(&filter, after).unwrap();
            assert!(page.listings.len() <= filter.get_page_size());
            ids.extend(page.listings.iter().map(|listing| listing.id));
            after = page.continues_after;
            if after.is_none() {
                break;
            }
        }
        let expected_ids = listings.iter().filter(|listing| filter.matches_listing(listing)).map(|listing| listing.id);
        assert_eq!(ids, Vec::from_iter(expected_ids), "case {case_index}");
        matched_filter_count += usize::from(!ids.is_empty());
    }
    assert!(matched_filter_count > 200, "only {matched_filter_count} filters have a match");
}

#[test]
fn exactly_the_due_requests_are_listed_as_expired() {
    let directory = tempdir().unwrap();
    let mut store = open_store(directory.path());
    let records = write_random_updates(&mut store, &mut ChaCha8Rng::seed_from_u64(0));
    for retention_ms in [0, 20_000, 50_000, 99_000, u64::MAX] {
        let is_due = |record: &&Update| {
            let request = &record.body.as_ref().unwrap().request;
            let own_retention_ms =
                request.max_retention_s.map_or(u64::MAX, |retention_s| 1000 * u64::from(retention_s));
            let due_age_ms = retention_ms.max(1000 * u64::from(request.metadata.min_retention_s)).min(own_retention_ms);
            !record.state.is_running() && record.age_ms >= due_age_ms
        };
        let expected_ids = BTreeSet::from_iter(records.iter().filter(is_due).map(|record| record.id));
        let ids = BTreeSet::from_iter(store.list_expired(retention_ms).unwrap().iter().map(|row| row.summary.id));
        assert!(!ids.is_empty() && ids == expected_ids, "{} of {} at {retention_ms} ms", ids.len(), expected_ids.len());
    }
}

fn has_label_term(directory: &Path, matter: &str) -> bool {
    let [key, _] = Term::from_label("matter", matter).create_bounds(None);
    fs::read_dir(directory).unwrap().any(|entry| !list_offsets(&entry.unwrap().path(), &key).is_empty())
}

/// The tombstones are committed together, and their erasure takes several transactions.
#[test]
fn erasure_that_a_crash_interrupts_leaves_no_text_and_no_hash_of_a_label() {
    const LABELED_COUNT: u32 = 1000;
    let create_labeled_record = |index: u32| {
        let mut request = NewRequest::clone(&create_canary_record(index, 3).body.unwrap().request);
        request.metadata.labels.insert("matter".into(), (index % 2).to_string());
        create_record(create_id(index), request, COMPLETED, 3)
    };
    let directory = tempdir().unwrap();
    let has_term = |matter| has_label_term(directory.path(), matter);
    let records = Vec::from_iter((0..LABELED_COUNT).map(create_labeled_record));
    let tombstones = records.iter().step_by(2).map(|record| create_tombstone(record, Erasure::Deletion)).collect();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records));
    let mut store = open_store(directory.path());
    store.execute_command(&StoreCommand::Write(tombstones)).and_then(|_| store.commit_commands()).unwrap();
    assert!(!store.database.list_index_entries(&KeyKind::Unerased.create_bounds(&[]), 1).unwrap().is_empty());
    let filter = RequestFilter { labels: [("matter".into(), "0".into())].into(), ..RequestFilter::default() };
    assert!(store.list_requests(&filter, None).unwrap().listings.is_empty() && has_term("0"));
    drop(store);

    let mut worker = open_worker(directory.path());
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    assert!(!worker.has_unmerged_loss());
    assert_eq!(find_canaries(directory.path()), BTreeSet::from_iter((1..LABELED_COUNT).step_by(2)));
    assert_eq!(["0", "1"].map(has_term), [false, true]);
}

#[test]
fn store_whose_index_lacks_an_entry_is_rebuilt_at_start() {
    let directory = tempdir().unwrap();
    execute_command(
        &mut open_worker(directory.path()),
        StoreCommand::Write((0..9).map(create_random_record).collect()),
    );
    let entries = list_entries(&mut open_store(directory.path()));
    let connection = rusqlite::Connection::open(get_files(directory.path()).get_database_path()).unwrap();
    connection.execute("DELETE FROM indexes WHERE key = (SELECT max(key) FROM indexes)", []).unwrap();
    drop(connection);
    assert!(open_worker(directory.path()).has_unmerged_loss());
    assert_eq!(list_entries(&mut open_store(directory.path())).last(), entries.last());
}
