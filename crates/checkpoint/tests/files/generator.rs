use std::fs;

use caldera_checkpoint::{Architecture, GeneratedShape, TokenizerSource, WeightType, WeightTypeMix, generate_model};

use crate::fixture::{GgufFile, compute_rms, get_preset};

#[test]
fn file_is_a_function_of_shape_and_seed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.gguf");
    let generate_bytes = |seed| {
        generate_model(&path, &get_preset("tiny-moe"), seed).unwrap();
        fs::read(&path).unwrap()
    };
    assert!(generate_bytes(1) == generate_bytes(1));
    assert!(generate_bytes(1) != generate_bytes(2));
}

#[test]
fn every_architecture_opens() {
    for architecture in Architecture::ALL {
        let checkpoint = GgufFile::generate(&GeneratedShape { architecture, ..get_preset("tiny") }).open().unwrap();
        assert_eq!(checkpoint.get_config().architecture, architecture);
        assert_eq!(checkpoint.get_tensors().layers[1].experts.len(), if architecture.has_experts() { 8 } else { 0 });
    }
}

#[test]
fn every_weight_type_has_unit_gain() {
    for weight_type in WeightType::ALL {
        let shape = GeneratedShape {
            hidden_size: 256,
            weight_types: WeightTypeMix::Uniform(weight_type),
            ..get_preset("tiny-moe")
        };
        let checkpoint = GgufFile::generate(&shape).open().unwrap();
        let layer = &checkpoint.get_tensors().layers[0];
        for tensor in [layer.list_attention_matrices()[2], &layer.experts[3].up] {
            let gain = compute_rms(&tensor.read_values().unwrap()) * 16.0;
            assert_eq!(tensor.weight_type, weight_type);
            assert!((0.9..1.1).contains(&gain), "{weight_type} has gain {gain}");
        }
    }
}

#[test]
fn vocabulary_has_words_after_the_reserved_tokens() {
    let checkpoint = GgufFile::generate(&get_preset("tiny")).open().unwrap();
    let TokenizerSource::Gguf(metadata) = checkpoint.get_tokenizer_source() else { panic!("expected GGUF metadata") };
    let tokens = metadata.get_strings("tokenizer.ggml.tokens").unwrap().unwrap();
    assert_eq!(tokens.len(), 2048);
    assert_eq!(
        [4, 5, 999, 1000, 1069, 1070, 1121].map(|id| tokens[id]),
        ["<|im_end|>", "<0x00>", "<unused999>", "▁", "a", "▁a", "aa"]
    );
}

#[test]
fn output_row_of_a_word_contains_the_embedding_of_its_predecessor() {
    for weight_type in [WeightType::Q4_0, WeightType::Q4K] {
        let weight_types = WeightTypeMix::Uniform(weight_type);
        let shape = GeneratedShape { hidden_size: 256, successor_logit: 80.0, weight_types, ..get_preset("tiny") };
        let checkpoint = GgufFile::generate(&shape).open().unwrap();
        let tensors = checkpoint.get_tensors();
        let (embedding, output) = (tensors.embedding.read_values().unwrap(), tensors.output.read_values().unwrap());
        let get_logit = |token_id: usize, next_id: usize| -> f32 {
            embedding[256 * token_id..][..256].iter().zip(&output[256 * next_id..]).map(|(a, b)| a * b).sum()
        };
        for (token_id, next_id) in [(1000, 1001), (1023, 1024), (1535, 1536), (2047, 1000)] {
            assert!((55.0..105.0).contains(&get_logit(token_id, next_id)), "{weight_type}, token {token_id}");
            assert!(get_logit(token_id, next_id + 1).abs() < 25.0, "{weight_type}, token {token_id}");
        }
    }
}

#[test]
fn router_row_norms_are_log_normal_with_the_routing_skew() {
    let shape = GeneratedShape {
        hidden_size: 1024,
        expert_count: 40,
        ffn_size: 32,
        routing_skew: 0.3,
        ..get_preset("tiny-moe")
    };
    let checkpoint = GgufFile::generate(&shape).open().unwrap();
    let router = checkpoint.get_tensors().layers[0].router.as_ref().unwrap().read_values().unwrap();
    let log_norms: Vec<f32> = router.chunks(1024).map(|row| libm::logf(compute_rms(row) * 32.0)).collect();
    assert!((0.28..0.32).contains(&compute_rms(&log_norms)), "{log_norms:?}");
    assert!(!log_norms.is_sorted());
    let error = generate_model("unused.gguf", &GeneratedShape { routing_skew: f32::NAN, ..shape }, 0).unwrap_err();
    assert!(error.to_string().contains("the routing skew is NaN"), "{error}");
}
