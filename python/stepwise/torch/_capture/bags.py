"""Each feature's operations on its bags, as single ones whose shapes the exporter finds quickly.

It takes tens of milliseconds over each result whose length varies, and a model may have hundreds of features.
"""

from __future__ import annotations

import contextlib
import sys
from typing import Any

import torch

from stepwise.torch._capture.patches import replacing


@torch.library.custom_op("stepwise::offsets", mutates_args=())
def offsets_of(lengths: torch.Tensor, is_int32: bool) -> torch.Tensor:
    """Where each bag begins, and where the last ends."""
    return torch.nn.functional.pad(lengths.cumsum(0), (1, 0)).to(torch.int32 if is_int32 else torch.int64)


@offsets_of.register_fake
def _(lengths: torch.Tensor, is_int32: bool) -> torch.Tensor:
    return lengths.new_empty(lengths.size(0) + 1, dtype=torch.int32 if is_int32 else torch.int64)


@torch.library.custom_op("stepwise::pooled", mutates_args=())
def _pooled(
    table: torch.Tensor, ids: torch.Tensor, offsets: torch.Tensor, scales_by_frequency: bool, mode: int,
    is_sparse: bool, weights: torch.Tensor | None, has_last_offset: bool, padding: int,
) -> torch.Tensor:  # fmt: skip
    """The first of the four results of PyTorch's operation."""
    options = scales_by_frequency, mode, is_sparse, weights, has_last_offset, padding
    return torch._embedding_bag(table, ids, offsets, *options)[0]


@_pooled.register_fake
def _(table: torch.Tensor, _ids: torch.Tensor, offsets: torch.Tensor, *options: Any) -> torch.Tensor:
    *_, has_last_offset, _padding = options
    return table.new_empty(offsets.size(0) - int(has_last_offset), table.size(1))


def embedding_bag(*args: Any, **kwargs: Any) -> torch.Tensor:
    """`torch.nn.functional.embedding_bag`, which still checks and arranges the arguments."""

    def first_result(table: torch.Tensor, *others: Any) -> tuple[Any, ...]:
        padding = -1 if others[-1] is None else range(len(table))[others[-1]]
        return _pooled(table, *others[:-1], padding), None, None, None

    with replacing(torch, "embedding_bag", first_result):
        return torch.nn.functional.embedding_bag(*args, **kwargs)


def counting_by_lengths() -> contextlib.AbstractContextManager[None]:
    """Has TorchRec count each key's values by their lengths. By offsets it would fix the batch's size."""
    if (home := sys.modules.get("torchrec.sparse.jagged_tensor")) is None:
        return contextlib.nullcontext()
    original = home._maybe_compute_length_per_key

    def count(**given: Any) -> Any:
        if given["length_per_key"] is None and given["lengths"] is None and given["offsets"] is not None:
            given["lengths"] = torch.diff(given["offsets"])
        return original(**given)

    return replacing(home, "_maybe_compute_length_per_key", count)
