"""What a benchmark is given, and what it gives back."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

import stepwise as sw

Feeds = Mapping[str, np.ndarray]


@dataclass(frozen=True)
class Tasks:
    """The names of the tasks that a benchmark is sized for, machine by machine."""

    parameter: Sequence[str]
    compute: Sequence[str]
    speeds: Mapping[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Client:
    """One session's step. A benchmark's clients share a workspace, and the steps in flight between them."""

    fetch: Mapping[str, sw.Tensor]
    updates: Sequence[sw.Update]
    feeds: Callable[[int], Feeds] | None = None
    """The feeds of the nth step, the same whenever it is asked. It is called from several threads."""
    examples: int | None = None
    """How many a step trains on, if the figures are to have `examples_per_second`."""
