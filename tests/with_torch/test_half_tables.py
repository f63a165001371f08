"""Embedding tables of 16 bits stay so, and all else is computed in float32."""

import numpy as np
import pytest
import torch
import torchrec
from torch import nn

import stepwise as sw


class Ranker(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        self.table, self.head = nn.Embedding(9, 4, dtype=dtype), nn.Linear(4, 1)

    def forward(self, ids):
        return self.head(self.table(ids).float())


@pytest.mark.parametrize("half", ["float16", "bfloat16"])
def test_a_trained_table_goes_back_into_its_module(half):
    module, ids, session = Ranker(getattr(torch, half)), torch.tensor([1, 5, 1]), sw.serial()
    before = module.table.weight.detach().clone()
    model = sw.torch.load(module, ids, sw.Graph())
    session.compile(updates=sw.optim.SGD(1.0).minimize(model(ids).sum())).run()
    torch.testing.assert_close(module.table.weight.detach(), before, rtol=0, atol=0)
    weights = model.state_dict(session)
    assert weights["table.weight"].dtype == before.dtype and not weights["table.weight"].equal(before)
    module.load_state_dict(weights)
    np.testing.assert_allclose(session.compile(model(ids)).run().value, module(ids).detach(), rtol=1e-5)


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_torchrecs_half_precision_tables_load(device):
    config = torchrec.EmbeddingBagConfig(9, 4, "t", torchrec.DataType.FP16, feature_names=["a"])
    module = torchrec.EmbeddingBagCollection([config], device=torch.device(device))
    bags, g = torchrec.KeyedJaggedTensor(["a"], torch.arange(6), lengths=torch.tensor([3, 3])), sw.Graph()
    model = sw.torch.load(module, (bags,), g)
    pooled, (table,) = model({"a": g.constant([[0, 1, 2], [3, 4, 5]])})["a"], model.parameters()
    sums, rows = sw.serial().compile([pooled, table]).run().value
    assert rows.dtype == "float16" and rows.any() and isinstance(sw.grad(pooled.sum(), table), sw.SparseRows)
    np.testing.assert_allclose(sums, rows[:6].astype("float32").reshape(2, 3, 4).sum(1), atol=1e-6)
    if device == "cpu":
        np.testing.assert_allclose(sums, module(bags)["a"].detach(), atol=1e-3)


def test_other_layers_of_16_bits_are_refused():
    with pytest.raises(sw.torch.UnsupportedModel, match="float16"):
        sw.torch.load(nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 1)).half(), torch.arange(3), sw.Graph())
