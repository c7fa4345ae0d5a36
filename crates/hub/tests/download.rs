//! Downloads from a mock hub on loopback.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_hub::{Content, HubOptions, delete_partial_files, fetch_model, resolve_model};
use serde_json::json;
use sha2::{Digest, Sha256};

#[derive(Default)]
struct HubState {
    files: Vec<(String, Vec<u8>)>,
    /// The connection closes after this many bytes of a body.
    body_limit: Option<usize>,
    ignores_ranges: bool,
    corrupts_bodies: bool,
    is_gated: bool,
    /// Replaces the size of every file in the listing.
    listed_size: Option<usize>,
    /// Every file is listed with this Git object ID, and not as a large file.
    git_object_id: Option<&'static str>,
    /// The next requests get HTTP 429, each with one of these header lines.
    rate_limit_headers: Vec<&'static str>,
    sent_byte_count: usize,
    /// The request line and headers of each request, in lower case.
    requests: Vec<String>,
}

struct MockHub {
    state: Arc<Mutex<HubState>>,
    options: HubOptions,
    _cache: tempfile::TempDir,
}

fn compute_digest(bytes: &[u8]) -> String {
    format!("{:x}", Sha256::digest(bytes))
}

fn create_content(name: &str) -> Vec<u8> {
    name.bytes().cycle().take(10_000).collect()
}

