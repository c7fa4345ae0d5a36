//! Divides an echoed prompt among its tokens.
//!
//! Their bytes are not the prompt: a tokenizer may add a BOS token or spaces, strip whitespace, and normalize characters.

/// How far a token may be from the previous one, after text that the tokenizer has changed.
const MAX_SKIPPED_BYTE_COUNT: usize = 32;

#[derive(Default)]
pub struct EchoCursor {
    /// The bytes of the prompt that earlier tokens stand for.
    offset: usize,
    token_count: usize,
}

impl EchoCursor {
    /// Returns the characters of `prompt` that its next token completes. The last token gets all that remain.
    pub fn take_text<'a>(&mut self, prompt: &'a str, token_bytes: &[u8], prompt_token_count: usize) -> &'a str {
        self.token_count += 1;
        let (start, rest) = (prompt.floor_char_boundary(self.offset), &prompt.as_bytes()[self.offset..]);
        let candidates = [Some(token_bytes), token_bytes.strip_prefix(b" ")];
        let window = &rest[..rest.len().min(MAX_SKIPPED_BYTE_COUNT + token_bytes.len())];
        self.offset += match candidates.into_iter().flatten().find(|bytes| rest.starts_with(bytes)) {
            _ if self.token_count == prompt_token_count => rest.len(),
            Some(bytes) => bytes.len(),
            // A first token that the prompt lacks is the model's prefix.
            None if self.token_count == 1 => 0,
            None => memchr::memmem::find(window, token_bytes).map_or(0, |distance| distance + token_bytes.len()),
        };
        &prompt[start..prompt.floor_char_boundary(self.offset)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_that_differ_from_the_prompt_get_its_text() {
        for (prompt, tokens, expected) in [
            ("A<s>b c", &["<s>", " A", "<s>", " b", " c"][..], &["", "A", "<s>", "b", " c"][..]),
            ("a e\u{301} b c", &["a", " é", " b", " c"], &["a", "", " e\u{301} b", " c"]),
            ("e\u{301} b c", &["é", " b", " c"], &["", "e\u{301} b", " c"]),
        ] {
            let mut cursor = EchoCursor::default();
            let take_text = |token: &&str| cursor.take_text(prompt, token.as_bytes(), tokens.len());
            assert_eq!(Vec::from_iter(tokens.iter().map(take_text)), expected);
        }
    }
}
