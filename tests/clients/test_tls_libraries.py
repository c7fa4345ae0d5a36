"""Clients with different TLS libraries accept a machine that was added after they got `api-ca.crt`."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator

import pytest
from installed_group import API_NAME, NODE_ADDRESSES, InstalledGroup, start_installed_group

PYTHON_PROGRAM = (
    "import ssl, sys, urllib.request; context = ssl.create_default_context(cafile=sys.argv[1]);"
    "context.verify_flags |= ssl.VERIFY_X509_STRICT; urllib.request.urlopen(sys.argv[2], context=context)"
)
FETCH_PROGRAM = "fetch('URL').then((response) => process.exit(response.ok ? 0 : 1))"
COMMANDS = {
    "OpenSSL": [sys.executable, "-c", PYTHON_PROGRAM, "AUTHORITY", "URL"],
    "GnuTLS": ["wget", "--no-verbose", "--output-document=-", "--ca-certificate=AUTHORITY", "URL"],
    "Node.js": ["node", "-e", FETCH_PROGRAM],
    "BoringSSL": [os.environ.get("BUN_BINARY", "bun"), "-e", FETCH_PROGRAM],
}


@pytest.fixture(scope="module")
def installed_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[InstalledGroup]:
    with start_installed_group(tmp_path_factory.mktemp("installed"), "generated:tiny") as group:
        yield group


@pytest.mark.parametrize("library", COMMANDS)
@pytest.mark.parametrize("host_name", [API_NAME, *NODE_ADDRESSES.values()])
def test_library_accepts_the_certificate(installed_group: InstalledGroup, library: str, host_name: str) -> None:
    if not shutil.which(COMMANDS[library][0]):
        pytest.skip(f"{COMMANDS[library][0]} is not installed")
    authority, url = str(installed_group.authority_path), f"{installed_group.get_url(host_name)}/health"
    command = [argument.replace("AUTHORITY", authority).replace("URL", url) for argument in COMMANDS[library]]
    environment = {"PATH": os.environ["PATH"], "NODE_EXTRA_CA_CERTS": authority, "DO_NOT_TRACK": "1"}
    subprocess.run(command, env=environment, check=True, timeout=120)
