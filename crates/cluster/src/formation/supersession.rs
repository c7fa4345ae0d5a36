//! Recognizes a process that has been replaced, but still runs.
//!
//! It was caught up before its successor took its name. If that still counted, each of the two could form a reduced
//! group with a different third node.

use caldera_system::NodeId;

use super::messages::{Announcement, Epoch};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KnownProcesses {
    /// By node: (incarnation, counter) of the latest epoch that this process joined together with that node.
    latest: Vec<(u64, u64)>,
}

impl KnownProcesses {
    pub fn new(node_count: usize) -> Self {
        Self { latest: vec![(0, 0); node_count] }
    }

    /// A merge needs every member, so all of them have called this before a new process is caught up.
    pub fn record_joined_epoch(&mut self, epoch: &Epoch) {
        for (node, nonce) in epoch.members.iter().zip(&epoch.nonces) {
            self.latest[node] = (nonce.incarnation, epoch.counter);
        }
    }

    /// Returns whether `node` claims to be caught up, although another process had its name in a later epoch.
    pub fn is_superseded(&self, node: NodeId, announcement: &Announcement) -> bool {
        let (incarnation, counter) = self.latest[node];
        announcement.is_caught_up
            && announcement.nonce.incarnation != incarnation
            && announcement.last_epoch_counter < counter
    }
}
