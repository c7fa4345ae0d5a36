//! Packet loss on every cable, which the nodes measure at different times.

use caldera_cluster::formation::CableFault;

use crate::world::{Event, World};

/// Gives each node one heartbeat interval, and delivers all messages.
fn run_round(world: &mut World) {
    world.get_all_nodes().iter().for_each(|rank| _ = world.apply_if_enabled(Event::Tick { rank }));
    let events = world.list_progress_events();
    while events.iter().filter(|&&event| world.apply_if_enabled(event)).count() > 0 {}
}

#[test]
#[should_panic(expected = "the loss has ended an epoch")]
fn known_issue_loss_on_all_cables_ends_no_epoch() {
    let mut world = World::with_mesh_cables(4, 0);
    (0..10).for_each(|_| run_round(&mut world));
    assert!(world.is_group_serving());
    let (all_nodes, counter) = (world.get_all_nodes(), world.get_epoch(0).unwrap().counter);
    world.run_handler(0, |formation, now_ns| formation.handle_cable_faults(&[(1, CableFault::Lossy)], now_ns));
    run_round(&mut world);
    for rank in all_nodes {
        let faults = Vec::from_iter(all_nodes.without(rank).iter().map(|peer| (peer, CableFault::Lossy)));
        world.run_handler(rank, |formation, now_ns| formation.handle_cable_faults(&faults, now_ns));
        run_round(&mut world);
    }
    (0..10).for_each(|_| run_round(&mut world));
    let epoch = world.get_epoch(0).unwrap();
    assert!(epoch.disabled_cables.is_empty());
    assert_eq!(epoch.counter, counter, "the loss has ended an epoch");
}
