//! Copies the records of a quarantined file into the store, since that file may be the only surviving copy.
//!
//! It scans the bytes of the database and of its write-ahead log for frames, so damage costs only the frames that it
//! touches. The scan also finds older and uncommitted rows. Those are harmless, since a record's copies are joined.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::files::get_wal_path;
use super::frame::{BODY_INDEX, Frame, FrameKind, ValueAssembler, scan_frames};
use super::sqlite::SqliteDatabase;
use super::stored::{decode_body, decode_metadata, decode_row, decode_tokens};
use super::{Metadata, Row, Store, StoreCommand, StoreResult, legacy};
use crate::api::{RequestId, Token};
use crate::record::{Body, Update};

/// Bounds the size of the write-ahead log.
const COMMIT_RECORD_COUNT: usize = 4096;

#[derive(Default)]
pub struct SalvagedContent {
    pub body: Option<Arc<Body>>,
    /// Contiguous from index 0.
    tokens: Vec<Token>,
}

impl SalvagedContent {
    /// Call it in the order of `first_index`.
    pub fn add_tokens(&mut self, first_index: u32, tokens: Vec<Token>) {
        if let Some(known_count) = self.tokens.len().checked_sub(first_index as usize) {
            self.tokens.extend(tokens.into_iter().skip(known_count));
        }
    }
}

pub struct Salvage<'a> {
    store: &'a mut Store<SqliteDatabase>,
    /// Of the source.
    clock_ms: i64,
    record_count: usize,
    lost_record_count: usize,
}

impl Salvage<'_> {
    pub fn add_metadata(&mut self, metadata: Metadata) -> StoreResult<()> {
        self.clock_ms = self.clock_ms.max(metadata.clock_ms);
        self.store.execute_command(&StoreCommand::BeginEpoch { counter: metadata.epoch_counter }).map(drop)
    }

    /// Writes the highest state of `rows` that `content` suffices for. A running request can generate its tokens again.
    pub fn add_record(&mut self, id: RequestId, rows: Vec<Row>, mut content: SalvagedContent) -> StoreResult<()> {
        let is_usable = |Row { summary, .. }: &Row| {
            let has_tokens = summary.state.is_running() || summary.token_count as usize <= content.tokens.len();
            summary.state.is_deleted() || (content.body.is_some() && has_tokens)
        };
        let join_rows = |left: Row, right: Row| {
            let summary = left.summary.clone().join_with(&right.summary);
            Row { summary: summary.clone(), ..if summary.state == left.summary.state { left } else { right } }
        };
        let Some(row) = rows.into_iter().filter(is_usable).reduce(join_rows) else {
            tracing::error!(request = %id, "cannot salvage this request; another node may have a copy");
            self.lost_record_count += 1;
            return Ok(());
        };
        let SalvagedContent { body, tokens } = &mut content;
        tokens.truncate(row.summary.token_count as usize);
        let age_ms = row.get_age_ms(self.clock_ms);
        let (body, tokens) = (body.take(), std::mem::take(tokens));
        self.store.apply_update(&Update { age_ms, body, tokens, ..Update::from_state(id, row.summary.state) })?;
        self.record_count += 1;
        if self.record_count.is_multiple_of(COMMIT_RECORD_COUNT) { self.store.commit_commands() } else { Ok(()) }
    }
}

enum Payload {
    /// Client content stays in its file until its record is copied, which bounds memory.
    InFile {
        file_index: usize,
        offset: u64,
        byte_count: usize,
    },
    InMemory(Vec<u8>),
}

struct FoundFrame {
    kind: FrameKind,
    key: Vec<u8>,
    payload: Payload,
}

/// Returns whether the files had any frame.
fn import_frames(path: &Path, salvage: &mut Salvage, record_progress: &dyn Fn()) -> StoreResult<bool> {
    let mut files = vec![File::open(path)?];
    match File::open(get_wal_path(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => files.push(result?),
    }
    let (mut metadata_payloads, mut corrected_count) = (Vec::new(), 0);
    let mut record_frames = BTreeMap::<RequestId, Vec<FoundFrame>>::new();
    for (file_index, file) in files.iter().enumerate() {
        scan_frames(file, record_progress, |frame @ Frame { kind, key, payload }, offset| {
            corrected_count += usize::from(offset.is_none());
            let payload = match offset {
                _ if kind == FrameKind::Metadata => return metadata_payloads.push(payload.to_vec()),
                Some(offset) => Payload::InFile { file_index, offset, byte_count: payload.len() },
                None => Payload::InMemory(payload.to_vec()),
            };
            record_frames.entry(frame.get_id()).or_default().push(FoundFrame { kind, key: key.to_vec(), payload });
        })?;
    }
    if corrected_count > 0 {
        tracing::warn!(corrected_count, "corrected flipped bits in a quarantined request store");
    }
    let has_frames = !metadata_payloads.is_empty() || !record_frames.is_empty();
    metadata_payloads.iter().try_for_each(|payload| salvage.add_metadata(decode_metadata(payload)?))?;
    for (id, mut frames) in record_frames {
        frames.sort_by(|left, right| left.key.cmp(&right.key));
        // The log repeats the parts of a page that was written again.
        frames.dedup_by(|left, right| left.key == right.key && left.key.len() > size_of::<RequestId>());
        let (mut rows, mut content, mut assembler) =
            (Vec::new(), SalvagedContent::default(), ValueAssembler::default());
        for FoundFrame { kind, key, payload } in frames {
            let payload = match payload {
                Payload::InMemory(bytes) => bytes,
                Payload::InFile { file_index, offset, byte_count } => {
                    let mut bytes = vec![0; byte_count];
                    files[file_index].read_exact_at(&mut bytes, offset).map(|()| bytes)?
                }
            };
            let frame = Frame { kind, key: &key, payload: &payload };
            match assembler.add_part(frame) {
                Some((BODY_INDEX, value)) => content.body = Some(decode_body(id, value)?),
                Some((first_index, value)) => content.add_tokens(first_index, decode_tokens(id, value)?),
                None if matches!(kind, FrameKind::Row | FrameKind::Tombstone) => rows.push(decode_row(frame)?),
                None => {}
            }
        }
        salvage.add_record(id, rows, content)?;
    }
    Ok(has_frames)
}

/// Returns `false` if the file at `path` may hold intact records that could not be read.
pub fn salvage_records(
    path: &Path,
    store: &mut Store<SqliteDatabase>,
    record_progress: &dyn Fn(),
) -> StoreResult<bool> {
    let mut salvage = Salvage { store, clock_ms: 0, record_count: 0, lost_record_count: 0 };
    let is_complete =
        import_frames(path, &mut salvage, record_progress)? || legacy::import_records(path, &mut salvage)?;
    salvage.store.commit_commands()?;
    let Salvage { record_count, lost_record_count, .. } = salvage;
    tracing::info!(file = %path.display(), record_count, lost_record_count, "copied records into the request store");
    Ok(is_complete)
}
