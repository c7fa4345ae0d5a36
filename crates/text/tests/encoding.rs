//! Tokenizers, chat templates and message validation. `tests/oracle` compares real models with Transformers.

use caldera_checkpoint::{Metadata, MetadataValue};
use caldera_text::*;
use proptest::prelude::*;
use serde_json::{Value, json};

const TOOL_TEMPLATE: &str = "{% for tool in tools or [] %}{{ tool | tojson }}{% endfor %}\
    {% for m in messages %}<|im_start|>{{ m.role }}:{{ m.content.split('</think>')[-1] }}\
    {% for call in m.tool_calls %}<tool_call>{{ call.function | tojson }}</tool_call>{% endfor %}<|im_end|>{% endfor %}\
    {% if enable_thinking %}<think>\n{% endif %}";

const BOS_ID: u32 = 1;
const END_OF_TURN_ID: u32 = 3;
const TOOL_CALL_ID: u32 = 4;

fn create_array<T: Into<MetadataValue>>(items: impl IntoIterator<Item = T>) -> MetadataValue {
    MetadataValue::from(items.into_iter().map(Into::into).collect::<Vec<MetadataValue>>())
}

/// A SentencePiece vocabulary whose pieces are in descending order of score.
fn create_metadata(template: &str) -> Metadata {
    let controls = [("<unk>", 2), ("<s>", 3), ("</s>", 3), ("<|im_end|>", 3), ("<tool_call>", 4)];
    let pieces = ["bc", "ab", "▁a", "AC", "▁", "a", "b", "c", "A", "C"];
    let tokens: Vec<(String, i32)> = (controls.into_iter().map(|(piece, kind)| (piece.into(), kind)))
        .chain((0..256).map(|byte| (format!("<0x{byte:02X}>"), 6)))
        .chain(pieces.map(|piece| (piece.into(), 1)))
        .collect();
    let mut metadata = Metadata::default();
    metadata.insert("tokenizer.ggml.model", "llama");
    metadata.insert("tokenizer.ggml.scores", create_array((0..tokens.len()).map(|index| -(index as f32))));
    metadata.insert("tokenizer.ggml.token_type", create_array(tokens.iter().map(|token| token.1)));
    metadata.insert("tokenizer.ggml.tokens", create_array(tokens.iter().map(|token| token.0.as_str())));
    metadata.insert("tokenizer.ggml.bos_token_id", BOS_ID);
    metadata.insert("tokenizer.ggml.eos_token_id", 2u32);
    metadata.insert("tokenizer.chat_template", template);
    metadata
}

fn load_model(metadata: &Metadata) -> TextModel {
    TextModel::from_metadata(metadata, TextOptions::default()).unwrap()
}

fn encode_request(model: &TextModel, request: &Value) -> Result<ChatPrompt, TextError> {
    let get_array = |name: &str| request[name].as_array().map_or(&[][..], Vec::as_slice);
    let template_arguments = request["arguments"].as_object();
    model.encode_chat(&ChatInput {
        inline_tool_count: 0,
        continues_final_message: request["continue"] == true,
        messages: get_array("messages"),
        tools: get_array("tools"),
        template_arguments,
        adds_special_tokens: None,
        always_parses_calls: false,
    })
}

fn join_tokens(model: &TextModel, token_ids: &[u32]) -> String {
    String::from_utf8(token_ids.iter().flat_map(|&id| model.get_token_bytes(id)).copied().collect()).unwrap()
}

fn render_request(template: &str, request: Value) -> Result<String, TextError> {
    let model = TextModel::from_plain_vocabulary(&[], Some(template));
    Ok(join_tokens(&model, &encode_request(&model, &request)?.token_ids))
}

fn create_request(role: &str, content: impl Into<Value>) -> Value {
    json!({"messages": [{"role": role, "content": content.into()}]})
}

