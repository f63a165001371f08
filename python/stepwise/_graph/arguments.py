"""Checking the plain Python arguments of operations: counts, shapes and axes."""

from __future__ import annotations

import operator
from collections.abc import Iterable
from typing import Any

from stepwise._graph.origin import graph_error

_INT64 = range(-(2**63), 2**63)


def as_int(value: Any, operation: str, what: str, allowed: range = _INT64) -> int:
    """An integer that is known now, and not only when a step runs."""
    try:
        number = operator.index(value)
    except TypeError:
        raise graph_error(operation, f"{what} must be an integer, not {value!r:.80}") from None
    if number not in allowed:
        raise graph_error(
            operation, f"{what} must be from {allowed.start} to {allowed.stop - 1}, not {number}"
        )
    return number


def as_seed(value: Any, operation: str) -> int:
    """Any 64-bit integer, signed or not, as an unsigned one."""
    return as_int(value, operation, "the seed", range(-(2**63), 2**64)) % 2**64


def as_tuple(values: Any) -> tuple[Any, ...]:
    """Several values, where one may also be given bare."""
    return tuple(values) if isinstance(values, Iterable) and getattr(values, "ndim", 1) != 0 else (values,)


def as_lengths(shape: Any, operation: str, free: bool = False) -> tuple[Any, ...]:
    """A shape of fixed lengths. With `free`, None stands for a length that varies."""
    if isinstance(shape, str) or getattr(shape, "ndim", 0) > 1:
        raise graph_error(operation, f"it needs a shape, such as (3, 4) or (), and not {shape!r:.80}")
    if free and any(isinstance(length, int) and length == -1 for length in as_tuple(shape)):
        raise graph_error(operation, "a length that varies is None, not -1")
    return tuple(
        None
        if free and length is None
        else as_int(length, operation, f"each length of {shape!r:.80}", range(2**63))
        for length in as_tuple(shape)
    )


def as_axis(axis: Any, rank: int, operation: str) -> int:
    """An axis counted from the front."""
    number = as_int(axis, operation, "an axis")
    if not -rank <= number < rank:
        raise graph_error(operation, f"axis {number} is out of range for {rank} axes")
    return number % rank


def as_axes(axes: Any, rank: int, operation: str) -> list[int]:
    """Distinct axes counted from the front. None means all."""
    numbers = (
        list(range(rank)) if axes is None else [as_axis(axis, rank, operation) for axis in as_tuple(axes)]
    )
    if len(set(numbers)) != len(numbers):
        raise graph_error(operation, f"{axes} names an axis twice")
    return numbers
