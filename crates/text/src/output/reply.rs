//! Splits an assistant's reply into reasoning, content and tool calls.

use std::sync::Arc;

use super::quoted_calls::RejectedCall;
use super::recovery::CallSplitter;
use super::scanner::{MarkerScanner, WhitespaceTrimmer};
use super::tool_call::{CallBlock, CallSyntax, ParsedCall, ToolCallFormat, ValueTracker};
use super::trailing_prose::{BlockEnd, ProseFinder};
use super::{ChatOutputOptions, DecodingVersion, Ending, OutputDelta, REASONING_END, REASONING_START, ToolCall};

/// The end of a value or a call has one of these in every syntax with delimiters, and so has each end marker.
const CLOSING_DELIMITERS: [char; 6] = ['"', '`', ')', ']', '}', '>'];

/// Text that a malformed call may quote.
#[derive(Clone)]
struct HeldBlock {
    text: String,
    /// `None` for content.
    calls: Option<Vec<ParsedCall>>,
}

struct StopStrings {
    /// Those with a character other than whitespace.
    with_text: Vec<String>,
    /// The others. They do not apply directly after a call, where they would separate it from the next one.
    without_text: Vec<String>,
}

#[derive(Clone, Copy)]
enum Section {
    /// Before the text shows whether the reply opens with reasoning or with a bare JSON call.
    Opening,
    Reasoning,
    /// After a start marker in reasoning. Its calls count only if they end the turn.
    CallInReasoning(ToolCallFormat),
    Content,
    /// `start_marker` is empty for a bare JSON call.
    ToolCall {
        format: ToolCallFormat,
        start_marker: &'static str,
    },
    /// From `DecodingVersion::V5`: all text after a malformed call, since the end of its values is unknown.
    Verbatim,
}

#[derive(Clone)]
pub(super) struct ReplyParser {
    /// Shared, because a validator clones the parser for each token.
    options: Arc<ChatOutputOptions>,
    version: DecodingVersion,
    section: Section,
    scanner: MarkerScanner,
    trimmer: WhitespaceTrimmer,
    /// The text of the opening or of the current tool call, with its start marker.
    buffer: String,
    values: ValueTracker,
    splitter: CallSplitter,
    prose_finder: ProseFinder,
    tool_call_count: u32,
    /// A malformed call has quoted another. All later text may belong to its value.
    has_quoted_call: bool,
    /// `None` before `DecodingVersion::V4`, and without tools.
    rejected_call: Option<RejectedCall>,
    /// From `DecodingVersion::V4`: the content has a malformed call without an end marker, which may quote any later one.
    has_malformed_call: bool,
    /// Finds that end marker in the content.
    end_scanner: MarkerScanner,
    /// Like `has_malformed_call`, but it stays set, since the end marker may be quoted too.
    follows_malformed_call: bool,
    /// The reply from the first call after a malformed one. It waits for the end of the turn, since a quoting value would go on.
    held_blocks: Vec<HeldBlock>,
    stop_strings: Arc<StopStrings>,
    /// `Some` after the first valid call, from `DecodingVersion::V4`.
    stop_scanner: Option<MarkerScanner>,
    matched_stop_string: Option<String>,
}

/// Returns whether `gap`, a text outside the valid calls of a block, has the start of a call: a tag or a brace.
fn has_malformed_call(gap: &str) -> bool {
    gap.contains(['<', '{'])
}

