//! Copies of a whole database file.

use super::*;

/// Returns `None` if the source finds its file damaged.
pub(super) fn read_image(source: &mut StoreWorker) -> Option<Vec<u8>> {
    let mut image = Vec::new();
    loop {
        let command = StoreCommand::Image(ImageCommand::Read { offset: image.len() as u64 });
        let StoreReply::ImagePart { bytes, is_last } = execute_command(source, command) else { return None };
        image.extend(lz4_flex::block::decompress(&bytes, IMAGE_PART_BYTE_COUNT).unwrap());
        if is_last {
            return Some(image);
        }
    }
}

fn write_image(worker: &mut StoreWorker, image: &[u8]) {
    for (offset, part) in (0..).step_by(IMAGE_PART_BYTE_COUNT).zip(image.chunks(IMAGE_PART_BYTE_COUNT)) {
        let write =
            ImageCommand::Write { offset, bytes: lz4_flex::block::compress(part).into(), next_ranks: Vec::new() };
        execute_command(worker, StoreCommand::Image(write));
    }
}

pub(super) fn install_image(worker: &mut StoreWorker, image: &[u8]) {
    write_image(worker, image);
    execute_command(worker, StoreCommand::Image(ImageCommand::Install));
}

/// Each record is absent, running with some tokens, finished or deleted, independently in the two stores.
#[test]
fn installing_an_image_equals_writing_its_records() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut draw_record = |index| {
        let prompt = create_canary_record(index, 3).body.unwrap().request.prompt.clone();
        let (id, request) = (create_id(index), NewRequest { prompt, ..create_request(0, 4) });
        match random.random_range(0..7) {
            token_count @ 0..3 => {
                Some(create_record(id, request, Phase::Running(CrashHistory::default()), token_count))
            }
            3 => Some(create_record(id, request, COMPLETED, 4)),
            4 => Some(Update::from_state(id, State::TOMBSTONE)),
            _ => None,
        }
    };
    let directories = [(); 3].map(|()| tempdir().unwrap());
    let [mut source, mut target, mut expected] = directories.each_ref().map(|directory| open_worker(directory.path()));
    for (worker, counter) in [(&mut source, 3), (&mut target, 8)] {
        let write = StoreCommand::Write((0..3000).filter_map(&mut draw_record).collect());
        let commands = [write, StoreCommand::BeginEpoch { counter }];
        worker.execute_batch(&commands).unwrap();
        expected.execute_batch(&commands).unwrap();
    }
    install_image(&mut target, &read_image(&mut source).unwrap());
    for _ in 0..2 {
        assert_eq!((get_digests(&mut target), target.get_epoch_counter()), (get_digests(&mut expected), 8));
        for index in 0..3000 {
            let [actual, expected] = [&mut target, &mut expected]
                .map(|worker| read_one_record(worker, index).unwrap().map(|record| Update { age_ms: 0, ..record }));
            assert!(encode_value(&actual) == encode_value(&expected), "record {index}");
        }
        assert_eq!(find_canaries(directories[1].path()), find_canaries(directories[2].path()));
        drop(target);
        target = open_worker(directories[1].path());
    }
}

#[test]
fn installed_image_keeps_the_key_the_age_and_all_token_chunks_of_a_record_that_it_lacked() {
    const HOUR_MS: u64 = 3_600_000;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let source_files = get_files(directories[0].path());
    let source_path = source_files.create_database_file().unwrap();
    let mut database = sqlite::SqliteDatabase::open(&source_path, source_files, Arc::default()).unwrap();
    database.commit_transaction(Metadata { clock_ms: 100 * HOUR_MS as i64, ..Metadata::default() }).unwrap();
    drop(database);
    let [mut source, mut target] = directories.each_ref().map(|directory| open_worker(directory.path()));
    let expected = Update { age_ms: 5 * HOUR_MS, ..create_format_records().remove(2) };
    let prefix = Update { tokens: expected.tokens[..1].to_vec(), ..expected.clone() };
    execute_command(&mut target, StoreCommand::Write(vec![prefix, expected.clone()]));
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(50, 1)]));
    install_image(&mut target, &read_image(&mut source).unwrap());

    assert!(read_one_record(&mut target, 50).unwrap().is_some());
    let record = read_one_record(&mut target, 2).unwrap().unwrap();
    assert_eq!(record.age_ms / HOUR_MS, 5);
    assert!(encode_value(&Update { age_ms: expected.age_ms, ..record }) == encode_value(&expected));
    let reply = execute_command(&mut target, StoreCommand::FindKey(get_key_hash(&expected)));
    assert!(matches!(reply, StoreReply::Key(id) if id == Some(expected.id)));
    assert!(read_image(&mut target).is_some());
}

/// Returns a store of `records`, in which a bit has flipped since it was opened.
fn open_damaged_store(directory: &Path, records: &[Update], offset: usize) -> StoreWorker {
    execute_command(&mut open_worker(directory), StoreCommand::Write(records.to_vec()));
    let mut worker = open_worker(directory);
    flip_bit(&get_files(directory).get_database_path(), offset, 0);
    worker.evict_cached_pages();
    worker
}

