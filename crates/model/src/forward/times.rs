//! Where the time of a step goes.

use std::ops::Range;

use caldera_collective::CollectiveTimes;
use caldera_system::get_monotonic_ns;
use serde::{Deserialize, Serialize};

/// Cumulative time of a rank by part of the step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepTimes {
    /// Residual updates and norms.
    pub norm_ns: u64,
    /// The Q, K, V and attention output matrices.
    pub projection_ns: u64,
    pub attention_ns: u64,
    /// The MLP, or the router and the experts.
    pub mlp_ns: u64,
    /// The output head and the sampler.
    pub sampling_ns: u64,
    /// The draft model. It is no part of the compute time, because ranks draft for unequal numbers of sequences.
    pub draft_ns: u64,
    /// Slices of a prefill chunk, during the collectives of another batch. It is no part of any other time.
    pub background_ns: u64,
    /// Collectives, including the wait for slower ranks.
    pub wait_ns: u64,
    /// The part of `mlp_ns` that selects experts.
    pub router_ns: u64,
    /// The parts of `wait_ns`, as in `CollectiveTimes`.
    pub wait_cpu_ns: u64,
    pub wait_latency_ns: u64,
    pub wait_transmission_ns: u64,
    pub wait_skew_ns: u64,
    pub sent_byte_count: u64,
    /// The weights of the routed experts that were read.
    pub expert_byte_count: u64,
}

impl StepTimes {
    pub fn add_collective_times(&mut self, times: CollectiveTimes) {
        self.wait_cpu_ns += times.cpu_ns;
        self.wait_latency_ns += times.latency_ns;
        self.wait_transmission_ns += times.transmission_ns;
        self.wait_skew_ns += times.skew_ns;
        self.sent_byte_count += times.sent_byte_count;
    }

    pub fn get_attention_stage_ns(&self) -> u64 {
        self.projection_ns + self.attention_ns
    }

    pub fn get_compute_ns(&self) -> u64 {
        self.norm_ns + self.projection_ns + self.attention_ns + self.mlp_ns + self.sampling_ns
    }
}

/// The time of some layers, and its parts.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LayerTimes {
    #[serde(skip)]
    pub duration_ns: u64,
    /// With a dense MLP or a shared expert.
    pub experts_ns: u64,
    pub attention_ns: u64,
    pub projections_ns: u64,
    pub collectives_ns: u64,
    pub router_ns: u64,
    /// With residual updates, and the encoding of gathered rows.
    pub norms_ns: u64,
    /// Assigning experts to ranks, and grouping their rows.
    pub planning_ns: u64,
    pub expert_byte_count: u64,
}

/// The totals of a `StepTimer` at the start of a layer.
#[derive(Clone, Copy)]
struct TimerSnapshot {
    times: StepTimes,
    last_ns: u64,
    planning_ns: u64,
}

/// Attributes consecutive intervals to the parts of a step.
#[derive(Default)]
pub struct StepTimer {
    pub times: StepTimes,
    last_ns: u64,
    /// A part of `times.mlp_ns`. It is measured only with `layer_starts`.
    planning_ns: u64,
    /// `None` while serving, which then reads no further clock.
    layer_starts: Option<Vec<TimerSnapshot>>,
}

impl StepTimer {
    /// Returns a timer for one step that supports `add_layer_times`.
    pub fn with_layer_times(layer_count: usize) -> Self {
        Self { layer_starts: Some(Vec::with_capacity(layer_count)), ..Self::default() }
    }

    fn take_snapshot(&self) -> TimerSnapshot {
        TimerSnapshot { times: self.times, last_ns: self.last_ns, planning_ns: self.planning_ns }
    }

    /// A layer starts when the first micro-batch reaches it.
    pub(crate) fn record_layer_start(&mut self, layer_index: usize) {
        if let Some(mut starts) = self.layer_starts.take_if(|starts| starts.len() == layer_index) {
            starts.push(self.take_snapshot());
            self.layer_starts = Some(starts);
        }
    }

    /// Ends an interval that the next `record_part` would add to `mlp_ns`.
    pub(crate) fn record_planning(&mut self) {
        if self.layer_starts.is_some() {
            self.planning_ns += self.record_part(|times| &mut times.mlp_ns);
        }
    }

    /// Adds the mean over `layers` of the completed step to `total`. Panics unless the timer is from `with_layer_times`.
    pub fn add_layer_times(&self, layers: Range<usize>, total: &mut LayerTimes) {
        let starts = self.layer_starts.as_ref().expect("the timer records no layer times");
        let (start, end) = (starts[layers.start], starts.get(layers.end).copied().unwrap_or(self.take_snapshot()));
        let get_mean = |get_total: fn(TimerSnapshot) -> u64| (get_total(end) - get_total(start)) / layers.len() as u64;
        total.duration_ns += get_mean(|totals| totals.last_ns - totals.times.sampling_ns);
        total.experts_ns += get_mean(|totals| totals.times.mlp_ns - totals.times.router_ns - totals.planning_ns);
        total.attention_ns += get_mean(|totals| totals.times.attention_ns);
        total.projections_ns += get_mean(|totals| totals.times.projection_ns);
        total.collectives_ns += get_mean(|totals| totals.times.wait_ns);
        total.router_ns += get_mean(|totals| totals.times.router_ns);
        total.norms_ns += get_mean(|totals| totals.times.norm_ns);
        total.planning_ns += get_mean(|totals| totals.planning_ns);
        total.expert_byte_count += get_mean(|totals| totals.times.expert_byte_count);
    }

    /// Counts `duration_ns` of the current interval as `wait_ns`, instead of as the part of the next `record_part`.
    pub(crate) fn record_wait(&mut self, duration_ns: u64) {
        self.times.wait_ns += duration_ns;
        self.last_ns += duration_ns;
    }

    pub fn start_step(&mut self) {
        self.last_ns = get_monotonic_ns();
    }

    /// Adds the time since the previous call to the field that `select_part` returns, and returns that time.
    pub fn record_part(&mut self, select_part: impl FnOnce(&mut StepTimes) -> &mut u64) -> u64 {
        let now_ns = get_monotonic_ns();
        let duration_ns = now_ns - std::mem::replace(&mut self.last_ns, now_ns);
        *select_part(&mut self.times) += duration_ns;
        duration_ns
    }
}
