//! The image encoder of GLM-5.3-Flash.

use serde_json::{Map, Value};

use super::{EncoderBinder, MAX_MERGE_SIZE, MAX_PATCH_SIZE, get_size};
use crate::error::{Result, ensure};
use crate::image_encoder::{Activation, EncoderConfig, EncoderLayerTensors, EncoderModel, StageTensors, Tiling};
use crate::transformers::config::ConfigFields;

const CLIP_STATISTICS: [[f32; 3]; 2] =
    [[0.481_454_66, 0.457_827_5, 0.408_210_73], [0.268_629_54, 0.261_302_6, 0.275_777_1]];
const BICUBIC_FILTER: u32 = 3;
/// The publisher's 8,000 would make an A4 page nine times as much work, since attention is quadratic.
const MAX_TOKEN_COUNT: usize = 2000;
/// That of PyTorch's `LayerNorm`.
const MERGER_NORM_EPSILON: f32 = 1e-5;

fn read_tiling(binder: &EncoderBinder, patch_size: usize, merge_size: usize) -> Result<Tiling> {
    let json = binder.read_processor(CLIP_STATISTICS, BICUBIC_FILTER)?;
    let fields = ConfigFields(&json);
    for (key, expected) in [("patch_expand_factor", 1), ("patch_size", patch_size), ("merge_size", merge_size)] {
        fields.restrict(key, |size: usize| size == expected)?;
    }
    let max_token_count = get_size(&fields, "max_image_tokens", MAX_TOKEN_COUNT, usize::MAX)?.min(MAX_TOKEN_COUNT);
    Ok(Tiling::Padded { min_token_count: get_size(&fields, "min_image_tokens", 16, max_token_count)?, max_token_count })
}

pub(super) fn bind_encoder(binder: &mut EncoderBinder) -> Result<EncoderModel> {
    let (vision, output_size) = (&binder.vision, binder.model.hidden_size);
    vision.restrict("hidden_act", |name: String| name == "silu")?;
    let rope_json: Map<String, Value> = vision.get("rope_parameters")?.unwrap_or_default();
    ConfigFields(&rope_json).restrict("rope_type", |name: String| name == "axial" || name == "default")?;
    let (width, mlp_width) = (binder.get_width("hidden_size", 1024)?, binder.get_width("intermediate_size", 4096)?);
    let (head_count, merger_width) =
        (binder.get_width("num_heads", 16)?, binder.get_width("projection_intermediate_size", 10_240)?);
    let (patch_size, merge_size) = (
        get_size(vision, "patch_size", 14, MAX_PATCH_SIZE)?,
        get_size(vision, "spatial_merge_size", 2, MAX_MERGE_SIZE / 2)?,
    );
    let (frame_count, layer_count) =
        (get_size(vision, "temporal_patch_size", 2, 2)?, vision.get("depth")?.unwrap_or(24));
    let (epsilon, has_bias) =
        (vision.get("rms_norm_eps")?.unwrap_or(1e-5), vision.get("attention_bias")?.unwrap_or(true));
    ensure!(
        vision.get("out_hidden_size")?.is_none_or(|size: usize| size == output_size),
        "out_hidden_size is not {output_size}"
    );
    let config = EncoderConfig {
        image_token_id: binder.root.get("image_token_id")?.unwrap_or(154_854),
        width,
        head_count,
        patch_size,
        frame_count,
        color_statistics: CLIP_STATISTICS,
        rope_base: Some(ConfigFields(&rope_json).get("rope_theta")?.or(vision.get("rope_theta")?).unwrap_or(10_000.0)),
        gate_limit: vision.get("swiglu_limit")?.unwrap_or(10.0),
        merge_size,
        is_channel_major: true,
        tiling: read_tiling(binder, patch_size, merge_size)?,
    };
    let layers = binder.bind_layers("model.visual.blocks.", layer_count, |binder| {
        let head_norms =
            ["attn.q_norm", "attn.k_norm"].map(|name| binder.take_norm(name, width / head_count, false, epsilon));
        Ok(EncoderLayerTensors {
            attention_norm: binder.take_norm("norm1", width, false, epsilon)?,
            qkv: binder.take_matrix("attn.qkv", &[3 * width, width], has_bias)?,
            head_norms: head_norms.into_iter().collect::<Result<_>>()?,
            output: binder.take_matrix("attn.proj", &[width, width], has_bias)?,
            mlp_norm: binder.take_norm("norm2", width, false, epsilon)?,
            up: binder.take_stage(
                &["mlp.gate_proj", "mlp.up_proj"],
                &[mlp_width, width],
                has_bias,
                Activation::Gate,
            )?,
            down: binder.take_matrix("mlp.down_proj", &[width, mlp_width], has_bias)?,
        })
    })?;
    binder.prefix = "model.visual.".into();
    let output_stages = vec![
        binder.take_matrix("downsample", &[output_size, width, merge_size, merge_size], true)?,
        StageTensors {
            norm: Some(binder.take_norm("merger.post_projection_norm", output_size, true, MERGER_NORM_EPSILON)?),
            ..binder.take_stage(&["merger.proj"], &[output_size, output_size], false, Activation::ExactGelu)?
        },
        binder.take_stage(
            &["merger.gate_proj", "merger.up_proj"],
            &[merger_width, output_size],
            false,
            Activation::Gate,
        )?,
        binder.take_matrix("merger.down_proj", &[output_size, merger_width], false)?,
    ];
    Ok(EncoderModel {
        config,
        patch_embedding: binder.take_matrix(
            "patch_embed.proj",
            &[width, 3, frame_count, patch_size, patch_size],
            true,
        )?,
        position_embedding: None,
        layers,
        output_norm: binder.take_norm("post_layernorm", width, false, epsilon)?,
        output_stages,
        markers: Vec::new(),
    })
}
