//! A request of an earlier release replays with the floats that its JSON parser read.

use caldera_requests::{ANONYMOUS_OWNER, Admission, NewRequest, Owner, RequestBackend};
use caldera_text::{DecodingVersion, OutputOptions};
use serde_json::{Value, json};

use super::RESPONSES;
use crate::harness::*;
use crate::listing::create_saved_request;

const TEMPLATE: &str = "{{ tools[0].function.name if tools }}{% for m in messages %}{{ m.content }}\
    {% for call in m.tool_calls or [] %}<tool_call>{{ call.function.name }}{% endfor %}{% endfor %}";

/// Saves a copy of the request `id` with `version`, and returns its events.
async fn replay_with_version(server: &TestServer, id: &Value, version: DecodingVersion) -> Vec<Value> {
    let (owner, service) = (Owner::from_identity(ANONYMOUS_OWNER.as_bytes()), &server.group.service);
    let info = service.get_request(owner, id.as_str().unwrap().parse().unwrap()).await.unwrap().info;
    let options = OutputOptions { version, ..serde_json::from_str(&info.output_options_json).unwrap() };
    let request = NewRequest {
        output_options_json: serde_json::to_string(&options).unwrap(),
        presentation: info.presentation,
        max_token_count: Some(10),
        ..create_saved_request(ANONYMOUS_OWNER)
    };
    let id = service.submit(request, Admission::Open).await.unwrap().info.id;
    server.resume_stream(&id.to_string(), -1).await.read_to_end().await
}

#[tokio::test]
async fn tool_call_of_version_0_4_0_keeps_its_floats() {
    let value = r#"[1.38e-23,-1.38E-23,0.123456789012345678901234,123456789012345678901234.5,1e-320,1.0,-7,"\" 1.38e-23 \\",1.38e-23]"#;
    let expected = r#"{"a":[1.3799999999999998e-23,-1.3799999999999998e-23,0.12345678901234568,1.2345678901234567e+23,1e-320,1.0,-7,"\" 1.38e-23 \\",1.3799999999999998e-23]}"#;
    let arguments = format!(r#"{{"a":{value}}}"#);
    for (format_marker, call) in [
        ("", format!(r#"{{"name":"f","arguments":{arguments}}}"#)),
        ("", json!({"name": "f", "arguments": arguments}).to_string()),
        ("<arg_key><arg_value>", format!("f<arg_key>a</arg_key><arg_value>{value}</arg_value>")),
    ] {
        let call: &str = call.leak();
        let template = Some(TEMPLATE.replace("<tool_call>", &format!("<tool_call>{format_marker}")));
        let server = TestServer::start(Setup { template, ..Setup::new(&["<tool_call>", call, "</tool_call>"]) }).await;
        let completion = fetch_json(server.post(CHAT, json!({"tools": [{"function": {"name": "f"}}]})), 200).await;
        for (version, expected) in [(DecodingVersion::V1, expected), (DecodingVersion::V2, &arguments)] {
            let events = replay_with_version(&server, &completion["id"], version).await;
            let function = events.iter().find_map(|event| event.pointer("/choices/0/delta/tool_calls/0/function"));
            assert_eq!(function.unwrap()["arguments"], expected, "{version:?}: {call}");
        }
    }
}

#[tokio::test]
async fn response_of_version_0_5_0_keeps_the_floats_in_its_tools() {
    let server = TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&["a"]) }).await;
    let parameters = json!({"type": "object", "properties": {"a": {"type": "number", "default": 1.38e-23}}});
    let body = json!({"input": "x", "tools": [{"type": "function", "name": "f", "parameters": parameters}]});
    let response = fetch_json(server.post_exactly(RESPONSES, body), 200).await;
    for (version, expected) in [(DecodingVersion::V2, 1.3799999999999998e-23), (DecodingVersion::V3, 1.38e-23)] {
        let events = replay_with_version(&server, &response["id"], version).await;
        assert_eq!(events[0]["response"]["tools"][0]["parameters"]["properties"]["a"]["default"], expected);
    }
}
