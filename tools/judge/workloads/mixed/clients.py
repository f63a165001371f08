"""Clients that write down all they send and all they get back. They judge nothing."""

import collections
import contextlib
import dataclasses
import random
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

import stepwise as sw
from harness.cluster import USER, Access
from judge.record import Recorder
from judge.waiting import SETTLE_SECONDS
from judge.workloads.job import digest
from stepwise._local import executable

from . import workload
from .shapes import FLOODS, Shape
from .workload import Work, digests

WORKSPACE = "mixed"
TICKETS_EACH = 10_000_000


@dataclasses.dataclass
class Team:
    """What the clients share."""

    cluster: Access
    store: str
    folder: Path
    seed: int
    copies: int
    placer: str
    shape: Shape
    # A restore gives up the live shards, so none may run while the store is being damaged.
    intact_store: threading.Lock = dataclasses.field(default_factory=threading.Lock)
    # A scrub reads only kept checkpoints, so one that must find all damage waits for the save under way.
    saving: threading.Lock = dataclasses.field(default_factory=threading.Lock)
    restorable: list[sw.Checkpoint] = dataclasses.field(default_factory=list)


class Client:
    def __init__(self, team: Team, name: str, index: int) -> None:
        self.team, self.name = team, name
        self.record = Recorder(team.folder / f"{name}.jsonl")
        self.rng = random.Random(f"{team.seed}/{name}")
        self.ticket = (team.seed * 100 + index) * TICKETS_EACH
        self.graphs = workload.build(team.shape, team.copies)
        self.steps: dict[str, sw.CompiledStep] = {}
        self.session = self.lost = None
        self.generation = 0
        self.again: list[Work] = []

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set():
            if self.ready():
                self.act()
        if self.session:
            self.session.close()

    def begin(self, op: str, **sent: Any) -> int:
        return self.record.begin(op, generation=self.generation, **sent)

    def finish(self, call: int, wait: Callable, show: Callable | None = None) -> Any:
        """The call's value, or None if it failed."""
        value = self.record.finish(call, wait, show)
        if isinstance(value, sw.StepsLost):
            self.lost = value
        if isinstance(value, Exception):
            time.sleep(0.02)
            return None
        return True if value is None else value

    def call(self, op: str, do: Callable, show: Callable | None = None, **sent: Any) -> Any:
        return self.finish(self.begin(op, **sent), do, show)

    def ready(self) -> bool:
        if not self.session:
            self.session = self.call("connect", lambda: self.team.cluster.session(WORKSPACE, self.name))
        if self.session and (lost := self.lost):
            self.lost, self.generation = None, max(self.generation, lost.generation)
            self.again = [work for key in lost.keys[:12] if (work := Work.from_key(key))]
            self.call("acknowledge", lambda: self.session.acknowledge(lost), redo=lost.keys)
        return bool(self.session)

    def insist(self, attempt: Callable[[], Any]) -> Any:
        deadline = time.monotonic() + SETTLE_SECONDS
        while time.monotonic() < deadline:
            if self.ready() and (value := attempt()):
                return value
        return self.call("give_up", lambda: None) and None

    def compiled(self, kind: str) -> sw.CompiledStep | None:
        if not self.steps.get(kind):
            placer = self.team.placer if kind == "train" else "cost"
            self.steps[kind] = self.call(
                "compile", lambda: self.session.compile(*self.graphs[kind], placer=placer)
            )
        return self.steps[kind]

    def light(self, kinds: list[str]) -> list[str]:
        """On tight tasks, a step that needs room for a whole shard is replaced by one that does not."""
        return [
            "sparse" if self.team.shape.is_tight and kind in ("decay", "survey") else kind for kind in kinds
        ]

    def new_work(self, kind: str, poison: str = "") -> Work:
        self.ticket += 1
        return Work(kind, self.ticket, poison)

    def stream(self, works: list[Work], in_flight: int, cancel_chance: float) -> None:
        """Keeps `in_flight` steps running, and stops submitting at the first failure that is not planned."""
        works, self.again = [*self.again, *works], []
        if not all(self.compiled(kind) for kind in sorted({work.kind for work in works})):
            return
        pending: collections.deque = collections.deque()
        for work in works:
            cancel = self.rng.random() < cancel_chance
            call = self.begin("step", key=work.key, cancel=cancel)
            future = self.steps[work.kind].submit(work.feeds(self.team.shape), key=work.key)
            pending.append((work, call, future))
            if cancel:
                time.sleep(self.rng.random() * 0.02)
                future.cancel()
            if len(pending) >= in_flight:
                self.collect(*pending.popleft())
            if self.again or self.lost:
                break
        for submitted in pending:
            self.collect(*submitted)

    def collect(self, work: Work, call: int, future: Any) -> None:
        result = self.finish(call, future.result, lambda it: {"step": it.step, "fetched": digests(it)})
        # The rest are abandoned: one that was said not to be applied must then never appear.
        if result is None and not work.poison and self.rng.random() < 0.7:
            self.again.append(work)

    def save(self, full: bool = False) -> sw.Checkpoint | None:
        """Saves, and reads the checkpoint back from the store alone."""
        show = lambda it: {"step": it.step, "checkpoint": it.id}  # noqa: E731
        saved = self.call("save", lambda: self.session.save(full=full), show, full=full)
        if saved:
            since = time.monotonic()
            self.call("export", lambda: self.export(saved), dict, step=saved.step, saved_at=since)
        return saved

    def export(self, checkpoint: sw.Checkpoint) -> dict:
        path = self.team.folder / f"{self.name}.safetensors"
        command = [executable(), "export", WORKSPACE, path]
        command += ["--store", self.team.store, "--checkpoint", checkpoint.id]
        done = subprocess.run(command, capture_output=True, text=True, timeout=20)
        if done.returncode:
            raise OSError(done.stderr)
        return {"variables": digests(safetensors.numpy.load_file(path))}

    def look(self) -> bool:
        return bool(self.call("read", lambda: workload.read_all(self.session)))

    def survey(self) -> bool:
        """Everything that stands. No other client is running."""
        session = self.session
        return bool(
            self.call("final", lambda: {"variables": digests(workload.read_all(session))}, dict)
            and self.call("history", lambda: {"history": list(map(list, session.history()))}, dict)
            and self.call("losses", lambda: {"all": list(map(dataclasses.asdict, session.losses()))}, dict)
        )


