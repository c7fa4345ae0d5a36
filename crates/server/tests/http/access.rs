//! Keys, owners, TLS, foreign sites and confidentiality.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Mutex;

use caldera_cluster::ClusterConfig;
use caldera_server::{KeyFile, KeyRing, NodeOrigin, ServeError, Server, ServerOptions, TlsFiles};
use reqwest::{Certificate, Client, Method, RequestBuilder};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::*;

#[tokio::test]
async fn keys_take_effect_without_a_restart() {
    let mut server = TestServer::start(Setup::new(&[])).await;
    fetch_json(server.get("/v1/models").bearer_auth("anything"), 200).await;
    let key = server.create_key("Alice ", None);
    let document = fetch_json(server.get("/openapi.json").bearer_auth(&key), 200).await;
    let api_paths = document["paths"].as_object().unwrap().keys().map(String::as_str).filter(|path| *path != "/health");
    for path in api_paths.chain(["/peers.json", "/openapi.json", "/unknown"]) {
        for method in [Method::GET, Method::POST, Method::DELETE] {
            fetch_error(server.build_request(method, path), 401, "invalid_api_key").await;
        }
    }
    fetch_error(server.get("/v1/models").bearer_auth(&key[1..]), 401, "invalid_api_key").await;
    fetch_json(server.get("/v1/models").basic_auth("", Some(&key)), 200).await;
    for path in ["/health", "/", "/chat", "/chat.js"] {
        assert_eq!(server.get(path).send().await.unwrap().status(), 200);
    }
    server.end_epoch().await;
    for (token, names_the_node) in [("none", false), (&key, true)] {
        let error = fetch_error(server.get("/health").bearer_auth(token), 503, "group_unavailable").await;
        assert_eq!(error.to_string().contains("node-3"), names_the_node);
    }

    let file = KeyFile::new(server.directory.path());
    assert!(!fs::read_to_string(file.get_path()).unwrap().contains(&key[12..]));
    assert_eq!(file.get_path().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    file.update(|keys| keys.revoke_keys("alice")).unwrap();
    fetch_error(server.get("/v1/models").bearer_auth(&key), 401, "invalid_api_key").await;
    fs::remove_file(file.get_path()).unwrap();
    fetch_error(server.get("/v1/models"), 401, "invalid_api_key").await;
}

fn merge_and_save(ring: &KeyRing, json: &[u8]) {
    ring.merge_peer_keys(json);
    ring.save_keys(&ring.get_keys()).unwrap();
}

#[test]
fn damaged_key_file_requires_a_key_until_a_list_with_keys_replaces_it() {
    let directory = TempDir::new().unwrap();
    let file = KeyFile::new(directory.path());
    let key = file.update(|keys| keys.create_key("alice", None)).unwrap();
    let json = fs::read(file.get_path()).unwrap();
    for damaged_json in [&[][..], &json[..json.len() / 2], &[0; 4096]] {
        fs::write(file.get_path(), damaged_json).unwrap();
        merge_and_save(&KeyRing::open(file.clone()).unwrap(), b"{}");
        let ring = KeyRing::open(file.clone()).unwrap();
        assert!(ring.get_keys().has_had_keys() && ring.get_keys().list_records().next().is_none());
        merge_and_save(&ring, &json);
        assert!(file.read().unwrap().find_active_record(&key).is_some());
    }
}

#[test]
fn revocation_wins_over_the_list_of_an_old_disk() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let files = directories.each_ref().map(|directory| KeyFile::new(directory.path()));
    let rings = files.clone().map(|file| KeyRing::open(file).unwrap());
    let [old_key, new_key] = [(); 2].map(|()| files[0].update(|keys| keys.create_key("alice", None)).unwrap());
    rings[0].reload_file();
    merge_and_save(&rings[1], &rings[0].get_keys().to_json());
    let old_key_id = blake3::hash(old_key.as_bytes()).to_hex()[..12].to_owned();
    assert_eq!(files[0].update(|keys| keys.revoke_keys(&old_key_id)).unwrap(), 1);
    rings[0].reload_file();
    for (target, source) in [(0, 1), (1, 0)] {
        merge_and_save(&rings[target], &rings[source].get_keys().to_json());
        let keys = files[target].read().unwrap();
        assert_eq!(keys.compute_digest(), rings[0].get_keys().compute_digest());
        assert!(keys.find_active_record(&old_key).is_none() && keys.find_active_record(&new_key).is_some());
    }
}

