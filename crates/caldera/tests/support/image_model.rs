//! A tiny random SmolVLM, and chats with images for it.

use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use image::{GrayImage, ImageFormat};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, Value, json};

/// A square image has this many tiles, each of `TILE_TOKEN_COUNT` tokens.
pub const IMAGE_TILE_COUNT: u64 = 5;
pub const TILE_TOKEN_COUNT: u64 = 16;

const SPECIAL_TOKENS: [&str; 8] = [
    "<image>",
    "<end>",
    "<fake_token_around_image>",
    "<global-img>",
    "<row_1_col_1>",
    "<row_1_col_2>",
    "<row_2_col_1>",
    "<row_2_col_2>",
];
const TEMPLATE: &str = "{% for message in messages %}{{ message.role }}:{% if message.content is string %}{{ message.content }}\
    {% else %}{% for part in message.content %}{{ '<image>' if part.type == 'image' else part.text }}{% endfor %}{% endif %}<end>\
    {% endfor %}assistant:";

fn list_tensor_shapes() -> Vec<(String, Vec<usize>)> {
    let mut shapes = vec![
        ("lm_head.weight".to_owned(), vec![264, 128]),
        ("model.text_model.embed_tokens.weight".into(), vec![264, 128]),
        ("model.text_model.norm.weight".into(), vec![128]),
        ("model.connector.modality_projection.proj.weight".into(), vec![128, 64 * 48]),
        ("model.vision_model.embeddings.position_embedding.weight".into(), vec![1024, 48]),
    ];
    let mut affine_shapes =
        vec![("embeddings.patch_embedding".to_owned(), vec![48, 3, 4, 4]), ("post_layernorm".into(), vec![48])];
    for index in 0..2 {
        let matrix_names =
            ["self_attn.q", "self_attn.k", "self_attn.v", "self_attn.o", "mlp.gate", "mlp.up", "mlp.down"];
        let matrices = matrix_names.map(|name| (format!("{name}_proj"), vec![128, 128]));
        let norms = ["input", "post_attention"].map(|name| (format!("{name}_layernorm"), vec![128]));
        let add_prefix = |(name, shape)| (format!("model.text_model.layers.{index}.{name}.weight"), shape);
        shapes.extend(matrices.into_iter().chain(norms).map(add_prefix));
        for name in
            ["self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj", "self_attn.out_proj", "mlp.fc1", "mlp.fc2"]
        {
            affine_shapes.push((format!("encoder.layers.{index}.{name}"), vec![48, 48]));
        }
        affine_shapes.extend([1, 2].map(|number| (format!("encoder.layers.{index}.layer_norm{number}"), vec![48])));
    }
    for (name, shape) in affine_shapes {
        shapes.push((format!("model.vision_model.{name}.bias"), vec![48]));
        shapes.push((format!("model.vision_model.{name}.weight"), shape));
    }
    shapes
}

fn encode_weights() -> Vec<u8> {
    let (mut header, mut data, mut generator) = (Map::new(), Vec::new(), ChaCha8Rng::seed_from_u64(1));
    for (name, shape) in list_tensor_shapes() {
        let (start, value_count) = (data.len(), shape.iter().product::<usize>());
        let mean = if shape.len() == 1 && name.ends_with("weight") { 1.0 } else { 0.0 };
        let limit = if shape.len() == 1 { 0.1 } else { 3.0 / ((value_count / shape[0]) as f32).sqrt() };
        data.extend((0..value_count).flat_map(|_| (mean + generator.random_range(-limit..limit)).to_le_bytes()));
        header.insert(name, json!({"dtype": "F32", "shape": shape, "data_offsets": [start, data.len()]}));
    }
    let header = serde_json::to_vec(&header).unwrap();
    [&(header.len() as u64).to_le_bytes()[..], &header, &data].concat()
}

/// Each byte is a token.
fn create_tokenizer() -> Value {
    let characters = ('!'..='~').chain('¡'..='¬').chain('®'..='\u{143}');
    let vocabulary = Map::from_iter(characters.zip(0..).map(|(character, id)| (character.to_string(), json!(id))));
    let create_token = |(id, content)| json!({"id": id, "content": content, "special": true, "normalized": false, "single_word": false, "lstrip": false, "rstrip": false});
    let byte_level = json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": true});
    json!({
        "version": "1.0",
        "added_tokens": Vec::from_iter((256..).zip(SPECIAL_TOKENS).map(create_token)),
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": vocabulary, "merges": []},
    })
}

/// Writes the model into a new directory in `parent_directory`.
pub fn generate_image_model(parent_directory: &Path) -> PathBuf {
    let config = json!({
        "model_type": "smolvlm", "image_token_id": 256, "scale_factor": 8, "eos_token_id": 257,
        "text_config": {
            "vocab_size": 264, "hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 2, "num_attention_heads": 4,
            "max_position_embeddings": 4096,
        },
        "vision_config": {
            "hidden_size": 48, "intermediate_size": 48, "num_hidden_layers": 2, "num_attention_heads": 4, "image_size": 128,
            "patch_size": 4,
        },
    });
    let directory = parent_directory.join("image-model");
    fs::create_dir(&directory).unwrap();
    for (name, bytes) in [
        ("config.json", config.to_string().into_bytes()),
        ("preprocessor_config.json", json!({"size": {"longest_edge": 256}}).to_string().into_bytes()),
        ("tokenizer.json", create_tokenizer().to_string().into_bytes()),
        ("chat_template.jinja", TEMPLATE.into()),
        ("model.safetensors", encode_weights()),
    ] {
        fs::write(directory.join(name), bytes).unwrap();
    }
    directory
}

/// Returns a square PNG file of noise.
pub fn create_png(seed: u64) -> Vec<u8> {
    let (mut generator, mut file) = (ChaCha8Rng::seed_from_u64(seed), Cursor::new(Vec::new()));
    GrayImage::from_fn(24, 24, |_, _| [generator.random()].into()).write_to(&mut file, ImageFormat::Png).unwrap();
    file.into_inner()
}

pub fn create_data_url(bytes: &[u8]) -> String {
    format!("data:image/png;base64,{}", BASE64_STANDARD.encode(bytes))
}

pub fn create_image_part(url: &str) -> Value {
    json!({"type": "image_url", "image_url": {"url": url}})
}

/// Returns a sampled chat with one image for each of `seeds`, whose reply has `token_count` tokens.
pub fn create_image_chat(seeds: impl IntoIterator<Item = u64>, question: &str, token_count: u32) -> Value {
    let images = seeds.into_iter().map(|seed| create_image_part(&create_data_url(&create_png(seed))));
    let content = Vec::from_iter(images.chain([json!({"type": "text", "text": question})]));
    json!({
        "messages": [{"role": "user", "content": content}], "max_tokens": token_count, "temperature": 0.8, "seed": 1,
        "ignore_eos": true,
    })
}
