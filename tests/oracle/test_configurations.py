"""Members of config.json that override each other, or that an architecture ignores, against Transformers."""

import json
from pathlib import Path
from typing import Any

import pytest
from convert_to_gguf import load_model
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from test_architectures import TOKEN_IDS, TOLERANCE
from tiny_models import create_model

YARN = {"type": "yarn", "factor": 4.0, "original_max_position_embeddings": 64}
EDITS: dict[str, tuple[str, dict[str, Any]]] = {
    "rope_scaling-beside-rope_parameters": ("qwen2", {"rope_scaling": YARN}),
    "rope_scaling-and-rope_theta": ("llama", {"rope_scaling": YARN, "rope_theta": 2000.0}),
    "top-level-original-length": ("llama", {"rope_parameters": YARN, "original_max_position_embeddings": 4096}),
    "qwen3_moe-routing": ("qwen3_moe", {"routed_scaling_factor": 2.5, "n_shared_experts": 1, "n_group": 2}),
    "granitemoe-routing": ("granitemoe", {"routed_scaling_factor": 2.5, "norm_topk_prob": False}),
    "transformers_weights": ("llama", {"transformers_weights": "other.safetensors"}),
}


@pytest.mark.parametrize("name", EDITS)
def test_edited_configuration_matches_transformers(name: str, tmp_path: Path) -> None:
    model_type, members = EDITS[name]
    create_model(model_type, query_key_gain=1.0).save_pretrained(tmp_path)
    (tmp_path / "model.safetensors").rename(tmp_path / "other.safetensors")
    create_model(model_type).save_pretrained(tmp_path)
    config_path = tmp_path / "config.json"
    config_path.write_text(json.dumps({**json.loads(config_path.read_text()), **members}))
    expected = compute_transformers_logits(load_model(tmp_path), TOKEN_IDS)
    assert compute_relative_errors(compute_caldera_logits(tmp_path, [TOKEN_IDS]), expected).max() < TOLERANCE
