use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use caldera_checkpoint::{
    Architecture, Checkpoint, GeneratedAttention, GeneratedShape, OpenOptions, WeightType, WeightTypeMix,
    generate_model,
};
use sha2::{Digest, Sha256};

use crate::fixture::{GgufFile, get_preset, open_path};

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

/// The test runs itself again in a mount namespace, in which it has a writable and a read-only file system.
#[test]
#[cfg(target_os = "linux")]
fn file_in_a_read_only_image_gets_no_cache_entry() {
    const SCRIPT: &str = "cd $MOUNT_DIRECTORY && for name in image writable; do \
        mkdir $name && mount -t tmpfs tmpfs $name && cp model.gguf $name || exit; done && \
        mount -o remount,ro image && mount -o remount,bind,ro writable && exec \"$@\"";
    let Some(directory) = std::env::var_os("MOUNT_DIRECTORY") else {
        let directory = tempfile::tempdir().unwrap();
        generate_model(directory.path().join("model.gguf"), &get_preset("tiny"), 1).unwrap();
        let mut command = std::process::Command::new("unshare");
        command.args(["--mount", "--map-root-user", "sh", "-c", SCRIPT, "sh"]).arg(std::env::current_exe().unwrap());
        command.arg("file_in_a_read_only_image_gets_no_cache_entry").env("MOUNT_DIRECTORY", directory.path());
        let output = command.output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    };
    for (name, entry_count) in [("image", 0), ("writable", 1)] {
        let cache = tempfile::tempdir().unwrap();
        compute_hash(&Path::new(&directory).join(name).join("model.gguf"), Some(cache.path()));
        assert_eq!(fs::read_dir(&cache).unwrap().count(), entry_count, "{name}");
    }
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

/// A bit flips as on a failing disk: the checkpoints have the file's attributes from before, and its mtime stays.
#[test]
fn flipped_bit_is_refused_whichever_cached_hash_covers_it() {
    let (directory, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (path, cache_directory) = (directory.path().join("model.gguf"), Some(cache.path()));
    generate_model(&path, &GeneratedShape { layer_count: 16, ..get_preset("tiny") }, 1).unwrap();
    let bytes = fs::read(&path).unwrap();
    let expected_hashes = [("model.gguf".to_owned(), format!("{:x}", Sha256::digest(&bytes)))].into();
    compute_hash(&path, cache_directory);
    open_path(&path).unwrap().verify_sha256(&expected_hashes, cache_directory).unwrap();

    let [hashed_first, verified_first, read_first] = [(); 3].map(|()| open_path(&path).unwrap());
    let offset = read_first.get_tensors().layers[8].ffn_norm.get_file_offset();
    let file = File::options().write(true).open(&path).unwrap();
    let mtime = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[bytes[offset as usize] ^ 1], offset).unwrap();
    file.set_modified(mtime).unwrap();

    let read_norm = |checkpoint: &Checkpoint| checkpoint.get_tensors().layers[8].ffn_norm.read_values().map(drop);
    let results = [
        hashed_first.get_content_hash(cache_directory).and_then(|_| read_norm(&hashed_first)),
        verified_first.verify_sha256(&expected_hashes, cache_directory).and_then(|()| read_norm(&verified_first)),
        read_norm(&read_first).and_then(|()| read_first.get_content_hash(cache_directory).map(drop)),
    ];
    for message in results.map(|result| result.unwrap_err().to_string()) {
        assert!(message.contains("model.gguf") && message.contains("is damaged"), "{message}");
    }
}

/// A change of the logits must change the hash, or saved requests and KV pages would continue with other values.
#[test]
fn only_models_with_corrected_logits_have_another_hash_than_in_release_0_5() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let create_mxfp4_shape = |hidden_size| {
        let weight_types = WeightTypeMix::Uniform(WeightType::MXFP4);
        GeneratedShape { hidden_size, vocabulary_size: 8032, weight_types, ..get_preset("tiny") }
    };
    for (shape, released_prefix, is_corrected) in [
        (
            GeneratedShape { architecture: Architecture::Deepseek2, ..get_preset("tiny-sparse") },
            "161c09cbc11c9045",
            false,
        ),
        (get_preset("tiny-sparse"), "67b750fa6cc0110d", true),
        (create_mxfp4_shape(128), "370fab2f2434610b", false),
        (create_mxfp4_shape(96), "698796a8cab4d421", true),
    ] {
        generate_model(&file, &shape, 1).unwrap();
        let hash = blake3::Hash::from_bytes(compute_hash(file.path(), None)).to_hex();
        assert_eq!(hash.starts_with(released_prefix), !is_corrected, "{hash}");
    }
}

#[test]
fn corrected_indexer_schedule_changes_the_hash_of_release_0_5() {
    // The assumed schedule has an indexer in each of the first three layers.
    for (layer_count, context_length, released_prefix, is_corrected) in [
        (5, 1u32 << 16, "56da088fabed080c", false),
        (3, 1 << 20, "d93ce9c524070ae5", false),
        (5, 1 << 20, "483bf003751e6c20", true),
    ] {
        let attention = GeneratedAttention { layer_interval: 1, ..get_preset("tiny-sparse").attention };
        let mut model = GgufFile::generate(&GeneratedShape { layer_count, attention, ..get_preset("tiny-sparse") });
        model.metadata.insert("glm-dsa.context_length", context_length);
        model.metadata.insert("glm-dsa.attention.layer_norm_rms_epsilon", 1e-6f32);
        let hash = blake3::Hash::from_bytes(model.open().unwrap().get_content_hash(None).unwrap()).to_hex();
        assert_eq!(hash.starts_with(released_prefix), !is_corrected, "{hash}");
    }
}
