//! One rank's endpoint of a group.

use std::net::TcpStream;
use std::sync::Arc;

use caldera_system::{RowTasks, ThreadPool, WaitPolicy};
use crossbeam_utils::CachePadded;

use crate::all_reduce::{LaneBuffers, ReduceCall, Reducer, get_phase_count};
use crate::calibration::{Measurements, combine_measurements, measure_links};
use crate::connection::{BLOCKING_LANE, Connection, LinkEmulation};
use crate::error::{CollectiveError, LinkError};
use crate::frame::{LinkKeys, MAX_PAYLOAD_BYTE_COUNT, Operation};
use crate::monitor::LinkMonitor;
use crate::packing::BLOCK_VALUE_COUNT;
use crate::routing::Router;
use crate::schedule::{LinkModel, RankPlan, ScheduleCost, ScheduleTable, generate_schedules};
use crate::topology::Topology;
use crate::wait::WaitContext;

/// The number of split all-reduces that can be in flight.
pub const LANE_COUNT: usize = 2;
/// The largest all-reduce: 2,048 rows of 12,288 values.
pub const MAX_VALUE_COUNT: usize = 24 << 20;

/// Called with the thread index while a thread waits for the network. It should work for 1-2 us, and return false when
/// it has no more work. It is not called under `WaitPolicy::Park`.
pub type IdleCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// What the threads of an all-reduce do for the caller.
#[derive(Clone, Copy)]
pub struct ThreadWork<'a> {
    /// `produce` runs when an all-reduce starts, and `consume` when it finishes. The row length must be a multiple of
    /// 32 that divides the value count.
    pub row_tasks: Option<RowTasks<'a>>,
    pub idle: IdleCallback<'a>,
}

impl ThreadWork<'_> {
    pub const NONE: Self = Self { row_tasks: None, idle: &|_| false };
}

/// A connected socket to a neighbor, with no unread bytes.
#[derive(Debug)]
pub struct Link {
    pub peer_rank: usize,
    pub stream: TcpStream,
    /// `None` disables encryption and authentication.
    pub keys: Option<LinkKeys>,
}

#[derive(Clone, Debug)]
pub struct CommunicatorOptions {
    pub rank: usize,
    pub topology: Topology,
    pub epoch: u64,
    pub emulation: LinkEmulation,
    pub wait_policy: WaitPolicy,
}

/// An all-reduce that has started.
#[derive(Clone, Copy)]
struct Reduction {
    sequence: u64,
    plan_index: usize,
    value_count: usize,
    next_phase: usize,
}

/// How far one call takes an all-reduce.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    NextRoundSent,
    Finished,
}

pub struct Communicator {
    options: CommunicatorOptions,
    /// In the order of `Topology::get_link_order`.
    connections: Vec<CachePadded<Connection>>,
    monitor: Arc<LinkMonitor>,
    next_sequence: u64,
    plans: Vec<RankPlan>,
    costs: Vec<ScheduleCost>,
    link_model: LinkModel,
    schedule_table: ScheduleTable,
    forced_plan_index: Option<usize>,
    reducer: Reducer,
    reductions: [Option<Reduction>; LANE_COUNT + 1],
    lane_buffers: [LaneBuffers; LANE_COUNT + 1],
    broadcast_router: Router,
    exchange_router: Router,
    gather_router: Router,
}

fn create_wait_context<'a>(
    monitor: &'a LinkMonitor,
    policy: WaitPolicy,
    reductions: &[Option<Reduction>],
) -> WaitContext<'a> {
    let lane_sequences = std::array::from_fn(|lane| reductions[lane].map(|reduction| reduction.sequence));
    WaitContext { monitor, policy, lane_sequences }
}

fn replace_bytes(target: &mut Vec<u8>, bytes: &[u8]) {
    target.clear();
    target.extend_from_slice(bytes);
}

