"""What a session allows while `sw.fit` runs on it.

A loop can run its own batches again after a fault, and no other code. So its session makes no other change,
from any thread. Other sessions may, and the loop raises if a rollback undoes theirs: see `_fit/others.py`.
"""

from __future__ import annotations

import contextlib
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from stepwise._session.records import Commit
from stepwise.errors import InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.base import Session


@dataclass(eq=False)
class RunningLoop:
    """What the sessions of this process know of a loop, and what they tell it."""

    prefix: str
    variables: frozenset[str]
    """Those that it reads or updates."""
    owns: Callable[[str], bool]
    """Whether it makes such a key."""
    drawing: int | None = None
    """The thread that is in its iterator of batches."""
    harmless: set[str] = field(default_factory=set)
    """The keys of its session's evaluations, where those do not say so themselves."""
    steps: deque[int] = field(default_factory=deque)
    """The numbers of its session's steps, as they commit."""
    last_change: Commit | None = None
    """The last step that it knows of by which another session changed its variables."""

    def refusal(self, what: str) -> InvalidRequest:
        return InvalidRequest(
            f"{what} while the loop '{self.prefix}' runs on this session, since the loop could not repeat "
            "that after a fault. Make the change in the loop's step, with sw.when, sw.schedules or a feed; "
            "or make it between two loops"
        )

    def check_call(self) -> None:
        """Refuses a call from the iterator. A generator that had met a fault could not be asked again."""
        if self.drawing == threading.get_ident():
            raise InvalidRequest(
                f"the iterator of the loop '{self.prefix}' cannot use the loop's session, since a fault "
                "would end it. Give fit a function of the index, which it can call again"
            )

    @contextlib.contextmanager
    def in_iterator(self) -> Iterator[None]:
        try:
            self.drawing = threading.get_ident()
            yield
        finally:
            self.drawing = None


_loops: dict[Session, RunningLoop] = {}


def loop_of(session: Session) -> RunningLoop | None:
    return _loops.get(session)


@contextlib.contextmanager
def running(session: Session, loop: RunningLoop) -> Iterator[None]:
    """Gives a session to one loop."""
    try:
        if (first := _loops.setdefault(session, loop)) is not loop:
            raise InvalidRequest(
                f"the loop '{first.prefix}' is still running on this session. Start this one after it has "
                "returned, or on a session of its own. To evaluate, use step.run or step.submit"
            )
        yield
    finally:
        if _loops.get(session) is loop:
            del _loops[session]


def check_call(session: Session) -> None:
    """For a call that changes nothing, but can meet a fault."""
    if loop := _loops.get(session):
        loop.check_call()


def check_change(session: Session, what: str) -> None:
    if loop := _loops.get(session):
        raise loop.refusal(what)


def tell_of_change(session: Session, commit: Commit, variables: Iterable[str]) -> None:
    """Tells this process's other loops, since nothing would list the step if the masters' log were lost."""
    for other, loop in list(_loops.items()):
        is_shared = other is not session and not loop.variables.isdisjoint(variables)
        if is_shared and other._folder() == session._folder():
            loop.last_change = commit
