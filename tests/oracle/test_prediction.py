"""The draft logits of a multi-token-prediction layer against Transformers' MtpModel."""

from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from convert_to_gguf import create_encoder, write_gguf
from gguf import GGMLQuantizationType
from implementations import compute_caldera_logits, compute_relative_errors, compute_transformers_logits
from test_architectures import TOKEN_IDS, TOLERANCE
from tiny_models import create_model, randomize_weights
from transformers.modeling_layers import MtpModel

# The layer is a third one after the model's two, each of which adds to the error.
PREDICTION_TOLERANCE = 1.5 * TOLERANCE


@pytest.mark.parametrize("file_format", ["safetensors", "gguf"])
@pytest.mark.parametrize("model_type", ["glm4_moe", "deepseek_v3"])
def test_draft_logits_match_transformers(model_type: str, file_format: str, tmp_path: Path) -> None:
    model = create_model(model_type)
    prediction_model = MtpModel(model, 1).eval()
    layer = randomize_weights(prediction_model.layers[0], seed=3)
    prefix = f"model.layers.{model.config.num_hidden_layers}."
    tensors = {
        prefix + name.removeprefix("mtp_block.").replace("post_norm", "shared_head.norm"): tensor
        for name, tensor in layer.state_dict().items()
    }
    path = tmp_path / "model.gguf" if file_format == "gguf" else tmp_path
    if file_format == "gguf":
        write_gguf(model, path, create_encoder(GGMLQuantizationType.F32), prediction_tensors=tensors)
    else:
        model.config.save_pretrained(path)
        safetensors.torch.save_file(model.state_dict() | tensors, path / "model.safetensors")

    with torch.inference_mode():
        token_ids = torch.tensor([TOKEN_IDS])
        states = model.model(token_ids[:, :-1], use_cache=False).last_hidden_state
        positions = torch.arange(1, len(TOKEN_IDS))[None]
        states = prediction_model.forward_layer(0, states, positions, None, input_ids=token_ids[:, 1:])
        expected = np.asarray(prediction_model.shared_head(states)[0])
    error = compute_relative_errors(compute_caldera_logits(path, [TOKEN_IDS], "--mtp"), expected).max()
    print(f"maximum error {error:.1e}")
    assert error < PREDICTION_TOLERANCE
    logits = compute_caldera_logits(path, [TOKEN_IDS])
    assert compute_relative_errors(logits, compute_transformers_logits(model, TOKEN_IDS)).max() < TOLERANCE
