//! What the nodes save, and the decisions that they take from it. Nothing here knows which writes were confirmed.

use caldera_system::NodeSet;

pub const MAX_NAME_COUNT: usize = 5;

/// A part of the rules that a check can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// Rule 1: stores of two histories never merge.
    HistoriesStayApart,
    /// Rule 1: stores that are behind the markers wait for the command.
    MarkersAreChecked,
    /// The marker of every member must be reached. Without this, one store that has reached its own suffices.
    EveryMarkerCounts,
    /// A marker names its epoch by ID. Without this, counters are compared.
    MarkersHaveEpochIds,
    /// A store that its own marker does not confirm counts as empty, and adds nothing to a merge.
    UnconfirmedStoresAreEmpty,
    /// Rule 2: only an epoch that lacks no write expires a request.
    ExpiryNeedsAllWrites,
    /// Every member has `Phase::Expiring` before any erases the request.
    ExpiryHasTwoWrites,
    /// An epoch that completes an expiry repeats its first write, with its own counter.
    ExpiryRepeatsFirstWrite,
    /// Rule 2: an import never applies an expiry.
    ImportSkipsExpiries,
    /// An import restores a held request that the importing history has expired.
    ImportRestoresHeldRequests,
    /// Only a full epoch confirms a hold.
    HoldsNeedFullEpoch,
    /// Rule 3: only admitted machines are members.
    MachinesAreAdmitted,
    /// Every member has an admission before any adopts it. An epoch that finds one completes it, and does not serve.
    AdmissionHasTwoWrites,
    /// A node without a store also marks its bundle as used.
    StorelessNodesMarkBundles,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    /// Its retention has passed.
    #[default]
    Interrupted,
    Running,
    /// It refuses a resume, and still has its content.
    Expiring,
}

/// The one request of the model. The derived order is that of the join.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    pub is_deleted: bool,
    pub import_count: u8,
    pub is_expired: bool,
    pub epoch_counter: u8,
    pub phase: Phase,
}

impl Request {
    pub fn is_erased(self) -> bool {
        self.is_deleted || self.is_expired
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub history_id: u8,
    /// The histories that this one has succeeded, as bits.
    pub earlier_history_ids: u8,
    /// The epochs that the store has merged, as bits.
    pub epoch_ids: u16,
    /// Of the latest of those.
    pub merged_counter: u8,
    /// It rises on every member before a merge begins.
    pub proposed_counter: u8,
    /// Its version, and by name the index of the admitted machine.
    pub configuration: (u8, [u8; MAX_NAME_COUNT]),
    /// The machine that the next configuration admits.
    pub pending_index: Option<u8>,
    pub request: Request,
    pub has_hold: bool,
}

/// A machine saves this in its bundle after all members have merged, and before it confirms a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Marker {
    pub history_id: u8,
    pub epoch_id: u8,
    pub counter: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    pub name: u8,
    /// The machine has served, perhaps without a store.
    pub is_used: bool,
    pub marker: Option<Marker>,
    pub store: Option<Store>,
    /// The process has run since it merged in an epoch that lacked no write.
    pub is_witness: bool,
}

#[derive(Clone, Copy)]
pub struct Rules {
    pub name_count: usize,
    /// The most names that an epoch may lack.
    pub max_absent_count: usize,
    pub removed_clause: Option<Clause>,
}

impl Rules {
    pub fn has_clause(&self, clause: Clause) -> bool {
        self.removed_clause != Some(clause)
    }

    pub fn is_quorum(&self, members: &[Machine]) -> bool {
        let names: NodeSet = members.iter().map(|machine| usize::from(machine.name)).collect();
        names.len() == members.len() && self.name_count - names.len() <= self.max_absent_count
    }

    pub fn is_full(&self, members: &[Machine]) -> bool {
        members.len() == self.name_count
    }

    pub fn may_lack_writes(&self, members: &[Machine]) -> bool {
        !self.is_full(members) && members.iter().filter(|machine| machine.is_witness).count() <= self.max_absent_count
    }

