use std::io::{Seek, SeekFrom, Write};
use std::path::PathBuf;

use caldera_cluster::{ByteSize, LinkState, NodeState};
use caldera_node::NodePlan;
use rustix::process::Signal;

use crate::faults::SLOW_LINKS;
use crate::hung_disks::create_pipe;
use crate::memory::read_peak_memory;
use crate::site::*;

#[test]
fn cube_forms_in_reverse_order_with_an_address_for_each_cable_end_and_mixed_kernels() {
    let mut site = Site::install(8, "cube", "");
    site.edit_config(5, |config| config.settings.kernels = Some("portable".to_owned()));
    for index in (1..8).rev() {
        site.start_node(index);
        wait_until(TIMEOUT, "the status names the missing ranks", || {
            site.send_get(7, "/v1/cluster").is_ok()
                && site.get_status(7).missing_ranks == (0..index).collect::<Vec<_>>()
        });
    }
    site.start_node(0);
    site.wait_until_serving();
    let stream = site.open_stream(7, 100, 20);
    site.finish_stream(stream);
    site.verify_outputs();
    wait_until(TIMEOUT, "all cables are up", || {
        site.get_status(0).links.iter().all(|link| link.state == LinkState::Up && link.latency_us.is_some())
    });
    let status = site.get_status(0);
    let addresses: std::collections::BTreeSet<_> = status.links.iter().flat_map(|link| link.addresses).collect();
    assert_eq!((status.links.len(), addresses.len(), status.nodes[5].kernels.as_deref()), (12, 24, Some("portable")));
}

/// Sets the node's `chat_template` to a new named pipe, and returns its path.
fn set_template_pipe(site: &Site, index: usize) -> std::path::PathBuf {
    let path = site.get_path(&format!("template-{index}.jinja"));
    create_pipe(&path);
    site.edit_config(index, |config| config.settings.chat_template = Some(path.clone()));
    path
}

fn wait_until_weights_are_loaded(site: &Site, index: usize) {
    wait_until(TIMEOUT, "the node itself reports its hash and weights as loaded", || {
        site.send_get(index, "/v1/cluster").is_ok() && site.get_status(index).nodes[index].load_progress == Some(1.0)
    });
}

/// The node blocks on a named pipe in place of its chat template.
#[test]
fn slow_node_is_loading_and_not_missing() {
    let mut site = Site::install(2, "mesh", "");
    set_template_pipe(&site, 1);
    (0..2).for_each(|index| site.start_node(index));
    site.wait_for_problem(0, TIMEOUT, "loading: ws1 (rank 1)");
    std::thread::sleep(HALT_TIMEOUT);
    let node = &site.get_status(0).nodes[1];
    assert_eq!((node.state, node.pid), (NodeState::Loading, Some(site.get_pid(1))));
    assert!(node.load_progress.is_some());
    wait_until_weights_are_loaded(&site, 1);
    for (path, expected_status) in [("/", 200), ("/metrics", 200), ("/health", 503), ("/v1/models", 503)] {
        assert_eq!(site.send_get(1, path).unwrap().status(), expected_status, "{path}");
    }
    let refusal = site.send_completion(1, &serde_json::json!({"prompt": "a"}));
    assert!(refusal.status() == 503 && refusal.headers().contains_key("retry-after"));
    assert!(get_text(site.run_on_machine(1, "status"), false).contains("loading"));
    assert!(site.stop_node(1, Signal::TERM));
}

/// The standby copies load after the chat template.
#[test]
fn model_file_that_changes_before_the_standby_copies_load_is_reported() {
    let mut site = Site::install(2, "mesh", "standby_copies = true");
    let (template_path, model_path) = (set_template_pipe(&site, 1), site.get_path("model.gguf"));
    site.start_node(1);
    wait_until_weights_are_loaded(&site, 1);
    let mut file = std::fs::File::options().write(true).open(model_path).unwrap();
    let byte_count = file.metadata().unwrap().len();
    file.seek(SeekFrom::Start(byte_count / 2)).unwrap();
    file.write_all(&vec![1; byte_count as usize / 2]).unwrap();
    std::fs::write(template_path, "{{ messages[0].content }}").unwrap();
    wait_until(TIMEOUT, "the status has the error", || {
        site.get_status(1).warning.is_some_and(|text| text.contains("standby copies") && text.contains("model.gguf"))
    });
}

