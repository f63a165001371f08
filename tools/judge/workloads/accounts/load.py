"""Runs the clients, starts each again when it crashes, and audits their workspaces at the end."""

from __future__ import annotations

import dataclasses
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import stepwise as sw
from judge.record import Recorder
from judge.workload import committed_since

from . import records
from .records import describe_array, recorded
from .workload import Shape

FINISH_SECONDS = 150
"""Time to outwait a shard's grace, roll back and replay."""


class Load:
    """Client processes on several workspaces. `wrap` gives the command that runs one where it belongs."""

    name = "load"

    def __init__(
        self,
        addresses: str,
        credentials: Path | None,
        folder: Path,
        shapes: Sequence[Shape],
        clients_each: int,
        seed: int,
        wrap: Callable[[list[str]], list[str]] = lambda command: command,
    ) -> None:
        self._addresses, self._folder, self._seed, self._wrap = addresses, folder, seed, wrap
        self._credentials, self._deadline = credentials, 0.0
        # New names, so that a cluster can be used again, or from several machines at once.
        token = secrets.token_hex(3)
        self._workspaces = [folder / f"chaos-{token}-{index}" for index in range(len(shapes))]
        self._processes: dict[tuple[Path, str], subprocess.Popen] = {}
        for index, (workspace, shape) in enumerate(zip(self._workspaces, shapes, strict=True)):
            workspace.mkdir(parents=True)
            records.write_shape(workspace, shape)
            for number in range(clients_each):
                self.start_client(workspace, f"client-{seed}-{index}-{number}")

    def tend(self) -> None:
        """Starts the next incarnation of each client that has crashed on purpose."""
        for (workspace, name), process in list(self._processes.items()):
            if process.poll() == -signal.SIGKILL:
                self.start_client(workspace, name)
            elif process.returncode is not None:
                del self._processes[workspace, name]

    def keep_tending(self, stop: threading.Event) -> None:
        while not stop.wait(0.01):
            self.tend()

    def has_progressed(self, since: float) -> bool:
        """Whether every workspace has committed a step that was asked for after that time."""
        return all(
            any(
                committed_since(path, since)
                for at, name in list(self._processes)
                if at == w
                for path in records.incarnations(w, name)[-1:]
            )
            for w in self._workspaces
        )

    def finish(self) -> None:
        """Lets the clients settle their requests."""
        (self._folder / records.STOP).touch()
        self._deadline = time.monotonic() + FINISH_SECONDS
        while self._processes and time.monotonic() < self._deadline:
            self.tend()
            time.sleep(0.05)
        self.close()

    def audit(self) -> None:
        for workspace in self._workspaces:
            audit(self._addresses, self._credentials, workspace, self._deadline)

    def close(self) -> None:
        while self._processes:
            (workspace, name), process = self._processes.popitem()
            process.kill()
            process.wait()
            records.note_killed(workspace, name)

    def start_client(self, workspace: Path, name: str) -> None:
        arguments = [self._addresses, str(workspace), name, str(self._seed)]
        command = self._wrap([sys.executable, "-m", f"{__package__}.client", *arguments])
        environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
        environment |= {"STEPWISE_CREDENTIALS": str(self._credentials)} if self._credentials else {}
        # A client ends when this pipe closes, so none outlives this process.
        self._processes[workspace, name] = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE)


def audit(addresses: str, credentials: Path | None, workspace: Path, deadline: float) -> None:
    """Records the history, the losses and every variable. They are claims, which the replay must bear out."""
    while True:
        recorder = Recorder(records.next_incarnation(workspace, records.AUDITOR))
        try:
            with sw.connect(addresses, workspace.name, credentials=credentials) as session:
                return _audit(session, recorder)
        except sw.Error as error:
            print(f"the audit of {workspace.name} failed: {error!r}", file=sys.stderr)
            if time.monotonic() > deadline:
                return
            time.sleep(1)


def _audit(session: sw.Session, recorder: Recorder) -> None:
    # Were there another loss after this list, the session's later calls would fail.
    losses = session.losses()
    generation = max((loss.generation for loss in losses), default=0)
    session.acknowledge(sw.StepsLost("", losses))
    history = session.history()
    for name in (variable.name for variable in session.variables()):
        fields = {"variable": name, "generation": generation}
        recorded(recorder, "read", lambda name=name: session.read(name), describe_array, **fields)
    described = [dataclasses.asdict(loss) for loss in losses]
    recorder.note("audit", generation=generation, history=history, losses=described)
