"""A job to watch, and the tools to watch it with."""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import stepwise as sw
from stepwise._local import executable

ROOT = Path(__file__).parents[2]


def tool(name: str) -> str:
    """Where a program is. Skips the test if there is none."""
    folders = os.pathsep.join([*os.get_exec_path(), str(ROOT / ".tools/bin")])
    return shutil.which(name, path=folders) or pytest.skip(f"{name} is not installed: see scripts/test-tools")


def compile_training(session: sw.Session, replicas: int = 4) -> sw.CompiledStep:
    g = sw.Graph()
    table = g.variable("table", (4000, 16), init=sw.init.uniform(-1, 1), shards=2)
    counter = g.variable("counter", (), "int64")

    def tower() -> sw.Tensor:
        return sw.square(table[sw.random.integers((64,), 0, 4000, seed=1, counter=counter)]).mean(axis=1)

    with g.place(kind="compute"):
        loss = sw.replicate(tower, replicas)().mean()
    return session.compile({"loss": loss}, [sw.optim.SGD(0.1).minimize(loss), counter.add(1)])


@contextlib.contextmanager
def training(cluster: sw.LocalCluster, workspace: str) -> Iterator[sw.Session]:
    """Trains gently in the background, through any fault."""
    stopped = threading.Event()
    with cluster.session(workspace) as session:
        step = compile_training(session)

        def train() -> None:
            while not stopped.wait(0.02):
                try:
                    step.run()
                except sw.StepsLost:
                    session.acknowledge(session.losses()[-1])
                except (sw.Unavailable, sw.OutcomeUnknown):
                    continue

        thread = threading.Thread(target=train)
        thread.start()
        try:
            yield session
        finally:
            stopped.set()
            thread.join()


def command(cluster: sw.LocalCluster, *words: Any, credentials: Path | None = None) -> list[str]:
    credentials = credentials or cluster.credentials
    flags = [f"--connect={cluster.address}", *([f"--credentials={credentials}"] if credentials else [])]
    return [str(word) for word in (executable(), *words, *flags)]


@contextlib.contextmanager
def gateway(cluster: sw.LocalCluster, credentials: Path | None = None) -> Iterator[str]:
    """Runs `stepwise dashboard`, and gives its address."""
    words = command(cluster, "dashboard", "--json", credentials=credentials)
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())["url"]
        finally:
            process.kill()


def fetch(url: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(url, headers=headers, method=method), timeout=90)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()
