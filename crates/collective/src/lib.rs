//! Collectives for one group of ranks over point-to-point TCP links: an exact integer all-reduce, broadcast, exchange
//! and gather.
//!
//! All ranks must call the same operations in the same order in each channel. After any error the communicator stays failed and its
//! links are shut down, so the error reaches every rank. See `docs/architecture.md`.

#[allow(unsafe_code)]
mod all_reduce;
pub mod benchmark;
mod broadcast;
mod calibration;
mod channel;
mod communicator;
mod connection;
mod error;
pub mod frame;
mod loopback;
mod monitor;
pub mod packing;
#[allow(unsafe_code)]
mod prefetch;
mod routes;
mod routing;
mod schedule;
pub mod segment;
mod socket;
mod times;
mod topology;
mod wait;

pub use channel::{CHANNEL_COUNT, IdleCallback, Wait};
pub use communicator::{Communicator, CommunicatorOptions, Link, MAX_VALUE_COUNT};
pub use connection::LinkEmulation;
pub use error::{CollectiveError, LinkError};
pub use frame::{LinkKeys, MAX_PAYLOAD_BYTE_COUNT};
pub use loopback::{connect_local_group, connect_local_links, connect_process_links, generate_key};
pub use monitor::{LinkMonitor, LinkStatistics};
pub use schedule::{AllReduceEstimator, CostEstimate, LinkModel};
pub use times::CollectiveTimes;
pub use topology::{MAX_RANK_COUNT, Topology, TopologyError, TopologyKind};
