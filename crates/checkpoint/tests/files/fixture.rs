//! An editable in-memory GGUF file, and assertions shared by the tests.

use std::fs;
use std::path::Path;

use caldera_checkpoint::gguf::{Header, TensorEntry, encode_header, parse_header};
use caldera_checkpoint::{Checkpoint, GeneratedShape, Metadata, OpenOptions, Tensor, WeightType, generate_model};

#[derive(Clone, Default)]
pub struct GgufFile {
    pub metadata: Metadata,
    pub tensors: Vec<(TensorEntry, Vec<u8>)>,
}

pub fn get_preset(name: &str) -> GeneratedShape {
    GeneratedShape::from_name(name).unwrap()
}

impl GgufFile {
    pub fn generate(shape: &GeneratedShape) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("model.gguf");
        generate_model(&path, shape, 1).unwrap();
        let bytes = fs::read(path).unwrap();
        let Header { metadata, tensors } = parse_header(&bytes[..], bytes.len() as u64).unwrap();
        let attach_data = |entry: TensorEntry| {
            let data = bytes[entry.offset as usize..][..entry.get_byte_count().unwrap() as usize].to_vec();
            (entry, data)
        };
        Self { metadata, tensors: tensors.into_iter().map(attach_data).collect() }
    }

    pub fn add_vector(&mut self, name: &str, values: &[f32]) {
        let stored_type = WeightType::F32;
        let entry =
            TensorEntry { name: name.to_owned(), stored_type, raw_type: None, shape: vec![values.len()], offset: 0 };
        self.tensors.push((entry, values.iter().flat_map(|value| value.to_le_bytes()).collect()));
    }

    pub fn remove_tensor(&mut self, name: &str) -> (TensorEntry, Vec<u8>) {
        self.tensors.remove(self.tensors.iter().position(|(entry, _)| entry.name == name).unwrap())
    }

    pub fn encode(&self) -> Vec<u8> {
        let tensors = self.tensors.iter().map(|(entry, _)| entry.clone()).collect();
        let mut header = Header { metadata: self.metadata.clone(), tensors };
        let (mut bytes, byte_count) = encode_header(&mut header).unwrap();
        bytes.resize(byte_count as usize, 0);
        for (entry, (_, data)) in header.tensors.iter().zip(&self.tensors) {
            bytes[entry.offset as usize..][..data.len()].copy_from_slice(data);
        }
        bytes
    }

    pub fn open(&self) -> Result<Checkpoint, String> {
        open_bytes(&self.encode())
    }
}

/// The checkpoint stays readable after its temporary file is unlinked.
pub fn open_bytes(bytes: &[u8]) -> Result<Checkpoint, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    open_path(file.path())
}

pub fn open_path(path: &Path) -> Result<Checkpoint, String> {
    Checkpoint::open(path, OpenOptions::default()).map_err(|error| error.to_string())
}

#[track_caller]
pub fn assert_refused(outcome: Result<Checkpoint, String>, expected: &str) {
    let message = outcome.expect_err(expected);
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    assert!(!message.contains('\n'), "{message:?} has several lines");
}

pub fn list_matrices(checkpoint: &Checkpoint) -> Vec<&Tensor> {
    let tensors = checkpoint.get_tensors();
    let mut matrices = vec![&tensors.embedding, &tensors.output];
    for layer in &tensors.layers {
        matrices.extend(layer.list_attention_matrices());
        matrices.extend(layer.dense.iter().chain(&layer.experts).flat_map(|mlp| [&mlp.gate, &mlp.up, &mlp.down]));
    }
    matrices
}

pub fn read_matrices(checkpoint: &Checkpoint) -> Vec<Vec<f32>> {
    list_matrices(checkpoint).iter().map(|tensor| tensor.read_values().unwrap()).collect()
}

pub fn compute_rms(values: &[f32]) -> f32 {
    (values.iter().map(|value| value * value).sum::<f32>() / values.len() as f32).sqrt()
}
