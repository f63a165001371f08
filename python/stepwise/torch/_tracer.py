"""Finds or exports the program for each call of a module.

A program holds for one mode, one structure of arguments, and the lengths that its guards allow. So a module
that branches on a length, or that can take only one size of batch, is exported again for the call in hand.
"""

from __future__ import annotations

import contextlib
import contextvars
import functools
import itertools
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.multiprocessing.reductions import StorageWeakRef

import stepwise as sw
from stepwise._graph import dtypes, replicas
from stepwise._graph.nodes import ambient, setting
from stepwise.torch._capture.arguments import Flattener, Spec, bind, bind_example, rebuild
from stepwise.torch._capture.attributes import Attributes
from stepwise.torch._capture.export import Exported, export, for_tracing
from stepwise.torch._capture.gradients import fused_optimizers, refuses_checkpointing
from stepwise.torch._capture.patches import uncollected
from stepwise.torch._capture.script import script_state
from stepwise.torch._capture.state import in_mode
from stepwise.torch._formulas import carriers_of_integers, formulas
from stepwise.torch._keyed_weight import KeyedWeight
from stepwise.torch._program import Program, UnsupportedModel
from stepwise.torch._translate.calls import conformed, unrounded
from stepwise.torch._translate.rules import Context
from stepwise.torch._translate.rules.embeddings import TABLE_OPERATIONS
from stepwise.torch._translate.translator import accepts, translate
from stepwise.torch._verify.comparison import differences
from stepwise.torch._verify.inputs import inputs_to_run
from stepwise.torch._verify.short_lengths import agree, needed_guards, wrong_lengths
from stepwise.torch._verify.stand_ins import FOLDED_ROWS, needs_shortening, shortened
from stepwise.torch._verify.untraced_run import differences_when_run
from stepwise.torch._weights import dtype_name, to_array, weights_of


