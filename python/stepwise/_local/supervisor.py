"""`stepwise up --controlled`, which takes orders and answers them, a line of JSON each."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import tempfile
import threading
import weakref
from typing import Any

from stepwise._local.command import executable
from stepwise._session.connection import Folder
from stepwise.errors import LaunchError


class Supervisor:
    """The parent of a local cluster's nodes. They are all up once it is made, and they end with it."""

    def __init__(self, flags: list[str], data: Folder | None) -> None:
        temporary = tempfile.mkdtemp(prefix="stepwise-") if data is None else None
        command = [str(executable()), "up", "--controlled", "--json", f"--data={temporary or data}", *flags]
        command += ["--temporary"] if temporary else []
        # In a session of its own, Ctrl-C interrupts the program without taking its cluster away.
        pipes: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self._process = subprocess.Popen(command, text=True, start_new_session=True, **pipes)
        self.stop = weakref.finalize(self, _stop, self._process, temporary, os.getpid())
        assert self._process.stdin and self._process.stdout and self._process.stderr
        self._orders, self._answers, self._errors = (
            self._process.stdin,
            self._process.stdout,
            self._process.stderr,
        )
        self._lock, self._unanswered = threading.Lock(), 0
        try:
            self.description = self._hear()
        except BaseException:
            self.stop()
            raise

    def order(self, order: Any) -> Any:
        """Gives its answer, or raises `LaunchError`."""
        with self._lock:
            if self._process.poll() is not None:
                raise LaunchError("the cluster has stopped")
            print(json.dumps(order), file=self._orders, flush=True)
            # Ctrl-C may have left an earlier order's answer unread.
            self._unanswered += 1
            while self._unanswered:
                answer = self._hear()
                self._unanswered -= 1
        if "error" in answer:
            raise LaunchError(answer["error"])
        return answer["ok"]

    def _hear(self) -> dict[str, Any]:
        if line := self._answers.readline():
            return json.loads(line)
        raise LaunchError(self._errors.read().strip() or "the cluster has stopped")


def _stop(supervisor: subprocess.Popen, temporary: str | None, owner: int) -> None:
    if os.getpid() != owner:
        return  # A forked child is exiting, and the cluster is still its parent's.
    with supervisor:
        supervisor.terminate()
    if temporary is not None:  # It removes the folder itself, unless it was killed.
        shutil.rmtree(temporary, ignore_errors=True)
