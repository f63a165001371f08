"""The calls of one model in a graph, and the updates that a step gets by using them."""

from __future__ import annotations

import contextvars
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, replicas
from stepwise._graph.graph import Implied
from stepwise._graph.nodes import Scope, ambient, setting, watchers
from stepwise._graph.origin import graph_error
from stepwise.torch._program import Program
from stepwise.torch._stale_buffers import HAS_CHANGED
from stepwise.torch._translate.rules import Context
from stepwise.torch._translate.rules.table import checked
from stepwise.torch._translate.translator import Translated, translate


class _Call(NamedTuple):
    """One forward pass, with all that it takes to translate it again."""

    number: int
    program: Program
    inputs: Sequence[sw.Tensor]
    context: contextvars.Context
    scope: Scope | None


class Calls(Implied):
    """A step that uses a call also updates its buffers, makes its checks and advances its random counter."""

    def __init__(self, graph: sw.Graph, variables: Mapping[str, sw.Variable], prefix: str, seed: int) -> None:
        self._graph, self._variables = graph, variables
        self._counter_name, self._seed = f"{prefix}random_counter", seed
        self.old_padding: dict[str, float] = {}
        """As in `Context`."""
        self._has_changed: dict[str, sw.Variable] = {}
        """For each buffer that some graph may take for a constant, whether any step has changed it."""
        self._calls: list[tuple[_Call, Translated]] = []
        self._spans: list[range] = []
        self._random: set[int] = set()
        """The numbers of the calls that draw random numbers."""
        self._effects: dict[tuple[int, ...], list[Any]] = {}
        self._first_stream = len(graph._implied) << 32
        """Keeps its random numbers apart from those of the graph's other models."""
        graph._implied.append(self)

    def watch_unsaved(self, name: str) -> None:
        """Has steps record a change of the buffer, and fail if they take it for a constant after one."""
        with self._graph.place():
            flag = self._graph.variable(self._variables[name].name + HAS_CHANGED, (), "bool", trainable=False)
        self._has_changed[name] = flag._used_as("State")

    def add(self, program: Program, inputs: Sequence[sw.Tensor]) -> list[Any]:
        """Adds a forward pass to the graph, and gives its outputs."""
        nodes = self._graph._nodes
        for x in (*inputs, conditions.current.get()):
            if x is not None:
                nodes.value(x)
        call = _Call(len(self._calls), program, inputs, contextvars.copy_context(), nodes.scope)
        first = len(nodes.native)
        translated = self._translate(call, {})
        if call.number in self._random and self._counter()._node >= first:
            # All calls share the read of the counter, so it must lie in the span of none.
            first = len(nodes.native)
            translated = self._translate(call, {})
        has_effects = translated.buffers or call.number in self._random
        is_outlined = conditions.in_loop.get() or watchers.get()
        if is_outlined and has_effects:
            raise graph_error(
                "PyTorch module", "inside a branch or a loop it cannot update buffers or draw random numbers"
            )
        # An output that is a variable or an input would otherwise have no node in this call's span.
        outputs = [
            sw.identity(x) if isinstance(x, sw.Tensor) and x._node < first else x for x in translated.outputs
        ]
        if is_outlined:
            # No step can run a check that is inside a branch or a loop, unless the results need it.
            checks = [*translated.checks, *self._still_constant(program.folded)]
            outputs = [_after(checks, x) if isinstance(x, sw.Tensor) else x for x in outputs]
        self._calls.append((call, translated))
        self._spans.append(range(0) if is_outlined else range(first, len(nodes.native)))
        return outputs

    def spans(self) -> list[range]:
        return self._spans

    def effects(self, used: Sequence[int]) -> list[Any]:
        if (key := tuple(used)) not in self._effects:
            self._effects[key] = contextvars.Context().run(self._make_effects, used)
        return self._effects[key]

    def _make_effects(self, used: Sequence[int]) -> list[Any]:
        effects: list[Any] = []
        buffers: dict[str, sw.Tensor] = {}
        for call, translated in (self._calls[number] for number in used):
            condition = call.context.get(conditions.current)
            effects += translated.checks
            if changed := buffers.keys() & call.program.weights.values():
                self._refuse_if_read(translated, changed)
                translated = self._translate(call, buffers)
            for name, value in translated.buffers.items():
                old = buffers.get(name, self._variables[name])
                buffers[name] = value if condition is None else sw.where(condition, value, old)
        for name, value in buffers.items():
            kept, updates = assigning(variable := self._variables[name], value)
            effects += updates
            if (flag := self._has_changed.get(name)) is not None:
                effects.append(flag.assign(flag | (kept != variable).any()))
                self._graph._side_effects.add(flag.name)
        folded = {name for number in used for name in self._calls[number][0].program.folded}
        effects += self._still_constant(folded)
        if self._random.intersection(used):
            effects.append(self._counter().add(1))
        self._graph._side_effects.update(
            [self._counter_name, *(self._variables[name].name for name in buffers)]
        )
        return effects

    def _still_constant(self, folded: Collection[str]) -> list[sw.Tensor]:
        checks = []
        for name in sorted(folded):
            flag = self._has_changed[name]
            message = (
                f"another graph has changed the buffer {name!r}, which this one takes for a constant: make "
                f"it persistent, or name it in init=. If its first value is meant, drop {flag.name!r}"
            )
            checks.append(checked(~flag, message))
        return checks

    def _refuse_if_read(self, translated: Translated, changed: Collection[str]) -> None:
        """A step reads what a buffer was before it, and PyTorch would have read what an earlier call left."""
        nodes, names = self._graph._nodes, sorted(changed)
        outputs = [nodes.value(x)[0] for x in translated.outputs if isinstance(x, sw.Tensor)]
        reads = [(self._variables[name]._node, self._variables[name]._node + 1) for name in names]
        if read := [
            name
            for name, is_read in zip(names, nodes.native.uses([], outputs, reads), strict=True)
            if is_read
        ]:
            raise graph_error(
                "PyTorch module",
                f"one step calls it twice, and the second call's result depends on {read}, which the first "
                "changes. Make the calls in separate steps, or inside one module",
            )

    def _translate(self, call: _Call, buffers: Mapping[str, sw.Tensor]) -> Translated:
        """Translating again with other buffers adds little, since the planner merges what is the same."""

        def random_keys() -> list[Any]:
            self._random.add(call.number)
            return [self._counter(), self._first_stream + call.number]

        def run() -> Translated:
            nodes = self._graph._nodes
            with nodes.scoped(**(call.scope or Scope())._asdict()), setting(ambient, nodes):
                context = Context(self._seed, random_keys)
                context.old_padding = self.old_padding
                return translate(call.program, call.inputs, {**self._variables, **buffers}, context)

        return call.context.run(run)

    def _counter(self) -> sw.Variable:
        with self._graph.place():
            return self._graph.variable(self._counter_name, (), "int64", trainable=False)._used_as("State")


