#!/usr/bin/env python3
"""Measures the KL divergence that KV cache types and attention arithmetic add to a Transformers model.

Each variant is simulated in f32 and compared with the unmodified f32 model, once alone and once on top of the int8
block quantization that the engine applies to the inputs of quantized matrices. Prints a Markdown table.
"""

import argparse
from dataclasses import dataclass
from pydoc_data.topics import topics
from typing import Any

import torch
from torch import Tensor
from transformers import AttentionInterface, AutoModelForCausalLM, AutoTokenizer

SPAN_TOKEN_COUNT = 256
ACTIVATION_BLOCK_SIZE = 32
# Bounds the sum of a span's integer weights, so that their products with 14-bit values fit in 32 bits.
WEIGHT_SUM_LIMIT = 260_000


@dataclass(frozen=True)
class Variant:
    """Number formats of one simulation: "f32", "f16", or "iN" for N-bit integers."""

    key: str = "f32"
    value: str = "f32"
    query: str = "f32"
    weight: str = "f32"
    rotate_keys: bool = False
    rotate_values: bool = False


VARIANTS = {
    "none": Variant(),
    "K f16, V f16": Variant(key="f16", value="f16"),
    "K i16": Variant(key="i16"),
    "K i12": Variant(key="i12"),
    "K i12 rotated": Variant(key="i12", rotate_keys=True),
    "K i8": Variant(key="i8"),
    "K i8 rotated": Variant(key="i8", rotate_keys=True),
    "V i16": Variant(value="i16"),
    "V i8": Variant(value="i8"),
    "V i8 rotated": Variant(value="i8", rotate_values=True),
    "Q i16": Variant(query="i16"),
    "Q i8 rotated": Variant(query="i8", rotate_keys=True),
    "P i16": Variant(weight="i16"),
    "P u8": Variant(weight="i9"),
    "k16v16": Variant("i16", "i14", "i16", "i16", True, True),
    "k16v8": Variant("i16", "i8", "i16", "i16", True, True),
    "k12v8": Variant("i12", "i8", "i16", "i16", True, True),
    "k8v8": Variant("i8", "i8", "i16", "i16", True, True),
}


def get_integer_limit(number_format: str) -> int:
    return int(2 ** (int(number_format[1:]) - 1) - 1)


def round_to_scale(values: Tensor, scale: Tensor) -> Tensor:
    scale = scale.clamp_min(1e-30)
    return (values / scale).round() * scale


def quantize_rows(rows: Tensor, number_format: str, is_dot_operand: bool) -> Tensor:
    """Rounds with one scale per row. 16-bit Q and K are scaled by their L2 norm, which bounds the dot product."""
    if number_format == "f32":
        return rows
    if number_format == "f16":
        return rows.half().float()
    order = 2 if is_dot_operand and number_format == "i16" else torch.inf
    norm = torch.linalg.vector_norm(rows, order, dim=-1, keepdim=True)
    return round_to_scale(rows, norm / get_integer_limit(number_format))


