"""The configurations on which Caldera, the NumPy equations and mlx-vlm are compared."""

from pathlib import Path
from typing import Any

from deepseek_v41_checkpoint import IMAGE_TOKEN_ID, generate_token_ids

# The placeholders of an image span the page boundary at position 64.
TOKEN_IDS = [IMAGE_TOKEN_ID if 60 <= index < 66 else value for index, value in enumerate(generate_token_ids(150))]
# The first logits of mlx-vlm at some positions, for each variant.
RECORD_PATH = Path(__file__).with_name("deepseek_v41_mlx.json")
RECORDED_LOGITS = (slice(None, None, 16), slice(3))

VARIANTS: dict[str, dict[str, Any]] = {
    "eight-layers": {},
    "published-heads": {
        "num_attention_heads": 16,
        "o_groups": 8,
        "head_dim": 512,
        "qk_rope_head_dim": 64,
        "index_head_dim": 128,
        "sliding_window": 128,
        "index_topk": 40,
        "rms_norm_eps": 1e-20,
        "swiglu_limit": 10.0,
        "compress_ratios": [0, 2, 1, 1],
        "kv_source_layer_ids": [1, 2],
        "index_source_layer_ids": [1, 2, 3],
        "candidate_source_layer_id": 2,
        "candidate_topk_blocks": 8,
        "engram_layer_ids": [1],
        "engram_n_heads": 8,
        "engram_head_dim": 256,
    },
    "odd-sizes": {
        "hidden_size": 288,
        "num_attention_heads": 9,
        "o_groups": 3,
        "o_lora_rank": 20,
        "q_lora_rank": 24,
        "head_dim": 96,
        "qk_rope_head_dim": 6,
        "rope_scaling": None,
        "sliding_window": 67,
        "index_n_heads": 19,
        "index_topk": 7,
        "norm_topk_prob": False,
        "swiglu_limit": 0,
        "hc_sinkhorn_iters": 2,
        "compress_ratios": [4, 0, 4, 4],
        "kv_source_layer_ids": [0],
        "index_source_layer_ids": [0, 3],
        "candidate_source_layer_id": 0,
        "candidate_topk_blocks": 3,
        "candidate_block_size": 5,
        "engram_layer_ids": [0, 3],
        "engram_n_heads": 1,
    },
    "no-tables-or-candidates": {
        "num_attention_heads": 2,
        "o_groups": 1,
        "num_experts_per_tok": 1,
        "compress_ratios": [1, 1, 2],
        "kv_source_layer_ids": [0, 2],
        "index_source_layer_ids": [0, 1, 2],
        "candidate_source_layer_id": -1,
        "engram_layer_ids": [],
    },
}
