"""What a module leads to whose state can be neither copied nor put back."""

from __future__ import annotations

import io
import sys
import threading
import types
import zlib
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np

_STATELESS = """
    __future__ _contextvars _random _thread abc argparse array builtins collections configparser contextlib
    dataclasses datetime decimal enum fractions functools inspect json logging numbers numpy operator os
    pathlib random re stepwise string sympy torch triton types typing uuid weakref"""
"""Objects from these packages keep nothing between calls, or are watched in another way."""
_KNOWN = frozenset(_STATELESS.split())
# So many elements of an array are summed at a time.
_SUMMED_AT_ONCE = 1 << 16


class Unseen:
    """Iterators, arrays that are too large to copy, and objects such as queues, files and native ones."""

    def __init__(self) -> None:
        self.arrays: list[tuple[str, np.ndarray]] = []
        self.library_globals: set[str] = set()
        """The names of installed packages' globals. What one leads to is used only if some code names it."""
        self._iterators: list[str] = []
        self._objects: list[str] = []

    def add_if_opaque(self, name: str, value: Any) -> None:
        kind = type(value)
        is_code = issubclass(kind, type | threading.Thread) or hasattr(kind, "__get__")
        if issubclass(kind, Iterator) and not issubclass(kind, io.IOBase):
            self._iterators.append(name)
        elif not is_code and _package(kind) not in _KNOWN and any(map(_is_opaque, kind.__mro__)):
            self._objects.append(name)

    def checksums(self) -> list[int]:
        return [_checksum(x) for _, x in self.arrays]

    def used(
        self,
        mentioned: Collection[str],
        consulted: Collection[str],
        called: Collection[str],
        before: list[int],
    ) -> list[str]:
        """Those that may differ for a later call. `before` has the arrays' checksums from before this one."""
        sums = zip(self.arrays, before, self.checksums(), strict=True)
        idle = self.library_globals.difference(mentioned)
        named = [
            *(name for name in self._iterators if _last_name(name) in mentioned),
            *(name for name in self._objects if _last_name(name) in consulted),
        ]
        return [
            *(name for name in named if name.partition(".")[0] not in idle and _may_be_passed(name, called)),
            *(name for (name, _), old, new in sums if old != new),
        ]


def defaults_of(function: str) -> str:
    """The name for what a function's default arguments lead to."""
    return f"{function}()"


def _may_be_passed(path: str, called: Collection[str]) -> bool:
    """A default argument is not used by a call of some other function of the same name."""
    function, is_default, _ = path.partition("[")[0].partition("()")
    return not is_default or function in called


def _last_name(path: str) -> str:
    return path.partition("[")[0].rpartition(".")[2].removesuffix("()")


def _package(kind: type) -> str:
    return str(kind.__module__).partition(".")[0]


def _is_opaque(kind: type) -> bool:
    package = _package(kind)
    is_native = isinstance(vars(kind).get("__new__"), types.BuiltinFunctionType)
    is_standard = package in sys.stdlib_module_names and package != "__main__"
    return package not in _KNOWN and (is_native or is_standard)


def _checksum(x: np.ndarray) -> int:
    total = 0
    flags: Any = ["buffered", "external_loop", "refs_ok", "zerosize_ok"]
    stretch: Any
    for stretch in np.nditer(x, flags, buffersize=_SUMMED_AT_ONCE):
        total = zlib.crc32(stretch.tobytes(), total)
    return total
