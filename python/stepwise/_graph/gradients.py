"""Gradients, which are more graph."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

import stepwise as sw
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import host
from stepwise._graph.origin import graph_error, user_line
from stepwise._graph.tensor import Tensor
from stepwise._ops import base
from stepwise._ops.base import Like
from stepwise._ops.creation import zeros, zeros_like
from stepwise._ops.indexing import scatter_add, segment_sum, unique


@dataclass(frozen=True, eq=False)
class SparseRows:
    """A gradient that is zero but for some rows: that of a variable which is only ever indexed by row."""

    ids: Tensor
    """The rows, which `sw.grad` gives distinct and ascending. A row that is listed twice has the sum."""
    values: Tensor
    """A row of the gradient for each id."""
    shape: tuple[int, ...]
    """The variable's shape."""

    def to_dense(self) -> Tensor:
        """The gradient in the variable's whole shape."""
        return scatter_add(zeros(self.shape, self.values.dtype), self.ids, self.values)

    def _merged(self) -> SparseRows:
        """The same gradient with each row once, as any rule that is not linear needs it."""
        ids = base.indices(self.ids, "SparseRows")
        if ids.graph is not None and ids._nodes.value(ids) in ids._nodes.distinct_ids:
            return self
        values = sw.broadcast_to(self.values, (*sw.shape(ids), *self.shape[1:]))
        distinct, positions = unique(ids, return_inverse=True)
        return SparseRows(distinct, segment_sum(values, positions, sw.size(distinct, 0)), self.shape)

    def __mul__(self, scale: Like) -> SparseRows:
        return SparseRows(self.ids, self.values * scale, self.shape)

    __rmul__ = __mul__

    def __truediv__(self, scale: Like) -> SparseRows:
        return SparseRows(self.ids, self.values / scale, self.shape)

    def __neg__(self) -> SparseRows:
        return SparseRows(self.ids, -self.values, self.shape)


Gradient = Tensor | SparseRows


def grad(y: Tensor, xs: Any) -> Any:
    """The gradient of the scalar `y` with respect to `xs`: one tensor or variable, or a list or dict of them.

    It is `SparseRows` for a variable that is only indexed by row, and zeroes where `y` does not depend on it.
    Inside `sw.replicate`, each replica gets the gradient of its own `y`.
    """
    if isinstance(xs, Mapping):
        return dict(zip(xs, grad(y, list(xs.values())), strict=True))
    if isinstance(xs, Tensor) or not hasattr(xs, "__iter__"):
        return grad(y, [xs])[0]
    xs = list(xs)
    return [zeros_like(x) if g is None else g for x, g in zip(xs, grad_or_none(y, xs), strict=True)]


@exclusive
def grad_or_none(y: Tensor, xs: Sequence[Tensor]) -> list[Gradient | None]:
    """As `grad`, but with None where `y` does not depend on an `x`."""
    for operand in (y, *xs):
        if not isinstance(operand, Tensor):
            raise graph_error("grad", f"{operand!r:.80} is not a tensor")
    nodes = host([y, *xs])
    if nodes.graph is None:
        raise graph_error("grad", "it needs a tensor of some graph, such as an input or g.constant(...)")
    for x in xs:
        nodes.refuse_if_outlined(x, [nodes.value(y)[0]], "grad")
        if isinstance(x, sw.Variable):
            x._refuse_if_thawed(y)
    found = nodes.native.gradients(nodes.value(y), [nodes.value(x) for x in xs], nodes.scope, user_line())
    gradients: list[Gradient | None] = []
    for x, values in zip(xs, found, strict=True):
        parts = [Tensor(nodes, nodes.native.describe(node), output) for node, output in values]
        if parts and x in nodes.graph._gradient_nodes:
            nodes.graph._gradient_nodes[x].append(parts[-1]._node)
        if len(parts) == 2:
            nodes.distinct_ids.add(nodes.value(parts[0]))
            # Only a variable has a sparse gradient, and all its lengths are known.
            gradients.append(SparseRows(parts[0], parts[1], cast("tuple[int, ...]", x.shape)))
        else:
            gradients.append(parts[0] if parts else None)
    return gradients
