//! `caldera bench workload`.

use std::process::Command;

#[test]
fn group_options_conflict_with_url() {
    for option in ["--ranks=3", "--precision=high", "--no-speculation"] {
        let arguments = ["bench", "workload", "--url=invalid", option];
        let output = Command::new(env!("CARGO_BIN_EXE_caldera")).args(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("cannot be used with"), "{option}: {message}");
    }
}
