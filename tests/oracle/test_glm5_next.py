"""GLM-5.3-Flash, with the delta rule and pooled index keys, against Transformers in float32."""

import json
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import transformers
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from test_architectures import TOLERANCE
from test_fp8 import write_models
from tiny_models import VOCABULARY_SIZE, generate_token_ids, randomize_weights

TOKEN_IDS = generate_token_ids(200)
DELTA, SPARSE = "linear_attention", "indexed_attention"

# A swiglu_limit of 1 makes the clamps active, and an epsilon of 1e-3 makes every norm's epsilon observable.
TEXT_OPTIONS: dict[str, Any] = {
    "vocab_size": VOCABULARY_SIZE,
    "pad_token_id": None,
    "hidden_size": 96,
    "intermediate_size": 160,
    "moe_intermediate_size": 64,
    "n_routed_experts": 12,
    "num_experts_per_tok": 3,
    "rms_norm_eps": 1e-3,
    "swiglu_limit": 1.0,
    "q_lora_rank": 64,
    "kv_lora_rank": 96,
    "qk_nope_head_dim": 32,
    "v_head_dim": 64,
    "index_n_heads": 32,
    "index_head_dim": 32,
    "index_topk": 32,
    "index_kpool": 4,
    "linear_head_dim": 32,
}
VISION_OPTIONS = {"depth": 1, "hidden_size": 8, "num_heads": 1, "intermediate_size": 8, "patch_size": 1}
VARIANTS: dict[str, dict[str, Any]] = {
    "alternating": {},
    "published-heads": {
        "layer_types": [DELTA, DELTA, DELTA, SPARSE],
        "head_count": 8,
        "linear_head_dim": 128,
        "index_head_dim": 128,
        "index_topk": 64,
    },
    "sparse-first": {
        "layer_types": [SPARSE, DELTA],
        "head_count": 3,
        "linear_head_dim": 64,
        "linear_conv_kernel_dim": 2,
        "linear_lower_bound": -2.0,
        "index_kpool": 2,
        "index_topk": 70,
        "kv_lora_rank": 40,
        "qk_nope_head_dim": 12,
        "v_head_dim": 20,
        "n_group": 4,
        "topk_group": 2,
        "n_shared_experts": 2,
        "hc_sinkhorn_iters": 3,
    },
}


def create_model(head_count: int = 6, vision_options: dict[str, Any] | None = None, **options: Any) -> Any:
    layer_types = options.setdefault("layer_types", [DELTA, SPARSE, DELTA, SPARSE, DELTA])
    text_options = {
        **TEXT_OPTIONS,
        **dict.fromkeys(("num_attention_heads", "num_key_value_heads", "linear_num_heads"), head_count),
        "num_hidden_layers": len(layer_types),
        "mlp_layer_types": ["dense"] + ["sparse"] * (len(layer_types) - 1),
        **options,
    }
    vision_options = vision_options or {**VISION_OPTIONS, "out_hidden_size": 8, "projection_intermediate_size": 8}
    config = transformers.AutoConfig.for_model("glm5_next", text_config=text_options, vision_config=vision_options)
    model = randomize_weights(transformers.AutoModelForImageTextToText.from_config(config))
    for name, tensor in model.state_dict().items():
        if name.endswith("dt_bias"):
            # The decays then range from about 0.5 to 0.999, so some channels outlast a page.
            tensor.copy_(7.5 * (tensor - 1) - 5)
        elif name.endswith("A_log"):
            tensor.sub_(1)
        elif name.endswith(("_ape", "embed_tokens.weight")):
            tensor.mul_(tensor.shape[-1] ** 0.5)
    return model


def save_model(model: Any, directory: Path) -> Path:
    model.save_pretrained(directory)
    return directory


@pytest.mark.parametrize("variant", VARIANTS)
def test_logits_match_transformers_with_equal_bits_on_any_rank_count(variant: str, tmp_path: Path) -> None:
    model = create_model(**VARIANTS[variant])
    logits = compute_caldera_logits(save_model(model, tmp_path), [TOKEN_IDS])
    errors = compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS))
    print(f"maximum error {errors.max():.1e}")
    assert errors.max() < TOLERANCE
    for rank_count in (3, 7, 8):
        assert compute_caldera_logits(tmp_path, [TOKEN_IDS], rank_count=rank_count).tobytes() == logits.tobytes()
    assert compute_caldera_logits(tmp_path, [TOKEN_IDS], "--kernels", "portable").tobytes() == logits.tobytes()


