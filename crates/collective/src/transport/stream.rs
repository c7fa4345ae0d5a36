//! The byte stream under a link, and waiting for several of them.

use std::fmt::Debug;
use std::io;
use std::os::fd::BorrowedFd;

use arrayvec::ArrayVec;
use caldera_system::MAX_RANK_COUNT;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A reliable, ordered byte stream to one peer. Frames, encryption and emulation are built on it.
///
/// No method blocks: one that cannot progress fails with `ErrorKind::WouldBlock`. One thread at a time reads and writes,
/// but any thread may call `close_link`.
pub trait LinkStream: Debug + Send + Sync + 'static {
    /// Called once, before any other method.
    fn configure_link(&self) -> io::Result<()>;

    /// Returns the number of leading `bytes` that the stream accepted.
    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize>;

    /// Returns the number of bytes read, which is 0 if the peer has closed the link.
    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize>;

    /// Adds at most one descriptor to `poll_set`, which becomes ready when an operation of `interest` can progress.
    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>);

    /// Makes later reads and writes fail on both ends, and wakes the threads that wait for them.
    fn close_link(&self);
}

/// The operations that a thread waits for.
#[derive(Clone, Copy, Debug)]
pub struct Interest {
    pub is_reading: bool,
    pub is_writing: bool,
}

/// The descriptors that a thread blocks on.
#[derive(Default)]
pub struct PollSet<'a> {
    entries: ArrayVec<PollFd<'a>, MAX_RANK_COUNT>,
}

impl<'a> PollSet<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn add_descriptor(&mut self, descriptor: BorrowedFd<'a>, Interest { is_reading, is_writing }: Interest) {
        let mut events = PollFlags::empty();
        events.set(PollFlags::IN, is_reading);
        events.set(PollFlags::OUT, is_writing);
        if !events.is_empty() {
            self.entries.push(PollFd::from_borrowed_fd(descriptor, events));
        }
    }

    /// Blocks until a descriptor is ready, a signal arrives or the timeout expires. The next read or write reports errors.
    pub(crate) fn wait_until_ready(&mut self, timeout_ms: i32) {
        let timeout = Timespec { tv_sec: (timeout_ms / 1000).into(), tv_nsec: (timeout_ms % 1000 * 1_000_000).into() };
        let _ = poll(&mut self.entries, Some(&timeout));
    }
}
