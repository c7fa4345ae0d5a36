//! Ports that the operating system chooses, for addresses that must be known before their listeners exist.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

/// A bound socket that never listens. The operating system gives its port to no outgoing connection and to no other
/// request for port 0, while a listener with `SO_REUSEADDR` can bind it, also again after a restart.
pub struct PortReservation {
    pub port: u16,
    _socket: TcpSocket,
}

impl PortReservation {
    /// Reserves `port` on all IPv4 addresses. With port 0, the operating system chooses a free one.
    pub fn new(port: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)))?;
        Ok(Self { port: socket.local_addr()?.port(), _socket: socket })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn reserved_ports_are_distinct_and_accept_only_while_a_listener_exists() {
        let reservations: Vec<_> = (0..500).map(|_| PortReservation::new(0).unwrap()).collect();
        let ports: HashSet<_> = reservations.iter().map(|reservation| reservation.port).collect();
        assert_eq!(ports.len(), reservations.len());
        for _ in 0..500 {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            assert!(!ports.contains(&listener.local_addr().unwrap().port()));
        }
        let address = (Ipv4Addr::LOCALHOST, reservations[0].port);
        for _ in 0..2 {
            assert!(TcpStream::connect(address).is_err());
            let _listener = TcpListener::bind(address).unwrap();
            TcpStream::connect(address).unwrap();
        }
    }
}
