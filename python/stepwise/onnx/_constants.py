"""Keeps a module's constants at the file's values, since no other value would outlast a warm start."""

from __future__ import annotations

import contextlib
import contextvars
import json
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise.errors import CheckpointError, Denied, InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.built import BuiltStep

_ADVICE = "make it a parameter or a persistent buffer of the module"
# A moving average of equal numbers may be this far from them, as a share of their size.
_ROUNDING = 1e-6
# And this far after many steps of an earlier release, which let that add up.
_DRIFT = 1e-4


class Constant(NamedTuple):
    """One of them. `old_name` is what earlier releases called its variable."""

    variable: sw.Variable
    old_name: str
    value: np.ndarray

    @property
    def _refusal(self) -> str:
        return f"{self.old_name!r} is a constant, which always has the file's value: to change it, {_ADVICE}"

    def guard(self, variable: sw.Variable, kind: str, operands: tuple[Any, ...]) -> tuple[sw.Tensor, ...]:
        """Has an update fail its step, unless it changes nothing, as a copy of a whole model does."""
        if variable is not self.variable:
            return operands
        *ids, given = operands
        old = variable[ids[0]] if ids else variable
        kept = sw.zeros_like(old) if kind.endswith("Add") else old
        is_same = (given == kept) | (abs(given - kept) <= _ROUNDING * abs(old))
        return *ids, sw.check(is_same, self._refusal, kept)

    def refuse_writes(self, written: Mapping[str, Any]) -> None:
        """`written` is as for a graph's `_write_checks`."""
        values = written.get(self.variable.name)
        if values is not None and not np.array_equal(values, self.value, equal_nan=True):
            raise graph_error("ONNX model", self._refusal)

    def refuse_older(self, session: sw.Session, step: BuiltStep, _: object) -> None:
        """An earlier release's variable with another value may be of an older file, or written or trained."""
        if self.variable.name not in step.declared:
            return
        for value, remedy in self._older_values(session, step):
            if value.shape != self.value.shape or not np.allclose(value, self.value, _DRIFT, 0, True):
                raise graph_error(
                    "ONNX model",
                    f"the constant {self.old_name!r} has another value in the file than in an earlier "
                    f"release's variable. To use the file's, {remedy}. To use the variable's, {_ADVICE}",
                )

    def _older_values(self, session: sw.Session, step: BuiltStep) -> Iterator[tuple[np.ndarray, str]]:
        if any(it.name == self.old_name for it in session._catalog()):
            yield session.read(self.old_name), f"call session.drop({self.old_name!r})"
        warm = self.variable.graph._warm_starts._default
        if warm is None or warm.is_new(self.old_name):
            return
        sources = (json.loads(source).get("Checkpoint") for _, _, source in step.native.imports())
        source, saved = warm.source(self.old_name)["Checkpoint"], []
        if any(it and it["workspace"] == source["workspace"] for it in sources):
            # A source may go once its variables have been made.
            with contextlib.suppress(CheckpointError, Denied, InvalidRequest):
                saved = session._contents(source["workspace"], source["checkpoint"], source["owner"])[1]
        for it in (it for it in saved if it.name == self.old_name):
            first = sw.init.Import(lambda _: {"Checkpoint": source})
            name = session._key(None, "source")
            copy = contextvars.Context().run(sw.Graph().variable, name, it.shape, it.dtype, first)
            value = session.read(copy._used_as("State"))
            session._drop(name)
            yield value, "name it in the warm start's new="
