"""Compares all logits of the NumPy equations with those of mlx-vlm, and records some for test_deepseek_v41.py.

It needs: pip install 'mlx[cpu]==0.32.5' transformers pillow requests && pip install --no-deps mlx-vlm==0.8.6
"""

import importlib
import json
import tempfile
from pathlib import Path

import numpy as np
from deepseek_v41_cases import RECORD_PATH, RECORDED_LOGITS, TOKEN_IDS, VARIANTS
from deepseek_v41_checkpoint import (
    TOKEN_CLASSES,
    create_config,
    generate_tensors,
    write_checkpoint,
    write_quantized_checkpoint,
)
from deepseek_v41_equations import Config, Model, Tensors

MAX_ERROR = 1e-4


def compute_mlx_logits(directory: Path) -> np.ndarray:
    mx, package = (importlib.import_module(name) for name in ("mlx.core", "mlx_vlm.models.deepseek_v41"))
    # The publisher rounds activations and KV to FP8 and FP4, but the engine has its own formats.
    vars(package.fakequant)["DISABLE"] = True
    # Compiled functions would need a C++ compiler.
    mx.disable_compile()
    members = json.loads((directory / "config.json").read_text()) | {"vision_config": {"num_hidden_layers": 0}}
    model = package.Model(package.ModelConfig.from_dict(members))
    model.load_weights(list(model.sanitize(mx.load(str(directory / "model.safetensors"))).items()), strict=False)
    model.model_path = str(directory)
    model.set_dtype(mx.float32)
    return np.array(model(mx.array([TOKEN_IDS]), cache=model.make_cache()).logits[0])


def compare_logits(name: str, config: Config, tensors: Tensors, directory: Path) -> np.ndarray:
    """Returns the logits of mlx-vlm."""
    logits, expected = Model(config, tensors, TOKEN_CLASSES).compute_logits(TOKEN_IDS), compute_mlx_logits(directory)
    error = (np.linalg.norm(logits - expected, axis=1) / np.linalg.norm(expected, axis=1)).max()
    print(f"{name}: greatest relative error {error:.1e}")
    assert error <= MAX_ERROR, f"the error is {error}, expected at most {MAX_ERROR}"
    return expected


def record_logits(directory: Path) -> None:
    config, lines = create_config(), []
    tensors = generate_tensors(config)
    compare_logits("FP8 and MXFP4", config, tensors | write_quantized_checkpoint(directory, config, tensors), directory)
    for variant, options in VARIANTS.items():
        config = create_config(**options)
        tensors = generate_tensors(config)
        expected = compare_logits(variant, config, tensors, write_checkpoint(directory / variant, config, tensors))
        lines.append(f"  {json.dumps(variant)}: {expected[RECORDED_LOGITS].astype(float).round(5).tolist()}")
    RECORD_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        record_logits(Path(name))
