//! Socket options and `poll`. All socket calls go through libc, so `LD_PRELOAD` link emulators see them.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;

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
pub(crate) struct PollSet {
    entries: [libc::pollfd; MAX_RANK_COUNT],
    entry_count: usize,
}

impl PollSet {
    pub(crate) fn new() -> Self {
        Self { entries: [libc::pollfd { fd: -1, events: 0, revents: 0 }; MAX_RANK_COUNT], entry_count: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    pub(crate) fn add_socket(&mut self, stream: &TcpStream, is_reading: bool, is_writing: bool) {
        let events = if is_reading { libc::POLLIN } else { 0 } | if is_writing { libc::POLLOUT } else { 0 };
        if events != 0 {
            self.entries[self.entry_count] = libc::pollfd { fd: stream.as_raw_fd(), events, revents: 0 };
            self.entry_count += 1;
        }
    }

    /// Blocks until a socket is ready, a signal arrives or the timeout expires. The next read or write reports errors.
    pub(crate) fn wait_until_ready(&mut self, timeout_ms: i32) {
        // SAFETY: the pointer refers to at least `entry_count` initialized entries, which outlive the call.
        unsafe { libc::poll(self.entries.as_mut_ptr(), self.entry_count as libc::nfds_t, timeout_ms) };
    }
}
