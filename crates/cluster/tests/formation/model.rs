//! Explores orders of events with a bounded number of faults. Time stands still: a timeout is a `Reset`.
//!
//! Without reduced groups it takes every order. With them, it takes those that differ from a fixed order a few times.

use stateright::{Checker, Model, Property};

use crate::world::{Event, IDENTITY, World};

struct FormationModel {
    initial_world: World,
    fault_budget: u64,
    /// How often an event other than the first enabled one may run. `None` is unlimited.
    reorder_budget: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Choice {
    First,
    Reordered,
    Fault,
}

impl FormationModel {
    fn list_enabled_events(world: &World) -> impl Iterator<Item = Event> {
        world.list_progress_events().into_iter().filter(|&event| world.is_enabled(event))
    }
}

impl Model for FormationModel {
    /// With the numbers of faults and of reordered events so far.
    type State = (World, u64, u64);
    type Action = (Event, Choice);

    fn init_states(&self) -> Vec<Self::State> {
        vec![(self.initial_world.clone(), 0, 0)]
    }

    fn actions(&self, (world, fault_count, reorder_count): &Self::State, actions: &mut Vec<Self::Action>) {
        let mut events = Self::list_enabled_events(world);
        actions.extend(events.next().map(|event| (event, Choice::First)));
        if self.reorder_budget.is_none_or(|budget| *reorder_count < budget) {
            actions.extend(events.map(|event| (event, Choice::Reordered)));
        }
        if *fault_count < self.fault_budget {
            let resets = (0..world.connections.len())
                .flat_map(|connection| [0, 1].map(|side| Event::Reset { connection, side }));
            let rank_faults = (0..world.processes.len()).flat_map(|rank| {
                [Event::Fail { rank }, Event::Restart { rank, has_empty_disk: true, identity: IDENTITY }]
            });
            actions.extend(
                resets.chain(rank_faults).filter(|&event| world.is_enabled(event)).map(|event| (event, Choice::Fault)),
            );
        }
    }

    fn next_state(&self, state: &Self::State, (event, choice): Self::Action) -> Option<Self::State> {
        let (mut world, fault_count, reorder_count) = state.clone();
        world.apply_event(event);
        let is_counted = choice == Choice::Reordered && self.reorder_budget.is_some();
        Some((world, fault_count + u64::from(choice == Choice::Fault), reorder_count + u64::from(is_counted)))
    }

    /// The last two give liveness without `eventually`, which misses cycles: attempts are bounded, so every path ends,
    /// and every path ends with a serving group.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the safety properties of the world hold", |_, (world, ..)| {
                world.violation.is_none()
            }),
            Property::<Self>::sometimes("the group serves after the last fault", |model, (world, fault_count, _)| {
                *fault_count == model.fault_budget && world.is_group_serving()
            }),
            Property::<Self>::always("one fault costs a bounded number of attempts", |_, (world, fault_count, _)| {
                // A reduced epoch, and the readmission after it, may each fail as the full epoch does.
                let max_attempt = if world.max_missing_count == 0 { 2 } else { 6 } * fault_count;
                world
                    .processes
                    .iter()
                    .all(|process| process.formation.get_own_announcement().nonce.attempt <= max_attempt)
            }),
            Property::<Self>::always("a group that does not serve can make progress", |_, (world, ..)| {
                world.find_serving_members().is_some() || Self::list_enabled_events(world).next().is_some()
            }),
        ]
    }
}

fn check_model(initial_world: World, fault_budget: u64, reorder_budget: Option<u64>) {
    let thread_count = caldera_cluster::resources::get_core_count().min(8);
    let checker = FormationModel { initial_world, fault_budget, reorder_budget }
        .checker()
        .threads(thread_count)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn form_group(mut world: World) -> World {
    loop {
        let Some(event) = FormationModel::list_enabled_events(&world).next() else { return world };
        world.apply_event(event);
    }
}

#[test]
fn two_nodes_and_a_cable_start_and_survive_two_faults() {
    check_model(World::new(2, &[(0, 1)], 0), 2, None);
}

#[test]
fn two_nodes_start_and_survive_three_faults() {
    check_model(World::new(2, &[], 0), 3, None);
}

#[test]
fn three_serving_nodes_survive_one_fault_in_every_order() {
    check_model(form_group(World::new(3, &[], 0)), 1, None);
}

#[test]
fn three_serving_nodes_that_may_form_reduced_groups_survive_two_faults() {
    check_model(form_group(World::with_mesh_cables(3, 1)), 1, Some(3));
    check_model(form_group(World::with_mesh_cables(3, 1)), 2, Some(1));
}
