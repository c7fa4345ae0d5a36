//! A model's tokenizer, chat templates and stop tokens.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use caldera_checkpoint::{Checkpoint, EncoderConfig, Metadata, TextFiles, TokenizerSource};

use crate::chat::{ChatInput, ChatPrompt, ChatTemplate, TemplateClock, expand_placeholders};
use crate::definition::directory::read_directory;
use crate::definition::gguf::read_metadata;
use crate::definition::plain::define_plain_vocabulary;
use crate::definition::{RequestStops, TextDefinition, parse_added_tokens, read_text_file};
use crate::error::{TextError, TextLoadError};
use crate::output::{DecodingVersion, OutputOptions};
use crate::sampling::SamplingDefaults;
use crate::token_table::{TokenEntry, TokenTable};
use crate::tokenizer::Tokenizer;

#[derive(Clone, Debug, Default)]
pub struct TextOptions {
    /// A Jinja file that replaces the model's chat templates.
    pub chat_template_override: Option<PathBuf>,
    /// Each value replaces the model's default.
    pub sampling_overrides: SamplingDefaults,
    pub clock: TemplateClock,
}

pub struct TextModel {
    tokenizer: Tokenizer,
    table: Arc<TokenTable>,
    /// The table of `DecodingVersion::V1`, which lacks the tokens of `tokenizer_config.json`. Usually it is `table`.
    v1_table: Arc<TokenTable>,
    request_stops: RequestStops,
    prefix_ids: Vec<u32>,
    adds_prefix_to_chat: bool,
    image_config: Option<EncoderConfig>,
    /// By the names of template variables, such as `eos_token`.
    token_spellings: BTreeMap<String, String>,
    chat_template: Result<ChatTemplate, TextError>,
    tool_template: Option<Result<ChatTemplate, TextError>>,
    sampling_defaults: SamplingDefaults,
    unsupported_sampling_names: Vec<&'static str>,
    encoding_hash: [u8; 32],
    template_hash: [u8; 32],
    /// The content of `TextOptions::chat_template_override`.
    override_source: Option<String>,
}

impl TextModel {
    pub fn load(checkpoint: &Checkpoint, options: TextOptions) -> Result<Self, TextLoadError> {
        Self::from_definition(read_definition(checkpoint)?, options, &[])
    }

    /// Like `load`, with the template that `self` has read from `chat_template_override`, since that file may have changed.
    pub fn reload(&self, checkpoint: &Checkpoint, options: TextOptions) -> Result<Self, TextLoadError> {
        Self::build_model(read_definition(checkpoint)?, options, self.override_source.clone(), &[])
    }

    pub fn from_metadata(metadata: &Metadata, options: TextOptions) -> Result<Self, TextLoadError> {
        Self::from_definition(read_metadata(metadata)?, options, &[])
    }

    /// Loads `tokenizer.json` and the configuration files beside it.
    pub fn load_directory(directory: &Path, options: TextOptions) -> Result<Self, TextLoadError> {
        Self::from_definition(read_directory(&TextFiles::read_directory(directory)?)?, options, &[])
    }

    /// Builds a model for scripted tests. IDs below 256 are bytes, and text encodes to those. `pieces[i]` has the ID
    /// `PLAIN_FIRST_PIECE_ID + i`. `PLAIN_EOS_ID` and `PLAIN_END_OF_TURN_ID` are the stop tokens.
    pub fn from_plain_vocabulary(pieces: &[&[u8]], chat_template: Option<&str>) -> Self {
        Self::from_special_vocabulary(pieces, &[], chat_template)
    }

    /// Like `from_plain_vocabulary`, with a special token for each of `special_pieces` after those of `pieces`.
    pub fn from_special_vocabulary(pieces: &[&[u8]], special_pieces: &[&[u8]], chat_template: Option<&str>) -> Self {
        let create_entry =
            |(index, &piece): (usize, &&[u8])| TokenEntry { bytes: piece.into(), is_special: index >= pieces.len() };
        let entries: Vec<_> = pieces.iter().chain(special_pieces).enumerate().map(create_entry).collect();
        define_plain_vocabulary(chat_template)
            .and_then(|definition| Self::from_definition(definition, TextOptions::default(), &entries))
            .expect("the byte vocabulary is valid")
    }

    fn from_definition(
        definition: TextDefinition,
        options: TextOptions,
        extra_entries: &[TokenEntry],
    ) -> Result<Self, TextLoadError> {
        let override_source = options.chat_template_override.as_deref().map(read_text_file).transpose()?;
        Self::build_model(definition, options, override_source, extra_entries)
    }

