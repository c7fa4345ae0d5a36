//! A snapshot of the files of a safetensors directory that define its tokenizer, chat template and sampling defaults.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use crate::error::{CheckpointError, Result};
use crate::placeholders::refuse_placeholder;

const TEXT_FILE_NAMES: [&str; 10] = [
    "added_tokens.json",
    "additional_chat_templates/default.jinja",
    "additional_chat_templates/tool_use.jinja",
    "chat_template.jinja",
    "config.json",
    "generation_config.json",
    "special_tokens_map.json",
    "tiktoken.model",
    "tokenizer.json",
    "tokenizer_config.json",
];

/// They say how images are resized. Only a model with an image encoder reads them.
pub(crate) const PROCESSOR_FILE_NAMES: [&str; 2] = ["processor_config.json", "preprocessor_config.json"];

/// Read once with the headers of the weights, because the directory may later contain another version of the model.
pub struct TextFiles {
    /// Only for error messages.
    pub(crate) directory: PathBuf,
    /// By name.
    pub(crate) contents: BTreeMap<String, Vec<u8>>,
}

impl TextFiles {
    pub fn read_directory(directory: &Path) -> Result<Self> {
        Self::read_files(directory, &[])
    }

    pub(crate) fn read_files(directory: &Path, extra_names: &[&str]) -> Result<Self> {
        let mut contents = BTreeMap::new();
        for &name in TEXT_FILE_NAMES.iter().chain(extra_names) {
            let path = directory.join(name);
            let read_file = |mut file: File| -> io::Result<()> {
                file.read_to_end(contents.entry(name.to_owned()).or_default()).map(drop)
            };
            match File::open(&path) {
                // A dangling link is a lost file, not an omitted one.
                Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {}
                result => result.and_then(read_file).map_err(CheckpointError::from_io(&path))?,
            }
        }
        Ok(Self { directory: directory.to_owned(), contents })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    /// Returns the UTF-8 text without its byte order mark, or `None` if the directory had no file `name`.
    pub fn get_text(&self, name: &str) -> Result<Option<&str>> {
        debug_assert!(TEXT_FILE_NAMES.contains(&name) || PROCESSOR_FILE_NAMES.contains(&name), "{name} is never read");
        self.contents.get(name).map_or(Ok(()), |bytes| refuse_placeholder(&self.get_path(name), bytes))?;
        let text = self.contents.get(name).map(|bytes| str::from_utf8(bytes)).transpose();
        let text = text.map_err(|error| CheckpointError::Refused(error.to_string()).add_path(&self.get_path(name)))?;
        Ok(text.map(|text| text.trim_start_matches('\u{FEFF}')))
    }
}
