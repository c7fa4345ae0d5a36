//! Changes of the model's files and of the cluster file. `model` is a relative path, so each machine has its own file.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use caldera_cluster::ClusterConfig;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{accept_refused_version, list_slice_files, restart_nodes, wait_for_slices};
use crate::site::*;
use crate::store_nodes::GroupSite;

const OTHER_VERSION_REFUSAL: &str = "have a new generation_config.json";

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn copy_path(source: &Path, target: &Path) {
    fs::create_dir_all(target.parent().unwrap()).unwrap();
    assert!(Command::new("cp").arg("-RT").args([source, target]).status().unwrap().success());
}

fn get_model_path(site: &Site, index: usize) -> PathBuf {
    site.get_path(&format!("machines/ws{index}/model"))
}

/// Edits the administrator's cluster file, and rebuilds the bundles.
fn edit_site_config(site: &Site, edit: impl FnOnce(&mut ClusterConfig)) {
    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    edit(&mut config);
    config.save(&config.directory).unwrap();
    get_text(site.run_command("init --output site"), true);
}

fn install_site(machine_count: usize, settings: &str) -> Site {
    let site = Site::install(machine_count, "mesh", settings);
    edit_site_config(&site, |config| config.settings.model = Some("model".into()));
    copy_path(&site.get_path("site/bundles"), &site.get_path("machines"));
    site
}

/// Starts a group whose first `source_count` machines have a copy of the safetensors model.
fn start_site(machine_count: usize, source_count: usize, settings: &str) -> Site {
    let mut site = install_site(machine_count, settings);
    (0..source_count).for_each(|index| copy_path(&get_fixture_path("llama"), &get_model_path(&site, index)));
    (0..machine_count).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    (source_count < machine_count).then(|| wait_for_slices(&site));
    site
}

fn read_recording(format: &str) -> Value {
    serde_json::from_slice(&fs::read(get_fixture_path(&format!("0.7.0/slices/{format}/expected.json"))).unwrap())
        .unwrap()
}

#[track_caller]
fn wait_for_reply(site: &Site, body: &Value) -> Value {
    let mut reply = Value::Null;
    wait_until(TIMEOUT, "the group answers", || {
        let response = site.send_completion(0, body);
        response.status() != 503 && {
            reply = response.json().unwrap();
            true
        }
    });
    reply
}

/// Compares a reply with that of release 0.7.0.
#[track_caller]
fn assert_recorded_reply(site: &Site, format: &str) {
    let expected = read_recording(format);
    let reply = wait_for_reply(site, &expected["body"]);
    let choice = &reply["choices"][0];
    assert_eq!((&choice["text"], &choice["token_ids"]), (&expected["text"], &expected["token_ids"]), "{reply}");
    assert_eq!(choice["logprobs"]["token_logprobs"], expected["token_logprobs"]);
}

fn read_log(site: &Site, index: usize) -> String {
    fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap()
}

#[test]
fn slices_and_manifests_of_earlier_releases_give_the_same_reply_without_the_model_files() {
    for (release, format) in [("0.7.0", "safetensors"), ("0.7.0", "gguf"), ("0.8.0", "safetensors")] {
        let mut site = install_site(3, "");
        copy_path(&get_fixture_path(&format!("{release}/slices/{format}")), &site.get_path("data"));
        let paths = Vec::from_iter((0..3).flat_map(|index| list_slice_files(&site, index)));
        (0..3).for_each(|index| site.start_node(index));
        wait_for_slices(&site);
        assert_recorded_reply(&site, format);
        restart_nodes(&mut site, |site| fs::remove_dir_all(site.get_path("data/ws1")).unwrap());
        assert_recorded_reply(&site, format);
        assert!(paths.iter().all(|path| path.exists()));
        assert!(site.get_path("data/ws0/slices/model/manifest-1").exists(), "a rollback needs it");
    }
}

#[test]
fn source_of_release_0_8_0_whose_files_changed_in_the_upgrade_uses_its_slices() {
    let mut site = install_site(3, "");
    copy_path(&get_fixture_path("0.8.0/slices/safetensors"), &site.get_path("data"));
    copy_other_version(&site, 0);
    (0..3).for_each(|index| site.start_node(index));
    wait_for_slices(&site);
    assert_recorded_reply(&site, "safetensors");
    assert!(read_log(&site, 0).contains(OTHER_VERSION_REFUSAL));
}