    fn build_model(
        mut definition: TextDefinition,
        options: TextOptions,
        override_source: Option<String>,
        extra_entries: &[TokenEntry],
    ) -> Result<Self, TextLoadError> {
        if override_source.is_some() {
            definition.chat_template.clone_from(&override_source);
            definition.tool_template = None;
        }
        let TextDefinition { mut tokenizer_json, chat_template, tool_template, prefix_ids, .. } = definition;
        let all_sources: String = chat_template.iter().chain(&tool_template).map(String::as_str).collect();
        let published_tokens = parse_added_tokens(&tokenizer_json)?;
        let added_tokens = definition.configured_tokens.unwrap_or_else(|| published_tokens.clone());
        let build_table = |tokens, stop_ids| -> Result<TokenTable, TextLoadError> {
            let mut table = TokenTable::new(&tokenizer_json, tokens, stop_ids, &all_sources)?;
            table.entries.extend_from_slice(extra_entries);
            Ok(TokenTable { adds_space_prefix: definition.adds_space_prefix, ..table })
        };
        let all_stop_ids = [&definition.stop_ids[..], &definition.configured_stop_ids].concat();
        let table = Arc::new(build_table(&added_tokens, all_stop_ids)?);
        let v1_table = build_table(&published_tokens, definition.stop_ids)?;
        let v1_table = if v1_table == *table { Arc::clone(&table) } else { Arc::new(v1_table) };
        let token_count = table.entries.len();
        if let Some(id) = table.stop_token_ids.iter().chain(&prefix_ids).find(|&&id| id as usize >= token_count) {
            let cause = format!("the BOS or EOS ID {id} is not below the token count of {token_count}");
            return Err(TextLoadError::InvalidTokenizer(cause));
        }

        let mut request_stops = definition.request_stops;
        request_stops.token_ids.retain(|&id| (id as usize) < token_count && !table.stop_token_ids.contains(&id));

        let mut token_spellings = definition.token_spellings;
        for (name, id) in definition.token_ids {
            if let Some(entry) = table.entries.get(id as usize) {
                token_spellings.entry(name).or_insert_with(|| String::from_utf8_lossy(&entry.bytes).into_owned());
            }
        }
        tokenizer_json.sort_all_objects();
        let adds_prefix_to_chat = definition.adds_prefix_to_chat;
        let encoding_hash = hash_json(&(&tokenizer_json, &added_tokens, &prefix_ids, adds_prefix_to_chat));
        let tokenizer = Tokenizer::new(tokenizer_json, added_tokens, &all_sources)?;

        // Jinja2 reads any line ending as a line feed, and ignores the last one.
        let [chat_template, tool_template] =
            [chat_template, tool_template].map(|source| source.map(|source| source.replace("\r\n", "\n")));
        let hashed_sources = [&chat_template, &tool_template]
            .map(|source| source.as_deref().map(|source| source.strip_suffix('\n').unwrap_or(source)));
        let mut template_hash = hash_json(&(hashed_sources, &token_spellings, &options.clock));
        if request_stops != RequestStops::default() {
            template_hash = hash_json(&(template_hash, &request_stops));
        }
        let (image_config, mut image_placeholder) = (definition.image_config, None);
        if let Some(EncoderConfig { image_token_id, tiling, .. }) = image_config {
            template_hash = hash_json(&(template_hash, tiling));
            let entry = table.entries.get(image_token_id as usize).filter(|entry| entry.bytes.len() > 1);
            let create_error =
                || TextLoadError::InvalidTokenizer(format!("image_token_id {image_token_id} is no control token"));
            image_placeholder = Some(String::from_utf8_lossy(&entry.ok_or_else(create_error)?.bytes).into_owned());
        }
        let compile = |source: String| {
            ChatTemplate::compile(
                &source,
                &token_spellings,
                image_placeholder.clone(),
                tokenizer.get_escaper(),
                options.clock.clone(),
            )
        };
        let chat_template = chat_template.map(compile);
        if let (Some(path), Some(Err(cause))) = (options.chat_template_override, &chat_template) {
            return Err(TextLoadError::InvalidTemplate { path, cause: cause.clone() });
        }
        let refuse_chat = |cause| TextError::TemplateUnavailable(format!("the model's template is invalid ({cause})"));
        let chat_template = match chat_template {
            Some(compiled) => compiled.map_err(refuse_chat),
            None => Err(TextError::TemplateUnavailable("the model has no chat template".into())),
        };
        let tool_template = tool_template.map(|source| compile(source).map_err(refuse_chat));
        Ok(Self {
            tokenizer,
            table,
            v1_table,
            request_stops,
            prefix_ids,
            adds_prefix_to_chat,
            image_config,
            token_spellings,
            chat_template,
            tool_template,
            sampling_defaults: definition.sampling.apply_overrides(&options.sampling_overrides)?,
            unsupported_sampling_names: definition.sampling.unsupported_names,
            encoding_hash,
            template_hash,
            override_source,
        })
    }

    /// Encodes the prompt of a plain completion. The client writes the whole prompt, so a control token's spelling
    /// stands for that token. With `adds_special_tokens`, the result starts with the model's prefix, such as BOS.
    pub fn encode_prompt(&self, text: &str, adds_special_tokens: bool) -> Result<Vec<u32>, TextError> {
        Ok(self.ensure_prefix(self.tokenizer.encode_raw(text)?, adds_special_tokens))
    }

    /// Makes each later encoding of a text of over `max_byte_count` fail with `TextError::TextTooLarge`.
    pub fn limit_text_size(&self, max_byte_count: usize) {
        self.tokenizer.max_text_byte_count.store(max_byte_count, std::sync::atomic::Ordering::Relaxed);
    }

