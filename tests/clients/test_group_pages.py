"""The embedded pages of a cluster with several groups, in Chromium."""

import contextlib
import json
import os
import re
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
from local_group import Group, run_keys_command, start_group, wait_for_key_status, wait_until
from playwright.sync_api import Locator, Page, Route, expect
from test_pages import click_button, delete_conversation, send_prompt, sign_in


@contextlib.contextmanager
def start_groups(group_count: int, group_size: int, directory: Path, *arguments: str) -> Iterator[Group]:
    with start_group(
        group_size, directory, "generated:tiny", [f"--groups={group_count}", "--no-restart", *arguments]
    ) as cluster:
        cluster.rank_count *= group_count
        wait_until(cluster.is_serving, "all groups serve")
        yield cluster


def kill_ranks(cluster: Group, ranks: Iterable[int], api_key: str = "none") -> None:
    nodes = cluster.fetch_status(api_key=api_key)["nodes"]
    for rank in ranks:
        os.kill(nodes[rank]["pid"], signal.SIGKILL)


def create_key(cluster: Group) -> str:
    key = run_keys_command(cluster, "create", "alice")
    wait_for_key_status(cluster, key, 200)
    wait_for_key_status(cluster, "none", 401)
    return key


def find_tile(page: Page, label: str) -> Locator:
    return page.locator("#tiles > div", has_text=label).locator("dd")


@pytest.mark.parametrize("has_key", [False, True])
@pytest.mark.parametrize("has_store", [False, True])
def test_cluster_view_names_a_lost_majority_of_the_store(
    page: Page, tmp_path: Path, has_key: bool, has_store: bool
) -> None:
    with start_groups(2, 2, tmp_path / "data") as cluster:
        store_names = cluster.fetch_status()["store"]["nodes"]
        rank = next(rank for rank in (2, 3) if (f"node-{rank}" in store_names) == has_store)
        key = create_key(cluster) if has_key else "none"
        page.goto(cluster.get_url(rank))
        if has_key:
            sign_in(page, key)
        expect(find_tile(page, "Cluster")).to_have_text("serving")
        kill_ranks(cluster, [0, 1], key)
        alert = page.get_by_role("alert")
        expect(alert).to_contain_text("no majority of the store")
        for name in ("node-0", "node-1"):
            expect(alert).to_contain_text(name)
            expect(alert.get_by_role("link", name=name)).to_have_count(0)
        expect(find_tile(page, "Cluster").locator(".bad")).to_be_visible()
        page.screenshot(path=tmp_path / "no-majority.png")
        # A new tab has no list of nodes, and no key.
        page.evaluate("sessionStorage.clear()")
        page.reload()
        if has_key:
            sign_in(page, key)
        expect(page.get_by_role("alert").filter(has_text="no majority")).to_contain_text(re.compile("node-0.*node-1"))


def test_cluster_view_shows_reduced_groups_and_fits_a_phone(page: Page, tmp_path: Path) -> None:
    with start_groups(3, 3, tmp_path / "data", "--max-missing-nodes=1") as cluster:
        wait_until(lambda: len(cluster.fetch_status()["covered_ranks"]) == 9, "all standby copies are loaded")
        page.goto(cluster.get_url())
        expect(find_tile(page, "Cluster")).to_have_text("serving")
        expect(page.get_by_role("alert")).to_be_hidden()
        kill_ranks(cluster, [1, 4, 7])
        expect(page.locator("#groups .state")).to_have_text(["reduced"] * 3)
        expect(find_tile(page, "Cluster")).to_have_text("reduced")
        expect(page.get_by_role("alert")).to_contain_text("The cluster serves without node-1, node-4, node-7.")
        page.set_viewport_size({"width": 360, "height": 740})
        page.screenshot(path=tmp_path / "phone.png", full_page=True)
        assert page.evaluate(
            "[...document.querySelectorAll('html, .card')].every((e) => e.scrollWidth <= e.clientWidth)"
        )


