//! Opens the input as a directory of slice files, whose headers have valid checksums.

#![no_main]

use caldera_slices::fuzzing::{FileParts, check_slice_files};

libfuzzer_sys::fuzz_target!(|files: Vec<FileParts>| {
    check_slice_files(tempfile::tempdir().unwrap().path(), &files);
});
