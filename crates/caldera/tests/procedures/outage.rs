//! A node in no group erases the KV of requests that the store has erased.

use super::*;

fn count_page_files(site: &Site, index: usize) -> usize {
    site.get_path(&format!("data/ws{index}/kv-pages")).read_dir().map_or(0, Iterator::count)
}

/// Returns the ID of a request that has added page files on the node `index`, and the node's file count.
fn save_document(site: &Site, index: usize, prompt_token: u32) -> (String, usize) {
    let count_all_files = || (0..site.processes.len()).map(|index| count_page_files(site, index)).sum::<usize>();
    let (previous_count, previous_total) = (count_page_files(site, index), count_all_files());
    let response = site.send_completion(index, &json!({"prompt": vec![prompt_token; 200], "max_tokens": 2}));
    let id = response.json::<Value>().unwrap()["id"].as_str().unwrap().to_owned();
    // 3 full pages of 4 KV heads, on 2 nodes each.
    wait_until(TIMEOUT, "the pages are on disk", || count_all_files() == previous_total + 24);
    let file_count = count_page_files(site, index);
    assert!(file_count > previous_count);
    (id, file_count)
}

#[test]
fn node_in_no_group_erases_the_pages_of_an_expired_request() {
    let mut site = Site::start(2, "mesh", "request_retention_s = 6");
    save_document(&site, 0, 5);
    site.stop_node(1, Signal::KILL);
    wait_until(TIMEOUT, "the pages are erased", || count_page_files(&site, 0) == 0);
}

#[test]
fn node_erases_the_pages_of_an_expired_request_while_the_store_of_another_fails_every_epoch() {
    let site = Site::start(2, "mesh", "request_retention_s = 6");
    save_document(&site, 0, 5);
    let path = site.get_path("data/ws1/requests.sqlite3");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert_eq!(site.send_completion(0, &json!({"prompt": [4], "max_tokens": 1})).status(), 503);
    wait_until(TIMEOUT, "the pages are erased", || count_page_files(&site, 0) == 0);
    assert!(site.send_get(0, "/v1/requests").unwrap().status().is_server_error(), "a group serves");
}

#[test]
fn group_erases_the_pages_of_an_expired_request_while_the_store_has_no_majority() {
    let mut site = Site::install(2, "mesh", "request_retention_s = 8");
    let (store_indexes, _store_port) = add_group(&site, 2..5);
    assert_eq!(store_indexes, [0, 1, 4]);
    start_nodes(&mut site, 0..5);
    site.wait_until_serving();
    site.stop_node(0, Signal::INT);
    complete_request(&site, 2, "first", 4);
    save_document(&site, 2, 5);
    site.stop_node(1, Signal::KILL);
    wait_until(TIMEOUT, "the pages are erased", || (2..5).all(|index| count_page_files(&site, index) == 0));
}

#[test]
fn node_without_a_store_or_a_group_erases_only_the_pages_of_a_deleted_request() {
    let mut site = Site::install(2, "mesh", "");
    let (store_indexes, _store_port) = add_group(&site, 2..5);
    assert_eq!(store_indexes, [0, 1, 4]);
    start_nodes(&mut site, 0..5);
    site.wait_until_serving();
    site.stop_node(0, Signal::INT);
    complete_request(&site, 2, "first", 4);
    let ((_, kept_count), (deleted_id, _)) = (save_document(&site, 2, 5), save_document(&site, 2, 6));
    site.stop_node(3, Signal::KILL);
    site.run_on_machine(1, &format!("requests delete {deleted_id}"));
    assert_eq!(get_request_status_code(&site, 1, &deleted_id), 404);
    wait_until(TIMEOUT, "the pages are erased", || count_page_files(&site, 2) == kept_count);
}
