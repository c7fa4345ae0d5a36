use std::sync::atomic::Ordering;
use std::time::Duration;

use caldera_cluster::formation::EndCause;
use caldera_cluster::network::DrainCommand;
use caldera_cluster::network::operator::OperatorClient;
use caldera_cluster::{GroupState, LinkState, NodeState};

use crate::group::*;
use crate::proxy::Proxy;

#[tokio::test]
async fn reverse_start_order_forms_and_status_names_what_is_awaited() {
    let (config, _directory) = create_config(3);
    let last = TestNode::start(&config, 2).await;
    assert_eq!(last.get_status().missing_ranks, [0, 1]);
    assert_eq!(last.get_problem(), "missing: node-0 (rank 0), node-1 (rank 1)");
    let middle = TestNode::start(&config, 1).await;
    let first = TestNode::start_loading(&config, 0, load_credentials(&config, 0)).await;
    wait_until(TIMEOUT, "rank 0 is loading", || last.get_problem() == "loading: node-0 (rank 0)").await;
    tokio::time::sleep(HALT_TIMEOUT).await;
    assert_eq!(last.get_status().nodes[0].state, NodeState::Loading);
    let nodes = [first.finish_loading("aaaa"), middle, last];
    wait_until_serving(&nodes).await;
    assert!(nodes.iter().all(|node| node.get_status().ended_epoch_count == 0));
}

#[tokio::test]
async fn single_node_forms_alone() {
    let (config, _directory) = create_config(1);
    assert_eq!(start_group(&config).await[0].get_status().epoch, Some(1));
}

#[tokio::test]
async fn each_restart_gives_a_higher_counter_and_fresh_keys() {
    let (config, _directory) = create_config(4);
    let mut nodes = start_group(&config).await;
    let mut keys = Vec::new();
    for round in 0..12 {
        let (rank, previous_epoch) = (round % 4, nodes[0].get_status().epoch);
        nodes[rank].membership.shutdown().await;
        let survivor = &nodes[(rank + 1) % 4];
        wait_until(HALT_TIMEOUT, "the node is missing", || survivor.get_status().missing_ranks == [rank]).await;
        assert_eq!(
            survivor.get_status().last_epoch_end.unwrap().reason,
            format!("node-{rank} (rank {rank}) shut down")
        );
        nodes[rank] = TestNode::start(&config, rank).await;
        wait_until_serving(&nodes).await;
        assert!(nodes[0].get_status().epoch > previous_epoch);
        let key = nodes[0].rank.0.lock().unwrap().links[0].send_key;
        assert!(!keys.contains(&key));
        keys.push(key);
    }
}

#[tokio::test]
async fn messages_arrive_whole_and_in_order_and_never_cross_epochs() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    let old_epoch_id = nodes[0].get_epoch_id();
    nodes[0].membership.end_epoch(old_epoch_id, EndCause::Shutdown);
    wait_until_halted(&nodes).await;
    wait_until_serving(&nodes).await;
    assert!(!nodes[0].membership.has_lease(old_epoch_id));
    nodes[0].membership.send_message(old_epoch_id, 1, b"stale".to_vec());
    let create_message = |byte_count: usize| (0, (0..byte_count).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    let expected: Vec<_> = [0, 1, 65_536, 65_537, 20 << 20, 3].map(create_message).into();
    expected
        .iter()
        .for_each(|(_, message)| nodes[0].membership.send_message(nodes[0].get_epoch_id(), 1, message.clone()));
    wait_until(TIMEOUT, "all messages arrive", || nodes[1].rank.0.lock().unwrap().messages.len() >= expected.len())
        .await;
    assert!(nodes[1].rank.0.lock().unwrap().messages == expected);
}

#[tokio::test]
async fn api_keys_reach_present_and_later_peers() {
    let (config, _directory) = create_config(2);
    let first = TestNode::start(&config, 0).await;
    first.membership.publish_api_keys(vec![1], 1);
    let nodes = [first, TestNode::start(&config, 1).await];
    wait_until_serving(&nodes).await;
    let mut receiver = nodes[1].membership.subscribe_api_keys();
    for expected in [1, 2] {
        let reception = receiver.wait_for(|keys| keys.lists.get(&0) == Some(&vec![expected]));
        tokio::time::timeout(TIMEOUT, reception).await.unwrap().unwrap();
        nodes[0].membership.publish_api_keys(vec![2], 2);
    }
}

#[tokio::test]
async fn cable_uses_only_its_configured_path_and_reports_its_round_trip() {
    let (mut config, _directory) = create_config(2);
    let proxy = Proxy::start(config.cables[0].a.address).await;
    proxy.conditions.send_modify(|conditions| conditions.delay = Duration::from_millis(5));
    config.cables[0].a.dial = Some(proxy.address);
    let nodes = start_group(&config).await;
    wait_until(TIMEOUT, "the cable is up", || nodes[0].get_status().links[0].state == LinkState::Up).await;
    assert!(nodes[0].get_status().links[0].round_trip_us.unwrap() >= 10_000.0);
    assert_eq!(nodes[1].rank.0.lock().unwrap().links[0].stream.peer_addr().unwrap(), proxy.address);

    let forwarded_byte_count = proxy.forwarded_byte_count.load(Ordering::Relaxed);
    let diagnosis = OperatorClient::new(config).unwrap().diagnose_node(1).await.unwrap();
    let measurement = diagnosis.probes[0].1.clone().unwrap();
    assert!(measurement.round_trip_us >= 10_000.0 && measurement.bandwidth_gbps < 0.2, "{measurement:?}");
    assert!(proxy.forwarded_byte_count.load(Ordering::Relaxed) > forwarded_byte_count + 200_000);
}

