"""Small modules, each built around one thing that has to mean what it means in PyTorch."""

import torch
from torch import nn
from torch.nn import functional as F


def ids(*shape):
    return torch.randint(0, 12, shape)


class Embeddings(nn.Module):
    """Padding, a frozen table, and a table that is tied to the output layer."""

    def __init__(self):
        super().__init__()
        self.items, self.frozen = (
            nn.Embedding(12, 4, padding_idx=0),
            nn.Embedding(12, 4).requires_grad_(False),
        )
        self.words, self.head = nn.Embedding(12, 4, scale_grad_by_freq=True), nn.Linear(4, 12)
        self.head.weight = self.words.weight
        self.unused = nn.Linear(2, 2)

    def forward(self, x):
        return self.head((self.items(x) + self.frozen(x) + self.words(x)).mean(1))


class Bags(nn.Module):
    """Each mode of `EmbeddingBag`, with padding, weights and empty bags."""

    def __init__(self):
        super().__init__()
        self.mean, self.sum = nn.EmbeddingBag(12, 3, padding_idx=0), nn.EmbeddingBag(12, 3, mode="sum")
        self.max = nn.EmbeddingBag(12, 3, mode="max", padding_idx=1)

    def forward(self, x):
        flat, starts = x.flatten(), torch.arange(len(x)) // 2 * 3
        return self.mean(x) + self.sum(flat, starts, flat / 12) + self.max(flat, starts)


class Stopped(nn.Module):
    """Each way to stop a gradient, and a buffer that is changed through `.data`."""

    def __init__(self):
        super().__init__()
        self.a, self.b, self.c = (nn.Linear(4, 4) for _ in range(3))
        self.register_buffer("average", torch.zeros(4))

    def forward(self, x):
        y = self.a(x)
        with torch.no_grad():
            target = self.b(y)
        self.average.data.mul_(0.9).add_(y.detach().mean(0), alpha=0.1)
        straight_through = y + (y.round() - y).detach()
        return (straight_through * target + self.c(y).data.t().t() * y + self.c(x)) / 4


class Convolutions(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(
            nn.Conv2d(2, 4, 3, padding=1, bias=False), nn.BatchNorm2d(4), nn.GELU(), nn.MaxPool2d(3, 2, 1),
            nn.Conv2d(4, 4, 2, groups=2), nn.ConvTranspose2d(4, 4, 3, 2), nn.GroupNorm(2, 4),
            nn.Conv2d(4, 4, 3, padding="same", groups=4, padding_mode="reflect"),
            nn.Upsample(scale_factor=2, mode="bilinear"), nn.AvgPool2d(2), nn.Flatten(2),
            nn.Conv1d(4, 3, 3, dilation=2), nn.AdaptiveAvgPool1d(2), nn.Flatten(),
        )  # fmt: skip

    def forward(self, x):
        return self.layers(x)


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm = nn.LSTM(4, 5, 2, batch_first=True, bidirectional=True, proj_size=3)
        self.gru, self.rnn, self.cell = nn.GRU(6, 4, bias=False), nn.RNN(4, 4), nn.LSTMCell(4, 4)

    def forward(self, x):
        y, (_, cell) = self.lstm(x)
        y, last = self.rnn(self.gru(y.transpose(0, 1))[0])
        return self.cell(y.mean(0) + last[0])[0] + cell[-1, :, :4]


class Attention(nn.Module):
    def __init__(self):
        super().__init__()
        self.items = nn.Embedding(12, 8, padding_idx=0)
        layer = nn.TransformerEncoderLayer(8, 2, 16, 0, batch_first=True)
        self.encoder, self.pool = (
            nn.TransformerEncoder(layer, 1),
            nn.MultiheadAttention(8, 2, batch_first=True),
        )

    def forward(self, x):
        future = torch.ones(x.size(1), x.size(1), dtype=torch.bool).triu(1)
        y = self.encoder(self.items(x), future, (x == 0) & (torch.arange(x.size(1)) > 0))
        return F.normalize(self.pool(y[:, -1:], y, y)[0][:, 0])


class Normalized(nn.Module):
    """One BatchNorm that is used twice, and one that is frozen in evaluation mode."""

    def __init__(self):
        super().__init__()
        self.linear, self.norm, self.frozen = nn.Linear(4, 4), nn.BatchNorm1d(4), nn.BatchNorm1d(4).eval()

    def forward(self, x):
        return self.frozen(self.norm(self.linear(self.norm(x)).tanh()))


class Masked(nn.Module):
    """Shapes that depend on values, and writes in place."""

    def __init__(self):
        super().__init__()
        self.linear = nn.Linear(4, 4)

    def forward(self, x):
        chosen, y = x[:, 0] > 0, torch.zeros_like(x)
        y[chosen] = self.linear(x[chosen])
        y[:, 1] += x[:, 2]
        y[y < -0.5] = 0
        return y.topk(2).values + y.cumsum(1).sort(descending=True).values[:, :2]


MODULES = {
    Embeddings: lambda batch: ids(batch, 5),
    Bags: lambda batch: ids(batch, 3),
    Stopped: lambda batch: torch.randn(batch, 4),
    Convolutions: lambda batch: torch.randn(batch, 2, 8, 7),
    Recurrent: lambda batch: torch.randn(batch, 5, 4),
    Attention: lambda batch: ids(batch, 6),
    Normalized: lambda batch: torch.randn(batch, 4),
    Masked: lambda batch: torch.randn(batch, 4),
}
"""Each module's class, and what makes an input for it."""


def trained_in_pytorch(module, batches, replicas):
    """The losses of SGD on a squared error, as `DistributedDataParallel` gives them."""
    optimizer, losses = torch.optim.SGD(module.parameters(), 0.1), []
    for batch in batches:
        optimizer.zero_grad()
        outputs, first = [], None
        for part in batch.tensor_split(replicas):
            outputs.append(module(part))
            first = first or [buffer.clone() for buffer in module.buffers()]
        loss = (torch.cat(outputs) - 1).square().mean()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
        for buffer, value in zip(module.buffers(), first, strict=True):
            buffer.copy_(value)
    return losses
