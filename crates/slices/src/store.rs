//! The slices in one directory.
//!
//! A file has a flag, a header that lists its runs, and then their records. The flag is set once all records are synced.
//! Opening a file without it verifies each record, so a transfer resumes without a log. Every read is verified too.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use xxhash_rust::xxh3::xxh3_64;

use crate::grid::{Run, SliceGrid, SliceSet, create_set, list_runs};
use crate::lock_mutex;
use crate::protocol::{encode_message, read_message};

const FILE_BYTE_COUNT: u64 = 32 << 20;
const RUN_BYTE_COUNT: u64 = 1 << 20;
const FILE_EXTENSION: &str = "slices";
pub const COMPLETE_FLAG: u8 = 0xc5;
/// Twice what the request store needs to accept requests.
const RESERVED_BYTE_COUNT: u64 = 512 << 20;

pub struct SliceFile {
    path: PathBuf,
    header: Vec<u8>,
    slices: SliceSet,
}

/// Consecutive records of a file.
#[derive(Clone)]
struct Extent {
    slices: Range<u32>,
    file: Arc<SliceFile>,
    offset: u64,
}

#[derive(Default)]
struct Index {
    /// By their first slice. They are disjoint.
    extents: BTreeMap<u32, Extent>,
    files: Vec<Arc<SliceFile>>,
    allocated: SliceSet,
    /// Written, and not known to be damaged.
    present: SliceSet,
    /// The files of other models, and those that cannot be opened.
    unused_paths: Vec<PathBuf>,
}

pub struct SliceStore {
    directory: PathBuf,
    grid: Arc<SliceGrid>,
    index: Mutex<Index>,
}

