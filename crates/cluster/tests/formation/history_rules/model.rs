//! Runs the rules through every sequence of epochs, commands and faults, and records what clients were told.
//!
//! One transition is a whole epoch with at most one operation, which a crash can end after any write. Two groups that
//! serve at once appear as consecutive epochs, of which the second lacks a write.

use caldera_system::NodeSet;
use stateright::{Model, Property};

use super::rules::{Clause, MAX_NAME_COUNT, Machine, Marker, Phase, Request, Rules, Store};

const MAX_HISTORY_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    LostWrite,
    MergedHistories,
    /// Machines that have served start an empty store without a command.
    UnrequestedHistory,
    ErasedResumedRequest,
    ErasedHeldRequest,
    UndoneDeletion,
}

/// What clients were told in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Promises {
    /// The epochs that have confirmed a write, as bits.
    epoch_ids: u16,
    /// The epochs that have written a marker, as bits.
    marked_epoch_ids: u16,
    is_resumed: bool,
    is_held: bool,
    is_deleted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    machines: Vec<Machine>,
    /// By machine, a backup or the disk that one has replaced.
    shelved_stores: Vec<Option<Store>>,
    /// By history ID.
    promises: [Promises; MAX_HISTORY_COUNT],
    history_count: u8,
    epoch_count: u8,
    fault_count: u8,
    has_backup: bool,
    has_restored_bundle: bool,
    pub violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    /// A crash ends the merge.
    Merge,
    /// A crash ends the writing of markers.
    Mark,
    /// Any write that does not concern the request.
    Write,
    /// A crash ends the first write of `Admit`.
    BeginAdmission(usize),
    /// `caldera apply` admits this machine.
    Admit(usize),
    Resume,
    /// A crash ends the expiry's first write.
    BeginExpiry,
    Expire,
    Delete,
    Hold,
    /// Of the shelved store of this machine.
    Import(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// `writers` are the members that sync the operation's last write.
    Epoch {
        members: NodeSet,
        has_command: bool,
        operation: Operation,
        writers: NodeSet,
    },
    Backup,
    /// These machines exchange their stores with the shelved ones: a restore, or the return of a newer disk.
    Exchange(NodeSet),
    /// As `Exchange`, from an image that has the bundle too, or a snapshot within an epoch.
    RestoreImage(usize),
    Empty(NodeSet),
    /// This machine gets a copy of the store of the first one with its name.
    Copy(usize),
}

#[derive(Clone)]
pub struct HistoryModel {
    pub rules: Rules,
    /// The names of the further machines. They have unused bundles, unless `has_several_groups`.
    pub spare_names: Vec<u8>,
    /// The further machines have computed in another group, and can be given a store.
    pub has_several_groups: bool,
    /// Besides `Operation::Write`.
    pub operations: Vec<Operation>,
    /// Replaces the other faults, since nothing can detect it.
    pub has_image_restore: bool,
    pub max_epoch_count: u8,
    /// Rule 1's command counts as a fault too.
    pub max_fault_count: u8,
}

fn list_subsets(nodes: NodeSet) -> impl Iterator<Item = NodeSet> {
    let select_nodes = move |bits: usize| nodes.iter().enumerate().filter(move |(index, _)| bits >> index & 1 == 1);
    (1..1 << nodes.len()).map(move |bits| select_nodes(bits).map(|(_, node)| node).collect())
}

impl State {
    fn list_machines(&self, indexes: NodeSet) -> Vec<Machine> {
        indexes.iter().map(|index| self.machines[index]).collect()
    }

    fn write_stores(&mut self, indexes: NodeSet, store: Store) {
        indexes.iter().for_each(|index| self.machines[index].store = Some(store));
    }

    fn check_promise(&mut self, is_kept: bool, violation: Violation) {
        self.violation = self.violation.or((!is_kept).then_some(violation));
    }

    fn check_request(&mut self, store: Store) {
        let (promises, request) = (self.promises[usize::from(store.history_id)], store.request);
        let is_resume_kept = !promises.is_resumed || !request.is_expired || request.is_deleted;
        self.check_promise(is_resume_kept, Violation::ErasedResumedRequest);
        self.check_promise(!promises.is_held || !request.is_erased(), Violation::ErasedHeldRequest);
        self.check_promise(!promises.is_deleted || request.is_deleted, Violation::UndoneDeletion);
    }
}