@pytest.mark.parametrize(
    "name", ["dt_bias", "A_log", "o_norm.weight", "index_kpool_compress_ape", "index_kpool_compress_gate"]
)
def test_tolerance_detects_a_skipped_tensor(name: str, tmp_path: Path) -> None:
    model = create_model(layer_types=[DELTA, SPARSE])
    logits = compute_caldera_logits(save_model(model, tmp_path), [TOKEN_IDS])
    (tensor,) = (tensor for other_name, tensor in model.state_dict().items() if other_name.endswith(name))
    tensor.fill_(tensor.mean())
    assert compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)).max() > 10 * TOLERANCE


class SkipIndexScores(torch.overrides.TorchFunctionMode):
    """Reduces the index keys, which all rows of the first operand share, to the first."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function is torch.matmul and args[1].dim() == 4 and args[1].shape[1] == 1 < args[0].shape[1]:
            args = (args[0], args[1][..., :1])
        return function(*args, **(kwargs or {}))


def skip_attention(module: Any, query: torch.Tensor, key: Any, value: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
    return query.new_zeros(1, query.shape[2], query.shape[1], value.shape[-1]), None


transformers.AttentionInterface.register("skipped", skip_attention)


def test_logits_match_transformers_up_to_position_63999(tmp_path: Path) -> None:
    """Transformers runs the chunked form of the delta rule. Its sparse layer is the last, so it only has to cache the
    other tokens, and a single row at each of `positions` attends."""
    token_ids, positions = generate_token_ids(64000), [2050, 2051, 8193, 32770, 63999]
    model = create_model(2, layer_types=[DELTA, SPARSE], hidden_size=32, index_n_heads=16, index_topk=2048)
    options = ("--positions", ",".join(map(str, positions)))
    logits = compute_caldera_logits(save_model(model, tmp_path), [token_ids], *options)
    modeling, cache, expected, start = sys.modules[type(model).__module__], None, [], 0
    with torch.inference_mode():
        for position in positions:
            if start < position:
                with pytest.MonkeyPatch.context() as patch, SkipIndexScores():
                    patch.setattr(modeling, "select_compression_indices", lambda *args, **kwargs: None)
                    patch.setattr(modeling, "build_attention_mask_from_topk", lambda *args, **kwargs: None)
                    model.set_attn_implementation({"text_config": "skipped"})
                    cache = model(torch.tensor([token_ids[start:position]]), cache=cache, use_cache=True).cache
            model.set_attn_implementation({"text_config": "eager"})
            output = model(torch.tensor([token_ids[position : position + 1]]), cache=cache, use_cache=True)
            expected.append(output.logits[0, 0].numpy())
            start = position + 1
    errors = compute_relative_errors(logits, np.array(expected))
    print(f"errors at positions {positions}: {np.array2string(errors, precision=5, suppress_small=True)}")
    assert errors.max() < TOLERANCE


def test_fp8_model_equals_its_decoded_weights(tmp_path: Path) -> None:
    # --quantize leaves these small matrices in the type of their file.
    float_suffixes = (".b_proj.weight", ".weights_proj.weight")
    fp8_directory, decoded_directory = write_models(create_model(layer_types=[DELTA, SPARSE]), tmp_path, float_suffixes)
    expected = compute_caldera_logits(decoded_directory, [TOKEN_IDS], "--quantize=q8_0")
    logits = compute_caldera_logits(fp8_directory, [TOKEN_IDS], "--quantize=q8_0", rank_count=3)
    assert logits.tobytes() == expected.tobytes()


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("index_kpool", 16),
        ("index_kpool", 1),
        ("index_kpool_always_select_tail", False),
        ("index_topk", 30),
        ("indexer_types", ["full", "shared"]),
        ("layer_types", [DELTA, DELTA]),
        ("layer_types", [DELTA, "sliding_attention"]),
        ("linear_lower_bound", None),
        ("linear_num_heads", 3),
        ("qk_rope_head_dim", 16),
        ("attention_bias", True),
        ("hidden_act", "gelu"),
        ("hc_mult", 2),
        ("mlp_layer_types", ["sparse", "dense"]),
    ],
)
def test_unsupported_value_is_refused_by_name(key: str, value: Any, tmp_path: Path) -> None:
    text_options = {**TEXT_OPTIONS, "num_hidden_layers": 2, "layer_types": [DELTA, SPARSE], key: value}
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "glm5_next", "text_config": text_options}))
    with pytest.raises(RuntimeError, match=f"config.json: .*{key}"):
        compute_caldera_logits(tmp_path, [TOKEN_IDS])
