//! `caldera tokenize`: the prompt token IDs that a node would compute.

use std::io::{BufRead, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use caldera_server::{encode_prompt, extract_prompt};
use caldera_text::{TextModel, TextOptions};
use clap::Args;
use serde_json::json;

use crate::model_source::open_headers;

/// Reads one request body per line from standard input, with `prompt`, or with `messages` and optionally `tools` and
/// `chat_template_kwargs`. Prints `{"token_ids": [...], "text": "..."}` for each.
#[derive(Args)]
pub struct TokenizeArguments {
    /// A GGUF file, a directory with tokenizer.json, or a Hugging Face repository to download
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE")]
    model: String,
    /// A Jinja file that replaces the model's chat template
    #[arg(long, value_name = "FILE")]
    chat_template: Option<PathBuf>,
}

pub fn run(arguments: TokenizeArguments) -> Result<()> {
    let path = caldera_hub::resolve_model(&arguments.model, caldera_hub::Content::Tokenizer)?;
    let options = TextOptions { chat_template_override: arguments.chat_template, ..TextOptions::default() };
    let model = match path.is_dir() {
        true => TextModel::load_directory(&path, options)?,
        false => TextModel::load(&open_headers(&arguments.model, None)?, options)?,
    };
    for (line_number, line) in (1..).zip(std::io::stdin().lock().lines()) {
        let line = line?;
        let line = line.trim_start_matches('\u{FEFF}').trim();
        if !line.is_empty() {
            let token_ids = encode_request(&model, line).with_context(|| format!("line {line_number}"))?;
            let bytes: Vec<u8> = token_ids.iter().flat_map(|&id| model.get_token_bytes(id)).copied().collect();
            writeln!(
                std::io::stdout(),
                "{}",
                json!({"token_ids": token_ids, "text": String::from_utf8_lossy(&bytes)})
            )?;
        }
    }
    Ok(())
}

fn encode_request(model: &TextModel, line: &str) -> Result<Vec<u32>> {
    let prompt = extract_prompt(line.as_bytes(), model).map_err(|error| anyhow!(error.message))?;
    Ok(encode_prompt(model, &prompt)?.0)
}
