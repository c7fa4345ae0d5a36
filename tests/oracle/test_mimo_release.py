"""The files of MiMo V2.5 and later, against the equivalent `mimo_v2_flash` model of Transformers.

They have their own config.json, FP8 query, key and value rows in chunks of one tensor, and MXFP4 experts.
"""

import json
from pathlib import Path

import pytest
import torch
from convert_to_gguf import load_model
from gguf import dequantize, quantize
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from safetensors.torch import load_file, save_file
from test_architectures import TOKEN_IDS, TOLERANCE
from test_fp8 import BLOCK_SHAPE, Q8_0, quantize_matrix
from tiny_models import create_model
from transformers.integrations.finegrained_fp8 import Fp8Dequantize

CHUNK_COUNT = 2


def fuse_qkv(prefix: str, tensors: dict[str, torch.Tensor], decoded: dict[str, torch.Tensor]) -> None:
    names = [f"{prefix}{letter}_proj.weight" for letter in "qkv"]
    chunks = list(zip(*(tensors.pop(name).chunk(CHUNK_COUNT) for name in names), strict=True))
    weights, scales, values = zip(*(quantize_matrix(torch.cat(chunk)) for chunk in chunks), strict=True)
    tensors[f"{prefix}qkv_proj.weight"] = torch.cat(weights)
    tensors[f"{prefix}qkv_proj.weight_scale_inv"] = torch.cat(scales)
    parts = zip(*(chunk.split([len(part) for part in chunks[0]]) for chunk in values), strict=True)
    for name, runs in zip(names, parts, strict=True):
        decoded[name] = torch.from_numpy(dequantize(quantize(torch.cat(runs).numpy(), Q8_0), Q8_0))


def replace_with_mxfp4(name: str, tensors: dict[str, torch.Tensor], decoded: dict[str, torch.Tensor]) -> None:
    row_count, column_count = tensors[name].shape
    tensors[name] = torch.randint(256, (row_count, column_count // 2), dtype=torch.uint8)
    tensors[f"{name}_scale"] = scales = torch.randint(120, 124, (row_count, column_count // 32), dtype=torch.uint8)
    decoder = Fp8Dequantize(None)
    decoded[name] = decoder._dequantize_one(tensors[name].view(torch.int8), scales, torch.float32)


def write_models(directory: Path) -> tuple[Path, Path]:
    """Returns the directories of the release and of its decoded weights."""
    release_directory, decoded_directory = directory / "release", directory / "decoded"
    release_directory.mkdir()
    model = create_model("mimo_v2_flash", num_key_value_heads=CHUNK_COUNT, num_attention_heads=8, rms_norm_eps=1e-2)
    model.save_pretrained(decoded_directory)
    decoded = load_file(decoded_directory / "model.safetensors")
    tensors = dict(decoded) | {"visual.patch_embed.proj.weight": torch.ones(2)}
    torch.manual_seed(0)
    for name in list(decoded):
        if name.endswith("q_proj.weight"):
            fuse_qkv(name.removesuffix("q_proj.weight"), tensors, decoded)
        elif ".experts." in name:
            replace_with_mxfp4(name, tensors, decoded)
    save_file(tensors, release_directory / "model.safetensors")
    save_file(decoded, decoded_directory / "model.safetensors")

    config = json.loads((decoded_directory / "config.json").read_text())
    rope = config.pop("rope_parameters")
    config |= {
        "model_type": "mimo_v2",
        "hybrid_layer_pattern": [int(name == "sliding_attention") for name in config.pop("layer_types")],
        "moe_layer_freq": [int(name == "sparse") for name in config.pop("mlp_layer_types")],
        "rope_theta": rope["full_attention"]["rope_theta"],
        "swa_rope_theta": rope["sliding_attention"]["rope_theta"],
        "partial_rotary_factor": 0.334,
        "rope_parameters": rope["full_attention"],
        "layernorm_epsilon": config.pop("rms_norm_eps"),
        "sliding_window": 21,
        "sliding_window_size": 21,
        "swa_num_key_value_heads": 2 * CHUNK_COUNT,
        "attention_projection_layout": "fused_qkv",
        "quantization_config": {"quant_method": "fp8", "weight_block_size": BLOCK_SHAPE, "store_dtype": "mxfp4"},
    }
    (release_directory / "config.json").write_text(json.dumps(config))
    return release_directory, decoded_directory


def test_release_matches_transformers_on_any_rank_count(tmp_path: Path) -> None:
    release_directory, decoded_directory = write_models(tmp_path)
    logits = compute_caldera_logits(release_directory, [TOKEN_IDS], "--precision=high")
    error = compute_relative_errors(logits, compute_transformers_logits(load_model(decoded_directory), TOKEN_IDS)).max()
    print(f"maximum error {error:.1e}")
    assert error < TOLERANCE
    for rank_count in (3, 8):
        other_logits = compute_caldera_logits(release_directory, [TOKEN_IDS], "--precision=high", rank_count=rank_count)
        assert other_logits.tobytes() == logits.tobytes()


def test_release_that_ends_in_zero_scales_is_refused(tmp_path: Path) -> None:
    path = write_models(tmp_path)[0] / "model.safetensors"
    path.write_bytes(path.read_bytes()[:-64] + bytes(64))
    with pytest.raises(RuntimeError, match="ends in zeros, which cover the last scales"):
        compute_caldera_logits(path.parent, [TOKEN_IDS])