#[tokio::test]
async fn revocation_ends_streams_and_cancels_the_requests_of_an_owner_without_a_key() {
    let mut server = TestServer::start(Setup::new(&["a", "b"])).await;
    server.lock_script().stall_index = Some(1);
    let [old_key, new_key, other_key] = ["alice", "alice", "bob"].map(|name| server.create_key(name, None));
    let gateway_key = server.create_key("portal", Some("X-User"));
    let submit = |key: &str| server.post(COMPLETIONS, json!({"stream": true, "background": true})).bearer_auth(key);
    let mut streams = Vec::new();
    for key in [&old_key, &other_key, &gateway_key] {
        let mut stream = EventStream::open(submit(key).header("X-User", "carol")).await;
        stream.read_events(1).await;
        streams.push(stream);
    }
    let ids: Vec<_> = streams.iter().map(|stream| stream.id.clone()).collect();
    let file = KeyFile::new(server.directory.path());
    file.update(|keys| keys.revoke_keys(&blake3::hash(old_key.as_bytes()).to_hex()[..12])).unwrap();
    let error = streams.remove(0).read_to_end().await.pop().unwrap()["error"].take();
    assert_eq!((&error["code"], &error["last_delivered_index"]), (&json!("invalid_api_key"), &json!(0)));
    let request = fetch_json(server.get(&format!("/v1/requests/{}", ids[0])).bearer_auth(&new_key), 200).await;
    assert_eq!(request["status"], "running");

    // These revocations happen during an outage.
    server.end_epoch().await;
    file.update(|keys| keys.revoke_keys("alice").and(keys.revoke_keys("portal"))).unwrap();
    assert_eq!(streams.pop().unwrap().read_to_end().await[0]["error"]["code"], "invalid_api_key");
    server.lock_script().cancelled_ids.clear();
    server.start_epoch().await;
    wait_until(|| server.lock_script().cancelled_ids.len() == 2).await;
    let keys = [server.create_key("alice", None), other_key, server.create_key("portal", Some("X-User"))];
    for ((id, key), expected_status) in ids.iter().zip(keys).zip(["cancelled", "running", "cancelled"]) {
        let request = server.get(&format!("/v1/requests/{id}")).bearer_auth(key).header("X-User", "carol");
        assert_eq!(fetch_json(request, 200).await["status"], expected_status);
    }
}

#[tokio::test]
async fn expiry_of_a_key_ends_its_open_calls_with_their_position() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    server.lock_script().stall_index = Some(1);
    let expires_unix_s = Some(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5);
    let limits = caldera_server::KeyLimits { expires_unix_s, ..Default::default() };
    let key = KeyFile::new(server.directory.path()).update(|keys| keys.create_limited_key("a", None, limits)).unwrap();
    let stream = EventStream::open(server.post(COMPLETIONS, json!({"stream": true})).bearer_auth(&key)).await;
    let result = fetch_json(server.post(COMPLETIONS, json!({})).bearer_auth(key), 401).await;
    assert!(result["error"]["request_id"].is_string(), "{result}");
    let error = stream.read_to_end().await.pop().unwrap()["error"].take();
    assert_eq!((&error["code"], &error["last_delivered_index"]), (&json!("invalid_api_key"), &json!(0)));
    assert!(limits.has_expired());
}

#[tokio::test]
async fn new_key_does_not_prevent_a_cancellation_and_its_rotation_causes_none() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    server.lock_script().stall_index = Some(1);
    let file = KeyFile::new(server.directory.path());
    let submit_request = async |key: &str| {
        let request = server.post(COMPLETIONS, json!({"stream": true, "background": true})).bearer_auth(key);
        let mut stream = EventStream::open(request).await;
        stream.read_events(1).await;
        stream.id.clone()
    };
    let old_id = submit_request(&server.create_key("alice", None)).await;
    let mut key = file.update(|keys| keys.revoke_keys("alice").and(keys.create_key("alice", None))).unwrap();
    let mut new_ids = vec![submit_request(&key).await];
    wait_until(|| server.lock_script().cancelled_ids.len() == 1).await;

    // The second key is created on an empty disk.
    for is_list_current in [true, false, true] {
        let mut keys = if is_list_current { file.read().unwrap() } else { Default::default() };
        let previous_key = std::mem::replace(&mut key, keys.create_key("alice", None).unwrap());
        file.merge_keys(&keys).unwrap();
        file.update(|keys| keys.revoke_keys(&blake3::hash(previous_key.as_bytes()).to_hex()[..12])).unwrap();
        new_ids.push(submit_request(&key).await);
    }
    // The pass that cancels this request also checks `new_ids`.
    submit_request(&server.create_key("bob", None)).await;
    file.update(|keys| keys.revoke_keys("bob")).unwrap();
    wait_until(|| server.lock_script().cancelled_ids.len() >= 2).await;
    for (id, expected_status) in new_ids.into_iter().map(|id| (id, "running")).chain([(old_id, "cancelled")]) {
        let request = server.get(&format!("/v1/requests/{id}")).bearer_auth(&key);
        assert_eq!(fetch_json(request, 200).await["status"], expected_status);
    }
}

