//! Finds a request that crashes the group each time it runs, without failing one that only met unrelated faults.
//!
//! After an epoch without progress, a request runs only once its start is saved. It is quarantined after
//! several such starts. It is then held back for a control period, and afterwards runs alone
//! for a much shorter trial window. A trial fails if the epoch ends inside the window. Unrelated
//! faults mostly fall into the control periods, which double with each failed trial, and each such fault resets the
//! count. If no epoch outlasts the control period, a suspect runs beside the others in every fifth one.
//! With several groups, the end of a group's session counts as the end of an epoch, and so does that of the store's
//! epoch. A planned end withdraws its starts and fails no trial. See journal/crashing-requests.md, and journal/bugs/store-epochs-fail-innocent-request.md.

use std::time::Duration;

use super::Leader;
use super::entry::{Entry, Isolation};
use crate::api::{RequestError, RequestId};
use crate::dispatch::LOCAL_SESSION_ID;
use crate::message::Event;
use crate::record::{CrashHistory, Phase};

const SUSPECT_EPOCH_COUNT: u8 = 3;
const MAX_FAILED_TRIAL_COUNT: u8 = 4;
/// It exceeds the crashes that another request causes before that is a suspect too.
const MAX_HELD_EPOCH_COUNT: u8 = SUSPECT_EPOCH_COUNT + 1;
const MIN_TRIAL_WINDOW: Duration = Duration::from_millis(500);

/// A window of 34 minutes, which exceeds the longest prefill.
const MAX_WINDOW_EXPONENT: u8 = 12;

/// The first control period, in trial windows.
const CONTROL_WINDOW_COUNT: u32 = 4;

/// One crash can end a session and several epochs of a separate store. This long after the last, a fault is a new one.
const SETTLING_PERIOD: Duration = Duration::from_secs(2);

impl CrashHistory {
    fn get_trial_window(&self) -> Duration {
        MIN_TRIAL_WINDOW * (1 << self.window_exponent)
    }

    fn get_control_period(&self) -> Duration {
        self.get_trial_window() * (CONTROL_WINDOW_COUNT << self.failed_trial_count)
    }
}

impl Entry {
    /// Returns the saved crash history, or none if a token was generated after it was saved.
    fn get_crash_history(&self) -> Option<CrashHistory> {
        match self.state.phase {
            Phase::Running(history) if history.token_count as usize == self.tokens.len() => Some(history),
            _ => None,
        }
    }

    /// Undoes `Leader::withhold_failed_trials`. Returns the phase to save, unless nothing was withheld.
    fn restore_failed_trials(&mut self) -> Option<Phase> {
        let count = std::mem::take(&mut self.withheld_trial_count);
        let Phase::Running(history) = &mut self.state.phase else { return None };
        history.failed_trial_count += count;
        (count > 0).then_some(Phase::Running(*history))
    }

    /// Undoes what `Leader::record_start` and `Leader::start_trial` have counted against it.
    fn withdraw_start(&mut self) {
        if let Phase::Running(history) = &mut self.state.phase {
            let start_count = std::mem::take(&mut self.has_counted_start).into();
            history.stalled_epoch_count = history.stalled_epoch_count.saturating_sub(start_count);
            history.is_on_trial = false;
        }
    }

    /// Returns whether it has started again after a fault, and has met another without any progress.
    pub(super) fn has_stalled_repeatedly(&self) -> bool {
        self.get_crash_history().is_some_and(|history| history.stalled_epoch_count > 1)
    }

    /// During a trial, returns a number that each failed or elapsed trial increments. It is saved, so it outlasts the leader.
    pub(super) fn get_trial_index(&self) -> Option<usize> {
        let history = self.get_crash_history().filter(|history| history.is_on_trial)?;
        Some(usize::from(history.failed_trial_count) + usize::from(history.window_exponent))
    }

    pub(super) fn is_quarantined(&self) -> bool {
        !matches!(self.isolation, Isolation::None | Isolation::AwaitingStart | Isolation::Starting)
    }

    pub(super) fn create_phase_without_crashes(&self, prefill_token_count: u32) -> Phase {
        Phase::Running(CrashHistory {
            token_count: self.tokens.len() as u32,
            prefill_token_count,
            ..CrashHistory::default()
        })
    }
}

