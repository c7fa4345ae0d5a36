//! Collectives for one group of ranks over point-to-point links: an exact integer all-reduce, broadcast, exchange
//! and gather.
//!
//! All ranks must call the same operations in the same order in each channel. After any error the communicator stays failed and its
//! links are shut down, so the error reaches every rank. See `docs/architecture.md`.

#[allow(unsafe_code)]
mod all_gather;
pub mod benchmark;
mod broadcast;
mod bytes;
mod calibration;
mod channel;
mod choices;
mod communicator;
mod error;
mod loopback;
#[allow(unsafe_code)]
mod pipeline;
mod prefetch;
#[allow(unsafe_code)]
mod reduction;
mod routes;
mod routing;
mod schedule;
mod times;
mod topology;
mod transport;

pub use all_gather::{GatheredRows, RowDecoder};
pub use channel::Wait;
pub use choices::{LinkChoices, ScheduleChoice};
pub use communicator::{Communicator, CommunicatorOptions, MAX_VALUE_COUNT};
pub use error::{CollectiveError, LinkError};
pub use loopback::{
    connect_local_group, connect_local_links, connect_process_links, connect_recorded_group, generate_key,
};
pub use prefetch::IdleCallback;
pub use reduction::{StripeBlocks, StripeWriter, SumConsumer, SumShape, Tile, packed_sum, packing};
pub use schedule::{AllReduceEstimator, CostEstimate, LinkModel};
pub use times::CollectiveTimes;
pub use topology::{MAX_RANK_COUNT, Topology, TopologyError, TopologyKind};
pub use transport::frame::{self, CHANNEL_COUNT, LinkKeys, MAX_PAYLOAD_BYTE_COUNT};
pub use transport::monitor::{LinkMonitor, LinkStatistics};
pub use transport::replay::{LinkRecorder, LinkRecording, ReplayScript, ReplayedPeers};
pub use transport::{Interest, Link, LinkEmulation, LinkStream, PollSet};
