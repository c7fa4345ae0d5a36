"""The chat page keeps the model's characters, forgets a user who leaves, and reports only what happened."""

import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from local_group import (
    BINARY,
    TIMEOUT_MS,
    Group,
    fetch_status_code,
    run_keys_command,
    start_group,
    wait_for_key_status,
    wait_until,
)
from playwright.sync_api import Page, Route, expect
from test_pages import click_button, copy_reply, delete_conversation, send_prompt, sign_in, wait_for_tokens

# Below the page's 30 s timeout for a silent stream.
REACTION_TIMEOUT_MS = 20_000
PROMPT = "The canary claim."
LITERAL_REPLIES = [
    *("- >99% purity", ">= 5", ">>> print(1)", "> 5 mm", "- 20\n+ 5\n* 3", "1984. Orwell", "0012. A bell", "1) a"),
    *("sin(x)*cos(x)*(x+1)", "src/*/test/*.js", "COUNT(*), MAX(*)", "a[i]*b[j]*(c)", "λ*g*Δh", "长*宽*高", "*phone*"),
    *("(a)**2 + (b)**(c)", "**/*.js and src/**", "f(**a) g(**b)", "***", "* * *", "______", "5` to 3`", "``a`b``"),
    *("~~~ Chapter 1 ~~~", r"C:\_temp\*.txt", r"\|x\| \# \`", "# of claims: 20", "- # 5 screws", "- - 5", "- ", "## "),
    *("长**2+宽**2", "*长*宽", "a**b**c"),
]
RENDERED_REPLIES = {
    "**Claim 1:** a `b*c*` (**x**).": "Claim 1: a b*c* (x).",
    "**Bold**'s **pump**-driven—**gear**": "Bold's pump-driven—gear",
    "**重要**です。これは**「注意」**を、**중요**합니다": "重要です。これは「注意」を、중요합니다",
    "# Claims\n## >99%": "Claims >99%",
    "```first line\n```js\na\n```\n# B\n```": "first line ```js a ``` # B",
    "```first line\n```js\na\n```": "first line ```js a ```",
    "```\n    ```\n# B\n```": "``` # B",
    "|a|b|\n|-|-|\n|`a|b`|`<br>`|\n| |x| | 2 |\n|c<br>d|e|\n|y| < 1": "a b a|b <br> | |x| | 2 | c d e |y| < 1",
}


@pytest.fixture
def group(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Group]:
    """Two ranks, or `request.param`, with a generated model and no key."""
    model_path = str(tmp_path / "model.gguf")
    subprocess.run([BINARY, "generate-model", model_path, "--shape=tiny"], check=True)
    with start_group(getattr(request, "param", 2), tmp_path / "data", model_path, ["--link-latency-us=500"]) as group:
        yield group


def create_key(group: Group, name: str) -> str:
    key = run_keys_command(group, "create", name)
    wait_for_key_status(group, "none", 401)
    wait_for_key_status(group, key, 200)
    return key


def rotate_key(group: Group, name: str, old_key: str) -> str:
    """Revokes `old_key`, which must be the group's only key, and returns its replacement."""
    old_key_id = re.findall(r"\b[0-9a-f]{8,}\b", run_keys_command(group, "list"))[0]
    next_key = create_key(group, name)
    run_keys_command(group, "revoke", old_key_id)
    wait_for_key_status(group, old_key, 401)
    return next_key


def open_conversation(page: Page, group: Group, key: str | None = None) -> str:
    """Returns the URL of the conversation's one request."""
    page.goto(f"{group.get_url()}/chat")
    if key:
        sign_in(page, key)
    expect(page.locator("#model")).not_to_be_empty()
    with page.expect_response("**/v1/chat/completions") as response:
        send_prompt(page, PROMPT)
    expect(page.get_by_role("status")).to_contain_text(re.compile("Complete|Cut off"))
    expect.set_options(timeout=REACTION_TIMEOUT_MS)
    return f"{group.get_url()}/v1/requests/{response.value.headers['x-request-id']}"


def submit_prompt(page: Page) -> None:
    """Unlike `send_prompt`, adds no route, which would override the routes that inject faults."""
    page.get_by_label("Message").fill("Hello.")
    page.keyboard.press("Enter")


def wait_for_replies(page: Page, reply_count: int) -> None:
    expected_statuses = [re.compile("Complete|Cut off")] * reply_count
    expect(page.get_by_role("status")).to_contain_text(expected_statuses, timeout=TIMEOUT_MS)


