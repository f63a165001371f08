"""Idioms that tracing would get wrong in silence train as they do in PyTorch, or are refused by name."""

import itertools

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, Function, assert_trains_as_in_pytorch, run
from torch import nn
from torch.nn import functional as F

import stepwise as sw


def test_a_step_that_would_put_nan_in_a_buffer_fails_and_can_be_skipped():
    def spread(self, h):
        self.state.add_(h.detach().var(0))
        self.previous.fill_(torch.inf)
        return h

    g = sw.Graph()
    model = sw.torch.load(Around(spread), EXAMPLE, g)
    loss = model(g.input("x", (None, 4))).mean()
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        report = sw.fit(step, [{"x": torch.randn(rows, 4)} for rows in (5, 1, 5)], skip_nonfinite=True)
        assert report.skipped == 1 and np.isfinite(session.read(model.variables["state"])).all()


@pytest.mark.parametrize(
    "function",
    [
        F.cross_entropy,
        lambda x, ids: x.gather(1, ids[:, None]),
        lambda x, ids: x.scatter(1, ids[:, None], 1.0),
        lambda x, ids: x.index_select(1, ids),
        lambda x, ids: x.index_add(0, ids, x),
        lambda x, ids: F.embedding(ids, x),
        lambda x, ids: F.embedding_bag(ids[None], x),
        lambda x, ids: x * F.one_hot(ids, 2),
    ],
)
def test_a_negative_index_fails_the_step_where_pytorch_raises(function):
    g, x, ids = sw.Graph(), torch.randn(2, 2), torch.tensor([1, 0])
    model = sw.torch.load(Function(function), (x, ids), g)
    step = sw.serial().compile(model(g.constant(x.numpy()), g.input("ids", (2,), "int64")))
    np.testing.assert_allclose(step.run({"ids": ids}).value, function(x, ids), atol=1e-6)
    with pytest.raises(sw.StepFailed, match="negative"):
        step.run({"ids": [-1, 0]})


@pytest.mark.parametrize(
    "function",
    [
        lambda x, low, high: x.clamp(0, 1) + 2 * x.clamp_min(0) + 4 * x.clamp_max(1),
        lambda x, low, high: x.clamp(low, high),
        lambda x, low, high: x.clamp(min=low) + 2 * x.clamp(max=high),
        lambda x, low, high: x.fmax(low) + 2 * x.fmin(high) + torch.logit(x / 4 + 0.25, 0.25),
        lambda x, low, high: F.hinge_embedding_loss(x, -torch.ones_like(x), reduction="none"),
        lambda x, low, high: F.margin_ranking_loss(x, low, torch.ones_like(x), reduction="none"),
        lambda x, low, high: F.multi_margin_loss(torch.stack([x, low], 1), torch.zeros_like(x).long()),
    ],
)
def test_gradients_at_the_bounds_are_pytorchs(function):
    columns = torch.tensor(list(itertools.product([-1.0, 0.0, 1.0, 2.0], repeat=3))).T
    leaves, g = [column.clone().requires_grad_() for column in columns], sw.Graph()
    inputs = [g.constant(column.numpy()) for column in columns]
    actual = run(sw.grad(sw.torch.load(Function(function), tuple(columns), g)(*inputs).sum(), inputs))
    expected = torch.autograd.grad(function(*leaves).sum(), leaves, materialize_grads=True)
    np.testing.assert_allclose(actual, torch.stack(expected), atol=1e-6)


def test_the_padding_row_of_a_large_table_is_zero_in_its_checkpoint_and_in_a_warm_start():
    def rows(init=None):
        g, module = sw.Graph(), nn.Embedding(300_000, 4, padding_idx=-2, device="meta")
        model = sw.torch.load(
            module, torch.zeros(2, dtype=torch.long), g, shards=2, init=init, reset_parameters=True
        )
        return model(g.constant([299_997, 299_998]))

    with sw.local(2, 1) as cluster:
        monday = cluster.session("monday")
        before = monday.compile(rows()).run().value
        monday.restore(monday.save())
        warm = rows(lambda name, own: sw.init.from_checkpoint("monday", name))
        assert before[0].all() and not monday.read("weight", [299_998]).any()
        np.testing.assert_array_equal(cluster.session("tuesday").compile(warm).run().value, before)


LIKELIHOODS = {
    "normal": lambda h: torch.distributions.Normal(h, h.exp()).log_prob(h.cos()),
    "log normal": lambda h: torch.distributions.LogNormal(h, h.exp()).log_prob(h.square() + 1),
    "categorical": lambda h: h * torch.distributions.Categorical(logits=h).entropy()[:, None],
}


@pytest.mark.parametrize("name", LIKELIHOODS)
def test_a_distribution_that_checks_its_arguments_trains(name):
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: LIKELIHOODS[name](h).tanh()))


def test_and_a_bad_argument_fails_the_step():
    module = Around(lambda _, h: h + torch.distributions.Normal(h, h + 2).mean)
    model = sw.torch.load(module, EXAMPLE, sw.Graph())
    run(model(torch.ones(5, 4)))
    with pytest.raises(sw.StepFailed, match=r"check at \S*distribution\.py"):
        run(model(torch.full((5, 4), torch.nan)))


TAKINGS = {
    "sorted": lambda _, h: h.take_along_dim(h.argsort(1), 1),
    "along the batch": lambda _, h: torch.take_along_dim(h, h.argsort(0), dim=0),
    "from the end": lambda _, h: h.take_along_dim(torch.tensor([[-1, 0, -3, 2]]), -1),
    "from one row": lambda self, h: h * self.gate[None].take_along_dim(h.argsort(1), 1),
}


@pytest.mark.parametrize("name", TAKINGS)
def test_take_along_dim_lets_the_batch_vary(name):
    assert_trains_as_in_pytorch(lambda: Around(TAKINGS[name]), EXAMPLE[:3])