fn list_id_offsets(records: &[Update], id: RequestId) -> Vec<usize> {
    let template = tempdir().unwrap();
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(records.to_vec()));
    list_offsets(&get_files(template.path()).get_database_path(), &id.0)
}

#[test]
fn damaged_record_of_a_target_does_not_enter_the_image() {
    let source_directory = tempdir().unwrap();
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(50, 1)]));
    let (image, records) = (read_image(&mut source).unwrap(), [create_format_records().remove(2)]);
    let (expected, offsets) = (&records[0], list_id_offsets(&records, records[0].id));
    // The row, its 2 chunks, their index entries, the lookup entry, and the entries of its term and its end.
    assert_eq!(offsets.len(), 8);
    let mut installed_count = 0;
    for offset in offsets {
        let directory = tempdir().unwrap();
        let mut target = open_damaged_store(directory.path(), &records, offset + 15);
        install_image(&mut target, &image);
        let canaries = Vec::from_iter(find_canaries(directory.path()));
        // The image is discarded if the join has read the damaged page, and the store is then rebuilt.
        damage::retry_command(
            &mut target,
            StoreCommand::Read(vec![ReadRange { id: expected.id, includes_body: true, first_index: 0 }]),
        );
        let is_installed = read_one_record(&mut target, 50).unwrap().is_some();
        assert_eq!(canaries, Vec::from_iter(is_installed.then_some(50)), "offset {offset}");
        installed_count += usize::from(is_installed);
        assert!(is_same_record(&read_one_record(&mut target, 2).unwrap().unwrap(), expected), "offset {offset}");
        let reply = execute_command(&mut target, StoreCommand::FindKey(get_key_hash(expected)));
        assert!(matches!(reply, StoreReply::Key(id) if id == Some(expected.id)), "offset {offset}");
    }
    // The join reads neither the chunk index nor the other entries.
    assert_eq!(installed_count, 5);
}

#[test]
fn replaced_store_is_overwritten_and_survives_a_crash_during_the_replacement() {
    let (source_directory, link_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let image = read_image(&mut source).unwrap();
    for rename_count in [Some(1), Some(2), None] {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(2, 3)]));
        if let Some(rename_count) = rename_count {
            files.quarantine_database(false).unwrap();
            fs::write([files.get_image_path(), files.get_database_path()][rename_count - 1].clone(), &image).unwrap();
        } else {
            fs::hard_link(files.get_database_path(), link_directory.path().join("link")).unwrap();
            assert_eq!(find_canaries(link_directory.path()), [2].into());
            install_image(&mut open_worker(directory.path()), &image);
            assert!(find_canaries(link_directory.path()).is_empty());
        }
        let mut worker = open_worker(directory.path());
        let is_stored = [1, 2].map(|index| read_one_record(&mut worker, index).unwrap().is_some());
        assert_eq!(is_stored, [rename_count != Some(1), true]);
    }
}

#[test]
fn incomplete_image_is_not_installed_and_leaves_no_content() {
    let source_directory = tempdir().unwrap();
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write((0..20).map(|index| create_canary_record(index, 30)).collect()));
    let image = read_image(&mut source).unwrap();
    for (byte_count, expected) in [(image.len(), Vec::from_iter((0..20).chain([50]))), (image.len() - 4096, vec![50])] {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(50, 1)]));
        // An epoch ended during an earlier copy.
        write_image(&mut worker, &b"canary00099".repeat(20_000));
        install_image(&mut worker, &image[..byte_count]);
        drop(worker);
        let mut worker = open_worker(directory.path());
        let indexes = (0..100).filter(|&index| read_one_record(&mut worker, index).unwrap().is_some());
        assert_eq!(indexes.collect::<Vec<_>>(), expected);
        assert_eq!(Vec::from_iter(find_canaries(directory.path())), expected);
    }
}

/// The source finds damage in a chunk or an index entry, and the target in a row or a lookup entry.
#[test]
fn image_with_a_flipped_bit_in_content_or_in_any_index_is_not_installed() {
    let (records, mut reported_count) = (create_format_records(), 0);
    let offsets = list_id_offsets(&records, records[2].id);
    for &offset in &offsets {
        let directories = [(); 2].map(|()| tempdir().unwrap());
        let mut target = open_worker(directories[1].path());
        match read_image(&mut open_damaged_store(directories[0].path(), &records, offset + 15)) {
            Some(image) => install_image(&mut target, &image),
            None => reported_count += 1,
        }
        assert!(read_one_record(&mut target, 0).unwrap().is_none(), "offset {offset}");
    }
    assert_eq!((offsets.len(), reported_count), (8, 6));
}

#[test]
fn local_expiry_erases_an_interrupted_image() {
    for has_restart in [false, true] {
        let [source_directory, directory] = [(); 2].map(|()| tempdir().unwrap());
        let [mut source, mut target] = [&source_directory, &directory].map(|directory| open_worker(directory.path()));
        execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(1, 3)]));
        write_image(&mut target, &read_image(&mut source).unwrap());
        assert_eq!(find_canaries(directory.path()), BTreeSet::from([1]));
        if has_restart {
            drop(target);
            target = open_worker(directory.path());
        }
        execute_command(&mut target, StoreCommand::ExpireLocally { retention_ms: u64::MAX });
        assert_eq!(find_canaries(directory.path()), BTreeSet::new());
    }
}