def test_cluster_view_has_one_numbering_of_ranks_and_every_straggler(page: Page, tmp_path: Path) -> None:
    with start_groups(2, 2, tmp_path / "data") as cluster:
        status = cluster.fetch_status()
        page.goto(cluster.get_url())
        with cluster.pause_rank(3):
            expect(page.locator("#groups tr").nth(1)).to_contain_text("node-3 (rank 3)")
            expect(page.locator("#ranks tr", has_text="node-3").locator("td").first).to_have_text("3")
        # `status_names_the_straggler_of_another_group` covers this member.
        status["groups"][1]["straggler_rank"] = 3
        page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
        expect(find_tile(page, "Straggler")).to_have_text("node-3")
        expect(page.locator("#ranks tr", has_text="straggler")).to_contain_text("node-3")


def test_chat_asks_for_a_key_after_an_expiry_and_after_a_revocation_on_a_node_without_a_store(
    page: Page, tmp_path: Path
) -> None:
    with start_groups(2, 2, tmp_path / "data") as cluster:
        assert "node-2" not in cluster.fetch_status()["store"]["nodes"]
        key = create_key(cluster)
        page.goto(f"{cluster.get_url(2)}/chat")
        sign_in(page, key)
        expect(page.get_by_role("dialog")).to_have_count(0)
        run_keys_command(cluster, "revoke", "alice")
        # The node learns of the revocation up to 200 ms after the cancellation, so the order of the two varies.
        event = {"error": {"code": "request_cancelled", "message": "", "retryable": False}}
        headers = {"content-type": "text/event-stream", "x-request-id": "req-1"}
        page.route(
            "**/v1/chat/completions",
            lambda route: route.fulfill(headers=headers, body=f"data: {json.dumps(event)}\n\n"),
            times=1,
        )
        page.get_by_label("Message").fill("Say hello.")
        page.keyboard.press("Enter")
        expect(page.get_by_role("dialog")).to_contain_text("Your key has been revoked")

        key = run_keys_command(cluster, "create", "alice", "--expires=2s")
        wait_until(lambda: "expired" in run_keys_command(cluster, "list"), "the key has expired")
        page.evaluate("(key) => sessionStorage.setItem('api-key', key)", key)
        page.reload()
        expect(page.get_by_role("dialog")).to_contain_text("Your key has expired")


def test_deletion_notice_distinguishes_an_absent_node_from_its_waiting_peer(page: Page, tmp_path: Path) -> None:
    with start_groups(2, 2, tmp_path / "data") as cluster:
        page.goto(f"{cluster.get_url(2)}/chat")
        send_prompt(page, "Say hello.")
        expect(page.get_by_role("button", name="Copy")).to_be_visible()
        kill_ranks(cluster, [3])
        wait_until(lambda: cluster.fetch_status()["nodes"][2]["state"] == "waiting", "group-1 has stopped")
        delete_conversation(page)
        expect(page.locator("#notice")).to_contain_text("node-3 is absent")
        expect(page.locator("#notice")).to_contain_text("node-2 is waiting for its group")


def record_alerts(page: Page) -> None:
    """Appends the class and the text of each alert to `window.alerts`."""
    page.evaluate("""() => {
        const outage = document.getElementById("outage");
        window.alerts = [];
        const record = () => outage.hidden || alerts.push(`${outage.className}: ${outage.textContent}`);
        new MutationObserver(record).observe(outage, { childList: true });
    }""")


def test_cluster_view_follows_the_restart_of_a_store_leader(page: Page, tmp_path: Path) -> None:
    with start_group(2, tmp_path / "data", "generated:tiny", ["--groups=3"]) as cluster:
        cluster.rank_count = 6
        wait_until(cluster.is_serving, "all groups serve")
        rank = int(cluster.fetch_status()["store"]["leader"].removeprefix("node-"))
        page.goto(cluster.get_url((rank + 2) % 6))
        expect(find_tile(page, "Cluster")).to_have_text("serving")
        record_alerts(page)
        kill_ranks(cluster, [rank])
        expect(page.locator("#last-outage")).to_contain_text(f"of group-{rank // 2} ended")
        expect(find_tile(page, "Cluster")).to_have_text("serving")
        assert [alert for alert in page.evaluate("alerts") if "no majority" in alert] == []
        page.goto(cluster.get_url(rank))
        expect(page.locator("#last-outage")).to_contain_text(f"node-{rank}")


