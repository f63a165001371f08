"""Finds the code that made a call, and what its source says about that line."""

from __future__ import annotations

import ast
import functools
import linecache
import re
import sys
from types import FrameType

_BETWEEN = re.compile(r"stepwise\..*|torch\.overrides|torch\._tensor|typing_extensions")


def module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def package_of(frame: FrameType) -> str:
    return module_of(frame).partition(".")[0]


def find_caller(frame: FrameType | None = None) -> FrameType:
    """The nearest frame that is not this package's, and does not just pass a call on to a function mode."""
    frame = frame or sys._getframe(1)
    while frame.f_back and _BETWEEN.fullmatch(module_of(frame)):
        frame = frame.f_back
    return frame


def line_of(frame: FrameType) -> str:
    """The nearest line outside PyTorch and the standard library, to send a user to."""
    found: FrameType | None = frame
    while found and (package_of(found) in ("torch", "stepwise") or is_standard(found)):
        found = None if found.f_code.co_name == "call_module" else found.f_back
    frame = found or frame
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def is_standard(frame: FrameType) -> bool:
    return package_of(frame) in sys.stdlib_module_names and package_of(frame) != "__main__"


def required_truth(frame: FrameType) -> bool | None:
    """If the frame is in an `assert`, or an `if` that only raises, what its tensor must be not to raise."""
    return _validations(frame.f_code.co_filename).get(frame.f_lineno)


@functools.cache
def _validations(file: str) -> dict[int, bool]:
    try:
        tree = ast.parse("".join(linecache.getlines(file)))
    except SyntaxError:
        return {}
    found: dict[int, bool] = {}
    for node in ast.walk(tree):
        if not isinstance(node, ast.If | ast.Assert):
            continue
        only_raises = isinstance(node, ast.If) and not node.orelse and isinstance(node.body[-1], ast.Raise)
        if only_raises or isinstance(node, ast.Assert):
            test, required = node.test, not only_raises
            while isinstance(test, ast.UnaryOp) and isinstance(test.op, ast.Not):
                test, required = test.operand, not required
            # In `assert a or b`, neither is required by itself.
            unclear = (ast.Or if required else ast.And, ast.Not, ast.IfExp, ast.comprehension)
            if not any(isinstance(part, unclear) for part in ast.walk(test)):
                found |= dict.fromkeys(
                    range(node.lineno, (node.test.end_lineno or node.lineno) + 1), required
                )
    return found
