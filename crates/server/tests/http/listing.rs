//! Listing and deleting requests by label.

use std::time::Duration;

use caldera_requests::{ANONYMOUS_OWNER, Admission, NewRequest, Owner, RequestBackend, RequestFilter};
use caldera_server::{KeyFile, KeyList};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn list_ids(list: &Value) -> Vec<Value> {
    list["data"].as_array().unwrap().iter().map(|request| request["id"].clone()).collect()
}

/// Returns a request without metadata, as version 0.4.0 saved it.
pub fn create_saved_request(identity: &str) -> NewRequest {
    NewRequest {
        attachments: Vec::new(),
        owner: Owner::from_identity(identity.as_bytes()),
        idempotency: None,
        prompt: vec![1],
        sampling: Default::default(),
        max_token_count: Some(1),
        stop_token_ids: Vec::new(),
        output_options_json: String::new(),
        is_background: true,
        presentation: Vec::new(),
        metadata: Default::default(),
        constraint_json: None,
        max_retention_s: None,
        cache_partition: None,
        policy: Default::default(),
    }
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

#[tokio::test]
async fn numeric_label_keeps_its_digits() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let numbers = ["1042.10", "1042.1", "1E3", "-0", "20270108000000000001042", "20270108000000000001043"];
    for number in numbers {
        let body = format!(r#"{{"prompt": "a", "metadata": {{"matter": {number} }}}}"#);
        fetch_json(server.build_request(Method::POST, COMPLETIONS).body(body), 200).await;
    }
    for number in numbers {
        let request = server.build_request(Method::DELETE, &format!("/v1/requests?metadata[matter]={number}"));
        assert_eq!(list_ids(&fetch_json(request, 200).await).len(), 1, "{number}");
    }
}

#[tokio::test]
async fn paging_continues_after_the_last_request_of_a_page_is_deleted() {
    let mut server = TestServer::start(Setup::new(&["a"])).await;
    for _ in 0..4 {
        fetch_json(server.post(CHAT, json!({})), 200).await;
    }
    let ids = list_ids(&fetch_json(server.get("/v1/requests"), 200).await);
    let page = fetch_json(server.get("/v1/requests?limit=2"), 200).await;
    fetch_json(server.build_request(Method::DELETE, &format!("/v1/requests/{}", ids[1].as_str().unwrap())), 200).await;
    server.end_epoch().await;
    server.start_epoch().await;
    assert_eq!(page["last_id"], ids[1]);
    // No node has a page end with this ID, as after a restart of all nodes.
    let unknown_id = caldera_requests::RequestId([0; 16]).to_string();
    let unknown_cursor = json!(page["next_after"].as_str().unwrap().replace(ids[1].as_str().unwrap(), &unknown_id));
    for (cursor, expected_ids) in [
        (&page["last_id"], &ids[2..]),
        (&unknown_cursor, &ids[2..]),
        (&page["next_after"], &ids[2..]),
        (&ids[2], &ids[3..]),
    ] {
        let request = server.get(&format!("/v1/requests?after={}", cursor.as_str().unwrap()));
        assert_eq!(list_ids(&fetch_json(request, 200).await), expected_ids);
    }
}

#[tokio::test]
async fn names_of_all_gateways_select_their_requests_of_version_0_4_0() {
    let (server, mut keys, mut ids) = (TestServer::start(Setup::new(&["a"])).await, KeyList::default(), Vec::new());
    for identity in ["portal/bob", "alice", ANONYMOUS_OWNER] {
        let request = create_saved_request(identity);
        ids.push(server.group.service.submit(request, Admission::Open).await.unwrap().info.id);
    }
    let select_ids = async |keys: &KeyList, names: &[&str]| {
        let filter = keys.create_identity_filter(names.iter().copied().map(String::from).collect());
        Vec::from_iter(server.group.service.list_requests(filter).await.unwrap().iter().map(|listing| listing.id))
    };
    keys.create_key("alice", None).unwrap();
    assert_eq!(select_ids(&keys, &["alice"]).await, [ids[1]]);
    keys.create_key("portal", Some("X-User")).unwrap();
    assert_eq!(select_ids(&keys, &["portal"]).await, [ids[0]]);
    keys.create_key("intranet", Some("X-User")).unwrap();
    assert_eq!(select_ids(&keys, &["portal"]).await, []);
    assert_eq!(select_ids(&keys, &["intranet", "portal"]).await, [ids[0]]);
}

#[tokio::test]
async fn later_request_of_a_user_identifies_the_gateway_of_its_requests_of_version_0_4_0() {
    let (server, mut keys, mut ids) = (TestServer::start(Setup::new(&["a"])).await, KeyList::default(), Vec::new());
    let (service, names) = (&server.group.service, ["portal", "intranet"]);
    for name in names {
        keys.create_key(name, Some("X-User")).unwrap();
        let mut request = create_saved_request(&format!("{name}/bob"));
        ids.push(service.submit(request.clone(), Admission::Open).await.unwrap().info.id);
        (request.metadata.key_name, request.metadata.created_unix_s) = (name.into(), 86_400);
        let later_id = service.submit(request.clone(), Admission::Open).await.unwrap().info.id;
        service.delete_request(request.owner, later_id).await.unwrap();
        service.submit(create_saved_request(&format!("{name}/carol")), Admission::Open).await.unwrap();
    }
    for (name, expected_id) in names.into_iter().zip(ids) {
        let listings = service.list_requests(keys.create_identity_filter(vec![name.into()])).await.unwrap();
        let selected = Vec::from_iter(listings.iter().map(|listing| (listing.id, &*listing.metadata.key_name)));
        assert_eq!(selected, [(expected_id, name)]);
    }
}

#[tokio::test]
async fn revocation_of_one_of_two_gateways_interrupts_their_requests_of_version_0_4_0() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    server.lock_script().stall_index = Some(0);
    let service = &server.group.service;
    let [portal_key, intranet_key] = ["portal", "intranet"].map(|name| server.create_key(name, Some("X-User")));
    server.create_key("alice", None);
    let mut requests = Vec::new();
    for identity in ["portal/bob", "intranet/bob", "alice"] {
        let request = create_saved_request(identity);
        requests.push((request.owner, service.submit(request, Admission::Open).await.unwrap().info.id));
    }
    let get_status = async |(owner, id)| service.get_request(owner, id).await.unwrap().status.get_name();
    KeyFile::new(server.directory.path()).update(|keys| keys.revoke_keys("portal")).unwrap();
    wait_until(|| server.lock_script().cancelled_ids.len() == 2).await;
    for (&request, expected_status) in requests.iter().zip(["interrupted", "interrupted", "running"]) {
        assert_eq!(get_status(request).await, expected_status);
    }
    let send_resume = |index: usize, key| {
        server.get(&format!("/v1/requests/{}/stream", requests[index].1)).bearer_auth(key).header("X-User", "bob")
    };
    fetch_json(send_resume(0, &portal_key), 401).await;
    fetch_json(send_resume(0, &intranet_key), 404).await;
    let _stream = service.open_stream(requests[1].0, requests[1].1, None, Admission::Open).await.unwrap();
    // A later pass must not interrupt a request that has a stream.
    service.interrupt_request(requests[1].0, requests[1].1).await.unwrap();
    assert_eq!([get_status(requests[0]).await, get_status(requests[1]).await], ["interrupted", "running"]);
}

