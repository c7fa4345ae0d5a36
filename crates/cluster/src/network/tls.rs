//! Mutual TLS 1.3 between nodes, the version exchange, and the change from TLS to a bare socket.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use caldera_system::shorten_retransmission_timeout;
use futures_util::future::{OptionFuture, select_ok};
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ConnectionCommon, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::wire::{Hello, PROTOCOL_VERSION, Purpose, Welcome, read_message, write_message};
use crate::certificates::{CertificateUse, get_tls_name, read_node_id};
use crate::config::{ClusterConfig, NodeConfig};
use crate::formation::hash_bytes;

/// Below the kernel's first SYN retransmission, so that a repaired path is found by the next attempt.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL caldera link keys";

/// 1975-01-01, from which the certificates of `caldera init` are valid.
const MIN_CERTIFICATE_TIME: Duration = Duration::from_secs(157_766_400);

/// A machine that has lost its real-time clock starts in 1970, and must still join.
#[derive(Debug)]
struct CertificateClock;

impl CertificateClock {
    fn get_time() -> UnixTime {
        UnixTime::since_unix_epoch(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(MIN_CERTIFICATE_TIME))
    }
}

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::get_time())
    }
}

pub type ClientStream = client::TlsStream<TcpStream>;
pub type ServerStream = server::TlsStream<TcpStream>;

/// The certificate of one node, and the authority that its peers must have.
#[derive(Clone)]
pub struct Credentials {
    pub(super) name: String,
    /// See `NodeConfig::id`.
    pub(crate) id: Option<u32>,
    pub(super) authority_hash: u64,
    pub(super) protocol_version: u32,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The peer proved its name, and one side refuses the other.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

impl ConnectError {
    /// Returns whether the peer did not answer at the TCP level, so that it has seen no `Hello`.
    pub fn is_connect_timeout(&self) -> bool {
        let Self::Failed(error) = self else { return false };
        error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == std::io::ErrorKind::TimedOut)
    }
}

/// The route of one outgoing connection.
#[derive(Clone, Copy)]
pub struct DialRoute<'a> {
    pub peer: &'a NodeConfig,
    pub address: SocketAddr,
    /// Selects the interface, so that a cable's traffic never falls back to another path.
    pub source_ip: Option<IpAddr>,
}

impl<'a> DialRoute<'a> {
    pub fn for_control(peer: &'a NodeConfig) -> Self {
        Self { peer, address: peer.control_dial.unwrap_or(peer.control), source_ip: None }
    }
}

/// A socket with no TLS record left in either direction, and keys that only its two ends know.
pub struct KeyedTcpStream {
    pub stream: std::net::TcpStream,
    pub send_key: [u8; 32],
    pub receive_key: [u8; 32],
}

impl Credentials {
    /// Loads the cluster certificate of `node_name`, and checks it as a peer would.
    pub fn load(directory: &Path, node_name: &str) -> Result<Self> {
        Self::with_further_authorities(directory, node_name, None)
    }

    /// Like `load`, and checks `NodeConfig::id`.
    pub fn from_config(config: &ClusterConfig, rank: usize) -> Result<Self> {
        let NodeConfig { name, id, .. } = &config.nodes[rank];
        let credentials = Self::load(&config.get_certificate_directory(rank), name)?;
        ensure!(
            credentials.id == *id,
            "the certificate of {name} has another id than the cluster file; copy this node's bundle from `caldera init`"
        );
        Ok(credentials)
    }

    /// Like `load`, and also trusts the authorities in the file `further_path`.
    pub fn with_further_authorities(directory: &Path, node_name: &str, further_path: Option<&Path>) -> Result<Self> {
        let paths = CertificateUse::Cluster.get_paths(directory, node_name);
        let describe_file =
            |path: &Path| format!("cannot load {}; copy this node's bundle from `caldera init`", path.display());
        let authority =
            CertificateDer::from_pem_file(&paths.authority).with_context(|| describe_file(&paths.authority))?;
        let read_certificates = |path: &Path| -> Result<Vec<_>> {
            CertificateDer::pem_file_iter(path).and_then(Iterator::collect).with_context(|| describe_file(path))
        };
        let (chain, authority_hash) = (read_certificates(&paths.certificate)?, hash_bytes(&authority));
        let certificate = chain.first().cloned().with_context(|| describe_file(&paths.certificate))?;
        let key = PrivateKeyDer::from_pem_file(&paths.key).with_context(|| describe_file(&paths.key))?;
        let mut roots = RootCertStore::empty();
        roots.add(authority).with_context(|| describe_file(&paths.authority))?;
        roots.add_parsable_certificates(further_path.map(read_certificates).transpose()?.unwrap_or_default());
        let (roots, provider) = (Arc::new(roots), Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&provider)).build()?;
        verifier.verify_client_cert(&certificate, &[], CertificateClock::get_time()).with_context(|| {
            format!("{} was not issued by {}", paths.certificate.display(), paths.authority.display())
        })?;
        verify_name(&certificate, node_name).with_context(|| describe_file(&paths.certificate))?;

