"""A served table by key. It turns keys into rows in the very operations in which training does."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch

from stepwise.keyed import key_slots

aten = torch.ops.aten

_BAGS = (aten._embedding_bag.default, aten._embedding_bag_forward_only.default)
_COPIES = (aten.detach, aten.alias, aten.clone, aten._to_copy)
_VIEWS = (aten.view, aten.expand, aten.slice)
_BLANKS: tuple[Any, ...] = (
    aten.new_zeros,
    aten.new_ones,
    aten.new_full,
    aten.new_empty,
    aten.new_empty_strided,
)
_BLANKS += (aten.zeros_like, aten.ones_like, aten.full_like, aten.empty_like)


@torch.library.custom_op("stepwise_serving::slots", mutates_args=())
def _slots(held: torch.Tensor, keys: torch.Tensor) -> torch.Tensor:
    """The row of each key. It is an operation, so that `torch.compile` does not trace into NumPy."""
    if held.ndim == 1:
        known, wanted = held.cpu().numpy(), keys.cpu().numpy()
        places = known.searchsorted(wanted)
        return torch.tensor(
            np.where(known.searchsorted(wanted, "right") > places, places, len(known)), device=keys.device
        )
    slots = key_slots(held.cpu().numpy(), keys.cpu().numpy())
    return torch.tensor(np.where(slots < 0, held.numel(), slots), device=keys.device)


_slots.register_fake(lambda held, keys: keys.new_empty(keys.shape, dtype=torch.int64))


class KeyedWeight(torch.Tensor):
    """It has the shape that the module gave its weight, whatever its capacity, and can only be looked up."""

    rows: torch.Tensor
    """The table, and then a row of zeroes for absent keys and one for a bag's padding."""
    keys: torch.Tensor
    """A bucket to a line. Or, for a table whose export lists its rows, a vector that ascends."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    @staticmethod
    def __new__(cls: type, rows: torch.Tensor, keys: torch.Tensor, shape: torch.Size) -> KeyedWeight:
        # A view of an ordinary tensor must be one too.
        with torch.inference_mode(False):
            # TorchScript would save a storage of any other size from a null pointer.
            self = torch.Tensor._make_wrapper_subclass(
                cls, shape, dtype=rows.dtype, device=rows.device, storage_size=0
            )
        self.rows, self.keys = rows, keys
        return self

    def __repr__(self, **_: Any) -> str:
        return f"KeyedWeight(capacity={self.keys.numel()}, width={self.shape[1]})"

    def __tensor_flatten__(self) -> tuple[list[str], None]:
        return ["rows", "keys"], None

    @staticmethod
    def __tensor_unflatten__(inner: dict[str, Any], _: None, shape: Any, _strides: Any) -> KeyedWeight:
        return KeyedWeight(inner["rows"], inner["keys"], shape)

    def share_memory_(self) -> KeyedWeight:
        self.rows.share_memory_()
        return self

    @classmethod
    def __torch_dispatch__(cls, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        (table, *rest), kwargs = args, kwargs or {}
        if isinstance(table, cls):
            if op is aten.embedding.default:
                return op(table.rows, table._slots(rest[0]))
            if op is aten.index_select.default and rest[0] % 2 == 0:
                return op(table.rows, 0, table._slots(rest[1]))
            if op is aten.index.Tensor and len(rest[0]) == 1 and rest[0][0].dtype != torch.bool:
                return table.rows[table._slots(rest[0][0])]
            if op in _BAGS:
                return table._pooled(op, rest[0], rest[1:7], *rest[7:])
            if op.overloadpacket in _BLANKS:
                return op(table.rows[:1].expand(table.shape), *rest, **kwargs)
            if op.overloadpacket in _COPIES:
                return cls(op(table.rows, *rest, **kwargs), table.keys, table.shape)
            if op.overloadpacket in _VIEWS:
                shaped = op(torch.empty(table.shape, device="meta"), *rest, **kwargs)
                if shaped.shape == table.shape:
                    return cls(table.rows, table.keys, table.shape)
        # Under inference_mode, operations come here before they are decomposed.
        if (result := op.decompose(*args, **kwargs)) is NotImplemented:
            raise TypeError(f"a table by key can only be looked up, and {op} uses all of it")
        return result

    def _slots(self, keys: torch.Tensor) -> torch.Tensor:
        return _slots(self.keys, keys)

    def _pooled(self, op: Any, keys: torch.Tensor, options: list[Any], padding: int = -1) -> Any:
        if padding < 0:
            return op(self.rows, self._slots(keys), *options)
        last = len(self.rows) - 1
        return op(self.rows, self._slots(keys).masked_fill(keys == padding, last), *options, last)
