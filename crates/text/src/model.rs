//! A model's tokenizer, chat templates and stop tokens.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use caldera_checkpoint::{Checkpoint, Metadata, TokenizerSource};

use crate::chat::{ChatInput, ChatPrompt, ChatTemplate};
use crate::definition::directory::read_directory;
use crate::definition::gguf::read_metadata;
use crate::definition::plain::define_plain_vocabulary;
use crate::definition::{TextDefinition, read_text_file};
use crate::error::{LoadError, TextError};
use crate::output::OutputOptions;
use crate::tokenizer::{TokenEntry, Tokenizer};

/// Changes whenever saved tokens would decode to other text or end at another token.
const DECODING_VERSION: u32 = 1;

/// Control tokens that end a reply in every model that has them. Converted files often declare only one.
const END_OF_TURN_SPELLINGS: &[&str] =
    &["<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|endoftext|>", "<|end_of_text|>", "<|observation|>"];

#[derive(Clone, Debug, Default)]
pub struct TextOptions {
    /// A Jinja file that replaces the model's chat templates.
    pub chat_template_override: Option<PathBuf>,
}

/// What decoding needs.
pub(crate) struct TokenTable {
    pub entries: Vec<TokenEntry>,
    pub stop_token_ids: Vec<u32>,
    pub adds_space_prefix: bool,
}

pub struct TextModel {
    tokenizer: Tokenizer,
    pub(crate) table: Arc<TokenTable>,
    /// The BOS token, if every prompt must start with it.
    required_bos_id: Option<u32>,
    chat_template: Result<ChatTemplate, TextError>,
    tool_template: Option<Result<ChatTemplate, TextError>>,
    fingerprint: [u8; 32],
}

impl TextModel {
    pub fn load(checkpoint: &Checkpoint, options: TextOptions) -> Result<Self, LoadError> {
        match checkpoint.get_tokenizer_source() {
            TokenizerSource::Gguf(metadata) => Self::from_metadata(metadata, options),
            TokenizerSource::Directory(directory) => Self::load_directory(directory, options),
        }
    }

    pub fn from_metadata(metadata: &Metadata, options: TextOptions) -> Result<Self, LoadError> {
        Self::from_definition(read_metadata(metadata)?, options, &[])
    }

    /// Loads `tokenizer.json` and the configuration files beside it.
    pub fn load_directory(directory: &Path, options: TextOptions) -> Result<Self, LoadError> {
        Self::from_definition(read_directory(directory)?, options, &[])
    }

    /// Builds a model for scripted tests. IDs below 256 are bytes, and text encodes to those. `pieces[i]` has the ID
    /// `PLAIN_FIRST_PIECE_ID + i`. `PLAIN_EOS_ID` and `PLAIN_END_OF_TURN_ID` are the stop tokens.
    pub fn from_plain_vocabulary(pieces: &[&[u8]], chat_template: Option<&str>) -> Self {
        define_plain_vocabulary(chat_template)
            .and_then(|definition| Self::from_definition(definition, TextOptions::default(), pieces))
            .expect("the byte vocabulary is valid")
    }

