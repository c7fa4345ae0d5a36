//! Checks the bytes of tokens on their way to llguidance's parser: it decides about numbers, and finds the spellings that
//! must not replace a masked token.

use llguidance::earley::ParserRecognizer;
use llguidance::earley::regexvec::LexemeSet;
use llguidance::toktrie::{Recognizer, TokTrie};

use crate::numbers::{NumberRules, OpenNumber, TAG_START, is_number_byte, is_number_start};

/// Returns false if `ValueRecognizer` and the parser agree about the token, unless a rule has a `NumberSet::Text`.
pub fn needs_value_check(token: &[u8]) -> bool {
    token.first().is_some_and(|&byte| byte != TokTrie::SPECIAL_TOKEN_MARKER)
        && (token.iter().any(|byte| byte.is_ascii_digit() || [TAG_START, b'\\'].contains(byte))
            || token.ends_with(b"-")
            || token.iter().all(|&byte| is_number_byte(byte)))
}

/// Each level also accepts the spellings of the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpellingLevel {
    /// It may replace a masked token.
    Substitute,
    /// It changes the value unless the model chose it freely.
    Optional,
    /// See `OpenNumber::is_tentative`.
    Tentative,
    /// The grammar forbids it, and it starts, continues or ends a number. Any bytes may follow.
    Invalid,
}

/// The state at the start of a token, or after one of its bytes.
#[derive(Default)]
struct Frame {
    parser_byte_count: usize,
    number: Option<OpenNumber>,
    /// The token has added a digit to a number, other than to a fraction of zeros.
    has_digit: bool,
    is_invalid: bool,
}

pub struct ValueRecognizer<'a, 'p> {
    parser: &'a mut ParserRecognizer<'p>,
    rules: &'a NumberRules,
    frames: Vec<Frame>,
    /// What the parser has read since the start.
    parser_bytes: Vec<u8>,
    pub max_level: SpellingLevel,
    /// Whether a byte had that level, even if it was rejected.
    pub has_optional_byte: bool,
    pub has_tentative_byte: bool,
    pub has_invalid_byte: bool,
    /// The last byte of `read_byte` was one of a number, even if it was rejected.
    is_in_number: bool,
}

impl<'a, 'p> ValueRecognizer<'a, 'p> {
    pub fn new(parser: &'a mut ParserRecognizer<'p>, rules: &'a NumberRules, number: Option<OpenNumber>) -> Self {
        let (frames, parser_bytes) = (vec![Frame { number, ..Frame::default() }], Vec::new());
        Self {
            parser,
            rules,
            frames,
            parser_bytes,
            max_level: SpellingLevel::Tentative,
            has_optional_byte: false,
            has_tentative_byte: false,
            has_invalid_byte: false,
            is_in_number: false,
        }
    }

    /// Returns what the parser must read for `token` and the open number after it, or `None` if it is not allowed.
    pub fn translate_token(mut self, token: &[u8]) -> Option<(Vec<u8>, Option<OpenNumber>)> {
        self.trie_started("translate_token");
        let is_allowed = token.iter().all(|&byte| self.try_push_byte(byte));
        self.trie_finished();
        is_allowed.then(|| (self.parser_bytes, self.frames.pop().and_then(|frame| frame.number)))
    }

    /// Returns whether `bytes` may follow. The recognizer keeps its state.
    pub fn accepts_bytes(&mut self, bytes: &[u8]) -> bool {
        self.trie_started("accepts_bytes");
        let count = bytes.iter().take_while(|&&byte| self.try_push_byte(byte)).count();
        self.pop_bytes(count);
        self.trie_finished();
        count == bytes.len()
    }

    /// Returns whether a number may start after `prefix`. The recognizer keeps its state.
    pub fn allows_number_after(&mut self, prefix: &[u8]) -> bool {
        let is_number_open = prefix.is_empty() && self.frames[0].number.is_some();
        let starts_number = |&byte: &u8| self.accepts_bytes(&[prefix, &[byte]].concat()) && self.is_in_number;
        !is_number_open && b"-0123456789".iter().any(starts_number)
    }

    /// Returns whether any text may follow `token`. No other part of a grammar accepts two such control characters.
    pub fn is_in_free_text(&mut self, token: &[u8]) -> bool {
        self.accepts_bytes(&[token, &[TAG_START; 2]].concat())
    }

    /// Returns whether an unquoted string is at an end tag, where any text continues it but `<` ends it. Only the grammars
    /// of release 0.6.0 have that state.
    pub fn is_after_end_tag(&mut self) -> bool {
        self.trie_started("is_after_end_tag");
        let is_free_text = |recognizer: &mut Self| recognizer.probe_parser(&[TAG_START; 2], |_| true);
        let result = is_free_text(self) && self.probe_parser(b"<", |recognizer| !is_free_text(recognizer));
        self.trie_finished();
        result
    }

    /// Returns whether the parser's open lexeme can still become one of `lexemes`.
    pub fn may_match_lexeme(&self, lexemes: &LexemeSet) -> bool {
        self.parser.lexer().possible_lexemes(self.parser.lexer_state()).iter().any(|lexeme| lexemes.contains(lexeme))
    }

    /// Keeps the bytes before the first one that the parser rejects.
    fn push_parser_bytes(&mut self, bytes: &[u8]) -> bool {
        let count = bytes.iter().take_while(|&&byte| self.parser.try_push_byte(byte)).count();
        self.parser_bytes.extend(&bytes[..count]);
        count == bytes.len()
    }