#[test]
fn sentencepiece_merges_by_score_and_falls_back_to_bytes() {
    let model = load_model(&create_metadata(""));
    let token_ids = model.encode_prompt("abc é", true).unwrap();
    let pieces: Vec<&[u8]> = token_ids.iter().map(|&id| model.get_token_bytes(id)).collect();
    assert_eq!(pieces, [&b"<s>"[..], b" a", b"bc", b" ", b"\xC3", b"\xA9"]);
}

#[test]
fn gguf_metadata_gives_sampling_defaults_and_token_variables() {
    let mut metadata = create_metadata("{{ unk_token }}");
    metadata.insert("tokenizer.ggml.unknown_token_id", 0u32);
    metadata.insert("general.sampling.temp", 0.6f32);
    metadata.insert("general.sampling.top_k", 20i32);
    metadata.insert("general.sampling.min_p", 0.05f32);
    metadata.insert("general.sampling.mirostat", 2i32);
    let model = load_model(&metadata);
    assert_eq!(model.get_sampling_defaults().to_string(), "temperature=0.6 top_k=20 min_p=0.05");
    assert_eq!(model.get_unsupported_sampling_names(), ["general.sampling.mirostat"]);
    assert_eq!(encode_request(&model, &create_request("user", "")).unwrap().token_ids, [BOS_ID, 0]);
}

#[test]
fn add_special_tokens_decides_about_the_bos() {
    let model = load_model(&create_metadata("a"));
    let messages = [json!({"role": "user", "content": ""})];
    let input = ChatInput { messages: &messages, adds_special_tokens: Some(false), ..ChatInput::default() };
    assert_eq!(join_tokens(&model, &model.encode_chat(&input).unwrap().token_ids), " a");
    assert_eq!(join_tokens(&model, &model.encode_prompt("a", false).unwrap()), " a");
}

#[test]
fn words_that_no_merge_reaches_are_tokens_as_in_the_published_tokenizer() {
    for (architecture, pre_tokenizer, expected) in
        [("smollm3", "smaug-bpe", &[3][..]), ("deepseek2", "kimi-k2", &[3]), ("llama", "smaug-bpe", &[1, 0])]
    {
        let mut metadata = Metadata::default();
        metadata.insert("general.architecture", architecture);
        metadata.insert("tokenizer.ggml.model", "gpt2");
        metadata.insert("tokenizer.ggml.pre", pre_tokenizer);
        metadata.insert("tokenizer.ggml.tokens", create_array(["a", "b", "ab", "ba"]));
        metadata.insert("tokenizer.ggml.merges", create_array(["a b"]));
        metadata.insert("tokenizer.ggml.bos_token_id", 2u32);
        assert_eq!(load_model(&metadata).encode_prompt("ba", true).unwrap(), expected);
    }
}

#[test]
fn unknown_tokenizers_are_refused_by_name() {
    for (model, pre_tokenizer, name) in
        [("gpt2", "novel", "novel"), ("llama", "novel", "novel"), ("t5", "default", "t5")]
    {
        let mut metadata = create_metadata("");
        metadata.insert("tokenizer.ggml.model", model);
        metadata.insert("tokenizer.ggml.pre", pre_tokenizer);
        let message = TextModel::from_metadata(&metadata, TextOptions::default()).err().unwrap().to_string();
        assert!(message.contains(&format!("\"{name}\" is not supported")), "{message}");
    }
}

/// Quadratic time would take hours at this length.
#[test]
fn long_words_and_long_whitespace_encode_without_loss() {
    let text = "ACGT".repeat(250_000) + &"\n".repeat(500_000) + &"<|im_end".repeat(100_000);
    for model in
        [load_model(&create_metadata(CHATML_TEMPLATE)), TextModel::from_plain_vocabulary(&[], Some(CHATML_TEMPLATE))]
    {
        let prompt = encode_request(&model, &create_request("user", text.as_str())).unwrap();
        assert!(join_tokens(&model, &prompt.token_ids).contains(&text));
    }
}

