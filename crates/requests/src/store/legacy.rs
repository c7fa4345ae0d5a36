//! Reads stores of formats 1 and 2, whose values are postcard encodings followed by a checksum.
//!
//! Postcard saves fields by position, so the types here must never change. They have the names of `stored`, and are
//! converted by encoding them with those names, which gives each newer field its default.

use std::fs::OpenOptions;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frame::{Frame, FrameKind};
use super::salvage::{Salvage, SalvagedContent};
use super::sqlite::{PAGE_BYTE_COUNT, open_connection};
use super::stored::{decode_body, decode_metadata, decode_row, decode_tokens, encode_named};
use super::wal::verify_wal;
use super::{BUCKET_COUNT, Row, StoreError, StoreResult, get_bucket_bounds};
use crate::api::RequestId;

#[derive(Serialize, Deserialize)]
struct Metadata {
    epoch_counter: u64,
    clock_ms: i64,
}

#[derive(Serialize, Deserialize)]
struct Version {
    epoch_counter: u64,
    sequence: u64,
}

#[derive(Serialize, Deserialize)]
struct Body {
    request: Request,
    fingerprint: Fingerprint,
    order: Version,
}

#[derive(Serialize, Deserialize)]
struct Fingerprint {
    engine: [u8; 32],
    tokenizer: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Request {
    owner: [u8; 32],
    idempotency: Option<Idempotency>,
    prompt: Vec<u32>,
    sampling: Sampling,
    max_token_count: Option<u32>,
    stop_token_ids: Vec<u32>,
    output_options_json: String,
    is_background: bool,
    presentation: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Idempotency {
    key_hash: [u8; 32],
    body_hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Sampling {
    temperature: f32,
    top_p: f32,
    top_k: u32,
    min_p: f32,
    seed: u64,
    presence_penalty: f32,
    frequency_penalty: f32,
    logit_bias: Vec<(u32, f32)>,
    top_logprob_count: Option<u8>,
}

#[derive(Serialize, Deserialize)]
struct Token {
    id: u32,
    logprobs: Option<Logprobs>,
    finish: Option<FinishReason>,
}

#[derive(Serialize, Deserialize)]
struct Logprobs {
    logprob: f32,
    top_logprobs: Vec<(u32, f32)>,
}

#[derive(Serialize, Deserialize)]
enum FinishReason {
    Stop,
    Length,
}

#[derive(Serialize, Deserialize)]
struct CrashHistory {
    token_count: u32,
    prefill_token_count: u32,
    stalled_epoch_count: u8,
    failed_trial_count: u8,
    window_exponent: u8,
    is_on_trial: bool,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Running(CrashHistory),
    Interrupted { last_delivered_index: i64 },
    Completed(FinishReason),
    Failed(RequestError),
    Deleted,
}

#[derive(Serialize, Deserialize)]
enum RequestError {
    Unavailable,
    NotFound,
    Refused(Refusal),
    DiskFull { node_name: String },
    IdempotencyConflict,
    Cancelled,
    Deleted,
    ModelChanged,
    CrashedGroup { trial_count: u8 },
    Diverged { index: u32 },
}

#[derive(Serialize, Deserialize)]
enum Refusal {
    QueueFull { queue_limit: usize },
    ContextLengthExceeded { prompt_token_count: usize, context_length: usize },
    KvCapacityExceeded { token_count: usize, kv_token_capacity: usize },
    EmptyPrompt,
    InvalidTokenId { vocabulary_size: usize },
    AlreadyFinished,
    NonFiniteValue,
}

#[derive(Serialize)]
struct State {
    version: Version,
    phase: Phase,
    cached_token_count: Option<u32>,
    release_limit: u32,
    is_cancelling: bool,
}

#[derive(Serialize)]
struct NamedRow {
    state: State,
    token_count: u32,
    ended_at_ms: Option<i64>,
}

fn compute_checksum(id: RequestId, encoding: &[u8]) -> [u8; 16] {
    *blake3::Hasher::new().update(&id.0).update(encoding).finalize().as_bytes().first_chunk().expect("32 bytes hold 16")
}

/// Returns the encoding in `data`, or `None` if it is damaged.
fn verify_checksum(id: RequestId, data: &[u8]) -> Option<&[u8]> {
    let (encoding, checksum) = data.split_last_chunk()?;
    (compute_checksum(id, encoding) == *checksum).then_some(encoding)
}

/// Returns `None` for a damaged value. One with a valid checksum that does not decode is of another type, which a
/// damaged index column or page pointer has selected.
fn decode_value<T: DeserializeOwned>(id: RequestId, data: &[u8]) -> Option<T> {
    postcard::from_bytes_exact(verify_checksum(id, data)?).ok()
}

fn convert_row(id: RequestId, data: &[u8]) -> Option<StoreResult<Row>> {
    if data == &compute_checksum(id, &[])[..4] {
        return Some(decode_row(Frame { kind: FrameKind::Tombstone, key: &id.0, payload: &[] }));
    }
    let ((_, version, phase, cached_token_count, token_count, ended_at_ms), remainder) =
        postcard::take_from_bytes::<([u8; 16], _, _, _, _, _)>(verify_checksum(id, data)?).ok()?;
    // Format 2 appended these fields.
    let (release_limit, is_cancelling) = match remainder {
        [] => (0, false),
        _ => postcard::from_bytes_exact(remainder).ok()?,
    };
    let state = State { version, phase, cached_token_count, release_limit, is_cancelling };
    let payload = encode_named(&NamedRow { state, token_count, ended_at_ms });
    Some(decode_row(Frame { kind: FrameKind::Row, key: &id.0, payload: &payload }))
}

/// Returns the ID, if `bytes` start with an intact SQLite record of the table `requests`. Its columns are `id`, `is_running`,
/// `ended_at_ms` and `data`. The format is in section 2.1 of <https://www.sqlite.org/fileformat2.html>.
fn parse_row_id(bytes: &[u8]) -> Option<RequestId> {
    const ID_TYPE: u8 = 12 + 2 * 16;
    const INTEGER_BYTE_COUNTS: [usize; 10] = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0];
    let (time_type, data_type, values) = match *bytes {
        [5, ID_TYPE, 8 | 9, time_type, low, ref values @ ..] => (time_type, usize::from(low), values),
        [6, ID_TYPE, 8 | 9, time_type, high, low, ref values @ ..] => {
            (time_type, usize::from(high & 0x7f) << 7 | usize::from(low), values)
        }
        _ => return None,
    };
    let (&id, values) = values.split_first_chunk()?;
    let data =
        values.get(*INTEGER_BYTE_COUNTS.get(usize::from(time_type))?..)?.get(..data_type.checked_sub(12)? / 2)?;
    convert_row(RequestId(id), data).map(|_| RequestId(id))
}

/// Visits each request and tombstone in a database or a write-ahead log. Unlike SQLite, it changes no file and skips damage.
pub fn scan_row_ids(mut file: impl Read, mut visit: impl FnMut(RequestId)) -> io::Result<()> {
    const BLOCK_BYTE_COUNT: usize = 8 * PAGE_BYTE_COUNT;
    let mut bytes = Vec::new();
    loop {
        let is_last_block = file.by_ref().take(BLOCK_BYTE_COUNT as u64).read_to_end(&mut bytes)? < BLOCK_BYTE_COUNT;
        let end = bytes.len() - if is_last_block { 0 } else { PAGE_BYTE_COUNT };
        (0..end).filter_map(|offset| parse_row_id(&bytes[offset..])).for_each(&mut visit);
        if is_last_block {
            return Ok(());
        }
        bytes.drain(..end);
    }
}

/// Restores the header fields that are the same in every store, and makes SQLite take the page count from the file size.
fn repair_header(path: &Path) -> io::Result<()> {
    let fields: [(u64, &[u8]); 4] = [
        (0, b"SQLite format 3\0\x10\x00\x02\x02\x00\x40\x20\x20"),
        (28, &[0; 4]),
        (44, &[0, 0, 0, 4]),
        (52, &[0, 0, 0, 0, 0, 0, 0, 1]),
    ];
    let file = OpenOptions::new().write(true).open(path)?;
    fields.into_iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, offset))
}

