//! The replicated configuration that `caldera apply` changes. See journal/online-reconfiguration.md.

mod bundle;
mod certificate_files;
mod checked_file;
mod differences;
mod hand_edits;
mod record;
mod resolution;
mod safety;
mod saved;
#[cfg(test)]
mod tests;

pub(crate) use bundle::{AppliedCertificates, check_bundle_is_writable, check_no_earlier_authority};
pub use certificate_files::CertificateFiles;
pub(crate) use checked_file::{read_checked_file, write_checked_file};
pub use differences::{keep_local_settings, list_differences};
pub use record::{ConfigurationRecord, NodeIdentity};
pub(crate) use resolution::is_equivalent;
pub use resolution::{
    AmbiguousFileError, adapt_config, format_applied_header, format_version_comment, load_applied_config,
};
pub use safety::{check_availability, check_online_change, check_stores, list_kept_nodes, list_nodes_by_name};
pub use saved::SavedConfiguration;
pub(crate) use saved::{PendingChange, StagedCertificates};
