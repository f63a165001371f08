"""Embedding tables of 16 bits, which are traced as float32 and stored as they are."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from stepwise._graph import dtypes
from stepwise.torch._weights import dtype_name, storage_of


class HalfTables:
    """Those of one module. Any other weight of 16 bits stays so, and is refused."""

    def __init__(self, module: torch.nn.Module) -> None:
        tables = [it for it in module.modules() if isinstance(it, torch.nn.Embedding | torch.nn.EmbeddingBag)]
        weights = [x for it in tables if (x := it._parameters.get("weight")) is not None]
        self._own = {id(x): (x, x.data) for x in weights if _is_whole_half(x)}
        # Tables that share their memory go on sharing it.
        self._wide = {storage_of(data): data.float() for _, data in self._own.values()}

    def dtype_of(self, weight: torch.Tensor) -> str:
        """The name of a weight's own type, even while it is widened."""
        return dtype_name(self._own[id(weight)][1].dtype if id(weight) in self._own else weight.dtype)

    @contextlib.contextmanager
    def widened(self) -> Iterator[None]:
        """Makes them float32 for a while."""
        # The program may have given a weight other data since, as `float()` does.
        present = [(weight, weight.data) for weight, _ in self._own.values()]
        try:
            for weight, data in self._own.values():
                weight.data = self._wide[storage_of(data)].view(data.shape)
            yield
        finally:
            for weight, data in present:
                weight.data = data


def _is_whole_half(x: torch.Tensor) -> bool:
    is_half = x.dtype in (torch.float16, torch.bfloat16)
    return is_half and x.is_contiguous() and x.nbytes == x.untyped_storage().nbytes()


def to_tensor(array: Any) -> torch.Tensor:
    """`torch.as_tensor`, which also takes NumPy's bfloat16."""
    if isinstance(array, np.ndarray) and array.dtype == dtypes.bfloat16:
        return torch.as_tensor(array.view(np.int16)).view(torch.bfloat16)
    return torch.as_tensor(array)