impl Leader {
    /// Returns the phase of each merged running request, given that the previous epoch has ended.
    pub(super) fn assess_running_requests(&mut self) -> Vec<(RequestId, Phase)> {
        // With a separate store, `withhold_failed_trials` has already saved the effect of a fault outside a trial.
        self.assess_requests(&Vec::from_iter(self.entries.keys().copied()), self.has_group_session(LOCAL_SESSION_ID))
    }

    /// Called at a planned end of this epoch. With a separate store, that also resets no count. `end_epoch` saves the result.
    pub fn disregard_epoch_end(&mut self) {
        for entry in self.entries.values_mut() {
            entry.restore_failed_trials();
            entry.withdraw_start();
        }
    }

    /// Called at a planned end of the group that computes `assigned_ids`. `assess_lost_requests` saves the result.
    pub(super) fn disregard_session_end(&mut self, assigned_ids: &[RequestId]) {
        assigned_ids.iter().for_each(|&id| self.get_entry(id).withdraw_start());
    }

    /// Counts the end of a group's session against `assigned_ids`, which it was computing, and starts a control period.
    pub(super) fn assess_lost_requests(&mut self, mut assigned_ids: Vec<RequestId>) {
        if let Some(id) = self.trial_id.filter(|id| self.entries[id].isolation == Isolation::AwaitingTrial)
            && let Phase::Running(history) = &mut self.get_entry(id).state.phase
        {
            // The trial has not started, so it has not failed.
            history.is_on_trial = false;
            self.trial_id = None;
        }
        self.trial_id.take_if(|id| assigned_ids.contains(id));
        let is_held = |entry: &&Entry| entry.isolation == Isolation::AwaitingTrial && entry.held_phase.is_none();
        assigned_ids.extend(self.entries.values().filter(is_held).map(|entry| entry.id));
        for &id in &assigned_ids {
            let entry = self.get_entry(id);
            entry.restore_failed_trials();
            entry.isolation = Isolation::None;
        }
        let (running_phases, final_phases): (Vec<_>, Vec<_>) = (self.assess_requests(&assigned_ids, true).into_iter())
            .partition(|(_, phase)| matches!(phase, Phase::Running(_)));
        if !running_phases.is_empty() {
            self.write_phases(running_phases);
        }
        for (id, phase) in final_phases {
            self.write_phase(id, phase);
        }
    }

    /// Returns the next phase of each of `ids`, and sets its isolation. With `has_group_failed`, a fault outside a
    /// trial is evidence for the suspects.
    fn assess_requests(&mut self, ids: &[RequestId], has_group_failed: bool) -> Vec<(RequestId, Phase)> {
        let entries = ids.iter().map(|id| &self.entries[id]);
        // A failed trial explains the end of the epoch, so it says nothing about the other quarantined requests.
        let has_failed_trial = entries.clone().filter_map(Entry::get_crash_history).any(|history| history.is_on_trial);
        let has_suspect_run = (entries.clone().filter_map(Entry::get_crash_history))
            .any(|history| history.is_on_trial || history.stalled_epoch_count > SUSPECT_EPOCH_COUNT);
        let assess_entry = |entry: &Entry| {
            if entry.is_ready_to_cancel() {
                return Phase::Failed(RequestError::Cancelled);
            }
            let Some(mut history) = entry.get_crash_history() else { return entry.create_phase_without_crashes(0) };
            // Whether it ran is unknown for its first stalled epoch. `record_start` counts the later ones.
            history.stalled_epoch_count = history.stalled_epoch_count.clamp(1, SUSPECT_EPOCH_COUNT);
            let earlier_held_count = if has_suspect_run { 0 } else { history.held_epoch_count };
            let is_suspect = history.stalled_epoch_count == SUSPECT_EPOCH_COUNT;
            history.held_epoch_count = earlier_held_count.saturating_add(is_suspect.into());
            if has_group_failed && !has_suspect_run {
                // The group fails without any suspect, so a long control period might never elapse.
                history.window_exponent = history.window_exponent.saturating_sub(1);
            }
            if std::mem::take(&mut history.is_on_trial) {
                history.failed_trial_count += 1;
            } else if has_group_failed && !has_failed_trial {
                history.failed_trial_count = 0;
            }
            if history.failed_trial_count < MAX_FAILED_TRIAL_COUNT {
                return Phase::Running(history);
            }
            tracing::error!(request_id = %entry.id, "failing a request that crashes the group when it runs alone");
            Phase::Failed(RequestError::CrashedGroup { trial_count: history.failed_trial_count })
        };
        let phases: Vec<_> = entries
            .map(|entry| {
                (
                    entry.id,
                    entry
                        .find_reached_end()
                        .or_else(|| self.check_fingerprint(entry))
                        .unwrap_or_else(|| assess_entry(entry)),
                )
            })
            .collect();
        for (id, phase) in &phases {
            self.get_entry(*id).has_counted_start = false;
            if let Phase::Running(CrashHistory { stalled_epoch_count: count @ 1.., held_epoch_count, .. }) = *phase {
                let is_held = count >= SUSPECT_EPOCH_COUNT && held_epoch_count <= MAX_HELD_EPOCH_COUNT;
                if is_held {
                    tracing::warn!(request_id = %id, "holding back a request that made no progress before repeated faults");
                }
                self.get_entry(*id).isolation =
                    if is_held { Isolation::AwaitingTrial } else { Isolation::AwaitingStart };
            }
        }
        phases
    }

