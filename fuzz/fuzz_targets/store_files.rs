//! Opens the input as a request store and its write-ahead log, which runs the log check, the scan for frames and the migration.
#![no_main]

use caldera_requests::{StoreError, repair_store};

libfuzzer_sys::fuzz_target!(|files: (&[u8], &[u8])| {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("requests.sqlite3"), files.0).unwrap();
    std::fs::write(directory.path().join("requests.sqlite3-wal"), files.1).unwrap();
    match repair_store(directory.path()) {
        Ok(()) | Err(StoreError::UnsupportedFormat { .. } | StoreError::UnsupportedValue(_)) => {}
        Err(error) => panic!("damage must not keep a node from starting: {error}"),
    }
});
