"""Each clerk makes one kind of change in its workspace, and later looks for it. They judge nothing."""

import itertools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import stepwise as sw
from judge.record import Recorder
from judge.waiting import SETTLE_SECONDS
from judge.workloads.job import Job, digest

from .workload import compile_step, feeds

FIRST_QUOTA = 800_000


def counting(session: sw.Session, name: str = "count", rows: int = 1) -> sw.CompiledStep:
    return session.compile(updates=[sw.Graph().variable(name, (rows,), "int64", 0).add(1)])


class Clerk:
    def __init__(self, job: Job, name: str, operator: Path, guest: Path) -> None:
        self.job, self.workspace, self.operator, self.guest = job, name, operator, guest
        self.name, self.run = name, "clerk"
        self.record = Recorder(job.folder / f"{name}.jsonl")
        self.session: sw.Session | None = None
        self.lost: sw.StepsLost | None = None
        self.numbers = itertools.count(1)

    def change(self) -> None:
        """Ends with the call that the store must remember."""
        raise NotImplementedError

    def look(self) -> None:
        raise NotImplementedError

    def call(self, op: str, do: Callable[[], Any], show: Callable | None = None, **sent: Any) -> Any:
        value = self.record.finish(self.record.begin(op, **sent), do, show)
        if isinstance(value, Exception):
            raise value
        return value

    def probe(self, op: str, do: Callable[[], Any], refusal: type[sw.Error], **sent: Any) -> None:
        """A call that the right refusal settles as well as success does."""
        try:
            self.call(op, do, **sent)
        except refusal:
            return

    def connect(self, run: str | None = None, credentials: Path | None = None) -> sw.Session:
        job = self.job
        return sw.connect(
            job.addresses,
            self.workspace,
            run,
            owner=job.owner if credentials else None,
            credentials=credentials or job.credentials,
        )

    def attempt(self, act: Callable[[], None]) -> bool:
        try:
            if not self.session:
                self.session = self.call("connect", lambda: self.connect(self.run))
            if lost := self.lost:
                self.call("acknowledge", lambda: self.session.acknowledge(lost))
                self.lost = None
            act()
            return True
        except sw.StepsLost as error:
            self.lost = error
        except sw.Error:
            time.sleep(0.1)
        return False

    def insist(self, act: Callable[[], None]) -> None:
        deadline = time.monotonic() + SETTLE_SECONDS
        while not self.attempt(act):
            if time.monotonic() > deadline:
                self.record.begin("gave up")
                return

    def step(self, compiled: sw.CompiledStep, fed: Callable = lambda key: {}) -> None:
        key = str(next(self.numbers))
        self.call("step", lambda: compiled.run(fed(key), key=key), key=key)

    def restore(self, saved: sw.Checkpoint) -> None:
        show = lambda loss: {"generation": loss.generation}  # noqa: E731
        self.call("restore", lambda: self.session.restore(saved, progress=False), show)

    def history(self) -> list[str]:
        return [key for _, key in self.session.history()]


class Restorer(Clerk):
    """Trains, saves, trains, and goes back."""

    def change(self) -> None:
        compiled = self.call("compile", lambda: compile_step(self.session))
        self.step(compiled, feeds)
        saved = self.call("save", self.session.save)
        self.step(compiled, feeds)
        self.restore(saved)

    def look(self) -> None:
        self.call("compile", lambda: compile_step(self.session))
        losses = [loss.generation for loss in self.call("losses", self.session.losses)]
        before = self.call("history", self.history)
        table = digest(self.call("read", lambda: self.session.read("table")))
        # A step whose outcome is unknown may still commit, so the read is placed only if history held still.
        show = lambda after: {"is_still": after == before}  # noqa: E731
        self.call("audit", self.history, show, keys=before, table=table, generations=losses)


class Rationer(Clerk):
    """Lowers a quota again and again, so that any earlier one would let a variable through."""

    quota: int | None = None

    def change(self) -> None:
        quota, job = FIRST_QUOTA - 8 * next(self.numbers), self.job
        limits = {"workspace": self.workspace, "memory": quota, "credentials": self.operator}
        self.call("allow", lambda: sw.allow(job.addresses, **limits), quota=quota)
        self.quota = quota

    def look(self) -> None:
        if self.quota:
            rows = self.quota // 8 + 1
            self.probe("exceed", lambda: counting(self.session, rows=rows), sw.PlacementError, bytes=8 * rows)


class Opener(Clerk):
    """Opens a named run and leaves it idle. When it comes back, a restore has happened without it."""

    idle: str | None = None

    def change(self) -> None:
        run = f"idle-{next(self.numbers)}"
        self.call("open", lambda: self.connect(run).close(), run=run)
        self.idle = run

    def look(self) -> None:
        if run := self.idle:
            compiled = self.call("compile", lambda: counting(self.session))
            saved = self.call("save", self.session.save)
            self.step(compiled)
            self.restore(saved)
            self.probe("return", lambda: self.read_as(run), sw.StepsLost, run=run)
            self.idle = None

    def read_as(self, run: str) -> None:
        with self.connect(run) as session:
            session.read("count")


class Shelver(Clerk):
    """Makes and drops variables in a workspace that is wholly saved, so that no step speaks for them."""

    def change(self) -> None:
        self.call("save", self.session.save)
        names = self.call("variables", self.names)
        if len(names) > 1:
            self.call("drop", lambda: self.session.drop(names[0]), variable=names[0])
        else:
            name = f"v{next(self.numbers)}"
            self.call("make", lambda: counting(self.session, name), variable=name)

    def look(self) -> None:
        names = self.call("variables", self.names)
        # If the list lacked something, the next save must tell of a loss.
        self.call("shelf", self.session.save, names=names)

    def names(self) -> list[str]:
        return [variable.name for variable in self.session.variables()]


class Dropper(Clerk):
    """Drops its workspace, and makes another of the same name."""

    def change(self) -> None:
        self.step(self.call("compile", lambda: counting(self.session)))
        self.call("save", self.session.save)
        session, self.session = self.session, None
        try:
            self.call("drop workspace", session.drop_workspace)
        finally:
            session.close(wait=False)

    def look(self) -> None:
        try:
            self.call("namesake", self.history, lambda keys: {"keys": keys})
        except sw.Error:
            # A drop that was not confirmed may have taken the workspace from under this session.
            self.session.close(wait=False)
            self.session = self.lost = None
            raise


class Doorman(Clerk):
    """Lets a guest in, and shuts them out again."""

    def change(self) -> None:
        for users in ([self.guest.name], []):
            self.call("share", lambda users=users: self.session.share(users), users=users)

    def look(self) -> None:
        self.probe("knock", lambda: self.connect(credentials=self.guest).close(), sw.Denied)


class Saver(Clerk):
    """Shares a workspace with the other savers, so that saves queue up when the store is slow to fail."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.workspace, self.run = "savers", self.workspace

    def change(self) -> None:
        """Ends with a step, since a wholly saved workspace would wait for the store before any save."""
        self.call("save", self.session.save)
        self.step(self.call("compile", lambda: counting(self.session)))

    def look(self) -> None:
        pass


CLERKS = (Restorer, Rationer, Opener, Shelver, Dropper, Doorman)
