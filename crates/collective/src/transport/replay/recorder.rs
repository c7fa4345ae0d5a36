//! Records the frames on the links of one rank of a real group.

use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::error::LinkError;
use crate::transport::frame::{Frame, FrameId, FrameReader};
use crate::transport::{Interest, Link, LinkStream, PollSet};

/// The frames of one step on one link. Only the order within each channel matters.
#[derive(Clone, Debug)]
pub struct LinkRecording {
    pub sent_ids: Vec<FrameId>,
    pub received_frames: Vec<(FrameId, Vec<u8>)>,
}

#[derive(Debug, Default)]
struct Traffic {
    sent_bytes: Vec<u8>,
    received_bytes: Vec<u8>,
}

#[derive(Debug)]
struct RecordedLink {
    stream: TcpStream,
    traffic: Mutex<Traffic>,
}

impl RecordedLink {
    fn lock_traffic(&self) -> MutexGuard<'_, Traffic> {
        self.traffic.lock().expect("a panic in a compute thread aborts")
    }
}

impl LinkStream for Arc<RecordedLink> {
    fn configure_link(&self) -> io::Result<()> {
        self.stream.configure_link()
    }

    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.stream.write_bytes(bytes)?;
        self.lock_traffic().sent_bytes.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.stream.read_bytes(buffer)?;
        self.lock_traffic().received_bytes.extend_from_slice(&buffer[..byte_count]);
        Ok(byte_count)
    }

    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        self.stream.register_wait(interest, poll_set);
    }

    fn close_link(&self) {
        self.stream.close_link();
    }
}

/// Returns `convert` of each frame of the unencrypted `bytes`.
fn parse_frames<T>(mut bytes: &[u8], epoch: u64, convert: impl Fn(&Frame) -> T) -> Result<Vec<T>, LinkError> {
    let (mut reader, mut frame, mut results) = (FrameReader::new(None, epoch), Frame::default(), Vec::new());
    while !bytes.is_empty() {
        let byte_count = io::Read::read(&mut bytes, reader.get_read_buffer()?)?;
        reader.commit_bytes(byte_count);
        while reader.peek_due_ns()?.is_some() {
            reader.open_frame(&mut frame)?;
            results.push(convert(&frame));
        }
    }
    match reader.get_buffered_byte_count() {
        0 => Ok(results),
        buffered_byte_count => Err(LinkError::Closed { buffered_byte_count }),
    }
}

pub struct LinkRecorder {
    /// In ascending order of the peer's rank.
    links: Vec<Arc<RecordedLink>>,
    epoch: u64,
}

impl LinkRecorder {
    /// Returns the recorder, and the replacements of `links` for a communicator of `epoch`. Panics if a link has keys.
    pub fn wrap_links(mut links: Vec<Link>, epoch: u64) -> (Self, Vec<Link<impl LinkStream>>) {
        links.sort_by_key(|link| link.peer_rank);
        let wrap_link = |Link { peer_rank, stream, keys }| {
            assert!(keys.is_none(), "the link to rank {peer_rank} is encrypted, so it cannot be recorded");
            Link { peer_rank, stream: Arc::new(RecordedLink { stream, traffic: Mutex::default() }), keys }
        };
        let links: Vec<_> = links.into_iter().map(wrap_link).collect();
        (Self { links: links.iter().map(|link| Arc::clone(&link.stream)).collect(), epoch }, links)
    }

    /// Returns the frames of each link since the last call. Call it after each step, before any rank begins the next.
    pub fn take_recordings(&self) -> Result<Vec<LinkRecording>, LinkError> {
        let copy_frame = |frame: &Frame| (frame.get_id(), frame.get_payload().to_vec());
        let parse_traffic = |link: &Arc<RecordedLink>| {
            let Traffic { sent_bytes, received_bytes } = std::mem::take(&mut *link.lock_traffic());
            Ok(LinkRecording {
                sent_ids: parse_frames(&sent_bytes, self.epoch, Frame::get_id)?,
                received_frames: parse_frames(&received_bytes, self.epoch, copy_frame)?,
            })
        };
        self.links.iter().map(parse_traffic).collect()
    }
}
