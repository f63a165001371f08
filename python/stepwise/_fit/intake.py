"""Takes a followed dataset's files in among a loop's batches.

A thread plans one record ahead, and the loop commits that once it has begun the segment before. So a backlog
is read in large segments, and a file that lands in a quiet folder at once. What has been planned stays, and
is committed again after a rollback, so the batches that are run again are the same.
"""

from __future__ import annotations

import bisect
import contextlib
import math
import threading
import time
import warnings
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future

from stepwise._fit.keys import TAKE, indices_in
from stepwise._fit.submitter import Submitter
from stepwise._session.records import Result
from stepwise._session.step import CompiledStep
from stepwise.data import _label_of
from stepwise.data.commits import Commits
from stepwise.data.followed import NO_BATCH, OVERTAKEN, Followed, Overtaken, first_page
from stepwise.data.known import changed_among
from stepwise.data.landings import LINGER_SECONDS, Landings
from stepwise.data.outset import explained
from stepwise.errors import KeyConflict, StepFailed, Unavailable

FOLDER_LOOK_SECONDS = 0.05
"""The pause between two looks at a followed folder, unless they take so long that it has to be more."""
BUCKET_LOOK_SECONDS = 0.25
"""The same for a bucket, where each request is paid for."""


class Intake:
    """That of one call of `sw.fit`, for all the followed datasets that its step reads."""

    def __init__(self, submitter: Submitter, patience: float) -> None:
        self._news = threading.Event()
        datasets = (it for it in submitter.step._datasets() if isinstance(it, Followed))
        self._streams = [_Stream(it, submitter, patience, self._news) for it in datasets]

    def __bool__(self) -> bool:
        return bool(self._streams)

    @contextlib.contextmanager
    def following(self) -> Iterator[None]:
        try:
            yield
        finally:
            for stream in self._streams:
                stream.close()

    def find_place(self) -> None:
        """Comes first in each attempt, when no step is under way. It may raise `Overtaken`."""
        for stream in self._streams:
            stream.find_place()

    def has_batch(self, index: int, done: int) -> bool:
        """Takes in what is due before this batch, and says whether the batch has files."""
        return all([it.has_batch(index, done) for it in self._streams])

    def planned(self) -> float:
        """No batch from this one on has files yet."""
        return min((it.planned() for it in self._streams), default=math.inf)

    def has_ended(self, index: int) -> bool:
        """Whether a dataset that lacks this batch has been idle for as long as it was to wait."""
        return any(it.has_ended(index) for it in self._streams)

    def wait(self) -> None:
        """Until there may be a batch, and no longer than a look takes."""
        self._news.wait(FOLDER_LOOK_SECONDS)
        self._news.clear()

    def settle(self, index: float = math.inf) -> None:
        """Waits for the steps that took files in before this batch. It may raise `Overtaken`."""
        for stream in self._streams:
            stream.settle(index)

    def drain(self) -> None:
        for stream in self._streams:
            while stream.under_way:
                stream.under_way.popleft()[1].exception()

    def check_failure(self, error: StepFailed, index: int) -> None:
        """Raises `Overtaken` if this batch may succeed once the loop has found its place again."""
        # A batch finds no files only if another session has taken batches too.
        if self._streams and (error.reason or "").endswith(NO_BATCH):
            raise Overtaken(OVERTAKEN)
        if any(it.is_about_changed_file(error, index) for it in self._streams):
            raise Overtaken(str(error))


