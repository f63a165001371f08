"""Runs a module in PyTorch so that it leaves nothing behind, and is shown no number."""

from __future__ import annotations

import contextlib
import random
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map

from stepwise.torch._capture.attributes import Attributes
from stepwise.torch._capture.idioms import plain_attention
from stepwise.torch._capture.patches import quietly
from stepwise.torch._capture.script import unoptimized
from stepwise.torch._weights import storage_of, written_by

_ARITHMETIC = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow")


@contextlib.contextmanager
def sandbox(module: torch.nn.Module) -> Iterator[None]:
    """Puts back the module's attributes and weights, and every global random state."""
    attributes = Attributes(module)
    weights = [(x, x.data, x.requires_grad) for x in (*module.parameters(), *module.buffers())]
    python, numpy, pytorch = random.getstate(), np.random.get_state(), torch.get_rng_state()
    try:
        with (
            unoptimized(attributes.scripts),
            attributes.forgetting(),
            torch.inference_mode(False),
            torch.enable_grad(),
            plain_attention(),
            quietly(),
        ):
            yield
    finally:
        random.setstate(python)
        np.random.set_state(numpy)
        torch.set_rng_state(pytorch)
        attributes.restore()
        for tensor, data, requires_grad in weights:
            tensor.data = data
            if tensor.requires_grad != requires_grad:
                tensor.requires_grad_(requires_grad)


class Undoing(TorchDispatchMode):
    """Notes what is done to tensors that existed before."""

    def __init__(self) -> None:
        super().__init__()
        self._known: set[int] = set()
        """The storages that were made in the block, or whose old contents are noted."""
        self._contents: list[tuple[torch.UntypedStorage, torch.UntypedStorage]] = []
        self._gradients: dict[int, tuple[torch.Tensor, torch.Tensor | None]] = {}

    @contextlib.contextmanager
    def undoing(self) -> Iterator[None]:
        """Gives those tensors their old values and gradients back, wherever the module keeps them."""
        try:
            with self:
                yield
        finally:
            for tensor, gradient in self._gradients.values():
                tensor.grad = gradient
            for storage, old in self._contents:
                storage.copy_(old)

    def compute(self, op: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
        """Any draw is from the global generator, whose state the sandbox puts back."""
        return op(*args, **{key: it for key, it in kwargs.items() if key != "generator"})

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        with torch._C.DisableTorchFunction():
            self._note(op, args, kwargs)
            result = self.compute(op, args, kwargs)
            if not any(it.alias_info for it in op._schema.returns):
                given = {storage_of(x) for x in tree_leaves(args) if torch.is_tensor(x)}
                self._known |= {storage_of(x) for x in tree_leaves(result) if torch.is_tensor(x)} - given
        return result

    def _note(self, op: Any, args: Any, kwargs: Mapping[str, Any]) -> None:
        for x in tree_leaves((args, kwargs)):
            if torch.is_tensor(x) and x.requires_grad and x.is_leaf and id(x) not in self._gradients:
                self._gradients[id(x)] = (x, x.grad)
                x.grad = None
        # BatchNorm's schema does not admit that it writes to its running statistics.
        statistics = args[3:5] if op.overloadpacket is torch.ops.aten.native_batch_norm else ()
        for x in [*written_by(op, args, kwargs), *statistics]:
            if x is not None and x.layout == torch.strided and storage_of(x) not in self._known:
                self._known.add(storage_of(x))
                self._contents.append((x.untyped_storage(), x.untyped_storage().clone()))


class Withholding(TorchFunctionMode):
    """Keeps values out of what a module prints, as tracing does. They may come from stand-ins or a nudge.

    A module that was traced can do nothing else with a value than print it, keep it or compute with it.
    """

    def __init__(self, on_text: Callable[[], None] = lambda: None) -> None:
        """`on_text` is called whenever the module asks for the text of a value."""
        super().__init__()
        self._on_text = on_text
        self._kinds = {kind: self._withholding(kind) for kind in (int, float)}

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in (torch.Tensor.__repr__, torch.Tensor.__format__):
            return f"tensor({self._dots()})"
        result = function(*args, **(kwargs or {}))
        is_plain = function in (torch.Tensor.item, torch.Tensor.tolist)
        return tree_map(self._withheld, result) if is_plain else result

    def _dots(self) -> str:
        self._on_text()
        return "..."

    def _withheld(self, number: Any) -> Any:
        return self._kinds[type(number)](number) if type(number) in self._kinds else number

    def _withholding(self, kind: type) -> type:
        """A kind of number that prints as dots, as does what is computed from it."""

        def passing_on(name: str) -> Callable[..., Any]:
            return lambda *operands: self._withheld(getattr(kind, name)(*operands))

        binary = [f"__{side}{it}__" for it in _ARITHMETIC for side in ("", "r")]
        methods = {name: passing_on(name) for name in [*binary, "__neg__", "__abs__", "__round__"]}
        texts = dict.fromkeys(("__repr__", "__format__"), lambda *_: self._dots())
        return type(kind.__name__, (kind,), methods | texts | {"__class__": kind})
