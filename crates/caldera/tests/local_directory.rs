//! What `caldera up` does with the files of an earlier group.

mod support;

use std::path::Path;
use std::process::Stdio;

use caldera_server::KeyFile;
use serde_json::{Value, json};
use support::*;

fn get_status_code(group: &TestGroup, key: &str) -> u16 {
    group.client.get(group.get_url(0) + "/v1/requests").bearer_auth(key).send().unwrap().status().as_u16()
}

#[test]
fn smaller_group_has_the_requests_deletions_and_keys_that_its_node_missed() {
    let mut group = TestGroup::start(3, &["--max-missing-nodes", "1", "--no-restart"]);
    let run_keys = |group: &TestGroup, action: &str| {
        let mut command = create_command();
        command.args(["keys", action, "alice", "--name", "node-1", "--config"]).arg(group.get_data_directory());
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let submit_request = |group: &TestGroup, key: &str| {
        let request = group.client.post(group.get_url(1) + "/v1/completions").bearer_auth(key);
        let completion: Value = request.json(&json!({"prompt": [5], "max_tokens": 2})).send().unwrap().json().unwrap();
        format!("/v1/requests/{}", completion["id"].as_str().unwrap())
    };
    wait_until("any node can be lost", || group.get_cluster_status(1)["covered_ranks"] == json!([0, 1, 2]));
    let process_id = group.get_process_id(0);
    let revoked_key = run_keys(&group, "create");
    let deleted_path = submit_request(&group, &revoked_key);
    send_signal(process_id, rustix::process::Signal::KILL);
    wait_until("the others serve", || group.read_log().contains("serving without node-0") && group.is_healthy(1));
    run_keys(&group, "revoke");
    let key = run_keys(&group, "create");
    let saved_path = submit_request(&group, &key);
    assert_eq!(group.client.delete(group.get_url(1) + &deleted_path).bearer_auth(&key).send().unwrap().status(), 200);

    group.restart(1, &[]);
    let statuses = [(&saved_path, &key), (&deleted_path, &key), (&saved_path, &revoked_key)]
        .map(|(path, key)| group.client.get(group.get_url(0) + path).bearer_auth(key).send().unwrap().status());
    assert_eq!(statuses, [200, 404, 401]);
}

#[test]
fn keys_of_a_removed_node_do_not_replace_a_later_corrupt_list() {
    let mut group = TestGroup::start(2, &[]);
    group.stop();
    let [own_file, removed_file] =
        ["node-0", "node-1"].map(|name| KeyFile::new(&group.get_data_directory().join(name)));
    let key = removed_file.update(|keys| keys.create_key("alice", None)).unwrap();
    group.restart(1, &[]);
    assert_eq!(get_status_code(&group, &key), 200);
    own_file.update(|keys| keys.revoke_keys("alice")).unwrap();
    group.stop();

    std::fs::write(own_file.get_path(), "{").unwrap();
    group.restart(1, &[]);
    assert_eq!(get_status_code(&group, &key), 401);
    wait_until("the corrupt list is replaced", || own_file.read().is_ok());
    assert_eq!(own_file.read().unwrap().list_records().count(), 0);
}

#[test]
fn smaller_group_has_the_revocation_in_a_formerly_unreadable_file_of_a_removed_node() {
    let mut group = TestGroup::start(2, &[]);
    group.stop();
    let own_file = KeyFile::new(&group.get_data_directory().join("node-0"));
    let key = own_file.update(|keys| keys.create_key("alice", None)).unwrap();
    let mut keys = own_file.read().unwrap();
    keys.revoke_keys("alice").unwrap();
    std::fs::write(group.get_data_directory().join("node-1/api-keys.unreadable-0"), keys.to_json()).unwrap();
    group.restart(1, &[]);
    assert_eq!(get_status_code(&group, &key), 401);
}

#[test]
fn smaller_group_does_not_start_without_keys_if_the_only_list_is_corrupt() {
    let mut group = TestGroup::start(2, &[]);
    group.stop();
    let directory = group.get_data_directory();
    std::fs::write(directory.join("node-1/api-keys.json"), "{").unwrap();
    let message = run_refused_start(&directory, &group.model_path);
    assert!(message.contains("is not an intact key list"), "{message}");
}

#[test]
fn empty_node_requires_a_key_if_the_only_list_is_corrupt() {
    let mut group = TestGroup::start(2, &[]);
    group.stop();
    let directory = group.get_data_directory();
    std::fs::remove_dir_all(directory.join("node-0")).unwrap();
    std::fs::write(directory.join("node-1/api-keys.json"), "{").unwrap();
    group.restart(2, &[]);
    let body = json!({"prompt": [5], "max_tokens": 1});
    assert_eq!(group.send_post(1, "/v1/completions", &body).status(), 401);
    let status_code = group.send_post(0, "/v1/completions", &body).status().as_u16();
    assert_eq!(status_code, 401, "node-0 answers {status_code} without a key");
    let output = create_command().args(["keys", "create", "alice", "--config"]).arg(&directory).output().unwrap();
    let key = String::from_utf8(output.stdout).unwrap();
    assert_eq!(get_status_code(&group, key.trim()), 200);
}

/// Returns the error of `caldera up --ranks 1`, which must not change the cluster file.
fn run_refused_start(data_directory: &Path, model_path: &Path) -> String {
    let read_config = || std::fs::read_to_string(data_directory.join("cluster.toml")).unwrap();
    let (text, mut command) = (read_config(), create_command());
    command.args(["up", "--ranks", "1", "--port", "0", "--model"]).arg(model_path);
    let mut process = command.arg("--data-dir").arg(data_directory).stderr(Stdio::piped()).spawn().unwrap();
    let is_unchanged = || read_config() == text;
    wait_until("the command exits or replaces the file", || process.try_wait().unwrap().is_some() || !is_unchanged());
    process.kill().unwrap();
    let message = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(is_unchanged(), "{message}");
    message
}

#[test]
fn cluster_file_with_an_error_is_not_replaced() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("cluster.toml"), "[settings]\nqueue_limt = 64\n").unwrap();
    let message = run_refused_start(directory.path(), &generate_model(directory.path(), "tiny"));
    assert!(message.contains("queue_limt"), "{message}");
}

