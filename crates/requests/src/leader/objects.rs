//! Calls about objects. The leader keeps none in memory: each call reads its store, and a join makes every write safe.

use super::{Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::message::{Message, Operation, ProtocolError};
use crate::object::state::{ObjectHeader, ObjectStage, ObjectState};
use crate::object::{NewObject, ObjectCall, ObjectError, ObjectReply};
use crate::record::{Update, Version};
use crate::store::{ReadRange, StoreCommand, StoreReply};

/// What follows a write of objects.
pub(super) enum ObjectWrite {
    /// The second write of a creation, which has these updates.
    Confirm(RankCall, Vec<Update>),
    /// The call starts again as a read, which also sees the counters of concurrent calls.
    Read(RankCall),
    Reply(RankCall, Result<ObjectReply, ObjectError>),
    Nothing,
}

impl Leader {
    /// The call has passed the read barrier.
    pub(super) fn start_object_call(&mut self, call: RankCall) {
        let Operation::Object(object_call) = &call.call.operation else { return };
        let create_range = |id, includes_body| ReadRange { id: RequestId(id), includes_body, first_index: u32::MAX };
        let command = match *object_call {
            ObjectCall::Create(ref objects) => {
                if let Some(rank) = self.disk_space.full_rank {
                    let node_name = self.node_names[rank].clone();
                    return self.send_object_reply(&call, Err(ObjectError::DiskFull { node_name }));
                }
                StoreCommand::Read(objects.iter().map(|object| create_range(object.id.0, false)).collect())
            }
            ObjectCall::List { filter, after, page_size } => StoreCommand::ListObjects { filter, after, page_size },
            ObjectCall::Get { id, .. } | ObjectCall::Delete { id, .. } => {
                StoreCommand::Read(vec![create_range(id.0, true)])
            }
        };
        self.replicator.query_store(Pending::ReadObjects(call), command);
    }

    pub(super) fn continue_object_call(&mut self, mut call: RankCall, reply: StoreReply) -> Result<(), ProtocolError> {
        let Operation::Object(object_call) = &mut call.call.operation else { return Err(ProtocolError) };
        match (object_call, reply) {
            (ObjectCall::List { .. }, StoreReply::Objects(page)) => self.answer_read(call, Ok(ObjectReply::Page(page))),
            (ObjectCall::Create(objects), StoreReply::Records(records)) if records.is_empty() => {
                let (first_updates, second_updates) =
                    std::mem::take(objects).into_iter().map(|object| self.create_object_updates(object)).unzip();
                self.write_objects(ObjectWrite::Confirm(call, second_updates), first_updates);
            }
            (ObjectCall::Create(_), StoreReply::Records(_)) => self.answer_read(call, Err(ObjectError::DuplicateId)),
            (
                &mut (ObjectCall::Get { filter, id, .. } | ObjectCall::Delete { filter, id }),
                StoreReply::Records(mut records),
            ) => {
                let found =
                    records.pop().and_then(|record| Some((*record.state.get_object()?, record.into_saved_object()?)));
                let Some((state, object)) = found.filter(|(_, object)| filter.matches_object(object)) else {
                    let error = match self.get_unknown_id_error() {
                        RequestError::NotFound => ObjectError::NotFound,
                        _ => ObjectError::Unavailable,
                    };
                    self.answer_read(call, Err(error));
                    return Ok(());
                };
                let id = RequestId(id.0);
                let Operation::Object(ObjectCall::Get { min_counters, .. }) = call.call.operation else {
                    let reply = Ok(ObjectReply::AbsentNodes(self.list_unreached_nodes()));
                    self.write_objects(
                        ObjectWrite::Reply(call, reply),
                        vec![state.create_update(id, ObjectStage::Deleted)],
                    );
                    return Ok(());
                };
                match state.join_with(&ObjectState { counters: min_counters, ..state }) {
                    raised if raised == state => self.answer_read(call, Ok(ObjectReply::Object(object))),
                    raised => self.write_objects(ObjectWrite::Read(call), vec![Update::from_state(id, raised.into())]),
                }
            }
            _ => return Err(ProtocolError),
        }
        Ok(())
    }

    /// Returns the first write and the second. See `crate::marker`.
    pub(super) fn create_object_updates(&mut self, NewObject { id, kind, owner, body }: NewObject) -> (Update, Update) {
        self.last_sequence += 1;
        let order = Version { epoch_counter: self.epoch.counter, sequence: self.last_sequence };
        let header = ObjectHeader { kind, owner_hash: owner.0, order, epoch_id: self.epoch.id };
        let (id, state) = (RequestId(id.0), ObjectState { header, stage: ObjectStage::Provisional, counters: [0; _] });
        let first_update = Update { object_body: Some(body), ..Update::from_state(id, state.into()) };
        (first_update, state.create_update(id, ObjectStage::Confirmed))
    }

    /// The leader's store may have shown a write that is not confirmed. A later write's confirmation covers it.
    fn answer_read(&mut self, call: RankCall, result: Result<ObjectReply, ObjectError>) {
        let is_change = |pending: &Pending| matches!(pending, Pending::WriteObjects { is_empty: false, .. });
        if self.replicator.list_purposes().any(is_change) {
            self.write_objects(ObjectWrite::Reply(call, result), Vec::new());
        } else {
            self.send_object_reply(&call, result);
        }
    }

    /// Takes objects whose retention has ended.
    pub(super) fn expire_objects(&mut self, records: Vec<Update>) {
        let create_expiry =
            |record: &Update| Some(record.state.get_object()?.create_update(record.id, ObjectStage::Expired));
        if !records.is_empty() {
            self.write_objects(ObjectWrite::Nothing, records.iter().filter_map(create_expiry).collect());
        }
    }

    fn write_objects(&mut self, next_step: ObjectWrite, updates: Vec<Update>) {
        self.replicator.start_write(Pending::WriteObjects { next_step, is_empty: updates.is_empty() }, updates);
    }

    pub(super) fn finish_object_write(&mut self, next_step: ObjectWrite) {
        match next_step {
            ObjectWrite::Confirm(call, updates) => {
                self.write_objects(ObjectWrite::Reply(call, Ok(ObjectReply::Done)), updates)
            }
            ObjectWrite::Read(call) => self.start_object_call(call),
            ObjectWrite::Reply(call, result) => self.send_object_reply(&call, result),
            ObjectWrite::Nothing => {}
        }
    }

    fn send_object_reply(&mut self, call: &RankCall, result: Result<ObjectReply, ObjectError>) {
        self.replicator.send_message(call.rank, Message::Object { call_id: call.call.call_id, result });
    }
}