struct LegacyReader {
    connection: Connection,
    /// No query has failed, so that every row was seen.
    is_complete: bool,
}

impl LegacyReader {
    /// Returns the rows of a query for two columns, up to the first damaged page.
    fn query_rows<K: rusqlite::types::FromSql>(
        &mut self,
        statement: &str,
        parameters: impl rusqlite::Params,
    ) -> StoreResult<Vec<(K, Vec<u8>)>> {
        let mut values = Vec::new();
        let result = self.connection.prepare_cached(statement).and_then(|mut statement| {
            let mut rows = statement.query(parameters)?;
            while let Some(row) = rows.next()? {
                values.extend(row.get(0).ok().zip(row.get(1).ok()));
            }
            Ok(())
        });
        match result.map_err(StoreError::from) {
            Err(StoreError::Corrupt(_) | StoreError::Sql(_)) => self.is_complete = false,
            result => result?,
        }
        Ok(values)
    }

    fn read_content(&mut self, id: RequestId) -> StoreResult<SalvagedContent> {
        let mut content = SalvagedContent::default();
        let statement = "SELECT first_index, data FROM chunks WHERE id = ? ORDER BY first_index";
        for (first_index, data) in self.query_rows::<i64>(statement, [id.0])? {
            if let Some((first_index, tokens)) =
                decode_value::<(u32, Vec<Token>)>(id, &data).filter(|_| first_index >= 0)
            {
                content.add_tokens(first_index, decode_tokens(id, &encode_named(&tokens))?);
            } else if let Some(body) = decode_value::<Body>(id, &data) {
                content.body = Some(decode_body(id, &encode_named(&body))?);
            }
        }
        Ok(content)
    }
}

