//! Parameters that other servers define reach the prompt and the engine.

use serde_json::{Value, json};

use crate::harness::*;

#[tokio::test]
async fn cache_salt_and_user_divide_the_cache_of_one_owner() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let get_scope = async |members: Value| {
        fetch_json(server.post(COMPLETIONS, members), 200).await;
        server.get_last_generation().cache_scope
    };
    let mut scopes = Vec::new();
    for members in [
        json!({}),
        json!({"user": "a"}),
        json!({"user": "b"}),
        json!({"user": 7}),
        json!({"cache_salt": "a"}),
        json!({"cache_salt": "a", "user": "a"}),
        json!({"safety_identifier": "a"}),
    ] {
        let scope = get_scope(members.clone()).await;
        assert!(!scopes.contains(&scope) && get_scope(members.clone()).await == scope, "{members}");
        scopes.push(scope);
    }
    let key = server.create_key("other", None);
    fetch_json(server.post(COMPLETIONS, json!({"user": "a"})).bearer_auth(key), 200).await;
    assert!(!scopes.contains(&server.get_last_generation().cache_scope));
}

#[tokio::test]
async fn reasoning_switch_is_applied_or_refused() {
    let template = "{{ messages[0].content }}{% if enable_thinking is not false or always %}<think>{% endif %}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&["a"]) }).await;
    for (members, field) in [(json!({}), "reasoning_content"), (json!({"enable_thinking": false}), "content")] {
        assert_eq!(fetch_json(server.post(CHAT, members), 200).await["choices"][0]["message"][field], "a");
    }
    let members = json!({"think": false, "chat_template_kwargs": {"always": true}});
    assert_eq!(fetch_json(server.post(CHAT, members), 400).await["error"]["param"], "think");
}
