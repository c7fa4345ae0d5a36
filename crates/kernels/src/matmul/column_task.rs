//! Computes the tasks of a product that is split by output column.
//!
//! A panel is cut along its inputs into *sections*. All tiles of rows pass over one section while the next is
//! prefetched, so the weights are one steady stream from memory and take no room from the inputs in the L2 cache.

use std::cell::Cell;
use std::ops::Range;

use super::column_plan::{ColumnJob, ColumnPlan, MAX_TASK_ROW_COUNT, Task, TaskList};
use super::prefetch::{MAX_STREAMED_ROW_COUNT, PanelPrefetcher, STREAMED_LINE_COUNT, Section, list_section_runs};
use super::schedule::Piece;
use super::tile::{PanelProduct, PanelRow, get_tile_height, split_into_tiles};
use super::verify::PanelVerifier;
use crate::activations::Activations;
use crate::matrix::Panels;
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
            caldera_system::record_work_unit();
            let rows = &task.job.rows[task.rows.clone()];
            for (index, products) in products[..N].iter_mut().enumerate() {
                let next_panel = match next_task {
                    _ if !piece.is_prefetching => None,
                    _ if index + 1 < N => Some(SplitPanel::new(task, index + 1, &piece)),
                    next_task => next_task.map(|next| SplitPanel::new(next, 0, &piece)),
                };
                let next_section = next_panel.map_or(Section::default(), |next| next.get_sections(0..1));
                multiply_panel(simd, input, SplitPanel::new(task, index, &piece), rows, next_section, products);
            }
            for offset in 0..rows.len() {
                store(task, task.rows.start + offset, std::array::from_fn(|index| &products[index][0][offset]));
            }
        },
    );
    PRODUCTS.set(Some(products));
}

/// A panel and its sections.
#[derive(Clone, Copy)]
struct SplitPanel<'a> {
    panel: Panels<'a>,
    section_count: usize,
    is_streamed: bool,
}

impl<'a> SplitPanel<'a> {
    #[inline(always)]
    fn new<const N: usize>(task: &Task<'_, 'a, N>, matrix_index: usize, piece: &Piece) -> Self {
        let panel = task.get_panel(matrix_index);
        let is_streamed = piece.is_streaming && task.rows.len() <= MAX_STREAMED_ROW_COUNT;
        let section_count = match is_streamed {
            true => panel.lines.len().div_ceil(STREAMED_LINE_COUNT),
            false => panel.lines.len().div_ceil(SECTION_LINE_COUNT),
        };
        Self { panel, section_count: section_count.max(1), is_streamed }
    }

    /// Returns the part of `0..count` that belongs to `sections`.
    #[inline(always)]
    fn select_part(&self, count: usize, sections: Range<usize>) -> Range<usize> {
        match self.section_count {
            1 => 0..count,
            section_count => count * sections.start / section_count..count * sections.end / section_count,
        }
    }

    /// With a header, the lines are offset from the blocks of `sections` by a few.
    #[inline(always)]
    fn get_sections(&self, sections: Range<usize>) -> Section<'a> {
        let lines = &self.panel.lines[self.select_part(self.panel.lines.len(), sections)];
        Section { lines, is_streamed: self.is_streamed }
    }
}

/// Writes the product of the panel and `rows` to `products[0]`, and prefetches `next_section` during the last section.
#[inline(always)]
fn multiply_panel<S: Simd>(
    simd: S,
    activations: &Activations,
    split_panel @ SplitPanel { panel, section_count, .. }: SplitPanel<'_>,
    rows: &[u32],
    next_section: Section<'_>,
    products: &mut [[PanelRow; MAX_TASK_ROW_COUNT]; 2],
) {
    let height = get_tile_height::<S>(panel);
    let part_offsets = activations.list_part_offsets(panel.weight_type);
    let pass_count = split_into_tiles(rows.len(), height).count() * part_offsets.len();
    let mut verifier = PanelVerifier::for_blocks(panel, 0..panel.block_count as usize);
    for sections in list_section_runs(section_count, pass_count) {
        let blocks = split_panel.select_part(panel.block_count as usize, sections.clone());
        let next_section = match sections.end < section_count {
            true => split_panel.get_sections(sections.start + 1..sections.end + 1),
            false => next_section,
        };
        let prefetcher = &mut PanelPrefetcher::new(next_section, || pass_count * blocks.len());
        let mut remaining_pass_count = pass_count;
        for (first_input_block, outputs) in part_offsets.clone().zip(&mut *products) {
            for tile in split_into_tiles(rows.len(), height) {
                let (rows, outputs, is_continued) = (&rows[tile.clone()], &mut outputs[tile], sections.start > 0);
                remaining_pass_count -= 1;
                let (blocks, verifier) = (blocks.clone(), (remaining_pass_count == 0).then_some(&mut verifier));
                PanelProduct {
                    panel,
                    blocks,
                    activations,
                    rows,
                    first_input_block,
                    prefetcher,
                    verifier,
                    is_continued,
                    outputs,
                }
                .compute(simd);
            }
        }
    }
    verifier.verify_panels(simd, panel);
    if part_offsets.len() > 1 {
        let [sums, remainders] = products;
        for (sums, remainders) in sums.iter_mut().zip(&remainders[..rows.len()]) {
            sums.add_remainder(remainders);
        }
    }
}
