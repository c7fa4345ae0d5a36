//! Slow work ends no epoch, and does not hide a hang.

use std::time::Duration;

use crate::group::*;
use crate::proxy::Proxy;

fn enter_step(node: &TestNode, is_waiting: bool) {
    let mut rank = node.rank.0.lock().unwrap();
    (rank.progress.compute.is_busy, rank.is_waiting) = (true, is_waiting);
}

/// Calls `advance` for 3 s, which is twice the stall timeout.
async fn advance_rank(node: &TestNode, advance: fn(&mut ScriptedRank)) {
    for _ in 0..30 {
        advance(&mut node.rank.0.lock().unwrap());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn rank_may_wait_while_another_computes_or_receives_and_no_longer() {
    let cases: [fn(&mut ScriptedRank); 2] =
        [|rank| rank.progress.compute.progress_count += 1, |rank| rank.received_byte_count += 1];
    let run_case = async |advance| {
        let (config, _directory) = create_config(3);
        let nodes = start_group(&config).await;
        enter_step(&nodes[0], true);
        advance_rank(&nodes[2], advance).await;
        assert_eq!(nodes[0].get_status().last_epoch_end, None);
        assert_eq!(wait_until_halted(&nodes).await, "node-0 (rank 0) saw no progress in a step");
    };
    futures_util::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn progress_for_which_a_rank_does_not_wait_hides_no_hang() {
    let run_case = async |(hung_rank, is_waiting, advancing_rank): (usize, bool, usize)| {
        let (config, _directory) = create_config(3);
        let nodes = start_group(&config).await;
        nodes[0].rank.0.lock().unwrap().excluded_node = Some(2);
        enter_step(&nodes[hung_rank], is_waiting);
        let progress = advance_rank(&nodes[advancing_rank], |rank| rank.progress.compute.progress_count += 1);
        assert!(tokio::join!(wait_until_halted(&nodes), progress).0.ends_with("saw no progress in a step"));
    };
    futures_util::future::join_all([(1, true, 2), (2, true, 1), (1, false, 0)].map(run_case)).await;
}

#[tokio::test]
async fn heartbeats_pass_bulk_data_on_a_slow_control_link() {
    let (mut config, _directory) = create_config(2);
    let proxy = Proxy::start(config.nodes[0].control).await;
    config.nodes[0].control_dial = Some(proxy.address);
    let nodes = start_group(&config).await;
    // At most 10 Mbit/s.
    proxy.conditions.send_modify(|conditions| conditions.delay = Duration::from_millis(50));
    let message: Vec<_> = (0..3_000_000).map(|index| (index % 251) as u8).collect();
    nodes[0].membership.send_message(nodes[0].get_epoch_id(), 1, message.clone());
    wait_until(2 * TIMEOUT, "the message arrives", || {
        assert_eq!(nodes[1].get_status().last_epoch_end, None);
        !nodes[1].rank.0.lock().unwrap().messages.is_empty()
    })
    .await;
    assert!(nodes[1].rank.0.lock().unwrap().messages == [(0, message)]);
}

/// Stalls the stores of each entry of `stalled_ranks` in one epoch, and returns the rank that the last epoch excludes.
async fn run_store_stalls(stalled_ranks: impl Iterator<Item = &[usize]>) -> Option<usize> {
    let (config, _directory) = create_failover_config();
    let nodes = start_group(&config).await;
    // Each new epoch ends the scripted write. The first stall of a node doubles its timeout.
    for ranks in stalled_ranks {
        wait_until_serving(&nodes).await;
        let epoch = nodes[0].get_status().epoch;
        ranks.iter().for_each(|&rank| nodes[rank].rank.0.lock().unwrap().progress.store.is_busy = true);
        wait_until(TIMEOUT, "the next epoch serves", || {
            nodes[0].get_status().epoch > epoch && nodes[0].membership.is_serving()
        })
        .await;
    }
    nodes[0].get_status().excluded_rank
}

#[tokio::test]
async fn others_serve_without_the_only_node_whose_store_keeps_stalling() {
    let run_case = async |(slow_ranks, expected_rank): (&[usize], _)| {
        let excluded_rank = run_store_stalls(slow_ranks.chunks(1).chain([slow_ranks])).await;
        assert_eq!(excluded_rank, expected_rank, "{slow_ranks:?}");
    };
    futures_util::future::join_all([(&[1][..], Some(1)), (&[1, 2], None)].map(run_case)).await;
}

/// See journal/bugs/calls-wait-without-a-bound.md.
#[tokio::test]
async fn no_node_leaves_if_all_stores_stall_at_different_times() {
    assert_eq!(run_store_stalls([0, 2, 1, 1].chunks(1)).await, None, "a node left although all stores stall");
}

#[tokio::test]
async fn stall_under_a_raised_timeout_is_refused_without_a_new_epoch() {
    let cases: [fn(&mut ScriptedRank, bool); 2] = [
        |rank, is_busy| rank.progress.store.is_busy = is_busy,
        |rank, is_busy| rank.progress.space_check.is_busy = is_busy,
    ];
    let run_case = async |set_activity: fn(&mut ScriptedRank, bool)| {
        let (config, _directory) = create_failover_config();
        let nodes = start_group(&config).await;
        let set_busy = |rank: usize, is_busy| set_activity(&mut nodes[rank].rank.0.lock().unwrap(), is_busy);
        // Two expired timeouts raise the third to 5.6 s. Node 1 stalls too, since the only slow store would be excluded.
        for (ended_count, rank) in (1..).zip([1, 2, 1, 2]) {
            set_busy(rank, true);
            wait_until(TIMEOUT, "the epoch ends", || {
                nodes.iter().all(|node| node.get_status().ended_epoch_count == ended_count)
            })
            .await;
            set_busy(rank, false);
            wait_until_serving(&nodes).await;
        }
        set_busy(2, true);
        wait_until(HALT_TIMEOUT, "all nodes refuse", || nodes.iter().all(|node| !node.membership.is_serving())).await;
        // The lease admits resumes, reads, cancellations and deletions.
        assert!(nodes.iter().all(|node| !node.membership.has_lease(node.get_epoch_id())));
        assert_eq!(nodes[0].get_problem(), "no progress in a write or a step: node-2 (rank 2)");
        set_busy(2, false);
        wait_until_serving(&nodes).await;
        assert!(nodes.iter().all(|node| node.get_status().ended_epoch_count == 4));
    };
    futures_util::future::join_all(cases.map(run_case)).await;
}

/// Streams stop with their epoch. See journal/token-sync.md.
#[tokio::test]
async fn store_stall_ends_no_epoch_if_no_group_can_form_without_the_node() {
    let (mut config, _directory) = create_failover_config();
    config.settings.max_missing_nodes = Some(0);
    let nodes = start_group(&config).await;
    advance_rank(&nodes[2], |rank| rank.progress.store.is_busy = true).await;
    assert_eq!(nodes[2].get_status().last_epoch_end, None, "a store stall of 3 s ended the epoch");
}
