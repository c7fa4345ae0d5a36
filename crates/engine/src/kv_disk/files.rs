//! The files of the disk cache: one encrypted file for each state group of a page, and the index beside their directory.
//!
//! A file's key is derived from its random secret, which is only in the index, and from the fingerprint, the page hash
//! and the state group. The page hash is a function of a saved request's tokens, so the transaction that deletes the last
//! such request makes the file unreadable, even before the secret is erased and the file is removed.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::index::{DiskIndex, Entry, FileSecret, Slot};
use crate::protocol::{PageHash, StateGroupId};

pub const PAGE_DIRECTORY_NAME: &str = "kv-pages";
pub const INDEX_NAME: &str = "kv-pages.index";

/// Files of another format, like those of another fingerprint, fail their checks and are removed.
const FORMAT_CONTEXT: &str = "caldera KV pages on disk, format 4";

const SLOT_BYTE_COUNT: usize = 128;
const CHECKSUM_BYTE_COUNT: usize = 16;
pub const TAG_BYTE_COUNT: usize = 16;

/// The usual block size of a file system.
const BLOCK_BYTE_COUNT: u64 = 4096;

pub struct DiskFiles {
    data_directory: PathBuf,
    page_directory: PathBuf,
    index_file: File,
    /// A hash of the format and the fingerprint.
    context_key: [u8; 32],
}

/// Holds one file in whole blocks, as a direct read needs.
#[derive(Default)]
pub struct ReadBuffer {
    bytes: Vec<u8>,
    page_byte_count: usize,
}

impl ReadBuffer {
    pub fn set_page_byte_count(&mut self, byte_count: usize) {
        self.page_byte_count = byte_count;
        self.bytes.resize((get_file_byte_count(byte_count) + BLOCK_BYTE_COUNT) as usize, 0);
    }

    fn get_block_offset(&self) -> usize {
        self.bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTE_COUNT as usize
    }

    fn get_blocks_mut(&mut self) -> &mut [u8] {
        let offset = self.get_block_offset();
        &mut self.bytes[offset..][..get_file_byte_count(self.page_byte_count) as usize]
    }

    pub fn get_page(&self) -> &[u8] {
        &self.bytes[self.get_block_offset()..][..self.page_byte_count]
    }
}

fn get_file_name(secret: &FileSecret) -> OsString {
    blake3::keyed_hash(secret, b"name").to_hex()[..32].into()
}

/// Returns the disk space of the file of a page part with `byte_count` bytes.
pub fn get_file_byte_count(byte_count: usize) -> u64 {
    ((byte_count + TAG_BYTE_COUNT) as u64).next_multiple_of(BLOCK_BYTE_COUNT)
}

