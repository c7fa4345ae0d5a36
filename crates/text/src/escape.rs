//! Keeps client text from spelling a control token while it passes through a chat template.
//!
//! Before rendering, `BREAK` is inserted into every control token's spelling in client text. The spellings that are
//! intact after rendering therefore come from the template. The tokenizer then removes the escapes.
//!
//! A template can also complete a fragment of a spelling, as by writing `<` and `>` around a key. A fragment at an edge
//! of a text is always escaped. A text that is all fragment, such as `name`, may be one that the template looks up, so
//! `ChatTemplate::break_fragments` decides about it.

use std::collections::HashSet;

use aho_corasick::{AhoCorasick, BuildError};

// Unicode noncharacters, which are reserved for a program's internal use. Client text may still contain them.
const BREAK: char = '\u{FDD0}';
const QUOTE: char = '\u{FDD1}';
const QUOTED_BREAK: char = '\u{FDD2}';
pub(crate) const KEY_MARKER: char = '\u{FDD3}';

pub(crate) fn is_escape_character(character: char) -> bool {
    matches!(character, BREAK | QUOTE | QUOTED_BREAK)
}

/// What one rendering escapes, besides the spellings and the fragments at the edges of a text.
#[derive(Clone, Default)]
pub(crate) struct EscapeRules<'a> {
    /// Whole texts to break.
    pub broken_fragments: HashSet<&'a str>,
    /// Whole texts to break after each word character, so that every part of them has a break.
    pub fully_broken_texts: HashSet<&'a str>,
    /// An object with one of these keys gets a copy of that member, with `KEY_MARKER` before the key.
    pub marked_keys: Vec<&'a str>,
    /// `Some` puts a break after every first character of a spelling, unless it is inside one of these tags.
    pub intact_tags: Option<&'a HashSet<String>>,
}

pub(crate) struct Escaper {
    /// The first characters of the spellings, except those of ordinary words.
    initial_characters: Vec<char>,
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
        let mut initial_characters: Vec<char> =
            spellings.iter().filter_map(|spelling| spelling.chars().next()).collect();
        initial_characters.dedup();
        initial_characters.retain(|&character| !is_word_character(character) && !character.is_whitespace());
        Ok(Self { initial_characters, matcher, sorted_spellings: spellings, sorted_suffixes })
    }

    pub(crate) fn get_initial_characters(&self) -> &[char] {
        &self.initial_characters
    }

    /// Returns the number of intact spellings in `text`.
    pub(crate) fn count_spellings(&self, text: &str) -> usize {
        self.matcher.find_overlapping_iter(text).count()
    }

    /// Breaks every spelling in `text`, except those in `exempt_spellings`, and every fragment at its edges.
    pub(crate) fn escape_text(&self, text: &str, exempt_spellings: &[&str], rules: &EscapeRules) -> String {
        let trimmed = text.trim_matches(is_python_whitespace);
        let is_fragment = self.starts_with_suffix(trimmed) || rules.broken_fragments.contains(trimmed);
        let mut starts: Vec<usize> = (self.matcher.find_overlapping_iter(text))
            .filter(|found| !exempt_spellings.contains(&&text[found.range()]))
            .map(|found| found.start())
            .chain(self.find_unfinished_spellings(text.trim_end_matches(is_python_whitespace)))
            .collect();
        if let Some(tags) = rules.intact_tags {
            let is_intact = |&(_, tag): &(usize, &str)| tags.contains(tag) || exempt_spellings.contains(&tag);
            let intact_offsets: HashSet<usize> =
                list_tags(text).filter(is_intact).flat_map(|(offset, tag)| offset..offset + tag.len()).collect();
            let offsets = text.match_indices(self.get_initial_characters()).map(|(offset, _)| offset);
            starts.extend(offsets.filter(|offset| !intact_offsets.contains(offset)));
        }
        if rules.fully_broken_texts.contains(trimmed) {
            starts.extend(text.match_indices(is_word_character).map(|(offset, _)| offset));
        }
        // The break of a word follows its first character, which keeps the order of sorted keys.
        let mut fragment_start = is_fragment.then(|| text.len() - text.trim_start_matches(is_python_whitespace).len());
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

    /// Returns the spellings that are intact in `text`.
    fn list_spellings(&self, text: &str) -> HashSet<&str> {
        self.matcher.find_overlapping_iter(text).map(|found| self.sorted_spellings[found.pattern()].as_str()).collect()
    }

    /// Returns those of `texts` that are inside a spelling that is intact in `rendered_text`.
    pub(crate) fn find_fragments<'a>(&self, mut texts: Vec<&'a str>, rendered_text: &str) -> Vec<&'a str> {
        let spellings = self.list_spellings(rendered_text);
        texts.retain(|text| {
            let text = text.to_ascii_lowercase();
            !text.is_empty() && self.is_infix(&text) && spellings.iter().any(|spelling| spelling.contains(&text))
        });
        texts
    }

    /// Returns those of `keys` that have, in order, all letters and digits of a spelling that is intact in
    /// `rendered_text`. A filter of the template may have reduced such a key to that spelling's word.
    pub(crate) fn find_reducible_keys<'a>(&self, keys: &'a HashSet<String>, rendered_text: &str) -> Vec<&'a str> {
        let spellings = self.list_spellings(rendered_text);
        let is_reducible = |key: &&str| {
            spellings.iter().any(|spelling| {
                let mut bytes = key.bytes().map(|byte| byte.to_ascii_lowercase());
                spelling.bytes().filter(u8::is_ascii_alphanumeric).all(|byte| bytes.any(|own| own == byte))
            })
        };
        keys.iter().map(String::as_str).filter(is_reducible).collect()
    }
}

