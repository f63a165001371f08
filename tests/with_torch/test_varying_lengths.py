"""A length other than the example's gives PyTorch's answer, or fails the step."""

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, Function, assert_trains_as_in_pytorch
from torch import nn
from torch.nn import functional as F

import stepwise as sw


def under_when(model, x, condition):
    with sw.when(condition):
        return model(x)


def in_a_branch(model, x, condition):
    return sw.cond(condition, lambda: model(x), lambda: x.sum())


def in_a_loop(model, x, condition):
    return sw.while_loop(lambda total: condition & (total == 0), lambda total: model(x + total), 0.0)


@pytest.mark.parametrize("call", [under_when, in_a_branch, in_a_loop])
def test_a_branch_on_a_length_is_checked_under_a_condition(call):
    g = sw.Graph()
    model = sw.torch.load(Function(lambda x: x.sum() if x.size(0) < 6 else x.mean()), torch.ones(3), g)
    step = sw.serial().compile(call(model, g.input("x", (None,)), g.input("on", (), "bool")))
    assert step.run({"x": np.ones(4), "on": True}).value == 4
    step.run({"x": np.ones(8), "on": False})
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": np.ones(8), "on": True})


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.sum() + (9 if x.size(0) == 0 else 0), {0}),
        (lambda x: x.sum() + (0 if len(x) else 9), {0}),
        (lambda x: x.sum() + (0 if x.numel() > 1 else 9), {0, 1}),
        (lambda x: x.sum() + (0 if x.shape[0] != 1 else 9), {1}),
        (lambda x: x.sum() + (0 if x.size(0) < 7 else 9), set()),
        (lambda x: x.sum() / max(len(x), 1), {0}),
        (lambda x: (x[:, None] * x).sum(), set()),
        (lambda x: x.sum() / max(len(x) - 1, 1), set()),
        (lambda x: x.sum() * min(len(x), 3), set()),
        (lambda x: x[:, None].expand(-1, 2).squeeze(0).sum(0).square().sum(), {1}),
        (lambda x: torch.squeeze(x[None, :, None], dim=(0, -1)).sum(), set()),
    ],
)
def test_a_length_of_0_or_1_fails_the_step_just_if_it_takes_another_branch(function, refused):
    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Function(function), torch.ones(3), g)(g.input("x", (None,))))
    for length in range(4):
        if length in refused:
            with pytest.raises(sw.StepFailed, match="lengths"):
                step.run({"x": np.ones(length)})
        else:
            assert step.run({"x": np.ones(length)}).value == function(torch.ones(length))


def test_a_length_that_varies_is_an_int():
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h / (len(h) if isinstance(len(h), int) else 1)))


def doubled_through_a_copy(x):
    kept = x.clone()
    kept.T.contiguous().mul_(2)
    return kept


def resampled(x):
    return F.interpolate(x.sum(0)[None, None], len(x), mode="linear", align_corners=True)


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.squeeze().softmax(0).sum(), {1}),
        (lambda x: x.sum() + x[:2].size(0), {0, 1}),
        (lambda x: x.sum() + len(x[-1:]), {0}),
        (doubled_through_a_copy, {1}),
        (resampled, {1}),
        (lambda x: x.sum(1, keepdim=True).squeeze().sigmoid(), set()),
        (lambda x: x[:, None].squeeze().softmax(-1), set()),
        (lambda x: F.linear(x[:, None].squeeze(), torch.eye(4), torch.ones(4)).relu().sum(-1), set()),
        (lambda x: F.normalize(F.layer_norm(x[:, None].squeeze(), [4]), dim=-1), set()),
        (lambda x: F.binary_cross_entropy_with_logits(x[:, :1].squeeze(), x[:, 3:].squeeze()), set()),
        (lambda x: (x[:, :1].squeeze() - x[:, 1]).square().mean(), set()),
        (lambda x: torch.stack([x[:, :1].squeeze(), x[:, 3:].squeeze()], -1).softmax(-1), set()),
        (lambda x: (x[:, :1] + torch.randint(9, (len(x), 1)) // 9).squeeze(), set()),
    ],
)
def test_a_short_length_that_pytorch_itself_treats_apart_fails_the_step_just_if_it_matters(function, refused):
    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Function(function), EXAMPLE, g)(g.input("x", (None, 4))))
    # PyTorch cannot interpolate to nothing.
    for x in map(torch.randn, [(0, 4), (1, 4), (2, 4)][function is resampled :]):
        if len(x) in refused:
            with pytest.raises(sw.StepFailed):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value.squeeze(), function(x).squeeze(), atol=1e-5)


