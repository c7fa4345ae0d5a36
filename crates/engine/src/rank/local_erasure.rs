//! Erases KV between epochs, when no leader plans that. The next epoch treats such pages like those of a restarted node.

use super::Rank;
use crate::protocol::RequestTag;

impl Rank {
    /// Returns the requests that retain a page in memory or on disk.
    pub fn list_request_tags(&mut self) -> Vec<RequestTag> {
        self.executor.get_kv_store_mut().list_request_tags()
    }

    /// Erases the sealed pages that no other request contains, in memory and on disk.
    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.executor.get_kv_store_mut().erase_requests(request_tags);
    }

    /// Overwrites the free pages, and the last partial page of every request.
    pub fn erase_unsealed_pages(&mut self) {
        self.executor.get_kv_store_mut().erase_unsealed_pages();
    }
}
