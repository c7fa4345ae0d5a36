//! The leader's traffic with the members of one epoch, as a state machine without I/O: the merge, store commands, the
//! token logs and read barriers.
//!
//! A write is confirmed only after every member has synced it, and every group that it waits for has answered.
//! This module knows no request's life cycle. The caller attaches a purpose `P` to each command, and gets it back.

mod token_sync;

use std::collections::BTreeMap;
use std::time::Duration;

use self::token_sync::TokenSync;
use crate::api::RequestId;
use crate::merge::{Merge, MergeAction};
use crate::message::{CallId, Event, LEADER_RANK, Message, ProtocolError};
use crate::record::Update;
use crate::store::token_log::TokenRun;
use crate::store::{StoreCommand, StoreReply};

/// Pairs a store command with its replies. It increases within an epoch.
pub(crate) type CorrelationId = u64;

const MERGE_CORRELATION_ID: CorrelationId = 0;

/// The reply to a command with this correlation ID is ignored.
const BACKGROUND_CORRELATION_ID: CorrelationId = 1;

#[derive(Default)]
pub(crate) struct MergeResult {
    /// Of `StoreCommand::ReadRunning`.
    pub records: Vec<Update>,
    /// By rank, `RequestOptions::retention`.
    pub retentions_ms: BTreeMap<usize, u64>,
    pub has_quarantined_file: bool,
}

/// What a reply has completed.
pub(crate) enum Confirmation<P> {
    /// Every store has synced the join of all stores.
    Merged(MergeResult),
    /// Of `query_rank`.
    Answered(P, StoreReply),
    /// Of `query_members`, with the rank of each reply, in the order of their arrival.
    AnsweredByAll(P, Vec<(usize, StoreReply)>),
    /// Of `start_write`.
    Written(P),
    /// `take_synced_runs` may have a result.
    TokensSynced,
}

enum CommandKind {
    Query,
    MemberQuery(Vec<(usize, StoreReply)>),
    Write,
}

struct PendingCommand<P> {
    purpose: P,
    kind: CommandKind,
    /// The members and the groups that have not answered.
    awaited_count: usize,
}

pub(crate) struct Replicator<P> {
    rank_count: usize,
    /// (destination rank, message).
    outbox: Vec<(usize, Message)>,
    /// By rank, stream events that leave as one message.
    rank_events: Vec<Vec<(CallId, Event)>>,
    /// `Some` until every store has synced the merge.
    merge: Option<(Merge, MergeResult)>,
    commands: BTreeMap<CorrelationId, PendingCommand<P>>,
    last_correlation_id: CorrelationId,
    /// The members that have not answered the outstanding `Message::Barrier`.
    barrier_awaited_count: usize,
    token_sync: TokenSync,
}

impl<P> Replicator<P> {
    /// Takes the result of `Merge::start`.
    pub fn start(rank_count: usize, (merge, action): (Merge, MergeAction)) -> Self {
        let mut replicator = Self {
            rank_count,
            outbox: Vec::new(),
            rank_events: vec![Vec::new(); rank_count],
            merge: Some((merge, MergeResult::default())),
            commands: BTreeMap::new(),
            last_correlation_id: BACKGROUND_CORRELATION_ID,
            barrier_awaited_count: 0,
            token_sync: TokenSync::new(rank_count),
        };
        assert!(replicator.apply_merge_action(action).is_none(), "a merge starts with a command to every member");
        replicator
    }

    pub fn is_merged(&self) -> bool {
        self.merge.is_none()
    }

    pub fn send_message(&mut self, rank: usize, message: Message) {
        self.outbox.push((rank, message));
    }

    pub fn broadcast_message(&mut self, message: &Message) {
        self.outbox.extend((0..self.rank_count).map(|rank| (rank, message.clone())));
    }

    /// The event follows every message that is sent before the next `take_messages`.
    pub fn send_event(&mut self, rank: usize, call_id: CallId, event: Event) {
        self.rank_events[rank].push((call_id, event));
    }

    /// Copies `updates` to the memory of the other members.
    pub fn send_backups(&mut self, updates: &[Update]) {
        let ranks = (0..self.rank_count).filter(|&rank| rank != LEADER_RANK && !updates.is_empty());
        self.outbox.extend(ranks.map(|rank| (rank, Message::Backup(updates.to_vec()))));
    }

