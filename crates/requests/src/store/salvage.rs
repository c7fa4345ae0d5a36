//! Copies the records of a quarantined file into the store, since that file may be the only surviving copy.
//!
//! It scans the bytes of the database and of its write-ahead log for frames, so damage costs only the frames that it
//! touches. The scan also finds older and uncommitted rows. Those are harmless, since a record's copies are joined.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::cells::{INDEX_LEAF_TYPE, MIN_FREE_BLOCK_BYTE_COUNT, Page};
use super::files::{BLOCK_BYTE_COUNT, DamagedFileReader, get_wal_path};
use super::frame::{
    BODY_INDEX, Frame, FrameKind, FrameLocation, MAX_PART_BYTE_COUNT, OBJECT_BODY_INDEX, RunsKey, ValueAssembler,
    scan_frames,
};
use super::sqlite::{METADATA_BACKUP_KEY, PAGE_BYTE_COUNT, STORE_FORMAT_VERSION, SqliteDatabase, read_format_versions};
use super::stored::{
    MAX_ROW_RUN_RANGE_COUNT, decode_body, decode_earlier_runs, decode_metadata, decode_object_body, decode_row,
    decode_tokens,
};
use super::{Database, Metadata, Row, Store, StoreCommand, StoreResult, legacy, wal};
use crate::api::{RequestId, Token};
use crate::object::ObjectBody;
use crate::record::{Body, State, Summary, Update};
use crate::run_ids::add_run_ranges;

/// Bounds the size of the write-ahead log, so that the disk need not hold the new store twice.
const COMMIT_BYTE_COUNT: usize = 2 << 20;

/// Four such parts fit in a page. With larger ones, a body that grows beyond half a page in an upgrade doubles its space.
const UPGRADE_PART_BYTE_COUNT: usize = 960;

/// What a record takes in the tables and indexes besides its content, approximately.
const RECORD_OVERHEAD_BYTE_COUNT: usize = 512;

/// The bytes that precede all pages, and those that precede each page, in a database and in its write-ahead log.
const FILE_LAYOUTS: [(usize, usize); 2] = [(0, 0), (wal::HEADER_BYTE_COUNT, wal::FRAME_HEADER_BYTE_COUNT)];

#[cfg(not(test))]
pub(super) type SourceFile = File;
#[cfg(test)]
pub(super) type SourceFile = super::tests::unreadable_file::FaultyFile;

/// (index in the result of `open_files`, offset).
pub type BlockLocation = (usize, u64);

/// What a quarantined file holds and the store lacks.
#[derive(Default)]
pub struct SalvageReport {
    /// The records whose ID is readable and whose content is not, unless they were never acknowledged.
    pub lost_ids: Vec<RequestId>,
    /// The file has no record besides those that were copied and `lost_ids`.
    pub has_found_all_ids: bool,
    pub unreadable_blocks: BTreeSet<BlockLocation>,
    /// The file has text of a request that the store has as deleted.
    pub has_erased_text: bool,
    /// (index in the result of `open_files`, range) of each frame with client text. Formats 1 and 2 have no frames.
    pub part_locations: BTreeMap<RequestId, Vec<(usize, Range<u64>)>>,
}

impl SalvageReport {
    fn add_unreadable_blocks(&mut self, file_index: usize, reader: &DamagedFileReader<SourceFile>) {
        self.unreadable_blocks.extend(reader.unreadable_offsets.iter().map(|&offset| (file_index, offset)));
    }
}

#[derive(Default)]
pub struct SalvagedContent {
    pub body: Option<Arc<Body>>,
    object_body: Option<ObjectBody>,
    /// Contiguous from index 0.
    tokens: Vec<Token>,
}

impl SalvagedContent {
    /// A running request can generate its tokens again.
    fn suffices_for_row(&self, Row { summary, .. }: &Row) -> bool {
        let has_tokens = summary.state.is_running() || summary.token_count as usize <= self.tokens.len();
        !summary.state.has_content() || self.object_body.is_some() || (self.body.is_some() && has_tokens)
    }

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
    uncommitted_byte_count: usize,
    report: SalvageReport,
}

