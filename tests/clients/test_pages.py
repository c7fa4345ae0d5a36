"""The embedded pages in Chromium. Each test leaves screenshots in its temporary directory."""

import os
import re
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from local_group import (
    LONG_REPLY_PROMPT,
    LONG_REPLY_TOKEN_COUNT,
    Group,
    run_keys_command,
    start_group,
    wait_for_key_status,
)
from playwright.sync_api import Page, Route, expect, sync_playwright

TIMEOUT_MS = 120_000


@pytest.fixture
def page() -> Iterator[Page]:
    """Fails the test after a script error, a policy violation or a request to another host."""
    problems: list[str] = []
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1200, "height": 800})
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on("console", lambda log: problems.append(log.text) if "Content Security Policy" in log.text else None)
        page.on("request", lambda request: None if "//127.0.0.1:" in request.url else problems.append(request.url))
        yield page
        browser.close()
    assert problems == []


def send_prompt(page: Page, prompt: str) -> None:
    def make_reply_reproducible(route: Route) -> None:
        body: Any = route.request.post_data_json
        route.continue_(post_data=body | {"temperature": 0, "max_tokens": LONG_REPLY_TOKEN_COUNT})

    page.route("**/v1/chat/completions", make_reply_reproducible)
    page.get_by_label("Message").fill(prompt)
    page.keyboard.press("Enter")


def test_cluster_view_shows_sessions_and_an_outage(group: Group, page: Page, tmp_path: Path) -> None:
    client = group.create_client()
    streams = [
        client.completions.create(
            model="caldera",
            prompt=f"canary {index} " * (10 * index + 1),
            max_tokens=2000,
            stream=True,
            extra_body={"ignore_eos": True},
        )
        for index in range(4)
    ]
    page.goto(group.get_url(1))
    expect(page.locator("#tiles")).to_contain_text("8 of 8")
    expect(page.locator("#graph line")).to_have_count(28)
    expect(page.locator("#graph .latency").first).to_have_text(re.compile(r"\d"))
    expect(page.locator("#sessions > div", has_text="tokens/s")).to_have_count(len(streams))
    expect(page.locator("#ranks tr", has_text=re.compile(r"% of .* ms"))).to_have_count(8)
    assert "canary" not in page.content()
    page.screenshot(path=tmp_path / "serving.png")
    for stream in streams:
        stream.close()

    with group.pause_rank(5):
        expect(page.get_by_role("alert")).to_contain_text("node-5")
        expect(page.locator("#ranks tr").nth(5)).to_contain_text("missing")
        page.screenshot(path=tmp_path / "outage.png")
    expect(page.locator("#tiles")).to_contain_text("8 of 8")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_chat_stops_continues_and_survives_the_crash_of_its_node(
    group: Group, page: Page, expected_text: str, tmp_path: Path
) -> None:
    page.goto(f"{group.get_url(2)}/chat")
    send_prompt(page, LONG_REPLY_PROMPT)
    status, content = page.get_by_role("status"), page.locator(".assistant .content")
    page.wait_for_selector(".status:has-text('Writing')", timeout=TIMEOUT_MS)
    page.get_by_role("button", name="Stop").dispatch_event("click")
    expect(status).to_contain_text("Stopped")
    assert expected_text.startswith(content.text_content() or "?") and content.text_content() != expected_text
    page.screenshot(path=tmp_path / "stopped.png")

    page.get_by_role("button", name="Continue").click()
    expect(status).to_contain_text("Writing")
    epoch = group.kill_rank(2)
    expect(status).to_contain_text("Retrying")
    page.screenshot(path=tmp_path / "retrying.png")
    expect(status).to_contain_text(
        f"Cut off at the length limit. This reply is incomplete. {LONG_REPLY_TOKEN_COUNT} tokens"
    )
    group.assert_epoch_replaced(epoch)
    assert content.text_content() == expected_text


def disconnect_node_during_reply(page: Page, group: Group, rank: int) -> None:
    """The node returns to its group, but stays unreachable for the page, as if it had been replaced."""
    page.goto(f"{group.get_url(rank)}/chat")
    pid = page.request.get(f"{group.get_url(rank)}/v1/cluster").json()["nodes"][rank]["pid"]
    send_prompt(page, LONG_REPLY_PROMPT)
    page.wait_for_selector(".status:has-text('Writing')", timeout=TIMEOUT_MS)
    page.route(f"{group.get_url(rank)}/**", lambda route: route.abort())
    os.kill(pid, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("Retrying")


def test_chat_resumes_on_another_node(group: Group, page: Page, expected_text: str) -> None:
    disconnect_node_during_reply(page, group, rank=4)
    expect(page.get_by_role("status")).to_contain_text(f"incomplete. {LONG_REPLY_TOKEN_COUNT} tokens")
    assert page.locator(".assistant .content").text_content() == expected_text
    expect(page.get_by_label("API key")).to_be_hidden()
    send_prompt(page, "Thank you.")
    expect(page.get_by_role("status").nth(1)).to_contain_text(re.compile("Complete|Cut off"))
    page.get_by_role("button", name="Delete conversation").click()
    expect(page.locator(".message")).to_have_count(0)


def test_chat_asks_for_the_key_to_resume_on_another_node(page: Page, expected_text: str, tmp_path: Path) -> None:
    with start_group(2, tmp_path / "data") as group:
        other_key, key = (run_keys_command(group, "create", name) for name in ("bob", "alice"))
        wait_for_key_status(group, "none", 401)
        wait_for_key_status(group, key, 200)
        browser = page.context.browser
        assert browser is not None
        # Like a browser's own prompt, this gives the key to one origin only.
        page = browser.new_page(http_credentials={"username": "", "password": key, "origin": group.get_url(1)})
        disconnect_node_during_reply(page, group, rank=1)
        expect(page.get_by_label("API key")).to_be_visible()
        page.screenshot(path=tmp_path / "key.png")
        with page.expect_response(lambda response: response.status == 404, timeout=TIMEOUT_MS):
            page.get_by_label("API key").fill(other_key)
        page.get_by_label("API key").fill(key)
        expect(page.get_by_role("status")).to_contain_text(f"incomplete. {LONG_REPLY_TOKEN_COUNT} tokens")
        assert page.locator(".assistant .content").text_content() == expected_text


def test_chat_shows_markup_as_text_and_deletes_its_requests(group: Group, page: Page) -> None:
    page.goto(f"{group.get_url()}/chat")
    prompt = "Repeat this: <img src=x> <b>bold</b>"
    with page.expect_response("**/v1/chat/completions") as response:
        send_prompt(page, prompt)
    request_url = f"{group.get_url()}/v1/requests/{response.value.headers['x-request-id']}"
    expect(page.locator(".user")).to_have_text(prompt)
    page.get_by_role("button", name="Delete conversation").click(timeout=TIMEOUT_MS)
    expect(page.locator(".message")).to_have_count(0)
    assert page.request.get(request_url).status == 404
