"""Layers, written on the public API alone.

A layer declares its variables as `<name>/<part>` when it is made, and is then a function of tensors. Calling
it twice shares its weights. All of these are in `sw.nn` too.
"""

from __future__ import annotations

import dataclasses
import itertools
import math
import re
import zlib
from typing import Any, Literal

import numpy as np

import stepwise as sw
from stepwise._graph.arguments import as_int
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import transferred
from stepwise._ops.base import indices, promoted, pure, tensor

__all__ = [
    "Dropout", "Embedding", "EmbeddingBag", "Layer", "LayerNorm", "Linear", "MultiHeadAttention", "attention",
    "dropout", "embedding_bag", "layer_norm",
]  # fmt: skip

Pooling = Literal["sum", "mean"]


def embedding_bag(
    table: sw.Tensor | sw.nn.KeyedEmbedding,
    ids: Any,
    lengths: Any = None,
    *,
    mode: Pooling = "sum",
    weights: Any = None,
    parts: int = 1,
) -> sw.Tensor:
    """Pools the rows of `table` in each bag of ids. An empty bag gives zeroes.

    The bags are the last axis of `ids`. Or, with `lengths`, they lie end to end in a vector of ids. `weights`
    has the shape of `ids` and scales each row. A mean then divides by the sum of the bag's weights, and gives
    zeroes if that is 0.

    `parts` is for a table that is too large for one machine. It divides the rows into so many equal groups,
    and a bag's sum is that of its ids in the first group, plus that of its ids in the second, and so on. Each
    group then gets a machine, which sends one vector for each bag instead of the rows.
    """
    if mode not in ("sum", "mean"):
        raise sw.GraphError.of("embedding_bag", f"the mode is 'sum' or 'mean', not {mode!r}")
    if parts == 1:
        sums = _sum_bags(table[ids], table.ndim - 1, lengths, weights)
    else:
        sums = _sum_bags_in_parts(table, parts, indices(ids, "embedding_bag"), lengths, weights)
    if mode == "sum":
        return sums
    if weights is not None:
        dtype = sums.dtype if sums.dtype.kind == "f" else np.float64
        totals = _total_weights(sw.broadcast_to(sw.asarray(weights, dtype), sw.shape(ids)), lengths)
        return sums / _beside_rows(sw.where(totals == 0, math.inf, totals), table.ndim - 1)
    if lengths is None:
        return sums / sw.asarray(sw.size(ids, -1), sums.dtype).clip(1)
    return sums / _beside_rows(sw.asarray(lengths, sums.dtype).clip(1), table.ndim - 1)


def _total_weights(weights: sw.Tensor, lengths: Any) -> sw.Tensor:
    if lengths is None:
        return weights.sum(-1)
    count = sw.size(lengths, 0)
    return sw.segment_sum(weights, sw.repeat(sw.arange(count), lengths), count)


def _check_bags(id_axes: int, lengths: Any) -> None:
    if id_axes < 1 or (lengths is not None and id_axes > 1):
        wanted = "at least one axis" if lengths is None else "just one axis if there are lengths"
        raise sw.GraphError.of("embedding_bag", f"the ids need {wanted}, and have {id_axes}")


def _beside_rows(numbers: sw.Tensor, row_axes: int) -> sw.Tensor:
    return numbers[(..., *(None,) * row_axes)]


def _as_weights(weights: Any, dtype: np.dtype) -> sw.Tensor:
    """Rows of floats keep their type. Others are promoted, so that no weight is cut short."""
    return sw.asarray(weights, dtype if dtype.kind == "f" else None)


def _sum_bags(rows: sw.Tensor, row_axes: int, lengths: Any, weights: Any) -> sw.Tensor:
    _check_bags(rows.ndim - row_axes, lengths)
    if weights is not None:
        rows = rows * _beside_rows(_as_weights(weights, rows.dtype), row_axes)
    if lengths is None:
        return transferred(rows.sum(rows.ndim - row_axes - 1))
    count = sw.size(lengths, 0)
    return transferred(sw.segment_sum(rows, sw.repeat(sw.arange(count), lengths), count))


