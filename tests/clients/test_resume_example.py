"""The example client delivers a whole reply, also through a proxy and across long keep-alive intervals."""

import json
import runpy
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from local_group import REPOSITORY

EXAMPLE_PATH = str(REPOSITORY / "examples/resume.py")
MAX_KEEP_ALIVE_S = 20


def encode_event(token_index: int, **delta: str) -> str:
    return f"data: {json.dumps({'choices': [{'token_index': token_index, 'delta': delta}]})}\n\n"


def test_example_keeps_reasoning_and_resumes_after_an_error_page() -> None:
    responses = [
        (200, encode_event(0, content="", reasoning_content="A plan.")),
        (502, "<html>Bad Gateway</html>"),
        (200, encode_event(1, content="A bell.") + "data: [DONE]\n\n"),
    ]
    paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = responses[len(paths)]
            paths.append(self.path)
            self.send_response(status)
            self.send_header("x-request-id", "req-1")
            self.end_headers()
            self.wfile.write(body.encode())

        do_POST = do_GET

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [sys.executable, EXAMPLE_PATH, "Write.", f"http://127.0.0.1:{server.server_port}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        server.shutdown()
    assert (result.returncode, result.stdout) == (0, "A bell.\n"), result.stderr
    assert result.stderr.startswith("A plan.")
    assert paths[1:] == ["/v1/requests/req-1/stream?starting_after=0"] * 2


def test_example_waits_longer_than_any_keep_alive_interval() -> None:
    assert runpy.run_path(EXAMPLE_PATH)["READ_TIMEOUT_S"] > MAX_KEEP_ALIVE_S