impl ReplyParser {
    pub(super) fn new(options: ChatOutputOptions, version: DecodingVersion, stop_strings: &[String]) -> Self {
        let (without_text, with_text) = stop_strings.iter().cloned().partition(|string| string.trim().is_empty());
        let mut trimmer = WhitespaceTrimmer::default();
        let section = if options.starts_in_reasoning {
            if !options.continues_text {
                trimmer.trim_here();
            }
            Section::Reasoning
        } else if options.parses_reasoning || options.tool_call_format == Some(ToolCallFormat::Llama3) {
            Section::Opening
        } else {
            Section::Content
        };
        let (scanner, buffer, values, splitter) = Default::default();
        let rejected_call = options.tool_call_format.filter(|_| version >= DecodingVersion::V4).map(RejectedCall::new);
        Self {
            options: Arc::new(options),
            version,
            section,
            scanner,
            trimmer,
            buffer,
            values,
            splitter,
            prose_finder: ProseFinder::default(),
            tool_call_count: 0,
            has_quoted_call: false,
            rejected_call,
            has_malformed_call: false,
            end_scanner: MarkerScanner::default(),
            follows_malformed_call: false,
            held_blocks: Vec::new(),
            stop_strings: Arc::new(StopStrings { with_text, without_text }),
            stop_scanner: None,
            matched_stop_string: None,
        }
    }

    /// Returns whether a special token with these bytes is markup that the parser must see.
    pub(super) fn is_marker(&self, bytes: &[u8]) -> bool {
        let markers = match self.section {
            Section::Opening if self.options.parses_reasoning && bytes == REASONING_START.as_bytes() => return true,
            Section::Opening | Section::Content => self.get_start_markers(),
            Section::Reasoning => &self.list_reasoning_markers(),
            Section::CallInReasoning(_) | Section::ToolCall { .. } | Section::Verbatim => return true,
        };
        markers.iter().any(|marker| marker.as_bytes() == bytes)
            || self.options.tool_call_format.is_some_and(|format| {
                let is_end_marker = || format.list_end_markers().any(|marker| marker.as_bytes() == bytes);
                format.is_marker_part(bytes) || !self.held_blocks.is_empty() && is_end_marker()
            })
    }

    pub(super) fn is_inside_call(&self) -> bool {
        let is_in_call_section = matches!(self.section, Section::CallInReasoning(_) | Section::ToolCall { .. });
        self.matched_stop_string.is_none() && (is_in_call_section || !self.held_blocks.is_empty())
    }

