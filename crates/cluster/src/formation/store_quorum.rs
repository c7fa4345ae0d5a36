//! Which members have every confirmed write among their stores. See journal/store-quorum.md.
//!
//! A write is confirmed once every store of its epoch has it, and an epoch lacks at most f stores. So any f + 1 stores
//! include one that has the write, unless that store has since been emptied, damaged or restored from a backup.

use caldera_system::NodeSet;

use super::member_choice::Obstacle;
use super::messages::{Announcement, PreviousStore};

/// A restarted process waits this long for all nodes, before its store counts for a group that lacks some. Machines
/// boot and load at different speeds, and only a full group is certain to have every write.
pub const START_DELAY_NS: u64 = 10_000_000_000;

/// The rules know nothing of cables or weights, and ignore the members that are not in `nodes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StoreQuorum {
    /// The nodes that hold a request store.
    pub nodes: NodeSet,
    /// How many of `nodes` an epoch may lack without a `Waiver`.
    pub max_missing_count: usize,
}

impl StoreQuorum {
    /// Returns f, the most stores that any epoch lacks. A `Waiver` permits one even if `max_missing_count` is 0.
    pub fn get_max_absent_count(&self) -> usize {
        self.max_missing_count.max(1)
    }

    /// Returns f + 1.
    pub fn get_witness_count(&self) -> usize {
        self.get_max_absent_count() + 1
    }

    /// Checks only the number of members. Two majorities share a member, which is in one epoch at a time.
    pub fn check_member_count(&self, members: NodeSet) -> Result<(), Obstacle> {
        let absent_count = (self.nodes - members).len();
        if 2 * absent_count >= self.nodes.len() {
            return Err(Obstacle::NoMajority);
        }
        if absent_count > self.get_max_absent_count() { Err(Obstacle::TooManyAbsent) } else { Ok(()) }
    }

    /// `announcements` is by node.
    pub fn check_members(&self, members: NodeSet, announcements: &[Option<&Announcement>]) -> Result<(), Obstacle> {
        let absent_nodes = self.nodes - members;
        self.check_member_count(members)?;
        let stores = self.list_stores(members, announcements);
        let waiver = stores.first().and_then(|store| store.waiver).filter(|waiver| {
            absent_nodes.is_subset(waiver.absent_nodes) && stores.iter().all(|store| store.waiver == Some(*waiver))
        });
        let caught_up_count = stores.iter().filter(|store| store.is_caught_up).count();
        let merged_count = stores.iter().filter(|store| is_merged(store) && store.has_start_delay_ended).count();
        let change_result = self.check_node_change(members, announcements);
        let new_machines = self.find_new_machines(members, announcements);
        match waiver {
            Some(waiver) if waiver.accepts_stale_stores => Ok(()),
            _ if change_result.is_err() => change_result,
            // One surviving disk must be able to restore a group.
            _ if absent_nodes.is_empty() => Ok(()),
            _ if self.has_stale_stores(&stores) => Err(Obstacle::StaleStores),
            Some(_) => Ok(()),
            None if self.max_missing_count == 0 => Err(Obstacle::NotPermitted),
            // Their stores are copies, and the originals could serve with the absent nodes.
            None if self.check_member_count(new_machines | absent_nodes).is_ok() => {
                Err(Obstacle::NewMachines(new_machines))
            }
            // The additional store tolerates one restored disk.
            None if caught_up_count >= self.get_witness_count() || merged_count > self.get_witness_count() => Ok(()),
            None if stores.iter().filter(|store| is_merged(store)).count() > self.get_witness_count() => {
                Err(Obstacle::StartDelay)
            }
            None => Err(Obstacle::NotCaughtUp),
        }
    }

