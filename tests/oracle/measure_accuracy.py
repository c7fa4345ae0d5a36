#!/usr/bin/env python3
"""Print a Markdown table of a model's KL divergence and perplexity in Caldera and llama.cpp.

The baseline is Transformers in float32. Both programs read the same GGUF files, which this script makes with
convert_to_gguf.py and llama-quantize. It keeps those files and llama.cpp's scores for later runs.
"""

import argparse
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from convert_to_gguf import create_encoder, load_model, write_gguf
from gguf import GGMLQuantizationType
from implementations import (
    THREAD_COUNT,
    compute_caldera_logits,
    compute_llama_cpp_logits,
    compute_transformers_logits,
    run_program,
)

WINDOW_TOKEN_COUNT = 512
# Errors of neighbouring positions are correlated, so standard errors treat each run of this length as one sample.
SAMPLE_POSITION_COUNT = 73
# A BLAS build of llama.cpp multiplies large batches in float32. Small batches take the path that generates tokens.
LLAMA_CPP_BATCH_SIZES = {"float32 path": 512, "generation path": 16}


def split_windows(tokenizer: Any, text_path: Path, window_count: int) -> list[list[int]]:
    """Return the first `window_count` windows of the text, in which each run of whitespace becomes one space."""
    words, windows = text_path.read_text().split(), []
    for index in range(window_count):
        text = " ".join(words[index * WINDOW_TOKEN_COUNT : (index + 1) * WINDOW_TOKEN_COUNT])
        windows.append(tokenizer.encode(text, add_special_tokens=False)[:WINDOW_TOKEN_COUNT])
    return [window for window in windows if len(window) == WINDOW_TOKEN_COUNT]


class Scorer:
    """Scores are arrays of two rows, KL divergence and loss, with a column for each position that has a next token."""

    def __init__(self, model: Any, tokenizer: Any, sequences: list[list[int]]) -> None:
        self.tokenizer, self.sequences = tokenizer, sequences
        self.baseline = np.concatenate([compute_transformers_logits(model, token_ids) for token_ids in sequences])

    def score_logits(self, logits: np.ndarray) -> np.ndarray:
        scores = []
        for index, token_ids in enumerate(self.sequences):
            rows = slice(index * WINDOW_TOKEN_COUNT, (index + 1) * WINDOW_TOKEN_COUNT - 1)
            actual, expected = (
                torch.from_numpy(array[rows]).double().log_softmax(-1) for array in (logits, self.baseline)
            )
            losses = torch.nn.functional.nll_loss(actual, torch.tensor(token_ids[1:]), reduction="none")
            scores.append(torch.stack([(expected.exp() * (expected - actual)).sum(-1), losses]))
        return np.asarray(torch.cat(scores, dim=1).numpy())

    def score_llama_cpp(self, path: Path, batch_size: int) -> np.ndarray:
        key = hashlib.sha256(json.dumps([self.sequences, batch_size]).encode()).hexdigest()[:16]
        cache_path = path.with_suffix(f".{key}.npy")
        if not cache_path.exists():
            texts = [str(self.tokenizer.decode(token_ids)) for token_ids in self.sequences]
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                results = list(
                    executor.map(lambda text: compute_llama_cpp_logits(path, text, "--ubatch-size", batch_size), texts)
                )
            assert [token_ids for token_ids, _ in results] == self.sequences, "llama.cpp produced other token IDs"
            np.save(cache_path, self.score_logits(np.concatenate([logits for _, logits in results])))
        return np.asarray(np.load(cache_path))


def estimate_mean(values: np.ndarray) -> tuple[float, float]:
    """Return the mean and its standard error."""
    samples = values.reshape(-1, SAMPLE_POSITION_COUNT).mean(-1)
    return float(samples.mean()), float(samples.std(ddof=1) / len(samples) ** 0.5)


def format_difference(scores: np.ndarray, peer_scores: np.ndarray | None) -> str:
    """Compares position by position, which cancels the variation that both programs share."""
    if peer_scores is None:
        return ""
    differences = scores - peer_scores
    divergence, divergence_error = estimate_mean(100 * differences[0] / peer_scores[0].mean())
    loss, loss_error = estimate_mean(100 * differences[1])
    return f"{divergence:+.1f} ± {divergence_error:.1f}%; {loss:+.2f} ± {loss_error:.2f}%"


def print_row(type_name: str, program: str, scores: np.ndarray, peers: dict[str, np.ndarray]) -> None:
    divergence, error = estimate_mean(scores[0])
    cells = [type_name, program, f"{divergence:.2e} ± {error:.0e}", f"{np.exp(scores[1].mean()):.3f}"]
    cells += [format_difference(scores, peers.get(name)) for name in LLAMA_CPP_BATCH_SIZES]
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--gguf-directory", type=Path, required=True)
    parser.add_argument("--text", type=Path, nargs="+", required=True)
    parser.add_argument("--window-count", type=int, default=2, help="per text file")
    parser.add_argument("--types", nargs="+", default=["BF16", "Q8_0", "Q4_K_M", "Q4_0"])
    args = parser.parse_args()

    model = load_model(args.model_directory)
    tokenizer = transformers.AutoTokenizer.from_pretrained(args.model_directory)
    sequences = [window for path in args.text for window in split_windows(tokenizer, path, args.window_count)]
    scorer = Scorer(model, tokenizer, sequences)
    paths = {name: args.gguf_directory / f"{args.model_directory.name}-{name}.gguf" for name in ["BF16", *args.types]}
    if not paths["BF16"].exists():
        write_gguf(model, paths["BF16"], create_encoder(GGMLQuantizationType.BF16), args.model_directory)
    del model

    peers: dict[str, dict[str, np.ndarray]] = {name: {} for name in args.types}
    for type_name in args.types:
        if not paths[type_name].exists():
            run_program("llama-quantize", paths["BF16"], paths[type_name], type_name)
        for name, batch_size in LLAMA_CPP_BATCH_SIZES.items():
            # The generation path of a build without AVX is too slow for BF16.
            if type_name != "BF16" or name == "float32 path":
                peers[type_name][name] = scorer.score_llama_cpp(paths[type_name], batch_size)

    print(f"{args.model_directory.name}: {len(scorer.baseline)} tokens in {len(sequences)} windows\n")
    headings = ["Weights", "Program", "KL divergence", "Perplexity"]
    headings += [f"Against the {name}: KL; perplexity" for name in LLAMA_CPP_BATCH_SIZES]
    print(f"| {' | '.join(headings)} |\n{'|---' * len(headings)}|")
    print_row("BF16", "Transformers, float32", scorer.score_logits(scorer.baseline), {})
    for type_name in args.types:
        for name, scores in peers[type_name].items():
            print_row(type_name, f"llama.cpp, {name}", scores, {})
        for precision in ("standard", "high"):
            logits = compute_caldera_logits(paths[type_name], sequences, "--precision", precision)
            print_row(type_name, f"Caldera, `{precision}`", scorer.score_logits(logits), peers[type_name])


if __name__ == "__main__":
    main()
