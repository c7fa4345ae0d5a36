//! Divides the time in collectives by its cause, without comparing the clocks of ranks.

use caldera_system::get_monotonic_ns;
use crossbeam_utils::CachePadded;

use crate::schedule::LinkModel;
use crate::transport::connection::Connection;

/// Totals over operations, without broadcasts. CPU time and idle time are measured. An operation's idle time counts as
/// latency and then as transmission, up to the amounts that the link model predicts, and the rest is skew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CollectiveTimes {
    /// Packing, encryption, system calls and sums that no idle time hid.
    pub cpu_ns: u64,
    pub latency_ns: u64,
    pub transmission_ns: u64,
    /// The wait for ranks that started later.
    pub skew_ns: u64,
    /// On all links, with broadcasts.
    pub sent_byte_count: u64,
}

#[derive(Default)]
pub(crate) struct OperationTimer {
    cpu_ns: u64,
    idle_ns: u64,
    /// On the busiest link.
    received_byte_count: usize,
}

impl OperationTimer {
    /// Records a call that ran phases. It was idle until its last frame arrived, except while it was sending.
    pub(crate) fn record_call(&mut self, start_ns: u64, connections: &mut [CachePadded<Connection>]) {
        let (mut send_ns, mut arrival_ns, mut received_byte_count) = (0, 0, 0);
        for timing in connections.iter_mut().map(|connection| std::mem::take(&mut connection.timing)) {
            send_ns = timing.send_ns.max(send_ns);
            arrival_ns = timing.arrival_ns.max(arrival_ns);
            received_byte_count = timing.received_byte_count.max(received_byte_count);
        }
        let idle_ns = arrival_ns.saturating_sub(start_ns + send_ns);
        self.idle_ns += idle_ns;
        self.cpu_ns += get_monotonic_ns() - start_ns - idle_ns;
        self.received_byte_count += received_byte_count;
    }

    /// Records a call that only served the links.
    pub(crate) fn record_poll(&mut self, start_ns: u64, is_blocking: bool) {
        *if is_blocking { &mut self.idle_ns } else { &mut self.cpu_ns } += get_monotonic_ns() - start_ns;
    }

    pub(crate) fn add_to_times(&self, round_count: usize, model: &LinkModel, times: &mut CollectiveTimes) {
        let latency_ns = self.idle_ns.min((round_count as f64 * model.latency_us * 1e3) as u64);
        let transmission_ns =
            (self.idle_ns - latency_ns).min((self.received_byte_count as f64 * 8.0 / model.gbps) as u64);
        times.cpu_ns += self.cpu_ns;
        times.latency_ns += latency_ns;
        times.transmission_ns += transmission_ns;
        times.skew_ns += self.idle_ns - latency_ns - transmission_ns;
    }
}