    /// Fails if the newest stores last served with other nodes, unless `members` have all of those or enough of their
    /// merged stores. Otherwise the other previous nodes may have later writes, and may still be confirming more.
    /// For the same reason, it fails if the predecessors of the new machines could form a group, or
    /// if `members` are a quorum only with machines that have been replaced.
    pub fn check_node_change(&self, members: NodeSet, announcements: &[Option<&Announcement>]) -> Result<(), Obstacle> {
        let stores = self.list_stores(members, announcements);
        let new_machines = self.find_new_machines(members, announcements);
        if self.check_member_count(new_machines).is_ok() {
            return Err(Obstacle::NewMachines(new_machines));
        }
        let replaced_machines =
            members & stores.iter().fold(NodeSet::EMPTY, |nodes, store| nodes | store.replaced_peers);
        if !replaced_machines.is_empty() && self.check_member_count(members - replaced_machines).is_err() {
            return Err(Obstacle::ReplacedMachines(replaced_machines));
        }
        let is_added_and_empty = |store: &&&Announcement| store.is_added_machine && store.last_epoch_counter == 0;
        if stores.iter().filter(is_added_and_empty).count() == self.nodes.len() {
            return Err(Obstacle::OnlyAddedMachines);
        }
        let max_counter = stores.iter().map(|store| store.merged_epoch_counter).max();
        let is_unproven = |previous: &PreviousStore| {
            let kept_stores = self.list_stores(members & previous.kept_nodes, announcements);
            kept_stores.len() < previous.node_count
                && kept_stores.iter().filter(|store| is_merged(store)).count() < previous.witness_count
        };
        let newest_stores = stores.iter().filter(|store| Some(store.merged_epoch_counter) == max_counter);
        let change = newest_stores.filter_map(|store| store.previous_store).find(is_unproven);
        change.map_or(Ok(()), |previous| Err(Obstacle::UnprovenChange(previous)))
    }

    /// Returns the connected nodes, members or not, that a store of `members` has known as other machines.
    fn find_new_machines(&self, members: NodeSet, announcements: &[Option<&Announcement>]) -> NodeSet {
        let stores = self.list_stores(members, announcements);
        let known_nodes = stores.iter().fold(NodeSet::EMPTY, |nodes, store| nodes | store.known_nodes);
        let is_new =
            |&node: &usize| announcements[node].is_some_and(|node| node.is_new_machine && node.last_epoch_counter == 0);
        let empty_machines: NodeSet = (self.nodes & known_nodes).iter().filter(is_new).collect();
        stores.iter().fold(empty_machines, |nodes, store| nodes | store.new_peers)
    }

    /// Returns `Epoch::may_lack_writes` for `members`. No store proves that it is current, since it may be a restored copy.
    pub fn may_lack_writes(&self, members: NodeSet, announcements: &[Option<&Announcement>]) -> bool {
        let stores = self.list_stores(members, announcements);
        let witnesses = stores.iter().filter(|store| store.is_caught_up && !store.has_unproven_merge);
        !self.nodes.is_subset(members) && witnesses.count() < self.get_witness_count()
    }

    fn list_stores<'a>(&self, members: NodeSet, announcements: &[Option<&'a Announcement>]) -> Vec<&'a Announcement> {
        (members & self.nodes).iter().filter_map(|node| announcements[node]).collect()
    }

    /// All but f of `stores` were in the latest epoch. A power failure can complete one more merge on only some of them.
    fn has_stale_stores(&self, stores: &[&Announcement]) -> bool {
        let merged_stores: Vec<_> = stores.iter().filter(|store| is_merged(store)).collect();
        let max_counter = merged_stores.iter().map(|store| store.merged_epoch_counter).max().unwrap_or(0);
        let recent_stores =
            merged_stores.iter().filter(|store| store.is_caught_up || store.merged_epoch_counter + 1 >= max_counter);
        let min_recent_count = self.get_witness_count().min(stores.len().saturating_sub(self.get_max_absent_count()));
        merged_stores.len() < self.get_witness_count() || recent_stores.count() < min_recent_count
    }
}

/// Returns whether the store has completed a merge, and has lost no data since.
fn is_merged(store: &Announcement) -> bool {
    store.is_caught_up || store.merged_epoch_counter > 0
}