    /// Counts this epoch against a request that has left the queue, until it makes progress.
    pub(super) fn record_start(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        let mut history = entry.get_crash_history().expect("a request that awaits its start has no new token");
        history.stalled_epoch_count += 1;
        (entry.isolation, entry.has_counted_start) = (Isolation::Starting, true);
        self.write_phase(id, Phase::Running(history));
    }

    /// Called when the writes of `id` are confirmed.
    pub(super) fn confirm_start(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        if entry.isolation == Isolation::Starting {
            entry.isolation = Isolation::None;
            if let Some(generation_id) = entry.generation_id {
                self.dispatcher.permit_start(generation_id);
            }
        }
    }

    /// Returns the request that runs alone.
    pub(super) fn get_isolated_id(&self) -> Option<RequestId> {
        self.trial_id.filter(|id| self.entries[id].isolation != Isolation::AwaitingTrial)
    }

    /// Ends the trials whose window has elapsed, and selects the next quarantined request.
    pub(super) fn advance_trials(&mut self) {
        let mut elapsed_trials = Vec::new();
        for entry in self.entries.values() {
            if let (Isolation::Started(started_at), Some(history)) = (entry.isolation, entry.get_crash_history())
                && self.now >= started_at + history.get_trial_window()
                && (history.is_on_trial || history.window_exponent < MAX_WINDOW_EXPONENT)
            {
                // The request continues beside the others. If it crashes later, its next window covers that time.
                let window_exponent = MAX_WINDOW_EXPONENT.min(history.window_exponent + 1);
                let history = CrashHistory { window_exponent, failed_trial_count: 0, is_on_trial: false, ..history };
                elapsed_trials.push((entry.id, history));
            }
        }
        for (id, history) in elapsed_trials {
            self.write_phase(id, Phase::Running(history));
            self.end_trial(id);
        }
        self.select_quarantined_request();
    }

    fn select_quarantined_request(&mut self) {
        let (Some(serving_since), None) = (self.serving_since, self.trial_id) else { return };
        let Some(stable_since) = self.dispatcher.get_stable_since() else { return };
        let (stable_since, has_separate_store) =
            (serving_since.max(stable_since), !self.has_group_session(LOCAL_SESSION_ID));
        let is_due = |history: &CrashHistory| {
            let needs_settling = has_separate_store && history.failed_trial_count > 0;
            // The window covers the timer and the write of `withhold_failed_trials`.
            self.now
                >= stable_since
                    + (SETTLING_PERIOD + MIN_TRIAL_WINDOW) * needs_settling.into()
                    + history.get_control_period()
        };
        let next = (self.entries.values())
            .filter(|entry| entry.isolation == Isolation::AwaitingTrial)
            .filter_map(|entry| {
                let mut history = entry.get_crash_history()?;
                history.failed_trial_count += entry.withheld_trial_count;
                Some((entry, history))
            })
            .filter(|(_, history)| is_due(history))
            .min_by_key(|(entry, history)| (history.failed_trial_count, entry.body.order));
        if let Some((&Entry { id, .. }, history)) = next {
            self.trial_id = Some(id);
            // The failure of this trial must not reset the counts of the other suspects.
            let restored =
                self.entries.values_mut().filter_map(|entry| Some((entry.id, entry.restore_failed_trials()?)));
            let mut phases = Vec::from_iter(restored.filter(|&(other_id, _)| other_id != id));
            phases.push((id, Phase::Running(history)));
            // A node that froze in the control period may not be detected yet. It never confirms this write.
            self.write_phases(phases);
        } else if has_separate_store && self.now >= stable_since + SETTLING_PERIOD {
            self.withhold_failed_trials();
        }
    }

