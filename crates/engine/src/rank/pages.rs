//! Brings a rank's KV pages into the state that the segments of a plan expect.

use caldera_collective::Communicator;
use caldera_kernels::PAGE_TOKEN_COUNT;

use super::{EpochError, Rank};
use crate::plan::{PageOperation, StepPlan};

impl Rank {
    /// Executes the page operations and transfers of `plan`, and readies the pages that its segments write.
    pub(super) fn prepare_pages(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<(), EpochError> {
        plan.page_operations.iter().for_each(|&operation| self.apply_page_operation(operation));
        self.transfer_pages(communicator, &plan.transfers)?;
        let Some(&last_page) = plan.segments.iter().flat_map(|segment| &segment.pages).max() else { return Ok(()) };
        let is_decoding = plan.segments.iter().flat_map(|segment| &segment.sampling).any(|row| row.token_index > 0);
        self.monitor.set_cpu_time_bound(None);
        self.kv_commitment.extend_headroom(&self.kv_cache, &self.pool, last_page as usize + 1, is_decoding);
        self.page_table.record_step(&plan.segments);
        for segment in &plan.segments {
            let written_pages = &segment.pages[segment.first_position / PAGE_TOKEN_COUNT..];
            written_pages.iter().for_each(|&page| self.page_table.set_hash(page, None));
        }
        Ok(())
    }

    fn apply_page_operation(&mut self, operation: PageOperation) {
        self.monitor.record_progress();
        match operation {
            PageOperation::Seal { page, hash } => self.page_table.set_hash(page, Some(hash)),
            PageOperation::Copy { source, target } => {
                self.page_table.set_hash(target, None);
                self.kv_cache.copy_page(source, target);
            }
            PageOperation::Erase { page, ranks, .. }
                if ranks >> self.options.rank & 1 == 0 || !self.page_table.is_used(page) => {}
            PageOperation::Erase { page, first_token, .. } => {
                self.page_table.set_hash(page, None);
                match first_token {
                    0 => self.kv_cache.poison_page(page),
                    _ => self.kv_cache.erase_slots(page, first_token),
                }
            }
        }
    }
}
