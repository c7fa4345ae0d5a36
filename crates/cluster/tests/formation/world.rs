//! Formation state machines joined by ordered in-memory connections. The caller chooses the order of all events.

use std::collections::VecDeque;

use caldera_cluster::formation::{
    Action, ChannelId, ChannelKind, EndCause, Epoch, Formation, GroupRules, Heartbeat, Stage, StoreState, Waiver,
};
use caldera_system::NodeSet;

use crate::shared::Shared;

pub const IDENTITY: u64 = 7;
pub const LOST_WRITE: &str = "a group that serves has the latest confirmed write";

/// When a process reports that it is caught up. Only `AtSync` is right; the others show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CaughtUpRule {
    AtSync,
    AtServing,
    Always,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub formation: Formation,
    /// The highest epoch counter on its disk. Each epoch that serves confirms one write, for which this also stands.
    pub stored_counter: u64,
    /// It has synced a merge since it started or lost its store.
    pub has_synced: bool,
    has_served: bool,
    /// Its disk was emptied after its last merge.
    is_disk_replaced: bool,
    loss_count: u64,
    /// The attempt number with which this process joined its latest epoch.
    last_joined_attempt: Option<u64>,
}

/// Index 0 of each array is the acceptor, and index 1 is the dialer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Connection {
    pub ranks: [usize; 2],
    pub kind: ChannelKind,
    pub is_open: [bool; 2],
    pub inboxes: [VecDeque<Shared<Heartbeat>>; 2],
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
    /// An excluded node copies the saved requests. The world ignores the data, so no property may rely on it.
    CopyStore {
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
    /// The process restarts on a backup from the first epoch.
    RestoreDisk {
        rank: usize,
    },
    /// `START_DELAY_NS` has passed for every process.
    EndStartDelay,
    /// The store of a running process is damaged.
    LoseStore {
        rank: usize,
    },
    /// The operator runs `caldera failover`, and has checked that two of the other disks are intact.
    Failover {
        absent_node: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub processes: Vec<Shared<Process>>,
    pub connections: Vec<Shared<Connection>>,
    pub now_ns: u64,
    rules: Shared<GroupRules>,
    pub max_missing_count: usize,
    pub caught_up_rule: CaughtUpRule,
    /// The source of incarnations and waiver IDs.
    next_incarnation: u64,
    /// The latest epoch in which any node served.
    served_epoch: Option<Epoch>,
    /// The first safety property that was violated.
    pub violation: Option<&'static str>,
}

impl World {
    pub fn new(rank_count: usize, cables: &[(usize, usize)], max_missing_count: usize) -> Self {
        let rules = GroupRules::new(rank_count, cables, max_missing_count);
        let controls = (0..rank_count).flat_map(|high| (0..high).map(move |low| ([low, high], ChannelKind::Control)));
        let cables = cables.iter().map(|&(a, b)| ([a.min(b), a.max(b)], ChannelKind::Cable));
        let create_connection =
            |(ranks, kind)| Connection { ranks, kind, is_open: [false; 2], inboxes: Default::default() };
        let connections = controls.chain(cables).map(create_connection).map(Shared::from).collect();
        let mut world = Self {
            processes: Vec::new(),
            connections,
            now_ns: 0,
            rules: rules.into(),
            max_missing_count,
            caught_up_rule: CaughtUpRule::AtSync,
            next_incarnation: 0,
            served_epoch: None,
            violation: None,
        };
        world.processes = (0..rank_count).map(|rank| world.create_process(rank, 0, IDENTITY).into()).collect();
        world
    }

    pub fn with_mesh_cables(rank_count: usize, max_missing_count: usize) -> Self {
        let cables: Vec<_> = (0..rank_count).flat_map(|high| (0..high).map(move |low| (low, high))).collect();
        Self::new(rank_count, &cables, max_missing_count)
    }

    fn create_process(&mut self, rank: usize, stored_counter: u64, identity: u64) -> Process {
        self.next_incarnation += 1;
        let mut formation = Formation::new(rank, GroupRules::clone(&self.rules), self.next_incarnation);
        formation.handle_identity(identity, self.get_clock_ns(rank));
        formation.handle_merged_epoch(stored_counter, self.get_clock_ns(rank));
        formation.handle_coverage(self.get_all_nodes(), self.get_clock_ns(rank));
        let (has_synced, has_served, is_disk_replaced, loss_count, last_joined_attempt) = Default::default();
        Process { formation, stored_counter, has_synced, has_served, is_disk_replaced, loss_count, last_joined_attempt }
    }

    pub fn get_all_nodes(&self) -> NodeSet {
        self.rules.get_all_nodes()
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

    fn has_all_members(&self, epoch: &Epoch) -> bool {
        epoch.members.iter().all(|rank| self.get_epoch(rank) == Some(epoch))
    }

    /// Returns the members of the epoch in which all members serve.
    pub fn find_serving_members(&self) -> Option<NodeSet> {
        let epochs = self.get_all_nodes().iter().filter_map(|rank| self.get_epoch(rank));
        let mut lists = epochs.filter(|epoch| self.has_all_members(epoch)).map(|epoch| epoch.members);
        lists.find(|members| members.iter().all(|rank| self.get_stage(rank) == Stage::Serving))
    }

    pub fn is_group_serving(&self) -> bool {
        self.find_serving_members() == Some(self.get_all_nodes())
    }

    fn get_channel_id(&self, connection: usize, side: usize) -> ChannelId {
        let Connection { ranks, kind, .. } = *self.connections[connection];
        ChannelId { peer_rank: ranks[1 - side], kind }
    }

    fn get_incarnation(&self, rank: usize) -> u64 {
        self.processes[rank].formation.get_own_announcement().nonce.incarnation
    }

    pub fn is_enabled(&self, event: Event) -> bool {
        match event {
            Event::Connect { connection } => {
                let Connection { ranks, is_open, .. } = *self.connections[connection];
                let is_acceptable = |side: usize| {
                    let formation = &self.processes[ranks[side]].formation;
                    formation
                        .is_acceptable(self.get_channel_id(connection, side), self.get_incarnation(ranks[1 - side]))
                };
                !is_open[1] && is_acceptable(0) && is_acceptable(1)
            }
            Event::Receive { connection, side } => {
                let Connection { is_open, inboxes, .. } = &*self.connections[connection];
                is_open[side] && (!inboxes[side].is_empty() || !is_open[1 - side])
            }
            Event::Prepare { rank } => matches!(self.get_stage(rank), Stage::Loading | Stage::Stopping),
            // The merge of the request store completes only if every member takes part.
            Event::Join { rank } => {
                self.get_stage(rank) == Stage::Joining
                    && self.get_epoch(rank).is_some_and(|epoch| self.has_all_members(epoch))
            }
            Event::CopyStore { rank } => {
                let formation = &self.processes[rank].formation;
                let copied_counter = formation.get_own_announcement().copied_epoch_counter;
                formation.find_epoch_without_self().is_some_and(|epoch| Some(epoch.counter) != copied_counter)
            }
            Event::Reset { connection, side } => self.connections[connection].is_open[side],
            Event::Fail { rank } | Event::LoseStore { rank } => self.get_epoch(rank).is_some(),
            Event::Failover { absent_node } => {
                let members = self.get_all_nodes().without(absent_node);
                !self.is_group_serving()
                    && members.iter().filter(|&rank| !self.processes[rank].is_disk_replaced).count() > 1
            }
            Event::Tick { .. } | Event::Restart { .. } | Event::RestoreDisk { .. } | Event::EndStartDelay => true,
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
        let rank_events = (0..self.processes.len())
            .flat_map(|rank| [Event::Prepare { rank }, Event::Join { rank }, Event::CopyStore { rank }]);
        connection_events.chain(rank_events).collect()
    }

    pub fn apply_if_enabled(&mut self, event: Event) -> bool {
        let is_enabled = self.is_enabled(event);
        if is_enabled {
            self.apply_event(event);
        }
        is_enabled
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
                    self.run_handler(rank, |formation, now_ns| {
                        formation.handle_heartbeat(id, Heartbeat::clone(&heartbeat), now_ns)
                    });
                }
                None => self.apply_event(Event::Reset { connection, side }),
            },
            Event::Reset { connection, side } => {
                let (rank, id) = (self.connections[connection].ranks[side], self.get_channel_id(connection, side));
                self.run_handler(rank, |formation, now_ns| formation.handle_closed(id, now_ns));
            }
            Event::Prepare { rank } => {
                let Process { stored_counter, has_synced, has_served, loss_count, .. } = *self.processes[rank];
                let is_caught_up = match self.caught_up_rule {
                    CaughtUpRule::AtSync => has_synced,
                    CaughtUpRule::AtServing => has_served,
                    CaughtUpRule::Always => true,
                };
                let store = StoreState { epoch_counter: stored_counter, is_caught_up, loss_count };
                self.run_handler(rank, |formation, now_ns| formation.handle_prepared(store, now_ns));
            }
            Event::Join { rank } => {
                self.record_served_epoch(rank);
                self.run_handler(rank, Formation::handle_joined);
            }
            Event::CopyStore { rank } => self.run_handler(rank, |formation, now_ns| {
                formation.handle_store_copy(formation.find_epoch_without_self().map(|epoch| epoch.counter), now_ns);
            }),
            Event::Tick { rank } => self.run_handler(rank, Formation::handle_tick),
            Event::Fail { rank } => {
                self.run_handler(rank, |formation, now_ns| formation.handle_failure(EndCause::StoreStalled, now_ns))
            }
            Event::LoseStore { rank } => {
                let process = &mut *self.processes[rank];
                (process.stored_counter, process.has_synced, process.has_served) = (0, false, false);
                (process.is_disk_replaced, process.loss_count) = (true, process.loss_count + 1);
                self.apply_event(Event::Fail { rank });
            }
            Event::Failover { absent_node } => {
                self.next_incarnation += 1;
                let waiver = Waiver {
                    absent_nodes: NodeSet::from_node(absent_node),
                    id: self.next_incarnation,
                    accepts_stale_stores: true,
                };
                for rank in self.get_all_nodes().without(absent_node) {
                    self.run_handler(rank, |formation, now_ns| _ = formation.handle_waiver(waiver, now_ns));
                }
            }
            Event::RestoreDisk { rank } => {
                let process = self.create_process(rank, 1, IDENTITY);
                self.replace_process(rank, process.into());
            }
            Event::EndStartDelay => {
                self.get_all_nodes().iter().for_each(|rank| self.run_handler(rank, Formation::handle_start_delay_end))
            }
            Event::Restart { rank, has_empty_disk, identity } => {
                let stored_counter = if has_empty_disk { 0 } else { self.processes[rank].stored_counter };
                let is_disk_replaced = has_empty_disk || self.processes[rank].is_disk_replaced;
                let process = Process { is_disk_replaced, ..self.create_process(rank, stored_counter, identity) };
                self.replace_process(rank, process.into());
            }
        }
    }

    /// Lets `previous`, from the world of another configuration, continue as `rank`.
    pub fn continue_process(&mut self, rank: usize, previous: &Process, renumber_nodes: fn(NodeSet) -> NodeSet) {
        let mut process =
            Process { has_synced: previous.has_synced, ..self.create_process(rank, previous.stored_counter, IDENTITY) };
        process.formation.inherit_state(&previous.formation, renumber_nodes, self.get_clock_ns(rank));
        self.replace_process(rank, process.into());
    }

    pub fn replace_process(&mut self, rank: usize, process: Shared<Process>) {
        for connection in &mut self.connections {
            if let Some(side) = connection.ranks.iter().position(|&end| end == rank) {
                connection.is_open[side] = false;
                connection.inboxes[side].clear();
            }
        }
        self.processes[rank] = process;
    }

    fn check_property(&mut self, is_satisfied: bool, name: &'static str) {
        self.violation = self.violation.or((!is_satisfied).then_some(name));
    }

    fn record_served_epoch(&mut self, rank: usize) {
        let epoch = self.get_epoch(rank).cloned().expect("a joining node has an epoch");
        let members = epoch.members;
        self.processes[rank].has_served = true;
        if self.served_epoch.as_ref() == Some(&epoch) {
            return;
        }
        if let Some(served_counter) = self.served_epoch.as_ref().map(|served| served.counter) {
            // A full group forms even if no disk has the write any more.
            let has_write = members.iter().any(|member| self.processes[member].stored_counter == served_counter);
            self.check_property(has_write || members == self.get_all_nodes(), LOST_WRITE);
            self.check_property(!has_write || served_counter < epoch.counter, "served epochs have increasing counters");
        }
        let get_identity = |member: usize| self.processes[member].formation.get_own_announcement().identity;
        let has_one_identity = members.iter().all(|member| get_identity(member) == get_identity(rank));
        self.check_property(has_one_identity, "the members of a served epoch have one identity");
        for member in members {
            let process = &mut *self.processes[member];
            (process.stored_counter, process.has_synced, process.is_disk_replaced) = (epoch.counter, true, false);
        }
        self.served_epoch = Some(epoch);
    }

    pub fn run_handler(&mut self, rank: usize, handler: impl FnOnce(&mut Formation, u64)) {
        let (now_ns, previous_stage) = (self.get_clock_ns(rank), self.get_stage(rank));
        handler(&mut self.processes[rank].formation, now_ns);
        for action in self.processes[rank].formation.take_actions() {
            match action {
                Action::Send(id, heartbeat) => {
                    let (connection, side) = self.find_connection(rank, id);
                    if connection.is_open[1 - side] {
                        connection.inboxes[1 - side].push_back((*heartbeat).into());
                    }
                }
                Action::Close(id) => {
                    let (connection, side) = self.find_connection(rank, id);
                    connection.is_open[side] = false;
                    connection.inboxes[side].clear();
                }
                Action::StartEpoch(epoch) => {
                    let nonce = epoch.nonces[epoch.members.find_position(rank).expect("a node is in its epoch")];
                    let previous_attempt = self.processes[rank].last_joined_attempt.replace(nonce.attempt);
                    self.check_property(
                        nonce.incarnation == self.get_incarnation(rank),
                        "a process joins only with its own nonce",
                    );
                    self.check_property(previous_attempt < Some(nonce.attempt), "a nonce is used for one epoch");
                    let is_prepared = previous_stage == Stage::Waiting || epoch.members.first() == Some(rank);
                    self.check_property(is_prepared, "a follower joins only after its earlier work has returned");
                }
                Action::EndEpoch => {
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
