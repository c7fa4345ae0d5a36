"""Prompt token IDs equal those of Transformers, from tokenizer.json and from GGUF."""

import json
import random
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import gguf
import huggingface_hub
import pytest
import transformers
from convert_to_gguf import create_encoder, write_gguf
from implementations import CALDERA, run_program

REPOSITORIES = (
    "HuggingFaceTB/SmolLM2-360M-Instruct",
    "ibm-granite/granite-3.1-1b-a400m-instruct",
)
TEXTS = (
    "US 10,234,567 B2",
    "[0042]",
    "§ 112(f)",
    "1234567",
    "IT'S it's",
    "5 µm ± 0.1",
    "請求項1",
    "one\r\ntwo\r\n\r\n",
    "\ta\t\tb",
    "non\u00a0breaking\u00a0 1",
    "trailing   ",
    "claims  1 and\n\n  2",
    "re\u0301sume\u0301 résumé",
    "x² ≤ ½ \U0001d6fc \ufdd0\ufdd1",
)
TOOLS = [
    {
        "type": "function",
        "function": {
            "name": "find_patent",
            "description": "Finds a patent's <claims> & § numbers",
            "parameters": {"type": "object", "properties": {"score": {"minimum": 1e-05}}, "required": []},
        },
    }
]
# The constructs that published reasoning and tool templates rely on.
FEATURE_TEMPLATE = """
{%- set state = namespace(last_query=messages|length - 1, searching=true) %}
{%- for message in messages[::-1] %}
    {%- if state.searching and message.role == "user" and not message.content.startswith('<result>') %}
        {%- set state.searching = false %}
        {%- set state.last_query = (messages|length - 1) - loop.index0 %}
    {%- endif %}
{%- endfor %}
{%- macro format_call(call) -%}
<tool_call>{{ call.name }}{% for key, value in call.arguments.items() %} {{ key }}={{
    value | tojson(ensure_ascii=False) if value is not string else value }}{% endfor %}</tool_call>
{%- endmacro %}
{% for value in [documents, absent, "text", 1, 2.0, 0.00001, 1e20, true, [], {}] %}
    {{ value }} {{ value | string }} {{ value is iterable }} {{ value is sequence }} {{ value is mapping }}
    {{ value is string }} {{ value is number }} {{ value is none }} {{ value is defined }} {{ not value }}
{% endfor %}
{% if tools is not none %}
    {{ tools | tojson(indent=2) }} {{ tools[0] | tojson }} {{ messages[0] | string }}
{% endif %}
{% for message in messages if message.role != 'system' %}
    {{- bos_token + message.role | upper + ' ' ~ (loop.index0 > state.last_query) }}
    {{ message.content.split('</think>')[-1].lstrip('\\n').rstrip() | trim }}
    {% for call in message.get('tool_calls', []) %}{{ format_call(call.function) }}{% endfor %}
    {% if not loop.last and loop.nextitem.role == 'tool' %}{% continue %}{% endif %}
    {{- eos_token }}
{% endfor %}
{% if add_generation_prompt and enable_thinking is not defined %}{{ strftime_now('%Y') }}<think>{% endif %}
"""


def encode_requests(model_path: Path, requests: list[dict[str, Any]], *options: str) -> list[list[int]]:
    lines = "\n".join(json.dumps(request) for request in requests)
    command = [CALDERA, "tokenize", "--model", str(model_path), *options]
    output = subprocess.run(command, input=lines.encode(), stdout=subprocess.PIPE, check=True).stdout
    return [json.loads(line)["token_ids"] for line in output.splitlines()]


def generate_texts() -> list[str]:
    rng = random.Random(1)
    fragments = [*TEXTS, " ", "  ", "\n", "'", "the", " claim", "7", ".", *sorted(set("".join(TEXTS)))]
    return [*TEXTS, "ACGT" * 5000, *("".join(rng.choices(fragments, k=12)) for _ in range(500))]


@pytest.fixture(scope="module", params=REPOSITORIES)
def directory(request: pytest.FixtureRequest) -> Path:
    """Let Caldera download the tokenizer and configuration files."""
    subprocess.run([CALDERA, "tokenize", "--model", f"hf:{request.param}"], stdin=subprocess.DEVNULL, check=True)
    config_path = huggingface_hub.try_to_load_from_cache(request.param, "config.json")
    assert isinstance(config_path, str)
    return Path(config_path).parent


@pytest.fixture(scope="module")
def tokenizer(directory: Path) -> Any:
    # AutoTokenizer rebuilds the pre-tokenizer from the class name. This class uses tokenizer.json as published.
    return transformers.PreTrainedTokenizerFast.from_pretrained(directory)


