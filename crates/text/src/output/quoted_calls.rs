//! Finds the calls that are only text of a value in a malformed call.

use super::arguments::GLM_TAGS;
use super::call_sections::DSML_PARAMETER_START;
use super::literal::QuoteTracker;
use super::tool_call::{CallBlock, ToolCallFormat};

/// Longer text between a start marker and a key tag is prose.
const MAX_NAME_BYTE_COUNT: usize = 64;

fn ends_inside_string(text: &str) -> bool {
    QuoteTracker::default().ends_inside_string(text)
}

/// Follows the content after a start marker that `can_start_call` has rejected. It may be a GLM call whose name has spaces.
#[derive(Clone, Default)]
pub(super) struct RejectedCall {
    /// `None` once the text is certain to be prose.
    body: Option<String>,
}

impl RejectedCall {
    pub(super) fn new(format: ToolCallFormat) -> Self {
        Self { body: (format == ToolCallFormat::Glm).then(String::new) }
    }

    pub(super) fn append_content(&mut self, text: &str) {
        let Some(body) = &mut self.body else { return };
        body.push_str(text);
        let (name, arguments) = body.split_at(body.find('<').unwrap_or(body.len()));
        let may_be_call = name.len() <= MAX_NAME_BYTE_COUNT
            && !name.trim().contains('\n')
            && (arguments.starts_with(GLM_TAGS.key_start) || GLM_TAGS.key_start.starts_with(arguments));
        if !may_be_call {
            self.body = None;
        }
    }

    /// Returns whether the call has an argument and no end marker.
    pub(super) fn is_open(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.contains(GLM_TAGS.key_start) && !body.contains(GLM_TAGS.call_end))
    }
}

impl ToolCallFormat {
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
            None if self == Self::Dsml => DSML_PARAMETER_START,
            None => "{",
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
            match call_start.map(|start| (ends_inside_string(&gap[start..]), start)) {
                Some((true, start)) if !ends_inside_string(&text[start..]) => return true,
                // The call lacks only its end marker.
                Some((false, _)) if gap.trim_end().ends_with(['}', ']']) => return false,
                _ => {}
            }
        }
        let bodies = start_markers.iter().flat_map(|marker| gap.split(marker).skip(1));
        bodies.filter(|body| body.contains(value_start)).count() > end_offsets().count()
    }
}
