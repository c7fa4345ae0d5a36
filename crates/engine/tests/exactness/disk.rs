//! KV pages on disk: after restarts, with other partitions, and with files that must not be used.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use caldera_collective::Topology;
use caldera_engine::Generation;
use caldera_kernels::PAGE_TOKEN_COUNT;

use crate::group::{Client, Group, Stream, assert_expected_tokens, list_page_files};
use crate::model::{MODEL_NAMES, TestModel, create_generation};

/// Of the model `tiny`.
const KV_HEAD_COUNT: usize = 4;
const DOCUMENT_PAGE_COUNT: usize = 5;
const DOCUMENT_TOKEN_COUNT: u32 = (DOCUMENT_PAGE_COUNT * PAGE_TOKEN_COUNT) as u32;

/// Each page has two files for each KV head.
const DOCUMENT_FILE_COUNT: usize = 2 * KV_HEAD_COUNT * DOCUMENT_PAGE_COUNT;

/// A KV head with more than two holders has a file on each.
fn count_document_files(model: &TestModel, rank_count: usize) -> usize {
    DOCUMENT_PAGE_COUNT * rank_count.max(2 * model.checkpoint.get_config().kv_head_count)
}

fn load_group(model: &TestModel, rank_count: usize, page_count: usize) -> Group {
    Group::load_edited(model, Topology::mesh(rank_count).unwrap(), page_count, |group| group.disk_byte_count = 1 << 30)
}

/// Returns request `id` about the document `document_id`.
fn create_question(document_id: u64, id: u64) -> Generation {
    let document = create_generation(document_id, DOCUMENT_TOKEN_COUNT as usize, 1).prompt;
    let generation = create_generation(id, 9, 6);
    Generation { prompt: [&document[..], &generation.prompt].concat().into(), ..generation }
}

