//! Renders conversations with a model's Jinja template, as Transformers does.

mod json;
mod messages;
mod python;

use minijinja::syntax::SyntaxConfig;
use minijinja::value::Serde;
use minijinja::{Environment, Error, ErrorKind};
use serde_json::{Map, Value};

use crate::error::TextError;
use crate::escape::Escaper;
use crate::output::{ChatOutputOptions, OutputOptions, REASONING_END, REASONING_START, ToolCallFormat};
use messages::{escape_value, list_parameters, normalize_messages, validate_tools};

const TEMPLATE_NAME: &str = "chat";

/// The fields of a chat request, as the client sent them.
#[derive(Clone, Copy, Default)]
pub struct ChatInput<'a> {
    pub messages: &'a [Value],
    pub tools: &'a [Value],
    /// Further template variables, such as `enable_thinking`.
    pub template_arguments: Option<&'a Map<String, Value>>,
}

pub struct ChatPrompt {
    pub token_ids: Vec<u32>,
    /// How to parse the reply. It has no stop strings yet.
    pub output_options: OutputOptions,
}

pub(crate) struct ChatTemplate {
    environment: Environment<'static>,
    source: String,
    special_tokens: Map<String, Value>,
    tool_call_format: Option<ToolCallFormat>,
}

impl ChatTemplate {
    pub(crate) fn compile(source: &str, bos_token: Option<String>, eos_token: Option<String>) -> Result<Self, String> {
        // Jinja2 reads any line ending as a line feed.
        let source = replace_generation_tags(&source.replace("\r\n", "\n"));
        let mut environment = Environment::new();
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build();
        environment.set_syntax(syntax.expect("the default delimiters are valid"));
        // Debug information would copy client text into errors.
        environment.set_debug(false);
        python::add_python_semantics(&mut environment);
        environment.add_filter("tojson", json::format_json_filter);
        environment.add_function("raise_exception", |message: String| -> Result<String, Error> {
            Err(Error::new(ErrorKind::InvalidOperation, message))
        });
        environment.add_function("strftime_now", |format: &str| {
            jiff::fmt::strtime::format(format, &jiff::ZonedDateTime::now())
                .map_err(|_| Error::new(ErrorKind::InvalidOperation, "invalid date format"))
        });
        environment.add_template_owned(TEMPLATE_NAME, source.clone()).map_err(|error| error.to_string())?;
        let special_tokens = [("bos_token", bos_token), ("eos_token", eos_token)]
            .into_iter()
            .filter_map(|(name, spelling)| Some((name.to_owned(), spelling?.into())))
            .collect();
        Ok(Self { environment, tool_call_format: ToolCallFormat::detect(&source), source, special_tokens })
    }

    /// Returns the prompt, with client text still escaped, and how to parse the reply.
    pub(crate) fn render(
        &self,
        input: &ChatInput,
        escaper: &Escaper,
    ) -> Result<(String, ChatOutputOptions), TextError> {
        validate_tools(input.tools)?;
        let has_tools = !input.tools.is_empty();
        if has_tools && self.tool_call_format.is_none() {
            return Err(TextError::for_parameter("tools", "is not supported by the model's chat template"));
        }
        let mut context = Map::new();
        context.insert("documents".into(), Value::Null);
        context.insert("add_generation_prompt".into(), true.into());
        for (name, value) in input.template_arguments.into_iter().flatten().filter(|(_, value)| !value.is_null()) {
            if ["messages", "tools", "bos_token", "eos_token"].contains(&name.as_str()) {
                let problem = "must not set messages, tools, bos_token or eos_token";
                return Err(TextError::for_parameter("chat_template_kwargs", problem));
            }
            context.insert(name.clone(), escape_value(value, escaper));
        }
        context.extend(self.special_tokens.clone());
        context.insert("messages".into(), normalize_messages(input.messages, self, escaper)?.into());
        let tools = has_tools.then(|| input.tools.iter().map(|tool| escape_value(tool, escaper)).collect::<Value>());
        context.insert("tools".into(), tools.into());

        let text = self.render_context(&context).map_err(|error| self.describe_failure(&error))?;
        self.refuse_omitted_messages(&mut context, &text)?;
        let options = ChatOutputOptions {
            parses_reasoning: self.source.contains(REASONING_START) || self.source.contains(REASONING_END),
            starts_in_reasoning: text.trim_end().ends_with(REASONING_START),
            tool_call_format: self.tool_call_format.filter(|_| has_tools).map(ToolCallFormat::get_reply_format),
            string_parameters: list_parameters(input.tools, &["string"]),
            nullable_string_parameters: list_parameters(input.tools, &["null", "string"]),
        };
        Ok((text, options))
    }

    fn render_context(&self, context: &Map<String, Value>) -> Result<String, Error> {
        self.environment.get_template(TEMPLATE_NAME)?.render(Serde(context))
    }

    /// Many templates skip a role that they do not know, or all but one system message. This checks the first and the
    /// last message of each role, which bounds the number of renderings. Templates may shorten assistant messages.
    fn refuse_omitted_messages(&self, context: &mut Map<String, Value>, text: &str) -> Result<(), TextError> {
        for role in ["system", "developer", "user", "tool"] {
            let messages = context["messages"].as_array().map_or(&[][..], Vec::as_slice);
            let has_role = |message: &Value| message["role"] == role;
            for index in [messages.iter().position(has_role), messages.iter().rposition(has_role)].into_iter().flatten()
            {
                let content = context["messages"][index]["content"].as_str().unwrap_or_default();
                if text.contains(content.trim()) {
                    continue;
                }
                // The template may have transformed the content. It is omitted only if changing it has no effect.
                let changed_content = format!("0{content}0").into();
                let content = std::mem::replace(&mut context["messages"][index]["content"], changed_content);
                if self.render_context(context).is_ok_and(|changed_text| changed_text == text) {
                    let problem = "would be omitted by the model's chat template; move its text into a user message";
                    return Err(TextError::for_parameter(format!("messages[{index}]"), problem));
                }
                context["messages"][index]["content"] = content;
            }
        }
        Ok(())
    }

    /// An error's detail may quote client text, so it is reported only if it is a literal of the template.
    fn describe_failure(&self, error: &Error) -> TextError {
        TextError::TemplateFailed(match error.detail().filter(|detail| self.source.contains(detail)) {
            Some(literal) => literal.to_owned(),
            None => format!("{} in line {} of the template", error.kind(), error.line().unwrap_or(1)),
        })
    }

    fn has_string_literal(&self, text: &str) -> bool {
        self.source.contains(&format!("'{text}'")) || self.source.contains(&format!("\"{text}\""))
    }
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
