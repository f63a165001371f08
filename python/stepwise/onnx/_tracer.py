"""Walks an ONNX graph, and adds its nodes to a Stepwise graph by their rules."""

from __future__ import annotations

import itertools
from collections import ChainMap
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, cast

import onnx
from onnx import AttributeProto, FunctionProto, GraphProto, ModelProto, NodeProto, helper, numpy_helper

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise.onnx._folding import Folder
from stepwise.onnx._rules import RULES
from stepwise.onnx._support import EXPANDED, functions_of, is_standard, opset_of
from stepwise.onnx._ties import Source, Sources, as_in_pytorch
from stepwise.onnx._training import all_nodes, doubt_about, is_detach, noted_padding, unwritten_views
from stepwise.onnx._values import Lacking, Value, Varies, as_tensor, without_gradient


class Tracer:
    """One pass over a model. If `problems` is a list, they are collected there and the pass goes on."""

    def __init__(self, model: ModelProto, counter: Any, problems: list[Exception] | None = None) -> None:
        self.model, self.counter, self.problems = model, counter, problems
        self.functions = functions_of(model)
        self.draws, self.folder = itertools.count(), Folder()
        nodes = all_nodes(model)
        self.sources, self.unwritten = Sources(nodes), unwritten_views(nodes)
        self.padding: Mapping[str, int] = {}
        """For some tables, the row that gets no gradient."""
        self.padded: set[str] = set()
        """Those of them whose rows a `Gather` has picked."""
        self.given: dict[str, Value] = {}
        """The model's inputs and initializers."""
        self.without_detach = False
        """Whether the user has said that the source did nothing to its gradients."""

    def trace(self, values: Mapping[str, Value]) -> list[Value | None]:
        """The model's outputs, given its inputs and initializers. One that a problem prevents is None."""
        self.given = dict(values)
        scope = Scope(self, ChainMap({}, self.given), opset_of(self.model), _ranks(self.model.graph))
        for node in self.model.graph.node:
            try:
                scope.visit(node)
            except (Lacking, sw.GraphError, ValueError, IndexError, KeyError, TypeError) as error:
                self._report(node, error)
        return [scope.values.get(output.name) for output in self.model.graph.output]

    def _report(self, node: NodeProto, error: Exception) -> None:
        if self.problems is None:
            reason = f"Stepwise lacks it with {error}" if isinstance(error, Lacking) else str(error)
            raise graph_error(f"ONNX {node.op_type} {node.name!r}", reason) from error
        if not isinstance(error, Undefined):
            kind = Varies if isinstance(error, Varies) else Lacking
            detail = (
                f"with {error}" if isinstance(error, Lacking) else f"as node {node.name!r} uses it: {error}"
            )
            self.problems.append(kind(f"{node.op_type} {detail}"))


class Undefined(Lacking):
    """A node cannot be traced for a reason that is reported elsewhere."""


