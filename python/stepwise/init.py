"""First values for variables. Each element is drawn where it lives, and depends only on the seed and on its
position in the whole variable, never on the shards.

Without a seed, the variable's name is the seed.
"""

from __future__ import annotations

import hashlib
import math
from collections.abc import Callable
from dataclasses import dataclass

from stepwise._graph.arguments import as_seed
from stepwise._graph.nodes import encode

__all__ = ["Initializer", "constant", "glorot_uniform", "he_normal", "normal", "ones", "uniform", "zeros"]


@dataclass(frozen=True)
class Initializer:
    """A random distribution, whose parameters may depend on the variable's shape."""

    distribution: str
    parameters: Callable[[tuple[int, ...]], dict[str, float]]
    seed: int | None

    def encode(self, name: str, shape: tuple[int, ...]) -> str:
        """The JSON of the native initializer for one variable."""
        named = int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little")
        seed = named if self.seed is None else as_seed(self.seed, "init")
        parameters = {key: float(value) for key, value in self.parameters(shape).items()}
        if not all(map(math.isfinite, parameters.values())):
            raise ValueError(f"{parameters} are not all finite")
        return encode({self.distribution: {**parameters, "seed": seed}})


def uniform(low: float = 0.0, high: float = 1.0, seed: int | None = None) -> Initializer:
    """Uniform from `low` up to `high`."""
    return Initializer("Uniform", lambda _: {"low": low, "high": high}, seed)


def normal(mean: float = 0.0, std: float = 1.0, seed: int | None = None) -> Initializer:
    """Normally distributed."""
    return Initializer("Normal", lambda _: {"mean": mean, "std": std}, seed)


def glorot_uniform(seed: int | None = None) -> Initializer:
    """Uniform, scaled for a weight matrix of shape (..., inputs, outputs) to keep variance both ways."""

    def parameters(shape: tuple[int, ...]) -> dict[str, float]:
        limit = math.sqrt(6 / sum(_fans(shape)))
        return {"low": -limit, "high": limit}

    return Initializer("Uniform", parameters, seed)


def he_normal(seed: int | None = None) -> Initializer:
    """Normal, scaled for a weight matrix of shape (..., inputs, outputs) that a relu follows."""
    return Initializer("Normal", lambda shape: {"mean": 0, "std": math.sqrt(2 / _fans(shape)[0])}, seed)


def constant(value: float) -> float:
    """The same number everywhere. A bare number does as well."""
    return value


def zeros() -> int:
    """Zero everywhere."""
    return 0


def ones() -> int:
    """One everywhere."""
    return 1


def _fans(shape: tuple[int, ...]) -> tuple[int, int]:
    inputs, outputs = (*shape, 1, 1)[:2] if len(shape) < 2 else shape[-2:]
    return max(inputs, 1), max(outputs, 1)
