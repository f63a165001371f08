"""Common idioms that `torch.export` cannot trace, or would trace wrongly, put in a form that it can."""

from __future__ import annotations

import contextlib
import functools
import linecache
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from types import FrameType
from typing import Any
from unittest import mock

import torch
from torch._subclasses import FakeTensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from stepwise.torch._capture.bags import embedding_bag
from stepwise.torch._capture.convert import is_torchs_own
from stepwise.torch._capture.frames import find_caller, required_truth

# These test the types of what is traced, and mean to.
_KNOW_OF_TRACING = ("torchrec", "fbgemm_gpu", "tensordict", "torchvision", "transformers")
_SPACING_OPTIONS = {"base", "device", "dtype"}
_ON_THE_WAY_TO_MAX = ("handle_torch_function", "sym_max", "sym_min", "_tensor_min_max")


class Idioms(TorchFunctionMode):
    """Active while the module's own code runs.

    `stand_ins` has the tensor that is traced for each weight, by the weight's id. The exporter puts those
    only where weights are registered, and a list or a closure would still give the weight itself.
    What `max`, `min` and `squeeze` assume of lengths is added to `compared`, as in `noting_comparisons`.
    """

    def __init__(self, stand_ins: Mapping[int, torch.Tensor], compared: list[tuple[str, Any, Any]]) -> None:
        super().__init__()
        self._stand_ins = stand_ins
        self.frozen: set[int] = set()
        """The ids of the traced weights that the module has frozen for now."""
        self._compared = compared
        self.is_grad_enabled = True
        """What the module's code has asked for. Inside an `autograd.Function`, PyTorch's own answer is no."""

    def traced(self, value: Any) -> Any:
        """What to trace in place of a value that the module uses."""
        value = self._stand_ins.get(id(value), value)
        return value.detach() if id(value) in self.frozen else value

    def _set_requires_grad(self, x: torch.Tensor, requires_grad: bool = True) -> torch.Tensor:
        x = self._stand_ins.get(id(x), x)
        if all(x is not weight for weight in self._stand_ins.values()):
            return x.requires_grad_(requires_grad)
        if requires_grad and not x.requires_grad:
            raise NotImplementedError("a frozen weight is unfrozen by forward: do that before loading")
        if requires_grad:
            self.frozen.discard(id(x))
        elif x.requires_grad:
            self.frozen.add(id(x))
        return x

    def _extreme(self, function: Any, caller: FrameType, a: Any, b: Any) -> Any:
        """A `max` or `min` is computed by each step, unless the exporter has settled on one operand."""
        result = function(a, b)
        if _formula(result) in (_formula(a), _formula(b)):
            _note(self._compared, caller, "ge", a, b)
        return result

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in (torch.Tensor.requires_grad_, torch.Tensor.requires_grad.__set__):
            return self._set_requires_grad(*args, **(kwargs or {}))
        if function in (torch.sym_max, torch.sym_min):
            return self._extreme(function, _past_the_modes(), *args)
        if function in (torch.squeeze, torch.Tensor.squeeze, torch.Tensor.squeeze_):
            for length in _squeezed_lengths(*args, **(kwargs or {})):
                _note(self._compared, _past_the_modes(), "eq", length, 1)
        if function is torch._C._set_grad_enabled:
            self.is_grad_enabled = args[0]
        args, kwargs = map_tensors(self.traced, (args, kwargs))
        if function == torch.Tensor.data.__get__:
            return args[0].detach()
        if function == torch.Tensor.data.__set__:
            raise NotImplementedError("assigning to .data has no translation")
        if function in (torch.take_along_dim, torch.Tensor.take_along_dim):
            function = _take_along_dim
        if function is torch.nn.functional.embedding_bag:
            function = embedding_bag
        if function in (torch.linspace, torch.logspace):
            function = functools.partial(_spaced, function)
        if function is torch.Tensor.register_hook:
            raise NotImplementedError("a backward hook has no translation")
        if function in (torch.Tensor.backward, torch.autograd.backward):
            raise NotImplementedError("its forward pass calls backward: return the loss instead")
        if function is torch.autograd.grad and not (kwargs or {}).get("create_graph"):
            return map_tensors(torch.Tensor.detach, function(*args, **(kwargs or {})))
        if function is torch.Tensor.__bool__ and args[0].numel() == 1:
            caller = find_caller()
            file, line = caller.f_code.co_filename, caller.f_lineno
            # Input validation branches on values, but one branch only raises, so it can be a check.
            if (required := required_truth(caller)) is not None:
                torch._assert_async(args[0].bool() == required, f"the module's check at {file}:{line} failed")
                return required
        if torch.is_grad_enabled() or _needs_the_tensor_itself(function):
            return function(*args, **(kwargs or {}))
        return _call_detached(function, args, kwargs or {})


