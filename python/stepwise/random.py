"""Random tensors. Each element is a function of the seed, its position and some keys, and of nothing else.

So the same call gives the same numbers in every step, unless it has a `counter`: an integer scalar such as
a variable that each step adds 1 to, or a list of them. Inside `sw.replicate` the replica's index is a key as
well. Two calls with the same seed and keys draw from the same stream, so give each a seed of its own.
"""

from __future__ import annotations

from typing import Any

from stepwise._graph import dtypes, replicas
from stepwise._graph.arguments import as_int, as_seed, as_tuple
from stepwise._graph.tensor import Tensor
from stepwise._ops.base import Like, ShapeLike, gaps, pure, tensor

__all__ = ["bernoulli", "integers", "normal", "permutation", "uniform"]


def _draw(
    name: str, shape: ShapeLike, dtype: Any, seed: int, counter: Like | None, **attributes: int
) -> Tensor:
    fixed, lengths = gaps(shape, name)
    keys = [] if counter is None else [tensor(key, name) for key in as_tuple(counter)]
    if replicas.current.get() is not None:
        keys.append(replicas.replica_index())
    seed = as_seed(seed, name)
    return pure(
        name, *lengths, *keys, seed=seed, dtype=dtypes.as_dtype(dtype, name).name, shape=fixed, **attributes
    )


def _scaled(x: Tensor, scale: Like, shift: Like) -> Tensor:
    scaled = x if dtypes.is_weak(scale) and scale == 1 else x * scale
    return (scaled if dtypes.is_weak(shift) and shift == 0 else scaled + shift).astype(x.dtype)


def uniform(
    shape: ShapeLike = (),
    low: Like = 0.0,
    high: Like = 1.0,
    *,
    seed: int,
    counter: Like | None = None,
    dtype: Any = "float32",
) -> Tensor:
    """Floats that are uniform from `low` up to `high`."""
    return _scaled(_draw("random_uniform", shape, dtype, seed, counter), high - low, low)


def normal(
    shape: ShapeLike = (),
    mean: Like = 0.0,
    std: Like = 1.0,
    *,
    seed: int,
    counter: Like | None = None,
    dtype: Any = "float32",
) -> Tensor:
    """Floats that are normally distributed."""
    return _scaled(_draw("random_normal", shape, dtype, seed, counter), std, mean)


def integers(
    shape: ShapeLike, low: int, high: int, *, seed: int, counter: Like | None = None, dtype: Any = "int64"
) -> Tensor:
    """Integers that are uniform in `range(low, high)`."""
    low, high = as_int(low, "random_integers", "low"), as_int(high, "random_integers", "high")
    return _draw("random_integers", shape, dtype, seed, counter, low=low, high=high)


def bernoulli(shape: ShapeLike = (), p: Like = 0.5, *, seed: int, counter: Like | None = None) -> Tensor:
    """Booleans that are true with probability `p`."""
    return uniform(shape, seed=seed, counter=counter) < p


def permutation(n: int | Tensor, *, seed: int, counter: Like | None = None) -> Tensor:
    """`range(n)` in a random order."""
    return pure("argsort", uniform([n], seed=seed, counter=counter, dtype="float64"), axis=0)
