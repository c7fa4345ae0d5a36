"""Runs an Idefics3 or SmolVLM model in Transformers and in a Caldera group."""

import base64
import contextlib
import io
import json
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import transformers
from implementations import CALDERA
from PIL import Image
from transformers.models.idefics3.image_processing_pil_idefics3 import Idefics3ImageProcessorPil

START_TIMEOUT_S = 300


def encode_image(image: Image.Image, file_format: str = "PNG", **options: Any) -> bytes:
    file = io.BytesIO()
    image.save(file, file_format, **options)
    return file.getvalue()


def create_data_url(file: bytes) -> str:
    return f"data:image/png;base64,{base64.b64encode(file).decode()}"


def create_messages(files: Sequence[bytes], question: str, detail: str = "auto") -> list[Any]:
    images = [{"type": "image_url", "image_url": {"url": create_data_url(file), "detail": detail}} for file in files]
    return [{"role": "user", "content": [*images, {"type": "text", "text": question}]}]


def prepare_inputs(model_path: Path, images: Sequence[Image.Image], question: str, is_split: bool = True) -> Any:
    """Return the inputs of Transformers' model. SmolVLM's processor differs from Idefics3's only for videos."""
    config = transformers.AutoConfig.from_pretrained(model_path)
    tokenizer: Any = transformers.AutoTokenizer.from_pretrained(model_path)
    side_count = config.vision_config.image_size // config.vision_config.patch_size // config.scale_factor
    image_processor = Idefics3ImageProcessorPil.from_pretrained(model_path, do_image_splitting=is_split)
    processor: Any = transformers.Idefics3Processor(image_processor, tokenizer, image_seq_len=side_count**2)
    content = [*({"type": "image"} for _ in images), {"type": "text", "text": question}]
    text = tokenizer.apply_chat_template(
        [{"role": "user", "content": content}], add_generation_prompt=True, tokenize=False
    )
    return processor(images=[list(images)], text=text, return_tensors="pt")


def send_post(url: str, body: object) -> Any:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


@contextlib.contextmanager
def start_group(model_path: Path, data_directory: Path, *options: object) -> Iterator[str]:
    """Yield the URL of the first node once it serves."""
    arguments = ("up", "--model", model_path, "--data-dir", data_directory, "--port", 0, *options)
    with subprocess.Popen([CALDERA, *map(str, arguments)]) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_S
            while True:
                assert process.poll() is None and time.monotonic() < deadline, "the group does not start"
                with contextlib.suppress(OSError, LookupError, tomllib.TOMLDecodeError):
                    url = f"http://{tomllib.loads((data_directory / 'cluster.toml').read_text())['node'][0]['api']}"
                    urllib.request.urlopen(f"{url}/health").close()
                    break
                time.sleep(0.05)
            yield url
        finally:
            process.terminate()
