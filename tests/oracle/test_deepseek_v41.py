"""DeepSeek V4.1 against its equations in NumPy, and those against recorded logits of mlx-vlm."""

import json
import platform
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import pytest
from deepseek_v41_cases import RECORD_PATH, RECORDED_LOGITS, TOKEN_IDS, VARIANTS
from deepseek_v41_checkpoint import (
    TOKEN_CLASSES,
    create_config,
    generate_tensors,
    generate_token_ids,
    write_checkpoint,
    write_quantized_checkpoint,
    write_text_files,
)
from deepseek_v41_equations import Model
from implementations import compute_caldera_logits, compute_relative_errors

# One exchanged entry or expert changes the logits of many later positions, so this applies to the median error.
TOLERANCE = 1e-3
# For each position, where no choice is close.
STRICT_TOLERANCE = 3e-3
# For the median error with 8-bit activations.
STANDARD_TOLERANCE = 0.03
KERNEL_SETS = ["portable", "avx2" if platform.machine() == "x86_64" else "neon"]


@pytest.mark.parametrize("variant", VARIANTS)
def test_logits_match_the_equations_with_equal_bits_on_any_rank_count(variant: str, tmp_path: Path) -> None:
    config = create_config(**VARIANTS[variant])
    tensors = generate_tensors(config)
    expected = Model(config, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS)
    np.testing.assert_allclose(expected[RECORDED_LOGITS], json.loads(RECORD_PATH.read_text())[variant], atol=1e-4)
    logits = compute_caldera_logits(write_checkpoint(tmp_path, config, tensors), [TOKEN_IDS])
    errors = compute_relative_errors(logits, expected)
    print(f"median error {np.median(errors):.1e}; greatest {errors.max():.1e}")
    assert np.median(errors) < TOLERANCE
    for rank_count in (3, 7, 8):
        assert compute_caldera_logits(tmp_path, [TOKEN_IDS], rank_count=rank_count).tobytes() == logits.tobytes()
    for name in KERNEL_SETS:
        assert compute_caldera_logits(tmp_path, [TOKEN_IDS], "--kernels", name).tobytes() == logits.tobytes()
    # Each run of output positions ends a segment.
    positions = [0, 2, 5, 61, 63, 65, 67, 127, 128, 149]
    options = ("--positions", ",".join(map(str, positions)))
    assert (
        compute_caldera_logits(tmp_path, [TOKEN_IDS], *options, rank_count=3).tobytes() == logits[positions].tobytes()
    )


def test_every_position_matches_if_all_experts_and_entries_are_selected(tmp_path: Path) -> None:
    config = create_config(n_routed_experts=3, index_topk=len(TOKEN_IDS), candidate_topk_blocks=len(TOKEN_IDS))
    tensors = generate_tensors(config)
    logits = compute_caldera_logits(write_checkpoint(tmp_path, config, tensors), [TOKEN_IDS])
    expected = Model(config, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS)
    assert compute_relative_errors(logits, expected).max() < STRICT_TOLERANCE


@pytest.mark.parametrize("ratio", [1, 2])
def test_standard_precision_matches_the_equations_with_one_indexer(ratio: int, tmp_path: Path) -> None:
    """With more indexers or a choice of experts, rounding changes some selection before most positions."""
    config = create_config(
        n_routed_experts=3,
        compress_ratios=[0, ratio],
        kv_source_layer_ids=[1],
        index_source_layer_ids=[1],
        candidate_source_layer_id=-1,
        engram_layer_ids=[1],
    )
    tensors = generate_tensors(config)
    options = ("--quantize", "q8_0", "--precision", "standard")
    logits = compute_caldera_logits(write_checkpoint(tmp_path, config, tensors), [TOKEN_IDS], *options)
    errors = compute_relative_errors(logits, Model(config, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS))
    print(f"median error {np.median(errors):.1e}")
    assert np.median(errors) < STANDARD_TOLERANCE


@pytest.mark.parametrize(
    "options",
    [
        {"sliding_window": 22},
        {"index_topk": 13},
        {"candidate_topk_blocks": 6},
        {"swiglu_limit": 1.1},
        {"hc_sinkhorn_iters": 1},
        {"compress_rope_theta": 100000},
        {"image_token_id": 4},
    ],
    ids=str,
)
def test_tolerance_detects_another_configuration(options: dict[str, Any]) -> None:
    config = create_config()
    tensors = generate_tensors(config)
    logits, other = (
        Model(each, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS) for each in (config, config | options)
    )
    assert np.median(compute_relative_errors(logits, other)) > 10 * TOLERANCE


