"""What a session allows while `sw.fit` runs on it.

A loop can run its own batches again after a fault, and no other code. So its session makes no other change,
from any thread, and no session changes its variables from its own thread. Other clients may, and the loop
raises if a rollback undoes such a change: see `_fit/others.py`.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from stepwise.errors import InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.base import Session


@dataclass(eq=False)
class RunningLoop:
    """What the sessions of this process know of a loop."""

    prefix: str
    variables: frozenset[str]
    """Those that it reads or updates."""
    owns: Callable[[str], bool]
    """Whether it makes such a key."""
    drawing: int | None = None
    """The thread that is in its iterator of batches."""
    harmless: set[str] = field(default_factory=set)
    """The keys of its session's evaluations, where those do not say so themselves."""
    thread: int = field(default_factory=threading.get_ident)
    """The one that runs it, and its callbacks."""

    def refusal(self, what: str, when: str = "while the loop '{}' runs on this session") -> InvalidRequest:
        return InvalidRequest(
            f"{what} {when.format(self.prefix)}, since the loop could not repeat that after a fault. Make "
            "the change in the loop's step, with sw.when, sw.schedules or a feed; "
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
def running(session: Session, loop: RunningLoop, updated: Iterable[str]) -> Iterator[None]:
    """Gives a session to one loop, which updates these variables."""
    check_not_handed_on(session, updated, f"{loop.prefix}0")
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


def check_change(session: Session, variable: str, done: str) -> None:
    if loop := _loops.get(session):
        raise loop.refusal(f"{variable!r} cannot be {done}")
    check_not_handed_on(session, [variable])


def check_not_handed_on(session: Session, variables: Iterable[str], key: str = "") -> None:
    """Refuses a change that a loop's callback makes through another session. A crash could repeat it.

    Under one of the loop's own keys it is the loop's own work, which commits once.
    """
    for other, loop in list(_loops.items()):
        is_callback = other is not session and loop.thread == threading.get_ident()
        shared = loop.variables.intersection(variables) if is_callback else ()
        if shared and not loop.owns(key) and other._folder() == session._folder():
            raise loop.refusal(f"{min(shared)!r} cannot be changed", "from a callback of the loop '{}'")
