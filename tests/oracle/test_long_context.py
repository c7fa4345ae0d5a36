"""Every architecture and RoPE type against Transformers, up to position 63,999."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import transformers
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from tiny_models import MODEL_OPTIONS, create_model, generate_token_ids, save_model

# Transformers computes rotation angles in float32, which at position 63,999 is accurate to 0.002 radians.
TOLERANCE = 3e-3
POSITIONS = [1, 8193, 32769, 63999]
TOKEN_IDS = generate_token_ids(64000)

YARN = {"rope_type": "yarn", "factor": 16.0, "original_max_position_embeddings": 4096}
ROPE_TYPES: dict[str, dict[str, Any]] = {
    "none": {},
    "linear": {"rope_type": "linear", "factor": 4.0},
    "llama3": {
        "rope_type": "llama3",
        "factor": 8.0,
        "low_freq_factor": 1.0,
        "high_freq_factor": 4.0,
        "original_max_position_embeddings": 8192,
    },
    "yarn": YARN,
    "yarn-options": {**YARN, "beta_fast": 16.0, "beta_slow": 2.0, "truncate": False, "attention_factor": 1.1},
}
# A llama GGUF file has the interleaved layout, and a qwen2 one the halves layout. GGUF stores llama3 as rope_freqs.
CASES = sorted(
    {(model_type, "gguf", "none") for model_type in MODEL_OPTIONS}
    | {(model_type, "gguf", rope) for model_type in ("llama", "qwen2") for rope in ("linear", "llama3", "yarn")}
    | {("llama", "safetensors", rope) for rope in ("none", "linear", "llama3", "yarn-options")}
    | {(model_type, "safetensors", "yarn") for model_type in MODEL_OPTIONS if model_type != "llama"}
)


def attend_at_positions(
    module: Any, query: torch.Tensor, key: torch.Tensor, value: torch.Tensor, *args: Any, scaling: float, **kwargs: Any
) -> tuple[torch.Tensor, None]:
    """Compute attention only at POSITIONS. In a model with one layer, no other position affects their logits."""
    output = torch.zeros_like(query)
    for position in POSITIONS:
        rows, context = slice(position, position + 1), slice(position + 1)
        output[:, :, rows] = torch.nn.functional.scaled_dot_product_attention(
            query[:, :, rows], key[:, :, context], value[:, :, context], scale=scaling, enable_gqa=True
        )
    return output.transpose(1, 2), None


transformers.AttentionInterface.register("at_positions", attend_at_positions)


def create_long_model(model_type: str, rope_type: str) -> Any:
    options = {"first_k_dense_replace": 0} if model_type == "glm4_moe" else {}
    sizes = {"num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 1, "hidden_size": 32}
    model = create_model(model_type, ROPE_TYPES[rope_type], intermediate_size=32, **sizes, **options)
    model.set_attn_implementation("at_positions")
    return model


@pytest.mark.parametrize(("model_type", "file_format", "rope_type"), CASES)
def test_logits_match_transformers(model_type: str, file_format: str, rope_type: str, tmp_path: Path) -> None:
    model = create_long_model(model_type, rope_type)
    options = ("--positions", ",".join(map(str, POSITIONS)))
    logits = compute_caldera_logits(save_model(model, file_format, tmp_path), [TOKEN_IDS], *options)
    errors = compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)[POSITIONS])
    print(f"errors at positions {POSITIONS}: {np.array2string(errors, precision=5, suppress_small=True)}")
    assert errors.max() < TOLERANCE

    # Control: the comparison detects frequencies that are wrong by 0.1%.
    model.model.rotary_emb.inv_freq *= 1.001
    errors = compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)[POSITIONS])
    assert errors.max() > 10 * TOLERANCE