/// Python's whitespace, which templates strip. It adds four separators to Unicode's.
pub(crate) fn is_python_whitespace(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\u{1c}'..='\u{1f}')
}

pub(crate) fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn is_word(text: &str) -> bool {
    !text.is_empty() && text.chars().all(is_word_character)
}

/// Returns the offset and the text of each innermost `<...>` and `[...]` in `text`.
pub(crate) fn list_tags(text: &str) -> impl Iterator<Item = (usize, &str)> {
    text.match_indices(['<', '[']).filter_map(|(start, _)| {
        let end = start + 1 + text[start + 1..].find(['<', '[', '>', ']'])?;
        Some((start, &text[start..=end])).filter(|(_, tag)| tag.ends_with(['>', ']']))
    })
}

/// Commands in a system message, which a template such as SmolLM3's applies and removes.
pub(crate) const TEMPLATE_SWITCHES: [&str; 3] = ["/think", "/no_think", "/system_override"];

/// Returns whether `character` is whitespace, or general, CJK or fullwidth punctuation.
fn is_url_delimiter(character: char) -> bool {
    let is_in_block = matches!(character, '\u{2010}'..='\u{205e}' | '\u{3000}'..='\u{303f}' | '\u{ff00}'..='\u{ff65}');
    character.is_whitespace() || (is_in_block && !character.is_alphanumeric())
}

/// Returns whether `text` ends with a domain name, an IPv4 address, `localhost` or a port, and with neither an e-mail
/// address nor a time.
fn ends_with_host(text: &str) -> bool {
    let has_suffix = |separator, is_allowed: fn(&u8) -> bool| {
        text.rsplit_once(separator).is_some_and(|(head, suffix): (&str, &str)| {
            head.ends_with(char::is_alphanumeric) && suffix.len() >= 2 && suffix.as_bytes().iter().all(is_allowed)
        })
    };
    let host = text.trim_start_matches(|character: char| character.is_ascii_punctuation());
    let is_email_address =
        host.trim_end_matches(|last: char| last.is_ascii_alphanumeric() || last == '.' || last == '-').ends_with('@');
    let is_time = host.rsplit_once(':').is_some_and(|(head, minutes)| {
        minutes.len() == 2 && minutes < "60" && head.ends_with(|last: char| last.is_ascii_digit())
    });
    (has_suffix('.', u8::is_ascii_alphabetic) && !is_email_address)
        || (has_suffix(':', u8::is_ascii_digit) && !is_time)
        || host == "localhost"
        || host.parse::<std::net::Ipv4Addr>().is_ok()
}

