//! The tests in `tests/oracle` at the repository root compare the logits of these directories with Transformers.

use std::fs;
use std::path::Path;

use caldera_checkpoint::{Checkpoint, OpenOptions, ReadBuffers, TokenizerSource, WeightType};
use serde_json::{Map, Value, json};

use crate::fixture::{assert_refused, compute_rms, list_matrices, open_path, read_matrices};

pub const TENSOR_SHAPES: [(&str, &[usize]); 11] = [
    ("embed_tokens", &[100, 64]),
    ("norm", &[64]),
    ("layers.0.input_layernorm", &[64]),
    ("layers.0.post_attention_layernorm", &[64]),
    ("layers.0.self_attn.q_proj", &[64, 64]),
    ("layers.0.self_attn.k_proj", &[64, 64]),
    ("layers.0.self_attn.v_proj", &[64, 64]),
    ("layers.0.self_attn.o_proj", &[64, 64]),
    ("layers.0.mlp.gate_proj", &[96, 64]),
    ("layers.0.mlp.up_proj", &[96, 64]),
    ("layers.0.mlp.down_proj", &[64, 96]),
];

pub fn create_config() -> Value {
    json!({
        "model_type": "llama", "hidden_size": 64, "intermediate_size": 96, "num_attention_heads": 2, "head_dim": null,
        "num_hidden_layers": 1, "vocab_size": 100, "max_position_embeddings": 4096, "rms_norm_eps": 1e-5,
        "rope_scaling": null, "tie_word_embeddings": true,
    })
}

fn write_weights(path: &Path, shapes: &[(&str, &[usize])], dtype: &str) {
    let (mut header, mut data) = (Map::new(), Vec::new());
    header.insert("__metadata__".to_owned(), json!({"format": "pt"}));
    for (name, shape) in shapes {
        let start = data.len();
        data.extend(
            (0..shape.iter().product()).flat_map(|index: usize| libm::sinf((index * name.len()) as f32).to_le_bytes()),
        );
        header.insert(
            format!("model.{name}.weight"),
            json!({"dtype": dtype, "shape": shape, "data_offsets": [start, data.len()]}),
        );
    }
    let header = Value::Object(header).to_string();
    fs::write(path, [&header.len().to_le_bytes(), header.as_bytes(), &data].concat()).unwrap();
}

fn create_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("config.json"), format!("\u{feff}{:#}", create_config()).replace('\n', "\r\n"))
        .unwrap();
    write_weights(&directory.path().join("model.safetensors"), &TENSOR_SHAPES, "F32");
    directory
}

#[test]
fn shards_equal_the_single_file() {
    let directory = create_directory();
    let path = directory.path();
    let expected = read_matrices(&open_path(path).unwrap());
    fs::remove_file(path.join("model.safetensors")).unwrap();
    let index = json!({"weight_map": {"model.norm.weight": "a.safetensors", "model.layers.0.mlp.up_proj.weight": "b.safetensors"}});
    fs::write(path.join("model.safetensors.index.json"), index.to_string()).unwrap();
    write_weights(&path.join("a.safetensors"), &TENSOR_SHAPES[..5], "F32");
    assert_refused(open_path(path), "b.safetensors: No such file");
    write_weights(&path.join("b.safetensors"), &TENSOR_SHAPES[5..], "F32");
    assert!(read_matrices(&open_path(path).unwrap()) == expected);
}

