//! The tensors of a generated model, and the distribution of each.

use caldera_kernels::WeightType;

use super::shape::{GeneratedAttention, GeneratedShape, WeightTypeMix};
use super::tokenizer::get_first_word_id;
use super::values::{Distribution, Recipe, list_router_gains};
use crate::architecture::{Architecture, AttentionFamily, Presence};
use crate::binding::ExpertNames;
use crate::config::Scoring;
use crate::gguf::get_tensor_names;
use crate::tensor::TensorEntry;

// Each gain is the RMS of a matrix's output for an input of RMS 1.
/// Attention scores have standard deviation `QUERY_KEY_GAIN` squared.
pub(super) const QUERY_KEY_GAIN: f32 = 1.7;
pub(super) const ATTENTION_OUTPUT_GAIN: f32 = 0.1;
pub(super) const FFN_OUTPUT_GAIN: f32 = 0.2;
const LOGIT_GAIN: f32 = 4.0;

pub(super) struct TensorList<'a> {
    pub shape: &'a GeneratedShape,
    prefix: String,
    matrix_count: usize,
    tensors: Vec<(TensorEntry, Recipe)>,
}

impl TensorList<'_> {
    pub fn add_tensor(&mut self, name: &str, shape: &[usize], weight_type: WeightType, distribution: Distribution) {
        let (name, stored_type) = (format!("{}{name}", self.prefix), weight_type);
        let entry = TensorEntry { name, stored_type, raw_type: None, shape: shape.to_vec(), offset: 0 };
        self.tensors.push((entry, Recipe { weight_type, distribution }));
    }

    pub fn add_norm(&mut self, name: &str, size: usize, gain: f32) {
        let distribution = Distribution::Uniform { mean: gain, radius: 0.1 * gain };
        self.add_tensor(&format!("{name}.weight"), &[size], WeightType::F32, distribution);
    }

    fn add_bias(&mut self, name: &str, size: usize) {
        self.add_tensor(name, &[size], WeightType::F32, Distribution::Uniform { mean: 0.0, radius: 0.2 });
    }

    pub fn add_matrix(&mut self, name: &str, shape: &[usize], distribution: Distribution) {
        let weight_type = match &self.shape.weight_types {
            WeightTypeMix::Uniform(weight_type) => *weight_type,
            WeightTypeMix::Cycle(types) => {
                types.iter().copied().cycle().nth(self.matrix_count).unwrap_or(WeightType::F32)
            }
        };
        let has_whole_blocks = shape[shape.len() - 1].is_multiple_of(weight_type.get_block_width());
        self.matrix_count += 1;
        let substitute = if shape[shape.len() - 1].is_multiple_of(32) { WeightType::Q8_0 } else { WeightType::F32 };
        let weight_type = if has_whole_blocks { weight_type } else { substitute };
        self.add_tensor(&format!("{name}.weight"), shape, weight_type, distribution);
    }

    /// A successor logit needs chosen values, for which K-quants have no encoder, so they become Q8_0.
    fn add_vocabulary_matrix(&mut self, name: &str, distribution: Distribution) {
        self.add_matrix(name, &[self.shape.vocabulary_size, self.shape.hidden_size], distribution);
        let (entry, recipe) = self.tensors.last_mut().expect("add_matrix appends a tensor");
        if self.shape.successor_logit > 0.0 && recipe.weight_type.get_block_width() == 256 {
            (entry.stored_type, recipe.weight_type) = (WeightType::Q8_0, WeightType::Q8_0);
        }
    }

    pub fn add_mlp(&mut self, [gate, up, down]: [&str; 3], outer_shape: &[usize], output_gain: f32) {
        let (hidden_size, ffn_size) = (self.shape.hidden_size, self.shape.ffn_size);
        let distribute = if outer_shape.is_empty() { Distribution::Normal } else { Distribution::RandomBlocks };
        self.add_matrix(gate, &[outer_shape, &[ffn_size, hidden_size]].concat(), distribute(1.0));
        self.add_matrix(up, &[outer_shape, &[ffn_size, hidden_size]].concat(), distribute(1.0));
        self.add_matrix(down, &[outer_shape, &[hidden_size, ffn_size]].concat(), distribute(output_gain));
    }

    /// Returns the size of a head's value.
    fn add_grouped_attention(&mut self, layer_index: usize) -> usize {
        let shape = self.shape;
        let (names, description) = (get_tensor_names(shape.architecture), shape.architecture.get_description());
        let has_windows = description.attention == AttentionFamily::Windowed;
        let value_size = if has_windows { shape.attention.value_size } else { shape.head_size };
        let kv_head_count = shape.get_layer_kv_head_count(layer_index);
        let projections = [
            (shape.head_count * shape.head_size, QUERY_KEY_GAIN),
            (kv_head_count * shape.head_size, QUERY_KEY_GAIN),
            (kv_head_count * value_size, 1.0),
        ];
        for (name, (size, gain)) in names.qkv.into_iter().zip(projections) {
            self.add_matrix(name, &[size, shape.hidden_size], Distribution::Normal(gain));
            if description.qkv_bias == Presence::Required || shape.architecture == Architecture::Glm4Moe {
                self.add_bias(&format!("{name}.bias"), size);
            }
        }
        if description.query_key_norm != Presence::Absent {
            names.query_key_norm.iter().for_each(|name| self.add_norm(name, shape.head_size, QUERY_KEY_GAIN));
        }
        if has_windows && !shape.is_global_layer(layer_index) {
            self.add_tensor(
                names.sinks[0],
                &[shape.head_count],
                WeightType::F32,
                Distribution::Uniform { mean: 4.0, radius: 2.0 },
            );
        }
        value_size
    }

    /// Returns the size of a head's value.
    fn add_latent_attention(&mut self, has_indexer: bool) -> usize {
        let &GeneratedShape { architecture, hidden_size, head_count, head_size, attention: sizes, .. } = self.shape;
        let is_glm5_next = architecture == Architecture::Glm5Next;
        let sizes = GeneratedAttention { rope_size: if is_glm5_next { 0 } else { sizes.rope_size }, ..sizes };
        let (names, strong, unit) = (
            get_tensor_names(architecture).latent,
            || Distribution::Normal(QUERY_KEY_GAIN),
            || Distribution::Normal(1.0),
        );
        self.add_matrix(names.query_down[0], &[sizes.query_rank, hidden_size], unit());
        self.add_norm(names.query_down[1], sizes.query_rank, 1.0);
        self.add_matrix(names.query_up, &[head_count * head_size, sizes.query_rank], strong());
        self.add_matrix(names.kv_down[0], &[sizes.latent_size + sizes.rope_size, hidden_size], strong());
        self.add_norm(names.kv_down[1], sizes.latent_size, 1.0);
        let [key_name, value_name] = names.head_projections.expect("GGUF has these names");
        let key_size = head_size.saturating_sub(sizes.rope_size);
        let key_gain = QUERY_KEY_GAIN * (key_size as f32 / sizes.latent_size as f32).sqrt();
        self.add_matrix(key_name, &[head_count, sizes.latent_size, key_size], Distribution::Normal(key_gain));
        self.add_matrix(value_name, &[head_count, sizes.value_size, sizes.latent_size], unit());
        if has_indexer {
            let [query_name, key_name, norm_name, weight_name] = names.indexer;
            self.add_matrix(query_name, &[sizes.index_head_count * sizes.index_head_size, sizes.query_rank], unit());
            self.add_matrix(key_name, &[sizes.index_head_size, hidden_size], unit());
            self.add_norm(norm_name, sizes.index_head_size, 1.0);
            self.add_bias(&format!("{norm_name}.bias"), sizes.index_head_size);
            self.add_matrix(weight_name, &[sizes.index_head_count, hidden_size], unit());
        }
        if is_glm5_next {
            self.add_pool_tensors();
        }
        sizes.value_size
    }

    fn add_layer(&mut self, layer_index: usize) {
        let shape = self.shape;
        let (names, description) = (get_tensor_names(shape.architecture), shape.architecture.get_description());
        // With fewer layers, each contributes more to the residual.
        let output_scale = (96.0 / shape.layer_count as f32).sqrt();
        self.prefix = format!("{}{layer_index}.", names.layer_prefix);
        if shape.architecture == Architecture::Deepseek41 {
            return self.add_deepseek_v41_layer(layer_index, output_scale);
        }
        if layer_index == shape.layer_count {
            let [embedding_norm, hidden_norm, projection] = names.prediction.input;
            for name in [embedding_norm, hidden_norm, names.prediction.output_norms[0]] {
                self.add_norm(name, shape.hidden_size, 1.0);
            }
            self.add_matrix(projection, &[shape.hidden_size, 2 * shape.hidden_size], Distribution::Normal(1.0));
        }

        self.add_norm(names.attention_norm, shape.hidden_size, 1.0);
        if shape.architecture == Architecture::Glm5Next && layer_index < shape.layer_count {
            self.add_stream_tensors();
        }
        let value_size = match description.attention {
            _ if shape.is_delta_layer(layer_index) => self.add_delta_rule(),
            AttentionFamily::Latent { indexer } => {
                self.add_latent_attention(indexer.is_some() && shape.is_global_layer(layer_index))
            }
            _ => self.add_grouped_attention(layer_index),
        };
        let output_distribution = Distribution::Normal(ATTENTION_OUTPUT_GAIN * output_scale);
        self.add_matrix(
            names.attention_output,
            &[shape.hidden_size, shape.head_count * value_size],
            output_distribution,
        );

        self.add_norm(names.ffn_norm, shape.hidden_size, 1.0);
        let output_gain = FFN_OUTPUT_GAIN * output_scale;
        if layer_index < shape.get_leading_dense_layer_count() {
            return self.add_mlp(names.dense, &[], output_gain);
        }
        let router_shape = [shape.expert_count, shape.hidden_size];
        self.add_tensor(
            &format!("{}.weight", names.router),
            &router_shape,
            WeightType::F32,
            Distribution::NormalByRow(list_router_gains(shape.expert_count, shape.routing_skew, layer_index)),
        );
        if let ExpertNames::Stacked(expert_names) = names.experts {
            self.add_mlp(expert_names, &[shape.expert_count], output_gain);
        }
        if description.scoring == Some(Scoring::Sigmoid) {
            self.add_bias(names.selection_bias, shape.expert_count);
        }
        if shape.has_shared_expert() {
            self.add_mlp(names.shared_expert, &[], output_gain);
        }
    }
}

/// Returns the tensors in file order. Their offsets are not assigned.
pub(super) fn list_tensors(shape: &GeneratedShape) -> Vec<(TensorEntry, Recipe)> {
    let names = get_tensor_names(shape.architecture);
    let mut list = TensorList { shape, prefix: String::new(), matrix_count: 0, tensors: Vec::new() };
    let word_ids = get_first_word_id(shape.vocabulary_size)..shape.vocabulary_size;
    let output = Distribution::Logits { gain: LOGIT_GAIN, word_ids, successor_logit: shape.successor_logit };
    let embedding = Distribution::Normal((shape.hidden_size as f32).sqrt());
    list.add_vocabulary_matrix(names.embedding, if shape.has_tied_embeddings { output.clone() } else { embedding });
    (0..shape.count_blocks()).for_each(|layer_index| list.add_layer(layer_index));
    list.prefix.clear();
    list.add_norm(names.output_norm, shape.hidden_size, 1.0);
    if !shape.has_tied_embeddings {
        list.add_vocabulary_matrix(names.output, output);
    }
    list.tensors
}
