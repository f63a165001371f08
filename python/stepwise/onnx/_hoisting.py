"""Moves the weights of a model's branches and loops to its top graph, where they become variables."""

from __future__ import annotations

import collections

from onnx import AttributeProto, GraphProto, ModelProto, TensorProto, helper

from stepwise.onnx._support import walk
from stepwise.onnx._training import all_nodes


def with_weights_hoisted(model: ModelProto) -> ModelProto:
    """The model, or a copy. A weight whose name is also used elsewhere gets `#1`, `#2` and so on after it."""
    if not any(map(_weights, _subgraphs(model))):
        return model
    copy = ModelProto()
    copy.CopyFrom(model)
    subgraphs = _subgraphs(copy)
    uses = collections.Counter(name for node in all_nodes(copy) for name in node.output)
    uses.update(it.name for graph in (copy.graph, *subgraphs) for it in (*graph.input, *graph.initializer))
    uses.update(name for function in copy.functions for name in function.input)
    renamed = collections.Counter[str]()
    for graph in subgraphs:
        for weight in _weights(graph):
            (moved := copy.graph.initializer.add()).CopyFrom(weight)
            if uses[weight.name] > 1:
                renamed[weight.name] += 1
                moved.name = f"{weight.name}#{renamed[weight.name]}"
                graph.node.insert(0, helper.make_node("Identity", [moved.name], [weight.name]))
            graph.initializer.remove(weight)
    return copy


def _subgraphs(model: ModelProto) -> list[GraphProto]:
    return [it.g for node in all_nodes(model) for it in node.attribute if it.type == AttributeProto.GRAPH]


def _weights(graph: GraphProto) -> list[TensorProto]:
    """Its floats, but for the defaults of its inputs, and those that stand for counts."""
    floats, others = (TensorProto.FLOAT, TensorProto.DOUBLE), {it.name for it in graph.input}
    for node in walk(graph.node):
        if node.op_type == "OneHot":
            others.add(node.input[1])
        elif node.op_type == "Cast" and any(it.name == "to" and it.i not in floats for it in node.attribute):
            others.add(node.input[0])
    return [it for it in graph.initializer if it.data_type in floats and it.name not in others]
