use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_model::MirrorPairing;

use super::group::create_share;
use crate::Share;
use crate::grid::{SliceGrid, SliceSet};

pub fn open_grid(name: &str) -> (Checkpoint, SliceGrid) {
    let checkpoint = Checkpoint::open(format!("generated:{name}"), OpenOptions::default()).unwrap();
    let grid = SliceGrid::new(&checkpoint).unwrap();
    (checkpoint, grid)
}

#[test]
fn every_slice_is_durable_on_at_least_two_nodes() {
    for name in ["tiny", "tiny-moe", "tiny-mtp", "tiny-sparse", "tiny-windowed", "tiny-compressed", "tiny-delta"] {
        let (checkpoint, grid) = open_grid(name);
        for (rank_count, is_draft, max_work_share) in
            (2..=32).flat_map(|count| [(count, false, 1), (count, false, 3), (count, true, 1)])
        {
            let (mut stored_once, mut stored_twice) = (SliceSet::new(), SliceSet::new());
            for rank in 0..rank_count {
                let work_shares = (0..rank_count).map(|rank| 1 + rank % max_work_share).collect();
                let share = Share { work_shares, ..create_share(rank, rank_count) };
                let slices = share.list_slices(&checkpoint, &grid, is_draft).unwrap().durable;
                stored_twice |= &stored_once & &slices;
                stored_once |= slices;
            }
            assert_eq!(stored_twice.len(), u64::from(grid.slice_count), "{name} on {rank_count} ranks");
        }
    }
}

#[test]
fn draft_model_is_durable_on_each_node_that_has_it() {
    let (checkpoint, grid) = open_grid("tiny");
    let slices = create_share(1, 4).list_slices(&checkpoint, &grid, true).unwrap();
    assert_eq!(slices.durable.len(), u64::from(grid.slice_count));
}

#[test]
fn each_of_eight_nodes_keeps_at_most_30_percent_of_a_large_model() {
    for name in [
        "full-width,layers=1",
        "full-width,layers=96",
        "glm-5,layers=4",
        "glm-53-flash,layers=4",
        "mimo-pro,layers=7",
        "kimi-k2,layers=4",
    ] {
        let (checkpoint, grid) = open_grid(name);
        for rank in [0, 7] {
            let slices = create_share(rank, 8).list_slices(&checkpoint, &grid, false).unwrap();
            let percent = 100.0 * grid.count_bytes(&slices.durable) as f64 / checkpoint.get_file_byte_count() as f64;
            assert!(percent <= 30.0, "rank {rank} keeps {percent}% of {name}");
        }
    }
}

/// Another grid makes each node delete its slices, which may be the only copy of the model.
#[test]
fn grid_of_each_layer_kind_is_stable() {
    let ids = ["tiny-moe", "tiny-mtp", "tiny-sparse", "tiny-windowed", "full-width", "tiny-delta"]
        .map(|name| open_grid(name).1.id);
    assert_eq!(
        ids,
        [
            3918672833819033038,
            6457415120480576488,
            13549166064838261591,
            5908098592856737490,
            17117024380501881242,
            452081166446063171
        ]
    );
}

#[test]
fn mirrors_move_no_slice_of_a_mesh_and_leave_two_durable_copies_of_each() {
    let (checkpoint, grid) = open_grid("full-width,layers=1");
    for pairing in [MirrorPairing::Adjacent, MirrorPairing::Halves] {
        let (mut stored_once, mut stored_twice) = (SliceSet::new(), SliceSet::new());
        for rank in 0..8 {
            let share = Share { pairing: Some(pairing), has_mirror_copies: true, ..create_share(rank, 8) };
            let [plain, mirrored] =
                [create_share(rank, 8), share].map(|share| share.list_slices(&checkpoint, &grid, false).unwrap());
            assert!(pairing == MirrorPairing::Halves || mirrored.durable == plain.durable);
            assert!(grid.count_bytes(&(&mirrored.cached - &plain.cached)) > checkpoint.get_file_byte_count() / 12);
            stored_twice |= &stored_once & &mirrored.durable;
            stored_once |= mirrored.durable;
        }
        assert_eq!(stored_twice.len(), u64::from(grid.slice_count), "{pairing:?}");
    }
}