        let mut server_config = ServerConfig::builder_with_details(Arc::clone(&provider), Arc::new(CertificateClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .with_context(|| describe_file(&paths.key))?;
        server_config.send_tls13_tickets = 0;
        let mut client_config = ClientConfig::builder_with_details(provider, Arc::new(CertificateClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        client_config.resumption = Resumption::disabled();
        client_config.enable_sni = false;
        Ok(Self {
            name: node_name.to_owned(),
            id: read_node_id(&certificate),
            authority_hash,
            protocol_version: PROTOCOL_VERSION,
            connector: Arc::new(client_config).into(),
            acceptor: Arc::new(server_config).into(),
        })
    }

    /// Returns credentials that claim another protocol version, to test how peers refuse it.
    pub fn with_protocol_version(self, protocol_version: u32) -> Self {
        Self { protocol_version, ..self }
    }

    /// Returns the first message of a connection that does not depend on the dialer's configuration.
    pub(super) fn create_operator_hello(&self, purpose: Purpose) -> Hello {
        let (incarnation, membership_entries, applied_version, upgrade_state, identity, request_retention_s) =
            Default::default();
        Hello {
            name: self.name.clone(),
            incarnation,
            membership_entries,
            applied_version,
            purpose,
            upgrade_state,
            oldest_key_ids: Vec::new(),
            origin_ids: Default::default(),
            identity,
            request_retention_s,
        }
    }

    /// Returns the connection and the peer's incarnation.
    pub(super) async fn connect(
        &self,
        route: DialRoute<'_>,
        hello: &Hello,
    ) -> Result<(ClientStream, u64), ConnectError> {
        let DialRoute { peer: NodeConfig { name: peer_name, id, .. }, address, .. } = route;
        let stream = open_socket(route).await.with_context(|| format!("cannot connect to {address}"))?;
        let handshake = async {
            let mut stream = self.connector.connect(get_server_name(peer_name)?, stream).await?;
            ensure!(get_peer_id(stream.get_ref().1) == *id, "another machine named {peer_name} has that address");
            let welcome = match self.exchange_versions(&mut stream, peer_name).await? {
                Some(mismatch) => Err(mismatch),
                None => {
                    write_message(&mut stream, hello).await?;
                    read_message::<Welcome>(&mut stream).await?
                }
            };
            anyhow::Ok((stream, welcome))
        };
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|_| Err(anyhow!("no answer")));
        let (stream, welcome) = result.with_context(|| format!("the TLS handshake with {address} failed"))?;
        Ok((stream, welcome.map_err(ConnectError::Refused)?))
    }

    /// Returns the connection, the first of `names` that the peer's certificate has, and the peer's `Hello` or the
    /// mismatch of protocol versions. Nothing is sent to a peer without such a certificate.
    pub(super) async fn accept(
        &self,
        stream: TcpStream,
        names: &[String],
    ) -> Result<(ServerStream, usize, Result<Hello, String>)> {
        stream.set_nodelay(true)?;
        shorten_retransmission_timeout(&stream);
        let mut stream = self.acceptor.accept(stream).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("no certificate")?;
        let index = names.iter().position(|name| verify_name(certificate, name).is_ok());
        let index = index.context("the certificate is for a node that is not in the cluster file")?;
        if let Some(mismatch) = self.exchange_versions(&mut stream, &names[index]).await? {
            return Ok((stream, index, Err(mismatch)));
        }
        let hello: Hello = read_message(&mut stream).await?;
        ensure!(hello.name == names[index], "the certificate of {} was used under another name", names[index]);
        Ok((stream, index, Ok(hello)))
    }

    /// Returns a description of the mismatch, if there is one.
    async fn exchange_versions(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        peer_name: &str,
    ) -> Result<Option<String>> {
        let Self { name, protocol_version, .. } = self;
        stream.write_u32_le(*protocol_version).await?;
        stream.flush().await?;
        let peer_version = stream.read_u32_le().await?;
        Ok((peer_version != *protocol_version).then(|| {
            format!("the protocol version differs: {peer_name} has {peer_version}, and {name} has {protocol_version}")
        }))
    }
}

pub(super) async fn open_socket(route: DialRoute<'_>) -> std::io::Result<TcpStream> {
    #[cfg_attr(not(target_os = "linux"), expect(unused_mut))]
    let mut sockets = vec![(create_socket(route)?, None)];
    #[cfg(target_os = "linux")]
    for interface in route.source_ip.map_or(Ok(Vec::new()), super::shared_subnet::list_interfaces)? {
        let socket = create_socket(route)?;
        // The path of the routing table has priority.
        sockets.extend(socket.bind_device(Some(&interface.name)).map(|()| (socket, Some(CONNECT_TIMEOUT / 20))));
    }
    let attempts = sockets.into_iter().map(|(socket, delay)| {
        Box::pin(async move {
            OptionFuture::from(delay.map(sleep)).await;
            socket.connect(route.address).await
        })
    });
    Ok(timeout(CONNECT_TIMEOUT, select_ok(attempts)).await.map_err(|_| std::io::ErrorKind::TimedOut)??.0)
}

fn create_socket(route: DialRoute<'_>) -> std::io::Result<TcpSocket> {
    let socket = if route.address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?;
    shorten_retransmission_timeout(&socket);
    if let Some(source_ip) = route.source_ip {
        socket.bind((source_ip, 0).into())?;
    }
    // The source address alone does not fix the interface. If the cable's route disappears, Linux uses any other route,
    // and the peer answers ARP for the cable's address on all its interfaces.
    #[cfg(target_os = "linux")]
    if let (Some(IpAddr::V4(source)), IpAddr::V4(destination)) = (route.source_ip, route.address.ip())
        && !source.is_loopback()
        && let Some(name) = caldera_system::find_direct_interface(std::os::fd::AsFd::as_fd(&socket), source, destination)?
        && let Err(error) = socket.bind_device(Some(&name))
        // Before Linux 5.7, SO_BINDTODEVICE needs CAP_NET_RAW.
        && error.kind() != std::io::ErrorKind::PermissionDenied
    {
        return Err(error);
    }
    Ok(socket)
}

/// Returns the `NodeConfig::id` in the peer's certificate.
pub fn get_peer_id<Side>(connection: &ConnectionCommon<Side>) -> Option<u32> {
    read_node_id(connection.peer_certificates()?.first()?)
}

fn get_server_name(node_name: &str) -> Result<ServerName<'static>> {
    Ok(ServerName::try_from(get_tls_name(node_name))?)
}

fn verify_name(certificate: &CertificateDer<'_>, node_name: &str) -> Result<()> {
    Ok(rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, &get_server_name(node_name)?)?)
}