def disable_probe_timeouts(page: Page) -> None:
    """On a busy machine, a probe could time out and change which node the page selects."""
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")


def show_reply(page: Page, reply: str) -> None:
    choice = {"token_index": 0, "delta": {"content": reply}, "finish_reason": "stop"}
    body = f"data: {json.dumps({'choices': [choice]})}\n\ndata: [DONE]\n\n"
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=body, headers={"x-request-id": "req-0"}))
    page.get_by_label("Message").fill(PROMPT)
    page.keyboard.press("Enter")
    expect(page.get_by_role("status").last).to_contain_text("Complete")


def read_copied_html_as_text(page: Page) -> str:
    """Returns the clipboard's HTML as an editor without CSS support shows it."""
    script = """async () => {
        const [item] = await navigator.clipboard.read();
        const editor = document.body.appendChild(document.createElement("div"));
        editor.innerHTML = (await (await item.getType("text/html")).text()).replace(/ style="[^"]*"/g, "");
        const text = editor.innerText;
        editor.remove();
        return text;
    }"""
    return str(page.evaluate(script))


def test_page_shows_and_copies_the_characters_of_the_reply(group: Group, page: Page) -> None:
    page.goto(f"{group.get_url()}/chat")
    changed_replies = {}
    for reply, expected_text in ({reply: reply for reply in LITERAL_REPLIES} | RENDERED_REPLIES).items():
        show_reply(page, reply)
        assert copy_reply(page) == reply
        for text in (page.locator(".content").last.inner_text(), read_copied_html_as_text(page)):
            if text.split() != expected_text.split():
                changed_replies[reply] = text
        click_button(page, "New conversation")
        click_button(page, "Start a new one")
        expect(page.locator(".message")).to_have_count(0)
    assert changed_replies == {}


def test_copied_html_keeps_line_breaks(group: Group, page: Page) -> None:
    page.goto(f"{group.get_url()}/chat")
    claim = "A bell comprising:\n  a dome; and\n\n    a striker."
    show_reply(page, claim)
    copy_reply(page)
    assert read_copied_html_as_text(page).replace("\N{NO-BREAK SPACE}", " ") == claim


def test_deletion_that_erased_nothing_is_reported(group: Group, page: Page) -> None:
    open_conversation(page, group)
    key = create_key(group, "alice")
    page.reload()
    sign_in(page, key)
    click_button(page, "Delete conversation")
    click_button(page, "Delete")
    expect(page.locator("#notice")).to_contain_text("were not deleted")
    expect(page.locator(".user")).to_have_text(PROMPT)
    arguments = page.locator("#notice").inner_text().partition("run: caldera ")[2].split()
    output = subprocess.check_output([BINARY, *arguments, f"--config={group.data_directory}"], text=True)
    assert "Deleted 1 request" in output


def test_deletion_ends_while_the_node_is_paused(group: Group, page: Page) -> None:
    request_url = open_conversation(page, group)
    with group.pause_rank(0):
        click_button(page, "Delete conversation")
        click_button(page, "Delete")
        expect(page.locator("#notice")).to_contain_text("not confirmed")
        expect(page.locator(".user")).to_have_text(PROMPT)
    wait_until(group.is_serving, "the group serves")
    delete_conversation(page)
    assert fetch_status_code(request_url) == 404


def test_status_reports_a_paused_node(group: Group, page: Page) -> None:
    open_conversation(page, group)
    long_body = {"messages": [{"role": "user", "content": PROMPT}], "stream": True, "ignore_eos": True}
    page.route("**/v1/chat/completions", lambda route: route.continue_(post_data=long_body))
    page.get_by_label("Message").fill(PROMPT)
    page.keyboard.press("Enter")
    wait_for_tokens(page)
    with group.pause_rank(0):
        expect(page.get_by_role("status").last).to_contain_text("A machine is unavailable")
    wait_for_tokens(page)


