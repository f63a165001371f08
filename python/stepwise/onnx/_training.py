"""Whether a model in ONNX, which is a format for inference, can be trained as its source would have been.

PyTorch's exporter leaves a note on each node, with the call that it came from. Where a note shows something
that matters only to gradients, the model is traced accordingly. What cannot be put right is refused.
"""

from __future__ import annotations

import re
from collections.abc import Collection, Mapping

import numpy as np
from onnx import ModelProto, NodeProto

from stepwise.onnx._support import walk
from stepwise.onnx._weights import FOLDED_FROM, SIGNATURE, note

NEEDS_WORD = (
    "an ONNX file does not say which weights are frozen or tied, and may have dropped padding_idx, detach "
    "and dropout. For a PyTorch model use sw.torch.load, which keeps them all. Otherwise tell sw.onnx.load "
    "what to train: trainable=True if the model has none of those, a list of weights (with padding_idx= if "
    "it needs that), or False to keep it frozen"
)

_CALL = "pkg.torch.onnx.fx_node"
_STACK = "pkg.torch.onnx.stack_trace"
# The exporter traces a block again, so its calls come from generated code and not from the model's.
_IN_A_BLOCK = 'File "<eval_with_key>'
_ATEN_CALL = re.compile(r"target=torch\.ops\.aten\.([\w.]+)\]\(args = \((.*)\), kwargs")
_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")
_UNOPTIMIZED = "export it with optimize=False"


def is_detach(node: NodeProto) -> bool:
    """Whether the node stands for PyTorch's `detach`."""
    return node.op_type == "Identity" and "target=torch.ops.aten.detach" in note(node, _CALL)


def padding_of(node: NodeProto, given: Mapping[str, int]) -> int | None:
    """The row of a `Gather`'s table that gets no gradient, if the user or the exporter has named one."""
    if node.op_type != "Gather":
        return None
    noted = [int(row) for row in _embedding_arguments(node)[2:3] if row != "-1"]
    return given.get(node.input[0], *noted)


def _embedding_arguments(node: NodeProto) -> list[str]:
    function, arguments = call_of(node)
    return arguments if function == "embedding.default" else []


def call_of(node: NodeProto) -> tuple[str, list[str]]:
    """The ATen operation that a node came from and its arguments as text, or empty ones if it has no note."""
    call = _ATEN_CALL.search(note(node, _CALL))
    return ("", []) if call is None else (call[1], call[2].split(", "))


def names_max_pool(node: NodeProto) -> bool:
    """Whether its line calls adaptive max pooling, which the exporter has turned into `amax` beforehand."""
    return "adaptive_max_pool" in note(node, _STACK)


def dangers(proto: ModelProto, arrays: Mapping[str, np.ndarray], frozen_batch_norm: bool) -> list[str]:
    """All that the file shows would make training go wrong, each with what to do about it."""
    nodes = list(walk([*proto.graph.node, *(node for function in proto.functions for node in function.node)]))
    found = [*_stale_state(proto, nodes, frozen_batch_norm)]
    floats = {name for name, x in arrays.items() if x.dtype.kind == "f" and x.ndim}
    if changed := _optimized_away(proto, nodes):
        found.append(f"the exporter has merged or folded the weights {changed}: {_UNOPTIMIZED}")
    if changed := _changed_by_older_exporter(proto, nodes, floats):
        found.append(
            f"the exporter has merged or folded the weights {changed}: {_UNOPTIMIZED} and dynamo=True"
        )
    calls = " ".join(note(node, _CALL) for node in nodes)
    kept = {note(node, _CALL).split()[0] for node in nodes if is_detach(node)}
    if set(re.findall(r"%detach(?:_\d+)?\b", calls)) - kept:
        found.append(f"the exporter has dropped a detach: {_UNOPTIMIZED}")
    if any(_embedding_arguments(node)[3:4] == ["True"] for node in nodes):
        found.append("an embedding has scale_grad_by_freq, which ONNX cannot express")
    return [*found, *_dropped_arguments(nodes)]


def _dropped_arguments(nodes: list[NodeProto]) -> list[str]:
    """The calls that the exporter has written as though they had other arguments."""
    found = set()
    for node in nodes:
        function, arguments = call_of(node)
        is_smoothed = function == "cross_entropy_loss.default" and any(map(float, arguments[5:6]))
        if node.op_type == "SoftmaxCrossEntropyLoss" and is_smoothed:
            found.add("the exporter has dropped label_smoothing: compute that loss outside the model")
        is_plain = all(it.name != "reduction" or it.s == b"none" for it in node.attribute)
        is_mean = function == "scatter_reduce.two" and arguments[4:5] == ["mean"]
        if node.op_type == "ScatterElements" and is_mean and is_plain:
            found.add(
                "the exporter has dropped the mean of a scatter_reduce: divide a sum by a count instead"
            )
    return sorted(found)