/// Returns the keys of the directions dialer to acceptor, and acceptor to dialer.
fn export_keys<Side>(connection: &ConnectionCommon<Side>) -> Result<[[u8; 32]; 2]> {
    let export_key = |direction: &[u8]| connection.export_keying_material([0; 32], EXPORTER_LABEL, Some(direction));
    Ok([export_key(b"from dialer")?, export_key(b"from acceptor")?])
}

/// Ends TLS on the dialer's side, after it has read the `Welcome`, which is the last TLS record.
pub async fn unwrap_client_tls(stream: ClientStream) -> Result<KeyedTcpStream> {
    let (mut stream, connection) = stream.into_inner();
    let [send_key, receive_key] = export_keys(&connection)?;
    stream.write_u8(0).await?;
    Ok(KeyedTcpStream { stream: stream.into_std()?, send_key, receive_key })
}

/// Ends TLS on the acceptor's side, after it has sent the `Welcome`. rustls reads ahead, so the acceptor sends nothing
/// more until the dialer's first bare byte shows that the dialer's TLS layer has stopped reading.
pub async fn unwrap_server_tls(stream: ServerStream) -> Result<KeyedTcpStream> {
    let (mut stream, connection) = stream.into_inner();
    let [receive_key, send_key] = export_keys(&connection)?;
    timeout(HANDSHAKE_TIMEOUT, stream.read_u8()).await??;
    Ok(KeyedTcpStream { stream: stream.into_std()?, send_key, receive_key })
}
