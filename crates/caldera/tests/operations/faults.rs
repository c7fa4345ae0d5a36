use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use caldera_cluster::NodeState;
use rustix::process::Signal;
use serde_json::json;

use crate::site::*;

/// Slows the tiny model to at most 200 tokens/s, so that a fault arrives in the middle of a stream.
pub const SLOW_LINKS: &str = "link_latency_us = 1000";

#[test]
fn twenty_restarts_need_no_other_restart_and_change_no_token() {
    let mut site = Site::start(8, "mesh", SLOW_LINKS);
    for round in 0..20 {
        let killed_rank = round % 8;
        let (mut own_stream, mut other_stream) =
            (site.open_stream(killed_rank, 70, 40), site.open_stream((killed_rank + 3) % 8, 5, 40));
        own_stream.read_tokens(3).unwrap();
        other_stream.read_tokens(1).unwrap();
        site.stop_node(killed_rank, Signal::KILL);
        site.start_node(killed_rank);
        site.wait_until_serving();
        site.resume_stream((killed_rank + round) % 8, &mut own_stream);
        site.finish_stream(own_stream);
        site.finish_stream(other_stream);
        let pids: Vec<_> = site.get_status(0).nodes.iter().map(|node| node.pid.unwrap()).collect();
        assert_eq!(pids, (0..8).map(|index| site.get_pid(index)).collect::<Vec<_>>());
    }
    site.verify_outputs();
}

#[test]
fn frozen_rank_is_named_within_two_seconds_and_rejoins_unaided() {
    let mut site = Site::start(3, "mesh", SLOW_LINKS);
    let get_metrics = |site: &Site| site.send_get(0, "/metrics").unwrap().text().unwrap();
    assert!(get_metrics(&site).contains("caldera_group_serving 1"));
    site.send_signal(2, Signal::STOP);
    site.wait_for_problem(0, HALT_TIMEOUT, "missing: ws2 (rank 2)");
    assert!(!site.is_healthy(0) && !site.is_healthy(1));
    assert!(get_metrics(&site).contains("caldera_group_serving 0"));
    let refusal = site.send_completion(1, &json!({"prompt": [5], "max_tokens": 1}));
    assert!(refusal.status() == 503 && refusal.headers().contains_key("retry-after"));
    site.send_signal(2, Signal::CONT);
    site.wait_until_serving();

    let mut stream = site.open_stream(1, 10, 300);
    stream.read_tokens(5).unwrap();
    let epoch = site.get_status(1).epoch;
    for (pause, is_same_epoch) in [(Duration::from_millis(200), true), (Duration::from_secs(3), false)] {
        site.send_signal(0, Signal::STOP);
        std::thread::sleep(pause);
        site.send_signal(0, Signal::CONT);
        stream.read_tokens(stream.token_ids.len() + 60).unwrap();
        assert_eq!(site.get_status(1).epoch == epoch, is_same_epoch);
    }
    site.finish_stream(stream);
    site.verify_outputs();
}

/// Forwards to `target`. When the returned counter increases, each open data connection that has carried more bytes
/// than a handshake discards all further bytes toward `target`. The heartbeat connection, which precedes its data
/// connections and also carries large probes, is never cut.
fn start_data_cutting_proxy(target: SocketAddr) -> (SocketAddr, Arc<AtomicUsize>) {
    let (listener, cut_count) = (TcpListener::bind((target.ip(), 0)).unwrap(), Arc::new(AtomicUsize::new(0)));
    let result = (listener.local_addr().unwrap(), Arc::clone(&cut_count));
    let forward_bytes = |mut source: TcpStream, mut sink: TcpStream, cut_count: Arc<AtomicUsize>| {
        let (first_cut_count, mut total_byte_count, mut buffer) = (cut_count.load(Ordering::Relaxed), 0, [0; 1 << 16]);
        sink.set_nodelay(true).unwrap();
        std::thread::spawn(move || {
            while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
                total_byte_count += byte_count;
                let is_cut = total_byte_count > 20_000 && cut_count.load(Ordering::Relaxed) != first_cut_count;
                if !is_cut && sink.write_all(&buffer[..byte_count]).is_err() {
                    break;
                }
            }
            let _ = sink.shutdown(std::net::Shutdown::Both);
        })
    };
    std::thread::spawn(move || {
        let mut heartbeat_thread: Option<JoinHandle<()>> = None;
        for dialer in listener.incoming().flatten() {
            let Ok(acceptor) = TcpStream::connect(target) else { continue };
            let (source, sink) = (dialer.try_clone().unwrap(), acceptor.try_clone().unwrap());
            if heartbeat_thread.as_ref().is_none_or(JoinHandle::is_finished) {
                heartbeat_thread = Some(forward_bytes(source, sink, Arc::default()));
            } else {
                forward_bytes(source, sink, Arc::clone(&cut_count));
            }
            forward_bytes(acceptor, dialer, Arc::default());
        }
    });
    result
}

