//! The leader's part of speculation: the drafts that a step verifies, and the nodes that propose the next ones.

use caldera_sampling::{RowSampling, SamplingParameters};
use caldera_system::{NodeId, NodeSet};

use super::batch::Batch;
use super::sequence::Sequence;
use super::time_share::MAX_EXPEDITING_STEP_NS;
use super::workload::Workload;
use crate::cost_model::CostModel;
use crate::draft::{
    Calibration, Draft, DraftChain, DraftForecast, Drafter, ModelChain, PromptLookup, RateHistory, STEP_LIMIT,
    STEP_LIMIT_BESIDE_PREFILL, TextHistory, choose_draft_count, compute_weights, merge_drafts, predict_row_ns,
    select_drafts,
};
use crate::protocol::{
    DraftProposal, DraftRequest, DraftTimes, GenerationId, MAX_DRAFT_COUNT, PlannedSegment, RequestTag,
};

/// One step in this many verifies more drafts than are predicted to pay.
const EXPLORATION_INTERVAL: u64 = 32;
/// In the first steps of each interval the models draft even if that is predicted not to pay, which renews the measurements.
const PROBE_INTERVAL: u64 = 1024;
const PROBE_STEP_COUNT: u64 = 16;
/// The prefill of a draft context may take this share of the steps of its reply, divided among the decoding sequences,
/// which all wait for it. A reply counts as `EXPECTED_REPLY_TOKEN_COUNT` steps unless its limit is lower.
const WINDOW_TIME_SHARE: f64 = 0.006;
const EXPECTED_REPLY_TOKEN_COUNT: usize = 400;
const MIN_WINDOW_TOKEN_COUNT: usize = 48;
const MAX_WINDOW_TOKEN_COUNT: usize = 1024;
const MAX_PREFILL_NS: u64 = 50_000_000;
/// The model proposes nothing while prompt lookup's next draft is at least this likely.
const MIN_LOOKUP_ONLY_PROBABILITY: f32 = 0.8;
/// A context is prefilled only once lookup has had no draft this likely for this many tokens. A sequence that copies
/// text would soon leave it unused.
const MIN_COPYING_PROBABILITY: f32 = 0.6;
const MIN_NEW_TOKEN_COUNT: usize = 7;
/// A shorter sequence has little to copy.
const MIN_COPYING_LENGTH: usize = 128;
const TIME_SMOOTHING: f64 = 0.1;
/// An MTP layer gets the hidden states of up to this many uncached rows before the last one of a prompt.
const MAX_PROMPT_STATE_COUNT: usize = 15;

struct DraftContext {
    node: NodeId,
    appended_count: usize,
}

/// The drafters of one sequence.
pub struct SequenceDrafts {
    lookup: PromptLookup,
    model: ModelChain,
    context: Option<DraftContext>,
    /// The tokens since the sequence started or last copied text.
    new_token_count: usize,
    /// A row of its prompt that was sampled only for the MTP layer had a non-finite value.
    pub has_failed_prompt_state: bool,
    pub history: RateHistory,
}

impl SequenceDrafts {
    pub fn new(temperature: f32) -> Self {
        let (lookup, model) = (PromptLookup::default(), ModelChain::new(temperature));
        Self {
            lookup,
            model,
            context: None,
            new_token_count: 0,
            has_failed_prompt_state: false,
            history: RateHistory::default(),
        }
    }

    pub fn observe_token(&mut self, token_ids: &[u32]) {
        let drafters: [&mut dyn Drafter; 2] = [&mut self.lookup, &mut self.model];
        drafters.into_iter().for_each(|drafter| drafter.observe_token(token_ids));
        self.context.iter_mut().for_each(|context| context.appended_count += 1);
        let is_copying = self.lookup.get_next_probability() >= MIN_COPYING_PROBABILITY;
        self.new_token_count = if is_copying { 0 } else { self.new_token_count + 1 };
    }
}

/// The draft models of one epoch.
#[derive(Default)]
pub struct DraftPlanner {
    /// The sequences that each node can draft for.
    context_counts: Vec<usize>,
    /// Whether the drafter is an MTP layer.
    needs_hidden_states: bool,
    calibration: Calibration,
    history: TextHistory,
    /// Moving averages: of the slowest node's time for a pass, for all passes of a step, and for a row of prefill.
    pass_ns: Option<f64>,
    step_ns: Option<f64>,
    prefill_row_ns: Option<f64>,
    /// Steps with decode.
    step_count: u64,
    /// The contexts that the next plan erases.
    released_ids: Vec<GenerationId>,
}