fn serve_request(mut stream: TcpStream, state: &mut HubState) {
    let lines: Vec<_> =
        BufReader::new(&stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let path = lines[0].split(' ').nth(1).unwrap();
    state.requests.push(lines.join("\n").to_lowercase());
    let range = lines.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let range = range.filter(|_| !state.ignores_ranges);
    let (mut status, mut link, mut body_limit) = (200, "", usize::MAX);
    let body = if let Some(header) = state.rate_limit_headers.pop() {
        (status, link) = (429, header);
        Vec::new()
    } else if path == "/api/models/owner/model/revision/main" {
        json!({"sha": "c0ffee"}).to_string().into_bytes()
    } else if let Some(query) = path.strip_prefix("/api/models/owner/model/tree/c0ffee?") {
        let (first_page, second_page) = state.files.split_at(1);
        let page = if query == "cursor=1" { second_page } else { first_page };
        link = if query == "cursor=1" { "" } else { "link: </tree?cursor=1>; rel=\"next\"\r\n" };
        let describe_file = |(name, content): &(String, Vec<u8>)| {
            let digest = if state.is_gated { "*".repeat(64) } else { compute_digest(content) };
            let large_file = state.git_object_id.is_none().then(|| json!({"oid": digest}));
            json!({"path": name, "size": state.listed_size.unwrap_or(content.len()), "oid": state.git_object_id.unwrap_or("00"), "lfs": large_file})
        };
        json!(page.iter().map(describe_file).collect::<Vec<_>>()).to_string().into_bytes()
    } else if let Some((_, content)) =
        state.files.iter().find(|(name, _)| path == format!("/owner/model/resolve/c0ffee/{name}"))
    {
        let start = range.map_or(0, |(start, _)| start.parse().unwrap());
        let last = range.and_then(|(_, last)| last.parse().ok()).unwrap_or(content.len() - 1);
        (status, body_limit) = (if range.is_some() { 206 } else { 200 }, state.body_limit.unwrap_or(usize::MAX));
        content[start..=last].iter().map(|byte| byte ^ u8::from(state.corrupts_bodies)).collect()
    } else {
        status = 404;
        Vec::new()
    };
    write!(stream, "HTTP/1.1 {status} Status\r\nconnection: close\r\n{link}content-length: {}\r\n\r\n", body.len())
        .unwrap();
    state.sent_byte_count += body.len();
    // The client closes the connection once it has a header.
    let _ = stream.write_all(&body[..body.len().min(body_limit)]);
}

impl MockHub {
    fn start(names: &[&str]) -> Self {
        let files = names.iter().map(|name| (name.to_string(), create_content(name))).collect();
        let state = Arc::new(Mutex::new(HubState { files, ..HubState::default() }));
        let (listener, cache) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let options = HubOptions {
            endpoint: format!("http://{}/", listener.local_addr().unwrap()),
            token: Some("test-token".to_owned()),
            cache_directory: cache.path().to_owned(),
            is_offline: false,
            timeout: Duration::from_secs(60),
        };
        let server_state = state.clone();
        std::thread::spawn(move || {
            listener.incoming().for_each(|stream| serve_request(stream.unwrap(), &mut server_state.lock().unwrap()))
        });
        Self { state, options, _cache: cache }
    }

    fn fetch_model(&self, reference: &str) -> Result<PathBuf, String> {
        fetch_model(reference, Content::Weights, &self.options).map_err(|error| error.to_string())
    }

    fn take_requests(&self) -> Vec<String> {
        std::mem::take(&mut self.state.lock().unwrap().requests)
    }
}

fn assert_content(snapshot: &Path, names: &[&str]) {
    for name in names {
        assert_eq!(fs::read(snapshot.join(name)).unwrap(), create_content(name), "{name}");
    }
}

#[test]
fn local_path_is_unchanged() {
    assert_eq!(resolve_model("models/a.gguf", Content::Weights).unwrap(), Path::new("models/a.gguf"));
}

#[test]
fn safetensors_model_is_downloaded_once() {
    let names = ["model.safetensors", "config.json", "tokenizer.json", "chat_template.jinja", "onnx/model.onnx"];
    let hub = MockHub::start(&names);
    let snapshot = hub.fetch_model("owner/model").unwrap();
    assert_content(&snapshot, &names[..4]);
    assert!(!snapshot.join("onnx").exists());
    assert!(hub.take_requests().iter().all(|request| request.contains("authorization: bearer test-token")));
    assert_eq!(hub.fetch_model("owner/model").unwrap(), snapshot);
    assert_eq!(hub.take_requests(), [""; 0]);
}

#[test]
fn missing_shard_is_downloaded_again() {
    let names = ["config.json", "tokenizer.json", "model_pp0_ep0.safetensors", "model_mtp.safetensors"];
    let mut hub = MockHub::start(&names);
    let index = json!({"weight_map": {"a": names[2], "b": names[3]}}).to_string().into_bytes();
    hub.state.lock().unwrap().files.push(("model.safetensors.index.json".to_owned(), index));
    let snapshot = hub.fetch_model("owner/model").unwrap();
    hub.options.is_offline = true;
    hub.fetch_model("owner/model").unwrap();
    fs::remove_file(snapshot.join(names[3]).canonicalize().unwrap()).unwrap();
    assert!(hub.fetch_model("owner/model").unwrap_err().contains("HF_HUB_OFFLINE"));
    hub.options.is_offline = false;
    assert_content(&hub.fetch_model("owner/model").unwrap(), &names);
}

#[test]
fn interrupted_transfer_of_split_gguf_resumes() {
    let names = ["q4/m-00001-of-00002.gguf", "q4/m-00002-of-00002.gguf", "other.gguf"];
    let hub = MockHub::start(&names);
    hub.state.lock().unwrap().body_limit = Some(6000);
    let path = hub.fetch_model("owner/model:q4/m-00002-of-00002.gguf").unwrap();
    assert_content(path.ancestors().nth(2).unwrap(), &names[..2]);
    assert_eq!(hub.take_requests().iter().filter(|request| request.contains("range: bytes=6000-")).count(), 2);
}

#[test]
fn partial_file_of_an_earlier_process_is_continued() {
    for ignores_ranges in [false, true] {
        let (hub, content) = (MockHub::start(&["m.gguf"]), create_content("m.gguf"));
        hub.state.lock().unwrap().ignores_ranges = ignores_ranges;
        let blobs = hub.options.cache_directory.join("models--owner--model/blobs");
        fs::create_dir_all(&blobs).unwrap();
        fs::write(blobs.join(compute_digest(&content) + ".incomplete"), &content[..1234]).unwrap();
        assert_eq!(fs::read(hub.fetch_model("owner/model:m.gguf").unwrap()).unwrap(), content);
        assert!(hub.take_requests().last().unwrap().contains("range: bytes=1234-"));
    }
}

#[test]
fn download_that_exceeds_the_free_space_does_not_start() {
    let hub = MockHub::start(&["m.gguf"]);
    hub.state.lock().unwrap().listed_size = Some(1 << 60);
    assert!(hub.fetch_model("owner/model:m.gguf").unwrap_err().contains("is too full"));
    assert!(hub.take_requests().iter().all(|request| !request.contains("/resolve/")));
}

#[test]
fn partial_files_are_deleted_and_complete_ones_stay() {
    let hub = MockHub::start(&["m.gguf"]);
    let path = hub.fetch_model("owner/model:m.gguf").unwrap();
    let partial_path = hub.options.cache_directory.join("models--owner--model/blobs/00.incomplete");
    fs::write(&partial_path, "partial").unwrap();
    delete_partial_files("owner/model:m.gguf", &hub.options).unwrap();
    assert!(path.exists() && !partial_path.exists());
}

#[test]
fn small_file_is_verified_by_its_git_object_id() {
    let hub = MockHub::start(&["m.gguf"]);
    // From `git hash-object`.
    hub.state.lock().unwrap().git_object_id = Some("164bef9c33679c3b54758e934b4a09420e98f450");
    for corrupts_bodies in [true, false] {
        hub.state.lock().unwrap().corrupts_bodies = corrupts_bodies;
        assert_eq!(hub.fetch_model("owner/model:m.gguf").is_err(), corrupts_bodies);
    }
}

#[test]
fn corrupt_download_is_not_cached() {
    let hub = MockHub::start(&["m.gguf"]);
    hub.state.lock().unwrap().corrupts_bodies = true;
    assert!(hub.fetch_model("owner/model:m.gguf").unwrap_err().contains("SHA-256"));
    hub.state.lock().unwrap().corrupts_bodies = false;
    assert_eq!(fs::read(hub.fetch_model("owner/model:m.gguf").unwrap()).unwrap(), create_content("m.gguf"));
}

#[test]
fn errors_name_the_cause() {
    let hub = MockHub::start(&["a.gguf", "b-00001-of-00002.gguf", "b-00002-of-00002.gguf"]);
    hub.state.lock().unwrap().body_limit = Some(0);
    for (reference, expected) in [
        ("owner/absent", "HTTP 404"),
        ("owner/model", "FILE with one of: a.gguf, b-00001-of-00002.gguf"),
        ("owner/model:c.gguf", "has no file c.gguf"),
        ("owner/model:a.gguf", "cannot download"),
        ("model", "neither hf:OWNER/NAME"),
        ("owner/model:../a.gguf", "neither hf:OWNER/NAME"),
    ] {
        let message = hub.fetch_model(reference).unwrap_err();
        assert!(message.contains(expected), "{reference}: {message}");
    }
}

#[test]
fn gated_repository_names_the_token_variable() {
    let hub = MockHub::start(&["config.json", "tokenizer.json", "model.safetensors", "m.gguf"]);
    hub.state.lock().unwrap().is_gated = true;
    for reference in ["owner/model", "owner/model:m.gguf"] {
        assert!(hub.fetch_model(reference).unwrap_err().contains("HF_TOKEN"));
    }
}

#[test]
fn rate_limit_is_waited_out() {
    let hub = MockHub::start(&["m.gguf"]);
    hub.state.lock().unwrap().rate_limit_headers = vec!["retry-after: 1\r\n", "ratelimit: \"api\";r=0;t=2\r\n"];
    let start = std::time::Instant::now();
    assert_eq!(fs::read(hub.fetch_model("owner/model:m.gguf").unwrap()).unwrap(), create_content("m.gguf"));
    assert!(start.elapsed() >= Duration::from_secs(3));
    hub.state.lock().unwrap().rate_limit_headers = vec!["retry-after: 86400\r\n"];
    assert!(hub.fetch_model("owner/other").unwrap_err().contains("HTTP 429"));
}

#[test]
fn copy_without_its_companion_files_is_completed() {
    let names = ["config.json", "tokenizer.json", "model.safetensors", "chat_template.jinja", "generation_config.json"];
    let mut hub = MockHub::start(&names);
    let snapshot = hub.fetch_model("owner/model").unwrap();
    names[3..].iter().for_each(|name| fs::remove_file(snapshot.join(name).canonicalize().unwrap()).unwrap());
    hub.options.is_offline = true;
    assert_eq!(hub.fetch_model("owner/model").unwrap(), snapshot);
    hub.options.is_offline = false;
    hub.take_requests();
    assert_content(&hub.fetch_model("owner/model").unwrap(), &names);
    assert!(hub.take_requests().iter().all(|request| !request.contains("model.safetensors")));
}

#[test]
fn tokenizer_is_fetched_without_weights() {
    let hub = MockHub::start(&["config.json", "tokenizer.json", "model.safetensors"]);
    let snapshot = fetch_model("owner/model", Content::Tokenizer, &hub.options).unwrap();
    assert_content(&snapshot, &["config.json", "tokenizer.json"]);
    assert!(hub.take_requests().iter().all(|request| !request.contains("model.safetensors")));
    assert_content(&hub.fetch_model("owner/model").unwrap(), &["model.safetensors"]);
}

#[test]
fn tiktoken_model_replaces_a_missing_tokenizer_json() {
    let names = ["config.json", "tiktoken.model", "model.safetensors"];
    let hub = MockHub::start(&names);
    assert_content(&hub.fetch_model("owner/model").unwrap(), &names);
    hub.take_requests();
    hub.fetch_model("owner/model").unwrap();
    assert_eq!(hub.take_requests(), [""; 0]);
}

#[test]
fn headers_describe_the_model_without_its_weights() {
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &GeneratedShape::from_name("tiny-moe").unwrap(), 1).unwrap();
    let expected = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    for ignores_ranges in [false, true] {
        let hub = MockHub::start(&["README.md"]);
        hub.state.lock().unwrap().files.push(("m.gguf".to_owned(), fs::read(&file).unwrap()));
        hub.state.lock().unwrap().ignores_ranges = ignores_ranges;
        let path = fetch_model("owner/model:m.gguf", Content::Headers, &hub.options).unwrap();
        assert_eq!(
            Checkpoint::open_headers(&path, OpenOptions::default()).unwrap().get_config(),
            expected.get_config()
        );
        assert!(ignores_ranges || hub.state.lock().unwrap().sent_byte_count < 100_000);
        hub.take_requests();
        assert_eq!(fetch_model("owner/model:m.gguf", Content::Tokenizer, &hub.options).unwrap(), path);
        assert_eq!(hub.take_requests(), [""; 0]);
        assert!(fs::read(hub.fetch_model("owner/model:m.gguf").unwrap()).unwrap() == fs::read(&file).unwrap());
    }
}

