"""PyTorch's gradients at ties and at bounds, for the files that it wrote. ONNX defines only the values."""

from __future__ import annotations

import math
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from onnx import NodeProto

import stepwise as sw
from stepwise.onnx._rules import RULES
from stepwise.onnx._training import call_of, lines_of
from stepwise.onnx._values import as_ints, as_scalar, as_tensor, without_gradient

Tensor = sw.Tensor

# The exporter makes a tensor of each bound that was a number.
_TENSOR_BOUND = re.compile(r"%(?!scalar_tensor_default)")
# The exporter turns global max pooling into an `amax` with these arguments.
_POOLING_ARGUMENTS = ("[-2, -1], True", "[-3, -2, -1], True")


class Source(NamedTuple):
    """The node that gave a tensor, and its inputs."""

    node: NodeProto
    inputs: list[Any]


class Sources:
    """Where each tensor came from, for the calls that the exporter writes as several nodes."""

    def __init__(self, nodes: Sequence[NodeProto]) -> None:
        self._by_id: dict[int, tuple[Tensor, Source]] = {}
        self.makers = {name: it for it in nodes for name in it.output}
        self.plain_maxima = {lines_of(it) for it in nodes if _is_amax(it) and not _may_be_pooling(it)}
        """The lines that gave an `amax` which cannot be pooling."""

    def add(self, output: Tensor, source: Source) -> None:
        # A node such as `Identity` gives its input itself.
        self._by_id.setdefault(id(output), (output, source))

    def of(self, x: Any, *kinds: str) -> Source | None:
        """The source of `x`, if that is a node of one of these kinds."""
        _, source = self._by_id.get(id(x), (None, None))
        return source if source is not None and source.node.op_type in kinds else None


def as_in_pytorch(
    node: NodeProto, inputs: list[Any], attributes: Mapping[str, Any], output: Tensor, sources: Sources
) -> Tensor:
    """The node's output, with the gradient of the call that it came from."""
    (function, arguments), kind = call_of(node), node.op_type
    is_clamp = function.startswith("clamp")
    has_tensor_bound = is_clamp and any(map(_TENSOR_BOUND.match, arguments[1:]))
    floor = sources.of(inputs[0], "Max") if kind == "Min" and has_tensor_bound else None
    if floor and function == "clamp.Tensor" and call_of(floor.node) == (function, arguments):
        return _between_tensors(floor.inputs[0], floor.inputs[1], inputs[1])
    if kind == "Log" and function != "log.default" and (logit := _logit(inputs[0], sources)) is not None:
        return -sw.softplus(-logit)
    if kind == "Log" and function.startswith("logaddexp") and (total := sources.of(inputs[0], "Add")):
        return _log_of_powers([sources.of(it, "Exp", "Pow") for it in total.inputs], output)
    is_attention = kind == "Softmax" and function.startswith("scaled_dot_product_attention")
    if is_attention and (scores := sources.of(inputs[0], "Add")):
        return _zero_where_blind(inputs[0], scores, output, sources)
    if kind == "Pow" and function.startswith("linalg_vector_norm") and isinstance(inputs[1], np.ndarray):
        return _flat_at_zero(inputs[0], inputs[1], output)
    if kind == "Sqrt" and _is_variance(inputs[0], sources):
        return sw.where(inputs[0] == 0, 0, sw.sqrt(sw.where(inputs[0] == 0, 1, inputs[0])))
    if kind == "Max" and len(inputs) == 2 and _is_floor(arguments) and (log := sources.of(inputs[0], "Log")):
        # Cross entropy of a probability of 0 or 1 has a finite gradient.
        is_zero = log.inputs[0] == 0
        floored = _bounded(sw.maximum, sw.log(sw.where(is_zero, 1, log.inputs[0])), inputs[1], shares=True)
        return sw.where(is_zero, inputs[1], floored)
    if kind in ("Max", "Min") and len(inputs) == 2:
        extreme = sw.maximum if kind == "Max" else sw.minimum
        return _bounded(extreme, inputs[0], inputs[1], shares=has_tensor_bound or not is_clamp)
    if kind == "Clip" and not attributes:
        x, low, high = [inputs[0], *map(as_scalar, inputs[1:]), None, None][:3]
        if has_tensor_bound and low is not None and high is not None:
            return _between_tensors(x, low, high)
        return _bounded(sw.minimum, _bounded(sw.maximum, x, low, has_tensor_bound), high, has_tensor_bound)
    if kind == "Clip":
        return _inside(inputs[0], attributes.get("min"), attributes.get("max"))
    if kind == "HardSigmoid":
        return _inside(attributes.get("alpha", 0.2) * inputs[0] + attributes.get("beta", 0.5), 0, 1)
    if kind == "HardSwish":
        return inputs[0] * _inside(inputs[0] / 6 + 0.5, 0, 1)
    if kind == "PRelu":
        x, slope = map(as_tensor, inputs)
        return sw.where(x > 0, x, x * slope)
    if kind in ("ReduceMax", "ReduceMin") and function in ("max.dim", "min.dim") and inputs[0].ndim:
        (axis,) = attributes.get("axes") or as_ints(inputs[1])
        first = (sw.argmax if kind == "ReduceMax" else sw.argmin)(inputs[0], axis, keepdims=True)
        picked = sw.take_along_axis(inputs[0], first, axis)
        return picked if attributes.get("keepdims", 1) else sw.squeeze(picked, axis)
    if _may_be_pooling(node):
        return _pooled_or_shared(
            node, inputs[0], attributes.get("axes") or as_ints(inputs[1]), output, sources
        )
    if kind == "Where" and function.startswith("xlogy"):
        # The product is 0 by itself where its first factor is, unless the logarithm is infinite.
        condition, special, product = map(as_tensor, inputs)
        return sw.where(condition & ~sw.isfinite(product), special, product)
    if kind == "ScatterElements" and attributes.get("reduction") in ("max", "min"):
        return _shared_among_winners(*map(as_tensor, inputs), output=output, axis=attributes.get("axis", 0))
    return output