    /// Returns `text` up to and including its last end marker, if a call is open.
    pub(super) fn find_call_end<'a>(&self, text: &'a str) -> Option<&'a str> {
        let Section::ToolCall { format, .. } = self.section else { return None };
        Some(&text[..format.list_end_markers().filter_map(|marker| Some(text.rfind(marker)? + marker.len())).max()?])
    }

    pub(super) fn has_pending_call(&self) -> bool {
        self.splitter.has_pending_call()
    }

    fn get_start_markers(&self) -> &'static [&'static str] {
        self.options.tool_call_format.map_or(&[], ToolCallFormat::get_start_markers)
    }

    /// The first is `REASONING_END`, and the others start a call.
    fn list_reasoning_markers(&self) -> Vec<&'static str> {
        let start_markers = if self.version == DecodingVersion::V1 { &[] } else { self.get_start_markers() };
        [&[REASONING_END], start_markers].concat()
    }

    pub(super) fn parse_text(&mut self, text: String, ending: Option<Ending>, delta: &mut OutputDelta) {
        let is_last = ending.is_some();
        // Each section returns the text that belongs to the next section, if it has ended.
        let mut remainder = Some(text);
        while let Some(text) = remainder.filter(|_| self.matched_stop_string.is_none()) {
            remainder = match self.section {
                Section::Opening => self.parse_opening(&text, is_last, delta),
                Section::Reasoning => self.parse_reasoning(&text, is_last, delta),
                Section::CallInReasoning(format) => self.parse_call_in_reasoning(&text, format, ending, delta),
                Section::Content => self.parse_content(&text, is_last, delta),
                Section::ToolCall { format, start_marker } => {
                    self.parse_call(&text, format, start_marker, ending, delta)
                }
                Section::Verbatim => {
                    self.write_content(&text, is_last, delta);
                    self.trimmer.flush_whitespace(&mut delta.text);
                    None
                }
            };
        }
        if is_last && !self.held_blocks.is_empty() {
            self.release_held_blocks(ending == Some(Ending::StopToken) || !self.has_malformed_call, delta);
            self.trimmer.flush_whitespace(&mut delta.text);
        }
    }

    /// Returns the stop string that has ended the reply after a call. The parser then ignores all text.
    pub(super) fn get_matched_stop_string(&self) -> Option<&str> {
        self.matched_stop_string.as_deref()
    }

    fn start_stop_scanner(&mut self) {
        self.stop_scanner = (self.version >= DecodingVersion::V4).then(MarkerScanner::default);
    }

    /// Like the token limit, a stop string keeps the calls after a malformed one that has an end marker.
    fn end_at_stop_string(&mut self, stop_string: String, delta: &mut OutputDelta) {
        self.release_held_blocks(!self.has_malformed_call, delta);
        self.trimmer.flush_whitespace(&mut delta.text);
        self.matched_stop_string.get_or_insert(stop_string);
    }

    /// Without `has_valid_calls`, the calls become content.
    fn release_held_blocks(&mut self, has_valid_calls: bool, delta: &mut OutputDelta) {
        for HeldBlock { text, calls } in std::mem::take(&mut self.held_blocks) {
            match calls.filter(|_| has_valid_calls) {
                Some(calls) => self.emit_calls(calls, delta),
                None => self.trimmer.write_text(&text, &mut delta.text),
            }
        }
    }

    /// After a call, finds stop strings before the content is trimmed or held. `is_complete`: no content follows directly.
    fn write_content(&mut self, text: &str, is_complete: bool, delta: &mut OutputDelta) {
        let Some(scanner) = self.stop_scanner.as_mut() else { return self.write_scanned_content(text, delta) };
        let scan = scanner.scan_text(text, &self.stop_strings.with_text, is_complete);
        self.write_scanned_content(&scan.before, delta);
        if let Some(index) = scan.marker_index {
            self.end_at_stop_string(self.stop_strings.with_text[index].clone(), delta);
        }
    }

    /// Text that may belong to a quoting value turns the held calls into content. That is any text but whitespace while the
    /// malformed call is open, and after its end marker, text with one of `CLOSING_DELIMITERS`.
    fn write_scanned_content(&mut self, text: &str, delta: &mut OutputDelta) {
        for (offset, character) in text.char_indices() {
            if self.matched_stop_string.is_some() {
                return;
            }
            if self.has_malformed_call && !character.is_whitespace() || CLOSING_DELIMITERS.contains(&character) {
                self.release_held_blocks(false, delta);
            }
            match self.held_blocks.last_mut() {
                None => return self.trimmer.write_text(&text[offset..], &mut delta.text),
                Some(HeldBlock { text: held_text, calls: None }) => {
                    held_text.push(character);
                    let mut stop_strings = self.stop_strings.without_text.iter();
                    if let Some(string) = stop_strings.find(|string| held_text.trim_start().ends_with(*string)) {
                        self.end_at_stop_string(string.clone(), delta);
                    }
                }
                Some(_) => self.held_blocks.push(HeldBlock { text: character.into(), calls: None }),
            }
        }
    }

    /// `text` follows a start marker, and is no part of a valid call.
    fn write_malformed_text(&mut self, text: &str, format: ToolCallFormat, delta: &mut OutputDelta) {
        if self.version == DecodingVersion::V4 && !text.trim().is_empty() {
            self.has_malformed_call = !format.list_end_markers().any(|marker| text.trim_end().ends_with(marker));
            self.follows_malformed_call = true;
        }
        self.write_content(text, true, delta);
    }

    fn parse_opening(&mut self, mut text: &str, is_last: bool, delta: &mut OutputDelta) -> Option<String> {
        if self.buffer.is_empty() {
            let (whitespace, body) = text.split_at(text.len() - text.trim_start().len());
            self.trimmer.write_text(whitespace, &mut delta.text);
            text = body;
        }
        self.buffer.push_str(text);
        if self.options.parses_reasoning && self.buffer.starts_with(REASONING_START) {
            self.trimmer.trim_here();
            self.section = Section::Reasoning;
            self.buffer.drain(..REASONING_START.len());
        } else if !is_last && REASONING_START.starts_with(&self.buffer) {
            return None;
        } else if self.options.tool_call_format == Some(ToolCallFormat::Llama3) && self.buffer.starts_with('{') {
            self.section = Section::ToolCall { format: ToolCallFormat::Llama3, start_marker: "" };
        } else {
            self.section = Section::Content;
        }
        Some(std::mem::take(&mut self.buffer))
    }

    fn parse_reasoning(&mut self, text: &str, is_last: bool, delta: &mut OutputDelta) -> Option<String> {
        let markers = self.list_reasoning_markers();
        let scan = self.scanner.scan_text(text, &markers, is_last);
        self.trimmer.write_text(&scan.before, &mut delta.reasoning);
        match (scan.marker_index?, self.options.tool_call_format) {
            (index @ 1.., Some(format)) => {
                self.buffer.push_str(markers[index]);
                self.section = Section::CallInReasoning(format);
            }
            _ => self.end_reasoning(),
        }
        scan.after
    }

    fn end_reasoning(&mut self) {
        self.trimmer.trim_here();
        Arc::make_mut(&mut self.options).parses_reasoning = false;
        let allows_bare_call =
            self.version != DecodingVersion::V1 && self.options.tool_call_format == Some(ToolCallFormat::Llama3);
        self.section = if allows_bare_call { Section::Opening } else { Section::Content };
    }

    /// Holds the text until the reasoning or the turn ends, since reasoning may also draft a call and then go on.
    fn parse_call_in_reasoning(
        &mut self,
        text: &str,
        format: ToolCallFormat,
        ending: Option<Ending>,
        delta: &mut OutputDelta,
    ) -> Option<String> {
        let scan = self.scanner.scan_text(text, &[REASONING_END], ending.is_some());
        self.buffer.push_str(&scan.before);
        if scan.after.is_none() && ending.is_none() {
            return None;
        }
        let held_text = std::mem::take(&mut self.buffer);
        let mut blocks = match (&scan.after, ending) {
            (None, Some(Ending::StopToken)) => {
                format.find_calls(&held_text, CallSyntax::new(&self.options, self.version))
            }
            _ => Vec::new(),
        };
        self.remove_quoted_blocks(format, &held_text, &mut blocks);
        let (mut reasoning, mut final_blocks) = (held_text.as_str(), Vec::new());
        while let Some(block) = blocks.pop_if(|block| reasoning[block.range.end..].trim().is_empty()) {
            reasoning = &reasoning[..block.range.start];
            final_blocks.push(block);
        }
        self.trimmer.write_text(reasoning, &mut delta.reasoning);
        final_blocks.into_iter().rev().for_each(|block| self.emit_calls(block.calls, delta));
        self.end_reasoning();
        scan.after
    }

    fn parse_content(&mut self, text: &str, is_last: bool, delta: &mut OutputDelta) -> Option<String> {
        // Every start marker has this first character, and no JSON value does.
        if self.options.has_json_content && !text.trim().is_empty() {
            let options = Arc::make_mut(&mut self.options);
            options.has_json_content = false;
            options.tool_call_format.take_if(|_| !text.trim_start().starts_with('<'));
        }
        let markers = self.get_start_markers();
        let scan = self.scanner.scan_text(text, markers, is_last);
        self.write_content(&scan.before, is_last || scan.after.is_some(), delta);
        if self.has_malformed_call {
            let end_marker = self.options.tool_call_format.and_then(ToolCallFormat::get_end_marker);
            self.has_malformed_call =
                self.end_scanner.scan_text(&scan.before, end_marker.as_slice(), false).after.is_none();
        }
        self.has_malformed_call |= self.rejected_call.as_mut().is_some_and(|call| call.append_content(&scan.before));
        self.follows_malformed_call |= self.has_malformed_call;
        if self.has_malformed_call && self.version >= DecodingVersion::V5 {
            self.section = Section::Verbatim;
            let marker = scan.marker_index.map_or("", |index| markers[index]);
            return Some(self.scanner.take_held_text() + marker + &scan.after.unwrap_or_default());
        }
        match (self.options.tool_call_format, scan.marker_index) {
            (Some(format), Some(index)) => {
                self.has_quoted_call |= self.rejected_call.as_mut().is_some_and(RejectedCall::end_content);
                self.buffer.push_str(markers[index]);
                self.section = Section::ToolCall { format, start_marker: markers[index] };
            }
            (Some(_), None) if !is_last || !self.held_blocks.is_empty() => {}
            _ => self.trimmer.flush_whitespace(&mut delta.text),
        }
        scan.after
    }

    fn parse_call(
        &mut self,
        text: &str,
        format: ToolCallFormat,
        start_marker: &str,
        ending: Option<Ending>,
        delta: &mut OutputDelta,
    ) -> Option<String> {
        let end_marker = format.get_end_marker();
        let scan = self.scanner.scan_text(text, end_marker.as_slice(), ending.is_some());
        self.buffer.push_str(&scan.before);
        let is_closed = scan.after.is_some();
        let (is_v1, is_v3) = (self.version == DecodingVersion::V1, self.version >= DecodingVersion::V3);
        let end_marker = end_marker.filter(|_| is_closed).unwrap_or_default();
        let is_v5 = self.version >= DecodingVersion::V5;
        if is_v3 && !format.can_start_call(&self.buffer[start_marker.len()..]) {
            let mut text = self.close_call() + &self.scanner.take_held_text() + end_marker;
            if is_v5 {
                self.section = Section::Verbatim;
            } else {
                self.rejected_call.iter_mut().for_each(RejectedCall::start_body);
                self.write_malformed_text(start_marker, format, delta);
                text.drain(..start_marker.len());
            }
            return Some(text + &scan.after.unwrap_or_default());
        }
        let stop_strings = Arc::clone(&self.stop_strings);
        if is_v5
            && format.has_json_calls()
            && let Some(end) = self.prose_finder.find_block_end(format, &self.buffer, &stop_strings.with_text)
        {
            let (BlockEnd::Prose { length } | BlockEnd::StopString { length, .. }) = end;
            let rest = self.buffer.split_off(length) + &self.scanner.take_held_text() + end_marker;
            let unparsed_text = self.end_block(format, start_marker, "", false, delta);
            if let BlockEnd::StopString { stop_string, .. } = end {
                self.write_content(&unparsed_text, true, delta);
                self.end_at_stop_string(stop_string.into(), delta);
            }
            return Some(unparsed_text + &rest + &scan.after.unwrap_or_default());
        }
        let syntax = CallSyntax::new(&self.options, self.version);
        if !is_closed && ending.is_none() {
            let calls = if is_v3 && !self.has_quoted_call && !self.follows_malformed_call {
                self.splitter.take_calls(format, &self.buffer, syntax)
            } else {
                Vec::new()
            };
            if !calls.is_empty() {
                self.start_stop_scanner();
                self.emit_calls(calls, delta);
            }
            return None;
        }
        if is_closed && !is_v1 && format.ends_inside_value(&self.buffer[start_marker.len()..], syntax, &mut self.values)
        {
            self.buffer.push_str(end_marker);
            return scan.after;
        }
        let is_cut_short = !is_closed && ending == Some(Ending::Limit);
        Some(self.end_block(format, start_marker, end_marker, is_cut_short, delta) + &scan.after.unwrap_or_default())
    }

    /// Delivers the calls of `buffer`, which `end_marker` follows. Returns the text that the next section must parse.
    fn end_block(
        &mut self,
        format: ToolCallFormat,
        start_marker: &str,
        end_marker: &str,
        is_cut_short: bool,
        delta: &mut OutputDelta,
    ) -> String {
        let (is_v1, is_v3) = (self.version == DecodingVersion::V1, self.version >= DecodingVersion::V3);
        let taken_length = self.splitter.taken_length;
        let block_text = self.close_call() + end_marker;
        let body = &block_text[start_marker.len()..block_text.len() - end_marker.len()];
        let create_block = |calls| CallBlock { range: 0..block_text.len(), calls };
        let syntax = CallSyntax::new(&self.options, self.version);
        let mut blocks = match (is_cut_short, is_v1, start_marker) {
            _ if is_v3 => format.recover_calls(&block_text, taken_length, syntax, is_cut_short),
            (true, ..) => Vec::new(),
            (_, true, _) => format.parse_v1_calls(body, &self.options).map(create_block).into_iter().collect(),
            (_, _, "") => format.parse_calls(body, false, syntax).map(create_block).into_iter().collect(),
            _ => format.find_calls(&block_text, syntax),
        };
        self.remove_quoted_blocks(format, &block_text, &mut blocks);
        // Text that is not a valid call is delivered as the model wrote it.
        let mut offset = 0;
        for CallBlock { range, calls } in blocks {
            self.write_malformed_text(&block_text[offset..range.start], format, delta);
            if self.matched_stop_string.is_some() {
                return String::new();
            }
            if !calls.is_empty() {
                self.start_stop_scanner();
            }
            if !self.held_blocks.is_empty() || self.follows_malformed_call && !calls.is_empty() {
                self.held_blocks.push(HeldBlock { text: block_text[range.clone()].into(), calls: Some(calls) });
            } else {
                self.emit_calls(calls, delta);
            }
            offset = range.end;
        }
        if self.version >= DecodingVersion::V5 {
            if has_malformed_call(&block_text[offset..]) {
                self.section = Section::Verbatim;
            }
            return block_text[offset..].into();
        }
        // Unbalanced quotes extend a block over the prose after its last call.
        if offset > 0 && !self.held_blocks.is_empty() && !block_text[offset..].contains('<') {
            self.write_content(&block_text[offset..], true, delta);
        } else if is_v3 || !is_cut_short || start_marker.is_empty() {
            // The finish reason reports the limit, and half a call is of no use to a client. `recover_calls` has removed it.
            self.write_malformed_text(&block_text[offset..], format, delta);
        }
        String::new()
    }

    fn remove_quoted_blocks(&mut self, format: ToolCallFormat, text: &str, blocks: &mut Vec<CallBlock>) {
        if self.version >= DecodingVersion::V5 {
            let mut gap_start = 0;
            let follows_malformed_call = |block: &CallBlock| {
                has_malformed_call(&text[std::mem::replace(&mut gap_start, block.range.end)..block.range.start])
            };
            blocks.truncate(blocks.iter().position(follows_malformed_call).unwrap_or(blocks.len()));
        } else if self.has_quoted_call {
            blocks.clear();
        } else if self.version >= DecodingVersion::V4
            && let Some(index) = format.find_quoted_block(text, blocks)
        {
            blocks.truncate(index);
            self.has_quoted_call = true;
        }
    }

    /// Returns the text of the current call, and continues with content.
    fn close_call(&mut self) -> String {
        (self.section, (self.values, self.splitter, self.prose_finder)) = (Section::Content, Default::default());
        std::mem::take(&mut self.buffer)
    }

    fn emit_calls(&mut self, calls: Vec<ParsedCall>, delta: &mut OutputDelta) {
        if self.version >= DecodingVersion::V3 {
            self.trimmer.trim_to_separator()
        } else {
            self.trimmer.trim_here()
        }
        for (name, arguments) in calls {
            delta.tool_calls.push(ToolCall {
                index: self.tool_call_count,
                name,
                arguments,
                text_offset: delta.text.len(),
            });
            self.tool_call_count += 1;
        }
    }
}