#[test]
fn returning_node_with_other_bytes_is_refused_and_replaces_no_slices() {
    let mut site = start_site(3, 1, "");
    restart_nodes(&mut site, |site| fs::remove_dir_all(get_model_path(site, 0)).unwrap());
    for has_empty_disk in [false, true] {
        site.stop_node(2, Signal::KILL);
        has_empty_disk.then(|| fs::remove_dir_all(site.get_path("data/ws2")).unwrap());
        copy_path(&get_fixture_path("llama"), &get_model_path(&site, 2));
        let path = get_model_path(&site, 2).join("model.safetensors");
        let mut bytes = fs::read(&path).unwrap();
        bytes[20_000..24_096].fill(0);
        fs::write(path, bytes).unwrap();
        site.start_node(2);
        if has_empty_disk {
            wait_until(TIMEOUT, "ws0 compares the versions", || read_log(&site, 0).contains("ws2 has another version"));
            site.wait_for_problem(0, TIMEOUT, "model hash differs");
            // A node that starts has the same choice.
            site.stop_node(1, Signal::KILL);
            site.start_node(1);
            site.wait_for_problem(1, TIMEOUT, "model hash differs");
        } else {
            wait_until(TIMEOUT, "ws2 refuses its files", || read_log(&site, 2).contains("have other weights"));
            assert_recorded_reply(&site, "safetensors");
        }

        site.stop_node(2, Signal::KILL);
        fs::remove_dir_all(get_model_path(&site, 2)).unwrap();
        site.start_node(2);
        wait_for_slices(&site);
        assert_recorded_reply(&site, "safetensors");
    }
    assert!(!read_log(&site, 0).contains("this node must restart"));
}

#[test]
fn node_waits_for_a_mistyped_model_while_its_peers_offer_the_previous_one() {
    let mut site = start_site(3, 1, "");
    for index in [0, 2] {
        site.stop_node(index, Signal::KILL);
        site.edit_config(index, |config| config.settings.model = Some("mistyped".into()));
        site.start_node(index);
        wait_until(TIMEOUT, "the node says what it lacks", || {
            read_log(&site, index).contains("no reachable node has mistyped")
        });
    }
    restart_nodes(&mut site, |site| {
        (0..3).for_each(|index| site.edit_config(index, |config| config.settings.model = Some("model".into())));
    });
    assert_recorded_reply(&site, "safetensors");
}

#[test]
fn empty_node_waits_for_a_mistyped_model_while_a_source_offers_the_previous_one() {
    let mut site = start_site(2, 2, "");
    site.stop_node(1, Signal::KILL);
    fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
    site.edit_config(1, |config| config.settings.model = Some("mistyped".into()));
    site.start_node(1);
    wait_until(TIMEOUT, "the node names both models", || {
        read_log(&site, 1).contains("no reachable node has mistyped, and the slices on ws0 are of model")
    });
}

#[test]
fn empty_node_gets_its_slices_if_each_node_has_its_own_model_path() {
    let mut site = install_site(2, "");
    for index in 0..2 {
        site.edit_config(index, |config| {
            config.settings.model = None;
            config
                .nodes
                .iter_mut()
                .zip(["model", "absent"])
                .for_each(|(node, path)| node.settings.model = Some(path.into()));
        });
    }
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 0));
    (0..2).for_each(|index| site.start_node(index));
    wait_for_slices(&site);
    restart_nodes(&mut site, |site| fs::remove_dir_all(site.get_path("data/ws1")).unwrap());
    assert_recorded_reply(&site, "safetensors");
}

#[test]
fn source_that_has_lost_a_text_file_replaces_no_slices() {
    let mut site = start_site(2, 1, "");
    let path = get_model_path(&site, 0).join("generation_config.json");
    restart_nodes(&mut site, |site| {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(site.get_path("deleted-blob"), &path).unwrap();
    });
    assert_recorded_reply(&site, "safetensors");
    restart_nodes(&mut site, |site| {
        fs::remove_file(&path).unwrap();
        copy_path(&get_fixture_path("llama"), &get_model_path(site, 0));
    });
    wait_for_slices(&site);

    site.stop_node(0, Signal::KILL);
    fs::remove_file(&path).unwrap();
    site.start_node(0);
    wait_until(TIMEOUT, "the source names the file", || read_log(&site, 0).contains("lack generation_config.json"));
    assert_recorded_reply(&site, "safetensors");
    // A node that starts decides at once.
    site.stop_node(1, Signal::KILL);
    site.start_node(1);
    assert_recorded_reply(&site, "safetensors");
    restart_nodes(&mut site, |site| fs::remove_dir_all(get_model_path(site, 0)).unwrap());
    assert_recorded_reply(&site, "safetensors");
}