/// A revocation starts the same passes of `enforce_revocations` as a node's restart.
#[tokio::test]
async fn resumed_request_of_version_0_4_0_is_stopped_only_by_the_revocation_of_its_own_gateway() {
    let mut server = TestServer::start(Setup::new(&["a"])).await;
    fetch_json(server.post(CHAT, json!({})), 200).await;
    let id = list_ids(&fetch_json(server.get("/v1/requests"), 200).await)[0].as_str().unwrap().parse().unwrap();
    let owner = Owner::from_identity(ANONYMOUS_OWNER.as_bytes());
    let info = server.group.service.get_request(owner, id).await.unwrap().info;
    server.lock_script().stall_index = Some(0);
    let keys = ["intranet", "portal", "wiki", "chat"].map(|name| server.create_key(name, Some("X-User")));
    let (service, key_file) = (server.group.service.clone(), KeyFile::new(server.directory.path()));
    let submit_request = async |identity| {
        let (output_options_json, presentation) = (info.output_options_json.clone(), info.presentation.clone());
        let request = NewRequest { output_options_json, presentation, ..create_saved_request(identity) };
        (request.owner, service.submit(request, Admission::Open).await.unwrap().info.id)
    };
    let get_status = async |(owner, id)| service.get_request(owner, id).await.unwrap().status.get_name();
    let revoke_and_wait = async |name, request| {
        key_file.update(|keys| keys.revoke_keys(name)).unwrap();
        let wait_for_stop = async {
            while get_status(request).await == "running" {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_stop).await.unwrap();
        get_status(request).await
    };
    // A pass interrupts the newest request first, so it has handled `request` once it interrupts `older_request`.
    let (older_request, request) = (submit_request("wiki/bob").await, submit_request("intranet/bob").await);
    assert_eq!(revoke_and_wait("portal", older_request).await, "interrupted");
    assert_eq!(get_status(request).await, "interrupted");
    let resume = server.get(&format!("/v1/requests/{}/stream", request.1)).bearer_auth(&keys[0]);
    assert_eq!(resume.header("X-User", "bob").send().await.unwrap().status(), 200);
    server.end_epoch().await;
    server.start_epoch().await;
    drop(service.open_stream(older_request.0, older_request.1, None, Admission::Open).await.unwrap());
    assert_eq!(revoke_and_wait("wiki", older_request).await, "interrupted");
    assert_eq!(get_status(request).await, "running");
    assert_eq!(revoke_and_wait("intranet", request).await, "cancelled");
}

#[tokio::test]
async fn long_label_finds_only_its_request() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let values = ["1", "2"].map(|suffix| "a".repeat(512) + suffix);
    for value in &values {
        fetch_json(server.post(COMPLETIONS, json!({"metadata": {"patents": value}})), 200).await;
    }
    for value in &values {
        let request = server.build_request(Method::DELETE, &format!("/v1/requests?metadata[patents]={value}"));
        assert_eq!(list_ids(&fetch_json(request, 200).await).len(), 1);
    }
}