#[tokio::test]
async fn owners_share_no_request_idempotency_key_or_cache() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let [alice, rotated_alice, bob] = ["alice", "alice", "bob"].map(|name| server.create_key(name, None));
    let portal = server.create_key("portal", Some("X-User"));
    let authorize =
        |request: RequestBuilder, (key, user): (&String, &str)| request.bearer_auth(key).header("X-User", user);
    let owners = [(&alice, "carol"), (&bob, "carol"), (&portal, "carol"), (&portal, "alice")];
    let (mut ids, mut scopes) = (Vec::new(), Vec::new());
    for owner in owners {
        let completion =
            fetch_json(authorize(server.post(CHAT, json!({})), owner).header("Idempotency-Key", "1"), 200).await;
        let (id, scope) = (completion["id"].as_str().unwrap().to_owned(), server.get_last_generation().cache_scope);
        assert!(!ids.contains(&id) && !scopes.contains(&scope));
        ids.push(id);
        scopes.push(scope);
    }
    for (owner_index, id) in ids.iter().enumerate() {
        for (method, suffix) in
            [(Method::GET, ""), (Method::GET, "/stream"), (Method::POST, "/cancel"), (Method::DELETE, "")]
        {
            let build_request =
                |owner| authorize(server.build_request(method.clone(), &format!("/v1/requests/{id}{suffix}")), owner);
            for other in owners.into_iter().filter(|other| *other != owners[owner_index]) {
                fetch_error(build_request(other), 404, "request_not_found").await;
            }
            assert_eq!(build_request(owners[owner_index]).send().await.unwrap().status(), 200);
        }
    }
    // Only a gateway's header has an effect.
    fetch_json(authorize(server.post(CHAT, json!({})), (&rotated_alice, "dave")), 200).await;
    assert_eq!(server.get_last_generation().cache_scope, scopes[0]);
    for request in
        [server.post(CHAT, json!({})), server.post(CHAT, json!({})).header("X-User", "a").header("X-User", "b")]
    {
        assert_eq!(fetch_error(request.bearer_auth(&portal), 400, "invalid_parameter").await["param"], "x-user");
    }
}

#[tokio::test]
async fn foreign_hosts_and_origins_are_refused() {
    let server = TestServer::start(Setup::new(&[])).await;
    for host in ["localhost:1", "LOCALHOST", "[::1]:80", "127.0.0.1"] {
        fetch_json(server.get("/v1/models").header("Host", host).header("Origin", format!("http://{host}")), 200).await;
    }
    for host in ["site.example", "localhost.example", "127.0.0.1.example:80"] {
        fetch_error(server.get("/health").header("Host", host), 403, "foreign_host").await;
    }
    for origin in ["https://site.example", "null", "http://127.0.0.1:1"] {
        fetch_error(server.post(CHAT, json!({})).header("Origin", origin), 403, "foreign_origin").await;
    }
    let server = TestServer::start(Setup {
        configure: |options| options.allowed_hosts.push("proxy.example".into()),
        ..Setup::new(&[])
    })
    .await;
    let build_request =
        || server.get("/v1/models").header("Host", "proxy.example").header("Origin", "https://proxy.example");
    fetch_error(build_request(), 401, "invalid_api_key").await;
    fetch_json(build_request().bearer_auth(server.create_key("alice", None)), 200).await;
}

#[tokio::test]
async fn pages_of_other_nodes_may_call_this_node_with_a_key() {
    let configure = |options: &mut ServerOptions| {
        options.peers.push(NodeOrigin::new("ws1", ([127, 0, 0, 1], 2).into(), false));
        options.peers.push(NodeOrigin::new("ws2", ([192, 0, 2, 1], 443).into(), true));
    };
    let server = TestServer::start(Setup { configure, ..Setup::new(&[]) }).await;
    let key = server.create_key("alice", None);
    let group_origins = ["http://127.0.0.1:2", "http://localhost:2", "https://192.0.2.1", "https://ws2"];
    for origin in group_origins.into_iter().chain(["http://127.0.0.1:1", "http://ws1:2", "http://ws2", "null"]) {
        let is_allowed = group_origins.contains(&origin);
        for (request, expected_status) in [
            (server.build_request(Method::OPTIONS, CHAT).header("Access-Control-Request-Method", "POST"), 200),
            (server.post(CHAT, json!({})), if is_allowed { 401 } else { 403 }),
            (server.post(CHAT, json!({})).bearer_auth(&key), if is_allowed { 200 } else { 403 }),
        ] {
            let response = request.header("Origin", origin).send().await.unwrap();
            assert_eq!(response.status(), expected_status, "{origin}");
            assert_eq!(response.headers().contains_key("access-control-allow-origin"), is_allowed, "{origin}");
            assert!(!response.headers().contains_key("access-control-allow-credentials"));
        }
    }
    let preflight = server.build_request(Method::OPTIONS, CHAT).header("Origin", group_origins[0]);
    let sdk_headers = "x-stainless-os,x-api-key,anthropic-version";
    let response = preflight.header("Access-Control-Request-Headers", sdk_headers).send().await.unwrap();
    assert_eq!(response.headers()["access-control-allow-headers"], sdk_headers);
}