#[test]
fn index_selects_between_the_copies_of_a_tensor() {
    for overlay_name in ["z.safetensors", "a.safetensors", "./tuned/a.safetensors"] {
        let directory = create_directory();
        let path = directory.path();
        let expected = read_matrices(&open_path(path).unwrap());
        let (name, _) = TENSOR_SHAPES[8];
        // The stale copy has a shape that the model would refuse.
        let mut stale_shapes = TENSOR_SHAPES.to_vec();
        stale_shapes[8].1 = &[32, 64];
        fs::remove_file(path.join("model.safetensors")).unwrap();
        fs::create_dir(path.join("tuned")).unwrap();
        write_weights(&path.join("base.safetensors"), &stale_shapes, "F32");
        write_weights(&path.join(overlay_name), &TENSOR_SHAPES[8..9], "F32");
        let weight_map = json!({"model.norm.weight": "base.safetensors", format!("model.{name}.weight"): overlay_name});
        fs::write(path.join("model.safetensors.index.json"), json!({"weight_map": weight_map}).to_string()).unwrap();
        let original = open_path(path).unwrap();
        assert!(read_matrices(&original) == expected);
        let copy = Checkpoint::open_manifest(&original.create_manifest(None).unwrap(), OpenOptions::default()).unwrap();
        assert_eq!(copy.get_content_hash(None).unwrap(), original.get_content_hash(None).unwrap());
    }
}

#[test]
fn placeholder_of_a_file_is_named() {
    let pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:0\nsize 1\n";
    for (content, expected) in [(pointer, "a Git LFS pointer"), ("<!DOCTYPE html>\n<html>", "a web page")] {
        for name in ["config.json", "model.safetensors", "model.gguf"] {
            let directory = create_directory();
            let path = directory.path().join(name);
            fs::write(&path, content).unwrap();
            assert_refused(open_path(if name == "model.gguf" { &path } else { directory.path() }), expected);
        }
        let directory = create_directory();
        fs::write(directory.path().join("tokenizer.json"), content).unwrap();
        let files = caldera_checkpoint::TextFiles::read_directory(directory.path()).unwrap();
        assert!(files.get_text("tokenizer.json").is_err_and(|error| error.to_string().contains(expected)));
    }
}

