//! Binds the tensors of a file to their roles in the forward pass, and checks their shapes.

use caldera_kernels::WeightType;

use crate::architecture::Presence;
use crate::config::{ExpertConfig, ModelConfig};
use crate::error::{Result, ensure, refusal};
use crate::tensor::{Tensor, TensorTable};

#[derive(Debug)]
pub struct ModelTensors {
    pub embedding: Tensor,
    pub layers: Vec<LayerTensors>,
    pub output_norm: Tensor,
    /// The embedding matrix again if the model ties them.
    pub output: Tensor,
}

#[derive(Debug)]
pub struct LayerTensors {
    pub attention_norm: Tensor,
    /// Query, key and value.
    pub qkv: [Tensor; 3],
    pub qkv_bias: Option<[Tensor; 3]>,
    pub query_key_norm: Option<[Tensor; 2]>,
    pub output: Tensor,
    pub output_bias: Option<Tensor>,
    pub ffn_norm: Tensor,
    /// The dense MLP or the shared expert.
    pub dense: Option<MlpTensors>,
    pub router: Option<Tensor>,
    pub selection_bias: Option<Tensor>,
    pub experts: Vec<MlpTensors>,
}

#[derive(Debug)]
pub struct MlpTensors {
    pub gate: Tensor,
    pub up: Tensor,
    pub down: Tensor,
}