@pytest.mark.parametrize("skipped", [0, 1])
@pytest.mark.parametrize(
    "function",
    [
        lambda x, ids: x.squeeze().softmax(0).reshape(-1, 4)[ids > 100].sum(),
        lambda x, ids: (x.squeeze().abs().cumsum(0) / 5).floor().sum(),
        lambda x, ids: (ids.squeeze().cumsum(0) > 300).sum() + x.sum(),
        lambda x, ids: (ids > 100).squeeze().cumsum(0).sum() + x.sum(),
        lambda x, ids: (x.abs() / 2 / x.squeeze().size(0)).floor().sum(),
    ],
)
def test_made_up_values_do_not_hide_what_one_row_changes(function, skipped):
    g, module = sw.Graph(), Function(lambda x, ids: function(x[skipped:], ids[skipped:]))
    model = sw.torch.load(module, (torch.ones(8, 4), torch.full((8, 4), 200)), g)
    step = sw.serial().compile(model(g.input("x", (None, 4)), g.input("ids", (None, 4), "int64")))
    x, ids = 10 * torch.rand(4, 4), torch.full((4, 4), 200)
    np.testing.assert_allclose(step.run({"x": x, "ids": ids}).value, module(x, ids), rtol=1e-5)
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": x[: skipped + 1], "ids": ids[: skipped + 1]})