def _past_the_modes() -> FrameType:
    """The frame that made the call. Each mode that passes `max` or `min` on goes through those again."""
    caller = find_caller()
    while caller.f_back and caller.f_code.co_name in _ON_THE_WAY_TO_MAX:
        caller = find_caller(caller.f_back)
    return caller


def _take_along_dim(input: torch.Tensor, indices: torch.Tensor, dim: Any = None, **others: Any) -> Any:
    """PyTorch's own would fix at the example's each length that varies."""
    varies = any(isinstance(length, torch.SymInt) for length in (*input.shape, *indices.shape))
    if not varies or others or dim is None or input.ndim != indices.ndim:
        return torch.take_along_dim(input, indices, **others, **({} if dim is None else {"dim": dim}))
    shape = [
        n if isinstance(m, int) and m == 1 else m for m, n in zip(input.shape, indices.shape, strict=True)
    ]
    shape[dim] = -1
    return input.expand(shape).gather(dim, indices.expand(shape) % input.size(dim))


def _spaced(function: Any, start: Any, end: Any, steps: Any, *base: Any, **options: Any) -> torch.Tensor:
    """PyTorch's own `linspace` and `logspace` would fix a number of steps that varies."""
    dtype = options.get("dtype") or torch.get_default_dtype()
    if (
        not isinstance(steps, torch.SymInt)
        or not dtype.is_floating_point
        or options.keys() - _SPACING_OPTIONS
    ):
        return function(start, end, steps, *base, **options)
    # Dividing as tensors leaves the exporter nothing to assume about a single step.
    gaps = torch.full((), steps - 1, dtype=torch.float64).clamp(min=1)
    points = start + (end - start) * (torch.arange(steps, dtype=torch.float64) / gaps)
    if function is torch.logspace:
        points = (base[0] if base else options.get("base", 10.0)) ** points
    return points.to(dtype)


def _formula(length: Any) -> Any:
    return length.node.expr if isinstance(length, torch.SymInt | torch.SymFloat) else length


def _squeezed_lengths(input: torch.Tensor, *axes: Any, dim: Any = (), axis: Any = ()) -> list[torch.SymInt]:
    """The lengths that vary, of the axes that a call of `squeeze` names. It drops each that is 1."""
    lengths = [input.size(at) for at in tree_leaves((axes, dim, axis))] if input.ndim else []
    return [length for length in lengths if isinstance(length, torch.SymInt)]


def _call_detached(function: Any, args: Any, kwargs: Any) -> Any:
    """Makes a call without gradients show as one, since the exporter does not record every such block."""
    originals: dict[int, torch.Tensor] = {}

    def detached(x: torch.Tensor) -> torch.Tensor:
        alias = x.detach() if x.is_floating_point() else x
        originals[id(alias)] = x
        return alias

    args, kwargs = map_tensors(detached, (args, kwargs))
    return map_tensors(lambda x: originals.get(id(x), x), function(*args, **kwargs))


def _needs_the_tensor_itself(function: Any) -> bool:
    """Whether it uses a tensor's attributes or changes its shape, for which an alias would not do."""
    name = getattr(function, "__name__", "")
    if name in ("__get__", "__set__"):
        return function.__self__.__name__ not in ("T", "mT")
    return name in (
        "detach_",
        "resize_",
        "squeeze_",
        "swapaxes_",
        "swapdims_",
        "t_",
        "transpose_",
        "unsqueeze_",
    )


