"""DeepSeek V4.1 in binary64 NumPy, since Transformers lacks it. `record_deepseek_v41.py` compares it with mlx-vlm."""

import itertools
import math
import re
import unicodedata
from collections.abc import Sequence
from typing import Any

import numpy as np
from tokenizers import Tokenizer

Array = Any
Config = dict[str, Any]
Tensors = dict[str, np.ndarray]


def compute_sigmoid(x: Array) -> Array:
    return 1 / (1 + np.exp(-x))


def compute_softmax(x: Array, axis: int = -1) -> Array:
    weights = np.exp(x - x.max(axis, keepdims=True))
    return weights / weights.sum(axis, keepdims=True)


def select_greatest(scores: Array, count: int) -> Array:
    """Returns indexes in ascending order. Ties go to the lower index."""
    return np.sort(np.argsort(-scores, kind="stable")[..., :count])


def rotate_last_pairs(x: Array, angles: Array) -> Array:
    """Rotates the adjacent pairs of the last channels, one pair for each angle."""
    result, start = x.copy(), -2 * angles.shape[-1]
    even, odd = x[..., start::2], x[..., start + 1 :: 2]
    result[..., start::2] = even * np.cos(angles) - odd * np.sin(angles)
    result[..., start + 1 :: 2] = odd * np.cos(angles) + even * np.sin(angles)
    return result


def map_token_classes(tokenizer: Tokenizer) -> list[int]:
    """Returns the class of each token ID. Classes are numbered in the order of their first token."""

    def get_key(token_id: int) -> str:
        text: str = tokenizer.decode([token_id], skip_special_tokens=False)
        if "\ufffd" in text:
            return str(tokenizer.id_to_token(token_id))
        characters = unicodedata.normalize("NFD", unicodedata.normalize("NFKC", text))
        key = "".join(character.lower() for character in characters if unicodedata.category(character)[0] != "M")
        key = re.sub(r"[ \t\r\n]+", " ", key)
        # Python's strip() also removes U+001C to U+001F, which are not Unicode white space.
        return key if key == " " else re.sub(r"^[^\S\x1c-\x1f]+|[^\S\x1c-\x1f]+\Z", "", key) or text

    classes: dict[str, int] = {}
    return [classes.setdefault(get_key(token_id), len(classes)) for token_id in range(tokenizer.get_vocab_size())]


def list_column_primes(config: Config) -> dict[int, list[int]]:
    """Returns the row count of each column of the n-gram table of each layer that has one."""
    numbers = itertools.count(config["engram_vocab_size"])
    primes = (n for n in numbers if all(n % divisor for divisor in range(2, math.isqrt(n) + 1)))
    return {index: list(itertools.islice(primes, 3 * config["engram_n_heads"])) for index in config["engram_layer_ids"]}


