//! One rank's endpoint of a group.

#[allow(unsafe_code)]
mod pipelined;

use std::sync::Arc;

use caldera_system::{NodeSet, ThreadPool, WaitPolicy, get_monotonic_ns};

use crate::broadcast::Broadcaster;
use crate::calibration::{combine_measurements, measure_links};
use crate::channel::{Channel, Wait, poll_channels};
use crate::choices::LinkChoices;
use crate::error::{CollectiveError, LinkError};
use crate::reduction::packing::Packer;
use crate::routes::{Participants, Routes};
use crate::schedule::{AllReduceEstimator, LinkModel};
use crate::times::{CollectiveTimes, OperationTimer};
use crate::topology::Topology;
use crate::transport::frame::{
    BLOCKING_CHANNEL, BROADCAST_CHANNEL, CHANNEL_COUNT, FrameId, MAX_PAYLOAD_BYTE_COUNT, Operation,
};
use crate::transport::monitor::LinkMonitor;
use crate::transport::wait::WaitContext;
use crate::transport::{Link, LinkEmulation, LinkStream, Transport};

/// The largest all-reduce: 2,048 rows of 12,288 values.
pub const MAX_VALUE_COUNT: usize = 24 << 20;

#[derive(Clone, Debug)]
pub struct CommunicatorOptions {
    pub rank: usize,
    /// Its members take part in all operations, unless one is excluded.
    pub topology: Topology,
    pub epoch: u64,
    pub emulation: LinkEmulation,
    pub wait_policy: WaitPolicy,
}

pub struct Communicator {
    options: CommunicatorOptions,
    /// Its links are in the order of `Topology::get_link_order`.
    transport: Transport,
    channels: [Channel; BROADCAST_CHANNEL],
    times: CollectiveTimes,
    routes: Routes,
    /// Those of the other participants that earlier steps had.
    inactive_routes: Vec<Routes>,
    forced_plan_index: Option<usize>,
    packer: Packer,
    broadcaster: Broadcaster,
}

fn replace_bytes(target: &mut Vec<u8>, bytes: &[u8]) {
    target.clear();
    target.extend_from_slice(bytes);
}

impl Communicator {
    /// `links` must hold exactly one link per neighbor of `options.rank`, in any order. No I/O happens here.
    pub fn new(options: CommunicatorOptions, mut links: Vec<Link<impl LinkStream>>) -> Result<Self, CollectiveError> {
        let (rank, topology) = (options.rank, &options.topology);
        options.emulation.validate()?;
        links.sort_by_key(|link| link.peer_rank);
        let peers: Vec<_> = links.iter().map(|link| link.peer_rank).collect();
        if !topology.iterate_members().any(|member| member == rank) || peers != topology.get_neighbors(rank) {
            let expected_links = topology.get_links();
            return Err(CollectiveError::InvalidArgument(format!(
                "rank {rank} has links to {peers:?}, but the topology has {expected_links:?}"
            )));
        }
        let link_order = topology.get_link_order(rank);
        links.sort_by_key(|link| link_order.iter().position(|&peer| peer == link.peer_rank));
        Ok(Self {
            transport: Transport::new(links, options.epoch, options.emulation, options.wait_policy)?,
            channels: Default::default(),
            times: CollectiveTimes::default(),
            routes: Routes::new(topology, rank, Participants::All, LinkModel::default())
                .expect("a topology is connected"),
            inactive_routes: Vec::new(),
            forced_plan_index: None,
            packer: Packer::detect(),
            broadcaster: Broadcaster::new(topology, rank),
            options,
        })
    }

    pub fn get_rank(&self) -> usize {
        self.options.rank
    }

    pub fn get_rank_count(&self) -> usize {
        self.options.topology.get_rank_count()
    }

    pub fn get_topology(&self) -> &Topology {
        &self.options.topology
    }

    pub fn get_monitor(&self) -> Arc<LinkMonitor> {
        Arc::clone(&self.transport.monitor)
    }

    /// Until the monotonic time `deadline_ns`, each frame that this rank sends has a digest of its plaintext. A memory error
    /// in the buffers of either end then fails that link, like damage on its cable. It costs a copy and two hashes of each payload.
    pub fn set_digest_deadline(&mut self, deadline_ns: Option<u64>) {
        self.transport.borrow_links().1.iter_mut().for_each(|connection| connection.set_digest_deadline(deadline_ns));
    }

    pub fn get_link_model(&self) -> LinkModel {
        *self.routes.estimator.get_link_model()
    }

    /// Its predictions are equal on all ranks.
    pub fn get_estimator(&self) -> &AllReduceEstimator {
        &self.routes.estimator
    }

