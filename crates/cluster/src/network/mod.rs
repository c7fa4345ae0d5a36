//! The sockets of a node: authenticated connections, and the tasks that feed the formation state machine.

mod acceptor;
mod api_keys;
mod bulk_window;
mod cable_health;
mod cable_loss;
mod channel;
mod compatibility;
mod drain;
mod drain_holders;
mod group_resources;
mod handlers;
mod heartbeat_delta;
mod known_machines;
mod leader_watch;
mod link_quality;
mod links;
mod maintenance;
mod membership;
pub mod operator;
mod problem;
mod reconfiguration;
mod relay;
mod saved_requests;
#[cfg(target_os = "linux")]
mod shared_subnet;
mod slice_peers;
mod stall_watch;
mod status_view;
mod step_control;
mod store_client;
mod store_copy;
mod straggler;
mod tls;
mod upgrade;
mod wire;

pub use api_keys::{API_KEY_FILE_NAME, PeerApiKeys};
pub use drain::{DrainCommand, DrainReply};
pub(crate) use known_machines::remove_known_machines;
pub use links::DataLink;
pub use maintenance::NodeDrainState;
pub use membership::{EpochSession, LocalNode, LocalProgress, Membership};
pub use reconfiguration::{
    CommitReply, Compatibility, ConfigurationSession, ConfigurationState, Configurator, Preparation, StagedChange,
};
pub use status_view::compute_system_fingerprint;
pub use store_client::{StoreClient, add_other_groups};
pub use tls::Credentials;
pub use wire::{LinkReport, NodeReport, PROTOCOL_VERSION};
