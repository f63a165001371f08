"""A module in a stage's process, where PyTorch runs it on the weights and the inputs of each call.

All of a task's replicas and steps share it. So each call begins from the module as it was sent, and what the
call leaves there is put aside until its backward pass.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from stepwise._stages.calls import Result
from stepwise._stages.packing import Backward
from stepwise.torch._capture.arguments import call_module, flatten_results
from stepwise.torch._capture.attributes import Attributes, Writes
from stepwise.torch._stages.sending import Surroundings, crossing_dtype, take_device
from stepwise.torch._weights import to_array


class Form(NamedTuple):
    """What a module gave for the example, in one mode."""

    structure: Any
    results: list[Result]
    changed: list[str]
    """The buffers whose new values follow the results."""
    kept: list[int]
    """The positions of the parameters, which stay with the workers' copies until they change."""
    only_for: dict[int, list[int]]
    """The results that depend on an argument, by its position, if some do and some do not."""


class _Left(NamedTuple):
    """What a forward pass left behind."""

    writes: Writes
    contents: list[torch.Tensor]
    """Those of the module's own weights."""
    sums: dict[str, Any]
    names: set[str]
    """The attributes and the weights that it changed."""


@dataclasses.dataclass
class StagedModule:
    """Its arguments are the weights and then the inputs. New values of buffers follow its results."""

    module: torch.nn.Module
    weights: dict[str, torch.Tensor]
    """The module's own. Each call gives them other contents, so that a list or a closure of them follows."""
    arguments: Any
    form: Form
    device: str
    surroundings: Surroundings
    """It comes last, since which operations it has depends on the code before it."""

    @functools.cached_property
    def _attributes(self) -> Attributes:
        return Attributes(self.module, follows_libraries=False)

    @functools.cached_property
    def _kept(self) -> dict[int, Any]:
        """The values of parameters at the last call, on the device, by their positions."""
        return dict.fromkeys(self.form.kept)

    @functools.cached_property
    def _expected(self) -> dict[str, Any]:
        """The sum of each tensor as it came."""
        return _sums(self._watched(Writes()))

    def forward(
        self, arguments: Sequence[Any], differentiable: Sequence[int], seed: int
    ) -> tuple[Sequence[Any], Backward]:
        take_device(self.device)
        tensors = [
            self._kept[at] if x is None else torch.tensor(x, device=self.device)
            for at, x in enumerate(arguments)
        ]
        self._kept.update({at: tensors[at] for at in self._kept})
        count, outputs = len(self.weights), list[torch.Tensor]()
        leaves = [*self.weights.values(), *tensors[count:]]
        for at in differentiable:
            leaves[at].requires_grad_()
        self._begin(tensors[:count], seed)
        fresh = zip(self.weights.items(), arguments, strict=False)
        self._expected.update(_sums({name: x for (name, x), given in fresh if given is not None}))
        sums = dict(self._expected)
        with self._running() as writes:
            with torch.set_grad_enabled(bool(differentiable)), self.surroundings.casting():
                # A module may change an input in place, which PyTorch does not allow of a leaf.
                inputs = [x.clone() if x.requires_grad else x for x in leaves[count:]]
                structure = flatten_results(call_module(self.module, self.arguments, inputs), outputs)
            left, after = self._left(writes, sums)
        self._check_results(structure, outputs)
        if lost := [name for name in sums if name in left.names and name not in self.form.changed]:
            raise ValueError(
                f"it changed {lost[0]!r}, which only a buffer in training mode may do: make that a buffer, "
                "or change it in an update"
            )
        outputs = [x.to(getattr(torch, crossing_dtype(x))) for x in outputs]

        def backward(dys: Mapping[int, np.ndarray], is_last: bool) -> list[np.ndarray]:
            wanted = {at: leaves[at] for at in differentiable}
            for x in wanted.values():
                x.grad = None
            if given := [at for at in dys if at < len(outputs) and outputs[at].requires_grad]:
                gradients = [torch.from_numpy(dys[at]).to(self.device) for at in given]
                with self._resumed(left, seed + 1):
                    torch.autograd.backward(
                        [outputs[at] for at in given], gradients, retain_graph=not is_last
                    )
            self._check_gradients(wanted, dys)
            return [
                to_array(torch.zeros_like(x) if x.grad is None else x.grad.to_dense())
                for x in wanted.values()
            ]

        return [*map(to_array, outputs), *(to_array(after[name]) for name in self.form.changed)], backward

    def _begin(self, values: Sequence[torch.Tensor], seed: int) -> None:
        for weight, value in zip(self.weights.values(), values, strict=True):
            weight.data = value
        (torch.default_generator if self.device == "cpu" else torch).manual_seed(seed)

    @contextlib.contextmanager
    def _running(self) -> Iterator[Writes]:
        """Undoes the writes that the block has listed, or all that there are if it fails."""
        attributes, writes = self._attributes, Writes()
        try:
            with self.surroundings.patched():
                yield writes
        except BaseException:
            attributes.restore()
            raise
        writes.undo()

    @contextlib.contextmanager
    def _resumed(self, left: _Left, seed: int) -> Iterator[None]:
        """A layer that is checkpointed runs again on what its forward pass left, and may repeat changes."""
        self._begin(left.contents, seed)
        left.writes.redo()
        with self._running() as writes:
            yield
            again, _ = self._left(writes, left.sums)
        if lost := sorted(again.names - left.names):
            raise ValueError(
                f"its backward pass changed {lost[0]!r}, which would be lost: do that in forward"
            )

    def _left(self, writes: Writes, before: Mapping[str, Any]) -> tuple[_Left, dict[str, torch.Tensor]]:
        writes += self._attributes.written()
        sums = _sums(watched := self._watched(writes))
        names = {name for name, it in before.items() if sums.get(name) != it}
        names.update(self._attributes.changes(()) if writes else ())
        return _Left(writes, [it.data for it in self.weights.values()], sums, names), watched

    def _watched(self, writes: Writes) -> dict[str, torch.Tensor]:
        """The weights, or what has been put in their places, and the module's other tensors."""
        others = {
            f"a tensor of shape {tuple(x.shape)} ({at})": x for at, x in enumerate(self._attributes.tensors)
        }
        named: Iterable[tuple[str, torch.Tensor]] = ()
        if writes:
            parameters = self.module.named_parameters(remove_duplicate=False)
            named = (*parameters, *self.module.named_buffers(remove_duplicate=False))
        return self.weights | {name: x for name, x in named if name in self.weights} | others

    def _check_results(self, structure: Any, outputs: Sequence[torch.Tensor]) -> None:
        if structure != self.form.structure:
            raise TypeError(
                f"it gave {structure}, and for the example {self.form.structure}. Give numbers as tensors"
            )
        for x, result in zip(outputs, self.form.results, strict=True):
            if any(fixed not in (None, n) for n, fixed in zip(x.shape, result.shape, strict=False)):
                raise ValueError(
                    f"it gave the shape {tuple(x.shape)}, and the example implied {tuple(result.shape)}. "
                    "If a length varies, give an example in which it is not 1, nor a weight's or an input's"
                )

    def _check_gradients(self, wanted: Mapping[int, torch.Tensor], given: Collection[int]) -> None:
        for at, results in self.form.only_for.items():
            if wanted[at].grad is not None and not any(it in given for it in results):
                name = repr(list(self.weights)[at]) if at < len(self.weights) else "an input"
                raise ValueError(
                    f"results {sorted(given)} depend on {name}, and did not for the example: "
                    "give one in which they do"
                )


def _sums(tensors: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    """Tells whether each has changed. PyTorch's own count misses writes through `.data`."""
    sums = [_words(x).sum() for x in tensors.values()]
    return {name: (x.shape, it.item()) for (name, x), it in zip(tensors.items(), sums, strict=True)}


def _words(x: torch.Tensor) -> torch.Tensor:
    flat = x.detach().contiguous().view(-1)
    return flat.view(torch.uint8 if flat.element_size() % 4 else torch.int32)
