use std::time::Duration;

use caldera_cluster::formation::Activity;
use caldera_cluster::{GroupState, LinkState};

use crate::group::*;
use crate::proxy::Proxy;

/// A fault, and the expected reason for the end of the epoch.
type Case = (fn(&mut ScriptedRank), &'static str);

const CUTS: [[bool; 2]; 3] = [[true, false], [false, true], [true, true]];

#[tokio::test]
async fn cut_cable_halts_every_node_without_fallback_until_it_is_repaired() {
    let run_cut = async |is_blocked| {
        let (mut config, _directory) = create_config(3);
        let proxy = Proxy::start(config.cables[1].a.address).await;
        config.cables[1].a.dial = Some(proxy.address);
        let nodes = start_group(&config).await;
        proxy.set_blocked(is_blocked);
        assert!(wait_until_halted(&nodes).await.contains("the cable to"));
        tokio::time::sleep(HALT_TIMEOUT).await;
        let status = nodes[0].get_status();
        assert_eq!((status.state, status.ended_epoch_count), (GroupState::Forming, 1));
        assert_eq!([status.links[0].state, status.links[1].state], [LinkState::Up, LinkState::Down]);
        assert!(nodes[0].get_problem().starts_with("cable down: node-1"), "{}", nodes[0].get_problem());
        proxy.set_blocked([false; 2]);
        wait_until_serving(&nodes).await;
    };
    futures_util::future::join_all(CUTS.map(run_cut)).await;
}

#[tokio::test]
async fn cut_control_connection_between_followers_halts_every_node() {
    let run_cut = async |is_blocked| {
        let (mut config, _directory) = create_config(3);
        let proxy = Proxy::start(config.nodes[1].control).await;
        config.nodes[1].control_dial = Some(proxy.address);
        let nodes = start_group(&config).await;
        proxy.set_blocked(is_blocked);
        assert!(wait_until_halted(&nodes).await.contains("the control connection to"));
        proxy.set_blocked([false; 2]);
        wait_until_serving(&nodes).await;
    };
    futures_util::future::join_all(CUTS.map(run_cut)).await;
}

#[tokio::test]
async fn short_interruption_ends_no_epoch() {
    let (mut config, _directory) = create_config(2);
    let proxy = Proxy::start(config.nodes[0].control).await;
    (config.nodes[0].control_dial, config.cables[0].a.dial) = (Some(proxy.address), Some(proxy.address));
    let nodes = start_group(&config).await;
    for _ in 0..4 {
        proxy.set_blocked([true; 2]);
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(nodes[1].membership.has_lease(nodes[1].get_epoch_id()));
        proxy.set_blocked([false; 2]);
        tokio::time::sleep(Duration::from_millis(330)).await;
    }
    assert!(nodes.iter().all(|node| node.get_status().ended_epoch_count == 0));
}

#[tokio::test]
async fn work_without_progress_halts_every_node() {
    const STUCK: Activity = Activity { is_busy: true, progress_count: 5 };
    let disk_cases: [Case; 2] = [
        (|rank| rank.progress.store = STUCK, "node-2 (rank 2) saw no progress in a write to its request store"),
        (|rank| rank.progress.space_check = STUCK, "node-2 (rank 2) saw no progress in a check of its free disk space"),
    ];
    let step_cases: [Case; 2] = [
        (|rank| rank.progress.compute = STUCK, "node-2 (rank 2) saw no progress in a step"),
        (|rank| rank.sent_byte_count = 1, "node-1 (rank 1) did not receive a frame that node-2 (rank 2) sent"),
    ];
    let run_case = async |((inject_fault, expected_reason), has_failover): (Case, bool)| {
        let (config, _directory) = if has_failover { create_failover_config() } else { create_config(3) };
        let nodes = start_group(&config).await;
        inject_fault(&mut nodes[2].rank.0.lock().unwrap());
        assert_eq!(wait_until_halted(&nodes).await, expected_reason);
    };
    let cases = [disk_cases.map(|case| (case, true)), step_cases.map(|case| (case, false))].concat();
    futures_util::future::join_all(cases.into_iter().map(run_case)).await;
}

#[tokio::test]
async fn stall_of_a_required_disk_refuses_calls_and_ends_the_epoch_only_after_its_timeout() {
    const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(20);
    let cases: [fn(&mut ScriptedRank, bool); 2] = [
        |rank, is_busy| rank.progress.store.is_busy = is_busy,
        |rank, is_busy| rank.progress.space_check.is_busy = is_busy,
    ];
    let run_case = async |set_activity: fn(&mut ScriptedRank, bool)| {
        let (config, _directory) = create_config(3);
        let nodes = start_group(&config).await;
        let set_busy = |is_busy| set_activity(&mut nodes[2].rank.0.lock().unwrap(), is_busy);
        set_busy(true);
        wait_until(HALT_TIMEOUT, "all nodes refuse", || nodes.iter().all(|node| !node.membership.is_serving())).await;
        assert_eq!(nodes[2].get_status().last_epoch_end, None);
        // The lease admits resumes, reads, cancellations and deletions.
        assert!(nodes.iter().all(|node| !node.membership.has_lease(node.get_epoch_id())));
        assert_eq!(nodes[0].get_problem(), "no progress in a write or a step: node-2 (rank 2)");
        set_busy(false);
        wait_until_serving(&nodes).await;
        assert!(nodes.iter().all(|node| node.get_status().ended_epoch_count == 0));
        set_busy(true);
        wait_until(DISK_STALL_TIMEOUT + TIMEOUT, "the epoch ends", || nodes[0].get_status().ended_epoch_count > 0)
            .await;
        assert!(nodes[0].get_status().last_epoch_end.unwrap().reason.starts_with("node-2 (rank 2) saw no progress"));
    };
    futures_util::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn busy_rank_and_slow_disk_end_no_epoch() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    for progress_count in 0..5 {
        let activity = Activity { is_busy: true, progress_count };
        nodes[1].rank.0.lock().unwrap().progress = caldera_cluster::network::LocalProgress {
            compute: activity,
            store: activity,
            space_check: activity,
            epoch_loop: activity,
            network_poll_count: 0,
        };
        tokio::time::sleep(Duration::from_millis(700)).await;
    }
    assert!(nodes.iter().all(|node| node.get_status().ended_epoch_count == 0));
}

#[tokio::test]
async fn node_whose_cables_become_slow_is_named() {
    let (mut config, _directory) = create_config(3);
    let mut proxies = Vec::new();
    for cable in &mut config.cables {
        proxies.push(Proxy::start(cable.a.address).await);
        cable.a.dial = proxies.last().map(|proxy| proxy.address);
    }
    let nodes = start_group(&config).await;
    for (proxy, expected) in proxies.iter().zip(["slow cable: node-0 to node-1", "slow network: node-1, on 2 cables"]) {
        proxy.conditions.send_modify(|conditions| conditions.delay = Duration::from_millis(50));
        wait_until(TIMEOUT, expected, || nodes[2].get_status().warning.as_deref() == Some(expected)).await;
    }
    assert_eq!(nodes[0].get_status().ended_epoch_count, 0);
}

#[tokio::test]
async fn disturbed_measurement_at_formation_never_names_a_healthy_cable() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    nodes.iter().for_each(|node| node.rank.0.lock().unwrap().bandwidth_gbps = Some(0.004));
    wait_until(TIMEOUT, "a probe replaces the rate", || {
        let gbps = nodes[0].get_status().links[0].bandwidth_gbps;
        gbps.inspect(|&gbps| assert!(gbps >= 0.01, "the status has {gbps} Gbps")).is_some()
    })
    .await;
}

