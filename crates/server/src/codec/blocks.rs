//! The common part of the APIs whose reply is a sequence of blocks: reasoning, text and tool calls.
//!
//! Their SDKs reject unknown event types, so a token without output has no event. Instead, the last event that a token
//! causes has `token_index`, and `token_ids` with the tokens since the previous such event.

use std::marker::PhantomData;
use std::sync::Arc;

use axum::http::StatusCode;
use caldera_text::{DecodingVersion, OutputDelta};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::{Codec, ResumePoint, SseEvent};
use crate::delivery::output::{Output, OutputSummary, OutputToken, StopCause};
use crate::delivery::presentation::RequestView;
use crate::error::ApiError;

#[derive(Clone, PartialEq)]
pub enum BlockKind {
    Reasoning,
    Text,
    ToolCall { id: String, name: String },
}

pub struct Block {
    pub index: usize,
    pub kind: BlockKind,
    /// For a tool call, its arguments as JSON.
    pub text: String,
}

#[derive(Clone, Copy)]
pub enum BlockEvent<'a> {
    /// The block's text is still empty.
    Start,
    Delta(&'a str),
    Stop,
    /// Like `Stop`, for a block that the token limit ends.
    Cut,
}

/// Renders the events of one API. Each has a `type`, which is also its name.
pub trait BlockProtocol: Send {
    const HAS_SEQUENCE_NUMBERS: bool;
    fn render_start(request: &RequestView) -> Vec<Value>;
    fn render_block_event(request: &RequestView, block: &Block, event: BlockEvent) -> Vec<Value>;
    fn render_heartbeat(request: &RequestView, blocks: &[Block]) -> Value;
    fn render_end(blocks: &[Block], summary: &OutputSummary) -> Vec<Value>;
    fn render_error(error: &ApiError) -> Value;
    /// Returns events for `error` after which a client with `ResumePoint::resubmits_failed_streams` reports a failure and stops.
    fn render_agent_error(blocks: &[Block], error: &ApiError) -> Vec<Value>;
    /// The result includes the members of the object `extra_members`.
    fn render_result(blocks: &[Block], summary: &OutputSummary, extra_members: Value) -> Box<RawValue>;
}

/// The last block is open, unless it is a tool call.
#[derive(Default)]
struct Blocks(Vec<Block>);

impl Blocks {
    fn append_token(
        &mut self,
        request: &RequestView,
        token: &OutputToken,
        mut on_event: impl FnMut(&Block, BlockEvent),
    ) {
        let OutputDelta { reasoning, text, tool_calls, .. } = &token.delta;
        let (mut pieces, mut offset) = (vec![(BlockKind::Reasoning, reasoning.as_str())], 0);
        for call in tool_calls {
            let kind = BlockKind::ToolCall { id: request.derive_call_id(call.index), name: call.name.clone() };
            pieces.extend([(BlockKind::Text, &text[offset..call.text_offset]), (kind, &call.arguments)]);
            offset = call.text_offset;
        }
        pieces.push((BlockKind::Text, &text[offset..]));
        for (kind, text) in pieces.into_iter().filter(|(_, text)| !text.is_empty()) {
            if self.get_open_block().is_none_or(|block| block.kind != kind) {
                self.get_open_block().into_iter().for_each(|block| on_event(block, BlockEvent::Stop));
                let block = Block { index: self.0.len(), kind, text: String::new() };
                on_event(&block, BlockEvent::Start);
                self.0.push(block);
            }
            let block = self.0.last_mut().expect("a block was started");
            block.text.push_str(text);
            on_event(block, BlockEvent::Delta(text));
            if matches!(block.kind, BlockKind::ToolCall { .. }) {
                on_event(block, BlockEvent::Stop);
            }
        }
    }

    fn get_open_block(&self) -> Option<&Block> {
        self.0.last().filter(|block| !matches!(block.kind, BlockKind::ToolCall { .. }))
    }
}

pub fn render_block_result<F: BlockProtocol>(Output { tokens, summary }: &Output) -> Box<RawValue> {
    let mut blocks = Blocks::default();
    tokens.iter().for_each(|token| blocks.append_token(&summary.request, token, |_, _| {}));
    let mut extra_members = json!({"token_ids": Value::from_iter(tokens.iter().map(|output| output.token.id))});
    add_timings(&mut extra_members, summary);
    F::render_result(&blocks.0, summary, extra_members)
}

pub fn merge_objects(mut object: Value, other: Value) -> Value {
    if let (Value::Object(members), Value::Object(other_members)) = (&mut object, other) {
        members.extend(other_members);
    }
    object
}

fn add_timings(object: &mut Value, summary: &OutputSummary) {
    if let Some(timings) = summary.timings {
        object["timings"] = json!(timings);
    }
}

pub struct BlockCodec<F> {
    request: Arc<RequestView>,
    resume_point: ResumePoint,
    blocks: Blocks,
    event_count: u64,
    last_delivered_index: Option<u32>,
    /// The tokens after `last_delivered_index`.
    undelivered_token_ids: Vec<u32>,
    format: PhantomData<F>,
}

