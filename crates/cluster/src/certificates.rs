//! Issues the certificates of nodes and of their HTTP servers.
//!
//! There are two authorities, so that installing the API authority in a browser implies no trust between nodes.
//! Certificates do not expire: an offline site has no renewal, and its clocks may be wrong.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, NameConstraints,
};
use x509_parser::oid_registry::OID_X509_EXT_NAME_CONSTRAINTS;

const COMMON_NAME_PREFIX: &str = "Caldera ";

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
        let common_name =
            format!("{COMMON_NAME_PREFIX}{} authority {:08x}", certificate_use.get_name(), rand::random::<u32>());
        let parameters = create_authority_parameters(common_name);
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

    /// Makes the certificate of this authority in `directory` valid only for TLS servers with `host_names`. Returns
    /// whether it changed. The key and the subject stay, so clients that trust an earlier certificate keep working for
    /// the names that it permits. An authority that another program created is left as it is.
    pub fn constrain_names(&mut self, directory: &Path, host_names: &[String]) -> Result<bool> {
        let (common_name, constraints) = read_name_and_constraints(&self.certificate_pem)?;
        if !common_name.starts_with(COMMON_NAME_PREFIX) {
            return Ok(false);
        }
        let mut parameters = create_authority_parameters(common_name);
        parameters.name_constraints = Some(create_name_constraints(host_names));
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Browsers refuse two certificates with one issuer and serial number, and the default depends only on the key.
        parameters.serial_number = Some(rand::random::<u64>().into());
        let certificate_pem = parameters.self_signed(self.issuer.key())?.pem();
        if read_name_and_constraints(&certificate_pem)?.1 == constraints {
            return Ok(false);
        }
        write_file(&self.certificate_use.get_authority_path(directory), &certificate_pem, 0o644)?;
        self.certificate_pem = certificate_pem;
        Ok(true)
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

fn create_authority_parameters(common_name: String) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// `host_names` must have a DNS name and an IP address, because a kind of name without a constraint is unrestricted.
fn create_name_constraints(host_names: &[String]) -> NameConstraints {
    let names: BTreeSet<_> = host_names.iter().map(|name| name.trim_start_matches("*.").to_ascii_lowercase()).collect();
    let create_subtree = |name: &String| match name.parse::<IpAddr>() {
        Ok(ip) => GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, if ip.is_ipv4() { 32 } else { 128 })),
        Err(_) => GeneralSubtree::DnsName(name.clone()),
    };
    // A DNS constraint also permits all subdomains, and a node's name, such as `app`, can be a top-level domain.
    let unused_domains = names.iter().filter(|name| !name.contains(['.', ':'])).map(|name| format!(".{name}"));
    let is_unused = |domain: &String| !host_names.iter().any(|name| name.to_ascii_lowercase().ends_with(domain));
    NameConstraints {
        permitted_subtrees: names.iter().map(create_subtree).collect(),
        excluded_subtrees: unused_domains.filter(is_unused).map(GeneralSubtree::DnsName).collect(),
    }
}

/// Returns the common name of a certificate, and its encoded name constraints.
fn read_name_and_constraints(certificate_pem: &str) -> Result<(String, Option<Vec<u8>>)> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(certificate_pem.as_bytes())?;
    let certificate = pem.parse_x509()?;
    let common_name = certificate.subject().iter_common_name().next().map(|name| name.as_str()).transpose()?;
    let constraints = certificate.get_extension_unique(&OID_X509_EXT_NAME_CONSTRAINTS)?;
    Ok((common_name.unwrap_or_default().to_owned(), constraints.map(|extension| extension.value.to_vec())))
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
