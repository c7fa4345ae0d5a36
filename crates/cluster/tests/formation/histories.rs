//! Explores every sequence of a few partitions, restarts, disk losses and `failover` commands. Between two of them the
//! real state machines run in one fixed order, until nothing is left to do or until only one member has begun to serve.

use caldera_system::NodeSet;
use stateright::{Checker, Model, Property};

use crate::world::{CaughtUpRule, Event, IDENTITY, LOST_WRITE, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Cuts the connections from `node` to `peers`, and repairs all others.
    Cut {
        node: usize,
        peers: NodeSet,
        stops_at_first_join: bool,
    },
    Inject(Event),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct History {
    pub world: World,
    /// By connection.
    is_cut: Vec<bool>,
    step_count: usize,
    is_settled: bool,
    has_livelock: bool,
}

impl History {
    pub fn start(node_count: usize, max_missing_count: usize, rule: CaughtUpRule) -> Self {
        let mut world = World::with_mesh_cables(node_count, max_missing_count);
        world.caught_up_rule = rule;
        let is_cut = vec![false; world.connections.len()];
        Self { world, is_cut, step_count: 0, is_settled: false, has_livelock: false }
    }

    pub fn apply_step(&mut self, step: Step) -> &mut Self {
        self.step_count += 1;
        match step {
            Step::Cut { node, peers, .. } => {
                self.cut_connections(|[a, b]| (a == node && peers.contains(b)) || (b == node && peers.contains(a)))
            }
            Step::Inject(event) => _ = self.world.apply_if_enabled(event),
        }
        self.run_nodes(matches!(step, Step::Cut { stops_at_first_join: true, .. }));
        self
    }

    fn run_nodes(&mut self, stops_at_first_join: bool) {
        const MAX_ROUND_COUNT: usize = 200;
        let mut events = self.world.list_progress_events();
        events.retain(|event| !matches!(*event, Event::Connect { connection } if self.is_cut[connection]));
        self.is_settled = false;
        for _ in 0..MAX_ROUND_COUNT {
            self.is_settled = true;
            for &event in &events {
                if self.world.apply_if_enabled(event) {
                    self.is_settled = false;
                    if stops_at_first_join && matches!(event, Event::Join { .. }) {
                        return;
                    }
                }
            }
            if self.is_settled {
                return;
            }
        }
        self.has_livelock = true;
    }

    pub fn isolate_node(&mut self, node: usize) -> &mut Self {
        let peers = self.world.get_all_nodes();
        self.apply_step(Step::Cut { node, peers, stops_at_first_join: false })
    }

    /// Cuts every connection of `nodes`, and repairs all others.
    pub fn isolate_nodes(&mut self, nodes: &[usize]) -> &mut Self {
        self.cut_connections(|ranks| ranks.iter().any(|rank| nodes.contains(rank)));
        self.run_nodes(false);
        self
    }

    fn cut_connections(&mut self, is_cut: impl Fn([usize; 2]) -> bool) {
        self.is_cut = self.world.connections.iter().map(|connection| is_cut(connection.ranks)).collect();
        for connection in (0..self.is_cut.len()).filter(|&connection| self.is_cut[connection]) {
            (0..2).for_each(|side| _ = self.world.apply_if_enabled(Event::Reset { connection, side }));
        }
    }

    pub fn repair_cuts(&mut self, stops_at_first_join: bool) -> &mut Self {
        self.apply_step(Step::Cut { node: 0, peers: NodeSet::EMPTY, stops_at_first_join })
    }

    pub fn restart_node(&mut self, rank: usize, has_empty_disk: bool) -> &mut Self {
        self.apply_step(Step::Inject(Event::Restart { rank, has_empty_disk, identity: IDENTITY }))
    }

    pub fn run_failover(&mut self, absent_node: usize) -> &mut Self {
        self.apply_step(Step::Inject(Event::Failover { absent_node }))
    }

    pub fn list_serving_nodes(&self) -> Vec<usize> {
        assert_eq!((self.world.violation, self.has_livelock), (None, false));
        self.world.find_serving_members().into_iter().flatten().collect()
    }

    /// Returns whether some connected list has more than `max_missing_count` processes that were in a served epoch.
    fn is_group_expected(&self) -> bool {
        let (all_nodes, world) = (self.world.get_all_nodes(), &self.world);
        let is_connected = |members: NodeSet| {
            let mut cuts = world.connections.iter().zip(&self.is_cut).filter(|(_, is_cut)| **is_cut);
            cuts.all(|(connection, _)| !connection.ranks.iter().all(|&rank| members.contains(rank)))
        };
        let has_enough_survivors =
            |members: NodeSet| members.iter().filter(|&rank| world.processes[rank].has_synced).count() > 1;
        let mut lists = all_nodes.iter().map(|node| all_nodes.without(node));
        is_connected(all_nodes)
            || world.max_missing_count > 0
                && lists.any(|members| is_connected(members) && has_enough_survivors(members))
    }
}

struct HistoryModel {
    initial_history: History,
    max_step_count: usize,
}

impl Model for HistoryModel {
    type State = History;
    type Action = Step;

    fn init_states(&self) -> Vec<History> {
        vec![History { step_count: 0, ..self.initial_history.clone() }]
    }

    fn actions(&self, history: &History, steps: &mut Vec<Step>) {
        if history.step_count == self.max_step_count {
            return;
        }
        let all_nodes = history.world.get_all_nodes();
        let cuts =
            all_nodes.iter().map(|node| (node, all_nodes)).chain([(0, NodeSet::EMPTY), (0, NodeSet::from_node(1))]);
        steps.extend(cuts.flat_map(|(node, peers)| {
            [false, true].map(|stops_at_first_join| Step::Cut { node, peers, stops_at_first_join })
        }));
        let events = all_nodes.iter().flat_map(|rank| {
            let [intact, empty] =
                [false, true].map(|has_empty_disk| Event::Restart { rank, has_empty_disk, identity: IDENTITY });
            [intact, empty, Event::Failover { absent_node: rank }]
        });
        steps.extend(events.filter(|&event| history.world.is_enabled(event)).map(Step::Inject));
    }

    fn next_state(&self, history: &History, step: Step) -> Option<History> {
        let mut history = history.clone();
        history.apply_step(step);
        Some(history)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LOST_WRITE, |_, history| history.world.violation != Some(LOST_WRITE)),
            Property::<Self>::always("the other safety properties hold", |_, history| {
                history.world.violation.is_none_or(|violation| violation == LOST_WRITE)
            }),
            Property::<Self>::always("a group that may form does", |_, history| {
                let is_blocked = history.is_settled && history.world.find_serving_members().is_none();
                !history.has_livelock && (!is_blocked || !history.is_group_expected())
            }),
            Property::<Self>::sometimes("a reduced group serves", |_, history| {
                history.world.find_serving_members().is_some_and(|members| members != history.world.get_all_nodes())
            }),
        ]
    }
}

