"""Puts trained weights in a PyTorch module, so that it predicts without Stepwise's cluster."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

from stepwise.errors import InvalidRequest
from stepwise.keyed import key_slots

if TYPE_CHECKING:
    import torch

M = TypeVar("M", bound="torch.nn.Module")
_KEYS = "/keys"


def load_weights(module: M, weights: Mapping[str, Any], *, prefix: str = "") -> M:
    """Puts `weights` in the module, and returns it. Its tables by key then take raw keys, as in training.

    Such a table takes the capacity that it was trained with, and is for prediction only. If any of the
    module's weights is missing or has another shape, it raises `InvalidRequest` and changes nothing.

    Args:
        module: The module that was trained, or another like it.
        weights: Arrays by name, as from `sw.serving.load` or `model.state_dict`. Any others are passed over.
        prefix: What was given to `sw.torch.load`, if the names are those of variables.
    """
    import torch

    from stepwise.torch._half_tables import to_tensor

    tensors: dict[int, torch.Tensor] = {}
    names: dict[int, list[str]] = {}
    for name, tensor in module.state_dict(keep_vars=True).items():
        if isinstance(tensor, torch.Tensor):
            tensors[id(tensor)] = tensor
            names.setdefault(id(tensor), []).append(name)
    problems, found = [], []
    for tensor, tied in zip(tensors.values(), names.values(), strict=True):
        # Tied weights are one variable, under one of their names.
        if (name := next((prefix + it for it in tied if prefix + it in weights), None)) is None:
            problems.append(f"{prefix + tied[0]!r} is missing")
            continue
        value, keys = to_tensor(weights[name]), weights.get(name + _KEYS)
        owners = [module.get_submodule(it.rpartition(".")[0]) for it in tied]
        first_axis = 0 if keys is None else 1
        if value.shape[first_axis:] != tensor.shape[first_axis:]:
            problems.append(f"{name!r} has the shape {tuple(value.shape)}, and not {tuple(tensor.shape)}")
        elif tensor.is_meta:
            problems.append(f"{name!r} is on the meta device: call module.to_empty first")
        elif keys is None and any(hasattr(it, "_stepwise_keys") for it in owners):
            problems.append(f"{name + _KEYS!r} is missing")
        elif keys is not None and not all(
            isinstance(it, torch.nn.Embedding | torch.nn.EmbeddingBag) for it in owners
        ):
            problems.append(f"{name!r} is a table by key, and no embedding's weight in the module")
        found.append((tensor, value, keys, owners))
    if problems:
        raise InvalidRequest(f"the weights do not fit the module: {'; '.join(problems):.2000}")
    with torch.no_grad():
        for tensor, value, keys, owners in found:
            if keys is None:
                tensor.copy_(value)
                continue
            tensor.data = torch.cat([value, value.new_zeros(2, value.shape[1])]).to(tensor)
            for owner in owners:
                _Keys.of(owner).hold(owner, np.asarray(keys).copy())
    return module


class _Keys:
    """Turns an embedding's keys into rows. Absent keys and padding each get a row of zeroes, at the end."""

    def __init__(self, padding: int | None) -> None:
        self._padding, self._held = padding, np.zeros((0, 0), np.int64)

    @classmethod
    def of(cls, owner: Any) -> _Keys:
        if not hasattr(owner, "_stepwise_keys"):
            owner._stepwise_keys = cls(owner.padding_idx)
            owner.register_forward_pre_hook(owner._stepwise_keys, with_kwargs=True)
        return owner._stepwise_keys

    def hold(self, owner: Any, held: np.ndarray) -> None:
        self._held, owner.num_embeddings = held, held.size + 2
        owner.padding_idx = None if self._padding is None else held.size + 1

    def __call__(self, _: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[Any, Any]:
        if args:
            return (self._rows(args[0]), *args[1:]), kwargs
        return args, kwargs | {"input": self._rows(kwargs["input"])}

    def _rows(self, keys: torch.Tensor) -> torch.Tensor:
        import torch

        raw = keys.cpu().numpy()
        slots = key_slots(self._held, raw)
        rows = np.where(slots < 0, self._held.size + (raw == self._padding), slots)
        return torch.as_tensor(rows, device=keys.device)