def _log_of_powers(powers: Sequence[Source | None], plain: Tensor) -> Tensor:
    """The logarithm of the sum of two powers, neither of which may overflow."""
    logs = [
        as_tensor(it.inputs[0]) if it.node.op_type == "Exp" else as_tensor(it.inputs[1]) * math.log(2)
        for it in powers
        if it
    ]
    if len(logs) != 2:
        return plain
    return sw.logsumexp(sw.stack([sw.broadcast_to(it, sw.shape(logs[0] + logs[1])) for it in logs]), 0)


def _zero_where_blind(x: Tensor, scores: Source, weights: Tensor, sources: Sources) -> Tensor:
    """A query that may look nowhere has weights of 0. The exporter masks by the least float for booleans."""
    mask, maker = scores.inputs[1], sources.makers.get(scores.node.input[1])
    was_boolean = maker is not None and maker.op_type == "Where" and call_of(maker) == call_of(scores.node)
    is_blind = (mask <= (np.finfo(x.dtype).min if was_boolean else -np.inf)).all(-1, keepdims=True)
    if isinstance(is_blind, np.ndarray) and not is_blind.any():
        return weights
    return sw.where(is_blind, 0, sw.nn.softmax(sw.where(is_blind, 0, x)))


def _flat_at_zero(x: Any, exponent: np.ndarray, power: Tensor) -> Tensor:
    """A root within a norm, whose gradient at 0 is 0 and not infinite."""
    if not ((exponent > 0) & (exponent < 1)).all():
        return power
    return sw.where(x == 0, 0, sw.power(sw.where(x == 0, 1, x), exponent.astype(power.dtype)))


def _bounded(extreme: Callable[..., Tensor], x: Any, bound: Any, shares: bool) -> Tensor:
    """At a tie the bound takes the gradient, or half of it."""
    if bound is None:
        return x
    if not shares:
        return extreme(bound, x)
    return sw.where(sw.equal(x, bound), 0.5 * x + 0.5 * bound, extreme(x, bound))


def _between_tensors(x: Any, low: Any, high: Any) -> Tensor:
    """A bound shares the gradient at a tie, unless the two bounds are equal."""
    shared = _bounded(sw.minimum, _bounded(sw.maximum, x, low, True), high, True)
    return sw.where(sw.equal(low, high), sw.clip(x, low, high), shared)


