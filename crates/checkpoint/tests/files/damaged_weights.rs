use caldera_checkpoint::gguf::parse_header;
use caldera_checkpoint::{GeneratedAttention, GeneratedShape, MetadataValue, WeightType, WeightTypeMix};

use crate::fixture::{GgufFile, assert_refused, get_preset, open_bytes};

#[test]
fn file_that_ends_in_zeros_is_refused() {
    for name in ["tiny", "tiny-moe"] {
        let mut model = GgufFile::generate(&get_preset(name));
        for last_name in ["output.weight", "output_norm.weight", "blk.1.attn_k.weight"] {
            let tensor = model.remove_tensor(last_name);
            model.tensors.push(tensor);
            let bytes = model.encode();
            for zero_count in [512, 4096, bytes.len() / 2] {
                let mut bytes = bytes.clone();
                bytes.iter_mut().rev().take(zero_count).for_each(|byte| *byte = 0);
                let expected = format!("ends in zeros, which cover the last rows of tensor {last_name:?}");
                assert_refused(open_bytes(&bytes), &expected);
            }
        }
    }
}

#[test]
fn zero_rows_of_unused_tokens_and_zero_biases_are_accepted() {
    let mut model = GgufFile::generate(&get_preset("tiny"));
    let Some(MetadataValue::Array(mut types)) = model.metadata.remove("tokenizer.ggml.token_type") else { panic!() };
    types[2000..].fill(MetadataValue::I32(5));
    model.metadata.insert("tokenizer.ggml.token_type", types);
    model.tensors.last_mut().unwrap().1[2000 * 72..].fill(0);
    model.add_vector("blk.0.attn_output.bias", &[0.0; 128]);
    model.open().unwrap();
    model.tensors.iter_mut().nth_back(1).unwrap().1[1999 * 72..].fill(0);
    assert_refused(model.open(), "ends in zeros");
}

#[test]
fn a_zero_row_of_an_mlp_is_padding_only_if_both_matrices_have_it() {
    let mut model = GgufFile::generate(&get_preset("tiny"));
    for (name, is_padding) in [("blk.0.ffn_gate.weight", false), ("blk.0.ffn_up.weight", true)] {
        let (entry, mut data) = model.remove_tensor(name);
        data.iter_mut().rev().take(72).for_each(|byte| *byte = 0);
        model.tensors.push((entry, data));
        assert_eq!(model.open().is_ok(), is_padding);
    }
}

#[test]
fn non_finite_weight_or_scale_is_named_when_it_is_read() {
    for weight_type in WeightType::ALL {
        let weight_types = WeightTypeMix::Uniform(weight_type);
        let shape = GeneratedShape { hidden_size: 256, layer_count: 1, weight_types, ..get_preset("tiny-moe") };
        let mut model = GgufFile::generate(&shape);
        let (entry, mut data) = model.remove_tensor("blk.0.ffn_up_exps.weight");
        let middle = data.len() / 2;
        data[middle..][..weight_type.get_block_byte_count()].fill(0xff);
        model.tensors.insert(0, (entry, data));
        let checkpoint = model.open().unwrap();
        let experts = &checkpoint.get_tensors().layers[0].experts;
        experts[3].up.read_values().unwrap();
        let message = experts[4].up.read_values().unwrap_err().to_string();
        assert!(message.contains("\"blk.0.ffn_up_exps.weight\" has a weight or scale that is NaN"), "{message}");
    }
}

#[test]
fn overlapping_tensors_are_refused() {
    let mut bytes = GgufFile::generate(&get_preset("tiny")).encode();
    let name = b"blk.1.ffn_down.weight";
    let field_offset = bytes.windows(name.len()).position(|window| window == name).unwrap() + name.len() + 4 + 16 + 4;
    bytes[field_offset..][..8].fill(0);
    let message = parse_header(&bytes[..], bytes.len() as u64).unwrap_err().to_string();
    assert!(message.contains("\"token_embd.weight\" and \"blk.1.ffn_down.weight\" overlap"), "{message}");
}

#[test]
fn copied_indexers_need_a_schedule() {
    let mut model = GgufFile::generate(&GeneratedShape {
        layer_count: 2,
        attention: GeneratedAttention { layer_interval: 1, ..get_preset("tiny-sparse").attention },
        ..get_preset("tiny-sparse")
    });
    model.open().unwrap();
    let [(first, data), (second, _)] =
        [0, 1].map(|index| model.remove_tensor(&format!("blk.{index}.indexer.proj.weight")));
    model.tensors.extend([(first, data.clone()), (second, data)]);
    assert_refused(model.open(), "attention.indexer.types");
}

#[test]
fn schedule_of_glm_5_2_applies_only_to_copied_indexers() {
    let mut model = GgufFile::generate(&GeneratedShape {
        layer_count: 5,
        attention: GeneratedAttention { layer_interval: 1, ..get_preset("tiny-sparse").attention },
        ..get_preset("tiny-sparse")
    });
    model.metadata.insert("glm-dsa.context_length", 1u32 << 20);
    let list_indexers = |model: &GgufFile| {
        let checkpoint = model.open().unwrap();
        let layers = checkpoint.get_tensors().layers.iter();
        Vec::from_iter(layers.map(|layer| layer.mixer.get_indexer().is_some()))
    };
    assert_eq!(list_indexers(&model), [true; 5]);
    // The matrices stay different, as after a quantization with an importance matrix for each layer.
    let norms = [2, 3, 4].map(|index| model.remove_tensor(&format!("blk.{index}.indexer.k_norm.weight")));
    let data = norms[0].1.clone();
    model.tensors.extend(norms.map(|(entry, _)| (entry, data.clone())));
    assert_eq!(list_indexers(&model), [true, true, true, false, false]);
}
