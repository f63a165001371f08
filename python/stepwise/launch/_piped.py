"""A slot made of a command like `srun`, which runs the keeper elsewhere and relays its input and output."""

from __future__ import annotations

import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from stepwise.launch import _keeper
from stepwise.launch._forks import keep_from_forks
from stepwise.launch._manager import Place, Slot

STOP_PATIENCE_SECONDS = 30


class PipedSlot(Slot):
    """Runs the keeper behind `prefix`. `address_of` gives the address of the host that it lands on."""

    def __init__(self, prefix: list[str], log: Path, address_of: Callable[[str], str]) -> None:
        command = [*prefix, sys.executable, "-I", "-S", _keeper.__file__]
        with log.open("a") as errors:
            # In a session of its own, Ctrl-C interrupts the program without taking its cluster away.
            self._process = subprocess.Popen(
                command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                start_new_session=True,
            )
        assert self._process.stdin and self._process.stdout
        self._input, self._output = keep_from_forks(self._process.stdin), self._process.stdout
        os.set_blocking(self._output.fileno(), False)
        self._address_of, self._heard = address_of, b""

    def place(self) -> Place | None:
        self._heard += self._output.read() or b""
        # A site's prologue may have printed something first.
        for line in self._heard.split(b"\n")[:-1]:
            if line.startswith(b'{"host":'):
                said = json.loads(line)
                return Place(said["host"], self._address_of(said["host"]), said["port"])
        return None

    def run(self, command: list[str], log: Path) -> None:
        with contextlib.suppress(BrokenPipeError):
            self._input.write(json.dumps({"command": command, "log": str(log)}).encode() + b"\n")

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def cancel(self) -> None:
        self._input.close()
        self._process.terminate()

    def wait(self) -> None:
        try:
            self._process.wait(STOP_PATIENCE_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
        self._output.close()
