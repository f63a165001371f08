"""What a model needs that Stepwise lacks, as far as that shows without tracing it."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

import onnx
from onnx import AttributeProto, ModelProto, NodeProto

from stepwise._graph.origin import user_line
from stepwise.errors import GraphError
from stepwise.onnx._rules import RULES
from stepwise.onnx._rules.networks import POOL_BAGS
from stepwise.onnx._values import Lacking, dtype_of

EXPANDED = frozenset({
    "Attention", "GeGLU", "GroupNormalization", "MeanVarianceNormalization", "NegativeLogLikelihoodLoss",
    "RotaryEmbedding", "SoftmaxCrossEntropyLoss", "SwiGLU",
})  # fmt: skip
"""These have no rule. The standard defines them by other operations, and they are traced as those."""
_TYPE_ATTRIBUTES = ("to", "dtype", "stash_type", "softmax_precision")


class UnsupportedModel(GraphError):
    """The model needs things that Stepwise does not have. `missing` lists them all. Nothing was built."""

    def __init__(self, missing: Iterable[str]) -> None:
        self.missing = sorted(set(missing))
        origin = user_line()
        listed = "".join(f"\n  - {item}" for item in self.missing)
        super().__init__(
            f"onnx.load at {origin}: the model needs what Stepwise lacks:{listed}", "onnx.load", origin
        )


def operations() -> list[str]:
    """The ONNX operations that a model may use."""
    return sorted({*RULES, *EXPANDED} - {POOL_BAGS})


def is_standard(node: NodeProto) -> bool:
    return node.domain in ("", "ai.onnx")


def opset_of(owner: ModelProto | onnx.FunctionProto, default: int = 0) -> int:
    """The version of the standard operations that a model or a function is written in."""
    return next((entry.version for entry in owner.opset_import if entry.domain in ("", "ai.onnx")), default)


def walk(nodes: Iterable[NodeProto]) -> Iterator[NodeProto]:
    """The nodes, and those of their subgraphs."""
    for node in nodes:
        yield node
        for attribute in node.attribute:
            yield from walk(attribute.g.node)


def functions_of(model: ModelProto) -> dict[tuple[str, str, str], onnx.FunctionProto]:
    """Its local functions, by their domains, names and overloads."""
    return {(it.domain, it.name, it.overload): it for it in model.functions}


def survey(model: ModelProto) -> set[str]:
    """Operations, attributes and types."""
    functions = functions_of(model)
    nodes = list(walk([*model.graph.node, *(node for function in model.functions for node in function.node)]))
    missing, types = set(), []
    if opset_of(model) > (newest := onnx.defs.onnx_opset_version()):
        missing.add(f"opset {opset_of(model)} (the installed onnx knows up to {newest})")
    for graph in [model.graph, *(attribute.g for node in nodes for attribute in node.attribute)]:
        types += [tensor.data_type for tensor in graph.initializer]
        missing |= {"sparse initializers" for _ in graph.sparse_initializer}
        for value in [*graph.input, *graph.output]:
            if (kind := value.type.WhichOneof("value")) not in (None, "tensor_type"):
                missing.add(f"values of {kind}")
            types.append(value.type.tensor_type.elem_type)
    for node in (node for node in nodes if (node.domain, node.op_type, node.overload) not in functions):
        if not is_standard(node) or not (node.op_type in RULES or node.op_type in EXPANDED):
            missing.add(
                f"the operation {node.op_type if is_standard(node) else f'{node.domain}.{node.op_type}'}"
            )
            continue
        for attribute in node.attribute:
            if node.op_type in RULES and attribute.name not in RULES[node.op_type].parameters:
                missing.add(f"{node.op_type} with the attribute {attribute.name!r}")
            elif attribute.type == AttributeProto.TENSOR or attribute.name in _TYPE_ATTRIBUTES:
                types.append(attribute.t.data_type or attribute.i)
    for element_type in set(types) - {onnx.TensorProto.UNDEFINED}:
        try:
            dtype_of(element_type)
        except Lacking as lacking:
            missing.add(str(lacking))
    return missing
