"""Keeps threads from building at the same time, since compiling a step adds to its graph too.

One lock serves all graphs: a draft or a branch does not know yet which graph it will be part of.
"""

from __future__ import annotations

import functools
import os
import threading
from collections.abc import Callable
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

building = threading.RLock()
"""Nothing may wait for a cluster while it holds this."""
os.register_at_fork(after_in_child=building._at_fork_reinit)  # type: ignore[attr-defined]


def exclusive(function: Callable[P, T]) -> Callable[P, T]:
    """`function`, during which no other thread changes a graph."""

    @functools.wraps(function)
    def locked(*args: P.args, **kwargs: P.kwargs) -> T:
        with building:
            return function(*args, **kwargs)

    return locked
