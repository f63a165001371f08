"""The questions of a module's that the tracer cannot answer as PyTorch would.

It may ask whether it is being compiled, for a parameter's gradient, or for a tensor's values. That is
harmless if it only logs. To find out, it is traced once for each way in which they could be answered.
"""

from __future__ import annotations

import ast
import contextlib
import dis
import functools
import linecache
import re
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from types import CodeType, FrameType
from typing import Any, TypeVar

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from stepwise.torch._accidents import is_for_want_of_values
from stepwise.torch._idioms import TRUSTED, validations
from stepwise.torch._patches import replacing
from stepwise.torch._program import UnsupportedModel
from stepwise.torch._weights import dtype_name

T = TypeVar("T")

ASKED = (
    "the forward pass asks whether it is being compiled, or for a parameter's .grad, and may then compute "
    "something else than in PyTorch: keep only the branch that is meant, log by .item(), or load it with "
    "real values"
)
FALLS_BACK = (
    "on a path that tracing does not take, the forward pass computes something else in a try, after a check "
    "of its own fails, or in a later call: choose with torch.where, and keep such state in a buffer"
)

NUMBERS = "numbers"
"""The topic of the questions for which numbers are made up."""

MOST_PATHS, _MOST_FAILING_PATHS = 16, 128
# A loop may ask until it gets another answer.
_MOST_ANSWERS = 64
_BETWEEN = re.compile(r"stepwise\..*|torch\.overrides|torch\._tensor|typing_extensions")
_PASSES_IT_ON = re.compile(r"_?is_\w*(compil|export|trac)\w*")
_COMPARISONS = (torch.allclose, torch.Tensor.allclose, torch.equal, torch.Tensor.equal)
_READS = (torch.Tensor.__float__, torch.Tensor.__int__, torch.Tensor.numpy, torch.Tensor.__array__)
_BRANCHES = (ast.BoolOp, ast.Compare, ast.IfExp, ast.NamedExpr)
_JUMPS = (ast.Return, ast.Break, ast.Continue)
_SUPPRESSES_NOTHING = re.compile(
    r".*\b(\w+_grad|set_grad_enabled|inference_mode|autocast|record_function)\(.*"
)
LOGS = re.compile(r"p?print|_?log(_\w+)?|debug|info|warn(ing)?|error|critical|write|add_(scalars?|histogram)")
"""The names of functions that are trusted only to log."""


