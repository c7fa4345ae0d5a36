"""Compare a trained image model in Caldera and in Transformers.

  python measure_images.py MODEL_DIRECTORY numerals [COUNT] [low]   the numerals that each reads from A4 drawings
  python measure_images.py MODEL_DIRECTORY speed PAGE_FILE          writes a drawing, and times PyTorch's encoder on it

The example `measure_encoder` of the vision crate times Caldera's encoder on that file.
"""

import os
import random
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import openai
import torch
import transformers
from image_models import create_messages, encode_image, prepare_inputs, start_group
from PIL import Image, ImageDraw

QUESTION = "What number is written in this drawing? Answer with the number only."
A4_SIZE = (2480, 3508)
MAX_TOKEN_COUNT = 8


def create_drawing(seed: int) -> tuple[Image.Image, str]:
    """Return a one-bit page at 300 dpi, and its numeral."""
    generator, drawing = random.Random(seed), Image.new("1", A4_SIZE, 1)
    pen, numeral = ImageDraw.Draw(drawing), str(generator.randrange(10, 1000))
    for _ in range(8):
        left, top = generator.randrange(100, 1500), generator.randrange(900, 2500)
        box = (left, top, left + generator.randrange(300, 900), top + generator.randrange(300, 900))
        generator.choice([pen.ellipse, pen.rectangle])(box, outline=0, width=6)
    left, top = generator.randrange(200, 1900), generator.randrange(150, 500)
    pen.line((left + 100, top + 200, 1200, 1500), fill=0, width=4)
    pen.text((left, top), numeral, fill=0, font_size=generator.choice([60, 100, 160]))
    return drawing, numeral


def compare_numerals(model_path: Path, model: Any, count: int, is_split: bool) -> None:
    tokenizer: Any = transformers.AutoTokenizer.from_pretrained(model_path)
    totals, max_error = [0, 0, 0], 0.0
    options = ("--ranks", 3, "--threads", 1, "--wait", "park", "--kv-memory", "512MiB")
    with tempfile.TemporaryDirectory() as directory, start_group(model_path, Path(directory), *options) as url:
        client = openai.OpenAI(base_url=f"{url}/v1", api_key="none")
        for drawing, numeral in map(create_drawing, range(count)):
            inputs = prepare_inputs(model_path, [drawing], QUESTION, is_split)
            output = model.generate(
                **inputs,
                max_new_tokens=MAX_TOKEN_COUNT,
                do_sample=False,
                output_logits=True,
                return_dict_in_generate=True,
            )
            expected = tokenizer.decode(output.sequences[0, inputs["input_ids"].shape[1] :], skip_special_tokens=True)
            file = encode_image(drawing, "TIFF", compression="group4")
            messages = create_messages([file], QUESTION, "auto" if is_split else "low")
            choice: Any = client.chat.completions.create(
                model="caldera",
                messages=messages,
                temperature=0,
                max_tokens=MAX_TOKEN_COUNT,
                logprobs=True,
                top_logprobs=5,
            ).choices[0]
            actual, logprobs = (
                choice.message.content,
                [entry.logprob for entry in choice.logprobs.content[0].top_logprobs],
            )
            errors = torch.tensor(logprobs) - output.logits[0][0].log_softmax(-1).topk(5).values
            max_error = max(max_error, errors.abs().max().item())
            results = (numeral in actual, numeral in expected, actual.strip() == expected.strip())
            totals = [total + result for total, result in zip(totals, results, strict=True)]
            print(f"{numeral}: Caldera {actual!r}, Transformers {expected!r}", flush=True)
    print(f"of {count}: Caldera read {totals[0]}, Transformers {totals[1]}, and {totals[2]} replies were equal")
    print(f"greatest error of the first token's 5 highest log-probabilities: {max_error:.4f}")


def time_encoder(model_path: Path, model: Any, page_path: Path) -> None:
    drawing, _ = create_drawing(0)
    page_path.write_bytes(encode_image(drawing, "TIFF", compression="group4"))
    tiles = prepare_inputs(model_path, [drawing], QUESTION)["pixel_values"][0]
    for batch_size in (1, len(tiles)):
        start = time.perf_counter()
        for batch in tiles.split(batch_size):
            model.model.connector(model.model.vision_model(batch).last_hidden_state)
        print(f"PyTorch, {len(tiles)} tiles in batches of {batch_size}: {1000 * (time.perf_counter() - start):.1f} ms")


if __name__ == "__main__":
    path, (command, *arguments) = Path(sys.argv[1]), sys.argv[2:]
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    loaded_model = transformers.AutoModelForImageTextToText.from_pretrained(path, dtype=torch.float32)
    with torch.inference_mode():
        if command == "speed":
            time_encoder(path, loaded_model, Path(arguments[0]))
        else:
            compare_numerals(path, loaded_model, int(arguments[0]) if arguments else 12, "low" not in arguments)
