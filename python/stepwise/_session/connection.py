"""The native connection, with futures for its calls."""

from __future__ import annotations

import contextlib
import json
import os
import re
import stat
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from stepwise import _core
from stepwise._session import budgets
from stepwise._session.cancellable import Cancellable
from stepwise._session.settler import Settler
from stepwise.errors import InvalidRequest, SecurityWarning

Addresses = str | Iterable[str]
Folder = str | os.PathLike[str]


class BadAddresses(InvalidRequest, ValueError):
    """What was given does not name any masters."""


class Call(Cancellable):
    """A call under way."""

    def __init__(
        self,
        connection: Connection,
        finish: Callable[[Any], Any] = lambda value: value,
        key: str | None = None,
    ) -> None:
        super().__init__(key)
        self._connection = connection
        self._finish = finish
        self._failed_as: int | None = None

    def _settle(self, call: int, value: Any, error: BaseException | None) -> None:
        if error is None:
            self.set_result(self._finish(value))
        else:
            self._failed_as = call
            self.set_exception(error)

    def _invoke_callbacks(self) -> None:
        if self._done_callbacks:
            self._connection.settler.call_back(self, list(self._done_callbacks))

    def _wait_briefly(self, seconds: float) -> None:
        if not self._connection.settler.stand_in(self):
            super()._wait_briefly(seconds)


class StepCall(Call):
    """A step under way. If it fails for the cluster's reasons, so do later ones until that is looked at.

    No other call may stand in for it: a program that has seen a save fail does not yet know of its steps.
    """

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        if self._failed_as is not None:
            # Only now may later steps go ahead: the program knows, and can put its retries first.
            self._connection.native.notice(self._failed_as)
        return error


class Connection:
    """Owns a native connection and the threads that settle its futures."""

    def __init__(
        self,
        addresses: Addresses,
        names: tuple[str, str, str | None] | None,
        credentials: Folder | None,
        is_named: bool = False,
    ) -> None:
        self.masters = _masters(addresses)
        self.native = _core.Connection(
            self.masters,
            names,
            credentials or os.environ.get("STEPWISE_CREDENTIALS") or None,
            is_named,
        )
        if self.native.expiry_warning:
            warnings.warn(self.native.expiry_warning, SecurityWarning, stacklevel=4)
        self.settler = Settler(self.native)
        self._close = weakref.finalize(self, self.native.close)

    def call(self, request: Any) -> Any:
        """Makes a request, written as the protocol's `Request` is in JSON, and waits for its reply.

        The module `control` has a typed function for each request. Use those.
        """
        return self.native.call(json.dumps(request))

    def start(self, request: Any, finish: Callable[[Any], Any] = lambda value: value) -> Call:
        """Like `call`, but returns at once."""
        call = Call(self, finish)
        self.native.start_call(call, json.dumps(request))
        return call

    def budget(self) -> contextlib.AbstractContextManager[None]:
        """The calls that this thread makes in the block are stages of one: see `budgets`."""
        return budgets.one_call(self._shared_patience())

    @contextlib.contextmanager
    def _shared_patience(self) -> Iterator[None]:
        is_outermost = self.native.open_budget()
        try:
            yield
        finally:
            if is_outermost:
                self.native.close_budget()

    def close(self, wait: bool) -> None:
        self.native.seal()
        try:
            if wait:
                self.settler.join()
        finally:
            self._close()


def _masters(addresses: Addresses) -> list[str]:
    listed = addresses.split(",") if isinstance(addresses, str) else addresses
    masters = [str(address).strip() for address in listed] if isinstance(listed, Iterable) else []
    if not masters or not all(re.fullmatch(r"[^/]*:\d+", address) for address in masters):
        raise BadAddresses(f"addresses must be one or more of 'host:port', not {addresses!r}")
    return masters


def _close_sockets_in_fork() -> None:
    """The leader would otherwise not see the parent die. A descriptor stays taken, since its owner has it."""
    for descriptor, inode in _core.Connection.sockets():
        with contextlib.suppress(OSError):
            if stat.S_ISSOCK((found := os.fstat(descriptor)).st_mode) and found.st_ino == inode:
                with open(os.devnull) as nothing:
                    os.dup2(nothing.fileno(), descriptor, inheritable=False)


os.register_at_fork(after_in_child=_close_sockets_in_fork)
