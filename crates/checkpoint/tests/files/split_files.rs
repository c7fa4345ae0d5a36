use std::fs;
use std::path::{Path, PathBuf};

use caldera_checkpoint::{GeneratedShape, WeightType, WeightTypeMix};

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
