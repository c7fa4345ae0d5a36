//! Groups whose ranks all run on this machine, for tests and benchmarks.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};

use aws_lc_rs::hmac;
use caldera_system::WaitPolicy;

use crate::communicator::{Communicator, CommunicatorOptions};
use crate::topology::Topology;
use crate::transport::frame::LinkKeys;
use crate::transport::replay::LinkRecorder;
use crate::transport::{Link, LinkEmulation};

/// Returns 32 bytes from the system's random number generator.
pub fn generate_key() -> [u8; 32] {
    let mut key = [0; 32];
    aws_lc_rs::rand::fill(&mut key).expect("the system random number generator failed");
    key
}

/// Returns the links of each rank as loopback connections, with fresh keys if `is_encrypted`.
pub fn connect_local_links(topology: &Topology, is_encrypted: bool) -> io::Result<Vec<Vec<Link>>> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut links: Vec<Vec<Link>> = (0..topology.get_rank_count()).map(|_| Vec::new()).collect();
    for (low, high) in topology.get_links() {
        let connected = TcpStream::connect(listener.local_addr()?)?;
        // Another local program may connect to the listener too.
        let accepted = loop {
            let (stream, address) = listener.accept()?;
            if address == connected.local_addr()? {
                break stream;
            }
        };
        let keys = is_encrypted.then(|| LinkKeys { send: generate_key(), receive: generate_key() });
        let peer_keys = keys.as_ref().map(|keys| LinkKeys { send: keys.receive, receive: keys.send });
        links[low].push(Link { peer_rank: high, stream: connected, keys });
        links[high].push(Link { peer_rank: low, stream: accepted, keys: peer_keys });
    }
    Ok(links)
}

/// Returns one communicator per member, joined by encrypted loopback connections. Each must run on its own thread.
///
/// Panics if the sockets cannot be created or `emulation` is invalid.
pub fn connect_local_group(
    topology: &Topology,
    emulation: LinkEmulation,
    wait_policy: WaitPolicy,
) -> Vec<Communicator> {
    let links = connect_local_links(topology, true).expect("cannot connect loopback sockets");
    let create_communicator = |(rank, links)| {
        let options = CommunicatorOptions { rank, topology: topology.clone(), epoch: 1, emulation, wait_policy };
        Communicator::new(options, links).expect("cannot create a communicator")
    };
    links
        .into_iter()
        .enumerate()
        .filter(|&(rank, _)| topology.get_members().contains(rank))
        .map(create_communicator)
        .collect()
}

/// Returns one communicator per rank, without encryption or emulation, and the recorder of the links of `recorded_rank`.
pub fn connect_recorded_group(
    topology: &Topology,
    recorded_rank: usize,
) -> io::Result<(LinkRecorder, Vec<Communicator>)> {
    let (mut links, epoch) = (connect_local_links(topology, false)?, 1);
    let create_options = |rank| CommunicatorOptions {
        rank,
        topology: topology.clone(),
        epoch,
        emulation: LinkEmulation::default(),
        wait_policy: WaitPolicy::Park,
    };
    let (recorder, recorded_links) = LinkRecorder::wrap_links(std::mem::take(&mut links[recorded_rank]), epoch);
    let peers = links.into_iter().enumerate().filter(|&(rank, _)| rank != recorded_rank);
    let mut group: Vec<_> = peers.map(|(rank, links)| Communicator::new(create_options(rank), links)).collect();
    group.insert(recorded_rank, Communicator::new(create_options(recorded_rank), recorded_links));
    Ok((recorder, group.into_iter().collect::<Result<_, _>>().map_err(io::Error::other)?))
}

/// Connects one rank process to its neighbors, which listen on the loopback `ports`. Keys are derived from `secret`,
/// which must be fresh for each group. Without a secret, the links are not encrypted.
pub fn connect_process_links(
    topology: &Topology,
    rank: usize,
    listener: &TcpListener,
    ports: &[u16],
    secret: Option<[u8; 32]>,
) -> io::Result<Vec<Link>> {
    let connect_link = |neighbor: usize| {
        let mut peer_rank = [neighbor as u8];
        let stream = if neighbor < rank {
            let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, ports[neighbor]))?;
            stream.write_all(&[rank as u8])?;
            stream
        } else {
            // Higher ranks connect in any order.
            let mut stream = listener.accept()?.0;
            stream.read_exact(&mut peer_rank)?;
            stream
        };
        let peer_rank = usize::from(peer_rank[0]);
        let keys = secret.map(|secret| {
            let derive_key = |sender: usize, receiver: usize| {
                let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret), &[sender as u8, receiver as u8]);
                tag.as_ref().try_into().expect("HMAC-SHA256 has 32 bytes")
            };
            LinkKeys { send: derive_key(rank, peer_rank), receive: derive_key(peer_rank, rank) }
        });
        Ok(Link { peer_rank, stream, keys })
    };
    topology.get_neighbors(rank).into_iter().map(connect_link).collect()
}
