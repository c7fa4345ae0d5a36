"""FP8 safetensors files with block scales, against the same weights as decoded by PyTorch."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest
import torch
from convert_to_gguf import load_model
from gguf import GGMLQuantizationType, dequantize, quantize
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from safetensors.torch import load_file, save_file
from test_architectures import TOKEN_IDS, TOLERANCE
from tiny_models import create_model

# The matrices end in partial blocks, and the slices of the ranks start inside blocks.
BLOCK_SHAPE = (24, 80)
FP8_MAX = 448
Q8_0 = GGMLQuantizationType.Q8_0


def quantize_matrix(matrix: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
    """Returns the FP8 weights, their scales, and the product of both."""
    maxima = torch.nn.functional.max_pool2d(matrix.abs()[None], BLOCK_SHAPE, ceil_mode=True)[0]
    scales = maxima / FP8_MAX
    factors = torch.kron(scales, torch.ones(BLOCK_SHAPE))[: matrix.shape[0], : matrix.shape[1]]
    weights = (matrix / factors).to(torch.float8_e4m3fn)
    return weights, scales, weights.float() * factors


def write_models(model: Any, directory: Path, float_suffixes: tuple[str, ...] = ()) -> tuple[Path, Path]:
    """Returns the directories of an FP8 model and of its decoded weights."""
    fp8_directory, decoded_directory = directory / "fp8", directory / "decoded"
    model.save_pretrained(decoded_directory)
    shutil.copytree(decoded_directory, fp8_directory)
    decoded = load_file(decoded_directory / "model.safetensors")
    tensors = dict(decoded)
    for name in [
        name for name in decoded if "_proj" in name and decoded[name].dim() == 2 and not name.endswith(float_suffixes)
    ]:
        tensors[name], tensors[f"{name}_scale_inv"], decoded[name] = quantize_matrix(decoded[name])
    save_file(tensors, fp8_directory / "model.safetensors")
    save_file(decoded, decoded_directory / "model.safetensors")
    config = json.loads((fp8_directory / "config.json").read_text())
    config["quantization_config"] = {"quant_method": "fp8", "fmt": "e4m3", "weight_block_size": BLOCK_SHAPE}
    (fp8_directory / "config.json").write_text(json.dumps(config))
    return fp8_directory, decoded_directory


@pytest.mark.parametrize("model_type", ["qwen3_moe", "deepseek_v3", "glm_moe_dsa", "mimo_v2_flash"])
def test_fp8_model_equals_its_decoded_weights(model_type: str, tmp_path: Path) -> None:
    fp8_directory, decoded_directory = write_models(create_model(model_type, query_key_gain=1.0), tmp_path)
    expected = compute_caldera_logits(decoded_directory, [TOKEN_IDS], "--quantize=q8_0")
    logits = compute_caldera_logits(fp8_directory, [TOKEN_IDS], "--quantize=q8_0", rank_count=3)
    assert logits.tobytes() == expected.tobytes()


def test_fp8_weights_are_held_as_q8_0_by_default(tmp_path: Path) -> None:
    fp8_directory, decoded_directory = write_models(create_model("llama", query_key_gain=1.0), tmp_path)
    model = load_model(decoded_directory)
    for name, weight in model.named_parameters():
        if "_proj" in name and weight.dim() == 2:
            weight.data = torch.from_numpy(dequantize(quantize(weight.data.numpy(), Q8_0), Q8_0))
    expected = compute_transformers_logits(model, TOKEN_IDS)
    assert compute_relative_errors(compute_caldera_logits(fp8_directory, [TOKEN_IDS]), expected).max() < TOLERANCE


def test_fp8_nan_is_named(tmp_path: Path) -> None:
    directory, _ = write_models(create_model("llama", query_key_gain=1.0), tmp_path)
    name = "model.layers.0.mlp.up_proj.weight"
    tensors = {name: tensor.clone() for name, tensor in load_file(directory / "model.safetensors").items()}
    tensors[name].view(torch.uint8)[5, 7] = 0x7F
    save_file(tensors, directory / "model.safetensors")
    with pytest.raises(RuntimeError, match=f'"{name}" has a weight or scale that is NaN'):
        compute_caldera_logits(directory, [TOKEN_IDS])