impl Salvage<'_> {
    pub fn add_metadata(&mut self, metadata: Metadata) -> StoreResult<()> {
        self.clock_ms = self.clock_ms.max(metadata.clock_ms);
        self.store.execute_command(&StoreCommand::BeginEpoch { counter: metadata.epoch_counter }).map(drop)
    }

    /// A row's end time is a lower bound of the source's clock, whose metadata may be destroyed.
    pub fn advance_clock_to_row(&mut self, row: &Row) {
        self.clock_ms = self.clock_ms.max(row.ended_at_ms.unwrap_or(0));
    }

    /// Writes the highest state of `rows` that `content` suffices for.
    pub fn add_record(&mut self, id: RequestId, mut rows: Vec<Row>, mut content: SalvagedContent) -> StoreResult<()> {
        let states = Vec::from_iter(rows.iter().map(|row| row.summary.state.clone()));
        rows.retain(|row| !states.iter().any(|state| state.replaces_import(&row.summary.state)));
        let latest_state = find_latest_row(&rows).map(|row| row.summary.state.clone());
        // A join adds a cancellation without raising the version.
        let is_cancelled = rows.iter().any(|row| row.summary.state.is_cancelled());
        rows.retain(|row| content.suffices_for_row(row));
        // The file of a torn commit may lack the preceding state, which must still take a cancellation.
        if let Some(latest_order) = latest_state.as_ref().map(get_write_order)
            && rows.iter().all(|row| get_write_order(&row.summary.state) < latest_order)
            && let Some(row) = self.store.database.read_row(id)?.filter(|row| !row.summary.state.is_erased())
            && get_write_order(&row.summary.state) <= latest_order
            && content.suffices_for_row(&row)
        {
            // Its end time is on another clock than `clock_ms`.
            rows.push(Row { ended_at_ms: None, ..row });
        }
        let joined = Summary::join_all(rows.iter().map(|row| &row.summary)).zip(find_latest_row(&rows));
        let Some(mut row) = joined.map(|(summary, latest_row)| Row { summary, ..latest_row.clone() }) else {
            if self.store.database.read_row(id)?.is_none() {
                tracing::error!(request = %id, "cannot salvage this request; another node may have a copy");
                self.report.lost_ids.push(id);
            }
            return Ok(());
        };
        let (state, mut final_limit) = (&mut row.summary.state, None);
        if let Some(lost_state) =
            latest_state.filter(|latest| !state.is_erased() && get_write_order(latest) > get_write_order(state))
        {
            tracing::warn!(request = %id, "cannot salvage the last tokens of this request; restoring an earlier state");
            // The request generates only its lost tokens again.
            if lost_state.is_cancelled() {
                (state.is_cancelling, state.release_limit) = (true, lost_state.release_limit);
                final_limit = Some(lost_state.release_limit);
            }
        }
        state.is_cancelling |= is_cancelled && !state.is_cancelled() && !state.is_erased();
        let SalvagedContent { body, object_body, tokens } = &mut content;
        tokens.truncate(row.summary.token_count as usize);
        let retention = self.store.database.files.retention;
        let age_ms = match &body {
            Some(body) => row.compute_true_age_ms(&body.request, self.clock_ms, retention),
            None => object_body.as_ref().map_or(0, |_| row.get_age_ms(self.clock_ms)),
        };
        let (body, tokens) = (body.take(), std::mem::take(tokens));
        let record = Update {
            age_ms,
            body,
            object_body: object_body.take(),
            tokens,
            ..Update::from_state(id, row.summary.state)
        };
        self.store.apply_update(&record)?;
        // A join with the same write may keep the earlier limit.
        if let Some(final_limit) = final_limit
            && let Some(previous) = self.store.database.read_row(id)?
            && previous.summary.state.is_same_write(&record.state)
        {
            let mut row = previous.clone();
            row.summary.state.release_limit = final_limit;
            self.store.save_row(Some(&previous), &row)?;
        }
        self.record_count += 1;
        self.uncommitted_byte_count +=
            RECORD_OVERHEAD_BYTE_COUNT + postcard::serialized_size(&record).unwrap_or(COMMIT_BYTE_COUNT);
        if self.uncommitted_byte_count >= COMMIT_BYTE_COUNT {
            self.uncommitted_byte_count = 0;
            self.store.commit_commands()?;
        }
        Ok(())
    }
}

enum Payload {
    /// Client content stays in its file until its record is copied, which bounds memory.
    InFile {
        file_index: usize,
        /// Of the whole frame.
        range: Range<u64>,
    },
    InMemory(Vec<u8>),
}

struct FoundFrame {
    kind: FrameKind,
    key: Vec<u8>,
    payload: Payload,
}

