//! Cache scopes, cache retention and the expiry of keys in a running group.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::failover::start_site;
use crate::keys::get_key_file;
use crate::site::*;

const DOCUMENT_TOKEN_COUNT: u64 = 300;

/// Sends the document and one further token with `members`, and returns the reply.
fn send_document(site: &Site, key: &str, mut members: Value) -> Value {
    members["prompt"] = (300..300 + DOCUMENT_TOKEN_COUNT).chain([1]).collect();
    members["max_tokens"] = 1.into();
    let response = site.http.post(site.get_url(1, "/v1/completions")).bearer_auth(key).json(&members).send().unwrap();
    response.error_for_status().unwrap().json().unwrap()
}

/// Asserts that no token or every whole page of the document was cached.
fn is_document_cached(site: &Site, key: &str, members: Value) -> bool {
    let cached_count = send_document(site, key, members)["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64();
    assert!(cached_count == Some(0) || cached_count >= Some(DOCUMENT_TOKEN_COUNT / 64 * 64), "{cached_count:?}");
    cached_count != Some(0)
}

fn run_command(site: &Site, command: &str) -> String {
    get_text(site.run_on_machine(0, command), true)
}

fn restart_nodes(site: &mut Site) {
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::TERM));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
}

#[test]
fn only_keys_in_a_scope_share_a_document_until_its_matter_is_deleted() {
    let mut site = Site::start(2, "mesh", "");
    let [alice, bob, carol, dave] = ["alice --cache-scope matter=P-1", "bob --cache-scope matter=*", "carol", "dave"]
        .map(|arguments| create_key(&site, 0, &format!("{arguments} --name ws0")));
    let create_body = |matter: &str, user: &str| json!({"metadata": {"matter": matter}, "user": user});
    let first_reply = send_document(&site, &alice, create_body("P-1", "alice"));
    let usage = send_document(&site, &bob, create_body("P-1", "bob"))["usage"].take();
    assert_eq!(usage["prompt_tokens_details"]["cached_tokens"], DOCUMENT_TOKEN_COUNT / 64 * 64);
    assert!(!is_document_cached(&site, &carol, create_body("P-1", "alice")));
    assert!(!is_document_cached(&site, &bob, create_body("P-2", "bob")));
    assert!(!is_document_cached(&site, &bob, json!({"metadata": {"matter": "P-1"}, "cache_salt": "a"})));
    assert_eq!(get_status_code(&site, 1, &format!("/v1/requests/{}", first_reply["id"].as_str().unwrap()), &bob), 404);

    // Bob's request keeps the pages that Alice's has computed.
    run_command(&site, "requests delete --owner alice");
    restart_nodes(&mut site);
    run_command(&site, "keys grant dave matter=P-1 --name ws0");
    assert!(is_document_cached(&site, &dave, create_body("P-1", "dave")));
    run_command(&site, "keys withdraw dave matter=P-1 --name ws0");
    assert!(!is_document_cached(&site, &dave, create_body("P-1", "dave")));
    get_text(site.run_on_machine(0, "keys withdraw alice matter=p-1 --name ws0"), false);
    run_command(&site, "keys withdraw dave matter=P-1 --name ws0");
    run_command(&site, "keys grant bob matter=P-1 --name ws0");
    assert!(get_text(site.run_on_machine(0, "keys withdraw bob matter=P-1 --name ws0"), false).contains("`matter=*`"));

    run_command(&site, "requests delete --label matter=P-1");
    assert!(!is_document_cached(&site, &alice, create_body("P-1", "alice")));
    run_command(&site, "requests delete --label matter=P-1");
    restart_nodes(&mut site);
    assert!(!is_document_cached(&site, &bob, create_body("P-1", "bob")));
}

#[test]
fn cache_hint_outlasts_the_retention_only_within_the_limit_of_its_key() {
    let site = Site::start(2, "mesh", "request_retention_s = 1");
    let keys = ["alice --max-cache-retention 7d", "bob"]
        .map(|arguments| create_key(&site, 0, &format!("{arguments} --name ws0")));
    let paths = keys.each_ref().map(|key| {
        let reply = send_document(&site, key, json!({"prompt_cache_retention": "24h"}));
        format!("/v1/requests/{}", reply["id"].as_str().unwrap())
    });
    wait_until(TIMEOUT, "the later request expires", || get_status_code(&site, 1, &paths[1], &keys[1]) == 404);
    assert_eq!(get_status_code(&site, 1, &paths[0], &keys[0]), 200);
    assert_eq!(keys.each_ref().map(|key| is_document_cached(&site, key, json!({}))), [true, false]);
}

