//! Socket options and `poll`.

use std::io;
use std::net::TcpStream;

use arrayvec::ArrayVec;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::topology::MAX_RANK_COUNT;

pub(crate) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // A link has one flow and no competing traffic, and BBR's pacing would delay frames. Linux always permits Reno.
    // The choice only affects speed, so a refusal is ignored.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_congestion(b"reno");
    stream.set_nonblocking(true)
}

/// The sockets that a thread blocks on.
#[derive(Default)]
pub(crate) struct PollSet<'a> {
    entries: ArrayVec<PollFd<'a>, MAX_RANK_COUNT>,
}

impl<'a> PollSet<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn add_socket(&mut self, stream: &'a TcpStream, is_reading: bool, is_writing: bool) {
        let mut events = PollFlags::empty();
        events.set(PollFlags::IN, is_reading);
        events.set(PollFlags::OUT, is_writing);
        if !events.is_empty() {
            self.entries.push(PollFd::new(stream, events));
        }
    }

    /// Blocks until a socket is ready, a signal arrives or the timeout expires. The next read or write reports errors.
    pub(crate) fn wait_until_ready(&mut self, timeout_ms: i32) {
        let timeout = Timespec { tv_sec: (timeout_ms / 1000).into(), tv_nsec: (timeout_ms % 1000 * 1_000_000).into() };
        let _ = poll(&mut self.entries, Some(&timeout));
    }
}