#[test]
fn lost_frames_end_the_epoch_although_all_heartbeats_arrive() {
    let mut site = Site::install(2, "mesh", SLOW_LINKS);
    let (proxy_address, cut_count) = start_data_cutting_proxy(site.load_config(1).cables[0].a.address);
    site.edit_config(1, |config| config.cables[0].a.dial = Some(proxy_address));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let mut stream = site.open_stream(1, 100, 600);
    for round in 1..=2 {
        // A cut affects only open connections, and buffered tokens do not show that the next epoch has begun.
        site.wait_until_serving();
        stream.read_tokens(stream.token_ids.len() + 100).unwrap();
        cut_count.fetch_add(1, Ordering::Relaxed);
        wait_until(HALT_TIMEOUT, "both nodes halt", || {
            (0..2).all(|index| site.get_status(index).ended_epoch_count == round)
        });
        let reason = site.get_status(0).last_epoch_end.unwrap().reason;
        assert_eq!(reason, "ws0 (rank 0) did not receive a frame that ws1 (rank 1) sent");
        wait_until(TIMEOUT, "ws0 counts the failure", || site.get_status(0).failed_epoch_count >= round);
    }
    site.finish_stream(stream);
    site.verify_outputs();
}

#[test]
fn long_prefill_is_busy_and_not_dead() {
    let mut site = Site::start(2, "mesh", "kernels = \"portable\"");
    let stream = site.open_stream(0, 6000, 1);
    let is_running =
        |site: &Site| site.get_status(0).scheduler.is_none_or(|scheduler| scheduler.generated_token_total == 0);
    wait_until(4 * TIMEOUT, "the prefill ends", || {
        for path in ["/health", "/metrics", "/v1/models"] {
            let response = site.http.get(site.get_url(1, path)).timeout(Duration::from_secs(1)).send();
            assert_eq!(response.unwrap().status(), 200, "{path}");
        }
        !is_running(&site)
    });
    site.finish_stream(stream);
    assert!(site.get_status(1).nodes.iter().all(|node| node.state == NodeState::Serving));
    assert_eq!(site.get_status(1).ended_epoch_count, 0);
}