@pytest.mark.parametrize(("ratio", "positions"), [(2, [1025, 8192, 32769, 63999]), (1, [512, 4099, 9000])])
def test_logits_match_the_equations_at_long_positions(ratio: int, positions: list[int], tmp_path: Path) -> None:
    layers = {"kv_source_layer_ids": [0], "index_source_layer_ids": [0, 1], "candidate_source_layer_id": 0}
    sizes = {"hidden_size": 32, "num_attention_heads": 2, "o_groups": 2, "index_n_heads": 12, "n_routed_experts": 3}
    selection = {"sliding_window": 128, "index_topk": 512, "candidate_topk_blocks": 256, "engram_layer_ids": [1]}
    config = create_config(compress_ratios=[ratio] * 2, **layers, **sizes, **selection)
    tensors, token_ids = generate_tensors(config), generate_token_ids(positions[-1] + 1)
    options = ("--positions", ",".join(map(str, positions)))
    logits = compute_caldera_logits(write_checkpoint(tmp_path, config, tensors), [token_ids], *options)
    errors = compute_relative_errors(logits, Model(config, tensors, TOKEN_CLASSES).compute_logits(token_ids, positions))
    print(f"errors at positions {positions}: {np.array2string(errors, precision=5, suppress_small=True)}")
    assert errors.max() < STRICT_TOLERANCE
    # Control: the comparison detects a slightly different RoPE.
    other = Model(config | {"compress_rope_theta": 161000}, tensors, TOKEN_CLASSES).compute_logits(token_ids, positions)
    assert compute_relative_errors(logits, other).max() > 10 * STRICT_TOLERANCE


def test_fp8_and_mxfp4_files_match_their_decoded_weights(tmp_path: Path) -> None:
    config = create_config()
    tensors, q8_0 = generate_tensors(config), gguf.GGMLQuantizationType.Q8_0
    for name, values in write_quantized_checkpoint(tmp_path, config, tensors).items():
        tensors[name] = values if ".experts." in name else gguf.dequantize(gguf.quantize(values, q8_0), q8_0)
    logits = compute_caldera_logits(tmp_path, [TOKEN_IDS], "--precision", "high")
    errors = compute_relative_errors(logits, Model(config, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS))
    print(f"median error {np.median(errors):.1e}")
    assert np.median(errors) < TOLERANCE
    standard_logits = compute_caldera_logits(tmp_path, [TOKEN_IDS])
    assert standard_logits.tobytes() != logits.tobytes()
    assert compute_caldera_logits(tmp_path, [TOKEN_IDS], rank_count=7).tobytes() == standard_logits.tobytes()


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("attention_bias", True),
        ("candidate_source_layer_id", 5),
        ("candidate_source_layer_id", 3),
        ("candidate_topk_blocks", 2),
        ("compress_ratios", [0, 3, 3, 3, 1, 1, 1, 1]),
        ("compress_ratios", [2, 2, 2, 2, 1, 1, 1, 1]),
        ("compress_ratios", [0, 2, 1, 2, 1, 1, 1, 1]),
        ("compress_ratios", [0, 2]),
        ("engram_compressed_vocab_size", 200),
        ("engram_layer_ids", [1, 8]),
        ("engram_max_ngram_size", 3),
        ("engram_num_embeddings", [660, 881]),
        ("hc_mult", 2),
        ("head_dim", 48),
        ("hidden_act", "gelu"),
        ("index_source_layer_ids", [1, 4]),
        ("n_shared_experts", 2),
        ("num_key_value_heads", 2),
        ("o_groups", 3),
        ("rope_scaling", {"rope_type": "linear", "factor": 2}),
        ("rope_scaling", {"factor": 2, "original_max_position_embeddings": 64, "mscale": 1}),
        ("scoring_func", "sigmoid"),
        ("swiglu_limit", -1),
        ("topk_method", "greedy"),
    ],
)
def test_unsupported_value_is_refused_by_name(key: str, value: Any, tmp_path: Path) -> None:
    write_text_files(tmp_path, create_config() | {key: value})
    (tmp_path / "model.safetensors").write_bytes((2).to_bytes(8, "little") + b"{}")
    with pytest.raises(RuntimeError, match=rf"\.json: .*{key}"):
        compute_caldera_logits(tmp_path, [TOKEN_IDS])
