"""Updates of 16-bit variables: the new value is worked out in float32, and rounded stochastically."""

from __future__ import annotations

import zlib
from typing import TYPE_CHECKING

import stepwise as sw
from stepwise._graph import conditions, dtypes, replicas
from stepwise._graph.nodes import Nodes, Value, encode, setting
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.update import Update
from stepwise._ops.base import pure, spec

if TYPE_CHECKING:
    from stepwise._graph.variable import Variable

_KEYS = 1 << 24
"""A key passes as a float32, which holds so many integers."""


def as_assignment(
    variable: Variable, kind: str, operands: tuple[Tensor, ...]
) -> tuple[str, tuple[Tensor, ...], Update]:
    """The kind and operands of the assignment that an update comes to, and the update of its counter."""
    *ids, value = operands
    with setting(replicas.current, None):
        if kind == "ScatterAdd":
            nodes = variable._nodes
            if nodes.value(ids[0]) not in nodes.distinct_ids:
                *ids, value = emit_all(encode({"SumRows": {"variable": variable._index}}), operands, nodes)
            value = variable._lookup(ids[0]) + value
        elif kind == "Add":
            value = variable + value
        counter = _counter_of(variable)
        rows = ids[0] if ids else sw.arange(len(variable)) if value.ndim else 0
        keys = sw.hash(sw.hash(counter + (zlib.crc32(variable.name.encode()) << 31)) + rows) & (_KEYS - 1)
        keys = sw.expand_dims(keys.astype(dtypes.float32), range(keys.ndim, value.ndim))
        rounded = pure("binary", value, keys, op=f"dither_to_{variable.dtype}").astype(variable.dtype)
        if variable.dtype == "float16":
            condition = conditions.current.get()
            if kind == "Assign":
                # A whole value may have infinities on purpose, as a running maximum does.
                is_finite = sw.isfinite(value).all()
                condition = is_finite if condition is None else condition & is_finite
            rounded = _checked(variable, rounded, condition)
        return "ScatterAssign" if ids else "Assign", (*ids, rounded), counter.add(1)


def _checked(variable: Variable, rounded: Tensor, condition: Tensor | None) -> Tensor:
    """`sw.check_finite` would widen it, and a whole table's new value could then not be made in slices."""
    message = f"an update of {variable.name!r} is beyond the range of float16, which ends at 65,504"
    nodes = variable._nodes
    inputs = [nodes.value(it) for it in (rounded, condition) if it is not None]
    return Tensor(nodes, nodes.add(spec("check_finite", message=f"{message}, or is NaN"), inputs))


def _counter_of(variable: Variable) -> Variable:
    graph, name = variable.graph, f"{variable.name}/roundings"
    with graph.place(near=variable):
        return graph.variable(name, (), "int64", trainable=False, copies=variable.copies)._used_as("State")


def refuse_additions_that_undo(nodes: Nodes, fed: list[Value], roots: list[int]) -> None:
    """Such an addition starts from the value before the step, so it would undo the step's earlier updates."""
    assert nodes.graph is not None, "only a graph has variables"
    for variable in nodes.graph.variables.values():
        if variable.dtype in dtypes.HALVES and len(variable._changes) > 1:
            uses = nodes.native.uses(fed, roots, [(it.node, it.node + 1) for it in variable._changes])
            used = [change for change, is_used in zip(variable._changes, uses, strict=True) if is_used]
            if any(change.adds for change in used[1:]):
                raise graph_error(
                    "compile",
                    f"the step adds to {variable.name!r} after another update of it, and a {variable.dtype} "
                    "variable is rounded once a step: make one update of the two, or run them in two steps",
                )
