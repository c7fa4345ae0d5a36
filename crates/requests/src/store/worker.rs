//! The thread that owns the SQLite connection: group commit, and recovery from a full disk or a corrupt file.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use super::files::StoreFiles;
use super::sqlite::SqliteDatabase;
use super::{
    BUCKET_COUNT, Database, ImageCommand, Store, StoreCommand, StoreError, StoreReply, StoreResult, read_record,
};

/// Says where the reply of a store command goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplyAddress {
    /// Counts the epochs of this process, so that a late reply cannot reach the next epoch.
    pub epoch_index: u64,
    pub ticket: u64,
}

#[derive(Clone)]
pub(crate) struct StoreJob {
    pub command: StoreCommand,
    pub address: Option<ReplyAddress>,
}

#[derive(Default)]
pub(crate) struct StoreCounters {
    pub progress_count: Arc<AtomicU64>,
    pub is_busy: AtomicBool,
}

pub(crate) struct StoreWorker {
    files: StoreFiles,
    counters: Arc<StoreCounters>,
    /// `None` after an error, until the files can be opened again.
    store: Option<Store<SqliteDatabase>>,
    clock_advanced_at: Instant,
    /// The bytes of the image that were written without an error or a gap.
    image_byte_count: u64,
}

impl StoreWorker {
    pub fn open(files: StoreFiles, counters: Arc<StoreCounters>) -> StoreResult<Self> {
        let mut worker = Self { files, counters, store: None, clock_advanced_at: Instant::now(), image_byte_count: 0 };
        match worker.execute_batch(&[]) {
            Ok(_) => {}
            Err(StoreError::Corrupt(_)) => drop(worker.execute_batch(&[])?),
            Err(error) => return Err(error),
        }
        Ok(worker)
    }

    pub fn get_epoch_counter(&self) -> u64 {
        self.store.as_ref().map_or(0, Store::get_epoch_counter)
    }

    /// Commits all queued jobs together, until it receives `None`.
    pub fn run_jobs(
        mut self,
        jobs: &mpsc::Receiver<Option<StoreJob>>,
        mut on_batch: impl FnMut(StoreResult<Vec<(ReplyAddress, StoreReply)>>),
    ) {
        while let Ok(first_job) = jobs.recv() {
            self.counters.is_busy.store(true, Ordering::Relaxed);
            let queued: Vec<_> = std::iter::once(first_job).chain(jobs.try_iter()).collect();
            let is_last_batch = queued.iter().any(Option::is_none);
            let (commands, addresses): (Vec<_>, Vec<_>) =
                queued.into_iter().flatten().map(|job| (job.command, job.address)).unzip();
            let replies = self.execute_batch(&commands);
            self.record_progress();
            self.counters.is_busy.store(false, Ordering::Relaxed);
            on_batch(replies.map(|replies| {
                addresses.into_iter().zip(replies).filter_map(|(address, reply)| Some((address?, reply))).collect()
            }));
            if is_last_batch {
                break;
            }
        }
    }

    /// After `Corrupt`, the next batch runs on a new store that lacks records, so the epoch must end.
    pub fn execute_batch(&mut self, commands: &[StoreCommand]) -> StoreResult<Vec<StoreReply>> {
        match self.attempt_batch(commands) {
            Err(StoreError::DiskFull) if self.files.release_reserve() => {
                tracing::warn!("the disk is full; released the reserve of the request store");
                self.execute_batch(commands)
            }
            Err(error @ StoreError::Corrupt(_)) => {
                tracing::error!(%error, "setting the request store aside; this node catches up from the others");
                self.files.set_database_aside()?;
                Err(error)
            }
            result => result,
        }
    }