/// Returns the offset of the first `/` after a scheme or a host in `word`.
fn find_url_offset(word: &str) -> Option<usize> {
    let mut segment_start = 0;
    word.match_indices('/').map(|(offset, _)| offset).find(|&offset| {
        let segment = &word[std::mem::replace(&mut segment_start, offset + 1)..offset];
        ends_with_host(segment) || (segment.ends_with(':') && word[offset..].starts_with("//"))
    })
}

/// Returns whether `character` is Chinese or Japanese. Those scripts have no spaces that would end a URL.
fn is_cjk_character(character: char) -> bool {
    matches!(character, '\u{3040}'..='\u{9fff}')
}

/// Returns whether Chinese or Japanese text follows a top-level domain or a file extension in the last segment of `url`.
fn ends_with_prose(url: &str) -> bool {
    let segment = url.rsplit('/').next().unwrap_or(url);
    segment.rsplit_once('.').is_some_and(|(_, label)| {
        let suffix = label.trim_start_matches(|next: char| next.is_ascii_alphabetic());
        label.len() - suffix.len() >= 2 && suffix.starts_with(is_cjk_character)
    })
}

/// Returns whether `suffix`, which follows a switch, continues a word, a tag, a path or a file name.
fn is_continuation(suffix: &str) -> bool {
    match suffix.as_bytes() {
        [b'/', ..] => !TEMPLATE_SWITCHES.iter().any(|switch| suffix.starts_with(switch)),
        [b'.', next, ..] => next.is_ascii_lowercase(),
        _ => suffix.starts_with(|next| is_word_character(next) || next == '-' || next == '>'),
    }
}

/// Breaks each `switch`, such as `/think`, that is part of a URL, a longer word or a tag. A template would find it there too,
/// and delete it from the text. With `refuses_ambiguity`, returns `None` if a switch ends a URL whose previous path segment
/// has CJK text, which may be prose before a real switch.
pub(crate) fn break_embedded_switches(escaped: &str, switch: &str, refuses_ambiguity: bool) -> Option<String> {
    let mut output = String::with_capacity(escaped.len());
    for word in escaped.split_inclusive(is_url_delimiter) {
        let (url_offset, mut copied_length) = (find_url_offset(word).unwrap_or(word.len()), 0);
        for (offset, _) in word.match_indices(switch) {
            let is_in_url = offset >= url_offset && !ends_with_prose(&word[..offset]);
            let is_continued = is_continuation(&word[offset + switch.len()..]);
            let follows_cjk_text =
                word[..offset].rsplit('/').next().is_some_and(|text| text.contains(is_cjk_character));
            let follows_host =
                word[..offset].trim_end_matches(|last| last != '/').ends_with("//") || offset == url_offset;
            if refuses_ambiguity && is_in_url && !is_continued && follows_cjk_text && !follows_host {
                return None;
            }
            if is_in_url || is_continued {
                output.push_str(&word[copied_length..=offset]);
                output.push(BREAK);
                copied_length = offset + 1;
            }
        }
        output.push_str(&word[copied_length..]);
    }
    Some(output)
}

/// Breaks each `tag` in `escaped`, so that a template does not find it even if it is no token. It must start with `<`.
pub(crate) fn break_tag(escaped: &str, tag: &str) -> String {
    escaped.replace(tag, &format!("<{BREAK}{}", &tag[1..]))
}

pub(crate) fn remove_escapes(escaped: &str) -> String {
    let mut text = String::with_capacity(escaped.len());
    unescape_text(escaped, &mut text);
    text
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
