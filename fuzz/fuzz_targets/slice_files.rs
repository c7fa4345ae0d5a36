//! Opens the input as a directory of slice files, whose headers have valid checksums.

#![no_main]

libfuzzer_sys::fuzz_target!(|files: Vec<(u8, Option<Vec<u8>>, Vec<u8>)>| {
    caldera_slices::fuzzing::check_slice_files(tempfile::tempdir().unwrap().path(), &files);
});
