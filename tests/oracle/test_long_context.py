"""Every architecture and RoPE type against Transformers, up to position 63,999."""

import sys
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
# That error also exchanges a few of the 2,048 tokens that an indexer selects, whose scores are that close.
SPARSE_TOLERANCE = 1e-2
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
    "yarn-all-channels": {**YARN, "mscale": 0.5, "mscale_all_dim": 0.5},
}
# A llama GGUF file has the interleaved layout, and a qwen2 one the halves layout. GGUF stores llama3 as rope_freqs.
CASES = sorted(
    {(model_type, "gguf", "none") for model_type in MODEL_OPTIONS}
    | {(model_type, "gguf", rope) for model_type in ("llama", "qwen2") for rope in ("linear", "llama3", "yarn")}
    | {("llama", "safetensors", rope) for rope in ("none", "linear", "llama3", "yarn-options")}
    | {(model_type, "safetensors", "yarn") for model_type in MODEL_OPTIONS if model_type != "llama"}
    | {("deepseek_v3", "gguf", "yarn-all-channels"), ("mimo_v2_flash-window", "safetensors", "none")}
)


def attend_at_positions(
    module: Any, query: torch.Tensor, key: torch.Tensor, value: torch.Tensor, *args: Any, scaling: float, **kwargs: Any
) -> tuple[torch.Tensor, None]:
    """Compute attention only at POSITIONS. In a model with one layer, no other position affects their logits."""
    output = query.new_zeros(1, query.shape[2], query.shape[1], value.shape[-1])
    attend = sys.modules[type(module).__module__].eager_attention_forward
    for index, position in enumerate(POSITIONS):
        context = torch.arange(position + 1)[-(kwargs.get("sliding_window") or 0) :]
        if "indices" in kwargs:
            context = kwargs["indices"][index]
        rows = slice(position, position + 1)
        output[:, rows], _ = attend(module, query[:, :, rows], key[:, :, context], value[:, :, context], None, scaling)
    return output, None


transformers.AttentionInterface.register("at_positions", attend_at_positions)


class IndexAtPositions(torch.overrides.TorchFunctionMode):
    """Reduces the products of a sparse indexer, whose first operand has one entry for each position, to POSITIONS."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function is torch.matmul and args[0].shape[1] == len(TOKEN_IDS):
            args = (args[0][:, POSITIONS], *args[1:])
        return function(*args, **(kwargs or {}))


def select_at_positions(scores: torch.Tensor, mask: Any, top_k: int, **kwargs: Any) -> list[torch.Tensor]:
    rows = (row[: position + 1] for row, position in zip(scores[0], POSITIONS, strict=True))
    return [row.topk(min(top_k, len(row))).indices for row in rows]


def create_long_model(variant: str, rope_type: str, monkeypatch: pytest.MonkeyPatch) -> Any:
    model_type, _, suffix = variant.partition("-")
    options: dict[str, Any] = {
        "num_hidden_layers": 1,
        "num_attention_heads": 2,
        "num_key_value_heads": 1,
        "hidden_size": 32,
    }
    options_by_key: dict[str, dict[str, Any]] = {
        "n_shared_experts": {"first_k_dense_replace": 0},
        "kv_lora_rank": {"num_key_value_heads": 2},
        "index_topk": {"index_topk": 2048, "index_topk_pattern": "F"},
        "sliding_window": {"layer_types": ["sliding_attention" if suffix else "full_attention"]},
    }
    for key in options_by_key.keys() & MODEL_OPTIONS[model_type].keys():
        options |= options_by_key[key]
    model = create_model(model_type, ROPE_TYPES[rope_type], intermediate_size=32, **options)
    model.set_attn_implementation("at_positions")
    if "index_topk" in options:
        modeling = sys.modules[type(model).__module__]
        monkeypatch.setattr(modeling, "select_indexer_tokens", select_at_positions)
        monkeypatch.setattr(modeling, "build_attention_mask_from_topk", lambda *args, **kwargs: None)
    return model


def compute_expected_logits(model: Any) -> np.ndarray:
    with IndexAtPositions():
        return compute_transformers_logits(model, TOKEN_IDS)[POSITIONS]


@pytest.mark.parametrize(("model_type", "file_format", "rope_type"), CASES)
def test_logits_match_transformers(
    model_type: str, file_format: str, rope_type: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = create_long_model(model_type, rope_type, monkeypatch)
    options = ("--positions", ",".join(map(str, POSITIONS)))
    logits = compute_caldera_logits(save_model(model, file_format, tmp_path), [TOKEN_IDS], *options)
    errors = compute_relative_errors(logits, compute_expected_logits(model))
    print(f"errors at positions {POSITIONS}: {np.array2string(errors, precision=5, suppress_small=True)}")
    tolerance = SPARSE_TOLERANCE if hasattr(model.config, "index_topk") else TOLERANCE
    assert errors.max() < tolerance

    # Control: the comparison detects frequencies that are wrong by 0.1%, or by 10% within a short window.
    for frequencies in model.model.rotary_emb.buffers():
        frequencies *= 1.1 if model_type.endswith("window") else 1.001
    errors = compute_relative_errors(logits, compute_expected_logits(model))
    assert errors.max() > 10 * tolerance
