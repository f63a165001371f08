"""Finds the lengths of 0 and 1 for which a program is wrong, since the exporter takes each to be at least 2.

PyTorch's own functions rely on that and leave no record. So each call that the module made is repeated on
short shapes. If one gives another shape, the module is traced for that length, and both programs are run:
their forms nearly always differ, but their results need not, as when a module ends in `squeeze()`.

Made-up values can hide a difference, so equal results are not enough. The programs must also work along the
same axes, and agree on all that `gates` shows.
"""

from __future__ import annotations

import contextlib
import contextvars
import itertools
import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch._subclasses import FakeTensorMode

import stepwise as sw
from stepwise._graph.nodes import ambient, setting
from stepwise.torch._capture.arguments import Spec
from stepwise.torch._capture.convert import length_of
from stepwise.torch._capture.shapes import Shaped, TracedCall, map_leaves, shapes_in
from stepwise.torch._capture.untraced import pytorch_raises
from stepwise.torch._program import Expression, Program, Type, UnsupportedModel, evaluate, refs_in
from stepwise.torch._translate.rules import Context
from stepwise.torch._translate.rules.embeddings import TABLE_OPERATIONS
from stepwise.torch._translate.translator import translate
from stepwise.torch._verify.gates import LAYOUT, arguments_of, noise, showing_gates
from stepwise.torch._verify.inputs import lengths_in, placeholders
from stepwise.torch._weights import Weight, dtype_name, to_array

_LOOKUPS = (*TABLE_OPERATIONS, "aten.index.Tensor", "aten.index_select.default", "aten.sym_size.int")
# The lengths at which a slice such as `x[1:]`, `x[::2]` or `x[3:]` may have one element.
_SLICED_TO_ONE = range(2, 6)
# How much longer than in the example a length is made at most, to tell it from another.
_MOST_MOVED = 16
# Programs are not run if the weights that they use whole have more elements than this.
_MOST_ELEMENTS = 1 << 27
# How far two results may be apart, as a share of the largest element. Programs run in float64, so this
# can be less than float32 would show.
_TOLERANCE = 1e-9


def wrong_lengths(
    program: Program,
    calls: Sequence[TracedCall],
    arguments: Any,
    specs: Sequence[Spec],
    weights: Mapping[str, Weight],
    trace: Callable[[list[Spec]], Program],
) -> list[Expression]:
    """A comparison for each short length that must fail a step. `trace` exports for fixed shapes."""
    usual, varying = _lengths(program, specs)
    named = [{it.name for n in call.lengths for it in n.node.expr.free_symbols} for call in calls]

    def is_right(lengths: Mapping[str, int]) -> bool:
        short = _fixed_specs(program, specs, lengths)
        try:
            exact = trace(short)
        except UnsupportedModel as refusal:
            return pytorch_raises(refusal)
        return agree(program, exact, arguments, short, weights)

    wrong: list[Expression] = []
    # For each call, the lengths of 1 that it treats apart, but to no harm.
    harmless: list[list[str]] = [[] for _ in calls]
    for name, length in itertools.product(sorted(varying), (0, 1)):
        lengths = usual | {name: length}
        misjudged = [
            at for at, call in enumerate(calls) if name in named[at] and _is_misjudged(call, lengths)
        ]
        if not misjudged:
            continue
        others = {it for at in misjudged for it in named[at] if it in varying and it != name}
        if not is_right(_told_apart(program, lengths, others)):
            wrong.append(("eq", name, length))
        elif length == 1:
            for at in misjudged:
                harmless[at].append(name)
    # Lengths of 1 that are harmless alone may not be so together, where one call sees them.
    sets = (itertools.combinations(names, n) for names in harmless for n in range(2, len(names) + 1))
    for ones in sorted(set(itertools.chain(*sets))):
        if not is_right(usual | dict.fromkeys(ones, 1)):
            wrong.append(("and_", *(("eq", name, 1) for name in ones)))
    return wrong


def _told_apart(program: Program, lengths: Mapping[str, int], others: set[str]) -> dict[str, int]:
    """Moves those other lengths off each length that they could be mistaken for, if the guards allow."""
    types = [*program.inputs.values(), *(it.result for it in program.nodes if isinstance(it.result, Type))]
    taken, found = {n for ty in types for n in ty.shape if isinstance(n, int)}, dict(lengths)

    def path(at: Mapping[str, int]) -> list[Any]:
        at_least_two = {name: max(n, 2) for name, n in at.items()}
        return [evaluate(it, at_least_two) for it in (*program.guards, *program.comparisons)]

    for name in sorted(others):
        nearby = (found | {name: n} for n in range(found[name], found[name] + _MOST_MOVED) if n not in taken)
        found = next((it for it in nearby if path(it) == path(lengths)), found)
        taken.add(found[name])
    return found


