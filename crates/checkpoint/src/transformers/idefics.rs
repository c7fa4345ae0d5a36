//! Idefics3 and SmolVLM: a Llama model with a SigLIP encoder. Defaults are those of the Transformers configuration classes.

use caldera_kernels::MAX_WORD_ROW_WIDTH;
use serde_json::{Map, Value, json};

use super::config::ConfigFields;
use super::names::TENSOR_NAMES;
use crate::binding::TensorNames;
use crate::config::{ModelConfig, validate_layer_count};
use crate::error::{Result, ensure, refusal};
use crate::image_encoder::{AffineTensors, EncoderConfig, EncoderLayerTensors, EncoderModel, Tiling};
use crate::tensor::TensorTable;
use crate::text_files::{PROCESSOR_FILE_NAMES, TextFiles};

pub(super) const IDEFICS_TENSOR_NAMES: TensorNames = TensorNames {
    embedding: "model.text_model.embed_tokens",
    output_norm: "model.text_model.norm",
    layer_prefix: "model.text_model.layers.",
    ..TENSOR_NAMES
};

/// Transformers resizes to at most this longest edge.
const MAX_EDGE: usize = 4096;
/// The value of `resample` for Pillow's Lanczos filter.
const LANCZOS_FILTER: u32 = 1;

pub(super) fn is_idefics(json: &Map<String, Value>) -> bool {
    json.get("model_type").is_some_and(|name| name == "idefics3" || name == "smolvlm")
}