fn check_histories(max_missing_count: usize, rule: CaughtUpRule, max_step_count: usize) -> impl Checker<HistoryModel> {
    let mut initial_history = History::start(3, max_missing_count, rule);
    initial_history.repair_cuts(false);
    let thread_count = caldera_cluster::resources::get_core_count().min(8);
    let checker = HistoryModel { initial_history, max_step_count }.checker().threads(thread_count).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn no_history_of_six_faults_loses_a_write_or_blocks_a_group() {
    (0..2)
        .for_each(|max_missing_count| check_histories(max_missing_count, CaughtUpRule::AtSync, 6).assert_properties());
}

#[test]
fn without_the_caught_up_rule_a_write_is_lost() {
    check_histories(1, CaughtUpRule::Always, 4).assert_any_discovery(LOST_WRITE);
}

#[test]
fn nodes_that_are_caught_up_only_once_they_serve_can_block_the_group() {
    // Only node 0 begins to serve, and then it dies.
    for (rule, expected_nodes) in [(CaughtUpRule::AtServing, vec![]), (CaughtUpRule::AtSync, vec![1, 2])] {
        assert_eq!(History::start(3, 1, rule).repair_cuts(true).isolate_node(0).list_serving_nodes(), expected_nodes);
    }
}

#[test]
fn waiver_outlasts_a_failed_formation_but_not_a_restart_a_store_loss_or_a_full_group() {
    let mut history = History::start(4, 0, CaughtUpRule::AtSync);
    assert!(history.repair_cuts(false).isolate_node(0).list_serving_nodes().is_empty());
    assert_eq!(history.run_failover(0).list_serving_nodes(), [1, 2, 3]);
    assert_eq!(history.apply_step(Step::Inject(Event::Fail { rank: 2 })).list_serving_nodes(), [1, 2, 3]);
    assert!(history.clone().restart_node(2, false).list_serving_nodes().is_empty());
    assert!(history.clone().apply_step(Step::Inject(Event::LoseStore { rank: 2 })).list_serving_nodes().is_empty());
    assert_eq!(history.repair_cuts(false).list_serving_nodes(), [0, 1, 2, 3]);
    assert!(history.isolate_node(0).list_serving_nodes().is_empty());
}

#[test]
fn one_cut_link_gives_one_stable_group() {
    let mut history = History::start(4, 1, CaughtUpRule::AtSync);
    history.repair_cuts(false).apply_step(Step::Cut {
        node: 0,
        peers: NodeSet::from_node(1),
        stops_at_first_join: false,
    });
    assert!([[0, 2, 3], [1, 2, 3]].map(Vec::from).contains(&history.list_serving_nodes()));
}

#[test]
fn seven_empty_disks_wait_for_the_eighth_node() {
    let mut history = History::start(8, 1, CaughtUpRule::AtSync);
    assert_eq!(history.repair_cuts(false).isolate_node(7).list_serving_nodes().len(), 7);
    for rank in 0..7 {
        history.world.apply_event(Event::Restart { rank, has_empty_disk: true, identity: IDENTITY });
    }
    assert!(history.isolate_node(7).list_serving_nodes().is_empty());
    assert_eq!(history.repair_cuts(false).list_serving_nodes().len(), 8);
}

#[test]
fn members_must_be_joined_by_cables_and_cover_the_absent_node() {
    let mut history = History::start(4, 1, CaughtUpRule::AtSync);
    history.world = World::new(4, &[(0, 1), (1, 2), (2, 3)], 1);
    history.repair_cuts(false);
    assert!(history.clone().isolate_node(1).list_serving_nodes().is_empty());
    assert_eq!(history.clone().isolate_node(3).list_serving_nodes(), [0, 1, 2]);
    history.world.run_handler(1, |formation, now_ns| formation.handle_coverage(NodeSet::from_node(0), now_ns));
    assert!(history.isolate_node(3).list_serving_nodes().is_empty());
    assert_eq!(history.isolate_node(0).list_serving_nodes(), [1, 2, 3]);
}
