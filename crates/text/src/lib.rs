//! Text to token IDs and back: tokenizers, chat templates and the decoding of generated tokens.
//!
//! Two invariants hold. Text in a chat message or a tool definition never becomes a control token. The output for
//! token `i` is a pure function of the request's [`OutputOptions`] and tokens `0..=i`.

mod chat;
mod definition;
mod error;
mod escape;
mod model;
mod output;
mod pipeline;
mod sampling;
mod saved_floats;
mod token_table;
mod tokenizer;

pub use chat::{ChatInput, ChatPrompt, IMAGE_PART_TYPE, ImagePart, PromptImage, TemplateClock, VERBATIM_MEMBER};
pub use definition::RequestStops;
pub use definition::plain::{
    CHATML_TEMPLATE, PLAIN_BOS_ID, PLAIN_END_OF_TURN_ID, PLAIN_EOS_ID, PLAIN_FIRST_PIECE_ID, PLAIN_START_OF_TURN_ID,
};
pub use error::{TextError, TextLoadError};
pub use model::{TextModel, TextOptions};
pub use output::{
    ArgumentTable, ArgumentTags, CallMarkers, ChatOutputOptions, DEEPSEEK_MARKERS, DSML_TAGS, DSML_TOKEN,
    DecodingVersion, DsmlTags, FunctionSyntax, GLM_TAGS, KIMI_MARKERS, OutputDecoder, OutputDelta, OutputOptions,
    QWEN_CODER_TAGS, REASONING_END, REASONING_START, SPACED_DSML_TAGS, ToolCall, ToolCallFormat, ToolTypes,
    ValueSyntax,
};
pub use sampling::SamplingDefaults;
pub use saved_floats::restore_parsed_floats;

/// The version of the rules that turn a request body into a prompt and a grammar, and tokens into a reply. Nodes compare
/// it, and it enters `system_fingerprint`. Raise it in each release that can give one seeded body another reply.
pub const RENDERING_VERSION: u32 = 6;
