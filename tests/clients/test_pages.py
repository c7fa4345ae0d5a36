"""The embedded pages in Chromium. Each test leaves screenshots in its temporary directory."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from local_group import (
    BINARY,
    LONG_REPLY_PROMPT,
    LONG_REPLY_TOKEN_COUNT,
    TIMEOUT_MS,
    Group,
    run_keys_command,
    run_process,
    start_group,
    start_nginx,
    wait_for_key_status,
    wait_until,
)
from playwright.sync_api import Error, Page, Route, expect
from ports import reserve_port


def send_prompt(page: Page, prompt: str) -> None:
    def make_reply_reproducible(route: Route) -> None:
        body: Any = route.request.post_data_json
        route.continue_(post_data=body | {"temperature": 0, "max_tokens": LONG_REPLY_TOKEN_COUNT})

    page.route("**/v1/chat/completions", make_reply_reproducible)
    page.get_by_label("Message").fill(prompt)
    page.keyboard.press("Enter")


def wait_for_tokens(page: Page) -> None:
    page.wait_for_selector(".status:has-text('Writing')", timeout=TIMEOUT_MS)


def click_button(page: Page, name: str) -> None:
    page.get_by_role("button", name=name, exact=True).last.click(timeout=TIMEOUT_MS)


def copy_reply(page: Page) -> str:
    """Waits for the end of the reply."""
    click_button(page, "Copy")
    expect(page.get_by_role("button", name="Copied")).to_be_visible()
    return str(page.evaluate("navigator.clipboard.readText()"))


def delete_conversation(page: Page) -> None:
    click_button(page, "Delete conversation")
    click_button(page, "Delete")
    expect(page.locator(".message")).to_have_count(0)


def sign_in(page: Page, key: str) -> None:
    page.get_by_label("API key").fill(key)
    click_button(page, "Sign in")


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
    expect(page.locator("#tiles > div", has_text="KV reserved")).to_contain_text(re.compile(r"[1-9]\d*%"))
    page.screenshot(path=tmp_path / "serving.png")
    page.set_viewport_size({"width": 360, "height": 740})
    page.screenshot(path=tmp_path / "phone.png", full_page=True)
    assert page.evaluate("[...document.querySelectorAll('html, .card')].every((e) => e.scrollWidth <= e.clientWidth)")
    for stream in streams:
        stream.close()

    with group.pause_rank(5):
        expect(page.get_by_role("alert")).to_contain_text("node-5")
        expect(page.locator("#ranks tr").nth(5)).to_contain_text("missing")
        page.screenshot(path=tmp_path / "outage.png")
    expect(page.locator("#tiles")).to_contain_text("8 of 8")
    expect(page.get_by_role("alert")).to_be_hidden()

    page.route(f"{group.get_url(1)}/**", lambda route: route.abort())
    page.get_by_role("alert").get_by_role("link", name="node-3").click()
    expect(page.locator("#summary")).to_contain_text("seen from node-3")


def test_chat_stops_continues_and_survives_the_crash_of_its_node(
    group: Group, page: Page, expected_text: str, tmp_path: Path
) -> None:
    page.goto(f"{group.get_url(2)}/chat")
    send_prompt(page, LONG_REPLY_PROMPT)
    status = page.get_by_role("status")
    wait_for_tokens(page)
    page.get_by_role("button", name="Stop").dispatch_event("click")
    expect(status).to_contain_text("Stopped")
    partial_text = copy_reply(page)
    assert expected_text.startswith(partial_text) and partial_text != expected_text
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
    assert copy_reply(page) == expected_text


def test_chat_resumes_on_another_node(group: Group, page: Page, expected_text: str) -> None:
    page.goto(f"{group.get_url(4)}/chat")
    pid = group.fetch_status()["nodes"][4]["pid"]
    send_prompt(page, LONG_REPLY_PROMPT)
    wait_for_tokens(page)
    # The node returns to its group, but stays unreachable for the page, as if it had been replaced.
    page.route(f"{group.get_url(4)}/**", lambda route: route.abort())
    os.kill(pid, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("Retrying")
    assert copy_reply(page) == expected_text
    send_prompt(page, "Thank you.")
    expect(page.get_by_role("status").nth(1)).to_contain_text(re.compile("Complete|Cut off"))
    delete_conversation(page)


def test_conversation_survives_a_reload_and_a_link(group: Group, page: Page, expected_text: str) -> None:
    page.goto(f"{group.get_url()}/chat")
    with page.expect_response("**/v1/chat/completions") as response:
        send_prompt(page, LONG_REPLY_PROMPT)
    request_url = f"{group.get_url()}/v1/requests/{response.value.headers['x-request-id']}"
    wait_for_tokens(page)
    with page.expect_response("**/stream?starting_after=*"):
        page.reload()
    assert copy_reply(page) == expected_text
    page.get_by_role("link", name="Cluster").click()
    page.get_by_role("link", name="Chat").click()
    assert copy_reply(page) == expected_text

    click_button(page, "Delete conversation")
    click_button(page, "Cancel")
    assert page.request.get(request_url).status == 200
    delete_conversation(page)
    assert page.request.get(request_url).status == 404


def test_long_text_stays_in_the_box(group: Group, page: Page, tmp_path: Path) -> None:
    page.goto(f"{group.get_url()}/chat")
    prompt_input = page.get_by_label("Message")
    initial_height = prompt_input.evaluate("(input) => input.offsetHeight")
    send_prompt(page, "Say hello.")
    expect(page.get_by_role("status")).to_contain_text(re.compile("Complete|Cut off"))
    long_text = "A bell for a bicycle. " * 3000
    send_prompt(page, long_text)
    expect(page.get_by_role("alert")).to_contain_text("too long for the model")
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"\d+ tokens, .* length is 8192"))
    expect(prompt_input).to_have_value(long_text)
    assert prompt_input.evaluate("(input) => input.offsetHeight") > 3 * initial_height
    page.screenshot(path=tmp_path / "too-long.png")
    click_button(page, "New conversation")
    click_button(page, "Start a new one")
    expect(page.locator(".message")).to_have_count(0)
    expect(prompt_input).to_have_value(long_text)


def test_double_click_sends_one_message(group: Group, page: Page) -> None:
    page.goto(f"{group.get_url()}/chat")
    page.get_by_label("Message").fill(LONG_REPLY_PROMPT)
    page.get_by_role("button", name="Send").dblclick()
    wait_for_tokens(page)
    expect(page.locator(".user")).to_have_count(1)


def test_double_click_on_stop_keeps_the_next_message(group: Group, page: Page) -> None:
    page.route("**/v1/chat/completions", lambda route: None)
    page.goto(f"{group.get_url()}/chat")
    page.get_by_label("Message").fill("Say hello.")
    page.keyboard.press("Enter")
    page.get_by_label("Message").fill("An unfinished")
    page.get_by_role("button", name="Stop").dblclick(delay=100)
    expect(page.get_by_role("status").first).to_contain_text("Stopped")
    expect(page.locator(".user")).to_have_count(1)
    expect(page.get_by_label("Message")).to_have_value("An unfinished")


def test_transcript_follows_the_reply_after_a_paste(group: Group, page: Page) -> None:
    page.route("**/v1/chat/completions", lambda route: None)
    page.goto(f"{group.get_url()}/chat")
    for _ in range(3):
        page.get_by_label("Message").fill("A line.\n" * 100)
        page.keyboard.press("Enter")
        click_button(page, "Stop")
        expect(page.get_by_role("status").last).to_contain_text("Stopped")
    page.get_by_label("Message").fill("A pasted line.\n" * 8)
    transcript = page.locator("#transcript")
    assert transcript.evaluate("(e) => e.scrollTop > 0 && e.scrollHeight - e.scrollTop - e.clientHeight < 2")


def test_cluster_view_ignores_the_first_status_after_its_nodes_pause(group: Group, page: Page) -> None:
    status = group.fetch_status()
    for node in status["nodes"][1:]:
        node["state"] = "missing"
    page.route("**/v1/cluster", lambda route: route.fulfill(json=status), times=1)
    page.add_init_script(
        """new MutationObserver(() => window.wasBlamed ||= /missing/.test(window.ranks?.textContent))
             .observe(document, { childList: true, subtree: true })"""
    )
    page.goto(group.get_url())
    expect(page.locator("#tiles")).to_contain_text("8 of 8")
    assert page.evaluate("window.wasBlamed") is False


def test_refused_message_is_marked_as_not_sent(group: Group, page: Page) -> None:
    error = {"code": "queue_full", "message": "the queue is full", "retryable": True}
    page.route("**/v1/chat/completions", lambda route: route.fulfill(status=429, json={"error": error}))
    page.goto(f"{group.get_url()}/chat")
    page.get_by_label("Message").fill("Say hello.")
    # Stop is clicked between two attempts, so that none is in flight.
    page.evaluate(
        """new MutationObserver(() => /Retrying/.test(transcript.textContent) && composer.stop.click())
             .observe(transcript, { childList: true, subtree: true })"""
    )
    page.keyboard.press("Enter")
    expect(page.get_by_role("status")).to_contain_text("Not sent")


def test_message_stopped_in_an_outage_is_marked_as_unconfirmed(group: Group, page: Page, tmp_path: Path) -> None:
    page.goto(f"{group.get_url()}/chat")
    with group.pause_rank(5):
        wait_until(lambda: group.fetch_status()["state"] == "forming", "the outage is detected")
        send_prompt(page, "Say hello.")
        expect(page.get_by_role("status")).to_contain_text("A machine is unavailable")
        click_button(page, "Stop")
        expect(page.get_by_role("status")).to_contain_text("may have saved this message")
        page.screenshot(path=tmp_path / "unconfirmed.png")
    click_button(page, "Send again")
    expect(page.get_by_role("status")).to_contain_text(re.compile("Complete|Cut off"))


def test_deletion_erases_a_call_that_was_stopped_before_its_acknowledgement(group: Group, page: Page) -> None:
    request_urls = []

    def withhold_response(route: Route) -> None:
        body: Any = route.request.post_data_json
        response = route.fetch(post_data=body | {"max_tokens": 1})
        request_urls.append(f"{group.get_url()}/v1/requests/{response.headers['x-request-id']}")
        page.evaluate("document.getElementById('stop').click()")

    page.route("**/v1/chat/completions", withhold_response)
    page.goto(f"{group.get_url()}/chat")
    page.get_by_label("Message").fill("Say hello.")
    page.keyboard.press("Enter")
    expect(page.get_by_role("status")).to_contain_text("may have saved this message")
    [request_url] = request_urls
    assert page.request.get(request_url).status == 200
    delete_conversation(page)
    assert page.request.get(request_url).status == 404


def test_chat_names_a_drain(group: Group, page: Page) -> None:
    drain_command = [BINARY, "drain", "--config", str(group.data_directory)]
    page.goto(f"{group.get_url()}/chat")
    subprocess.run(drain_command, check=True)
    try:
        send_prompt(page, "Say hello.")
        expect(page.get_by_role("status")).to_contain_text("stopping for maintenance")
    finally:
        subprocess.run([*drain_command, "--cancel"], check=True)


MARKDOWN_REPLY = """## Claim chart
| Element | Reference |
|---|---|
| **a bell** | column 2 \\| line 4 |