impl HistoryModel {
    /// Returns the store with which `indexes` begin a new history, which admits them.
    fn start_history(&self, state: &mut State, indexes: NodeSet, members: &[Machine]) -> Option<Store> {
        let stores = members.iter().filter_map(|machine| machine.store);
        let mut store = match stores.clone().next() {
            Some(_) => self.rules.merge_stores(stores.clone())?,
            None => Store { configuration: (0, std::array::from_fn(|name| name as u8)), ..Store::default() },
        };
        let marked_ids = members.iter().filter_map(|machine| Some(machine.marker?.history_id));
        stores.map(|store| store.history_id).chain(marked_ids).for_each(|id| store.earlier_history_ids |= 1 << id);
        for (index, machine) in indexes.iter().zip(members) {
            store.configuration.1[usize::from(machine.name)] = index as u8;
        }
        (store.history_id, store.pending_index) = (state.history_count, None);
        state.history_count += 1;
        (usize::from(state.history_count) <= MAX_HISTORY_COUNT).then_some(store)
    }

    /// Returns the store after the operation's last write, or `None` if the rules refuse the operation.
    fn apply_operation(
        &self,
        state: &mut State,
        indexes: NodeSet,
        members: &[Machine],
        mut store: Store,
        operation: Operation,
    ) -> Option<Store> {
        let (rules, request, epoch_counter) = (&self.rules, store.request, store.merged_counter);
        match operation {
            Operation::Merge | Operation::Mark => {}
            Operation::BeginAdmission(index) | Operation::Admit(index) => {
                let name = usize::from(state.machines[index].name);
                let is_new = !rules.may_lack_writes(members) && usize::from(store.configuration.1[name]) != index;
                store.pending_index.map_or(is_new, |pending| usize::from(pending) == index).then_some(())?;
                store.pending_index = rules.has_clause(Clause::AdmissionHasTwoWrites).then_some(index as u8);
                if operation == Operation::Admit(index) {
                    state.write_stores(indexes, store);
                    (store.configuration.1[name], store.pending_index) = (index as u8, None);
                    store.configuration.0 += 1;
                }
            }
            _ if store.pending_index.is_some() => return None,
            Operation::Write => {}
            Operation::Resume => {
                (request.phase != Phase::Expiring && !request.is_erased()).then_some(())?;
                store.request = Request { epoch_counter, phase: Phase::Running, ..request };
            }
            Operation::BeginExpiry | Operation::Expire => {
                let may_decide = !rules.may_lack_writes(members) || !rules.has_clause(Clause::ExpiryNeedsAllWrites);
                (may_decide && !store.has_hold && request.phase != Phase::Running && !request.is_erased())
                    .then_some(())?;
                let is_written = request.phase == Phase::Expiring && !rules.has_clause(Clause::ExpiryRepeatsFirstWrite);
                if rules.has_clause(Clause::ExpiryHasTwoWrites) && !is_written {
                    store.request = Request { epoch_counter, phase: Phase::Expiring, ..request };
                }
                if operation == Operation::Expire {
                    state.write_stores(indexes, store);
                    store.request.is_expired = true;
                }
            }
            Operation::Delete => store.request.is_deleted = (!store.has_hold && !request.is_deleted).then_some(true)?,
            Operation::Hold => store.has_hold = (!request.is_erased()).then_some(true)?,
            Operation::Import(index) => {
                let source = state.shelved_stores[index].filter(|source| source.history_id != store.history_id)?;
                store = rules.is_full(members).then(|| rules.import_store(store, source))?;
                let has_content = !request.is_deleted && !source.request.is_erased();
                state.promises[usize::from(store.history_id)].is_held |= store.has_hold && has_content;
            }
        }
        Some(store)
    }

