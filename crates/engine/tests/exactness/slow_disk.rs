//! A KV disk whose reads wait until the test releases them.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::group::list_page_files;

/// A page file that a named pipe has replaced.
struct BlockedFile {
    path: PathBuf,
    content: Vec<u8>,
    /// While it is open, a read of the pipe waits for data.
    writer: File,
}

/// Dropping it completes the reads that wait, and restores the files.
pub struct SlowDisk(Vec<BlockedFile>);

impl SlowDisk {
    /// No load may be in progress.
    pub fn block_reads(data_directory: &Path) -> Self {
        let (paths, pipe_directory) = (list_page_files(data_directory), tempfile::tempdir_in(data_directory).unwrap());
        let pipe_paths = Vec::from_iter((0..paths.len()).map(|index| pipe_directory.path().join(index.to_string())));
        assert!(paths.is_empty() || Command::new("mkfifo").args(&pipe_paths).status().unwrap().success());
        let block_file = |(path, pipe_path): (PathBuf, PathBuf)| {
            // The rank may have removed the file.
            let content = fs::read(&path).ok()?;
            // Opening a pipe only for writing waits for a reader.
            let _reader = File::options().read(true).write(true).open(&pipe_path).unwrap();
            let writer = File::options().write(true).open(&pipe_path).unwrap();
            fs::rename(pipe_path, &path).unwrap();
            Some(BlockedFile { path, content, writer })
        };
        Self(paths.into_iter().zip(pipe_paths).filter_map(block_file).collect())
    }
}

impl Drop for SlowDisk {
    fn drop(&mut self) {
        // All files are restored first, so that no reader opens a pipe whose writer is closed.
        for BlockedFile { path, content, .. } in &self.0 {
            let new_path = path.with_extension("restored");
            fs::write(&new_path, content).and_then(|()| fs::rename(new_path, path)).unwrap();
        }
        for BlockedFile { content, mut writer, .. } in self.0.drain(..) {
            // It fails for a pipe without a reader.
            drop(writer.write_all(&content));
        }
    }
}
