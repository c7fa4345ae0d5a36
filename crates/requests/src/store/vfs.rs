//! SQLite's default VFS, with a checksum of each page in memory, with one system call for adjacent writes, and with
//! truncations that can keep their disk space.
//!
//! SQLite trusts its page headers, cell sizes and free list. If a bit of those flips, its next write can overwrite intact
//! records. A store that is opened either loads the checksums from `checksum_file`, or is verified in full, which reads
//! every page that is in use. From then on, a read must return what was last read or written there. The files are those of the default VFS.
//!
//! SQLite's cache hides a file that was overwritten in place, as by `cp`. So each write and commit also reads a sentinel:
//! a page that differs in every older copy of its file.
#![allow(unsafe_code)]

mod pending_writes;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::slice::from_raw_parts;
use std::sync::LazyLock;

use caldera_system::is_unreadable_block;
use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use self::pending_writes::PendingWrites;
use super::checksum_file::BLOCK_PAGE_COUNT;
use super::progress::record_thread_progress;
use super::space::PREALLOCATED_BYTE_COUNT;
use super::sqlite::PAGE_BYTE_COUNT;
use super::wal::{FRAME_BYTE_COUNT, FRAME_HEADER_BYTE_COUNT, HEADER_BYTE_COUNT, create_header};

const MISSING_METHOD: &str = "every VFS has the methods of version 1";

/// The root page of the table `metadata`, which each commit changes.
pub const METADATA_PAGE_INDEX: usize = 1;

thread_local! {
    /// While it is set, this thread overwrites a write-ahead log instead of truncating it to 0 bytes.
    pub static KEEPS_WAL_SPACE: Cell<bool> = const { Cell::new(false) };
}

/// Of a database or a write-ahead log.
pub struct PageChecksums {
    first_page_offset: usize,
    page_stride: usize,
    /// By page index, and 0 if unknown. They take 1 MiB for each GiB of the file.
    pub checksums: Vec<u32>,
    /// The blocks of `checksum_file` with a page that was written since it was saved.
    pub changed_blocks: BTreeSet<usize>,
    /// Of a write-ahead log, as last read or written. With another header, the next process would ignore every frame.
    header: Option<[u8; HEADER_BYTE_COUNT]>,
    /// The index of the sentinel: `METADATA_PAGE_INDEX`, or the page that was last written to a write-ahead log.
    sentinel_index: Option<usize>,
    /// SQLite ignores the errors of automatic checkpoints, so every read and write fails after the first mismatch.
    is_damaged: bool,
}

pub fn compute_checksum(page: &[u8]) -> u32 {
    u32::from_le_bytes(*blake3::hash(page).as_bytes().first_chunk().expect("32 bytes hold 4")).max(1)
}

impl PageChecksums {
    /// Has no effect, and returns false, if a page that was read has another checksum.
    pub fn add_saved_checksums(&mut self, mut checksums: Vec<u32>) -> bool {
        checksums.resize(checksums.len().max(self.checksums.len()), 0);
        for (saved_checksum, &checksum) in
            checksums.iter_mut().zip(&self.checksums).filter(|&(_, &checksum)| checksum != 0)
        {
            if ![0, checksum].contains(&std::mem::replace(saved_checksum, checksum)) {
                return false;
            }
        }
        self.checksums = checksums;
        true
    }

    fn is_wal(&self) -> bool {
        self.first_page_offset > 0
    }

    fn get_sentinel_offset(&self) -> Option<usize> {
        self.sentinel_index.map(|index| self.first_page_offset + index * self.page_stride)
    }

    /// Returns the checksum of the page in which an access starts, and whether it covers exactly that page. SQLite
    /// never writes across the start or end of a page.
    fn find_page(&mut self, offset: usize, byte_count: usize) -> Option<(&mut u32, bool)> {
        let offset = offset.checked_sub(self.first_page_offset)?;
        let (index, page_offset) = (offset / self.page_stride, offset % self.page_stride);
        self.checksums.resize(self.checksums.len().max(index + 1), 0);
        let is_whole_page = (page_offset, byte_count) == (0, PAGE_BYTE_COUNT);
        (page_offset < PAGE_BYTE_COUNT).then_some((&mut self.checksums[index], is_whole_page))
    }

    fn record_header(&mut self, offset: usize, bytes: &[u8]) {
        if offset == 0 && self.is_wal() {
            self.header = bytes.try_into().ok();
        }
    }

    fn record_read(&mut self, offset: usize, bytes: &[u8]) {
        // The recovery of a write-ahead log reads whole frames.
        if self.is_wal() && bytes.len() == FRAME_BYTE_COUNT {
            return self.record_read(offset + FRAME_HEADER_BYTE_COUNT, &bytes[FRAME_HEADER_BYTE_COUNT..]);
        }
        self.record_header(offset, bytes);
        if let Some((saved_checksum, true)) = self.find_page(offset, bytes.len()) {
            let checksum = compute_checksum(bytes);
            self.is_damaged |= ![0, checksum].contains(&std::mem::replace(saved_checksum, checksum));
        }
    }

