"""Replicas: a function traced once and run on many slices of a batch."""

from __future__ import annotations

import functools
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from stepwise._graph import trees
from stepwise._graph.arguments import as_int
from stepwise._graph.nodes import encode, setting
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit
from stepwise._graph.update import Update
from stepwise._ops.base import Like, promoted, pure, tensor

_JOIN, _SUM = encode("Join"), encode("ReplicaSum")

current: ContextVar[int | None] = ContextVar("replicas", default=None)
"""The number of replicas of the function that is being traced."""


def replicate(f: Callable[..., Any], n: int) -> Callable[..., Any]:
    """`f`, run on `n` slices of a batch. It is traced once, however many replicas there are.

    Each argument's first axis is split as `numpy.array_split` does, and the results are concatenated; scalar
    results are stacked. Arguments and results may be tuples, lists and dicts of tensors. Any other tensor
    that `f` uses is seen whole by every replica. With no arguments, replicas differ by `sw.replica_index()`
    and by their random numbers.

    Values cross between replicas through `sw.all_sum` and `sw.all_gather`, or by passing the results of one
    replicated function to the next.
    """
    n = as_int(n, "replicate", "the number of replicas", range(1, 2**32))
    split = encode({"Split": {"replicas": n}})

    @functools.wraps(f)
    def replicated(*args: Any, **kwargs: Any) -> Any:
        if current.get() is not None:
            raise graph_error("replicate", "replicas cannot be nested")
        args, kwargs = _map(lambda x: emit(split, [tensor(x, "replicate")]), (args, kwargs))
        with setting(current, n):
            return _map(all_gather, f(*args, **kwargs))

    return replicated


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
    return emit(encode({"ReplicaIndex": {"replicas": replicas}}))


def lift(x: Tensor, replicas: int | None) -> Tensor:
    """A copy of `x` in each replica, unless it is there already."""
    return x if replicas is None or x.replicas is not None else pure("select", _index(replicas) >= 0, x, x)


def join(x: Tensor) -> Tensor:
    """The replicas' tensors, concatenated."""
    return emit(_JOIN, [x])


def sum_of_replicas(x: Tensor) -> Tensor:
    """The sum of the replicas' tensors, if there are replicas."""
    return x if x.replicas is None else emit(_SUM, [x])
