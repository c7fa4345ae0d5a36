"""Checks that need the llama.cpp programs in PATH. They are skipped without them."""

import shutil
from pathlib import Path

import gguf
import numpy as np
import pytest
from implementations import (
    compute_caldera_logits,
    compute_llama_cpp_logits,
    compute_relative_errors,
    compute_transformers_logits,
    run_program,
)
from test_long_context import ROPE_TYPES
from test_weight_types import LOW_QUERY_KEY_GAIN, SHAPE
from tiny_models import MODEL_OPTIONS, create_model, save_model

pytestmark = pytest.mark.skipif(shutil.which("llama-results") is None, reason="llama.cpp is not in PATH")
# With the BOS token and the 3 bytes of the leading space marker, this gives 196 tokens.
TEXT = "The_method_of_claim_1,_wherein_the_resin_is_cured_at_90_degrees." * 3


@pytest.mark.parametrize(
    ("model_type", "rope_type"),
    [(name, "none") for name in MODEL_OPTIONS] + [("llama", name) for name in ("linear", "llama3", "yarn")],
)
def test_converted_file_means_the_same_to_llama_cpp(model_type: str, rope_type: str, tmp_path: Path) -> None:
    """Excludes a misreading of GGUF conventions that the converter shares with Caldera."""
    model = create_model(model_type, ROPE_TYPES[rope_type], hidden_size=192)
    token_ids, logits = compute_llama_cpp_logits(save_model(model, "gguf", tmp_path), TEXT)
    error = np.median(compute_relative_errors(logits, compute_transformers_logits(model, token_ids)))
    print(f"median error {error:.1e}")
    assert error < 3e-3


@pytest.mark.parametrize("model_type", ["llama", "qwen3_moe"])
def test_split_q4_k_m_file_runs_on_8_ranks(model_type: str, tmp_path: Path) -> None:
    path = tmp_path / "Q4_K_M.gguf"
    model = create_model(model_type, query_key_gain=LOW_QUERY_KEY_GAIN, **SHAPE)
    run_program("llama-quantize", save_model(model, "gguf", tmp_path), path, "Q4_K_M")
    run_program("llama-gguf-split", "--split-max-tensors", 8, "--no-tensor-first-split", path, tmp_path / "part")
    parts = sorted(tmp_path.glob("part-*.gguf"))
    down_types = {tensor.tensor_type.name for tensor in gguf.GGUFReader(path).tensors if "ffn_down" in tensor.name}
    assert len(parts) > 3 and down_types == {"Q4_K", "Q6_K"}

    token_ids, expected = compute_llama_cpp_logits(path, TEXT)
    logits = compute_caldera_logits(parts[0], [token_ids], rank_count=8)
    error = np.median(compute_relative_errors(logits, expected))
    print(f"median error {error:.1e}")
    assert error < 4e-2
    assert logits.tobytes() == compute_caldera_logits(path, [token_ids]).tobytes()
