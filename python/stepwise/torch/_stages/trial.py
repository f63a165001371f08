"""Runs a copy of a module on its example, to learn what it gives and whether a stage can run it."""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch._library.custom_ops import OPDEFS
from torch.utils._pytree import tree_leaves

from stepwise._graph.origin import graph_error
from stepwise._stages.calls import Result
from stepwise.errors import GraphError
from stepwise.torch._capture.arguments import call_module, flatten_results
from stepwise.torch._capture.attributes import Attributes
from stepwise.torch._stages.sending import crossing_dtype
from stepwise.torch._stages.staged import Form

_RESULTS = "its results"


class Trial:
    def __init__(
        self,
        module: torch.nn.Module,
        weights: Mapping[str, Any],
        arguments: Any,
        examples: Sequence[Any],
        learned: Sequence[bool],
        device: str,
    ) -> None:
        self._name, self._weights, self._arguments = type(module).__name__, weights, arguments
        # A client need not have the workers' device.
        device = device if torch.accelerator.is_available() else "cpu"
        with self._blamed():
            self._twin = copy.deepcopy(module, {id(it): it for it in OPDEFS.values()}).to(device)
        self._examples = [
            x.detach().to(device, copy=True).requires_grad_(it)
            for x, it in zip(examples, learned, strict=True)
        ]
        self._buffers = {name: x.clone() for name, x in self._named_buffers().items()}
        self._attributes = Attributes(self._twin, follows_libraries=False)

    def form(self, shapes: Sequence[Sequence[int | None]]) -> Form:
        """`shapes` are those that the inputs have in the graph."""
        parameters = dict(self._twin.named_parameters(remove_duplicate=False))
        trains = any(it.training for it in self._twin.modules())
        try:
            structure, outputs = self._call(self._examples)
            after = self._named_buffers()
            changed = [
                name
                for name in self._weights
                if name in after and (trains or not torch.equal(after[name], self._buffers[name]))
            ]
            first = self._observed(outputs) if self._attributes.written() else None
            only_for = self._only_for([*map(parameters.get, self._weights), *self._examples], outputs)
            if first is not None:
                self._refuse_what_carries_over(first)
        finally:
            # The copy shares its classes and their files' globals with the module.
            self._attributes.restore()
        kept = [at for at, name in enumerate(self._weights) if name in parameters]
        return Form(structure, self._results(outputs, shapes), changed, kept, only_for)

    @contextlib.contextmanager
    def _blamed(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            raise graph_error(self._name, f"PyTorch fails on the example: {error!r:.500}") from error

    def _named_buffers(self) -> dict[str, torch.Tensor]:
        return dict(self._twin.named_buffers(remove_duplicate=False))

    def _call(self, inputs: Sequence[torch.Tensor]) -> tuple[Any, list[torch.Tensor]]:
        """Every call has the same buffers and the same random numbers."""
        for name, x in self._named_buffers().items():
            if name in self._buffers:
                x.data = self._buffers[name].clone()
        outputs: list[torch.Tensor] = []
        with self._blamed(), torch.random.fork_rng(devices=[]), torch.compiler.set_stance("force_eager"):
            returned = call_module(self._twin, self._arguments, [x.clone() for x in inputs])
        return flatten_results(returned, outputs), outputs

    def _observed(self, outputs: Sequence[torch.Tensor]) -> dict[str, list[Any]]:
        """The numbers in a call's results, and in the attributes that have changed."""
        values = {name: new for name, (_, new) in self._attributes.changes(()).items()} | {_RESULTS: outputs}
        return {name: list(map(_comparable, tree_leaves(it))) for name, it in values.items()}

    def _refuse_what_carries_over(self, first: Mapping[str, list[Any]]) -> None:
        """A mask or a cache may be made afresh in each call. A count or a memory may not."""
        self._attributes.restore()
        again = self._observed(self._call(self._examples)[1])
        self._attributes.restore()
        # Other numbers may be outside what the module accepts.
        try:
            self._call([x / 2 + 0.125 if x.is_floating_point() else x for x in self._examples])
        except GraphError:
            self._attributes.restore()
            self._call(self._examples)
        later = self._observed(self._call(self._examples)[1])
        if carried := [name for name, it in first.items() if it == again.get(name) != later.get(name)]:
            what = carried[0] if carried[0] == _RESULTS else repr(carried[0])
            message = (
                f"{what} would depend on an earlier call, through something that is not a weight. Each call "
                "begins from the module as it is now, so keep that in a buffer, with its shape from the start"
            )
            raise graph_error(self._name, message)

    def _only_for(self, leaves: Sequence[Any], outputs: Sequence[torch.Tensor]) -> dict[int, list[int]]:
        """A leaf that no result depends on is left out, since only the example may have skipped it."""
        results = [at for at, x in enumerate(outputs) if x.requires_grad]
        if len(results) < 2:
            return {}
        users = {at: list[int]() for at, x in enumerate(leaves) if x is not None and x.requires_grad}
        for result in results:
            for at in users:
                leaves[at].grad = None
            try:
                with torch.random.fork_rng(devices=[]), torch.compiler.set_stance("force_eager"):
                    outputs[result].sum().backward(retain_graph=True)
            except Exception:
                # It is an error only in a step that takes this gradient.
                return {}
            for at in users:
                users[at] += [result] * (leaves[at].grad is not None)
        return {at: it for at, it in users.items() if 0 < len(it) < len(results)}

    def _results(
        self, outputs: Sequence[torch.Tensor], shapes: Sequence[Sequence[int | None]]
    ) -> list[Result]:
        pairs = [
            it
            for shape, example in zip(shapes, self._examples, strict=True)
            for it in zip(shape, example.shape, strict=True)
        ]
        widths = {1, *(n for it in self._weights.values() for n in it.tensor.shape)}
        widths |= {n for own, n in pairs if own == n}
        widths -= {n for own, n in pairs if own != n}
        return [
            # Any other length may depend on the batch, and is left to each step.
            Result(
                [n if axis and n in widths else None for axis, n in enumerate(x.shape)],
                np.dtype(crossing_dtype(x)),
            )
            for x in outputs
        ]


def _comparable(x: Any) -> Any:
    if isinstance(x, torch.Tensor) and x.layout == torch.strided and not x.is_nested:
        x = x.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy()
    if isinstance(x, np.ndarray | np.generic):
        return x.tobytes()
    return x if isinstance(x, int | float | str | bytes) else None
