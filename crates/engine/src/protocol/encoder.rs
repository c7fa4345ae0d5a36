//! The messages of a step that encodes images instead of computing rows.

use std::sync::Arc;

use caldera_system::NodeId;
use caldera_vision::Tile;
use serde::{Deserialize, Serialize};

/// A rank continues its unfinished tile if the plan names it again, and otherwise discards it.
#[derive(Default, Serialize, Deserialize)]
pub struct EncoderPlan {
    /// At most one for each participant.
    pub tiles: Vec<(NodeId, Tile)>,
    /// No task starts after this time.
    pub max_duration_ns: u64,
}

impl EncoderPlan {
    pub fn find_tile(&self, node: NodeId) -> Option<&Tile> {
        self.tiles.iter().find_map(|(other_node, tile)| (*other_node == node).then_some(tile))
    }
}

/// The encoder's output for one tile.
pub type TileRows = Arc<[f32]>;
