//! Computes the tasks of a product that is split by output column.
//!
//! A panel is cut along its inputs into *sections*. All tiles of rows pass over one section while the next is
//! prefetched, so the weights are one steady stream from memory and take no room from the inputs in the L2 cache.

use std::cell::Cell;

use caldera_system::split_evenly;

use super::column_plan::{ColumnJob, ColumnPlan, MAX_TASK_ROW_COUNT, Task, TaskList};
use super::prefetch::PanelPrefetcher;
use super::schedule::Piece;
use super::tile::{PanelProduct, PanelRow, get_tile_height, split_into_tiles};
use crate::activations::Activations;
use crate::matrix::{Line, Panels};
use crate::simd::Simd;

const SECTION_LINE_COUNT: usize = 512;

/// For each of up to two matrices: the products with the rows of a task, and with their remainders.
type Products = [[[PanelRow; MAX_TASK_ROW_COUNT]; 2]; 2];

/// Computes the tasks of `piece`, and calls `store(task, index in job.rows, products)` for each of their rows.
#[inline(always)]
pub(super) fn multiply_tasks<'a, S: Simd, const N: usize>(
    simd: S,
    input: &Activations,
    jobs: &[ColumnJob<'a, N>],
    piece: Piece,
    store: impl Fn(&Task<'_, 'a, N>, usize, [&PanelRow; N]),
) {
    thread_local!(static PRODUCTS: Cell<Option<Box<Products>>> = const { Cell::new(None) });
    let mut products = PRODUCTS.take().unwrap_or_else(bytemuck::zeroed_box);
    let mut row_plan = ColumnPlan::default();
    let (jobs, costs, share_end) = if piece.rows.is_some() {
        row_plan.add_selected_rows(jobs, &piece);
        (row_plan.jobs.as_slice(), 0..row_plan.workload.cost, row_plan.workload.cost)
    } else {
        (jobs, piece.items.clone(), piece.share_end)
    };
    TaskList(jobs).visit_tasks(
        costs,
        share_end,
        #[inline(always)]
        |task, next_task| {
            let rows = &task.job.rows[task.rows.clone()];
            for (index, products) in products[..N].iter_mut().enumerate() {
                let next_panel = if index + 1 < N {
                    Some(task.get_panel(index + 1))
                } else {
                    next_task.map(|next| next.get_panel(0))
                };
                let next_lines =
                    next_panel.filter(|_| piece.is_prefetching).map_or(&[][..], |next| get_section(next, 0));
                multiply_panel(simd, input, task.get_panel(index), rows, next_lines, products);
            }
            for offset in 0..rows.len() {
                store(task, task.rows.start + offset, std::array::from_fn(|index| &products[index][0][offset]));
            }
        },
    );
    PRODUCTS.set(Some(products));
}

#[inline(always)]
fn count_sections(panel: Panels<'_>) -> usize {
    panel.lines.len().div_ceil(SECTION_LINE_COUNT).max(1)
}

/// Returns the lines to prefetch for section `index`. With a header, they are offset from its blocks by a few lines.
#[inline(always)]
fn get_section(panel: Panels<'_>, index: usize) -> &[Line] {
    &panel.lines[split_evenly(panel.lines.len(), count_sections(panel), index)]
}

/// Writes the product of `panel` and `rows` to `products[0]`, and prefetches `next_lines` during the last section.
#[inline(always)]
fn multiply_panel<S: Simd>(
    simd: S,
    activations: &Activations,
    panel: Panels<'_>,
    rows: &[u32],
    next_lines: &[Line],
    products: &mut [[PanelRow; MAX_TASK_ROW_COUNT]; 2],
) {
    let (height, section_count) = (get_tile_height::<S>(panel), count_sections(panel));
    let part_offsets = activations.list_part_offsets(panel.weight_type);
    let pass_count = split_into_tiles(rows.len(), height).count() * part_offsets.len();
    for section_index in 0..section_count {
        let blocks = split_evenly(panel.block_count as usize, section_count, section_index);
        let next_lines =
            if section_index + 1 < section_count { get_section(panel, section_index + 1) } else { next_lines };
        let prefetcher = &mut PanelPrefetcher::new(next_lines, pass_count * blocks.len());
        for (first_input_block, outputs) in part_offsets.clone().zip(&mut *products) {
            for tile in split_into_tiles(rows.len(), height) {
                let (rows, outputs, is_continued) = (&rows[tile.clone()], &mut outputs[tile], section_index > 0);
                let blocks = blocks.clone();
                PanelProduct { panel, blocks, activations, rows, first_input_block, prefetcher, is_continued, outputs }
                    .compute(simd);
            }
        }
    }
    if part_offsets.len() > 1 {
        let [sums, remainders] = products;
        for (sums, remainders) in sums.iter_mut().zip(&remainders[..rows.len()]) {
            sums.0.iter_mut().zip(remainders.0).for_each(|(sum, remainder)| *sum += remainder);
        }
    }
}
