"""What `sw.evaluate` and `sw.predict` share: steps that only read, and a fork to hold their weights still."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import itertools
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from typing import Any, TypeVar

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._graph.variable import Variable
from stepwise._session.base import Session
from stepwise._session.built import build_step
from stepwise._session.cancellable import ends_within
from stepwise._session.records import Checkpoint, Result
from stepwise._session.step import CompiledStep, Feeds, Variant, Work
from stepwise._stages.calls import step_numbers
from stepwise.data import Dataset
from stepwise.errors import (
    CheckpointError,
    Error,
    InvalidRequest,
    OutcomeUnknown,
    Overloaded,
    ResultExpired,
    StepsLost,
    Unavailable,
)

RETRY_SECONDS = 0.2
"""The pause before an evaluation's steps are submitted again."""
STEPS_SECONDS = 2.0
"""After an interrupt such as Ctrl-C, which is no `Exception`, an evaluation waits this long for its steps."""
DROP_SECONDS = 6.0
"""And then this long for the drop of its fork, which needs several requests to the store."""

T = TypeVar("T")
_Pending = deque[tuple[Work, Future[Result]]]


class WeightsMayHaveChanged(Exception):
    """A step that may have written has come between two of an evaluation's."""


class Reader(CompiledStep):
    """It fails where another step would make a dropped variable again, at its first value."""

    def _compile(self, fed: Iterable[Any]) -> Variant:
        built = build_step(self._fetch, self._updates, fed)
        built = dataclasses.replace(built, native=built.native.without_first_values())
        return Variant(self.session, built, self._placer)