class _Stream:
    """One dataset's."""

    def __init__(
        self, dataset: Followed, submitter: Submitter, patience: float, news: threading.Event
    ) -> None:
        self._dataset, self._submitter, self._patience, self._news = dataset, submitter, patience, news
        self._session, self._stem = (
            submitter.step.session,
            f"{submitter.prefix}{TAKE}{_label_of(dataset.name)}-",
        )
        self._scout: _Scout | None = None
        self._writers: dict[tuple[str, ...], CompiledStep] = {}
        self.under_way: deque[tuple[int, Future[Result]]] = deque()
        """Steps that take files in, each with the index of the batch after it."""

    def find_place(self) -> None:
        dataset, session, prefix = self._dataset, self._session, self._submitter.prefix
        plan = None if self._scout is None else self._scout.landings.log
        with explained(dataset):
            standing = dataset._stand(session, prefix, plan)
        history = session._outline()
        if int(session.read(dataset.position)) != standing.position:
            raise Overtaken(OVERTAKEN)
        self._count = len(standing.log.records)
        """How many records have been submitted."""
        is_planned = plan is not None and plan.count_at(standing.log.heads[-1]) is not None
        if self._scout is None or self._scout.failure is not None or not is_planned:
            self.close()
            landings = dataset._planner(
                session, plan if plan and is_planned else standing.log, self._patience
            )
            self._scout = _Scout(landings, dataset, self._patience, self._news)
        self._scout.ask_beyond(self._count)
        self._standing, self._indices = standing, indices_in(history, prefix)
        self._meanings = dict(it for record in standing.log.records for it in record.meanings)
        taken = history.counted(self._stem)
        self._number = taken.last() + 1 if taken else 0

    def _index_at(self, position: int) -> int:
        """That of the batch which will find the dataset at a position that it has yet to pass."""
        return self._indices.nth_missing(max(position - self._standing.position, 0))

    def has_batch(self, index: int, done: int) -> bool:
        assert self._scout is not None, "the loop has found its place"
        log = self._scout.landings.log
        while index >= self._index_at(log.end(max(self._count - 1, 0))):
            if self._count == len(log.records):
                if index >= self._index_at(log.end(self._count)) and not self.under_way:
                    self._scout.check()
                break
            if not self._take(index, done):
                break
        return index < self._index_at(log.end(self._count))

    def _take(self, index: int, done: int) -> bool:
        """Submits the next record, unless the queue is full. It counts on no batch that is under way."""
        assert self._scout is not None, "the loop has found its place"
        dataset, log, count = self._dataset, self._scout.landings.log, self._count
        position = max(
            log.end(count) - max(self._index_at(log.end(count)) - done, 0), self._standing.position
        )
        if (writes := dataset._additions(log, count, count + 1, position)) is None:
            return False
        if meanings := log.records[count].meanings:
            writes["files0"] = 0, first_page(self._standing.followed, self._meanings | dict(meanings))
        if (parts := tuple(writes)) not in self._writers:
            self._writers[parts] = dataset._writer(self._session, parts)
        feeds = dataset._feeds(writes, log.heads[count], self._standing.last, range(position, 2**63 - 1))
        future = self._submitter.submit_under(
            f"{self._stem}{self._number}", self._writers[parts]._prepare(feeds)
        )
        self.under_way.append((index, future))
        self._meanings.update(meanings)
        self._count, self._number = count + 1, self._number + 1
        self._scout.ask_beyond(self._count)
        return True

    def is_about_changed_file(self, error: StepFailed, index: int) -> bool:
        """Whether it names a file of this batch that has been changed or moved since it was taken."""
        assert self._scout is not None, "the loop has found its place"
        records, place = self._scout.landings.log.records, self._dataset._following.place
        at = bisect.bisect_right(records, index, hi=self._count, key=lambda it: self._index_at(it.end))
        files = records[at].files if at < self._count else ()
        named = [it for it in files if f"{place.folder}/{it.name}" in str(error)]
        with explained(self._dataset):
            if not changed_among(place, named):
                return False
        # Its plan has the file as it was.
        self.close()
        self._scout = None
        return True

    def planned(self) -> float:
        return self._index_at(self._scout.landings.log.end(self._count)) if self._scout else 0

    def has_ended(self, index: int) -> bool:
        scout = self._scout
        if scout is None or index < self.planned() or (left := scout.leftovers) is None:
            return False
        if self._count < len(scout.landings.log.records):
            return False
        if left:
            message = f"{len(left)} file(s) of {self._dataset!r} are left for a later loop, such as {left[0]}"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        return True

    def settle(self, index: float) -> None:
        while self.under_way and self.under_way[0][0] <= index:
            try:
                self._submitter.wait(self.under_way.popleft()[1])
            except (KeyConflict, StepFailed) as error:
                if isinstance(error, StepFailed) and error.reason != OVERTAKEN:
                    raise
                raise Overtaken(OVERTAKEN) from error

    def close(self) -> None:
        if self._scout is not None:
            self._scout.close()


class _Scout:
    """The thread that looks at a folder and plans. It does nothing that must be waited for."""

    def __init__(
        self, landings: Landings | Commits, dataset: Followed, patience: float, news: threading.Event
    ) -> None:
        self.landings, self._dataset, self._patience, self._news = landings, dataset, patience, news
        self.leftovers: list[str] | None = None
        """As `Landings` gives them, while the dataset has been idle for long enough."""
        self._asked = len(landings.log.records)
        self._woken, self._is_closed = threading.Event(), False
        self.failure: BaseException | None = None
        threading.Thread(target=self._run, name="stepwise-fit-files", daemon=True).start()

    def ask_beyond(self, count: int) -> None:
        self._asked = max(self._asked, count)
        self._woken.set()

    def check(self) -> None:
        """Raises what has made it give up."""
        with explained(self._dataset):
            if self.failure is not None:
                raise self.failure

    def close(self) -> None:
        self._is_closed = True
        self._woken.set()

    def _run(self) -> None:
        following, landings = self._dataset._following, self.landings
        pause = BUCKET_LOOK_SECONDS if following.place.bucket else FOLDER_LOOK_SECONDS
        idle = math.inf if following.idle_seconds is None else following.idle_seconds
        next_look, answered, is_first = 0.0, time.monotonic(), True
        while not self._is_closed:
            self._woken.clear()
            try:
                if has_looked := (began := time.monotonic()) >= next_look:
                    next_look = began + pause
                    landings.look()
                    # A folder's looks keep a core busy, so they take half of the time at most.
                    took = time.monotonic() - began
                    next_look = began + took + max(pause, 0 if is_first else min(took, 1.0))
                    is_first = False
                if self._asked >= len(landings.log.records) and landings.plan(min(LINGER_SECONDS, idle)):
                    self._news.set()
                is_idle = not is_first and time.monotonic() - landings.landed_at >= idle
                self.leftovers = landings.leftovers() if is_idle else None
                answered = time.monotonic() if has_looked else answered
            except BaseException as error:
                self.leftovers = None
                is_outage = isinstance(error, TimeoutError | Unavailable)
                if not is_outage or time.monotonic() - answered >= self._patience:
                    self.failure = error
                    return
            # Files settle and linger between two looks too.
            self._woken.wait(min(max(next_look - time.monotonic(), 0), FOLDER_LOOK_SECONDS))