#[test]
fn directory_of_version_0_5_0_is_refused_only_if_the_upgrade_has_not_merged_it() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    let install_store = |rank: usize| {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.5.0/replies");
        let target = data_directory.join(format!("node-{rank}"));
        std::fs::create_dir_all(&target).unwrap();
        for name in ["requests.sqlite3", "requests.sqlite3-wal"] {
            std::fs::copy(source.join(name), target.join(name)).unwrap();
        }
    };
    (0..2).for_each(install_store);
    let model_path = generate_model(directory.path(), "tiny");
    let mut group = TestGroup::start_with_model(directory, model_path, 1, &[]);
    group.restart(2, &[]);
    group.stop();

    std::fs::remove_dir_all(data_directory.join("node-1")).unwrap();
    install_store(1);
    let message = run_refused_start(&data_directory, &group.model_path);
    let command = message.split('`').nth(1).unwrap();
    assert!(
        create_command().args(command.split(' ').skip(1)).arg("--yes").output().unwrap().status.success(),
        "{command}"
    );
    group.restart(1, &[]);
}

#[test]
fn smaller_group_has_the_writes_of_the_node_that_remained_after_apply_removed_the_first() {
    let mut group = TestGroup::start(2, &["--no-restart"]);
    let submit_request = |group: &TestGroup| {
        let body = json!({"prompt": [5], "max_tokens": 2});
        let completion: Value = group.send_post(1, "/v1/completions", &body).json().unwrap();
        format!("/v1/requests/{}", completion["id"].as_str().unwrap())
    };
    let (deleted_path, url) = (submit_request(&group), group.get_url(1));
    let mut config = caldera_cluster::ClusterConfig::load(&group.get_data_directory()).unwrap();
    config.nodes.remove(0);
    config.cables.clear();
    config.save(&config.directory).unwrap();
    let output = create_command().args(["apply", "--config"]).arg(group.get_data_directory()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let request = group.client.post(format!("{url}/v1/completions")).json(&json!({"prompt": [6], "max_tokens": 2}));
    let completion: Value = request.send().unwrap().json().unwrap();
    let saved_path = format!("/v1/requests/{}", completion["id"].as_str().unwrap());
    assert_eq!(group.client.delete(url + &deleted_path).send().unwrap().status(), 200);

    group.restart(1, &[]);
    assert_eq!([saved_path, deleted_path].map(|path| group.send_get(0, &path).unwrap().status()), [200, 404]);
}
