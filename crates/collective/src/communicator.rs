//! One rank's endpoint of a group.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use caldera_system::{NodeSet, ThreadPool, WaitPolicy, get_monotonic_ns};

use crate::broadcast::Broadcaster;
use crate::calibration::{combine_measurements, measure_links};
use crate::channel::{Channel, OperationShape, PendingOperation, Wait, poll_channels};
use crate::error::{CollectiveError, LinkError};
use crate::reduction::packing::BLOCK_VALUE_COUNT;
use crate::reduction::{ReduceCall, Reducer};
use crate::routes::Routes;
use crate::schedule::{AllReduceEstimator, LinkModel};
use crate::times::{CollectiveTimes, OperationTimer};
use crate::topology::Topology;
use crate::transport::frame::{
    BLOCKING_CHANNEL, BROADCAST_CHANNEL, CHANNEL_COUNT, FrameId, MAX_PAYLOAD_BYTE_COUNT, Operation,
};
use crate::transport::monitor::LinkMonitor;
use crate::transport::wait::WaitContext;
use crate::transport::{Link, LinkEmulation, LinkStream, Transport};

/// The largest all-reduce: 2,048 rows of 12,288 values, and their checksum.
pub const MAX_VALUE_COUNT: usize = (24 << 20) + 1;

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
    /// Those of the other ranks that have been excluded, or of none.
    inactive_routes: Vec<Routes>,
    forced_plan_index: Option<usize>,
    reducer: Reducer,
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
            routes: Routes::new(topology, rank, None, LinkModel::default()).expect("a topology is connected"),
            inactive_routes: Vec::new(),
            forced_plan_index: None,
            reducer: Reducer::new(peers.len()),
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
        if excluded_rank == self.routes.excluded_rank {
            return Ok(());
        }
        let routes = match self.inactive_routes.iter().position(|routes| routes.excluded_rank == excluded_rank) {
            Some(index) => Some(self.inactive_routes.swap_remove(index)),
            None => Routes::new(&self.options.topology, self.options.rank, excluded_rank, self.get_link_model()),
        };
        self.check_argument(routes.is_some(), || {
            format!("the members are not connected without rank {excluded_rank:?}")
        })?;
        self.inactive_routes.extend(routes.map(|routes| std::mem::replace(&mut self.routes, routes)));
        self.forced_plan_index = None;
        // An excluded rank may share its cores, and then the kernel wakes it sooner if it neither spins nor yields.
        self.transport.wait_policy = if self.is_excluded() { WaitPolicy::Sleep } else { self.options.wait_policy };
        Ok(())
    }

    fn is_excluded(&self) -> bool {
        self.routes.excluded_rank == Some(self.options.rank)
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
        self.reducer.reset_barriers();
        self.channels.iter_mut().for_each(Channel::begin_step);
        self.transport.begin_step(step_id);
        Ok(())
    }

    /// Returns the totals since the last call.
    pub fn take_times(&mut self) -> CollectiveTimes {
        CollectiveTimes { sent_byte_count: self.transport.take_sent_byte_count(), ..std::mem::take(&mut self.times) }
    }

    /// Replaces `values` by their wrapping sum over all ranks.
    pub fn all_reduce(&mut self, pool: &ThreadPool, values: &mut [i64]) -> Result<(), CollectiveError> {
        self.advance_reduction(pool, BLOCKING_CHANNEL, values, &[], Wait::BLOCKING).map(drop)
    }

    /// Starts or continues an all-reduce on `channel`. Until it is ready, the caller passes the same `values` and does
    /// not change them. Without waiting, it continues only with frames that `poll_links` has received.
    pub fn poll_all_reduce(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        values: &mut [i64],
        wait: Wait<'_>,
    ) -> Poll<Result<(), CollectiveError>> {
        self.check_channel(channel)?;
        self.advance_reduction(pool, channel, values, &[], wait)?.map(Ok)
    }

    /// Like `poll_all_reduce`, but member `i` gets only the sums from `bounds[i]` to `bounds[i + 1]`, and its other
    /// values become 0. `bounds` are multiples of 32 that ascend from 0 to the value count.
    pub fn poll_reduce_scatter(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        values: &mut [i64],
        bounds: &[usize],
        wait: Wait<'_>,
    ) -> Poll<Result<(), CollectiveError>> {
        self.check_channel(channel)?;
        let member_count = self.routes.participant_count;
        let is_valid = bounds.len() == member_count + 1
            && (bounds[0], bounds[member_count]) == (0, values.len())
            && bounds.is_sorted()
            && bounds.iter().all(|bound| bound.is_multiple_of(BLOCK_VALUE_COUNT));
        self.check_argument(is_valid, || {
            format!("bounds {bounds:?} do not divide {} values among {member_count} members", values.len())
        })?;
        self.advance_reduction(pool, channel, values, bounds, wait)?.map(Ok)
    }

    /// Starts or continues to send `message` to every member on `channel`. When it is ready, `get_gathered_message`
    /// has the messages of the others.
    pub fn poll_all_gather(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        message: &[u8],
        wait: Wait<'_>,
    ) -> Poll<Result<(), CollectiveError>> {
        self.check_channel(channel)?;
        self.check_message(message)?;
        let round_count = self.routes.all_gather_routers[channel].get_round_count();
        let shape = OperationShape { operation: Operation::AllGather, plan_index: 0, round_count, size: message.len() };
        let count_frames =
            |this: &Self, round, link| this.routes.all_gather_routers[channel].count_received_frames(round, link);
        let run_phases = |this: &mut Self, id, phases| {
            let (context, connections) = this.transport.borrow_links();
            let router = &mut this.routes.all_gather_routers[channel];
            router.route_messages(Some(pool), context, (id, phases), connections, |_| message)
        };
        self.advance_operation(channel, shape, wait, count_frames, run_phases)?.map(Ok)
    }

    /// Returns the message of `source` in the last all-gather on `channel`, or `None` unless it is another member.
    /// Panics if that all-gather has not completed.
    pub fn get_gathered_message(&self, channel: usize, source: usize) -> Option<&[u8]> {
        self.routes.all_gather_routers[channel].find_gathered_message(source)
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
            self.broadcaster.send_message(context, connections, self.routes.excluded_rank, message)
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
        router.route_messages(pool, context, (id, 0..2 * round_count), connections, get_outgoing)?;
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
        let forced_index = self
            .forced_plan_index
            .filter(|&index| self.routes.estimator.costs[index].supports_value_count(value_count));
        forced_index.unwrap_or_else(|| self.routes.estimator.select_schedule(value_count))
    }

    /// Runs a reduce-scatter, or an all-reduce if `bucket_bounds` is empty.
    fn advance_reduction(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        values: &mut [i64],
        bucket_bounds: &[usize],
        wait: Wait<'_>,
    ) -> Result<Poll<()>, CollectiveError> {
        let value_count = values.len();
        let describe = || format!("a reduction of {value_count} values exceeds the limit of {MAX_VALUE_COUNT}");
        self.check_argument(value_count <= MAX_VALUE_COUNT, describe)?;
        self.check_argument(!self.is_excluded(), || "an excluded rank takes part in no reduction".to_owned())?;
        let (operation, plan_index) = match bucket_bounds {
            [] => (Operation::AllReduce, self.select_plan(value_count)),
            _ => (Operation::ReduceScatter, self.routes.estimator.costs.len()),
        };
        let plan = &mut self.routes.plans[plan_index];
        if plan.thread_links.len() != pool.get_thread_count() {
            plan.assign_links(pool.get_thread_count());
        }
        let shape = OperationShape { operation, plan_index, round_count: plan.rounds.len(), size: value_count };
        let count_frames = |this: &Self, round: usize, link: usize| {
            this.routes.plans[plan_index].rounds[round].receives[link].len().min(1)
        };
        self.advance_operation(channel, shape, wait, count_frames, |this, id, phases| {
            let call = ReduceCall {
                plan: &this.routes.plans[plan_index],
                bucket_bounds,
                phases,
                id,
                idle: wait.get_idle_callback(),
            };
            this.reducer.run_phases(pool, call, &mut this.transport, &mut this.channels[channel].buffers, values)
        })
    }

    /// Starts an operation if `channel` has none, and calls `run_phases` for the phases that `wait` allows. Phase `2 * r`
    /// sends round `r`, and phase `2 * r + 1` receives its `count_frames(r, link)` frames.
    fn advance_operation(
        &mut self,
        channel: usize,
        shape: OperationShape,
        wait: Wait<'_>,
        count_frames: impl Fn(&Self, usize, usize) -> usize,
        run_phases: impl FnOnce(&mut Self, FrameId, Range<usize>) -> Result<(), CollectiveError>,
    ) -> Result<Poll<()>, CollectiveError> {
        self.transport.monitor.check_running()?;
        let mut pending = match self.channels[channel].pending.take() {
            Some(pending) => pending,
            None => PendingOperation::new(self.begin_operation(channel, shape.operation)?, shape),
        };
        let describe = || format!("channel {channel} has the unfinished {:?}, but got {shape:?}", pending.shape);
        self.check_argument(pending.shape == shape, describe)?;
        let phases = pending.take_phases(wait);
        if !phases.is_empty() {
            let start_ns = get_monotonic_ns();
            run_phases(self, pending.id, phases.clone())?;
            pending.timer.record_call(start_ns, self.transport.borrow_links().1);
        }
        if phases.end == 2 * shape.round_count {
            pending.timer.add_to_times(shape.round_count, self.routes.estimator.get_link_model(), &mut self.times);
            return Ok(Poll::Ready(()));
        }
        for link in 0..self.transport.get_link_count() {
            pending.frame_counts[link] = count_frames(self, phases.end / 2, link) as u8;
        }
        self.channels[channel].pending = Some(pending);
        Ok(Poll::Pending)
    }
}
