//! Separates the complete calls of a block from those that are malformed or cut, and from prose after a start marker.

use serde::de::IgnoredAny;

use super::call_sections::{DEEPSEEK_MARKERS, KIMI_MARKERS};
use super::literal::{QuoteTracker, normalize_literal};
use super::tool_call::{
    CallBlock, CallSyntax, FUNCTION_END, FUNCTION_START, MAX_INVALID_CALL_COUNT, ParsedCall, ToolCallFormat,
    parse_json_calls,
};

/// The length of text that decides whether a start marker opens a call. It bounds the work for each token.
const OPENING_BYTE_COUNT: usize = 256;

/// The markers, separators and whitespace before a call, as lengths from their start.
struct Markup {
    /// The part that closes the previous call.
    closing_length: usize,
    length: usize,
    /// Its last marker is an end marker, so no call can follow.
    is_closed: bool,
}

/// Why the text of a block ends where it does.
#[derive(Clone, Copy, PartialEq)]
enum BlockEnd {
    /// Further tokens will follow.
    Pending,
    /// The token limit.
    Cut,
    /// An end marker or the end of the turn.
    Final,
}

/// Takes each call from a growing block as soon as it is complete. Some clients read only one call from each token.
#[derive(Clone, Default)]
pub(super) struct CallSplitter {
    /// The length of the block up to the end of the last call that was taken.
    pub taken_length: usize,
    scanned_length: usize,
    quotes: QuoteTracker,
    taken_count: usize,
    /// Bounds the passes over one call. The end of the block finds any call that remains.
    failure_count: usize,
}

impl CallSplitter {
    pub(super) fn has_pending_call(&self) -> bool {
        self.quotes.object_count > self.taken_count
    }

    /// `block` includes its start marker, and starts with the `block` of the previous call.
    pub(super) fn take_calls(&mut self, format: ToolCallFormat, block: &str, syntax: CallSyntax) -> Vec<ParsedCall> {
        let scanned_length = std::mem::replace(&mut self.scanned_length, block.len());
        let may_be_complete = match format.get_call_markers() {
            _ if format.has_unquoted_values() => false,
            Some([_, end]) => {
                block[block.floor_char_boundary(scanned_length.saturating_sub(end.len() - 1))..].contains(end)
            }
            None => {
                self.quotes.ends_inside_string(block);
                self.has_pending_call()
            }
        };
        let mut calls = Vec::new();
        while may_be_complete && self.failure_count < MAX_INVALID_CALL_COUNT {
            let markup = format.measure_markup(&block[self.taken_length..]);
            let parsed = format.parse_first_call(
                &block[self.taken_length + markup.length..],
                syntax,
                !block.starts_with('{'),
                BlockEnd::Pending,
            );
            let Some((call, remainder)) = parsed.filter(|_| !markup.is_closed) else {
                // The opening of the next call decides about this one, and its length bounds these passes.
                let rest = &block[self.taken_length + markup.length..];
                let may_await_sibling = block.len() > scanned_length
                    && measure_object(rest).is_some_and(|length| rest.len() - length <= OPENING_BYTE_COUNT);
                self.failure_count += usize::from(!may_await_sibling);
                break;
            };
            (self.taken_length, self.failure_count) = (block.len() - remainder.len(), 0);
            self.taken_count += 1;
            calls.push(call);
        }
        calls
    }
}

impl ToolCallFormat {
    /// Returns whether a call can start with `body`, the text after a start marker. If not, no longer `body` can.
    pub(super) fn can_start_call(self, body: &str) -> bool {
        let opening = body[..body.floor_char_boundary(OPENING_BYTE_COUNT)].trim_start();
        let matches_tag = |tag: &str| opening.starts_with(tag) || tag.starts_with(opening);
        match (self, self.get_call_markers()) {
            (_, Some([start, _])) => matches_tag(start),
            (Self::QwenCoder, _) => matches_tag(FUNCTION_START),
            (Self::Glm, _) => {
                let name = opening.split('<').next().unwrap_or_default();
                !opening.starts_with('<') && !name.trim_end().contains(char::is_whitespace)
            }
            _ => matches_tag("{") || matches_tag("["),
        }
    }

