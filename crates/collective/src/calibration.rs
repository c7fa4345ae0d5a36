//! Measures the links and the CPU costs from which schedules are chosen.

use std::hint::black_box;
use std::slice;

use caldera_system::{NodeSet, WaitPolicy, get_monotonic_ns};
use crossbeam_utils::CachePadded;
use serde::{Deserialize, Serialize};

use crate::error::CollectiveError;
use crate::reduction::packing::{BLOCK_VALUE_COUNT, PackedReader, Packer};
use crate::schedule::LinkModel;
use crate::topology::Topology;
use crate::transport::connection::Connection;
use crate::transport::frame::{Frame, FrameId};
use crate::transport::wait::{WaitContext, Waiter};

const LARGE_BYTE_COUNT: usize = 48 << 10;
/// A link that needs over `SLOW_SWAP_NS` for this many bytes is measured with no more. Larger frames would take minutes
/// at 1 Mbit/s, and delay the heartbeats that share the link.
const TRIAL_BYTE_COUNT: usize = 4 << 10;
const SLOW_SWAP_NS: f64 = 1e7;
/// The largest frame with which a link's reported throughput is measured.
const MAX_PROBE_BYTE_COUNT: usize = 256 << 10;
/// A slow link gets a smaller probe, which takes about this long.
const PROBE_DURATION_NS: f64 = 2e6;
/// Round trips per link and size. The first ones include the arrival of the peer, page faults and TCP slow start.
const ROUND_TRIP_COUNT: usize = 4;

/// One rank's measurements.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    /// One model per link.
    links: Vec<LinkModel>,
}

/// The shortest durations for one frame size, in nanoseconds.
struct Timing {
    one_way_ns: f64,
    encrypt_ns: f64,
    send_ns: f64,
    /// The mean of the payload sizes of the two ends.
    byte_count: f64,
}

/// Returns the neighbors of `rank` in the order of a greedy edge coloring, so that disjoint pairs measure concurrently.
fn order_peers(topology: &Topology, rank: usize) -> Vec<usize> {
    let mut links = topology.get_links();
    links.sort_by_key(|&(low, high)| low ^ high);
    let mut peers = Vec::new();
    while !links.is_empty() {
        let mut busy_ranks = NodeSet::EMPTY;
        links.retain(|&(low, high)| {
            let pair = NodeSet::from_iter([low, high]);
            if !(busy_ranks & pair).is_empty() {
                return true;
            }
            busy_ranks = busy_ranks | pair;
            peers.extend((low == rank || high == rank).then_some(low ^ high ^ rank));
            false
        });
    }
    peers
}

/// Both ends send at the same time. Two consecutive swaps last one round trip, whatever the skew between the ends.
fn time_swaps(
    connection: &mut CachePadded<Connection>,
    context: WaitContext<'_>,
    id: FrameId,
    payload: &[u8],
    round_trip_count: usize,
) -> Result<Timing, CollectiveError> {
    let mut timing = Timing { one_way_ns: f64::MAX, encrypt_ns: f64::MAX, send_ns: f64::MAX, byte_count: 0.0 };
    let mut frame = Frame::default();
    for round_trip in 0..round_trip_count {
        let round_trip_start_ns = get_monotonic_ns();
        for round in 2 * round_trip..2 * round_trip + 2 {
            let (id, start_ns) = (id.with_round(round), get_monotonic_ns());
            connection.queue_bytes(id, payload);
            timing.encrypt_ns = timing.encrypt_ns.min((get_monotonic_ns() - start_ns) as f64);
            connection.flush_channel(id.channel)?;
            timing.send_ns = timing.send_ns.min((get_monotonic_ns() - start_ns) as f64);
            Waiter::new(context, None).complete_round(slice::from_mut(connection), id.channel, |_, connection| {
                connection.try_receive(id, &mut frame)
            })?;
        }
        timing.one_way_ns = timing.one_way_ns.min((get_monotonic_ns() - round_trip_start_ns) as f64 / 2.0);
    }
    timing.byte_count = (payload.len() + frame.get_payload().len()) as f64 / 2.0;
    Ok(timing)
}

/// Returns the time that the link needs for the payload of `large`, without latency, encryption and decryption. Jitter
/// can make it zero or negative.
fn compute_wire_ns(small: &Timing, large: &Timing) -> f64 {
    large.one_way_ns - small.one_way_ns - 2.0 * (large.encrypt_ns - small.encrypt_ns)
}

/// Returns at most twice the rate at which `probe` was really delivered, however much `small` was delayed.
fn compute_throughput_gbps(small: &Timing, probe: &Timing) -> f64 {
    probe.byte_count * 8.0 / compute_wire_ns(small, probe).max(probe.one_way_ns / 2.0)
}

