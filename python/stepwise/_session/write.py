"""`session.write`: checks its arguments, and makes one step of them."""

from __future__ import annotations

from typing import Any

import numpy as np

from stepwise._graph import dtypes
from stepwise._graph.graph import Graph
from stepwise._graph.nodes import encode
from stepwise._graph.update import Update
from stepwise._graph.variable import Variable
from stepwise._session.records import VariableInfo
from stepwise._session.uploads import Assignment, Part
from stepwise.errors import InvalidRequest
from stepwise.init import Import


def assignment(info: VariableInfo, values: Any, rows: range | np.ndarray) -> Assignment:
    """What to assign, without reading `values` if it is an array."""
    if not isinstance(rows, range) and rows.ndim != 1:
        raise InvalidRequest(f"write to '{info.name}': rows must be a slice or a vector of ids")
    shape = (len(rows), *info.shape[1:])
    # pandas indexes by label, and the rows go by position.
    values = np.asarray(values) if hasattr(values, "iloc") else dtypes.from_dlpack(values)
    if not getattr(values, "shape", ()):
        try:
            values = dtypes.to_array(values, info.dtype)
        except ValueError as error:
            raise InvalidRequest(f"write to '{info.name}': it takes {info.dtype}, but {error}") from None
    if not values.shape:
        values = np.broadcast_to(values, shape)
    elif not info.shape or tuple(values.shape) != shape:
        wanted = list(shape if info.shape else ())
        raise InvalidRequest(
            f"write to '{info.name}': the values have shape {list(values.shape)}, not {wanted}"
        )
    if isinstance(rows, range) or np.all(rows[1:] > rows[:-1]):
        return Assignment(info.name, info.dtype, values, rows)
    # Of duplicate ids the last wins, as in `scatter_assign`.
    distinct, from_the_end = np.unique(rows[::-1], return_index=True)
    return Assignment(info.name, info.dtype, values, distinct, len(rows) - 1 - from_the_end)


def fed_update(info: VariableInfo, what: Assignment) -> tuple[Update, dict[str, np.ndarray]]:
    """An update that takes the values as feeds, and those feeds."""
    variable = _declare(info, [])
    rows, values = what.piece(slice(None))
    graph = variable.graph
    if not info.shape:
        return variable.assign(graph.input("values", (), info.dtype)), {"values": values[0]}
    inputs = graph.input("rows", (None,), "int64"), graph.input("values", (None, *info.shape[1:]), info.dtype)
    ids = np.arange(rows.start, rows.stop) if isinstance(rows, range) else rows
    return variable.scatter_assign(*inputs), {"rows": ids, "values": values}


def uploaded_update(info: VariableInfo, parts: list[Part], is_whole: bool) -> Update:
    """An update for which each shard reads its own rows of these parts."""
    variable = _declare(info, parts)
    kind = "AssignUpload" if is_whole else "ScatterUpload"
    node, _, _ = variable._nodes.add(encode({"Update": [variable._index, kind]}), [])
    return Update(variable._nodes, [node], f"write to {info.name!r}")


def _declare(info: VariableInfo, parts: list[Part]) -> Variable:
    """If the variable is dropped meanwhile, this declaration cannot bring it back with rows missing."""
    init = Import(lambda _: {"Upload": parts})
    return Graph().variable(info.name, info.shape, info.dtype, init, info.shards)
