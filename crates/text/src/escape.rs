//! Keeps client text from spelling a control token while it passes through a chat template.
//!
//! Before rendering, `BREAK` is inserted into every control token's spelling in client text. The spellings that are
//! intact after rendering therefore come from the template. The tokenizer then removes the escapes.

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
    sorted_spellings: Vec<String>,
}

impl Escaper {
    /// Each spelling must have at least two characters.
    pub(crate) fn new(mut spellings: Vec<String>) -> Result<Self, BuildError> {
        spellings.sort();
        let matcher = AhoCorasick::builder().ascii_case_insensitive(true).build(&spellings)?;
        Ok(Self { matcher, sorted_spellings: spellings })
    }

    /// Breaks every spelling in `text`, except those in `exempt_spellings`.
    pub(crate) fn escape_text(&self, text: &str, exempt_spellings: &[&str]) -> String {
        let mut starts: Vec<usize> = (self.matcher.find_overlapping_iter(text))
            .filter(|found| !exempt_spellings.contains(&&text[found.range()]))
            .map(|found| found.start())
            .chain(self.find_unfinished_spellings(text.trim_end()))
            .collect();
        starts.sort_unstable();
        starts.dedup();
        let mut starts = starts.into_iter().peekable();
        let mut escaped = String::with_capacity(text.len());
        for (offset, character) in text.char_indices() {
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
            let suffix = &text[offset..];
            let next_index = self.sorted_spellings.partition_point(|spelling| spelling.as_str() <= suffix);
            self.sorted_spellings.get(next_index).is_some_and(|spelling| spelling.starts_with(suffix))
        })
    }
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