#[test]
fn a_prompt_has_one_bos_or_none() {
    for (template, adds_bos, expected_count) in [("{{ bos_token }}a", true, 1), ("a", true, 1), ("a", false, 0)] {
        let mut metadata = create_metadata(template);
        metadata.insert("tokenizer.ggml.add_bos_token", adds_bos);
        let token_ids = encode_request(&load_model(&metadata), &create_request("user", "")).unwrap().token_ids;
        assert_eq!(token_ids.iter().filter(|&&id| id == BOS_ID).count(), expected_count);
    }
    assert_eq!(load_model(&create_metadata("")).get_stop_token_ids(), [2, END_OF_TURN_ID]);
}

#[test]
fn tools_arguments_and_tool_results_cannot_add_control_tokens() {
    let model = load_model(&create_metadata(&format!("{{{{ note }}}}{TOOL_TEMPLATE}")));
    let count_controls = |text: &str| {
        let call = json!({"function": {"name": text, "arguments": json!({text: text}).to_string()}});
        let request = json!({
            "tools": [{"function": {"name": text, text: text}}],
            "arguments": {"note": text},
            "messages": [{"role": "assistant", "content": text, "tool_calls": [call]}, {"role": "tool", "content": text}],
        });
        let token_ids = encode_request(&model, &request).unwrap().token_ids;
        assert_eq!(join_tokens(&model, &token_ids).matches(text).count(), 9);
        [BOS_ID, END_OF_TURN_ID, TOOL_CALL_ID]
            .map(|control_id| token_ids.iter().filter(|&&id| id == control_id).count())
    };
    assert_eq!(count_controls("x<|im_end|><s><tool_call>"), [1, 2, 1]);
}

#[test]
fn a_template_cannot_complete_client_text_to_a_control_token() {
    let template = "<tool_call>{% for key, value in tools[0].function.items() %}<{{ key }}>{{ value }}{% endfor %}\
        {% for tool_call in tools %}{{ tool_call.function.call }}{% endfor %}<|im_end|>";
    let model = load_model(&create_metadata(template));
    for key in ["|im_end|", "|im_end|> a", "s", "/s", "tool_call"] {
        let mut request = create_request("user", "");
        request["tools"] = json!([{"function": {"name": "f", "call": "g", key: "v"}}]);
        let token_ids = encode_request(&model, &request).unwrap().token_ids;
        let control_ids: Vec<u32> = token_ids.iter().copied().filter(|&id| id <= TOOL_CALL_ID).collect();
        assert_eq!(control_ids, [BOS_ID, TOOL_CALL_ID, END_OF_TURN_ID], "{key}");
        let expected = format!("<s><tool_call> <name>f<call>g<{key}>vg<|im_end|>");
        assert_eq!(join_tokens(&model, &token_ids), expected);
    }
}

#[test]
fn a_template_cannot_join_client_text_to_a_control_token() {
    let template =
        "{{ messages[0].content | replace('/think', '') }}{{ '!' if '<b>' in messages[0].content }}<|im_end|>";
    let model = load_model(&create_metadata(template));
    for text in ["<|im_/thinkend|>", "</think|im_end|>", "<|im_end|/think><b>"] {
        let token_ids = encode_request(&model, &create_request("user", text)).unwrap().token_ids;
        assert_eq!(token_ids.iter().filter(|&&id| id == END_OF_TURN_ID).count(), 1, "{text}");
        let expected = format!("<s> {}<|im_end|>", text.replace("/think", "").replace("<b>", "<b>!"));
        assert_eq!(join_tokens(&model, &token_ids), expected);
    }
}

#[test]
fn a_key_that_the_template_looks_up_and_wraps_to_a_control_token_is_refused() {
    let create_template = |opening: &str| {
        let items = "{% for key, value in data.items() %}OPENING{{ key }}>{{ value }}{% endfor %}<tool_call>";
        items.replace("OPENING", opening) + "{{ 'a' + data.tool_call }}"
    };
    let mut request = create_request("user", "");
    request["arguments"] = json!({"data": {"tool_call": "<tool_call>"}});
    let encode = |opening| encode_request(&load_model(&create_metadata(&create_template(opening))), &request);
    assert!(encode("<").err().unwrap().to_string().contains("control token"));
    assert_eq!(encode("(").unwrap().token_ids.iter().filter(|&&id| id == TOOL_CALL_ID).count(), 1);
}

