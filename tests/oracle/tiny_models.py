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
}


def create_model(
    model_type: str, rope: dict[str, Any] | None = None, query_key_gain: float = QUERY_KEY_GAIN, **options: Any
) -> Any:
    rope_parameters = {"rope_type": "default", "rope_theta": 50_000.0, **(rope or {})}
    options = {**COMMON_OPTIONS, **MODEL_OPTIONS[model_type], "rope_parameters": rope_parameters, **options}
    model = transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(model_type, **options))
    generator = torch.Generator().manual_seed(1)
    for name, tensor in model.state_dict().items():
        noise = torch.randn(tensor.shape, generator=generator)
        gain = query_key_gain if "self_attn.q_" in name or "self_attn.k_" in name else 1.0
        if name.endswith("bias"):
            tensor.copy_(0.2 * noise)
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
