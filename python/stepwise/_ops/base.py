"""What every function is written with: operands into tensors, and attributes into native operations."""

from __future__ import annotations

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from stepwise._graph import by_key, dtypes
from stepwise._graph.arguments import as_int, as_tuple
from stepwise._graph.nodes import Nodes, encode, host
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit, widened
from stepwise._graph.tensor import cast as cast

Like = Any
"""A tensor, or an array, number or nested list that becomes one."""
ShapeLike = int | Tensor | Sequence[int | Tensor]
"""Lengths, of which any may be an integer scalar tensor, such as those that `sw.shape` gives."""


def spec(name: str, **attributes: Any) -> str:
    """The JSON of a pure operation."""
    return encode({"Pure": {name: attributes}})


cached_spec = lru_cache(maxsize=1024)(spec)


def pure(name: str, *inputs: Tensor, **attributes: Any) -> Tensor:
    """Adds a pure operation that has one output."""
    output = emit(spec(name, **attributes), inputs)
    if name in by_key.RANKINGS:
        by_key.refuse_ranked_rows(name, output if name == "matmul" else inputs[0], attributes.get("axis"))
    return output


def constant(
    value: Any, dtype: np.dtype | None, operation: str, nodes: Nodes | None = None, may_overflow: bool = True
) -> Tensor:
    """Adds a constant."""
    try:
        return emit(dtypes.to_array(value, dtype, may_overflow=may_overflow), nodes=nodes)
    except ValueError as error:
        advice = ". A length that varies comes from sw.shape(x), not x.shape" if value is None else ""
        raise graph_error(operation, f"{error}{advice}") from None


def tensor(value: Like, operation: str) -> Tensor:
    """`value` as a tensor to compute with. A list that holds tensors is stacked."""
    if isinstance(value, Tensor):
        return widened(value)
    if holds_tensors(value):
        rows = [pure("expand_dims", row, axes=[0]) for row in promoted(operation, *value)]
        return pure("concat", *rows, axis=0)
    return constant(value, None, operation)


def holds_tensors(value: Any) -> bool:
    """Whether it is a list with a tensor somewhere in it."""
    return isinstance(value, list | tuple) and any(isinstance(x, Tensor) or holds_tensors(x) for x in value)


def promoted(operation: str, *operands: Like, floating: bool = False, numeric: bool = False) -> list[Tensor]:
    """The operands as tensors of one type: at least a float if `floating`, or an integer if `numeric`."""
    strong = [x if dtypes.is_weak(x) else tensor(x, operation) for x in operands]
    weak = [x for x in strong if not isinstance(x, Tensor)] + [0.0] * floating + [0] * numeric
    dtype = dtypes.promote([x.dtype for x in strong if isinstance(x, Tensor)], weak)
    nodes = host(strong)
    return [cast(x, dtype) if isinstance(x, Tensor) else constant(x, dtype, operation, nodes) for x in strong]


def indices(value: Like, operation: str) -> Tensor:
    """`value` as a tensor of positions. An empty list has no type of its own, and becomes int64."""
    return (
        constant(value, dtypes.int64, operation)
        if isinstance(value, list) and not value
        else tensor(value, operation)
    )


def gaps(shape: ShapeLike, operation: str, least: int = 0) -> tuple[list[int | None], list[Tensor]]:
    """A shape as native operations take it: fixed lengths with gaps, and the tensors that fill the gaps."""
    lengths = as_tuple(shape)
    if any(length is None for length in lengths):
        raise graph_error(
            operation, f"{shape} has a length that varies: get it from sw.shape(x), not x.shape"
        )
    allowed = range(least, 2**63)
    fixed = [None if isinstance(n, Tensor) else as_int(n, operation, "a length", allowed) for n in lengths]
    return fixed, [length for length in lengths if isinstance(length, Tensor)]
