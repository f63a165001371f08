"""The steps that a program runs from inside a loop, in its callback or as it makes a batch.

The loop cannot run them again, except by calling the same code for the same batch.
"""

from __future__ import annotations

from concurrent.futures import Future
from dataclasses import dataclass, field

from stepwise._session.built import BuiltStep
from stepwise._session.cancellable import ends_within
from stepwise._session.records import Commit
from stepwise.errors import StepsLost

NEVER_AGAIN = -1
"""In place of a batch's index, for code that the loop does not call twice."""


@dataclass
class SideSteps:
    """Those of one loop that do more than evaluate."""

    variables: set[str] = field(default_factory=set)
    """Those that the loop uses."""
    index: int = NEVER_AGAIN
    """The batch for which the loop is calling the program."""
    keys: list[tuple[int, str]] = field(default_factory=list)
    """The batch and the key of each step that has committed, or that a rollback has refused."""
    acknowledged: int = 0
    """What the session had acknowledged when the loop last held them against the history."""
    _submitted: list[tuple[int, str, Future]] = field(default_factory=list)

    def counts(self, built: BuiltStep) -> bool:
        """An evaluation does not. It updates at most such things as metrics, and none of the loop's."""
        updated, graph = set(built.native.updated_variables()), built.graph
        incidental = set() if graph is None else graph._tallies | graph._side_effects
        return not updated <= incidental - self.variables

    def follow(self, key: str, future: Future) -> None:
        """Takes a step for which the program may never wait."""
        self._collect()
        self._submitted.append((self.index, key, future))

    def undone(self, history: list[Commit], again_from: int) -> tuple[int, str] | None:
        """The first that this history lacks, unless the program is called again for its batch."""
        standing = {key for _, key in history}
        self.keys[:] = [(index, key) for index, key in self.keys if key in standing or index < again_from]
        return next(((index, key) for index, key in self.keys if key not in standing), None)

    def forget_undone(self, history: list[Commit]) -> None:
        """For losses that the program has accepted by itself."""
        self.undone(history, again_from=NEVER_AGAIN)

    def wait(self) -> None:
        """Lets those that are in flight end, so that a history which is read next has them if they stand."""
        for _, _, future in self._submitted:
            ends_within(future, None)
        self._collect()

    def _collect(self) -> None:
        while self._submitted and self._submitted[0][2].done():
            index, key, future = self._submitted.pop(0)
            # The future's own method would count as the program's look at the failure.
            if not future.cancelled() and isinstance(Future.exception(future), StepsLost):
                self.keys.append((index, key))
