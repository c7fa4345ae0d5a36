//! Runs one rank against recorded peers, for benchmarks. Both directions are `LinkStream`s, so the transport of a serving
//! rank has no code for them. See journal/layer-benchmark.md.
//!
//! During a replay, the rank packs and encrypts its frames as usual. Its write call then puts the peer's recorded frame of
//! the same round, which was encrypted before the step, into the other end of a loopback connection. So the rank's threads
//! pay for one socket write, one read and one decryption for each frame, and the peers need no core.

mod recorder;
mod script;
mod stream;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use self::recorder::{LinkRecorder, LinkRecording};
pub use self::script::ReplayScript;
use self::stream::{ReplayLink, SentFrameCounts};
use super::Link;
use crate::communicator::CommunicatorOptions;
use crate::loopback::connect_local_links;
use crate::transport::LinkStream;

/// The peers of one rank.
pub struct ReplayedPeers {
    /// In ascending order of the peer's rank.
    links: Vec<Arc<ReplayLink>>,
    sent_frame_counts: Arc<SentFrameCounts>,
}

impl ReplayedPeers {
    /// Returns the peers, and encrypted links for `Communicator::new`. A link fails when the rank has waited for `timeout`
    /// for a frame that the script does not release.
    pub fn connect_links(
        options: &CommunicatorOptions,
        timeout: Duration,
    ) -> io::Result<(Self, Vec<Link<impl LinkStream + use<>>>)> {
        let mut group_links = connect_local_links(&options.topology, true)?;
        let (mut links, sent_frame_counts) = (Vec::new(), Arc::default());
        for Link { peer_rank, stream, keys } in std::mem::take(&mut group_links[options.rank]) {
            let peer_link = group_links[peer_rank].drain(..).find(|link| link.peer_rank == options.rank);
            let peer_link = peer_link.expect("a link has two ends");
            let stream = ReplayLink::new(stream, peer_link, options, Arc::clone(&sent_frame_counts), timeout);
            links.push(Link { peer_rank, stream: Arc::new(stream), keys });
        }
        links.sort_by_key(|link| link.peer_rank);
        Ok((Self { links: links.iter().map(|link| Arc::clone(&link.stream)).collect(), sent_frame_counts }, links))
    }

    /// Encrypts the frames of `script` for the step `step_id`. The rank must have completed the previous step.
    ///
    /// Panics unless `script` was recorded on as many links.
    pub fn begin_step(&self, step_id: u64, script: &ReplayScript) {
        assert_eq!(script.links.len(), self.links.len(), "the script has another link count");
        self.sent_frame_counts.reset_counts();
        self.links.iter().zip(&script.links).for_each(|(link, script)| link.begin_step(step_id, script));
    }
}
