"""Adds a program's nodes to a graph, each by its rule."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import stepwise as sw
from stepwise._graph import dtypes
from stepwise.torch._program import (
    OPERATORS,
    Node,
    Program,
    Ref,
    Type,
    UnsupportedModel,
    evaluate,
    refs_in,
)
from stepwise.torch._translate.rules import RULES, Call, Context, Unsupported

_OTHER_LENGTHS = (
    "the module was not traced for inputs of these lengths, for which it computes something else: declare "
    "the input with the length that it really has, or give its dataset drop_remainder=True. If a length is "
    "1, give each squeeze an axis that is always 1"
)


class Translated(NamedTuple):
    """What one forward pass has become."""

    outputs: list[Any]
    buffers: dict[str, sw.Tensor]
    """The new value of each buffer that it changes."""
    checks: list[sw.Tensor]
    """What the module asserts. A step that runs the pass must make these checks."""


def translate(
    program: Program, inputs: Sequence[sw.Tensor], weights: Mapping[str, sw.Tensor], context: Context
) -> Translated:
    """Raises `UnsupportedModel` with every node that has no translation."""
    outputs, buffers = _Translator(program, inputs, weights, context).run()
    return Translated(outputs, buffers, context.take_checks())


def accepts(program: Program, shapes: Sequence[Sequence[int | None]]) -> bool:
    """Whether the program is right for inputs of these shapes, as far as that is known before a step runs."""
    lengths: dict[str, int] = {}
    pairs: list[tuple[Any, int | None]] = []
    for ty, shape in zip(program.inputs.values(), shapes, strict=True):
        if len(ty.shape) != len(shape):
            return False
        pairs += zip(ty.shape, shape, strict=True)
    for expression, length in pairs:
        if isinstance(expression, str) and length is not None:
            lengths.setdefault(expression, length)
        elif isinstance(expression, int) and length is None:
            return False
    # The exporter takes for granted that a length which varies is at least 2.
    if any(length < 2 for length in lengths.values()):
        return False
    fits = all(n is None or evaluate(expression, lengths) in (None, n) for expression, n in pairs)
    return fits and all(evaluate(guard, lengths) in (None, True) for guard in program.guards)


class _Translator:
    def __init__(
        self,
        program: Program,
        inputs: Sequence[sw.Tensor],
        weights: Mapping[str, sw.Tensor],
        context: Context,
    ) -> None:
        self._program, self._context = program, context
        self._values: dict[str, Any] = {name: weights[target] for name, target in program.weights.items()}
        self._values |= {name: sw.asarray(array) for name, array in program.constants.items()}
        self._fixed: dict[str, int] = {}
        """The lengths that may vary in the program, but are fixed in these inputs."""
        self._problems: list[str] = []
        self._bind(inputs)

    def run(self) -> tuple[list[Any], dict[str, sw.Tensor]]:
        """The outputs, and the new values of buffers."""
        for position, node in enumerate(self._program.nodes):
            try:
                self._values[node.name] = self._visit(node, position)
            except (Unsupported, sw.GraphError) as error:
                self._problems.append(f"{node.op} {_reason(error)}, in {node.origin}")
                self._values[node.name] = _Lost
        if self._problems:
            raise UnsupportedModel(self._problems)
        buffers = {name: self._resolve(ref) for name, ref in self._program.mutations.items()}
        return self._resolve(self._program.outputs), buffers

    def _bind(self, inputs: Sequence[sw.Tensor]) -> None:
        """Takes in the inputs, and requires of their lengths what the exporter has assumed."""
        lengths: dict[str, Any] = {}
        dependent = []
        for (name, ty), x in zip(self._program.inputs.items(), inputs, strict=True):
            for axis, length in enumerate(ty.shape):
                if isinstance(length, int) and x.shape[axis] is None:
                    message = (
                        f"the module's code needs a fixed length on axis {axis} of an input, and was traced "
                        f"with the example's {length}: declare the input with the length that it really "
                        "has, or give its dataset drop_remainder=True"
                    )
                    x = sw.check(sw.size(x, axis) == length, message, x)
            self._values[name] = self._refined(x, ty)
            for expression, length in zip(ty.shape, sw.shape(x), strict=True):
                if isinstance(expression, str) and expression not in lengths:
                    lengths[expression] = length
                else:
                    dependent.append((expression, length))
        self._fixed = {name: length for name, length in lengths.items() if isinstance(length, int)}
        conditions = [
            length == value for e, length in dependent if (value := evaluate(e, lengths)) is not None
        ]
        # Guards assume lengths of 2 and over. A shorter one must take the same path through the module.
        guards, comparisons = self._program.guards, self._program.comparisons
        if guards or comparisons:
            at_least_two = {name: OPERATORS["sym_max"](length, 2) for name, length in lengths.items()}
            conditions += [evaluate(guard, at_least_two) for guard in guards]
            conditions += [evaluate(it, lengths) == evaluate(it, at_least_two) for it in comparisons]
        for condition in conditions:
            if condition is not None:
                self._context.require(condition, _OTHER_LENGTHS)

    def _visit(self, node: Node, position: int) -> Any:
        if node.op not in RULES and node.op not in OPERATORS and node.op != "getitem":
            raise Unsupported("has no translation")
        results = node.result if isinstance(node.result, list) else [node.result]
        if lacking := {ty.dtype for ty in results if ty is not None} - dtypes.BY_NAME.keys():
            raise Unsupported(f"gives {min(lacking)}, which is not a type that Stepwise has")
        if any(self._values[name] is _Lost for name in refs_in(node.args)):
            return _Lost
        args = self._resolve(node.args)
        if node.op == "getitem":
            if args[0][args[1]] is None:
                raise Unsupported(f"takes result {args[1]} of an operation that is translated without it")
            return args[0][args[1]]
        if node.op in OPERATORS:
            return OPERATORS[node.op](*args)
        return self._by_rule(node, position, args)

    def _by_rule(self, node: Node, position: int, args: list[Any]) -> Any:
        results = node.result if isinstance(node.result, list) else [node.result]
        first = next((ty for ty in results if ty is not None), None)
        result = RULES[node.op](Call(self._context, position, first and dtypes.BY_NAME[first.dtype]), args)
        if isinstance(node.result, list):
            padded = [*result, *[None] * (len(results) - len(result))]
            return [self._conformed(x, ty) for x, ty in zip(padded, results, strict=True)]
        return self._conformed(result, node.result)

    def _conformed(self, x: Any, ty: Type | None) -> Any:
        """A rule's result in the type that PyTorch gives it. A shape that is not PyTorch's is refused."""
        if x is None or ty is None:
            return x
        x, expected = sw.asarray(x).astype(ty.dtype), [evaluate(length, self._fixed) for length in ty.shape]
        pairs = zip(x.shape, expected, strict=False)
        if x.ndim != len(expected) or any(None not in pair and pair[0] != pair[1] for pair in pairs):
            raise Unsupported(f"would give shape {x.shape} where PyTorch gives {tuple(expected)}")
        return self._refined(x, ty)

    def _refined(self, x: sw.Tensor, ty: Type) -> sw.Tensor:
        """`x`, with every length fixed that PyTorch knows to be."""
        known = [evaluate(length, self._fixed) for length in ty.shape]
        if all(have is not None or want is None for have, want in zip(x.shape, known, strict=True)):
            return x
        return x.reshape([sw.size(x, axis) if want is None else want for axis, want in enumerate(known)])

    def _resolve(self, argument: Any) -> Any:
        if isinstance(argument, Ref):
            return self._values[argument.name]
        return [self._resolve(item) for item in argument] if isinstance(argument, list) else argument


class _Lost:
    """Stands for the result of a node that could not be translated, or that depends on one."""


def _reason(error: Unsupported | sw.GraphError) -> str:
    return str(error) if isinstance(error, Unsupported) else f"cannot be translated ({error.reason})"
