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

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints, SanType, SerialNumber,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;
use x509_parser::oid_registry::OID_X509_EXT_NAME_CONSTRAINTS;

use crate::durable_file::replace_file;

/// Of the common name of an API authority that this program has created.
const API_AUTHORITY_PREFIX: &str = "Caldera api authority ";

const ID_NAME_SUFFIX: &str = ".id.caldera.internal";
const CROSS_CERTIFICATES_EXTENSION: &str = "cross.crt";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

impl CertificatePaths {
    /// Returns the file with the cluster authorities that running nodes may still have after a rotation.
    pub fn get_previous_authorities_path(&self) -> PathBuf {
        self.authority.with_extension("previous.crt")
    }

    /// Returns the file with the further certificates for `key`, from `Authority::issue_added_certificates`.
    pub fn get_added_certificates_path(&self) -> PathBuf {
        self.certificate.with_extension("added.crt")
    }

    /// Also true for an authority that `caldera init` has since replaced.
    pub fn is_issued_by_init(&self) -> Result<bool> {
        Ok(parse_certificate(&read_file(&self.certificate)?)?.issuer_name.starts_with(API_AUTHORITY_PREFIX))
    }
}

impl CertificateUse {
    pub const ALL: [Self; 2] = [Self::Cluster, Self::Api];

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

/// Returns the random name of the API authority in `directory`, unless that is unreadable or from another program.
pub(crate) fn read_api_authority_name(directory: &Path) -> Option<String> {
    let fields = parse_certificate(&read_file(&CertificateUse::Api.get_authority_path(directory)).ok()?).ok()?;
    Some(fields.issuer_name).filter(|name| name.starts_with(API_AUTHORITY_PREFIX))
}

/// Returns the DNS name in the cluster certificate of a node. It is never resolved.
pub(crate) fn get_tls_name(node_name: &str) -> String {
    format!("{node_name}.caldera.internal")
}

/// Returns the DNS name by which a cluster certificate has `NodeConfig::id`.
pub fn format_id_name(id: u32) -> String {
    format!("{id}{ID_NAME_SUFFIX}")
}

pub(crate) fn read_node_id(certificate: &CertificateDer<'_>) -> Option<u32> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    certificate.subject_alternative_name().ok()??.value.general_names.iter().find_map(|name| match name {
        GeneralName::DNSName(name) => name.strip_suffix(ID_NAME_SUFFIX)?.parse().ok(),
        _ => None,
    })
}

