//! Connects cables whose ports share a subnet. The routing table sends such a subnet through only one of its ports, so
//! both ends also use sockets that are bound to the cable's port. Unbound sockets still serve ports on one switch.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use caldera_system::{Interface, list_shared_subnet_interfaces};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::acceptor::accept_connections;
use super::membership::Membership;

/// A port appears when the machine at its other end is powered on.
const INTERFACE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const LISTEN_BACKLOG: u32 = 128;

/// Returns the ports that have `ip`, if its subnet is on several ports.
pub fn list_interfaces(ip: IpAddr) -> io::Result<Vec<Interface>> {
    match ip {
        IpAddr::V4(ip) if !ip.is_loopback() => list_shared_subnet_interfaces(TcpSocket::new_v4()?.as_fd(), ip),
        _ => Ok(Vec::new()),
    }
}

/// Keeps one listener on each of `list_interfaces`, beside `unbound_listener`. It answers through its own port.
pub async fn run_interface_acceptors(
    membership: &Arc<Membership>,
    address: SocketAddr,
    unbound_listener: &TcpListener,
) {
    let mut acceptors: Vec<(Interface, Option<AbortOnDropHandle<()>>)> = Vec::new();
    while !address.ip().is_loopback() && address != membership.config.nodes[membership.rank].control {
        let interfaces = list_interfaces(address.ip()).unwrap_or_default();
        acceptors.retain(|(interface, _)| interfaces.contains(interface));
        for interface in interfaces {
            if acceptors.iter().all(|(other, _)| *other != interface) {
                let listener = bind_listener(address, &interface, unbound_listener).inspect_err(|error| {
                    tracing::warn!("cannot bind {address} to its port, which shares a subnet with another: {error}")
                });
                let membership = Arc::clone(membership);
                let task =
                    listener.map(|listener| async move { accept_connections(&membership, address, &listener).await });
                acceptors.push((interface, task.ok().map(|task| AbortOnDropHandle::new(tokio::spawn(task)))));
            }
        }
        sleep(INTERFACE_POLL_INTERVAL).await;
    }
}

fn bind_listener(
    address: SocketAddr,
    interface: &Interface,
    unbound_listener: &TcpListener,
) -> io::Result<TcpListener> {
    // A second process still fails, because it binds its unbound listener without this option.
    socket2::SockRef::from(unbound_listener).set_reuse_port(true)?;
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?;
    socket.bind_device(Some(&interface.name))?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
