//! The demo has a test binary of its own, because it uses every core.

mod support;

#[test]
fn demo_recovers_without_a_terminal_and_leaves_no_files() {
    let directory = tempfile::TempDir::new().unwrap();
    let mut command = support::create_command();
    command.args(["demo", "--tokens", "24"]).current_dir(&directory).env_clear().env("TMPDIR", directory.path());
    let output = command.output().unwrap();
    let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{report}");
    for expected_text in ["SIGKILL", "halted", "the streams continue", "all 16 records (384 tokens) equal"] {
        assert!(report.contains(expected_text), "{report}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
