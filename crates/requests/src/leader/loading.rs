//! Reads the requests that calls name from the leader's store, within a bound in bytes.
//!
//! One read is outstanding at a time, and the store ends its reply after about 1 MiB. A loaded request stays in memory
//! while its write is unconfirmed, so reading pauses while those take `MAX_WRITING_BYTE_COUNT`.

use std::collections::VecDeque;

use super::{Leader, Pending};
use crate::api::RequestId;
use crate::record::Update;
use crate::store::{ReadRange, StoreCommand};

const MAX_ID_COUNT_PER_READ: usize = 256;
const MAX_WRITING_BYTE_COUNT: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct LoadQueue {
    /// The keys of `Leader::loading_calls` that the outstanding read lacks.
    waiting_ids: VecDeque<RequestId>,
    has_pending_read: bool,
    /// Loaded requests that may have an unconfirmed write.
    loaded_ids: Vec<RequestId>,
}

impl Leader {
    pub(super) fn queue_load(&mut self, id: RequestId) {
        self.loads.waiting_ids.push_back(id);
        self.start_loads();
    }

    pub(super) fn start_loads(&mut self) {
        let (loads, entries) = (&mut self.loads, &self.entries);
        if loads.has_pending_read {
            return;
        }
        loads.loaded_ids.retain(|id| entries.get(id).is_some_and(|entry| entry.unconfirmed_write_count > 0));
        let writing_byte_count: u64 = loads.loaded_ids.iter().map(|id| entries[id].count_saved_bytes()).sum();
        if loads.waiting_ids.is_empty() || writing_byte_count >= MAX_WRITING_BYTE_COUNT {
            return;
        }
        let id_count = loads.waiting_ids.len().min(MAX_ID_COUNT_PER_READ);
        let ids = Vec::from_iter(loads.waiting_ids.drain(..id_count));
        loads.has_pending_read = true;
        let ranges = ids.iter().map(|&id| ReadRange { id, includes_body: true, first_index: 0 }).collect();
        self.replicator.query_store(Pending::Load(ids), StoreCommand::Read(ranges));
    }

    /// `records` cover a prefix of `ids`, and omit the unknown ones.
    pub(super) fn finish_loads(&mut self, mut ids: Vec<RequestId>, records: Vec<Update>) {
        let last_index = records.last().and_then(|last| ids.iter().position(|&id| id == last.id));
        for id in ids.drain(last_index.map_or(ids.len(), |index| index + 1)..).rev() {
            self.loads.waiting_ids.push_front(id);
        }
        let mut records = records.into_iter().peekable();
        for id in ids {
            let record = records.next_if(|record| record.id == id);
            // A submission with this ID can arrive while a lookup waits, and its entry is then newer than the record.
            if self.entries.contains_key(&id) {
                let calls = self.loading_calls.remove(&id).unwrap_or_default();
                self.execute_calls(id, calls);
            } else {
                self.loads.loaded_ids.push(id);
                self.finish_load(id, record);
            }
        }
        self.loads.has_pending_read = false;
        self.start_loads();
        self.send_barrier();
    }
}
