//! Matrix products. Lanes hold different outputs, so the order of operations for one output never depends on the
//! vector width, the tile height or the thread.

mod block;
mod chain;
mod column_plan;
mod column_task;
mod piece_queue;
mod prefetch;
mod project;
mod reduce;
mod reduce_tile;
mod schedule;
mod stripe_buffer;
mod striped;
mod tile;
mod verify;

pub(crate) use project::apply_gate;
pub use project::{GatedProjection, Projection};
pub use reduce::{ReducedProjection, StripedSums};
pub(crate) use schedule::MIN_ROW_SPLIT_ROW_COUNT;
pub use striped::{StripeSink, StripeSums, StripedProduct};

use crate::activations::{Activations, BLOCK_WIDTH};
use crate::matrix::Panels;

/// Panics unless `panels` can multiply `rows` of `input` from block `first_block` on. Returns the greatest row.
fn assert_readable(input: &Activations, panels: Panels<'_>, rows: &[u32], first_block: usize) -> usize {
    let (weight_type, forms) = (panels.weight_type, input.get_forms());
    assert!(forms | weight_type.get_activation_forms() == forms, "a {weight_type} matrix cannot read {forms:?}");
    let last_row = rows.iter().fold(0, |last_row, &row| last_row.max(row)) as usize;
    let end_column = (first_block + panels.block_count as usize) * BLOCK_WIDTH;
    assert!(
        last_row < input.get_row_capacity() && end_column <= input.get_width(),
        "row {last_row}, columns ..{end_column} is outside an input of {} rows of {} values",
        input.get_row_capacity(),
        input.get_width()
    );
    last_row
}
