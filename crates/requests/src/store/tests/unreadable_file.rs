//! The file type with which tests salvage. Its reads fail in the ranges that a test has chosen.

use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, Weak};

use rustix::io::Errno;

static FAULTS: Mutex<Vec<Weak<ReadFault>>> = Mutex::new(Vec::new());

/// Follows its file through renames, and ends when it is dropped.
pub(crate) struct ReadFault {
    /// Prevents the reuse of the inode number.
    file: File,
    range: Range<u64>,
    /// A failing read blocks while a test holds this.
    pub read_lock: Mutex<()>,
    /// This many further reads succeed.
    pub successful_read_count: AtomicI64,
    /// If it is not 0, a failing read succeeds, and these bits of each byte in `range` are flipped.
    flip_mask: u8,
}

impl ReadFault {
    pub fn inject(path: &Path, range: Range<u64>) -> Arc<Self> {
        Self::inject_flips(path, range, 0)
    }

    pub fn inject_flips(path: &Path, range: Range<u64>, flip_mask: u8) -> Arc<Self> {
        let file = File::open(path).unwrap();
        let fault =
            Arc::new(Self { file, range, read_lock: Mutex::default(), successful_read_count: 0.into(), flip_mask });
        FAULTS.lock().unwrap().push(Arc::downgrade(&fault));
        fault
    }
}

pub(crate) struct FaultyFile(File);

impl From<File> for FaultyFile {
    fn from(file: File) -> Self {
        Self(file)
    }
}

impl Deref for FaultyFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl FileExt for FaultyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let get_id = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino())).unwrap();
        let read_offsets = offset..offset + buffer.len() as u64;
        let is_hit = |fault: &Arc<ReadFault>| {
            let has_flip = fault.flip_mask != 0 && read_offsets.contains(&fault.range.start);
            (fault.range.contains(&offset) || has_flip) && get_id(&fault.file) == get_id(self)
        };
        let fault = FAULTS.lock().unwrap().iter().filter_map(Weak::upgrade).find(is_hit);
        let Some(fault) = fault.filter(|fault| fault.successful_read_count.fetch_sub(1, Ordering::Relaxed) <= 0) else {
            return self.0.read_at(buffer, offset);
        };
        if fault.flip_mask != 0 {
            let byte_count = self.0.read_at(buffer, offset)?;
            let faulty_bytes = read_offsets.zip(buffer).filter(|(offset, _)| fault.range.contains(offset));
            faulty_bytes.for_each(|(_, byte)| *byte ^= fault.flip_mask);
            return Ok(byte_count);
        }
        drop(fault.read_lock.lock());
        Err(Errno::IO.into())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        super::write_faults::check_write(self.metadata()?.ino(), offset, bytes.len())?;
        self.0.write_at(bytes, offset)
    }
}
