"""The greatest of each segment as PyTorch finds it: of several that tie, the first gets the gradient."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise._graph.tensor import Tensor


def first_greatest(values: Tensor, segments: Tensor, count: Any) -> Tensor:
    """For each segment of a vector, the position of its first greatest value, or -1 if it has none."""
    # Of duplicate ids the last wins, so the values are written in ascending order, and equal ones last first.
    order = sw.size(values, 0) - 1 - sw.argsort(sw.flip(values))
    return sw.scatter(sw.full([count], -1, "int64"), segments[order], order)


def greatest_rows(rows: Tensor, bags: Tensor, count: Any) -> Tensor:
    """The elementwise maximum of each bag's rows. An empty bag gives zeroes."""
    width = sw.size(rows, 1)
    cells = (bags[:, None] * width + sw.arange(width)).ravel()
    # An empty bag picks the last element, which is the padding's zero.
    winners = first_greatest(rows.ravel(), cells, count * width)
    return sw.pad(rows.ravel(), [(0, 1)])[winners].reshape(count, width)
