//! Byte buffers, as both frames and packed sums use them.

/// Bytes that must follow a payload, because kernels load and store whole vectors.
pub const SLACK_BYTE_COUNT: usize = 64;

pub(crate) fn read_array<const BYTE_COUNT: usize>(bytes: &[u8], offset: usize) -> [u8; BYTE_COUNT] {
    *bytes[offset..].first_chunk().expect("the caller checked the length")
}

/// Grows `buffer` to at least `byte_count` bytes and keeps its first `kept_count`. A new zeroed allocation is committed
/// lazily, unlike `Vec::resize`, so space for the widest encoding costs no memory until it is used.
pub(crate) fn reserve_bytes(buffer: &mut Vec<u8>, byte_count: usize, kept_count: usize) {
    if buffer.len() < byte_count {
        let mut grown = vec![0; byte_count.next_power_of_two()];
        grown[..kept_count].copy_from_slice(&buffer[..kept_count]);
        *buffer = grown;
    }
}
