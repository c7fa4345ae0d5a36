//! The masks at the end tag of an unquoted string, which ends the string only before a key tag or the call's end.
//!
//! If the schema forbids one of those two terminators, its start is still valid text, as `</` is in `</b>`. Masking only
//! its last byte would leave the rest in the string. Its tokens are therefore tentative. If the model completes the
//! forbidden terminator, `FORCED_END` replaces them.

use caldera_text::{ArgumentTags, GLM_TAGS, QWEN_CODER_TAGS};
use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::recognizer::ValueRecognizer;
use crate::vocabulary::MaskFactory;

/// Whitespace after an end tag, which only a terminator may follow. A mask depends only on the tokens, so the start of the
/// allowed terminator could not serve as the substitute: the model could continue it as text.
pub const FORCED_END: u8 = 0x0c;

/// Returns false if `token` can be no part of an end tag or of a terminator.
pub fn may_overlap_tag(token: &[u8]) -> bool {
    let tags = [GLM_TAGS, QWEN_CODER_TAGS].map(|tags| [tags.value_end, tags.key_start, tags.call_end]);
    token.iter().any(|byte| [b'<', b'>', b'=', FORCED_END].contains(byte))
        || tags.as_flattened().iter().any(|tag| contains_bytes(tag.as_bytes(), token))
}

/// Returns whether `token` has a whole end tag before another tag, so that it can be tentative anywhere in a string.
pub fn spans_end_tag(token: &[u8]) -> bool {
    let Some(length) = token.iter().rposition(|&byte| byte == b'<') else { return false };
    [GLM_TAGS, QWEN_CODER_TAGS].iter().any(|tags| contains_bytes(&token[..length], tags.value_end.as_bytes()))
}

pub fn contains_bytes(text: &[u8], part: &[u8]) -> bool {
    !part.is_empty() && text.windows(part.len()).any(|window| window == part)
}

/// The end of a reply, from the start of an end tag that no complete terminator or other text follows yet.
pub struct TagSuffix {
    tags: ArgumentTags,
    /// Empty if the reply has no such end.
    bytes: Vec<u8>,
}

impl TagSuffix {
    pub fn new(tags: ArgumentTags, trie: &TokTrie, generated: &[u32]) -> Self {
        let max_length = tags.value_end.len() + 1 + tags.key_start.len().max(tags.call_end.len());
        let (mut suffix, mut follows_whitespace) = (Self { tags, bytes: Vec::new() }, false);
        let reversed_bytes = generated.iter().rev().flat_map(|&token_id| trie.token(token_id).iter().rev().copied());
        // One byte stands for each run of whitespace.
        let is_kept = |byte: &u8| {
            !(std::mem::replace(&mut follows_whitespace, byte.is_ascii_whitespace()) && byte.is_ascii_whitespace())
        };
        let mut bytes = Vec::from_iter(reversed_bytes.filter(is_kept).take(max_length));
        bytes.reverse();
        let is_open = |text: &&[u8]| {
            tags.value_end.as_bytes().starts_with(text) || suffix.list_completions(text).next().is_some()
        };
        suffix.bytes = (0..bytes.len()).map(|start| &bytes[start..]).find(is_open).unwrap_or_default().into();
        suffix
    }

    /// Returns what follows the end tag with which `text` starts, and its whitespace.
    fn strip_end_tag<'t>(&self, text: &'t [u8]) -> Option<&'t [u8]> {
        text.strip_prefix(self.tags.value_end.as_bytes()).map(<[u8]>::trim_ascii_start)
    }

    /// Returns the missing bytes of each terminator that can complete `text`, which must start with the end tag.
    fn list_completions(&self, text: &[u8]) -> impl Iterator<Item = &'static [u8]> {
        let start = self.strip_end_tag(text);
        let completions = self.tags.get_terminators().map(|tag| tag.as_bytes().strip_prefix(start?));
        completions.into_iter().flatten().filter(|completion| !completion.is_empty())
    }

    /// Returns whether the reply, with `token` appended, ends with the start of a terminator that the grammar forbids.
    pub fn is_tentative(&self, recognizer: &mut ValueRecognizer, token: &[u8]) -> bool {
        if self.bytes.len() + token.len() <= self.tags.value_end.len() {
            return false;
        }
        let text = [&self.bytes, token].concat();
        let completions = Vec::from_iter((0..text.len()).flat_map(|start| self.list_completions(&text[start..])));
        completions.iter().any(|completion| !completion.starts_with(b"<"))
            && recognizer.is_in_free_text(token)
            && !completions.iter().all(|completion| recognizer.accepts_bytes(&[token, completion].concat()))
    }

    /// Removes the tentative tokens from both sets. At the end tag of a string, it also replaces `substitutes`.
    pub fn restrict_tokens(
        &self,
        factory: &MaskFactory,
        recognizer: &mut ValueRecognizer,
        allowed: &mut SimpleVob,
        substitutes: &mut Option<SimpleVob>,
    ) {
        if self.bytes.is_empty() && !factory.has_token_spanning_end_tag {
            return;
        }
        let tentative = factory.select_tag_tokens(allowed, |token| self.is_tentative(recognizer, token));
        substitutes.iter_mut().chain([&mut *allowed]).for_each(|tokens| tokens.sub(&tentative));
        // A tentative token such as `></` may also complete the end tag.
        let is_at_end_tag = self.strip_end_tag(&self.bytes).is_some() || !tentative.is_zero();
        if is_at_end_tag && recognizer.is_in_free_text(&[]) {
            *substitutes = Some(self.select_substitutes(factory, allowed));
        }
    }

    /// Returns the tokens of `allowed` that continue the end tag or a started terminator, or that end the string.
    fn select_substitutes(&self, factory: &MaskFactory, allowed: &SimpleVob) -> SimpleVob {
        let overlaps_tag = |text: &[u8], tag: &str| text.iter().zip(tag.bytes()).all(|(&left, right)| left == right);
        let is_in_terminator = self.strip_end_tag(&self.bytes).is_some_and(|start| !start.is_empty());
        factory.select_tag_tokens(allowed, |token| {
            let text = [&self.bytes, token.strip_prefix(&[TokTrie::SPECIAL_TOKEN_MARKER]).unwrap_or(token)].concat();
            match self.strip_end_tag(&text) {
                Some([]) => true,
                Some(start) => (self.tags.get_terminators().iter())
                    .any(|tag| overlaps_tag(start, tag) && (is_in_terminator || start.len() >= tag.len())),
                None => overlaps_tag(&text, self.tags.value_end),
            }
        })
    }
}
