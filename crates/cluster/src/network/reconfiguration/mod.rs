//! Changes the configuration of a serving group. `formation::reconfiguration` describes the two writes.

mod address_check;
mod client;
mod commit;
mod configurator;
mod file_origin;
mod messages;
mod served_epoch;
mod server;
mod succession;

pub use client::ConfigurationSession;
pub use configurator::{Configurator, StagedChange};
pub use messages::{CommitReply, Compatibility, ConfigurationState, Preparation};
pub(super) use server::{answer_configuration_requests, answer_fenced_node};
pub(super) use succession::Reconfiguration;
