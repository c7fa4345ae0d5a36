//! Restarts and faults of single nodes in a cluster of several groups.

use std::collections::VecDeque;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;

use caldera_cluster::{GroupState, PortReservation};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::site::{TIMEOUT, create_key, get_status_code, get_text, wait_until};
use crate::store_nodes::GroupSite;

pub fn start_cluster(group_count: usize, group_size: usize, store_indexes: &[usize]) -> GroupSite {
    let mut cluster = GroupSite::install(group_count, group_size, store_indexes);
    cluster.start_nodes(&Vec::from_iter(0..group_count * group_size));
    cluster.wait_for_whole_store(0);
    cluster
}

fn read_log(cluster: &GroupSite, index: usize) -> String {
    std::fs::read_to_string(cluster.site.get_path(&format!("ws{index}.log"))).unwrap()
}

#[test]
fn restarted_node_is_healthy_only_once_it_has_rejoined_the_store_and_its_group() {
    let mut cluster = start_cluster(2, 2, &[0, 1, 2]);
    // The second return has a readmission delay, during which the node relays.
    for _ in 0..2 {
        cluster.stop_nodes(&[2]);
        cluster.save_request(0);
        cluster.start_nodes(&[2]);
        wait_until(TIMEOUT, "ws2 is healthy", || cluster.site.is_healthy(2));
        let unreached_nodes = cluster.site.get_status(2).store.unwrap().unreached_nodes;
        assert!(!unreached_nodes.contains(&"ws2".to_owned()), "{unreached_nodes:?}");
    }
    cluster.stop_nodes(&[2, 3]);
    cluster.start_nodes(&[3]);
    wait_until(TIMEOUT, "ws3 relays", || {
        cluster.site.send_get(3, "/v1/requests").is_ok_and(|response| response.status() == 200)
    });
    cluster.save_request(3);
    assert!(!cluster.site.is_healthy(3));
}

#[test]
fn stream_of_a_stopping_group_continues_and_its_store_node_hands_over() {
    let mut cluster = GroupSite::install(3, 1, &[0, 1, 2]);
    cluster.start_nodes(&[0, 1]);
    cluster.site.start_node_with_options(2, " --stop-timeout-s 300");
    cluster.wait_for_whole_store(0);
    get_text(cluster.site.run_on_machine(0, "drain --group group-2"), true);
    let mut stream = cluster.site.open_stream(2, 20, 2000);
    stream.read_tokens(2).unwrap();
    cluster.site.send_signal(2, Signal::TERM);
    cluster.site.finish_stream(stream);
    wait_until(TIMEOUT, "the store's epoch has ended as planned", || {
        read_log(&cluster, 0).contains("ws2 (rank 2) handed over")
    });
    cluster.site.verify_outputs();
}

#[test]
fn drained_store_node_restarts_without_ending_a_stream_and_its_group_then_computes_again() {
    let mut cluster = start_cluster(2, 2, &[0, 1, 2]);
    // That puts the stream on the group of ws2.
    get_text(cluster.site.run_on_machine(0, "drain --group group-0"), true);
    let mut stream = cluster.site.open_stream(0, 20, 3000);
    stream.read_tokens(2).unwrap();
    let text = get_text(cluster.site.run_on_machine(0, "drain --node ws2 --timeout-s 1"), false);
    assert!(text.contains("no other group can compute") || text.contains("the store needs it"), "{text}");
    get_text(cluster.site.run_on_machine(0, "drain --group group-0 --cancel"), true);
    get_text(cluster.site.run_on_machine(0, "drain --node ws2"), true);
    assert!(read_log(&cluster, 2).contains("hands its work over") && !cluster.site.is_healthy(2));
    assert!(cluster.site.get_status(0).groups[1].is_draining);
    let text = get_text(cluster.site.run_on_machine(0, "drain --node ws1 --timeout-s 1"), false);
    assert!(text.contains("the store needs it: ws2 has not rejoined"), "{text}");
    get_text(cluster.site.run_on_machine(0, "drain --node ws1 --cancel"), true);

    cluster.stop_nodes(&[2]);
    cluster.site.finish_stream(stream);
    cluster.start_nodes(&[2]);
    cluster.wait_for_whole_store(0);
    wait_until(TIMEOUT, "both groups take requests", || {
        cluster.site.get_status(0).groups.iter().all(|group| group.is_computing && !group.is_draining)
    });
    cluster.site.verify_outputs();
}