/// Returns the database at `path`, and then its write-ahead log if it has one.
#[cfg_attr(not(test), expect(clippy::useless_conversion))]
fn open_files(path: &Path) -> io::Result<Vec<SourceFile>> {
    let open_file = |path: &Path| File::options().read(true).write(true).open(path).map(SourceFile::from);
    let mut files = vec![open_file(path)?];
    match open_file(&get_wal_path(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => files.push(result?),
    }
    Ok(files)
}

/// Returns whether `files` are of format 3 or later. The header may be damaged, and client bytes of an earlier format
/// can spell a frame. So this examines the leaf pages of indexes, which hold the rows but never client bytes.
fn has_frames(files: &[SourceFile], report: &mut SalvageReport, record_progress: &dyn Fn()) -> io::Result<bool> {
    for (file_index, file) in files.iter().enumerate() {
        let (header_byte_count, page_offset) = FILE_LAYOUTS[file_index];
        let mut reader = DamagedFileReader::new(file, file.metadata()?.len());
        let mut read_bytes = |byte_count: usize| {
            let mut bytes = Vec::with_capacity(byte_count);
            reader.by_ref().take(byte_count as u64).read_to_end(&mut bytes).map(|_| bytes)
        };
        read_bytes(header_byte_count)?;
        while let Some(page @ [page_type, ..]) = read_bytes(page_offset + PAGE_BYTE_COUNT)?.get(page_offset..) {
            let mut has_frame = false;
            if *page_type == INDEX_LEAF_TYPE {
                scan_frames(page, record_progress, |_, _| has_frame = true)?;
            }
            if has_frame {
                return Ok(true);
            }
            record_progress();
        }
        report.add_unreadable_blocks(file_index, &reader);
    }
    Ok(false)
}

/// Returns the start of each frame in `files[file_index]` that may be a client's bytes.
fn find_embedded_frames(
    files: &[SourceFile],
    file_index: usize,
    report: &mut SalvageReport,
    record_progress: &dyn Fn(),
) -> io::Result<BTreeSet<u64>> {
    let create_reader =
        |index: usize| io::Result::Ok(DamagedFileReader::new(&files[index], files[index].metadata()?.len()));
    let (mut page_frames, mut starts) = (BTreeMap::<u64, Vec<_>>::new(), BTreeSet::new());
    let escapes_markers = |version: &u32| (4..=STORE_FORMAT_VERSION).contains(version);
    let mut header_reader = create_reader(0)?;
    if read_format_versions(&mut header_reader).is_ok_and(|versions| versions.iter().any(escapes_markers)) {
        return Ok(starts);
    }
    let (header_byte_count, page_offset) = FILE_LAYOUTS[file_index];
    report.add_unreadable_blocks(0, &header_reader);
    let mut reader = create_reader(file_index)?;
    scan_frames(&mut reader, record_progress, |frame, FrameLocation { range, payload_offset }| {
        let start =
            (range.start as usize).saturating_sub(header_byte_count + page_offset) % (page_offset + PAGE_BYTE_COUNT);
        // A corrected tombstone may have any checksum, such as a part's, so it must end exactly at a cell's end.
        let trimmed_byte_count = if payload_offset.is_none() { MIN_FREE_BLOCK_BYTE_COUNT - 1 } else { 0 };
        let end = start + (range.end - range.start) as usize - trimmed_byte_count;
        page_frames.entry(range.start - start as u64).or_default().push((frame.kind, start..end));
    })?;
    for (offset, frames) in page_frames {
        let mut page = Page([0; PAGE_BYTE_COUNT]);
        reader.offset = offset;
        io::copy(&mut reader.by_ref().take(PAGE_BYTE_COUNT as u64), &mut page.0.as_mut_slice())?;
        starts.extend(page.list_embedded_frames(&frames).into_iter().map(|start| offset + start as u64));
        record_progress();
    }
    report.add_unreadable_blocks(file_index, &reader);
    Ok(starts)
}

fn sum_id_hashes<'a>(ids: impl IntoIterator<Item = &'a RequestId>) -> u64 {
    ids.into_iter().fold(0, |sum, &id| super::hash_id(id).wrapping_add(sum))
}

fn get_write_order(state: &State) -> impl Ord + use<> {
    (state.get_run_count(), state.version)
}

fn find_latest_row(rows: &[Row]) -> Option<&Row> {
    rows.iter().max_by_key(|row| get_write_order(&row.summary.state))
}

