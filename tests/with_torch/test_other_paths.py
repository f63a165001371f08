"""A step that would take a branch which tracing has left out fails, unless the branch changes nothing."""

import re

import numpy as np
import pytest
import torch
from known_issues import expect_fixed, known_issue
from test_idioms import Around, assert_trains_as_in_pytorch, run
from test_questions import guarded, in_a_try, unless_compiled
from torch import nn
from torch.nn import functional as F

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:torch.load")
SMALL, LARGE = torch.zeros(5, 4), torch.arange(20.0).view(5, 4)
TAKEN = r"PyTorch would take a branch at \S*test_\w+.py:\d+"


def loaded(guard, middle):
    """Its `h` is near 0.84 for `SMALL`, and anywhere from -1 to 1 for `LARGE`."""
    module = guarded(guard, middle)
    with torch.no_grad():
        module.below.bias.fill_(1)
    return module, sw.torch.load(module, SMALL, sw.Graph())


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


def always(_, h):
    return h.clamp(min=0)


BRANCHES = [by_tensor, by_item, by_comparison, by_equality, by_numpy, nested, in_place, counted]
BRANCHES += [without_gradient, without_some_rows, with_noise, always]


@pytest.mark.parametrize(
    ("guard", "middle"),
    [*((unless_compiled, it) for it in BRANCHES), (in_a_try, by_numpy), (in_a_try, by_numpys_functions)],
)
def test_a_step_that_takes_the_branch_fails_and_applies_nothing(guard, middle):
    module, model = loaded(guard, middle)
    x = model.graph.input("x", (None, 4))
    loss = sw.square(model(x)).mean()
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        with pytest.raises(sw.StepFailed, match=TAKEN):
            step.run({x: LARGE})
        np.testing.assert_allclose(step.run({x: SMALL}).value, module(SMALL).square().mean().item(), 1e-5)


def test_it_fails_if_one_replica_takes_it_and_not_if_the_call_is_not_made():
    _, model = loaded(unless_compiled, by_tensor)
    is_on, scale = model.graph.input("is_on", (), "bool"), model.graph.input("scale", ())

    def tower():
        with sw.when(is_on):
            return model(sw.asarray(LARGE.numpy()) * scale * sw.replica_index().astype("float32")).mean()

    loss = sw.replicate(tower, 2)().mean()
    run(loss, {is_on: True, scale: 0})
    run(loss, {is_on: False, scale: 1})
    with pytest.raises(sw.StepFailed, match=TAKEN):
        run(loss, {is_on: True, scale: 1})


def skip_a_mask_of_ones(_, h):
    mask = h < 0.99
    return h if not torch.compiler.is_compiling() and mask.all() else h * mask


def skip_an_empty_selection(_, h):
    if not torch.compiler.is_compiling() and (h > 0.99).any():
        # This would fail in a step that does not come here.
        return h - (h > 0.99) * h.flatten()[h.flatten() > 0.99][0].sign()
    return h - (h > 0.99).float()


@pytest.mark.parametrize("middle", [skip_a_mask_of_ones, skip_an_empty_selection])
def test_a_shortcut_trains_whether_or_not_it_is_taken(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle), SMALL)
    module = Around(middle)
    model = sw.torch.load(module, SMALL, sw.Graph())
    for batch in (SMALL, LARGE, LARGE[:1]):
        np.testing.assert_allclose(run(model(batch)), module(batch).detach(), atol=1e-5)


def test_so_does_one_that_every_layer_has():
    def middle(self, h):
        for _ in range(20):
            h = skip_a_mask_of_ones(self, h)
        return h

    assert_trains_as_in_pytorch(lambda: Around(middle), SMALL)


def test_both_paths_have_the_same_dropout():
    module = Around(lambda self, h: F.dropout(skip_a_mask_of_ones(self, F.dropout(h, 0.1))))
    model = sw.torch.load(module, SMALL, sw.Graph())
    run([model(SMALL), model(LARGE)])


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


@pytest.mark.parametrize("middle", [skip_an_idle_expert, drop_out_only_the_chosen])
def test_a_shortcut_may_draw_fewer_numbers(middle):
    _, model = loaded(lambda it, *args: it(*args), middle)
    run([model(SMALL), model(LARGE)])


def test_a_branch_before_dropout_is_still_noticed():
    _, model = loaded(lambda *args: F.dropout(unless_compiled(*args)), by_tensor)
    run(model(SMALL))
    with pytest.raises(sw.StepFailed, match=TAKEN):
        run(model(LARGE))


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
def test_a_choice_that_only_rounding_decides_may_differ(choose):
    example, nearly_tied = torch.tensor([[0.5, 0.25, 0.75]] * 2), torch.tensor([[1, 1 + 2.0**-23, 0.5]] * 2)
    module = Choosing(choose)
    assert not module(nearly_tied).equal(choose(nearly_tied))
    model = sw.torch.load(module, example, sw.Graph())
    x = model.graph.input("x", (None, 3))
    np.testing.assert_array_equal(run(model(x), {x: nearly_tied}), choose(nearly_tied))
    clamped = sw.torch.load(Choosing(choose, lambda x: x.clamp(max=1)), example, sw.Graph())
    with pytest.raises(sw.StepFailed, match=TAKEN):
        run(clamped(torch.tensor([[1, 1.5, 0.5]] * 2)))


