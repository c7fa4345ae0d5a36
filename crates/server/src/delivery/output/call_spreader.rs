//! Gives each tool call of a chat stream its own chunk, because LlamaIndex reads only the first call of a chunk.
//!
//! One token can complete several calls, such as the end of a turn inside reasoning. A token has exactly one chunk, so the
//! surplus calls move to preceding tokens, which wait here. Every stream passes all tokens from index 0, so the
//! assignment is the same on every node and in every resume.

use std::collections::VecDeque;

use super::OutputToken;

#[derive(Default)]
pub struct CallSpreader {
    tokens: VecDeque<OutputToken>,
    /// The number of last `tokens` that may still get a call.
    held_count: usize,
}

impl CallSpreader {
    /// `call_bytes` is the spelling of `token` if the decoder is inside a tool call after it.
    pub fn push_token(&mut self, mut token: OutputToken, call_bytes: Option<&[u8]>) {
        let calls = &mut token.delta.tool_calls;
        let moved_count = calls.len().saturating_sub(1).min(self.held_count);
        let first_index = self.tokens.len() - moved_count;
        for (held_token, mut call) in self.tokens.range_mut(first_index..).zip(calls.drain(..moved_count)) {
            call.text_offset = held_token.delta.text.len();
            held_token.delta.tool_calls.push(call);
        }
        self.held_count = match call_bytes.filter(|_| calls.is_empty()) {
            // In every format, a call ends with one of these two characters.
            Some(bytes) => self.held_count + usize::from(bytes.contains(&b'}') || bytes.contains(&b'>')),
            None => 0,
        };
        self.tokens.push_back(token);
    }

    /// Returns the next token whose calls are final.
    pub fn pop_token(&mut self) -> Option<OutputToken> {
        if self.tokens.len() > self.held_count { self.tokens.pop_front() } else { None }
    }

    pub fn get_held_count(&self) -> usize {
        self.held_count
    }

    /// A stream must call this only if the request can get no further token, or a resume could assign a call to a delivered one.
    pub fn release_tokens(&mut self) {
        self.held_count = 0;
    }
}
