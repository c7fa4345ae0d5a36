use std::time::Duration;

use caldera_cluster::formation::{EndCause, HEARTBEAT_INTERVAL_NS, SILENCE_TIMEOUT_NS, Waiver};
use caldera_cluster::network::DrainCommand;
use caldera_cluster::network::operator::OperatorClient;
use caldera_cluster::{CableConfig, ClusterConfig, GroupState, NodeState};
use futures_util::FutureExt;
use tokio::time::timeout;

use crate::group::*;
use crate::proxy::Proxy;

const HEARTBEAT_INTERVAL: Duration = Duration::from_nanos(HEARTBEAT_INTERVAL_NS);

fn close_ring(config: &mut ClusterConfig) {
    config.cables.push(CableConfig { a: config.cables[0].a.clone(), b: config.cables.last().unwrap().b.clone() });
}

async fn wait_until_reduced(nodes: &[TestNode], excluded_rank: usize) {
    let is_reduced = |node: &TestNode| {
        let status = node.get_status();
        (status.state, status.excluded_rank) == (GroupState::Reduced, Some(excluded_rank))
    };
    wait_until(TIMEOUT, "the other nodes serve", || nodes.iter().all(is_reduced)).await;
}

#[tokio::test]
async fn second_node_leads_until_the_first_returns() {
    let (mut config, _directory) = create_config(3);
    close_ring(&mut config);
    config.settings.max_missing_nodes = Some(1);
    let mut nodes = start_group(&config).await;
    wait_until(TIMEOUT, "any node can be lost", || nodes[2].get_status().covered_ranks == [0, 1, 2]).await;
    nodes[0].membership.shutdown().await;
    wait_until_reduced(&nodes[1..], 0).await;
    let status = nodes[2].get_status();
    assert_eq!((status.leader_rank, status.problem), (Some(1), None));
    assert_eq!(status.warning.unwrap(), "serving without node-0: missing: node-0 (rank 0)");
    nodes[2].membership.send_message(nodes[2].get_epoch_id(), 1, vec![7]);
    wait_until(TIMEOUT, "the message arrives", || nodes[1].rank.0.lock().unwrap().messages == [(1, vec![7])]).await;

    let returning = TestNode::start_loading(&config, 0, load_credentials(&config, 0)).await;
    wait_until(TIMEOUT, "the node is loading", || nodes[2].get_status().nodes[0].state == NodeState::Loading).await;
    assert_eq!(nodes[2].get_status().epoch, status.epoch);
    nodes[0] = returning.finish_loading("aaaa");
    nodes[0].membership.report_store_copy(Err(anyhow::anyhow!("the disk is full")));
    wait_until(TIMEOUT, "the warning names the failed copy", || {
        nodes[2].get_status().warning.is_some_and(|warning| warning.ends_with("saved requests: the disk is full"))
    })
    .await;
    nodes[0].membership.report_store_copy(Ok(status.epoch.unwrap()));
    wait_until_serving(&nodes).await;
    assert_eq!(nodes[2].get_status().last_epoch_end.unwrap().reason, "node-1 (rank 1) readmitted node-0 (rank 0)");
}

#[tokio::test]
async fn cut_cable_with_a_detour_is_disabled_until_it_is_repaired() {
    let (mut config, _directory) = create_config(3);
    close_ring(&mut config);
    config.settings.max_missing_nodes = Some(1);
    let proxy = Proxy::start(config.cables[1].a.address).await;
    config.cables[1].a.dial = Some(proxy.address);
    let nodes = start_group(&config).await;
    for (is_cut, expected_warning, expected_link_counts) in
        [(true, Some("disabled cable: node-1 to node-2 (down)"), [2, 1, 1]), (false, None, [2, 2, 2])]
    {
        proxy.set_blocked([is_cut; 2]);
        wait_until(TIMEOUT, "the cables change", || {
            nodes
                .iter()
                .map(TestNode::get_status)
                .all(|status| status.state == GroupState::Serving && status.warning.as_deref() == expected_warning)
        })
        .await;
        assert!(nodes.iter().map(|node| node.rank.0.lock().unwrap().links.len()).eq(expected_link_counts));
    }
}

#[tokio::test]
async fn cut_cable_without_a_detour_excludes_one_of_its_ends_and_both_sides_say_why() {
    let (mut config, _directory) = create_config(3);
    config.settings.max_missing_nodes = Some(1);
    let proxy = Proxy::start(config.cables[1].a.address).await;
    config.cables[1].a.dial = Some(proxy.address);
    let nodes = start_group(&config).await;
    proxy.set_blocked([true; 2]);
    wait_until_reduced(&nodes[..2], 2).await;
    wait_until(TIMEOUT, "both sides name the cable", || {
        nodes[2].get_problem().starts_with("the other nodes serve without node-2: cable down: node-1")
            && nodes[0].get_status().warning.unwrap().starts_with("serving without node-2: cable down: node-1")
            && nodes[0].get_status().nodes[2].state == NodeState::Excluded
    })
    .await;
    proxy.set_blocked([false; 2]);
    nodes[2].membership.report_store_copy(Ok(nodes[0].get_status().epoch.unwrap()));
    wait_until_serving(&nodes).await;
}