class Questions(TorchFunctionMode):
    """Notes them, and answers those about values if it has a script."""

    def __init__(self, is_eager: bool = False, script: Sequence[bool] | None = None) -> None:
        """If it `is_eager`, the module is told that it is not compiled. After the script, answers are no."""
        super().__init__()
        self._is_eager, self.script = is_eager, script
        self.places: set[tuple[str, int]] = set()
        """The lines at which it was given an answer that PyTorch might not give."""
        self.answers: list[bool] = []
        """Those of the latest call."""
        self.checks = 0
        """How many checks it has asked about in that call."""
        self.by_topic: dict[str, bool] = {}
        """The answer to all the questions on each topic, such as `NUMBERS`."""
        self.failed: list[CodeType] = []
        """The code of each check that was made to fail."""
        self.has_catchable_checks = False
        """Whether it made a check after whose failure it might have gone on."""
        self.has_gaps = False
        """Whether an answer that stands for many reached a call which may do more than log."""

    @contextlib.contextmanager
    def answering(self) -> Iterator[None]:
        """Holds for one call of the module."""
        self.answers, self.checks, self.by_topic, self.failed = [], 0, {}, []
        with contextlib.ExitStack() as stack:
            stack.enter_context(_answered_by(torch.compiler.is_compiling, self._is_compiled))
            stack.enter_context(_answered_by(torch.compiler.is_exporting, self._is_compiled))
            stack.enter_context(replacing(torch, "_check", functools.partial(self._check, torch._check)))
            if self.script is not None:
                for kind, name in (
                    (torch.SymBool, "__bool__"),
                    (torch.SymFloat, "__bool__"),
                    (torch.SymFloat, "__float__"),
                    (torch.SymFloat, "__int__"),
                    (torch.SymInt, "__int__"),
                ):
                    stack.enter_context(
                        replacing(kind, name, functools.partial(self._read, getattr(kind, name)))
                    )
                for kind in (torch.SymFloat, torch.SymInt):
                    stack.enter_context(replacing(kind, "__format__", lambda x, _: str(x)))
            stack.enter_context(self)
            yield

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if (
            function == torch.Tensor.grad.__get__
            and args[0].requires_grad
            and package_of(find_asker()) != "torch"
        ):
            self._note(find_asker())
            if self.script is not None and self._answer("gradients"):
                return torch.rand_like(args[0].detach())
        if self.script is not None and function is torch.Tensor.__format__:
            return "a tensor"
        if self.script is not None and function is torch.Tensor.item:
            # A log may need a real number, as JSON does.
            asker = find_asker()
            if asker.f_lineno in logging_lines(asker.f_code.co_filename, by_name=True):
                return np.ones((), dtype_name(args[0].dtype)).item()
        if self.script is not None and function in _COMPARISONS and len(self.answers) < _MOST_ANSWERS:
            # Even a call of these that fails would stay in the program.
            return self._decide(find_asker(), lambda: _compared(function, *args, **(kwargs or {})))
        if self.script is not None and function in (torch.Tensor.__bool__, *_READS):
            return self._read(function, *args, **(kwargs or {}))
        return function(*args, **(kwargs or {}))

    def passes(self, asker: FrameType) -> bool:
        """Whether a check does. It is a question only if the module may go on after it has failed."""
        if not _may_go_on(asker):
            return True
        self.has_catchable_checks = True
        if self.script is None or len(self.failed) >= _MOST_ANSWERS:
            return True
        self.checks += 1
        # Those after the first failure share an answer, which still tries each number of failures.
        if fails := self._answer("checks" if self.failed else None):
            self.failed.append(asker.f_code)
        return not fails

    def _check(self, check: Any, condition: Any, *args: Any, **kwargs: Any) -> None:
        asker = find_asker()
        is_open = isinstance(condition, torch.SymBool) and condition.node.hint is None
        if is_open and package_of(asker) != "torch" and not self.passes(asker):
            self.failed[-1], condition = torch._check_with.__code__, False
        check(condition, *args, **kwargs)

    def _is_compiled(self) -> bool:
        asker = find_asker()
        while asker.f_back and _PASSES_IT_ON.fullmatch(asker.f_code.co_name):
            asker = find_asker(asker.f_back)
        if package_of(asker) in TRUSTED:
            return True
        if not self._is_eager:
            self._note(asker)
        return not self._is_eager

    def _note(self, asker: FrameType) -> None:
        self.places.add((asker.f_code.co_filename, asker.f_lineno))

    def _read(self, function: Any, x: Any, *args: Any, **kwargs: Any) -> Any:
        try:
            return function(x, *args, **kwargs)
        except Exception as error:
            asker, name = find_asker(), function.__name__
            is_open = is_for_want_of_values(error) and len(self.answers) < _MOST_ANSWERS
            if not is_open or package_of(asker) == "torch":
                raise
            if name == "__bool__":
                return self._decide(asker, lambda: _truth(x))
            # Numbers cannot all be tried, so one is made up only where nothing can branch on it.
            if asker.f_lineno not in logging_lines(asker.f_code.co_filename):
                raise
        self._note(asker)
        self.has_gaps |= asker.f_lineno not in logging_lines(asker.f_code.co_filename, by_name=True)
        number = 2**20 if self._answer(NUMBERS) else 0.125
        if name in ("__float__", "__int__"):
            return float(number) if name == "__float__" else int(number) + 1
        shape = [n if isinstance(n, int) else n.node.hint or 2 for n in x.shape]
        return np.full(shape, number, dtype_name(x.dtype))

    def _decide(self, asker: FrameType, truth: Callable[[], torch.Tensor]) -> bool:
        """`truth` traces what PyTorch would answer."""
        self._note(asker)
        file, line = asker.f_code.co_filename, asker.f_lineno
        if line in validations(file):
            return validations(file)[line] == self.passes(asker)
        topic = "logs" if line in logging_tests(file) else None
        self.has_gaps |= topic in self.by_topic and line not in logging_tests(file, by_name=True)
        return self._answer(topic)

    def _answer(self, topic: str | None = None) -> bool:
        if topic in self.by_topic:
            return self.by_topic[topic]
        self.answers.append(any((self.script or ())[len(self.answers) :][:1]))
        if topic is not None:
            self.by_topic[topic] = self.answers[-1]
        return self.answers[-1]


