"""Whether a model in ONNX, which is a format for inference, can be trained as its source would have been.

PyTorch's exporter leaves notes on each node, with the call and the lines that it came from. Where they show
something that matters only to gradients, the model is traced accordingly. A gradient that they cannot vouch
for is refused.
"""

from __future__ import annotations

import collections
import re
from collections.abc import Collection, Iterable

from onnx import ModelProto, NodeProto

from stepwise.onnx._support import walk
from stepwise.onnx._weights import FOLDED_FROM, SIGNATURE, note

NEEDS_WORD = (
    "an ONNX file does not say which weights are frozen or tied, nor whether a hook, inference_mode or "
    "detach_() changed a gradient. If none did, tell sw.onnx.load what to train: trainable=True for every "
    "weight, even a frozen one; a list of weights; or False for none"
)

_CALL = "pkg.torch.onnx.fx_node"
_STACK = "pkg.torch.onnx.stack_trace"
_MODULES = "pkg.torch.onnx.class_hierarchy"
# The exporter traces a block again, so its calls come from generated code and not from the model's.
_IN_A_BLOCK = 'File "<eval_with_key>'
_TORCHS_FILE = re.compile(r"\btorch[/\\]nn[/\\]")
_ATEN_CALL = re.compile(r"target=torch\.ops\.aten\.([\w.]+)\]\(args = \((.*)\), kwargs")
_SCOPES = "pkg.torch.onnx.name_scopes"
_RESHAPES = re.compile("view|reshape|flatten")
_LEAVES_NO_NODE = re.compile(r"\b(detach_|inference_mode|register_hook|requires_grad_(?=\(False))\(")
# A call of anything but PyTorch's functions, a result's methods or a `forward`.
_OTHER_CALL = re.compile(r"(?<![\w.])(?!super\(|F\.|torch\.)\w[\w.\[\]]*(?<!\.forward)\(")
_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")
_UNOPTIMIZED = "export it with optimize=False"
_UNLESS_NONE = "pass without_detach=True if the source did nothing to its gradients"


def is_detach(node: NodeProto) -> bool:
    """Whether the node stands for PyTorch's `detach`, or for `item`, whose number has no gradient either."""
    if call_of(node)[0] in ("_local_scalar_dense.default", "item.default"):
        return True
    return node.op_type == "Identity" and "target=torch.ops.aten.detach" in note(node, _CALL)


def noted_padding(node: NodeProto) -> int | None:
    """The row of a `Gather`'s table that gets no gradient, if the exporter has named one."""
    return next((int(row) for row in _embedding_arguments(node)[2:3] if row != "-1"), None)


def _embedding_arguments(node: NodeProto) -> list[str]:
    function, arguments = call_of(node)
    return arguments if function == "embedding.default" else []


def call_of(node: NodeProto) -> tuple[str, list[str]]:
    """The ATen operation that a node came from and its arguments as text, or empty ones if it has no note."""
    call = _ATEN_CALL.search(note(node, _CALL))
    return ("", []) if call is None else (call[1], call[2].split(", "))


def lines_of(node: NodeProto) -> str:
    """The line of each `forward` that was running. Those of other functions are not noted."""
    return note(node, _STACK)


def all_nodes(proto: ModelProto) -> list[NodeProto]:
    """Those of the graph, its subgraphs and its functions."""
    return list(walk([*proto.graph.node, *(node for function in proto.functions for node in function.node)]))


def lost_gradients(proto: ModelProto, without_detach: bool) -> list[str]:
    """Why no gradient through the model can be trusted, each with what to do about it."""
    nodes = all_nodes(proto)
    if proto.producer_name != "pytorch":
        # A file that names no producer was written by hand, and has no other source.
        if without_detach or not proto.producer_name:
            return []
        return [
            f"{proto.producer_name!r} keeps no note of a stop_gradient or a custom gradient: {_UNLESS_NONE}"
        ]
    if not (
        note(proto.graph, SIGNATURE) and any(map(lines_of, nodes)) and any(note(it, _CALL) for it in nodes)
    ):
        return [
            "the file lacks the exporter's notes, which alone show a detach, a padding_idx and the like: "
            f"{_UNOPTIMIZED} and dynamo=True, and keep its metadata_props"
        ]
    found = _dropped_arguments(nodes)
    calls = " ".join(note(node, _CALL) for node in nodes)
    kept = {note(node, _CALL).split()[0] for node in nodes if is_detach(node)}
    if set(re.findall(r"%detach(?:_\d+)?\b", calls)) - kept:
        found.append(f"the exporter has dropped a detach: {_UNOPTIMIZED}")
    if any(_embedding_arguments(node)[3:4] == ["True"] for node in nodes):
        found.append("an embedding has scale_grad_by_freq, which ONNX cannot express")
    if not without_detach and (removed := _removed_calls(proto)):
        found.append(
            f"the exporter has removed the calls {removed!s:.300}, and any detach before them: "
            f"{_UNOPTIMIZED}, or {_UNLESS_NONE}"
        )
    return found


