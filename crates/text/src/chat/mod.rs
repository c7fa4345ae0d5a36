//! Renders conversations with a model's Jinja template, as Transformers does.

mod clock;
mod conversation;
mod fragments;
mod images;
mod json;
mod markup;
mod messages;
mod python;
mod results;
mod values;

use std::collections::{BTreeMap, HashSet};

use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, Error, ErrorKind};
use serde_json::{Map, Value, json};

use crate::error::TextError;
use crate::escape::{EscapeRules, Escaper, is_word_character, list_tags, remove_escapes};
use crate::output::{ChatOutputOptions, OutputOptions, REASONING_END, REASONING_START, ToolCallFormat, ToolTypes};
use clock::RequestTime;
pub use clock::TemplateClock;
use conversation::{Conversation, cut_at_continuation, is_limit_error};
pub(crate) use images::expand_placeholders;
pub use images::{IMAGE_PART_TYPE, ImagePart, PromptImage};
use messages::{CallConvention, SystemConvention, validate_tools};

const TEMPLATE_NAME: &str = "chat";
/// If this member of an assistant's message is `true`, its content has no reasoning, whatever tags it starts with.
pub const VERBATIM_MEMBER: &str = "is_verbatim";

/// The fields of a chat request, as the client sent them.
#[derive(Clone, Copy, Default)]
pub struct ChatInput<'a> {
    pub messages: &'a [Value],
    pub tools: &'a [Value],
    /// The messages define this many of the last `tools`, so the template does not get them.
    pub inline_tool_count: usize,
    /// Further template variables, such as `enable_thinking`.
    pub template_arguments: Option<&'a Map<String, Value>>,
    /// Whether the prompt must start with the model's prefix, such as BOS. `None` selects the model's default.
    pub adds_special_tokens: Option<bool>,
    /// The prompt ends inside the last message, which must be an assistant's, so that the reply continues its text.
    pub continues_final_message: bool,
    /// Calls in the reply are parsed also without `tools`, if the template has a format for them.
    pub always_parses_calls: bool,
}

pub struct ChatPrompt {
    pub token_ids: Vec<u32>,
    /// In the order of their positions.
    pub images: Vec<PromptImage>,
    /// How to parse the reply. It has no stop strings yet.
    pub output_options: OutputOptions,
}

pub(crate) struct ChatTemplate {
    environment: Environment<'static>,
    clock: TemplateClock,
    source: String,
    /// The words of `source`, in lower case.
    source_words: HashSet<String>,
    /// The tags of `source`, such as `<tool_response>`, for which it may search a message.
    source_tags: HashSet<String>,
    /// Variables such as `bos_token`.
    token_spellings: BTreeMap<String, String>,
    /// The spelling of the token that stands for an image, if the model reads images.
    image_placeholder: Option<String>,
    call_convention: CallConvention,
    system_convention: SystemConvention,
    renders_developer_role: bool,
    /// Whether the template prints the `name` of a user message.
    renders_names: bool,
    /// The variable from which the template reads the tools.
    tool_variable: &'static str,
    /// The template renders calls, but not the tools.
    needs_tool_description: bool,
    tool_call_format: Option<ToolCallFormat>,
    /// See `ChatOutputOptions::has_unpadded_values`.
    has_unpadded_values: bool,
}

impl ChatTemplate {
    pub(crate) fn compile(
        source: &str,
        token_spellings: &BTreeMap<String, String>,
        image_placeholder: Option<String>,
        escaper: &Escaper,
        clock: TemplateClock,
    ) -> Result<Self, String> {
        let source = replace_generation_tags(source);
        let mut environment = Environment::new();
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build();
        let syntax = syntax.expect("the default delimiters are valid");
        environment.set_syntax(syntax.clone());
        // Debug information would copy client text into errors.
        environment.set_debug(false);
        python::add_python_semantics(&mut environment);
        markup::add_markup_filters(&mut environment);
        environment.add_filter("tojson", json::format_json_filter);
        environment.add_function("raise_exception", |message: String| -> Result<String, Error> {
            Err(Error::new(ErrorKind::InvalidOperation, message))
        });
        markup::replace_operators(&source, TEMPLATE_NAME, syntax)
            .and_then(|source| environment.add_template_owned(TEMPLATE_NAME, source))
            .map_err(|error| error.to_string())?;
        let variables =
            environment.get_template(TEMPLATE_NAME).map_err(|error| error.to_string())?.undeclared_variables(false);
        let tool_call_format = ToolCallFormat::detect(&source);
        let mut template = Self {
            environment,
            clock,
            source_words: source.split(|next| !is_word_character(next)).map(str::to_ascii_lowercase).collect(),
            source_tags: list_tags(&source).map(|(_, tag)| tag.to_owned()).collect(),
            token_spellings: token_spellings.clone(),
            image_placeholder,
            call_convention: CallConvention::default(),
            system_convention: SystemConvention::default(),
            // The samples below must reach the template unchanged.
            renders_developer_role: true,
            renders_names: true,
            tool_variable: if !variables.contains("tools") && variables.contains("xml_tools") {
                "xml_tools"
            } else {
                "tools"
            },
            needs_tool_description: tool_call_format == Some(ToolCallFormat::DeepSeek) && !variables.contains("tools"),
            tool_call_format,
            has_unpadded_values: false,
            source,
        };
        let (convention, sample_call) = template.detect_call_convention(escaper).unwrap_or_default();
        (template.call_convention, template.has_unpadded_values) =
            (convention, sample_call.contains(">sample_value</parameter>"));
        template.call_convention.needs_single_call = !sample_call.is_empty() && !template.renders_second_call(escaper);
        template.call_convention.needs_separate_content = template.omits_content_beside_call(escaper);
        template.renders_developer_role = template.detect_developer_role(escaper);
        let named_message = json!({"role": "user", "name": "sample_name", "content": "Question"});
        template.renders_names =
            template.render_sample(&[named_message], escaper).is_some_and(|text| text.contains("sample_name"));
        template.system_convention = template.detect_system_convention(escaper);
        Ok(template)
    }

