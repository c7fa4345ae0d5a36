use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use caldera_checkpoint::gguf::{encode_header, parse_header};
use caldera_checkpoint::{GeneratedShape, WeightType, WeightTypeMix};
use sha2::{Digest, Sha256};

use crate::fixture::{GgufFile, assert_refused, get_preset, open_path, read_matrices};

/// Writes three parts: only metadata, the first `cut` tensors, and the remaining tensors.
fn write_parts(model: &GgufFile, cut: usize, directory: &Path) -> [PathBuf; 3] {
    let (leading, trailing) = model.tensors.split_at(cut);
    [(0u16, &[][..]), (1, leading), (2, trailing)].map(|(part_index, tensors)| {
        let metadata = if part_index == 0 { model.metadata.clone() } else { Default::default() };
        let mut part = GgufFile { metadata, tensors: tensors.to_vec() };
        part.metadata.insert("split.no", part_index);
        part.metadata.insert("split.count", 3u16);
        part.metadata.insert("split.tensors.count", model.tensors.len() as i32);
        let path = directory.join(format!("tiny-Q4_0-{:05}-of-00003.gguf", part_index + 1));
        fs::write(&path, part.encode()).unwrap();
        path
    })
}

#[test]
fn any_part_opens_the_whole_model() {
    let (model, directory) = (GgufFile::generate(&get_preset("tiny-moe")), tempfile::tempdir().unwrap());
    let expected = read_matrices(&model.open().unwrap());
    for path in write_parts(&model, 5, directory.path()) {
        assert!(read_matrices(&open_path(&path).unwrap()) == expected);
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
}

#[test]
fn faulty_part_is_named() {
    let model = GgufFile::generate(&get_preset("tiny"));
    let other_shape = GeneratedShape { weight_types: WeightTypeMix::Uniform(WeightType::Q8_0), ..get_preset("tiny") };
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [first, second, third] = write_parts(&model, 5, directory.path());
    let original = fs::read(&third).unwrap();
    let read_other_part =
        |cut| fs::read(&write_parts(&GgufFile::generate(&other_shape), cut, other_directory.path())[2]).unwrap();
    for (content, cause) in [
        (original[..original.len() - 1].to_vec(), "truncated"),
        (fs::read(second).unwrap(), "split.no is not 2"),
        (read_other_part(4), "is in both"),
        (read_other_part(6), "split.tensors.count is 21"),
    ] {
        fs::write(&third, content).unwrap();
        assert_refused(open_path(&first), "tiny-Q4_0-00003-of-00003.gguf");
        assert_refused(open_path(&first), cause);
    }
    fs::remove_file(&third).unwrap();
    assert_refused(open_path(&first), "tiny-Q4_0-00003-of-00003.gguf: No such file");
    let renamed = directory.path().join("renamed.gguf");
    fs::rename(first, &renamed).unwrap();
    assert_refused(open_path(&renamed), "not named NAME-NNNNN-of-00003.gguf");
}

/// Pads the part at `path` to `alignment` without recording it, as the `gguf` package writes later parts.
fn realign_part(path: &Path, alignment: usize) {
    let bytes = fs::read(path).unwrap();
    let header = parse_header(&bytes[..], bytes.len() as u64).unwrap();
    let mut output = encode_header(&mut header.clone()).unwrap().0;
    output.resize(output.len().next_multiple_of(alignment), 0);
    let data_offset = output.len();
    for tensor in &header.tensors {
        let name = [&tensor.name.len().to_le_bytes(), tensor.name.as_bytes()].concat();
        let name_offset = output.windows(name.len()).position(|window| window == name).unwrap();
        let field_offset = name_offset + name.len() + 4 + 8 * tensor.shape.len() + 4;
        let relative_offset = (output.len() - data_offset) as u64;
        output[field_offset..][..8].copy_from_slice(&relative_offset.to_le_bytes());
        output.extend(&bytes[tensor.offset as usize..][..tensor.get_byte_count().unwrap() as usize]);
        output.resize(output.len().next_multiple_of(alignment), 0);
    }
    fs::write(path, output).unwrap();
}

#[test]
fn later_parts_have_the_alignment_of_the_first_part_or_the_default() {
    let (mut model, directory) = (GgufFile::generate(&get_preset("tiny")), tempfile::tempdir().unwrap());
    let expected = read_matrices(&model.open().unwrap());
    model.metadata.insert("general.alignment", 4096u32);
    let paths = write_parts(&model, 5, directory.path());
    assert!(read_matrices(&open_path(&paths[0]).unwrap()) == expected);
    paths[1..].iter().for_each(|path| realign_part(path, 4096));
    for path in &paths {
        assert!(read_matrices(&open_path(path).unwrap()) == expected);
    }
}

#[test]
fn pinned_hashes_detect_a_part_of_another_model() {
    let (mut model, directory) = (GgufFile::generate(&get_preset("tiny")), tempfile::tempdir().unwrap());
    let paths = write_parts(&model, 5, directory.path());
    let hash_file = |path: &PathBuf| {
        (
            path.file_name().unwrap().to_str().unwrap().to_owned(),
            format!("{:x}", Sha256::digest(fs::read(path).unwrap())),
        )
    };
    let mut hashes: BTreeMap<_, _> = paths.iter().map(hash_file).collect();
    let verify_hashes = |hashes: &BTreeMap<_, _>| {
        let outcome = open_path(&paths[0]).unwrap().verify_sha256(hashes, Some(&directory.path().join("cache")));
        outcome.map_err(|error| error.to_string())
    };
    assert_eq!([verify_hashes(&hashes), verify_hashes(&hashes)], [Ok(()), Ok(())]);
    model.tensors.last_mut().unwrap().1[5] ^= 1;
    write_parts(&model, 5, directory.path());
    assert!(verify_hashes(&hashes).unwrap_err().contains("00003-of-00003.gguf: the SHA-256 is"));
    let (_, hash) = hashes.pop_last().unwrap();
    assert!(verify_hashes(&hashes).unwrap_err().contains("00003-of-00003.gguf\" has no expected hash"));
    hashes.insert("other.gguf".to_owned(), hash);
    assert!(verify_hashes(&hashes).unwrap_err().contains("\"other.gguf\" is not a file of the model"));
}

#[test]
fn part_of_another_quantization_changes_the_content_hash() {
    let other_shape = GeneratedShape { weight_types: WeightTypeMix::Uniform(WeightType::Q8_0), ..get_preset("tiny") };
    let directory = tempfile::tempdir().unwrap();
    let other_part = fs::read(&write_parts(&GgufFile::generate(&other_shape), 5, directory.path())[2]).unwrap();
    let paths = write_parts(&GgufFile::generate(&get_preset("tiny")), 5, directory.path());
    let compute_hash = || open_path(&paths[0]).unwrap().get_content_hash(None).unwrap();
    let original_hash = compute_hash();
    fs::write(&paths[2], other_part).unwrap();
    assert_ne!(compute_hash(), original_hash);
}

/// No check can refuse the parts of the test above without refusing a valid model.
#[test]
fn parts_of_two_quantizations_equal_those_of_one_mixed_quantization() {
    let other_shape = GeneratedShape { weight_types: WeightTypeMix::Uniform(WeightType::Q8_0), ..get_preset("tiny") };
    let [model, other_model] = [get_preset("tiny"), other_shape].map(|shape| GgufFile::generate(&shape));
    let tensors = [&model.tensors[..5], &other_model.tensors[5..]].concat();
    let mixed_model = GgufFile { metadata: model.metadata.clone(), tensors };
    mixed_model.open().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [[first, second, third], [.., other_third], mixed_parts] = [model, other_model, mixed_model]
        .map(|model| write_parts(&model, 5, directory.path()).map(|path| fs::read(path).unwrap()));
    assert!(third != other_third && [first, second, other_third] == mixed_parts);
}