/// Returns the resident pages of a node's executable, whose number depends on the build and on the page cache.
fn read_executable_memory(site: &Site, index: usize) -> ByteSize {
    let directory = PathBuf::from(format!("/proc/{}", site.get_pid(index)));
    let path = std::fs::read_link(directory.join("exe")).unwrap();
    let mappings = std::fs::read_to_string(directory.join("smaps")).unwrap();
    let parse_kib = |mapping: &str| {
        let kib = mapping.lines().find_map(|line| line.strip_prefix("Rss:")?.trim().strip_suffix(" kB"));
        kib.unwrap().parse::<u64>().unwrap()
    };
    ByteSize::kib(mappings.split(&format!("{}\n", path.display())).skip(1).map(parse_kib).sum())
}

#[test]
fn eight_ranks_with_less_memory_than_the_model_load_within_ten_percent_of_the_printed_plan() {
    /// The part of `max_peak` that is for the executable: what version 0.7.0 had resident. See journal/weakened-fault-tests.md.
    const EXECUTABLE_MEMORY: ByteSize = ByteSize::mib(33);
    let mut site = Site::install_with_shape("narrow-96", 8, "mesh", "");
    let model_byte_count = std::fs::metadata(site.get_path("model.gguf")).unwrap().len();
    // Under a limit of `max_peak`, the weights would wait for the tokenizer.
    let (memory_limit, max_peak) = (ByteSize(model_byte_count * 99 / 100), ByteSize(model_byte_count * 19 / 20));
    let kv_memory = ByteSize::mib(8);
    // A node peaks while it builds its tokenizer, and by less if its weights are still loading. A named pipe as the chat
    // template delays the tokenizer until the weights are resident, so that every node has the greatest peak.
    let template_paths: Vec<_> = (0..8).map(|index| set_template_pipe(&site, index)).collect();
    for index in 0..8 {
        site.edit_config(index, |config| {
            (config.settings.memory_limit, config.settings.kv_memory) = (Some(memory_limit), Some(kv_memory));
        });
        site.start_node(index);
    }
    for (index, path) in template_paths.iter().enumerate() {
        wait_until_weights_are_loaded(&site, index);
        std::fs::write(path, "{{ messages[0].content }}").unwrap();
    }
    site.wait_until_serving();
    // The buffers of activations are allocated by the first steps that need them.
    site.open_stream(0, 800, 2).read_tokens(2).unwrap();
    for index in 0..8 {
        let plan = NodePlan::new(&site.load_config(index), index).unwrap();
        let log = std::fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap();
        assert!(log.contains(&plan.describe()), "{log}");
        let peak = read_peak_memory(&site, index);
        let planned = ByteSize((plan.weight_byte_count + plan.buffer_byte_count) as u64) + kv_memory;
        let executable_memory = read_executable_memory(&site, index);
        println!("ws{index} used {peak} with {executable_memory} of its executable, and planned {planned}");
        assert!(peak.0.abs_diff(planned.0) <= planned.0 / 10, "ws{index} used {peak}, and planned {planned}");
        let adjusted_peak = peak - executable_memory + EXECUTABLE_MEMORY;
        assert!(adjusted_peak <= max_peak, "ws{index} used {adjusted_peak} of {max_peak}");
    }
}

#[test]
fn node_refuses_less_memory_than_its_plan_or_a_directory_in_use() {
    let site = Site::start(2, "mesh", "");
    site.edit_config(1, |config| config.nodes[1].api.set_port(0));
    assert!(
        get_text(site.run_on_machine(1, "node --name ws1"), false).contains("another process uses the data directory")
    );
    // Another machine would not have the previous data directory.
    std::fs::remove_file(site.get_path("site/bundles/ws1/certificates/history.toml")).unwrap();
    site.edit_config(1, |config| {
        config.nodes[1].settings.data_directory = Some(site.get_path("other"));
        (config.settings.memory_limit, config.settings.kv_memory) = (Some(ByteSize(1000)), None);
    });
    let plan = NodePlan::new(&site.load_config(0), 1).unwrap();
    let planned_byte_count = plan.weight_byte_count + plan.buffer_byte_count;
    let text = get_text(site.run_on_machine(1, "node --name ws1"), false);
    assert!(text.contains(&format!("needs {planned_byte_count} bytes")) && text.contains("1000 bytes"), "{text}");
    assert_eq!(site.get_status(0).ended_epoch_count, 0);
}

