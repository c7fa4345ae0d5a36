//! Each layout of FP8 scales gives the weights that its writer meant, or a refusal.

use std::fs;

use caldera_checkpoint::Checkpoint;
use serde_json::{Map, Value, json};

use crate::fixture::{assert_refused, open_path};
use crate::safetensors_models::{TENSOR_SHAPES, create_config};

/// The FP8 byte of 1.0.
const ONE: u8 = 0x38;

/// The matrix `matrix_name` has only ones, and its scale with index `i` is `i + 1`.
fn open_model(
    quantization: &Value,
    matrix_name: &str,
    suffix: &str,
    scale_shape: &[usize],
) -> Result<Checkpoint, String> {
    let (directory, mut config, mut header, mut data) =
        (tempfile::tempdir().unwrap(), create_config(), Map::new(), Vec::new());
    config["quantization_config"] = quantization.clone();
    let mut add_tensor = |name: String, dtype: &str, shape: &[usize]| {
        let (start, count) = (data.len(), shape.iter().product());
        match dtype {
            "F32" => data.extend((1..=count).flat_map(|value| (value as f32).to_le_bytes())),
            _ => data.extend(vec![ONE; count]),
        }
        header.insert(name, json!({"dtype": dtype, "shape": shape, "data_offsets": [start, data.len()]}));
    };
    for (name, shape) in TENSOR_SHAPES {
        add_tensor(format!("model.{name}.weight"), if name.ends_with(matrix_name) { "F8_E4M3" } else { "F32" }, shape);
        if name.ends_with(matrix_name) {
            add_tensor(format!("model.{name}.weight{suffix}"), "F32", scale_shape);
            add_tensor(format!("model.{name}.input_scale"), "F32", &[]);
        }
    }
    let header = Value::Object(header).to_string();
    fs::write(directory.path().join("config.json"), config.to_string()).unwrap();
    fs::write(
        directory.path().join("model.safetensors"),
        [&header.len().to_le_bytes(), header.as_bytes(), &data].concat(),
    )
    .unwrap();
    open_path(directory.path())
}

fn create_compressed_config(mut weights: Value) -> Value {
    (weights["type"], weights["num_bits"]) = (json!("float"), json!(8));
    let group = json!({"weights": weights, "input_activations": {"dynamic": false}});
    json!({"quant_method": "compressed-tensors", "format": "float-quantized", "config_groups": {"group_0": group}})
}

#[test]
fn each_unambiguous_layout_gives_each_weight_its_scale() {
    let fp8 = json!({"quant_method": "fp8", "weight_block_size": null});
    let cases: [(Value, &str, &[usize], [usize; 2]); 9] = [
        (fp8.clone(), "_scale", &[], [96, 64]),
        (fp8.clone(), "_scale_inv", &[], [96, 64]),
        (fp8, "_scale", &[96], [1, 64]),
        (json!({"quant_method": "fp8", "weight_block_size": [64, 32]}), "_scale", &[2, 2], [64, 32]),
        (json!({"quant_method": "fbgemm_fp8"}), "_scale", &[96, 1], [1, 64]),
        (create_compressed_config(json!({"strategy": "tensor"})), "_scale", &[1], [96, 64]),
        (create_compressed_config(json!({"strategy": "channel"})), "_scale", &[96, 1], [1, 64]),
        (create_compressed_config(json!({"strategy": "group", "group_size": 32})), "_scale", &[96, 2], [1, 32]),
        (
            create_compressed_config(json!({"strategy": "block", "block_structure": [32, 32]})),
            "_scale",
            &[3, 2],
            [32, 32],
        ),
    ];
    for (quantization, suffix, scale_shape, [height, width]) in cases {
        let checkpoint = open_model(&quantization, "gate_proj", suffix, scale_shape).unwrap();
        let gate = &checkpoint.get_tensors().layers[0].dense.as_ref().unwrap().gate;
        for (index, value) in (5 * 64..).zip(gate.select_rows(5..96).read_values().unwrap()) {
            let expected = (index / 64 / height * (64 / width) + index % 64 / width + 1) as f32;
            assert!(
                (value / expected - 1.0).abs() < 1e-3,
                "{quantization}: weight {index} is {value}, expected {expected}"
            );
        }
    }
}

#[test]
fn ambiguous_layouts_are_refused() {
    let fp8 = json!({"quant_method": "fp8"});
    assert_refused(open_model(&fp8, "q_proj", "_scale", &[64]), "q_proj.weight_scale\" has shape [64]");
    assert_refused(open_model(&fp8, "gate_proj", "_scale_inv", &[2, 1]), "has shape [2, 1]");
    let asymmetric = create_compressed_config(json!({"strategy": "channel", "symmetric": false}));
    assert_refused(open_model(&asymmetric, "gate_proj", "_scale", &[96, 1]), "symmetric");
    let empty_groups = create_compressed_config(json!({"strategy": "group", "group_size": 0}));
    assert_refused(open_model(&empty_groups, "gate_proj", "_scale", &[96, 1]), "group_size");
}