/// Copies each intact record. Returns whether every row was seen.
pub fn import_records(path: &Path, salvage: &mut Salvage) -> StoreResult<bool> {
    match repair_header(path) {
        // The kernel reads a block before it writes a part of it.
        Err(error) if caldera_system::is_unreadable_block(&error) => return Ok(false),
        result => result?,
    }
    let is_complete = verify_wal(path).is_ok();
    let mut reader = match open_connection(path) {
        Err(StoreError::Corrupt(_)) => return Ok(false),
        result => LegacyReader { connection: result?, is_complete },
    };
    let mut has_clock = false;
    for (id, data) in reader.query_rows("SELECT zeroblob(16), data FROM metadata", [])? {
        if let Some(metadata) = decode_value::<Metadata>(RequestId(id), &data) {
            salvage.add_metadata(decode_metadata(&encode_named(&metadata))?)?;
            has_clock = true;
        }
    }
    let statement = "SELECT id, data FROM requests WHERE id BETWEEN ? AND ?";
    for bucket in (0..BUCKET_COUNT).filter(|_| !has_clock) {
        let rows = reader.query_rows(statement, get_bucket_bounds(bucket))?;
        let rows = rows.iter().filter_map(|(id, data)| convert_row(RequestId(*id), data)?.ok());
        rows.for_each(|row| salvage.advance_clock_to_row(&row));
    }
    let mut row_count = 0i64;
    for bucket in 0..BUCKET_COUNT {
        for (id, data) in reader.query_rows(statement, get_bucket_bounds(bucket))? {
            row_count += 1;
            let id = RequestId(id);
            match convert_row(id, &data) {
                Some(row) => salvage.add_record(id, vec![row?], reader.read_content(id)?)?,
                // The damage may be in the ID.
                None => {
                    tracing::error!(request = %id, "cannot upgrade this request; another node may have a copy");
                    reader.is_complete = false;
                }
            }
        }
    }
    reader.is_complete &= reader.query_rows("SELECT count(*), x'' FROM requests", [])? == [(row_count, Vec::new())];
    let statement = "SELECT 0, CAST(quick_check AS BLOB) FROM pragma_quick_check(1)";
    Ok(reader.query_rows(statement, [])? == [(0, b"ok".to_vec())] && reader.is_complete)
}
