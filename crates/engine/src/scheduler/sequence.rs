//! One generation in the scheduler. Its pages are in the block manager.

use caldera_sampling::{LogitsProcessor, Lookahead};

use super::drafts::SequenceDrafts;
use super::images::EncodedTiles;
use crate::api::{Generation, GenerationEvent, ServiceClass};
use crate::monitor::SessionStatistics;

/// A prompt with at most this many uncached tokens is computed in the decode steps. A longer one gets chunks.
pub const MAX_SHORT_PROMPT_TOKEN_COUNT: usize = 320;
const PROGRESS_INTERVAL_NS: u64 = 1_000_000_000;
/// The weight of each token in the moving averages.
const RATE_SMOOTHING: f64 = 0.04;

/// A sequence counts as rotating for this many batches, so that it does not keep losing and prefilling a draft context.
const ROTATION_MEMORY_BATCH_COUNT: u64 = 32;
/// A follow-up passes the new prompts of its account that arrived at most this much earlier.
const FOLLOW_UP_LEAD_NS: u64 = 30_000_000_000;

/// Lower values are served first, within bounds that keep the others from starving. Batch sequences are all `New`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// It arrived with generated tokens, as after a fault, and has had no token since.
    Interrupted,
    /// At least half of its prompt was cached.
    FollowUp,
    New,
}

/// A sequence waits until it has a page reservation, and then runs. A running one needs a slot to be in decode steps.
pub struct Sequence {
    pub generation: Generation,
    /// The prompt, then the generated tokens.
    pub token_ids: Vec<u32>,
    /// Leading tokens that have KV, which is always less than all. While it waits, those in cached whole pages.
    pub computed_count: usize,
    /// `Some` while it runs.
    pub start: Option<Start>,
    pub has_slot: bool,
    /// It only fills the cache, and has no client. Its last token is a placeholder that is never computed.
    pub is_prefill_only: bool,
    /// Its position in the queue: its arrival, or when its account last got a slot. Orders only increase.
    pub queue_order: u64,
    /// `Some` from the time that it was blocked until it starts, with the order at that time. See `BlockedQueue`.
    pub blocked_order: Option<u64>,
    /// The starts that have filled its owner's `max_running_count` while it was its account's oldest waiting sequence.
    pub overtake_count: usize,
    /// The value of `preemption_total` at its first preemption.
    pub first_preemption_index: Option<u64>,
    /// `Some` for a long prompt: the prefill service that its account had received when it arrived.
    pub initial_service: Option<f64>,
    /// It stays a long prompt until only `final_row_count` tokens are left.
    pub has_had_chunk: bool,
    /// The rows that chunks leave to the step of its first token.
    pub final_row_count: usize,
    /// See `Priority::Interrupted`.
    is_interrupted: bool,
    /// It is interrupted, and arrived while nothing decoded, as after an outage.
    pub is_resuming: bool,
    /// The time of the first plan after its arrival.
    pub arrival_ns: Option<u64>,
    /// `None` until `PrefillDebts` has decided about its prompt, and again after each token.
    pub is_expedited: Option<bool>,
    /// The `Workload::batch_count` of the last batch with its rows, and its rank in that batch's order of service.
    pub last_turn: (u64, usize),
    /// The last batch that it decoded in after it had been left out of one, or 0.
    last_rotation_number: u64,
    /// Prompt tokens that the prefix cache supplied.
    cached_token_count: usize,
    /// Those beyond this count are no cache hit, since an earlier start of its own request may have computed them.
    pub max_hit_count: usize,
    has_started: bool,
    /// No step is planned while such a sequence is running.
    pub needs_permit: bool,
    /// It started with a permit, so it may crash the group, and the leader saves each position that it reaches.
    reports_each_position: bool,
    pub logits_processor: LogitsProcessor,
    /// Its tokens follow `token_ids`. Like drafts, they have no valid KV between steps.
    pub lookahead: Lookahead,
    pub drafts: SequenceDrafts,
    pub encoded_tiles: EncodedTiles,
    /// When the last `Progress` event was sent, and the cached and computed token counts at that time.
    last_progress: Option<(u64, usize, usize)>,
    /// `None` until its first token after it started.
    pub last_token_ns: Option<u64>,
    mean_token_interval_ns: f64,
    pub mean_tokens_per_step: f64,
}

#[derive(Clone, Copy)]
pub struct Start {
    pub order: u64,
    /// Its `blocked_order` if it was blocked, and otherwise `order`.
    pub priority_order: u64,
    pub time_ns: u64,
}

