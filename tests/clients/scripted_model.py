"""Writes a one-layer model that gives one reply to every prompt, and reads a long prompt quickly."""

import itertools
import string
from pathlib import Path

import gguf
import numpy as np

HIDDEN_SIZE = 64
END_OF_TURN_ID = 2
# With the pairs of these characters as tokens, English text takes about one token for two bytes.
PAIRED_CHARACTERS = string.ascii_lowercase + "\u2581"
TEMPLATE = (
    "{% if tools %}<|im_start|>system\n{{ tools | tojson }}<tool_call></tool_call><|im_end|>\n{% endif %}"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}"
    "{% for call in message.tool_calls or [] %}{{ call.function | tojson }}{% endfor %}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)


def write_scripted_model(path: Path, reply: str, context_length: int) -> Path:
    """`reply` is one token, which follows every other token and precedes the end of the turn."""
    pairs = map("".join, itertools.product(PAIRED_CHARACTERS, repeat=2))
    tokens = [("<unk>", gguf.TokenType.UNKNOWN)]
    tokens += [(text, gguf.TokenType.CONTROL) for text in ("<|im_start|>", "<|im_end|>")]
    tokens += [(f"<0x{value:02X}>", gguf.TokenType.BYTE) for value in range(256)]
    tokens += [(text, gguf.TokenType.NORMAL) for text in (*PAIRED_CHARACTERS, *pairs, reply.replace(" ", "\u2581"))]
    reply_id = len(tokens) - 1
    tokens += [(f"<unused{index}>", gguf.TokenType.UNUSED) for index in range(-len(tokens) % 32)]
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_block_count(1)
    writer.add_embedding_length(HIDDEN_SIZE)
    writer.add_feed_forward_length(HIDDEN_SIZE)
    writer.add_head_count(2)
    writer.add_head_count_kv(2)
    writer.add_context_length(context_length)
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_tokenizer_model("llama")
    writer.add_token_list([text for text, _ in tokens])
    writer.add_token_types([kind for _, kind in tokens])
    writer.add_token_scores([0.0] * len(tokens))
    writer.add_eos_token_id(END_OF_TURN_ID)
    writer.add_add_bos_token(False)
    writer.add_add_space_prefix(False)
    writer.add_chat_template(TEMPLATE)
    # Column 1 of the residual stands for the reply, and column 0 for any other token.
    random = np.random.default_rng(1)
    embedding, output = (1e-4 * random.standard_normal((len(tokens), HIDDEN_SIZE), np.float32) for _ in range(2))
    embedding[:, 0] = 1
    embedding[reply_id, :2] = [0, 1]
    output[[reply_id, END_OF_TURN_ID], [0, 1]] = 5
    writer.add_tensor("token_embd.weight", embedding)
    writer.add_tensor("output.weight", output)
    for name in ("attn_q", "attn_k", "attn_v", "attn_output", "ffn_gate", "ffn_up", "ffn_down"):
        writer.add_tensor(f"blk.0.{name}.weight", 1e-3 * random.standard_normal((HIDDEN_SIZE,) * 2, np.float32))
    for name in ("output_norm", "blk.0.attn_norm", "blk.0.ffn_norm"):
        writer.add_tensor(f"{name}.weight", np.ones(HIDDEN_SIZE, np.float32))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return path
