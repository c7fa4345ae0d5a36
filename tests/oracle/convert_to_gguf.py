#!/usr/bin/env python3
"""Convert a Transformers model of a supported architecture to GGUF, for accuracy tests.

Tensor names and metadata keys come from the `gguf` package, not from Caldera. test_llama_cpp.py checks that llama.cpp
computes the expected logits from the result. The vocabulary is byte-level BPE if the model has a tokenizer.json, and
otherwise one token per byte.
"""

import argparse
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import torch
import transformers
from gguf import MODEL_ARCH, GGMLQuantizationType

ARCHITECTURES = {
    "llama": MODEL_ARCH.LLAMA,
    "qwen2": MODEL_ARCH.QWEN2,
    "qwen3": MODEL_ARCH.QWEN3,
    "qwen3_moe": MODEL_ARCH.QWEN3MOE,
    "granitemoe": MODEL_ARCH.GRANITE_MOE,
    "glm4_moe": MODEL_ARCH.GLM4_MOE,
    "smollm3": MODEL_ARCH.SMOLLM3,
    "deepseek_v3": MODEL_ARCH.DEEPSEEK2,
    # The `gguf` package does not know this architecture, which has the tensors of GLM-5.
    "deepseek_v32": MODEL_ARCH.GLM_DSA,
    "glm_moe_dsa": MODEL_ARCH.GLM_DSA,
    "mimo_v2_flash": MODEL_ARCH.MIMO2,
}
INTERLEAVED_MODEL_TYPES = ("llama", "granitemoe", "smollm3")
PRE_TOKENIZERS = {"llama": "smollm", "granitemoe": "refact", "smollm3": "smaug-bpe"}

# Receives a matrix's values, which it may overwrite, and returns their encoding and its type.
MatrixEncoder = Callable[[np.ndarray], tuple[np.ndarray, GGMLQuantizationType]]


def create_encoder(weight_type: GGMLQuantizationType) -> MatrixEncoder:
    return lambda values: (gguf.quantize(values, weight_type), weight_type)


