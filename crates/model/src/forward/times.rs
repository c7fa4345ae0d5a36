//! Where the time of a step goes.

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

/// Attributes consecutive intervals to the parts of a step.
#[derive(Default)]
pub struct StepTimer {
    pub times: StepTimes,
    last_ns: u64,
}

impl StepTimer {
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
