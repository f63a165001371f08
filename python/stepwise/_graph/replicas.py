"""Replicas: a function traced once and run on many slices of a batch."""

from __future__ import annotations

import functools
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NamedTuple

from stepwise._graph import dtypes, transfers, trees
from stepwise._graph.arguments import as_int
from stepwise._graph.nodes import ambient, encode, setting, watchers
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit
from stepwise._graph.update import Update
from stepwise._ops.base import Like, cast, promoted, pure, tensor
from stepwise._ops.elementwise import maximum
from stepwise._ops.reductions import cumsum

_JOIN, _SUM, _SPLIT_BY = encode("Join"), encode("ReplicaSum"), encode("SplitBy")

current: ContextVar[int | None] = ContextVar("replicas", default=None)
"""The number of replicas of the function that is being traced."""


class Ragged(NamedTuple):
    """A batch of lists, laid end to end, as `sw.nn.embedding_bag(table, *ragged)` takes it.

    `lengths` has an integer for each example, and they add up to the length of the first axis of `values`.
    The values may also be a tuple, list or dict of such tensors, such as ids and their weights, or another
    `Ragged` for lists of lists.
    """

    values: Any
    lengths: Any


def replicate(
    f: Callable[..., Any], n: int, *, balance: Like | None = None, transfer_dtype: Any = "float32"
) -> Callable[..., Any]:
    """`f`, run on `n` slices of a batch. It is traced once, however many replicas there are.

    Each argument's first axis is split as `numpy.array_split` does, and the results are concatenated; scalar
    results are stacked. Arguments and results may be tuples, lists and dicts of tensors. Any other tensor
    that `f` uses is seen whole by every replica. With no arguments, replicas differ by `sw.replica_index()`
    and by their random numbers. A slice may be empty, and its mean is then NaN: so return a loss for each
    example, and take the mean outside.

    An `sw.Ragged` is split by example: its lengths as any other argument, and its values to match them.

    `balance` has an integer for each example, such as the length of its history. Each replica then gets
    consecutive examples with about the same total, so the slices differ in size and the results keep their
    order. The same lengths always give the same slices. Sums over them may differ in their last bits from
    those without it.

    Values cross between replicas through `sw.all_sum` and `sw.all_gather`, or by passing the results of one
    replicated function to the next.

    A `transfer_dtype` of "bfloat16" halves what crosses between machines. `f` then sees each trainable
    float32 variable that it reads whole, and each sum of `sw.nn.embedding_bag`, rounded to the nearest
    bfloat16. Their gradients are rounded too, and so is each addition in a weight's sum over the replicas.
    """
    dtype = dtypes.as_dtype(transfer_dtype, "replicate", stored=True)
    if dtype.name not in ("float32", "bfloat16"):
        raise graph_error("replicate", f"the transfer_dtype is float32 or bfloat16, not {dtype}")
    n = as_int(n, "replicate", "the number of replicas", range(1, 2**32))

    @functools.wraps(f)
    def replicated(*args: Any, **kwargs: Any) -> Any:
        if current.get() is not None:
            raise graph_error("replicate", "replicas cannot be nested")
        args, kwargs = _split(_splitter(n, balance), (args, kwargs))
        half = transfers.HalfTransfers(n) if dtype.name == "bfloat16" else None
        with setting(current, n), setting(transfers.current, half):
            return _map(all_gather, f(*args, **kwargs))

    return replicated


def unreplicate(f: Callable[..., Any]) -> Callable[..., Any]:
    """`f`, run once on the examples of all the replicas that call it. Outside `sw.replicate` it is just `f`.

    Use it for a wide layer with sharded weights, such as a softmax over many classes. The examples then go
    to the shards, where otherwise all the weights go to every replica and a whole gradient comes back.

    Arguments that differ between replicas are concatenated, and the first of them has a row for each example.
    So must each result, of which a replica gets its own rows. Gradients are summed as they are outside
    replicas, so their last bits may differ from those of a plain call.
    """

    @functools.wraps(f)
    def once(*args: Any, **kwargs: Any) -> Any:
        if current.get() is None:
            return f(*args, **kwargs)
        joined: list[tuple[Tensor, Tensor]] = []

        def whole(leaf: Any) -> Any:
            if isinstance(leaf, Ragged):
                return Ragged(
                    lengths=whole(leaf.lengths), values=trees.map_leaves(whole, leaf.values, Ragged)
                )
            if not isinstance(leaf, Tensor) or leaf.replicas is None:
                return leaf
            if leaf.ndim == 0:
                raise graph_error(
                    "unreplicate", f"{leaf!r} differs between replicas, and has no rows to join"
                )
            joined.append((leaf, join(leaf)))
            return joined[-1][1]

        def own_rows(result: Any) -> Tensor:
            rows, (share, examples) = tensor(result, "unreplicate"), joined[0]
            if rows.replicas is not None:
                raise graph_error("unreplicate", "the function must get a replica's tensors as arguments")
            if rows.ndim == 0 or len({rows.shape[0], examples.shape[0]} - {None}) > 1:
                raise graph_error("unreplicate", f"a result needs a row for each example, unlike {rows!r}")
            return emit(_SPLIT_BY, [rows, pure("dim", share, axis=0)])

        args, kwargs = trees.map_leaves(whole, (args, kwargs), Ragged)
        if not joined:
            raise graph_error("unreplicate", "no argument differs between replicas")
        with setting(current, None), setting(transfers.current, None):
            results = f(*args, **kwargs)
        return _map(own_rows, results)

    return once


