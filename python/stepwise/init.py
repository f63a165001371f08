"""First values for variables. Each element is drawn where it lives, and depends only on the seed and on its
position in the whole variable, never on the shards.

Without a seed, the variable's name is the seed.
"""

from __future__ import annotations

import fnmatch
import hashlib
import math
import os
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from stepwise._graph.arguments import as_seed
from stepwise._graph.nodes import encode
from stepwise._graph.origin import graph_error

__all__ = [
    "Columns",
    "Import",
    "Initializer",
    "Warm",
    "columns",
    "constant",
    "from_checkpoint",
    "from_file",
    "glorot_uniform",
    "he_normal",
    "normal",
    "ones",
    "uniform",
    "warm",
    "zeros",
]

REPEAT, APPEND = "repeat", "append"


@dataclass(frozen=True)
class Initializer:
    """A random distribution, whose parameters may depend on the variable's shape."""

    distribution: str
    parameters: Callable[[tuple[int, ...]], dict[str, float]]
    seed: int | None
    zero_row: int | None = None
    """A row that is zero instead, as an embedding table's padding row is."""
    is_measured: bool = False
    """Whether its parameters are those of a sample."""

    def encode(self, name: str, shape: tuple[int, ...]) -> str:
        """The JSON of the native initializer for one variable."""
        named = int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little")
        seed = named if self.seed is None else as_seed(self.seed, "init")
        parameters = {key: float(value) for key, value in self.parameters(shape).items()}
        if not all(map(math.isfinite, parameters.values())):
            raise ValueError(f"{parameters} are not all finite")
        return encode({self.distribution: {**parameters, "seed": seed, "zero_row": self.zero_row}})


@dataclass(frozen=True)
class Columns:
    """Where the positions along one axis of a saved variable go. Make one with `columns`."""

    runs: tuple[tuple[int, int, int], ...]
    """The first old position, the first new one and the length of each stretch that moves together."""
    length: int
    axis: int
    rest: Initializer | float

    def encode(self, name: str, shape: tuple[int, ...]) -> dict[str, Any]:
        """The fields of the native move for one variable."""
        if not -len(shape) <= self.axis < len(shape):
            raise graph_error(
                f"variable {name!r}", f"its shape {shape} has no axis {self.axis} to move along"
            )
        runs = [{"from": old, "to": {"start": new, "end": new + count}} for old, new, count in self.runs]
        return {"axis": self.axis % len(shape), "length": self.length, "runs": runs}


Rest = Initializer | Columns | float | str | None


@dataclass(frozen=True)
class Import:
    """Values from outside the graph. `source` gives the native source for the variable of a name."""

    source: Callable[[str], dict[str, Any]]
    rest: Rest = None
    state: bool = True
    is_optional: bool = False
    """Whether the source may lack it."""
    is_fork: bool = False
    """Whether the variable may be created only in an empty workspace."""
    reserved: int = 0
    """The rows that `"repeat"` leaves out, if no column of the graph says so."""
    warm: Warm | None = None
    """What made it, if it is part of a whole model's warm start."""
    names: tuple[str, ...] = ()
    """Those by which that may know the variable."""

    def __post_init__(self) -> None:
        if isinstance(self.rest, str) and self.rest != REPEAT:
            raise ValueError(
                f"rest is a number, an initializer, sw.init.columns or 'repeat', not {self.rest!r}"
            )

    @property
    def fill(self) -> Any:
        """What gives the elements that the source lacks."""
        if isinstance(self.rest, Columns):
            return self.rest.rest
        return 0 if isinstance(self.rest, str | None) else self.rest


@dataclass(frozen=True, eq=False)
class Warm:
    """A whole model's warm start. Make one with `warm`."""

    source: Callable[[str], dict[str, Any]]
    new: tuple[str, ...]
    moved: Mapping[str, Rest]
    state: bool
    _used_moves: set[str] = field(default_factory=set, repr=False)
    _used_new: set[str] = field(default_factory=set, repr=False)

    def __call__(self, name: str, own: Any, *aliases: str) -> Any:
        """What a variable starts as, given what it would start as otherwise, and any other names it has."""
        names = (name, *aliases)
        if self.is_new(*names):
            return own
        rest = self._rest(names)
        if isinstance(rest, str) and rest == APPEND:
            rest = distribution_of(name, own)
        return Import(self.source, rest, self.state, warm=self, names=names)

    def uses_own(self, *names: str) -> bool:
        """Whether any values of the variable of these names come from its own initializer."""
        return self.is_new(*names) or (isinstance(rest := self._rest(names), str) and rest == APPEND)

    def _rest(self, names: tuple[str, ...]) -> Rest | None:
        patterns = [it for it in names if it in self.moved]
        patterns += [it for it in self.moved if any(_matches(each, it) for each in names)]
        self._used_moves.update(patterns[:1])
        return self.moved[patterns[0]] if patterns else None

    def is_new(self, *names: str) -> bool:
        """Whether the variable of these names starts from its own initializer."""
        patterns = [it for it in self.new if any(_matches(name, it) for name in names)]
        self._used_new.update(patterns)
        return bool(patterns)

    def unused_new(self) -> list[str]:
        """The patterns in `new` that no variable has matched."""
        return [pattern for pattern in self.new if pattern not in self._used_new]

    def unused_moves(self) -> list[str]:
        """The patterns in `moved` that no variable has matched."""
        return [pattern for pattern in self.moved if pattern not in self._used_moves]


def _matches(name: str, pattern: str) -> bool:
    return name == pattern or fnmatch.fnmatchcase(name, pattern)


