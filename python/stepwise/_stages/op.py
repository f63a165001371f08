"""`sw.op`: a function of NumPy arrays as an operation."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise._graph import dtypes
from stepwise._graph.arguments import as_int, as_tuple
from stepwise._graph.nodes import host
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._ops.base import Like, tensor
from stepwise._ops.layout import shape
from stepwise._stages.calls import Result, add_stage

if TYPE_CHECKING:
    from stepwise._stages.packing import Backward


def op(
    function: Callable[..., Any],
    *inputs: Like,
    like: Any,
    gradient: Callable[..., Any] | None = None,
    deterministic: bool = False,
) -> Any:
    """Your own function of NumPy arrays as an operation, which a Python process beside the task runs.

    It gets copies of the inputs. Python's and NumPy's global generators are seeded from the step, the call
    and the replica, and alike for `gradient`. An exception, a crash or a wrong shape or type fails the step.

    Args:
        function: It is sent with all that it refers to in your own files. Packages must be on the workers.
        inputs: Its arguments.
        like: A tensor whose shape and type the result has, or a `(shape, dtype)`, in which a length may be a
            scalar tensor, or None for any. With a list of those, the result and `dy` are tuples.
        gradient: `gradient(dy, *inputs)` gives a tuple with a gradient or None for each input.
        deterministic: Says that it gives the same bits on every machine, so that a plan may run it twice.
    """
    from stepwise._stages.packing import pack

    if not callable(function) or not (gradient is None or callable(gradient)):
        raise graph_error("op", f"it takes functions, and not {function!r:.80} and {gradient!r:.80}")
    name, arguments = (
        getattr(function, "__name__", type(function).__name__),
        [tensor(it, "op") for it in inputs],
    )
    results = list(map(_result, like if isinstance(like, list) else [like]))
    if (graph := host([*arguments, like]).graph) is None:
        raise graph_error(
            name, "some input must be a graph's, such as g.constant(x), since it keeps a seed there"
        )
    code = _Function(function, gradient, [it.dtype for it in results], isinstance(like, list))
    try:
        packed = pack(code)
    except Exception as error:
        raise graph_error(name, f"it cannot be sent to the workers: {error}") from error
    floats = [at for at, x in enumerate(arguments) if gradient and x.dtype.kind == "f"]
    outputs = add_stage(graph, name, packed, arguments, floats, results, deterministic)
    return tuple(outputs) if code.gives_tuple else outputs[0]


def _result(like: Any) -> Result:
    if isinstance(like, Tensor):
        return Result(shape(like := tensor(like, "op")), like.dtype)
    if not isinstance(like, tuple) or len(like) != 2:
        raise graph_error(
            "op", f"like is a tensor, a (shape, dtype) or a list of those, and not {like!r:.80}"
        )
    lengths = [
        n if n is None or isinstance(n, Tensor) else as_int(n, "op", "a length", range(2**63))
        for n in as_tuple(like[0])
    ]
    return Result(lengths, dtypes.as_dtype(like[1], "op"))


class _Function(NamedTuple):
    function: Callable[..., Any]
    gradient: Callable[..., Any] | None
    dtypes: list[np.dtype]
    gives_tuple: bool

    def forward(
        self, arguments: Sequence[np.ndarray], differentiable: Sequence[int], seed: int
    ) -> tuple[Sequence[Any], Backward]:
        # The function may change its own copies.
        kept = [x.copy() for x in arguments] if differentiable else []
        given = self.function(*(x.copy() for x in arguments))
        results = _counted(given, len(self.dtypes), "results") if self.gives_tuple else [given]
        results = list(map(_as_array, results, self.dtypes))
        forms = [(x.shape, x.dtype) for x in results]

        def backward(dys: Mapping[int, np.ndarray], is_last: bool) -> list[Any]:
            assert self.gradient is not None
            dy = tuple(dys[at] if at in dys else np.zeros(*form) for at, form in enumerate(forms))
            found = self.gradient(
                dy if self.gives_tuple else dy[0], *(x if is_last else x.copy() for x in kept)
            )
            is_bare = len(kept) == 1 and not isinstance(found, tuple | list)
            found = _counted([found] if is_bare else found, len(kept), "gradients, one for each input")
            return [
                np.zeros_like(kept[at]) if found[at] is None else _as_array(found[at], kept[at].dtype)
                for at in differentiable
            ]

        return results, backward


def _counted(given: Any, count: int, what: str) -> Sequence[Any]:
    if not isinstance(given, tuple | list) or len(given) != count:
        raise TypeError(f"it must give a tuple of {count} {what}, and gave {given!r:.200}")
    return given


def _as_array(x: Any, dtype: np.dtype) -> np.ndarray:
    """A plain number has no precision of its own."""
    return np.asarray(x, dtype if type(x) is int or (type(x) is float and dtype.kind == "f") else None)
