"""What holds for a whole call of the user's, however many requests it makes.

Its stages share one patience. And once one has changed something, no error of a later one may deny that.
"""

from __future__ import annotations

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from stepwise._session import running
from stepwise.errors import Error, OutcomeUnknown, Overloaded, Unavailable

F = TypeVar("F", bound=Callable[..., Any])


@dataclass
class _Call:
    change: str | None = None
    """What it has done, if anything."""
    covers_refusals: bool = False


class _OpenCalls(threading.local):
    def __init__(self) -> None:
        self.calls: list[_Call] = []
        """The outermost first."""


_open = _OpenCalls()


@contextlib.contextmanager
def one_call(patience: contextlib.AbstractContextManager[None]) -> Iterator[None]:
    """Surrounds the stages of a call, which may itself be a stage of another."""
    call, depth = _Call(), len(_open.calls)
    try:
        _open.calls.append(call)
        with patience:
            yield
    except OutcomeUnknown:
        raise
    except Error as error:
        if call.change and (call.covers_refusals or isinstance(error, Unavailable | Overloaded)):
            raise OutcomeUnknown(f"{call.change}, but then: {error}") from error
        raise
    finally:
        del _open.calls[depth:]


def note_change(change: str, *, covers_refusals: bool = False) -> None:
    """From now on, a passing error of the calls that this thread is in is `OutcomeUnknown`.

    With `covers_refusals`, so is any error of the innermost. Made again, that can give the error itself.
    """
    for call in _open.calls:
        call.change = change
    if covers_refusals:
        _open.calls[-1].covers_refusals = True


def staged(method: F) -> F:
    """Marks a session's method as one call."""

    @functools.wraps(method)
    def within_budget(session: Any, *args: Any, **kwargs: Any) -> Any:
        running.check_call(session)
        with session._budget():
            return method(session, *args, **kwargs)

    return cast(F, within_budget)
