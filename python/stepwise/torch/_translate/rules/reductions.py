"""Reductions and orderings along axes."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any

import stepwise as sw
from stepwise.torch._translate.rules.table import (
    Call,
    Length,
    Tensor,
    along,
    as_tensor,
    axes_of,
    axis_of,
    product,
    rule,
)

Dims = list[int] | int | None


def _reduction(function: Callable[..., Tensor], whole: str, along_dims: str) -> None:
    """Registers the overloads that take no axes, and those that take some and `keepdim`."""

    def reduce(x: Tensor, dims: Dims = None, keep: bool = False, *, call: Call) -> Tensor:
        return function(x.astype(call.dtype), axes_of(x, dims), keepdims=keep)

    rule(*whole.split())(lambda x, *, call: reduce(x, call=call))
    rule(*along_dims.split())(reduce)


_reduction(sw.sum, "sum", "sum.dim_IntList")
_reduction(sw.mean, "mean", "mean.dim")
_reduction(sw.prod, "prod", "prod.dim_int")
_reduction(sw.max, "max", "amax")
_reduction(sw.min, "min", "amin")
_reduction(sw.any, "any", "any.dim")
_reduction(sw.all, "all", "all.dim")
_reduction(sw.logsumexp, "", "logsumexp")


@rule("_is_all_true")
def is_all_true(x: Tensor) -> Tensor:
    """With this `torch.distributions` checks its arguments."""
    return sw.all(x)


@rule("any.dims")
def any_of(x: Tensor, dims: Dims, keep: bool) -> Tensor:
    return x if dims == [] else sw.any(x, axes_of(x, dims), keep)


def _squared_deviations(x: Tensor, dims: Dims, correction: Any, keep: bool) -> tuple[Tensor, Tensor]:
    """Their sum and its degrees of freedom, in float64, in which PyTorch sums them too."""
    x, axes = x.astype("float64"), axes_of(x, dims)
    count = product([sw.size(x, axis) for axis in axes])
    freedom = as_tensor(count - (1 if correction is None else correction), x.dtype).clip(0)
    mean = x.mean(axes, keepdims=True)
    # The gradients that go through the mean cancel, which infinite ones would not.
    centred = x - sw.where(sw.isfinite(mean) & (freedom > 0), mean, sw.stop_gradient(mean))
    return squared(centred).sum(axes, keepdims=keep), freedom


def squared(x: Tensor) -> Tensor:
    """As a product, since the slope of `sw.square` can overflow, and then turns a gradient of 0 into NaN."""
    return x * x


def _root(x: Tensor, degree: float = 2) -> Tensor:
    """A root whose gradient at 0 is 0, as PyTorch has it for norms and deviations."""
    is_zero = x == 0
    safe = sw.where(is_zero, 1, x)
    return sw.where(is_zero, 0, sw.sqrt(safe) if degree == 2 else safe ** (1 / degree))


@rule("var.correction")
def _variance(x: Tensor, dims: Dims, correction: Any, keep: bool) -> Tensor:
    total, freedom = _squared_deviations(x, dims, correction, keep)
    return (total / freedom).astype(x.dtype)


@rule("var.dim")
def variance_if_unbiased(x: Tensor, dims: Dims, unbiased: bool, keep: bool) -> Tensor:
    return _variance(x, dims, int(unbiased), keep)


@rule("std.correction")
def deviation(x: Tensor, dims: Dims, correction: Any, keep: bool) -> Tensor:
    total, freedom = _squared_deviations(x, dims, correction, keep)
    is_infinite = sw.isinf(total / freedom)
    return sw.where(is_infinite, math.inf, _root(total / sw.where(is_infinite, 1, freedom))).astype(x.dtype)


@rule("var_mean.correction")
def variance_and_mean(x: Tensor, dims: Dims, correction: Any, keep: bool) -> list[Tensor]:
    return [_variance(x, dims, correction, keep), x.mean(axes_of(x, dims), keepdims=keep)]


@rule("std_mean.correction")
def deviation_and_mean(x: Tensor, dims: Dims, correction: Any, keep: bool) -> list[Tensor]:
    return [deviation(x, dims, correction, keep), x.mean(axes_of(x, dims), keepdims=keep)]


@rule("linalg_vector_norm")
def norm(x: Tensor, order: float, dims: Dims, keep: bool, *, call: Call) -> Tensor:
    x, axes = x.astype(call.dtype), axes_of(x, dims)
    if math.isinf(order):
        return (sw.max if order > 0 else sw.min)(abs(x), axes, keep)
    if order in (0, 1):
        return (abs(x) if order else x != 0).sum(axes, keepdims=keep)
    if order == 2:
        return _root(squared(x).sum(axes, keepdims=keep))
    # In float32 the slope of a power can overflow where the norm does not.
    x = x.astype("float64")
    powers = sw.where(x == 0, 0 if order > 0 else math.inf, abs(sw.where(x == 0, 1, x)) ** order)
    return _root(powers.sum(axes, keepdims=keep), order).astype(call.dtype)


@rule("_cdist_forward", "cdist")
def distances(a: Tensor, b: Tensor, order: float, *, call: Call) -> Tensor:
    return norm(a[..., :, None, :] - b[..., None, :, :], order, -1, False, call=call)


@rule("dist")
def distance(a: Tensor, b: Tensor, order: float, *, call: Call) -> Tensor:
    return norm(a - b, order, None, False, call=call)


@rule("_pdist_forward")
def pairwise_distances(x: Tensor, order: float, *, call: Call) -> Tensor:
    rows = sw.arange(sw.size(x, 0))
    return distances(x, x, order, call=call)[rows[:, None] < rows]


def _position(function: Callable[..., Tensor]) -> Callable[..., Tensor]:
    return lambda x, dim, keep: function(x, dim if x.ndim else None, keep)


def _extreme(function: Callable[..., Tensor]) -> Callable[..., list[Tensor]]:
    def with_position(x: Tensor, dim: int, keep: bool) -> list[Tensor]:
        if not x.ndim:
            return [x, sw.zeros((), "int64")]
        places = function(x, dim, keepdims=True)
        results = [sw.take_along_axis(x, places, dim), places]
        return results if keep else [sw.squeeze(result, dim) for result in results]

    return with_position


rule("argmax")(_position(sw.argmax))
rule("argmin")(_position(sw.argmin))
rule("max.dim")(_extreme(sw.argmax))
rule("min.dim")(_extreme(sw.argmin))


@rule("cumsum")
def cumsum(x: Tensor, dim: int, *, call: Call) -> Tensor:
    return sw.cumsum(x.astype(call.dtype), dim) if x.ndim else x


@rule("cumprod")
def cumprod(x: Tensor, dim: int, *, call: Call) -> Tensor:
    if not x.ndim or 0 in x.shape:
        return x
    rows = sw.moveaxis(x.astype(call.dtype), dim, 0)
    _, products = sw.scan(
        lambda so_far, row: (so_far * row,) * 2, sw.ones(sw.shape(rows)[1:], call.dtype), rows
    )
    return sw.moveaxis(products, 0, dim)


def _running_extreme(replaces: Callable[[Tensor, Tensor], Tensor]) -> Callable[..., list[Tensor]]:
    def advance(best: list[Tensor], row: list[Tensor]) -> tuple[list[Tensor], Tensor]:
        is_better = replaces(row[0], best[0]) | sw.isnan(row[0])
        best = [sw.where(is_better, new, old) for new, old in zip(row, best, strict=True)]
        return best, best[1]

    def running(x: Tensor, dim: int) -> list[Tensor]:
        if not x.ndim or 0 in x.shape:
            return [x, sw.zeros_like(x, "int64")]
        rows = sw.stop_gradient(sw.moveaxis(x, dim, 0))
        _, places = sw.scan(
            advance, [rows[0], sw.zeros_like(rows[0], "int64")], [rows, sw.arange(sw.size(rows, 0))]
        )
        places = sw.moveaxis(places, 0, dim)
        return [sw.take_along_axis(x, places, dim), places]

    return running


rule("cummax")(_running_extreme(sw.greater_equal))
rule("cummin")(_running_extreme(sw.less_equal))


@rule("logcumsumexp")
def log_cumsum_exp(x: Tensor, dim: int) -> Tensor:
    if not x.ndim or 0 in x.shape:
        return x
    rows = sw.moveaxis(x, dim, 0)
    first = sw.full(sw.shape(rows)[1:], -math.inf, x.dtype)
    _, sums = sw.scan(lambda so_far, row: (sw.logsumexp(sw.stack([so_far, row]), 0),) * 2, first, rows)
    return sw.moveaxis(sums, 0, dim)


@rule("sort")
def sort(x: Tensor, dim: int, descending: bool) -> list[Tensor]:
    if not x.ndim:
        return [x, sw.zeros((), "int64")]
    if descending:
        # Reversing before and after keeps equal elements in their order.
        order = sw.size(x, dim) - 1 - sw.flip(sw.argsort(sw.flip(x, dim), dim), dim)
    else:
        order = sw.argsort(x, dim)
    return [sw.take_along_axis(x, order, dim), order]


@rule("sort.stable")
def stable_sort(x: Tensor, _stable: bool, dim: int, descending: bool) -> list[Tensor]:
    return sort(x, dim, descending)


@rule("topk")
def top_k(x: Tensor, k: Length, dim: int, largest: bool) -> list[Tensor]:
    if x.ndim and isinstance(k, int):
        return list(sw.top_k(x, k, dim, largest=largest))
    return [along(it, axis_of(x, dim), slice(k)) if x.ndim else it for it in sort(x, dim, largest)]