class Trainer(Client):
    def act(self) -> None:
        poisons = self.rng.choices(["", "id", "nan"], [300, 1, 1], k=self.rng.choice([30, 100]))
        self.stream([self.new_work("train", poison) for poison in poisons], 16, 0.003)
        if step := self.steps.get("train"):
            self.call("explain", lambda: {"owners": "Owners" in step.explain()}, dict)


class Meddler(Client):
    """Writes what the trainer trains, but not so often that the trainer gives up its owners."""

    def act(self) -> None:
        kinds = self.rng.choices(["sparse", "dense", "decay"], [4, 1, 1], k=self.rng.choice([1, 1, 6]))
        poison = lambda kind: "id" if kind == "sparse" and self.rng.random() < 0.05 else ""  # noqa: E731
        self.stream([self.new_work(kind, poison(kind)) for kind in self.light(kinds)], 4, 0.1)
        # A second stream with owners of its own, whose copies the trainer's steps make stale.
        if self.rng.random() < 0.15:
            self.stream([self.new_work("train") for _ in range(30)], 12, 0.01)
        time.sleep(self.rng.random() * 1.5)


class Bystander(Client):
    """Reads what the trainer trains, and writes only what it does not."""

    def act(self) -> None:
        kinds = self.rng.choices(["count", "peek", "shift", "survey"], [12, 6, 1, 1], k=12)
        self.stream([self.new_work(kind) for kind in self.light(kinds)], self.rng.choice([1, 6]), 0.003)
        time.sleep(self.rng.random() * 0.2)


class Hauler(Client):
    """Runs the heavy steps. Some are cancelled or fail, so that large writes are undone."""

    def act(self) -> None:
        kinds = self.rng.choices(self.team.shape.heavy_kinds, k=self.rng.choice([1, 3]))
        poison = lambda kind: self.rng.choices(["", "id", "nan"], [10, 1, 2])[0] if kind in FLOODS else ""  # noqa: E731
        self.stream([self.new_work(kind, poison(kind)) for kind in kinds], 2, 0.1)
        time.sleep(self.rng.random() * 2)


class Writer(Client):
    """Repeats each write until it is confirmed, so that every write in the history can be told apart."""

    def act(self) -> None:
        work, show = self.new_work("write"), lambda result: {"step": result.step}
        self.insist(
            lambda: self.call("write", lambda: work.write(self.session, self.team.shape), show, key=work.key)
        )
        time.sleep(self.rng.random() * 8)