fn update_average(average: &mut Option<f64>, sample: f64) {
    // A paused node must not turn drafting off.
    *average = Some(average.map_or(sample, |mean| mean + TIME_SMOOTHING * (sample.min(3.0 * mean.max(1e5)) - mean)));
}

impl DraftPlanner {
    pub fn new(context_counts: Vec<usize>, needs_hidden_states: bool) -> Self {
        Self { context_counts, needs_hidden_states, ..Self::default() }
    }

    pub fn add_sequence(&self, sequence: &mut Sequence) {
        sequence.drafts.lookup = PromptLookup::new(self.history.list_texts(&sequence.generation));
        sequence.final_row_count += if self.needs_hidden_states { MAX_PROMPT_STATE_COUNT } else { 0 };
    }

    pub fn remove_sequence(&mut self, workload: &Workload, mut sequence: Sequence) {
        self.release_context(sequence.generation.id, &mut sequence.drafts);
        if workload.options.is_speculation_enabled && sequence.last_token_ns.is_some() {
            self.history.add_text(&sequence.generation, sequence.list_uncached_tokens());
        }
    }

    /// The sequences of `request_tags` must have been removed.
    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.history.erase_requests(request_tags);
    }

    fn release_context(&mut self, id: GenerationId, drafts: &mut SequenceDrafts) {
        self.released_ids.extend(drafts.context.take().map(|_| id));
    }

    /// Call it after `drafts` has observed the step's tokens.
    pub fn record_proposal(&mut self, id: GenerationId, drafts: &mut SequenceDrafts, proposal: Option<DraftProposal>) {
        let appended_count = drafts.context.as_ref().map(|context| context.appended_count);
        let proposal = proposal.filter(|proposal| Some(proposal.appended_count) == appended_count);
        if proposal.is_none() {
            self.release_context(id, drafts);
        }
        drafts.model.replace_drafts(&proposal.unwrap_or_default().drafts, &mut self.calibration);
    }

    /// `step_share_ns` is the duration of a step over its sequence count.
    fn choose_window_token_count(&self, step_share_ns: f64, remaining_count: usize) -> usize {
        let window_ns = WINDOW_TIME_SHARE * remaining_count.min(EXPECTED_REPLY_TOKEN_COUNT) as f64 * step_share_ns;
        let token_count =
            self.prefill_row_ns.map_or(MAX_WINDOW_TOKEN_COUNT / 8, |row_ns| (window_ns / row_ns) as usize);
        token_count.clamp(MIN_WINDOW_TOKEN_COUNT, MAX_WINDOW_TOKEN_COUNT)
    }

    /// Returns the time by which drafting lengthened the step.
    pub fn record_times(&mut self, times: &[DraftTimes]) -> f64 {
        let slowest = times.iter().max_by_key(|times| times.pass_ns).copied().unwrap_or_default();
        update_average(&mut self.step_ns, slowest.pass_ns as f64);
        if slowest.pass_count > 0 {
            update_average(&mut self.pass_ns, slowest.pass_ns as f64 / slowest.pass_count as f64);
        }
        for times in times.iter().filter(|times| 2 * times.prefill_row_count >= MIN_WINDOW_TOKEN_COUNT) {
            update_average(&mut self.prefill_row_ns, times.prefill_ns as f64 / times.prefill_row_count as f64);
        }
        times.iter().map(|times| times.pass_ns + times.prefill_ns).max().unwrap_or(0) as f64
    }

    /// Returns the contexts that the next plan erases.
    pub fn take_released_ids(&mut self) -> Vec<GenerationId> {
        std::mem::take(&mut self.released_ids)
    }

    /// Adds the drafts that maximize the expected rate. `batch` has only its decode rows and forced tokens.
    pub fn add_drafts(&self, workload: &Workload, costs: &CostModel, batch: &mut Batch) {
        let sequences: Vec<_> = batch.entries.iter().map(|entry| &workload.sequences[entry.sequence_index]).collect();
        let Self { step_ns, step_count, .. } = *self;
        let predict_ns = |load: &_| costs.predict_ns(load) + step_ns.unwrap_or(0.0);
        let histories = sequences
            .iter()
            .map(|sequence| (sequence.drafts.history, sequence.count_remaining_tokens(workload.limits.context_length)));
        let (weights, mut chains) = (compute_weights(&histories.collect::<Vec<_>>()), Vec::new());
        for (sequence, weight) in sequences.into_iter().zip(weights) {
            let (generation, token_ids, state) = (&sequence.generation, &sequence.token_ids, &sequence.drafts);
            let mut drafts = merge_drafts(&state.lookup.list_drafts(token_ids), &state.model.list_drafts(token_ids));
            let max_count = if generation.list_pending_forced_tokens().is_empty() { MAX_DRAFT_COUNT } else { 0 };
            drafts.truncate(max_count.min(workload.get_max_draft_count(sequence)));
            // Sequences at equal rates get equally many drafts, whatever their rows cost.
            let row_ns = predict_row_ns(predict_ns, batch.load, sequence.computed_count);
            let weight = weight * row_ns * generation.policy.class.get_weight();
            chains.push(DraftChain { drafts, weight, context_length: sequence.computed_count });
        }
        let step_limit = if workload.has_expedited_prompt() {
            (MAX_EXPEDITING_STEP_NS, 1.0)
        } else if workload.sequences.iter().any(Sequence::needs_prefill_time) {
            STEP_LIMIT_BESIDE_PREFILL
        } else {
            STEP_LIMIT
        };
        batch.draft_prices = select_drafts(
            &mut chains,
            batch.load,
            batch.get_max_decode_row_count(workload),
            step_limit,
            predict_ns,
            step_count.is_multiple_of(EXPLORATION_INTERVAL),
        );
        for (entry, chain) in batch.entries.iter_mut().zip(chains) {
            for draft in chain.drafts {
                entry.drafts.push(draft.token_id);
                batch.load = batch.load.add_sampled_row(chain.context_length);
            }
        }
    }

    /// Asks the draft models for the drafts of the step after `batch`, whose `segments` these are.
    pub fn request_drafts(
        &mut self,
        workload: &mut Workload,
        costs: &CostModel,
        participants: NodeSet,
        batch: &mut Batch,
        segments: &mut [PlannedSegment],
    ) {
        let get_count = |(node, &count): (NodeId, &usize)| if participants.contains(node) { count } else { 0 };
        let mut free_counts: Vec<_> = self.context_counts.iter().enumerate().map(get_count).collect();
        let has_spare_contexts =
            workload.sequences.iter().filter(|sequence| sequence.has_slot).count() <= free_counts.iter().sum();
        let batch_count = workload.batch_count;
        let may_have_context = |sequence: &Sequence| has_spare_contexts || !sequence.is_rotating(batch_count);
        for sequence in &mut workload.sequences {
            match &sequence.drafts.context {
                Some(context)
                    if sequence.has_slot && participants.contains(context.node) && may_have_context(sequence) =>
                {
                    free_counts[context.node] -= 1
                }
                _ => self.release_context(sequence.generation.id, &mut sequence.drafts),
            }
        }
        if self.needs_hidden_states {
            self.request_prompt_states(workload, &mut free_counts, batch, segments);
        }
        let decode_count = batch.draft_prices.len();
        if decode_count == 0 {
            return;
        }
        let pass_ns = self.pass_ns.unwrap_or(0.0);
        let (mut forecasts, mut lookup_token_ids) = (Vec::new(), Vec::new());
        for (entry, &prices) in batch.entries.iter().zip(&batch.draft_prices) {
            let Sequence { token_ids, drafts, .. } = &workload.sequences[entry.sequence_index];
            let continuation = find_lookup_continuation(&drafts.lookup, token_ids, &entry.drafts);
            let frequency = 1.0 - continuation.map_or(0.0, |draft| draft.probability.into());
            let rates = drafts.model.predict_rates(&self.calibration);
            forecasts.push(DraftForecast::new(prices, rates, pass_ns / decode_count as f64, frequency));
            lookup_token_ids.push(continuation.map(|draft| draft.token_id));
        }
        let is_probe = self.step_count % PROBE_INTERVAL < PROBE_STEP_COUNT;
        let max_draft_count = choose_draft_count(&mut forecasts, pass_ns).max(is_probe.into());
        self.step_count += 1;

        let step_share_ns = costs.predict_ns(&batch.load) / decode_count as f64;
        for (index, (entry, segment)) in batch.entries.iter().zip(segments).enumerate().take(decode_count) {
            let sequence = &mut workload.sequences[entry.sequence_index];
            if sequence.has_tentative_tokens() {
                continue;
            }
            let remaining_count = sequence.count_remaining_tokens(workload.limits.context_length);
            let window_token_count = self.choose_window_token_count(step_share_ns, remaining_count);
            let is_generating =
                sequence.last_token_ns.is_some() && sequence.generation.list_pending_forced_tokens().is_empty();
            let needs_context = max_draft_count > 0 && is_generating && may_have_context(sequence);
            let (token_ids, drafts, mut context) = (&sequence.token_ids, &mut sequence.drafts, None);
            if drafts.context.is_none() && needs_context {
                let Some(node) = allocate_context(&mut free_counts) else { continue };
                drafts.context = Some(DraftContext { node, appended_count: 0 });
                context = Some(token_ids[token_ids.len().saturating_sub(window_token_count)..].to_vec());
            }
            let Some(DraftContext { node, .. }) = drafts.context else { continue };
            let may_copy = token_ids.len() >= MIN_COPYING_LENGTH && drafts.new_token_count < MIN_NEW_TOKEN_COUNT;
            // The step of a prompt may yield its first token, which must not wait for a draft model's prefill.
            let can_prefill = !batch.load.has_prefill && !may_copy;
            segment.draft_request = Some(DraftRequest {
                node,
                id: sequence.generation.id,
                context,
                prompt_row_count: 0,
                window_token_count,
                max_prefill_ns: if can_prefill { MAX_PREFILL_NS } else { 0 },
                max_draft_count,
                min_probability: forecasts[index].min_probability as f32,
                acceptance_rates: drafts.model.get_acceptance_rates(&self.calibration),
                lookup_token_id: lookup_token_ids[index],
            });
        }
    }

    /// Samples the last rows of each prompt that ends in `batch`, so that their hidden states start its draft context.
    fn request_prompt_states(
        &self,
        workload: &mut Workload,
        free_counts: &mut [usize],
        batch: &mut Batch,
        segments: &mut [PlannedSegment],
    ) {
        let sampled_row_limit = workload.get_sampled_row_limit();
        for (entry, segment) in batch.entries.iter().zip(segments).filter(|(_, segment)| !segment.sampling.is_empty()) {
            let Sequence { generation, token_ids, drafts, .. } = &mut workload.sequences[entry.sequence_index];
            let free_row_count = sampled_row_limit.saturating_sub(batch.load.sampled_row_count);
            let prompt_row_count = MAX_PROMPT_STATE_COUNT.min(entry.row_count - 1).min(free_row_count);
            if prompt_row_count == 0
                || drafts.context.is_some()
                || drafts.has_failed_prompt_state
                || !generation.list_pending_forced_tokens().is_empty()
            {
                continue;
            }
            let Some(node) = allocate_context(free_counts) else { return };
            drafts.context = Some(DraftContext { node, appended_count: 0 });
            batch.load.sampled_row_count += prompt_row_count;
            let row = RowSampling::new(0, SamplingParameters { temperature: 0.0, ..SamplingParameters::default() });
            segment.sampling.splice(..0, std::iter::repeat_n(row, prompt_row_count));
            let context_end = token_ids.len() - prompt_row_count;
            segment.draft_request = Some(DraftRequest {
                node,
                id: generation.id,
                context: Some(token_ids[context_end.saturating_sub(MIN_WINDOW_TOKEN_COUNT)..context_end].to_vec()),
                prompt_row_count,
                window_token_count: MIN_WINDOW_TOKEN_COUNT,
                // The first token must not wait for a pass.
                max_prefill_ns: 0,
                max_draft_count: 0,
                min_probability: 1.0,
                acceptance_rates: drafts.model.get_acceptance_rates(&self.calibration),
                lookup_token_id: None,
            });
        }
    }
}

/// Returns the node with the most `free_counts`, and takes one. The last node wins a tie, since the leader has other work.
fn allocate_context(free_counts: &mut [usize]) -> Option<NodeId> {
    let node = (0..free_counts.len()).filter(|&node| free_counts[node] > 0).max_by_key(|&node| free_counts[node])?;
    free_counts[node] -= 1;
    Some(node)
}

/// Returns the token that `lookup` expects after `verified_drafts`, if its draft after that token is very likely.
/// The probability is that of the whole chain.
fn find_lookup_continuation(lookup: &PromptLookup, token_ids: &[u32], verified_drafts: &[u32]) -> Option<Draft> {
    let drafts = lookup.list_drafts(token_ids);
    let (leading, [next, following, ..]) = drafts.split_at_checked(verified_drafts.len())? else { return None };
    let is_verified = leading.iter().map(|draft| &draft.token_id).eq(verified_drafts);
    let probability = leading.iter().chain([next]).map(|draft| draft.probability).product();
    (is_verified && following.probability >= MIN_LOOKUP_ONLY_PROBABILITY).then_some(Draft { probability, ..*next })
}