    fn has_reached_marker(&self, store: &Store, marker: Marker) -> bool {
        match self.has_clause(Clause::MarkersHaveEpochIds) {
            _ if store.history_id != marker.history_id => store.earlier_history_ids >> marker.history_id & 1 == 1,
            true => store.epoch_ids >> marker.epoch_id & 1 == 1,
            false => store.merged_counter >= marker.counter,
        }
    }

    /// Returns the store of `machine`, unless it is behind the marker, or has come from another machine.
    fn get_confirmed_store(&self, machine: &Machine) -> Option<Store> {
        let is_confirmed = |store: &Store| machine.marker.is_some_and(|marker| self.has_reached_marker(store, marker));
        let is_unchecked =
            !self.has_clause(Clause::MarkersAreChecked) || !self.has_clause(Clause::UnconfirmedStoresAreEmpty);
        machine.store.filter(|store| is_unchecked || is_confirmed(store))
    }

    /// Returns `None` if there is no store, or if they have several histories.
    pub fn merge_stores(&self, stores: impl Iterator<Item = Store> + Clone) -> Option<Store> {
        let newest =
            stores.clone().max_by_key(|store| (store.configuration, store.merged_counter, store.pending_index))?;
        stores.into_iter().try_fold(newest, |merged, store| {
            (store.history_id == merged.history_id || !self.has_clause(Clause::HistoriesStayApart)).then_some(Store {
                epoch_ids: merged.epoch_ids | store.epoch_ids,
                merged_counter: merged.merged_counter.max(store.merged_counter),
                proposed_counter: merged.proposed_counter.max(store.proposed_counter),
                request: merged.request.max(store.request),
                has_hold: merged.has_hold || store.has_hold,
                ..merged
            })
        })
    }

    /// Returns the merged store of the machines `indexes`, if they may serve without rule 1's command. That includes the
    /// reduced groups that need a plain `caldera failover`.
    pub fn check_members(&self, indexes: NodeSet, members: &[Machine]) -> Option<Store> {
        let any_store = self.merge_stores(members.iter().filter_map(|machine| machine.store))?;
        let stores = members.iter().filter_map(|machine| self.get_confirmed_store(machine));
        let merged = Store { proposed_counter: any_store.proposed_counter, ..self.merge_stores(stores.clone())? };
        let is_reached = |machine: &Machine| {
            machine.marker.is_none_or(|marker| {
                self.has_reached_marker(&merged, marker)
                    || marker.history_id != merged.history_id && !self.has_clause(Clause::HistoriesStayApart)
            })
        };
        let is_admitted = |(index, machine): (usize, &Machine)| {
            usize::from(merged.configuration.1[usize::from(machine.name)]) == index
        };
        let checks_markers = self.has_clause(Clause::MarkersAreChecked) && self.has_clause(Clause::EveryMarkerCounts);
        let is_permitted = (self.is_full(members) || stores.count() > self.max_absent_count)
            && (!checks_markers || members.iter().all(is_reached))
            && (!self.has_clause(Clause::MachinesAreAdmitted) || indexes.iter().zip(members).all(is_admitted));
        is_permitted.then_some(merged)
    }

    /// Returns whether `members` start a new history without a command.
    pub fn is_first_start(&self, members: &[Machine]) -> bool {
        self.is_full(members) && members.iter().all(|machine| !machine.is_used && machine.store.is_none())
    }

    /// Returns `store` after `caldera store import` of `source`.
    pub fn import_store(&self, store: Store, source: Store) -> Store {
        let (has_hold, mut request) = (store.has_hold || source.has_hold, store.request);
        let is_restored = has_hold && request.is_expired && !request.is_deleted && !source.request.is_erased();
        if is_restored && self.has_clause(Clause::ImportRestoresHeldRequests) {
            request = Request { import_count: request.import_count + 1, ..Request::default() };
        }
        request.is_deleted |= source.request.is_deleted && !has_hold;
        request.is_expired |= source.request.is_expired && !self.has_clause(Clause::ImportSkipsExpiries);
        Store { has_hold, request, ..store }
    }
}
