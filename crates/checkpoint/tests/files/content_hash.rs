use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, WeightType, generate_model};

use crate::fixture::{get_preset, open_path};

fn compute_hash(path: &Path, cache_directory: Option<&Path>) -> [u8; 32] {
    let checkpoint = open_path(path).unwrap();
    assert_eq!(checkpoint.get_hash_progress(), 0.0);
    let hash = checkpoint.get_content_hash(cache_directory).unwrap();
    assert_eq!(checkpoint.get_hash_progress(), 1.0);
    hash
}

#[test]
fn any_changed_byte_changes_the_hash_even_with_equal_size_and_mtime() {
    let (directory, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("model.gguf");
    generate_model(&path, &GeneratedShape { layer_count: 16, ..get_preset("tiny") }, 1).unwrap();
    let bytes = fs::read(&path).unwrap();
    let name_offset = bytes.windows(4).position(|window| window == b"tiny").unwrap();
    let mut hashes = vec![compute_hash(&path, Some(cache.path()))];
    let file = File::options().write(true).open(&path).unwrap();
    let mtime = file.metadata().unwrap().modified().unwrap();
    for offset in [name_offset, (1 << 20) - 1, 1 << 20, bytes.len() - 1] {
        file.write_all_at(&[bytes[offset] ^ 1], offset as u64).unwrap();
        file.set_modified(mtime).unwrap();
        let hash = compute_hash(&path, Some(cache.path()));
        assert_eq!(hash, compute_hash(&path, None));
        assert!(!hashes.contains(&hash), "offset {offset}");
        hashes.push(hash);
    }
    let quantized = Checkpoint::open(&path, OpenOptions { quantize: Some(WeightType::Q8_0) }).unwrap();
    assert!(!hashes.contains(&quantized.get_content_hash(None).unwrap()));
}

#[test]
fn cache_entry_is_reused_unless_corrupt() {
    let (directory, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("model.gguf");
    generate_model(&path, &get_preset("tiny"), 1).unwrap();
    let expected = compute_hash(&path, Some(cache.path()));
    let entry_path = fs::read_dir(&cache).unwrap().next().unwrap().unwrap().path();
    let (entry, inode) = (fs::read(&entry_path).unwrap(), fs::metadata(&entry_path).unwrap().ino());
    assert_eq!(compute_hash(&path, Some(cache.path())), expected);
    assert_eq!(fs::metadata(&entry_path).unwrap().ino(), inode, "a second computation would replace the entry");
    fs::write(&entry_path, [&[!entry[0]], &entry[1..]].concat()).unwrap();
    assert_eq!(compute_hash(&path, Some(cache.path())), expected);
    assert_eq!(fs::read(&entry_path).unwrap(), entry);
    assert_eq!(compute_hash(&path, Some(&path.join("not-a-directory"))), expected);
}

#[test]
fn write_after_open_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.gguf");
    generate_model(&path, &get_preset("tiny"), 1).unwrap();
    let checkpoint = open_path(&path).unwrap();
    File::options().write(true).open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(checkpoint.get_content_hash(None).unwrap_err().to_string().contains("modified after it was opened"));
}
