"""Every weight type against Transformers running on the weights as the `gguf` package decodes them."""

import itertools
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import pytest
from convert_to_gguf import MatrixEncoder, write_gguf
from gguf import GGMLQuantizationType
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from tiny_models import create_model, generate_token_ids, save_model

# Median relative error, by precision. With standard precision, quantized matrices read 8-bit activations. Each of the 9
# roundings on the path through 2 layers adds 0.5% to 0.9%, which gives about 2% in all.
TOLERANCES = {"standard": 3e-2, "high": 5e-4}
TOKEN_IDS = generate_token_ids(40)
TYPE_NAMES = ["Q4_0", "Q5_0", "Q8_0", "Q4_K", "Q5_K", "Q6_K", "F16", "BF16"]
TYPE_NAMES += ["Q4_1", "Q5_1", "Q3_K", "IQ4_NL", "IQ4_XS", "MXFP4"]
# The `gguf` package cannot encode these types. These are their f16 fields, by index in the block, for a mean near zero.
BLOCK_SCALES = {"Q4_K": {0: 1.0, 1: 7.5}, "Q5_K": {0: 1.0, 1: 15.5}, "Q6_K": {104: 1.0}}
BLOCK_SCALES |= {"Q3_K": {54: 1.0}, "IQ4_NL": {0: 1.0}, "IQ4_XS": {0: 1.0}}
# On 8 ranks, a width of 1,536 cuts K-quant blocks of 256 weights, and so does each pair of heads.
SHAPE: dict[str, Any] = {
    "hidden_size": 256,
    "num_attention_heads": 16,
    "intermediate_size": 1536,
    "moe_intermediate_size": 1536,
}
# Sharp attention would amplify the rounding of activations, and force a wider tolerance.
LOW_QUERY_KEY_GAIN = 0.8


def generate_blocks(values: np.ndarray, weight_type: GGMLQuantizationType) -> np.ndarray:
    """Return random blocks with the shape and standard deviation of `values`."""
    block_width, block_byte_count = gguf.GGML_QUANT_SIZES[weight_type]
    block_shape = (values.size // block_width, block_byte_count)
    blocks = np.random.default_rng(values.view(np.uint32).flat[0]).integers(0, 256, block_shape, dtype=np.uint8)
    scales = BLOCK_SCALES[weight_type.name]
    # A random sign removes the mean of the levels.
    signs = 1.0 - 2.0 * (blocks[:, -3:-2] & 1)
    blocks.view(np.float16)[:, list(scales)] = signs * list(scales.values())
    blocks.view(np.float16)[:, list(scales)] *= values.std() / gguf.dequantize(blocks, weight_type).std()
    return blocks.reshape(*values.shape[:-1], -1)


def create_overwriting_encoder(type_names: list[str]) -> MatrixEncoder:
    """The encoder uses `type_names` in turn, and replaces the model's weights by their decoded values."""
    weight_types = itertools.cycle(GGMLQuantizationType[name] for name in type_names)

    def encode_matrix(values: np.ndarray) -> tuple[np.ndarray, GGMLQuantizationType]:
        weight_type = next(weight_types)
        encoded = (generate_blocks if weight_type.name in BLOCK_SCALES else gguf.quantize)(values, weight_type)
        values[...] = gguf.dequantize(encoded, weight_type)
        return encoded, weight_type

    return encode_matrix


@pytest.mark.parametrize(
    ("model_type", "type_name"), [("llama", name) for name in TYPE_NAMES] + [("qwen3_moe", "mixed")]
)
def test_logits_match_transformers(model_type: str, type_name: str, tmp_path: Path) -> None:
    # All experts are active, because one choice that rounding changes would dominate the error of all later positions.
    model = create_model(model_type, query_key_gain=LOW_QUERY_KEY_GAIN, num_experts_per_tok=8, **SHAPE)
    path = tmp_path / "model.gguf"
    write_gguf(model, path, create_overwriting_encoder(TYPE_NAMES if type_name == "mixed" else [type_name]))
    expected = compute_transformers_logits(model, TOKEN_IDS)
    for precision, tolerance in TOLERANCES.items():
        options = ("--precision", precision, "--kv-type", "k16v16")
        logits = compute_caldera_logits(path, [TOKEN_IDS], *options)
        error = np.median(compute_relative_errors(logits, expected))
        print(f"median error with {precision} precision {error:.1e}")
        assert error < tolerance
        assert compute_caldera_logits(path, [TOKEN_IDS], *options, rank_count=8).tobytes() == logits.tobytes()


@pytest.mark.parametrize("type_name", ["Q8_0", "Q4_0"])
def test_quantization_at_load_equals_the_gguf_package(type_name: str, tmp_path: Path) -> None:
    model, path = create_model("qwen2"), tmp_path / "quantized.gguf"
    original_path = save_model(model, "safetensors", tmp_path)
    # The embedding comes first, the output matrix last, and each layer has 7 matrices.
    write_gguf(model, path, create_overwriting_encoder(["Q8_0", *[type_name] * 14, "Q8_0"]))
    logits = compute_caldera_logits(original_path, [TOKEN_IDS], "--quantize", type_name, rank_count=3)
    assert logits.tobytes() == compute_caldera_logits(path, [TOKEN_IDS]).tobytes()
