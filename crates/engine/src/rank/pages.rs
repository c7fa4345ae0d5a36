//! Brings a rank's KV pages into the state that the segments of a plan expect.

use caldera_collective::Communicator;
use caldera_system::get_monotonic_ns;

use super::{EpochError, Rank};
use crate::plan::StepPlan;

impl Rank {
    /// Executes the page operations and transfers of `plan`, and readies the pages that its segments write.
    pub(super) fn prepare_pages(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<(), EpochError> {
        let now_ns = get_monotonic_ns();
        for (index, &operation) in plan.page_operations.iter().enumerate() {
            self.monitor.record_progress();
            self.page_table.apply_operation(operation, &mut self.kv_cache, now_ns);
            self.record_page_operation(&operation, plan.page_operations[..index].last());
        }
        self.transfer_pages(communicator, &plan.transfers, self.get_participants(plan))?;
        self.execute_disk_plan(communicator, plan)?;
        let Some(&last_page) = plan.segments.iter().flat_map(|segment| &segment.pages).max() else { return Ok(()) };
        let is_decoding = plan.segments.iter().flat_map(|segment| &segment.sampling).any(|row| row.token_index > 0);
        self.monitor.set_cpu_time_bound(None);
        self.kv_commitment.extend_headroom(&self.kv_cache, &self.pool, last_page as usize + 1, is_decoding);
        self.page_table.begin_segments(&plan.segments);
        Ok(())
    }
}
