//! The control messages of an epoch, delivered by direct calls, and the tests of steps without a member.

use std::sync::{Arc, Mutex, OnceLock};

use caldera_collective::{Communicator, Topology};
use caldera_engine::{ControlMessage, EpochControl, StallLimits};
use caldera_system::{NodeId, NodeSet};

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, create_generation};

/// With these, the slowest rank is excluded again and again, the leader included.
pub const STRICT_STALL_LIMITS: StallLimits = StallLimits { cost_ratio: 0.0, min_delay_ns: 0, readmission_delay_ns: 0 };

#[derive(Default)]
struct NetworkState {
    silent_node: Option<NodeId>,
    /// (source, destination, message), from or to `silent_node`.
    delayed_messages: Vec<(NodeId, NodeId, ControlMessage)>,
    now_ns: u64,
}

#[derive(Default)]
pub struct ControlNetwork {
    /// Of each member, the leader first.
    controls: OnceLock<Vec<(NodeId, Arc<EpochControl>)>>,
    state: Mutex<NetworkState>,
}

impl ControlNetwork {
    pub fn connect(communicators: &[Communicator]) -> Arc<Self> {
        let network = Arc::new(Self::default());
        let create_control = |communicator: &Communicator| {
            let (source, network) = (communicator.get_rank(), Arc::downgrade(&network));
            let send_message = move |destination, message| {
                network.upgrade().inspect(|network| network.deliver_message(source, destination, message));
            };
            (source, Arc::new(EpochControl::new(communicator, send_message)))
        };
        network.controls.get_or_init(|| communicators.iter().map(create_control).collect());
        network
    }

    pub fn get_control(&self, node: NodeId) -> Arc<EpochControl> {
        self.controls.wait().iter().find(|(member, _)| *member == node).unwrap().1.clone()
    }

    fn deliver_message(&self, source: NodeId, destination: NodeId, message: ControlMessage) {
        let mut state = self.state.lock().unwrap();
        if [Some(source), Some(destination)].contains(&state.silent_node) {
            return state.delayed_messages.push((source, destination, message));
        }
        drop(state);
        self.get_control(destination).handle_message(source, message);
    }

    /// Silences `node`, and lets time pass on the leader. If a step is abandoned, the node waits in it until `resume_node`.
    pub fn pause_node(&self, node: NodeId) {
        if self.state.lock().unwrap().silent_node != Some(node) {
            self.resume_node();
            self.state.lock().unwrap().silent_node = Some(node);
        }
        for _ in 0..8 {
            let now_ns = {
                let mut state = self.state.lock().unwrap();
                state.now_ns += 1_000_000_000;
                state.now_ns
            };
            self.controls.wait()[0].1.handle_tick(now_ns);
        }
    }

    pub fn resume_node(&self) {
        let mut state = self.state.lock().unwrap();
        state.silent_node = None;
        let messages = std::mem::take(&mut state.delayed_messages);
        drop(state);
        messages
            .into_iter()
            .for_each(|(source, destination, message)| self.deliver_message(source, destination, message));
    }
}

fn load_group(model: &TestModel, topology: Topology, stall_limits: Option<StallLimits>) -> Group {
    Group::load_edited(model, topology, 64, |group| {
        (group.standby_nodes, group.scheduler_options.stall_limits) = (NodeSet::from_count(8), stall_limits);
        group.draft_model = Some(model.create_draft_model(2));
    })
}

/// A silent rank never learns that its step was abandoned, so the streams finish only if the others do without it.
#[test]
fn streams_finish_while_any_follower_is_silent() {
    for (model, topology) in
        MODEL_NAMES.map(TestModel::generate).iter().zip([Topology::mesh, Topology::cliques].repeat(3))
    {
        let mut group = load_group(model, topology(8).unwrap(), None);
        for node in [1, 4, 7] {
            let generations =
                [(node, 70), (node + 1, 130)].map(|(id, length)| create_generation(id as u64, length, 150));
            let monitor = group.get_leader_monitor();
            let count_abandoned_steps = || monitor.get_statistics().scheduler.unwrap_or_default().abandoned_step_total;
            let previous_count = count_abandoned_steps();
            let streams = group.run_epoch(|client| {
                let network = client.network.clone();
                client.run_until(&generations, |_| {
                    if count_abandoned_steps() == previous_count {
                        network.pause_node(node);
                    }
                    false
                })
            });
            assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
            assert!(count_abandoned_steps() > previous_count, "node {node}");
        }
    }
}

#[test]
fn stalling_ranks_leave_and_return_without_a_change_of_any_token() {
    for (model, topology) in MODEL_NAMES.map(TestModel::generate).iter().zip([Topology::mesh, Topology::ring].repeat(3))
    {
        let mut group = load_group(model, topology(3).unwrap(), Some(STRICT_STALL_LIMITS));
        let generations = [(1, 70), (2, 400)].map(|(id, length)| create_generation(id, length, 200));
        assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
        let statistics = group.get_statistics();
        assert!(statistics.exclusion_total > 1 && statistics.copied_page_total > 0, "{statistics:?}");
    }
}