impl Communicator {
    /// `links` must hold exactly one link per neighbor of `options.rank`, in any order. No I/O happens here.
    pub fn new(options: CommunicatorOptions, mut links: Vec<Link>) -> Result<Self, CollectiveError> {
        let (rank, topology) = (options.rank, &options.topology);
        options.emulation.validate()?;
        links.sort_by_key(|link| link.peer_rank);
        let peers: Vec<_> = links.iter().map(|link| link.peer_rank).collect();
        if rank >= topology.get_rank_count() || peers != topology.get_neighbors(rank) {
            let cables = topology.get_cables();
            return Err(CollectiveError::InvalidArgument(format!(
                "rank {rank} has links to {peers:?}, but the cables are {cables:?}"
            )));
        }
        let link_order = topology.get_link_order(rank);
        links.sort_by_key(|link| link_order.iter().position(|&peer| peer == link.peer_rank));
        let connections = links.into_iter().map(|link| Connection::new(link, &options).map(CachePadded::new));
        let connections = connections.collect::<Result<Vec<_>, _>>()?;
        let schedules = generate_schedules(topology);
        let costs: Vec<_> = schedules.iter().map(|schedule| ScheduleCost::new(schedule, topology)).collect();
        Ok(Self {
            monitor: Arc::new(LinkMonitor::new(connections.iter().map(|link| link.create_monitored_link()).collect())),
            connections,
            next_sequence: 0,
            plans: schedules.iter().map(|schedule| RankPlan::new(schedule, topology, rank)).collect(),
            schedule_table: ScheduleTable::new(&costs, &LinkModel::default()),
            costs,
            link_model: LinkModel::default(),
            forced_plan_index: None,
            reducer: Reducer::new(peers.len()),
            reductions: [None; _],
            lane_buffers: Default::default(),
            broadcast_router: Router::new(Operation::Broadcast, topology, rank),
            exchange_router: Router::new(Operation::Exchange, topology, rank),
            gather_router: Router::new(Operation::Gather, topology, rank),
            options,
        })
    }

    pub fn get_rank(&self) -> usize {
        self.options.rank
    }

    pub fn get_rank_count(&self) -> usize {
        self.options.topology.get_rank_count()
    }

    /// Returns the number of rounds of a split all-reduce of `value_count` values.
    pub fn get_round_count(&self, value_count: usize) -> usize {
        self.plans[self.select_plan(value_count, true)].rounds.len()
    }

    pub fn get_monitor(&self) -> Arc<LinkMonitor> {
        Arc::clone(&self.monitor)
    }

    pub fn get_link_model(&self) -> LinkModel {
        self.link_model
    }

    /// Measures every link, and selects the schedules from the combined measurements of all ranks. It is a collective.
    pub fn calibrate(&mut self, pool: &ThreadPool) -> Result<(), CollectiveError> {
        let sequence = self.begin_operation()?;
        let context = create_wait_context(&self.monitor, self.options.wait_policy, &self.reductions);
        let CommunicatorOptions { rank, ref topology, .. } = self.options;
        let measurements =
            measure_links(topology, rank, pool.get_thread_count(), &mut self.connections, context, sequence)
                .map_err(|error| self.monitor.record_error(error))?;
        let report = postcard::to_vec(&measurements).expect("measurements are serializable");
        let mut reports = vec![Vec::new(); self.get_rank_count()];
        self.exchange(pool, &vec![report; reports.len()], &mut reports)?;
        let parse_report = |(peer_rank, report): (usize, &Vec<u8>)| {
            let error = CollectiveError::Link { peer_rank, error: LinkError::Malformed("invalid calibration report") };
            postcard::from_bytes::<Measurements>(report).map_err(|_| self.monitor.record_error(error))
        };
        let measurements = reports.iter().enumerate().map(parse_report).collect::<Result<Vec<_>, _>>()?;
        let max_thread_count = measurements.iter().filter_map(Measurements::get_thread_count).max();
        for connection in &mut self.connections {
            connection.is_peer_slow = measurements[connection.peer_rank].get_thread_count() < max_thread_count;
        }
        self.link_model = combine_measurements(&measurements);
        self.schedule_table = ScheduleTable::new(&self.costs, &self.link_model);
        Ok(())
    }

    /// Returns the names of the all-reduce schedules for this topology.
    pub fn list_schedules(&self) -> Vec<String> {
        self.plans.iter().map(|plan| plan.name.clone()).collect()
    }

    /// Overrides the cost model, for tests and benchmarks. All ranks must pass the same `name`.
    pub fn force_schedule(&mut self, name: Option<&str>) -> Result<(), CollectiveError> {
        let find_plan = |name| {
            let create_error =
                || format!("unknown schedule {name:?}, expected one of {}", self.list_schedules().join(", "));
            self.plans
                .iter()
                .position(|plan| plan.name == name)
                .ok_or_else(|| CollectiveError::InvalidArgument(create_error()))
        };
        self.forced_plan_index = name.map(find_plan).transpose()?;
        Ok(())
    }

    /// Returns the name of the schedule that `all_reduce` uses for `value_count` values.
    pub fn get_schedule_name(&self, value_count: usize) -> &str {
        &self.plans[self.select_plan(value_count, false)].name
    }

