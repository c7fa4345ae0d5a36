//! What a generated GLM-5.3-Flash has beyond a model with sparse latent attention.

use caldera_kernels::{STREAM_COEFFICIENT_COUNT, STREAM_COUNT, WeightType};
use serde_json::{Value, json};

use super::shape::GeneratedShape;
use super::tensors::TensorList;
use super::values::Distribution;
use crate::architecture::Architecture;
use crate::delta::DeltaTensors;
use crate::gguf::get_tensor_names;
use crate::mixer_tensors::PoolTensors;

const POOL_SIZE: usize = 4;
const TAP_COUNT: usize = 4;

impl GeneratedShape {
    /// The last of each `layer_interval` layers has sparse attention, as have the last layer of a shorter model and a
    /// multi-token-prediction layer. A delta head has the size of an index head.
    pub(super) fn is_delta_layer(&self, layer_index: usize) -> bool {
        self.architecture == Architecture::Glm5Next
            && layer_index < self.layer_count
            && !(layer_index + 1).is_multiple_of(self.attention.layer_interval.min(self.layer_count))
    }

    /// Returns the `config.json` of the model.
    pub(super) fn build_glm5_next_config(&self) -> Value {
        let (sizes, layers) = (&self.attention, 0..self.layer_count);
        let get_layer_type = |index| if self.is_delta_layer(index) { "linear_attention" } else { "indexed_attention" };
        let get_mlp_type = |index| if index < self.get_leading_dense_layer_count() { "dense" } else { "sparse" };
        let text_config = json!({
            "vocab_size": self.vocabulary_size,
            "hidden_size": self.hidden_size,
            "intermediate_size": self.ffn_size,
            "moe_intermediate_size": self.ffn_size,
            "num_hidden_layers": self.layer_count,
            "num_nextn_predict_layers": usize::from(self.has_prediction_layer),
            "num_attention_heads": self.head_count,
            "n_routed_experts": self.expert_count,
            "num_experts_per_tok": self.active_expert_count,
            "max_position_embeddings": self.context_length,
            "q_lora_rank": sizes.query_rank,
            "kv_lora_rank": sizes.latent_size,
            "qk_nope_head_dim": self.head_size,
            "v_head_dim": sizes.value_size,
            "index_topk": sizes.attended_token_count.next_multiple_of(POOL_SIZE),
            "index_head_dim": sizes.index_head_size,
            "index_n_heads": sizes.index_head_count,
            "index_kpool": POOL_SIZE,
            "linear_head_dim": sizes.index_head_size,
            "linear_num_heads": self.head_count,
            "linear_conv_kernel_dim": TAP_COUNT,
            "layer_types": Vec::from_iter(layers.clone().map(get_layer_type)),
            "mlp_layer_types": Vec::from_iter(layers.map(get_mlp_type)),
        });
        json!({ "model_type": "glm5_next", "text_config": text_config })
    }
}

impl TensorList<'_> {
    pub(super) fn add_uniform_values(&mut self, name: &str, shape: &[usize], mean: f32, radius: f32) {
        self.add_tensor(name, shape, WeightType::F32, Distribution::Uniform { mean, radius });
    }

    pub(super) fn add_stream_tensors(&mut self) {
        for stage in ["hc_attn", "hc_ffn"] {
            let shape = [STREAM_COEFFICIENT_COUNT, STREAM_COUNT * self.shape.hidden_size];
            self.add_tensor(&format!("{stage}_fn"), &shape, WeightType::F32, Distribution::Normal(1.0));
            self.add_uniform_values(&format!("{stage}_scale"), &[3], 0.5, 0.1);
            self.add_uniform_values(&format!("{stage}_base"), &[STREAM_COEFFICIENT_COUNT], 0.0, 0.5);
        }
    }

    pub(super) fn add_pool_tensors(&mut self) {
        let size = self.shape.attention.index_head_size;
        self.add_tensor(
            PoolTensors::GATE_NAME,
            &[size, self.shape.hidden_size],
            WeightType::BF16,
            Distribution::Normal(1.0),
        );
        self.add_uniform_values(PoolTensors::BIAS_NAME, &[POOL_SIZE, size], 0.0, 1.0);
    }

    /// Returns the size of a head's value.
    pub(super) fn add_delta_rule(&mut self) -> usize {
        let &GeneratedShape { architecture, hidden_size, head_count, attention, .. } = self.shape;
        let (head_size, width) = (attention.index_head_size, head_count * attention.index_head_size);
        for (matrix_name, tap_name) in
            get_tensor_names(architecture).qkv.into_iter().zip(DeltaTensors::CONVOLUTION_NAMES)
        {
            self.add_matrix(matrix_name, &[width, hidden_size], Distribution::Normal(1.0));
            self.add_uniform_values(&format!("{tap_name}.weight"), &[width, 1, TAP_COUNT], 0.0, 1.0);
        }
        for (input_name, output_name) in
            DeltaTensors::LOW_RANK_INPUT_NAMES.into_iter().zip(DeltaTensors::LOW_RANK_OUTPUT_NAMES)
        {
            self.add_matrix(input_name, &[head_size, hidden_size], Distribution::Normal(1.0));
            self.add_matrix(output_name, &[width, head_size], Distribution::Normal(1.0));
        }
        self.add_matrix(DeltaTensors::UPDATE_NAME, &[head_count, hidden_size], Distribution::Normal(1.0));
        self.add_uniform_values(DeltaTensors::LOG_DECAY_RATE_NAME, &[head_count], 0.0, 0.2);
        // The decays then range from about 0.5 to 0.999, so some channels outlast many pages.
        self.add_uniform_values(DeltaTensors::DECAY_BIAS_NAME, &[width], -5.5, 3.0);
        self.add_norm(DeltaTensors::OUTPUT_NORM_NAME, head_size, 1.0);
        head_size
    }
}
