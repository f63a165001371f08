"""From an exported and decomposed program of PyTorch's to a `Program`, which is plain data."""

from __future__ import annotations

import collections
import contextlib
import operator
import os
import re
import traceback
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import sympy
import torch
from torch import fx
from torch.export.graph_signature import InputKind, OutputKind
from torch.fx.experimental.symbolic_shapes import statically_known_true

from stepwise._graph import dtypes
from stepwise.torch._program import Expression, Node, Program, Ref, Type, UnsupportedModel, evaluate, refs_in
from stepwise.torch._translate.rules import RULES
from stepwise.torch._weights import Weight, dtype_name, overlaps, storage_of, to_array

PREFIX = "module."
"""What the names of the user's weights begin with, in the module that is traced."""

# A larger result that follows from constants alone is computed in each step, and not stored in every program.
_MOST_FOLDED = 1 << 16
_FILLS = ("aten.full.default", "aten.full_like.default", "aten.expand.default")
_SYMPY_NAMES = {
    "Add": "add", "Mul": "mul", "Pow": "pow", "PowByNatural": "pow", "FloorDiv": "floordiv",
    "CleanDiv": "floordiv", "Mod": "mod", "PythonMod": "mod", "Max": "sym_max", "Min": "sym_min",
    "Equality": "eq", "Unequality": "ne", "StrictLessThan": "lt", "LessThan": "le", "StrictGreaterThan": "gt",
    "GreaterThan": "ge", "And": "and_", "Or": "or_", "Not": "sym_not", "IntTrueDiv": "truediv",
    "FloatTrueDiv": "truediv", "ToFloat": "sym_float", "TruncToInt": "trunc", "FloorToInt": "floor",
    "CeilToInt": "ceil", "Identity": "pos",
}  # fmt: skip


def to_program(
    exported: torch.export.ExportedProgram, weights: Mapping[str, Weight], foldable: Collection[str]
) -> tuple[Program, list[str]]:
    """The program, and what is wrong with it besides nodes that have no translation.

    The weights named in `foldable` become constants, unless the program changes them.
    """
    first_names = {PREFIX + name: first for first, weight in weights.items() for name in weight.names}
    by_name = {node.name: node for node in exported.graph.nodes}
    outputs, mutations, problems = [], {}, []
    returned = _argument(list(exported.graph.output_node().args[0]))
    for spec, value in zip(exported.graph_signature.output_specs, returned, strict=True):
        if spec.kind == OutputKind.USER_OUTPUT:
            outputs.append(value)
        elif spec.kind == OutputKind.BUFFER_MUTATION:
            mutations[first_names[spec.target]] = value
        elif spec.kind == OutputKind.PARAMETER_MUTATION:
            name = first_names[spec.target]
            problems.append(
                f"the parameter {name!r} is changed in place, in {origin_of(by_name[value.name])}"
            )
    inputs, targets, known, folded, others = {}, {}, {}, [], []
    for spec in exported.graph_signature.input_specs:
        name, first = spec.arg.name, first_names.get(spec.target)
        if spec.kind == InputKind.USER_INPUT:
            inputs[name] = _result(by_name[name].meta["val"])
        elif first is None:
            known[by_name[name]] = exported.constants[spec.target]
            others += [exported.constants[spec.target]] if by_name[name].users else []
        elif first not in foldable or first in mutations:
            targets[name] = first
        else:
            known[by_name[name]] = weights[first].tensor.cpu()
            folded += [first] if by_name[name].users else []
    problems += _shared_memory(weights, mutations, others)
    nodes, constants = _live_nodes(exported.graph, _Folder(known), refs_in([outputs, *mutations.values()]))
    if lacking := [
        f"the constant {name!r} is {tensor.dtype} on the device {tensor.device}"
        for name, tensor in constants.items()
        if tensor.is_meta or dtype_name(tensor.dtype) not in dtypes.BY_NAME
    ]:
        raise UnsupportedModel([*problems, *lacking])
    arrays = {name: to_array(tensor) for name, tensor in constants.items()}
    guards = _guards(exported, [by_name[name] for name in inputs])
    if None in guards:
        problems.append(
            "its path depends on a length in a way that a step cannot check: fix the inputs' lengths"
        )
    return Program(inputs, guards, targets, arrays, nodes, outputs, mutations, (), folded), problems


