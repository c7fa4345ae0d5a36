//! Omits from a heartbeat what its connection has already delivered. An epoch has a nonce for each node, and a report an
//! entry for each cable, so complete heartbeats would make a node's traffic grow with the square of the node count.

use caldera_system::NodeId;

use super::wire::{LinkReport, NodeReport};
use crate::formation::{Announcement, Heartbeat};

/// What the receiver of one direction of a control connection knows. Both ends have one.
#[derive(Default)]
pub struct HeartbeatBaseline {
    announcement: Option<Announcement>,
    links: Vec<LinkReport>,
    heartbeat_count: usize,
}

/// Returns `link` without the counters that only its peer reads, and without the value of its round trip.
fn remove_volatile_fields(link: &LinkReport) -> LinkReport {
    LinkReport {
        round_trip_us: link.round_trip_us.map(|_| 0.0),
        sent_byte_count: 0,
        received_byte_count: 0,
        has_unread_bytes: false,
        ..link.clone()
    }
}

impl HeartbeatBaseline {
    /// Keeps a changed announcement, the changed links, the link to `receiver`, and one further link in rotation.
    pub fn remove_known_parts(&mut self, heartbeat: &mut Heartbeat, report: &mut NodeReport, receiver: NodeId) {
        if self.announcement == heartbeat.announcement {
            heartbeat.announcement = None;
        } else {
            self.announcement.clone_from(&heartbeat.announcement);
        }
        let previous_links = std::mem::replace(&mut self.links, std::mem::take(&mut report.links));
        for (index, link) in self.links.iter().enumerate() {
            let is_known = previous_links.get(index).map(remove_volatile_fields) == Some(remove_volatile_fields(link));
            if !is_known || link.peer_rank == receiver || index == self.heartbeat_count % self.links.len() {
                report.links.push(link.clone());
            }
        }
        self.heartbeat_count += 1;
    }

    /// Completes the result of `remove_known_parts`. It must get every heartbeat of the connection, in order.
    pub fn restore_known_parts(&mut self, heartbeat: &mut Heartbeat, report: &mut NodeReport) {
        self.announcement = heartbeat.announcement.take().or(self.announcement.take());
        heartbeat.announcement.clone_from(&self.announcement);
        for link in report.links.drain(..) {
            match self.links.iter_mut().find(|known_link| known_link.peer_rank == link.peer_rank) {
                Some(known_link) => *known_link = link,
                None => self.links.push(link),
            }
        }
        report.links.clone_from(&self.links);
    }
}

#[cfg(test)]
mod tests {
    use super::super::wire::encode_frame;
    use super::*;

    const RECEIVER: NodeId = 2;

    struct Connection {
        sender: HeartbeatBaseline,
        receiver: HeartbeatBaseline,
        announcement: Announcement,
        report: NodeReport,
    }

    impl Connection {
        fn new(node_count: usize) -> Self {
            let create_link = |peer_rank| LinkReport { peer_rank, round_trip_us: Some(9.0), ..LinkReport::default() };
            let suspected_peers = (1..node_count).map(|node| (node, 1)).collect();
            Self {
                sender: HeartbeatBaseline::default(),
                receiver: HeartbeatBaseline::default(),
                announcement: Announcement { suspected_peers, ..Announcement::default() },
                report: NodeReport { links: (1..node_count).map(create_link).collect(), ..NodeReport::default() },
            }
        }

        /// Advances the counters of all links. Returns the size of the heartbeat, and the links that the receiver knows.
        fn send_heartbeat(&mut self) -> (usize, Vec<LinkReport>) {
            self.report.links.iter_mut().for_each(|link| link.sent_byte_count += 1);
            let mut heartbeat = Heartbeat { sent_ns: 0, echo: None, announcement: Some(self.announcement.clone()) };
            let mut report = self.report.clone();
            self.sender.remove_known_parts(&mut heartbeat, &mut report, RECEIVER);
            let byte_count = encode_frame(&(&heartbeat, &report)).len();
            self.receiver.restore_known_parts(&mut heartbeat, &mut report);
            assert_eq!(heartbeat.announcement.as_ref(), Some(&self.announcement));
            assert_eq!(report.links[RECEIVER - 1], self.report.links[RECEIVER - 1]);
            (byte_count, report.links)
        }
    }

    #[test]
    fn heartbeat_size_does_not_depend_on_the_node_count() {
        let [small, large] = [4, 32].map(|node_count| {
            let mut connection = Connection::new(node_count);
            assert_eq!(connection.send_heartbeat().1, connection.report.links);
            (0..100).map(|_| connection.send_heartbeat().0).max()
        });
        assert_eq!(small, large);
    }

    #[test]
    fn state_changes_arrive_at_once_and_round_trips_within_one_rotation() {
        let mut connection = Connection::new(32);
        connection.send_heartbeat();
        connection.announcement.is_stalled = true;
        connection.report.links.iter_mut().for_each(|link| link.round_trip_us = Some(5000.0));
        (connection.report.links[20].round_trip_us, connection.report.links[21].probed_gbps) = (None, Some(0.1));
        let links = connection.send_heartbeat().1;
        assert_eq!((links[20].round_trip_us, links[21].probed_gbps), (None, Some(0.1)));
        let links = (0..30).fold(links, |_, _| connection.send_heartbeat().1);
        assert_eq!(links.iter().filter(|link| link.round_trip_us == Some(5000.0)).count(), 30);
    }
}
