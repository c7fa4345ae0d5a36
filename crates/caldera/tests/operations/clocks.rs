//! A wrong wall clock causes no irreversible step.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::faults::SLOW_LINKS;
use crate::site::*;

const LIBRARY_SOURCE: &str = r#"
    #include <fcntl.h>
    #include <stdint.h>
    #include <sys/mman.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    static volatile int64_t *offset_s;
    __attribute__((constructor)) static void map_offset_file(void) {
        offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, open("clock-offset", O_RDONLY), 0);
    }
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int status = syscall(SYS_clock_gettime, clock, time);
        if (offset_s && clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
        return status;
    }"#;
/// Beyond the expiry of a key with `--expires 6h`.
const FAST_OFFSET_S: i64 = 8 * 3600;

/// Takes effect at once in each process of `create_offset_command`.
fn set_clock_offset(site: &Site, offset_s: i64) {
    let file = fs::File::options().write(true).create(true).truncate(false).open(site.get_path("clock-offset"));
    std::io::Write::write_all(&mut file.unwrap(), &offset_s.to_ne_bytes()).unwrap();
}

/// Returns a command of machine `index` whose wall clock has the offset of `set_clock_offset`.
fn create_offset_command(site: &Site, index: usize, arguments: &str) -> Command {
    if !site.get_path("clock.so").exists() {
        fs::write(site.get_path("clock.c"), LIBRARY_SOURCE).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "clock.so", "clock.c"]).current_dir(site.get_path("."));
        assert!(compiler.status().unwrap().success());
    }
    let mut command =
        site.create_command(&format!("{arguments} --config site/bundles/ws{index}/cluster.toml --name ws{index}"));
    command.env("LD_PRELOAD", site.get_path("clock.so"));
    command
}

fn start_offset_node(site: &mut Site, index: usize) {
    let mut command = create_offset_command(site, index, "node --exit-with-parent");
    let log = fs::File::create(site.get_path(&format!("ws{index}.log"))).unwrap();
    site.processes[index] = Some(command.stdin(Stdio::piped()).stderr(log).spawn().unwrap());
}

/// Returns the ID of a background request that outlasts the test.
fn submit_request(site: &Site, index: usize, key: &str) -> String {
    let body = json!({"prompt": [5], "max_tokens": 20_000, "ignore_eos": true});
    let call = site.http.post(site.get_url(index, "/v1/completions")).header("Prefer", "respond-async");
    let response = call.bearer_auth(key).json(&body).send().unwrap();
    assert_eq!(response.status(), 202);
    response.json::<Value>().unwrap()["id"].as_str().unwrap().to_owned()
}

fn list_rows(site: &Site, arguments: &str) -> Vec<Value> {
    let output = site.run_on_machine(0, &format!("{arguments} --json"));
    str::from_utf8(&output.stdout).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

fn get_request_status(site: &Site, id: &str) -> Value {
    list_rows(site, "requests list").into_iter().find(|row| row["id"] == id).unwrap_or_default()["status"].clone()
}

/// Returns once the nodes have cancelled all that their key lists require, which another owner's revocation shows.
fn wait_for_cancellations(site: &Site) {
    let id = submit_request(site, 1, &create_key(site, 1, "bob --name ws1"));
    get_text(site.run_on_machine(1, "keys revoke bob --name ws1"), true);
    wait_until(TIMEOUT, "bob's request is cancelled", || get_request_status(site, &id) == "cancelled");
}

fn find_permanent_key_id(site: &Site) -> String {
    let rows = list_rows(site, "keys list --name ws0");
    let row = rows.iter().find(|row| row["state"] == "active" && row["expires"].is_null()).unwrap();
    row["id"].as_str().unwrap().to_owned()
}

#[test]
fn node_whose_clock_is_reset_to_1970_joins_and_its_requests_count_in_the_usage() {
    let mut site = Site::install(3, "mesh", "");
    set_clock_offset(&site, -(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64));
    // The middle node both dials and accepts connections.
    start_offset_node(&mut site, 1);
    [0, 2].into_iter().for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let stream = site.open_stream(1, 5, 3);
    site.finish_stream(stream);
    let usage = get_text(site.run_on_machine(0, "usage"), true);
    assert!(usage.contains("1970-01-02"), "{usage}");
}

#[test]
fn leader_with_a_fast_clock_refuses_only_its_own_calls_and_cancels_nothing() {
    let mut site = Site::start(2, "mesh", SLOW_LINKS);
    let key = create_key(&site, 0, "alice --expires 6h --name ws0");
    let mut ids = vec![submit_request(&site, 1, &key)];
    site.stop_node(0, Signal::KILL);
    set_clock_offset(&site, FAST_OFFSET_S);
    start_offset_node(&mut site, 0);
    site.wait_until_serving();
    assert_eq!(get_status_code(&site, 0, "/v1/models", &key), 401);
    ids.push(submit_request(&site, 1, &key));
    wait_for_cancellations(&site);
    set_clock_offset(&site, 0);
    ids.push(submit_request(&site, 0, &key));
    ids.iter().for_each(|id| assert_eq!(get_request_status(&site, id), "running"));
}

#[test]
fn key_commands_on_a_machine_with_a_fast_clock_cancel_nothing_and_skip_no_key() {
    let mut site = Site::install(2, "mesh", SLOW_LINKS);
    set_clock_offset(&site, FAST_OFFSET_S);
    start_offset_node(&mut site, 0);
    site.start_node(1);
    site.wait_until_serving();
    let run_command = |arguments: &str| get_text(create_offset_command(&site, 0, arguments).output().unwrap(), true);
    let key = create_key(&site, 1, "alice --expires 6h --cache-scope team --name ws1");
    let id = submit_request(&site, 1, &key);
    // By that machine's clock, this key is first the successor of an expired one, and then the owner's last.
    run_command("keys create alice");
    let text = run_command(&format!("keys revoke {}", find_permanent_key_id(&site)));
    assert!(text.contains("its requests continue") && text.contains("Revoked 1 key"), "{text}");
    assert!(run_command("keys withdraw alice team").contains("from 1 key"));
    assert_eq!(get_status_code(&site, 1, "/v1/models", &key), 200);

    run_command("keys create alice");
    let rows = list_rows(&site, "keys list --name ws0");
    let first_id = rows.iter().find(|row| row["expires"].is_string()).unwrap()["id"].as_str().unwrap();
    run_command(&format!("keys revoke {first_id}"));
    wait_for_cancellations(&site);
    assert_eq!(get_request_status(&site, &id), "running");
}

#[test]
fn revocation_by_id_cancels_the_requests_if_the_other_keys_have_expired_on_all_nodes() {
    let site = Site::start(2, "mesh", SLOW_LINKS);
    let expiring_key = create_key(&site, 0, "alice --expires 2s --name ws0");
    let id = submit_request(&site, 1, &create_key(&site, 0, "alice --name ws0"));
    wait_until(TIMEOUT, "the key expires", || get_status_code(&site, 1, "/v1/models", &expiring_key) == 401);
    let text =
        get_text(site.run_on_machine(0, &format!("keys revoke {} --name ws0", find_permanent_key_id(&site))), true);
    assert!(text.contains("Revoked 2 key"), "{text}");
    wait_until(TIMEOUT, "the request is cancelled", || get_request_status(&site, &id) == "cancelled");
}