    pub fn take_messages(&mut self) -> Vec<(usize, Message)> {
        let batches = self.rank_events.iter_mut().enumerate().filter(|(_, events)| !events.is_empty());
        self.outbox.extend(batches.map(|(rank, events)| (rank, Message::Events(std::mem::take(events)))));
        std::mem::take(&mut self.outbox)
    }

    fn allocate_correlation_id(&mut self) -> CorrelationId {
        self.last_correlation_id += 1;
        self.last_correlation_id
    }

    fn add_command(&mut self, purpose: P, kind: CommandKind, awaited_count: usize) -> CorrelationId {
        let correlation_id = self.allocate_correlation_id();
        self.commands.insert(correlation_id, PendingCommand { purpose, kind, awaited_count });
        correlation_id
    }

    /// Nothing confirms `command` itself. Each store executes commands in order, so a later write's confirmation does.
    pub fn broadcast_command(&mut self, command: StoreCommand) {
        self.broadcast_message(&Message::Store { correlation_id: BACKGROUND_CORRELATION_ID, command });
    }

    /// Reads from the leader's own store, which executes commands in order and so reflects every earlier write.
    pub fn query_store(&mut self, purpose: P, command: StoreCommand) {
        self.query_rank(LEADER_RANK, purpose, command);
    }

    pub fn query_rank(&mut self, rank: usize, purpose: P, command: StoreCommand) {
        let correlation_id = self.add_command(purpose, CommandKind::Query, 1);
        self.send_message(rank, Message::Store { correlation_id, command });
    }

    pub fn query_members(&mut self, purpose: P, command: StoreCommand) {
        let correlation_id = self.add_command(purpose, CommandKind::MemberQuery(Vec::new()), self.rank_count);
        self.broadcast_message(&Message::Store { correlation_id, command });
    }

    pub fn start_write(&mut self, purpose: P, updates: Vec<Update>) -> CorrelationId {
        let correlation_id = self.add_command(purpose, CommandKind::Write, self.rank_count);
        self.broadcast_message(&Message::Store { correlation_id, command: StoreCommand::Write(updates) });
        correlation_id
    }

    /// Makes the unconfirmed write `correlation_id` wait for `group_count` more calls of `confirm_group_sync`.
    pub fn wait_for_groups(&mut self, correlation_id: CorrelationId, group_count: usize) {
        self.commands.get_mut(&correlation_id).expect("the write is unconfirmed").awaited_count += group_count;
    }

    /// Returns the purpose of the write `correlation_id` if that is now confirmed.
    pub fn confirm_group_sync(&mut self, correlation_id: CorrelationId) -> Option<P> {
        let command = self.commands.get_mut(&correlation_id).expect("a write waits until every group has answered");
        command.awaited_count -= 1;
        (command.awaited_count == 0).then(|| self.commands.remove(&correlation_id))?.map(|command| command.purpose)
    }

    pub fn get_purpose(&self, correlation_id: CorrelationId) -> Option<&P> {
        self.commands.get(&correlation_id).map(|command| &command.purpose)
    }

    /// Returns those of the commands that are not confirmed.
    pub fn list_purposes(&self) -> impl Iterator<Item = &P> {
        self.commands.values().map(|command| &command.purpose)
    }

