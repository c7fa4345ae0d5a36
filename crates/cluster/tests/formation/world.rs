//! Formation state machines joined by ordered in-memory connections. The caller chooses the order of all events.

use std::collections::VecDeque;

use caldera_cluster::formation::{Action, ChannelId, ChannelKind, EndCause, Epoch, Formation, Heartbeat, Stage};

pub const IDENTITY: u64 = 7;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub formation: Formation,
    /// The highest epoch counter on its disk.
    pub stored_counter: u64,
    /// The attempt number with which this process joined its latest epoch.
    last_joined_attempt: Option<u64>,
}

/// Index 0 of each array is the acceptor, and index 1 is the dialer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Connection {
    pub ranks: [usize; 2],
    kind: ChannelKind,
    pub is_open: [bool; 2],
    pub inboxes: [VecDeque<Heartbeat>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Connect {
        connection: usize,
    },
    /// Receives the next heartbeat, or the end of the stream.
    Receive {
        connection: usize,
        side: usize,
    },
    Prepare {
        rank: usize,
    },
    Join {
        rank: usize,
    },
    Tick {
        rank: usize,
    },
    /// One end closes, and what it had not yet received is lost.
    Reset {
        connection: usize,
        side: usize,
    },
    Fail {
        rank: usize,
    },
    Restart {
        rank: usize,
        has_empty_disk: bool,
        identity: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub processes: Vec<Process>,
    pub connections: Vec<Connection>,
    pub now_ns: u64,
    next_incarnation: u64,
    /// The latest epoch in which any node served.
    served_epoch: Option<Epoch>,
    /// The first safety property that was violated.
    pub violation: Option<&'static str>,
}

impl World {
    pub fn new(rank_count: usize, cables: &[(usize, usize)]) -> Self {
        let controls = (0..rank_count).flat_map(|high| (0..high).map(move |low| ([low, high], ChannelKind::Control)));
        let cables = cables.iter().map(|&(a, b)| ([a.min(b), a.max(b)], ChannelKind::Cable));
        let create_connection =
            |(ranks, kind)| Connection { ranks, kind, is_open: [false; 2], inboxes: Default::default() };
        let connections = controls.chain(cables).map(create_connection).collect();
        let mut world = Self {
            processes: Vec::new(),
            connections,
            now_ns: 0,
            next_incarnation: 0,
            served_epoch: None,
            violation: None,
        };
        world.processes = (0..rank_count).map(|rank| world.create_process(rank, rank_count, 0, IDENTITY)).collect();
        world
    }

    fn create_process(&mut self, rank: usize, rank_count: usize, stored_counter: u64, identity: u64) -> Process {
        let cables =
            self.connections.iter().filter(|cable| cable.kind == ChannelKind::Cable && cable.ranks.contains(&rank));
        let neighbors: Vec<_> = cables.map(|cable| cable.ranks[0] + cable.ranks[1] - rank).collect();
        self.next_incarnation += 1;
        let mut formation = Formation::new(rank, rank_count, &neighbors, self.next_incarnation);
        formation.handle_identity(identity, self.get_clock_ns(rank));
        Process { formation, stored_counter, last_joined_attempt: None }
    }

    /// The clocks of the nodes differ by hours.
    pub fn get_clock_ns(&self, rank: usize) -> u64 {
        self.now_ns + (rank as u64 * 5 % 7) * 3_600_000_000_000
    }

    pub fn get_stage(&self, rank: usize) -> Stage {
        self.processes[rank].formation.get_own_announcement().stage
    }

    pub fn get_epoch(&self, rank: usize) -> Option<&Epoch> {
        self.processes[rank].formation.get_own_announcement().epoch.as_ref()
    }

    pub fn is_group_serving(&self) -> bool {
        (0..self.processes.len())
            .all(|rank| self.get_stage(rank) == Stage::Serving && self.get_epoch(rank) == self.get_epoch(0))
    }

    fn get_channel_id(&self, connection: usize, side: usize) -> ChannelId {
        let Connection { ranks, kind, .. } = self.connections[connection];
        ChannelId { peer_rank: ranks[1 - side], kind }
    }

    fn get_incarnation(&self, rank: usize) -> u64 {
        self.processes[rank].formation.get_own_announcement().nonce.incarnation
    }

    pub fn is_enabled(&self, event: Event) -> bool {
        match event {
            Event::Connect { connection } => {
                let Connection { ranks, is_open, .. } = self.connections[connection];
                let is_acceptable = |side: usize| {
                    let formation = &self.processes[ranks[side]].formation;
                    formation
                        .is_acceptable(self.get_channel_id(connection, side), self.get_incarnation(ranks[1 - side]))
                };
                !is_open[1] && is_acceptable(0) && is_acceptable(1)
            }
            Event::Receive { connection, side } => {
                let Connection { is_open, inboxes, .. } = &self.connections[connection];
                is_open[side] && (!inboxes[side].is_empty() || !is_open[1 - side])
            }
            Event::Prepare { rank } => matches!(self.get_stage(rank), Stage::Loading | Stage::Stopping),
            // The merge of the request store completes only if every node takes part.
            Event::Join { rank } => {
                self.get_stage(rank) == Stage::Joining
                    && (0..self.processes.len()).all(|other| self.get_epoch(other) == self.get_epoch(rank))
            }
            Event::Reset { connection, side } => self.connections[connection].is_open[side],
            Event::Fail { rank } => self.get_epoch(rank).is_some(),
            Event::Tick { .. } | Event::Restart { .. } => true,
        }
    }

    /// Returns the events that need neither a fault nor time, whether or not they are enabled.
    pub fn list_progress_events(&self) -> Vec<Event> {
        let connection_events = (0..self.connections.len()).flat_map(|connection| {
            [
                Event::Connect { connection },
                Event::Receive { connection, side: 0 },
                Event::Receive { connection, side: 1 },
            ]
        });
        let rank_events = (0..self.processes.len()).flat_map(|rank| [Event::Prepare { rank }, Event::Join { rank }]);
        connection_events.chain(rank_events).collect()
    }

    pub fn apply_event(&mut self, event: Event) {
        match event {
            Event::Connect { connection } => {
                let ranks = self.connections[connection].ranks;
                self.connections[connection].is_open = [true; 2];
                self.connections[connection].inboxes = Default::default();
                for side in 0..2 {
                    let (id, incarnation) =
                        (self.get_channel_id(connection, side), self.get_incarnation(ranks[1 - side]));
                    self.run_handler(ranks[side], |formation, now_ns| {
                        assert!(formation.handle_connected(id, incarnation, now_ns))
                    });
                }
            }
            Event::Receive { connection, side } => match self.connections[connection].inboxes[side].pop_front() {
                Some(heartbeat) => {
                    let (rank, id) = (self.connections[connection].ranks[side], self.get_channel_id(connection, side));
                    self.run_handler(rank, |formation, now_ns| formation.handle_heartbeat(id, heartbeat, now_ns));
                }
                None => self.apply_event(Event::Reset { connection, side }),
            },
            Event::Reset { connection, side } => {
                let (rank, id) = (self.connections[connection].ranks[side], self.get_channel_id(connection, side));
                self.run_handler(rank, |formation, now_ns| formation.handle_closed(id, now_ns));
            }
            Event::Prepare { rank } => {
                let stored_counter = self.processes[rank].stored_counter;
                self.run_handler(rank, |formation, now_ns| formation.handle_prepared(stored_counter, now_ns));
            }
            Event::Join { rank } => {
                self.record_served_epoch(rank);
                self.run_handler(rank, Formation::handle_joined);
            }
            Event::Tick { rank } => self.run_handler(rank, Formation::handle_tick),
            Event::Fail { rank } => {
                self.run_handler(rank, |formation, now_ns| formation.handle_failure(EndCause::StoreStalled, now_ns))
            }
            Event::Restart { rank, has_empty_disk, identity } => {
                for connection in &mut self.connections {
                    if let Some(side) = connection.ranks.iter().position(|&end| end == rank) {
                        connection.is_open[side] = false;
                        connection.inboxes[side].clear();
                    }
                }
                let stored_counter = if has_empty_disk { 0 } else { self.processes[rank].stored_counter };
                self.processes[rank] = self.create_process(rank, self.processes.len(), stored_counter, identity);
                if self.processes.iter().all(|process| process.stored_counter == 0) {
                    self.served_epoch = None;
                }
            }
        }
    }

    fn check_property(&mut self, is_satisfied: bool, name: &'static str) {
        self.violation = self.violation.or((!is_satisfied).then_some(name));
    }

    fn record_served_epoch(&mut self, rank: usize) {
        let epoch = self.get_epoch(rank).cloned().expect("a joining node has an epoch");
        let is_ordered =
            self.served_epoch.as_ref().is_none_or(|served| *served == epoch || served.counter < epoch.counter);
        self.check_property(is_ordered, "served epochs have increasing counters while one disk survives");
        let has_one_identity = self.processes.iter().all(|process| {
            process.formation.get_own_announcement().identity
                == self.processes[0].formation.get_own_announcement().identity
        });
        self.check_property(has_one_identity, "the members of a served epoch have one identity");
        self.processes.iter_mut().for_each(|process| process.stored_counter = epoch.counter);
        self.served_epoch = Some(epoch);
    }

    fn run_handler(&mut self, rank: usize, handler: impl FnOnce(&mut Formation, u64)) {
        let (now_ns, previous_stage) = (self.get_clock_ns(rank), self.get_stage(rank));
        handler(&mut self.processes[rank].formation, now_ns);
        for action in self.processes[rank].formation.take_actions() {
            match action {
                Action::Send(id, heartbeat) => {
                    let (connection, side) = self.find_connection(rank, id);
                    if connection.is_open[1 - side] {
                        connection.inboxes[1 - side].push_back(heartbeat);
                    }
                }
                Action::Close(id) => {
                    let (connection, side) = self.find_connection(rank, id);
                    connection.is_open[side] = false;
                    connection.inboxes[side].clear();
                }
                Action::StartEpoch(epoch) => {
                    let nonce = epoch.nonces[rank];
                    let previous_attempt = self.processes[rank].last_joined_attempt.replace(nonce.attempt);
                    self.check_property(
                        nonce.incarnation == self.get_incarnation(rank),
                        "a process joins only with its own nonce",
                    );
                    self.check_property(previous_attempt < Some(nonce.attempt), "a nonce is used for one epoch");
                    let is_prepared = matches!(previous_stage, Stage::Waiting | Stage::Ready) || rank == 0;
                    self.check_property(is_prepared, "a follower joins only after its earlier work has returned");
                }
                Action::EndEpoch(_) => {
                    self.check_property(self.get_stage(rank) == Stage::Stopping, "a node stops before it rejoins")
                }
            }
        }
    }

    fn find_connection(&mut self, rank: usize, id: ChannelId) -> (&mut Connection, usize) {
        let ranks = [rank.min(id.peer_rank), rank.max(id.peer_rank)];
        let connection =
            self.connections.iter_mut().find(|connection| connection.ranks == ranks && connection.kind == id.kind);
        (connection.expect("every channel has a connection"), usize::from(rank > id.peer_rank))
    }
}