def _shared_memory(
    weights: Mapping[str, Weight], changed: Collection[str], constants: Sequence[Any]
) -> list[str]:
    """The weights that change, and that would come apart from another tensor which PyTorch changes too."""
    others = [(repr(name), weight.tensor) for name, weight in weights.items()]
    others += [("a tensor that the module keeps", it) for it in constants if torch.is_tensor(it)]
    by_storage = collections.defaultdict(list)
    for label, tensor in others:
        by_storage[storage_of(tensor)].append((label, tensor))
    return [
        f"{name!r} shares its memory with {label}: keep one parameter or buffer, under several names if need "
        "be, and take any view of it inside forward"
        for name, (_, tensor, _) in weights.items()
        if tensor.requires_grad or name in changed
        for label, other in by_storage[storage_of(tensor)]
        if label != repr(name) and overlaps(tensor, other)
    ]


def _live_nodes(
    graph: fx.Graph, folder: _Folder, roots: list[str]
) -> tuple[list[Node], dict[str, torch.Tensor]]:
    """The nodes that results and assertions need, and the constants that those use."""
    for node in graph.nodes:
        folder.visit(node)
    needed, nodes, constants = set(roots), [], {}
    for node in reversed(graph.nodes):
        if node.name not in needed and not str(node.target).startswith(
            ("aten._assert_scalar", "aten._assert_async")
        ):
            continue
        if (value := folder.constant(node)) is not None:
            constants[node.name] = value
        elif node.op == "call_function":
            op = _op_of(node)
            nodes.append(
                Node(node.name, op, _arguments(node), _result(node.meta.get("val")), origin_of(node))
            )
            needed.update(refs_in(nodes[-1].args))
    return nodes[::-1], constants


def _op_of(node: fx.Node) -> str:
    if node.target is torch.ops.aten.as_strided.default and _keeps_every_element(node):
        return "aten.alias.default"
    return str(node.target) if hasattr(node.target, "_schema") else node.target.__name__


def _keeps_every_element(node: fx.Node) -> bool:
    """Whether new strides differ only on axes of length 1, as when pooling keeps a channels-last layout."""
    before, after = node.args[0].meta["val"], node.meta["val"]
    old, new = (
        [
            x.ndim,
            x.storage_offset(),
            *x.shape,
            *(x.stride(at) for at in range(x.ndim) if not statically_known_true(x.size(at) == 1)),
        ]
        for x in (before, after)
    )
    return len(old) == len(new) and all(statically_known_true(a == b) for a, b in zip(old, new, strict=True))


class _Folder:
    """Has PyTorch compute what follows from constants alone, which then needs no rule."""

    def __init__(self, known: Mapping[fx.Node, torch.Tensor]) -> None:
        self._values: dict[fx.Node, Any] = dict(known)

    def visit(self, node: fx.Node) -> None:
        is_pure = node.target is operator.getitem or (
            hasattr(node.target, "_schema") and torch.Tag.nondeterministic_seeded not in node.target.tags
        )
        value = node.meta.get("val")
        results = value if isinstance(value, list | tuple) else [value]
        is_small = all(
            torch.is_tensor(x) and isinstance(x.numel(), int) and x.numel() <= _MOST_FOLDED for x in results
        )
        is_known = all(source in self._values for source in node.all_input_nodes)
        if is_pure and is_known and is_small and "empty" not in str(node.target):
            args, kwargs = fx.node.map_arg((node.args, node.kwargs), self._values.__getitem__)
            with torch.no_grad():
                self._values[node] = node.target(*args, **kwargs)

    def constant(self, node: fx.Node) -> torch.Tensor | None:
        """The node's value, if it is better stored than computed."""
        value: Any = self._values.get(node)
        if not torch.is_tensor(value) or node.op == "placeholder":
            return value if torch.is_tensor(value) else None
        return (
            None if str(node.target) in _FILLS and str(node.target) in RULES and value.numel() > 1 else value
        )


def _arguments(node: fx.Node) -> list[Any]:
    if not hasattr(node.target, "_schema"):
        return _argument(list(node.args))
    rest = node.target._schema.arguments[len(node.args) :]
    return _argument([*node.args, *(node.kwargs.get(it.name, it.default_value) for it in rest)])