fn get_fingerprint(site: &Site) -> Value {
    wait_for_reply(site, &read_recording("safetensors")["body"])["system_fingerprint"].take()
}

fn change_weights(site: &Site) {
    let path = get_model_path(site, 0).join("model.safetensors");
    let mut bytes = fs::read(&path).unwrap();
    let index = bytes.len() - 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Restarts all nodes after the first `source_count` have lost a text file, and checks that the reply is unchanged.
fn restart_without_text_file(site: &mut Site, source_count: usize) {
    restart_nodes(site, |site| {
        let paths = (0..source_count).map(|index| get_model_path(site, index).join("generation_config.json"));
        paths.for_each(|path| fs::remove_file(path).unwrap());
    });
    assert_recorded_reply(site, "safetensors");
}

#[test]
fn sources_that_could_form_a_group_use_their_slices_after_the_loss_of_a_text_file() {
    restart_without_text_file(&mut start_site(4, 3, "max_missing_nodes = 1"), 3);
}

/// Starts the nodes, and checks that each exits with an error that contains `expected_part`.
fn assert_refused_starts(site: &mut Site, expected_part: &str) {
    for index in 0..site.processes.len() {
        site.start_node(index);
    }
    for index in 0..site.processes.len() {
        wait_until(TIMEOUT, "the node exits", || {
            assert!(!site.is_healthy(index), "the model has changed");
            site.processes[index].as_mut().unwrap().try_wait().unwrap().is_some()
        });
        site.processes[index] = None;
        let log = read_log(site, index);
        assert!(log.lines().last().unwrap().contains(expected_part), "{log}");
    }
}

/// Without a node that needs slices, none saves a manifest.
#[test]
fn loss_of_a_text_file_on_all_sources_changes_no_model() {
    let mut site = start_site(2, 2, "");
    let fingerprint = get_fingerprint(&site);
    let paths = [0, 1].map(|index| get_model_path(&site, index).join("generation_config.json"));
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_refused_starts(&mut site, "lack generation_config.json");
    assert!(get_text(site.run_on_machine(0, "doctor --local"), false).contains("lack generation_config.json"));

    for (index, path) in paths.iter().enumerate() {
        copy_path(&get_fixture_path("llama/generation_config.json"), path);
        site.start_node(index);
    }
    site.wait_until_serving();
    assert_eq!(get_fingerprint(&site), fingerprint);
}

#[test]
fn node_without_slices_accepts_other_files_only_with_another_name_or_version() {
    let mut site = start_site(1, 1, "");
    let (directory, fingerprint) = (get_model_path(&site, 0), get_fingerprint(&site));
    site.stop_node(0, Signal::KILL);
    change_weights(&site);
    assert_refused_starts(&mut site, "have other weights");
    accept_refused_version(&site, 0);
    site.start_node(0);
    site.wait_until_serving();
    let new_fingerprint = get_fingerprint(&site);
    assert_ne!(new_fingerprint, fingerprint);
    restart_nodes(&mut site, |site| site.edit_config(0, |config| config.settings.model_version = None));
    assert_eq!(get_fingerprint(&site), new_fingerprint);

    restart_nodes(&mut site, |site| {
        copy_path(&get_fixture_path("llama"), &directory);
        site.edit_config(0, |config| config.settings.model = Some(directory.clone()));
    });
    assert_eq!(get_fingerprint(&site), fingerprint);
    // Neither new modification times nor another quantization name another model.
    site.stop_node(0, Signal::KILL);
    copy_path(&get_fixture_path("llama"), &directory);
    fs::remove_file(directory.join("generation_config.json")).unwrap();
    site.edit_config(0, |config| config.settings.quantize = Some("q8_0".into()));
    assert_refused_starts(&mut site, "lack generation_config.json");
}

#[test]
fn source_that_has_lost_a_text_file_is_refused_with_a_new_pinned_hash() {
    let mut site = start_site(2, 1, "");
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    fs::remove_file(get_model_path(&site, 0).join("generation_config.json")).unwrap();
    let output = Command::new("sha256sum").arg(get_model_path(&site, 0).join("model.safetensors")).output().unwrap();
    let hashes = [("model.safetensors".to_owned(), get_text(output, true)[..64].to_owned())];
    site.edit_config(0, |config| config.settings.model_sha256 = Some(hashes.into()));
    site.start_node(0);
    wait_until(TIMEOUT, "the source names the file", || read_log(&site, 0).contains("lack generation_config.json"));
}

#[test]
fn files_that_lack_a_text_file_are_refused_with_another_quantization() {
    let mut site = start_site(2, 1, "");
    restart_nodes(&mut site, |site| fs::remove_dir_all(get_model_path(site, 0)).unwrap());
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 0));
    fs::remove_file(get_model_path(&site, 0).join("generation_config.json")).unwrap();
    site.edit_config(0, |config| config.settings.quantize = serde_json::from_value(json!("q8_0")).unwrap());
    site.start_node(0);
    wait_until(TIMEOUT, "the node names the file", || read_log(&site, 0).contains("lack generation_config.json"));
}

