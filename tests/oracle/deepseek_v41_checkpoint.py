"""Tiny random checkpoints of DeepSeek V4.1, with the published tensor names."""

import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import tokenizers
from deepseek_v41_equations import Config, Tensors, list_column_primes, map_token_classes
from safetensors.numpy import save_file

VOCABULARY_SIZE = 288
IMAGE_TOKEN_ID = 3
QUANTIZED_NAME = re.compile(r"(attn\.w(q_a|q_b|kv|o_a|o_b)|indexer\.wq_b|engram\.(embed|wkv)|\.w[123])\.weight$")
# The magnitudes of the codes without their sign bits. The last FP8 code is NaN.
FP4_VALUES = np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6])
FP8_VALUES = np.array([code / 512 if code < 8 else (8 + code % 8) * 2.0 ** (code // 8 - 10) for code in range(127)])
# A swiglu_limit of 1 makes the clamps active, and an epsilon of 1e-3 makes every norm's epsilon observable.
TEXT_CONFIG: Config = {
    "vocab_size": VOCABULARY_SIZE,
    "hidden_size": 96,
    "rms_norm_eps": 1e-3,
    "max_position_embeddings": 65536,
    "moe_intermediate_size": 64,
    "n_routed_experts": 12,
    "num_experts_per_tok": 3,
    "routed_scaling_factor": 1.5,
    "scoring_func": "sqrtsoftplus",
    "swiglu_limit": 1.0,
    "hc_sinkhorn_iters": 20,
    "hc_eps": 1e-6,
    "num_attention_heads": 8,
    "o_groups": 4,
    "o_lora_rank": 32,
    "q_lora_rank": 64,
    "head_dim": 64,
    "qk_rope_head_dim": 16,
    "sliding_window": 21,
    "rope_theta": 10000,
    "compress_rope_theta": 160000,
    "rope_scaling": {
        "rope_type": "yarn",
        "factor": 16,
        "beta_fast": 32,
        "beta_slow": 1,
        "original_max_position_embeddings": 4096,
    },
    "compress_ratios": [0, 2, 2, 2, 1, 1, 1, 1],
    "kv_source_layer_ids": [1, 3, 4],
    "index_source_layer_ids": [1, 3, 4, 6],
    "index_n_heads": 32,
    "index_head_dim": 32,
    "index_topk": 12,
    "candidate_source_layer_id": 4,
    "candidate_topk_blocks": 5,
    "candidate_block_size": 8,
    "engram_layer_ids": [1, 3],
    "engram_vocab_size": 100,
    "engram_n_heads": 2,
    "engram_head_dim": 32,
    "engram_pad_token_id": 2,
}


def create_tokenizer() -> tokenizers.Tokenizer:
    """The words differ only in case, accents or spaces, so the n-gram hash treats them as equal."""
    words = [space + word for word in ("the", "The", "THÃī", "claim", "Claim", "Ċ") for space in ("", "Ġ", "ĠĠ", "ĉ")]
    tokens = [f"<|special_{index}|>" for index in range(8)] + sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    tokens += [word if word not in tokens else 3 * word for word in words]
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE({token: index for index, token in enumerate(tokens)}, []))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = tokenizers.decoders.ByteLevel()
    return tokenizer


TOKEN_CLASSES = map_token_classes(create_tokenizer())


def create_config(**options: Any) -> Config:
    config = TEXT_CONFIG | options
    return config | {
        "num_hidden_layers": len(config["compress_ratios"]),
        "engram_num_embeddings": [sum(primes) for primes in list_column_primes(config).values()],
        "engram_compressed_vocab_size": max(TOKEN_CLASSES) + 1,
        "image_token_id": IMAGE_TOKEN_ID,
    }


def list_layer_shapes(config: Config, layer_index: int) -> dict[str, tuple[int, ...]]:
    """A name without a suffix has `.weight`. A matrix has the shape (outputs, inputs)."""
    size, entry_size, query_rank = config["hidden_size"], config["head_dim"], config["q_lora_rank"]
    query_size, output_size = config["num_attention_heads"] * entry_size, config["o_groups"] * config["o_lora_rank"]
    index_size, expert_count = config["index_head_dim"], config["n_routed_experts"]
    weights: dict[str, tuple[int, ...]] = {
        "attn_norm": (size,),
        "attn.wq_a": (query_rank, size),
        "attn.q_norm": (query_rank,),
        "attn.wq_b": (query_size, query_rank),
        "attn.wkv": (entry_size, size),
        "attn.kv_norm": (entry_size,),
        "attn.wo_a": (output_size, query_size // config["o_groups"]),
        "attn.wo_b": (size, output_size),
        "ffn_norm": (size,),
        "ffn.gate": (expert_count, size),
    }
    others: dict[str, tuple[int, ...]] = {"attn.attn_sink": (config["num_attention_heads"],)}
    others |= dict.fromkeys(["ffn.gate.bias", "ffn.gate.bias_vl"], (expert_count,))
    for stage in ("hc_attn", "hc_ffn"):
        others |= {f"{stage}_fn": (24, 4 * size), f"{stage}_base": (24,), f"{stage}_scale": (3,)}
    if layer_index in config["kv_source_layer_ids"]:
        weights |= {"attn.compressor.wkv": (entry_size, size), "attn.compressor.norm": (entry_size,)}
        weights |= {"attn.indexer.wk": (index_size, entry_size), "attn.indexer.k_norm": (index_size,)}
        if config["compress_ratios"][layer_index] > 1:
            weights["attn.compressor.wgate"] = (entry_size, size)
    if layer_index in config["index_source_layer_ids"]:
        weights["attn.indexer.wq_b"] = (config["index_n_heads"] * index_size, query_rank)
        weights["attn.indexer.weights_proj"] = (config["index_n_heads"], size)
    if primes := list_column_primes(config).get(layer_index):
        weights["engram.embed"] = (sum(primes), config["engram_head_dim"])
        weights["engram.wkv"] = (5 * size, len(primes) * config["engram_head_dim"])
        others |= dict.fromkeys(["engram.q_weight", "engram.k_weight"], (4, size))
    width = config["moe_intermediate_size"]
    for mlp in ["ffn.shared_experts", *(f"ffn.experts.{index}" for index in range(expert_count))]:
        weights |= {f"{mlp}.w1": (width, size), f"{mlp}.w3": (width, size), f"{mlp}.w2": (size, width)}
    return {f"{name}.weight": shape for name, shape in weights.items()} | others


def generate_tensor(generator: np.random.RandomState, name: str, shape: tuple[int, ...]) -> np.ndarray:
    noise = generator.standard_normal(shape)
    if name.endswith(("embed.weight", "_base", "attn_sink")):
        return noise
    if name.endswith(("bias", "bias_vl")):
        return 0.2 * noise
    if len(shape) == 1 or name.endswith(("q_weight", "k_weight")):
        return 1 + 0.2 * noise
    return np.asarray((2 if name.endswith("wq_b.weight") else 1) * noise / shape[1] ** 0.5)


def generate_tensors(config: Config) -> Tensors:
    """NumPy keeps the values of `RandomState` unchanged, as the recorded logits of mlx-vlm require."""
    size, generator = config["hidden_size"], np.random.RandomState(1)
    shapes = {"embed.weight": (VOCABULARY_SIZE, size), "norm.weight": (size,), "head.weight": (VOCABULARY_SIZE, size)}
    for index in range(config["num_hidden_layers"]):
        shapes |= {f"layers.{index}.{name}": shape for name, shape in list_layer_shapes(config, index).items()}
    return {name: generate_tensor(generator, name, shape).astype(np.float32) for name, shape in shapes.items()}


def generate_token_ids(count: int) -> list[int]:
    """Half of them are words, whose classes have several tokens."""
    generator = np.random.RandomState(2)
    return [int(value) for value in generator.randint(generator.choice([8, 264], count), VOCABULARY_SIZE)]


def write_text_files(directory: Path, config: Config, **members: Any) -> None:
    directory.mkdir(exist_ok=True)
    create_tokenizer().save(str(directory / "tokenizer.json"))
    (directory / "config.json").write_text(json.dumps({"model_type": "deepseek_v41", "text_config": config, **members}))


def write_checkpoint(directory: Path, config: Config, tensors: Tensors) -> Path:
    write_text_files(directory, config)
    save_file(tensors, directory / "model.safetensors")
    return directory


def encode_matrix(name: str, matrix: np.ndarray) -> tuple[dict[str, tuple[str, np.ndarray]], np.ndarray]:
    """Returns the types and bytes of a similar matrix in its published format, and its values."""
    is_expert, (row_count, column_count) = ".experts." in name, matrix.shape
    block_height, levels = 1 if is_expert or "embed" in name else 32, FP4_VALUES if is_expert else FP8_VALUES
    blocks = matrix.reshape(row_count // block_height, block_height, column_count // 32, 32)
    exponents = np.ceil(np.log2(abs(blocks).max((1, 3), keepdims=True) / levels[-1]))
    magnitudes = levels.searchsorted(abs(blocks) / 2**exponents)
    values = (np.sign(blocks) * levels[magnitudes] * 2**exponents).reshape(matrix.shape).astype(np.float32)
    codes = (magnitudes + (blocks < 0) * (8 if is_expert else 128)).reshape(matrix.shape).astype(np.uint8)
    weights = ("I8", codes[:, ::2] | codes[:, 1::2] << 4) if is_expert else ("F8_E4M3", codes)
    scales = ("F8_E8M0", (exponents[:, 0, :, 0] + 127).astype(np.uint8))
    return {name: weights, name.removesuffix("weight") + "scale": scales}, values


def write_quantized_checkpoint(directory: Path, config: Config, tensors: Tensors) -> Tensors:
    """Writes FP8 matrices and MXFP4 experts, and returns the decoded values of those tensors."""
    entries: dict[str, tuple[str, np.ndarray]] = {"mtp.0.main_norm.weight": ("F32", np.ones(2, np.float32))}
    decoded = {}
    for name, tensor in tensors.items():
        if QUANTIZED_NAME.search(name):
            encoded, decoded[name] = encode_matrix(name, tensor)
            entries |= encoded
        else:
            entries[name] = ("F32", tensor)
    # NumPy has no FP8 types, which the safetensors package would need.
    ends = np.cumsum([array.nbytes for _, array in entries.values()]).tolist()
    members = {
        name: {"dtype": dtype, "shape": array.shape, "data_offsets": [end - array.nbytes, end]}
        for (name, (dtype, array)), end in zip(entries.items(), ends, strict=True)
    }
    header = json.dumps(members).encode()
    parts = [len(header).to_bytes(8, "little"), header, *(array.tobytes() for _, array in entries.values())]
    quantization = {"quant_method": "fp8", "scale_fmt": "ue8m0", "weight_block_size": [32, 32]}
    write_text_files(directory, config, quantization_config=quantization)
    (directory / "model.safetensors").write_bytes(b"".join(parts))
    return decoded
