"""What a client still has to ask for, which it can work out from its earlier incarnations' records."""

from __future__ import annotations

import heapq
from collections.abc import Iterable

from . import records
from .records import Call, Event
from .workload import split_key


class Backlog:
    """Which of a client's requests, known by their indices, are yet to be settled."""

    def __init__(self, earlier: Iterable[Call]) -> None:
        self.generation = 0
        self.committed: dict[int, int] = {}
        self._doubtful: set[int] = set()
        self._open: set[int] = set()
        self._issued = 0
        for call in earlier:
            if call.what == "step":
                index = split_key(call.key)[1]
                self.begin(index)
                self.end(index, call.step, call.error if call.end else "OutcomeUnknown")
            elif call.what == "acknowledge":
                self.undo(call.losses)
        self.rewind()

    @property
    def is_new(self) -> bool:
        return self._issued == 0

    def rewind(self) -> None:
        """Starts again from the oldest open request."""
        self._due = sorted(self._open)

    def take(self, new: bool) -> int | None:
        if self._due:
            return heapq.heappop(self._due)
        return self._issued if new else None

    def begin(self, index: int) -> None:
        self._issued = max(self._issued, index + 1)
        self._open.add(index)

    def end(self, index: int, step: int | None, error: str | None) -> None:
        if step is not None:
            self.committed[index] = step
            self._open.discard(index)
        elif error not in records.NOT_APPLIED:
            self._doubtful.add(index)
        # A retry would hide that a refused request had been applied after all, so some are never retried.
        elif error == "StepFailed" or (index % 2 and index not in self._doubtful):
            self._open.discard(index)

    def undo(self, losses: list[Event]) -> None:
        for loss in losses:
            if loss["generation"] > self.generation:
                self.generation = loss["generation"]
                for index in [i for i, step in self.committed.items() if step > loss["restored_step"]]:
                    del self.committed[index]
                    self._open.add(index)
