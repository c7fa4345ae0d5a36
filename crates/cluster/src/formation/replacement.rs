//! Recognizes a machine that was replaced without `caldera apply`. See journal/bug-emptied-machines-form-second-group.md.
//!
//! Unless all of a quorum's machines were replaced at once, one of them has been in an epoch with the successor of another.
//! It saves that before the merge, and `StoreQuorum::check_node_change` then does not count the other.

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::{Epoch, Formation};

/// The machine that had a peer's name in the latest common epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownMachine {
    /// See `Announcement::machine_id`.
    id: u64,
    /// The first common epoch since another machine had that name.
    first_epoch_counter: u64,
}

/// By peer.
pub type KnownMachines = std::collections::BTreeMap<NodeId, KnownMachine>;

impl Formation {
    /// Takes `Announcement::machine_id` and a saved `get_known_machines`. Must precede the first `handle_prepared`.
    pub fn handle_machines(&mut self, machine_id: u64, known_machines: KnownMachines, now_ns: u64) {
        (self.own.machine_id, self.known_machines) = (Some(machine_id), known_machines);
        self.update_and_announce(now_ns, |_| false);
    }

    /// The caller saves the result before each merge.
    pub fn get_known_machines(&self) -> &KnownMachines {
        &self.known_machines
    }

    pub(super) fn record_machines(&mut self, epoch: &Epoch) {
        for peer in epoch.members.without(self.node) {
            if let Some(id) = self.get_announcement(peer).and_then(|peer| peer.machine_id)
                && self.known_machines.get(&peer).is_none_or(|known| known.id != id)
            {
                self.known_machines.insert(peer, KnownMachine { id, first_epoch_counter: epoch.counter });
            }
        }
    }

    /// Returns `Announcement::replaced_peers`. A later machine than the known one is new, or has merged a later epoch.
    pub(super) fn find_replaced_peers(&self) -> NodeSet {
        let is_replaced = |&(&peer, known): &(&NodeId, &KnownMachine)| {
            self.get_announcement(peer).is_some_and(|peer| {
                let is_successor = peer.is_new_machine && peer.merged_epoch_counter == 0;
                peer.machine_id.is_some_and(|id| id != known.id)
                    && peer.merged_epoch_counter < known.first_epoch_counter
                    && !is_successor
            })
        };
        self.known_machines.iter().filter(is_replaced).map(|(&peer, _)| peer).collect()
    }
}
