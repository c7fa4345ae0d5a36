"""Every architecture, from both file formats, against Transformers in float32."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from tiny_models import MODEL_OPTIONS, create_model, generate_token_ids, save_model

# Relative error of a position's logits. It applies to every position with high precision, the default for floats.
TOLERANCE = 2e-3
# It applies to the median position with standard precision, whose KV rounding can change an expert choice.
STANDARD_TOLERANCE = 2e-2
# The same for latent attention, whose 8-bit latent vector is also most of the key.
LATENT_STANDARD_TOLERANCE = 3e-2
TOKEN_IDS = generate_token_ids(80)
DEEPSEEK_YARN = {
    "rope_type": "yarn",
    "factor": 16.0,
    "original_max_position_embeddings": 4096,
    "mscale": 0.5,
    "mscale_all_dim": 0.5,
}

VARIANTS: dict[str, tuple[str, dict[str, Any]]] = {
    **{model_type: (model_type, {}) for model_type in MODEL_OPTIONS},
    "llama-biases-tied": ("llama", {"attention_bias": True, "tie_word_embeddings": True}),
    "llama-head-16": ("llama", {"head_dim": 16}),
    "qwen3-head-80": ("qwen3", {"head_dim": 80, "num_key_value_heads": 6}),
    "granitemoe-biases-tied": ("granitemoe", {"attention_bias": True, "tie_word_embeddings": True}),
    "glm4_moe-plain": ("glm4_moe", {"attention_bias": False, "use_qk_norm": False, "norm_topk_prob": False}),
    "glm4_moe-groups": ("glm4_moe", {"n_group": 4, "topk_group": 2}),
    "deepseek_v3-yarn": ("deepseek_v3", {"rope": DEEPSEEK_YARN}),
    "deepseek_v3-direct-query": ("deepseek_v3", {"q_lora_rank": None, "n_group": 1, "topk_group": 1}),
    "deepseek_v3-odd-sizes": (
        "deepseek_v3",
        {"q_lora_rank": 24, "kv_lora_rank": 40, "qk_nope_head_dim": 12, "qk_rope_head_dim": 6, "v_head_dim": 20},
    ),
    "glm_moe_dsa-all-indexers": ("glm_moe_dsa", {"index_topk_pattern": "FF", "index_topk": 65}),
    "mimo_v2_flash-long-window": ("mimo_v2_flash", {"sliding_window": 66, "num_key_value_heads": 3}),
}


@pytest.mark.parametrize("file_format", ["safetensors", "gguf"])
@pytest.mark.parametrize("variant", VARIANTS)
def test_logits_match_transformers(variant: str, file_format: str, tmp_path: Path) -> None:
    model_type, options = VARIANTS[variant]
    model = create_model(model_type, **options)
    path, expected = save_model(model, file_format, tmp_path), compute_transformers_logits(model, TOKEN_IDS)
    logits = compute_caldera_logits(path, [TOKEN_IDS])
    error = compute_relative_errors(logits, expected).max()
    standard_logits = compute_caldera_logits(path, [TOKEN_IDS], "--precision", "standard")
    standard_error = np.median(compute_relative_errors(standard_logits, expected))
    print(f"maximum error {error:.1e}; median error with standard precision {standard_error:.1e}")
    assert error < TOLERANCE
    assert standard_error < (LATENT_STANDARD_TOLERANCE if hasattr(model.config, "kv_lora_rank") else STANDARD_TOLERANCE)
    for rank_count in (4, 7):
        assert compute_caldera_logits(path, [TOKEN_IDS], rank_count=rank_count).tobytes() == logits.tobytes()


@pytest.mark.parametrize("model_type", ["qwen3_moe", "granitemoe"])
def test_fused_expert_layout_matches_transformers(model_type: str, tmp_path: Path) -> None:
    model = create_model(model_type, norm_topk_prob=model_type == "granitemoe")
    model.save_pretrained(tmp_path, save_original_format=False)
    logits = compute_caldera_logits(tmp_path, [TOKEN_IDS])
    assert compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)).max() < TOLERANCE


@pytest.mark.parametrize(
    "name", ["self_attn.k_proj.bias", "self_attn.q_norm.weight", "mlp.gate.e_score_correction_bias"]
)
def test_tolerance_detects_a_skipped_vector(name: str, tmp_path: Path) -> None:
    model = create_model("glm4_moe")
    logits = compute_caldera_logits(save_model(model, "gguf", tmp_path), [TOKEN_IDS])
    vector = model.state_dict()[f"model.layers.1.{name}"]
    vector.fill_(vector.mean())
    assert compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)).max() > 10 * TOLERANCE


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        ("glm_moe_dsa", {"index_topk": 47}),
        ("mimo_v2_flash", {"sliding_window": 22}),
        ("deepseek_v3", {"topk_group": 3}),
        ("smollm3", {"no_rope_layer_interval": 5}),
    ],
)
def test_tolerance_detects_an_error_of_one(model_type: str, options: dict[str, Any], tmp_path: Path) -> None:
    logits = compute_caldera_logits(save_model(create_model(model_type), "gguf", tmp_path), [TOKEN_IDS])
    expected = compute_transformers_logits(create_model(model_type, **options), TOKEN_IDS)
    assert compute_relative_errors(logits, expected).max() > 10 * TOLERANCE