def _sum_bags_in_parts(table: Any, parts: int, ids: sw.Tensor, lengths: Any, weights: Any) -> sw.Tensor:
    parts = as_int(parts, "embedding_bag", "the number of parts", range(1, 2**32))
    if not isinstance(table, sw.Variable) or table.shards % parts:
        raise graph_error(
            "embedding_bag", f"{parts} parts need a variable whose shards they divide, not {table!r}"
        )
    _check_bags(ids.ndim, lengths)
    outer = sw.shape(ids)[:-1] if lengths is None else (sw.size(lengths, 0),)
    count, flat = outer[0] if len(outer) == 1 else math.prod(outer), ids.ravel()
    bags = sw.repeat(sw.arange(count), sw.asarray(sw.size(ids, -1)) if lengths is None else lengths)
    if weights is not None:
        weights = sw.broadcast_to(_as_weights(weights, table.computed_dtype), sw.shape(ids)).ravel()
    if lengths is not None:
        bags = sw.check(sw.size(bags, 0) == sw.size(flat, 0), "the lengths do not add up to the ids", bags)
    # The cuts decide the order of the sum, so they must not follow the shards.
    starts = [part * len(table) // parts for part in range(1, parts)]
    flat = flat.astype("int64") if starts[-1] >= 2**31 else flat
    # An id that is out of range falls to the first part or the last, whose lookup refuses it.
    middles = ((flat >= start) & (flat < end) for start, end in itertools.pairwise(starts))
    sums = []
    for mask in (flat < starts[0], *middles, flat >= starts[-1]):
        own = sw.flatnonzero(mask)
        rows = table[flat[own]]
        rows = rows if weights is None else rows * _beside_rows(weights[own], table.ndim - 1)
        sums.append(transferred(sw.segment_sum(rows, bags[own], count)))
    return sum(sums[1:], sums[0]).reshape(*outer, *table.shape[1:])


def _inverse_deviation(variance: sw.Tensor, epsilon: float) -> sw.Tensor:
    """`rsqrt(variance + epsilon)`, with a gradient that is right for a large variance too."""
    # The slope of `rsqrt` is a cube, which would underflow. A power of two for a unit changes no other bit.
    edge = 2.0 ** (np.finfo(variance.dtype).maxexp // 2)
    unit = sw.where(variance > edge, sw.asarray(edge**-0.5, variance.dtype), 1)
    return sw.rsqrt((variance + epsilon) * sw.square(unit)) * unit


def _nan_if_infinite(variance: sw.Tensor) -> sw.Tensor:
    """Dividing by infinity would give zeroes, which no check of the loss or of a gradient would notice."""
    return sw.where(sw.isinf(variance), math.nan, variance)


def layer_norm(x: sw.Tensor, scale: Any = None, bias: Any = None, epsilon: float = 1e-5) -> sw.Tensor:
    """Gives the last axis a mean of 0 and a variance of 1, and then scales and shifts it.

    A row whose variance overflows is NaN.
    """
    x, small = promoted("layer_norm", x, epsilon, floating=True)
    _, factor, shift = promoted(
        "layer_norm", x, 1 if scale is None else scale, -0.0 if bias is None else bias
    )
    if factor.dtype != x.dtype or not {factor.shape, shift.shape} <= {(), x.shape[-1:]}:
        return layer_norm(x, epsilon=epsilon) * factor + shift
    mean = x.mean(-1, keepdims=True)
    return pure("layer_norm", x, mean, factor, shift, small, overflows_to_nan=True, squares_by_product=False)


def dropout(x: sw.Tensor, rate: float, *, seed: int, counter: Any) -> sw.Tensor:
    """Zeroes each element with probability `rate`, and scales the rest to keep the mean.

    The choice is a function of `seed` and `counter`, as in `sw.random`, so a step that is retried repeats it.
    So does each round of a loop, unless `counter` is a list that holds the round's index too.
    """
    if not 0 <= rate < 1:
        raise sw.GraphError.of("dropout", f"the rate must be at least 0 and under 1, not {rate!r}")
    if rate == 0:
        return x
    return sw.where(sw.random.bernoulli(sw.shape(x), rate, seed=seed, counter=counter), 0, x / (1 - rate))


def attention(
    query: sw.Tensor,
    key: sw.Tensor,
    value: sw.Tensor,
    mask: Any = None,
    *,
    causal: bool = False,
    scale: float | None = None,
) -> sw.Tensor:
    """Scaled dot-product attention over tensors of shape (..., positions, features).

    `mask` broadcasts to (..., queries, keys), and is true where a query may look. With `causal`, none looks
    past its own position. A query that may look nowhere gives zeroes. A mask is never added to the scores. It
    may have the numbers 0 and 1, but not as floats that are fed or read: pass `mask == 1` for those.
    """
    return _attention(query, key, value, mask, causal, scale, is_interleaved=False)


def _attention(
    query: sw.Tensor,
    key: sw.Tensor,
    value: sw.Tensor,
    mask: Any,
    causal: bool,
    scale: Any,
    *,
    is_interleaved: bool,
) -> sw.Tensor:
    """Tensors that are interleaved have the shape (..., positions, heads, features)."""
    query = tensor(query, "attention")
    scale = sw.rsqrt(sw.asarray(sw.size(query, -1), query.dtype)) if scale is None else scale
    if getattr(scale, "ndim", 0):
        query, scale = query * scale, 1
    inputs = promoted("attention", value, key, query, scale, floating=True)
    mask = None if mask is None else _as_mask(mask)
    if causal:
        positions = -3 if is_interleaved else -2
        earlier = sw.arange(sw.size(key, positions)) <= sw.arange(sw.size(query, positions))[:, None]
        mask = earlier if mask is None else sw.logical_and(earlier, mask)
    if mask is not None:
        inputs.append(mask)
    return pure("attention", *inputs, is_interleaved=is_interleaved)


def _as_mask(given: Any) -> sw.Tensor:
    """Numbers must not be a mask that is meant to be added to the scores, where 0 lets a query look."""
    mask = tensor(given, "attention")
    if mask.dtype.kind == "b":
        return mask
    advice = (
        "Pass booleans that are true where a query may look: mask == 0 for one that is to be added to the "
        "scores, and mask == 1 for one of zeroes and ones"
    )
    nodes = mask._settle()
    if not nodes.native.is_indicator(nodes.value(mask)):
        raise sw.GraphError.of("attention", f"nothing shows whether a 0 in its mask hides a key. {advice}")
    looks = mask == 1
    return sw.check(looks | (mask == 0), f"attention's mask has numbers other than 0 and 1. {advice}", looks)


def _chosen(init: Any, name: str, default: sw.init.Initializer) -> Any:
    """What a layer's variable starts as, given the layer's `init`."""
    return default if init is None else init(name, default) if isinstance(init, sw.init.Warm) else init


def _bias_init(init: Any) -> Any:
    """The bias starts from wherever the weight does, if that has one."""
    if not isinstance(init, sw.init.Import):
        return init if isinstance(init, sw.init.Warm) else 0

    def source(name: str) -> dict[str, Any]:
        ((kind, fields),) = init.source(name.removesuffix("bias") + "weight").items()
        key = "variable" if kind == "Checkpoint" else "tensor"
        return {kind: fields | {key: re.sub(r"(weight|kernel)?(:0)?$", r"bias\2", fields[key], count=1)}}

    rest: Any = None if isinstance(init.rest, str | None) else 0
    if isinstance(init.rest, sw.init.Columns):
        rest = dataclasses.replace(init.rest, axis=0, rest=0) if init.rest.axis % 2 else None
    return sw.init.Import(source, rest, init.state, is_optional=True)


class Layer:
    """A function that owns the variables under its name."""

    def __init__(self, graph: sw.Graph, name: str) -> None:
        self.graph, self.name = graph, name

    @property
    def variables(self) -> list[sw.Variable]:
        """Those that can be trained."""
        named = self.graph.variables.items()
        return [v for name, v in named if name.startswith(f"{self.name}/") and v._is_to_train()]

    def __repr__(self) -> str:
        own = [v for name, v in self.graph.variables.items() if name.startswith(f"{self.name}/")]
        shapes = (f"{v.name.removeprefix(f'{self.name}/')}={v.shape}" for v in own if v.trainable)
        return f"{type(self).__name__}({', '.join([repr(self.name), *shapes])})"


class Linear(Layer):
    """`x @ weight + bias`, on the last axis.

    If `init` is a file or a checkpoint, the bias comes from there too, by the weight's name with `bias` for
    its `weight` or `kernel`. If there is none of that name, it starts at 0.
    """

    def __init__(
        self,
        graph: sw.Graph,
        name: str,
        inputs: int,
        outputs: int,
        *,
        bias: bool = True,
        init: Any = None,
        dtype: Any = "float32",
    ) -> None:
        super().__init__(graph, name)
        bias_init = _bias_init(init)
        init = _chosen(init, f"{name}/weight", sw.init.glorot_uniform())
        self.weight = graph.variable(f"{name}/weight", (inputs, outputs), dtype, init)
        self.bias = graph.variable(f"{name}/bias", (outputs,), dtype, bias_init) if bias else None

    def __call__(self, x: sw.Tensor) -> sw.Tensor:
        return x @ self.weight if self.bias is None else x @ self.weight + self.bias


class Embedding(Layer):
    """A row for each id. Only the rows that a step uses are read and updated."""

    def __init__(
        self,
        graph: sw.Graph,
        name: str,
        rows: int,
        width: int,
        *,
        shards: int = 1,
        init: Any = None,
        dtype: Any = "float32",
    ) -> None:
        super().__init__(graph, name)
        init = _chosen(init, f"{name}/weight", sw.init.normal(std=1 / math.sqrt(max(width, 1))))
        self.weight = graph.variable(f"{name}/weight", (rows, width), dtype, init, shards)

    def __call__(self, ids: Any) -> sw.Tensor:
        return self.weight[ids]


class EmbeddingBag(Embedding):
    """An `Embedding` whose rows are pooled by `embedding_bag`."""

    def __init__(
        self,
        graph: sw.Graph,
        name: str,
        rows: int,
        width: int,
        *,
        mode: Pooling = "sum",
        parts: int = 1,
        **table: Any,
    ) -> None:
        super().__init__(graph, name, rows, width, **table)
        self.mode, self.parts = mode, parts

    def __call__(self, ids: Any, lengths: Any = None, weights: Any = None) -> sw.Tensor:
        return embedding_bag(self.weight, ids, lengths, mode=self.mode, weights=weights, parts=self.parts)


class LayerNorm(Layer):
    """`layer_norm`, with a scale and a bias that are learned."""

    def __init__(
        self, graph: sw.Graph, name: str, width: int, *, epsilon: float = 1e-5, dtype: Any = "float32"
    ) -> None:
        super().__init__(graph, name)
        self.epsilon = epsilon
        self.scale = graph.variable(f"{name}/scale", (width,), dtype, init=1)
        self.bias = graph.variable(f"{name}/bias", (width,), dtype)

    def __call__(self, x: sw.Tensor) -> sw.Tensor:
        return layer_norm(x, self.scale, self.bias, self.epsilon)


class Dropout(Layer):
    """`dropout`, seeded by its name, differently at each call. The training step must advance `counter`.

    Calls are numbered as they are made, so a program that makes them in another order drops other elements.
    """

    def __init__(self, graph: sw.Graph, name: str, rate: float, counter: sw.Tensor) -> None:
        super().__init__(graph, name)
        self.rate, self.counter, self._calls = rate, counter, 0

    def __call__(self, x: sw.Tensor, training: bool = True) -> sw.Tensor:
        if not training:
            return x
        self._calls += 1
        return dropout(
            x, self.rate, seed=zlib.crc32(self.name.encode()) + (self._calls << 32), counter=self.counter
        )


class MultiHeadAttention(Layer):
    """`attention` in several heads, between projections. Inputs are (..., positions, width)."""

    def __init__(self, graph: sw.Graph, name: str, width: int, heads: int, *, dtype: Any = "float32") -> None:
        if heads < 1 or width % heads:
            raise sw.GraphError.of(name, f"a width of {width} does not divide into {heads} heads")
        super().__init__(graph, name)
        self.width, self.heads = width, heads
        self.query, self.key, self.value, self.output = (
            Linear(graph, f"{name}/{part}", width, width, dtype=dtype)
            for part in ("query", "key", "value", "output")
        )

    def __call__(
        self, x: sw.Tensor, memory: sw.Tensor | None = None, mask: Any = None, *, causal: bool = False
    ) -> sw.Tensor:
        """`x` attends to `memory`, or to itself. `mask` broadcasts to (..., heads, queries, keys)."""

        def by_head(y: sw.Tensor) -> sw.Tensor:
            return y.reshape(*sw.shape(y)[:-1], self.heads, self.width // self.heads)

        memory = x if memory is None else memory
        query, key, value = map(by_head, (self.query(x), self.key(memory), self.value(memory)))
        attended = _attention(query, key, value, mask, causal, None, is_interleaved=True)
        return self.output(attended.reshape(*sw.shape(attended)[:-2], self.width))