class Tracer:
    """The programs of one module. It raises `UnsupportedModel` if the example cannot be translated."""

    def __init__(
        self,
        module: torch.nn.Module,
        example_inputs: Any,
        given: Collection[str],
        ignores_checkpointing: bool = False,
    ) -> None:
        """`given` names the weights that will not start as the module has them."""
        if problems := script_state(module) + fused_optimizers(module):
            raise UnsupportedModel(problems)
        if any(isinstance(it, KeyedWeight) for it in module.parameters()):
            raise UnsupportedModel(
                ["load_weights has given it a table by key, which is only for serving: make another"]
            )
        self._module, self.weights = module, weights_of(module)
        self._ignores_checkpointing = ignores_checkpointing
        self._exports: list[tuple[Any, list[Spec], Exported]] = []
        self._checked: dict[tuple[Any, ...], Program] = {}
        self._orders: set[tuple[int, str]] = set()
        """The orders of dicts that are known to make no difference to each export."""
        self.unsaved = {
            name: it
            for name, it in self.weights.items()
            if not it.saved_as and not isinstance(it.tensor, torch.nn.Parameter)
        }
        """The buffers that are not in the `state_dict`."""
        self._foldable = {
            name
            for name, it in self.unsaved.items()
            if not it.tensor.is_meta and not set(it.names) & set(given)
        }
        """Those that may be taken for constants, since no program changes them."""
        self._memory_seen: dict[str, StorageWeakRef] = {}
        self._folded: set[str] = set()
        """Those that calls have taken for constants."""
        self._compared: set[tuple[bool, ...]] = set()
        """The modes in which the translation has been compared with PyTorch."""
        self._example = bind_example(module, example_inputs)
        self._flat = Flattener()
        self._arguments = self._flat.flatten(self._example, self._example)
        if lacking := {spec.dtype for spec in self._flat.specs()} - dtypes.BY_NAME.keys():
            raise UnsupportedModel([f"an input is {min(lacking)}, which is not a type that Stepwise has"])
        if self._foldable and not all(self._modes()):
            # This shows which buffers training changes, as it may have done in another process.
            with contextlib.suppress(UnsupportedModel), in_mode(module, True):
                self._export_example()
        program = self.example_program = self._export_example().program
        self._compare_example()
        looked_up = {node.args[0].name for node in program.nodes if node.op in TABLE_OPERATIONS}
        self.tables = {program.weights[name] for name in looked_up & program.weights.keys()}
        """The names of the weights that the module looks rows up in."""
        self.tables |= {
            f"{path}.weight".lstrip(".")
            for path, part in module.named_modules()
            if isinstance(part, torch.nn.Embedding | torch.nn.EmbeddingBag) and "weight" in part._parameters
        }
        self._owners, self._seen = _owners(module), (Attributes(module), self._tracked())

    def follow_changes(self) -> None:
        """Has the module traced anew if it has changed since, by an attribute, a hook or a frozen weight."""
        attributes, tracked = self._seen
        changed = [it for it in attributes.changes(()) if it.rpartition(".")[2] != "training"]
        owners = _owners(self._module)
        names = [name for name, _ in self._module.named_parameters(remove_duplicate=False)]
        if new := sorted(
            {it for it in (*self._owners, *names) if owners.get(it) is not self._owners.get(it)}
        ):
            reason = f"the layers that have the weights {new!s:.300} have changed since it was loaded"
            raise UnsupportedModel([f"{reason}: load it again, in a new graph"])
        self._follow_replaced_weights()
        if changed or tracked != self._tracked():
            self._exports, self._checked, self._compared, self._orders = [], {}, set(), set()
            self._seen = Attributes(self._module), self._tracked()

    def _follow_replaced_weights(self) -> None:
        """`to_empty` and `load_state_dict(assign=True)` put other tensors in the same layers."""
        held = {
            name: getattr(part, name.rpartition(".")[2])
            for name, part in self._owners.items()
            if name in self.weights
        }
        if len(set(map(id, held.values()))) < len(held):
            raise UnsupportedModel(
                ["weights have been tied since it was loaded: load it again, in a new graph"]
            )
        olds = {name: self.weights[name].tensor for name in held}
        # A table by key that is being served has another kind.
        new = {name: it for name, it in held.items() if it is not olds[name] and type(it) is type(olds[name])}
        memory = self._memory()
        if memory and all(it != self._memory_seen.get(name) for name, it in memory.items()):
            constants = [it for it in self._foldable & new.keys() if not new[it].is_meta]
            if lost := sorted(it for it in constants if not torch.equal(new[it].cpu(), olds[it].cpu())):
                reason = (
                    f"the buffers {lost!s:.300} are not persistent, and to_empty or a cast has changed them"
                )
                raise UnsupportedModel(
                    [f"{reason}: put those back, since the module's results depend on them"]
                )
        for name, tensor in new.items():
            fits = not tensor.is_meta if name in self._foldable else tensor.shape == olds[name].shape
            if fits:
                self.weights[name] = self.weights[name]._replace(tensor=tensor)
        self._memory_seen = memory

    def _memory(self) -> dict[str, StorageWeakRef]:
        """That of each parameter. If all have other memory, the whole module has been cast or emptied."""
        plain = (it for it in self._module.named_parameters() if it[1].layout == torch.strided)
        return {name: StorageWeakRef(it.untyped_storage()) for name, it in plain}

    def note_memory(self) -> None:
        """Call it once the module is as its owner left it."""
        self._memory_seen = self._memory()

    def _tracked(self) -> list[tuple[bool, Any]]:
        """A program has its constants' values in it, and PyTorch counts no change through `.data`."""
        return [
            (it.tensor.requires_grad, _digest(it.tensor) if name in self.unsaved else None)
            for name, it in self.weights.items()
        ]

    def call(
        self,
        args: Sequence[Any],
        kwargs: Mapping[str, Any],
        add: Callable[[Program, list[sw.Tensor]], list[Any]],
        has_keys: bool,
    ) -> Any:
        """The module's results, around the outputs that `add` gives for the right program and flat inputs."""
        flattener, given = Flattener(), dict(bind(self._module, args, kwargs).arguments)
        arguments = flattener.flatten(given, self._example)
        originals = flattener.tensors = [
            sw.asarray(to_array(x) if torch.is_tensor(x) else x) for x in flattener.tensors
        ]
        flattener.tensors = [
            _conformed(*it, has_keys) for it in zip(flattener.tensors, flattener.examples, strict=True)
        ]
        self._refuse_synchronized_norms()
        self._compare_new_mode()
        exported = self._find_or_export(arguments, flattener.specs())
        if flattener.has_other_order:
            self._refuse_if_order_matters(exported, Flattener(keeps_order=True).flatten(given, self._example))
        self._folded.update(exported.program.folded)
        program = self._checking_short_lengths(exported, arguments, flattener.specs())
        for at in carriers_of_integers(program):
            flattener.tensors[at] = unrounded(originals[at], flattener.tensors[at])
        return rebuild(exported.results, add(program, flattener.tensors))

    def _refuse_if_order_matters(self, exported: Exported, arguments: Any) -> None:
        """The program is for dicts in the example's order, and `arguments` has them in the call's."""
        if (key := (id(exported), repr(arguments))) in self._orders:
            return
        specs = next(specs for _, specs, it in self._exports if it is exported)
        first, second = (
            (rebuild(it.results, outputs), buffers)
            for it in (exported, self._exported(arguments, specs))
            for outputs, buffers in [formulas(it.program)]
        )
        if first != second:
            reason = "a dict has another order than the example's, and the module depends on that order"
            raise UnsupportedModel([f"{reason}: give both the order that its server will use"])
        self._orders.add(key)

    def constants(self) -> set[str]:
        """The buffers whose variables the example or some call does not read, having their first values."""
        return self._foldable.intersection([*self._folded, *self.example_program.folded])

    def _checking_short_lengths(self, exported: Exported, arguments: Any, specs: list[Spec]) -> Program:
        """The program, made to fail a step for just the short lengths that it would get wrong."""

        def trace(fixed: list[Spec]) -> Program:
            if (exact := self._exported(arguments, fixed)).problems:
                raise UnsupportedModel(exact.problems)
            return exact.program

        program, key = exported.program, (id(exported), *specs)
        if key not in self._checked:
            with for_tracing():
                guards = needed_guards(program, arguments, specs, self.weights, trace)
                program = program._replace(guards=guards)
                wrong = wrong_lengths(program, exported.calls, arguments, specs, self.weights, trace)
            self._checked[key] = program._replace(comparisons=[*program.comparisons, *wrong])
        return self._checked[key]

    def _refuse_synchronized_norms(self) -> None:
        names = [
            name or "the module"
            for name, part in self._module.named_modules()
            if isinstance(part, torch.nn.SyncBatchNorm) and part.training
        ]
        if names and (replicas.current.get() or 1) > 1:
            raise UnsupportedModel(
                f"{name} is a SyncBatchNorm, which has no translation among replicas: use BatchNorm, which "
                "normalizes over each replica's share, or call the model outside sw.replicate"
                for name in names
            )

    def _compare_new_mode(self) -> None:
        if self._modes() in self._compared:
            return
        try:
            self._export_example()
        except UnsupportedModel:
            # A call in this mode may well have other arguments than the example, and is judged by those.
            self._compared.add(self._modes())
        else:
            self._compare_example()

    def _compare_example(self) -> None:
        """Refuses the present mode if its translation is not what PyTorch computes for the example."""
        specs = self._flat.specs()
        try:
            program = self._find_or_export(self._arguments, specs).program
        except UnsupportedModel:
            # An example of one row is traced anew, and BatchNorm, for one, cannot take it.
            program, specs = self._export_example().program, list(map(_with_varying_batch, specs))
        inputs = inputs_to_run(program, self._arguments, specs, self._flat.tensors)
        if all(torch.is_tensor(x) and not x.is_meta for x in self._flat.tensors):
            inputs = itertools.islice(inputs, 1)
        inputs, again = itertools.tee(inputs)
        is_large = needs_shortening(program, self.weights)
        doubts = self._differences_in_miniature(list(again)) if is_large else []
        if (doubts or not is_large) and (
            found := differences(self._module, self.weights, program, self._arguments, inputs)
        ):
            raise UnsupportedModel([*found, *(f"in miniature, {it}" for it in doubts)])
        self._compared.add(self._modes())

    def _differences_in_miniature(self, inputs: list[list[np.ndarray]]) -> list[str]:
        """There may be some only because its code has the long axes' lengths in it."""
        inputs = [[np.fmod(x, FOLDED_ROWS)[...] if x.dtype.kind == "i" else x for x in it] for it in inputs]
        specs = [Spec(x.dtype.name, x.shape, (False,) * x.ndim) for x in inputs[0]]
        try:
            with shortened(self._module):
                weights = weights_of(self._module)
                exported = export(
                    self._module, weights, self._arguments, specs, self._foldable, lambda *_: True
                )
                return differences(self._module, weights, exported.program, self._arguments, inputs)
        except UnsupportedModel as refusal:
            return refusal.missing

    def _export_example(self) -> Exported:
        fixed = self._flat.specs()
        try:
            # The first axis is usually the batch, and a program in which it varies serves most calls.
            return self._find_or_export(self._arguments, list(map(_with_varying_batch, fixed)))
        except UnsupportedModel:
            return self._find_or_export(self._arguments, fixed)

    def _find_or_export(self, arguments: Any, specs: list[Spec]) -> Exported:
        key, shapes = self._key(arguments, specs), list(map(_shape_of, specs))
        for earlier_key, earlier_specs, exported in self._exports:
            fits = earlier_key == key and (earlier_specs == specs or accepts(exported.program, shapes))
            if fits and self._foldable.issuperset(exported.program.folded):
                return exported
        return self._export(arguments, specs)

    def _modes(self) -> tuple[bool, ...]:
        return tuple(part.training for part in self._module.modules())

    def _key(self, arguments: Any, specs: Sequence[Spec]) -> Any:
        """All that a program depends on, but for the lengths of its inputs."""
        return self._modes(), arguments, [spec.dtype for spec in specs]

    def _exported(self, arguments: Any, specs: list[Spec]) -> Exported:
        are_alike = functools.partial(
            agree, arguments=arguments, specs=specs, weights=self.weights, selects_one=True
        )
        with setting(refuses_checkpointing, not self._ignores_checkpointing):
            return export(self._module, self.weights, arguments, specs, self._foldable, are_alike)

    @uncollected()
    def _export(self, arguments: Any, specs: list[Spec]) -> Exported:
        exported = self._exported(arguments, specs)
        program, examples = exported.program, self._flat.tensors if arguments == self._arguments else []
        # The scratch graph is no part of any `sw.when` or `sw.replicate` that the call is in.
        problems = [*exported.problems, *contextvars.Context().run(self._untranslatable, program, specs)]
        inputs = inputs_to_run(program, arguments, specs, examples)
        problems = problems or differences_when_run(self._module, exported, inputs)
        if problems:
            raise UnsupportedModel(problems)
        exported = exported._replace(transcript=())
        if stale := sorted(self._folded.intersection(exported.program.mutations)):
            reason = f"this call changes the buffers {stale}, which an earlier call took for constants"
            raise UnsupportedModel([f"{reason}: make them persistent"])
        self._foldable -= exported.program.mutations.keys()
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
        inputs = [scratch.input(str(at), _shape_of(spec), spec.dtype) for at, spec in enumerate(specs)]
        try:
            with setting(ambient, scratch._nodes):
                translate(program, inputs, weights, Context(0, list))
        except UnsupportedModel as refusal:
            return refusal.missing
        return []


def _owners(module: torch.nn.Module) -> dict[str, torch.nn.Module]:
    """The part that has each weight, by the weight's name."""
    return {
        f"{path}.{name}".lstrip("."): part
        for path, part in module.named_modules(remove_duplicate=False)
        for holder in (part._parameters, part._buffers)
        for name, tensor in holder.items()
        if tensor is not None
    }


def _shape_of(spec: Spec) -> list[int | None]:
    return [None if varies else n for n, varies in zip(spec.shape, spec.varies, strict=True)]


def _with_varying_batch(spec: Spec) -> Spec:
    shape = tuple(max(length, 2) if axis == 0 else length for axis, length in enumerate(spec.shape))
    return Spec(spec.dtype, shape, tuple(axis == 0 for axis in range(len(shape))))


def _conformed(x: sw.Tensor, example: torch.Tensor | None, may_be_keys: bool) -> sw.Tensor:
    return x if example is None else conformed(x, np.dtype(dtype_name(example.dtype)), may_be_keys)


def _digest(x: torch.Tensor) -> Any:
    if x.is_meta or x.layout != torch.strided:
        return None
    return x.shape, x.dtype, zlib.crc32(to_array(x.float() if x.dtype == torch.bfloat16 else x).tobytes())