    fn truncate_parser_bytes(&mut self, length: usize) {
        self.parser.pop_bytes(self.parser_bytes.len() - length);
        self.parser_bytes.truncate(length);
    }

    /// Returns whether the parser accepts `bytes` and `check` holds after them. The parser keeps its state.
    fn probe_parser(&mut self, bytes: &[u8], check: impl FnOnce(&mut Self) -> bool) -> bool {
        let length = self.parser_bytes.len();
        let result = self.push_parser_bytes(bytes) && check(self);
        self.truncate_parser_bytes(length);
        result
    }

    /// Appends the expected rules whose IDs start with the digits of `prefix`, which the parser has read in a query.
    fn collect_rule_ids(&mut self, prefix: usize, rule_ids: &mut Vec<usize>) {
        rule_ids.extend((prefix > 0 && self.parser.byte_allowed(b'!')).then_some(prefix));
        for rule_id in (prefix * 10).max(1)..=(prefix * 10 + 9).min(self.rules.get_rule_count()) {
            if self.parser.try_push_byte(b'0' + (rule_id % 10) as u8) {
                self.collect_rule_ids(rule_id, rule_ids);
                self.parser.pop_bytes(1);
            }
        }
    }

    /// Returns a number without text if the parser's last byte has started one.
    fn find_started_number(&mut self) -> Option<OpenNumber> {
        let mut rule_ids = Vec::new();
        let has_started = self.probe_parser(&[TAG_START], |recognizer| {
            // Free text accepts every query, but also this byte again.
            if !recognizer.parser.byte_allowed(TAG_START) && recognizer.push_parser_bytes(b"?") {
                recognizer.collect_rule_ids(0, &mut rule_ids);
            }
            !rule_ids.is_empty()
        });
        has_started.then(|| self.rules.start_number(&rule_ids))
    }

    /// Returns whether the parser's last byte, a backslash, can only start a `\u` escape.
    fn starts_unicode_escape(&mut self) -> bool {
        let push_digit =
            |recognizer: &mut Self| b"0123456789abcdef".chunks(1).any(|digit| recognizer.push_parser_bytes(digit));
        !br#""\/bfnrt"#.iter().any(|&byte| self.parser.byte_allowed(byte))
            && self.probe_parser(b"u", |recognizer| (0..4).all(|_| push_digit(recognizer)))
    }

    /// Returns `None` if `byte` is not allowed, and otherwise the open number after it.
    fn read_byte(&mut self, byte: u8) -> Option<Option<OpenNumber>> {
        let (rules, started_number) = (self.rules, &mut None);
        self.is_in_number = false;
        let number = match &self.frames[self.frames.len() - 1].number {
            Some(number) if is_number_byte(byte) => number,
            number => {
                let tag = number.as_ref().map_or(Some(String::new()), |number| rules.format_tag(number))?;
                let is_text = byte != TokTrie::SPECIAL_TOKEN_MARKER;
                (is_text && self.push_parser_bytes(tag.as_bytes()) && self.push_parser_bytes(&[byte])).then_some(())?;
                if byte == b'\\' && self.starts_unicode_escape() {
                    self.record_spelling(SpellingLevel::Optional)?;
                }
                match is_number_start(byte).then(|| self.find_started_number()).flatten() {
                    Some(number) => started_number.insert(number),
                    None => return Some(None),
                }
            }
        };
        self.is_in_number = true;
        let next_number = rules.append_byte(number, byte)?;
        if next_number.is_tentative {
            self.record_spelling(SpellingLevel::Tentative)?;
        } else if !rules.is_substitute_byte(number, byte) {
            self.record_spelling(SpellingLevel::Optional)?;
        }
        Some(Some(next_number))
    }

    /// Returns `None` if it is rejected.
    fn record_spelling(&mut self, level: SpellingLevel) -> Option<()> {
        self.has_optional_byte |= level == SpellingLevel::Optional;
        self.has_tentative_byte |= level == SpellingLevel::Tentative;
        self.has_invalid_byte |= level == SpellingLevel::Invalid;
        (level <= self.max_level).then_some(())
    }
}

impl Recognizer for ValueRecognizer<'_, '_> {
    fn try_push_byte(&mut self, byte: u8) -> bool {
        let Frame { parser_byte_count, has_digit, is_invalid, .. } = self.frames[self.frames.len() - 1];
        let Some(number) = (!is_invalid).then(|| self.read_byte(byte)).flatten() else {
            self.truncate_parser_bytes(parser_byte_count);
            let is_accepted = (is_invalid || has_digit || self.is_in_number)
                && self.record_spelling(SpellingLevel::Invalid).is_some();
            self.frames.extend(is_accepted.then(|| Frame { parser_byte_count, is_invalid: true, ..Frame::default() }));
            return is_accepted;
        };
        let has_digit =
            has_digit || byte.is_ascii_digit() && number.as_ref().is_some_and(|number| !number.has_zero_fraction());
        self.frames.push(Frame { parser_byte_count: self.parser_bytes.len(), number, has_digit, is_invalid });
        true
    }

    fn pop_bytes(&mut self, count: usize) {
        self.frames.truncate(self.frames.len() - count);
        self.truncate_parser_bytes(self.frames[self.frames.len() - 1].parser_byte_count);
    }

    fn collapse(&mut self) {}

    fn trie_started(&mut self, label: &str) {
        self.parser.trie_started(label);
    }

    fn trie_finished(&mut self) {
        self.parser.trie_finished();
    }
}
