//! Idefics3 and SmolVLM: a Llama model with a SigLIP encoder.

use caldera_kernels::MAX_WORD_ROW_WIDTH;
use serde_json::{Map, Value, json};

use super::{EncoderBinder, HALF_STATISTICS, MAX_MERGE_SIZE, MAX_PATCH_SIZE, get_size};
use crate::binding::TensorNames;
use crate::error::{Result, ensure};
use crate::image_encoder::{Activation, EncoderConfig, EncoderLayerTensors, EncoderModel, Tiling};
use crate::transformers::config::ConfigFields;
use crate::transformers::names::TENSOR_NAMES;

pub(crate) const IDEFICS_TENSOR_NAMES: TensorNames = TensorNames {
    embedding: "model.text_model.embed_tokens",
    output_norm: "model.text_model.norm",
    layer_prefix: "model.text_model.layers.",
    ..TENSOR_NAMES
};

/// Transformers resizes to at most this longest edge.
const MAX_EDGE: usize = 4096;
const LANCZOS_FILTER: u32 = 1;

pub(crate) fn is_idefics(json: &Map<String, Value>) -> bool {
    json.get("model_type").is_some_and(|name| name == "idefics3" || name == "smolvlm")
}

/// Returns the configuration of the language model.
pub(crate) fn convert_config(json: &Map<String, Value>) -> Result<Map<String, Value>> {
    let mut text_json: Map<String, Value> = ConfigFields(json).require("text_config")?;
    ConfigFields(&text_json).restrict("model_type", |name: String| name == "llama")?;
    let defaults = [
        ("model_type", json!("llama")),
        ("hidden_size", json!(4096)),
        ("intermediate_size", json!(11008)),
        ("num_attention_heads", json!(32)),
        ("num_hidden_layers", json!(32)),
        ("max_position_embeddings", json!(2048)),
        ("rms_norm_eps", json!(1e-5)),
    ];
    for (key, value) in defaults {
        text_json.entry(key).or_insert(value);
    }
    text_json.insert("tie_word_embeddings".into(), json.get("tie_word_embeddings").cloned().unwrap_or_default());
    Ok(text_json)
}

fn read_tiling(binder: &EncoderBinder, tile_size: usize) -> Result<Tiling> {
    let json = binder.read_processor(HALF_STATISTICS, LANCZOS_FILTER)?;
    let fields = ConfigFields(&json);
    fields.restrict("max_image_size", |size: Value| size["longest_edge"] == tile_size)?;
    let size_json = fields.get("size")?.unwrap_or_default();
    let longest_edge = get_size(&ConfigFields(&size_json), "longest_edge", MAX_EDGE.min(4 * tile_size), MAX_EDGE)?;
    Ok(Tiling::Squares { tile_size, longest_edge, is_split: fields.get("do_image_splitting")?.unwrap_or(true) })
}

pub(super) fn bind_encoder(binder: &mut EncoderBinder) -> Result<EncoderModel> {
    binder.vision.restrict("hidden_act", |name: String| name == "gelu_pytorch_tanh")?;
    let (width, mlp_width) = (binder.get_width("hidden_size", 1152)?, binder.get_width("intermediate_size", 3072)?);
    let patch_size = get_size(&binder.vision, "patch_size", 32, MAX_PATCH_SIZE)?;
    let merge_size = get_size(&binder.root, "scale_factor", 2, MAX_MERGE_SIZE)?;
    let tile_size = get_size(&binder.vision, "image_size", 224, MAX_EDGE)?;
    let (side_count, epsilon) = (tile_size / patch_size, binder.vision.get("layer_norm_eps")?.unwrap_or(1e-6));
    ensure!(
        (1..=MAX_WORD_ROW_WIDTH.isqrt()).contains(&side_count) && side_count.is_multiple_of(merge_size),
        "a tile has {side_count} patches on a side, which is too many or no positive multiple of scale_factor = {merge_size}"
    );
    let config = EncoderConfig {
        image_token_id: binder.root.get("image_token_id")?.unwrap_or(128_257),
        width,
        head_count: binder.get_width("num_attention_heads", 16)?,
        patch_size,
        frame_count: 1,
        color_statistics: HALF_STATISTICS,
        rope_base: None,
        gate_limit: f32::INFINITY,
        merge_size,
        is_channel_major: false,
        tiling: read_tiling(binder, tile_size)?,
    };
    let layer_count = binder.vision.get("num_hidden_layers")?.unwrap_or(12);
    let layers = binder.bind_layers("model.vision_model.encoder.layers.", layer_count, |binder| {
        let qkv_names = ["self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"];
        Ok(EncoderLayerTensors {
            attention_norm: binder.take_norm("layer_norm1", width, true, epsilon)?,
            qkv: binder.take_stage(&qkv_names, &[width, width], true, Activation::None)?,
            head_norms: Vec::new(),
            output: binder.take_matrix("self_attn.out_proj", &[width, width], true)?,
            mlp_norm: binder.take_norm("layer_norm2", width, true, epsilon)?,
            up: binder.take_stage(&["mlp.fc1"], &[mlp_width, width], true, Activation::TanhGelu)?,
            down: binder.take_matrix("mlp.fc2", &[width, mlp_width], true)?,
        })
    })?;
    let projection_shape = [binder.model.hidden_size, width * merge_size.pow(2)];
    let projection = binder.take_matrix("model.connector.modality_projection.proj", &projection_shape, false)?;
    binder.prefix = "model.vision_model.".into();
    Ok(EncoderModel {
        config,
        patch_embedding: binder.take_matrix("embeddings.patch_embedding", &[width, 3, patch_size, patch_size], true)?,
        position_embedding: Some(
            binder.take_affine("embeddings.position_embedding", &[side_count.pow(2), width], false)?.weight,
        ),
        layers,
        output_norm: binder.take_norm("post_layernorm", width, true, epsilon)?,
        output_stages: vec![projection],
        markers: Vec::new(),
    })
}