3. A bell, *wherein* 2*3*4 is `x<y`:
   - a dome
7. A bicycle.

```
<b>code</b>
```
<img src=http://example.invalid/a> ![b](http://example.invalid/b) [c](javascript:alert(1))"""


def test_markdown_is_rendered_without_html_or_links(group: Group, page: Page, tmp_path: Path) -> None:
    choice = {"token_index": 0, "delta": {"content": MARKDOWN_REPLY}, "finish_reason": "stop"}
    body = f"data: {json.dumps({'choices': [choice]})}\n\ndata: [DONE]\n\n"
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=body, headers={"x-request-id": "req-0"}))
    page.goto(f"{group.get_url()}/chat")
    page.get_by_label("Message").fill("<b>Chart</b> the claim.")
    page.keyboard.press("Enter")
    assert copy_reply(page) == MARKDOWN_REPLY
    page.screenshot(path=tmp_path / "markdown.png")
    content = page.locator(".content")
    expect(page.locator(".user")).to_have_text("<b>Chart</b> the claim.")
    expect(content.locator("td")).to_have_text(["a bell", "column 2 \\| line 4"])
    expect(content.locator("> .list-item > p")).to_have_text(["3. A bell, *wherein* 2*3*4 is x<y:", "7. A bicycle."])
    expect(content.locator("em, .list-item .list-item, pre")).to_have_text(["*wherein*", "- a dome", "<b>code</b>"])
    expect(content.locator("> p")).to_have_text(MARKDOWN_REPLY.splitlines()[-1])
    expect(content.locator("a, img, b")).to_have_count(0)


