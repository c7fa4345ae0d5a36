//! Loads the server's certificates, and selects one by the name that a client sends, or else by the address that it dials.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use caldera_cluster::{CertificateUse, ClusterConfig, OwnCertificate};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{ServerConfig, crypto};

use tokio_rustls::{Accept, TlsAcceptor};

use crate::ServeError;

/// PEM files.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub certificate_chain: PathBuf,
    pub private_key: PathBuf,
    /// Further certificates for `private_key`, from the same issuer. Each is sent only to a client that asks for its
    /// name or dials its address, if no earlier one has that. The chain's own certificate is the first, unless this file lists it.
    pub added_certificates: Option<PathBuf>,
}

impl TlsFiles {
    pub(crate) fn from_config(config: &ClusterConfig, rank: usize) -> Self {
        if let Some(path) = OwnCertificate::new(config, rank).find_active_copy() {
            return Self { certificate_chain: path.clone(), private_key: path, added_certificates: None };
        }
        let paths = CertificateUse::Api
            .get_paths(&config.get_directory_for_use(rank, CertificateUse::Api), &config.nodes[rank].name);
        let added_certificates = Some(paths.get_added_certificates_path())
            .filter(|path| path.exists() && paths.is_issued_by_init().unwrap_or(false));
        Self { certificate_chain: paths.certificate, private_key: paths.key, added_certificates }
    }

    pub fn create_acceptor(&self) -> Result<ApiAcceptor, ServeError> {
        let create_error =
            |path: &Path, cause: &dyn ToString| ServeError::Tls { path: path.into(), cause: cause.to_string() };
        let read_certificates = |path: &PathBuf| -> Result<Vec<_>, _> {
            CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| create_error(path, &error))
        };
        let (chain, provider) = (read_certificates(&self.certificate_chain)?, crypto::aws_lc_rs::default_provider());
        let key =
            PrivateKeyDer::from_pem_file(&self.private_key).map_err(|error| create_error(&self.private_key, &error))?;
        let main = CertifiedKey::from_der(chain, key, &provider)
            .map_err(|error| create_error(&self.certificate_chain, &error))?;
        let added = self.added_certificates.as_ref().map(read_certificates).transpose()?.into_iter().flatten();
        let mut candidates: Vec<_> = added
            .map(|certificate| {
                Arc::new(CertifiedKey::new([&[certificate], &main.cert[1..]].concat(), Arc::clone(&main.key)))
            })
            .collect();
        let main = Arc::new(main);
        if candidates.iter().all(|key| key.cert[0] != main.cert[0]) {
            candidates.insert(0, Arc::clone(&main));
        }
        let builder = ServerConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .map_err(|error| create_error(&self.certificate_chain, &error))?
            .with_no_client_auth();
        let create_acceptor = |default: &Arc<CertifiedKey>| {
            let resolver = CertificateResolver { default: Arc::clone(default), candidates: candidates.clone() };
            let mut config = builder.clone().with_cert_resolver(Arc::new(resolver));
            config.alpn_protocols = vec![b"http/1.1".to_vec()];
            TlsAcceptor::from(Arc::new(config))
        };
        let acceptors = candidates.iter().map(|key| (Arc::clone(key), create_acceptor(key))).collect();
        Ok(ApiAcceptor { acceptors })
    }
}

/// A client that dials an IP address sends no name.
#[derive(Clone)]
pub struct ApiAcceptor {
    /// For each certificate in the order of preference, the acceptor whose default it is.
    acceptors: Arc<[(Arc<CertifiedKey>, TlsAcceptor)]>,
}

impl ApiAcceptor {
    pub fn accept(&self, stream: TcpStream) -> Accept<TcpStream> {
        let name = stream.local_addr().ok().map(|address| ServerName::from(address.ip().to_canonical()));
        let entry = name.and_then(|name| self.acceptors.iter().find(|(key, _)| has_name(key, &name)));
        entry.unwrap_or(&self.acceptors[0]).1.accept(stream)
    }
}

fn has_name(key: &CertifiedKey, name: &ServerName<'_>) -> bool {
    ParsedCertificate::try_from(&key.cert[0]).and_then(|certificate| verify_server_name(&certificate, name)).is_ok()
}

#[derive(Debug)]
struct CertificateResolver {
    default: Arc<CertifiedKey>,
    /// For a client that sends a name, in the order of preference.
    candidates: Vec<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        let key = name.and_then(|name| self.candidates.iter().find(|key| has_name(key, &name)));
        Some(Arc::clone(key.unwrap_or(&self.default)))
    }
}