    fn record_write(&mut self, offset: usize, bytes: &[u8], has_succeeded: bool) {
        self.record_header(offset, if has_succeeded { bytes } else { &[] });
        if let Some((saved_checksum, is_whole_page)) = self.find_page(offset, bytes.len()) {
            *saved_checksum = if is_whole_page && has_succeeded { compute_checksum(bytes) } else { 0 };
            if self.is_wal() {
                self.sentinel_index = Some((offset - self.first_page_offset) / self.page_stride);
            } else {
                self.changed_blocks.insert(offset / PAGE_BYTE_COUNT / BLOCK_PAGE_COUNT);
            }
        }
    }
}

/// `sqlite3_file::pMethods` points to this from `open_file` until `close_file`.
#[repr(C)]
struct CheckedFile {
    methods: sqlite3_io_methods,
    default_methods: &'static sqlite3_io_methods,
    pages: PageChecksums,
    pending: PendingWrites,
    /// See `flush_before_read`.
    lost_write_code: c_int,
    #[cfg(test)]
    inode: u64,
}

/// # Safety
///
/// `open_file` must have replaced the methods of `file`, and the caller must be one of them. SQLite calls those one at
/// a time.
unsafe fn get_checked_file<'a>(file: *mut sqlite3_file) -> &'a mut CheckedFile {
    // SAFETY: the pointer is from `Box::into_raw`, and `methods` is the first field.
    unsafe { &mut *(*file).pMethods.cast_mut().cast() }
}

/// Calls `update` with the checksums of the database file. `connection` must use this VFS, and `update` must not use it.
pub fn update_page_checksums<T>(connection: &Connection, update: impl FnOnce(&mut PageChecksums) -> T) -> T {
    let mut file: *mut sqlite3_file = null_mut();
    // SAFETY: the opcode writes one pointer. `open_file` has replaced the methods of the open file, and none of them
    // runs, since a `Connection` is not `Sync`.
    unsafe {
        let argument = (&raw mut file).cast();
        let code =
            ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), ffi::SQLITE_FCNTL_FILE_POINTER, argument);
        assert!(code == ffi::SQLITE_OK && !(*file).pMethods.is_null(), "the database file is not open");
        update(&mut get_checked_file(file).pages)
    }
}

/// Returns from the calling method unless the code is `SQLITE_OK`.
macro_rules! return_on_error {
    ($code:expr) => {
        match $code {
            ffi::SQLITE_OK => {}
            code => return code,
        }
    };
}

/// Returns `SQLITE_CORRUPT` if the sentinel has changed since it was last read or written. A failed read is no evidence.
///
/// # Safety
///
/// As for `get_checked_file`.
unsafe fn verify_sentinel(file: *mut sqlite3_file) -> c_int {
    let mut page = [0; PAGE_BYTE_COUNT];
    // SAFETY: the file is open, and `page` has the length that is read.
    unsafe {
        let CheckedFile { default_methods, pages, .. } = get_checked_file(file);
        let Some(offset) = pages.get_sentinel_offset() else { return ffi::SQLITE_OK };
        let read_bytes = default_methods.xRead.expect(MISSING_METHOD);
        match read_bytes(file, page.as_mut_ptr().cast(), page.len() as c_int, offset as i64) {
            ffi::SQLITE_OK => pages.record_read(offset, &page),
            ffi::SQLITE_IOERR_SHORT_READ => {
                pages.is_damaged |= pages.find_page(offset, page.len()).is_some_and(|(checksum, _)| *checksum != 0);
            }
            _ => {}
        }
        if pages.is_damaged { ffi::SQLITE_CORRUPT } else { ffi::SQLITE_OK }
    }
}

/// Empties `CheckedFile::pending`, also after an error, which must abort the commit or the checkpoint.
///
/// # Safety
///
/// As for `get_checked_file`.
unsafe fn flush_writes(file: *mut sqlite3_file) -> c_int {
    // SAFETY: the file is open, and each buffer has the length that is written.
    unsafe {
        return_on_error!(get_checked_file(file).lost_write_code);
        let pending = std::mem::take(&mut get_checked_file(file).pending);
        if pending.list_writes().next().is_some() {
            return_on_error!(verify_sentinel(file));
        }
        let CheckedFile { default_methods, pages, .. } = get_checked_file(file);
        let write_bytes = default_methods.xWrite.expect(MISSING_METHOD);
        let code = (pending.merge_writes().iter())
            .map(|(offset, bytes)| write_bytes(file, bytes.as_ptr().cast(), bytes.len() as c_int, *offset as i64))
            .find(|&code| code != ffi::SQLITE_OK)
            .unwrap_or(ffi::SQLITE_OK);
        pending.list_writes().for_each(|(offset, bytes)| pages.record_write(offset, bytes, code == ffi::SQLITE_OK));
        code
    }
}