def build_rotation(head_size: int) -> Tensor:
    """Returns an orthogonal, symmetric, block-diagonal Hadamard matrix."""
    block = torch.ones(1, 1)
    while head_size % (2 * len(block)) == 0:
        block = torch.kron(torch.tensor([[1.0, 1.0], [1.0, -1.0]]) / 2**0.5, block)
    return torch.kron(torch.eye(head_size // len(block)), block)


class Simulation:
    """The attention function and the activation hooks of the variant under test."""

    def __init__(self, key_outlier_factors: list[float]) -> None:
        self.key_outlier_factors = key_outlier_factors
        self.variant = Variant()
        self.quantizes_activations = False

    def quantize_input(self, _module: torch.nn.Module, inputs: tuple[Any, ...]) -> tuple[Any, ...]:
        if not self.quantizes_activations:
            return inputs
        blocks = inputs[0].unflatten(-1, (-1, ACTIVATION_BLOCK_SIZE))
        return (quantize_rows(blocks, "i8", False).flatten(-2), *inputs[1:])

    def compute_attention(
        self, module: Any, query: Tensor, key: Tensor, value: Tensor, _mask: Any, **options: Any
    ) -> tuple[Tensor, None]:
        variant = self.variant
        # A constant offset of the keys leaves the softmax unchanged, and imitates a large K bias such as Qwen2's.
        outlier_factor = self.key_outlier_factors[min(module.layer_idx, len(self.key_outlier_factors) - 1)]
        key = key.clone()
        key[..., -2:] += outlier_factor * key.square().mean().sqrt()
        rotation = build_rotation(query.shape[-1])
        if variant.rotate_keys:
            query, key = query @ rotation, key @ rotation
        if variant.rotate_values:
            value = value @ rotation
        group_size = query.shape[1] // key.shape[1]
        query = quantize_rows(query, variant.query, True)
        key = quantize_rows(key, variant.key, True).repeat_interleave(group_size, 1)
        value = quantize_rows(value, variant.value, False).repeat_interleave(group_size, 1)
        if variant.weight == "f32":
            output = torch.nn.functional.scaled_dot_product_attention(
                query, key, value, is_causal=True, scale=options["scaling"]
            )
        else:
            head_outputs = [
                attend_with_integer_weights(*head, options["scaling"], variant)
                for head in zip(query[0], key[0], value[0], strict=True)
            ]
            output = torch.stack(head_outputs)[None]
        if variant.rotate_values:
            output = output @ rotation
        return output.transpose(1, 2).contiguous(), None


def attend_with_integer_weights(query: Tensor, key: Tensor, value: Tensor, scale: float, variant: Variant) -> Tensor:
    """Causal attention of one head. Probability times V scale is rounded with one scale per span."""
    mask = torch.full((len(query), len(key)), -torch.inf).triu(1)
    probabilities = torch.addmm(mask, query, key.T, alpha=scale).softmax(-1)
    value_scales = value.abs().amax(-1).clamp_min(1e-30)
    spans = (probabilities * value_scales).reshape(len(query), -1, SPAN_TOKEN_COUNT)
    weight_scales = spans.amax(-1, keepdim=True) / get_integer_limit(variant.weight)
    if variant.value == "i14":
        weight_scales = weight_scales.maximum(spans.sum(-1, keepdim=True) / WEIGHT_SUM_LIMIT)
    return (round_to_scale(spans, weight_scales).flatten(-2) / value_scales) @ value


def compute_log_probabilities(model: Any, token_ids: Tensor) -> Tensor:
    logits: Tensor = model(token_ids, use_cache=False).logits[0]
    return logits.log_softmax(-1)


def format_divergence(expected: Tensor, actual: Tensor) -> str:
    """Returns the mean KL divergence and its standard error over positions."""
    difference = actual - expected
    # p * (exp(d) - 1 - d) sums to the KL divergence and has no cancellation between vocabulary entries.
    divergences = (expected.exp() * (difference.expm1() - difference)).sum(-1)
    return f"{divergences.mean():.2e} ± {divergences.std() / len(divergences) ** 0.5:.0e}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="safetensors directory or Hugging Face repository")
    parser.add_argument("--span-count", type=int, default=4, help=f"text length in spans of {SPAN_TOKEN_COUNT} tokens")
    parser.add_argument("--thread-count", type=int, default=4)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument(
        "--key-outliers",
        nargs="+",
        type=float,
        default=[0.0],
        help="offset of two K channels in multiples of the K RMS, per layer; the last value applies to later layers",
    )
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.thread_count)
    torch.set_grad_enabled(False)

    simulation = Simulation(arguments.key_outliers)
    AttentionInterface.register("simulation", simulation.compute_attention)
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32, attn_implementation="simulation")
    for name, module in model.named_modules():
        is_matrix = isinstance(module, torch.nn.Linear) and "router" not in name
        if is_matrix or name.endswith(("experts", "input_linear", "output_linear")):
            module.register_forward_pre_hook(simulation.quantize_input)

    # The Python language reference is English prose with some code, and is present wherever this script runs.
    text = " ".join((topics["objects"] + topics["execmodel"] + topics["types"]).split())
    tokenizer: Any = AutoTokenizer.from_pretrained(arguments.model)
    token_count = arguments.span_count * SPAN_TOKEN_COUNT
    token_ids = tokenizer(text, return_tensors="pt", truncation=True, max_length=token_count).input_ids
    expected = compute_log_probabilities(model, token_ids)

    print("| Variant | Alone | With int8 activations |\n|---|---|---|")
    for name in arguments.variants:
        simulation.variant = VARIANTS[name]
        cells = []
        for quantizes_activations in (False, True):
            simulation.quantizes_activations = quantizes_activations
            cells.append(format_divergence(expected, compute_log_probabilities(model, token_ids)))
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