impl Sequence {
    pub fn new(generation: Generation, queue_order: u64, needs_permit: bool) -> Self {
        Self {
            token_ids: [&generation.prompt[..], &generation.generated].concat(),
            drafts: SequenceDrafts::new(generation.sampling.temperature),
            is_interrupted: !generation.generated.is_empty(),
            generation,
            encoded_tiles: EncodedTiles::new(),
            computed_count: 0,
            start: None,
            has_slot: false,
            is_prefill_only: false,
            queue_order,
            blocked_order: None,
            overtake_count: 0,
            first_preemption_index: None,
            initial_service: None,
            has_had_chunk: false,
            final_row_count: 1,
            is_resuming: false,
            arrival_ns: None,
            is_expedited: None,
            last_turn: (0, 0),
            last_rotation_number: 0,
            cached_token_count: 0,
            max_hit_count: usize::MAX,
            has_started: false,
            needs_permit,
            reports_each_position: needs_permit,
            logits_processor: LogitsProcessor::default(),
            lookahead: Lookahead::default(),
            last_progress: None,
            last_token_ns: None,
            mean_token_interval_ns: 0.0,
            mean_tokens_per_step: 1.0,
        }
    }

    pub fn is_running(&self) -> bool {
        self.start.is_some()
    }

    pub fn is_batch(&self) -> bool {
        self.generation.policy.class == ServiceClass::Batch
    }

    pub fn get_priority(&self) -> Priority {
        let cached_count = if self.is_running() { self.cached_token_count } else { self.computed_count };
        if self.is_batch() {
            Priority::New
        } else if self.is_interrupted {
            Priority::Interrupted
        } else if 2 * cached_count >= self.generation.prompt.len() {
            Priority::FollowUp
        } else {
            Priority::New
        }
    }

    /// Among the sequences of an account that wait for a slot, the one with the lowest key gets the next.
    pub fn get_slot_key(&self) -> u64 {
        let arrival_ns = self.arrival_ns.unwrap_or(0);
        match self.get_priority() {
            Priority::Interrupted => 0,
            Priority::FollowUp => arrival_ns,
            Priority::New => arrival_ns + FOLLOW_UP_LEAD_NS,
        }
    }

    /// Returns whether it was left out of a recent batch. `batch_count` is that of the workload.
    pub fn is_rotating(&self, batch_count: u64) -> bool {
        self.last_rotation_number > 0 && batch_count < self.last_rotation_number + ROTATION_MEMORY_BATCH_COUNT
    }

    pub fn get_start_order(&self) -> Option<u64> {
        self.start.map(|start| start.order)
    }

    /// Returns the number of tokens without KV, which is 1 during decode.
    pub fn get_pending_count(&self) -> usize {
        self.token_ids.len() - self.computed_count
    }

    /// Returns the tokens after those that the prefix cache supplied.
    pub fn list_uncached_tokens(&self) -> &[u32] {
        &self.token_ids[self.cached_token_count..]
    }

    /// Returns the rows of a long prompt that chunks have still to compute.
    pub fn count_chunk_rows(&self) -> usize {
        self.get_pending_count().saturating_sub(self.final_row_count).max(self.count_pending_image_rows())
    }

    pub fn has_tentative_tokens(&self) -> bool {
        self.lookahead.get_token_count() > 0
    }

    pub fn is_long_prompt(&self) -> bool {
        let max_short_count = if self.has_had_chunk || self.is_prefill_only {
            self.final_row_count
        } else {
            MAX_SHORT_PROMPT_TOKEN_COUNT
        };
        !self.has_slot && (self.get_pending_count() > max_short_count || self.count_pending_image_rows() > 0)
    }

    pub fn needs_prefill_time(&self) -> bool {
        if self.is_running() { self.get_pending_count() > 1 } else { self.is_long_prompt() && !self.is_prefill_only }
    }

    /// Returns whether `request` computes all tokens of this spare prefill itself.
    pub fn is_superseded_by(&self, request: &Sequence) -> bool {
        self.generation.cache_scope == request.generation.cache_scope
            && request.token_ids.starts_with(&self.generation.prompt)
            && request.generation.attachments.starts_with(&self.generation.attachments)
    }

    pub fn count_remaining_tokens(&self, context_length: usize) -> usize {
        self.generation.get_length_limit(context_length) - self.token_ids.len()
    }

