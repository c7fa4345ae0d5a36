//! The packed-shard cache: a copy of an arena on disk. A rank has one for its own weights, and one for its standby copies.
//!
//! The file holds the arena, then one keyed checksum for each chunk, then the key. A missing, partial, stale or corrupt
//! file is a cache miss, so the file needs no atomic replacement.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use caldera_checkpoint::{Checkpoint, CheckpointError, run_in_parallel};
use caldera_kernels::{Kernels, MatrixLayout, MatrixSource, WeightType, pack_matrix};

use super::arena::Arena;
use super::assemble::ArenaPlan;

/// Change the version whenever equal model files and regions give another arena for a reason other than `pack_matrix`.
const KEY_CONTEXT: &str = "caldera packed shard v5";
const FILE_NAME: &str = "weights.shard";
pub(super) const STANDBY_FILE_NAME: &str = "standby.shard";
const CHUNK_BYTE_COUNT: usize = 2 << 20;
/// Bounds the dirty pages behind which the request store's `fsync` on the same file system can queue.
const CHUNKS_PER_SYNC: usize = 4;
/// The cache is not written if it would leave less free space than this for the request store.
const MIN_FREE_BYTE_COUNT: u64 = 8 << 30;
/// A small disk keeps 1% free instead, but at least this. The store needs 256 MiB, and a repair of slices 512 MiB.
const SMALL_DISK_MIN_FREE_BYTE_COUNT: u64 = 1 << 30;

type Digest = [u8; 32];

pub(super) struct ShardCache {
    directory: PathBuf,
    file_name: &'static str,
    key: Digest,
}

impl ShardCache {
    pub fn new(directory: &Path, checkpoint: &Checkpoint, plan: &ArenaPlan) -> Result<Self, CheckpointError> {
        let mut hasher = blake3::Hasher::new_derive_key(KEY_CONTEXT);
        hasher.update(&checkpoint.get_content_hash(Some(directory))?);
        for region in &plan.regions {
            let description = (region.tensor.get_file_offset(), &region.columns, region.encoding, region.get_layout());
            hasher.update(format!("{description:?}").as_bytes());
        }
        for weight_type in WeightType::ALL {
            hasher.update(&pack_sample_matrix(weight_type));
        }
        Ok(Self { directory: directory.to_owned(), file_name: FILE_NAME, key: hasher.finalize().into() })
    }

    pub fn for_standby_copies(
        directory: &Path,
        checkpoint: &Checkpoint,
        plan: &ArenaPlan,
    ) -> Result<Self, CheckpointError> {
        Ok(Self { file_name: STANDBY_FILE_NAME, ..Self::new(directory, checkpoint, plan)? })
    }

    fn compute_checksum(&self, chunk_index: usize, chunk: &[u8]) -> Digest {
        blake3::Hasher::new_keyed(&self.key).update(chunk).update(&chunk_index.to_le_bytes()).finalize().into()
    }

    /// Returns whether `arena` was filled and verified. Otherwise its content is undefined.
    pub fn read_arena(&self, arena: &mut [u8], thread_count: usize, add_progress: &(dyn Fn(usize) + Sync)) -> bool {
        let path = self.directory.join(self.file_name);
        let Ok(file) = File::open(&path) else { return false };
        let mut trailer = vec![0; (arena.len().div_ceil(CHUNK_BYTE_COUNT) + 1) * size_of::<Digest>()];
        if file.read_exact_at(&mut trailer, arena.len() as u64).is_err() || !trailer.ends_with(&self.key) {
            return false;
        }
        let jobs = arena.chunks_mut(CHUNK_BYTE_COUNT).zip(trailer.as_chunks().0).enumerate();
        let outcome = run_in_parallel(thread_count, jobs, |(): &mut (), (chunk_index, (chunk, checksum))| {
            file.read_exact_at(chunk, (chunk_index * CHUNK_BYTE_COUNT) as u64)?;
            if self.compute_checksum(chunk_index, chunk) != *checksum {
                return Err(io::Error::other(format!("chunk {chunk_index} has a wrong checksum")));
            }
            add_progress(chunk.len());
            Ok(())
        });
        outcome.inspect_err(|error| tracing::warn!("rebuilding the weight cache {}: {error}", path.display())).is_ok()
    }