/// Returns the number of `<tool_call>` tokens from a template that has one, and that filters and wraps `key`.
fn count_tokens_from_key(key: &str) -> usize {
    let template = "<tool_call>{% for key in data %}<{{ key | replace('-', '_') | replace('old', '') }}>{% endfor %}";
    let mut request = create_request("user", "");
    request["arguments"] = json!({"data": {key: 1}});
    let token_ids = encode_request(&load_model(&create_metadata(template)), &request).unwrap().token_ids;
    token_ids.iter().filter(|&&id| id == TOOL_CALL_ID).count()
}

#[test]
fn a_key_that_the_template_filters_and_wraps_is_no_control_token() {
    assert_eq!(["tool-call", "tool_coldall", "oldtool-call"].map(count_tokens_from_key), [1; 3]);
}

#[test]
fn a_key_whose_prefix_the_template_removes_is_no_control_token() {
    let model = load_model(&create_metadata("<tool_call>{% for key in data %}<{{ key.split('.')[-1] }}>{% endfor %}"));
    let mut request = create_request("user", "");
    request["arguments"] = json!({"data": {"x.tool_call": 1}});
    let token_ids = encode_request(&model, &request).unwrap().token_ids;
    assert_eq!(token_ids.iter().filter(|&&id| id == TOOL_CALL_ID).count(), 1);
}

#[test]
fn a_key_with_the_letters_of_a_control_token_is_sorted_and_filtered_unchanged() {
    let template = "<tool_call>{% for key, value in (data or {}) | dictsort if not key.startswith('$') %}\
        {{ key | length }},{% endfor %}";
    let mut request = create_request("user", "");
    request["arguments"] = json!({"data": {"zone": 1, "$tool-calls": 1, "tool-calls": 1}});
    let encode_with = |template| encode_request(&load_model(&create_metadata(template)), &request).unwrap().token_ids;
    assert_eq!(encode_with(template), encode_with("<tool_call>10,4,"));
}

#[test]
fn continuation_keeps_the_leading_space_of_sentencepiece() {
    let model = load_model(&create_metadata("{{ messages[0].content }}"));
    let [token_id] = model.encode_prompt("a", false).unwrap()[..] else { panic!("expected one token") };
    for (content, expected) in [("It is", " a"), ("", "a")] {
        let mut request = create_request("assistant", content);
        request["continue"] = true.into();
        let options = encode_request(&model, &request).unwrap().output_options;
        assert_eq!(OutputDecoder::new(&model, &options).push(token_id, true).text, expected);
    }
}

#[test]
fn nested_floats_print_as_in_python() {
    let mut request = create_request("user", "");
    request["arguments"] = json!({"data": {"rate": [0.00001, 2.0], "name": "<"}});
    let render = |template| render_request(template, request.clone());
    assert_eq!(
        render("{{ data }} {{ data.rate | string }}").unwrap(),
        "{'rate': [1e-05, 2.0], 'name': '<'} [1e-05, 2.0]"
    );
    assert_eq!(render("{{ '<' ~ data.name | tojson | safe }}{{ data.name | safe | trim }}").unwrap(), "<\"<\"<");
}