#[test]
fn node_of_a_group_with_standby_copies_drains_alone_unless_it_holds_the_only_store() {
    let mut cluster = GroupSite::install(2, 3, &[0]);
    (0..6).for_each(|index| cluster.site.edit_config(index, |config| config.settings.max_missing_nodes = Some(1)));
    cluster.start_nodes(&Vec::from_iter(0..6));
    cluster.site.wait_until_serving();
    assert!(get_text(cluster.site.run_on_machine(0, "drain --node ws0"), false).contains("it holds the only store"));
    wait_until(TIMEOUT, "ws4 can be lost", || cluster.site.get_status(4).covered_ranks.contains(&4));
    get_text(cluster.site.run_on_machine(0, "drain --node ws4"), true);
    assert!(!cluster.site.is_healthy(4));
    wait_until(TIMEOUT, "its group computes without it", || {
        cluster.site.get_status(0).groups.iter().all(|group| group.is_computing && !group.is_draining)
    });
    get_text(cluster.site.run_on_machine(0, "drain --node ws4 --cancel"), true);
    wait_until(TIMEOUT, "ws4 has rejoined", || cluster.site.is_healthy(4));
}

#[test]
fn deletion_names_a_member_without_a_store_that_has_just_frozen() {
    let cluster = start_cluster(2, 2, &[0]);
    let url = cluster.site.get_url(0, &cluster.save_request(0));
    cluster.site.send_signal(3, Signal::STOP);
    let reply: Value = cluster.site.http.delete(url).send().unwrap().json().unwrap();
    assert!(reply["absent_nodes"].as_array().unwrap().contains(&json!("ws3")), "{reply}");
}

/// Returns two groups of two nodes. Only ws3 cannot reach the store, while the returned port is reserved.
fn start_with_a_cut_store_connection() -> (GroupSite, PortReservation) {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    let closed_port = PortReservation::new(0).unwrap();
    cluster.site.edit_config(3, |config| {
        config.nodes[0].store_dial = Some(SocketAddr::new(config.nodes[0].control.ip(), closed_port.port));
    });
    cluster.start_nodes(&[0, 1, 2, 3]);
    wait_until(TIMEOUT, "all but ws3 serve", || (0..3).all(|index| cluster.site.is_healthy(index)));
    wait_until(TIMEOUT, "the others have reported their connections", || {
        cluster.site.get_status(0).nodes[..3].iter().all(|node| node.is_connected_to_store == Some(true))
    });
    (cluster, closed_port)
}

/// ws2 could forward the store traffic of ws3.
#[test]
#[should_panic(expected = "the listing gets 503")]
fn known_issue_node_serves_beside_one_cut_store_connection() {
    let (cluster, _closed_port) = start_with_a_cut_store_connection();
    let status_codes = [2, 3].map(|index| cluster.site.send_get(index, "/v1/requests").unwrap().status().as_u16());
    assert_eq!(status_codes[0], 200);
    assert_eq!(status_codes[1], 200, "the listing gets {}", status_codes[1]);
}

#[test]
fn doctor_names_a_node_that_cannot_reach_the_store() {
    let (cluster, _closed_port) = start_with_a_cut_store_connection();
    for index in [0, 3] {
        let text = get_text(cluster.site.run_on_machine(index, "doctor"), false);
        assert!(text.lines().any(|line| line.contains("ws3") && line.contains("it cannot reach the store")), "{text}");
        assert!(text.contains("store: it serves with all its nodes") && !text.contains("no session"), "{text}");
    }
}

#[test]
fn second_process_of_a_node_is_refused() {
    let mut cluster = start_cluster(2, 1, &[0]);
    let first_process = cluster.site.processes[1].take();
    let ports = [(); 2].map(|()| PortReservation::new(0).unwrap());
    cluster.site.edit_config(1, |config| {
        let node = &mut config.nodes[1];
        node.control.set_port(ports[0].port);
        node.api.set_port(ports[1].port);
        node.settings.data_directory = Some(cluster.site.get_path("second"));
    });
    cluster.site.processes.push(first_process);
    cluster.start_nodes(&[1]);
    wait_until(TIMEOUT, "the second process is refused", || {
        read_log(&cluster, 1).contains("another process named ws1")
    });
    assert!(cluster.site.is_healthy(1) && !read_log(&cluster, 1).contains("the session with the store's leader ended"));
}

