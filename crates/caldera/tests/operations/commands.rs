use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use caldera_cluster::GroupState;
use caldera_kernels::Kernels;
use rustix::process::Signal;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde_json::json;

use crate::faults::SLOW_LINKS;
use crate::site::*;

#[test]
fn init_prints_the_cables_and_gives_each_machine_only_its_own_keys() {
    let site = Site::install(1, "mesh", "");
    let nodes: String = (1..=8).map(|number| format!(" --node WS{number}=192.0.2.{number}")).collect();
    let command = format!(
        "init --output real --model /srv/model.gguf --data-dir /data --topology cliques --api-name llm.example{nodes}"
    );
    let text = get_text(site.run_command(&command), true);
    assert_eq!(text.lines().filter(|line| line.contains("10.90.0.")).count(), 16, "{text}");
    assert!(text.contains("up to 4 ports"), "{text}");
    let files = std::fs::read_dir(site.get_path("real/bundles/ws3/certificates")).unwrap().map(Result::unwrap);
    let keys: std::collections::BTreeMap<_, _> = files
        .map(|file| (file.file_name().into_string().unwrap(), file.metadata().unwrap().permissions().mode() & 0o777))
        .filter(|(name, _)| name.ends_with(".key"))
        .collect();
    assert_eq!(keys, [("ws3.api.key".to_owned(), 0o600), ("ws3.cluster.key".to_owned(), 0o600)].into());
    let service_file = std::fs::read_to_string(site.get_path("real/bundles/ws3/caldera@.service")).unwrap();
    assert!(service_file.contains("\nReadWritePaths=\"-/data/ws3\"\n"), "{service_file}");
    get_text(site.run_command("init --output real --rotate"), true);
    let certificate = std::fs::read(site.get_path("real/bundles/ws3/certificates/ws3.api.crt")).unwrap();
    let certificate = CertificateDer::from_pem_slice(&certificate).unwrap();
    assert!(certificate.windows(11).any(|bytes| bytes == b"llm.example"), "--api-name is kept");

    let more_nodes: String = (9..=33).map(|number| format!(" --node ws{number}=192.0.2.{number}")).collect();
    let oversized_command =
        format!("init --output none --model /m{nodes}{more_nodes} --cable ws1=10.0.0.1,ws2=10.0.0.2");
    let failures = [
        (oversized_command.as_str(), "from 1 to 32 nodes"),
        ("init --output real --api-name https://llm.example:8443", "without a scheme or port"),
        (command.as_str(), "exists; edit it"),
        ("init --output none", "does not exist; give --model"),
        ("init --output real --remove ws9", "no node named \"ws9\""),
        ("init --output none --model model.gguf --node a=192.0.2.1", "must be absolute"),
        ("init --output none --model generated:small --node a=192.0.2.1", "unknown model preset"),
        ("init --output none --model /m --draft-model generated:tiny,layers=0 --node a=192.0.2.1", "layers is"),
        ("init --output none --model /m --node a=host", "expected NAME=IP"),
        (
            "init --output none --model /m --node a=192.0.2.1 --node b=192.0.2.2 --node c=192.0.2.3 --cable a=10.0.0.1,b=10.0.0.2",
            "joins (c) to (a, b)",
        ),
    ];
    for (command, expected_part) in failures {
        let text = get_text(site.run_command(command), false);
        assert!(text.contains(expected_part), "{text}");
    }
    assert!(!site.get_path("none").exists());
}

#[test]
fn doctor_and_status_name_the_machine_and_the_fix() {
    let mut site = Site::install(3, "mesh", "");
    assert!(get_text(site.run_on_machine(2, "doctor --local"), true).contains("ok    ws2: rank 2 of 3"));
    let cable_address = site.load_config(2).find_cable(2, 0).unwrap().0.address;
    let listener = std::net::TcpListener::bind(cable_address).unwrap();
    assert!(
        get_text(site.run_on_machine(2, "doctor --local"), false)
            .contains(&format!("FAIL  ws2: cannot listen on {cable_address}"))
    );
    drop(listener);
    let data_directory = site.load_config(2).get_data_directory(2);
    std::fs::create_dir_all(data_directory.parent().unwrap()).unwrap();
    std::fs::write(&data_directory, "a file in place of the directory").unwrap();
    let text = get_text(site.run_on_machine(2, "doctor --local"), false);
    assert!(text.contains("FAIL  ws2: cannot write the data directory"), "{text}");
    std::fs::remove_file(&data_directory).unwrap();
    site.edit_config(2, |config| {
        config.settings.cache_directory = Some(site.get_path("model.gguf"));
        config.settings.chat_template = Some("/var/tmp/absent.jinja".into());
    });
    let text = get_text(site.run_on_machine(2, "doctor --local"), false);
    for expected_part in ["FAIL  ws2: cannot write the cache", "ws2 does not exist", "hides /var/tmp/absent.jinja"] {
        assert!(text.contains(expected_part), "{text}");
    }
    site.edit_config(2, |config| (config.settings.cache_directory, config.settings.chat_template) = (None, None));

    (0..2).for_each(|index| site.start_node(index));
    (0..2).for_each(|index| site.wait_for_problem(index, TIMEOUT, "missing: ws2"));
    assert!(get_text(site.run_on_machine(0, "doctor"), false).contains("FAIL  ws2: cannot connect"));
    assert!(get_text(site.run_on_machine(2, "status"), false).contains("ws2 (rank 2)"));
    let text = get_text(site.run_on_machine(0, "drain"), false);
    assert!(text.contains("2 of 3 nodes now refuse new requests") && text.contains("--cancel"), "{text}");
    assert!(get_text(site.run_on_machine(0, "drain --cancel"), false).contains("2 of 3 nodes now accept"));
    site.start_node(2);
    site.wait_until_serving();
    let text = get_text(site.run_on_machine(1, "doctor"), true);
    assert_eq!((text.matches("Gbps").count(), text.matches("model hash").count()), (3, 3), "{text}");
    let text = get_text(site.run_on_machine(1, "status --cables"), true);
    assert!(
        text.starts_with("serving: ")
            && text.contains(&site.get_pid(2).to_string())
            && text.contains(&cable_address.to_string()),
        "{text}"
    );
}