impl SliceStore {
    /// Deletes the files whose header is damaged.
    pub fn open(directory: &Path, grid: Arc<SliceGrid>) -> Result<Self> {
        let store = Self { directory: directory.to_owned(), grid, index: Mutex::default() };
        let entries =
            fs::create_dir_all(directory).and_then(|()| fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>());
        let paths = entries.map_err(|error| store.describe_write_error(error))?.into_iter().map(|entry| entry.path());
        for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == FILE_EXTENSION)) {
            // A file that cannot be opened, as after a change of its owner, may be intact.
            let file = File::open(&path).inspect_err(|error| tracing::warn!("cannot open {}: {error}", path.display()));
            match file.map_or(Ok(None), |file| store.read_header(&file)) {
                Ok(Some((slices, is_complete))) => store.add_existing_file(path, slices, is_complete)?,
                Ok(None) => lock_mutex(&store.index).unused_paths.push(path),
                Err(error) => {
                    tracing::debug!("deleting {}: {error:#}", path.display());
                    fs::remove_file(&path).map_err(|error| store.describe_write_error(error))?;
                }
            }
        }
        Ok(store)
    }

    /// Returns `None` for a file of another model.
    fn read_header(&self, mut file: &File) -> Result<Option<(SliceSet, bool)>> {
        let mut flag = [0];
        file.read_exact(&mut flag)?;
        let (id, slices): (u64, SliceSet) = read_message(&mut file)?;
        if id != self.grid.id {
            return Ok(None);
        }
        ensure!(slices.max() < Some(self.grid.slice_count), "its slices are outside the grid");
        ensure!(lock_mutex(&self.index).allocated.is_disjoint(&slices), "another file has the same slices");
        let is_complete = flag == [COMPLETE_FLAG] && file.metadata()?.len() > self.grid.count_bytes(&slices);
        Ok(Some((slices, is_complete)))
    }

    fn add_existing_file(&self, path: PathBuf, slices: SliceSet, is_complete: bool) -> Result<()> {
        let file = Arc::new(SliceFile { path, ..self.describe_file(slices) });
        let mut index = lock_mutex(&self.index);
        self.insert_file(&mut index, &file);
        index.present |= &file.slices;
        drop(index);
        if !is_complete && self.read_slices(&file.slices, &mut Run::default(), |_| Ok(()))?.is_empty() {
            self.sync_file(&file)?;
        }
        Ok(())
    }

    fn describe_file(&self, slices: SliceSet) -> SliceFile {
        // Equal sets must have equal encodings, whatever operations produced them.
        let mut slices: SliceSet = slices.iter().collect();
        slices.optimize();
        let header = encode_message(&(self.grid.id, &slices));
        let mut paths =
            (xxh3_64(&header)..).map(|number| self.directory.join(format!("{number:016x}.{FILE_EXTENSION}")));
        // A damaged inode cannot be examined, but occupies its name.
        let is_free = |path: &PathBuf| !path.exists() && !lock_mutex(&self.index).unused_paths.contains(path);
        SliceFile { path: paths.find(is_free).expect("the range is unbounded"), header, slices }
    }

    fn insert_file(&self, index: &mut Index, file: &Arc<SliceFile>) {
        let mut offset = 1 + file.header.len() as u64;
        for slices in list_runs(&file.slices) {
            index.extents.insert(slices.start, Extent { slices: slices.clone(), file: Arc::clone(file), offset });
            offset += self.grid.count_run_bytes(slices);
        }
        index.allocated |= &file.slices;
        index.files.push(Arc::clone(file));
    }

    pub fn list_present_slices(&self) -> SliceSet {
        lock_mutex(&self.index).present.clone()
    }

    /// Assigns a position in a file to each of `slices`. Fails if the disk has no room for the absent ones.
    pub fn allocate_slices(&self, slices: &SliceSet) -> Result<()> {
        let byte_count = self.grid.count_bytes(&(slices - self.list_present_slices()));
        let file_system = fs::create_dir_all(&self.directory).and_then(|()| Ok(rustix::fs::statvfs(&self.directory)?));
        let file_system = file_system.map_err(|error| self.describe_write_error(error))?;
        let free_byte_count = file_system.f_bavail.saturating_mul(file_system.f_frsize);
        let new_slices = slices - &lock_mutex(&self.index).allocated;
        ensure!(
            byte_count == 0 || free_byte_count >= byte_count + RESERVED_BYTE_COUNT,
            "the disk of {} is too full for the model's slices: they need {} more and a reserve of {}, and {} are free{}",
            self.directory.display(),
            ByteSize(byte_count),
            ByteSize(RESERVED_BYTE_COUNT),
            ByteSize(free_byte_count),
            self.describe_unused_files()
        );
        let (mut file_slices, mut file_byte_count) = (SliceSet::new(), 0);
        for run in self.grid.list_short_runs(&new_slices, RUN_BYTE_COUNT) {
            file_byte_count += self.grid.count_run_bytes(run.clone());
            file_slices.insert_range(run);
            if file_byte_count >= FILE_BYTE_COUNT || file_slices.max() == new_slices.max() {
                let file = Arc::new(self.describe_file(std::mem::take(&mut file_slices)));
                self.insert_file(&mut lock_mutex(&self.index), &file);
                file_byte_count = 0;
            }
        }
        Ok(())
    }

    /// Returns the end of a message about a full disk.
    fn describe_unused_files(&self) -> String {
        let paths = lock_mutex(&self.index).unused_paths.clone();
        match paths.iter().flat_map(fs::metadata).map(|status| status.len()).sum() {
            0 => String::new(),
            byte_count => format!(
                "; the previous model's slices ({}) stay until the new model serves, so free some space, or give up the \
                 previous model: stop this node, delete {}, and start it",
                ByteSize(byte_count),
                self.directory.display()
            ),
        }
    }

    /// Deletes the files of other models, and those that could not be opened.
    pub fn delete_unused_files(&self) {
        let paths = std::mem::take(&mut lock_mutex(&self.index).unused_paths);
        for path in paths {
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!("cannot delete {}: {error}", path.display());
            }
        }
    }

    /// Returns the longest prefix of `slices` that is consecutive in a file.
    fn find_extent(&self, index: &Index, slices: Range<u32>) -> Option<Extent> {
        let extent = index.extents.range(..=slices.start).next_back().map(|(_, extent)| extent)?;
        extent.slices.contains(&slices.start).then(|| Extent {
            offset: extent.offset + self.grid.count_run_bytes(extent.slices.start..slices.start),
            slices: slices.start..slices.end.min(extent.slices.end),
            file: Arc::clone(&extent.file),
        })
    }

    /// `records` starts with those of `slices`, which must be allocated. Returns the files that now need `sync_file`.
    pub fn write_records(&self, mut slices: Range<u32>, mut records: &[u8]) -> Result<Vec<Arc<SliceFile>>> {
        let mut complete_files = Vec::new();
        while !slices.is_empty() {
            let extent = self.find_extent(&lock_mutex(&self.index), slices.clone());
            let extent = extent.with_context(|| format!("slice {} is not allocated", slices.start))?;
            let bytes;
            (bytes, records) = records.split_at(self.grid.count_run_bytes(extent.slices.clone()) as usize);
            let write_bytes = || {
                let file = File::options().write(true).create(true).truncate(false).open(&extent.file.path)?;
                file.write_all_at(&[&[0], extent.file.header.as_slice()].concat(), 0)?;
                file.write_all_at(bytes, extent.offset)
            };
            write_bytes().map_err(|error| self.describe_write_error(error))?;
            slices.start = extent.slices.end;
            let mut index = lock_mutex(&self.index);
            index.present.insert_range(extent.slices);
            complete_files.extend(extent.file.slices.is_subset(&index.present).then_some(extent.file));
        }
        Ok(complete_files)
    }

    pub fn sync_file(&self, file: &SliceFile) -> Result<()> {
        let sync_records = || {
            let handle = File::options().write(true).open(&file.path)?;
            handle.sync_data()?;
            File::open(&self.directory)?.sync_all()?;
            handle.write_all_at(&[COMPLETE_FLAG], 0)
        };
        sync_records().map_err(|error| {
            lock_mutex(&self.index).present -= &file.slices;
            self.describe_write_error(error)
        })
    }

    fn describe_write_error(&self, error: io::Error) -> anyhow::Error {
        let directory = self.directory.display();
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                anyhow!("the disk of {directory} is too full for the model's slices: {error}")
            }
            _ => anyhow!("cannot write the model's slices to {directory}: {error}"),
        }
    }

    /// Passes the intact ones of `slices` to `consume_run` in ascending order, with `run` as the buffer. Returns the
    /// damaged ones, which are absent from then on.
    pub fn read_slices(
        &self,
        slices: &SliceSet,
        run: &mut Run,
        mut consume_run: impl FnMut(&Run) -> Result<()>,
    ) -> Result<SliceSet> {
        let (mut remaining, mut all_damaged) = (slices & &lock_mutex(&self.index).present, SliceSet::new());
        loop {
            let Some(slices) = self.grid.list_short_runs(&remaining, RUN_BYTE_COUNT).next() else {
                return Ok(all_damaged);
            };
            let damaged = self.read_run(slices, run)?;
            if damaged.is_empty() {
                remaining.remove_range(run.slices.clone());
                consume_run(run)?;
            } else {
                lock_mutex(&self.index).present -= &damaged;
                remaining -= &damaged;
                all_damaged |= damaged;
            }
        }
    }

    /// Reads a prefix of `slices` into `run`, and returns the damaged slices of that prefix.
    fn read_run(&self, slices: Range<u32>, run: &mut Run) -> Result<SliceSet> {
        // With the lock, `shrink_file` cannot replace the file between the lookup and the `open`.
        let index = lock_mutex(&self.index);
        let Some(extent) = self.find_extent(&index, slices.clone()) else { return Ok(SliceSet::from([slices.start])) };
        let file = File::open(&extent.file.path);
        drop(index);
        run.slices = extent.slices.clone();
        run.records.resize(self.grid.count_run_bytes(extent.slices.clone()) as usize, 0);
        // The records before the end of a truncated file are still valid.
        let read_records = |file: File| {
            let byte_count = (file.metadata()?.len().saturating_sub(extent.offset) as usize).min(run.records.len());
            run.records[byte_count..].fill(0);
            file.read_exact_at(&mut run.records[..byte_count], extent.offset)
        };
        match file.and_then(read_records) {
            Ok(()) => Ok(self.grid.find_damaged_slices(run)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(extent.file.slices.clone()),
            Err(error) if caldera_system::is_unreadable_block(&error) => Ok(create_set(extent.slices)),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", extent.file.path.display())),
        }
    }

    /// Deletes all other slices. No write may run meanwhile.
    pub fn retain_slices(&self, slices: &SliceSet) -> Result<()> {
        let files = lock_mutex(&self.index).files.clone();
        files.iter().filter(|file| !file.slices.is_subset(slices)).try_for_each(|file| self.shrink_file(file, slices))
    }

    /// Atomically replaces `file` by one that has only its intact slices in `retained`.
    fn shrink_file(&self, file: &Arc<SliceFile>, retained: &SliceSet) -> Result<()> {
        let (mut slices, mut records) = (SliceSet::new(), Vec::new());
        self.read_slices(&(&file.slices & retained), &mut Run::default(), |run| {
            slices.insert_range(run.slices.clone());
            records.extend_from_slice(&run.records);
            Ok(())
        })?;
        let new_file = Arc::new(SliceFile { path: file.path.clone(), ..self.describe_file(slices) });
        let temporary_path = write_temporary_file(&self.directory, &[&[COMPLETE_FLAG], &new_file.header, &records]);
        let temporary_path = temporary_path.map_err(|error| self.describe_write_error(error))?;
        let mut index = lock_mutex(&self.index);
        fs::rename(temporary_path, &file.path).map_err(|error| self.describe_write_error(error))?;
        list_runs(&file.slices).for_each(|run| drop(index.extents.remove(&run.start)));
        index.files.retain(|other| !Arc::ptr_eq(other, file));
        index.allocated -= &file.slices;
        index.present -= &file.slices - &new_file.slices;
        if new_file.slices.is_empty() {
            return fs::remove_file(&file.path).map_err(|error| self.describe_write_error(error));
        }
        self.insert_file(&mut index, &new_file);
        Ok(())
    }
}

/// Writes and syncs `parts`, and returns the path. The name is fixed, so that crashes leave at most one such file.
pub fn write_temporary_file(directory: &Path, parts: &[&[u8]]) -> io::Result<PathBuf> {
    let path = directory.join("temporary");
    let mut file = File::create(&path)?;
    parts.iter().try_for_each(|part| io::Write::write_all(&mut file, part))?;
    file.sync_data().map(|()| path)
}
