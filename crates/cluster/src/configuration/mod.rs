//! The replicated configuration that `caldera apply` changes. See journal/online-reconfiguration.md.

mod certificate_files;
mod differences;
mod record;
mod safety;
mod saved;
#[cfg(test)]
mod tests;

pub use certificate_files::CertificateFiles;
pub use differences::{keep_local_settings, list_differences};
pub use record::{ConfigurationRecord, NodeIdentity};
pub use safety::{check_availability, check_online_change, check_stores, list_kept_nodes};
pub(crate) use saved::{AppliedCertificates, PendingChange, StagedCertificates};
pub use saved::{SavedConfiguration, load_applied_config};