    pub fn handle_store_reply(
        &mut self,
        rank: usize,
        correlation_id: CorrelationId,
        reply: StoreReply,
        now: Duration,
    ) -> Result<Option<Confirmation<P>>, ProtocolError> {
        if correlation_id == BACKGROUND_CORRELATION_ID {
            return Ok(None);
        }
        if let StoreReply::TokensSynced = reply {
            self.token_sync.confirm_steps(rank, correlation_id, now)?;
            return Ok(Some(Confirmation::TokensSynced));
        }
        if correlation_id == MERGE_CORRELATION_ID {
            let (merge, result) = self.merge.as_mut().ok_or(ProtocolError)?;
            if let StoreReply::Digests { retention_ms, has_quarantined_file, .. } = reply {
                result.retentions_ms.insert(rank, retention_ms);
                result.has_quarantined_file |= has_quarantined_file;
            }
            let action = merge.handle_reply(rank, reply)?;
            return Ok(self.apply_merge_action(action).map(Confirmation::Merged));
        }
        let mut command = self.commands.remove(&correlation_id).ok_or(ProtocolError)?;
        match (&mut command.kind, reply) {
            (CommandKind::Query, reply) => return Ok(Some(Confirmation::Answered(command.purpose, reply))),
            (CommandKind::MemberQuery(replies), reply) => replies.push((rank, reply)),
            (CommandKind::Write, StoreReply::Done) => {}
            (CommandKind::Write, _) => return Err(ProtocolError),
        }
        command.awaited_count -= 1;
        if command.awaited_count > 0 {
            self.commands.insert(correlation_id, command);
            return Ok(None);
        }
        Ok(Some(match command.kind {
            CommandKind::MemberQuery(replies) => Confirmation::AnsweredByAll(command.purpose, replies),
            _ => Confirmation::Written(command.purpose),
        }))
    }

    fn apply_merge_action(&mut self, action: MergeAction) -> Option<MergeResult> {
        match action {
            MergeAction::Send(commands) => {
                for (rank, command) in commands {
                    self.send_message(rank, Message::Store { correlation_id: MERGE_CORRELATION_ID, command });
                }
                None
            }
            MergeAction::Finish(records) => {
                self.broadcast_command(StoreCommand::FinishMerge);
                self.merge.take().map(|(_, result)| MergeResult { records, ..result })
            }
        }
    }

    /// Appends `runs`, the tokens of one step, to the token logs.
    pub fn log_tokens(&mut self, runs: Vec<TokenRun>, now: Duration) {
        let correlation_id = self.allocate_correlation_id();
        self.token_sync.add_step(correlation_id, &runs, now);
        let message = Message::Store { correlation_id, command: StoreCommand::LogTokens(runs) };
        self.outbox.extend((0..self.token_sync.logging_node_count).map(|rank| (rank, message.clone())));
    }

    /// Returns when `take_synced_runs` next has a result.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.token_sync.get_deadline()
    }

    /// Returns the request and the end index of each logged run that clients may now see.
    pub fn take_synced_runs(&mut self, now: Duration) -> Vec<(RequestId, u32)> {
        self.token_sync.take_due_runs(now)
    }

    pub fn has_pending_barrier(&self) -> bool {
        self.barrier_awaited_count > 0
    }

    /// Asks each member whether it is still in the epoch. No other barrier may be pending.
    pub fn start_barrier(&mut self) {
        self.barrier_awaited_count = self.rank_count;
        self.broadcast_message(&Message::Barrier);
    }

    /// Returns whether every member has now answered.
    pub fn handle_barrier_reply(&mut self) -> Result<bool, ProtocolError> {
        self.barrier_awaited_count = self.barrier_awaited_count.checked_sub(1).ok_or(ProtocolError)?;
        Ok(self.barrier_awaited_count == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tombstone::Erasure;

    #[test]
    fn write_is_confirmed_only_after_every_member_and_every_group() {
        // Each of the 3 members and 2 groups answers last once.
        for last_index in 0..5 {
            let mut replicator = Replicator::start(3, Merge::start(3, 2, 1, Erasure::Expiry));
            let correlation_id = replicator.start_write("purpose", Vec::new());
            replicator.wait_for_groups(correlation_id, 2);
            for index in (0..5).filter(|&index| index != last_index).chain([last_index]) {
                let purpose = if index < 3 {
                    match replicator.handle_store_reply(index, correlation_id, StoreReply::Done, Duration::ZERO) {
                        Ok(Some(Confirmation::Written(purpose))) => Some(purpose),
                        Ok(None) => None,
                        _ => panic!("expected no other result of a write"),
                    }
                } else {
                    replicator.confirm_group_sync(correlation_id)
                };
                assert_eq!(purpose, (index == last_index).then_some("purpose"), "reply {index} of {last_index} last");
            }
            assert!(replicator.handle_store_reply(0, correlation_id, StoreReply::Done, Duration::ZERO).is_err());
        }
    }
}