#[test]
fn rewritten_files_that_lack_a_text_file_are_refused_with_another_quantization() {
    let mut site = start_site(2, 1, "");
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 0));
    fs::remove_file(get_model_path(&site, 0).join("generation_config.json")).unwrap();
    site.edit_config(0, |config| config.settings.quantize = Some("q8_0".into()));
    site.start_node(0);
    wait_until(TIMEOUT, "the node names the file", || read_log(&site, 0).contains("lack generation_config.json"));
}

#[test]
fn another_quantization_accepts_only_the_version_of_the_slices() {
    let mut site = start_site(2, 1, "");
    restart_nodes(&mut site, |site| fs::remove_dir_all(get_model_path(site, 0)).unwrap());
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    (0..2).for_each(|index| site.edit_config(index, |config| config.settings.quantize = Some("q8_0".into())));
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 1));
    fs::write(get_model_path(&site, 1).join("generation_config.json"), r#"{"temperature": 0.3}"#).unwrap();
    site.start_node(1);
    wait_until(TIMEOUT, "the node refuses the files", || read_log(&site, 1).contains(OTHER_VERSION_REFUSAL));
    site.stop_node(1, Signal::KILL);
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 1));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
}

/// Starts the stopped node `index` with another version of the files and `quantize = "q8_0"`. Returns whether it refuses them.
fn start_with_other_files_and_quantization(site: &mut Site, index: usize) -> bool {
    let manifest_directory = site.get_path(&format!("data/ws{index}/slices/model"));
    let count_manifests = || {
        let entries = manifest_directory.read_dir().into_iter().flatten().flatten();
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("manifest-2-")).count()
    };
    let previous_count = count_manifests();
    let log_length = fs::read(site.get_path(&format!("ws{index}.log"))).map_or(0, |log| log.len());
    copy_other_version(site, index);
    site.edit_config(index, |config| config.settings.quantize = Some("q8_0".into()));
    site.start_node(index);
    let is_refused = || read_log(site, index)[log_length..].contains(OTHER_VERSION_REFUSAL);
    wait_until(TIMEOUT, "the node refuses or saves the version", || is_refused() || count_manifests() > previous_count);
    is_refused()
}

fn copy_other_version(site: &Site, index: usize) {
    copy_path(&get_fixture_path("llama"), &get_model_path(site, index));
    fs::write(get_model_path(site, index).join("generation_config.json"), r#"{"temperature": 0.3}"#).unwrap();
}

/// Returns a stopped site without a source, whose ws1 has started with another version and has been refused.
fn create_site_with_refused_files(has_empty_disk: bool) -> Site {
    let mut site = start_site(2, 1, "");
    restart_nodes(&mut site, |site| fs::remove_dir_all(get_model_path(site, 0)).unwrap());
    site.stop_node(1, Signal::KILL);
    has_empty_disk.then(|| fs::remove_dir_all(site.get_path("data/ws1")).unwrap());
    copy_other_version(&site, 1);
    site.start_node(1);
    wait_until(TIMEOUT, "a node has compared the versions", || match has_empty_disk {
        true => read_log(&site, 0).contains("ws1 has another version"),
        false => read_log(&site, 1).contains(OTHER_VERSION_REFUSAL),
    });
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    site
}

#[test]
fn refused_files_stay_refused_with_another_quantization() {
    let mut site = create_site_with_refused_files(false);
    assert!(start_with_other_files_and_quantization(&mut site, 1));
    site.stop_node(1, Signal::KILL);
    copy_path(&get_fixture_path("llama"), &get_model_path(&site, 1));
    site.edit_config(0, |config| config.settings.quantize = Some("q8_0".into()));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
}

#[test]
fn refused_files_of_an_emptied_node_stay_refused_with_another_quantization() {
    let mut site = create_site_with_refused_files(true);
    let (slice_paths, warning) = (list_slice_files(&site, 0), "ws1 has another version");
    (0..2).for_each(|index| site.edit_config(index, |config| config.settings.quantize = Some("q8_0".into())));
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "ws0 waits for its own version", || {
        let get_problem = || site.get_status(0).nodes[0].slices.clone()?.problem;
        site.send_get(0, "/health").is_ok() && get_problem().is_some_and(|problem| problem.contains(warning))
    });
    assert_eq!(list_slice_files(&site, 0), slice_paths);
    restart_nodes(&mut site, |site| copy_path(&get_fixture_path("llama"), &get_model_path(site, 1)));
}