    /// An error closes the connection, which rolls the transaction back.
    fn attempt_batch(&mut self, commands: &[StoreCommand]) -> StoreResult<Vec<StoreReply>> {
        let mut store = self.store.take().map_or_else(|| self.open_store(), Ok)?;
        let elapsed_ms = self.clock_advanced_at.elapsed().as_millis() as u64;
        self.clock_advanced_at += Duration::from_millis(elapsed_ms);
        store.advance_clock(elapsed_ms);
        let mut replies = Vec::new();
        for command in commands {
            let mut reply = StoreReply::Done;
            match command {
                StoreCommand::Image(ImageCommand::Read { offset }) => {
                    store.commit_commands()?;
                    reply = StoreReply::ImagePart(store.database.read_image(*offset)?.into());
                }
                StoreCommand::Image(ImageCommand::Write { offset, bytes }) => self.write_image(*offset, bytes)?,
                StoreCommand::Image(ImageCommand::Install) => store = self.install_image(store)?,
                _ => reply = store.execute_command(command)?,
            }
            replies.push(reply);
        }
        store.commit_commands()?;
        self.store = Some(store);
        Ok(replies)
    }

    fn record_progress(&self) {
        self.counters.progress_count.fetch_add(1, Ordering::Relaxed);
    }

    /// An image also has the source's free pages, so it may not fit on a disk that can hold the records.
    fn write_image(&mut self, offset: u64, bytes: &[u8]) -> StoreResult<()> {
        if offset != 0 && offset != self.image_byte_count {
            return Ok(());
        }
        self.image_byte_count = offset + bytes.len() as u64;
        if let Err(error) = self.files.write_image(offset, bytes, &|| self.record_progress()) {
            tracing::warn!(%error, "cannot write the image of another node's request store; copying its records");
            self.image_byte_count = 0;
            self.files.remove_image(&|| self.record_progress())?;
        }
        Ok(())
    }

    /// Returns the store to continue with.
    fn install_image(&mut self, mut store: Store<SqliteDatabase>) -> StoreResult<Store<SqliteDatabase>> {
        if std::mem::take(&mut self.image_byte_count) == 0 || !store.is_empty() {
            return Ok(store);
        }
        if let Err(error) = self.verify_image() {
            tracing::warn!(%error, "cannot use the image of another node's request store; copying its records");
            self.files.remove_image(&|| self.record_progress())?;
            return Ok(store);
        }
        store.commit_commands()?;
        store.database.truncate_wal()?;
        drop(store);
        self.files.install_image()?;
        self.open_store()
    }

    /// Syncs the image meanwhile. Without the check, replacing disks one by one would spread one disk's damage to all.
    fn verify_image(&self) -> StoreResult<()> {
        let path = self.files.get_image_path();
        let file = File::open(&path)?;
        std::thread::scope(|scope| {
            let sync = scope.spawn(|| file.sync_all());
            self.open_database(&path)?.verify_contents()?;
            Ok(sync.join().expect("a sync does not panic")?)
        })
    }

    fn open_database(&self, path: &Path) -> StoreResult<SqliteDatabase> {
        SqliteDatabase::open(path, self.files.clone(), Arc::clone(&self.counters.progress_count))
    }

    fn open_store(&self) -> StoreResult<Store<SqliteDatabase>> {
        let mut store = Store::open(self.open_database(&self.files.create_database_file()?)?)?;
        for path in self.files.list_corrupt_databases()? {
            if let Ok(source) = self.open_database(&path) {
                salvage_records(source, &mut store)?;
            }
        }
        Ok(store)
    }
}

/// Copies every record whose checksums hold, since a corrupt store may be the only surviving one.
fn salvage_records(mut source: SqliteDatabase, store: &mut Store<SqliteDatabase>) -> StoreResult<()> {
    let metadata = source.read_metadata().unwrap_or_default();
    store.execute_command(&StoreCommand::BeginEpoch { counter: metadata.epoch_counter })?;
    for bucket in 0..BUCKET_COUNT {
        for row in source.list_bucket(bucket).unwrap_or_default() {
            if let Ok(record) = read_record(&mut source, row, true, metadata.clock_ms) {
                store.apply_update(&record)?;
            }
        }
        if (bucket + 1) % 32 == 0 {
            store.commit_commands()?;
        }
    }
    Ok(())
}
