"""First values for variables. Each element is drawn where it lives, and depends only on the seed and on its
position in the whole variable, never on the shards.

Without a seed, the variable's name is the seed.
"""

from __future__ import annotations

import hashlib
import math
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from stepwise._graph.arguments import as_seed
from stepwise._graph.nodes import encode

__all__ = [
    "Import",
    "Initializer",
    "constant",
    "from_checkpoint",
    "from_file",
    "glorot_uniform",
    "he_normal",
    "normal",
    "ones",
    "uniform",
    "zeros",
]


@dataclass(frozen=True)
class Initializer:
    """A random distribution, whose parameters may depend on the variable's shape."""

    distribution: str
    parameters: Callable[[tuple[int, ...]], dict[str, float]]
    seed: int | None
    zero_row: int | None = None
    """A row that is zero instead, as an embedding table's padding row is."""

    def encode(self, name: str, shape: tuple[int, ...]) -> str:
        """The JSON of the native initializer for one variable."""
        named = int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little")
        seed = named if self.seed is None else as_seed(self.seed, "init")
        parameters = {key: float(value) for key, value in self.parameters(shape).items()}
        if not all(map(math.isfinite, parameters.values())):
            raise ValueError(f"{parameters} are not all finite")
        return encode({self.distribution: {**parameters, "seed": seed, "zero_row": self.zero_row}})


@dataclass(frozen=True)
class Import:
    """Values from outside the graph. `source` gives the native source for the variable of a name."""

    source: Callable[[str], dict[str, Any]]
    rest: Initializer | Any = 0


def from_checkpoint(
    workspace: str,
    name: str | None = None,
    checkpoint: Any = None,
    rest: Initializer | float = 0,
    *,
    owner: str | None = None,
) -> Import:
    """A variable as a checkpoint of the same cluster has it, which the shards copy when the variable is made.

    The new variable may be longer than the saved one along any axis, and have any number of shards. Once it
    exists it no longer needs the checkpoint, or that workspace.

    Args:
        workspace: The workspace that has the checkpoint. It must be yours, or shared with you.
        name: The variable's name there. By default it is the same as here.
        checkpoint: One of that workspace's `checkpoints()`, or its id. By default it is the one that was last
            saved or restored, and the same for all the variables that one step creates.
        rest: A number or a random initializer, for the rows and columns beyond the saved variable's.
        owner: The user whose workspace you mean. It is needed if that is somebody else, since anyone can
            make a workspace with a tempting name and share it with you.
    """
    checkpoint = getattr(checkpoint, "id", checkpoint)
    optional = (name, checkpoint, owner)
    if not isinstance(workspace, str) or not all(isinstance(it, str | None) for it in optional):
        raise TypeError(
            "from_checkpoint takes the names of a workspace, a variable and an owner, and a checkpoint"
        )

    def source(own_name: str) -> dict[str, Any]:
        variable = own_name if name is None else name
        saved = {"workspace": workspace, "variable": variable, "checkpoint": checkpoint, "owner": owner}
        return {"Checkpoint": saved}

    return Import(source, rest)


def from_file(path: str | os.PathLike[str], name: str | None = None, rest: Initializer | float = 0) -> Import:
    """A tensor in a safetensors file, which the shards read when the variable is made, and never again.

    Args:
        path: A file that all the shards' machines see, or an `s3://` URL. It must be under a read root.
        name: The tensor's name in the file. By default it is the variable's.
        rest: A number or a random initializer, for the rows and columns beyond the tensor's.
    """
    place = os.fspath(path)
    if not isinstance(place, str) or not isinstance(name, str | None):
        raise TypeError("from_file takes a path and a tensor's name")
    place = place if place.startswith("s3://") else os.path.abspath(place)
    return Import(
        lambda own_name: {"File": {"path": place, "tensor": own_name if name is None else name}}, rest
    )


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