#[tokio::test]
async fn tls_serves_streams_and_refuses_plain_text() {
    let configure = |options: &mut ServerOptions| {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let files = TlsFiles {
            certificate_chain: options.data_directory.join("api.crt"),
            private_key: options.data_directory.join("api.key"),
            added_certificates: None,
        };
        fs::write(&files.certificate_chain, generated.cert.pem()).unwrap();
        fs::write(&files.private_key, generated.signing_key.serialize_pem()).unwrap();
        options.tls = Some(files);
    };
    let server = TestServer::start(Setup { configure, ..Setup::new(&["a", "b"]) }).await;
    let _silent_connection = tokio::net::TcpStream::connect(server.address).await.unwrap();
    assert!(server.get("/health").send().await.is_err());
    let certificate = Certificate::from_pem(&fs::read(server.directory.path().join("api.crt")).unwrap()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
    let request =
        client.post(format!("https://{}{COMPLETIONS}", server.address)).json(&json!({"prompt": "x", "stream": true}));
    assert_eq!(join_token_texts(&EventStream::open(request).await.read_to_end().await, "/text"), "ab");
}

#[test]
fn configuration_requires_tls_off_loopback() {
    let parse_options = |api_table: &str| {
        let node = "[[node]]\nname = 'a'\ncontrol = '127.0.0.1:1'\napi = '192.0.2.1:8080'";
        ServerOptions::from_config(
            &ClusterConfig::parse(&format!("[settings]\nmodel = 'm'\n[api]\n{api_table}\n{node}")).unwrap(),
            0,
        )
    };
    assert!(matches!(Server::bind(parse_options("").unwrap()), Err(ServeError::Tls { .. })));
    assert!(matches!(Server::bind(parse_options("tls = false").unwrap()), Err(ServeError::TlsRequired(_))));
    for (api_table, name) in [
        ("keep_alive_s = 0", "keep_alive_s"),
        ("allowed_hosts = ['https://a']", "allowed_hosts"),
        ("tsl = true", "tsl"),
    ] {
        assert!(parse_options(api_table).unwrap_err().to_string().contains(name));
    }
}

#[tokio::test]
async fn client_text_and_keys_reach_no_error_log_metric_or_status() {
    const CANARY: &str = "canary-5c1e77";
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber =
        tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_writer(Mutex::new(log.reopen().unwrap()));
    subscriber.init();
    let template = "{% if messages[0].role == 'system' %}{{ raise_exception(messages[0].content) }}{% endif %}{{ messages[0].content }}";
    let mut server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let key = server.create_key("portal", Some("X-User"));
    let create_chat =
        |role: &str, content: &str| server.post(CHAT, json!({"messages": [{"role": role, "content": content}]}));
    let mut outputs = String::new();
    for (request, expected_status) in [
        (create_chat("user", CANARY).header("X-Request-Id", "trace-7"), 200),
        (create_chat("system", CANARY), 400),
        (create_chat(CANARY, CANARY), 400),
        (create_chat("user", &CANARY.repeat(CONTEXT_LENGTH / 10)), 400),
        (server.post(CHAT, json!({"temperature": CANARY})), 400),
        (server.build_request(Method::POST, CHAT).body(format!("{{\"{CANARY}\": {CANARY}")), 400),
        (server.build_request(Method::POST, CHAT).json(CANARY), 400),
        (server.get(&format!("/{CANARY}?{CANARY}")), 404),
        (server.get(&format!("/v1/requests/{CANARY}")), 404),
    ] {
        outputs += &fetch_json(request.bearer_auth(&key).header("X-User", CANARY), expected_status).await.to_string();
    }
    server.end_epoch().await;
    for path in ["/metrics", "/v1/cluster", "/health"] {
        outputs += &server.get(path).bearer_auth(&key).send().await.unwrap().text().await.unwrap();
    }
    outputs += &fs::read_to_string(log.path()).unwrap();
    assert!(
        outputs.contains("sent response headers")
            && outputs
                .lines()
                .any(|line| ["a request ended", "trace-7", "queue_ms"].iter().all(|word| line.contains(word)))
            && outputs.contains(r#"route="/v1/chat/completions",status="400"} 6"#)
    );
    assert!(!outputs.contains(CANARY) && !outputs.contains(&key));
}
