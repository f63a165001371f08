"""Batches by index, from whatever the user has, so that lost steps can be run again."""

from __future__ import annotations

import itertools
import numbers
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from stepwise._session import running
from stepwise._session.outline import Numbers
from stepwise._session.step import CompiledStep, Work
from stepwise.data import Dataset
from stepwise.errors import InvalidRequest, OutcomeUnknown, Overloaded, StepsLost, Unavailable

# An iterator's batches are kept until a checkpoint holds them. At the first size a save is called for early,
# and at the second the loop waits for it.
HURRY_BYTES = 1 << 30
FULL_BYTES = 4 << 30
_OVERHEAD_BYTES = 500


class Batches:
    """Batches that can be made again at will."""

    kept_bytes = 0
    first = 0
    """The earliest index that can still be had."""

    def __init__(self, step: CompiledStep, make: Callable[[int], Any], length: int | None) -> None:
        self._step, self._make = step, make
        self.length = length

    def get(self, index: int) -> Work | None:
        """The work at an index, or None past the end."""
        feeds = self._make(index) if self.length is None or index < self.length else None
        return None if feeds is None else self._step._prepare(feeds)

    def forget(self, before: int) -> None:
        """Lets go of batches that no rollback can ask for."""

    def count_done(self, committed: Callable[[], Numbers]) -> int:
        """How many batches have committed with no gap. `committed` finds their indices in the history."""
        return committed().nth_missing(0)

    def look_beyond_length(self, count: int) -> None:
        """Raises the length towards this count, if it was only an estimate and there are more batches."""

    def end_at(self, index: int) -> bool:
        """Whether none is known to follow so many. It is asked while the session has a loss to hear of."""
        try:
            return self.get(index) is None
        except StepsLost:
            return False


class Epochs(Batches):
    """A dataset's batches, which the step reads for itself. They end when its last epoch does."""

    def __init__(self, step: CompiledStep, dataset: Dataset) -> None:
        super().__init__(step, lambda _: {}, None)
        if dataset not in step._datasets():
            raise ValueError(f"the step does not read {dataset!r}")
        self._dataset = dataset

    def count_done(self, committed: Callable[[], Numbers]) -> int:
        dataset, session = self._dataset, self._step.session
        # Other loops may have moved the position. And a crashed one's last steps may still be committing.
        while True:
            remaining, indices = dataset._remaining(session), committed()
            if remaining == dataset._remaining(session):
                break
        if remaining == 0 and not indices:
            raise InvalidRequest(
                f"{dataset!r} has already been read to the end of its {dataset.epochs} epoch(s), so there is "
                "nothing to train on"
                + (
                    ""
                    if dataset._options.only_new
                    else ". To go through the same files again, call its restart(session)"
                )
            )
        # Steps that committed behind a failed one have had their batches, and will not take another. If the
        # position is another order's, either this loop ended earlier, or its next step fails and says why.
        self.length = dataset.steps if remaining is None else indices.nth_missing(remaining)
        return indices.nth_missing(0)

    def end_at(self, index: int) -> bool:
        # After a whole pass, the program may have restarted the dataset for its next loop.
        if self._dataset.steps is not None and index >= self._dataset.steps:
            return True
        with self._step.session._open_onlooker() as onlooker:
            return self._dataset._remaining(onlooker) == 0


def length_of(batches: Any) -> int | None:
    """None if it is unknown. PyTorch's `DataLoader` has a `__len__` even then, which raises."""
    try:
        return len(batches)
    except TypeError:
        return None


def is_indexed(batches: Any) -> bool:
    """Whether it is a sequence. Every dataset of PyTorch's inherits a `__getitem__`, which only raises."""
    method = getattr(batches, "__getitem__", None)
    is_stub = getattr(method, "__module__", None) == "torch.utils.data.dataset" and hasattr(
        batches, "__iter__"
    )
    return method is not None and not is_stub and length_of(batches) is not None


class Buffered(Batches):
    """An iterator's batches, kept as copies since it may refill the same arrays."""

    def __init__(self, step: CompiledStep, batches: Iterable[Any]) -> None:
        self._step, self._iterator = step, iter(batches)
        self._kept: deque[Work] = deque()
        # Feeds wait here until they are prepared, which can fail for a while if it takes a new plan.
        self._drawn: list[Any] = []
        self.length = length_of(batches)

    def get(self, index: int) -> Work | None:
        while self.first + len(self._kept) <= index:
            # The batches that a resumed run skips are kept like any others, since they may not be saved.
            while self.kept_bytes > FULL_BYTES and self.first + len(self._kept) < index:
                self.forget(self.first + 1)
            self._drawn = self._drawn or self._draw()
            if not self._drawn:
                return None
            self._kept.append(work := self._step._prepare(self._drawn[0]))
            self._drawn.clear()
            self.kept_bytes += work.feeds.nbytes + _OVERHEAD_BYTES
            if self.length is not None:
                # A `DataLoader` with several workers may give more than it says.
                self.length = max(self.length, self.first + len(self._kept))
        return self._kept[index - self.first]

    def look_beyond_length(self, count: int) -> None:
        if self.length is not None and self.length < count:
            self.end_at(count - 1)

    def _draw(self) -> list[Any]:
        """The next feeds, or none at the end."""
        loop = running.loop_of(self._step.session)
        assert loop is not None, "only a running loop asks for batches"
        try:
            with loop.in_iterator():
                return list(itertools.islice(self._iterator, 1))
        except (Unavailable, Overloaded, OutcomeUnknown, StepsLost) as error:
            # This must not be retried: a generator that has raised would then seem to have run out.
            raise RuntimeError("the iterator of batches raised: resume with a new one") from error

    def forget(self, before: int) -> None:
        while self.first < before and self._kept:
            self.kept_bytes -= self._kept.popleft().feeds.nbytes + _OVERHEAD_BYTES
            self.first += 1


def by_index(step: CompiledStep, batches: Any) -> Batches:
    """Adapts a dataset, a count, a function of the index, a sequence or an iterable."""
    if isinstance(batches, Dataset):
        return Epochs(step, batches)
    if isinstance(batches, numbers.Integral):
        return Batches(step, lambda _: {}, int(batches))
    if isinstance(batches, range):
        return Batches(step, lambda _: {}, len(batches))
    if isinstance(batches, Mapping):
        raise TypeError("batches must hold one dict of feeds for each step, not be one itself")
    if is_indexed(batches):
        return Batches(step, lambda index: batches[index] or {}, len(batches))
    if callable(batches):
        return Batches(step, batches, None)
    return Buffered(step, batches)