def test_sign_in_revocation_and_sign_out_behind_a_proxy(page: Page, expected_text: str, tmp_path: Path) -> None:
    with start_group(2, tmp_path / "data") as group, start_nginx(tmp_path, group.get_url()) as url:
        key = run_keys_command(group, "create", "alice")
        wait_for_key_status(group, key, 200)
        wait_for_key_status(group, "none", 401)
        page.goto(url)
        sign_in(page, "wrong")
        expect(page.get_by_role("dialog")).to_contain_text("This key is not valid")
        page.screenshot(path=tmp_path / "sign-in.png")
        sign_in(page, key)
        expect(page.locator("#tiles")).to_contain_text("2 of 2")
        page.get_by_role("link", name="Chat").click()
        send_prompt(page, LONG_REPLY_PROMPT)
        assert copy_reply(page) == expected_text

        run_keys_command(group, "revoke", "alice")
        wait_for_key_status(group, key, 401)
        send_prompt(page, "Thank you.")
        expect(page.get_by_role("dialog")).to_contain_text("revoked")
        other_key = run_keys_command(group, "create", "alice")
        wait_for_key_status(group, other_key, 200)
        sign_in(page, other_key)
        expect(page.get_by_role("status").nth(1)).to_contain_text(re.compile("Complete|Cut off"))

        click_button(page, "Sign out")
        click_button(page, "Sign out")
        expect(page.get_by_label("API key")).to_be_visible()
        expect(page.locator(".message")).to_have_count(0)
        assert other_key not in page.evaluate("JSON.stringify(sessionStorage)")