def test_cluster_view_distinguishes_the_store_from_the_groups(page: Page, tmp_path: Path) -> None:
    with start_groups(3, 2, tmp_path / "data") as cluster:
        page.goto(cluster.get_url())
        # An earlier status can still list the nodes of other groups as forming.
        expect(find_tile(page, "Cluster")).to_have_text("serving")
        status = cluster.fetch_status()
        name = status["store"]["nodes"][-1]
        reduced = status | {"store": status["store"] | {"absent_nodes": [name], "unreached_nodes": [name]}}
        leaderless: list[Any] = [status | {"store": status["store"] | {"leader": None}}] * 2
        record_alerts(page)
        page.route("**/v1/cluster", lambda route: route.fulfill(json=leaderless.pop() if leaderless else reduced))
        expect(find_tile(page, "Cluster")).to_have_text("reduced")
        assert set(page.evaluate("alerts")) == {f"card wide warning: The store serves without {name}."}
        page.unroute("**/v1/cluster")
        kill_ranks(cluster, [4, 5])
        expect(page.locator("#cable-summary")).to_contain_text("2 of 3 up")


def test_sign_in_names_an_expired_key_and_may_take_long(page: Page, tmp_path: Path) -> None:
    with start_groups(1, 2, tmp_path / "data") as cluster:
        page.goto(cluster.get_url())
        expect(find_tile(page, "Group")).to_have_text("serving")
        record_alerts(page)
        expired_key = run_keys_command(cluster, "create", "bob", "--expires=1s")
        key = create_key(cluster)
        wait_for_key_status(cluster, expired_key, 401)
        sign_in(page, expired_key)
        expect(page.get_by_role("dialog")).to_contain_text("This key has expired")
        # Exceeds the timeout of the poll that has opened the dialog.
        page.wait_for_timeout(3100)
        with page.expect_response(lambda response: response.url.endswith("/v1/cluster") and response.ok):
            sign_in(page, key)
        assert page.evaluate("alerts") == []


def test_chat_continues_after_an_expiry_and_repeats_a_cancelled_turn(page: Page, tmp_path: Path) -> None:
    def lengthen_reply(route: Route) -> None:
        body: Any = route.request.post_data_json
        route.continue_(post_data=body | {"ignore_eos": True, "max_tokens": token_counts.pop()})

    token_counts = [4, 1500]
    with start_groups(1, 2, tmp_path / "data", "--link-latency-us=5000") as cluster:
        key = create_key(cluster)
        page.goto(f"{cluster.get_url()}/chat")
        page.route("**/v1/chat/completions", lengthen_reply)
        page.get_by_label("API key").wait_for()
        sign_in(page, run_keys_command(cluster, "create", "alice", "--expires=10s"))
        expect(page.get_by_role("dialog")).to_have_count(0)
        page.get_by_label("Message").fill("Say hello.")
        page.keyboard.press("Enter")
        expect(page.get_by_role("dialog")).to_contain_text("Your key has expired")
        sign_in(page, key)
        expect(page.get_by_role("status")).to_contain_text("Writing")
        run_keys_command(cluster, "revoke", "alice")
        sign_in(page, create_key(cluster))
        expect(page.get_by_role("status")).to_contain_text("its key was revoked")
        click_button(page, "Send again")
        expect(page.get_by_role("status")).to_contain_text("4 tokens")
        page.get_by_label("Message").fill("An unsent draft.")
        delete_conversation(page)
        expect(page.get_by_label("Message")).to_be_empty()
        assert "draft." not in page.evaluate("JSON.stringify(sessionStorage)")
        assert cluster.create_client(api_key=create_key(cluster)).get("/requests", cast_to=dict[str, Any])["data"] == []