fn wait_for_file_count(directories: &[PathBuf], is_expected: impl Fn(usize) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while let file_count = directories.iter().flat_map(|directory| list_page_files(directory)).count()
        && !is_expected(file_count)
    {
        assert!(Instant::now() < deadline, "the disks still have {file_count} files");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Returns the cached token count.
fn ask_question(model: &TestModel, client: &mut Client, document_id: u64, id: u64) -> u32 {
    let generations = [create_question(document_id, id)];
    let streams: Vec<Stream> = client.run_generations(&generations);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    streams[0].cached_token_count
}

/// Returns a restarted group whose disks hold document 1, which request 1 retains.
fn create_saved_document(model: &TestModel, rank_count: usize) -> Group {
    let mut group = load_group(model, rank_count, 16);
    let directories = group.list_directories();
    group.run_epoch(|client| {
        assert_eq!(ask_question(model, client, 1, 1), 0);
        wait_for_file_count(&directories, |count| count == count_document_files(model, rank_count));
    });
    group.restart_all_ranks(model, Topology::mesh(rank_count).unwrap());
    group
}

/// With 4 ranks a KV head has one holder in memory, so its second file is a backup.
#[test]
fn document_survives_a_restart_with_any_one_disk_lost_and_regains_its_second_copy() {
    for (model, rank_count) in MODEL_NAMES.map(TestModel::generate).iter().zip([4, 8, 3, 4, 5]) {
        let mut group = create_saved_document(model, rank_count);
        let directories = group.list_directories();
        for rank in 0..rank_count {
            group.replace_rank(model, rank);
            group.run_epoch(|client| {
                assert_eq!(ask_question(model, client, 1, 2 + rank as u64), DOCUMENT_TOKEN_COUNT, "rank {rank}");
                wait_for_file_count(&directories, |count| count == count_document_files(model, rank_count));
            });
            group.restart_all_ranks(model, Topology::mesh(rank_count).unwrap());
        }
    }
}

/// Memory has room for one document, and the next one arrives within the interval between backups.
#[test]
fn documents_that_leave_memory_before_their_backups_survive_the_loss_of_a_disk() {
    const DOCUMENT_COUNT: u64 = 8;
    let model = TestModel::generate("tiny");
    let mut group = load_group(&model, 4, 7);
    let directories = group.list_directories();
    let generations = Vec::from_iter((1..=DOCUMENT_COUNT).map(|id| create_question(id, id)));
    group.run_epoch(|client| {
        generations.chunks(1).for_each(|generation| drop(client.run_generations(generation)));
        wait_for_file_count(&directories, |count| count == DOCUMENT_COUNT as usize * DOCUMENT_FILE_COUNT);
    });
    group.restart_all_ranks(&model, Topology::mesh(4).unwrap());
    group.replace_rank(&model, 1);
    group.run_epoch(|client| {
        for id in 1..=DOCUMENT_COUNT {
            assert_eq!(ask_question(&model, client, id, DOCUMENT_COUNT + id), DOCUMENT_TOKEN_COUNT, "document {id}");
        }
    });
}

/// Each epoch starts with empty memory. Request 1 has computed the document.
#[test]
fn restarted_request_counts_only_the_pages_that_another_request_retains_on_disk() {
    let model = TestModel::generate("tiny");
    let mut group = create_saved_document(&model, 2);
    for (id, restored_count) in [(1, DOCUMENT_TOKEN_COUNT), (2, 0), (1, 0), (2, 0)] {
        let stream = group.run_generations(&[create_question(1, id)]).remove(0);
        let counts = (stream.cached_token_count, stream.restored_token_count);
        assert_eq!(counts, (DOCUMENT_TOKEN_COUNT, restored_count), "request {id}");
        group.restart_all_ranks(&model, Topology::mesh(2).unwrap());
    }
}

#[test]
fn document_survives_a_change_of_the_rank_count() {
    let model = TestModel::generate("tiny");
    let mut group = create_saved_document(&model, 8);
    for (id, rank_count) in [(2, 7), (3, 8)] {
        group.restart_all_ranks(&model, Topology::ring(rank_count).unwrap());
        assert_eq!(group.run_epoch(|client| ask_question(&model, client, 1, id)), DOCUMENT_TOKEN_COUNT);
    }
}

#[test]
fn evicted_document_returns_from_disk_and_concurrent_requests_read_it_once() {
    let model = TestModel::generate("tiny");
    let mut group = load_group(&model, 2, 8);
    let directories = group.list_directories();
    let generations = [3, 4].map(|id| create_question(1, id));
    let streams = group.run_epoch(|client| {
        for id in [1, 2] {
            ask_question(&model, client, id, id);
            wait_for_file_count(&directories, |count| count == id as usize * DOCUMENT_FILE_COUNT);
        }
        client.run_generations(&generations)
    });
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    assert!(streams.iter().all(|stream| stream.cached_token_count >= DOCUMENT_TOKEN_COUNT));
    let read_count = group.sum_disk_statistics(|disk| disk.read_page_total) as usize;
    assert!((1..=KV_HEAD_COUNT * DOCUMENT_PAGE_COUNT).contains(&read_count), "{read_count} reads");
}

#[test]
fn damaged_files_come_from_the_second_copy_or_are_recomputed() {
    let model = TestModel::generate("tiny");
    let damage_functions: [fn(&[PathBuf]); 4] = [
        |paths| {
            for path in paths {
                let mut bytes = fs::read(path).unwrap();
                bytes[100] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        },
        |paths| paths.iter().for_each(|path| fs::write(path, b"short").unwrap()),
        |paths| paths.iter().for_each(|path| fs::remove_file(path).unwrap()),
        // Each file gets the valid content of another page.
        |paths| {
            let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
            paths.iter().zip(contents.iter().cycle().skip(1)).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        },
    ];
    for damage_files in damage_functions {
        for (damaged_count, expected_cached_count) in [(1, DOCUMENT_TOKEN_COUNT), (2, 0)] {
            let mut group = create_saved_document(&model, 2);
            let directories = group.list_directories();
            directories[..damaged_count].iter().for_each(|directory| damage_files(&list_page_files(directory)));
            assert_eq!(group.run_epoch(|client| ask_question(&model, client, 1, 2)), expected_cached_count);
            assert!(group.sum_disk_statistics(|disk| disk.damaged_page_total) > 0);
        }
    }
}

#[test]
fn files_of_another_fingerprint_are_removed() {
    let model = TestModel::generate("tiny");
    let mut group = create_saved_document(&model, 2);
    group.fingerprint = [1; 32];
    group.restart_all_ranks(&model, Topology::mesh(2).unwrap());
    wait_for_file_count(&group.list_directories(), |count| count == 0);
    assert_eq!(group.run_epoch(|client| ask_question(&model, client, 1, 2)), 0);
}

/// A named pipe without a writer blocks `open`, like a disk that hangs.
#[test]
fn read_that_hangs_delays_no_other_request_and_is_given_up() {
    let model = TestModel::generate("tiny");
    let mut group = create_saved_document(&model, 2);
    let paths = list_page_files(&group.list_directories()[1]);
    for path in &paths {
        fs::remove_file(path).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
    }
    let generations = [create_question(1, 2), create_generation(3, 20, 6)];
    let streams = group.run_epoch(|client| client.run_generations(&generations));
    let read_count = group.sum_disk_statistics(|disk| disk.read_page_total + disk.damaged_page_total);
    // A writer that comes and goes ends the reads, so that the threads can be joined.
    paths.iter().for_each(|path| drop(fs::File::options().read(true).write(true).open(path)));
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    assert_eq!(streams[0].cached_token_count, DOCUMENT_TOKEN_COUNT);
    assert!(read_count > 0 && streams[1].finished_at < streams[0].finished_at);
}

#[test]
fn files_go_with_the_last_request_that_contains_them_also_on_a_disk_that_returns() {
    let model = TestModel::generate("tiny");
    let mut group = create_saved_document(&model, 8);
    let [first_tag, second_tag] = [1, 2].map(|id| create_question(1, id).request_tag);
    group.run_epoch(|client| {
        ask_question(&model, client, 1, 2);
        assert_eq!(client.recovered_tags, [first_tag]);
        client.scheduler.purge_requests(vec![first_tag]);
        ask_question(&model, client, 9, 9);
    });
    let directories = group.list_directories();
    group.restart_all_ranks(&model, Topology::mesh(7).unwrap());
    group.run_epoch(|client| {
        assert_eq!(ask_question(&model, client, 1, 2), DOCUMENT_TOKEN_COUNT);
        client.scheduler.purge_requests(vec![second_tag, create_question(9, 9).request_tag]);
        wait_for_file_count(&directories[..7], |count| count == 0);
    });
    assert!(!list_page_files(&directories[7]).is_empty());

    group.restart_all_ranks(&model, Topology::mesh(8).unwrap());
    group.run_epoch(|client| {
        client.run_generations(&[create_generation(3, 2, 1)]);
        assert!(client.recovered_tags.contains(&second_tag));
        client.scheduler.purge_requests(client.recovered_tags.clone());
        wait_for_file_count(&directories, |count| count == 0);
    });
    for directory in directories {
        assert!(fs::read(directory.join("kv-pages.index")).unwrap().iter().all(|&byte| byte == 0));
    }
}
