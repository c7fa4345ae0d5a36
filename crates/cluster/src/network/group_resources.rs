//! Tells the request service what memory and disk space the nodes have left.

use caldera_requests::GroupResources;

use super::membership::{Membership, State};

impl Membership {
    /// Returns the bytes that this node has planned for unfinished requests.
    pub fn get_request_memory(&self) -> Option<usize> {
        self.local.get_request_memory()
    }

    /// The memory of an excluded node counts too, since it may lead the next epoch.
    pub(super) fn update_group_resources(&self, state: &mut State) {
        let Some(requests) = self.local.get_requests() else { return };
        let report = self.get_own_report(state);
        let is_exhausted = requests.is_disk_exhausted();
        if !std::mem::replace(&mut report.is_disk_exhausted, is_exhausted) && is_exhausted {
            tracing::error!("generation pauses until the disk of this node has free space");
        }
        let mut member_reports = state.formation.get_members().iter().filter_map(|node| state.reports[node].as_ref());
        requests.set_resources(GroupResources {
            request_byte_count: state.reports.iter().flatten().filter_map(|report| report.request_byte_count).min(),
            is_disk_exhausted: member_reports.any(|report| report.is_disk_exhausted),
        });
    }
}
