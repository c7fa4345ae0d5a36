//! Issues the certificates of nodes and of their HTTP servers.
//!
//! There are two authorities, so that installing the API authority in a browser implies no trust between nodes.
//! Certificates do not expire: an offline site has no renewal, and its clocks may be wrong.

use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateUse {
    /// Mutual TLS on control connections and cables.
    Cluster,
    /// TLS between clients and the HTTP server.
    Api,
}

/// The PEM files of one node, for one use.
#[derive(Clone, Debug)]
pub struct CertificatePaths {
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl CertificateUse {
    fn get_name(self) -> &'static str {
        match self {
            Self::Cluster => "cluster",
            Self::Api => "api",
        }
    }

    pub fn get_authority_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{}-ca.crt", self.get_name()))
    }

    pub fn get_paths(self, directory: &Path, node_name: &str) -> CertificatePaths {
        let get_path = |extension: &str| directory.join(format!("{node_name}.{}.{extension}", self.get_name()));
        CertificatePaths {
            authority: self.get_authority_path(directory),
            certificate: get_path("crt"),
            key: get_path("key"),
        }
    }
}

/// Returns the DNS name in the cluster certificate of a node. It is never resolved.
pub(crate) fn get_tls_name(node_name: &str) -> String {
    format!("{node_name}.caldera.internal")
}

pub struct Authority {
    certificate_use: CertificateUse,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Returns a new authority whose key exists only in memory.
    pub fn generate(certificate_use: CertificateUse) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        let common_name = format!("Caldera {} authority {:08x}", certificate_use.get_name(), rand::random::<u32>());
        parameters.distinguished_name.push(DnType::CommonName, common_name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate()?;
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { certificate_use, certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    /// Loads the authority in `directory`, and first creates it there if it does not exist.
    pub fn load_or_create(certificate_use: CertificateUse, directory: &Path) -> Result<Self> {
        let certificate_path = certificate_use.get_authority_path(directory);
        let key_path = certificate_path.with_extension("key");
        if !certificate_path.exists() {
            let authority = Self::generate(certificate_use)?;
            create_private_directory(directory)?;
            write_file(&key_path, &authority.issuer.key().serialize_pem(), 0o600)?;
            write_file(&certificate_path, &authority.certificate_pem, 0o644)?;
            return Ok(authority);
        }
        let read_file =
            |path: &Path| std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let key = KeyPair::from_pem(&read_file(&key_path)?).with_context(|| key_path.display().to_string())?;
        let certificate_pem = read_file(&certificate_path)?;
        let issuer =
            Issuer::from_ca_cert_pem(&certificate_pem, key).with_context(|| certificate_path.display().to_string())?;
        Ok(Self { certificate_use, certificate_pem, issuer })
    }

    /// Writes a new key and certificate for the node, and this authority's certificate, to `directory`.
    /// `host_names` are the DNS names and IP addresses that clients use. A cluster certificate needs none.
    pub fn issue_certificate(&self, directory: &Path, node_name: &str, host_names: &[String]) -> Result<()> {
        let mut names = host_names.to_vec();
        let mut usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        if self.certificate_use == CertificateUse::Cluster {
            names.push(get_tls_name(node_name));
            usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        let paths = self.certificate_use.get_paths(directory, node_name);
        create_private_directory(directory)?;
        write_file(&paths.authority, &self.certificate_pem, 0o644)?;
        write_file(&paths.certificate, &certificate.pem(), 0o644)?;
        write_file(&paths.key, &key.serialize_pem(), 0o600)
    }
}

/// Creates `directory` and its missing parents, accessible only to the owner.
pub fn create_private_directory(directory: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create the directory {}", directory.display()))
}

fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
