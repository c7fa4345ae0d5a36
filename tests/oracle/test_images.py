"""Images in a running group, against Transformers and Pillow."""

import io
import json
import urllib.error
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tokenizers
import torch
import transformers
from image_models import create_messages, encode_image, prepare_inputs, send_post, start_group
from PIL import Image, ImageDraw, ImageOps
from tiny_models import COMMON_OPTIONS, VOCABULARY_SIZE, randomize_weights

QUESTION = "Which numeral?"
TILE_SIZE = 56
GROUP_OPTIONS = ("--threads", 1, "--wait", "park", "--kv-memory", "64MiB")
ORIENTATION_TAG = 274
TEMPLATE = (
    "{% for message in messages %}{{ message.role }}:{% for part in message.content %}"
    "{{ '<image>' if part.type == 'image' else part.text }}{% endfor %}<end_of_utterance>{% endfor %}assistant:"
)


def save_model(directory: Path, model_type: str) -> Any:
    """No size of the encoder is a multiple of a vector's."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {token: index for index, token in enumerate([*alphabet, "ĊĊ"])}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [("Ċ", "Ċ")]))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = tokenizers.decoders.ByteLevel()
    tile_tags = [f"<row_{row}_col_{column}>" for row in (1, 2, 3) for column in (1, 2, 3)]
    tokenizer.add_special_tokens(
        ["<image>", "<end_of_utterance>", "<fake_token_around_image>", "<global-img>", *tile_tags]
    )
    tokenizer.add_tokens([f"<unused_{index}>" for index in range(tokenizer.get_vocab_size(), VOCABULARY_SIZE)])
    wrapper = transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, eos_token="<end_of_utterance>", chat_template=TEMPLATE
    )
    wrapper.save_pretrained(directory)
    sizes = {"size": {"longest_edge": 3 * TILE_SIZE}, "max_image_size": {"longest_edge": TILE_SIZE}}
    (directory / "preprocessor_config.json").write_text(json.dumps(sizes))
    config = transformers.AutoConfig.for_model(
        model_type,
        image_token_id=len(vocabulary),
        scale_factor=2,
        text_config={**COMMON_OPTIONS, "model_type": "llama", "num_attention_heads": 8, "pad_token_id": 0},
        vision_config={
            "hidden_size": 54, "intermediate_size": 70, "num_hidden_layers": 3, "num_attention_heads": 3,
            "image_size": TILE_SIZE, "patch_size": 7, "layer_norm_eps": 0.01,
        },
    )  # fmt: skip
    model = randomize_weights(transformers.AutoModelForImageTextToText.from_config(config))
    model.save_pretrained(directory)
    return model


def create_noise(width: int, height: int, channel_count: int = 3) -> Image.Image:
    pixels = np.random.default_rng(width).integers(0, 256, (height, width, channel_count), np.uint8)
    return Image.fromarray(pixels[..., 0] if channel_count == 1 else pixels)


def create_drawing(numeral: str = "42") -> Image.Image:
    drawing = Image.new("1", (301, 203), 1)
    pen = ImageDraw.Draw(drawing)
    pen.ellipse((20, 30, 200, 150), outline=0, width=3)
    pen.text((220, 10), numeral, fill=0, font_size=40)
    return drawing


def fetch_logprobs(url: str, files: list[bytes], detail: str = "auto") -> dict[bytes, float]:
    """Return those of the 20 likeliest first tokens."""
    body = {"messages": create_messages(files, QUESTION, detail), "max_tokens": 1, "logprobs": True, "top_logprobs": 20}
    entries = send_post(f"{url}/v1/chat/completions", body)["choices"][0]["logprobs"]["content"][0]["top_logprobs"]
    return {bytes(entry["bytes"]): entry["logprob"] for entry in entries}


@pytest.fixture(scope="module")
def model_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("model")
    save_model(directory, "idefics3")
    return directory


@pytest.fixture(scope="module")
def url(model_path: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with start_group(model_path, tmp_path_factory.mktemp("data"), "--ranks", 1, *GROUP_OPTIONS) as url:
        yield url


@pytest.mark.parametrize("model_type", ["idefics3", "smolvlm"])
def test_tokens_and_logprobs_equal_those_of_transformers(tmp_path: Path, model_type: str) -> None:
    model, errors = save_model(tmp_path, model_type), []
    sizes = [(500, 333), (41, 90), (168, 168), (400, 3), (1, 1), (113, 340)]
    cases = [([create_noise(*size)], True) for size in sizes]
    cases += [([create_noise(300, 200)], False), ([create_noise(60, 70, 1), create_drawing()], True)]
    with start_group(tmp_path, tmp_path / "data", "--ranks", 1, *GROUP_OPTIONS) as url:
        for images, is_split in cases:
            inputs, detail = prepare_inputs(tmp_path, images, QUESTION, is_split), "auto" if is_split else "low"
            files = [encode_image(image) for image in images]
            tokens = send_post(f"{url}/tokenize", {"messages": create_messages(files, QUESTION, detail)})["tokens"]
            assert tokens == inputs["input_ids"][0].tolist()
            with torch.inference_mode():
                expected = model(**inputs).logits[0, -1].log_softmax(-1).topk(20).values.numpy()
            errors.append(np.abs(list(fetch_logprobs(url, files, detail).values()) - expected).max())
    assert max(errors) < 0.005, errors


@pytest.mark.parametrize(("rank_count", "thread_count", "kernels"), [(3, 2, "portable"), (8, 1, None), (1, 3, "avx2")])
def test_bits_are_equal_in_every_group(
    url: str, model_path: Path, tmp_path: Path, rank_count: int, thread_count: int, kernels: str | None
) -> None:
    if kernels == "avx2" and "avx2" not in Path("/proc/cpuinfo").read_text():
        kernels = None
    files = [encode_image(create_noise(200, 190)), encode_image(create_drawing())]
    options = (
        "--ranks",
        rank_count,
        "--threads",
        thread_count,
        *GROUP_OPTIONS[2:],
        *(("--kernels", kernels) if kernels else ()),
    )
    with start_group(model_path, tmp_path, *options) as other_url:
        assert fetch_logprobs(other_url, files) == fetch_logprobs(url, files)


def display_file(file: bytes) -> bytes:
    """Return a plain PNG file of what a viewer shows."""
    image = ImageOps.exif_transpose(Image.open(io.BytesIO(file))).convert("RGBA")
    shown = Image.alpha_composite(Image.new("RGBA", image.size, "white"), image)
    return encode_image(Image.frombytes("RGB", shown.size, shown.convert("RGB").tobytes()))


def create_exif(orientation: int) -> Image.Exif:
    exif = Image.Exif()
    exif[ORIENTATION_TAG] = orientation
    return exif


def create_transparent_drawing(mode: str) -> Image.Image:
    """Every pixel is black, as in an export of a vector drawing."""
    drawing = Image.new(mode, create_drawing().size)
    drawing.putalpha(ImageOps.invert(create_drawing().convert("L")))
    return drawing


LOSSLESS_FILES = {
    "tiff-group4": lambda: encode_image(create_drawing(), "TIFF", compression="group4"),
    "tiff-group4-white-is-zero": lambda: encode_image(
        create_drawing(), "TIFF", compression="group4", tiffinfo={262: 0}
    ),
    "tiff-group4-reversed-bits": lambda: encode_image(
        create_drawing(), "TIFF", compression="group4", tiffinfo={266: 2}
    ),
    "tiff-group4-strips": lambda: encode_image(create_drawing(), "TIFF", compression="group4", strip_size=500),
    "tiff-group4-rotated": lambda: encode_image(create_drawing(), "TIFF", compression="group4", tiffinfo={274: 6}),
    "tiff-one-bit": lambda: encode_image(create_drawing(), "TIFF"),
    "tiff-packbits": lambda: encode_image(create_drawing(), "TIFF", compression="packbits"),
    "tiff-lzw": lambda: encode_image(create_noise(90, 70), "TIFF", compression="tiff_lzw"),
    "tiff-deflate-transparent": lambda: encode_image(
        create_transparent_drawing("RGBA"), "TIFF", compression="tiff_adobe_deflate"
    ),
    "png-one-bit": lambda: encode_image(create_drawing()),
    "png-grey-transparent": lambda: encode_image(create_transparent_drawing("LA")),
    "png-translucent": lambda: encode_image(create_noise(90, 70, 4)),
    "png-palette-transparent": lambda: encode_image(create_noise(90, 70).quantize(7), transparency=3),
    "webp-transparent": lambda: encode_image(create_transparent_drawing("RGBA"), "WEBP", lossless=True),
    "webp-rotated": lambda: encode_image(create_drawing(), "WEBP", lossless=True, exif=create_exif(8)),
    "gif": lambda: encode_image(create_noise(90, 70).quantize(7), "GIF", transparency=3),
    **{
        f"png-orientation-{value}": lambda value=value: encode_image(create_drawing(), exif=create_exif(value))
        for value in range(2, 9)
    },
}
LOSSY_FILES = {
    "jpeg-rotated": lambda: encode_image(create_drawing().convert("RGB"), "JPEG", exif=create_exif(6)),
    "jpeg-grey-progressive": lambda: encode_image(create_drawing().convert("L"), "JPEG", progressive=True),
    "jpeg-trailing-bytes": lambda: encode_image(create_drawing().convert("RGB"), "JPEG") + bytes(range(256)),
    "jpeg-restart-markers": lambda: encode_image(create_drawing().convert("RGB"), "JPEG", restart_marker_rows=1),
    "jpeg-cmyk": lambda: encode_image(create_drawing().convert("CMYK"), "JPEG"),
    "webp": lambda: encode_image(create_drawing(), "WEBP"),
}


@pytest.mark.parametrize("name", LOSSLESS_FILES)
def test_lossless_file_gives_the_pixels_that_a_viewer_shows(url: str, name: str) -> None:
    file = LOSSLESS_FILES[name]()
    assert fetch_logprobs(url, [file]) == fetch_logprobs(url, [display_file(file)])


@pytest.mark.parametrize("name", LOSSY_FILES)
def test_lossy_file_gives_about_those_pixels(url: str, name: str) -> None:
    """Decoders round differently. A mirrored image shows what a real difference is."""
    file = LOSSY_FILES[name]()
    shown = display_file(file)
    mirrored = encode_image(ImageOps.mirror(Image.open(io.BytesIO(shown))))
    actual, expected, other = (np.array(list(fetch_logprobs(url, [each]).values())) for each in (file, shown, mirrored))
    assert np.abs(actual - expected).max() < 0.2 * np.abs(other - expected).max()


def test_each_page_of_a_tiff_file_is_an_image(url: str) -> None:
    pages = [create_drawing("1"), create_drawing("2").rotate(90, expand=True), create_drawing("3")]
    file = encode_image(pages[0], "TIFF", compression="group4", save_all=True, append_images=pages[1:])
    assert fetch_logprobs(url, [file]) == fetch_logprobs(url, [encode_image(page) for page in pages])


@pytest.mark.parametrize("file_format", ["PNG", "JPEG", "WEBP", "GIF", "TIFF"])
@pytest.mark.parametrize("percent", [5, 50, 95])
def test_truncated_file_is_refused(url: str, file_format: str, percent: int) -> None:
    file = encode_image(create_noise(200, 190), file_format)
    with pytest.raises(urllib.error.HTTPError) as raised:
        fetch_logprobs(url, [file[: len(file) * percent // 100]])
    assert json.load(raised.value)["error"]["code"] == "invalid_image"
