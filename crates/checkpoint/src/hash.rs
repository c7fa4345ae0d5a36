//! Parallel content hashes of model files, cached by file identity. An entry also has the checksums of the bytes that
//! were hashed, against which `DiskFile` verifies every read.

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use sha2::{Digest as _, Sha256};

use crate::disk_file::{DiskFile, FileIdentity};
use crate::error::Result;
use crate::file::{ByteSource, Digest};
use crate::file_system::get_file_system_id;
use crate::parallel::{get_core_count, run_in_parallel};

/// Part of the hash's definition: a file's digest is the BLAKE3 hash of the BLAKE3 hashes of its chunks.
const CHUNK_BYTE_COUNT: u64 = 1 << 20;
const PROGRESS_BYTE_COUNT: u64 = 8 << 30;

/// Adds the bytes that the digest covers to `hashed_byte_count` as it proceeds.
pub(crate) fn get_file_digest(
    file: &DiskFile,
    cache_directory: Option<&Path>,
    hashed_byte_count: &AtomicU64,
) -> Result<Digest> {
    let mut is_computed = false;
    let digest = get_cached_digest(file, cache_directory, "digest", || {
        is_computed = true;
        compute_file_digest(file, hashed_byte_count)
    })?;
    if !is_computed {
        hashed_byte_count.fetch_add(file.identity.byte_count, Ordering::Relaxed);
    }
    Ok(digest)
}

/// Returns the hash that publishers list. Unlike the digest, it takes one thread per file.
pub(crate) fn get_file_sha256(file: &DiskFile, cache_directory: Option<&Path>) -> Result<Digest> {
    get_cached_digest(file, cache_directory, "sha256", || {
        tracing::info!("computing the SHA-256 of {}", file.path.display());
        let (byte_count, mut hasher, mut buffer) = (file.identity.byte_count, Sha256::new(), Vec::new());
        for offset in (0..byte_count).step_by(CHUNK_BYTE_COUNT as usize) {
            file.read_range(offset, CHUNK_BYTE_COUNT.min(byte_count - offset) as usize, &mut buffer)?;
            hasher.update(&buffer);
        }
        file.verify_unchanged()?;
        Ok(hasher.finalize().into())
    })
}

fn get_cached_digest(
    file: &DiskFile,
    cache_directory: Option<&Path>,
    extension: &str,
    compute_digest: impl FnOnce() -> Result<Digest>,
) -> Result<Digest> {
    // An entry is only an optimization, so a file system that cannot be identified gets none.
    let find_file_system = |directory| Some((directory, get_file_system_id(&file.file).ok()??));
    let Some((cache_directory, file_system_id)) = cache_directory.and_then(find_file_system) else {
        return compute_digest();
    };
    let absolute_path = file.path.canonicalize().unwrap_or_else(|_| file.path.clone());
    let path_hash = blake3::hash(absolute_path.as_os_str().as_encoded_bytes()).to_hex();
    let entry_path = cache_directory.join(format!("{}.{extension}", &path_hash[..32]));
    if let Ok(entry) = fs::read(&entry_path)
        && let Some((content, tag)) = entry.split_last_chunk()
        && *tag == compute_entry_tag(content, file_system_id, &file.identity)
        && let Some((digest, checksums)) = content.split_first_chunk()
    {
        file.verify_checksums(0, checksums.as_chunks().0.iter().copied().map(u64::from_le_bytes))?;
        return Ok(*digest);
    }
    wait_for_timestamp_tick(&file.identity);
    let digest = compute_digest()?;
    if let Err(error) = write_entry(cache_directory, &entry_path, &encode_entry(&digest, file_system_id, file)) {
        tracing::warn!("cannot cache the model hash in {}: {error}", cache_directory.display());
    }
    Ok(digest)
}

fn compute_file_digest(file: &DiskFile, hashed_byte_count: &AtomicU64) -> Result<Digest> {
    let byte_count = file.identity.byte_count;
    let mut digests = vec![[0; 32]; byte_count.div_ceil(CHUNK_BYTE_COUNT) as usize];
    let thread_count = get_core_count().min(digests.len());
    run_in_parallel(thread_count, digests.iter_mut().zip(0..), |buffer, (digest, chunk_index): (_, u64)| {
        let offset = chunk_index * CHUNK_BYTE_COUNT;
        if offset > 0 && offset.is_multiple_of(PROGRESS_BYTE_COUNT) {
            tracing::info!("hashing {}: {}%", file.path.display(), offset * 100 / byte_count);
        }
        let chunk_byte_count = CHUNK_BYTE_COUNT.min(byte_count - offset);
        file.read_range(offset, chunk_byte_count as usize, buffer).map(|()| {
            *digest = blake3::hash(buffer).into();
            hashed_byte_count.fetch_add(chunk_byte_count, Ordering::Relaxed);
        })
    })?;
    file.verify_unchanged()?;
    Ok(blake3::hash(digests.as_flattened()).into())
}

/// An entry is the digest, the checksum of each block, and a tag. Every block of `file` must have been read.
fn encode_entry(digest: &Digest, file_system_id: u64, file: &DiskFile) -> Vec<u8> {
    let mut entry = digest.to_vec();
    entry.extend(file.checksums.list_checksums().flat_map(u64::to_le_bytes));
    entry.extend(compute_entry_tag(&entry, file_system_id, &file.identity));
    entry
}

/// The tag binds an entry to the file system and the identity, so stale and corrupt entries both mismatch.
fn compute_entry_tag(content: &[u8], file_system_id: u64, identity: &FileIdentity) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key("caldera file digest entry v2");
    hasher.update(content).update(format!("{file_system_id} {identity:?}").as_bytes()).finalize().into()
}

fn write_entry(cache_directory: &Path, entry_path: &Path, entry: &[u8]) -> io::Result<()> {
    fs::create_dir_all(cache_directory)?;
    let mut file = tempfile::NamedTempFile::new_in(cache_directory)?;
    file.write_all(entry)?;
    file.persist(entry_path)?;
    Ok(())
}

/// A write in the same timestamp tick as the previous one keeps the identity, so hashing starts after that tick.
fn wait_for_timestamp_tick(identity: &FileIdentity) {
    let (seconds, nanoseconds) = identity.ctime;
    let tick = if nanoseconds == 0 { Duration::from_secs(2) } else { Duration::from_millis(20) };
    let ctime = UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32);
    let age = SystemTime::now().duration_since(ctime).unwrap_or_default();
    std::thread::sleep(tick.saturating_sub(age));
}
