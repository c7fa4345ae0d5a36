//! Tokens for each owner and day, from the command and the endpoint.

mod support;

use reqwest::Method;
use serde_json::{Value, json};
use support::{EventStream, Signal, TestGroup, create_body, create_command, is_running, send_signal, wait_until};

const SLOW_LINKS: [&str; 2] = ["--link-latency-us", "2000"];

fn read_output(group: &TestGroup, arguments: &[&str]) -> String {
    let output = create_command().args(arguments).arg("--config").arg(group.get_data_directory()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Sums over the days, since the test may run across midnight.
fn sum_counts<'a>(totals: impl Iterator<Item = &'a Value> + Clone) -> [u64; 4] {
    let names = ["requests", "prompt_tokens", "cached_tokens", "completion_tokens"];
    names.map(|name| totals.clone().map(|total| total[name].as_u64().unwrap()).sum())
}

fn read_command_counts(group: &TestGroup, options: &[&str]) -> [u64; 4] {
    let output = read_output(group, &[&["usage", "--json"], options].concat());
    sum_counts(Vec::from_iter(output.lines().map(|line| serde_json::from_str(line).unwrap())).iter())
}

#[test]
fn each_token_counts_once_across_retries_a_crash_a_lost_disk_deletion_and_expiry() {
    let mut group = TestGroup::start(2, &SLOW_LINKS);
    let process_ids = [0, 1].map(|rank| group.get_process_id(rank));
    let alice = read_output(&group, &["keys", "create", "alice"]);
    let portal = read_output(&group, &["keys", "create", "portal", "--identity-header", "X-User"]);
    let create_call = |group: &TestGroup, key: &str, method: Method, path: &str| {
        group.client.request(method, group.get_url(0) + path).bearer_auth(key.trim()).header("X-User", "Bob")
    };
    let submit = |group: &TestGroup, key: &str, idempotency_key: &str, body: &Value| {
        let call = create_call(group, key, Method::POST, "/v1/completions").header("Idempotency-Key", idempotency_key);
        EventStream::new(call.json(body).send().unwrap())
    };
    let read_endpoint_counts = |group: &TestGroup, key: &str| {
        let list: Value = create_call(group, key, Method::GET, "/v1/usage").send().unwrap().json().unwrap();
        sum_counts(list["data"].as_array().unwrap().iter())
    };
    for idempotency_key in ["first", "first", "second"] {
        submit(&group, &alice, idempotency_key, &create_body(0, 65, 5)).count();
    }
    let mut stream = submit(&group, &portal, "long", &create_body(1, 10, 200));
    stream.read_tokens(&mut Vec::new(), 20);
    process_ids.iter().for_each(|&process_id| send_signal(process_id, Signal::KILL));
    wait_until("all nodes have ended", || !process_ids.iter().any(|&process_id| is_running(process_id)));
    group.wait_until_serving();
    submit(&group, &portal, "long", &create_body(1, 10, 200)).count();

    let assert_counts = |group: &TestGroup| {
        assert_eq!(read_endpoint_counts(group, &alice), [2, 130, 64, 10]);
        assert_eq!(read_endpoint_counts(group, &portal), [1, 10, 0, 200]);
        assert_eq!(read_command_counts(group, &[]), [3, 140, 64, 210]);
        assert_eq!(read_command_counts(group, &["--owner", "portal/Bob"]), [1, 10, 0, 200]);
    };
    assert_counts(&group);
    let path = format!("/v1/requests/{}", stream.request_id);
    assert!(create_call(&group, &portal, Method::DELETE, &path).send().unwrap().status().is_success());
    assert_counts(&group);
    group.restart(2, &["--request-retention-s", "1"]);
    wait_until("all requests have expired", || read_output(&group, &["requests", "list"]).lines().count() == 1);
    group.stop();
    std::fs::remove_file(group.get_data_directory().join("node-0/requests.sqlite3")).unwrap();
    drop(std::fs::remove_file(group.get_data_directory().join("node-0/requests.sqlite3-wal")));
    group.restart(2, &[]);
    assert_counts(&group);

    assert_eq!(read_command_counts(&group, &["--to", "2020-01-01"]), [0; 4]);
    assert!(read_output(&group, &["usage", "--owner", "Portal"]).contains(" portal/#"));
    let response = create_call(&group, &alice, Method::GET, "/v1/usage?from=yesterday").send().unwrap();
    assert_eq!(response.json::<Value>().unwrap()["error"]["param"], json!("from"));
}