    /// Returns the cost model's duration of `all_reduce` for `value_count` values.
    pub fn estimate_all_reduce_us(&self, value_count: usize) -> f64 {
        if self.connections.is_empty() {
            return 0.0;
        }
        self.costs[self.select_plan(value_count, false)].estimate_us(&self.link_model, value_count, false)
    }

    /// Replaces `values` by their wrapping sum over all ranks.
    pub fn all_reduce(
        &mut self,
        pool: &ThreadPool,
        values: &mut [i64],
        work: ThreadWork<'_>,
    ) -> Result<(), CollectiveError> {
        self.begin_reduction(BLOCKING_LANE, values.len())?;
        self.run_reduction(pool, BLOCKING_LANE, values, Goal::Finished, work)
    }

    /// Sends the first round of an all-reduce on `lane`, without waiting. `values` must stay unchanged until
    /// `finish_all_reduce` returns. Any other operation may run in between.
    pub fn start_all_reduce(
        &mut self,
        pool: &ThreadPool,
        lane: usize,
        values: &mut [i64],
        work: ThreadWork<'_>,
    ) -> Result<(), CollectiveError> {
        self.check_lane(lane)?;
        self.begin_reduction(lane, values.len())?;
        self.run_reduction(pool, lane, values, Goal::NextRoundSent, work)
    }

    /// If the all-reduce on `lane` has another round to send, receives the current round and sends that one. Calling
    /// this for both lanes in turn overlaps their later rounds. It is optional, but all ranks must agree.
    pub fn advance_all_reduce(
        &mut self,
        pool: &ThreadPool,
        lane: usize,
        values: &mut [i64],
        work: ThreadWork<'_>,
    ) -> Result<(), CollectiveError> {
        self.check_lane(lane)?;
        self.run_reduction(pool, lane, values, Goal::NextRoundSent, work)
    }

    pub fn finish_all_reduce(
        &mut self,
        pool: &ThreadPool,
        lane: usize,
        values: &mut [i64],
        work: ThreadWork<'_>,
    ) -> Result<(), CollectiveError> {
        self.check_lane(lane)?;
        self.run_reduction(pool, lane, values, Goal::Finished, work)
    }

    /// Replaces `message` on every rank by that of rank 0. Only the calling thread waits, so the pool's workers can park.
    pub fn broadcast(&mut self, _pool: &ThreadPool, message: &mut Vec<u8>) -> Result<(), CollectiveError> {
        let sequence = self.begin_operation()?;
        self.check_message(message)?;
        let context = create_wait_context(&self.monitor, self.options.wait_policy, &self.reductions);
        self.broadcast_router.route_messages(None, context, sequence, &mut self.connections, |_| message)?;
        self.broadcast_router.deliver_messages(|_, payload| replace_bytes(message, payload));
        Ok(())
    }

    /// Sets `incoming[s]` on rank `d` to `outgoing[d]` of rank `s`, for all ranks `s` and `d`.
    pub fn exchange(
        &mut self,
        pool: &ThreadPool,
        outgoing: &[Vec<u8>],
        incoming: &mut [Vec<u8>],
    ) -> Result<(), CollectiveError> {
        let sequence = self.begin_operation()?;
        self.check_entry_count("outgoing", outgoing)?;
        self.check_entry_count("incoming", incoming)?;
        outgoing.iter().try_for_each(|message| self.check_message(message))?;
        let context = create_wait_context(&self.monitor, self.options.wait_policy, &self.reductions);
        self.exchange_router
            .route_messages(Some(pool), context, sequence, &mut self.connections, |rank| &outgoing[rank])?;
        self.exchange_router.deliver_messages(|source, payload| replace_bytes(&mut incoming[source], payload));
        replace_bytes(&mut incoming[self.options.rank], &outgoing[self.options.rank]);
        Ok(())
    }

    /// Sets `incoming[s]` on rank 0 to the `message` of rank `s`. Other ranks ignore `incoming`.
    pub fn gather(
        &mut self,
        pool: &ThreadPool,
        message: &[u8],
        incoming: &mut [Vec<u8>],
    ) -> Result<(), CollectiveError> {
        let sequence = self.begin_operation()?;
        self.check_message(message)?;
        if self.options.rank == 0 {
            self.check_entry_count("incoming", incoming)?;
            replace_bytes(&mut incoming[0], message);
        }
        let context = create_wait_context(&self.monitor, self.options.wait_policy, &self.reductions);
        self.gather_router.route_messages(Some(pool), context, sequence, &mut self.connections, |_| message)?;
        self.gather_router.deliver_messages(|source, payload| replace_bytes(&mut incoming[source], payload));
        Ok(())
    }

