//! Generated models with the architecture of DeepSeek V4.1. GGUF has no names for it, so such a file has the tensor names
//! of the published model, and its `config.json` as one metadata value.
//!
//! `GeneratedShape::kv_head_count` counts the groups of heads, `latent_size` is the size of an entry, and `value_size`
//! that of a group's output.

use caldera_kernels::{STREAM_COUNT, WeightType};
use serde_json::{Value, json};

use super::shape::{GeneratedShape, WeightTypeMix};
use super::tensors::{ATTENTION_OUTPUT_GAIN, FFN_OUTPUT_GAIN, QUERY_KEY_GAIN, TensorList};
use super::values::{Distribution, list_router_gains};
use crate::binding::{ExpertNames, TensorNames};
use crate::ngrams::NgramConfig;
use crate::transformers::deepseek_v41;

const EXPERT_NAMES: [&str; 3] = ["ffn.experts.w1", "ffn.experts.w3", "ffn.experts.w2"];
pub(crate) const NAMES: TensorNames =
    TensorNames { experts: ExpertNames::Stacked(EXPERT_NAMES), ..deepseek_v41::NAMES };

/// The published model's counts of layers for each that has only a window, and for each source of entries of two tokens.
const LAYERS_PER_WINDOW_LAYER: usize = 20;
const LAYERS_PER_POOLED_SOURCE: usize = 6;
const CANDIDATE_BLOCK_SIZE: usize = 8;

/// The sizes of the n-gram tables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeneratedNgrams {
    /// A model with fewer layers has no table.
    pub layers_per_table: usize,
    pub head_count: usize,
    pub row_size: usize,
    pub min_column_row_count: usize,
}

/// The roles of the layers, in the proportions of the published model, which has 40.
struct Schedule {
    ratios: Vec<usize>,
    entry_sources: Vec<usize>,
    indexers: Vec<usize>,
    candidate_source: Option<usize>,
    ngram_layers: Vec<usize>,
}

impl Schedule {
    fn new(shape: &GeneratedShape) -> Self {
        let (count, layers_per_table) = (shape.layer_count, shape.ngrams.layers_per_table);
        let (first, half) = if count < 4 { (0, count) } else { ((count / LAYERS_PER_WINDOW_LAYER).max(1), count / 2) };
        let (pooled_sources, candidate_source) =
            ((first..half).step_by(LAYERS_PER_POOLED_SOURCE), (half..count).next());
        Self {
            ratios: (0..count).map(|index| if index < first { 0 } else { 1 + usize::from(index < half) }).collect(),
            entry_sources: pooled_sources.clone().chain(candidate_source).collect(),
            indexers: pooled_sources.chain((half..count).step_by(shape.attention.layer_interval)).collect(),
            candidate_source,
            ngram_layers: (0..count / layers_per_table).map(|index| 1 + index * (2 * layers_per_table / 3)).collect(),
        }
    }
}

pub(super) fn build_config(shape: &GeneratedShape) -> Value {
    let (schedule, sizes, top_k) = (Schedule::new(shape), shape.attention, shape.attention.attended_token_count);
    let attention = json!({
        "num_attention_heads": shape.head_count,
        "o_groups": shape.kv_head_count,
        "o_lora_rank": sizes.value_size,
        "head_dim": sizes.latent_size,
        "qk_rope_head_dim": sizes.rope_size,
        "q_lora_rank": sizes.query_rank,
        "sliding_window": top_k.div_ceil(4),
        "rope_theta": 10_000,
        "compress_rope_theta": 160_000,
        "rope_scaling": {"factor": 16, "original_max_position_embeddings": 65_536},
        "compress_ratios": schedule.ratios,
        "kv_source_layer_ids": schedule.entry_sources,
        "index_source_layer_ids": schedule.indexers,
        "index_n_heads": sizes.index_head_count,
        "index_head_dim": sizes.index_head_size,
        "index_topk": top_k,
        "candidate_source_layer_id": schedule.candidate_source.map_or(-1, |index| index as i64),
        "candidate_topk_blocks": (top_k * top_k / 128).max(top_k / CANDIDATE_BLOCK_SIZE + 2),
        "candidate_block_size": CANDIDATE_BLOCK_SIZE,
    });
    json!({
        "model_type": "deepseek_v41",
        "text_config": attention,
        "num_hidden_layers": shape.layer_count,
        "hidden_size": shape.hidden_size,
        "vocab_size": shape.vocabulary_size,
        "max_position_embeddings": shape.context_length,
        "tie_word_embeddings": shape.has_tied_embeddings,
        "rms_norm_eps": 1e-20,
        "swiglu_limit": 10,
        "n_routed_experts": shape.expert_count,
        "num_experts_per_tok": shape.active_expert_count,
        "moe_intermediate_size": shape.ffn_size,
        "routed_scaling_factor": 1.5,
        "engram_layer_ids": schedule.ngram_layers,
        "engram_n_heads": shape.ngrams.head_count,
        "engram_head_dim": shape.ngrams.row_size,
        "engram_vocab_size": shape.ngrams.min_column_row_count,
        "engram_compressed_vocab_size": shape.vocabulary_size,
        "engram_pad_token_id": 0,
    })
}