/// Forwards connections to `target` until the receiver is dropped. It gets the dialer's end of each.
fn start_proxy(target: SocketAddr) -> (SocketAddr, mpsc::Receiver<TcpStream>) {
    start_delayed_proxy(target, std::time::Duration::ZERO)
}

/// Like `start_proxy`, with `delay` before the first bytes of each connection.
fn start_delayed_proxy(target: SocketAddr, delay: std::time::Duration) -> (SocketAddr, mpsc::Receiver<TcpStream>) {
    let (listener, (sender, receiver)) = (TcpListener::bind((target.ip(), 0)).unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for dialer in listener.incoming().flatten() {
            let Ok(acceptor) = TcpStream::connect(target) else { continue };
            let Ok(()) = sender.send(dialer.try_clone().unwrap()) else { return };
            for pair in [[&dialer, &acceptor], [&acceptor, &dialer]] {
                let [mut reader, mut writer] = pair.map(|stream| stream.try_clone().unwrap());
                std::thread::spawn(move || {
                    std::thread::sleep(delay);
                    drop((std::io::copy(&mut reader, &mut writer), writer.shutdown(Shutdown::Both)))
                });
            }
        }
    });
    (address, receiver)
}

#[test]
fn stream_ends_on_a_node_that_is_cut_off_from_the_store_while_its_peer_is_not() {
    assert_stream_ends_after_cut_from_store(&[3]);
}

#[test]
fn stream_ends_on_a_node_whose_whole_group_is_cut_off_from_the_store() {
    assert_stream_ends_after_cut_from_store(&[2, 3]);
}

#[test]
fn node_stays_healthy_while_only_the_leader_of_its_group_is_cut_off_from_the_store() {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    let (proxy_address, connections) = start_proxy(cluster.site.load_config(0).nodes[0].store.unwrap());
    cluster.site.edit_config(2, |config| config.nodes[0].store_dial = Some(proxy_address));
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.site.wait_until_serving();
    cut_proxy(connections);
    wait_until(TIMEOUT, "ws3 is healthy, and group-1 has an epoch and no session", || {
        let status = cluster.site.get_status(3);
        !status.groups[1].is_computing && status.state == GroupState::Serving && cluster.site.is_healthy(3)
    });
}

/// Takes the receiver of `start_proxy`.
fn cut_proxy(connections: mpsc::Receiver<TcpStream>) {
    let dialers = Vec::from_iter(connections.try_iter());
    drop(connections);
    dialers.iter().for_each(|dialer| _ = dialer.shutdown(Shutdown::Both));
}

/// The stream is on ws3, which must be among `cut_indexes`.
fn assert_stream_ends_after_cut_from_store(cut_indexes: &[usize]) {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    let (proxy_address, connections) = start_proxy(cluster.site.load_config(0).nodes[0].store.unwrap());
    for &index in cut_indexes {
        cluster.site.edit_config(index, |config| config.nodes[0].store_dial = Some(proxy_address));
    }
    // The stream would take minutes.
    (0..4).for_each(|index| cluster.site.edit_config(index, |config| config.settings.link_latency_us = Some(5000.0)));
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.site.wait_until_serving();
    let mut stream = cluster.site.open_stream(3, 5, 2000);
    stream.read_tokens(2).unwrap();
    cut_proxy(connections);
    let cut_at = std::time::Instant::now();
    assert_eq!(stream.read_tokens(2000).unwrap_err()["code"], "group_unavailable");
    // The default `outage_grace_s` of 300 ends the stream with the same error.
    assert!(cut_at.elapsed() < 2 * TIMEOUT, "{:?}", cut_at.elapsed());
}

#[test]
fn group_forms_without_an_absent_node_after_two_others_have_restarted() {
    let mut cluster = GroupSite::install(2, 4, &[0]);
    get_text(cluster.site.run_command("init --output site --max-missing-nodes 1"), true);
    cluster.start_nodes(&[0, 4, 5, 6, 7]);
    let wait_for_members = |cluster: &GroupSite, absent_ranks: &[usize]| {
        wait_until(TIMEOUT, "group-1 serves", || {
            let status = cluster.site.send_get(6, "/v1/cluster").and_then(|response| response.json::<Value>());
            status.is_ok_and(|status| {
                status["groups"][1]["is_computing"] == true && status["excluded_ranks"] == json!(absent_ranks)
            })
        });
    };
    wait_for_members(&cluster, &[]);
    cluster.stop_nodes(&[7]);
    wait_for_members(&cluster, &[7]);
    cluster.stop_nodes(&[4, 5]);
    cluster.start_nodes(&[4, 5]);
    wait_for_members(&cluster, &[7]);
}

