//! Keeps an API certificate from the site's own authority, which a copy of a rebuilt bundle overwrites.

use std::path::PathBuf;

use anyhow::Result;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::certificates::{CertificatePaths, CertificateUse, create_private_directory, read_file};
use crate::config::ClusterConfig;
use crate::durable_file::replace_file;

pub struct OwnCertificate {
    installed: CertificatePaths,
    data_directory: PathBuf,
    /// Holds the certificate chain and the key.
    copy_path: PathBuf,
}

impl OwnCertificate {
    pub fn new(config: &ClusterConfig, rank: usize) -> Self {
        let (name, data_directory) = (&config.nodes[rank].name, config.get_data_directory(rank));
        Self {
            installed: CertificateUse::Api.get_paths(&config.get_directory_for_use(rank, CertificateUse::Api), name),
            copy_path: data_directory.join(format!("{name}.own-api.pem")),
            data_directory,
        }
    }

    /// Returns the path of the copy, if a bundle's certificate has overwritten the original.
    pub fn find_active_copy(&self) -> Option<PathBuf> {
        (self.copy_path.exists() && self.installed.is_issued_by_init().unwrap_or(false)).then(|| self.copy_path.clone())
    }

    /// Returns the end of the validity of the chain that the server would load, in Unix seconds.
    pub fn read_expiry(&self) -> Option<i64> {
        let path = self.find_active_copy().unwrap_or_else(|| self.installed.certificate.clone());
        let get_expiry = |der: CertificateDer<'_>| {
            Some(x509_parser::parse_x509_certificate(&der).ok()?.1.validity().not_after.timestamp())
        };
        CertificateDer::pem_file_iter(path).ok()?.flatten().filter_map(get_expiry).min()
    }

    /// Must be called when the server has loaded its certificate, so that only a usable one is copied.
    pub fn update_copy(&self) -> Result<()> {
        let CertificatePaths { certificate, key, .. } = &self.installed;
        if !self.installed.is_issued_by_init()? {
            let text = format!("{}\n{}", read_file(certificate)?, read_file(key)?);
            if read_file(&self.copy_path).ok().as_ref() != Some(&text) {
                create_private_directory(&self.data_directory)?;
                replace_file(&self.copy_path, &text, 0o600)?;
            }
        } else if self.copy_path.exists() {
            tracing::warn!(
                "a bundle has overwritten this site's own {}, so the node serves its copy {}; delete that file to serve \
                 the bundle's certificate",
                certificate.display(),
                self.copy_path.display()
            );
        }
        Ok(())
    }
}
