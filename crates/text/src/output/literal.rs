//! JSON as models write it: sometimes with Python's literals, or with line feeds inside a string.

use std::collections::HashSet;
use std::fmt::Write;
use std::str::Chars;

use serde::de::IgnoredAny;

const PUNCTUATION: &str = "{}[],:;";

/// Tracks the quotes and braces of a growing text, and scans each byte once.
#[derive(Clone, Default)]
pub(super) struct QuoteTracker {
    scanned_length: usize,
    open_quote: Option<u8>,
    /// The offset of `open_quote`.
    string_start: usize,
    is_escaped: bool,
    /// Of the braces outside strings.
    depth: usize,
    /// The outermost objects that have ended.
    pub object_count: usize,
}

impl QuoteTracker {
    /// `text` must start with the text of the previous call.
    pub(super) fn ends_inside_string(&mut self, text: &str) -> bool {
        self.find_open_string(text).is_some()
    }

    /// Returns whether the scanned text has an opening brace without its closing one.
    pub(super) fn has_open_object(&self) -> bool {
        self.depth > 0
    }

    /// Like `ends_inside_string`, and returns the offset of that string's opening quote.
    pub(super) fn find_open_string(&mut self, text: &str) -> Option<usize> {
        for (offset, &byte) in (self.scanned_length..).zip(&text.as_bytes()[self.scanned_length..]) {
            match (self.open_quote, byte) {
                _ if std::mem::take(&mut self.is_escaped) => {}
                (Some(_), b'\\') => self.is_escaped = true,
                (Some(quote), _) if byte == quote => self.open_quote = None,
                (None, b'"' | b'\'') => (self.open_quote, self.string_start) = (Some(byte), offset),
                (None, b'{') => self.depth += 1,
                (None, b'}') => {
                    self.object_count += usize::from(self.depth == 1);
                    self.depth = self.depth.saturating_sub(1);
                }
                _ => {}
            }
        }
        self.scanned_length = text.len();
        self.open_quote.map(|_| self.string_start)
    }
}

pub(super) const JSON_OPENING_DELIMITERS: [char; 3] = ['[', '{', '"'];

/// Returns the length of the JSON array, object or string with which `text` starts, or why that is not valid.
pub(super) fn measure_json(text: &str) -> Option<serde_json::Result<usize>> {
    text.trim_start().strip_prefix(JSON_OPENING_DELIMITERS)?;
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    Some(values.next()?.map(|_| values.byte_offset()))
}

/// Yields the offsets of the strings of `text`, with their quotes. An unfinished string is omitted.
fn list_strings(text: &str) -> impl Iterator<Item = std::ops::Range<usize>> {
    let mut bytes = text.bytes().enumerate();
    std::iter::from_fn(move || {
        let (start, quote) = bytes.find(|(_, byte)| b"\"'".contains(byte))?;
        let mut is_escaped = false;
        let (end, _) = bytes.find(|&(_, byte)| {
            let is_end = !is_escaped && byte == quote;
            is_escaped = !is_escaped && byte == b'\\';
            is_end
        })?;
        Some(start..end + 1)
    })
}

/// Returns whether a double-quoted string has `\x` or `\'`. Python reads those as escapes, but a model that writes JSON has
/// more likely not escaped a backslash.
pub(super) fn has_ambiguous_escape(text: &str) -> bool {
    let mut strings = list_strings(text).map(|range| &text[range]).filter(|string| string.starts_with('"'));
    strings.any(|string| string.split(r"\\").any(|part| part.contains(r"\x") || part.contains(r"\'")))
}

/// Returns whether an object of the valid `json` has a key twice. Parsers differ in which value they keep.
pub(super) fn has_repeated_key(json: &str) -> bool {
    let (mut keys_by_depth, mut offset) = (Vec::<HashSet<String>>::new(), 0);
    list_strings(json).any(|range| {
        for byte in json[std::mem::replace(&mut offset, range.end)..range.start].bytes() {
            match byte {
                b'{' => keys_by_depth.push(HashSet::new()),
                b'}' => drop(keys_by_depth.pop()),
                _ => {}
            }
        }
        let key = json[range.end..].trim_start().starts_with(':').then(|| serde_json::from_str(&json[range]).ok());
        keys_by_depth.last_mut().zip(key.flatten()).is_some_and(|(keys, key)| !keys.insert(key))
    })
}

/// Rewrites `text` as compact JSON, and copies each number unchanged. It validates only the strings, so the caller must
/// parse the result. `allows_python` accepts single quotes, `True`, `False` and `None`.
pub(super) fn normalize_literal(text: &str, allows_python: bool) -> Option<String> {
    let (mut json, mut rest) = (String::with_capacity(text.len()), text.trim());
    while let Some(first) = rest.chars().next() {
        let mut characters = rest[first.len_utf8()..].chars();
        if first == '"' || (first == '\'' && allows_python) {
            json.push_str(&normalize_string(&mut characters, first)?);
            rest = characters.as_str();
        } else if PUNCTUATION.contains(first) {
            json.push(first);
            rest = characters.as_str();
        } else {
            let word_length = rest.find(|next: char| next.is_whitespace() || PUNCTUATION.contains(next));
            let word;
            (word, rest) = rest.split_at(word_length.unwrap_or(rest.len()));
            // Adjacent words must not merge into one number.
            if json.ends_with(|last| !PUNCTUATION.contains(last)) {
                return None;
            }
            json.push_str(match word {
                "True" if allows_python => "true",
                "False" if allows_python => "false",
                "None" if allows_python => "null",
                _ => word,
            });
        }
        rest = rest.trim_start();
    }
    Some(json)
}

/// Consumes `characters` up to the closing `quote`, and returns the string as JSON.
fn normalize_string(characters: &mut Chars, quote: char) -> Option<String> {
    let mut json = String::from('"');
    loop {
        match characters.next()? {
            character if character == quote => break,
            '\\' => match characters.next()? {
                '\'' => json.push('\''),
                'x' => json.push_str("\\u00"),
                escaped => json.extend(['\\', escaped]),
            },
            character @ ('"' | '\0'..' ') => write!(json, "\\u{:04x}", u32::from(character)).ok()?,
            character => json.push(character),
        }
    }
    json.push('"');
    serde_json::to_string(&serde_json::from_str::<String>(&json).ok()?).ok()
}
