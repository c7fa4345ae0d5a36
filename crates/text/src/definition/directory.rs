//! Reads the tokenizer files of a Hugging Face model directory.

use std::path::Path;

use serde_json::Value;

use super::{TextDefinition, read_text_file};
use crate::error::LoadError;

pub(crate) fn read_directory(directory: &Path) -> Result<TextDefinition, LoadError> {
    let tokenizer_json = read_json(&directory.join("tokenizer.json"))?;
    let read_optional_json = |name: &str| {
        let path = directory.join(name);
        if path.exists() { read_json(&path) } else { Ok(Value::Null) }
    };
    let tokenizer_config = read_optional_json("tokenizer_config.json")?;
    let special_tokens = read_optional_json("special_tokens_map.json")?;
    let model_configs = [read_optional_json("generation_config.json")?, read_optional_json("config.json")?];

    let find_role_id = |role: &str| {
        let entries = [&tokenizer_config[role], &special_tokens[role]];
        let spelling = entries.into_iter().find_map(|entry| entry.as_str().or(entry["content"].as_str()))?;
        let mut added_tokens = tokenizer_json["added_tokens"].as_array().into_iter().flatten();
        let added_id = added_tokens.find(|token| token["content"] == spelling).map(|token| &token["id"]);
        read_id(added_id.unwrap_or(&tokenizer_json["model"]["vocab"][spelling]))
    };
    let other_stop_ids = (model_configs.iter().map(|config| &config["eos_token_id"]))
        .flat_map(|ids| ids.as_array().map_or(std::slice::from_ref(ids), Vec::as_slice))
        .filter_map(read_id)
        .collect();
    let prepended_id = find_prepended_id(&tokenizer_json["post_processor"]);
    let template_path = directory.join("chat_template.jinja");
    let chat_template = match template_path.exists() {
        true => Some(read_text_file(&template_path)?),
        false => find_template(&tokenizer_config["chat_template"], "default"),
    };
    Ok(TextDefinition {
        bos_id: find_role_id("bos_token").or(prepended_id),
        eos_id: find_role_id("eos_token"),
        other_stop_ids,
        adds_bos: tokenizer_config["add_bos_token"].as_bool().unwrap_or(prepended_id.is_some()),
        // A SentencePiece decoder removes the prefix with one of these stages.
        adds_space_prefix: ["\"Strip\"", "\"Metaspace\""]
            .iter()
            .any(|stage| tokenizer_json["decoder"].to_string().contains(stage)),
        chat_template,
        tool_template: find_template(&tokenizer_config["chat_template"], "tool_use"),
        tokenizer_json,
    })
}

fn read_json(path: &Path) -> Result<Value, LoadError> {
    serde_json::from_str(&read_text_file(path)?)
        .map_err(|error| LoadError::UnreadableFile { path: path.into(), cause: error.to_string() })
}

fn read_id(value: &Value) -> Option<u32> {
    value.as_u64()?.try_into().ok()
}

/// Returns the token that `post_processor` puts before a single sequence.
fn find_prepended_id(post_processor: &Value) -> Option<u32> {
    if let Some(stages) = post_processor["processors"].as_array() {
        return stages.iter().find_map(find_prepended_id);
    }
    let name = post_processor["single"][0]["SpecialToken"]["id"].as_str()?;
    read_id(&post_processor["special_tokens"][name]["ids"][0])
}

/// `templates` is the default template, or a list of named ones.
fn find_template(templates: &Value, name: &str) -> Option<String> {
    let template = match templates {
        Value::Array(entries) => &entries.iter().find(|entry| entry["name"] == name)?["template"],
        _ if name == "default" => templates,
        _ => return None,
    };
    template.as_str().map(String::from)
}
