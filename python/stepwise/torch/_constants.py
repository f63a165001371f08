"""Keeps the user from changing a buffer that is taken for a constant, since that would have no effect.

It may be given the value that it has, as happens when all of one model's variables are copied to another's.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise.torch._tracer import Tracer
from stepwise.torch._weights import to_array

# A moving average of equal numbers may be this far from them, as a share of their size.
_ROUNDING = 1e-6


class Constants:
    """Those of one model."""

    def __init__(self, tracer: Tracer, variables: Mapping[str, sw.Variable]) -> None:
        self._tracer, self._variables = tracer, variables
        self._buffers = {variables[name].name: name for name in tracer.unsaved}
        """Each buffer that may be one, by its variable's name."""
        self._are_guarded: dict[str, bool] = {}
        """For each that has any updates, whether all of them check that they change nothing."""

    def values(self) -> dict[sw.Variable, np.ndarray]:
        """Those that are taken for constants so far, by their variables."""
        weights = self._tracer.weights
        return {self._variables[it]: to_array(weights[it].tensor) for it in sorted(self._tracer.constants())}

    def guard(self, variable: sw.Variable, kind: str, operands: tuple[Any, ...]) -> tuple[sw.Tensor, ...]:
        """Has an assignment to a constant fail its step, unless it changes nothing."""
        if (name := self._buffers.get(variable.name)) is None:
            return operands
        can_guard = kind in ("Assign", "ScatterAssign") and name in self._tracer.constants()
        self._are_guarded[name] = can_guard and self._are_guarded.get(name, True)
        if not can_guard:
            return operands
        *ids, new = operands
        old = variable[ids[0]] if ids and variable.ndim else variable
        is_same = new == old
        if variable.dtype.kind == "f":
            is_same |= sw.isfinite(old) & (abs(new - old) <= _ROUNDING * abs(old))
        return *ids, sw.check(is_same, _no_effect(name), sw.where(is_same, old, new))

    def refuse_writes(self, written: Mapping[str, Any]) -> None:
        """`written` is as for a graph's `_write_checks`."""
        for key in sorted(self._buffers.keys() & written.keys()):
            name, values = self._buffers[key], written[key]
            if name not in self._tracer.constants():
                continue
            if values is not None and np.array_equal(values, to_array(self._tracer.weights[name].tensor)):
                continue
            if values is not None or not self._are_guarded.get(name):
                raise graph_error("PyTorch module", _no_effect(name))


def _no_effect(name: str) -> str:
    return (
        f"a change of the buffer {name!r} would have no effect, since it is not persistent and so is taken "
        "for a constant: make it persistent, or name it in init="
    )