/// Starts the writeback of the file's dirty pages, and removes the clean ones from the operating system's cache.
fn release_cached_pages(_file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Leaves out directories, such as the `lost+found` of a volume that is mounted there.
fn list_page_names(page_directory: &Path) -> io::Result<HashSet<OsString>> {
    let mut names = HashSet::new();
    for entry in fs::read_dir(page_directory)? {
        let entry = entry?;
        names.extend((!entry.file_type()?.is_dir()).then(|| entry.file_name()));
    }
    Ok(names)
}

/// Overwrites and removes the index. Without its secrets, no page can be decrypted.
pub fn erase_index(data_directory: &Path) -> io::Result<()> {
    let index_path = data_directory.join(INDEX_NAME);
    ignore_absence(File::options().write(true).open(&index_path).and_then(|file| {
        caldera_system::overwrite_blocks(&file, vec![0; file.metadata()?.len() as usize], 0)?;
        file.sync_data().and_then(|()| fs::remove_file(index_path))
    }))
}

pub fn remove_all_pages(data_directory: &Path) -> io::Result<()> {
    let page_directory = data_directory.join(PAGE_DIRECTORY_NAME);
    ignore_absence(list_page_names(&page_directory).and_then(|names| {
        names.iter().map(|name| fs::remove_file(page_directory.join(name))).fold(Ok(()), Result::and)
    }))?;
    // A mount point or a symbolic link stays.
    let _ = fs::remove_dir(page_directory);
    Ok(())
}

impl DiskFiles {
    /// Removes every file that the index does not name, and erases every slot that is not valid.
    pub fn open(data_directory: &Path, fingerprint: &[u8; 32]) -> io::Result<(Self, DiskIndex)> {
        let page_directory = data_directory.join(PAGE_DIRECTORY_NAME);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&page_directory)?;
        let mut options = File::options();
        let index_file =
            options.read(true).write(true).create(true).mode(0o600).open(data_directory.join(INDEX_NAME))?;
        let mut bytes = Vec::new();
        (&index_file).read_to_end(&mut bytes)?;
        let context_key = blake3::derive_key(FORMAT_CONTEXT, fingerprint);
        let files = Self { data_directory: data_directory.to_owned(), page_directory, index_file, context_key };

        let mut names = list_page_names(&files.page_directory)?;
        let entries = bytes.chunks(SLOT_BYTE_COUNT).map(|slot_bytes| files.decode_entry(slot_bytes)).collect();
        let mut index = DiskIndex::from_entries(entries, |secret| names.contains(&get_file_name(secret)));
        for (slot, slot_bytes) in (0..).zip(bytes.chunks(SLOT_BYTE_COUNT)) {
            if index.get_entry(slot).is_none() && slot_bytes.iter().any(|&byte| byte != 0) {
                index.dirty_slots.insert(slot);
            }
        }
        for secret in index.list_secrets() {
            names.remove(&get_file_name(secret));
        }
        names.iter().try_for_each(|name| ignore_absence(fs::remove_file(files.page_directory.join(name))))?;
        Ok((files, index))
    }

    fn decode_entry(&self, slot_bytes: &[u8]) -> Option<Entry> {
        let (encoding, checksum) = slot_bytes.split_last_chunk::<CHECKSUM_BYTE_COUNT>()?;
        let is_valid = blake3::keyed_hash(&self.context_key, encoding).as_bytes().starts_with(checksum);
        is_valid.then(|| postcard::take_from_bytes(encoding).ok().map(|(entry, _)| entry))?
    }

    /// `None` overwrites the slot with zeros.
    pub fn write_entry(&self, slot: Slot, entry: Option<Entry>) -> io::Result<()> {
        let mut bytes = [0; SLOT_BYTE_COUNT];
        if let Some(entry) = entry {
            let (encoding, checksum) = bytes.split_at_mut(SLOT_BYTE_COUNT - CHECKSUM_BYTE_COUNT);
            postcard::to_slice(&entry, encoding).expect("every entry fits in a slot");
            checksum
                .copy_from_slice(&blake3::keyed_hash(&self.context_key, encoding).as_bytes()[..CHECKSUM_BYTE_COUNT]);
        }
        self.index_file.write_all_at(&bytes, u64::from(slot) * SLOT_BYTE_COUNT as u64)
    }

    pub fn sync_index(&self) -> io::Result<()> {
        self.index_file.sync_data()
    }

    /// Each key encrypts one message, so the nonce is constant.
    fn derive_key(&self, secret: &FileSecret, hash: &PageHash, group_id: StateGroupId) -> (LessSafeKey, Nonce) {
        let key = blake3::keyed_hash(secret, &[&self.context_key[..], hash, &group_id.to_le_bytes()].concat());
        let key = UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }

    /// Encrypts `bytes` in place. Returns the file, whose writeback has started.
    pub fn write_page(
        &self,
        secret: &FileSecret,
        hash: &PageHash,
        group_id: StateGroupId,
        bytes: &mut Vec<u8>,
    ) -> io::Result<File> {
        let (key, nonce) = self.derive_key(secret, hash, group_id);
        key.seal_in_place_append_tag(nonce, Aad::empty(), bytes).map_err(|_| io::ErrorKind::InvalidInput)?;
        // The directory may have been removed to free space.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.page_directory)?;
        let path = self.page_directory.join(get_file_name(secret));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(bytes)?;
        // Otherwise the kernel writes 30 s of pages in one burst, and a sync of the request store waits behind it.
        release_cached_pages(&file).map(|()| file)
    }

    /// Fills the page of `buffer`.
    pub fn read_page(
        &self,
        secret: &FileSecret,
        hash: &PageHash,
        group_id: StateGroupId,
        buffer: &mut ReadBuffer,
    ) -> io::Result<()> {
        let mut file = File::open(self.page_directory.join(get_file_name(secret)))?;
        // The page goes into the KV cache, so a copy in the kernel's only costs time. A file system may refuse this.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        let (byte_count, blocks) = (buffer.page_byte_count + TAG_BYTE_COUNT, buffer.get_blocks_mut());
        let mut read_byte_count = 0;
        while read_byte_count < byte_count {
            match file.read(&mut blocks[read_byte_count..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => read_byte_count += count,
            }
        }
        let (key, nonce) = self.derive_key(secret, hash, group_id);
        let result = key.open_in_place(nonce, Aad::empty(), &mut blocks[..byte_count]);
        result.map(drop).map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "the file fails authentication"))
    }

    pub fn remove_page(&self, secret: &FileSecret) -> io::Result<()> {
        ignore_absence(fs::remove_file(self.page_directory.join(get_file_name(secret))))
    }

    /// Returns the free space, less twice the size of the request store, which a rebuild or an image needs.
    pub fn measure_spare_byte_count(&self) -> io::Result<i64> {
        let statistics = rustix::fs::statvfs(&self.data_directory)?;
        let metadata = fs::read_dir(&self.data_directory)?.filter_map(|entry| entry.ok()?.metadata().ok());
        let store_byte_count: u64 = metadata.filter(fs::Metadata::is_file).map(|metadata| metadata.len()).sum();
        let free_byte_count = statistics.f_bavail.saturating_mul(statistics.f_frsize).min(1 << 60);
        Ok(free_byte_count as i64 - 2 * store_byte_count as i64)
    }
}
