use caldera_cluster::network::operator::OperatorClient;
use caldera_cluster::network::{Credentials, PROTOCOL_VERSION};
use caldera_cluster::{Authority, CertificateUse, ClusterConfig, GroupState, NodeState};
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::group::*;

async fn assert_both_sides_refuse(nodes: [TestNode; 2], expected_parts: &[&str]) {
    for (rank, node) in nodes.iter().enumerate() {
        wait_until(TIMEOUT, "the peer is refused", || node.get_status().nodes[1 - rank].state == NodeState::Refused)
            .await;
        let problem = node.get_problem();
        assert!(expected_parts.iter().all(|part| problem.contains(part)), "{problem}");
        assert_eq!((node.get_status().epoch, node.get_status().ended_epoch_count), (None, 0));
    }
}

/// Returns the cluster file of a process that uses the ports of `config`'s other nodes, and listens on new ones.
fn move_listeners(config: &ClusterConfig, rank: usize) -> ClusterConfig {
    let (mut config, address) = (config.clone(), create_config(1).0.nodes[0].control);
    config.nodes[rank].control = address;
    config.cables[rank - 1].b.address = address;
    config
}

#[tokio::test]
async fn other_model_is_refused() {
    let (config, _directory) = create_config(2);
    let other = TestNode::start_loading(&config, 1, load_credentials(&config, 1)).await.finish_loading("bbbb");
    let expected_parts = ["the model hash differs", "node-0 has aaaa", "node-1 has bbbb"];
    assert_both_sides_refuse([TestNode::start(&config, 0).await, other], &expected_parts).await;
}

#[tokio::test]
async fn other_protocol_version_is_refused() {
    let (config, _directory) = create_config(2);
    let credentials = load_credentials(&config, 1).with_protocol_version(999);
    let other = TestNode::start_loading(&config, 1, credentials).await.finish_loading("aaaa");
    let expected_parts = ["the protocol version differs", &format!("node-0 has {PROTOCOL_VERSION}"), "node-1 has 999"];
    assert_both_sides_refuse([TestNode::start(&config, 0).await, other], &expected_parts).await;
}

#[tokio::test]
async fn other_cluster_file_is_refused() {
    let (config, _directory) = create_config(2);
    let nodes = [TestNode::start(&config, 0).await, TestNode::start(&move_listeners(&config, 1), 1).await];
    assert_both_sides_refuse(nodes, &["the cluster file differs", "rank 1 = node-1 at"]).await;
}

/// Both processes need the same cluster file, so this one listens on an ephemeral address that `validate` would refuse.
#[tokio::test]
async fn second_process_of_one_name_waits_until_the_first_has_stopped() {
    let (mut config, _directory) = create_config(2);
    config.nodes[1].control.set_port(0);
    config.cables[0].b.address.set_port(0);
    let mut nodes = start_group(&config).await;
    let second = TestNode::start(&config, 1).await;
    wait_until(TIMEOUT, "it is refused", || second.get_problem().contains("another process named node-1")).await;
    assert!(
        nodes.iter().all(|node| node.get_status().state == GroupState::Serving && node.get_status().epoch == Some(1))
    );
    std::mem::replace(&mut nodes[1], second).membership.shutdown().await;
    wait_until_serving(&nodes).await;
}

#[tokio::test]
async fn wrong_certificates_get_nothing() {
    let (config, directory) = create_config(3);
    let first = TestNode::start(&config, 0).await;
    let certificate_directory = config.get_certificate_directory(0);

    // The right name from another authority, held by a client that trusts the real authority.
    let foreign_directory = directory.path().join("foreign");
    Authority::generate(CertificateUse::Cluster).unwrap().issue_certificate(&foreign_directory, "node-1", &[]).unwrap();
    let authority_paths =
        [&certificate_directory, &foreign_directory].map(|path| CertificateUse::Cluster.get_authority_path(path));
    let foreign = Credentials::load(&foreign_directory, "node-1").unwrap();
    let untrusted_node = TestNode::start_loading(&config, 1, foreign).await.finish_loading("aaaa");
    wait_until(TIMEOUT, "the handshake fails", || {
        untrusted_node.get_status().nodes[0].problem.as_ref().is_some_and(|text| text.contains("TLS"))
    })
    .await;
    assert_eq!(first.get_status().missing_ranks, [1, 2]);
    std::fs::copy(&authority_paths[0], &authority_paths[1]).unwrap();
    assert!(Credentials::load(&foreign_directory, "node-1").is_err());

    // A valid certificate of a node that was removed from the cluster file.
    first.membership.shutdown().await;
    let mut smaller_config = config.clone();
    (_, _) = (smaller_config.nodes.pop(), smaller_config.cables.pop());
    let _first = TestNode::start(&smaller_config, 0).await;
    assert!(OperatorClient::new(config.clone()).unwrap().get_status(0).await.is_ok());
    for name in ["node-0", "node-1"] {
        std::fs::remove_file(CertificateUse::Cluster.get_paths(&certificate_directory, name).key).unwrap();
    }
    assert!(OperatorClient::new(config).unwrap().get_status(0).await.is_err());
}

#[tokio::test]
async fn peer_must_have_the_name_that_was_dialed() {
    let (mut config, _directory) = create_config(2);
    let _nodes = start_group(&config).await;
    config.nodes[1].control_dial = Some(config.nodes[0].control);
    let error = OperatorClient::new(config).unwrap().get_status(1).await.unwrap_err();
    assert!(format!("{error:#}").contains("not valid for name"), "{error:#}");
}

#[tokio::test]
async fn junk_and_silence_are_dropped_without_effect() {
    let (config, _directory) = create_config(2);
    let nodes = start_group(&config).await;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut payloads =
        vec![Vec::new(), b"GET / HTTP/1.1\r\n\r\n".to_vec(), vec![0x16, 3, 1, 0xff, 0xff], vec![0xff; 64]];
    payloads.extend((0..200).map(|byte_count| (0..byte_count * 5).map(|_| random.random()).collect()));
    let send_payload = async |payload: Vec<u8>| {
        let (mut stream, mut answer) = (TcpStream::connect(config.nodes[0].control).await.unwrap(), Vec::new());
        stream.write_all(&payload).await.unwrap();
        // A reset is as good as the end of the stream.
        let _ = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut answer)).await.unwrap();
        assert!(answer.len() <= 7, "the answer is longer than a TLS alert");
    };
    futures_util::future::join_all(payloads.into_iter().map(send_payload)).await;
    assert!(
        nodes.iter().all(|node| node.get_status().state == GroupState::Serving && node.get_status().epoch == Some(1))
    );
}
