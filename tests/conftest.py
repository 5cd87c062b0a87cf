"""A real fleet for each test that wants one. `scripts/test` builds the binary and sets GRIDWISE_BINARY."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
# Generous, since tests share two cores. Only a failing test waits this long.
PATIENCE_SECONDS = 60


def gridwise(*arguments):
    done = subprocess.run(
        [os.environ["GRIDWISE_BINARY"], *map(str, arguments)], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (outcome := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)
    return outcome


class Lab:
    """Three sites of one peer each."""

    def __init__(self, description):
        self.client = Path(description["client"])
        self.token = self.client.read_text().split('"')[1]
        self.apis = [peer["api"] for peer in description["peers"]]
        self.pids = [peer["pid"] for peer in description["peers"]]

    def run(self, *arguments):
        return json.loads(
            gridwise(*arguments, "--json", "--client", self.client, "--peer", ",".join(self.apis))
        )

    def request(self, path, body=None, peer=0):
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{self.apis[peer]}{path}", body, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read().decode()

    def jobs(self, peer=0):
        return json.loads(self.request("/v1/jobs", peer=peer))["jobs"]

    def signal(self, number: signal.Signals, *peers):
        for peer in peers:
            os.kill(self.pids[peer], number)


@pytest.fixture(autouse=True)
def saved_runs(tmp_path, monkeypatch):
    monkeypatch.setenv("GRIDWISE_SAVE_DIR", str(tmp_path / "saved"))
    return tmp_path / "saved"


@pytest.fixture
def lab(tmp_path):
    command = [
        os.environ["GRIDWISE_BINARY"],
        "lab",
        "up",
        "--peers-per-site=1",
        "--json",
        "--dir",
        tmp_path / "lab",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield Lab(json.loads(process.stdout.readline()))
        finally:
            process.terminate()