#[test]
fn unconfirmed_grant_leaves_the_earlier_grants() {
    let mut site = Site::start(2, "mesh", "");
    ["alice --cache-scope team", "alice"]
        .iter()
        .for_each(|arguments| _ = create_key(&site, 0, &format!("{arguments} --name ws0")));
    let list_keys = |site: &Site| run_command(site, "keys list --name ws0");
    let expected = list_keys(&site);
    site.stop_node(1, Signal::KILL);
    get_text(site.run_on_machine(0, "keys grant alice team --name ws0"), false);
    assert_eq!(list_keys(&site), expected);
}

#[test]
fn failed_change_on_a_stopped_node_undoes_no_confirmed_grant() {
    let mut site = start_site(3, "mesh", 1);
    ["alice", "bob --cache-scope team"]
        .iter()
        .for_each(|arguments| _ = create_key(&site, 0, &format!("{arguments} --name ws0")));
    site.stop_node(2, Signal::KILL);
    for (failed_command, owner) in [("grant", "alice"), ("withdraw", "bob")] {
        get_text(site.run_on_machine(2, &format!("keys {failed_command} {owner} team --name ws2")), false);
        run_command(&site, &format!("keys grant {owner} team --name ws0"));
    }
    site.start_node(2);
    let read_keys = |index| get_key_file(&site, index).read().unwrap();
    wait_until(TIMEOUT, "the lists are merged", || read_keys(0) == read_keys(2));
    for (_, record) in read_keys(0).list_records() {
        assert_eq!(Vec::from_iter(record.cache_scopes.list_scopes()), ["team"], "{}", record.name);
    }
}

#[test]
fn withdrawal_fails_while_the_absent_machine_may_have_another_key() {
    let mut site = start_site(3, "mesh", 1);
    create_key(&site, 0, "alice --cache-scope team --name ws0");
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "failover succeeds", || site.run_on_machine(0, "failover --without ws2").status.success());
    let message = get_text(site.run_on_machine(0, "keys withdraw alice team --name ws0"), false);
    assert!(message.contains("ws2 may have another key"), "{message}");
    site.start_node(2);
    site.wait_until_serving();
    run_command(&site, "keys withdraw alice team --name ws0");
}

#[test]
fn expired_key_is_refused_and_listed() {
    let site = Site::start(2, "mesh", "");
    get_text(site.run_on_machine(0, "keys create alice --expires 2020-01-01 --name ws0"), false);
    get_text(site.run_on_machine(0, "keys create alice --expires 9999-12-31 --name ws0"), false);
    let keys = ["alice --expires 2s", "alice --expires 2999-01-01 --cache-scope team"]
        .map(|arguments| create_key(&site, 0, &format!("{arguments} --name ws0")));
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(keys.each_ref().map(|key| get_status_code(&site, 1, "/v1/models", key)), [401, 200]);
    let output = site.run_on_machine(0, "keys list --json --name ws0");
    let mut rows =
        Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines().map(|line| line.parse::<Value>().unwrap()));
    rows.sort_by_key(|row| row["expires"].to_string());
    assert_eq!(
        [&rows[0]["state"], &rows[1]["state"], &rows[1]["expires"]],
        ["expired", "active", "2999-01-01T00:00:00Z"]
    );
    assert_eq!(rows[1]["cache_scopes"], json!(["team"]));
}

#[test]
fn name_of_a_scope_leaves_every_key_file_with_its_withdrawal_or_revocation() {
    let site = Site::start(2, "mesh", "");
    for (owner, command) in [("alice", "withdraw alice matter=Acme-takeover"), ("bob", "revoke bob")] {
        create_key(&site, 0, &format!("{owner} --name ws0 --cache-scope matter=Acme-takeover"));
        run_command(&site, &format!("keys {command} --name ws0"));
        for name in ["ws0", "ws1"] {
            let text = std::fs::read_to_string(site.get_path(&format!("data/{name}/api-keys.json"))).unwrap();
            assert!(!text.contains("Acme-takeover"), "the key file of {name} has the matter's name after `{command}`");
        }
    }
}