def lost_weights(proto: ModelProto, lists_weights: bool, frozen_batch_norm: bool) -> list[str]:
    """Why the weights and buffers would not change as the source's do, each with what to do about it."""
    nodes = all_nodes(proto)
    found = _stale_state(proto, nodes, frozen_batch_norm)
    if changed := _optimized_away(proto, nodes):
        found.append(f"the exporter has merged or folded the weights {changed!s:.300}: {_UNOPTIMIZED}")
    marked = set(re.findall(r"PARAMETER target='([^']*)'", note(proto.graph, SIGNATURE)))
    absent = sorted(marked - {tensor.name for tensor in proto.graph.initializer})
    if absent and not lists_weights and _removed_calls(proto):
        found.append(
            f"the parameters {absent!s:.300} are not in the file, and its optimizer may have removed them: "
            f"{_UNOPTIMIZED}, or list the weights to train"
        )
    return found


def unwritten_views(nodes: Iterable[NodeProto]) -> set[str]:
    """The views on lines that have more of them than they spell out, by their notes of the call."""
    by_line = collections.defaultdict[tuple[str, str], set[str]](set)
    for node in nodes:
        function, arguments = call_of(node)
        # Transformers writes this one in a helper, whose line is not noted.
        is_known = "'transformers." in note(node, _MODULES) and "%scaled_dot_product_attention" in "".join(
            arguments
        )
        if _RESHAPES.search(function) and not is_known:
            by_line[lines_of(node), note(node, _SCOPES).rpartition(",")[0]].add(note(node, _CALL))
    return {
        call
        for (lines, _), calls in by_line.items()
        if len(calls) > len(_RESHAPES.findall(lines.rpartition("\n")[2]))
        for call in calls
    }


def doubt_about(node: NodeProto, keeps_shape: bool, unwritten: Collection[str]) -> str | None:
    """Why the source may have passed another gradient through this node than its own, if there is a sign.

    `unwritten` has the graph's `unwritten_views`.
    """
    lines, modules = lines_of(node), re.findall(r"'([^']*)'", note(node, _MODULES))[:-1]
    if _IN_A_BLOCK in lines:
        return (
            f"the node {node.name!r} was under no_grad or autocast, and the file does not say which: use "
            f"detach in place of no_grad, or {_UNLESS_NONE}"
        )
    # An `autograd.Function` shows as a `forward` that is no module's, or else as a view that nobody wrote.
    function, arguments = call_of(node)
    files = re.findall(r'File "([^"]*)"', lines)
    is_unwritten_view = (
        keeps_shape
        and function == "view.default"
        and "-1" not in " ".join(arguments)
        and note(node, _CALL) in unwritten
        and not _is_in_a_layer(modules, files)
    )
    own_modules = [name for name in modules if not name.startswith("torch.nn.")]
    own_forwards = [file for file in files if not _TORCHS_FILE.search(file)]
    # A module's `forward` that is called by name, as through `super()`, is not among the modules.
    by_name = sum(".forward(" in line and not _OTHER_CALL.search(line) for line in lines.split("\n")[:-1])
    has_other_forward = bool(modules) and len(own_forwards) > len(own_modules) + by_name
    if is_unwritten_view or has_other_forward or ".apply(" in lines:
        return (
            f"the node {node.name!r} may be from an autograd.Function or a backward hook, whose gradient is "
            f"not in the file: {_UNLESS_NONE}"
        )
    if call := _LEAVES_NO_NODE.search(lines):
        return (
            f"the line of the node {node.name!r} calls {call[1]}, whose effect is not in the file: use "
            f"detach, or {_UNLESS_NONE}"
        )
    return None


def _is_in_a_layer(modules: list[str], files: list[str]) -> bool:
    """Whether a call is from the `forward` of a layer of PyTorch's. A backward hook's are outside it."""
    if not "".join(modules[-1:]).startswith("torch.nn.") or not _TORCHS_FILE.search("".join(files[-1:])):
        return False
    return len(files) >= len(modules) or "".join(files).endswith(f"{modules[-1].split('.')[-2]}.py")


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
        found.append(f"the buffers {others!s:.300} would never be updated")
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