#[test]
fn files_that_a_reduced_group_has_served_are_accepted_with_another_quantization() {
    let mut site = start_site(4, 1, "max_missing_nodes = 1");
    (0..4).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    assert!(start_with_other_files_and_quantization(&mut site, 0));
    site.stop_node(0, Signal::KILL);
    accept_refused_version(&site, 0);
    for index in 0..3 {
        copy_other_version(&site, index);
        site.edit_config(index, |config| config.settings.quantize = None);
        site.start_node(index);
    }
    wait_until(3 * TIMEOUT, "the reduced group serves", || (0..3).all(|index| site.is_healthy(index)));
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    site.edit_config(1, |config| config.settings.model_version = None);
    assert!(!start_with_other_files_and_quantization(&mut site, 1), "the files that have served are refused");
}

#[test]
fn no_node_of_release_0_7_0_changes_its_files_and_the_quantization_in_the_upgrade() {
    let mut site = install_site(3, "");
    copy_path(&get_fixture_path("0.7.0/slices/safetensors"), &site.get_path("data"));
    (0..2).for_each(|index| assert!(start_with_other_files_and_quantization(&mut site, index)));
}

#[test]
fn new_weights_of_a_source_replace_the_model_only_with_their_version() {
    let mut site = start_site(2, 1, "");
    restart_without_text_file(&mut site, 1);
    let fingerprint = get_fingerprint(&site);
    restart_nodes(&mut site, change_weights);
    assert_eq!(get_fingerprint(&site), fingerprint);
    restart_nodes(&mut site, |site| accept_refused_version(site, 0));
    let new_fingerprint = get_fingerprint(&site);
    assert!(new_fingerprint.is_string() && new_fingerprint != fingerprint, "{new_fingerprint}");
}

#[test]
fn trailing_slash_of_the_model_selects_the_same_slices() {
    let mut site = start_site(2, 1, "");
    restart_nodes(&mut site, |site| {
        fs::remove_dir_all(get_model_path(site, 0)).unwrap();
        (0..2).for_each(|index| site.edit_config(index, |config| config.settings.model = Some("model/".into())));
    });
    assert_recorded_reply(&site, "safetensors");
}

#[test]
fn last_node_keeps_its_slices_and_restarts_if_its_open_files_are_deleted() {
    let mut site = start_site(2, 1, "");
    fs::remove_dir_all(get_model_path(&site, 0)).unwrap();
    get_text(site.run_command("init --output site --remove ws1"), true);
    get_text(site.run_on_machine(0, "apply site/cluster.toml --yes"), true);
    // A source decides once a second whether it needs its slices, and a decision to keep them has no visible effect.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(!list_slice_files(&site, 0).is_empty());
    let mut removed_process = site.processes[1].take().unwrap();
    removed_process.kill().and_then(|()| removed_process.wait()).unwrap();
    site.stop_node(0, Signal::KILL);
    site.start_node(0);
    site.wait_until_serving();
    assert_recorded_reply(&site, "safetensors");
}

