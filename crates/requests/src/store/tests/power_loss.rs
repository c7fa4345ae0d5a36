//! Cuts the power before each sync of the token log. Each unsynced sector then has its old or its new content.

use std::cell::RefCell;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use super::*;
use crate::store::token_log::{TokenLog, TokenRun};
use crate::store::worker::ReplyAddress;
use crate::tests::compute_token;

const REQUEST_COUNT: usize = 6;
const RUN_TOKEN_COUNT: u32 = 40;

struct SimulatedDisk {
    paths: [PathBuf; 2],
    synced_contents: [Vec<u8>; 2],
    random: ChaCha8Rng,
    /// One sync fails after this many further ones, and drops the unsynced writes of its file.
    successful_sync_count: Option<u32>,
    /// By request, the tokens that are confirmed and not saved, or `None` after its confirmed deletion.
    required_ranges: [Option<std::ops::Range<u32>>; REQUEST_COUNT],
}

thread_local! {
    static DISK: RefCell<Option<SimulatedDisk>> = const { RefCell::new(None) };
}

impl SimulatedDisk {
    fn check_power_loss(&mut self) {
        const SECTOR_BYTE_COUNT: usize = 512;
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        for (index, target_path) in files.get_token_log_paths().into_iter().enumerate() {
            let (mut bytes, written_bytes) =
                (self.synced_contents[index].clone(), fs::read(&self.paths[index]).unwrap_or_default());
            let probability = [0.0, 0.5, 1.0][self.random.random_range(0..3)];
            let sectors = bytes.chunks_mut(SECTOR_BYTE_COUNT).zip(written_bytes.chunks(SECTOR_BYTE_COUNT));
            sectors.filter(|_| self.random.random_bool(probability)).for_each(|(old, new)| old.copy_from_slice(new));
            for request_index in (0..REQUEST_COUNT).filter(|&index| self.required_ranges[index].is_none()) {
                let id = create_id(request_index as u32);
                assert!(bytes.windows(16).all(|window| window != id.0), "deleted request {request_index} has a run");
            }
            fs::write(target_path, bytes).unwrap();
        }
        let check_runs = |runs: Vec<TokenRun>| {
            for (request_index, range) in (0..).zip(&self.required_ranges) {
                for first_index in range.clone().unwrap_or_default().step_by(RUN_TOKEN_COUNT as usize) {
                    let is_kept =
                        runs.iter().any(|run| (run.id, run.first_index) == (create_id(request_index), first_index));
                    assert!(is_kept, "request {request_index} lost its confirmed run at index {first_index}");
                }
            }
            Ok(())
        };
        TokenLog::open(files).unwrap().move_runs_to_store(false, check_runs).unwrap();
    }
}