#[test]
fn commands_work_while_the_first_store_node_is_excluded_and_with_a_file_that_lacks_a_group() {
    let mut cluster = start_cluster(4, 1, &[0, 1, 2]);
    cluster.stop_nodes(&[0]);
    cluster.site.edit_config(0, |config| config.nodes[0].settings.work_share = Some(2));
    cluster.start_nodes(&[0]);
    wait_until(TIMEOUT, "the store refuses ws0", || read_log(&cluster, 0).contains("the cluster file differs"));
    let path = cluster.save_request(3);
    assert!(get_text(cluster.site.run_on_machine(3, "requests list"), true).contains(path.rsplit('/').next().unwrap()));
    cluster.site.edit_config(1, |config| _ = config.nodes.pop());
    assert!(get_text(cluster.site.run_on_machine(1, "status"), true).contains("none of its nodes answers"));
}

#[test]
fn time_without_a_computing_group_is_an_outage() {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    (0..4).for_each(|index| cluster.site.edit_config(index, |config| config.settings.link_latency_us = Some(5000.0)));
    cluster.start_nodes(&[0, 1]);
    cluster.site.wait_until_serving();
    let request = cluster.site.http.post(cluster.site.get_url(0, "/v1/completions"));
    let request = request.json(&json!({"prompt": [5], "max_tokens": 100, "ignore_eos": true}));
    let call = std::thread::spawn(|| request.send().unwrap().json::<Value>().unwrap());
    // A listing can show a request before its acknowledgement, for which a read waits.
    wait_until(TIMEOUT, "the request is acknowledged", || {
        let listing: Value = cluster.site.send_get(0, "/v1/requests").unwrap().json().unwrap();
        let read_request = |id| cluster.site.send_get(0, &format!("/v1/requests/{id}")).unwrap().status() == 200;
        listing["data"][0]["id"].as_str().is_some_and(read_request)
    });
    cluster.stop_nodes(&[1]);
    wait_until(TIMEOUT, "no group computes", || !cluster.site.get_status(0).groups[0].is_computing);
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.start_nodes(&[1]);
    let reply = call.join().unwrap();
    assert!(reply["timings"]["outage_ms"].as_u64() >= Some(1000), "{reply}");
}

#[test]
fn only_store_node_finishes_its_stream_after_sigterm() {
    for group_size in [1, 2] {
        let mut cluster = GroupSite::install(2, group_size, &[0]);
        cluster.site.start_node_with_options(0, " --stop-timeout-s 300");
        cluster.start_nodes(&Vec::from_iter(1..2 * group_size));
        cluster.site.wait_until_serving();
        let mut stream = cluster.site.open_stream(0, 20, 2000);
        stream.read_tokens(2).unwrap();
        cluster.site.send_signal(0, Signal::TERM);
        cluster.site.finish_stream(stream);
    }
}

#[test]
fn only_store_node_does_not_finish_its_stream_if_all_nodes_are_stopping() {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    for index in 0..4 {
        // A stream would take minutes.
        cluster.site.edit_config(index, |config| config.settings.link_latency_us = Some(5000.0));
        cluster.site.start_node_with_options(index, " --stop-timeout-s 300");
    }
    cluster.site.wait_until_serving();
    let mut streams = [0, 1, 2, 3].map(|index| cluster.site.open_stream(index, 5, 4000));
    streams.iter_mut().for_each(|stream| stream.read_tokens(2).unwrap());
    (0..4).for_each(|index| cluster.site.send_signal(index, Signal::TERM));
    wait_until(TIMEOUT, "all nodes have exited", || {
        cluster.site.processes.iter_mut().flatten().all(|process| process.try_wait().unwrap().is_some())
    });
}