    fn render_sample(&self, messages: &[Value], escaper: &Escaper) -> Option<String> {
        let input = ChatInput { messages, ..ChatInput::default() };
        Conversation::new(self, &input, escaper, &EscapeRules::default(), &RequestTime::new(&self.clock))
            .ok()?
            .render_text(self.call_convention)
            .ok()
    }

    /// Returns the offset at which the template renders a message of each of `roles`, or `None` if it fails.
    fn locate_roles(&self, roles: &[&str], escaper: &Escaper) -> Option<Vec<Option<usize>>> {
        let messages: Vec<_> =
            (0..).zip(roles).map(|(index, role)| json!({"role": role, "content": format!("sample_{index}")})).collect();
        let text = self.render_sample(&messages, escaper)?;
        Some((0..roles.len()).map(|index| text.find(&format!("sample_{index}"))).collect())
    }

    /// Returns whether the template renders a message of each of `roles`, or `None` if it fails.
    fn render_roles(&self, roles: &[&str], escaper: &Escaper) -> Option<bool> {
        Some(self.locate_roles(roles, escaper)?.iter().all(Option::is_some))
    }

    /// The template must name the role, since many print any role, and must render it wherever it renders `system`.
    fn detect_developer_role(&self, escaper: &Escaper) -> bool {
        let [developer_results, system_results] = ["developer", "system"].map(|role| {
            [&[role, "user"][..], &["system", role, "user"], &["user", "assistant", role, "user"]]
                .map(|roles| self.render_roles(roles, escaper) == Some(true))
        });
        // System messages can be joined, so one that is rendered at the start stands for all positions.
        let needed_count = if system_results[0] { developer_results.len() } else { 1 };
        self.has_string_literal("developer") && developer_results[..needed_count].iter().all(|&is_rendered| is_rendered)
    }

    fn detect_system_convention(&self, escaper: &Escaper) -> SystemConvention {
        if self.render_roles(&["system", "user"], escaper) != Some(true) {
            return SystemConvention::default();
        }
        let later_offsets = self.locate_roles(&["user", "assistant", "system", "user"], escaper);
        SystemConvention {
            needs_single_message: later_offsets.is_none()
                || self.render_roles(&["system", "system", "user"], escaper) != Some(true),
            lacks_later_messages: later_offsets.is_none_or(|offsets| offsets[2] <= offsets[0].max(offsets[1])),
        }
    }

    /// Returns the first convention with which the template renders a sample tool call, and that rendering.
    fn detect_call_convention(&self, escaper: &Escaper) -> Option<(CallConvention, String)> {
        let messages = create_call_sample(&["sample_value"]);
        let input = ChatInput { messages: &messages, ..ChatInput::default() };
        let conversation =
            Conversation::new(self, &input, escaper, &EscapeRules::default(), &RequestTime::new(&self.clock)).ok()?;
        let conventions = [(false, false), (false, true), (true, false), (true, true)].map(
            |(needs_null_content, needs_encoded_arguments)| CallConvention {
                needs_null_content,
                needs_encoded_arguments,
                needs_names_in_ids: self.tool_call_format == Some(ToolCallFormat::Kimi),
                ..CallConvention::default()
            },
        );
        // A template that prints the arguments unchanged writes an object with Python's quotes.
        let is_rendered = |text: &String| text.contains("sample_value") && !text.contains("{'key': 'sample_value'}");
        conventions
            .into_iter()
            .find_map(|convention| Some((convention, conversation.render_text(convention).ok().filter(is_rendered)?)))
    }

    fn omits_content_beside_call(&self, escaper: &Escaper) -> bool {
        let mut messages = create_call_sample(&["sample_value"]);
        messages[1]["content"] = "sample_content".into();
        self.render_sample(&messages, escaper).is_some_and(|text| !text.contains("sample_content"))
    }

    fn renders_second_call(&self, escaper: &Escaper) -> bool {
        let values = ["sample_value", "second_value"];
        self.render_sample(&create_call_sample(&values), escaper)
            .is_some_and(|text| values.iter().all(|value| text.contains(value)))
    }

