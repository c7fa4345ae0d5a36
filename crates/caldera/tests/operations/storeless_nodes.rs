//! With several groups, a node outside the store's epoch passes the checks of a member.

use std::time::Duration;

use serde_json::json;

use crate::site::{TIMEOUT, create_key, get_status_code, wait_until};
use crate::store_nodes::GroupSite;

#[test]
fn node_with_other_sampling_defaults_is_refused_with_or_without_a_store() {
    let mut cluster = GroupSite::install(4, 1, &[0, 1, 2]);
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.wait_for_whole_store(0);
    cluster.stop_nodes(&[2, 3]);
    for index in [2, 3] {
        let sampling = serde_json::from_value(json!({"temperature": 0.25})).unwrap();
        cluster.site.edit_config(index, |config| config.settings.sampling = Some(sampling));
    }
    cluster.start_nodes(&[2, 3]);
    wait_until(TIMEOUT, "the status names both differences", || {
        let text = String::from_utf8(cluster.site.run_on_machine(0, "status").stdout).unwrap();
        [2, 3].iter().all(|index| text.contains(&format!("the store refuses ws{index}: the default sampling differs")))
    });
    cluster.save_request(0);
    for index in [2, 3] {
        assert_eq!(cluster.site.send_completion(index, &json!({"prompt": [5], "max_tokens": 1})).status(), 503);
    }
}

#[test]
fn node_without_a_store_drops_a_key_that_the_restored_store_lacks() {
    let mut cluster = GroupSite::install(2, 1, &[0]);
    cluster.start_nodes(&[0, 1]);
    cluster.site.wait_until_serving();
    let (old_key, path) = (create_key(&cluster.site, 0, "bob"), cluster.site.get_path("data/ws0/api-keys.json"));
    let backup = std::fs::read(&path).unwrap();
    let new_key = create_key(&cluster.site, 0, "alice");
    assert_eq!(get_status_code(&cluster.site, 1, "/v1/requests", &new_key), 200);
    cluster.stop_nodes(&[0]);
    std::fs::write(&path, backup).unwrap();
    cluster.start_nodes(&[0]);
    wait_until(TIMEOUT, "the store serves", || get_status_code(&cluster.site, 1, "/v1/requests", &old_key) == 200);
    assert_eq!(get_status_code(&cluster.site, 1, "/v1/requests", &new_key), 401);
}

#[test]
fn longer_retention_of_a_node_without_a_store_applies_also_in_its_absence() {
    let mut cluster = GroupSite::install(2, 1, &[0]);
    let set_retention = |cluster: &GroupSite, index: usize, retention_s: u64| {
        cluster.site.edit_config(index, |config| config.settings.request_retention_s = Some(retention_s));
    };
    set_retention(&cluster, 0, 1);
    set_retention(&cluster, 1, 86_400);
    cluster.start_nodes(&[0, 1]);
    cluster.site.wait_until_serving();
    let path = cluster.save_request(1);
    cluster.stop_nodes(&[0, 1]);
    cluster.start_nodes(&[0]);
    cluster.site.wait_until_serving();
    // Twice the shorter retention.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(cluster.get_status_code(0, &path), 200);
    set_retention(&cluster, 1, 1);
    cluster.start_nodes(&[1]);
    wait_until(TIMEOUT, "the request has expired", || cluster.get_status_code(0, &path) == 404);
}

#[test]
#[cfg(target_os = "linux")]
fn state_of_every_group_follows_the_disks_of_the_store() {
    use caldera_cluster::GroupState;
    for (full_index, expected_state, expected_status) in [(0, GroupState::DiskFull, 503), (1, GroupState::Serving, 200)]
    {
        let mut cluster = GroupSite::install(2, 1, &[0]);
        let site = &mut cluster.site;
        let script = "mkdir -p data/$1 && mount -t tmpfs -o size=200m,mode=700 tmpfs data/$1 && \
            exec \"$0\" node --config site/bundles/$1/cluster.toml --name $1 --exit-with-parent 2> $1.log";
        let mut command = std::process::Command::new("unshare");
        command.args(["--mount", "--map-root-user", "sh", "-c", script, env!("CARGO_BIN_EXE_caldera")]);
        command.arg(format!("ws{full_index}")).current_dir(site.directory.path()).stdin(std::process::Stdio::piped());
        site.processes[full_index] = Some(command.spawn().unwrap());
        site.start_node(1 - full_index);
        wait_until(TIMEOUT, "ws1 reports the full disk, and the state that its calls have", || {
            let status =
                site.send_get(1, "/v1/cluster").and_then(|reply| reply.json::<caldera_cluster::ClusterStatus>());
            status.is_ok_and(|status| status.nodes[full_index].is_disk_nearly_full && status.state == expected_state)
                && site.send_completion(1, &json!({"prompt": [5], "max_tokens": 1})).status() == expected_status
        });
    }
}
