"""Works out, while a model is traced, whatever follows from its constants and its shapes."""

from __future__ import annotations

import contextlib
import contextvars
import math
from collections.abc import Callable, Sequence
from typing import Any, cast

import numpy as np

import stepwise as sw
from stepwise.onnx._values import Partial, Value, assemble, elements

Apply = Callable[[list[Value | None]], list[Value]]
"""A node's rule, with its attributes."""
Known = np.ndarray | Partial
"""A value that is held element by element."""

# A larger result is left as operations, which are smaller to send than it is.
_LARGEST_FOLDED = 4096
_LARGEST_PARTIAL = 64
# For each, how many of its first inputs it only moves elements of. None is all.
_MOVES = {
    "Concat": None, "Expand": 1, "Gather": 1, "Reshape": 1, "Slice": 1, "Split": 1, "Squeeze": 1,
    "Unsqueeze": 1,
}  # fmt: skip
_ELEMENTWISE = {
    "Abs", "Add", "Cast", "Div", "Equal", "Less", "Max", "Min", "Mod", "Mul", "Neg", "Sub", "Where",
}  # fmt: skip


class Folder:
    """Applies rules, and runs them on the serial interpreter where their inputs are known."""

    def __init__(self) -> None:
        self._session = sw.serial("the constants of an ONNX model")

    def apply(self, op_type: str, rule: Apply, inputs: list[Value | None]) -> list[Value]:
        given = [x for x in inputs if x is not None]
        if all(isinstance(x, np.ndarray) for x in given):
            # A new context is outside any replica, branch or placement that the model is being called in.
            return contextvars.Context().run(lambda: [self._evaluate(x) for x in rule(inputs)])
        known = [x for x in given if not isinstance(x, sw.Tensor)]
        if len(known) == len(given) and all(math.prod(x.shape) <= _LARGEST_PARTIAL for x in known):
            if op_type in _ELEMENTWISE and all(math.prod(x.shape) for x in known):
                return self._each(op_type, rule, known)
            if op_type in _MOVES and not any(
                isinstance(x, Partial) for x in inputs[_MOVES[op_type] or len(inputs) :]
            ):
                return self._move(op_type, rule, inputs) or rule(inputs)
        return rule(inputs)

    def _evaluate(self, x: Value) -> Value:
        if isinstance(x, sw.Tensor) and math.prod(n or 1 for n in x.shape) <= _LARGEST_FOLDED:
            # A failure is left to happen in the step, which may never need this value.
            with contextlib.suppress(sw.StepFailed):
                return self._session.compile(x).run().value
        return x

    def _each(self, op_type: str, rule: Apply, inputs: list[Known]) -> list[Value]:
        shape = np.broadcast_shapes(*(x.shape for x in inputs))
        columns = [[elements(x)[at] for at in np.broadcast_to(_numbered(x), shape).flat] for x in inputs]
        return [assemble([self._element(op_type, rule, row) for row in zip(*columns, strict=True)], shape)]

    def _element(self, op_type: str, rule: Apply, row: Sequence[Value]) -> Value:
        if op_type == "Where" and isinstance(row[0], np.ndarray):
            return row[1] if row[0] else row[2]
        return self.apply(op_type, rule, list(row))[0]

    def _move(self, op_type: str, rule: Apply, inputs: list[Value | None]) -> list[Value] | None:
        """Moves numbers that stand for the elements, and then looks them up."""
        # The inputs that are moved are never optional, and `apply` has seen that none is a tensor.
        moved, numbers = cast("list[Known]", inputs[: _MOVES[op_type]]), []
        pool: list[Any] = []
        for x in moved:
            numbers.append(len(pool) + _numbered(x))
            pool += elements(x)
        outputs = self.apply(op_type, rule, [*map(np.asarray, numbers), *inputs[len(moved) :]])
        arrays = [x for x in outputs if isinstance(x, np.ndarray)]
        if len(arrays) < len(outputs):
            return None
        return [
            assemble([pool[at] for at in x.flat], x.shape) if x.size else x.astype(moved[0].dtype)
            for x in arrays
        ]


def _numbered(x: Known) -> np.ndarray:
    return np.arange(math.prod(x.shape)).reshape(x.shape)
