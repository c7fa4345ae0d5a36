"""INT4 experts in the `pack-quantized` format of compressed-tensors, as Kimi K2.5 has them."""

import json
from pathlib import Path
from typing import Any

import pytest
import torch
from convert_to_gguf import load_model
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from safetensors.torch import load_file, save_file
from test_architectures import TOKEN_IDS, TOLERANCE
from tiny_models import create_model


def pack_integers(integers: torch.Tensor) -> torch.Tensor:
    """Each 32-bit word has 8 integers with a bias of 8, the first in its lowest bits."""
    return ((integers + 8).reshape(len(integers), -1, 8) << 4 * torch.arange(8)).sum(2).to(torch.int32)


def write_models(directory: Path, group_size: int, **weight_members: Any) -> tuple[Path, Path]:
    """Returns the directories of a multimodal INT4 model and of its decoded text model."""
    int4_directory, decoded_directory = directory / "int4", directory / "decoded"
    int4_directory.mkdir()
    create_model("deepseek_v3", hidden_size=128, moe_intermediate_size=192).save_pretrained(decoded_directory)
    decoded = load_file(decoded_directory / "model.safetensors")
    tensors = {f"language_model.{name}": tensor for name, tensor in decoded.items()}
    torch.manual_seed(0)
    for name in [name for name in decoded if ".experts." in name]:
        row_count, column_count = tensors.pop(f"language_model.{name}").shape
        integers = torch.randint(-8, 8, (row_count, column_count))
        scales = (0.01 + 0.02 * torch.rand(row_count, column_count // group_size)).bfloat16()
        decoded[name] = integers * scales.float().repeat_interleave(group_size, 1)
        parts = {"packed": pack_integers(integers), "scale": scales, "shape": torch.tensor(integers.shape)}
        tensors |= {f"language_model.{name}_{suffix}": tensor for suffix, tensor in parts.items()}
    save_file(tensors | {"vision_tower.weight": torch.ones(2)}, int4_directory / "model.safetensors")
    save_file(decoded, decoded_directory / "model.safetensors")

    weights = {"num_bits": 4, "type": "int", "symmetric": True, "strategy": "group", "group_size": group_size}
    text_config = json.loads((decoded_directory / "config.json").read_text())
    text_config["quantization_config"] = {
        "quant_method": "compressed-tensors",
        "format": "pack-quantized",
        "kv_cache_scheme": None,
        "config_groups": {"group_0": {"input_activations": None, "weights": weights | weight_members}},
    }
    (int4_directory / "config.json").write_text(json.dumps({"model_type": "kimi_k25", "text_config": text_config}))
    return int4_directory, decoded_directory


@pytest.mark.parametrize("group_size", [32, 64])
def test_int4_model_matches_transformers_on_any_rank_count(group_size: int, tmp_path: Path) -> None:
    int4_directory, decoded_directory = write_models(tmp_path, group_size)
    logits = compute_caldera_logits(int4_directory, [TOKEN_IDS], "--precision=high")
    error = compute_relative_errors(logits, compute_transformers_logits(load_model(decoded_directory), TOKEN_IDS)).max()
    print(f"maximum error {error:.1e}")
    assert error < TOLERANCE
    other_logits = compute_caldera_logits(int4_directory, [TOKEN_IDS], "--precision=high", rank_count=5)
    assert other_logits.tobytes() == logits.tobytes()


@pytest.mark.parametrize("members", [{"symmetric": False}, {"num_bits": 8}, {"type": "float"}])
def test_other_schemes_are_refused_by_name(members: dict[str, Any], tmp_path: Path) -> None:
    with pytest.raises(RuntimeError, match=f"quantization_config: {next(iter(members))} = .* is not supported"):
        compute_caldera_logits(write_models(tmp_path, 32, **members)[0], [TOKEN_IDS])
