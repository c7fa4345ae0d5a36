//! `caldera bench step`.

use std::process::{Command, Output};

use caldera_checkpoint::{GeneratedShape, generate_model};
use serde_json::Value;

fn run_benchmark(options: &[&str]) -> Output {
    let directory = tempfile::tempdir().unwrap();
    generate_model(directory.path().join("model.gguf"), &GeneratedShape::from_name("tiny-moe").unwrap(), 1).unwrap();
    let common_options = "bench step --model model.gguf --ranks 8 --threads 1 --wait park --rounds 2 --steps 2 --json";
    let mut command = Command::new(env!("CARGO_BIN_EXE_caldera"));
    command.current_dir(&directory).args(common_options.split(' ')).args(options).output().unwrap()
}

#[test]
fn variants_sample_equal_tokens_unless_their_numerics_differ() {
    let output =
        run_benchmark(&["700,90x3", "prefill-150@300", "--variant", "--ranks 1", "--variant", "--precision high"]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let reports: Vec<Value> =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect();
    let [decode, single_rank, high_precision, prefill, single_rank_prefill, _] = &reports[..] else {
        panic!("{reports:?}")
    };
    assert_eq!(
        (&single_rank["has_equal_tokens"], &single_rank_prefill["has_equal_tokens"]),
        (&true.into(), &true.into())
    );
    assert_eq!(high_precision["has_equal_tokens"], false);
    let get_figure = |report: &Value, name: &str| report[name].as_f64().unwrap();
    assert!(
        get_figure(prefill, "sent_mb") > get_figure(decode, "sent_mb") && get_figure(single_rank, "sent_mb") == 0.0
    );
    assert!(
        0.0 < get_figure(decode, "attention_ms") && get_figure(decode, "attention_ms") < get_figure(decode, "max_ms")
    );
}

#[test]
fn case_beyond_the_context_length_is_refused() {
    let output = run_benchmark(&["70000"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("70001 context tokens, but the limit is 65536"), "{message}");
}
