//! Files of different ages, as a backup of a running node, a lost write or `cp` leaves them.

use super::*;
use crate::store::files::get_wal_path;
use crate::store::sqlite::PAGE_BYTE_COUNT;

/// The table `requests` has the third page.
const ROW_PAGE_OFFSETS: std::ops::Range<usize> = 2 * PAGE_BYTE_COUNT..3 * PAGE_BYTE_COUNT;

fn create_completed_record() -> Update {
    let mut record = create_record(create_id(1), create_request(1, 9), COMPLETED, 9);
    record.state.increment_version(1);
    record
}

fn create_canary_write(index: u32) -> StoreCommand {
    StoreCommand::Write(vec![create_canary_record(index, 3)])
}

/// Returns the database file before and after the completion of request 1.
fn create_database_versions() -> [Vec<u8>; 2] {
    let directory = tempdir().unwrap();
    let running_record = create_record(create_id(1), create_request(1, 9), Phase::Running(CrashHistory::default()), 0);
    [running_record, create_completed_record()].map(|record| {
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![record]));
        fs::read(get_files(directory.path()).get_database_path()).unwrap()
    })
}

/// Returns a database that has the row of request 1 without its tokens, and one that has the tokens and an earlier row.
fn create_inconsistent_databases() -> [Vec<u8>; 2] {
    // The metadata matches the rows.
    let offsets = PAGE_BYTE_COUNT..ROW_PAGE_OFFSETS.end;
    let [mut earlier_bytes, mut later_bytes] = create_database_versions();
    earlier_bytes[offsets.clone()].swap_with_slice(&mut later_bytes[offsets]);
    [earlier_bytes, later_bytes]
}

fn has_completed_record(worker: &mut StoreWorker) -> bool {
    read_one_record(worker, 1).unwrap().is_some_and(|record| is_same_record(&record, &create_completed_record()))
}

#[test]
fn store_whose_rows_do_not_match_their_parts_is_rebuilt_at_start() {
    for bytes in create_inconsistent_databases() {
        let directory = tempdir().unwrap();
        fs::write(get_files(directory.path()).get_database_path(), bytes).unwrap();
        let mut worker = open_worker(directory.path());
        assert!(worker.has_unmerged_loss());
        salvage::run_merge(&mut worker, vec![create_completed_record()]);
        assert!(has_completed_record(&mut worker) && !worker.has_unmerged_loss());
    }
}

#[test]
fn inconsistent_or_damaged_image_does_not_replace_an_intact_store() {
    let [_, mut damaged_image] = create_database_versions();
    let token_bytes = stored::encode_tokens(&create_completed_record().tokens);
    let offset = damaged_image.windows(token_bytes.len()).position(|window| window == token_bytes).unwrap();
    damaged_image[offset + 5] ^= 1;
    for image in create_inconsistent_databases().into_iter().chain([damaged_image]) {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, StoreCommand::Write(vec![create_completed_record()]));
        images::install_image(&mut worker, &image);
        assert!(has_completed_record(&mut worker));
    }
}

#[test]
fn write_to_a_database_that_was_overwritten_in_place_is_not_confirmed() {
    for is_restarted in [false, true] {
        let directory = tempdir().unwrap();
        let (path, mut worker) = (get_files(directory.path()).get_database_path(), open_worker(directory.path()));
        // A deletion moves the write-ahead log into the database.
        worker.execute_batch(&[create_canary_write(1), create_canary_write(90), create_deletion(&[90])]).unwrap();
        let backup_bytes = fs::read(&path).unwrap();
        worker.execute_batch(&[create_canary_write(2), create_canary_write(91), create_deletion(&[91])]).unwrap();
        execute_command(&mut worker, create_canary_write(3));
        if is_restarted {
            let files = [get_wal_path(&path), path.clone()].map(|path| (fs::read(&path).unwrap(), path));
            drop(worker);
            files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
            worker = open_worker(directory.path());
        }
        fs::write(path, backup_bytes).unwrap();
        assert!(matches!(worker.execute_batch(&[create_canary_write(4)]), Err(StoreError::Corrupt(_))));
    }
}

#[test]
fn write_to_a_log_that_was_overwritten_with_its_own_prefix_is_not_confirmed() {
    let directory = tempdir().unwrap();
    let path = get_wal_path(&get_files(directory.path()).get_database_path());
    let mut worker = open_worker(directory.path());
    (0..2).for_each(|index| drop(execute_command(&mut worker, create_canary_write(index))));
    let backup_bytes = fs::read(&path).unwrap();
    execute_command(&mut worker, create_canary_write(2));
    fs::write(path, backup_bytes).unwrap();
    assert!(matches!(worker.execute_batch(&[create_canary_write(3)]), Err(StoreError::Corrupt(_))));
}

#[test]
fn store_with_a_destroyed_log_has_a_loss_until_its_next_merge() {
    let [source, directory] = [(); 2].map(|()| tempdir().unwrap());
    let mut worker = open_worker(source.path());
    (0..3).for_each(|index| drop(execute_command(&mut worker, create_canary_write(index))));
    let [source_path, path] = [&source, &directory].map(|directory| get_files(directory.path()).get_database_path());
    fs::copy(&source_path, &path).unwrap();
    fs::write(get_wal_path(&path), vec![0; fs::read(get_wal_path(&source_path)).unwrap().len()]).unwrap();
    for _ in 0..2 {
        assert!(open_worker(directory.path()).has_unmerged_loss());
    }
    salvage::run_merge(&mut open_worker(directory.path()), Vec::new());
    assert!(!open_worker(directory.path()).has_unmerged_loss());
}

#[test]
fn store_has_a_loss_if_its_log_is_missing_after_a_crash_and_not_after_a_clean_stop() {
    let source = tempdir().unwrap();
    let has_loss_without_log = || {
        let directory = tempdir().unwrap();
        let [source_path, path] =
            [&source, &directory].map(|directory| get_files(directory.path()).get_database_path());
        fs::copy(source_path, path).unwrap();
        open_worker(directory.path()).has_unmerged_loss()
    };
    for first_index in [0, 2] {
        let mut worker = open_worker(source.path());
        (first_index..first_index + 2).for_each(|index| drop(execute_command(&mut worker, create_canary_write(index))));
        assert!(has_loss_without_log());
        drop(worker);
        assert!(!has_loss_without_log());
    }
}

#[test]
fn store_with_a_stale_row_that_has_the_same_parts_is_rebuilt_at_start() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    let phases = [Phase::Running(CrashHistory::default()), Phase::Failed(RequestError::Cancelled)];
    let [earlier_bytes, mut bytes] = [0, 1].map(|index| {
        let mut record = create_record(create_id(1), create_request(1, 9), phases[index].clone(), 2);
        record.state.increment_version(index as u64 + 1);
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![record]));
        fs::read(&path).unwrap()
    });
    bytes[ROW_PAGE_OFFSETS].copy_from_slice(&earlier_bytes[ROW_PAGE_OFFSETS]);
    fs::write(path, bytes).unwrap();
    assert!(open_worker(directory.path()).has_unmerged_loss());
}