def map_tensors(function: Callable[[torch.Tensor], Any], value: Any) -> Any:
    if type(value) in (list, tuple):
        return type(value)(map_tensors(function, item) for item in value)
    if type(value) is dict:
        return {key: map_tensors(function, item) for key, item in value.items()}
    return function(value) if torch.is_tensor(value) else value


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
def lengths_as_ints(module: torch.nn.Module, helpers: Collection[str]) -> Iterator[None]:
    """Makes `len(x)` mean `x.size(0)` in the module's source files, and makes a length that varies an `int`.

    Python's `len` would fix the batch's size, and its `isinstance` and `type` would take another branch.
    They are also replaced in the user's own files among `helpers`, which names Python modules.
    """
    homes = {sys.modules.get(kind.__module__) for part in module.modules() for kind in type(part).__mro__}
    with contextlib.ExitStack() as stack:
        for home in filter(None, {*homes, *map(sys.modules.get, helpers)}):
            package, file = home.__name__.partition(".")[0], vars(home).get("__file__") or ""
            if package in ("torch", "builtins") or (home not in homes and "-packages" in file):
                continue
            builtins: dict[str, Any] = {"len": _length}
            # Code that knows of such lengths means to tell them from numbers.
            if not any("SymInt" in line for line in linecache.getlines(file)):
                builtins["isinstance"] = _is_instance
                builtins |= {} if package in _KNOW_OF_TRACING else {"type": _Type}
            for name in builtins.keys() - vars(home).keys():
                stack.enter_context(mock.patch.object(home, name, builtins[name], create=True))
        yield


def _is_instance(value: Any, kinds: Any) -> bool:
    kinds_of_numbers = {torch.SymInt: 0, torch.SymFloat: 0.0, torch.SymBool: False}
    return isinstance(value, kinds) or isinstance(kinds_of_numbers.get(type(value), value), kinds)


class _AsType(type):
    def __call__(cls, *args: Any, **kwargs: Any) -> Any:
        if len(args) == 3:
            caller = {"__module__": sys._getframe(1).f_globals.get("__name__")}
            return type(args[0], args[1], caller | args[2], **kwargs)
        kind = type(*args, **kwargs)
        if kind is FakeTensor:
            return torch.nn.Parameter if isinstance(args[0], torch.nn.Parameter) else torch.Tensor
        return (
            int
            if kind is torch.SymInt
            else float
            if kind is torch.SymFloat
            else cls
            if kind is type
            else kind
        )

    def __instancecheck__(cls, value: Any) -> bool:
        return isinstance(value, type)

    def __subclasscheck__(cls, kind: type) -> bool:
        return issubclass(kind, type)

    def __getitem__(cls, parameter: Any) -> Any:
        return type[parameter]


class _Type(type, metaclass=_AsType):
    """As `type`, but it gives for what is traced the type that it stands for."""


def _length(value: Any) -> Any:
    return value.size(0) if torch.is_tensor(value) and value.ndim else len(value)


@contextlib.contextmanager
def noting_comparisons(found: list[tuple[str, Any, Any]]) -> Iterator[None]:
    """Adds to `found` each comparison that the module's own code makes of a length that varies.

    The exporter decides `length == 0` or `length > 1` without a record, as it takes a length to be over 1.
    """

    def noting(method: str, name: str) -> Callable[..., Any]:
        original = getattr(torch.SymInt, method)

        def compare(length: torch.SymInt, *other: Any) -> Any:
            _note(found, sys._getframe(1), name, length, *(other or (0,)))
            return original(length, *other)

        return compare

    names = {f"__{name}__": name for name in ("eq", "ne", "lt", "le", "gt", "ge")}
    names |= {"__bool__": "ne"}
    methods: dict[str, Any] = {method: noting(method, name) for method, name in names.items()}
    with mock.patch.multiple(torch.SymInt, **methods):
        yield


def _note(found: list[tuple[str, Any, Any]], caller: FrameType, name: str, a: Any, b: Any) -> None:
    while caller.f_back and caller.f_code.co_name in _ON_THE_WAY_TO_MAX:
        caller = caller.f_back
    # The shortcuts that PyTorch and TorchRec take for short tensors change no result.
    is_torchrecs = caller.f_globals.get("__name__", "").startswith("torchrec.")
    are_numbers = all(isinstance(x, int | float | torch.SymInt) for x in (a, b))
    if are_numbers and not is_torchrecs and not is_torchs_own(caller.f_code.co_filename):
        found.append((name, a, b))
