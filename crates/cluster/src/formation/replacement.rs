//! Recognizes a machine that was replaced without `caldera apply`. See journal/bugs/emptied-machines-form-second-group.md.
//!
//! Unless all of a quorum's machines were replaced at once, one of them has been in an epoch with the successor of another.
//! It saves that before the merge, and `StoreQuorum::check_node_change` then does not count the other.

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::{Announcement, Epoch, Formation};

/// Either field alone can be equal on two machines, or change on one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineId {
    /// Of `/etc/machine-id` and the data directory's first path. Machines from one disk image can share it.
    pub location_hash: u64,
    /// Random for each installation of the bundle, and for each copy of its files to another machine. `None` if the bundle is read-only.
    pub bundle_id: Option<u64>,
}

/// The machine that had a node's name in the latest common epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownMachine {
    /// See `Announcement::machine_id`.
    id: MachineId,
    /// The first common epoch since another machine had that name.
    first_epoch_counter: u64,
    /// Its `Announcement::machine_epoch_counter` before that epoch. It is the greater one after a restore from a backup.
    marker_epoch_counter: u64,
}

impl KnownMachine {
    /// Returns whether `peer`, another machine with this name, began to serve before this one. Its store may have merged
    /// epochs that a restore from a backup has since undone, so that counts only without a marker.
    fn is_preceded_by(&self, peer: &Announcement) -> bool {
        match peer.machine_epoch_counter {
            0 => peer.merged_epoch_counter < self.first_epoch_counter,
            counter => counter < self.first_epoch_counter.max(self.marker_epoch_counter),
        }
    }
}

/// By node. The entry of the node itself lets a copy of the only remaining store recognize its new machine.
pub type KnownMachines = std::collections::BTreeMap<NodeId, KnownMachine>;

impl Announcement {
    /// Returns whether joining the epoch `epoch_counter` sets `machine_epoch_counter`. A restore of all stores from a backup
    /// lowers the counters of epochs.
    pub(crate) fn has_outdated_marker(&self, epoch_counter: u64) -> bool {
        self.is_new_machine || epoch_counter < self.machine_epoch_counter
    }
}

impl Formation {
    /// Takes `Announcement::machine_id`, `Announcement::machine_epoch_counter` and a saved `get_known_machines`. Must
    /// precede the first `handle_prepared`.
    pub fn handle_machines(&mut self, id: MachineId, epoch_counter: u64, known_machines: KnownMachines, now_ns: u64) {
        (self.own.machine_id, self.own.machine_epoch_counter) = (Some(id), epoch_counter);
        self.known_machines = known_machines;
        self.update_and_announce(now_ns, |_| false);
    }

    /// The caller saves the result before each merge.
    pub fn get_known_machines(&self) -> &KnownMachines {
        &self.known_machines
    }

    pub(super) fn record_machines(&mut self, epoch: &Epoch) {
        // A cluster with one store moves to another machine without consent.
        if self.rules.store_quorum.nodes.len() == 1 {
            return self.known_machines.clear();
        }
        for peer in epoch.members {
            if let Some(&Announcement { machine_id: Some(id), machine_epoch_counter, .. }) = self.get_announcement(peer)
                && self.known_machines.get(&peer).is_none_or(|known| known.id != id)
            {
                let machine = KnownMachine {
                    id,
                    first_epoch_counter: epoch.counter,
                    marker_epoch_counter: machine_epoch_counter,
                };
                self.known_machines.insert(peer, machine);
            }
        }
    }

    /// Returns `Announcement::replaced_peers`. A later machine than the known one is new, or began to serve later.
    pub(super) fn find_replaced_peers(&self) -> NodeSet {
        let nodes = self.find_changed_peers(|peer, id, known| {
            let is_successor =
                peer.is_new_machine && (peer.merged_epoch_counter == 0 || id.location_hash == known.id.location_hash);
            known.is_preceded_by(peer) && !is_successor
        });
        nodes.without(self.node)
    }

    /// Returns `Announcement::new_peers`. A current store with one unchanged field of its ID is taken to be the original,
    /// after a change of `/etc/machine-id` or an installation of a new bundle.
    pub(super) fn find_new_peers(&self) -> NodeSet {
        self.find_changed_peers(|peer, id, known| {
            let differs_in_both = id.location_hash != known.id.location_hash && id.bundle_id != known.id.bundle_id;
            // A power failure can complete one more merge on only some stores.
            let is_outdated = peer.merged_epoch_counter + 1 < self.own.merged_epoch_counter;
            peer.is_new_machine && (differs_in_both || is_outdated)
        })
    }

    /// Returns the nodes that announce another ID than the known one, and for which `predicate` holds with that ID.
    fn find_changed_peers(&self, predicate: impl Fn(&Announcement, MachineId, &KnownMachine) -> bool) -> NodeSet {
        let is_match = |&(&peer, known): &(&NodeId, &KnownMachine)| {
            self.get_announcement(peer)
                .is_some_and(|peer| peer.machine_id.is_some_and(|id| id != known.id && predicate(peer, id, known)))
        };
        self.known_machines.iter().filter(is_match).map(|(&peer, _)| peer).collect()
    }
}