    /// Measures every link, and selects the schedules from the combined measurements of all ranks. It is a collective.
    pub fn calibrate(&mut self, pool: &ThreadPool) -> Result<(), CollectiveError> {
        self.recalibrate(pool, None)
    }

    /// Like `calibrate`, but keeps the `previous_model` of the first rank that has one. Only the links of the ranks
    /// without one are then measured, briefly and for their `LinkStatistics`.
    pub fn recalibrate(&mut self, pool: &ThreadPool, previous_model: Option<LinkModel>) -> Result<(), CollectiveError> {
        let thread_count = pool.get_thread_count();
        let (models, thread_counts): (Vec<_>, Vec<_>) =
            self.exchange_reports(pool, &(previous_model, thread_count))?.into_iter().unzip();
        let members = self.options.topology.get_members();
        let new_ranks: NodeSet = members.iter().filter(|&rank| models[rank].is_none()).collect();
        let id = self.begin_operation(BLOCKING_CHANNEL, Operation::Calibration)?;
        let (context, connections) = self.transport.borrow_links();
        for connection in connections.iter_mut() {
            connection.is_peer_slow = thread_counts.iter().any(|&count| thread_counts[connection.peer_rank] < count);
        }
        let CommunicatorOptions { rank, ref topology, .. } = self.options;
        let measurements = measure_links(topology, rank, thread_count, new_ranks, connections, context, id)
            .map_err(|error| self.transport.monitor.record_error(error))?;
        let thread_count = members.iter().map(|rank| thread_counts[rank]).fold(thread_count, usize::min);
        let model = match models.into_iter().flatten().next() {
            Some(model) => LinkModel { thread_count, ..model },
            None => combine_measurements(&self.exchange_reports(pool, &measurements)?),
        };
        self.set_link_model(model);
        Ok(())
    }

    /// Replaces the result of the calibration. All ranks must pass the same `model`.
    pub fn set_link_model(&mut self, model: LinkModel) {
        self.routes.estimator.set_link_model(model);
        self.inactive_routes.clear();
    }

    /// Returns the `report` of each rank, and the default for one that is no member.
    fn exchange_reports<T>(&mut self, pool: &ThreadPool, report: &T) -> Result<Vec<T>, CollectiveError>
    where
        T: Default + serde::Serialize + serde::de::DeserializeOwned,
    {
        let report = postcard::to_vec(report).expect("calibration reports are serializable");
        let mut reports = vec![Vec::new(); self.get_rank_count()];
        self.exchange(pool, &vec![report; reports.len()], &mut reports)?;
        let parse_report = |(peer_rank, report): (usize, &Vec<u8>)| {
            if !self.options.topology.get_members().contains(peer_rank) {
                return Ok(T::default());
            }
            let error = CollectiveError::Link { peer_rank, error: LinkError::Malformed("invalid calibration report") };
            postcard::from_bytes(report).map_err(|_| self.transport.monitor.record_error(error))
        };
        reports.iter().enumerate().map(parse_report).collect()
    }

    /// Returns the names of the all-reduce schedules for this topology.
    pub fn list_schedules(&self) -> Vec<String> {
        self.routes.plans[..self.routes.estimator.costs.len()].iter().map(|plan| plan.name.clone()).collect()
    }

    /// Overrides the cost model, for tests and benchmarks. All ranks must pass the same `name`.
    pub fn force_schedule(&mut self, name: Option<&str>) -> Result<(), CollectiveError> {
        let find_plan = |name| {
            let create_error =
                || format!("unknown schedule {name:?}, expected one of {}", self.list_schedules().join(", "));
            self.routes.plans[..self.routes.estimator.costs.len()]
                .iter()
                .position(|plan| plan.name == name)
                .ok_or_else(|| CollectiveError::InvalidArgument(create_error()))
        };
        self.forced_plan_index = name.map(find_plan).transpose()?;
        Ok(())
    }

    /// Applies to the following operations. All ranks call it with equal `choices` while no operation is unfinished.
    pub fn set_choices(&mut self, choices: LinkChoices) {
        self.transport.choices = choices;
    }

    /// Returns the name of the schedule that `all_reduce` uses for `value_count` values.
    pub fn get_schedule_name(&self, value_count: usize) -> &str {
        &self.routes.plans[self.select_plan(value_count)].name
    }

    /// Returns the cost model's duration of `all_reduce` for `value_count` values, also with a forced schedule.
    pub fn estimate_all_reduce_us(&self, value_count: usize) -> f64 {
        self.routes.estimator.costs[self.select_plan(value_count)]
            .estimate_us(self.routes.estimator.get_link_model(), value_count)
    }

