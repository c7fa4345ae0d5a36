"""The image encoders of GLM-5.3-Flash and DeepSeek V4.1-Flash, from a file's pixels to the rows of its tokens."""

import itertools
from pathlib import Path
from typing import Any

import deepseek_v41_checkpoint as deepseek
import numpy as np
import pytest
import tokenizers
import torch
import transformers
from deepseek_v41_equations import Model
from image_models import create_messages, encode_image, send_post, start_group
from implementations import CALDERA, compute_relative_errors, run_program
from PIL import Image, ImageOps
from safetensors.torch import save_file
from test_glm5_next import DELTA, SPARSE, TEXT_OPTIONS, create_model
from test_images import GROUP_OPTIONS, QUESTION, TEMPLATE, create_drawing, create_noise, fetch_logprobs
from torch.nn import functional

TOLERANCE = 0.002
PATCH_SIZE = 14
IMAGES = {
    "noise": create_noise(140, 112),
    "tiny": create_noise(9, 5),
    "drawing": create_drawing().resize((1001, 650)),
    "tall": create_noise(50, 2100, 1),
    "wide": create_noise(3000, 30),
}
GLM_OPTIONS = {
    "depth": 2, "hidden_size": 72, "num_heads": 3, "intermediate_size": 50, "patch_size": PATCH_SIZE,
    "out_hidden_size": TEXT_OPTIONS["hidden_size"], "projection_intermediate_size": 70, "swiglu_limit": 1.0,
    "rms_norm_eps": 0.01,
}  # fmt: skip
DEEPSEEK_OPTIONS = {
    "num_hidden_layers": 2, "hidden_size": 72, "num_attention_heads": 3, "intermediate_size": 50,
    "max_image_tokens": 64, "min_pixels": 5000,
}  # fmt: skip
DEEPSEEK_TOKENS = [
    "<｜begin▁of▁sentence｜>",
    "<｜end▁of▁sentence｜>",
    "<｜System｜>",
    "<｜image｜>",
    "<｜User｜>",
    "<｜Assistant｜>",
]  # noqa: RUF001
# All experts and entries are selected, because one exchanged choice would exceed the tolerance.
DEEPSEEK_CONFIG = deepseek.create_config(n_routed_experts=3, index_topk=256, candidate_topk_blocks=256)
# The (rows, columns) of patches that mlx-vlm's `prepare_vl_inputs` gives for DEEPSEEK_OPTIONS.
DEEPSEEK_GRIDS = {"noise": (8, 10), "tiny": (4, 7), "drawing": (17, 27), "tall": (93, 3), "wide": (3, 183)}


def check_rows(model_path: Path, image: Image.Image, expected: torch.Tensor) -> None:
    image_path, rows_path = model_path / "image.png", model_path / "rows.npy"
    image.save(image_path)

    def compute_rows(*options: object) -> Any:
        run_program(CALDERA, "logits", "--model", model_path, "--image", image_path, "--output", rows_path, *options)
        return np.load(rows_path)

    rows = compute_rows("--threads", 3)
    errors = compute_relative_errors(rows, expected.numpy())
    print(f"{len(rows)} rows, maximum error {errors.max():.1e}")
    assert errors.max() < TOLERANCE
    assert compute_rows("--threads", 1, "--kernels", "portable").tobytes() == rows.tobytes()


def write_tokenizer(directory: Path, control_tokens: list[str], token_count: int) -> None:
    """The first tokens become `control_tokens`."""
    text = deepseek.create_tokenizer().to_str()
    for index, token in enumerate(control_tokens):
        text = text.replace(f"<|special_{index}|>", token)
    tokenizer = tokenizers.Tokenizer.from_str(text)
    tokenizer.add_special_tokens(control_tokens)
    tokenizer.add_tokens([f"<unused_{index}>" for index in range(tokenizer.get_vocab_size(), token_count)])
    tokenizer.save(str(directory / "tokenizer.json"))


def run_chats(model_path: Path, images: list[Image.Image]) -> tuple[list[int], np.ndarray]:
    """Return the prompt, and the highest log-probabilities of its next token."""
    files, results = [encode_image(image) for image in images], []
    for rank_count in (1, 3):
        with start_group(model_path, model_path / f"data-{rank_count}", "--ranks", rank_count, *GROUP_OPTIONS) as url:
            token_ids = send_post(f"{url}/tokenize", {"messages": create_messages(files, QUESTION)})["tokens"]
            results.append(fetch_logprobs(url, files))
            # This prompt has the same tokens, so it must not continue from the pages or the states of the first.
            assert fetch_logprobs(url, [*files[:-1], encode_image(ImageOps.mirror(images[-1]))]) != results[0]
    assert results[0] == results[1]
    return token_ids, np.array(list(results[0].values()))