def _truth(x: Any) -> torch.Tensor:
    if torch.is_tensor(x):
        return x.bool().all()
    return torch.scalar_tensor(x, dtype=torch.bool if isinstance(x, torch.SymBool) else torch.float64).bool()


def _compared(
    function: Any, input: torch.Tensor, other: torch.Tensor, *args: Any, **kwargs: Any
) -> torch.Tensor:
    if function.__name__ == "allclose":
        return torch.isclose(input, other, *args, **kwargs).all()
    return (input == other).all() if input.shape == other.shape else torch.tensor(False)


def every_path(trace: Callable[..., T]) -> list[tuple[Questions, T]]:
    """A trace for each way to answer, but those on which the module raises. Empty if that is not all."""
    found, tried, failing = [], 0, 0
    scripts: list[list[bool]] = [[]]
    while scripts:
        script = scripts.pop()
        questions = Questions(True, script)
        try:
            found.append((questions, trace(questions=questions)))
        except SystemExit:
            return []
        except UnsupportedModel as refusal:
            # Its error may have hidden what follows from an answer that several questions share.
            may_hide = questions.by_topic and not questions.failed
            if may_hide or not _is_modules_own(refusal.__cause__, questions.failed):
                return []
        tried, failing = tried + (not questions.failed), failing + bool(questions.failed)
        answers = questions.answers
        # Each branch adds a path, so a long loop need not be traced again to know that there are too many.
        branches = 0 if questions.failed else len(answers) - questions.checks
        if max(tried, branches) > MOST_PATHS or failing > _MOST_FAILING_PATHS:
            return []
        scripts += [[*answers[:at], True] for at in range(len(script), len(answers))]
    return found


def _is_modules_own(error: BaseException | None, failed: Sequence[CodeType]) -> bool:
    """Whether the module's code raised it by itself, as it does for input that it finds invalid."""
    if error is None or (last := error.__traceback__) is None:
        return False
    if error.__context__ is not None and not _is_modules_own(error.__context__, failed):
        return False
    while last.tb_next:
        last = last.tb_next
    is_raise = dis.opname[last.tb_frame.f_code.co_code[last.tb_lasti]] == "RAISE_VARARGS"
    is_own = last.tb_frame.f_code in failed or package_of(last.tb_frame) not in (*TRUSTED, "stepwise")
    return is_raise and is_own


def _may_go_on(check: FrameType) -> bool:
    """Whether the error of a check may never be raised, or be caught before it leaves the module."""
    for frame in callers(check):
        file = frame.f_code.co_filename
        is_modules = package_of(frame) not in ("torch", "stepwise")
        if is_modules and (not linecache.getlines(file) or frame.f_lineno in _handled_lines(file)):
            return True
    return False


def callers(frame: FrameType | None) -> Iterator[FrameType]:
    """The frame and those that led to it, as far as the call of the module that is traced."""
    while frame and frame.f_globals.get("__name__") != "stepwise.torch._export":
        yield frame
        frame = frame.f_back


@contextlib.contextmanager
def _answered_by(function: Any, answer: Callable[[], bool]) -> Iterator[None]:
    """It changes the function's code, since an alias that was imported earlier would go round a patch."""
    code, defaults, thread = function.__code__, function.__kwdefaults__, threading.get_ident()

    def stand_in(*, either: Any) -> Any:
        return either()

    function.__kwdefaults__ = {"either": lambda: threading.get_ident() == thread and answer()}
    function.__code__ = stand_in.__code__.replace(co_name=code.co_name)
    try:
        yield
    finally:
        function.__code__ = code
        function.__kwdefaults__ = defaults


