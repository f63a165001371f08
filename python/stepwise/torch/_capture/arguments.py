"""A module's arguments and results, as flat lists of tensors inside a structure that holds no tensor.

A TorchRec `JaggedTensor` is given as an `sw.Ragged`, and a `KeyedJaggedTensor` as a dict of those.
"""

from __future__ import annotations

import dataclasses
import inspect
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

import stepwise as sw
from stepwise._graph.origin import graph_error
from stepwise._graph.trees import Fields
from stepwise.torch._capture.bags import offsets_of
from stepwise.torch._weights import dtype_name


@dataclasses.dataclass(frozen=True)
class Slot:
    """Stands for the tensor at a position in the flat list."""

    position: int


@dataclasses.dataclass(frozen=True)
class Jagged:
    """Stands for a jagged tensor of TorchRec. Each of its bags is values, lengths and perhaps weights."""

    kind: type
    keys: tuple[str, ...] | None
    bags: tuple[tuple[Slot, ...], ...]


@dataclasses.dataclass(frozen=True)
class Record:
    """Stands for a dataclass."""

    kind: type
    fields: dict[str, Any]


class Spec(NamedTuple):
    """One tensor that a module is traced on."""

    dtype: str
    shape: tuple[int, ...]
    varies: tuple[bool, ...]


def _is_a(value: Any, class_name: str) -> bool:
    """Recognizes TorchRec's classes without importing it."""
    return any(
        it.__name__ == class_name and it.__module__.startswith("torchrec") for it in type(value).__mro__
    )


def split_example(example: Any) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Positional and keyword arguments, from a tuple, a dict of keywords, or the only argument."""
    if isinstance(example, dict):
        return (), example
    return (tuple(example) if type(example) in (tuple, list) else (example,)), {}


def bind(module: torch.nn.Module, args: Sequence[Any], kwargs: Mapping[str, Any]) -> inspect.BoundArguments:
    """Names the arguments, so that they can be matched to the example's however either is passed."""
    try:
        return inspect.signature(module.forward).bind(*args, **kwargs)
    except TypeError as error:
        raise graph_error(
            type(module).__name__, f"its forward cannot take these arguments: {error}"
        ) from None


class Flattener:
    """Collects the tensors in some arguments, each with the example's tensor in the same place, if any."""

    def __init__(self, keeps_order: bool = False) -> None:
        """A dict's tensors come in the example's order. So do its entries, unless it `keeps_order`."""
        self._keeps_order, self.has_other_order = keeps_order, False
        self.tensors: list[Any] = []
        self.examples: list[torch.Tensor | None] = []

    def flatten(self, value: Any, example: Any) -> Any:
        if _is_a(example, "KeyedJaggedTensor"):
            return self._keyed(value, example)
        if _is_a(example, "JaggedTensor"):
            return Jagged(type(example), None, (self._bag(value, example),))
        if isinstance(value, sw.Tensor | np.ndarray | torch.Tensor):
            return self._slot(value, example)
        if dataclasses.is_dataclass(example) and not isinstance(value, tuple):
            given = value if isinstance(value, Mapping) else vars(value)
            fields = {name: self.flatten(it, getattr(example, name, None)) for name, it in given.items()}
            return Record(type(example), fields)
        if isinstance(value, Mapping):
            examples = example if isinstance(example, Mapping) else {}
            keys = [
                *(key for key in examples if key in value),
                *(key for key in value if key not in examples),
            ]
            entries = {key: self.flatten(value[key], examples.get(key)) for key in keys}
            self.has_other_order |= keys != list(value)
            return {key: entries[key] for key in value} if self._keeps_order else entries
        if isinstance(value, list | tuple):
            is_alike = isinstance(example, list | tuple) and len(example) == len(value)
            items = [self.flatten(it, example[at] if is_alike else None) for at, it in enumerate(value)]
            return _like(value, items)
        return value

    def _slot(self, value: Any, example: Any) -> Slot:
        self.tensors.append(value)
        self.examples.append(example if isinstance(example, torch.Tensor) else None)
        return Slot(len(self.tensors) - 1)

    def _keyed(self, value: Any, example: Any) -> Jagged:
        keys, examples = tuple(example.keys()), _bags_of(example)
        value = _bags_of(value) if _is_a(value, "KeyedJaggedTensor") else value
        if not isinstance(value, Mapping) or not set(keys) <= value.keys():
            raise graph_error(
                "PyTorch module", f"a KeyedJaggedTensor is given as a dict of an sw.Ragged for each of {keys}"
            )
        return Jagged(type(example), keys, tuple(self._bag(value[key], examples[key]) for key in keys))

    def _bag(self, value: Any, example: Any) -> tuple[Slot, ...]:
        parts, examples = _parts_of(value), _parts_of(example)
        if len(parts) != len(examples):
            wanted = "(ids, weights)" if len(examples) == 3 else "without weights"
            raise graph_error(
                "PyTorch module", f"each jagged feature must be given {wanted}, as in the example"
            )
        return tuple(map(self._slot, parts, examples))

    def specs(self) -> list[Spec]:
        """What to trace on. A length that varies gets the example's, but never 0 or 1, which are special."""
        specs = []
        for x, example in zip(self.tensors, self.examples, strict=True):
            if example is not None and example.ndim != x.ndim:
                example = None
            lengths = [
                n if n is not None else max(2, example.shape[at] if example is not None else 0)
                for at, n in enumerate(x.shape)
            ]
            specs.append(Spec(dtype_name(x.dtype), tuple(lengths), tuple(n is None for n in x.shape)))
        return specs


