//! Links over TCP.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;

use super::stream::{Interest, LinkStream, PollSet};

impl LinkStream for TcpStream {
    fn configure_link(&self) -> io::Result<()> {
        self.set_nodelay(true)?;
        // A link has one flow and no competing traffic, and BBR's pacing would delay frames. Linux always permits Reno.
        // The choice only affects speed, so a refusal is ignored.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(self).set_tcp_congestion(b"reno");
        self.set_nonblocking(true)
    }

    fn write_bytes(mut self: &Self, bytes: &[u8]) -> io::Result<usize> {
        self.write(bytes)
    }

    fn read_bytes(mut self: &Self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read(buffer)
    }

    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        poll_set.add_descriptor(self.as_fd(), interest);
    }

    fn close_link(&self) {
        // This fails only if the connection is already closed.
        let _ = self.shutdown(Shutdown::Both);
    }
}
