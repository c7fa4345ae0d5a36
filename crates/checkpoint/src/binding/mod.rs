//! Binds the tensors of a file to their roles in the forward pass, and checks their shapes.

mod compressed;
mod mixers;

use crate::architecture::Presence;
use crate::attention::AttentionKind;
use crate::config::{ExpertConfig, ModelConfig};
use crate::error::{Result, refusal};
use crate::roles::{LayerTensors, MlpTensors, ModelTensors, PredictionTensors};
use crate::streams::StreamTensors;
use crate::tensor::{Tensor, TensorTable};

/// The tensor names of one format. Names from `attention_norm` on follow `{layer_prefix}{layer_index}.`. A name lacks
/// its `.weight` or `.bias` suffix unless noted.
#[derive(Clone, Copy)]
pub(crate) struct TensorNames {
    pub embedding: &'static str,
    pub output_norm: &'static str,
    pub output: &'static str,
    pub layer_prefix: &'static str,
    pub attention_norm: &'static str,
    pub qkv: [&'static str; 3],
    /// The rows of all three in one tensor.
    pub fused_qkv: Option<&'static str>,
    /// That tensor has one chunk for each KV head of the layers without a window, with query, key and value rows.
    pub has_chunked_qkv: bool,
    pub query_key_norm: [&'static str; 2],
    /// Alternatives, with their suffixes.
    pub sinks: &'static [&'static str],
    pub latent: LatentNames,
    pub attention_output: &'static str,
    pub ffn_norm: &'static str,
    pub dense: [&'static str; 3],
    pub shared_expert: [&'static str; 3],
    pub router: &'static str,
    /// With its suffix.
    pub selection_bias: &'static str,
    pub experts: ExpertNames,
    pub prediction: PredictionNames,
}

#[derive(Clone, Copy)]
pub(crate) struct LatentNames {
    pub query_down: [&'static str; 2],
    pub query_up: &'static str,
    pub kv_down: [&'static str; 2],
    /// For each head, its key rows and then its value rows.
    pub kv_up: &'static str,
    /// Replace `kv_up` if they are present. Each has one matrix for each head, and the key's are transposed.
    pub head_projections: Option<[&'static str; 2]>,
    /// Query, key, key norm and head weights.
    pub indexer: [&'static str; 4],
}

/// The additional tensors of a multi-token-prediction layer.
#[derive(Clone, Copy)]
pub(crate) struct PredictionNames {
    /// Embedding norm, hidden norm and projection.
    pub input: [&'static str; 3],
    /// Alternatives.
    pub output_norms: [&'static str; 2],
    /// Replace the model's embedding and output matrix if they are present.
    pub vocabulary: [&'static str; 2],
}

#[derive(Clone, Copy)]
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
    /// If those layers have their own numbering: the prefix of the first, and the name of its MLP's norm.
    pub prediction_names: Option<[&'static str; 2]>,
    /// Tensors with these prefixes do not affect the logits of text.
    pub ignored_prefixes: &'static [&'static str],
}

#[derive(Clone)]
pub(crate) struct BoundModel {
    pub config: ModelConfig,
    pub tensors: ModelTensors,
}

/// Returns the model and, if it has one, its first multi-token-prediction layer as a model of its own.
pub(crate) fn bind_tensors(
    mut table: TensorTable,
    config: &ModelConfig,
    schema: &TensorSchema,
) -> Result<(ModelTensors, Option<BoundModel>)> {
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
    let tensors = ModelTensors { embedding, prediction: None, layers, output_norm, output };
    let prediction_model = bind_prediction_model(&mut table, config, schema, &tensors).unwrap_or_else(|error| {
        tracing::warn!("the multi-token-prediction layer is not used: {error}");
        None
    });
    Ok((tensors, prediction_model))
}

/// Files do not describe the layer's kinds of attention and MLP, so they follow from its tensors.
fn bind_prediction_model(
    table: &mut TensorTable,
    target_config: &ModelConfig,
    schema: &TensorSchema,
    target: &ModelTensors,
) -> Result<Option<BoundModel>> {
    let (prefix, ffn_norm) = match schema.prediction_names {
        Some([prefix, ffn_norm]) => (prefix.to_owned(), ffn_norm),
        None => (format!("{}{}.", schema.names.layer_prefix, target_config.layer_count), schema.names.ffn_norm),
    };
    let names = TensorNames { ffn_norm, ..schema.names };
    let PredictionNames { input: [embedding_norm, hidden_norm, projection], output_norms, vocabulary } =
        names.prediction;
    let mut binder = LayerBinder { table, prefix, config: target_config };
    if !binder.has_weight(projection) {
        return Ok(None);
    }
    let mut config = ModelConfig { layer_count: 1, streams: None, ..target_config.clone() };
    if let Some(experts) = &mut config.experts {
        experts.leading_dense_layer_count = usize::from(!binder.has_weight(names.router));
    }
    match &mut config.attention {
        AttentionKind::Grouped { layers_without_rope } => layers_without_rope.clear(),
        AttentionKind::Compressed(_) => return Ok(None),
        AttentionKind::Windowed(window) => {
            window.is_windowed = vec![names.sinks.iter().any(|name| binder.has_tensor(name, ""))]
        }
        AttentionKind::Latent(latent) => {
            latent.delta = None;
            latent.indexer.take_if(|_| !binder.has_weight(names.latent.indexer[0]));
            latent.indexer.iter_mut().for_each(|indexer| indexer.has_indexer = vec![true]);
        }
    }
    config.validate()?;
    binder.config = &config;
    let hidden_size = config.hidden_size;
    let mut take_or_share = |name: &str, shared: &Tensor| match binder.has_weight(name) {
        true => binder.take_weight(name, &[config.vocabulary_size, hidden_size]),
        false => Ok(shared.clone()),
    };
    let tensors = ModelTensors {
        embedding: take_or_share(vocabulary[0], &target.embedding)?,
        output: take_or_share(vocabulary[1], &target.output)?,
        prediction: Some(PredictionTensors {
            embedding_norm: binder.take_weight(embedding_norm, &[hidden_size])?,
            hidden_norm: binder.take_weight(hidden_norm, &[hidden_size])?,
            projection: binder.take_weight(projection, &[hidden_size, 2 * hidden_size])?,
        }),
        layers: vec![binder.bind_layer(0, &TensorSchema { names, ..*schema })?],
        output_norm: match output_norms.into_iter().find(|name| binder.has_weight(name)) {
            Some(name) => binder.take_weight(name, &[hidden_size])?,
            None => target.output_norm.clone(),
        },
    };
    Ok(Some(BoundModel { config, tensors }))
}

fn is_ignored(name: &str, config: &ModelConfig, schema: &TensorSchema) -> bool {
    let layer_index =
        name.strip_prefix(schema.names.layer_prefix).and_then(|rest| rest.split('.').next()?.parse().ok());
    let prediction_index = layer_index.and_then(|index: usize| index.checked_sub(config.layer_count));
    // Old Transformers versions saved the RoPE frequencies, which are a function of the configuration.
    prediction_index.is_some_and(|index| index < schema.prediction_layer_count)
        || name.ends_with(".rotary_emb.inv_freq")
        || schema.ignored_prefixes.iter().any(|prefix| name.starts_with(prefix))
}

struct LayerBinder<'a> {
    table: &'a mut TensorTable,
    prefix: String,
    config: &'a ModelConfig,
}

impl LayerBinder<'_> {
    fn has_tensor(&self, name: &str, suffix: &str) -> bool {
        self.table.get_shape(&format!("{}{name}{suffix}", self.prefix)).is_some()
    }

    fn has_weight(&self, name: &str) -> bool {
        self.has_tensor(name, ".weight")
    }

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
        let is_present = names.iter().any(|name| self.has_tensor(name, suffix));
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
        let attention_norm = self.take_weight(names.attention_norm, &[hidden_size])?;
        let mixer = self.take_mixer(layer_index, schema)?;
        let value_size = config.get_layer_delta(layer_index).map_or(config.value_size, |delta| delta.shape.head_size);
        let experts = config.get_layer_experts(layer_index);
        let dense_names = if experts.is_some() { names.shared_expert } else { names.dense };
        let dense_width = config.get_dense_ffn_size(layer_index);
        let output_bias = self.take_vectors(Presence::Optional, [names.attention_output], ".bias", [hidden_size])?;
        let mut layer = LayerTensors {
            attention_norm,
            mixer,
            output: self.take_weight(names.attention_output, &[hidden_size, config.head_count * value_size])?,
            output_bias: output_bias.map(|[bias]| bias),
            ffn_norm: self.take_weight(names.ffn_norm, &[hidden_size])?,
            dense: (dense_width > 0).then(|| self.take_mlp(dense_names, &[], dense_width)).transpose()?,
            router: None,
            selection_bias: None,
            image_selection_bias: None,
            experts: Vec::new(),
            streams: config
                .streams
                .map(|_| StreamTensors::take_pair(self.table, &self.prefix, hidden_size))
                .transpose()?,
        };
        if let Some(experts) = experts {
            let bias = self.take_vectors(Presence::Optional, [names.selection_bias], "", [experts.expert_count])?;
            layer.selection_bias = bias.map(|[bias]| bias);
            let presence = if config.get_compressed().is_some() { Presence::Optional } else { Presence::Absent };
            let bias = self.take_vectors(presence, [names.selection_bias], "_vl", [experts.expert_count])?;
            layer.image_selection_bias = bias.map(|[bias]| bias);
            layer.router = Some(self.take_weight(names.router, &[experts.expert_count, hidden_size])?);
            layer.experts = self.take_experts(&names.experts, experts)?;
        }
        Ok(layer)
    }
}
