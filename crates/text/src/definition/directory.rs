//! Reads the tokenizer files of a Hugging Face model directory.

use caldera_checkpoint::TextFiles;
use serde_json::Value;

use super::config_tokens::{TokenConfig, get_spelling};
use super::tiktoken::parse_tiktoken_model;
use super::{RequestStops, TextDefinition, parse_added_tokens};
use crate::error::TextLoadError;
use crate::sampling::DeclaredSampling;
use crate::tokenizer::AddedToken;

pub(crate) fn read_directory(files: &TextFiles) -> Result<TextDefinition, TextLoadError> {
    let read_optional_json = |name: &str| read_json(files, name).map(Option::unwrap_or_default);
    let config = TokenConfig {
        tokenizer_config: read_optional_json("tokenizer_config.json")?,
        special_tokens_map: read_optional_json("special_tokens_map.json")?,
        added_token_ids: read_optional_json("added_tokens.json")?,
    };
    let model_configs = [read_optional_json("generation_config.json")?, read_optional_json("config.json")?];
    // The file does not say how text is split into words, so the model must be known.
    let is_kimi = model_configs[1]["model_type"].as_str().is_some_and(|name| name.starts_with("kimi_k2"));
    let tokenizer_json = match read_json(files, "tokenizer.json")? {
        Some(json) => json,
        None => {
            let text = files.get_text("tiktoken.model")?.filter(|_| is_kimi).ok_or_else(|| {
                TextLoadError::UnreadableFile { path: files.get_path("tokenizer.json"), cause: "No such file".into() }
            })?;
            parse_tiktoken_model(&files.get_path("tiktoken.model"), text)?
        }
    };

    let vocabulary = &tokenizer_json["model"]["vocab"];
    let published_tokens = parse_added_tokens(&tokenizer_json)?;
    let configured_tokens = config.merge_tokens(published_tokens.clone(), vocabulary)?;
    let token_spellings = config.list_named_tokens();
    let find_id = |tokens: &[AddedToken], spelling: &str| {
        tokens.iter().find(|token| token.content == spelling).map(|token| token.id).or(read_id(&vocabulary[spelling]))
    };
    let eos_spelling =
        get_spelling(&config.tokenizer_config["eos_token"]).or(get_spelling(&config.special_tokens_map["eos_token"]));
    let stop_ids = (model_configs.iter().flat_map(|config| list_values(&config["eos_token_id"])))
        .filter_map(read_id)
        .chain(eos_spelling.and_then(|spelling| find_id(&published_tokens, spelling)))
        .collect();
    let configured_eos_id = token_spellings.get("eos_token").and_then(|spelling| find_id(&configured_tokens, spelling));
    let prefix_ids = list_prefix_ids(&tokenizer_json["post_processor"]);
    let [chat_template, tool_template] = read_templates(files, &config.tokenizer_config["chat_template"])?;
    let is_deepseek_v41 = model_configs[1]["model_type"] == "deepseek_v41";
    let chat_template = chat_template.or_else(|| is_deepseek_v41.then(|| include_str!("deepseek_v41.jinja").into()));
    Ok(TextDefinition {
        image_config: None,
        request_stops: RequestStops {
            token_ids: list_values(&model_configs[1]["text_config"]["eos_token_id"])
                .iter()
                .filter_map(read_id)
                .collect(),
            strings: read_stop_strings(files, &model_configs[0])?,
        },
        configured_tokens: Some(configured_tokens),
        token_spellings,
        token_ids: prefix_ids.first().map(|&id| ("bos_token".to_owned(), id)).into_iter().collect(),
        stop_ids,
        configured_stop_ids: configured_eos_id.into_iter().collect(),
        prefix_ids,
        adds_prefix_to_chat: false,
        sampling: DeclaredSampling::from_generation_config(&model_configs[0])?,
        // A SentencePiece decoder removes the prefix with one of these stages.
        adds_space_prefix: ["\"Strip\"", "\"Metaspace\""]
            .iter()
            .any(|stage| tokenizer_json["decoder"].to_string().contains(stage)),
        chat_template,
        tool_template,
        tokenizer_json,
    })
}

/// `value` is `null`, one value or an array.
fn list_values(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(values) => values,
        _ => std::slice::from_ref(value),
    }
}

fn read_stop_strings(files: &TextFiles, generation_config: &Value) -> Result<Vec<String>, TextLoadError> {
    let strings = list_values(&generation_config["stop_strings"]).iter().map(|value| value.as_str().map(String::from));
    strings.collect::<Option<_>>().ok_or_else(|| TextLoadError::UnreadableFile {
        path: files.get_path("generation_config.json"),
        cause: "stop_strings is not a string or an array of strings".into(),
    })
}

fn read_json(files: &TextFiles, name: &str) -> Result<Option<Value>, TextLoadError> {
    let json = files.get_text(name)?.map(serde_json::from_str).transpose();
    json.map_err(|error| TextLoadError::UnreadableFile { path: files.get_path(name), cause: error.to_string() })
}

pub(super) fn read_id(value: &Value) -> Option<u32> {
    value.as_u64()?.try_into().ok()
}

/// Returns the tokens that `post_processor` puts before a single sequence. As in Transformers, `add_bos_token` in
/// `tokenizer_config.json` has no effect.
fn list_prefix_ids(post_processor: &Value) -> Vec<u32> {
    if let Some(stages) = post_processor["processors"].as_array() {
        return stages.iter().rev().flat_map(list_prefix_ids).collect();
    }
    // `RobertaProcessing` and `BertProcessing` have `cls`, which is a spelling and an ID.
    if let Some(id) = read_id(&post_processor["cls"][1]) {
        return vec![id];
    }
    let pieces = post_processor["single"].as_array().into_iter().flatten();
    (pieces.map_while(|piece| piece["SpecialToken"]["id"].as_str()))
        .filter_map(|name| post_processor["special_tokens"][name]["ids"].as_array())
        .flatten()
        .filter_map(read_id)
        .collect()
}

/// Returns the templates `default` and `tool_use`. As in Transformers, `chat_template.jinja` replaces all of
/// `config_templates`.
fn read_templates(files: &TextFiles, config_templates: &Value) -> Result<[Option<String>; 2], TextLoadError> {
    let read_optional_file = |name: &str| files.get_text(name).map(|text| text.map(String::from));
    let default_template =
        read_optional_file("additional_chat_templates/default.jinja")?.or(read_optional_file("chat_template.jinja")?);
    let tool_template = read_optional_file("additional_chat_templates/tool_use.jinja")?;
    Ok(match default_template {
        Some(_) => [default_template, tool_template],
        None => {
            [find_template(config_templates, "default"), tool_template.or(find_template(config_templates, "tool_use"))]
        }
    })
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