#[test]
fn apply_reads_no_text_file_again() {
    let mut site = install_site(2, "");
    let template_path = site.get_path("template.jinja");
    fs::write(&template_path, "{{ messages[0].content }}").unwrap();
    edit_site_config(&site, |config| config.settings.chat_template = Some(template_path.clone()));
    copy_path(&site.get_path("site/bundles"), &site.get_path("machines"));
    for index in 0..2 {
        copy_path(&get_fixture_path("llama"), &get_model_path(&site, index));
        site.start_node(index);
    }
    site.wait_until_serving();
    fs::write(&template_path, "another {{ messages[0].content }}").unwrap();
    for index in 0..2 {
        let directory = get_model_path(&site, index);
        let tokenizer = fs::read_to_string(directory.join("tokenizer.json")).unwrap();
        let tokenizer = tokenizer.replace(r#""a": 97"#, r#""A": 97"#).replace(r#""A": 65"#, r#""a": 65"#);
        fs::write(directory.join("tokenizer.json"), tokenizer).unwrap();
        fs::remove_file(directory.join("generation_config.json")).unwrap();
    }
    edit_site_config(&site, |config| config.settings.time_zone = Some("Asia/Tokyo".into()));
    get_text(site.run_on_machine(0, "apply site/cluster.toml --yes"), true);
    assert_recorded_reply(&site, "safetensors");
    let body = json!({"messages": [{"role": "user", "content": "abc"}], "max_tokens": 1});
    let reply: Value =
        site.http.post(site.get_url(0, "/v1/chat/completions")).json(&body).send().unwrap().json().unwrap();
    assert_eq!(reply["usage"]["prompt_tokens"], 3, "{reply}");
}

#[test]
fn node_starts_on_its_slices_whatever_remains_of_its_model_files() {
    let mut site = start_site(2, 1, "");
    restart_nodes(&mut site, |site| {
        fs::remove_file(get_model_path(site, 0).join("model.safetensors")).unwrap();
        fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
        fs::create_dir(get_model_path(site, 1)).unwrap();
        fs::write(get_model_path(site, 1).join(".gitattributes"), "").unwrap();
    });
    assert_recorded_reply(&site, "safetensors");
}

/// Returns the URL of a hub whose revision `c0ffee` has the files of the safetensors model. It sends none of them.
fn start_hub() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let names = ["config.json", "generation_config.json", "model.safetensors", "tokenizer.json"];
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let (status, body) = match Vec::from_iter(lines).concat() {
                request if request.contains("/revision/main") => (200, json!({"sha": "c0ffee"})),
                request if request.contains("/tree/") => {
                    (200, json!(names.map(|name| json!({"path": name, "size": 1, "oid": "00"}))))
                }
                _ => (404, Value::Null),
            };
            let byte_count = body.to_string().len();
            _ = write!(
                stream,
                "HTTP/1.1 {status} Status\r\nconnection: close\r\ncontent-length: {byte_count}\r\n\r\n{body}"
            );
        }
    });
    endpoint
}

/// Returns a site whose model is `hf:owner/model`, and that repository in the cache of ws0, at revision `commit`.
fn install_hub_site(machine_count: usize, commit: &str) -> (Site, PathBuf) {
    let site = Site::install(machine_count, "mesh", "");
    edit_site_config(&site, |config| config.settings.model = Some("hf:owner/model".into()));
    let repository = site.get_path("home-0/huggingface/hub/models--owner--model");
    copy_path(&get_fixture_path("llama"), &repository.join("snapshots").join(commit));
    fs::create_dir(repository.join("refs")).unwrap();
    fs::write(repository.join("refs/main"), commit).unwrap();
    (site, repository)
}

fn start_hub_node(site: &mut Site, index: usize, endpoint: &str) {
    let mut command = site.create_command(&format!(
        "node --config site/bundles/ws{index}/cluster.toml --name ws{index} --exit-with-parent"
    ));
    command
        .env("HOME", site.get_path(&format!("home-{index}")))
        .env("HF_HOME", "~/huggingface")
        .env("HF_ENDPOINT", endpoint);
    let log = fs::File::create(site.get_path(&format!("ws{index}.log"))).unwrap();
    site.processes[index] = Some(command.stdin(std::process::Stdio::piped()).stderr(log).spawn().unwrap());
}

#[test]
fn node_does_not_serve_a_cached_copy_that_lacks_a_file_of_its_repository() {
    let (mut site, repository) = install_hub_site(1, "c0ffee");
    fs::remove_file(repository.join("snapshots/c0ffee/generation_config.json")).unwrap();
    start_hub_node(&mut site, 0, &start_hub());
    wait_until(TIMEOUT, "the node exits", || site.processes[0].as_mut().unwrap().try_wait().unwrap().is_some());
    let log = read_log(&site, 0);
    assert!(log.contains("lacks files of hf:owner/model") && log.contains("generation_config.json"), "{log}");
}

