//! Applies the input as byte edits to the header of a valid model. The result is refused, or its tensors are readable.

#![no_main]

use std::sync::LazyLock;

use caldera_checkpoint::gguf::{encode_header, parse_header};
use caldera_checkpoint::{Architecture, Checkpoint, GeneratedShape, OpenOptions, generate_model};

/// The header, without its vocabulary, and the size of the file.
static MODEL: LazyLock<(Vec<u8>, u64)> = LazyLock::new(|| {
    let shape = GeneratedShape { architecture: Architecture::Glm4Moe, ..GeneratedShape::from_name("tiny").unwrap() };
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &shape, 1).unwrap();
    let bytes = std::fs::read(&file).unwrap();
    let mut header = parse_header(&bytes[..], bytes.len() as u64).unwrap();
    for name in ["tokens", "token_type", "scores"] {
        header.metadata.remove(&format!("tokenizer.ggml.{name}"));
    }
    header.metadata.insert("glm4moe.rope.scaling.type", "yarn");
    header.metadata.insert("glm4moe.rope.scaling.factor", 4f32);
    encode_header(&mut header).unwrap()
});

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, u8)>| {
    let (mut header, file_byte_count) = MODEL.clone();
    for (offset, value) in edits {
        header[usize::from(offset) % MODEL.0.len()] = value;
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    // A file that ends in zeros would be refused. Bytes of 1 are finite in every weight type.
    header.resize(file_byte_count as usize, 1);
    std::fs::write(&file, header).unwrap();
    if let Ok(checkpoint) = Checkpoint::open(&file, OpenOptions::default()) {
        for layer in &checkpoint.get_tensors().layers {
            layer.output.select_rows(0..1).read_values().unwrap();
            if let Some(expert) = layer.experts.last() {
                expert.down.select_rows(0..1).read_values().unwrap();
            }
        }
    }
});
