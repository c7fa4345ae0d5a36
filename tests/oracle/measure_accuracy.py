#!/usr/bin/env python3
"""Print a Markdown table of a model's KL divergence and perplexity in Caldera and llama.cpp.

The baseline is Transformers in float32. Both programs read the same GGUF files, which this script makes with
convert_to_gguf.py and llama-quantize, and keeps for later runs.
"""

import argparse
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


def split_windows(tokenizer: Any, text_path: Path, window_count: int) -> list[list[int]]:
    """Return the first `window_count` windows of the text, in which each run of whitespace becomes one space."""
    words, windows = text_path.read_text().split(), []
    for index in range(window_count):
        text = " ".join(words[index * WINDOW_TOKEN_COUNT : (index + 1) * WINDOW_TOKEN_COUNT])
        windows.append(tokenizer.encode(text, add_special_tokens=False)[:WINDOW_TOKEN_COUNT])
    return [window for window in windows if len(window) == WINDOW_TOKEN_COUNT]


def format_row(source: str, program: str, logits: np.ndarray, baseline: np.ndarray, sequences: list[list[int]]) -> str:
    divergences, losses, matches, start = [], [], [], 0
    for token_ids in sequences:
        rows, start = slice(start, start + len(token_ids)), start + len(token_ids)
        actual, expected = (torch.from_numpy(array[rows]).double().log_softmax(-1) for array in (logits, baseline))
        divergences.append((expected.exp() * (expected - actual)).sum(-1))
        losses.append(torch.nn.functional.nll_loss(actual[:-1], torch.tensor(token_ids[1:]), reduction="none"))
        matches.append((actual.argmax(-1) == expected.argmax(-1)).double())
    divergence, loss, match = (torch.cat(values).mean() for values in (divergences, losses, matches))
    standard_error = torch.cat(divergences).std() / len(logits) ** 0.5
    return f"| {source} | {program} | {divergence:.2e} ± {standard_error:.0e} | {loss.exp():.3f} | {match:.2%} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--gguf-directory", type=Path, required=True)
    parser.add_argument("--text", type=Path, nargs="+", required=True)
    parser.add_argument("--window-count", type=int, default=2, help="per text file")
    parser.add_argument("--types", nargs="+", default=["BF16", "Q8_0", "Q4_0", "Q4_K_M"])
    parser.add_argument("--small-batch-types", nargs="*", default=["Q8_0", "Q4_K_M"], help="llama.cpp is slow on these")
    args = parser.parse_args()

    model = load_model(args.model_directory)
    tokenizer = transformers.AutoTokenizer.from_pretrained(args.model_directory)
    sequences = [window for path in args.text for window in split_windows(tokenizer, path, args.window_count)]
    baseline = np.concatenate([compute_transformers_logits(model, token_ids) for token_ids in sequences])

    def print_row(source: str, program: str, logits: np.ndarray) -> None:
        print(format_row(source, program, logits, baseline, sequences), flush=True)

    print(f"{args.model_directory.name}: {len(baseline)} tokens in {len(sequences)} windows\n")
    print("| Weights | Program | Mean KL divergence | Perplexity | Same top token |\n|---|---|---|---|---|")
    print_row("safetensors", "Transformers, float32", baseline)
    for options in ([], ["--kv-type", "k16v16"], ["--quantize", "Q8_0"], ["--quantize", "Q4_0"]):
        logits = compute_caldera_logits(args.model_directory, sequences, *options)
        print_row("safetensors", f"Caldera `{' '.join(options)}`" if options else "Caldera", logits)

    bf16_path = args.gguf_directory / f"{args.model_directory.name}-BF16.gguf"
    if not bf16_path.exists():
        write_gguf(model, bf16_path, create_encoder(GGMLQuantizationType.BF16), args.model_directory)
    for type_name in args.types:
        path = args.gguf_directory / f"{args.model_directory.name}-{type_name}.gguf"
        if not path.exists():
            run_program("llama-quantize", bf16_path, path, type_name)
        print_row(f"GGUF {type_name}", "Caldera", compute_caldera_logits(path, sequences))
        # A BLAS build multiplies large batches in float32. Small batches take the path that also generates tokens.
        for size in (512, 16) if type_name in args.small_batch_types else (512,):
            options = ["--ubatch-size", str(size)]
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                texts = [str(tokenizer.decode(token_ids)) for token_ids in sequences]
                futures = [executor.submit(compute_llama_cpp_logits, path, text, *options) for text in texts]
            results = [future.result() for future in futures]
            assert [token_ids for token_ids, _ in results] == sequences, "llama.cpp produced other token IDs"
            logits = np.concatenate([logits for _, logits in results])
            print_row(f"GGUF {type_name}", f"llama.cpp `{' '.join(options)}`", logits)


if __name__ == "__main__":
    main()
