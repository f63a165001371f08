"""The steps that end a delayed loop, by applying the gradients of its last batches.

Their keys have the number of batches before them. So they are applied once, and if a later call of the loop
goes on from there, it can tell where to repeat them after a rollback.
"""

from __future__ import annotations

import functools
from collections.abc import Iterable

from stepwise._fit.keys import drain_key, drained_at
from stepwise._graph import delays
from stepwise._graph.origin import graph_error
from stepwise._session import pending
from stepwise._session.built import build_step
from stepwise._session.step import CompiledStep, Work
from stepwise.errors import InvalidRequest


class Drains:
    """Those of one loop."""

    def __init__(self, step: CompiledStep, prefix: str) -> None:
        self._step, self._prefix = step, prefix
        self._updates, self._count = pending.own_drain(step)
        self._places: set[int | None] = set()
        built = build_step(updates=self._updates) if self._count else None
        if built and (built.feeds or any(name == "read_batch" for name, _ in built.native.operations())):
            raise graph_error(
                "fit",
                "a delayed optimizer applies its last gradients after the last batch, so nothing but its "
                "learning rate may depend on a batch",
            )

    def __contains__(self, index: int) -> bool:
        """Whether an earlier call of the loop ended just before this batch."""
        return index in self._places

    def note(self, keys: Iterable[str]) -> None:
        """Takes in keys that have committed, whether or not they still stand."""
        if self._count:
            self._places.update(drained_at(key, self._prefix) for key in keys)

    def refuse_leftovers(self) -> None:
        """Refuses to begin if gradients are pending that the loop would not apply."""
        for training, backlog in pending.backlogs(self._step):
            if not training.continues(backlog):
                raise InvalidRequest(delays.refusal(training.variable.name))

    def keys(self, done: int) -> list[str]:
        """Those of the steps that follow so many batches."""
        return [drain_key(self._prefix, done, number) for number in range(self._count if done else 0)]

    @functools.cached_property
    def work(self) -> Work:
        return self._step.session.compile(updates=self._updates)._prepare({})
