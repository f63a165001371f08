"""Common idioms that `torch.export` cannot trace, or would trace wrongly, put in a form that it can."""

from __future__ import annotations

import ast
import contextlib
import functools
import linecache
import sys
from collections.abc import Iterator
from typing import Any
from unittest import mock

import torch
from torch.overrides import TorchFunctionMode


class Idioms(TorchFunctionMode):
    """Active while the module's own code runs."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function == torch.Tensor.data.__get__:
            return args[0].detach()
        if function == torch.Tensor.data.__set__:
            raise NotImplementedError("assigning to .data has no translation")
        if function is torch.Tensor.register_hook:
            raise NotImplementedError("a backward hook has no translation")
        if function is torch.Tensor.__bool__ and args[0].numel() == 1:
            caller = sys._getframe(1)
            file, line = caller.f_code.co_filename, caller.f_lineno
            # Input validation branches on values, but one branch only raises, so it can be a check.
            if (required := _validations(file).get(line)) is not None:
                torch._assert_async(args[0].bool() == required, f"the module's check at {file}:{line} failed")
                return required
        return function(*args, **(kwargs or {}))


@functools.cache
def _validations(file: str) -> dict[int, bool]:
    """For each line of an `assert`, or of an `if` that only raises, what its tensors must be not to raise."""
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


@contextlib.contextmanager
def plain_attention() -> Iterator[None]:
    """Turns off the shortcuts of `torch.nn`'s transformers, which read a mask or have no gradient."""
    had_fast_path = torch.backends.mha.get_fastpath_enabled()
    torch.backends.mha.set_fastpath_enabled(False)
    try:
        with mock.patch.object(torch.nn.modules.transformer, "_detect_is_causal_mask", _is_said_to_be_causal):
            yield
    finally:
        torch.backends.mha.set_fastpath_enabled(had_fast_path)


def _is_said_to_be_causal(_mask: Any, is_causal: bool | None = None, _size: Any = None) -> bool:
    return is_causal is True


@contextlib.contextmanager
def symbolic_len(module: torch.nn.Module) -> Iterator[None]:
    """Makes `len(x)` mean `x.size(0)` in the module's source files. Python's would fix the batch's size."""
    homes = {sys.modules.get(kind.__module__) for part in module.modules() for kind in type(part).__mro__}
    with contextlib.ExitStack() as stack:
        for home in homes:
            if (
                home
                and home.__name__.partition(".")[0] not in ("torch", "builtins")
                and "len" not in vars(home)
            ):
                stack.enter_context(mock.patch.object(home, "len", _length, create=True))
        yield


def _length(value: Any) -> Any:
    return value.size(0) if torch.is_tensor(value) and value.ndim else len(value)


class Attributes:
    """The plain attributes of a module's parts, as they were before it was traced."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._before = [(path, part, dict(vars(part))) for path, part in module.named_modules()]
        containers = (it for *_, own in self._before for it in own.values() if isinstance(it, list | dict))
        self._contents = [(container, container.copy()) for container in containers]
        self.changed: dict[str, Any] = {}
        """The old value of each number or tensor that the forward pass has replaced."""

    def note_changes(self) -> None:
        for path, part, before in self._before:
            for name, old in before.items():
                new = vars(part).get(name)
                is_number = isinstance(old, int | float) and isinstance(new, int | float)
                if (is_number and new != old) or (torch.is_tensor(old) and new is not old):
                    self.changed[f"{path}.{name}".lstrip(".")] = old

    def restore(self) -> None:
        """Takes out what tracing has left behind, such as the last attention scores that a layer keeps."""
        for _, part, before in self._before:
            vars(part).clear()
            vars(part).update(before)
        for container, contents in self._contents:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(contents)