/// Returns `SalvageReport::has_found_all_ids`.
fn import_frames(files: &[SourceFile], salvage: &mut Salvage, record_progress: &dyn Fn()) -> StoreResult<bool> {
    let (mut metadata_payloads, mut corrected_count) = (Vec::new(), 0);
    let mut record_frames = BTreeMap::<RequestId, Vec<FoundFrame>>::new();
    for (file_index, file) in files.iter().enumerate() {
        let mut reader = DamagedFileReader::new(file, file.metadata()?.len());
        let embedded_starts = find_embedded_frames(files, file_index, &mut salvage.report, record_progress)?;
        scan_frames(&mut reader, record_progress, |frame @ Frame { kind, key, payload }, location| {
            if embedded_starts.contains(&location.range.start) {
                return;
            }
            if kind == FrameKind::Row
                && let Ok(row) = decode_row(frame)
            {
                salvage.advance_clock_to_row(&row);
            }
            if kind.is_part() {
                salvage
                    .report
                    .part_locations
                    .entry(frame.get_id())
                    .or_default()
                    .push((file_index, location.range.clone()));
            }
            corrected_count += usize::from(location.payload_offset.is_none());
            let payload = match location.payload_offset {
                _ if kind == FrameKind::Metadata => {
                    return metadata_payloads.push((key == METADATA_BACKUP_KEY, payload.to_vec()));
                }
                Some(_) => Payload::InFile { file_index, range: location.range },
                None => Payload::InMemory(payload.to_vec()),
            };
            record_frames.entry(frame.get_id()).or_default().push(FoundFrame { kind, key: key.to_vec(), payload });
        })?;
        salvage.report.add_unreadable_blocks(file_index, &reader);
    }
    if corrected_count > 0 {
        tracing::warn!(corrected_count, "corrected flipped bits in a quarantined request store");
    }
    let (id_checksum, mut saved_checksums) = (sum_id_hashes(record_frames.keys()), Vec::new());
    for (is_backup, payload) in metadata_payloads {
        let metadata = decode_metadata(&payload)?;
        saved_checksums.extend((!is_backup).then_some(metadata.id_checksum));
        salvage.add_metadata(metadata)?;
    }
    let (mut unconfirmed_ids, mut rowless_ids) = (Vec::new(), Vec::new());
    let (mut new_ids, store_checksum) = (Vec::new(), salvage.store.metadata.id_checksum);
    for (id, mut frames) in record_frames {
        frames.sort_by(|left, right| left.key.cmp(&right.key));
        // The log repeats the parts of a page that was written again.
        frames.dedup_by(|left, right| left.key == right.key && left.key.len() > size_of::<RunsKey>());
        let has_text = frames.iter().any(|frame| frame.kind.is_part());
        let (mut rows, mut earlier_runs, mut content, mut assembler) =
            (Vec::new(), Vec::new(), SalvagedContent::default(), ValueAssembler::default());
        // The file of a torn commit has only the later states and tokens of a record.
        let database = &mut salvage.store.database;
        match database.read_row(id)? {
            None => new_ids.push(id),
            Some(row) if !row.summary.state.has_content() => {}
            Some(row) if row.summary.state.is_erased() => content.object_body = Some(database.read_object_body(id)?),
            Some(_) => (content.body, content.tokens) = (Some(database.read_body(id)?), database.read_tokens(id)?),
        }
        for FoundFrame { kind, key, payload } in frames {
            let payload = match payload {
                Payload::InMemory(bytes) => bytes,
                Payload::InFile { file_index, range } => {
                    let mut reader = DamagedFileReader::new(&files[file_index], range.end);
                    reader.offset = range.start;
                    let mut bytes = vec![0; (range.end - range.start) as usize];
                    reader.read_exact(&mut bytes)?;
                    // A block can fail or change after the scan has read it.
                    if !reader.unreadable_offsets.is_empty() {
                        salvage.report.add_unreadable_blocks(file_index, &reader);
                        continue;
                    }
                    let Some(frame) = Frame::parse_and_correct(&mut bytes, kind).filter(|frame| frame.key == key)
                    else {
                        salvage
                            .report
                            .unreadable_blocks
                            .insert((file_index, range.start - range.start % BLOCK_BYTE_COUNT));
                        continue;
                    };
                    frame.payload.to_vec()
                }
            };
            let frame = Frame { kind, key: &key, payload: &payload };
            match assembler.add_part(frame) {
                Some((BODY_INDEX, value)) => content.body = Some(decode_body(id, value)?),
                Some((OBJECT_BODY_INDEX, value)) => content.object_body = Some(decode_object_body(id, value)?),
                Some((first_index, value)) => content.add_tokens(first_index, decode_tokens(id, value)?),
                None if kind == FrameKind::Runs => earlier_runs.extend(decode_earlier_runs(frame)?),
                None if !kind.is_part() => rows.push(decode_row(frame)?),
                None => {}
            }
        }
        for row in rows.iter_mut().filter(|row| row.summary.state.run_ids.len() == MAX_ROW_RUN_RANGE_COUNT) {
            add_run_ranges(&mut row.summary.state.run_ids, &earlier_runs);
        }
        if rows.iter().all(|row| row.summary.state.is_provisional && row.summary.state.has_content()) {
            unconfirmed_ids.push(id);
            rowless_ids.extend(rows.is_empty().then_some(id));
        }
        salvage.add_record(id, rows, content)?;
        salvage.report.has_erased_text |=
            has_text && salvage.store.database.read_row(id)?.is_some_and(|row| row.summary.state.is_deletion());
    }
    // A power loss tears the first write of a submission, whose parts and provisional row may each be missing.
    let joined_checksum = store_checksum.wrapping_add(sum_id_hashes(&new_ids));
    let is_commit_without = |ids: &[RequestId]| {
        let new_id_sum = sum_id_hashes(ids.iter().filter(|id| new_ids.binary_search(id).is_ok()));
        let checksums = [id_checksum.wrapping_sub(sum_id_hashes(ids)), joined_checksum.wrapping_sub(new_id_sum)];
        checksums.iter().any(|checksum| saved_checksums.contains(checksum))
    };
    let are_uncommitted = is_commit_without(&unconfirmed_ids) || is_commit_without(&rowless_ids);
    salvage.report.lost_ids.retain(|id| match rowless_ids.binary_search(id) {
        Ok(_) => !are_uncommitted,
        Err(_) => unconfirmed_ids.binary_search(id).is_err(),
    });
    Ok(are_uncommitted || is_commit_without(&[]))
}

