"""Finds or exports the program for each call of a module.

A program holds for one mode, one structure of arguments, and the lengths that its guards allow. So a module
that branches on a length, or that can take only one size of batch, is exported again for the call in hand.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch

import stepwise as sw
from stepwise._graph import dtypes
from stepwise._graph.nodes import ambient, setting
from stepwise._graph.origin import graph_error
from stepwise.torch._arguments import Flattener, Spec, bind, rebuild, split_example
from stepwise.torch._export import Exported, export
from stepwise.torch._program import Program, UnsupportedModel
from stepwise.torch._rules import Context
from stepwise.torch._rules.embeddings import TABLE_OPERATIONS
from stepwise.torch._translate import accepts, translate
from stepwise.torch._weights import dtype_name, to_array, weights_of


class Tracer:
    """The programs of one module. It raises `UnsupportedModel` if the example cannot be translated."""

    def __init__(self, module: torch.nn.Module, example_inputs: Any) -> None:
        self._module, self.weights = module, weights_of(module)
        self._exports: list[tuple[Any, list[Spec], Exported]] = []
        self._example = self._bind_example(example_inputs)
        flattener = Flattener()
        arguments, fixed = flattener.flatten(self._example, self._example), flattener.specs()
        if lacking := {spec.dtype for spec in fixed} - dtypes.BY_NAME.keys():
            raise UnsupportedModel([f"an input is {min(lacking)}, which is not a type that Stepwise has"])
        try:
            # The first axis is usually the batch, and a program in which it varies serves most calls.
            program = self._export(arguments, [_with_varying_batch(spec) for spec in fixed]).program
        except UnsupportedModel:
            program = self._export(arguments, fixed).program
        self.example_program = program
        looked_up = {node.args[0].name for node in program.nodes if node.op in TABLE_OPERATIONS}
        self.tables = {program.weights[name] for name in looked_up & program.weights.keys()}
        """The names of the weights that the module looks rows up in."""
        self.tables |= {
            f"{path}.weight".lstrip(".")
            for path, part in module.named_modules()
            if isinstance(part, torch.nn.Embedding | torch.nn.EmbeddingBag) and "weight" in part._parameters
        }

    def call(
        self,
        args: Sequence[Any],
        kwargs: Mapping[str, Any],
        add: Callable[[Program, list[sw.Tensor]], list[Any]],
    ) -> Any:
        """The module's results, around the outputs that `add` gives for the right program and flat inputs."""
        flattener = Flattener()
        arguments = flattener.flatten(dict(bind(self._module, args, kwargs).arguments), self._example)
        flattener.tensors = list(map(_conformed, flattener.tensors, flattener.examples))
        specs, shapes = flattener.specs(), [x.shape for x in flattener.tensors]
        key = self._key(arguments, specs)
        for earlier_key, earlier_specs, exported in self._exports:
            if earlier_key == key and (earlier_specs == specs or accepts(exported.program, shapes)):
                break
        else:
            exported = self._export(arguments, specs)
        return rebuild(exported.results, add(exported.program, flattener.tensors))

    def _bind_example(self, example_inputs: Any) -> dict[str, Any]:
        args, kwargs = split_example(example_inputs)
        if kwargs and not _binds(self._module, kwargs):
            # The module takes the dict itself.
            args, kwargs = (kwargs,), {}
        return dict(bind(self._module, args, kwargs).arguments)

    def _key(self, arguments: Any, specs: Sequence[Spec]) -> Any:
        """All that a program depends on, but for the lengths of its inputs."""
        return [part.training for part in self._module.modules()], arguments, [spec.dtype for spec in specs]

    def _export(self, arguments: Any, specs: list[Spec]) -> Exported:
        exported = export(self._module, self.weights, arguments, specs)
        if problems := [*exported.problems, *self._untranslatable(exported.program, specs)]:
            raise UnsupportedModel(problems)
        self._exports.append((self._key(arguments, specs), specs, exported))
        return exported

    def _untranslatable(self, program: Program, specs: Sequence[Spec]) -> list[str]:
        """What a translation into a scratch graph finds lacking. Inputs stand for the weights."""
        scratch, weights = sw.Graph(), {}
        for name in program.weights.values():
            tensor = self.weights[name].tensor
            if dtype_name(tensor.dtype) not in dtypes.BY_NAME:
                return [
                    f"{name!r} is {tensor.dtype}, which Stepwise lacks: convert it, as module.float() does"
                ]
            weights[name] = scratch.input(f"weight {name}", tuple(tensor.shape), dtype_name(tensor.dtype))
        inputs = [
            scratch.input(
                str(at), [None if varies else n for n, varies in zip(shape, varying, strict=True)], dtype
            )
            for at, (dtype, shape, varying) in enumerate(specs)
        ]
        try:
            with setting(ambient, scratch._nodes):
                translate(program, inputs, weights, Context(0, list))
        except UnsupportedModel as refusal:
            return refusal.missing
        return []


def _binds(module: torch.nn.Module, kwargs: Mapping[str, Any]) -> bool:
    try:
        inspect.signature(module.forward).bind(**kwargs)
    except TypeError:
        return False
    return True


def _with_varying_batch(spec: Spec) -> Spec:
    shape = tuple(max(length, 2) if axis == 0 else length for axis, length in enumerate(spec.shape))
    return Spec(spec.dtype, shape, tuple(axis == 0 for axis in range(len(shape))))


def _conformed(given: Any, example: torch.Tensor | None) -> sw.Tensor:
    """An argument as a tensor, in the precision of the example's if it is of the same kind."""
    x = sw.asarray(to_array(given) if torch.is_tensor(given) else given)
    if example is None:
        return x
    wanted = np.dtype(dtype_name(example.dtype))
    if not np.can_cast(x.dtype, wanted, "same_kind"):
        raise graph_error("PyTorch module", f"it was given {x!r} where the example has {wanted}")
    return x.astype(wanted)
