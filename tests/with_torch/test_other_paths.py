"""A module trains on the branch that PyTorch takes, or is refused if values choose the branch."""

import numpy as np
import pytest
import torch
from idioms import Around, assert_trains_as_in_pytorch, run
from test_questions import guarded, in_a_try, unless_compiled
from torch import nn
from torch.nn import functional as F

import stepwise as sw

SMALL, LARGE = torch.zeros(5, 4), torch.arange(20.0).view(5, 4)
READS = "may not depend on a tensor's values: choose with torch.where"


def assert_refused(module, example=SMALL, reason=READS):
    """The example has values, and takes no branch that would show a difference."""
    with pytest.raises(sw.torch.UnsupportedModel, match=reason):
        sw.torch.load(module, example, sw.Graph())


def by_tensor(_, h):
    return h.abs() if h.min() < -0.5 else h


def by_item(_, h):
    return h.abs() if h.min().item() < -0.5 else h


def by_comparison(_, h):
    return h if torch.allclose(h, h.relu()) else h.abs()


def by_equality(_, h):
    return h if h.equal(h.relu()) else h.abs()


def by_numpy(_, h):
    return h.abs() if h.detach().numpy().min() < -0.5 else h


def by_numpys_functions(_, h):
    values = h.detach().cpu().numpy()
    return h.abs() if np.any(np.sign(values[:, :4]) < 0) else h


def nested(_, h):
    if h.max() > 0 and h.min() < 0:
        return h if h.min() > -0.5 else h.abs()
    return h


def in_place(_, h):
    h = h.clone()
    if h.max() > 9:
        h.zero_()
    if h.min() < -0.5:
        h.abs_()
    return h


def counted(self, h):
    if h.min() < -0.5:
        self.state += 1
    return h


def without_gradient(_, h):
    return h.detach() if h.min() < -0.5 else h


def without_some_rows(_, h):
    return h[h[:, 0] > 0] if h.min() < -0.5 else h


def with_noise(_, h):
    return h + torch.randn_like(h) if h.min() < -0.5 else h


def by_a_float(_, h):
    return h.abs() if float(h.min()) < -0.5 else h


BRANCHES = [by_tensor, by_item, by_comparison, by_equality, by_numpy, by_numpys_functions, nested, in_place]
BRANCHES += [counted, without_gradient, without_some_rows, with_noise, by_a_float]


@pytest.mark.parametrize("guard", [unless_compiled, in_a_try])
@pytest.mark.parametrize("middle", BRANCHES)
def test_a_branch_on_values_is_refused_however_it_is_hidden(guard, middle):
    assert_refused(guarded(guard, middle))


def test_what_is_done_only_when_it_is_not_compiled_is_done():
    assert_trains_as_in_pytorch(lambda: guarded(unless_compiled, lambda _, h: h.clamp(min=0)), SMALL)


def skip_a_mask_of_ones(_, h):
    mask = h < 0.99
    return h if not torch.compiler.is_compiling() and mask.all() else h * mask


def skip_an_empty_selection(_, h):
    if not torch.compiler.is_compiling() and (h > 0.99).any():
        # This would fail in a step that does not come here.
        return h - (h > 0.99) * h.flatten()[h.flatten() > 0.99][0].sign()
    return h - (h > 0.99).float()


def skip_an_idle_expert(_, h):
    total = 0
    for is_chosen in (h > 0.99, h <= 0.99):
        if torch.compiler.is_compiling() or is_chosen.any():
            total = total + F.dropout(h) * is_chosen
    return total


def drop_out_only_the_chosen(_, h):
    is_chosen = h[:, 0] > 0
    rows = slice(None) if torch.compiler.is_compiling() else is_chosen
    result = torch.zeros_like(h)
    result[rows] = F.dropout(h[rows])
    return result * is_chosen[:, None]


def detach_what_has_no_gradient(self, h):
    return h + (self.state.detach() if not torch.compiler.is_compiling() and h.max() < 9 else self.state)


@pytest.mark.parametrize(
    "middle", [skip_a_mask_of_ones, skip_an_empty_selection, skip_an_idle_expert, detach_what_has_no_gradient]
)
def test_so_is_a_shortcut_that_values_choose(middle):
    assert_refused(Around(middle))


def test_a_selection_may_be_dropped_out():
    module = Around(drop_out_only_the_chosen)
    model = sw.torch.load(module, LARGE, sw.Graph())
    run(model(LARGE))
    np.testing.assert_allclose(
        run(model(LARGE))[module.below(LARGE).sin()[:, 0] <= 0][0], module.above.bias.detach()
    )