    /// Leaves one member out of the following operations, or none. All members call it between the same two steps, and
    /// the leader before its next broadcast, which still reaches every member. An excluded leader also takes part in
    /// exchanges and gathers.
    pub fn set_excluded_rank(&mut self, excluded_rank: Option<usize>) -> Result<(), CollectiveError> {
        self.select_routes(excluded_rank.map_or(Participants::All, Participants::Without))
    }

    /// Limits the following reductions and all-gathers to `members`, which include this rank, until `set_excluded_rank`.
    /// Every member of the topology calls it between the same two steps, each with its own subgroup.
    pub fn set_subgroup(&mut self, members: NodeSet) -> Result<(), CollectiveError> {
        self.select_routes(Participants::Subgroup(members))
    }

    fn select_routes(&mut self, participants: Participants) -> Result<(), CollectiveError> {
        if participants == self.routes.participants {
            return Ok(());
        }
        let routes = match self.inactive_routes.iter().position(|routes| routes.participants == participants) {
            Some(index) => Some(self.inactive_routes.swap_remove(index)),
            None => Routes::new(&self.options.topology, self.options.rank, participants, self.get_link_model()),
        };
        self.check_argument(routes.is_some(), || match participants.get_excluded_rank() {
            excluded_rank @ Some(_) => format!("the members are not connected without rank {excluded_rank:?}"),
            None => format!("{participants:?} is not connected, or lacks this rank"),
        })?;
        self.inactive_routes.extend(routes.map(|routes| std::mem::replace(&mut self.routes, routes)));
        self.forced_plan_index = None;
        // An excluded rank may share its cores, and then the kernel wakes it sooner if it neither spins nor yields.
        self.transport.wait_policy = if self.is_excluded() { WaitPolicy::Sleep } else { self.options.wait_policy };
        Ok(())
    }

    fn is_excluded(&self) -> bool {
        self.routes.participants == Participants::Without(self.options.rank)
    }

    /// Writes what the sockets accept of the bytes that are still queued, such as those for an excluded rank.
    pub fn flush_links(&mut self) -> Result<(), CollectiveError> {
        self.transport.flush_links()
    }

    /// Starts a step, whose ID must exceed that of the last one and be equal on all ranks. Unfinished operations are
    /// abandoned, and frames of earlier steps are discarded. Broadcasts belong to no step, so one can announce the ID.
    pub fn begin_step(&mut self, step_id: u64) -> Result<(), CollectiveError> {
        let last_step_id = self.transport.get_step_id();
        self.check_argument(step_id > last_step_id, || format!("step {step_id} follows step {last_step_id}"))?;
        self.channels.iter_mut().for_each(Channel::begin_step);
        self.transport.begin_step(step_id);
        Ok(())
    }

    /// Returns the totals since the last call.
    pub fn take_times(&mut self) -> CollectiveTimes {
        CollectiveTimes { sent_byte_count: self.transport.take_sent_byte_count(), ..std::mem::take(&mut self.times) }
    }

    /// Writes and reads the frames of all unfinished operations. If it waits, it returns once one of them can continue.
    pub fn poll_links(&mut self, pool: &ThreadPool, wait: Wait<'_>) -> Result<(), CollectiveError> {
        poll_channels(pool, &mut self.transport, &mut self.channels[..CHANNEL_COUNT], wait)
    }

    /// Replaces `message` on every rank by that of the leader. Only the calling thread waits, so the pool's workers can park.
    /// A rank skips the messages that a later one has overtaken, which is possible only if the excluded rank changes.
    pub fn broadcast(&mut self, _pool: &ThreadPool, message: &mut Vec<u8>) -> Result<(), CollectiveError> {
        self.transport.monitor.check_running()?;
        let is_leader = self.options.rank == self.options.topology.get_leader();
        if is_leader {
            self.check_message(message)?;
        }
        let (context, connections) = self.transport.borrow_links();
        let context = WaitContext { step_id: 0, ..context };
        let result = if is_leader {
            self.broadcaster.send_message(context, connections, self.routes.participants.get_excluded_rank(), message)
        } else {
            self.broadcaster.receive_message(context, connections, message)
        };
        result.map_err(|error| self.transport.monitor.record_error(error))
    }