@pytest.mark.parametrize(
    "function",
    [
        lambda x, ids: (x * (ids > 100)).sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().clamp(max=x.squeeze().size(0)).sum(),
        lambda x, ids: x[ids > 100].sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().squeeze()[0].sum(),
        lambda x, ids: (ids // 100).squeeze()[0].sum() + x.sum(),
        lambda x, ids: (ids > 100).squeeze()[0].sum() + x.sum(),
        lambda x, ids: (x - 5).relu().flatten()[: x.squeeze().size(0)].sum(),
        lambda x, ids: ((x - 5).relu().squeeze().flip(0) * x).sum(),
        lambda x, ids: ((x - 5).relu().squeeze().unsqueeze(1) * torch.arange(16.0).view(4, 4)).sum(),
        lambda x, ids: ((x - 5).relu().squeeze().unsqueeze(1) + (x - 5).relu().squeeze()[None]).sum(),
        # In an index.
        lambda x, ids: torch.arange(99.0)[(ids // 100).squeeze()[0].sum()],
        lambda x, ids: torch.arange(99.0).index_select(0, (ids // 100).squeeze()[0].sum().view(1)),
        lambda x, ids: torch.arange(99.0)[(ids // 100).flatten()[: x.squeeze().size(0)].sum()],
        # In Python's numbers.
        lambda x, ids: (x - 5).relu().sum().item() / x.squeeze().size(0) + x.sum(),
        lambda x, ids: x.sum() + x[ids > 100].size(0) * x.squeeze().size(0),
        lambda x, ids: x.sum() + (ids > 100).sum().item() // 4 * x.squeeze().size(0),
        # In a selection that is empty.
        lambda x, ids: x[ids > 100][: x.squeeze().size(0)].sum(),
        lambda x, ids: (x[ids > 100] + x.squeeze().size(0)).sum(),
        lambda x, ids: x[ids > 100].expand(x.squeeze().size(0), -1).sum(),
        lambda x, ids: x[ids > 100].repeat(x.squeeze().size(0)).sum(),
        lambda x, ids: x.flatten().repeat_interleave(ids.flatten() // 100)[: x.squeeze().size(0)].sum(),
        # In what a gate is, in how it broadcasts, and in the last digits of an integer.
        lambda x, ids: (ids > 100).sum() if x.squeeze().ndim == 2 else (ids == 100).sum(),
        lambda x, ids: torch.maximum(x.squeeze().unsqueeze(1), torch.arange(3.0, 19).view(4, 4)).sum(),
        lambda x, ids: (ids + 100_000).sum() + x.squeeze().size(0),
    ],
)
def test_zeroes_do_not_hide_what_one_row_changes(function):
    g, module = sw.Graph(), Function(function)
    model = sw.torch.load(module, (torch.ones(8, 4), torch.full((8, 4), 200)), g)
    step = sw.serial().compile(model(g.input("x", (None, 4)), g.input("ids", (None, 4), "int64")))
    x, ids = torch.arange(6.0, 18).view(3, 4), torch.full((3, 4), 200)
    np.testing.assert_allclose(step.run({"x": x, "ids": ids}).value, module(x, ids), rtol=1e-5)
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": x[:1], "ids": ids[:1]})


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.sum() / x.squeeze().size(1), [(1, 6, 4)]),
        (lambda x: x.sum() * (2 if x.squeeze().ndim == 1 else 1), [(1, 1, 4)]),
        (lambda x: x.squeeze().softmax(-1), []),
    ],
)
def test_one_row_is_judged_for_other_lengths_of_a_second_axis_too(function, refused):
    g = sw.Graph()
    model = sw.torch.load(Function(function), torch.ones(8, 4, 4), g)
    step = sw.serial().compile(model(g.input("x", (None, None, 4))))
    for x in map(torch.rand, [(2, 6, 4), (1, 6, 4), (1, 1, 4)][: 2 if (1, 6, 4) in refused else 3]):
        if x.shape in refused:
            with pytest.raises(sw.StepFailed, match="lengths"):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value.squeeze(), function(x).squeeze(), rtol=1e-5)


def test_zeroes_from_made_up_weights_do_not_hide_what_one_row_changes():
    g = sw.Graph()
    module = Around(lambda self, h: h * (self.gate.repeat(9) - 5).relu()[: h.squeeze().size(0)].sum())
    step = sw.serial().compile(sw.torch.load(module, EXAMPLE, g)(g.input("x", (None, 4))))
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": torch.ones(1, 4)})


@pytest.mark.parametrize(
    "function",
    [
        lambda bag, ids: bag(ids).sum(1, keepdim=True).squeeze(),
        lambda bag, ids: bag(ids.flatten() % 3, ids[:, 0] * 0).sum(1, keepdim=True).squeeze(),
        lambda bag, ids: bag.weight[ids[:, :1].squeeze() % 3].sum(-1),
        lambda bag, ids: bag.weight[ids[:, :1]].squeeze().tile(2),
        lambda bag, ids: bag.weight[ids[ids[:, 0] > 0]].sum((1, 2))[:, None].squeeze().sum(),
    ],
)
def test_lookups_with_a_squeeze_that_changes_nothing_take_one_row(function):
    g, ids = sw.Graph(), torch.tensor([[2, 0, 1, 2]])
    module = Function(lambda ids: function(module.bag, ids))
    module.bag = nn.EmbeddingBag(3, 4, mode="sum")
    step = sw.serial().compile(sw.torch.load(module, ids.repeat(8, 1), g)(g.input("ids", (None, 4), "int64")))
    np.testing.assert_allclose(step.run({"ids": ids}).value.squeeze(), module(ids).detach(), atol=1e-5)


@pytest.mark.parametrize(
    ("function", "is_refused"),
    [
        (lambda x: x[x[:, 0] > 0].squeeze().softmax(0).sum(), True),
        (lambda x: x[(x[:, 0] > 0).nonzero().squeeze()].mean(0).sum(), True),
        (lambda x: x[x[:, 0] > 0].squeeze(0).sum(0).square().sum(), True),
        (lambda x: x[(x[:, 0] > 2).nonzero().squeeze()].sum(), False),
        (lambda x: F.mse_loss(x[mask := x[:, 0] > 0][:, :1].squeeze(), x[mask][:, 1]), False),
        (lambda x: x[(x[:, 0] > 0).nonzero().squeeze(1)].mean(0).sum(), False),
    ],
)
@pytest.mark.filterwarnings("ignore:Using a target size")
def test_a_squeeze_of_one_selected_row_fails_the_step_just_if_it_matters(function, is_refused):
    g, x = sw.Graph(), -torch.rand(5, 4)
    step = sw.serial().compile(sw.torch.load(Function(function), EXAMPLE, g)(g.input("x", (None, 4))))
    for selected in (2, 1):
        x[:2, 0] = torch.tensor([3.0, 4.0 if selected == 2 else -1.0])
        if is_refused and selected == 1:
            with pytest.raises(sw.StepFailed, match="an axis that is always 1"):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value, function(x), atol=1e-5)


def test_a_model_with_a_huge_table_that_ends_in_a_bare_squeeze_takes_one_row():
    class Ranker(nn.Sequential):
        def forward(self, ids):
            return super().forward(ids).squeeze()

    g, ids = sw.Graph(), torch.zeros(2, dtype=torch.long)
    module = Ranker(nn.Embedding(1 << 28, 8, device="meta"), nn.Dropout(0.0), nn.Linear(8, 1))
    step = sw.serial().compile(
        sw.torch.load(module, ids, g, reset_parameters=True)(g.input("ids", (None,), "int64"))
    )
    np.testing.assert_allclose(step.run({"ids": [7]}).value, step.run({"ids": [7, 9]}).value[:1], atol=1e-6)