#[test]
fn flipped_byte_or_other_kv_type_is_refused_and_a_changed_model_continues_nothing() {
    let mut site = Site::start(2, "mesh", SLOW_LINKS);
    let mut stream = site.open_stream(1, 10, 5000);
    stream.read_tokens(3).unwrap();
    let mut model = std::fs::read(site.get_path("model.gguf")).unwrap();
    let offset = model.len() - 4000;
    model[offset] ^= 1;
    std::fs::create_dir(site.get_path("other")).unwrap();
    std::fs::write(site.get_path("other/model.gguf"), model).unwrap();

    let restart_node = |site: &mut Site, index: usize, model: &str, kv_type: Option<&str>| {
        site.stop_node(index, Signal::KILL);
        site.edit_config(index, |config| {
            (config.settings.model, config.settings.kv_type) = (Some(site.get_path(model)), kv_type.map(str::to_owned))
        });
        site.start_node(index);
    };
    restart_node(&mut site, 1, "model.gguf", Some("k8v8"));
    (0..2).for_each(|index| site.wait_for_problem(index, TIMEOUT, "the KV type differs"));
    restart_node(&mut site, 1, "other/model.gguf", None);
    (0..2).for_each(|index| site.wait_for_problem(index, TIMEOUT, "the model hash differs"));
    let text = get_text(site.run_on_machine(0, "doctor"), false);
    assert!(text.contains("FAIL  ws1: the model hash differs") && text.contains("fix: copy the model"), "{text}");
    assert!(!site.is_healthy(0) && !site.is_healthy(1));

    restart_node(&mut site, 0, "other/model.gguf", None);
    site.wait_until_serving();
    site.resume_stream(0, &mut stream);
    assert_eq!(stream.read_tokens(5000).unwrap_err()["code"], "model_changed");
}

#[test]
fn node_with_an_old_key_list_gives_a_retryable_refusal_until_it_has_the_lists_of_all_peers() {
    let mut site = Site::install(3, "mesh", "");
    let [known_key, newer_key] = [0, 2]
        .map(|index| crate::keys::get_key_file(&site, index).update(|keys| keys.create_key("alice", None)).unwrap());
    let (client, url) = (site.http.clone(), site.get_url(0, ""));
    let get_status = |path: &str, key: &str| {
        client.get(format!("{url}{path}")).bearer_auth(key).send().map_or(0, |response| response.status().as_u16())
    };
    let request_path = format!("/v1/requests/req-{:032}", 0);
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "the node answers", || get_status("/health", &known_key) == 503);
    for key in [&known_key, &newer_key] {
        assert_eq!([&request_path, "/v1/cluster"].map(|path| get_status(path, key)), [503, 503]);
    }
    assert_eq!(site.send_get(0, "/v1/cluster").unwrap().status(), 401);
    site.start_node(2);
    site.wait_until_serving();
    assert_eq!([&newer_key, "wrong"].map(|key| get_status(&request_path, key)), [404, 401]);

    site.stop_node(0, Signal::KILL);
    std::fs::write(site.get_path("data/ws0/api-keys.json"), "").unwrap();
    site.start_node(0);
    wait_until(TIMEOUT, "the node with a damaged list has the keys again", || {
        assert_ne!(get_status(&request_path, &known_key), 401);
        get_status(&request_path, &known_key) == 404
    });
}

#[test]
fn node_starts_only_if_the_model_has_the_pinned_hash() {
    let mut site = Site::install(1, "mesh", "");
    let pin_hash = |site: &Site, hash: &str| {
        let hashes = [("model.gguf".to_owned(), hash.to_owned())];
        site.edit_config(0, |config| config.settings.model_sha256 = Some(hashes.into()));
    };
    let output = std::process::Command::new("sha256sum").arg(site.get_path("model.gguf")).output().unwrap();
    let hash = get_text(output, true)[..64].to_owned();
    pin_hash(&site, &"0".repeat(64));
    let text = get_text(site.run_on_machine(0, "node --name ws0"), false);
    assert!(text.contains("model_sha256") && text.contains(&format!("model.gguf: the SHA-256 is {hash}")), "{text}");
    pin_hash(&site, &hash.to_uppercase());
    site.start_node(0);
    site.wait_until_serving();
}

#[test]
fn node_with_api_port_0_reports_the_port_that_it_serves() {
    let mut site = Site::install(2, "mesh", "");
    site.edit_config(0, |config| config.nodes.iter_mut().for_each(|node| node.api.set_port(0)));
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "the group serves", || site.run_on_machine(0, "status").status.success());
    let text = get_text(site.run_on_machine(0, "status --name ws0 --json"), true);
    let address = serde_json::from_str::<caldera_cluster::ClusterStatus>(&text).unwrap().nodes[0].api_address;
    assert_eq!(site.http.get(format!("http://{address}/health")).send().unwrap().status(), 200);
}

#[test]
fn node_starts_once_a_copy_of_the_previous_api_listener_is_closed() {
    let mut site = Site::install(1, "mesh", "");
    let listener = std::net::TcpListener::bind(site.load_config(0).nodes[0].api).unwrap();
    site.start_node(0);
    wait_until(TIMEOUT, "the node waits for its API address", || {
        std::fs::read_to_string(site.get_path("ws0.log")).unwrap().contains("until another process releases")
    });
    drop(listener);
    site.wait_until_serving();
}
