//! Chat templates and sampling defaults in a running group.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::site::*;

#[test]
fn nodes_with_different_templates_or_sampling_defaults_form_no_group() {
    let mut site = Site::install(2, "mesh", "");
    let path = site.get_path("template.jinja");
    std::fs::write(&path, "{{ messages[0].content }}").unwrap();
    site.edit_config(1, |config| config.settings.chat_template = Some(path.clone()));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_for_problem(0, TIMEOUT, "template_date differs");
    site.stop_node(1, Signal::TERM);
    site.edit_config(1, |config| {
        config.settings.chat_template = None;
        config.settings.sampling.get_or_insert_default().top_k = Some(3);
    });
    site.start_node(1);
    site.wait_for_problem(0, TIMEOUT, "the default sampling differs: ws1 has top_k=3, and ws0 has none");
}

#[test]
fn nodes_that_differ_in_max_output_tokens_form_no_group() {
    let mut site = Site::install(2, "mesh", "");
    site.edit_config(1, |config| drop(config.api.insert("max_output_tokens".into(), 7.into())));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_for_problem(0, TIMEOUT, "max_output_tokens differs: ws1 has 7, and ws0 has 32768");
}

#[test]
fn sampling_defaults_and_cache_partitions_apply_in_the_group() {
    let site = Site::start(2, "mesh", "sampling = { temperature = 0.5, top_k = 1 }");
    let create_body = |mut members: Value| {
        (members["prompt"], members["max_tokens"]) = ((300..400).collect(), 16.into());
        members
    };
    let complete = |members: Value| site.send_completion(1, &create_body(members)).json::<Value>().unwrap();
    let get_token_ids = |members: Value| complete(members)["choices"][0]["token_ids"].take();
    let token_ids = get_token_ids(json!({"seed": 1}));
    assert_eq!(token_ids, get_token_ids(json!({"temperature": 0})));
    assert_ne!(token_ids, get_token_ids(json!({"seed": 1, "temperature": 2, "top_k": 0})));

    let record = json!({"body": create_body(json!({"seed": 1})), "token_ids": token_ids});
    std::fs::write(site.get_path("records.jsonl"), record.to_string()).unwrap();
    let command = "reference --model model.gguf --records records.jsonl --threads 2";
    get_text(site.run_command(command), false);
    get_text(site.run_command(&format!("{command} --config site/cluster.toml")), true);

    let has_cache_hit = |user| complete(json!({"user": user}))["usage"]["prompt_tokens_details"]["cached_tokens"] != 0;
    assert_eq!(["a", "a", "b"].map(has_cache_hit), [false, true, false]);
}
