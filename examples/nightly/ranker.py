"""A researcher's model, in plain PyTorch. Nothing in it knows of Stepwise."""

import torch
from torch import nn


class Ranker(nn.Module):
    """Scores an item for a user, from the items in the user's history and from some numbers."""

    def __init__(self, numbers: int) -> None:
        super().__init__()
        self.items = nn.Embedding(4096, 16, padding_idx=0)
        nn.init.normal_(self.items.weight[1:], std=0.1)
        self.head = nn.Sequential(
            nn.Linear(3 * 16 + numbers, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Dropout(0.1), nn.Linear(64, 1)
        )

    def forward(self, item: torch.Tensor, history: torch.Tensor, *numbers: torch.Tensor) -> torch.Tensor:
        candidate = self.items(item)
        taste = self.items(history).sum(1) / (history != 0).sum(1, keepdim=True).clamp(min=1)
        features = [candidate, taste, candidate * taste, torch.stack(numbers, 1).log()]
        return self.head(torch.cat(features, 1)).squeeze(1) + (candidate * taste).sum(1)
