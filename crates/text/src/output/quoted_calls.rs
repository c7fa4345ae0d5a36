//! Finds the calls that are only text of a value in a malformed call.

use super::arguments::{GLM_TAGS, QWEN_CODER_TAGS};
use super::literal::QuoteTracker;
use super::tool_call::{CallBlock, FUNCTION_END, FUNCTION_START, ToolCallFormat};

/// Longer text between a start marker and the first value is prose.
const MAX_NAME_BYTE_COUNT: usize = 64;
/// What opens the arguments in any format that a model may slip into.
const VALUE_STARTS: [&str; 5] = ["{", "(", GLM_TAGS.key_start, GLM_TAGS.value_start, QWEN_CODER_TAGS.key_start];
const MAX_OPENING_BYTE_COUNT: usize = MAX_NAME_BYTE_COUNT + 16;

fn ends_inside_string(text: &str) -> bool {
    QuoteTracker::default().ends_inside_string(text)
}

/// Returns `body` from its first value on, if only a name or a code fence precedes that. `body` follows a start marker.
fn find_arguments(body: &str) -> Option<&str> {
    let opening = &body[..body.floor_char_boundary(MAX_OPENING_BYTE_COUNT)];
    let (name, arguments) = body.split_at(VALUE_STARTS.iter().filter_map(|start| opening.find(start)).min()?);
    let name_lines = name.trim().lines().filter(|line| !line.starts_with("```"));
    // Only a tag shows that words with spaces are a name.
    let is_name = |line: &str| arguments.starts_with('<') && !line.starts_with('<') || !line.contains(' ');
    (name.len() <= MAX_NAME_BYTE_COUNT && name_lines.clone().count() <= 1 && name_lines.clone().all(is_name))
        .then_some(arguments)
}

/// Follows the content for a call that the parser does not read: one whose opening `can_start_call` has rejected, or a
/// Qwen3-Coder function without its start marker.
#[derive(Clone)]
pub(super) struct RejectedCall {
    format: ToolCallFormat,
    /// The text after the start marker, or `None` in prose.
    body: Option<String>,
    /// The end of the content, which may be the start of `FUNCTION_START`.
    tail: String,
}

impl RejectedCall {
    pub(super) fn new(format: ToolCallFormat) -> Self {
        Self { format, body: None, tail: String::new() }
    }

    /// The following content is the text after a start marker.
    pub(super) fn start_body(&mut self) {
        self.body = Some(String::new());
    }

    /// Returns whether `text` starts a function without a start marker.
    pub(super) fn append_content(&mut self, text: &str) -> bool {
        let mut starts_function = false;
        self.body.iter_mut().for_each(|body| body.push_str(text));
        self.body.take_if(|body| body.len() > MAX_OPENING_BYTE_COUNT && find_arguments(body).is_none());
        if self.format == ToolCallFormat::QwenCoder {
            self.tail.push_str(text);
            if let Some(offset) = self.tail.find(FUNCTION_START).filter(|_| !self.is_open()) {
                (self.body, starts_function) = (Some(self.tail[offset..].to_owned()), true);
            }
            self.tail.drain(..self.tail.ceil_char_boundary(self.tail.len().saturating_sub(FUNCTION_START.len() - 1)));
        }
        starts_function
    }

    fn is_open(&self) -> bool {
        self.body.as_ref().is_some_and(|body| self.format.ends_inside_arguments(body))
    }

    /// Takes a start marker, and returns whether it is inside the arguments of such a call.
    pub(super) fn end_content(&mut self) -> bool {
        std::mem::replace(self, Self::new(self.format)).is_open()
    }
}

impl ToolCallFormat {
    /// Returns whether `body`, the text after a start marker, ends inside arguments of any syntax.
    fn ends_inside_arguments(self, body: &str) -> bool {
        let Some(arguments) = find_arguments(body) else { return false };
        let has_ended = self.get_call_end_marker().is_some_and(|marker| arguments.contains(marker));
        let mut quotes = QuoteTracker::default();
        match arguments.as_bytes()[0] {
            b'<' => !has_ended && !arguments.contains(FUNCTION_END),
            b'(' => quotes.ends_inside_string(arguments) && arguments.contains('='),
            _ => quotes.ends_inside_string(arguments) || !has_ended && quotes.has_open_object(),
        }
    }

    /// Returns the index of the first of `blocks` that starts inside a malformed call of `text`. The end of that call is
    /// unknown, so no later text is a call either.
    pub(super) fn find_quoted_block(self, text: &str, blocks: &[CallBlock]) -> Option<usize> {
        let mut gap_start = 0;
        blocks.iter().position(|CallBlock { range, calls }| {
            let gap_start = std::mem::replace(&mut gap_start, range.end);
            // A block without a marker follows a complete object.
            !calls.is_empty()
                && text[range.start..].starts_with('<')
                && self.has_open_call(&text[gap_start..], range.start - gap_start)
        })
    }

    /// Returns whether the first `gap_length` bytes of `text`, which have no valid call, end inside a call with a value.
    fn has_open_call(self, text: &str, gap_length: usize) -> bool {
        let gap = &text[..gap_length];
        let call_markers = self.get_call_markers();
        let start_markers = call_markers.as_ref().map_or(self.get_start_markers(), |markers| &markers[..1]);
        let end_offsets = || self.get_call_end_marker().into_iter().flat_map(|marker| gap.match_indices(marker));
        let value_start = match self.get_argument_tags() {
            Some(tags) => tags.key_start,
            None => self.get_dsml_tags().map_or("{", |tags| tags.parameter_start),
        };
        if value_start == "{" {
            // An end marker in a string ends no call, unless the strings are unbalanced and so prove nothing.
            let (mut call_start, mut quotes) = (gap.find('{'), QuoteTracker::default());
            for (offset, _) in end_offsets() {
                if call_start.is_some_and(|start| start < offset && !quotes.ends_inside_string(&gap[start..offset])) {
                    (call_start, quotes) =
                        (gap[offset..].find('{').map(|start| offset + start), QuoteTracker::default());
                }
            }
            let mut quotes = QuoteTracker::default();
            match call_start.map(|start| (quotes.ends_inside_string(&gap[start..]), start)) {
                Some((true, start)) if !ends_inside_string(&text[start..]) => return true,
                // The call lacks only its end marker, or prose shows its form.
                Some((false, _)) if !quotes.has_open_object() => return false,
                _ => {}
            }
        } else if start_markers
            .iter()
            .filter_map(|marker| gap.rsplit_once(marker))
            .any(|(_, body)| self.ends_inside_arguments(body))
        {
            return true;
        }
        let bodies = start_markers.iter().flat_map(|marker| gap.split(marker).skip(1));
        bodies.filter(|body| body.contains(value_start)).count() > end_offsets().count()
    }
}