def check_logprobs(actual: np.ndarray, expected_logits: torch.Tensor) -> None:
    error = np.abs(actual - expected_logits.log_softmax(-1).topk(len(actual)).values.numpy()).max()
    print(f"maximum error {error:.1e}")
    assert error < 0.01


def write_glm_model(directory: Path) -> tuple[Any, Any]:
    """Return the model and its image processor."""
    model = create_model(layer_types=[DELTA, SPARSE], vision_options=GLM_OPTIONS)
    for tensor in model.state_dict().values():
        if tensor.ndim > 3:
            tensor.div_((tensor[0].numel() / tensor.shape[-1]) ** 0.5)
    model.config.image_token_id = 3
    model.save_pretrained(directory)
    processor = transformers.Glm5NextImageProcessorPil(max_image_tokens=100)
    processor.save_pretrained(directory)
    return model, processor


@pytest.mark.parametrize("name", IMAGES)
def test_glm_rows_match_transformers(name: str, tmp_path: Path) -> None:
    model, processor = write_glm_model(tmp_path)
    with torch.inference_mode():
        (expected,) = model.model.get_image_features(**processor(IMAGES[name], return_tensors="pt")).pooler_output
    check_rows(tmp_path, IMAGES[name], expected)


def test_glm_chat_matches_transformers(tmp_path: Path) -> None:
    (model, processor), images = write_glm_model(tmp_path), [IMAGES["noise"], IMAGES["drawing"]]
    write_tokenizer(tmp_path, ["<a>", "<b>", "<end_of_utterance>", "<image>"], TEXT_OPTIONS["vocab_size"])
    (tmp_path / "chat_template.jinja").write_text(TEMPLATE)
    token_ids, logprobs = run_chats(tmp_path, images)
    with torch.inference_mode():
        output = model(torch.tensor([token_ids]), **processor(images, return_tensors="pt"))
    check_logprobs(logprobs, output.logits[0, -1])


def generate_deepseek_tensors(output_size: int) -> dict[str, torch.Tensor]:
    width, mlp_width = DEEPSEEK_OPTIONS["hidden_size"], DEEPSEEK_OPTIONS["intermediate_size"]
    affine_shapes = {
        "vision.patch_embed.proj": (width, 3 * PATCH_SIZE**2),
        "aligner.w1": (output_size, 9 * width),
        "aligner.w2": (output_size, output_size),
    }
    weight_shapes: dict[str, tuple[int, ...]] = {"vision.norm": (width,)}
    for block in (f"vision.blocks.{index}." for index in range(DEEPSEEK_OPTIONS["num_hidden_layers"])):
        affine_shapes |= {block + "attn.wqkv": (3 * width, width), block + "attn.wo": (width, width)}
        weight_shapes |= {block + "mlp.w1": (2 * mlp_width, width), block + "mlp.w2": (width, mlp_width)}
        weight_shapes |= {block + "norm1": (width,), block + "norm2": (width,)}
    shapes = {f"{name}.weight": shape for name, shape in (affine_shapes | weight_shapes).items()}
    shapes |= {f"{name}.bias": shape[:1] for name, shape in affine_shapes.items()}
    shapes |= dict.fromkeys(["image_start", "image_newline", "image_end"], (output_size,))
    generator = np.random.RandomState(3)
    return {name: torch.tensor(deepseek.generate_tensor(generator, name, shapes[name])).float() for name in shapes}


