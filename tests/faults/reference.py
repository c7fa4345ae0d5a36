"""Compares the greedy and seeded requests of a history with `caldera reference`."""

import json
import subprocess
from collections.abc import Sequence
from pathlib import Path

from checker import Violation
from history import History
from measurements import group_calls, merge_tokens


def check_reference(
    history: History, binary: Path, model: Path, records_path: Path, options: Sequence[str] = ()
) -> list[Violation]:
    with records_path.open("w") as file:
        for key, calls in group_calls(history).items():
            body, tokens = calls[0].body, merge_tokens(calls)
            if body and tokens and ("seed" in body or body["temperature"] == 0):
                is_complete = any(call.finish_reason for call in calls)
                record = {
                    "key": key,
                    "body": body,
                    "token_ids": [token.token_id for token in tokens],
                    "text": "".join(token.text for token in tokens),
                    "error": None if is_complete else "incomplete",
                }
                file.write(json.dumps(record) + "\n")
    command = [str(binary), "reference", f"--model={model}", f"--records={records_path}", *options]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        return [Violation("wrong_token", f"{records_path}: {result.stdout.strip()}")]
    print(result.stdout.strip())
    return []
