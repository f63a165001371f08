"""Finding the user's line, which every operation records and every error names."""

from __future__ import annotations

import os
import sys
from functools import cache

from stepwise.errors import GraphError

_PACKAGE = os.path.dirname(os.path.dirname(__file__)) + os.sep
# The benchmarks ship in the package, but are written as a user would write them.
_BENCH = _PACKAGE + "bench" + os.sep


@cache
def _is_library(filename: str) -> bool:
    if filename.startswith(_PACKAGE):
        return not filename.startswith(_BENCH)
    return os.path.basename(filename) == "contextlib.py"


def user_line() -> str:
    """The innermost line of the call stack that is outside Stepwise, as `file:line`."""
    frame = sys._getframe(1)
    while frame.f_back is not None and _is_library(frame.f_code.co_filename):
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def graph_error(operation: str, message: str) -> GraphError:
    """The error for a mistake on the user's current line."""
    return GraphError.of(operation, message, user_line())
