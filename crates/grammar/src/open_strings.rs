//! Finds the restricted strings that a model has begun: those with a `pattern`, a `format` or an unmet `minLength`.
//! See journal/bugs/schema-changes-strings.md.
//!
//! The grammar gives their lexemes a name, which is the only property of a lexeme that changes no mask of llguidance.

use llguidance::earley::lexerspec::LexerSpec;
use llguidance::earley::regexvec::LexemeSet;
use llguidance::toktrie::{Recognizer, SimpleVob};

use crate::recognizer::ValueRecognizer;
use crate::vocabulary::MaskFactory;

pub const QUOTED_LEXEME_NAME: &str = "restricted_json";
/// That lexeme starts after a tag, and includes its end tag.
pub const UNQUOTED_LEXEME_NAME: &str = "restricted_text";

/// A restricted string whose end the reply has not reached.
#[derive(Clone, Copy, PartialEq)]
pub enum OpenString {
    Quoted,
    /// The last byte is a backslash that starts an escape.
    Escaped,
    Unquoted,
}

/// Returns false if `token` can neither start nor end a string.
pub fn may_delimit_string(token: &[u8]) -> bool {
    token.iter().any(|byte| b"\">".contains(byte))
}

/// The result of reading a token up to its first byte that the grammar forbids.
pub struct TokenScan {
    /// After the last allowed byte.
    pub string: Option<OpenString>,
    /// One of the allowed bytes is outside a restricted string, or ends it.
    leaves_string: bool,
}

/// What the tokens at one position do to restricted strings.
pub struct StringTokens {
    /// A masked one of these has its forbidden byte in a restricted string.
    pub invalid: SimpleVob,
    /// `Some` in a restricted string: the tokens that end it.
    pub closing: Option<SimpleVob>,
}

pub struct StringLexemes {
    quoted: LexemeSet,
    unquoted: LexemeSet,
}

impl StringLexemes {
    /// Returns `None` if the grammar has no restricted string.
    pub fn from_lexer(lexer: &LexerSpec) -> Option<Self> {
        // The description has the form `[INDEX] NAME EXPRESSION`.
        let [quoted, unquoted] = [QUOTED_LEXEME_NAME, UNQUOTED_LEXEME_NAME].map(|name| {
            lexer.lexeme_set(|lexeme| {
                lexeme.to_string(0, None).split(' ').nth(1).is_some_and(|word| word.starts_with(name))
            })
        });
        (!quoted.is_empty() || !unquoted.is_empty()).then_some(Self { quoted, unquoted })
    }

    /// `string` is the state before `token`. The recognizer keeps its state.
    pub fn scan_token(&self, recognizer: &mut ValueRecognizer, string: Option<OpenString>, token: &[u8]) -> TokenScan {
        let (mut scan, mut byte_count) = (TokenScan { string, leaves_string: false }, 0);
        recognizer.trie_started("scan_token");
        while let Some(&byte) = token.get(byte_count).filter(|&&byte| recognizer.try_push_byte(byte)) {
            let quoted_string = match (scan.string, byte) {
                (Some(OpenString::Quoted), b'"') => None,
                (Some(OpenString::Quoted), b'\\') => Some(OpenString::Escaped),
                (Some(OpenString::Quoted | OpenString::Escaped), _) | (_, b'"') => Some(OpenString::Quoted),
                _ => None,
            };
            scan.string = (quoted_string.filter(|_| recognizer.may_match_lexeme(&self.quoted)))
                .or_else(|| recognizer.may_match_lexeme(&self.unquoted).then_some(OpenString::Unquoted));
            scan.leaves_string |= scan.string.is_none();
            byte_count += 1;
        }
        recognizer.pop_bytes(byte_count);
        recognizer.trie_finished();
        scan
    }

    /// Returns `None` outside a restricted string, unless a masked token starts one.
    pub fn classify_tokens(
        &self,
        factory: &MaskFactory,
        recognizer: &mut ValueRecognizer,
        string: Option<OpenString>,
        allowed: &SimpleVob,
    ) -> Option<StringTokens> {
        let trie = factory.get_trie();
        let (mut invalid, mut closing) = (trie.alloc_token_set(), trie.alloc_token_set());
        if string.is_some() {
            invalid = allowed.negated();
        }
        for &token_id in &factory.string_delimiter_token_ids {
            let is_allowed = allowed.is_allowed(token_id);
            if string.is_some() || !is_allowed {
                let scan = self.scan_token(recognizer, string, trie.token(token_id));
                invalid.set(token_id as usize, !is_allowed && scan.string.is_some());
                closing.set(token_id as usize, scan.leaves_string);
            }
        }
        (string.is_some() || !invalid.is_zero()).then(|| StringTokens { invalid, closing: string.map(|_| closing) })
    }
}
