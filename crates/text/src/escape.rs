//! Keeps client text from spelling a control token while it passes through a chat template.
//!
//! Before rendering, `BREAK` is inserted into every control token's spelling in client text. The spellings that are
//! intact after rendering therefore come from the template. The tokenizer then removes the escapes.
//!
//! A template can also complete a fragment of a spelling, as by writing `<` and `>` around a key. A fragment at an edge
//! of a text is always escaped. A text that is all fragment, such as `name`, may be one that the template looks up, so
//! `ChatTemplate::render` decides about it.

use std::collections::HashSet;

use aho_corasick::{AhoCorasick, BuildError};

// Unicode noncharacters, which are reserved for a program's internal use. Client text may still contain them.
const BREAK: char = '\u{FDD0}';
const QUOTE: char = '\u{FDD1}';
const QUOTED_BREAK: char = '\u{FDD2}';

pub(crate) fn is_escape_character(character: char) -> bool {
    matches!(character, BREAK | QUOTE | QUOTED_BREAK)
}

pub(crate) struct Escaper {
    /// Ignores case, because a template may change it.
    matcher: AhoCorasick,
    /// In lower case, as are `sorted_suffixes`.
    sorted_spellings: Vec<String>,
    /// The proper suffixes of the spellings.
    sorted_suffixes: Vec<String>,
}

impl Escaper {
    /// Each spelling must have at least two characters.
    pub(crate) fn new(mut spellings: Vec<String>) -> Result<Self, BuildError> {
        spellings.iter_mut().for_each(|spelling| spelling.make_ascii_lowercase());
        spellings.sort();
        let matcher = AhoCorasick::builder().ascii_case_insensitive(true).build(&spellings)?;
        let mut sorted_suffixes: Vec<String> = (spellings.iter())
            .flat_map(|spelling| spelling.char_indices().skip(1).map(|(offset, _)| spelling[offset..].to_owned()))
            .collect();
        sorted_suffixes.sort();
        sorted_suffixes.dedup();
        Ok(Self { matcher, sorted_spellings: spellings, sorted_suffixes })
    }

    /// Breaks every spelling in `text`, except those in `exempt_spellings`, and every fragment at its edges. Also breaks
    /// `text` if it is one of `broken_fragments`.
    pub(crate) fn escape_text(
        &self,
        text: &str,
        exempt_spellings: &[&str],
        broken_fragments: &HashSet<&str>,
    ) -> String {
        let trimmed = text.trim();
        let is_fragment = self.starts_with_suffix(trimmed) || broken_fragments.contains(trimmed);
        let mut starts: Vec<usize> = (self.matcher.find_overlapping_iter(text))
            .filter(|found| !exempt_spellings.contains(&&text[found.range()]))
            .map(|found| found.start())
            .chain(self.find_unfinished_spellings(text.trim_end()))
            .collect();
        // The break of a word follows its first character, which keeps the order of sorted keys.
        let mut fragment_start = is_fragment.then(|| text.len() - text.trim_start().len());
        if is_word(trimmed) {
            starts.extend(fragment_start.take());
        }
        starts.sort_unstable();
        starts.dedup();
        let mut starts = starts.into_iter().peekable();
        let mut escaped = String::with_capacity(text.len());
        for (offset, character) in text.char_indices() {
            if fragment_start == Some(offset) {
                escaped.push(BREAK);
            }
            match character {
                BREAK => escaped.extend([QUOTE, QUOTED_BREAK]),
                QUOTE => escaped.extend([QUOTE, QUOTE]),
                _ => escaped.push(character),
            }
            if starts.next_if_eq(&offset).is_some() {
                escaped.push(BREAK);
            }
        }
        escaped
    }

    /// Returns the offsets of the suffixes of `text` that the next message could complete to a spelling.
    fn find_unfinished_spellings<'a>(&'a self, text: &'a str) -> impl Iterator<Item = usize> + 'a {
        let suffix_starts = text.char_indices().rev().take(self.matcher.max_pattern_len()).map(|(offset, _)| offset);
        suffix_starts.filter(move |&offset| {
            let suffix = text[offset..].to_ascii_lowercase();
            let next_index = self.sorted_spellings.partition_point(|spelling| *spelling <= suffix);
            self.sorted_spellings.get(next_index).is_some_and(|spelling| spelling.starts_with(&suffix))
        })
    }

    /// Returns whether `text` starts with the end of a spelling, other than the end of its last word.
    fn starts_with_suffix(&self, text: &str) -> bool {
        let head = text[..text.floor_char_boundary(self.matcher.max_pattern_len())].to_ascii_lowercase();
        let Some(word_length) = head.find(|character| !is_word_character(character)) else { return false };
        (word_length + 1..=head.len())
            .filter_map(|length| head.get(..length))
            .any(|prefix| self.sorted_suffixes.binary_search_by(|suffix| suffix.as_str().cmp(prefix)).is_ok())
    }

    fn is_infix(&self, lowercase_text: &str) -> bool {
        let index = self.sorted_suffixes.partition_point(|suffix| suffix.as_str() < lowercase_text);
        self.sorted_suffixes.get(index).is_some_and(|suffix| suffix.starts_with(lowercase_text))
    }

    /// Returns those of `texts` that are inside a spelling that is intact in `rendered_text`.
    pub(crate) fn find_fragments<'a>(&self, texts: Vec<&'a str>, rendered_text: &str) -> Vec<&'a str> {
        let pattern_ids: HashSet<_> =
            self.matcher.find_overlapping_iter(rendered_text).map(|found| found.pattern()).collect();
        let mut fragments = texts;
        fragments.retain(|text| {
            let text = text.to_ascii_lowercase();
            !text.is_empty()
                && self.is_infix(&text)
                && pattern_ids.iter().any(|&id| self.sorted_spellings[id].contains(&text))
        });
        fragments
    }
}

pub(crate) fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn is_word(text: &str) -> bool {
    !text.is_empty() && text.chars().all(is_word_character)
}

/// Appends `escaped` to `output` without the escapes.
pub(crate) fn unescape_text(escaped: &str, output: &mut String) {
    let mut characters = escaped.chars();
    while let Some(character) = characters.next() {
        match character {
            BREAK => {}
            QUOTE => output.extend(characters.next().map(|next| if next == QUOTED_BREAK { BREAK } else { next })),
            _ => output.push(character),
        }
    }
}
