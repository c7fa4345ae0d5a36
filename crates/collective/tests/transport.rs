//! A second transport needs only an implementation of `LinkStream`.

mod common;

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use caldera_collective::{
    CollectiveError, Communicator, Interest, Link, LinkEmulation, LinkKeys, LinkStream, PollSet, Topology, generate_key,
};
use common::{compute_sum, create_communicators, generate_values, run_ranks};

/// Divides most frames, at offsets that align with no field.
const MAX_WRITE_BYTE_COUNT: usize = 1001;

#[derive(Debug)]
struct UnixLink(UnixStream);

impl LinkStream for UnixLink {
    fn configure_link(&self) -> io::Result<()> {
        self.0.set_nonblocking(true)
    }

    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        (&self.0).write(&bytes[..bytes.len().min(MAX_WRITE_BYTE_COUNT)])
    }

    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        (&self.0).read(buffer)
    }

    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        poll_set.add_descriptor(self.0.as_fd(), interest);
    }

    fn close_link(&self) {
        // This fails only if the stream is already closed.
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

fn connect_unix_group(topology: &Topology) -> Vec<Communicator> {
    let mut links: Vec<Vec<_>> = (0..topology.get_rank_count()).map(|_| Vec::new()).collect();
    for (low, high) in topology.get_links() {
        let ((low_stream, high_stream), send, receive) = (UnixStream::pair().unwrap(), generate_key(), generate_key());
        links[low].push(Link { peer_rank: high, stream: UnixLink(low_stream), keys: Some(LinkKeys { send, receive }) });
        let keys = Some(LinkKeys { send: receive, receive: send });
        links[high].push(Link { peer_rank: low, stream: UnixLink(high_stream), keys });
    }
    create_communicators(topology, links, LinkEmulation { latency_us: 50.0, jitter_us: 0.0, gbps: None })
}

#[test]
fn all_reduce_over_unix_sockets_is_exact() {
    let results = run_ranks(connect_unix_group(&Topology::ring(5).unwrap()), |communicator, pool| {
        let mut values = generate_values(1, communicator.get_rank(), 20_001);
        communicator.all_reduce(pool, &mut values).unwrap();
        values
    });
    assert!(results == vec![compute_sum(1, 5, 20_001); 5]);
}

#[test]
fn abort_over_unix_sockets_fails_every_rank() {
    let errors = run_ranks(connect_unix_group(&Topology::ring(5).unwrap()), |communicator, pool| {
        if communicator.get_rank() == 0 {
            communicator.get_monitor().abort();
        }
        communicator.all_reduce(pool, &mut [1; 64]).unwrap_err()
    });
    assert_eq!(errors[0], CollectiveError::Aborted);
    assert!(errors[1..].iter().all(|error| matches!(error, CollectiveError::Link { .. })), "{errors:?}");
}
