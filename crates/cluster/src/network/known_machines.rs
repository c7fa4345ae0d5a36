//! Saves `Formation::get_known_machines` in the data directory.

use std::path::Path;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::membership::Membership;
use crate::configuration::{NodeIdentity, read_checked_file, write_checked_file};
use crate::durable_file::remove_optional_file;
use crate::formation::{KnownMachine, KnownMachines};
use crate::machine_marker::MachineMarker;

const FILE_NAME: &str = "known-machines";
/// On a slower disk, the merge begins while the write continues.
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);

type SavedMachines = Vec<(NodeIdentity, KnownMachine)>;

pub(crate) fn remove_known_machines(data_directory: &Path) -> Result<()> {
    remove_optional_file(&data_directory.join(FILE_NAME))
}

impl Membership {
    /// Must precede the first `report_prepared` of a node with a store. A missing or damaged file has no machines.
    pub async fn load_known_machines(self: &Arc<Self>) -> Result<()> {
        let membership = Arc::clone(self);
        let load_file = move || {
            let (config, rank) = (&membership.config, membership.rank);
            let text = read_checked_file(&config.get_data_directory(rank).join(FILE_NAME));
            let text = text.inspect_err(|error| tracing::warn!("{error:#}")).ok().flatten();
            let saved: SavedMachines = text.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
            let peers = saved.iter().filter_map(|(node, machine)| Some((config.find_node(node)?, *machine)));
            let machines = KnownMachines::from_iter(peers);
            let marker = MachineMarker::new(config, rank);
            let (machine_id, epoch_counter) = (marker.load_or_create_id(), marker.load_epoch_counter());
            membership.saved_machines.lock().unwrap_or_else(PoisonError::into_inner).clone_from(&machines);
            membership.apply_event(&mut membership.lock_state(), |formation, now_ns| {
                formation.handle_machines(machine_id, epoch_counter, machines, now_ns)
            });
        };
        Ok(spawn_blocking(load_file).await?)
    }

    /// Must precede each merge. A full disk must not stop the node, so the next call repeats a failed write.
    pub async fn save_known_machines(self: &Arc<Self>) {
        let membership = Arc::clone(self);
        let save_file = move || {
            let mut saved_machines = membership.saved_machines.lock().unwrap_or_else(PoisonError::into_inner);
            let (config, machines) =
                (&membership.config, membership.lock_state().formation.get_known_machines().clone());
            if machines != *saved_machines {
                let saved: SavedMachines =
                    machines.iter().map(|(&peer, &machine)| ((&config.nodes[peer]).into(), machine)).collect();
                let path = config.get_data_directory(membership.rank).join(FILE_NAME);
                write_checked_file(&path, &serde_json::to_string(&saved)?)?;
                *saved_machines = machines;
            }
            anyhow::Ok(())
        };
        let task = spawn_blocking(move || save_file().unwrap_or_else(|error| tracing::warn!("{error:#}")));
        let _ = timeout(SAVE_TIMEOUT, task).await;
    }
}