def test_chat_moves_to_another_node_over_tls(group: Group, page: Page, expected_text: str, tmp_path: Path) -> None:
    model = tomllib.loads((group.data_directory / "cluster.toml").read_text())["settings"]["model"]
    port = reserve_port()
    command = [BINARY, "init", f"--output={tmp_path}/site", f"--data-dir={tmp_path}", f"--model={model}"]
    command += ["--node=a=127.0.0.1", "--node=b=127.0.0.2", "--shared-network"]
    subprocess.run([*command, f"--api-port={port}", f"--cluster-port={reserve_port()}"], check=True)
    node_options = {}
    for name in "ab":
        path = tmp_path / f"site/bundles/{name}/cluster.toml"
        settings = '[api]\ntls = true\n[settings]\nthreads = 1\nwait = "park"\nkv_memory = "128MiB"'
        path.write_text(path.read_text().replace("[settings]", settings))
        node_options[name] = [f"--config={path}", f"--name={name}"]
    url = f"https://127.0.0.2:{port}"

    def is_serving() -> bool:
        with contextlib.suppress(Error):
            return page.request.get(f"{url}/health").ok
        return False

    with run_process([BINARY, "node", *node_options["a"]]), run_process([BINARY, "node", *node_options["b"]]) as node:
        wait_until(is_serving, "the group serves")
        key = subprocess.check_output([BINARY, "keys", "create", "alice", *node_options["b"]], text=True).strip()
        wait_until(lambda: page.request.get(f"{url}/v1/models").status == 401, "the node requires a key")
        page.goto(f"{url}/chat")
        sign_in(page, key)
        expect(page.locator("#model")).not_to_be_empty()
        send_prompt(page, LONG_REPLY_PROMPT)
        wait_for_tokens(page)
        page.route(f"{url}/**", lambda route: route.abort())
        node.kill()
        node.wait()
        expect(page.get_by_role("status")).to_contain_text("Retrying")
        with run_process([BINARY, "node", *node_options["b"]]):
            assert copy_reply(page) == expected_text
