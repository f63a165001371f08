"""Users who try to hurt everybody else, each in one way, for `bench crowd --hostile` and `chaos --hostile`.

Each is a process of its own with credentials of its own. It goes on until it is stopped, and then prints how
often it got each outcome.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

import stepwise as sw
from stepwise._session import control

MIB = 1 << 20
TASK_BYTES = 512 * MIB
"""A parameter task's memory in a cluster that is started for them, so that they can reach it cheaply."""
HOARD_BYTES = 3 * TASK_BYTES
"""The most that the hoarder takes, since tasks on one box may together claim more memory than it has."""


@dataclass
class Attacker:
    """One hostile user."""

    address: str
    credentials: Path
    outcomes: Counter[str] = field(default_factory=Counter)
    _rounds: Iterator[int] = field(default_factory=itertools.count)

    def connect(self, suffix: object = "") -> sw.RemoteSession:
        return sw.connect(self.address, f"{self.credentials.name}{suffix}", credentials=self.credentials)

    def next_task(self, session: sw.RemoteSession) -> str:
        """Each parameter task in turn, since those hold what others need."""
        tasks = [task for machine in session.status()["machines"] for task in machine["tasks"] if task["up"]]
        names = [task["name"] for task in tasks if task["kind"].lower() == "parameter"]
        return names[next(self._rounds) % len(names)] if names else "parameter-0"

    @contextlib.contextmanager
    def trying(self) -> Iterator[None]:
        try:
            yield
            self.outcomes["ok"] += 1
        except (sw.Error, OSError) as error:
            self.outcomes[getattr(error, "limit", None) or type(error).__name__] += 1

    def masters(self) -> list[tuple[str, int]]:
        return [(host, int(port)) for host, _, port in (it.rpartition(":") for it in self.address.split(","))]


def long_kernel(attacker: Attacker) -> None:
    """Starts a product that would take minutes, and cancels it."""
    with attacker.connect() as session:
        g = sw.Graph()
        with g.place(task=attacker.next_task(session)):
            a = (sw.arange(4000**2) + g.input("x", (), "int64")).reshape(4000, 4000)
            product = (a @ a @ a @ a).sum()
        session.compile(product).run({"x": 1}, timeout=3)


def many_tensors(attacker: Attacker) -> None:
    """Tries to hold 2.4 GB at once, in tensors whose size the planner cannot see."""
    with attacker.connect() as session:
        g = sw.Graph()
        with g.place(task=attacker.next_task(session)):
            chain = [sw.arange(g.input("n", (), "int64"))]
            for _ in range(11):
                chain.append(sw.cumsum(chain[-1]))
            index = chain[-1][-1] % 7
            total = sum(link[index] for link in chain)
        session.compile(total).run({"n": 25_000_000}, timeout=20)


def large_compiles(attacker: Attacker) -> None:
    """Asks for several huge plans at once, and walks away from them."""

    def compile_in(session: sw.Session, kind: int) -> None:
        g = sw.Graph()

        def tower(x: sw.Tensor) -> sw.Tensor:
            for _ in range(20):
                x = sw.tanh(x) + x
            return x

        with attacker.trying():
            if kind % 2:
                session.compile([g.variable(f"v{n}", (65536,), "bool", shards=65536)[0] for n in range(8)])
            else:
                session.compile(sw.replicate(tower, 20_000 + kind)(g.input("x", (None, 4))).sum())

    sessions = [attacker.connect(number) for number in range(6)]
    for number, session in enumerate(sessions):
        threading.Thread(target=compile_in, args=(session, number), daemon=True).start()
    time.sleep(2)
    for session in sessions:
        session.close(wait=False)


def long_keys(attacker: Attacker) -> None:
    """Commits steps under long random keys, which the masters would keep for good."""
    with attacker.connect() as session:
        step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))
        for _ in range(16):
            for future in [step.submit(key=os.urandom(512).hex()) for _ in range(256)]:
                future.result()


def huge_feeds(attacker: Attacker) -> None:
    """Feeds as much as a message may hold, and then far more."""
    with attacker.connect() as session:
        step = session.compile(sw.Graph().input("x", (None,), "bool")[0])
        for size in (60 * MIB, 960 * MIB):
            with attacker.trying():
                step.run({"x": np.zeros(size, bool)}, timeout=20)


