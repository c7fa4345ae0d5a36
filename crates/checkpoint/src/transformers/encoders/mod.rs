//! Binds the image encoder of a model directory. Defaults are those of the Transformers configuration classes.

mod deepseek;
mod glm;
pub(super) mod idefics;

use caldera_kernels::MAX_WORD_ROW_WIDTH;
use serde_json::{Map, Value};

use super::config::ConfigFields;
use crate::config::{ModelConfig, validate_layer_count};
use crate::error::{Result, ensure, refusal};
use crate::image_encoder::{Activation, AffineTensors, EncoderLayerTensors, EncoderModel, NormTensors, StageTensors};
use crate::tensor::TensorTable;
use crate::text_files::{PROCESSOR_FILE_NAMES, TextFiles};

const MAX_PATCH_SIZE: usize = 128;
const MAX_MERGE_SIZE: usize = 16;
/// Keeps the patches of a tile within `MAX_WORD_ROW_WIDTH`.
const MAX_TILE_TOKEN_COUNT: usize = 8192;
const HALF_STATISTICS: [[f32; 3]; 2] = [[0.5; 3]; 2];

type Bind = fn(&mut EncoderBinder) -> Result<EncoderModel>;

/// Returns the function that binds the encoder, and the prefix of its tensors if the model also runs without them.
fn find_family(json: &Map<String, Value>) -> Option<(Bind, Option<&'static str>)> {
    match json.get("model_type")?.as_str()? {
        _ if idefics::is_idefics(json) => Some((idefics::bind_encoder, None)),
        "glm5_next" => Some((glm::bind_encoder, Some("model.visual."))),
        "deepseek_v41" => Some((deepseek::bind_encoder, Some("vision."))),
        _ => None,
    }
}

/// Returns the names of the text files that only a model with an image encoder has.
pub(super) fn list_processor_files(json: &Map<String, Value>) -> &'static [&'static str] {
    if find_family(json).is_some() { &PROCESSOR_FILE_NAMES } else { &[] }
}

/// Removes the encoder's tensors from `table`. A large model whose encoder is not supported still reads text.
pub(super) fn bind_encoder(
    json: &Map<String, Value>,
    model: &ModelConfig,
    files: &TextFiles,
    table: &mut TensorTable,
) -> Result<Option<EncoderModel>> {
    let Some((bind, optional_prefix)) = find_family(json) else { return Ok(None) };
    if optional_prefix.is_some_and(|prefix| !table.list_names().any(|name| name.starts_with(prefix))) {
        return Ok(None);
    }
    let result = ConfigFields(json).require("vision_config").and_then(|vision_json| {
        let (root, vision) = (ConfigFields(json), ConfigFields(&vision_json));
        let encoder = bind(&mut EncoderBinder { root, vision, files, table, model, prefix: String::new() })?;
        validate_encoder(&encoder, model).map(|()| Some(encoder))
    });
    result.or_else(|error| {
        ensure!(optional_prefix.is_some(), "{error}");
        tracing::warn!("the model's image encoder is not used, so images are refused: {error}");
        Ok(None)
    })
}

fn validate_encoder(
    EncoderModel { config, patch_embedding, output_stages, .. }: &EncoderModel,
    model: &ModelConfig,
) -> Result<()> {
    let (token_id, width, head_count) = (config.image_token_id, config.width, config.head_count);
    ensure!((token_id as usize) < model.vocabulary_size, "image_token_id = {token_id} is not below vocab_size");
    ensure!(
        width.is_multiple_of(head_count * if config.rope_base.is_some() { 4 } else { 1 }),
        "the encoder's hidden_size {width} does not fit its {head_count} heads"
    );
    ensure!(
        config.rope_base.is_none_or(|base| base >= 1.0) && config.gate_limit > 0.0,
        "the encoder's rope_theta is below 1, or its swiglu_limit is not positive"
    );
    ensure!(
        output_stages.iter().chain([patch_embedding]).all(|stage| stage.get_input_count() <= MAX_WORD_ROW_WIDTH),
        "a matrix of the encoder has over {MAX_WORD_ROW_WIDTH} inputs"
    );
    Ok(())
}

