//! `caldera requests`, revocation and heavy replay, on real processes.

mod support;

use std::process::Output;

use serde_json::json;
use support::{EventStream, TestGroup, create_body, create_command, wait_until};

fn run_command(group: &TestGroup, arguments: &[&str]) -> Output {
    create_command().args(arguments).arg("--config").arg(group.get_data_directory()).output().unwrap()
}

fn read_output(group: &TestGroup, arguments: &[&str]) -> String {
    let output = run_command(group, arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns (ID, owner, status) for each row.
fn list_requests(group: &TestGroup, selection: &[&str]) -> Vec<[String; 3]> {
    let table = read_output(group, &[&["requests", "list"], selection].concat());
    assert!(!table.contains("canary"));
    let split_row = |row: &str| std::array::from_fn(|index| row.split_whitespace().nth(index).unwrap().to_owned());
    table.lines().skip(1).map(split_row).collect()
}

#[test]
fn operator_selects_requests_by_id_owner_and_label_and_revocation_cancels_them() {
    let mut group = TestGroup::start(2, &["--link-latency-us", "2000"]);
    let alice = read_output(&group, &["keys", "create", "alice"]);
    let portal = read_output(&group, &["keys", "create", "portal", "--identity-header", "X-User"]);
    let submit = |key: &str, user: &str, matter: &str| {
        let mut body = create_body(0, 4, 30_000);
        (body["background"], body["metadata"]) = (true.into(), json!({"matter": matter}));
        let request = group.client.post(group.get_url(0) + "/v1/completions").json(&body);
        EventStream::new(request.bearer_auth(key.trim()).header("X-User", user).send().unwrap()).request_id
    };
    let ids = [(&alice, "", "canary-1"), (&alice, "", "canary-2"), (&portal, "Bob", "canary-1"), (&portal, "Eve", "")]
        .map(|(key, user, matter)| submit(key, user, matter));
    let create_row =
        |index: usize, status: &str| [&ids[index], ["alice", "portal"][index / 2], status].map(String::from);
    assert_eq!(list_requests(&group, &["--owner", "Portal"]), [create_row(3, "running"), create_row(2, "running")]);
    assert_eq!(list_requests(&group, &["--owner", "portal/Bob"]), [create_row(2, "running")]);
    let row: serde_json::Value = read_output(&group, &["requests", "list", "--json", &ids[2]]).parse().unwrap();
    assert_eq!([&row["id"], &row["owner"], &row["prompt_tokens"]], [&json!(ids[2]), &json!("portal"), &json!(4)]);
    let day = &row["created"].as_str().unwrap()[.."YYYY-MM-DD".len()];
    assert_eq!(list_requests(&group, &["--from", day, "--to", day, &ids[2]]), [create_row(2, "running")]);
    assert!(
        [["--from", "2999-01-01"], ["--to", "2020-01-01"]].iter().all(|days| list_requests(&group, days).is_empty())
    );
    assert!(!run_command(&group, &["requests", "list", "--from", "2999-01-01", "--to", day]).status.success());
    assert_eq!(read_output(&group, &["requests", "cancel", &ids[1]]), "Cancelled 1 request(s).\n");
    for refused in [&["requests", "delete"][..], &["requests", "delete", "--label", "matter=Canary-1"]] {
        assert!(!run_command(&group, refused).status.success());
    }
    assert!(read_output(&group, &["requests", "delete", "--label", "matter=canary-1"]).starts_with("Deleted 2 "));
    assert_eq!(list_requests(&group, &[]), [create_row(3, "running"), create_row(1, "cancelled")]);

    group.stop();
    read_output(&group, &["keys", "revoke", "portal"]);
    group.restart(2, &["--link-latency-us", "2000"]);
    wait_until("the request is cancelled", || list_requests(&group, &[&ids[3]]) == [create_row(3, "cancelled")]);
}

#[test]
fn revocation_of_the_last_key_cancels_requests_although_the_nodes_see_it_with_a_new_key() {
    const OPTIONS: [&str; 2] = ["--link-latency-us", "2000"];
    let mut group = TestGroup::start(2, &OPTIONS);
    let create_key = |group: &TestGroup| read_output(group, &["keys", "create", "alice"]);
    let submit_request = |group: &TestGroup, key: String| {
        let mut body = create_body(0, 4, 30_000);
        body["background"] = true.into();
        let request = group.client.post(group.get_url(1) + "/v1/completions").json(&body);
        EventStream::new(request.bearer_auth(key.trim()).send().unwrap()).request_id
    };
    let mut old_id = submit_request(&group, create_key(&group));
    for _ in 0..2 {
        group.stop();
        read_output(&group, &["keys", "revoke", "alice"]);
        let key = create_key(&group);
        group.restart(2, &OPTIONS);
        let new_id = submit_request(&group, key);
        wait_until("the old request is cancelled", || list_requests(&group, &[&old_id])[0][2] == "cancelled");

        // The pass that cancels this request also checks `new_id`, after a restart.
        let other_id = submit_request(&group, read_output(&group, &["keys", "create", "bob"]));
        group.restart(2, &OPTIONS);
        read_output(&group, &["keys", "revoke", "bob"]);
        wait_until("the other request is cancelled", || list_requests(&group, &[&other_id])[0][2] == "cancelled");
        assert_eq!(list_requests(&group, &[&new_id])[0][2], "running");
        old_id = new_id;
    }
}

fn read_peak_memory_byte_count(process_id: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kib.unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn concurrent_replays_of_a_long_output_take_bounded_memory_and_end_no_epoch() {
    const TOKEN_COUNT: u32 = 10_000;
    const STREAM_COUNT: usize = 200;
    /// A third of one copy of the output, whose tokens have 20 pairs of an ID and a log-probability.
    const MAX_STREAM_BYTE_COUNT: usize = TOKEN_COUNT as usize * 20 * 8 / 3;
    let group = TestGroup::start(2, &[]);
    let mut body = create_body(0, 4, TOKEN_COUNT);
    body["logprobs"] = 20.into();
    let mut stream = group.open_stream(1, &body);
    let id = stream.request_id.clone();
    assert_eq!(stream.by_ref().count(), TOKEN_COUNT as usize + 1);
    let initial_byte_count = read_peak_memory_byte_count(group.get_process_id(0));
    // Node 1 holds the connections, so the leader's memory is that of the replays alone.
    let replay = |last_index: i64, event_count: usize| {
        let mut stream = group.resume_stream(1, &id, last_index);
        assert_eq!(stream.by_ref().take(event_count).count(), event_count);
        stream
    };
    let _open_streams: Vec<_> = std::thread::scope(|scope| {
        let get_last_index = |index: usize| if index < STREAM_COUNT / 4 { i64::from(TOKEN_COUNT) - 201 } else { -1 };
        let threads: Vec<_> =
            (0..STREAM_COUNT).map(|index| scope.spawn(move || replay(get_last_index(index), 201))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(group.get_cluster_status(0)["ended_epoch_count"], 0);
    let added_byte_count = read_peak_memory_byte_count(group.get_process_id(0)) - initial_byte_count;
    assert!(added_byte_count < STREAM_COUNT * MAX_STREAM_BYTE_COUNT, "the leader grew by {added_byte_count} bytes");
}
