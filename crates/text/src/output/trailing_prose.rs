//! Finds the end of a block of JSON calls that has no end marker, so that stop strings apply to the text after it.

use super::literal::QuoteTracker;
use super::tool_call::ToolCallFormat;

pub(super) enum BlockEnd<'a> {
    /// `length` includes the first character of the prose, which decides whether the last call is complete.
    Prose { length: usize },
    /// Only separators lie between the last object and `stop_string`, which starts at `length`.
    StopString { length: usize, stop_string: &'a str },
}

/// Scans each byte of a growing block once, apart from the separators after its last object.
#[derive(Clone, Default)]
pub(super) struct ProseFinder {
    quotes: QuoteTracker,
    scanned_length: usize,
    /// An outermost object ends at `scanned_length`.
    follows_object: bool,
}

fn is_separator(character: char) -> bool {
    "[],;".contains(character) || character.is_whitespace()
}

impl ProseFinder {
    /// `block` starts with the `block` of the previous call. Returns `None` while further calls can follow.
    pub(super) fn find_block_end<'a>(
        &mut self,
        format: ToolCallFormat,
        block: &str,
        stop_strings: &'a [String],
    ) -> Option<BlockEnd<'a>> {
        loop {
            let tail = &block[self.scanned_length..];
            if self.follows_object {
                let next = tail.trim_start_matches(is_separator);
                let first_character = next.chars().next()?;
                let mut markers = format.list_section_markers().chain(["{"]);
                match markers.find(|marker| next.starts_with(marker) || marker.starts_with(next)) {
                    Some(marker) if marker.len() > next.len() => return None,
                    Some(_) => self.follows_object = false,
                    None => {
                        let prose_start = block.len() - next.len();
                        let starts = (self.scanned_length..=prose_start).filter(|&start| block.is_char_boundary(start));
                        let candidates = starts
                            .flat_map(|start| stop_strings.iter().map(move |string| (start, string.as_str())))
                            .filter(|(start, string)| start + string.len() > prose_start);
                        let matches = candidates.clone().filter(|(start, string)| block[*start..].starts_with(string));
                        return match matches.min_by_key(|(start, string)| start + string.len()) {
                            Some((length, stop_string)) => Some(BlockEnd::StopString { length, stop_string }),
                            None if candidates.clone().any(|(start, string)| string.starts_with(&block[start..])) => {
                                None
                            }
                            None => Some(BlockEnd::Prose { length: prose_start + first_character.len_utf8() }),
                        };
                    }
                }
            }
            let object_count = self.quotes.object_count;
            let mut ends = tail.match_indices('}').map(|(offset, _)| self.scanned_length + offset + 1);
            let end = ends
                .find(|&end| !self.quotes.ends_inside_string(&block[..end]) && self.quotes.object_count > object_count);
            (self.scanned_length, self.follows_object) = (end.unwrap_or(block.len()), end.is_some());
            end?;
        }
    }
}
