"""Branches and loops."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from onnx import GraphProto

import stepwise as sw
from stepwise.onnx._rules.table import Ints, Scalar, Tensor, fixed_length, rule
from stepwise.onnx._values import Lacking, Value, as_tensor


def _call(scope: Any, graph: GraphProto, *inputs: Any) -> list[Tensor]:
    return [as_tensor(output) for output in scope.call(graph, inputs)]


@rule("If")
def if_(condition: Scalar, *, then_branch: GraphProto, else_branch: GraphProto, scope: Any) -> list[Value]:
    if not isinstance(condition, sw.Tensor):
        return scope.call(then_branch if condition else else_branch, ())
    return sw.cond(condition, lambda: _call(scope, then_branch), lambda: _call(scope, else_branch))


@rule("Scan")
def scan(
    *inputs: Value, body: GraphProto, num_scan_inputs: int, scope: Any, opset: int,
    scan_input_axes: Ints = (), scan_input_directions: Ints = (), scan_output_axes: Ints = (),
    scan_output_directions: Ints = (),
) -> list[Tensor]:  # fmt: skip
    if opset < 9 and inputs[0] is not None:
        raise Lacking("the sequence_lens of opset 8")
    tensors = [as_tensor(x) for x in inputs[opset < 9 :]]
    carries = len(tensors) - num_scan_inputs

    def run(scope: Any, tensors: list[Tensor]) -> list[Tensor]:
        def advance(scope: Any, carry: list[Tensor], rows: list[Tensor]) -> tuple[list[Tensor], list[Tensor]]:
            results = _call(scope, body, *carry, *rows)
            return results[:carries], results[carries:]

        sequences = tensors[carries:]
        for at, axis in enumerate(scan_input_axes):
            sequences[at] = sw.moveaxis(sequences[at], axis, 0)
        carry, stacks = _scan(scope, advance, tensors[:carries], _directed(sequences, scan_input_directions))
        stacks = _directed(stacks, scan_output_directions)
        for at, axis in enumerate(scan_output_axes):
            stacks[at] = sw.moveaxis(stacks[at], 0, axis)
        return carry + stacks

    # Opset 8 has a batch axis in front of everything.
    if opset >= 9:
        return run(scope, tensors)
    return _scan(scope, lambda scope, _, example: (None, run(scope, example)), None, tensors)[1]


def _scan(scope: Any, advance: Callable[..., Any], first: Any, sequences: list[Tensor]) -> Any:
    """`sw.scan`, whose function also gets the scope of its round."""
    rounds = [] if scope.tracer.counter is None else [sw.arange(sw.size(sequences[0], 0))]
    return sw.scan(lambda carry, x: advance(scope.in_round(*x[1]), carry, x[0]), first, (sequences, rounds))


def _directed(sequences: list[Tensor], directions: Ints) -> list[Tensor]:
    return [sw.flip(x, 0) if directions and directions[at] else x for at, x in enumerate(sequences)]


@rule("Loop")
def loop(
    count: Scalar | None = None, go: Scalar | None = None, *carry: Tensor, body: GraphProto, scope: Any
) -> list[Tensor]:
    def advance(index: Tensor, carry: list[Tensor]) -> tuple[Value, list[Tensor], list[Tensor]]:
        more, *results = scope.in_round(index).call(body, (index, np.array(True), *carry))
        tensors = [as_tensor(result) for result in results]
        return more, tensors[: len(carry)], tensors[len(carry) :]

    # This trace is only to learn the types, and is never run.
    more, _, rows = advance(sw.asarray(0), list(carry))
    never_breaks = go is None or (
        not isinstance(go, sw.Tensor) and go and isinstance(more, np.ndarray) and more
    )
    if count is not None and never_breaks:
        indices = sw.arange(sw.maximum(count, 0) if isinstance(count, sw.Tensor) else int(count))
        last, stacks = sw.scan(lambda carry, index: advance(index, carry)[1:], list(carry), indices)
        return last + stacks

    def iterate(state: Any) -> Any:
        index, _, carry, stacks = state
        more, carry, rows = advance(index, carry)
        stacks = [sw.concatenate([stack, row[None]]) for stack, row in zip(stacks, rows, strict=True)]
        return index + 1, True if go is None else as_tensor(more).reshape(()), carry, stacks

    empty = [sw.zeros((0, *(fixed_length(row, axis) for axis in range(row.ndim))), row.dtype) for row in rows]
    first = (0, True if go is None else go, list(carry), empty)
    _, _, last, stacks = sw.while_loop(
        lambda state: state[1] & (count is None or state[0] < count), iterate, first
    )
    return last + stacks
