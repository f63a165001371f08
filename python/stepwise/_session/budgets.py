"""One bound on the waiting of a call that has several stages."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, TypeVar, cast

from stepwise._session import running

F = TypeVar("F", bound=Callable[..., Any])


def staged(method: F) -> F:
    """Marks a session's method whose calls to the cluster share one patience."""

    @functools.wraps(method)
    def within_budget(session: Any, *args: Any, **kwargs: Any) -> Any:
        running.check_call(session)
        with session._budget():
            return method(session, *args, **kwargs)

    return cast(F, within_budget)
