import shutil
from collections.abc import Iterator

import pytest
from local_group import (
    LONG_REPLY_MESSAGES,
    LONG_REPLY_TOKEN_COUNT,
    TIMEOUT_MS,
    TOOL_MODEL,
    Group,
    start_group,
    wait_until,
)
from playwright.sync_api import Page, expect, sync_playwright


@pytest.fixture(scope="session")
def shared_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    with start_group(8, tmp_path_factory.mktemp("eight-ranks")) as group:
        yield group


@pytest.fixture
def group(shared_group: Group) -> Group:
    """Eight ranks that have recovered from the previous test."""
    wait_until(shared_group.is_serving, "the group serves")
    return shared_group


@pytest.fixture(scope="session")
def shared_tool_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    # The model's template prints the date, so its greedy replies would differ from day to day.
    arguments = ["--quantize=q8_0", "--template-date=2027-01-09"]
    with start_group(2, tmp_path_factory.mktemp("tools"), TOOL_MODEL, arguments) as group:
        yield group


@pytest.fixture
def tool_group(shared_tool_group: Group) -> Group:
    """Two ranks with a model that calls tools."""
    wait_until(shared_tool_group.is_serving, "the group serves")
    return shared_tool_group


@pytest.fixture(scope="session")
def expected_text(tmp_path_factory: pytest.TempPathFactory) -> str:
    """The greedy reply of one rank to LONG_REPLY_MESSAGES."""
    with start_group(1, tmp_path_factory.mktemp("one-rank")) as single_rank:
        completion = single_rank.create_client().chat.completions.create(
            model="caldera", messages=LONG_REPLY_MESSAGES, temperature=0, max_tokens=LONG_REPLY_TOKEN_COUNT
        )
    choice = completion.choices[0]
    assert choice.finish_reason == "length"
    assert choice.message.content is not None
    assert "bicycle" in choice.message.content.lower()
    print(choice.message.content)
    return choice.message.content


@pytest.fixture
def page() -> Iterator[Page]:
    """Fails the test after a script error, a policy violation or a request to another host."""
    problems: list[str] = []
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(
            viewport={"width": 1200, "height": 800},
            ignore_https_errors=True,
            permissions=["clipboard-read", "clipboard-write"],
        )
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on("console", lambda log: problems.append(log.text) if "Content Security Policy" in log.text else None)
        page.on("request", lambda request: None if "//127.0.0." in request.url else problems.append(request.url))
        yield page
        browser.close()
    assert problems == []