impl TensorList<'_> {
    /// Beside MXFP4 experts, the published model has FP8 matrices, which load as Q8_0.
    fn add_dense_matrix(&mut self, name: &str, shape: &[usize], gain: f32) {
        match self.shape.weight_types {
            WeightTypeMix::Uniform(WeightType::MXFP4) => {
                self.add_tensor(&format!("{name}.weight"), shape, WeightType::Q8_0, Distribution::Normal(gain))
            }
            _ => self.add_matrix(name, shape, Distribution::Normal(gain)),
        }
    }

    fn add_ngrams(&mut self, schedule: &Schedule, layer_index: usize) {
        let (hidden_size, GeneratedNgrams { head_count, row_size, min_column_row_count, .. }) =
            (self.shape.hidden_size, self.shape.ngrams);
        let (token_classes, tables) = Default::default();
        let mut config =
            NgramConfig { head_count, row_size, class_count: 1, padding_token_id: 0, token_classes, tables };
        config.add_tables(&schedule.ngram_layers, min_column_row_count);
        let Some(table) = config.find_table(layer_index) else { return };
        self.add_dense_matrix("engram.embed", &[table.count_rows(), row_size], (row_size as f32).sqrt());
        self.add_dense_matrix(
            "engram.wkv",
            &[(STREAM_COUNT + 1) * hidden_size, config.count_columns() * row_size],
            0.5,
        );
        for name in ["engram.q_weight", "engram.k_weight"] {
            self.add_uniform_values(name, &[STREAM_COUNT, hidden_size], 1.0, 0.2);
        }
    }

    fn add_compressed_attention(&mut self, schedule: &Schedule, layer_index: usize, output_gain: f32) {
        let &GeneratedShape { hidden_size, head_count, kv_head_count: group_count, attention: sizes, .. } = self.shape;
        let (entry_size, output_size) = (sizes.latent_size, group_count * sizes.value_size);
        let mut normalized = vec![
            ("attn.wq_a", "attn.q_norm", [sizes.query_rank, hidden_size]),
            ("attn.wkv", "attn.kv_norm", [entry_size, hidden_size]),
        ];
        if schedule.entry_sources.contains(&layer_index) {
            normalized.push(("attn.compressor.wkv", "attn.compressor.norm", [entry_size, hidden_size]));
            normalized.push(("attn.indexer.wk", "attn.indexer.k_norm", [sizes.index_head_size, entry_size]));
            if schedule.ratios[layer_index] > 1 {
                self.add_dense_matrix("attn.compressor.wgate", &[entry_size, hidden_size], 1.0);
            }
        }
        for (matrix_name, norm_name, shape) in normalized {
            self.add_dense_matrix(matrix_name, &shape, 1.0);
            self.add_norm(norm_name, shape[0], 1.0);
        }
        if schedule.indexers.contains(&layer_index) {
            self.add_dense_matrix(
                "attn.indexer.wq_b",
                &[sizes.index_head_count * sizes.index_head_size, sizes.query_rank],
                1.0,
            );
            self.add_dense_matrix("attn.indexer.weights_proj", &[sizes.index_head_count, hidden_size], 1.0);
        }
        self.add_dense_matrix(
            "attn.wq_b",
            &[head_count * entry_size, sizes.query_rank],
            QUERY_KEY_GAIN * QUERY_KEY_GAIN,
        );
        self.add_uniform_values("attn.attn_sink", &[head_count], 4.0, 2.0);
        self.add_dense_matrix("attn.wo_a", &[output_size, head_count / group_count.max(1) * entry_size], 1.0);
        self.add_dense_matrix(NAMES.attention_output, &[hidden_size, output_size], output_gain);
    }

    pub(super) fn add_deepseek_v41_layer(&mut self, layer_index: usize, output_scale: f32) {
        let &GeneratedShape { hidden_size, expert_count, ffn_size, routing_skew, .. } = self.shape;
        let (schedule, [gate, up, down]) = (Schedule::new(self.shape), NAMES.shared_expert);
        self.add_ngrams(&schedule, layer_index);
        self.add_stream_tensors();
        self.add_norm(NAMES.attention_norm, hidden_size, 1.0);
        self.add_compressed_attention(&schedule, layer_index, ATTENTION_OUTPUT_GAIN * output_scale);
        self.add_norm(NAMES.ffn_norm, hidden_size, 1.0);
        let router_gains = Distribution::NormalByRow(list_router_gains(expert_count, routing_skew, layer_index));
        self.add_tensor("ffn.gate.weight", &[expert_count, hidden_size], WeightType::BF16, router_gains);
        self.add_uniform_values(NAMES.selection_bias, &[expert_count], 0.0, 0.02);
        self.add_mlp(EXPERT_NAMES, &[expert_count], FFN_OUTPUT_GAIN * output_scale);
        [gate, up].into_iter().for_each(|name| self.add_dense_matrix(name, &[ffn_size, hidden_size], 1.0));
        self.add_dense_matrix(down, &[hidden_size, ffn_size], FFN_OUTPUT_GAIN * output_scale);
    }
}
