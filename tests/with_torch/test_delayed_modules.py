"""A module trains with a delay as it does in PyTorch with a queue of gradients."""

from collections import deque

import numpy as np
import torch
from torch import nn

import stepwise as sw


class Ranker(nn.Module):
    def __init__(self):
        super().__init__()
        self.bags = nn.EmbeddingBag(30, 3, mode="mean", padding_idx=0)
        self.norm, self.top = nn.BatchNorm1d(3), nn.Linear(3, 1)

    def forward(self, history):
        return self.top(self.norm(self.bags(history)))[:, 0]


def test_weights_are_late_and_buffers_are_not():
    torch.manual_seed(0)
    module, graph = Ranker(), sw.Graph()
    batches = np.random.default_rng(0).integers(30, size=(9, 8, 2))
    model = sw.torch.load(module, (torch.tensor(batches[0]),), graph, shards=2)
    loss = ((model(graph.input("history", (8, 2), "int64")) - 1) ** 2).mean()
    update = sw.optim.Adagrad(0.1).minimize(loss, delay=2, after=3)
    with sw.local(2, 2) as cluster, cluster.session() as session:
        sw.fit(session.compile(updates=update), [{"history": it} for it in batches])
        trained = model.state_dict(session)

    optimizer, queue = (
        torch.optim.Adagrad(module.parameters(), 0.1, initial_accumulator_value=0.1, eps=0),
        deque(),
    )
    for index, batch in enumerate(batches):
        queue.append(
            torch.autograd.grad(((module(torch.tensor(batch)) - 1) ** 2).mean(), [*module.parameters()])
        )
        while len(queue) > (2 if 3 <= index < len(batches) - 1 else 0):
            for weight, gradient in zip(module.parameters(), queue.popleft(), strict=True):
                weight.grad = gradient
            optimizer.step()
    torch.testing.assert_close(trained, module.state_dict())