#[tokio::test]
async fn listings_that_wait_for_the_leader_hold_no_work_permit() {
    let mut server = TestServer::start(Setup::new(&[])).await;
    server.plan_epoch_change();
    // A call waits for the next epoch only for `MAX_HOLD_DURATION`, which a tokenization can exceed on a busy machine.
    for _ in 0..10 {
        server.end_epoch().await;
        // Their permits would exceed the owner's half of 2 GiB.
        let listings = Vec::from_iter((0..30).map(|_| tokio::spawn(server.get("/v1/requests?limit=1000").send())));
        tokio::time::sleep(Duration::from_millis(200)).await;
        fetch_json(server.post("/tokenize", json!({"prompt": "a".repeat(50_000)})), 200).await;
        server.start_epoch().await;
        let responses = futures_util::future::try_join_all(listings).await.unwrap();
        if responses.into_iter().all(|response| response.unwrap().status() == 200) {
            return;
        }
    }
    panic!("the tokenization always waited until a listing had timed out");
}

#[tokio::test]
async fn deletion_by_label_that_waits_for_the_leader_delays_no_tokenization() {
    let mut server = TestServer::start(Setup { request_memory: Some(0), ..Setup::new(&[]) }).await;
    // A call waits for the next epoch only for `MAX_HOLD_DURATION`, which a tokenization can exceed on a busy machine.
    for _ in 0..10 {
        let deletion = tokio::spawn(server.build_request(Method::DELETE, "/v1/requests?metadata[matter]=1").send());
        // The first call lists the running requests, and the second only waits for the directory.
        server.end_epoch_at_check(3).await;
        // This needs the whole budget.
        fetch_json(server.post("/tokenize", json!({"prompt": "a".repeat(180_000)})), 200).await;
        server.start_epoch().await;
        if deletion.await.unwrap().unwrap().status() == 200 {
            return;
        }
    }
    panic!("the tokenization always waited until the deletion had timed out");
}

