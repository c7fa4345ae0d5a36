//! The only test of its process, because peak RSS is a property of the process.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::Write;

use caldera_checkpoint::{Checkpoint, OpenOptions};

#[test]
fn malformed_headers_are_refused_in_little_memory() {
    let directory = tempfile::tempdir().unwrap();
    let gguf_path = directory.path().join("model.gguf");
    // One key, whose value is an array of bytes. The rest of the file is a hole.
    for element_count in [1u64 << 22, 1 << 24, 1 << 40] {
        let header =
            [&b"GGUF\x03\0\0\0"[..], &[0; 8], &1u64.to_le_bytes(), &[0; 8], &[9, 0, 0, 0, 0, 0, 0, 0]].concat();
        let mut file = File::create(&gguf_path).unwrap();
        file.write_all(&[&header[..], &element_count.to_le_bytes()].concat()).unwrap();
        file.set_len(1 << 30).unwrap();
        Checkpoint::open(&gguf_path, OpenOptions::default()).unwrap_err();
    }
    for (element, element_count) in [("0,", 20_000_000), ("{\"\":0},", 500_000)] {
        let json = format!("{{\"a\":[{}0]}}", element.repeat(element_count));
        fs::write(directory.path().join("config.json"), json).unwrap();
        Checkpoint::open(&directory, OpenOptions::default()).unwrap_err();
    }
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    assert!(peak.trim().parse::<usize>().unwrap() < 400 << 10, "peak RSS is {peak} kB");
}
