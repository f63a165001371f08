"""One incarnation of one client: a program that takes `ADDRESSES WORKSPACE_FOLDER NAME SEED`.

It does what a careful program would: it retries under the same keys and in the same order, and replays what
a rollback undid. Now and then it kills itself, and its next incarnation carries on from the records.
"""

from __future__ import annotations

import dataclasses
import os
import random
import signal
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, TypeVar

import stepwise as sw
from judge.record import Recorder, failure
from judge.workloads.job import digest

from . import records
from .backlog import Backlog
from .records import Event, describe_array, recorded
from .workload import READABLE, Steps, key_of

T = TypeVar("T")
MEAN_INCARNATION_SECONDS = 25
MEAN_SECONDS_BETWEEN = {"read": 0.5, "repeat": 1, "save": 4, "restore": 90, "pause": 0.02}
PAUSE_SECONDS = 0.02
RETRY_SECONDS = 0.1


class Client:
    """Keeps steps in flight, with reads, saves, restores and repeated keys among them."""

    def __init__(self, addresses: str, workspace: Path, name: str, seed: int) -> None:
        self._addresses, self._workspace, self._name = addresses, workspace, name
        earlier = records.incarnations(workspace, name)
        self._backlog = Backlog(call for incarnation in earlier for call in records.read_calls(incarnation))
        self._recorder = Recorder(records.next_incarnation(workspace, name))
        self._rng = random.Random(f"{seed}/{name}/{len(earlier)}")
        self._window = self._rng.choice((1, 4, 16))
        self._pending: deque[tuple[int, Future]] = deque()
        self._saving: Future | None = None
        self._next = {chore: self._draw_time(mean) for chore, mean in MEAN_SECONDS_BETWEEN.items()}
        self._crash_at = self._draw_time(MEAN_INCARNATION_SECONDS)
        self._session: sw.Session | None = None
        self._workload: Steps | None = None

    def run(self) -> None:
        """Returns once told to stop, with every request settled."""
        while True:
            try:
                self._prepare()
                self._work()
                self._session.close()
                return self._recorder.note("finished")
            except sw.Error as error:
                self._recover(error)

    def _prepare(self) -> None:
        if self._session is None:
            self._session = self._call(
                "open", lambda: sw.connect(self._addresses, self._workspace.name, self._name)
            )
        if self._backlog.is_new:
            # A run is not told of losses from before it began, so its records must say which those were.
            losses = self._call("losses", self._session.losses)
            if losses and losses[-1].generation > self._backlog.generation:
                raise sw.StepsLost("lost before the run's first step", losses)
        if self._workload is None:
            shape = records.read_shape(self._workspace)
            self._workload = Steps(_RecordingCompiler(self._session, self._call), shape)

    def _work(self) -> None:
        stop = self._workspace.parent / records.STOP
        while True:
            going_on = not stop.exists()
            while len(self._pending) < self._window and (index := self._backlog.take(going_on)) is not None:
                self._submit(index)
            if not self._pending:
                return
            if going_on:
                self._do_chores()
            if error := self._settle_oldest():
                raise error

    def _submit(self, index: int) -> None:
        key = key_of(self._name, index)
        step, feeds = self._workload.request(key)
        self._backlog.begin(index)
        future = self._start("step", lambda: step.submit(feeds, key), _describe_result, key=key)
        self._pending.append((index, future))

    def _settle_oldest(self) -> BaseException | None:
        """Gives its error, if that took the later steps with it."""
        index, future = self._pending.popleft()
        error = future.exception()
        step = getattr(error, "step", None) if error else future.result().step
        self._backlog.end(index, step, error and type(error).__name__)
        return None if isinstance(error, sw.StepFailed | sw.ResultExpired) else error

    def _recover(self, error: BaseException) -> None:
        while self._pending:
            self._settle_oldest()
        if self._saving:
            self._saving.exception()
        if isinstance(error, sw.StepsLost):
            self._acknowledge(error)
        else:
            time.sleep(RETRY_SECONDS)
        self._backlog.rewind()

    def _acknowledge(self, error: sw.StepsLost) -> None:
        losses = [dataclasses.asdict(loss) for loss in error.losses]
        self._backlog.undo(losses)
        while True:
            try:
                return self._call("acknowledge", lambda: self._session.acknowledge(error), losses=losses)
            except sw.Error:
                time.sleep(RETRY_SECONDS)

    def _do_chores(self) -> None:
        if time.monotonic() > self._crash_at:
            self._recorder.note("crash")
            os.kill(os.getpid(), signal.SIGKILL)
        for chore, mean in MEAN_SECONDS_BETWEEN.items():
            if time.monotonic() > self._next[chore]:
                try:
                    getattr(self, f"_{chore}")()
                finally:
                    self._next[chore] = self._draw_time(mean)

    def _pause(self) -> None:
        time.sleep(self._rng.uniform(0, PAUSE_SECONDS))

    def _read(self) -> None:
        name = self._rng.choice(READABLE)
        self._call("read", lambda: self._session.read(name), describe_array, variable=name)

    def _repeat(self) -> None:
        """Asks again for something that has committed, which must only give the first outcome."""
        if self._backlog.committed:
            key = key_of(self._name, self._rng.choice(list(self._backlog.committed)[-200:]))
            step, feeds = self._workload.request(key)
            self._call("repeat", lambda: step.run(feeds, key), _describe_result, key=key)

    def _save(self) -> None:
        if self._saving is None or self._saving.done():
            self._saving = self._start("save", self._session.start_save, _describe_checkpoint)

    def _restore(self) -> None:
        checkpoint = self._call("save", self._session.save, _describe_checkpoint)
        time.sleep(RETRY_SECONDS)
        while self._pending:
            if error := self._settle_oldest():
                raise error
        # Not `Session.restore`, which would acknowledge the loss before the records had it.
        loss = self._call("restore", lambda: self._session._restore(checkpoint.id), step=checkpoint.step)
        raise sw.StepsLost("restored", [loss])

    def _call(
        self, what: str, act: Callable[[], T], describe: Callable[[T], Event] = lambda _: {}, **fields: Any
    ) -> T:
        return recorded(self._recorder, what, act, describe, generation=self._backlog.generation, **fields)

    def _start(
        self, what: str, start: Callable[[], Future], describe: Callable[[Any], Event], **fields: Any
    ) -> Future:
        call = self._recorder.begin(what, generation=self._backlog.generation, **fields)

        def finish(future: Future) -> None:
            # The base class's method: a session lets later steps go ahead once a failure is looked at.
            if error := Future.exception(future):
                self._recorder.end(call, **failure(error))
            else:
                self._recorder.end(call, **describe(future.result()))

        future = start()
        future.add_done_callback(finish)
        return future

    def _draw_time(self, mean_seconds: float) -> float:
        return time.monotonic() + self._rng.expovariate(1 / mean_seconds)


@dataclasses.dataclass
class _RecordingCompiler:
    """Stands in for a session, so that each compilation is a call of its own in the records."""

    session: sw.Session
    call: Callable[..., Any]

    def compile(self, *arguments: Any, **options: Any) -> sw.CompiledStep:
        return self.call("compile", lambda: self.session.compile(*arguments, **options))


def _describe_result(result: sw.Result) -> Event:
    return {"step": result.step, "digest": digest(*result.values())}


def _describe_checkpoint(checkpoint: sw.Checkpoint) -> Event:
    return {"step": checkpoint.step}


def _end_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


if __name__ == "__main__":
    threading.Thread(target=_end_with_parent, daemon=True).start()
    Client(sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4])).run()
