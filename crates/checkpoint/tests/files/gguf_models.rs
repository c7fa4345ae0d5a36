use caldera_checkpoint::{Architecture, GeneratedShape, MetadataValue, WeightType, WeightTypeMix};

use crate::fixture::{GgufFile, assert_refused, get_preset, list_matrices, open_bytes, open_path, read_matrices};

#[test]
fn unsupported_metadata_is_refused_by_name() {
    let model = GgufFile::generate(&get_preset("tiny-moe"));
    let cases: [(&str, MetadataValue, &str); 13] = [
        ("general.architecture", "gemma3".into(), "unsupported architecture \"gemma3\""),
        ("qwen3moe.rope.scaling.type", "longrope".into(), "unsupported RoPE scaling type \"longrope\""),
        ("qwen3moe.rope.scaling.factor", (-2f32).into(), "RoPE frequency"),
        ("qwen3moe.rope.dimension_count", 64u32.into(), "RoPE dimension count 64"),
        ("qwen3moe.expert_group_count", 8u32.into(), "qwen3moe.expert_group_count = 8"),
        ("qwen3moe.expert_used_count", 9u32.into(), "active expert count 9"),
        ("qwen3moe.expert_feed_forward_length", 48u32.into(), "expert FFN width 48 is not a multiple of 32"),
        ("qwen3moe.final_logit_softcapping", 30f32.into(), "qwen3moe.final_logit_softcapping"),
        ("qwen3moe.attention.sliding_window", 4096u32.into(), "sliding_window = 4096"),
        ("qwen3moe.attention.value_length", 64u32.into(), "value_length = 64"),
        ("qwen3moe.attention.head_count_kv", 3u32.into(), "not a multiple of KV head count 3"),
        ("qwen3moe.attention.head_count_kv", vec![4u32, 4].into(), "head_count_kv\" is not a non-negative integer"),
        ("qwen3moe.block_count", 3u32.into(), "\"blk.2.attn_norm.weight\" is missing"),
    ];
    for (key, value, expected) in cases {
        let mut model = model.clone();
        model.metadata.insert(key, value);
        assert_refused(model.open(), expected);
    }
}

#[test]
fn extreme_hyperparameters_never_panic() {
    let model = GgufFile::generate(&GeneratedShape { architecture: Architecture::Glm4Moe, ..get_preset("tiny") });
    for (key, _) in model.metadata.iter().filter(|(key, _)| key.starts_with("glm4moe.")) {
        for value in [0, 1, -1, 1 << 24, i64::MAX].map(MetadataValue::I64).into_iter().chain([f32::NAN.into()]) {
            let mut model = model.clone();
            model.metadata.insert(key, value);
            if let Ok(checkpoint) = model.open() {
                assert!(checkpoint.get_config().rope.frequencies.iter().all(|frequency| frequency.is_finite()));
            }
        }
    }
}

#[test]
fn unsupported_tensor_type_is_refused_from_the_header_alone() {
    let mut bytes = GgufFile::generate(&get_preset("tiny")).encode();
    let name = b"blk.1.ffn_down.weight";
    let type_offset = bytes.windows(name.len()).position(|window| window == name).unwrap() + name.len() + 4 + 2 * 8;
    bytes[type_offset] = 10;
    assert_refused(open_bytes(&bytes[..type_offset + 4]), "tensor \"blk.1.ffn_down.weight\" has unsupported type Q2_K");
}

#[test]
fn no_tensor_is_skipped() {
    let model = GgufFile::generate(&get_preset("tiny"));
    for (name, size, expected) in [
        ("blk.0.ffn_up.bias", 256, "\"blk.0.ffn_up.bias\" is not supported"),
        ("blk.0.attn_q_norm.weight", 32, "\"blk.0.attn_q_norm.weight\" is not supported"),
        ("blk.2.attn_norm.weight", 128, "\"blk.2.attn_norm.weight\" is not supported"),
        ("blk.0.attn_q.bias", 512, "\"blk.0.attn_k.bias\" is missing"),
        ("blk.0.attn_output.bias", 64, "has shape [64], expected [128]"),
        ("output_norm.weight", 128, "\"output_norm.weight\" is in both"),
    ] {
        let mut model = model.clone();
        model.add_vector(name, &vec![1.0; size]);
        assert_refused(model.open(), expected);
    }
}

#[test]
fn multi_token_prediction_layers_are_not_loaded() {
    let shape = GeneratedShape { architecture: Architecture::Glm4Moe, layer_count: 3, ..get_preset("tiny") };
    let mut model = GgufFile::generate(&shape);
    model.metadata.insert("glm4moe.nextn_predict_layers", 1u32);
    model.add_vector("blk.2.nextn.enorm.weight", &[1.0; 128]);
    assert_eq!(model.open().unwrap().get_tensors().layers.len(), 2);
}

#[test]
fn absent_output_matrix_is_the_embedding() {
    let mut model = GgufFile::generate(&get_preset("tiny"));
    model.remove_tensor("output.weight");
    let matrices = read_matrices(&model.open().unwrap());
    assert!(matrices[0] == matrices[1]);
}

#[test]
fn alignment_and_file_type_do_not_affect_mixed_tensors() {
    let weight_types = WeightTypeMix::Cycle(WeightType::ALL.to_vec());
    let mut model = GgufFile::generate(&GeneratedShape { hidden_size: 256, weight_types, ..get_preset("tiny-moe") });
    let expected = read_matrices(&model.open().unwrap());
    model.metadata.insert("general.file_type", 2u32);
    for alignment in [64u32, 4096] {
        model.metadata.insert("general.alignment", alignment);
        let checkpoint = model.open().unwrap();
        assert!(read_matrices(&checkpoint) == expected);
        let types: Vec<_> = list_matrices(&checkpoint).iter().map(|tensor| tensor.weight_type).collect();
        assert!(WeightType::ALL.iter().all(|weight_type| types.contains(weight_type)));
    }
}

#[test]
fn missing_truncated_and_foreign_files_are_named() {
    let bytes = GgufFile::generate(&get_preset("tiny")).encode();
    assert_refused(open_path("absent.gguf".as_ref()), "absent.gguf: No such file");
    assert_refused(open_bytes(&bytes[..bytes.len() - 1]), "truncated: tensor \"output.weight\"");
    assert_refused(open_bytes(&bytes[..1000]), "truncated");
    assert_refused(open_bytes(b"version https://git-lfs.github.com/spec/v1"), "a Git LFS pointer");
    assert_refused(open_bytes(b"PK\x03\x04 an archive"), "not a GGUF file");
}
