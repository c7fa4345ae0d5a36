//! The files of an installation: those of earlier versions, misspelled keys, certificates, and directories in use.

mod support;

use std::collections::BTreeMap;
#[cfg(target_os = "linux")]
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use caldera_cluster::{Authority, ByteSize, CertificateUse, ClusterConfig};
use caldera_server::{KeyFile, ServerOptions};
use rustls::client::danger::ServerCertVerifier;
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, UnixTime};
use support::*;
use tempfile::TempDir;

const INIT_COMMAND: &str = "init --output site --model /model.gguf --node ws1=192.0.2.1 --node app=192.0.2.2";

/// Returns the standard error of a command that fails.
fn run_command(directory: &Path, arguments: &str) -> Result<(), String> {
    let mut command = create_command();
    command.args(arguments.split(' ')).current_dir(directory).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    wait_until("the command exits", || child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

fn read_configuration_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let certificates = std::fs::read_dir(directory.join("certificates")).unwrap().map(|entry| entry.unwrap().path());
    let paths = certificates.chain([directory.join("cluster.toml")]);
    paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

#[test]
fn cluster_file_and_api_keys_of_0_4_0_open() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.4.0");
    let config = ClusterConfig::load(&directory).unwrap();
    let settings = config.get_settings(1);
    assert_eq!((settings.kv_memory, settings.memory_limit), (Some(ByteSize::gib(2)), Some(ByteSize(8_589_934_593))));
    assert_eq!((settings.queue_limit, settings.data_directory), (Some(64), Some(directory.join("ws2"))));
    assert_eq!(ServerOptions::from_config(&config, 0).unwrap().allowed_hosts, ["llm.example"]);
    assert!(config.removed_settings.contains(&"lanes"));
    let copy = TempDir::new().unwrap();
    assert!(!std::fs::read_to_string(config.save(copy.path()).unwrap()).unwrap().contains("lanes"));

    let keys = KeyFile::new(&directory).read().unwrap();
    let find_owner = |key: &str| {
        let record = keys.find_active_record(&format!("sk-caldera-{key}"))?;
        Some((record.name.as_str(), record.identity_header.as_deref()))
    };
    assert_eq!(find_owner("pGAaUAG_iNNyV-O0e2Da6MkxsAkE0H0ZIXUXUIQlAmM"), Some(("alice", None)));
    assert_eq!(find_owner("ds46YYzgw2x80SybPNK-DO340aHI_AMlMLHthQ4w7lo"), Some(("gateway", Some("x-user"))));
    assert_eq!(find_owner("dCh86VdWOcwcVNQYizNX21QX5J4UHYEQY3tsIRV8qO4"), None, "the key is revoked");
    assert_eq!(keys.list_records().count(), 3);
}

#[test]
fn up_and_init_leave_the_files_of_running_nodes_unchanged() {
    let mut group = TestGroup::start(1, &[]);
    let (root, data_directory) = (group.directory.path().to_owned(), group.get_data_directory());
    // A node writes its marker once, through a temporary file, just after it has begun to serve.
    wait_until("the node has saved its marker", || data_directory.join("certificates/node-0.machine").exists());
    let files = read_configuration_files(&data_directory);
    let error = run_command(&root, "init --output data").unwrap_err();
    assert!(error.contains("another process uses"), "{error}");

    // A node that was started by hand holds only the lock of its own directory.
    group.stop();
    let mut command = create_command();
    command.args(["node", "--name", "node-0", "--exit-with-parent", "--config"]).arg(&data_directory);
    let mut node = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the node serves", || group.is_healthy(0));
    for command in ["up --model tiny.gguf --ranks 2 --data-dir data --port 0", "init --output data"] {
        let error = run_command(&root, command).unwrap_err();
        assert!(error.contains("another process uses"), "{error}");
        assert!(read_configuration_files(&data_directory) == files, "{command} changed a file");
    }
    node.kill().unwrap();
    node.wait().unwrap();
}

#[test]
fn up_keeps_a_cluster_file_of_init_and_init_keeps_data_in_a_bundle() {
    let directory = TempDir::new().unwrap();
    let root = directory.path();
    generate_model(root, "tiny");
    run_command(root, INIT_COMMAND).unwrap();
    let bundle = root.join("site/bundles/ws1");
    let files = read_configuration_files(&bundle);
    let up_command = "up --model tiny.gguf --ranks 1 --data-dir site/bundles/ws1 --port 0";
    assert!(run_command(root, up_command).unwrap_err().contains("was not written by `caldera up`"));
    assert!(read_configuration_files(&bundle) == files);

    // The default data directory is beside the cluster file.
    let store_path = bundle.join("ws1/requests.sqlite3");
    std::fs::create_dir(bundle.join("ws1")).unwrap();
    std::fs::write(&store_path, "saved requests").unwrap();
    run_command(root, "init --output site --remove app").unwrap();
    assert!(store_path.exists() && !root.join("site/bundles/app").exists());
}

#[test]
fn misspelled_keys_are_refused_by_name() {
    let directory = TempDir::new().unwrap();
    let root = directory.path();
    run_command(root, INIT_COMMAND).unwrap();
    let path = root.join("site/cluster.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "\n[api]\nalowed_hosts = [\"llm.example\"]\n")
        .unwrap();
    assert!(run_command(root, "init --output site").unwrap_err().contains("alowed_hosts"));

    generate_model(root, "tiny");
    let check_record = |key: &str| {
        let record =
            format!(r#"{{"body": {{"prompt": [5], "temperature": 0}}, "token_ids": [], "error": "", "{key}": ""}}"#);
        std::fs::write(root.join("records.jsonl"), record).unwrap();
        run_command(root, "reference --model tiny.gguf --threads 1 --records records.jsonl")
    };
    assert!(check_record("Txet").unwrap_err().contains("Txet"));
    assert!(check_record("client_name").unwrap_err().contains("no token_ids to compare"));
}

fn is_trusted(authority_pem: &[u8], certificate_path: &Path, host_name: &str) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let verifier = rustls::client::WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    let certificate = CertificateDer::from_pem_file(certificate_path).unwrap();
    verifier.verify_server_cert(&certificate, &[], &host_name.try_into().unwrap(), &[], UnixTime::now()).is_ok()
}

#[test]
fn api_authority_is_valid_only_for_the_dns_names_of_the_group() {
    let directory = TempDir::new().unwrap();
    let (root, authority_directory) = (directory.path(), directory.path().join("site/authority"));
    let read_authority = || std::fs::read(authority_directory.join("api-ca.crt")).unwrap();
    // An authority as 0.4.0 wrote it.
    Authority::load_or_create(CertificateUse::Api, &authority_directory).unwrap();
    let unconstrained_pem = read_authority();
    run_command(root, &format!("{INIT_COMMAND} --api-name *.llm.example")).unwrap();
    let (first_pem, certificate_path) = (read_authority(), root.join("site/bundles/ws1/certificates/ws1.api.crt"));
    for host_name in ["ws1", "192.0.2.1", "a.llm.example"] {
        assert!(is_trusted(&first_pem, &certificate_path, host_name), "{host_name}");
        assert!(is_trusted(&unconstrained_pem, &certificate_path, host_name), "{host_name}");
    }
    let authority = Authority::load_or_create(CertificateUse::Api, &authority_directory).unwrap();
    // BoringSSL refuses IP constraints, so the authority constrains only DNS names.
    for (host_name, is_expected) in
        [("other.example", false), ("other.app", false), ("192.0.2.3", true), ("2001:db8::1", true)]
    {
        authority.issue_certificate(root, "other", &[host_name.to_owned()]).unwrap();
        assert!(is_trusted(&unconstrained_pem, &root.join("other.api.crt"), host_name), "{host_name}");
        assert_eq!(is_trusted(&first_pem, &root.join("other.api.crt"), host_name), is_expected, "{host_name}");
    }

    run_command(root, "init --output site").unwrap();
    assert!(read_authority() == first_pem, "the names did not change");
    run_command(root, "init --output site --api-name new.example").unwrap();
    assert!(is_trusted(&read_authority(), &certificate_path.with_extension("added.crt"), "new.example"));

    run_command(root, "init --output site --rotate").unwrap();
    let authority = Authority::load_or_create(CertificateUse::Api, &authority_directory).unwrap();
    for (host_name, is_expected) in [("new.example", true), ("other.example", false), ("192.0.2.3", true)] {
        authority.issue_certificate(root, "other", &[host_name.to_owned()]).unwrap();
        assert_eq!(is_trusted(&read_authority(), &root.join("other.api.crt"), host_name), is_expected, "{host_name}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn group_serves_and_exits_while_its_output_pipe_is_full() {
    let mut group = TestGroup::start(2, &[]);
    group.stop();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"x").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let spawn_process = |arguments: &str| {
        let mut command = create_command();
        command.args(arguments.split(' ')).current_dir(group.directory.path()).stdin(Stdio::piped());
        command.stdout(writer.try_clone().unwrap()).stderr(writer.try_clone().unwrap()).spawn().unwrap()
    };
    let node_commands = [0, 1].map(|index| format!("node --config data --name node-{index} --exit-with-parent"));
    let up_command =
        "up --model tiny.gguf --ranks 2 --threads 1 --wait park --kv-memory 64MiB --data-dir data --port 0".to_owned();
    for commands in [&node_commands[..], &[up_command]] {
        let mut processes: Vec<_> = commands.iter().map(|command| spawn_process(command)).collect();
        wait_until("both nodes serve", || group.is_healthy(0) && group.is_healthy(1));
        for process in &mut processes {
            send_signal(process.id(), Signal::TERM);
            wait_until("the process exits", || process.try_wait().unwrap().is_some());
            assert!(process.wait().unwrap().success());
        }
    }
    let mut failing_process = spawn_process("node --config data --name absent");
    wait_until("the failing process exits", || failing_process.try_wait().unwrap().is_some());
    assert_eq!(failing_process.wait().unwrap().code(), Some(1));
}
