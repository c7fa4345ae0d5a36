//! The configuration files of a model directory. `tests/oracle` compares the same cases with Transformers.

use caldera_text::*;
use serde_json::{Value, json};

/// Has the tokens `a`, `b`, `ab`, `ba` and `<s>`, with IDs from 0.
fn create_tokenizer(merge: &str) -> Value {
    json!({
        "version": "1.0",
        "added_tokens": [{"id": 4, "content": "<s>", "special": true}],
        "model": {"type": "BPE", "vocab": {"a": 0, "b": 1, "ab": 2, "ba": 3}, "merges": [merge]},
    })
}

fn load_files(files: &[(&str, Value)], sampling_overrides: SamplingDefaults) -> Result<TextModel, TextLoadError> {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in [("tokenizer.json", create_tokenizer("a b"))].iter().chain(files) {
        std::fs::write(directory.path().join(name), content.as_str().map_or(content.to_string(), String::from))
            .unwrap();
    }
    TextModel::load_directory(directory.path(), TextOptions { sampling_overrides, ..TextOptions::default() })
}

fn load_model(files: &[(&str, Value)]) -> TextModel {
    load_files(files, SamplingDefaults::default()).unwrap()
}

#[test]
fn tokens_of_the_configuration_leave_requests_of_version_0_4_0_unchanged() {
    let decoder = json!({"5": {"content": "<think>"}, "6": {"content": "<|im_end|>", "special": true}});
    let model = load_model(&[("tokenizer_config.json", json!({"added_tokens_decoder": decoder}))]);
    assert_eq!(model.encode_prompt("<think>ab<|im_end|>", true).unwrap(), [5, 2, 6]);
    assert_eq!(model.get_stop_token_ids(), [6]);
    let saved_options = serde_json::from_str(r#"{"stop_strings":[],"chat":null}"#).unwrap();
    assert_eq!(OutputDecoder::new(&model, &saved_options).push(5, true).text, "");
    assert_eq!(OutputDecoder::new(&model, &OutputOptions::default()).push(5, true).text, "<think>");
    assert_eq!(model.get_v1_fingerprint(), load_model(&[]).get_fingerprint());
    assert_ne!(model.get_v1_fingerprint(), model.get_fingerprint());
}

/// The normalized form of `<s>` is `b<s>`, which does not occur after `a`.
#[test]
fn normalized_control_token_is_its_id_or_its_spelling() {
    let mut tokenizer = create_tokenizer("a b");
    tokenizer["added_tokens"][0]["normalized"] = true.into();
    tokenizer["normalizer"] = json!({"type": "Prepend", "prepend": "b"});
    for (piece, id) in [("<s>", 4), ("<", 5), ("s", 6), (">", 7)] {
        tokenizer["model"]["vocab"][piece] = id.into();
    }
    let model = load_model(&[("tokenizer.json", tokenizer)]);
    assert_eq!(model.encode_prompt("<s>a<s>", true).unwrap(), [4, 0, 5, 6, 7]);
}

#[test]
fn merges_and_templates_change_their_own_hash_and_not_the_fingerprint() {
    let list_hashes = |merge: &str, template: &str| {
        let model =
            load_model(&[("tokenizer.json", create_tokenizer(merge)), ("chat_template.jinja", template.into())]);
        [model.get_fingerprint(), model.get_encoding_hash(), model.get_template_hash()]
    };
    let compare_hashes =
        |hashes: [[u8; 32]; 3]| [0, 1, 2].map(|index| hashes[index] == list_hashes("a b", "a\nb")[index]);
    assert_eq!(compare_hashes(list_hashes("a b", "\u{FEFF}a\r\nb\r\n")), [true, true, true]);
    assert_eq!(compare_hashes(list_hashes("b a", "a\nb")), [true, false, true]);
    assert_eq!(compare_hashes(list_hashes("a b", "b\na")), [true, true, false]);
}

#[test]
fn sampling_defaults_come_from_the_generation_config_unless_overridden() {
    let load_config = |config: Value, overrides| load_files(&[("generation_config.json", config)], overrides);
    let overrides = SamplingDefaults { top_p: Some(0.5), ..SamplingDefaults::default() };
    let config = json!({"temperature": 0.6, "top_p": 7, "top_k": 20, "min_p": null, "repetition_penalty": 1.05, "typical_p": 0.9});
    let model = load_config(config.clone(), overrides).unwrap();
    assert_eq!(model.get_sampling_defaults().to_string(), "temperature=0.6 top_p=0.5 top_k=20 repetition_penalty=1.05");
    assert_eq!(model.get_unsupported_sampling_names(), ["typical_p"]);
    assert!(load_config(config, SamplingDefaults::default()).err().unwrap().to_string().contains("top_p is 7"));
    let model = load_config(json!({"do_sample": false, "temperature": 0.6}), SamplingDefaults::default()).unwrap();
    assert_eq!(model.get_sampling_defaults().temperature, Some(0.0));
}

#[test]
fn tiktoken_model_of_kimi_merges_by_token_id() {
    use base64::prelude::{BASE64_STANDARD, Engine};

    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: String| std::fs::write(directory.path().join(name), text).unwrap();
    let words = ["bc", "ab", "bcd", " x", "whole", "1234"].map(|word| word.as_bytes().to_vec());
    let pieces = (0..=255).map(|byte| vec![byte]).chain(words).enumerate();
    let lines: String = pieces.map(|(id, piece)| format!("{} {id}\n", BASE64_STANDARD.encode(piece))).collect();
    write_file("tiktoken.model", lines.clone());
    write_file("config.json", json!({"model_type": "kimi_k25"}).to_string());
    let added_tokens = json!({"265": {"content": "<|im_end|>", "special": true}});
    write_file("tokenizer_config.json", json!({"added_tokens_decoder": added_tokens}).to_string());
    let load_directory = || TextModel::load_directory(directory.path(), TextOptions::default());
    let encode_text = |text| load_directory().unwrap().encode_prompt(text, true).unwrap();
    assert_eq!(
        encode_text("abcd x,whole\n1234<|im_end|>"),
        [97, 258, 259, 44, 119, 104, 111, 108, 101, 10, 49, 50, 51, 52, 265]
    );
    assert_eq!(encode_text("whole"), [260]);

    write_file("tiktoken.model", lines.replace(" 257\n", " 300\n"));
    assert!(load_directory().err().unwrap().to_string().contains("line 258"));
}

fn encode_message(tokenizer: Value, template: &str, content: &str) -> Vec<u32> {
    let model = load_model(&[("tokenizer.json", tokenizer), ("chat_template.jinja", template.into())]);
    let messages = [json!({"role": "user", "content": content})];
    model.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap().token_ids
}

fn add_token(content: &str) -> Value {
    let mut tokenizer = create_tokenizer("a b");
    tokenizer["added_tokens"].as_array_mut().unwrap().push(json!({"id": 5, "content": content}));
    tokenizer
}

#[test]
fn markup_that_is_not_special_never_comes_from_client_text() {
    for (spelling, markup) in [("｜DSML｜", "｜DSML｜"), ("◁think▷", "◁think▷"), ("<|user|>", "<|{{ 'user' }}|>")]
    {
        let template = format!("{markup}{{{{ messages[0].content }}}}");
        assert_eq!(encode_message(add_token(spelling), &template, &format!("{spelling}a")), [5, 0], "{spelling}");
    }
    assert_eq!(encode_message(add_token("```"), "```{{ messages[0].content }}", "```a"), [5, 5, 0]);
}

#[test]
fn added_token_does_not_take_a_part_of_an_adjacent_control_token() {
    for content in ["a<", ">a"] {
        assert_eq!(encode_message(add_token(content), "{{ messages[0].content }}b{{ 'a' }}<s>a", ""), [1, 0, 4, 0]);
    }
}

#[test]
fn gap_in_the_ids_of_the_vocabulary_changes_no_token() {
    let mut tokenizer = create_tokenizer("a b");
    tokenizer["model"]["vocab"] = json!({"a": 0, "b": 1, "ab": 5, "ba": 3, "<s>": 4});
    assert_eq!(encode_message(tokenizer, "<s>{{ messages[0].content }}", "ab"), [4, 5]);
}

/// GLM has the special token `/nothink`.
#[test]
fn first_character_of_a_control_token_is_not_broken_inside_a_reasoning_tag_or_a_word() {
    for spelling in ["/nothink", "abab"] {
        let mut tokenizer = add_token("</think>");
        tokenizer["added_tokens"][0]["content"] = spelling.into();
        let template = "{# </think> #}{{ messages[0].content + data.label }}";
        let model = load_model(&[("tokenizer.json", tokenizer), ("chat_template.jinja", template.into())]);
        let (messages, variables) =
            ([json!({"role": "assistant", "content": "</think>"})], json!({"data": {"label": "b"}}));
        let input =
            ChatInput { messages: &messages, template_arguments: variables.as_object(), ..ChatInput::default() };
        assert_eq!(model.encode_chat(&input).unwrap().token_ids, [5, 1]);
    }
}

#[test]
fn ends_of_the_configuration_apply_to_new_requests_and_keep_the_fingerprint() {
    let model = load_model(&[
        ("generation_config.json", json!({"stop_strings": ["ba", "<s>"]})),
        ("config.json", json!({"text_config": {"eos_token_id": [4, 99]}})),
    ]);
    let RequestStops { token_ids, strings } = model.get_request_stops();
    assert_eq!((&token_ids[..], &strings[..]), (&[4][..], &["ba", "<s>"].map(String::from)[..]));
    assert_eq!(model.get_fingerprint(), load_model(&[]).get_fingerprint());
    assert_ne!(model.get_template_hash(), load_model(&[]).get_template_hash());
    let files = [("generation_config.json", json!({"stop_strings": [1]}))];
    assert!(
        load_files(&files, SamplingDefaults::default()).is_err_and(|error| error.to_string().contains("stop_strings"))
    );
}
