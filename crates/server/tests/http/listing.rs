//! Listing and deleting requests by label.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn list_ids(list: &Value) -> Vec<Value> {
    list["data"].as_array().unwrap().iter().map(|request| request["id"].clone()).collect()
}

#[tokio::test]
async fn owner_lists_and_deletes_only_its_requests_with_a_label() {
    let mut server = TestServer::start(Setup::new(&["a"])).await;
    let [alice, bob] = ["alice", "bob"].map(|name| server.create_key(name, None));
    let mut ids = Vec::new();
    for (key, matter) in [(&alice, json!(17)), (&bob, json!("17")), (&alice, json!("a b=c")), (&alice, json!("17"))] {
        let request = server.post(CHAT, json!({"metadata": {"matter": matter, "nested": {"a": 1}}}));
        ids.push(fetch_json(request.bearer_auth(key), 200).await["id"].clone());
    }
    server.end_epoch().await;
    fetch_error(server.get("/v1/requests").bearer_auth(&alice), 503, "group_unavailable").await;
    server.start_epoch().await;
    let send =
        |method, query: &str, key: &str| server.build_request(method, &format!("/v1/requests{query}")).bearer_auth(key);
    let get_ids = |indexes: &[usize]| indexes.iter().map(|&index| ids[index].clone()).collect::<Vec<_>>();

    let page = fetch_json(send(Method::GET, "?limit=2", &alice), 200).await;
    assert_eq!((list_ids(&page), &page["has_more"]), (get_ids(&[3, 2]), &json!(true)));
    let newest = &page["data"][0];
    assert_eq!(
        (&newest["status"], &newest["metadata"], &newest["last_token_index"]),
        (&json!("completed"), &json!({"matter": "17"}), &json!(1))
    );
    let page =
        fetch_json(send(Method::GET, &format!("?after={}", page["last_id"].as_str().unwrap()), &alice), 200).await;
    assert_eq!((list_ids(&page), &page["has_more"]), (get_ids(&[0]), &json!(false)));
    assert_eq!(
        list_ids(&fetch_json(send(Method::GET, "?metadata%5Bmatter%5D=a+b%3Dc", &alice), 200).await),
        get_ids(&[2])
    );

    for query in ["", "?matter=17", "?metadata[matter]=17&limit=1", "?metadata[matter]=17&metadata[matter]=18"] {
        fetch_error(send(Method::DELETE, query, &alice), 400, "invalid_parameter").await;
    }
    fetch_error(send(Method::GET, "?matter=17", &alice), 400, "invalid_parameter").await;
    assert_eq!(
        list_ids(&fetch_json(send(Method::DELETE, "?metadata[matter]=17", &alice), 200).await),
        get_ids(&[3, 0])
    );
    assert_eq!(list_ids(&fetch_json(send(Method::GET, "", &alice), 200).await), get_ids(&[2]));
    assert_eq!(list_ids(&fetch_json(send(Method::GET, "", &bob), 200).await), get_ids(&[1]));
    fetch_error(send(Method::GET, &format!("/{}", ids[0].as_str().unwrap()), &alice), 404, "request_not_found").await;
}

#[tokio::test]
async fn call_that_was_stopped_before_its_response_is_listed() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    assert_eq!(list_ids(&fetch_json(server.get("/v1/requests"), 200).await).len(), 0);
    server.lock_script().stall_index = Some(0);
    let call = tokio::spawn(server.post(CHAT, json!({"metadata": {"conversation": "1"}})).send());
    wait_until(|| server.lock_script().started.len() == 1).await;
    call.abort();
    let deleted = fetch_json(server.build_request(Method::DELETE, "/v1/requests?metadata[conversation]=1"), 200).await;
    assert_eq!(list_ids(&deleted).len(), 1);
    assert_eq!(list_ids(&fetch_json(server.get("/v1/requests"), 200).await).len(), 0);
    let oversized = json!({"metadata": {"x".repeat(20_000): 1}});
    assert_eq!(fetch_error(server.post(CHAT, oversized), 400, "invalid_parameter").await["param"], "metadata");
}
