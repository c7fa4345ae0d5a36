//! Errors of loading and of encoding. None contains client text.

use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum TextLoadError {
    #[error(transparent)]
    Metadata(#[from] caldera_checkpoint::CheckpointError),
    #[error("cannot read {path}: {cause}")]
    UnreadableFile { path: PathBuf, cause: String },
    #[error("{key} {name:?} is not supported; the supported values are {supported}")]
    Unsupported { key: &'static str, name: String, supported: String },
    #[error("the model's tokenizer is invalid: {0}")]
    InvalidTokenizer(String),
    #[error("the model's sampling default is invalid: {0}; override it in [settings.sampling] of the cluster file")]
    InvalidSamplingDefault(String),
    #[error("the chat template {path} is invalid: {cause}")]
    InvalidTemplate { path: PathBuf, cause: String },
}

/// Why a request's text cannot be encoded. Repeating the request gives the same error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    #[error("{parameter} {problem}")]
    InvalidParameter { parameter: String, problem: &'static str },
    #[error("chat is unavailable because {0}; start the nodes with --chat-template FILE, or use /v1/completions")]
    TemplateUnavailable(String),
    #[error("the model's chat template refused the messages: {0}")]
    TemplateFailed(String),
    #[error(
        "{parameter} has `{switch}` after a URL and CJK text, where it may be a switch or a part of the URL; put a \
         space before a switch, or set `enable_thinking` in `chat_template_kwargs` to keep it as text"
    )]
    AmbiguousSwitch { parameter: String, switch: &'static str },
    #[error("the tokenizer cannot encode the text")]
    EncodingFailed,
    #[error("the text has {byte_count} bytes, and the memory_limit of this node allows tokenizing {max_byte_count}")]
    TextTooLarge { byte_count: usize, max_byte_count: usize },
}

impl TextError {
    pub(crate) fn for_parameter(parameter: impl Into<String>, problem: &'static str) -> Self {
        Self::InvalidParameter { parameter: parameter.into(), problem }
    }

    /// Returns the path of the request field at fault, such as `messages[2].role`.
    pub fn get_parameter(&self) -> &str {
        match self {
            Self::InvalidParameter { parameter, .. } | Self::AmbiguousSwitch { parameter, .. } => parameter,
            Self::TemplateUnavailable(_) | Self::TemplateFailed(_) => "messages",
            Self::EncodingFailed | Self::TextTooLarge { .. } => "prompt",
        }
    }
}
