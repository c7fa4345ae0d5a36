//! A scripted engine behind the real scheduler interface. A token is a hash of the prompt's first token and its index.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use caldera_engine::{
    FinishReason, Generation, GenerationEvent, GenerationId, GroupLimits, SamplingParameters, SchedulerCommand,
    SchedulerPort, TokenLogprobs,
};
use caldera_grammar::GrammarCompiler;
use caldera_sampling::{LogitsProcessor, SamplingContext};
use caldera_text::TextModel;

use crate::api::{NewRequest, Owner, RequestId, RequestMetadata, Token};
use crate::options::{RequestOptions, ServiceSettings, StopDetector, WINDOW_TOKEN_COUNT};
use crate::record::Fingerprint;

pub const OWNER: Owner = Owner([1; 32]);
pub const LIMITS: GroupLimits =
    GroupLimits { context_length: 1 << 20, vocabulary_size: 1 << 20, kv_token_capacity: 1 << 20, queue_limit: 16 };

/// No scripted request has a constraint.
static GRAMMARS: LazyLock<Arc<GrammarCompiler>> =
    LazyLock::new(|| GrammarCompiler::new(Arc::new(TextModel::from_plain_vocabulary(&[], None))));

/// As `output_options_json`, it stops a request at the second of two consecutive multiples of 3.
pub const STOP_OPTIONS: &str = "stop";

pub fn create_request(tag: u32, max_token_count: u32) -> NewRequest {
    NewRequest {
        owner: OWNER,
        idempotency: None,
        prompt: vec![tag],
        attachments: Vec::new(),
        sampling: SamplingParameters::default(),
        max_token_count: Some(max_token_count),
        stop_token_ids: Vec::new(),
        output_options_json: String::new(),
        is_background: false,
        cache_partition: None,
        presentation: Vec::new(),
        policy: Default::default(),
        metadata: RequestMetadata::default(),
        constraint_json: None,
        max_retention_s: None,
    }
}

pub fn compute_token(prompt: &[u32], index: u32) -> Token {
    let id = (prompt[0] ^ index << 16).wrapping_mul(0x9e37_79b9) >> 22;
    Token { id, logprobs: Some(TokenLogprobs { logprob: -(id as f32), top_logprobs: vec![(id, -1.0)] }), finish: None }
}

pub fn compute_reference(request: &NewRequest) -> Vec<Token> {
    let mut tokens: Vec<_> =
        (0..request.max_token_count.unwrap()).map(|index| compute_token(&request.prompt, index)).collect();
    tokens.last_mut().unwrap().finish = Some(FinishReason::Length);
    let stop_index = tokens.windows(2).position(|pair| pair.iter().all(|token| token.id % 3 == 0));
    if let Some(index) = stop_index.filter(|_| request.output_options_json == STOP_OPTIONS) {
        tokens.truncate(index + 2);
        tokens[index + 1].finish = Some(FinishReason::Stop);
    }
    tokens
}

pub const V1_TOKENIZER_FINGERPRINT: [u8; 32] = [0xA1; 32];

pub fn create_settings(options: RequestOptions, fingerprint: Fingerprint) -> ServiceSettings {
    let create_stop_detector = Arc::new(|options: &str| {
        let mut run_length = 0;
        let detector: StopDetector = Box::new(move |token_id, _| {
            run_length = if token_id % 3 == 0 { run_length + 1 } else { 0 };
            run_length >= 2
        });
        (options == STOP_OPTIONS).then_some(detector)
    });
    ServiceSettings {
        options,
        fingerprint,
        v1_tokenizer_fingerprint: V1_TOKENIZER_FINGERPRINT,
        template_variants: Default::default(),
        create_stop_detector,
        grammars: Arc::clone(&GRAMMARS),
        window_token_count: WINDOW_TOKEN_COUNT,
    }
}

/// Returns how many of the first 8 token IDs the constraint of `generation` allows at index 0, or 0 without one.
/// It is added to every token ID, so that other masks give other tokens.
fn count_allowed_tokens(generation: &Generation) -> u32 {
    let Some(constraint) = &generation.constraint else { return 0 };
    let context = SamplingContext {
        parameters: &generation.sampling,
        prompt: &[],
        generated: &[],
        stop_token_ids: &[],
        constraint: Some(constraint),
    };
    let mask = LogitsProcessor::default().plan_row(context, &[]).wait_for_token_sets(None).unwrap().allowed.unwrap();
    (0..8).filter(|&token_id| mask.contains_token(token_id)).count() as u32
}

pub const PAGE_TOKEN_COUNT: u32 = 64;

/// The leading pages of every longer prompt, which each start loads before its prefill.
#[derive(Clone, Copy, Default)]
pub struct ScriptedDisk {
    pub page_count: u32,
    /// For each page.
    pub load_step_count: u32,
}

impl ScriptedDisk {
    fn count_loaded_tokens(&self, step_count: u32) -> u32 {
        PAGE_TOKEN_COUNT * self.page_count.min(step_count / self.load_step_count.max(1))
    }

    pub fn count_processed_tokens(&self, step_count: u32) -> u32 {
        self.count_loaded_tokens(step_count) + step_count.saturating_sub(self.page_count * self.load_step_count)
    }
}