pub(crate) fn record_sync(file: &fs::File) -> std::io::Result<()> {
    let Some(mut disk) = DISK.take() else { return Ok(()) };
    disk.check_power_loss();
    let index = usize::from(disk.paths[0].metadata().unwrap().ino() != file.metadata().unwrap().ino());
    let is_failure = disk.successful_sync_count == Some(0);
    disk.successful_sync_count = disk.successful_sync_count.and_then(|count| count.checked_sub(1));
    if is_failure {
        fs::write(&disk.paths[index], &disk.synced_contents[index]).unwrap();
    }
    disk.synced_contents[index] = fs::read(&disk.paths[index]).unwrap();
    DISK.set(Some(disk));
    if is_failure { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
}

fn require_range(request_index: usize, range: Option<std::ops::Range<u32>>) {
    let mut disk = DISK.take().unwrap();
    disk.required_ranges[request_index] = range;
    disk.check_power_loss();
    DISK.set(Some(disk));
}

#[test]
fn power_loss_keeps_each_confirmed_run_and_no_deleted_one() {
    let (directory, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let log = TokenLog::open(get_files(directory.path())).unwrap();
    DISK.set(Some(SimulatedDisk {
        paths: get_files(directory.path()).get_token_log_paths(),
        synced_contents: Default::default(),
        random: ChaCha8Rng::seed_from_u64(2),
        successful_sync_count: None,
        required_ranges: [const { Some(0..0) }; REQUEST_COUNT],
    }));
    let mut ranges = [const { 0..0 }; REQUEST_COUNT];
    for deleted_index in 0..REQUEST_COUNT {
        for correlation_id in 0..20 {
            let index = random.random_range(deleted_index..REQUEST_COUNT);
            let (id, range) = (create_id(index as u32), &mut ranges[index]);
            if random.random_ratio(1, 4) {
                range.start = range.end;
                require_range(index, Some(range.clone()));
                let phase = Phase::Running(CrashHistory::default());
                log.erase_saved_runs(&[create_record(id, create_request(0, 9000), phase, range.end)]).unwrap();
            } else {
                let tokens = vec![compute_token(&[1], 0); RUN_TOKEN_COUNT as usize];
                log.queue_runs(
                    &[TokenRun { id, first_index: range.end, tokens }],
                    Some(ReplyAddress { epoch_index: 1, correlation_id }),
                );
                log.sync_queued_runs();
                assert!(log.take_confirmation().is_some());
                range.end += RUN_TOKEN_COUNT;
                require_range(index, Some(range.clone()));
            }
        }
        require_range(deleted_index, Some(0..0));
        log.erase_saved_runs(&[Update::from_state(create_id(deleted_index as u32), State::TOMBSTONE)]).unwrap();
        require_range(deleted_index, None);
    }
}

/// Writes a log in which segment 0 has the only run of request 0, and segment 1 that of request 1.
fn simulate_two_used_segments(directory: &Path, seed: u64, successful_sync_count: Option<u32>) {
    let paths = get_files(directory).get_token_log_paths();
    let synced_contents = [0, 1].map(|index| {
        let source_directory = tempdir().unwrap();
        let files = get_files(source_directory.path());
        let (log, tokens) =
            (TokenLog::open(files.clone()).unwrap(), vec![compute_token(&[1], 0); RUN_TOKEN_COUNT as usize]);
        log.queue_runs(&[TokenRun { id: create_id(index), first_index: 0, tokens }], None);
        log.sync_queued_runs();
        let bytes = fs::read(&files.get_token_log_paths()[0]).unwrap();
        fs::write(&paths[index as usize], &bytes).unwrap();
        bytes
    });
    let required_ranges = std::array::from_fn(|index| Some(0..if index < 2 { RUN_TOKEN_COUNT } else { 0 }));
    let random = ChaCha8Rng::seed_from_u64(seed);
    DISK.set(Some(SimulatedDisk { paths, synced_contents, random, successful_sync_count, required_ranges }));
}

#[test]
fn power_loss_in_the_first_rotation_keeps_the_runs_of_both_segments() {
    for seed in 0..12 {
        let directory = tempdir().unwrap();
        simulate_two_used_segments(directory.path(), seed, (seed >= 6).then(|| seed as u32 - 6));
        let log = TokenLog::open(get_files(directory.path())).unwrap();
        let keep_runs = || log.move_runs_to_store(true, |_| Ok(()));
        keep_runs().or_else(|_| keep_runs()).unwrap();
        DISK.take().unwrap().check_power_loss();
    }
}

#[test]
fn deletion_repeats_the_erasure_that_a_failed_sync_dropped() {
    for successful_sync_count in 0..6 {
        let directory = tempdir().unwrap();
        simulate_two_used_segments(directory.path(), 1, Some(successful_sync_count));
        let log = TokenLog::open(get_files(directory.path())).unwrap();
        require_range(0, Some(0..0));
        let delete_request = || log.erase_saved_runs(&[Update::from_state(create_id(0), State::TOMBSTONE)]);
        delete_request().or_else(|_| delete_request()).unwrap();
        require_range(0, None);
        DISK.take();
    }
}