    fn run_epoch(
        &self,
        state: &mut State,
        indexes: NodeSet,
        has_command: bool,
        operation: Operation,
        writers: NodeSet,
    ) -> Option<()> {
        let (rules, members) = (&self.rules, state.list_machines(indexes));
        let is_first_start = rules.is_first_start(&members);
        let mut store = match has_command || is_first_start {
            true => self.start_history(state, indexes, &members)?,
            false => rules.check_members(indexes, &members)?,
        };
        state.check_promise(!is_first_start || !self.has_several_groups, Violation::UnrequestedHistory);
        let is_own_history = |machine: &Machine| machine.store.is_none_or(|own| own.history_id == store.history_id);
        state.check_promise(has_command || members.iter().all(is_own_history), Violation::MergedHistories);

        let marked_counter = members.iter().filter_map(|machine| Some(machine.marker?.counter)).max();
        let (epoch_id, counter) = (state.epoch_count, store.proposed_counter.max(marked_counter.unwrap_or(0)) + 1);
        state.epoch_count += 1;
        (store.proposed_counter, store.merged_counter) = (counter, counter);
        store.epoch_ids |= 1 << epoch_id;
        let may_lack_writes = rules.may_lack_writes(&members);
        for index in indexes {
            let machine = &mut state.machines[index];
            machine.store.iter_mut().for_each(|store| store.proposed_counter = counter);
            machine.is_witness &= !may_lack_writes;
        }
        if operation == Operation::Merge {
            state.write_stores(writers, store);
            return Some(());
        }
        state.write_stores(indexes, store);
        for index in if operation == Operation::Mark { writers } else { indexes } {
            state.machines[index].marker = Some(Marker { history_id: store.history_id, epoch_id, counter });
            (state.machines[index].is_used, state.machines[index].is_witness) = (true, !may_lack_writes);
        }
        let history_index = usize::from(store.history_id);
        state.promises[history_index].marked_epoch_ids |= 1 << epoch_id;
        // After the restore of an image, such an epoch promises nothing about other writes.
        let is_serving = store.pending_index.is_none();
        let is_proven = is_serving && (!may_lack_writes || !state.has_restored_bundle);
        if is_proven {
            state.check_promise(state.promises[history_index].epoch_ids & !store.epoch_ids == 0, Violation::LostWrite);
            state.check_request(store);
        }
        store = self.apply_operation(state, indexes, &members, store, operation)?;
        state.write_stores(writers, store);
        if is_serving && writers == indexes {
            let promises = &mut state.promises[history_index];
            promises.epoch_ids |= 1 << epoch_id;
            promises.is_resumed |= operation == Operation::Resume && is_proven;
            promises.is_deleted |= store.request.is_deleted;
            promises.is_held |= operation == Operation::Hold
                && (rules.is_full(&members) || !rules.has_clause(Clause::HoldsNeedFullEpoch));
            if is_proven {
                state.check_request(store);
            }
        }
        Some(())
    }

    fn list_quorums(&self, state: &State) -> impl Iterator<Item = NodeSet> {
        let all_machines = NodeSet::from_count(state.machines.len());
        list_subsets(all_machines).filter(|&indexes| self.rules.is_quorum(&state.list_machines(indexes)))
    }

    fn list_epochs(&self, state: &State, actions: &mut Vec<Action>) {
        let operations = [&[Operation::Write], self.operations.as_slice()].concat();
        for members in self.list_quorums(state) {
            let machines = state.list_machines(members);
            // The operator runs the command only for a group that waits for it.
            let has_command =
                !self.rules.is_first_start(&machines) && self.rules.check_members(members, &machines).is_none();
            if has_command && (state.fault_count == self.max_fault_count || self.has_image_restore) {
                continue;
            }
            for (&operation, writers) in
                operations.iter().flat_map(|operation| list_subsets(members).map(move |writers| (operation, writers)))
            {
                let is_useful = match operation {
                    Operation::Write | Operation::Import(_) => writers == members,
                    Operation::Mark | Operation::BeginExpiry | Operation::BeginAdmission(_) => writers != members,
                    _ => true,
                };
                // Only a later epoch could show the effect of the other operations.
                let is_visible = state.epoch_count < self.max_epoch_count
                    || matches!(operation, Operation::Write | Operation::Import(_));
                actions.extend((is_useful && is_visible).then_some(Action::Epoch {
                    members,
                    has_command,
                    operation,
                    writers,
                }));
            }
        }
    }

    /// Returns whether the members of the latest epoch of the first history serve without a command, if one of them still
    /// has that epoch's store. Only a command or a first start leaves that history.
    fn can_one_disk_restore_group(&self, state: &State) -> bool {
        let marked_epoch_ids = state.promises[0].marked_epoch_ids;
        let is_current = |machine: &Machine| {
            machine.marker.is_some_and(|marker| 2 << marker.epoch_id > marked_epoch_ids)
                && machine.store.is_some_and(|store| marked_epoch_ids & !store.epoch_ids == 0)
        };
        let can_serve = |indexes| {
            let members = state.list_machines(indexes);
            self.rules.is_full(&members) && self.rules.check_members(indexes, &members).is_some()
        };
        let has_changed_machines =
            state.machines.iter().any(|machine| machine.store.is_some_and(|store| store.configuration.0 > 0));
        state.history_count > 1
            || has_changed_machines
            || !state.machines.iter().any(is_current)
            || self.list_quorums(state).any(can_serve)
    }
}