    /// Returns the start and the end of each call, for a format that has sections.
    pub(super) fn get_call_markers(self) -> Option<[&'static str; 2]> {
        match self {
            Self::Kimi => Some([KIMI_MARKERS.start, KIMI_MARKERS.end]),
            Self::DeepSeek => Some([DEEPSEEK_MARKERS.start, DEEPSEEK_MARKERS.end]),
            _ => self.get_dsml_tags().map(|tags| [tags.invoke_start, tags.invoke_end]),
        }
    }

    /// Returns the marker that ends each call, rather than a section of calls.
    pub fn get_call_end_marker(self) -> Option<&'static str> {
        self.get_call_markers().map(|[_, end]| end).or(self.get_end_marker())
    }

    /// Returns the markers that end a call or a section of calls.
    pub(super) fn list_end_markers(self) -> impl Iterator<Item = &'static str> {
        self.get_call_end_marker().into_iter().chain(self.get_end_marker())
    }

    /// Returns the parts of `text` that are no content: each valid call, and without calls, markup and the call that the
    /// token limit cuts. `text` starts with a start marker or a bare call, and `is_cut` says that the limit ends it.
    /// Its first `taken_length` bytes are calls that were delivered.
    pub(super) fn recover_calls(
        self,
        text: &str,
        taken_length: usize,
        syntax: CallSyntax,
        is_cut: bool,
    ) -> Vec<CallBlock> {
        let create_markup_block = |range| CallBlock { range, calls: Vec::new() };
        let (full_length, has_marker) = (text.len(), !text.starts_with('{'));
        let text = if is_cut { self.strip_partial_marker(text) } else { text };
        if self.has_unquoted_values() {
            return match is_cut {
                true => Vec::from_iter((!self.may_have_prose(text)).then(|| create_markup_block(0..full_length))),
                false => self.find_tagged_calls(text, syntax),
            };
        }
        let mut blocks = Vec::from_iter((taken_length > 0).then(|| create_markup_block(0..taken_length)));
        let (mut offset, mut invalid_count) = (taken_length, 0);
        let end = if is_cut { BlockEnd::Cut } else { BlockEnd::Final };
        while invalid_count < MAX_INVALID_CALL_COUNT {
            let markup = self.measure_markup(&text[offset..]);
            let (call_start, follows_call) =
                (offset + markup.length, blocks.last().is_some_and(|block| block.range.end == offset));
            let rest = &text[call_start..];
            if !markup.is_closed
                && let Some((call, remainder)) = self.parse_first_call(rest, syntax, has_marker, end)
            {
                let call_end = text.len() - remainder.len();
                blocks.push(CallBlock { range: offset..call_end, calls: vec![call] });
                offset = call_end;
                continue;
            }
            if !has_marker && blocks.is_empty() {
                // The reply is JSON content.
                break;
            }
            if follows_call {
                blocks.push(create_markup_block(offset..offset + markup.closing_length));
                offset += markup.closing_length;
            }
            // What looks like a call inside the cut call is text of one of its values.
            if is_cut && !markup.is_closed && self.is_call_prefix(rest) {
                blocks.extend((!self.may_have_prose(rest)).then(|| create_markup_block(offset..full_length)));
                break;
            }
            let distance = match self.measure_rejected_call(rest, syntax).filter(|_| !markup.is_closed) {
                Some(length) => self.find_next_call_from(rest, length),
                None => self.find_next_call(rest, markup.is_closed),
            };
            let Some(distance) = distance else { break };
            (offset, invalid_count) = (call_start + distance, invalid_count + 1);
        }
        blocks
    }

    /// A grammar that does not enforce a tool's schema allows any text where its types suggest JSON. If those types
    /// leave a part of `text` outside the calls, the grammar's reading applies.
    fn find_tagged_calls(self, text: &str, syntax: CallSyntax) -> Vec<CallBlock> {
        let blocks = self.find_calls(text, syntax);
        let skip_block =
            |end, block: &CallBlock| text[end..block.range.start].trim().is_empty().then_some(block.range.end);
        match syntax.argument_table.is_some() && blocks.iter().try_fold(0, skip_block) != Some(text.len()) {
            true => self.find_calls(text, CallSyntax { infers_value_syntax: false, ..syntax }),
            false => blocks,
        }
    }

    pub(super) fn list_section_markers(self) -> impl Iterator<Item = &'static str> {
        self.get_start_markers().iter().copied().chain(self.get_end_marker())
    }

    fn strip_partial_marker(self, text: &str) -> &str {
        let mut markers = self.list_section_markers().chain(self.get_call_markers().into_iter().flatten());
        let tail = text.rfind('<').map_or("", |offset| &text[offset..]);
        match markers.any(|marker| marker != tail && marker.starts_with(tail)) {
            true => &text[..text.len() - tail.len()],
            false => text,
        }
    }

    fn measure_markup(self, text: &str) -> Markup {
        let separators: &[&str] = if self.get_call_markers().is_some() { &[] } else { &["[", "]", ",", ";"] };
        let (mut markup, mut has_opening) = (Markup { closing_length: 0, length: 0, is_closed: false }, false);
        loop {
            let rest = text[markup.length..].trim_start();
            markup.length = text.len() - rest.len();
            let mut pieces =
                self.list_section_markers().chain(separators.iter().copied().filter(|_| !markup.is_closed));
            let Some(piece) = pieces.find(|piece| rest.starts_with(piece)) else { return markup };
            markup.length += piece.len();
            markup.is_closed = Some(piece) == self.get_end_marker();
            has_opening |= piece == "[" || self.get_start_markers().contains(&piece);
            if !has_opening {
                markup.closing_length = markup.length;
            }
        }
    }

    /// Returns the call with which `text` starts, and the text after it.
    fn parse_first_call<'a>(
        self,
        text: &'a str,
        syntax: CallSyntax,
        has_marker: bool,
        end: BlockEnd,
    ) -> Option<(ParsedCall, &'a str)> {
        if self.get_call_markers().is_some() {
            return self.parse_section_call(text, syntax);
        }
        let (object, remainder) = text.split_at(measure_object(text)?);
        let call = parse_json_calls(object, has_marker, syntax)?
            .pop()
            .filter(|_| self.has_all_arguments(object, remainder, syntax, end))?;
        (has_marker || syntax.bare_call_names.is_none_or(|names| names.contains(&call.0))).then_some((call, remainder))
    }

    /// Returns whether `remainder`, the text after the call `object`, is certain not to hold arguments of that call, as it
    /// does if the model has closed the call too early.
    fn has_all_arguments(self, object: &str, remainder: &str, syntax: CallSyntax, end: BlockEnd) -> bool {
        // Without a marker, only an object with arguments is a call.
        let has_arguments = parse_json_calls(object, false, syntax).is_some();
        let is_prose = |text: &str| text.trim_start().starts_with(|first| !"{}[],:\"'".contains(first));
        if has_arguments && skip_separators(remainder).strip_prefix(']').is_some_and(is_prose) {
            return true;
        }
        let next = remainder.trim_start_matches(|next: char| "[],;".contains(next) || next.is_whitespace());
        if next.is_empty() {
            return end != BlockEnd::Pending;
        }
        starts_sibling_call(next, object, has_arguments, end)
            || self.list_section_markers().any(|marker| next.starts_with(marker))
            || measure_object(next).is_some_and(|length| parse_json_calls(&next[..length], true, syntax).is_some())
    }

    /// Returns whether further text could complete `text` to a call.
    fn is_call_prefix(self, text: &str) -> bool {
        let Some([start, end]) = self.get_call_markers().filter(|_| !text.is_empty()) else {
            return is_object_prefix(text);
        };
        let is_inside_arguments =
            || self.get_dsml_tags().is_none() && text.find('{').is_some_and(|offset| is_object_prefix(&text[offset..]));
        text.starts_with(start) && (!text.contains(end) || is_inside_arguments())
    }

    /// An end marker in an unfinished call may be text of a value, or the end of a malformed call that prose follows.
    fn may_have_prose(self, call: &str) -> bool {
        let mut end_markers = self.get_end_marker().into_iter().chain(self.get_call_markers().map(|[_, end]| end));
        end_markers.any(|marker| call.contains(marker))
            || self == Self::QwenCoder && call.split_once(FUNCTION_END).is_some_and(|(_, rest)| !rest.trim().is_empty())
    }

    /// Returns the length of the malformed call with which `text` starts, in which a marker is text of a value.
    fn measure_rejected_call(self, text: &str, syntax: CallSyntax) -> Option<usize> {
        let syntax = syntax.allow_ambiguity()?;
        match self.get_call_markers() {
            Some(_) => self.parse_section_call(text, syntax).map(|(_, remainder)| text.len() - remainder.len()),
            None => measure_object(text),
        }
    }

    /// Like `find_next_call`, for a malformed call of `length` bytes.
    fn find_next_call_from(self, text: &str, length: usize) -> Option<usize> {
        let rest = &text[length..];
        if self.get_call_markers().is_none() && skip_separators(rest).starts_with('{') {
            return Some(length);
        }
        let markers = self.get_start_markers().iter().copied().chain(self.get_call_markers().map(|[start, _]| start));
        markers.filter_map(|marker| rest.find(marker)).min().map(|offset| length + offset)
    }

    /// Returns the offset, above 0, of the next text that may be a call. `text` starts with one that is not.
    fn find_next_call(self, text: &str, is_closed: bool) -> Option<usize> {
        if !is_closed
            && self.get_call_markers().is_none()
            && let Some(length) = measure_object(text)
            && skip_separators(&text[length..]).starts_with('{')
        {
            return Some(length);
        }
        let call_start = self.get_call_markers().filter(|_| !is_closed).map(|[start, _]| start);
        let markers = self.get_start_markers().iter().copied().chain(call_start);
        markers
            .filter_map(|marker| text.match_indices(marker).map(|(offset, _)| offset).find(|&offset| offset > 0))
            .min()
    }
}