def _is_floor(arguments: Sequence[str]) -> bool:
    """Whether a maximum is with a number, as that which `binary_cross_entropy` puts under its logarithms."""
    return len(arguments) == 2 and arguments[1].startswith("%new_full")


def _logit(x: Any, sources: Sources) -> Any:
    """What `x` is the sigmoid of, or None. The older exporter also takes a sigmoid from 1."""
    if sigmoid := sources.of(x, "Sigmoid"):
        return sigmoid.inputs[0]
    if (difference := sources.of(x, "Sub")) and (sigmoid := sources.of(difference.inputs[1], "Sigmoid")):
        one = difference.inputs[0]
        if isinstance(one, np.ndarray) and one.size == 1 and one.item() == 1:
            return -sigmoid.inputs[0] * one
    return None


def _is_variance(x: Any, sources: Sources) -> bool:
    """Whether it is a multiple of a mean of squared differences. The gradient of `std` is 0 where that is."""
    while source := sources.of(x, "Mul", "Div", "Expand", "Reshape", "Unsqueeze"):
        x = source.inputs[0]
    mean = sources.of(x, "ReduceMean")
    square = sources.of(mean.inputs[0], "Mul") if mean else None
    return bool(square and square.inputs[0] is square.inputs[1] and sources.of(square.inputs[0], "Sub"))


def _is_amax(node: NodeProto) -> bool:
    return node.op_type == "ReduceMax" and call_of(node)[0] == "amax.default"


def _may_be_pooling(node: NodeProto) -> bool:
    return _is_amax(node) and ", ".join(call_of(node)[1][1:]) in _POOLING_ARGUMENTS


def _pooled_or_shared(
    node: NodeProto, x: Tensor, axes: Sequence[int], greatest: Tensor, sources: Sources
) -> Tensor:
    """Pooling gives its gradient to the first of any ties, and `amax` shares it. Its line tells which."""
    line = lines_of(node).rpartition("\n")[2]
    is_pooling = "adaptive_max_pool" in line
    is_amax = re.search(r"\bamax\b", line) is not None and lines_of(node) not in sources.plain_maxima
    if is_pooling != is_amax:
        return _first_of_last_axes(x, axes, greatest) if is_pooling else greatest
    return without_gradient(
        greatest,
        f"the node {node.name!r} is global max pooling or an amax, whose gradients differ at ties, and the "
        "file does not say which: call it alone on a line of a forward method, or use nn.AdaptiveMaxPool2d",
    )


def _inside(x: Tensor, low: float | None, high: float | None) -> Tensor:
    return _bounded(sw.minimum, _bounded(sw.maximum, x, low, False), high, False)


def _first_of_last_axes(x: Tensor, axes: Sequence[int], greatest: Tensor) -> Tensor:
    """The greatest elements over these axes, with the gradient of the first of any ties."""
    kept = x.ndim - len(axes)
    if sorted(axis % x.ndim for axis in axes) != list(range(kept, x.ndim)):
        return greatest
    flat = x.reshape([*sw.shape(x)[:kept], math.prod(sw.shape(x)[kept:])])
    return sw.take_along_axis(flat, sw.argmax(flat, -1, keepdims=True), -1).reshape(sw.shape(greatest))


def _shared_among_winners(*operands: Tensor, output: Tensor, axis: int) -> Tensor:
    (x, ids, updates), best = operands, sw.stop_gradient(output)

    def summed(kept: Tensor, added: Tensor) -> Tensor:
        return RULES["ScatterElements"]([kept, ids, added], {"axis": axis, "reduction": "add"})

    def change(winners: Tensor, values: Tensor) -> Tensor:
        """Zero, with the gradient of the winning values."""
        finite = sw.where(winners & sw.isfinite(values), values, 0)
        return finite - sw.stop_gradient(finite)

    stays, wins = x == best, updates == RULES["GatherElements"]([best, ids], {"axis": axis})
    counts = summed(stays.astype(x.dtype), wins.astype(x.dtype))
    return best + summed(change(stays, x), change(wins, updates)) / sw.maximum(counts, 1)