#[test]
fn manifest_opens_a_sharded_directory_with_the_same_hash_and_tokenizer_files() {
    let source = create_directory();
    fs::rename(source.path().join("model.safetensors"), source.path().join("a.safetensors")).unwrap();
    fs::write(source.path().join("model.safetensors.index.json"), r#"{"weight_map": {"x": "a.safetensors"}}"#).unwrap();
    let digest_without_template = open_path(source.path()).unwrap().create_manifest(None).unwrap().compute_digest();
    fs::write(source.path().join("chat_template.jinja"), "template").unwrap();
    let original = open_path(source.path()).unwrap();
    // The next version of the model replaces the files before a peer asks for the manifest.
    fs::write(source.path().join("chat_template.jinja"), "next template").unwrap();
    fs::write(source.path().join("generation_config.json"), "{}").unwrap();
    let manifest = original.create_manifest(None).unwrap();
    assert_ne!(manifest.compute_digest(), digest_without_template);
    drop(source);
    let copy = Checkpoint::open_manifest(&manifest, OpenOptions::default()).unwrap();
    assert_eq!((copy.get_name(), copy.get_config()), (original.get_name(), original.get_config()));
    assert_eq!(copy.get_content_hash(None).unwrap(), original.get_content_hash(None).unwrap());
    let TokenizerSource::Directory(files) = copy.get_tokenizer_source() else { panic!("expected text files") };
    assert_eq!(files.get_text("chat_template.jinja").unwrap(), Some("template"));
    assert_eq!(files.get_text("generation_config.json").unwrap(), None);
}

#[test]
fn unsupported_configuration_is_refused_by_name() {
    let directory = create_directory();
    for (key, value, expected) in [
        ("model_type", json!("olmo2"), "unsupported architecture \"olmo2\""),
        ("rope_scaling", json!({"type": "dynamic", "factor": 2}), "unsupported RoPE scaling type \"dynamic\""),
        ("rope_parameters", json!({"rope_type": "llama3", "factor": 8}), "low_freq_factor is missing"),
        ("hidden_act", json!("gelu"), "hidden_act = \"gelu\""),
        ("is_causal", json!(false), "is_causal = false"),
        ("per_layer_config", json!({"0": {"rms_norm_eps": 1}}), "per_layer_config"),
        ("transformers_weights", json!("../model.safetensors"), "outside the model directory"),
        ("transformers_weights", json!("absent.safetensors"), "absent.safetensors: No such file"),
        ("use_sliding_window", json!(true), "use_sliding_window"),
        ("quantization_config", json!({"quant_method": "awq"}), "quantization_config"),
        ("attention_bias", json!(true), "q_proj.bias\" is missing"),
        ("tie_word_embeddings", json!(false), "\"lm_head.weight\" is missing"),
        ("hidden_size", json!("64"), "hidden_size: invalid type"),
    ] {
        let mut config = create_config();
        config[key] = value;
        fs::write(directory.path().join("config.json"), config.to_string()).unwrap();
        assert_refused(open_path(directory.path()), expected);
    }
}

#[test]
fn damaged_weight_file_is_refused() {
    let directory = create_directory();
    let path = directory.path().join("model.safetensors");
    let bytes = fs::read(&path).unwrap();
    for byte_count in (0..bytes.len()).step_by(997).chain([bytes.len() - 1]) {
        fs::write(&path, &bytes[..byte_count]).unwrap();
        assert_refused(open_path(directory.path()), "model.safetensors");
    }
    for (dtype, expected) in [("F8_E5M2", "unsupported type F8_E5M2"), ("F16", "disagree with its shape")] {
        write_weights(&path, &TENSOR_SHAPES, dtype);
        assert_refused(open_path(directory.path()), expected);
    }
}

#[test]
fn quantization_at_load_has_bounded_error_and_is_independent_of_the_column_range() {
    let directory = create_directory();
    let originals = read_matrices(&open_path(directory.path()).unwrap());
    for (weight_type, tolerance) in [(WeightType::Q8_0, 0.003), (WeightType::Q4_0, 0.06)] {
        let checkpoint = Checkpoint::open(&directory, OpenOptions { quantize: Some(weight_type) }).unwrap();
        for (index, (tensor, original)) in list_matrices(&checkpoint).into_iter().zip(&originals).enumerate() {
            assert_eq!(tensor.weight_type, if index < 2 { WeightType::Q8_0 } else { weight_type });
            let errors: Vec<f32> =
                tensor.read_values().unwrap().iter().zip(original).map(|(left, right)| left - right).collect();
            assert!(compute_rms(&errors) < tolerance, "{weight_type} has RMS error {}", compute_rms(&errors));

            let read_second_blocks = |columns| {
                let size = tensor.weight_type.get_block_byte_count();
                let bytes = tensor.read_rows(columns, &mut ReadBuffers::default()).unwrap().to_vec();
                bytes.chunks(tensor.get_row_byte_count()).map(|row| row[size..2 * size].to_vec()).collect::<Vec<_>>()
            };
            assert_eq!(read_second_blocks(48..64), read_second_blocks(0..64));
        }
    }
}

/// Returns the content hash that release 0.4.0 computes for a directory whose files are smaller than one chunk.
fn compute_released_hash(directory: &Path) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("caldera model content v1");
    hasher.update(&u32::MAX.to_le_bytes());
    for name in ["config.json", "model.safetensors"] {
        hasher.update(blake3::hash(blake3::hash(&fs::read(directory.join(name)).unwrap()).as_bytes()).as_bytes());
    }
    hasher.finalize().into()
}

