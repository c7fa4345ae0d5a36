//! Draft models and MTP layers on real processes.

mod support;

use serde_json::Value;
use support::{TestGroup, create_body, create_command, generate_model};
use tempfile::TempDir;

const RANK_COUNT: usize = 4;

/// Streams a greedy and a seeded request across the crash of the last node, which drafts for the first of them.
/// Returns the leader's totals.
fn stream_across_crash(group: &TestGroup) -> Value {
    let bodies = [create_body(2, 20, 600), create_body(3, 20, 600)];
    let mut streams = bodies.each_ref().map(|body| (group.open_stream(0, body), Vec::new()));
    streams.iter_mut().for_each(|(stream, token_ids)| stream.read_tokens(token_ids, 10));
    group.kill_node(RANK_COUNT - 1);
    streams.iter_mut().for_each(|(stream, token_ids)| stream.read_tokens(token_ids, usize::MAX));
    let records: Vec<_> = bodies.into_iter().zip(streams.map(|(_, token_ids)| token_ids)).collect();
    assert!(records.iter().all(|(_, token_ids)| token_ids.len() == 600));
    group.assert_equals_reference(&records);
    group.get_cluster_status(0)["scheduler"].take()
}

#[test]
fn a_draft_model_has_drafts_accepted_and_changes_no_token() {
    let directory = TempDir::new().unwrap();
    // The model's own file is the best draft model that a random model has.
    let draft_path = generate_model(directory.path(), "tiny");
    let group = TestGroup::start(RANK_COUNT, &["--draft-model", draft_path.to_str().unwrap()]);
    let totals = stream_across_crash(&group);
    assert!(totals["draft_ns_total"].as_u64() > Some(0) && totals["accepted_totals_by_depth"][0].as_u64() > Some(0));
}

#[test]
fn generated_model_and_draft_model_serve_without_files() {
    let name = "generated:tiny,layers=3,seed=5";
    let group = TestGroup::start_with_model(TempDir::new().unwrap(), name.into(), RANK_COUNT, &["--draft-model", name]);
    assert!(stream_across_crash(&group)["accepted_totals_by_depth"][0].as_u64() > Some(0));
}

#[test]
fn an_mtp_layer_drafts_by_default_and_not_without_speculation() {
    let directory = TempDir::new().unwrap();
    let model_path = generate_model(directory.path(), "tiny-mtp");
    let mut group = TestGroup::start_with_model(directory, model_path, RANK_COUNT, &[]);
    assert!(stream_across_crash(&group)["draft_ns_total"].as_u64() > Some(0));
    group.restart(RANK_COUNT, &["--no-speculation"]);
    assert_eq!(stream_across_crash(&group)["draft_ns_total"], 0);
}

#[test]
fn a_draft_model_with_another_vocabulary_is_refused_at_start() {
    let directory = TempDir::new().unwrap();
    let (model_path, draft_path) = (generate_model(directory.path(), "tiny"), directory.path().join("draft.gguf"));
    let generation = ["generate-model", "--shape", "tiny", "--vocabulary-size", "1536"];
    assert!(create_command().args(generation).arg(&draft_path).status().unwrap().success());
    let mut command = create_command();
    command.args(["bench", "workload", "single", "--model"]).arg(model_path).arg("--draft-model").arg(draft_path);
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("of the model's 2048 tokens are missing"), "{message}");
}
