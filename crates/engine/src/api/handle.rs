//! The channel between the coordinator and the scheduler.

use std::sync::mpsc;

use super::generation::{Generation, GenerationEvent, GroupLimits, Refusal};
use super::waiting_set::WaitingSet;
use crate::protocol::{GenerationId, RequestTag};

pub enum SchedulerCommand {
    Start(Generation),
    StartWithPermit(Generation),
    PermitStart(GenerationId),
    Prefill(Generation),
    Cancel(GenerationId),
    PurgeRequests(Vec<RequestTag>),
}

/// The coordinator's end. Commands take effect in order, and are discarded once the epoch has ended.
#[derive(Clone)]
pub struct SchedulerHandle {
    commands: mpsc::Sender<SchedulerCommand>,
    waiting_set: WaitingSet,
    limits: GroupLimits,
}

/// The scheduler's end.
pub struct SchedulerPort {
    pub commands: mpsc::Receiver<SchedulerCommand>,
    /// Called on the rank's thread with the events of one step, so it must not block.
    pub on_events: Box<dyn FnMut(Vec<GenerationEvent>) + Send>,
    /// Generations that were submitted or restored, and have neither started nor been cancelled.
    pub waiting_set: WaitingSet,
}

pub fn create_scheduler(
    limits: GroupLimits,
    on_events: impl FnMut(Vec<GenerationEvent>) + Send + 'static,
) -> (SchedulerHandle, SchedulerPort) {
    let (sender, receiver) = mpsc::channel();
    let waiting_set = WaitingSet::default();
    let handle = SchedulerHandle { commands: sender, waiting_set: waiting_set.clone(), limits };
    (handle, SchedulerPort { commands: receiver, on_events: Box::new(on_events), waiting_set })
}

impl SchedulerHandle {
    pub fn get_limits(&self) -> &GroupLimits {
        &self.limits
    }

    /// Admits a request that is not yet acknowledged. It runs as soon as KV memory and step time allow.
    pub fn submit(&self, generation: Generation) -> Result<(), Refusal> {
        self.check_admission(std::slice::from_ref(&generation))?;
        self.restore(generation);
        Ok(())
    }

    /// Returns `Ok` if all `choices` of one call are valid and fit in the queue together. It enqueues none.
    pub fn check_admission(&self, choices: &[Generation]) -> Result<(), Refusal> {
        for generation in choices {
            self.limits.validate_generation(generation)?;
            // Forced tokens are a scored prompt, which must fit like any other.
            let first_sampled_length = generation.prompt.len() + generation.sampling.forced_token_ids.len() + 1;
            let length_limit = generation.get_length_limit(self.limits.context_length);
            self.limits.check_kv_capacity(first_sampled_length.min(length_limit) - 1)?;
        }
        choices
            .first()
            .map_or(Ok(()), |first| self.waiting_set.check_room(first, choices.len(), self.limits.queue_limit))
    }

    /// Enqueues an acknowledged request, whatever the queue length. If it is invalid in this group, it gets `Failed`.
    pub fn restore(&self, generation: Generation) {
        self.waiting_set.insert_generation(&generation);
        self.send_command(SchedulerCommand::Start(generation));
    }

    /// Like `restore`, but none of its tokens is computed before a `PermitRequest` event and `permit_start`.
    pub fn restore_with_permit(&self, generation: Generation) {
        self.waiting_set.insert_generation(&generation);
        self.send_command(SchedulerCommand::StartWithPermit(generation));
    }

    pub fn permit_start(&self, id: GenerationId) {
        self.send_command(SchedulerCommand::PermitStart(id));
    }

    /// Caches the KV of the prompt in spare time, without an event. It is dropped if others need its memory, and when
    /// its request is purged.
    pub fn prefill_prompt(&self, generation: Generation) {
        self.send_command(SchedulerCommand::Prefill(generation));
    }

    /// Stops the generation without an event, and keeps its KV in the prefix cache. An unknown `id` is ignored.
    pub fn cancel(&self, id: GenerationId) {
        self.send_command(SchedulerCommand::Cancel(id));
    }

    /// Erases, on every rank, the cached pages that no other request contains. The requests must not be in the scheduler.
    /// The following steps also erase all KV that no request can read, even if `request_tags` is empty.
    pub fn purge_requests(&self, request_tags: Vec<RequestTag>) {
        self.send_command(SchedulerCommand::PurgeRequests(request_tags));
    }

    fn send_command(&self, command: SchedulerCommand) {
        // A closed channel means that the epoch has ended, and the next one restores every acknowledged request.
        let _ = self.commands.send(command);
    }
}