fn get_size(fields: &ConfigFields, key: &str, default_size: usize, max_size: usize) -> Result<usize> {
    let size = fields.get(key)?.unwrap_or(default_size);
    ensure!((1..=max_size).contains(&size), "{key} = {size} is not from 1 to {max_size}");
    Ok(size)
}

struct EncoderBinder<'a> {
    root: ConfigFields<'a>,
    /// The members of `vision_config`.
    vision: ConfigFields<'a>,
    files: &'a TextFiles,
    table: &'a mut TensorTable,
    model: &'a ModelConfig,
    /// Precedes every name.
    prefix: String,
}

impl EncoderBinder<'_> {
    fn get_width(&self, key: &str, default_width: usize) -> Result<usize> {
        get_size(&self.vision, key, default_width, MAX_WORD_ROW_WIDTH)
    }

    /// Returns the settings of the image processor, which are empty if the directory has none. Its files are no part of the
    /// content hash, so they may decide only the pixels that a request saves, and not their values in the encoder.
    fn read_processor(&self, [means, deviations]: [[f32; 3]; 2], pillow_filter: u32) -> Result<Map<String, Value>> {
        let read_json = |name: &str| -> Result<Map<String, Value>> {
            let json = self.files.get_text(name)?.map_or(Ok(Map::new()), serde_json::from_str);
            json.map_err(|error| refusal!("{}: {error}", self.files.get_path(name).display()))
        };
        let [processor_name, image_processor_name] = PROCESSOR_FILE_NAMES;
        let nested_json = ConfigFields(&read_json(processor_name)?).get("image_processor")?;
        let json = nested_json.map_or_else(|| read_json(image_processor_name), Ok)?;
        let fields = ConfigFields(&json);
        for key in ["do_resize", "do_rescale", "do_normalize"] {
            fields.restrict(key, |is_enabled: bool| is_enabled)?;
        }
        for (key, expected) in [("image_mean", means), ("image_std", deviations)] {
            fields.restrict(key, |values: [f32; 3]| values == expected)?;
        }
        fields.restrict("rescale_factor", |factor: f64| (255.0 * factor - 1.0).abs() < 1e-6)?;
        fields.restrict("resample", |filter: u32| filter == pillow_filter)?;
        Ok(json)
    }

    /// All dimensions of `shape` after the first become the columns.
    fn take_affine(&mut self, name: &str, shape: &[usize], has_bias: bool) -> Result<AffineTensors> {
        let name = format!("{}{name}", self.prefix);
        let mut weight = self.table.take(&format!("{name}.weight"), shape)?;
        if shape.len() > 2 {
            weight = weight.join_rows(shape[1..shape.len() - 1].iter().product())?;
        }
        let bias = has_bias.then(|| self.table.take(&format!("{name}.bias"), &shape[..1])).transpose()?;
        Ok(AffineTensors { weight, bias })
    }

    /// Each of `names` has `shape`.
    fn take_stage(
        &mut self,
        names: &[&str],
        shape: &[usize],
        has_bias: bool,
        activation: Activation,
    ) -> Result<StageTensors> {
        let parts = names.iter().map(|name| self.take_affine(name, shape, has_bias));
        Ok(StageTensors::new(parts.collect::<Result<Vec<_>>>()?, activation))
    }

    fn take_matrix(&mut self, name: &str, shape: &[usize], has_bias: bool) -> Result<StageTensors> {
        self.take_stage(&[name], shape, has_bias, Activation::None)
    }

    fn take_norm(&mut self, name: &str, width: usize, has_bias: bool, epsilon: f32) -> Result<NormTensors> {
        ensure!(epsilon >= 0.0, "the encoder's norm epsilon {epsilon} is negative");
        Ok(NormTensors { affine: self.take_affine(name, &[width], has_bias)?, epsilon })
    }

    /// Calls `bind_layer` with the prefix `{prefix}{layer index}.`, and then clears the prefix.
    fn bind_layers(
        &mut self,
        prefix: &str,
        layer_count: usize,
        bind_layer: impl Fn(&mut Self) -> Result<EncoderLayerTensors>,
    ) -> Result<Vec<EncoderLayerTensors>> {
        let bind_next = |index| {
            self.prefix = format!("{prefix}{index}.");
            bind_layer(self)
        };
        let layers = (0..validate_layer_count(layer_count)?).map(bind_next).collect();
        self.prefix.clear();
        layers
    }
}