@dataclass(frozen=True)
class Scope:
    """The values that the nodes of one graph or function can see."""

    tracer: Tracer
    values: ChainMap[str, Value]
    opset: int
    ranks: Mapping[str, int]
    """Those that the file declares, by the values' names."""
    rounds: tuple[sw.Tensor, ...] = ()
    """The index of the round of each enclosing loop."""
    arguments: Mapping[str, AttributeProto] = field(default_factory=dict)
    """The attributes of the call, within a function."""
    function: str = ""
    """That function's name."""

    def in_round(self, *index: sw.Tensor) -> Scope:
        return replace(self, rounds=(*self.rounds, *index))

    def call(self, graph: GraphProto, inputs: Sequence[Value]) -> list[Value]:
        """Traces a subgraph."""
        own: dict[str, Value] = {tensor.name: numpy_helper.to_array(tensor) for tensor in graph.initializer}
        own.update(zip((value.name for value in graph.input), inputs, strict=False))
        inner = replace(self, values=self.values.new_child(own), ranks=_ranks(graph))
        return inner._run(graph.node, [output.name for output in graph.output])

    def _run(self, nodes: Iterable[NodeProto], outputs: Iterable[str]) -> list[Value]:
        for node in nodes:
            self.visit(node)
        # An output that no node gave is None, and `visit` refuses that unless it goes unused.
        return cast("list[Value]", [self.values.get(name) for name in outputs])

    def visit(self, node: NodeProto) -> None:
        if undefined := [name for name in node.input if name and name not in self.values]:
            raise Undefined(f"the undefined input {undefined[0]!r}")
        inputs, attributes = (
            [self.values[name] if name else None for name in node.input],
            self._attributes(node),
        )
        if (function := self.tracer.functions.get((node.domain, node.op_type, node.overload))) is not None:
            outputs = self._inline(function, inputs, attributes)
        elif is_standard(node) and node.op_type in EXPANDED:
            outputs = self._expand(node, inputs, attributes)
        elif (
            is_standard(node)
            and node.op_type in RULES
            and attributes.keys() <= RULES[node.op_type].parameters.keys()
        ):
            outputs = self._apply(node, inputs, attributes)
            first, sources = outputs[0], self.tracer.sources
            if (
                self.tracer.model.producer_name == "pytorch"
                and isinstance(first, sw.Tensor)
                and first.dtype.kind == "f"
            ):
                decoded = {name: _decode(value) for name, value in attributes.items()}
                outputs[0] = first = as_in_pytorch(node, inputs, decoded, first, sources)
                sources.add(first, Source(node, inputs))
        else:
            raise Undefined(f"the operation {node.op_type}")
        outputs = [
            self._with_gradient_stopped(node, inputs, x) if isinstance(x, sw.Tensor) else x for x in outputs
        ]
        for name, output in itertools.zip_longest(node.output, outputs[: len(node.output)]):
            if name and output is None:
                raise Lacking(f"{len(node.output)} outputs")
            self.values[name] = output

    def _with_gradient_stopped(self, node: NodeProto, inputs: list[Any], output: sw.Tensor) -> sw.Tensor:
        """The output of a node, through which no gradient passes where none would have in PyTorch."""
        if is_detach(node):
            return sw.stop_gradient(output)
        keeps_shape = node.op_type == "Reshape" and as_tensor(inputs[0]).shape == output.shape
        if not self.tracer.without_detach and (
            doubt := doubt_about(node, keeps_shape, self.tracer.unwritten)
        ):
            return without_gradient(output, doubt)
        if (padding := self._padding_of(node, inputs)) is None:
            return output
        rows, ids = sw.size(inputs[0], 0), as_tensor(inputs[1])
        is_padding = sw.expand_dims(ids % rows == padding % rows, range(ids.ndim, output.ndim))
        return sw.where(is_padding, sw.stop_gradient(output), output)

    def _padding_of(self, node: NodeProto, inputs: list[Any]) -> int | None:
        """The row of a `Gather`'s table that gets no gradient, under whatever name the node has the table."""
        if node.op_type != "Gather":
            return None
        if self._attributes(node).get("axis", AttributeProto()).i not in (0, -len(inputs[0].shape)):
            return None
        for name, row in self.tracer.padding.items():
            if self.tracer.given.get(name) is inputs[0]:
                self.tracer.padded.add(name)
                return row
        return noted_padding(node)

    def _attributes(self, node: NodeProto) -> dict[str, AttributeProto]:
        pairs = (
            (a.name, self.arguments.get(a.ref_attr_name) if a.ref_attr_name else a) for a in node.attribute
        )
        return {name: attribute for name, attribute in pairs if attribute is not None}

    def _apply(
        self, node: NodeProto, inputs: list[Any], attributes: dict[str, AttributeProto]
    ) -> list[Value]:
        rule, decoded = RULES[node.op_type], {name: _decode(value) for name, value in attributes.items()}

        def apply(inputs: list[Any]) -> list[Value]:
            facts = {"outputs": len(node.output), "rank": self.ranks.get(node.output[0])}
            outputs = rule(inputs, decoded, opset=self.opset, within=self.function, scope=self, **facts)
            return outputs if isinstance(outputs, list) else [outputs]

        # A rule that uses its scope depends on more than its inputs.
        return (
            apply(inputs)
            if "scope" in rule.parameters
            else self.tracer.folder.apply(node.op_type, apply, inputs)
        )

    def _inline(
        self, function: FunctionProto, inputs: list[Any], attributes: dict[str, AttributeProto]
    ) -> list[Value]:
        values = dict(itertools.zip_longest(function.input, inputs[: len(function.input)]))
        arguments = {default.name: default for default in function.attribute_proto} | attributes
        # The weights of its subgraphs are among those of the model.
        visible, opset = ChainMap(values, self.tracer.given), opset_of(function, self.opset)
        inner = Scope(self.tracer, visible, opset, _ranks(function), self.rounds, arguments, function.name)
        return inner._run(function.node, function.output)

    def _expand(
        self, node: NodeProto, inputs: list[Any], attributes: dict[str, AttributeProto]
    ) -> list[Value]:
        try:
            # ONNX's stubs leave out a schema's functions.
            schema: Any = onnx.defs.get_schema(node.op_type, self.opset)
        except onnx.defs.SchemaError:
            raise Lacking(f"opset {self.opset}") from None
        versions = schema.function_opset_versions or schema.context_dependent_function_opset_versions
        version = max((version for version in versions if version <= self.opset), default=min(versions))
        if schema.has_function:
            encoded = schema.get_function_with_opset_version(version)
        else:
            # Its attributes may only refer to those of the function that it is in.
            node = helper.make_node(
                node.op_type, node.input, node.output, **{name: _decode(a) for name, a in attributes.items()}
            )
            types = [_type_of(x).SerializeToString() for x in inputs]
            encoded = schema.get_context_dependent_function_with_opset_version(
                version, node.SerializeToString(), types
            )
        if not encoded:
            raise Lacking("inputs or attributes for which the standard has no definition")
        defaults = {name: a.default_value for name, a in schema.attributes.items() if a.default_value.type}
        return self._inline(FunctionProto.FromString(encoded), inputs, defaults | attributes)


def _ranks(owner: GraphProto | FunctionProto) -> dict[str, int]:
    declared = [*owner.value_info, *(owner.output if isinstance(owner, GraphProto) else ())]
    types = {it.name: it.type.tensor_type for it in declared}
    return {name: len(it.shape.dim) for name, it in types.items() if it.HasField("shape")}


def _type_of(x: Value | None) -> onnx.TypeProto:
    if x is None:
        return onnx.TypeProto()
    return helper.make_tensor_type_proto(helper.np_dtype_to_tensor_dtype(x.dtype), x.shape)


def _decode(attribute: AttributeProto) -> Any:
    value = helper.get_attribute_value(attribute)
    if attribute.type == AttributeProto.STRINGS:
        return [text.decode() for text in value]
    if attribute.type == AttributeProto.TENSOR:
        return numpy_helper.to_array(value)
    return value.decode() if isinstance(value, bytes) else value