def find_asker(frame: FrameType | None = None) -> FrameType:
    frame = frame or sys._getframe(1)
    while frame.f_back and _BETWEEN.fullmatch(str(frame.f_globals.get("__name__"))):
        frame = frame.f_back
    return frame


def package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _nodes_in(file: str) -> Iterator[ast.AST]:
    with contextlib.suppress(SyntaxError):
        yield from ast.walk(ast.parse("".join(linecache.getlines(file))))


@functools.cache
def _handled_lines(file: str) -> set[int]:
    """The lines of each `try`, of each `with` that may suppress an error, and of checks with a way out."""
    found = set[int]()
    for node in _nodes_in(file):
        if isinstance(node, ast.If) and isinstance(node.body[-1], ast.Raise):
            if any(isinstance(it, _JUMPS) for it in ast.walk(node)):
                found.update(range(node.lineno, (node.test.end_lineno or node.lineno) + 1))
        elif isinstance(node, ast.With):
            if not all(_SUPPRESSES_NOTHING.fullmatch(ast.unparse(it)) for it in node.items):
                found.update(range(node.lineno, (node.end_lineno or node.lineno) + 1))
        elif isinstance(node, ast.stmt) and "handlers" in node._fields:
            found.update(range(node.lineno, (node.end_lineno or node.lineno) + 1))
    return found


def _may_log(statement: ast.stmt, by_name: bool) -> bool:
    """Whether its result is dropped and, if it is judged `by_name`, it calls something such as `print`."""
    if not isinstance(statement, ast.Expr) or not by_name:
        return isinstance(statement, ast.Expr)
    call = statement.value
    return isinstance(call, ast.Call) and bool(LOGS.fullmatch(ast.unparse(call.func).rpartition(".")[2]))


@functools.cache
def logging_tests(file: str, by_name: bool = False) -> set[int]:
    """The lines of each `if` that only makes calls, and does if all its answers are yes, or if all are no."""
    found = set[int]()
    for node in _nodes_in(file):
        if isinstance(node, ast.If) and not node.orelse and all(_may_log(it, by_name) for it in node.body):
            test = node.test.operand if isinstance(node.test, ast.UnaryOp) else node.test
            unclear = (ast.Not, ast.IfExp, ast.NamedExpr)
            if node.body[0].lineno > node.lineno and not any(
                isinstance(it, unclear) for it in ast.walk(test)
            ):
                found.update(range(node.lineno, node.body[0].lineno))
    return found


@functools.cache
def logging_lines(file: str, by_name: bool = False) -> set[int]:
    """The lines of calls whose results are dropped, and of assignments to locals that only such calls use."""
    found, others = set[int](), set[int]()
    for function in (it for it in _nodes_in(file) if isinstance(it, ast.FunctionDef)):
        nodes = list(ast.walk(function))
        statements = [it for it in nodes if isinstance(it, ast.stmt) and it is not function]
        plain = [it for it in statements if not any(isinstance(part, _BRANCHES) for part in ast.walk(it))]
        logs: list[ast.stmt] = [it for it in plain if _may_log(it, by_name) or isinstance(it, ast.Raise)]
        logged = {part for it in logs for part in ast.walk(it)}
        used = {
            it.id
            for it in nodes
            if isinstance(it, ast.Name) and type(it.ctx) is ast.Load and it not in logged
        }
        used.update(name for it in nodes if isinstance(it, ast.Global | ast.Nonlocal) for name in it.names)
        logs += [
            it
            for it in plain
            if isinstance(it, ast.Assign)
            and all(type(x) is ast.Name and x.id not in used for x in it.targets)
        ]
        found.update(line for it in logs for line in range(it.lineno, (it.end_lineno or it.lineno) + 1))
        others.update(it.lineno for it in statements if it not in logs)
    return found - others
