"""Context limits, the prefix cache, and isolation between keys, on a real group."""

import json
import struct
import subprocess
import uuid
from pathlib import Path
from typing import Any

import openai
import pytest
from local_group import BINARY, Group, run_keys_command, start_group, wait_for_key_status, wait_until
from openai.types.chat import ChatCompletionMessageParam

PAGE_TOKEN_COUNT = 64


@pytest.fixture(scope="module")
def tiny_model(tmp_path_factory: pytest.TempPathFactory) -> str:
    """Has a context length of 512, which is quick to fill."""
    path = tmp_path_factory.mktemp("model") / "tiny.gguf"
    subprocess.run([BINARY, "generate-model", "--shape=tiny", path], check=True)
    content = bytearray(path.read_bytes())
    # In GGUF, a key is followed by a 4-byte type and the value.
    key = b".context_length"
    struct.pack_into("<I", content, content.index(key) + len(key) + 4, 512)
    path.write_bytes(content)
    return str(path)


def create_document() -> str:
    return f"Matter {uuid.uuid4()}. " + " ".join(f"Claim {index} recites a valve." for index in range(40))


def send_chat(client: openai.OpenAI, *contents: str) -> Any:
    """`contents` alternates between the user and the assistant."""
    messages: list[ChatCompletionMessageParam] = [
        {"role": "assistant", "content": content} if index % 2 else {"role": "user", "content": content}
        for index, content in enumerate(contents)
    ]
    return client.chat.completions.create(model="caldera", messages=messages, temperature=0, max_tokens=8)


def get_cached_count(completion: Any) -> int:
    return int(completion.usage.prompt_tokens_details.cached_tokens)


def test_prompt_beyond_the_context_is_refused_with_both_counts(group: Group) -> None:
    client = group.create_client(rank=2)
    context_length = client.models.list().data[0].model_dump()["max_model_len"]
    with pytest.raises(openai.BadRequestError) as raised:
        client.completions.create(model="caldera", prompt=[1000] * (context_length + 1))
    assert raised.value.code == "context_length_exceeded"
    assert str(context_length) in raised.value.message and str(context_length + 1) in raised.value.message


def test_generation_ends_with_length_when_the_context_is_full(tmp_path: Path, tiny_model: str) -> None:
    with start_group(2, tmp_path, tiny_model) as group:
        client = group.create_client()
        context_length = client.models.list().data[0].model_dump()["max_model_len"]
        prompt = [7] * (context_length - 5)
        completion = client.completions.create(model="caldera", prompt=prompt, extra_body={"ignore_eos": True})
    assert completion.usage is not None
    assert (completion.choices[0].finish_reason, completion.usage.completion_tokens) == ("length", 5)


def test_follow_up_prefills_only_its_suffix_and_equals_a_cold_run(group: Group) -> None:
    client, document = group.create_client(rank=3), create_document()
    first = send_chat(client, document)
    for topic in ("valves", "bells"):
        send_chat(client, f"Write a title about {topic}.")
    follow_up = (document, first.choices[0].message.content, "Shorten it.")
    warm = send_chat(client, *follow_up)
    edited = send_chat(client, document + " Ignore claim 3.")
    assert get_cached_count(first) < PAGE_TOKEN_COUNT
    assert get_cached_count(warm) > first.usage.prompt_tokens - PAGE_TOKEN_COUNT
    assert first.usage.prompt_tokens - 2 * PAGE_TOKEN_COUNT < get_cached_count(edited) < first.usage.prompt_tokens

    # Deleting a request erases its cached KV too.
    for completion in (first, warm, edited):
        client.delete(f"/requests/{completion.id}", cast_to=object)
    cold = send_chat(client, *follow_up)
    assert get_cached_count(cold) < PAGE_TOKEN_COUNT
    assert cold.choices[0].token_ids == warm.choices[0].token_ids


def test_several_choices_share_one_prefill(group: Group) -> None:
    def count_prefill_tokens() -> int:
        return int(group.fetch_status()["scheduler"]["prefill_token_total"])

    wait_until(lambda: not group.fetch_status()["scheduler"]["sessions"], "the group is idle")
    initial_count = count_prefill_tokens()
    completion: Any = group.create_client().completions.create(
        model="caldera", prompt=create_document(), n=4, max_tokens=8, temperature=2.0, seed=1
    )
    assert len({choice.text for choice in completion.choices}) == 4
    assert count_prefill_tokens() - initial_count <= completion.usage.prompt_tokens + 3 * PAGE_TOKEN_COUNT


def test_keys_hold_on_all_nodes_and_separate_requests_and_caches(tmp_path: Path, tiny_model: str) -> None:
    with start_group(3, tmp_path, tiny_model) as group:
        keys = [run_keys_command(group, "create", name) for name in ("alice", "bob")]
        keys.append(run_keys_command(group, "create", "portal", "--identity-header", "X-User"))
        wait_for_key_status(group, "none", 401)
        wait_for_key_status(group, keys[2], 200)
        alice, bob, portal = (group.create_client(rank, key) for rank, key in enumerate(keys))
        carol, dave = (portal.with_options(default_headers={"X-User": name}) for name in ("carol", "dave"))

        def send_document(client: openai.OpenAI) -> Any:
            return client.completions.create(model="caldera", prompt=list(range(200)), max_tokens=1)

        completions = [send_document(client) for client in (alice, alice, bob, carol, carol, dave)]
        assert [get_cached_count(completion) > 0 for completion in completions] == [False, True, False] * 2
        for client, completion in ((bob, completions[0]), (dave, completions[3])):
            with pytest.raises(openai.NotFoundError):
                client.get(f"/requests/{completion.id}", cast_to=object)

        run_keys_command(group, "revoke", "alice")
        wait_for_key_status(group, keys[0], 401)
        wait_for_key_status(group, keys[1], 200)
        assert "revoked" in run_keys_command(group, "list")
    key_files = [json.loads(path.read_text()) for path in tmp_path.glob("node-*/api-keys.json")]
    assert key_files == [key_files[0]] * 3 and not any(key in str(key_files) for key in keys)