def conformed(x: sw.Tensor, wanted: np.dtype, may_be_keys: bool) -> sw.Tensor:
    """An argument in the precision of the example's. An integer is never cut short."""
    if not np.can_cast(x.dtype, wanted, "same_kind"):
        raise graph_error("PyTorch module", f"it was given {x!r} where the example has {wanted}")
    if wanted.kind != "i" or np.can_cast(x.dtype, wanted):
        return x.astype(wanted)
    if may_be_keys:
        return x
    message = f"an argument of the module does not fit {wanted}, as the example's does: make that {x.dtype}"
    return checked((narrow := x.astype(wanted)) == x, message, narrow)


def unrounded(given: sw.Tensor, x: sw.Tensor) -> sw.Tensor:
    """`x`, which is an argument in the example's type, behind a check that it has any integers exactly."""
    if given.dtype.kind != "i" or x.dtype.kind != "f":
        return x
    message = f"an id is rounded in {x.dtype}, the type of the module's example: make that {given.dtype}"
    return checked(x.astype(given.dtype) == given, message, x)


def _after(checks: Sequence[sw.Tensor], x: sw.Tensor) -> sw.Tensor:
    for check in checks:
        x = sw.check(check, "a check of the module failed", x)
    return x


def assigning(buffer: sw.Variable, value: sw.Tensor) -> tuple[sw.Tensor, list[Any]]:
    """A buffer's new value, given each replica's, and the effects that check it and assign it."""
    update = buffer.assign(kept := _of_first_replica(value))
    return kept, [update, _gains_no_nan(buffer, kept)] if buffer.dtype.kind == "f" else [update]


def _gains_no_nan(buffer: sw.Variable, value: sw.Tensor) -> sw.Tensor:
    """A check of a buffer's new value. Infinities are allowed, since a running minimum starts at one."""
    gained = sw.where(sw.isnan(value) & ~sw.isnan(buffer), value, 0)
    return sw.check_finite(gained, f"the new value of the buffer {buffer.name!r} is not finite")


def _of_first_replica(value: sw.Tensor) -> sw.Tensor:
    """Every replica takes the first one's buffers, as under `DistributedDataParallel`."""
    if value.replicas is None:
        return value
    with setting(replicas.current, value.replicas):
        summable = value.astype("int64") if value.dtype.kind == "b" else value
        return sw.all_sum(sw.where(sw.replica_index() == 0, summable, 0)).astype(value.dtype)