def rebalance(shares: dict[str, Any], by: str) -> dict[str, Any]:
    """Deals the replicas' examples among them again, by the lengths of the ragged one that has this name."""
    n = _required("balance")
    with setting(current, None), setting(transfers.current, None):
        whole = _map(join, shares)
        dealt: dict[str, Any] = _split(_splitter(n, whole[by].lengths), whole)
    return dealt


def _splitter(n: int, balance: Like | None) -> Callable[[Tensor], Tensor]:
    """What divides a tensor that has a row for each example."""
    evenly = encode({"Split": {"replicas": n}})
    if balance is None:
        return lambda x: emit(evenly, [x])
    lengths = tensor(balance, "replicate")
    if lengths.ndim != 1 or lengths.dtype.kind != "i":
        raise graph_error("replicate", f"balance needs an integer for each example, not {lengths!r}")
    # An empty example is not free.
    ends = cumsum(maximum(cast(lengths, dtypes.int64), 1))
    count = emit(evenly, [pure("balance", ends, parts=n)]).sum()
    return lambda x: emit(_SPLIT_BY, [x, count])


def _split(split: Callable[[Tensor], Tensor], tree: Any) -> Any:
    """Divides each tensor of `tree` among the replicas with `split`, but for the values of ragged ones."""

    def split_leaf(leaf: Any) -> Any:
        if not isinstance(leaf, Ragged):
            return leaf if isinstance(leaf, Update) else split(tensor(leaf, "replicate"))
        lengths = tensor(leaf.lengths, "replicate")
        if lengths.ndim == 0 or lengths.dtype.kind != "i":
            raise graph_error("replicate", f"a ragged argument's lengths must be integers, not {lengths!r}")
        lengths = split(lengths)
        count = cast(lengths, dtypes.int64).sum()
        return Ragged(_split(lambda x: emit(_SPLIT_BY, [x, count]), leaf.values), lengths)

    return trees.map_leaves(split_leaf, tree, Ragged)


def _map(function: Callable[[Any], Tensor], tree: Any) -> Any:
    """Applies `function` to the leaves, but for updates."""
    return trees.map_leaves(lambda leaf: leaf if isinstance(leaf, Update) else function(leaf), tree)


def replica_count() -> int:
    """How many replicas the enclosing `sw.replicate` has."""
    return _required("replica_count")


def replica_index() -> Tensor:
    """Which replica this is, as an int64 scalar."""
    return _index(_required("replica_index"))


def all_sum(x: Like) -> Tensor:
    """The sum of every replica's `x`, seen by all of them. The order of the sum is fixed."""
    (x,) = promoted("all_sum", x, numeric=True)
    return sum_of_replicas(lift(x, _required("all_sum")))


def all_mean(x: Like) -> Tensor:
    """The mean of every replica's `x`, seen by all of them."""
    return all_sum(x) / replica_count()


def all_gather(x: Like) -> Tensor:
    """Every replica's `x`, concatenated, or stacked if it is a scalar, and seen by all of them."""
    x = lift(tensor(x, "all_gather"), _required("all_gather"))
    return join(x if x.ndim else pure("expand_dims", x, axes=[0]))


def _required(operation: str) -> int:
    if (replicas := current.get()) is None:
        raise graph_error(operation, "it can be used only inside sw.replicate")
    return replicas


def _index(replicas: int) -> Tensor:
    op, nodes = encode({"ReplicaIndex": {"replicas": replicas}}), ambient.get()
    if nodes is None or not watchers.get() or not (nodes.scope and nodes.scope.after):
        return emit(op)
    # A branch takes the index from outside, where it must not wait for anything of the branch's.
    with nodes.scoped(after=()):
        index = emit(op)
    return pure("identity", index)


def lift(x: Tensor, replicas: int | None) -> Tensor:
    """A copy of `x` in each replica, unless it is there already."""
    return x if replicas is None or x.replicas is not None else pure("select", _index(replicas) >= 0, x, x)


def join(x: Tensor) -> Tensor:
    """The replicas' tensors, concatenated."""
    return emit(_JOIN, [x])


def sum_of_replicas(x: Tensor) -> Tensor:
    """The sum of the replicas' tensors, if there are replicas."""
    return x if x.replicas is None else emit(_SUM, [x])
