"""Finds the code that made a call, and what its source says about that line."""

from __future__ import annotations

import ast
import dis
import functools
import linecache
import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FrameType
from typing import Any, NamedTuple

_BETWEEN = re.compile(r"stepwise\..*|torch\.overrides|torch\._tensor|typing_extensions")
_OURS_OR_STANDARD = frozenset({*sys.stdlib_module_names, "stepwise"})
_SHOWS = re.compile(r"p?print|debug|info|warn|warning(_once)?|error|exception|critical")
_SHOWS_AS_A_STATEMENT = re.compile(r"_assert|echo|log|msg|success|trace|write\w*")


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


def is_installed(code: CodeType, scope: Mapping[str, Any]) -> bool:
    """Whether it is a library's, and not in a file of the user's own. `scope` has its globals."""
    package = str(scope.get("__name__")).partition(".")[0]
    return package != "__main__" and (package in _OURS_OR_STANDARD or "-packages" in code.co_filename)


def instructions_of(code: CodeType) -> Iterator[tuple[dis.Instruction, int | None]]:
    """Each with its line."""
    lines = {at: line for start, end, line in code.co_lines() for at in range(start, end, 2)}
    return ((it, lines.get(it.offset)) for it in dis.get_instructions(code))


def required_truth(frame: FrameType) -> bool | None:
    """If the frame is in an `assert`, or an `if` that only raises, what its tensor must be not to raise."""
    return statements(frame.f_code.co_filename).validations.get(frame.f_lineno)


def is_only_shown(frame: FrameType) -> bool:
    """Whether it is on a line that prints, logs or raises, or works for such a line of another file."""
    above: FrameType | None = frame
    while above and above.f_code.co_name != "call_module":
        is_relevant = above is frame or above.f_globals is not frame.f_globals
        is_users = package_of(above) not in ("torch", "stepwise") and not is_standard(above)
        if is_relevant and is_users and above.f_lineno in statements(above.f_code.co_filename).showing:
            return True
        above = above.f_back
    return False


class Statements(NamedTuple):
    """What the lines of a file are for, by their numbers."""

    validations: dict[int, bool]
    showing: set[int]
    discarding: set[int]
    """Those that keep no result, which includes those that are `showing`."""


@functools.cache
def statements(file: str) -> Statements:
    try:
        nodes = list(ast.walk(ast.parse("".join(linecache.getlines(file)))))
    except SyntaxError:
        nodes = []
    tests = _lines(it.test for it in nodes if isinstance(it, ast.If | ast.IfExp | ast.While))
    showing = _lines(filter(_shows, nodes)) - tests
    calls = (it for it in nodes if isinstance(it, ast.Expr) and isinstance(it.value, ast.Call))
    blocks = (it.context_expr for it in nodes if isinstance(it, ast.withitem) and not it.optional_vars)
    return Statements(_validations(nodes), showing, showing | (_lines([*calls, *blocks]) - tests))


def _lines(nodes: Iterable[Any]) -> set[int]:
    return {line for node in nodes for line in range(node.lineno, node.end_lineno + 1)}


def _shows(node: ast.AST) -> bool:
    call, names = (node.value, _SHOWS_AS_A_STATEMENT) if isinstance(node, ast.Expr) else (node, _SHOWS)
    if not isinstance(call, ast.Call):
        return isinstance(node, ast.Raise)
    return bool(names.fullmatch(getattr(call.func, "attr", getattr(call.func, "id", ""))))


def _validations(nodes: Iterable[ast.AST]) -> dict[int, bool]:
    found: dict[int, bool] = {}
    for node in nodes:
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
