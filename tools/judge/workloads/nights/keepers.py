"""The clients that name, fork, export and evaluate checkpoints while they train."""

import contextlib
import itertools
import shutil
import threading
import time
from concurrent.futures import Future
from typing import Any

import numpy as np

import stepwise as sw
from judge.record import failure
from judge.workloads.client import Client

from . import marks

MOST_NAMES = 9
MOVING_NAME = "served"


class Keeper(Client):
    """The only writer of its workspace."""

    store: str
    """Where it reads the store, which for S3 is not by way of the gate."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.names: list[str] = []
        self.count = itertools.count()
        self.saved_since = 0.0

    def prepare(self) -> None:
        self.training = marks.compile_training(self.session, self.copies)

    def turn(self, stop: threading.Event) -> None:
        weights = {self.save: 5, self.save_with_name: 4, self.tidy: 2}
        if self.names:
            weights |= {self.move_name: 1, self.restore: 1, self.fork: 2, self.export: 2, self.ship: 2}
        self.attempt(self.rng.choices(list(weights), list(weights.values()))[0])
        time.sleep(self.rng.uniform(0, 0.2))

    def submit(self) -> list[tuple[float, Future]]:
        tokens = [self.rng.randrange(marks.PRIME) for _ in range(self.rng.randint(2, 24))]
        return [(time.monotonic(), self.training.submit(marks.feeds(token))) for token in tokens]

    def settle(self, steps: list[tuple[float, Future]]) -> list[dict]:
        """Records each step's outcome."""
        outcomes = []
        for start, future in steps:
            if error := future.exception():
                outcomes.append(failure(error))
            else:
                outcomes.append({"step": future.result().step, "left": list(map(int, future.result()))})
                self.worked_since = start
            self.record.note("step", **self.who(), start=start, **outcomes[-1])
        return outcomes

    def save(self) -> None:
        steps = self.submit()
        self.settle(steps)
        steps[-1][1].result()
        with self.call("save") as entry:
            self.session.save(full=self.rng.random() < 0.1, progress=False)
        self.saved_since = entry["start"]

    def save_with_name(self) -> None:
        """Steps are in flight both ahead of it and behind it."""
        name, ahead = f"day-{next(self.count)}", self.submit()
        with self.call("named_save", name=name) as entry:
            saved, behind = self.session.start_save(keep=name, full=self.rng.random() < 0.1), self.submit()
            entry["asked"] = self.settle(ahead)[-1].get("left")
            self.settle(behind)
            saved.result()
        self.names.append(name)

    def pick(self) -> str:
        """The oldest name is never released, so it goes through every fault."""
        return self.rng.choice([self.names[0], self.names[-1], self.rng.choice(self.names)])

    def move_name(self) -> None:
        source = self.rng.choice([it for it in self.names if it != MOVING_NAME] or self.names)
        with self.call("keep", name=MOVING_NAME, source=source):
            self.session.keep(source, MOVING_NAME, replace=True)
        self.names += [MOVING_NAME] * (MOVING_NAME not in self.names)

    def list_names(self) -> list[str]:
        with self.call("names") as entry:
            entry["names"] = [name for it in self.session.checkpoints() for name in it.names]
        return entry["names"]

    def tidy(self) -> None:
        """Releases the names that are too many, and those whose saves were left in doubt."""
        listed = self.list_names()
        self.names = [name for name in self.names if name in listed]
        while len(self.names) > MOST_NAMES:
            self.names.pop(self.rng.randrange(1, len(self.names)))
        for name in sorted(set(listed) - set(self.names)):
            with self.call("release", name=name):
                self.session.release(name)

    def look(self, session: sw.Session) -> list[int]:
        return marks.of_values(session.compile(marks.declare(self.copies)).run())

    def restore(self) -> None:
        with self.call("restore", name=(name := self.pick())):
            self.session.restore(name, progress=False)
        with self.call("restored", name=name) as entry:
            entry["mark"] = self.look(self.session)

    def fork(self) -> None:
        """A fork that fails is tried again, and one that exists is opened again."""
        name, workspace, fork = self.pick(), f"{self.workspace}-fork-{next(self.count)}", None
        try:
            for _ in range(self.rng.choice([1, 2, 3])):
                with contextlib.suppress(sw.Error), self.call("fork", name=name, fork=workspace) as entry:
                    if fork:
                        fork.close()
                    fork = None
                    fork = self.connect(workspace, fork=(self.workspace, name))
                    entry["variables"] = sorted(it.name for it in fork.variables())
            if fork:
                self.try_fork(fork, name)
        finally:
            with contextlib.suppress(sw.Error), fork or self.connect(workspace) as session:
                session.drop_workspace()

    def try_fork(self, fork: sw.Session, name: str) -> None:
        with contextlib.suppress(sw.Error), self.call("forked", name=name, fork=fork.workspace) as entry:
            entry["mark"] = self.look(fork)
            feeds = marks.feeds(self.rng.randrange(marks.PRIME))
            marks.compile_training(fork, self.copies).run(feeds)
            entry |= {"token": feeds["token"], "digest": feeds["digest"], "then": self.look(fork)}

    def write_export(self, folder: str, name: str, **options: Any) -> sw.serving.Export:
        shutil.rmtree(self.folder / folder, ignore_errors=True)
        return sw.serving.export(
            self.store, self.workspace, self.folder / folder, name, file_bytes=50_000, **options
        )

    def export(self, name: str | None = None) -> None:
        """It gives up a name that cannot be loaded, as one that a backup lacks."""
        name = name or self.pick()
        try:
            with self.call("export", name=name) as entry:
                self.write_export("full", name)
                entry["mark"] = marks.of_values(sw.serving.load(self.folder / "full"))
        except sw.CheckpointError:
            self.names = self.names[:1] + [it for it in self.names[1:] if it != name]

    def ship(self) -> None:
        """Between any two names, so also backwards and across restores."""
        since, name, dtype = self.pick(), self.pick(), self.rng.choice(["float32", "bfloat16"])
        base, full, delta = (self.folder / it for it in ("base", "full", "delta"))
        with self.call("delta", name=name, since=since, dtype=dtype) as entry:
            self.write_export("base", since, dtype=dtype)
            self.write_export("full", name, dtype=dtype)
            entry["rows"] = self.write_export("delta", name, since=since, dtype=dtype).rows
            old, new = sw.serving.load(base), sw.serving.load(full)
            differs = [np.atleast_2d(old[it] != new[it]).any(axis=1) for it in new]
            entry["rows_that_differ"] = int(np.concatenate(differs).sum())
            for _ in range(2):
                sw.serving.apply(base, delta)
            patched, whole = ({it.name: it.read_bytes() for it in each.iterdir()} for each in (base, full))
            entry["files_that_differ"] = sorted({it for it, _ in patched.items() ^ whole.items()})

    def survey(self) -> None:
        """Loads every name that the workspace lists."""
        for name in self.list_names():
            self.export(name)


class Evaluator(Client):
    """Evaluates a keeper's workspace, whatever the keeper is doing."""

    keeper: Keeper

    def prepare(self) -> None:
        self.scoring = marks.compile_scoring(self.session, self.copies)

    def turn(self, stop: threading.Event) -> None:
        self.attempt(self.evaluate)
        time.sleep(self.rng.uniform(0, 1))

    def evaluate(self) -> None:
        name = self.keeper.names[0] if self.keeper.names and self.rng.random() < 0.25 else None
        batches = [{"ids": ids} for ids in np.array_split(np.arange(marks.ROWS), self.rng.choice([2, 8, 40]))]
        metrics = [sw.metrics.Calibration(by=it, name=it) for it in ("chain", "total", "row")]
        with self.call("evaluate", name=name, rows=marks.ROWS) as entry:
            report = sw.evaluate(self.scoring, batches, metrics, checkpoint=name, progress=False)
            entry["mark"] = [*report["chain"], *report["total"], marks.of_groups(list(report["row"]))]
            entry |= {"examples": report.examples, "is_forked": report.checkpoint is not None}