/// The tensor names of one format. Names from `attention_norm` on follow `{layer_prefix}{layer_index}.`. A name lacks
/// its `.weight` or `.bias` suffix unless noted.
pub(crate) struct TensorNames {
    pub embedding: &'static str,
    pub output_norm: &'static str,
    pub output: &'static str,
    pub layer_prefix: &'static str,
    pub attention_norm: &'static str,
    pub qkv: [&'static str; 3],
    pub query_key_norm: [&'static str; 2],
    pub attention_output: &'static str,
    pub ffn_norm: &'static str,
    pub dense: [&'static str; 3],
    pub shared_expert: [&'static str; 3],
    pub router: &'static str,
    /// With its suffix.
    pub selection_bias: &'static str,
    pub experts: ExpertNames,
}

pub(crate) enum ExpertNames {
    /// Gate, up and down, each with the expert index as its outermost dimension.
    Stacked([&'static str; 3]),
    /// Like `Stacked`, with each expert's gate rows followed by its up rows in one tensor. Names have their suffixes.
    Fused { gate_up: &'static str, down: &'static str },
    /// `{prefix}{expert_index}.{name}` for gate, up and down.
    Separate { prefix: &'static str, names: [&'static str; 3] },
}

/// Everything that a format's metadata says about its tensors.
pub(crate) struct TensorSchema {
    pub names: TensorNames,
    pub qkv_bias: Presence,
    pub query_key_norm: Presence,
    pub can_tie_output: bool,
    /// Number of multi-token-prediction layers after the last ordinary layer. They do not affect the logits.
    pub prediction_layer_count: usize,
}

pub(crate) fn bind_tensors(
    mut table: TensorTable,
    config: &ModelConfig,
    schema: &TensorSchema,
) -> Result<ModelTensors> {
    let names = &schema.names;
    let vocabulary_shape = [config.vocabulary_size, config.hidden_size];
    let embedding = table.take(&format!("{}.weight", names.embedding), &vocabulary_shape)?;
    let output_name = format!("{}.weight", names.output);
    let is_tied = schema.can_tie_output && table.get_shape(&output_name).is_none();
    let output = if is_tied { embedding.clone() } else { table.take(&output_name, &vocabulary_shape)? };
    let output_norm = table.take(&format!("{}.weight", names.output_norm), &[config.hidden_size])?;
    let layers = (0..config.layer_count)
        .map(|layer_index| {
            let prefix = format!("{}{layer_index}.", names.layer_prefix);
            LayerBinder { table: &mut table, prefix, config }.bind_layer(layer_index, schema)
        })
        .collect::<Result<_>>()?;
    if let Some(name) = table.list_names().find(|name| !is_ignored(name, config, schema)) {
        return Err(refusal!("tensor {name:?} is not supported for architecture {}", config.architecture));
    }
    Ok(ModelTensors { embedding, layers, output_norm, output })
}

fn is_ignored(name: &str, config: &ModelConfig, schema: &TensorSchema) -> bool {
    let layer_index =
        name.strip_prefix(schema.names.layer_prefix).and_then(|rest| rest.split('.').next()?.parse().ok());
    let prediction_index = layer_index.and_then(|index: usize| index.checked_sub(config.layer_count));
    // Old Transformers versions saved the RoPE frequencies, which are a function of the configuration.
    prediction_index.is_some_and(|index| index < schema.prediction_layer_count)
        || name.ends_with(".rotary_emb.inv_freq")
}

struct LayerBinder<'a> {
    table: &'a mut TensorTable,
    prefix: String,
    config: &'a ModelConfig,
}

impl LayerBinder<'_> {
    fn take(&mut self, name: &str, suffix: &str, shape: &[usize]) -> Result<Tensor> {
        self.table.take(&format!("{}{name}{suffix}", self.prefix), shape)
    }

    fn take_weight(&mut self, name: &str, shape: &[usize]) -> Result<Tensor> {
        self.take(name, ".weight", shape)
    }

    /// Takes a group of vectors that are either all present or all absent.
    fn take_vectors<const N: usize>(
        &mut self,
        presence: Presence,
        names: [&str; N],
        suffix: &str,
        sizes: [usize; N],
    ) -> Result<Option<[Tensor; N]>> {
        let is_present =
            names.iter().any(|name| self.table.get_shape(&format!("{}{name}{suffix}", self.prefix)).is_some());
        if presence == Presence::Absent || (presence == Presence::Optional && !is_present) {
            return Ok(None);
        }
        let tensors = names.iter().zip(sizes).map(|(name, size)| self.take(name, suffix, &[size]));
        Ok(tensors.collect::<Result<Vec<_>>>()?.try_into().ok())
    }

    fn take_mlp(&mut self, [gate, up, down]: [&str; 3], outer_shape: &[usize], width: usize) -> Result<MlpTensors> {
        let input_shape = [outer_shape, &[width, self.config.hidden_size]].concat();
        Ok(MlpTensors {
            gate: self.take_weight(gate, &input_shape)?,
            up: self.take_weight(up, &input_shape)?,
            down: self.take_weight(down, &[outer_shape, &[self.config.hidden_size, width]].concat())?,
        })
    }

    fn take_experts(&mut self, names: &ExpertNames, experts: &ExpertConfig) -> Result<Vec<MlpTensors>> {
        let (count, width, hidden_size) = (experts.expert_count, experts.ffn_size, self.config.hidden_size);
        // Expert `index` has its gate rows at `index * stride`, and its up rows at `index * stride + up_offset`.
        let (stack, stride, up_offset) = match *names {
            ExpertNames::Stacked(names) => (self.take_mlp(names, &[count], width)?, width, 0),
            ExpertNames::Fused { gate_up, down } => {
                let gate = self.take(gate_up, "", &[count, 2 * width, hidden_size])?;
                let down = self.take(down, "", &[count, hidden_size, width])?;
                (MlpTensors { up: gate.clone(), gate, down }, 2 * width, width)
            }
            ExpertNames::Separate { prefix, names } => {
                let take_expert = |index| {
                    let names = names.map(|name| format!("{prefix}{index}.{name}"));
                    self.take_mlp(names.each_ref().map(String::as_str), &[], width)
                };
                return (0..count).map(take_expert).collect();
            }
        };
        let select_expert = |index: usize| MlpTensors {
            gate: stack.gate.select_rows(index * stride..index * stride + width),
            up: stack.up.select_rows(index * stride + up_offset..index * stride + up_offset + width),
            down: stack.down.select_rows(index * hidden_size..(index + 1) * hidden_size),
        };
        Ok((0..count).map(select_expert).collect())
    }

    fn bind_layer(&mut self, layer_index: usize, schema: &TensorSchema) -> Result<LayerTensors> {
        let (names, config) = (&schema.names, self.config);
        let hidden_size = config.hidden_size;
        let (query_size, kv_size) = (config.head_count * config.head_size, config.kv_head_count * config.head_size);
        let experts = config.get_layer_experts(layer_index);
        let dense_names = if experts.is_some() { names.shared_expert } else { names.dense };
        let dense_width = config.get_dense_ffn_size(layer_index);
        let output_bias = self.take_vectors(Presence::Optional, [names.attention_output], ".bias", [hidden_size])?;
        let mut layer = LayerTensors {
            attention_norm: self.take_weight(names.attention_norm, &[hidden_size])?,
            qkv: [
                self.take_weight(names.qkv[0], &[query_size, hidden_size])?,
                self.take_weight(names.qkv[1], &[kv_size, hidden_size])?,
                self.take_weight(names.qkv[2], &[kv_size, hidden_size])?,
            ],
            qkv_bias: self.take_vectors(schema.qkv_bias, names.qkv, ".bias", [query_size, kv_size, kv_size])?,
            query_key_norm: self.take_vectors(
                schema.query_key_norm,
                names.query_key_norm,
                ".weight",
                [config.head_size; 2],
            )?,
            output: self.take_weight(names.attention_output, &[hidden_size, query_size])?,
            output_bias: output_bias.map(|[bias]| bias),
            ffn_norm: self.take_weight(names.ffn_norm, &[hidden_size])?,
            dense: (dense_width > 0).then(|| self.take_mlp(dense_names, &[], dense_width)).transpose()?,
            router: None,
            selection_bias: None,
            experts: Vec::new(),
        };
        if let Some(experts) = experts {
            let bias = self.take_vectors(Presence::Optional, [names.selection_bias], "", [experts.expert_count])?;
            layer.selection_bias = bias.map(|[bias]| bias);
            layer.router = Some(self.take_weight(names.router, &[experts.expert_count, hidden_size])?);
            layer.experts = self.take_experts(&names.experts, experts)?;
        }
        Ok(layer)
    }
}

impl ModelTensors {
    /// Returns whether more than half of the weights of the attention and MLP matrices have at least 8 bits.
    pub fn is_mostly_8_bit_or_wider(&self) -> bool {
        let (mut wide_count, mut total_count) = (0, 0);
        for layer in &self.layers {
            let mlp_tensors = layer.dense.iter().chain(&layer.experts).flat_map(|mlp| [&mlp.gate, &mlp.up, &mlp.down]);
            for tensor in layer.qkv.iter().chain([&layer.output]).chain(mlp_tensors) {
                let weight_count = tensor.row_count * tensor.column_count;
                wide_count += if tensor.is_8_bit_or_wider() { weight_count } else { 0 };
                total_count += weight_count;
            }
        }
        wide_count > total_count / 2
    }

    /// Quantizes the float matrices of every layer, except routers, to `weight_type`. The embedding and output
    /// matrices become Q8_0, because their error reaches the logits directly.
    pub(crate) fn set_quantization(&mut self, weight_type: WeightType) -> Result<()> {
        ensure!(
            matches!(weight_type, WeightType::Q8_0 | WeightType::Q4_0),
            "quantization at load supports Q8_0 and Q4_0, not {weight_type}"
        );
        self.embedding.set_quantization(WeightType::Q8_0);
        self.output.set_quantization(WeightType::Q8_0);
        for layer in &mut self.layers {
            let mlps = layer.dense.iter_mut().chain(&mut layer.experts);
            let mlp_tensors = mlps.flat_map(|mlp| [&mut mlp.gate, &mut mlp.up, &mut mlp.down]);
            for tensor in layer.qkv.iter_mut().chain([&mut layer.output]).chain(mlp_tensors) {
                tensor.set_quantization(weight_type);
            }
        }
        Ok(())
    }
}
