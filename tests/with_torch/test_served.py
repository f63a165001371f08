"""Trained weights in a PyTorch module that predicts by itself."""

import copy
import io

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


def test_a_module_that_serves_by_key_is_not_loaded_again():
    with pytest.raises(sw.torch.UnsupportedModel, match="only for serving"):
        night(sw.serial(), night(sw.serial(), Tables()))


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


def pair(*paddings):
    module = Tables()
    module.one.padding_idx, module.tied.padding_idx = paddings
    return module


def night(session, module):
    keyed, asked = (
        dict.fromkeys(["one.weight", "bag.weight"], sw.Keyed(capacity=64)),
        torch.tensor([[2, 2, 5]]),
    )
    model = sw.torch.load(module, asked, sw.Graph(), keyed=keyed)
    step = session.compile(out := model(asked), sw.optim.SGD(0.0).minimize(out.sum()))
    step.run()
    served = sw.torch.load_weights(module, model.state_dict(session))(asked).detach()
    np.testing.assert_allclose(served, step.run().value, atol=1e-5)
    return module


@pytest.mark.filterwarnings("ignore:.*initializer")
def test_a_key_that_has_become_the_padding_gives_zeroes_or_is_refused():
    night(session := sw.serial(), pair(None, None))
    night(session, pair(2, 2))
    with pytest.raises(sw.GraphError, match="same padding_idx"):
        night(session, pair(2, None))


@pytest.mark.filterwarnings("ignore")
def test_torchscript_cannot_carry_a_table_by_key_and_does_not_crash():
    script = torch.jit.trace(night(sw.serial(), Tables()), torch.tensor([[2, 2, 5]]))
    with pytest.raises(RuntimeError, match="storage"):
        torch.jit.load(io.BytesIO(script.save_to_buffer()))