impl Model for HistoryModel {
    type State = State;
    type Action = Action;

    /// All machines but the spare ones have served one epoch, which has saved the request.
    fn init_states(&self) -> Vec<State> {
        let marker = Marker { history_id: 0, epoch_id: 0, counter: 0 };
        let configuration = (0, std::array::from_fn::<_, MAX_NAME_COUNT, _>(|name| name as u8));
        let store = Some(Store { epoch_ids: 1, configuration, ..Store::default() });
        let members = (0..self.rules.name_count as u8).map(|name| Machine {
            name,
            is_used: true,
            marker: Some(marker),
            store,
            is_witness: true,
        });
        let is_used = self.has_several_groups && self.rules.has_clause(Clause::StorelessNodesMarkBundles);
        let create_spare = |&name: &u8| Machine { name, is_used, marker: None, store: None, is_witness: false };
        let machines = Vec::from_iter(members.chain(self.spare_names.iter().map(create_spare)));
        let mut promises = [Promises::default(); MAX_HISTORY_COUNT];
        promises[0] = Promises { epoch_ids: 1, marked_epoch_ids: 1, ..Promises::default() };
        vec![State {
            shelved_stores: vec![None; machines.len()],
            machines,
            promises,
            history_count: 1,
            epoch_count: 1,
            fault_count: 0,
            has_backup: false,
            has_restored_bundle: false,
            violation: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        self.list_epochs(state, actions);
        if state.fault_count == self.max_fault_count {
            return;
        }
        actions.extend((!state.has_backup).then_some(Action::Backup));
        let indexes = 0..state.machines.len();
        let shelved: NodeSet = indexes.clone().filter(|&index| state.shelved_stores[index].is_some()).collect();
        if self.has_image_restore {
            return actions.extend(shelved.iter().filter(|_| !state.has_restored_bundle).map(Action::RestoreImage));
        }
        actions.extend(list_subsets(shelved).map(Action::Exchange));
        let nonempty = indexes.clone().filter(|&index| state.machines[index].store.is_some()).collect();
        actions.extend(list_subsets(nonempty).map(Action::Empty));
        actions.extend(indexes.skip(self.rules.name_count).map(Action::Copy));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.fault_count += u8::from(!matches!(action, Action::Backup | Action::Epoch { has_command: false, .. }));
        let mut replace_store = |index: usize, store: Option<Store>| {
            state.machines[index].is_witness = false;
            std::mem::replace(&mut state.machines[index].store, store)
        };
        match action {
            Action::Epoch { members, has_command, operation, writers } => {
                self.run_epoch(&mut state, members, has_command, operation, writers)?;
            }
            Action::Backup => {
                (state.shelved_stores, state.has_backup) =
                    (state.machines.iter().map(|machine| machine.store).collect(), true);
            }
            Action::Exchange(indexes) => {
                indexes
                    .iter()
                    .for_each(|index| state.shelved_stores[index] = replace_store(index, state.shelved_stores[index]));
            }
            Action::RestoreImage(index) => {
                let store = state.shelved_stores[index].take()?;
                replace_store(index, Some(store));
                let marker = Marker {
                    history_id: store.history_id,
                    epoch_id: store.epoch_ids.ilog2() as u8,
                    counter: store.merged_counter,
                };
                (state.machines[index].marker, state.has_restored_bundle) = (Some(marker), true);
            }
            Action::Empty(indexes) => {
                for index in indexes {
                    state.shelved_stores[index] = state.shelved_stores[index].or(replace_store(index, None));
                }
            }
            Action::Copy(index) => {
                let machine = state.machines[index];
                state.machines[index] =
                    Machine { store: state.machines[usize::from(machine.name)].store, is_witness: false, ..machine };
            }
        }
        // States that differ only in what no later action reads are equal.
        if state.epoch_count > self.max_epoch_count {
            return state.violation.is_some().then_some(state);
        }
        if state.fault_count == self.max_fault_count
            && (state.history_count == 1 || !self.operations.contains(&Operation::Import(0)))
        {
            (state.shelved_stores, state.has_backup) = (vec![None; state.machines.len()], true);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY_PROPERTY, |_, state| state.violation.is_none()),
            Property::<Self>::always(
                "one disk of the latest epoch restores the group without a command",
                |model, state| model.rules.removed_clause.is_some() || model.can_one_disk_restore_group(state),
            ),
        ]
    }
}

pub const SAFETY_PROPERTY: &str = "every promise is kept";
