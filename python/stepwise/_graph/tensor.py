"""Tensors: values in a graph, with NumPy's operators and methods."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

import stepwise as sw
from stepwise._graph import dtypes, transfers
from stepwise._graph.nodes import Described, Nodes, Operation, encode, host
from stepwise._graph.origin import graph_error

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph

Shape = tuple[int | None, ...]
Axes = int | Sequence[int] | None

_HABITS = {
    "add": "+. To change rows of a variable, use v.scatter_add(rows, values)",
    "assign": "a variable's v.assign(value), or v.scatter_assign(rows, values) for some rows",
    "assign_add": "a variable's v.add(value)",
    "assign_sub": "a variable's v.subtract(value)",
    "detach": "sw.stop_gradient(x)",
    "float": 'x.astype("float32")',
    "grad": "sw.grad(loss, x)",
    "long": 'x.astype("int64")',
    "permute": "x.transpose(...)",
    "softmax": "sw.nn.softmax(x)",
    "to": "x.astype(dtype)",
    "topk": "sw.top_k(x, k)",
    "unsqueeze": "sw.expand_dims(x, axis)",
    "view": "x.reshape(...)",
}


def _operator(function: str) -> Callable[..., Tensor]:
    def method(self: Tensor, *args: Any, **kwargs: Any) -> Tensor:
        return getattr(sw, function)(self, *args, **kwargs)

    method.__doc__ = f"See `sw.{function}`."
    return method


def _both_ways(function: str) -> tuple[Callable[..., Tensor], Callable[..., Tensor]]:
    def reflected(self: Tensor, other: Any) -> Tensor:
        return getattr(sw, function)(other, self)

    return _operator(function), reflected


def _no_value(operation: str) -> Callable[..., NoReturn]:
    def method(self: Tensor, *args: Any, **kwargs: Any) -> NoReturn:
        """Raises `GraphError`: only a fetch has elements."""
        raise graph_error(
            operation, f"{self!r} has no value until a step runs: fetch it, or use sw's functions"
        )

    return method


class Tensor:
    """A value that a step will compute. It has a type and a shape, but no elements until it is fetched.

    It has NumPy's operators and indexing, and methods such as `x.sum()` for the functions of the same names.
    """

    __slots__ = ("_node", "_nodes", "_output", "dtype", "replicas", "shape")

    dtype: np.dtype
    shape: Shape
    """The length of each axis, or None where it varies by step or by replica."""
    replicas: int | None
    """How many replicas it has, if it is inside `sw.replicate`."""

    def __init__(self, nodes: Nodes, described: Described, output: int = 0) -> None:
        self._nodes, self._output = nodes, output
        self._node, self.replicas, outputs = described
        dtype, self.shape = outputs[output]
        self.dtype = dtypes.STORED[dtype]

    def _settle(self) -> Nodes:
        """The nodes that hold it now, which for a draft may have changed."""
        while self._nodes.moved is not None:
            self._nodes, offset = self._nodes.moved
            self._node += offset
        return self._nodes

    @property
    def graph(self) -> Graph | None:
        """Its graph. None if it comes from constants alone, and so can be used in any."""
        return self._nodes.graph

    @property
    def ndim(self) -> int:
        """The number of axes."""
        return len(self.shape)

    @property
    def size(self) -> int | Tensor:
        """The number of elements. See `sw.size`."""
        return sw.size(self)

    @property
    def T(self) -> Tensor:
        """The axes reversed."""
        return sw.transpose(self)

    @property
    def mT(self) -> Tensor:
        """The last two axes swapped."""
        return sw.swapaxes(self, -1, -2)

    def reshape(self, *shape: Any) -> Tensor:
        """See `sw.reshape`. The lengths may also be given one by one."""
        return sw.reshape(self, shape[0] if len(shape) == 1 else shape)

    def transpose(self, *axes: Any) -> Tensor:
        """See `sw.transpose`. The axes may also be given one by one."""
        return sw.transpose(
            self, axes[0] if len(axes) == 1 and not isinstance(axes[0], int) else axes or None
        )

    def __getitem__(self, index: Any) -> Tensor:
        return sw._ops.indexing.index(self, index)

    __add__, __radd__ = _both_ways("add")
    __sub__, __rsub__ = _both_ways("subtract")
    __mul__, __rmul__ = _both_ways("multiply")
    __truediv__, __rtruediv__ = _both_ways("divide")
    __floordiv__, __rfloordiv__ = _both_ways("floor_divide")
    __mod__, __rmod__ = _both_ways("remainder")
    __pow__, __rpow__ = _both_ways("power")
    __matmul__, __rmatmul__ = _both_ways("matmul")
    __and__, __rand__ = _both_ways("bitwise_and")
    __or__, __ror__ = _both_ways("bitwise_or")
    __xor__, __rxor__ = _both_ways("bitwise_xor")
    __lshift__, __rlshift__ = _both_ways("left_shift")
    __rshift__, __rrshift__ = _both_ways("right_shift")
    __neg__, __pos__, __abs__, __invert__ = map(_operator, ("negative", "asarray", "abs", "invert"))
    __lt__, __le__, __gt__, __ge__ = map(_operator, ("less", "less_equal", "greater", "greater_equal"))
    # As in NumPy, these compare each element, where `object`'s give one bool.
    __eq__, __ne__ = map(_operator, ("equal", "not_equal"))  # type: ignore[assignment]
    # By identity, so that a tensor can be a key among feeds.
    __hash__ = object.__hash__
    # Makes `array + tensor` come to `__radd__`.
    __array_ufunc__ = None

    sum, prod, mean, var, std, cumsum = map(_operator, ("sum", "prod", "mean", "var", "std", "cumsum"))
    max, min, argmax, argmin, any, all = map(_operator, ("max", "min", "argmax", "argmin", "any", "all"))
    astype, clip, round, dot, take = map(_operator, ("astype", "clip", "round", "dot", "take"))
    ravel, flatten, squeeze, swapaxes = map(_operator, ("ravel", "ravel", "squeeze", "swapaxes"))

    def __len__(self) -> int:
        if not self.shape or self.shape[0] is None:
            raise TypeError(f"{self!r} has no fixed length: sw.shape(x) gives lengths that vary")
        return self.shape[0]

    def __iter__(self) -> Iterator[Tensor]:
        return (self[row] for row in range(len(self)))

    def __bool__(self) -> bool:
        raise graph_error(
            "bool", f"{self!r} has no value until a step runs: use sw.where, sw.cond or sw.check"
        )

    __array__, __float__, numpy, item, tolist = map(_no_value, ("array", "float", "numpy", "item", "tolist"))

    def backward(self, *args: Any, **kwargs: Any) -> NoReturn:
        """Raises `GraphError`: gradients here are more graph. See `sw.grad`."""
        raise graph_error("backward", "use sw.grad, or compile optimizer.minimize(loss) as a step's update")

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> NoReturn:
        """PyTorch calls this when one of its functions is given such a tensor."""
        name = getattr(function, "__name__", "function").strip("_")
        own = [
            f"use {home.__name__.replace('stepwise', 'sw')}.{name}, or "
            for home in (sw, sw.nn)
            if name in home.__all__
        ]
        advice = f"{''.join(own[:1])}put the code in an nn.Module and call what sw.torch.load makes of that"
        raise graph_error(f"torch's {name}", f"it cannot take a Stepwise tensor: {advice}")

    def __getattr__(self, name: str) -> NoReturn:
        """Says what to write instead, for the names that habit brings."""
        advice = _HABITS.get(name) or (f"sw.{name}(x)" if name in sw.__all__ else None)
        raise AttributeError(f"a tensor has no {name!r}" + (f": use {advice}" if advice else ""))

    def __setitem__(self, index: Any, value: Any) -> None:
        raise graph_error("item assignment", "tensors never change: use sw.scatter, or a variable's updates")

    def __repr__(self) -> str:
        replicas = "" if self.replicas is None else f", replicas={self.replicas}"
        return f"Tensor({self.dtype}, shape={self.shape}{replicas})"


def cast(x: Tensor, dtype: np.dtype) -> Tensor:
    """`x` in another type."""
    if x.dtype == dtype:
        return x
    nodes = host([x])
    return Tensor(nodes, nodes.add(_CASTS[dtype], [nodes.value(x)]))


_CASTS = {dtype: encode({"Pure": {"cast": {"dtype": name}}}) for name, dtype in dtypes.STORED.items()}


def widened(x: Tensor) -> Tensor:
    """`x` as operations read it: in float32, if it has 16 bits, and rounded, if replicas receive it so."""
    if (
        (half := transfers.current.get())
        and isinstance(x, sw.Variable)
        and x.trainable
        and x.dtype == dtypes.float32
    ):
        return Tensor(x._nodes, half.weight(x._nodes, x._nodes.value(x)))
    return cast(x, dtypes.float32) if x.dtype.itemsize == 2 else x


def transferred(x: Tensor) -> Tensor:
    """The sums of some bags, as replicas receive them."""
    if transfers.current.get() is None or x.dtype != dtypes.float32:
        return x
    nodes = host([x])
    return Tensor(nodes, transfers.rounded_both_ways(nodes, nodes.value(x)))


def emit_all(op: Operation, inputs: Sequence[Tensor], nodes: Nodes | None = None) -> list[Tensor]:
    """Adds an operation to the graph of its inputs, and gives its outputs."""
    nodes = nodes or host(inputs)
    described = nodes.add(op, [nodes.value(widened(tensor)) for tensor in inputs])
    return [Tensor(nodes, described, output) for output in range(len(described[2]))]


def emit(op: Operation, inputs: Sequence[Tensor] = (), nodes: Nodes | None = None) -> Tensor:
    """`emit_all` for an operation with one output."""
    nodes = nodes or host(inputs)
    return Tensor(nodes, nodes.add(op, [nodes.value(widened(tensor)) for tensor in inputs]))
