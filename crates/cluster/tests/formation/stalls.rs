use caldera_cluster::formation::{EndCause, Formation, GroupRules, StoreState};

use crate::world::IDENTITY;

#[test]
fn stall_is_reported_only_until_its_epoch_ends() {
    let mut formation = Formation::new(0, GroupRules::new(1, &[], 0), 1);
    formation.handle_identity(IDENTITY, 0);
    formation.handle_prepared(StoreState::default(), 0);
    formation.handle_joined(0);
    assert!(formation.is_serving(0));
    formation.handle_stall_state(true, 0);
    assert_eq!((formation.find_stalled_node(), formation.has_lease(0)), (Some(0), false));
    formation.handle_failure(EndCause::Shutdown, 0);
    assert_eq!((formation.find_stalled_node(), formation.has_lease(0)), (None, false));
}
