"""Replaces functions while a module's code runs, without other threads or later code noticing."""

from __future__ import annotations

import builtins
import contextlib
import functools
import inspect
import io
import logging
import os
import shutil
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import torch

_CHANGE_A_PATH = ("link", "mkdir", "remove", "rename", "replace", "rmdir", "symlink", "truncate", "unlink")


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
def noting_seeds(found: list[int]) -> Iterator[None]:
    """Has `torch.manual_seed` add its seed to `found` instead."""

    def note(seed: int) -> torch.Generator:
        found.append(seed)
        return torch.default_generator

    with replacing(torch, "manual_seed", note), replacing(torch.random, "manual_seed", note):
        yield


@contextlib.contextmanager
def sparing_files(is_made_up: bool) -> Iterator[None]:
    """Keeps the module from saving its tensors, which are not the real ones.

    A made-up call, such as a thousandth that writes a checkpoint, also cannot make, change or remove a file.
    """
    real_open, real_os_open = io.open, os.open

    def harmless_open(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        is_written = not set(mode).isdisjoint("wax+") and not isinstance(file, int)
        return real_open(os.devnull if is_written else file, mode.replace("x", "w"), *args, **kwargs)

    def harmless_os_open(path: Any, flags: int, *args: Any, **kwargs: Any) -> int:
        if flags & (os.O_WRONLY | os.O_RDWR | os.O_CREAT):
            return real_os_open(os.devnull, os.O_RDWR)
        return real_os_open(path, flags, *args, **kwargs)

    def harmless_write(_: int, data: bytes) -> int:
        return len(data)

    def skip(*_: Any, **__: Any) -> None:
        pass

    patches: list[tuple[Any, str, Any]] = [(torch, "save", skip)]
    if is_made_up:
        patches += [(builtins, "open", harmless_open), (io, "open", harmless_open), (shutil, "rmtree", skip)]
        patches += [(os, "open", harmless_os_open), (os, "write", harmless_write)]
        patches += [(os, name, skip) for name in _CHANGE_A_PATH]
    with contextlib.ExitStack() as stack:
        if is_made_up:
            stack.callback(_reopen_logs)
        for patch in patches:
            stack.enter_context(replacing(*patch))
        yield


def _reopen_logs() -> None:
    """Has each handler that was given the null device open its own file when it is next used."""
    for handler in [reference() for reference in vars(logging)["_handlerList"]]:
        stream: Any = vars(handler).get("stream") if isinstance(handler, logging.FileHandler) else None
        if getattr(stream, "name", None) == os.devnull and handler.baseFilename != os.devnull:
            handler.stream = None
            stream.close()
