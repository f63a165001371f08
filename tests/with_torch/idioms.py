"""Small modules around one idiom, and the two verdicts on them.

The example is on the meta device, so that the comparison at `load` cannot stand in for a translation.
"""

import numpy as np
import pytest
import torch
from torch import nn

import stepwise as sw

EXAMPLE = torch.ones(5, 4, device="meta")


class Around(nn.Module):
    """Two layers around `middle(self, h)`, with whatever else `prepare(self)` adds."""

    def __init__(self, middle, prepare=None):
        super().__init__()
        torch.manual_seed(0)
        self.below, self.above, self.middle = nn.Linear(4, 4), nn.Linear(4, 4), middle
        self.gate = nn.Parameter(torch.rand(4))
        self.register_buffer("state", torch.zeros(4))
        self.register_buffer("previous", torch.zeros(4))
        if prepare:
            prepare(self)

    def forward(self, x):
        return self.above(self.middle(self, self.below(x).sin()))


def assert_trains_as_in_pytorch(make, example=EXAMPLE, **options):
    reference, g, batches = make(), sw.Graph(), torch.randn(4, 5, 4)
    model, x = sw.torch.load(make(), example, g, **options), g.input("x", (None, 4))
    loss, optimizer = sw.square(model(x) - 1).mean(), torch.optim.SGD(reference.parameters(), 0.3)
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.3).minimize(loss))
        for batch in batches:
            optimizer.zero_grad()
            expected = (reference(batch) - 1).square().mean()
            expected.backward()
            optimizer.step()
            np.testing.assert_allclose(step.run({x: batch}).value, expected.item(), rtol=1e-5)
        predictions = session.compile(model(x, training=False)).run({x: batches[0]}).value
        np.testing.assert_allclose(predictions, reference.eval()(batches[0]).detach(), atol=1e-5)


def assert_refused(module, reason):
    with pytest.raises(sw.torch.UnsupportedModel, match=reason):
        sw.torch.load(module, EXAMPLE, sw.Graph())


def run(fetch, feeds=None):
    return sw.serial().compile(fetch).run(feeds).value


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, *inputs):
        return self.function(*inputs)