/// Returns the configuration of the language model.
pub(super) fn convert_config(json: &Map<String, Value>) -> Result<Map<String, Value>> {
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

/// Returns the settings of the image processor, which are empty if the directory has none.
fn read_processor_json(files: &TextFiles) -> Result<Map<String, Value>> {
    let read_json = |name: &str| -> Result<Option<Map<String, Value>>> {
        let json = files.get_text(name)?.map(serde_json::from_str).transpose();
        json.map_err(|error| refusal!("{}: {error}", files.get_path(name).display()))
    };
    let [processor_name, image_processor_name] = PROCESSOR_FILE_NAMES;
    match ConfigFields(&read_json(processor_name)?.unwrap_or_default()).get("image_processor")? {
        Some(json) => Ok(json),
        None => Ok(read_json(image_processor_name)?.unwrap_or_default()),
    }
}

/// The processor's files are no part of the content hash, so they may decide only the pixels that a request saves.
fn read_tiling(files: &TextFiles, tile_size: usize) -> Result<Tiling> {
    let json = read_processor_json(files)?;
    let fields = ConfigFields(&json);
    for key in ["do_resize", "do_rescale", "do_normalize"] {
        fields.restrict(key, |is_enabled: bool| is_enabled)?;
    }
    for key in ["image_mean", "image_std"] {
        fields.restrict(key, |values: Value| values == 0.5 || values == json!([0.5, 0.5, 0.5]))?;
    }
    fields.restrict("rescale_factor", |factor: f64| (255.0 * factor - 1.0).abs() < 1e-6)?;
    fields.restrict("resample", |filter: u32| filter == LANCZOS_FILTER)?;
    fields.restrict("max_image_size", |size: Value| size["longest_edge"] == tile_size)?;
    let longest_edge = match fields.get("size")? {
        Some(size) => ConfigFields(&size).require("longest_edge")?,
        None => MAX_EDGE.min(4 * tile_size),
    };
    ensure!((1..=MAX_EDGE).contains(&longest_edge), "longest_edge = {longest_edge} is not from 1 to {MAX_EDGE}");
    Ok(Tiling { tile_size, longest_edge, is_split: fields.get("do_image_splitting")?.unwrap_or(true) })
}

/// Returns the configuration and the layer count.
fn read_encoder_config(
    json: &Map<String, Value>,
    model: &ModelConfig,
    files: &TextFiles,
) -> Result<(EncoderConfig, usize)> {
    let vision_json = ConfigFields(json).require("vision_config")?;
    let (root_fields, fields) = (ConfigFields(json), ConfigFields(&vision_json));
    fields.restrict("hidden_act", |name: String| name == "gelu_pytorch_tanh")?;
    fields.restrict("num_channels", |count: usize| count == 3)?;
    let get_size = |fields: &ConfigFields, key: &str, default_size: usize, max_size: usize| {
        let size = fields.get(key)?.unwrap_or(default_size);
        ensure!((1..=max_size).contains(&size), "{key} = {size} is not from 1 to {max_size}");
        Ok(size)
    };
    let config = EncoderConfig {
        image_token_id: root_fields.get("image_token_id")?.unwrap_or(128_257),
        width: get_size(&fields, "hidden_size", 1152, MAX_WORD_ROW_WIDTH)?,
        head_count: get_size(&fields, "num_attention_heads", 16, MAX_WORD_ROW_WIDTH)?,
        mlp_width: get_size(&fields, "intermediate_size", 3072, MAX_WORD_ROW_WIDTH)?,
        norm_epsilon: fields.get("layer_norm_eps")?.unwrap_or(1e-6),
        patch_size: get_size(&fields, "patch_size", 32, 128)?,
        merge_size: get_size(&root_fields, "scale_factor", 2, 16)?,
        output_size: model.hidden_size,
        tiling: read_tiling(files, get_size(&fields, "image_size", 224, MAX_EDGE)?)?,
    };
    let EncoderConfig { image_token_id, width, head_count, patch_size, merge_size, tiling, .. } = config;
    ensure!(
        (image_token_id as usize) < model.vocabulary_size,
        "image_token_id = {image_token_id} is not below vocab_size"
    );
    ensure!(
        width.is_multiple_of(head_count),
        "the encoder's hidden_size {width} is no multiple of its {head_count} heads"
    );
    let side_count = tiling.tile_size / patch_size;
    ensure!(
        side_count > 0 && side_count.is_multiple_of(merge_size),
        "a tile has {side_count} patches on a side, which is no positive multiple of scale_factor = {merge_size}"
    );
    ensure!(
        side_count.pow(2).max(width * merge_size.pow(2)) <= MAX_WORD_ROW_WIDTH,
        "the patches of a tile or the inputs of the connector exceed {MAX_WORD_ROW_WIDTH}"
    );
    Ok((config, validate_layer_count(fields.get("num_hidden_layers")?.unwrap_or(12))?))
}

fn take_affine(table: &mut TensorTable, name: &str, shape: &[usize]) -> Result<AffineTensors> {
    let name = format!("model.vision_model.{name}");
    let weight = table.take(&format!("{name}.weight"), shape)?;
    Ok(AffineTensors { weight, bias: Some(table.take(&format!("{name}.bias"), &shape[..1])?) })
}

/// Removes the encoder's tensors from `table`.
pub(super) fn bind_encoder(
    json: &Map<String, Value>,
    model: &ModelConfig,
    files: &TextFiles,
    table: &mut TensorTable,
) -> Result<EncoderModel> {
    let (config, layer_count) = read_encoder_config(json, model, files)?;
    let EncoderConfig { width, mlp_width, patch_size, merge_size, output_size, tiling, .. } = config;
    let mut bind_layer = |index: usize| {
        let mut take =
            |name: &str, shape: &[usize]| take_affine(table, &format!("encoder.layers.{index}.{name}"), shape);
        let square = &[width, width];
        Ok(EncoderLayerTensors {
            attention_norm: take("layer_norm1", &[width])?,
            qkv: [
                take("self_attn.q_proj", square)?,
                take("self_attn.k_proj", square)?,
                take("self_attn.v_proj", square)?,
            ],
            output: take("self_attn.out_proj", square)?,
            mlp_norm: take("layer_norm2", &[width])?,
            up: take("mlp.fc1", &[mlp_width, width])?,
            down: take("mlp.fc2", &[width, mlp_width])?,
        })
    };
    let layers = (0..layer_count).map(&mut bind_layer).collect::<Result<_>>()?;
    let mut patch_embedding = take_affine(table, "embeddings.patch_embedding", &[width, 3, patch_size, patch_size])?;
    patch_embedding.weight = patch_embedding.weight.join_rows(3 * patch_size)?;
    let position_shape = [(tiling.tile_size / patch_size).pow(2), width];
    let projection_shape = [output_size, width * merge_size.pow(2)];
    Ok(EncoderModel {
        config,
        patch_embedding,
        position_embedding: table.take("model.vision_model.embeddings.position_embedding.weight", &position_shape)?,
        layers,
        output_norm: take_affine(table, "post_layernorm", &[width])?,
        projection: AffineTensors {
            weight: table.take("model.connector.modality_projection.proj.weight", &projection_shape)?,
            bias: None,
        },
    })
}