#[test]
fn other_nodes_stay_healthy_while_a_store_node_hands_over() {
    let mut cluster = GroupSite::install(4, 1, &[0, 1, 2]);
    cluster.site.start_node_with_options(0, " --stop-timeout-s 300");
    cluster.start_nodes(&[1, 2, 3]);
    cluster.wait_for_whole_store(3);
    let site = &cluster.site;
    std::thread::scope(|scope| {
        let handover = scope.spawn(|| {
            site.send_signal(0, Signal::TERM);
            wait_until(TIMEOUT, "the store serves without ws0", || {
                (1..4).all(|index| site.get_status(index).store.unwrap().unreached_nodes == ["ws0"])
            });
        });
        for index in (1..4).cycle().take_while(|_| !handover.is_finished()) {
            assert!(site.is_healthy(index), "ws{index} is not healthy");
        }
    });
}

#[test]
fn revoked_key_gets_no_further_tokens_from_a_node_whose_key_queries_fail() {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    let (proxy_address, connections) = start_proxy(cluster.site.load_config(0).nodes[0].store.unwrap());
    cluster.site.edit_config(3, |config| config.nodes[0].store_dial = Some(proxy_address));
    // The stream would take minutes.
    (0..4).for_each(|index| cluster.site.edit_config(index, |config| config.settings.link_latency_us = Some(5000.0)));
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.site.wait_until_serving();
    // With a second key, the revocation cancels no request.
    let (site, key) = (&cluster.site, create_key(&cluster.site, 0, "alice"));
    let old_key: Value = serde_json::from_slice(&site.run_on_machine(0, "keys list --json").stdout).unwrap();
    create_key(site, 0, "alice");
    let wait_for_relay = || wait_until(TIMEOUT, "ws3 relays", || get_status_code(site, 3, "/v1/requests", &key) == 200);
    // ws3 has two connections, and replaces each that is cut. Only a new relay is logged.
    let count_relays = || read_log(&cluster, 3).matches("relays its calls through").count();
    let mut dialers = VecDeque::new();
    wait_until(TIMEOUT, "the latest connection carries the key queries", || {
        wait_for_relay();
        dialers.extend(connections.try_iter());
        let relay_count = count_relays();
        let _ = dialers.pop_front().unwrap().shutdown(Shutdown::Both);
        if dialers.len() > 1 {
            return false;
        }
        dialers.push_back(connections.recv_timeout(TIMEOUT).unwrap());
        wait_for_relay();
        count_relays() == relay_count
    });
    let send_body =
        |body: &Value| site.http.post(site.get_url(3, "/v1/completions")).bearer_auth(&key).json(body).send().unwrap();
    let mut stream = site.submit_stream(5, 4000, send_body);
    stream.read_tokens(2).unwrap();
    cut_proxy(connections);
    let _ = dialers.pop_back().unwrap().shutdown(Shutdown::Both);
    get_text(site.run_on_machine(0, &format!("keys revoke {}", old_key["id"].as_str().unwrap())), true);
    let start = std::time::Instant::now();
    while stream.read_tokens(stream.token_ids.len() + 1).is_ok() {
        assert!(start.elapsed() < TIMEOUT, "the stream of the revoked key continues");
    }
}

#[test]
fn node_without_a_store_holds_its_calls_while_a_store_node_hands_over() {
    let mut cluster = GroupSite::install(4, 1, &[0, 1, 2]);
    cluster.site.start_node_with_options(0, " --stop-timeout-s 300");
    cluster.start_nodes(&[1, 2, 3]);
    cluster.wait_for_whole_store(3);
    let site = &cluster.site;
    let has_handed_over = || {
        let store = site.get_status(1).store.unwrap();
        store.absent_nodes == ["ws0"] && store.unreached_nodes == ["ws0"]
    };
    // Several clients, so that a call is in flight when the epoch ends.
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                wait_until(TIMEOUT, "the store serves without ws0", || {
                    assert_eq!(site.send_completion(3, &json!({"prompt": [5], "max_tokens": 1})).status(), 200);
                    has_handed_over()
                })
            });
        }
        cluster.save_request(1);
        site.send_signal(0, Signal::TERM);
    });
}

#[test]
fn stream_outlasts_an_outage_of_the_store_that_exceeds_the_exclusion_timeout() {
    let mut cluster = GroupSite::install(3, 1, &[0]);
    cluster.start_nodes(&[0, 1, 2]);
    cluster.site.wait_until_serving();
    let mut stream = cluster.site.open_stream(2, 5, 2000);
    cluster.site.stop_node(0, Signal::KILL);
    std::thread::sleep(std::time::Duration::from_secs(13));
    cluster.start_nodes(&[0]);
    stream.read_tokens(2000).unwrap();
}

