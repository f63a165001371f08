"""Division that rounds towards zero, for the importers. It negates no integer, as the least overflows."""

from __future__ import annotations

from stepwise._graph.tensor import Tensor
from stepwise._ops.elementwise import where


def fmod(a: Tensor, b: Tensor) -> Tensor:
    """The remainder that has the sign of `a`."""
    if a.dtype.kind == "f":
        return where(a < 0, -(-a % abs(b)), a % abs(b))
    floored = a % b
    return where((floored != 0) & ((a < 0) != (b < 0)), floored - b, floored)


def truncated_quotient(a: Tensor, b: Tensor) -> Tensor:
    """For integers."""
    return (a - fmod(a, b)) // b
