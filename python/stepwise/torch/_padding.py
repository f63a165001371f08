"""Finds the padding rows that release 0.2 left random, and hid wherever it read them.

A padding row that is not zero may well be meant, so one is refused only if it shows that it came from there.
"""

from __future__ import annotations

import contextvars
import dataclasses
import json
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

import numpy as np

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise._session.built import BuiltStep, build_step
from stepwise.torch._translate.rules.embeddings import old_padding_message

if TYPE_CHECKING:
    from stepwise._session.records import Explanation
    from stepwise.init import Import, Initializer


class OldPadding:
    """The padding row of one large table, whose module would initialize it with `own`."""

    def __init__(
        self, table: sw.Variable, own: Initializer, first: Initializer | Import, is_read: bool
    ) -> None:
        """`first` is what the table is declared to start as. A bag's padding row is never read."""
        assert own.zero_row is not None
        self._table, self._row, self._is_read = table, own.zero_row, is_read
        self._old_init, self._is_own = dataclasses.replace(own, zero_row=None), first is own
        source = first.source(table.name).get("Checkpoint", {}) if isinstance(first, sw.init.Import) else {}
        name, shape = source.get("variable", table.name), tuple(length or 0 for length in table.shape)
        self._old_source = json.loads(self._old_init.encode(name, shape)) if source else None
        """The initializer that the checkpoint's table has if 0.2 made it."""
        self.first_element = contextvars.Context().run(self._draw, name)
        """How the row would begin if 0.2 had drawn it, and nothing had changed it since."""

    def explains_initializer(self, session: sw.Session, step: BuiltStep) -> bool:
        """Whether 0.2 made the workspace's table. If so, a step is refused that would read a random row."""
        if not self._has_old_initializer(session):
            return False
        self._refuse_if_read(session, step)
        return True

    def check_warm_start(self, session: sw.Session, step: BuiltStep, explanation: Explanation) -> None:
        """Refuses a step that would read a random row which has come from a table that 0.2 made."""
        if self._has_old_source(explanation):
            self._refuse_if_read(session, step)

    def refuse_if_random(self, session: sw.Session) -> None:
        """Weight decay may have changed the row, and then only an initializer shows its origin."""
        if not self._is_read or not (row := session.read(self._table, [self._row])).any():
            return
        if (
            row.flat[0] == self.first_element
            or self._has_old_initializer(session)
            or self._has_old_source(_explain(session, self._table))
        ):
            raise graph_error("PyTorch module", old_padding_message(self._table.name, self._row))

    def _refuse_if_read(self, session: sw.Session, step: BuiltStep) -> None:
        lookup = f"gather from '{self._table.name}'"
        if any(name == lookup for name, _ in step.native.operations()):
            self.refuse_if_random(session)

    def _has_old_source(self, explanation: Explanation) -> bool:
        began_as = explanation.source_initializers.get(self._table.name)
        return began_as is not None and began_as == self._old_source

    def _has_old_initializer(self, session: sw.Session) -> bool:
        return self._is_own and contextvars.Context().run(self._accepts_old_initializer, session)

    def _accepts_old_initializer(self, session: sw.Session) -> bool:
        table = self._table
        twin = sw.Graph().variable(table.name, table.shape, table.dtype, self._old_init, table.shards)
        return not _explain(session, twin).unused_initializers

    def _draw(self, name: str) -> float:
        shape = (self._row + 1, *self._table.shape[1:])
        variable = sw.Graph().variable(name, shape, self._table.dtype, self._old_init)
        with sw.serial("an old padding row") as session:
            return float(session.read(variable, [self._row]).flat[0])


def keeping_padding(first: Any, own: Any, paddings: Iterable[int | None]) -> Any:
    """The `first` value, with a padding row of zeroes if it appends rows like those of the array `own`."""
    rest = first.rest if isinstance(first, sw.init.Import) else None
    if isinstance(rest, sw.init.Initializer) and rest.is_measured:
        for row in (it for it in paddings if it is not None and not own[it].any()):
            return dataclasses.replace(first, rest=dataclasses.replace(rest, zero_row=row % len(own)))
    return first


def draws_as_before(table: sw.Variable, given: Any, own: Any) -> bool:
    """Whether the `given` first value is what 0.2 made of the module's `own`, so a random row is meant."""
    if not isinstance(own, sw.init.Initializer):
        return False
    old, shape = dataclasses.replace(own, zero_row=None), tuple(length or 0 for length in table.shape)
    if isinstance(given, int | float | np.generic | np.ndarray) and own.distribution == "Uniform":
        bounds = np.array(list(own.parameters(shape).values()), table.dtype)
        return all((np.asarray(given, table.dtype) == bound).all() for bound in bounds)
    is_drawn = isinstance(given, sw.init.Initializer)
    return is_drawn and given.encode(table.name, shape) == old.encode(table.name, shape)


def _explain(session: sw.Session, table: sw.Variable) -> Explanation:
    """Compiles a step that reads none of a table's rows."""
    step = contextvars.Context().run(lambda: build_step(table[np.zeros(0, np.int64)]))
    handle, explanation = session._compile(step, "cost")
    session._release(handle)
    return explanation
