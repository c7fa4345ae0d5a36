"""SmolVLM reads numerals from drawings, through the SDKs and the chat page."""

import base64
import io
from collections.abc import Iterator
from typing import Any

import anthropic
import pytest
from local_group import Group, start_group
from PIL import Image, ImageDraw
from playwright.sync_api import Page, expect

IMAGE_MODEL = "hf:HuggingFaceTB/SmolVLM-256M-Instruct"
QUESTION = "What number is written in this drawing? Answer with the number only."


@pytest.fixture(scope="module")
def image_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    with start_group(3, tmp_path_factory.mktemp("images"), IMAGE_MODEL) as group:
        yield group


def create_drawing(numeral: int, file_format: str, **options: Any) -> bytes:
    """Returns a strip, which has few tiles."""
    drawing, file = Image.new("1", (1024, 256), 1), io.BytesIO()
    pen = ImageDraw.Draw(drawing)
    pen.ellipse((40, 40, 400, 220), outline=0, width=4)
    pen.line((400, 130, 540, 130), fill=0, width=3)
    pen.text((560, 90), str(numeral), fill=0, font_size=72)
    drawing.save(file, file_format, **options)
    return file.getvalue()


def encode_base64(file: bytes) -> str:
    return base64.b64encode(file).decode()


def test_chat_reads_a_group_4_scan(image_group: Group) -> None:
    url = f"data:image/tiff;base64,{encode_base64(create_drawing(204, 'TIFF', compression='group4'))}"
    content: Any = [{"type": "image_url", "image_url": {"url": url}}, {"type": "text", "text": QUESTION}]
    completion = image_group.create_client().chat.completions.create(
        model="caldera", messages=[{"role": "user", "content": content}], temperature=0, max_tokens=8
    )
    assert "204" in (completion.choices[0].message.content or "")


def test_responses_reads_a_webp_file(image_group: Group) -> None:
    url = f"data:image/webp;base64,{encode_base64(create_drawing(58, 'WEBP'))}"
    content: Any = [
        {"type": "input_image", "image_url": url, "detail": "low"},
        {"type": "input_text", "text": QUESTION},
    ]
    response = image_group.create_client(1).responses.create(
        model="caldera", input=[{"role": "user", "content": content}], temperature=0, max_output_tokens=16
    )
    assert "58" in response.output_text


def test_messages_reads_a_jpeg_file(image_group: Group) -> None:
    source = {"type": "base64", "media_type": "image/jpeg", "data": encode_base64(create_drawing(731, "JPEG"))}
    content: Any = [{"type": "image", "source": source}, {"type": "text", "text": QUESTION}]
    message = anthropic.Anthropic(base_url=image_group.get_url(2), api_key="none", max_retries=0).messages.create(
        model="caldera", messages=[{"role": "user", "content": content}], max_tokens=8, extra_body={"temperature": 0}
    )
    assert message.content[0].type == "text" and "731" in message.content[0].text


def test_chat_page_sends_attached_and_pasted_images(image_group: Group, page: Page) -> None:
    page.route(
        "**/v1/chat/completions",
        lambda route: route.continue_(
            post_data={**(route.request.post_data_json or {}), "temperature": 0, "max_tokens": 8}
        ),
    )
    page.goto(f"{image_group.get_url()}/chat")
    with page.expect_file_chooser() as chooser:
        page.get_by_role("button", name="Attach").click()
    chooser.value.set_files({"name": "notes.png", "mimeType": "image/png", "buffer": b"no image"})
    expect(page.get_by_alt_text("notes.png")).to_be_visible()
    page.get_by_label("Message").fill(QUESTION)
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("no PNG, JPEG")
    page.get_by_role("button", name="Remove").click()

    paste_file = """(input, bytes) => {
        const clipboardData = new DataTransfer();
        clipboardData.items.add(new File([new Uint8Array(bytes)], "figure.png", { type: "image/png" }));
        input.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
    }"""
    page.get_by_label("Message").evaluate(paste_file, list(create_drawing(204, "PNG")))
    expect(page.get_by_alt_text("figure.png")).to_be_visible()
    page.reload()
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator(".content")).to_contain_text("204")
    expect(page.locator(".user").get_by_alt_text("figure.png")).to_be_visible()
