"""Modules are compared with PyTorch although their weights have no values, or they draw integers."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F

import stepwise as sw

LOOKUPS = {
    "layer": lambda table, ids: table(ids).sum(1),
    "bag": lambda table, ids: F.embedding_bag(ids, table.weight, mode="mean", padding_idx=3),
    "index": lambda table, ids: table.weight[ids - 2].sum(1),
    "index_select": lambda table, ids: table.weight.index_select(0, ids[:, 0] + len(table.weight) - 50),
    "whole": lambda table, ids: table(ids[:, 0]) * (table(ids[:, 1]) @ table.weight.T).logsumexp(1, True),
}
DRAWS = {
    "nothing": lambda x: x,
    "randint": lambda x: x[torch.randint(1, 8, (8,))],
    "randperm": lambda x: x[torch.randperm(len(x))],
    "multinomial": lambda x: x.gather(1, torch.multinomial(x.detach().softmax(1), 2)),
}


class Scaled(nn.Module):
    """If it `writes`, PyTorch's backward pass sees the new scale, which no trace shows."""

    def __init__(self, rows, device, lookup, draw, writes):
        super().__init__()
        self.table = nn.Embedding(rows, 4, padding_idx=3, device=device)
        self.lookup, self.draw, self.writes = LOOKUPS[lookup], DRAWS[draw], writes
        self.register_buffer("scale", torch.ones(4))

    def forward(self, ids):
        scores = self.lookup(self.table, ids) / self.scale
        if self.writes:
            self.scale.data.mul_(0.5)
        return self.draw(scores)


@pytest.mark.parametrize(
    "case",
    [
        (50, "meta", "layer", "nothing"),
        *((10**9, "meta", lookup, "nothing") for lookup in LOOKUPS),
        *((50, "cpu", "layer", draw) for draw in DRAWS),
    ],
    ids=str,
)
@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_it_is_refused_just_if_it_differs(case, device):
    ids, init = torch.arange(16, device=device).view(8, 2), {"table.weight": sw.init.normal()}
    sw.torch.load(Scaled(*case, writes=False), ids, sw.Graph(), init=init)
    with pytest.raises(sw.torch.UnsupportedModel, match=r"the gradient of 'table\.weight' differs"):
        sw.torch.load(Scaled(*case, writes=True), ids, sw.Graph(), init=init)


class LastRow(nn.Module):
    def __init__(self, shape, function):
        super().__init__()
        self.weight, self.function = nn.Parameter(torch.randn(shape)), function

    def forward(self, ids):
        return self.function(self.weight, ids)


@pytest.mark.parametrize(
    ("shape", "function"),
    [
        ((2048, 64), lambda w, ids: (w * (w.abs() > 1))[ids].squeeze()[-1].sum()),
        ((2048, 64), lambda w, ids: (w - 5).relu()[ids].sum() / w[ids].squeeze().size(0)),
        ((100, 4), lambda w, ids: 300_000.0 + w[ids].squeeze()[-1].sum()),
        ((100, 4), lambda w, ids: w[ids].sum() + 3e6 + w[ids].squeeze().size(0)),
    ],
)
def test_no_large_gate_or_offset_hides_what_one_row_changes(shape, function):
    model = sw.torch.load(LastRow(shape, function), torch.arange(8), g := sw.Graph())
    step = sw.serial().compile(model(g.input("ids", (None,), "int64")))
    step.run({"ids": np.arange(2)})
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"ids": np.arange(1)})


@pytest.mark.parametrize(
    "use",
    [
        lambda table, ids: table(ids + 39_000),
        lambda table, ids: table(ids) + table.weight.view(40_000, 4)[-1],
    ],
)
def test_a_module_that_has_no_miniature_is_compared_whole(monkeypatch, use):
    monkeypatch.setattr("stepwise.torch._verify.stand_ins._MOST_UNFOLDED", 1000)
    monkeypatch.setitem(LOOKUPS, "sized", lambda table, ids: use(table, ids) + table.weight.mean())
    ids, case = torch.arange(16).view(8, 2), (40_000, "meta", "sized", "nothing")
    sw.torch.load(Scaled(*case, writes=False), ids, sw.Graph(), reset_parameters=True)
    with pytest.raises(sw.torch.UnsupportedModel, match="differs"):
        sw.torch.load(Scaled(*case, writes=True), ids, sw.Graph())