impl<F: BlockProtocol> BlockCodec<F> {
    pub fn new(request: Arc<RequestView>, resume_point: ResumePoint) -> Self {
        Self {
            request,
            resume_point,
            blocks: Blocks::default(),
            event_count: 0,
            last_delivered_index: resume_point.token_index,
            undelivered_token_ids: Vec::new(),
            format: PhantomData,
        }
    }

    /// Replays the tokens of `output` up to the event of `sequence_number`.
    pub fn locate_event(Output { tokens, summary }: &Output, sequence_number: u64) -> ResumePoint {
        let mut point = ResumePoint { sequence_number: Some(sequence_number), ..ResumePoint::default() };
        let mut codec = Self::new(Arc::clone(&summary.request), point);
        codec.encode_start();
        // The codec returns only the events after `sequence_number`, and the last event of a token has its index.
        for token in tokens {
            if !codec.encode_token(token).is_empty() {
                return point;
            }
            point.token_index = codec.last_delivered_index;
        }
        if summary.stop_cause.is_some() && codec.encode_end(summary).is_empty() {
            point.token_index = codec.last_delivered_index;
        }
        ResumePoint {
            is_beyond_saved_tokens: summary.stop_cause.is_none() && codec.event_count <= sequence_number,
            ..point
        }
    }

    /// Numbers the events, and encodes those that the client lacks. `is_delivered` says that it has all of them.
    fn encode_events(&mut self, mut events: Vec<Value>, is_delivered: bool) -> Vec<SseEvent> {
        if let Some(last_event) = events.last_mut().filter(|_| !self.undelivered_token_ids.is_empty()) {
            let index =
                self.last_delivered_index.map_or(0, |index| index + 1) + self.undelivered_token_ids.len() as u32 - 1;
            last_event["token_index"] = index.into();
            last_event["token_ids"] = std::mem::take(&mut self.undelivered_token_ids).into();
            self.last_delivered_index = Some(index);
        }
        let first_number = self.event_count;
        self.event_count += events.len() as u64;
        (first_number..)
            .zip(events)
            .filter(|&(number, _)| !is_delivered && Some(number) > self.resume_point.sequence_number)
            .map(|(number, event)| Self::encode_event(event, number as i64))
            .collect()
    }

    /// The event repeats the last sequence number, so that a resume after that number skips nothing.
    fn encode_unsaved_event(&self, event: Value) -> SseEvent {
        let last_number = self.event_count.checked_sub(1).max(self.resume_point.sequence_number);
        Self::encode_event(event, last_number.map_or(-1, |number| number as i64))
    }

    fn encode_event(mut event: Value, sequence_number: i64) -> SseEvent {
        if F::HAS_SEQUENCE_NUMBERS {
            event["sequence_number"] = sequence_number.into();
        }
        SseEvent { name: event["type"].as_str().map(String::from), data: event.to_string() }
    }
}

impl<F: BlockProtocol> Codec for BlockCodec<F> {
    fn encode_start(&mut self) -> Vec<SseEvent> {
        self.encode_events(F::render_start(&self.request), self.resume_point.token_index.is_some())
    }

    fn encode_token(&mut self, token: &OutputToken) -> Vec<SseEvent> {
        let (request, mut events) = (&self.request, Vec::new());
        self.blocks
            .append_token(request, token, |block, event| events.extend(F::render_block_event(request, block, event)));
        let is_delivered = Some(token.index) <= self.resume_point.token_index;
        if !is_delivered {
            self.undelivered_token_ids.push(token.token.id);
        }
        self.encode_events(events, is_delivered)
    }

    fn encode_end(&mut self, summary: &OutputSummary) -> Vec<SseEvent> {
        let is_cut = matches!(summary.stop_cause, Some(StopCause::Length))
            && self.request.output_options.version >= DecodingVersion::V3;
        let last_event = if is_cut { BlockEvent::Cut } else { BlockEvent::Stop };
        let open_block = self.blocks.get_open_block().into_iter();
        let mut events: Vec<_> =
            open_block.flat_map(|block| F::render_block_event(&self.request, block, last_event)).collect();
        events.extend(F::render_end(&self.blocks.0, summary));
        events.last_mut().into_iter().for_each(|event| add_timings(event, summary));
        self.encode_events(events, false)
    }

    fn encode_heartbeat(&self) -> Option<SseEvent> {
        Some(self.encode_unsaved_event(F::render_heartbeat(&self.request, &self.blocks.0)))
    }

    fn encode_error(&mut self, error: ApiError) -> Vec<SseEvent> {
        let error = error.with_position(self.request.id, self.last_delivered_index.map_or(-1, i64::from));
        let error = if self.request.presentation.prevents_resubmission { error.prevent_resubmission() } else { error };
        let events = match self.resume_point.resubmits_failed_streams && error.status == StatusCode::GONE {
            true => F::render_agent_error(&self.blocks.0, &error),
            false => vec![F::render_error(&error)],
        };
        events.into_iter().map(|event| self.encode_unsaved_event(event)).collect()
    }
}