    /// Sets `incoming[s]` on rank `d` to `outgoing[d]` of rank `s`, for all members `s` and `d`. Both slices have an entry
    /// for every rank, and `incoming` is empty for a rank that is no member.
    pub fn exchange(
        &mut self,
        pool: &ThreadPool,
        outgoing: &[Vec<u8>],
        incoming: &mut [Vec<u8>],
    ) -> Result<(), CollectiveError> {
        let id = self.begin_operation(BLOCKING_CHANNEL, Operation::Exchange)?;
        self.check_entry_count("outgoing", outgoing)?;
        self.check_entry_count("incoming", incoming)?;
        outgoing.iter().try_for_each(|message| self.check_message(message))?;
        self.route_messages(pool, id, |rank| &outgoing[rank])?;
        incoming.iter_mut().for_each(Vec::clear);
        self.routes.exchange_router.deliver_messages(|source, payload| replace_bytes(&mut incoming[source], payload));
        replace_bytes(&mut incoming[self.options.rank], &outgoing[self.options.rank]);
        Ok(())
    }

    /// Sets `incoming[s]` on the leader to the `message` of member `s`, or empties it. Other ranks ignore `incoming`.
    pub fn gather(
        &mut self,
        pool: &ThreadPool,
        message: &[u8],
        incoming: &mut [Vec<u8>],
    ) -> Result<(), CollectiveError> {
        let id = self.begin_operation(BLOCKING_CHANNEL, Operation::Gather)?;
        self.check_message(message)?;
        if self.options.rank == self.options.topology.get_leader() {
            self.check_entry_count("incoming", incoming)?;
            incoming.iter_mut().for_each(Vec::clear);
            replace_bytes(&mut incoming[self.options.rank], message);
        }
        self.route_messages(pool, id, |_| message)?;
        self.routes.gather_router.deliver_messages(|source, payload| replace_bytes(&mut incoming[source], payload));
        Ok(())
    }

    /// Runs the exchange or the gather `id`.
    fn route_messages<'a>(
        &mut self,
        pool: &ThreadPool,
        id: FrameId,
        get_outgoing: impl Fn(usize) -> &'a [u8] + Sync,
    ) -> Result<(), CollectiveError> {
        let pool = Some(pool).filter(|_| !self.is_excluded());
        let (context, connections) = self.transport.borrow_links();
        let is_gather = id.operation == Operation::Gather as u8;
        let router = if is_gather { &mut self.routes.gather_router } else { &mut self.routes.exchange_router };
        let (round_count, mut timer, start_ns) =
            (router.get_round_count(), OperationTimer::default(), get_monotonic_ns());
        router.route_messages(pool, context, id, connections, get_outgoing)?;
        timer.record_call(start_ns, connections);
        timer.add_to_times(round_count, self.routes.estimator.get_link_model(), &mut self.times);
        Ok(())
    }

    fn begin_operation(&mut self, channel: usize, operation: Operation) -> Result<FrameId, CollectiveError> {
        self.transport.monitor.check_running()?;
        let sequence = self.channels[channel].take_sequence();
        Ok(FrameId {
            step_id: self.transport.get_step_id(),
            channel: channel as u8,
            sequence,
            operation: operation as u8,
            round: 0,
        })
    }

    /// An invalid argument fails the communicator, because the other ranks would wait for this one forever.
    fn check_argument(&self, is_valid: bool, describe: impl FnOnce() -> String) -> Result<(), CollectiveError> {
        if is_valid {
            Ok(())
        } else {
            Err(self.transport.monitor.record_error(CollectiveError::InvalidArgument(describe())))
        }
    }

    fn check_channel(&self, channel: usize) -> Result<(), CollectiveError> {
        self.check_argument(channel < CHANNEL_COUNT, || format!("channel {channel} is not below {CHANNEL_COUNT}"))
    }

    fn check_message(&self, message: &[u8]) -> Result<(), CollectiveError> {
        let describe = || format!("a message of {} bytes exceeds the limit of {MAX_PAYLOAD_BYTE_COUNT}", message.len());
        self.check_argument(message.len() <= MAX_PAYLOAD_BYTE_COUNT, describe)
    }

    fn check_entry_count(&self, name: &str, messages: &[Vec<u8>]) -> Result<(), CollectiveError> {
        let describe = || format!("{name} has {} entries for {} ranks", messages.len(), self.get_rank_count());
        self.check_argument(messages.len() == self.get_rank_count(), describe)
    }

    fn select_plan(&self, value_count: usize) -> usize {
        let forced_index =
            self.forced_plan_index.or(self.transport.choices.schedule.get_schedule_index()).filter(|&index| {
                self.routes.estimator.costs.get(index).is_some_and(|cost| cost.supports_value_count(value_count))
            });
        forced_index.unwrap_or_else(|| self.routes.estimator.select_schedule(value_count))
    }
}
