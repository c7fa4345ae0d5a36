"""Compute logits with Caldera, Transformers and llama.cpp.

CALDERA_BINARY names the binary (default: the release build). The llama.cpp programs come from PATH.
"""

import json
import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import torch

CALDERA = os.environ.get("CALDERA_BINARY", str(Path(__file__).parents[2] / "target/release/caldera"))
THREAD_COUNT = min(8, len(os.sched_getaffinity(0)))
torch.set_num_threads(THREAD_COUNT)


def run_program(*arguments: object) -> None:
    process = subprocess.run([str(argument) for argument in arguments], capture_output=True, check=False)
    if process.returncode:
        raise RuntimeError(f"{arguments[0]} failed: {process.stderr.decode(errors='replace')[-2000:]}")


def compute_caldera_logits(
    model_path: Path, sequences: Sequence[Sequence[int]], *options: object, rank_count: int = 1
) -> np.ndarray:
    """Return one row for each token of each sequence, unless `options` selects positions."""
    with tempfile.TemporaryDirectory() as directory:
        tokens_path, logits_path = Path(directory, "tokens.json"), Path(directory, "logits.npy")
        tokens_path.write_text(json.dumps(sequences))
        paths = ("--model", model_path, "--tokens", tokens_path, "--output", logits_path)
        sizes = ("--ranks", rank_count, "--threads", max(1, THREAD_COUNT // rank_count))
        run_program(CALDERA, "logits", *paths, *sizes, *options)
        return np.asarray(np.load(logits_path))


def compute_transformers_logits(model: Any, token_ids: Sequence[int]) -> np.ndarray:
    with torch.inference_mode():
        return np.asarray(model(torch.tensor([token_ids]), use_cache=False).logits[0].numpy())


def compute_llama_cpp_logits(model_path: Path, text: str, *options: object) -> tuple[list[int], np.ndarray]:
    """Return llama.cpp's token IDs of `text`, and its logits.

    llama-results (build 9222) aborts if the token count is not a multiple of 4. It gets one thread, because its
    threads busy-wait and become very slow on shared cores.
    """
    with tempfile.TemporaryDirectory() as directory:
        text_path, results_path = Path(directory, "prompt.txt"), Path(directory, "results.gguf")
        text_path.write_text(text)
        options = ("--ctx-size", 2048, "--threads", 1, "--no-escape", "--fit", "off", *options)
        run_program("llama-results", "--model", model_path, "--file", text_path, "--output", results_path, *options)
        tensors = {tensor.name: np.array(tensor.data) for tensor in gguf.GGUFReader(results_path).tensors}
    return tensors["tokens"].tolist(), tensors["logits"].reshape(len(tensors["tokens"]), -1)


def compute_relative_errors(actual: np.ndarray, expected: np.ndarray) -> np.ndarray:
    """Return, for each row, the norm of the error divided by the norm of `expected`."""
    assert actual.shape == expected.shape
    return np.asarray(np.linalg.norm(actual - expected, axis=-1) / np.linalg.norm(expected, axis=-1))