def compute_deepseek_rows(tensors: dict[str, torch.Tensor], image: Image.Image, grid: tuple[int, int]) -> torch.Tensor:
    """Transformers lacks this model. These equations give the rows of mlx-vlm."""

    def project_rows(name: str, x: torch.Tensor) -> torch.Tensor:
        return functional.linear(x, tensors[f"{name}.weight"], tensors.get(f"{name}.bias"))

    def normalize_rows(name: str, x: torch.Tensor) -> torch.Tensor:
        return functional.rms_norm(x, x.shape[-1:], tensors[f"{name}.weight"], 1e-6)

    def rotate_heads(heads: torch.Tensor) -> torch.Tensor:
        quarter_size = heads.shape[-1] // 4
        coordinates = torch.tensor(list(itertools.product(*map(range, grid))))
        angles = (coordinates[..., None] * 10000 ** (-torch.arange(quarter_size) / quarter_size)).flatten(1)
        rotated = torch.complex(*heads.chunk(2, -1)) * torch.exp(1j * angles)
        return torch.cat([rotated.real, rotated.imag], -1)

    tile = ImageOps.pad(image.convert("RGB"), (PATCH_SIZE * grid[1], PATCH_SIZE * grid[0]), color=(127, 127, 127))
    planes = torch.tensor(np.array(tile)).permute(2, 0, 1) / 127.5 - 1
    x = project_rows("vision.patch_embed.proj", functional.unfold(planes, PATCH_SIZE, stride=PATCH_SIZE).T)
    for block in (f"vision.blocks.{index}." for index in range(DEEPSEEK_OPTIONS["num_hidden_layers"])):
        heads = project_rows(block + "attn.wqkv", normalize_rows(block + "norm1", x))
        queries, keys, values = heads.view(len(x), 3, DEEPSEEK_OPTIONS["num_attention_heads"], -1).permute(1, 2, 0, 3)
        attended = functional.scaled_dot_product_attention(rotate_heads(queries), rotate_heads(keys), values)
        x = x + project_rows(block + "attn.wo", attended.transpose(0, 1).flatten(1))
        gate, up = project_rows(block + "mlp.w1", normalize_rows(block + "norm2", x)).chunk(2, -1)
        x = x + project_rows(block + "mlp.w2", functional.silu(gate) * up)
    planes = functional.pad(normalize_rows("vision.norm", x).T.reshape(-1, *grid), (0, -grid[1] % 3, 0, -grid[0] % 3))
    cells = project_rows("aligner.w1", functional.unfold(planes, 3, stride=3).T)
    lines = project_rows("aligner.w2", functional.gelu(cells)).chunk(planes.shape[1] // 3)
    parts = itertools.chain.from_iterable((line, tensors["image_newline"]) for line in lines)
    return torch.vstack([tensors["image_start"], *parts, tensors["image_end"]])


def write_deepseek_model(directory: Path) -> dict[str, torch.Tensor]:
    tensors = {name: torch.tensor(array) for name, array in deepseek.generate_tensors(DEEPSEEK_CONFIG).items()}
    tensors |= generate_deepseek_tensors(DEEPSEEK_CONFIG["hidden_size"])
    deepseek.write_text_files(directory, DEEPSEEK_CONFIG, vision_config=DEEPSEEK_OPTIONS)
    save_file(tensors, directory / "model.safetensors")
    return tensors


@pytest.mark.parametrize("name", IMAGES)
def test_deepseek_rows_match_its_equations(name: str, tmp_path: Path) -> None:
    tensors = write_deepseek_model(tmp_path)
    check_rows(tmp_path, IMAGES[name], compute_deepseek_rows(tensors, IMAGES[name], DEEPSEEK_GRIDS[name]))


def test_deepseek_chat_matches_its_equations(tmp_path: Path) -> None:
    tensors, names = write_deepseek_model(tmp_path), ["noise", "drawing"]
    write_tokenizer(tmp_path, DEEPSEEK_TOKENS, deepseek.VOCABULARY_SIZE)
    token_ids, logprobs = run_chats(tmp_path, [IMAGES[name] for name in names])
    rows = [compute_deepseek_rows(tensors, IMAGES[name], DEEPSEEK_GRIDS[name]) for name in names]
    # The publisher's renderer separates the parts of a message by blank lines.
    expected_parts = [DEEPSEEK_TOKENS[deepseek.IMAGE_TOKEN_ID] * len(image_rows) for image_rows in rows]
    text = tokenizers.Tokenizer.from_file(str(tmp_path / "tokenizer.json")).decode(token_ids, False)
    assert "\n\n".join([*expected_parts, QUESTION]) in text
    model = Model(DEEPSEEK_CONFIG, {name: x.numpy() for name, x in tensors.items()}, deepseek.TOKEN_CLASSES)
    check_logprobs(logprobs, torch.tensor(model.compute_logits(token_ids, image_rows=np.vstack(rows))[-1]))
