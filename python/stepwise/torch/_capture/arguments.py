"""A module's arguments and results, as flat lists of tensors inside a structure that holds no tensor.

A TorchRec `JaggedTensor` is given as an `sw.Ragged`, and a `KeyedJaggedTensor` as a dict of those.
"""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import enum
import inspect
import operator
from collections.abc import Callable, Mapping, Sequence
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


class Ready(enum.IntEnum):
    """What a jagged tensor is given that TorchRec would work out, and that an edit would make stale."""

    NOTHING = 0
    COUNTS = 1
    """How many values each key has, so that no length depends on the data."""
    FEATURES = 2
    """Those, and each feature apart with its offsets, so that a step need not join and split them."""


@dataclasses.dataclass(frozen=True)
class Jagged:
    """Stands for a jagged tensor of TorchRec. Each of its bags is values, lengths and perhaps weights."""

    kind: type
    keys: tuple[str, ...] | None
    bags: tuple[tuple[Slot, ...], ...]
    has_only_offsets: bool
    """Whether the example was made from offsets, so that its lengths follow from those."""
    ready: Ready = Ready.FEATURES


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


def bind_example(module: torch.nn.Module, example: Any) -> dict[str, Any]:
    """Its arguments by name, from a tuple, a dict of keywords, or the only argument, which may be a dict."""
    if isinstance(example, dict):
        with contextlib.suppress(TypeError):
            return dict(inspect.signature(module.forward).bind(**example).arguments)
    return dict(bind(module, example if type(example) in (tuple, list) else (example,), {}).arguments)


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
            bags = (self._bag(value, example),)
            return Jagged(type(example), None, bags, example.lengths_or_none() is None)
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
        bags = tuple(self._bag(value[key], examples[key]) for key in keys)
        return Jagged(type(example), keys, bags, example.lengths_or_none() is None)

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
    """A `KeyedJaggedTensor` by key. It works on a copy, since the methods cache their answers."""
    keyed = copy.copy(keyed)
    if keyed.inverse_indices_or_none() is not None or len(set(keyed.stride_per_key())) > 1:
        raise graph_error(
            "PyTorch module",
            "a KeyedJaggedTensor has a batch size for each key, or inverse_indices, and replicas divide "
            "every key's examples alike. Give each example its own ids, or pass the features as tensors",
        )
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
        bag = copy.copy(bag)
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


def rebuild(structure: Any, tensors: Sequence[Any], edits: Edits | None = None) -> Any:
    """Puts tensors in the slots. It has `edits` watch the jagged tensors."""
    if isinstance(structure, Slot):
        return tensors[structure.position]
    if isinstance(structure, Jagged):
        make = _with_features if structure.ready is Ready.FEATURES else _plain
        made = make(structure, rebuild(structure.bags, tensors))
        if edits:
            edits.watch(made, structure.ready)
        return made
    if isinstance(structure, Record):
        return structure.kind(**rebuild(structure.fields, tensors, edits))
    if isinstance(structure, dict):
        return type(structure)({key: rebuild(value, tensors, edits) for key, value in structure.items()})
    if isinstance(structure, list | tuple):
        return _like(structure, [rebuild(item, tensors, edits) for item in structure])
    return structure


def call_module(
    module: torch.nn.Module, arguments: Any, tensors: Sequence[torch.Tensor], edits: Edits | None = None
) -> Any:
    """Calls it with those tensors in the slots of its named arguments."""
    bound = inspect.BoundArguments(inspect.signature(module.forward), rebuild(arguments, tensors, edits))
    return module(*bound.args, **bound.kwargs)


def with_ready(structure: Any, ready: Ready) -> Any:
    """The same arguments, with jagged tensors that are given that much."""
    if isinstance(structure, Jagged):
        return dataclasses.replace(structure, ready=ready)
    if isinstance(structure, Record):
        return Record(structure.kind, with_ready(structure.fields, ready))
    if isinstance(structure, dict):
        return type(structure)({key: with_ready(value, ready) for key, value in structure.items()})
    if isinstance(structure, list | tuple):
        return _like(structure, [with_ready(item, ready) for item in structure])
    return structure


class Edits:
    """Tells whether a module has changed a jagged tensor, in place or by assignment, under what was ready."""

    def __init__(self) -> None:
        self._tests: list[tuple[Ready, Callable[[], bool]]] = []

    def watch(self, jagged: Any, ready: Ready) -> None:
        """Call it before the module sees that."""
        fields = {name: it for name, it in vars(jagged).items() if it is not None or name == "_weights"}
        if ready is Ready.COUNTS:
            fields = {name: it for name, it in fields.items() if name in ("_lengths", "_offsets")}
        contents = {name: list(it) for name, it in fields.items() if isinstance(it, list)}
        versions = [(it, it._version) for it in fields.values() if isinstance(it, torch.Tensor)]

        def has_changed() -> bool:
            now = vars(jagged)
            # What was not given is computed when it is first asked for.
            later = [now[it] for it in ("_lengths", "_offsets") if it not in fields and now[it] is not None]
            return (
                any(now.get(name) is not it for name, it in fields.items())
                or any(not _are_identical(now[name], it) for name, it in contents.items())
                or any(x._version != version for x, version in [*versions, *((x, 0) for x in later)])
            )

        self._tests.append((ready, has_changed))
        for feature in fields.get("_jt_dict", {}).values():
            self.watch(feature, ready)

    def less_ready(self) -> Ready | None:
        """What to trace with instead, if an edit has made anything stale."""
        return next((Ready(ready - 1) for ready, test in self._tests if ready and test()), None)


def _are_identical(a: Sequence[Any], b: Sequence[Any]) -> bool:
    return len(a) == len(b) and all(map(operator.is_, a, b))


def bags_in(structure: Any) -> list[tuple[Slot, ...]]:
    """The bags of all its jagged tensors."""
    if isinstance(structure, Jagged):
        return list(structure.bags)
    if isinstance(structure, Record):
        return bags_in(structure.fields)
    items = list(structure.values()) if isinstance(structure, dict) else structure
    return [bag for item in items for bag in bags_in(item)] if isinstance(items, list | tuple) else []


def _plain(structure: Jagged, bags: Sequence[Sequence[torch.Tensor]]) -> Any:
    values, lengths, *weights = map(torch.cat, zip(*bags, strict=True))
    fields: dict[str, Any] = {"values": values, "weights": weights[0] if weights else None}
    if structure.has_only_offsets:
        fields["offsets"] = offsets_of(lengths, lengths.dtype == torch.int32)
    else:
        fields["lengths"] = lengths
    if structure.keys is not None:
        fields |= {"keys": list(structure.keys), "stride": bags[0][1].size(0)}
        fields["length_per_key"] = [bag[0].size(0) for bag in bags] if structure.ready else None
    return structure.kind(**fields)


def _with_features(structure: Jagged, bags: Sequence[Sequence[torch.Tensor]]) -> Any:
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
