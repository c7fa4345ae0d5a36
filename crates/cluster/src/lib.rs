//! The cluster file, certificates, group formation and the control network.

mod certificates;
mod config;
mod config_positions;
pub mod configuration;
mod durable_file;
pub mod formation;
mod groups;
mod installation;
mod local;
mod machine_marker;
pub mod network;
mod own_certificate;
mod own_thread;
mod port;
pub mod resources;
mod settings;
mod status;
mod store_nodes;

use caldera_system::panic_guard;
pub use certificates::{Authority, CertificatePaths, CertificateUse, create_private_directory, format_id_name};
pub use config::{
    CLUSTER_FILE_NAME, CableConfig, CableEnd, ClusterConfig, MAX_NODE_COUNT, MIN_FAILOVER_NODE_COUNT, NodeConfig,
    is_model_path, normalize_name,
};
pub use durable_file::{remove_optional_file, replace_file};
pub use groups::repeat_cables;
pub use installation::{InstallationHistory, check_data_directory, claim_data_directory, remove_authority_ids};
pub use local::{LocalCluster, LocalClusterOptions, write_local_cluster};
pub use own_certificate::OwnCertificate;
pub use own_thread::run_on_own_thread;
pub use port::PortReservation;
pub use settings::{ByteSize, Settings, SubgroupCount};
pub use status::*;
pub use store_nodes::StoreNodes;
