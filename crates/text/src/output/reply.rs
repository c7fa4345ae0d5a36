//! Splits an assistant's reply into reasoning, content and tool calls.

use super::scanner::{MarkerScanner, WhitespaceTrimmer};
use super::tool_call::ToolCallFormat;
use super::{ChatOutputOptions, Ending, OutputDelta, REASONING_END, REASONING_START, ToolCall};

#[derive(Clone, Copy)]
enum Section {
    /// Before the text shows whether the reply opens with reasoning or with a bare JSON call.
    Opening,
    Reasoning,
    Content,
    /// `start_marker` is empty for a bare JSON call.
    ToolCall {
        format: ToolCallFormat,
        start_marker: &'static str,
    },
}

#[derive(Clone)]
pub(super) struct ReplyParser {
    options: ChatOutputOptions,
    section: Section,
    scanner: MarkerScanner,
    trimmer: WhitespaceTrimmer,
    /// The text of the opening or of the current tool call.
    buffer: String,
    tool_call_count: u32,
}

impl ReplyParser {
    pub(super) fn new(options: ChatOutputOptions) -> Self {
        let mut trimmer = WhitespaceTrimmer::default();
        let section = if options.starts_in_reasoning {
            trimmer.trim_here();
            Section::Reasoning
        } else if options.parses_reasoning || options.tool_call_format == Some(ToolCallFormat::Llama3) {
            Section::Opening
        } else {
            Section::Content
        };
        Self { options, section, scanner: MarkerScanner::default(), trimmer, buffer: String::new(), tool_call_count: 0 }
    }

    pub(super) fn get_tool_call_count(&self) -> u32 {
        self.tool_call_count
    }

    /// Returns whether a special token with these bytes is markup that the parser must see.
    pub(super) fn is_marker(&self, bytes: &[u8]) -> bool {
        let markers = match self.section {
            Section::Opening if self.options.parses_reasoning && bytes == REASONING_START.as_bytes() => return true,
            Section::Opening | Section::Content => self.get_start_markers(),
            Section::Reasoning => &[REASONING_END],
            Section::ToolCall { .. } => return true,
        };
        markers.iter().any(|marker| marker.as_bytes() == bytes)
    }

    fn get_start_markers(&self) -> &'static [&'static str] {
        self.options.tool_call_format.map_or(&[], ToolCallFormat::get_start_markers)
    }

    pub(super) fn parse_text(&mut self, text: String, ending: Option<Ending>, delta: &mut OutputDelta) {
        let is_last = ending.is_some();
        // Each section returns the text that belongs to the next section, if it has ended.
        let mut remainder = Some(text);
        while let Some(text) = remainder {
            remainder = match self.section {
                Section::Opening => self.parse_opening(&text, is_last, delta),
                Section::Reasoning => self.parse_reasoning(&text, is_last, delta),
                Section::Content => self.parse_content(&text, is_last, delta),
                Section::ToolCall { format, start_marker } => {
                    self.parse_call(&text, format, start_marker, ending, delta)
                }
            };
        }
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
        let scan = self.scanner.scan_text(text, &[REASONING_END], is_last);
        self.trimmer.write_text(&scan.before, &mut delta.reasoning);
        if scan.after.is_some() {
            self.trimmer.trim_here();
            self.section = Section::Content;
        }
        scan.after
    }

    fn parse_content(&mut self, text: &str, is_last: bool, delta: &mut OutputDelta) -> Option<String> {
        let markers = self.get_start_markers();
        let scan = self.scanner.scan_text(text, markers, is_last);
        self.trimmer.write_text(&scan.before, &mut delta.text);
        match (self.options.tool_call_format, scan.marker_index) {
            (Some(format), Some(index)) => self.section = Section::ToolCall { format, start_marker: markers[index] },
            (Some(_), None) if !is_last => {}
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
        if !is_closed && ending.is_none() {
            return None;
        }
        let body = std::mem::take(&mut self.buffer);
        let is_cut_short = !is_closed && ending == Some(Ending::Limit);
        match format.parse_calls(&body, &self.options).filter(|_| !is_cut_short) {
            Some(calls) => {
                self.trimmer.trim_here();
                for (name, arguments) in calls {
                    delta.tool_calls.push(ToolCall { index: self.tool_call_count, name, arguments });
                    self.tool_call_count += 1;
                }
            }
            // The finish reason reports the limit, and half a call is of no use to a client.
            None if is_cut_short && !start_marker.is_empty() => {}
            // Anything else that is not a valid call is delivered as the model wrote it.
            None => {
                let end_marker = end_marker.filter(|_| is_closed).unwrap_or_default();
                self.trimmer.write_text(&format!("{start_marker}{body}{end_marker}"), &mut delta.text);
            }
        }
        self.section = Section::Content;
        Some(scan.after.unwrap_or_default())
    }
}