/// Returns the CPU time of all live threads.
fn get_cpu_time(pid: u32) -> Duration {
    let read_thread = |entry: std::io::Result<std::fs::DirEntry>| {
        std::fs::read_to_string(entry.ok()?.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    Duration::from_nanos(std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().filter_map(read_thread).sum())
}

/// Returns the wake-ups of the live threads with one of `names`. Unlike CPU time, they do not rise with the machine's load.
fn count_wakeups(pid: u32, names: &[&str]) -> u64 {
    let read_thread = |entry: std::io::Result<std::fs::DirEntry>| {
        let status = std::fs::read_to_string(entry.ok()?.path().join("status")).ok()?;
        let get_field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
        names.contains(&get_field("Name:")).then(|| get_field("voluntary_ctxt_switches:").parse::<u64>().unwrap())
    };
    let counts = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().filter_map(read_thread);
    counts.reduce(|sum, count| sum + count).expect("a thread has one of the names")
}

fn wait_for_wakeup_rate(pid: u32, names: &[&str], limit_per_s: u64) {
    wait_until(TIMEOUT, &format!("the threads {names:?} wake under {limit_per_s} times per second"), || {
        let previous_count = count_wakeups(pid, names);
        std::thread::sleep(Duration::from_secs(3));
        count_wakeups(pid, names) - previous_count < 3 * limit_per_s
    });
}

#[test]
fn idle_leader_polls_neither_for_steps_nor_for_revocations() {
    let mut site = Site::start(3, "mesh", "");
    let stream = site.open_stream(0, 5, 5);
    site.finish_stream(stream);
    wait_for_wakeup_rate(site.get_pid(0), &["epochs", "api-keys"], 8);
}

#[test]
fn node_without_a_group_wakes_its_epoch_loop_under_30_times_per_second() {
    let mut site = Site::start(2, "mesh", "");
    site.stop_node(1, Signal::KILL);
    wait_for_wakeup_rate(site.get_pid(0), &["epochs"], 30);
}

#[test]
fn idle_nodes_use_under_two_percent_of_a_core_with_or_without_a_group() {
    let mut site = Site::start(4, "mesh", "");
    let assert_idle = |site: &Site| {
        std::thread::sleep(Duration::from_secs(1));
        let (start, before) = (Instant::now(), [0, 3].map(|index| get_cpu_time(site.get_pid(index))));
        std::thread::sleep(Duration::from_secs(4));
        for (index, before) in [0, 3].into_iter().zip(before) {
            let used = get_cpu_time(site.get_pid(index)).saturating_sub(before);
            assert!(used < start.elapsed() / 50, "ws{index} used {used:?} in {:?}", start.elapsed());
        }
    };
    assert_idle(&site);
    assert_eq!(site.get_status(0).ended_epoch_count, 0);
    let stream = site.open_stream(3, 5, 5);
    site.finish_stream(stream);
    site.stop_node(1, Signal::KILL);
    assert_idle(&site);
    assert!(site.stop_node(0, Signal::TERM) && site.stop_node(3, Signal::TERM));
}

/// Returns (local address, remote address) of each IPv4 TCP socket of a process. A listener's remote port is 0.
fn list_tcp_sockets(pid: u32) -> Vec<(SocketAddr, SocketAddr)> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let targets: BTreeSet<_> = descriptors.filter_map(|entry| std::fs::read_link(entry.ok()?.path()).ok()).collect();
    let list_rows = |table: &str| {
        let text = std::fs::read_to_string(format!("/proc/{pid}/net/{table}")).unwrap_or_default();
        let rows = text.lines().skip(1).map(|line| line.split_whitespace().map(str::to_owned).collect::<Vec<_>>());
        rows.filter(|row| targets.contains(std::path::Path::new(&format!("socket:[{}]", row[9])))).collect::<Vec<_>>()
    };
    assert!(["tcp6", "udp", "udp6"].iter().all(|table| list_rows(table).is_empty()));
    let parse_address = |text: &str| {
        let (ip, port) = text.split_once(':').unwrap();
        SocketAddr::from((
            Ipv4Addr::from(u32::from_str_radix(ip, 16).unwrap().to_ne_bytes()),
            u16::from_str_radix(port, 16).unwrap(),
        ))
    };
    list_rows("tcp").iter().map(|row| (parse_address(&row[1]), parse_address(&row[2]))).collect()
}

#[test]
fn node_uses_only_configured_addresses_and_drops_unauthenticated_connections() {
    let mut site = Site::start(3, "ring", SLOW_LINKS);
    let config = site.load_config(1);
    let mut stream = site.open_stream(1, 10, 400);
    stream.read_tokens(1).unwrap();
    let listeners: BTreeSet<_> = config.list_listen_addresses(1).into_iter().chain([config.nodes[1].api]).collect();
    let dialed = BTreeSet::from([config.nodes[0].control, config.find_cable(1, 0).unwrap().1.address]);
    // A read of the table skips rows if other processes close sockets meanwhile.
    wait_until(TIMEOUT, "the table has all configured sockets", || {
        let sockets = list_tcp_sockets(site.get_pid(1));
        let actual_listeners: BTreeSet<_> =
            sockets.iter().filter(|(_, remote)| remote.port() == 0).map(|(local, _)| *local).collect();
        let actual_dialed: BTreeSet<_> =
            sockets.iter().filter(|(local, _)| !listeners.contains(local)).map(|(_, remote)| *remote).collect();
        assert!(actual_listeners.is_subset(&listeners) && actual_dialed.is_subset(&dialed), "{sockets:?}");
        actual_listeners == listeners && actual_dialed == dialed
    });

    let payloads: [&[u8]; 4] = [b"", b"GET / HTTP/1.1\r\n\r\n", &[0xff; 4096], &[0x16, 3, 1, 0xff, 0xff]];
    let mut connections = Vec::new();
    for address in config.list_listen_addresses(1) {
        for payload in payloads {
            let mut connection = TcpStream::connect(address).unwrap();
            connection.write_all(payload).unwrap();
            connection.set_read_timeout(Some(TIMEOUT)).unwrap();
            connections.push(connection);
        }
    }
    site.finish_stream(stream);
    for mut connection in connections {
        let mut answer = Vec::new();
        let error_kind = connection.read_to_end(&mut answer).err().map(|error| error.kind());
        assert!(matches!(error_kind, None | Some(std::io::ErrorKind::ConnectionReset)), "{error_kind:?}");
        assert!(answer.len() <= 7, "the answer is longer than a TLS alert");
    }
    assert_eq!(site.get_status(1).ended_epoch_count, 0);
    site.verify_outputs();
}
