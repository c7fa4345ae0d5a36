//! The names of the tensors in safetensors files.

use crate::binding::{ExpertNames, LatentNames, PredictionNames, TensorNames};
use crate::tensor::TensorTable;

pub(super) const TENSOR_NAMES: TensorNames = TensorNames {
    embedding: "model.embed_tokens",
    output_norm: "model.norm",
    output: "lm_head",
    layer_prefix: "model.layers.",
    attention_norm: "input_layernorm",
    qkv: ["self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"],
    fused_qkv: None,
    has_chunked_qkv: false,
    sinks: &["self_attn.attention_sink_bias", "self_attn.sinks"],
    latent: LatentNames {
        query_down: ["self_attn.q_a_proj", "self_attn.q_a_layernorm"],
        query_up: "self_attn.q_b_proj",
        kv_down: ["self_attn.kv_a_proj_with_mqa", "self_attn.kv_a_layernorm"],
        kv_up: "self_attn.kv_b_proj",
        head_projections: None,
        indexer: [
            "self_attn.indexer.wq_b",
            "self_attn.indexer.wk",
            "self_attn.indexer.k_norm",
            "self_attn.indexer.weights_proj",
        ],
    },
    prediction: PredictionNames {
        input: ["enorm", "hnorm", "eh_proj"],
        output_norms: ["shared_head.norm", "final_layernorm"],
        vocabulary: ["embed_tokens", "shared_head.head"],
    },
    query_key_norm: ["self_attn.q_norm", "self_attn.k_norm"],
    attention_output: "self_attn.o_proj",
    ffn_norm: "post_attention_layernorm",
    dense: ["mlp.gate_proj", "mlp.up_proj", "mlp.down_proj"],
    shared_expert: ["mlp.shared_experts.gate_proj", "mlp.shared_experts.up_proj", "mlp.shared_experts.down_proj"],
    router: "mlp.gate",
    selection_bias: "mlp.gate.e_score_correction_bias",
    experts: ExpertNames::Separate { prefix: "mlp.experts.", names: ["gate_proj", "up_proj", "down_proj"] },
};

/// For a model that also has a vision encoder.
pub(super) const MULTIMODAL_TENSOR_NAMES: TensorNames = TensorNames {
    embedding: "language_model.model.embed_tokens",
    output_norm: "language_model.model.norm",
    output: "language_model.lm_head",
    layer_prefix: "language_model.model.layers.",
    ..TENSOR_NAMES
};

/// The router, gate-up and down names of the layouts that fuse all experts of a layer.
const FUSED_EXPERT_NAMES: [[&str; 3]; 3] = [
    ["block_sparse_moe.router.layer", "block_sparse_moe.input_linear.weight", "block_sparse_moe.output_linear.weight"],
    ["block_sparse_moe.router", "block_sparse_moe.experts.gate_up_proj", "block_sparse_moe.experts.down_proj"],
    ["mlp.gate", "mlp.experts.gate_up_proj", "mlp.experts.down_proj"],
];

/// The expert layout depends on the Transformers version that saved the model, not on `config.json`.
pub(super) fn detect_expert_names(table: &TensorTable, names: &mut TensorNames) {
    for [router, gate_up, down] in FUSED_EXPERT_NAMES {
        if table.list_names().any(|name| name.ends_with(gate_up)) {
            (names.router, names.experts) = (router, ExpertNames::Fused { gate_up, down });
        }
    }
}