def _bags_of(keyed: Any) -> dict[str, Any]:
    """A `KeyedJaggedTensor` by key. Its own `to_dict` would cache the answer in the user's object."""
    lengths = keyed.lengths().view(len(keyed.keys()), -1)
    counts = (
        [len(part) for part in keyed.values().tensor_split(len(lengths))]
        if lengths.is_meta
        else lengths.sum(1).tolist()
    )
    columns = [keyed.values().split(counts), lengths]
    columns += [] if keyed.weights_or_none() is None else [keyed.weights().split(counts)]
    return dict(zip(keyed.keys(), zip(*columns, strict=True), strict=True))


def _parts_of(bag: Any) -> list[Any]:
    """Values, lengths and perhaps weights. Bags of one length may be given as the rows of a matrix."""
    if _is_a(bag, "JaggedTensor"):
        return [bag.values(), bag.lengths(), *([] if bag.weights_or_none() is None else [bag.weights()])]
    if isinstance(bag, sw.Tensor):
        return [bag.ravel(), sw.full([sw.size(bag, 0)], sw.size(bag, 1) if bag.ndim > 1 else 1, "int64")]
    if len(bag) == 2 and (isinstance(bag[0], tuple) or bag[1].dtype in (np.float32, np.float64)):
        return [*_parts_of(bag[0]), _parts_of(bag[1])[0]]
    return list(bag)


def _like(sequence: Any, items: list[Any]) -> Any:
    if hasattr(sequence, "_fields"):
        return type(sequence)(*items)
    return items if isinstance(sequence, list) else tuple(items)


def rebuild(structure: Any, tensors: Sequence[Any]) -> Any:
    """Puts tensors in the slots."""
    if isinstance(structure, Slot):
        return tensors[structure.position]
    if isinstance(structure, Jagged):
        return _jagged(structure, rebuild(structure.bags, tensors))
    if isinstance(structure, Record):
        return structure.kind(**rebuild(structure.fields, tensors))
    if isinstance(structure, dict):
        return type(structure)({key: rebuild(value, tensors) for key, value in structure.items()})
    if isinstance(structure, list | tuple):
        return _like(structure, [rebuild(item, tensors) for item in structure])
    return structure


def call_module(module: torch.nn.Module, arguments: Any, tensors: Sequence[torch.Tensor]) -> Any:
    """Calls it with those tensors in the slots of its named arguments."""
    bound = inspect.BoundArguments(inspect.signature(module.forward), rebuild(arguments, tensors))
    return module(*bound.args, **bound.kwargs)


def bags_in(structure: Any) -> list[tuple[Slot, ...]]:
    """The bags of all its jagged tensors."""
    if isinstance(structure, Jagged):
        return list(structure.bags)
    if isinstance(structure, Record):
        return bags_in(structure.fields)
    items = list(structure.values()) if isinstance(structure, dict) else structure
    return [bag for item in items for bag in bags_in(item)] if isinstance(items, list | tuple) else []


def _jagged(structure: Jagged, bags: Sequence[Sequence[torch.Tensor]]) -> Any:
    from torchrec import JaggedTensor

    def one(values: torch.Tensor, lengths: torch.Tensor, weights: torch.Tensor | None = None) -> Any:
        return JaggedTensor(values, weights, lengths, offsets_of(lengths, values.dtype == torch.int32))

    if structure.keys is None:
        return one(*bags[0])
    # The collections use only the dict, so the concatenation is dropped unless the module asks for it.
    values, lengths, *weights = map(torch.cat, zip(*bags, strict=True))
    return structure.kind(
        list(structure.keys),
        values,
        weights=weights[0] if weights else None,
        lengths=lengths,
        stride=bags[0][1].size(0),
        length_per_key=[bag[0].size(0) for bag in bags],
        jt_dict={key: one(*bag) for key, bag in zip(structure.keys, bags, strict=True)},
    )


def flatten_results(value: Any, tensors: list[Any]) -> Any:
    """The structure of a module's results. Objects that are not containers, such as caches, become None."""
    if isinstance(value, torch.Tensor | torch.SymInt | torch.SymFloat):
        tensors.append(value)
        return Slot(len(tensors) - 1)
    if _is_a(value, "KeyedTensor") or _is_a(value, "KeyedJaggedTensor"):
        value = value.to_dict()
    elif _is_a(value, "JaggedTensor"):
        value = sw.Ragged(value.values(), value.lengths())
    elif dataclasses.is_dataclass(value) and not isinstance(value, Mapping):
        value = vars(value)
    if isinstance(value, Mapping):
        return Fields({key: flatten_results(item, tensors) for key, item in value.items()})
    if isinstance(value, list | tuple):
        return _like(value, [flatten_results(item, tensors) for item in value])
    return value if isinstance(value, int | float | str) else None