def attend(_, h):
    q = h[:, None, :, None]
    if torch.compiler.is_compiling():
        return (F.dropout((q @ q.mT).softmax(-1)) @ q).flatten(1)
    return F.scaled_dot_product_attention(q, q, q, dropout_p=0.5).flatten(1)


def test_dropout_inside_attention_counts_as_a_draw():
    run(sw.torch.load(Around(attend), LARGE, sw.Graph())(LARGE))


class Choosing(nn.Module):
    """Its two ways to compute the scores round differently."""

    def __init__(self, choose, eager=lambda x: (x + 8) - 8):
        super().__init__()
        self.choose, self.eager = choose, eager

    def forward(self, x):
        return self.choose(x if torch.compiler.is_compiling() else self.eager(x))


CHOICES = [
    lambda x: x.argmax(1),
    lambda x: x.argmax(),
    lambda x: (-x).min(-1, keepdim=True).indices,
    lambda x: x.topk(2).indices,
    lambda x: x.argsort(descending=True),
    lambda x: x > 1,
    lambda x: x == x.amax(1, keepdim=True),
    lambda x: x.ceil(),
    lambda x: (2 - x).long(),
]


@pytest.mark.parametrize("choose", CHOICES)
@pytest.mark.parametrize("eager", [lambda x: (x + 8) - 8, lambda x: x.clamp(max=1)])
def test_a_choice_is_pytorchs_even_if_only_rounding_decides_it(choose, eager):
    example, nearly_tied = torch.tensor([[0.5, 0.25, 0.75]] * 2), torch.tensor([[1, 1 + 2.0**-23, 0.5]] * 2)
    module = Choosing(choose, eager)
    assert not module(nearly_tied).equal(choose(nearly_tied))
    model = sw.torch.load(module, example, sw.Graph())
    x = model.graph.input("x", (None, 3))
    np.testing.assert_array_equal(run(model(x), {x: nearly_tied}), module(nearly_tied))


class Reporting(nn.Module):
    def __init__(self, report):
        super().__init__()
        self.report = report

    def forward(self, x):
        is_reported = not torch.compiler.is_compiling() and x.max() > 1
        return (self.report(x) if is_reported else {}) | {"result": x.sin()}


@pytest.mark.parametrize("report", [lambda x: {"mean": x.mean().item()}, lambda x: {"penalty": x.mean()}])
def test_a_result_that_values_add_is_refused(report):
    assert_refused(Reporting(report))


class Looked(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(100, 4)

    def forward(self, ids):
        if not torch.compiler.is_compiling() and (ids < 100).all():
            return self.table(ids)
        return self.table(ids % 100)


def test_so_is_a_lookup_that_they_choose():
    assert_refused(Looked(), torch.arange(3))


class Either(nn.Module):
    def __init__(self, compiled, eager):
        super().__init__()
        self.compiled, self.eager = compiled, eager

    def forward(self, x):
        return self.compiled(x) if torch.compiler.is_compiling() else self.eager(x)


EITHER = {
    "another scale": (lambda x: x.argmax(1), lambda x: (8 - x / 1e8).argmin(1)),
    "a tiny clamp": (lambda x: x > 0, lambda x: x.clamp(min=1e-6) > 0),
    "a tiny shift": (lambda x: x > 0, lambda x: x + 1e-5 > 0),
    "nothing but rounding": (
        lambda x: (x / 7 + 2**14) - 2**14 - x / 7,
        lambda x: (x / 7 + 2**14) - x / 7 - 2**14,
    ),
    "variance": (
        lambda x: (x + 1e5).square().mean(0) - (x + 1e5).mean(0).square(),
        lambda x: (x + 1e5).var(0, correction=0),
    ),
}


@pytest.mark.parametrize("name", EITHER)
def test_of_two_ways_a_step_takes_pytorchs(name):
    module = Either(*EITHER[name])
    assert not torch.allclose(module(LARGE).double(), module.compiled(LARGE).double(), atol=1e-5)
    result = sw.torch.load(module, LARGE + 1, sw.Graph())(LARGE)
    np.testing.assert_allclose(run(result), module(LARGE), atol=1e-5)


def test_one_line_may_drop_out_the_same_elements_in_another_order():
    def drop_out(x):
        return F.dropout(x)

    model = sw.torch.load(Either(drop_out, lambda x: drop_out(x.flip(0)).flip(0)), LARGE, sw.Graph())
    assert set((run(model(LARGE + 1)) / (LARGE + 1).numpy()).flat) == {0, 2}