    fn begin_operation(&mut self) -> Result<u64, CollectiveError> {
        self.monitor.check_running()?;
        self.next_sequence += 1;
        Ok(self.next_sequence)
    }

    /// An invalid argument fails the communicator, because the other ranks would wait for this one forever.
    fn check_argument(&self, is_valid: bool, describe: impl FnOnce() -> String) -> Result<(), CollectiveError> {
        if is_valid { Ok(()) } else { Err(self.monitor.record_error(CollectiveError::InvalidArgument(describe()))) }
    }

    fn check_lane(&self, lane: usize) -> Result<(), CollectiveError> {
        self.check_argument(lane < LANE_COUNT, || format!("lane {lane} is not below {LANE_COUNT}"))
    }

    fn check_message(&self, message: &[u8]) -> Result<(), CollectiveError> {
        let describe = || format!("a message of {} bytes exceeds the limit of {MAX_PAYLOAD_BYTE_COUNT}", message.len());
        self.check_argument(message.len() <= MAX_PAYLOAD_BYTE_COUNT, describe)
    }

    fn check_entry_count(&self, name: &str, messages: &[Vec<u8>]) -> Result<(), CollectiveError> {
        let describe = || format!("{name} has {} entries for {} ranks", messages.len(), self.get_rank_count());
        self.check_argument(messages.len() == self.get_rank_count(), describe)
    }

    fn select_plan(&self, value_count: usize, is_split: bool) -> usize {
        let forced_index = self.forced_plan_index.filter(|&index| self.costs[index].supports_value_count(value_count));
        forced_index.unwrap_or_else(|| self.schedule_table.select_schedule(value_count, is_split))
    }

    fn begin_reduction(&mut self, lane: usize, value_count: usize) -> Result<(), CollectiveError> {
        let sequence = self.begin_operation()?;
        self.check_argument(self.reductions[lane].is_none(), || format!("lane {lane} has an unfinished all-reduce"))?;
        let describe = || format!("an all-reduce of {value_count} values exceeds the limit of {MAX_VALUE_COUNT}");
        self.check_argument(value_count <= MAX_VALUE_COUNT, describe)?;
        let plan_index = self.select_plan(value_count, lane != BLOCKING_LANE);
        self.reductions[lane] = Some(Reduction { sequence, plan_index, value_count, next_phase: 0 });
        Ok(())
    }

    fn run_reduction(
        &mut self,
        pool: &ThreadPool,
        lane: usize,
        values: &mut [i64],
        goal: Goal,
        work: ThreadWork<'_>,
    ) -> Result<(), CollectiveError> {
        self.monitor.check_running()?;
        let Some(reduction) = self.reductions[lane].filter(|reduction| reduction.value_count == values.len()) else {
            return self.check_argument(false, || format!("lane {lane} has no all-reduce of {} values", values.len()));
        };
        if let Some(tasks @ RowTasks { row_length, row_bounds, .. }) = work.row_tasks {
            let is_valid = row_length.is_multiple_of(BLOCK_VALUE_COUNT)
                && tasks.covers_values(values.len(), pool.get_thread_count());
            self.check_argument(is_valid, || {
                format!("row_length {row_length} or row_bounds {row_bounds:?} is invalid for {} values", values.len())
            })?;
        }
        let plan = &mut self.plans[reduction.plan_index];
        if plan.thread_links.len() != pool.get_thread_count() {
            plan.assign_links(pool.get_thread_count());
        }
        let is_finishing = goal == Goal::Finished;
        let end = if is_finishing { get_phase_count(plan) } else { reduction.next_phase.next_multiple_of(2) + 1 };
        if reduction.next_phase > 0 && end > get_phase_count(plan) {
            return Ok(());
        }
        let row_tasks = work.row_tasks.map(|tasks| RowTasks {
            produce: tasks.produce.filter(|_| reduction.next_phase == 0),
            consume: tasks.consume.filter(|_| is_finishing),
            ..tasks
        });
        if !self.connections.is_empty() {
            let (phases, work) = (reduction.next_phase..end, ThreadWork { row_tasks, ..work });
            let context = create_wait_context(&self.monitor, self.options.wait_policy, &self.reductions);
            let call = ReduceCall { plan, phases, lane, sequence: reduction.sequence, context, work };
            self.reducer.run_phases(pool, call, &mut self.connections, &mut self.lane_buffers[lane], values)?;
        } else if let Some(row_tasks) = row_tasks {
            row_tasks.run_tasks(pool, values);
        }
        self.reductions[lane] = Some(Reduction { next_phase: end, ..reduction });
        if is_finishing {
            self.reductions[lane] = None;
        }
        Ok(())
    }
}