/// Returns whether `text` starts another call after the call `object`. That call may be malformed or unfinished, so only
/// its keys up to that of its arguments decide. A `name` key alone could be an argument of `object`.
fn starts_sibling_call(text: &str, object: &str, has_arguments: bool, end: BlockEnd) -> bool {
    const QUOTES: [char; 2] = ['"', '\''];
    const ARGUMENT_KEYS: [&str; 2] = ["arguments", "parameters"];
    let object_keys = object.split(QUOTES).skip(1).step_by(4).take_while(|key| !ARGUMENT_KEYS.contains(key));
    let leading_keys = Vec::from_iter(object_keys.chain(["name"]));
    let pieces = Vec::from_iter(text[..text.floor_char_boundary(OPENING_BYTE_COUNT)].split(QUOTES).map(str::trim));
    let mut has_name = false;
    // A member with a string value has 4 pieces: the text before its key, the key, the colon and the value.
    for (index, &piece) in pieces.iter().enumerate() {
        let is_expected = match index % 4 {
            0 if index == 0 => piece == "{",
            0 => ",".starts_with(piece),
            1 if index + 1 == pieces.len() => {
                leading_keys.iter().chain(&ARGUMENT_KEYS).any(|key| key.starts_with(piece))
            }
            1 if ARGUMENT_KEYS.contains(&piece) => return has_name || has_arguments,
            1 => {
                has_name |= piece == "name";
                leading_keys.contains(&piece)
            }
            2 => ":".starts_with(piece),
            _ => true,
        };
        if !is_expected {
            return false;
        }
    }
    end == BlockEnd::Cut && text.len() <= OPENING_BYTE_COUNT
}

fn skip_separators(text: &str) -> &str {
    text.trim_start_matches(|next: char| next == ',' || next == ';' || next.is_whitespace())
}

/// Returns the length of the object with which `text` starts, by its braces outside strings.
fn measure_object(text: &str) -> Option<usize> {
    text.strip_prefix('{')?;
    let mut quotes = QuoteTracker::default();
    let mut ends = text.match_indices('}').map(|(offset, _)| offset + 1);
    ends.find(|&end| !quotes.ends_inside_string(&text[..end]) && quotes.object_count > 0)
}

/// Returns whether `text` is empty, or the valid start of an object without its end.
fn is_object_prefix(text: &str) -> bool {
    // The last string or word may be unfinished.
    let finished_text = match QuoteTracker::default().find_open_string(text) {
        Some(offset) => &text[..offset],
        None => text.trim_end_matches(|last: char| last.is_ascii_alphanumeric() || "+-.".contains(last)),
    };
    let lacks_only_its_end =
        |json: String| serde_json::from_str::<IgnoredAny>(&json).is_err_and(|error| error.is_eof());
    text.is_empty() || text.starts_with('{') && normalize_literal(finished_text, true).is_some_and(lacks_only_its_end)
}
