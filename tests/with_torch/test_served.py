"""Trained weights in a PyTorch module that predicts by itself."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

import stepwise as sw


class Tables(nn.Module):
    def __init__(self, width=3):
        super().__init__()
        self.one, self.tied = nn.Embedding(8, 3, padding_idx=2), nn.Embedding(8, 3, padding_idx=2)
        self.tied.weight = self.one.weight
        self.bag = nn.EmbeddingBag(8, 3, mode="mean", padding_idx=2)
        self.top = nn.Linear(3, width)

    def forward(self, ids):
        return self.top(self.one(ids[:, 0]) + self.tied(input=ids[:, 1]) + self.bag(ids))


def trained(prefix, *batches):
    g, session = sw.Graph(), sw.serial()
    keyed = dict.fromkeys(["one.weight", "bag.weight"], sw.Keyed(capacity=64))
    model = sw.torch.load(Tables(), torch.ones(2, 3, dtype=torch.long), g, keyed=keyed, prefix=prefix)
    out = model(g.input("ids", (None, 3), "int64"))
    step = session.compile(updates=sw.optim.Adagrad(0.1).minimize(((out - 1) ** 2).mean()))
    for ids in batches:
        step.run({"ids": ids})
    return model, session, session.compile(out)


@pytest.mark.parametrize("source", ["variables", "state_dict"])
def test_tables_by_key_predict_as_they_did_in_training(source):
    asked, module = torch.tensor([[2**62, -7, 2], [0, 99, 5], [2, 2, 2], [99, 2, 2**62]]), Tables()
    for seen in ([[2**62, -7, 0]], [[5, 0, 2], [-7, 99, 2**62]]):
        model, session, predict = trained("a/", seen, seen)
        if source == "variables":
            weights = {it.name: session.read(it.name) for it in session.variables()}
            sw.torch.load_weights(module, weights, prefix="a/")
        else:
            sw.torch.load_weights(module, model.state_dict(session))
        for server in (module, copy.deepcopy(module)):
            np.testing.assert_allclose(server(asked).detach(), predict.run({"ids": asked}).value, atol=1e-5)


def test_weights_that_do_not_fit_change_nothing():
    model, session, _ = trained("", [[1, 3, 4]])
    weights, module = model.state_dict(session), Tables(width=4)
    before = copy.deepcopy(module.state_dict())
    del weights["bag.weight"]
    with pytest.raises(
        sw.InvalidRequest, match=r"'bag.weight' is missing; 'top.weight' has the shape \(3, 3\)"
    ):
        sw.torch.load_weights(module, weights)
    torch.testing.assert_close(module.state_dict(), before)