pub fn salvage_records(
    path: &Path,
    store: &mut Store<SqliteDatabase>,
    record_progress: &dyn Fn(),
) -> StoreResult<SalvageReport> {
    let mut salvage =
        Salvage { store, clock_ms: 0, record_count: 0, uncommitted_byte_count: 0, report: SalvageReport::default() };
    let files = open_files(path)?;
    let has_found_all_ids = match has_frames(&files, &mut salvage.report, record_progress)? {
        true => import_frames(&files, &mut salvage, record_progress)?,
        false => {
            salvage.store.database.part_byte_count = UPGRADE_PART_BYTE_COUNT;
            let is_complete = legacy::import_records(path, &mut salvage)?;
            salvage.store.database.part_byte_count = MAX_PART_BYTE_COUNT;
            if salvage.record_count > 0 {
                salvage.store.save_upgrade_marker()?;
            }
            is_complete
        }
    };
    salvage.store.commit_commands()?;
    let Salvage { record_count, report, .. } = salvage;
    let lost_record_count = report.lost_ids.len();
    tracing::info!(file = %path.display(), record_count, lost_record_count, "copied records into the request store");
    Ok(SalvageReport { has_found_all_ids: has_found_all_ids && report.unreadable_blocks.is_empty(), ..report })
}

pub fn is_any_block_readable(path: &Path, blocks: &[BlockLocation]) -> bool {
    let Ok(files) = open_files(path) else { return false };
    blocks.iter().any(|&(file_index, offset)| {
        files.get(file_index).is_some_and(|file| file.read_at(&mut [0; BLOCK_BYTE_COUNT as usize], offset).is_ok())
    })
}

/// Takes values of `SalvageReport::part_locations`, and syncs the files. An error in one frame does not keep the others.
pub fn erase_frames<'a>(
    path: &Path,
    locations: impl Iterator<Item = &'a (usize, Range<u64>)>,
    record_progress: &dyn Fn(),
) -> io::Result<()> {
    let files = open_files(path)?;
    let mut result = Ok(());
    for (file, range) in locations.filter_map(|(file_index, range)| Some((files.get(*file_index)?, range))) {
        result = result.and(file.write_all_at(&vec![0; (range.end - range.start) as usize], range.start));
        record_progress();
    }
    files.iter().map(|file| file.sync_data()).fold(result, Result::and)
}
