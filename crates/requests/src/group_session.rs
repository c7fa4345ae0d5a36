//! A group session: one ordered connection between an epoch of the store and an epoch of a group.
//! This file has its messages, and the group's end as a state machine without I/O. See journal/several-groups.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use caldera_engine::{Generation, GenerationEvent, GenerationId, GroupLimits, SchedulerHandle};
use serde::{Deserialize, Serialize};

use crate::api::RequestId;
use crate::dispatch::prefix_index::{PrefixIndex, hash_prompt_blocks};
use crate::options::ServiceSettings;
use crate::record::Body;

/// Unique within one epoch of the store. A group that shares that epoch has the ID 0.
pub(crate) type GroupSessionId = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDescription {
    pub name: String,
    /// The members of its epoch.
    pub node_names: Vec<String>,
    /// It is assigned requests only while no other group can compute them.
    pub is_draining: bool,
    /// The groups in its cluster file.
    pub group_count: usize,
}

/// What the store's leader tells every node. It is empty if the store shares the epochs of a single group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMembers {
    /// Of the store's epoch.
    pub epoch_counter: u64,
    /// The members of the store's epoch, of which the first leads.
    pub store_node_names: Vec<String>,
    /// Those that have a session.
    pub groups: Vec<GroupDescription>,
    /// The nodes whose store or KV a deletion would not reach.
    pub unreached_node_names: Vec<String>,
    /// Of the largest group that has had a session in this epoch.
    pub kv_token_capacity: Option<usize>,
    /// Some group has had none, so the capacity of an earlier epoch counts if it is larger.
    pub has_unknown_capacity: bool,
}

/// From the store's leader.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum GroupCommand {
    /// The first message. It is answered with `GroupReport::Opened`.
    Open {
        epoch_counter: u64,
    },
    Start {
        id: GenerationId,
        request_id: RequestId,
        body: Arc<Body>,
        generated: Vec<u32>,
        needs_permit: bool,
    },
    Prefill {
        id: GenerationId,
        request_id: RequestId,
        owner: [u8; 32],
        cache_scope: [u8; 32],
        prompt: Vec<u32>,
    },
    PermitStart(GenerationId),
    Cancel(GenerationId),
    Purge(Vec<RequestId>),
    /// Answered with `GroupReport::Synced`, once the scheduler has all earlier commands.
    Sync,
}

/// From a group's leader.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum GroupReport {
    Opened {
        group: Box<GroupDescription>,
        limits: GroupLimits,
        cached_ids: Vec<RequestId>,
        /// The assignments with which its previous session ended.
        previous_ids: Vec<RequestId>,
        /// See `PrefixIndex::list_requests`. It covers the group's current epoch.
        prefixes: Vec<(RequestId, Vec<u64>)>,
    },
    Events(Vec<GenerationEvent>),
    Synced,
    Draining(bool),
    /// The last message, if the group's epoch has ended without a fault. The store's leader then closes the link.
    PlannedEnd,
}

impl Body {
    /// The result has no constraint.
    pub(crate) fn create_generation(&self, id: GenerationId, request_id: RequestId, generated: Vec<u32>) -> Generation {
        let request = &self.request;
        Generation {
            id,
            request_tag: request_id.0,
            owner: request.owner.0,
            policy: request.policy,
            cache_scope: request.get_cache_scope(),
            prompt: request.prompt.as_slice().into(),
            attachments: request.attachments.as_slice().into(),
            generated,
            sampling: request.sampling.clone(),
            max_token_count: request.max_token_count,
            stop_token_ids: request.stop_token_ids.clone(),
            constraint: None,
        }
    }
}

impl GroupCommand {
    pub fn apply_to_scheduler(self, scheduler: &SchedulerHandle, settings: &ServiceSettings) {
        match self {
            Self::Start { id, request_id, body, generated, needs_permit } => {
                let start_constraint = |json| match settings.find_earlier_stop_tokens(&body) {
                    Some(stop_token_ids) => {
                        settings.grammars.get_template_variant(stop_token_ids).start_constraint(json)
                    }
                    None => settings.grammars.start_constraint(json),
                };
                let constraint = body.request.constraint_json.as_deref().map(start_constraint);
                let generation = Generation { constraint, ..body.create_generation(id, request_id, generated) };
                if needs_permit { scheduler.restore_with_permit(generation) } else { scheduler.restore(generation) }
            }
            Self::Prefill { id, request_id, owner, cache_scope, prompt } => {
                let (request_tag, prompt) = (request_id.0, prompt.into());
                scheduler.prefill_prompt(Generation {
                    id,
                    request_tag,
                    owner,
                    cache_scope,
                    prompt,
                    ..Generation::default()
                });
            }
            Self::PermitStart(id) => scheduler.permit_start(id),
            Self::Cancel(id) => scheduler.cancel(id),
            Self::Purge(ids) => scheduler.purge_requests(ids.into_iter().map(|id| id.0).collect()),
            Self::Open { .. } | Self::Sync => {}
        }
    }
}