/// Returns the mean of the times to pack one value and to add one packed value.
fn time_packing() -> f64 {
    const VALUE_COUNT: usize = 16_384;
    let packer = Packer::detect();
    let mut values: Vec<i64> = (0..VALUE_COUNT as i64).map(|index| index % 4096).collect();
    let (mut widths, mut blocks) = (vec![0; VALUE_COUNT / BLOCK_VALUE_COUNT], vec![0; 4 * VALUE_COUNT]);
    let durations_ns = (0..4).map(|_| {
        let start_ns = get_monotonic_ns();
        packer.pack_values(black_box(&values), &mut widths, &mut blocks);
        packer.sum_values(black_box(&mut values), false, &mut [PackedReader::new(&widths, &blocks, 0)]);
        get_monotonic_ns() - start_ns
    });
    durations_ns.min().unwrap_or(0) as f64 / (2 * VALUE_COUNT) as f64
}

/// Measures the links that have an end in `new_ranks`. Unless those are all members, the measurement is brief: precise
/// enough to find a slow link, but not to choose a schedule.
pub(crate) fn measure_links(
    topology: &Topology,
    rank: usize,
    thread_count: usize,
    new_ranks: NodeSet,
    connections: &mut [CachePadded<Connection>],
    context: WaitContext<'_>,
    id: FrameId,
) -> Result<Measurements, CollectiveError> {
    let mut peers = order_peers(topology, rank);
    peers.retain(|&peer_rank| new_ranks.contains(rank) || new_ranks.contains(peer_rank));
    if peers.is_empty() {
        return Ok(Measurements::default());
    }
    let (value_cpu_ns, is_brief) = (time_packing(), new_ranks != topology.get_members());
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let shared_core_count = (context.policy == WaitPolicy::Park).then_some(core_count);
    let payload = vec![1; MAX_PROBE_BYTE_COUNT];
    let (mut links, round_trip_count) = (Vec::new(), if is_brief { 1 } else { ROUND_TRIP_COUNT });
    for peer_rank in peers {
        let connection = connections.iter_mut().find(|connection| connection.peer_rank == peer_rank);
        let connection = connection.expect("every neighbor has a connection");
        let small = time_swaps(connection, context, id, &[], round_trip_count.max(2))?;
        let trial = time_swaps(connection, context, id, &payload[..TRIAL_BYTE_COUNT], 1)?;
        let large_byte_count =
            if compute_wire_ns(&small, &trial) > SLOW_SWAP_NS { TRIAL_BYTE_COUNT } else { LARGE_BYTE_COUNT };
        let large = time_swaps(connection, context, id, &payload[..large_byte_count], round_trip_count)?;
        // Only the median over all links is used, which discards a difference that jitter has erased.
        let wire_ns = compute_wire_ns(&small, &large).max(1e3);
        let probe_byte_count = (large.byte_count * PROBE_DURATION_NS / wire_ns) as usize;
        let probe_payload = &payload[..probe_byte_count.min(MAX_PROBE_BYTE_COUNT)];
        let probe = time_swaps(connection, context, id, probe_payload, round_trip_count)?;
        let link = LinkModel {
            latency_us: small.one_way_ns / 1e3,
            gbps: large.byte_count * 8.0 / wire_ns,
            message_cpu_us: small.send_ns / 1e3,
            byte_cpu_ns: (large.send_ns - small.send_ns).max(0.0) / large_byte_count as f64,
            value_cpu_ns,
            thread_count,
            shared_core_count,
        };
        connection.counters.measurement.get_or_init(|| (link.latency_us, compute_throughput_gbps(&small, &probe)));
        links.push(link);
    }
    Ok(Measurements { links })
}

/// Combines the measurements of all ranks. Medians keep one preempted rank from distorting the model.
pub(crate) fn combine_measurements(measurements: &[Measurements]) -> LinkModel {
    let links: Vec<_> = measurements.iter().flat_map(|rank| &rank.links).collect();
    let Some(thread_count) = links.iter().map(|link| link.thread_count).min() else {
        return LinkModel { latency_us: 0.0, ..LinkModel::default() };
    };
    let compute_median = |get_field: fn(&LinkModel) -> f64| {
        let mut fields: Vec<_> = links.iter().map(|link| get_field(link)).collect();
        fields.sort_by(f64::total_cmp);
        fields[fields.len() / 2]
    };
    LinkModel {
        latency_us: compute_median(|link| link.latency_us),
        gbps: compute_median(|link| link.gbps),
        message_cpu_us: compute_median(|link| link.message_cpu_us),
        byte_cpu_ns: compute_median(|link| link.byte_cpu_ns),
        value_cpu_ns: compute_median(|link| link.value_cpu_ns),
        thread_count,
        shared_core_count: links.iter().filter_map(|link| link.shared_core_count).min(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throughput_excludes_latency_and_is_bounded_if_the_empty_frames_were_delayed() {
        let create_timing = |one_way_ns, byte_count| Timing { one_way_ns, encrypt_ns: 0.0, send_ns: 0.0, byte_count };
        // 2 ms at 1 Gbps, and 0.5 ms of latency.
        let probe = create_timing(2.5e6, 250_000.0);
        assert_eq!(compute_throughput_gbps(&create_timing(0.5e6, 0.0), &probe), 1.0);
        for delayed_ns in [2.499e6, 2.5e6, 9e6] {
            assert_eq!(compute_throughput_gbps(&create_timing(delayed_ns, 0.0), &probe), 1.6);
        }
    }
}