    pub fn start_writer(self, arena: Arena) -> CacheWriter {
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let thread_is_cancelled = is_cancelled.clone();
        let thread = thread::spawn(move || {
            caldera_system::lower_thread_priority();
            let result = self.write_arena(&arena, &thread_is_cancelled);
            if let Err(error) = &result {
                let path = self.directory.join(self.file_name);
                tracing::warn!("cannot write the weight cache {}: {error}", path.display());
                // Frees the space of a partial file, if there is one.
                let _ = fs::remove_file(path);
            }
            matches!(result, Ok(false)).then_some(self)
        });
        CacheWriter { thread: Some(thread), is_cancelled }
    }

    /// Returns false, and leaves the file incomplete, if the write is cancelled or `arena` is damaged.
    fn write_arena(&self, arena: &Arena, is_cancelled: &AtomicBool) -> io::Result<bool> {
        fs::create_dir_all(&self.directory)?;
        let mut file = File::create(self.directory.join(self.file_name))?;
        let mut trailer = Vec::new();
        for (chunk_index, chunk) in arena.get_bytes().chunks(CHUNK_BYTE_COUNT).enumerate() {
            if is_cancelled.load(Ordering::Relaxed) {
                return Ok(false);
            }
            // The other cache may be written at the same time.
            check_free_space(&file, arena.get_bytes().len() - chunk_index * CHUNK_BYTE_COUNT)?;
            trailer.extend(self.compute_checksum(chunk_index, chunk));
            file.write_all(chunk)?;
            if (chunk_index + 1).is_multiple_of(CHUNKS_PER_SYNC) {
                file.sync_data()?;
            }
        }
        // Damage lasts until a repair, which cancels this write, so an arena that is intact now was intact before.
        let kernels = Kernels::detect();
        for start in (0..arena.get_bytes().len()).step_by(CHUNK_BYTE_COUNT) {
            arena
                .mismatch_flag
                .record_check(arena.list_damaged_units(kernels, start..start + CHUNK_BYTE_COUNT).is_empty());
            if arena.mismatch_flag.has_mismatch() || is_cancelled.load(Ordering::Relaxed) {
                return Ok(false);
            }
        }
        trailer.extend(self.key);
        file.write_all(&trailer).map(|()| true)
    }
}

fn check_free_space(file: &File, unwritten_byte_count: usize) -> io::Result<()> {
    let file_system = rustix::fs::fstatvfs(file)?;
    let free_byte_count = file_system.f_bavail * file_system.f_frsize;
    let reserved_byte_count =
        (file_system.f_blocks * file_system.f_frsize / 100).clamp(SMALL_DISK_MIN_FREE_BYTE_COUNT, MIN_FREE_BYTE_COUNT);
    let required_byte_count = unwritten_byte_count as u64 + reserved_byte_count;
    if free_byte_count < required_byte_count {
        return Err(io::Error::other(format!("{required_byte_count} bytes must be free, but {free_byte_count} are")));
    }
    Ok(())
}

/// The result is part of the key, so a change of the packed layout invalidates the cache without a version change.
fn pack_sample_matrix(weight_type: WeightType) -> Vec<u8> {
    let layout = MatrixLayout { weight_type, output_count: 33, input_count: 288 };
    let row_byte_count = weight_type.get_row_byte_count(512);
    let mut bytes = vec![0; layout.output_count * row_byte_count];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut packed = vec![0; layout.get_byte_count()];
    pack_matrix(layout, MatrixSource { bytes: &bytes, row_byte_count, first_input: 96 }, &mut packed);
    packed
}

/// Cancels the write when dropped.
pub(super) struct CacheWriter {
    /// Returns the cache if it should be written again.
    thread: Option<JoinHandle<Option<ShardCache>>>,
    is_cancelled: Arc<AtomicBool>,
}

impl CacheWriter {
    pub fn join_thread(&mut self) -> Option<ShardCache> {
        // A panic has been printed already, and the cache is optional.
        self.thread.take()?.join().ok()?
    }

    /// Returns the cache if its write was interrupted.
    pub fn cancel_write(mut self) -> Option<ShardCache> {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.join_thread()
    }
}

impl Drop for CacheWriter {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.join_thread();
    }
}