#[test]
fn type_selects_one_gguf_file() {
    let parts = ["UD-Q4_K_XL/a-UD-Q4_K_XL-00001-of-00002.gguf", "UD-Q4_K_XL/a-UD-Q4_K_XL-00002-of-00002.gguf"];
    let others = [
        "a.q4_k_m.gguf",
        "a-IQ4_NL.gguf",
        "a-F16.gguf",
        "a-BF16.gguf",
        "mmproj-F16.gguf",
        "a-Q8_0.gguf",
        "b-Q8_0.gguf",
    ];
    let hub = MockHub::start(&[&parts[..], &others].concat());
    for (type_name, expected_error) in [
        ("Q4_K", "has no GGUF file of the type Q4_K; use hf:owner/model:FILE with one of: UD-Q4_K_XL/"),
        ("Q4_NL", "has no GGUF file of the type Q4_NL"),
        (
            "Q8_0",
            "has several GGUF files of the type Q8_0; use hf:owner/model:FILE with one of: a-Q8_0.gguf, b-Q8_0.gguf",
        ),
    ] {
        let error = hub.fetch_model(&format!("owner/model:{type_name}")).unwrap_err();
        assert!(error.contains(expected_error), "{error}");
    }
    for (type_name, expected_names) in [("Q4_K_M", &others[..1]), ("f16", &others[2..3]), ("UD-Q4_K_XL", &parts)] {
        let path = hub.fetch_model(&format!("owner/model:{type_name}")).unwrap();
        assert!(path.ends_with(expected_names[0]), "{path:?}");
        assert_content(path.ancestors().find(|path| path.ends_with("c0ffee")).unwrap(), expected_names);
        hub.take_requests();
        assert_eq!(hub.fetch_model(&format!("owner/model:{type_name}")), Ok(path));
        assert!(hub.take_requests().is_empty());
    }
}