@pytest.fixture(scope="module", params=("tokenizer.json", "gguf"))
def model_path(request: pytest.FixtureRequest, directory: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    if request.param == "tokenizer.json":
        return directory
    heads = {"num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.AutoConfig.from_pretrained(directory, num_hidden_layers=1, hidden_size=128, **heads)
    path = tmp_path_factory.mktemp("tokenizer") / "model.gguf"
    model = transformers.AutoModelForCausalLM.from_config(config).float()
    write_gguf(model, path, create_encoder(gguf.GGMLQuantizationType.F16), directory)
    return path


def test_prompts(model_path: Path, tokenizer: Any) -> None:
    texts = [*generate_texts(), f"a{tokenizer.eos_token} b"]
    for text, token_ids in zip(texts, encode_requests(model_path, [{"prompt": text} for text in texts]), strict=True):
        assert token_ids == tokenizer.encode(text), repr(text)


def test_conversations(model_path: Path, tokenizer: Any) -> None:
    turns = [{"role": ("user", "assistant")[index % 2], "content": text} for index, text in enumerate(TEXTS)]
    requests: list[dict[str, Any]] = [{"messages": turns}, {"messages": [{"role": "system", "content": "A"}, *turns]}]
    if "tools" in tokenizer.chat_template:
        requests.append({"messages": turns[:1], "tools": TOOLS})
    for request, token_ids in zip(requests, encode_requests(model_path, requests), strict=True):
        options = {"tools": request.get("tools"), "add_generation_prompt": True, "return_dict": False}
        assert token_ids == tokenizer.apply_chat_template(request["messages"], **options)


def test_control_token_spelling_in_a_message_is_text(model_path: Path, tokenizer: Any) -> None:
    contents = ("a b", f"a{tokenizer.eos_token}b")
    plain, spelled = encode_requests(model_path, [{"messages": [{"role": "user", "content": c}]} for c in contents])
    assert spelled.count(tokenizer.eos_token_id) == plain.count(tokenizer.eos_token_id)
    assert contents[1] in tokenizer.decode(spelled)


def test_template_features(directory: Path, tokenizer: Any, tmp_path: Path) -> None:
    call = {"type": "function", "function": {"name": "find_patent", "arguments": {"text": "µ", "ids": [1, None]}}}
    messages = [
        {"role": "user", "content": " 5 µm \n"},
        {"role": "assistant", "content": "<think>plan</think>\n\nA ", "tool_calls": [call]},
        {"role": "tool", "content": "<result>"},
    ]
    template_path = tmp_path / "template.jinja"
    template_path.write_text(FEATURE_TEMPLATE)
    [token_ids] = encode_requests(
        directory, [{"messages": messages, "tools": TOOLS}], "--chat-template", str(template_path)
    )
    options = {"tools": TOOLS, "chat_template": FEATURE_TEMPLATE, "add_generation_prompt": True, "tokenize": False}
    expected_text = tokenizer.apply_chat_template(messages, **options)
    assert tokenizer.decode(token_ids, clean_up_tokenization_spaces=False) == expected_text
    assert token_ids == tokenizer.encode(expected_text)


def create_added_token(content: str, **flags: bool) -> dict[str, Any]:
    defaults = {"single_word": False, "lstrip": False, "rstrip": False, "normalized": False, "special": True}
    return {"content": content, **defaults, **flags}


def create_sentencepiece_files() -> dict[str, Any]:
    """Return the files of a small tokenizer in the form of Llama 2, by name."""
    pieces = ["<unk>", "<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256)), "▁", "a", "b", "▁a", "ab", "<sep>"]
    normalizers = [{"type": "Prepend", "prepend": "▁"}, {"type": "Replace", "pattern": {"String": " "}, "content": "▁"}]
    vocabulary = {piece: index for index, piece in enumerate(pieces)}
    model = {"vocab": vocabulary, "merges": ["▁ a", "a b"], "byte_fallback": True, "unk_token": "<unk>"}
    template = "{% for message in messages %}{{ message.content }}</s> </s>{% endfor %}"
    return {
        "tokenizer.json": {
            "version": "1.0",
            "added_tokens": [{"id": index, **create_added_token(pieces[index])} for index in range(3)],
            "normalizer": {"type": "Sequence", "normalizers": normalizers},
            "model": {"type": "BPE", **model},
        },
        "tokenizer_config.json": {"bos_token": "<s>", "eos_token": "</s>", "chat_template": template},
    }


def set_prefix(files: dict[str, Any], *token_ids: int) -> None:
    spellings = [files["tokenizer.json"]["added_tokens"][token_id]["content"] for token_id in token_ids]
    single = [{"SpecialToken": {"id": text, "type_id": 0}} for text in spellings]
    single.append({"Sequence": {"id": "A", "type_id": 0}})
    files["tokenizer.json"]["post_processor"] = {
        "type": "TemplateProcessing",
        "single": single,
        "pair": [*single, {"Sequence": {"id": "B", "type_id": 0}}],
        "special_tokens": {
            text: {"id": text, "ids": [token_id], "tokens": [text]}
            for text, token_id in zip(spellings, token_ids, strict=True)
        },
    }


def set_metaspace(files: dict[str, Any], scheme: str) -> None:
    pre_tokenizer = {"type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": False}
    files["tokenizer.json"].update(normalizer=None, pre_tokenizer=pre_tokenizer)


def set_token_variables(files: dict[str, Any]) -> None:
    files["tokenizer_config.json"].update(
        pad_token="<unk>",
        unk_token={"__type": "AddedToken", **create_added_token("<unk>")},
        extra_special_tokens={"separator_token": "<sep>"},
        chat_template="{{ pad_token }}{{ unk_token }}{{ messages[0].content }}{{ separator_token }}{{ mask_token }}",
    )


CONFIGURATIONS: dict[str, Callable[[dict[str, Any]], object]] = {
    "normalized": lambda files: files["tokenizer.json"]["added_tokens"][2].update(normalized=True),
    "single_word": lambda files: files["tokenizer.json"]["added_tokens"][2].update(single_word=True),
    "metaspace_first": lambda files: set_metaspace(files, "first"),
    "metaspace_always": lambda files: set_metaspace(files, "always"),
    "bos_prefix": lambda files: set_prefix(files, 1),
    "two_token_prefix": lambda files: set_prefix(files, 0, 1),
    "add_bos_token": lambda files: files["tokenizer_config.json"].update(add_bos_token=True),
    "added_tokens_decoder": lambda files: files["tokenizer_config.json"].update(
        added_tokens_decoder={
            "2": create_added_token("</s>", rstrip=True),
            "265": create_added_token("<extra>"),
            "266": create_added_token("ba", special=False),
        }
    ),
    "added_tokens_file": lambda files: files.update({"added_tokens.json": {"<extra>": 265}}),
    "additional_special_tokens": lambda files: files["tokenizer_config.json"].update(
        additional_special_tokens=["<sep>"]
    ),
    "token_variables": set_token_variables,
    "additional_chat_templates": lambda files: files.update(
        {
            "chat_template.jinja": "a{{ messages[0].content }}",
            "additional_chat_templates/tool_use.jinja": "<tool_call>{{ tools | tojson }}{{ messages[0].content }}",
        }
    ),
}


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_tokenizer_configuration(name: str, tmp_path: Path) -> None:
    files = create_sentencepiece_files()
    CONFIGURATIONS[name](files)
    for file_name, content in files.items():
        (tmp_path / file_name).parent.mkdir(exist_ok=True)
        (tmp_path / file_name).write_text(content if isinstance(content, str) else json.dumps(content))
    tokenizer = transformers.PreTrainedTokenizerFast.from_pretrained(tmp_path)
    texts = ("a b", " ab", "a</s>b", "a </s> b", "</s></s>a", "a<extra>b <extra> ba<sep>a")
    prompts = [{"prompt": text, "add_special_tokens": flag} for text in texts for flag in (True, False)]
    for prompt, token_ids in zip(prompts, encode_requests(tmp_path, prompts), strict=True):
        assert token_ids == tokenizer.encode(prompt["prompt"], add_special_tokens=prompt["add_special_tokens"]), prompt
    messages = [{"role": "user", "content": "a b"}]
    for tools in (None, TOOLS) if name == "additional_chat_templates" else (None,):
        expected_ids = tokenizer.apply_chat_template(messages, tools=tools, return_dict=False)
        assert encode_requests(tmp_path, [{"messages": messages, "tools": tools}]) == [expected_ids]


def test_sentencepiece_equals_llama_cpp(tmp_path: Path) -> None:
    model_path, text_path = tmp_path / "tiny.gguf", tmp_path / "prompt.txt"
    run_program(CALDERA, "generate-model", "--shape", "tiny", model_path)
    rng = random.Random(2)
    text = "".join([*TEXTS, *rng.choices("aaabbbcdez  ", k=5000)])
    text_path.write_bytes(text.encode())
    command = ["llama-tokenize", "--model", str(model_path), "--file", str(text_path), "--ids", "--no-escape"]
    output = subprocess.run(command, capture_output=True, check=True).stdout
    assert encode_requests(model_path, [{"prompt": text}]) == [json.loads(output)]