    fn from_definition(
        mut definition: TextDefinition,
        options: TextOptions,
        extra_pieces: &[&[u8]],
    ) -> Result<Self, LoadError> {
        if let Some(path) = &options.chat_template_override {
            definition.chat_template = Some(read_text_file(path)?);
            definition.tool_template = None;
        }
        let TextDefinition { bos_id, eos_id, chat_template, tool_template, adds_space_prefix, .. } = definition;
        let all_sources: String = chat_template.iter().chain(&tool_template).map(String::as_str).collect();
        let tokenizer = Tokenizer::new(definition.tokenizer_json, &all_sources)?;
        let mut entries = tokenizer.get_entries().to_vec();
        entries.extend(extra_pieces.iter().map(|&piece| TokenEntry { bytes: piece.into(), is_special: false }));

        let mut stop_token_ids = definition.other_stop_ids;
        stop_token_ids.extend(eos_id);
        stop_token_ids.extend(END_OF_TURN_SPELLINGS.iter().filter_map(|name| tokenizer.find_control_token(name)));
        stop_token_ids.sort_unstable();
        stop_token_ids.dedup();
        if let Some(id) = stop_token_ids.iter().chain(&bos_id).find(|&&id| id as usize >= entries.len()) {
            let cause = format!("the BOS or EOS ID {id} is not below the token count of {}", entries.len());
            return Err(LoadError::InvalidTokenizer(cause));
        }

        let get_spelling = |id: u32| String::from_utf8_lossy(&entries[id as usize].bytes).into_owned();
        let compile =
            |source: String| ChatTemplate::compile(&source, bos_id.map(get_spelling), eos_id.map(get_spelling));
        let chat_template = chat_template.map(compile);
        if let (Some(path), Some(Err(cause))) = (options.chat_template_override, &chat_template) {
            return Err(LoadError::InvalidTemplate { path, cause: cause.clone() });
        }
        let refuse_chat = |cause| TextError::TemplateUnavailable(format!("the model's template is invalid ({cause})"));
        let chat_template = match chat_template {
            Some(compiled) => compiled.map_err(refuse_chat),
            None => Err(TextError::TemplateUnavailable("the model has no chat template".into())),
        };
        let tool_template = tool_template.map(|source| compile(source).map_err(refuse_chat));
        let table = Arc::new(TokenTable { entries, stop_token_ids, adds_space_prefix });
        let required_bos_id = bos_id.filter(|_| definition.adds_bos);
        let fingerprint = compute_fingerprint(&table);
        Ok(Self { tokenizer, table, required_bos_id, chat_template, tool_template, fingerprint })
    }

    /// Encodes the prompt of a plain completion. The client writes the whole prompt, so a control token's spelling
    /// stands for that token.
    pub fn encode_prompt(&self, text: &str) -> Result<Vec<u32>, TextError> {
        Ok(self.ensure_bos(self.tokenizer.encode_raw(text)?))
    }

    /// Validates a conversation, renders it with the generation prompt, and encodes it.
    pub fn encode_chat(&self, input: &ChatInput) -> Result<ChatPrompt, TextError> {
        let template = self.tool_template.as_ref().filter(|_| !input.tools.is_empty()).unwrap_or(&self.chat_template);
        let (text, chat) = template.as_ref().map_err(Clone::clone)?.render(input, self.tokenizer.get_escaper())?;
        Ok(ChatPrompt {
            token_ids: self.ensure_bos(self.tokenizer.encode_escaped(&text)?),
            output_options: OutputOptions { stop_strings: Vec::new(), chat: Some(chat) },
        })
    }

    fn ensure_bos(&self, mut token_ids: Vec<u32>) -> Vec<u32> {
        if let Some(bos_id) = self.required_bos_id.filter(|id| token_ids.first() != Some(id)) {
            token_ids.insert(0, bos_id);
        }
        token_ids
    }

    /// Returns the EOS and end-of-turn tokens, in ascending order.
    pub fn get_stop_token_ids(&self) -> &[u32] {
        &self.table.stop_token_ids
    }

    /// Returns a token's bytes, which for a control token are its spelling. A padding ID past the vocabulary has none.
    pub fn get_token_bytes(&self, token_id: u32) -> &[u8] {
        self.table.entries.get(token_id as usize).map_or(&[], |entry| &entry.bytes)
    }

    pub fn get_token_count(&self) -> usize {
        self.table.entries.len()
    }

    /// Returns a hash of all that determines the text of saved tokens. It omits the chat template, because a saved
    /// request holds its prompt's token IDs and its `OutputOptions`.
    pub fn get_fingerprint(&self) -> [u8; 32] {
        self.fingerprint
    }
}

fn compute_fingerprint(table: &TokenTable) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&DECODING_VERSION.to_le_bytes()).update(&[u8::from(table.adds_space_prefix)]);
    hasher.update(&(table.entries.len() as u64).to_le_bytes());
    for entry in &table.entries {
        hasher.update(&(entry.bytes.len() as u64).to_le_bytes()).update(&entry.bytes);
        hasher.update(&[u8::from(entry.is_special)]);
    }
    for id in &table.stop_token_ids {
        hasher.update(&id.to_le_bytes());
    }
    hasher.finalize().into()
}
