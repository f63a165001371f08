"""A module's embedding tables that are looked up by key."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

import stepwise as sw
from stepwise._graph import by_key
from stepwise._graph.nodes import setting
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import homes_of
from stepwise.init import distribution_of
from stepwise.torch._translate.rules.table import lookups

if TYPE_CHECKING:
    from stepwise._session.built import BuiltStep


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
    table = sw.nn.KeyedEmbedding(
        graph,
        name,
        **(dataclasses.asdict(keyed) | {"capacity": keyed.capacity or rows}),
        width=width,
        shards=shards,
        padding=owner.padding_idx,
        init=first if is_warm else fresh,
        dtype=dtype,
    )
    table._began_frozen = not owner.weight.requires_grad
    table._has_trained_rows = first is own and isinstance(own, np.ndarray) and _is_trained(own)
    return table


def _is_trained(rows: np.ndarray) -> bool:
    """Whether the columns differ, or go together, by far more than those of independent draws could."""
    sample = rows[:: max(1, len(rows) >> 14), :256].astype("float64")
    sample = sample[sample.any(axis=1)]
    if not sample.size or not (deviation := sample.std()):
        return False
    scaled = (sample - sample.mean()) / deviation
    together = np.triu(scaled.T @ scaled, 1)
    return bool(max(np.abs(scaled.sum(axis=0)).max(), np.abs(together).max()) > 12 * len(scaled) ** 0.5)


def paddings_of(module: Any, names: Iterable[str]) -> set[int | None]:
    """The `padding_idx` of each embedding that has a weight under one of its names."""
    from torch.nn import Embedding, EmbeddingBag

    owners = (module.get_submodule(it.rpartition(".")[0]) for it in names)
    return {it.padding_idx for it in owners if isinstance(it, Embedding | EmbeddingBag)}


def refuse_held_padding(table: sw.nn.KeyedEmbedding, session: sw.Session, step: BuiltStep, _: object) -> None:
    """For tied embeddings that differ in their padding. A server cannot tell that the key's row is hidden."""
    if table.padding is None or table.keys.name not in step.declared:
        return
    if table.padding in session.read(table.keys, homes_of(np.array([table.padding]), len(table.keys))):
        raise graph_error(
            table._operation,
            f"its padding key {table.padding} has a row from earlier training, which a server would use. "
            "Give all the embeddings that share it the same padding_idx",
        )


class ByKey:
    """Has the calls of a module look some of its tables up by key, and use them in no other way."""

    def __init__(self, tables: Mapping[str, sw.nn.KeyedEmbedding], shapes: Mapping[str, Any]) -> None:
        """`shapes` are those in the module, which need not have the tables' capacities."""
        self._tables = tables
        self._whole = {
            it.weight: sw.broadcast_to(it.weight.sum(0), shapes[name]) for name, it in tables.items()
        }

    def weights(self, variables: Mapping[str, sw.Variable]) -> dict[str, Any]:
        """What to translate with. A table is no variable there, so that no rule takes its rows by number."""
        return {name: self._whole.get(it, it) for name, it in variables.items()}

    def add(self, add: Callable[..., list[Any]], *args: Any) -> list[Any]:
        """Makes a call of `add`, which translates."""
        tables = {self._whole[it.weight]: it for it in self._tables.values()}
        with setting(lookups, tables), setting(by_key.is_exempt, True):
            outputs = add(*args)
        for name, table in self._tables.items():
            nodes, read = table.graph._nodes, table.weight._node
            roots = [nodes.value(x)[0] for x in outputs if isinstance(x, sw.Tensor)]
            if nodes.native.uses([], roots, [(read, read + 1)])[0]:
                raise graph_error(
                    "PyTorch module",
                    f"it uses the whole of {name!r}, whose rows can only be looked up by key",
                )
        return outputs