    /// Returns the prompt, with client text still escaped, its images, and how to parse the reply.
    pub(crate) fn render(
        &self,
        input: &ChatInput,
        escaper: &Escaper,
    ) -> Result<(String, Vec<ImagePart>, ChatOutputOptions), TextError> {
        validate_tools(input.tools)?;
        let has_tools = !input.tools.is_empty();
        if has_tools && self.tool_call_format.is_none() {
            return Err(TextError::for_parameter("tools", "is not supported by the model's chat template"));
        }
        let describe_failure = |error| self.describe_failure(&error);
        let time = RequestTime::new(&self.clock);
        let conversation = Conversation::new(self, input, escaper, &EscapeRules::default(), &time)?;
        let text = conversation.render_text(self.call_convention).map_err(describe_failure)?;
        if let Some(path) = conversation.find_omitted_part(self.call_convention).map_err(describe_failure)? {
            let problem = match path.starts_with("tools") {
                true => "would be omitted by the model's chat template; check its members and the system message",
                false => "would be omitted by the model's chat template; move its text into a user message",
            };
            return Err(TextError::for_parameter(path, problem));
        }
        let text = self.break_fragments(input, escaper, &time, &conversation, text)?;
        let text = if input.continues_final_message { cut_at_continuation(text)? } else { text };
        let tool_call_format = self
            .tool_call_format
            .filter(|_| has_tools || input.always_parses_calls)
            .map(ToolCallFormat::get_reply_format);
        let needs_types = tool_call_format.is_some_and(ToolCallFormat::has_unquoted_values);
        let continued_text = conversation.get_continued_text().trim();
        let is_opened = |text: &str| text.trim_end().ends_with(REASONING_START);
        // Either the message or the template has opened the reasoning.
        let continues_reasoning = !continued_text.is_empty()
            && !continued_text.contains(REASONING_END)
            && (continued_text.starts_with(REASONING_START)
                || remove_escapes(&text)
                    .trim_end()
                    .strip_suffix(&remove_escapes(continued_text))
                    .is_some_and(is_opened));
        let list_names = || {
            let messages = input.messages.iter().filter(|_| input.always_parses_calls);
            let earlier_calls = messages.filter_map(|message| message["tool_calls"].as_array()).flatten();
            let objects = input.tools.iter().chain(earlier_calls);
            objects.filter_map(|object| Some(object["function"]["name"].as_str()?.to_owned())).collect()
        };
        let options = ChatOutputOptions {
            parses_reasoning: continued_text.is_empty()
                && (self.source.contains(REASONING_START) || self.source.contains(REASONING_END)),
            starts_in_reasoning: is_opened(&text) || continues_reasoning,
            starts_after_reasoning: text.trim_end().ends_with(REASONING_END),
            continues_text: !continued_text.is_empty() && !is_opened(&text),
            printed_time_hash: time.hash_printed_texts(),
            has_unpadded_values: self.has_unpadded_values,
            bare_call_names: (tool_call_format == Some(ToolCallFormat::Llama3)).then(list_names),
            tool_call_format,
            tool_types: if needs_types { ToolTypes::from_tools(input.tools) } else { ToolTypes::default() },
            ..ChatOutputOptions::default()
        };
        Ok((text, conversation.list_image_parts(input)?, options))
    }

    /// An error's detail may quote client text, so it is reported only if it is a literal of the template.
    fn describe_failure(&self, error: &Error) -> TextError {
        if is_limit_error(error) {
            return TextError::TemplateFailed("rendering exceeded the limit on its work or its output".into());
        }
        TextError::TemplateFailed(match error.detail().filter(|detail| self.source.contains(detail)) {
            Some(literal) => literal.to_owned(),
            None => format!("{} in line {} of the template", error.kind(), error.line().unwrap_or(1)),
        })
    }

    fn has_string_literal(&self, text: &str) -> bool {
        self.source.contains(&format!("'{text}'")) || self.source.contains(&format!("\"{text}\""))
    }
}

/// Returns a question, a reply with one call for each of `argument_values`, and their results.
fn create_call_sample(argument_values: &[&str]) -> Vec<Value> {
    let create_pair = |(index, value)| {
        let (id, function) =
            (format!("call{index:05}"), json!({"name": "sample_function", "arguments": {"key": value}}));
        (json!({"id": id, "function": function}), json!({"role": "tool", "tool_call_id": id, "content": "Result"}))
    };
    let (calls, results): (Vec<_>, Vec<_>) = argument_values.iter().enumerate().map(create_pair).unzip();
    let question = json!({"role": "user", "content": "Question"});
    [question, json!({"role": "assistant", "tool_calls": calls})].into_iter().chain(results).collect()
}

/// Transformers' `{% generation %}` block marks tokens for training, and renders its body unchanged.
fn replace_generation_tags(source: &str) -> String {
    let mut parts = source.split("{%");
    let mut output = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        output.push_str("{%");
        match part.split_once("%}").map(|(tag, _)| tag.trim_matches(['-', '+', ' '])) {
            Some("generation") => output.push_str(&part.replacen("generation", "if true", 1)),
            Some("endgeneration") => output.push_str(&part.replacen("endgeneration", "endif", 1)),
            _ => output.push_str(part),
        }
    }
    output
}
