"""Checks that need the llama.cpp programs in PATH. Without them they are skipped, or fail if CI is set."""

import os
import shutil
from pathlib import Path
from typing import Any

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

pytestmark = pytest.mark.skipif(
    shutil.which("llama-results") is None and "CI" not in os.environ, reason="llama.cpp is not in PATH"
)
# With the BOS token and the 3 bytes of the leading space marker, this gives 196 tokens.
TEXT = "The_method_of_claim_1,_wherein_the_resin_is_cured_at_90_degrees." * 3


@pytest.mark.parametrize(
    ("model_type", "rope_type"),
    [(name, "none") for name in MODEL_OPTIONS if name != "deepseek_v32"]
    + [("llama", name) for name in ("linear", "llama3", "yarn")]
    + [("deepseek_v3", "yarn-all-channels")],
)
def test_converted_file_means_the_same_to_llama_cpp(model_type: str, rope_type: str, tmp_path: Path) -> None:
    """Excludes a misreading of GGUF conventions that the converter shares with Caldera."""
    # This build of llama.cpp loads the indexers of all layers, and then attends to every token.
    options: dict[str, Any] = {"index_topk": 256, "index_topk_pattern": "FF"} if model_type == "glm_moe_dsa" else {}
    model = create_model(model_type, ROPE_TYPES[rope_type], hidden_size=192, **options)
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


PRESETS = ["Q4_0", "Q4_1", "Q5_0", "Q5_1", "Q8_0", "Q3_K_S", "Q3_K_M", "Q3_K_L", "Q4_K_S", "Q4_K_M", "Q5_K_S", "Q5_K_M"]
PRESETS += ["Q6_K", "IQ4_NL", "IQ4_XS", "MXFP4_MOE"]


@pytest.fixture(scope="module")
def float_model_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Rows of 96 and 192 weights make llama-quantize substitute types for K-quants. Beside it is imatrix.gguf."""
    directory = tmp_path_factory.mktemp("presets")
    sizes: dict[str, Any] = {"hidden_size": 256, "moe_intermediate_size": 96, "num_hidden_layers": 8, "num_experts": 3}
    path = save_model(create_model("qwen3_moe", query_key_gain=LOW_QUERY_KEY_GAIN, **sizes), "gguf", directory)
    (directory / "text.txt").write_text(TEXT)
    options: tuple[str | Path, ...] = ("--ctx-size", "64", "--threads", "1", "--no-ppl")
    options += ("--output", directory / "imatrix.gguf")
    run_program("llama-imatrix", "--model", path, "--file", directory / "text.txt", *options)
    return path


@pytest.mark.parametrize("has_importance_matrix", [False, True])
@pytest.mark.parametrize("preset", PRESETS)
def test_preset_equals_its_decoded_weights(
    preset: str, has_importance_matrix: bool, float_model_path: Path, tmp_path: Path
) -> None:
    path, decoded_path = tmp_path / "quantized.gguf", tmp_path / "decoded.gguf"
    options = ("--imatrix", float_model_path.with_name("imatrix.gguf")) if has_importance_matrix else ()
    run_program("llama-quantize", *options, float_model_path, path, preset, 1)
    run_program("llama-quantize", "--allow-requantize", path, decoded_path, "F32", 1)
    print({tensor.tensor_type.name for tensor in gguf.GGUFReader(path).tensors})
    logits, expected = (
        compute_caldera_logits(file, [list(range(8))], "--precision", "high") for file in (path, decoded_path)
    )
    assert compute_relative_errors(logits, expected).max() < 1e-3
