//! A request as the engine sees it, its limits and its events.

use std::sync::Arc;

use caldera_sampling::{Constraint, MAX_TENTATIVE_TOKEN_COUNT, SamplingContext, SamplingParameters, TokenLogprobs};
use caldera_vision::Attachment;
use serde::{Deserialize, Serialize};

use crate::protocol::{GenerationId, OwnerId, RequestTag};

/// Generations share cached KV only if their scopes are equal. It is a hash of the owner, and of whatever else the request
/// separates its prefixes by.
pub type CacheScope = [u8; 32];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ServiceClass {
    #[default]
    Interactive,
    /// Gets what interactive requests leave, and a minimum share.
    Batch,
}

impl ServiceClass {
    pub(crate) const ALL: [Self; 2] = [Self::Interactive, Self::Batch];

    /// Returns the relative share of prefill time of an owner's requests in this class.
    pub(crate) fn get_weight(self) -> f64 {
        match self {
            Self::Interactive => 1.0,
            Self::Batch => 1.0 / 16.0,
        }
    }
}

/// The requests that share one fair share.
pub(crate) type Account = (OwnerId, ServiceClass);

/// When a request may run. It never changes a token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchedulingPolicy {
    pub class: ServiceClass,
    /// The request waits while this many of its owner's run.
    pub max_running_count: Option<u32>,
    /// The request is refused while this many of its owner's wait in its class.
    pub max_waiting_count: Option<u32>,
}

/// One request, as far as the engine is concerned.
#[derive(Clone, Default)]
pub struct Generation {
    pub id: GenerationId,
    pub request_tag: RequestTag,
    pub owner: OwnerId,
    pub policy: SchedulingPolicy,
    pub cache_scope: CacheScope,
    pub prompt: Arc<[u32]>,
    /// Ordered and disjoint, and before the last token of the prompt.
    pub attachments: Arc<[Attachment]>,
    /// Tokens of earlier epochs. The first event has the index `generated.len()`.
    pub generated: Vec<u32>,
    pub sampling: SamplingParameters,
    /// A ceiling that includes `generated` and reserves no memory. `None` runs to a stop token or to the context length.
    pub max_token_count: Option<u32>,
    /// A stop token is reported as the last token. Empty for `ignore_eos`.
    pub stop_token_ids: Vec<u32>,
    /// Restricts the tokens that may be sampled.
    pub constraint: Option<Constraint>,
}

impl Generation {
    pub(crate) fn get_account(&self) -> Account {
        (self.owner, self.policy.class)
    }

    /// Returns why the last token of `generated` ends the generation, or `None` if it continues.
    pub fn get_finish_reason(&self, context_length: usize) -> Option<FinishReason> {
        let is_sampled = self.generated.len() > self.sampling.forced_token_ids.len();
        if is_sampled && self.generated.last().is_some_and(|token_id| self.stop_token_ids.contains(token_id)) {
            return Some(FinishReason::Stop);
        }
        (self.prompt.len() + self.generated.len() >= self.get_length_limit(context_length))
            .then_some(FinishReason::Length)
    }

    pub fn get_sampling_context(&self) -> SamplingContext<'_> {
        let Self { prompt, generated, sampling, stop_token_ids, constraint, .. } = self;
        SamplingContext { parameters: sampling, prompt, generated, stop_token_ids, constraint: constraint.as_ref() }
    }

    pub(crate) fn list_pending_forced_tokens(&self) -> &[u32] {
        self.sampling.forced_token_ids.get(self.generated.len()..).unwrap_or_default()
    }

    /// Returns the largest possible number of prompt and generated tokens.
    pub(crate) fn get_length_limit(&self, context_length: usize) -> usize {
        self.max_token_count.map_or(context_length, |count| context_length.min(self.prompt.len() + count as usize))
    }

    /// Also counts tentative tokens. They may exceed `max_token_count`, so that it only truncates the output.
    pub(crate) fn get_kv_length_limit(&self, context_length: usize) -> usize {
        let tentative_count = if self.constraint.is_some() { MAX_TENTATIVE_TOKEN_COUNT } else { 0 };
        context_length.min(self.get_length_limit(context_length) + tentative_count)
    }

    pub(crate) fn count_free_positions(&self, context_length: usize) -> usize {
        context_length - self.prompt.len() - self.generated.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinishReason {
    /// A token of `stop_token_ids`.
    Stop,
    /// `max_token_count` or the context length.
    Length,
}

/// Why a generation cannot start or continue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Retryable.
    #[error(
        "the queue is full: {queue_limit} requests are waiting, which `queue_limit` or the key's `--max-waiting` allows"
    )]
    QueueFull { queue_limit: usize },
    #[error(
        "the prompt has {prompt_token_count} tokens, and the context length of {context_length} includes the output"
    )]
    ContextLengthExceeded { prompt_token_count: usize, context_length: usize },
    #[error("the request needs KV memory for {token_count} tokens, and the group has it for {kv_token_capacity}")]
    KvCapacityExceeded { token_count: usize, kv_token_capacity: usize },
    #[error("the prompt is empty")]
    EmptyPrompt,
    #[error("a token ID is not below the vocabulary size of {vocabulary_size}")]
    InvalidTokenId { vocabulary_size: usize },
    #[error("the output limit leaves no token to generate")]
    AlreadyFinished,
    #[error("the model produced a non-finite or out-of-range value for this request")]
    NonFiniteValue,
    #[error("the output is not valid under its schema, or the schema is too complex to enforce after this output")]
    ConstraintFailed,
}

