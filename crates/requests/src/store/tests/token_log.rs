//! The tokens between two saves.

use super::*;
use crate::store::token_log::TokenRun;
use crate::tests::compute_token;

fn create_running_record(index: u32, token_count: u32) -> Update {
    create_record(create_id(index), create_request(index, 100), Phase::Running(CrashHistory::default()), token_count)
}

fn log_tokens(worker: &mut StoreWorker, index: u32, indexes: std::ops::Range<u32>) {
    let tokens = indexes.clone().map(|position| compute_token(&create_request(index, 100).prompt, position)).collect();
    execute_command(
        worker,
        StoreCommand::LogTokens(vec![TokenRun { id: create_id(index), first_index: indexes.start, tokens }]),
    );
}

/// Returns the token count of each of `indexes` in the next epoch.
fn count_tokens<const COUNT: usize>(worker: &mut StoreWorker, indexes: [u32; COUNT]) -> [usize; COUNT] {
    execute_command(worker, StoreCommand::BeginEpoch { counter: 2 });
    indexes.map(|index| {
        let tokens = read_one_record(worker, index).unwrap().map_or_else(Vec::new, |record| record.tokens);
        assert!(tokens == create_running_record(index, tokens.len() as u32).tokens);
        tokens.len()
    })
}

/// Request 1 has a save between its runs, 2 a gap, 3 is deleted, and 4 was never saved.
fn write_log(directory: &Path) -> Vec<u8> {
    let mut worker = open_worker(directory);
    execute_command(&mut worker, StoreCommand::Write((0..4).map(|index| create_running_record(index, 2)).collect()));
    (0..5).for_each(|index| log_tokens(&mut worker, index, 2..4));
    execute_command(&mut worker, StoreCommand::Write(vec![create_running_record(1, 5)]));
    execute_command(&mut worker, create_deletion(&[3]));
    [(0, 4..5), (1, 5..9), (2, 5..6)].into_iter().for_each(|(index, indexes)| log_tokens(&mut worker, index, indexes));
    fs::read(get_files(directory).get_token_log_path()).unwrap()
}

#[test]
fn logged_tokens_join_their_running_requests_in_the_next_process() {
    let directory = tempdir().unwrap();
    let has_request = |bytes: &[u8], index| bytes.windows(16).any(|window| window == create_id(index).0);
    let bytes = write_log(directory.path());
    assert!(has_request(&bytes, 2) && !has_request(&bytes, 3));
    assert_eq!(count_tokens(&mut open_worker(directory.path()), [0, 1, 2, 3, 4]), [5, 9, 4, 0, 0]);
    assert!(fs::read(get_files(directory.path()).get_token_log_path()).unwrap().iter().all(|&byte| byte == 0));
}

#[test]
fn damage_to_the_log_loses_only_logged_tokens() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for case_index in 0..12 {
        let directory = tempdir().unwrap();
        let mut bytes = write_log(directory.path());
        let offset = random.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap());
        if case_index % 3 == 0 {
            bytes.truncate(offset)
        } else {
            bytes[offset] ^= 1 << random.random_range(0..8)
        }
        fs::write(get_files(directory.path()).get_token_log_path(), bytes).unwrap();
        let counts = count_tokens(&mut open_worker(directory.path()), [0, 1]);
        assert!([[2, 5], [4, 5], [5, 5], [5, 9]].contains(&counts), "{counts:?} after damage at {offset}");
    }
}