class Model:
    """Computes one sequence. Arrays have one row for each of `positions`, which are those that later layers need."""

    def __init__(self, config: Config, tensors: Tensors, token_classes: Sequence[int]) -> None:
        self.config, self.token_classes = config, np.array(token_classes)
        self.tensors = {name: tensor.astype(np.float64) for name, tensor in tensors.items()}
        self.selections: dict[int, Array] = {}
        self.candidate_blocks: dict[int, Array] = {}

    def project_input(self, name: str, x: Array) -> Array:
        return x @ self.tensors[name + ".weight"].T

    def normalize_rms(self, x: Array) -> Array:
        return x / np.sqrt((x * x).mean(-1, keepdims=True) + self.config["rms_norm_eps"])

    def apply_norm(self, name: str, x: Array) -> Array:
        return self.normalize_rms(x) * self.tensors[name + ".weight"]

    def run_mlp(self, prefix: str, x: Array) -> Array:
        limit = self.config["swiglu_limit"] or math.inf
        gate, up = np.minimum(self.project_input(prefix + "w1", x), limit), self.project_input(prefix + "w3", x)
        return self.project_input(prefix + "w2", gate * compute_sigmoid(gate) * up.clip(-limit, limit))

    def run_experts(self, prefix: str, x: Array, is_image: Array) -> Array:
        scores = np.sqrt(np.logaddexp(0, self.project_input(prefix + "gate", x)))
        bias = np.where(is_image[:, None], self.tensors[prefix + "gate.bias_vl"], self.tensors[prefix + "gate.bias"])
        selected = select_greatest(scores + bias, self.config["num_experts_per_tok"])
        if self.config.get("norm_topk_prob", True) and selected.shape[1] > 1:
            scores /= np.take_along_axis(scores, selected, 1).sum(1, keepdims=True)
        y = self.run_mlp(prefix + "shared_experts.", x)
        for expert in np.unique(selected):
            rows = (selected == expert).any(1)
            weights = self.config["routed_scaling_factor"] * scores[rows, expert, None]
            y[rows] += weights * self.run_mlp(f"{prefix}experts.{expert}.", x[rows])
        return y

    def compute_stream_coefficients(self, stage: str, streams: Array) -> tuple[Array, Array, Array]:
        """Returns (pre, post, mixture). `mixture[:, i, j]` is the weight of old stream i in new stream j."""
        z = self.normalize_rms(streams.reshape(len(streams), -1)) @ self.tensors[stage + "_fn"].T
        z = z * self.tensors[stage + "_scale"].repeat([4, 4, 16]) + self.tensors[stage + "_base"]
        epsilon = self.config["hc_eps"]
        mixture = compute_softmax(z[:, 8:].reshape(-1, 4, 4)) + epsilon
        for index in range(2 * self.config["hc_sinkhorn_iters"] - 1):
            mixture /= mixture.sum(1 + index % 2, keepdims=True) + epsilon
        return compute_sigmoid(z[:, :4]) + epsilon, 2 * compute_sigmoid(z[:, 4:8]), mixture

    def compute_angles(self, positions: Array, ratio: int) -> Array:
        size, yarn = self.config["qk_rope_head_dim"], self.config["rope_scaling"]
        base, pairs = self.config["compress_rope_theta" if ratio else "rope_theta"], np.arange(size // 2)
        frequencies = base ** (-2 * pairs / size)
        if ratio and yarn:
            turn_count = yarn["original_max_position_embeddings"] / (2 * math.pi)
            low, high = (size / 2 * math.log(turn_count / yarn[name], base) for name in ("beta_fast", "beta_slow"))
            bounds = [max(math.floor(low), 0), min(math.ceil(high), size - 1)]
            frequencies *= np.interp(pairs, bounds, [1, 1 / yarn["factor"]])
        return np.outer(positions, frequencies)

    def compute_ngram_values(self, layer_index: int, streams: Array, token_ids: Array, positions: Array) -> Array:
        prefix, config = f"layers.{layer_index}.engram.", self.config
        bound = (2**63 - 1) // config["engram_compressed_vocab_size"] // 2
        multipliers = 2 * np.random.default_rng(10007 * layer_index).integers(0, bound, 4) + 1
        history = np.append([config["image_token_id"]] * 3, token_ids)[positions[:, None] + [3, 2, 1, 0]]
        is_padding = np.logical_or.accumulate(history == config["image_token_id"], 1)
        classes = self.token_classes[np.where(is_padding, config["engram_pad_token_id"], history)]
        hashes = np.bitwise_xor.accumulate(classes * multipliers, 1)[:, 1:].repeat(config["engram_n_heads"], 1)
        primes = np.array(list_column_primes(config)[layer_index])
        table_rows = self.tensors[prefix + "embed.weight"][hashes % primes + primes.cumsum() - primes]
        result = self.project_input(prefix + "wkv", table_rows.reshape(len(streams), -1)).reshape(len(streams), 5, -1)
        weights = self.tensors[prefix + "q_weight"] * self.tensors[prefix + "k_weight"]
        terms = self.normalize_rms(streams) * weights * self.normalize_rms(result[:, :4])
        scores = terms.sum(2, keepdims=True) / math.sqrt(config["hidden_size"])
        gates = compute_sigmoid(np.copysign(np.sqrt(np.maximum(abs(scores), 1e-6)), scores))
        return gates * result[:, 4:] * ~is_padding[:, :1, None]

    def store_entries(self, prefix: str, x: Array, ratio: int) -> None:
        """`x` has all positions."""
        pools = x[: len(x) // ratio * ratio].reshape(-1, ratio, x.shape[1])
        weights = compute_softmax(self.project_input(prefix + "compressor.wgate", pools), 1) if ratio > 1 else 1
        entries = (weights * self.project_input(prefix + "compressor.wkv", pools)).sum(1)
        entries = self.apply_norm(prefix + "compressor.norm", entries)
        keys = self.apply_norm(prefix + "indexer.k_norm", self.project_input(prefix + "indexer.wk", entries))
        angles = self.compute_angles(ratio * np.arange(len(pools)), ratio)
        self.entries, self.index_keys = rotate_last_pairs(entries, angles), rotate_last_pairs(keys, angles)

    def select_entries(self, layer_index: int, position: int, scores: Array) -> Array:
        source_index, block_size = self.config["candidate_source_layer_id"], self.config["candidate_block_size"]
        if layer_index == source_index and len(scores):
            block_scores = np.maximum.reduceat(scores, np.arange(0, len(scores), block_size))
            block_scores[-1] = np.inf
            self.candidate_blocks[position] = select_greatest(block_scores, self.config["candidate_topk_blocks"])
        if layer_index > source_index >= 0 and len(scores):
            is_candidate = np.isin(np.arange(len(scores)) // block_size, self.candidate_blocks[position])
            scores = np.where(is_candidate, scores, -np.inf)
        return select_greatest(scores, self.config["index_topk"])

    def run_attention(self, layer_index: int, x: Array, positions: Array, query_rows: Array) -> Array:
        config, prefix, outputs = self.config, f"layers.{layer_index}.attn.", []
        ratio, size = config["compress_ratios"][layer_index], config["head_dim"]
        angles = self.compute_angles(positions, ratio)
        window = rotate_last_pairs(self.apply_norm(prefix + "kv_norm", self.project_input(prefix + "wkv", x)), angles)
        if layer_index in config["kv_source_layer_ids"]:
            self.store_entries(prefix, x, ratio)
        for row, position in zip(query_rows, positions[query_rows], strict=True):
            latent = self.apply_norm(prefix + "q_norm", self.project_input(prefix + "wq_a", x[row]))
            if layer_index in config["index_source_layer_ids"]:
                heads = self.project_input(prefix + "indexer.wq_b", latent).reshape(-1, config["index_head_dim"])
                products = rotate_last_pairs(heads, angles[row]) @ self.index_keys[: (position + 1) // ratio].T
                scores = self.project_input(prefix + "indexer.weights_proj", x[row]) @ np.maximum(products, 0)
                self.selections[position] = self.select_entries(layer_index, position, scores)
            entries = window[max(row + 1 - config["sliding_window"], 0) : row + 1]
            if ratio:
                entries = np.concatenate([entries, self.entries[self.selections[position]]])
            queries = rotate_last_pairs(self.project_input(prefix + "wq_b", latent).reshape(-1, size), angles[row])
            scores = np.column_stack([queries @ entries.T / math.sqrt(size), self.tensors[prefix + "attn_sink"]])
            outputs.append(rotate_last_pairs(compute_softmax(scores)[:, :-1] @ entries, -angles[row]))
        groups = np.reshape(outputs, (len(outputs), config["o_groups"], -1))
        matrices = self.tensors[prefix + "wo_a.weight"].reshape(config["o_groups"], config["o_lora_rank"], -1)
        return self.project_input(prefix + "wo_b", np.einsum("goi,rgi->rgo", matrices, groups).reshape(len(groups), -1))

    def list_layer_positions(self, output_positions: Array) -> list[Array]:
        """Returns the positions that each layer reads, and then `output_positions`."""
        positions = [output_positions]
        for layer_index in reversed(range(self.config["num_hidden_layers"])):
            windows = np.unique((positions[0][:, None] - np.arange(self.config["sliding_window"])).clip(0))
            is_source = layer_index in self.config["kv_source_layer_ids"]
            positions.insert(0, np.arange(output_positions[-1] + 1) if is_source else windows)
        return positions

    def compute_logits(
        self, token_ids: Sequence[int], output_positions: Sequence[int] | None = None, image_rows: Array | None = None
    ) -> np.ndarray:
        ids, layer_positions = np.array(token_ids), np.array(output_positions or range(len(token_ids)))
        all_positions = self.list_layer_positions(layer_positions)
        embeddings = self.tensors["embed.weight"][ids]
        if image_rows is not None:
            embeddings[ids == self.config["image_token_id"]] = image_rows
        streams = embeddings[all_positions[0], None].repeat(4, 1)
        pre = np.tile([1.0, 0, 0, 0], (len(streams), 1))
        for layer_index, (positions, next_positions) in enumerate(itertools.pairwise(all_positions)):
            layer = f"layers.{layer_index}."
            if layer_index in self.config["engram_layer_ids"]:
                streams += self.compute_ngram_values(layer_index, streams, ids, positions)
            for stage in ("attn", "ffn"):
                x = self.apply_norm(f"{layer}{stage}_norm", np.einsum("ri,ric->rc", pre, streams))
                if stage == "attn":
                    rows = positions.searchsorted(next_positions)
                    y, streams = self.run_attention(layer_index, x, positions, rows), streams[rows]
                else:
                    y = self.run_experts(layer + "ffn.", x, ids[next_positions] == self.config["image_token_id"])
                pre, post, mixture = self.compute_stream_coefficients(f"{layer}hc_{stage}", streams)
                streams = post[:, :, None] * y[:, None] + np.einsum("rij,ric->rjc", mixture, streams)
        return np.asarray(self.project_input("head", self.apply_norm("norm", np.einsum("ri,ric->rc", pre, streams))))
