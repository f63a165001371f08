"""A module's embedding tables that are looked up by key."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

import stepwise as sw
from stepwise._graph.nodes import setting
from stepwise._graph.origin import graph_error
from stepwise._graph.variable import by_key
from stepwise.init import distribution_of


def declare(
    graph: sw.Graph, name: str, owner: Any, keyed: sw.Keyed, shards: int, own: Any, first: Any, dtype: str
) -> sw.nn.KeyedEmbedding:
    """The table for the weight of `owner`, whose `own` first value may have given way to another, `first`."""
    from torch.nn import Embedding, EmbeddingBag

    if not isinstance(owner, Embedding | EmbeddingBag) or not isinstance(keyed, sw.Keyed):
        raise graph_error(
            "torch.load", f"keyed= maps an embedding's weight to sw.Keyed(), and cannot take {name!r}"
        )
    is_warm = isinstance(first, sw.init.Import)
    fresh = distribution_of(name, own if is_warm else first)
    if isinstance(fresh, sw.init.Initializer):
        fresh = dataclasses.replace(fresh, zero_row=None)
    if first is not own and not is_warm and np.ndim(first):
        raise graph_error("torch.load", f"the rows of {name!r} have no keys yet, so init cannot be an array")
    if is_warm and isinstance(first.rest, str | None):
        first = dataclasses.replace(first, rest=fresh)
    rows, width = owner.weight.shape
    return sw.nn.KeyedEmbedding(
        graph,
        name,
        **(dataclasses.asdict(keyed) | {"capacity": keyed.capacity or rows}),
        width=width,
        shards=shards,
        padding=owner.padding_idx,
        init=first if is_warm else fresh,
        dtype=dtype,
    )


def translating(
    tables: Mapping[str, sw.nn.KeyedEmbedding], add: Callable[..., list[Any]]
) -> Callable[..., list[Any]]:
    """`add`, which translates a call, with each of these tables looked up by key and used in no other way."""

    def add_by_key(*args: Any) -> list[Any]:
        with setting(by_key, {table.name: table for table in tables.values()}):
            outputs = add(*args)
        for name, table in tables.items():
            nodes, read = table.graph._nodes, table.weight._node
            roots = [nodes.value(x)[0] for x in outputs if isinstance(x, sw.Tensor)]
            if nodes.native.uses([], roots, [(read, read + 1)])[0]:
                raise graph_error(
                    "PyTorch module",
                    f"it uses the whole of {name!r}, whose rows can only be looked up by key",
                )
        return outputs

    return add_by_key
