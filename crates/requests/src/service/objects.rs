//! Turns each method of `ObjectBackend` into a call to the leader.

use async_trait::async_trait;

use super::RequestService;
use crate::api::{Admission, Owner, RequestId};
use crate::message::Operation;
use crate::object::*;

/// Each call or reply can have megabytes, which share the control network with the heartbeats.
pub(super) const MAX_CONCURRENT_CALL_COUNT: usize = 4;

impl RequestService {
    async fn call_for_object(&self, object_call: ObjectCall) -> Result<ObjectReply, ObjectError> {
        let _permit = self.shared.object_permits.acquire().await.map_err(|_| ObjectError::Unavailable)?;
        let result =
            self.call_leader(RequestId([0; 16]), Owner([0; 32]), Operation::Object(object_call), None, Admission::Open);
        result.await.ok().and_then(|(call, _)| call.take_object_result()).unwrap_or(Err(ObjectError::Unavailable))
    }

    async fn raise_object(
        &self,
        filter: ObjectFilter,
        id: ObjectId,
        min_counters: ObjectCounters,
    ) -> Result<SavedObject, ObjectError> {
        match self.call_for_object(ObjectCall::Get { filter, id, min_counters }).await? {
            ObjectReply::Object(object) => Ok(object),
            _ => Err(ObjectError::Unavailable),
        }
    }
}

#[async_trait]
impl ObjectBackend for RequestService {
    async fn create_objects(&self, objects: Vec<NewObject>) -> Result<(), ObjectError> {
        validate_new_objects(&objects)?;
        self.call_for_object(ObjectCall::Create(objects)).await.map(drop)
    }

    async fn get_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<SavedObject, ObjectError> {
        self.raise_object(filter, id, [0; _]).await
    }

    async fn list_objects(
        &self,
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    ) -> Result<ObjectPage, ObjectError> {
        match self.call_for_object(ObjectCall::List { filter, after, page_size }).await? {
            ObjectReply::Page(page) => Ok(page),
            _ => Err(ObjectError::Unavailable),
        }
    }

    async fn raise_counters(
        &self,
        filter: ObjectFilter,
        id: ObjectId,
        counters: ObjectCounters,
    ) -> Result<ObjectCounters, ObjectError> {
        Ok(self.raise_object(filter, id, counters).await?.counters)
    }

    async fn delete_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<Vec<String>, ObjectError> {
        match self.call_for_object(ObjectCall::Delete { filter, id }).await? {
            ObjectReply::AbsentNodes(names) => Ok(names),
            _ => Err(ObjectError::Unavailable),
        }
    }
}