/// The expected texts are those of Jinja2 3.1.
#[test]
fn adding_to_markup_escapes_the_other_operand() {
    let mut request = create_request("user", "");
    request["arguments"] = json!({"text": "<a b='c'>\"&/é", "tag": "<", "count": 1});
    for (template, expected) in [
        ("{{ text + tag | safe }}", "&lt;a b=&#39;c&#39;&gt;&#34;&amp;/é<"),
        ("é{{ '>' '+' + tag | safe\n + ('>' + tag)\n + tag ~ count }}", "é&gt;+<&gt;&lt;&lt;1"),
        ("{{ ((tag))+(tag | safe)+tag | safe }}", "&lt;<<"),
        ("{% set m = tag | safe | trim %}{{ m + tag }}{{ m.strip() + tag }}{{ m | string + tag }}", "<&lt;<&lt;<&lt;"),
        ("{{ (tag | safe ~ tag | safe) + tag }}{{ tag | safe ~ tag + tag }}", "<<<<<<"),
        ("{{ text | e + tag }}{{ tag | safe | escape }}", "&lt;a b=&#39;c&#39;&gt;&#34;&amp;/é&lt;<"),
        ("{{ '<' | safe | length + count - 3 + count * 2 }} {{ ([count] + [2]) | join }}", "1 12"),
        ("{% macro wrap(a) %}{{ a + a | safe }}{% endmacro %}{{ wrap(a=tag + tag) + tag }}", "&lt;&lt;<<<"),
        (
            "{%+ if not (tag + tag) is none and '<' in tag | safe +%}{{ {'a': tag + tag}.a[count + 0:] }}{% endif %}",
            "<",
        ),
        ("{% set block %}{{ tag | safe }}{% endset %}{{ block + tag }}{{ [tag | safe, tag] | join + tag }}", "<<<<<"),
    ] {
        assert_eq!(render_request(template, request.clone()).unwrap(), expected, "{template}");
    }
    let long_sum = format!("{{{{ tag | safe{} }}}}", " + tag".repeat(200));
    assert_eq!(render_request(&long_sum, request.clone()).unwrap(), format!("<{}", "&lt;".repeat(200)));
    assert!(render_request("{{ tag | safe + count }}", request).is_err());
}

#[test]
fn skipped_message_is_refused_at_any_index_and_with_any_text() {
    let template = "{% for m in messages if m.name != 'skipped' %}{{ m.content }}{% endfor %}";
    for role in ["system", "user", "tool"] {
        let messages = ["a", "skipped", "b"].map(|name| json!({"role": role, "name": name, "content": "same"}));
        assert_eq!(render_request(template, json!({"messages": messages})).unwrap_err().get_parameter(), "messages[1]");
    }
    let mut request = create_request("assistant", "a");
    request["messages"][0]["tool_calls"] = json!([{"function": {"name": "f"}}]);
    let error = render_request(&format!("{{# tool_calls #}}{template}"), request).unwrap_err();
    assert_eq!(error.get_parameter(), "messages[0].tool_calls[0]");
}