    /// Saves a count of 0 for each held suspect, and keeps its own in memory. So a fault that ends this epoch in the
    /// control period resets the count, although the next leader cannot tell it from a late effect of the last trial.
    fn withhold_failed_trials(&mut self) {
        let mut phases = Vec::new();
        for entry in self.entries.values_mut().filter(|entry| entry.isolation == Isolation::AwaitingTrial) {
            if let Some(history) = entry.get_crash_history().filter(|history| history.failed_trial_count > 0) {
                entry.withheld_trial_count = history.failed_trial_count;
                phases.push((entry.id, Phase::Running(CrashHistory { failed_trial_count: 0, ..history })));
            }
        }
        if !phases.is_empty() {
            self.write_phases(phases);
        }
    }

    /// Called when a write of the selected request is confirmed. The trial starts once `is_on_trial` is.
    pub(super) fn start_trial(&mut self, id: RequestId) {
        let entry = &self.entries[&id];
        if let (Isolation::AwaitingTrial, Some(history)) = (entry.isolation, entry.get_crash_history())
            && !history.is_on_trial
        {
            let history = CrashHistory { is_on_trial: true, stalled_epoch_count: SUSPECT_EPOCH_COUNT + 1, ..history };
            self.get_entry(id).has_counted_start = true;
            return self.write_phase(id, Phase::Running(history));
        }
        self.get_entry(id).isolation = Isolation::Started(self.now);
        self.update_generations();
    }

    /// Prefill beyond the furthest position since the last token counts as progress.
    ///
    /// After a stalled epoch, the scheduler reports each chunk and each advance is written at once. The saved position is
    /// then next to that of a crash, whatever a later start loads from disk. That crash may have cut off the write of
    /// the last chunk, so the first report beyond the saved position is no progress yet.
    pub(super) fn record_prefill(&mut self, id: RequestId, processed_token_count: u32) {
        let counter = self.epoch.counter;
        let entry = self.get_entry(id);
        let Some(history) = entry.get_crash_history() else { return };
        let has_stalled = history.stalled_epoch_count > 0;
        let position = match entry.last_progress {
            _ if !has_stalled => processed_token_count,
            Some(Event::Progress { processed_token_count: previous_count, .. }) => previous_count,
            _ => 0,
        };
        if position.min(processed_token_count) <= history.prefill_token_count {
            return;
        }
        let phase = entry.create_phase_without_crashes(processed_token_count);
        if has_stalled || entry.is_quarantined() {
            self.write_phase(id, phase);
            self.end_quarantine(id);
            self.get_entry(id).isolation = Isolation::Advancing;
        } else {
            entry.state.phase = phase;
            entry.state.increment_version(counter);
        }
    }

    /// Called when a quarantined request has produced a token.
    pub(super) fn reset_crash_history(&mut self, id: RequestId) {
        let phase = self.get_entry(id).create_phase_without_crashes(0);
        self.write_phase(id, phase);
        self.end_quarantine(id);
    }

    pub(super) fn end_quarantine(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        (entry.isolation, entry.withheld_trial_count) = (Isolation::None, 0);
        self.end_trial(id);
    }

    fn end_trial(&mut self, id: RequestId) {
        if self.trial_id == Some(id) {
            self.trial_id = None;
            self.update_generations();
            self.select_quarantined_request();
        }
    }
}