def distribution_of(name: str, own: Any) -> Initializer | float:
    """What gives more values like those that a variable starts with."""
    if own is None:
        raise graph_error(f"variable {name!r}", "it has no initializer for its new rows: give it one")
    if isinstance(own, Initializer) or not np.ndim(own):
        return own
    values = np.asarray(own)
    if values.min() == values.max():
        return values.flat[0].item()
    found = normal(float(values.mean(dtype="float64")), float(values.std(dtype="float64")))
    # One row of zeroes in a table is its padding.
    blank = np.flatnonzero(~values.any(axis=1)).tolist() if values.ndim == 2 else []
    return replace(found, is_measured=True, zero_row=blank[0] if len(blank) == 1 else None)


def warm(
    workspace: str,
    checkpoint: Any = None,
    *,
    new: Iterable[str] | str = (),
    moved: Mapping[str, Rest] | None = None,
    state: bool = True,
    owner: str | None = None,
) -> Warm:
    """Starts a whole model from a checkpoint, as the `init` of `sw.Graph`, `sw.torch.load` or a layer.

    Each variable takes the saved one of its name, with its optimizer state. If any is missing or has another
    shape, and `new` and `moved` do not account for that, `compile` makes none and lists them all.

    Args:
        workspace: As for `from_checkpoint`, like `checkpoint`, `state` and `owner`.
        new: Names, or patterns with `*`, of the variables that start from their own initializers.
            They may be of optimizer state.
        moved: By name or pattern, how a variable has changed: `columns`, `"repeat"`, or a number or an
            initializer for new rows and columns that come last. `"append"` takes its own initializer for
            those, or the mean and the deviation of its own first values if they are an array.
    """
    source = from_checkpoint(workspace, None, checkpoint, owner=owner).source
    new, moved = (new,) if isinstance(new, str) else tuple(new), dict(moved or {})
    if not all(isinstance(pattern, str) for pattern in (*new, *moved)):
        raise TypeError("new and moved take the names of variables, or patterns for them")
    return Warm(source, new, moved, bool(state))


def columns(
    old_to_new: Sequence[int] | np.ndarray, rest: Initializer | float = 0, *, axis: int = -1
) -> Columns:
    """Moves a saved variable's columns, for a warm start of a model whose features have changed.

    Args:
        old_to_new: For each saved column, its position in the new variable, or -1 to drop it.
        rest: A number or a random initializer for the other columns. With 0, a new input changes no output.
        axis: Where the columns lie. A layer's inputs are on the last axis in PyTorch, and on axis 0 in
            `sw.nn.Linear`.
    """
    new = np.asarray(old_to_new)
    if new.ndim != 1 or new.dtype.kind not in "iu" or (new < -1).any() or (new == -1).all():
        raise ValueError("old_to_new needs a new position, or -1, for each saved column, and must keep one")
    old = np.flatnonzero(new >= 0)
    old = old[np.argsort(new[old], kind="stable")]
    steps = np.diff(new[old].astype("int64"))
    if not steps.all():
        raise ValueError(f"old_to_new sends two columns to position {new[old][np.argmin(steps)]}")
    starts = np.flatnonzero(np.r_[True, (steps != 1) | (np.diff(old) != 1)])
    runs = zip(
        old[starts].tolist(),
        new[old[starts]].tolist(),
        np.diff(np.r_[starts, len(old)]).tolist(),
        strict=True,
    )
    return Columns(tuple(runs), len(new), axis, rest)


def from_checkpoint(
    workspace: str,
    name: str | None = None,
    checkpoint: Any = None,
    rest: Rest = None,
    *,
    state: bool = True,
    owner: str | None = None,
) -> Import:
    """A variable as a checkpoint of the same cluster has it, which the shards copy when the variable is made.

    The new variable may have any number of shards. Once it and its state exist, they no longer need the
    checkpoint, or that workspace.

    Args:
        workspace: The workspace that has the checkpoint. It must be yours, or shared with you.
        name: The variable's name there. By default it is the same as here.
        checkpoint: One of that workspace's `checkpoints()`, or its id or name. By default it is the one that
            was last saved or restored, and the same for all of a graph's variables.
        rest: Needed if the shapes differ. A number or a random initializer fills the rows and columns beyond
            the saved variable's. `columns` moves them. With `"repeat"`, row `r` starts as the saved row
            `r % saved_rows`, which grows a hashed table by a whole factor and changes no lookup.
        state: Whether its optimizer state, the variables named `NAME/...`, comes too where the source has it.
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

    return Import(source, rest, bool(state))


def from_file(
    path: str | os.PathLike[str], name: str | None = None, rest: Rest = None, *, state: bool = True
) -> Import:
    """A tensor in a safetensors file, which the shards read when the variable is made, and never again.

    Args:
        path: A file that all the shards' machines see, or an `s3://` URL. It must be under a read root.
        name: The tensor's name in the file. By default it is the variable's.
        rest: As for `from_checkpoint`, like `state`. But a file's rows cannot be repeated.
    """
    place = os.fspath(path)
    if not isinstance(place, str) or not isinstance(name, str | None):
        raise TypeError("from_file takes a path and a tensor's name")
    if place.startswith("s3://") and re.search(r"\?[A-Za-z_][\w.-]{3,}=", place):
        raise ValueError("from_file takes no settings after a `?`: give the agents the AWS_* variables")
    place = place if place.startswith("s3://") else os.path.abspath(place)
    return Import(
        lambda own_name: {"File": {"path": place, "tensor": own_name if name is None else name}},
        rest,
        bool(state),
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
