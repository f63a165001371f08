"""The PyTorch module of `stepwise bench generative`. It knows nothing of Stepwise."""

from __future__ import annotations

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

LAYERS, HEADS, TEMPERATURE = 4, 2, 0.1


class Layer(nn.Module):
    """Gated causal attention with no softmax, in the style of HSTU. It pads no history."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm, self.into, self.out = (
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width),
            nn.Linear(width, width),
        )

    def forward(self, x: Tensor, lengths: list[int]) -> Tensor:
        gate, rest = functional.silu(self.into(self.norm(x))).tensor_split([x.shape[1]], 1)
        attended = torch.cat([attend(it) for it in rest.unflatten(1, (3, HEADS, -1)).split(lengths)])
        return x + self.out(gate * functional.layer_norm(attended, x.shape[1:]))


def attend(history: Tensor) -> Tensor:
    query, key, value = history.permute(1, 2, 0, 3)
    return (functional.silu(query @ key.mT).tril() @ value).transpose(0, 1).flatten(1) / len(history)


class Ranker(nn.Module):
    """Takes the rows of some histories and then the negatives, and gives the loss on each next item."""

    def __init__(self, width: int, seed: int) -> None:
        super().__init__()
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            self.width, self.layers = width, nn.ModuleList(Layer(width) for _ in range(LAYERS))

    def example(self) -> tuple[Tensor, Tensor]:
        return torch.ones(9, self.width), torch.tensor([2, 3])

    def forward(self, rows: Tensor, lengths: Tensor) -> Tensor:
        sizes = lengths.tolist()
        x = rows[: sum(sizes)]
        for layer in self.layers:
            x = checkpoint(layer, x, sizes, use_reentrant=False)
        items, negatives = functional.normalize(rows).tensor_split([len(x)])
        queries = functional.normalize(x[:-1]) / TEMPERATURE
        logits = torch.cat([(queries * items[1:]).sum(1, keepdim=True), queries @ negatives.T], 1)
        has_next = rows.new_ones(len(x)).index_fill(0, lengths.cumsum(0) - 1, 0)[:-1]
        return -(logits.log_softmax(1)[:, 0] * has_next).sum() / has_next.sum()