pub struct ScriptedEngine {
    pub port: SchedulerPort,
    /// Each with its number of steps.
    pub generations: Vec<(Generation, u32)>,
    /// Those that started with a permit. They report each chunk of 8 steps, and the others each second.
    permit_ids: BTreeSet<GenerationId>,
    /// Each with whether it needs a permit.
    queue: VecDeque<(Generation, bool)>,
    unpermitted_ids: Vec<GenerationId>,
    pub max_running_count: usize,
    pub kv_token_capacity: usize,
    pub disk: ScriptedDisk,
    /// The prompt's first token of each started generation.
    pub started_tags: Vec<u32>,
    /// The requests that have cached pages. The first step reports them.
    pub cached_ids: BTreeSet<RequestId>,
    has_reported_cache: bool,
    /// An injected fault: it is added to every token ID.
    pub token_offset: u32,
}

impl ScriptedEngine {
    pub fn new(port: SchedulerPort) -> Self {
        Self {
            port,
            generations: Vec::new(),
            permit_ids: BTreeSet::new(),
            queue: VecDeque::new(),
            unpermitted_ids: Vec::new(),
            max_running_count: usize::MAX,
            kv_token_capacity: LIMITS.kv_token_capacity,
            disk: ScriptedDisk::default(),
            started_tags: Vec::new(),
            cached_ids: BTreeSet::new(),
            has_reported_cache: false,
            token_offset: 0,
        }
    }

    /// Prefill takes one step per prompt token, and starts again after the pages of `disk` in each epoch.
    pub fn run_step(&mut self) -> Vec<GenerationEvent> {
        let mut events = Vec::new();
        if !std::mem::replace(&mut self.has_reported_cache, true) {
            let request_tags = self.cached_ids.iter().map(|id| id.0).collect();
            events.push(GenerationEvent::CacheRecovered { request_tags });
        }
        for command in self.port.commands.try_iter() {
            match command {
                SchedulerCommand::Start(generation) => self.queue.push_back((generation, false)),
                SchedulerCommand::StartWithPermit(generation) => self.queue.push_back((generation, true)),
                SchedulerCommand::PermitStart(id) => self.unpermitted_ids.retain(|&other| other != id),
                SchedulerCommand::Cancel(id) => {
                    self.unpermitted_ids.retain(|&other| other != id);
                    self.queue.retain(|(generation, ..)| generation.id != id);
                    self.port.waiting_set.remove_generation(id);
                    self.generations.retain(|(generation, _)| generation.id != id);
                }
                SchedulerCommand::Prefill(_) => {}
                SchedulerCommand::PurgeRequests(tags) => self.cached_ids.retain(|id| !tags.contains(&id.0)),
            }
        }
        while self.generations.len() < self.max_running_count
            && let Some((generation, needs_permit)) = self.queue.pop_front()
        {
            assert_eq!(LIMITS.validate_generation(&generation), Ok(()));
            let limits = GroupLimits { kv_token_capacity: self.kv_token_capacity, ..LIMITS };
            if let Err(cause) = limits.validate_generation(&generation) {
                events.push(GenerationEvent::Failed { id: generation.id, cause });
                continue;
            }
            if needs_permit {
                events.push(GenerationEvent::PermitRequest { id: generation.id });
                self.unpermitted_ids.push(generation.id);
                self.permit_ids.insert(generation.id);
            }
            self.port.waiting_set.remove_generation(generation.id);
            self.cached_ids.insert(RequestId(generation.request_tag));
            self.started_tags.push(generation.prompt[0]);
            self.generations.push((generation, 0));
        }
        if !self.unpermitted_ids.is_empty() {
            return events;
        }
        self.generations.retain_mut(|(generation, step_count)| {
            let (id, index) = (generation.id, generation.generated.len() as u32);
            *step_count += 1;
            let (prompt_length, previous_step_count) = (generation.prompt.len() as u32, *step_count - 1);
            let is_on_disk = prompt_length > self.disk.page_count * PAGE_TOKEN_COUNT;
            let disk = if is_on_disk { self.disk } else { ScriptedDisk::default() };
            let loaded_count = disk.count_loaded_tokens(previous_step_count);
            let report_step_count = if self.permit_ids.contains(&id) { 8 } else { 40 };
            if *step_count % report_step_count == 1 || loaded_count > disk.count_loaded_tokens(previous_step_count - 1)
            {
                let processed_token_count = disk.count_processed_tokens(previous_step_count).min(prompt_length);
                let cached_token_count = index + loaded_count;
                events.push(GenerationEvent::Progress {
                    id,
                    cached_token_count,
                    restored_token_count: 0,
                    processed_token_count,
                });
            }
            if disk.count_processed_tokens(*step_count) < prompt_length {
                return true;
            }
            let Token { id: token_id, logprobs, .. } = compute_token(&generation.prompt, index);
            let token_id = token_id + self.token_offset + count_allowed_tokens(generation);
            generation.generated.push(token_id);
            let finish = generation.get_finish_reason(LIMITS.context_length);
            events.push(GenerationEvent::Token { id, index, token_id, logprobs, finish });
            finish.is_none()
        });
        events
    }
}