def hoard(attacker: Attacker) -> None:
    """Fills parameter tasks with variables, down to the last megabyte that it is given."""
    with attacker.connect() as session:
        task, size = attacker.next_task(session), 256 * MIB
        held = sum(info.shape[0] for info in session.variables())
        while size >= MIB and held + size <= HOARD_BYTES:
            g = sw.Graph()
            with g.place(task=task):
                variable = g.variable(os.urandom(4).hex(), (size,), "bool")
            try:
                session.compile(variable[0])
                held += size
            except sw.PlacementError:
                attacker.outcomes["PlacementError"] += 1
                size //= 4
    time.sleep(1)


def idle_connections(attacker: Attacker) -> None:
    """Begins HTTP requests that it never finishes, with its credentials and without."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(attacker.credentials / "ca.pem")
    context.load_cert_chain(attacker.credentials / "cert.pem", attacker.credentials / "key.pem")
    for master in attacker.masters():
        with contextlib.ExitStack() as held:
            for number in range(900):
                connection = held.enter_context(socket.create_connection(master, timeout=5))
                if number % 3 == 0:
                    connection = held.enter_context(context.wrap_socket(connection))
                connection.sendall(b"GET /metrics HTTP/1.1\r\n")
            time.sleep(3)


def request_flood(attacker: Attacker) -> None:
    """Asks the leader for its costliest answer, hundreds at a time."""
    with attacker.connect() as session:
        for call in [control.start_status(session._connection) for _ in range(300)]:
            call.result()


def many_workspaces(attacker: Attacker) -> None:
    """Makes workspaces, and never drops one."""
    attacker.connect(os.urandom(4).hex()).close()


ATTACKS: dict[str, Callable[[Attacker], None]] = {
    attack.__name__: attack
    for attack in (
        long_kernel, many_tensors, large_compiles, long_keys, huge_feeds, hoard, idle_connections,
        request_flood, many_workspaces,
    )
}  # fmt: skip


class Attackers:
    """A process for each attack. `wrap` gives the command that runs one where it belongs."""

    def __init__(
        self,
        address: str,
        credentials_of: Callable[[str], Path],
        start_at: float = 0.0,
        seconds: float = 1e9,
        wrap: Callable[[list[str]], list[str]] = lambda command: command,
        only: list[str] | None = None,
    ) -> None:
        """`start_at` is by `time.monotonic()`."""
        self._processes, program = {}, f"import sys, {__name__} as it; it._main(*sys.argv[1:])"
        for name in only or ATTACKS:
            arguments = [name, address, credentials_of(f"hostile-{name}"), start_at, seconds, os.getpid()]
            command = wrap([sys.executable, "-c", program, *map(str, arguments)])
            self._processes[name] = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def stop(self) -> dict[str, dict[str, int]]:
        """Ends them all, and gives each one's outcomes. One that had crashed has none."""
        processes, self._processes = self._processes, {}
        for process in processes.values():
            process.terminate()
        return {name: json.loads(process.communicate()[0] or "{}") for name, process in processes.items()}


def _main(name: str, address: str, credentials: str, start_at: str, seconds: str, parent: str) -> None:
    attacker = Attacker(address, Path(credentials))

    def attack() -> None:
        while True:
            with attacker.trying():
                ATTACKS[name](attacker)
            time.sleep(0.02)

    def leave(*_: object) -> None:
        print(json.dumps(dict(attacker.outcomes)), flush=True)
        os._exit(0)

    signal.signal(signal.SIGTERM, leave)
    # On one box, their own work should not pass for harm that they do to the cluster.
    os.nice(10)
    time.sleep(max(0.0, float(start_at) - time.monotonic()))
    end, thread = time.monotonic() + float(seconds), threading.Thread(target=attack, daemon=True)
    thread.start()
    while time.monotonic() < end and Path("/proc", parent).exists():
        if not thread.is_alive():
            sys.exit(1)
        time.sleep(0.05)
    leave()
