"""Activations, losses and `sw.layers`. A loss gives one number for each example: take the mean yourself."""

from __future__ import annotations

from stepwise._graph.arguments import as_axis
from stepwise._graph.habits import explain_foreign_keywords
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._ops import elementwise as each
from stepwise._ops.base import Like, promoted, pure, tensor
from stepwise._ops.elementwise import relu, sigmoid, softplus, tanh
from stepwise._ops.indexing import one_hot, take_along_axis
from stepwise._ops.layout import size
from stepwise._ops.reductions import logsumexp
from stepwise.keyed import KeyCounts, KeyedEmbedding, key_slots
from stepwise.layers import (
    Dropout,
    Embedding,
    EmbeddingBag,
    LayerNorm,
    Linear,
    MultiHeadAttention,
    attention,
    dropout,
    embedding_bag,
    layer_norm,
)

__all__ = [
    "Dropout",
    "Embedding",
    "EmbeddingBag",
    "KeyCounts",
    "KeyedEmbedding",
    "LayerNorm",
    "Linear",
    "MultiHeadAttention",
    "attention",
    "cross_entropy",
    "dropout",
    "elu",
    "embedding_bag",
    "gelu",
    "huber",
    "key_slots",
    "layer_norm",
    "leaky_relu",
    "log_sigmoid",
    "log_softmax",
    "logsumexp",
    "mean_squared_error",
    "one_hot",
    "relu",
    "sigmoid",
    "sigmoid_cross_entropy",
    "silu",
    "softmax",
    "softmax_cross_entropy",
    "softplus",
    "sparse_softmax_cross_entropy",
    "squared_error",
    "tanh",
]  # fmt: skip


def leaky_relu(x: Like, negative_slope: float = 0.01) -> Tensor:
    """`x` where it is positive, and a small multiple of it elsewhere."""
    return each.where(each.greater(x, 0), x, each.multiply(x, negative_slope))


def elu(x: Like, alpha: float = 1.0) -> Tensor:
    """`x` where it is positive, and `alpha * (exp(x) - 1)` elsewhere."""
    return each.where(each.greater(x, 0), x, alpha * each.expm1(each.minimum(x, 0)))


def gelu(x: Like) -> Tensor:
    """`x` times the normal distribution function at `x`."""
    return pure("gelu", *promoted("gelu", x, floating=True), form="divided")


def silu(x: Like) -> Tensor:
    """`x * sigmoid(x)`."""
    return sigmoid(x) * x


def log_sigmoid(x: Like) -> Tensor:
    """`log(sigmoid(x))`, without underflow."""
    return -softplus(each.negative(x))


def softmax(x: Like, axis: int = -1) -> Tensor:
    """`exp(x)`, scaled to sum to 1 along an axis."""
    (x,) = promoted("softmax", x, floating=True)
    return pure("softmax", x, axis=as_axis(axis, x.ndim, "softmax"))


def log_softmax(x: Like, axis: int = -1) -> Tensor:
    """The logarithm of `softmax`."""
    (x,) = promoted("log_softmax", x, floating=True)
    return pure("log_softmax", x, axis=as_axis(axis, x.ndim, "log_softmax"))


def sigmoid_cross_entropy(logits: Like, labels: Like) -> Tensor:
    """The logistic loss of each logit, against labels from 0 to 1 in the same shape."""
    return pure("sigmoid_cross_entropy", *_pair("sigmoid_cross_entropy", logits, labels))


def softmax_cross_entropy(logits: Like, labels: Like, axis: int = -1) -> Tensor:
    """The loss against the classes along an axis. Labels are probabilities, or the numbers of the classes."""
    logits, labels = tensor(logits, "softmax_cross_entropy"), tensor(labels, "softmax_cross_entropy")
    if labels.dtype.kind == "i" and labels.ndim == logits.ndim - 1:
        return sparse_softmax_cross_entropy(logits, labels, axis)
    logits, labels = _strict_pair("softmax_cross_entropy", logits, labels)
    # A class that is masked out with a logit of minus infinity must not give 0 times that.
    logs = log_softmax(logits, axis)
    return -(labels * each.where((labels == 0) & each.isinf(logs), 0, logs)).sum(axis)


cross_entropy = softmax_cross_entropy


def sparse_softmax_cross_entropy(logits: Like, labels: Like, axis: int = -1) -> Tensor:
    """The loss against the number of the right class. One that is out of range fails the step."""
    logs, labels = log_softmax(logits, axis), tensor(labels, "sparse_softmax_cross_entropy")
    axis = as_axis(axis, logs.ndim, "sparse_softmax_cross_entropy")
    labels = each.check(labels >= 0, "a label is negative", labels)
    return -take_along_axis(logs, pure("expand_dims", labels, axes=[axis]), axis).squeeze(axis)


def squared_error(predictions: Like, targets: Like) -> Tensor:
    """The square of each difference."""
    return each.square(each.subtract(*_strict_pair("squared_error", predictions, targets)))


def mean_squared_error(predictions: Like, targets: Like) -> Tensor:
    """The mean of `squared_error`: unlike the other losses, a scalar."""
    return squared_error(predictions, targets).mean()


def huber(predictions: Like, targets: Like, delta: float = 1.0) -> Tensor:
    """Half the square of each difference up to `delta`, and growing in a straight line from there."""
    difference = each.subtract(*_strict_pair("huber", predictions, targets))
    is_far = abs(difference) > delta
    # If `delta` were added to a near one's gradient and taken off again, its digits would go too.
    within = each.where(is_far, delta, difference)
    return 0.5 * each.square(within) + within * each.where(is_far, abs(difference) - delta, 0)


def _pair(loss: str, predictions: Like, targets: Like) -> tuple[Tensor, Tensor]:
    """Both in the predictions' type. A column of targets would broadcast, and is never what was meant."""
    (predictions,), targets = promoted(loss, predictions, floating=True), tensor(targets, loss)
    lengths = zip(predictions.shape, targets.shape, strict=False)
    if predictions.ndim != targets.ndim or any(None not in (a, b) and a != b for a, b in lengths):
        raise graph_error(loss, f"shapes {predictions.shape} and {targets.shape} differ")
    return predictions, targets.astype(predictions.dtype)


def _strict_pair(loss: str, predictions: Like, targets: Like) -> tuple[Tensor, Tensor]:
    """For a loss whose operations would broadcast a length that turns out to be 1 when the step runs."""
    predictions, targets = _pair(loss, predictions, targets)
    for axis, lengths in enumerate(zip(predictions.shape, targets.shape, strict=True)):
        if None in lengths:
            message = f"{loss}: the predictions and the targets differ in the length of axis {axis}"
            targets = each.check(size(predictions, axis) == size(targets, axis), message, targets)
    return predictions, targets


explain_foreign_keywords(globals())
