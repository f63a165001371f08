"""Replaces functions while a module's code runs, without other threads or later code noticing."""

from __future__ import annotations

import contextlib
import functools
import gc
import inspect
import logging
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import torch


@contextlib.contextmanager
def replacing(home: Any, name: str, patch: Callable[..., Any]) -> Iterator[None]:
    """The replacement holds only in this thread and this block, even for code that keeps a reference."""
    original, threads = getattr(home, name), {threading.get_ident()}

    @functools.wraps(original)
    def either(*args: Any, **kwargs: Any) -> Any:
        return (patch if threading.get_ident() in threads else original)(*args, **kwargs)

    is_static = isinstance(inspect.getattr_static(home, name), staticmethod | classmethod)
    try:
        with mock.patch.object(home, name, staticmethod(either) if is_static else either):
            yield
    finally:
        threads.clear()


@contextlib.contextmanager
def quietly() -> Iterator[None]:
    """Drops this thread's logs and errors. `sys.stderr` stays, as a handler that is made now keeps it."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(replacing(logging.Logger, "isEnabledFor", lambda *_: False))
        # There may be no stream, or one that takes no attributes.
        with contextlib.suppress(AttributeError):
            stack.enter_context(replacing(sys.stderr, "write", len))
        yield


@contextlib.contextmanager
def uncollected() -> Iterator[None]:
    """Puts garbage collection off. It is slow here, and its callbacks would pass for the module's code."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@contextlib.contextmanager
def noting_seeds(found: list[Any]) -> Iterator[None]:
    """Has `torch.manual_seed` add its seed to `found` instead."""

    def note(seed: int) -> torch.Generator:
        found.append(seed)
        return torch.default_generator

    with replacing(torch, "manual_seed", note), replacing(torch.random, "manual_seed", note):
        yield