def needed_guards(
    program: Program,
    arguments: Any,
    specs: Sequence[Spec],
    weights: Mapping[str, Weight],
    trace: Callable[[list[Spec]], Program],
) -> list[Expression]:
    """The guards, but for those by which PyTorch only chose how to lay out a slice of one element.

    Such a guard looks like one that changes a result, as a bare `squeeze()` does, so both programs are run.
    """
    usual, varying = _lengths(program, specs)
    guards = list(program.guards)
    for name, length in itertools.product(sorted(varying), _SLICED_TO_ONE):
        lengths = usual | {name: length}
        broken = [it for it in guards if not evaluate(it, lengths)]
        if not broken or not all(_is_about_one(it, name) for it in broken):
            continue
        # The module's own code must take the same path.
        if any(evaluate(it, lengths) != evaluate(it, usual) for it in program.comparisons):
            continue
        relaxed = [("or_", it, ("eq", name, length)) if it in broken else it for it in guards]
        short = _fixed_specs(program, specs, lengths)
        with contextlib.suppress(UnsupportedModel):
            if agree(program._replace(guards=relaxed), trace(short), arguments, short, weights):
                guards = relaxed
    return guards


def _is_about_one(guard: Expression, name: str) -> bool:
    """Whether it rules out single values of that length alone."""
    return guard[0] in ("ne", "or_") and evaluate(guard, {name: 2}) is not None


def _lengths(program: Program, specs: Sequence[Spec]) -> tuple[dict[str, int], set[str]]:
    """What each of the program's lengths usually is, and the names of those that vary in these inputs."""
    usual: dict[str, int] = {}
    varying = set()
    for ty, spec in zip(program.inputs.values(), specs, strict=True):
        named = [it for it in zip(ty.shape, spec.shape, spec.varies, strict=True) if isinstance(it[0], str)]
        usual |= {name: length for name, length, _ in named}
        varying |= {name for name, _, varies in named if varies}
    return usual, varying


def _fixed_specs(program: Program, specs: Sequence[Spec], lengths: Mapping[str, int]) -> list[Spec]:
    fixed = []
    for ty, spec in zip(program.inputs.values(), specs, strict=True):
        values = (evaluate(expression, lengths) for expression in ty.shape)
        shape = tuple(usual if n is None else max(n, 0) for n, usual in zip(values, spec.shape, strict=True))
        fixed.append(Spec(spec.dtype, shape, (False,) * len(shape)))
    return fixed


def _is_misjudged(call: TracedCall, lengths: Mapping[str, int]) -> bool:
    """Whether the exporter's account of a call may be untrue for these lengths."""
    # A join of vectors has the sum of their lengths. That of all features' ids would be tried for each.
    if call.function is torch.cat and len(call.shapes[0]) == 1:
        return False

    def made(x: Any) -> Any:
        if isinstance(x, Shaped):
            return torch.empty(tuple(map(made, x.shape)), dtype=x.dtype, device="cpu")
        if not isinstance(x, torch.SymInt | torch.SymFloat):
            return x
        # A length that depends on the data may be anything.
        return evaluate(length_of(x), {it.name: 2 for it in x.node.expr.free_symbols} | dict(lengths))

    is_written = call.copy is not None and call.copy._version > 0
    # Aligning corners treats a length of 1 apart in its values, and not in its shape.
    if (is_written or call.arguments[1].get("align_corners")) and 1 in lengths.values():
        return True
    try:
        with FakeTensorMode():
            args, kwargs = map_leaves(made, call.arguments)
            return shapes_in(call.function(*args, **kwargs)) != map_leaves(made, call.shapes)
    except Exception:
        # PyTorch has no answer, or one whose shape depends on the data and is left to the step.
        return False


def agree(
    general: Program,
    exact: Program,
    arguments: Any,
    specs: Sequence[Spec],
    weights: Mapping[str, Weight],
    selects_one: bool = False,
) -> bool:
    """Whether two programs are seen to give the same numbers, for made-up weights and inputs.

    With `selects_one`, both were traced with masks that each select one row.
    """
    (named, worked), (exact_named, exact_worked) = _axes(general, specs), _axes(exact, specs)
    if not (named <= exact_worked and exact_named <= worked):
        return False
    shapes = [spec.shape for spec in specs]
    general, exact = (
        _widened(showing_gates(it, lengths_in(it, shapes), selects_one)) for it in (general, exact)
    )
    specs = [it._replace(dtype=_wide(it.dtype)) for it in specs]
    # The scratch graph is no part of any `sw.when` or `sw.replicate` that the call is in.
    return contextvars.Context().run(_agree, general, exact, arguments, specs, weights)


def _wide(dtype: str) -> str:
    return "float64" if dtype == "float32" else dtype


def _widened(program: Program) -> Program:
    def wide(ty: Any) -> Any:
        return list(map(wide, ty)) if isinstance(ty, list) else ty and ty._replace(dtype=_wide(ty.dtype))

    return program._replace(
        inputs={name: wide(ty) for name, ty in program.inputs.items()},
        constants={name: x.astype(_wide(x.dtype.name)) for name, x in program.constants.items()},
        nodes=[node._replace(result=wide(node.result)) for node in program.nodes],
    )


