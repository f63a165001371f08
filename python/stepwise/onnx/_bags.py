"""PyTorch's `EmbeddingBag`, which its exporter writes as a loop that appends each bag to a sequence.

The exporter's note on that loop says which call it came from, and so what it means. It is replaced by one
node that pools all the bags at once. A loop with no such note, or of an unknown form, is left to be refused.
"""

from __future__ import annotations

import re
from typing import Any

from onnx import ModelProto, NodeProto, helper

from stepwise.onnx._rules.networks import POOL_BAGS
from stepwise.onnx._support import walk
from stepwise.onnx._weights import note

_NOTE = "pkg.torch.onnx.fx_node"
_CALL = re.compile(r"target=torch\.ops\.aten\.embedding_bag\.padding_idx\]\(args = \((.*)\), kwargs = \{\}")
_MODES = {"0": "sum", "1": "mean", "2": "max"}


def with_bags_pooled(model: ModelProto) -> ModelProto:
    """The model, or a copy of it with those loops replaced."""
    makers = {name: node for node in model.graph.node for name in node.output}
    replaced: dict[str, NodeProto | None] = {}
    for node in model.graph.node:
        loop = makers.get(node.input[0]) if node.op_type == "ConcatFromSequence" else None
        if loop is not None and loop.op_type == "Loop" and (pool := _pool(loop, node, makers)):
            sequence = loop.input[2 + list(loop.output).index(node.input[0])]
            replaced |= {sequence: None, loop.output[0]: None, node.output[0]: pool}
    if not replaced:
        return model
    nodes = [replaced.get(node.output[0], node) for node in model.graph.node]
    copy = ModelProto()
    copy.CopyFrom(model)
    copy.graph.ClearField("node")
    copy.graph.node.extend(node for node in nodes if node is not None)
    return copy


def _pool(loop: NodeProto, concat: NodeProto, outer: dict[str, NodeProto]) -> NodeProto | None:
    call = _CALL.search(note(loop, _NOTE))
    if call is None or len(arguments := call[1].split(", ")) != 9:
        return None
    _, _, _, scales_by_frequency, mode, _, _, _, padding = arguments
    attributes: dict[str, Any] = {"mode": _MODES[mode]}
    if padding != "None":
        attributes["padding"] = int(padding)
    # It picks first from the bags' bounds, then from the ids if some are padding, and last from the rows.
    picks = [node for node in walk(loop.attribute[0].g.node) if node.op_type in ("Slice", "Gather")]
    operands = list(dict.fromkeys(node.input[0] for node in picks))
    if scales_by_frequency != "False" or len(operands) != 1 + len(attributes) or operands[-1] not in outer:
        return None
    bounds, *ids, rows = operands
    return helper.make_node(POOL_BAGS, [rows, bounds, *ids], concat.output, loop.name, **attributes)
