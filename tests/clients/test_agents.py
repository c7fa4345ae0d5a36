"""Codex CLI, Claude Code and OpenCode, configured as docs/api.md prints it, over TLS.

They need `npm install --prefix tests/clients/agents`, or CALDERA_AGENT_DIRECTORY with those packages.
"""

import json
import os
import re
import subprocess
from base64 import b64decode
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from installed_group import InstalledGroup, start_installed_group
from local_group import REPOSITORY
from ports import reserve_port
from scripted_model import write_scripted_model

PACKAGES = Path(os.environ.get("CALDERA_AGENT_DIRECTORY", Path(__file__).parent / "agents")) / "node_modules"
CONTEXT_LENGTH = 90_000
REPLY = "The claim is ready."
IMAGE_DATA = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAAAAAA6fptVAAAACklEQVR4nGNgAAAAAgABSK+kcQAAAABJRU5ErkJggg=="
# It takes about 9,500 tokens, so LONG_TURN_COUNT of them exceed the context.
LONG_PROMPT = "the pump drives a gear through a sealed axle and " * 380
LONG_TURN_COUNT = 10

pytestmark = pytest.mark.skipif(not PACKAGES.exists(), reason="the agents are not installed")


@dataclass
class Agent:
    home: Path
    group: InstalledGroup

    def read_manual_block(self, language: str, keyword: str) -> str:
        blocks = re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL)
        [block] = [str(block) for block in blocks if keyword in block]
        block = block.replace("https://NODE:8443", self.group.get_url()).replace("131072", str(CONTEXT_LENGTH))
        return block.replace("/path/to/api-ca.crt", str(self.group.authority_path))

    def write_file(self, name: str, text: str) -> None:
        (self.home / name).parent.mkdir(parents=True, exist_ok=True)
        (self.home / name).write_text(text)

    def run_command(self, arguments: list[str], variables: dict[str, str], input_text: str = "") -> str:
        """Returns the output. Any connection to another host goes to a closed port of this machine."""
        proxy_url = f"http://127.0.0.1:{reserve_port()}"
        environment = {"PATH": os.environ["PATH"], "HOME": str(self.home), "CALDERA_KEY": self.group.key}
        environment |= {"TMPDIR": str(self.home), "CLAUDE_CODE_TMPDIR": str(self.home)}
        environment |= {"HTTPS_PROXY": proxy_url, "HTTP_PROXY": proxy_url, "NO_PROXY": "localhost,127.0.0.1"}
        script = self.read_manual_block("sh", "ANTHROPIC_BASE_URL") + 'exec "$@" 2>&1'
        return subprocess.run(
            ["sh", "-c", script, "sh", str(PACKAGES / arguments[0]), *arguments[1:]],
            cwd=self.home,
            env=environment | variables,
            input=input_text,
            stdout=subprocess.PIPE,
            text=True,
            timeout=600,
        ).stdout


def run_codex_turn(agent: Agent, prompt: str, is_first: bool, has_image: bool) -> str:
    offline_settings = "check_for_update_on_startup = false\nanalytics.enabled = false\nfeedback.enabled = false\n"
    offline_settings += 'otel.metrics_exporter = "none"\nfeatures = { plugins = false, apps = false }\n'
    agent.write_file(".codex/config.toml", offline_settings + agent.read_manual_block("toml", "model_provider"))
    arguments = [".bin/codex", "exec", "--skip-git-repo-check", *([] if is_first else ["resume", "--last"]), prompt]
    return agent.run_command(arguments + ["--image=drawing.png"] * has_image, {})


def run_claude_code_turn(agent: Agent, prompt: str, is_first: bool, has_image: bool) -> str:
    image = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": IMAGE_DATA}}
    content = [{"type": "text", "text": prompt}, *[image] * has_image]
    arguments = ["@anthropic-ai/claude-code-linux-x64/claude", "--print", "--verbose", *["--continue"] * (not is_first)]
    arguments += ["--input-format=stream-json", "--output-format=stream-json"]
    variables = {"CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC": "1", "DISABLE_AUTOUPDATER": "1"}
    message = json.dumps({"type": "user", "message": {"role": "user", "content": content}})
    return agent.run_command(arguments, variables, message + "\n").splitlines()[-1]


def run_opencode_turn(agent: Agent, prompt: str, is_first: bool, has_image: bool) -> str:
    settings = json.loads(agent.read_manual_block("json", "openai-compatible"))
    # Otherwise OpenCode itself replaces the image with a note, and the server refuses nothing.
    settings["provider"]["caldera"]["models"]["caldera"]["modalities"] = {
        "input": ["text", "image"],
        "output": ["text"],
    }
    agent.write_file(".config/opencode/opencode.json", json.dumps(settings | {"share": "disabled"}))
    names = ("AUTOUPDATE", "MODELS_FETCH", "DEFAULT_PLUGINS", "LSP_DOWNLOAD")
    arguments = ["opencode-linux-x64/bin/opencode", "run", *["--continue"] * (not is_first), prompt]
    variables = {f"OPENCODE_DISABLE_{name}": "1" for name in names}
    return agent.run_command(arguments + ["--file=drawing.png"] * has_image, variables)


@pytest.fixture
def agent(tmp_path: Path) -> Iterator[Agent]:
    home = tmp_path / "home"
    home.mkdir()
    (home / "drawing.png").write_bytes(b64decode(IMAGE_DATA))
    model_path = write_scripted_model(tmp_path / "model.gguf", REPLY, CONTEXT_LENGTH)
    with start_installed_group(tmp_path, str(model_path)) as group:
        yield Agent(home, group)


@pytest.mark.parametrize("run_turn", [run_codex_turn, run_claude_code_turn, run_opencode_turn])
def test_agent_passes_a_refusal_and_the_context_limit(
    agent: Agent, run_turn: Callable[[Agent, str, bool, bool], str]
) -> None:
    assert REPLY in run_turn(agent, "Write a claim.", True, False)
    refusal = run_turn(agent, "What is this?", False, True)
    assert "plain-text file" in refusal and REPLY not in refusal
    for turn_index, prompt in enumerate(["Continue without it.", *[LONG_PROMPT] * LONG_TURN_COUNT]):
        output = run_turn(agent, f"{turn_index}. {prompt}", False, False)
        assert REPLY in output, f"turn {turn_index}: {output[-1000:]}"
    token_counts = [request["prompt_tokens"] for request in agent.group.fetch_json("/v1/requests")["data"]][::-1]
    print(token_counts)
    # The conversation has grown until the agent compacted it.
    assert max(token_counts) > CONTEXT_LENGTH / 2 and token_counts != sorted(token_counts)