pub(crate) fn get_generation_id(event: &mut GenerationEvent) -> Option<&mut GenerationId> {
    match event {
        GenerationEvent::Progress { id, .. }
        | GenerationEvent::Queued { id, .. }
        | GenerationEvent::Token { id, .. }
        | GenerationEvent::PermitRequest { id }
        | GenerationEvent::Failed { id, .. } => Some(id),
        GenerationEvent::CacheRecovered { .. } => None,
    }
}

/// Connects the scheduler of one epoch of a group to one session after another.
pub(crate) struct GroupWorker {
    settings: Arc<ServiceSettings>,
    scheduler: SchedulerHandle,
    pub description: GroupDescription,
    /// The requests that may have KV in this group.
    cached_ids: BTreeSet<RequestId>,
    /// By the scheduler's ID. Two leaders can use the same assignment ID, and events can follow a cancellation.
    assignment_ids: BTreeMap<GenerationId, GenerationId>,
    /// The inverse of `assignment_ids`, with the request of each.
    generation_ids: BTreeMap<GenerationId, (GenerationId, RequestId)>,
    /// See `GroupReport::Opened`. They are kept until a session becomes ready.
    previous_ids: Vec<RequestId>,
    /// For the next leader of the store.
    prefixes: PrefixIndex,
    last_generation_id: GenerationId,
}

impl GroupWorker {
    pub fn new(settings: Arc<ServiceSettings>, scheduler: SchedulerHandle, description: GroupDescription) -> Self {
        let (cached_ids, assignment_ids, generation_ids, previous_ids) = Default::default();
        Self {
            settings,
            scheduler,
            description,
            cached_ids,
            assignment_ids,
            generation_ids,
            previous_ids,
            prefixes: PrefixIndex::default(),
            last_generation_id: 0,
        }
    }

    pub fn end_session(&mut self) {
        self.previous_ids.extend(std::mem::take(&mut self.generation_ids).into_values().map(|(_, id)| id));
        std::mem::take(&mut self.assignment_ids).into_keys().for_each(|id| self.scheduler.cancel(id));
    }

    pub fn list_cached_ids(&self) -> Vec<RequestId> {
        self.cached_ids.iter().copied().collect()
    }

    fn remove_cached_ids(&mut self, ids: &[RequestId]) {
        ids.iter().filter(|id| self.cached_ids.remove(id)).for_each(|&id| self.prefixes.remove_request(id));
    }

    /// For the time between sessions. Unlike `GroupCommand::Purge`, it keeps `previous_ids`.
    pub fn purge_requests(&mut self, ids: Vec<RequestId>) {
        if !ids.is_empty() {
            self.remove_cached_ids(&ids);
            GroupCommand::Purge(ids).apply_to_scheduler(&self.scheduler, &self.settings);
        }
    }

    /// `handle_events` must have received `GenerationEvent::CacheRecovered`.
    pub fn handle_command(&mut self, mut command: GroupCommand) -> Option<GroupReport> {
        let has_events = matches!(command, GroupCommand::Start { .. });
        if let GroupCommand::Start { request_id, body, .. } = &command {
            let kv_token_capacity = self.scheduler.get_limits().kv_token_capacity;
            self.prefixes.insert_request(*request_id, hash_prompt_blocks(&body.request), kv_token_capacity);
        }
        match &mut command {
            GroupCommand::Open { .. } => {
                self.end_session();
                return Some(GroupReport::Opened {
                    group: Box::new(self.description.clone()),
                    limits: *self.scheduler.get_limits(),
                    cached_ids: self.list_cached_ids(),
                    previous_ids: self.previous_ids.clone(),
                    prefixes: self.prefixes.list_requests(),
                });
            }
            GroupCommand::Sync => return Some(GroupReport::Synced),
            GroupCommand::Start { id, request_id, .. } | GroupCommand::Prefill { id, request_id, .. } => {
                self.cached_ids.insert(*request_id);
                self.last_generation_id += 1;
                let assignment_id = std::mem::replace(id, self.last_generation_id);
                self.assignment_ids.extend(has_events.then_some((*id, assignment_id)));
                self.generation_ids.extend(has_events.then_some((assignment_id, (*id, *request_id))));
            }
            GroupCommand::PermitStart(id) => *id = self.generation_ids.get(id)?.0,
            GroupCommand::Cancel(id) => {
                *id = self.generation_ids.remove(id)?.0;
                self.assignment_ids.remove(id);
            }
            GroupCommand::Purge(ids) => {
                self.previous_ids.clear();
                self.remove_cached_ids(ids);
            }
        }
        command.apply_to_scheduler(&self.scheduler, &self.settings);
        None
    }

    /// Returns the events of the current session's assignments.
    pub fn handle_events(&mut self, mut events: Vec<GenerationEvent>) -> Option<GroupReport> {
        events.retain_mut(|event| {
            if let GenerationEvent::CacheRecovered { request_tags } = event {
                self.cached_ids.extend(request_tags.iter().copied().map(RequestId));
            }
            get_generation_id(event).and_then(|id| self.assignment_ids.get(id).map(|&other| *id = other)).is_some()
        });
        (!events.is_empty()).then_some(GroupReport::Events(events))
    }
}