def get_head_size(config: Any) -> int:
    return int(getattr(config, "head_dim", None) or config.hidden_size // config.num_attention_heads)


def add_rope(writer: gguf.GGUFWriter, model: Any) -> None:
    rope = model.config.rope_parameters
    if model.config.model_type == "mimo_v2_flash":
        writer.add_rope_freq_base_swa(rope["sliding_attention"]["rope_theta"])
        rope = rope["full_attention"]
    frequencies = next(model.model.rotary_emb.buffers()).double().numpy()
    writer.add_rope_dimension_count(2 * len(frequencies))
    writer.add_rope_freq_base(rope["rope_theta"])
    if rope["rope_type"] == "llama3":
        unscaled = rope["rope_theta"] ** -(np.arange(len(frequencies)) / len(frequencies))
        # Rounding removes the float32 error of the frequencies that are not scaled.
        writer.add_tensor("rope_freqs.weight", np.round(unscaled / frequencies, 5).astype(np.float32))
    elif rope["rope_type"] != "default":
        writer.add_rope_scaling_type(gguf.RopeScalingType(rope["rope_type"]))
        writer.add_rope_scaling_factor(rope["factor"])
    if rope["rope_type"] == "yarn":
        writer.add_rope_scaling_orig_ctx_len(rope["original_max_position_embeddings"])
        if "mscale_all_dim" in rope:
            writer.add_rope_scaling_yarn_log_mul(0.1 * rope["mscale_all_dim"])


def add_attention(writer: gguf.GGUFWriter, config: Any) -> None:
    kv_head_count, key_size, value_size = config.num_key_value_heads, get_head_size(config), get_head_size(config)
    if config.model_type == "mimo_v2_flash":
        is_windowed = [layer_type == "sliding_attention" for layer_type in config.layer_types]
        kv_head_count, value_size = [kv_head_count * (1 + flag) for flag in is_windowed], config.v_head_dim
        writer.add_sliding_window(config.sliding_window)
        writer.add_array(f"{writer.arch}.attention.sliding_window_pattern", list(map(int, is_windowed)))
        writer.add_float32(f"{writer.arch}.attention.value_scale", config.attention_value_scale)
    if hasattr(config, "kv_lora_rank"):
        kv_head_count, key_size, value_size = 1, config.kv_lora_rank + config.qk_rope_head_dim, config.kv_lora_rank
        writer.add_q_lora_rank(config.q_lora_rank or 0)
        writer.add_kv_lora_rank(config.kv_lora_rank)
        writer.add_key_length_mla(config.qk_nope_head_dim + config.qk_rope_head_dim)
        writer.add_value_length_mla(config.v_head_dim)
    if hasattr(config, "index_topk"):
        writer.add_indexer_head_count(config.index_n_heads)
        writer.add_indexer_key_length(config.index_head_dim)
        writer.add_indexer_top_k(config.index_topk)
    writer.add_head_count_kv(kv_head_count)
    writer.add_key_length(key_size)
    writer.add_value_length(value_size)


def add_hyperparameters(writer: gguf.GGUFWriter, config: Any) -> None:
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_head_count(config.num_attention_heads)
    add_attention(writer, config)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)
    writer.add_vocab_size(config.vocab_size)
    if hasattr(config, "num_local_experts"):
        writer.add_expert_count(config.num_local_experts)
        writer.add_expert_used_count(config.num_experts_per_tok)
    if config.model_type == "qwen3_moe" or hasattr(config, "n_group"):
        writer.add_expert_feed_forward_length(config.moe_intermediate_size)
    if config.model_type == "granitemoe":
        writer.add_attention_scale(config.attention_multiplier)
        writer.add_embedding_scale(config.embedding_multiplier)
        writer.add_residual_scale(config.residual_multiplier)
        writer.add_logit_scale(config.logits_scaling)
    if getattr(config, "n_group", 1) > 1:
        writer.add_expert_group_count(config.n_group)
        writer.add_expert_group_used_count(config.topk_group)
    if hasattr(config, "n_shared_experts"):
        writer.add_expert_shared_count(config.n_shared_experts)
        writer.add_leading_dense_block_count(config.first_k_dense_replace)
        writer.add_expert_gating_func(gguf.ExpertGatingFuncType.SIGMOID)
        writer.add_expert_weights_scale(config.routed_scaling_factor)
        writer.add_expert_weights_norm(config.norm_topk_prob)


def add_byte_tokenizer(writer: gguf.GGUFWriter, vocabulary_size: int) -> None:
    tokens = ["<unk>", "<s>", "</s>"] + [f"<0x{value:02X}>" for value in range(256)]
    types = [gguf.TokenType.UNKNOWN] + [gguf.TokenType.CONTROL] * 2 + [gguf.TokenType.BYTE] * 256
    writer.add_tokenizer_model("llama")
    writer.add_token_list(tokens + [f"<unused{index}>" for index in range(len(tokens), vocabulary_size)])
    writer.add_token_types(types + [gguf.TokenType.UNUSED] * (vocabulary_size - len(types)))
    writer.add_token_scores([0.0] * vocabulary_size)


def add_bpe_tokenizer(writer: gguf.GGUFWriter, directory: Path, config: Any) -> None:
    description = json.loads((directory / "tokenizer.json").read_text())
    tokens = [(f"[PAD{index}]", gguf.TokenType.UNUSED) for index in range(config.vocab_size)]
    for text, token_id in description["model"]["vocab"].items():
        tokens[token_id] = (text, gguf.TokenType.NORMAL)
    for token in description["added_tokens"]:
        token_type = gguf.TokenType.CONTROL if token["special"] else gguf.TokenType.USER_DEFINED
        tokens[token["id"]] = (token["content"], token_type)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(PRE_TOKENIZERS[config.model_type])
    writer.add_token_list([text for text, _ in tokens])
    writer.add_token_types([token_type for _, token_type in tokens])
    writer.add_add_bos_token(False)
    gguf.SpecialVocab(directory, load_merges=True, n_vocab=config.vocab_size).add_to_gguf(writer, quiet=True)