    /// Validates a conversation, renders it with the generation prompt, and encodes it.
    pub fn encode_chat(&self, input: &ChatInput) -> Result<ChatPrompt, TextError> {
        let template = self.tool_template.as_ref().filter(|_| !input.tools.is_empty()).unwrap_or(&self.chat_template);
        let (text, image_parts, chat) =
            template.as_ref().map_err(Clone::clone)?.render(input, self.tokenizer.get_escaper())?;
        let needs_prefix = input.adds_special_tokens.unwrap_or(self.adds_prefix_to_chat);
        let token_ids = self.ensure_prefix(self.tokenizer.encode_escaped(&text)?, needs_prefix);
        let (token_ids, images) = match &self.image_config {
            Some(config) => {
                expand_placeholders(&token_ids, image_parts, config, |text| self.tokenizer.encode_raw(text))?
            }
            None => (token_ids, Vec::new()),
        };
        Ok(ChatPrompt {
            token_ids,
            images,
            output_options: OutputOptions { chat: Some(chat), ..OutputOptions::default() },
        })
    }

    fn ensure_prefix(&self, mut token_ids: Vec<u32>, needs_prefix: bool) -> Vec<u32> {
        if needs_prefix && !token_ids.starts_with(&self.prefix_ids) {
            token_ids.splice(..0, self.prefix_ids.iter().copied());
        }
        token_ids
    }

    /// Returns `None` if the model reads no images.
    pub fn get_image_config(&self) -> Option<&EncoderConfig> {
        self.image_config.as_ref()
    }

    /// Returns the model's defaults for omitted parameters, after `TextOptions::sampling_overrides`.
    pub fn get_sampling_defaults(&self) -> &SamplingDefaults {
        &self.sampling_defaults
    }

    /// Returns the samplers that the model's files enable and that Caldera does not have.
    pub fn get_unsupported_sampling_names(&self) -> &[&'static str] {
        &self.unsupported_sampling_names
    }

    pub(crate) fn get_table(&self, version: DecodingVersion) -> &Arc<TokenTable> {
        match version {
            DecodingVersion::V1 => &self.v1_table,
            _ => &self.table,
        }
    }

    /// Returns the EOS and end-of-turn tokens, in ascending order.
    pub fn get_stop_token_ids(&self) -> &[u32] {
        &self.table.stop_token_ids
    }

    pub fn get_request_stops(&self) -> &RequestStops {
        &self.request_stops
    }

    /// Returns a token's bytes, which for a control token are its spelling. A padding ID past the vocabulary has none.
    pub fn get_token_bytes(&self, token_id: u32) -> &[u8] {
        self.table.entries.get(token_id as usize).map_or(&[], |entry| &entry.bytes)
    }

    /// Returns whether the token is left out of the output text.
    pub fn is_special_token(&self, token_id: u32) -> bool {
        self.table.entries.get(token_id as usize).is_some_and(|entry| entry.is_special)
    }

    /// `name` is that of a template variable, such as `eos_token`.
    pub fn get_token_spelling(&self, name: &str) -> Option<&str> {
        self.token_spellings.get(name).map(String::as_str)
    }

    pub fn get_token_count(&self) -> usize {
        self.table.entries.len()
    }

    /// Returns a hash of all that determines the text of saved tokens. It omits the chat template, because a saved
    /// request holds its prompt's token IDs and its `OutputOptions`.
    pub fn get_fingerprint(&self) -> [u8; 32] {
        self.table.compute_fingerprint()
    }

    /// Returns each fingerprint that another chat template would give, with the `OutputOptions::stop_token_ids` that
    /// decode its requests of `version` unchanged. It is empty unless an end-of-turn token is not special.
    pub fn list_template_variants(&self, version: DecodingVersion) -> HashMap<[u8; 32], Vec<u32>> {
        self.get_table(version).list_template_variants()
    }

    /// Returns the fingerprint that requests of `DecodingVersion::V1` were saved with. They still replay unchanged.
    pub fn get_v1_fingerprint(&self) -> [u8; 32] {
        self.v1_table.compute_fingerprint()
    }

    /// Returns a hash of the rules that turn text into tokens: normalizer, pre-tokenizer, merges and added tokens.
    pub fn get_encoding_hash(&self) -> [u8; 32] {
        self.encoding_hash
    }

    /// Returns a hash of the chat templates, their special-token variables and clock, the `RequestStops` and the tiling of images.
    pub fn get_template_hash(&self) -> [u8; 32] {
        self.template_hash
    }
}

fn read_definition(checkpoint: &Checkpoint) -> Result<TextDefinition, TextLoadError> {
    let definition = match checkpoint.get_tokenizer_source() {
        TokenizerSource::Gguf(metadata) => read_metadata(metadata),
        TokenizerSource::Directory(files) => read_directory(files),
    }?;
    Ok(TextDefinition { image_config: checkpoint.get_image_encoder().map(|encoder| encoder.config), ..definition })
}

fn hash_json(value: &impl serde::Serialize) -> [u8; 32] {
    blake3::hash(&serde_json::to_vec(value).expect("every map has string keys")).into()
}
