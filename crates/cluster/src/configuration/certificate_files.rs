//! The certificates of one node as a value, which `caldera apply` sends to that node.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::certificates::{CertificateUse, create_private_directory};
use crate::durable_file::{remove_optional_file, replace_file};
use crate::installation::HISTORY_FILE_NAME;

/// The content by file name. It has private keys, and so no `Debug`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CertificateFiles(BTreeMap<String, String>);

fn list_file_names(certificate_use: CertificateUse, node_name: &str) -> Vec<String> {
    let paths = certificate_use.get_paths(Path::new(""), node_name);
    let further_path = match certificate_use {
        CertificateUse::Cluster => HISTORY_FILE_NAME.into(),
        CertificateUse::Api => paths.get_added_certificates_path(),
    };
    [paths.authority, paths.certificate, paths.key, further_path].map(|path| path.display().to_string()).into()
}

impl CertificateFiles {
    /// Omits the files that cannot be read. Loading the certificates names those.
    pub fn read_files(
        node_name: &str,
        uses: &[CertificateUse],
        get_directory: impl Fn(CertificateUse) -> PathBuf,
    ) -> Self {
        let mut files = BTreeMap::new();
        for &certificate_use in uses {
            for name in list_file_names(certificate_use, node_name) {
                let text = std::fs::read_to_string(get_directory(certificate_use).join(&name));
                files.extend(text.map(|text| (name, text)));
            }
        }
        Self(files)
    }

    /// Writes only the file names that `read_files` reads.
    pub(super) fn write_directory(&self, directory: &Path, node_name: &str) -> Result<()> {
        create_private_directory(directory)?;
        let mut names = CertificateUse::ALL.into_iter().flat_map(|kind| list_file_names(kind, node_name));
        names.try_for_each(|name| {
            self.0.get(&name).map_or(Ok(()), |text| {
                let mode = if name.ends_with(".key") { 0o600 } else { 0o644 };
                replace_file(&directory.join(name), text, mode)
            })
        })
    }

    /// Like `write_directory`, and removes each file of `certificate_use` that this value lacks.
    pub(super) fn replace_files(
        &self,
        directory: &Path,
        node_name: &str,
        certificate_use: CertificateUse,
    ) -> Result<()> {
        self.write_directory(directory, node_name)?;
        let mut absent_names =
            list_file_names(certificate_use, node_name).into_iter().filter(|name| !self.0.contains_key(name));
        absent_names.try_for_each(|name| remove_optional_file(&directory.join(name)))
    }

    pub fn compute_digest(&self) -> String {
        let text: String = self.0.iter().flat_map(|(name, text)| [name.as_str(), text]).collect();
        blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
    }
}