def test_even_if_the_scores_are_on_another_scale():
    class Ranking(nn.Module):
        def forward(self, x):
            return x.argmax(1) if torch.compiler.is_compiling() else (8 - x).argmin(1)

    model = sw.torch.load(Ranking(), LARGE, sw.Graph())
    assert run(model(torch.tensor([[1, 1 + 2.0**-23, 0, 0]] * 2))).tolist() == [1, 1]


@known_issue("torch_tiny_change_before_a_choice_is_unseen")
def test_a_small_change_that_is_meant_is_no_rounding():
    module, x = Choosing(lambda x: x > 0, lambda x: x.clamp(min=1e-6)), torch.tensor([[0.0, 1.0]] * 2)
    assert not module(x).equal(x > 0)
    model = sw.torch.load(module, torch.ones(2, 2), sw.Graph())
    expect_fixed(is_stopped(model(x)), "the clamp was taken for rounding")


class Reporting(nn.Module):
    def __init__(self, report):
        super().__init__()
        self.report = report

    def forward(self, x):
        is_reported = not torch.compiler.is_compiling() and x.max() > 1
        return (self.report(x) if is_reported else {}) | {"result": x.sin()}


def test_a_path_may_add_plain_numbers_to_the_results_but_no_tensors():
    model = sw.torch.load(Reporting(lambda x: {"mean": x.mean().item()}), SMALL, sw.Graph())
    np.testing.assert_allclose(run(model(LARGE)["result"]), LARGE.sin(), atol=1e-5)
    model = sw.torch.load(Reporting(lambda x: {"penalty": x.mean()}), SMALL, sw.Graph())
    with pytest.raises(sw.StepFailed, match=TAKEN):
        run(model(LARGE)["result"])


def test_a_path_may_detach_what_has_no_gradient():
    def middle(self, h):
        return h + (self.state.detach() if not torch.compiler.is_compiling() and h.max() < 9 else self.state)

    assert_trains_as_in_pytorch(lambda: Around(middle), SMALL)


class Looked(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(100, 4)

    def forward(self, ids):
        if not torch.compiler.is_compiling() and (ids < 100).all():
            return self.table(ids)
        return self.table(ids % 100)


def test_a_shortcut_that_looks_rows_up_does_so_only_when_it_is_taken():
    module = Looked()
    model = sw.torch.load(module, torch.arange(3), sw.Graph(), shards=2)
    ids = model.graph.input("ids", (None,), "int64")
    for batch in (torch.arange(4), torch.arange(98, 102)):
        np.testing.assert_allclose(run(model(ids), {ids: batch}), module(batch).detach())


def test_a_path_that_only_keeps_statistics_in_an_unsaved_buffer_differs_too():
    def with_count(self):
        self.register_buffer("state", torch.zeros(4), persistent=False)
        self.below.bias.data.fill_(1)

    module = Around(lambda *args: unless_compiled(counted, *args), with_count)
    model = sw.torch.load(module, SMALL, sw.Graph())
    run(model(SMALL))
    with pytest.raises(sw.StepFailed, match=TAKEN):
        run(model(LARGE))


class Either(nn.Module):
    def __init__(self, compiled, eager):
        super().__init__()
        self.compiled, self.eager = compiled, eager

    def forward(self, x):
        return self.compiled(x) if torch.compiler.is_compiling() else self.eager(x)


def is_stopped(fetch):
    try:
        run(fetch)
    except sw.StepFailed as error:
        assert re.search(TAKEN, str(error))
        return True
    return False


@known_issue("torch_equivalent_path_fails_a_step")
def test_an_output_may_be_nothing_but_rounding():
    module = Either(lambda x: (x + 2**14) - 2**14 - x, lambda x: (x + 2**14) - x - 2**14)
    model = sw.torch.load(module, SMALL, sw.Graph())
    expect_fixed(not is_stopped(model(LARGE / 7)), "rounding was taken for a difference")


def test_but_not_rounding_that_pytorchs_own_path_avoids():
    module = Either(lambda x: x.square().mean(0) - x.mean(0).square(), lambda x: x.var(0, correction=0))
    assert is_stopped(sw.torch.load(module, LARGE, sw.Graph())(LARGE / 7 + 1e4))


@known_issue("torch_equivalent_path_fails_a_step")
def test_one_line_may_drop_out_the_same_elements_in_another_order():
    def drop_out(x):
        return F.dropout(x)

    model = sw.torch.load(Either(drop_out, lambda x: drop_out(x.flip(0)).flip(0)), LARGE, sw.Graph())
    expect_fixed(not is_stopped(model(LARGE)), "another mask was taken for a difference")


@known_issue("torch_branch_that_the_example_does_not_take")
def test_a_small_change_that_is_meant_to_decide_a_choice_is_right_or_fails():
    module = Either(lambda x: x > 0, lambda x: x + 1e-5 > 0)
    result = sw.torch.load(module, LARGE + 1, sw.Graph())(LARGE)
    is_right = is_stopped(result) or np.array_equal(run(result), module(LARGE))
    expect_fixed(is_right, "the change was taken for rounding")


@known_issue("torch_branch_that_the_example_does_not_take")
def test_a_branch_on_a_python_float_is_right_or_fails():
    module, model = loaded(unless_compiled, lambda _, h: h.abs() if float(h.min()) < -0.5 else h)
    try:
        actual = run(model(LARGE))
    except sw.StepFailed:
        return
    expect_fixed(np.allclose(actual, module(LARGE).detach(), atol=1e-5), "it left the branch out")
