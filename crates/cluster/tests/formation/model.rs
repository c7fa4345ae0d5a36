//! Explores every order of events with a bounded number of faults. Time stands still: a timeout is a `Reset`.

use stateright::{Checker, Model, Property};

use crate::world::{Event, IDENTITY, World};

struct FormationModel {
    initial_world: World,
    fault_budget: u64,
}

impl FormationModel {
    fn list_enabled_events(world: &World) -> impl Iterator<Item = Event> {
        world.list_progress_events().into_iter().filter(|&event| world.is_enabled(event))
    }
}

impl Model for FormationModel {
    /// With the number of faults so far.
    type State = (World, u64);
    /// With whether it is a fault.
    type Action = (Event, bool);

    fn init_states(&self) -> Vec<Self::State> {
        vec![(self.initial_world.clone(), 0)]
    }

    fn actions(&self, (world, fault_count): &Self::State, actions: &mut Vec<Self::Action>) {
        actions.extend(Self::list_enabled_events(world).map(|event| (event, false)));
        if *fault_count < self.fault_budget {
            let resets = (0..world.connections.len())
                .flat_map(|connection| [0, 1].map(|side| Event::Reset { connection, side }));
            let rank_faults = (0..world.processes.len()).flat_map(|rank| {
                [Event::Fail { rank }, Event::Restart { rank, has_empty_disk: true, identity: IDENTITY }]
            });
            actions
                .extend(resets.chain(rank_faults).filter(|&event| world.is_enabled(event)).map(|event| (event, true)));
        }
    }

    fn next_state(&self, (world, fault_count): &Self::State, (event, is_fault): Self::Action) -> Option<Self::State> {
        let mut world = world.clone();
        world.apply_event(event);
        Some((world, fault_count + u64::from(is_fault)))
    }

    /// The last two give liveness without `eventually`, which misses cycles: attempts are bounded, so every path ends,
    /// and every path ends with a serving group.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the safety properties of the world hold", |_, (world, _)| {
                world.violation.is_none()
            }),
            Property::<Self>::sometimes("the group serves after the last fault", |model, (world, fault_count)| {
                *fault_count == model.fault_budget && world.is_group_serving()
            }),
            Property::<Self>::always("one fault costs at most two attempts", |_, (world, fault_count)| {
                world
                    .processes
                    .iter()
                    .all(|process| process.formation.get_own_announcement().nonce.attempt <= 2 * fault_count)
            }),
            Property::<Self>::always("a group that does not serve can make progress", |_, (world, _)| {
                world.is_group_serving() || Self::list_enabled_events(world).next().is_some()
            }),
        ]
    }
}

fn check_model(initial_world: World, fault_budget: u64) {
    let thread_count = caldera_cluster::resources::get_core_count().min(8);
    let checker = FormationModel { initial_world, fault_budget }.checker().threads(thread_count).spawn_dfs().join();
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
    check_model(World::new(2, &[(0, 1)], 0), 2);
}

#[test]
fn two_nodes_start_and_survive_three_faults() {
    check_model(World::new(2, &[], 0), 3);
}

#[test]
fn three_serving_nodes_survive_one_fault() {
    check_model(form_group(World::new(3, &[], 0)), 1);
}