/// SQLite could commit a transaction after a failed read, so an error here fails every later access to the file.
///
/// # Safety
///
/// As for `get_checked_file`.
unsafe fn flush_before_read(file: *mut sqlite3_file) -> c_int {
    // SAFETY: the caller guarantees what both functions require.
    unsafe {
        let code = flush_writes(file);
        get_checked_file(file).lost_write_code = code;
        code
    }
}

unsafe extern "C" fn read_file(file: *mut sqlite3_file, buffer: *mut c_void, byte_count: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes an open file and a buffer of `byte_count` bytes, which a successful read has filled.
    unsafe {
        return_on_error!(flush_before_read(file));
        let CheckedFile { default_methods, pages, .. } = get_checked_file(file);
        let code = default_methods.xRead.expect(MISSING_METHOD)(file, buffer, byte_count, offset);
        if code == ffi::SQLITE_OK {
            pages.record_read(offset as usize, from_raw_parts(buffer.cast(), byte_count as usize));
        }
        // The default VFS reports only `EIO` as damage.
        pages.is_damaged |= code == ffi::SQLITE_IOERR_READ && is_unreadable_block(&std::io::Error::last_os_error());
        if pages.is_damaged { ffi::SQLITE_CORRUPT } else { code }
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    byte_count: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and a buffer of `byte_count` bytes.
    unsafe {
        let (bytes, offset) = (from_raw_parts(buffer.cast(), byte_count as usize), offset as usize);
        #[cfg(test)]
        if super::tests::write_faults::check_write(get_checked_file(file).inode, offset as u64, bytes.len()).is_err() {
            return ffi::SQLITE_IOERR_WRITE;
        }
        let CheckedFile { pages, pending, .. } = get_checked_file(file);
        if pages.is_damaged {
            return ffi::SQLITE_CORRUPT;
        }
        if !pending.can_add_write(offset, bytes.len()) {
            return_on_error!(flush_writes(file));
        }
        get_checked_file(file).pending.add_write(offset, bytes);
        ffi::SQLITE_OK
    }
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, byte_count: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and the address of the result.
    unsafe {
        return_on_error!(flush_before_read(file));
        get_checked_file(file).default_methods.xFileSize.expect(MISSING_METHOD)(file, byte_count)
    }
}

unsafe extern "C" fn control_file(file: *mut sqlite3_file, opcode: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: SQLite passes an open file, and the argument that `opcode` requires.
    unsafe {
        // With `synchronous = OFF`, a commit ends with this opcode and no `xSync`.
        if opcode == ffi::SQLITE_FCNTL_SYNC {
            return_on_error!(flush_writes(file));
        }
        // A commit to the write-ahead log has no other access to the database file.
        if opcode == ffi::SQLITE_FCNTL_COMMIT_PHASETWO {
            return_on_error!(verify_sentinel(file));
        }
        get_checked_file(file).default_methods.xFileControl.expect(MISSING_METHOD)(file, opcode, argument)
    }
}

unsafe extern "C" fn sync_file(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite passes an open file, and `header` has the length that is read.
    unsafe {
        return_on_error!(flush_writes(file));
        let CheckedFile { default_methods, pages, .. } = get_checked_file(file);
        let code = default_methods.xSync.expect(MISSING_METHOD)(file, flags);
        record_thread_progress();
        let (ffi::SQLITE_OK, Some(expected_header)) = (code, pages.header) else { return code };
        let mut header = [0; HEADER_BYTE_COUNT];
        let code =
            default_methods.xRead.expect(MISSING_METHOD)(file, header.as_mut_ptr().cast(), header.len() as c_int, 0);
        pages.is_damaged |= [ffi::SQLITE_OK, ffi::SQLITE_IOERR_SHORT_READ].contains(&code) && header != expected_header;
        if pages.is_damaged { ffi::SQLITE_CORRUPT } else { code }
    }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, new_byte_count: i64) -> c_int {
    // SAFETY: SQLite passes an open file, and each buffer outlives its call.
    unsafe {
        return_on_error!(flush_writes(file));
        let CheckedFile { default_methods, pages, .. } = get_checked_file(file);
        let (mut byte_count, is_wal) = (0, pages.is_wal());
        let code = default_methods.xFileSize.expect(MISSING_METHOD)(file, &mut byte_count);
        // Each checkpoint truncates the database to its own size, which would release the space allocated after it.
        if code != ffi::SQLITE_OK || byte_count == new_byte_count {
            return code;
        }
        pages.header.take_if(|_| new_byte_count == 0);
        if is_wal
            && pages.get_sentinel_offset().is_some_and(|offset| offset + PAGE_BYTE_COUNT > new_byte_count as usize)
        {
            pages.sentinel_index = None;
        }
        let kept_byte_count = byte_count.min(PREALLOCATED_BYTE_COUNT as i64);
        let write_bytes = |bytes: &[u8], offset: i64| {
            let length = bytes.len().min((kept_byte_count - offset) as usize) as c_int;
            default_methods.xWrite.expect(MISSING_METHOD)(file, bytes.as_ptr().cast(), length, offset) == ffi::SQLITE_OK
        };
        let sync_header = || {
            let code = default_methods.xSync.expect(MISSING_METHOD)(file, ffi::SQLITE_SYNC_FULL);
            record_thread_progress();
            code == ffi::SQLITE_OK
        };
        // The new header is synced first. Otherwise a crash could leave a valid prefix of frames with older pages.
        let is_overwritten = is_wal
            && new_byte_count == 0
            && KEEPS_WAL_SPACE.get()
            && write_bytes(&create_header(), 0)
            && sync_header()
            && (byte_count == kept_byte_count
                || default_methods.xTruncate.expect(MISSING_METHOD)(file, kept_byte_count) == ffi::SQLITE_OK)
            && (HEADER_BYTE_COUNT as i64..kept_byte_count)
                .step_by(PAGE_BYTE_COUNT)
                .all(|offset| write_bytes(&[0; PAGE_BYTE_COUNT], offset));
        if is_overwritten {
            ffi::SQLITE_OK
        } else {
            default_methods.xTruncate.expect(MISSING_METHOD)(file, new_byte_count)
        }
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite closes a file once, and calls none of its methods afterwards.
    unsafe {
        // Pending writes belong to no commit, so they are discarded.
        let default_methods = Box::from_raw(get_checked_file(file)).default_methods;
        (*file).pMethods = default_methods;
        default_methods.xClose.expect(MISSING_METHOD)(file)
    }
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has the size that the default VFS requires, whose successful `xOpen` sets static methods.
    unsafe {
        let default_vfs = ffi::sqlite3_vfs_find(null());
        let code = (*default_vfs).xOpen.expect(MISSING_METHOD)(default_vfs, name, file, flags, output_flags);
        if code != ffi::SQLITE_OK || flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) == 0 {
            return code;
        }
        let (first_page_offset, page_stride, sentinel_index) = match flags & ffi::SQLITE_OPEN_WAL {
            0 => (0, PAGE_BYTE_COUNT, Some(METADATA_PAGE_INDEX)),
            _ => (HEADER_BYTE_COUNT + FRAME_HEADER_BYTE_COUNT, FRAME_HEADER_BYTE_COUNT + PAGE_BYTE_COUNT, None),
        };
        let pages = PageChecksums {
            first_page_offset,
            page_stride,
            checksums: Vec::new(),
            changed_blocks: BTreeSet::new(),
            header: None,
            sentinel_index,
            is_damaged: false,
        };
        let default_methods = &*(*file).pMethods;
        let methods = sqlite3_io_methods {
            xRead: Some(read_file),
            xWrite: Some(write_file),
            xSync: Some(sync_file),
            xTruncate: Some(truncate_file),
            xFileSize: Some(get_file_size),
            xFileControl: Some(control_file),
            xClose: Some(close_file),
            ..*default_methods
        };
        let (pending, lost_write_code) = (PendingWrites::default(), ffi::SQLITE_OK);
        let checked_file = CheckedFile {
            methods,
            default_methods,
            pages,
            pending,
            lost_write_code,
            #[cfg(test)]
            inode: super::tests::write_faults::get_inode(CStr::from_ptr(name).to_str().unwrap()),
        };
        (*file).pMethods = Box::into_raw(Box::new(checked_file)).cast();
        // SQLite never reads the sentinel while the write-ahead log has that page. The first read cannot mismatch.
        verify_sentinel(file)
    }
}

/// The name of the VFS, which its first use registers.
pub static VFS_NAME: LazyLock<&CStr> = LazyLock::new(|| {
    let name = c"caldera";
    // SAFETY: the default VFS is static, and its methods accept a copy of it. The copy and its name are never freed.
    let code = unsafe {
        let default_vfs = *ffi::sqlite3_vfs_find(null()).as_ref().expect("SQLite has a default VFS");
        let vfs = sqlite3_vfs { zName: name.as_ptr(), xOpen: Some(open_file), ..default_vfs };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(vfs)), 0)
    };
    assert_eq!(code, ffi::SQLITE_OK, "sqlite3_vfs_register failed");
    name
});
