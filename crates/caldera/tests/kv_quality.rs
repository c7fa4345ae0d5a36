//! `caldera kv-quality`, and the models that have the KV type `all8`.

use std::path::Path;
use std::process::{Command, Output};

use caldera_checkpoint::{
    Architecture, Checkpoint, GeneratedShape, MixerTensors, OpenOptions, Tensor, WeightType, WeightTypeMix,
    generate_model,
};

fn run_command(directory: &Path, options: &[&str]) -> Output {
    let text: String = (0..400).map(|index| format!("{} claim\r\n", index * 7919 % 1000)).collect();
    std::fs::write(directory.join("text.txt"), text).unwrap();
    let arguments = ["kv-quality", "--text", "text.txt", "--threads", "2"];
    Command::new(env!("CARGO_BIN_EXE_caldera")).current_dir(directory).args(arguments).args(options).output().unwrap()
}

/// Returns the divergences of `k16v16`, `k12v8`, `k8v8` and `all8`.
fn measure_divergences(directory: &Path) -> [f64; 4] {
    let output = run_command(directory, &["--model", "model.gguf", "--max-tokens", "300", "--json"]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    let rows: Vec<_> = rows.map(Result::unwrap).collect();
    ["k16v16", "k12v8", "k8v8", "all8"]
        .map(|name| rows.iter().find(|row| row["kv_type"] == name).unwrap()["kl_divergence"].as_f64().unwrap())
}

/// Multiplies one RoPE pair of each key by 64, and divides that of each query, which leaves the exact scores unchanged.
fn add_outlier_channels(path: &Path) {
    let (checkpoint, mut bytes) =
        (Checkpoint::open(path, OpenOptions::default()).unwrap(), std::fs::read(path).unwrap());
    let config = checkpoint.get_config();
    let mut scale_pair = |tensor: &Tensor, factor: f32| {
        let values =
            &mut bytes[tensor.get_file_offset() as usize..].as_chunks_mut().0[..tensor.row_count * tensor.column_count];
        let channels = values.chunks_mut(if tensor.row_count == 1 { 1 } else { tensor.column_count }).enumerate();
        let pairs =
            channels.filter(|(index, _)| config.rope.get_pair_channels(1).contains(&(index % config.head_size)));
        pairs
            .flat_map(|(_, values)| values)
            .for_each(|value| *value = (f32::from_le_bytes(*value) * factor).to_le_bytes());
    };
    for layer in &checkpoint.get_tensors().layers {
        let MixerTensors::Grouped(tensors) = &layer.mixer else { panic!("the model does not have grouped attention") };
        for (kind, factor) in [(0, 1.0 / 64.0), (1, 64.0)] {
            scale_pair(tensors.query_key_norm.as_ref().map_or(&tensors.qkv[kind], |norms| &norms[kind]), factor);
            tensors.qkv_bias.iter().for_each(|biases| scale_pair(&biases[kind], factor));
        }
    }
    std::fs::write(path, bytes).unwrap();
}

/// The architectures have the outliers in their matrices, in their biases too, and in their norms.
#[test]
fn outlier_channels_degrade_k8v8_but_not_all8() {
    for architecture in [Architecture::Llama, Architecture::Qwen2, Architecture::Qwen3] {
        let (directory, weight_types) = (tempfile::tempdir().unwrap(), WeightTypeMix::Cycle(vec![WeightType::F32]));
        let path = directory.path().join("model.gguf");
        generate_model(
            &path,
            &GeneratedShape { architecture, weight_types, ..GeneratedShape::from_name("tiny").unwrap() },
            1,
        )
        .unwrap();
        let [k16v16, k12v8, k8v8, all8] = measure_divergences(directory.path());
        assert!(k16v16 == 0.0 && 0.0 < k12v8 && k12v8 < all8, "{architecture:?}: {k16v16}, {k12v8}, {all8}");
        add_outlier_channels(&path);
        let [_, _, outlier_k8v8, outlier_all8] = measure_divergences(directory.path());
        assert!(outlier_k8v8 > 10.0 * k8v8, "{architecture:?}: k8v8 has {k8v8}, then {outlier_k8v8}");
        assert!(outlier_all8 < 1.2 * all8, "{architecture:?}: all8 has {all8}, then {outlier_all8}");
    }
}

#[test]
fn other_kinds_of_attention_list_only_their_own_types() {
    let options = ["--model", "generated:tiny-windowed", "--max-tokens", "256"];
    let output = run_command(tempfile::tempdir().unwrap().path(), &options);
    let table = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && table.contains("k8v8") && !table.contains("all8"), "{output:?}");
}

#[test]
fn bad_input_is_refused() {
    for (options, expected) in [
        (["generated:tiny-windowed", "--kv-type", "all8"], "the model has windowed attention"),
        (["generated:tiny-sparse", "--kv-type", "all8"], "the model has latent attention"),
        (["generated:tiny", "--max-tokens", "9"], "give 9 tokens; at least 256"),
        (["generated:tiny", "--baseline-model", "generated:full-width"], "different tokenizers"),
    ] {
        let output = run_command(tempfile::tempdir().unwrap().path(), &[&["--model"], &options[..]].concat());
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message}");
    }
}

#[test]
fn init_writes_all8_only_for_a_4_bit_model_of_a_measured_family() {
    use {Architecture::*, WeightType::*};
    for (name, architecture, weight_type, options, expected) in [
        ("trained", Llama, Q4_0, &[][..], Some("all8")),
        ("trained", Llama, Q4_0, &["--kv-type", "K12V8"], Some("k12v8")),
        ("trained", Llama, Q8_0, &[], None),
        ("trained", Qwen2, Q4_0, &[], None),
        ("tiny", Llama, Q4_0, &[], None),
    ] {
        let (directory, weight_types) = (tempfile::tempdir().unwrap(), WeightTypeMix::Uniform(weight_type));
        let (path, tiny) = (directory.path().join("model.gguf"), GeneratedShape::from_name("tiny").unwrap());
        generate_model(&path, &GeneratedShape { name: name.to_owned(), architecture, weight_types, ..tiny }, 1)
            .unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_caldera"));
        command
            .current_dir(&directory)
            .args(["init", "--output", "site", "--node", "a=127.0.0.1", "--model"])
            .arg(&path);
        let output = command.args(options).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let config = caldera_cluster::ClusterConfig::load(&directory.path().join("site/cluster.toml")).unwrap();
        assert_eq!(config.settings.kv_type.as_deref(), expected, "{name}, {architecture:?}, {weight_type}");
    }
}