#[test]
fn content_hash_differs_from_that_of_0_4_0_only_if_the_logits_do() {
    let directory = create_directory();
    let yarn = json!({"type": "yarn", "factor": 4, "original_max_position_embeddings": 1024});
    for (members, is_changed) in [
        (json!({"hidden_act": "swish", "is_causal": true, "routed_scaling_factor": 2}), false),
        (json!({"rope_scaling": yarn, "rope_parameters": yarn}), false),
        (json!({"rope_scaling": yarn, "original_max_position_embeddings": 1024}), false),
        (json!({"rope_scaling": yarn, "original_max_position_embeddings": 256}), true),
        (json!({"rope_scaling": yarn, "rope_parameters": {"rope_type": "default"}}), true),
    ] {
        let mut config = create_config();
        config.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
        fs::write(directory.path().join("config.json"), config.to_string()).unwrap();
        let hash = open_path(directory.path()).unwrap().get_content_hash(None).unwrap();
        assert_eq!(hash != compute_released_hash(directory.path()), is_changed, "{members}");
    }
}

#[test]
fn zero_rows_at_the_end_of_a_file_must_be_padding() {
    let (directory, mut shapes) = (create_directory(), TENSOR_SHAPES);
    shapes.rotate_left(1);
    let path = directory.path().join("model.safetensors");
    write_weights(&path, &shapes, "F32");
    let mut bytes = fs::read(&path).unwrap();
    bytes.iter_mut().rev().take(4 * 64 * size_of::<f32>()).for_each(|byte| *byte = 0);
    fs::write(&path, bytes).unwrap();
    // The rows from 96 on are zero.
    for (word_id, is_special, stop_id, is_padding) in
        [(95, true, 1, true), (96, true, 1, false), (95, false, 1, false), (95, true, 97, false)]
    {
        let tokenizer =
            json!({"model": {"vocab": {"a": word_id}}, "added_tokens": [{"id": 97, "special": is_special}]});
        fs::write(directory.path().join("tokenizer.json"), tokenizer.to_string()).unwrap();
        fs::write(directory.path().join("generation_config.json"), json!({"eos_token_id": [stop_id]}).to_string())
            .unwrap();
        match is_padding {
            true => drop(open_path(directory.path()).unwrap()),
            false => assert_refused(open_path(directory.path()), "ends in zeros"),
        }
    }
}

#[test]
fn mimo_flash_with_fp8_scales_for_each_kv_head_is_refused() {
    let config = json!({
        "model_type": "mimo_v2_flash", "vocab_size": 256, "hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 1,
        "num_attention_heads": 8, "num_key_value_heads": 4, "head_dim": 192, "v_head_dim": 128, "max_position_embeddings": 4096,
        "n_routed_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 32, "tie_word_embeddings": true,
        "quantization_config": {"quant_method": "fp8", "weight_block_size": [128, 128]},
    });
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("config.json"), config.to_string()).unwrap();
    let open_with_scales = |scale_row_count| {
        let shapes: [&[usize]; 11] = [
            &[256, 128],
            &[128],
            &[128],
            &[128],
            &[1536, 128],
            &[768, 128],
            &[512, 128],
            &[128, 1024],
            &[128; 2],
            &[128; 2],
            &[128; 2],
        ];
        let tensors = TENSOR_SHAPES.map(|(name, _)| format!("model.{name}.weight")).into_iter().zip(shapes);
        let (mut header, mut end, scale_shape) = (Map::new(), 0, [scale_row_count, 1]);
        for (name, shape) in
            tensors.chain([("model.layers.0.self_attn.k_proj.weight_scale_inv".into(), &scale_shape[..])])
        {
            let ((dtype, size), start) =
                (if name.ends_with("k_proj.weight") { ("F8_E4M3", 1) } else { ("F32", 4) }, end);
            end += size * shape.iter().product::<usize>();
            header.insert(name, json!({"dtype": dtype, "shape": shape, "data_offsets": [start, end]}));
        }
        let header = Value::Object(header).to_string();
        fs::write(
            directory.path().join("model.safetensors"),
            [&header.len().to_le_bytes(), header.as_bytes(), &vec![0x38; end]].concat(),
        )
        .unwrap();
        open_path(directory.path())
    };
    assert!(open_with_scales(6).is_ok(), "a uniform grid is refused");
    assert_refused(open_with_scales(8), "k_proj.weight_scale_inv");
}
