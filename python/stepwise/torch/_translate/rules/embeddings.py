"""Embedding tables. Each is looked up, so a step reads and updates only the rows that it uses."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise._graph.tensor import transferred
from stepwise._ops.winners import greatest_rows
from stepwise.torch._translate.rules.table import (
    Call,
    Tensor,
    Unsupported,
    checked,
    rows_of,
    rule,
    with_gradient_of,
)

TABLE_OPERATIONS = (
    "aten.embedding.default",
    "aten._embedding_bag.default",
    "aten._embedding_bag_forward_only.default",
    "stepwise.pooled.default",
)
"""The operations whose first argument is a table."""

_SUM, _MEAN, _MAX = range(3)


def old_padding_message(table: str, row: int) -> str:
    return (
        f"the padding row of {table!r} still has the random values that release 0.2 left there and hid: zero "
        f"it with the update model.variables[...].scatter_assign([{row}], 0), and save. If the values are "
        "meant, give the table a distribution in init="
    )


@rule("embedding")
def embedding(table: Tensor, ids: Tensor, padding: int, scales_by_frequency: bool, *, call: Call) -> Tensor:
    rows = rows_of(table, ids)
    if scales_by_frequency:
        _, inverse, counts = sw.unique(ids.ravel(), return_inverse=True, return_counts=True)
        rows = with_gradient_of(rows, rows / counts[inverse].reshape([*sw.shape(ids), 1]).astype(rows.dtype))
    if padding < 0:
        return rows
    if isinstance(table, sw.Variable) and call.context.old_padding.get(table.name):
        is_old = (ids == padding) & (rows[..., 0] == call.context.old_padding[table.name])
        rows = checked(~is_old, old_padding_message(table.name, padding), rows)
    return sw.where((ids == padding)[..., None], sw.stop_gradient(rows), rows)


@rule("_embedding_bag", "_embedding_bag_forward_only")
def embedding_bag(
    table: Tensor, ids: Tensor, offsets: Tensor, scales_by_frequency: bool, mode: int, _is_sparse: bool,
    weights: Tensor | None, has_last_offset: bool, padding: int,
) -> list[Tensor]:  # fmt: skip
    if scales_by_frequency:
        raise Unsupported("has no translation with scale_grad_by_freq")
    bounds = offsets if has_last_offset else sw.concatenate([offsets, sw.asarray([sw.size(ids, 0)])])
    lengths = bounds[1:] - bounds[:-1]
    count = sw.size(lengths, 0)
    bags = sw.repeat(sw.arange(count), lengths)
    if padding >= 0:
        kept = sw.flatnonzero(ids != padding)
        ids, bags, weights = ids[kept], bags[kept], None if weights is None else weights[kept]
        lengths = sw.segment_sum(sw.ones_like(bags), bags, count)
    rows = rows_of(table, ids)
    if mode == _MAX:
        return [greatest_rows(rows, bags, count)]
    sums = transferred(sw.segment_sum(rows if weights is None else rows * weights[:, None], bags, count))
    return [sums if mode == _SUM else sums / lengths.clip(1).astype(sums.dtype)[:, None]]


@rule("stepwise::pooled")
def pooled(*arguments: Any) -> Tensor:
    return embedding_bag(*arguments)[0]
