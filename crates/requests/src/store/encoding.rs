//! The bytes of a saved value: its postcard encoding, followed by a checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Row, StoreError, StoreResult};
use crate::api::RequestId;
use crate::record::{State, Summary, encode_value};

const CHECKSUM_BYTE_COUNT: usize = 16;

/// Tombstones are permanent, so each is only this much of the checksum of an empty encoding.
const TOMBSTONE_BYTE_COUNT: usize = 4;

fn compute_checksum(id: RequestId, encoding: &[u8]) -> [u8; CHECKSUM_BYTE_COUNT] {
    let mut checksum = [0; CHECKSUM_BYTE_COUNT];
    blake3::Hasher::new().update(&id.0).update(encoding).finalize_xof().fill(&mut checksum);
    checksum
}

fn create_mismatch_error() -> StoreError {
    StoreError::Corrupt("a value does not match its checksum".into())
}

/// SQLite has no checksums, and a merge would copy a damaged record to every node.
pub fn seal_value(id: RequestId, value: &impl Serialize) -> Vec<u8> {
    let mut data = encode_value(value);
    data.extend(compute_checksum(id, &data));
    data
}

/// Returns the encoding in `data`.
pub fn verify_checksum(id: RequestId, data: &[u8]) -> StoreResult<&[u8]> {
    let parts = data.split_last_chunk().filter(|(encoding, checksum)| compute_checksum(id, encoding) == **checksum);
    parts.map(|(encoding, _)| encoding).ok_or_else(create_mismatch_error)
}

pub fn unseal_value<T: DeserializeOwned>(id: RequestId, data: &[u8]) -> StoreResult<T> {
    postcard::from_bytes_exact(verify_checksum(id, data)?).map_err(|_| create_mismatch_error())
}

/// The fields of format 1 come first, so that its rows stay readable.
pub fn seal_row(Row { summary: Summary { id, state, token_count }, ended_at_ms }: &Row) -> Vec<u8> {
    if state.is_deleted() {
        return compute_checksum(*id, &[])[..TOMBSTONE_BYTE_COUNT].to_vec();
    }
    let first_fields = (id, state.version, &state.phase, state.cached_token_count, token_count, ended_at_ms);
    seal_value(*id, &(first_fields, (state.release_limit, state.is_cancelling)))
}

pub fn unseal_row(id: RequestId, data: &[u8]) -> StoreResult<Row> {
    if data.len() == TOMBSTONE_BYTE_COUNT && compute_checksum(id, &[]).starts_with(data) {
        return Ok(Row { summary: Summary { id, state: State::TOMBSTONE, token_count: 0 }, ended_at_ms: None });
    }
    let decode_row = |encoding| {
        let ((id, version, phase, cached_token_count, token_count, ended_at_ms), remainder) =
            postcard::take_from_bytes(encoding).ok()?;
        let (release_limit, is_cancelling) =
            if remainder.is_empty() { (0, false) } else { postcard::from_bytes_exact(remainder).ok()? };
        let state = State { version, phase, cached_token_count, release_limit, is_cancelling };
        Some(Row { summary: Summary { id, state, token_count }, ended_at_ms })
    };
    decode_row(verify_checksum(id, data)?).ok_or_else(create_mismatch_error)
}
