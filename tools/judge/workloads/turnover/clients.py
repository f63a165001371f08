"""The users, who write down what they send and get back."""

from __future__ import annotations

import random
import threading
import time
from typing import Any

import numpy as np

import stepwise as sw
from harness.cluster import Access
from judge.record import Recorder

SHARDS, MARKS = 3, 4096
OWNERS, NAMES_EACH, SAVERS = 8, 40, 12
SURVEY_SECONDS = 120


class Client:
    """The only writer of one variable in each of its workspaces. It leaves a session at the first error."""

    def __init__(self, cluster: Access, record: Recorder, user: str, variable: str, seed: int) -> None:
        self.cluster, self.record, self.user, self.variable = cluster, record, user, variable
        self.name = f"{user}-{variable}"
        self.rng = random.Random(f"{seed} {user} {variable}")
        self.next_marks: dict[str, int] = {}
        cluster.credentials_of(user)

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(self.rng.random() * 0.2):
            self.act()

    def act(self) -> None:
        raise NotImplementedError

    def survey(self) -> None:
        """Looks at every workspace that it has ever used."""
        deadline = time.monotonic() + SURVEY_SECONDS
        for workspace in list(self.next_marks):
            while not self.visit(workspace, ["step"]) and time.monotonic() < deadline:
                time.sleep(0.5)

    def visit(self, workspace: str, ops: list[str]) -> bool:
        """Makes some calls in a new session, and returns whether all succeeded."""
        visit = Visit(self, workspace)
        try:
            for op in ["open", "compile", *ops]:
                asked = {"mark": self._take_mark(workspace)} if op == "step" else {}
                visit.call(op, **asked)
        except sw.Error:
            return False
        finally:
            visit.close()
        return True

    def _take_mark(self, workspace: str) -> int | None:
        """Once they have run out, steps only look."""
        mark = self.next_marks[workspace] = self.next_marks.get(workspace, -1) + 1
        return mark if mark < MARKS else None


class Visit:
    """One session."""

    def __init__(self, client: Client, workspace: str) -> None:
        self._client, self._workspace = client, workspace
        self._session: sw.RemoteSession | None = None

    def call(self, op: str, **asked: Any) -> None:
        subject = f"{self._workspace}/{self._client.variable}"
        with self._client.record.call(op, client=self._client.name, subject=subject, **asked) as entry:
            entry |= getattr(self, f"_{op}")(**asked) or {}

    def close(self) -> None:
        if self._session:
            self._session.close(wait=False)

    def _open(self) -> None:
        self._session = self._client.cluster.session(self._workspace, user=self._client.user)

    def _compile(self) -> None:
        graph = sw.Graph()
        marks = graph.variable(self._client.variable, (SHARDS, MARKS), "int32", init=0, shards=SHARDS)
        update = marks.add(graph.input("mark", (SHARDS, MARKS), "int32"))
        self._compiled = self._session.compile(fetch={"marks": marks + 0}, updates=[update])

    def _step(self, mark: int | None) -> dict:
        feed = np.tile(np.arange(MARKS) == mark, (SHARDS, 1)).astype("int32")
        result = self._compiled.run({"mark": feed})
        marks = result["marks"]
        return {
            "step": result.step,
            "seen": hex(int.from_bytes(np.packbits(marks[0] != 0, bitorder="little").tobytes(), "little")),
            "shards_agree": bool((marks == marks[0]).all()),
            "most": int(marks.max()),
        }

    def _save(self) -> dict:
        return {"step": self._session.save(progress=False).step}

    def _drop(self) -> None:
        self._session.drop_workspace()


class Owner(Client):
    """Uses a few of its names all the time, and leaves the others saved or dropped for long."""

    def act(self) -> None:
        name = self.rng.randrange(self.rng.choice([2, NAMES_EACH, NAMES_EACH]))
        endings = [["save"], ["save", "step"], ["save", "drop"], ["save", "drop"], ["drop"]]
        self.visit(f"{self.user}-{name}", ["step", *self.rng.choice(endings)])


class Saver(Client):
    """One of a crowd whose saves queue up in one workspace."""

    def act(self) -> None:
        self.visit("crowd", ["step", "save"] * 4)


def cast(cluster: Access, record: Recorder, seed: int) -> list[Client]:
    owners = [Owner(cluster, record, f"owner{index}", "marks", seed) for index in range(OWNERS)]
    return [*owners, *(Saver(cluster, record, "saver", f"marks{index}", seed) for index in range(SAVERS))]
