"""Inputs of the shapes that a program takes, where the example has others or has no values."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from stepwise.torch._capture.arguments import Spec, bags_in
from stepwise.torch._program import Program, Type, evaluate
from stepwise.torch._translate.translator import accepts
from stepwise.torch._weights import dtype_name, to_array

# A module that computes more elements than this is run on a shorter batch, if its program takes one.
_MOST_COMPUTED, _SHORT_BATCH = 1 << 27, 2
# The least float, the least integer and the greatest integer of each placeholder. A kernel may refuse some.
_RANGES = ((-1, 1, 3), (0, 0, 1), (-1, 1, 1), (0, 1, 1), (-1, 0, 0), (0, 0, 0))


def inputs_to_run(
    program: Program, arguments: Any, specs: Sequence[Spec], example: Sequence[Any]
) -> Iterator[list[np.ndarray]]:
    """Sets of flat inputs that take the program's path, to be tried in turn. The example comes first."""
    has_values = len(example) == len(specs) and all(
        torch.is_tensor(x)
        and not x.is_meta
        and (dtype_name(x.dtype), x.ndim) == (spec.dtype, len(spec.shape))
        for x, spec in zip(example, specs, strict=True)
    )
    arrays = list(map(to_array, example)) if has_values else []
    choices = [list(specs)]
    if _elements_computed(program, [spec.shape for spec in specs]) > _MOST_COMPUTED:
        short = [_shortened(spec, ty) for spec, ty in zip(specs, program.inputs.values(), strict=True)]
        choices = [short, *choices] if accepts(program, [it.shape for it in short]) else choices
    if has_values and len(choices) == 1 and accepts(program, [x.shape for x in arrays]):
        yield arrays
    for choice in choices:
        if has_values:
            yield resized(arrays, arguments, choice)
        yield from placeholders(arguments, choice)


def lengths_in(program: Program, shapes: Sequence[Sequence[int]]) -> dict[str, int]:
    """What each length that varies in the program is, for inputs of these shapes."""
    pairs = zip(program.inputs.values(), shapes, strict=True)
    return {
        name: n for ty, shape in pairs for name, n in zip(ty.shape, shape, strict=True) if type(name) is str
    }


def resized(arrays: Sequence[np.ndarray], arguments: Any, specs: Sequence[Spec]) -> list[np.ndarray]:
    """The same values, cut short or repeated along each axis."""
    results = []
    for x, spec in zip(arrays, specs, strict=True):
        places = np.ix_(*(np.arange(new) % max(old, 1) for old, new in zip(x.shape, spec.shape, strict=True)))
        results.append(np.array(x[places]) if x.size else np.zeros(spec.shape, x.dtype))
    return _with_whole_bags(results, arguments)


def placeholders(arguments: Any, specs: Sequence[Spec]) -> Iterator[list[np.ndarray]]:
    """A few sets of arbitrary inputs."""
    random = np.random.default_rng(0)
    for least_float, least, greatest in _RANGES:
        arrays = []
        for dtype, shape, _ in specs:
            if np.dtype(dtype).kind == "f":
                arrays.append(np.asarray(random.uniform(least_float, 1, shape), dtype))
            else:
                arrays.append(np.asarray(random.integers(least, greatest + 1, shape), dtype))
        yield _with_whole_bags(arrays, arguments)


def _with_whole_bags(arrays: list[np.ndarray], arguments: Any) -> list[np.ndarray]:
    """Makes the lengths of each jagged tensor add up to its number of values."""
    for values, lengths, *_ in bags_in(arguments):
        counts, total = arrays[lengths.position], len(arrays[values.position])
        if counts.sum() != total:
            counts[...] = 0
            counts[:1] = total
    return arrays


def _shortened(spec: Spec, ty: Type) -> Spec:
    is_free = ty.shape and isinstance(ty.shape[0], str)
    return spec._replace(shape=(_SHORT_BATCH, *spec.shape[1:])) if is_free else spec


def _elements_computed(program: Program, shapes: Sequence[Sequence[int]]) -> int:
    """A length that depends on the data counts for 1."""
    lengths: Mapping[str, int] = lengths_in(program, shapes)
    types = (node.result for node in program.nodes if isinstance(node.result, Type))
    return sum(math.prod(evaluate(n, lengths) or 1 for n in ty.shape) for ty in types)