class Scoring:
    """A step that is to run on many batches. A dataset's position is fed, and stays put."""

    def __init__(
        self,
        verb: str,
        step: CompiledStep,
        batches: Dataset | Iterable[Feeds],
        fetch: Mapping[Any, Tensor],
        in_flight: int,
        progress: bool | None,
        patience: float,
    ) -> None:
        self._step, self._batches = step, batches
        self._in_flight, self._progress, self._patience = in_flight, progress, patience
        self._fetch = fetch
        if isinstance(batches, Mapping):
            raise TypeError("batches must hold one dict of feeds for each step, not be one itself")
        if isinstance(batches, Dataset) and batches not in step._datasets():
            raise ValueError(f"the step does not read {batches!r}")
        self._indices = self._indices_of(batches) if isinstance(batches, Dataset) else []
        self._numbers = step_numbers(build_step(self._fetch, step._updates, step._fed))
        self._fed = (*step._fed, *self._indices, *self._numbers)
        self._source: Checkpoint | None = None
        native = build_step(self._fetch, step._updates, self._fed).native
        self._read = set(native.read_variables())
        if changed := sorted(set(native.updated_variables())):
            raise graph_error(
                verb,
                f"the step would change {changed}. Leave out its updates, call train(False) on a PyTorch "
                "model, and give the dataset that it reads as the batches",
            )

    def _indices_of(self, dataset: Dataset) -> list[Tensor]:
        """What is fed each batch's index. The step may use the position too, as a random counter."""
        step, index = self._step, dataset._index()
        read = build_step(self._fetch, step._updates, (*step._fed, index)).native.read_variables()
        return [index, dataset.position] if dataset.position.name in read else [index]

    def _check_columns(self, holder: Session) -> None:
        """Against the record that lies with the weights."""
        if isinstance(self._batches, Dataset):
            self._batches._check_suits_model(holder)

    def _identify(self) -> dict[str, int | None]:
        """What tells these variables from any successors. A drop takes no number either."""
        variables = self._patiently(self._step.session.variables)
        ids = {it.name: it._id for it in variables if it.name in self._read}
        if dropped := sorted(self._read - ids.keys()):
            raise InvalidRequest(f"the step reads {dropped}, which the workspace no longer has")
        return ids

    def run_in_fork(
        self, wanted: Checkpoint | str | None, run: Callable[[Session], T]
    ) -> tuple[Checkpoint, T]:
        """By default it is of a new save."""
        session, name = self._step.session, f"evaluation-{secrets.token_hex(6)}"
        try:
            with self._patiently(lambda: session._open_other(name)) as fork:
                try:
                    checkpoint = self._patiently(lambda: self._fill(fork, wanted), fork)
                    self._patiently(lambda: self._check_columns(fork), fork)
                    outcome = run(fork)
                except Exception:
                    self._drop(fork)
                    raise
                self._drop(fork)
                return checkpoint, outcome
        except BaseException as error:
            if not isinstance(error, Exception):
                _drop_in_haste(session, name)
            raise

    def _drop(self, fork: Session) -> None:
        # An attempt that was not confirmed may have dropped it.
        with contextlib.suppress(InvalidRequest):
            self._patiently(fork.drop_workspace, fork)

    def _fill(self, fork: Session, wanted: Checkpoint | str | None) -> Checkpoint:
        session = self._step.session
        if self._source is None:
            self._source = self._find(session.save() if wanted is None else wanted)
        session._fork_into(fork, self._source)
        if constants := self._constants():
            fork.compile([it[np.zeros(0, np.int64)] if it.ndim else it for it in constants])
        return self._source

    def _constants(self) -> list[Variable]:
        """The variables that it reads, and whose values are the program's own, whatever a checkpoint has."""
        if (graph := self._step._plain.built.graph) is None:
            return []
        return [graph.variables[it] for it in sorted(self._read & graph._warm_starts.unsteady)]

    def _find(self, wanted: Checkpoint | str) -> Checkpoint:
        """A variable that the checkpoint lacks would be evaluated at its first value."""
        session, name = self._step.session, wanted if isinstance(wanted, str) else wanted.id
        checkpoint, saved = session._contents(session.workspace, name, session._owner)
        if missing := sorted(self._read - {it.name for it in saved} - {it.name for it in self._constants()}):
            raise CheckpointError(f"the checkpoint {name!r} lacks {missing}, which the step reads")
        return checkpoint

    def _patiently(self, call: Callable[[], T], fork: Session | None = None) -> T:
        """Repeats a call that the cluster could not take. Nothing writes a fork, so it loses nothing."""
        deadline = time.monotonic() + self._patience
        while True:
            try:
                return call()
            except StepsLost as error:
                if fork is None or not all(map(fork._owns, error.losses)) or time.monotonic() >= deadline:
                    raise
                self._patiently(functools.partial(fork.acknowledge, error))
            except (Unavailable, Overloaded, OutcomeUnknown):
                if time.monotonic() >= deadline:
                    raise
                time.sleep(RETRY_SECONDS)

    def _results(self, step: CompiledStep, feeds: Iterator[Feeds], pending: _Pending) -> Iterator[Result]:
        """In order. A step that the cluster could not take is submitted again, with those behind it."""
        fork = None if step.session is self._step.session else step.session
        has_failed = False

        def submit(work: Work) -> tuple[Work, Future[Result]]:
            # It changes nothing, so a second try needs no key of the first's.
            return work, step._submit(work, step._key(None))

        def take_oldest() -> Result:
            nonlocal has_failed
            if has_failed:
                # Looking at every failure lets the session's later steps go ahead.
                for _, future in pending:
                    future.exception()
                pending.extend([submit(pending.popleft()[0]) for _ in range(len(pending))])
            has_failed = True
            try:
                result = pending[0][1].result()
            except ResultExpired as error:
                raise Unavailable(str(error)) from error
            has_failed = False
            pending.popleft()
            return result

        while True:
            for batch in itertools.islice(feeds, self._in_flight - len(pending)):
                pending.append(submit(self._patiently(functools.partial(step._prepare, batch), fork)))
            if not pending:
                return
            yield self._patiently(take_oldest, fork)


@contextlib.contextmanager
def under_way() -> Iterator[_Pending]:
    """Lets its steps end. Cancelling them could restart those of training."""
    pending, deadline = _Pending(), None
    try:
        yield pending
    except BaseException as error:
        deadline = None if isinstance(error, Exception) else time.monotonic() + STEPS_SECONDS
        raise
    finally:
        for _, future in pending:
            if ends_within(future, deadline and deadline - time.monotonic()):
                # A failure that is left unseen takes the session's next step along.
                future.exception()


def _drop_in_haste(session: Session, workspace: str) -> None:
    """It may have been made even if its opening was interrupted. A drop that is late goes on by itself."""

    def drop() -> None:
        with contextlib.suppress(Error), session._open_other(workspace) as fork:
            fork.drop_workspace()

    (thread := threading.Thread(target=drop, daemon=True)).start()
    thread.join(DROP_SECONDS)
