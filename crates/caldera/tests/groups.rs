//! Several groups behind one API, as processes of `caldera up`.

mod support;

use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use support::{TestGroup, create_body, create_command, is_running, send_signal, wait_until};

/// Returns three groups of two nodes. The nodes 1, 3 and 5 hold the store.
fn start_cluster(options: &[&str]) -> TestGroup {
    let cluster = TestGroup::start(2, &[&["--groups", "3"], options].concat());
    wait_for_all_groups(&cluster);
    cluster
}

fn wait_for_all_groups(cluster: &TestGroup) {
    wait_until("every group computes, and the store has all its nodes", || {
        (0..6).all(|rank| cluster.is_healthy(rank)) && {
            let status = cluster.get_cluster_status(4);
            (0..3).all(|index| status["groups"][index]["is_computing"] == true)
                && status["store"]["absent_nodes"] == json!([])
        }
    });
}

fn run_command(cluster: &TestGroup, arguments: &[&str]) -> String {
    let output = create_command().args(arguments).arg("--config").arg(cluster.get_data_directory()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn delete_request(cluster: &TestGroup, rank: usize, id: &str) -> Value {
    let response = cluster.client.delete(format!("{}/v1/requests/{id}", cluster.get_url(rank))).send().unwrap();
    response.error_for_status().unwrap().json().unwrap()
}

#[test]
fn streams_continue_when_a_group_and_the_store_leader_are_killed_or_frozen() {
    for signal in [Signal::KILL, Signal::STOP] {
        let mut cluster = start_cluster(&["--no-restart"]);
        let status = cluster.get_cluster_status(0);
        let nodes = status["nodes"].as_array().unwrap();
        let leader_rank = nodes.iter().position(|node| node["name"] == status["store"]["leader"]).unwrap();
        let (victims, survivors): (Vec<_>, Vec<_>) =
            (0..6).partition(|&rank| nodes[rank]["group"] == nodes[leader_rank]["group"]);
        let signal_victims =
            |signal| victims.iter().for_each(|&rank| send_signal(nodes[rank]["pid"].as_u64().unwrap() as u32, signal));
        let mut records = Vec::from_iter((0..6).map(|seed| (create_body(seed, 20, 1000), Vec::new())));
        let mut streams = Vec::from_iter(
            records.iter().zip(survivors.iter().cycle()).map(|((body, _), &rank)| cluster.open_stream(rank, body)),
        );
        streams.iter_mut().zip(&mut records).for_each(|(stream, (_, ids))| stream.read_tokens(ids, 2));
        signal_victims(signal);
        streams.iter_mut().zip(&mut records).for_each(|(stream, (_, ids))| stream.read_tokens(ids, usize::MAX));
        let deletion = delete_request(&cluster, survivors[0], &streams[0].request_id);
        assert_eq!(deletion["absent_nodes"], Value::from_iter(victims.iter().map(|&rank| nodes[rank]["name"].clone())));
        if signal == Signal::STOP {
            signal_victims(Signal::CONT);
        } else {
            cluster.restart(2, &["--groups", "3"]);
        }
        assert!(records.iter().all(|(_, ids)| ids.len() == 1000));
        cluster.assert_equals_reference(&records);
        wait_for_all_groups(&cluster);
        let path = format!("/v1/requests/{}", streams[0].request_id);
        assert_eq!(cluster.send_get(victims[0], &path).unwrap().status(), 404);
    }
}

#[test]
fn streams_of_a_frozen_group_spread_over_the_other_two() {
    // The latency keeps every stream running until the counts are read.
    let cluster = start_cluster(&["--no-restart", "--link-latency-us", "5000"]);
    let has_session_counts = |is_expected: fn([usize; 3]) -> bool| {
        let groups = &cluster.get_cluster_status(4)["groups"];
        is_expected([0, 1, 2].map(|index| groups[index]["scheduler"]["sessions"].as_array().map_or(0, Vec::len)))
    };
    let process_ids = [0, 1].map(|rank| cluster.get_process_id(rank));
    let mut records = Vec::from_iter((0..16).map(|seed| (create_body(seed, 20, 600), Vec::new())));
    let mut streams =
        Vec::from_iter(records.iter().zip((2..6).cycle()).map(|((body, _), rank)| cluster.open_stream(rank, body)));
    wait_until("every group has streams", || has_session_counts(|counts| counts.iter().all(|&count| count >= 4)));
    process_ids.into_iter().for_each(|id| send_signal(id, Signal::STOP));
    wait_until("two groups share the 16 streams", || {
        has_session_counts(|counts| counts[1] + counts[2] == 16 && counts[1].abs_diff(counts[2]) <= 2)
    });
    streams.iter_mut().zip(&mut records).for_each(|(stream, (_, ids))| stream.read_tokens(ids, usize::MAX));
    process_ids.into_iter().for_each(|id| send_signal(id, Signal::CONT));
    assert!(records.iter().all(|(_, ids)| ids.len() == 600));
    cluster.assert_equals_reference(&records);
}

#[test]
fn first_repetition_of_a_prompt_finds_its_pages_in_each_group() {
    // Its whole pages outweigh a running request in the choice of a group.
    const PROMPT_TOKEN_COUNT: u32 = 600;
    let cluster = start_cluster(&[]);
    // Each of these runs until its cancellation, so the next one goes to another group.
    let mut streams = [0, 1, 2].map(|seed| cluster.open_stream(0, &create_body(seed, PROMPT_TOKEN_COUNT, 60_000)));
    streams.iter_mut().for_each(|stream| stream.read_tokens(&mut Vec::new(), 2));
    wait_until("every group has one stream", || {
        let groups = &cluster.get_cluster_status(4)["groups"];
        (0..3).all(|index| groups[index]["scheduler"]["sessions"].as_array().is_some_and(|list| list.len() == 1))
    });
    for stream in &streams {
        let response = cluster.send_post(0, &format!("/v1/requests/{}/cancel", stream.request_id), &json!({}));
        assert_eq!(response.json::<Value>().unwrap()["status"], "cancelled");
    }
    for seed in [2, 0, 1] {
        let mut body = create_body(seed, PROMPT_TOKEN_COUNT, 1);
        body["stream"] = false.into();
        let reply: Value = cluster.send_post(1, "/v1/completions", &body).json().unwrap();
        assert_eq!(reply["usage"]["prompt_tokens_details"]["cached_tokens"], PROMPT_TOKEN_COUNT - 1, "{reply}");
    }
}

#[test]
fn store_serves_while_no_group_computes() {
    let cluster = start_cluster(&["--no-restart", "--outage-grace-s", "1"]);
    let process_ids = [0, 2, 4].map(|rank| cluster.get_process_id(rank));
    let mut stream = cluster.open_stream(3, &create_body(0, 20, 2000));
    process_ids.into_iter().for_each(|id| send_signal(id, Signal::KILL));
    let last_event = stream.by_ref().last().unwrap();
    let refusal = cluster.send_post(5, "/v1/completions", &create_body(1, 20, 5));
    assert_eq!(refusal.status(), 503);
    assert_eq!(last_event["error"]["code"], refusal.json::<Value>().unwrap()["error"]["code"]);
    assert!(!cluster.is_healthy(5));
    let get_status_code = || cluster.send_get(5, &format!("/v1/requests/{}", stream.request_id)).unwrap().status();
    assert_eq!(get_status_code(), 200);
    assert_eq!(delete_request(&cluster, 1, &stream.request_id)["absent_nodes"].as_array().unwrap().len(), 6);
    assert_eq!(get_status_code(), 404);
}

#[test]
fn operator_commands_reach_nodes_without_a_store() {
    let cluster = start_cluster(&[]);
    let (body, mut token_ids) = (create_body(1, 20, 1000), Vec::new());
    let mut stream = cluster.open_stream(0, &body);
    for name in ["group-0", "group-1"] {
        assert!(run_command(&cluster, &["drain", "--group", name]).contains("is drained"));
    }
    stream.read_tokens(&mut token_ids, usize::MAX);
    cluster.assert_equals_reference(&[(body, token_ids)]);
    assert_eq!(cluster.get_cluster_status(4)["groups"][1]["is_draining"], true);
    assert!(run_command(&cluster, &["status"]).contains("on 3 of 3 groups"));

    run_command(&cluster, &["drain"]);
    wait_until("every node reports the drain", || (0..6).all(|rank| !cluster.is_healthy(rank)));
    assert!(cluster.send_get(0, "/metrics").unwrap().text().unwrap().contains("caldera_store_draining 1"));
    run_command(&cluster, &["drain", "--cancel"]);
    wait_for_all_groups(&cluster);

    let key = run_command(&cluster, &["keys", "create", "alice"]);
    let list_status_codes = || {
        [0, 2, 4].map(|rank| {
            cluster.client.get(cluster.get_url(rank) + "/v1/requests").bearer_auth(key.trim()).send().unwrap().status()
        })
    };
    assert_eq!(list_status_codes(), [200; 3]);
    run_command(&cluster, &["keys", "revoke", "alice"]);
    assert_eq!(list_status_codes(), [401; 3]);
}

#[test]
fn node_without_a_store_accepts_no_call_that_the_store_would_refuse() {
    let cluster = start_cluster(&[]);
    let process_ids = Vec::from_iter((0..6).map(|rank| cluster.get_process_id(rank)));
    // The node 0 is frozen while the keys change, so the calls are waiting when it wakes with its earlier list.
    let check_refusals = |key: Option<&str>, arguments: &[&str]| {
        send_signal(process_ids[0], Signal::STOP);
        let output = run_command(&cluster, arguments);
        std::thread::scope(|scope| {
            let calls = ["/v1/requests", "/v1/cluster", "/metrics"].map(|path| {
                let request = cluster.client.get(cluster.get_url(0) + path);
                let request = key.into_iter().fold(request, |request, key| request.bearer_auth(key));
                scope.spawn(|| request.send().unwrap().status().as_u16())
            });
            std::thread::sleep(Duration::from_millis(50));
            send_signal(process_ids[0], Signal::CONT);
            let status_codes = calls.map(|call| call.join().unwrap());
            assert!(status_codes.iter().all(|code| [401, 503].contains(code)), "{status_codes:?}");
        });
        output
    };
    let key = check_refusals(None, &["keys", "create", "alice"]);
    let send_with_key = || cluster.client.get(cluster.get_url(0) + "/v1/requests").bearer_auth(key.trim()).send();
    wait_until("the key is valid", || send_with_key().is_ok_and(|response| response.status() == 200));
    check_refusals(Some(key.trim()), &["keys", "revoke", "alice"]);

    // After a restart it has no list, and no store answers.
    [1, 3, 5].into_iter().for_each(|rank| send_signal(process_ids[rank], Signal::STOP));
    send_signal(process_ids[0], Signal::KILL);
    wait_until("the node has exited", || !is_running(process_ids[0]));
    wait_until("the node has restarted", || cluster.send_get(0, "/health").is_ok());
    let status_codes =
        ["/v1/requests", "/v1/cluster", "/metrics"].map(|path| cluster.send_get(0, path).unwrap().status());
    [1, 3, 5].into_iter().for_each(|rank| send_signal(process_ids[rank], Signal::CONT));
    assert_eq!(status_codes, [503; 3]);
    wait_until("the node has the keys", || cluster.send_get(0, "/v1/cluster").unwrap().status() == 401);
}

#[test]
fn killed_group_returns_and_saved_requests_survive_changes_of_the_group_count() {
    let mut cluster = TestGroup::start(3, &[]);
    let (body, mut token_ids) = (create_body(1, 20, 20), Vec::new());
    let mut stream = cluster.open_stream(0, &body);
    stream.read_tokens(&mut token_ids, usize::MAX);
    let check_saved_request = |cluster: &TestGroup| {
        let mut resumed_ids = Vec::new();
        cluster.resume_stream(0, &stream.request_id, -1).read_tokens(&mut resumed_ids, usize::MAX);
        assert_eq!(resumed_ids, token_ids);
    };
    cluster.restart(2, &["--groups", "3"]);
    wait_for_all_groups(&cluster);
    check_saved_request(&cluster);
    assert_eq!(cluster.get_cluster_status(0)["store"]["nodes"], json!(["node-1", "node-3", "node-5"]));

    let process_ids = [0, 1].map(|rank| cluster.get_process_id(rank));
    process_ids.into_iter().for_each(|id| send_signal(id, Signal::KILL));
    wait_until("the group has exited", || !process_ids.into_iter().any(is_running));
    wait_for_all_groups(&cluster);
    for name in ["group-1", "group-2"] {
        run_command(&cluster, &["drain", "--group", name]);
    }
    let mut repeated_ids = Vec::new();
    cluster.open_stream(0, &body).read_tokens(&mut repeated_ids, usize::MAX);
    assert_eq!(repeated_ids, token_ids);

    cluster.restart(1, &[]);
    check_saved_request(&cluster);
}

/// The order of events replaces a time limit: without a handover, the epoch ends only when the heartbeats time out.
#[test]
fn paused_leader_of_the_store_is_replaced_before_its_heartbeats_time_out() {
    let options = ["--groups", "2", "--max-missing-nodes", "1", "--link-latency-us", "2000"];
    let cluster = TestGroup::start(3, &options);
    let has_all_nodes = || {
        (0..6).all(|rank| cluster.is_healthy(rank)) && {
            let status = cluster.get_cluster_status(4);
            status["store"]["unreached_nodes"] == json!([]) && status["covered_ranks"] == json!([0, 1, 2, 3, 4, 5])
        }
    };
    wait_until("every node is a covered member", has_all_nodes);
    let mut records = Vec::from_iter((0..4).map(|seed| (create_body(seed, 20, 300), Vec::new())));
    // These nodes have no store.
    let mut streams =
        Vec::from_iter(records.iter().zip([0, 3, 4, 0]).map(|((body, _), rank)| cluster.open_stream(rank, body)));
    streams.iter_mut().zip(&mut records).for_each(|(stream, (_, ids))| stream.read_tokens(ids, 10));
    let name = cluster.get_cluster_status(4)["store"]["leader"].as_str().unwrap().to_owned();
    let process_id = cluster.get_process_id(name["node-".len()..].parse().unwrap());
    let log_length = cluster.read_log().len();
    send_signal(process_id, Signal::STOP);
    streams.iter_mut().zip(&mut records).for_each(|(stream, (_, ids))| stream.read_tokens(ids, usize::MAX));
    let log = cluster.read_log().split_off(log_length);
    send_signal(process_id, Signal::CONT);
    let is_handover =
        |line: &str| line.contains("the store's epoch ended") && line.contains(&format!("from the leader {name}"));
    assert!(log.lines().any(is_handover) && !log.contains(&format!("the relay through {name} timed out")), "{log}");
    cluster.assert_equals_reference(&records);
    wait_until("the node has returned", has_all_nodes);
}

#[test]
fn reduced_group_computes_and_readmits_its_node() {
    let cluster = TestGroup::start(3, &["--groups", "2", "--max-missing-nodes", "1"]);
    let has_all_nodes = || {
        (0..6).all(|rank| cluster.is_healthy(rank)) && {
            let status = cluster.get_cluster_status(4);
            status["store"]["unreached_nodes"] == json!([]) && status["covered_ranks"] == json!([0, 1, 2, 3, 4, 5])
        }
    };
    wait_until("every node is a covered member", has_all_nodes);
    run_command(&cluster, &["drain", "--group", "group-1"]);
    // The node 0 leads its group, and the node 1 holds a store.
    for rank in [0, 1] {
        let (body, mut token_ids) = (create_body(rank as u32, 20, 500), Vec::new());
        let mut stream = cluster.open_stream(3, &body);
        stream.read_tokens(&mut token_ids, 2);
        cluster.kill_node(rank);
        stream.read_tokens(&mut token_ids, usize::MAX);
        cluster.assert_equals_reference(&[(body, token_ids)]);
        wait_until("the node has returned", has_all_nodes);
    }
}

#[test]
fn cancellation_of_one_drain_does_not_end_the_other_when_a_store_node_restarts() {
    let group_options = ["--group", "group-2"];
    for (cancelled_options, expected_states) in [(&group_options[..], [true, false]), (&[], [false, true])] {
        let cluster = start_cluster(&[]);
        run_command(&cluster, &[&["drain"], &group_options[..]].concat());
        run_command(&cluster, &["drain"]);
        run_command(&cluster, &[&["drain", "--cancel"], cancelled_options].concat());
        let process_id = cluster.get_process_id(5);
        send_signal(process_id, Signal::KILL);
        let mut status = Value::Null;
        wait_until("the node has rejoined its group and the store", || {
            status = cluster.send_get(5, "/v1/cluster").and_then(|response| response.json()).unwrap_or_default();
            status["nodes"][5]["pid"] != process_id && status["store"]["unreached_nodes"] == json!([])
        });
        assert_eq!(
            [&status["store"]["is_draining"], &status["groups"][2]["is_draining"]],
            expected_states.map(Value::from).each_ref()
        );
    }
}