def list_tensors(model: Any, other_tensors: dict[str, torch.Tensor]) -> Iterator[tuple[str, np.ndarray]]:
    """Yield views of the model's float32 tensors, under names that the `gguf` package maps."""
    for name, tensor in (model.state_dict() | other_tensors).items():
        name = name.replace("block_sparse_moe.router", "mlp.gate").replace("block_sparse_moe", "mlp")
        name = name.replace("e_score_correction_bias", "e_score_correction.bias")
        name = name.replace("self_attn.sinks", "self_attn.sinks.weight")
        if "kv_b_proj" in name:
            heads = tensor.numpy().reshape(model.config.num_attention_heads, -1, model.config.kv_lora_rank)
            keys, values = np.split(heads, [model.config.qk_nope_head_dim], axis=1)
            yield name.replace("kv_b_proj", "k_b_proj"), keys.swapaxes(1, 2)
            yield name.replace("kv_b_proj", "v_b_proj"), values
        elif name.endswith("experts.gate_up_proj"):
            gate, up = np.split(tensor.numpy(), 2, axis=1)
            yield name.replace("gate_up_proj", "gate_proj.weight"), gate
            yield name.replace("gate_up_proj", "up_proj.weight"), up
        elif name.endswith("experts.down_proj"):
            yield f"{name}.weight", tensor.numpy()
        elif name != "lm_head.weight" or not model.config.tie_word_embeddings:
            yield name, tensor.numpy()


def interleave_rows(rows: np.ndarray, head_size: int) -> np.ndarray:
    """Move rows i and i + head_size / 2 of each head to 2i and 2i + 1."""
    return rows.reshape(-1, 2, head_size // 2, *rows.shape[1:]).swapaxes(1, 2).reshape(rows.shape)


def write_gguf(
    model: Any,
    path: Path,
    encode_matrix: MatrixEncoder,
    tokenizer_directory: Path | None = None,
    prediction_tensors: dict[str, torch.Tensor] | None = None,
) -> None:
    """`prediction_tensors` are those of one multi-token-prediction layer, under their published names."""
    config, architecture = model.config, ARCHITECTURES[model.config.model_type]
    is_unlisted = config.model_type == "deepseek_v32"
    writer = gguf.GGUFWriter(path, "deepseek32" if is_unlisted else gguf.MODEL_ARCH_NAMES[architecture])
    writer.add_name(tokenizer_directory.name if tokenizer_directory else path.stem)
    block_count = config.num_hidden_layers + bool(prediction_tensors)
    writer.add_block_count(block_count)
    if prediction_tensors:
        writer.add_nextn_predict_layers(1)
    add_hyperparameters(writer, config)
    add_rope(writer, model)
    if tokenizer_directory:
        add_bpe_tokenizer(writer, tokenizer_directory, config)
    else:
        add_byte_tokenizer(writer, config.vocab_size)
    # In the `gguf` package, only GLM-5 has the names of both latent attention and multi-token prediction.
    has_both = prediction_tensors and architecture == MODEL_ARCH.DEEPSEEK2
    names = gguf.get_tensor_name_map(MODEL_ARCH.GLM_DSA if has_both else architecture, block_count)
    for source_name, values in list_tensors(model, prediction_tensors or {}):
        name = names.get_name(source_name, try_suffixes=(".weight", ".bias"))
        assert name is not None, f"{source_name} has no GGUF name"
        is_matrix = values.ndim > 1 and "ffn_gate_inp" not in name
        encoded, weight_type = encode_matrix(values) if is_matrix else (values, GGMLQuantizationType.F32)
        if config.model_type in INTERLEAVED_MODEL_TYPES and name.split(".")[-2] in ("attn_q", "attn_k"):
            encoded = interleave_rows(encoded, get_head_size(config))
        writer.add_tensor(name, np.ascontiguousarray(encoded), raw_dtype=weight_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def load_model(directory: Path) -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--type", default="BF16", choices=("F32", "F16", "BF16", "Q8_0", "Q4_0"))
    args = parser.parse_args()
    encoder = create_encoder(GGMLQuantizationType[args.type])
    write_gguf(load_model(args.model_directory), args.output_path, encoder, args.model_directory)


if __name__ == "__main__":
    main()