pub struct Authority {
    certificate_use: CertificateUse,
    certificate_pem: String,
    /// For each `replace_key`, the latest first, the certificate that the previous key issued for the new one.
    cross_certificates_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Returns a new authority whose key exists only in memory.
    pub fn generate(certificate_use: CertificateUse) -> Result<Self> {
        let parameters = create_authority_parameters(generate_common_name(certificate_use));
        let key = KeyPair::generate()?;
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self {
            certificate_use,
            certificate_pem,
            cross_certificates_pem: String::new(),
            issuer: Issuer::new(parameters, key),
        })
    }

    /// Loads the authority in `directory`, and first creates it there if it does not exist.
    pub fn load_or_create(certificate_use: CertificateUse, directory: &Path) -> Result<Self> {
        let certificate_path = certificate_use.get_authority_path(directory);
        let key_path = certificate_path.with_extension("key");
        if !certificate_path.exists() {
            ensure!(
                !key_path.exists(),
                "{} is missing beside its key; copy it from the certificates directory of any node, or delete {} to create \
                 a new authority",
                certificate_path.display(),
                key_path.display()
            );
            return Self::create_files(certificate_use, directory);
        }
        let key = KeyPair::from_pem(&read_file(&key_path)?).with_context(|| key_path.display().to_string())?;
        let certificate_pem = read_file(&certificate_path)?;
        let fields = parse_certificate(&certificate_pem).with_context(|| certificate_path.display().to_string())?;
        ensure!(
            fields.public_key == key.public_key_raw(),
            "{} is not the key of {}; restore both from one backup, or delete both to create a new authority",
            key_path.display(),
            certificate_path.display()
        );
        let issuer =
            Issuer::from_ca_cert_pem(&certificate_pem, key).with_context(|| certificate_path.display().to_string())?;
        let cross_path = certificate_path.with_extension(CROSS_CERTIFICATES_EXTENSION);
        let cross_certificates_pem = if cross_path.exists() { read_file(&cross_path)? } else { String::new() };
        Ok(Self { certificate_use, certificate_pem, cross_certificates_pem, issuer })
    }

    /// Replaces the cluster authority in `directory`. The previous one signs the new one, so that running nodes accept
    /// `caldera apply`. Nodes with the new authority accept no earlier certificate.
    pub fn rotate_cluster_authority(directory: &Path) -> Result<Self> {
        let Ok(mut authority) = Self::load_or_create(CertificateUse::Cluster, directory) else {
            return Self::create_files(CertificateUse::Cluster, directory);
        };
        // `caldera apply` removes this file once all members have the current authority.
        let path = CertificateUse::Cluster.get_paths(directory, "").get_previous_authorities_path();
        let earlier_pem = if path.exists() { read_file(&path)? } else { String::new() };
        if earlier_pem.is_empty() {
            authority.cross_certificates_pem.clear();
        }
        replace_file(&path, &(earlier_pem + &authority.certificate_pem), 0o644)?;
        let mut parameters = create_authority_parameters(generate_common_name(CertificateUse::Cluster));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        authority.save_new_key(directory, parameters.clone(), parameters).map(|()| authority)
    }

    /// Writes a new authority to `directory`, in place of any earlier one.
    pub fn create_files(certificate_use: CertificateUse, directory: &Path) -> Result<Self> {
        let authority = Self::generate(certificate_use)?;
        authority.save_files(directory).map(|()| authority)
    }

    fn save_files(&self, directory: &Path) -> Result<()> {
        let path = self.certificate_use.get_authority_path(directory);
        create_private_directory(directory)?;
        let cross_path = path.with_extension(CROSS_CERTIFICATES_EXTENSION);
        if cross_path.exists() || !self.cross_certificates_pem.is_empty() {
            replace_file(&cross_path, &self.cross_certificates_pem, 0o644)?;
        }
        replace_file(&path.with_extension("key"), &self.issuer.key().serialize_pem(), 0o600)?;
        replace_file(&path, &self.certificate_pem, 0o644)
    }

    /// Returns whether another program created this API authority.
    pub fn is_external(&self) -> Result<bool> {
        Ok(!parse_certificate(&self.certificate_pem)?.issuer_name.starts_with(API_AUTHORITY_PREFIX))
    }

    /// Returns those of `names` that some earlier certificate of this authority does not permit. A client with that
    /// certificate refuses every server certificate that has one of them.
    pub fn list_added_names(&self, names: &[String]) -> Result<Vec<String>> {
        let CertificateFields { permitted_domains, permitted_addresses, dns_names, .. } =
            parse_certificate(&self.certificate_pem)?;
        let is_added = |name: &&String| {
            let name = get_constraint_name(name);
            let is_permitted = match name.parse() {
                Ok(address) => permitted_addresses.is_empty() || permitted_addresses.contains(&address),
                Err(_) => permitted_domains.is_empty() || permitted_domains.contains(&name),
            };
            !is_permitted || dns_names.contains(&name)
        };
        Ok(names.iter().filter(is_added).cloned().collect())
    }

    /// Makes the certificate of this authority in `directory` valid only for TLS servers, and for no DNS name outside
    /// `host_names`. Returns
    /// whether it changed. The key and the subject stay, so clients that trust an earlier certificate keep working for
    /// the names that it permits. An authority that another program created is left as it is.
    pub fn constrain_names(&mut self, directory: &Path, host_names: &[String], added_names: &[String]) -> Result<bool> {
        if self.is_external()? {
            return Ok(false);
        }
        let encoded_constraints = parse_certificate(&self.certificate_pem)?.encoded_constraints;
        let parameters = self.create_constrained_parameters(host_names, added_names)?;
        let certificate_pem = parameters.self_signed(self.issuer.key())?.pem();
        if parse_certificate(&certificate_pem)?.encoded_constraints == encoded_constraints {
            return Ok(false);
        }
        replace_file(&self.certificate_use.get_authority_path(directory), &certificate_pem, 0o644)?;
        self.certificate_pem = certificate_pem;
        Ok(true)
    }

    /// Gives this API authority a new key, so that its new certificate in `directory` validates no earlier server. The
    /// previous key signs the new one, so that an earlier certificate validates the new servers.
    pub fn replace_key(&mut self, directory: &Path, host_names: &[String], added_names: &[String]) -> Result<()> {
        // The subject stays, since a self-issued certificate does not count against the path length (RFC 5280, 6.1.4).
        // The constraints of an earlier certificate would not permit the added names.
        let mut cross_parameters = self.create_constrained_parameters(host_names, &[])?;
        cross_parameters.subject_alt_names.clear();
        self.save_new_key(directory, self.create_constrained_parameters(host_names, added_names)?, cross_parameters)
    }

    fn save_new_key(
        &mut self,
        directory: &Path,
        parameters: CertificateParams,
        mut cross_parameters: CertificateParams,
    ) -> Result<()> {
        let key = KeyPair::generate()?;
        cross_parameters.use_authority_key_identifier_extension = true;
        self.cross_certificates_pem.insert_str(0, &cross_parameters.signed_by(&key, &self.issuer)?.pem());
        self.certificate_pem = parameters.self_signed(&key)?.pem();
        self.issuer = Issuer::new(parameters, key);
        self.save_files(directory)
    }

    fn create_constrained_parameters(
        &self,
        host_names: &[String],
        added_names: &[String],
    ) -> Result<CertificateParams> {
        let CertificateFields { issuer_name, permitted_addresses, .. } = parse_certificate(&self.certificate_pem)?;
        let mut parameters = create_authority_parameters(issuer_name);
        // The certificate records these itself, so that a copy from any node restores them.
        let create_name = |name: &String| get_constraint_name(name).try_into().map(SanType::DnsName);
        parameters.subject_alt_names = added_names.iter().map(create_name).collect::<Result<_, _>>()?;
        parameters.subject_alt_names.extend(permitted_addresses.into_iter().map(SanType::IpAddress));
        parameters.name_constraints = Some(create_name_constraints(host_names));
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.serial_number = Some(create_serial_number());
        // Some clients count the certificates of `replace_key` against a path length.
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Ok(parameters)
    }

    /// Writes a new key and certificate for the node, and this authority's certificate, to `directory`.
    /// `host_names` are the DNS names and IP addresses that clients use. A cluster certificate has only `format_id_name`.
    pub fn issue_certificate(&self, directory: &Path, node_name: &str, host_names: &[String]) -> Result<()> {
        let (key, paths) = (KeyPair::generate()?, self.certificate_use.get_paths(directory, node_name));
        create_private_directory(directory)?;
        write_file(&paths.authority, &self.certificate_pem, 0o644)?;
        let chain = self.sign_key(&key, node_name, host_names)? + &self.cross_certificates_pem;
        write_file(&paths.certificate, &chain, 0o644)?;
        write_file(&paths.key, &key.serialize_pem(), 0o600)
    }

    /// Writes one certificate for each of `added_names`, with the key that `issue_certificate` wrote. If there are
    /// `original_names`, a certificate with only those precedes the main one, which older clients refuse for an added name.
    pub fn issue_added_certificates(
        &self,
        directory: &Path,
        node_name: &str,
        original_names: &[String],
        added_names: &[String],
    ) -> Result<()> {
        let paths = self.certificate_use.get_paths(directory, node_name);
        let (key, mut text) = (KeyPair::from_pem(&read_file(&paths.key)?)?, String::new());
        if !original_names.is_empty() {
            let chain = read_file(&paths.certificate)?;
            text = self.sign_key(&key, node_name, original_names)?
                + &chain[..chain.len() - self.cross_certificates_pem.len()];
        }
        for names in added_names.chunks(1) {
            text += &self.sign_key(&key, node_name, names)?;
        }
        write_file(&paths.get_added_certificates_path(), &text, 0o644)
    }

    fn sign_key(&self, key: &KeyPair, node_name: &str, host_names: &[String]) -> Result<String> {
        let mut names = host_names.to_vec();
        let mut usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        if self.certificate_use == CertificateUse::Cluster {
            names.push(get_tls_name(node_name));
            usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        // Without a DNS name, GnuTLS applies the authority's constraints to a common name.
        let has_dns_name = names.iter().any(|name| name.parse::<IpAddr>().is_err());
        let name_type = if has_dns_name { DnType::CommonName } else { DnType::OrganizationalUnitName };
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = DistinguishedName::new();
        parameters.distinguished_name.push(name_type, node_name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        parameters.serial_number = Some(create_serial_number());
        Ok(parameters.signed_by(key, &self.issuer)?.pem())
    }
}

/// Browsers refuse two certificates with one issuer and serial number, and the default depends only on the key.
fn create_serial_number() -> SerialNumber {
    rand::random::<u64>().into()
}

fn get_constraint_name(host_name: &str) -> String {
    host_name
        .parse::<IpAddr>()
        .map_or_else(|_| host_name.trim_start_matches("*.").to_ascii_lowercase(), |ip| ip.to_string())
}

fn generate_common_name(certificate_use: CertificateUse) -> String {
    format!("Caldera {} authority {:08x}", certificate_use.get_name(), rand::random::<u32>())
}

fn create_authority_parameters(common_name: String) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// IP addresses stay unrestricted. BoringSSL refuses every certificate with an address under a constraint of that kind, and no
/// constraint could permit the address of a machine that is added later. See journal/bugs/address-constraints.md.
fn create_name_constraints(host_names: &[String]) -> NameConstraints {
    let dns_names = host_names.iter().filter(|name| name.parse::<IpAddr>().is_err());
    let names: BTreeSet<_> = dns_names.map(|name| get_constraint_name(name)).collect();
    // A DNS constraint also permits all subdomains, even those of a top-level domain such as `app`.
    let unused_domains = names.iter().map(|name| format!(".{name}"));
    // A verifier refuses a wildcard that could match an excluded domain.
    let overlaps = |name: &str, domain: &str| {
        name.ends_with(domain) || name.strip_prefix('*').is_some_and(|parent| domain.ends_with(parent))
    };
    let is_unused = |domain: &String| !host_names.iter().any(|name| overlaps(&name.to_ascii_lowercase(), domain));
    NameConstraints {
        permitted_subtrees: names.iter().cloned().map(GeneralSubtree::DnsName).collect(),
        excluded_subtrees: unused_domains.filter(is_unused).map(GeneralSubtree::DnsName).collect(),
    }
}

struct CertificateFields {
    /// The issuer's common name, which in a self-signed certificate is also the subject's.
    issuer_name: String,
    public_key: Vec<u8>,
    /// Of the subject. Those of an authority are its added names.
    dns_names: Vec<String>,
    encoded_constraints: Option<Vec<u8>>,
    /// In the form of `get_constraint_name`. It is empty if all DNS names are permitted.
    permitted_domains: Vec<String>,
    /// Up to version 0.8.0, an authority permitted only these. Its later certificates record them as their subject's, because
    /// clients keep the earlier file. It is empty if no certificate has restricted addresses.
    permitted_addresses: Vec<IpAddr>,
}

fn parse_certificate(certificate_pem: &str) -> Result<CertificateFields> {
    let der = CertificateDer::from_pem_slice(certificate_pem.as_bytes())?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
    let issuer_name = certificate.issuer().iter_common_name().find_map(|name| name.as_str().ok());
    let constraints = certificate.get_extension_unique(&OID_X509_EXT_NAME_CONSTRAINTS)?;
    let subtrees = certificate.name_constraints()?.and_then(|extension| extension.value.permitted_subtrees.as_ref());
    let permitted_names = || subtrees.into_iter().flatten().map(|subtree| &subtree.base);
    let alternative_names = certificate.subject_alternative_name()?;
    let alternative_names = || alternative_names.iter().flat_map(|names| &names.value.general_names);
    let get_dns_name =
        |name: &GeneralName| if let GeneralName::DNSName(name) = *name { Some(name.to_owned()) } else { None };
    // In a constraint, a mask of the same length follows the address.
    let get_address = |name: &GeneralName| match *name {
        GeneralName::IPAddress(bytes) if bytes.len() <= 8 => Some(IpAddr::from(*bytes.first_chunk::<4>()?)),
        GeneralName::IPAddress(bytes) => Some(IpAddr::from(*bytes.first_chunk::<16>()?)),
        _ => None,
    };
    Ok(CertificateFields {
        dns_names: alternative_names().filter_map(get_dns_name).collect(),
        issuer_name: issuer_name.unwrap_or_default().to_owned(),
        public_key: certificate.public_key().subject_public_key.data.to_vec(),
        encoded_constraints: constraints.map(|extension| extension.value.to_vec()),
        permitted_domains: permitted_names().filter_map(get_dns_name).collect(),
        permitted_addresses: permitted_names().chain(alternative_names()).filter_map(get_address).collect(),
    })
}

/// Creates `directory` and its missing parents, accessible only to the owner.
pub fn create_private_directory(directory: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create the directory {}", directory.display()))
}

pub(crate) fn read_file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