#[test]
fn status_names_the_rank_with_slow_kernels_and_shows_that_the_others_wait() {
    assert_ne!(Kernels::detect().get_name(), "portable", "this test needs a CPU with AVX2 or NEON");
    let mut site = Site::install_with_shape("narrow-96", 2, "mesh", "");
    site.edit_config(1, |config| config.settings.kernels = Some("portable".to_owned()));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let _stream = site.open_stream(0, 1, 1000);
    wait_until(TIMEOUT, "ws1 is the straggler", || site.get_status(0).straggler_rank == Some(1));
    let nodes = site.get_status(0).nodes;
    assert!(nodes[1].compute_ms_per_step > nodes[0].compute_ms_per_step, "{nodes:?}");
    assert!(nodes[1].wait_ms_per_step < nodes[0].wait_ms_per_step, "{nodes:?}");
    let text = get_text(site.run_on_machine(0, "status"), true);
    assert!(text.lines().any(|line| line.contains("ws1") && line.contains("straggler")), "{text}");
}

#[test]
fn drain_refuses_new_requests_and_waits_for_running_ones() {
    let mut site = Site::start(2, "mesh", SLOW_LINKS);
    let stream = site.open_stream(1, 10, 600);
    let drain = site.create_command("drain --config site/bundles/ws0").stdout(Stdio::piped()).spawn().unwrap();
    wait_until(TIMEOUT, "both nodes drain", || {
        (0..2).all(|index| site.get_status(index).state == GroupState::Draining)
    });
    assert_eq!(site.send_completion(1, &json!({"prompt": [5], "max_tokens": 1})).status(), 503);
    assert!(get_text(drain.wait_with_output().unwrap(), true).ends_with("The group is drained.\n"));
    let request: serde_json::Value = site.send_get(0, &format!("/v1/requests/{}", stream.id)).unwrap().json().unwrap();
    assert_eq!((&request["status"], &request["last_token_index"]), (&json!("completed"), &json!(599)));
    wait_until(TIMEOUT, "the status has all tokens", || {
        site.get_status(0).scheduler.unwrap().generated_token_total == 600
    });
    site.finish_stream(stream);
    get_text(site.run_on_machine(1, "drain --cancel"), true);
    assert_eq!(site.send_completion(1, &json!({"prompt": [5], "max_tokens": 1})).status(), 200);
}

#[test]
fn request_survives_a_replaced_machine_and_then_the_removal_of_the_leader() {
    let mut site = Site::start(8, "cliques", SLOW_LINKS);
    let mut stream = site.open_stream(4, 100, 300);
    stream.read_tokens(10).unwrap();
    site.stop_node(2, Signal::KILL);
    std::fs::remove_dir_all(site.get_path("data/ws2")).unwrap();
    site.start_node(2);
    site.wait_until_serving();
    stream.read_tokens(60).unwrap();

    site.stop_node(0, Signal::KILL);
    std::fs::rename(site.get_path("site/bundles/ws0"), site.get_path("lost")).unwrap();
    get_text(site.run_command("init --output site --remove ws0 --rotate"), true);
    assert!((1..8).all(|index| site.stop_node(index, Signal::TERM)));
    let error = stream.read_tokens(300).unwrap_err();
    assert_eq!(
        (&error["retryable"], &error["last_delivered_index"]),
        (&json!(true), &json!(stream.token_ids.len() - 1))
    );
    (1..8).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    assert_eq!(site.get_status(1).nodes.len(), 7);
    site.resume_stream(2, &mut stream);
    site.finish_stream(stream);
    site.verify_outputs();
    assert!(get_text(site.run_command("status --config lost"), false).contains("no node answers"));
}