#[tokio::test]
async fn restarted_nodes_need_the_operator_to_form_a_group_without_another() {
    let (mut config, _directory) = create_config(3);
    config.settings.max_missing_nodes = Some(1);
    let nodes = [TestNode::start(&config, 0).await, TestNode::start(&config, 1).await];
    wait_until(TIMEOUT, "the problem names the command", || {
        nodes[0].get_problem().ends_with("run `caldera failover --without node-2 --accept-stale-stores`")
    })
    .await;
    let client = OperatorClient::new(config).unwrap();
    for rank in 0..2 {
        let waiver = Waiver { absent_nodes: caldera_system::NodeSet::from_node(2), id: 1, accepts_stale_stores: false };
        assert!(client.grant_waiver(rank, waiver).await.unwrap_err().to_string().contains("node-1: empty"));
        client.grant_waiver(rank, Waiver { accepts_stale_stores: true, ..waiver }).await.unwrap();
    }
    wait_until_reduced(&nodes, 2).await;
}

#[tokio::test]
async fn failed_data_connection_yields_to_the_fault_that_caused_it() {
    let (config, _directory) = create_config(3);
    let nodes = start_group(&config).await;
    nodes[0].membership.end_epoch(nodes[0].get_epoch_id(), EndCause::LinkFailed("node-1 closed".to_owned()));
    nodes[1].membership.end_epoch(nodes[1].get_epoch_id(), EndCause::Failed("the store failed".to_owned()));
    wait_until(TIMEOUT, "all nodes give the cause, and not its effect", || {
        let get_reason = |node: &TestNode| node.get_status().last_epoch_end.map(|end| end.reason);
        nodes.iter().all(|node| get_reason(node).as_deref() == Some("node-1 (rank 1) failed: the store failed"))
    })
    .await;
}

#[tokio::test]
async fn api_keys_are_agreed_when_all_members_have_them_and_confirmed_when_all_have_saved_them() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    let client = OperatorClient::new(config).unwrap();
    nodes.iter().zip([1, 2]).for_each(|(node, digest)| node.membership.publish_api_keys(Vec::new(), digest));
    let agreement = || nodes[0].membership.wait_for_api_key_agreement();
    assert!(timeout(3 * HEARTBEAT_INTERVAL, agreement()).await.is_err());
    nodes[0].membership.publish_api_keys(Vec::new(), 2);
    nodes[0].membership.report_saved_api_keys(2, false);
    timeout(TIMEOUT, agreement()).await.unwrap();
    assert_eq!(client.get_confirmed_api_key_digest(0).await.unwrap(), None);
    nodes[1].membership.report_saved_api_keys(2, false);
    let confirmation = async {
        while client.get_confirmed_api_key_digest(0).await.unwrap().map(|confirmed| confirmed.digest) != Some(2) {
            tokio::time::sleep(HEARTBEAT_INTERVAL / 4).await;
        }
    };
    timeout(TIMEOUT, confirmation).await.unwrap();
}

#[tokio::test]
async fn api_keys_of_a_member_are_not_current_after_a_pause() {
    let (config, _directory) = create_config(3);
    let nodes = start_group(&config).await;
    let are_keys_current = || nodes[2].membership.wait_for_current_api_keys().now_or_never() == Some(true);
    wait_until(TIMEOUT, "a member does not wait", are_keys_current).await;
    // This blocks the runtime's only thread, so no tick or heartbeat precedes the assertion.
    std::thread::sleep(Duration::from_nanos(SILENCE_TIMEOUT_NS));
    assert!(!are_keys_current());
}

#[tokio::test]
async fn api_keys_outside_an_epoch_are_current_only_if_a_peer_has_the_same_list_after_the_call() {
    let (config, _directory) = create_config(3);
    let mut nodes = vec![TestNode::start(&config, 0).await, TestNode::start(&config, 1).await];
    nodes.iter().for_each(|node| node.membership.publish_api_keys(Vec::new(), 0));
    wait_until(TIMEOUT, "the two nodes are connected", || !nodes[0].membership.may_miss_api_keys()).await;
    assert!(!nodes[0].membership.wait_for_current_api_keys().await, "a node that has not served confirmed the list");
    nodes.push(TestNode::start(&config, 2).await);
    wait_until_serving(&nodes).await;
    nodes.pop().unwrap().membership.shutdown().await;
    wait_until_halted(&nodes).await;
    for digest in [1, 2] {
        nodes[1].membership.publish_api_keys(Vec::new(), digest);
        assert!(!nodes[0].membership.wait_for_current_api_keys().await);
        nodes[0].membership.publish_api_keys(Vec::new(), digest);
        let wait_until_current = async {
            while !nodes[0].membership.wait_for_current_api_keys().await {
                tokio::time::sleep(HEARTBEAT_INTERVAL / 4).await;
            }
        };
        timeout(TIMEOUT, wait_until_current).await.unwrap();
    }
}

/// The follower's heartbeat arrives just after the leader's tick, so the epoch ends before the next one.
#[tokio::test]
async fn member_takes_over_a_drain_from_a_holder_that_stops_before_the_next_tick() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    let command = DrainCommand { sequence: 1, is_draining: true };
    OperatorClient::new(config).unwrap().set_draining(1, command).await.unwrap();
    wait_until(TIMEOUT, "the leader has the holder's report", || nodes[0].membership.is_draining()).await;
    nodes[1].membership.shutdown().await;
    wait_until(TIMEOUT, "the epoch ends", || nodes[0].get_status().epoch.is_none()).await;
    assert!(nodes[0].membership.is_draining());
}

#[tokio::test]
async fn new_configuration_waits_until_a_copy_of_the_previous_listener_is_closed() {
    let (config, _directory) = create_config(1);
    let node = TestNode::start(&config, 0).await;
    node.membership.stop_for_successor().await;
    let listener = std::net::TcpListener::bind(config.nodes[0].control).unwrap();
    let close_listener = tokio::time::sleep(HEARTBEAT_INTERVAL).map(|()| drop(listener));
    let start = node.membership.start_successor(config.clone(), 0, load_credentials(&config, 0));
    tokio::join!(start, close_listener).0.unwrap();
}
