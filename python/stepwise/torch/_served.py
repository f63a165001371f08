"""Puts trained weights in a PyTorch module, so that it predicts without Stepwise's cluster."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

from stepwise._graph.tables import KEYS, WAYS, homes_of
from stepwise._graph.upkeep import NO_KEY
from stepwise.errors import InvalidRequest
from stepwise.serving import ListedRows
from stepwise.torch._keyed import paddings_of

if TYPE_CHECKING:
    import torch

M = TypeVar("M", bound="torch.nn.Module")


def load_weights(module: M, weights: Mapping[str, Any], *, prefix: str = "") -> M:
    """Puts `weights` in the module, and returns it. Its tables by key then take raw keys, as in training.

    Such a table takes the capacity that it was trained with, and is for prediction only. If any of the
    module's weights is missing or has another shape, it raises `InvalidRequest` and changes nothing.
    The module must not predict meanwhile: load another, and then swap the two.

    Args:
        module: The module that was trained, or another like it.
        weights: Arrays by name, as from `sw.serving.load` or `model.state_dict`. Any others are passed over.
        prefix: What was given to `sw.torch.load`, if the names are those of variables.
    """
    import torch

    from stepwise.torch._half_tables import to_tensor
    from stepwise.torch._keyed_weight import KeyedWeight

    saved = module.state_dict(keep_vars=True)
    every = [*module.named_parameters(remove_duplicate=False), *module.named_buffers(remove_duplicate=False)]
    # A variable has the weight's own name, which a wrapper may change in the `state_dict`.
    unsaved = [it for it in every if it[0] not in saved]
    names: dict[int, tuple[torch.Tensor, list[str]]] = {}
    for name, tensor in [*saved.items(), *unsaved]:
        if isinstance(tensor, torch.Tensor):
            names.setdefault(id(tensor), (tensor, []))[1].append(name)
    problems, found = [], []
    for tensor, tied in names.values():
        name, (array, keys) = prefix + tied[0], entries_for([prefix + it for it in tied], weights)
        # A buffer that is not persistent may be a cache, whose shape changes.
        if tied[0] not in saved and (array is None or np.shape(array) != tensor.shape):
            continue
        if array is None:
            problems.append(f"{name!r} is missing")
            continue
        value, first_axis = to_tensor(array), 0 if keys is None else 1
        places = [] if keys is None else [path for path, it in every if it is tensor]
        if value.shape[first_axis:] != tensor.shape[first_axis:]:
            problems.append(f"{name!r} has the shape {tuple(value.shape)}, and not {tuple(tensor.shape)}")
        elif tensor.is_meta:
            problems.append(f"{name!r} is on the meta device: call module.to_empty first")
        elif keys is None and isinstance(tensor, KeyedWeight):
            problems.append(f"{name + KEYS!r} is missing")
        elif keys is not None and not places:
            problems.append(f"{name!r} is a table by key, and no embedding's weight in the module")
        elif keys is not None and keys.shape not in ((len(value) / WAYS, WAYS), (len(value),)):
            problems.append(f"{name + KEYS!r} is the index of another table")
        found.append((tensor, value, keys, places))
    if problems:
        raise InvalidRequest(f"the weights do not fit the module: {'; '.join(problems):.2000}")
    with torch.no_grad():
        for tensor, value, keys, places in found:
            if keys is None:
                # The elements of a buffer that was made by `expand` share their memory.
                if tensor.layout == torch.strided and 0 in tensor.stride():
                    tensor.data = tensor.contiguous()
                tensor.copy_(value)
                continue
            if len(paddings := paddings_of(module, places)) == 1 and None not in paddings:
                # The key may have a row from before it became the padding.
                is_padding = keys == paddings.pop()
                if keys.ndim == 1:
                    keys, value = keys[~is_padding], value[~is_padding]
                else:
                    keys[is_padding] = NO_KEY
            rows = torch.cat([value, value.new_zeros(2, value.shape[1])]).to(tensor.device, tensor.dtype)
            table = torch.nn.Parameter(
                KeyedWeight(rows, torch.from_numpy(keys), tensor.shape), requires_grad=False
            )
            for owner, _, attribute in (it.rpartition(".") for it in places):
                setattr(module.get_submodule(owner), attribute, table)
            if not isinstance(tensor, KeyedWeight):
                # Code that still has the old weight must fail, and not take keys for its rows.
                tensor.data = tensor.new_empty(0, value.shape[1])
    return module


def entries_for(names: Sequence[str], weights: Mapping[str, Any]) -> tuple[Any, np.ndarray | None]:
    """A weight's value and a copy of its keys, if any. Each may be under any of the names that are tied."""
    value = next((weights[it] for it in names if it in weights), None)
    # A name may have been another table's before it was tied, and its keys are then for those rows.
    keyed = (it for it in names if it + KEYS in weights and _are_same(weights.get(it, value), value))
    keys = next((weights[it + KEYS] for it in keyed), None)
    if isinstance(keys, ListedRows):
        return _rows_by_key(value, keys)
    return value, None if keys is None else np.asarray(keys).copy()


def _rows_by_key(table: Any, index: ListedRows) -> tuple[np.ndarray, np.ndarray]:
    """The rows that have keys, of a table with no room for the others, and those keys in ascending order."""
    homes = homes_of(index.rows, len(index)).reshape(index.rows.shape)
    lines, ways = np.nonzero((index.rows != NO_KEY) & (homes == index.ids[:, None]))
    order = np.argsort(keys := index.rows[lines, ways])
    return table[(index.ids[lines] * WAYS + ways)[order]], keys[order]


def _are_same(a: Any, b: Any) -> bool:
    return a is b or (a.shape == b.shape and bool(((a == b) | (a != a)).all()))