def _axes(program: Program, specs: Sequence[Spec]) -> tuple[Counter[Any], Counter[Any]]:
    """The axes that operations name, and all that they work along, which a sum of everything does not name.

    An axis goes by its operation, its length and the product of those before it. One of length 1 is left out.
    """
    lengths = lengths_in(program, [spec.shape for spec in specs])
    types: dict[str, Any] = program.inputs | {node.name: node.result for node in program.nodes}
    named, worked = Counter[Any](), Counter[Any]()
    for node in program.nodes:
        operand = types.get(next(iter(refs_in(node.args)), ""))
        if not isinstance(operand, Type) or not node.op.startswith("aten.") or LAYOUT.fullmatch(node.op):
            continue
        name, given = node.op.split(".")[1], arguments_of(node)
        if "dims" in given:
            given["dim"] = given["dims"]
        # A length that depends on the data counts for 1, as it is when one row is selected.
        shape = [1 if (n := evaluate(it, lengths)) is None else n for it in operand.shape]
        if "dim" not in given or not shape or 0 in shape:
            continue
        axes = [given["dim"]] if isinstance(given["dim"], int) else given["dim"]
        found = [
            (name, shape[at], math.prod(shape[:at])) for at in axes or range(len(shape)) if shape[at] > 1
        ]
        worked.update(found)
        named.update(found if axes else ())
    return named, worked


def _agree(
    general: Program, exact: Program, arguments: Any, specs: Sequence[Spec], weights: Mapping[str, Weight]
) -> bool:
    whole = _used_whole(general) | _used_whole(exact)
    if sum(weights[name].tensor.numel() for name in whole) > _MOST_ELEMENTS:
        return False
    g, used = sw.Graph(), sorted({*general.weights.values(), *exact.weights.values()})
    variables = {name: _made_up_weight(g, name, weights[name].tensor) for name in used}
    outcomes = []
    with setting(ambient, g._nodes), sw.serial("a comparison of short lengths") as session:

        def compiled(program: Program, shapes: Sequence[Sequence[int | None]]) -> Any:
            side = "exact" if program is exact else "general"
            types = [Type(spec.dtype, tuple(shape)) for shape, spec in zip(shapes, specs, strict=False)]
            noises = list(program.inputs.values())[len(specs) :]
            inputs = [g.input(f"{side} {at}", ty.shape, ty.dtype) for at, ty in enumerate(types + noises)]
            outputs, buffers, _ = translate(program, inputs, variables, Context(0, list, is_steady=True))
            step = session.compile([*map(sw.asarray, outputs), *(buffers[it] for it in sorted(buffers))])
            return lambda arrays, seed: step.run(dict(zip(inputs, arrays + noise(noises, seed), strict=True)))

        try:
            run_exact = compiled(exact, [spec.shape for spec in specs])
            free = [[n if isinstance(n, int) else None for n in ty.shape] for ty in general.inputs.values()]
            run_general = compiled(general, free)
            for seed, arrays in enumerate(placeholders(arguments, specs), 1):
                try:
                    expected = run_exact(arrays, seed).value
                except sw.StepFailed:
                    continue
                actual = run_general(arrays, seed).value
                outcomes.append(len(actual) == len(expected) and all(map(_is_close, actual, expected)))
        except sw.Error:
            return False
    return bool(outcomes) and all(outcomes)


def _used_whole(program: Program) -> set[str]:
    arguments = [node.args[1:] if node.op in _LOOKUPS else node.args for node in program.nodes]
    used = refs_in([arguments, program.outputs])
    return {program.weights[name] for name in used if name in program.weights}


def _made_up_weight(g: sw.Graph, name: str, tensor: torch.Tensor) -> sw.Variable:
    """Parameters and buffers of zeroes are random, since their first values could hide a difference."""
    init: Any = 0
    is_buffer = not tensor.is_meta and not isinstance(tensor, torch.nn.Parameter)
    if is_buffer and tensor.any():
        init = to_array(tensor)
    elif tensor.is_floating_point() and tensor.ndim > 1:
        init = sw.init.normal(std=1 / math.sqrt(max(1, tensor.shape[1:].numel())))
    elif tensor.is_floating_point():
        init = sw.init.uniform(0.1, 0.9)
    return g.variable(name, tuple(tensor.shape), _wide(dtype_name(tensor.dtype)), init)


def _is_close(actual: np.ndarray, expected: np.ndarray) -> bool:
    """Axes of length 1 are ignored, as a step's results cannot change their number of axes."""
    actual, expected = np.squeeze(actual), np.squeeze(expected)
    if "f" not in (actual.dtype.kind, expected.dtype.kind):
        return np.array_equal(actual, expected)
    actual, expected = actual.astype(np.float64), expected.astype(np.float64)
    tolerance = _TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=0) + 1e-12
    return actual.shape == expected.shape and np.allclose(actual, expected, 0, tolerance, equal_nan=True)