#[test]
fn source_without_refs_main_fetches_the_latest_revision_and_serves_it_only_with_its_version() {
    let ((mut site, repository), endpoint) = (install_hub_site(2, "decade"), start_hub());
    fs::write(repository.join("snapshots/decade/generation_config.json"), r#"{"do_sample": false}"#).unwrap();
    (0..2).for_each(|index| start_hub_node(&mut site, index, &endpoint));
    wait_for_slices(&site);
    let fingerprint = get_fingerprint(&site);
    site.stop_node(0, Signal::KILL);
    // The files of the latest revision are cached already, so that the hub need not send them.
    copy_path(&get_fixture_path("llama"), &repository.join("snapshots/c0ffee"));
    fs::remove_file(repository.join("refs/main")).unwrap();
    start_hub_node(&mut site, 0, &endpoint);
    wait_for_slices(&site);
    assert_eq!(get_fingerprint(&site), fingerprint);

    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    accept_refused_version(&site, 0);
    (0..2).for_each(|index| start_hub_node(&mut site, index, &endpoint));
    wait_for_slices(&site);
    assert_recorded_reply(&site, "safetensors");
}

#[test]
fn weight_cache_leaves_room_for_requests_on_a_small_disk() {
    let mut site = Site::install(1, "mesh", "");
    fs::create_dir_all(site.get_path("cache")).unwrap();
    site.edit_config(0, |config| config.settings.cache_directory = Some(site.get_path("cache")));
    let script = "mount -t tmpfs -o size=256m,mode=700 tmpfs cache && \
        exec \"$0\" node --config site/bundles/ws0/cluster.toml --name ws0 --exit-with-parent 2> ws0.log";
    let mut command = Command::new("unshare");
    command.args(["--mount", "--map-root-user", "sh", "-c", script, env!("CARGO_BIN_EXE_caldera")]);
    site.processes[0] =
        Some(command.current_dir(site.directory.path()).stdin(std::process::Stdio::piped()).spawn().unwrap());
    site.wait_until_serving();
    wait_until(TIMEOUT, "the node skips the cache", || read_log(&site, 0).contains("bytes must be free"));
}

#[test]
fn group_keeps_the_previous_slices_until_all_groups_serve_the_new_model() {
    let mut cluster = GroupSite::install(2, 2, &[0, 1, 2]);
    let site = &mut cluster.site;
    copy_path(&site.get_path("site/bundles"), &site.get_path("machines"));
    let set_model = |site: &mut Site, name: &str| {
        for index in 0..4 {
            site.processes[index].is_some().then(|| site.stop_node(index, Signal::KILL));
            site.edit_config(index, |config| config.settings.model = Some(name.into()));
        }
        (0..4).for_each(|index| site.start_node(index));
    };
    let has_slices = |site: &Site, index: usize| {
        let get_slices = || site.get_status(index).nodes[index].slices.clone();
        site.send_get(index, "/health").is_ok() && get_slices().is_some_and(|slices| slices.is_complete())
    };
    [0, 2].into_iter().for_each(|index| copy_path(&get_fixture_path("llama"), &get_model_path(site, index)));
    set_model(site, "model");
    site.wait_until_serving();
    wait_until(TIMEOUT, "every node has its slices", || (0..4).all(|index| has_slices(site, index)));
    let previous_paths = Vec::from_iter((0..2).flat_map(|index| list_slice_files(site, index)));

    let add_new_model = |site: &Site, index| {
        copy_path(&site.get_path("model.gguf"), &get_model_path(site, index).with_file_name("new"))
    };
    add_new_model(site, 0);
    set_model(site, "new");
    wait_until(TIMEOUT, "the first group has the new slices", || {
        (0..2).all(|index| has_slices(site, index)) && site.get_status(0).groups[0].epoch.is_some()
    });
    // A node deletes slices once a second, and nothing shows that it has decided against that.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(previous_paths.iter().all(|path| path.exists()));

    add_new_model(site, 2);
    set_model(site, "new");
    wait_until(TIMEOUT, "the previous slices are deleted", || previous_paths.iter().all(|path| !path.exists()));
}