    pub fn needs_slot(&self) -> bool {
        !self.has_slot && !self.is_prefill_only && !self.is_long_prompt()
    }

    /// Returns whether this is its first start.
    pub fn record_start(&mut self, start: Start, matched_count: usize) -> bool {
        (self.start, self.blocked_order, self.computed_count) = (Some(start), None, matched_count);
        self.overtake_count = 0;
        if !self.has_started {
            self.cached_token_count = matched_count.min(self.generation.prompt.len());
        }
        !std::mem::replace(&mut self.has_started, true)
    }

    /// Records that the cache has supplied the tokens up to `computed_count` after the start.
    pub fn record_match(&mut self, computed_count: usize) {
        let prompt_length = self.generation.prompt.len();
        self.cached_token_count += computed_count.min(prompt_length) - self.computed_count.min(prompt_length);
        self.cached_token_count = self.cached_token_count.min(prompt_length - 1);
        self.computed_count = computed_count;
    }

    pub fn raise_max_hit_count(&mut self, token_count: usize) {
        if token_count > self.max_hit_count {
            (self.max_hit_count, self.last_progress) = (token_count, None);
        }
    }

    pub fn record_preemption(&mut self) {
        self.max_hit_count = self.max_hit_count.min(self.cached_token_count);
        (self.start, self.has_slot, self.has_had_chunk, self.is_expedited) = (None, false, false, None);
        (self.computed_count, self.last_token_ns, self.lookahead) = (0, None, Lookahead::default());
    }

    pub fn push_token(&mut self, token_id: u32) {
        (self.is_interrupted, self.is_resuming, self.is_expedited) = (false, false, None);
        self.token_ids.push(token_id);
        self.generation.generated.push(token_id);
    }

    /// Records that the step that ended at `now_ns` yielded `token_count` tokens, at least one. It was the last of
    /// `batch_count` since the previous one with this sequence.
    pub fn record_token_time(&mut self, token_count: usize, batch_count: u64, now_ns: u64) {
        self.mean_tokens_per_step += RATE_SMOOTHING * (token_count as f64 - self.mean_tokens_per_step);
        if let Some(last_token_ns) = self.last_token_ns.replace(now_ns) {
            if batch_count > 1 {
                self.last_rotation_number = self.last_turn.0;
            }
            // Drafts must not make up for a rotation, which would lengthen the steps of other accounts.
            self.drafts.history.record_step(token_count, (now_ns - last_token_ns) / batch_count);
            let smoothing = if self.mean_token_interval_ns == 0.0 { 1.0 } else { RATE_SMOOTHING * token_count as f64 };
            let interval_ns = (now_ns - last_token_ns) as f64 / token_count as f64;
            self.mean_token_interval_ns += smoothing.min(1.0) * (interval_ns - self.mean_token_interval_ns);
        }
    }

    /// Returns a `Progress` event if the cached token count changed or an interval has passed since the last one, and
    /// with `reports_each_position` after any advance.
    pub fn report_progress(&mut self, now_ns: u64) -> Option<GenerationEvent> {
        let is_due = self.last_progress.is_none_or(|(time_ns, cached_token_count, computed_count)| {
            cached_token_count != self.cached_token_count
                || self.reports_each_position && computed_count != self.computed_count
                || now_ns - time_ns >= PROGRESS_INTERVAL_NS
        });
        is_due.then(|| {
            self.last_progress = Some((now_ns, self.cached_token_count, self.computed_count));
            GenerationEvent::Progress {
                id: self.generation.id,
                cached_token_count: self.cached_token_count.min(self.max_hit_count) as u32,
                restored_token_count: self.cached_token_count.saturating_sub(self.max_hit_count) as u32,
                processed_token_count: self.computed_count.min(self.generation.prompt.len()) as u32,
            }
        })
    }

    /// Returns 0 until its second step with a token.
    pub fn get_mean_token_interval_ns(&self) -> f64 {
        self.mean_token_interval_ns
    }

    pub fn get_statistics(&self) -> SessionStatistics {
        let is_decoding = self.has_slot && self.mean_token_interval_ns > 0.0;
        SessionStatistics {
            id: self.generation.id,
            context_token_count: self.token_ids.len(),
            pending_token_count: self.get_pending_count() - 1,
            generated_token_count: self.generation.generated.len(),
            tokens_per_s: if is_decoding { 1e9 / self.mean_token_interval_ns } else { 0.0 },
        }
    }
}