class Keeper(Client):
    def act(self) -> None:
        time.sleep(self.rng.random() * 2)
        is_intact, restorable = not self.team.intact_store.locked(), self.team.restorable
        with self.team.saving:
            saved = self.save(full=self.rng.random() < 0.15)
        if saved and is_intact:
            restorable.append(saved)
        if self.rng.random() < 0.1:
            self.call("scrub", lambda: {"damaged": [part.path for part in self.session.scrub()]}, dict)
        if saved and self.rng.random() < 0.15 and self.team.intact_store.acquire(blocking=False):
            try:
                self.restore()
            finally:
                self.team.intact_store.release()

    def restore(self) -> None:
        if restorable := self.team.restorable:
            time.sleep(self.rng.random())
            target, show = self.rng.choice(restorable[-2:]), lambda it: {"losses": [dataclasses.asdict(it)]}
            restorable.clear()
            if loss := self.call("restore", lambda: self.session.restore(target), show, target=target.step):
                self.generation = loss.generation
            self.insist(self.look)


class Heir(Client):
    """Starts a workspace from a checkpoint and a second from the first, drops the first, and reads on."""

    def act(self) -> None:
        if kept := self.call("checkpoints", lambda: self.session.checkpoints()[-1:]):
            self.ticket += 1
            with contextlib.ExitStack() as sessions:
                self.inherit(kept[0], sessions)
        time.sleep(1)

    def inherit(self, checkpoint: sw.Checkpoint, sessions: contextlib.ExitStack) -> None:
        sent = {"step": checkpoint.step, "born": time.monotonic()}

        def call(op: str, session: sw.Session, do: Callable, show: Callable | None = None) -> Any:
            value = self.record.finish(self.begin(op, **sent), do, show)
            if isinstance(value, sw.StepsLost):
                self.record.finish(self.begin("heir_acknowledge", **sent), lambda: session.acknowledge(value))
            return not isinstance(value, Exception)

        def start(name: str, init: object, shards: int) -> sw.Session | None:
            session = self.call("connect", lambda: self.team.cluster.session(name))
            if not session:
                return None
            sessions.callback(call, "heir_drop", session, session.drop_workspace)
            table = sw.Graph().variable("table", self.team.shape.heir, init=init, shards=shards)
            made = call("warm_start", session, lambda: session.read(table), show)
            return session if made and call("heir_save", session, session.save) else None

        show = lambda table: {"heir": digest(table)}  # noqa: E731
        init = sw.init.from_checkpoint(WORKSPACE, checkpoint=checkpoint.id, rest=workload.HEIR_REST)
        if not (first := start(f"first-{self.ticket}", init, 3)):
            return
        if second := start(f"second-{self.ticket}", sw.init.from_checkpoint(f"first-{self.ticket}"), 2):
            call("heir_drop", first, first.drop_workspace)
            for _ in range(4):
                time.sleep(2)
                call("heir_read", second, lambda: second.read("table"), show)
            call("heir_restore", second, lambda: second.restore(second.checkpoints()[-1]))
            call("heir_read", second, lambda: second.read("table"), show)


class Neighbour(Client):
    """Another user, who asks for too much time and memory, is revoked, and comes back under a new name."""

    def act(self) -> None:
        self.ticket += 1
        cluster, user = self.team.cluster, f"mallory-{self.ticket}"
        connect = lambda: cluster.session(user, user=user)  # noqa: E731
        self.call("abuse", lambda: cluster.session(WORKSPACE, user=user, owner=USER).history(), intrudes=True)
        if self.rng.random() < 0.5:
            self.call("allow", lambda: cluster.allow(user=user, priority="high"))
        if not (session := self.call("abuse", connect)):
            return
        for _ in range(3):
            self.call("abuse", lambda: self.abuse(session), user=user)
            time.sleep(1)
        self.call("revoke", lambda: cluster.revoke(user), user=user)
        self.call("abuse", session.history, user=user)
        session.close(wait=False)
        for ticket in range(self.ticket // TICKETS_EACH * TICKETS_EACH + 1, self.ticket + 1):
            name = f"mallory-{ticket}"
            self.call("abuse", lambda name=name: cluster.session(name, user=name).close(), user=name)

    def abuse(self, session: sw.Session) -> None:
        g = sw.Graph()
        seed = g.variable("seed", (3000,), "int64", 1, shards=2)
        # The length is fed, so the planner cannot know how much memory the step takes.
        column = seed[g.input("ids", (None,), "int64")]
        square = column[:, None] + column[None, :]
        many = [square + shift for shift in range(12)]
        fetch = self.rng.choice([(square @ square).sum(), sw.concat(many).sum()])
        session.compile(fetch).run({"ids": np.arange(3000)}, timeout=0.5)

    def ready(self) -> bool:
        return True