def _argument(value: Any) -> Any:
    if isinstance(value, fx.Node):
        return Ref(value.name)
    if isinstance(value, list | tuple):
        return [_argument(item) for item in value]
    return value if value is None or isinstance(value, bool | int | float | str) else str(value)


def _result(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_result(item) for item in value]
    if not torch.is_tensor(value):
        return None
    lengths = (n if isinstance(n, int) else length_of(n) for n in value.shape)
    return Type(
        dtype_name(value.dtype) if value.layout == torch.strided else "a sparse tensor", tuple(lengths)
    )


def length_of(length: torch.SymInt | torch.SymFloat) -> Expression:
    """The exporter's formula for a length that varies."""
    return _expression(length.node.expr)


def _expression(formula: sympy.Basic) -> Expression:
    if formula.is_Symbol:
        return formula.name
    if formula.is_Number:
        return int(formula) if formula.is_Integer else float(formula)
    if formula in (sympy.true, sympy.false):
        return bool(formula)
    name, operands = _SYMPY_NAMES.get(type(formula).__name__), [_expression(it) for it in formula.args]
    return None if name is None or None in operands else (name, *operands)


def _guards(exported: torch.export.ExportedProgram, inputs: list[fx.Node]) -> list[Expression]:
    """What the exporter learned about the inputs' lengths from the branches that the module took."""
    lengths = [n for node in inputs for n in node.meta["val"].shape if isinstance(n, torch.SymInt)]
    if not lengths:
        return []
    environment = lengths[0].node.shape_env
    symbols = {symbol for length in lengths for symbol in length.node.expr.free_symbols}
    formulas = dict.fromkeys(environment.replace(guard.expr) for guard in environment.guards)
    return [_expression(it) for it in formulas if it.free_symbols and it.free_symbols <= symbols]


def comparisons_of(program: Program, compared: Sequence[tuple[str, Any, Any]]) -> list[Expression]:
    """Those of the module's comparisons that are about the inputs' lengths, as expressions."""
    names = {n: 2 for ty in program.inputs.values() for n in ty.shape if isinstance(n, str)}
    expressions = [
        (name, *(length_of(it) if isinstance(it, torch.SymInt) else it for it in sides))
        for name, *sides in compared
    ]
    return [it for it in dict.fromkeys(expressions) if it[1] != it[2] and evaluate(it, names) is not None]


def depends_on_values(program: Program, result: Any, sources: Collection[str]) -> bool:
    """Whether a result needs more of the named inputs and weights than their shapes."""
    needed = set(refs_in(result))
    for node in reversed(program.nodes):
        if node.name in needed and not node.op.startswith("aten.sym_"):
            needed.update(refs_in(node.args))
    return not needed.isdisjoint(sources)


def is_torchs_own(filename: str) -> bool:
    """Whether a file is PyTorch's or this package's, and so not the place to send a user to."""
    homes = (os.path.dirname(torch.__file__), os.path.dirname(os.path.dirname(__file__)))
    return filename.startswith(tuple(home + os.sep for home in homes)) or filename.startswith("<")


def described(error: BaseException) -> str:
    """The user's line that led to an error, and the start of its message. It continues a sentence."""
    frames = [it for it in traceback.extract_tb(error.__traceback__) if not is_torchs_own(it.filename)]
    frames = [it for it in frames if it.filename != contextlib.__file__]
    where = f", at {frames[-1].filename}:{frames[-1].lineno}" if frames else ""
    reason = next(iter(str(error).strip().splitlines()), "")
    return f"{where}: {type(error).__name__}: {reason:.300}"


def origin_of(node: fx.Node) -> str:
    """The module and the line that a node comes from."""
    path, kind = list((node.meta.get("nn_module_stack") or {"": ("", "")}).values())[-1]
    name = path.removeprefix(PREFIX.rstrip(".")).lstrip(".")
    module = f"{name or 'the module'} ({str(kind).rpartition('.')[2]})"
    frames = re.findall(r'File "([^"]+)", line (\d+)', node.meta.get("stack_trace") or "")
    outside = [frame for frame in frames if not is_torchs_own(frame[0])] or frames
    return f"{module} at {':'.join(outside[-1])}" if outside else module
