//! `caldera logits`, which the accuracy tests use, gives the logits of the reference.

use std::path::Path;
use std::process::{Command, Output};

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_engine::Reference;
use caldera_kernels::Kernels;

fn run_logits(directory: &Path, tokens: &str, options: &[&str]) -> Output {
    generate_model(directory.join("model.gguf"), &GeneratedShape::from_name("tiny-moe").unwrap(), 1).unwrap();
    std::fs::write(directory.join("tokens.json"), tokens).unwrap();
    let arguments =
        ["logits", "--model", "model.gguf", "--tokens", "tokens.json", "--output", "logits.npy", "--threads", "1"];
    Command::new(env!("CARGO_BIN_EXE_caldera")).current_dir(directory).args(arguments).args(options).output().unwrap()
}

#[test]
fn output_equals_the_reference() {
    let directory = tempfile::tempdir().unwrap();
    let token_ids: Vec<u32> = (1000..1300).collect();
    let options = ["--ranks", "3", "--positions", "298,299"];
    assert!(run_logits(directory.path(), &format!("[{token_ids:?}]"), &options).status.success());
    let checkpoint = Checkpoint::open(directory.path().join("model.gguf"), OpenOptions::default()).unwrap();
    let reference = Reference::load(&checkpoint, Kernels::detect(), caldera_engine::Numerics::default(), 1).unwrap();
    let expected = reference.compute_logits(&token_ids, 298, 1).unwrap();
    let bytes = std::fs::read(directory.path().join("logits.npy")).unwrap();
    assert!(String::from_utf8_lossy(&bytes[..128]).contains("'shape': (2, 2048)"));
    assert!(bytes[128..].iter().copied().eq(expected.iter().flat_map(|logit| logit.to_le_bytes())));
}

#[test]
fn bad_input_is_refused_without_quoting_it() {
    let directory = tempfile::tempdir().unwrap();
    for (tokens, rank_count, expected) in [
        ("[[31337]]", "1", "vocabulary size 2048"),
        ("[31337]", "1", "not an array of arrays"),
        ("[[1]]", "33", "1 to 32"),
    ] {
        let output = run_logits(directory.path(), tokens, &["--ranks", rank_count]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected) && !message.contains("31337"), "{message}");
    }
}