/// Long prompts wait for prefill, and other requests for a decode slot. Later requests of other owners may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuePosition {
    /// 1 for the next request.
    pub position: u32,
    /// Until its next token.
    pub estimated_wait_ms: u64,
}

/// No event follows `Failed` or a `Token` with a finish reason. Events may still follow `SchedulerHandle::cancel`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum GenerationEvent {
    /// Sent when the generation leaves the queue, so before its first token, and about once a second during prefill.
    /// The counts cover the prompt only.
    Progress {
        id: GenerationId,
        /// What other requests have cached.
        cached_token_count: u32,
        /// What the cache supplied, but an earlier start of the same request may have computed.
        restored_token_count: u32,
        processed_token_count: u32,
    },
    /// Sent about once a second while the generation waits for others.
    Queued {
        id: GenerationId,
        position: QueuePosition,
    },
    Token {
        id: GenerationId,
        index: u32,
        token_id: u32,
        logprobs: Option<TokenLogprobs>,
        finish: Option<FinishReason>,
    },
    Failed {
        id: GenerationId,
        cause: Refusal,
    },
    /// A generation of `restore_with_permit` has left the queue. The next step waits for `permit_start`.
    PermitRequest {
        id: GenerationId,
    },
    /// The first event of an epoch: the requests that contain a cached page that has survived. An earlier epoch may have
    /// ended during a purge, so the coordinator passes those of deleted requests to `purge_requests`.
    CacheRecovered {
        request_tags: Vec<RequestTag>,
    },
}

/// What the group of one epoch can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupLimits {
    pub context_length: usize,
    pub vocabulary_size: usize,
    /// The minimum over all ranks.
    pub kv_token_capacity: usize,
    pub queue_limit: usize,
}

impl GroupLimits {
    /// Returns an error if `generation` cannot get its next token in this group.
    pub fn validate_generation(&self, generation: &Generation) -> Result<(), Refusal> {
        let Self { context_length, vocabulary_size, .. } = *self;
        let Generation { prompt, generated, sampling, .. } = generation;
        let biased_token_ids = sampling.logit_bias.iter().map(|(token_id, _)| token_id);
        // `min_token_count` turns the stop tokens into a bias.
        let suppressed_token_ids = generation.stop_token_ids.iter().filter(|_| sampling.min_token_count > 0);
        let sampling_token_ids = biased_token_ids.chain(suppressed_token_ids).chain(&sampling.forced_token_ids);
        if prompt.is_empty() {
            Err(Refusal::EmptyPrompt)
        } else if prompt.len() >= context_length {
            Err(Refusal::ContextLengthExceeded { prompt_token_count: prompt.len(), context_length })
        } else if prompt.iter().chain(generated).chain(sampling_token_ids).any(|&id| id as usize >= vocabulary_size) {
            Err(Refusal::InvalidTokenId { vocabulary_size })
        } else if generation.get_finish_reason(context_length).is_some() {
            Err(Refusal::AlreadyFinished)
        } else {
            self.check_kv_capacity(prompt.len() + generated.len())
        }
    }

    /// Returns an error unless the KV memory holds another token after `length` tokens.
    pub fn check_kv_capacity(&self, length: usize) -> Result<(), Refusal> {
        let (token_count, kv_token_capacity) = (length + 1, self.kv_token_capacity);
        if token_count > kv_token_capacity {
            Err(Refusal::KvCapacityExceeded { token_count, kv_token_capacity })
        } else {
            Ok(())
        }
    }
}