def removals(proto: ModelProto, lists_weights: bool, without_detach: bool) -> list[str]:
    """What the calls that the exporter's optimizer has removed may have taken with them."""
    if not (removed := _removed_calls(proto)):
        return []
    marked = set(re.findall(r"PARAMETER target='([^']*)'", note(proto.graph, SIGNATURE)))
    absent = sorted(marked - {tensor.name for tensor in proto.graph.initializer})
    found = []
    if absent and not lists_weights:
        found.append(
            f"the parameters {absent} are not in the file, and its optimizer may have removed them: "
            f"{_UNOPTIMIZED}, or list the weights to train"
        )
    if not without_detach:
        found.append(
            f"the exporter has removed the calls {removed}, and any detach before them: {_UNOPTIMIZED}, "
            "or pass without_detach=True if the model has none"
        )
    return found


def untracked_blocks(proto: ModelProto, trained: Collection[str]) -> list[str]:
    """What a `no_grad` block may have stopped. Its nodes show only that they were in some kind of block."""
    reached = set(trained)
    for node in walk(proto.graph.node):
        if node.op_type in ("Shape", "Size") or is_detach(node) or reached.isdisjoint(node.input):
            continue
        if _IN_A_BLOCK in note(node, _STACK):
            return [
                f"the node {node.name!r} was under no_grad or autocast, and the file does not say which: use "
                "detach in place of no_grad, or pass without_detach=True if the model has neither"
            ]
        reached.update(node.output)
    return []


def _removed_calls(proto: ModelProto) -> list[str]:
    """The calls whose results the notes mention, and that have no node, if the file may be optimized."""
    signature = note(proto.graph, SIGNATURE)
    # The optimizer turns every constant into an initializer.
    if not signature or any(node.op_type == "Constant" for node in proto.graph.node):
        return []
    calls = [call for node in walk(proto.graph.node) if (call := note(node, _CALL))]
    mentioned = {*re.findall(r"%(\w+)", " ".join(calls)), *re.findall(r"(detach\w*): USER_OUTPUT", signature)}
    inputs = re.findall(r"(\w+): (?:PARAMETER|BUFFER|CONSTANT_TENSOR|USER_INPUT)\b", signature)
    present = {*inputs, *(call.split()[0].removeprefix("%") for call in calls)}
    return sorted(name for name in mentioned - present if not name.startswith("getitem"))


def _stale_state(proto: ModelProto, nodes: list[NodeProto], frozen_batch_norm: bool) -> list[str]:
    """State that training should change, and that nothing here would."""
    mutated = re.findall(r"BUFFER_MUTATION target='([^']*)'", note(proto.graph, SIGNATURE))
    buffers = re.findall(r"BUFFER target='([^']*)'", note(proto.graph, SIGNATURE))
    norms = [node for node in nodes if node.op_type == "BatchNormalization"]
    found = []
    if any(a.name == "training_mode" and a.i for node in norms for a in node.attribute):
        found.append("the running statistics of BatchNormalization would never be updated")
    elif (norms or any(name.endswith(_STATISTICS) for name in buffers)) and not frozen_batch_norm:
        found.append(
            "BatchNormalization was exported for inference, so it would use fixed statistics and never "
            "update them: pass frozen_batch_norm=True if that is what you want"
        )
    if others := [name for name in mutated if not name.endswith(_STATISTICS)]:
        found.append(f"the buffers {others} would never be updated")
    return found


def _optimized_away(proto: ModelProto, nodes: list[NodeProto]) -> list[str]:
    """The parameters that the model uses, and that are no longer initializers of their own."""
    targets = dict(re.findall(r"(\w+): PARAMETER target='([^']*)'", note(proto.graph, SIGNATURE)))
    called = {name for node in nodes for name in re.findall(r"%(\w+)", note(node, _CALL))}
    used = {targets[name] for name in called & targets.keys()}
    folded = {
        name
        for value in proto.graph.value_info
        for name in re.findall(r"'([^']*)'", note(value, FOLDED_FROM))
    }
    initializers = {tensor.name for tensor in proto.graph.initializer}
    return sorted((used - initializers) | (folded & set(targets.values())))


def _changed_by_older_exporter(
    proto: ModelProto, nodes: list[NodeProto], floats: Collection[str]
) -> list[str]:
    """It writes a weight that equals another as an `Identity` of that one, and renames what it folds."""
    if proto.producer_name != "pytorch" or note(proto.graph, SIGNATURE):
        return []
    copies = [node for node in nodes if node.op_type == "Identity" and not is_detach(node)]
    merged = [node.output[0] for node in copies if node.input[0] in floats]
    return sorted([*merged, *(name for name in floats if name.startswith("onnx::"))])