#[tokio::test]
async fn cable_on_the_fast_path_never_uses_the_slow_one() {
    let (mut config, _directory) = create_config(2);
    let (slow_path, fast_path) =
        (Proxy::start(config.nodes[0].control).await, Proxy::start(config.cables[0].a.address).await);
    slow_path.conditions.send_modify(|conditions| conditions.delay = Duration::from_millis(5));
    (config.nodes[0].control_dial, config.cables[0].a.dial) = (Some(slow_path.address), Some(fast_path.address));
    let nodes = start_group(&config).await;
    assert_eq!(nodes[1].rank.0.lock().unwrap().links[0].stream.peer_addr().unwrap(), fast_path.address);
    wait_until(TIMEOUT, "the status shows the round trip of each path", || {
        let status = nodes[0].get_status();
        status.nodes[1].control_round_trip_us.is_some_and(|round_trip_us| round_trip_us >= 10_000.0)
            && status.links[0].round_trip_us.is_some_and(|round_trip_us| round_trip_us < 10_000.0)
    })
    .await;
    assert_eq!(nodes[0].get_status().links[0].addresses, [config.cables[0].a.address, config.cables[0].b.address]);

    fast_path.set_blocked([true; 2]);
    wait_until(TIMEOUT, "both nodes name the cable", || {
        nodes.iter().all(|node| node.get_status().problem.is_some_and(|problem| problem.starts_with("cable down")))
    })
    .await;
}

#[tokio::test]
async fn operator_reads_status_and_drains() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    let client = OperatorClient::new(config).unwrap();
    let [drain, cancellation] =
        [(1, true), (2, false)].map(|(sequence, is_draining)| DrainCommand { sequence, is_draining });
    assert_eq!(client.set_draining(1, drain).await.unwrap().status.state, GroupState::Draining);
    wait_until(TIMEOUT, "the leader sees the drain", || nodes[0].get_status().nodes[1].is_draining).await;
    assert_eq!(client.set_draining(1, cancellation).await.unwrap().status.state, GroupState::Serving);
    assert_eq!(client.set_draining(1, drain).await.unwrap().command, cancellation);
    nodes[0].membership.shutdown().await;
    let status = client.get_any_status().await.unwrap();
    assert_eq!((status.reporting_node.as_str(), status.state), ("node-1", GroupState::Forming));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn first_six_retransmissions_do_not_double_the_timeout() {
    /// The classic BPF instruction that accepts no byte of a packet.
    const DROP_PACKET: socket2::SockFilter = socket2::SockFilter::new(0x06, 0, 0, 0);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    // Linux doubles the timeout during the first slow start, which BBR does not end at a loss.
    socket.set_tcp_congestion(b"reno").unwrap();
    caldera_system::shorten_retransmission_timeout(&socket);
    socket.connect(&listener.local_addr().unwrap().into()).unwrap();
    let (mut sender, receiver) = (std::net::TcpStream::from(socket), listener.accept().unwrap().0);
    socket2::SockRef::from(&receiver).attach_filter(&[DROP_PACKET]).unwrap();
    std::io::Write::write_all(&mut sender, &[0]).unwrap();
    let addresses = [&sender, &receiver].map(|socket| format!("0100007F:{:04X}", socket.local_addr().unwrap().port()));
    wait_until(TIMEOUT, "the segment was retransmitted four times", || {
        // Fields 1 and 2 are the addresses, 6 is the retransmission count, and 12 is the timeout in units of 10 ms.
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut sockets = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let Some(fields) = sockets.find(|fields| fields[1..3] == addresses) else { return false };
        let retransmission_count = u32::from_str_radix(fields[6], 16).unwrap();
        let timeout_ms = 10 * fields[12].parse::<u32>().unwrap();
        let max_timeout_ms = 700 << retransmission_count.saturating_sub(6);
        assert!(timeout_ms <= max_timeout_ms, "the timeout is {timeout_ms} ms after {retransmission_count} losses");
        retransmission_count >= 4
    })
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn both_ends_of_a_control_connection_have_the_short_retransmission_timeout() {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    if release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).lt([6, 15]) {
        return println!("skipped on Linux {release}");
    }
    let (config, _directory) = create_config(2);
    let _nodes = start_group(&config).await;
    let address = format!("0100007F:{:04X}", config.nodes[0].control.port());
    wait_until(TIMEOUT, "both timeouts are below 140 ms", || {
        // Fields 1 and 2 are the addresses, 3 is the state, and 12 is the timeout in units of 10 ms.
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let sockets = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let sockets = sockets.filter(|fields| fields[3] == "01" && fields[12].parse::<u32>().unwrap() < 14);
        [1, 2].into_iter().all(|index| sockets.clone().any(|fields| fields[index] == address))
    })
    .await;
}
