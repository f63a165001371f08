"""A client that takes turns in a workspace of its own."""

import contextlib
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import stepwise as sw
from harness.cluster import Access
from judge.record import Recorder

USER = "ada"


class Client:
    """Takes turns until it is stopped. It accepts every loss, and opens a new session if it is refused."""

    def __init__(
        self, cluster: Access, record: Recorder, folder: Path, seed: int, workspace: str, copies: int
    ) -> None:
        self.cluster, self.record, self.workspace, self.copies = cluster, record, workspace, copies
        self.name = f"{type(self).__name__.lower()}-{workspace}"
        self.folder, self.rng = folder / self.name, random.Random(f"{seed}/{self.name}")
        self.folder.mkdir(parents=True)
        self.session: sw.Session | None = None
        self.worked_since = 0.0
        """When the latest of its calls that needed every shard, and succeeded, began."""

    def call(self, op: str, **sent: Any) -> contextlib.AbstractContextManager[dict]:
        return self.record.call(op, **self.who(), **sent)

    def who(self) -> dict:
        return {"client": self.name, "workspace": self.workspace, "copies": self.copies}

    def connect(self, workspace: str, run: str | None = None, **options: Any) -> sw.Session:
        credentials = self.cluster.credentials_of(USER)
        return sw.connect(self.cluster.address, workspace, run, credentials=credentials, **options)

    def run_name(self) -> str:
        return self.name

    def prepare(self) -> None:
        """Compiles its steps on a new session."""

    def turn(self, stop: threading.Event) -> None:
        raise NotImplementedError

    def hang_up(self) -> None:
        session, self.session = self.session, None
        if session:
            session.close(wait=False)

    def attempt(self, action: Callable[[], object]) -> bool:
        """Whether the action met no error."""
        try:
            try:
                self._open()
                action()
                return True
            except sw.StepsLost as lost:
                if self.session:
                    with self.call("acknowledge"):
                        self.session.acknowledge(lost)
        except (sw.InvalidRequest, sw.GraphError):
            self.hang_up()
        except sw.Error:
            pass
        time.sleep(0.1)
        return False

    def insist(self, action: Callable[[], object], seconds: float = 120) -> bool:
        deadline = time.monotonic() + seconds
        while not self.attempt(action):
            if time.monotonic() > deadline:
                return False
        return True

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self.turn(stop)

    def _open(self) -> None:
        if self.session is None:
            try:
                with self.call("open"):
                    self.session = self.connect(self.workspace, self.run_name())
                    self.prepare()
            except sw.StepsLost as lost:
                with contextlib.closing(self.session):
                    self.session, session = None, self.session
                    session.acknowledge(lost)
                raise
            except sw.Error:
                self.hang_up()
                raise
