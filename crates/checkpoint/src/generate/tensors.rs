//! The tensors of a generated model, and the distribution of each.

use caldera_kernels::WeightType;

use super::shape::{GeneratedShape, WeightTypeMix};
use super::tokenizer::get_first_word_id;
use super::values::{Distribution, Recipe, list_router_gains};
use crate::architecture::{Architecture, Presence};
use crate::binding::ExpertNames;
use crate::gguf::get_tensor_names;
use crate::tensor::TensorEntry;

// Each gain is the RMS of a matrix's output for an input of RMS 1.
/// Attention scores have standard deviation `QUERY_KEY_GAIN` squared.
const QUERY_KEY_GAIN: f32 = 1.7;
const ATTENTION_OUTPUT_GAIN: f32 = 0.1;
const FFN_OUTPUT_GAIN: f32 = 0.2;
const LOGIT_GAIN: f32 = 4.0;

struct TensorList<'a> {
    shape: &'a GeneratedShape,
    prefix: String,
    matrix_count: usize,
    tensors: Vec<(TensorEntry, Recipe)>,
}

impl TensorList<'_> {
    fn add_tensor(&mut self, name: &str, shape: &[usize], weight_type: WeightType, distribution: Distribution) {
        let (name, stored_type) = (format!("{}{name}", self.prefix), weight_type);
        let entry = TensorEntry { name, stored_type, shape: shape.to_vec(), offset: 0 };
        self.tensors.push((entry, Recipe { weight_type, distribution }));
    }

    fn add_norm(&mut self, name: &str, size: usize, gain: f32) {
        let distribution = Distribution::Uniform { mean: gain, radius: 0.1 * gain };
        self.add_tensor(&format!("{name}.weight"), &[size], WeightType::F32, distribution);
    }

    fn add_bias(&mut self, name: &str, size: usize) {
        self.add_tensor(name, &[size], WeightType::F32, Distribution::Uniform { mean: 0.0, radius: 0.2 });
    }

    fn add_matrix(&mut self, name: &str, shape: &[usize], distribution: Distribution) {
        let weight_type = match &self.shape.weight_types {
            WeightTypeMix::Uniform(weight_type) => *weight_type,
            WeightTypeMix::Cycle(types) => {
                types.iter().copied().cycle().nth(self.matrix_count).unwrap_or(WeightType::F32)
            }
        };
        let has_whole_blocks = shape[shape.len() - 1].is_multiple_of(weight_type.get_block_width());
        self.matrix_count += 1;
        let weight_type = if has_whole_blocks { weight_type } else { WeightType::Q8_0 };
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

    fn add_mlp(&mut self, [gate, up, down]: [&str; 3], outer_shape: &[usize], output_gain: f32) {
        let (hidden_size, ffn_size) = (self.shape.hidden_size, self.shape.ffn_size);
        let distribute = if outer_shape.is_empty() { Distribution::Normal } else { Distribution::RandomBlocks };
        self.add_matrix(gate, &[outer_shape, &[ffn_size, hidden_size]].concat(), distribute(1.0));
        self.add_matrix(up, &[outer_shape, &[ffn_size, hidden_size]].concat(), distribute(1.0));
        self.add_matrix(down, &[outer_shape, &[hidden_size, ffn_size]].concat(), distribute(output_gain));
    }

    fn add_layer(&mut self, layer_index: usize) {
        let shape = self.shape;
        let (names, description) = (get_tensor_names(shape.architecture), shape.architecture.get_description());
        let is_glm = shape.architecture == Architecture::Glm4Moe;
        let (query_size, kv_size) = (shape.head_count * shape.head_size, shape.kv_head_count * shape.head_size);
        // With fewer layers, each contributes more to the residual.
        let output_scale = (96.0 / shape.layer_count as f32).sqrt();
        self.prefix = format!("{}{layer_index}.", names.layer_prefix);

        self.add_norm(names.attention_norm, shape.hidden_size, 1.0);
        let projections = [(query_size, QUERY_KEY_GAIN), (kv_size, QUERY_KEY_GAIN), (kv_size, 1.0)];
        for (name, (size, gain)) in names.qkv.into_iter().zip(projections) {
            self.add_matrix(name, &[size, shape.hidden_size], Distribution::Normal(gain));
            if description.qkv_bias == Presence::Required || is_glm {
                self.add_bias(&format!("{name}.bias"), size);
            }
        }
        if description.query_key_norm != Presence::Absent {
            names.query_key_norm.iter().for_each(|name| self.add_norm(name, shape.head_size, QUERY_KEY_GAIN));
        }
        let output_distribution = Distribution::Normal(ATTENTION_OUTPUT_GAIN * output_scale);
        self.add_matrix(names.attention_output, &[shape.hidden_size, query_size], output_distribution);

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
        if is_glm {
            self.add_bias(names.selection_bias, shape.expert_count);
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
    (0..shape.layer_count).for_each(|layer_index| list.add_layer(layer_index));
    list.prefix.clear();
    list.add_norm(names.output_norm, shape.hidden_size, 1.0);
    if !shape.has_tied_embeddings {
        list.add_vocabulary_matrix(names.output, output);
    }
    list.tensors
}
