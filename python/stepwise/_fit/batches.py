"""Batches by index, from whatever the user has, so that lost steps can be run again."""

from __future__ import annotations

import itertools
import numbers
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sized
from typing import Any

from stepwise._session.base import NoSuchVariable
from stepwise._session.step import CompiledStep, Work
from stepwise.data import Dataset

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

    def count_done(self, count: Callable[[], int]) -> int:
        """How many batches have committed, which `count` finds out from the history."""
        return count()


class Epochs(Batches):
    """A dataset's batches, which the step reads for itself. They end when its last epoch does."""

    def __init__(self, step: CompiledStep, dataset: Dataset) -> None:
        super().__init__(step, lambda _: {}, None)
        self._dataset = dataset

    def count_done(self, count: Callable[[], int]) -> int:
        # Other loops may have moved the position. And a crashed one's last steps may still be committing.
        while True:
            position, done = self._position(), count()
            if position == self._position():
                break
        if self._dataset.steps is not None:
            self.length = done + max(0, self._dataset.steps - position)
        return done

    def _position(self) -> int:
        try:
            return int(self._step.session.read(self._dataset.position.name))
        except NoSuchVariable:
            raise ValueError(f"the step does not read {self._dataset!r}") from None


class Buffered(Batches):
    """An iterator's batches, kept as copies since it may refill the same arrays."""

    def __init__(self, step: CompiledStep, batches: Iterable[Any]) -> None:
        self._step, self._iterator = step, iter(batches)
        self._kept: deque[Work] = deque()
        self.length = len(batches) if isinstance(batches, Sized) else None

    def get(self, index: int) -> Work | None:
        if index < self.first + len(self._kept):
            return self._kept[index - self.first]
        # The batches that a resumed run skips are kept like any others, since they may not be saved.
        for feeds in itertools.islice(self._iterator, index + 1 - self.first - len(self._kept)):
            self._kept.append(work := self._step._prepare(feeds))
            self.kept_bytes += work.feeds.nbytes + _OVERHEAD_BYTES
            while self.kept_bytes > FULL_BYTES and self.first + len(self._kept) <= index:
                self.forget(self.first + 1)
        return self._kept[-1] if index < self.first + len(self._kept) else None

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
    if isinstance(batches, Sized) and hasattr(batches, "__getitem__"):
        return Batches(step, lambda index: batches[index] or {}, len(batches))
    if callable(batches):
        return Batches(step, batches, None)
    return Buffered(step, batches)
