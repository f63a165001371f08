"""The values on which a module is compared, where its own weights have none or too many.

A large table that is only looked up is *folded*: both sides take each id's row from a short table.
"""

from __future__ import annotations

import contextlib
import inspect
import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from stepwise.torch._capture.idioms import map_tensors
from stepwise.torch._program import Node, Program, refs_in
from stepwise.torch._translate.rules.embeddings import TABLE_OPERATIONS
from stepwise.torch._weights import Weight, dtype_name, on_the_processor, storage_of, to_array

FOLDED_ROWS = 1021
"""The rows that stand for a large table's when a module is compared with PyTorch."""
# If the weights have more elements than this, even tables that have values are folded.
_MOST_UNFOLDED = 1 << 27
# In a miniature of a module, any longer axis is cut.
_LONGEST_AXIS = 1 << 15


def tables_to_fold(program: Program, tensors: Mapping[str, torch.Tensor]) -> set[str]:
    """The names of those among the weights that the program uses."""
    types = program.inputs | {node.name: node.result for node in program.nodes}

    def is_lookup(node: Node) -> bool:
        if node.op == "aten.index.Tensor":
            dtypes = [getattr(types.get(it.name), "dtype", "") if it else "bool" for it in node.args[1]]
            return len(dtypes) == 1 and dtypes[0].startswith("int")
        return node.op in TABLE_OPERATIONS or (node.op == "aten.index_select.default" and node.args[1] == 0)

    used = refs_in([[it.args[1:] if is_lookup(it) else it.args for it in program.nodes], program.outputs])
    whole = {program.weights.get(name) for name in used} | program.mutations.keys()
    are_many = sum(x.numel() for x in tensors.values()) > _MOST_UNFOLDED
    return {
        name
        for name, x in tensors.items()
        if name not in whole and x.ndim and len(x) > FOLDED_ROWS and (are_many or not x.is_cpu)
    }


@contextlib.contextmanager
def shortened(module: torch.nn.Module) -> Iterator[None]:
    """Makes a miniature of the module, in which the weights without values have no very long axis."""

    def short(weight: torch.Tensor) -> torch.Tensor:
        x = weight.detach()[tuple(slice(FOLDED_ROWS if n > _LONGEST_AXIS else n) for n in weight.shape)]
        return torch.nn.Parameter(x, weight.requires_grad) if isinstance(weight, torch.nn.Parameter) else x

    with on_the_processor(module, short):
        yield


def needs_shortening(program: Program, weights: Mapping[str, Weight]) -> bool:
    """Whether it uses the whole of a large table that has no values, as a softmax over all items does."""
    tensors = {name: weights[name].tensor for name in program.weights.values()}
    whole = [tensors[name] for name in tensors.keys() - tables_to_fold(program, tensors)]
    return (
        sum(x.numel() for x in whole if x.is_meta and max(x.shape, default=0) > _LONGEST_AXIS)
        > _MOST_UNFOLDED
    )


def value_of(tensor: torch.Tensor, is_folded: bool, random: np.random.Generator) -> np.ndarray:
    """A weight's own value if it has one, or else one of a usual size."""
    tensor = tensor.detach()[:FOLDED_ROWS] if is_folded else tensor
    if not tensor.is_meta:
        return to_array(tensor.cpu())
    shape, dtype = tuple(tensor.shape), dtype_name(tensor.dtype)
    if not tensor.is_floating_point():
        return np.zeros(shape, dtype)
    drawn = np.asarray(random.random(shape, np.dtype(dtype)))
    return (2 * drawn - 1) / math.sqrt(max(1, math.prod(shape[1:]))) if len(shape) > 1 else drawn


class Folding(TorchFunctionMode):
    """PyTorch's side. A folded weight keeps its shape, so that the module's code sees no difference."""

    def __init__(self, stand_ins: Mapping[int, torch.Tensor]) -> None:
        """`stand_ins` replace weights by their ids, since a list or a closure may still give those."""
        super().__init__()
        self._stand_ins = stand_ins
        self._short: dict[int, torch.Tensor] = {}

    def fold(self, weight: torch.Tensor, value: torch.Tensor) -> torch.Tensor:
        """Gives the short table, which gets the gradient."""
        value.requires_grad_(weight.requires_grad)
        weight.requires_grad_(False).data = torch.zeros((), dtype=weight.dtype).expand(weight.shape)
        self._short[storage_of(weight)] = value
        return value

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if self._stand_ins:
            args, kwargs = map_tensors(lambda x: self._stand_ins.get(id(x), x), (args, kwargs))
        if self._short and function in _LOOKUPS:
            bound = inspect.signature(_LOOKUPS[function]).bind(None, *args, **kwargs)
            table = bound.arguments.get("weight", bound.arguments.get("input"))
            if (short := self._short.get(storage_of(table))) is not None:
                return _LOOKUPS[function](short, *args, **kwargs)
        return function(*args, **kwargs)


def _folded(ids: torch.Tensor, weight: torch.Tensor) -> torch.Tensor:
    return ids.long() % len(weight) % FOLDED_ROWS


def _embedding(short: Any, input: Any, weight: Any, padding_idx: int | None = None, **options: Any) -> Any:
    rows = functional.embedding(_folded(input, weight), short, **options)
    if padding_idx is None:
        return rows
    return torch.where((input == padding_idx % len(weight))[..., None], rows.detach(), rows)


def _bag(short: Any, input: Any, weight: Any, padding_idx: int | None = None, **options: Any) -> Any:
    ids = _folded(input, weight)
    if padding_idx is not None:
        ids, padding_idx = ids.masked_fill(input == padding_idx % len(weight), FOLDED_ROWS), FOLDED_ROWS
    table = torch.cat([short, short[:1]])
    return functional.embedding_bag(ids, table, padding_idx=padding_idx, **(options | {"sparse": False}))


def _bare_embedding(short: Any, weight: Any, indices: Any, padding_idx: int = -1, *_: Any, **__: Any) -> Any:
    return _embedding(short, indices, weight, None if padding_idx < 0 else padding_idx)


def _index_select(short: Any, input: Any, dim: int, index: Any) -> Any:
    return short.index_select(dim, _folded(index, input))


def _index(short: Any, weight: Any, key: Any) -> Any:
    return short[_folded(key[0] if isinstance(key, tuple) else key, weight)]


_LOOKUPS: dict[Any, Any] = {
    functional.embedding: _embedding,
    functional.embedding_bag: _bag,
    torch.embedding: _bare_embedding,
    torch.index_select: _index_select,
    torch.Tensor.index_select: _index_select,
    torch.Tensor.__getitem__: _index,
}
