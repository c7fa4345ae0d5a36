//! Groups whose ranks all run on this machine, for tests and benchmarks.

use std::io;
use std::net::{Ipv4Addr, TcpListener, TcpStream};

use caldera_system::WaitPolicy;

use crate::communicator::{Communicator, CommunicatorOptions, Link};
use crate::connection::LinkEmulation;
use crate::frame::LinkKeys;
use crate::topology::Topology;

pub(crate) fn generate_key() -> [u8; 32] {
    let mut key = [0; 32];
    aws_lc_rs::rand::fill(&mut key).expect("the system random number generator failed");
    key
}

/// Returns the links of each rank: one loopback connection per cable, with fresh keys if `is_encrypted`.
pub fn connect_local_links(topology: &Topology, is_encrypted: bool) -> io::Result<Vec<Vec<Link>>> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut links: Vec<Vec<Link>> = (0..topology.get_rank_count()).map(|_| Vec::new()).collect();
    for (low, high) in topology.get_cables() {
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

/// Returns one communicator per rank, joined by encrypted loopback connections. Each must run on its own thread.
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
    links.into_iter().enumerate().map(create_communicator).collect()
}
