//! Answers the admitted connections that are no part of group formation. Each handler gets only the service that it uses.

use anyhow::Result;
use caldera_requests::RequestService;
use serde::{Deserialize, Serialize};

use super::drain::DrainCommand;
use super::membership::Membership;
use super::operator::diagnose_node;
use super::relay::{answer_group, answer_relay};
use super::saved_requests::{answer_action, answer_usage};
use super::store_client::answer_erasure_query;
use super::store_copy::answer_store_copy;
use super::tls::ServerStream;
use super::wire::{Hello, write_message};
use crate::formation::Waiver;
use crate::own_thread::run_on_own_thread;

/// A connection that gets one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Answered with a `ClusterStatus`.
    GetStatus,
    /// Answered with a `DrainReply`.
    SetDraining(DrainCommand),
    /// Answered with a `NodeDrainState`.
    DrainNode { is_draining: bool },
    /// Answered with whether the node and all its connected peers are stopping.
    QueryStop,
    /// Answered with a `Diagnosis`.
    Diagnose,
    /// Answered with a `Result<(), String>`.
    GrantWaiver(Waiver),
    /// Answered with the digest of the API keys that all members have saved, if they have saved the same.
    GetConfirmedApiKeys,
}

/// A connection to the request service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestPurpose {
    /// Continues as `saved_requests` defines.
    SavedRequests,
    /// Likewise.
    Usage,
    /// Continues as `store_copy` defines.
    CopyStore,
    /// Continues as `store_client::erasures` defines.
    ListErased,
    /// Continues as `relay` defines.
    Relay,
    /// `Relay` for a node without a store. Only a serving member accepts it.
    StoreRelay,
    /// From a group's leader. It continues like `Relay`.
    GroupSession,
}

pub(super) async fn answer_command(membership: &Membership, stream: &mut ServerStream, command: Command) -> Result<()> {
    match command {
        Command::GetStatus => {
            let status =
                membership.get_store_client().map_or_else(|| membership.get_status(), |client| client.get_status());
            write_message(stream, &status).await
        }
        Command::SetDraining(command) => write_message(stream, &membership.handle_drain_command(command).await).await,
        Command::DrainNode { is_draining } => write_message(stream, &membership.set_node_draining(is_draining)).await,
        Command::QueryStop => write_message(stream, &membership.are_all_nodes_stopping()).await,
        Command::Diagnose => write_message(stream, &diagnose_node(membership).await).await,
        Command::GrantWaiver(waiver) => write_message(stream, &membership.grant_waiver(waiver)).await,
        Command::GetConfirmedApiKeys => write_message(stream, &membership.get_confirmed_api_key_digest().await).await,
    }
}

/// `requests` is `None` until the store is open. Long work gets its own thread, so that it delays no heartbeat.
pub(super) async fn answer_request_connection(
    requests: Option<RequestService>,
    mut stream: ServerStream,
    purpose: RequestPurpose,
    hello: Hello,
) -> Result<()> {
    match purpose {
        RequestPurpose::SavedRequests => {
            run_on_own_thread("operator", async move { answer_action(&mut stream, requests).await }).await
        }
        RequestPurpose::Usage => {
            run_on_own_thread("operator", async move { answer_usage(&mut stream, requests).await }).await
        }
        RequestPurpose::CopyStore => {
            run_on_own_thread("store-copy", async move { answer_store_copy(&mut stream, requests).await }).await
        }
        RequestPurpose::ListErased => answer_erasure_query(stream, requests).await,
        RequestPurpose::Relay | RequestPurpose::StoreRelay => {
            run_on_own_thread("relay-member", answer_relay(stream, requests, hello)).await
        }
        RequestPurpose::GroupSession => run_on_own_thread("group-session", answer_group(stream, requests)).await,
    }
}
