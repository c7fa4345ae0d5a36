"""Seeded random Transformers models in which every parameter affects the logits."""

from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from convert_to_gguf import create_encoder, write_gguf
from gguf import GGMLQuantizationType

VOCABULARY_SIZE = 301
# With this gain on queries and keys, attention scores have a standard deviation near 3, so a few positions dominate.
QUERY_KEY_GAIN = 1.7

COMMON_OPTIONS = {
    "vocab_size": VOCABULARY_SIZE,
    "hidden_size": 96,
    "intermediate_size": 160,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "head_dim": 32,
    "max_position_embeddings": 65536,
    "rms_norm_eps": 1e-3,
    "tie_word_embeddings": False,
}
EXPERT_OPTIONS = {"num_experts_per_tok": 3, "moe_intermediate_size": 64, "norm_topk_prob": True}
LATENT_OPTIONS = {
    **EXPERT_OPTIONS,
    "n_routed_experts": 12,
    "first_k_dense_replace": 1,
    "num_key_value_heads": 6,
    "q_lora_rank": 64,
    "kv_lora_rank": 96,
    "qk_nope_head_dim": 32,
    "qk_rope_head_dim": 16,
    "v_head_dim": 64,
}
INDEXER_OPTIONS = {"index_n_heads": 16, "index_head_dim": 32, "index_topk": 48}
MODEL_OPTIONS: dict[str, dict[str, Any]] = {
    "llama": {},
    "qwen2": {},
    "qwen3": {},
    "qwen3_moe": {**EXPERT_OPTIONS, "num_experts": 8},
    "granitemoe": {
        "num_local_experts": 8,
        "num_experts_per_tok": 3,
        "attention_multiplier": 0.125,
        "embedding_multiplier": 3.0,
        "residual_multiplier": 0.6,
        "logits_scaling": 2.0,
    },
    "glm4_moe": {
        **EXPERT_OPTIONS,
        "n_routed_experts": 8,
        "n_shared_experts": 2,
        "routed_scaling_factor": 2.5,
        "attention_bias": True,
        "use_qk_norm": True,
    },
    "smollm3": {"num_hidden_layers": 4, "pad_token_id": None, "bos_token_id": 1, "eos_token_id": 2},
    "deepseek_v3": {**LATENT_OPTIONS, "n_group": 4, "topk_group": 2},
    "deepseek_v32": {**LATENT_OPTIONS, **INDEXER_OPTIONS, "n_group": 3, "topk_group": 2},
    "glm_moe_dsa": {**LATENT_OPTIONS, **INDEXER_OPTIONS, "index_topk_pattern": "FS"},
    "mimo_v2_flash": {
        **EXPERT_OPTIONS,
        "n_routed_experts": 8,
        "num_key_value_heads": 1,
        "head_dim": 48,
        "v_head_dim": 32,
        "sliding_window": 21,
    },
}


def create_model(
    model_type: str, rope: dict[str, Any] | None = None, query_key_gain: float = QUERY_KEY_GAIN, **options: Any
) -> Any:
    rope_parameters = {"rope_type": "default", "rope_theta": 50_000.0, **(rope or {})}
    if model_type == "mimo_v2_flash":
        full_rope = {**rope_parameters, "partial_rotary_factor": 0.334}
        window_rope = {"rope_type": "default", "rope_theta": 2000.0, "partial_rotary_factor": 0.334}
        rope_parameters = {"full_attention": full_rope, "sliding_attention": window_rope}
    options = {**COMMON_OPTIONS, **MODEL_OPTIONS[model_type], "rope_parameters": rope_parameters, **options}
    if "qk_rope_head_dim" in options:
        del options["head_dim"]
    model = transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(model_type, **options))
    if model_type == "glm_moe_dsa":
        # Transformers keeps DeepSeek's 1e-6 for these norms, whereas the publisher's code uses the declared epsilon.
        for layer in model.model.layers:
            for norm in (layer.self_attn.q_a_layernorm, layer.self_attn.kv_a_layernorm):
                norm.variance_epsilon = model.config.rms_norm_eps
    return randomize_weights(model, query_key_gain)


def randomize_weights(model: Any, query_key_gain: float = QUERY_KEY_GAIN, seed: int = 1) -> Any:
    generator = torch.Generator().manual_seed(seed)
    for name, tensor in model.state_dict().items():
        noise = torch.randn(tensor.shape, generator=generator)
        gain = query_key_gain if "self_attn.q_" in name or "self_attn.k_" in name else 1.0
        if name.endswith("bias"):
            tensor.copy_(0.2 * noise)
        elif name.endswith("sinks"):
            tensor.copy_(5 + noise)
        elif tensor.ndim == 1:
            tensor.copy_(gain * (1 + 0.2 * noise))
        else:
            tensor.copy_(gain * noise / tensor.shape[-1] ** 0.5)
    return model.eval()


def save_model(model: Any, file_format: str, directory: Path) -> Path:
    if file_format == "safetensors":
        model.save_pretrained(directory, max_shard_size="500KB")
        return directory
    write_gguf(model, directory / "model.gguf", create_encoder(GGMLQuantizationType.F32))
    return directory / "model.gguf"


def generate_token_ids(token_count: int) -> list[int]:
    return list(map(int, np.random.default_rng(2).integers(0, VOCABULARY_SIZE, token_count)))
