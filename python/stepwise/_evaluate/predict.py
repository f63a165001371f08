"""`sw.predict`: one pass over a dataset, whose fetches the workers write to Parquet.

Rule: a folder has the rows of one checkpoint's weights. The workspace itself stands in for that checkpoint
while its history shows that nothing has been written since, and a fork of it does otherwise.
"""

from __future__ import annotations

import contextlib
import dataclasses
import math
import os
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
from tqdm.auto import tqdm

from stepwise import _core
from stepwise._evaluate.destination import MARKER, SUCCESS, Destination, Job, seal_of
from stepwise._evaluate.filing import Filing, Order
from stepwise._evaluate.scoring import Reader, Scoring, WeightsMayHaveChanged, under_way
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._ops.base import spec
from stepwise._session import evaluations
from stepwise._session.base import Session
from stepwise._session.built import build_step
from stepwise._session.records import Checkpoint
from stepwise._session.step import CompiledStep, Feeds
from stepwise.data import Dataset
from stepwise.data.ledger import hash_of
from stepwise.errors import CheckpointError, InvalidRequest, Unavailable

FILE_ROWS, FILE_BYTES, FILE_BATCHES = 1 << 20, 32 << 20, 256
"""A prediction's file ends at whichever of these comes first. A fault costs the files that are open."""
POLL_SECONDS = 0.01
"""The pause before the writer is asked again, when there is nothing to score meanwhile."""
MOST_LOSSES = 10
"""A prediction gives up once one file has been lost so many times, and no other written meanwhile."""
_ORDER = "predict/order"


@dataclasses.dataclass(frozen=True)
class Prediction:
    """What `sw.predict` has written."""

    files: list[str]
    rows: int
    checkpoint: str
    """The id of the checkpoint that has the weights which were used."""


def predict(
    step: CompiledStep,
    data: Dataset,
    to: str | os.PathLike[str],
    *,
    checkpoint: Checkpoint | str | None = None,
    in_flight: int = 16,
    progress: bool | None = None,
    patience: float = 600.0,
) -> Prediction:
    """Has the workers write what `step` fetches as Parquet, each row once and all on the same weights.

    It saves first. If the workspace is written meanwhile, it goes on in a fork of that checkpoint. Until it
    has finished, the folder has a file that no reader of Parquet accepts. If the program crashes, run it
    again: it goes on with the same checkpoint, which is kept until then.

    Args:
        step: It fetches a dict of columns, each with a value or a row for every example, and updates
            nothing. The rows come in the order of the batches, so fetch an id too.
        data: The `sw.data` dataset that it reads, for one epoch from its start, wherever its position is.
        to: A new or empty folder, or an `s3://bucket/prefix`, under one of the cluster's write roots. This
            process must be able to write there too.
        checkpoint: The weights to use, in a fork, in place of the workspace's present ones.
        in_flight: How many steps are under way at once.
        progress: Whether to show a progress bar. By default it shows on a terminal.
        patience: Gives up after this many seconds in which failures have let no file be written.
    """
    is_named = isinstance(step, CompiledStep) and step._form == "mapping" and step._fetch
    if not is_named or not all(isinstance(it, str) and it for it in step._fetch):
        raise TypeError(f"predict takes a step from session.compile({{name: tensor}}), not {step!r}")
    if not isinstance(data, Dataset):
        raise TypeError(f"predict takes the sw.data dataset that the step reads, not {data!r}")
    if in_flight < 1:
        raise ValueError(f"in_flight must be at least 1, not {in_flight}")
    return _Predicting(step, data, Destination(to), in_flight, progress, patience).run(checkpoint)


