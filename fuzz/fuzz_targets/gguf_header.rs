//! Any input is refused, or gives a header whose tensors lie inside the file.

#![no_main]

use caldera_checkpoint::gguf::parse_header;

/// The input is the start of a file of this size, so that its tensors can be valid.
const FILE_BYTE_COUNT: u64 = 1 << 20;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(header) = parse_header(bytes, FILE_BYTE_COUNT) {
        for tensor in header.tensors {
            assert!(tensor.offset + tensor.get_byte_count().unwrap() <= FILE_BYTE_COUNT);
        }
    }
});