#[test]
fn drain_succeeds_while_the_store_is_about_to_serve_without_its_absent_nodes() {
    let mut cluster = start_cluster(5, 1, &[0, 1, 2, 3, 4]);
    cluster.stop_nodes(&[0, 1, 2, 3, 4]);
    // Restarted nodes wait 10 s for an absent one.
    cluster.start_nodes(&[0, 1, 2, 3]);
    wait_until(TIMEOUT, "four nodes listen", || (0..4).all(|index| cluster.site.send_get(index, "/health").is_ok()));
    assert!(get_text(cluster.site.run_on_machine(0, "drain"), true).contains("ws4 did not get this command"));
    cluster.site.stop_node(3, Signal::KILL);
    assert!(get_text(cluster.site.run_on_machine(0, "drain --cancel"), true).contains("ws3 did not get this command"));
    cluster.save_request(0);
}

#[test]
fn status_names_the_straggler_of_another_group() {
    let mut cluster = GroupSite::install(2, 2, &[0]);
    std::fs::remove_file(cluster.site.get_path("model.gguf")).unwrap();
    get_text(cluster.site.run_command("generate-model model.gguf --shape narrow-96"), true);
    cluster.site.edit_config(3, |config| config.settings.kernels = Some("portable".to_owned()));
    cluster.start_nodes(&[0, 2, 3]);
    wait_until(TIMEOUT, "group-1 computes", || cluster.site.is_healthy(2));
    let _stream = cluster.site.open_stream(2, 1, 1000);
    wait_until(TIMEOUT, "ws3 is the straggler", || cluster.site.get_status(0).groups[1].straggler_rank == Some(3));
    // Other programs can delay ws2 too, which clears the verdict for some seconds.
    wait_until(TIMEOUT, "`caldera status` names ws3", || {
        let text = get_text(cluster.site.run_on_machine(0, "status"), true);
        text.lines().any(|line| line.contains("ws3") && line.contains("straggler"))
    });
}

#[test]
fn context_limit_keeps_the_capacity_of_a_group_that_has_stopped_with_its_store_node() {
    let mut cluster = GroupSite::install(3, 1, &[0, 1, 2]);
    for index in [0, 1] {
        let kv_memory = serde_json::from_value(json!("1MiB")).unwrap();
        cluster.site.edit_config(index, |config| config.nodes[index].settings.kv_memory = Some(kv_memory));
    }
    cluster.start_nodes(&[0, 1, 2]);
    cluster.wait_for_whole_store(1);
    let get_capacity = |cluster: &GroupSite| cluster.site.get_status(1).find_kv_token_capacity();
    wait_until(TIMEOUT, "every group computes", || {
        cluster.site.get_status(1).groups.iter().all(|group| group.is_computing)
    });
    let capacity = get_capacity(&cluster);
    cluster.site.stop_node(2, Signal::KILL);
    wait_until(TIMEOUT, "the store serves without ws2", || {
        cluster.site.get_status(1).store.unwrap().unreached_nodes == ["ws2"]
    });
    assert_eq!(get_capacity(&cluster), capacity);
}

#[test]
fn node_without_a_store_relays_through_the_leader_even_if_a_follower_answers_first() {
    let mut cluster = GroupSite::install(4, 1, &[0, 1, 2]);
    let proxies = [(0, 40), (1, 0), (2, 0)].map(|(index, delay_ms)| {
        let target = cluster.site.load_config(0).nodes[index].store.unwrap();
        let (address, connections) = start_delayed_proxy(target, std::time::Duration::from_millis(delay_ms));
        cluster.site.edit_config(3, |config| config.nodes[index].store_dial = Some(address));
        connections
    });
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.wait_for_whole_store(3);
    let list_relays = || {
        let log = read_log(&cluster, 3);
        Vec::from_iter(log.split("relays its calls through ").skip(1).map(|text| text[..3].to_owned()))
    };
    // On a busy machine, any node can miss an attempt.
    wait_until(TIMEOUT, "ws3 relays through ws0 five times in a row", || {
        let relay_count = list_relays().len();
        proxies.iter().flat_map(mpsc::Receiver::try_iter).for_each(|dialer| _ = dialer.shutdown(Shutdown::Both));
        wait_until(TIMEOUT, "ws3 has a new relay", || list_relays().len() > relay_count);
        list_relays().rchunks_exact(5).next().is_some_and(|names| names.iter().all(|name| name == "ws0"))
    });
}