class _Predicting(Scoring):
    def __init__(
        self,
        step: CompiledStep,
        data: Dataset,
        destination: Destination,
        in_flight: int,
        progress: bool | None,
        patience: float,
    ) -> None:
        super().__init__("predict", step, data, step._fetch, in_flight, progress, patience)
        self._data, self._destination = data, destination
        if data._order.drop_remainder and data.rows % data._order.batch_size:
            raise graph_error("predict", f"{data!r} has drop_remainder=True, so rows would be left out")
        for name, it in self._fetch.items():
            if not isinstance(it, Tensor) or it.ndim not in (1, 2):
                raise graph_error(
                    "predict", f"{name!r} needs a value or a row for each example, and is {it!r}"
                )
        built = build_step(self._fetch, step._updates, self._fed)
        feeds = _core.Feeds(built.native, built.order_feeds(self._feeds_of(0)))
        work = _core.Interpreter.fingerprint(built.native, feeds)
        self._work = f"{hash_of([step.session._folder(), work, list(self._fetch)]):x}"

    def run(self, wanted: Checkpoint | str | None) -> Prediction:
        destination, session = self._destination, self._step.session
        job = self._patiently(lambda: destination.job(MARKER))
        is_finished = job is None and (job := self._patiently(lambda: destination.job(SUCCESS))) is not None
        job = self._job = job or self._begin(wanted)
        names = (name for it in self._patiently(self._checkpoints) for name in it.names)
        token = self._token = next((it for it in names if seal_of(it) == job.seal), None)
        if job.work != self._work or (wanted is not None and self._find(wanted).id != job.checkpoint):
            raise InvalidRequest(
                f"{destination.folder} has another prediction. Choose a new folder, or delete it"
                + (f" and release the checkpoint {token!r}" if token else "")
            )
        if is_finished and wanted is None and self._last_loss_if_as_saved(session) is None:
            raise InvalidRequest(
                f"{destination.folder} has a prediction from earlier weights. Delete it, or choose another"
            )
        if not is_finished and self._unwritten():
            if token is None:
                raise InvalidRequest(
                    f"{destination.folder} has an unfinished prediction whose checkpoint has been released. "
                    "Delete it, or choose another"
                )
            self._patiently(lambda: destination.sweep(job))
            if not self._run_in_place():
                self.run_in_fork(job.checkpoint, self._write)
        if lacking := self._unwritten():
            raise InvalidRequest(
                f"{destination.folder} lacks the file {lacking[0]}, which was written. Every machine must "
                "have that very folder, and nothing else may change it"
            )
        parts = [it for _, it in sorted(self._patiently(lambda: destination.parts(job)).items())]
        rows = self._patiently(lambda: destination.rows(parts))
        self._patiently(lambda: destination.finish(job))
        if token is not None:
            self._release(token)
        return Prediction([f"{destination.folder}/{it}" for it in parts], rows, job.checkpoint)

    def _checkpoints(self) -> list[Checkpoint]:
        """A new session has no loss to hear of."""
        with self._step.session._open_onlooker() as session:
            return session.checkpoints()

    def _begin(self, wanted: Checkpoint | str | None) -> Job:
        """That of the folder's marker, which another program may have been the first to put there."""
        destination, session = self._destination, self._step.session
        token = f"predict-{secrets.token_hex(16)}"
        self._patiently(destination.check_is_empty)
        self._patiently(lambda: self._check_columns(session))
        rows = min(FILE_ROWS, FILE_BYTES // max(self._row_bytes(), 1))
        variables = self._identify() if wanted is None else None
        saved = self._patiently(
            lambda: session.keep(self._find(wanted or session.save()), token, replace=True)
        )
        size = min(max(rows // self._data._order.batch_size, 1), FILE_BATCHES)
        job: Job | None = Job(seal_of(token), self._work, size, saved.id, saved.step, variables)
        try:
            self._patiently(lambda: destination.begin(Job(*job or ())))
            job = self._patiently(lambda: destination.job(MARKER))
        except InvalidRequest:
            self._release(token)
            raise
        if job is None or job.seal != seal_of(token):
            self._release(token)
        if job is None:
            raise InvalidRequest(f"{destination.folder} is being changed by another program")
        return job

    def _row_bytes(self) -> int:
        """A width that the graph does not state is that of the first batch."""
        columns: Mapping[Any, Tensor | np.ndarray] = self._fetch
        if any(None in it.shape[1:] for it in columns.values()):
            session = self._step.session
            step = Reader(session, self._fetch, self._step._updates, self._fed, self._step._placer)
            columns = self._patiently(lambda: step.run(self._feeds_of(0))).value
        return sum(
            max(it.dtype.itemsize, 4) * math.prod(n or 1 for n in it.shape[1:]) for it in columns.values()
        )

    def _release(self, name: str) -> None:
        with self._patiently(self._step.session._open_onlooker) as it, contextlib.suppress(CheckpointError):
            self._patiently(lambda: it.release(name), self._other(it))

    def _other(self, session: Session) -> Session | None:
        """A session whose losses are this call's to accept."""
        return None if session is self._step.session else session

    def _run_in_place(self) -> bool:
        """False if a fork must go on. Sessions of its own accept any rollback, and the program's does not.

        The history is read on a second one, since a session's calls wait for its steps.
        """
        opener = self._step.session._open_onlooker
        with self._patiently(opener) as scorer, self._patiently(opener) as session:
            while (loss := self._last_loss_if_as_saved(session)) is not None:
                try:
                    self._write(scorer, lambda: self._last_loss_if_as_saved(session) == loss)
                    return True
                except WeightsMayHaveChanged:
                    continue
                except InvalidRequest:
                    # A variable may have been dropped.
                    if self._last_loss_if_as_saved(session) is not None:
                        raise
        return False

    def _last_loss_if_as_saved(self, session: Session) -> int | None:
        """None unless the step's variables are as the checkpoint has them, and have been since that loss."""

        def look() -> int | None:
            history, job = session._outline(), self._job
            if job.step and job.step not in history.steps:
                return None
            only_read = all(evaluations.only_reads(key) for _, key in history.after(job.step).ends)
            variables = {it.name: it._id for it in session.variables() if it.name in self._read}
            return history.last_loss if only_read and variables == job.variables else None

        return self._patiently(look, self._other(session))

    def _unwritten(self) -> list[int]:
        written, files = (
            self._patiently(lambda: self._destination.parts(self._job)),
            -(-self._data.steps_per_epoch // self._job.batches_a_file),
        )
        return [it for it in range(files) if it not in written]

    def _write(self, session: Session, were_as_saved: Callable[[], bool] = lambda: True) -> None:
        """Writes the files that the folder lacks, while the weights of the steps so far `were_as_saved`."""
        batches, files = self._data.steps_per_epoch, self._unwritten()
        filing, orders = Filing(files, batches, self._job.batches_a_file), deque[Order]()
        step = self._patiently(lambda: self._writer(session), self._other(session))
        left, disable = (
            sum(len(filing.batches_of(it)) for it in files),
            None if self._progress is None else not self._progress,
        )
        source, deadline = _Orders(self, filing, orders), math.inf
        with (
            under_way() as pending,
            tqdm(
                None, "Predicting", batches, leave=False, unit="step", initial=batches - left, disable=disable
            ) as bar,
        ):
            for result in self._results(step, source, pending):
                order, (hash, _, state) = orders.popleft(), result.value.tolist()
                scored, written = filing.note(order, hash, state)
                if scored is not None:
                    if not were_as_saved():
                        raise WeightsMayHaveChanged
                    filing.accept(scored)
                if written is not None:
                    bar.update(len(filing.batches_of(written)))
                    deadline = math.inf
                elif filing.losses[order.file] >= MOST_LOSSES:
                    raise Unavailable(
                        f"a file of {self._destination.folder} has been lost {MOST_LOSSES} times by the task "
                        "that was to write it. Unless machines keep failing, no compute task has the memory: "
                        f"it needs about {5 * FILE_BYTES >> 20} MiB beside the step's, within 'task_memory'"
                    )
                elif order.file >= 0:
                    deadline = min(deadline, time.monotonic() + self._patience)
                    if time.monotonic() >= deadline:
                        raise Unavailable(
                            f"no file has reached {self._destination.folder} for {self._patience:.0f} s"
                        )
                    time.sleep(POLL_SECONDS * (order.batch < 0))
        assert not filing, "there is a step to ask for each file that is left"

    def _writer(self, session: Session) -> CompiledStep:
        graph = self._data._graph
        target = {"folder": self._destination.folder, "token": self._token, "columns": list(self._fetch)}
        with graph.place():
            order = (
                graph.inputs[_ORDER]
                if _ORDER in graph.inputs
                else graph.input(_ORDER, (len(Order._fields),), "int64")
            )
            columns = [it.astype("float32") if it.dtype.itemsize == 2 else it for it in self._fetch.values()]
        with graph.place(kind="compute"):
            (answer,) = emit_all(spec("write_rows", target=target), [order, *columns])
        return Reader(session, answer, self._step._updates, self._fed, self._step._placer)

    def _feeds_of(self, batch: int) -> Feeds:
        return dict.fromkeys([*self._indices, *self._numbers], batch)


class _Orders(Iterator[Feeds]):
    """The feeds of each step. It may end for now, and have more once an answer has been noted."""

    def __init__(self, predicting: _Predicting, filing: Filing, unanswered: deque[Order]) -> None:
        self._predicting, self._filing, self._unanswered, self._batch = predicting, filing, unanswered, 0

    def __next__(self) -> Feeds:
        if (order := self._filing.order(is_idle=not self._unanswered)) is None:
            raise StopIteration
        self._unanswered.append(order)
        self._batch = self._batch if order.batch < 0 else order.batch
        return {**self._predicting._feeds_of(self._batch), _ORDER: np.array(order, np.int64)}
