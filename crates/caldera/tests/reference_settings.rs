//! `caldera reference --config` applies every setting that changes the output.

mod support;

use serde_json::json;
use support::{EventStream, TestGroup, create_command};

#[test]
fn reference_uses_the_template_and_numerics_of_the_cluster_file() {
    let template = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&template, "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}A:")
        .unwrap();
    let group = TestGroup::start(
        1,
        &["--chat-template", template.path().to_str().unwrap(), "--precision", "high", "--kv-type", "k8v8"],
    );
    let body = json!({"messages": [{"role": "user", "content": "bell"}], "seed": 1, "max_tokens": 300, "stream": true});
    let mut token_ids = Vec::new();
    EventStream::new(group.send_post(0, "/v1/chat/completions", &body)).read_tokens(&mut token_ids, usize::MAX);
    let records_path = group.directory.path().join("records.jsonl");
    std::fs::write(&records_path, json!({"body": body, "token_ids": token_ids}).to_string()).unwrap();
    let mut command = create_command();
    command.args(["reference", "--threads", "1", "--model"]).arg(&group.model_path).arg("--records").arg(records_path);
    let output = command.arg("--config").arg(group.get_data_directory().join("cluster.toml")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
