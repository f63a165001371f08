"""The bound on saves that queue behind each other. It is the rule of the simulator's `checks/bounded.rs`.

A save may wait behind others for as long as the store confirms those, since that store is not silent.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .rules import BOUND_SECONDS

BOUND_AFTER_BACKLOG_SECONDS = 25
"""It is less than is promised, and all that a client should need."""


class TimedCall(NamedTuple):
    """A step or a save that has ended."""

    is_save: bool
    start: float
    end: float
    has_succeeded: bool
    what: str = ""


def is_in_time(call: TimedCall, queue: Iterable[TimedCall], struck: Sequence[tuple[float, float]]) -> bool:
    """Takes all the calls of its workspace, and the times at which a node was dead or frozen.

    A save's clock starts again when an earlier one is confirmed outside those times, unless it has run out.
    """
    deadline = call.start + BOUND_SECONDS
    ahead = [it.end for it in queue if it.is_save and it.has_succeeded and it.start < call.start]
    for moved in sorted(ahead) if call.is_save else ():
        if moved <= deadline and not any(start <= moved <= end for start, end in struck):
            deadline = max(deadline, moved + BOUND_AFTER_BACKLOG_SECONDS)
    return call.end <= deadline