/// `request_count` is a multiple of 200.
async fn save_labeled_requests(server: &TestServer, matter: &str, request_count: usize) {
    let mut request = create_saved_request(ANONYMOUS_OWNER);
    request.metadata.labels.insert("matter".into(), matter.into());
    for _ in 0..request_count / 200 {
        let submit_request = |_| server.group.service.submit(request.clone(), Admission::Open);
        futures_util::future::try_join_all((0..200).map(submit_request)).await.unwrap();
    }
}

#[tokio::test]
async fn deletion_by_label_stops_a_running_request_during_an_earlier_deletion() {
    let setup = Setup { queue_limit: 4000, request_memory: Some(64 << 20), ..Setup::new(&["a", "b"]) };
    let server = &TestServer::start(setup).await;
    // On a busy machine, the earlier deletions can end before the stream was read.
    for _ in 0..5 {
        server.lock_script().stall_index = None;
        save_labeled_requests(server, "earlier", 2000).await;
        server.lock_script().stall_index = Some(1);
        let stream = server.open_stream(CHAT, json!({"metadata": {"matter": "1"}})).await;
        let start_deletion = |matter| {
            let path = format!("/v1/requests?metadata[matter]={matter}");
            tokio::spawn(fetch_json(server.build_request(Method::DELETE, &path), 200))
        };
        let count_requests = async || server.group.service.list_requests(RequestFilter::default()).await.unwrap().len();
        let (saved_count, earlier_deletion) = (count_requests().await, start_deletion("earlier"));
        while count_requests().await >= saved_count {}
        let deletion = start_deletion("1");
        stream.read_to_end().await;
        let remaining_count = count_requests().await;
        futures_util::future::try_join_all([earlier_deletion, deletion]).await.unwrap();
        if remaining_count > 1 {
            return;
        }
    }
    panic!("the request always ran until the earlier deletion had ended");
}

#[tokio::test]
async fn deletion_by_label_stops_a_request_that_a_new_epoch_has_restored() {
    let mut server = TestServer::start(Setup { queue_limit: 4000, ..Setup::new(&["a", "b"]) }).await;
    save_labeled_requests(&server, "other", 4000).await;
    server.lock_script().stall_index = Some(1);
    let mut stream = server.open_stream(CHAT, json!({"metadata": {"matter": "1"}})).await;
    stream.read_events(1).await;
    server.end_epoch().await;
    let start_count = server.lock_script().started.len();
    server.start_epoch().await;
    wait_until(|| server.lock_script().started.len() > start_count).await;
    let deleted = fetch_json(server.build_request(Method::DELETE, "/v1/requests?metadata[matter]=1"), 200).await;
    assert_eq!(list_ids(&deleted), [json!(stream.id)]);
    stream.read_to_end().await;
    assert_eq!(server.group.service.list_requests(RequestFilter::default()).await.unwrap().len(), 4000);
}

#[tokio::test]
async fn deletion_by_label_lists_running_and_finished_requests_once() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    let members = json!({"metadata": {"matter": "1"}});
    let finished_id = fetch_json(server.post(CHAT, members.clone()), 200).await["id"].take();
    server.lock_script().stall_index = Some(1);
    let stream = server.open_stream(CHAT, members).await;
    let deleted = fetch_json(server.build_request(Method::DELETE, "/v1/requests?metadata[matter]=1"), 200).await;
    assert_eq!(list_ids(&deleted), [json!(stream.id), finished_id]);
}
