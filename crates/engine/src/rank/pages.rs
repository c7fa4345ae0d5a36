//! Brings a rank's KV pages into the state that the segments of a plan expect.

use caldera_collective::Communicator;
use caldera_system::get_monotonic_ns;

use super::{EpochError, Rank};
use crate::plan::StepPlan;

impl Rank {
    /// Executes the operations of `plan` that hold even if its step is abandoned. Every member does so once, in order.
    pub(super) fn apply_operations(&mut self, plan: &StepPlan) {
        if let Some(draft_model) = &mut self.draft_model {
            plan.released_draft_ids.iter().for_each(|&id| draft_model.release_context(id));
        }
        let now_ns = get_monotonic_ns();
        for (index, &operation) in plan.page_operations.iter().enumerate() {
            self.monitor.record_progress();
            self.page_table.apply_operation(operation, &mut self.kv_cache, now_ns);
            self.record_page_operation(&operation, plan.page_operations[..index].last());
        }
        plan.disk.operations.iter().for_each(|operation| self.apply_disk_operation(operation));
    }

    /// Executes the transfers and the loads of `plan`, and readies the pages that its segments write.
    pub(super) fn prepare_pages(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<(), EpochError> {
        self.transfer_pages(communicator, &plan.transfers, self.get_participants(plan))?;
        self.execute_disk_plan(communicator, plan)?;
        if !self.is_participant(plan) {
            return Ok(());
        }
        let Some(&last_page) = plan.segments.iter().flat_map(|segment| &segment.pages).max() else { return Ok(()) };
        let is_decoding = self.kv_prefaulter.record_step(plan.is_decoding(), plan.chunk_stages.is_some());
        self.kv_prefaulter.extend_headroom(&self.kv_cache, &self.pool, last_page as usize + 1, is_decoding);
        self.page_table.begin_segments(&plan.segments);
        Ok(())
    }
}