def test_sign_out_needs_no_node(group: Group, page: Page) -> None:
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    page.get_by_label("Message").fill(PROMPT)
    click_button(page, "Sign out")
    # Playwright cannot query a page whose navigation is pending, so the page logs its own state.
    page.evaluate("""document.querySelector("dialog").addEventListener("close", () => setTimeout(() =>
        console.log("state", JSON.stringify(sessionStorage), document.body.innerHTML, window.prompt_input.value)));
        window.prompt_input = document.getElementById("prompt"); null""")
    with group.pause_rank(0, key), page.expect_console_message(lambda log: log.text.startswith("state")) as log:
        page.get_by_role("dialog").get_by_role("button", name="Sign out").dispatch_event("click")
    assert key not in log.value.text and PROMPT not in log.value.text
    expect(page.get_by_label("API key")).to_be_visible()
    assert PROMPT not in page.evaluate("JSON.stringify(sessionStorage)")


@pytest.mark.parametrize("signs_out", [False, True])
def test_next_user_gets_nothing_of_a_revoked_user(group: Group, page: Page, signs_out: bool) -> None:
    key, next_key = create_key(group, "alice"), create_key(group, "bob")
    open_conversation(page, group, key)
    run_keys_command(group, "revoke", "alice")
    wait_for_key_status(group, key, 401)
    send_prompt(page, PROMPT)
    expect(page.get_by_role("dialog")).to_contain_text("revoked")
    expect(page.locator(".user").first).to_be_hidden()
    sent_bodies: list[Any] = []
    page.on("request", lambda request: sent_bodies.append(request.post_data))
    with page.expect_event("load"):
        if signs_out:
            click_button(page, "Sign out")
        else:
            sign_in(page, next_key)
    if signs_out:
        sign_in(page, next_key)
    expect(page.locator("#model")).not_to_be_empty()
    expect(page.get_by_label("Message")).to_be_empty()
    send_prompt(page, "Hello.")
    expect(page.get_by_role("status")).to_contain_text(re.compile("Complete|Cut off"))
    state = f"{sent_bodies} {page.content()} {page.evaluate('JSON.stringify(sessionStorage)')}"
    assert "Hello." in str(sent_bodies) and PROMPT not in state and key not in state


def test_tab_of_version_0_5_0_keeps_its_conversation_in_a_key_rotation(group: Group, page: Page) -> None:
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    page.evaluate("sessionStorage.removeItem('owner')")
    page.reload()
    expect(page.locator("#model")).not_to_be_empty()
    next_key = rotate_key(group, "alice", key)
    send_prompt(page, "Hello.")
    sign_in(page, next_key)
    expect(page.get_by_role("status")).to_contain_text([re.compile("Complete|Cut off")] * 2)


@pytest.mark.parametrize("is_same_owner", [True, False])
def test_tab_of_version_0_5_0_with_a_revoked_key_keeps_its_conversation_only_for_the_same_owner(
    group: Group, page: Page, is_same_owner: bool
) -> None:
    disable_probe_timeouts(page)
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    page.evaluate("sessionStorage.removeItem('owner')")
    next_key = rotate_key(group, "alice", key)
    page.reload()
    sign_in(page, next_key if is_same_owner else create_key(group, "bob"))
    page.locator("#model:not(:empty)").wait_for(state="attached", timeout=TIMEOUT_MS)
    assert page.locator(".user").all_text_contents() == ([PROMPT] if is_same_owner else [])


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_page_that_got_503_at_its_start_uses_another_node(group: Group, page: Page, is_reloaded: bool) -> None:
    """The node of a reloaded page stays isolated. That of a new page answers again before it fails."""
    if is_reloaded:
        open_conversation(page, group)
    authenticated_urls = re.compile(re.escape(group.get_url(0)) + r"/(peers\.json|v1/)")
    page.route(authenticated_urls, lambda route: route.fulfill(status=503, json={}))
    with page.expect_response("**/v1/models"):
        page.goto(f"{group.get_url(0)}/chat")
    if not is_reloaded:
        with page.expect_response(lambda response: response.url.endswith("/peers.json") and response.ok):
            page.unroute(authenticated_urls)
        expect(page.locator("#model")).not_to_be_empty()
        page.route(f"{group.get_url(0)}/**", lambda route: route.abort())
    with page.expect_response(f"{group.get_url(1)}/v1/chat/completions") as reply:
        page.get_by_label("Message").fill("Hello.")
        page.keyboard.press("Enter")
    assert reply.value.ok


