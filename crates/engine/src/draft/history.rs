//! The last tokens of ended requests, in the leader's memory. Prompt lookup searches those of the same owner and cache
//! scope, which the timing of the prefix cache already reveals to each other.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use crate::api::{CacheScope, Generation};
use crate::protocol::{OwnerId, RequestTag};

/// Of one text, of the texts that one request searches, and of all texts.
const MAX_TEXT_TOKEN_COUNT: usize = 1 << 13;
const MAX_SEARCHED_TOKEN_COUNT: usize = 1 << 16;
const MAX_TOTAL_TOKEN_COUNT: usize = 1 << 22;
/// A shorter text counts as this long, which bounds the number of texts.
const MIN_COUNTED_TOKEN_COUNT: usize = 256;

/// It becomes invalid when its request is deleted.
pub type SharedText = Weak<Vec<u32>>;

struct Text {
    request_tag: RequestTag,
    scope: (OwnerId, CacheScope),
    input_hash: blake3::Hash,
    token_ids: Arc<Vec<u32>>,
}

/// Requests with equal hashes usually have equal replies.
fn compute_input_hash(Generation { prompt, sampling, .. }: &Generation) -> blake3::Hash {
    let seed = if sampling.temperature == 0.0 { 0 } else { sampling.seed };
    blake3::Hasher::new().update(bytemuck::cast_slice(prompt)).update(&seed.to_le_bytes()).finalize()
}

/// Returns the leading `texts` that have at most `max_token_count` tokens together.
fn take_texts<'a>(texts: impl Iterator<Item = &'a Text>, max_token_count: usize) -> impl Iterator<Item = &'a Text> {
    texts.scan(0, move |token_count, text| {
        *token_count += text.token_ids.len().max(MIN_COUNTED_TOKEN_COUNT);
        (*token_count <= max_token_count).then_some(text)
    })
}

#[derive(Default)]
pub struct TextHistory {
    /// The newest is first.
    texts: VecDeque<Text>,
}

impl TextHistory {
    /// `token_ids` are the tokens of the ended `generation` that the prefix cache did not supply.
    pub fn add_text(&mut self, generation: &Generation, token_ids: &[u32]) {
        self.texts.push_front(Text {
            request_tag: generation.request_tag,
            scope: (generation.owner, generation.cache_scope),
            input_hash: compute_input_hash(generation),
            token_ids: Arc::new(token_ids[token_ids.len().saturating_sub(MAX_TEXT_TOKEN_COUNT)..].to_vec()),
        });
        self.texts.truncate(take_texts(self.texts.iter(), MAX_TOTAL_TOKEN_COUNT).count());
    }

    /// Returns the texts that `generation` may search, newest first. Those of an identical request are left out, so that
    /// a repeated benchmark or probe measures the model and not a copy of its earlier reply.
    pub fn list_texts(&self, generation: &Generation) -> Vec<SharedText> {
        let (scope, input_hash) = ((generation.owner, generation.cache_scope), compute_input_hash(generation));
        let texts = self.texts.iter().filter(|text| text.scope == scope && text.input_hash != input_hash);
        take_texts(texts, MAX_SEARCHED_TOKEN_COUNT).map(|text| Arc::downgrade(&text.token_ids)).collect()
    }

    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.texts.retain(|text| !request_tags.contains(&text.request_tag));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searched_and_stored_tokens_are_bounded() {
        let (mut history, reader) =
            (TextHistory::default(), Generation { prompt: [1].into(), ..Generation::default() });
        (0..600).for_each(|token_id| history.add_text(&Generation::default(), &vec![token_id; 10_000]));
        let texts = history.list_texts(&reader);
        assert_eq!((texts.len(), texts[0].upgrade().unwrap()[0], history.texts.len()), (8, 599, 512));
    }
}
