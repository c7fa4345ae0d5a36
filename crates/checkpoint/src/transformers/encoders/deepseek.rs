//! The image encoder of DeepSeek V4.1-Flash. Defaults are those of the published model.

use serde_json::Value;

use super::{EncoderBinder, HALF_STATISTICS, MAX_PATCH_SIZE, MAX_TILE_TOKEN_COUNT, get_size};
use crate::error::{Result, ensure, refusal};
use crate::image_encoder::{Activation, EncoderConfig, EncoderLayerTensors, EncoderModel, Tiling};

const NORM_EPSILON: f32 = 1e-6;
/// One cell and three markers.
const MIN_TOKEN_COUNT: usize = 4;

pub(super) fn bind_encoder(binder: &mut EncoderBinder) -> Result<EncoderModel> {
    let (vision, output_size) = (&binder.vision, binder.model.hidden_size);
    vision.restrict("max_wh_ratio", |_: Value| false)?;
    let (width, mlp_width) = (binder.get_width("hidden_size", 1024)?, binder.get_width("intermediate_size", 2816)?);
    let (patch_size, merge_size) =
        (get_size(vision, "patch_size", 14, MAX_PATCH_SIZE)?, get_size(vision, "downsample_ratio", 3, 4)?);
    let max_token_count = get_size(vision, "max_image_tokens", 1024, MAX_TILE_TOKEN_COUNT)?;
    ensure!(max_token_count >= MIN_TOKEN_COUNT, "max_image_tokens = {max_token_count} is below {MIN_TOKEN_COUNT}");
    let config = EncoderConfig {
        // The language model routes the rows of this token differently.
        image_token_id: binder.model.get_image_token_id().ok_or_else(|| refusal!("image_token_id is missing"))?,
        width,
        head_count: binder.get_width("num_attention_heads", 16)?,
        patch_size,
        frame_count: 1,
        color_statistics: HALF_STATISTICS,
        rope_base: Some(vision.get("rope_theta")?.unwrap_or(10_000.0)),
        gate_limit: f32::INFINITY,
        merge_size,
        is_channel_major: true,
        tiling: Tiling::Centered {
            min_pixel_count: get_size(vision, "min_pixels", 295_936, 1 << 26)?,
            max_token_count,
        },
    };
    let layer_count = vision.get("num_hidden_layers")?.unwrap_or(32);
    let layers = binder.bind_layers("vision.blocks.", layer_count, |binder| {
        Ok(EncoderLayerTensors {
            attention_norm: binder.take_norm("norm1", width, false, NORM_EPSILON)?,
            qkv: binder.take_matrix("attn.wqkv", &[3 * width, width], true)?,
            head_norms: Vec::new(),
            output: binder.take_matrix("attn.wo", &[width, width], true)?,
            mlp_norm: binder.take_norm("norm2", width, false, NORM_EPSILON)?,
            up: binder.take_stage(&["mlp.w1"], &[2 * mlp_width, width], false, Activation::Gate)?,
            down: binder.take_matrix("mlp.w2", &[width, mlp_width], false)?,
        })
    })?;
    let markers = ["image_start", "image_newline", "image_end"].map(|name| binder.table.take(name, &[output_size]));
    Ok(EncoderModel {
        config,
        patch_embedding: binder.take_matrix("vision.patch_embed.proj", &[width, 3 * patch_size.pow(2)], true)?,
        position_embedding: None,
        layers,
        output_norm: binder.take_norm("vision.norm", width, false, NORM_EPSILON)?,
        output_stages: vec![
            binder.take_stage(
                &["aligner.w1"],
                &[output_size, merge_size.pow(2) * width],
                true,
                Activation::ExactGelu,
            )?,
            binder.take_matrix("aligner.w2", &[output_size, output_size], true)?,
        ],
        markers: markers.into_iter().collect::<Result<_>>()?,
    })
}
