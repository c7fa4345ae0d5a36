//! The HTTP interface of a node: OpenAI's and Anthropic's APIs, saved requests, status, metrics and web pages.
//!
//! A request passes `http`, `access` and `parse`, and `submission` gives it to a `RequestBackend`. Its tokens pass
//! `delivery` and a `codec`. Only `parse` and `codec` know the APIs. Only this crate knows HTTP, and it holds no request
//! state: any node can serve any request.

mod access;
mod codec;
mod delivery;
mod error;
mod http;
mod limits;
mod memory;
mod monitoring;
mod node;
mod options;
mod parse;
mod records;
mod submission;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use caldera_cluster::ClusterStatus;
use caldera_cluster::network::StoreClient;
use caldera_grammar::GrammarCompiler;
use caldera_requests::RequestBackend;
use caldera_text::TextModel;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

pub use crate::access::key_ring::KeyRing;
pub use crate::access::keys::{KeyError, KeyFile, KeyLimits, KeyList, KeyRecord};
pub use crate::access::node_origins::NodeOrigin;
use crate::access::revocation::{enforce_revocations, start_key_file_poller};
pub use crate::access::scopes::ScopeName;
pub use crate::error::ApiError;
use crate::http::tls::ApiAcceptor;
pub use crate::http::tls::TlsFiles;
use crate::http::{listener, routes};
pub use crate::options::{DEFAULT_MAX_OUTPUT_TOKEN_COUNT, ServerOptions};
pub use crate::parse::{
    CompletionRequest, Endpoint, Prompt, extract_prompt, parse_duration_s, parse_model_request, parse_request,
};
pub use crate::submission::prepare::{EncodedPrompt, encode_prompt};

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("the [api] table of the cluster file is invalid: {0}")]
    Settings(String),
    #[error("the API address {0} is not a loopback address, so it needs TLS; remove `tls = false` from [api]")]
    TlsRequired(SocketAddr),
    #[error("cannot use {} for TLS: {cause}", path.display())]
    Tls { path: PathBuf, cause: String },
    #[error("cannot listen on the API address {address}: {cause}")]
    Bind { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error("cannot start the HTTP server: {0}")]
    Start(io::Error),
}

/// How a node treats new calls about requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeMode {
    Normal,
    /// They wait, since the epoch has ended as planned and the next one is forming.
    ChangingEpoch,
    /// They pass through a member, since the others serve without this node only because it was paused.
    Forwarding,
    /// They are refused, since the others serve without this node. Its open streams continue through a member.
    Relaying,
    /// They are refused, since this node is drained or stopping. Its open streams continue.
    Departing,
}

/// The state of the group, as this node sees it.
pub trait GroupView: Send + Sync {
    fn get_status(&self) -> ClusterStatus;
    fn is_serving(&self) -> bool;
    /// Unlike `is_serving`, it is false while a node of several groups relays its calls.
    fn is_store_member(&self) -> bool {
        self.is_serving()
    }
    /// Returns `None` in a single group.
    fn get_store_client(&self) -> Option<Arc<StoreClient>> {
        None
    }
    fn get_node_mode(&self) -> NodeMode {
        NodeMode::Normal
    }
    /// Returns the bytes that this node has planned for unfinished requests, once it knows them.
    fn get_request_memory(&self) -> Option<usize> {
        None
    }
    /// Saved requests continue, and new ones are refused.
    fn is_draining(&self) -> bool;
    /// Returns the name of a node whose disk is too full for new requests.
    fn find_full_node(&self) -> Option<String>;
}

/// What the server calls once the node has hashed its model and opened its tokenizer and its request store.
pub struct Services {
    pub backend: Arc<dyn RequestBackend>,
    pub text: Arc<TextModel>,
    pub grammars: Arc<GrammarCompiler>,
    pub model_name: String,
    /// Changes with anything besides a request that its tokens depend on.
    pub system_fingerprint: String,
    pub weight_type: String,
    pub context_length: usize,
    pub vocabulary_size: usize,
}

/// A new configuration for the calls that start later.
struct ServerUpdate {
    options: ServerOptions,
    tls: Option<ApiAcceptor>,
    services: Services,
}

/// A bound socket with valid options.
pub struct Server {
    options: ServerOptions,
    listener: TcpListener,
    tls: Option<ApiAcceptor>,
    keys: Arc<KeyRing>,
    open_responses: TaskTracker,
    listener_closed: CancellationToken,
    updates: mpsc::UnboundedReceiver<ServerUpdate>,
}

impl Server {
    pub fn bind(mut options: ServerOptions) -> Result<Self, ServeError> {
        let (address, tls) = (options.address, options.create_tls_acceptor()?);
        let keys = Arc::new(KeyRing::open(KeyFile::new(&options.data_directory))?);
        let listener = TcpListener::bind(address).map_err(|cause| ServeError::Bind { address, cause })?;
        listener.set_nonblocking(true).map_err(ServeError::Start)?;
        options.address = listener.local_addr().map_err(ServeError::Start)?;
        Ok(Self {
            options,
            listener,
            tls,
            keys,
            open_responses: TaskTracker::new(),
            listener_closed: CancellationToken::new(),
            updates: mpsc::unbounded_channel().1,
        })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.options.address
    }

    /// Cancelling the result closes the listening socket, so that clients connect to another node. Open connections continue.
    pub fn get_listener_token(&self) -> CancellationToken {
        self.listener_closed.clone()
    }

    /// Returns once `shutdown` is cancelled and the open responses have ended, or 2 s have passed.
    ///
    /// Until `services` is set, only the status, the metrics and the pages answer, and other requests get 503.
    pub async fn serve(
        self,
        group: Arc<dyn GroupView>,
        services: Arc<OnceLock<Services>>,
        shutdown: CancellationToken,
    ) -> Result<(), ServeError> {
        let listener = tokio::net::TcpListener::from_std(self.listener).map_err(ServeError::Start)?;
        let state = routes::ServerState::new(&self.options, self.keys, group, services).map_err(ServeError::Start)?;
        let state = Arc::new(state);
        let _key_file_poller = start_key_file_poller(Arc::clone(&state.access.keys)).map_err(ServeError::Start)?;
        let _revocations = AbortOnDropHandle::new(tokio::spawn(enforce_revocations(Arc::clone(&state))));
        let connection_limit = self.options.connection_limit;
        let group = Arc::clone(&state.group);
        let get_planned_limit = move || {
            caldera_requests::CallMemoryLimits::new(group.get_request_memory().unwrap_or(usize::MAX)).connection_count
        };
        let lifetime =
            listener::Lifetime { listener_closed: self.listener_closed, shutdown, open_responses: self.open_responses };
        let (address, router) = (self.options.address, routes::create_router(Arc::clone(&state)));
        let ((frontend_sender, frontends), mut updates) =
            (watch::channel(listener::Frontend { address, tls: self.tls, router }), self.updates);
        let _updater = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Some(ServerUpdate { options, tls, services }) = updates.recv().await {
                let router = routes::create_router(Arc::new(state.create_successor(&options, services)));
                frontend_sender.send_replace(listener::Frontend { address: options.address, tls, router });
            }
        }));
        listener::accept_connections(listener, frontends, connection_limit, get_planned_limit, lifetime).await;
        Ok(())
    }
}