def test_page_keeps_the_node_to_which_it_failed_over(group: Group, page: Page) -> None:
    open_conversation(page, group)
    expected_peers = page.evaluate("sessionStorage.peers")
    for path in ("peers.json", "v1/**"):
        page.route(f"{group.get_url(0)}/{path}", lambda route: route.fulfill(status=503, json={}))
    with page.expect_response("**/v1/models"):
        page.reload()
    with page.expect_response(lambda reply: reply.url.endswith("/peers.json") and reply.ok, timeout=TIMEOUT_MS):
        submit_prompt(page)
        wait_for_replies(page, 2)
        page.unroute(f"{group.get_url(0)}/peers.json")
    # One failed call makes the page select a node from its list again.
    page.route("**/v1/chat/completions", lambda route: route.abort(), times=1)
    with page.expect_response(f"{group.get_url(1)}/v1/chat/completions"):
        submit_prompt(page)
    assert page.evaluate("sessionStorage.peers") == expected_peers


def test_page_asks_for_a_rotated_key_while_its_node_is_down(group: Group, page: Page) -> None:
    disable_probe_timeouts(page)
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    page.route(f"{group.get_url(0)}/**", lambda route: route.abort())
    next_key = rotate_key(group, "alice", key)
    submit_prompt(page)
    sign_in(page, next_key)
    wait_for_replies(page, 2)


@pytest.mark.parametrize("group", [3], indirect=True)
def test_page_ignores_401_of_a_peer_while_another_accepts_the_key(group: Group, page: Page) -> None:
    disable_probe_timeouts(page)
    open_conversation(page, group, create_key(group, "alice"))
    page.route(f"{group.get_url(0)}/**", lambda route: route.abort())
    page.route(f"{group.get_url(1)}/v1/**", lambda route: route.fulfill(status=401, json={}))
    page.route(f"{group.get_url(2)}/v1/cluster", lambda route: route.fulfill(json={"state": "forming"}), times=2)
    submit_prompt(page)
    wait_for_replies(page, 2)


@pytest.mark.parametrize("group", [3], indirect=True)
def test_401_of_a_stale_peer_keeps_the_conversation(group: Group, page: Page) -> None:
    """The tab has no saved owner, as in version 0.5.0, and at first reaches only the stale peer."""
    disable_probe_timeouts(page)
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    page.evaluate("sessionStorage.removeItem('owner')")
    serving_status = {"state": "serving", "reporting_node": "node-2"}
    page.route(f"{group.get_url(2)}/v1/cluster", lambda route: route.fulfill(json=serving_status))
    for rank in (0, 2):
        page.route(f"{group.get_url(rank)}/**", lambda route: route.abort())
    for path in ("owner.json", "v1/**"):
        page.route(f"{group.get_url(1)}/{path}", lambda route: route.fulfill(status=401, json={}))
    submit_prompt(page)
    expect(page.get_by_label("API key")).to_be_visible()
    page.unroute(f"{group.get_url(2)}/**")
    with page.expect_response(f"{group.get_url(2)}/v1/chat/completions"):
        sign_in(page, key)
    expect(page.locator(".user")).to_have_text([PROMPT, "Hello."])


def test_deletion_names_an_absent_node(group: Group, page: Page) -> None:
    open_conversation(page, group)
    page.route(
        re.compile(r"/v1/requests\?"),
        lambda route: route.fulfill(json=route.fetch().json() | {"absent_nodes": ["ws5"]}),
    )
    delete_conversation(page)
    expect(page.locator("#notice")).to_contain_text("ws5 is absent, and keeps its copy")


def test_other_program_at_the_address_of_a_node_gets_no_key(group: Group, page: Page) -> None:
    key = create_key(group, "alice")
    open_conversation(page, group, key)
    received_headers = []

    def answer_as_other_program(route: Route) -> None:
        received_headers.append(route.request.all_headers())
        route.fulfill(json="other", headers={"access-control-allow-origin": "*"})

    page.route(f"{group.get_url(1)}/**", answer_as_other_program)
    page.route(f"{group.get_url(0)}/**", lambda route: route.abort())
    click_button(page, "Delete conversation")
    click_button(page, "Delete")
    expect(page.locator("#notice")).to_contain_text("the group is unavailable")
    assert received_headers and key not in str(received_headers)


def test_oversized_draft_keeps_the_conversation(group: Group, page: Page) -> None:
    open_conversation(page, group)
    page.get_by_label("Message").evaluate("(input) => { input.hidden = true; input.value = 'a'.repeat(6e6); }")
    page.reload()
    expect(page.locator(".user")).to_have_text(PROMPT)
    expect(page.locator("#notice")).to_contain_text("unsent message was too large")