#[tokio::test]
async fn cable_with_a_low_rate_in_one_direction_is_named_until_it_is_repaired() {
    let run_case = async |direction: usize| {
        let (mut config, _directory) = create_config(2);
        let proxy = Proxy::start(config.cables[0].a.address).await;
        config.cables[0].a.dial = Some(proxy.address);
        let nodes = start_group(&config).await;
        // 1 Mbit/s, at which a heartbeat takes about 1 ms.
        proxy.conditions.send_modify(|conditions| conditions.byte_durations[direction] = Duration::from_micros(8));
        nodes.iter().for_each(|node| node.rank.0.lock().unwrap().bandwidth_gbps = Some(0.001));
        wait_until(TIMEOUT, "the rate is confirmed", || nodes[0].get_status().links[0].bandwidth_gbps.is_some()).await;
        assert_eq!(nodes[0].get_status().warning.as_deref(), Some("slow cable: node-0 to node-1"));
        proxy.conditions.send_modify(|conditions| conditions.byte_durations[direction] = Duration::ZERO);
        let timeout = TIMEOUT + Duration::from_secs(10);
        wait_until(timeout, "the warning ends", || nodes[0].get_status().warning.is_none()).await;
        assert_eq!(nodes[0].get_status().ended_epoch_count, 0);
    };
    tokio::join!(run_case(0), run_case(1));
}
