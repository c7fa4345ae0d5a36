//! Decides whether a reply may deliver its calls and end its turn, from what its client receives and without the grammar.

mod multiples;
mod schema;

use caldera_text::{DecodingVersion, OutputDecoder, OutputOptions, TextModel, ToolCall};
use serde::{Deserialize, Serialize};

use self::schema::SchemaValidator;
use crate::lark::GrammarInput;
use crate::schema::SchemaResult;
use crate::tool_calls::{get_function_name, get_parameter_schema, is_strict};

/// The checkpoint stays this far behind the output. That exceeds the drafts and tentative tokens that a later mask
/// replaces, so each token is decoded a bounded number of times.
const CHECKPOINT_LAG_TOKEN_COUNT: usize = 32;

/// What a complete reply must satisfy.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplySchemas {
    /// For a reply without calls.
    content: Option<SchemaValidator>,
    /// (function name, parameters). Only a strict tool has the latter.
    functions: Vec<(String, Option<SchemaValidator>)>,
    requires_call: bool,
}

impl ReplySchemas {
    pub fn compile(input: &GrammarInput) -> SchemaResult<Self> {
        let compile_function = |tool| {
            let parameters = is_strict(tool).then(|| SchemaValidator::compile(&get_parameter_schema(tool)));
            Ok((get_function_name(tool).to_owned(), parameters.transpose()?))
        };
        Ok(Self {
            content: input.rules.json_schema.as_ref().map(SchemaValidator::compile).transpose()?,
            functions: input.list_allowed_tools().map(compile_function).collect::<SchemaResult<_>>()?,
            requires_call: input.rules.tool_choice.requires_call(),
        })
    }

    pub fn count_schema_bytes(&self) -> usize {
        let validators = self.functions.iter().flat_map(|(_, parameters)| parameters).chain(&self.content);
        validators.map(SchemaValidator::get_schema_byte_count).sum()
    }

    fn accepts_call(&self, name: &str, arguments: &str, version: DecodingVersion) -> bool {
        let mut functions = self.functions.iter().filter(|(other_name, _)| other_name == name);
        functions
            .any(|(_, parameters)| parameters.as_ref().is_none_or(|schema| schema.accepts_json(arguments, version)))
    }
}

/// Saved in a definition.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validation {
    pub schemas: ReplySchemas,
    /// Those of the request, without its stop strings.
    pub output_options: OutputOptions,
}

impl Validation {
    /// Returns whether a spliced value fails the reply. Requests of version 0.7.0 keep their tokens instead.
    pub fn preserves_values(&self) -> bool {
        self.output_options.version >= DecodingVersion::V4
    }

    fn accepts_call(&self, call: &ToolCall) -> bool {
        self.schemas.accepts_call(&call.name, &call.arguments, self.output_options.version)
            && !self.output_options.rejects_json(&call.arguments)
    }

    fn accepts_content(&self, content: &str) -> bool {
        self.schemas.content.as_ref().is_none_or(|schema| {
            schema.accepts_json(content, self.output_options.version) && !self.output_options.rejects_json(content)
        })
    }
}

/// What a client has received after some tokens.
#[derive(Clone)]
struct DecodedReply {
    decoder: OutputDecoder,
    /// Empty without `ReplySchemas::content`.
    content: String,
    has_invalid_call: bool,
}

impl DecodedReply {
    fn push_token(&mut self, validation: &Validation, token_id: u32, is_last: bool) {
        let (delta, schemas) = (self.decoder.push(token_id, is_last), &validation.schemas);
        self.has_invalid_call |= delta.tool_calls.iter().any(|call| !validation.accepts_call(call));
        if schemas.content.is_some() {
            self.content += &delta.text;
        } else if let Some(format) = validation.output_options.get_tool_call_format() {
            // The decoder delivers a call that it cannot parse as text.
            self.has_invalid_call |= format.get_start_markers().iter().any(|marker| delta.text.contains(marker));
        }
    }
}

#[derive(Default)]
pub struct ReplyValidator {
    /// The reply after `checkpoint_token_ids`.
    checkpoint: Option<DecodedReply>,
    checkpoint_token_ids: Vec<u32>,
}

impl ReplyValidator {
    /// Returns whether the complete calls of `generated` are valid, and with `may_end`, whether the whole reply is valid if
    /// a stop token follows. `stop_token_ids` must not be empty.
    pub fn accepts_reply(
        &mut self,
        validation: &Validation,
        text_model: &TextModel,
        stop_token_ids: &[u32],
        generated: &[u32],
        may_end: bool,
    ) -> bool {
        let last_bytes = generated.last().map_or(&[][..], |&token_id| text_model.get_token_bytes(token_id));
        let may_follow_call =
            !validation.schemas.functions.is_empty() && last_bytes.iter().any(|byte| b"}>".contains(byte));
        if !may_end && !may_follow_call {
            return true;
        }
        if !generated.starts_with(&self.checkpoint_token_ids) {
            *self = Self::default();
        }
        let checkpoint = self.checkpoint.get_or_insert_with(|| {
            let options =
                OutputOptions { stop_token_ids: Some(stop_token_ids.into()), ..validation.output_options.clone() };
            let decoder = OutputDecoder::new(text_model, &options);
            DecodedReply { decoder, content: String::new(), has_invalid_call: false }
        });
        let new_token_ids = &generated[self.checkpoint_token_ids.len()..];
        let (final_token_ids, recent_token_ids) =
            new_token_ids.split_at(new_token_ids.len().saturating_sub(CHECKPOINT_LAG_TOKEN_COUNT));
        final_token_ids.iter().for_each(|&token_id| checkpoint.push_token(validation, token_id, false));
        self.checkpoint_token_ids.extend(final_token_ids);
        let mut reply = checkpoint.clone();
        recent_token_ids.iter().for_each(|&token_id| reply.push_token(validation, token_id, false));
        if !may_end {
            let mut pending_calls = reply.decoder.list_pending_calls().into_iter();
            return !reply.has_invalid_call && pending_calls.all(|call| validation.accepts_call(&call));
        }
        reply.push_token(validation, stop_token_ids[0], true);
        let is_valid_without_calls = || !validation.schemas.requires_call && validation.accepts_content(&reply.content);
        !reply.has_invalid_call && (reply.decoder.get_tool_call_count() > 0 || is_valid_without_calls())
    }
}