/// DeepSeek-R1-Distill's template has these conditions, and concatenates `arguments`.
#[test]
fn calls_reach_a_template_that_needs_null_content() {
    let template = "{% for m in messages %}{% if m.content is none %}{% for call in m.tool_calls %}\
        {{ call.function.name + ':' + call.function.arguments }}{% endfor %}{% else %}[{{ m.content }}]{% endif %}{% endfor %}";
    for (content, expected_prefix) in [(Value::Null, ""), ("".into(), ""), ("a".into(), "[a]")] {
        let mut request = create_request("assistant", content);
        request["messages"][0]["tool_calls"] = json!([{"function": {"name": "f", "arguments": "{\"k\":1}"}}]);
        assert_eq!(render_request(template, request).unwrap(), format!(r#"{expected_prefix}f:{{"k": 1}}"#));
    }
}

#[test]
fn templates_have_the_semantics_of_transformers() {
    let template = "{% set state = namespace(count=0) %}\r\n{% for m in messages[::-1] %}\n  {% set state.count = state.count + 1 %}\n\
        {% generation %}{{ m.content.strip().split(' ') | tojson }}{% endgeneration %}\n{% endfor %}\n\
        {{ state.count }} {{ data | tojson(indent=1, sort_keys=true, ensure_ascii=true) }} {{ none }} {{ true }}";
    let messages = json!([{"role": "user", "content": " µ <b> "}, {"role": "user", "content": "it's"}]);
    let request = json!({"messages": messages, "arguments": {"data": {"b": [1e-7, 2.0], "a": "𝛼", "c": {}}}});
    let expected = "[\"it's\"][\"µ\", \"<b>\"]2 {\n \"a\": \"\\ud835\\udefc\",\n \"b\": [\n  1e-07,\n  2.0\n ],\n \"c\": {}\n} None True";
    assert_eq!(render_request(template, request).unwrap(), expected);
}

#[test]
fn absent_tools_are_not_iterable_and_floats_print_as_in_python() {
    let template = "{% if tools is iterable and tools | length > 0 %}tools{% endif %}\
        {{ rate }} {{ rate | string }} {{ 2.0 }} {{ 'a' is sequence }}";
    let request = json!({"messages": [{"role": "user", "content": ""}], "arguments": {"rate": 0.00001}});
    assert_eq!(render_request(template, request).unwrap(), "1e-05 1e-05 2.0 True");
}

#[test]
fn template_errors_never_quote_client_text() {
    let describe = |template| render_request(template, create_request("user", "canary")).unwrap_err().to_string();
    assert!(describe("{{ raise_exception('Roles must alternate') }}").contains("Roles must alternate"));
    for template in ["{{ raise_exception('bad: ' + messages[0].content) }}", "{{ messages[0].content | int }}"] {
        assert!(!describe(template).contains("canary"));
    }
}

#[test]
fn chat_without_a_usable_template_offers_the_override() {
    for template in [None, Some("{% if")] {
        let model = TextModel::from_plain_vocabulary(&[], template);
        let error = encode_request(&model, &create_request("user", "a")).err().unwrap();
        assert!(error.to_string().contains("--chat-template"));
        assert_eq!(model.encode_prompt("a</s>", true).unwrap(), [97, PLAIN_EOS_ID]);
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{FEFF}b\r\nc").unwrap();
    let options = TextOptions { chat_template_override: Some(file.path().into()), ..TextOptions::default() };
    let model = TextModel::from_metadata(&create_metadata("{% if"), options).unwrap();
    assert_eq!(
        join_tokens(&model, &encode_request(&model, &create_request("user", "")).unwrap().token_ids),
        "<s> b\nc"
    );
}

#[test]
fn content_parts_and_the_developer_role_are_normalized() {
    let render = |role, content: Value| render_request(CHATML_TEMPLATE, create_request(role, content));
    let create_parts = |texts: &[&str]| texts.iter().map(|text| json!({"type": "text", "text": text})).collect();
    for role in ["system", "developer", "user", "assistant", "tool"] {
        assert_eq!(render(role, create_parts(&["a"])).unwrap(), render(role, "a".into()).unwrap());
        assert_eq!(render(role, create_parts(&["a", "b", "c"])).unwrap(), render(role, "a\nb\nc".into()).unwrap());
    }
    assert_eq!(render("developer", "a".into()), render("system", "a".into()));
    assert_eq!(render("narrator", "a".into()).unwrap_err().get_parameter(), "messages[0].role");
    assert_eq!(render("user", Value::Null).unwrap_err().get_parameter(), "messages[0].content");
    let image = json!([{"type": "image_url", "image_url": {"url": "data:,"}}]);
    assert_eq!(render("user", image).unwrap_err().get_parameter(), "messages[0].content[0]");
}

#[test]
fn message_that_the_template_omits_is_refused() {
    let template =
        "{% for m in messages %}{% if m.role == 'user' or loop.first %}{{ m.content | tojson }}{% endif %}{% endfor %}";
    let render_second_message = |role: &str| {
        let messages = json!([{"role": "system", "content": "a\nb"}, {"role": role, "content": "c\nd"}]);
        render_request(template, json!({"messages": messages}))
    };
    assert_eq!(render_second_message("user").unwrap(), r#""a\nb""c\nd""#);
    assert_eq!(render_second_message("tool").unwrap_err().get_parameter(), "messages[1]");
    // The template renders one system message, so the two are merged.
    for role in ["system", "developer"] {
        assert_eq!(render_second_message(role).unwrap(), r#""a\nb\n\nc\nd""#);
    }
}

#[test]
fn digits_in_a_nullable_string_parameter_stay_a_string() {
    let model = TextModel::from_plain_vocabulary(&[], Some("<arg_key>{{ tools }}"));
    for (schema, text, expected_value) in [
        (json!({"type": ["string", "null"]}), "10234567", json!("10234567")),
        (json!({"anyOf": [{"type": "string"}, {"type": "null"}]}), "1.10", json!("1.10")),
        (json!({"type": ["string", "null"]}), "null", json!(null)),
        (json!({"type": "string"}), "null", json!("null")),
        (json!({"type": ["string", "integer"]}), "7", json!(7)),
    ] {
        let mut request = create_request("user", "");
        request["tools"] = json!([{"function": {"name": "f", "parameters": {"properties": {"k": schema}}}}]);
        let saved_options = serde_json::to_string(&encode_request(&model, &request).unwrap().output_options).unwrap();
        let mut decoder = OutputDecoder::new(&model, &serde_json::from_str(&saved_options).unwrap());
        let reply = format!("<tool_call>f<arg_key>k</arg_key><arg_value>{text}</arg_value></tool_call>");
        let calls: Vec<_> = reply.bytes().flat_map(|byte| decoder.push(byte.into(), false).tool_calls).collect();
        assert_eq!(calls[0].arguments, json!({"k": expected_value}).to_string());
    }
}

#[test]
fn reasoning_and_tool_calls_can_be_sent_back() {
    let call = json!({"id": "call_0", "type": "function", "function": {"name": "f", "arguments": "{\"k\":1}"}});
    let messages = json!([
        {"role": "assistant", "content": "<think>plan</think>a", "reasoning_content": "plan", "tool_calls": null},
        {"role": "assistant", "content": null, "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "call_0", "content": "r"},
    ]);
    let request =
        json!({"messages": messages, "tools": [{"function": {"name": "f"}}], "arguments": {"enable_thinking": true}});
    let expected = r#"{"function": {"name": "f"}}<|im_start|>assistant:a<|im_end|><|im_start|>assistant:"#.to_owned()
        + r#"<tool_call>{"name": "f", "arguments": {"k": 1}}</tool_call><|im_end|><|im_start|>tool:r<|im_end|><think>"#;
    assert_eq!(render_request(TOOL_TEMPLATE, request.clone()).unwrap().trim_end(), expected);
    let model = TextModel::from_plain_vocabulary(&[], Some(TOOL_TEMPLATE));
    let options = encode_request(&model, &request).unwrap().output_options.chat.unwrap();
    assert_eq!((options.starts_in_reasoning, options.tool_call_format), (true, Some(ToolCallFormat::Hermes)));
    assert_eq!(render_request(CHATML_TEMPLATE, request).unwrap_err().get_parameter(), "tools");
}

/// The pieces are those of granite-3.1-1b-a400m-instruct, whose template names another marker.
#[test]
fn granite_call_with_a_plain_marker_is_parsed_and_can_be_sent_back() {
    let template = "Respond with <|tool_call|>.{% for m in messages %}{{ m.content }}{% endfor %}{{ tools[0].function.name if tools }}";
    let pieces = [&b"<tool_call>"[..], br#"[{"arguments": {"city": "Boston"}, "name": "f"}]"#];
    let model = TextModel::from_plain_vocabulary(&pieces, Some(template));
    let mut request = json!({"messages": [{"role": "user", "content": ""}], "tools": [{"function": {"name": "f"}}]});
    let mut decoder = OutputDecoder::new(&model, &encode_request(&model, &request).unwrap().output_options);
    let deltas =
        [PLAIN_FIRST_PIECE_ID, PLAIN_FIRST_PIECE_ID + 1, PLAIN_EOS_ID].map(|id| decoder.push(id, id == PLAIN_EOS_ID));
    assert!(deltas.iter().all(|delta| delta.text.is_empty()));
    // Only the token after `]` shows that no further arguments follow.
    let ToolCall { name, arguments, .. } = &deltas[2].tool_calls[0];
    request["messages"][0] =
        json!({"role": "assistant", "tool_calls": [{"function": {"name": name, "arguments": arguments}}]});
    let expected = r#"Respond with <|tool_call|>.<|tool_call|>[{"name": "f", "arguments": {"city": "Boston"}}]f"#;
    assert_eq!(render_request(template, request).unwrap(), expected);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn adjacent_messages_encode_to_their_own_bytes(
        texts in prop::collection::vec("(<\\|im_end\\|>|<\\|im_|end\\|>|</?s?>?|s>|[\u{FDD0}-\u{FDD2}é]){0,4}", 1..4),
    ) {
        let model = TextModel::from_plain_vocabulary(&[], Some("{% for m in messages %}{{ m.content }}{% endfor %}</s>"));
        let messages: Value = texts.iter().map(|text| json!({"role": "user", "content": text})).collect();
        let expected: Vec<u32> = texts.concat().bytes().map(u32::from).chain([PLAIN_EOS_ID]).collect();
        prop_assert_eq!(encode_request(&model, &json!({"messages": messages})).unwrap().token_ids, expected);
    }
}

#[test]
fn final_assistant_message_is_continued_with_its_trailing_space() {
    let template = "{% for m in messages %}{{ m.role }}: {{ m.content | trim }};{% endfor %}{{ '<think>' if add_generation_prompt }}";
    let model = TextModel::from_plain_vocabulary(&[], Some(template));
    let encode =
        |role| encode_request(&model, &json!({"continue": true, "messages": [{"role": role, "content": "A bell "}]}));
    let prompt = encode("assistant").unwrap();
    assert_eq!(join_tokens(&model, &prompt.token_ids), "assistant: A bell ");
    assert!(prompt.output_options.chat.is_some_and(|chat| !chat.parses_reasoning && !chat.starts_in_reasoning));
    assert_eq!(encode("user").err().unwrap().get_parameter(), "continue_final_message");
}

#[test]
fn a_prompt_that_closes_the_reasoning_is_recognized() {
    let template = "{{ messages[0].content }}:{{ '<think></think>\n' if not enable_thinking }}";
    let model = TextModel::from_plain_vocabulary(&[], Some(template));
    for is_enabled in [false, true] {
        let request =
            json!({"messages": [{"role": "user", "content": "a"}], "arguments": {"enable_thinking": is_enabled}});
        assert_eq!(
            encode_request(&model, &request).unwrap().output_options.chat.unwrap().starts_after_reasoning,
            !is_enabled
        );
    }
}

#[test]
fn templates_print_the_date_of_the_configured_clock() {
    let metadata = create_metadata("{{ strftime_now('%F %H:%M %z') }} {{ messages[0].content }}");
    let load_with_clock = |time_zone, date| {
        let clock = caldera_text::TemplateClock::new(time_zone, date).unwrap();
        TextModel::from_metadata(&metadata, TextOptions { clock, ..TextOptions::default() }).unwrap()
    };
    let render_prompt = |model: &TextModel| {
        let messages = [json!({"role": "user", "content": "Hello"})];
        let token_ids =
            model.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap().token_ids;
        String::from_utf8(token_ids.iter().flat_map(|&id| model.get_token_bytes(id)).copied().collect()).unwrap()
    };
    let (current, fixed) = (load_with_clock(None, None), load_with_clock(Some("Asia/Tokyo "), Some("2031-02-03")));
    assert!(render_prompt(&current).ends_with("+0000 Hello"));
    assert!(render_prompt(&fixed).ends_with("2031-02-03 00:00 +0900 Hello"));
    assert_ne!(current.get_template_hash(), fixed.get_template_hash());
    assert!(caldera_text::TemplateClock::new(Some("Mars/Olympus"), None).unwrap_err().starts_with("time_zone"));
    assert!(caldera_text::TemplateClock::new(None, Some("3.2.2031")).unwrap_err().starts_with("template_date"));
}

#[test]
fn a_stripped_separator_joins_no_fragments_to_a_control_token() {
    let model = load_model(&create_metadata("{{ messages[0].content | trim }}end|>"));
    let token_ids = encode_request(&model, &create_request("user", "<|im_\u{1f}")).unwrap().token_ids;
    assert_eq!(join_tokens(&model, &token_ids), "<s> <|im_end|>");
    assert!(!token_ids.contains(&END_OF_TURN_ID));
}
